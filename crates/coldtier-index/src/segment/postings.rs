//! Posting lists: a skip table, bit-packed blocks of [`BLOCK_LENGTH`] postings, and a final
//! partial block of varints.

use bitpacking::{BitPacker, BitPacker4x};
use bytes::Bytes;
use roaring::RoaringBitmap;

use super::encoding::{Decoder, corruption_error, write_varint};
use crate::model::Result;

/// The number of postings in a full block.
pub const BLOCK_LENGTH: usize = BitPacker4x::BLOCK_LEN;

/// The ordinal of an exhausted cursor. It exceeds every row's ordinal.
pub const END_ORDINAL: u32 = u32::MAX;

/// The occurrences of a term in one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Posting {
    pub(super) ordinal: u32,
    pub(super) frequency: u32,
}

/// Bounds on a run of postings, from which a scorer bounds their BM25 scores.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockBounds {
    /// No posting has a larger ordinal. The bound is exact for a full block.
    pub last_ordinal: u32,
    /// No posting has a larger term frequency.
    pub max_frequency: u32,
    /// No posting belongs to a row with fewer tokens.
    pub min_length: u32,
}

impl BlockBounds {
    /// The bounds beyond the last block.
    const EXHAUSTED: Self =
        Self { last_ordinal: END_ORDINAL, max_frequency: 0, min_length: u32::MAX };
}

/// The description of a full block.
struct SkipEntry {
    bounds: BlockBounds,
    ordinal_bit_width: u8,
    frequency_bit_width: u8,
}

impl SkipEntry {
    const SIZE: usize = 10;

    fn write(&self, output: &mut Vec<u8>) {
        let saturate = |value: u32| u16::try_from(value).unwrap_or(u16::MAX).to_le_bytes();
        output.extend_from_slice(&self.bounds.last_ordinal.to_le_bytes());
        output.extend_from_slice(&saturate(self.bounds.max_frequency));
        output.extend_from_slice(&saturate(self.bounds.min_length));
        output.extend_from_slice(&[self.ordinal_bit_width, self.frequency_bit_width]);
    }

    #[inline]
    fn parse(bytes: &[u8; Self::SIZE]) -> Self {
        let max_frequency = match u16::from_le_bytes([bytes[4], bytes[5]]) {
            u16::MAX => u32::MAX,
            frequency => frequency.into(),
        };
        let bounds = BlockBounds {
            last_ordinal: u32::from_le_bytes([bytes[0], bytes[1], bytes[2], bytes[3]]),
            max_frequency,
            min_length: u16::from_le_bytes([bytes[6], bytes[7]]).into(),
        };
        Self { bounds, ordinal_bit_width: bytes[8], frequency_bit_width: bytes[9] }
    }

    fn get_block_size(&self) -> usize {
        (usize::from(self.ordinal_bit_width) + usize::from(self.frequency_bit_width))
            * (BLOCK_LENGTH / 8)
    }
}

/// Appends `postings`, which ascend by ordinal. `get_length` returns the token count of a row.
pub(super) fn write_postings(
    output: &mut Vec<u8>,
    postings: &[Posting],
    get_length: impl Fn(u32) -> u32,
) {
    let compute_bounds = |block: &[Posting]| {
        block.iter().fold(BlockBounds::EXHAUSTED, |bounds, posting| BlockBounds {
            last_ordinal: posting.ordinal,
            max_frequency: bounds.max_frequency.max(posting.frequency),
            min_length: bounds.min_length.min(get_length(posting.ordinal)),
        })
    };
    let (full_blocks, partial_block) = postings.as_chunks::<BLOCK_LENGTH>();
    let mut packed_blocks = Vec::new();
    let mut previous_ordinal = None;
    for block in full_blocks {
        let bounds = compute_bounds(block);
        pack_block(&mut packed_blocks, block, previous_ordinal, bounds).write(output);
        previous_ordinal = Some(bounds.last_ordinal);
    }
    output.extend_from_slice(&packed_blocks);
    if !partial_block.is_empty() {
        let bounds = compute_bounds(partial_block);
        write_varint(output, bounds.max_frequency.into());
        write_varint(output, bounds.min_length.into());
        write_varint_postings(output, partial_block, previous_ordinal);
    }
}

