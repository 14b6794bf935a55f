//! Row blocks and their index.
//!
//! ```text
//! block     = u32 end offset of each row, then the rows
//! row       = slice(id value), then the attributes, vectors first
//! attribute = varint attribute id, slice(value)
//! value     = tag byte, payload
//! ```
//!
//! Every block of a segment but the last has the same number of rows, at most 32. The root has the
//! offset of each block and of the end.
//!
//! | Version | Block size before compression | Offsets in the root |
//! |---|---|---|
//! | 1 | 32 KiB, and at least 4 rows | a packed array |
//! | 2 | `sqrt(size of all rows / 7)`, from 4 to 32 KiB | interpolated, in groups of 32 |
//!
//! Interpolated offset `i` of a group is `a + floor((b - a) x i / 32)` plus an error, where `a` and
//! `b` are the first offsets of this group and the next. The root stores those anchors, the running
//! sum of the groups' bit widths, and each group's zigzag errors, all as packed arrays.
//!
//! | Tag | Type | Payload |
//! |---|---|---|
//! | 0 | null | none |
//! | 1, 3 | bool, uint | varint |
//! | 2, 8 | int, datetime | zigzag varint |
//! | 4, 7 | float, UUID | 8 or 16 bytes |
//! | 5, 9 | string, bytes | the bytes |
//! | 6 | compressed string | varint decompressed length, FSST codes |
//! | 10 | array | slice(value) for each element |
//! | 11, 12, 13 | f32, f16, i8 vector | the elements |
//!
//! An FSST code below 255 stands for a symbol of 1 to 8 bytes from the root's table, and 255
//! precedes a literal byte. A segment with less than about 8 KiB of strings has no table.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::column::StoredArray;
use super::compression::SymbolTable;
use super::encoding::{PackedArray, create_corruption_error, read_offset};
use super::interpolated_array::InterpolatedArray;
use super::prefetch::request_uncached_range;
use super::row::Row;
use crate::model::Result;
use crate::plan::{BlockSelection, DataLocation, Reader, SegmentReader};
use crate::simd::prefetch_bytes;

/// The most row bytes that a scan reads from a segment in one round.
pub(crate) const SCAN_BATCH_SIZE: u64 = 32 << 20;

/// A read of this many blocks, for at most one of this many of their rows, keeps only those rows.
const SPARSE_BLOCK_COUNT_MIN: usize = 128;
const SPARSE_ROW_SPACING_MIN: usize = 2;

/// The start of a row has its id and the length of its first vector.
const PREFETCHED_ROW_BYTES: usize = 128;

/// The offset of each row block, and of the end of the last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum BlockOffsets {
    Root(PackedArray),
    /// In a large segment, where reading rows takes a round more.
    Data(StoredArray),
    /// In the root, at half the size of [`Self::Root`]. Since version 2.
    Interpolated(InterpolatedArray),
}

/// The root's description of the rows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RowLayout {
    pub(crate) row_count: u32,
    pub(crate) rows_per_block: u32,
    /// The size of all blocks in bytes.
    pub(crate) size: u64,
    pub(crate) offsets: BlockOffsets,
    pub(crate) symbols: SymbolTable,
}

/// The rows of a segment, or a copy of them with fewer attributes.
#[derive(Clone, Copy)]
pub(crate) struct RowSection<'a> {
    pub(crate) location: &'a DataLocation,
    /// The offset in the data to which the offsets of `layout` are relative.
    pub(crate) start: u64,
    pub(crate) layout: &'a RowLayout,
}

impl<'a> RowSection<'a> {
    pub(crate) fn get_size(self) -> u64 {
        self.layout.size
    }

    /// Returns the range of the blocks from the first to the last of `ordinals`. It is the whole
    /// section if the root lacks the offsets.
    pub(crate) fn locate_span(self, ordinals: Range<u32>) -> Range<u64> {
        let RowLayout { rows_per_block, size, .. } = *self.layout;
        let blocks = [ordinals.start / rows_per_block, ordinals.end.div_ceil(rows_per_block)];
        let [start, end] = blocks.map(|block| self.layout.get_block_offset(block));
        let end = end.unwrap_or(size).min(size);
        self.start + start.unwrap_or(0).min(end)..self.start + end
    }

