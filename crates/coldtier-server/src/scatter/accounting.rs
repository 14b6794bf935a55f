//! Accounts for the reads of the tasks of one query.

use std::collections::BTreeMap;

use coldtier_engine::ReadStatistics;
use coldtier_index::query::Task;

/// Sums the reads of tasks. Its round trips are those of their longest chain.
#[derive(Default)]
pub(crate) struct TaskReads {
    pub(crate) statistics: ReadStatistics,
    /// The round trips that precede the next task of each subquery.
    round_counts: BTreeMap<usize, u64>,
}

/// The position of a running task in its chain.
#[derive(Clone, Copy)]
pub(crate) struct ChainPosition {
    subquery_index: Option<usize>,
    earlier_round_count: u64,
}

impl TaskReads {
    pub(crate) fn start_task(&mut self, task: &Task) -> ChainPosition {
        let subquery_index = match *task {
            Task::ReadIds { query_index, .. } | Task::Aggregate { query_index } => {
                Some(query_index)
            }
            _ => task.get_session_index(),
        };
        let earlier_round_count = match subquery_index {
            Some(index) => *self.round_counts.entry(index).or_default(),
            None => self.statistics.storage_round_trips,
        };
        ChainPosition { subquery_index, earlier_round_count }
    }

    /// Adds the `round_count` of the attempt that has answered a task.
    pub(crate) fn finish_task(&mut self, position: ChainPosition, round_count: u64) {
        let subquery_count = position.subquery_index.and_then(|i| self.round_counts.get_mut(&i));
        for count in subquery_count.into_iter().chain([&mut self.statistics.storage_round_trips]) {
            *count = (position.earlier_round_count + round_count).max(*count);
        }
    }

    /// Adds the requests and bytes of any attempt.
    pub(crate) fn add_reads(&mut self, statistics: ReadStatistics) {
        self.statistics
            .add_concurrent_statistics(ReadStatistics { storage_round_trips: 0, ..statistics });
    }
}
