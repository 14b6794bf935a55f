//! Merges the groups of all units. A group of the result is among the first `limit` of each unit that
//! has rows of it, so its totals are complete.

use super::{Coordinator, reject_output};
use crate::model::{AggregateQuery, NamedValues, Result};
use crate::query::rank::Total;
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
        let (mut groups, mut summands) = (Vec::new(), Vec::new());
        for parts in parts.chunk_by_mut(|a, b| a.keys == b.keys).take(query.limit.max(1)) {
            let keys = std::mem::take(&mut parts[0].keys);
            let sums = types.iter().flatten().enumerate().map(|(index, &scalar_type)| {
                summands.clear();
                for part in &*parts {
                    summands.extend(part.totals.iter().skip(index).step_by(query.aggregates.len()));
                }
                Total::sum_totals(&mut summands).to_value(scalar_type)
            });
            let key_labels = query.group_by.iter().map(|key| &key.label);
            let labels = key_labels.chain(query.aggregates.iter().map(|(label, _)| label));
            let group: NamedValues = labels.cloned().zip(keys.into_iter().chain(sums)).collect();
            self.count_result_bytes(group.iter().map(|(_, value)| value.get_logical_size()).sum())?;
            groups.push(group);
        }
        Ok(match query.group_by.is_empty() {
            true => QueryResult::Aggregates(groups.pop().unwrap_or_default()),
            false => QueryResult::Groups(groups),
        })
    }
}
