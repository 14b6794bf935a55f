//! The number of slots that each node has, and should have.

/// The slot counts of the nodes. A node's *base count* is its share of the capacity, rounded down. In
/// a balanced map, `extra_count` nodes have one slot more.
pub(super) struct Quotas {
    slot_counts: Vec<usize>,
    base_counts: Vec<usize>,
    extra_count: usize,
    /// The number of nodes with more than their base count.
    above_base_count: usize,
}

impl Quotas {
    pub(super) fn new(slot_counts: Vec<usize>, capacities: &[u32], total_count: usize) -> Self {
        let total_capacity: u64 = capacities.iter().copied().map(u64::from).sum();
        let compute_base_count =
            |&capacity: &u32| (total_count as u64 * u64::from(capacity) / total_capacity) as usize;
        let base_counts = Vec::from_iter(capacities.iter().map(compute_base_count));
        Self {
            extra_count: total_count - base_counts.iter().sum::<usize>(),
            above_base_count: slot_counts.iter().zip(&base_counts).filter(|(n, b)| n > b).count(),
            slot_counts,
            base_counts,
        }
    }

    pub(super) fn has_surplus(&self, index: usize) -> bool {
        let may_keep_extra = self.above_base_count <= self.extra_count;
        self.slot_counts[index] > self.base_counts[index] + usize::from(may_keep_extra)
    }

    pub(super) fn has_capacity(&self, index: usize) -> bool {
        let may_take_extra = self.above_base_count < self.extra_count;
        self.slot_counts[index] < self.base_counts[index] + usize::from(may_take_extra)
    }

    pub(super) fn record_move(&mut self, source: Option<usize>, target: usize) {
        if let Some(source) = source {
            self.slot_counts[source] -= 1;
            self.above_base_count -= usize::from(self.is_at_base(source));
        }
        self.above_base_count += usize::from(self.is_at_base(target));
        self.slot_counts[target] += 1;
    }

    fn is_at_base(&self, index: usize) -> bool {
        self.slot_counts[index] == self.base_counts[index]
    }
}
