//! The leases on this node's slots, and the permits to commit under them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::{Instant, Runtime};
use coldtier_storage::keys::SLOT_COUNT;

use super::Cluster;
use super::components::Components;
use crate::lease::OwnershipTerm;
use crate::map::{Incarnation, Member, Slot};
use crate::timing::SUCCESSION_DURATION;
use crate::view::{View, ViewState, WriteRefusal};

/// The failure of [`Cluster::acquire_permit`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PermitError {
    /// The map assigns the slot to another node.
    #[error("this node does not own the slot")]
    NotOwner,
    /// The term was not active and leased at any time before the deadline.
    #[error("the lease on the slot was not acquired before the deadline")]
    DeadlineExceeded,
}

/// The term that directly precedes one of this node's.
#[derive(Clone, Debug)]
pub struct Predecessor {
    /// Its owner.
    pub member: Member,
    /// Its epoch.
    pub epoch: u64,
    /// When this node's term activates, or did.
    pub succeeded_at: Instant,
}

impl Cluster {
    /// Returns the time since the last successful read of the map was sent.
    pub fn get_lease_age(&self) -> Duration {
        self.components.health.get_status().lease_age
    }

    /// Returns when the slot's term was activated, if this node holds its lease now. No other
    /// node has acknowledged a write to the slot since then.
    pub fn get_activation_time(&self, key_slot: u16) -> Option<Instant> {
        let state = self.components.view.read_state();
        let term = state.get_term(key_slot);
        let is_leased = state.leases.is_leased(term, self.components.runtime.now());
        state.leases.get_activation(term).filter(|_| is_leased)
    }

    /// Returns the key slots that have a [`Self::get_activation_time`], in ascending order.
    pub fn list_leased_slots(&self) -> Vec<u16> {
        let state = self.components.view.read_state();
        let indexes = state.leases.list_leased_slots(self.components.runtime.now());
        let key_slots =
            indexes.flat_map(|index| (index..SLOT_COUNT).step_by(state.map.slots.len()));
        let mut key_slots = Vec::from_iter(key_slots.map(|slot| slot as u16));
        key_slots.sort_unstable();
        key_slots
    }

    /// Like [`Self::get_activation_time`], but returns when the previous owner stopped accepting
    /// writes, if its release has stated that. It may have held the term much longer.
    pub fn get_succession_time(&self, key_slot: u16) -> Option<Instant> {
        let state = self.components.view.read_state();
        let term = state.get_term(key_slot);
        let is_leased = state.leases.is_leased(term, self.components.runtime.now());
        state.leases.get_succession(term).filter(|_| is_leased)
    }

    /// Returns the period from the activation of this node's term on the slot to its last
    /// confirmation. No other node acknowledged a write to the slot in it, even if the lease has
    /// expired since.
    pub fn get_confirmed_period(&self, key_slot: u16) -> Option<Range<Instant>> {
        let state = self.components.view.read_state();
        Some(
            state.leases.get_activation(state.get_term(key_slot))?
                ..state.get_slot_confirmation(key_slot),
        )
    }

    /// Returns the slot's previous term if it is being handed to this node, or just has been.
    /// Then every write to the slot so far was acknowledged by this node, or under that term or an
    /// earlier one.
    pub fn find_predecessor(&self, key_slot: u16) -> Option<Predecessor> {
        let (state, now) = (self.components.view.read_state(), self.components.runtime.now());
        let succeeded_at = state.leases.get_activation(state.get_term(key_slot))?;
        // The lease proves that no later term is active.
        if now - succeeded_at >= SUCCESSION_DURATION || !state.leases.is_valid(now) {
            return None;
        }
        let Slot { owner, epoch, .. } = state.previous_map.as_ref()?.get_slot(key_slot);
        if epoch != state.map.get_slot(key_slot).previous_epoch {
            return None;
        }
        Some(Predecessor { member: state.map.find_member(owner?)?.clone(), epoch, succeeded_at })
    }

