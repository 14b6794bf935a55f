//! Chooses the GETs of one round.
//!
//! A round lasts as long as its longest GET, so that length is bounded. Within the bound, the plan
//! minimizes `bytes + request_cost * requests`. See `journal/read-planner.md`.

use std::ops::Range;

use super::extent_map::get_length;
use super::pages::PAGE_SIZE;

/// The longest GET is a third of its round's bytes, within this range: 15 to 19 ms at 90 MB/s.
const FOREGROUND_READ_LENGTHS: Range<u64> = 1_350_000..1_750_000;
const SMALL_ROUND_REQUEST_COUNT: u64 = 3;
/// A medium round has this many GETs, until they take 22 ms.
const MEDIUM_ROUND_REQUEST_COUNT: u64 = 7;
const MEDIUM_READ_LENGTH_MAX: u64 = 2_000_000;
/// A round that needs more GETs of that length than this lengthens them further, up to 70 ms.
const LARGE_ROUND_REQUEST_COUNT: u64 = 20;
const FOREGROUND_READ_LENGTH_MAX: u64 = 6 << 20;
/// Shorter gaps between ranges are usually read, so they count toward a medium or large round.
const READ_GAP_LENGTH_MAX: u64 = 256 << 10;
/// Bounds the planning time. Ranges are joined into extents of at most this many GETs.
const EXTENT_REQUEST_COUNT_MAX: u64 = 8;
/// Scales the length and the request cost while requests are the scarce resource.
const PRESSURE_FACTOR: u64 = 3;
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
        request_cost: u64,
        is_request_limited: bool,
    ) -> Self {
        let byte_count: u64 = ranges.iter().map(get_length).sum();
        let gaps = ranges.windows(2).map(|pair| pair[1].start - pair[0].end);
        let read_bytes = byte_count + gaps.filter(|&gap| gap <= READ_GAP_LENGTH_MAX).sum::<u64>();
        let length = byte_count
            .div_ceil(SMALL_ROUND_REQUEST_COUNT)
            .clamp(FOREGROUND_READ_LENGTHS.start, FOREGROUND_READ_LENGTHS.end)
            .max(read_bytes.div_ceil(MEDIUM_ROUND_REQUEST_COUNT).min(MEDIUM_READ_LENGTH_MAX))
            .max(read_bytes.div_ceil(LARGE_ROUND_REQUEST_COUNT))
            .min(FOREGROUND_READ_LENGTH_MAX);
        let factor = if is_request_limited { PRESSURE_FACTOR } else { 1 };
        Self {
            max_length: (factor * length).next_multiple_of(PAGE_SIZE),
            request_cost: factor * request_cost,
        }
    }

    /// Returns this model with GETs of at most `max_length` bytes.
    pub(super) fn limit_length(self, max_length: u64) -> Self {
        Self { max_length: self.max_length.min(max_length).next_multiple_of(PAGE_SIZE), ..self }
    }

    /// Lets GETs reach `length`, within the limit of a foreground read.
    pub(super) fn allow_length(self, length: u64) -> Self {
        let length = length.min(FOREGROUND_READ_LENGTH_MAX).next_multiple_of(PAGE_SIZE);
        Self { max_length: self.max_length.max(length), ..self }
    }

    /// Lowers the request cost until the GETs of `ranges` total at most `max_bytes`, unless that
    /// takes more than `max_count` of them.
    pub(super) fn limit_bytes(self, ranges: &[Range<u64>], max_bytes: u64, max_count: u64) -> Self {
        let Some(mut spare_bytes) = max_bytes.checked_sub(ranges.iter().map(get_length).sum())
        else {
            return self;
        };
        // Reading a gap saves at most one GET, so no plan reads one above the request cost.
        let mut gaps: Vec<_> = ranges.windows(2).map(|pair| pair[1].start - pair[0].end).collect();
        gaps.sort_unstable();
        for &gap in &gaps {
            if gap > spare_bytes {
                let request_cost = self.request_cost.min(gap - 1);
                let extent_count = 1 + gaps.iter().filter(|&&other| other >= gap).count() as u64;
                let request_count = extent_count + max_bytes / self.max_length;
                return if request_count <= max_count {
                    Self { request_cost, ..self }
                } else {
                    self
                };
            }
            spare_bytes -= gap;
        }
        self
    }

    /// Returns GETs that cover `ranges`, which are sorted, disjoint and page-aligned.
    pub(super) fn plan_reads(self, ranges: &[Range<u64>]) -> Vec<Range<u64>> {
        // `best[n]` is the least cost of the first `n` ranges, and the first range of its last extent.
        let mut best = vec![(0, 0)];
        for (last, range) in ranges.iter().enumerate() {
            let length_max = get_length(range).max(EXTENT_REQUEST_COUNT_MAX * self.max_length);
            let extents = (0..=last).rev().map(|first| (range.end - ranges[first].start, first));
            let cheapest = extents
                .take_while(|&(length, _)| length <= length_max)
                .map(|(length, first)| (best[first].0 + self.compute_cost(length), first))
                .min();
            best.extend(cheapest);
        }
        let mut extents = Vec::new();
        let mut remaining_count = ranges.len();
        while remaining_count > 0 {
            let (_, first) = best[remaining_count];
            extents.push(ranges[first].start..ranges[remaining_count - 1].end);
            remaining_count = first;
        }
        extents.iter().rev().flat_map(|extent| self.split_evenly(extent)).collect()
    }

    /// Returns the cost of reading an extent of `length` bytes.
    fn compute_cost(self, length: u64) -> u64 {
        length + self.request_cost * length.div_ceil(self.max_length)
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
        reads.iter().map(|read| MODEL.compute_cost(get_length(read))).sum()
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
        plans.map(|reads| compute_cost(&reads)).min().unwrap()
    }

    #[test]
    fn byte_limit_is_ignored_if_it_takes_too_many_requests() {
        let ranges: Vec<_> =
            (0..10).map(|index| 4 * index * PAGE_SIZE..(4 * index + 1) * PAGE_SIZE).collect();
        let count_reads = |max_count| {
            MODEL.limit_bytes(&ranges, 10 * PAGE_SIZE, max_count).plan_reads(&ranges).len()
        };
        assert_eq!([count_reads(10), count_reads(9)], [10, 1]);
    }

    proptest! {
        #[test]
        fn plan_is_within_a_feasible_byte_limit(ranges in generate_ranges(4), spare_pages in 0..40u64) {
            let max_bytes = ranges.iter().map(get_length).sum::<u64>() + spare_pages * PAGE_SIZE;
            let reads = MODEL.limit_bytes(&ranges, max_bytes, u64::MAX).plan_reads(&ranges);
            prop_assert!(reads.iter().map(get_length).sum::<u64>() <= max_bytes);
        }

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
