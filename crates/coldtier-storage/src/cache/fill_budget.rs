//! Bounds the rate at which whole objects replace each other in the cache.
//!
//! When the active objects exceed the cache, loading one evicts another that is as useful. A token
//! bucket of the cache's size lets an empty cache fill at once, and a full one turn over slowly.

use coldtier_runtime::Instant;
use parking_lot::Mutex;

/// Prefetch replaces the cache's contents at most once in this time.
const TURNOVER_SECONDS: f64 = 300.0;

pub(super) struct FillBudget {
    capacity: u64,
    /// The bytes that are not refilled yet, and the time of that value.
    spent: Mutex<(f64, Option<Instant>)>,
}

impl FillBudget {
    pub(super) fn new(capacity: u64) -> Self {
        Self { capacity, spent: Mutex::default() }
    }

    pub(super) fn can_afford(&self, byte_count: u64, now: Instant) -> bool {
        self.compute_spent(*self.spent.lock(), now) + byte_count as f64 <= self.capacity as f64
    }

    pub(super) fn spend_bytes(&self, byte_count: u64, now: Instant) {
        let mut spent = self.spent.lock();
        let spent_bytes = self.compute_spent(*spent, now) + byte_count as f64;
        *spent = (spent_bytes.min(self.capacity as f64), Some(now));
    }

    pub(super) fn refill_all(&self) {
        *self.spent.lock() = Default::default();
    }

    fn compute_spent(&self, (bytes, updated_at): (f64, Option<Instant>), now: Instant) -> f64 {
        let age_seconds = updated_at.map_or(0.0, |time| (now - time).as_secs_f64());
        (bytes - self.capacity as f64 * age_seconds / TURNOVER_SECONDS).max(0.0)
    }
}
