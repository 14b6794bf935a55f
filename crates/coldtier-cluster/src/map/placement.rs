//! Balances slots over the members with as few moves as possible.
//!
//! Quotas decide how many slots move. Rendezvous hashing of the stable names decides which ones, so
//! a member that leaves and returns regains most of its slots, and its disk cache stays useful.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use xxhash_rust::xxh3::xxh3_64;

use super::{Incarnation, Member, RoutingMap, Slot};

/// The members below their quota for which a rebalancing takes a few milliseconds.
const PENDING_MEMBER_COUNT_MAX: usize = 64;

/// The slot counts of the members that are not draining. In a balanced map, `extra_count` of them
/// have `base_count + 1` slots and the others have `base_count`.
struct Quotas {
    slot_counts: Vec<usize>,
    base_count: usize,
    extra_count: usize,
    /// The number of members with more than `base_count` slots.
    above_base_count: usize,
}

impl Quotas {
    fn new(slot_counts: Vec<usize>, total_count: usize) -> Self {
        let base_count = total_count / slot_counts.len();
        let extra_count = total_count % slot_counts.len();
        let above_base_count = slot_counts.iter().filter(|&&count| count > base_count).count();
        Self { slot_counts, base_count, extra_count, above_base_count }
    }

    fn has_surplus(&self, index: usize) -> bool {
        let may_keep_extra = self.above_base_count <= self.extra_count;
        self.slot_counts[index] > self.base_count + usize::from(may_keep_extra)
    }

    fn has_capacity(&self, index: usize) -> bool {
        let may_take_extra = self.above_base_count < self.extra_count;
        self.slot_counts[index] < self.base_count + usize::from(may_take_extra)
    }

    fn record_move(&mut self, source: Option<usize>, target: usize) {
        if let Some(source) = source {
            self.slot_counts[source] -= 1;
            self.above_base_count -= usize::from(self.slot_counts[source] == self.base_count);
        }
        self.above_base_count += usize::from(self.slot_counts[target] == self.base_count);
        self.slot_counts[target] += 1;
    }
}

/// A possible move. The derived order prefers the largest gain in affinity.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    gain: i64,
    slot_index: usize,
    source: Option<usize>,
    target: usize,
}

/// The members that can own slots. All indexes refer to `incarnations`.
struct Placement {
    incarnations: Vec<Incarnation>,
    name_hashes: Vec<u64>,
    quotas: Quotas,
    /// The members that have capacity.
    targets: Vec<usize>,
}

impl Placement {
    /// Returns `None` if every member is draining.
    fn new(map: &RoutingMap) -> Option<Self> {
        let (members, slot_counts): (Vec<_>, Vec<_>) = (map.members.iter())
            .zip(map.count_slots_by_member())
            .filter(|(member, _)| !member.is_draining)
            .unzip();
        if members.is_empty() {
            return None;
        }
        let quotas = Quotas::new(slot_counts, map.slots.len());
        Some(Self {
            incarnations: members.iter().map(|member| member.incarnation).collect(),
            name_hashes: members.iter().map(|member| xxh3_64(member.name.as_bytes())).collect(),
            targets: (0..members.len()).filter(|&index| quotas.has_capacity(index)).collect(),
            quotas,
        })
    }

    fn find_owner_index(&self, slot: &Slot) -> Option<usize> {
        self.incarnations.binary_search(&slot.owner?).ok()
    }

    fn compute_affinity(&self, index: usize, slot_index: usize) -> i64 {
        compute_affinity(self.name_hashes[index], slot_index)
    }

    fn find_best_move(&self, slot_index: usize, source: Option<usize>) -> Option<Candidate> {
        let (affinity, target) = (self.targets.iter())
            .map(|&target| (self.compute_affinity(target, slot_index), target))
            .max()?;
        let gain = affinity - source.map_or(0, |source| self.compute_affinity(source, slot_index));
        Some(Candidate { gain, slot_index, source, target })
    }
}

fn compute_affinity(name_hash: u64, slot_index: usize) -> i64 {
    let input = u128::from(name_hash) << 64 | slot_index as u128;
    (xxh3_64(&input.to_le_bytes()) >> 1) as i64
}

/// Returns the slot indexes that move, each with its new owner.
pub(super) fn compute_moves(
    map: &RoutingMap,
    is_movable: impl Fn(usize, &Slot) -> bool,
) -> Vec<(usize, Incarnation)> {
    let Some(mut placement) = Placement::new(map) else { return Vec::new() };
    let mut candidates = BinaryHeap::new();
    for (slot_index, slot) in map.slots.iter().enumerate() {
        let source = placement.find_owner_index(slot);
        if source.is_none_or(|source| {
            placement.quotas.has_surplus(source) && is_movable(slot_index, slot)
        }) {
            candidates.extend(placement.find_best_move(slot_index, source));
        }
    }
    let mut moves = Vec::new();
    while let Some(Candidate { slot_index, source, target, .. }) = candidates.pop() {
        if source.is_some_and(|source| !placement.quotas.has_surplus(source)) {
            continue;
        }
        if !placement.quotas.has_capacity(target) {
            placement.targets.retain(|&other| placement.quotas.has_capacity(other));
            candidates.extend(placement.find_best_move(slot_index, source));
            continue;
        }
        placement.quotas.record_move(source, target);
        moves.push((slot_index, placement.incarnations[target]));
    }
    moves
}

impl RoutingMap {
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
            Reverse(compute_affinity(xxh3_64(member.name.as_bytes()), slot_index))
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
        Placement::new(self).map_or(0, |placement| placement.targets.len())
    }
}
