//! The pass over the rows in their final order, which writes row blocks and inverts fields.

use std::io::Write;
use std::ops::Range;

use fsst::Compressor;
use rustc_hash::FxHashSet;

use super::compact_document::DECODED_LENGTH_MAX;
use super::invert::{FieldSource, Inverter};
use super::output::DataWriter;
use super::row_encoding::{CompressedStrings, write_row};
use super::run::{Run, RunWriter};
use super::spill::SpillBuffer;
use super::staging::StagedRows;
use super::threads::run_pipeline;
use crate::format::size_threshold::resolve_threshold;
use crate::model::{AttributeId, Id, Result};
use crate::segment::compression::SymbolTable;
use crate::segment::encoding::encode_offset;
use crate::segment::interpolated_array::InterpolatedArray;
use crate::segment::row::Row;
use crate::segment::row_block::{BlockOffsets, RowLayout};

/// The block size is the square root of the size of all rows divided by this. The offsets in the
/// root, 1.6 bytes a block, then cost a cold query about as much as the unneeded rows that it reads.
const BLOCK_SIZE_DIVISOR: u64 = 7;
/// Storage reads whole pages of this size.
const BLOCK_SIZE_MIN: u64 = 4 << 10;
const BLOCK_SIZE_MAX: u64 = 32 << 10;
const ROWS_PER_BLOCK_MAX: u64 = 32;

/// Above this row count, block offsets are in the data, to keep the root small.
const ROWS_WITH_ROOT_OFFSETS_MAX: usize = 2_000_000;

/// A batch ends at the first block that reaches its size or row count. The size is the square root
/// of this times the size of all rows: small batches let more threads run within the memory, and
/// large ones keep the runs few.
const BATCH_SIZE_FACTOR: u64 = 16 << 10;
const BATCH_SIZE_MIN: u64 = 1 << 20;
const BATCH_SIZE_MAX: u64 = 8 << 20;
const BATCH_ROW_COUNT: u32 = 32 << 10;

/// The size of the batches in memory at once.
const PARALLEL_SIZE: u64 = 56 << 20;

/// A batch ends its runs early when its inverters have this much memory, as with many distinct terms.
const INVERTER_BYTES_MAX: usize = 64 << 20;

/// One row never ends a run, so its terms can take this multiple of the memory of a batch of its size.
const LARGE_ROW_FACTOR: u64 = 4;

/// A copy of one attribute is mostly scanned, so its blocks are larger.
const COPY_BLOCK_SIZE: u64 = 16 << 10;

/// Trigrams need about three times the memory of tokens.
const COPY_PARALLEL_SIZE: u64 = PARALLEL_SIZE / 3;

/// The output for a range of whole blocks.
struct EncodedBatch {
    blocks: Vec<u8>,
    block_ends: Vec<u64>,
    /// The runs with the index of their field. Those of one field are in ordinal order.
    runs: Vec<(usize, RunWriter)>,
}

/// Writes the row section.
pub(super) struct RowWriter<'a> {
    staged: &'a StagedRows,
    /// The staged index of each ordinal.
    order: &'a [u32],
    fields: &'a [FieldSource<'a>],
    compressor: Option<Compressor>,
    rows_per_block: u32,
    /// The only attribute of a copy.
    selected_attribute: Option<AttributeId>,
}

