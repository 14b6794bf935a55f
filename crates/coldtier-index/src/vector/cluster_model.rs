//! Predicts which clusters of a [routed](crate::vector::routing) column have rows near a query.
//!
//! A row at radius `r` from a centroid at distance `d` from the query has the squared distance
//! `d^2 + r^2 - 2 d r cosine`. The cosine is taken to have a logistic distribution, whose tail is
//! exponential like that of real embeddings, and the error of `d^2` widens it. A cluster's *mass* at a
//! squared distance is the number of its matches that are then expected within it.
//!
//! That tail is a mean over the column and over typical queries. Whatever its mass, a cluster is *reachable*
//! at the distances that its [cosine bound](super::routing) permits.

use super::chance::{EXPONENT_MAX, combine_errors, compute_logistic};
use super::extents::select_lesser;
use super::prepared::PreparedQuery;
use super::routing::{RADIUS_COUNT, Routing};
use crate::simd::{BLOCK_ROW_COUNT, Simd};

/// A probe is planned for the distance at which the total mass is this for each neighbor.
pub(crate) const MASS_PER_NEIGHBOR: f32 = 3.0;

/// The scale that a normal error adds, relative to its deviation.
const ERROR_WEIGHT: f32 = 0.5;

/// A value of each of [`BLOCK_ROW_COUNT`] clusters.
pub(crate) type Lanes = [f32; BLOCK_ROW_COUNT];

/// The distribution of the squared distances at one radius.
#[derive(Clone, Copy, Default)]
struct Shell {
    medians: Lanes,
    /// The reciprocals of the scales.
    slopes: Lanes,
}

pub(crate) struct ClusterModel {
    blocks: Vec<[Shell; RADIUS_COUNT]>,
    /// The squared distance from which each cluster is reachable.
    reachable_distances: Vec<Lanes>,
}

impl ClusterModel {
    /// `temperature` is the scale of the logistic distribution.
    pub(crate) fn new(query: &PreparedQuery<'_>, routing: &Routing<'_>, temperature: f32) -> Self {
        let unit_error = ERROR_WEIGHT * query.compute_unit_score_error();
        let directory = query.get_directory();
        let mut blocks = Vec::with_capacity(query.cluster_scores.len().div_ceil(BLOCK_ROW_COUNT));
        let mut reachable_distances = Vec::with_capacity(blocks.capacity());
        let query_norm = query.squared_norm.sqrt();
        let inputs =
            query.cluster_scores.chunks(BLOCK_ROW_COUNT).zip(directory.iterate_centroid_factors());
        Simd::detect().vectorize(
            #[inline(always)]
            || {
                for (block_index, (scores, [_, scales])) in inputs.enumerate() {
                    let [mut squares, mut factors] = [[0.0; BLOCK_ROW_COUNT]; 2];
                    match scores.first_chunk() {
                        Some(&scores) => squares = scores,
                        None => squares[..scores.len()].copy_from_slice(scores),
                    }
                    let penalties = routing.get_penalties(block_index);
                    let mut gains = routing.get_cosine_bounds(block_index);
                    for lane in 0..BLOCK_ROW_COUNT {
                        squares[lane] += query.squared_norm - penalties[lane];
                        let distance = squares[lane].abs().sqrt();
                        factors[lane] = 2.0 * temperature * distance;
                        // What a query shares with the rows of a distant cluster is a part of itself.
                        gains[lane] *= 2.0 * select_lesser(distance, query_norm);
                    }
                    let mut reachable = [f32::INFINITY; BLOCK_ROW_COUNT];
                    let mut shells = [Shell::default(); RADIUS_COUNT];
                    for (quantile, shell) in shells.iter_mut().enumerate() {
                        let radii = routing.get_radii(block_index, quantile);
                        for lane in 0..BLOCK_ROW_COUNT {
                            let (radius, error) = (radii[lane], unit_error * scales[lane]);
                            shell.medians[lane] = squares[lane] + radius * radius;
                            let least = shell.medians[lane] - gains[lane] * radius;
                            reachable[lane] = select_lesser(least, reachable[lane]);
                            shell.slopes[lane] =
                                combine_errors(factors[lane] * radius, error).recip();
                        }
                    }
                    blocks.push(shells);
                    reachable_distances.push(reachable);
                }
            },
        );
        Self { blocks, reachable_distances }
    }

