//! The directions in which the residuals of a very large column have most of their variance. They permit
//! [denoised estimates](super::denoised_query).
//!
//! ```text
//! axes = (step f32, element i8 * width) * axis count
//! ```

use serde::{Deserialize, Serialize};

use super::space::add_scaled;
use crate::simd::Simd;

/// What version 5 adds to the header of a very large column whose variance is concentrated.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct AxesHeader {
    pub(crate) axis_count: u32,
    /// The share of the residuals' variance that the axes do not span.
    pub(crate) omitted_share: f32,
}

impl AxesHeader {
    pub(crate) fn validate_header(self, dimension_count: usize) -> Result<(), String> {
        let axis_count = self.axis_count as usize;
        (axis_count < dimension_count)
            .then_some(())
            .ok_or_else(|| format!("{dimension_count} dimensions have {axis_count} principal axes"))
    }

    /// Returns the number of bytes that follow the routing in the directory.
    pub(crate) fn get_axes_length(self, dimension_count: usize) -> usize {
        self.axis_count as usize * (4 + dimension_count)
    }
}

/// Returns the part of the `rotated` vector that the stored `axes` do not span.
pub(crate) fn remove_axes(axes: &[u8], rotated: &[f32]) -> Vec<f32> {
    let mut omitted = rotated.to_vec();
    for axis in axes.chunks_exact(4 + rotated.len()) {
        let step = f32::from_le_bytes(axis.as_chunks().0[0]);
        let elements = Vec::from_iter(axis[4..].iter().map(|element| element.cast_signed()));
        let product = Simd::detect().sum_terms(rotated, &elements, |x, y| x * f32::from(y));
        add_scaled(&mut omitted, -step * step * product, &elements);
    }
    omitted
}
