//! Discards the latest loss of commits, and no earlier one.

use std::sync::Arc;

use coldtier_storage::RequestClass;

use super::Lifecycle;
use crate::backup::Backup;
use crate::backup::divergence::CopyOverwrite;
use crate::context::create_context;
use crate::error::{CommitError, is_damaged_head};
use crate::head::{Divergence, Head, StoredHead};
use crate::{EngineError, NamespaceName, Result, WriteOptions, WriteOutcome};

/// Reports whether the diverged `copy` has an earlier loss that `head` lacks.
fn has_earlier_loss(copy: &Head, head: &Head) -> bool {
    head.log.find_divergence(&copy.log).is_some()
        && copy.get_unpurgeable_version().is_some()
        && copy.list_lost_points().any(|point| head.list_lost_points().all(|own| own != point))
}

impl Lifecycle {
    /// Implements [`crate::Engine::overwrite_backup`].
    pub(crate) async fn overwrite_backup(
        &self,
        backup: &Backup,
        name: &NamespaceName,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        if backup.is_foreign() {
            return Err(EngineError::InvalidRequest("this cluster only reads the backup".into()));
        }
        let namespace = self.registry.open_namespace(name);
        let context = &create_context(name, RequestClass::Foreground, options.deadline);
        self.ownership.acquire_commit_permit(namespace.slot, options.deadline).await?;
        // This node's cached head may have lost commits too, and so may those of other nodes.
        let (stored, lost_head) = match self.head_cache.read_head(&namespace, context).await {
            Err(error) if is_damaged_head(&error) => {
                let cached = namespace.get_cached_head().stored;
                (self.head_cache.reload_head(&namespace, context).await?, Some(cached))
            }
            result => (result?, None),
        };
        // The import keeps the earlier loss, and makes the latest one the head's lost copy.
        let copy = backup.read_copy(name).await?;
        let needs_import = has_earlier_loss(&copy.head, &stored.head);
        // No other diverged copy becomes a restore point that the head's lost copy names.
        let may_be_imported =
            (stored.head.log.find_divergence(&copy.head.log)).is_none_or(|divergence| {
                divergence == Divergence::Proven && copy.head.contents.is_some()
            });
        drop(copy);
        if needs_import {
            backup.wait_for_import(name, options.deadline).await?;
        }
        let create_overwrite = |copy, discards_lost_copy| CopyOverwrite {
            copy,
            recovery_id: self.runtime.generate_u128(),
            requires_tombstone: false,
            discards_lost_copy,
        };
        let discards_lost_copy = may_be_imported && (needs_import || lost_head.is_none());
        if let Some(lost_head) = lost_head
            && let Err(CommitError::Failed(error)) = (self.committer)
                .commit_mutation(&namespace, Arc::new(create_overwrite(lost_head, false)), None)
                .await
        {
            return Err(error);
        }
        let prepare = |current: Arc<StoredHead>| async move {
            let copy = backup.read_copy(name).await?;
            if copy.etag.is_none() {
                current.head.get_possibly_sealed_contents(name)?;
            }
            if current.head.log.find_divergence(&copy.head.log).is_some() {
                self.retention.add_holders_of_copy(name, &backup.storage, &copy.head.log).await?;
            }
            Ok(create_overwrite(copy, discards_lost_copy))
        };
        self.committer.commit_write(&namespace, &options, context, prepare).await
    }
}
