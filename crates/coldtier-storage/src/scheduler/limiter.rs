//! Bounds the reads, or the writes, that are in flight to one bucket.
//!
//! A store throttles by partitions whose boundaries it does not reveal. So a request passes a window
//! for the first character of its key and one for the whole bucket, which is a single partition
//! while it is new.

use std::array;
use std::time::Duration;

use coldtier_runtime::{Instant, MovingRate, Runtime};
use parking_lot::Mutex;

use super::StorageConfig;
use super::fair_queue::Caller;
use super::gate::{Gate, Permit};
use crate::RequestClass;

/// One for each hexadecimal digit, and one for all other keys.
const PARTITION_COUNT: usize = 17;
/// Fits one round at the throttled request cost, and doubles in a round trip without a 503.
const PARTITION_POLICY: WindowPolicy =
    WindowPolicy { min_size: 4.0, initial_min_size: 4.0, increment: 1.0 };
/// 300 nodes at the minimum stay below a partition's 5,500 reads a second. Above it, a third of the
/// attempts are throttled, so a lease request soon succeeds.
const BUCKET_POLICY: WindowPolicy =
    WindowPolicy { min_size: 1.0, initial_min_size: 32.0, increment: 0.5 };
/// Separate partitions that one burst exhausted recover within this time, and until then cannot be
/// told from a single one.
const INITIAL_DURATION: Duration = Duration::from_secs(2);
/// A 503 also removes the unused part of a window, down to two ordinary rounds.
const UNUSED_WINDOW_MAX: u64 = 32;
/// A window is lifted this long after its last 503. Stores count requests by the second.
const THROTTLING_DURATION: Duration = Duration::from_secs(3);
const ROUND_TRIPS_PER_SECOND: f64 = 12.0;
/// For this long after its first 503, a window queues as many seconds of work instead of one. That
/// absorbs the burst after a cache loss.
const BURST_DURATION: Duration = Duration::from_secs(5);
/// The parts of two multipart uploads, or a full bulk window of short reads.
const BULK_REQUEST_COUNT_MAX: u64 = 32;

pub(super) struct RequestLimiter {
    /// The work that each other tenant in a queue is expected to have left.
    requests_per_caller: u64,
    runtime: Runtime,
    partitions: [RequestWindow; PARTITION_COUNT],
    bucket: RequestWindow,
    foreground_bytes: Gate,
    bulk_requests: Gate,
}

/// A 503 narrows a window by one request, down to `min_size`. A success widens it by `increment`.
struct WindowPolicy {
    min_size: f64,
    /// Applies for [`INITIAL_DURATION`] after the first 503.
    initial_min_size: f64,
    increment: f64,
}

struct RequestWindow {
    gate: Gate,
    policy: WindowPolicy,
    max_size: f64,
    throttling: Mutex<Option<Throttling>>,
    success_rate: Mutex<MovingRate<1>>,
}

/// The state of a window since its first recent 503.
#[derive(Clone, Copy)]
struct Throttling {
    size: f64,
    start: Instant,
    expiry: Instant,
}

/// The right to send one attempt.
#[derive(Default)]
pub(super) struct Permits {
    partition: Option<Permit>,
    bucket: Option<Permit>,
    class: Option<Permit>,
}

impl Permits {
    /// Releases the other permits, and the partition's too if its window is exceeded.
    pub(super) fn keep_partition_permit(self) -> Option<Permit> {
        self.partition.filter(|permit| permit.get_utilization() <= 1.0)
    }
}

impl RequestLimiter {
    pub(super) fn new(config: &StorageConfig, requests_per_caller: u64, runtime: Runtime) -> Self {
        Self {
            requests_per_caller,
            runtime,
            partitions: array::from_fn(|_| {
                RequestWindow::new(PARTITION_POLICY, config.max_in_flight_requests)
            }),
            bucket: RequestWindow::new(BUCKET_POLICY, config.max_in_flight_requests),
            foreground_bytes: Gate::new(config.max_in_flight_bytes),
            bulk_requests: Gate::new(BULK_REQUEST_COUNT_MAX),
        }
    }

    /// Waits for the permits of an attempt. A retry passes the partition's permit if it has kept it.
    pub(super) async fn acquire_permits(
        &self,
        key: &str,
        byte_count: u64,
        class: RequestClass,
        caller: Caller,
        partition_permit: Option<Permit>,
    ) -> Permits {
        let partition = self.select_partition(key);
        let mut permits = Permits { partition: partition_permit, ..Permits::default() };
        match class {
            RequestClass::Lease => {}
            RequestClass::Foreground => {
                self.acquire_windows(partition, caller, &mut permits).await;
                permits.class = Some(self.foreground_bytes.acquire(byte_count, caller).await);
            }
            // The classes share a limit only where the store imposes one.
            RequestClass::Bulk if self.is_throttled(key) => {
                self.acquire_windows(partition, caller, &mut permits).await;
            }
            RequestClass::Bulk => permits.class = Some(self.bulk_requests.acquire(1, caller).await),
        }
        permits
    }

