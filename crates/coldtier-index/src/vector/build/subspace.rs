//! Trains a [projection](crate::vector::projection) onto the principal components of a column.
//!
//! The axes are a random frame of the leading components, with more axes than components. Noise
//! shaping moves part of the error into the frame's null space. See `journal/code-width.md`.

use std::ops::Range;

use super::loader::{Parallelism, VectorLoader, select_sample};
use super::matrix::PointMatrix;
use super::points::{Points, sum_points};
use super::shaping::{NoiseShaper, compute_covariance, compute_direction_weight};
use crate::format::size_threshold::resolve_threshold;
use crate::model::Result;
use crate::simd::Simd;
use crate::vector::codes::ShapedCode;
use crate::vector::projection::{RETAINED_VARIANCE_SHARE_MIN, pack_axis};
use crate::vector::rotation::rotate_vector;
use crate::vector::space::{add_scaled, add_scaled_rows};

/// The vectors from which the components are estimated; a multiple of 64.
const SAMPLE_COUNT: usize = 16384;

/// Where the components hold less of a residual's squared norm than the end of this range, its code
/// is lengthened in proportion. A query near such an atypical row would otherwise seem far from it.
const COMPENSATED_NORM_SHARES: Range<f32> = 0.1..0.8;

/// Added to each variance, of which the mean is 1, so that the covariance has full rank.
const VARIANCE_FLOOR: f32 = 0.02;

/// Components of nearly equal variance, which converge slowly, are interchangeable.
const ITERATION_COUNT: usize = 12;

/// This many components share each read of as many rows of the covariance.
const TILE_LENGTH: usize = 8;

/// A principal component.
struct Component {
    direction: Vec<f32>,
    variance: f32,
}

/// Encodes residuals as the signs of axes that span the leading components.
pub(super) struct SubspaceEncoder {
    pub(super) bit_count: usize,
    axes: Points,
    /// Empty unless the axes are stored packed.
    packed_axes: Vec<u8>,
    /// The directions of the components. Scaling a vector's products with them by `inverse_gains`
    /// and rotating those applies the pseudoinverse of `axes`.
    matrix: PointMatrix,
    inverse_gains: Vec<f32>,
    shaper: NoiseShaper,
}

impl SubspaceEncoder {
    /// Derives the axes from a sample of `indexes`, unless their variance is spread too evenly.
    pub(super) fn train(
        loader: &VectorLoader<'_>,
        indexes: &[u32],
        center: &[f32],
        has_packed_axes: bool,
    ) -> Result<Option<Self>> {
        let dimension_count = loader.bit_count;
        let bit_count = (2 * dimension_count / 3).next_multiple_of(64);
        if bit_count == dimension_count || indexes.len() < resolve_threshold(SAMPLE_COUNT) {
            return Ok(None);
        }
        let covariance = compute_covariance(loader, &select_sample(indexes, SAMPLE_COUNT), center)?;
        let components =
            compute_components(&covariance, dimension_count, bit_count * 7 / 8, loader.parallelism);
        let total_variance: f32 = covariance.iter().step_by(dimension_count + 1).sum();
        let variances = components.iter().map(|component| component.variance - VARIANCE_FLOOR);
        let is_concentrated = variances.sum::<f32>() > RETAINED_VARIANCE_SHARE_MIN * total_variance;
        Ok(is_concentrated.then(|| Self::new(&components, bit_count, has_packed_axes)))
    }

    fn new(components: &[Component], bit_count: usize, has_packed_axes: bool) -> Self {
        // A gain for the strong components lowers the error.
        let compute_squared_gain = |component: &Component| component.variance.sqrt().sqrt();
        let dimension_count = components[0].direction.len();
        // The axes sum to the length of unprojected signs, so error factors keep their meaning.
        let scale =
            dimension_count as f32 / components.iter().map(compute_squared_gain).sum::<f32>();
        let compute_gain = |component: &Component| (scale * compute_squared_gain(component)).sqrt();
        let mut axes = vec![0.0; bit_count * dimension_count];
        let mut columns = Points::with_capacity(dimension_count, components.len());
        for (row, component) in axes.chunks_exact_mut(dimension_count).zip(components) {
            add_scaled(row, compute_gain(component), &component.direction);
            columns.add_vector(&component.direction);
        }
        rotate_columns(&mut axes, dimension_count);
        let mut weights = vec![0.0; bit_count * bit_count];
        for (index, component) in components.iter().enumerate() {
            let row = &mut weights[index * bit_count..][..bit_count];
            row[index] =
                compute_gain(component).powi(2) * compute_direction_weight(component.variance);
            rotate_vector(row, &mut vec![0.0; bit_count]);
        }
        rotate_columns(&mut weights, bit_count);
        let packed_axes = axes.chunks_exact_mut(dimension_count).filter(|_| has_packed_axes);
        Self {
            bit_count,
            packed_axes: packed_axes.flat_map(pack_axis).collect(),
            axes: Points::from_vectors(&axes, dimension_count),
            matrix: PointMatrix::new(&columns, &columns.list_indexes()),
            inverse_gains: components
                .iter()
                .map(|component| compute_gain(component).recip())
                .collect(),
            shaper: NoiseShaper::from_weights(weights, bit_count),
        }
    }

