//! Keeps a diverged copy as a restore point, so that the backup of its namespace can continue.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coldtier_crypto::KeyError;
use coldtier_index::format::FormatVersion;
use coldtier_storage::{RequestClass, Storage};
use futures::future::ready;
use parking_lot::Mutex;

use super::Lifecycle;
use super::backup_import::{BackupImport, ImportedPoints};
use crate::backup::Backup;
use crate::backup::divergence::{CopyImporter, CopySummary};
use crate::commit::{CommitScope, Mutation, PreparedMutation};
use crate::context::create_context;
use crate::error::{CommitError, CommitResult};
use crate::head::{CommitId, Divergence, Head, LostCopy, StoredHead};
use crate::{EngineError, NamespaceName, RestorePointReason, Result, WriteOptions, WriteOutcome};

#[async_trait]
impl CopyImporter for Lifecycle {
    async fn import_copy(
        &self,
        backup: &Storage,
        name: &NamespaceName,
        copy: &Arc<StoredHead>,
        head: &Head,
    ) -> CommitResult<()> {
        self.retention.add_holders_of_copy(name, backup, &copy.head.log).await?;
        let copy = match copy.clone().unseal(&self.key_ring).await {
            Err(KeyError::Refused(_)) if !head.has_lost_rotation(&copy.head) => copy.clone(),
            result => result.map_err(EngineError::from)?,
        };
        if head.has_lost_rotation(&copy.head) {
            head.clone().unseal(&self.key_ring, &[]).await.map_err(EngineError::from)?;
        }
        let _sweep_guard = self.suspend_orphan_sweep(name);
        let context = &self.create_import_context(name);
        let uploaded_keys = &Mutex::default();
        let guard = scopeguard::guard((), |()| {
            let keys = std::mem::take(&mut *uploaded_keys.lock());
            self.segment_writer.cleaner.start_cleanup(name, keys, Duration::ZERO, Arc::new(()));
        });
        let import = BackupImport::new(self, (backup, name), (name, head), context, uploaded_keys);
        let points =
            import.copy_restore_points(&copy, head, RestorePointReason::LostCommits).await?;
        let recovery_id = self.runtime.generate_u128();
        let mutation = Arc::new(CopyImport { copy, points, recovery_id });
        // From here on, a swap may apply.
        let keys = std::mem::take(&mut *uploaded_keys.lock());
        let result = self
            .committer
            .commit_mutation(&self.registry.open_namespace(name), mutation, None)
            .await;
        if result.as_ref().is_err_and(CommitError::is_definite) {
            *uploaded_keys.lock() = keys;
        }
        drop(guard);
        result.map(drop)
    }
}

impl Head {
    fn has_lost_rotation(&self, copy: &Self) -> bool {
        copy.log.extension_v5.key_rotated_at_ms > self.log.extension_v5.key_rotated_at_ms
    }
}

struct CopyImport {
    copy: Arc<StoredHead>,
    points: ImportedPoints,
    recovery_id: u128,
}

#[async_trait]
impl Mutation for CopyImport {
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        let copy = &self.copy.head;
        let divergence = head.log.find_divergence(&copy.log).ok_or(CommitError::Stale)?;
        scope.committer.require_version(FormatVersion::V5, "a restore point of lost commits")?;
        self.points.check_head(head)?;
        let is_deleted = head.is_deleted_after(&copy.log);
        // A lost rotation still governs the key.
        if head.has_lost_rotation(copy) {
            head.check_key()?;
            copy.check_key()?;
            if head.get_key().is_some()
                && let Some((contents, key)) = head.contents.as_mut().zip(copy.get_key())
            {
                contents.set_key(key);
                head.log.extension_v5.key_rotated_at_ms = copy.log.extension_v5.key_rotated_at_ms;
            }
        }
        head.supersede_copy(&copy.log, self.recovery_id);
        self.points.add_to_head(head);
        // The snapshot has a new version, which a time from before the last lost write must not select.
        if let Some(contents) = &mut head.contents
            && self.points.get_last_write_time() > Some(contents.updated_at_ms)
        {
            contents.has_only_inherited_rows = contents.is_unchanged_branch();
            contents.record_update(scope.now_ms, false);
        }
        let snapshot_version = self.points.get_lost_version();
        if divergence == Divergence::Proven && snapshot_version.is_some() == copy.contents.is_some()
        {
            if copy.contents.is_none() && head.contents.is_none() {
                // The copy's own deletion may have followed its losses.
                head.select_remaining_loss(Some(
                    is_deleted || copy.get_unpurgeable_version().is_none(),
                ));
            } else {
                let lost = LostCopy { snapshot_version, is_deleted, is_superseded: is_deleted };
                head.log.extension_v5.lost_copy = Some(lost);
            }
        }
        Ok(WriteOutcome::default())
    }
}

impl Lifecycle {
    /// Continues the deletion of the absent namespace `name`. If lost commits have its rows, it records
    /// the deletion, so that a purge erases them.
    pub(super) async fn delete_lost_namespace(
        &self,
        backup: &Backup,
        name: &NamespaceName,
        copy: CopySummary,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        let namespace = self.registry.open_namespace(name);
        let stored = namespace.get_cached_head().stored;
        let is_lost = |commit| stored.head.log.extension.ancestry.lacks_commit(commit);
        let mut has_lost_rows = copy.has_rows && copy.last_commit.is_some_and(is_lost);
        if has_lost_rows {
            // The backup may belong to another store.
            backup.wait_for_attachment().await;
            has_lost_rows = backup.create_write_context().is_ok();
        }
        if !has_lost_rows && stored.head.get_unpurgeable_version().is_none() {
            return Err(EngineError::NamespaceNotFound(name.clone()));
        }
        let context = &create_context(name, RequestClass::Foreground, options.deadline);
        let prepare = |_| ready(Ok(RepeatedDeletion(copy.last_commit)));
        let outcome = self.committer.commit_write(&namespace, &options, context, prepare).await?;
        let sequence = namespace.get_cached_head().stored.head.log.sequence;
        let result = self.catalog.store_head_record(name, sequence, context).await;
        result.map(|()| outcome).map_err(|error| EngineError::UnknownOutcome(error.to_string()))
    }
}

/// Makes a tombstone that of a new deletion. It has the last commit of the namespace's copy.
struct RepeatedDeletion(Option<CommitId>);

impl PreparedMutation for RepeatedDeletion {}

#[async_trait]
impl Mutation for RepeatedDeletion {
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        // The deletion precedes the write that has created the namespace since.
        if head.contents.is_some() {
            return Err(EngineError::NamespaceNotFound(scope.namespace.name.clone()).into());
        }
        scope.check_change()?;
        head.record_deletion(self.0);
        Ok(WriteOutcome::default())
    }
}
