//! The matrix by which a large column's codes have fewer bits than its vectors have dimensions.
//!
//! Each bit of a code is the sign of one *axis*, so signs `s` represent the residual `A s`, and
//! `<q, A s> = <A' q, s>`: a scan needs only the tables of the projected query.
//!
//! ```text
//! projection = (step: f32, axis) * bit_count
//! ```
//!
//! An axis has an `i8` for each dimension. If it is *packed*, byte `i` has element `i` in its low half
//! and element `i + dimension_count / 2` in its high half, each plus 7.5.

use std::borrow::Cow;

use crate::simd::Simd;

/// The share of a column's variance that its axes must span.
pub(crate) const RETAINED_VARIANCE_SHARE_MIN: f32 = 0.93;

/// The axes are well conditioned, so each step removes most of the excess of a residual.
const DESCENT_STEP_COUNT: usize = 4;

/// The mean of the codes of a packed element.
const PACKED_OFFSET: f32 = 7.5;

/// The lengths of a column's rotated vectors and codes. Both are multiples of 64.
#[derive(Clone, Copy)]
pub(crate) struct CodeSize {
    pub(crate) dimension_count: usize,
    pub(crate) bit_count: usize,
    pub(crate) has_packed_axes: bool,
}

impl CodeSize {
    fn get_axis_length(self) -> usize {
        4 + if self.has_packed_axes { self.dimension_count / 2 } else { self.dimension_count }
    }

    /// Returns the number of bytes of the projection, which is 0 if a bit is a dimension.
    pub(crate) fn get_projection_length(self) -> usize {
        let is_projected = self.bit_count < self.dimension_count;
        if is_projected { self.bit_count * self.get_axis_length() } else { 0 }
    }
}

/// Returns the products of the rotated `vector` and the axes of `projection`. If that is empty, the
/// axes are the coordinate axes.
pub(crate) fn project_vector<'a>(
    projection: &[u8],
    size: CodeSize,
    vector: &'a [f32],
) -> Cow<'a, [f32]> {
    if projection.is_empty() {
        return vector.into();
    }
    let simd = Simd::detect();
    let (low, high) = vector.split_at(vector.len() / 2);
    let offset = PACKED_OFFSET * simd.sum_terms(vector, vector, |x, _| x);
    let multiply_axis = |axis: &[u8]| {
        let elements = &axis[4..];
        let product = if size.has_packed_axes {
            simd.sum_terms(low, elements, |x, byte| x * f32::from(byte & 15))
                + simd.sum_terms(high, elements, |x, byte| x * f32::from(byte >> 4))
                - offset
        } else {
            simd.sum_terms(vector, elements, |x, byte| x * f32::from(byte.cast_signed()))
        };
        f32::from_le_bytes(axis.as_chunks().0[0]) * product
    };
    projection.chunks_exact(size.get_axis_length()).map(multiply_axis).collect()
}

/// Returns the sum of the axes of `projection` with `weights`.
fn sum_axes(projection: &[u8], size: CodeSize, weights: &[f32]) -> Vec<f32> {
    let mut sum = vec![0.0; size.dimension_count];
    Simd::detect().vectorize(
        #[inline(always)]
        || {
            for (axis, weight) in projection.chunks_exact(size.get_axis_length()).zip(weights) {
                let factor = weight * f32::from_le_bytes(axis.as_chunks().0[0]);
                if size.has_packed_axes {
                    let (low, high) = sum.split_at_mut(size.dimension_count / 2);
                    for ((low, high), byte) in low.iter_mut().zip(high).zip(&axis[4..]) {
                        *low += factor * (f32::from(byte & 15) - PACKED_OFFSET);
                        *high += factor * (f32::from(byte >> 4) - PACKED_OFFSET);
                    }
                } else {
                    for (value, byte) in sum.iter_mut().zip(&axis[4..]) {
                        *value += factor * f32::from(byte.cast_signed());
                    }
                }
            }
        },
    );
    sum
}

/// Returns the share of the squared norm of the rotated `vector` that the axes of `projection` do not
/// span. It solves the least-squares problem by steepest descent, and stops below `share_min`.
pub(crate) fn compute_omitted_share(
    projection: &[u8],
    size: CodeSize,
    vector: &[f32],
    share_min: f32,
) -> f32 {
    let compute_product = |x: &[f32], y: &[f32]| Simd::detect().compute_dot_product(x, y);
    let scale = compute_product(vector, vector).sqrt().max(1e-18).recip();
    let mut residual = Vec::from_iter(vector.iter().map(|value| scale * value));
    for _ in 0..DESCENT_STEP_COUNT {
        if compute_product(&residual, &residual) < share_min {
            break;
        }
        let direction = sum_axes(projection, size, &project_vector(projection, size, &residual));
        let squared_norm = compute_product(&direction, &direction).max(f32::MIN_POSITIVE);
        let step = compute_product(&residual, &direction) / squared_norm;
        residual.iter_mut().zip(direction).for_each(|(value, change)| *value -= step * change);
    }
    compute_product(&residual, &residual)
}
