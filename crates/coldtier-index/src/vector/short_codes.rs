//! A second, shorter code of each row, for the clusters that a search reads although they seldom have a
//! neighbor. See `journal/short-codes.md`.
//!
//! It quantizes the row's residual along the principal axes of all residuals, with up to four bits for each.
//! A level is a weighted sum of signs, so the [tables and kernels](super::codes) of the full codes score it.
//!
//! ```text
//! projection  = (step f32, axis i8 * width) * axes, (axis index u32, weight f32) * bits
//! short codes = block * ceil(clustered positions / 16)
//! block       = offset bfloat16 * 16, scale bfloat16 * 16, then each code byte for all 16 rows in turn
//! ```
//!
//! The blocks are in the order of the positions, and span clusters. An estimate adds the score of the row's
//! cluster in the directory, so an offset excludes that cluster's penalty.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::codes::LookupTables;
use super::routing::round_to_bfloat;
use super::space::add_scaled;
use crate::simd::{BLOCK_ROW_COUNT, Block, Simd};

/// The length of the offsets and the scales of a block.
const FACTORS_LENGTH: usize = 4 * BLOCK_ROW_COUNT;

/// The length of the axis index and the weight of a bit.
const BIT_LENGTH: usize = 8;

/// What version 5 adds to the header of a very large column whose variance is concentrated.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ShortCodeHeader {
    /// A multiple of 64.
    pub(crate) bit_count: u32,
    pub(crate) axis_count: u32,
    /// The root of the mean squared quantization error along an axis, for a scale of 1.
    pub(crate) unit_error: f32,
    /// The share of the residuals' variance that the axes do not span.
    pub(crate) omitted_share: f32,
    /// The offset of the blocks in the data of the index.
    pub(crate) start: u64,
}

impl ShortCodeHeader {
    pub(crate) fn validate_header(self, dimension_count: usize) -> Result<(), String> {
        let Self { bit_count, axis_count, start, .. } = self;
        let is_valid = (64..=dimension_count).contains(&(bit_count as usize))
            && bit_count.is_multiple_of(64)
            && axis_count <= bit_count
            && start <= u64::MAX / 4;
        is_valid.then_some(()).ok_or_else(|| {
            format!("short codes at offset {start} have {bit_count} bits and {axis_count} axes")
        })
    }

    /// Returns the number of bytes that follow the routing in the directory.
    pub(crate) fn get_projection_length(self, dimension_count: usize) -> usize {
        self.axis_count as usize * (4 + dimension_count) + self.bit_count as usize * BIT_LENGTH
    }

    /// Returns the axes and the bits of `projection`.
    fn split_projection(self, projection: &[u8], dimension_count: usize) -> (&[u8], &[u8]) {
        projection.split_at(self.axis_count as usize * (4 + dimension_count))
    }

    /// Iterates over the step and the elements of each axis.
    fn iterate_axes(
        self,
        projection: &[u8],
        dimension_count: usize,
    ) -> impl Iterator<Item = (f32, &[u8])> {
        let axes = self.split_projection(projection, dimension_count).0;
        let axes = axes.chunks_exact(4 + dimension_count);
        axes.map(|axis| (f32::from_le_bytes(axis.as_chunks().0[0]), &axis[4..]))
    }

    /// Returns the part of the `rotated` vector that the axes of `projection` do not span.
    pub(crate) fn remove_axes(self, projection: &[u8], rotated: &[f32]) -> Vec<f32> {
        let mut omitted = rotated.to_vec();
        for axis @ (step, elements) in self.iterate_axes(projection, rotated.len()) {
            let elements = Vec::from_iter(elements.iter().map(|element| element.cast_signed()));
            add_scaled(&mut omitted, -step * multiply_axis(axis, rotated), &elements);
        }
        omitted
    }

    pub(crate) fn get_block_length(self) -> usize {
        FACTORS_LENGTH + self.bit_count as usize / 8 * BLOCK_ROW_COUNT
    }

