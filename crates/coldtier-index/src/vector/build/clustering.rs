//! Hierarchical balanced k-means.
//!
//! A column that exceeds the memory limit is split into partitions by streaming passes. Each
//! partition is then loaded, split recursively into clusters, and refined as a whole.

use super::cluster_order::order_clusters;
use super::kmeans::{Centroids, Refinement, refine_clusters, trim_clusters};
use super::loader::{VectorLoader, select_sample};
use super::points::Points;
use super::reassignment::Clustering;
use crate::model::Result;

/// The mean cluster size of a column that is scanned whole. Each cluster adds a stored centroid.
const UNROUTED_CLUSTER_SIZE: usize = 64;

/// The mean cluster size at [`REFERENCE_ROW_COUNT`] rows. It grows with their number to the power of
/// 3/8, which balances the bytes of the directory and of the probed clusters.
const REFERENCE_CLUSTER_SIZE: f32 = 48.0;
const REFERENCE_ROW_COUNT: f32 = 50_000.0;
const CLUSTER_SIZE_MAX: usize = 4096;

/// Without routing, clusters grow to stay at this count, whose directory fits in the root.
const UNROUTED_CLUSTER_COUNT_MAX: usize = 2400;

/// A column of at most this many rows is one cluster.
const SINGLE_CLUSTER_SIZE_MAX: usize = 512;

/// The refinement within a partition, and that across partitions. The splits leave many rows in a cluster
/// that is far from their best one, and a probe misses those. See `journal/cluster-refinement.md`.
const WIDE_REFINEMENTS: [Refinement; 2] = [
    Refinement { iteration_count: 4, candidate_count: 256 },
    Refinement { iteration_count: 3, candidate_count: 1024 },
];
const NARROW_REFINEMENTS: [Refinement; 2] = [
    Refinement { iteration_count: 5, candidate_count: 48 },
    Refinement { iteration_count: 2, candidate_count: 256 },
];

/// A smaller column saves few bytes, and during a load it is soon merged again.
const WIDE_REFINEMENT_ROW_COUNT_MIN: usize = 40_000;

const BRANCH_COUNT_MAX: usize = 16;

/// Bounds the recursion on data from which k-means separates only a few points at a time.
const LEVEL_COUNT_MAX: usize = 12;

/// The limits of the points in memory. Refinement is quadratic in their number of clusters.
const PARTITION_LENGTH_MAX: usize = 64 << 20;
const PARTITION_SIZE_MAX: usize = 128 << 10;

/// In a column of many partitions, one fills the cores during the serial steps of another.
const CONCURRENT_PARTITIONS_MAX: usize = 3;
const PARTITIONS_PER_TASK_MIN: usize = 5;

/// The number of vectors from which the centroids of partitions are trained.
const PARTITION_SAMPLE_COUNT: usize = 2048;

/// Groups `indexes` into non-empty clusters, with near ones adjacent. Each is in ascending order.
pub(super) fn cluster_vectors(
    loader: &VectorLoader<'_>,
    indexes: Vec<u32>,
    is_routed: bool,
    is_provisional: bool,
) -> Result<Vec<Vec<u32>>> {
    if indexes.len() <= SINGLE_CLUSTER_SIZE_MAX {
        return Ok(Vec::from_iter((!indexes.is_empty()).then_some(indexes)));
    }
    let cluster_size = if is_routed {
        let ratio = (indexes.len() as f32 / REFERENCE_ROW_COUNT).max(1.0);
        (REFERENCE_CLUSTER_SIZE * (ratio * ratio * ratio).sqrt().sqrt().sqrt()) as usize
    } else {
        UNROUTED_CLUSTER_SIZE.max(indexes.len() / UNROUTED_CLUSTER_COUNT_MAX)
    };
    let cluster_size = cluster_size.min(CLUSTER_SIZE_MAX);
    let is_wide = is_routed && indexes.len() >= WIDE_REFINEMENT_ROW_COUNT_MIN;
    let [refinement, global_refinement] =
        if is_wide { WIDE_REFINEMENTS } else { NARROW_REFINEMENTS };
    let center = &loader.compute_center(&indexes)?;
    let mut clustering =
        Splitter { loader, center, cluster_size, refinement }.split_vectors(&indexes, 0)?;
    if !is_provisional {
        clustering.refine_across_partitions(global_refinement)?;
    }
    let order = order_clusters(&clustering.centroids.points);
    let mut clusters = clustering.clusters;
    Ok(order.into_iter().map(|label| std::mem::take(&mut clusters[label as usize])).collect())
}

struct Splitter<'a> {
    loader: &'a VectorLoader<'a>,
    center: &'a [f32],
    cluster_size: usize,
    refinement: Refinement,
}

