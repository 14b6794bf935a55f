//! Keeps hedges and retries from multiplying the load on a degraded store or a full link.
//!
//! Only successes refill a budget, and that of retries also the end of the failures. A class has one for the
//! node, and one of half the capacity for each bucket, so that a failing bucket leaves the rest to the others.

use std::mem::replace;
use std::time::Duration;

use coldtier_runtime::{AttemptBudget, Instant};
use parking_lot::Mutex;

/// Covers the 13% of reads that a store with a long latency tail has hedged.
const HEDGES_PER_SUCCESS: f64 = 0.15;
/// Lets requests succeed while up to a third of the attempts fail for good.
const RETRIES_PER_SUCCESS: f64 = 0.5;
/// A bucket's budget covers a stall of three cold queries, and a failure of all reads of a busy node.
const BURST_HEDGE_COUNT: f64 = 40.0;
const BURST_RETRY_COUNT: f64 = 200.0;

/// After this long without a failure, the outage that may have emptied a budget is over. The budget then
/// gets the retries of about one cold query, which an idle bucket would never earn.
const RECOVERY_DELAY: Duration = Duration::from_secs(3);
const RECOVERY_RETRY_COUNT: usize = 20;

/// The budgets of one class.
pub(super) struct AttemptBudgets {
    pub(super) hedges: Budget,
    pub(super) retries: Budget,
    /// The latest failure of the node, and that of each bucket.
    failure_times: Mutex<(Instant, Vec<Instant>)>,
}

pub(super) struct Budget {
    node: AttemptBudget,
    buckets: Vec<AttemptBudget>,
}

impl AttemptBudgets {
    /// The node has `node_factor` times the capacity of a bucket.
    pub(super) fn new(bucket_count: usize, node_factor: usize) -> Self {
        let create_budget = |capacity: f64, rate: f64| Budget {
            node: AttemptBudget::new(node_factor as f64 * capacity, rate),
            buckets: (0..bucket_count).map(|_| AttemptBudget::new(capacity, rate)).collect(),
        };
        Self {
            hedges: create_budget(BURST_HEDGE_COUNT, HEDGES_PER_SUCCESS),
            retries: create_budget(BURST_RETRY_COUNT, RETRIES_PER_SUCCESS),
            failure_times: Mutex::new((Instant::default(), vec![Instant::default(); bucket_count])),
        }
    }

    /// Pays for the retry of an attempt that has failed at `now`.
    pub(super) fn try_spend_retry(&self, bucket_index: usize, now: Instant) -> bool {
        let (node_time, bucket_times) = &mut *self.failure_times.lock();
        for (budget, failed_at) in [
            (&self.retries.node, node_time),
            (&self.retries.buckets[bucket_index], &mut bucket_times[bucket_index]),
        ] {
            if now - replace(failed_at, now) >= RECOVERY_DELAY {
                (0..RECOVERY_RETRY_COUNT).for_each(|_| budget.refund());
            }
        }
        self.retries.try_spend(bucket_index)
    }

    pub(super) fn record_success(&self, bucket_index: usize) {
        for budget in [&self.hedges, &self.retries] {
            budget.buckets[bucket_index].record_success();
            budget.node.record_success();
        }
    }
}

impl Budget {
    pub(super) fn try_spend(&self, bucket_index: usize) -> bool {
        let bucket = &self.buckets[bucket_index];
        bucket.try_spend()
            && (self.node.try_spend() || {
                bucket.refund();
                false
            })
    }

    /// Returns the cost of an attempt that has proved useful.
    pub(super) fn refund(&self, bucket_index: usize) {
        self.buckets[bucket_index].refund();
        self.node.refund();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retries_return_only_after_the_failures_have_ended() {
        let (budgets, mut now) = (AttemptBudgets::new(1, 2), Instant::from_origin(Duration::ZERO));
        for (delay_seconds, expected_count) in [(0, 200), (2, 0), (2, 0), (20, 20)] {
            now = now + Duration::from_secs(delay_seconds);
            let retries = std::iter::from_fn(|| budgets.try_spend_retry(0, now).then_some(()));
            assert_eq!(retries.count(), expected_count, "after {delay_seconds} s");
        }
    }
}
