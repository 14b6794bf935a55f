//! How the [model](super::cluster_model) fits the rows of a column, as its build has measured. See
//! `journal/recall-calibration.md`.

use serde::{Deserialize, Serialize};

use super::chance::{compute_exponential, compute_logarithm};

/// The share of the neighbors that a probe misses on average, in each class of sample queries.
pub(crate) const MEAN_MISSED_SHARE: f32 = 0.03;

/// The share that it is expected to miss at most, for any query and at any cost.
pub(crate) const MISSED_SHARE_MAX: f32 = 0.07;

/// A column is calibrated for this many neighbors among all rows, and among every 12th and 144th. Those
/// stand for a greater `top_k`, and for filters and deletions that leave only farther rows.
pub(crate) const CALIBRATED_NEIGHBOR_COUNT: usize = 10;
pub(crate) const CALIBRATED_STRIDES: [usize; 3] = [1, 12, 144];

/// The bytes that ten neighbors are typically worth at this length of all codes. They grow with that
/// length to the power of 5/8.
const TYPICAL_VALUE: f32 = 10e6;
const REFERENCE_CODES_LENGTH: f32 = 6e6;

/// The weight of the isotropic miss ratio rises from 0 to 1 between these error factors. That of prose is
/// about 0.6, and that of a random direction 1.2.
const ISOTROPIC_ERROR_FACTORS: [f32; 2] = [0.5, 1.0];

/// Any query gets this weight, since a great ratio shows rows that the other samples seldom reach.
const ISOTROPIC_WEIGHT_MIN: f32 = 0.5;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Calibration {
    /// The scale of the model's distribution.
    pub(crate) temperature: f32,
    /// One for each stride.
    pub(crate) factors: [MassFactors; CALIBRATED_STRIDES.len()],
}

/// What the mass of a column's clusters means.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct MassFactors {
    /// The multiple of the [typical value](compute_typical_value) at which a probe misses
    /// [`MEAN_MISSED_SHARE`].
    pub(crate) value: f32,
    /// The missed share of the neighbors for each unread share of the mass, at [`MISSED_SHARE_MAX`].
    pub(crate) miss_ratio: f32,
    /// The same for isotropic queries.
    pub(crate) isotropic_miss_ratio: f32,
}

impl MassFactors {
    /// Returns the factors of a query with the `error_factor` of shaped codes, which grows with its isotropy.
    pub(crate) fn adapt_to_query(self, error_factor: Option<f32>) -> Self {
        let weight = error_factor.map_or(1.0, |factor| {
            let [low, high] = ISOTROPIC_ERROR_FACTORS;
            ((factor - low) / (high - low)).clamp(ISOTROPIC_WEIGHT_MIN, 1.0)
        });
        Self { miss_ratio: self.miss_ratio.max(weight * self.isotropic_miss_ratio), ..self }
    }
}

impl Calibration {
    /// Returns the factors of a search whose last neighbor has `rank` among all rows of the column.
    pub(crate) fn interpolate_factors(self, rank: f32) -> MassFactors {
        let stride = rank / CALIBRATED_NEIGHBOR_COUNT as f32;
        let interpolate = |values: [f32; CALIBRATED_STRIDES.len()]| {
            let logarithms = values.map(compute_logarithm);
            let mut sum = logarithms[0];
            for (strides, pair) in CALIBRATED_STRIDES.windows(2).zip(logarithms.windows(2)) {
                let (low, high) = (strides[0] as f32, strides[1] as f32);
                let [own, low, high] =
                    [stride.max(low).min(high), low, high].map(compute_logarithm);
                sum += (own - low) / (high - low) * (pair[1] - pair[0]);
            }
            compute_exponential(sum)
        };
        MassFactors {
            value: interpolate(self.factors.map(|factors| factors.value)),
            miss_ratio: interpolate(self.factors.map(|factors| factors.miss_ratio)),
            isotropic_miss_ratio: interpolate(self.factors.map(|f| f.isotropic_miss_ratio)),
        }
    }
}

/// Returns the bytes that ten neighbors are typically worth, among clusters of `clusters_length` bytes.
pub(crate) fn compute_typical_value(clusters_length: u64) -> f32 {
    let ratio = (clusters_length as f32 / REFERENCE_CODES_LENGTH).max(1.0);
    TYPICAL_VALUE * (ratio * ratio.sqrt().sqrt()).sqrt()
}
