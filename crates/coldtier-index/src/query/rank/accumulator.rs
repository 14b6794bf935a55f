//! The partial result of one aggregate in one group and segment, and the merge of such results.

use std::fmt;

use serde::{Deserialize, Serialize};
use sketches_ddsketch::{Config, DDSketch};

use super::total::Total;
use crate::model::limits::DISTINCT_VALUE_COUNT_MAX;
use crate::model::{Aggregate, IndexError, Result, ScalarType, Value};
use crate::query::task::create_mismatch_error;
use crate::query::value_column::Number;
use crate::segment::decode_key;

const PERCENTILE_ERROR: f64 = 0.01;

/// The buckets of that width cover every `f64`, so none are ever joined.
const HISTOGRAM_BUCKET_COUNT_MAX: u32 = 1 << 17;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::query) enum Accumulator {
    Total(Total),
    /// The order-preserving keys of the distinct values, or of the extreme one.
    Keys(Vec<Vec<u8>>),
    /// The 128-bit hashes of the keys of the distinct values.
    KeyHashes(Vec<u128>),
    Histogram(Histogram),
}

/// Counts numbers in buckets of exponentially growing width.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::query) struct Histogram(Box<DDSketch>);

impl fmt::Debug for Histogram {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Histogram({} values)", self.0.count())
    }
}

impl Histogram {
    pub(super) fn new() -> Self {
        let config = Config::new(PERCENTILE_ERROR, HISTOGRAM_BUCKET_COUNT_MAX, f64::MIN_POSITIVE);
        Self(Box::new(DDSketch::new(config)))
    }

    /// Adds each of `values` as often as the corresponding element of `counts`. Ignores NaN.
    pub(super) fn add_values(&mut self, values: Vec<f64>, counts: impl Iterator<Item = u32>) {
        for (value, count) in values.into_iter().zip(counts).filter(|(value, _)| !value.is_nan()) {
            self.0.add_with_count(value, count.into());
        }
    }

    pub(super) fn get_size(&self) -> usize {
        size_of::<DDSketch>() + self.0.length() * size_of::<u64>()
    }

    /// Returns the smallest value that at least the share `quantile` of the values do not exceed.
    pub(super) fn compute_quantile(&self, quantile: f64) -> Option<f64> {
        let count = self.0.count() as f64;
        // The product may be rounded up from an integer, as that of 0.07 and 100 is.
        let rank = (quantile * count).ceil();
        let rank = if (rank - 1.0) / count >= quantile { rank - 1.0 } else { rank };
        // The sketch selects the index `floor(q * (count - 1))`, and is exact at 0 and 1.
        let sketch_quantile =
            if rank <= 1.0 { 0.0 } else { ((rank - 0.5) / (count - 1.0)).min(1.0) };
        Some(self.0.quantile(sketch_quantile).ok()??.clamp(self.0.min()?, self.0.max()?))
    }
}

/// Merges the accumulators of the aggregates of one query.
#[derive(Default)]
pub(in crate::query) struct AccumulatorMerger {
    distinct_count: usize,
}

impl AccumulatorMerger {
    /// Returns the value of `aggregate`, whose expression has `scalar_type`, or `None` if it has no
    /// input. The order of `parts` does not matter.
    pub(in crate::query) fn compute_value(
        &mut self,
        aggregate: &Aggregate,
        scalar_type: ScalarType,
        parts: impl Iterator<Item = Accumulator>,
    ) -> Result<Option<Value>> {
        let (mut totals, mut keys, mut hashes) = (Vec::new(), Vec::new(), Vec::new());
        let mut histogram: Option<Histogram> = None;
        for part in parts {
            match (part, &mut histogram) {
                (Accumulator::Total(total), _) => totals.push(total),
                (Accumulator::Keys(part), _) => keys.extend(part),
                (Accumulator::KeyHashes(part), _) => hashes.extend(part),
                (Accumulator::Histogram(part), None) => histogram = Some(part),
                (Accumulator::Histogram(part), Some(merged)) => {
                    merged.0.merge(&part.0).map_err(|_| create_mismatch_error("a histogram"))?;
                }
            }
        }
        let decode = |key: &Vec<u8>| decode_key(scalar_type, key);
        Ok(match aggregate {
            Aggregate::Count | Aggregate::Sum(_) => {
                let sum = Total::sum_totals(&mut totals).to_value(scalar_type);
                Some(sum.ok_or_else(|| {
                    IndexError::InvalidRequest(format!(
                        "the result of Sum is outside the range of {scalar_type}; use Avg, or Cast \
                         integers to float"
                    ))
                })?)
            }
            Aggregate::Average(_) => {
                Total::sum_totals(&mut totals).compute_mean().map(Value::Float)
            }
            Aggregate::Min(_) => keys.iter().min().map(decode).transpose()?,
            Aggregate::Max(_) => keys.iter().max().map(decode).transpose()?,
            Aggregate::Percentile(_, quantile) => {
                // Keys are the extremes of the segments in which a float would round them.
                let extreme = if *quantile == 0.0 { keys.iter().min() } else { keys.iter().max() };
                let extreme = extreme.map(decode).transpose()?;
                histogram.and_then(|h| h.compute_quantile(*quantile)).map(|value| {
                    extreme
                        .filter(|exact| f64::from_value(exact) == value)
                        .unwrap_or(Value::Float(value))
                })
            }
            Aggregate::Distinct(_) => {
                self.remove_duplicates(&mut keys)?;
                Some(Value::Array(keys.iter().map(decode).collect::<Result<_>>()?))
            }
            Aggregate::CountDistinct(_) => {
                self.remove_duplicates(&mut hashes)?;
                Some(Value::Uint(hashes.len() as u64))
            }
        })
    }

    fn remove_duplicates<T: Ord>(&mut self, values: &mut Vec<T>) -> Result<()> {
        values.sort_unstable();
        values.dedup();
        self.distinct_count += values.len();
        check_distinct_count(self.distinct_count)
    }
}

pub(super) fn check_distinct_count(count: usize) -> Result<()> {
    if count > DISTINCT_VALUE_COUNT_MAX {
        return Err(IndexError::InvalidRequest(format!(
            "Distinct and CountDistinct have over {DISTINCT_VALUE_COUNT_MAX} values in all groups; \
             narrow the filters"
        )));
    }
    Ok(())
}
