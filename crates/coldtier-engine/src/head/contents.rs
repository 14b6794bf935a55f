use std::collections::BTreeMap;
use std::sync::Arc;

use coldtier_index::model::Schema;
use coldtier_index::plan::{DataLocation, SegmentName};
use coldtier_index::segment::{LiveSegment, Segment, SegmentId, Snapshot};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::{Encryption, ObjectName};
use crate::NamespaceName;

/// The rows and settings of a namespace that exists.
#[derive(Clone)]
pub(crate) struct Contents {
    pub(crate) schema: Arc<Schema>,
    /// The segments with inline data form the tail.
    pub(crate) segments: Vec<HeadSegment>,
    pub(crate) created_at_ms: i64,
    pub(crate) updated_at_ms: i64,
    pub(crate) read_only: bool,
    /// By the id of each segment with deleted rows, the time of its first deletion.
    pub(crate) deletion_times_ms: BTreeMap<u128, i64>,
    /// Whether release 0.3 or 0.4 has stored the checkpoints through which a shared segment has come.
    pub(crate) has_branch_paths: bool,
    /// Whether this is a branch whose own writes have changed no row. Stored since version 3.
    pub(crate) has_only_inherited_rows: bool,
    /// How far the recall audit has deepened vector search. Stored since version 4.
    pub(crate) search_depth_level: u8,
    pub(crate) extension: ContentsExtension,
    /// Stored since version 4.
    pub(crate) encryption: Option<Encryption>,
}

/// Stored since version 4. A copy or a branch starts with the defaults.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ContentsExtension {
    /// The last write of rows, if a change of the schema or the metadata has followed it.
    pub(crate) last_write_at_ms: Option<i64>,
    /// The replicas that the namespace has without any load.
    pub(crate) pinned_replica_count: u8,
    pub(crate) copy: Option<CopyRecord>,
}

/// The result of the asynchronous copy that has created a namespace.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct CopyRecord {
    pub(crate) operation_id: u128,
    pub(crate) snapshot_version: u64,
    pub(crate) row_count: u64,
}

impl Contents {
    pub(crate) fn new(schema: Arc<Schema>, now_ms: i64) -> Self {
        Self {
            schema,
            segments: Vec::new(),
            created_at_ms: now_ms,
            updated_at_ms: now_ms,
            read_only: false,
            deletion_times_ms: BTreeMap::new(),
            has_branch_paths: false,
            has_only_inherited_rows: false,
            search_depth_level: 0,
            extension: ContentsExtension::default(),
            encryption: None,
        }
    }

    pub(crate) fn get_last_write_time(&self) -> i64 {
        self.extension.last_write_at_ms.unwrap_or(self.updated_at_ms)
    }

    /// Records a client's change at `now_ms`.
    pub(crate) fn record_update(&mut self, now_ms: i64, has_changed_rows: bool) {
        self.extension.last_write_at_ms = (!has_changed_rows).then(|| self.get_last_write_time());
        self.updated_at_ms = now_ms;
    }

    /// Updates `deletion_times_ms` after a change of the segments at `now_ms`.
    pub(crate) fn record_deletion_times(&mut self, now_ms: i64) {
        let get_time = |id| self.deletion_times_ms.get(&id).copied().unwrap_or(now_ms);
        let segments = self.segments.iter().filter(|segment| !segment.live.deleted.is_empty());
        self.deletion_times_ms = segments.map(|s| (s.id, get_time(s.id))).collect();
    }

    /// Reports whether this is a branch that has changed no row, and whose indexes are complete.
    pub(crate) fn is_unchanged_branch(&self) -> bool {
        (self.updated_at_ms == self.created_at_ms || self.has_only_inherited_rows)
            && self.segments.iter().any(|segment| segment.origin.is_some())
            && self.segments.iter().all(|segment| segment.live.segment.is_built_for(&self.schema))
    }

    pub(crate) fn create_snapshot(&self) -> Snapshot {
        // A branch or a copy gives a new id to the segment of its source.
        let segments =
            self.segments.iter().map(|s| s.live.clone().with_id(SegmentId(s.id))).collect();
        Snapshot { schema: self.schema.clone(), segments }
    }

    pub(crate) fn count_rows(&self) -> u64 {
        self.segments.iter().map(HeadSegment::count_live_rows).sum()
    }

    pub(crate) fn estimate_live_bytes(&self) -> u64 {
        self.segments.iter().map(HeadSegment::estimate_live_bytes).sum()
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
    /// The namespace that stores the object, if a branch operation added the segment.
    pub(crate) origin: Option<NamespaceName>,
}

impl HeadSegment {
    pub(crate) fn new(id: u128, segment: Segment) -> Self {
        Self {
            id,
            live: LiveSegment::new(SegmentId(id), Arc::new(segment), Arc::default()),
            origin: None,
        }
    }

    /// Returns the name of the segment's object; `None` in the tail.
    pub(crate) fn get_name(&self) -> Option<SegmentName> {
        match self.live.segment.get_location() {
            DataLocation::Inline(_) => None,
            DataLocation::Object(name) => Some(*name),
        }
    }

    /// Returns the segment's object; `None` in the tail.
    pub(crate) fn get_object(&self) -> Option<ObjectName> {
        let name = self.get_name()?;
        Some(match self.origin.clone() {
            Some(origin) => ObjectName::Shared(origin, name),
            None => ObjectName::Segment(name),
        })
    }

    /// Reports whether the segment belongs to a sealed head, and so cannot be read.
    pub(crate) fn is_placeholder(&self) -> bool {
        self.live.segment.is_placeholder()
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
        self.live.segment.get_root_length() as u64 + self.live.segment.get_data_length()
    }

    pub(crate) fn get_mean_row_bytes(&self) -> u64 {
        self.get_stored_bytes() / self.count_rows().max(1)
    }

    /// Assumes that deleted rows are of average size.
    pub(crate) fn estimate_deleted_bytes(&self) -> u64 {
        self.get_mean_row_bytes() * self.live.deleted.len()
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
