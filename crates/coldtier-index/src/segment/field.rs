//! Fields: the index of the ids, of an attribute's values or of an attribute's tokens.
//!
//! A field is a sorted dictionary in term blocks, followed by a column. From version 2, a text
//! field has its column first. Keys compare as bytes in the order of their values.
//!
//! | Type | Key |
//! |---|---|
//! | string, token | UTF-8 bytes |
//! | bool | one byte |
//! | uint, UUID | big-endian |
//! | int, datetime | big-endian, sign bit inverted |
//! | float | big-endian; every bit inverted if negative, otherwise the sign bit set |
//!
//! ```text
//! term block = u32 offset of every 16th entry, then the entries
//! entry      = varint shared prefix length (0 in every 16th), slice(key suffix), varint row count, slice(postings)
//! ```
//!
//! The block size is `sqrt(16 x dictionary size)`, or half of that in a text field of version 2,
//! and at least 4 KiB. A longer posting list has a block to itself. For each block, the root has
//! its offset, the **rank** of its first term (the number of smaller keys) and the shortest key
//! that separates it from the previous block.
//!
//! The column is a packed array with an element for each row. An element is 0 if the row lacks the
//! attribute, and otherwise 1 plus:
//!
//! | Field | Value |
//! |---|---|
//! | id, scalar attribute | the rank of the row's value |
//! | array attribute | 0 |
//! | text | the exact number of tokens |
//!
//! From version 2, a segment of at least 2,048 rows has two additions:
//!
//! | Addition | Content |
//! |---|---|
//! | Token pairs | The root lists up to 128 common tokens of each text field, in ascending order. The term `0xFF, i, j` has the rows in which common token `j` directly follows common token `i`, counting only words and parts of identifiers. If the list starts with an additional empty string, the pairs are exact. Otherwise a pair may span a token above `max_token_length`, and queries verify its rows |
//! | Optional value fields | A scalar attribute without an index setting has a value field if it is not a float, its mean size is at most 128 bytes, and all such fields fit in 2% of the rows' size |
//!
//! From version 3, every text field also has these terms, which do not count as tokens:
//!
//! | Term | Rows |
//! |---|---|
//! | `0xFE`, a word | With stemming: those that have this word, in its converted case and folding, with a different stem |
//! | `0xFC`, a word | With `turkish_v1`: those with a word that is overlong or a stop word only because of its capitals. The terms are its `turkish_v2` token and its unstemmed form |
//! | `0xFD`, a part | With `code` and `remove_stopwords`: those in which a stop word gives this part. Further terms include the leading or the trailing symbol of its identifier |

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::column::{Column, StoredArray};
use super::dictionary::{Dictionary, PostingLists};
use super::prefetch::{is_probably_cached, request_uncached_range};
use super::term_block::{BlockIndex, Term, TermBlock, TermCursor};
use crate::format::KeyRange;
use crate::model::Result;
use crate::plan::{Reader, SegmentReader};

/// The most bytes of term blocks that one scan or one series of lookups holds.
pub(crate) const TERM_BATCH_SIZE: u64 = 32 << 20;

/// The totals from which BM25 derives the document count and the mean length.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FieldTotals {
    /// The number of rows that have the attribute.
    pub document_count: u32,
    /// The number of tokens in those rows; 0 unless the field is full-text.
    pub token_count: u64,
}

/// The root's description of a field.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FieldLayout {
    pub(crate) blocks: BlockIndex,
    pub(crate) column: StoredArray,
    pub(crate) totals: FieldTotals,
}

/// The field of an attribute that no row of the segment has.
pub(crate) static EMPTY_FIELD: FieldLayout = FieldLayout {
    blocks: BlockIndex::EMPTY,
    column: StoredArray::EMPTY,
    totals: FieldTotals { document_count: 0, token_count: 0 },
};

impl FieldLayout {
    pub(crate) fn validate_layout(&self, row_count: u32, data_length: u64) -> Result<()> {
        self.blocks.validate_layout(data_length)?;
        self.column.validate_layout(row_count, data_length)
    }

    /// Returns the range of the term blocks and the column, which are adjacent in either order.
    pub(super) fn get_byte_range(&self) -> Range<u64> {
        let blocks = self.blocks.get_byte_range(0..self.blocks.block_count);
        let column = self.column.get_byte_range();
        blocks.start.min(column.start)..blocks.end.max(column.end)
    }
}

/// A sorted term dictionary with postings, and a column. Keys come from
/// `encode_key`. Every read takes at most one round, and results include
/// deleted rows.
#[derive(Clone, Copy)]
pub struct Field<'a> {
    pub(crate) data: SegmentReader<'a>,
    pub(crate) layout: &'a FieldLayout,
    pub(crate) row_count: u32,
}

