//! The storage requests of a round, by a simple model of the storage planner.

use coldtier_index::plan::Round;

const PAGE_LENGTH: u64 = 4096;

/// Returns the number of requests of `round`, and their bytes.
pub(crate) fn count_reads(round: &Round) -> (u64, u64) {
    let length: u64 = round.values().flatten().map(|range| range.end - range.start).sum();
    let request_cost = (length / 32).clamp(100_000, 800_000);
    let length_max = (length * 340_000).isqrt().clamp(1 << 20, 8 << 20);
    let reads = merge_ranges(round, request_cost, length_max);
    if reads.1 <= 2 * length { reads } else { merge_ranges(round, 100_000, length_max) }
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
