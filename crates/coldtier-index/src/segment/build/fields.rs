//! Merges the runs of a field into its term blocks and column.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;

use super::dictionary::DictionaryWriter;
use super::invert::{FieldSource, RunReader};
use super::output::DataWriter;
use super::spill::SpillBuffer;
use super::term_table::read_key_prefix;
use crate::model::{IndexError, Result};
use crate::segment::FormatVersion;
use crate::segment::field::{FieldLayout, FieldTotals};
use crate::segment::postings::{Posting, write_postings};

/// A keyword query reads many term blocks of a text field, so version 2 sizes them as for a
/// dictionary that is this many times smaller.
const TEXT_SIZE_DIVISOR: u64 = 4;

/// Writes the field whose runs are at `runs` of `spill`, in ordinal order.
pub(super) fn write_field(
    output: &mut DataWriter,
    version: FormatVersion,
    source: FieldSource,
    spill: &SpillBuffer,
    runs: &[Range<u64>],
    row_count: u32,
) -> Result<FieldLayout> {
    let readers = runs.iter().map(|range| RunReader::open(spill, range.clone()));
    let readers: Vec<_> = readers.collect::<Result<_>>()?;
    let (mut column, totals) = read_lengths(&readers, row_count)?;
    let mut estimated_size = runs.iter().map(|range| range.end - range.start).sum();
    let mut leading_column = None;
    if version >= FormatVersion::V2 && matches!(source, FieldSource::Text(..)) {
        // The lengths then share a request with the id column that precedes them.
        leading_column = Some(output.write_array(&column)?);
        estimated_size /= TEXT_SIZE_DIVISOR;
    }
    let mut dictionary = DictionaryWriter::new(output, estimated_size);
    let mut encoded_postings = Vec::new();
    merge_runs(readers, |key, postings| {
        if matches!(source, FieldSource::Id) && postings.len() > 1 {
            return Err(IndexError::InvalidRequest(format!(
                "the id with key \"{}\" was added {} times",
                key.escape_ascii(),
                postings.len()
            )));
        }
        encoded_postings.clear();
        write_postings(&mut encoded_postings, postings, version);
        let rank = dictionary.add_term(key, postings.len() as u32, &encoded_postings)?;
        if matches!(source, FieldSource::Id | FieldSource::Scalar(_) | FieldSource::Optional(_)) {
            postings.iter().for_each(|posting| column[posting.ordinal as usize] = rank + 1);
        }
        Ok(())
    })?;
    let blocks = dictionary.finish()?;
    let column = leading_column.map_or_else(|| output.write_array(&column), Ok)?;
    Ok(FieldLayout { blocks, column, totals })
}

/// Returns the column elements for the token counts in the first entry of each run.
fn read_lengths(readers: &[RunReader], row_count: u32) -> Result<(Vec<u32>, FieldTotals)> {
    let (mut column, mut totals) = (vec![0; row_count as usize], FieldTotals::default());
    for reader in readers {
        reader.for_each_posting(|Posting { ordinal, frequency: token_count }| {
            column[ordinal as usize] = token_count + 1;
            totals.document_count += 1;
            totals.token_count += u64::from(token_count);
        })?;
    }
    Ok((column, totals))
}

/// Calls `visit` with each distinct key of the entries after the first, and all its postings.
fn merge_runs(
    mut readers: Vec<RunReader>,
    mut visit: impl FnMut(&[u8], &[Posting]) -> Result<()>,
) -> Result<()> {
    // Equal keys leave the heap in run order, so their postings ascend. The prefix decides most
    // comparisons without reading the keys.
    let mut heap = BinaryHeap::new();
    for (run_index, reader) in readers.iter_mut().enumerate() {
        let mut key = Vec::new();
        if reader.advance(&mut key)? {
            heap.push(Reverse((read_key_prefix(&key), key, run_index)));
        }
    }
    let (mut current_key, mut postings) = (Vec::new(), Vec::new());
    while let Some(Reverse((smallest_prefix, smallest_key, _))) = heap.peek() {
        current_key.clone_from(smallest_key);
        let current_prefix = *smallest_prefix;
        postings.clear();
        while let Some(mut top) =
            heap.peek_mut().filter(|top| top.0.0 == current_prefix && top.0.1 == current_key)
        {
            let Reverse((prefix, key, run_index)) = &mut *top;
            let reader = &mut readers[*run_index];
            reader.for_each_posting(|posting| postings.push(posting))?;
            if reader.advance(key)? {
                *prefix = read_key_prefix(key);
            } else {
                PeekMut::pop(top);
            }
        }
        visit(&current_key, &postings)?;
    }
    Ok(())
}
