//! Suspends builds for the reads of a failover. See `journal/reads-before-builds.md`.
//!
//! A thread cannot return from a lower priority, so builds have one that gives them a third of a
//! saturated core each. That suits a lasting overload. A short backlog should get all of it.

use std::time::Duration;

use crate::instant::Instant;

/// The gate stays closed for this long after a report of a backlog.
const CLOSURE_DURATION: Duration = Duration::from_millis(50);

/// The longest closure. It covers the writes that have waited for a failover.
const CREDIT_MAX: Duration = Duration::from_secs(2);

/// The gate earns its time of closure while there is no backlog, so a lasting one leaves it open.
#[derive(Default)]
pub(crate) struct BuildGate {
    credit: Duration,
    backlog_ends_at: Instant,
    opens_at: Instant,
}

impl BuildGate {
    pub(crate) fn record_backlog(&mut self, now: Instant) {
        self.credit = CREDIT_MAX.min(self.credit + (now - self.backlog_ends_at));
        self.backlog_ends_at = now + CLOSURE_DURATION;
        let closed_from = self.opens_at.max(now);
        let extension = self.credit.min(self.backlog_ends_at - closed_from);
        self.credit -= extension;
        self.opens_at = closed_from + extension;
    }

    /// Returns the time until the gate opens, unless a further backlog is reported.
    pub(crate) fn get_remaining_time(&self, now: Instant) -> Duration {
        self.opens_at - now
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reports a backlog every 10 ms of `range`. Returns for how many of its ms the gate is closed.
    fn count_closed_ms(gate: &mut BuildGate, range: std::ops::Range<u64>) -> usize {
        let is_closed = |&time_ms: &u64| {
            let now = Instant::from_origin(Duration::from_millis(time_ms));
            if time_ms % 10 == 0 {
                gate.record_backlog(now);
            }
            !gate.get_remaining_time(now).is_zero()
        };
        range.filter(is_closed).count()
    }

    #[test]
    fn short_backlog_suspends_builds_until_its_end() {
        let mut gate = BuildGate::default();
        assert_eq!(count_closed_ms(&mut gate, 0..1000), 1000);
        let end = Instant::from_origin(Duration::from_millis(990));
        assert_eq!(gate.get_remaining_time(end), CLOSURE_DURATION);
    }

    #[test]
    fn lasting_backlog_suspends_builds_only_as_long_as_there_was_none() {
        let mut gate = BuildGate::default();
        assert_eq!(count_closed_ms(&mut gate, 0..60_000), 2000);
        assert_eq!(count_closed_ms(&mut gate, 60_540..70_000), 500);
        assert_eq!(count_closed_ms(&mut gate, 100_000..110_000), 2000);
    }
}