    /// Adds [`Self::locate_span`] to the next round.
    pub(crate) fn request_span(self, reader: &Reader, ordinals: Range<u32>) {
        request_uncached_range(reader.open_segment(self.location), self.locate_span(ordinals));
    }

    pub(crate) fn split_scan(self, ordinals: &[u32]) -> impl Iterator<Item = &[u32]> {
        self.layout.split_scan(ordinals)
    }

    /// Returns the index and the approximate size of the block that holds `ordinal`.
    pub(crate) fn find_block(self, ordinal: u32) -> (u32, u64) {
        let block = ordinal / self.layout.rows_per_block;
        (block, self.layout.estimate_block_size(block))
    }

    pub(crate) async fn read_rows(self, reader: &Reader, ordinals: &[u32]) -> Result<Vec<Row<'a>>> {
        self.layout.read_rows(reader.open_segment(self.location), self.start, ordinals).await
    }
}

impl RowLayout {
    pub(crate) fn validate_layout(&self, data_length: u64) -> Result<()> {
        let Self { row_count, rows_per_block, size, .. } = *self;
        if rows_per_block == 0 || size > data_length || u64::from(row_count) > size {
            return Err(create_corruption_error(format!(
                "{row_count} rows in blocks of {rows_per_block} have {size} of {data_length} bytes"
            )));
        }
        let offset_count = self.get_block_count().saturating_add(1);
        match &self.offsets {
            BlockOffsets::Root(offsets) => offsets.validate_layout(offset_count.into()),
            BlockOffsets::Data(offsets) => offsets.validate_layout(offset_count, data_length),
            BlockOffsets::Interpolated(offsets) => offsets.validate_layout(offset_count),
        }
    }

    pub(crate) fn get_block_count(&self) -> u32 {
        self.row_count.div_ceil(self.rows_per_block)
    }

    pub(crate) fn check_ordinals(&self, ordinals: &[u32]) -> Result<()> {
        match ordinals.iter().find(|&&ordinal| ordinal >= self.row_count) {
            None => Ok(()),
            Some(ordinal) => Err(create_corruption_error(format!(
                "ordinal {ordinal} exceeds {} rows",
                self.row_count
            ))),
        }
    }

