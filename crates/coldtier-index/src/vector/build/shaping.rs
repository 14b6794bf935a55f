//! Noise shaping: chooses the signs whose error lies in directions that queries rarely have.
//!
//! The error of an estimate is the product of the query and `magnitude * signs - residual`.
//! Embeddings have most of their variance in a sixth of the directions, so changing a few signs
//! to cancel the error there is worth a larger error elsewhere. For source code this lowers the
//! standard error by a third, at the same code length. See `journal/code-width.md`.

use super::loader::{VectorLoader, select_sample};
use super::matrix::PointMatrix;
use super::points::Points;
use crate::model::Result;
use crate::vector::codes::{ShapedCode, compute_sign_magnitude};
use crate::vector::simd::{Simd, round_to_byte};
use crate::vector::space::add_scaled;

/// The vectors from which the covariance is estimated; a multiple of 64.
const SAMPLE_COUNT: usize = 4096;

/// A direction whose variance is `v` times the mean has weight `v / (v + SATURATION) + FLOOR`.
/// With the variance itself as weight, the descent stops in poor local minima.
const WEIGHT_SATURATION: f32 = 2.0;
const WEIGHT_FLOOR: f32 = 0.03;

const PASS_COUNT: usize = 3;

/// The number of signs that the descent tests together.
const LANE_COUNT: usize = 32;

/// The units per standard deviation of an element of the sample.
const SAMPLE_RESOLUTION: f32 = 24.0;

/// The pivots that are eliminated in one pass over a matrix. Their rows fit the first-level cache.
const PIVOT_BLOCK_LENGTH: usize = 8;

