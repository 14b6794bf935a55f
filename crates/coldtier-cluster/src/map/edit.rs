//! Derives the next version of the map from a batch of changes.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::edit_log::Edit;
use super::ranking::list_capacities;
use super::{
    Incarnation, Member, MemberProfile, RoutingMap, Slot, Takeover, Tombstone, is_join_expired,
};

/// Several members may be slow while they have at most one part in this many of the capacity. A
/// single one may have half.
const SLOW_CAPACITY_DIVISOR: u64 = 3;

/// The move of one slot that two members have agreed on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlotMove {
    /// A result of [`RoutingMap::get_slot_index`].
    pub slot_index: usize,
    /// The active term that the move ends.
    pub epoch: u64,
    /// The new owner.
    pub target: Incarnation,
}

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
    /// Records a member's zone and capacity. This and the later changes need format version 4.
    SetProfile(Incarnation, MemberProfile),
    /// Moves all slots away from a member, or lets it have slots again.
    SetSlow(Incarnation, bool),
    /// Changes which of the slots of `owner` are busy.
    SetBusySlots { owner: Incarnation, added: Vec<usize>, removed: Vec<usize> },
    /// Applies all of the moves, or none if one is outdated. The edit log has only the moves.
    MoveSlots(Vec<SlotMove>),
}

impl RoutingMap {
    /// Returns the version that follows from `changes`, or `None` if nothing changes. Slots of
    /// members that are no longer eligible always move; other slots move only if `is_movable` accepts
    /// their index and state.
    pub(crate) fn apply_changes(
        &self,
        editor: Incarnation,
        changes: &[Change],
        is_movable: impl Fn(usize, &Slot) -> bool,
    ) -> Option<Self> {
        let mut edit = Edit { editor, changes: Vec::new(), moves: Vec::new() };
        let mut agreed_moves = Vec::new();
        for change in changes.iter().filter(|change| self.permits_change(change)) {
            if let Change::MoveSlots(moves) = change {
                agreed_moves.push(moves);
                continue;
            }
            edit.changes.push(change.clone());
            // An encoded member has no version.
            if let Change::Join(Member { incarnation, format_version: Some(version), .. }) = *change
            {
                edit.changes.push(Change::SetFormatVersion(incarnation, version));
            }
        }
        let mut next = self.clone();
        next.edit_members(&edit);
        // An encoded member has no profile either, and this edit may raise the format version.
        for change in changes {
            if let Change::Join(member) = change
                && next.has_profiles()
            {
                let change = Change::SetProfile(member.incarnation, member.profile.clone());
                next.apply_change(&change);
                edit.changes.push(change);
            }
        }
        edit.moves = next.compute_moves(self, next.select_valid_moves(&agreed_moves), is_movable);
        next.complete_edit(&edit)?;
        let is_unchanged = next.members == self.members
            && next.takeover == self.takeover
            && next.busy_slots == self.busy_slots
            && next.slots == self.slots;
        (!is_unchanged).then_some(next)
    }

    /// A joiner evaluates the same predicate on the same version, so it learns of each refusal.
    fn permits_change(&self, change: &Change) -> bool {
        use Change::*;
        match change {
            Join(member) => {
                !self.is_retired(member) && member.get_known_format_version() >= self.format_version
            }
            SetProfile(..) | SetSlow(..) | SetBusySlots { .. } | MoveSlots(_) => {
                self.has_profiles()
            }
            Drain(_) | Remove(_) | RequestTakeover(_) | ClearTakeover | SetFormatVersion(..) => {
                true
            }
        }
    }

    /// Returns whether the other members can take the work of `node`. Delays that most of the cluster
    /// has are an overload, which fewer nodes would make worse.
    pub(crate) fn may_become_slow(&self, node: Incarnation) -> bool {
        let members = Vec::from_iter(self.members.iter().filter(|member| !member.is_draining));
        let (mut slow_count, mut slow_capacity, mut total_capacity) = (0, 0, 0);
        for (member, capacity) in members.iter().zip(list_capacities(&members)) {
            total_capacity += u64::from(capacity);
            if member.is_slow || member.incarnation == node {
                slow_count += 1;
                slow_capacity += u64::from(capacity);
            }
        }
        let divisor = if slow_count == 1 { 2 } else { SLOW_CAPACITY_DIVISOR };
        self.has_profiles() && slow_capacity * divisor <= total_capacity
    }

    /// Returns the moves of those `groups` whose terms are all current and whose members are eligible.
    fn select_valid_moves(&self, groups: &[&Vec<SlotMove>]) -> Vec<(usize, Incarnation)> {
        let members = self.list_eligible_members().into_iter();
        let eligible = BTreeSet::from_iter(members.map(|member| Some(member.incarnation)));
        let mut moves = Vec::<(usize, Incarnation)>::new();
        for group in groups {
            let is_valid = |&SlotMove { slot_index, epoch, target }: &SlotMove| {
                let slot = self.slots.get(slot_index);
                slot.is_some_and(|slot| slot.epoch == epoch && eligible.contains(&slot.owner))
                    && eligible.contains(&Some(target))
                    && moves.iter().all(|&(index, _)| index != slot_index)
            };
            if group.iter().all(is_valid) {
                moves.extend(group.iter().map(|valid| (valid.slot_index, valid.target)));
            }
        }
        moves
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
            Change::SetProfile(incarnation, profile) => {
                if let Some(index) = self.find_member_index(*incarnation) {
                    self.members[index].profile = profile.clone();
                }
            }
            &Change::SetSlow(incarnation, is_slow) => {
                if let Some(index) = self.find_member_index(incarnation) {
                    self.members[index].is_slow = is_slow && self.may_become_slow(incarnation);
                }
            }
            Change::SetBusySlots { owner, added, removed } => {
                let is_owned = |&&index: &&usize| {
                    self.slots.get(index).is_some_and(|slot| slot.owner == Some(*owner))
                };
                self.busy_slots.extend(added.iter().filter(is_owned));
                for index in removed.iter().filter(is_owned) {
                    self.busy_slots.remove(index);
                }
            }
            Change::MoveSlots(_) => {}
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
        let profile = MemberProfile::default();
        self.members.insert(index, Member { profile, is_slow: false, ..member.clone() });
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
