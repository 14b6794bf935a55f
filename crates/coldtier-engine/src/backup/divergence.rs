//! Keeps a copy whose commits the primary store has lost. See `journal/lost-commits.md`.
//!
//! A head replaces its copy only if it descends from it. An import of the copy as a restore point, a
//! restore from the backup, an explicit overwrite and the purge of a deleted namespace make it so, by
//! [`Head::supersede_copy`].

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coldtier_index::format::FormatVersion;
use coldtier_runtime::Instant;
use coldtier_storage::Storage;

use super::Backup;
use super::rounds::create_error;
use super::store::{create_store_context, read_head};
use crate::backup_queue::Task;
use crate::commit::{CommitScope, Mutation, PreparedMutation};
use crate::context::{compute_remaining_time, create_sweep_context};
use crate::error::{CommitError, CommitResult};
use crate::head::{CommitId, Contents, Divergence, Head, Log, StoredHead};
use crate::{BackupStatus, EngineError, NamespaceName, Result, RowCounts, WriteOutcome};

/// A deletion waits this long for the backup. Afterwards a purge keeps the commits of a diverged copy.
const COPY_READ_TIMEOUT: Duration = Duration::from_secs(2);

/// What a deletion needs of the namespace's copy.
#[derive(Clone, Copy, Default)]
pub(crate) struct CopySummary {
    pub(crate) last_commit: Option<CommitId>,
    /// Whether it has rows that no client has deleted.
    pub(crate) has_rows: bool,
}

/// Commits the snapshots of a diverged copy as restore points.
#[async_trait]
pub(crate) trait CopyImporter: Send + Sync {
    /// Makes a successor of `head`, of the owned namespace `name`, supersede its `copy` in `backup`.
    async fn import_copy(
        &self,
        backup: &Storage,
        name: &NamespaceName,
        copy: &Arc<StoredHead>,
        head: &Head,
    ) -> CommitResult<()>;
}

fn describe_loss(name: &NamespaceName, divergence: Divergence, version: Option<u64>) -> String {
    let verb = if divergence == Divergence::Proven { "has lost" } else { "may have lost" };
    let snapshot =
        version.map_or("its deletion".into(), |version| format!("snapshot_version {version}"));
    format!(
        "the primary store {verb} commits of {name}, so the backup keeps {snapshot}; run `coldtier \
         restore {name} --from-backup` to get it back, or `coldtier backup --overwrite {name}` to \
         discard it"
    )
}

impl Head {
    /// Describes the commits of namespace `name` that this head lacks, and that its `copy` or one of
    /// its restore points has.
    pub(super) fn describe_lost_commits(
        &self,
        name: &NamespaceName,
        copy: &Self,
    ) -> Option<String> {
        let loss = match self.log.find_divergence(&copy.log) {
            Some(divergence) => describe_loss(name, divergence, Some(copy.log.snapshot_version)),
            None => describe_loss(name, Divergence::Proven, self.get_lost_copy()?.snapshot_version),
        };
        Some(loss + BackupStatus::CONTINUATION_SUFFIX)
    }
}

impl Log {
    /// Fails unless this log of namespace `name` may replace the `copy` in the backup.
    pub(super) fn check_descent(&self, name: &NamespaceName, copy: &Self) -> Result<()> {
        let Some(divergence) = self.find_divergence(copy) else { return Ok(()) };
        Err(create_error(describe_loss(name, divergence, Some(copy.snapshot_version))))
    }

    /// Reports whether this log, which descends from `copy`, has further swaps. One that has superseded
    /// its copy may have a lower sequence.
    pub(super) fn is_newer_than(&self, copy: &Self) -> bool {
        let [commit, copied] = [self, copy].map(|log| log.extension.ancestry.get_last_commit());
        commit != copied || self.sequence > copy.sequence
    }
}

/// Lets the backup replace `copy`. It changes no row.
pub(crate) struct CopyOverwrite {
    pub(crate) copy: Arc<StoredHead>,
    pub(crate) recovery_id: u128,
    pub(crate) requires_tombstone: bool,
    /// Whether it discards the head's lost copy instead, if the head descends from `copy`.
    pub(crate) discards_lost_copy: bool,
}

impl PreparedMutation for CopyOverwrite {}

#[async_trait]
impl Mutation for CopyOverwrite {
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        scope.check_change()?;
        if self.requires_tombstone && head.contents.is_some() {
            head.log.check_descent(&scope.namespace.name, &self.copy.head.log)?;
        }
        if self.discards_lost_copy && head.log.find_divergence(&self.copy.head.log).is_none() {
            head.discard_lost_copy(scope.now_ms);
        }
        head.select_remaining_loss(None);
        head.supersede_copy(&self.copy.head.log, self.recovery_id);
        let upserted = head.contents.as_ref().map_or(0, Contents::count_rows);
        let row_counts = RowCounts { upserted, ..RowCounts::default() };
        Ok(WriteOutcome { row_counts, ..WriteOutcome::default() })
    }
}

