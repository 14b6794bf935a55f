//! Aggregates and grouping, computed from dictionaries and columns. Only large dictionaries take more
//! than one round.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use serde::{Deserialize, Serialize};

use super::grouping::{KeyColumn, for_each_group};
use crate::model::limits::WORKING_BYTES_MAX;
use crate::model::{Aggregate, AggregateQuery, Result, ScalarType, Value};
use crate::plan::{Reader, try_join_all};
use crate::query::context::Context;
use crate::query::filter::read_matches;
use crate::query::row_set::RowSet;
use crate::query::value_column::ValueColumn;
use crate::segment::{LiveSegment, decode_key};

/// The number of rows whose values are added at once.
const BATCH_ROW_COUNT: usize = 4096;

/// Floats above `f64::MAX` divided by this are summed in this unit, so no partial sum overflows.
const LARGE_FLOAT_UNIT: f64 = (1_u128 << 64) as f64;

/// The most bytes of term blocks that the group keys of all segments hold.
const DICTIONARIES_SIZE_MAX: u64 = 64 << 20;

/// The order-preserving keys of a group. `None` is null.
type GroupKeys = Vec<Option<Vec<u8>>>;

/// The key's elements and the totals of a group in one segment.
type SegmentGroup = (Vec<u32>, Vec<Total>);

/// The first groups of one unit, in the order of their keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartialGroups {
    pub(in crate::query) aggregate_types: Vec<ScalarType>,
    /// Without `group_by`, there is exactly one.
    pub(in crate::query) groups: Vec<PartialGroup>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(in crate::query) struct PartialGroup {
    pub(in crate::query) keys: Vec<Value>,
    /// For each segment that has rows of the group, the total of each aggregate.
    pub(in crate::query) totals: Vec<Total>,
}

pub(in crate::query) async fn find_groups(
    context: Context<'_>,
    query: &AggregateQuery,
) -> Result<PartialGroups> {
    let mut fields_size = 0;
    for key in &query.group_by {
        let attribute = context.find_attribute(&key.attribute)?;
        for segment in context.iter_segments() {
            fields_size += attribute.open_value_field(segment, context.reader)?.get_size();
        }
    }
    let size_max = DICTIONARIES_SIZE_MAX.min(context.get_row_batch_size());
    let held_share = size_max as f64 / fields_size.max(size_max) as f64;
    let (matches, mut segments) = futures::try_join!(
        read_matches(context, query.filter.as_ref()),
        context.join_segments(|live| SegmentColumns::read(context, query, live, held_share)),
    )?;
    let mut cursors = Vec::new();
    for (segment, matches) in segments.iter_mut().zip(&matches) {
        segment.transpose_arrays(context).await?;
        let groups = segment.aggregate_rows(context.reader, matches, query.limit.max(1))?;
        segment.keys.iter_mut().for_each(KeyColumn::drop_transposed_array);
        cursors.push(groups.into_iter());
    }
    // Many groups may share a large key, so the merge holds only the next key of each segment.
    let mut heads: BTreeMap<GroupKeys, (Vec<Total>, Vec<usize>)> = BTreeMap::new();
    if query.group_by.is_empty() {
        heads.insert(GroupKeys::new(), Default::default());
    }
    let (mut groups, mut segment_indexes) = (Vec::new(), Vec::from_iter(0..segments.len()));
    while groups.len() < query.limit.max(1) {
        let mut reads = Vec::new();
        for (segment, cursor) in segments.iter_mut().zip(&cursors) {
            for (position, key) in segment.keys.iter_mut().enumerate() {
                let get_rank = |group: &SegmentGroup| group.0[position].checked_sub(1);
                if cursor.as_slice().first().and_then(get_rank).is_some_and(|r| !key.has_key(r)) {
                    reads.push(
                        key.read_keys(cursor.as_slice().iter().filter_map(get_rank).collect()),
                    );
                }
            }
        }
        try_join_all(reads).await?;
        for index in segment_indexes {
            let Some((elements, totals)) = cursors[index].next() else { continue };
            match heads.entry(segments[index].get_keys(&elements)?) {
                Entry::Vacant(entry) => _ = entry.insert((totals, vec![index])),
                Entry::Occupied(entry) => {
                    let (all_totals, sources) = entry.into_mut();
                    all_totals.extend(totals);
                    sources.push(index);
                }
            }
        }
        let Some((keys, (totals, sources))) = heads.pop_first() else { break };
        segment_indexes = sources;
        groups.push(PartialGroup { keys: decode_group_keys(context, query, keys)?, totals });
        context.reserve_memory(0).await?;
    }
    let find_type = |(_, aggregate): &(String, Aggregate)| match aggregate {
        Aggregate::Count => Ok(ScalarType::Uint),
        Aggregate::Sum(name) => context.find_attribute(name)?.get_scalar_type(),
    };
    let aggregate_types = query.aggregates.iter().map(find_type).collect::<Result<_>>()?;
    Ok(PartialGroups { aggregate_types, groups })
}

