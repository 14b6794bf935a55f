//! Reads all checkpoints of a head, and commits changes to them.

use std::collections::BTreeSet;
use std::sync::Arc;

use async_trait::async_trait;
use coldtier_index::format::FormatVersion;

use super::Retention;
use super::graph::CheckpointSet;
use crate::commit::{CommitScope, Mutation};
use crate::error::CommitResult;
use crate::head::{Checkpoint, Head, IndexRecord, Log};
use crate::{EngineError, NamespaceName, OwnershipError, Result, WriteOutcome};

/// Fails unless the swap stores the checkpoint table.
pub(super) fn check_write_version(scope: &CommitScope<'_>) -> Result<()> {
    if scope.committer.format.get_write_version() >= FormatVersion::V4 {
        return Ok(());
    }
    let message = "the namespace's owner does not write format version 4 yet";
    Err(EngineError::from(OwnershipError::Unavailable(message.into())))
}

/// Applies a function of the log and the commit's time.
struct TableChange<F>(F);

#[async_trait]
impl<F: Fn(&mut Log, i64) -> CommitResult<()> + Send + Sync + 'static> Mutation for TableChange<F> {
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        check_write_version(scope)?;
        self.0(&mut head.log, scope.now_ms).map(|()| WriteOutcome::default())
    }
}

impl Retention {
    /// Commits `change`, which gets the commit's time, to the owned namespace `name`.
    pub(super) async fn commit_table_change(
        &self,
        name: &NamespaceName,
        change: impl Fn(&mut Log, i64) -> CommitResult<()> + Send + Sync + 'static,
    ) -> CommitResult<Arc<Head>> {
        let namespace = self.registry.open_namespace(name);
        Ok(self
            .committer
            .commit_mutation(&namespace, Arc::new(TableChange(change)), None)
            .await?
            .head)
    }

    /// Returns the checkpoints of namespace `name`, whose head has `log`, or `None` instead of reading
    /// more than `count_max`.
    pub(super) async fn read_checkpoints(
        &self,
        name: &NamespaceName,
        log: &Log,
        count_max: usize,
    ) -> Result<Option<CheckpointSet>> {
        let table = &log.extension.checkpoints;
        if table.count_checkpoints() > count_max {
            return Ok(None);
        }
        let mut set = self.read_table(name, log).await?;
        if !table.has_imported_references {
            let Some(references) = self.read_references(name, log, count_max).await? else {
                return Ok(None);
            };
            set.checkpoints.extend(references.checkpoints);
            set.is_incomplete |= references.is_incomplete;
        }
        Ok(Some(set))
    }

    /// Like [`Self::read_checkpoints`], without the references that await their import.
    pub(super) async fn read_table(
        &self,
        name: &NamespaceName,
        log: &Log,
    ) -> Result<CheckpointSet> {
        let table = &log.extension.checkpoints;
        let (mut checkpoints, lost_pages) = self.read_pages(name, &table.pages).await?;
        checkpoints.extend(table.inline.iter().cloned());
        let is_incomplete = table.recovery.is_some() || !lost_pages.is_empty();
        Ok(CheckpointSet { checkpoints, is_incomplete })
    }

    /// Adds the branches of format version 3 to the table of the owned namespace `name`: all of them
    /// once, and later those in `listed` that it lacks. Returns the new head, if it has changed `log`.
    pub(crate) async fn import_references(
        &self,
        name: &NamespaceName,
        log: &Log,
        listed: BTreeSet<Checkpoint>,
    ) -> CommitResult<Option<Arc<Head>>> {
        let table = &log.extension.checkpoints;
        if self.format.get_write_version() < FormatVersion::V4
            || (table.has_imported_references && listed.is_empty())
        {
            return Ok(None);
        }
        let set = if table.has_imported_references {
            let checkpoints = &listed - &self.read_table(name, log).await?.checkpoints;
            if checkpoints.is_empty() {
                return Ok(None);
            }
            CheckpointSet { checkpoints, is_incomplete: false }
        } else {
            // No reference that is stored after a head of version 4 becomes a branch.
            if log.format_version < FormatVersion::V4 {
                self.commit_table_change(name, |_, _| Ok(())).await?;
            }
            self.read_references(name, log, usize::MAX).await?.unwrap_or_default()
        };
        let recovery_id = self.runtime.generate_u128();
        let import = move |log: &mut Log, _| {
            let table = &mut log.extension.checkpoints;
            table.inline.extend(set.checkpoints.iter().cloned());
            if set.is_incomplete && !table.has_imported_references {
                table.record_loss(recovery_id);
            }
            (table.has_imported_references, log.index_record) = (true, IndexRecord::default());
            Ok(())
        };
        self.commit_table_change(name, import).await.map(Some)
    }

    /// Removes the `unused` checkpoints of the owned namespace `name`, whose head had `log`. The heads
    /// of `branches` have shown that.
    pub(super) async fn remove_checkpoints(
        self: &Arc<Self>,
        name: &NamespaceName,
        log: &Log,
        mut unused: BTreeSet<Checkpoint>,
        branches: &BTreeSet<NamespaceName>,
    ) -> CommitResult<()> {
        let table = &log.extension.checkpoints;
        self.delete_references(name, log, &unused).await?;
        if table.has_imported_references && self.backup_queue.is_enabled() {
            self.backup_queue.release_checkpoints(name, std::mem::take(&mut unused), branches);
        }
        if !table.has_imported_references || (unused.is_empty() && !self.needs_spill(log)) {
            return Ok(());
        }
        self.remove_unused_checkpoints(name, unused).await
    }

    /// Removes `unused` from the table of the owned namespace `name`, and spills it if it is large.
    pub(crate) async fn remove_unused_checkpoints(
        &self,
        name: &NamespaceName,
        unused: BTreeSet<Checkpoint>,
    ) -> CommitResult<()> {
        let namespace = self.registry.open_namespace(name);
        let _guard = namespace.checkpoint_page_lock.lock().await;
        self.rewrite_table(&namespace, unused.clone()).await?;
        if !unused.is_empty() {
            self.remove_holders(name, &namespace.get_cached_head().stored.head.log, &unused)
                .await?;
        }
        Ok(())
    }
}
