//! Trains and writes the [short codes](crate::vector::short_codes) of a column.

use std::io::Write;

use super::WrittenCluster;
use super::matrix::PointMatrix;
use super::points::Points;
use super::principal_axes::{PrincipalAxis, find_principal_axes};
use super::residual_lists::ResidualLoader;
use crate::model::Result;
use crate::simd::{BLOCK_ROW_COUNT, Simd};
use crate::vector::routing::round_to_bfloat;
use crate::vector::short_codes::{ShortCodeHeader, encode_block, encode_row};
use crate::vector::space::add_scaled;

/// The step of the best uniform quantizer of a standard normal variable, and its mean squared error, for
/// each number of bits.
const LEVEL_STEPS: [f32; 5] = [0.0, 1.596, 0.996, 0.586, 0.335];
const DISTORTIONS: [f32; 5] = [1.0, 0.363, 0.1188, 0.0374, 0.0115];

/// A code has the fewest bits whose error is at most this share of the residuals' variance. With more error,
/// the further rows that a search scores cost more than the bytes that it saves.
const ERROR_SHARE_MAX: f32 = 0.3;

/// A column that needs more bits than this, or than half of a full code, gets no short codes.
const BIT_COUNT_MAX: usize = 512;

/// The time to find the axes is quadratic in the dimension count.
const DIMENSION_COUNT_MAX: usize = 1536;

/// The scale of a row that is orthogonal to the axes is that of a row with this cosine to its code.
const CODE_COSINE_MIN: f32 = 0.02;

/// The clusters that are encoded, in parallel, before they are written.
const BATCH_LENGTH: usize = 128;

/// The quantizer along one axis.
#[derive(Clone, Copy)]
struct AxisQuantizer {
    bit_count: usize,
    deviation: f32,
    /// The index of its least significant bit among those of all axes.
    first_bit: usize,
}

impl AxisQuantizer {
    fn get_step(self) -> f32 {
        self.deviation * LEVEL_STEPS[self.bit_count]
    }
}

pub(super) struct ShortEncoder {
    pub(super) header: ShortCodeHeader,
    axes: Points,
    matrix: PointMatrix,
    quantizers: Vec<AxisQuantizer>,
}

impl ShortEncoder {
    /// Returns the encoder of the `row_count` `residuals`, if few bits represent most of their variance.
    pub(super) fn train(residuals: &ResidualLoader<'_>, row_count: usize) -> Result<Option<Self>> {
        let (size, parallelism) = (residuals.loader.bit_count, residuals.loader.parallelism);
        let bit_count_max = BIT_COUNT_MAX.min(size / 2);
        if size > DIMENSION_COUNT_MAX || bit_count_max < 64 {
            return Ok(None);
        }
        let mut covariance = residuals.compute_residual_covariance(row_count)?;
        // Equal vectors have no residual, and add no variance.
        let mean_variance = covariance.iter().step_by(size + 1).sum::<f32>() / size as f32;
        covariance.iter_mut().for_each(|element| *element /= mean_variance.max(1e-18));
        let axes = find_principal_axes(&covariance, size, bit_count_max, parallelism);
        let mut bit_counts = vec![0; axes.len()];
        let mut error = size as f32;
        for bit_count in 1..=bit_count_max {
            let compute_gain = |index: usize| {
                let errors = DISTORTIONS.get(bit_counts[index]..bit_counts[index] + 2);
                errors.map_or(0.0, |errors| axes[index].variance * (errors[0] - errors[1]))
            };
            let gains = (0..axes.len()).rev().map(|index| (compute_gain(index), index));
            let Some((gain, index)) = gains.max_by(|a, b| a.0.total_cmp(&b.0)) else { break };
            (bit_counts[index], error) = (bit_counts[index] + 1, error - gain);
            if bit_count.is_multiple_of(64) && error <= ERROR_SHARE_MAX * size as f32 {
                bit_counts.retain(|&count| count > 0);
                return Ok(Some(Self::new(&axes[..bit_counts.len()], &bit_counts, size)));
            }
        }
        Ok(None)
    }

    fn new(axes: &[PrincipalAxis], bit_counts: &[usize], size: usize) -> Self {
        let (mut points, mut quantizers) = (Points::with_capacity(size, axes.len()), Vec::new());
        let (mut first_bit, mut error, mut spanned_variance) = (0, 0.0, 0.0);
        for (PrincipalAxis { direction, variance }, &bit_count) in axes.iter().zip(bit_counts) {
            points.add_vector(direction);
            quantizers.push(AxisQuantizer { bit_count, deviation: variance.sqrt(), first_bit });
            first_bit += bit_count;
            error += variance * DISTORTIONS[bit_count];
            spanned_variance += variance;
        }
        let header = ShortCodeHeader {
            bit_count: first_bit as u32,
            axis_count: axes.len() as u32,
            unit_error: (error / axes.len() as f32).sqrt(),
            omitted_share: (1.0 - spanned_variance / size as f32).max(0.0),
            start: 0,
        };
        let matrix = PointMatrix::new(&points, &points.list_indexes());
        Self { header, axes: points, matrix, quantizers }
    }

    /// Returns where a code has bit `index` of all axes. Consecutive ones are in different nibbles, since
    /// the heaviest nibble sets the rounding error of all tables.
    fn locate_bit(&self, index: usize) -> usize {
        let nibble_count = self.header.bit_count as usize / 4;
        index % nibble_count * 4 + index / nibble_count
    }

