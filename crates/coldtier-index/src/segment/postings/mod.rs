//! Posting lists: a skip table, bit-packed blocks of [`BLOCK_LENGTH`] postings, and a final
//! partial block of varints.
//!
//! ```text
//! postings      = a skip entry for each full block, the full blocks, the partial block if any
//! skip entry    = u32 last ordinal, u8 packing of the gaps, u8 packing of the frequencies
//! full block    = 128 ordinal gaps minus 1, then 128 frequencies minus 1, each as packed values
//! packed values = the low bits of each value in the BitPacker4x layout, then the patches
//! patch         = u8 index of a value, u8 its next 8 bits
//! partial block = for each posting: varint(gap x 2 + (frequency != 1)), and varint frequency if it is not 1
//! ```
//!
//! A packing `p` up to 32 is the number of low bits, without patches. From version 2, `p` of 48 or
//! more means `p mod 16` low bits and `2 x (floor(p / 16) - 2)` patches, of which an unused one is
//! zero.

#[cfg(target_arch = "x86_64")]
mod avx512;
mod cursor;
mod dense;
mod packing;
mod writer;

use std::collections::BTreeMap;
use std::ops::Range;

use bitpacking::{BitPacker, BitPacker4x};
use bytes::Bytes;

pub(crate) use self::cursor::{PostingCursor, SuspendedCursor};
pub(crate) use self::dense::{DensePostings, SATURATED_FREQUENCY};
use self::packing::Packing;
pub(crate) use self::writer::{write_postings, write_varint_postings};
use super::encoding::{Decoder, create_corruption_error};
use crate::model::Result;
use crate::simd::prefetch_bytes;

/// The number of postings in a full block.
pub(crate) const BLOCK_LENGTH: usize = BitPacker4x::BLOCK_LEN;

/// The ordinal of an exhausted cursor. It exceeds every row's ordinal.
pub(crate) const END_ORDINAL: u32 = u32::MAX;

/// The number of bytes by which prefetching precedes decoding. Most lists end before the hardware
/// prefetcher starts.
const PREFETCH_DISTANCE: usize = 768;

/// A list of at most this many postings is decoded faster than a cursor is opened.
const SHORT_LIST_LENGTH_MAX: u32 = 10;

/// With a posting in one of this many rows, a scan of the dense form is as fast as that of the list.
const FREQUENT_SPACING_MAX: u32 = 32;

/// A value for each posting of a block.
pub(crate) type BlockValues = [u32; BLOCK_LENGTH];

/// The occurrences of a term in one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Posting {
    pub(crate) ordinal: u32,
    pub(crate) frequency: u32,
}

/// The description of a full block.
struct SkipEntry {
    last_ordinal: u32,
    gaps: Packing,
    frequencies: Packing,
}

impl SkipEntry {
    const SIZE: usize = 6;

    fn write(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.last_ordinal.to_le_bytes());
        output.extend_from_slice(&[self.gaps.0, self.frequencies.0]);
    }

    #[inline]
    fn parse(bytes: &[u8; Self::SIZE]) -> Self {
        let last_ordinal = u32::from_le_bytes([bytes[0], bytes[1], bytes[2], bytes[3]]);
        Self { last_ordinal, gaps: Packing(bytes[4]), frequencies: Packing(bytes[5]) }
    }

    fn get_block_size(&self) -> usize {
        self.gaps.get_size() + self.frequencies.get_size()
    }
}