impl Backup {
    /// Returns the backup's head of namespace `name`; the default one if it is absent or damaged.
    pub(crate) async fn read_copy(&self, name: &NamespaceName) -> Result<Arc<StoredHead>> {
        match read_head(&self.storage, name, &[], &create_store_context(&self.runtime)).await {
            Err(EngineError::CorruptHead { .. }) => Ok(Arc::default()),
            result => result,
        }
    }

    /// Returns the default summary unless the backup answers.
    pub(crate) async fn read_copy_summary(&self, name: &NamespaceName) -> CopySummary {
        if !self.may_be_reachable() {
            return CopySummary::default();
        }
        let read =
            self.runtime.run_until(self.runtime.now() + COPY_READ_TIMEOUT, self.read_copy(name));
        let Ok(Ok(copy)) = read.await else { return CopySummary::default() };
        CopySummary {
            last_commit: copy.head.log.extension.ancestry.get_last_commit(),
            has_rows: copy.head.contents.is_some() || copy.head.get_unpurgeable_version().is_some(),
        }
    }

    /// Waits until the head of namespace `name` has the snapshots of its diverged copy as restore points.
    pub(crate) async fn wait_for_import(
        &self,
        name: &NamespaceName,
        deadline: Instant,
    ) -> Result<()> {
        let task = Task { needs_read: true, needs_import: true, ..Task::default() };
        self.runtime.run_until(deadline, self.wait_for_task(name, task)).await.map_err(|_| {
            let cause = self.queue.get_error(name).unwrap_or_else(|| "their copy continues".into());
            create_error(format!("the lost commits of {name} are no restore points yet: {cause}"))
        })
    }

    /// Returns the copy of namespace `name`, and a head that is at least as new unless commits are lost.
    pub(super) async fn read_both_heads(
        &self,
        name: &NamespaceName,
    ) -> Result<[Arc<StoredHead>; 2]> {
        let copy = self.read_copy(name).await?;
        let context = create_sweep_context(&self.runtime);
        Ok([copy, self.catalog.read_uncached_head(name, &context).await?])
    }

    /// Reports whether `head` must supersede its diverged `copy` now. Without a commit of its own, it
    /// leaves the copy as it is, which a promotion then serves, until that has rows to erase.
    pub(super) fn needs_import(&self, head: &Head, copy: &Head) -> bool {
        let points = copy.log.get_restore_points().list_entries();
        let point_times =
            points.map(|point| point.first_deletion_ms.unwrap_or(point.replaced_at_ms));
        let times = copy.contents.iter().flat_map(|contents| contents.deletion_times_ms.values());
        let is_overdue = |time_ms| {
            compute_remaining_time(&self.runtime, time_ms, self.config.get_rewrite_delay())
                .is_zero()
        };
        head.log.has_commits_beyond(&copy.log) || point_times.chain(times.copied()).any(is_overdue)
    }

    /// Makes `head` of namespace `name` supersede its diverged `copy`, without the loss of a snapshot.
    pub(super) async fn import_copy(
        &self,
        name: &NamespaceName,
        copy: &Arc<StoredHead>,
        head: &Head,
    ) -> CommitResult<()> {
        let Err(divergence) = head.log.check_descent(name, &copy.head.log) else { return Ok(()) };
        if self.format.get_write_version() < FormatVersion::V5 {
            return Err(divergence.into());
        }
        tracing::warn!(namespace = %name, %divergence, "the backup's copy becomes a restore point");
        self.importer.import_copy(&self.storage, name, copy, head).await.map_err(
            |error| match error {
                CommitError::Failed(cause) => {
                    create_error(format!("{divergence}; it cannot become a restore point: {cause}"))
                        .into()
                }
                error => error,
            },
        )
    }

    /// Lets a purge reach a copy with lost commits. Unless namespace `name` was deleted since, they
    /// become a restore point that the purge keeps. Returns whether there is such a copy.
    pub(super) async fn supersede_purged_copy(&self, name: &NamespaceName) -> Result<bool> {
        let [copy, stored] = self.read_both_heads(name).await?;
        let (head, copied_log) = (&stored.head, &copy.head.log);
        if head.log.find_divergence(copied_log).is_none() {
            return Ok(false);
        }
        if head.contents.is_some() || !head.is_deleted_after(copied_log) {
            self.wait_for_task(
                name,
                Task { needs_read: true, needs_import: true, ..Task::default() },
            )
            .await;
            return Ok(true);
        }
        self.retention.add_holders_of_copy(name, &self.storage, &copy.head.log).await?;
        let recovery_id = self.runtime.generate_u128();
        let overwrite = Arc::new(CopyOverwrite {
            copy,
            recovery_id,
            requires_tombstone: true,
            discards_lost_copy: false,
        });
        let namespace = self.registry.open_namespace(name);
        match self.committer.commit_mutation(&namespace, overwrite, None).await {
            Ok(_) => Ok(true),
            Err(CommitError::Failed(error)) => Err(error),
            Err(_) => Err(EngineError::CompactionBehind(name.clone())),
        }
    }
}
