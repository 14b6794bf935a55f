//! Estimates how many matches within a distance lie in the clusters that a probe has not read.
//!
//! The calibration of a segment describes its typical rows and queries. This estimate instead measures
//! the probed clusters for the one query: the error of their scores, and the spread of their rows'
//! distances. A cluster's *variance* is the mean squared distance of its rows from its centroid.

use std::ops::Range;

use super::cluster_scan::ProbedCluster;
use super::column::MatchingRows;
use super::prepared::PreparedQuery;
use crate::model::Result;
use crate::simd::{BLOCK_ROW_COUNT, Simd};
use crate::vector::codes::iterate_blocks;
use crate::vector::directory::{RANKING_VARIANCE_WEIGHT, compute_centroid_distance, split_cluster};
use crate::vector::neighbor_model::compute_decay;

/// The most clusters that are measured, and the most blocks of each.
const SAMPLED_CLUSTER_COUNT: usize = 32;
const SAMPLED_BLOCK_COUNT: usize = 4;

/// The bounds on a centroid's squared norm are this many standard deviations from its estimate.
const NORM_DEVIATION_COUNT: f64 = 2.0;

/// The spread ratio of a cluster whose residuals all point to or from the query.
const SPREAD_RATIO_MAX: f64 = 2.0;

/// Where the rows nearest to the query are excluded, the neighbors come from the tails of many clusters,
/// which are longer than a normal one. The spread then counts this many times.
const EXCLUSION_SPREAD_FACTOR: f32 = 1.25;

/// In a segment with replicas, the probed clusters lack about this share of the neighbors of the others.
const UNREPLICATED_SHARE: f32 = 0.5;

/// A cluster with matches that a probe has not read.
pub(super) struct UnreadCluster {
    pub(super) cluster_index: u32,
    /// The expected number of its matches within the distance.
    pub(super) miss_count: f32,
}

/// What the probed clusters of a segment show for one query.
pub(super) struct ClusterStatistics {
    /// The standard error of a cluster's score, divided by the scale of its centroid's code.
    unit_score_error: f32,
    /// The bounds on a centroid's squared norm, divided by the square of that scale.
    norm_ratios: [f32; 2],
    mean_variance: f32,
    /// The standard deviation of the squared distances in a cluster, divided by the square root of
    /// the product of their mean and the cluster's variance.
    spread_ratio: f32,
}

impl ClusterStatistics {
    /// Measures a sample of `clusters`, which is not empty.
    pub(super) fn measure(
        query: &PreparedQuery<'_>,
        clusters: &[ProbedCluster],
        rows: &MatchingRows<'_>,
    ) -> Self {
        let (directory, origin) = (query.get_directory(), vec![0.0; query.rotated.len()]);
        let [mut score_error, mut norm_ratio, mut squared_norm_ratio, mut variances, mut spread] =
            [WeightedMean::default(); 5];
        for cluster in clusters.iter().step_by(clusters.len().div_ceil(SAMPLED_CLUSTER_COUNT)) {
            let [offset, scale] = directory.get_centroid_factors(cluster.cluster_index);
            let [squared_norm, distance] = [&origin, &query.rotated]
                .map(|point| compute_centroid_distance(&cluster.bytes, point));
            let penalty = (offset - squared_norm).max(0.0);
            let variance = penalty / RANKING_VARIANCE_WEIGHT;
            let score = query.squared_norm + query.cluster_scores[cluster.cluster_index as usize];
            let scale = f64::from(scale);
            score_error.add_value((f64::from(score - distance - penalty) / scale).powi(2), 1.0);
            let ratio = f64::from(squared_norm) / (scale * scale);
            norm_ratio.add_value(ratio, 1.0);
            squared_norm_ratio.add_value(ratio * ratio, 1.0);
            variances.add_value(variance.into(), 1.0);
            let deviation = measure_squared_deviation(query, cluster, rows, distance, variance);
            let product = f64::from(variance) * f64::from(distance + variance);
            spread.add_value(deviation / product, variance.into());
        }
        let ratio = norm_ratio.get_mean();
        let ratio_margin =
            NORM_DEVIATION_COUNT * (squared_norm_ratio.get_mean() - ratio * ratio).max(0.0).sqrt();
        let spread_factor =
            if are_nearest_rows_excluded(query, rows) { EXCLUSION_SPREAD_FACTOR } else { 1.0 };
        Self {
            unit_score_error: query
                .compute_unit_score_error()
                .max(score_error.get_mean().sqrt() as f32),
            norm_ratios: [ratio - ratio_margin, ratio + ratio_margin].map(|bound| bound as f32),
            mean_variance: variances.get_mean() as f32,
            spread_ratio: spread_factor * spread.get_mean().sqrt().min(SPREAD_RATIO_MAX) as f32,
        }
    }

    /// Lists the clusters outside `probed` that may have a match within the squared `distance`.
    pub(super) fn list_unread_clusters(
        &self,
        query: &PreparedQuery<'_>,
        probed: &[ProbedCluster],
        rows: &MatchingRows<'_>,
        distance: f32,
    ) -> Result<Vec<UnreadCluster>> {
        let directory = query.get_directory();
        let mut chances = query.cluster_scores.clone();
        chances.resize(chances.len().next_multiple_of(BLOCK_ROW_COUNT), 0.0);
        let blocks = chances.as_chunks_mut::<BLOCK_ROW_COUNT>().0.iter_mut();
        Simd::detect().vectorize(
            #[inline(always)]
            || {
                for (values, [offsets, scales]) in blocks.zip(directory.iterate_centroid_factors())
                {
                    for lane in 0..BLOCK_ROW_COUNT {
                        let score = query.squared_norm + values[lane];
                        values[lane] =
                            self.compute_chance(score, offsets[lane], scales[lane], distance);
                    }
                }
            },
        );
        chances.truncate(query.cluster_scores.len());
        probed.iter().for_each(|cluster| chances[cluster.cluster_index as usize] = 0.0);

        let (header, mut clusters) = (&rows.column.index.header, Vec::new());
        let share =
            if header.extensions.replica_block_count > 0 { UNREPLICATED_SHARE } else { 1.0 };
        for (cluster_index, chance) in (0..).zip(chances).filter(|&(_, chance)| chance > 0.0) {
            let positions = directory.get_positions(
                cluster_index,
                header.clustered_count,
                header.block_count,
            )?;
            let miss_count = share * chance * rows.count_matches(positions) as f32;
            if miss_count > 0.0 {
                clusters.push(UnreadCluster { cluster_index, miss_count });
            }
        }
        Ok(clusters)
    }

