//! A field's dictionary, decoded on demand.

use bytes::Bytes;

use super::encoding::{Decoder, create_corruption_error, write_slice, write_varint};
use super::postings::Postings;
use super::term_block::{Term, TermBlock};
use crate::model::Result;

/// All or some term blocks of a field; see [`Field::read_dictionary`](super::Field::read_dictionary).
#[derive(Default)]
pub(crate) struct Dictionary(pub(crate) Vec<TermBlock>);

impl Dictionary {
    /// Returns the number of distinct keys.
    pub(crate) fn get_term_count(&self) -> u32 {
        self.0.last().map_or(0, |block| block.ranks.end)
    }

    /// Reports whether the block of `rank` was read.
    pub(crate) fn has_rank(&self, rank: u32) -> bool {
        self.find_block(rank).is_some()
    }

    fn find_block(&self, rank: u32) -> Option<&TermBlock> {
        let block = self.0.get(self.0.partition_point(|block| block.ranks.end <= rank))?;
        block.ranks.contains(&rank).then_some(block)
    }

    /// Returns the key with `rank`.
    pub(crate) fn get_key(&self, rank: u32) -> Result<Vec<u8>> {
        match self.find_block(rank) {
            Some(block) => block.get_key(rank),
            None => Err(create_corruption_error(format!(
                "rank {rank} exceeds {} terms",
                self.get_term_count()
            ))),
        }
    }

    /// Calls `visit` with the keys of those of the ascending `ranks` that share a block with the first.
    pub(crate) fn visit_leading_keys(
        &self,
        ranks: &[u32],
        mut visit: impl FnMut(&[u8]),
    ) -> Result<()> {
        let Some(block) = self.find_block(ranks[0]) else {
            return self.get_key(ranks[0]).map(drop);
        };
        let mut cursor = block.open_cursor(0)?;
        for &rank in ranks.iter().take_while(|rank| block.ranks.contains(rank)) {
            while cursor.rank < rank {
                cursor.advance_to_next_term()?;
            }
            cursor.get_key().into_iter().for_each(&mut visit);
        }
        Ok(())
    }

    /// Calls `visit` with each key, in ascending order. All keys must have 8 bytes.
    #[inline]
    pub(crate) fn for_each_word_key(
        &self,
        mut visit: impl FnMut([u8; 8]) -> Result<()>,
    ) -> Result<()> {
        self.0.iter().try_for_each(|block| block.for_each_word_key(&mut visit))
    }
}

/// The postings of each term of a field, without its key.
#[derive(Default)]
pub(crate) struct PostingLists {
    pub(crate) bytes: Bytes,
    pub(crate) row_count: u32,
}

impl PostingLists {
    pub(crate) fn append_list(bytes: &mut Vec<u8>, postings: &Postings) {
        write_varint(bytes, postings.get_document_count().into());
        write_slice(bytes, postings.get_bytes());
    }

    /// Calls `visit` with each term, in ascending order of key.
    pub(crate) fn for_each_term(&self, mut visit: impl FnMut(Term) -> Result<()>) -> Result<()> {
        let (mut decoder, mut rank) = (Decoder::open_at(&self.bytes, 0)?, 0);
        while !decoder.remaining.is_empty() {
            let document_count = decoder.read_varint()? as u32;
            let bytes = self.bytes.slice_ref(decoder.read_slice()?);
            visit(Term { rank, postings: Postings::new(bytes, document_count, self.row_count)? })?;
            rank += 1;
        }
        Ok(())
    }
}
