//! Removes deleted data from the store, by a deadline or on request. See `journal/erasure.md`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coldtier_runtime::Instant;
use coldtier_storage::{RequestClass, keys};
use tokio::sync::oneshot;

use super::Collector;
use crate::build::size_bound::SizeBound;
use crate::catalog::objects::parse_segment_names;
use crate::commit::{CommitScope, HeadRewrite, Mutation};
use crate::context::{
    MAINTENANCE_TIMEOUT, compute_remaining_time, create_context, create_sweep_context,
};
use crate::error::{CommitError, CommitResult};
use crate::head::{Garbage, Head, HeadSegment, ObjectName, RestorePoint};
use crate::namespace::Namespace;
use crate::retention::shared_segments::{CollectionLimits, PURGED_TIME_MS, RetainedSegments};
use crate::{
    EngineError, Idempotency, NamespaceName, OwnershipError, PurgeOutcome, Result, WriteOutcome,
    WritePosition,
};

const RETRY_DELAY: Duration = Duration::from_secs(2);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);

/// The sweep waits for one namespace's rewrite for its interval divided by this.
const SWEEP_WAIT_DIVISOR: u32 = 256;
/// A purge waits this long for the audit or the recovery of checkpoints, which then continues in the background.
/// It covers the listing of all slots at 80 ms each, and is below the SDKs' timeout.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(50);

/// The call for which a purge runs.
#[derive(Clone, Copy, Default)]
pub(crate) struct PurgeCall<'a> {
    pub(crate) position: Option<&'a WritePosition>,
    pub(crate) idempotency: Option<Idempotency>,
}

impl Collector {
    /// Implements [`crate::Engine::purge_namespace`].
    pub(crate) async fn purge_namespace(
        &self,
        name: &NamespaceName,
        call: PurgeCall<'_>,
    ) -> Result<PurgeOutcome> {
        let deadline = self.runtime.now() + MAINTENANCE_TIMEOUT;
        let namespace = self.registry.open_namespace(name);
        self.ownership.acquire_commit_permit(namespace.slot, deadline).await?;
        let context = create_context(name, RequestClass::Foreground, deadline);
        let stored = self.head_cache.read_head(&namespace, &context).await?;
        stored.head.check_key()?;
        // A failed first write leaves segments, but no head.
        if stored.etag.is_none()
            && parse_segment_names(&self.catalog.list_stored_keys(name).await?).is_empty()
        {
            return Err(EngineError::NamespaceNotFound(name.clone()));
        }
        let deadline = deadline + MAINTENANCE_TIMEOUT + stored.head.compute_rewrite_timeout();
        self.run_purge(&namespace, call, deadline).await.map_err(|error| match error {
            CommitError::Failed(error) => error,
            _ => EngineError::CompactionBehind(name.clone()),
        })
    }

    /// Waits for a proof that the client of the purge at `position` still waits for it.
    async fn confirm_purge(
        &self,
        namespace: &Namespace,
        position: Option<&WritePosition>,
    ) -> Result<()> {
        let Some(origin) = position.and_then(WritePosition::get_origin) else { return Ok(()) };
        let deadline = self.runtime.now() + CONFIRMATION_TIMEOUT;
        let answer = tokio::select! {
            biased;
            answer = self.runtime.run_until(deadline, origin.confirm_client()) => answer,
            () = self.committer.wait_until_moved(namespace) => Ok(Err(OwnershipError::NotOwner)),
        };
        let message = "the purge was refused: its client has not confirmed that it still waits";
        answer.unwrap_or(Ok(None))?.ok_or_else(|| OwnershipError::Unavailable(message.into()))?;
        Ok(())
    }

