//! A copy of the storage planner for an unthrottled, unstriped object.

use std::ops::Range;

const PAGE_SIZE: u64 = 4096;

pub(crate) fn sum_lengths(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(|range| range.end - range.start).sum()
}

pub(crate) fn align_ranges(ranges: &[Range<u64>]) -> Vec<Range<u64>> {
    let align = |r: &Range<u64>| r.start / PAGE_SIZE * PAGE_SIZE..r.end.next_multiple_of(PAGE_SIZE);
    let mut ranges = Vec::from_iter(ranges.iter().filter(|r| !r.is_empty()).map(align));
    ranges.sort_by_key(|range| range.start);
    ranges.dedup_by(|next, last| {
        let is_joined = next.start <= last.end;
        last.end = if is_joined { last.end.max(next.end) } else { last.end };
        is_joined
    });
    ranges
}

pub(crate) fn plan_round(ranges: &[Range<u64>], object_length: u64) -> Vec<Range<u64>> {
    if !ranges.is_empty() && object_length <= 330 * PAGE_SIZE {
        return Vec::from_iter(std::iter::once(0..object_length));
    }
    let needed_bytes = sum_lengths(ranges);
    let max_length = (needed_bytes * 340_000).isqrt().clamp(1 << 20, 8 << 20);
    let reads = plan_reads(ranges, max_length, (needed_bytes / 32).clamp(100_000, 800_000));
    if sum_lengths(&reads) <= 2 * needed_bytes {
        reads
    } else {
        plan_reads(ranges, max_length, 100_000)
    }
}

fn plan_reads(ranges: &[Range<u64>], max_length: u64, request_cost: u64) -> Vec<Range<u64>> {
    let mut best = vec![(0, 0)];
    for (last, range) in ranges.iter().enumerate() {
        let length_max = (range.end - range.start).max(8 * max_length);
        let extents = (0..=last).rev().map(|first| (range.end - ranges[first].start, first));
        let cheapest = extents
            .take_while(|&(length, _)| length <= length_max)
            .map(|(length, first)| {
                (best[first].0 + length + request_cost * length.div_ceil(max_length), first)
            })
            .min();
        best.extend(cheapest);
    }
    let (mut reads, mut count) = (Vec::new(), ranges.len());
    while count > 0 {
        let (start, end) = (ranges[best[count].1].start, ranges[count - 1].end);
        let length = (end - start).div_ceil((end - start).div_ceil(max_length));
        reads.extend(
            (start..end).step_by(length as usize).map(|start| start..end.min(start + length)),
        );
        count = best[count].1;
    }
    reads
}
