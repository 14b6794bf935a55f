//! The checksummed page format, used in the store and in the disk cache.
//!
//! A segment object is a sequence of pages: 4,096 bytes of data, or fewer in the last, and their
//! 8-byte XXH3-64. Logical offset `x` is therefore stored at `x + 8 * floor(x / 4096)`, and any
//! range can be verified by itself. The seed of a page's hash is its logical offset XOR the XXH3-64
//! of the format version (one byte, 1) and of the segment's seed digits, if it has any. So a page
//! at the wrong position or in another segment is detected, and an object stays valid when the
//! store copies it. A read also checks the object's length.
//!
//! Since version 3, the 128 bits in a segment's name are the 13 hex digits `5eed5eed5eed0`, 8
//! random seed digits that a copy inherits, 5 bits with the base-2 logarithm of the stripe length
//! or 0, and 39 random bits. Earlier segments have no seed.
//!
//! If the last of those 13 digits is 1, the pages hold AES-256-CTR ciphertext, which their checksums
//! cover. So an object is copied and verified without its key.

use std::ops::Range;

use bytes::Bytes;
use coldtier_crypto::{DataKey, StreamCipher};
use twox_hash::XxHash3_64;

use super::ranges::{get_length, split_at_multiples};
use crate::keys::parse_page_seed;

pub(crate) const PAGE_SIZE: u64 = 4096;
const CHECKSUM_SIZE: u64 = 8;
const FORMAT_VERSION: u8 = 1;
/// The allocation and eviction unit of the memory cache. Blocks end at its multiples. With the
/// allocator's header, 64 pages would occupy 320 KiB.
pub(crate) const BLOCK_SIZE: u64 = 63 * PAGE_SIZE;

/// Consecutive logical bytes of an object.
#[derive(Clone)]
pub(crate) struct Block {
    pub(crate) start: u64,
    pub(crate) bytes: Bytes,
}

impl Block {
    pub(crate) fn get_range(&self) -> Range<u64> {
        self.start..self.start + self.bytes.len() as u64
    }

    /// Returns `range`, which must lie inside this block, without copying.
    pub(crate) fn slice(&self, range: &Range<u64>) -> Bytes {
        self.bytes.slice((range.start - self.start) as usize..(range.end - self.start) as usize)
    }

    /// Copies this block into blocks that can be evicted separately.
    pub(crate) fn split_for_cache(&self) -> Vec<Block> {
        let copy = |range: Range<u64>| Block {
            start: range.start,
            bytes: Bytes::copy_from_slice(&self.slice(&range)),
        };
        split_at_multiples(self.get_range(), BLOCK_SIZE).map(copy).collect()
    }
}

/// Encodes and verifies the pages of one object.
#[derive(Clone, Copy)]
pub(crate) struct PageCodec {
    seed: u64,
    /// Without it, ciphertext passes through unchanged.
    data_key: Option<DataKey>,
}

impl PageCodec {
    /// Returns the codec of the stored object `key`. It omits all of `key` but the seed, so the store
    /// can copy the object, and the length, so an upload can start before that is known.
    pub(crate) fn for_store(key: &str) -> Self {
        Self::new(parse_page_seed(key).unwrap_or_default().as_bytes())
    }

    /// Returns the codec of an object in the disk cache, where other objects overwrite it.
    pub(crate) fn for_disk(object_id: u128) -> Self {
        Self::new(&object_id.to_le_bytes())
    }

    fn new(identity: &[u8]) -> Self {
        Self { seed: XxHash3_64::oneshot(&[&[FORMAT_VERSION], identity].concat()), data_key: None }
    }

    /// Makes the codec encrypt and decrypt, if there is a `data_key`.
    pub(crate) fn with_data_key(self, data_key: Option<DataKey>) -> Self {
        Self { data_key, ..self }
    }

    /// Encodes consecutive `blocks` that start at page boundaries.
    pub(crate) fn encode(self, blocks: &[Block]) -> Vec<u8> {
        let logical_length = blocks.iter().map(|block| block.bytes.len() as u64).sum();
        let mut encoded = Vec::with_capacity(compute_encoded_length(logical_length) as usize);
        let cipher = self.data_key.as_ref().map(StreamCipher::new);
        for block in blocks {
            let offsets = (block.start..).step_by(PAGE_SIZE as usize);
            for (page, offset) in block.bytes.chunks(PAGE_SIZE as usize).zip(offsets) {
                let start = encoded.len();
                encoded.extend_from_slice(page);
                let page = &mut encoded[start..];
                cipher.iter().for_each(|cipher| cipher.apply_keystream(offset, page));
                let checksum = self.compute_checksum(page, offset);
                encoded.extend_from_slice(&checksum);
            }
        }
        encoded
    }

