use std::time::Duration;

use crate::Instant;

/// The time constant of the moving average.
const AVERAGING_SECONDS: f64 = 1.0;

/// An exponential moving average of busy cores.
#[derive(Default)]
pub struct LoadAverage {
    load: f64,
    updated_at: Instant,
}

impl LoadAverage {
    /// Returns the number of cores that were busy in about the second before `now`.
    pub fn get_load(&self, now: Instant) -> f64 {
        self.load * (-(now - self.updated_at).as_secs_f64() / AVERAGING_SECONDS).exp()
    }

    /// Records a computation of `duration` that ended at `now`.
    pub fn add_time(&mut self, duration: Duration, now: Instant) {
        self.load = self.get_load(now) + duration.as_secs_f64() / AVERAGING_SECONDS;
        self.updated_at = self.updated_at.max(now);
    }
}
