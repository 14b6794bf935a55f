//! Chooses the points whose code is repeated in a second cluster.
//!
//! A cluster ranks too low for a query in the direction of a point's residual. So the second
//! residual should be short, and not parallel to the first (Sun et al., "SOAR", NeurIPS 2023).

use super::kmeans::Centroids;
use super::matrix::{PointMatrix, find_minimum};
use super::points::Points;
use super::reassignment::Clustering;
use crate::model::Result;
use crate::simd::BLOCK_ROW_COUNT;
use crate::vector::directory::pack_key;

/// The share of the points that get a replica. See `journal/replicated-codes.md`.
const REPLICATED_SHARE: f32 = 0.4;

/// The share in a column of at least this many rows, whose rounds set the tail of the latency.
const LARGE_REPLICATED_SHARE: f32 = 0.7;
const LARGE_ROW_COUNT_MIN: usize = 100_000;

/// A point's second cluster is among the half of the clusters, and at most this many, that are
/// nearest to its first.
const CANDIDATE_COUNT_MAX: usize = 1024;

/// A point's best second cluster.
struct Replica {
    /// The loss in that cluster, relative to the squared distance from the first centroid.
    loss_ratio: f32,
    label: u32,
}

/// Returns the vectors that each cluster replicates. They fill whole blocks where possible.
pub(super) fn assign_replicas(clustering: &Clustering<'_>) -> Result<Vec<Vec<u32>>> {
    let clusters = &clustering.clusters;
    let candidate_count = (clusters.len() / 2).clamp(2, CANDIDATE_COUNT_MAX);
    let replicas = clustering.visit_clusters(candidate_count, find_second_clusters)?;
    let create_key = |(replica, &index): (Option<Replica>, &u32)| {
        replica.map(|Replica { loss_ratio, label }| (pack_key(loss_ratio, index), label))
    };
    let replicas = replicas.into_iter().flatten().zip(clusters.iter().flatten());
    let mut replicas = Vec::from_iter(replicas.filter_map(create_key));
    replicas.sort_unstable_by_key(|&(key, _)| key);

    let is_large = replicas.len() >= LARGE_ROW_COUNT_MIN;
    let share = if is_large { LARGE_REPLICATED_SHARE } else { REPLICATED_SHARE };
    let selected_count = (share * replicas.len() as f32) as usize;
    let mut results = vec![(Vec::new(), 0); clusters.len()];
    for (rank, (key, label)) in replicas.into_iter().enumerate() {
        let (indexes, count) = &mut results[label as usize];
        indexes.push(key as u32);
        *count += usize::from(rank < selected_count);
    }
    let round_to_blocks = |(mut indexes, count): (Vec<u32>, usize)| {
        indexes.truncate((count + BLOCK_ROW_COUNT / 2) / BLOCK_ROW_COUNT * BLOCK_ROW_COUNT);
        indexes
    };
    Ok(results.into_iter().map(round_to_blocks).collect())
}

/// `labels` are the cluster of the points at `indexes`, and then the candidates.
fn find_second_clusters(
    centroids: &Centroids,
    points: &Points,
    indexes: &[u32],
    labels: &[u32],
) -> Vec<Option<Replica>> {
    let matrix = PointMatrix::new(&centroids.points, labels);
    let mut separations = Vec::new();
    matrix
        .visit_distances(&centroids.points, &labels[..1], |all| separations.extend_from_slice(all));
    let mut replicas = Vec::with_capacity(indexes.len());
    matrix.visit_distances(
        points,
        indexes,
        #[inline(always)]
        |distances| {
            let (first, reciprocal) = (distances[0], distances[0].recip());
            let compute_loss_ratio = |(distance, separation): (&f32, &f32)| {
                let product = (first + distance - separation) * (reciprocal / 2.0);
                distance * reciprocal + product * product
            };
            let candidates = distances[1..].iter().zip(&separations[1..]);
            let column = 1 + find_minimum(candidates.map(compute_loss_ratio));
            let loss_ratio = compute_loss_ratio((&distances[column], &separations[column]));
            replicas.push((first > 0.0).then_some(Replica { loss_ratio, label: labels[column] }));
        },
    );
    replicas
}
