//! Predicts from the scores of the clusters which of them hold a query's neighbors.
//!
//! The odds that a row is a neighbor fall exponentially with the score of its cluster. Their rate
//! is nearly the same for rows, prose and code as queries. See `journal/cold-queries.md`.

use serde::{Deserialize, Serialize};

use super::depth::{NEIGHBOR_COUNTS, ProbeDepths};

/// The number of neighbors for which a model is fitted.
pub(crate) const FITTED_NEIGHBOR_COUNT: usize = NEIGHBOR_COUNTS[0];

/// Prose is up to this much farther from the center than rows, at the same temperature.
const TYPICAL_NORM_RATIO_MAX: f32 = 1.15;

/// A selective filter removes most rows on the query's own subject, whose clusters are the least
/// predictable.
const FILTERED_TEMPERATURE_FACTOR: f32 = 0.9;

/// Between an eighth of the calibrated depth and that depth, the score grows by about this many
/// temperatures.
const TEMPERATURES_PER_DEPTH: f32 = 2.5;

/// The parameters that were fitted to a segment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct NeighborModel {
    /// The increase of the score that divides the odds by e.
    pub(crate) temperature: f32,
    /// The median distance of the sample queries from the center.
    pub(crate) query_norm: f32,
}

impl NeighborModel {
    /// Returns a model for one query, in a segment of `row_count` rows that release 0.1.0 built without
    /// one. It returns `None` if the segment has no cluster structure.
    pub(crate) fn derive(
        depths: ProbeDepths,
        row_count: u32,
        cluster_scores: &[f32],
        query_norm: f32,
    ) -> Option<Self> {
        if !depths.has_structure(row_count) {
            return None;
        }
        let rank = depths.0[0] as usize * cluster_scores.len() / row_count as usize;
        let mut scores = cluster_scores.to_vec();
        let far_score = *scores.select_nth_unstable_by(rank, f32::total_cmp).1;
        let near_score = *scores[..=rank].select_nth_unstable_by(rank / 8, f32::total_cmp).1;
        let temperature = (far_score - near_score) / TEMPERATURES_PER_DEPTH;
        (temperature > 0.0).then_some(Self { temperature, query_norm })
    }

    /// Returns the temperature of a query at `query_norm` from the center, whose neighbors are one
    /// in `matches_per_neighbor` of its matches, in a segment of `row_count` rows.
    pub(crate) fn compute_temperature(
        self,
        query_norm: f32,
        matches_per_neighbor: f32,
        row_count: u32,
    ) -> f32 {
        // Distances in a cluster are about normal, so the rarer a neighbor, the steeper their tail.
        let compute_slope = |rarity: f32| (1.0 + rarity.max(1.0).ln()).sqrt();
        let fitted_slope = compute_slope(row_count as f32 / FITTED_NEIGHBOR_COUNT as f32);
        let norm_ratio = (query_norm / self.query_norm / TYPICAL_NORM_RATIO_MAX).max(1.0);
        let slope_ratio = fitted_slope / compute_slope(matches_per_neighbor);
        self.temperature * norm_ratio * (FILTERED_TEMPERATURE_FACTOR * slope_ratio).max(1.0)
    }
}

/// Approximates `exp(-exponent)` for `exponent >= 0`. Unlike `f32::exp`, it has the same result on
/// every platform.
pub(crate) fn compute_decay(exponent: f32) -> f32 {
    (0..10).fold((1.0 - exponent / 1024.0).max(0.0), |power, _| power * power)
}
