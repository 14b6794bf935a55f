//! One tree of memory budgets. See `journal/memory-budgets.md`.
//!
//! ```text
//! bound: the configured cache size plus 512 MiB
//! ├─ the minimum of the caches
//! ├─ the process: code, stacks, the first connections and the allocator
//! └─ reservations
//!    ├─ the guarantee of each Budget
//!    └─ a pool, from which each borrows up to its capacity; further connections take from it,
//!       and the caches use the rest
//! ```
//!
//! The capacities add up to more than the bound, but the guarantees and the pool do not. A budget
//! never waits for another one: it always has its guarantee, and while it is unused it grants one
//! request of any size. Only such requests exceed the sum. A request passes the budgets in a fixed
//! order, so no cycle of waiting requests forms, even across nodes.

mod layout;
mod pool;
#[cfg(test)]
mod tests;

use std::ops::Index;
use std::sync::{Arc, OnceLock, Weak};

pub use self::layout::{BodyClass, BodyStage, Budget, MemoryLimits};
use self::pool::Pool;
use crate::queue::FairQueue;

/// A smaller reservation is not passed to the [`Reclaimer`].
const RECLAIMED_BYTES_MIN: u64 = 8 << 20;

/// Makes room in the resident memory for the given bytes.
type Reclaimer = Box<dyn Fn(u64) + Send + Sync>;

/// The queue of each [`Budget`] of a node. A permit is one byte. Clones share all state.
#[derive(Clone)]
pub struct MemoryBudgets {
    queues: Arc<[Arc<FairQueue>]>,
    pool: Arc<Pool>,
    limits: MemoryLimits,
    reclaimer: Arc<OnceLock<Reclaimer>>,
}

impl MemoryBudgets {
    /// Creates the budgets of a node whose caches may have `cache_bytes`.
    ///
    /// # Panics
    /// If the guarantees exceed [`MemoryLimits::get_reservable_bytes`].
    pub fn new(cache_bytes: u64) -> Self {
        let limits = MemoryLimits::new(cache_bytes);
        let sizes = Vec::from_iter(Budget::iter_all().map(|budget| budget.get_sizes(cache_bytes)));
        let guaranteed_bytes: u64 = sizes.iter().map(|sizes| sizes.guarantee).sum();
        let reservable_bytes = limits.get_reservable_bytes();
        assert!(
            guaranteed_bytes <= reservable_bytes,
            "the memory budgets guarantee {guaranteed_bytes} bytes, expected at most {reservable_bytes}"
        );
        let pool = Pool::new(reservable_bytes - guaranteed_bytes);
        let queues = sizes.into_iter().map(|sizes| {
            Arc::new_cyclic(|queue: &Weak<FairQueue>| {
                let account = pool.open_account(sizes.guarantee, queue.clone());
                FairQueue::with_parent(sizes.resource_name, sizes.share, sizes.capacity, account)
            })
        });
        Self { queues: queues.collect(), pool, limits, reclaimer: Arc::default() }
    }

    /// Returns the limits that the budgets divide.
    pub fn get_limits(&self) -> MemoryLimits {
        self.limits
    }

    /// Withholds the `byte_count` bytes that connections occupy from what the budgets may borrow.
    pub fn set_connection_bytes(&self, byte_count: u64) {
        self.pool.set_connection_amount(byte_count);
    }

    /// Makes each request call `reclaim_memory` with the bytes of a large reservation, before it uses them.
    pub fn set_reclaimer(&self, reclaim_memory: impl Fn(u64) + Send + Sync + 'static) {
        self.reclaimer.get_or_init(|| Box::new(reclaim_memory));
    }

    pub(crate) fn prepare_allocation(&self, byte_count: u64) {
        if byte_count >= RECLAIMED_BYTES_MIN
            && let Some(reclaim_memory) = self.reclaimer.get()
        {
            reclaim_memory(byte_count);
        }
    }

    /// Returns the bytes that are reserved in all budgets.
    pub fn sum_reserved_bytes(&self) -> u64 {
        self.queues.iter().map(|queue| queue.get_held_amount()).sum()
    }
}

impl Index<Budget> for MemoryBudgets {
    type Output = Arc<FairQueue>;

    fn index(&self, budget: Budget) -> &Arc<FairQueue> {
        let index = Budget::iter_all().position(|other| other == budget);
        &self.queues[index.expect("the list of budgets is complete")]
    }
}
