//! Congestion control: how many bytes of bulk reads may be in flight.
//!
//! Each bucket has a window, and the node's link has one. A read of any class that is later than its
//! bucket's baseline allows halves the bucket's window, and late reads from two buckets halve the
//! node's. Windows grow linearly in time, so nodes that share a bottleneck converge on equal shares.
//!
//! A window limits the bytes of bulk reads in flight, for each bucket and for the node: from 4 to
//! 128 MiB. It grows by 16 MB a second, and halves when a read of any class is *late*. On a busy
//! node it starts at 16 MiB, and after a slow body it leaves half of the link to queries.
//!
//! A read is late when it exceeds the bucket's usual time to the first byte by 25 ms, or its body
//! arrives at under 25 MB/s. The node learns that time and its spread, so a store with a long
//! latency tail does not count as congested. All nodes of a congested bucket see late reads, and so
//! back off together.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::{Instant, MovingRate};

use super::bandwidth::BandwidthEstimator;
use super::semaphore::{FairSemaphore, Permit};

/// One read at a time, about 30 MB/s.
pub(super) const WINDOW_BYTES_MIN: u64 = 4 << 20;
/// A segment of 50,000 rows, which an idle node therefore loads in one round trip.
const WINDOW_BYTES_MAX: u64 = 128 << 20;
/// With one late read a second, a window stays between one and two times this size.
const GROWTH_BYTES_PER_SECOND: f64 = 16e6;
/// While the node is busy, its window exceeds the bytes that it recently had in flight by at most
/// this many, so that a load begins at about 100 MB/s instead of as a burst.
const BUSY_HEADROOM_BYTES: u64 = 16 << 20;
/// Nor does it exceed what a limited link carries in this time, which lets loads use about half of it.
/// Halving alone would keep returning to the limit, and delay the queries of those moments.
const BUSY_WINDOW_SECONDS: f64 = 0.1;
/// The duration of a read of 8 MiB, which converts a rate to bytes in flight.
const READ_SECONDS: f64 = 0.17;
/// The node is busy if this many tenants sent a foreground read within [`BUSY_INTERVAL`]. Loading
/// 100 MB for each of them would exceed a link of 10 Gbit/s.
const BUSY_TENANT_COUNT: usize = 6;
const BUSY_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct BulkController {
    buckets: Vec<Window>,
    node: Window,
    bandwidth: Arc<BandwidthEstimator>,
    reserved_bytes: MovingRate<1>,
    /// The bucket and the end of the last late read.
    last_late_read: Option<(usize, Instant)>,
    /// The last distinct tenants with the time of their last foreground read, oldest first.
    recent_tenants: VecDeque<(u64, Instant)>,
}

struct Window {
    semaphore: FairSemaphore,
    increased_at: Instant,
    decreased_at: Instant,
}

impl BulkController {
    pub(super) fn new(bucket_count: usize, bandwidth: Arc<BandwidthEstimator>) -> Self {
        Self {
            buckets: (0..bucket_count).map(|_| Window::new()).collect(),
            node: Window::new(),
            bandwidth,
            reserved_bytes: MovingRate::default(),
            last_late_read: None,
            recent_tenants: VecDeque::new(),
        }
    }

    pub(super) fn record_foreground_read(&mut self, tenant: u64, now: Instant) {
        self.recent_tenants.retain(|&(other, _)| other != tenant);
        if self.recent_tenants.len() == BUSY_TENANT_COUNT {
            self.recent_tenants.pop_front();
        }
        self.recent_tenants.push_back((tenant, now));
    }

    pub(super) fn is_busy(&self, now: Instant) -> bool {
        self.recent_tenants.len() == BUSY_TENANT_COUNT
            && now - self.recent_tenants[0].1 < BUSY_INTERVAL
    }

