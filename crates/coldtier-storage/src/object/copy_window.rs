//! Bounds the bytes that a node's copies read from one bucket at a time. See `journal/copy-window.md`.
//!
//! A read of a copy is megabytes long and cannot be paused, so a burst of them occupies a slow link for
//! longer than the timeouts of all other requests. The window therefore starts with one read. It doubles
//! in each round trip, and halves once its reads slow each other down. An overdue read may hang, so it
//! delays only its own tenant.

use std::collections::BTreeMap;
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
/// A read is overdue once it has had its permit for this long.
const OVERDUE_AGE: Duration = Duration::from_secs(8);
const OVERDUE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct CopyWindow {
    runtime: Runtime,
    /// Held by the read that starts next. Tenants take turns.
    turn: Arc<FairQueue>,
    state: Mutex<State>,
    /// Wakes the read that has the turn.
    permit_released: Notify,
    /// Wakes all waiting reads, when a permit is released while another is overdue.
    overdue_check_requested: Notify,
}

#[derive(Default)]
struct State {
    limit_bytes: u64,
    used_bytes: u64,
    /// The highest bytes per second of a read, since the last long one that ran alone.
    connection_rate: f64,
    decreased_at: Instant,
    /// By id, so the oldest first.
    permits: BTreeMap<u64, PermitRecord>,
    last_permit_id: u64,
}

struct PermitRecord {
    tenant: u64,
    weight_bytes: u64,
    overdue_at: Instant,
}

impl State {
    fn list_overdue_permits(&self, now: Instant) -> impl Iterator<Item = &PermitRecord> {
        self.permits.values().take_while(move |permit| permit.overdue_at <= now)
    }

    /// Reports whether only the overdue reads of tenants other than `tenant` fill the window.
    fn can_bypass_turn(&self, tenant: u64, now: Instant) -> bool {
        let overdue_bytes: u64 = self.list_overdue_permits(now).map(|p| p.weight_bytes).sum();
        overdue_bytes > 0
            && self.used_bytes - overdue_bytes < self.limit_bytes
            && self.list_overdue_permits(now).all(|permit| permit.tenant != tenant)
    }
}

/// The share of the window that one read has.
pub(super) struct ReadPermit {
    window: Arc<CopyWindow>,
    id: u64,
    length: u64,
    is_alone: bool,
}

impl CopyWindow {
    pub(super) fn new(runtime: Runtime) -> Arc<Self> {
        let state = State { limit_bytes: LIMIT_BYTES_MIN, ..State::default() }.into();
        let turn = FairQueue::new("a read of a copy", 1, 1);
        let (permit_released, overdue_check_requested) = Default::default();
        Arc::new(Self { runtime, turn, state, permit_released, overdue_check_requested })
    }

    /// Waits until a read of `length` bytes of `key` may start. It may exceed the limit.
    pub(super) async fn acquire_permit(
        self: &Arc<Self>,
        key: &str,
        length: u64,
        context: &RequestContext,
    ) -> Result<ReadPermit, StorageError> {
        let (tenant, weight_bytes) = (context.tenant, length.max(WEIGHT_BYTES_MIN));
        let try_acquire = |has_turn: bool| {
            let (mut state, now) = (self.state.lock(), self.runtime.now());
            let has_capacity = has_turn && state.used_bytes < state.limit_bytes;
            (has_capacity || state.can_bypass_turn(tenant, now)).then(|| {
                let (id, is_alone) = (state.last_permit_id + 1, state.used_bytes == 0);
                let overdue_at = now + OVERDUE_AGE;
                state.permits.insert(id, PermitRecord { tenant, weight_bytes, overdue_at });
                (state.last_permit_id, state.used_bytes) = (id, state.used_bytes + weight_bytes);
                ReadPermit { window: self.clone(), id, length, is_alone }
            })
        };
        // The tenant of an overdue read may hold the turn.
        let bypass_turn = async {
            loop {
                if let Some(permit) = try_acquire(false) {
                    return permit;
                }
                let check_at = self.runtime.now() + OVERDUE_CHECK_INTERVAL;
                let _ =
                    self.runtime.run_until(check_at, self.overdue_check_requested.notified()).await;
            }
        };
        let wait_for_turn = async {
            let _turn = self.turn.acquire_permit(&self.runtime, context.tenant, 1).await;
            loop {
                match try_acquire(true) {
                    Some(permit) => return permit,
                    None => self.permit_released.notified().await,
                }
            }
        };
        let acquire = async {
            tokio::select! {
                biased;
                permit = wait_for_turn => permit,
                permit = bypass_turn => permit,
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

    /// Like [`Self::run_read`]. It keeps the `reservation` in another window until `read` is overdue.
    pub(super) async fn run_reserved_read<T>(
        self,
        reservation: impl Send,
        read: impl Future<Output = Result<T, StorageError>>,
    ) -> Result<T, StorageError> {
        let runtime = self.window.runtime.clone();
        let release_reservation = async {
            runtime.sleep(OVERDUE_AGE).await;
            drop(reservation);
            std::future::pending().await
        };
        tokio::select! {
            biased;
            result = self.run_read(read) => result,
            never = release_reservation => never,
        }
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
        let mut state = self.window.state.lock();
        state.used_bytes -= self.get_weight();
        state.permits.remove(&self.id);
        if state.list_overdue_permits(self.window.runtime.now()).next().is_some() {
            self.window.overdue_check_requested.notify_waiters();
        }
        self.window.permit_released.notify_one();
    }
}
