//! Merges the groups of each unit when they arrive. A group of the result is among the first `limit`
//! of each unit that has rows of it, so its accumulators are complete. The result does not depend on
//! the order of arrival.

use std::cell::OnceCell;

use super::resources::Cancellation;
use super::{Coordinator, reject_output};
use crate::model::limits::DISTINCT_VALUE_COUNT_MAX;
use crate::model::{AggregateQuery, NamedValues, Result, ScalarType, Value};
use crate::query::rank::{
    Accumulator, AggregateKind, MergedAccumulator, PartialGroups, check_distinct_count,
};
use crate::query::response::QueryResult;
use crate::query::task::{Task, TaskOutput, create_mismatch_error};
use crate::segment::encode_key;

/// Only one subquery at a time holds more merged groups than this.
const CONCURRENT_BYTES_MAX: usize = 8 << 20;

/// A merge of more values takes over a millisecond, and runs on the pool.
const INLINE_VALUE_COUNT_MAX: usize = 16 << 10;

type EncodedKeys = Vec<Option<Vec<u8>>>;

struct MergedGroup {
    keys: Vec<Value>,
    /// The groups of a single unit are never compared.
    encoded_keys: OnceCell<EncodedKeys>,
    accumulators: Vec<MergedAccumulator>,
}

/// The first groups of the units so far, in the order of their keys.
struct GroupMerger {
    kinds: Vec<AggregateKind>,
    types: Option<Vec<ScalarType>>,
    limit: usize,
    groups: Vec<MergedGroup>,
    /// The groups up to this one have too many distinct values. Later units may still displace it.
    overflowing_group: Option<MergedGroup>,
    byte_count: usize,
    value_count: usize,
}

impl Coordinator<'_> {
    pub(super) async fn execute_aggregate(
        &self,
        query_index: usize,
        query: &AggregateQuery,
    ) -> Result<QueryResult> {
        let (mut memory, mut large_turn) = (self.resources.hold_memory(), None);
        let start_merge =
            || (GroupMerger::new(query), self.broadcast_task(Task::Aggregate { query_index }));
        let (mut merger, mut outputs) = start_merge();
        while let Some((_, output)) = outputs.receive_output().await? {
            let TaskOutput::Groups(partial) = output else { return reject_output() };
            let accumulators = partial.groups.iter().flat_map(|group| &group.accumulators);
            let value_count: usize = accumulators.map(Accumulator::count_values).sum();
            let is_expensive = merger.value_count + value_count > INLINE_VALUE_COUNT_MAX;
            let merge = move |cancellation: &_| merger.add_groups(partial, cancellation);
            merger = self.resources.run_function(is_expensive, merge).await?;
            if merger.byte_count > CONCURRENT_BYTES_MAX
                && large_turn.is_none()
                && !outputs.is_empty()
            {
                large_turn = self.large_aggregate_turn.try_lock();
                if large_turn.is_none() {
                    // Its pending outputs would keep those of the running subquery waiting.
                    drop((merger, outputs));
                    memory.set_size(0).await?;
                    large_turn = Some(self.large_aggregate_turn.lock().await);
                    (merger, outputs) = start_merge();
                }
            }
            memory.set_size(merger.byte_count).await?;
        }
        let is_expensive = merger.value_count > INLINE_VALUE_COUNT_MAX;
        let compute_groups = move |cancellation: &_| merger.compute_groups(cancellation);
        let (mut groups, mut byte_count) = (Vec::new(), 0);
        for (keys, values) in self.resources.run_function(is_expensive, compute_groups).await? {
            let key_labels = query.group_by.iter().map(|key| key.label.clone());
            let values = query.aggregates.iter().zip(values);
            let values = values.filter_map(|((label, _), value)| Some((label.clone(), value?)));
            let group: NamedValues = key_labels.zip(keys).chain(values).collect();
            let size = group.iter().map(|(_, value)| value.get_logical_size()).sum();
            self.count_result_bytes(size)?;
            byte_count += size + group.iter().map(|(l, v)| v.get_overhead_size(l)).sum::<usize>();
            groups.push(group);
        }
        drop(memory);
        self.resources.add_memory(byte_count).await?;
        Ok(match query.group_by.is_empty() {
            true => QueryResult::Aggregates(groups.pop().unwrap_or_default()),
            false => QueryResult::Groups(groups),
        })
    }
}

