//! Drops the clusters that are not worth their reads.
//!
//! In a large segment, the clusters at the end of a probe rarely hold a neighbor, and many lie far
//! from the others, so that each costs a storage request. The choice does not depend on the cache:
//! a query has the same result cold and warm. See `journal/cold-queries.md`.

use std::ops::Range;

use crate::vector::depth::NeighborModel;

/// The unneeded bytes that cost as much as one more request.
const REQUEST_COST: f64 = (768 << 10) as f64;

/// The most neighbors in clusters that are not read, as a share of all. The model overestimates it.
const MISSED_SHARE_MAX: f64 = 0.03;

/// Behind a sparse filter, or one that removes most near rows, ranks predict the neighbors less well.
/// The share then falls by up to this factor.
const FILTERED_SHARE_FACTOR_MIN: f64 = 0.4;
const SPARSE_SELECTIVITY_MAX: f64 = 0.005;

/// This many leading matches per neighbor are always read. The model would give a few near matches
/// more neighbors than they have rows, so they get the weight per row of the last of them.
const REQUIRED_MATCHES_PER_NEIGHBOR: usize = 10;

/// The range and the resolution of the search for the bytes that all neighbors are worth.
const TOTAL_WORTH_LOG2: Range<f64> = 22.0..38.0;
const BISECTION_COUNT: usize = 8;

/// A cluster of a probe.
pub(super) struct RankedCluster {
    pub(super) positions: Range<u32>,
    pub(super) bytes: Range<u64>,
    pub(super) match_count: usize,
    /// The rows, matching or not, of this cluster and all nearer ones.
    pub(super) depth: u32,
}

/// A cluster in stored order.
struct WeightedCluster {
    rank: usize,
    bytes: Range<u64>,
    weight: f64,
}

/// Keeps those of `clusters`, which are nearest first, that lie in the cheapest extents that miss at
/// most [`MISSED_SHARE_MAX`] of `neighbor_count` neighbors among the segment's `match_count` matches.
pub(super) fn retain_cheap_clusters(
    clusters: &mut Vec<RankedCluster>,
    model: NeighborModel,
    neighbor_count: usize,
    match_count: usize,
) {
    let mut required_count = 0;
    let last_required_rank = clusters.iter().position(|cluster| {
        required_count += cluster.match_count;
        required_count / REQUIRED_MATCHES_PER_NEIGHBOR >= neighbor_count
    });
    let Some(last_required_rank) = last_required_rank else { return };
    let (mut weighted, total_weight) = weigh_clusters(clusters, model, last_required_rank);
    if total_weight < f64::EPSILON {
        return;
    }

    let missed_share = compute_missed_share(
        match_count as f64 / f64::from(model.row_count),
        required_count as f64 / f64::from(clusters[last_required_rank].depth),
    );
    let unprobed_count = match_count - clusters.iter().map(|c| c.match_count).sum::<usize>();
    let end_depth = clusters.last().map_or(0, |cluster| cluster.depth);
    let unprobed_weight = unprobed_count as f64 * model.compute_row_weight(end_depth..u32::MAX);
    let dropped_weight_max = missed_share * (total_weight + unprobed_weight) - unprobed_weight;

    weighted.sort_unstable_by_key(|cluster| cluster.bytes.start);
    let mut is_kept = vec![true; clusters.len()];
    let Range { start: mut low, end: mut high } = TOTAL_WORTH_LOG2;
    for _ in 0..BISECTION_COUNT {
        let middle = low.midpoint(high);
        let selection = select_extents(&weighted, middle.exp2() / total_weight);
        let dropped = weighted.iter().filter(|cluster| !selection[cluster.rank]);
        if dropped.map(|cluster| cluster.weight).sum::<f64>() <= dropped_weight_max {
            (high, is_kept) = (middle, selection);
        } else {
            low = middle;
        }
    }
    let mut is_kept = is_kept.into_iter();
    clusters.retain(|_| is_kept.next() == Some(true));
}

