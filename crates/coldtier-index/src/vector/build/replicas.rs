//! Chooses the points whose code is repeated in a second cluster.
//!
//! A cluster ranks too low for a query in the direction of a point's residual. So the second
//! residual should be short, and not parallel to the first (Sun et al., "SOAR", NeurIPS 2023).

use super::kmeans::Centroids;
use super::loader::VectorLoader;
use super::matrix::PointMatrix;
use super::points::Points;
use super::reassignment::visit_clusters;
use crate::model::Result;
use crate::vector::directory::pack_key;
use crate::vector::simd::BLOCK_ROW_COUNT;

/// The share of the points that get a replica. See `journal/replicated-codes.md`.
const REPLICATED_SHARE: f32 = 0.4;

/// A point's second cluster is among the half of the clusters, and at most this many, that are
/// nearest to its first.
const CANDIDATE_COUNT_MAX: usize = 512;

/// A point's best second cluster.
struct Replica {
    /// The loss in that cluster, relative to the squared distance from the first centroid.
    loss_ratio: f32,
    index: u32,
    label: u32,
}

/// Returns the points that each of `clusters` replicates. They fill whole blocks where possible.
pub(super) fn assign_replicas(
    loader: &VectorLoader<'_>,
    clusters: &[Vec<u32>],
) -> Result<Vec<Vec<u32>>> {
    let candidate_count = (clusters.len() / 2).clamp(2, CANDIDATE_COUNT_MAX);
    let replicas = visit_clusters(loader, clusters, candidate_count, find_second_clusters)?;
    let mut replicas: Vec<_> = replicas.into_iter().flatten().collect();
    replicas.sort_unstable_by_key(|replica| pack_key(replica.loss_ratio, replica.index));

    let selected_count = (REPLICATED_SHARE * replicas.len() as f32) as usize;
    let mut results = vec![(Vec::new(), 0); clusters.len()];
    for (rank, replica) in replicas.into_iter().enumerate() {
        let (indexes, count) = &mut results[replica.label as usize];
        indexes.push(replica.index);
        *count += usize::from(rank < selected_count);
    }
    let round_to_blocks = |(mut indexes, count): (Vec<u32>, usize)| {
        indexes.truncate((count + BLOCK_ROW_COUNT / 2) / BLOCK_ROW_COUNT * BLOCK_ROW_COUNT);
        indexes
    };
    Ok(results.into_iter().map(round_to_blocks).collect())
}

/// `labels` are the cluster of `points`, which are the vectors `indexes`, and then the candidates.
fn find_second_clusters(
    points: &Points,
    indexes: &[u32],
    centroids: &Centroids,
    labels: &[u32],
) -> Vec<Replica> {
    let matrix = PointMatrix::new(&centroids.points, labels);
    let mut separations = Vec::new();
    matrix
        .visit_distances(&centroids.points, &labels[..1], |all| separations.extend_from_slice(all));
    let (mut replicas, mut remaining) = (Vec::with_capacity(indexes.len()), indexes.iter());
    matrix.visit_distances(points, &points.list_indexes(), |distances| {
        let first = distances[0];
        let compute_loss = |column: usize| {
            let product = (first + distances[column] - separations[column]) / 2.0;
            (distances[column] + product * product / first, labels[column])
        };
        let best = (1..labels.len()).map(compute_loss).min_by(|a, b| a.0.total_cmp(&b.0));
        if let Some((&index, (loss, label))) = remaining.next().zip(best).filter(|_| first > 0.0) {
            replicas.push(Replica { loss_ratio: loss / first, index, label });
        }
    });
    replicas
}
