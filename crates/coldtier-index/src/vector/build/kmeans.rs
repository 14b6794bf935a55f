//! Lloyd's algorithm on quantized points. A group is a list of point indexes.

use super::loader::{Parallelism, select_sample};
use super::matrix::{PointMatrix, find_minimum};
use super::points::{Point, Points, sum_points};
use crate::simd::{BLOCK_ROW_COUNT, Simd};
use crate::vector::directory::pack_key;

const TRAINING_POINTS_PER_CENTROID: usize = 64;
const TRAINING_ITERATION_COUNT: usize = 6;

/// The number of nearest clusters to which trimming may move a point.
const TRIMMING_CANDIDATE_COUNT: usize = 48;

/// The fraction of a group's variance that is added to the distances of its centroid.
const VARIANCE_WEIGHT: f32 = 0.3;

/// A cluster gives away up to this many points to save its last block of codes, if each is at most
/// this fraction farther, in squared distance, from its new centroid.
const TRIMMED_COUNT_MAX: usize = 12;
const TRIMMED_DISTANCE_INCREASE_MAX: f32 = 0.15;

/// The number of clusters of one parallel task.
pub(super) const TASK_CLUSTER_COUNT: usize = 16;

/// The effort with which points are moved to nearer clusters.
#[derive(Clone, Copy)]
pub(super) struct Refinement {
    pub(super) iteration_count: usize,
    /// A point may move to this many of the clusters that are nearest to its own; at most 1,024.
    pub(super) candidate_count: usize,
}

/// The means of groups of points.
pub(super) struct Centroids {
    pub(super) points: Points,
    /// Added to each distance. Without it, a diffuse group, whose mean is near everything, grows.
    penalties: Vec<f32>,
}

impl Centroids {
    fn with_capacity(dimension_count: usize, count: usize) -> Self {
        Self {
            points: Points::with_capacity(dimension_count, count),
            penalties: Vec::with_capacity(count),
        }
    }

    /// Computes the centroid of each of the non-empty `groups`.
    pub(super) fn compute(points: &Points, groups: &[Vec<u32>]) -> Self {
        let mut centroids = Self::with_capacity(points.get_dimension_count(), groups.len());
        for group in groups {
            centroids.add_mean(group.iter().map(|&index| (1.0, points.get_point(index))).collect());
        }
        centroids
    }

    /// Appends the weighted mean of `terms`, unless their weights, which are integers, sum to 0.
    fn add_mean(&mut self, mut terms: Vec<(f32, Point<'_>)>) {
        let total_weight: f32 = terms.iter().map(|(weight, _)| weight).sum();
        if total_weight == 0.0 {
            return;
        }
        terms.iter_mut().for_each(|(weight, _)| *weight /= total_weight);
        let mean = sum_points(&terms, self.points.get_dimension_count());
        let mean_squared_norm: f32 =
            terms.iter().map(|(weight, point)| weight * point.squared_norm).sum();
        self.points.add_vector(&mean);
        let variance = mean_squared_norm - Simd::detect().compute_dot_product(&mean, &mean);
        self.penalties.push(VARIANCE_WEIGHT * variance);
    }

    /// Returns centroid `label` after `change`, or none if that empties its group. `moved_points`
    /// are those of [`ClusterChange::indexes`].
    pub(super) fn apply_change<'a>(
        &'a self,
        label: u32,
        change: &ClusterChange,
        moved_points: impl Iterator<Item = Point<'a>>,
    ) -> Self {
        let mut mean = self.points.get_point(label);
        mean.squared_norm += self.penalties[label as usize] / VARIANCE_WEIGHT;
        let mut terms = vec![(change.old_size as f32, mean)];
        terms.extend(change.weights.iter().copied().zip(moved_points));
        let mut centroid = Self::with_capacity(self.points.get_dimension_count(), 1);
        centroid.add_mean(terms);
        centroid
    }

    /// Like [`Self::compute`], for many groups.
    fn compute_in_parallel(points: &Points, groups: &[Vec<u32>], parallelism: Parallelism) -> Self {
        let tasks: Vec<_> = groups.chunks(TASK_CLUSTER_COUNT).collect();
        let parts = parallelism.map_items(&tasks, |groups| Self::compute(points, groups));
        Self::concatenate(points.get_dimension_count(), &parts)
    }

    pub(super) fn concatenate(dimension_count: usize, parts: &[Self]) -> Self {
        let mut centroids = Self::with_capacity(dimension_count, parts.len());
        for part in parts {
            centroids.points.append_points(&part.points);
            centroids.penalties.extend(&part.penalties);
        }
        centroids
    }

