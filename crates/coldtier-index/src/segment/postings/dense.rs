//! The [derived](crate::segment::derived) form of a frequent term: 4 bits for each row. A lookup is
//! one load, and a scan handles a register of rows at once.

use bytes::Bytes;

use super::{END_ORDINAL, Postings};
use crate::model::Result;
use crate::simd::NibbleGroup;

/// The value of a row whose frequency is at least this. Only its posting has the exact one.
pub(crate) const SATURATED_FREQUENCY: u8 = 15;

/// The frequency of a term in each row.
#[derive(Clone, Debug)]
pub(crate) struct DensePostings(pub(crate) Bytes);

impl DensePostings {
    pub(crate) const GROUP_ROW_COUNT: usize = 2 * size_of::<NibbleGroup>();

    pub(crate) fn convert(postings: &Postings) -> Result<Self> {
        let group_count = (postings.row_count as usize).div_ceil(Self::GROUP_ROW_COUNT);
        let (mut bytes, mut cursor) =
            (vec![0; group_count * size_of::<NibbleGroup>()], postings.open_cursor()?);
        while cursor.get_ordinal() != END_ORDINAL {
            let (ordinals, frequencies) = cursor.get_block();
            for (&ordinal, &frequency) in ordinals.iter().zip(frequencies) {
                let (index, shift) = locate_row(ordinal);
                bytes[index] |= (frequency.clamp(1, SATURATED_FREQUENCY.into()) as u8) << shift;
            }
            cursor.advance_block()?;
        }
        Ok(Self(bytes.into()))
    }

    /// Returns the frequency of `ordinal`, up to [`SATURATED_FREQUENCY`].
    #[inline(always)]
    pub(crate) fn get_frequency(&self, ordinal: u32) -> u8 {
        let (index, shift) = locate_row(ordinal);
        self.0[index] >> shift & 15
    }

    /// Reports whether the term is in `ordinal`, which may exceed the rows.
    #[inline(always)]
    pub(crate) fn contains_row(&self, ordinal: u32) -> bool {
        locate_row(ordinal).0 < self.0.len() && self.get_frequency(ordinal) > 0
    }

    /// Returns the groups from `ordinal` on, which is a multiple of [`Self::GROUP_ROW_COUNT`].
    pub(crate) fn get_groups(&self, ordinal: u32) -> &[NibbleGroup] {
        &self.0.as_chunks().0[ordinal as usize / Self::GROUP_ROW_COUNT..]
    }
}

/// Returns the index of the byte of `ordinal`, and the shift of its half.
#[inline(always)]
fn locate_row(ordinal: u32) -> (usize, u32) {
    let index = ordinal / 128 * 64 + ordinal % 32 * 2 + ordinal / 64 % 2;
    (index as usize, ordinal / 32 % 2 * 4)
}