/// Reads the posting after the one with `previous_ordinal`, which is 0 for the first.
#[inline(always)]
pub(crate) fn read_varint_posting(decoder: &mut Decoder, previous_ordinal: u32) -> Result<Posting> {
    // The lengths are unpredictable, so a code of up to 4 bytes and a frequency of 1 byte are
    // decoded without branching on them.
    if let Some(word) = decoder.remaining.first_chunk().copied().map(u64::from_le_bytes) {
        let code_bit_count = (!word as u32 & 0x8080_8080).trailing_zeros() + 1;
        let code = (word & ((1 << code_bit_count) - 1)) as u32;
        let gap = (code >> 1 & 0x3f)
            | (code >> 2 & 0x7f << 6)
            | (code >> 3 & 0x7f << 13)
            | (code >> 4 & 0x7f << 20);
        let has_frequency = code & 1;
        let frequency =
            ((word >> code_bit_count) as u32 & 0xff) * has_frequency + (1 - has_frequency);
        if code_bit_count <= u32::BITS && frequency < 0x80 {
            decoder.remaining = &decoder.remaining[(code_bit_count / 8 + has_frequency) as usize..];
            return Ok(Posting { ordinal: previous_ordinal.wrapping_add(gap), frequency });
        }
    }
    let code = decoder.read_varint()?;
    let frequency = if code & 1 == 1 { decoder.read_varint_u32()? } else { 1 };
    Ok(Posting { ordinal: previous_ordinal.wrapping_add((code >> 1) as u32), frequency })
}

/// The rows that have a term, deleted rows included.
#[derive(Clone, Debug)]
pub struct Postings {
    bytes: Bytes,
    document_count: u32,
    row_count: u32,
    dense: Option<Box<DensePostings>>,
}

impl Postings {
    pub(crate) fn new(bytes: Bytes, document_count: u32, row_count: u32) -> Result<Self> {
        let postings = Self { bytes, document_count, row_count, dense: None };
        if !(1..=row_count).contains(&document_count)
            || postings.bytes.len() < postings.get_skip_table_size()
        {
            return Err(create_corruption_error(format!(
                "{} bytes do not hold {document_count} postings of {row_count} rows",
                postings.bytes.len()
            )));
        }
        Ok(postings)
    }

    /// Returns the union of `stored` and the non-empty `frequencies` by ordinal, with the greater frequency.
    pub(crate) fn merge_frequencies(
        stored: Option<Self>,
        mut frequencies: BTreeMap<u32, u32>,
        row_count: u32,
    ) -> Result<Self> {
        if let Some(stored) = stored {
            let mut cursor = stored.open_cursor()?;
            while cursor.get_ordinal() != END_ORDINAL {
                let (ordinals, stored_frequencies) = cursor.get_block();
                for (&ordinal, &frequency) in ordinals.iter().zip(stored_frequencies) {
                    let merged = frequencies.entry(ordinal).or_default();
                    *merged = frequency.max(*merged);
                }
                cursor.advance_block()?;
            }
        }
        let postings =
            frequencies.into_iter().map(|(ordinal, frequency)| Posting { ordinal, frequency });
        let (postings, mut bytes) = (Vec::from_iter(postings), Vec::new());
        write_postings(&mut bytes, &postings);
        Self::new(bytes.into(), postings.len() as u32, row_count)
    }

    pub(crate) fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Returns the number of postings, which is at least 1.
    pub fn get_document_count(&self) -> u32 {
        self.document_count
    }

    /// Reports whether the list is worth a dense form.
    pub(super) fn is_frequent(&self) -> bool {
        self.document_count >= (self.row_count / FREQUENT_SPACING_MAX).max(BLOCK_LENGTH as u32)
    }

    pub(super) fn set_dense(&mut self, dense: DensePostings) {
        self.dense = Some(Box::new(dense));
    }

    #[inline]
    pub(crate) fn get_dense(&self) -> Option<&DensePostings> {
        self.dense.as_deref()
    }

    /// Reports whether [`Self::for_each_short_posting`] applies.
    #[inline]
    pub(crate) fn is_short(&self) -> bool {
        self.document_count <= SHORT_LIST_LENGTH_MAX
    }

