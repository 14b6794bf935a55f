//! Bounds the reads, or the writes, that are in flight to one bucket.
//!
//! A store throttles by partitions whose boundaries it does not reveal. So a request passes a window
//! for the first character of its key and one for the whole bucket, which is a single partition
//! while it is new. A 503 narrows a window by one request, and a success widens it.
//!
//! A 503 narrows the window of concurrent requests of its *partition*: the reads or writes of a
//! bucket's keys with one first character. Successes widen it, and it is lifted 3 s after the last
//! 503. If several partitions stay throttled, as in a new bucket, one window limits the whole
//! bucket. A throttled lease read has up to eight attempts in flight.
//!
//! A load ends a segment's demand for requests, so under throttling it starts at the second use.
//! The further uses that it needs grow with the bytes that the node's queries wait for: at 128 MiB,
//! one for each 24 MB of the segment, and never more than 16.
//!
//! With 20 responses of 503 in about 10 s, a throttled partition is *saturated*. All are while the
//! node's requests approach the rate at which the whole bucket was last throttled. Their reads are no
//! longer hedged, and the node trades bytes for requests:
//!
//! - A request is worth what the node's link delivers in 1/300 s, or 8 MB if no read is late. Rounds
//!   in progress are planned again.
//! - A reused segment is read in units of 16 MiB that its queries and its load share. Those queries
//!   are not refused. The node keeps to ranges if the units would take more than 0.5 s longer than
//!   the partition's queue.
//!
//! When about a second of work is queued, a query or write that the store has not served yet gets a
//! 429, within a second. All others are completed, and queries that need no storage are unaffected.
//! In the first 5 s of throttling the queue holds 5 s of work instead, so the burst after a cache
//! loss is delayed and not refused. Later, a pause of 750 ms in the 503s raises a short queue's
//! limit to 96 requests, until the window's size sets it at 1 s.

use std::array;
use std::time::Duration;

use coldtier_runtime::{Instant, MovingRate, Runtime};
use parking_lot::Mutex;

use super::StorageConfig;
use super::fair_queue::Caller;
use super::request_limit::RequestLimit;
use super::semaphore::{FairSemaphore, Permit};
use crate::RequestClass;
use crate::keys::MAP_KEY;

/// One for each hexadecimal digit, and one for all other keys.
const PARTITION_COUNT: usize = 17;
/// One round at the throttled request cost.
const PARTITION_WINDOW_MIN: f64 = 4.0;
/// For this long the bucket's window keeps [`UNUSED_WINDOW_MAX`] requests, unless the lease is
/// throttled. Separate partitions that one burst exhausted recover meanwhile.
const INITIAL_DURATION: Duration = Duration::from_secs(2);
/// After one 503, the lease counts as throttled until the bucket has sent none for this long. So a
/// node whose own lease reads happen to succeed still yields to those of the others.
const LEASE_THROTTLING_DURATION: Duration = Duration::from_secs(30);
/// A window that yields to the lease catches up once the bucket has sent no 503 for this long.
const LEASE_RECOVERY_DELAY: Duration = Duration::from_millis(400);
/// A 503 also removes the unused part of a window, down to two ordinary rounds. After
/// [`INITIAL_DURATION`] they are a margin above the usage. Without it, a window follows the lows of
/// its usage, and queues requests that the store would serve.
const UNUSED_WINDOW_MAX: u64 = 32;
/// A window is lifted this long after its last 503. Stores count requests by the second.
const THROTTLING_DURATION: Duration = Duration::from_secs(3);
/// A partition is saturated at this many 503s a second, averaged over 10 s. One round has those 20
/// after half a second, which is what two rounds of long reads cost.
const SATURATION_RATE: f64 = 2.0;
const ROUND_TRIPS_PER_SECOND: f64 = 12.0;
/// For this long after its first 503, a window queues as many seconds of work instead of one. That
/// absorbs the burst after a cache loss.
const BURST_DURATION: Duration = Duration::from_secs(5);
/// This long after its last 503, a window is still growing, so it queues the work of a larger one. A
/// shorter delay or a larger size would delay the refusals under lasting throttling.
const RECOVERY_DELAY: Duration = Duration::from_millis(750);
const RECOVERY_WINDOW_SIZE: f64 = 8.0;
/// The parts of two multipart uploads, or a full bulk window of short reads.
const BULK_REQUEST_COUNT_MAX: u64 = 32;

