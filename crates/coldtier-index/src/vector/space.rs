//! The space in which the index works: every metric becomes the squared Euclidean distance.

use super::distance::{compute_squared_norm, decode_elements};
use crate::model::{DistanceMetric, VectorType};
use crate::simd::Simd;

/// The largest squared norm for which distance estimates cannot overflow an `f32`.
const SQUARED_NORM_MAX: f64 = 1e30;

/// How the index treats a vector.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum VectorClass {
    /// Its distances can be estimated from a code.
    Quantizable,
    /// It is too large for estimates, so its distances are always computed exactly.
    Oversized,
    /// It has no direction, so its cosine distance to every vector is the same.
    Zero,
}

/// Returns the length of a rotated vector, which is also the number of bits of a code.
pub(crate) fn get_padded_dimension_count(dimension_count: usize) -> usize {
    dimension_count.next_multiple_of(64)
}

/// Classifies a vector that is `stored` as little-endian elements.
pub(crate) fn classify_vector(vector_type: VectorType, stored: &[u8]) -> VectorClass {
    let mut vector = vec![0.0; vector_type.dimension_count as usize];
    decode_elements(vector_type.element_type, stored, &mut vector);
    normalize_vector(vector_type.metric, &mut vector)
}

/// Classifies `vector`, and scales it to unit length if `metric` ignores length.
pub(crate) fn normalize_vector(metric: DistanceMetric, vector: &mut [f32]) -> VectorClass {
    let squared_norm = compute_squared_norm(vector);
    match metric {
        DistanceMetric::CosineDistance if squared_norm == 0.0 => VectorClass::Zero,
        DistanceMetric::CosineDistance => {
            let factor = squared_norm.sqrt().recip();
            Simd::detect().vectorize(
                #[inline(always)]
                || vector.iter_mut().for_each(|value| *value = (f64::from(*value) * factor) as f32),
            );
            VectorClass::Quantizable
        }
        DistanceMetric::EuclideanSquared if squared_norm <= SQUARED_NORM_MAX => {
            VectorClass::Quantizable
        }
        DistanceMetric::EuclideanSquared => VectorClass::Oversized,
    }
}

/// Converts a distance of `metric` to the squared distance in the space of the index.
pub(crate) fn convert_to_squared_distance(metric: DistanceMetric, distance: f64) -> f32 {
    match metric {
        DistanceMetric::CosineDistance => 2.0 * distance as f32,
        DistanceMetric::EuclideanSquared => distance as f32,
    }
}

/// Adds `factor * addend` to `vector`, up to the length of the shorter one.
pub(crate) fn add_scaled<T: Copy + Into<f32>>(vector: &mut [f32], factor: f32, addend: &[T]) {
    Simd::detect().vectorize(
        #[inline(always)]
        || vector.iter_mut().zip(addend).for_each(|(value, &x)| *value += factor * x.into()),
    );
}

/// Like [`add_scaled`] for each of `addends` in turn, in one pass over `vector`. All have the same
/// length, a multiple of 64.
pub(crate) fn add_scaled_rows<T: Copy + Into<f32>>(vector: &mut [f32], addends: &[(f32, &[T])]) {
    Simd::detect().vectorize(
        #[inline(always)]
        || {
            for (chunk_index, chunk) in vector.as_chunks_mut::<64>().0.iter_mut().enumerate() {
                let mut sums = *chunk;
                for &(factor, addend) in addends {
                    let addend = addend.as_chunks::<64>().0[chunk_index];
                    for lane in 0..64 {
                        sums[lane] += factor * addend[lane].into();
                    }
                }
                *chunk = sums;
            }
        },
    );
}
