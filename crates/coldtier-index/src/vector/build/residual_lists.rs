//! Builds the [residual lists](crate::vector::routing) of a column.
//!
//! They are the clusters of spherical k-means on the residuals, in the metric of their inverse
//! covariance. The seeds are the longest residuals, and each counts with its squared length, so that a
//! few rows with a common rare direction get a list of their own.

use super::cluster_order::order_clusters;
use super::covariance::{compute_covariance, invert_matrix};
use super::loader::{Parallelism, VectorLoader, select_sample};
use super::matrix::PointMatrix;
use super::points::{Point, Points, sum_points};
use crate::model::Result;
use crate::simd::Simd;
use crate::vector::directory::pack_key;
use crate::vector::space::add_scaled;

/// The number of lists is this multiple of the square root of the number of rows.
const LIST_COUNT_FACTOR: f32 = 5.0;

/// A list keeps at most this multiple of the mean number of rows.
const LIST_SIZE_RATIO_MAX: usize = 2;

/// The centroids are trained on this many of the longest residuals each, within this many bytes.
const TRAINING_POINTS_PER_LIST: usize = 16;
const POINTS_LENGTH_MAX: usize = 64 << 20;
const ITERATION_COUNT: usize = 3;

/// A residual is no seed above this cosine to an earlier seed.
const SEED_COSINE_MAX: f32 = 0.3;
const SEED_CANDIDATES_PER_LIST: usize = 3;
const SEED_BATCH_LENGTH: usize = 128;

/// The residuals from which the covariance is estimated, for each dimension.
const SAMPLE_COUNT_PER_DIMENSION: usize = 16;

/// This share of the mean variance is added to that of each direction.
const VARIANCE_FLOOR: f32 = 0.05;

/// The time to invert the covariance is cubic in the dimension count.
const WHITENED_DIMENSION_COUNT_MAX: usize = 1536;

/// A residual is divided by the root of its cluster's mean length plus this share of the overall mean,
/// so that diffuse clusters supply fewer seeds.
const OVERALL_LENGTH_WEIGHT: f32 = 0.1;

/// The clusters from which that overall mean is estimated, and those that are measured at once.
const LENGTH_SAMPLE_COUNT: usize = 32;
const MEASURED_BATCH_LENGTH: usize = 64;

/// The second partition of a column.
pub(super) struct ResidualLists {
    /// The positions of each list.
    pub(super) lists: Vec<Vec<u32>>,
    /// The consecutive centroids, each multiplied by the inverse covariance.
    pub(super) centroids: Vec<f32>,
}

/// The source of the residuals.
pub(super) struct ResidualLoader<'a> {
    pub(super) loader: &'a VectorLoader<'a>,
    pub(super) center: &'a [f32],
    /// The source indexes of each cluster. Their concatenation is in the order of the positions.
    pub(super) clusters: &'a [&'a [u32]],
}