    /// Returns the member from which this node has last got the slot.
    pub fn find_former_owner(&self, key_slot: u16) -> Option<Member> {
        let state = self.components.view.read_state();
        let owner = state.former_owners.get(&state.map.get_slot_index(key_slot))?;
        state.map.find_member(*owner).cloned()
    }

    /// Returns when this node activated the slot's term `epoch`, even if that has ended.
    pub fn get_past_activation(&self, key_slot: u16, epoch: u64) -> Option<Instant> {
        let state = self.components.view.read_state();
        let term = OwnershipTerm { epoch, ..state.get_term(key_slot) };
        state.leases.get_past_activation(term, self.components.runtime.now())
    }

    /// Completes when this node holds the lease of one of `key_slots`. It notices an activation
    /// that follows a release at once, and any other at the next read of the map.
    pub async fn wait_for_any_lease(&self, key_slots: &[u16]) {
        let is_any_leased = |state: &ViewState, now| {
            key_slots.iter().any(|&slot| state.leases.is_leased(state.get_term(slot), now))
        };
        self.components.view.wait_until(is_any_leased).await;
    }

    /// Waits for the activation and the lease of this node's term on the slot.
    pub async fn acquire_permit(
        &self,
        key_slot: u16,
        deadline: Instant,
    ) -> Result<CommitPermit, PermitError> {
        let Components { runtime, view, .. } = &*self.components;
        loop {
            let changed = view.wait_for_change();
            let wake_at = {
                let mut state = view.write_state();
                let (term, now) = (state.get_term(key_slot), runtime.now());
                if state.leases.acquire_permit(term, now) {
                    return Ok(CommitPermit { runtime: runtime.clone(), view: view.clone(), term });
                }
                let activates_at =
                    state.leases.get_activation(term).ok_or(PermitError::NotOwner)?;
                if now >= deadline {
                    return Err(PermitError::DeadlineExceeded);
                }
                if now < activates_at { activates_at.min(deadline) } else { deadline }
            };
            let _ = runtime.run_until(wake_at, changed).await;
        }
    }

    /// Decides whether this node accepts a write that arrives now. The write must be refused later
    /// if the node's incarnation is no longer the returned one.
    pub fn admit_write(&self) -> Result<Incarnation, WriteRefusal> {
        self.components.view.read_state().admit_write(self.components.runtime.now())
    }

    /// Fails if no lease in the bucket of `key_slot` has been renewed for a lease duration.
    pub fn check_slot_storage(&self, key_slot: u16) -> Result<(), WriteRefusal> {
        let (state, now) = (self.components.view.read_state(), self.components.runtime.now());
        state.check_storage(state.get_slot_confirmation(key_slot), now).map(drop)
    }

    /// Keeps the slot on this node for 2 s, unless one with a higher `load` is pinned or the node
    /// drains.
    pub fn pin_slot(&self, key_slot: u16, load: f64) {
        let (mut state, now) = (self.components.view.write_state(), self.components.runtime.now());
        let slot_index = state.map.get_slot_index(key_slot);
        state.slot_pin.pin_slot(slot_index, load, now);
    }

    /// Returns the index of the slot that [`Self::pin_slot`] keeps on this node.
    pub fn get_pinned_slot_index(&self) -> Option<usize> {
        self.components.health.get_status().pinned_slot_index
    }
}

/// The right to commit under one active term. The term is not released while a permit exists,
/// so hold it until the commit has been acknowledged or has failed.
pub struct CommitPermit {
    runtime: Runtime,
    view: Arc<View>,
    term: OwnershipTerm,
}

impl CommitPermit {
    /// Returns whether the lease on the permit's term is held at some time between now and
    /// `deadline`. Only then may a commit whose swap has returned be acknowledged.
    pub async fn confirm_lease(&self, deadline: Instant) -> bool {
        let decision =
            self.view.wait_for(|state, now| state.leases.may_acknowledge(self.term, now));
        self.runtime.run_until(deadline, decision).await == Ok(true)
    }
}

impl Drop for CommitPermit {
    fn drop(&mut self) {
        if self.view.write_state().leases.return_permit(self.term) {
            self.view.notify_change();
        }
    }
}