/// Decodes `keys`, and counts the group as part of the result.
fn decode_group_keys(
    context: Context<'_>,
    query: &AggregateQuery,
    keys: GroupKeys,
) -> Result<Vec<Value>> {
    let mut values = Vec::with_capacity(keys.len());
    for (group_key, key) in query.group_by.iter().zip(keys) {
        let scalar_type = context.find_attribute(&group_key.attribute)?.get_scalar_type()?;
        let value = key.map_or(Ok(Value::Null), |key| decode_key(scalar_type, &key))?;
        context.count_result_value(&group_key.label, &value)?;
        values.push(value);
    }
    for (label, _) in &query.aggregates {
        context.count_result_value(label, &Value::Uint(0))?;
    }
    Ok(values)
}

/// A sum of floats, by Neumaier's compensated summation.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct FloatSum {
    sum: f64,
    compensation: f64,
}

impl FloatSum {
    fn add_float(&mut self, value: f64) {
        let sum = self.sum + value;
        let (larger, smaller) =
            if self.sum.abs() >= value.abs() { (self.sum, value) } else { (value, self.sum) };
        self.compensation += (larger - sum) + smaller;
        self.sum = sum;
    }

    fn merge_sum(&mut self, other: Self) {
        self.compensation += other.compensation;
        self.add_float(other.sum);
    }

    fn get_value(self) -> f64 {
        self.sum + self.compensation
    }
}

/// A count or a sum. Integers are exact.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(in crate::query) struct Total {
    integer: i128,
    float: FloatSum,
    /// In units of [`LARGE_FLOAT_UNIT`].
    large_float: FloatSum,
}

impl Total {
    fn add_float(&mut self, value: f64) {
        if value.abs() > f64::MAX / LARGE_FLOAT_UNIT {
            self.large_float.add_float(value / LARGE_FLOAT_UNIT);
        } else {
            self.float.add_float(value);
        }
    }

    /// The rounding of a float sum depends on its order, which therefore depends only on the summands.
    pub(in crate::query) fn sum_totals(summands: &mut [Self]) -> Self {
        summands.sort_unstable_by_key(|total| {
            [total.float, total.large_float].map(|s| [s.sum.to_bits(), s.compensation.to_bits()])
        });
        let mut sum = Self::default();
        summands.iter().for_each(|&total| sum.merge_total(total));
        sum
    }

    fn merge_total(&mut self, other: Self) {
        self.integer += other.integer;
        self.float.merge_sum(other.float);
        self.large_float.merge_sum(other.large_float);
    }

    /// An integer sum that overflows its type becomes a float, and a float sum becomes null.
    pub(in crate::query) fn to_value(self, scalar_type: ScalarType) -> Value {
        let integer = match scalar_type {
            ScalarType::Int => self.integer.try_into().map(Value::Int),
            ScalarType::Uint => self.integer.try_into().map(Value::Uint),
            _ => {
                let sum = self.large_float.get_value() * LARGE_FLOAT_UNIT + self.float.get_value();
                return if sum.is_finite() { Value::Float(sum) } else { Value::Null };
            }
        };
        integer.unwrap_or(Value::Float(self.integer as f64))
    }
}

/// What an aggregate adds for each row of a segment. A missing value adds 0.
enum Summand {
    One,
    Integer(ValueColumn<i128>),
    Float(ValueColumn<f64>),
}

