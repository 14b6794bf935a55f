//! Extends a purge to the backup, before it is acknowledged.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coldtier_index::format::FormatVersion;

use super::Backup;
use super::rounds::create_error;
use crate::backup_queue::{Task, format_origins_prefix};
use crate::catalog::objects::parse_segment_names;
use crate::context::create_sweep_context;
use crate::error::{CommitError, is_damaged_head};
use crate::gc::erasure::PurgeCall;
use crate::head::{Head, ObjectName, SUPERSESSION_STEP};
use crate::retention::shared_segments::{CollectionLimits, RetainedSegments};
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
    /// Records `origins` of namespace `name` until its next complete purge. A restart loses the queued
    /// deletions of their objects, which no head then names.
    async fn record_origins(
        &self,
        name: &NamespaceName,
        origins: &BTreeSet<NamespaceName>,
    ) -> Result<()> {
        let (prefix, context) = (format_origins_prefix(name), &create_sweep_context(&self.runtime));
        for origin in origins {
            self.primary.put_object(&format!("{prefix}{origin}"), Bytes::new(), context).await?;
        }
        Ok(())
    }

    async fn read_origins(&self, name: &NamespaceName) -> Result<BTreeSet<NamespaceName>> {
        let (prefix, context) = (format_origins_prefix(name), &create_sweep_context(&self.runtime));
        let entries = self.primary.list_objects(&prefix, None, usize::MAX, context).await?;
        Ok(entries
            .iter()
            .flat_map(|entry| NamespaceName::parse(&entry.key[prefix.len()..]))
            .collect())
    }

    /// Call it before `head` of namespace `name` replaces its `copy`.
    pub(super) async fn record_dropped_origins(
        &self,
        name: &NamespaceName,
        head: &Head,
        copy: &Head,
    ) -> Result<()> {
        let [origins, copied] = [head, copy].map(|head| BTreeSet::from_iter(list_origins(head)));
        self.record_origins(name, &(&copied - &origins)).await
    }

    /// Purges namespace `name` in the primary store, and then in the backup.
    pub(crate) async fn purge_namespace(
        &self,
        name: &NamespaceName,
        call: PurgeCall<'_>,
    ) -> Result<PurgeOutcome> {
        let overflow_count = self.queue.count_overflows();
        // A cluster that writes version 3 has copied nothing.
        let has_copies = || self.format.get_write_version() >= FormatVersion::V4;
        self.wait_for_attachment().await;
        let stored =
            self.catalog.read_uncached_head(name, &create_sweep_context(&self.runtime)).await?;
        let origins = BTreeSet::from_iter(list_origins(&stored.head));
        if has_copies() {
            self.record_origins(name, &origins).await?;
        }
        let mut outcome = self.collector.purge_namespace(name, call).await;
        // The store may have lost all of a namespace.
        let is_lost = matches!(outcome, Err(EngineError::NamespaceNotFound(_)))
            && self.create_write_context().is_ok()
            && self.read_copy(name).await?.etag.is_some();
        if outcome.is_err() && !is_lost {
            return outcome;
        }
        self.check_other_backups().await?;
        if self.is_foreign() || !has_copies() {
            return outcome;
        }
        let deadline = self.runtime.now() + PURGE_TIMEOUT + stored.head.compute_rewrite_timeout();
        let purge = async {
            self.create_write_context()?;
            // A task may have imported the copy since the purge began.
            let generation = stored.head.log.upload_generation + SUPERSESSION_STEP;
            if self.supersede_purged_copy(name).await?
                || self.read_generation(name).await? >= generation
            {
                outcome = self.collector.purge_namespace(name, call).await;
            }
            self.purge_copy(name, outcome.as_mut().map_err(|error| error.clone())?).await
        };
        let purge = self.runtime.run_until(deadline, Box::pin(purge)).await;
        let cause = match purge {
            Ok(Ok(purged_origins)) if self.queue.count_overflows() == overflow_count => {
                let (prefix, context) =
                    (format_origins_prefix(name), create_sweep_context(&self.runtime));
                for origin in purged_origins {
                    self.primary.delete_object(&format!("{prefix}{origin}"), &context).await?;
                }
                return outcome;
            }
            Ok(Err(error)) => error.to_string(),
            _ => self.queue.get_error(name).unwrap_or_else(|| "it is behind".into()),
        };
        Err(create_error(format!(
            "the purge has not reached the backup: {cause}; repeat the purge"
        )))
    }

    async fn read_generation(&self, name: &NamespaceName) -> Result<u64> {
        let stored =
            self.catalog.read_uncached_head(name, &create_sweep_context(&self.runtime)).await?;
        Ok(stored.head.log.upload_generation)
    }

    /// Lets collection decide about the backup's objects of the owned namespace `name`.
    async fn release_own_segments(&self, name: &NamespaceName) -> Result<RetainedSegments> {
        let keys = self.backup_catalog.list_stored_keys(name).await?;
        let head = &self.registry.open_namespace(name).get_cached_head().stored.head;
        let release =
            self.collector.delete_orphaned_segments(name, head, &keys, false, Duration::ZERO);
        release.await.map_err(|error| match error {
            CommitError::Failed(error) => error,
            _ => EngineError::CompactionBehind(name.clone()),
        })
    }

    /// Lets collection decide about the segments of `origin` that only the backup has.
    async fn release_shared_segments(&self, origin: &NamespaceName) -> Result<()> {
        let copied = parse_segment_names(&self.backup_catalog.list_stored_keys(origin).await?);
        let stored = parse_segment_names(&self.catalog.list_stored_keys(origin).await?);
        let segments = Vec::from_iter(copied.into_iter().filter(|name| !stored.contains(name)));
        if segments.is_empty() {
            return Ok(());
        }
        // The copy of an origin with lost commits uses such segments.
        let [copy, stored] = match self.read_both_heads(origin).await {
            Err(error) if is_damaged_head(&error) => return Ok(()),
            result => result?,
        };
        if stored.etag.is_none() || stored.head.log.find_divergence(&copy.head.log).is_some() {
            return Ok(());
        }
        let limits = CollectionLimits::create_unbounded(Duration::ZERO);
        self.retention.delete_shared_segments(origin, segments, limits).await
    }

    /// Waits until the backup has the purged head of namespace `name`, and lacks the unused objects of
    /// that and of its origins. Adds the objects that it retains to `outcome`. Returns the recorded
    /// origins that no later purge needs.
    async fn purge_copy(
        &self,
        name: &NamespaceName,
        outcome: &mut PurgeOutcome,
    ) -> Result<BTreeSet<NamespaceName>> {
        // A running task may still copy objects of an earlier head.
        self.wait_for_task(name, Task::default()).await;
        let origins = self.read_origins(name).await?;
        for origin in origins.iter().filter(|&origin| origin != name) {
            self.release_shared_segments(origin).await?;
        }
        let names = &BTreeSet::from_iter(origins.iter().chain([name]).cloned());
        let mut retained = self.release_own_segments(name).await?;
        // Without a user, a segment awaits the search for branches.
        if retained.values().any(Vec::is_empty) {
            self.retention.wait_for_recovery(name, self.runtime.now() + PURGE_TIMEOUT).await;
            retained = self.release_own_segments(name).await?;
        }
        if retained.values().any(Vec::is_empty) {
            return Err(create_error("the search for the namespace's branches has not completed"));
        }
        outcome.retained_object_count = outcome.retained_object_count.max(retained.len());
        outcome.retaining_branches.extend(retained.into_values().flatten());
        if self.queue.expedite_deletions(names) {
            // They await the copies of branches on any node.
            self.request_flush().await?;
        }
        while self.queue.expedite_deletions(names) {
            self.runtime.sleep(POLL_INTERVAL).await;
        }
        let (retained_count, branches) = self.queue.describe_retained_keys(names);
        outcome.retained_object_count += retained_count;
        outcome.retaining_branches.extend(branches);
        for name in names.iter().filter(|name| self.queue.has_deletions(name)) {
            self.wait_for_task(name, Task::default()).await;
        }
        // A node that has lost the namespace skips its tasks.
        let is_owner = self.ownership.get_activation_time(name.compute_slot()).is_some();
        let origins = if retained_count == 0 { origins } else { BTreeSet::new() };
        is_owner.then_some(origins).ok_or_else(|| create_error("the namespace has moved"))
    }

    /// Runs `task` of namespace `name` now, and waits for its success.
    pub(super) async fn wait_for_task(&self, name: &NamespaceName, task: Task) {
        let token = Arc::new(());
        self.queue.add_task(name, Task { tokens: vec![token.clone()], ..task });
        while Arc::strong_count(&token) > 1 {
            self.runtime.sleep(POLL_INTERVAL).await;
        }
    }
}
