//! Remembers the read rate at which a bucket has throttled this node.
//!
//! A store counts requests by the second. After a cache loss its first 503 therefore comes when that
//! second's requests are spent, and every query then waits for the next one. A node that knows the
//! limit trades bytes for requests before it reaches it. See `journal/request-limit.md`.

use std::time::Duration;

use coldtier_runtime::Instant;

/// The averaging time of the read rate. The first rounds after a cache loss raise it enough.
const RATE_SECONDS: f64 = 0.25;
/// Requests are scarce from this share of the limit: partitions are not used evenly, and the queries
/// in progress have rounds left.
const SCARCE_SHARE: f64 = 0.3;
/// A store splits busy partitions. So if requests are scarce for this long without a 503, which
/// exceeds the burst after a cache loss, the threshold grows by a factor in each further second.
const BURST_DURATION: Duration = Duration::from_secs(3);
const GROWTH_FACTOR: f64 = 4.0;
/// A shorter pause of the requests does not end a burst.
const BURST_PAUSE_MIN: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct RequestLimit {
    /// Reads per second at `updated_at`.
    rate: f64,
    updated_at: Instant,
    /// The rate from which requests are scarce, if the bucket has ever throttled.
    threshold: Option<f64>,
    /// The start of the current burst or its last 503, and its last request.
    burst: (Instant, Instant),
}

impl RequestLimit {
    pub(super) fn record_request(&mut self, now: Instant) {
        if self.is_near(now) {
            let (start, end) = self.burst;
            let is_continued = now - end < BURST_PAUSE_MIN;
            if is_continued && now - start > BURST_DURATION {
                let factor = GROWTH_FACTOR.powf((now - end).as_secs_f64().min(RATE_SECONDS));
                self.threshold = self.threshold.map(|threshold| threshold * factor);
            }
            self.burst = (if is_continued { start } else { now }, now);
        }
        (self.rate, self.updated_at) = (self.get_rate(now) + 1.0 / RATE_SECONDS, now);
    }

    /// Records that the bucket throttles, and has recently answered `success_rate` reads a second.
    pub(super) fn record_throttling(&mut self, success_rate: f64, now: Instant) {
        (self.threshold, self.burst) = (Some(SCARCE_SHARE * success_rate), (now, now));
    }

    /// Returns whether the read rate approaches a remembered limit.
    pub(super) fn is_near(&self, now: Instant) -> bool {
        self.threshold.is_some_and(|threshold| self.get_rate(now) >= threshold)
    }

    fn get_rate(&self, now: Instant) -> f64 {
        self.rate * (-(now - self.updated_at).as_secs_f64() / RATE_SECONDS).exp()
    }
}
