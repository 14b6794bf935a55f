//! The partial result of one aggregate in one group and segment, and the merge of such results.

use std::fmt;

use serde::{Deserialize, Serialize};
use sketches_ddsketch::{Config, DDSketch};

use super::total::{MergedTotal, Total};
use crate::model::limits::DISTINCT_VALUE_COUNT_MAX;
use crate::model::{Aggregate, IndexError, Result, ScalarType, Value};
use crate::query::task::create_mismatch_error;
use crate::query::value_column::Number;
use crate::segment::decode_key;

const PERCENTILE_ERROR: f64 = 0.01;

/// The buckets of that width cover every `f64`, so none are ever joined.
const HISTOGRAM_BUCKET_COUNT_MAX: u32 = 1 << 17;

/// The merge of two distant histograms fills all those buckets, in the time of this many values.
const HISTOGRAM_VALUE_COUNT: usize = 4096;

/// The list of a key and the header of its allocation.
const KEY_OVERHEAD_BYTES: usize = size_of::<Vec<u8>>() + 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::query) enum Accumulator {
    Total(Total),
    /// The order-preserving keys of the distinct values, or of the extreme one.
    Keys(Vec<Vec<u8>>),
    /// The 128-bit hashes of the keys of the distinct values.
    KeyHashes(Vec<u128>),
    Histogram(Histogram),
}

impl Accumulator {
    /// Returns a measure of the time that its merge takes.
    pub(in crate::query) fn count_values(&self) -> usize {
        match self {
            Self::Total(_) => 1,
            Self::Keys(keys) => keys.len(),
            Self::KeyHashes(hashes) => hashes.len(),
            Self::Histogram(_) => HISTOGRAM_VALUE_COUNT,
        }
    }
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

    fn merge_histogram(mut self, other: &Self) -> Result<Self> {
        self.0.merge(&other.0).map_err(|_| create_mismatch_error("a histogram"))?;
        Ok(self)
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

/// What the merge needs of an [`Aggregate`].
#[derive(Clone, Copy)]
pub(in crate::query) enum AggregateKind {
    Sum,
    Average,
    Min,
    Max,
    Percentile(f64),
    Distinct,
    CountDistinct,
}

impl AggregateKind {
    pub(in crate::query) fn new(aggregate: &Aggregate) -> Self {
        match *aggregate {
            Aggregate::Count | Aggregate::Sum(_) => Self::Sum,
            Aggregate::Average(_) => Self::Average,
            Aggregate::Min(_) => Self::Min,
            Aggregate::Max(_) => Self::Max,
            Aggregate::Percentile(_, quantile) => Self::Percentile(quantile),
            Aggregate::Distinct(_) => Self::Distinct,
            Aggregate::CountDistinct(_) => Self::CountDistinct,
        }
    }
}

/// The accumulators of one aggregate in one group. Their order does not matter.
#[derive(Default)]
pub(in crate::query) struct MergedAccumulator {
    total: MergedTotal,
    keys: Vec<Vec<u8>>,
    hashes: Vec<u128>,
    /// Those with distant values stay separate, since a histogram has every bucket between its extremes.
    histograms: Vec<Histogram>,
}

impl MergedAccumulator {
    /// [`Self::remove_redundant_values`] must follow.
    pub(in crate::query) fn add_part(&mut self, part: Accumulator) -> Result<()> {
        match part {
            Accumulator::Total(total) => self.total.add_total(total),
            Accumulator::Keys(keys) => self.keys.extend(keys),
            Accumulator::KeyHashes(hashes) => self.hashes.extend(hashes),
            Accumulator::Histogram(part) => {
                if let Some(last) = self.histograms.last_mut() {
                    let merged = last.clone().merge_histogram(&part)?;
                    if merged.get_size() <= 2 * (last.get_size() + part.get_size()) {
                        *last = merged;
                        return Ok(());
                    }
                }
                self.histograms.push(part);
            }
        }
        Ok(())
    }

    pub(in crate::query) fn remove_redundant_values(&mut self, kind: AggregateKind) {
        // A stable sort merges the sorted runs of the parts.
        self.keys.sort();
        self.hashes.sort();
        self.keys.dedup();
        self.hashes.dedup();
        match kind {
            AggregateKind::Distinct => {}
            AggregateKind::Min | AggregateKind::Percentile(0.0) => self.keys.truncate(1),
            _ => drop(self.keys.drain(..self.keys.len().saturating_sub(1))),
        }
    }

    pub(in crate::query) fn count_distinct(&self, kind: AggregateKind) -> usize {
        match kind {
            AggregateKind::Distinct => self.keys.len(),
            _ => self.hashes.len(),
        }
    }

    /// Like [`Accumulator::count_values`].
    pub(in crate::query) fn count_values(&self) -> usize {
        1 + self.keys.len() + self.hashes.len() + self.histograms.len() * HISTOGRAM_VALUE_COUNT
    }

    pub(in crate::query) fn estimate_memory(&self) -> usize {
        size_of::<Self>()
            + self.keys.iter().map(|key| KEY_OVERHEAD_BYTES + key.len()).sum::<usize>()
            + self.hashes.capacity() * size_of::<u128>()
            + self.histograms.iter().map(Histogram::get_size).sum::<usize>()
    }

    /// Returns the value of an aggregate whose expression has `scalar_type`, or `None` if it has no input.
    pub(in crate::query) fn compute_value(
        self,
        kind: AggregateKind,
        scalar_type: ScalarType,
    ) -> Result<Option<Value>> {
        let mut values = self.keys.into_iter().map(|key| decode_key(scalar_type, &key));
        Ok(match kind {
            AggregateKind::Sum => {
                Some(self.total.round_total().to_value(scalar_type).ok_or_else(|| {
                    IndexError::InvalidRequest(format!(
                        "the result of Sum is outside the range of {scalar_type}; use Avg, or Cast \
                         integers to float"
                    ))
                })?)
            }
            AggregateKind::Average => self.total.round_total().compute_mean().map(Value::Float),
            AggregateKind::Min | AggregateKind::Max => values.next().transpose()?,
            AggregateKind::Percentile(quantile) => {
                // The key is the extreme of the segments in which a float would round it.
                let (extreme, mut parts) =
                    (values.next().transpose()?, self.histograms.into_iter());
                let Some(first) = parts.next() else { return Ok(None) };
                let histogram = parts.try_fold(first, |sum, part| sum.merge_histogram(&part))?;
                histogram.compute_quantile(quantile).map(|value| {
                    extreme
                        .filter(|exact| f64::from_value(exact) == value)
                        .unwrap_or(Value::Float(value))
                })
            }
            AggregateKind::Distinct => Some(Value::Array(values.collect::<Result<_>>()?)),
            AggregateKind::CountDistinct => Some(Value::Uint(self.hashes.len() as u64)),
        })
    }
}

pub(in crate::query) fn check_distinct_count(count: usize) -> Result<()> {
    if count > DISTINCT_VALUE_COUNT_MAX {
        return Err(IndexError::InvalidRequest(format!(
            "Distinct and CountDistinct have over {DISTINCT_VALUE_COUNT_MAX} values in all groups; \
             narrow the filters"
        )));
    }
    Ok(())
}
