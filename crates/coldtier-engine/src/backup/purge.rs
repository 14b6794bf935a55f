//! Extends a purge to the backup, before it is acknowledged.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use coldtier_index::format::FormatVersion;

use super::Backup;
use super::rounds::create_error;
use crate::backup_queue::Task;
use crate::context::create_sweep_context;
use crate::error::CommitError;
use crate::head::{Head, ObjectName};
use crate::{EngineError, NamespaceName, PurgeOutcome, Result};

/// Covers the rounds that a shared object waits for, and is below the SDKs' timeout.
const PURGE_TIMEOUT: Duration = Duration::from_secs(45);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the namespaces whose objects `head` uses, or has recently used.
fn list_origins(head: &Head) -> impl Iterator<Item = NamespaceName> {
    let garbage = head.log.garbage.iter().map(|garbage| garbage.object.clone());
    head.list_required_objects().into_keys().chain(garbage).filter_map(|object| match object {
        ObjectName::Shared(origin, _) => Some(origin),
        _ => None,
    })
}

impl Backup {
    /// Purges namespace `name` in the primary store, and then in the backup.
    pub(crate) async fn purge_namespace(&self, name: &NamespaceName) -> Result<PurgeOutcome> {
        let overflow_count = self.queue.count_overflows();
        let stored =
            self.catalog.read_uncached_head(name, &create_sweep_context(&self.runtime)).await?;
        let mut names = BTreeSet::from_iter(list_origins(&stored.head).chain([name.clone()]));
        let mut outcome = self.collector.purge_namespace(name).await?;
        self.check_other_backups().await?;
        // A cluster that writes version 3 has copied nothing.
        if self.is_foreign() || self.format.get_write_version() < FormatVersion::V4 {
            return Ok(outcome);
        }
        let deadline = self.runtime.now() + PURGE_TIMEOUT + stored.head.compute_rewrite_timeout();
        let purge = async {
            self.create_write_context()?;
            if self.supersede_deleted_copy(name).await? {
                outcome = self.collector.purge_namespace(name).await?;
            }
            self.purge_copy(name, &mut names).await
        };
        let purge = self.runtime.run_until(deadline, Box::pin(purge)).await;
        let cause = match purge {
            Ok(Ok(())) if self.queue.count_overflows() == overflow_count => return Ok(outcome),
            Ok(Err(error)) => error.to_string(),
            _ => self.queue.get_error(name).unwrap_or_else(|| "it is behind".into()),
        };
        Err(create_error(format!(
            "the purge has not reached the backup: {cause}; repeat the purge"
        )))
    }

    /// Waits until the backup has the purged head of namespace `name`, and lacks the unused objects of
    /// `names`, which include that namespace and its origins.
    async fn purge_copy(
        &self,
        name: &NamespaceName,
        names: &mut BTreeSet<NamespaceName>,
    ) -> Result<()> {
        names.extend(list_origins(&self.read_copy(name).await?.head));
        // A running task may still copy objects of an earlier head.
        self.wait_for_task(name).await;
        let keys = self.backup_catalog.list_stored_keys(name).await?;
        let stored = self.registry.open_namespace(name).get_cached_head().stored;
        let release = self.collector.delete_orphaned_segments(
            name,
            &stored.head,
            &keys,
            false,
            Duration::ZERO,
        );
        release.await.map_err(|error| match error {
            CommitError::Failed(error) => error,
            _ => EngineError::CompactionBehind(name.clone()),
        })?;
        if self.queue.has_deferred_deletions(names) {
            // The watermark that they await is set by the next round.
            self.runtime.sleep(self.get_round_interval()).await;
            self.request_flush().await?;
        }
        while self.queue.has_deferred_deletions(names) {
            self.runtime.sleep(POLL_INTERVAL).await;
        }
        for name in names.iter().filter(|name| self.queue.has_deletions(name)) {
            self.wait_for_task(name).await;
        }
        // A node that has lost the namespace skips its tasks.
        let is_owner = self.ownership.get_activation_time(name.compute_slot()).is_some();
        is_owner.then_some(()).ok_or_else(|| create_error("the namespace has moved"))
    }

    /// Runs a task of namespace `name` now, and waits for its success.
    async fn wait_for_task(&self, name: &NamespaceName) {
        let token = Arc::new(());
        self.queue.add_task(name, Task { tokens: vec![token.clone()], ..Task::default() });
        while Arc::strong_count(&token) > 1 {
            self.runtime.sleep(POLL_INTERVAL).await;
        }
    }
}