impl<'a> Field<'a> {
    /// Returns the column. A row that has the attribute has this value in it:
    ///
    /// | Field | Value |
    /// |---|---|
    /// | id, or scalar attribute | the [`Term::rank`] of the row's value |
    /// | array attribute | 0 |
    /// | full text | the number of tokens |
    pub fn get_column(&self) -> Column<'a> {
        Column { data: self.data, array: self.layout.column }
    }

    /// Returns the reader of the plan.
    pub(crate) fn get_reader(&self) -> &'a Reader {
        self.data.reader
    }

    /// Returns the totals over all rows.
    pub(crate) fn get_totals(&self) -> FieldTotals {
        self.layout.totals
    }

    /// Returns the number of distinct keys.
    pub fn get_term_count(&self) -> u32 {
        self.layout.blocks.get_first_rank(self.layout.blocks.block_count)
    }

    /// Returns the size in bytes of the term blocks and the column.
    pub fn get_size(&self) -> u64 {
        let range = self.layout.get_byte_range();
        range.end - range.start
    }

    /// Returns the size in bytes of the blocks that [`Self::scan_terms`] reads for `range`.
    pub(crate) fn get_scan_size(&self, range: &KeyRange) -> Result<u64> {
        let range = self.layout.blocks.get_byte_range(self.find_blocks(range)?);
        Ok(range.end - range.start)
    }

    /// Adds all term blocks and the column to the next round.
    pub(crate) fn request_all(&self) {
        request_uncached_range(self.data, self.layout.get_byte_range());
    }

    /// Reports whether the term blocks and the column are probably cached.
    pub(crate) fn is_probably_cached(&self) -> bool {
        is_probably_cached(self.data, &self.layout.get_byte_range())
    }

    /// Returns the term of each key.
    pub async fn find_terms<K: AsRef<[u8]> + Sync>(&self, keys: &[K]) -> Result<Vec<Option<Term>>> {
        if self.get_term_count() == 0 {
            return Ok(vec![None; keys.len()]);
        }
        let indexes = keys.iter().map(|key| self.layout.blocks.find_block(key.as_ref()));
        let blocks = self.read_blocks(indexes.collect::<Result<_>>()?).await?;
        TermBlock::find_terms(&Vec::from_iter(blocks.iter().zip(keys.iter().map(K::as_ref))))
    }

    /// Returns the number of leading `keys` whose blocks have about [`TERM_BATCH_SIZE`] bytes.
    pub(crate) fn count_batch_keys(&self, keys: &[impl AsRef<[u8]>]) -> Result<usize> {
        if self.get_size() <= TERM_BATCH_SIZE || self.get_term_count() == 0 {
            return Ok(keys.len());
        }
        let (mut selected, mut size) = (BTreeSet::new(), 0);
        for (key_count, key) in keys.iter().enumerate() {
            let index = self.layout.blocks.find_block(key.as_ref())?;
            if selected.insert(index) {
                if size >= TERM_BATCH_SIZE {
                    return Ok(key_count);
                }
                let range = self.layout.blocks.get_byte_range(index..index + 1);
                size += range.end - range.start;
            }
        }
        Ok(keys.len())
    }

    /// Calls `visit` with each key in `range` and its term, in key order.
    pub(crate) async fn scan_terms(
        &self,
        range: &KeyRange,
        mut visit: impl FnMut(&[u8], Term) -> Result<()> + Send,
    ) -> Result<()> {
        self.scan_entries(range, |key, cursor| visit(key, cursor.get_term()?)).await
    }

    /// Calls `visit` with each key in `range` and its rank, in key order.
    pub(crate) async fn scan_keys(
        &self,
        range: &KeyRange,
        mut visit: impl FnMut(&[u8], u32) -> Result<()> + Send,
    ) -> Result<()> {
        self.scan_entries(range, |key, cursor| visit(key, cursor.rank)).await
    }

    async fn scan_entries(
        &self,
        range: &KeyRange,
        mut visit: impl FnMut(&[u8], &TermCursor<'_>) -> Result<()> + Send,
    ) -> Result<()> {
        let mut indexes = self.find_blocks(range)?;
        while !indexes.is_empty() {
            let batch = self.read_leading_blocks(indexes.clone().map(Ok), TERM_BATCH_SIZE).await?;
            for block in batch {
                self.data.check_cancellation()?;
                indexes.start += 1;
                // Only the last block can have keys after the range.
                let end = range.end.as_deref().filter(|_| indexes.is_empty());
                let mut cursor = block.seek_key(&range.start)?;
                while let Some(key) =
                    cursor.get_key().filter(|&key| end.is_none_or(|end| key < end))
                {
                    visit(key, &cursor)?;
                    cursor.advance_to_next_term()?;
                }
            }
        }
        Ok(())
    }

    /// Reads the postings of all terms in batches, and drops their keys.
    pub(crate) async fn read_posting_lists(&self) -> Result<PostingLists> {
        let mut bytes = Vec::new();
        let add_term = |_: &[u8], term: Term| {
            PostingLists::append_list(&mut bytes, &term.postings);
            Ok(())
        };
        self.scan_terms(&KeyRange::from_prefix(&[]), add_term).await?;
        Ok(PostingLists { bytes: bytes.into(), row_count: self.row_count })
    }

    /// Reads the blocks of the leading `ranks`: that of the first, and others up to `size_max` bytes.
    pub(crate) async fn read_leading_keys(
        &self,
        ranks: &[u32],
        size_max: u64,
    ) -> Result<Dictionary> {
        let indexes =
            Vec::from_iter(ranks.iter().map(|&rank| self.layout.blocks.find_block_by_rank(rank)));
        self.read_leading_blocks(indexes, size_max).await.map(Dictionary)
    }

    /// Returns the leading blocks of `indexes` up to about `size_max` bytes, in ascending order.
    async fn read_leading_blocks(
        &self,
        indexes: impl IntoIterator<Item = Result<u32>>,
        size_max: u64,
    ) -> Result<Vec<TermBlock>> {
        let (mut selected, mut size) = (BTreeSet::new(), 0);
        for index in indexes {
            let index = index?;
            let range = self.layout.blocks.get_byte_range(index..index + 1);
            size += if selected.insert(index) { range.end - range.start } else { 0 };
            if size >= size_max {
                break;
            }
        }
        Ok(self.read_blocks(selected.into_iter().collect()).await?.blocks)
    }

    /// Reads all term blocks.
    pub(crate) async fn read_dictionary(&self) -> Result<Dictionary> {
        let indexes = (0..self.layout.blocks.block_count).collect();
        Ok(Dictionary(self.read_blocks(indexes).await?.blocks))
    }

    /// Returns the ranks of the keys in `range`. It reads at most two blocks.
    pub(crate) async fn find_ranks(&self, range: &KeyRange) -> Result<Range<u32>> {
        if self.get_term_count() == 0 {
            return Ok(0..0);
        }
        let start = Some(&range.start).filter(|start| !start.is_empty());
        let keys = [start, range.end.as_ref()];
        let indexes = keys.iter().flatten().map(|key| self.layout.blocks.find_block(key));
        let blocks = self.read_blocks(indexes.collect::<Result<_>>()?).await?;
        let mut ranks = [0, self.get_term_count()];
        let bounded = keys.iter().zip(&mut ranks).filter_map(|(key, rank)| Some(((*key)?, rank)));
        for ((key, rank), block) in bounded.zip(blocks.iter()) {
            *rank = block.seek_key(key)?.rank;
        }
        Ok(ranks[0]..ranks[1].max(ranks[0]))
    }

    /// Returns the key of each rank.
    pub(crate) async fn read_keys(&self, ranks: &[u32]) -> Result<Vec<Vec<u8>>> {
        let indexes = ranks.iter().map(|&rank| self.layout.blocks.find_block_by_rank(rank));
        let blocks = self.read_blocks(indexes.collect::<Result<_>>()?).await?;
        blocks.iter().zip(ranks).map(|(block, &rank)| block.get_key(rank)).collect()
    }

    fn find_blocks(&self, range: &KeyRange) -> Result<Range<u32>> {
        let blocks = &self.layout.blocks;
        if blocks.block_count == 0 {
            return Ok(0..0);
        }
        let first = blocks.find_block(&range.start)?;
        let last = range.end.as_ref().map(|end| blocks.find_block(end)).transpose()?;
        Ok(first..last.map_or(blocks.block_count, |last| (last + 1).max(first)))
    }

    async fn read_blocks(&self, indexes: Vec<u32>) -> Result<LoadedBlocks> {
        let mut distinct_indexes = indexes.clone();
        distinct_indexes.sort_unstable();
        distinct_indexes.dedup();
        distinct_indexes.shrink_to_fit();
        let index = &self.layout.blocks;
        let ranges: Vec<_> =
            distinct_indexes.iter().map(|&block| index.get_byte_range(block..block + 1)).collect();
        let contents = self.data.read_ranges(&ranges).await?;
        let blocks = distinct_indexes.iter().zip(contents).map(|(&block, bytes)| TermBlock {
            bytes,
            ranks: index.get_first_rank(block)..index.get_first_rank(block + 1),
            row_count: self.row_count,
        });
        Ok(LoadedBlocks { blocks: blocks.collect(), indexes, distinct_indexes })
    }
}

/// A sequence of blocks in which each distinct block was read once.
struct LoadedBlocks {
    indexes: Vec<u32>,
    distinct_indexes: Vec<u32>,
    blocks: Vec<TermBlock>,
}

impl LoadedBlocks {
    fn iter(&self) -> impl Iterator<Item = &TermBlock> {
        (0..self.indexes.len()).map(|position| self.get_block(position))
    }

    fn get_block(&self, position: usize) -> &TermBlock {
        let index = self.indexes[position];
        &self.blocks[self.distinct_indexes.partition_point(|&other| other < index)]
    }
}
