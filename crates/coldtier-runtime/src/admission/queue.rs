//! The one queue discipline of a node: fair between tenants, and bounded by delay.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::Holder;
use crate::{Instant, Runtime};

/// The time for which a request may wait in all queues together. A refusal is due within 1 s, and
/// the rest covers the network and the request threads.
pub(super) const QUEUE_TIMEOUT: Duration = Duration::from_millis(750);

/// The timeout in a standing queue, which only has to keep its resource busy. A holder releases it
/// at least once in a storage round trip.
pub(super) const STANDING_QUEUE_TIMEOUT: Duration = Duration::from_millis(100);

/// A queue is standing for at most this long, and then tries the long timeout again. A fixed number
/// of clients, which that timeout would all serve, could otherwise keep it standing for ever.
const STANDING_DURATION_MAX: Duration = Duration::from_secs(4);

/// A request is refused on arrival if its predicted wait is too long. A refusal after a wait costs
/// three times the CPU time, which matters only in a queue of this length.
const LONG_QUEUE_LENGTH: usize = 512;

/// Fewer grants do not show the rate of a slow queue.
const SAMPLE_GRANT_COUNT_MIN: u64 = 4;

/// The reserve is the capacity divided by this.
pub(super) const RESERVE_DIVISOR: u64 = 8;

/// A resource that tenants share, and the requests that wait for it.
///
/// Requests that have started go first, the oldest first, and are never refused. New requests take
/// turns by tenant, starting with the one that holds the least. When one is refused, the queue is
/// *standing* until it is empty: it stays short, and serves each tenant's newest request.
///
/// One API key can name any number of tenants. So that order holds within a key, the key that holds
/// the least goes first, and a *reserve* beyond the capacity serves keys that hold little at once.
pub struct FairQueue {
    pub(super) resource_name: &'static str,
    state: Mutex<State>,
}

struct State {
    capacity: u64,
    share: u64,
    free_amount: u64,
    /// The part of the reserve that is held.
    reserve_amount: u64,
    tenants: BTreeMap<Holder, Tenant>,
    api_keys: BTreeMap<u64, KeyState>,
    /// The held amount, turn and id of the API keys that have a waiter.
    ranking: BTreeSet<(u64, u64, u64)>,
    /// Counts arrivals and grants.
    sequence: u64,
    waiter_count: usize,
    total_grant_count: u64,
    /// The grants since `measured_from`, during which there has always been a waiter.
    grant_count: u32,
    measured_from: Instant,
    standing_since: Option<Instant>,
    refused_at: Option<Instant>,
    /// Whether a request was refused since the queue was last empty.
    has_refused: bool,
}

#[derive(Default)]
struct KeyState {
    held_amount: u64,
    reserve_amount: u64,
    /// The sequence number of the latest grant, or of the first arrival.
    turn: u64,
    waiter_count: usize,
    /// The tenants that have a waiter.
    ranking: BTreeSet<(Rank, Holder)>,
}

#[derive(Default)]
struct Tenant {
    held_amount: u64,
    /// The sequence number of the latest grant, or of the first arrival.
    turn: u64,
    waiters: BTreeMap<WaiterKey, Waiter>,
    /// The largest amount that a started request has asked for since the tenant was last idle.
    started_amount_max: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Started { ticket_number: u64 },
    New { held_amount: u64, turn: u64 },
}

/// Whether the node has invested in a request.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RequestPhase {
    Started { ticket_number: u64 },
    New,
}

/// A phase and the sequence number of the arrival.
type WaiterKey = (RequestPhase, u64);

struct Waiter {
    amount: u64,
    queued_at: Instant,
    /// The queue's `total_grant_count` at `queued_at`.
    earlier_grant_count: u64,
    /// Dropping it signals the grant.
    _sender: oneshot::Sender<()>,
}

/// An amount of a [`FairQueue`]'s resource, or the request for it, until it is dropped.
pub struct Permit {
    queue: Arc<FairQueue>,
    holder: Holder,
    amount: u64,
    is_from_reserve: bool,
    waiter: Option<(WaiterKey, oneshot::Receiver<()>)>,
}

