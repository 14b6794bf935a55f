//! Chooses the clusters, or the rows, whose expected benefit exceeds their read cost.
//!
//! An item beside another costs its bytes, and an isolated one a storage request too. See
//! `journal/selection-by-value.md`.

use std::ops::Range;

/// The unneeded bytes that cost as much as one more request, as in the storage planner.
pub(super) const REQUEST_COST: f32 = 100e3;

/// The factor by which `bytes_per_weight` rises until little enough weight is dropped.
const BENEFIT_GROWTH_FACTOR: f32 = 1.4;
const ATTEMPT_COUNT_MAX: usize = 16;

/// A range that may be read.
#[derive(Clone)]
pub(super) struct WeightedRange {
    pub(super) bytes: Range<u64>,
    /// Proportional to its expected neighbors, or infinite if it may not be dropped.
    pub(super) weight: f32,
}

/// The terms of a choice, in bytes.
#[derive(Clone, Copy)]
pub(super) struct Prices {
    pub(super) request_cost: f32,
    pub(super) bytes_per_weight: f32,
    /// `bytes_per_weight` rises until no more than this is dropped.
    pub(super) dropped_weight_max: f32,
    /// Within that bound, it falls until the reads cost no more than this.
    pub(super) cost_max: f32,
}

/// Returns the cost in bytes of reading the ascending `ranges`.
pub(super) fn compute_read_cost<'a>(
    ranges: impl IntoIterator<Item = &'a Range<u64>>,
    request_cost: f32,
) -> f32 {
    let mut previous_end = None;
    let compute_cost = |range: &Range<u64>| {
        let gap = previous_end.replace(range.end).map(|end| range.start.saturating_sub(end) as f32);
        gap.map_or(request_cost, |gap| gap.min(request_cost)) + (range.end - range.start) as f32
    };
    ranges.into_iter().map(compute_cost).sum()
}

/// Reports for each of the ascending `ranges` whether its extent's benefit exceeds its cost.
pub(super) fn select_ranges(ranges: &[WeightedRange], mut prices: Prices) -> Vec<bool> {
    let evaluate_prices = |prices: Prices| {
        let selection = select_extents(ranges, prices);
        let filter_ranges = |expected: bool| {
            let pairs = ranges.iter().zip(&selection);
            pairs.filter_map(move |(range, &is_read)| (is_read == expected).then_some(range))
        };
        let dropped_weight: f32 = filter_ranges(false).map(|range| range.weight).sum();
        let cost =
            compute_read_cost(filter_ranges(true).map(|range| &range.bytes), prices.request_cost);
        (dropped_weight <= prices.dropped_weight_max).then_some((selection, cost))
    };
    let mut accepted = None;
    for _ in 0..ATTEMPT_COUNT_MAX {
        match evaluate_prices(prices) {
            Some((selection, cost)) if cost <= prices.cost_max => return selection,
            Some((selection, _)) => {
                accepted = Some(selection);
                prices.bytes_per_weight /= BENEFIT_GROWTH_FACTOR;
            }
            None if accepted.is_some() => break,
            None => prices.bytes_per_weight *= BENEFIT_GROWTH_FACTOR,
        }
    }
    accepted.unwrap_or_else(|| vec![true; ranges.len()])
}

/// Returns the selection that minimizes the sum of its bytes, its requests and the dropped weight.
fn select_extents(ranges: &[WeightedRange], prices: Prices) -> Vec<bool> {
    let Prices { request_cost, bytes_per_weight, .. } = prices;
    // The least cost so far if the last range is read, minus that if it is dropped.
    let (mut surplus, mut previous_end) = (f32::INFINITY, 0);
    // For each range, whether the previous one is read if this one is dropped, and if it is read.
    let mut predecessors = Vec::with_capacity(ranges.len());
    for WeightedRange { bytes, weight } in ranges {
        let gap_cost = (bytes.start.saturating_sub(previous_end) as f32).min(request_cost);
        predecessors.push([surplus < 0.0, surplus + gap_cost < request_cost]);
        let opening_cost = (surplus.max(0.0) + gap_cost).min(request_cost);
        surplus = opening_cost + (bytes.end - bytes.start) as f32 - weight * bytes_per_weight;
        previous_end = bytes.end;
    }
    let (mut selection, mut is_read) = (vec![false; ranges.len()], surplus < 0.0);
    for (is_selected, predecessor) in selection.iter_mut().zip(predecessors).rev() {
        *is_selected = is_read;
        is_read = predecessor[usize::from(is_read)];
    }
    selection
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the ranks that remain of 100 clusters of 16 KiB, whose weights fall by 5% a rank.
    fn list_kept_ranks(locate_cluster: fn(u32) -> u32, dropped_weight_max: f32) -> Vec<u32> {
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
        let prices = Prices {
            request_cost: 1e6,
            bytes_per_weight: 1e8,
            dropped_weight_max,
            cost_max: f32::INFINITY,
        };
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
        let kept = list_kept_ranks(locate_cluster, 0.03);
        assert!(kept.contains(&2) && kept.contains(&99) && !kept.contains(&90));
    }

    #[test]
    fn dropped_weight_is_bounded() {
        let kept = list_kept_ranks(|rank| 1000 * rank, 0.03);
        assert!(kept.iter().copied().eq(0..kept.len() as u32));
        assert!((65..75).contains(&kept.len()), "{} clusters", kept.len());
        assert!(list_kept_ranks(|rank| 1000 * rank, 1.0).len() < 40);
    }
}
