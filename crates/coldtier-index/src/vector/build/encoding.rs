//! Encodes the vectors of one cluster.

use super::shaping::NoiseShaper;
use crate::vector::codes::{BlockWriter, ErrorSample, ShapedCode, quantize_to_bytes};
use crate::vector::directory::encode_cluster;
use crate::vector::simd::Simd;
use crate::vector::space::add_scaled;

/// With weight 0, clusters rank by their centroid's distance, which favors diffuse ones; with
/// weight 1, by their members' mean distance, which ignores that diffuse ones have nearer members.
const RANKING_VARIANCE_WEIGHT: f32 = 0.5;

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

/// Encodes the consecutive rotated `vectors`, and leaves their residuals in their place.
pub(super) fn encode_vectors(
    vectors: &mut [f32],
    bit_count: usize,
    shaper: Option<&NoiseShaper>,
) -> EncodedCluster {
    let row_count = vectors.len() / bit_count;
    let weight = (row_count as f32).recip();
    let mut mean = vec![0.0; bit_count];
    vectors.chunks_exact(bit_count).for_each(|vector| add_scaled(&mut mean, weight, vector));
    let mut elements = vec![0; bit_count];
    let step = quantize_to_bytes(&mean, &mut elements);
    let centroid: Vec<f32> = elements.iter().map(|&element| step * f32::from(element)).collect();

    vectors.chunks_exact_mut(bit_count).for_each(|vector| add_scaled(vector, -1.0, &centroid));
    let mut codes = shaper.into_iter().flat_map(|shaper| shaper.shape_codes(vectors));
    let mut blocks = BlockWriter::default();
    let (mut variance, mut error) = (0.0, None);
    for vector in vectors.chunks_exact(bit_count) {
        variance += weight * Simd::detect().compute_dot_product(vector, vector);
        let shaped = codes.next().flatten();
        error = error.or_else(|| Some(ErrorSample::encode_error(vector, shaped.as_ref()?)));
        blocks.add_residual(vector, shaped.as_ref(), &centroid, 0.0);
    }
    EncodedCluster {
        bytes: encode_cluster(step, &elements, &blocks.into_bytes()),
        row_count: row_count as u32,
        centroid_code: shaper.and_then(|shaper| shaper.shape_codes(&centroid).pop()?),
        centroid,
        penalty: RANKING_VARIANCE_WEIGHT * variance,
        error,
    }
}
