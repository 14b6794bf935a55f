//! Decodes a posting list one block at a time.

use bitpacking::{BitPacker, BitPacker4x};

use super::{BLOCK_LENGTH, Block, END_ORDINAL, Postings, SkipEntry, read_varint_posting};
use crate::model::Result;
use crate::segment::encoding::{Decoder, create_corruption_error};

/// A forward cursor over [`Postings`]. Its ordinals ascend and are below the segment's row count.
#[derive(Clone)]
pub(crate) struct PostingCursor {
    postings: Postings,
    /// The decoded block.
    block: Block,
    position: usize,
    length: usize,
    ordinals: [u32; BLOCK_LENGTH],
    frequencies: [u32; BLOCK_LENGTH],
    /// The bit width of the block's frequencies, until they are unpacked on first use.
    packed_frequency_width: Option<u8>,
}

impl PostingCursor {
    pub(super) fn open(postings: Postings) -> Result<Self> {
        let block = postings.get_first_block();
        let mut cursor = Self {
            postings,
            block,
            position: 0,
            length: 0,
            ordinals: [0; BLOCK_LENGTH],
            frequencies: [0; BLOCK_LENGTH],
            packed_frequency_width: None,
        };
        cursor.decode_block()?;
        Ok(cursor)
    }

    /// Returns the current ordinal, or [`END_ORDINAL`].
    #[inline]
    pub(crate) fn get_ordinal(&self) -> u32 {
        self.ordinals[self.position % BLOCK_LENGTH]
    }

    /// Returns the term frequency of the current posting.
    #[inline]
    pub(crate) fn get_frequency(&mut self) -> u32 {
        self.unpack_frequencies();
        self.frequencies[self.position % BLOCK_LENGTH]
    }

    /// Returns the ordinals from the current posting to the end of its block.
    #[inline]
    pub(crate) fn get_ordinals(&self) -> &[u32] {
        &self.ordinals[self.position..self.length]
    }

    /// Returns the ordinals and frequencies from the current posting to the end of its block.
    #[inline]
    pub(crate) fn get_block(&mut self) -> (&[u32], &[u32]) {
        self.unpack_frequencies();
        let range = self.position..self.length;
        (&self.ordinals[range.clone()], &self.frequencies[range])
    }

    /// Moves over `count` of the postings of [`Self::get_block`] and returns the new ordinal.
    #[inline]
    pub(crate) fn advance_by(&mut self, count: usize) -> Result<u32> {
        self.position += count;
        if self.position >= self.length { self.advance_block() } else { Ok(self.get_ordinal()) }
    }

    /// Moves to the first posting of the next block and returns its ordinal.
    pub(crate) fn advance_block(&mut self) -> Result<u32> {
        self.block = self.postings.get_next_block(&self.block);
        self.decode_block()?;
        Ok(self.get_ordinal())
    }

    /// Moves to the first posting at or after `target`, never backwards, and returns its ordinal.
    #[inline]
    pub(crate) fn seek(&mut self, target: u32) -> Result<u32> {
        if self.get_ordinal() >= target {
            return Ok(self.get_ordinal());
        }
        if self.block.last_ordinal < target {
            while self.block.last_ordinal < target {
                self.block = self.postings.get_next_block(&self.block);
            }
            self.decode_block()?;
        }
        self.advance_by(self.get_ordinals().partition_point(|&ordinal| ordinal < target))
    }

    fn decode_block(&mut self) -> Result<()> {
        let Block { index, start, end, previous_ordinal, .. } = self.block;
        let remaining =
            (self.postings.document_count as usize).saturating_sub(index * BLOCK_LENGTH);
        (self.position, self.length) = (0, remaining.min(BLOCK_LENGTH));
        self.packed_frequency_width = None;
        if self.length == 0 {
            (self.ordinals[0], self.frequencies[0]) = (END_ORDINAL, 0);
            return Ok(());
        }
        let bytes = Decoder::open_at(&self.postings.bytes, start)?.read_bytes(end - start)?;
        if let Some(entry) = self.postings.get_skip_entry(index) {
            unpack_ordinals(bytes, &entry, previous_ordinal, &mut self.ordinals)?;
            self.packed_frequency_width = Some(entry.frequency_bit_width);
        } else {
            let (mut decoder, mut ordinal) = (Decoder::new(bytes), previous_ordinal.unwrap_or(0));
            for position in 0..self.length {
                let posting = read_varint_posting(&mut decoder, ordinal)?;
                ordinal = posting.ordinal;
                (self.ordinals[position], self.frequencies[position]) =
                    (ordinal, posting.frequency);
            }
        }
        self.validate_ordinals()
    }

    #[inline]
    fn unpack_frequencies(&mut self) {
        if let Some(bit_width) = self.packed_frequency_width.take() {
            // The frequencies end the block, whose bounds `decode_block` has checked.
            let start = self.block.end - BitPacker4x::compressed_block_size(bit_width);
            let bytes = &self.postings.bytes[start..];
            BitPacker4x::new().decompress(bytes, &mut self.frequencies, bit_width);
            self.frequencies.iter_mut().for_each(|value| *value = value.wrapping_add(1));
        }
    }

    fn validate_ordinals(&self) -> Result<()> {
        let Block { index, previous_ordinal, .. } = self.block;
        let ordinals = &self.ordinals[..self.length];
        // `fold` has no early exit, so it vectorizes.
        let pairs = ordinals.iter().zip(&ordinals[1..]);
        let is_ascending = pairs.fold(true, |is_ascending, (a, b)| is_ascending & (a < b));
        let last_ordinal = ordinals[self.length - 1];
        if !is_ascending
            || previous_ordinal >= Some(ordinals[0])
            || last_ordinal >= self.postings.row_count
            || (self.length == BLOCK_LENGTH && last_ordinal != self.block.last_ordinal)
        {
            return Err(create_corruption_error(format!(
                "posting block {index} has invalid ordinals"
            )));
        }
        Ok(())
    }
}

fn unpack_ordinals(
    bytes: &[u8],
    entry: &SkipEntry,
    previous_ordinal: Option<u32>,
    ordinals: &mut [u32; BLOCK_LENGTH],
) -> Result<()> {
    let bit_width = entry.ordinal_bit_width.max(entry.frequency_bit_width);
    if u32::from(bit_width) > u32::BITS {
        return Err(create_corruption_error(format!("posting bit width {bit_width} exceeds 32")));
    }
    let packer = BitPacker4x::new();
    packer.decompress_strictly_sorted(previous_ordinal, bytes, ordinals, entry.ordinal_bit_width);
    Ok(())
}
