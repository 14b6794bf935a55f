//! Token buckets that keep hedges and retries from multiplying the load on a degraded store.

use coldtier_runtime::Instant;

/// Covers the 13% of reads that a store with a long latency tail has hedged.
const HEDGES_PER_SUCCESS: f64 = 0.15;
/// Lets requests succeed while up to a third of the attempts fail.
const RETRIES_PER_SUCCESS: f64 = 0.5;
/// A full budget covers a stall of three cold queries, and a failure of all reads of a busy node.
const BURST_HEDGE_COUNT: f64 = 40.0;
const BURST_RETRY_COUNT: f64 = 200.0;
/// A second counts as this many successes in all buckets together, so that a budget refills while
/// everything fails.
const SUCCESSES_PER_SECOND: f64 = 20.0;

/// The budgets of one class in one bucket.
pub(super) struct AttemptBudgets {
    hedges: Budget,
    retries: Budget,
}

struct Budget {
    successes_per_second: f64,
    /// The successes that would fill the budget.
    deficit: f64,
    refilled_at: Instant,
}

impl AttemptBudgets {
    /// Creates the budgets of one of `bucket_count` buckets.
    pub(super) fn new(bucket_count: usize) -> Self {
        let create_budget = || Budget {
            successes_per_second: SUCCESSES_PER_SECOND / bucket_count as f64,
            deficit: 0.0,
            refilled_at: Instant::default(),
        };
        Self { hedges: create_budget(), retries: create_budget() }
    }

    pub(super) fn record_success(&mut self) {
        self.hedges.add_successes(1.0);
        self.retries.add_successes(1.0);
    }

    pub(super) fn try_spend_hedge(&mut self, now: Instant) -> bool {
        self.hedges.try_spend_successes(1.0 / HEDGES_PER_SUCCESS, BURST_HEDGE_COUNT, now)
    }

    pub(super) fn try_spend_retry(&mut self, now: Instant) -> bool {
        self.retries.try_spend_successes(1.0 / RETRIES_PER_SUCCESS, BURST_RETRY_COUNT, now)
    }
}

impl Budget {
    fn add_successes(&mut self, success_count: f64) {
        self.deficit = (self.deficit - success_count).max(0.0);
    }

    fn try_spend_successes(&mut self, success_count: f64, burst_count: f64, now: Instant) -> bool {
        self.add_successes((now - self.refilled_at).as_secs_f64() * self.successes_per_second);
        self.refilled_at = now;
        let is_available = self.deficit + success_count <= burst_count * success_count;
        if is_available {
            self.deficit += success_count;
        }
        is_available
    }
}