    /// Returns the range of the blocks that hold `positions`, in the data of the index.
    #[inline(always)]
    pub(crate) fn locate_blocks(self, positions: Range<u32>) -> Range<u64> {
        let (size, length) = (BLOCK_ROW_COUNT as u64, self.get_block_length() as u64);
        let blocks = u64::from(positions.start) / size..u64::from(positions.end).div_ceil(size);
        self.start + blocks.start * length..self.start + blocks.end * length
    }
}

fn multiply_axis((step, elements): (f32, &[u8]), vector: &[f32]) -> f32 {
    step * Simd::detect().sum_terms(vector, elements, |x, byte| x * f32::from(byte.cast_signed()))
}

/// A query in the space of the short codes.
pub(crate) struct ShortQuery {
    pub(crate) header: ShortCodeHeader,
    pub(crate) tables: LookupTables,
    /// The share of its squared norm that the axes do not span.
    pub(crate) omitted_share: f32,
}

impl ShortQuery {
    /// Projects the `rotated` query. The length of `projection` is that of `header`.
    pub(crate) fn new(header: ShortCodeHeader, projection: &[u8], rotated: &[f32]) -> Self {
        let (simd, bits) = (Simd::detect(), header.split_projection(projection, rotated.len()).1);
        let axes = header.iterate_axes(projection, rotated.len());
        let products = Vec::from_iter(axes.map(|axis| multiply_axis(axis, rotated)));
        let weigh_bit = |&[index, weight]: &[[u8; 4]; 2]| {
            let product = products.get(u32::from_le_bytes(index) as usize);
            product.unwrap_or(&0.0) * f32::from_le_bytes(weight)
        };
        let weights = Vec::from_iter(bits.as_chunks().0.as_chunks().0.iter().map(weigh_bit));
        let [spanned, total] = [&products, rotated].map(|x| simd.compute_dot_product(x, x));
        Self { header, tables: LookupTables::new(&weights), omitted_share: 1.0 - spanned / total }
    }
}

/// The offsets and the scales of a block, as in a block of full codes.
pub(crate) struct BlockFactors([[u8; 64]; 2]);

impl BlockFactors {
    /// Widens those of the block `bytes`.
    #[inline(always)]
    pub(crate) fn decode_block(bytes: &[u8]) -> Self {
        let (stored, mut factors) = (bytes.as_chunks::<FACTORS_LENGTH>().0[0], [[0; 64]; 2]);
        let words = factors.as_flattened_mut().as_chunks_mut().0;
        for (word, &half) in words.iter_mut().zip(stored.as_chunks().0) {
            *word = (u32::from(u16::from_le_bytes(half)) << 16).to_le_bytes();
        }
        Self(factors)
    }

    /// Joins them with the codes of their block `bytes`.
    #[inline(always)]
    pub(crate) fn open_block<'a>(&'a self, bytes: &'a [u8]) -> Block<'a> {
        Block { offsets: &self.0[0], scales: &self.0[1], codes: &bytes.as_chunks().0[1..] }
    }
}

/// Returns the stored form of a row's factors, and then its `code`.
pub(crate) fn encode_row(offset: f32, scale: f32, code: &[u8]) -> impl Iterator<Item = u8> {
    let encode_factor = |value| ((round_to_bfloat(value).to_bits() >> 16) as u16).to_le_bytes();
    [offset, scale].into_iter().flat_map(encode_factor).chain(code.iter().copied())
}

/// Interleaves up to 16 consecutive results of [`encode_row`], of `row_length` bytes each.
pub(crate) fn encode_block(rows: &[u8], row_length: usize) -> Vec<u8> {
    let mut block = vec![0; BLOCK_ROW_COUNT * row_length];
    let (factors, codes) = block.split_at_mut(FACTORS_LENGTH);
    for (lane, row) in rows.chunks_exact(row_length).enumerate() {
        factors.as_chunks_mut().0[lane] = [row[0], row[1]];
        factors.as_chunks_mut().0[BLOCK_ROW_COUNT + lane] = [row[2], row[3]];
        for (column, &byte) in codes.as_chunks_mut::<BLOCK_ROW_COUNT>().0.iter_mut().zip(&row[4..])
        {
            column[lane] = byte;
        }
    }
    block
}
