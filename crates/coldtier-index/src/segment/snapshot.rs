//! Segments with their deletions.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use fixedbitset::FixedBitSet;
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::deleted_postings::{DeletedPostingCache, count_by_seeking};
use super::key::encode_id_key;
use super::{FieldTotals, Segment, Term};
use crate::model::{Attribute, AttributeId, Id, Result, Schema};
use crate::plan::{Reader, try_join_all};

/// With more hidden rows, counting the visible ones is faster than a seek for each row and term.
const SUBTRACTED_ROW_COUNT_MAX: u64 = 8192;

/// Segments with at most this many bytes in total are read whole. Beside a larger one, that would
/// save no round, and on a busy network more bytes take longer than the round that they save.
const SMALL_SNAPSHOT_SIZE: u64 = 4_000_000;

/// The memory of an id's key during a lookup, and that of the index of its block in each segment.
const ID_KEY_BYTES: usize = 64;
const BLOCK_INDEX_BYTES: usize = 4;

/// The state of a namespace at one version, or some of its segments. An id is live in at most one segment.
#[derive(Clone, Debug, Default)]
pub struct Snapshot {
    /// The schema.
    pub schema: Arc<Schema>,
    /// The segments, the tail included.
    pub segments: Vec<LiveSegment>,
}

impl Snapshot {
    /// Returns for each segment the index in `ids` and the ordinal of each id that it has, deleted or
    /// not. It takes at most one round, during which all segments share the keys.
    pub async fn find_id_rows(
        &self,
        reader: &Reader,
        ids: &[Id],
    ) -> Result<Vec<Vec<(usize, u32)>>> {
        if self.segments.is_empty() {
            return Ok(Vec::new());
        }
        let keys = &Vec::from_iter(ids.iter().map(encode_id_key));
        let id_bytes = ID_KEY_BYTES + BLOCK_INDEX_BYTES * self.segments.len();
        reader.reserve_memory(keys.len() * id_bytes).await;
        let find_rows = async |live: &LiveSegment| {
            let terms = live.segment.open_id_field(reader).find_terms(keys).await?;
            let found = (0..).zip(terms).filter_map(|(index, term)| Some((index, term?)));
            found
                .map(|(index, term)| Ok((index, term.postings.open_cursor()?.get_ordinal())))
                .collect()
        };
        try_join_all(Vec::from_iter(self.segments.iter().map(find_rows))).await
    }

    /// Reports whether a query reads all data in its first round.
    pub(crate) fn is_read_whole(&self) -> bool {
        let lengths = self.segments.iter().map(|live| live.segment.get_data_length());
        lengths.sum::<u64>() <= SMALL_SNAPSHOT_SIZE
    }
}

/// Identifies a segment among those of a namespace, in every snapshot and on every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId(pub u128);

/// A segment and the rows of it that were deleted or overwritten. Clones share a cache, so create
/// a new value when `segment` or `deleted` changes.
#[derive(Clone, Debug)]
pub struct LiveSegment {
    /// The id of the segment.
    pub id: SegmentId,
    /// The segment.
    pub segment: Arc<Segment>,
    /// The ordinals that are not live.
    pub deleted: Arc<RoaringBitmap>,
    /// Whether the result of a query must not depend on `deleted`, even if that is empty.
    pub(crate) hides_rows: bool,
    cache: Arc<DeletionCache>,
}

/// What queries have derived from the deletions.
#[derive(Debug, Default)]
struct DeletionCache {
    live_rows: OnceLock<FixedBitSet>,
    totals: Mutex<Vec<CachedTotals>>,
    deleted_postings: DeletedPostingCache,
    /// The segment from which [`LiveSegment::hide_rows`] has derived this one, and the live ordinals
    /// of it that are hidden.
    parent: Option<(LiveSegment, Vec<u32>)>,
}

#[derive(Clone, Debug)]
struct CachedTotals {
    attribute_id: AttributeId,
    /// The deletions that `totals` excludes.
    deleted: Arc<RoaringBitmap>,
    totals: FieldTotals,
}

