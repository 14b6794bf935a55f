//! The load of each slot of this node, and the choice of the slots to exchange. A *load* is a number
//! of busy cores. Callers supply the time.

use std::collections::BTreeMap;
use std::time::Duration;

use coldtier_runtime::Instant;
use serde::{Deserialize, Serialize};

/// The time constant of the averages.
const AVERAGING_SECONDS: f64 = 30.0;

/// The queries of a slot that has just arrived may miss the cache, and so are not counted.
const WARM_UP_DURATION: Duration = Duration::from_secs(3);

/// A node takes part in exchanges once all its slots have been measured for this long.
const MEASUREMENT_DURATION_MIN: Duration = Duration::from_secs(6);

/// An exchange that shifts less than this share of the node's load is not worth its cache misses.
const SHIFTED_SHARE_MIN: f64 = 0.03;

/// A node's load, and the load at which it is saturated.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct NodeLoad {
    pub(super) load: f64,
    pub(super) capacity: f64,
}

impl NodeLoad {
    pub(super) fn get_utilization(self) -> f64 {
        self.load / self.capacity
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct SlotLoad {
    pub(super) slot_index: usize,
    /// The slot's ownership term.
    pub(super) epoch: u64,
    pub(super) load: f64,
}

/// An exponential average that is unbiased from its first sample on.
#[derive(Clone, Copy, Default)]
struct Average {
    cpu_seconds: f64,
    seconds: f64,
}

impl Average {
    fn add_sample(&mut self, cpu_seconds: f64, seconds: f64, decay: f64) {
        self.cpu_seconds = self.cpu_seconds * decay + cpu_seconds;
        self.seconds = self.seconds * decay + seconds;
    }

    fn get_load(self) -> f64 {
        self.cpu_seconds / self.seconds.max(f64::MIN_POSITIVE)
    }
}

#[derive(Default)]
pub(crate) struct SlotLoads {
    /// By slot index: the epoch of the term, when its measurement starts, and its load.
    slots: BTreeMap<usize, (u64, Instant, Average)>,
    /// The work for other nodes' slots, as a replica or a worker.
    foreign: Average,
    sampled_at: Option<Instant>,
    /// When the latest slot that has arrived has been measured for long enough.
    settles_at: Instant,
    /// The node is part of an exchange until then.
    pub(super) reserved_until: Instant,
}

impl SlotLoads {
    /// Records the `cpu_seconds` of each slot since the previous call. This node owns `terms`, which
    /// are slot indexes and epochs.
    pub(super) fn record_sample(
        &mut self,
        terms: impl Iterator<Item = (usize, u64)>,
        cpu_seconds: &[f64],
        now: Instant,
    ) {
        let started_at = self.sampled_at.replace(now).unwrap_or(now);
        let seconds = (now - started_at).as_secs_f64();
        let decay = (-seconds / AVERAGING_SECONDS).exp();
        let terms = Vec::from_iter(terms);
        let mut has_lost_slot = false;
        if !self.slots.iter().map(|(&index, entry)| (index, entry.0)).eq(terms.iter().copied()) {
            let old_slots = std::mem::take(&mut self.slots);
            for (index, epoch) in terms {
                let old_entry = old_slots.get(&index).filter(|entry| entry.0 == epoch).copied();
                let entry =
                    old_entry.unwrap_or((epoch, now + WARM_UP_DURATION, Average::default()));
                if old_entry.is_none() {
                    self.settles_at = entry.1 + MEASUREMENT_DURATION_MIN;
                    self.reserved_until = now;
                }
                self.slots.insert(index, entry);
            }
            has_lost_slot = old_slots.keys().any(|index| !self.slots.contains_key(index));
        }
        let mut foreign_seconds: f64 = cpu_seconds.iter().sum();
        for (&index, (_, starts_at, average)) in &mut self.slots {
            if now >= *starts_at {
                average.add_sample(cpu_seconds[index], seconds, decay);
            }
            foreign_seconds -= cpu_seconds[index];
        }
        // The sample includes the last work for the slots that have left.
        if !has_lost_slot {
            self.foreign.add_sample(foreign_seconds.max(0.0), seconds, decay);
        }
    }

    pub(super) fn sum_loads(&self) -> f64 {
        self.foreign.get_load() + self.slots.values().map(|entry| entry.2.get_load()).sum::<f64>()
    }

    pub(super) fn is_available(&self, now: Instant) -> bool {
        !self.slots.is_empty() && now >= self.settles_at.max(self.reserved_until)
    }

    /// Returns the slots other than `pinned_index`, the lightest first.
    pub(super) fn list_slots(&self, pinned_index: Option<usize>) -> Vec<SlotLoad> {
        let mut slots: Vec<_> =
            (self.slots.iter().filter(|(index, _)| Some(**index) != pinned_index))
                .map(|(&slot_index, &(epoch, _, average))| SlotLoad {
                    slot_index,
                    epoch,
                    load: average.get_load(),
                })
                .collect();
        slots.sort_by(|left, right| left.load.total_cmp(&right.load));
        slots
    }
}

/// Pairs slots of a node that has `total_load` with the slots that a peer has `offered`, so that up to
/// `amount` of load shifts to the peer in few moves. Both lists have the lightest slot first.
pub(super) fn pair_slots(
    owned: &[SlotLoad],
    offered: &[SlotLoad],
    amount: f64,
    total_load: f64,
) -> Vec<(SlotLoad, SlotLoad)> {
    let (mut pairs, mut shifted_load) = (Vec::new(), 0.0);
    for &heavy in owned.iter().rev() {
        let Some(&light) = offered.get(pairs.len()) else { break };
        // The last slots would move many bytes for little load.
        if amount - shifted_load < SHIFTED_SHARE_MIN * total_load || heavy.load <= 2.0 * light.load
        {
            break;
        }
        if shifted_load + heavy.load - light.load <= amount {
            shifted_load += heavy.load - light.load;
            pairs.push((heavy, light));
        }
    }
    if shifted_load >= SHIFTED_SHARE_MIN * total_load { pairs } else { Vec::new() }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_slots(loads: &[f64]) -> Vec<SlotLoad> {
        let create_slot = |(slot_index, &load)| SlotLoad { slot_index, epoch: 1, load };
        loads.iter().enumerate().map(create_slot).collect()
    }

    #[test]
    fn pairs_shift_at_most_the_amount_and_leave_a_slot_that_exceeds_it() {
        let (owned, offered) = (create_slots(&[0.0, 0.1, 0.2, 0.3, 2.0]), create_slots(&[0.0; 3]));
        for (amount, expected) in
            [(0.45, vec![0.3, 0.1]), (1.3, vec![0.3, 0.2, 0.1]), (0.05, vec![])]
        {
            let pairs = pair_slots(&owned, &offered, amount, 2.6);
            assert_eq!(Vec::from_iter(pairs.iter().map(|pair| pair.0.load)), expected);
        }
    }

    #[test]
    fn warm_up_of_a_new_slot_is_not_load() {
        let mut loads = SlotLoads::default();
        for second in 0..=9 {
            let now = Instant::from_origin(Duration::from_secs(second));
            let cpu_seconds = [if second < 3 { 0.9 } else { 0.2 }, 0.1 * second.min(1) as f64];
            loads.record_sample([(0, 1)].into_iter(), &cpu_seconds, now);
            assert_eq!(loads.is_available(now), second == 9);
        }
        assert!((loads.sum_loads() - 0.3).abs() < 1e-9);
    }
}
