//! Accounts for the reads and the outputs of the tasks of one query.

use std::collections::BTreeMap;

use coldtier_engine::{EngineError, ReadStatistics, Result};
use coldtier_index::model::limits::{RESULT_BYTES_MAX, RESULT_OVERHEAD_BYTES_MAX};
use coldtier_index::query::Task;
use coldtier_runtime::Ticket;

/// A worker discards a larger output, and computes it again once this node has reserved its memory.
/// The ranking and the ids of the longest page fit, and the API has reserved that page's rows.
const UNRESERVED_OUTPUT_BYTES_MAX: u64 = 1 << 20;
const UNRESERVED_FETCH_BYTES_MAX: u64 = 256 << 10;
const FETCHED_ROW_BYTES: u64 = 12 << 10;

/// Returns the size up to which the output of `task` needs no reservation.
pub(crate) fn get_unreserved_bytes(task: &Task) -> u64 {
    match task {
        Task::Fetch { rows, .. } => {
            UNRESERVED_FETCH_BYTES_MAX.max(rows.len() as u64 * FETCHED_ROW_BYTES)
        }
        _ => UNRESERVED_OUTPUT_BYTES_MAX,
    }
}

/// The outputs that have needed a reservation. The lock orders the calls of the ticket.
#[derive(Default)]
pub(crate) struct OutputMemory(tokio::sync::Mutex<u64>);

impl OutputMemory {
    /// Reserves the memory of an output that is `size` bytes long when it is encoded.
    pub(crate) async fn reserve_output(&self, size: u64) -> Result<()> {
        let mut reserved_bytes = self.0.lock().await;
        *reserved_bytes = reserved_bytes.saturating_add(size);
        if *reserved_bytes > (RESULT_BYTES_MAX + RESULT_OVERHEAD_BYTES_MAX) as u64 {
            return Err(EngineError::InvalidRequest(format!(
                "the returned attributes exceed {RESULT_BYTES_MAX} bytes; lower top_k or limit, or \
                 return fewer attributes"
            )));
        }
        match Ticket::get_current() {
            // The reply and its decoded form exist together.
            Some(ticket) => Ok(ticket.reserve_result_memory(2 * *reserved_bytes).await?),
            None => Ok(()),
        }
    }
}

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
