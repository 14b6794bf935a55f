//! Admits a retry whose earlier attempt may have applied only if it changes nothing.

use std::collections::BTreeMap;

use coldtier_index::build::CompactDocument;
use coldtier_index::model::{Filter, WriteConditions, WriteRequest};
use coldtier_index::plan::Reader;
use coldtier_index::segment::Snapshot;
use coldtier_runtime::BlockingClass;
use roaring::RoaringBitmap;

use super::resolve::Resolution;
use super::{PreparedWrite, create_snapshot};
use crate::commit::CommitScope;
use crate::head::{Head, HeadSegment};
use crate::snapshot::rows::{count_rows, locate_ids, split_rows, visit_documents};
use crate::{EngineError, Result};

/// The stored bytes of the upserts that one plan compares.
const BATCH_BYTES: u64 = 16 << 20;
const BATCH_ROW_COUNT_MAX: u64 = 1 << 17;

/// Reports whether the response to `request` tells if a condition held. A `patch_by_filter` that
/// sets an attribute of its own filter is a compare-and-set too.
pub(super) fn has_condition(request: &WriteRequest) -> bool {
    request.conditions != WriteConditions::default()
        || request.patch_by_filter.as_ref().is_some_and(|(filter, patch)| {
            patch.iter().any(|(attribute, _)| reads_attribute(filter, attribute))
        })
}

fn reads_attribute(filter: &Filter, attribute: &str) -> bool {
    match filter {
        Filter::And(filters) | Filter::Or(filters) => {
            filters.iter().any(|filter| reads_attribute(filter, attribute))
        }
        Filter::Not(filter) => reads_attribute(filter, attribute),
        Filter::Attribute(name, _) => name == attribute,
    }
}

impl PreparedWrite {
    /// Fails unless the write has no condition, keeps the schema of `head`, and replaces each row
    /// that `resolution` deletes by an equal one.
    pub(super) async fn check_unchanged_rows(
        &self,
        scope: &CommitScope<'_>,
        head: &Head,
        resolution: &Resolution,
        patched: &[HeadSegment],
    ) -> Result<()> {
        let upsert_count: u64 = self.upserts.iter().map(|new| new.segment.count_rows()).sum();
        let added_count =
            upsert_count + patched.iter().map(HeadSegment::count_live_rows).sum::<u64>();
        if self.has_condition
            || head.contents.as_ref().is_none_or(|contents| contents.schema != self.schema)
            || count_rows(&resolution.deleted_rows) != added_count
            || resolution.has_changed_value
        {
            return Err(EngineError::AmbiguousRetry);
        }
        for upserts in &self.upserts {
            self.check_unchanged_upserts(scope, head, &upserts.segment).await?;
        }
        Ok(())
    }

    async fn check_unchanged_upserts(
        &self,
        scope: &CommitScope<'_>,
        head: &Head,
        upserts: &HeadSegment,
    ) -> Result<()> {
        let CommitScope { namespace, context, .. } = *scope;
        let upsert_count = upserts.count_rows();
        let segments = Vec::from_iter(head.get_segments().iter().chain([upserts]).cloned());
        let batch_length = upsert_count.div_ceil(upserts.get_stored_bytes().div_ceil(BATCH_BYTES));
        let batch_length = batch_length.min(BATCH_ROW_COUNT_MAX);
        for ordinals in Vec::from_iter(0..upsert_count as u32).chunks(batch_length as usize) {
            let snapshot = create_snapshot(&self.schema, head.get_segments());
            let (segment, ordinals) = (upserts.live.segment.clone(), ordinals.to_vec());
            let compare = |reader| async move {
                let rows = segment.read_rows(&reader, &ordinals).await?;
                let decode_row = |row| CompactDocument::from_row(row, &snapshot.schema, |_| true);
                let documents = rows.iter().map(decode_row).collect::<Result<Vec<_>, _>>()?;
                contains_documents(&snapshot, &reader, &documents).await
            };
            let pool = if upserts.is_inline() {
                BlockingClass::Foreground
            } else {
                BlockingClass::BulkDisk
            };
            let mut executor = self.writer.segment_reader.create_executor(
                &namespace.name,
                &segments,
                context,
                Some(pool),
            );
            if !executor.run_plan(compare).await? {
                return Err(EngineError::AmbiguousRetry);
            }
        }
        Ok(())
    }
}

/// Reports whether each of `documents` equals a live row.
async fn contains_documents(
    snapshot: &Snapshot,
    reader: &Reader,
    documents: &[CompactDocument],
) -> coldtier_index::model::Result<bool> {
    let ids = Vec::from_iter(documents.iter().map(|document| document.get_id().clone()));
    let addresses = locate_ids(snapshot, reader, &ids).await?;
    let mut rows = vec![RoaringBitmap::new(); snapshot.segments.len()];
    for &(index, ordinal) in addresses.iter().flatten() {
        rows[index].insert(ordinal);
    }
    let expected = BTreeMap::from_iter(addresses.into_iter().zip(documents));
    let mut is_equal = !expected.contains_key(&None);
    for batch in split_rows(snapshot, reader, &rows).await? {
        if is_equal {
            let compare = |address, document| {
                is_equal &= *expected[&Some(address)] == document;
                Ok(())
            };
            visit_documents(snapshot, reader, &batch, compare).await?;
        }
    }
    Ok(is_equal)
}
