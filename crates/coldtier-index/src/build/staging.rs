//! The added documents, before their order is known.

use std::io::Write;
use std::ops::Range;

use bytes::Bytes;
use fsst::Compressor;

use super::spill::SpillBuffer;
use crate::model::{AttributeId, Result};
use crate::segment::row::Row;

const READ_SIZE: usize = 128 << 10;

/// The rows whose strings train the compressor.
const SAMPLE_ROW_COUNT: usize = 256;

/// The library trains on at most 16 KiB, so a long string contributes only a prefix.
const SAMPLE_STRING_SIZE_MAX: usize = 4 << 10;

/// With less text in the sample, the symbol table (2.3 KB) and its training do not pay off.
const SAMPLE_SIZE_MIN: usize = 8 << 10;

/// Uncompressed rows, by the index at which they were added.
pub(super) struct StagedRows {
    /// Each buffer with the offset of its first row. There is at least one.
    buffers: Vec<(u64, SpillBuffer)>,
    /// The start of each row, and the end of the last.
    offsets: Vec<u64>,
    pub(super) uncompressed_size_max: u64,
}

impl StagedRows {
    pub(super) fn new(scratch_directory: Option<super::spill::ScratchDirectory>) -> Self {
        Self {
            buffers: vec![(0, SpillBuffer::new(scratch_directory))],
            offsets: vec![0],
            uncompressed_size_max: 0,
        }
    }

    pub(super) fn get_row_count(&self) -> u32 {
        (self.offsets.len() - 1) as u32
    }

    pub(super) fn reserve_bytes(&mut self, byte_count: usize) {
        self.get_last_buffer().reserve_bytes(byte_count);
    }

    /// Appends an encoded row and returns its offset.
    pub(super) fn append_row(&mut self, row: &[u8]) -> Result<u64> {
        let start = self.get_total_size();
        self.get_last_buffer().append_record(row)?;
        self.offsets.push(start + row.len() as u64);
        Ok(start)
    }

    /// Appends the rows of `other` without copying them, and returns the offset of the first.
    pub(super) fn append_rows(&mut self, other: Self) -> u64 {
        let start = self.get_total_size();
        self.offsets.extend(other.offsets[1..].iter().map(|offset| start + offset));
        self.buffers.extend(other.buffers.into_iter().map(|(offset, rows)| (start + offset, rows)));
        start
    }

    fn get_last_buffer(&mut self) -> &mut SpillBuffer {
        &mut self.buffers.last_mut().expect("there is at least one buffer").1
    }

    /// Calls `visit` with the bytes of each of `ranges`, which lie within one row each.
    pub(super) fn visit_ranges(
        &self,
        ranges: impl Iterator<Item = Range<u64>>,
        mut visit: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let locate_range = |range: Range<u64>| {
            let index = self.buffers.partition_point(|(start, _)| *start <= range.start) - 1;
            let start = self.buffers[index].0;
            (index, range.start - start..range.end - start)
        };
        let (buffer_indexes, ranges): (Vec<_>, Vec<_>) = ranges.map(locate_range).unzip();
        let (mut ranges, mut read_buffer) = (&ranges[..], Vec::new());
        for run in buffer_indexes.chunk_by(PartialEq::eq) {
            self.buffers[run[0]].1.visit_ranges(
                &ranges[..run.len()],
                &mut read_buffer,
                &mut visit,
            )?;
            ranges = &ranges[run.len()..];
        }
        Ok(())
    }

    pub(super) fn get_total_size(&self) -> u64 {
        self.get_size(0..self.get_row_count())
    }

    /// Returns the size in bytes of the rows at `indexes`.
    pub(super) fn get_size(&self, indexes: Range<u32>) -> u64 {
        self.offsets[indexes.end as usize] - self.offsets[indexes.start as usize]
    }

    pub(super) fn get_mean_size(&self) -> usize {
        (self.get_total_size() / u64::from(self.get_row_count().max(1))) as usize
    }

    /// Returns the rows `indexes`, which share one allocation.
    pub(super) fn read_rows(&self, indexes: &[u32]) -> Result<Vec<Row<'static>>> {
        let sizes = indexes.iter().map(|&index| self.get_size(index..index + 1) as usize);
        let mut bytes = Vec::with_capacity(sizes.clone().sum());
        let get_range =
            |&index: &u32| self.offsets[index as usize]..self.offsets[index as usize + 1];
        self.visit_ranges(indexes.iter().map(get_range), |row| Ok(bytes.write_all(row)?))?;
        let mut bytes = Bytes::from(bytes);
        Ok(sizes.map(|size| Row::from_uncompressed(bytes.split_to(size))).collect())
    }

    /// Returns the number of rows to read at once, so that they stay in the processor's cache.
    pub(super) fn get_read_row_count(&self) -> usize {
        READ_SIZE.div_ceil(self.get_mean_size().max(1))
    }

    /// Calls `visit` with each of the rows `indexes`.
    pub(super) fn visit_rows(
        &self,
        indexes: &[u32],
        mut visit: impl FnMut(&Row) -> Result<()>,
    ) -> Result<()> {
        let mut chunks = indexes.chunks(self.get_read_row_count());
        chunks.try_for_each(|chunk| self.read_rows(chunk)?.iter().try_for_each(&mut visit))
    }

    /// Returns a compressor for the strings of one attribute or of all, or `None` if there are too few.
    pub(super) fn train_compressor(
        &self,
        selected: Option<AttributeId>,
    ) -> Result<Option<Compressor>> {
        if self.get_total_size() <= self.uncompressed_size_max.max(SAMPLE_SIZE_MIN as u64) {
            return Ok(None);
        }
        let stride = (self.get_row_count() as usize).div_ceil(SAMPLE_ROW_COUNT);
        let mut sample = Vec::new();
        for index in (0..self.get_row_count()).step_by(stride) {
            self.read_rows(&[index])?[0].visit_strings(
                |id| selected.is_none_or(|selected| selected == id),
                SAMPLE_ROW_COUNT,
                |text| sample.push(text[..text.len().min(SAMPLE_STRING_SIZE_MAX)].to_vec()),
            )?;
        }
        let sample_size: usize = sample.iter().map(Vec::len).sum();
        Ok((sample_size * stride >= SAMPLE_SIZE_MIN)
            .then(|| Compressor::train(&sample.iter().map(Vec::as_slice).collect())))
    }
}
