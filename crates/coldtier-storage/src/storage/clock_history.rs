//! The times that the store's clock has recently shown, also if it has stepped or stood still.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use coldtier_runtime::Instant;

/// Equals the window of an `Idempotency-Key`.
const CLOCK_HISTORY_MS: i64 = 10 * 60 * 1000;

/// A smaller difference between two readings is no step.
const STEP_MIN_MS: i64 = 3000;

/// Covers a step below [`STEP_MIN_MS`], and the error of another node's reading.
const MARGIN_MS: i64 = 2 * STEP_MIN_MS;

/// Readings without a step between them. Their times are on the monotonic clock.
struct Period {
    first_ms: i64,
    last_ms: i64,
    /// The bounds of the store's lead over the monotonic clock, at the first reading.
    leads_ms: (i64, i64),
}

pub(super) struct ClockHistory {
    origin: Instant,
    periods: VecDeque<Period>,
}

impl ClockHistory {
    pub(super) fn new(origin: Instant) -> Self {
        Self { origin, periods: VecDeque::new() }
    }

    /// Records the bounds of the store's Unix time at `now`.
    pub(super) fn record_reading(&mut self, now: Instant, (lower_ms, upper_ms): (i64, i64)) {
        let now_ms = (now - self.origin).as_millis() as i64;
        let leads_ms = (lower_ms - now_ms, upper_ms - now_ms);
        match self.periods.back_mut() {
            Some(period)
                if leads_ms.0 >= period.leads_ms.0 - STEP_MIN_MS
                    && leads_ms.1 <= period.leads_ms.1 + STEP_MIN_MS =>
            {
                period.last_ms = now_ms;
            }
            _ => self.periods.push_back(Period { first_ms: now_ms, last_ms: now_ms, leads_ms }),
        }
        while self.periods.get(1).is_some_and(|next| next.first_ms < now_ms - CLOCK_HISTORY_MS) {
            self.periods.pop_front();
        }
    }

    /// Returns a range of Unix times for each period, until the last reading. A step may lie anywhere
    /// between two readings, and the first period is taken to extend over the whole history.
    pub(super) fn list_shown_times(&self) -> Vec<RangeInclusive<i64>> {
        let mut start_ms = self.periods.back().map_or(0, |last| last.last_ms) - CLOCK_HISTORY_MS;
        let mut ranges = Vec::with_capacity(self.periods.len());
        for (index, Period { last_ms, leads_ms, .. }) in self.periods.iter().enumerate() {
            let end_ms = self.periods.get(index + 1).map_or(*last_ms, |next| next.first_ms);
            ranges.push(start_ms + leads_ms.0 - MARGIN_MS..=end_ms + leads_ms.1 + MARGIN_MS);
            start_ms = start_ms.max(*last_ms);
        }
        ranges
    }
}