/// The symmetric matrix `W` of the objective `error' W error`.
pub(super) struct NoiseShaper {
    diagonal: Vec<f32>,
    /// `W` with a zero diagonal, in units of `step`. The product of a row and signs fits an `i16`.
    rows: Points,
    /// The same elements as `rows`.
    matrix: PointMatrix,
    step: f32,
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
        let mut matrix = compute_covariance(loader, &select_sample(indexes, SAMPLE_COUNT), center)?;
        matrix.iter_mut().step_by(size + 1).for_each(|variance| *variance += WEIGHT_SATURATION);
        invert_matrix(&mut matrix, size);
        matrix.iter_mut().for_each(|element| *element *= -WEIGHT_SATURATION);
        matrix.iter_mut().step_by(size + 1).for_each(|element| *element += 1.0 + WEIGHT_FLOOR);
        Ok(Self::from_weights(matrix, size))
    }

    /// Creates the shaper whose `W` is `matrix`, of `size` rows.
    pub(super) fn from_weights(mut matrix: Vec<f32>, size: usize) -> Self {
        let diagonal = matrix.iter_mut().step_by(size + 1).map(std::mem::take).collect();
        let compute_step = |row: &[f32]| {
            let magnitude_max = row.iter().map(|x| x.abs().to_bits()).max().unwrap_or(0);
            let magnitude_sum = Simd::detect().sum_terms(row, row, |x, _| x.abs());
            (f32::from_bits(magnitude_max) / 127.0)
                .max(magnitude_sum / (f32::from(i16::MAX) - size as f32))
        };
        let step = matrix.chunks_exact(size).map(compute_step).fold(1e-30, f32::max);
        let rows = Points::from_elements(convert_to_bytes(&matrix, move |x| x / step), step, size);
        let matrix = PointMatrix::new(&rows, &rows.list_indexes());
        Self { diagonal, rows, matrix, step }
    }

    /// Finds a code for each of the consecutive `residuals`, unless its descent diverges.
    pub(super) fn shape_codes(&self, residuals: &[f32]) -> Vec<Option<ShapedCode>> {
        let size = self.diagonal.len();
        let signs =
            Points::from_elements(convert_to_bytes(residuals, |x| 1f32.copysign(x)), 1.0, size);
        let (indexes, mut feedbacks) = (signs.list_indexes(), Vec::with_capacity(residuals.len()));
        self.matrix.visit_products(
            &signs,
            &indexes,
            #[inline(always)]
            |_, products| feedbacks.extend(products.iter().map(|product| (product >> 1) as i16)),
        );
        let (mut codes, mut target) = (Vec::with_capacity(indexes.len()), vec![0.0; size]);
        self.matrix.visit_products(
            &Points::from_vectors(residuals, size),
            &indexes,
            #[inline(always)]
            |point, products| {
                let (start, step) = (codes.len() * size, point.step * self.step);
                let residual = &residuals[start..][..size];
                let terms = products.iter().zip(&self.diagonal).zip(residual);
                for (target, ((&product, weight), value)) in target.iter_mut().zip(terms) {
                    *target = step * product as f32 + weight * value;
                }
                codes.push(self.shape_code(residual, &mut feedbacks[start..][..size], &target));
            },
        );
        codes
    }

    /// Runs the coordinate descent. `feedback` is half the product of `self.rows` and the signs of
    /// `residual`, and `target` is `W residual`.
    #[inline(always)]
    fn shape_code(
        &self,
        residual: &[f32],
        feedback: &mut [i16],
        target: &[f32],
    ) -> Option<ShapedCode> {
        let simd = Simd::detect();
        let mut signs = residual.to_vec();
        signs.iter_mut().for_each(|sign| *sign = 1f32.copysign(*sign));
        // This magnitude makes the error orthogonal to `W residual`, so estimates are unbiased.
        let weighted_norm = simd.compute_dot_product(residual, target);
        let compute_magnitude =
            |signs: &[f32]| weighted_norm / simd.compute_dot_product(signs, target);
        for _ in 0..PASS_COUNT {
            let factor = (2.0 * self.step * compute_magnitude(&signs)).recip();
            let chunks = signs.as_chunks_mut().0.iter_mut().zip(target.as_chunks().0);
            for (chunk_index, (signs, target)) in chunks.enumerate() {
                self.descend_chunk(chunk_index, signs, target, factor, feedback.as_chunks_mut().0);
            }
        }
        let magnitude = compute_magnitude(&signs);
        let ratio = magnitude / compute_sign_magnitude(residual);
        (0.5..2.0).contains(&ratio).then_some(ShapedCode { signs, magnitude })
    }

    /// Inverts, in ascending order, each of `signs` that differs from that of
    /// `factor * target - feedback`.
    #[inline(always)]
    fn descend_chunk(
        &self,
        chunk_index: usize,
        signs: &mut [f32; LANE_COUNT],
        target: &[f32; LANE_COUNT],
        factor: f32,
        feedback: &mut [[i16; LANE_COUNT]],
    ) {
        let (initial_signs, mut remaining_mask) = (*signs, u32::MAX);
        loop {
            let (current, mut mask) = (feedback[chunk_index], 0);
            for lane in 0..LANE_COUNT {
                let difference = factor * target[lane] - f32::from(current[lane]);
                mask |= u32::from(initial_signs[lane] * difference < 0.0) << lane;
            }
            let lane = (mask & remaining_mask).trailing_zeros() as usize;
            let Some(sign) = signs.get_mut(lane) else { return };
            *sign = -*sign;
            remaining_mask = u32::MAX << lane << 1;
            let row = self.rows.get_point((chunk_index * LANE_COUNT + lane) as u32).elements;
            let sign = if *sign > 0.0 { 1 } else { -1 };
            for (sums, weights) in
                feedback.iter_mut().zip(row.as_flattened().as_chunks::<LANE_COUNT>().0)
            {
                let (mut new_sums, weights) = (*sums, *weights);
                for lane in 0..LANE_COUNT {
                    new_sums[lane] =
                        new_sums[lane].wrapping_add(i16::from(weights[lane]).wrapping_mul(sign));
                }
                *sums = new_sums;
            }
        }
    }
}

/// Returns the weight of the error in a direction whose `variance` is relative to the mean.
pub(super) fn compute_direction_weight(variance: f32) -> f32 {
    variance / (variance + WEIGHT_SATURATION) + WEIGHT_FLOOR
}

/// Rounds the result of `convert`, which is in `-127.0..=127.0`, for each of `values`.
fn convert_to_bytes(values: &[f32], convert: impl Fn(f32) -> f32 + Copy) -> Vec<[i8; 64]> {
    let mut bytes = vec![[0; 64]; values.len() / 64];
    Simd::detect().vectorize(
        #[inline(always)]
        || {
            for (byte, &value) in bytes.as_flattened_mut().iter_mut().zip(values) {
                *byte = round_to_byte(convert(value)).cast_signed();
            }
        },
    );
    bytes
}

