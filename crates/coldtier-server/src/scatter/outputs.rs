//! The memory and the threads with which a coordinator receives and merges the outputs of its tasks.
//!
//! A worker discards a large output, and computes it again once this node has reserved its memory.
//! That reservation ends with the delivery, from which on the merge accounts for the decoded size.

use std::sync::Arc;

use coldtier_engine::{EngineError, Result};
use coldtier_index::model::IndexError;
use coldtier_index::model::limits::{
    RESULT_BYTES_MAX, RESULT_OVERHEAD_BYTES_MAX, WORKING_BYTES_MAX,
};
use coldtier_index::query::{MergeHost, Task};
use coldtier_runtime::{BlockingClass, Overloaded, Runtime, Ticket};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

/// The ranking and the ids of the longest page fit, and the API has reserved that page's rows.
const UNRESERVED_OUTPUT_BYTES_MAX: u64 = 1 << 20;
const UNRESERVED_FETCH_BYTES_MAX: u64 = 256 << 10;
const FETCHED_ROW_BYTES: u64 = 12 << 10;

/// The statistics, rankings, reports and groups that are in transit. Each is merged before the next is delivered.
const WINDOW_BYTES: u64 = 16 << 20;

/// The other outputs of a phase are needed together. They may have the size of the largest result.
const GATHERED_BYTES_MAX: u64 = (RESULT_BYTES_MAX + RESULT_OVERHEAD_BYTES_MAX) as u64;

/// An output exists encoded and decoded. A key of 9 bytes in a group takes 40 when it is decoded.
const BYTES_PER_ENCODED_BYTE: u64 = 2;
const GROUP_BYTES_PER_ENCODED_BYTE: u64 = 6;
/// The statistics of an operand have 14 bytes, and 140 when they are decoded.
const STATISTICS_BYTES_PER_ENCODED_BYTE: u64 = 12;

/// Returns the size up to which the output of `task` needs no reservation.
pub(crate) fn get_unreserved_bytes(task: &Task) -> u64 {
    match task {
        Task::Fetch { rows, .. } => {
            UNRESERVED_FETCH_BYTES_MAX.max(rows.len() as u64 * FETCHED_ROW_BYTES)
        }
        _ => UNRESERVED_OUTPUT_BYTES_MAX,
    }
}

/// Returns the memory of an output of `task` that is `size` bytes long when it is encoded.
pub(crate) fn estimate_output_memory(task: &Task, size: u64) -> u64 {
    size.saturating_mul(match task {
        Task::Aggregate { .. } => GROUP_BYTES_PER_ENCODED_BYTE,
        Task::ReadStatistics { .. } => STATISTICS_BYTES_PER_ENCODED_BYTE,
        _ => BYTES_PER_ENCODED_BYTE,
    })
}

type SharedResult = Shared<BoxFuture<'static, Result<(), Overloaded>>>;

/// The outputs of one query on its coordinator.
pub(crate) struct OutputMemory {
    runtime: Runtime,
    ticket: Option<Arc<Ticket>>,
    window: Semaphore,
    state: Mutex<OutputState>,
}

#[derive(Default)]
struct OutputState {
    /// The encoded size of the reserved outputs outside the window.
    gathered_bytes: u64,
    /// The memory of all reserved outputs.
    output_bytes: u64,
    merge_bytes: u64,
    /// The ticket's latest reservation. Any caller drives it, since a merge polls no task meanwhile.
    reservation: Option<(u64, SharedResult)>,
    /// The cause of the error that a merge has got.
    refusal: Option<Overloaded>,
}

/// The memory of one output, until it is dropped.
pub(crate) struct OutputReservation<'a> {
    memory: &'a OutputMemory,
    /// The encoded size.
    pub(crate) size: u64,
    gathered_bytes: u64,
    output_bytes: u64,
    _window_permit: Option<SemaphorePermit<'a>>,
}

