//! Describes a namespace.

use super::QueryService;
use crate::build::policy;
use crate::compaction::trim::estimate_trimmable_bytes;
use crate::head::{HeadSegment, StoredHead};
use crate::namespace::observer::MaintenanceEvent;
use crate::{NamespaceMetadata, NamespaceName, Result, SegmentMetadata};

impl QueryService {
    /// Implements [`crate::Engine::get_metadata`].
    pub(crate) async fn get_metadata(&self, name: &NamespaceName) -> Result<NamespaceMetadata> {
        let stored = self.head_cache.get_current_head(name).await?;
        self.describe_head(name, &stored, &[])
    }

    /// Implements [`crate::Engine::get_verified_metadata`].
    pub(crate) async fn get_verified_metadata(
        &self,
        name: &NamespaceName,
    ) -> Result<NamespaceMetadata> {
        let (stored, missing_indexes) = self.find_missing_segments(name).await?;
        self.describe_head(name, &stored, &missing_indexes)
    }

    pub(crate) fn describe_head(
        &self,
        name: &NamespaceName,
        stored: &StoredHead,
        missing_indexes: &[usize],
    ) -> Result<NamespaceMetadata> {
        let (log, contents) = (&stored.head.log, stored.head.get_contents(name)?);
        let idle_inputs = policy::select_idle_inputs(contents, &self.config);
        if !idle_inputs.is_empty() {
            // The client may be waiting for a compaction that an earlier owner did not finish.
            self.maintenance.send_event(MaintenanceEvent::WorkPending(name));
        }
        Ok(NamespaceMetadata {
            schema: contents.schema.clone(),
            snapshot_version: log.snapshot_version,
            head_sequence: log.sequence,
            head_bytes: stored.encoded_length,
            row_count: contents.count_rows(),
            live_bytes: contents.estimate_live_bytes(),
            created_at_ms: contents.created_at_ms,
            updated_at_ms: contents.updated_at_ms,
            last_write_at_ms: contents.get_last_write_time(),
            pinned_replica_count: contents.extension.pinned_replica_count,
            read_only: contents.read_only,
            unsettled_row_count: idle_inputs.iter().map(|s| s.count_live_rows()).sum(),
            unsettled_bytes: idle_inputs.iter().map(|s| s.estimate_live_bytes()).sum(),
            segments: (contents.segments.iter().enumerate())
                .map(|(index, segment)| describe_segment(segment, missing_indexes.contains(&index)))
                .collect(),
            garbage_count: log.garbage.len(),
            trimmable_bytes: estimate_trimmable_bytes(&stored.head, &self.config),
        })
    }

    /// Implements [`crate::Engine::pin_snapshot`].
    pub(crate) async fn pin_snapshot(&self, name: &NamespaceName) -> Result<NamespaceMetadata> {
        self.retention.check_pin_ownership(name)?;
        let stored = self.head_cache.get_current_head(name).await?;
        self.retention.renew_pin(name, stored.head.log.snapshot_version, stored.clone())?;
        let segments = stored.head.get_segments();
        let context = self.head_cache.create_query_context(name);
        let missing_indexes =
            self.check_objects(&self.registry.open_namespace(name), segments, &context).await?;
        self.describe_head(name, &stored, &missing_indexes)
    }
}

fn describe_segment(segment: &HeadSegment, is_missing: bool) -> SegmentMetadata {
    SegmentMetadata {
        name: segment.get_name().map(|name| name.to_string()),
        is_missing,
        row_count: segment.count_rows(),
        deleted_row_count: segment.live.deleted.len(),
        format_version: segment.live.segment.get_format_version().get_number(),
        root_bytes: segment.live.segment.get_root_length() as u64,
        data_bytes: segment.live.segment.get_data_length(),
    }
}
