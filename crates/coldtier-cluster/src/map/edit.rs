//! Derives the next version of the map from a batch of changes.

use serde::{Deserialize, Serialize};

use super::edit_log::Edit;
use super::{Incarnation, Member, RoutingMap, Slot, Takeover, Tombstone, is_join_expired};

/// One change of the map. Applying a change twice has the effect of applying it once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Change {
    /// Adds a member, unless it is retired or cannot read the map's format version. It inherits the
    /// slots of an earlier incarnation with the same name.
    Join(Member),
    /// Moves all slots away from a member.
    Drain(Incarnation),
    /// Removes a member.
    Remove(Incarnation),
    /// Records a takeover request by the given node.
    RequestTakeover(Incarnation),
    /// Removes the takeover request.
    ClearTakeover,
    /// Records the newest format version that a member reads.
    SetFormatVersion(Incarnation, u8),
}

impl RoutingMap {
    /// Returns the version that follows from `changes`, or `None` if nothing changes. Slots of
    /// removed and draining members always move; other slots move only if `is_movable` accepts
    /// their index and state.
    pub(crate) fn apply_changes(
        &self,
        editor: Incarnation,
        changes: &[Change],
        is_movable: impl Fn(usize, &Slot) -> bool,
    ) -> Option<Self> {
        let mut edit = Edit { editor, changes: Vec::new(), moves: Vec::new() };
        for change in changes.iter().filter(|change| self.permits_change(change)) {
            edit.changes.push(change.clone());
            // An encoded member has no version.
            if let Change::Join(Member { incarnation, format_version: Some(version), .. }) = *change
            {
                edit.changes.push(Change::SetFormatVersion(incarnation, version));
            }
        }
        let mut next = self.clone();
        next.edit_members(&edit);
        edit.moves = next.compute_moves(is_movable);
        next.complete_edit(&edit)?;
        let is_unchanged = next.members == self.members
            && next.takeover == self.takeover
            && next.slots == self.slots;
        (!is_unchanged).then_some(next)
    }

    /// A joiner evaluates the same predicate on the same version, so it learns of each refusal.
    fn permits_change(&self, change: &Change) -> bool {
        let Change::Join(member) = change else { return true };
        !self.is_retired(member) && member.get_known_format_version() >= self.format_version
    }

    /// Applies all of `edit` but its moves.
    pub(super) fn edit_members(&mut self, edit: &Edit) {
        self.epoch += 1;
        self.editor = Some(edit.editor);
        edit.changes.iter().for_each(|change| self.apply_change(change));
        self.tombstones.retain(|removed| !is_join_expired(removed.created_epoch, self.epoch));
        let common_version = self.members.iter().map(Member::get_known_format_version).min();
        self.format_version = self.format_version.max(common_version.unwrap_or_default());
    }

    /// Applies the moves of `edit`, and logs it. Returns `None` if an index is out of range.
    pub(super) fn complete_edit(&mut self, edit: &Edit) -> Option<()> {
        for &(slot_index, member_index) in &edit.moves {
            let owner = self.members.get(member_index)?.incarnation;
            self.slots.get_mut(slot_index)?.assign(owner, self.epoch);
        }
        if self.has_edit_log() {
            self.edit_log.add_edit(edit);
        }
        Some(())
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
            &Change::SetFormatVersion(incarnation, version) => {
                if let Some(index) = self.find_member_index(incarnation) {
                    self.members[index].format_version = Some(version);
                }
            }
        }
    }

    fn add_member(&mut self, member: &Member) {
        if self.has_member(member.incarnation) || self.has_tombstone(member) {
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
        // An assignment that the same edit overwrites was never a term.
        if self.epoch != epoch {
            self.previous_epoch = self.epoch;
        }
        self.owner = Some(owner);
        self.epoch = epoch;
    }
}
