//! One-bit RaBitQ codes (Gao and Long, SIGMOD 2024), scanned with in-register lookup tables.
//!
//! For a rotated vector `x` with centroid `c`, residual `r = x - c` and signs `s = sign(r)`,
//!
//! ```text
//! |q - x|^2 ~ |q - c|^2 + offset - scale * <q, s>
//! scale = 2 |r|^2 / <r, s>        offset = |r|^2 + scale * <c, s>
//! ```
//!
//! Since `<c, s>` is stored, one set of tables for `<q, s>` serves every cluster, while the error
//! stays proportional to `|q - c| |r|`. Large columns replace `s` and `scale` by noise-shaped ones.

use std::ops::RangeInclusive;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::simd::{
    BLOCK_ROW_COUNT, Block, ScoreCoefficients, Simd, TABLE_ENTRY_MAX, TableGroup, UpcomingBlocks,
    prefetch_far_bytes, round_to_byte,
};

/// The length of the offsets, and of the scales, of a block.
const FACTORS_LENGTH: usize = 4 * BLOCK_ROW_COUNT;

/// `1 - 2 / pi`: the fraction of a rotated vector's squared norm that its signs do not represent.
const UNREPRESENTED_FRACTION: f32 = 1.0 - std::f32::consts::FRAC_2_PI;

/// Bounds the rounding error of a code's offset, relative to the magnitude of its terms.
const OFFSET_ERROR_RATIO: f32 = 4e-6;

/// Returns the number of bytes of a block of codes with `bit_count` bits.
pub(crate) fn get_block_length(bit_count: usize) -> usize {
    2 * FACTORS_LENGTH + bit_count / 8 * BLOCK_ROW_COUNT
}

/// Iterates over the whole blocks in `bytes`.
pub(crate) fn iterate_blocks(bytes: &[u8], bit_count: usize) -> impl Iterator<Item = Block<'_>> {
    bytes.chunks_exact(get_block_length(bit_count)).map(open_block)
}

/// Wraps the `bytes` of one block.
#[inline(always)]
pub(crate) fn open_block(bytes: &[u8]) -> Block<'_> {
    let chunks = bytes.as_chunks().0;
    Block { offsets: &chunks[0], scales: &chunks[1], codes: &chunks[2..] }
}

/// Returns the score of each row of the blocks in `bytes` for a centroid at the query of `tables`.
pub(crate) fn score_blocks(bytes: &[u8], bit_count: usize, tables: &LookupTables) -> Vec<f32> {
    let (simd, coefficients) = (Simd::detect(), tables.get_coefficients(0.0, 0.0));
    let length = get_block_length(bit_count);
    let mut scores = vec![[0.0; BLOCK_ROW_COUNT]; bytes.len() / length];
    prefetch_far_bytes(&bytes[..bytes.len().min(UpcomingBlocks::FAR_DISTANCE * length)]);
    simd.vectorize(
        #[inline(always)]
        || {
            let blocks = iterate_blocks(bytes, bit_count).enumerate();
            for ((index, block), scores) in blocks.zip(&mut scores) {
                let upcoming = UpcomingBlocks::find(index, |i| bytes.get(i * length..)?.get(..1));
                simd.score_block(block, upcoming, tables.get_groups(), &coefficients, 0.0, scores);
            }
        },
    );
    scores.into_flattened()
}

/// Copies row `source_index` of `source` to row `target_index` of the block `target`, and adds
/// `addend` to its estimates.
pub(crate) fn copy_code(
    source: Block<'_>,
    source_index: usize,
    target: &mut [u8],
    target_index: usize,
    addend: f32,
) {
    let offset = f32::from_le_bytes(source.offsets.as_chunks().0[source_index]) + addend;
    let columns = source.codes.as_flattened().as_chunks::<BLOCK_ROW_COUNT>().0;
    let code = columns.iter().map(|column| column[source_index]);
    write_code(target, target_index, offset, get_scale(source, source_index), code);
}

#[inline(always)]
fn write_code(
    block: &mut [u8],
    row_index: usize,
    offset: f32,
    scale: f32,
    code: impl Iterator<Item = u8>,
) {
    let (factors, codes) = block.split_at_mut(2 * FACTORS_LENGTH);
    factors.as_chunks_mut().0[row_index] = offset.to_le_bytes();
    factors.as_chunks_mut().0[BLOCK_ROW_COUNT + row_index] = scale.to_le_bytes();
    for (column, byte) in codes.as_chunks_mut::<BLOCK_ROW_COUNT>().0.iter_mut().zip(code) {
        column[row_index] = byte;
    }
}

