//! Checks that writes return to their earlier success rate after the faults.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;

use crate::history::History;
use crate::statistics::compute_mean;

/// The percentage points by which the success rate may fall.
const TOLERANCE_PERCENT: f64 = 1.0;

/// The share of the writes that were acknowledged, in two periods without faults.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct WriteRecovery {
    /// Before the faults; 100 if there was no write.
    pub percent_before: f64,
    /// After the faults; NaN if there was no write.
    pub percent_after: f64,
}

impl WriteRecovery {
    /// Measures the writes that were scheduled in `before` and in `after`. One that outlasts `before`
    /// can meet the first fault, and does not count.
    pub fn new(history: &History, before: &Range<Duration>, after: &Range<Duration>) -> Self {
        let compute_percent = |window, finished_before| {
            let writes = history.get_writes(window).into_iter();
            let writes = writes.filter(|write| write.timing.finished < finished_before);
            100.0 * compute_mean(writes.map(|write| write.get_version().is_some().into()))
        };
        Self {
            percent_before: compute_percent(before, before.end).min(100.0),
            percent_after: compute_percent(after, Duration::MAX),
        }
    }

    /// Reports whether the success rate has stayed below its earlier value.
    pub fn is_degraded(self) -> bool {
        self.percent_after < self.percent_before - TOLERANCE_PERCENT
    }
}

impl fmt::Display for WriteRecovery {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { percent_before, percent_after } = self;
        write!(
            formatter,
            "{percent_before:.1}% of writes succeeded before the faults, and {percent_after:.1}% after"
        )
    }
}
