//! Segments with their deletions.

use std::sync::Arc;

use parking_lot::Mutex;
use roaring::RoaringBitmap;

use super::deleted_postings::{DeletedPostingCache, DeletedPostingCounter};
use super::{FieldTotals, Segment, Term};
use crate::model::{Attribute, AttributeId, Result, Schema};
use crate::plan::Reader;

/// The state of a namespace at one version. An id is live in at most one segment.
#[derive(Clone, Debug, Default)]
pub struct Snapshot {
    /// The schema.
    pub schema: Arc<Schema>,
    /// The segments, the tail included.
    pub segments: Vec<LiveSegment>,
}

/// A segment and the rows of it that were deleted or overwritten. Clones share a cache, so create
/// a new value when either field changes.
#[derive(Clone, Debug)]
pub struct LiveSegment {
    /// The segment.
    pub segment: Arc<Segment>,
    /// The ordinals that are not live.
    pub deleted: Arc<RoaringBitmap>,
    cached_totals: Arc<Mutex<Vec<CachedTotals>>>,
    deleted_postings: Arc<DeletedPostingCache>,
}

#[derive(Debug)]
struct CachedTotals {
    attribute_id: AttributeId,
    /// The deletions that `totals` excludes.
    deleted: Arc<RoaringBitmap>,
    totals: FieldTotals,
}

impl LiveSegment {
    /// Returns `segment` without the `deleted` ordinals.
    pub fn new(segment: Arc<Segment>, deleted: Arc<RoaringBitmap>) -> Self {
        Self { segment, deleted, cached_totals: Arc::default(), deleted_postings: Arc::default() }
    }

    /// Returns the totals of a full-text attribute over the live rows. The first call reads the
    /// lengths of the deleted rows, in at most one round.
    pub async fn read_text_totals(
        &self,
        reader: &Reader,
        name: &str,
        attribute: &Attribute,
    ) -> Result<FieldTotals> {
        let field = self.segment.open_text_field(reader, name, attribute)?;
        let mut totals = field.totals();
        if self.deleted.is_empty() {
            return Ok(totals);
        }
        if let Some(totals) = self.get_cached_totals(attribute.id) {
            return Ok(totals);
        }
        let deleted: Vec<_> = self.deleted.iter().collect();
        for length in field.column().read_values(&deleted).await?.into_iter().flatten() {
            totals.document_count = totals.document_count.saturating_sub(1);
            totals.token_count = totals.token_count.saturating_sub(length.into());
        }
        let mut cache = self.cached_totals.lock();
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
    pub fn count_live_postings(
        &self,
        attribute_id: AttributeId,
        terms: &[Option<Term>],
    ) -> Result<Vec<u32>> {
        let row_count = self.segment.row_count();
        let mut counter =
            DeletedPostingCounter::new(&self.deleted, row_count, &self.deleted_postings);
        let count_live = |term: &Option<Term>| {
            let Some(term) = term else { return Ok(0) };
            Ok(term.postings.document_count() - counter.count_postings(attribute_id, term)?)
        };
        terms.iter().map(count_live).collect()
    }

    fn get_cached_totals(&self, attribute_id: AttributeId) -> Option<FieldTotals> {
        let cache = self.cached_totals.lock();
        let entry = cache.iter().find(|entry| entry.attribute_id == attribute_id)?;
        Arc::ptr_eq(&entry.deleted, &self.deleted).then_some(entry.totals)
    }
}
