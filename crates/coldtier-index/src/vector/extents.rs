//! Chooses the clusters, or the rows, whose expected benefit exceeds their read cost.
//!
//! An item beside another costs its bytes, and an isolated one a storage request too. See
//! `journal/selection-by-value.md`.

use std::ops::Range;

/// The unneeded bytes that cost as much as one more request, as in the storage planner.
pub(crate) const REQUEST_COST: f32 = 100e3;

/// A range that may be read.
#[derive(Clone)]
pub(crate) struct WeightedRange {
    pub(crate) bytes: Range<u64>,
    /// Proportional to its expected neighbors, or infinite if it may not be dropped.
    pub(crate) weight: f32,
}

/// The terms of a choice, in bytes.
#[derive(Clone, Copy)]
pub(crate) struct Prices {
    pub(crate) request_cost: f32,
    pub(crate) bytes_per_weight: f32,
}

/// Returns the cost in bytes of reading the ascending `ranges`.
pub(crate) fn compute_read_cost<'a>(
    ranges: impl IntoIterator<Item = &'a Range<u64>>,
    request_cost: f32,
) -> f32 {
    let (mut cost, mut previous_end) = (0.0, None);
    for range in ranges {
        let gap = previous_end.replace(range.end).map(|end| measure_span(end, range.start));
        cost += gap.map_or(request_cost, |gap| select_lesser(gap, request_cost))
            + measure_span(range.start, range.end);
    }
    cost
}

/// Returns the bytes from `start` to `end`, or 0. Only a signed conversion is one instruction.
#[inline(always)]
fn measure_span(start: u64, end: u64) -> f32 {
    end.wrapping_sub(start).cast_signed().max(0) as f32
}

/// Unlike `f32::min`, this is one instruction.
#[inline(always)]
pub(super) fn select_lesser(left: f32, right: f32) -> f32 {
    if left < right { left } else { right }
}

/// Reports for each of the ascending `ranges` whether to read it. That minimizes the sum of the bytes,
/// the requests and the dropped weight.
pub(crate) fn select_ranges(ranges: &[WeightedRange], prices: Prices) -> Vec<bool> {
    let Prices { request_cost, bytes_per_weight } = prices;
    // The least cost so far if the last range is read, minus that if it is dropped.
    let (mut surplus, mut previous_end) = (f32::INFINITY, 0);
    // For each range, whether the previous one is read if this one is dropped, and if it is read.
    let mut predecessors = vec![[false; 2]; ranges.len()];
    for (WeightedRange { bytes, weight }, predecessor) in ranges.iter().zip(&mut predecessors) {
        let gap_cost = select_lesser(measure_span(previous_end, bytes.start), request_cost);
        let net_cost = measure_span(bytes.start, bytes.end) - weight * bytes_per_weight;
        *predecessor = [surplus < 0.0, surplus + gap_cost < request_cost];
        let carried_cost = if surplus > 0.0 { surplus } else { 0.0 };
        surplus = select_lesser(carried_cost + gap_cost, request_cost) + net_cost;
        previous_end = bytes.end;
    }
    let (mut selection, mut is_read) = (vec![false; ranges.len()], surplus < 0.0);
    for (is_selected, predecessor) in selection.iter_mut().zip(predecessors).rev() {
        *is_selected = is_read;
        is_read = is_read & predecessor[1] | !is_read & predecessor[0];
    }
    selection
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the ranks that remain of 100 clusters of 16 KiB, whose weights fall by 5% a rank.
    fn list_kept_ranks(locate_cluster: fn(u32) -> u32) -> Vec<u32> {
        let create_range = |&rank: &u32| {
            let start = u64::from(locate_cluster(rank)) << 14;
            WeightedRange {
                bytes: start..start + (1 << 14),
                weight: 0.05 * 0.95f32.powi(rank as i32),
            }
        };
        let mut ranks = Vec::from_iter(0..100);
        ranks.sort_by_key(|&rank| locate_cluster(rank));
        let ranges: Vec<_> = ranks.iter().map(create_range).collect();
        let prices = Prices { request_cost: 1e6, bytes_per_weight: 1e8 };
        let mut is_kept = select_ranges(&ranges, prices).into_iter();
        ranks.retain(|_| is_kept.next() == Some(true));
        ranks.sort_unstable();
        ranks
    }

    #[test]
    fn isolated_cluster_is_dropped_only_near_the_end_of_the_probe() {
        // The other clusters are adjacent, and the nearest of them enclose the farthest.
        let locate_cluster = |rank| match rank {
            2 | 90 => 1000 * rank,
            _ if rank % 2 == 0 => rank / 2,
            _ => 100 - rank / 2,
        };
        let kept = list_kept_ranks(locate_cluster);
        assert!(kept.contains(&2) && kept.contains(&99) && !kept.contains(&90));
    }
}
