//! Predicts which slots a change moves, so that their next owners can fill their caches first.
//!
//! Placement is deterministic, so a prediction holds unless another change precedes it.

use std::collections::{BTreeMap, BTreeSet};

use super::{Change, Incarnation, Member, RoutingMap, Slot};

/// The slots that move between this node and one other.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlotTransfer {
    /// The slots' current owner in a join, and their next owner in a drain.
    pub peer: Member,
    /// Results of [`RoutingMap::get_slot_index`].
    pub slot_indexes: BTreeSet<usize>,
}

impl RoutingMap {
    /// Returns the slots that `joiner` would take from members that stay. While many members wait
    /// for slots, a prediction would be expensive and would not hold, so there is none.
    pub(crate) fn predict_join(&self, joiner: &Member) -> Vec<SlotTransfer> {
        if self.has_many_pending_members() {
            return Vec::new();
        }
        let changes = [Change::Join(joiner.clone())];
        let next = self.apply_changes(joiner.incarnation, &changes, |_, _| true);
        next.map_or_else(Vec::new, |next| next.group_slots(joiner.incarnation, self, &next))
    }

    /// Returns the slots that the slow `member` would take if it recovered.
    pub(crate) fn predict_promotion(&self, member: Incarnation) -> Vec<SlotTransfer> {
        let next = self.apply_changes(member, &[Change::SetSlow(member, false)], |_, _| true);
        next.map_or_else(Vec::new, |next| next.group_slots(member, self, &next))
    }

    /// Returns the slots of `drainer` by their next owner.
    pub(crate) fn predict_drain(&self, drainer: Incarnation) -> Vec<SlotTransfer> {
        let next = self.apply_changes(drainer, &[Change::Drain(drainer)], |_, _| false);
        next.map_or_else(Vec::new, |next| self.group_slots(drainer, &next, &next))
    }

    /// Returns the slots that `owner` has in this map but not in `next`, by their new owner.
    pub fn list_lost_slots(&self, owner: Incarnation, next: &Self) -> Vec<SlotTransfer> {
        self.group_slots(owner, next, next)
    }

    /// Returns both states of each slot that differs in `next`.
    pub(crate) fn list_changed_slots<'a>(
        &'a self,
        next: &'a Self,
    ) -> impl Iterator<Item = (&'a Slot, &'a Slot)> {
        self.slots.iter().zip(&next.slots).filter(|(slot, next_slot)| slot != next_slot)
    }

    /// Groups the slots of `owner` by their owner in `other`, if that is in `membership`.
    fn group_slots(
        &self,
        owner: Incarnation,
        other: &Self,
        membership: &Self,
    ) -> Vec<SlotTransfer> {
        let mut indexes_by_peer = BTreeMap::<_, BTreeSet<_>>::new();
        for (index, (slot, other_slot)) in self.slots.iter().zip(&other.slots).enumerate() {
            if slot.owner == Some(owner) && other_slot.owner != slot.owner {
                indexes_by_peer.entry(other_slot.owner).or_default().insert(index);
            }
        }
        let create_transfer = |(peer, slot_indexes): (Option<_>, _)| {
            Some(SlotTransfer { peer: membership.find_member(peer?)?.clone(), slot_indexes })
        };
        indexes_by_peer.into_iter().filter_map(create_transfer).collect()
    }
}

/// The next owners of failed members' slots, in one version of the map. A prediction visits every
/// slot, which is too slow for each read.
#[derive(Default)]
pub(crate) struct SuccessorCache {
    epoch: u64,
    transfers: BTreeMap<Incarnation, Vec<SlotTransfer>>,
}

impl SuccessorCache {
    pub(crate) fn predict_successor(
        &mut self,
        map: &RoutingMap,
        key_slot: u16,
    ) -> Option<Incarnation> {
        if self.epoch != map.epoch {
            *self = Self { epoch: map.epoch, ..Self::default() };
        }
        let (owner, slot_index) = (map.get_slot(key_slot).owner?, map.get_slot_index(key_slot));
        let transfers = self.transfers.entry(owner).or_insert_with(|| map.predict_drain(owner));
        let transfer =
            transfers.iter().find(|transfer| transfer.slot_indexes.contains(&slot_index));
        Some(transfer?.peer.incarnation)
    }
}
