//! Finds the directions of the greatest variance, by orthogonal iteration.

use super::loader::Parallelism;
use crate::simd::Simd;
use crate::vector::rotation::hash_integer;
use crate::vector::space::add_scaled;

/// After these, axes are still mixed where their variances differ by less than about a tenth.
const ITERATION_COUNT: usize = 10;

/// Added to each variance, so that the axes stay independent if the covariance is singular.
const VARIANCE_FLOOR: f32 = 0.01;

/// A unit vector, and the variance along it.
pub(super) struct PrincipalAxis {
    pub(super) direction: Vec<f32>,
    pub(super) variance: f32,
}

/// Returns `count` orthogonal axes of `covariance`, which has `size` rows and a mean variance of 1. Their
/// variances are positive and descend.
pub(super) fn find_principal_axes(
    covariance: &[f32],
    size: usize,
    count: usize,
    parallelism: Parallelism,
) -> Vec<PrincipalAxis> {
    let simd = Simd::detect();
    let multiply_vector = |vector: &Vec<f32>| {
        let rows = covariance.chunks_exact(size);
        let mut product = Vec::from_iter(rows.map(|row| simd.compute_dot_product(row, vector)));
        add_scaled(&mut product, VARIANCE_FLOOR, vector);
        product
    };
    let generate_element = |index: usize| hash_integer(index as u64) as i16 as f32;
    let generate_vector =
        |index| (index * size..(index + 1) * size).map(generate_element).collect();
    let mut directions: Vec<Vec<f32>> = (0..count).map(generate_vector).collect();
    for _ in 0..ITERATION_COUNT {
        directions = parallelism.map_items(&directions, multiply_vector);
        orthonormalize_vectors(&mut directions);
    }
    let mut axes = parallelism.map_items(&directions, |direction| PrincipalAxis {
        variance: simd.compute_dot_product(direction, &multiply_vector(direction)),
        direction: direction.clone(),
    });
    axes.sort_by(|a, b| b.variance.total_cmp(&a.variance));
    axes
}

/// Applies the modified Gram-Schmidt process.
fn orthonormalize_vectors(mut vectors: &mut [Vec<f32>]) {
    let simd = Simd::detect();
    while let [first, rest @ ..] = vectors {
        let factor = simd.compute_dot_product(first, first).sqrt().max(1e-18).recip();
        first.iter_mut().for_each(|element| *element *= factor);
        for vector in rest.iter_mut() {
            let product = simd.compute_dot_product(vector, first);
            add_scaled(vector, -product, first);
        }
        vectors = rest;
    }
}