    /// Returns the stored form of the axes.
    pub(super) fn encode_projection(&self) -> Vec<u8> {
        if !self.packed_axes.is_empty() {
            return self.packed_axes.clone();
        }
        let mut bytes = Vec::new();
        for axis in self.axes.iterate_points() {
            bytes.extend(axis.step.to_le_bytes());
            bytes.extend(axis.elements.as_flattened().iter().map(|x| x.cast_unsigned()));
        }
        bytes
    }

    /// Finds a code for each of the consecutive `residuals`.
    pub(super) fn encode_residuals(&self, residuals: &[f32]) -> Vec<ShapedCode> {
        let points = Points::from_vectors(residuals, self.axes.get_dimension_count());
        let (mut coordinates, mut retained_shares) = (Vec::new(), Vec::new());
        let mut scratch = vec![0.0; self.bit_count];
        self.matrix.visit_dot_products(
            &points,
            &points.list_indexes(),
            #[inline(always)]
            |point, products| {
                let start = coordinates.len();
                coordinates
                    .extend(products.iter().zip(&self.inverse_gains).map(|(x, gain)| x * gain));
                coordinates.resize(start + self.bit_count, 0.0);
                rotate_vector(&mut coordinates[start..], &mut scratch);
                let retained_norm = Simd::detect().compute_dot_product(products, products);
                retained_shares.push(retained_norm / point.squared_norm.max(f32::MIN_POSITIVE));
            },
        );
        let codes = self.shaper.shape_codes(&coordinates).into_iter();
        let coordinates = coordinates.chunks_exact(coordinates.len() / codes.len());
        let complete_code = |((code, coordinates), share): ((Option<_>, &[f32]), f32)| {
            let mut code = code.unwrap_or_else(|| ShapedCode::from_signs(coordinates));
            let Range { start, end } = COMPENSATED_NORM_SHARES;
            code.magnitude *= end / share.clamp(start, end);
            code
        };
        codes.zip(coordinates).zip(retained_shares).map(complete_code).collect()
    }

    /// Returns the sum of the axes with `signs`.
    pub(super) fn sum_axes(&self, signs: &[i8]) -> Vec<f32> {
        let terms = signs.iter().copied().map(f32::from).zip(self.axes.iterate_points());
        sum_points(&Vec::from_iter(terms), self.axes.get_dimension_count())
    }
}

/// Returns the `count` leading components of `covariance`, by orthogonal iteration.
fn compute_components(
    covariance: &[f32],
    size: usize,
    count: usize,
    parallelism: Parallelism,
) -> Vec<Component> {
    let simd = Simd::detect();
    let mut components = Vec::from_iter((0..count).map(|index| Component {
        direction: (0..size).map(|dimension| f32::from(dimension == index)).collect(),
        variance: 0.0,
    }));
    let multiply_components = |components: &&[Component]| {
        let mut products = vec![vec![0.0; size]; components.len()];
        // The matrix is symmetric, so a product is a weighted sum of its rows.
        for (tile_index, rows) in covariance.chunks(TILE_LENGTH * size).enumerate() {
            for (product, Component { direction, .. }) in products.iter_mut().zip(*components) {
                let factors = direction[tile_index * TILE_LENGTH..].iter().copied();
                add_scaled_rows(product, &Vec::from_iter(factors.zip(rows.chunks(size))));
            }
        }
        products
    };
    for _ in 0..ITERATION_COUNT {
        let tasks = Vec::from_iter(components.chunks(TILE_LENGTH));
        let products = parallelism.map_items(&tasks, multiply_components);
        for (index, mut direction) in products.into_iter().flatten().enumerate() {
            add_scaled(&mut direction, VARIANCE_FLOOR, &components[index].direction);
            for earlier in &components[..index] {
                let product = simd.compute_dot_product(&direction, &earlier.direction);
                add_scaled(&mut direction, -product, &earlier.direction);
            }
            let variance = simd.compute_dot_product(&direction, &direction).sqrt();
            direction.iter_mut().for_each(|element| *element /= variance);
            components[index] = Component { direction, variance };
        }
    }
    components
}

/// Rotates each column of the row-major `matrix`.
fn rotate_columns(matrix: &mut [f32], column_count: usize) {
    let mut scratch = vec![0.0; matrix.len() / column_count];
    for index in 0..column_count {
        let mut column: Vec<_> = matrix[index..].iter().step_by(column_count).copied().collect();
        rotate_vector(&mut column, &mut scratch);
        for (element, value) in matrix[index..].iter_mut().step_by(column_count).zip(column) {
            *element = value;
        }
    }
}
