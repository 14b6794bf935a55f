//! Bounds the reads in flight over one bottleneck: the node's link, or that of a bucket.
//!
//! While a window has a [limit](super::window_limit), the excess waits here, where it has an order.
//! Each [`Lane`] has a queue and a share of its own, and may use what the others leave. A queue serves
//! the oldest query first, so an admitted query completes. A query is refused at its first read in a
//! lane if it would wait for over [`QUEUE_DURATION_MAX`].
//!
//! Leases, conditional reads and PUTs pass no window. The measurements are in
//! `journal/link-window.md`.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use coldtier_runtime::{Instant, MovingRate};
use parking_lot::Mutex;

use super::congestion::Sample;
use super::fair_queue::{Caller, FairQueue, QueueKey};
use super::semaphore::{FairSemaphore, Permit};
use super::window_limit::{Demand, LIMIT_DURATION, WindowLimit};
use crate::{RequestClass, RequestContext};

/// A bottleneck serves connections equally, so a share of the bytes needs that share of the
/// connections. A load reads this fraction of the limit at a time, and no bulk read weighs more.
const BULK_READ_DIVISOR: u64 = 32;
const BULK_READ_LENGTH_MIN: u64 = 256 << 10;
/// A shorter read still takes a connection.
const WEIGHT_MIN: u64 = 16 << 10;
pub(super) const SHARE_DIVISOR: u64 = 3;
/// A cold query of 250,000 rows.
const QUERY_BYTES_MAX: u64 = 4 << 20;
/// One read of a query, and one of a scan, which may exceed the whole limit.
const LONG_READ_BYTES: u64 = 1 << 20;
const SCAN_READ_BYTES: u64 = 8 << 20;
/// Leaves most of 2 s to the rounds of the query.
const QUEUE_DURATION_MAX: Duration = Duration::from_millis(400);
/// A queue is standing once a query has waited this long.
const STANDING_DURATION: Duration = Duration::from_millis(300);
/// A preferred query is admitted behind this many further ones of its own tenant, and of others.
const PREFERRED_OWN_COUNT: u64 = 32;
const PREFERRED_OTHER_COUNT: u64 = 4;
/// For this long after a refusal, a new queue is part of the same overload.
const OVERLOAD_DURATION: Duration = Duration::from_secs(3);

/// The reads that share a queue.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Lane {
    /// The first [`QUERY_BYTES_MAX`] of a query. They have at least a third of the window.
    Query,
    /// All further bytes of a query or a write. They have a third, and delay the other lanes by no
    /// more, even if they were sent before the window had a limit.
    Scan,
    /// The first bytes of a write, which wait only for other writes.
    Write,
    /// Loads and maintenance have a third.
    Bulk,
}

pub(super) struct Window {
    /// Indexed by [`Lane`].
    semaphores: [FairSemaphore; 4],
    is_limited: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    limit: WindowLimit,
    /// When a foreground read last waited.
    queued_at: Instant,
    /// Whether a read has waited in this interval.
    has_waited: bool,
    /// The latest limit that the reads in flight have come down to.
    drained_limit: Option<u64>,
    /// Indexed by [`Lane`].
    backlogs: [Backlog; 4],
}

struct Backlog {
    /// The arrivals of the queries that wait for their first read in a lane.
    new_queries: FairQueue<Instant>,
    start_rate: MovingRate<1>,
    refused_at: Instant,
    /// When a read last waited in the lane.
    queued_at: Instant,
}

/// Counts a new query as waiting until it is dropped.
struct WaitingQuery<'a>(&'a Window, Lane, QueueKey);

impl Drop for WaitingQuery<'_> {
    fn drop(&mut self) {
        self.0.state.lock().backlogs[self.1 as usize].new_queries.remove(self.2);
    }
}

impl Lane {
    /// Counts a read of `byte_count` bytes for `context`, and returns its lane.
    pub(super) fn assign_read(context: &RequestContext, byte_count: u64) -> Self {
        context.counters.requested_bytes.fetch_add(byte_count, Ordering::Relaxed);
        Self::select_lane(context)
    }

