//! Lists and reads restore points. [`crate::commit`] creates and expires them.

use std::sync::Arc;

use coldtier_storage::{GetOutcome, RequestContext, Storage};
use futures::future::try_join_all;

use super::Retention;
use crate::head::{Head, RestorePoint, StoredHead};
use crate::{
    EngineError, NamespaceName, RestorePointList, RestorePointMetadata, RestorePointReason, Result,
    SnapshotSelector,
};

/// Returns the snapshot of `point`, which belongs to namespace `name` in `storage`.
pub(crate) async fn read_record(
    storage: &Storage,
    name: &NamespaceName,
    point: &RestorePoint,
    context: &RequestContext,
) -> Result<Arc<StoredHead>> {
    let (key, version) = (point.get_record().get_key(name), point.snapshot_version);
    let mut reason = String::new();
    // The first response may have been damaged in transit.
    for _ in 0..2 {
        let GetOutcome::Found { bytes, etag } = storage.get_object(&key, None, context).await?
        else {
            return Err(EngineError::NoRestorePoint(SnapshotSelector::Version(version)));
        };
        reason = match Head::decode(name, &bytes, &[]) {
            Ok(head) if head.log.snapshot_version == version && head.contents.is_some() => {
                return Ok(StoredHead::new(head, etag, bytes.len() as u64));
            }
            Ok(head) => format!("its version is {}, not {version}", head.log.snapshot_version),
            Err(error) => error.to_string(),
        };
    }
    Err(EngineError::CorruptHead { key, reason })
}

impl Retention {
    /// Implements [`crate::Engine::list_restore_points`].
    pub(crate) async fn list_restore_points(
        &self,
        name: &NamespaceName,
    ) -> Result<RestorePointList> {
        let head = &self.head_cache.get_current_head(name).await?.head;
        let (table, context) =
            (head.log.get_restore_points(), &self.head_cache.create_query_context(name));
        if table.get_points().is_empty() {
            head.get_contents(name)?;
        }
        let describe_point = |point: RestorePoint| async move {
            let is_stored = point.reason != RestorePointReason::Periodic
                || self.storage.contains_object(&point.get_record().get_key(name), context).await?;
            Ok::<_, EngineError>(is_stored.then(|| RestorePointMetadata {
                snapshot_version: point.snapshot_version,
                reason: point.reason,
                row_count: point.row_count,
                written_at_ms: point.written_at_ms,
                replaced_at_ms: point.replaced_at_ms,
                expires_at_ms: self.committer.get_restore_point_expiry(&point),
            }))
        };
        let points = try_join_all(table.get_points().iter().copied().map(describe_point)).await?;
        let live = Vec::from_iter(head.list_live_objects());
        let retained = table.list_data_objects().filter(|(object, _)| !live.contains(object));
        Ok(RestorePointList {
            restore_points: points.into_iter().flatten().rev().collect(),
            retained_bytes: retained.map(|(_, length)| length).sum(),
            snapshot_version: head.log.snapshot_version,
            is_enabled: self.committer.creates_restore_points(&head.log),
        })
    }

    /// Returns the snapshot that `selector` names in the `current` head of namespace `name`.
    pub(crate) async fn read_snapshot(
        &self,
        name: &NamespaceName,
        current: &Arc<StoredHead>,
        selector: SnapshotSelector,
        context: &RequestContext,
    ) -> Result<Arc<StoredHead>> {
        // After a rotation, the current key also governs the earlier snapshots.
        current.head.check_key()?;
        match current.head.select_restore_point(name, selector)? {
            Some(point) => {
                let record = read_record(&self.storage, name, &point, context).await?;
                Ok(record.unseal(&self.key_ring).await?)
            }
            None => Ok(current.clone()),
        }
    }
}
