//! Noise shaping: chooses the signs whose error lies in directions that queries rarely have.
//!
//! The error of an estimate is the product of the query and `magnitude * signs - residual`.
//! Embeddings have most of their variance in a sixth of the directions, so changing a few signs
//! to cancel the error there is worth a larger error elsewhere. For source code this lowers the
//! standard error by a third, at the same code length. See `journal/code-width.md`.

use super::covariance::{ELEMENT_MAX, compute_covariance, convert_to_bytes, invert_matrix};
use super::loader::{VectorLoader, select_sample};
use super::matrix::PointMatrix;
use super::points::Points;
use crate::model::Result;
use crate::simd::{Simd, round_to_i16};
use crate::vector::codes::ShapedCode;
use crate::vector::space::add_scaled;

/// The vectors from which the covariance is estimated; a multiple of 64.
const SAMPLE_COUNT: usize = 4096;

/// A direction whose variance is `v` times the mean has weight `v / (v + SATURATION) + FLOOR`.
/// With the variance itself as weight, the descent stops in poor local minima.
const WEIGHT_SATURATION: f32 = 2.0;
const WEIGHT_FLOOR: f32 = 0.03;

/// The least gain of an inversion in each pass, relative to that of an isolated wrong sign. Taking
/// the large gains first reaches the same error with half of the inversions. See
/// `journal/build-cost.md`.
const GAIN_THRESHOLDS: [f32; 3] = [0.4, 0.1, 0.0];

/// Bounds on a row's norm times the square root of its length, and on a diagonal element, in steps of
/// the matrix. Within them a margin fits an `i16`.
const ROW_NORM_MAX: f32 = 24_000.0;
const DIAGONAL_MAX: f32 = 512.0;

/// The number of signs that the descent tests together.
const LANE_COUNT: usize = 64;

/// The state of the coordinate descent for one residual.
struct Descent {
    code: ShapedCode,
    /// For each sign, the slope of the objective along it, in units of `4 * step * magnitude^2`.
    /// Inverting a sign gains its product with its margin.
    margins: Vec<[i16; LANE_COUNT]>,
}

/// The symmetric matrix `W` of the objective `error' W error`.
pub(super) struct NoiseShaper {
    /// In units of `2 * step`.
    diagonal: Vec<f32>,
    /// `W` with a zero diagonal, in units of `step`.
    rows: Points,
    /// The same elements as `rows`.
    matrix: PointMatrix,
    /// The first chunk of `rows`.
    sample_matrix: PointMatrix,
}

impl NoiseShaper {
    /// Derives the weights from a sample of `indexes`.
    pub(super) fn train(
        loader: &VectorLoader<'_>,
        indexes: &[u32],
        center: &[f32],
    ) -> Result<Self> {
        let size = loader.bit_count;
        // With covariance `C` and saturation `s`, `C / (C + s) = 1 - s / (C + s)`.
        let sample = select_sample(indexes, SAMPLE_COUNT);
        let load_vectors = |indexes: &[u32]| loader.load_rotated(indexes, center);
        let mut matrix = compute_covariance(size, &sample, load_vectors, loader.parallelism)?;
        matrix.iter_mut().step_by(size + 1).for_each(|variance| *variance += WEIGHT_SATURATION);
        invert_matrix(&mut matrix, size);
        matrix.iter_mut().for_each(|element| *element *= -WEIGHT_SATURATION);
        matrix.iter_mut().step_by(size + 1).for_each(|element| *element += 1.0 + WEIGHT_FLOOR);
        Ok(Self::from_weights(matrix, size))
    }

    /// Creates the shaper whose `W` is `matrix`, of `size` rows.
    pub(super) fn from_weights(mut matrix: Vec<f32>, size: usize) -> Self {
        let simd = Simd::detect();
        let diagonal = Vec::from_iter(matrix.iter_mut().step_by(size + 1).map(std::mem::take));
        let compute_step = |(row, weight): (&[f32], &f32)| {
            let magnitude_max = row.iter().map(|x| x.abs().to_bits()).max().unwrap_or(0);
            let norm = (size as f32 * simd.compute_dot_product(row, row)).sqrt();
            (f32::from_bits(magnitude_max) / ELEMENT_MAX)
                .max(norm / ROW_NORM_MAX)
                .max(weight / DIAGONAL_MAX)
        };
        let step = matrix.chunks_exact(size).zip(&diagonal).map(compute_step).fold(1e-30, f32::max);
        let rows = Points::from_elements(convert_to_bytes(&matrix, move |x| x / step), step, size);
        Self {
            matrix: PointMatrix::new(&rows, &rows.list_indexes()),
            sample_matrix: PointMatrix::new(&rows, &rows.list_indexes()[..LANE_COUNT]),
            rows,
            diagonal: diagonal.iter().map(|weight| weight / (2.0 * step)).collect(),
        }
    }

    /// Finds a code for each of the consecutive `residuals`, unless its descent diverges.
    pub(super) fn shape_codes(&self, residuals: &[f32]) -> Vec<Option<ShapedCode>> {
        let (simd, size) = (Simd::detect(), self.diagonal.len());
        let mean_weight = simd.sum_terms(&self.diagonal, &self.diagonal, |x, _| x) / size as f32;
        let mut descents = self.start_descents(residuals);
        for gain_min in GAIN_THRESHOLDS.map(|threshold| (threshold * mean_weight) as i16) {
            // In this order, the rows of one chunk stay in the first-level cache.
            for chunk_index in 0..size / LANE_COUNT {
                simd.vectorize(
                    #[inline(always)]
                    || {
                        for descent in &mut descents {
                            self.descend_chunk(simd, descent, chunk_index, gain_min);
                        }
                    },
                );
            }
        }
        let weights = self.estimate_weights(residuals);
        let finish = |((descent, residual), weight)| self.finish_descent(descent, residual, weight);
        descents.into_iter().zip(residuals.chunks_exact(size)).zip(weights).map(finish).collect()
    }

