//! Derives the next version of the map from a batch of changes.

use serde::{Deserialize, Serialize};

use super::placement::compute_moves;
use super::{Incarnation, Member, RoutingMap, Slot, Takeover, Tombstone, is_join_expired};

/// One change of the map. Applying a change twice has the effect of applying it once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Change {
    /// Adds a member, unless it is retired. It inherits the slots of an earlier incarnation with the
    /// same name.
    Join(Member),
    /// Moves all slots away from a member.
    Drain(Incarnation),
    /// Removes a member.
    Remove(Incarnation),
    /// Records a takeover request by the given node.
    RequestTakeover(Incarnation),
    /// Removes the takeover request.
    ClearTakeover,
}

impl RoutingMap {
    /// Returns the version that follows from `changes`, or `None` if nothing changes. Slots of
    /// removed and draining members always move; other slots move only if `is_movable`.
    pub(crate) fn apply_changes(
        &self,
        editor: Incarnation,
        changes: &[Change],
        is_movable: impl Fn(&Slot) -> bool,
    ) -> Option<Self> {
        let mut next = self.clone();
        next.epoch += 1;
        for change in changes {
            next.apply_change(change);
        }
        next.tombstones.retain(|removed| !is_join_expired(removed.created_epoch, next.epoch));
        for (slot_index, owner) in compute_moves(&next, is_movable) {
            next.slots[slot_index].assign(owner, next.epoch);
        }
        next.editor = Some(editor);
        let is_unchanged = next.members == self.members
            && next.takeover == self.takeover
            && next.slots == self.slots;
        (!is_unchanged).then_some(next)
    }

    fn apply_change(&mut self, change: &Change) {
        match change {
            Change::Join(member) => self.add_member(member),
            Change::Drain(incarnation) => {
                if let Some(index) = self.find_member_index(*incarnation) {
                    self.members[index].is_draining = true;
                }
            }
            Change::Remove(incarnation) => self.remove_member(*incarnation, None),
            &Change::RequestTakeover(requester) => {
                self.takeover = Some(Takeover { requester, epoch: self.epoch });
            }
            Change::ClearTakeover => self.takeover = None,
        }
    }

    fn add_member(&mut self, member: &Member) {
        if self.has_member(member.incarnation) || self.is_retired(member) {
            return;
        }
        if let Some(predecessor) = self.find_member_by_name(&member.name) {
            self.remove_member(predecessor.incarnation, Some(member.incarnation));
        }
        let index = self.members.partition_point(|other| other.incarnation < member.incarnation);
        self.members.insert(index, member.clone());
    }

    fn remove_member(&mut self, incarnation: Incarnation, successor: Option<Incarnation>) {
        let Some(index) = self.find_member_index(incarnation) else { return };
        let Member { created_epoch, .. } = self.members.remove(index);
        self.tombstones.push(Tombstone { incarnation, created_epoch });
        for slot in self.slots.iter_mut().filter(|slot| slot.owner == Some(incarnation)) {
            match successor {
                Some(successor) => slot.assign(successor, self.epoch),
                None => slot.owner = None,
            }
        }
    }
}

impl Slot {
    fn assign(&mut self, owner: Incarnation, epoch: u64) {
        // An assignment that the same edit overwrites was never a tenure.
        if self.epoch != epoch {
            self.previous_epoch = self.epoch;
        }
        self.owner = Some(owner);
        self.epoch = epoch;
    }
}