impl ResidualLoader<'_> {
    /// Returns the rotated mean of `members`, and each of them minus the mean of the others.
    fn load_residuals(&self, members: &[u32]) -> Result<(Vec<f32>, Vec<f32>)> {
        let (size, count) = (self.loader.bit_count, members.len() as f32);
        let (mut mean, mut rows) =
            (vec![0.0; size], self.loader.load_rotated(members, self.center)?);
        rows.chunks(size).for_each(|row| add_scaled(&mut mean, count.recip(), row));
        let factor = count / (count - 1.0).max(1.0);
        Simd::detect().vectorize(
            #[inline(always)]
            || {
                for row in rows.chunks_mut(size) {
                    row.iter_mut().zip(&mean).for_each(|(x, mean)| *x = factor * (*x - mean));
                }
            },
        );
        Ok((mean, rows))
    }

    /// Returns the results of `visit` for the index and the residuals of each of `cluster_indexes`.
    pub(super) fn map_clusters<T: Send>(
        &self,
        cluster_indexes: &[u32],
        visit: impl Fn(usize, Points) -> T + Sync,
    ) -> Result<Vec<T>> {
        let results = self.loader.parallelism.map_items(cluster_indexes, |&index| {
            let residuals = self.load_residuals(self.clusters[index as usize])?.1;
            Ok(visit(index as usize, Points::from_vectors(&residuals, self.loader.bit_count)))
        });
        results.into_iter().collect()
    }

    pub(super) fn list_clusters(&self) -> Vec<u32> {
        (0..self.clusters.len() as u32).collect()
    }

    /// Returns the number of residual directions with which a pass compares each of `row_count` rows.
    pub(super) fn count_directions(&self, row_count: usize) -> usize {
        let count = (LIST_COUNT_FACTOR * (row_count as f32).sqrt()) as usize;
        count.min(POINTS_LENGTH_MAX / 4 / self.loader.bit_count).min(u16::MAX.into())
    }

    pub(super) fn build_lists(&self) -> Result<ResidualLists> {
        let (size, parallelism) = (self.loader.bit_count, self.loader.parallelism);
        let row_count: usize = self.clusters.iter().map(|members| members.len()).sum();
        let list_count = self.count_directions(row_count);
        let metric = self.train_metric(row_count)?;
        let training_count = (TRAINING_POINTS_PER_LIST * list_count).min(POINTS_LENGTH_MAX / size);
        let (LongestResiduals { points, weights, .. }, scales) =
            self.load_longest(&metric, training_count)?;
        let mut centroids = select_seeds(&points, &weights, &metric, list_count);
        for _ in 0..ITERATION_COUNT {
            centroids = move_centroids(&points, &weights, &centroids, &metric, parallelism);
        }
        drop(points);
        if centroids.is_empty() {
            return Ok(ResidualLists { lists: Vec::new(), centroids });
        }

        let centroid_points = Points::from_vectors(&centroids, size);
        let matrix = PointMatrix::new(&centroid_points, &centroid_points.list_indexes());
        let labels = self.map_clusters(&self.list_clusters(), |index, residuals| {
            let mut labels = matrix.find_greatest_products(&residuals, &residuals.list_indexes());
            labels.iter_mut().for_each(|(_, product)| *product *= scales[index]);
            labels
        })?;
        let mut keys = vec![Vec::new(); centroids.len() / size];
        for ((label, product), position) in labels.into_iter().flatten().zip(0..) {
            keys[label as usize].extend((product > 0.0).then(|| pack_key(-product, position)));
        }
        let mut result = ResidualLists { lists: Vec::new(), centroids: Vec::new() };
        for label in order_clusters(&centroid_points).into_iter().map(|label| label as usize) {
            keys[label].sort_unstable();
            // Equal vectors have equal products, and stay together.
            let size_max = LIST_SIZE_RATIO_MAX * row_count / list_count;
            let product_min = keys[label].get(size_max).map_or(u64::MAX, |key| key >> 32);
            let kept = keys[label].iter().take_while(|&key| key >> 32 <= product_min);
            result.lists.push(kept.map(|&key| key as u32).collect());
            result.centroids.extend(&centroids[label * size..][..size]);
        }
        Ok(result)
    }

    fn train_metric(&self, row_count: usize) -> Result<Metric> {
        let size = self.loader.bit_count;
        if size > WHITENED_DIMENSION_COUNT_MAX {
            return Ok(Metric { diagonal: vec![1.0; size], off_diagonal: None });
        }
        let cluster_count =
            (SAMPLE_COUNT_PER_DIMENSION * size * self.clusters.len()).div_ceil(row_count);
        let indexes = select_sample(&self.list_clusters(), cluster_count);
        let mut sample = Points::with_capacity(size, 0);
        self.map_clusters(&indexes, |_, points| points)?
            .iter()
            .for_each(|p| sample.append_points(p));
        let load_directions = |indexes: &[u32]| {
            let elements =
                indexes.iter().flat_map(|&i| sample.get_point(i).elements.as_flattened());
            Ok(elements.copied().map(f32::from).collect())
        };
        let indexes = sample.list_indexes();
        let mut matrix =
            compute_covariance(size, &indexes, load_directions, self.loader.parallelism)?;
        matrix.iter_mut().step_by(size + 1).for_each(|variance| *variance += VARIANCE_FLOOR);
        invert_matrix(&mut matrix, size);
        let diagonal = Vec::from_iter(matrix.iter_mut().step_by(size + 1).map(std::mem::take));
        let rows = Points::from_vectors(&matrix, size);
        Ok(Metric { diagonal, off_diagonal: Some(PointMatrix::new(&rows, &rows.list_indexes())) })
    }

    /// Returns up to `count` of the longest scaled residuals, and the scale of each cluster.
    fn load_longest(&self, metric: &Metric, count: usize) -> Result<(LongestResiduals, Vec<f32>)> {
        let (size, clusters) = (self.loader.bit_count, self.list_clusters());
        let compute_mean = |values: &[f32]| values.iter().sum::<f32>() / values.len() as f32;
        let measure_mean = |_, residuals| compute_mean(&metric.measure_lengths(&residuals));
        let means =
            self.map_clusters(&select_sample(&clusters, LENGTH_SAMPLE_COUNT), measure_mean)?;
        let floor = (OVERALL_LENGTH_WEIGHT * compute_mean(&means)).max(f32::MIN_POSITIVE);

        let (mut longest, mut scales) =
            (LongestResiduals::with_capacity(size, count + count / 4), Vec::new());
        for batch in clusters.chunks(MEASURED_BATCH_LENGTH) {
            let select_longest = |_, residuals: Points| {
                let lengths = metric.measure_lengths(&residuals);
                let scale = (compute_mean(&lengths) + floor).sqrt().recip();
                let mut selected = LongestResiduals::with_capacity(size, 0);
                for (point, length) in residuals.iterate_points().zip(lengths) {
                    if scale * length > longest.rejected_weight {
                        selected.points.add_point(Point { step: point.step / length, ..point });
                        selected.weights.push(scale * length);
                    }
                }
                (selected, scale)
            };
            for (selected, scale) in self.map_clusters(batch, select_longest)? {
                if longest.weights.len() + selected.weights.len() > count + count / 4 {
                    longest.retain_longest(count);
                }
                longest.points.append_points(&selected.points);
                longest.weights.extend(selected.weights);
                scales.push(scale);
            }
        }
        longest.retain_longest(count);
        let weight_max = longest.weights.iter().copied().fold(0.0, f32::max);
        longest.weights.iter_mut().for_each(|weight| *weight /= weight_max);
        Ok((longest, scales))
    }
}

