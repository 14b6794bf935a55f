//! Restore points and backups.

use coldtier_index::model::QueryRequest;

use crate::backup::Backup;
use crate::backup::store::{SlotLister, list_group_slots};
use crate::context::create_sweep_context;
use crate::environment::Environment;
use crate::head::Log;
use crate::{
    BackupRestoreRequest, BackupStatus, Engine, EngineError, NamespaceName, QueryOutcome,
    RestorePointList, Result, SnapshotSelector, WriteOptions, WriteOutcome,
};

impl Engine {
    /// Describes the restore points of namespace `name`, which may be deleted.
    pub async fn list_restore_points(&self, name: &NamespaceName) -> Result<RestorePointList> {
        self.retention.list_restore_points(name).await
    }

    /// Answers a query from the snapshot that `selector` names.
    pub async fn query_restore_point(
        &self,
        name: &NamespaceName,
        request: QueryRequest,
        selector: SnapshotSelector,
    ) -> Result<QueryOutcome> {
        self.query_service.query_restore_point(name, request, selector).await
    }

    /// Atomically gives namespace `name`, which may be deleted, the rows and the schema of the
    /// snapshot that `selector` names.
    pub async fn restore_namespace(
        &self,
        name: &NamespaceName,
        selector: SnapshotSelector,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        self.lifecycle.restore_namespace(name, selector, options).await
    }

    /// Returns the bytes by which a snapshot of namespace `source` exceeds the rows of `destination`. It
    /// is selected as by a restore, which `is_from_backup` or not.
    pub async fn estimate_added_bytes(
        &self,
        source: &NamespaceName,
        selector: Option<SnapshotSelector>,
        is_from_backup: bool,
        destination: &NamespaceName,
    ) -> Result<u64> {
        let backup = is_from_backup.then(|| self.get_backup()).transpose()?;
        self.lifecycle.estimate_added_bytes(backup, source, selector, destination).await
    }

    /// Reports whether a purge can remove data that would otherwise be recoverable.
    pub fn keeps_deleted_data(&self) -> bool {
        self.backup.is_some() || self.committer.creates_restore_points(&Log::default())
    }

    /// Describes the backup as of a few seconds ago, unless this node has none.
    pub fn get_backup_status(&self) -> Option<BackupStatus> {
        self.backup.as_ref().map(|backup| backup.get_status())
    }

    /// Like [`Self::get_backup_status`]. If the backup lags, it also looks for owners that lack it.
    pub async fn diagnose_backup(&self) -> Result<BackupStatus> {
        Ok(self.get_backup()?.diagnose_backup().await)
    }

    /// Makes all nodes copy their changes now. Returns the [`BackupStatus::complete_until_ms`] from
    /// which the backup has every write that was acknowledged before this call.
    pub async fn request_backup(&self) -> Result<i64> {
        self.get_backup()?.request_flush().await
    }

    /// Makes the backup belong to this store, which has replaced the one of which it is a copy.
    pub async fn adopt_backup(&self) -> Result<()> {
        self.get_backup()?.adopt_backup().await
    }

    /// Atomically gives namespace `name` a snapshot in the backup. The time of its copy does not count
    /// toward the deadline.
    pub async fn restore_from_backup(
        &self,
        request: &BackupRestoreRequest,
        name: &NamespaceName,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        self.lifecycle.restore_from_backup(self.get_backup()?, request, name, options).await
    }

    /// Lets the backup replace its copy of namespace `name`, although the store has lost commits of it.
    pub async fn overwrite_backup(
        &self,
        name: &NamespaceName,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        self.lifecycle.overwrite_backup(self.get_backup()?, name, options).await
    }

    /// Copies what the backup lacks of namespace `name`, which includes a damaged head. It discards no
    /// lost commits. The outcome describes the copy.
    pub async fn repair_backup(
        &self,
        name: &NamespaceName,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        options.position.as_ref().inspect(|position| position.mark_unordered());
        self.get_backup()?.repair_copy(name, options.deadline).await
    }

    /// Returns the names with `prefix` that have a head, including a tombstone, in the store or in the
    /// backup. `group` is below [`crate::SLOT_GROUP_COUNT`]. It lists all keys of that group.
    pub async fn list_stored_namespaces(
        &self,
        prefix: &str,
        group: u16,
        is_in_backup: bool,
    ) -> Result<Vec<NamespaceName>> {
        let Environment { storage, runtime, .. } = &self.environment;
        let storage = if is_in_backup { &self.get_backup()?.storage } else { storage };
        let (mut lister, mut names) = (SlotLister::new(storage), Vec::new());
        for slot in list_group_slots(group) {
            let mut listed =
                lister.list_slot(slot, || create_sweep_context(runtime)).await?.namespaces;
            listed
                .retain(|name, listed| listed.head.is_some() && name.as_str().starts_with(prefix));
            names.extend(listed.into_keys());
        }
        Ok(names)
    }

    fn get_backup(&self) -> Result<&Backup> {
        let create_error = || EngineError::InvalidRequest("the node has no --backup-store".into());
        self.backup.as_deref().ok_or_else(create_error)
    }
}
