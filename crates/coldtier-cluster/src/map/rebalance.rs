//! Applies the placement algorithm to the eligible members.

use super::ranking::list_capacities;
use super::{Incarnation, RoutingMap, Slot};
use crate::placement::{Mobility, Placement};

/// The members below their quota for which a rebalancing takes a few milliseconds.
const PENDING_MEMBER_COUNT_MAX: usize = 64;

impl RoutingMap {
    /// Returns the index of each slot that moves, with that of its new owner among the members. This
    /// version has the members that follow those of `old_map`, and `fixed_moves` come first.
    pub(super) fn compute_moves(
        &self,
        old_map: &Self,
        mut fixed_moves: Vec<(usize, Incarnation)>,
        is_movable: impl Fn(usize, &Slot) -> bool,
    ) -> Vec<(usize, usize)> {
        let mut owners = Vec::from_iter(self.slots.iter().map(|slot| slot.owner));
        fixed_moves.extend(self.assign_standbys(old_map));
        fixed_moves.iter().for_each(|&(slot_index, owner)| owners[slot_index] = Some(owner));
        let Some((placement, nodes)) = self.create_placement(&owners) else { return Vec::new() };
        // A new member has loaded the slots that it takes. Any other move is cold.
        let is_growing = nodes.iter().any(|&node| {
            old_map.find_member(node).is_none_or(|member| member.is_slow || member.is_draining)
        });
        let get_mobility = |index: usize| {
            let slot = &self.slots[index];
            if slot.owner != owners[index] || !is_movable(index, slot) {
                Mobility::Fixed
            } else if !is_growing && self.busy_slots.contains(&index) {
                Mobility::Costly
            } else {
                Mobility::Free
            }
        };
        let moves = placement.compute_moves(get_mobility).into_iter();
        (fixed_moves.into_iter().chain(moves.map(|(slot_index, node)| (slot_index, nodes[node]))))
            .filter_map(|(slot_index, owner)| Some((slot_index, self.find_member_index(owner)?)))
            .collect()
    }

    /// Returns the standby of each busy slot that must move. Quotas do not apply, since only that
    /// member has cached the slot.
    fn assign_standbys(&self, old_map: &Self) -> Vec<(usize, Incarnation)> {
        let eligible = self.list_eligible_members();
        let assign_standby = |&index: &usize| {
            let owner = self.slots[index].owner;
            if eligible.binary_search_by_key(&owner, |member| Some(member.incarnation)).is_ok() {
                return None;
            }
            let old_owner = old_map.slots[index].owner.and_then(|owner| old_map.find_member(owner));
            Some((index, self.select_alternates(index as u64, old_owner, 1).first()?.incarnation))
        };
        self.busy_slots.iter().filter_map(assign_standby).collect()
    }

    /// Returns whether each eligible member's slot count is its share of the capacity, rounded.
    pub fn is_balanced(&self) -> bool {
        self.count_members_below_quota() == 0
    }

    /// Returns whether a rebalancing is expensive, as when a large cluster starts. It computes an
    /// affinity for each slot and each member that waits for slots.
    pub(crate) fn has_many_pending_members(&self) -> bool {
        self.count_members_below_quota() > PENDING_MEMBER_COUNT_MAX
    }

    fn count_members_below_quota(&self) -> usize {
        let placement = self.create_placement(&Vec::from_iter(self.slots.iter().map(|s| s.owner)));
        placement.map_or(0, |(placement, _)| placement.count_nodes_below_quota())
    }

    /// Also returns the incarnation of each node. Returns `None` if every member is draining.
    fn create_placement(
        &self,
        owners: &[Option<Incarnation>],
    ) -> Option<(Placement, Vec<Incarnation>)> {
        let members = self.list_eligible_members();
        let nodes = Vec::from_iter(members.iter().map(|member| member.incarnation));
        let owners = owners.iter().map(|&owner| nodes.binary_search(&owner?).ok()).collect();
        let names = Vec::from_iter(members.iter().map(|member| member.name.as_str()));
        Some((Placement::new(&names, &list_capacities(&members), owners)?, nodes))
    }
}
