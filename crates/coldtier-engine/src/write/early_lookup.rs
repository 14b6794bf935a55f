//! Looks up the rows of a write before its commit, concurrently with the other writes.
//!
//! The commits of a namespace are serial, so each storage round or long search inside one delays all
//! of its writers. See `journal/cheap-saves.md`.

use std::sync::Arc;

use coldtier_index::segment::SegmentId;
use coldtier_runtime::{BlockingClass, Ticket};
use coldtier_storage::RequestContext;

use super::resolve::lookups::Lookups;
use super::{PreparedWrite, create_snapshot};
use crate::head::HeadSegment;
use crate::namespace::Namespace;

/// Below this part of `scattered_row_count_min`, a few ids take less time than a second plan.
const ROW_COUNT_DIVISOR: u64 = 8;

/// A filter that may cost this many short queries is a scan. It stays in the commit, so that the
/// scans of one namespace take only one thread.
const SCAN_COST_FACTOR: u64 = 256;

impl PreparedWrite {
    /// Searches the segments of the cached head. After a failure, the commit repeats the search and
    /// reports the error, since only a commit verifies the head that an error depends on.
    pub(super) async fn look_up_rows(&self, namespace: &Namespace, context: &RequestContext) {
        let stored = namespace.get_cached_head().stored;
        let (writer, segments) = (&self.writer, stored.head.get_segments());
        let row_count: u64 = segments.iter().map(HeadSegment::count_rows).sum();
        let is_large = row_count >= writer.config.scattered_row_count_min / ROW_COUNT_DIVISOR;
        let stored_bytes = segments.iter().map(HeadSegment::get_stored_bytes).sum();
        let select_pool = |row_count| self.operations.select_lookup_pool(row_count, stored_bytes);
        if segments.iter().all(HeadSegment::is_inline)
            || select_pool(row_count / SCAN_COST_FACTOR) == Some(BlockingClass::WriteScan)
            || self.operations.has_partial_patch()
            || !(is_large || self.operations.has_many_ids())
            || stored.head.is_sealed()
            || !self.is_schema_valid(&stored.head)
        {
            return;
        }
        scopeguard::defer!(Ticket::get_current().iter().for_each(|ticket| ticket.release_memory()));
        let pool = self.adjust_pool(select_pool(row_count).and(Some(BlockingClass::Foreground)));
        let reader = &writer.segment_reader;
        let mut executor = reader.create_executor(&namespace.name, segments, context, pool);
        reader.record_segment_use(segments, &executor, true);
        let (snapshot, operations) =
            (create_snapshot(&self.schema, segments), self.operations.clone());
        let search =
            |reader| async move { Lookups::search_segments(&snapshot, &reader, &operations).await };
        let search = writer.runtime.run_until(context.deadline, executor.run_plan(search));
        if let Ok(Ok(lookups)) = search.await {
            self.lookups.get_or_init(|| Arc::new(lookups));
            let attribute_ids = self.operations.list_filtered_attributes(&self.schema);
            reader.record_lookup_use(segments, &executor, &attribute_ids);
        }
    }

    /// Returns the pool that searches those of `segments` that have no lookup yet.
    pub(super) fn select_lookup_pool(&self, segments: &[HeadSegment]) -> Option<BlockingClass> {
        let lookups = self.lookups.get();
        let is_searched = |segment: &&HeadSegment| {
            lookups.is_none_or(|lookups| !lookups.contains_segment(SegmentId(segment.id)))
        };
        let searched = segments.iter().filter(is_searched);
        let row_count = searched.clone().map(HeadSegment::count_rows).sum();
        let stored_bytes = searched.map(HeadSegment::get_stored_bytes).sum();
        self.adjust_pool(self.operations.select_lookup_pool(row_count, stored_bytes))
    }
}