impl<'a> Splitter<'a> {
    /// Clusters the vectors `indexes`, which may exceed the memory limit.
    fn split_vectors(&self, indexes: &[u32], level: usize) -> Result<Clustering<'a>> {
        let Self { loader, center, .. } = *self;
        let size_max = PARTITION_SIZE_MAX.min(PARTITION_LENGTH_MAX / loader.bit_count);
        if indexes.len() <= size_max {
            return self.cluster_partition(indexes, level);
        }

        let sample = loader.load_points(&select_sample(indexes, PARTITION_SAMPLE_COUNT), center)?;
        let branch_count = (2 * indexes.len()).div_ceil(size_max).min(2 * BRANCH_COUNT_MAX);
        let centroids = Centroids::train(&sample, &sample.list_indexes(), branch_count);
        let labels = loader.parallelism.map_chunks(indexes, |chunk| {
            let points = loader.load_points(chunk, center)?;
            Ok(centroids.label_points(&points, &points.list_indexes()))
        });
        let labels = labels.into_iter().collect::<Result<Vec<_>>>()?.concat();
        let partitions = form_branches(&centroids, indexes, labels, level, size_max);
        let task_count_max = if level == 0 { CONCURRENT_PARTITIONS_MAX } else { 1 };
        let task_length = partitions.len().div_ceil(task_count_max).max(PARTITIONS_PER_TASK_MIN);
        let cluster_partitions = |partitions: &&[Vec<u32>]| -> Result<Vec<_>> {
            let parts = partitions.iter().map(|partition| self.split_vectors(partition, level + 1));
            parts.map(|part| part.map(|part| (part.clusters, part.centroids))).collect()
        };
        let tasks = Vec::from_iter(partitions.chunks(task_length));
        let parts = loader.parallelism.map_items(&tasks, cluster_partitions).into_iter();
        let (clusters, centroids): (Vec<_>, Vec<_>) =
            parts.collect::<Result<Vec<_>>>()?.into_iter().flatten().unzip();
        let (clusters, centroids) =
            (clusters.concat(), Centroids::concatenate(loader.bit_count, &centroids));
        Ok(Clustering { loader, center, clusters, centroids, partition: None })
    }

    fn cluster_partition(&self, indexes: &[u32], level: usize) -> Result<Clustering<'a>> {
        let Self { loader, center, cluster_size, refinement } = *self;
        let points = loader.load_points(indexes, center)?;
        let mut groups = self.split_points(&points, &points.list_indexes(), 0);
        let centroids = refine_clusters(
            &points,
            &mut groups,
            refinement,
            cluster_size / 3,
            2 * cluster_size,
            loader.parallelism,
        );
        // The refinement across partitions would undo the trimming.
        if level == 0 {
            trim_clusters(&points, &mut groups, &centroids, loader.parallelism);
        }
        groups.iter_mut().for_each(|group| group.sort_unstable());
        let list_members =
            |group: &Vec<u32>| group.iter().map(|&index| indexes[index as usize]).collect();
        Ok(Clustering {
            loader,
            center,
            clusters: groups.iter().map(list_members).collect(),
            centroids,
            partition: Some((points, groups)),
        })
    }

    fn split_points(&self, points: &Points, indexes: &[u32], level: usize) -> Vec<Vec<u32>> {
        let cluster_count = (indexes.len() + self.cluster_size / 2) / self.cluster_size;
        if cluster_count <= 1 {
            return vec![indexes.to_vec()];
        }
        let parallelism = self.loader.parallelism;
        let centroids = Centroids::train(points, indexes, cluster_count.min(BRANCH_COUNT_MAX));
        let labels = parallelism.map_chunks(indexes, |chunk| centroids.label_points(points, chunk));
        let branches =
            form_branches(&centroids, indexes, labels.concat(), level, self.cluster_size);
        let split_branch = |branch: &Vec<u32>| self.split_points(points, branch, level + 1);
        parallelism.map_items(&branches, split_branch).into_iter().flatten().collect()
    }
}

/// Groups `indexes` by label, in path order. If that makes no progress, as with equal vectors, it
/// returns consecutive chunks of `leaf_size` instead.
fn form_branches(
    centroids: &Centroids,
    indexes: &[u32],
    labels: Vec<u32>,
    level: usize,
    leaf_size: usize,
) -> Vec<Vec<u32>> {
    let mut groups = centroids.group_by_label(indexes, labels);
    if level >= LEVEL_COUNT_MAX || groups.iter().any(|group| group.len() == indexes.len()) {
        return indexes.chunks(leaf_size).map(<[u32]>::to_vec).collect();
    }
    let take_group = |label: u32| std::mem::take(&mut groups[label as usize]);
    centroids.compute_path().into_iter().map(take_group).filter(|group| !group.is_empty()).collect()
}
