//! The holdings and waiters of a queue, and the order of its grants.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::sync::oneshot;

use crate::instant::Instant;
use crate::runtime::Runtime;

/// The time for which a request may wait in all queues together. A refusal is due within 1 s, and
/// the rest covers the network and the request threads.
pub(crate) const QUEUE_TIMEOUT: Duration = Duration::from_millis(750);

/// The timeout in a standing queue, which only has to keep its resource busy. A holder releases it
/// at least once in a storage round trip.
pub(crate) const STANDING_QUEUE_TIMEOUT: Duration = Duration::from_millis(100);

/// The reserve is the capacity divided by this.
pub(crate) const RESERVE_DIVISOR: u64 = 8;

/// Whose shares a request uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Holder {
    /// Identifies the namespace.
    pub tenant: u64,
    /// Identifies the API key.
    pub api_key: u64,
}

/// A tenant's work that has no API key.
impl From<u64> for Holder {
    fn from(tenant: u64) -> Self {
        Self { tenant, api_key: 0 }
    }
}

#[derive(Default)]
pub(super) struct State {
    pub(super) capacity: u64,
    pub(super) share: u64,
    /// The most that the parent lets the queue hold now, including the reserve.
    pub(super) parent_limit: u64,
    /// Excludes `reserve_amount`.
    held_amount: u64,
    /// The part of the reserve that is held.
    reserve_amount: u64,
    pub(super) tenants: BTreeMap<Holder, Tenant>,
    pub(super) api_keys: BTreeMap<u64, KeyState>,
    /// The held amount, turn and id of the API keys that have a waiter.
    ranking: BTreeSet<(u64, u64, u64)>,
    /// Counts arrivals and grants.
    sequence: u64,
    pub(super) waiter_count: usize,
    pub(super) total_grant_count: u64,
    /// The grants since `measured_from`, during which there has always been a waiter.
    grant_count: u32,
    measured_from: Instant,
    pub(super) standing_since: Option<Instant>,
    pub(super) refused_at: Option<Instant>,
    /// Whether a request was refused since the queue was last empty.
    pub(super) has_refused: bool,
}

#[derive(Default)]
pub(super) struct KeyState {
    held_amount: u64,
    reserve_amount: u64,
    /// The sequence number of the latest grant, or of the first arrival.
    turn: u64,
    pub(super) waiter_count: usize,
    /// The tenants that have a waiter.
    pub(super) ranking: BTreeSet<(Rank, Holder)>,
}

#[derive(Default)]
pub(super) struct Tenant {
    held_amount: u64,
    /// The sequence number of the latest grant, or of the first arrival.
    turn: u64,
    pub(super) waiters: BTreeMap<WaiterKey, Waiter>,
    /// The largest amount that a started request has asked for since the tenant was last idle.
    pub(super) started_amount_max: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Rank {
    Started { ticket_number: u64 },
    New { held_amount: u64, turn: u64 },
}

/// Whether the node has invested in a request.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum RequestPhase {
    Started { ticket_number: u64 },
    New,
}

/// A phase and the sequence number of the arrival.
pub(super) type WaiterKey = (RequestPhase, u64);

pub(super) struct Waiter {
    amount: u64,
    pub(super) queued_at: Instant,
    /// The queue's `total_grant_count` at `queued_at`.
    pub(super) earlier_grant_count: u64,
    /// Dropping it signals the grant.
    _sender: oneshot::Sender<()>,
}

/// The source of the amount of a permit.
pub(super) enum Grant {
    Capacity,
    Reserve,
    /// The amount comes from the capacity once the sender is dropped.
    Pending(WaiterKey, oneshot::Receiver<()>),
}

/// What a queue takes of its parent.
#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    pub(crate) held_amount: u64,
    /// Whether a request waits while the parent lowers the capacity.
    pub(crate) is_waiting_for_parent: bool,
}

impl State {
    pub(super) fn new(share: u64, capacity: u64) -> Self {
        Self { capacity, share, parent_limit: u64::MAX, ..Self::default() }
    }

    pub(super) fn get_usage(&self) -> Usage {
        Usage {
            held_amount: self.held_amount + self.reserve_amount,
            is_waiting_for_parent: self.waiter_count > 0
                && self.get_current_capacity() < self.capacity,
        }
    }