    /// Returns the lane of the latest read of `context`.
    pub(super) fn select_lane(context: &RequestContext) -> Self {
        let byte_count = context.counters.requested_bytes.load(Ordering::Relaxed);
        match context.class {
            RequestClass::Bulk => Self::Bulk,
            _ if byte_count > QUERY_BYTES_MAX => Self::Scan,
            _ if context.is_sheddable => Self::Query,
            _ => Self::Write,
        }
    }
}

impl Window {
    pub(super) fn new() -> Self {
        Self {
            semaphores: std::array::from_fn(|_| FairSemaphore::with_overcommit(u64::MAX)),
            is_limited: AtomicBool::new(false),
            state: Mutex::default(),
        }
    }

    pub(super) fn is_limited(&self) -> bool {
        self.is_limited.load(Ordering::Relaxed)
    }

    /// Returns whether bodies are slow although they wait for no others.
    pub(super) fn has_slow_connections(&self) -> bool {
        self.state.lock().limit.has_baseline()
    }

    /// Returns whether foreground reads have waited within [`LIMIT_DURATION`].
    pub(super) fn has_queue(&self, now: Instant) -> bool {
        self.is_limited() && now - self.state.lock().queued_at < LIMIT_DURATION
    }

    /// Returns whether a hedge in `lane` would add to the queue that stalls its read. The few reads of a
    /// lane without a queue suffer from the packet loss of the others.
    pub(super) fn is_hedge_harmful(&self, lane: Lane, now: Instant) -> bool {
        self.is_limited()
            && (matches!(lane, Lane::Scan | Lane::Bulk)
                || now - self.state.lock().backlogs[lane as usize].queued_at < LIMIT_DURATION)
    }

    /// Returns the length of a load's reads while foreground reads wait.
    pub(super) fn get_bulk_read_length(&self) -> u64 {
        let limit = self.state.lock().limit.get_limit().unwrap_or(u64::MAX);
        (limit / BULK_READ_DIVISOR).max(BULK_READ_LENGTH_MIN)
    }

    /// Returns whether a bulk read is ready for the next permit. Further ones wait in the loader, which
    /// has their priorities.
    pub(super) fn has_bulk_queue(&self) -> bool {
        self.is_limited() && self.semaphores[Lane::Bulk as usize].count_queued() > 0
    }

    pub(super) fn count_queued(&self) -> u64 {
        self.semaphores.iter().map(FairSemaphore::count_queued).sum()
    }

    /// Returns whether a new query would wait too long in `lane`. Unless the node `is_busy`, the
    /// queue of one tenant does not count against the others.
    pub(super) fn check_backlog(
        &self,
        lane: Lane,
        context: &RequestContext,
        is_busy: bool,
        now: Instant,
    ) -> bool {
        let backlog = &mut self.state.lock().backlogs[lane as usize];
        let queries = &backlog.new_queries;
        let mut count_max = backlog.start_rate.get_rate(now) * QUEUE_DURATION_MAX.as_secs_f64();
        let (own_count, _) = queries.count_items(context.tenant);
        if context.counters.is_preferred.load(Ordering::Relaxed) {
            count_max += (own_count.min(PREFERRED_OWN_COUNT) + PREFERRED_OTHER_COUNT) as f64;
        }
        let has_backlog = queries.len() as f64 > count_max
            && (is_busy || own_count > 0)
            && backlog.is_queue_standing(now);
        if has_backlog {
            backlog.refused_at = now;
        }
        has_backlog
    }