    /// Splits ascending `ordinals` into batches whose blocks have about [`SCAN_BATCH_SIZE`] bytes.
    pub(crate) fn split_scan<'a>(&self, ordinals: &'a [u32]) -> impl Iterator<Item = &'a [u32]> {
        let get_block = |ordinal: &u32| ordinal / self.rows_per_block;
        let mut size =
            ordinals.first().map_or(0, |first| self.estimate_block_size(get_block(first)));
        let batches = ordinals.chunk_by(|a, b| {
            if self.size <= SCAN_BATCH_SIZE || get_block(a) == get_block(b) {
                return true;
            }
            let block_size = self.estimate_block_size(get_block(b));
            let is_same_batch = size + block_size <= SCAN_BATCH_SIZE;
            size = block_size + if is_same_batch { size } else { 0 };
            is_same_batch
        });
        Vec::from_iter(batches).into_iter()
    }

    /// Returns the exact size if the root has the offsets, and otherwise the mean.
    fn estimate_block_size(&self, block: u32) -> u64 {
        if block >= self.get_block_count() {
            return 0;
        }
        match [block, block + 1].map(|block| self.get_block_offset(block)) {
            [Some(start), Some(end)] => end.saturating_sub(start).min(self.size),
            _ => self.size / u64::from(self.get_block_count()),
        }
    }

    /// Returns `None` if the root lacks the offsets. `block` may be the block count.
    fn get_block_offset(&self, block: u32) -> Option<u64> {
        match &self.offsets {
            BlockOffsets::Root(offsets) => Some(offsets.get(block)),
            BlockOffsets::Interpolated(offsets) => Some(offsets.get(block)),
            BlockOffsets::Data(_) => None,
        }
    }

    pub(crate) async fn read_rows(
        &self,
        data: SegmentReader<'_>,
        section_start: u64,
        ordinals: &[u32],
    ) -> Result<Vec<Row<'_>>> {
        self.check_ordinals(ordinals)?;
        // Consecutive ordinals of one block share a read.
        let get_block = |ordinal: u32| ordinal / self.rows_per_block;
        let runs: Vec<_> = ordinals.chunk_by(|&a, &b| get_block(a) == get_block(b)).collect();
        let blocks: Vec<_> = runs.iter().map(|run| get_block(run[0])).collect();
        let ranges = self.locate_blocks(data, section_start, &blocks).await?;
        let is_sparse = runs.len() >= SPARSE_BLOCK_COUNT_MIN
            && ordinals.len() * SPARSE_ROW_SPACING_MIN <= runs.len() * self.rows_per_block as usize
            && self.rows_per_block <= BlockSelection::ROW_COUNT_MAX;
        let contents = if is_sparse {
            let select_rows = |(range, run): (_, &&[u32])| self.select_rows(range, run);
            let selections = Vec::from_iter(ranges.into_iter().zip(&runs).map(select_rows));
            Box::pin(data.read_selections(&selections)).await?
        } else {
            data.read_ranges(&ranges).await?
        };
        contents.iter().for_each(|block| prefetch_bytes(&block[..1]));
        // Slicing updates a reference count atomically, which would serialize the cache misses on
        // the blocks' offsets if both were in one loop.
        let mut locations = Vec::with_capacity(ordinals.len());
        for (run, block) in runs.into_iter().zip(&contents) {
            for &ordinal in run {
                let range = self.locate_row(block, ordinal)?;
                prefetch_bytes(
                    &block[range.start..range.end.min(range.start + PREFETCHED_ROW_BYTES)],
                );
                locations.push((block, range));
            }
        }
        let rows = locations.into_iter().map(|(block, range)| block.slice(range));
        Ok(rows.map(|bytes| Row { bytes, symbols: &self.symbols }).collect())
    }

    pub(crate) async fn locate_blocks(
        &self,
        data: SegmentReader<'_>,
        section_start: u64,
        blocks: &[u32],
    ) -> Result<Vec<Range<u64>>> {
        let indexes: Vec<_> = blocks.iter().flat_map(|&block| [block, block + 1]).collect();
        let offsets = match &self.offsets {
            BlockOffsets::Root(offsets) => indexes.iter().map(|&i| offsets.get(i)).collect(),
            BlockOffsets::Data(offsets) => {
                let offsets = StoredArray { start: section_start + offsets.start, ..*offsets };
                offsets.read_elements(data, &indexes).await?
            }
            BlockOffsets::Interpolated(offsets) => {
                indexes.iter().map(|&i| offsets.get(i)).collect()
            }
        };
        let check_range = |&[start, end]: &[u64; 2]| {
            let locate_range = || section_start + start..section_start + end;
            (start < end && end <= self.size).then(locate_range).ok_or_else(|| {
                create_corruption_error(format!(
                    "row block {start}..{end} is not in 0..{}",
                    self.size
                ))
            })
        };
        offsets.as_chunks().0.iter().map(check_range).collect()
    }

    /// `ordinals` are in the block at `range`.
    fn select_rows(&self, range: Range<u64>, ordinals: &[u32]) -> BlockSelection {
        let row_bits = ordinals.iter().fold(0, |bits, o| bits | 1 << (o % self.rows_per_block));
        BlockSelection { range, row_count: self.count_block_rows(ordinals[0]), row_bits }
    }

    /// Returns the number of rows in the block of `ordinal`.
    fn count_block_rows(&self, ordinal: u32) -> u32 {
        self.rows_per_block.min(self.row_count - (ordinal - ordinal % self.rows_per_block))
    }

    fn locate_row(&self, block: &[u8], ordinal: u32) -> Result<Range<usize>> {
        let index = ordinal % self.rows_per_block;
        let rows_start = self.count_block_rows(ordinal) as usize * size_of::<u32>();
        let start = if index == 0 { 0 } else { read_offset(block, index as usize - 1)? };
        let range = rows_start + start..rows_start + read_offset(block, index as usize)?;
        if block.get(range.clone()).is_none() {
            return Err(create_corruption_error(format!(
                "row {ordinal} at {range:?} exceeds its block of {} bytes",
                block.len()
            )));
        }
        Ok(range)
    }
}
