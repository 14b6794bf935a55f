//! The memory that budgets borrow beyond their guarantees.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::queue::{FairQueue, ParentResource, Usage};

pub(super) struct Pool {
    capacity: u64,
    state: Mutex<PoolState>,
}

#[derive(Default)]
struct PoolState {
    /// The bytes that each account holds beyond its guarantee.
    borrowed_amounts: Vec<u64>,
    /// The bytes of the node's connections, which cannot wait for a permit.
    connection_amount: u64,
    /// The sum of both. It exceeds the capacity only by connections, and by requests that an unused
    /// budget has granted.
    total_amount: u64,
    /// The queues that wait for the pool, by account index.
    waiting_queues: BTreeMap<usize, Weak<FairQueue>>,
}

/// The part of one budget in a [`Pool`].
pub(super) struct Account {
    pool: Arc<Pool>,
    index: usize,
    guarantee: u64,
    queue: Weak<FairQueue>,
}

impl Pool {
    pub(super) fn new(capacity: u64) -> Arc<Self> {
        Arc::new(Self { capacity, state: Mutex::default() })
    }

    pub(super) fn set_connection_amount(&self, amount: u64) {
        let mut state = self.state.lock();
        let previous_amount = std::mem::replace(&mut state.connection_amount, amount);
        state.total_amount = state.total_amount - previous_amount + amount;
        let waiting_queues = state.waiting_queues.values().filter(|_| amount < previous_amount);
        let waiting_queues = Vec::from_iter(waiting_queues.filter_map(Weak::upgrade));
        drop(state);
        waiting_queues.iter().for_each(|queue| queue.grant_requests());
    }

    pub(super) fn open_account(
        self: &Arc<Self>,
        guarantee: u64,
        queue: Weak<FairQueue>,
    ) -> Account {
        let amounts = &mut self.state.lock().borrowed_amounts;
        amounts.push(0);
        Account { pool: self.clone(), index: amounts.len() - 1, guarantee, queue }
    }
}

impl ParentResource for Account {
    fn update_usage(&self, update: &mut dyn FnMut(u64) -> Usage) -> Vec<Arc<FairQueue>> {
        let mut state = self.pool.state.lock();
        let previous_amount = state.borrowed_amounts[self.index];
        let other_amount = state.total_amount - previous_amount;
        let usage = update(self.guarantee + self.pool.capacity.saturating_sub(other_amount));
        let amount = usage.held_amount.saturating_sub(self.guarantee);
        (state.borrowed_amounts[self.index], state.total_amount) = (amount, other_amount + amount);
        state.waiting_queues.remove(&self.index);
        let waiting_queues = match amount < previous_amount {
            true => state.waiting_queues.values().filter_map(Weak::upgrade).collect(),
            false => Vec::new(),
        };
        if usage.is_waiting_for_parent {
            state.waiting_queues.insert(self.index, self.queue.clone());
        }
        waiting_queues
    }

    fn is_contended(&self) -> bool {
        let state = self.pool.state.lock();
        state.borrowed_amounts[self.index] > 0 && !state.waiting_queues.is_empty()
    }
}
