//! Balances slots over the nodes, in proportion to their capacities, with as few moves as possible.
//!
//! Quotas decide how many slots move. Rendezvous hashing of the stable names decides which ones, so
//! a node that leaves and returns regains most of its slots, and its disk cache stays useful.

mod quotas;
mod slot_pin;

use std::collections::BinaryHeap;

use twox_hash::XxHash3_64;

use self::quotas::Quotas;

pub(crate) use slot_pin::SlotPin;

/// Whether a rebalancing may take a slot from its owner.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Mobility {
    Fixed,
    /// Only if the owner has no free slot.
    Costly,
    Free,
}

/// A possible move. The derived order prefers free slots, and then the largest gain in affinity.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    mobility: Mobility,
    gain: i64,
    slot_index: usize,
    source: Option<usize>,
    target: usize,
}

/// The nodes that can own slots, and their slots. An index refers to the `names` of [`Self::new`].
pub(crate) struct Placement {
    name_hashes: Vec<u64>,
    /// By slot index.
    owners: Vec<Option<usize>>,
    quotas: Quotas,
    /// The nodes that have capacity.
    targets: Vec<usize>,
}

impl Placement {
    /// `owners` has an index into `names` for each slot, or `None` if the slot must move. Returns
    /// `None` if `names` is empty. Each name has one of the positive `capacities`.
    pub(crate) fn new(
        names: &[&str],
        capacities: &[u32],
        owners: Vec<Option<usize>>,
    ) -> Option<Self> {
        if names.is_empty() {
            return None;
        }
        let mut slot_counts = vec![0; names.len()];
        owners.iter().flatten().for_each(|&owner| slot_counts[owner] += 1);
        let quotas = Quotas::new(slot_counts, capacities, owners.len());
        Some(Self {
            name_hashes: names.iter().map(|name| hash_name(name)).collect(),
            owners,
            targets: (0..names.len()).filter(|&index| quotas.has_capacity(index)).collect(),
            quotas,
        })
    }

    pub(crate) fn count_nodes_below_quota(&self) -> usize {
        self.targets.len()
    }

    /// Returns the index of each slot that moves, with that of its new owner. `get_mobility` gets the
    /// index of a slot that has an owner.
    pub(crate) fn compute_moves(
        mut self,
        get_mobility: impl Fn(usize) -> Mobility,
    ) -> Vec<(usize, usize)> {
        let mut candidates = BinaryHeap::new();
        for (slot_index, &source) in self.owners.iter().enumerate() {
            let mobility = match source {
                None => Mobility::Free,
                Some(source) if self.quotas.has_surplus(source) => get_mobility(slot_index),
                Some(_) => Mobility::Fixed,
            };
            if mobility != Mobility::Fixed {
                candidates.extend(self.find_best_move(slot_index, source, mobility));
            }
        }
        let mut moves = Vec::new();
        while let Some(Candidate { mobility, slot_index, source, target, .. }) = candidates.pop() {
            if source.is_some_and(|source| !self.quotas.has_surplus(source)) {
                continue;
            }
            if !self.quotas.has_capacity(target) {
                self.targets.retain(|&other| self.quotas.has_capacity(other));
                candidates.extend(self.find_best_move(slot_index, source, mobility));
                continue;
            }
            self.quotas.record_move(source, target);
            moves.push((slot_index, target));
        }
        moves
    }

    fn compute_affinity(&self, index: usize, slot_index: usize) -> i64 {
        compute_affinity(self.name_hashes[index], slot_index as u64)
    }

    fn find_best_move(
        &self,
        slot_index: usize,
        source: Option<usize>,
        mobility: Mobility,
    ) -> Option<Candidate> {
        let (affinity, target) = (self.targets.iter())
            .map(|&target| (self.compute_affinity(target, slot_index), target))
            .max()?;
        let gain = affinity - source.map_or(0, |source| self.compute_affinity(source, slot_index));
        Some(Candidate { mobility, gain, slot_index, source, target })
    }
}

pub(crate) fn hash_name(name: &str) -> u64 {
    XxHash3_64::oneshot(name.as_bytes())
}

/// Returns the rendezvous score of a node for a key, weighted by `capacity`. For equal capacities,
/// the order is that of [`compute_affinity`].
pub(crate) fn compute_score(name_hash: u64, key_hash: u64, capacity: u32) -> f64 {
    let uniform = compute_affinity(name_hash, key_hash) as f64 / i64::MAX as f64;
    uniform.ln() / f64::from(capacity)
}

/// Returns the unweighted rendezvous score of a node for a key.
fn compute_affinity(name_hash: u64, key_hash: u64) -> i64 {
    let input = u128::from(name_hash) << 64 | u128::from(key_hash);
    (XxHash3_64::oneshot(&input.to_le_bytes()) >> 1) as i64
}
