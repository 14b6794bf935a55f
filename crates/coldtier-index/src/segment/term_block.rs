//! Term blocks and their index.
//!
//! A block is an array of restart offsets followed by entries in key order. An entry has a
//! prefix-compressed key and the term's postings. Every [`RESTART_INTERVAL`]th key is stored
//! whole, for binary search.

use std::cmp::Ordering;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::encoding::{
    Decoder, PackedArray, create_corruption_error, find_partition_point, read_offset,
};
use super::postings::Postings;
use crate::model::Result;
use crate::simd::prefetch_bytes;

pub(crate) const RESTART_INTERVAL: u32 = 16;

/// A lookup prefetches this much of a restart interval, which has the postings of its terms.
const PREFETCHED_INTERVAL_BYTES: usize = 512;

/// The sparse index of one dictionary. Each array has an element per block and one for the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct BlockIndex {
    pub(crate) block_count: u32,
    /// The offset of the first block in the data.
    pub(crate) start: u64,
    /// Block offsets, relative to `start`.
    pub(crate) offsets: PackedArray,
    pub(crate) first_ranks: PackedArray,
    pub(crate) separator_offsets: PackedArray,
    /// For each block, a key that exceeds all earlier blocks' keys and none of its own.
    pub(crate) separators: Bytes,
}

impl BlockIndex {
    pub(crate) const EMPTY: Self = Self {
        block_count: 0,
        start: 0,
        offsets: PackedArray::EMPTY,
        first_ranks: PackedArray::EMPTY,
        separator_offsets: PackedArray::EMPTY,
        separators: Bytes::new(),
    };

    /// Checks the invariants on which the other methods rely.
    pub(crate) fn validate_layout(&self, data_length: u64) -> Result<()> {
        let arrays = [&self.offsets, &self.first_ranks, &self.separator_offsets];
        arrays
            .iter()
            .try_for_each(|array| array.validate_layout(u64::from(self.block_count) + 1))?;
        let is_ordered = (0..self.block_count).all(|block| {
            self.offsets.get(block) < self.offsets.get(block + 1)
                && self.first_ranks.get(block) < self.first_ranks.get(block + 1)
                && self.separator_offsets.get(block) <= self.separator_offsets.get(block + 1)
        });
        let [size, term_count, separators_size] = arrays.map(|array| array.get(self.block_count));
        // An entry has at least one byte, which bounds the term count.
        if !is_ordered
            || self.first_ranks.get(0) != 0
            || self.start.saturating_add(size) > data_length
            || term_count > size.min(u32::MAX.into())
            || separators_size != self.separators.len() as u64
        {
            return Err(create_corruption_error(format!(
                "invalid index of {} term blocks at offset {}",
                self.block_count, self.start
            )));
        }
        Ok(())
    }

    pub(crate) fn get_first_rank(&self, block: u32) -> u32 {
        self.first_ranks.get(block) as u32
    }

    pub(crate) fn get_byte_range(&self, blocks: Range<u32>) -> Range<u64> {
        self.start + self.offsets.get(blocks.start)..self.start + self.offsets.get(blocks.end)
    }

    /// Returns the only block that can hold `key`. The dictionary must not be empty.
    pub(crate) fn find_block(&self, key: &[u8]) -> Result<u32> {
        let end = find_partition_point(self.block_count, |block| {
            let [start, end] = [block, block + 1].map(|i| self.separator_offsets.get(i) as usize);
            Ok(compare_keys(&self.separators[start..end], key).1.is_le())
        })?;
        Ok(end.saturating_sub(1))
    }

    /// Returns the block that holds the term with `rank`.
    pub(crate) fn find_block_by_rank(&self, rank: u32) -> Result<u32> {
        let block =
            find_partition_point(self.block_count, |i| Ok(self.get_first_rank(i + 1) <= rank))?;
        if block == self.block_count {
            let term_count = self.get_first_rank(block);
            return Err(create_corruption_error(format!("rank {rank} exceeds {term_count} terms")));
        }
        Ok(block)
    }
}

/// Returns the length of the common prefix and the order of two keys. Keys usually differ in their
/// first bytes, where this is faster than a call of `memcmp`.
#[inline]
fn compare_keys(left: &[u8], right: &[u8]) -> (usize, Ordering) {
    match left.iter().zip(right).position(|(left, right)| left != right) {
        Some(index) => (index, left[index].cmp(&right[index])),
        None => (left.len().min(right.len()), left.len().cmp(&right.len())),
    }
}

