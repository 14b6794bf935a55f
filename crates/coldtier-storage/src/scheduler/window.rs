//! Bounds the reads in flight over one bottleneck: the node's link, or that of a bucket.
//!
//! A window has no limit until bodies have been [slow](super::congestion) for [`ONSET_COUNT`]
//! intervals. It then holds what the bottleneck delivers in one round trip and a short queue, so the
//! rest waits here, where it has an order:
//!
//! 1. Bulk reads have a third of the window, and whatever the others leave.
//! 2. Foreground reads follow by the age of their query, so an admitted query completes.
//! 3. A new query is refused at once if it would wait for over [`QUEUE_DURATION_MAX`].
//!
//! Leases, conditional reads and writes pass no window. The measurements are in
//! `journal/link-window.md`.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use coldtier_runtime::{Instant, MovingRate};
use parking_lot::Mutex;

use super::congestion::{INTERVAL, Sample};
use super::fair_queue::{Caller, FairQueue, QueueKey};
use super::semaphore::{FairSemaphore, Permit};
use crate::RequestContext;

/// A bottleneck serves connections equally, so a share of the bytes needs that share of the
/// connections. A load reads this fraction of the limit at a time, and no bulk read weighs more.
const BULK_READ_DIVISOR: u64 = 32;
const BULK_READ_LENGTH_MIN: u64 = 256 << 10;
/// A shorter read still takes a connection.
const WEIGHT_MIN: u64 = 16 << 10;
/// One round of a cold query.
const LIMIT_MIN: u64 = 1 << 20;
const BULK_SHARE_DIVISOR: u64 = 3;
/// One slow interval may be a burst, or a pause of the process.
const ONSET_COUNT: u32 = 2;
/// The limit ends this long after the last slow interval or waiting read.
const LIMIT_DURATION: Duration = Duration::from_secs(1);
/// Leaves half of 2 s to the rounds of the query.
const QUEUE_DURATION_MAX: Duration = Duration::from_millis(600);
/// A preferred query is admitted behind this many further ones.
const PREFERRED_QUERY_COUNT: f64 = 32.0;
/// For this long after a refusal, a new queue is part of the same overload.
const OVERLOAD_DURATION: Duration = Duration::from_secs(3);

pub(super) struct Window {
    reads: FairSemaphore,
    bulk_reads: FairSemaphore,
    is_limited: AtomicBool,
    state: Mutex<State>,
}

struct State {
    limit: Option<u64>,
    needed_at: Instant,
    /// When a foreground read last waited.
    queued_at: Instant,
    refused_at: Instant,
    slow_interval_count: u32,
    previous_rate: f64,
    /// Whether a read has waited in this interval.
    has_waited: bool,
    /// The arrivals of the queries that wait for their first read.
    new_queries: FairQueue<Instant>,
    start_rate: MovingRate<1>,
}

/// Counts a new query as waiting until it is dropped.
struct WaitingQuery<'a>(&'a Window, QueueKey);

impl Drop for WaitingQuery<'_> {
    fn drop(&mut self) {
        self.0.state.lock().new_queries.remove(self.1);
    }
}

impl Window {
    pub(super) fn new() -> Self {
        let state = State {
            limit: None,
            needed_at: Instant::default(),
            queued_at: Instant::default(),
            refused_at: Instant::default(),
            slow_interval_count: 0,
            previous_rate: 0.0,
            has_waited: false,
            new_queries: FairQueue::new(),
            start_rate: MovingRate::default(),
        };
        Self {
            reads: FairSemaphore::with_overcommit(u64::MAX),
            bulk_reads: FairSemaphore::with_overcommit(u64::MAX),
            is_limited: AtomicBool::new(false),
            state: state.into(),
        }
    }

    pub(super) fn is_limited(&self) -> bool {
        self.is_limited.load(Ordering::Relaxed)
    }

    /// Returns whether foreground reads have waited within [`LIMIT_DURATION`].
    pub(super) fn has_queue(&self, now: Instant) -> bool {
        self.is_limited() && now - self.state.lock().queued_at < LIMIT_DURATION
    }

    /// Returns the length of a load's reads while foreground reads wait.
    pub(super) fn get_bulk_read_length(&self) -> u64 {
        (self.state.lock().limit.unwrap_or(u64::MAX) / BULK_READ_DIVISOR).max(BULK_READ_LENGTH_MIN)
    }

    /// Returns whether a bulk read is ready for the next permit. Further ones wait in the loader, which
    /// has their priorities.
    pub(super) fn has_bulk_queue(&self) -> bool {
        self.is_limited() && self.bulk_reads.count_queued() > 0
    }

    pub(super) fn count_queued(&self) -> u64 {
        self.reads.count_queued() + self.bulk_reads.count_queued()
    }