/// Residuals, each with a whitened length of 1.
struct LongestResiduals {
    points: Points,
    weights: Vec<Weight>,
    /// The greatest weight of a residual that was removed.
    rejected_weight: f32,
}

impl LongestResiduals {
    fn with_capacity(dimension_count: usize, count: usize) -> Self {
        let points = Points::with_capacity(dimension_count, count);
        Self { points, weights: Vec::with_capacity(count), rejected_weight: 0.0 }
    }

    /// Removes those that are not longer than all but `count`.
    fn retain_longest(&mut self, count: usize) {
        if self.weights.len() > count {
            let mut weights = self.weights.clone();
            let weight = *weights.select_nth_unstable_by(count, |a, b| b.total_cmp(a)).1;
            self.rejected_weight = self.rejected_weight.max(weight);
        }
        self.points.retain_points(|index| self.weights[index] > self.rejected_weight);
        self.weights.retain(|&weight| weight > self.rejected_weight);
    }
}

/// The scaled length of a residual whose point has a whitened length of 1, relative to the greatest.
type Weight = f32;

/// The regularized inverse covariance of the residuals' directions.
struct Metric {
    diagonal: Vec<f32>,
    off_diagonal: Option<PointMatrix>,
}

impl Metric {
    /// Calls `visit` with each point at `indexes`, the product of the matrix and its elements, and the
    /// whitened length of those.
    fn visit_products(
        &self,
        points: &Points,
        indexes: &[u32],
        mut visit: impl FnMut(Point<'_>, &[f32], f32),
    ) {
        let (simd, mut product) = (Simd::detect(), vec![0.0; self.diagonal.len()]);
        let mut visit_point = |point: Point<'_>, sums: &[i32], steps: &[f32]| {
            let elements = point.elements.as_flattened();
            simd.vectorize(
                #[inline(always)]
                || {
                    for ((value, weight), &x) in
                        product.iter_mut().zip(&self.diagonal).zip(elements)
                    {
                        *value = weight * f32::from(x);
                    }
                    for ((value, step), &sum) in product.iter_mut().zip(steps).zip(sums) {
                        *value += step * sum as f32;
                    }
                },
            );
            let square = simd.sum_terms(&product, elements, |x, element| x * f32::from(element));
            visit(point, &product, square.max(0.0).sqrt());
        };
        match &self.off_diagonal {
            Some(matrix) => matrix.visit_products(points, indexes, |point, sums| {
                visit_point(point, sums, matrix.get_steps());
            }),
            None => {
                indexes.iter().for_each(|&index| visit_point(points.get_point(index), &[], &[]))
            }
        }
    }

