//! Whether this node can write to one bucket. Callers supply the time.
//!
//! A failure of the map's bucket is a fault at once, and the coordinator compares it with the other
//! members before an eviction. The outage of another bucket must leave every node ready for the
//! remaining ones. So its failure is a fault only while a majority of the members can write to it.

use std::time::Duration;

use coldtier_runtime::Instant;

use crate::timing::WRITE_FAULT_TIMEOUT;

/// A failure becomes or ceases to be a fault after this many consecutive comparisons, and after
/// [`WRITE_FAULT_TIMEOUT`].
const COMPARISON_COUNT_MIN: usize = 3;

/// The comparisons of this node's failing tests with those of a majority.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Comparisons {
    /// When the current state began, or a comparison last agreed with it.
    confirmed_at: Instant,
    /// The comparisons since then, which all disagreed.
    contrary_count: usize,
}

impl Comparisons {
    fn new(now: Instant) -> Self {
        Self { confirmed_at: now, contrary_count: 0 }
    }

    fn is_state_refuted(&self, now: Instant) -> bool {
        self.contrary_count >= COMPARISON_COUNT_MIN
            && now - self.confirmed_at >= WRITE_FAULT_TIMEOUT
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) enum BucketHealth {
    /// No test is due.
    #[default]
    Untested,
    /// The consecutive tests since this instant have succeeded.
    Writable { since: Instant },
    /// This node's tests fail, and those of a majority are not known to succeed.
    Unavailable(Comparisons),
    /// This node's tests fail, which makes it unready and can remove it from the map.
    Faulty { since: Instant, error: String, comparisons: Comparisons },
}

impl BucketHealth {
    pub(super) fn record_success(&mut self, now: Instant) {
        if !matches!(self, Self::Writable { .. }) {
            *self = Self::Writable { since: now };
        }
    }

    /// Records a failed test that needs no comparison.
    pub(super) fn record_fault(&mut self, error: String, now: Instant) {
        let since = self.get_fault().map_or(now, |(since, _)| since);
        *self = Self::Faulty { since, error, comparisons: Comparisons::new(now) };
    }

    /// Records a failed test that began at `started_at`. Only this applies the earlier comparisons, so
    /// each lies between two failures. Returns whether a fault has begun or ended.
    pub(super) fn record_failure(
        &mut self,
        error: String,
        started_at: Instant,
        now: Instant,
    ) -> bool {
        let had_fault = self.get_fault().is_some();
        match self {
            Self::Untested | Self::Writable { .. } => {
                *self = Self::Unavailable(Comparisons::new(started_at))
            }
            Self::Unavailable(comparisons) if comparisons.is_state_refuted(now) => {
                let since = comparisons.confirmed_at;
                *self = Self::Faulty { since, error, comparisons: Comparisons::new(now) };
            }
            Self::Faulty { comparisons, .. } if comparisons.is_state_refuted(now) => {
                *self = Self::Unavailable(Comparisons::new(now))
            }
            Self::Unavailable(_) | Self::Faulty { .. } => {}
        }
        self.get_fault().is_some() != had_fault
    }

    /// Records a comparison after a failed test. Returns whether it agrees with the current state.
    pub(super) fn record_comparison(&mut self, can_majority_write: bool, now: Instant) -> bool {
        let is_confirmed = can_majority_write == self.get_fault().is_some();
        if let Self::Unavailable(comparisons) | Self::Faulty { comparisons, .. } = self {
            match is_confirmed {
                true => *comparisons = Comparisons::new(now),
                false => comparisons.contrary_count += 1,
            }
        }
        is_confirmed
    }

    /// Returns the start and the error of the fault.
    pub(super) fn get_fault(&self) -> Option<(Instant, &str)> {
        match self {
            Self::Faulty { since, error, .. } => Some((*since, error)),
            _ => None,
        }
    }

    pub(super) fn get_success_duration(&self, now: Instant) -> Duration {
        match *self {
            Self::Writable { since } => now - since,
            _ => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_instant(seconds: u64) -> Instant {
        Instant::from_origin(Duration::from_secs(seconds))
    }

    /// Runs one failed test and one comparison in each of `seconds`.
    fn run_failed_tests(
        bucket: &mut BucketHealth,
        seconds: std::ops::Range<u64>,
        can_majority_write: bool,
    ) {
        for now in seconds.map(create_instant) {
            bucket.record_failure("denied".into(), now, now);
            bucket.record_comparison(can_majority_write, now);
        }
    }

    #[test]
    fn failure_is_a_fault_only_while_a_majority_can_write() {
        let mut bucket = BucketHealth::default();
        run_failed_tests(&mut bucket, 0..10, false);
        run_failed_tests(&mut bucket, 10..13, true);
        assert_eq!(bucket.get_fault(), None);
        run_failed_tests(&mut bucket, 13..14, true);
        assert_eq!(bucket.get_fault(), Some((create_instant(9), "denied")));
        run_failed_tests(&mut bucket, 14..17, false);
        assert!(bucket.get_fault().is_some());
        run_failed_tests(&mut bucket, 17..18, false);
        assert_eq!(bucket.get_fault(), None);
    }

    #[test]
    fn intermittent_success_of_the_majority_causes_no_fault() {
        let mut bucket = BucketHealth::default();
        for second in 0..30 {
            run_failed_tests(&mut bucket, second..second + 1, second % 3 != 0);
            assert_eq!(bucket.get_fault(), None);
        }
    }

    #[test]
    fn durations_count_from_the_first_of_equal_results() {
        let mut bucket = BucketHealth::default();
        bucket.record_fault("timeout".into(), create_instant(1));
        bucket.record_fault("denied".into(), create_instant(2));
        assert_eq!(bucket.get_fault(), Some((create_instant(1), "denied")));
        bucket.record_success(create_instant(3));
        bucket.record_success(create_instant(4));
        assert_eq!(bucket.get_success_duration(create_instant(5)), Duration::from_secs(2));
    }
}
