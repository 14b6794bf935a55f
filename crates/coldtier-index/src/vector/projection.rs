//! The matrix by which a large column's codes have fewer bits than its vectors have dimensions.
//!
//! Each bit of a code is the sign of one *axis*, so signs `s` represent the residual `A s`, and
//! `<q, A s> = <A' q, s>`: a scan needs only the tables of the projected query.
//!
//! ```text
//! projection = (step: f32, axis: i8 * dimension_count) * bit_count
//! ```

use std::borrow::Cow;

use super::simd::Simd;

/// The lengths of a column's rotated vectors and codes. Both are multiples of 64.
#[derive(Clone, Copy)]
pub(super) struct CodeSize {
    pub(super) dimension_count: usize,
    pub(super) bit_count: usize,
}

impl CodeSize {
    /// Returns the number of bytes of the projection, which is 0 if a bit is a dimension.
    pub(super) fn get_projection_length(self) -> usize {
        let is_projected = self.bit_count < self.dimension_count;
        if is_projected { self.bit_count * (4 + self.dimension_count) } else { 0 }
    }
}

/// Returns the products of the rotated `vector` and the axes of `projection`. If that is empty, the
/// axes are the coordinate axes.
pub(super) fn project_vector<'a>(projection: &[u8], vector: &'a [f32]) -> Cow<'a, [f32]> {
    if projection.is_empty() {
        return vector.into();
    }
    let simd = Simd::detect();
    let multiply_axis = |axis: &[u8]| {
        let multiply = |x: f32, element: u8| x * f32::from(element.cast_signed());
        f32::from_le_bytes(axis.as_chunks().0[0]) * simd.sum_terms(vector, &axis[4..], multiply)
    };
    projection.chunks_exact(4 + vector.len()).map(multiply_axis).collect()
}
