//! Noise shaping: chooses the signs whose error lies in directions that queries rarely have.
//!
//! The error of an estimate is the product of the query and `magnitude * signs - residual`.
//! Embeddings have most of their variance in a sixth of the directions, so changing a few signs
//! to cancel the error there is worth a larger error elsewhere. For source code this lowers the
//! standard error by a third, at the same code length. See `journal/code-width.md`.

use super::loader::{VectorLoader, select_sample};
use super::points::Points;
use crate::model::Result;
use crate::vector::codes::{ShapedCode, compute_sign_magnitude};
use crate::vector::simd::Simd;
use crate::vector::space::add_scaled;

/// The rows of a smaller column are within a few requests, however many a search reranks.
const VECTOR_COUNT_MIN: usize = 8192;

/// The time per row is quadratic in the dimension count.
const BIT_COUNT_MAX: usize = 1536;

/// The vectors from which the covariance is estimated; a multiple of 64.
const SAMPLE_COUNT: usize = 4096;

/// A direction whose variance is `v` times the mean has weight `v / (v + SATURATION) + FLOOR`.
/// With the variance itself as weight, the descent stops in poor local minima.
const WEIGHT_SATURATION: f32 = 2.0;
const WEIGHT_FLOOR: f32 = 0.03;

const PASS_COUNT: usize = 3;

/// The symmetric matrix `W` of the objective `error' W error`.
pub(super) struct NoiseShaper {
    diagonal: Vec<f32>,
    /// The rows of `W`, with a zero diagonal.
    off_diagonal: Points,
}

impl NoiseShaper {
    /// Derives the weights from a sample of `indexes`, unless shaping is not worth its time.
    pub(super) fn train(
        loader: &VectorLoader<'_>,
        indexes: &[u32],
        center: &[f32],
    ) -> Result<Option<Self>> {
        let size = loader.bit_count;
        if indexes.len() < VECTOR_COUNT_MIN || size > BIT_COUNT_MAX {
            return Ok(None);
        }
        let sample = loader.load_rotated(&select_sample(indexes, SAMPLE_COUNT), center)?;
        // With covariance `C` and saturation `s`, `C / (C + s) = 1 - s / (C + s)`.
        let mut matrix = compute_covariance(sample, size);
        matrix.iter_mut().step_by(size + 1).for_each(|variance| *variance += WEIGHT_SATURATION);
        invert_matrix(&mut matrix, size);
        matrix.iter_mut().for_each(|element| *element *= -WEIGHT_SATURATION);
        let take_weight = |element: &mut f32| 1.0 + WEIGHT_FLOOR + std::mem::take(element);
        let diagonal = matrix.iter_mut().step_by(size + 1).map(take_weight).collect();
        Ok(Some(Self { diagonal, off_diagonal: Points::from_vectors(&matrix, size) }))
    }

    /// Finds a code for each of the consecutive `residuals`, unless its descent diverges.
    pub(super) fn shape_codes(&self, residuals: &[f32]) -> Vec<Option<ShapedCode>> {
        let size = self.diagonal.len();
        let multiply =
            |vectors| self.off_diagonal.multiply_points(&Points::from_vectors(vectors, size));
        let signs: Vec<f32> = residuals.iter().map(|value| value.signum()).collect();
        let (mut feedbacks, mut targets) = (multiply(&signs), multiply(residuals));
        let products = feedbacks.chunks_exact_mut(size).zip(targets.chunks_exact_mut(size));
        (residuals.chunks_exact(size).zip(products))
            .map(|(residual, (feedback, target))| self.shape_code(residual, feedback, target))
            .collect()
    }

    /// Runs the coordinate descent. `feedback` and `target` are the products of the off-diagonal
    /// weights with the signs of `residual`, and with `residual`.
    fn shape_code(
        &self,
        residual: &[f32],
        feedback: &mut [f32],
        target: &mut [f32],
    ) -> Option<ShapedCode> {
        let simd = Simd::detect();
        let mut signs: Vec<f32> = residual.iter().map(|value| value.signum()).collect();
        for ((target, weight), value) in target.iter_mut().zip(&self.diagonal).zip(residual) {
            *target += weight * value;
        }
        // This magnitude makes the error orthogonal to `W residual`, so estimates are unbiased.
        let weighted_norm = simd.compute_dot_product(residual, target);
        let compute_magnitude =
            |signs: &[f32]| weighted_norm / simd.compute_dot_product(signs, target);
        for _ in 0..PASS_COUNT {
            let magnitude = compute_magnitude(&signs);
            for (index, (sign, target)) in signs.iter_mut().zip(&*target).enumerate() {
                if *sign * (target - magnitude * feedback[index]) < 0.0 {
                    *sign = -*sign;
                    let row = self.off_diagonal.get_point(index as u32);
                    row.add_to_vector(feedback, 2.0 * *sign);
                }
            }
        }
        let magnitude = compute_magnitude(&signs);
        let ratio = magnitude / compute_sign_magnitude(residual);
        (0.5..2.0).contains(&ratio).then_some(ShapedCode { signs, magnitude })
    }
}

/// Returns the covariance of the directions of the consecutive `vectors`, with a mean variance of 1.
fn compute_covariance(mut vectors: Vec<f32>, size: usize) -> Vec<f32> {
    let count = vectors.len() / size;
    for vector in vectors.chunks_exact_mut(size) {
        let squared_norm = Simd::detect().compute_dot_product(vector, vector);
        let factor = (size as f32 / count as f32).sqrt() / squared_norm.sqrt().max(1e-18);
        vector.iter_mut().for_each(|value| *value *= factor);
    }
    let mut columns = Points::with_capacity(count, size);
    for index in 0..size {
        columns.add_vector(&Vec::from_iter(vectors[index..].iter().step_by(size).copied()));
    }
    columns.multiply_points(&columns)
}

/// Inverts a positive definite `matrix` in place, by Gauss-Jordan elimination.
fn invert_matrix(matrix: &mut [f32], size: usize) {
    for pivot_index in 0..size {
        let mut pivot_row = matrix[pivot_index * size..][..size].to_vec();
        let factor = std::mem::replace(&mut pivot_row[pivot_index], 1.0).recip();
        pivot_row.iter_mut().for_each(|element| *element *= factor);
        for row in matrix.chunks_exact_mut(size) {
            let factor = -std::mem::take(&mut row[pivot_index]);
            add_scaled(row, factor, &pivot_row);
        }
        matrix[pivot_index * size..][..size].copy_from_slice(&pivot_row);
    }
}
