//! The one queue discipline of a node: fair between tenants, and bounded by delay.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;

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

/// A resource that tenants share, and the requests that wait for it.
///
/// Requests that have started go first, the oldest first, and are never refused. New requests take
/// turns by tenant, starting with the one that holds the least. When one is refused, the queue is
/// *standing* until it is empty: it stays short, and serves each tenant's newest request.
pub struct FairQueue {
    pub(super) resource_name: &'static str,
    state: Mutex<State>,
}

struct State {
    capacity: u64,
    share: u64,
    free_amount: u64,
    tenants: BTreeMap<u64, Tenant>,
    /// The tenants that have a waiter.
    ranking: BTreeSet<(Rank, u64)>,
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
struct Tenant {
    held_amount: u64,
    /// The sequence number of the latest grant, or of the first arrival.
    turn: u64,
    waiters: BTreeMap<WaiterKey, Waiter>,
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
    tenant: u64,
    amount: u64,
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
            tenants: BTreeMap::new(),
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
        state.capacity - state.free_amount
    }

    /// Returns the wait of a request behind all others, at the rate since the first one arrived.
    pub fn predict_drain_time(&self, now: Instant) -> Option<Duration> {
        let state = self.state.lock();
        let first = state.tenants[&state.ranking.first()?.1].waiters.values().next()?;
        let grant_count = state.total_grant_count - first.earlier_grant_count;
        (grant_count >= SAMPLE_GRANT_COUNT_MIN).then(|| {
            let interval = (now - first.queued_at).div_f64((grant_count - 1) as f64);
            interval * (state.waiter_count as u32 + 1)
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
        let tenant = state.tenants.get(&tenant);
        let tenant = tenant.filter(|tenant| tenant.waiters.len() * 4 >= state.waiter_count);
        let waiter = tenant.and_then(|tenant| tenant.waiters.values().next());
        waiter.map_or(Duration::ZERO, |waiter| now - waiter.queued_at)
    }

    /// Requests `amount`, or a whole share if that is less.
    pub(super) fn enqueue_request(
        self: &Arc<Self>,
        runtime: &Runtime,
        tenant: u64,
        amount: u64,
        phase: RequestPhase,
    ) -> Permit {
        let mut state = self.state.lock();
        let amount = amount.min(state.share);
        let held_amount = state.tenants.get(&tenant).map_or(0, |tenant| tenant.held_amount);
        if state.ranking.is_empty() && state.has_room(held_amount, amount) {
            state.update_tenant(tenant, |tenant| tenant.held_amount += amount);
            return Permit { queue: self.clone(), tenant, amount, waiter: None };
        }
        if state.ranking.is_empty() {
            (state.grant_count, state.measured_from) = (0, runtime.now());
        }
        state.sequence += 1;
        let (key, (sender, receiver)) = ((phase, state.sequence), oneshot::channel());
        let earlier_grant_count = state.total_grant_count;
        let waiter =
            Waiter { amount, queued_at: runtime.now(), earlier_grant_count, _sender: sender };
        state.update_tenant(tenant, |tenant| {
            if tenant.waiters.is_empty() {
                tenant.turn = key.1;
            }
            tenant.waiters.insert(key, waiter);
        });
        state.grant_requests();
        Permit { queue: self.clone(), tenant, amount, waiter: Some((key, receiver)) }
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

    /// Applies `update` to tenant `id`, and keeps the totals and the ranking consistent with it.
    fn update_tenant(&mut self, id: u64, update: impl FnOnce(&mut Tenant)) {
        let tenant = self.tenants.entry(id).or_default();
        if let Some(rank) = tenant.get_rank() {
            self.ranking.remove(&(rank, id));
        }
        self.free_amount += tenant.held_amount;
        self.waiter_count -= tenant.waiters.len();
        update(tenant);
        self.waiter_count += tenant.waiters.len();
        self.free_amount -= tenant.held_amount;
        if let Some(rank) = tenant.get_rank() {
            self.ranking.insert((rank, id));
        } else if tenant.held_amount == 0 {
            self.tenants.remove(&id);
        }
        if self.ranking.is_empty() {
            (self.standing_since, self.has_refused) = (None, false);
        }
    }

    /// Returns the time in which the waiters of tenant `id` will be served at the recent rate.
    fn predict_delay(&mut self, id: u64, now: Instant) -> Duration {
        if now - self.measured_from > QUEUE_TIMEOUT {
            self.measured_from = self.measured_from + (now - self.measured_from) / 2;
            self.grant_count /= 2;
        }
        let own_count = self.tenants.get(&id).map_or(0, |tenant| tenant.waiters.len());
        let turn_count = (own_count * self.ranking.len()).min(self.waiter_count).saturating_sub(1);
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

    fn find_next_waiter(&self) -> Option<(u64, WaiterKey)> {
        for &(rank, id) in &self.ranking {
            let Tenant { held_amount, waiters, .. } = &self.tenants[&id];
            let (&key, waiter) = match rank {
                Rank::New { .. } if self.standing_since.is_some() => waiters.last_key_value()?,
                _ => waiters.first_key_value()?,
            };
            if self.has_room(*held_amount, waiter.amount) {
                return Some((id, key));
            }
            // Only a tenant that holds much is passed, or small requests would starve a large one.
            if *held_amount <= self.share / 4 {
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
        drop(Self { queue: self.queue.clone(), tenant: self.tenant, amount: excess, waiter: None });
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
    /// `burst_timeout`, unless another request has been refused within that time.
    pub(super) async fn wait_with_timeout(
        &mut self,
        runtime: &Runtime,
        timeout: Duration,
        burst_timeout: Duration,
    ) -> bool {
        let queued_at = runtime.now();
        let (is_standing, mut is_refused) = {
            let mut state = self.queue.state.lock();
            state.standing_since.take_if(|since| queued_at > *since + STANDING_DURATION_MAX);
            let delay = state.predict_delay(self.tenant, queued_at);
            match state.standing_since {
                // Most of a longer queue would time out, since the newest request goes first.
                Some(_) => (true, delay > STANDING_QUEUE_TIMEOUT / 4),
                None => (
                    false,
                    state.waiter_count > LONG_QUEUE_LENGTH
                        && delay > timeout
                        && burst_timeout.is_zero(),
                ),
            }
        };
        let timeout = if is_standing { STANDING_QUEUE_TIMEOUT } else { timeout };
        while !is_refused {
            if runtime.run_until(runtime.now() + timeout, self.wait_for_grant()).await.is_ok() {
                return true;
            }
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
        state.update_tenant(self.tenant, |tenant| {
            if self.waiter.as_ref().and_then(|(key, _)| tenant.waiters.remove(key)).is_none() {
                tenant.held_amount -= self.amount;
            }
        });
        state.grant_requests();
    }
}