fn pack_block(
    output: &mut Vec<u8>,
    block: &[Posting; BLOCK_LENGTH],
    previous_ordinal: Option<u32>,
    bounds: BlockBounds,
) -> SkipEntry {
    let packer = BitPacker4x::new();
    let ordinals = block.map(|posting| posting.ordinal);
    let frequencies = block.map(|posting| posting.frequency - 1);
    let ordinal_bit_width = packer.num_bits_strictly_sorted(previous_ordinal, &ordinals);
    let frequency_bit_width = packer.num_bits(&frequencies);
    let entry = SkipEntry { bounds, ordinal_bit_width, frequency_bit_width };
    let start = output.len();
    output.resize(start + entry.get_block_size(), 0);
    let output = &mut output[start..];
    let size =
        packer.compress_strictly_sorted(previous_ordinal, &ordinals, output, ordinal_bit_width);
    packer.compress(&frequencies, &mut output[size..], frequency_bit_width);
    entry
}

/// Appends each ordinal gap, with a flag in its lowest bit for a frequency other than 1.
pub(super) fn write_varint_postings(
    output: &mut Vec<u8>,
    postings: &[Posting],
    previous_ordinal: Option<u32>,
) {
    let mut base = previous_ordinal.unwrap_or(0);
    for &Posting { ordinal, frequency } in postings {
        write_varint(output, u64::from(ordinal - base) << 1 | u64::from(frequency != 1));
        if frequency != 1 {
            write_varint(output, frequency.into());
        }
        base = ordinal;
    }
}

/// Reads the posting after the one with `previous_ordinal`, which is 0 for the first.
#[inline]
pub(super) fn read_varint_posting(decoder: &mut Decoder, previous_ordinal: u32) -> Result<Posting> {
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
}

impl Postings {
    pub(super) fn new(bytes: Bytes, document_count: u32, row_count: u32) -> Result<Self> {
        let postings = Self { bytes, document_count, row_count };
        if !(1..=row_count).contains(&document_count)
            || postings.bytes.len() < postings.get_skip_table_size()
        {
            return Err(corruption_error(format!(
                "{} bytes do not hold {document_count} postings of {row_count} rows",
                postings.bytes.len()
            )));
        }
        Ok(postings)
    }

    /// Returns the number of postings, which is at least 1.
    pub fn document_count(&self) -> u32 {
        self.document_count
    }

    /// Returns the bounds of the whole list.
    pub fn compute_bounds(&self) -> Result<BlockBounds> {
        let mut block = self.get_first_block()?;
        let mut total = block.bounds;
        while block.bounds != BlockBounds::EXHAUSTED {
            total.last_ordinal = block.bounds.last_ordinal;
            total.max_frequency = total.max_frequency.max(block.bounds.max_frequency);
            total.min_length = total.min_length.min(block.bounds.min_length);
            block = self.get_next_block(&block)?;
        }
        Ok(total)
    }

    /// Returns a cursor at the first posting.
    pub fn open_cursor(&self) -> Result<PostingCursor> {
        let block = self.get_first_block()?;
        let mut cursor = PostingCursor {
            postings: self.clone(),
            block,
            lookahead_block: block,
            position: 0,
            length: 0,
            ordinals: [0; BLOCK_LENGTH],
            frequencies: [0; BLOCK_LENGTH],
        };
        cursor.decode_block()?;
        Ok(cursor)
    }

    /// Calls `visit` with each block's ordinals, in ascending order.
    pub fn for_each_block(&self, mut visit: impl FnMut(&[u32])) -> Result<()> {
        let mut cursor = self.open_cursor()?;
        while cursor.ordinal() != END_ORDINAL {
            visit(cursor.get_block().0);
            cursor.advance_block()?;
        }
        Ok(())
    }

