//! Detects the steps of a clock by comparing it with the monotonic one.

use std::collections::VecDeque;
use std::time::Duration;

use coldtier_runtime::Instant;

/// The longest life of a receipt.
const STEP_RETENTION: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct ClockSteps {
    latest_reading: Option<(Instant, i64)>,
    /// The sum of all steps. A backward one is negative.
    total_ms: i64,
    /// For each recent step, when it was detected and `total_ms` before it.
    earlier_totals_ms: VecDeque<(Instant, i64)>,
}

impl ClockSteps {
    /// Records that the clock shows `time_ms`, and returns the sum of its steps above `step_min_ms`.
    pub(crate) fn record_time(&mut self, now: Instant, time_ms: i64, step_min_ms: u64) -> i64 {
        if let Some((read_at, earlier_ms)) = self.latest_reading.replace((now, time_ms)) {
            let elapsed_ms = (now - read_at).as_millis() as u64;
            let step_ms = time_ms.saturating_sub(earlier_ms).saturating_sub_unsigned(elapsed_ms);
            // The rate of the monotonic clock may be off by 10%.
            if step_ms.unsigned_abs() > step_min_ms + elapsed_ms / 8 {
                self.earlier_totals_ms.retain(|&(time, _)| now - time < STEP_RETENTION);
                self.earlier_totals_ms.push_back((now, self.total_ms));
                self.total_ms = self.total_ms.saturating_add(step_ms);
            }
        }
        self.total_ms
    }

    /// Returns the most by which the clock has stepped forward within [`STEP_RETENTION`].
    pub(crate) fn compute_forward_step_ms(&self, now: Instant) -> i64 {
        self.list_net_steps_ms(now, STEP_RETENTION).fold(0, i64::max)
    }

    /// Returns the most by which the clock has stepped back within `period`.
    pub(crate) fn compute_backward_step_ms(&self, now: Instant, period: Duration) -> i64 {
        self.list_net_steps_ms(now, period).fold(0, i64::min).saturating_neg()
    }

    /// Returns the least by which the clock has stepped back since before any step of the last `period`.
    pub(crate) fn compute_least_backward_step_ms(&self, now: Instant, period: Duration) -> i64 {
        self.list_net_steps_ms(now, period).max().unwrap_or(0).min(0).saturating_neg()
    }

    /// For each step of the last `period`, returns the sum of it and the later ones.
    fn list_net_steps_ms(&self, now: Instant, period: Duration) -> impl Iterator<Item = i64> {
        let recent = self.earlier_totals_ms.iter().filter(move |&&(time, _)| now - time < period);
        recent.map(|&(_, earlier_ms)| self.total_ms.saturating_sub(earlier_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn drift_is_no_step() {
        for wall_interval_ms in [9_000, 11_000] {
            let mut steps = ClockSteps::default();
            for index in 0..100 {
                let now = Instant::default() + Duration::from_secs(10 * index);
                assert_eq!(steps.record_time(now, wall_interval_ms * index as i64, 100), 0);
            }
        }
    }
}
