//! The tenures of one node: activation, expiry and release. Callers supply the time.

use std::collections::BTreeMap;

use coldtier_runtime::Instant;
use serde::{Deserialize, Serialize};

use crate::map::{Incarnation, RoutingMap};
use crate::timing::ACTIVATION_DELAY;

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
    /// By slot index: the epoch and the activation of the last active tenure that has ended.
    ended: BTreeMap<usize, (u64, Instant)>,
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
                self.ended.insert(tenure.slot_index, (tenure.epoch, activates_at));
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

    /// Returns when this node activated `tenure`, whether or not it has ended since.
    pub(crate) fn get_past_activation(&self, tenure: Tenure, now: Instant) -> Option<Instant> {
        match self.ended.get(&tenure.slot_index) {
            Some(&(epoch, activated_at)) if epoch == tenure.epoch => Some(activated_at),
            _ => self.get_activation(tenure).filter(|&instant| instant <= now),
        }
    }

    /// Returns whether `tenure` is current, active and leased.
    pub(crate) fn is_leased(&self, tenure: Tenure, now: Instant) -> bool {
        self.is_valid(now) && self.get_activation(tenure).is_some_and(|instant| instant <= now)
    }

    /// If `tenure` is leased, blocks its release until [`Self::return_permit`] and returns true.
    pub(crate) fn acquire_permit(&mut self, tenure: Tenure, now: Instant) -> bool {
        let is_leased = self.is_leased(tenure, now);
        self.current.entry(tenure).and_modify(|state| state.permit_count += usize::from(is_leased));
        is_leased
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
            None => self.is_leased(tenure, now).then_some(true),
        }
    }

    /// Removes and returns the outgoing tenures whose commits have finished.
    pub(crate) fn take_releasable(&mut self) -> Vec<Tenure> {
        let releasable = self.outgoing.extract_if(.., |_, state| state.permit_count == 0);
        releasable.map(|(tenure, _)| tenure).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::map::Change;
    use crate::map::tests::{apply_changes, create_map, create_member};

    fn create_instant(milliseconds: u64) -> Instant {
        Instant::from_origin(Duration::from_millis(milliseconds))
    }

    /// Returns a map in which the process `start_count` of member 0 holds the only slot.
    fn create_restarted_map(start_count: usize) -> (RoutingMap, Tenure) {
        let map = (1..=start_count).fold(create_map(1, 1), |map, start_count| {
            apply_changes(&map, &[Change::Join(create_member(0, start_count))])
        });
        let tenure = Tenure { slot_index: 0, epoch: map.epoch };
        (map, tenure)
    }

    /// Returns the table of process `start_count`, which saw its tenure at time 0.
    fn create_table(start_count: usize, expires_at_ms: u64) -> (LeaseTable, RoutingMap, Tenure) {
        let (map, tenure) = create_restarted_map(start_count);
        let mut table = LeaseTable::default();
        table.apply_map(&map, create_member(0, start_count).incarnation, create_instant(0));
        table.renew(create_instant(expires_at_ms));
        (table, map, tenure)
    }

    #[test]
    fn first_tenure_is_leased_at_once_until_expiry() {
        let (table, _, tenure) = create_table(0, 2000);
        assert!(table.is_leased(tenure, create_instant(0)));
        assert!(table.is_leased(tenure, create_instant(1999)));
        assert!(!table.is_leased(tenure, create_instant(2000)));
    }

    #[test]
    fn later_tenure_waits_for_the_activation_delay() {
        let (mut table, _, tenure) = create_table(1, 9000);
        assert!(!table.acquire_permit(tenure, create_instant(2499)));
        assert!(table.acquire_permit(tenure, create_instant(2500)));
    }

    #[test]
    fn only_the_release_of_the_previous_tenure_activates() {
        let (mut table, map, tenure) = create_table(2, 9000);
        table.apply_release(&map, &[create_restarted_map(0).1], create_instant(10));
        assert!(!table.is_leased(tenure, create_instant(10)));
        table.apply_release(&map, &[create_restarted_map(1).1], create_instant(20));
        assert_eq!(table.get_activation(tenure), Some(create_instant(20)));
    }

    #[test]
    fn inactive_tenure_is_never_released() {
        let (mut table, ..) = create_table(1, 9000);
        let owner = create_member(0, 1).incarnation;
        table.apply_map(&create_restarted_map(2).0, owner, create_instant(2499));
        assert!(table.is_empty());
    }

    #[test]
    fn outgoing_tenure_finishes_its_commits_within_its_last_lease() {
        let (mut table, _, tenure) = create_table(0, 2000);
        assert!(table.acquire_permit(tenure, create_instant(100)));
        let owner = create_member(0, 0).incarnation;
        table.apply_map(&create_restarted_map(1).0, owner, create_instant(500));
        table.renew(create_instant(2400));

        assert!(!table.acquire_permit(tenure, create_instant(500)));
        assert_eq!(table.may_acknowledge(tenure, create_instant(1999)), Some(true));
        assert_eq!(table.may_acknowledge(tenure, create_instant(2000)), Some(false));
        assert_eq!(table.take_releasable(), []);
        assert!(table.return_permit(tenure));
        assert_eq!(table.take_releasable(), [tenure]);
    }

    #[test]
    fn acknowledgement_waits_for_the_renewal_of_a_current_tenure() {
        let (mut table, _, tenure) = create_table(0, 2000);
        assert_eq!(table.may_acknowledge(tenure, create_instant(3000)), None);
        table.renew(create_instant(4900));
        assert_eq!(table.may_acknowledge(tenure, create_instant(3000)), Some(true));
    }
}
