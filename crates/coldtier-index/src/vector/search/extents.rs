//! Drops the clusters that are not worth their reads.
//!
//! In a large segment, the clusters at the end of a probe rarely hold a neighbor, and many lie far
//! from the others, so that each costs a storage request. See `journal/cold-queries.md`.

use std::ops::Range;

use super::selection::RankedCluster;

/// The unneeded bytes that cost as much as one more request.
const REQUEST_COST: f64 = 1e6;

/// The factor by which the worth of the weight rises until little enough of it is dropped.
const WORTH_FACTOR: f64 = 1.5;
const ATTEMPT_COUNT_MAX: i32 = 12;

/// Keeps those of `clusters` that lie in extents that are worth their cost at `bytes_per_weight`,
/// or at a higher rate if that would drop more than `dropped_weight_max`.
pub(super) fn retain_cheap_clusters(
    clusters: &mut Vec<RankedCluster>,
    bytes_per_weight: f64,
    dropped_weight_max: f32,
) {
    let mut stored: Vec<_> = clusters
        .iter()
        .enumerate()
        .map(|(rank, cluster)| StoredCluster {
            rank,
            bytes: cluster.bytes.clone(),
            weight: cluster.weight,
        })
        .collect();
    stored.sort_unstable_by_key(|cluster| cluster.bytes.start);
    for attempt in 0..ATTEMPT_COUNT_MAX {
        let selection = select_extents(&stored, bytes_per_weight * WORTH_FACTOR.powi(attempt));
        let dropped = stored.iter().filter(|cluster| !selection[cluster.rank]);
        if dropped.map(|cluster| cluster.weight).sum::<f32>() <= dropped_weight_max {
            let mut is_kept = selection.into_iter();
            return clusters.retain(|_| is_kept.next() == Some(true));
        }
    }
}

/// A cluster in stored order.
struct StoredCluster {
    rank: usize,
    bytes: Range<u64>,
    weight: f32,
}

/// Returns, by rank, whether a cluster is in the extents that minimize the sum of their bytes, their
/// requests and the dropped weight.
fn select_extents(clusters: &[StoredCluster], bytes_per_weight: f64) -> Vec<bool> {
    // The least costs so far if the last cluster is dropped, and if it is read.
    let (mut dropped_cost, mut read_cost, mut previous_end) = (0.0f64, f64::INFINITY, 0);
    // For each cluster and each of those cases, whether the previous cluster is read.
    let mut predecessors = Vec::with_capacity(clusters.len());
    for StoredCluster { bytes, weight, .. } in clusters {
        let gap_cost = (bytes.start.saturating_sub(previous_end) as f64).min(REQUEST_COST);
        let (continued_cost, opened_cost) = (read_cost + gap_cost, dropped_cost + REQUEST_COST);
        predecessors.push([read_cost < dropped_cost, continued_cost < opened_cost]);
        dropped_cost = dropped_cost.min(read_cost) + f64::from(*weight) * bytes_per_weight;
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

    /// Returns the ranks that remain of 100 clusters of 16 KiB, whose weights fall by 5% a rank.
    fn list_kept_ranks(locate_cluster: fn(u32) -> u32, dropped_weight_max: f32) -> Vec<u32> {
        let create_cluster = |rank| {
            let start = u64::from(locate_cluster(rank)) << 14;
            let weight = 0.05 * 0.95f32.powi(rank as i32);
            RankedCluster { positions: rank..rank + 1, bytes: start..start + (1 << 14), weight }
        };
        let mut clusters: Vec<_> = (0..100).map(create_cluster).collect();
        retain_cheap_clusters(&mut clusters, 1e8, dropped_weight_max);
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
