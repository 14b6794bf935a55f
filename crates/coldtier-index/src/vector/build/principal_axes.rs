//! Finds the directions of the greatest variance, by orthogonal iteration.

use super::loader::Parallelism;
use super::points::Points;
use super::residual_lists::ResidualLoader;
use crate::model::Result;
use crate::simd::Simd;
use crate::vector::principal_axes::AxesHeader;
use crate::vector::rotation::hash_integer;
use crate::vector::space::add_scaled;

/// After these, axes are still mixed where their variances differ by less than about a tenth.
const ITERATION_COUNT: usize = 10;

/// Added to each variance, so that the axes stay independent if the covariance is singular.
const VARIANCE_FLOOR: f32 = 0.01;

/// A column stores the fewest axes that omit at most this share of the residuals' variance.
const OMITTED_SHARE_MAX: f32 = 0.2;

/// It stores none if they are more than one for this many dimensions.
const DIMENSIONS_PER_AXIS_MIN: usize = 3;

/// The time to find the axes is cubic in the dimension count.
const DIMENSION_COUNT_MAX: usize = 1536;

/// A unit vector, and the variance along it.
struct PrincipalAxis {
    direction: Vec<f32>,
    variance: f32,
}

/// Returns the stored axes of the `row_count` `residuals`, if few have most of their variance.
pub(super) fn train_axes(
    residuals: &ResidualLoader<'_>,
    row_count: usize,
) -> Result<Option<(AxesHeader, Vec<u8>)>> {
    let (size, parallelism) = (residuals.loader.bit_count, residuals.loader.parallelism);
    if size > DIMENSION_COUNT_MAX {
        return Ok(None);
    }
    let mut covariance = residuals.compute_residual_covariance(row_count)?;
    // Equal vectors have no residual, and add no variance.
    let mean_variance = covariance.iter().step_by(size + 1).sum::<f32>() / size as f32;
    covariance.iter_mut().for_each(|element| *element /= mean_variance.max(1e-18));
    let axes = find_principal_axes(&covariance, size, size / DIMENSIONS_PER_AXIS_MIN, parallelism);
    let (mut points, mut omitted_share) = (Points::with_capacity(size, axes.len()), 1.0);
    for (axis, axis_count) in axes.iter().zip(1..) {
        points.add_vector(&axis.direction);
        omitted_share -= axis.variance / size as f32;
        if omitted_share <= OMITTED_SHARE_MAX {
            let mut bytes = Vec::new();
            for point in points.iterate_points() {
                bytes.extend(point.step.to_le_bytes());
                bytes.extend(point.elements.as_flattened().iter().map(|x| x.cast_unsigned()));
            }
            let header = AxesHeader { axis_count, omitted_share: omitted_share.max(0.0) };
            return Ok(Some((header, bytes)));
        }
    }
    Ok(None)
}

/// Returns `count` orthogonal axes of `covariance`, which has `size` rows and a mean variance of 1. Their
/// variances are positive and descend.
fn find_principal_axes(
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