    /// Estimates `r' W r / r' r` of each residual `r` from one chunk, in units of `2 * step`.
    fn estimate_weights(&self, residuals: &[f32]) -> Vec<f32> {
        let (points, mut weights) =
            (Points::from_vectors(residuals, self.diagonal.len()), Vec::new());
        self.sample_matrix.visit_products(&points, &points.list_indexes(), |point, products| {
            let (mut weighted_norm, mut norm) = (0.0, 0.0);
            for ((&element, &product), weight) in
                point.elements[0].iter().zip(products).zip(&self.diagonal)
            {
                let element = f32::from(element);
                weighted_norm += element * (product as f32 / 2.0 + weight * element);
                norm += element * element;
            }
            weights.push(weighted_norm / norm);
        });
        weights
    }

    /// Starts a descent at the signs of each of the consecutive `residuals`.
    fn start_descents(&self, residuals: &[f32]) -> Vec<Descent> {
        let size = self.diagonal.len();
        let (residuals, mut error) = (residuals.chunks_exact(size), vec![0.0; size]);
        let mut errors = Points::with_capacity(size, residuals.len());
        let start_descent = |residual: &[f32]| {
            let code = ShapedCode::from_signs(residual);
            error.fill(0.0);
            add_scaled(&mut error, 1.0, &code.signs);
            add_scaled(&mut error, -code.magnitude.max(1e-30).recip(), residual);
            errors.add_vector(&error);
            Descent { code, margins: vec![[0; LANE_COUNT]; size / LANE_COUNT] }
        };
        let mut descents = Vec::from_iter(residuals.clone().map(start_descent));
        let mut remaining = descents.iter_mut().zip(residuals);
        self.matrix.visit_products(
            &errors,
            &errors.list_indexes(),
            #[inline(always)]
            |error, products| {
                let Some((Descent { code, margins }, residual)) = remaining.next() else { return };
                let (step, factor) = (error.step / 2.0, code.magnitude.max(1e-30).recip());
                let terms = products.iter().zip(&self.diagonal).zip(residual);
                for (margin, ((&product, weight), value)) in
                    margins.as_flattened_mut().iter_mut().zip(terms)
                {
                    *margin = round_to_i16(step * product as f32 - factor * value * weight);
                }
            },
        );
        descents
    }

    /// Inverts, in ascending order, each sign of one chunk that gains more than `gain_min`.
    #[inline(always)]
    fn descend_chunk(&self, simd: Simd, descent: &mut Descent, chunk_index: usize, gain_min: i16) {
        let signs = &mut descent.code.signs.as_chunks_mut::<LANE_COUNT>().0[chunk_index];
        let (initial_signs, margins) = (*signs, &mut descent.margins[..]);
        // With this copy in registers, the next decision does not wait for the update of `margins`.
        let (mut current, mut remaining_mask) = (margins[chunk_index], u64::MAX);
        loop {
            let mut flags = [0; LANE_COUNT];
            for lane in 0..LANE_COUNT {
                flags[lane] =
                    -i8::from(current[lane].wrapping_mul(initial_signs[lane].into()) > gain_min);
            }
            let lane = (simd.pack_sign_bits(flags) & remaining_mask).trailing_zeros() as usize;
            let Some(sign) = signs.get(lane).map(|sign| -sign) else { return };
            (signs[lane], remaining_mask) = (sign, u64::MAX << lane << 1);
            let row = self.rows.get_point((chunk_index * LANE_COUNT + lane) as u32).elements;
            current = add_weights(current, row[chunk_index], sign);
            for (sums, &weights) in margins.iter_mut().zip(row) {
                *sums = add_weights(*sums, weights, sign);
            }
        }
    }

    /// Makes the error about orthogonal to `W residual`, so that estimates are unbiased. That changes
    /// the magnitude by about 5%, so an estimated `weight` can replace a second matrix product.
    fn finish_descent(
        &self,
        descent: Descent,
        residual: &[f32],
        weight: f32,
    ) -> Option<ShapedCode> {
        let (simd, Descent { mut code, margins }) = (Simd::detect(), descent);
        let mut weighted_error = self.diagonal.clone();
        simd.vectorize(
            #[inline(always)]
            || {
                let terms = margins.as_flattened().iter().zip(&code.signs);
                for (value, (&margin, &sign)) in weighted_error.iter_mut().zip(terms) {
                    *value = *value * f32::from(sign) + f32::from(margin);
                }
            },
        );
        let bias = code.magnitude * simd.compute_dot_product(residual, &weighted_error);
        let gain = 1.0 + bias / (weight * simd.compute_dot_product(residual, residual));
        code.magnitude /= gain;
        (0.5..2.0).contains(&gain).then_some(code)
    }
}

#[inline(always)]
fn add_weights(
    mut sums: [i16; LANE_COUNT],
    weights: [i8; LANE_COUNT],
    sign: i8,
) -> [i16; LANE_COUNT] {
    for lane in 0..LANE_COUNT {
        sums[lane] = sums[lane].wrapping_add(i16::from(weights[lane]) * i16::from(sign));
    }
    sums
}