    /// Returns the part of `amount` that is requested, and its source.
    pub(super) fn enqueue_request(
        &mut self,
        runtime: &Runtime,
        holder: Holder,
        amount: u64,
        phase: RequestPhase,
    ) -> (u64, Grant) {
        let amount = amount.min(self.share);
        if phase != RequestPhase::New
            && let Some(tenant) = self.tenants.get_mut(&holder)
        {
            tenant.started_amount_max = tenant.started_amount_max.max(amount);
        }
        if self.ranking.is_empty() && self.has_room(self.sum_held_amounts(holder), amount) {
            self.update_tenant(holder, |tenant| tenant.held_amount += amount);
            return (amount, Grant::Capacity);
        }
        if self.fits_reserve(holder.api_key, amount) {
            self.update_key(holder.api_key, |key| key.reserve_amount += amount);
            return (amount, Grant::Reserve);
        }
        if self.ranking.is_empty() {
            (self.grant_count, self.measured_from) = (0, runtime.now());
        }
        self.sequence += 1;
        let (key, (sender, receiver)) = ((phase, self.sequence), oneshot::channel());
        let earlier_grant_count = self.total_grant_count;
        let waiter =
            Waiter { amount, queued_at: runtime.now(), earlier_grant_count, _sender: sender };
        self.update_tenant(holder, |tenant| {
            if tenant.waiters.is_empty() {
                tenant.turn = key.1;
            }
            tenant.waiters.insert(key, waiter);
        });
        self.grant_requests();
        (amount, Grant::Pending(key, receiver))
    }

    /// Releases `amount`, or withdraws the request for it.
    pub(super) fn release_amount(&mut self, holder: Holder, amount: u64, grant: &Grant) {
        match grant {
            Grant::Reserve => self.update_key(holder.api_key, |key| key.reserve_amount -= amount),
            Grant::Capacity => self.update_tenant(holder, |tenant| tenant.held_amount -= amount),
            Grant::Pending(key, _) => self.update_tenant(holder, |tenant| {
                if tenant.waiters.remove(key).is_none() {
                    tenant.held_amount -= amount;
                }
            }),
        }
        self.grant_requests();
    }

    /// Returns the capacity that fits the limit of the parent together with its reserve.
    fn get_current_capacity(&self) -> u64 {
        self.capacity.min(self.parent_limit - self.parent_limit.div_ceil(RESERVE_DIVISOR + 1))
    }

    /// A tenant may hold `share / (capacity - share)` times the amount that stays free.
    fn has_room(&self, tenant_amount: u64, amount: u64) -> bool {
        let remainder = self.get_current_capacity().checked_sub(self.held_amount + amount);
        self.held_amount == 0
            || remainder.is_some_and(|remainder| {
                u128::from(tenant_amount) * u128::from(self.capacity - self.share)
                    <= u128::from(remainder) * u128::from(self.share)
            })
    }

    /// A key without waiters may hold as much of the reserve as stays free, and the size of the
    /// reserve in all. So a key that is alone never gets any.
    fn fits_reserve(&self, api_key: u64, amount: u64) -> bool {
        let (capacity, idle_key) =
            (self.get_current_capacity().div_ceil(RESERVE_DIVISOR), KeyState::default());
        let key = self.api_keys.get(&api_key).unwrap_or(&idle_key);
        key.waiter_count == 0
            && key.reserve_amount + amount + key.held_amount.max(self.reserve_amount) <= capacity
    }

    /// Returns the state of `tenant` under each API key.
    pub(super) fn iter_tenant(&self, tenant: u64) -> impl Iterator<Item = &Tenant> + Clone {
        let holders = Holder { tenant, api_key: 0 }..=Holder { tenant, api_key: u64::MAX };
        self.tenants.range(holders).map(|(_, tenant)| tenant)
    }

    pub(super) fn sum_held_amounts(&self, holder: Holder) -> u64 {
        self.iter_tenant(holder.tenant).map(|tenant| tenant.held_amount).sum()
    }

    pub(super) fn is_large_holding(&self, held_amount: u64) -> bool {
        u128::from(held_amount) * u128::from(self.capacity)
            > u128::from(self.share / 4) * u128::from(self.get_current_capacity())
    }

    /// Returns the grants in which one API key gets `own_count`.
    pub(super) fn count_turns(&self, own_count: usize) -> usize {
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
        self.held_amount = self.held_amount + held_amount - old_amount;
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
    pub(super) fn predict_delay(&mut self, id: Holder, now: Instant) -> Duration {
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

    pub(super) fn grant_requests(&mut self) {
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