impl Summand {
    async fn read(context: Context<'_>, aggregate: &Aggregate, live: &LiveSegment) -> Result<Self> {
        let Aggregate::Sum(name) = aggregate else { return Ok(Self::One) };
        let attribute = context.find_attribute(name)?;
        let field = attribute.open_value_field(&live.segment, context.reader)?;
        let key_type = attribute.get_key_type(&live.segment)?;
        if attribute.get_scalar_type()? == ScalarType::Float {
            return ValueColumn::read(field, key_type).await.map(Self::Float);
        }
        ValueColumn::read(field, key_type).await.map(Self::Integer)
    }

    fn compute_total(&self, rows: &[u32]) -> Result<Total> {
        let mut total = Total::default();
        for batch in rows.chunks(BATCH_ROW_COUNT) {
            match self {
                Self::One => total.integer += batch.len() as i128,
                Self::Integer(column) => {
                    total.integer += column.get_values(batch)?.into_iter().sum::<i128>();
                }
                Self::Float(column) => {
                    let values = column.get_values(batch)?.into_iter().filter(|x| !x.is_nan());
                    values.for_each(|value| total.add_float(value));
                }
            }
        }
        Ok(total)
    }
}

/// The inputs of an aggregate query in one segment.
struct SegmentColumns<'a> {
    keys: Vec<KeyColumn<'a>>,
    summands: Vec<Summand>,
}

impl<'a> SegmentColumns<'a> {
    async fn read(
        context: Context<'a>,
        query: &'a AggregateQuery,
        live: &'a LiveSegment,
        held_share: f64,
    ) -> Result<Self> {
        let keys = query.group_by.iter().map(|key| async move {
            let attribute = context.find_attribute(&key.attribute)?;
            let field = attribute.open_value_field(&live.segment, context.reader)?;
            let batch_size = (held_share * field.get_size() as f64) as u64;
            KeyColumn::read(attribute, field, &live.segment, batch_size).await
        });
        let aggregates = query.aggregates.iter();
        let summands = aggregates.map(|(_, aggregate)| Summand::read(context, aggregate, live));
        let (keys, summands) = futures::try_join!(try_join_all(keys), try_join_all(summands))?;
        Ok(Self { keys, summands })
    }

    /// Transposes the arrays that fit the working memory. The first part of the key has only one pass.
    async fn transpose_arrays(&mut self, context: Context<'_>) -> Result<()> {
        let mut total_size = 0;
        for key in self.keys.iter_mut().skip(1) {
            let size = total_size + key.compute_transposed_size()?;
            if size <= WORKING_BYTES_MAX {
                context.reader.reserve_memory(size).await;
                key.transpose_array()?;
                total_size = size;
            }
        }
        Ok(())
    }

    fn get_keys(&self, elements: &[u32]) -> Result<GroupKeys> {
        let ranks = self.keys.iter().zip(elements.iter().map(|element| element.checked_sub(1)));
        ranks.map(|(column, rank)| rank.map(|rank| column.get_key(rank)).transpose()).collect()
    }

    /// Returns the first `limit` groups. No other group of this segment can be in the result.
    fn aggregate_rows(
        &self,
        reader: &Reader,
        matches: &RowSet,
        limit: usize,
    ) -> Result<Vec<SegmentGroup>> {
        if self.keys.is_empty() && self.summands.iter().all(|s| matches!(s, Summand::One)) {
            let count = Total { integer: matches.count_rows() as i128, ..Total::default() };
            return Ok(vec![(Vec::new(), vec![count; self.summands.len()])]);
        }
        let mut groups = Vec::new();
        let mut add_group = |elements: &[u32], rows: &[u32]| {
            reader.check_cancellation()?;
            let totals = self.summands.iter().map(|summand| summand.compute_total(rows));
            groups.push((elements.to_vec(), totals.collect::<Result<_>>()?));
            Ok(())
        };
        let rows = matches.list_rows();
        for_each_group(&self.keys, &mut Vec::new(), &rows, limit, &mut add_group)?;
        Ok(groups)
    }
}