impl MergedGroup {
    fn get_encoded_keys(&self) -> &EncodedKeys {
        self.encoded_keys.get_or_init(|| self.keys.iter().map(encode_key).collect())
    }
}

impl GroupMerger {
    fn new(query: &AggregateQuery) -> Self {
        Self {
            kinds: query.aggregates.iter().map(|(_, a)| AggregateKind::new(a)).collect(),
            types: None,
            limit: query.limit.max(1),
            groups: Vec::new(),
            overflowing_group: None,
            byte_count: 0,
            value_count: 0,
        }
    }

    fn add_groups(mut self, partial: PartialGroups, cancellation: &Cancellation) -> Result<Self> {
        if *self.types.get_or_insert_with(|| partial.aggregate_types.clone())
            != partial.aggregate_types
        {
            return Err(create_mismatch_error("the types of the aggregates"));
        }
        let mut earlier_groups = std::mem::take(&mut self.groups).into_iter().peekable();
        for part in partial.groups {
            cancellation.check_query()?;
            let (encoded_keys, accumulators) = Default::default();
            let mut group = MergedGroup { keys: part.keys, encoded_keys, accumulators };
            let precedes =
                |a: &MergedGroup, b: &MergedGroup| a.get_encoded_keys() < b.get_encoded_keys();
            while let Some(earlier) = earlier_groups.next_if(|earlier| precedes(earlier, &group)) {
                self.groups.push(earlier);
            }
            let is_excluded = self.overflowing_group.as_ref().is_some_and(|o| !precedes(&group, o));
            if self.groups.len() >= self.limit || is_excluded {
                break;
            }
            group = earlier_groups.next_if(|earlier| !precedes(&group, earlier)).unwrap_or(group);
            group.accumulators.resize_with(self.kinds.len(), MergedAccumulator::default);
            for (part, index) in part.accumulators.into_iter().zip((0..self.kinds.len()).cycle()) {
                group.accumulators[index].add_part(part)?;
            }
            for (accumulator, &kind) in group.accumulators.iter_mut().zip(&self.kinds) {
                accumulator.remove_redundant_values(kind);
            }
            self.groups.push(group);
        }
        self.groups.extend(earlier_groups);
        self.groups.truncate(self.limit);
        self.apply_distinct_limit();
        Ok(self)
    }

    /// Removes the groups beyond the limit on distinct values, and measures the others.
    fn apply_distinct_limit(&mut self) {
        let mut distinct_count = 0;
        let overflow_index = self.groups.iter().position(|group| {
            let accumulators = group.accumulators.iter().zip(&self.kinds);
            distinct_count += accumulators.map(|(a, &kind)| a.count_distinct(kind)).sum::<usize>();
            distinct_count > DISTINCT_VALUE_COUNT_MAX
        });
        if let Some(group) = overflow_index.and_then(|index| self.groups.drain(index..).next()) {
            self.overflowing_group = Some(MergedGroup { accumulators: Vec::new(), ..group });
        }
        let accumulators = self.groups.iter().flat_map(|group| &group.accumulators);
        let keys = self.groups.iter().flat_map(|group| &group.keys);
        self.value_count = accumulators.clone().map(MergedAccumulator::count_values).sum();
        self.byte_count = accumulators.map(MergedAccumulator::estimate_memory).sum::<usize>()
            + keys.map(|key| 2 * (size_of::<Value>() + key.get_logical_size())).sum::<usize>();
    }

    /// Returns the keys of each group, and the value of each aggregate that has an input.
    #[expect(clippy::type_complexity, reason = "the caller only adds the labels")]
    fn compute_groups(
        self,
        cancellation: &Cancellation,
    ) -> Result<Vec<(Vec<Value>, Vec<Option<Value>>)>> {
        if self.overflowing_group.is_some() && self.groups.len() < self.limit {
            check_distinct_count(usize::MAX)?;
        }
        let compute_group = |MergedGroup { keys, accumulators, .. }| {
            cancellation.check_query()?;
            let inputs = accumulators.into_iter().zip(&self.kinds).zip(self.types.iter().flatten());
            let values =
                inputs.map(|((input, &kind), &scalar_type)| input.compute_value(kind, scalar_type));
            Ok((keys, values.collect::<Result<_>>()?))
        };
        self.groups.into_iter().map(compute_group).collect()
    }
}
