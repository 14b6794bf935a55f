//! Estimates the future uses of an object from its past ones.

use std::ops::Range;
use std::time::Duration;

use coldtier_runtime::{Instant, MovingRate};

use crate::object::ranges::sum_lengths;

/// A use counts for this long on average, which is about a working period on a namespace.
const DECAY_SECONDS: u32 = 120;
/// A burst of parallel queries is no evidence of reuse, so up to [`BURST_USE_COUNT`] uses within one
/// round trip count once.
const CORRELATION_INTERVAL: Duration = Duration::from_millis(100);
const BURST_USE_COUNT: u32 = 8;
/// Each reuse justifies loading this many bytes. A cold query costs an eighth of that in bytes and
/// requests, so a load is amortized if its object is used eight times as long again.
const BYTES_PER_REUSE: f64 = 24e6;
/// The queries of a larger object cost more, so this many reuses justify any load.
const REUSE_COUNT_MAX: f64 = 16.0;
/// Two recent reuses. On a limited link, most objects with one would not be used again.
const PACED_REUSE_COUNT_MIN: f64 = 1.8;
/// The bytes of a cold query at 50,000 rows.
const QUERY_BYTES: f64 = 1.5e6;
/// A cold query of a larger object reads about this share of it.
const QUERY_SHARE_MIN: f64 = 0.008;
/// Lets a caller that polls see its load end, even if the cache has not kept all of it.
const RELOAD_DELAY: Duration = Duration::from_secs(5);

/// The recent uses of one object.
#[derive(Default)]
pub(in crate::cache) struct Demand {
    /// The page-aligned ranges to load, in order.
    pub(super) ranges: Vec<Range<u64>>,
    /// The ranges and the end of the last load, until a miss shows that some were evicted.
    pub(super) last_load: Option<(Vec<Range<u64>>, Instant)>,
    /// When the last foreground round that missed the cache ended.
    pub(super) missed_at: Instant,
    /// The bytes that foreground rounds have missed since `last_load`.
    pub(super) missed_bytes: u64,
    /// No speculative load starts before this.
    pub(super) deferred_until: Instant,
    use_rate: MovingRate<DECAY_SECONDS>,
    counted_at: Option<Instant>,
    burst_use_count: u32,
    /// The first call of [`Self::measure_idle_time`].
    observed_at: Option<Instant>,
}

impl Demand {
    /// Returns the time since the last use, or since the first call if that is later.
    pub(in crate::cache) fn measure_idle_time(&mut self, now: Instant) -> Duration {
        now - self.get_activity_time().max(*self.observed_at.get_or_insert(now))
    }

    /// Returns whether the use counts.
    pub(super) fn record_use(&mut self, now: Instant) -> bool {
        self.burst_use_count += 1;
        let is_counted = self.burst_use_count == BURST_USE_COUNT
            || self.counted_at.is_none_or(|time| now - time >= CORRELATION_INTERVAL);
        if is_counted {
            (self.counted_at, self.burst_use_count) = (Some(now), 0);
            self.use_rate.add_amount(1.0, now);
        }
        is_counted
    }

    /// Takes over the `use_count` of the objects that this one replaces or joins.
    pub(super) fn inherit_uses(&mut self, ranges: Vec<Range<u64>>, use_count: f64, now: Instant) {
        self.ranges = ranges;
        self.use_rate.raise_rate(use_count / f64::from(DECAY_SECONDS), now);
    }

    /// Returns `ranges`, or none if they have just been loaded.
    pub(super) fn list_unloaded_ranges(&self, now: Instant) -> Vec<Range<u64>> {
        match &self.last_load {
            Some((ranges, end)) if *ranges == self.ranges && now - *end < RELOAD_DELAY => {
                Vec::new()
            }
            _ => self.ranges.clone(),
        }
    }

    /// Returns the time of the last counted use or miss.
    pub(super) fn get_activity_time(&self) -> Instant {
        self.missed_at.max(self.counted_at.unwrap_or_default())
    }

    pub(super) fn count_uses(&self, now: Instant) -> f64 {
        self.use_rate.get_rate(now) * f64::from(DECAY_SECONDS)
    }

    /// Returns the misses that a load saves per byte.
    pub(super) fn compute_priority(&self, now: Instant) -> f64 {
        self.count_uses(now) / sum_lengths(&self.ranges).max(1) as f64
    }

    /// Returns the bytes that the recent uses would have read without a cache.
    pub(super) fn estimate_query_bytes(&self, now: Instant) -> u64 {
        let query_bytes = QUERY_BYTES.max(sum_lengths(&self.ranges) as f64 * QUERY_SHARE_MIN);
        (self.count_uses(now) * query_bytes) as u64
    }

    /// Returns whether the reuse so far justifies a load. `byte_cost` is relative to the usual cost.
    /// A single use justifies none, even at a cost of zero.
    pub(super) fn is_load_amortized(&self, byte_cost: f64, is_paced: bool, now: Instant) -> bool {
        let cost = (sum_lengths(&self.ranges) as f64 * byte_cost).max(1.0);
        let reuse_count_min = if is_paced { PACED_REUSE_COUNT_MIN } else { 0.0 };
        self.count_uses(now) - 1.0
            >= (cost / BYTES_PER_REUSE).clamp(reuse_count_min, REUSE_COUNT_MAX)
    }
}
