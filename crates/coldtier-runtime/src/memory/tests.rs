use std::iter::from_fn;
use std::pin::pin;

use futures::{FutureExt, poll};

use super::*;
use crate::queue::{Holder, Permit};
use crate::{Runtime, VirtualPlatform};

const MIB: u64 = 1 << 20;
const CACHE_SIZES: [u64; 6] = [0, 64 * MIB, 256 * MIB, 512 * MIB, 6 << 30, 1 << 40];

fn create_runtime() -> Runtime {
    Runtime::new(VirtualPlatform::new(0))
}

/// Returns the permits of `byte_count` that new tenants and API keys get without waiting.
fn exhaust_budget(budgets: &MemoryBudgets, budget: Budget, byte_count: u64) -> Vec<Permit> {
    let (runtime, queue, mut id) = (create_runtime(), &budgets[budget], 0);
    let acquire = || {
        id += 1;
        queue
            .acquire_permit(&runtime, Holder { tenant: id, api_key: id }, byte_count)
            .now_or_never()
    };
    if queue.get_capacity() == 0 { Vec::new() } else { from_fn(acquire).collect() }
}

#[tokio::test]
async fn all_budgets_together_stay_within_the_bound() {
    for cache_bytes in CACHE_SIZES {
        let (budgets, limits) = (MemoryBudgets::new(cache_bytes), MemoryLimits::new(cache_bytes));
        let request_bytes = MIB.max(cache_bytes >> 12);
        let exhaust = |budget| exhaust_budget(&budgets, budget, request_bytes);
        let permits = Vec::from_iter(Budget::iter_all().map(exhaust));
        // Each unused budget grants one request beyond the pool.
        let excess_bytes_max = permits.len() as u64 * request_bytes;
        let reserved_bytes = budgets.sum_reserved_bytes();
        assert!(reserved_bytes > 400 * MIB);
        assert!(
            reserved_bytes <= limits.get_reservable_bytes() + excess_bytes_max,
            "{reserved_bytes} bytes are reserved beside a cache of {cache_bytes}"
        );
        assert!(limits.get_reservable_bytes() + limits.cache_bytes_min < cache_bytes + 512 * MIB);
        drop(permits);
        assert_eq!(budgets.sum_reserved_bytes(), 0);
    }
}

#[tokio::test]
async fn each_budget_alone_reaches_its_capacity_beside_the_default_cache() {
    for budget in Budget::iter_all() {
        let budgets = MemoryBudgets::new(512 * MIB);
        let permit_count = exhaust_budget(&budgets, budget, MIB).len() as u64;
        assert!(permit_count * MIB >= budgets[budget].get_capacity(), "{budget:?}");
    }
}

#[tokio::test]
async fn exhausted_pool_leaves_each_budget_its_guarantee_and_one_request() {
    let runtime = create_runtime();
    for budget in Budget::iter_all() {
        let budgets = MemoryBudgets::new(0);
        let others = Budget::iter_all().filter(|&other| other != budget);
        let _permits =
            Vec::from_iter(others.map(|other| exhaust_budget(&budgets, other, 32 * MIB)));
        assert!(budgets[budget].acquire_permit(&runtime, 0, u64::MAX).now_or_never().is_some());
        let byte_count = exhaust_budget(&budgets, budget, MIB / 8).len() as u64 * MIB / 8;
        assert!(byte_count + MIB / 2 >= budget.get_sizes(0).guarantee, "{budget:?}: {byte_count}");
    }
}

#[tokio::test]
async fn release_in_one_budget_serves_a_waiter_of_another() {
    let (runtime, budgets) = (create_runtime(), MemoryBudgets::new(0));
    let responses = exhaust_budget(&budgets, Budget::LargeResponses, 8 * MIB);
    let _writes = exhaust_budget(&budgets, Budget::LargeWrites, 32 * MIB);
    assert!(!budgets[Budget::LargeResponses].has_waiters());
    let mut waiter = pin!(budgets[Budget::LargeWrites].acquire_permit(&runtime, 0, 32 * MIB));
    assert!(poll!(&mut waiter).is_pending());
    // This makes a stalled response yield its memory.
    assert!(budgets[Budget::LargeResponses].has_waiters());
    assert!(!budgets[Budget::Queries].has_waiters());
    drop(responses);
    assert!(poll!(&mut waiter).is_ready());
}

#[tokio::test]
async fn budgets_borrow_only_what_connections_leave() {
    let (runtime, budgets) = (create_runtime(), MemoryBudgets::new(0));
    budgets.set_connection_bytes(budgets.get_limits().get_reservable_bytes());
    let permits = exhaust_budget(&budgets, Budget::LargeWrites, 32 * MIB);
    assert_eq!(permits.len(), 1);
    let mut waiter = pin!(budgets[Budget::LargeWrites].acquire_permit(&runtime, 0, 32 * MIB));
    assert!(poll!(&mut waiter).is_pending());
    budgets.set_connection_bytes(0);
    assert!(poll!(&mut waiter).is_ready());
}