    async fn run_purge(
        &self,
        namespace: &Arc<Namespace>,
        PurgeCall { position, idempotency }: PurgeCall<'_>,
        deadline: Instant,
    ) -> CommitResult<PurgeOutcome> {
        let list_points = || {
            let stored = namespace.get_cached_head().stored;
            Vec::from_iter(stored.head.log.get_restore_points().list_entries().copied())
        };
        let confirmed_points = list_points();
        self.confirm_purge(namespace, position).await?;
        self.segment_writer.wait_for_prebuilds(&namespace.name, deadline).await?;
        // A merge that began before the deletion passes the row to its output, hence a second pass.
        for _ in 0..2 {
            let ids = list_segments_to_purge(&namespace.get_cached_head().stored.head);
            self.rewrite_segments(namespace, &ids, deadline).await?;
        }
        loop {
            // A restore point from after this has no row that was deleted before the purge.
            let expiry = Arc::new(GarbageExpiry { points: list_points(), idempotency });
            // A purge whose client has given up must not remove the restore point of a newer write.
            if expiry.points.iter().any(|point| !confirmed_points.contains(point)) {
                self.confirm_purge(namespace, position).await?;
            }
            if expiry.points.is_empty() && idempotency.is_none() {
                break;
            }
            match self.committer.commit_mutation(namespace, expiry, None).await {
                Err(CommitError::Stale) if self.runtime.now() < deadline => {}
                result => break result.map(drop)?,
            }
        }
        self.segment_writer.wait_for_cleanups(namespace, deadline).await?;
        let name = &namespace.name;
        self.retention.end_pins(namespace).await?;
        let is_shared = |garbage: &Garbage| {
            matches!(garbage.object, ObjectName::Shared(..))
                && garbage.replaced_at_ms != PURGED_TIME_MS
        };
        if namespace.get_cached_head().stored.head.log.garbage.iter().any(is_shared) {
            let expiry = Arc::new(GarbageExpiry { points: Vec::new(), idempotency: None });
            self.committer.commit_mutation(namespace, expiry, None).await?;
        }
        let limits = CollectionLimits::create_unbounded(Duration::ZERO);
        let stored = namespace.get_cached_head().stored;
        let audit_deadline = self.runtime.now() + RECOVERY_TIMEOUT;
        if stored.head.log.garbage.iter().any(|g| matches!(g.object, ObjectName::Shared(..))) {
            self.retention.wait_for_audit(audit_deadline).await?;
        }
        self.collect_garbage(namespace, &stored.head, limits).await?;

        let mut retained = self.purge_orphans(namespace).await?;
        if retained.values().any(Vec::is_empty) {
            self.retention.wait_for_audit(audit_deadline).await?;
            self.retention.wait_for_recovery(name, self.runtime.now() + RECOVERY_TIMEOUT).await;
            retained = self.purge_orphans(namespace).await?;
        }
        if retained.values().any(Vec::is_empty) {
            let message = "storage has lost a part of the namespace's record of its branches, and the \
                search for them, which needs format version 4, has not completed; repeat the purge";
            return Err(EngineError::from(OwnershipError::Unavailable(message.into())).into());
        }
        // The removal of checkpoints replaces their pages.
        let mut head = namespace.get_cached_head().stored.head.clone();
        head.log.garbage.retain(|garbage| matches!(garbage.object, ObjectName::CheckpointPage(_)));
        if !head.log.garbage.is_empty() {
            self.collect_garbage(namespace, &head, limits).await?;
        }
        let mut outcome = PurgeOutcome {
            retained_object_count: retained.len(),
            retaining_branches: retained.into_values().flatten().collect(),
            snapshot_version: head.log.snapshot_version,
        };
        if head.get_unpurgeable_version().is_some() {
            outcome.retained_object_count += head.log.get_restore_points().list_objects().count();
            outcome.retaining_branches.insert(name.clone());
        }
        Ok(outcome)
    }

    async fn purge_orphans(&self, namespace: &Namespace) -> CommitResult<RetainedSegments> {
        let listed_keys = self.catalog.list_stored_keys(&namespace.name).await?;
        let head = &namespace.get_cached_head().stored.head;
        self.delete_orphaned_segments(&namespace.name, head, &listed_keys, false, Duration::ZERO)
            .await
    }

    /// Rewrites the segments of `head` whose first deletion is older than the rewrite delay.
    /// A long rewrite continues
    /// in the background, so that the sweep reaches the other namespaces in time.
    pub(crate) async fn erase_overdue_rows(
        self: &Arc<Self>,
        name: &NamespaceName,
        head: &Head,
    ) -> CommitResult<()> {
        let delay = self.config.get_rewrite_delay();
        let times = head.contents.iter().flat_map(|contents| &contents.deletion_times_ms);
        let overdue =
            times.filter(|&(_, &ms)| compute_remaining_time(&self.runtime, ms, delay).is_zero());
        let ids: BTreeSet<_> = overdue.map(|(&id, _)| id).collect();
        if ids.is_empty() {
            return Ok(());
        }
        let namespace = self.registry.open_namespace(name);
        let context = &create_sweep_context(&self.runtime);
        // Without its key, nobody can read or rewrite a head's rows.
        if self.head_cache.read_head(&namespace, context).await?.head.check_key().is_err() {
            return Ok(());
        }
        let deadline = self.runtime.now() + MAINTENANCE_TIMEOUT + head.compute_rewrite_timeout();
        let (collector, (reply, receiver)) = (self.clone(), oneshot::channel());
        self.runtime.spawn(async move {
            let _ = reply.send(collector.rewrite_segments(&namespace, &ids, deadline).await);
        });
        let timeout = (self.config.sweep_interval / SWEEP_WAIT_DIVISOR).max(RETRY_DELAY);
        match self.runtime.run_until(self.runtime.now() + timeout, receiver).await {
            Ok(Ok(result)) => result,
            _ => Ok(()),
        }
    }

    /// Replaces the live segment of `head` whose stored object `key` is damaged, which succeeds if the
    /// caches have its rows. Returns whether it has.
    pub(crate) async fn rewrite_damaged_segment(
        &self,
        name: &NamespaceName,
        head: &Head,
        key: &str,
    ) -> bool {
        // The key of a member ends with that of its object.
        let is_damaged = |segment: &&HeadSegment| {
            segment.get_object().is_some_and(|object| key.ends_with(&object.get_key(name)))
        };
        let ids = BTreeSet::from_iter(head.get_segments().iter().filter(is_damaged).map(|s| s.id));
        let namespace = self.registry.open_namespace(name);
        let deadline = self.runtime.now() + MAINTENANCE_TIMEOUT + head.compute_rewrite_timeout();
        !ids.is_empty()
            && self.head_cache.has_cached_head(name, head.log.sequence)
            && self.rewrite_segments(&namespace, &ids, deadline).await.is_ok()
    }