    /// Runs k-means on a sample of `indexes`. The result has at most `centroid_count` centroids.
    pub(super) fn train(points: &Points, indexes: &[u32], centroid_count: usize) -> Self {
        let sample = select_sample(indexes, centroid_count * TRAINING_POINTS_PER_CENTROID);
        let mut groups: Vec<Vec<u32>> =
            select_sample(&sample, centroid_count).into_iter().map(|index| vec![index]).collect();
        for _ in 0..TRAINING_ITERATION_COUNT {
            let centroids = Self::compute(points, &groups);
            groups = centroids.group_by_label(&sample, centroids.label_points(points, &sample));
            groups.retain(|group| !group.is_empty());
        }
        Self::compute(points, &groups)
    }

    fn compute_distance(&self, point: Point<'_>, label: u32, simd: Simd) -> f32 {
        point.compute_distance(self.points.get_point(label), simd) + self.penalties[label as usize]
    }

    /// Returns, for each point of `indexes`, the nearest of the centroids `labels`, which is not empty.
    pub(super) fn find_nearest(
        &self,
        points: &Points,
        indexes: &[u32],
        labels: &[u32],
    ) -> Vec<u32> {
        let penalties = labels.iter().map(|&label| self.penalties[label as usize]);
        let mut nearest = Vec::with_capacity(indexes.len());
        PointMatrix::new(&self.points, labels).with_penalties(penalties).visit_distances(
            points,
            indexes,
            #[inline(always)]
            |distances| nearest.push(labels[find_minimum(distances.iter().copied())]),
        );
        nearest
    }

    /// Returns the index of the nearest centroid of each point of `indexes`.
    pub(super) fn label_points(&self, points: &Points, indexes: &[u32]) -> Vec<u32> {
        self.find_nearest(points, indexes, &self.points.list_indexes())
    }

    /// Returns the `indexes` of each centroid.
    pub(super) fn group_by_label(&self, indexes: &[u32], labels: Vec<u32>) -> Vec<Vec<u32>> {
        let mut groups = vec![Vec::new(); self.penalties.len()];
        for (&index, label) in indexes.iter().zip(labels) {
            groups[label as usize].push(index);
        }
        groups
    }

    /// Returns the `count` nearest centroids of each one, itself included.
    fn list_neighbors(&self, count: usize, parallelism: Parallelism) -> Vec<Vec<u32>> {
        let labels = self.points.list_indexes();
        let matrix = PointMatrix::new(&self.points, &labels);
        let tasks: Vec<_> = labels.chunks(TASK_CLUSTER_COUNT).collect();
        let parts = parallelism.map_items(&tasks, |task| self.find_neighbors(&matrix, task, count));
        parts.into_iter().flatten().collect()
    }

    /// Returns the `count` nearest centroids of each of `labels`, itself first. `matrix` has all.
    pub(super) fn find_neighbors(
        &self,
        matrix: &PointMatrix,
        labels: &[u32],
        count: usize,
    ) -> Vec<Vec<u32>> {
        let (mut neighbors, mut keys) = (Vec::<Vec<u32>>::new(), vec![0; self.penalties.len()]);
        let count = count.min(keys.len());
        matrix.visit_distances(
            &self.points,
            labels,
            #[inline(always)]
            |distances| {
                for (other, (key, &distance)) in keys.iter_mut().zip(distances).enumerate() {
                    *key = pack_key(distance, other as u32);
                }
                let label = labels[neighbors.len()];
                keys[label as usize] = pack_key(f32::MIN, label);
                keys.select_nth_unstable(count - 1);
                keys[..count].select_nth_unstable(0);
                neighbors.push(keys[..count].iter().map(|&key| key as u32).collect());
            },
        );
        neighbors
    }

    /// Orders the centroids along a short open path, by 2-opt moves.
    pub(super) fn compute_path(&self) -> Vec<u32> {
        let simd = Simd::detect();
        let measure_from = |from: Point<'_>| -> Vec<f32> {
            self.points.iterate_points().map(|to| from.compute_distance(to, simd)).collect()
        };
        let distances: Vec<Vec<f32>> = self.points.iterate_points().map(measure_from).collect();
        let mut path = self.points.list_indexes();
        let measure_edge = |inner: u32, outer: Option<&u32>| {
            outer.map_or(0.0, |&outer| distances[inner as usize][outer as usize])
        };
        for _ in 0..4 {
            for first in 0..path.len() {
                for last in first + 1..path.len() {
                    let (before, after) = (path[..first].last(), path.get(last + 1));
                    let length =
                        measure_edge(path[first], before) + measure_edge(path[last], after);
                    if measure_edge(path[last], before) + measure_edge(path[first], after) < length
                    {
                        path[first..=last].reverse();
                    }
                }
            }
        }
        path
    }
}