impl<'a> RowWriter<'a> {
    pub(super) fn new(
        staged: &'a StagedRows,
        order: &'a [u32],
        fields: &'a [FieldSource<'a>],
    ) -> Result<Self> {
        let total_size = staged.get_total_size().max(1);
        let block_size =
            (total_size / BLOCK_SIZE_DIVISOR).isqrt().clamp(BLOCK_SIZE_MIN, BLOCK_SIZE_MAX);
        let rows_per_block = (block_size * u64::from(staged.get_row_count()))
            .div_ceil(total_size)
            .clamp(1, ROWS_PER_BLOCK_MAX) as u32;
        let compressor = staged.train_compressor(None)?;
        Ok(Self { staged, order, fields, compressor, rows_per_block, selected_attribute: None })
    }

    /// Makes the output a copy of one attribute, whose values have `byte_count` bytes.
    pub(super) fn select_attribute(
        self,
        attribute_id: AttributeId,
        byte_count: u64,
    ) -> Result<Self> {
        let rows_per_block = (COPY_BLOCK_SIZE * self.order.len() as u64).div_ceil(byte_count);
        let rows_per_block = rows_per_block.min(ROWS_PER_BLOCK_MAX) as u32;
        let compressor = self.staged.train_compressor(Some(attribute_id))?;
        Ok(Self { compressor, rows_per_block, selected_attribute: Some(attribute_id), ..self })
    }

    /// Writes the blocks to `output` and the runs to `spill`. Returns the layout, and for each
    /// field its runs in ordinal order.
    pub(super) fn write(
        &self,
        output: &mut DataWriter,
        spill: &mut SpillBuffer,
    ) -> Result<(RowLayout, Vec<Vec<Run>>)> {
        let mut block_offsets = vec![0];
        let mut runs_by_field = Vec::from_iter(self.fields.iter().map(|_| Vec::new()));
        let batch_size = (self.staged.get_total_size() * BATCH_SIZE_FACTOR).isqrt();
        let batch_size = batch_size.clamp(BATCH_SIZE_MIN, BATCH_SIZE_MAX);
        let batches = self.split_into_batches(batch_size);
        let parallel_size = self.selected_attribute.map_or(PARALLEL_SIZE, |_| COPY_PARALLEL_SIZE);
        let row_sizes = self.order.iter().map(|&index| self.staged.get_size(index..index + 1));
        let item_size = batch_size.max(LARGE_ROW_FACTOR * row_sizes.max().unwrap_or(0));
        let thread_count = (parallel_size / item_size) as usize;
        let write_batch = |batch: EncodedBatch| {
            block_offsets.extend(batch.block_ends.iter().map(|end| output.get_offset() + end));
            output.write_all(&batch.blocks)?;
            for (field_index, run) in batch.runs {
                runs_by_field[field_index].push(run.store_run(spill)?);
            }
            Ok(())
        };
        run_pipeline(&batches, thread_count, |batch| self.encode_batch(batch), write_batch)?;
        Ok((self.write_layout(output, &block_offsets)?, runs_by_field))
    }

    fn write_layout(&self, output: &mut DataWriter, block_offsets: &[u64]) -> Result<RowLayout> {
        let (row_count, size) = (self.staged.get_row_count(), output.get_offset());
        let offsets = if row_count as usize <= resolve_threshold(ROWS_WITH_ROOT_OFFSETS_MAX) {
            BlockOffsets::Interpolated(InterpolatedArray::pack(block_offsets))
        } else {
            BlockOffsets::Data(output.write_array(block_offsets)?)
        };
        let symbols =
            self.compressor.as_ref().map(SymbolTable::from_compressor).unwrap_or_default();
        Ok(RowLayout { row_count, rows_per_block: self.rows_per_block, size, offsets, symbols })
    }

    fn split_into_batches(&self, batch_size: u64) -> Vec<Range<u32>> {
        let mut batches = Vec::new();
        let (mut start, mut size) = (0, 0);
        for (end, &index) in (1..).zip(self.order) {
            size += self.staged.get_size(index..index + 1);
            let is_full = size >= batch_size || end - start >= BATCH_ROW_COUNT;
            if (is_full && end % self.rows_per_block == 0) || end == self.staged.get_row_count() {
                batches.push(start..end);
                (start, size) = (end, 0);
            }
        }
        batches
    }

    fn encode_batch(&self, ordinals: &Range<u32>) -> Result<EncodedBatch> {
        let create_inverter = |&source| Inverter::new(source, ordinals.len());
        let mut inverters: Vec<_> = self.fields.iter().map(create_inverter).collect();
        let inverted_ids =
            FxHashSet::from_iter(self.fields.iter().filter_map(|field| field.get_attribute_id()));
        let indexes = &self.order[ordinals.start as usize..ordinals.end as usize];
        let get_size =
            |&index: &u32| self.staged.get_size(index..index + 1) as usize + size_of::<u32>();
        let mut blocks = Vec::with_capacity(indexes.iter().map(get_size).sum());
        let (mut block_ends, mut row_ends, mut ordinals) =
            (Vec::new(), Vec::new(), ordinals.clone());
        let (rows_per_block, mut runs) = (self.rows_per_block as usize, Vec::new());
        let mut inverter_bytes = 0;
        for chunk in
            indexes.chunks(self.staged.get_read_row_count().next_multiple_of(rows_per_block))
        {
            let rows = self.read_rows(chunk)?;
            let compress = |compressor| CompressedStrings::new(compressor, &rows);
            let mut strings = self.compressor.as_ref().map(compress).transpose()?;
            for block in rows.chunks(rows_per_block) {
                let header = blocks.len()..blocks.len() + block.len() * size_of::<u32>();
                blocks.resize(header.end, 0);
                for row in block {
                    match &mut strings {
                        Some(strings) => strings.write_row(&mut blocks, row)?,
                        None => blocks.extend_from_slice(&row.bytes),
                    }
                    row_ends.extend(encode_offset(blocks.len() - header.end)?);
                }
                blocks[header].copy_from_slice(&row_ends);
                row_ends.clear();
                block_ends.push(blocks.len() as u64);
            }
            for (row, ordinal) in rows.iter().zip(&mut ordinals) {
                let long_arrays = row.list_long_arrays(DECODED_LENGTH_MAX)?;
                let is_long = |id| long_arrays.iter().any(|(other, _)| *other == id);
                let document =
                    row.decode_document(|id| inverted_ids.contains(&id) && !is_long(id))?;
                for field_index in 0..inverters.len() {
                    let inverter = &mut inverters[field_index];
                    let earlier_bytes = inverter.estimate_memory();
                    inverter.add_stored_row(ordinal, row, &document, &long_arrays)?;
                    inverter_bytes += inverter.estimate_memory() - earlier_bytes;
                    if inverter_bytes > INVERTER_BYTES_MAX {
                        flush_inverters(&mut inverters, &mut runs)?;
                        inverter_bytes = 0;
                    }
                }
            }
        }
        for (field_index, inverter) in inverters.into_iter().enumerate() {
            runs.push((field_index, inverter.encode_run()?));
        }
        Ok(EncodedBatch { blocks, block_ends, runs })
    }

    /// Reads the staged rows `indexes`. Those of a copy get id 0 and only its attribute.
    fn read_rows(&self, indexes: &[u32]) -> Result<Vec<Row<'static>>> {
        let Some(selected) = self.selected_attribute else { return self.staged.read_rows(indexes) };
        let mut rows = Vec::with_capacity(indexes.len());
        self.staged.visit_rows(indexes, |row| {
            let (mut bytes, document) = (Vec::new(), row.decode_document(|id| id == selected)?);
            write_row(&mut bytes, &Id::Uint(0), document.attributes.iter());
            rows.push(Row::from_uncompressed(bytes.into()));
            Ok(())
        })?;
        Ok(rows)
    }
}

/// Moves the postings of `inverters` to `runs`.
fn flush_inverters(inverters: &mut [Inverter], runs: &mut Vec<(usize, RunWriter)>) -> Result<()> {
    for (field_index, inverter) in inverters.iter_mut().enumerate() {
        runs.extend(inverter.flush_run()?.map(|run| (field_index, run)));
    }
    Ok(())
}