    /// Returns whether a new query would wait too long. Unless the node `is_busy`, the
    /// queue of one tenant does not count against the others.
    pub(super) fn check_backlog(
        &self,
        context: &RequestContext,
        is_busy: bool,
        now: Instant,
    ) -> bool {
        let mut state = self.state.lock();
        let queries = &state.new_queries;
        let mut count_max = state.start_rate.get_rate(now) * QUEUE_DURATION_MAX.as_secs_f64();
        if context.counters.is_preferred.load(Ordering::Relaxed) {
            count_max += PREFERRED_QUERY_COUNT;
        }
        let has_backlog = queries.len() as f64 > count_max
            && (is_busy || queries.count_items(context.tenant).0 > 0)
            && state.is_queue_standing(now);
        if has_backlog {
            state.refused_at = now;
        }
        has_backlog
    }

    /// Waits for a foreground read of `byte_count` bytes, which is the first of a query if it `is_new`.
    pub(super) async fn acquire_permit(
        &self,
        byte_count: u64,
        caller: Caller,
        is_new: bool,
        now: Instant,
    ) -> Permit {
        let weight = byte_count.max(WEIGHT_MIN);
        if let Some(permit) = self.reads.try_acquire_exemptible(weight, caller.tenant) {
            return permit;
        }
        let _waiting = {
            let mut state = self.state.lock();
            (state.has_waited, state.queued_at) = (true, now);
            is_new.then(|| WaitingQuery(self, state.new_queries.push(caller, now)))
        };
        self.reads.acquire(weight, caller).await
    }

    /// Records that a query has got the permit of its first read.
    pub(super) fn record_query_start(&self, now: Instant) {
        if self.is_limited() {
            self.state.lock().start_rate.add_amount(1.0, now);
        }
    }

    pub(super) async fn acquire_bulk_permit(&self, byte_count: u64, caller: Caller) -> Permit {
        let weight = byte_count.clamp(WEIGHT_MIN, self.get_bulk_read_length());
        if let Some(permit) = self.bulk_reads.try_acquire(weight) {
            return permit;
        }
        self.state.lock().has_waited = true;
        self.bulk_reads.acquire(weight, caller).await
    }

    /// Adjusts the limit to the bodies of an interval of `duration`.
    pub(super) fn update_limit(&self, sample: Sample, duration: Duration, now: Instant) {
        let mut state = self.state.lock();
        let rate = sample.byte_count / duration.as_secs_f64();
        let peak_rate = rate.max(std::mem::replace(&mut state.previous_rate, rate));
        let has_waited =
            std::mem::take(&mut state.has_waited) || self.is_limited() && self.count_queued() > 0;
        let is_slow = sample.slowness > 1.0;
        // An earlier interval is no evidence after an idle period.
        let earlier_count = if duration < 4 * INTERVAL { state.slow_interval_count } else { 0 };
        state.slow_interval_count = if is_slow { earlier_count.saturating_add(1) } else { 0 };
        if has_waited || is_slow && duration < LIMIT_DURATION {
            state.needed_at = now;
        }
        let target = LIMIT_MIN.max((peak_rate * sample.target_seconds) as u64);
        if state.limit.is_none() && state.slow_interval_count >= ONSET_COUNT {
            // A scan may already hold many times the limit, and must not block the other tenants.
            self.reads.exempt_tenants(2 * target);
        }
        let [foreground_bytes, bulk_bytes] =
            [&self.reads, &self.bulk_reads].map(|semaphore| semaphore.get_usage().used);
        // The reads from before a decrease can be so slow that an interval shows few of them.
        let is_sample_valid = |limit: u64| {
            foreground_bytes + bulk_bytes <= 2 * limit || sample.byte_count >= limit as f64 / 4.0
        };
        state.limit = match state.limit {
            _ if now - state.needed_at >= LIMIT_DURATION => None,
            None => (state.slow_interval_count >= ONSET_COUNT).then_some(target),
            Some(limit) if is_slow => Some(limit.min(target)),
            // The constant part lets the nodes of a shared bottleneck converge on equal shares.
            Some(limit) if has_waited && is_sample_valid(limit) => {
                Some(limit + ((limit + LIMIT_MIN) as f64 * (1.0 - sample.slowness) / 2.0) as u64)
            }
            limit => limit,
        };
        self.is_limited.store(state.limit.is_some(), Ordering::Relaxed);
        let limit = state.limit.unwrap_or(u64::MAX);
        let bulk_share = limit / BULK_SHARE_DIVISOR;
        if self.reads.count_queued() > 0 {
            state.queued_at = now;
        }
        // Each class may use what the other leaves. Queries keep room for a burst.
        let spare_bytes = match now - state.queued_at < duration {
            true => 0,
            false => limit.saturating_sub(2 * foreground_bytes),
        };
        self.bulk_reads.update_limit(|_| spare_bytes.max(bulk_share));
        self.reads.update_limit(|_| limit - bulk_bytes.min(bulk_share));
    }
}

impl State {
    /// A burst that drains sooner is delayed, and not refused.
    fn is_queue_standing(&self, now: Instant) -> bool {
        now - self.refused_at < OVERLOAD_DURATION
            || self
                .new_queries
                .peek()
                .is_some_and(|&arrival| now - arrival >= QUEUE_DURATION_MAX / 2)
    }
}
