//! A field's whole dictionary, decoded on demand.

use super::encoding::create_corruption_error;
use super::term_block::{Term, TermBlock};
use crate::model::Result;

/// The term blocks of a field; see [`Field::read_dictionary`](super::Field::read_dictionary).
pub(crate) struct Dictionary(pub(super) Vec<TermBlock>);

impl Dictionary {
    /// Returns the number of distinct keys.
    pub(crate) fn get_term_count(&self) -> u32 {
        self.0.last().map_or(0, |block| block.ranks.end)
    }

    /// Returns the key with `rank`.
    pub(crate) fn get_key(&self, rank: u32) -> Result<Vec<u8>> {
        match self.0.get(self.0.partition_point(|block| block.ranks.end <= rank)) {
            Some(block) => block.get_key(rank),
            None => Err(create_corruption_error(format!(
                "rank {rank} exceeds {} terms",
                self.get_term_count()
            ))),
        }
    }

    /// Calls `visit` with each key, in ascending order. All keys must have 8 bytes.
    #[inline]
    pub(crate) fn for_each_word_key(
        &self,
        mut visit: impl FnMut([u8; 8]) -> Result<()>,
    ) -> Result<()> {
        self.0.iter().try_for_each(|block| block.for_each_word_key(&mut visit))
    }

    /// Calls `visit` with each term, in ascending order of key.
    pub(crate) fn for_each_term(&self, mut visit: impl FnMut(Term) -> Result<()>) -> Result<()> {
        for block in &self.0 {
            let mut cursor = block.open_cursor(0)?;
            while cursor.get_key().is_some() {
                visit(cursor.get_term()?)?;
                cursor.advance()?;
            }
        }
        Ok(())
    }
}
