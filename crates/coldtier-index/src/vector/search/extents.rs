//! Drops the clusters that are not worth their reads.
//!
//! In a large segment, the clusters at the end of a probe rarely hold a neighbor, and many lie far
//! from the others, so that each costs a storage request. The choice does not depend on the cache:
//! a query has the same result cold and warm. See `journal/cold-queries.md`.

use std::ops::Range;

/// The unneeded bytes that cost as much as one more request.
const REQUEST_COST: f64 = (1 << 20) as f64;

/// The most neighbors in dropped clusters, as a multiple of those beyond the end of the probe.
const DROPPED_WEIGHT_MAX: f32 = 0.75;

/// The range and the resolution of the search for the bytes that a unit of weight is worth.
const BYTES_PER_WEIGHT_LOG2: Range<f32> = 16.0..32.0;
const BISECTION_COUNT: usize = 8;

/// A cluster of a probe.
pub(super) struct RankedCluster {
    pub(super) positions: Range<u32>,
    pub(super) bytes: Range<u64>,
    pub(super) match_count: usize,
}

/// A cluster in stored order.
struct WeightedCluster {
    rank: usize,
    bytes: Range<u64>,
    weight: f32,
}

/// Keeps those of `clusters`, which are nearest first, that lie in the cheapest extents that omit
/// at most [`DROPPED_WEIGHT_MAX`].
pub(super) fn retain_cheap_clusters(clusters: &mut Vec<RankedCluster>) {
    let weighted = weigh_clusters(clusters);
    let mut is_kept = vec![true; clusters.len()];
    let Range { start: mut low, end: mut high } = BYTES_PER_WEIGHT_LOG2;
    for _ in 0..BISECTION_COUNT {
        let middle = low.midpoint(high);
        let selection = select_extents(&weighted, middle.exp2());
        let dropped = weighted.iter().filter(|cluster| !selection[cluster.rank]);
        if dropped.map(|cluster| cluster.weight).sum::<f32>() <= DROPPED_WEIGHT_MAX {
            (high, is_kept) = (middle, selection);
        } else {
            low = middle;
        }
    }
    let mut is_kept = is_kept.into_iter();
    clusters.retain(|_| is_kept.next() == Some(true));
}

/// The neighbors beyond a fraction `x` of a probe's matches are about `1 / x` times those beyond
/// its end. A cluster's weight is its part of that.
fn weigh_clusters(clusters: &[RankedCluster]) -> Vec<WeightedCluster> {
    let total_count = clusters.iter().map(|cluster| cluster.match_count).sum::<usize>() as f32;
    let mut preceding_count = 0.0;
    let weigh_cluster = |(rank, cluster): (usize, &RankedCluster)| {
        let start_count = f32::max(preceding_count, 0.5);
        preceding_count += cluster.match_count as f32;
        let weight = total_count / start_count - total_count / preceding_count;
        WeightedCluster { rank, bytes: cluster.bytes.clone(), weight }
    };
    let mut weighted: Vec<_> = clusters.iter().enumerate().map(weigh_cluster).collect();
    weighted.sort_unstable_by_key(|cluster| cluster.bytes.start);
    weighted
}

/// Returns, by rank, whether a cluster is in the extents that minimize the sum of their bytes, their
/// requests and the dropped weight.
fn select_extents(clusters: &[WeightedCluster], bytes_per_weight: f32) -> Vec<bool> {
    // The least costs so far if the last cluster is dropped, and if it is read.
    let (mut dropped_cost, mut read_cost, mut previous_end) = (0.0f64, f64::INFINITY, 0);
    // For each cluster and each of those cases, whether the previous cluster is read.
    let mut predecessors = Vec::with_capacity(clusters.len());
    for WeightedCluster { bytes, weight, .. } in clusters {
        let gap_cost = (bytes.start.saturating_sub(previous_end) as f64).min(REQUEST_COST);
        let (continued_cost, opened_cost) = (read_cost + gap_cost, dropped_cost + REQUEST_COST);
        predecessors.push([read_cost < dropped_cost, continued_cost < opened_cost]);
        dropped_cost = dropped_cost.min(read_cost) + f64::from(weight * bytes_per_weight);
        read_cost = continued_cost.min(opened_cost) + (bytes.end - bytes.start) as f64;
        previous_end = bytes.end;
    }
    let (mut selection, mut is_read) = (vec![false; clusters.len()], read_cost < dropped_cost);
    for (cluster, predecessor) in clusters.iter().zip(predecessors).rev() {
        selection[cluster.rank] = is_read;
        is_read = predecessor[usize::from(is_read)];
    }
    selection
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the ranks that remain of clusters of 16 KiB, given by their stored index.
    fn list_kept_ranks(indexes: impl Iterator<Item = u64>) -> Vec<u32> {
        let create_cluster = |(rank, index): (u32, u64)| RankedCluster {
            positions: rank..rank + 1,
            bytes: index << 14..(index + 1) << 14,
            match_count: 100,
        };
        let mut clusters = (0..).zip(indexes).map(create_cluster).collect();
        retain_cheap_clusters(&mut clusters);
        clusters.iter().map(|cluster| cluster.positions.start).collect()
    }

    #[test]
    fn isolated_cluster_is_dropped_only_near_the_end_of_the_probe() {
        // The other clusters are adjacent, and the nearest of them enclose the farthest.
        let locate_cluster = |rank| match rank {
            2 | 90 => 1000 * rank,
            _ if rank % 2 == 0 => rank / 2,
            _ => 100 - rank / 2,
        };
        let kept = list_kept_ranks((0..100).map(locate_cluster));
        assert!(kept.contains(&2) && kept.contains(&99) && !kept.contains(&90));
    }

    #[test]
    fn dropped_weight_is_bounded() {
        let kept = list_kept_ranks((0..100).map(|rank| 1000 * rank));
        assert!(kept.iter().copied().eq(0..kept.len() as u32));
        assert!(100.0 / kept.len() as f32 - 1.0 <= DROPPED_WEIGHT_MAX);
    }
}
