//! Bounds the size of a segment, and so the time, memory and scratch space of any merge.
//!
//! A segment with at least half of the bound is *full*. It does not count against the object limit,
//! and is rewritten only by itself. Any two other segments fit the bound together. See
//! `journal/bounded-segments.md`.

use std::borrow::Borrow;

use crate::EngineConfig;
use crate::head::HeadSegment;

/// Rows above this size count as several, so that the bound also limits bytes.
const ROW_BYTES_MAX: u64 = 4 << 10;

/// A segment is split above this multiple of the bound, since a merge only estimates its output.
const OVERSIZE_FACTOR: f64 = 1.25;

/// A segment at the bound has at least this many times the bytes of the tail. Otherwise the parts of
/// a split would return to the tail, whose flush would merge them again.
const TAIL_FACTOR_MIN: u64 = 4;

/// A row weighs its bytes, and at least [`ROW_BYTES_MAX`].
#[derive(Clone, Copy)]
pub(crate) struct SizeBound {
    /// The greatest weight of a segment's live rows.
    weight_max: u64,
    /// The greatest weight of one byte.
    byte_weight_max: u64,
}

impl SizeBound {
    pub(crate) fn new(config: &EngineConfig) -> Self {
        let bytes_min = (TAIL_FACTOR_MIN * config.tail_bytes).max(1);
        let weight_max = config.segment_row_count_max.saturating_mul(ROW_BYTES_MAX).max(bytes_min);
        Self { weight_max, byte_weight_max: weight_max / bytes_min }
    }

    pub(crate) fn is_full(self, segment: &HeadSegment) -> bool {
        !segment.is_inline() && self.weigh_segment(segment) >= self.weight_max / 2
    }

    /// Reports whether the merge of `inputs` is about as large as a full segment.
    pub(crate) fn has_full_output(self, inputs: &[impl Borrow<HeadSegment>]) -> bool {
        inputs.iter().map(|input| self.weigh_segment(input.borrow())).sum::<u64>()
            >= self.weight_max / 2
    }

    /// Reports whether one write, or an earlier release, has made `segment` too large.
    pub(crate) fn is_oversized(self, segment: &HeadSegment) -> bool {
        !segment.is_inline()
            && segment.count_live_rows() > 1
            && self.weigh_segment(segment) as f64 > OVERSIZE_FACTOR * self.weight_max as f64
    }

    /// Returns the number of segments that the live rows of `inputs` need.
    pub(crate) fn count_outputs(self, inputs: &[impl Borrow<HeadSegment>]) -> u64 {
        match inputs {
            [input] if !self.is_oversized(input.borrow()) => 1,
            _ => inputs
                .iter()
                .map(|input| self.weigh_segment(input.borrow()))
                .sum::<u64>()
                .div_ceil(self.weight_max),
        }
        .max(1)
    }

    /// Returns `segment` with only the rows of its first part, if it is oversized. Each part is a merge
    /// and a commit of its own, so a split resumes after a failure.
    pub(crate) fn select_first_part(self, segment: &HeadSegment) -> Option<HeadSegment> {
        let part_count = self.is_oversized(segment).then(|| self.count_outputs(&[segment]))?;
        let mut later_rows = segment.list_live_ordinals();
        later_rows.remove_smallest(segment.count_live_rows().div_ceil(part_count));
        let mut part = segment.clone();
        part.delete_rows(&later_rows);
        Some(part)
    }

    /// Divides `inputs` into merges: one for each full segment, and the others packed up to the
    /// bound, largest first.
    pub(crate) fn group_inputs(self, mut inputs: Vec<&HeadSegment>) -> Vec<Vec<&HeadSegment>> {
        inputs.sort_by_key(|input| self.weigh_segment(input));
        let (mut groups, mut remaining_weight) = (Vec::<Vec<_>>::new(), 0);
        for input in inputs.into_iter().rev() {
            let weight = self.weigh_segment(input);
            match groups.last_mut() {
                Some(group) if weight <= remaining_weight && !self.is_full(group[0]) => {
                    group.push(input);
                    remaining_weight -= weight;
                }
                _ => {
                    groups.push(vec![input]);
                    remaining_weight = self.weight_max.saturating_sub(weight);
                }
            }
        }
        groups
    }

    /// Returns `inputs` if they fit the bound, and otherwise the largest ones that do.
    pub(crate) fn limit_inputs(self, inputs: Vec<&HeadSegment>) -> Vec<&HeadSegment> {
        // The tail is bounded by its bytes.
        if self.count_outputs(&inputs) == 1 || inputs.iter().all(|input| input.is_inline()) {
            return inputs;
        }
        self.group_inputs(inputs).swap_remove(0)
    }

    fn weigh_segment(self, segment: &HeadSegment) -> u64 {
        let row_bytes = segment.get_mean_row_bytes();
        let row_weight =
            row_bytes.max(ROW_BYTES_MAX).min(row_bytes.saturating_mul(self.byte_weight_max));
        segment.count_live_rows() * row_weight
    }
}