pub(super) struct RequestLimiter {
    /// The work that each other tenant in a queue is expected to have left.
    requests_per_caller: u64,
    runtime: Runtime,
    partitions: [RequestWindow; PARTITION_COUNT],
    bucket: RequestWindow,
    foreground_bytes: FairSemaphore,
    bulk_requests: FairSemaphore,
    lease_throttled_until: Mutex<Instant>,
    pub(super) limit: Mutex<RequestLimit>,
}

struct RequestWindow {
    semaphore: FairSemaphore,
    min_size: f64,
    max_size: f64,
    throttling: Mutex<Option<Throttling>>,
    success_rate: Mutex<MovingRate<1>>,
    throttled_rate: Mutex<MovingRate<10>>,
}

/// The state of a window since its first recent 503.
#[derive(Clone, Copy)]
struct Throttling {
    size: f64,
    start: Instant,
    last_throttled_at: Instant,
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
                RequestWindow::new(PARTITION_WINDOW_MIN, config.max_in_flight_requests)
            }),
            bucket: RequestWindow::new(1.0, config.max_in_flight_requests),
            foreground_bytes: FairSemaphore::new(config.max_in_flight_bytes),
            bulk_requests: FairSemaphore::new(BULK_REQUEST_COUNT_MAX),
            lease_throttled_until: Mutex::default(),
            limit: Mutex::default(),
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
        let now = self.runtime.now();
        let success_rate = self.bucket.success_rate.lock().get_rate(now);
        self.limit.lock().record_request(success_rate, now);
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
            let (own_count, tenant_count) = window.semaphore.count_waiters(tenant);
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

    /// While the whole bucket is throttled, one saturated partition counts for all. So does a rate
    /// of requests near the one at which it was last throttled.
    pub(super) fn is_saturated(&self, key: &str) -> bool {
        let now = self.runtime.now();
        let is_saturated = |window: &RequestWindow| {
            window.is_throttled(now)
                && window.throttled_rate.lock().get_rate(now) >= SATURATION_RATE
        };
        self.limit.lock().is_near(now)
            || is_saturated(self.select_partition(key))
            || (self.bucket.is_throttled(now) && self.partitions.iter().any(is_saturated))
    }

    /// Returns the seconds for which a new request of `key` would wait for the windows.
    pub(super) fn estimate_queue_seconds(&self, key: &str) -> f64 {
        let now = self.runtime.now();
        let estimate = |window: &RequestWindow| {
            let rate = window.success_rate.lock().get_rate(now).max(ROUND_TRIPS_PER_SECOND);
            window.semaphore.count_queued() as f64 / rate
        };
        estimate(self.select_partition(key)) + estimate(&self.bucket)
    }

    /// Records a success. A window settles where half of the attempts are throttled, which keeps
    /// uneven partitions full, or a quarter if the lease competes with them.
    pub(super) fn widen_windows(&self, key: &str) {
        let now = self.runtime.now();
        self.select_partition(key).record_success(1.0, now);
        if !self.is_lease_throttled(now) {
            return self.bucket.record_success(1.0, now);
        }
        // Lifting the window would send its whole queue at once.
        if self.bucket.semaphore.count_queued() > 0
            && let Some(throttling) = &mut *self.bucket.throttling.lock()
        {
            throttling.expiry = now + THROTTLING_DURATION;
        }
        let is_recovering =
            |state: Throttling| now - state.last_throttled_at > LEASE_RECOVERY_DELAY;
        let is_recovering = self.bucket.get_throttling(now).is_some_and(is_recovering);
        self.bucket.record_success(if is_recovering { 2.0 } else { 1.0 / 3.0 }, now);
    }

    fn is_lease_throttled(&self, now: Instant) -> bool {
        now < *self.lease_throttled_until.lock()
    }

    /// Records a 503. It counts for the whole bucket if most partitions are throttled, or if several
    /// are and their own windows do not suffice.
    pub(super) fn narrow_windows(&self, key: &str) {
        let now = self.runtime.now();
        if key == MAP_KEY || self.is_lease_throttled(now) {
            *self.lease_throttled_until.lock() = now + LEASE_THROTTLING_DURATION;
        }
        let is_at_minimum = self.select_partition(key).record_throttling(PARTITION_WINDOW_MIN, now);
        let count = self.partitions.iter().filter(|partition| partition.is_throttled(now)).count();
        if count >= PARTITION_COUNT / 2
            || (count > 1 && (is_at_minimum || self.bucket.is_throttled(now)))
        {
            let initial_min_size = if self.is_lease_throttled(now) { 1 } else { UNUSED_WINDOW_MAX };
            self.bucket.record_throttling(initial_min_size as f64, now);
            let success_rate = self.bucket.success_rate.lock().get_rate(now);
            self.limit.lock().record_throttling(success_rate, now);
        }
        self.limit.lock().restart_burst(now);
    }

    pub(super) fn count_queued(&self) -> u64 {
        let windows = self.partitions.iter().chain([&self.bucket]).map(|window| &window.semaphore);
        windows
            .chain([&self.foreground_bytes, &self.bulk_requests])
            .map(FairSemaphore::count_queued)
            .sum()
    }

    fn select_partition(&self, key: &str) -> &RequestWindow {
        let digit = key.chars().next().and_then(|character| character.to_digit(16));
        &self.partitions[digit.map_or(PARTITION_COUNT - 1, |digit| digit as usize)]
    }
}

