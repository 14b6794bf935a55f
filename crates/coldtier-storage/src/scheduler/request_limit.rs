//! Remembers the read rate at which a bucket has throttled this node.
//!
//! A store counts requests by the second. After a cache loss its first 503 therefore comes when that
//! second's requests are spent, and every query then waits for the next one. A node that knows the
//! limit trades bytes for requests before it reaches it. See `journal/request-limit.md`.

use std::time::Duration;

use coldtier_runtime::Instant;
use serde::{Deserialize, Serialize};

/// The averaging time of the read rate. The first rounds after a cache loss raise it enough.
const RATE_SECONDS: f64 = 0.25;
/// Requests are scarce from this share of the limit: partitions are not used evenly, and the queries
/// in progress have rounds left.
const SCARCE_SHARE: f64 = 0.15;
/// A store splits busy partitions. So if requests are scarce for this long without a 503, which
/// exceeds the burst after a cache loss, the threshold grows by a factor in each further second.
const BURST_DURATION: Duration = Duration::from_secs(3);
const GROWTH_FACTOR: f64 = 4.0;
/// A shorter pause of the requests does not end a burst.
const BURST_PAUSE_MIN: Duration = Duration::from_secs(5);
/// The limit is forgotten once the bucket answers this multiple of it without a 503, or after a day.
const REFUTING_FACTOR: f64 = 1.5;
const LIMIT_DURATION: Duration = Duration::from_secs(86_400);

#[derive(Default)]
pub(super) struct RequestLimit {
    /// Reads per second at `updated_at`.
    rate: f64,
    updated_at: Instant,
    limit: Option<Limit>,
    has_changed: bool,
}

/// The stored form of a [`Limit`].
#[derive(Serialize, Deserialize)]
pub(crate) struct LimitRecord {
    success_rate: f64,
    threshold: f64,
    age_seconds: u64,
}

struct Limit {
    /// The highest rate of successes since the bucket began to throttle, and its last 503.
    success_rate: f64,
    throttled_at: Instant,
    /// The rate from which requests are scarce, at the start of a burst and now.
    initial_threshold: f64,
    threshold: f64,
    /// The start of the current burst or its last 503, and its last request.
    burst: (Instant, Instant),
    /// When the rate last reached `initial_threshold`.
    active_at: Instant,
}

impl RequestLimit {
    /// `success_rate` is as in [`Self::record_throttling`].
    pub(super) fn record_request(&mut self, success_rate: f64, now: Instant) {
        let rate = self.get_rate(now);
        (self.rate, self.updated_at) = (rate + 1.0 / RATE_SECONDS, now);
        self.has_changed |= self.limit.take_if(|l| l.is_obsolete(success_rate, now)).is_some();
        self.limit.iter_mut().for_each(|limit| limit.update_threshold(rate, now));
    }

    /// Records that the bucket throttles, and has recently answered `success_rate` reads a second.
    pub(super) fn record_throttling(&mut self, success_rate: f64, now: Instant) {
        let recent = self.limit.take().filter(|limit| now - limit.throttled_at < BURST_PAUSE_MIN);
        let highest_rate =
            recent.map_or(success_rate, |limit| limit.success_rate.max(success_rate));
        self.limit = Some(Limit::new(highest_rate, SCARCE_SHARE * success_rate, now));
        self.has_changed = true;
    }

    /// Returns the limit, and whether this node has changed it since the last call.
    pub(super) fn take_record(&mut self, now: Instant) -> (Option<LimitRecord>, bool) {
        let record = self.limit.as_ref().map(|limit| LimitRecord {
            success_rate: limit.success_rate,
            threshold: limit.initial_threshold,
            age_seconds: (now - limit.throttled_at).as_secs(),
        });
        (record, std::mem::take(&mut self.has_changed))
    }

    /// Adopts `record`, which was stored `age` ago, unless this node has met a limit itself.
    pub(super) fn adopt_record(&mut self, record: LimitRecord, age: Duration, now: Instant) {
        let age = age.saturating_add(Duration::from_secs(record.age_seconds));
        if self.limit.is_none() && age < LIMIT_DURATION {
            self.limit = Some(Limit::new(record.success_rate, record.threshold, now - age));
        }
    }

    /// Records a 503 of any partition, which shows that a remembered limit still holds.
    pub(super) fn restart_burst(&mut self, now: Instant) {
        if let Some(limit) = &mut self.limit {
            (limit.threshold, limit.burst) = (limit.initial_threshold, (now, now));
        }
    }

    /// Returns whether the read rate approaches a remembered limit.
    pub(super) fn is_near(&self, now: Instant) -> bool {
        self.limit.as_ref().is_some_and(|limit| self.get_rate(now) >= limit.threshold)
    }

    fn get_rate(&self, now: Instant) -> f64 {
        self.rate * (-(now - self.updated_at).as_secs_f64() / RATE_SECONDS).exp()
    }
}

impl Limit {
    fn new(success_rate: f64, threshold: f64, throttled_at: Instant) -> Self {
        let (burst, active_at) = ((throttled_at, throttled_at), throttled_at);
        Self {
            success_rate,
            throttled_at,
            initial_threshold: threshold,
            threshold,
            burst,
            active_at,
        }
    }

    fn is_obsolete(&self, success_rate: f64, now: Instant) -> bool {
        let age = now - self.throttled_at;
        age > LIMIT_DURATION
            || (age > BURST_DURATION && success_rate > REFUTING_FACTOR * self.success_rate)
    }

    /// A burst that ends without a 503 is no evidence of a higher limit, so the next starts like it.
    fn update_threshold(&mut self, rate: f64, now: Instant) {
        if now - self.active_at >= BURST_PAUSE_MIN {
            self.threshold = self.initial_threshold;
        }
        if rate >= self.initial_threshold {
            self.active_at = now;
        }
        if rate >= self.threshold {
            let (start, end) = self.burst;
            let is_continued = now - end < BURST_PAUSE_MIN;
            if is_continued && now - start > BURST_DURATION {
                self.threshold *= GROWTH_FACTOR.powf((now - end).as_secs_f64().min(RATE_SECONDS));
            }
            self.burst = (if is_continued { start } else { now }, now);
        }
    }
}
