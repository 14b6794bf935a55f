//! Limits the retries that a node's refusals invite, for each API key.
//!
//! Without a limit, the SDKs' four retries would multiply an overload by five. With only a fixed
//! rate, they would prolong it wherever that rate is near the capacity, as for slow queries. So a
//! short overload gets that rate, and a long one a share of its answers.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;

use crate::instant::Instant;
use crate::moving_rate::MovingRate;

/// For each core and second. Refusing them again takes about 2% of a core.
const RETRY_RATE_MAX: f64 = 500.0;

/// The time for which a full budget sustains [`RETRY_RATE_MAX`]. It covers a cache loss. A budget is
/// full again after as long without a refusal.
const BURST_DURATION: Duration = Duration::from_secs(4);

/// With these retries, a load of up to 80% of the capacity ends an overload.
const RETRIES_PER_ANSWER: f64 = 0.2;

/// For each core and second, so that a key whose requests are all refused still has retries.
const REFILL_RATE: f64 = 10.0;

/// API keys with the same remainder share a budget.
const BUDGET_COUNT: usize = 251;

pub(super) struct RetryBudgets {
    core_count: f64,
    budgets: Vec<RetryBudget>,
}

#[derive(Default)]
struct RetryBudget {
    /// The answers since the last refusal.
    answer_count: AtomicU64,
    state: Mutex<BudgetState>,
}

#[derive(Default)]
struct BudgetState {
    rate: MovingRate<1>,
    /// The retries that have not been refilled.
    spent_count: f64,
    refused_at: Instant,
}

impl RetryBudgets {
    pub(super) fn new(core_count: usize) -> Self {
        let budgets = std::iter::repeat_with(RetryBudget::default).take(BUDGET_COUNT).collect();
        Self { core_count: core_count as f64, budgets }
    }

    pub(super) fn record_answer(&self, api_key: u64) {
        self.select_budget(api_key).answer_count.fetch_add(1, Ordering::Relaxed);
    }

    /// Records a refusal, and returns whether its request may be retried.
    pub(super) fn take_retry(&self, api_key: u64, now: Instant) -> bool {
        let (budget, rate_max) = (self.select_budget(api_key), RETRY_RATE_MAX * self.core_count);
        let state = &mut *budget.state.lock();
        let interval = now - std::mem::replace(&mut state.refused_at, now);
        let refill_count = RETRIES_PER_ANSWER
            * budget.answer_count.swap(0, Ordering::Relaxed) as f64
            + REFILL_RATE * self.core_count * interval.as_secs_f64();
        state.spent_count = match interval < BURST_DURATION {
            true => (state.spent_count - refill_count).max(0.0),
            false => 0.0,
        };
        let is_allowed = state.spent_count < rate_max * BURST_DURATION.as_secs_f64()
            && state.rate.try_increment(rate_max, now);
        state.spent_count += f64::from(is_allowed);
        is_allowed
    }

    fn select_budget(&self, api_key: u64) -> &RetryBudget {
        &self.budgets[(api_key % BUDGET_COUNT as u64) as usize]
    }
}