    pub(super) fn encode_projection(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        for axis in self.axes.iterate_points() {
            bytes.extend(axis.step.to_le_bytes());
            bytes.extend(axis.elements.as_flattened().iter().map(|x| x.cast_unsigned()));
        }
        let mut bits = vec![[[0; 4]; 2]; self.header.bit_count as usize];
        for (quantizer, axis_index) in self.quantizers.iter().zip(0u32..) {
            for bit in 0..quantizer.bit_count {
                let weight = 0.5 * quantizer.get_step() * (1 << bit) as f32;
                bits[self.locate_bit(quantizer.first_bit + bit)] =
                    [axis_index.to_le_bytes(), weight.to_le_bytes()];
            }
        }
        bytes.extend(bits.as_flattened().as_flattened());
        bytes
    }

    /// Writes the blocks of all `clusters`, whose members are those of `residuals`.
    pub(super) fn write_codes(
        &self,
        residuals: &ResidualLoader<'_>,
        clusters: &[WrittenCluster],
        output: &mut dyn Write,
    ) -> Result<()> {
        let (block_length, mut rows) = (self.header.get_block_length(), Vec::new());
        let row_length = block_length / BLOCK_ROW_COUNT;
        for batch in residuals.list_clusters().chunks(BATCH_LENGTH) {
            let encode_cluster = |&index: &u32| {
                let index = index as usize;
                self.encode_cluster(residuals, index, clusters[index].profile.penalty)
            };
            for cluster_rows in residuals.loader.parallelism.map_items(batch, encode_cluster) {
                rows.extend(cluster_rows?);
            }
            let blocks = rows.chunks_exact(block_length).map(|rows| encode_block(rows, row_length));
            output.write_all(&Vec::from_iter(blocks).concat())?;
            rows.drain(..rows.len() / block_length * block_length);
        }
        if !rows.is_empty() {
            output.write_all(&encode_block(&rows, row_length))?;
        }
        Ok(())
    }

    /// Returns the consecutive results of [`encode_row`] for the members of a cluster.
    fn encode_cluster(
        &self,
        residuals: &ResidualLoader<'_>,
        cluster_index: usize,
        penalty: f32,
    ) -> Result<Vec<u8>> {
        let (simd, size) = (Simd::detect(), residuals.loader.bit_count);
        let members = residuals.clusters[cluster_index];
        let mut vectors = residuals.loader.load_rotated(members, residuals.center)?;
        let (mut mean, weight) = (vec![0.0; size], (members.len() as f32).recip());
        vectors.chunks(size).for_each(|vector| add_scaled(&mut mean, weight, vector));
        vectors.chunks_mut(size).for_each(|vector| add_scaled(vector, -1.0, &mean));
        let centroid = Vec::from_iter(self.axes.iterate_points().map(|axis| {
            axis.step * simd.sum_terms(&mean, axis.elements.as_flattened(), |x, y| x * f32::from(y))
        }));

        let (points, mut rows) = (Points::from_vectors(&vectors, size), Vec::new());
        let mut remaining = vectors.chunks(size);
        self.matrix.visit_products(&points, &points.list_indexes(), |point, products| {
            let Some(residual) = remaining.next() else { return };
            let products = products.iter().zip(self.matrix.get_steps());
            let projected = Vec::from_iter(products.map(|(&x, step)| x as f32 * step * point.step));
            let (code, levels) = self.quantize_residual(&projected);
            // As for a full code, the estimate is exact for a query along the residual.
            let square = simd.compute_dot_product(residual, residual);
            let norms = square.sqrt() * simd.compute_dot_product(&levels, &levels).sqrt();
            let product =
                simd.compute_dot_product(&projected, &levels).max(CODE_COSINE_MIN * norms);
            let scale = round_to_bfloat(2.0 * square / product.max(f32::MIN_POSITIVE));
            let offset = square + scale * simd.compute_dot_product(&centroid, &levels) - penalty;
            rows.extend(encode_row(offset, scale, &code));
        });
        Ok(rows)
    }

    /// Returns the code of the `projected` residual, and the level that it represents along each axis.
    fn quantize_residual(&self, projected: &[f32]) -> (Vec<u8>, Vec<f32>) {
        let deviations = projected.iter().zip(&self.quantizers).map(|(x, q)| x / q.deviation);
        let mean_square = deviations.map(|x| x * x).sum::<f32>() / projected.len() as f32;
        let factor = mean_square.sqrt().max(1e-18).recip();
        let mut code = vec![0; self.header.bit_count as usize / 8];
        let quantize_value = |(value, quantizer): (&f32, &AxisQuantizer)| {
            let (step, level_count) = (quantizer.get_step(), 1 << quantizer.bit_count);
            let middle = 0.5 * level_count as f32;
            let level = ((factor * value / step + middle) as usize).min(level_count - 1);
            for bit in 0..quantizer.bit_count {
                let index = self.locate_bit(quantizer.first_bit + bit);
                code[index / 8] |= (level as u8 >> bit & 1) << (index % 8);
            }
            step * (level as f32 + 0.5 - middle)
        };
        let levels = projected.iter().zip(&self.quantizers).map(quantize_value).collect();
        (code, levels)
    }
}
