//! The tenures of one node: activation, expiry and release. Callers supply the time.

use std::collections::BTreeMap;

use coldtier_runtime::Instant;
use serde::{Deserialize, Serialize};

use crate::map::{Incarnation, RoutingMap};
use crate::timing::ACTIVATION_DELAY;

/// Proof that, at the time of the call, no other node could acknowledge a write to a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lease {
    /// The epoch at which the tenure began.
    pub tenure_epoch: u64,
    /// A head is current only if it was read or written by a request sent after this instant.
    pub activated_at: Instant,
}

/// One owner's period on one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Tenure {
    pub(crate) slot_index: usize,
    pub(crate) epoch: u64,
}

struct CurrentTenure {
    activates_at: Instant,
    permit_count: usize,
}

/// An active tenure that the map no longer shows. It only finishes its commits.
struct OutgoingTenure {
    lease_expires_at: Instant,
    permit_count: usize,
}

/// The tenures that this node holds.
#[derive(Default)]
pub(crate) struct LeaseTable {
    current: BTreeMap<Tenure, CurrentTenure>,
    outgoing: BTreeMap<Tenure, OutgoingTenure>,
    /// The end of the lease on all current tenures.
    expires_at: Instant,
    /// The latest activation of a current tenure.
    fully_active_at: Instant,
}

impl LeaseTable {
    /// Adopts the tenures of `owner` in a newer `map`. Call it before [`Self::renew`], so that the
    /// read which showed `map` does not extend the lease of a tenure that has ended.
    pub(crate) fn apply_map(&mut self, map: &RoutingMap, owner: Incarnation, received_at: Instant) {
        let mut previous = std::mem::take(&mut self.current);
        self.current = (map.slots.iter().enumerate())
            .filter(|(_, slot)| slot.owner == Some(owner))
            .map(|(slot_index, slot)| {
                let tenure = Tenure { slot_index, epoch: slot.epoch };
                let is_first = slot.previous_epoch == 0;
                let activates_at =
                    if is_first { received_at } else { received_at + ACTIVATION_DELAY };
                let state = previous.remove(&tenure);
                (tenure, state.unwrap_or(CurrentTenure { activates_at, permit_count: 0 }))
            })
            .collect();
        for (tenure, CurrentTenure { activates_at, permit_count }) in previous {
            if activates_at <= received_at {
                let state = OutgoingTenure { lease_expires_at: self.expires_at, permit_count };
                self.outgoing.insert(tenure, state);
            }
        }
        self.update_fully_active_at();
    }

    /// Extends the lease on all current tenures to `expires_at`.
    pub(crate) fn renew(&mut self, expires_at: Instant) {
        self.expires_at = self.expires_at.max(expires_at);
    }

    /// Activates each current tenure whose recorded previous tenure is among `released`.
    pub(crate) fn apply_release(&mut self, map: &RoutingMap, released: &[Tenure], now: Instant) {
        for &Tenure { slot_index, epoch } in released {
            if let Some(slot) = map.slots.get(slot_index)
                && slot.previous_epoch == epoch
                && let Some(state) = self.current.get_mut(&Tenure { slot_index, epoch: slot.epoch })
            {
                state.activates_at = state.activates_at.min(now);
            }
        }
        self.update_fully_active_at();
    }

    fn update_fully_active_at(&mut self) {
        let activations = self.current.values().map(|state| state.activates_at);
        self.fully_active_at = activations.max().unwrap_or_default();
    }

    /// Returns whether the map was confirmed within the last lease duration.
    pub(crate) fn is_valid(&self, now: Instant) -> bool {
        now < self.expires_at
    }

    pub(crate) fn is_fully_active(&self, now: Instant) -> bool {
        self.fully_active_at <= now
    }

    /// Returns whether this node holds no tenure, current or outgoing.
    pub(crate) fn is_empty(&self) -> bool {
        self.current.is_empty() && self.outgoing.is_empty()
    }

    /// Returns when `tenure` activates, or `None` if it is not a current tenure of this node.
    pub(crate) fn get_activation(&self, tenure: Tenure) -> Option<Instant> {
        self.current.get(&tenure).map(|state| state.activates_at)
    }

    pub(crate) fn get_lease(&self, tenure: Tenure, now: Instant) -> Option<Lease> {
        let activated_at = self.get_activation(tenure)?;
        (activated_at <= now && self.is_valid(now))
            .then_some(Lease { tenure_epoch: tenure.epoch, activated_at })
    }

    /// Blocks the release of `tenure` until [`Self::return_permit`], if its lease is held.
    pub(crate) fn acquire_permit(&mut self, tenure: Tenure, now: Instant) -> Option<Lease> {
        let lease = self.get_lease(tenure, now)?;
        self.current.get_mut(&tenure)?.permit_count += 1;
        Some(lease)
    }

    /// Returns whether `tenure` has become releasable.
    pub(crate) fn return_permit(&mut self, tenure: Tenure) -> bool {
        if let Some(state) = self.current.get_mut(&tenure) {
            state.permit_count -= 1;
        }
        self.outgoing.get_mut(&tenure).is_some_and(|state| {
            state.permit_count -= 1;
            state.permit_count == 0
        })
    }

    /// Returns whether the holder of a permit may acknowledge, or `None` if a renewal could still
    /// allow it.
    pub(crate) fn may_acknowledge(&self, tenure: Tenure, now: Instant) -> Option<bool> {
        match self.outgoing.get(&tenure) {
            Some(state) => Some(now < state.lease_expires_at),
            None => self.get_lease(tenure, now).map(|_| true),
        }
    }

    /// Removes and returns the outgoing tenures whose commits have finished.
    pub(crate) fn take_releasable(&mut self) -> Vec<Tenure> {
        let releasable = self.outgoing.extract_if(.., |_, state| state.permit_count == 0);
        releasable.map(|(tenure, _)| tenure).collect()
    }
}
