//! The sorted postings of one field in a batch of rows, and their merge.
//!
//! ```text
//! run      = lengths: postings, (key, postings) * term_count
//! postings = size: u32, varint postings
//! ```
//!
//! The lengths list the rows that have the attribute, with token counts in place of frequencies.
//! The suffixes of [long keys](super::long_keys) are a separate record.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::ops::Range;

use super::long_keys::{PREFIX_LENGTH, create_surrogate};
use super::spill::SpillBuffer;
use super::term_table::read_key_prefix;
use crate::format::KeyRange;
use crate::model::Result;
use crate::segment::encoding::{Decoder, encode_offset, write_slice};
use crate::segment::postings::{Posting, read_varint_posting, write_varint_postings};

/// The distance between the indexed terms of a run is at least this many bytes, and this multiple
/// of the key's length. The index then has under 2% of the run's size.
const INDEX_INTERVAL_MIN: usize = 2 << 10;
const BYTES_PER_INDEXED_BYTE_MIN: usize = 64;

/// Some keys of a run, from its first term on, each with the offset of its term.
type RunIndex = Vec<(Box<[u8]>, usize)>;

/// Encodes a run in memory.
pub(super) struct RunWriter {
    bytes: Vec<u8>,
    index: RunIndex,
    /// The first ordinal.
    run_id: u64,
    suffixes: Vec<u8>,
}

impl RunWriter {
    pub(super) fn new(lengths: &[Posting]) -> Result<Self> {
        let run_id = lengths.first().map_or(0, |length| length.ordinal.into());
        let mut writer =
            Self { bytes: Vec::new(), index: Vec::new(), run_id, suffixes: Vec::new() };
        writer.write_postings(lengths).map(|()| writer)
    }

    /// Appends a term. Keys must ascend.
    pub(super) fn add_term(&mut self, key: &[u8], postings: &[Posting]) -> Result<()> {
        let key = match key.len() {
            ..=PREFIX_LENGTH => key,
            _ => &create_surrogate(key, self.run_id, &mut self.suffixes),
        };
        let interval = INDEX_INTERVAL_MIN.max(key.len() * BYTES_PER_INDEXED_BYTE_MIN);
        if self.index.last().is_none_or(|(_, offset)| self.bytes.len() - offset >= interval) {
            self.index.push((key.into(), self.bytes.len()));
        }
        write_slice(&mut self.bytes, key);
        self.write_postings(postings)
    }

    fn write_postings(&mut self, postings: &[Posting]) -> Result<()> {
        let start = self.bytes.len() + size_of::<u32>();
        self.bytes.resize(start, 0);
        write_varint_postings(&mut self.bytes, postings, None);
        let size = encode_offset(self.bytes.len() - start)?;
        self.bytes[start - size.len()..start].copy_from_slice(&size);
        Ok(())
    }

    pub(super) fn store_run(self, spill: &mut SpillBuffer) -> Result<Run> {
        let (range, suffixes) =
            (spill.append_record(&self.bytes)?, spill.append_record(&self.suffixes)?);
        Ok(Run { range, index: self.index, id: self.run_id, suffixes })
    }
}

/// A run in a [`SpillBuffer`].
pub(super) struct Run {
    range: Range<u64>,
    index: RunIndex,
    pub(super) id: u64,
    pub(super) suffixes: Range<u64>,
}

impl Run {
    /// Excludes the suffixes.
    pub(super) fn get_size(&self) -> usize {
        (self.range.end - self.range.start) as usize
    }

    pub(super) fn read_lengths(&self, spill: &SpillBuffer) -> Result<Vec<Posting>> {
        let (bytes, mut lengths) = (self.read_bytes(spill, 0..self.get_offset(0))?, Vec::new());
        read_postings(&mut Decoder::new(&bytes), &mut lengths).map(|()| lengths)
    }

