//! Aggregates and grouping, computed from dictionaries and columns. Only large dictionaries take more
//! than one round.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use serde::{Deserialize, Serialize};

use super::accumulator::{Accumulator, check_distinct_count};
use super::aggregate_input::AggregateInput;
use super::grouping::{KeyColumn, for_each_group};
use super::row_expression::NumberColumns;
use super::total::Total;
use crate::model::bind::find_expression_type;
use crate::model::limits::WORKING_BYTES_MAX;
use crate::model::{Aggregate, AggregateQuery, Result, RowExpression, ScalarType, Value};
use crate::plan::try_join_all;
use crate::query::context::Context;
use crate::query::filter::read_matches;
use crate::query::memory::check_working_size;
use crate::query::row_set::RowSet;
use crate::segment::{Segment, decode_key};

/// The most bytes of term blocks that the group keys of all segments hold.
const DICTIONARIES_SIZE_MAX: u64 = 64 << 20;

/// The order-preserving keys of a group. `None` is null.
type GroupKeys = Vec<Option<Vec<u8>>>;

/// The key's elements and the accumulators of a group in one segment.
type SegmentGroup = (Vec<u32>, Vec<Accumulator>);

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
    /// For each segment that has rows of the group, the accumulator of each aggregate. A segment may add
    /// a second such sequence, with the exact extremes of its histograms.
    pub(in crate::query) accumulators: Vec<Accumulator>,
}

pub(in crate::query) async fn find_groups<'a>(
    context: Context<'a>,
    query: &'a AggregateQuery,
) -> Result<PartialGroups> {
    let mut fields_size = 0;
    for expression in iter_ranked_expressions(query) {
        let RowExpression::Attribute(name) = expression else { continue };
        let attribute = context.find_attribute(name)?;
        for segment in context.iter_segments() {
            fields_size += attribute.open_value_field(segment, context.reader)?.get_size();
        }
    }
    let size_max = DICTIONARIES_SIZE_MAX.min(context.get_row_batch_size());
    let held_share = size_max as f64 / fields_size.max(size_max) as f64;
    let (matches, mut segments) = futures::try_join!(
        read_matches(context, query.filter.as_ref()),
        context.join_segments(|live| SegmentColumns::read(
            context,
            query,
            &live.segment,
            held_share
        )),
    )?;
    let mut all_groups = Vec::new();
    for (segment, matches) in segments.iter_mut().zip(&matches) {
        all_groups.push(segment.aggregate_rows(context, query, matches).await?);
    }
    let reads = (segments.iter_mut().zip(&mut all_groups))
        .map(|(segment, groups)| segment.read_selected_keys(context, query, groups));
    try_join_all(Vec::from_iter(reads)).await?;
    let mut cursors = Vec::from_iter(all_groups.into_iter().map(Vec::into_iter));
    let find_type = |expression| find_expression_type(&context.snapshot.schema, expression);
    let key_types: Vec<_> =
        query.group_by.iter().map(|key| find_type(&key.expression)).collect::<Result<_>>()?;
    // Many groups may share a large key, so the merge holds only the next key of each segment.
    let mut heads: BTreeMap<GroupKeys, (Vec<Accumulator>, Vec<usize>)> = BTreeMap::new();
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
            let Some((elements, accumulators)) = cursors[index].next() else { continue };
            match heads.entry(segments[index].get_keys(&elements)?) {
                Entry::Vacant(entry) => _ = entry.insert((accumulators, vec![index])),
                Entry::Occupied(entry) => {
                    let (all_accumulators, sources) = entry.into_mut();
                    all_accumulators.extend(accumulators);
                    sources.push(index);
                }
            }
        }
        let Some((keys, (accumulators, sources))) = heads.pop_first() else { break };
        segment_indexes = sources;
        let keys = decode_group_keys(context, query, &key_types, keys)?;
        groups.push(PartialGroup { keys, accumulators });
        context.reserve_memory(0).await?;
    }
    let find_aggregate_type = |(_, aggregate): &'a (String, Aggregate)| {
        aggregate.get_expression().map_or(Ok(ScalarType::Uint), find_type)
    };
    let aggregate_types =
        query.aggregates.iter().map(find_aggregate_type).collect::<Result<_>>()?;
    Ok(PartialGroups { aggregate_types, groups })
}

/// Decodes `keys`, and counts the group as part of the result.
fn decode_group_keys(
    context: Context<'_>,
    query: &AggregateQuery,
    key_types: &[ScalarType],
    keys: GroupKeys,
) -> Result<Vec<Value>> {
    let mut values = Vec::with_capacity(keys.len());
    for ((group_key, &scalar_type), key) in query.group_by.iter().zip(key_types).zip(keys) {
        let value = key.map_or(Ok(Value::Null), |key| decode_key(scalar_type, &key))?;
        context.count_result_value(&group_key.label, &value)?;
        values.push(value);
    }
    for (label, _) in &query.aggregates {
        context.count_result_value(label, &Value::Uint(0))?;
    }
    Ok(values)
}

/// Yields the expressions whose values are compared: those of the group key, then of the aggregates.
fn iter_ranked_expressions(query: &AggregateQuery) -> impl Iterator<Item = &RowExpression> {
    let aggregates = query.aggregates.iter().filter(|(_, aggregate)| !aggregate.is_numeric());
    (query.group_by.iter().map(|key| &key.expression))
        .chain(aggregates.filter_map(|(_, aggregate)| aggregate.get_expression()))
}

/// The inputs of an aggregate query in one segment.
struct SegmentColumns<'a> {
    keys: Vec<KeyColumn<'a>>,
    inputs: Vec<AggregateInput<'a>>,
}

