//! Bounds the bytes that a node's copies read from one bucket at a time. See `journal/copy-window.md`.
//!
//! A read of a copy is megabytes long and cannot be paused, so a burst of them occupies a slow link for
//! longer than the timeouts of all other requests. The window therefore starts with one read. It doubles
//! in each round trip, and halves once its reads slow each other down.

use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::{FairQueue, Instant, Runtime};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{RequestContext, StorageError};

const LIMIT_BYTES_MIN: u64 = 4 << 20;
/// A shorter read still takes a connection.
const WEIGHT_BYTES_MIN: u64 = 512 << 10;
/// A shorter read shows the store's latency, and not the rate of the link.
const MEASURED_DURATION_MIN: Duration = Duration::from_secs(1);
/// A read is slow below this share of the rate of one connection. Two on a full link get half each.
const SLOW_RATE_FACTOR: f64 = 0.6;
/// A connection that gets the same share of this rate delays no other request.
const CONNECTION_RATE_MAX: f64 = 8e6;

pub(super) struct CopyWindow {
    runtime: Runtime,
    /// Held by the read that starts next. Tenants take turns.
    turn: Arc<FairQueue>,
    state: Mutex<State>,
    permit_released: Notify,
}

#[derive(Default)]
struct State {
    limit_bytes: u64,
    used_bytes: u64,
    /// The highest bytes per second of a read, since the last long one that ran alone.
    connection_rate: f64,
    decreased_at: Instant,
}

/// The share of the window that one read has.
pub(super) struct ReadPermit {
    window: Arc<CopyWindow>,
    length: u64,
    is_alone: bool,
}

impl CopyWindow {
    pub(super) fn new(runtime: Runtime) -> Arc<Self> {
        let state = State { limit_bytes: LIMIT_BYTES_MIN, ..State::default() }.into();
        let turn = FairQueue::new("a read of a copy", 1, 1);
        Arc::new(Self { runtime, turn, state, permit_released: Notify::new() })
    }

    /// Waits until a read of `length` bytes of `key` may start. It may exceed the limit.
    pub(super) async fn acquire_permit(
        self: &Arc<Self>,
        key: &str,
        length: u64,
        context: &RequestContext,
    ) -> Result<ReadPermit, StorageError> {
        let try_acquire = || {
            let mut state = self.state.lock();
            (state.used_bytes < state.limit_bytes).then(|| {
                let is_alone = state.used_bytes == 0;
                state.used_bytes += length.max(WEIGHT_BYTES_MIN);
                ReadPermit { window: self.clone(), length, is_alone }
            })
        };
        let acquire = async {
            let _turn = self.turn.acquire_permit(&self.runtime, context.tenant, 1).await;
            loop {
                match try_acquire() {
                    Some(permit) => return permit,
                    None => self.permit_released.notified().await,
                }
            }
        };
        let result = self.runtime.run_until(context.deadline, acquire).await;
        result.map_err(|_| StorageError::Overloaded { key: key.into() })
    }
}

impl ReadPermit {
    fn get_weight(&self) -> u64 {
        self.length.max(WEIGHT_BYTES_MIN)
    }

    /// Runs `read`, and adapts the window to its duration.
    pub(super) async fn run_read<T>(
        self,
        read: impl Future<Output = Result<T, StorageError>>,
    ) -> Result<T, StorageError> {
        let started_at = self.window.runtime.now();
        let output = read.await?;
        let (now, state) = (self.window.runtime.now(), &mut *self.window.state.lock());
        let rate = self.length as f64 / (now - started_at).as_secs_f64();
        let is_measured = now - started_at >= MEASURED_DURATION_MIN;
        if is_measured && self.is_alone && state.used_bytes == self.get_weight() {
            state.connection_rate = rate;
        }
        state.connection_rate = state.connection_rate.max(rate).min(CONNECTION_RATE_MAX);
        if !is_measured || rate >= SLOW_RATE_FACTOR * state.connection_rate {
            // Only reads that fill the window show that it is too small.
            let limit_bytes = (state.limit_bytes + self.get_weight()).min(2 * state.used_bytes);
            state.limit_bytes = state.limit_bytes.max(limit_bytes);
        } else if started_at >= state.decreased_at {
            state.limit_bytes = LIMIT_BYTES_MIN.max(state.limit_bytes / 2);
            state.decreased_at = now;
        }
        Ok(output)
    }
}

impl Drop for ReadPermit {
    fn drop(&mut self) {
        self.window.state.lock().used_bytes -= self.get_weight();
        self.window.permit_released.notify_one();
    }
}