    /// Returns the terms in `keys`.
    fn read_terms(&self, spill: &SpillBuffer, keys: &KeyRange) -> Result<Vec<u8>> {
        let count_before = |bound: &[u8]| self.index.partition_point(|(key, _)| **key < *bound);
        let start = count_before(&keys.start).saturating_sub(1);
        let end = keys.end.as_deref().map_or(self.index.len(), count_before);
        let mut bytes = self.read_bytes(spill, self.get_offset(start)..self.get_offset(end))?;
        if let Some(end_key) = &keys.end {
            let last_start = self.get_offset(end.saturating_sub(1)) - self.get_offset(start);
            bytes.truncate(last_start + find_term(&bytes[last_start..], end_key)?);
        }
        bytes.drain(..find_term(&bytes, &keys.start)?);
        Ok(bytes)
    }

    /// Returns the offset of the indexed term at `position`, or the size of the run.
    fn get_offset(&self, position: usize) -> usize {
        self.index.get(position).map_or(self.get_size(), |&(_, offset)| offset)
    }

    fn read_bytes(&self, spill: &SpillBuffer, offsets: Range<usize>) -> Result<Vec<u8>> {
        let mut bytes = vec![0; offsets.len()];
        spill.read_at(self.range.start + offsets.start as u64, &mut bytes)?;
        Ok(bytes)
    }
}

/// Divides all keys into ascending ranges that have about `range_size` bytes in `runs`.
pub(super) fn split_keys(runs: &[Run], range_size: usize) -> Vec<KeyRange> {
    let mut intervals = Vec::new();
    for run in runs {
        for (position, (key, offset)) in run.index.iter().enumerate() {
            intervals.push((read_key_prefix(key), &key[..], run.get_offset(position + 1) - offset));
        }
    }
    intervals.sort_unstable();
    let (mut ranges, mut start, mut size) = (Vec::new(), &[][..], 0);
    for (_, key, interval_size) in intervals {
        if size >= range_size && key > start {
            ranges.push(KeyRange { start: start.to_vec(), end: Some(key.to_vec()) });
            (start, size) = (key, 0);
        }
        size += interval_size;
    }
    ranges.push(KeyRange { start: start.to_vec(), end: None });
    ranges
}

/// Calls `visit` with each distinct key in `keys`, and its postings in all `runs`.
pub(super) fn merge_runs(
    spill: &SpillBuffer,
    runs: &[Run],
    keys: &KeyRange,
    mut visit: impl FnMut(&[u8], &[Posting]) -> Result<()>,
) -> Result<()> {
    let terms: Vec<_> =
        runs.iter().map(|run| run.read_terms(spill, keys)).collect::<Result<_>>()?;
    let mut decoders = Vec::from_iter(terms.iter().map(|bytes| Decoder::new(bytes)));
    let mut heap = BinaryHeap::new();
    for (run_index, decoder) in decoders.iter_mut().enumerate() {
        heap.extend(read_heap_item(decoder, run_index)?);
    }
    let mut postings = Vec::new();
    while let Some(&Reverse((key, _))) = heap.peek() {
        postings.clear();
        while let Some(mut top) = heap.peek_mut().filter(|top| top.0.0 == key) {
            let (run_index, decoder) = (top.0.1, &mut decoders[top.0.1]);
            read_postings(decoder, &mut postings)?;
            match read_heap_item(decoder, run_index)? {
                Some(item) => *top = item,
                None => drop(PeekMut::pop(top)),
            }
        }
        match key {
            (prefix, KeyEnd::Short { length }) => {
                visit(&prefix.to_be_bytes()[..length], &postings)?
            }
            (_, KeyEnd::Long { key }) => visit(key, &postings)?,
        }
    }
    Ok(())
}

/// Orders the keys that have the same [prefix](read_key_prefix). Most need no call of `memcmp`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum KeyEnd<'a> {
    Short { length: usize },
    Long { key: &'a [u8] },
}

/// The next key of a run, and the run's index. Equal keys leave the heap in run order, so their
/// postings ascend.
type HeapItem<'a> = Reverse<((u64, KeyEnd<'a>), usize)>;

