use crate::Instant;

/// An exponential moving average of an amount per second, with a time constant of `SECONDS`. The
/// rate of CPU seconds is a *load*: the number of busy cores.
#[derive(Default)]
pub struct MovingRate<const SECONDS: u32> {
    rate: f64,
    updated_at: Instant,
}

impl<const SECONDS: u32> MovingRate<SECONDS> {
    /// Returns the amount per second at `now`.
    pub fn get_rate(&self, now: Instant) -> f64 {
        self.rate * (-(now - self.updated_at).as_secs_f64() / f64::from(SECONDS)).exp()
    }

    /// Records `amount` at `now`.
    pub fn add_amount(&mut self, amount: f64, now: Instant) {
        self.raise_rate(self.get_rate(now) + amount / f64::from(SECONDS), now);
    }

    /// Records an amount of 1 at `now` and returns `true`, if the rate is below `rate_max`.
    pub fn try_increment(&mut self, rate_max: f64, now: Instant) -> bool {
        let is_allowed = self.get_rate(now) < rate_max;
        if is_allowed {
            self.add_amount(1.0, now);
        }
        is_allowed
    }

    /// Sets the rate at `now` to `rate`, unless it is higher.
    pub fn raise_rate(&mut self, rate: f64, now: Instant) {
        self.rate = self.get_rate(now).max(rate);
        self.updated_at = self.updated_at.max(now);
    }
}
