//! The added documents, before their order is known.

use std::ops::Range;
use std::path::PathBuf;

use fsst::Compressor;

use super::spill::SpillBuffer;
use crate::model::{Document, Result, Value};
use crate::segment::compression::SymbolTable;
use crate::segment::row::Row;

/// The rows whose strings train the compressor.
const SAMPLE_ROW_COUNT: usize = 256;

/// The library trains on at most 16 KiB, so a long string contributes only a prefix.
const SAMPLE_STRING_SIZE_MAX: usize = 4 << 10;

/// With less text in the sample, the symbol table (2.3 KB) and its training do not pay off.
const SAMPLE_SIZE_MIN: usize = 8 << 10;

/// Uncompressed rows, by the index at which they were added.
pub(super) struct StagedRows {
    pub(super) spill: SpillBuffer,
    /// The start of each row, and the end of the last.
    offsets: Vec<u64>,
    pub(super) uncompressed_size_max: u64,
}

impl StagedRows {
    pub(super) fn new(scratch_directory: Option<PathBuf>) -> Self {
        Self {
            spill: SpillBuffer::new(scratch_directory),
            offsets: vec![0],
            uncompressed_size_max: 0,
        }
    }

    pub(super) fn get_row_count(&self) -> u32 {
        (self.offsets.len() - 1) as u32
    }

    /// Appends an encoded row and returns its offset in the spill buffer.
    pub(super) fn append(&mut self, row: &[u8]) -> Result<u64> {
        let range = self.spill.append(row)?;
        self.offsets.push(range.end);
        Ok(range.start)
    }

    /// Appends the rows of `other`, and returns the offset of the first in the spill buffer.
    pub(super) fn append_rows(&mut self, other: &Self) -> Result<u64> {
        let start = self.spill.append_buffer(&other.spill)?.start;
        self.offsets.extend(other.offsets[1..].iter().map(|offset| start + offset));
        Ok(start)
    }

    /// Returns the size in bytes of the rows at `indexes`.
    pub(super) fn get_size(&self, indexes: Range<u32>) -> u64 {
        self.offsets[indexes.end as usize] - self.offsets[indexes.start as usize]
    }

    pub(super) fn get_mean_size(&self) -> usize {
        (self.get_size(0..self.get_row_count()) / u64::from(self.get_row_count().max(1))) as usize
    }

    pub(super) fn read_document(&self, index: u32) -> Result<Document> {
        let mut bytes = vec![0; self.get_size(index..index + 1) as usize];
        self.spill.read_at(self.offsets[index as usize], &mut bytes)?;
        Row { bytes: bytes.into(), symbols: &SymbolTable::default() }.decode_document(|_| true)
    }

    /// Returns a compressor for the strings of the rows, or `None` if there are too few.
    pub(super) fn train_compressor(&self) -> Result<Option<Compressor>> {
        if self.get_size(0..self.get_row_count())
            <= self.uncompressed_size_max.max(SAMPLE_SIZE_MIN as u64)
        {
            return Ok(None);
        }
        let stride = (self.get_row_count() as usize).div_ceil(SAMPLE_ROW_COUNT);
        let mut sample = Vec::new();
        for index in (0..self.get_row_count()).step_by(stride) {
            for (_, value) in self.read_document(index)?.attributes {
                collect_strings(&value, &mut sample);
            }
        }
        let sample_size: usize = sample.iter().map(Vec::len).sum();
        Ok((sample_size * stride >= SAMPLE_SIZE_MIN)
            .then(|| Compressor::train(&sample.iter().map(Vec::as_slice).collect())))
    }
}

fn collect_strings(value: &Value, sample: &mut Vec<Vec<u8>>) {
    match value {
        Value::String(text) => {
            sample.push(text.as_bytes()[..text.len().min(SAMPLE_STRING_SIZE_MAX)].to_vec());
        }
        Value::Array(elements) => {
            elements.iter().take(SAMPLE_ROW_COUNT).for_each(|value| collect_strings(value, sample));
        }
        _ => {}
    }
}