/// Returns the scale of row `row_index` of `block`.
#[inline(always)]
pub(crate) fn get_scale(block: Block<'_>, row_index: usize) -> f32 {
    f32::from_le_bytes(block.scales.as_chunks().0[row_index])
}

/// Returns the greatest magnitude of a scale of `block`.
#[inline]
pub(crate) fn find_greatest_scale(block: Block<'_>) -> f32 {
    // Magnitudes order like their bits, whose maximum is vectorized.
    let magnitudes = block.scales.as_chunks().0.iter().map(|&x| i32::from_le_bytes(x) & i32::MAX);
    f32::from_bits(magnitudes.fold(0, i32::max).cast_unsigned())
}

/// Returns the offsets and the scales of `block`.
#[inline(always)]
pub(crate) fn decode_factors(block: Block<'_>) -> [[f32; BLOCK_ROW_COUNT]; 2] {
    [block.offsets, block.scales]
        .map(|bytes| std::array::from_fn(|lane| f32::from_le_bytes(bytes.as_chunks().0[lane])))
}

/// Returns bounds on `|r|^2` of row `row_index` of `block`. `centroid` is projected.
pub(crate) fn compute_squared_residual(
    block: Block<'_>,
    row_index: usize,
    centroid: &[f32],
) -> RangeInclusive<f32> {
    let columns = block.codes.as_flattened().as_chunks::<BLOCK_ROW_COUNT>().0;
    let [mut signed_sums, mut absolute_sums] = [[0.0; 8]; 2];
    for (column, elements) in columns.iter().zip(centroid.as_chunks::<8>().0) {
        for (bit, element) in elements.iter().enumerate() {
            signed_sums[bit] += element * (f32::from(column[row_index] >> bit & 1) * 2.0 - 1.0);
            absolute_sums[bit] += element.abs();
        }
    }
    let [offset, scale] = decode_factors(block).map(|factors| factors[row_index]);
    let residual = offset - scale * signed_sums.iter().sum::<f32>();
    let magnitude = residual.abs() + scale.abs() * absolute_sums.iter().sum::<f32>();
    let error = OFFSET_ERROR_RATIO * magnitude + f32::MIN_POSITIVE;
    residual - error..=residual + error
}

/// Returns the length to which each of the signs of `residual` is scaled in an estimate.
pub(crate) fn compute_sign_magnitude(residual: &[f32]) -> f32 {
    let simd = Simd::detect();
    let absolute_sum = simd.sum_terms(residual, residual, |x, _| x.abs());
    simd.compute_dot_product(residual, residual) / absolute_sum.max(f32::MIN_POSITIVE)
}

/// A noise-shaped code, which represents a residual by `magnitude * signs`.
pub(crate) struct ShapedCode {
    /// Each is 1 or -1.
    pub(crate) signs: Vec<i8>,
    pub(crate) magnitude: f32,
}

impl ShapedCode {
    /// Returns the code of `residual` without shaping: its own signs.
    pub(crate) fn from_signs(residual: &[f32]) -> Self {
        let mut signs = vec![0; residual.len()];
        Simd::detect().vectorize(
            #[inline(always)]
            || {
                for (sign, &value) in signs.iter_mut().zip(residual) {
                    *sign = if value > 0.0 { 1 } else { -1 };
                }
            },
        );
        Self { signs, magnitude: compute_sign_magnitude(residual) }
    }
}

/// The quantization errors of a few noise-shaped codes. They give the standard error for any
/// query, which is larger than without shaping for one that resembles no row.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ErrorSample {
    /// One byte per element, in units of [`Self::STEP`] standard errors of an unshaped code.
    elements: Bytes,
}

impl ErrorSample {
    /// This many errors determine the standard error within 13%.
    pub(crate) const ERROR_COUNT: usize = 32;
    const STEP: f32 = 1.0 / 16.0;

    /// Returns the stored form of the error of representing `residual` by `magnitude * direction`.
    pub(crate) fn encode_error(residual: &[f32], direction: &[f32], magnitude: f32) -> Vec<u8> {
        let unit = Self::STEP * magnitude * UNREPRESENTED_FRACTION.sqrt();
        let errors = residual.iter().zip(direction).map(|(value, x)| magnitude * x - value);
        errors.map(|error| round_to_byte((error / unit).clamp(-127.0, 127.0))).collect()
    }

    /// Selects evenly spaced `errors`, which are results of [`Self::encode_error`].
    pub(crate) fn new(errors: &[Vec<u8>]) -> Self {
        let stride = errors.len().div_ceil(Self::ERROR_COUNT).max(1);
        Self { elements: errors.iter().step_by(stride).flatten().copied().collect() }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.elements.is_empty()
    }

