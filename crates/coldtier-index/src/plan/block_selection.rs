//! Reads of single rows of many blocks.
//!
//! A block has about ten rows, and only its start says where each is. So the driver reads it whole, but
//! may keep only the selected rows. Allocating and caching all others costs more than reading them.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use super::name::SegmentName;

const OFFSET_LENGTH: usize = size_of::<u32>();

/// Some rows of a block, which has the `u32` end offset of each row and then the rows.
#[derive(Clone, Debug)]
pub struct BlockSelection {
    /// The range of the block.
    pub range: Range<u64>,
    /// At most [`Self::ROW_COUNT_MAX`].
    pub(crate) row_count: u32,
    /// Bit `i` selects row `i`.
    pub(crate) row_bits: u32,
}

/// The selections among the ranges of one round, by segment.
pub type Selections = BTreeMap<SegmentName, Vec<BlockSelection>>;

impl BlockSelection {
    pub(crate) const ROW_COUNT_MAX: u32 = u32::BITS;

    /// Returns `block` with its other rows emptied, or `None` if its offsets are corrupt.
    pub fn compact_block(&self, block: &[u8]) -> Option<Bytes> {
        let (offsets, rows) = block.split_at_checked(self.row_count as usize * OFFSET_LENGTH)?;
        let (mut selected_rows, mut start) = (Vec::with_capacity(self.row_count as usize), 0);
        for (index, end) in offsets.as_chunks().0.iter().enumerate() {
            let end = u32::from_le_bytes(*end) as usize;
            let range = std::mem::replace(&mut start, end)..end;
            selected_rows.push(if self.row_bits >> index & 1 == 1 {
                rows.get(range)?
            } else {
                &[]
            });
        }
        let row_length: usize = selected_rows.iter().map(|row| row.len()).sum();
        let (mut compacted, mut end) = (Vec::with_capacity(offsets.len() + row_length), 0);
        for row in &selected_rows {
            end += row.len();
            compacted.extend(u32::try_from(end).ok()?.to_le_bytes());
        }
        selected_rows.iter().for_each(|row| compacted.extend_from_slice(row));
        Some(compacted.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_block(rows: [&str; 3]) -> Vec<u8> {
        let ends = (1..=3).map(|count| rows[..count].concat().len() as u32);
        ends.flat_map(u32::to_le_bytes).chain(rows.concat().into_bytes()).collect()
    }

    #[test]
    fn compacted_block_has_only_the_selected_rows_unless_an_offset_is_corrupt() {
        let (block, range) = (encode_block(["first", "second", "third"]), 0..28);
        let selection = BlockSelection { range, row_count: 3, row_bits: 0b101 };
        assert_eq!(selection.compact_block(&block).unwrap(), encode_block(["first", "", "third"]));
        assert_eq!(selection.compact_block(&block[..27]), None);
        assert_eq!(selection.compact_block(&block[..11]), None);
    }
}
