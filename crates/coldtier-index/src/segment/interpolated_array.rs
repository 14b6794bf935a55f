//! Ascending integers with similar gaps, stored as their errors from a piecewise linear function.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::encoding::{PackedArray, decode_zigzag, encode_zigzag, read_bits};
use crate::model::Result;

const GROUP_LENGTH: u32 = 32;

/// Each group has its own bit width, so an irregular gap enlarges only its group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct InterpolatedArray {
    /// The first element of each group, and an extrapolated one after the last.
    anchors: PackedArray,
    /// For each group and for the end, the sum of the bit widths of the earlier groups.
    width_sums: PackedArray,
    /// For each group, a packed array of zigzag errors.
    errors: Bytes,
}

impl InterpolatedArray {
    /// Packs `values`, which ascend and are below 2^50.
    pub(crate) fn pack(values: &[u64]) -> Self {
        let last = values.last().copied().unwrap_or(0);
        let mean_gap = last / (values.len().max(2) - 1) as u64;
        let padding = (1..).map(|count| last + count * mean_gap);
        let padded_length = values.len().next_multiple_of(GROUP_LENGTH as usize) + 1;
        let padded = Vec::from_iter(values.iter().copied().chain(padding).take(padded_length));
        let anchors = Vec::from_iter(padded.iter().copied().step_by(GROUP_LENGTH as usize));
        let (mut width_sums, mut errors) = (vec![0], Vec::new());
        for (group, bounds) in padded.chunks(GROUP_LENGTH as usize).zip(anchors.windows(2)) {
            let compute_error = |(position, value): (u32, &u64)| {
                let estimate = interpolate_element(bounds[0], bounds[1], position);
                encode_zigzag(value.wrapping_sub(estimate).cast_signed())
            };
            let group_errors = Vec::from_iter((0..).zip(group).map(compute_error));
            errors.extend_from_slice(&PackedArray::pack(&group_errors).bytes);
            width_sums.push(errors.len() as u64 * 8 / u64::from(GROUP_LENGTH));
        }
        Self {
            anchors: PackedArray::pack(&anchors),
            width_sums: PackedArray::pack(&width_sums),
            errors: errors.into(),
        }
    }

    /// Checks that the array has the groups of `length` elements.
    pub(crate) fn validate_layout(&self, length: u32) -> Result<()> {
        let anchor_count = u64::from(length.div_ceil(GROUP_LENGTH)) + 1;
        self.anchors.validate_layout(anchor_count)?;
        self.width_sums.validate_layout(anchor_count)
    }

    /// Returns element `index`, which is arbitrary if the array is corrupt.
    #[inline]
    pub(crate) fn get(&self, index: u32) -> u64 {
        let (group, position) = (index / GROUP_LENGTH, index % GROUP_LENGTH);
        let [start, end] = [group, group + 1].map(|group| self.width_sums.get(group));
        let bit_width = end.wrapping_sub(start).min(PackedArray::BIT_WIDTH_MAX.into());
        let bit_offset = start * u64::from(GROUP_LENGTH) + bit_width * u64::from(position);
        interpolate_element(self.anchors.get(group), self.anchors.get(group + 1), position)
            .wrapping_add_signed(decode_zigzag(read_bits(
                &self.errors,
                bit_offset,
                bit_width as u8,
            )))
    }
}

#[inline]
fn interpolate_element(anchor: u64, next_anchor: u64, position: u32) -> u64 {
    anchor + next_anchor.saturating_sub(anchor) * u64::from(position) / u64::from(GROUP_LENGTH)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn elements_read_back(
            mut values in vec(prop_oneof![50 => 1800..2000u64, 1 => 0..1u64 << 40], 0..200),
        ) {
            (1..values.len()).for_each(|index| values[index] += values[index - 1]);
            let array = InterpolatedArray::pack(&values);
            array.validate_layout(values.len() as u32).unwrap();
            prop_assert!((0..values.len() as u32).map(|index| array.get(index)).eq(values));
        }
    }
}
