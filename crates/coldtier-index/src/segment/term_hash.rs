//! A hash table of the terms of a small dictionary, which is [derived](super::derived) from its blocks.
//!
//! ```text
//! table  = slot * (2 x terms), then a record for each rank
//! slot   = u16 rank plus 1 or 0 if it is free, u16 fingerprint
//! record = u32 offset of the term's entry, then the first 8 bytes of its key; if the entry omits more
//!          than those, the u32 offset and the u32 rank of its restart instead
//! ```
//!
//! A lookup compares the whole key, so a collision costs only time.

use bytes::Bytes;
use twox_hash::XxHash3_64;

use super::encoding::Decoder;
use super::postings::Postings;
use super::term_block::{BlockIndex, Entry, RESTART_INTERVAL, Term, TermBlock, scan_interval};
use crate::model::Result;
use crate::simd::prefetch_bytes;

/// Building a table of more terms would delay a query by over 2 ms.
const TERM_COUNT_MAX: u32 = 32_000;

/// Only chosen keys collide this often. Their dictionary gets no table.
const PROBE_COUNT_MAX: usize = 96;

const PREFIX_LENGTH: usize = 8;

type Slot = [u8; 4];
type Record = [[u8; 4]; 3];

pub(super) struct TermHash {
    pub(super) table: Bytes,
    /// All term blocks of the dictionary.
    pub(super) blocks: Bytes,
    pub(super) row_count: u32,
}

/// The slots in which a key may be.
struct ProbeSequence {
    first_index: usize,
    slot_count: usize,
    fingerprint: [u8; 2],
}

impl ProbeSequence {
    fn new(key: &[u8], slot_count: usize) -> Self {
        let hash = XxHash3_64::oneshot(key);
        let first_index = (((hash >> 32) * slot_count as u64) >> 32) as usize;
        Self { first_index, slot_count, fingerprint: (hash as u16).to_le_bytes() }
    }

    fn iterate_indexes(&self) -> impl Iterator<Item = usize> {
        let (indexes, count) = (self.first_index.., self.slot_count);
        let wrap_index = move |index: usize| if index < count { index } else { index - count };
        indexes.take(count.min(PROBE_COUNT_MAX)).map(wrap_index)
    }

    /// Iterates over the ranks of the terms that have the key's fingerprint.
    fn iterate_ranks(&self, slots: &[Slot]) -> impl Iterator<Item = usize> {
        let used = self.iterate_indexes().map(|i| slots[i]).take_while(|&slot| slot != [0; 4]);
        used.filter(|slot| slot[2..] == self.fingerprint)
            .map(|[low, high, ..]| usize::from(u16::from_le_bytes([low, high])) - 1)
    }
}

impl TermHash {
    /// Returns the bytes of the table of `term_count` terms, unless they get none.
    pub(super) fn compute_length(term_count: u32) -> Option<usize> {
        let term_length = 2 * size_of::<Slot>() + size_of::<Record>();
        (1..=TERM_COUNT_MAX).contains(&term_count).then_some(term_count as usize * term_length)
    }

    /// Builds the table of the `blocks` that `index` describes.
    pub(super) fn build(index: &BlockIndex, blocks: Bytes, row_count: u32) -> Result<Option<Self>> {
        let term_count = index.get_first_rank(index.block_count);
        let Some(length) = Self::compute_length(term_count) else { return Ok(None) };
        let mut table = vec![0; length];
        let (slots, records) = table.as_chunks_mut().0.split_at_mut(2 * term_count as usize);
        let records: &mut [Record] = records.as_chunks_mut().0;
        for block_index in 0..index.block_count {
            let range = index.get_byte_range(block_index..block_index + 1);
            let [start, end] = [range.start, range.end].map(|x| (x - index.start) as usize);
            let ranks = index.get_first_rank(block_index)..index.get_first_rank(block_index + 1);
            let block = TermBlock { bytes: blocks.slice(start..end), ranks, row_count };
            let (mut decoder, mut key, mut restart) =
                (block.decode_restart(0)?, Vec::new(), [0; 2]);
            for rank in block.ranks.clone() {
                let offset = (end - decoder.remaining.len()) as u32;
                if (rank - block.ranks.start).is_multiple_of(RESTART_INTERVAL) {
                    restart = [offset, rank];
                }
                let Entry { shared_length, suffix, .. } = Entry::read(&mut decoder)?;
                key.truncate(shared_length);
                key.extend_from_slice(suffix);
                let [first, second] = match shared_length <= PREFIX_LENGTH {
                    true => [0, 32].map(|shift| (read_prefix(&key) >> shift) as u32),
                    false => restart,
                };
                records[rank as usize] = [offset, first, second].map(u32::to_le_bytes);
                let probes = ProbeSequence::new(&key, slots.len());
                let Some(free) = probes.iterate_indexes().find(|&i| slots[i] == [0; 4]) else {
                    return Ok(None);
                };
                let [low, high] = (rank as u16 + 1).to_le_bytes();
                slots[free] = [low, high, probes.fingerprint[0], probes.fingerprint[1]];
            }
        }
        Ok(Some(Self { table: table.into(), blocks, row_count }))
    }

