//! Aggregates and grouping, computed from dictionaries and columns in one round.

use std::collections::BTreeMap;

use super::context::{AttributeRef, Context};
use super::filter::read_matches;
use super::row_set::RowSet;
use super::values::{KeyTuple, ValueColumn, find_entry};
use crate::model::{
    Aggregate, AggregateQuery, NamedValues, QueryResult, Result, ScalarType, Value, ValueType,
};
use crate::plan::try_join_all;
use crate::segment::{ColumnValues, Field, KeyRange, LiveSegment, decode_key};

pub(super) async fn execute_aggregate(
    context: Context<'_>,
    query: &AggregateQuery,
) -> Result<QueryResult> {
    let (matches, segments) = futures::try_join!(
        read_matches(context, query.filter.as_ref()),
        context.join_segments(|live| SegmentColumns::read(context, query, live)),
    )?;
    let mut groups: BTreeMap<KeyTuple, Vec<Total>> = BTreeMap::new();
    if query.group_by.is_empty() {
        groups.insert(KeyTuple::new(), vec![Total::default(); query.aggregates.len()]);
    }
    for (segment, matches) in segments.iter().zip(&matches) {
        for (ranks, totals) in segment.aggregate_rows(matches, query.limit.max(1))? {
            let merged = groups.entry(segment.get_keys(&ranks)?).or_default();
            merged.resize(totals.len(), Total::default());
            merged.iter_mut().zip(totals).for_each(|(merged, total)| merged.merge_total(total));
        }
    }
    if query.group_by.is_empty() {
        let totals = groups.into_values().next().unwrap_or_default();
        return Ok(QueryResult::Aggregates(format_group(context, query, Vec::new(), &totals)?));
    }
    let groups = groups.into_iter().take(query.limit);
    let groups = groups.map(|(keys, totals)| format_group(context, query, keys, &totals));
    Ok(QueryResult::Groups(groups.collect::<Result<_>>()?))
}

fn format_group(
    context: Context<'_>,
    query: &AggregateQuery,
    keys: KeyTuple,
    totals: &[Total],
) -> Result<NamedValues> {
    let mut values = NamedValues::new();
    for (group_key, key) in query.group_by.iter().zip(keys) {
        let scalar_type = context.find_attribute(&group_key.attribute)?.get_scalar_type()?;
        let value = key.map_or(Ok(Value::Null), |key| decode_key(scalar_type, &key))?;
        values.push((group_key.label.clone(), value));
    }
    for ((label, aggregate), total) in query.aggregates.iter().zip(totals) {
        let scalar_type = match aggregate {
            Aggregate::Count => ScalarType::Uint,
            Aggregate::Sum(name) => context.find_attribute(name)?.get_scalar_type()?,
        };
        values.push((label.clone(), total.to_value(scalar_type)));
    }
    Ok(values)
}

/// A count or a sum. Integers are exact; floats use Neumaier's compensated summation.
#[derive(Clone, Copy, Default)]
struct Total {
    integer: i128,
    float: f64,
    compensation: f64,
}

impl Total {
    fn add_value(&mut self, value: &Value) {
        match *value {
            Value::Int(value) => self.integer += i128::from(value),
            Value::Uint(value) => self.integer += i128::from(value),
            Value::Float(value) => self.add_float(value),
            _ => {}
        }
    }

    fn add_float(&mut self, value: f64) {
        let sum = self.float + value;
        let (larger, smaller) =
            if self.float.abs() >= value.abs() { (self.float, value) } else { (value, self.float) };
        self.compensation += (larger - sum) + smaller;
        self.float = sum;
    }

    fn merge_total(&mut self, other: Self) {
        self.integer += other.integer;
        self.compensation += other.compensation;
        self.add_float(other.float);
    }

    /// An integer sum that overflows its type becomes a float, and a float sum becomes null.
    fn to_value(self, scalar_type: ScalarType) -> Value {
        let integer = match scalar_type {
            ScalarType::Int => self.integer.try_into().map(Value::Int),
            ScalarType::Uint => self.integer.try_into().map(Value::Uint),
            _ => {
                let sum = self.float + self.compensation;
                return if sum.is_finite() { Value::Float(sum) } else { Value::Null };
            }
        };
        integer.unwrap_or(Value::Float(self.integer as f64))
    }
}

/// The dictionary rank of each part of a group key. `None` is the null group.
type RankTuple = Vec<Option<u32>>;

/// The inputs of an aggregate query in one segment.
struct SegmentColumns {
    keys: Vec<KeyColumn>,
    /// For each aggregate, the values to add; `None` counts rows.
    summands: Vec<Option<ValueColumn>>,
}

