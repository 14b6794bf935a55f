//! Bounds the size of a segment, and so the time, memory and scratch space of any merge.
//!
//! A segment with at least half of the bound is *full*. It does not count against the object limit,
//! and is rewritten only by itself. Any two other segments fit the bound together. See
//! `journal/bounded-segments.md`.

use std::borrow::Borrow;

use crate::EngineConfig;
use crate::head::HeadSegment;

/// Rows above this size count as several, so that the bound also limits bytes.
pub(crate) const ROW_BYTES_MAX: u64 = 4 << 10;

/// A segment is split above this multiple of the bound, since a merge only estimates its output.
const OVERSIZE_FACTOR: f64 = 1.25;

/// The greatest weight of a segment's live rows. A row weighs its bytes, and at least [`ROW_BYTES_MAX`].
#[derive(Clone, Copy)]
pub(crate) struct SizeBound(u64);

impl SizeBound {
    pub(crate) fn new(config: &EngineConfig) -> Self {
        Self(config.segment_row_count_max.max(2).saturating_mul(ROW_BYTES_MAX))
    }

    pub(crate) fn is_full(self, segment: &HeadSegment) -> bool {
        !segment.is_inline() && weigh_segment(segment) >= self.0 / 2
    }

    /// Reports whether one write, or an earlier release, has made `segment` too large.
    pub(crate) fn is_oversized(self, segment: &HeadSegment) -> bool {
        segment.count_live_rows() > 1
            && weigh_segment(segment) as f64 > OVERSIZE_FACTOR * self.0 as f64
    }

    /// Returns the number of segments that the live rows of `inputs` need.
    pub(crate) fn count_outputs(self, inputs: &[impl Borrow<HeadSegment>]) -> u64 {
        match inputs {
            [input] if !self.is_oversized(input.borrow()) => 1,
            _ => inputs
                .iter()
                .map(|input| weigh_segment(input.borrow()))
                .sum::<u64>()
                .div_ceil(self.0),
        }
        .max(1)
    }

    /// Divides `inputs` into merges: one for each full segment, and the others packed up to the
    /// bound, largest first.
    pub(crate) fn group_inputs(self, mut inputs: Vec<&HeadSegment>) -> Vec<Vec<&HeadSegment>> {
        inputs.sort_by_key(|input| weigh_segment(input));
        let (mut groups, mut remaining_weight) = (Vec::<Vec<_>>::new(), 0);
        for input in inputs.into_iter().rev() {
            let weight = weigh_segment(input);
            match groups.last_mut() {
                Some(group) if weight <= remaining_weight && !self.is_full(group[0]) => {
                    group.push(input);
                    remaining_weight -= weight;
                }
                _ => {
                    groups.push(vec![input]);
                    remaining_weight = self.0.saturating_sub(weight);
                }
            }
        }
        groups
    }

    /// Returns `inputs` if they fit the bound, and otherwise the largest ones that do.
    pub(crate) fn limit_inputs(self, inputs: Vec<&HeadSegment>) -> Vec<&HeadSegment> {
        match self.count_outputs(&inputs) {
            1 => inputs,
            _ => self.group_inputs(inputs).swap_remove(0),
        }
    }
}

pub(crate) fn weigh_row(segment: &HeadSegment) -> u64 {
    segment.get_mean_row_bytes().max(ROW_BYTES_MAX)
}

fn weigh_segment(segment: &HeadSegment) -> u64 {
    segment.count_live_rows() * weigh_row(segment)
}
