//! Merges the groups of all units. A group of the result is among the first `limit` of each unit that
//! has rows of it, so its accumulators are complete.

use super::{Coordinator, reject_output};
use crate::model::{AggregateQuery, NamedValues, Result};
use crate::query::rank::AccumulatorMerger;
use crate::query::response::QueryResult;
use crate::query::task::{Task, TaskOutput, create_mismatch_error};
use crate::segment::encode_key;

impl Coordinator<'_> {
    pub(super) async fn execute_aggregate(
        &self,
        query_index: usize,
        query: &AggregateQuery,
    ) -> Result<QueryResult> {
        let outputs = self.broadcast_task(Task::Aggregate { query_index }).await?;
        let (mut types, mut parts) = (None, Vec::new());
        for output in outputs {
            let TaskOutput::Groups(partial) = output else { return reject_output() };
            if *types.get_or_insert_with(|| partial.aggregate_types.clone())
                != partial.aggregate_types
            {
                return Err(create_mismatch_error("the types of the aggregates"));
            }
            parts.extend(partial.groups);
        }
        if self.units.len() > 1 {
            parts.sort_by_cached_key(|group| Vec::from_iter(group.keys.iter().map(encode_key)));
        }
        let (mut groups, mut merger) = (Vec::new(), AccumulatorMerger::default());
        for parts in parts.chunk_by_mut(|a, b| a.keys == b.keys).take(query.limit.max(1)) {
            let labels = query.group_by.iter().map(|key| key.label.clone());
            let mut group: NamedValues = labels.zip(std::mem::take(&mut parts[0].keys)).collect();
            let mut inputs = vec![Vec::new(); query.aggregates.len()];
            let accumulators = parts.iter_mut().flat_map(|p| std::mem::take(&mut p.accumulators));
            for (accumulator, index) in accumulators.zip((0..inputs.len()).cycle()) {
                inputs[index].push(accumulator);
            }
            let aggregates = query.aggregates.iter().zip(types.iter().flatten()).zip(inputs);
            for (((label, aggregate), &scalar_type), input) in aggregates {
                let value = merger.compute_value(aggregate, scalar_type, input.into_iter())?;
                group.extend(value.map(|value| (label.clone(), value)));
            }
            self.count_result_bytes(group.iter().map(|(_, value)| value.get_logical_size()).sum())?;
            groups.push(group);
        }
        Ok(match query.group_by.is_empty() {
            true => QueryResult::Aggregates(groups.pop().unwrap_or_default()),
            false => QueryResult::Groups(groups),
        })
    }
}
