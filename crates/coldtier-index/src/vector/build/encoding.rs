//! Encodes the vectors of one cluster.

use super::loader::VectorLoader;
use super::shaping::NoiseShaper;
use super::subspace::SubspaceEncoder;
use crate::model::Result;
use crate::segment::FormatVersion;
use crate::size_threshold::resolve_threshold;
use crate::vector::codes::{BlockWriter, ErrorSample, ShapedCode, quantize_to_bytes};
use crate::vector::directory::encode_cluster;
use crate::vector::projection::{CodeSize, project_vector};
use crate::vector::simd::{BLOCK_ROW_COUNT, Simd};
use crate::vector::space::add_scaled;

/// With weight 0, clusters rank by their centroid's distance, which favors diffuse ones; with
/// weight 1, by their members' mean distance, which ignores that diffuse ones have nearer members.
const RANKING_VARIANCE_WEIGHT: f32 = 0.5;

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
    pub(super) row_count: u32,
    pub(super) centroid: Vec<f32>,
    pub(super) centroid_code: Option<ShapedCode>,
    /// What the directory adds to the centroid's distance.
    pub(super) penalty: f32,
    /// The error of one noise-shaped code, for the [`ErrorSample`].
    pub(super) error: Option<Vec<u8>>,
}

/// Encodes the consecutive rotated `vectors`, and leaves their residuals in their place. The last of
/// them are replicas, of `replica_positions`.
pub(super) fn encode_vectors(
    vectors: &mut [f32],
    replica_positions: &[u32],
    encoder: &Encoder,
) -> EncodedCluster {
    let dimension_count = encoder.size.dimension_count;
    let row_count = vectors.len() / dimension_count - replica_positions.len();
    let weight = (row_count as f32).recip();
    let mut mean = vec![0.0; dimension_count];
    vectors
        .chunks_exact(dimension_count)
        .take(row_count)
        .for_each(|vector| add_scaled(&mut mean, weight, vector));
    let mut elements = vec![0; dimension_count];
    let step = quantize_to_bytes(&mean, i8::MAX, &mut elements);
    let centroid: Vec<f32> = elements.iter().map(|&element| step * f32::from(element)).collect();

    vectors
        .chunks_exact_mut(dimension_count)
        .for_each(|vector| add_scaled(vector, -1.0, &centroid));
    let codes = encoder.encode_residuals(vectors);
    let projected_centroid = project_vector(&encoder.projection, encoder.size, &centroid);
    let mut blocks = BlockWriter::default();
    let (mut variance, mut error) = (0.0, None);
    let mut rows = vectors.chunks_exact(dimension_count).zip(codes);
    for (vector, shaped) in rows.by_ref().take(row_count) {
        variance += weight * Simd::detect().compute_dot_product(vector, vector);
        error = error.or_else(|| Some(encoder.encode_error(vector, shaped.as_ref()?)));
        blocks.add_residual(vector, shaped.as_ref(), &projected_centroid, 0.0);
    }
    let mut bytes = encode_cluster(step, &elements, &blocks.into_bytes());
    for positions in replica_positions.chunks(BLOCK_ROW_COUNT) {
        let mut block = BlockWriter::default();
        for (vector, shaped) in rows.by_ref().take(BLOCK_ROW_COUNT) {
            block.add_residual(vector, shaped.as_ref(), &projected_centroid, 0.0);
        }
        let padded = (0..BLOCK_ROW_COUNT).map(|index| positions.get(index).unwrap_or(&u32::MAX));
        bytes.extend(padded.flat_map(|position| position.to_le_bytes()));
        bytes.extend(block.into_bytes());
    }
    EncodedCluster {
        bytes,
        row_count: row_count as u32,
        centroid_code: encoder.encode_residuals(&centroid).pop().flatten(),
        centroid,
        penalty: RANKING_VARIANCE_WEIGHT * variance,
        error,
    }
}