/// `leading_selectivity` is the share of matches among the rows up to the last required cluster.
fn compute_missed_share(selectivity: f64, leading_selectivity: f64) -> f64 {
    let density =
        if selectivity > SPARSE_SELECTIVITY_MAX { leading_selectivity / selectivity } else { 0.0 };
    // Half of the mean density is within the variation of a directory.
    MISSED_SHARE_MAX * (2.0 * density).clamp(FILTERED_SHARE_FACTOR_MIN, 1.0)
}

/// Returns the clusters, of which the required ones have infinite weight, and their total weight
/// without that.
fn weigh_clusters(
    clusters: &[RankedCluster],
    model: NeighborModel,
    last_required_rank: usize,
) -> (Vec<WeightedCluster>, f64) {
    let mut total_weight = 0.0;
    let weigh_cluster = |(rank, cluster): (usize, &RankedCluster)| {
        let RankedCluster { positions, depth, .. } = &clusters[rank.max(last_required_rank)];
        let row_weight = model.compute_row_weight(depth - positions.len() as u32..*depth);
        let weight = cluster.match_count as f64 * row_weight;
        total_weight += weight;
        let weight = if rank <= last_required_rank { f64::INFINITY } else { weight };
        WeightedCluster { rank, bytes: cluster.bytes.clone(), weight }
    };
    let weighted = clusters.iter().enumerate().map(weigh_cluster).collect();
    (weighted, total_weight)
}

/// Returns, by rank, whether a cluster is in the extents that minimize the sum of their bytes, their
/// requests and the dropped weight.
fn select_extents(clusters: &[WeightedCluster], bytes_per_weight: f64) -> Vec<bool> {
    // The least costs so far if the last cluster is dropped, and if it is read.
    let (mut dropped_cost, mut read_cost, mut previous_end) = (0.0f64, f64::INFINITY, 0);
    // For each cluster and each of those cases, whether the previous cluster is read.
    let mut predecessors = Vec::with_capacity(clusters.len());
    for WeightedCluster { bytes, weight, .. } in clusters {
        let gap_cost = (bytes.start.saturating_sub(previous_end) as f64).min(REQUEST_COST);
        let (continued_cost, opened_cost) = (read_cost + gap_cost, dropped_cost + REQUEST_COST);
        predecessors.push([read_cost < dropped_cost, continued_cost < opened_cost]);
        dropped_cost = dropped_cost.min(read_cost) + weight * bytes_per_weight;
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
    use crate::vector::depth::ProbeDepths;

    const CLUSTER_ROW_COUNT: u32 = 100;

    /// Returns the ranks that remain of clusters of 16 KiB, given by their rank among 1,000, their
    /// stored index and their matches. The calibrated depth is 100 clusters.
    fn list_kept_ranks(clusters: impl Iterator<Item = (u32, u64, usize)>) -> Vec<u32> {
        let create_cluster = |(rank, index, match_count): (u32, u64, usize)| RankedCluster {
            positions: rank..rank + CLUSTER_ROW_COUNT,
            bytes: index << 14..(index + 1) << 14,
            match_count,
            depth: (rank + 1) * CLUSTER_ROW_COUNT,
        };
        let mut clusters: Vec<_> = clusters.map(create_cluster).collect();
        let match_count = clusters.iter().map(|cluster| cluster.match_count).sum();
        let model =
            ProbeDepths([100 * CLUSTER_ROW_COUNT; _]).create_model(1000 * CLUSTER_ROW_COUNT);
        retain_cheap_clusters(&mut clusters, model.unwrap(), 10, match_count);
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
        let kept = list_kept_ranks((0..100).map(|rank| (rank, locate_cluster(rank).into(), 100)));
        assert!(kept.contains(&2) && kept.contains(&99) && !kept.contains(&90));
    }

    #[test]
    fn dropped_weight_is_bounded() {
        let kept = list_kept_ranks((0..1000).map(|rank| (rank, 1000 * u64::from(rank), 100)));
        assert!(kept.iter().copied().eq(0..kept.len() as u32));
        assert!((60..75).contains(&kept.len()), "{} clusters", kept.len());
    }

    #[test]
    fn few_near_matches_do_not_displace_the_far_ones() {
        let far = (500..600).map(|rank| (rank, 1000 * u64::from(rank), 100));
        assert!(list_kept_ranks([(0, 0, 3)].into_iter().chain(far)).len() > 75);
    }
}
