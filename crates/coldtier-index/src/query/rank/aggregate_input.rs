//! What one aggregate reads from a segment, and how it accumulates the rows of the groups.

use twox_hash::XxHash3_128;

use super::accumulator::{Accumulator, Histogram};
use super::grouping::KeyColumn;
use super::row_expression::{Batch, Evaluator};
use super::total::Total;
use crate::model::{Aggregate, Result, ScalarType};
use crate::plan::Reader;
use crate::query::context::Context;
use crate::query::row_set::RowSet;
use crate::query::value_column::LARGE_INTEGER_MIN;

pub(super) enum AggregateInput<'a> {
    RowCount,
    Numbers(Evaluator<'a>),
    /// The values, and the ascending ranks that each group has selected so far.
    Ranks(KeyColumn<'a>, Vec<Vec<u32>>),
}

impl AggregateInput<'_> {
    /// Accumulates the `rows` of the next group. The result for [`Self::Ranks`] is empty, and is
    /// replaced by that of [`Self::read_selected_keys`].
    pub(super) fn add_group(
        &mut self,
        reader: &Reader,
        aggregate: &Aggregate,
        rows: &[u32],
    ) -> Result<Accumulator> {
        Ok(match (self, aggregate) {
            (Self::RowCount, _) => Accumulator::Total(Total::from_count(rows.len())),
            (Self::Numbers(evaluator), Aggregate::Percentile(..)) => {
                Accumulator::Histogram(build_histogram(reader, evaluator, rows)?)
            }
            (Self::Numbers(evaluator), _) => {
                let mut total = Total::default();
                evaluator.for_each_batch(reader, rows, |batch| match batch {
                    Batch::Integers(values) => {
                        values
                            .iter()
                            .filter_map(|x| x.get_value())
                            .for_each(|x| total.add_integer(x));
                    }
                    Batch::Floats(values) => {
                        values.iter().filter(|x| !x.is_nan()).for_each(|&x| total.add_float(x));
                    }
                })?;
                Accumulator::Total(total)
            }
            (Self::Ranks(column, groups), _) => {
                let elements = column.gather_elements(rows);
                let ranks = elements.into_iter().filter_map(|element| element.checked_sub(1));
                groups.push(match aggregate {
                    Aggregate::Min(_) => Vec::from_iter(ranks.min()),
                    Aggregate::Max(_) => Vec::from_iter(ranks.max()),
                    _ => list_distinct_ranks(ranks.collect()),
                });
                Accumulator::Keys(Vec::new())
            }
        })
    }

    /// Returns the key of the exact result for `rows`, if `accumulator` has rounded an extreme integer.
    pub(super) fn find_exact_extreme(
        &self,
        reader: &Reader,
        (aggregate, accumulator): (&Aggregate, &Accumulator),
        rows: &[u32],
    ) -> Result<Option<Vec<u8>>> {
        let (
            Self::Numbers(evaluator),
            &Aggregate::Percentile(_, quantile @ (0.0 | 1.0)),
            Accumulator::Histogram(histogram),
        ) = (self, aggregate, accumulator)
        else {
            return Ok(None);
        };
        if evaluator.scalar_type == ScalarType::Float
            || histogram.compute_quantile(quantile).is_none_or(|x| x.abs() < LARGE_INTEGER_MIN)
        {
            return Ok(None);
        }
        let mut extreme = None;
        evaluator.for_each_batch(reader, rows, |batch| {
            let keys =
                batch.encode_keys(evaluator.scalar_type).into_iter().flatten().chain(extreme);
            extreme = if quantile == 0.0 { keys.min() } else { keys.max() };
        })?;
        Ok(extreme.map(|key| key.to_be_bytes().to_vec()))
    }

    /// Returns the number of distinct values that the last group has selected.
    pub(super) fn count_last_distinct_values(&self, aggregate: &Aggregate) -> usize {
        match (self, aggregate) {
            (Self::Ranks(_, groups), Aggregate::Distinct(_) | Aggregate::CountDistinct(_)) => {
                groups.last().map_or(0, Vec::len)
            }
            _ => 0,
        }
    }

    /// Returns the accumulator of each group, or none unless this is [`Self::Ranks`]. Only a large
    /// dictionary takes a round.
    pub(super) async fn read_selected_keys(
        &mut self,
        context: Context<'_>,
        aggregate: &Aggregate,
    ) -> Result<Vec<Accumulator>> {
        let Self::Ranks(column, groups) = self else { return Ok(Vec::new()) };
        let ranks = &list_distinct_ranks(groups.concat());
        let list_indexes = |group: &Vec<u32>| match group.len() == ranks.len() {
            true => Vec::from_iter(0..ranks.len()),
            false => Vec::from_iter(group.iter().map(|rank| ranks.partition_point(|r| r < rank))),
        };
        let mut accumulators = Vec::with_capacity(groups.len());
        if matches!(aggregate, Aggregate::CountDistinct(_)) {
            let value_count: usize = groups.iter().map(Vec::len).sum();
            context.reserve_memory(value_count * size_of::<u128>()).await?;
            let hashes =
                column.map_keys(context, ranks, |key| (XxHash3_128::oneshot(key), 0)).await?;
            for indexes in groups.iter().map(list_indexes) {
                accumulators
                    .push(Accumulator::KeyHashes(indexes.iter().map(|&i| hashes[i]).collect()));
            }
            return Ok(accumulators);
        }
        let keys = column.map_keys(context, ranks, |key| (key.to_vec(), key.len())).await?;
        for indexes in groups.iter().map(list_indexes) {
            let sizes = indexes.iter().map(|&index| size_of::<Vec<u8>>() + keys[index].len());
            context.reserve_memory(sizes.sum()).await?;
            accumulators
                .push(Accumulator::Keys(indexes.iter().map(|&i| keys[i].clone()).collect()));
        }
        Ok(accumulators)
    }
}

/// Each addition computes a logarithm, so repeated values are first counted.
fn build_histogram(reader: &Reader, evaluator: &Evaluator<'_>, rows: &[u32]) -> Result<Histogram> {
    if let Some(column) = evaluator.find_small_column(rows.len() / 2) {
        let (mut counts, mut histogram) = (vec![0; column.count_elements()], Histogram::new());
        column.gather_elements(rows)?.into_iter().for_each(|element| counts[element as usize] += 1);
        let mut counts = counts.into_iter();
        let add_batch = |batch: Batch| histogram.add_values(batch.into_floats(), &mut counts);
        if evaluator.visit_elements(reader, column, add_batch)? {
            return Ok(histogram);
        }
    }
    let mut histogram = Histogram::new();
    evaluator.for_each_batch(reader, rows, |b| {
        histogram.add_values(b.into_floats(), std::iter::repeat(1))
    })?;
    Ok(histogram)
}

/// Sorts `ranks` and removes duplicates, by a bitmap if they are dense.
fn list_distinct_ranks(mut ranks: Vec<u32>) -> Vec<u32> {
    let capacity = ranks.iter().max().map_or(0, |&rank| rank + 1);
    if capacity as usize / 64 <= ranks.len() {
        let mut set = RowSet::create_empty(capacity);
        set.insert_rows(&ranks);
        return set.list_rows();
    }
    ranks.sort_unstable();
    ranks.dedup();
    ranks.shrink_to_fit();
    ranks
}
