use std::sync::Arc;

use coldtier_index::model::Schema;
use coldtier_index::plan::{DataLocation, SegmentName};
use coldtier_index::segment::{LiveSegment, Segment, Snapshot};
use roaring::RoaringBitmap;

/// The rows and settings of a namespace that exists.
#[derive(Clone)]
pub(crate) struct Contents {
    pub(crate) schema: Arc<Schema>,
    /// The segments with inline data form the tail.
    pub(crate) segments: Vec<HeadSegment>,
    pub(crate) created_at_ms: i64,
    pub(crate) updated_at_ms: i64,
    pub(crate) read_only: bool,
}

impl Contents {
    pub(crate) fn new(schema: Arc<Schema>, now_ms: i64) -> Self {
        let segments = Vec::new();
        Self { schema, segments, created_at_ms: now_ms, updated_at_ms: now_ms, read_only: false }
    }

    pub(crate) fn create_snapshot(&self) -> Snapshot {
        let segments = self.segments.iter().map(|segment| segment.live.clone()).collect();
        Snapshot { schema: self.schema.clone(), segments }
    }

    pub(crate) fn count_rows(&self) -> u64 {
        self.segments.iter().map(HeadSegment::count_live_rows).sum()
    }

    pub(crate) fn count_objects(&self) -> usize {
        self.segments.iter().filter(|segment| !segment.is_inline()).count()
    }

    pub(crate) fn count_tail_bytes(&self) -> u64 {
        self.segments.iter().filter(|s| s.is_inline()).map(HeadSegment::get_stored_bytes).sum()
    }
}

/// A segment and its deletions.
#[derive(Clone)]
pub(crate) struct HeadSegment {
    /// Random bits that identify the segment across heads.
    pub(crate) id: u128,
    pub(crate) live: LiveSegment,
}

impl HeadSegment {
    pub(crate) fn new(id: u128, segment: Segment) -> Self {
        Self { id, live: LiveSegment::new(Arc::new(segment), Arc::default()) }
    }

    /// Returns the name of the segment's object; `None` in the tail.
    pub(crate) fn get_name(&self) -> Option<SegmentName> {
        match self.live.segment.get_location() {
            DataLocation::Inline(_) => None,
            DataLocation::Object(name) => Some(*name),
        }
    }

    pub(crate) fn is_inline(&self) -> bool {
        self.get_name().is_none()
    }

    pub(crate) fn count_rows(&self) -> u64 {
        self.live.segment.get_row_count().into()
    }

    pub(crate) fn count_live_rows(&self) -> u64 {
        self.count_rows() - self.live.deleted.len()
    }

    pub(crate) fn get_stored_bytes(&self) -> u64 {
        self.live.segment.get_root().len() as u64 + self.live.segment.get_data_length()
    }

    /// Assumes that deleted rows are of average size.
    pub(crate) fn estimate_deleted_bytes(&self) -> u64 {
        self.get_stored_bytes() / self.count_rows().max(1) * self.live.deleted.len()
    }

    pub(crate) fn estimate_live_bytes(&self) -> u64 {
        self.get_stored_bytes() - self.estimate_deleted_bytes()
    }

    pub(crate) fn list_live_ordinals(&self) -> RoaringBitmap {
        let mut ordinals = RoaringBitmap::new();
        ordinals.insert_range(0..self.live.segment.get_row_count());
        ordinals - &*self.live.deleted
    }

    pub(crate) fn delete_rows(&mut self, ordinals: &RoaringBitmap) {
        if !ordinals.is_empty() {
            self.live = self.live.without_rows(ordinals);
        }
    }
}
