//! Decodes a posting list one block at a time.

#[cfg(target_arch = "x86_64")]
use super::avx512::Avx512;
use super::{
    BLOCK_LENGTH, Block, BlockValues, END_ORDINAL, PREFETCH_DISTANCE, Packing, Postings,
    read_varint_posting,
};
use crate::model::Result;
use crate::segment::encoding::{Decoder, create_corruption_error};

/// A forward cursor over [`Postings`]. Its ordinals ascend and are below the segment's row count.
#[repr(C, align(64))]
pub(crate) struct PostingCursor<'a> {
    /// Padded with [`END_ORDINAL`].
    ordinals: BlockValues,
    frequencies: BlockValues,
    postings: &'a Postings,
    /// The decoded block.
    block: Block,
    position: usize,
    length: usize,
    /// The packing of the block's frequencies, until [`Self::get_block`] unpacks them.
    frequency_packing: Option<Packing>,
}

/// The block at which a cursor stopped. Unlike the cursor, it has no decoding buffers.
#[derive(Default)]
pub(crate) struct SuspendedCursor {
    block: Option<Block>,
    ordinal: u32,
}

impl SuspendedCursor {
    /// Returns an ordinal that no remaining posting precedes.
    #[inline]
    pub(crate) fn get_min_ordinal(&self) -> u32 {
        self.ordinal
    }

    /// Calls `visit` with a cursor of `postings` at the first posting from `target` on, which must
    /// not precede the block at which the previous call stopped.
    #[inline]
    pub(crate) fn resume_at<T>(
        &mut self,
        postings: &Postings,
        target: u32,
        visit: impl FnOnce(&mut PostingCursor<'_>) -> Result<T>,
    ) -> Result<T> {
        let block = self.block.unwrap_or_else(|| postings.get_first_block());
        let mut cursor = PostingCursor::create_undecoded(postings, block);
        cursor.decode_block_of(target)?;
        cursor.seek_ordinal(target)?;
        let result = visit(&mut cursor);
        *self = Self { block: Some(cursor.block), ordinal: cursor.get_ordinal() };
        result
    }
}

impl<'a> PostingCursor<'a> {
    pub(super) fn open(postings: &'a Postings) -> Result<Self> {
        let block = postings.get_first_block();
        let mut cursor = Self::create_undecoded(postings, block);
        cursor.decode_block()?;
        Ok(cursor)
    }

    #[inline(always)]
    fn create_undecoded(postings: &'a Postings, block: Block) -> Self {
        Self {
            postings,
            block,
            position: 0,
            length: 0,
            ordinals: [0; BLOCK_LENGTH],
            frequencies: [0; BLOCK_LENGTH],
            frequency_packing: None,
        }
    }

    /// Returns the current ordinal, or [`END_ORDINAL`].
    #[inline]
    pub(crate) fn get_ordinal(&self) -> u32 {
        self.ordinals[self.position % BLOCK_LENGTH]
    }

