//! Merges the runs of a field into its term blocks and column.

use super::dictionary::DictionaryWriter;
use super::invert::FieldSource;
use super::long_keys::{LongKeySorter, PREFIX_LENGTH};
use super::output::DataWriter;
use super::run::{Run, merge_runs, split_keys};
use super::spill::SpillBuffer;
use super::threads::run_pipeline;
use crate::format::KeyRange;
use crate::model::{IndexError, Result};
use crate::segment::encoding::{Decoder, write_slice, write_varint};
use crate::segment::field::{FieldLayout, FieldTotals};
use crate::segment::postings::{Posting, write_postings};

/// A keyword query reads many term blocks of a text field, so version 2 sizes them as for a
/// dictionary that is this many times smaller.
const TEXT_SIZE_DIVISOR: u64 = 4;

/// A range of keys is merged at once. It has this many bytes in each run, and these limits in all.
const RANGE_SIZE_PER_RUN: usize = 6 << 10;
const RANGE_SIZE_MIN: usize = 256 << 10;
const RANGE_SIZE_MAX: usize = 4 << 20;

/// The memory of all threads. Each holds a range, and the decoded postings of a frequent term.
const PARALLEL_SIZE: usize = 48 << 20;
const DECODED_BYTES_PER_ROW: usize = 2;

/// The merged terms of a range of keys.
#[derive(Default)]
struct MergedTerms {
    /// The key, the document count and the stored postings of each term.
    bytes: Vec<u8>,
    /// The rows of each term in turn, if the column holds ranks.
    ordinals: Vec<u32>,
    /// The postings of each surrogate in turn. It has neither stored postings nor `ordinals`.
    surrogate_postings: Vec<Posting>,
}

/// Adds merged terms to the dictionary and the column.
struct TermWriter<'a, 'w> {
    has_ranks: bool,
    dictionary: DictionaryWriter<'a, 'w>,
    column: &'a mut [u32],
    long_keys: LongKeySorter<'a>,
}

impl TermWriter<'_, '_> {
    fn write_terms(&mut self, terms: MergedTerms) -> Result<()> {
        let (mut decoder, mut ordinals) = (Decoder::new(&terms.bytes), terms.ordinals.into_iter());
        let mut surrogate_postings = terms.surrogate_postings.into_iter();
        while !decoder.remaining.is_empty() {
            let (key, document_count) = (decoder.read_slice()?, decoder.read_varint_u32()?);
            let stored_postings = decoder.read_slice()?;
            if self.long_keys.needs_flush(key) {
                self.flush_long_keys()?;
            }
            if key.len() > PREFIX_LENGTH {
                let postings = surrogate_postings.by_ref().take(document_count as usize);
                self.long_keys.add_term(key, postings);
                continue;
            }
            let rank = self.dictionary.add_term(key, document_count, stored_postings)?;
            for ordinal in ordinals.by_ref().take(document_count as usize) {
                self.column[ordinal as usize] = rank + 1;
            }
        }
        Ok(())
    }

    fn flush_long_keys(&mut self) -> Result<()> {
        self.long_keys.flush_terms(|key, postings| {
            let mut stored_postings = Vec::new();
            write_postings(&mut stored_postings, postings);
            let rank = self.dictionary.add_term(key, postings.len() as u32, &stored_postings)?;
            for posting in postings.iter().filter(|_| self.has_ranks) {
                self.column[posting.ordinal as usize] = rank + 1;
            }
            Ok(())
        })
    }
}

fn has_rank_column(source: FieldSource) -> bool {
    matches!(source, FieldSource::Id | FieldSource::Scalar(_) | FieldSource::Optional(_))
}

/// Writes the field whose `runs` are in `spill`, in ordinal order.
pub(super) fn write_field(
    output: &mut DataWriter,
    source: FieldSource,
    spill: &SpillBuffer,
    runs: &[Run],
    row_count: u32,
) -> Result<FieldLayout> {
    let (mut column, totals) = read_lengths(spill, runs, row_count)?;
    let mut estimated_size =
        runs.iter().map(|run| run.get_size() as u64 + run.suffixes.end - run.suffixes.start).sum();
    let mut leading_column = None;
    if matches!(source, FieldSource::Text(..)) {
        // The lengths then share a request with the id column that precedes them.
        leading_column = Some(output.write_array(&column)?);
        estimated_size /= TEXT_SIZE_DIVISOR;
    }
    let long_runs = runs.iter().filter(|run| !run.suffixes.is_empty());
    let suffix_offsets = long_runs.map(|run| (run.id, run.suffixes.start)).collect();
    let mut writer = TermWriter {
        has_ranks: has_rank_column(source),
        dictionary: DictionaryWriter::new(output, estimated_size),
        column: &mut column,
        long_keys: LongKeySorter::new(spill, suffix_offsets),
    };
    let write_terms = |terms| writer.write_terms(terms);
    let range_size = (runs.len() * RANGE_SIZE_PER_RUN).clamp(RANGE_SIZE_MIN, RANGE_SIZE_MAX);
    let thread_count = PARALLEL_SIZE / (range_size + DECODED_BYTES_PER_ROW * row_count as usize);
    let merge_range = |keys: &KeyRange| merge_terms(source, spill, runs, keys);
    run_pipeline(&split_keys(runs, range_size), thread_count, merge_range, write_terms)?;
    writer.flush_long_keys()?;
    let blocks = writer.dictionary.finish_dictionary()?;
    let column = leading_column.map_or_else(|| output.write_array(&column), Ok)?;
    Ok(FieldLayout { blocks, column, totals })
}

/// Returns the column elements for the token counts in `runs`.
fn read_lengths(
    spill: &SpillBuffer,
    runs: &[Run],
    row_count: u32,
) -> Result<(Vec<u32>, FieldTotals)> {
    let (mut column, mut totals) = (vec![0; row_count as usize], FieldTotals::default());
    for run in runs {
        for Posting { ordinal, frequency: token_count } in run.read_lengths(spill)? {
            column[ordinal as usize] = token_count + 1;
            totals.document_count += 1;
            totals.token_count += u64::from(token_count);
        }
    }
    Ok((column, totals))
}

fn merge_terms(
    source: FieldSource,
    spill: &SpillBuffer,
    runs: &[Run],
    keys: &KeyRange,
) -> Result<MergedTerms> {
    let (mut terms, mut encoded_postings) = (MergedTerms::default(), Vec::new());
    merge_runs(spill, runs, keys, |key, postings| {
        if matches!(source, FieldSource::Id) && postings.len() > 1 {
            return Err(IndexError::InvalidRequest(format!(
                "the id with key \"{}\" was added {} times",
                key.escape_ascii(),
                postings.len()
            )));
        }
        encoded_postings.clear();
        if key.len() > PREFIX_LENGTH {
            terms.surrogate_postings.extend(postings);
        } else {
            write_postings(&mut encoded_postings, postings);
            if has_rank_column(source) {
                terms.ordinals.extend(postings.iter().map(|posting| posting.ordinal));
            }
        }
        write_slice(&mut terms.bytes, key);
        write_varint(&mut terms.bytes, postings.len() as u64);
        write_slice(&mut terms.bytes, &encoded_postings);
        Ok(())
    })?;
    Ok(terms)
}