    /// Inserts every ordinal into `bitmap`.
    pub fn insert_into(&self, bitmap: &mut RoaringBitmap) -> Result<()> {
        self.for_each_block(|ordinals| bitmap.extend(ordinals))
    }

    fn get_skip_table_size(&self) -> usize {
        self.document_count as usize / BLOCK_LENGTH * SkipEntry::SIZE
    }

    #[inline]
    fn get_skip_entry(&self, block_index: usize) -> Option<SkipEntry> {
        let (entries, _) = self.bytes[..self.get_skip_table_size()].as_chunks();
        entries.get(block_index).map(SkipEntry::parse)
    }

    fn get_first_block(&self) -> Result<Block> {
        self.locate_block(0, self.get_skip_table_size(), None)
    }

    #[inline]
    fn get_next_block(&self, block: &Block) -> Result<Block> {
        self.locate_block(block.index + 1, block.end, Some(block.bounds.last_ordinal))
    }

    #[inline]
    fn locate_block(
        &self,
        index: usize,
        start: usize,
        previous_ordinal: Option<u32>,
    ) -> Result<Block> {
        let (start, end, bounds) = if let Some(entry) = self.get_skip_entry(index) {
            (start, start + entry.get_block_size(), entry.bounds)
        } else if index * BLOCK_LENGTH < self.document_count as usize {
            let mut decoder = Decoder::at(&self.bytes, start)?;
            let bounds = BlockBounds {
                last_ordinal: self.row_count - 1,
                max_frequency: decoder.read_varint_u32()?,
                min_length: decoder.read_varint_u32()?,
            };
            (self.bytes.len() - decoder.remaining.len(), self.bytes.len(), bounds)
        } else {
            (start, start, BlockBounds::EXHAUSTED)
        };
        Ok(Block { index, start, end, previous_ordinal, bounds })
    }
}

/// The location of a block in its list.
#[derive(Clone, Copy)]
struct Block {
    index: usize,
    start: usize,
    end: usize,
    previous_ordinal: Option<u32>,
    bounds: BlockBounds,
}

/// A forward cursor over [`Postings`]. Its ordinals ascend and are below the segment's row count.
#[derive(Clone)]
pub struct PostingCursor {
    postings: Postings,
    /// The decoded block.
    block: Block,
    /// The block of the last [`Self::seek_block`].
    lookahead_block: Block,
    position: usize,
    length: usize,
    ordinals: [u32; BLOCK_LENGTH],
    frequencies: [u32; BLOCK_LENGTH],
}

impl PostingCursor {
    /// Returns the current ordinal, or [`END_ORDINAL`].
    #[inline]
    pub fn ordinal(&self) -> u32 {
        self.ordinals[self.position % BLOCK_LENGTH]
    }

    /// Returns the term frequency of the current posting.
    #[inline]
    pub fn frequency(&self) -> u32 {
        self.frequencies[self.position % BLOCK_LENGTH]
    }

    /// Returns the ordinals and frequencies from the current posting to the end of its block.
    #[inline]
    pub fn get_block(&self) -> (&[u32], &[u32]) {
        let range = self.position..self.length;
        (&self.ordinals[range.clone()], &self.frequencies[range])
    }

    /// Moves to the next posting and returns its ordinal.
    #[inline]
    pub fn advance(&mut self) -> Result<u32> {
        self.advance_by(1)
    }

    /// Moves over `count` of the postings of [`Self::get_block`] and returns the new ordinal.
    #[inline]
    pub fn advance_by(&mut self, count: usize) -> Result<u32> {
        self.position += count;
        if self.position >= self.length { self.advance_block() } else { Ok(self.ordinal()) }
    }

    /// Moves to the first posting of the next block and returns its ordinal.
    pub fn advance_block(&mut self) -> Result<u32> {
        self.block = self.postings.get_next_block(&self.block)?;
        self.decode_block()?;
        Ok(self.ordinal())
    }

