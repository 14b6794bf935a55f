//! Lists and reads restore points. [`crate::commit`] creates and expires them.

use std::sync::Arc;

use coldtier_storage::{ETag, RequestContext, Storage, StorageError};
use futures::future::try_join_all;

use super::Retention;
use crate::head::{Head, LostPageRule, RestorePoint, StoredHead, read_verified_object};
use crate::key_ring::{KeyRing, NamespaceKey};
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
    let decode = |bytes: &[u8], etag: &ETag| match Head::decode(name, bytes, &[]) {
        Ok(head) if head.log.snapshot_version == version && head.contents.is_some() => {
            Ok(StoredHead::new(head, etag.clone(), bytes.len() as u64))
        }
        Ok(head) => Err(format!("its version is {}, not {version}", head.log.snapshot_version)),
        Err(error) => Err(error.to_string()),
    };
    let result = read_verified_object(storage, &key, decode, context).await?;
    result.map_err(|reason| EngineError::CorruptHead { key, reason })
}

/// The result of [`select_snapshot`].
#[derive(Default)]
pub(crate) struct SnapshotSelection {
    /// The restore point and its decrypted record, or `None` for the current snapshot.
    pub(crate) record: Option<(RestorePoint, Arc<StoredHead>)>,
    /// The newer periodic points that lack their record.
    pub(crate) unstored: Vec<RestorePoint>,
    /// The key that the namespace had at its latest deletion after an encrypted snapshot.
    pub(crate) last_key: Option<NamespaceKey>,
}

/// Reads the snapshot that `selector` names in `head`, which belongs to namespace `name` in `storage`.
/// A key that has replaced the snapshot's own must be usable too, also after a deletion.
pub(crate) async fn select_snapshot(
    storage: &Storage,
    key_ring: &Arc<KeyRing>,
    name: &NamespaceName,
    head: &Head,
    selector: SnapshotSelector,
    context: &RequestContext,
) -> Result<SnapshotSelection> {
    let mut selection = SnapshotSelection::default();
    loop {
        let unstored = &selection.unstored;
        let head =
            head.read_selectable_points((storage, name), selector, unstored, context).await?;
        let Some(point) = head.select_restore_point(name, selector, unstored)? else { break };
        let table = head.log.get_restore_points();
        let record = match read_record(storage, name, &point, context).await {
            Err(EngineError::Storage(StorageError::NotFound { .. }))
                if table.may_lack_record(&point.get_record()) =>
            {
                selection.unstored.push(point);
                continue;
            }
            result => result?.unseal(key_ring).await?,
        };
        for deletion in
            table.list_later_deletions(&point).into_iter().filter(|_| record.head.is_encrypted())
        {
            let last = match deletion == point {
                true => record.clone(),
                false => {
                    read_record(storage, name, &deletion, context).await?.unseal(key_ring).await?
                }
            };
            selection.last_key = last.head.get_key().or(selection.last_key);
        }
        selection.record = Some((point, record));
        break;
    }
    Ok(selection)
}

impl Retention {
    /// Like [`select_snapshot`] in this store, where a purge or an expiry may have outdated `current`.
    pub(crate) async fn select_snapshot(
        &self,
        name: &NamespaceName,
        current: &Arc<StoredHead>,
        selector: SnapshotSelector,
        context: &RequestContext,
    ) -> Result<SnapshotSelection> {
        let (namespace, mut stored) = (self.registry.open_namespace(name), current.clone());
        loop {
            match select_snapshot(
                &self.storage,
                &self.key_ring,
                name,
                &stored.head,
                selector,
                context,
            )
            .await
            {
                Err(error) => {
                    if !self
                        .head_cache
                        .reload_if_collected(&namespace, &stored, &error, context)
                        .await?
                    {
                        return Err(error);
                    }
                    stored = namespace.get_cached_head().stored;
                }
                // The caller has another current snapshot.
                Ok(SnapshotSelection { record: None, .. }) if !Arc::ptr_eq(&stored, current) => {
                    return Err(EngineError::NoRestorePoint(selector));
                }
                result => return result,
            }
        }
    }

    /// Implements [`crate::Engine::list_restore_points`].
    pub(crate) async fn list_restore_points(
        &self,
        name: &NamespaceName,
    ) -> Result<RestorePointList> {
        let head = &self.head_cache.get_current_head(name).await?.head;
        let (location, context) =
            ((&self.storage, name), &self.head_cache.create_query_context(name));
        // Like a periodic point without its record, one without its page cannot be restored.
        let head = head.read_all_restore_points(location, LostPageRule::Skip, context).await?;
        let table = head.log.get_restore_points();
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
        let selection = self.select_snapshot(name, current, selector, context).await?;
        Ok(selection.record.map_or_else(|| current.clone(), |(_, record)| record))
    }
}