    /// Gives each cluster that has `counts` of matches, and is reachable at the squared `distance`, an
    /// infinite element of `masses`.
    pub(crate) fn require_reachable(&self, counts: &[Lanes], distance: f32, masses: &mut [f32]) {
        let clusters = self.reachable_distances.as_flattened().iter().zip(counts.as_flattened());
        for (mass, (&reachable, &count)) in masses.iter_mut().zip(clusters) {
            *mass = if (reachable < distance) & (count > 0.0) { f32::INFINITY } else { *mass };
        }
    }

    /// Returns the squared distances below which no match is expected, at which the first ones are, and
    /// below which all are. `counts` are the matches of each cluster.
    pub(crate) fn bound_distances(&self, counts: &[Lanes]) -> [f32; 3] {
        const FIRST_EXPONENT: f32 = 3.0;
        let [mut low, mut first, mut high] = [[f32::MAX; BLOCK_ROW_COUNT]; 3];
        Simd::detect().vectorize(
            #[inline(always)]
            || {
                for (shells, counts) in self.blocks.iter().zip(counts) {
                    for shell in [&shells[0], &shells[RADIUS_COUNT - 1]] {
                        for lane in 0..BLOCK_ROW_COUNT {
                            let (median, scale) = (shell.medians[lane], shell.slopes[lane].recip());
                            let lower = |bound: f32, value: f32| {
                                if counts[lane] > 0.0 && value < bound { value } else { bound }
                            };
                            low[lane] = lower(low[lane], median - EXPONENT_MAX * scale);
                            first[lane] = lower(first[lane], median - FIRST_EXPONENT * scale);
                            high[lane] = lower(high[lane], -median - EXPONENT_MAX * scale);
                        }
                    }
                }
            },
        );
        let [low, first, high] =
            [low, first, high].map(|lanes| lanes.into_iter().fold(f32::MAX, f32::min));
        [low, first, -high]
    }

    /// Returns the total mass at the squared `distance`, and its derivative.
    pub(crate) fn sum_masses(&self, counts: &[Lanes], distance: f32) -> [f32; 2] {
        let [mut masses, mut derivatives] = [[0.0; BLOCK_ROW_COUNT]; 2];
        Simd::detect().vectorize(
            #[inline(always)]
            || {
                for (shells, counts) in self.blocks.iter().zip(counts) {
                    for Shell { medians, slopes } in shells {
                        for lane in 0..BLOCK_ROW_COUNT {
                            let chance =
                                compute_logistic((medians[lane] - distance) * slopes[lane]);
                            masses[lane] += counts[lane] * chance;
                            derivatives[lane] +=
                                counts[lane] * chance * (1.0 - chance) * slopes[lane];
                        }
                    }
                }
            },
        );
        [masses, derivatives].map(|lanes| lanes.iter().sum::<f32>() / RADIUS_COUNT as f32)
    }

    /// Returns the mass of each cluster at the squared `distance`.
    pub(crate) fn compute_masses(&self, counts: &[Lanes], distance: f32) -> Vec<f32> {
        let mut masses = vec![[0.0; BLOCK_ROW_COUNT]; self.blocks.len()];
        Simd::detect().vectorize(
            #[inline(always)]
            || {
                for ((shells, counts), masses) in self.blocks.iter().zip(counts).zip(&mut masses) {
                    let mut sums = [0.0; BLOCK_ROW_COUNT];
                    for Shell { medians, slopes } in shells {
                        for lane in 0..BLOCK_ROW_COUNT {
                            sums[lane] +=
                                compute_logistic((medians[lane] - distance) * slopes[lane]);
                        }
                    }
                    for lane in 0..BLOCK_ROW_COUNT {
                        masses[lane] = counts[lane] * sums[lane] / RADIUS_COUNT as f32;
                    }
                }
            },
        );
        masses.into_flattened()
    }
}
