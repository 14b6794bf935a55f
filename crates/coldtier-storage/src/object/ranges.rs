//! Arithmetic on byte ranges.

use std::ops::Range;

/// Returns the union of `ranges` as sorted, disjoint, non-empty ranges.
pub(crate) fn normalize_ranges(mut ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
    ranges.retain(|range| !range.is_empty());
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, previous| {
        let is_adjacent = next.start <= previous.end;
        if is_adjacent {
            previous.end = previous.end.max(next.end);
        }
        is_adjacent
    });
    ranges
}

pub(crate) fn get_length(range: &Range<u64>) -> u64 {
    range.end - range.start
}

pub(crate) fn sum_lengths(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(get_length).sum()
}

/// Returns whether `range` overlaps one of the sorted and disjoint `ranges`.
pub(crate) fn overlaps_any(ranges: &[Range<u64>], range: &Range<u64>) -> bool {
    let index = ranges.partition_point(|other| other.end <= range.start);
    ranges.get(index).is_some_and(|other| other.start < range.end)
}

/// Splits `range` at every multiple of `size`.
pub(crate) fn split_at_multiples(range: Range<u64>, size: u64) -> impl Iterator<Item = Range<u64>> {
    (range.start / size..range.end.div_ceil(size))
        .map(move |index| range.start.max(index * size)..range.end.min((index + 1) * size))
}