    /// Returns once compaction has replaced the segments with `ids`, or a merge of them has failed
    /// for a reason that is not transient.
    async fn rewrite_segments(
        &self,
        namespace: &Arc<Namespace>,
        ids: &BTreeSet<u128>,
        deadline: Instant,
    ) -> CommitResult<()> {
        let mut merge_results = Vec::new();
        while self.runtime.now() < deadline {
            self.ownership.acquire_commit_permit(namespace.slot, deadline).await?;
            let commit_guard = namespace.commit_lock.lock().await;
            let head_changed = namespace.head_changed.notified();
            let stored = namespace.get_cached_head().stored;
            let Some(contents) = &stored.head.contents else { return Ok(()) };
            let mut inputs =
                Vec::from_iter(contents.segments.iter().filter(|s| ids.contains(&s.id)));
            if inputs.is_empty() {
                return Ok(());
            }
            for receiver in &mut merge_results {
                if let Ok(Err(CommitError::Failed(error))) = oneshot::Receiver::try_recv(receiver)
                    && !error.is_transient()
                {
                    return Err(CommitError::Failed(error));
                }
            }
            inputs.retain(|segment| !namespace.compacting_ids.lock().contains(&segment.id));
            let has_empty_input = inputs.iter().any(|segment| segment.count_live_rows() == 0);
            if !inputs.is_empty() && !has_empty_input {
                let groups = SizeBound::new(&self.config).group_inputs(inputs).into_iter();
                merge_results.extend(groups.map(|inputs| {
                    self.compactor.spawn_compaction(namespace, &contents.schema, inputs)
                }));
            }
            drop(commit_guard);
            self.committer.resume_postponed(namespace);
            if has_empty_input {
                self.committer.commit_mutation(namespace, Arc::new(HeadRewrite), None).await?;
            }
            let _ = self.runtime.run_until(self.runtime.now() + RETRY_DELAY, head_changed).await;
        }
        Err(CommitError::Backpressure)
    }

    /// Waits for the records of restore points that this node is storing for namespace `name`.
    pub(crate) async fn wait_for_uploads(
        &self,
        name: &NamespaceName,
        deadline: Instant,
    ) -> Result<()> {
        Ok(self
            .runtime
            .run_until(deadline, self.segment_writer.cleaner.wait_for_cleanups(name))
            .await?)
    }

    /// Implements [`crate::Engine::erase_cached_objects`].
    pub(crate) async fn erase_cached_objects(
        &self,
        name: &NamespaceName,
        stored_keys: &[String],
    ) -> std::io::Result<()> {
        let deadline = self.runtime.now() + MAINTENANCE_TIMEOUT;
        let namespace = self.registry.open_namespace(name);
        self.segment_writer
            .wait_for_cleanups(&namespace, deadline)
            .await
            .map_err(std::io::Error::other)?;
        self.block_cache
            .erase_directory(&keys::get_object_key(name.as_str(), ""), stored_keys)
            .await
    }
}

/// Removes restore points, and ends the grace period of the garbage. Until then, collection counts
/// a branch's garbage as used.
struct GarbageExpiry {
    points: Vec<RestorePoint>,
    /// A repeat keeps the restore points of the writes that have followed the first purge.
    idempotency: Option<Idempotency>,
}

#[async_trait]
impl Mutation for GarbageExpiry {
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        // One of the points may have moved to a page, with newer ones.
        let last_version = self.points.iter().map(|point| point.snapshot_version).max();
        let mut pages = head.log.get_restore_points().get_pages().iter();
        if pages.any(|p| Some(p.first_version) <= last_version && !self.points.contains(&p.summary))
        {
            return Err(CommitError::Stale);
        }
        let record = |key| scope.committer.record_purge(scope.namespace.slot, &mut head.log, key);
        let purged_version = self.idempotency.map_or(u64::MAX, record);
        let is_kept = head.select_unpurgeable_points();
        head.remove_restore_points(PURGED_TIME_MS, |point| {
            self.points.contains(point)
                && point.snapshot_version < purged_version
                && !is_kept(point)
        });
        head.log.garbage.iter_mut().for_each(|garbage| garbage.replaced_at_ms = PURGED_TIME_MS);
        Ok(WriteOutcome::default())
    }
}

/// Returns the ids of the segments that may have a deleted row or a dropped attribute.
fn list_segments_to_purge(head: &Head) -> BTreeSet<u128> {
    let Some(contents) = &head.contents else { return BTreeSet::new() };
    let has_deleted_data = |HeadSegment { live, .. }: &&HeadSegment| {
        !live.deleted.is_empty() || !live.segment.is_built_for(&contents.schema)
    };
    contents.segments.iter().filter(has_deleted_data).map(|segment| segment.id).collect()
}
