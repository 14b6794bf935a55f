//! Better estimates for a query that lies mostly outside the principal axes. See `journal/denoised-estimates.md`.
//!
//! Noise shaping moves the error of a full code into the directions in which rows have little variance. There
//! a code is mostly noise, so a Wiener filter gives that part of the query a lower weight. The result is too far
//! for a row that shares a feature with the query in those directions, which a search must allow for.

use std::f32::consts::TAU;

use super::codes::{LookupTables, compute_unit_error};
use super::prepared::PreparedQuery;
use super::space::add_scaled;
use crate::simd::Simd;

/// A query with a lower error factor has little weight in the noisy directions.
const ERROR_FACTOR_MIN: f32 = 0.85;

/// A denoised estimate is used where its standard error is at most this share of the plain one.
const ERROR_RATIO_MAX: f32 = 0.75;

pub(crate) struct DenoisedQuery {
    pub(crate) tables: LookupTables,
    /// The squared error factor of the filtered query.
    variance_factor: f32,
    /// The squared norm that the filter removes.
    removed_norm: f32,
    /// The variance of a row's product with the removed part, for a scale of 1.
    removed_variance: f32,
}

impl DenoisedQuery {
    /// Filters `query`, if it is isotropic and its column has principal axes.
    pub(crate) fn new(query: &PreparedQuery<'_>) -> Option<Self> {
        let (header, rotated) = (&query.index.header, &query.rotated);
        let axes = header.axes.filter(|_| query.error_factor >= Some(ERROR_FACTOR_MIN))?;
        let omitted = query.remove_principal_axes();
        let omitted_norm = Simd::detect().compute_dot_product(&omitted, &omitted);
        // Both are variances along one omitted direction, for a scale of 1.
        let noise =
            compute_unit_error(header.error_sample.compute_error_factor(&omitted)?.powi(2), 0.0);
        let size = rotated.len() as f32;
        let signal = 4.0 * size / TAU * axes.omitted_share / (size - axes.axis_count as f32);
        let weight = signal / (signal + noise * noise);
        let mut filtered = rotated.clone();
        add_scaled(&mut filtered, weight - 1.0, &omitted);
        Some(Self {
            tables: LookupTables::new(&filtered),
            variance_factor: header.error_sample.compute_error_factor(&filtered)?.powi(2),
            removed_norm: (1.0 - weight * weight) * omitted_norm,
            removed_variance: (1.0 - weight).powi(2) * omitted_norm * signal,
        })
    }

    /// Like [`LookupTables::compute_unit_error`], unless that gains little on `plain_error`, or the centroid has
    /// the removed part too.
    pub(crate) fn compute_unit_error(
        &self,
        centroid_distance: f32,
        plain_error: f32,
    ) -> Option<f32> {
        let distance = centroid_distance - self.removed_norm;
        let other_variance = self.removed_variance + self.tables.compute_rounding_variance();
        let error = compute_unit_error(self.variance_factor * distance, other_variance);
        (distance >= 0.0 && error <= ERROR_RATIO_MAX * plain_error).then_some(error)
    }
}
