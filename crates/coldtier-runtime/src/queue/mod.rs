//! The one queue discipline of a node: fair between tenants, and bounded by delay.

mod permit;
mod state;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

pub use self::permit::Permit;
pub use self::state::Holder;
use self::state::State;
pub(crate) use self::state::{
    QUEUE_TIMEOUT, RESERVE_DIVISOR, RequestPhase, STANDING_QUEUE_TIMEOUT, Usage,
};
use crate::instant::Instant;
use crate::runtime::Runtime;

/// Fewer grants do not show the rate of a slow queue.
const SAMPLE_GRANT_COUNT_MIN: u64 = 4;

/// A resource that several queues share. Its lock is acquired after that of a queue.
pub(crate) trait ParentResource: Send + Sync + 'static {
    /// Passes the most that the queue may hold to `update`, and records the result, atomically.
    /// Returns the other queues that may now grant a request.
    fn update_usage(&self, update: &mut dyn FnMut(u64) -> Usage) -> Vec<Arc<FairQueue>>;

    /// Returns whether another queue waits for what this one holds.
    fn is_contended(&self) -> bool;
}

/// A resource that tenants share, and the requests that wait for it.
///
/// Requests that have started go first, the oldest first, and are never refused. New requests take
/// turns by tenant, starting with the one that holds the least. When one is refused, the queue is
/// *standing* until it is empty: it stays short, and serves each tenant's newest request.
///
/// One API key can name any number of tenants. So that order holds within a key, the key that holds
/// the least goes first, and a *reserve* beyond the capacity serves keys that hold little at once.
pub struct FairQueue {
    pub(crate) resource_name: &'static str,
    state: Mutex<State>,
    parent: Option<Box<dyn ParentResource>>,
}

impl FairQueue {
    /// Creates a queue for `capacity` units. A tenant alone may hold `share` of them. That limit
    /// shrinks with what the others hold, so several busy tenants still leave room for a new one.
    pub fn new(resource_name: &'static str, share: u64, capacity: u64) -> Arc<Self> {
        Arc::new(Self { resource_name, state: State::new(share, capacity).into(), parent: None })
    }

    /// Like [`Self::new`], but `parent` may lower the capacity, and the share in proportion. A queue
    /// of which nothing is held still grants one request, so that it waits for no other queue.
    pub(crate) fn with_parent(
        resource_name: &'static str,
        share: u64,
        capacity: u64,
        parent: impl ParentResource,
    ) -> Self {
        let state = State::new(share, capacity).into();
        Self { resource_name, state, parent: Some(Box::new(parent)) }
    }

    /// Returns the most that all tenants may hold, without the reserve.
    pub fn get_capacity(&self) -> u64 {
        self.state.lock().capacity
    }

    /// Returns the most that one tenant may hold.
    pub fn get_share(&self) -> u64 {
        self.state.lock().share
    }

    /// Returns the amount that all tenants hold.
    pub fn get_held_amount(&self) -> u64 {
        self.state.lock().get_usage().held_amount
    }

    /// Returns whether a request waits for this queue, or for what this queue holds of its parent.
    pub fn has_waiters(&self) -> bool {
        let has_own_waiters = self.state.lock().waiter_count > 0;
        has_own_waiters || self.parent.as_ref().is_some_and(|parent| parent.is_contended())
    }

    /// Returns whether a request of a tenant other than `tenant` waits.
    pub(crate) fn has_other_waiters(&self, tenant: u64) -> bool {
        let state = self.state.lock();
        state.waiter_count > state.iter_tenant(tenant).map(|tenant| tenant.waiters.len()).sum()
    }

    /// Acquires `amount`, or a whole share if that is less. Tenants take turns, and the caller
    /// bounds the wait.
    pub async fn acquire_permit(
        self: &Arc<Self>,
        runtime: &Runtime,
        holder: impl Into<Holder>,
        amount: u64,
    ) -> Permit {
        let mut permit = self.enqueue_request(runtime, holder.into(), amount, RequestPhase::New);
        permit.wait_for_grant().await;
        permit
    }