/// A stored term. Its key is the first `shared_length` bytes of the previous key, then `suffix`.
pub(super) struct Entry<'a> {
    pub(super) shared_length: usize,
    pub(super) suffix: &'a [u8],
    pub(super) document_count: u32,
    pub(super) postings: &'a [u8],
}

impl<'a> Entry<'a> {
    #[inline(always)]
    pub(super) fn read(decoder: &mut Decoder<'a>) -> Result<Self> {
        Ok(Self {
            shared_length: decoder.read_varint_u32()? as usize,
            suffix: decoder.read_slice()?,
            document_count: decoder.read_varint_u32()?,
            postings: decoder.read_slice()?,
        })
    }
}

/// Returns the rank and the entry of `key` among the first `ranks`, up to the next restart. `decoder` is
/// at a restart. It does not assemble the keys that precede `key`.
#[inline]
pub(super) fn scan_interval<'a>(
    mut decoder: Decoder<'a>,
    ranks: Range<u32>,
    key: &[u8],
) -> Result<Option<(u32, Entry<'a>)>> {
    // The previous key is less than `key`, and has this many bytes in common with it.
    let mut matched_length = 0;
    for rank in ranks.take(RESTART_INTERVAL as usize) {
        let entry = Entry::read(&mut decoder)?;
        let (common_length, order) = match entry.shared_length.cmp(&matched_length) {
            Ordering::Less => break,
            Ordering::Equal => compare_keys(entry.suffix, &key[matched_length..]),
            Ordering::Greater => continue,
        };
        match order {
            Ordering::Less => matched_length += common_length,
            Ordering::Equal => return Ok(Some((rank, entry))),
            Ordering::Greater => break,
        }
    }
    Ok(None)
}

/// A dictionary entry.
#[derive(Clone, Debug)]
pub struct Term {
    /// The number of smaller keys in the dictionary.
    pub rank: u32,
    /// The rows that have the term.
    pub postings: Postings,
}

/// The bytes of a block and the ranks of its terms.
pub(crate) struct TermBlock {
    pub(crate) bytes: Bytes,
    pub(crate) ranks: Range<u32>,
    pub(crate) row_count: u32,
}

impl TermBlock {
    /// Returns the term of each key in its block. The binary searches advance in lockstep, so that
    /// their cache misses overlap.
    pub(crate) fn find_terms(lookups: &[(&Self, &[u8])]) -> Result<Vec<Option<Term>>> {
        lookups.iter().for_each(|(block, _)| block.prefetch_range(0, block.get_entries_start()));
        let mut searches: Vec<_> = lookups
            .iter()
            .map(|&(block, key)| (block, key, 0..block.get_restart_count()))
            .collect();
        while searches.iter().any(|(.., restarts)| restarts.len() > 1) {
            for (block, _, restarts) in &searches {
                block.prefetch_range(
                    block.locate_restart(restarts.start.midpoint(restarts.end))?,
                    1,
                );
            }
            for (block, key, restarts) in &mut searches {
                block.bisect_restarts(restarts, key)?;
            }
        }
        for (block, _, restarts) in &searches {
            block.prefetch_range(block.locate_restart(restarts.start)?, PREFETCHED_INTERVAL_BYTES);
        }
        searches.iter().map(|(block, key, restarts)| block.find_term(restarts.start, key)).collect()
    }

    fn prefetch_range(&self, start: usize, length: usize) {
        prefetch_bytes(
            self.bytes.get(start..self.bytes.len().min(start + length)).unwrap_or_default(),
        );
    }

    /// Returns the term of `key` in the interval of `restart`.
    fn find_term(&self, restart: u32, key: &[u8]) -> Result<Option<Term>> {
        let ranks = self.ranks.start + restart * RESTART_INTERVAL..self.ranks.end;
        let found = scan_interval(self.decode_restart(restart)?, ranks, key)?;
        found.map(|(rank, e)| self.create_term(rank, e.document_count, e.postings)).transpose()
    }