    /// Returns the term frequency of the current posting.
    #[inline]
    pub(crate) fn get_frequency(&self) -> u32 {
        let position = self.position % BLOCK_LENGTH;
        let Some(packing) = self.frequency_packing else {
            return self.frequencies[position];
        };
        let bytes = self.postings.get_packed_frequencies(&self.block, packing);
        packing.extract_value(bytes, position).wrapping_add(1)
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

    /// Returns the buffers of [`Self::get_block`], and the index of the current posting in them.
    #[inline]
    pub(crate) fn get_buffers(&mut self) -> (&BlockValues, &BlockValues, usize) {
        self.unpack_frequencies();
        (&self.ordinals, &self.frequencies, self.position)
    }

    /// Counts those of [`Self::get_ordinals`] that are below `target`.
    #[inline]
    pub(crate) fn count_postings_before(&self, target: u32) -> usize {
        if self.block.last_ordinal < target {
            return self.length - self.position;
        }
        // Three steps without a branch, whose loads are independent within each step.
        let count_steps = |start: usize, step: usize, step_count: usize| {
            let ends = (1..=step_count)
                .map(|index| self.ordinals[(start + index * step - 1) % BLOCK_LENGTH]);
            start + step * ends.map(|end| usize::from(end < target)).sum::<usize>()
        };
        count_steps(count_steps(count_steps(0, 32, 3), 8, 3), 1, 8).saturating_sub(self.position)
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
    pub(crate) fn seek_ordinal(&mut self, target: u32) -> Result<u32> {
        if self.get_ordinal() >= target {
            return Ok(self.get_ordinal());
        }
        if self.block.last_ordinal < target {
            self.decode_block_of(target)?;
        }
        self.advance_by(self.count_postings_before(target))
    }

    /// Decodes the first block, from the current one on, that can hold `target`.
    fn decode_block_of(&mut self, target: u32) -> Result<()> {
        let mut block = self.block;
        while block.last_ordinal < target {
            block = self.postings.get_next_block(&block);
        }
        self.block = block;
        self.decode_block()
    }

    fn decode_block(&mut self) -> Result<()> {
        let Block { index, start, end, previous_ordinal, .. } = self.block;
        let remaining =
            (self.postings.document_count as usize).saturating_sub(index * BLOCK_LENGTH);
        (self.position, self.length) = (0, remaining.min(BLOCK_LENGTH));
        self.frequency_packing = None;
        if self.length == 0 {
            (self.ordinals, self.frequencies[0]) = ([END_ORDINAL; _], 0);
            return Ok(());
        }
        let bytes = Decoder::open_at(&self.postings.bytes, start)?.read_bytes(end - start)?;
        let has_small_gaps;
        if let Some(entry) = self.postings.get_skip_entry(index) {
            self.postings.prefetch_range(start + PREFETCH_DISTANCE..end + PREFETCH_DISTANCE);
            if !entry.gaps.is_valid() || !entry.frequencies.is_valid() {
                return Err(create_corruption_error(format!(
                    "posting block {index} has a bit width above 32"
                )));
            }
            has_small_gaps = entry.gaps.has_small_gaps();
            let bytes = &bytes[..entry.gaps.get_size()];
            entry.gaps.unpack_ordinals(bytes, previous_ordinal, &mut self.ordinals);
            self.frequency_packing = Some(entry.frequencies);
        } else {
            has_small_gaps = self.decode_varints(bytes, previous_ordinal.unwrap_or(0))?;
            self.ordinals[self.length..].fill(END_ORDINAL);
        }
        self.validate_ordinals(has_small_gaps)
    }

    /// Decodes the final block, and returns whether its gaps are known to be positive and small.
    fn decode_varints(&mut self, bytes: &[u8], mut ordinal: u32) -> Result<bool> {
        let Self { ordinals, frequencies, length, .. } = self;
        #[cfg(target_arch = "x86_64")]
        if let Some(simd) = Avx512::detect()
            && simd.decode_varints(bytes, *length, ordinal, [ordinals, frequencies])
        {
            return Ok(true);
        }
        let mut decoder = Decoder::new(bytes);
        for position in 0..*length {
            let posting = read_varint_posting(&mut decoder, ordinal)?;
            ordinal = posting.ordinal;
            (ordinals[position], frequencies[position]) = (ordinal, posting.frequency);
        }
        Ok(false)
    }

    #[inline]
    fn unpack_frequencies(&mut self) {
        if let Some(packing) = self.frequency_packing.take() {
            let bytes = self.postings.get_packed_frequencies(&self.block, packing);
            packing.unpack_values(bytes, &mut self.frequencies);
            self.frequencies.iter_mut().for_each(|value| *value = value.wrapping_add(1));
        }
    }

    fn validate_ordinals(&self, has_small_gaps: bool) -> Result<()> {
        let Block { index, previous_ordinal, .. } = self.block;
        let ordinals = &self.ordinals[..self.length];
        let last_ordinal = ordinals[self.length - 1];
        let is_ascending = if has_small_gaps {
            ordinals[0] <= last_ordinal
        } else {
            // `fold` has no early exit, so it vectorizes.
            let pairs = ordinals.iter().zip(&ordinals[1..]);
            pairs.fold(true, |is_ascending, (a, b)| is_ascending & (a < b))
        };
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
