//! Measures the [cosine bound](crate::vector::routing) of each cluster. See `journal/cosine-bounds.md`.
//!
//! Rows of different clusters whose residuals have one direction share a feature that no centroid
//! reveals. A query can have that feature too. So each row's residual is compared with a sample of those of
//! the other clusters, and a cluster gets a bound where they match better than the model predicts.

use std::ops::Range;

use rustc_hash::FxHashSet;

use super::loader::select_sample;
use super::matrix::PointMatrix;
use super::points::{Point, Points};
use super::residual_lists::ResidualLoader;
use crate::model::Result;
use crate::simd::Simd;
use crate::vector::calibration::CALIBRATED_NEIGHBOR_COUNT;
use crate::vector::chance::compute_logarithm;

/// The adjacent clusters on either side whose rows are counted with a cluster's own.
const WINDOW_RADIUS: usize = 8;

/// A window needs the matches that it has if each row has one in the whole column, and more than this many.
const CHANCE_MATCH_COUNT: usize = 7;

/// The model predicts cosines up to this multiple of the one that it expects of a query's last neighbor, or
/// of the median magnitude, which chance reaches in a small column.
const PREDICTED_COSINE_FACTOR: f32 = 1.2;
const CHANCE_COSINE_FACTOR: f32 = 7.5;

/// Isotropic residuals have no tail to which the model is fitted, so it predicts only this many standard
/// deviations. That grows with the cube of a window's anisotropy, which is about 1.5 for embeddings.
const ISOTROPIC_DEVIATION_COUNT: f32 = 5.7;

/// A greater cosine is unpredicted in any column, since a wide model may only fit the other rows.
const PREDICTED_COSINE_MAX: f32 = 0.65;

/// A sampled residual is *scattered* if it has matches in this many other windows, at this multiple of the
/// greatest predicted cosine. All clusters get a bound if over this share of the sample is.
const SCATTERED_WINDOW_COUNT: usize = 3;
const SCATTERED_COSINE_FACTOR: f32 = 1.25;
const SCATTERED_SHARE_MAX: f32 = 0.005;

/// The mean magnitude of a standard normal variable.
const NORMAL_MAGNITUDE: f32 = 0.798;

/// Each sampled residual is compared with this many others, to measure the usual cosines.
const PAIRS_PER_SAMPLE: usize = 48;

/// How well the residuals of a column match those of other clusters.
pub(super) struct ResidualMatches {
    /// For each row of each cluster, the index of its best match in the sample, and their cosine.
    clusters: Vec<Vec<(u32, f32)>>,
    row_count: usize,
    /// The cluster of each sampled residual.
    sample_clusters: Vec<usize>,
    dimension_count: u32,
    /// For each sampled residual, the magnitudes of its cosines with others.
    usual_cosines: Vec<[f32; PAIRS_PER_SAMPLE]>,
}

impl ResidualMatches {
    pub(super) fn measure_matches(
        residuals: &ResidualLoader<'_>,
        dimension_count: u32,
    ) -> Result<Self> {
        let row_count = residuals.clusters.iter().map(|members| members.len()).sum();
        let (sample, ranges) = load_sample(residuals, row_count)?;
        let matrix = PointMatrix::new(&sample, &sample.list_indexes());
        let clusters = residuals.map_clusters(&residuals.list_clusters(), |index, points| {
            let mut steps = matrix.get_steps().to_vec();
            steps[ranges[index].clone()].fill(0.0);
            let mut matches =
                matrix.find_greatest_scaled_products(&steps, &points, &points.list_indexes());
            for ((_, product), point) in matches.iter_mut().zip(points.iterate_points()) {
                *product = *product / point.step * normalize_point(point).step;
            }
            matches
        })?;
        let sample_clusters = (ranges.into_iter().enumerate())
            .flat_map(|(index, range)| range.map(move |_| index))
            .collect();
        let usual_cosines = list_usual_cosines(&sample);
        Ok(Self { clusters, row_count, sample_clusters, dimension_count, usual_cosines })
    }

    /// Returns the bound of each cluster, which is 0 where a model with `temperature` suffices.
    pub(super) fn compute_bounds(mut self, temperature: f32) -> Vec<f32> {
        let rarity = compute_logarithm(self.row_count as f32 / CALIBRATED_NEIGHBOR_COUNT as f32);
        let mut usual = self.usual_cosines.concat();
        let median_index = usual.len() / 2;
        let median_cosine = *usual.select_nth_unstable_by(median_index, f32::total_cmp).1;
        let column_limit = (PREDICTED_COSINE_FACTOR * temperature * rarity)
            .max(CHANCE_COSINE_FACTOR * median_cosine)
            .min(PREDICTED_COSINE_MAX);
        let sizes = Vec::from_iter(self.clusters.iter().map(Vec::len));
        let limits = (0..sizes.len()).map(|i| self.compute_isotropic_limit(i).min(column_limit));
        let limits = Vec::from_iter(limits);
        for (matches, &limit) in self.clusters.iter_mut().zip(&limits) {
            matches.retain(|&(_, cosine)| cosine > limit);
        }
        let cosines = Vec::from_iter((0..sizes.len()).map(|i| self.find_shared_cosine(&sizes, i)));
        for ((matches, &shared), limit) in self.clusters.iter_mut().zip(&cosines).zip(limits) {
            matches
                .retain(|&(_, cosine)| shared == 0.0 && cosine > SCATTERED_COSINE_FACTOR * limit);
        }
        let scattered = self.find_scattered_cosine();
        // A query that is only the shared part would reach the square root, but it has other parts too.
        let convert_to_bound = |cosine: f32| (cosine * cosine.sqrt()).sqrt();
        cosines.into_iter().map(|cosine| convert_to_bound(cosine.max(scattered))).collect()
    }

