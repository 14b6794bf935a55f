//! Chooses the GETs of one round.
//!
//! A round lasts as long as its longest GET, so that length is bounded. Within the bound, the plan
//! minimizes `bytes + request_cost * requests`. See `journal/read-planner.md`.

use std::ops::Range;

use super::extent_map::get_length;
use super::pages::PAGE_SIZE;
use crate::scheduler::Pressure;

/// A foreground miss on an object up to this size reads all of it, which saves the next round.
pub(super) const WHOLE_OBJECT_LENGTH: u64 = 5 << 20;
/// With the head, a small namespace takes four GETs.
const WHOLE_OBJECT_REQUESTS: u64 = 3;
/// 15 ms at 90 MB/s.
const FOREGROUND_READ_LENGTH: u64 = 1_350_000;
/// A round that needs more full-length GETs than this lengthens them instead.
const PREFERRED_REQUEST_COUNT: u64 = 16;
/// 47 ms at 90 MB/s.
const MAX_FOREGROUND_READ_LENGTH: u64 = 4 << 20;
const FOREGROUND_REQUEST_COST: u64 = 1 << 20;
/// Scales the length and the request cost while requests are the scarce resource.
const PRESSURE_FACTOR: u64 = 3;
/// Saving a GET is worth at most 1 ms of the node's bandwidth. See `journal/cache-loss.md`.
const REQUESTS_PER_LINK_SECOND: u64 = 1000;
/// Transfer takes about as long as the first byte.
const BACKGROUND_READ_LENGTH: u64 = 8 << 20;

/// The parameters of a plan.
#[derive(Clone, Copy, Debug)]
pub(super) struct CostModel {
    /// The longest GET. A multiple of the page size.
    max_length: u64,
    /// The number of unneeded bytes that are worth reading to save one GET.
    request_cost: u64,
}

impl CostModel {
    pub(super) const BACKGROUND: Self =
        Self { max_length: BACKGROUND_READ_LENGTH, request_cost: 2 << 20 };

    /// Returns the model of a round that a client waits for.
    pub(super) fn for_foreground(
        ranges: &[Range<u64>],
        object_length: u64,
        is_request_limited: bool,
    ) -> Self {
        let is_whole = object_length <= WHOLE_OBJECT_LENGTH;
        let request_count = if is_whole { WHOLE_OBJECT_REQUESTS } else { PREFERRED_REQUEST_COUNT };
        let length = ranges.iter().map(get_length).sum::<u64>().div_ceil(request_count);
        let length = length.clamp(FOREGROUND_READ_LENGTH, MAX_FOREGROUND_READ_LENGTH);
        let factor = if is_request_limited { PRESSURE_FACTOR } else { 1 };
        Self {
            max_length: (factor * length).next_multiple_of(PAGE_SIZE),
            request_cost: factor * FOREGROUND_REQUEST_COST,
        }
    }

    /// Reads fewer unneeded bytes on a slow link, unless requests are the scarcer resource.
    pub(super) fn scale_to_bandwidth(self, bytes_per_second: u64, pressure: Pressure) -> Self {
        let link_bytes = bytes_per_second / REQUESTS_PER_LINK_SECOND;
        match pressure {
            Pressure::None => Self { request_cost: self.request_cost.min(link_bytes), ..self },
            Pressure::Connections | Pressure::Throttling => self,
        }
    }

    /// Returns GETs that cover `ranges`, which are sorted, disjoint and page-aligned.
    pub(super) fn plan_reads(self, ranges: &[Range<u64>]) -> Vec<Range<u64>> {
        let parts: Vec<_> = ranges.iter().flat_map(|range| self.split_evenly(range)).collect();
        // `best[n]` is the least cost of the first `n` parts, and the first part of its last GET.
        let mut best = vec![(0, 0)];
        for (last, part) in parts.iter().enumerate() {
            let spans = (0..=last).rev().map(|first| (part.end - parts[first].start, first));
            let cheapest = spans
                .take_while(|&(length, _)| length <= self.max_length)
                .map(|(length, first)| (best[first].0 + length + self.request_cost, first))
                .min();
            best.extend(cheapest);
        }
        let mut reads = Vec::new();
        let mut remaining_count = parts.len();
        while remaining_count > 0 {
            let (_, first) = best[remaining_count];
            reads.push(parts[first].start..parts[remaining_count - 1].end);
            remaining_count = first;
        }
        reads.reverse();
        reads
    }

    fn split_evenly(self, range: &Range<u64>) -> impl Iterator<Item = Range<u64>> {
        let part_count = get_length(range).div_ceil(self.max_length);
        let part_length = get_length(range).div_ceil(part_count).next_multiple_of(PAGE_SIZE);
        let starts = range.clone().step_by(part_length as usize);
        starts.map(move |start| start..range.end.min(start + part_length))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::cache::extent_map::normalize_ranges;

    fn generate_ranges(max_pages: u64) -> impl Strategy<Value = Vec<Range<u64>>> {
        let range = (0..200u64, 1..=max_pages)
            .prop_map(|(start, length)| start * PAGE_SIZE..(start + length) * PAGE_SIZE);
        prop::collection::vec(range, 1..10).prop_map(normalize_ranges)
    }

    const MODEL: CostModel = CostModel { max_length: 40 * PAGE_SIZE, request_cost: 15 * PAGE_SIZE };

    fn compute_cost(reads: &[Range<u64>]) -> u64 {
        reads.iter().map(|read| get_length(read) + MODEL.request_cost).sum()
    }

    /// Tries every subset of the gaps.
    fn find_least_cost(ranges: &[Range<u64>]) -> u64 {
        let build_reads = |merged_gaps: u32| {
            let gaps =
                ranges.windows(2).enumerate().filter(|(index, _)| merged_gaps >> index & 1 == 1);
            let gaps = gaps.map(|(_, pair)| pair[0].end..pair[1].start);
            normalize_ranges(ranges.iter().cloned().chain(gaps).collect())
        };
        let plans = (0..1 << (ranges.len() - 1)).map(build_reads);
        let plans =
            plans.filter(|reads| reads.iter().all(|read| get_length(read) <= MODEL.max_length));
        plans.map(|reads| compute_cost(&reads)).min().unwrap()
    }

    proptest! {
        #[test]
        fn plan_has_the_least_cost(ranges in generate_ranges(4)) {
            prop_assert_eq!(compute_cost(&MODEL.plan_reads(&ranges)), find_least_cost(&ranges));
        }

        #[test]
        fn plan_covers_the_ranges_with_bounded_reads(ranges in generate_ranges(150)) {
            let reads = MODEL.plan_reads(&ranges);
            prop_assert!(reads.iter().all(|read| get_length(read) <= MODEL.max_length));
            prop_assert!(reads.iter().all(|read| read.start % PAGE_SIZE == 0));
            let union = normalize_ranges([reads.clone(), ranges].concat());
            prop_assert_eq!(union, normalize_ranges(reads));
        }
    }
}
