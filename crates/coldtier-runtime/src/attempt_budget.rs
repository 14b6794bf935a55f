//! Bounds speculative attempts by the successes that precede them, as gRPC throttles retries.
//!
//! A delay starts such attempts, and they add to it. Time refills nothing, so an overload empties the
//! budget, and then adds only a fixed share to the work that succeeds.

use std::sync::atomic::{AtomicI64, Ordering};

/// The balance is an integer, of which an attempt costs this much.
const ATTEMPT_COST: i64 = 1 << 16;

/// A number of attempts that only successes and refunds restore.
#[derive(Debug)]
pub struct AttemptBudget {
    balance: AtomicI64,
    capacity: i64,
    success_credit: i64,
}

impl AttemptBudget {
    /// Creates a full budget of `capacity` attempts.
    pub const fn new(capacity: f64, attempts_per_success: f64) -> Self {
        let capacity = (capacity * ATTEMPT_COST as f64) as i64;
        let success_credit = (attempts_per_success * ATTEMPT_COST as f64).ceil() as i64;
        Self { balance: AtomicI64::new(capacity), capacity, success_credit }
    }

    /// Records a request that has succeeded.
    pub fn record_success(&self) {
        self.add_credit(self.success_credit);
    }

    /// Returns the cost of an attempt that has proved useful.
    pub fn refund(&self) {
        self.add_credit(ATTEMPT_COST);
    }

    /// Pays for one attempt. Returns false if it must not start.
    pub fn try_spend(&self) -> bool {
        self.try_spend_attempts(1)
    }

    /// Pays for all of `attempt_count` attempts, or for none.
    pub fn try_spend_attempts(&self, attempt_count: usize) -> bool {
        let cost = ATTEMPT_COST * attempt_count as i64;
        self.update_balance(|balance| (balance >= cost).then(|| balance - cost))
    }

    /// A full budget is only read, so the threads of a healthy node share its cache line.
    fn add_credit(&self, credit: i64) {
        self.update_balance(|balance| {
            (balance < self.capacity).then(|| self.capacity.min(balance + credit))
        });
    }

    fn update_balance(&self, update: impl FnMut(i64) -> Option<i64>) -> bool {
        self.balance.fetch_update(Ordering::Relaxed, Ordering::Relaxed, update).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_successes_and_refunds_refill_up_to_the_capacity() {
        let budget = AttemptBudget::new(3.0, 0.1);
        let spend_all = || std::iter::from_fn(|| budget.try_spend().then_some(())).count();
        assert_eq!(spend_all(), 3);
        for (success_count, refund_count, expected) in [(9, 0, 0), (1, 0, 1), (0, 2, 2), (99, 9, 3)]
        {
            (0..success_count).for_each(|_| budget.record_success());
            (0..refund_count).for_each(|_| budget.refund());
            assert_eq!(spend_all(), expected);
        }
    }
}
