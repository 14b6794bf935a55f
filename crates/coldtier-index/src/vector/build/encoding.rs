//! Encodes the vectors of one cluster.

use std::iter::repeat;

use super::loader::VectorLoader;
use super::shaping::NoiseShaper;
use super::subspace::SubspaceEncoder;
use crate::format::FormatVersion;
use crate::format::size_threshold::resolve_threshold;
use crate::model::Result;
use crate::simd::{BLOCK_ROW_COUNT, Simd};
use crate::vector::codes::{
    BlockWriter, ErrorSample, ShapedCode, get_block_length, quantize_to_bytes,
};
use crate::vector::depth::has_plain_codes;
use crate::vector::directory::{RANKING_VARIANCE_WEIGHT, encode_cluster};
use crate::vector::projection::{CodeSize, project_vector};
use crate::vector::space::add_scaled;

/// The rows of a smaller column are within a few requests, however many a search reranks.
const SHAPED_VECTOR_COUNT_MIN: usize = 8192;

/// The time to shape a code is quadratic in the dimension count.
const SHAPED_DIMENSION_COUNT_MAX: usize = 1536;

/// Codes are shortened from this total length, 350,000 rows of 768 dimensions. They are then most
/// of a cold query's bytes, and the directory, which holds the projection, has left the root.
const PROJECTED_CODES_LENGTH_MIN: usize = if cfg!(test) { 512 << 10 } else { 32 << 20 };

/// A packed projection stays in the root. It repays its bytes where the codes are this many times the
/// square of the dimension count: from 120,000 rows of 768 dimensions.
const PACKED_PROJECTION_FACTOR: usize = if cfg!(test) { 8 } else { 20 };

/// With fewer dimensions, a shorter code costs more rerank rows than it saves bytes.
const PROJECTED_DIMENSION_COUNT_MIN: usize = if cfg!(test) { 0 } else { 768 };

/// The rows that are encoded together. Their state fits the second-level cache.
const CHUNK_ROW_COUNT: usize = if cfg!(test) { 24 } else { 128 };

/// This many chunks of a cluster stay in memory until its centroid is known. Others are loaded twice.
const KEPT_CHUNK_COUNT: usize = if cfg!(test) { 3 } else { 6 };

enum Quantizer {
    Signs,
    Shaped(NoiseShaper),
    Projected(SubspaceEncoder),
}

/// Chooses the codes of one column.
pub(super) struct Encoder {
    quantizer: Quantizer,
    pub(super) projection: Vec<u8>,
    pub(super) size: CodeSize,
}

impl Encoder {
    /// Trains the quantizer that suits the number and the distribution of the vectors `indexes`.
    pub(super) fn train(
        loader: &VectorLoader<'_>,
        indexes: &[u32],
        center: &[f32],
        version: FormatVersion,
    ) -> Result<Self> {
        let dimension_count = loader.bit_count;
        let (mut projection, mut bit_count) = (Vec::new(), dimension_count);
        let codes_length = indexes.len() * dimension_count / 8;
        let has_packed_axes = version >= FormatVersion::V2;
        let projected_length_min = match has_packed_axes {
            true => PACKED_PROJECTION_FACTOR * dimension_count * dimension_count,
            false => PROJECTED_CODES_LENGTH_MIN,
        };
        let quantizer = if indexes.len() < resolve_threshold(SHAPED_VECTOR_COUNT_MIN)
            || dimension_count > SHAPED_DIMENSION_COUNT_MAX
        {
            Quantizer::Signs
        } else if codes_length >= resolve_threshold(projected_length_min)
            && !has_plain_codes(version)
            && dimension_count >= resolve_threshold(PROJECTED_DIMENSION_COUNT_MIN)
            && let Some(encoder) = SubspaceEncoder::train(loader, indexes, center, has_packed_axes)?
        {
            (projection, bit_count) = (encoder.encode_projection(), encoder.bit_count);
            Quantizer::Projected(encoder)
        } else {
            Quantizer::Shaped(NoiseShaper::train(loader, indexes, center)?)
        };
        Ok(Self {
            quantizer,
            projection,
            size: CodeSize { dimension_count, bit_count, has_packed_axes },
        })
    }

    /// Returns the code of each of the consecutive `residuals`, or `None` for its own signs.
    fn encode_residuals(&self, residuals: &[f32]) -> Vec<Option<ShapedCode>> {
        match &self.quantizer {
            Quantizer::Signs => residuals.chunks(self.size.dimension_count).map(|_| None).collect(),
            Quantizer::Shaped(shaper) => shaper.shape_codes(residuals),
            Quantizer::Projected(encoder) => {
                encoder.encode_residuals(residuals).into_iter().map(Some).collect()
            }
        }
    }

