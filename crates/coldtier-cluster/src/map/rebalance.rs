//! Applies the placement algorithm to the members that are not draining.

use std::cmp::Reverse;

use super::{Member, RoutingMap, Slot};
use crate::placement::{Placement, compute_affinity, hash_name};

/// The members below their quota for which a rebalancing takes a few milliseconds.
const PENDING_MEMBER_COUNT_MAX: usize = 64;

impl RoutingMap {
    /// Returns the index of each slot that moves, with that of its new owner among the members.
    pub(super) fn compute_moves(
        &self,
        is_movable: impl Fn(usize, &Slot) -> bool,
    ) -> Vec<(usize, usize)> {
        let Some((placement, member_indexes)) = self.create_placement() else { return Vec::new() };
        let moves = placement.compute_moves(|index| is_movable(index, &self.slots[index]));
        moves.into_iter().map(|(slot_index, owner)| (slot_index, member_indexes[owner])).collect()
    }

    /// Returns up to `count` members other than the owner to serve reads of the slot of `key_slot`.
    /// They are its likeliest next owners, and a higher `count` only adds members.
    pub fn select_replicas(&self, key_slot: u16, count: usize) -> Vec<&Member> {
        if count == 0 {
            return Vec::new();
        }
        let (slot_index, owner) = (self.get_slot_index(key_slot), self.get_slot(key_slot).owner);
        let mut members: Vec<_> = (self.members.iter())
            .filter(|member| !member.is_draining && Some(member.incarnation) != owner)
            .collect();
        members.sort_by_cached_key(|member| {
            Reverse(compute_affinity(hash_name(&member.name), slot_index))
        });
        members.truncate(count);
        members
    }

    /// Returns whether the slot counts of the members that are not draining differ by at most one.
    pub fn is_balanced(&self) -> bool {
        self.count_members_below_quota() == 0
    }

    /// Returns whether a rebalancing is expensive, as when a large cluster starts. It computes an
    /// affinity for each slot and each member that waits for slots.
    pub(crate) fn has_many_pending_members(&self) -> bool {
        self.count_members_below_quota() > PENDING_MEMBER_COUNT_MAX
    }

    fn count_members_below_quota(&self) -> usize {
        self.create_placement().map_or(0, |(placement, _)| placement.count_nodes_below_quota())
    }

    /// Also returns the member index of each node. Returns `None` if every member is draining.
    fn create_placement(&self) -> Option<(Placement, Vec<usize>)> {
        let (member_indexes, members): (Vec<_>, Vec<_>) =
            self.members.iter().enumerate().filter(|(_, member)| !member.is_draining).unzip();
        let find_owner = |slot: &Slot| {
            members.binary_search_by_key(&slot.owner?, |member| member.incarnation).ok()
        };
        let names = Vec::from_iter(members.iter().map(|member| member.name.as_str()));
        Some((Placement::new(&names, self.slots.iter().map(find_owner).collect())?, member_indexes))
    }
}