    /// Returns the whitened length of each of `points`.
    fn measure_lengths(&self, points: &Points) -> Vec<f32> {
        let mut lengths = Vec::new();
        self.visit_products(points, &points.list_indexes(), |point, _, length| {
            lengths.push(point.step * length)
        });
        lengths
    }

    /// Returns the consecutive centroids of the directions of the points at `indexes`. That of a zero
    /// vector is zero.
    fn convert_to_centroids(&self, points: &Points, indexes: &[u32]) -> Vec<f32> {
        let mut centroids = Vec::with_capacity(indexes.len() * self.diagonal.len());
        self.visit_products(points, indexes, |_, product, length| {
            let factor = if length > 0.0 { length.recip() } else { 0.0 };
            centroids.extend(product.iter().map(|value| factor * value));
        });
        centroids
    }
}

/// Returns the centroids of up to `count` of the heaviest `points` that are not near a heavier one.
fn select_seeds(points: &Points, weights: &[Weight], metric: &Metric, count: usize) -> Vec<f32> {
    let (simd, size) = (Simd::detect(), metric.diagonal.len());
    let mut candidates = points.list_indexes();
    candidates.sort_unstable_by_key(|&index| pack_key(-weights[index as usize], index));
    candidates.truncate(SEED_CANDIDATES_PER_LIST * count);
    let (mut seeds, mut matrices) = (Vec::new(), Vec::<PointMatrix>::new());
    for batch in candidates.chunks(SEED_BATCH_LENGTH) {
        let mut batch = batch.to_vec();
        for matrix in &matrices {
            let mut products = matrix.find_greatest_products(points, &batch).into_iter();
            batch.retain(|_| products.next().is_some_and(|(_, cosine)| cosine < SEED_COSINE_MAX));
        }
        let mut accepted = Points::with_capacity(size, batch.len());
        for (&index, centroid) in
            batch.iter().zip(metric.convert_to_centroids(points, &batch).chunks(size))
        {
            let point = points.get_point(index);
            if accepted.iterate_points().all(|s| s.compute_product(point, simd) < SEED_COSINE_MAX) {
                accepted.add_vector(centroid);
                seeds.extend(centroid);
            }
        }
        if seeds.len() >= count * size {
            break;
        }
        matrices.extend(
            (!batch.is_empty()).then(|| PointMatrix::new(&accepted, &accepted.list_indexes())),
        );
    }
    seeds.truncate(count * size);
    seeds
}

/// Returns the `centroids` after one iteration, without those that have no point.
fn move_centroids(
    points: &Points,
    weights: &[Weight],
    centroids: &[f32],
    metric: &Metric,
    parallelism: Parallelism,
) -> Vec<f32> {
    let size = metric.diagonal.len();
    let centroids = Points::from_vectors(centroids, size);
    let labels = centroids.list_indexes();
    let matrix = PointMatrix::new(&centroids, &labels);
    let indexes = points.list_indexes();
    let nearest =
        parallelism.map_chunks(&indexes, |chunk| matrix.find_greatest_products(points, chunk));
    let mut groups = vec![Vec::new(); labels.len()];
    for (((label, _), weight), point) in
        nearest.into_iter().flatten().zip(weights).zip(points.iterate_points())
    {
        groups[label as usize].push((weight * weight, point));
    }
    let compute_centroids = |labels: &[u32]| {
        let mut means = Points::with_capacity(size, labels.len());
        for group in labels.iter().map(|&label| &groups[label as usize]).filter(|g| !g.is_empty()) {
            means.add_vector(&sum_points(group, size));
        }
        metric.convert_to_centroids(&means, &means.list_indexes())
    };
    parallelism.map_chunks(&labels, compute_centroids).concat()
}