impl LiveSegment {
    /// Returns `segment` without the `deleted` ordinals.
    pub fn new(id: SegmentId, segment: Arc<Segment>, deleted: Arc<RoaringBitmap>) -> Self {
        Self { id, segment, deleted, hides_rows: false, cache: Arc::default() }
    }

    /// Returns this segment under another `id`.
    pub fn with_id(self, id: SegmentId) -> Self {
        Self { id, ..self }
    }

    /// Returns this segment without `ordinals` too. It keeps what queries have derived, so the next
    /// query pays only for the new deletions.
    pub fn without_rows(&self, ordinals: &RoaringBitmap) -> Self {
        let newly_deleted = ordinals - &*self.deleted;
        let deleted_postings = self.cache.deleted_postings.create_successor(&newly_deleted);
        let mut live_rows = self.cache.live_rows.clone();
        if let Some(rows) = live_rows.get_mut() {
            let ordinals = newly_deleted.range(..self.segment.get_row_count());
            ordinals.for_each(|ordinal| rows.remove(ordinal as usize));
        }
        let totals = Mutex::new(self.cache.totals.lock().clone());
        Self {
            id: self.id,
            segment: self.segment.clone(),
            deleted: Arc::new(&*self.deleted | newly_deleted),
            hides_rows: self.hides_rows,
            cache: Arc::new(DeletionCache { live_rows, totals, deleted_postings, parent: None }),
        }
    }

    /// Like [`Self::without_rows`], for one query. What that query derives from this segment's own
    /// deletions stays in this segment's cache, so it pays only for `ordinals`.
    pub fn hide_rows(&self, ordinals: &RoaringBitmap) -> Self {
        let hidden = ordinals - &*self.deleted;
        if hidden.is_empty() {
            return Self { hides_rows: true, ..self.clone() };
        }
        if hidden.len() > SUBTRACTED_ROW_COUNT_MAX {
            return Self { hides_rows: true, ..self.without_rows(&hidden) };
        }
        let parent = Some((self.clone(), hidden.iter().collect()));
        Self {
            id: self.id,
            segment: self.segment.clone(),
            deleted: Arc::new(hidden | &*self.deleted),
            hides_rows: true,
            cache: Arc::new(DeletionCache { parent, ..DeletionCache::default() }),
        }
    }

    /// Returns this segment with only the live rows among `ordinals`. Units that have disjoint ranges
    /// of one segment share its scan, and their statistics, counts and rankings merge exactly.
    pub fn restrict_rows(&self, ordinals: Range<u32>) -> Self {
        let row_count = self.segment.get_row_count();
        let mut deleted = RoaringBitmap::clone(&self.deleted);
        let mut live_rows = self.get_live_rows().cloned().unwrap_or_else(|| {
            FixedBitSet::with_capacity_and_blocks(row_count as usize, std::iter::repeat(usize::MAX))
        });
        for excluded in [0..ordinals.start.min(row_count), ordinals.end.min(row_count)..row_count] {
            live_rows.remove_range(excluded.start as usize..excluded.end as usize);
            deleted.insert_range(excluded);
        }
        let cache = DeletionCache { live_rows: live_rows.into(), ..DeletionCache::default() };
        Self { deleted: Arc::new(deleted), cache: Arc::new(cache), ..self.clone() }
    }

    /// Returns the rows that are not deleted, or `None` if that is all of them.
    pub(crate) fn get_live_rows(&self) -> Option<&FixedBitSet> {
        let compute_rows = || {
            if let Some((parent, hidden)) = &self.cache.parent
                && let Some(mut rows) = parent.get_live_rows().cloned()
            {
                hidden.iter().for_each(|&ordinal| rows.remove(ordinal as usize));
                return rows;
            }
            let row_count = self.segment.get_row_count();
            let mut rows = FixedBitSet::with_capacity(row_count as usize);
            self.deleted.range(..row_count).for_each(|ordinal| rows.insert(ordinal as usize));
            rows.toggle_range(..);
            rows
        };
        (!self.deleted.is_empty()).then(|| self.cache.live_rows.get_or_init(compute_rows))
    }