/// Moves points to nearer clusters across the boundaries of the hierarchy. Clusters under
/// `size_min` are dissolved at the start, and no cluster grows beyond `size_max`. Returns the
/// centroids.
pub(super) fn refine_clusters(
    points: &Points,
    clusters: &mut Vec<Vec<u32>>,
    refinement: Refinement,
    size_min: usize,
    size_max: usize,
    parallelism: Parallelism,
) -> Centroids {
    let mut centroids = Centroids::compute_in_parallel(points, clusters, parallelism);
    for iteration in 0..refinement.iteration_count {
        let labels = centroids.points.list_indexes();
        let all_neighbors = centroids.list_neighbors(refinement.candidate_count, parallelism);
        let targets = parallelism.map_items(&labels, |&label| {
            let mut neighbors = all_neighbors[label as usize].clone();
            neighbors.retain(|&other| {
                let size = clusters[other as usize].len();
                (iteration > 0 || size >= size_min) && (other == label || size < size_max)
            });
            if neighbors.is_empty() {
                neighbors.push(label);
            }
            centroids.find_nearest(points, &clusters[label as usize], &neighbors)
        });

        let changes = move_points(clusters, targets, size_max);
        let parts = parallelism.map_items(&labels, |&label| {
            let change = &changes[label as usize];
            centroids.apply_change(
                label,
                change,
                change.indexes.iter().map(|&index| points.get_point(index)),
            )
        });
        centroids = Centroids::concatenate(points.get_dimension_count(), &parts);
    }
    centroids
}

/// The points that have joined or left a cluster.
#[derive(Default)]
pub(super) struct ClusterChange {
    old_size: usize,
    pub(super) indexes: Vec<u32>,
    /// For each of `indexes`, 1 if it has joined and otherwise -1.
    weights: Vec<f32>,
}

/// Moves each point to its target, unless that is full, and removes the empty clusters. Returns the
/// change of each former cluster.
pub(super) fn move_points(
    clusters: &mut Vec<Vec<u32>>,
    targets: Vec<Vec<u32>>,
    size_max: usize,
) -> Vec<ClusterChange> {
    let mut sizes: Vec<usize> = clusters.iter().map(Vec::len).collect();
    let mut changes = Vec::from_iter(
        sizes.iter().map(|&old_size| ClusterChange { old_size, ..Default::default() }),
    );
    let mut refined = Vec::from_iter(sizes.iter().map(|&size| Vec::with_capacity(size)));
    for (label, (cluster, targets)) in clusters.iter().zip(targets).enumerate() {
        for (&index, target) in cluster.iter().zip(targets) {
            let target = if sizes[target as usize] < size_max { target as usize } else { label };
            refined[target].push(index);
            if target != label {
                (sizes[label], sizes[target]) = (sizes[label] - 1, sizes[target] + 1);
                for (changed, weight) in [(label, -1.0), (target, 1.0)] {
                    changes[changed].indexes.push(index);
                    changes[changed].weights.push(weight);
                }
            }
        }
    }
    refined.retain(|cluster| !cluster.is_empty());
    *clusters = refined;
    changes
}

/// Moves points that are about as near to another cluster out of a cluster's partial block of
/// codes, whose padding is otherwise a tenth of the bytes that a search reads.
pub(super) fn trim_clusters(
    points: &Points,
    clusters: &mut [Vec<u32>],
    centroids: &Centroids,
    parallelism: Parallelism,
) {
    let simd = Simd::detect();
    for (label, mut neighbors) in
        (0..).zip(centroids.list_neighbors(TRIMMING_CANDIDATE_COUNT, parallelism))
    {
        let cluster = &clusters[label as usize];
        let excess_count = cluster.len() % BLOCK_ROW_COUNT;
        if !(1..=TRIMMED_COUNT_MAX).contains(&excess_count) || excess_count == cluster.len() {
            continue;
        }
        // An earlier cluster can only fill its padding.
        neighbors.retain(|&other| {
            let padding_count = clusters[other as usize].len().wrapping_neg() % BLOCK_ROW_COUNT;
            other > label || (other < label && padding_count >= excess_count)
        });
        if neighbors.is_empty() {
            continue;
        }
        let targets = centroids.find_nearest(points, cluster, &neighbors);
        let find_move = |(&index, target): (&u32, u32)| {
            let point = points.get_point(index);
            let [current, new] =
                [label, target].map(|l| centroids.compute_distance(point, l, simd));
            let increase = new / current - 1.0;
            (increase <= TRIMMED_DISTANCE_INCREASE_MAX).then_some((increase, index, target))
        };
        let mut moves: Vec<_> = cluster.iter().zip(targets).filter_map(find_move).collect();
        moves.sort_by(|a, b| a.0.total_cmp(&b.0));
        for &(_, index, target) in moves.get(..excess_count).unwrap_or_default() {
            clusters[label as usize].retain(|&other| other != index);
            clusters[target as usize].push(index);
        }
    }
}
