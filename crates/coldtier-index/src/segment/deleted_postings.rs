//! Counts the postings of deleted rows, which BM25 subtracts from document frequencies.

use fixedbitset::FixedBitSet;
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;

use super::{END_ORDINAL, Postings, Term};
use crate::model::{AttributeId, Result};

/// Only longer posting lists are cached, so the cache is under 2% of the size of the postings.
const MIN_CACHED_POSTING_COUNT: u32 = 1024;

/// One seek costs about as much as testing this many postings against a bit set.
const SEEK_COST: u64 = 16;

/// The counts for one set of deletions, by attribute and term rank.
pub(super) type DeletedPostingCache = Mutex<FxHashMap<(AttributeId, u32), u32>>;

/// Intersects the posting lists of one query with the deleted rows.
pub(super) struct DeletedPostingCounter<'a> {
    deleted: &'a RoaringBitmap,
    row_count: u32,
    cache: &'a DeletedPostingCache,
    /// `deleted` as a bit set, built on first use.
    dense_deleted: Option<FixedBitSet>,
}

impl<'a> DeletedPostingCounter<'a> {
    pub(super) fn new(
        deleted: &'a RoaringBitmap,
        row_count: u32,
        cache: &'a DeletedPostingCache,
    ) -> Self {
        Self { deleted, row_count, cache, dense_deleted: None }
    }

    pub(super) fn count_postings(&mut self, attribute_id: AttributeId, term: &Term) -> Result<u32> {
        if self.deleted.is_empty() {
            return Ok(0);
        }
        let (key, posting_count) = ((attribute_id, term.rank), term.postings.document_count());
        if let Some(&count) = self.cache.lock().get(&key) {
            return Ok(count);
        }
        let count = if self.deleted.len() * SEEK_COST < posting_count.into() {
            self.count_by_seeking(&term.postings)?
        } else {
            self.count_by_scanning(&term.postings)?
        };
        if posting_count >= MIN_CACHED_POSTING_COUNT {
            self.cache.lock().insert(key, count);
        }
        Ok(count)
    }

    fn count_by_seeking(&self, postings: &Postings) -> Result<u32> {
        let (mut cursor, mut count) = (postings.open_cursor()?, 0);
        for ordinal in self.deleted.range(..END_ORDINAL) {
            count += u32::from(cursor.seek(ordinal)? == ordinal);
        }
        Ok(count)
    }

    fn count_by_scanning(&mut self, postings: &Postings) -> Result<u32> {
        let deleted = self.dense_deleted.get_or_insert_with(|| {
            let mut bits = FixedBitSet::with_capacity(self.row_count as usize);
            self.deleted.range(..self.row_count).for_each(|ordinal| bits.insert(ordinal as usize));
            bits
        });
        let mut count = 0;
        postings.for_each_block(|ordinals| {
            count += ordinals.iter().filter(|&&ordinal| deleted.contains(ordinal as usize)).count();
        })?;
        Ok(count as u32)
    }
}