impl FairQueue {
    /// Creates a queue for `capacity` units. A tenant alone may hold `share` of them. That limit
    /// shrinks with what the others hold, so several busy tenants still leave room for a new one.
    pub fn new(resource_name: &'static str, share: u64, capacity: u64) -> Arc<Self> {
        let state = State {
            capacity,
            share,
            free_amount: capacity,
            reserve_amount: 0,
            tenants: BTreeMap::new(),
            api_keys: BTreeMap::new(),
            ranking: BTreeSet::new(),
            sequence: 0,
            waiter_count: 0,
            total_grant_count: 0,
            grant_count: 0,
            measured_from: Instant::default(),
            standing_since: None,
            refused_at: None,
            has_refused: false,
        };
        Arc::new(Self { resource_name, state: Mutex::new(state) })
    }

    /// Returns the amount that all tenants hold.
    pub fn get_held_amount(&self) -> u64 {
        let state = self.state.lock();
        state.capacity - state.free_amount + state.reserve_amount
    }

    /// Returns whether a request waits.
    pub fn has_waiters(&self) -> bool {
        self.state.lock().waiter_count > 0
    }

    /// Returns whether a started request of `holder` has grown beyond `amount`, and its tenant holds
    /// so much that other tenants pass its waiters.
    pub(super) fn has_grown_request(&self, holder: Holder, amount: u64) -> bool {
        let state = self.state.lock();
        state.iter_tenant(holder.tenant).any(|tenant| tenant.started_amount_max > amount)
            && state.is_large_holding(state.sum_held_amounts(holder))
    }

    /// Returns the wait of a request behind all others of `api_key`, at the rate since the first of
    /// them arrived.
    pub(super) fn predict_drain_time(&self, api_key: u64, now: Instant) -> Option<Duration> {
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
    pub(super) fn is_refusing(&self, now: Instant) -> bool {
        let state = self.state.lock();
        state.has_refused || state.refused_at.is_some_and(|time| now < time + QUEUE_TIMEOUT)
    }

    /// Returns for how long the first waiter of `tenant` has waited, unless it has under a
    /// quarter of the waiters.
    pub(super) fn get_delay(&self, tenant: u64, now: Instant) -> Duration {
        let state = self.state.lock();
        let queues = state.iter_tenant(tenant).map(|tenant| &tenant.waiters);
        let has_quarter =
            queues.clone().map(BTreeMap::len).sum::<usize>() * 4 >= state.waiter_count;
        let waiters = queues.filter_map(|waiters| waiters.values().next()).filter(|_| has_quarter);
        waiters.map(|waiter| now - waiter.queued_at).max().unwrap_or_default()
    }

    /// Requests `amount`, or a whole share if that is less.
    pub(super) fn enqueue_request(
        self: &Arc<Self>,
        runtime: &Runtime,
        holder: Holder,
        amount: u64,
        phase: RequestPhase,
    ) -> Permit {
        let mut state = self.state.lock();
        let amount = amount.min(state.share);
        let mut permit =
            Permit { queue: self.clone(), holder, amount, is_from_reserve: false, waiter: None };
        if phase != RequestPhase::New
            && let Some(tenant) = state.tenants.get_mut(&holder)
        {
            tenant.started_amount_max = tenant.started_amount_max.max(amount);
        }
        if state.ranking.is_empty() && state.has_room(state.sum_held_amounts(holder), amount) {
            state.update_tenant(holder, |tenant| tenant.held_amount += amount);
            return permit;
        }
        if state.fits_reserve(holder.api_key, amount) {
            state.update_key(holder.api_key, |key| key.reserve_amount += amount);
            permit.is_from_reserve = true;
            return permit;
        }
        if state.ranking.is_empty() {
            (state.grant_count, state.measured_from) = (0, runtime.now());
        }
        state.sequence += 1;
        let (key, (sender, receiver)) = ((phase, state.sequence), oneshot::channel());
        let earlier_grant_count = state.total_grant_count;
        let waiter =
            Waiter { amount, queued_at: runtime.now(), earlier_grant_count, _sender: sender };
        state.update_tenant(holder, |tenant| {
            if tenant.waiters.is_empty() {
                tenant.turn = key.1;
            }
            tenant.waiters.insert(key, waiter);
        });
        state.grant_requests();
        permit.waiter = Some((key, receiver));
        permit
    }
}

impl State {
    /// A tenant may hold `share / (capacity - share)` times the amount that stays free.
    fn has_room(&self, held_amount: u64, amount: u64) -> bool {
        self.free_amount.checked_sub(amount).is_some_and(|remainder| {
            u128::from(held_amount) * u128::from(self.capacity - self.share)
                <= u128::from(remainder) * u128::from(self.share)
        })
    }

