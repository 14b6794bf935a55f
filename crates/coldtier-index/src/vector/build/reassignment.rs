//! Passes that compare every vector of a column with the centroids near its own.

use super::kmeans::{Centroids, ClusterChange, Refinement, TASK_CLUSTER_COUNT, move_points};
use super::loader::VectorLoader;
use super::matrix::PointMatrix;
use super::points::Points;
use crate::model::Result;

/// No move makes a cluster larger than this multiple of the mean.
const SIZE_RATIO_MAX: usize = 2;

/// The clusters of a column, or of a part of it.
pub(super) struct Clustering<'a> {
    pub(super) loader: &'a VectorLoader<'a>,
    /// The origin of the points and centroids.
    pub(super) center: &'a [f32],
    /// The source indexes of each cluster, in ascending order. None is empty.
    pub(super) clusters: Vec<Vec<u32>>,
    pub(super) centroids: Centroids,
    /// The points of a single partition, and each cluster's indexes among them. Without them, a pass
    /// loads one cluster at a time.
    pub(super) partition: Option<(Points, Vec<Vec<u32>>)>,
}

impl Clustering<'_> {
    /// Moves vectors to nearer clusters, which their partitions did not include.
    pub(super) fn refine_across_partitions(&mut self, refinement: Refinement) -> Result<()> {
        if self.partition.is_some() {
            return Ok(());
        }
        let vector_count: usize = self.clusters.iter().map(Vec::len).sum();
        let size_max = SIZE_RATIO_MAX * vector_count / self.clusters.len();
        for _ in 0..refinement.iteration_count {
            let targets =
                self.visit_clusters(refinement.candidate_count, Centroids::find_nearest)?;
            let changes = move_points(&mut self.clusters, targets, size_max);
            self.clusters.iter_mut().for_each(|members| members.sort_unstable());
            self.centroids = self.update_centroids(&changes)?;
        }
        Ok(())
    }

    /// Calls `visit` for each cluster with all centroids, points, the indexes of its members among
    /// those, and the labels of the `candidate_count` nearest centroids, its own first.
    pub(super) fn visit_clusters<T: Send>(
        &self,
        candidate_count: usize,
        visit: impl Fn(&Centroids, &Points, &[u32], &[u32]) -> T + Sync,
    ) -> Result<Vec<T>> {
        let Self { loader, centroids, .. } = self;
        let labels = centroids.points.list_indexes();
        let matrix = PointMatrix::new(&centroids.points, &labels);
        let visit_cluster = |labels: Vec<u32>| {
            let label = labels[0] as usize;
            if let Some((points, clusters)) = &self.partition {
                return Ok(visit(centroids, points, &clusters[label], &labels));
            }
            let points = loader.load_points(&self.clusters[label], self.center)?;
            Ok(visit(centroids, &points, &points.list_indexes(), &labels))
        };
        let tasks = Vec::from_iter(labels.chunks(TASK_CLUSTER_COUNT));
        let results = loader.parallelism.map_items(&tasks, |task| -> Vec<Result<T>> {
            let neighbors = centroids.find_neighbors(&matrix, task, candidate_count);
            neighbors.into_iter().map(visit_cluster).collect()
        });
        results.into_iter().flatten().collect()
    }

    /// Returns the centroids after `changes`. It loads only the vectors that moved.
    fn update_centroids(&self, changes: &[ClusterChange]) -> Result<Centroids> {
        let Self { loader, centroids, .. } = self;
        let parts = loader.parallelism.map_items(&centroids.points.list_indexes(), |&label| {
            let change = &changes[label as usize];
            let points = loader.load_points(&change.indexes, self.center)?;
            Ok(centroids.apply_change(label, change, points.iterate_points()))
        });
        Ok(Centroids::concatenate(
            loader.bit_count,
            &parts.into_iter().collect::<Result<Vec<_>>>()?,
        ))
    }
}