impl<'a> SegmentColumns<'a> {
    async fn read(
        context: Context<'a>,
        query: &'a AggregateQuery,
        segment: &'a Segment,
        held_share: f64,
    ) -> Result<Self> {
        let stored_keys = iter_ranked_expressions(query).map(|expression| async move {
            let RowExpression::Attribute(name) = expression else { return Ok(None) };
            let attribute = context.find_attribute(name)?;
            let field = attribute.open_value_field(segment, context.reader)?;
            let batch_size = (held_share * field.get_size() as f64) as u64;
            KeyColumn::read(attribute, field, segment, batch_size).await.map(Some)
        });
        let numeric = query.aggregates.iter().filter(|(_, aggregate)| aggregate.is_numeric());
        let evaluated = iter_ranked_expressions(query)
            .filter(|expression| !matches!(expression, RowExpression::Attribute(_)))
            .chain(numeric.filter_map(|(_, aggregate)| aggregate.get_expression()));
        let names = evaluated.flat_map(RowExpression::list_attributes).collect();
        let (stored_keys, numbers) = futures::try_join!(
            try_join_all(Vec::from_iter(stored_keys)),
            NumberColumns::read(context, segment, names)
        )?;
        let create_evaluator = |e| numbers.create_evaluator(&context.snapshot.schema, e);
        let mut ranked = iter_ranked_expressions(query).zip(stored_keys).map(|(e, stored)| {
            stored.map_or_else(|| create_evaluator(e).map(KeyColumn::from_evaluator), Ok)
        });
        let keys = ranked.by_ref().take(query.group_by.len()).collect::<Result<_>>()?;
        let inputs =
            query.aggregates.iter().map(|(_, aggregate)| match aggregate.get_expression() {
                None => Ok(AggregateInput::RowCount),
                Some(e) if aggregate.is_numeric() => {
                    create_evaluator(e).map(AggregateInput::Numbers)
                }
                Some(_) => {
                    let column = ranked.next().expect("each ranked expression has a column")?;
                    Ok(AggregateInput::Ranks(column, Vec::new()))
                }
            });
        Ok(Self { keys, inputs: inputs.collect::<Result<_>>()? })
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

    /// Returns the first groups, up to the query's limit. No other group of this segment can be in the
    /// result. The accumulators of [`AggregateInput::Ranks`] are still empty.
    async fn aggregate_rows(
        &mut self,
        context: Context<'_>,
        query: &AggregateQuery,
        matches: &RowSet,
    ) -> Result<Vec<SegmentGroup>> {
        let reader = context.reader;
        if self.keys.is_empty() && self.inputs.iter().all(|i| matches!(i, AggregateInput::RowCount))
        {
            let count = Accumulator::Total(Total::from_count(matches.count_rows()));
            return Ok(vec![(Vec::new(), vec![count; self.inputs.len()])]);
        }
        let rows = matches.list_rows();
        for key in &mut self.keys {
            key.compute_keys(context, &rows).await?;
        }
        for input in &mut self.inputs {
            match input {
                AggregateInput::Ranks(column, _) => column.compute_keys(context, &rows).await?,
                AggregateInput::Numbers(evaluator) => {
                    evaluator.tabulate_values(reader, rows.len())?;
                    // An error must not depend on the groups that this segment omits.
                    if evaluator.is_fallible() && !self.keys.is_empty() {
                        evaluator.for_each_batch(reader, &rows, drop)?;
                    }
                }
                AggregateInput::RowCount => {}
            }
        }
        self.transpose_arrays(context).await?;
        let (mut groups, mut histogram_bytes, mut distinct_count) = (Vec::new(), 0, 0);
        let mut add_group = |elements: &[u32], rows: &[u32]| {
            reader.check_cancellation()?;
            let (mut accumulators, mut extremes) =
                (Vec::with_capacity(self.inputs.len()), Vec::new());
            for (input, (_, aggregate)) in self.inputs.iter_mut().zip(&query.aggregates) {
                let accumulator = input.add_group(reader, aggregate, rows)?;
                if let Some(key) =
                    input.find_exact_extreme(reader, (aggregate, &accumulator), rows)?
                {
                    extremes.resize(query.aggregates.len(), Accumulator::Keys(Vec::new()));
                    extremes[accumulators.len()] = Accumulator::Keys(vec![key]);
                }
                if let Accumulator::Histogram(histogram) = &accumulator {
                    histogram_bytes += histogram.get_size();
                }
                distinct_count += input.count_last_distinct_values(aggregate);
                accumulators.push(accumulator);
            }
            accumulators.extend(extremes);
            groups.push((elements.to_vec(), accumulators));
            check_distinct_count(distinct_count)?;
            check_working_size(histogram_bytes, WORKING_BYTES_MAX)
        };
        for_each_group(&self.keys, &mut Vec::new(), &rows, query.limit.max(1), &mut add_group)?;
        self.keys.iter_mut().for_each(KeyColumn::drop_transposed_array);
        context.reserve_memory(histogram_bytes).await?;
        Ok(groups)
    }

    /// Completes the accumulators of `groups`.
    async fn read_selected_keys(
        &mut self,
        context: Context<'_>,
        query: &AggregateQuery,
        groups: &mut [SegmentGroup],
    ) -> Result<()> {
        let inputs = self.inputs.iter_mut().zip(&query.aggregates);
        let reads =
            inputs.map(|(input, (_, aggregate))| input.read_selected_keys(context, aggregate));
        for (index, accumulators) in
            try_join_all(Vec::from_iter(reads)).await?.into_iter().enumerate()
        {
            groups.iter_mut().zip(accumulators).for_each(|(group, new)| group.1[index] = new);
        }
        self.inputs.clear();
        Ok(())
    }
}
