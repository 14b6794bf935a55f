//! Keeps hedges and retries from multiplying the load on a degraded store or a full link.
//!
//! Only successes refill a budget. A class has one for the node, and one of half the capacity for each
//! bucket, so that a failing bucket leaves the rest to the others.

use coldtier_runtime::AttemptBudget;

/// Covers the 13% of reads that a store with a long latency tail has hedged.
const HEDGES_PER_SUCCESS: f64 = 0.15;
/// Lets requests succeed while up to a third of the attempts fail for good.
const RETRIES_PER_SUCCESS: f64 = 0.5;
/// A bucket's budget covers a stall of three cold queries, and a failure of all reads of a busy node.
const BURST_HEDGE_COUNT: f64 = 40.0;
const BURST_RETRY_COUNT: f64 = 200.0;

/// The budgets of one class.
pub(super) struct AttemptBudgets {
    pub(super) hedges: Budget,
    pub(super) retries: Budget,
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
        }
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