    /// Returns a cursor at the first term whose key is at least `key`.
    pub(crate) fn seek_key(&self, key: &[u8]) -> Result<TermCursor<'_>> {
        let mut restarts = 0..self.get_restart_count();
        while restarts.len() > 1 {
            self.bisect_restarts(&mut restarts, key)?;
        }
        let mut cursor = self.open_cursor(restarts.start)?;
        while cursor.get_key().is_some_and(|current| compare_keys(current, key).1.is_lt()) {
            cursor.advance_to_next_term()?;
        }
        Ok(cursor)
    }

    /// Returns the key of the term with `rank`, which must be in the block.
    pub(crate) fn get_key(&self, rank: u32) -> Result<Vec<u8>> {
        let mut cursor = self.open_cursor((rank - self.ranks.start) / RESTART_INTERVAL)?;
        while cursor.rank < rank {
            cursor.advance_to_next_term()?;
        }
        Ok(cursor.key)
    }

    /// Calls `visit` with each key, in a block whose keys all have 8 bytes. The key stays in a
    /// register, which is several times faster than a cursor.
    #[inline]
    pub(crate) fn for_each_word_key(
        &self,
        mut visit: impl FnMut([u8; 8]) -> Result<()>,
    ) -> Result<()> {
        let (mut decoder, mut key) = (self.decode_restart(0)?, 0);
        for rank in self.ranks.clone() {
            let Entry { shared_length, suffix, .. } = Entry::read(&mut decoder)?;
            if suffix.is_empty() || shared_length + suffix.len() != size_of::<u64>() {
                return Err(create_corruption_error(format!("key {rank} does not have 8 bytes")));
            }
            // The 8 bytes that end with the suffix, which saves a copy of variable length.
            let end = suffix.as_ptr_range().end.addr() - self.bytes.as_ptr().addr();
            let word = u64::from_be_bytes(
                Decoder::open_at(&self.bytes, end.wrapping_sub(8))?.read_array()?,
            );
            let suffix_mask = u64::MAX >> (8 * shared_length);
            key = key & !suffix_mask | word & suffix_mask;
            visit(key.to_be_bytes())?;
        }
        Ok(())
    }

    /// Keeps the half of `restarts` that has the last one whose key is at most `key`, or else the
    /// first.
    #[inline]
    fn bisect_restarts(&self, restarts: &mut Range<u32>, key: &[u8]) -> Result<()> {
        let middle = restarts.start.midpoint(restarts.end);
        if middle > restarts.start {
            let mut decoder = self.decode_restart(middle)?;
            let _shared_length = decoder.read_varint()?;
            let is_later = compare_keys(decoder.read_slice()?, key).1.is_le();
            *restarts = if is_later { middle..restarts.end } else { restarts.start..middle };
        }
        Ok(())
    }

    fn create_term(&self, rank: u32, document_count: u32, postings: &[u8]) -> Result<Term> {
        let bytes = self.bytes.slice_ref(postings);
        Ok(Term { rank, postings: Postings::new(bytes, document_count, self.row_count)? })
    }

    fn get_restart_count(&self) -> u32 {
        (self.ranks.end - self.ranks.start).div_ceil(RESTART_INTERVAL)
    }

    fn get_entries_start(&self) -> usize {
        self.get_restart_count() as usize * size_of::<u32>()
    }

    #[inline(always)]
    fn locate_restart(&self, restart: u32) -> Result<usize> {
        Ok(self.get_entries_start() + read_offset(&self.bytes, restart as usize)?)
    }

    #[inline(always)]
    pub(super) fn decode_restart(&self, restart: u32) -> Result<Decoder<'_>> {
        Decoder::open_at(&self.bytes, self.locate_restart(restart)?)
    }

    pub(crate) fn open_cursor(&self, restart: u32) -> Result<TermCursor<'_>> {
        let mut cursor = TermCursor {
            block: self,
            decoder: self.decode_restart(restart)?,
            rank: self.ranks.start + restart * RESTART_INTERVAL,
            key: Vec::with_capacity(64),
            document_count: 0,
            postings: &[],
        };
        cursor.read_entry()?;
        Ok(cursor)
    }
}

/// A forward cursor over the terms of a block.
pub(crate) struct TermCursor<'a> {
    block: &'a TermBlock,
    decoder: Decoder<'a>,
    pub(crate) rank: u32,
    key: Vec<u8>,
    document_count: u32,
    postings: &'a [u8],
}

impl TermCursor<'_> {
    /// Returns the current key, or `None` after the last term.
    pub(crate) fn get_key(&self) -> Option<&[u8]> {
        (self.rank < self.block.ranks.end).then_some(&self.key)
    }

    pub(crate) fn get_term(&self) -> Result<Term> {
        self.block.create_term(self.rank, self.document_count, self.postings)
    }

    #[inline]
    pub(crate) fn advance_to_next_term(&mut self) -> Result<()> {
        self.rank += 1;
        if self.rank < self.block.ranks.end { self.read_entry() } else { Ok(()) }
    }

    #[inline(always)]
    fn read_entry(&mut self) -> Result<()> {
        let entry = Entry::read(&mut self.decoder)?;
        self.key.truncate(entry.shared_length);
        self.key.extend_from_slice(entry.suffix);
        (self.document_count, self.postings) = (entry.document_count, entry.postings);
        Ok(())
    }
}