    /// Returns the totals of a full-text attribute over the live rows. It reads the lengths of the
    /// rows that were deleted since the previous call, in at most one round.
    pub(crate) async fn read_text_totals(
        &self,
        reader: &Reader,
        name: &str,
        attribute: &Attribute,
    ) -> Result<FieldTotals> {
        let Some((parent, hidden)) = &self.cache.parent else {
            return self.read_cached_totals(reader, name, attribute).await;
        };
        let column = self.segment.open_text_field(reader, name, attribute)?.get_column();
        let (totals, lengths) = futures::try_join!(
            parent.read_cached_totals(reader, name, attribute),
            column.read_values(hidden)
        )?;
        Ok(subtract_lengths(totals, lengths))
    }

    async fn read_cached_totals(
        &self,
        reader: &Reader,
        name: &str,
        attribute: &Attribute,
    ) -> Result<FieldTotals> {
        let field = self.segment.open_text_field(reader, name, attribute)?;
        let mut totals = field.get_totals();
        if self.deleted.is_empty() {
            return Ok(totals);
        }
        let deleted: Vec<_> = match self.get_cached_totals(attribute.id) {
            Some(cached) if Arc::ptr_eq(&cached.deleted, &self.deleted) => return Ok(cached.totals),
            Some(cached) if cached.deleted.is_subset(&self.deleted) => {
                totals = cached.totals;
                (&*self.deleted - &*cached.deleted).into_iter().collect()
            }
            _ if 2 * self.deleted.len() > self.segment.get_row_count().into() => {
                let live_rows = self.get_live_rows().into_iter().flat_map(FixedBitSet::ones);
                let ordinals = Vec::from_iter(live_rows.map(|ordinal| ordinal as u32));
                totals = FieldTotals::default();
                for length in field.get_column().read_values(&ordinals).await?.into_iter().flatten()
                {
                    totals.document_count += 1;
                    totals.token_count += u64::from(length);
                }
                Vec::new()
            }
            _ => self.deleted.iter().collect(),
        };
        let totals = subtract_lengths(totals, field.get_column().read_values(&deleted).await?);
        let mut cache = self.cache.totals.lock();
        cache.retain(|entry| entry.attribute_id != attribute.id);
        cache.push(CachedTotals {
            attribute_id: attribute.id,
            deleted: self.deleted.clone(),
            totals,
        });
        Ok(totals)
    }

    /// Returns the number of live rows that have each of `terms`, which are from the full-text
    /// field of `attribute_id`.
    pub(crate) fn count_live_postings(
        &self,
        attribute_id: AttributeId,
        terms: &[Option<Term>],
    ) -> Result<Vec<u32>> {
        if let Some((parent, hidden)) = &self.cache.parent {
            let mut counts = parent.count_live_postings(attribute_id, terms)?;
            for (count, term) in counts.iter_mut().zip(terms) {
                let Some(term) = term else { continue };
                *count -= count_by_seeking(&term.postings, hidden.iter().copied())?;
            }
            return Ok(counts);
        }
        let count_live = |term: &Option<Term>| {
            let Some(term) = term else { return Ok(0) };
            let deleted_count =
                self.cache.deleted_postings.count_postings(self, attribute_id, term)?;
            Ok(term.postings.get_document_count() - deleted_count)
        };
        terms.iter().map(count_live).collect()
    }

    fn get_cached_totals(&self, attribute_id: AttributeId) -> Option<CachedTotals> {
        self.cache.totals.lock().iter().find(|entry| entry.attribute_id == attribute_id).cloned()
    }
}

fn subtract_lengths(mut totals: FieldTotals, lengths: Vec<Option<u32>>) -> FieldTotals {
    for length in lengths.into_iter().flatten() {
        totals.document_count = totals.document_count.saturating_sub(1);
        totals.token_count = totals.token_count.saturating_sub(length.into());
    }
    totals
}