    /// Waits for a read of `byte_count` bytes, which is the first of a query in `lane` if it `is_new`.
    pub(super) async fn acquire_permit(
        &self,
        lane: Lane,
        byte_count: u64,
        caller: Caller,
        is_new: bool,
        now: Instant,
    ) -> Permit {
        let weight = match lane {
            Lane::Bulk => byte_count.clamp(WEIGHT_MIN, self.get_bulk_read_length()),
            _ => byte_count.max(WEIGHT_MIN),
        };
        let semaphore = &self.semaphores[lane as usize];
        if let Some(permit) = semaphore.try_acquire(weight) {
            return permit;
        }
        let _waiting = {
            let mut state = self.state.lock();
            state.has_waited = true;
            if lane != Lane::Bulk {
                state.queued_at = now;
            }
            state.backlogs[lane as usize].queued_at = now;
            let queries = &mut state.backlogs[lane as usize].new_queries;
            is_new.then(|| WaitingQuery(self, lane, queries.push(caller, now)))
        };
        semaphore.acquire(weight, caller).await
    }

    /// Records that a query has got the permit of its first read in `lane`.
    pub(super) fn record_query_start(&self, lane: Lane, now: Instant) {
        if self.is_limited() {
            self.state.lock().backlogs[lane as usize].start_rate.add_amount(1.0, now);
        }
    }

    /// Adjusts the limits of the lanes to the bodies of an interval of `duration`.
    pub(super) fn update_limit(&self, sample: Sample, duration: Duration, now: Instant) {
        let mut state = self.state.lock();
        let [queries, scans, writes, bulk_reads] = &self.semaphores;
        let [query_bytes, scan_bytes, write_bytes, bulk_bytes] =
            self.semaphores.each_ref().map(|semaphore| semaphore.get_usage().used);
        let foreground_bytes = query_bytes + scan_bytes + write_bytes;
        let has_waited =
            std::mem::take(&mut state.has_waited) || self.is_limited() && self.count_queued() > 0;
        let is_drained = state.check_drained(query_bytes, scan_bytes);
        let demand =
            Demand { in_flight_bytes: foreground_bytes + bulk_bytes, is_drained, has_waited };
        state.limit.record_sample(sample, demand, duration, now);
        self.is_limited.store(state.limit.get_limit().is_some(), Ordering::Relaxed);
        let limit = state.limit.get_limit().unwrap_or(u64::MAX);
        if self.count_queued() > bulk_reads.count_queued() {
            state.queued_at = now;
        }
        // Queries keep room for a burst.
        let spare_bytes = match now - state.queued_at < duration {
            true => 0,
            false => limit.saturating_sub(2 * foreground_bytes),
        };
        let share = limit / SHARE_DIVISOR;
        let foreground_limit = limit - bulk_bytes.min(share);
        bulk_reads.update_limit(|_| spare_bytes.max(share));
        writes.update_limit(|_| limit);
        scans.update_limit(|_| {
            foreground_limit.saturating_sub(query_bytes + write_bytes).max(share)
        });
        queries.update_limit(|_| foreground_limit - (scan_bytes + write_bytes).min(share));
    }
}

impl State {
    /// Returns whether the reads from before the last large decrease have mostly ended. From then on,
    /// a lane exceeds its limit by only one read, however long that is.
    fn check_drained(&mut self, query_bytes: u64, scan_bytes: u64) -> bool {
        let Some(limit) = self.limit.get_limit() else {
            self.drained_limit = None;
            return false;
        };
        let drained_bytes = limit.saturating_mul(2);
        if query_bytes.max(scan_bytes.saturating_sub(SCAN_READ_BYTES))
            <= drained_bytes + LONG_READ_BYTES
        {
            self.drained_limit = Some(limit);
        }
        self.drained_limit.is_some_and(|earlier_limit| earlier_limit <= drained_bytes)
    }
}

impl Default for Backlog {
    fn default() -> Self {
        let (start_rate, refused_at, queued_at) = Default::default();
        Self { new_queries: FairQueue::new(), start_rate, refused_at, queued_at }
    }
}

impl Backlog {
    /// A burst that drains sooner is delayed, and not refused.
    fn is_queue_standing(&self, now: Instant) -> bool {
        now - self.refused_at < OVERLOAD_DURATION
            || self.new_queries.peek().is_some_and(|&arrival| now - arrival >= STANDING_DURATION)
    }
}