    fn encode_error(&self, residual: &[f32], code: &ShapedCode) -> Vec<u8> {
        let direction = match &self.quantizer {
            Quantizer::Projected(encoder) => encoder.sum_axes(&code.signs),
            _ => code.signs.iter().copied().map(f32::from).collect(),
        };
        ErrorSample::encode_error(residual, &direction, code.magnitude)
    }
}

pub(super) struct EncodedCluster {
    pub(super) bytes: Vec<u8>,
    pub(super) centroid: Vec<f32>,
    pub(super) centroid_code: Option<ShapedCode>,
    /// What the directory adds to the centroid's distance.
    pub(super) penalty: f32,
    /// The error of one noise-shaped code, for the [`ErrorSample`].
    pub(super) error: Option<Vec<u8>>,
}

/// Encodes the clusters of one column, a chunk of rows at a time.
pub(super) struct ClusterEncoder<'a> {
    pub(super) loader: &'a VectorLoader<'a>,
    pub(super) center: &'a [f32],
    pub(super) encoder: &'a Encoder,
    /// The position of each source index.
    pub(super) source_positions: &'a [u32],
}

impl ClusterEncoder<'_> {
    /// Encodes a cluster, and passes each chunk of its rotated `members` to `visit_members`.
    pub(super) fn encode_vectors(
        &self,
        members: &[u32],
        replicas: &[u32],
        mut visit_members: impl FnMut(&[f32]),
    ) -> Result<EncodedCluster> {
        let (encoder, dimension_count) = (self.encoder, self.loader.bit_count);
        let load_chunk = |chunk| self.loader.load_rotated(chunk, self.center);
        let weight = (members.len() as f32).recip();
        let (mut mean, mut kept_chunks) = (vec![0.0; dimension_count], Vec::new());
        for chunk in members.chunks(CHUNK_ROW_COUNT) {
            let vectors = load_chunk(chunk)?;
            visit_members(&vectors);
            vectors
                .chunks(dimension_count)
                .for_each(|vector| add_scaled(&mut mean, weight, vector));
            kept_chunks.extend((kept_chunks.len() < KEPT_CHUNK_COUNT).then_some(vectors));
        }
        let mut elements = vec![0; dimension_count];
        let step = quantize_to_bytes(&mean, i8::MAX, &mut elements);
        let centroid = Vec::from_iter(elements.iter().map(|&element| step * f32::from(element)));
        let projected_centroid = project_vector(&encoder.projection, encoder.size, &centroid);

        let mut error = None;
        // It returns the sum of the residuals' squared norms.
        let mut encode_chunk = |mut vectors: Vec<f32>, blocks: &mut BlockWriter| {
            vectors.chunks_mut(dimension_count).for_each(|row| add_scaled(row, -1.0, &centroid));
            let rows = vectors.chunks(dimension_count).zip(encoder.encode_residuals(&vectors));
            let add_row = |(residual, code): (&[f32], Option<ShapedCode>)| {
                error =
                    error.take().or_else(|| Some(encoder.encode_error(residual, code.as_ref()?)));
                blocks.add_residual(residual, code.as_ref(), &projected_centroid, 0.0);
                Simd::detect().compute_dot_product(residual, residual)
            };
            rows.map(add_row).sum::<f32>()
        };
        let (mut blocks, mut variance) = (BlockWriter::default(), 0.0);
        let other_chunks = members.chunks(CHUNK_ROW_COUNT).skip(KEPT_CHUNK_COUNT).map(load_chunk);
        for vectors in kept_chunks.into_iter().map(Ok).chain(other_chunks) {
            variance += weight * encode_chunk(vectors?, &mut blocks);
        }
        let mut bytes = encode_cluster(step, &elements, &std::mem::take(&mut blocks).into_bytes());
        for chunk in replicas.chunks(CHUNK_ROW_COUNT) {
            encode_chunk(load_chunk(chunk)?, &mut blocks);
        }
        self.write_replicas(&mut bytes, replicas, &blocks.into_bytes());
        Ok(EncodedCluster {
            bytes,
            centroid_code: encoder.encode_residuals(&centroid).pop().flatten(),
            centroid,
            penalty: RANKING_VARIANCE_WEIGHT * variance,
            error,
        })
    }

    /// Appends each of the `blocks` of `replicas`, preceded by its positions.
    fn write_replicas(&self, output: &mut Vec<u8>, replicas: &[u32], blocks: &[u8]) {
        let blocks = blocks.chunks(get_block_length(self.encoder.size.bit_count));
        for (indexes, block) in replicas.chunks(BLOCK_ROW_COUNT).zip(blocks) {
            let positions = indexes.iter().map(|&index| self.source_positions[index as usize]);
            let padded = positions.chain(repeat(u32::MAX)).take(BLOCK_ROW_COUNT);
            output.extend(padded.flat_map(u32::to_le_bytes));
            output.extend(block);
        }
    }
}
