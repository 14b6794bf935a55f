//! A weighted semaphore with an adjustable limit, and a fair queue.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::fair_queue::{Caller, FairQueue, QueueKey};

/// Clones share all state.
#[derive(Clone)]
pub(super) struct FairSemaphore(Arc<Mutex<State>>);

struct State {
    usage: Usage,
    queue: FairQueue<Waiter>,
    /// Whether the last permit may exceed the limit, so that a heavy one need not wait for all others.
    may_overcommit: bool,
}

/// The limit of a semaphore and the total weight of its permits.
#[derive(Clone, Copy)]
pub(super) struct Usage {
    pub(super) limit: u64,
    pub(super) used: u64,
}

struct Waiter {
    weight: u64,
    grant: oneshot::Sender<()>,
}

/// A position in the queue, and then a share of the limit.
pub(crate) struct Permit {
    semaphore: FairSemaphore,
    weight: u64,
    queue_key: Option<QueueKey>,
}

impl Usage {
    /// An unused semaphore grants any weight, so that every request makes progress.
    pub(super) fn has_capacity(self, weight: u64) -> bool {
        self.used == 0 || self.used + weight <= self.limit
    }
}

impl FairSemaphore {
    pub(super) fn new(limit: u64) -> Self {
        let usage = Usage { limit, used: 0 };
        let state = State { usage, queue: FairQueue::new(), may_overcommit: false };
        Self(Arc::new(state.into()))
    }

    /// Creates a semaphore that grants any weight while it is below `limit`.
    pub(super) fn with_overcommit(limit: u64) -> Self {
        let semaphore = Self::new(limit);
        semaphore.0.lock().may_overcommit = true;
        semaphore
    }

    /// Returns a permit if one is available without waiting.
    pub(super) fn try_acquire(&self, weight: u64) -> Option<Permit> {
        let mut state = self.0.lock();
        (state.queue.len() == 0 && state.can_grant(weight)).then(|| {
            state.usage.used += weight;
            Permit { semaphore: self.clone(), weight, queue_key: None }
        })
    }

    pub(super) async fn acquire(&self, weight: u64, caller: Caller) -> Permit {
        if let Some(permit) = self.try_acquire(weight) {
            return permit;
        }
        let (grant, granted) = oneshot::channel();
        let permit = {
            let (mut state, waiter) = (self.0.lock(), Waiter { weight, grant });
            let queue_key = Some(state.queue.push(caller, waiter));
            state.dispatch_waiters();
            Permit { semaphore: self.clone(), weight, queue_key }
        };
        granted.await.expect("only a grant or the drop of `permit` removes the waiter");
        permit
    }

    pub(super) fn update_limit(&self, compute_limit: impl FnOnce(Usage) -> u64) {
        let mut state = self.0.lock();
        state.usage.limit = compute_limit(state.usage);
        state.dispatch_waiters();
    }

    pub(super) fn get_usage(&self) -> Usage {
        self.0.lock().usage
    }

    pub(super) fn count_queued(&self) -> u64 {
        self.0.lock().queue.len() as u64
    }

    /// Returns the numbers of waiters of `tenant`, and of other tenants that have one.
    pub(super) fn count_waiters(&self, tenant: u64) -> (u64, u64) {
        self.0.lock().queue.count_items(tenant)
    }
}

impl State {
    fn can_grant(&self, weight: u64) -> bool {
        self.usage.has_capacity(if self.may_overcommit { 1 } else { weight })
    }

    fn dispatch_waiters(&mut self) {
        while self.queue.peek().is_some_and(|waiter| self.can_grant(waiter.weight))
            && let Some(waiter) = self.queue.pop()
        {
            self.usage.used += waiter.weight;
            // If the receiver is gone, its `Permit` is being dropped and releases the weight.
            let _ = waiter.grant.send(());
        }
    }
}

impl Permit {
    /// Returns the weight of the semaphore's permits divided by its limit, which may have fallen.
    pub(crate) fn get_utilization(&self) -> f64 {
        let Usage { limit, used } = self.semaphore.get_usage();
        used as f64 / limit as f64
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.semaphore.0.lock();
        let was_granted =
            self.queue_key.and_then(|queue_key| state.queue.remove(queue_key)).is_none();
        if was_granted {
            state.usage.used -= self.weight;
        }
        state.dispatch_waiters();
    }
}