    /// Returns whether so few bytes are in flight that a smaller window would change nothing.
    pub(super) fn is_usage_minimal(&self) -> bool {
        self.node.semaphore.get_usage().used <= WINDOW_BYTES_MIN
    }

    /// Records a late read that was sent at `start`.
    pub(super) fn record_late_read(&mut self, bucket_index: usize, start: Instant, now: Instant) {
        let [_, node] = self.update_semaphores(bucket_index, now);
        let node_limit = node.get_usage().limit;
        self.buckets[bucket_index].halve_limit(node_limit, start, now);
        let previous = self.last_late_read.replace((bucket_index, now));
        if previous.is_some_and(|(other_index, end)| other_index != bucket_index && end > start) {
            self.node.halve_limit(node_limit, start, now);
        }
    }

    /// Returns the semaphores of the bucket and of the node, with their limits at `now`.
    pub(super) fn update_semaphores(
        &mut self,
        bucket_index: usize,
        now: Instant,
    ) -> [FairSemaphore; 2] {
        self.update_node_limit(now);
        self.buckets[bucket_index].increase_limit(WINDOW_BYTES_MAX, now);
        [self.buckets[bucket_index].semaphore.clone(), self.node.semaphore.clone()]
    }

    /// Returns the limit at `now` on the reads of the bucket with the widest window.
    pub(super) fn update_widest_limit(&mut self, now: Instant) -> u64 {
        let semaphores = (0..self.buckets.len()).map(|index| self.update_semaphores(index, now));
        let limits =
            semaphores.map(|[bucket, node]| bucket.get_usage().limit.min(node.get_usage().limit));
        limits.max().unwrap_or_default()
    }

    fn update_node_limit(&mut self, now: Instant) {
        let recent_bytes = (self.reserved_bytes.get_rate(now) * READ_SECONDS) as u64;
        let headroom = if self.is_busy(now) { BUSY_HEADROOM_BYTES } else { WINDOW_BYTES_MAX };
        let peak_rate = self.bandwidth.get_peak_rate(now).filter(|_| self.is_busy(now));
        let link_share =
            peak_rate.map_or(WINDOW_BYTES_MAX, |rate| (rate * BUSY_WINDOW_SECONDS) as u64);
        let max_limit = link_share.clamp(BUSY_HEADROOM_BYTES, WINDOW_BYTES_MAX);
        self.node.increase_limit(max_limit.min(recent_bytes + headroom), now);
    }

    /// Reserves `max_length` bytes, or a whole window if that is less.
    pub(super) fn try_reserve_bytes(
        &mut self,
        bucket_index: usize,
        max_length: u64,
        now: Instant,
    ) -> Option<(u64, [Permit; 2])> {
        let [bucket, node] = self.update_semaphores(bucket_index, now);
        let length = max_length.min(bucket.get_usage().limit).min(node.get_usage().limit);
        let permits = [bucket.try_acquire(length)?, node.try_acquire(length)?];
        self.reserved_bytes.add_amount(length as f64, now);
        Some((length, permits))
    }
}

impl Window {
    fn new() -> Self {
        let (increased_at, decreased_at) = Default::default();
        Self { semaphore: FairSemaphore::new(WINDOW_BYTES_MAX), increased_at, decreased_at }
    }

    fn increase_limit(&mut self, max_limit: u64, now: Instant) {
        let growth = ((now - self.increased_at).as_secs_f64() * GROWTH_BYTES_PER_SECOND) as u64;
        self.increased_at = self.increased_at.max(now);
        self.semaphore.update_limit(|usage| max_limit.min(usage.limit + growth));
    }

    /// A read that was sent, at `start`, before the last decrease says nothing about the new limit.
    fn halve_limit(&mut self, max_limit: u64, start: Instant, now: Instant) {
        if start >= self.decreased_at {
            self.decreased_at = now;
            self.semaphore
                .update_limit(|usage| WINDOW_BYTES_MIN.max(usage.limit.min(max_limit) / 2));
        }
    }
}
