//! Columns: one bit-packed integer per row, so any row's value is at a computable offset.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::encoding::{PackedArray, create_corruption_error, read_bits};
use super::prefetch::{is_probably_cached, request_uncached_range};
use crate::model::Result;
use crate::plan::SegmentReader;

/// Values are read separately only when they are, on average, further apart than this many bytes.
const SPARSE_READ_SPACING: u64 = 1 << 10;

/// The location of a packed array in the data.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct StoredArray {
    pub(crate) start: u64,
    pub(crate) length: u32,
    pub(crate) bit_width: u8,
}

impl StoredArray {
    pub(crate) const EMPTY: Self = Self { start: 0, length: 0, bit_width: 0 };

    pub(crate) fn validate_layout(&self, length: u32, data_length: u64) -> Result<()> {
        let size = self.get_bit_offset(self.length).div_ceil(8);
        if self.length != length
            || self.bit_width > PackedArray::BIT_WIDTH_MAX
            || self.start.saturating_add(size) > data_length
        {
            return Err(create_corruption_error(format!(
                "{self:?} is not {length} elements within {data_length} bytes"
            )));
        }
        Ok(())
    }

    pub(crate) fn get_byte_range(&self) -> Range<u64> {
        self.locate_elements(0..self.length)
    }

    /// Reads the elements at `indexes` in at most one round.
    pub(crate) async fn read_elements(
        &self,
        data: SegmentReader<'_>,
        indexes: &[u32],
    ) -> Result<Vec<u64>> {
        let whole = self.get_byte_range();
        if whole.end - whole.start <= indexes.len() as u64 * SPARSE_READ_SPACING {
            let array = self.read_array(data).await?;
            return Ok(indexes.iter().map(|&index| array.get(index)).collect());
        }
        let locate = |&index: &u32| self.locate_elements(index..index.saturating_add(1));
        let slices = data.read_ranges(&indexes.iter().map(locate).collect::<Vec<_>>()).await?;
        let elements = indexes.iter().zip(slices);
        Ok(elements
            .map(|(&index, bytes)| {
                read_bits(&bytes, self.get_bit_offset(index) % 8, self.bit_width)
            })
            .collect())
    }

    async fn read_array(&self, data: SegmentReader<'_>) -> Result<PackedArray> {
        let range = self.get_byte_range();
        if range.is_empty() {
            return Ok(PackedArray::EMPTY);
        }
        Ok(PackedArray { bit_width: self.bit_width, bytes: data.read_range(range).await? })
    }

    fn get_bit_offset(&self, index: u32) -> u64 {
        u64::from(index.min(self.length)) * u64::from(self.bit_width)
    }

    fn locate_elements(&self, indexes: Range<u32>) -> Range<u64> {
        self.start + self.get_bit_offset(indexes.start) / 8
            ..self.start + self.get_bit_offset(indexes.end).div_ceil(8)
    }
}

/// An optional integer for each row; see [`Field::column`](super::Field::get_column).
#[derive(Clone, Copy)]
pub struct Column<'a> {
    pub(crate) data: SegmentReader<'a>,
    pub(crate) array: StoredArray,
}

impl Column<'_> {
    /// Returns the stored size in bytes.
    pub fn get_size(&self) -> u64 {
        let range = self.array.get_byte_range();
        range.end - range.start
    }

    /// Reports whether the whole column is probably cached.
    pub(crate) fn is_probably_cached(&self) -> bool {
        is_probably_cached(self.data, &self.array.get_byte_range())
    }

    /// Adds the whole column to the next round.
    pub(crate) fn request_all(&self) {
        request_uncached_range(self.data, self.array.get_byte_range());
    }

    /// Reads the whole column in at most one round.
    pub(crate) async fn read_all(&self) -> Result<ColumnValues> {
        self.array.read_array(self.data).await.map(ColumnValues)
    }

    /// Reads the values of `ordinals` in at most one round, without the rest of a large column.
    pub(crate) async fn read_values(&self, ordinals: &[u32]) -> Result<Vec<Option<u32>>> {
        let elements = self.array.read_elements(self.data, ordinals).await?;
        Ok(elements.into_iter().map(decode_element).collect())
    }
}

/// The values of all rows.
#[derive(Clone, Debug)]
pub(crate) struct ColumnValues(PackedArray);

impl ColumnValues {
    /// Returns the value of `ordinal`, or `None` if the row lacks the attribute.
    #[inline]
    pub(crate) fn get(&self, ordinal: u32) -> Option<u32> {
        decode_element(self.0.get(ordinal))
    }

    /// Writes the *element* of each of `ordinals`: 0 for a missing value, else the value plus 1.
    pub(crate) fn gather_elements(&self, ordinals: &[u32], output: &mut [u32]) {
        self.0.gather_elements(ordinals, output);
    }

    /// Fills `output` with the elements from `first_ordinal` on, which must be a multiple of 8.
    pub(crate) fn unpack_elements(&self, first_ordinal: u32, output: &mut [u32]) {
        debug_assert!(first_ordinal.is_multiple_of(8));
        self.0.unpack_elements(first_ordinal / 8, output);
    }
}

/// An element is 0 for a missing value, and otherwise the value plus 1.
#[inline]
fn decode_element(element: u64) -> Option<u32> {
    (element as u32).checked_sub(1)
}
