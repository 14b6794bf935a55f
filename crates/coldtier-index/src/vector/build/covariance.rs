//! Estimates and inverts covariance matrices.

use super::loader::Parallelism;
use super::matrix::PointMatrix;
use super::points::Points;
use crate::model::Result;
use crate::simd::{PRODUCT_ELEMENT_MAX, Simd, round_to_byte};
use crate::vector::space::{add_scaled, add_scaled_rows};

/// The units per standard deviation of an element of the sample.
const SAMPLE_RESOLUTION: f32 = 10.0;
pub(super) const ELEMENT_MAX: f32 = PRODUCT_ELEMENT_MAX as f32;

/// The pivots that are eliminated in one pass over a matrix. Their rows fit the first-level cache.
const PIVOT_BLOCK_LENGTH: usize = 8;

/// Rounds the result of `convert`, which is within [`ELEMENT_MAX`], for each of `values`.
pub(super) fn convert_to_bytes(
    values: &[f32],
    convert: impl Fn(f32) -> f32 + Copy,
) -> Vec<[i8; 64]> {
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

/// Returns the covariance of the directions of `sample`, with a mean variance of 1. `load_vectors`
/// returns consecutive rotated vectors of `size` elements.
pub(super) fn compute_covariance(
    size: usize,
    sample: &[u32],
    load_vectors: impl Fn(&[u32]) -> Result<Vec<f32>> + Sync,
    parallelism: Parallelism,
) -> Result<Vec<f32>> {
    let load_transposed = |indexes: &&[u32]| {
        let mut columns = vec![[0; 64]; size];
        for (lane, vector) in load_vectors(indexes)?.chunks_exact(size).enumerate() {
            let norm = Simd::detect().compute_dot_product(vector, vector).sqrt().max(1e-18);
            let factor = SAMPLE_RESOLUTION * (size as f32).sqrt() / norm;
            let elements =
                convert_to_bytes(vector, move |x| (x * factor).clamp(-ELEMENT_MAX, ELEMENT_MAX));
            columns
                .iter_mut()
                .zip(elements.as_flattened())
                .for_each(|(column, &x)| column[lane] = x);
        }
        Ok(columns)
    };
    let blocks = parallelism.map_items(&Vec::from_iter(sample.chunks(64)), load_transposed);
    let blocks = blocks.into_iter().collect::<Result<Vec<_>>>()?;
    let elements = (0..size).flat_map(|index| blocks.iter().map(move |columns| columns[index]));
    let step = (SAMPLE_RESOLUTION * (sample.len() as f32).sqrt()).recip();
    let columns = Points::from_elements(elements.collect(), step, 64 * blocks.len());
    let indexes = columns.list_indexes();
    let matrix = PointMatrix::new(&columns, &indexes);
    let multiply_columns = |indexes: &[u32]| {
        let mut rows = Vec::with_capacity(indexes.len() * size);
        matrix.visit_products(&columns, indexes, |_, products| {
            rows.extend(products.iter().map(|&product| step * step * product as f32));
        });
        rows
    };
    Ok(parallelism.map_chunks(&indexes, multiply_columns).concat())
}

/// Inverts a positive definite `matrix` in place, by blocked Gauss-Jordan elimination.
pub(super) fn invert_matrix(matrix: &mut [f32], size: usize) {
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
            let addends: [_; PIVOT_BLOCK_LENGTH] = std::array::from_fn(|offset| {
                (-std::mem::take(&mut row[start + offset]), &pivot_rows[offset * size..][..size])
            });
            add_scaled_rows(row, &addends);
        }
    }
}