    /// Returns the standard error for `query`, rotated and minus a centroid, relative to that of
    /// unshaped codes, or `None` if the codes are not shaped.
    pub(crate) fn compute_error_factor(&self, query: &[f32]) -> Option<f32> {
        let simd = Simd::detect();
        let errors = self.elements.chunks_exact(query.len());
        let norm = (errors.len() as f32 * simd.compute_dot_product(query, query)).sqrt();
        if !norm.is_normal() {
            return None;
        }
        let multiply = |x: f32, element: u8| x * f32::from(element.cast_signed());
        let products = errors.map(|error| simd.sum_terms(query, error, multiply) / norm);
        Some(Self::STEP * products.map(|product| product * product).sum::<f32>().sqrt())
    }
}

/// Encodes a sequence of residuals as blocks.
#[derive(Default)]
pub(crate) struct BlockWriter {
    bytes: Vec<u8>,
    row_count: usize,
}

impl BlockWriter {
    /// Appends the code of `residual`: `shaped`, or its own signs. `centroid` is projected, and
    /// `penalty` is added to every estimate of the distance.
    pub(crate) fn add_residual(
        &mut self,
        residual: &[f32],
        shaped: Option<&ShapedCode>,
        centroid: &[f32],
        penalty: f32,
    ) {
        let ShapedCode { signs, magnitude } = match shaped {
            Some(code) => code,
            None => &ShapedCode::from_signs(residual),
        };
        let simd = Simd::detect();
        let signed_sum =
            simd.sum_terms(&centroid[..signs.len()], signs, |x, sign| x * f32::from(sign));
        let scale = 2.0 * magnitude;
        let offset = simd.compute_dot_product(residual, residual) + scale * signed_sum + penalty;

        let block_length = get_block_length(signs.len());
        let block_start = self.row_count / BLOCK_ROW_COUNT * block_length;
        let row_index = self.row_count % BLOCK_ROW_COUNT;
        self.bytes.resize(block_start + block_length, 0);
        let pack_signs = |&signs: &[i8; 64]| (!simd.pack_sign_bits(signs)).to_le_bytes();
        let words = Vec::from_iter(signs.as_chunks().0.iter().map(pack_signs));
        let code = words.as_flattened().iter().copied();
        write_code(&mut self.bytes[block_start..], row_index, offset, scale, code);
        self.row_count += 1;
    }

    /// Returns the blocks. The last one is padded with zero rows.
    pub(crate) fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }
}

/// The products of a rotated query with each combination of four signs, quantized.
pub(crate) struct LookupTables {
    groups: Vec<TableGroup>,
    /// `<q, s> = 2 * step * table_sum - absolute_sum`.
    step: f32,
    absolute_sum: f32,
}

impl LookupTables {
    /// Builds the tables of `query`, whose length is a multiple of 64.
    pub(crate) fn new(query: &[f32]) -> Self {
        let simd = Simd::detect();
        let quadruples = query.as_chunks::<4>().0;
        let entry_max = TABLE_ENTRY_MAX.min(usize::from(u16::MAX) / quadruples.len());
        let compute_span = |[a, b, c, d]: [f32; 4]| (a.abs() + b.abs()) + (c.abs() + d.abs());
        // Non-negative floats order like their bits, whose maximum is vectorized.
        let span_max = quadruples.iter().map(|&values| compute_span(values).to_bits()).max();
        let step = (f32::from_bits(span_max.unwrap_or(0)) / entry_max as f32).max(1e-30);

        let mut groups = vec![TableGroup::default(); query.len() / 32];
        simd.vectorize(
            #[inline(always)]
            || {
                let factor = step.recip();
                for (group, quadruples) in groups.iter_mut().zip(quadruples.as_chunks::<8>().0) {
                    for index in 0..4 {
                        group.low[index] = build_table(quadruples[2 * index], factor);
                        group.high[index] = build_table(quadruples[2 * index + 1], factor);
                    }
                }
            },
        );
        Self { groups, step, absolute_sum: simd.sum_terms(query, query, |x, _| x.abs()) }
    }

    /// Returns the tables in the layout of [`Simd::score_block`].
    pub(crate) fn get_groups(&self) -> &[TableGroup] {
        &self.groups
    }

    /// Returns the standard error of an estimate, divided by the row's scale, in a cluster whose
    /// centroid is at squared distance `centroid_distance` from the query.
    #[inline(always)]
    pub(crate) fn compute_unit_error(&self, centroid_distance: f32) -> f32 {
        compute_unit_error(centroid_distance, self.compute_rounding_variance())
    }

