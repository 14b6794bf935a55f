//! Keeps a copy whose commits the primary store has lost, until an operator decides about it.
//!
//! A head replaces its copy only if it descends from it. A restore from the backup, an explicit
//! overwrite and the purge of a deleted namespace make it so, by [`Head::supersede_copy`].

use std::sync::Arc;

use async_trait::async_trait;

use super::Backup;
use super::rounds::create_error;
use super::store::{create_store_context, read_head};
use crate::commit::{CommitScope, Mutation, PreparedMutation};
use crate::context::create_sweep_context;
use crate::error::{CommitError, CommitResult};
use crate::head::{Contents, Divergence, Head, Log, StoredHead};
use crate::{EngineError, NamespaceName, Result, RowCounts, WriteOutcome};

impl Log {
    /// Fails unless this log of namespace `name` may replace the `copy` in the backup.
    pub(super) fn check_descent(&self, name: &NamespaceName, copy: &Self) -> Result<()> {
        let cause = match self.find_divergence(copy) {
            None => return Ok(()),
            Some(Divergence::Proven) => "the primary store has lost commits",
            Some(Divergence::Possible) => "the primary store may have lost commits",
        };
        Err(create_error(format!(
            "{cause} of {name}, so the backup keeps snapshot_version {}; run `coldtier restore {name} \
             --from-backup` to get it back, or `coldtier backup --overwrite {name}` to discard it",
            copy.snapshot_version
        )))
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
}

impl PreparedMutation for CopyOverwrite {}

#[async_trait]
impl Mutation for CopyOverwrite {
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        scope.check_change()?;
        if self.requires_tombstone && head.contents.is_some() {
            head.log.check_descent(&scope.namespace.name, &self.copy.head.log)?;
        }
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

    /// Returns the copy of namespace `name`, and a head that is at least as new unless commits are lost.
    pub(super) async fn read_both_heads(
        &self,
        name: &NamespaceName,
    ) -> Result<[Arc<StoredHead>; 2]> {
        let copy = self.read_copy(name).await?;
        let context = create_sweep_context(&self.runtime);
        Ok([copy, self.catalog.read_uncached_head(name, &context).await?])
    }

    /// Lets a purge reach a copy with lost commits if namespace `name` is deleted, and fails if it is
    /// not. Returns whether there is such a copy.
    pub(super) async fn supersede_deleted_copy(&self, name: &NamespaceName) -> Result<bool> {
        let [copy, stored] = self.read_both_heads(name).await?;
        if stored.head.log.find_divergence(&copy.head.log).is_none() {
            return Ok(false);
        }
        self.retention.add_holders_of_copy(name, &self.storage, &copy.head.log).await?;
        let recovery_id = self.runtime.generate_u128();
        let overwrite = Arc::new(CopyOverwrite { copy, recovery_id, requires_tombstone: true });
        let namespace = self.registry.open_namespace(name);
        match self.committer.commit_mutation(&namespace, overwrite, None).await {
            Ok(_) => Ok(true),
            Err(CommitError::Failed(error)) => Err(error),
            Err(_) => Err(EngineError::CompactionBehind(name.clone())),
        }
    }
}
