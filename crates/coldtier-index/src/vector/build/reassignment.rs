//! Passes that compare every vector of a column with the centroids near its own, one cluster in
//! memory at a time.

use super::kmeans::{Centroids, TASK_CLUSTER_COUNT, move_points};
use super::loader::VectorLoader;
use super::matrix::PointMatrix;
use super::points::Points;
use crate::model::Result;

const ITERATION_COUNT: usize = 2;
const CANDIDATE_COUNT: usize = 256;

/// No move makes a cluster larger than this multiple of the mean.
const SIZE_RATIO_MAX: usize = 2;

/// Moves vectors to nearer clusters, which their partitions did not include.
pub(super) fn refine_across_partitions(
    loader: &VectorLoader<'_>,
    mut clusters: Vec<Vec<u32>>,
) -> Result<Vec<Vec<u32>>> {
    let size_max = SIZE_RATIO_MAX * clusters.iter().map(Vec::len).sum::<usize>() / clusters.len();
    for _ in 0..ITERATION_COUNT {
        let targets =
            visit_clusters(loader, &clusters, CANDIDATE_COUNT, |points, _, centroids, labels| {
                centroids.find_nearest(points, &points.list_indexes(), labels)
            })?;
        clusters = move_points(&clusters, targets, size_max);
    }
    clusters.iter_mut().for_each(|members| members.sort_unstable());
    Ok(clusters)
}

/// Calls `visit` for each cluster with its points, its vectors' indexes, all centroids, and the labels
/// of the `candidate_count` nearest ones, its own first.
pub(super) fn visit_clusters<T: Send>(
    loader: &VectorLoader<'_>,
    clusters: &[Vec<u32>],
    candidate_count: usize,
    visit: impl Fn(&Points, &[u32], &Centroids, &[u32]) -> T + Sync,
) -> Result<Vec<T>> {
    let center =
        loader.compute_center(&Vec::from_iter(clusters.iter().map(|members| members[0])))?;
    let centroids = compute_centroids(loader, clusters, &center)?;
    let labels = centroids.points.list_indexes();
    let matrix = PointMatrix::new(&centroids.points, &labels);
    let visit_cluster = |(&label, mut labels): (&u32, Vec<u32>)| {
        labels.sort_unstable_by_key(|&other| (other != label, other));
        let members = &clusters[label as usize];
        Ok(visit(&loader.load_points(members, &center)?, members, &centroids, &labels))
    };
    let tasks = Vec::from_iter(labels.chunks(TASK_CLUSTER_COUNT));
    let results = loader.parallelism.map_items(&tasks, |task| -> Vec<Result<T>> {
        task.iter()
            .zip(centroids.find_neighbors(&matrix, task, candidate_count))
            .map(visit_cluster)
            .collect()
    });
    results.into_iter().flatten().collect()
}

fn compute_centroids(
    loader: &VectorLoader<'_>,
    clusters: &[Vec<u32>],
    center: &[f32],
) -> Result<Centroids> {
    let compute_centroid = |members: &Vec<u32>| {
        let points = loader.load_points(members, center);
        points.map(|points| Centroids::compute(&points, &[points.list_indexes()]))
    };
    let mut centroids = Centroids::compute(&Points::with_capacity(loader.bit_count, 0), &[]);
    for centroid in loader.parallelism.map_items(clusters, compute_centroid) {
        centroids.append(centroid?);
    }
    Ok(centroids)
}