    /// Like [`Self::acquire_permit`], but the requests of an API key go by ascending `position`.
    pub async fn acquire_at_position(
        self: &Arc<Self>,
        runtime: &Runtime,
        holder: Holder,
        amount: u64,
        position: u64,
    ) -> Permit {
        let phase = RequestPhase::Started { ticket_number: position };
        let mut permit = self.enqueue_request(runtime, holder, amount, phase);
        permit.wait_for_grant().await;
        permit
    }

    /// Returns whether a started request of `holder` has grown beyond `amount`, and its tenant holds
    /// so much that other tenants pass its waiters.
    pub(crate) fn has_grown_request(&self, holder: Holder, amount: u64) -> bool {
        let state = self.state.lock();
        state.iter_tenant(holder.tenant).any(|tenant| tenant.started_amount_max > amount)
            && state.is_large_holding(state.sum_held_amounts(holder))
    }

    /// Returns the wait of a request behind all others of `api_key`, at the rate since the first of
    /// them arrived.
    pub(crate) fn predict_drain_time(&self, api_key: u64, now: Instant) -> Option<Duration> {
        let state = self.state.lock();
        let key = state.api_keys.get(&api_key)?;
        let first = state.tenants[&key.ranking.first()?.1].waiters.values().next()?;
        let turn_count = state.count_turns(key.waiter_count);
        let grant_count = state.total_grant_count - first.earlier_grant_count;
        (grant_count >= SAMPLE_GRANT_COUNT_MIN).then(|| {
            let interval = (now - first.queued_at).div_f64((grant_count - 1) as f64);
            interval * (turn_count as u32 + 1)
        })
    }

    /// Returns whether a request was refused within the time that another may wait, or during the
    /// current backlog. A queue that tries the long timeout again refuses nothing for a while.
    pub(crate) fn is_refusing(&self, now: Instant) -> bool {
        let state = self.state.lock();
        state.has_refused || state.refused_at.is_some_and(|time| now < time + QUEUE_TIMEOUT)
    }

    /// Returns for how long the first waiter of `tenant` has waited, unless it has under a
    /// quarter of the waiters.
    pub(crate) fn get_delay(&self, tenant: u64, now: Instant) -> Duration {
        let state = self.state.lock();
        let queues = state.iter_tenant(tenant).map(|tenant| &tenant.waiters);
        let has_quarter =
            queues.clone().map(BTreeMap::len).sum::<usize>() * 4 >= state.waiter_count;
        let waiters = queues.filter_map(|waiters| waiters.values().next()).filter(|_| has_quarter);
        waiters.map(|waiter| now - waiter.queued_at).max().unwrap_or_default()
    }

    /// Requests `amount`, or a whole share if that is less.
    pub(crate) fn enqueue_request(
        self: &Arc<Self>,
        runtime: &Runtime,
        holder: Holder,
        amount: u64,
        phase: RequestPhase,
    ) -> Permit {
        let (amount, grant) =
            self.update_state(|state| state.enqueue_request(runtime, holder, amount, phase));
        Permit { queue: self.clone(), holder, amount, grant }
    }

    /// Applies `update` within the limit of the parent, and lets other queues use what it releases.
    fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let Some(parent) = &self.parent else { return update(&mut state) };
        let (mut update, mut output) = (Some(update), None);
        let waiting_queues = parent.update_usage(&mut |limit| {
            state.parent_limit = limit;
            output = update.take().map(|update| update(&mut state));
            state.get_usage()
        });
        drop(state);
        waiting_queues.iter().for_each(|queue| queue.grant_requests());
        output.expect("the parent calls the update")
    }

    /// Grants the requests for which the parent has room now.
    pub(crate) fn grant_requests(&self) {
        self.update_state(State::grant_requests);
    }
}
