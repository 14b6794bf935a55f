//! Encodes the vectors of one cluster.

use super::loader::VectorLoader;
use super::shaping::NoiseShaper;
use crate::format::size_threshold::resolve_threshold;
use crate::model::Result;
use crate::simd::Simd;
use crate::vector::codes::{BlockWriter, ErrorSample, ShapedCode, quantize_to_bytes};
use crate::vector::directory::{RANKING_VARIANCE_WEIGHT, encode_cluster};
use crate::vector::routing::{RADIUS_COUNT, round_to_bfloat};
use crate::vector::space::add_scaled;

/// The rows of a smaller column are within a few requests, however many a search reranks.
const SHAPED_VECTOR_COUNT_MIN: usize = 8192;

/// The time to shape a code is quadratic in the dimension count.
const SHAPED_DIMENSION_COUNT_MAX: usize = 1536;

/// The rows that are encoded together. Their state fits the second-level cache.
const CHUNK_ROW_COUNT: usize = if cfg!(test) { 24 } else { 128 };

/// This many chunks of a cluster stay in memory until its centroid is known. Others are loaded twice.
const KEPT_CHUNK_COUNT: usize = if cfg!(test) { 3 } else { 6 };

/// Chooses the codes of one column.
pub(super) struct Encoder {
    /// Without it, a code is the signs of its residual.
    shaper: Option<NoiseShaper>,
    dimension_count: usize,
}

impl Encoder {
    /// Trains the quantizer that suits the number and the distribution of the vectors `indexes`.
    pub(super) fn train(
        loader: &VectorLoader<'_>,
        indexes: &[u32],
        center: &[f32],
        may_shape: bool,
    ) -> Result<Self> {
        let dimension_count = loader.bit_count;
        let is_shaped = may_shape
            && indexes.len() >= resolve_threshold(SHAPED_VECTOR_COUNT_MIN)
            && dimension_count <= SHAPED_DIMENSION_COUNT_MAX;
        let shaper = is_shaped.then(|| NoiseShaper::train(loader, indexes, center)).transpose()?;
        Ok(Self { shaper, dimension_count })
    }

    /// Returns the code of each of the consecutive `residuals`, or `None` for its own signs.
    pub(super) fn encode_residuals(&self, residuals: &[f32]) -> Vec<Option<ShapedCode>> {
        match &self.shaper {
            Some(shaper) => shaper.shape_codes(residuals),
            None => residuals.chunks(self.dimension_count).map(|_| None).collect(),
        }
    }
}

fn encode_error(residual: &[f32], code: &ShapedCode) -> Vec<u8> {
    let direction = Vec::from_iter(code.signs.iter().copied().map(f32::from));
    ErrorSample::encode_error(residual, &direction, code.magnitude)
}

pub(super) struct EncodedCluster {
    pub(super) bytes: Vec<u8>,
    pub(super) centroid: Vec<f32>,
    pub(super) centroid_code: Option<ShapedCode>,
    /// What the directory adds to the centroid's distance.
    pub(super) penalty: f32,
    pub(super) radii: [f32; RADIUS_COUNT],
    /// The error of one noise-shaped code, for the [`ErrorSample`].
    pub(super) error: Option<Vec<u8>>,
}

/// Encodes the clusters of one column, a chunk of rows at a time.
pub(super) struct ClusterEncoder<'a> {
    pub(super) loader: &'a VectorLoader<'a>,
    pub(super) center: &'a [f32],
    pub(super) encoder: &'a Encoder,
}

impl ClusterEncoder<'_> {
    /// Encodes the cluster of `members`.
    pub(super) fn encode_vectors(&self, members: &[u32]) -> Result<EncodedCluster> {
        let (encoder, dimension_count) = (self.encoder, self.loader.bit_count);
        let load_chunk = |chunk| self.loader.load_rotated(chunk, self.center);
        let weight = (members.len() as f32).recip();
        let (mut mean, mut kept_chunks) = (vec![0.0; dimension_count], Vec::new());
        for chunk in members.chunks(CHUNK_ROW_COUNT) {
            let vectors = load_chunk(chunk)?;
            vectors
                .chunks(dimension_count)
                .for_each(|vector| add_scaled(&mut mean, weight, vector));
            kept_chunks.extend((kept_chunks.len() < KEPT_CHUNK_COUNT).then_some(vectors));
        }
        let mut elements = vec![0; dimension_count];
        let step = quantize_to_bytes(&mean, i8::MAX, &mut elements);
        let centroid = Vec::from_iter(elements.iter().map(|&element| step * f32::from(element)));

        let (mut error, mut squared_radii) = (None, Vec::with_capacity(members.len()));
        let mut encode_chunk = |mut vectors: Vec<f32>, blocks: &mut BlockWriter| {
            vectors.chunks_mut(dimension_count).for_each(|row| add_scaled(row, -1.0, &centroid));
            let rows = vectors.chunks(dimension_count).zip(encoder.encode_residuals(&vectors));
            let add_row = |(residual, code): (&[f32], Option<ShapedCode>)| {
                error = error.take().or_else(|| Some(encode_error(residual, code.as_ref()?)));
                blocks.add_residual(residual, code.as_ref(), &centroid, 0.0);
                Simd::detect().compute_dot_product(residual, residual)
            };
            squared_radii.extend(rows.map(add_row));
        };
        let mut blocks = BlockWriter::default();
        let other_chunks = members.chunks(CHUNK_ROW_COUNT).skip(KEPT_CHUNK_COUNT).map(load_chunk);
        for vectors in kept_chunks.into_iter().map(Ok).chain(other_chunks) {
            encode_chunk(vectors?, &mut blocks);
        }
        let variance: f32 = squared_radii.iter().map(|square| weight * square).sum();
        squared_radii.sort_unstable_by(f32::total_cmp);
        let get_radius = |quantile: usize| {
            squared_radii[(quantile * (members.len() - 1) + 1) / (RADIUS_COUNT - 1)].sqrt()
        };
        let bytes = encode_cluster(step, &elements, &blocks.into_bytes());
        Ok(EncodedCluster {
            bytes,
            centroid_code: encoder.encode_residuals(&centroid).pop().flatten(),
            centroid,
            penalty: round_to_bfloat(RANKING_VARIANCE_WEIGHT * variance),
            radii: std::array::from_fn(get_radius),
            error,
        })
    }
}