#[inline]
fn read_heap_item<'a>(decoder: &mut Decoder<'a>, run_index: usize) -> Result<Option<HeapItem<'a>>> {
    if decoder.remaining.is_empty() {
        return Ok(None);
    }
    let key = decoder.read_slice()?;
    let end =
        if key.len() <= 8 { KeyEnd::Short { length: key.len() } } else { KeyEnd::Long { key } };
    Ok(Some(Reverse(((read_key_prefix(key), end), run_index))))
}

/// Returns the offset of the first of `terms` whose key is at least `key`.
fn find_term(terms: &[u8], key: &[u8]) -> Result<usize> {
    let (mut decoder, mut offset) = (Decoder::new(terms), 0);
    while offset < terms.len() && decoder.read_slice()? < key {
        open_postings(&mut decoder)?;
        offset = terms.len() - decoder.remaining.len();
    }
    Ok(offset)
}

#[inline]
fn open_postings<'a>(decoder: &mut Decoder<'a>) -> Result<Decoder<'a>> {
    let size = u32::from_le_bytes(decoder.read_array()?);
    decoder.read_bytes(size as usize).map(Decoder::new)
}

#[inline]
fn read_postings(decoder: &mut Decoder, postings: &mut Vec<Posting>) -> Result<()> {
    let (mut decoder, mut ordinal) = (open_postings(decoder)?, 0);
    while !decoder.remaining.is_empty() {
        let posting = read_varint_posting(&mut decoder, ordinal)?;
        ordinal = posting.ordinal;
        postings.push(posting);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn the_merge_of_a_range_holds_no_long_key() {
        let mut spill = SpillBuffer::new(None);
        let create_run = |ordinal: u32| {
            let postings = [Posting { ordinal, frequency: 1 }];
            let mut writer = RunWriter::new(&postings).unwrap();
            (0..20).for_each(|byte| writer.add_term(&vec![byte; 100_000], &postings).unwrap());
            writer.store_run(&mut spill).unwrap()
        };
        let runs = Vec::from_iter((0..20).map(create_run));
        for keys in split_keys(&runs, 256 << 10) {
            let buffers = runs.iter().map(|run| run.read_terms(&spill, &keys).unwrap());
            let byte_count: usize = buffers.map(|buffer| buffer.capacity()).sum();
            assert!(byte_count < 1 << 20, "a range holds {byte_count} bytes");
        }
    }

    #[test]
    fn ranges_of_any_size_merge_each_posting_once_and_in_order() {
        let (mut spill, mut expected) = (SpillBuffer::new(None), BTreeMap::<_, Vec<_>>::new());
        let create_run = |(stride, ordinal): (usize, u32)| {
            let mut writer = RunWriter::new(&[]).unwrap();
            // The first key is empty, the others share their prefix, and the last run has no term.
            for number in (0..3000).step_by(stride.max(1)).filter(|_| stride > 0) {
                let key = format!("directory/{number:04}").repeat(number.min(1)).into_bytes();
                writer.add_term(&key, &[Posting { ordinal, frequency: 1 }]).unwrap();
                expected.entry(key).or_default().push(ordinal);
            }
            writer.store_run(&mut spill).unwrap()
        };
        let runs = Vec::from_iter([1, 7, 2, 5000, 0].into_iter().zip(0..).map(create_run));
        for (range_size, range_counts) in [(1, 20..100), (10_000, 5..20), (usize::MAX, 1..2)] {
            let (ranges, mut terms) = (split_keys(&runs, range_size), Vec::new());
            for keys in &ranges {
                let add_term = |key: &[u8], postings: &[Posting]| {
                    terms.push((
                        key.to_vec(),
                        Vec::from_iter(postings.iter().map(|posting| posting.ordinal)),
                    ));
                    Ok(())
                };
                merge_runs(&spill, &runs, keys, add_term).unwrap();
            }
            assert!(range_counts.contains(&ranges.len()), "{} ranges", ranges.len());
            assert!(terms == Vec::from_iter(expected.clone()));
        }
    }
}