    /// Each of the 8 tables of a group is rounded to a multiple of `2 * step`.
    #[inline(always)]
    pub(crate) fn compute_rounding_variance(&self) -> f32 {
        (self.groups.len() * 8) as f32 * self.step * self.step / 3.0
    }

    /// Returns the coefficients with which a row's score is `estimate - margin * scale`.
    pub(crate) fn get_coefficients(
        &self,
        centroid_distance: f32,
        margin: f32,
    ) -> ScoreCoefficients {
        ScoreCoefficients {
            constant: centroid_distance,
            intercept: self.absolute_sum - margin,
            slope: -2.0 * self.step,
        }
    }
}

/// See [`LookupTables::compute_unit_error`].
#[inline(always)]
pub(crate) fn compute_unit_error(centroid_distance: f32, rounding_variance: f32) -> f32 {
    (UNREPRESENTED_FRACTION * centroid_distance + rounding_variance).sqrt()
}

/// Entry `nibble` is the sum of the magnitudes of the `values` whose signs agree with its bits.
#[inline(always)]
fn build_table(values: [f32; 4], factor: f32) -> [u8; 16] {
    let mut sums = [0.0; 16];
    for (bit, value) in values.into_iter().enumerate() {
        for (nibble, sum) in sums.iter_mut().enumerate() {
            let product = value * if nibble >> bit & 1 == 1 { 1.0 } else { -1.0 };
            *sum += if product > 0.0 { product } else { 0.0 };
        }
    }
    std::array::from_fn(|nibble| round_to_byte(sums[nibble] * factor))
}

/// Quantizes `vector` to elements in `-element_max..=element_max`, and returns the value of one unit.
pub(crate) fn quantize_to_bytes(vector: &[f32], element_max: i8, output: &mut [i8]) -> f32 {
    Simd::detect().vectorize(
        #[inline(always)]
        || {
            let magnitude_max = vector.iter().fold(0, |max, x| x.abs().to_bits().max(max));
            let step = (f32::from_bits(magnitude_max) / f32::from(element_max)).max(1e-30);
            let factor = step.recip();
            for (element, value) in output.iter_mut().zip(vector) {
                *element = round_to_byte(value * factor).cast_signed();
            }
            step
        },
    )
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn estimates_are_unbiased_with_the_predicted_error() {
        let mut random = SmallRng::seed_from_u64(1);
        let simd = Simd::detect();
        let compute_distance = |a: &[f32], b: &[f32]| simd.sum_terms(a, b, |x, y| (x - y).powi(2));
        // With the distant centroid, the rounding of the tables dominates the error.
        for (bit_count, centroid_scale) in [(64, 1.0), (768, 1.0), (768, 100.0), (10_752, 1.0)] {
            let mut generate_vector = |scale: f32| -> Vec<f32> {
                let mut generate_value = || (0..6).map(|_| random.random::<f32>() - 0.5).sum();
                (0..bit_count).map(|_| generate_value()).map(|x: f32| x * scale).collect()
            };
            let centroid = generate_vector(centroid_scale);
            let mut relative_errors = Vec::new();
            for _ in 0..400 {
                let (query_residual, residual) = (generate_vector(1.0), generate_vector(1.0));
                let query: Vec<f32> =
                    centroid.iter().zip(&query_residual).map(|(x, y)| x + y).collect();
                let mut writer = BlockWriter::default();
                writer.add_residual(&residual, None, &centroid, 0.0);
                let bytes = writer.into_bytes();
                let block = iterate_blocks(&bytes, bit_count).next().unwrap();

                let tables = LookupTables::new(&query);
                let centroid_distance = compute_distance(&query, &centroid);
                let coefficients = tables.get_coefficients(centroid_distance, 0.0);
                let mut scores = [0.0; BLOCK_ROW_COUNT];
                simd.score_block(
                    block,
                    UpcomingBlocks::find(0, |_| None),
                    tables.get_groups(),
                    &coefficients,
                    0.0,
                    &mut scores,
                );
                let error = scores[0] - compute_distance(&query_residual, &residual);
                let predicted = get_scale(block, 0) * tables.compute_unit_error(centroid_distance);
                relative_errors.push(error / predicted);
            }
            let mean = relative_errors.iter().sum::<f32>() / 400.0;
            let deviation = (relative_errors.iter().map(|x| x * x).sum::<f32>() / 400.0).sqrt();
            assert!(mean.abs() < 0.2, "{bit_count} bits: mean {mean}");
            assert!((0.8..1.2).contains(&deviation), "{bit_count} bits: deviation {deviation}");
        }
    }
}