    /// A key without waiters may hold as much of the reserve as stays free, and the size of the
    /// reserve in all. So a key that is alone never gets any.
    fn fits_reserve(&self, api_key: u64, amount: u64) -> bool {
        let (capacity, idle_key) = (self.capacity.div_ceil(RESERVE_DIVISOR), KeyState::default());
        let key = self.api_keys.get(&api_key).unwrap_or(&idle_key);
        key.waiter_count == 0
            && key.reserve_amount + amount + key.held_amount.max(self.reserve_amount) <= capacity
    }

    /// Returns the state of `tenant` under each API key.
    fn iter_tenant(&self, tenant: u64) -> impl Iterator<Item = &Tenant> + Clone {
        let holders = Holder { tenant, api_key: 0 }..=Holder { tenant, api_key: u64::MAX };
        self.tenants.range(holders).map(|(_, tenant)| tenant)
    }

    fn sum_held_amounts(&self, holder: Holder) -> u64 {
        self.iter_tenant(holder.tenant).map(|tenant| tenant.held_amount).sum()
    }

    fn is_large_holding(&self, held_amount: u64) -> bool {
        held_amount > self.share / 4
    }

    /// Returns the grants in which one API key gets `own_count`.
    fn count_turns(&self, own_count: usize) -> usize {
        (own_count * self.ranking.len()).min(self.waiter_count)
    }

    /// Applies `update` to tenant `id`, and keeps the totals and the rankings consistent with it.
    fn update_tenant(&mut self, id: Holder, update: impl FnOnce(&mut Tenant)) {
        let tenant = self.tenants.entry(id).or_default();
        let summarize =
            |tenant: &Tenant| (tenant.get_rank(), tenant.held_amount, tenant.waiters.len());
        let (old_rank, old_amount, old_count) = summarize(tenant);
        update(tenant);
        let ((rank, held_amount, waiter_count), sequence) = (summarize(tenant), self.sequence);
        if rank.is_none() && held_amount == 0 {
            self.tenants.remove(&id);
        }
        self.free_amount = self.free_amount + old_amount - held_amount;
        self.waiter_count = self.waiter_count + waiter_count - old_count;
        self.update_key(id.api_key, |key| {
            if held_amount > old_amount || key.waiter_count == 0 {
                key.turn = sequence;
            }
            key.held_amount = key.held_amount + held_amount - old_amount;
            key.waiter_count = key.waiter_count + waiter_count - old_count;
            if let Some(rank) = old_rank {
                key.ranking.remove(&(rank, id));
            }
            key.ranking.extend(rank.map(|rank| (rank, id)));
        });
    }

    fn update_key(&mut self, id: u64, update: impl FnOnce(&mut KeyState)) {
        let key = self.api_keys.entry(id).or_default();
        self.ranking.remove(&(key.held_amount, key.turn, id));
        self.reserve_amount -= key.reserve_amount;
        update(key);
        self.reserve_amount += key.reserve_amount;
        if key.waiter_count > 0 {
            self.ranking.insert((key.held_amount, key.turn, id));
        } else if key.held_amount + key.reserve_amount == 0 {
            self.api_keys.remove(&id);
        }
        if self.ranking.is_empty() {
            (self.standing_since, self.has_refused) = (None, false);
        }
    }

    /// Returns the time in which the waiters of tenant `id` will be served at the recent rate.
    fn predict_delay(&mut self, id: Holder, now: Instant) -> Duration {
        if now - self.measured_from > QUEUE_TIMEOUT {
            self.measured_from = self.measured_from + (now - self.measured_from) / 2;
            self.grant_count /= 2;
        }
        let own_count = self.tenants.get(&id).map_or(0, |tenant| tenant.waiters.len());
        let key = self.api_keys.get(&id.api_key);
        let key_count = key.map_or(0, |key| (own_count * key.ranking.len()).min(key.waiter_count));
        let turn_count = self.count_turns(key_count).saturating_sub(1);
        match now - self.measured_from {
            period if period < STANDING_QUEUE_TIMEOUT => Duration::ZERO,
            period => period * turn_count as u32 / self.grant_count.max(1),
        }
    }