    /// Returns the probability that a row of a cluster is within the squared `distance`. The `offset`
    /// and the `scale` of its centroid's code only bound its variance, so this assumes the least one or
    /// the one nearest to that of the probed clusters, whichever gives the greater probability.
    #[inline(always)]
    fn compute_chance(&self, score: f32, offset: f32, scale: f32, distance: f32) -> f32 {
        let compute_variance =
            |ratio: f32| ((offset - ratio * scale * scale) / RANKING_VARIANCE_WEIGHT).max(0.0);
        let variance_min = compute_variance(self.norm_ratios[1]);
        let variance_max = compute_variance(self.norm_ratios[0]);
        let count_deviations = |variance: f32| {
            let mean = score + (1.0 - RANKING_VARIANCE_WEIGHT) * variance;
            // Distances are closer to normal than their squares, whose lower tail is short.
            let length = 0.5 * (mean.max(0.0).sqrt() + distance.sqrt());
            let spread = self.spread_ratio * variance.sqrt() * length;
            (mean - distance) / combine_errors(spread, self.unit_score_error * scale)
        };
        let typical_variance = self.mean_variance.max(variance_min).min(variance_max);
        compute_normal_tail(count_deviations(variance_min).min(count_deviations(typical_variance)))
    }
}

/// Reports whether most rows of the segment match, but most of its nearest cluster do not.
fn are_nearest_rows_excluded(query: &PreparedQuery<'_>, rows: &MatchingRows<'_>) -> bool {
    let header = &rows.column.index.header;
    let do_most_match = |positions: Range<u32>| positions.len() < 2 * rows.count_matches(positions);
    if rows.mask.is_none() || !do_most_match(0..header.clustered_count) {
        return false;
    }
    let nearest = (0..).zip(&query.cluster_scores).min_by(|a, b| a.1.total_cmp(b.1));
    nearest.is_some_and(|(index, _)| {
        let positions =
            query.get_directory().get_positions(index, header.clustered_count, header.block_count);
        !positions.is_ok_and(do_most_match)
    })
}

/// Returns the mean squared difference between the estimates of a cluster's rows and their true mean.
fn measure_squared_deviation(
    query: &PreparedQuery<'_>,
    cluster: &ProbedCluster,
    rows: &MatchingRows<'_>,
    centroid_distance: f32,
    variance: f32,
) -> f64 {
    let (simd, size) = (Simd::detect(), rows.column.index.get_code_size());
    let coefficients = query.tables.get_coefficients(centroid_distance, 0.0);
    let blocks =
        iterate_blocks(split_cluster(&cluster.bytes, size.dimension_count).1, size.bit_count);
    let row_count = cluster.positions.len();
    let stride = row_count.div_ceil(SAMPLED_BLOCK_COUNT * BLOCK_ROW_COUNT);
    let (mut estimates, mut sum, mut count) = ([0.0; BLOCK_ROW_COUNT], 0.0, 0);
    for (block_index, block) in
        blocks.take(row_count.div_ceil(BLOCK_ROW_COUNT)).enumerate().step_by(stride)
    {
        simd.score_block(
            block,
            block,
            query.tables.get_groups(),
            &coefficients,
            0.0,
            &mut estimates,
        );
        let estimates =
            &estimates[..BLOCK_ROW_COUNT.min(row_count - block_index * BLOCK_ROW_COUNT)];
        let square_deviation =
            |estimate: &f32| f64::from(estimate - centroid_distance - variance).powi(2);
        sum += estimates.iter().map(square_deviation).sum::<f64>();
        count += estimates.len();
    }
    sum / count as f64
}

/// Returns the standard error of the sum of two independent errors. It is positive, and no square
/// overflows or underflows.
#[inline(always)]
pub(super) fn combine_errors(first: f32, second: f32) -> f32 {
    let greater = first.max(second).max(f32::MIN_POSITIVE);
    let ratio = first.min(second) / greater;
    greater * (1.0 + ratio * ratio).sqrt()
}

/// Approximates the probability that a standard normal variable exceeds `value`, up to a half.
#[inline(always)]
fn compute_normal_tail(value: f32) -> f32 {
    const VALUE_MAX: f32 = 7.0;
    let value = if value > 0.0 { value.min(VALUE_MAX) } else { 0.0 };
    let tail = compute_decay(0.5 * value * value) / (2.0 + 2.0 * value);
    if value < VALUE_MAX { tail } else { 0.0 }
}

/// A mean that ignores undefined values, and is 0 without a value.
#[derive(Clone, Copy, Default)]
struct WeightedMean {
    sum: f64,
    total_weight: f64,
}

impl WeightedMean {
    fn add_value(&mut self, value: f64, weight: f64) {
        if value.is_finite() {
            self.sum += weight * value;
            self.total_weight += weight;
        }
    }

    fn get_mean(self) -> f64 {
        self.sum / self.total_weight.max(f64::MIN_POSITIVE)
    }
}