    /// Calls `visit` with each posting of a short list, in ascending order.
    #[inline]
    pub(crate) fn for_each_short_posting(&self, mut visit: impl FnMut(Posting)) -> Result<()> {
        debug_assert!(self.is_short());
        let (mut decoder, mut ordinal_min) = (Decoder::new(&self.bytes), 0_u32);
        for _ in 0..self.document_count {
            let posting = read_varint_posting(&mut decoder, ordinal_min.saturating_sub(1))?;
            if !(ordinal_min..self.row_count).contains(&posting.ordinal) {
                return Err(create_corruption_error(format!(
                    "posting ordinal {} is not in {ordinal_min}..{}",
                    { posting.ordinal },
                    self.row_count
                )));
            }
            ordinal_min = posting.ordinal + 1;
            visit(posting);
        }
        Ok(())
    }

    /// Starts loading the beginning of the skip table and of the blocks, unless they are not needed.
    pub(crate) fn prefetch_start(&self) {
        if self.is_short() || self.dense.is_some() {
            return;
        }
        let blocks_start = self.get_skip_table_size();
        self.prefetch_range(0..blocks_start.min(PREFETCH_DISTANCE));
        self.prefetch_range(blocks_start..blocks_start + PREFETCH_DISTANCE);
    }

    #[inline]
    fn prefetch_range(&self, range: Range<usize>) {
        prefetch_bytes(self.bytes.get(range.start..range.end.min(self.bytes.len())).unwrap_or(&[]));
    }

    /// Returns a cursor at the first posting.
    pub(crate) fn open_cursor(&self) -> Result<PostingCursor<'_>> {
        PostingCursor::open(self)
    }

    /// Calls `visit` with each block's ordinals, in ascending order.
    pub fn for_each_block(&self, mut visit: impl FnMut(&[u32])) -> Result<()> {
        if self.is_short() {
            let (mut ordinals, mut count) = ([0; SHORT_LIST_LENGTH_MAX as usize], 0);
            self.for_each_short_posting(|posting| {
                ordinals[count] = posting.ordinal;
                count += 1;
            })?;
            visit(&ordinals[..count]);
            return Ok(());
        }
        SuspendedCursor::default().resume_at(self, 0, |cursor| {
            while cursor.get_ordinal() != END_ORDINAL {
                visit(cursor.get_ordinals());
                cursor.advance_block()?;
            }
            Ok(())
        })
    }

    fn get_skip_table_size(&self) -> usize {
        self.document_count as usize / BLOCK_LENGTH * SkipEntry::SIZE
    }

    #[inline]
    fn get_skip_entry(&self, block_index: usize) -> Option<SkipEntry> {
        let (entries, _) = self.bytes[..self.get_skip_table_size()].as_chunks();
        entries.get(block_index).map(SkipEntry::parse)
    }

    /// Returns the bytes that end the full `block`, whose bounds its decoding has checked.
    #[inline]
    fn get_packed_frequencies(&self, block: &Block, packing: Packing) -> &[u8] {
        &self.bytes[block.end - packing.get_size()..block.end]
    }

    fn get_first_block(&self) -> Block {
        self.locate_block(0, self.get_skip_table_size(), None)
    }

    #[inline]
    fn get_next_block(&self, block: &Block) -> Block {
        self.locate_block(block.index + 1, block.end, Some(block.last_ordinal))
    }

    #[inline]
    fn locate_block(&self, index: usize, start: usize, previous_ordinal: Option<u32>) -> Block {
        let (end, last_ordinal) = match self.get_skip_entry(index) {
            Some(entry) => (start + entry.get_block_size(), entry.last_ordinal),
            None if index * BLOCK_LENGTH < self.document_count as usize => {
                (self.bytes.len().max(start), self.row_count - 1)
            }
            None => (start, END_ORDINAL),
        };
        Block { index, start, end, previous_ordinal, last_ordinal }
    }
}

/// The location of a block in its list.
#[derive(Clone, Copy)]
struct Block {
    index: usize,
    start: usize,
    end: usize,
    previous_ordinal: Option<u32>,
    /// No posting has a larger ordinal. The bound is exact for a full block.
    last_ordinal: u32,
}
