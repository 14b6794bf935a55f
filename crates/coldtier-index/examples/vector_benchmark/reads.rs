//! The storage requests of a round, by a simple model of the storage planner.

use coldtier_index::plan::Round;

const PAGE_LENGTH: u64 = 4096;
const REQUEST_LENGTH_MAX: u64 = 1_350_000;
const REQUEST_COST: u64 = 100_000;
const ROUND_REQUEST_COUNT: u64 = 24;

/// Returns the number of requests of `round`, and their bytes. Requests cost more if they are many.
pub(crate) fn count_reads(round: &Round) -> (u64, u64) {
    let length: u64 = round.values().flatten().map(|range| range.end - range.start).sum();
    let length_max = (length / ROUND_REQUEST_COUNT * 3 / 2).clamp(REQUEST_LENGTH_MAX, 8 << 20);
    let plan_reads = |factor| merge_ranges(round, factor * REQUEST_COST, length_max);
    let mut reads = plan_reads(1);
    let byte_count_max = reads.1 * 3 / 2;
    for factor in [2, 4, 8] {
        if reads.0 > factor / 2 * ROUND_REQUEST_COUNT && plan_reads(factor).1 <= byte_count_max {
            reads = plan_reads(factor);
        }
    }
    reads
}

fn merge_ranges(round: &Round, request_cost: u64, length_max: u64) -> (u64, u64) {
    let (mut request_count, mut byte_count) = (0, 0);
    for ranges in round.values() {
        let mut extents = ranges.clone();
        extents.sort_by_key(|range| range.start);
        extents.dedup_by(|next, extent| {
            let is_merged = next.start <= extent.end + request_cost;
            if is_merged {
                extent.end = extent.end.max(next.end);
            }
            is_merged
        });
        for extent in extents {
            let length =
                (extent.end.div_ceil(PAGE_LENGTH) - extent.start / PAGE_LENGTH) * PAGE_LENGTH;
            request_count += length.div_ceil(length_max);
            byte_count += length;
        }
    }
    (request_count, byte_count)
}