    fn grant_requests(&mut self) {
        while let Some((id, key)) = self.find_next_waiter() {
            self.sequence += 1;
            self.total_grant_count += 1;
            self.grant_count = self.grant_count.saturating_add(1);
            let turn = self.sequence;
            self.update_tenant(id, |tenant| {
                tenant.held_amount += tenant.waiters.remove(&key).map_or(0, |waiter| waiter.amount);
                tenant.turn = turn;
            });
        }
    }

    fn find_next_waiter(&self) -> Option<(Holder, WaiterKey)> {
        let keys = self.ranking.iter().map(|(_, _, api_key)| &self.api_keys[api_key]);
        for &(rank, id) in keys.flat_map(|key| &key.ranking) {
            let (held_amount, waiters) = (self.sum_held_amounts(id), &self.tenants[&id].waiters);
            let (&key, waiter) = match rank {
                Rank::New { .. } if self.standing_since.is_some() => waiters.last_key_value()?,
                _ => waiters.first_key_value()?,
            };
            if self.has_room(held_amount, waiter.amount) {
                return Some((id, key));
            }
            // Only a tenant that holds much is passed, or small requests would starve a large one.
            if !self.is_large_holding(held_amount) {
                break;
            }
        }
        None
    }
}

impl Tenant {
    fn get_rank(&self) -> Option<Rank> {
        Some(match self.waiters.keys().next()?.0 {
            RequestPhase::Started { ticket_number } => Rank::Started { ticket_number },
            RequestPhase::New => Rank::New { held_amount: self.held_amount, turn: self.turn },
        })
    }
}

impl Permit {
    /// Releases what the permit holds beyond `amount`.
    pub fn shrink_to(&mut self, amount: u64) {
        let excess = self.amount.saturating_sub(amount);
        self.amount -= excess;
        drop(Self { queue: self.queue.clone(), amount: excess, waiter: None, ..*self });
    }

    pub(super) fn is_granted(&self) -> bool {
        self.waiter.is_none()
    }

    pub(super) async fn wait_for_grant(&mut self) {
        if let Some((_, receiver)) = &mut self.waiter {
            let _ = receiver.await;
            self.waiter = None;
        }
    }

    /// Waits for `timeout`, and returns whether the permit was granted. The wait is renewed up to
    /// `get_burst_timeout()`, unless another request has been refused within that time.
    pub(super) async fn wait_with_timeout(
        &mut self,
        runtime: &Runtime,
        timeout: Duration,
        get_burst_timeout: impl Fn() -> Duration,
    ) -> bool {
        let (queued_at, allows_burst) = (runtime.now(), !get_burst_timeout().is_zero());
        let (is_standing, mut is_refused) = {
            let mut state = self.queue.state.lock();
            state.standing_since.take_if(|since| queued_at > *since + STANDING_DURATION_MAX);
            let delay = state.predict_delay(self.holder, queued_at);
            match state.standing_since {
                // Most of a longer queue would time out, since the newest request goes first.
                Some(_) => (true, delay > STANDING_QUEUE_TIMEOUT / 4),
                None => (
                    false,
                    state.waiter_count > LONG_QUEUE_LENGTH && delay > timeout && !allows_burst,
                ),
            }
        };
        let timeout = if is_standing { STANDING_QUEUE_TIMEOUT } else { timeout };
        while !is_refused {
            if runtime.run_until(runtime.now() + timeout, self.wait_for_grant()).await.is_ok() {
                return true;
            }
            let burst_timeout = get_burst_timeout();
            let (refused_at, now) = (self.queue.state.lock().refused_at, runtime.now());
            is_refused = now >= queued_at + burst_timeout
                || refused_at.is_some_and(|time| now < time + burst_timeout);
        }
        let (mut state, now) = (self.queue.state.lock(), runtime.now());
        (state.refused_at, state.has_refused) = (Some(now), true);
        if !is_standing {
            state.standing_since.get_or_insert(now);
        }
        false
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.queue.state.lock();
        if self.is_from_reserve {
            return state.update_key(self.holder.api_key, |key| key.reserve_amount -= self.amount);
        }
        state.update_tenant(self.holder, |tenant| {
            if self.waiter.as_ref().and_then(|(key, _)| tenant.waiters.remove(key)).is_none() {
                tenant.held_amount -= self.amount;
            }
        });
        state.grant_requests();
    }
}