    /// Moves to the first posting at or after `target`, never backwards, and returns its ordinal.
    #[inline]
    pub fn seek(&mut self, target: u32) -> Result<u32> {
        if self.ordinal() >= target {
            return Ok(self.ordinal());
        }
        if self.ordinals[self.length - 1] < target {
            self.seek_block(target)?;
            if self.lookahead_block.index != self.block.index {
                self.block = self.lookahead_block;
                self.decode_block()?;
            }
        }
        self.advance_by(self.get_block().0.partition_point(|&ordinal| ordinal < target))
    }

    /// Returns the bounds of the block in which [`Self::seek`] would search for `target`, using
    /// only the skip table: the cursor does not move. Beyond the last block, `last_ordinal` is
    /// [`END_ORDINAL`] and `max_frequency` is 0.
    #[inline]
    pub fn seek_block(&mut self, target: u32) -> Result<BlockBounds> {
        let lookahead = &mut self.lookahead_block;
        if lookahead.index < self.block.index || lookahead.previous_ordinal >= Some(target) {
            *lookahead = self.block;
        }
        while lookahead.bounds.last_ordinal < target {
            *lookahead = self.postings.get_next_block(lookahead)?;
        }
        Ok(lookahead.bounds)
    }

    fn decode_block(&mut self) -> Result<()> {
        let Block { index, start, end, previous_ordinal, bounds } = self.block;
        let remaining =
            (self.postings.document_count as usize).saturating_sub(index * BLOCK_LENGTH);
        (self.position, self.length) = (0, remaining.min(BLOCK_LENGTH));
        if self.length == 0 {
            (self.ordinals[0], self.frequencies[0]) = (END_ORDINAL, 0);
            return Ok(());
        }
        let bytes = Decoder::at(&self.postings.bytes, start)?.read_bytes(end - start)?;
        if let Some(entry) = self.postings.get_skip_entry(index) {
            unpack_block(
                bytes,
                &entry,
                previous_ordinal,
                &mut self.ordinals,
                &mut self.frequencies,
            )?;
        } else {
            let (mut decoder, mut ordinal) = (Decoder::new(bytes), previous_ordinal.unwrap_or(0));
            for position in 0..self.length {
                let posting = read_varint_posting(&mut decoder, ordinal)?;
                ordinal = posting.ordinal;
                (self.ordinals[position], self.frequencies[position]) =
                    (ordinal, posting.frequency);
            }
        }
        let ordinals = &self.ordinals[..self.length];
        // `fold` has no early exit, so it vectorizes.
        let pairs = ordinals.iter().zip(&ordinals[1..]);
        let is_ascending = pairs.fold(true, |is_ascending, (a, b)| is_ascending & (a < b));
        let last_ordinal = ordinals[self.length - 1];
        if !is_ascending
            || previous_ordinal >= Some(ordinals[0])
            || last_ordinal >= self.postings.row_count
            || (self.length == BLOCK_LENGTH && last_ordinal != bounds.last_ordinal)
        {
            return Err(corruption_error(format!("posting block {index} has invalid ordinals")));
        }
        Ok(())
    }
}

fn unpack_block(
    bytes: &[u8],
    entry: &SkipEntry,
    previous_ordinal: Option<u32>,
    ordinals: &mut [u32; BLOCK_LENGTH],
    frequencies: &mut [u32; BLOCK_LENGTH],
) -> Result<()> {
    let bit_width = entry.ordinal_bit_width.max(entry.frequency_bit_width);
    if u32::from(bit_width) > u32::BITS {
        return Err(corruption_error(format!("posting bit width {bit_width} exceeds 32")));
    }
    let packer = BitPacker4x::new();
    let size = packer.decompress_strictly_sorted(
        previous_ordinal,
        bytes,
        ordinals,
        entry.ordinal_bit_width,
    );
    packer.decompress(&bytes[size..], frequencies, entry.frequency_bit_width);
    frequencies.iter_mut().for_each(|frequency| *frequency = frequency.wrapping_add(1));
    Ok(())
}