    /// Returns the greatest cosine that the anisotropy of the window around a cluster explains.
    fn compute_isotropic_limit(&self, cluster_index: usize) -> f32 {
        let start = self.sample_clusters.partition_point(|&i| i + WINDOW_RADIUS < cluster_index);
        let end = self.sample_clusters.partition_point(|&i| i <= cluster_index + WINDOW_RADIUS);
        // Equal vectors have no residual.
        let cosines = self.usual_cosines[start..end].iter().flatten().filter(|&&x| x > 0.0);
        let mean = cosines.clone().sum::<f32>() / cosines.count().max(1) as f32;
        let deviation = (self.dimension_count as f32).sqrt().recip();
        let anisotropy = (mean / (NORMAL_MAGNITUDE * deviation)).max(1.0);
        ISOTROPIC_DEVIATION_COUNT * deviation * anisotropy * anisotropy * anisotropy
    }

    /// Returns the greatest cosine at which enough of the sample is scattered, or 0. Those rows are too few
    /// for any window, and the sample does not show which clusters have none.
    fn find_scattered_cosine(&self) -> f32 {
        // The windows with a match, the end of the last one, and the greatest cosine.
        let mut samples = vec![(0, 0, 0.0f32); self.sample_clusters.len()];
        for (index, matches) in self.clusters.iter().enumerate() {
            for &(sample, cosine) in matches {
                let (window_count, end, cosine_max) = &mut samples[sample as usize];
                let distance = index.abs_diff(self.sample_clusters[sample as usize]);
                if index >= *end && distance > WINDOW_RADIUS {
                    (*end, *cosine_max) = (index + WINDOW_RADIUS + 1, cosine_max.max(cosine));
                    *window_count += 1;
                }
            }
        }
        let rank = CHANCE_MATCH_COUNT.max((SCATTERED_SHARE_MAX * samples.len() as f32) as usize);
        samples.retain(|&(window_count, ..)| window_count >= SCATTERED_WINDOW_COUNT);
        samples.sort_unstable_by(|a, b| b.2.total_cmp(&a.2));
        samples.get(rank).map_or(0.0, |&(.., cosine)| cosine)
    }

    /// Returns the greatest cosine at which a window around a cluster has enough matches, or 0.
    fn find_shared_cosine(&self, sizes: &[usize], cluster_index: usize) -> f32 {
        let measure_window = |radius: usize| {
            let window =
                cluster_index.saturating_sub(radius)..sizes.len().min(cluster_index + radius + 1);
            let sampled_share = self.sample_clusters.len() as f32 / self.row_count as f32;
            let size = sizes[window.clone()].iter().sum::<usize>() as f32;
            let rank = CHANCE_MATCH_COUNT.max((sampled_share * size) as usize);
            let (mut matches, mut samples) = (self.clusters[window].concat(), FxHashSet::default());
            matches.sort_unstable_by(|a, b| b.1.total_cmp(&a.1));
            // Near copies match one sample together, even by chance.
            let mut distinct = matches.into_iter().filter(|&(sample, _)| samples.insert(sample));
            distinct.nth(rank).map_or(0.0, |(_, cosine)| cosine)
        };
        measure_window(0).max(measure_window(WINDOW_RADIUS))
    }
}

/// Returns the normalized residuals of a sample of the `row_count` rows, and the range of each cluster's.
fn load_sample(
    residuals: &ResidualLoader<'_>,
    row_count: usize,
) -> Result<(Points, Vec<Range<usize>>)> {
    let count = residuals.count_directions(row_count);
    let positions = select_sample(&Vec::from_iter(0..row_count as u32), count);
    let (mut starts, mut ranges, mut start) = (Vec::new(), Vec::new(), 0);
    for members in residuals.clusters {
        let end = start + members.len() as u32;
        let [first, last] = [start, end].map(|bound| positions.partition_point(|&p| p < bound));
        ranges.push(first..last);
        starts.push(std::mem::replace(&mut start, end));
    }
    let size = residuals.loader.bit_count;
    let parts = residuals.map_clusters(&residuals.list_clusters(), |index, points| {
        let mut part = Points::with_capacity(size, ranges[index].len());
        for position in &positions[ranges[index].clone()] {
            part.add_point(normalize_point(points.get_point(position - starts[index])));
        }
        part
    })?;
    let mut sample = Points::with_capacity(size, positions.len());
    parts.iter().for_each(|part| sample.append_points(part));
    Ok((sample, ranges))
}

/// Returns `point` with a length of 1, unless it is zero.
fn normalize_point(point: Point<'_>) -> Point<'_> {
    let square = Simd::detect().compute_byte_dot_product(point.elements, point.elements);
    Point { step: (square.max(1) as f32).sqrt().recip(), squared_norm: 1.0, ..point }
}

fn list_usual_cosines(sample: &Points) -> Vec<[f32; PAIRS_PER_SAMPLE]> {
    let (simd, points) = (Simd::detect(), Vec::from_iter(sample.iterate_points()));
    let compare_point = |(index, point): (usize, &Point<'_>)| {
        std::array::from_fn(|pair| {
            let offset = 1 + (pair + 1) * points.len() / (PAIRS_PER_SAMPLE + 2);
            point.compute_product(points[(index + offset) % points.len()], simd).abs()
        })
    };
    points.iter().enumerate().map(compare_point).collect()
}
