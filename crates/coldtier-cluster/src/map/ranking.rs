//! Orders members for a key by weighted rendezvous hashing. Every node computes the same order, and a
//! join or a removal changes it only for the keys of that member.

use std::collections::BTreeMap;

use super::{Member, RoutingMap};
use crate::placement::{compute_score, hash_name};

impl RoutingMap {
    /// Returns the members that take slots and other work: those that neither drain nor are slow. If
    /// there are none, the slow ones take it.
    pub fn list_eligible_members(&self) -> Vec<&Member> {
        let mut members = Vec::from_iter(self.members.iter().filter(|member| !member.is_draining));
        if members.iter().any(|member| !member.is_slow) {
            members.retain(|member| !member.is_slow);
        }
        members
    }

    /// Returns the eligible members, the best for `key_hash` first. The share of the keys for which a
    /// member is first equals its share of the capacity.
    pub fn rank_members(&self, key_hash: u64) -> Vec<&Member> {
        let members = self.list_eligible_members();
        let compute_entry = |(&member, capacity): (&&'_ Member, u32)| {
            compute_score(hash_name(&member.name), key_hash, capacity)
        };
        let scores = members.iter().zip(list_capacities(&members)).map(compute_entry);
        let mut entries = Vec::from_iter(scores.zip(members.iter().copied()));
        entries.sort_by(|left, right| right.0.total_cmp(&left.0));
        entries.into_iter().map(|(_, member)| member).collect()
    }

    /// Returns up to `count` members other than the owner to serve reads of the slot of `key_slot`.
    /// The zones take turns, the owner's last, and a higher `count` only adds members. The first is
    /// the slot's *standby*, which gets a busy slot when its owner goes.
    pub fn select_replicas(&self, key_slot: u16, count: usize) -> Vec<&Member> {
        self.select_alternates(
            self.get_slot_index(key_slot) as u64,
            self.find_owner(key_slot),
            count,
        )
    }

    /// Returns up to `count` eligible members to cache and read the object `key`, the best first. The
    /// zones take turns.
    pub fn select_workers(&self, key: &str, count: usize) -> Vec<&Member> {
        self.select_alternates(hash_name(key), None, count)
    }

    /// Ranks the members other than `owner`, which need not be a member of this version, such that
    /// the zones take turns.
    pub(super) fn select_alternates(
        &self,
        key_hash: u64,
        owner: Option<&Member>,
        count: usize,
    ) -> Vec<&Member> {
        if count == 0 {
            return Vec::new();
        }
        let mut zone_counts = BTreeMap::from_iter(owner.map(|owner| (&owner.profile.zone, 1)));
        let mut entries = Vec::new();
        for member in self.rank_members(key_hash) {
            if owner.is_none_or(|owner| owner.incarnation != member.incarnation) {
                let zone_count = zone_counts.entry(&member.profile.zone).or_insert(0);
                entries.push((*zone_count, member));
                *zone_count += 1;
            }
        }
        entries.sort_by_key(|&(turn, _)| turn);
        entries.into_iter().map(|(_, member)| member).take(count).collect()
    }
}

/// Returns the capacity of each of `members`. They count as equal until all have stated theirs.
pub(super) fn list_capacities(members: &[&Member]) -> Vec<u32> {
    let capacities = Vec::from_iter(members.iter().map(|member| member.profile.millicores));
    if capacities.contains(&0) { vec![1; members.len()] } else { capacities }
}
