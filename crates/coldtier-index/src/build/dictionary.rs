//! Writes term blocks and their index.

use std::io::Write;

use super::output::DataWriter;
use crate::model::Result;
use crate::segment::encoding::{PackedArray, encode_offset, write_slice, write_varint};
use crate::segment::term_block::{BlockIndex, RESTART_INTERVAL};

const BLOCK_SIZE_MIN: u64 = 4 << 10;

/// The block size is the square root of this times the dictionary size. The index in the root and
/// the bytes read per term then grow alike, and one level serves a dictionary of any size:
/// 500 blocks of 8 KB for 4 MB, and 8,000 blocks of 128 KB for 1 GB.
const BLOCK_SIZE_FACTOR: u64 = 16;

/// Keys with long common prefixes need long separators. Blocks grow to this multiple of the
/// separator, which bounds the index relative to the dictionary.
const BYTES_PER_SEPARATOR_BYTE_MIN: usize = 128;

/// Splits ascending terms into blocks.
pub(super) struct DictionaryWriter<'a, 'w> {
    output: &'a mut DataWriter<'w>,
    start: u64,
    target_block_size: usize,
    term_count: u32,
    previous_key: Vec<u8>,
    block_term_count: u32,
    restart_offsets: Vec<u8>,
    entries: Vec<u8>,
    offsets: Vec<u64>,
    first_ranks: Vec<u32>,
    separator_offsets: Vec<u64>,
    separators: Vec<u8>,
}

impl<'a, 'w> DictionaryWriter<'a, 'w> {
    /// Creates a writer for about `estimated_size` bytes of terms and postings.
    pub(super) fn new(output: &'a mut DataWriter<'w>, estimated_size: u64) -> Self {
        let target_block_size = (estimated_size * BLOCK_SIZE_FACTOR).isqrt().max(BLOCK_SIZE_MIN);
        Self {
            start: output.get_offset(),
            output,
            target_block_size: target_block_size as usize,
            term_count: 0,
            previous_key: Vec::new(),
            block_term_count: 0,
            restart_offsets: Vec::new(),
            entries: Vec::new(),
            offsets: vec![0],
            first_ranks: vec![0],
            separator_offsets: vec![0],
            separators: Vec::new(),
        }
    }

    /// Appends a term and returns its rank.
    pub(super) fn add_term(
        &mut self,
        key: &[u8],
        document_count: u32,
        postings: &[u8],
    ) -> Result<u32> {
        let mut shared_length =
            key.iter().zip(&self.previous_key).take_while(|(a, b)| a == b).count();
        // Postings larger than a block get their own, so that no other term's lookup reads them.
        let size_limit =
            self.target_block_size.max((shared_length + 1) * BYTES_PER_SEPARATOR_BYTE_MIN);
        if self.block_term_count > 0 && self.entries.len().max(postings.len()) >= size_limit {
            self.flush_block()?;
            self.separators.extend_from_slice(&key[..=shared_length]);
        }
        if self.block_term_count.is_multiple_of(RESTART_INTERVAL) {
            self.restart_offsets.extend(encode_offset(self.entries.len())?);
            shared_length = 0;
        }
        write_varint(&mut self.entries, shared_length as u64);
        write_slice(&mut self.entries, &key[shared_length..]);
        write_varint(&mut self.entries, document_count.into());
        write_slice(&mut self.entries, postings);
        key.clone_into(&mut self.previous_key);
        self.block_term_count += 1;
        self.term_count += 1;
        Ok(self.term_count - 1)
    }

    pub(super) fn finish_dictionary(mut self) -> Result<BlockIndex> {
        if self.block_term_count > 0 {
            self.flush_block()?;
        }
        Ok(BlockIndex {
            block_count: (self.offsets.len() - 1) as u32,
            start: self.start,
            offsets: PackedArray::pack(&self.offsets),
            first_ranks: PackedArray::pack(&self.first_ranks),
            separator_offsets: PackedArray::pack(&self.separator_offsets),
            separators: self.separators.into(),
        })
    }

    fn flush_block(&mut self) -> Result<()> {
        for part in [&mut self.restart_offsets, &mut self.entries] {
            self.output.write_all(part)?;
            part.clear();
        }
        self.block_term_count = 0;
        self.offsets.push(self.output.get_offset() - self.start);
        self.first_ranks.push(self.term_count);
        self.separator_offsets.push(self.separators.len() as u64);
        Ok(())
    }
}