impl OutputMemory {
    /// Uses the current ticket.
    pub(crate) fn new(runtime: &Runtime) -> Self {
        let (ticket, window) = (Ticket::get_current(), Semaphore::new(WINDOW_BYTES as usize));
        Self { runtime: runtime.clone(), ticket, window, state: Mutex::default() }
    }

    /// Reserves the memory of an output of `task` that is `size` bytes long when it is encoded.
    pub(crate) async fn reserve_output(
        &self,
        task: &Task,
        size: u64,
    ) -> Result<OutputReservation<'_>> {
        let output_bytes = estimate_output_memory(task, size);
        let (gathered_bytes, window_permit) = match task {
            Task::ReadStatistics { .. } => {
                (0, self.window.acquire_many(output_bytes.min(WINDOW_BYTES) as u32).await.ok())
            }
            Task::Rank { .. } | Task::Search { .. } | Task::Aggregate { .. } => {
                (0, self.window.acquire_many(size.min(WINDOW_BYTES) as u32).await.ok())
            }
            _ => (size, None),
        };
        {
            let mut state = self.state.lock();
            if state.gathered_bytes.saturating_add(gathered_bytes) > GATHERED_BYTES_MAX {
                return Err(describe_excess(task));
            }
            state.gathered_bytes += gathered_bytes;
            state.output_bytes += output_bytes;
        }
        let reservation = OutputReservation {
            memory: self,
            size,
            gathered_bytes,
            output_bytes,
            _window_permit: window_permit,
        };
        self.raise_reservation().await?;
        Ok(reservation)
    }

    /// Returns the cause of `error`, with which the phases have ended.
    pub(crate) fn convert_error(&self, error: IndexError) -> EngineError {
        self.state.lock().refusal.map_or(error.into(), EngineError::from)
    }

    async fn raise_reservation(&self) -> Result<(), Overloaded> {
        let Some(ticket) = &self.ticket else { return Ok(()) };
        let required_bytes = {
            let state = self.state.lock();
            state.output_bytes + state.merge_bytes
        };
        loop {
            let (byte_count, reservation) = {
                let latest = &mut self.state.lock().reservation;
                latest.take_if(|(byte_count, reservation)| {
                    *byte_count < required_bytes && reservation.peek() == Some(&Ok(()))
                });
                let create_reservation = || {
                    let ticket = ticket.clone();
                    let reserve = async move { ticket.reserve_result_memory(required_bytes).await };
                    (required_bytes, reserve.boxed().shared())
                };
                latest.get_or_insert_with(create_reservation).clone()
            };
            reservation.await?;
            if byte_count >= required_bytes {
                return Ok(());
            }
        }
    }
}

fn describe_excess(task: &Task) -> EngineError {
    EngineError::InvalidRequest(match task {
        Task::Fetch { .. } => format!(
            "the returned attributes exceed {RESULT_BYTES_MAX} bytes; lower top_k or limit, or \
             return fewer attributes"
        ),
        _ => format!(
            "the query needs over {WORKING_BYTES_MAX} bytes of memory; use fewer rows with long keys"
        ),
    })
}

impl MergeHost for OutputMemory {
    fn reserve_memory(&self, byte_count: usize) -> BoxFuture<'_, Result<(), IndexError>> {
        self.state.lock().merge_bytes = byte_count as u64;
        let record_refusal = |refusal| {
            self.state.lock().refusal = Some(refusal);
            IndexError::Cancelled
        };
        self.raise_reservation().map(move |result| result.map_err(record_refusal)).boxed()
    }

    fn run_function(&self, function: Box<dyn FnOnce() + Send>) -> BoxFuture<'_, ()> {
        self.runtime.run_blocking(BlockingClass::Foreground, function).boxed()
    }
}

impl Drop for OutputReservation<'_> {
    fn drop(&mut self) {
        let mut state = self.memory.state.lock();
        state.gathered_bytes -= self.gathered_bytes;
        state.output_bytes -= self.output_bytes;
    }
}