    /// Verifies the pages of the page-aligned `range`. The error is the first invalid page's offset.
    pub(crate) fn decode(self, range: Range<u64>, encoded: &[u8]) -> Result<Vec<Block>, u64> {
        let mut decoder = self.create_decoder(range);
        decoder.decode_part(encoded);
        decoder.take_blocks()
    }

    /// Returns a decoder of the page-aligned `range`.
    pub(crate) fn create_decoder(self, range: Range<u64>) -> PageDecoder {
        let (blocks, block, split_page) = Default::default();
        PageDecoder { codec: self, remaining: range, blocks, block, split_page, has_failed: false }
    }

    fn compute_checksum(self, page: &[u8], offset: u64) -> [u8; CHECKSUM_SIZE as usize] {
        XxHash3_64::oneshot_with_seed(self.seed ^ offset, page).to_le_bytes()
    }
}

/// Verifies pages that arrive in parts of any length.
pub(crate) struct PageDecoder {
    codec: PageCodec,
    /// The logical bytes that are not verified yet.
    remaining: Range<u64>,
    blocks: Vec<Block>,
    /// The verified pages of the next block.
    block: Vec<u8>,
    /// The start of an encoded page whose end has not arrived.
    split_page: Vec<u8>,
    has_failed: bool,
}

impl PageDecoder {
    /// Returns the bytes after the last page or an invalid one.
    pub(crate) fn decode_part<'a>(&mut self, mut part: &'a [u8]) -> &'a [u8] {
        while !self.has_failed && !self.remaining.is_empty() {
            let page_length = PAGE_SIZE.min(get_length(&self.remaining)) + CHECKSUM_SIZE;
            let Some(rest) = part.split_off(..page_length as usize - self.split_page.len()) else {
                self.split_page.extend_from_slice(part);
                return &[];
            };
            if self.split_page.is_empty() {
                self.decode_page(rest);
            } else {
                let page = [&std::mem::take(&mut self.split_page), rest].concat();
                self.decode_page(&page);
            }
        }
        part
    }

    /// Returns all blocks, or the offset of the first page that is invalid or missing.
    pub(crate) fn take_blocks(&mut self) -> Result<Vec<Block>, u64> {
        match self.remaining.is_empty() {
            true => Ok(std::mem::take(&mut self.blocks)),
            false => Err(self.remaining.start),
        }
    }

    fn decode_page(&mut self, encoded: &[u8]) {
        let (page, checksum) = encoded.split_at(encoded.len() - CHECKSUM_SIZE as usize);
        let Range { start, end } = self.remaining;
        self.has_failed = checksum != self.codec.compute_checksum(page, start);
        if self.has_failed {
            return;
        }
        let block_end = end.min((start + 1).next_multiple_of(BLOCK_SIZE));
        self.block.reserve_exact((block_end - start) as usize);
        self.block.extend_from_slice(page);
        self.remaining.start += page.len() as u64;
        if self.remaining.start == block_end {
            if let Some(key) = &self.codec.data_key {
                let block_start = block_end - self.block.len() as u64;
                StreamCipher::new(key).apply_keystream(block_start, &mut self.block);
            }
            let bytes = Bytes::from(std::mem::take(&mut self.block));
            self.blocks.push(Block { start: block_end - bytes.len() as u64, bytes });
        }
    }
}

/// Returns the encoded size of `logical_length` bytes that start at a page boundary.
pub(crate) fn compute_encoded_length(logical_length: u64) -> u64 {
    logical_length + logical_length.div_ceil(PAGE_SIZE) * CHECKSUM_SIZE
}

/// Extends `range` to whole pages of an object of `object_length` bytes.
pub(crate) fn align_range(range: &Range<u64>, object_length: u64) -> Range<u64> {
    range.start / PAGE_SIZE * PAGE_SIZE..range.end.next_multiple_of(PAGE_SIZE).min(object_length)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detects_changed_truncated_and_misplaced_pages() {
        let block = Block { start: PAGE_SIZE, bytes: vec![7; 2 * PAGE_SIZE as usize + 5].into() };
        let (codec, range) = (PageCodec::for_disk(1), block.get_range());
        let encoded = codec.encode(std::slice::from_ref(&block));
        assert_eq!(codec.decode(range.clone(), &encoded).unwrap()[0].bytes, block.bytes);
        for index in 0..encoded.len() {
            let mut changed = encoded.clone();
            changed[index] ^= 1;
            assert!(codec.decode(range.clone(), &changed).is_err());
            assert!(codec.decode(range.clone(), &encoded[..index]).is_err());
        }
        assert!(codec.decode(0..PAGE_SIZE, &encoded).is_err());
        assert!(PageCodec::for_disk(2).decode(range, &encoded).is_err());
    }
}
