use std::ops::{Add, Sub};
use std::time::Duration;

/// The range of times before a clock's origin, such as the arrival of a write at another node before
/// this host has booted.
const ORIGIN_OFFSET: Duration = Duration::from_secs(365 * 24 * 3600);

/// A reading of one node's monotonic clock. Readings of different nodes are not comparable. The
/// default is the earliest instant, long before every reading.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(Duration);

impl Instant {
    /// Returns the instant that lies `elapsed` after the clock's origin.
    pub const fn from_origin(elapsed: Duration) -> Self {
        Self(ORIGIN_OFFSET.saturating_add(elapsed))
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration))
    }
}

impl Sub<Duration> for Instant {
    type Output = Self;

    /// Saturates at the earliest instant.
    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration))
    }
}

impl Sub for Instant {
    type Output = Duration;

    /// Saturates at zero.
    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}
