//! What recent responses say about the store: latency, throttling and the budgets for extra attempts.

use std::time::Duration;

use coldtier_runtime::Instant;
use rustc_hash::FxHashMap;

use super::admission::Partition;
use super::congestion::CONNECTION_BYTES_PER_SECOND;

const INITIAL_MEDIAN_LATENCY: Duration = Duration::from_millis(100);
/// The relative step by which each sample moves the median estimate towards itself.
const MEDIAN_STEP: f64 = 0.01;
/// A multiple of the median, unlike a percentile, sends no hedge when latency is constant.
const HEDGE_DELAY_FACTOR: f64 = 1.75;
/// On a fast store, shorter stalls are more likely this node's own than the store's.
const HEDGE_DELAY_MIN: Duration = Duration::from_millis(100);
const HEDGES_PER_SUCCESS: f64 = 0.1;
const INITIAL_HEDGE_TOKENS: f64 = 16.0;
const HEDGE_TOKENS_MAX: f64 = 64.0;

const RETRIES_PER_SUCCESS: f64 = 0.5;
const RETRIES_PER_SECOND: f64 = 10.0;
const RETRY_TOKENS_MAX: f64 = 200.0;

const PAUSE_MIN: Duration = Duration::from_millis(250);
const PAUSE_MAX: Duration = Duration::from_secs(4);
/// Reads stay few and large for this long after a 503, or the next burst would cause another.
const THROTTLING_MEMORY: Duration = Duration::from_secs(10);

/// The recent 503s of a partition's bucket.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Throttling {
    None,
    /// Only one other partition has throttled, which may be a hot spot.
    OtherPartition,
    /// The partition has throttled, or several others have.
    Active,
}

/// A partition counts as throttled for twice `pause` after `start`.
struct Backoff {
    start: Instant,
    pause: Duration,
}

pub(super) struct Health {
    median_latency: Duration,
    hedge_tokens: f64,
    retry_tokens: f64,
    last_retry_refill: Instant,
    backoffs: FxHashMap<Partition, Backoff>,
}

impl Health {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            median_latency: INITIAL_MEDIAN_LATENCY,
            hedge_tokens: INITIAL_HEDGE_TOKENS,
            retry_tokens: RETRY_TOKENS_MAX,
            last_retry_refill: now,
            backoffs: FxHashMap::default(),
        }
    }

    pub(super) fn record_success(&mut self) {
        self.hedge_tokens = HEDGE_TOKENS_MAX.min(self.hedge_tokens + HEDGES_PER_SUCCESS);
        self.retry_tokens = RETRY_TOKENS_MAX.min(self.retry_tokens + RETRIES_PER_SUCCESS);
    }

    pub(super) fn record_read_latency(&mut self, latency: Duration, byte_count: u64) {
        let is_above = latency
            > self.median_latency + estimate_transfer(byte_count, CONNECTION_BYTES_PER_SECOND);
        let factor = if is_above { 1.0 + MEDIAN_STEP } else { 1.0 - MEDIAN_STEP };
        let min_median = HEDGE_DELAY_MIN.div_f64(HEDGE_DELAY_FACTOR);
        self.median_latency = self.median_latency.mul_f64(factor).max(min_median);
    }

    /// Doubles the partition's pause if throttling outlasted the current one.
    pub(super) fn record_throttle(&mut self, partition: Partition, now: Instant) {
        let pause = match self.get_backoff(partition, now) {
            Some(backoff) if now < backoff.start + backoff.pause => return,
            Some(backoff) => PAUSE_MAX.min(2 * backoff.pause),
            None => PAUSE_MIN,
        };
        self.backoffs.insert(partition, Backoff { start: now, pause });
    }

    /// Returns the mean delay of background requests, if `partition` is throttled.
    pub(super) fn get_pause(&self, partition: Partition, now: Instant) -> Option<Duration> {
        self.get_backoff(partition, now).map(|backoff| backoff.pause)
    }

    /// Returns where requests were throttled within [`THROTTLING_MEMORY`], as seen from `partition`.
    pub(super) fn get_throttling(&self, partition: Partition, now: Instant) -> Throttling {
        let is_recent = |partition: &Partition| {
            let backoff = self.backoffs.get(partition);
            backoff.is_some_and(|backoff| now < backoff.start + THROTTLING_MEMORY)
        };
        match partition.list_siblings().filter(is_recent).count() {
            0 => Throttling::None,
            1 if !is_recent(&partition) => Throttling::OtherPartition,
            _ => Throttling::Active,
        }
    }

    pub(super) fn compute_hedge_delay(&self, byte_count: u64, bytes_per_second: f64) -> Duration {
        (self.median_latency + estimate_transfer(byte_count, bytes_per_second))
            .mul_f64(HEDGE_DELAY_FACTOR)
    }

    pub(super) fn try_spend_hedge(&mut self, partition: Partition, now: Instant) -> bool {
        self.get_backoff(partition, now).is_none() && try_spend_token(&mut self.hedge_tokens)
    }

    pub(super) fn try_spend_retry(&mut self, now: Instant) -> bool {
        let refill = (now - self.last_retry_refill).as_secs_f64() * RETRIES_PER_SECOND;
        self.last_retry_refill = now;
        self.retry_tokens = RETRY_TOKENS_MAX.min(self.retry_tokens + refill);
        try_spend_token(&mut self.retry_tokens)
    }

    fn get_backoff(&self, partition: Partition, now: Instant) -> Option<&Backoff> {
        self.backoffs.get(&partition).filter(|backoff| now < backoff.start + 2 * backoff.pause)
    }
}

fn estimate_transfer(byte_count: u64, bytes_per_second: f64) -> Duration {
    Duration::from_secs_f64(byte_count as f64 / bytes_per_second)
}

fn try_spend_token(tokens: &mut f64) -> bool {
    let is_available = *tokens >= 1.0;
    if is_available {
        *tokens -= 1.0;
    }
    is_available
}