    /// Returns the term of each key. Each pass prefetches for the next, so the cache misses overlap.
    pub(super) fn find_terms(&self, keys: &[&str]) -> Result<Vec<Option<Term>>> {
        let words = self.table.as_chunks().0;
        let (slots, records) = words.split_at(words.len() / 5 * 2);
        let records: &[Record] = records.as_chunks().0;
        let sequences = Vec::from_iter(keys.iter().map(|key| {
            let probes = ProbeSequence::new(key.as_bytes(), slots.len());
            prefetch_bytes(&slots[probes.first_index]);
            probes
        }));
        let mut matches = Vec::with_capacity(keys.len());
        for (key_index, probes) in sequences.iter().enumerate() {
            for rank in probes.iterate_ranks(slots) {
                prefetch_bytes(&records[rank][0]);
                matches.push((key_index, rank));
            }
        }
        for &(_, rank) in &matches {
            prefetch_bytes(&self.blocks[u32::from_le_bytes(records[rank][0]) as usize..][..1]);
        }
        let mut terms = vec![None; keys.len()];
        for (key_index, rank) in matches {
            let (key, rank_value) = (keys[key_index].as_bytes(), rank as u32);
            if let Some(entry) = self.match_entry(records[rank], rank_value, key)? {
                let bytes = self.blocks.slice_ref(entry.postings);
                let postings = Postings::new(bytes, entry.document_count, self.row_count)?;
                terms[key_index] = Some(Term { rank: rank_value, postings });
            }
        }
        Ok(terms)
    }

    /// Returns the entry of the term with `rank` and `record`, if its key is `key`.
    #[inline]
    fn match_entry(&self, record: Record, rank: u32, key: &[u8]) -> Result<Option<Entry<'_>>> {
        let [offset, first, second] = record.map(u32::from_le_bytes);
        let entry = Entry::read(&mut Decoder::open_at(&self.blocks, offset as usize)?)?;
        let is_match = if entry.shared_length <= PREFIX_LENGTH {
            read_prefix(key) == u64::from(second) << 32 | u64::from(first)
                && key.get(entry.shared_length..) == Some(entry.suffix)
        } else {
            let decoder = Decoder::open_at(&self.blocks, first as usize)?;
            scan_interval(decoder, second..rank + 1, key)?.is_some_and(|found| found.0 == rank)
        };
        Ok(is_match.then_some(entry))
    }
}

/// Returns the first bytes of `key`, padded with zeros, as a little-endian integer.
#[inline]
fn read_prefix(key: &[u8]) -> u64 {
    match key.first_chunk::<PREFIX_LENGTH>() {
        Some(&bytes) => u64::from_le_bytes(bytes),
        None => key.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_with_the_slot_and_fingerprint_of_another_is_not_found() {
        // One restart, then the entries of `abcdefghij`, `abcdefghik` and `abx`, each with one posting.
        let entries: [&[u8]; 4] = [
            &[0; 4],
            b"\0\x0aabcdefghij\x01\x01\0",
            b"\x09\x01k\x01\x01\0",
            b"\x02\x01x\x01\x01\0",
        ];
        let blocks = Bytes::from(entries.concat());
        let pack_end = |end: u64| super::super::encoding::PackedArray::pack(&[0, end]);
        let (offsets, first_ranks) = (pack_end(blocks.len() as u64), pack_end(3));
        let index = BlockIndex { block_count: 1, offsets, first_ranks, ..BlockIndex::EMPTY };
        let hash = TermHash::build(&index, blocks, 1).unwrap().unwrap();
        let records: &[Record] = hash.table.as_chunks().0[6..].as_chunks().0;
        let keys =
            ["abcdefghij", "abcdefghik", "abx", "abcdefghxk", "abcdefghi", "axx", "abx\0", ""];
        for (key_index, key) in keys.into_iter().enumerate() {
            let rank = hash.find_terms(&[key]).unwrap().remove(0).map(|term| term.rank as usize);
            assert_eq!(rank, (key_index < 3).then_some(key_index));
            for (rank, &record) in records.iter().enumerate() {
                let entry = hash.match_entry(record, rank as u32, key.as_bytes()).unwrap();
                assert_eq!(entry.is_some(), rank == key_index, "{key:?} at rank {rank}");
            }
        }
    }
}
