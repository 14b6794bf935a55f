//! Exact distances between a query and stored vectors.

use crate::model::{DistanceMetric, ElementType, IndexError, Result, VectorType};
use crate::simd::Simd;

/// Below this, an `f32` sum of squares may have lost terms to underflow.
const ACCURATE_SUM_MIN: f32 = 1e-28;

/// The cosine distance between a zero vector and any vector.
pub(crate) const ZERO_VECTOR_DISTANCE: f64 = 1.0;

/// Returns the number of bytes of a stored vector.
pub(crate) fn get_stored_length(vector_type: VectorType) -> usize {
    let element_length = match vector_type.element_type {
        ElementType::F32 => 4,
        ElementType::F16 => 2,
        ElementType::I8 => 1,
    };
    vector_type.dimension_count as usize * element_length
}

/// Converts the little-endian elements of a stored vector.
pub(crate) fn decode_elements(element_type: ElementType, bytes: &[u8], output: &mut [f32]) {
    let simd = Simd::detect();
    match element_type {
        ElementType::F32 => {
            for (value, &element) in output.iter_mut().zip(bytes.as_chunks().0) {
                *value = f32::from_le_bytes(element);
            }
        }
        ElementType::F16 => simd.decode_f16(bytes, output),
        ElementType::I8 => simd.vectorize(
            #[inline(always)]
            || {
                for (value, &element) in output.iter_mut().zip(bytes) {
                    *value = f32::from(element.cast_signed());
                }
            },
        ),
    }
}

/// Computes the squared norm of a finite vector without overflow or underflow.
pub(crate) fn compute_squared_norm(vector: &[f32]) -> f64 {
    let sum = Simd::detect().compute_dot_product(vector, vector);
    if is_accurate(sum) { f64::from(sum) } else { sum_terms_in_f64(vector, vector, |x, y| x * y) }
}

fn is_accurate(sum_of_squares: f32) -> bool {
    (ACCURATE_SUM_MIN..=f32::MAX / 2.0).contains(&sum_of_squares)
}

fn convert_to_cosine_distance(dot_product: f64, squared_norms: [f64; 2]) -> f64 {
    (1.0 - dot_product / (squared_norms[0] * squared_norms[1]).sqrt()).clamp(0.0, 2.0)
}

#[cold]
fn sum_terms_in_f64(left: &[f32], right: &[f32], compute_term: impl Fn(f64, f64) -> f64) -> f64 {
    left.iter().zip(right).map(|(&x, &y)| compute_term(x.into(), y.into())).sum()
}

/// Computes distances from one query. They are finite for all finite vectors, and the cosine
/// distance to or from a zero vector is 1.
pub(crate) struct ExactScorer<'a> {
    vector_type: VectorType,
    query: &'a [f32],
    query_squared_norm: f64,
    decoded: Vec<f32>,
}

impl<'a> ExactScorer<'a> {
    /// Creates a scorer for `query`, which has `vector_type.dimension_count` elements.
    pub(crate) fn new(vector_type: VectorType, query: &'a [f32]) -> Self {
        let query_squared_norm = compute_squared_norm(query);
        Self { vector_type, query, query_squared_norm, decoded: Vec::new() }
    }

    /// Computes the distance to a vector that is stored as little-endian elements.
    pub(crate) fn compute_distance(&mut self, stored: &[u8]) -> Result<f64> {
        let expected_length = get_stored_length(self.vector_type);
        if stored.len() != expected_length {
            let length = stored.len();
            return Err(IndexError::Corrupt(format!(
                "stored vector has {length} bytes, expected {expected_length}"
            )));
        }
        let VectorType { element_type, metric, .. } = self.vector_type;
        if (element_type, metric) == (ElementType::F16, DistanceMetric::CosineDistance)
            && let Some([product, squared_norm]) = Simd::detect().multiply_f16(self.query, stored)
            && is_accurate(squared_norm)
            && is_accurate(self.query_squared_norm as f32)
        {
            let squared_norms = [self.query_squared_norm, squared_norm.into()];
            return Ok(convert_to_cosine_distance(product.into(), squared_norms));
        }
        self.decoded.resize(self.query.len(), 0.0);
        decode_elements(element_type, stored, &mut self.decoded);
        Ok(match metric {
            DistanceMetric::CosineDistance => self.compute_cosine_distance(),
            DistanceMetric::EuclideanSquared => self.compute_squared_distance(),
        })
    }

    fn compute_cosine_distance(&self) -> f64 {
        let squared_norms = [self.query_squared_norm, compute_squared_norm(&self.decoded)];
        if squared_norms.contains(&0.0) {
            return ZERO_VECTOR_DISTANCE;
        }
        let dot_product = if squared_norms.iter().all(|&sum| is_accurate(sum as f32)) {
            f64::from(Simd::detect().compute_dot_product(self.query, &self.decoded))
        } else {
            sum_terms_in_f64(self.query, &self.decoded, |x, y| x * y)
        };
        convert_to_cosine_distance(dot_product, squared_norms)
    }

    fn compute_squared_distance(&self) -> f64 {
        let sum = Simd::detect().sum_terms(self.query, &self.decoded, |x, y| (x - y) * (x - y));
        if is_accurate(sum) {
            return f64::from(sum);
        }
        sum_terms_in_f64(self.query, &self.decoded, |x, y| (x - y) * (x - y))
    }
}