impl RequestWindow {
    fn new(min_size: f64, max_size: u64) -> Self {
        let (throttling, success_rate, throttled_rate) = Default::default();
        Self {
            semaphore: FairSemaphore::new(max_size),
            min_size,
            max_size: max_size as f64,
            throttling,
            success_rate,
            throttled_rate,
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
            self.semaphore.update_limit(|_| self.max_size as u64);
        }
        self.semaphore.acquire(1, caller).await
    }

    /// Returns the queued work at which new callers are refused: about a second of requests.
    fn compute_capacity(&self, now: Instant) -> u64 {
        let success_rate = self.success_rate.lock().get_rate(now);
        let get_rate = |size: f64| success_rate.max(size * ROUND_TRIPS_PER_SECOND) as u64;
        match self.get_throttling(now) {
            None => get_rate(self.max_size),
            // The store has accepted every request of a whole second, so the queue will drain.
            Some(throttling) if now - throttling.last_throttled_at > Duration::from_secs(1) => {
                get_rate(throttling.size.max(PARTITION_WINDOW_MIN))
            }
            Some(Throttling { size, start, .. }) if now - start < BURST_DURATION => {
                get_rate(size).max(get_rate(self.min_size) * BURST_DURATION.as_secs())
            }
            Some(throttling) if now - throttling.last_throttled_at > RECOVERY_DELAY => {
                get_rate(RECOVERY_WINDOW_SIZE)
            }
            Some(_) => get_rate(self.min_size),
        }
    }

    fn record_success(&self, increment: f64, now: Instant) {
        self.success_rate.lock().add_amount(1.0, now);
        if let Some(Throttling { size, .. }) = &mut *self.throttling.lock() {
            *size = self.max_size.min(*size + increment);
            self.semaphore.update_limit(|_| *size as u64);
        }
    }

    /// Returns whether the window has its minimum size.
    fn record_throttling(&self, initial_min_size: f64, now: Instant) -> bool {
        self.throttled_rate.lock().add_amount(1.0, now);
        let mut throttling = self.throttling.lock();
        throttling.take_if(|old| old.expiry <= now);
        let (size, start) =
            throttling.as_ref().map_or((self.max_size, now), |old| (old.size, old.start));
        let used_size = self.semaphore.get_usage().used;
        let (min_size, retained_size) = if now - start < INITIAL_DURATION {
            (initial_min_size, used_size.max(UNUSED_WINDOW_MAX))
        } else {
            (self.min_size, used_size + UNUSED_WINDOW_MAX)
        };
        let size = (size.min(retained_size as f64) - 1.0).max(min_size).min(self.max_size);
        *throttling = Some(Throttling {
            size,
            start,
            last_throttled_at: now,
            expiry: now + THROTTLING_DURATION,
        });
        self.semaphore.update_limit(|_| size as u64);
        size <= min_size
    }
}
