//! Keeps a partial patch from spending its row limit on rows that already have its values. Its filter
//! may still match those, so every repeat would select them again.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use coldtier_index::build::CompactDocument;
use coldtier_index::model::{
    Comparison, Filter, IndexError, Patch, Predicate, Result, Schema, Value, ValueType,
};
use coldtier_index::plan::Reader;
use coldtier_index::query::find_matches;
use coldtier_index::segment::Snapshot;
use coldtier_runtime::{Instant, Runtime};
use parking_lot::Mutex;
use roaring::RoaringBitmap;
use twox_hash::XxHash3_128;

use crate::NamespaceName;
use crate::snapshot::rows::{RowSet, count_rows, split_rows, truncate_rows, visit_documents};

/// Above this many stored bytes, the unchanged matches could also use up the time of a patch.
pub(super) const MATCH_BYTES_MAX: u64 = 256 << 20;
const CACHED_PATCH_COUNT_MAX: usize = 64;

/// The unchanged rows that the latest partial patches of a node have read, so that a repeat continues
/// their search. The keys are the hash of the namespace and patch, and the segment id.
#[derive(Default)]
pub(crate) struct UnchangedRowCache(Mutex<VecDeque<(u128, BTreeMap<u128, RoaringBitmap>)>>);

impl UnchangedRowCache {
    fn get_rows(&self, key: u128) -> BTreeMap<u128, RoaringBitmap> {
        let entries = self.0.lock();
        entries.iter().find(|entry| entry.0 == key).map(|entry| entry.1.clone()).unwrap_or_default()
    }

    fn store_rows(&self, key: u128, rows: BTreeMap<u128, RoaringBitmap>) {
        let mut entries = self.0.lock();
        entries.retain(|entry| entry.0 != key);
        entries.push_front((key, rows));
        entries.truncate(CACHED_PATCH_COUNT_MAX);
    }
}

/// The search of one write for rows that its patch changes.
pub(in crate::write) struct ChangeSearch {
    pub(in crate::write) cache: Arc<UnchangedRowCache>,
    pub(in crate::write) runtime: Runtime,
    pub(in crate::write) name: NamespaceName,
    pub(in crate::write) segment_ids: Vec<u128>,
    /// No further batch is read from this time on.
    pub(in crate::write) deadline: Instant,
}

impl ChangeSearch {
    /// Removes rows that `patch` does not change from `rows`, if those are too many for one write.
    /// Returns false if the deadline has ended the search. Otherwise few enough remain, or
    /// [`truncate_rows`] keeps one that the patch changes.
    pub(super) async fn remove_unchanged_rows(
        &self,
        snapshot: &Snapshot,
        reader: &Reader,
        patch: &Patch,
        rows: &mut RowSet,
        row_count_max: u64,
    ) -> Result<bool> {
        if !exceeds_limits(snapshot, rows, row_count_max) {
            return Ok(true);
        }
        if let Some(filter) = build_unchanged_filter(&snapshot.schema, patch) {
            match find_matches(snapshot, reader, &filter).await {
                Err(IndexError::IndexNotReady { .. }) => {}
                result => {
                    rows.iter_mut().zip(result?).for_each(|(rows, unchanged)| *rows -= unchanged);
                    return Ok(true);
                }
            }
        }
        let (cache, matches) = (&self.cache, rows.clone());
        let key = XxHash3_128::oneshot(format!("{} {patch:?}", self.name).as_bytes());
        let mut cached_rows = cache.get_rows(key);
        for (id, rows) in self.segment_ids.iter().zip(rows.iter_mut()) {
            *rows -= cached_rows.remove(id).unwrap_or_default();
        }
        let result = self.scan_rows(snapshot, reader, patch, rows, row_count_max).await;
        let unchanged_rows = matches.into_iter().zip(rows.iter()).map(|(all, rest)| all - rest);
        cache.store_rows(key, self.segment_ids.iter().copied().zip(unchanged_rows).collect());
        result
    }

    /// Like [`Self::remove_unchanged_rows`], by reading one batch of documents at a time.
    async fn scan_rows(
        &self,
        snapshot: &Snapshot,
        reader: &Reader,
        patch: &Patch,
        rows: &mut RowSet,
        row_count_max: u64,
    ) -> Result<bool> {
        let patch = &CompactDocument::from_patch(patch)?;
        while exceeds_limits(snapshot, rows, row_count_max) {
            let mut selected_rows = rows.clone();
            truncate_rows(&mut selected_rows, row_count_max);
            for batch in split_rows(snapshot, reader, &selected_rows).await? {
                let mut has_changed_row = false;
                visit_documents(snapshot, reader, &batch, |(index, ordinal), mut document| {
                    if document.apply_patch(patch) {
                        has_changed_row = true;
                    } else {
                        rows[index].remove(ordinal);
                    }
                    Ok(())
                })
                .await?;
                if has_changed_row || self.runtime.now() >= self.deadline {
                    return Ok(has_changed_row || count_rows(rows) == 0);
                }
            }
        }
        Ok(true)
    }
}

fn exceeds_limits(snapshot: &Snapshot, rows: &RowSet, row_count_max: u64) -> bool {
    let sizes = snapshot.segments.iter().map(|live| live.segment.get_mean_row_size());
    let stored_bytes: u64 = sizes.zip(rows).map(|(size, ordinals)| size * ordinals.len()).sum();
    count_rows(rows) > row_count_max || stored_bytes > MATCH_BYTES_MAX
}

/// Returns the filter of the rows that have every value of `patch`, if indexes can compare them.
fn build_unchanged_filter(schema: &Schema, patch: &Patch) -> Option<Filter> {
    let comparisons = patch.iter().map(|(id, value)| {
        let (name, attribute) = schema.attributes.iter().find(|(_, other)| other.id == *id)?;
        let is_scalar = matches!(attribute.value_type, ValueType::Scalar(_));
        (attribute.filterable && (is_scalar || *value == Value::Null)).then(|| {
            Filter::Attribute(name.clone(), Predicate::Compare(Comparison::Eq, value.clone()))
        })
    });
    comparisons.collect::<Option<_>>().map(Filter::And)
}
