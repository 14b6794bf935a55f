//! Counts the postings of deleted rows, which BM25 subtracts from document frequencies.

use fixedbitset::FixedBitSet;
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;

use super::{LiveSegment, Postings, SuspendedCursor, Term};
use crate::model::{AttributeId, Result};

/// Only longer posting lists are cached, so the cache is under 2% of the size of the postings.
const CACHED_POSTING_COUNT_MIN: u32 = 1024;

/// A small segment also caches the terms that occur in one of this many rows, which are as few.
const CACHED_TERM_SPACING_MAX: u32 = 48;

/// One seek costs about as much as testing this many postings against a bit set.
const SEEK_COST: usize = 32;

/// After this many further deletions, updating a count is no faster than computing it.
const LOG_LENGTH_MAX: usize = 2048;

/// Counts by attribute and term rank. They outlive a write, which deletes few rows.
#[derive(Debug, Default)]
pub(crate) struct DeletedPostingCache {
    /// The rows that were deleted since the cache was created, in the order of deletion.
    log: Vec<u32>,
    counts: Mutex<FxHashMap<(AttributeId, u32), CachedCount>>,
}

#[derive(Clone, Copy, Debug)]
struct CachedCount {
    count: u32,
    /// The length of the log's prefix that `count` includes.
    log_length: u32,
}

impl DeletedPostingCache {
    /// Returns the cache of the snapshot that also deletes `ordinals`, which are live in this one.
    pub(crate) fn create_successor(&self, ordinals: &RoaringBitmap) -> Self {
        let counts = self.counts.lock();
        if counts.is_empty() || self.log.len() + ordinals.len() as usize > LOG_LENGTH_MAX {
            return Self::default();
        }
        let log = self.log.iter().copied().chain(ordinals).collect();
        Self { log, counts: Mutex::new(counts.clone()) }
    }

    /// Returns the number of postings of `term` that belong to the deleted rows of `live`.
    pub(crate) fn count_postings(
        &self,
        live: &LiveSegment,
        attribute_id: AttributeId,
        term: &Term,
    ) -> Result<u32> {
        let Some(live_rows) = live.get_live_rows() else { return Ok(0) };
        let (key, postings) = ((attribute_id, term.rank), &term.postings);
        let posting_count = postings.get_document_count();
        let seek_cost = if postings.get_dense().is_some() { 1 } else { SEEK_COST };
        let is_seeking_faster = |row_count: usize| row_count * seek_cost < posting_count as usize;
        let is_cacheable = posting_count
            >= CACHED_POSTING_COUNT_MIN
                .min(16.max(live.segment.get_row_count() / CACHED_TERM_SPACING_MAX));
        let cached = is_cacheable.then(|| self.counts.lock().get(&key).copied()).flatten();
        let count = match cached.map(|c| (c.count, &self.log[c.log_length as usize..])) {
            Some((count, [])) => return Ok(count),
            Some((count, uncounted)) if is_seeking_faster(uncounted.len()) => {
                let mut ordinals = uncounted.to_vec();
                if postings.get_dense().is_none() {
                    ordinals.sort_unstable();
                }
                count + count_by_seeking(postings, ordinals.into_iter())?
            }
            _ if is_seeking_faster(live.deleted.len() as usize) => {
                count_by_seeking(postings, live.deleted.range(..live.segment.get_row_count()))?
            }
            _ => posting_count - count_by_scanning(postings, live_rows)?,
        };
        if is_cacheable {
            let log_length = self.log.len() as u32;
            self.counts.lock().insert(key, CachedCount { count, log_length });
        }
        Ok(count)
    }
}

/// Counts the postings of `ordinals`, which ascend unless the list has its dense form.
pub(super) fn count_by_seeking(
    postings: &Postings,
    ordinals: impl Iterator<Item = u32>,
) -> Result<u32> {
    if let Some(dense) = postings.get_dense() {
        return Ok(ordinals.filter(|&ordinal| dense.contains_row(ordinal)).count() as u32);
    }
    let mut ordinals = ordinals.peekable();
    let Some(&first) = ordinals.peek() else { return Ok(0) };
    SuspendedCursor::default().resume_at(postings, first, |cursor| {
        ordinals.map(|ordinal| Ok(u32::from(cursor.seek_ordinal(ordinal)? == ordinal))).sum()
    })
}

/// Counts the postings of `rows`. It decodes only the blocks from their first to their last.
fn count_by_scanning(postings: &Postings, rows: &FixedBitSet) -> Result<u32> {
    if postings.is_short() {
        let mut count = 0;
        postings
            .for_each_short_posting(|p| count += u32::from(rows.contains(p.ordinal as usize)))?;
        return Ok(count);
    }
    let (Some(first), Some(last)) = (rows.minimum(), rows.maximum()) else { return Ok(0) };
    SuspendedCursor::default().resume_at(postings, first as u32, |cursor| {
        let mut count = 0;
        while cursor.get_ordinal() <= last as u32 {
            let ordinals = cursor.get_ordinals().iter();
            count += ordinals.filter(|&&ordinal| rows.contains(ordinal as usize)).count();
            cursor.advance_block()?;
        }
        Ok(count as u32)
    })
}