    /// Returns whether a new caller would wait too long. The backlog of one tenant
    /// does not count against the others.
    pub(super) fn has_backlog(&self, key: &str, tenant: u64) -> bool {
        let partition = self.select_partition(key);
        let estimate_work = |window: &RequestWindow| {
            let (own_count, tenant_count) = window.gate.count_waiters(tenant);
            own_count + tenant_count * self.requests_per_caller
        };
        let get_capacity = |window: &RequestWindow| window.compute_capacity(self.runtime.now());
        let total_work: u64 = self.partitions.iter().chain([&self.bucket]).map(estimate_work).sum();
        estimate_work(partition) >= get_capacity(partition)
            || total_work >= get_capacity(&self.bucket)
    }

    /// The partition comes first, so that a throttled one holds nothing that the others need.
    async fn acquire_windows(
        &self,
        partition: &RequestWindow,
        caller: Caller,
        permits: &mut Permits,
    ) {
        let runtime = &self.runtime;
        if permits.partition.is_none() {
            permits.partition = Some(partition.acquire_permit(caller, runtime.now()).await);
        }
        permits.bucket = Some(self.bucket.acquire_permit(caller, runtime.now()).await);
    }

    pub(super) fn is_throttled(&self, key: &str) -> bool {
        let now = self.runtime.now();
        self.select_partition(key).is_throttled(now) || self.bucket.is_throttled(now)
    }

    /// Records a success.
    pub(super) fn widen_windows(&self, key: &str) {
        self.select_partition(key).record_success(self.runtime.now());
        self.bucket.record_success(self.runtime.now());
    }

    /// Records a 503. It counts for the whole bucket if most partitions are throttled, or if several
    /// are and their own windows do not suffice.
    pub(super) fn narrow_windows(&self, key: &str) {
        let now = self.runtime.now();
        let is_at_minimum = self.select_partition(key).record_throttling(now);
        let count = self.partitions.iter().filter(|partition| partition.is_throttled(now)).count();
        if count >= PARTITION_COUNT / 2
            || (count > 1 && (is_at_minimum || self.bucket.is_throttled(now)))
        {
            self.bucket.record_throttling(now);
        }
    }

    pub(super) fn count_queued(&self) -> u64 {
        let windows = self.partitions.iter().chain([&self.bucket]).map(|window| &window.gate);
        windows.chain([&self.foreground_bytes, &self.bulk_requests]).map(Gate::count_queued).sum()
    }

    fn select_partition(&self, key: &str) -> &RequestWindow {
        let digit = key.chars().next().and_then(|character| character.to_digit(16));
        &self.partitions[digit.map_or(PARTITION_COUNT - 1, |digit| digit as usize)]
    }
}

impl RequestWindow {
    fn new(policy: WindowPolicy, max_size: u64) -> Self {
        let (throttling, success_rate) = Default::default();
        Self {
            gate: Gate::new(max_size),
            policy,
            max_size: max_size as f64,
            throttling,
            success_rate,
        }
    }

    fn is_throttled(&self, now: Instant) -> bool {
        self.get_throttling(now).is_some()
    }

    fn get_throttling(&self, now: Instant) -> Option<Throttling> {
        self.throttling.lock().filter(|throttling| now < throttling.expiry)
    }

    async fn acquire_permit(&self, caller: Caller, now: Instant) -> Permit {
        if self.throttling.lock().take_if(|throttling| throttling.expiry <= now).is_some() {
            self.gate.update_limit(|_| self.max_size as u64);
        }
        self.gate.acquire(1, caller).await
    }

    /// Returns the queued work at which new callers are refused: about a second of requests.
    fn compute_capacity(&self, now: Instant) -> u64 {
        let success_rate = self.success_rate.lock().get_rate(now);
        let get_rate = |size: f64| success_rate.max(size * ROUND_TRIPS_PER_SECOND) as u64;
        match self.get_throttling(now) {
            None => get_rate(self.max_size),
            Some(Throttling { size, start, .. }) if now - start < BURST_DURATION => {
                get_rate(size).max(get_rate(self.policy.min_size) * BURST_DURATION.as_secs())
            }
            Some(_) => get_rate(self.policy.min_size),
        }
    }

    fn record_success(&self, now: Instant) {
        self.success_rate.lock().add_amount(1.0, now);
        if let Some(Throttling { size, .. }) = &mut *self.throttling.lock() {
            *size = self.max_size.min(*size + self.policy.increment);
            self.gate.update_limit(|_| *size as u64);
        }
    }

    /// Returns whether the window has its minimum size.
    fn record_throttling(&self, now: Instant) -> bool {
        let mut throttling = self.throttling.lock();
        let (size, start) =
            throttling.as_ref().map_or((self.max_size, now), |old| (old.size, old.start));
        let used_size = self.gate.get_usage().used.max(UNUSED_WINDOW_MAX) as f64;
        let WindowPolicy { min_size, initial_min_size, .. } = self.policy;
        let min_size = if now - start < INITIAL_DURATION { initial_min_size } else { min_size };
        let size = (size.min(used_size) - 1.0).max(min_size).min(self.max_size);
        *throttling = Some(Throttling { size, start, expiry: now + THROTTLING_DURATION });
        self.gate.update_limit(|_| size as u64);
        size <= min_size
    }
}