impl SegmentColumns {
    async fn read(
        context: Context<'_>,
        query: &AggregateQuery,
        live: &LiveSegment,
    ) -> Result<Self> {
        let (segment, reader) = (&*live.segment, context.reader);
        let keys = query.group_by.iter().map(|key| async move {
            let attribute = context.find_attribute(&key.attribute)?;
            KeyColumn::read(attribute, attribute.open_value_field(segment, reader)?).await
        });
        let summands = query.aggregates.iter().map(|(_, aggregate)| async move {
            let Aggregate::Sum(name) = aggregate else { return Ok(None) };
            let attribute = context.find_attribute(name)?;
            let field = attribute.open_value_field(segment, reader)?;
            ValueColumn::read(field, attribute.get_scalar_type()?).await.map(Some)
        });
        let (keys, summands) = futures::try_join!(try_join_all(keys), try_join_all(summands))?;
        Ok(Self { keys, summands })
    }

    /// Returns the first `limit` groups. Ranks are ordered like keys, so no other group of this
    /// segment can be in the result. It also bounds the work for a product of long arrays.
    fn aggregate_rows(
        &self,
        matches: &RowSet,
        limit: usize,
    ) -> Result<BTreeMap<RankTuple, Vec<Total>>> {
        if self.keys.is_empty() && self.summands.iter().all(Option::is_none) {
            let count = Total { integer: matches.count_rows() as i128, ..Total::default() };
            return Ok([(Vec::new(), vec![count; self.summands.len()])].into());
        }
        let (mut groups, mut ranks) = (BTreeMap::new(), RankTuple::new());
        for ordinal in matches.iter() {
            self.visit_groups(ordinal, &mut ranks, &mut |ranks| {
                if !groups.contains_key(ranks) {
                    groups.insert(ranks.clone(), vec![Total::default(); self.summands.len()]);
                    if groups.len() > limit {
                        groups.pop_last();
                    }
                }
                let Some(totals) = groups.get_mut(ranks) else { return Ok(false) };
                self.add_row(totals, ordinal).map(|()| true)
            })?;
        }
        Ok(groups)
    }

    fn add_row(&self, totals: &mut [Total], ordinal: u32) -> Result<()> {
        for (total, summand) in totals.iter_mut().zip(&self.summands) {
            match summand {
                Some(column) => total.add_value(column.get_value(ordinal)?),
                None => total.integer += 1,
            }
        }
        Ok(())
    }

    /// Calls `visit` with each extension of `ranks` to a whole group key of the row, in ascending
    /// order, until it returns false. Returns false if it did.
    fn visit_groups(
        &self,
        ordinal: u32,
        ranks: &mut RankTuple,
        visit: &mut impl FnMut(&RankTuple) -> Result<bool>,
    ) -> Result<bool> {
        let Some(key) = self.keys.get(ranks.len()) else { return visit(ranks) };
        for rank in key.iter_ranks(ordinal) {
            ranks.push(rank);
            let continues = self.visit_groups(ordinal, ranks, visit)?;
            ranks.pop();
            if !continues {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn get_keys(&self, ranks: &RankTuple) -> Result<KeyTuple> {
        let get_key = |(column, rank): (&KeyColumn, &Option<u32>)| {
            rank.map(|rank| find_entry(&column.dictionary, rank).cloned()).transpose()
        };
        self.keys.iter().zip(ranks).map(get_key).collect()
    }
}

/// One part of the group key, for every row of a segment.
struct KeyColumn {
    dictionary: Vec<Vec<u8>>,
    ranks: KeyRanks,
}

enum KeyRanks {
    Scalar(ColumnValues),
    /// The ordinal and the rank of each distinct array element, in ascending order.
    Elements(Vec<(u32, u32)>),
}

impl KeyColumn {
    async fn read(attribute: AttributeRef<'_>, field: Field<'_>) -> Result<Self> {
        let is_array = matches!(attribute.value_type, ValueType::Array(_));
        let (mut dictionary, mut elements) = (Vec::new(), Vec::new());
        let (all_keys, column) = (KeyRange::default(), field.column());
        let scan = field.scan_terms(&all_keys, |key, term| {
            dictionary.push(key.to_vec());
            if !is_array {
                return Ok(());
            }
            term.postings.for_each_block(|ordinals| {
                elements.extend(ordinals.iter().map(|&ordinal| (ordinal, term.rank)));
            })
        });
        let ((), column) = futures::try_join!(scan, column.read_all())?;
        elements.sort_unstable();
        let ranks = if is_array { KeyRanks::Elements(elements) } else { KeyRanks::Scalar(column) };
        Ok(Self { dictionary, ranks })
    }

    /// A missing value and an empty array are in the null group.
    fn iter_ranks(&self, ordinal: u32) -> impl Iterator<Item = Option<u32>> {
        let (scalar, elements) = match &self.ranks {
            KeyRanks::Scalar(column) => (column.get(ordinal), &[][..]),
            KeyRanks::Elements(elements) => {
                let start = elements.partition_point(|element| element.0 < ordinal);
                let end = elements.partition_point(|element| element.0 <= ordinal);
                (None, &elements[start..end])
            }
        };
        let single = elements.is_empty().then_some(scalar);
        single.into_iter().chain(elements.iter().map(|element| Some(element.1)))
    }
}
