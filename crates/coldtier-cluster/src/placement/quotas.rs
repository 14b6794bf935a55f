//! The number of slots that each node has, and should have.

/// The slot counts of the nodes. In a balanced map, `extra_count` of them
/// have `base_count + 1` slots and the others have `base_count`.
pub(super) struct Quotas {
    slot_counts: Vec<usize>,
    base_count: usize,
    extra_count: usize,
    /// The number of nodes with more than `base_count` slots.
    above_base_count: usize,
}

impl Quotas {
    pub(super) fn new(slot_counts: Vec<usize>, total_count: usize) -> Self {
        let base_count = total_count / slot_counts.len();
        let extra_count = total_count % slot_counts.len();
        let above_base_count = slot_counts.iter().filter(|&&count| count > base_count).count();
        Self { slot_counts, base_count, extra_count, above_base_count }
    }

    pub(super) fn has_surplus(&self, index: usize) -> bool {
        let may_keep_extra = self.above_base_count <= self.extra_count;
        self.slot_counts[index] > self.base_count + usize::from(may_keep_extra)
    }

    pub(super) fn has_capacity(&self, index: usize) -> bool {
        let may_take_extra = self.above_base_count < self.extra_count;
        self.slot_counts[index] < self.base_count + usize::from(may_take_extra)
    }

    pub(super) fn record_move(&mut self, source: Option<usize>, target: usize) {
        if let Some(source) = source {
            self.slot_counts[source] -= 1;
            self.above_base_count -= usize::from(self.slot_counts[source] == self.base_count);
        }
        self.above_base_count += usize::from(self.slot_counts[target] == self.base_count);
        self.slot_counts[target] += 1;
    }
}