/// Returns the covariance of the rotated directions of `sample`, with a mean variance of 1.
pub(super) fn compute_covariance(
    loader: &VectorLoader<'_>,
    sample: &[u32],
    center: &[f32],
) -> Result<Vec<f32>> {
    let size = loader.bit_count;
    let load_transposed = |indexes: &[u32; 64]| {
        let mut columns = vec![[0; 64]; size];
        for (lane, vector) in loader.load_rotated(indexes, center)?.chunks_exact(size).enumerate() {
            let norm = Simd::detect().compute_dot_product(vector, vector).sqrt().max(1e-18);
            let factor = SAMPLE_RESOLUTION * (size as f32).sqrt() / norm;
            let elements = convert_to_bytes(vector, move |x| (x * factor).clamp(-127.0, 127.0));
            columns
                .iter_mut()
                .zip(elements.as_flattened())
                .for_each(|(column, &x)| column[lane] = x);
        }
        Ok(columns)
    };
    let blocks = loader.parallelism.map_items(sample.as_chunks().0, load_transposed);
    let blocks = blocks.into_iter().collect::<Result<Vec<_>>>()?;
    let elements = (0..size).flat_map(|index| blocks.iter().map(move |columns| columns[index]));
    let step = (SAMPLE_RESOLUTION * (sample.len() as f32).sqrt()).recip();
    let columns = Points::from_elements(elements.collect(), step, sample.len());
    let indexes = columns.list_indexes();
    let matrix = PointMatrix::new(&columns, &indexes);
    let multiply_columns = |indexes: &[u32]| {
        let mut rows = Vec::with_capacity(indexes.len() * size);
        matrix.visit_products(&columns, indexes, |_, products| {
            rows.extend(products.iter().map(|&product| step * step * product as f32));
        });
        rows
    };
    Ok(loader.parallelism.map_chunks(&indexes, multiply_columns).concat())
}

/// Inverts a positive definite `matrix` in place, by blocked Gauss-Jordan elimination.
fn invert_matrix(matrix: &mut [f32], size: usize) {
    for start in (0..size).step_by(PIVOT_BLOCK_LENGTH) {
        let (before, rest) = matrix.split_at_mut(start * size);
        let (pivot_rows, after) = rest.split_at_mut(PIVOT_BLOCK_LENGTH * size);
        for offset in 0..PIVOT_BLOCK_LENGTH {
            let mut pivot_row = pivot_rows[offset * size..][..size].to_vec();
            let factor = std::mem::replace(&mut pivot_row[start + offset], 1.0).recip();
            pivot_row.iter_mut().for_each(|element| *element *= factor);
            for row in pivot_rows.chunks_exact_mut(size) {
                let factor = -std::mem::take(&mut row[start + offset]);
                add_scaled(row, factor, &pivot_row);
            }
            pivot_rows[offset * size..][..size].copy_from_slice(&pivot_row);
        }
        for row in before.chunks_exact_mut(size).chain(after.chunks_exact_mut(size)) {
            let factors: [f32; PIVOT_BLOCK_LENGTH] =
                std::array::from_fn(|offset| -std::mem::take(&mut row[start + offset]));
            add_scaled_rows(row, factors, pivot_rows);
        }
    }
}

/// Adds each of the consecutive `addends`, times its factor, to `row` in one pass.
fn add_scaled_rows(row: &mut [f32], factors: [f32; PIVOT_BLOCK_LENGTH], addends: &[f32]) {
    let (chunks, addends) = (row.as_chunks_mut::<64>().0, addends.as_chunks::<64>().0);
    let chunk_count = chunks.len();
    Simd::detect().vectorize(
        #[inline(always)]
        || {
            for (chunk_index, chunk) in chunks.iter_mut().enumerate() {
                let mut sums = *chunk;
                for (row_index, factor) in factors.into_iter().enumerate() {
                    let addend = &addends[row_index * chunk_count + chunk_index];
                    for lane in 0..64 {
                        sums[lane] += factor * addend[lane];
                    }
                }
                *chunk = sums;
            }
        },
    );
}
