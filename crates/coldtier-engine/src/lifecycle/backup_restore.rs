//! Restores a namespace from the backup, also over a head that is damaged or has lost commits.
//!
//! The objects are copied before the one swap that shows the restore. So a damaged head is never
//! replaced by a tombstone, which the backup would copy.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coldtier_index::format::FormatVersion;
use coldtier_storage::{RequestClass, RequestContext, Storage, StorageError};
use futures::future::ready;
use parking_lot::Mutex;

use super::Lifecycle;
use super::backup_import::{BackupImport, ImportedPoints};
use super::backup_selection::select_lost_snapshot;
use super::clone::DestinationRule;
use super::deletion::remove_contents;
use super::restore::replace_contents;
use crate::backup::Backup;
use crate::backup::store::{create_store_context, read_head};
use crate::commit::{CommitScope, Committer, Mutation, PreparedMutation, check_generation};
use crate::context::create_context;
use crate::error::{CommitError, CommitResult, is_damaged_head};
use crate::head::{
    Contents, Divergence, Head, HeadSegment, LostCopy, ObjectName, RestorePoint, StoredHead,
};
use crate::key_ring::NamespaceKey;
use crate::namespace::Namespace;
use crate::ordering::WriteSet;
use crate::retention::restore_points::{SnapshotSelection, select_snapshot};
use crate::snapshot::swap::SwapResult;
use crate::{
    BackupRestoreRequest, EngineError, NamespaceName, RestoreCondition, RestorePointReason, Result,
    WriteOptions, WriteOutcome,
};

/// One attempt to restore a snapshot of the backup.
struct RestoreAttempt<'a> {
    storage: &'a Storage,
    request: &'a BackupRestoreRequest,
    /// `None` if the backup has the deletion of the destination.
    contents: Option<&'a Contents>,
    /// The newest key of the source.
    key: Option<NamespaceKey>,
    /// The backup's head of the destination, if that is the source. The restore supersedes it.
    own_copy: Option<Arc<StoredHead>>,
    /// The head that this node had cached, if the store has lost commits of it.
    lost_head: Option<Arc<StoredHead>>,
    /// Whether the head lacked commits of `own_copy` when the snapshot was selected.
    is_diverged: bool,
    /// The restore point with the snapshot, as the head has it if its commits are lost.
    point: Option<RestorePoint>,
    /// Whether the snapshot was selected because it is the head's lost copy.
    is_lost_copy: bool,
    uploaded_keys: Mutex<Vec<String>>,
    /// The duration of the copy, which does not count toward the deadline.
    copy_duration: Mutex<Duration>,
}

impl Lifecycle {
    /// Implements [`crate::Engine::restore_from_backup`].
    pub(crate) async fn restore_from_backup(
        self: &Arc<Self>,
        backup: &Backup,
        request: &BackupRestoreRequest,
        name: &NamespaceName,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        let restore = self.run_backup_restore(backup, request, name, options.clone());
        match Box::pin(restore).await {
            // An earlier attempt may have read another copy. A commit follows its swap, and finds its receipt.
            Err(refusal) if refusal.is_refusal() => {
                let result = self.refuse_write(name, refusal.clone(), options).await;
                result.map_err(|error| if is_damaged_head(&error) { refusal } else { error })
            }
            result => result,
        }
    }

    async fn run_backup_restore(
        self: &Arc<Self>,
        backup: &Backup,
        request: &BackupRestoreRequest,
        name: &NamespaceName,
        mut options: WriteOptions,
    ) -> Result<WriteOutcome> {
        let (namespace, storage) = (&self.registry.open_namespace(name), &backup.storage);
        self.ownership.acquire_commit_permit(namespace.slot, options.deadline).await?;
        options.position.iter().for_each(|p| p.set_write_set(WriteSet::create_global()));
        let (BackupRestoreRequest { source, selector, condition }, mut deadline) =
            (request, options.deadline);
        let _sweep_guard = self.suspend_orphan_sweep(name);
        let mut lost_head = None;
        loop {
            let context = create_store_context(&self.runtime);
            let copy = read_head(storage, source, &[], &context).await?;
            // After a rotation, the current key also governs the earlier snapshots.
            let copy = copy.unseal(&self.key_ring).await?;
            let own_copy = (source == name && !backup.is_foreign()).then(|| copy.clone());
            let read_context = create_context(name, RequestClass::Foreground, options.deadline);
            let mut read = self.head_cache.read_head(namespace, &read_context).await;
            // An intact head that is older than the cached one may have writes that no other has.
            if own_copy.is_some() && matches!(read, Err(EngineError::CorruptHead { .. })) {
                let cached = namespace.get_cached_head().stored;
                match self.head_cache.reload_head(namespace, &read_context).await {
                    Err(error) if is_damaged_head(&error) => {}
                    result => (read, lost_head) = (result, Some(cached)),
                }
            }
            let source_head = match own_copy {
                _ if selector.is_some() || lost_head.is_some() => None,
                Some(_) => read.as_ref().ok().cloned(),
                None => self.read_source_head(backup, source, &copy.head).await?,
            };
            let damaged_keys = match condition {
                RestoreCondition::Damaged(keys) => Some(&keys[..]),
                _ => None,
            };
            let lost =
                select_lost_snapshot(source, source_head.as_deref(), &copy.head, damaged_keys)?;
            let mut selection = SnapshotSelection::default();
            if let Some(selector) = selector.or(lost.and_then(|lost| lost.selector)) {
                match select_snapshot(
                    storage,
                    &self.key_ring,
                    source,
                    &copy.head,
                    selector,
                    &context,
                )
                .await
                {
                    Err(EngineError::Storage(StorageError::NotFound { .. }))
                        if read_head(storage, source, &[], &context).await?.etag != copy.etag =>
                    {
                        continue;
                    }
                    result => selection = result?,
                }
            }
            let selected_point = selection.record.as_ref().map(|(point, _)| *point);
            let stored = selection.record.map_or_else(|| copy.clone(), |(_, record)| record);
            let key = copy.head.get_key().or(selection.last_key);
            let is_lost_deletion = lost.is_some_and(|lost| lost.point.is_none());
            let contents = stored.head.contents.as_ref().filter(|_| !is_lost_deletion);
            if own_copy.is_none() || copy.etag.is_none() {
                stored.head.get_contents(source)?;
                contents.ok_or_else(|| EngineError::NamespaceNotFound(source.clone()))?;
            }
            // A descendant of the copy has its holders, and needs no other bucket for them.
            let is_descendant = |stored: &Arc<StoredHead>| {
                stored.head.log.find_divergence(&copy.head.log).is_none()
            };
            let is_diverged = !read.as_ref().is_ok_and(is_descendant);
            if source == name && is_diverged {
                self.retention.add_holders_of_copy(name, storage, &copy.head.log).await?;
            }
            let (uploaded_keys, lost_head) = (Mutex::default(), lost_head.clone());
            let attempt = &RestoreAttempt {
                storage,
                request,
                contents,
                key,
                own_copy,
                lost_head,
                is_diverged,
                point: lost.map_or(selected_point, |lost| lost.point),
                is_lost_copy: lost.is_some_and(|lost| lost.is_undecided),
                uploaded_keys,
                copy_duration: Mutex::default(),
            };
            // The commit may load the segments into the cache.
            let timeout = stored.head.compute_rewrite_timeout();
            options.deadline = options.deadline.max(deadline + timeout);
            let context = &create_context(name, RequestClass::Foreground, options.deadline);

            let result = match read {
                Ok(_) => {
                    let options = &options;
                    let prepare = |current: Arc<StoredHead>| async move {
                        self.prepare_restore(attempt, namespace, &current.head, true, options).await
                    };
                    self.committer.attempt_mutation(namespace, options, context, prepare).await
                }
                // A damaged namespace may have rows.
                Err(error) if is_damaged_head(&error) && *condition != RestoreCondition::Empty => {
                    self.restore_damaged_head(attempt, namespace, &options, context).await
                }
                Err(error) => return Err(error),
            };
            let copy_duration = *attempt.copy_duration.lock();
            (deadline, options.deadline) =
                (deadline + copy_duration, options.deadline + copy_duration);
            let context = &create_context(name, RequestClass::Foreground, options.deadline);
            let may_have_applied = match &result {
                Ok(outcome) => outcome.is_some(),
                Err(error) => {
                    error.is_unknown_outcome() || matches!(error, EngineError::Panicked(_))
                }
            };
            if !may_have_applied {
                self.discard_uploads(name, attempt);
            }
            match result {
                Ok(Some(outcome)) if contents.is_none() => {
                    let listed = self.catalog.list_markers(name, context).await.unwrap_or_default();
                    return self
                        .unlist_namespace(namespace, listed, context)
                        .await
                        .map(|()| outcome);
                }
                Ok(Some(outcome)) => return Ok(outcome),
                Ok(None) => {}
                // The backup deletes the objects that a newer head has replaced.
                Err(EngineError::Storage(StorageError::NotFound { .. }))
                    if read_head(storage, source, &[], context).await?.etag != copy.etag => {}
                Err(error) => return Err(error),
            }
        }
    }

    /// Returns `None` if the head is not damaged, or another swap has replaced it.
    async fn restore_damaged_head(
        &self,
        attempt: &RestoreAttempt<'_>,
        namespace: &Arc<Namespace>,
        options: &WriteOptions,
        context: &RequestContext,
    ) -> Result<Option<WriteOutcome>> {
        let name = &namespace.name;
        let sequence_min = attempt.own_copy.as_ref().map_or(0, |copy| copy.head.log.sequence);
        // The swap names the head from before the copy, so it fails if a sweep has fenced the objects.
        let Some(damaged) = self.find_damaged_head(namespace, sequence_min, context).await? else {
            return Ok(None);
        };
        let mut head =
            self.catalog.create_replacement_head(name, damaged.known_sequence, context).await?;
        let restore = self.prepare_restore(attempt, namespace, &head, false, options).await?;
        let deadline = options.deadline + restore.copy_duration;
        let options = &WriteOptions { deadline, ..options.clone() };
        let context = &create_context(name, RequestClass::Foreground, deadline);
        // Meanwhile this node may have copied its cached head, which has later writes.
        if let Some(copy) = &attempt.own_copy
            && read_head(attempt.storage, name, &[], context).await?.etag != copy.etag
        {
            return Ok(None);
        }
        restore.supersede_copy(&self.committer, namespace, &mut head);
        head.contents = restore.contents;
        let now_ms = self.runtime.get_unix_time_ms();
        head.contents.iter_mut().for_each(|contents| contents.record_update(now_ms, true));
        if self.replace_damaged_head(namespace, &damaged, ready(Ok(head)), options, context).await?
            != SwapResult::Committed
        {
            return Ok(None);
        }
        // This commit finds the receipt of the replacement, and checks the lease.
        let prepare = |_| ready(Err::<BackupRestore, _>(EngineError::DeadlineExceeded));
        let result = self.committer.commit_write(namespace, options, context, prepare).await;
        result.map(Some).map_err(|error| EngineError::UnknownOutcome(error.to_string()))
    }

    /// Runs [`Self::copy_snapshots`] for as long as it makes progress and the restore can commit.
    async fn prepare_restore(
        &self,
        attempt: &RestoreAttempt<'_>,
        namespace: &Namespace,
        head: &Head,
        is_stored: bool,
        options: &WriteOptions,
    ) -> Result<BackupRestore> {
        let (name, started_at) = (&namespace.name, self.runtime.now());
        let context = &self.create_import_context(name);
        let result = tokio::select! {
            biased;
            result = self.copy_snapshots(attempt, name, head, is_stored, context) => result,
            error = self.wait_for_copy_cancellation(namespace, &*options.guard) => Err(error.into()),
        };
        let copy_duration = self.runtime.now() - started_at;
        *attempt.copy_duration.lock() = copy_duration;
        Ok(BackupRestore { copy_duration, ..result? })
    }

    /// Stores the objects and the marker that a successor of `head` needs. Unless `is_stored`, that
    /// head stands for a damaged one.
    async fn copy_snapshots(
        &self,
        attempt: &RestoreAttempt<'_>,
        name: &NamespaceName,
        head: &Head,
        is_stored: bool,
        context: &RequestContext,
    ) -> Result<BackupRestore> {
        let RestoreAttempt { storage, request, own_copy, uploaded_keys, .. } = attempt;
        let lost_copy =
            own_copy.clone().filter(|c| head.log.find_divergence(&c.head.log).is_some());
        let restores_lost_copy =
            own_copy.is_some() && attempt.is_lost_copy && head.get_lost_copy().is_some();
        let has_lost_commits = lost_copy.is_some() || restores_lost_copy;
        let precondition = match &request.condition {
            RestoreCondition::Damaged(keys) if is_stored || lost_copy.is_some() => {
                Precondition::Damage(self.find_damaged_objects(name, head, keys, context).await?)
            }
            RestoreCondition::Always if has_lost_commits && request.selector.is_none() => {
                Precondition::Damage(Vec::new())
            }
            RestoreCondition::Empty => Precondition::Rule(DestinationRule::RequireEmpty),
            _ => Precondition::Rule(DestinationRule::Replace),
        };
        precondition.check_head(name, head, has_lost_commits)?;
        if attempt.contents.is_none() && !has_lost_commits {
            return Err(EngineError::NamespaceNotFound(name.clone()));
        }

        let guard = scopeguard::guard((), |()| self.discard_uploads(name, attempt));
        let source = (*storage, &request.source);
        let import = BackupImport::new(self, source, (name, head), context, uploaded_keys);
        let (mut contents, mut points) = (None, ImportedPoints::default());
        if let Some(source) = attempt.contents {
            let copy = contents.insert(import.copy_contents(source).await?);
            if let Some(key) = attempt.key.clone().filter(|_| copy.encryption.is_some()) {
                copy.set_key(key);
            }
            if request.source != *name {
                head.contents
                    .iter()
                    .try_for_each(|current| copy.check_added_encryption(current))?;
            }
            // A repair leaves the namespace's settings as they were.
            if matches!(precondition, Precondition::Damage(_)) {
                let current = head.contents.as_ref().filter(|_| !has_lost_commits);
                copy.read_only = current.unwrap_or(source).read_only;
                copy.extension = source.extension.clone();
            }
        }
        if let Some(copy) = &lost_copy {
            // The restore of an earlier snapshot is no decision on the lost one.
            let is_undecided = is_stored
                && attempt.point.is_some()
                && head.log.find_divergence(&copy.head.log) == Some(Divergence::Proven)
                && self.committer.require_version(FormatVersion::V5, "lost commits").is_ok();
            let reason = match is_undecided {
                true => RestorePointReason::LostCommits,
                false => RestorePointReason::Restore,
            };
            points = import.copy_restore_points(copy, head, reason).await?;
        }
        if contents.is_some() {
            self.catalog.store_marker(name, head, context).await?;
        }
        scopeguard::ScopeGuard::into_inner(guard);
        let (incarnation, recovery_id) = (head.log.incarnation, self.runtime.generate_u128());
        Ok(BackupRestore {
            contents,
            incarnation,
            precondition,
            own_copy: own_copy.clone(),
            is_diverged: attempt.is_diverged,
            restored_point: attempt.point.filter(|p| p.reason == RestorePointReason::LostCommits),
            restored_loss: head.get_lost_copy().filter(|_| restores_lost_copy),
            lost_copy,
            lost_head: attempt.lost_head.clone(),
            points,
            recovery_id,
            copy_duration: Duration::ZERO,
        })
    }

    fn discard_uploads(&self, name: &NamespaceName, attempt: &RestoreAttempt<'_>) {
        let keys = std::mem::take(&mut *attempt.uploaded_keys.lock());
        self.segment_writer.cleaner.start_cleanup(name, keys, Duration::ZERO, Arc::new(()));
    }

    /// Reads the live segment objects of `head` that `keys` names, and returns the damaged ones.
    async fn find_damaged_objects(
        &self,
        name: &NamespaceName,
        head: &Head,
        keys: &[String],
        context: &RequestContext,
    ) -> Result<Vec<ObjectName>> {
        let context = &create_context(name, RequestClass::Bulk, context.deadline);
        let mut damaged = Vec::new();
        for (object, length) in head.contents.iter().flat_map(Contents::list_objects) {
            let key = object.get_key(name);
            if keys.contains(&key) {
                match self.copier.verify_object(&key, length, context).await {
                    Err(StorageError::NotFound { .. } | StorageError::Corrupt { .. }) => {
                        damaged.push(object)
                    }
                    result => result?,
                }
            }
        }
        Ok(damaged)
    }
}

/// What the head that a restore replaces must satisfy.
enum Precondition {
    Rule(DestinationRule),
    /// It uses one of these objects, or has lost the restored commits. It may be read-only.
    Damage(Vec<ObjectName>),
}

impl Precondition {
    fn check_head(&self, name: &NamespaceName, head: &Head, has_lost_commits: bool) -> Result<()> {
        let objects = match self {
            Self::Rule(rule) => return rule.check_head(name, head),
            Self::Damage(objects) => objects,
        };
        if has_lost_commits || head.list_live_objects().any(|object| objects.contains(&object)) {
            return Ok(());
        }
        Err(EngineError::NotDamaged(name.clone()))
    }
}

struct BackupRestore {
    /// `None` for a deletion.
    contents: Option<Contents>,
    /// The incarnation whose listing marker is stored.
    incarnation: u64,
    precondition: Precondition,
    /// The namespace's copy, if the snapshot is from that, and whether the head lacked commits of it.
    own_copy: Option<Arc<StoredHead>>,
    is_diverged: bool,
    /// The restore point with the snapshot, if that has lost commits.
    restored_point: Option<RestorePoint>,
    /// The head's lost copy, if the snapshot was selected as that.
    restored_loss: Option<LostCopy>,
    /// The namespace's copy, if the head lacks commits of it, and its snapshots.
    lost_copy: Option<Arc<StoredHead>>,
    points: ImportedPoints,
    lost_head: Option<Arc<StoredHead>>,
    recovery_id: u128,
    copy_duration: Duration,
}

impl BackupRestore {
    fn supersede_copy(&self, committer: &Committer, namespace: &Namespace, head: &mut Head) {
        if let Some(copy) = &self.lost_copy {
            head.supersede_copy(&copy.head.log, self.recovery_id);
            committer.inherit_writes(namespace.slot, &mut head.log, &copy.head.log);
            let rotated_at_ms = &mut head.log.extension_v5.key_rotated_at_ms;
            *rotated_at_ms = copy.head.log.extension_v5.key_rotated_at_ms.max(*rotated_at_ms);
            self.points.add_to_head(head);
        }
        if self.own_copy.is_some() {
            let copied_loss =
                self.lost_copy.as_ref().and_then(|c| c.head.log.extension_v5.lost_copy);
            let is_deleted = self.points.get_lost_version().map(|_| false);
            head.select_remaining_loss(is_deleted.or(copied_loss.map(|lost| lost.is_deleted)));
        }
        self.lost_head
            .iter()
            .for_each(|lost| head.supersede_copy(&lost.head.log, self.recovery_id));
    }
}

impl PreparedMutation for BackupRestore {
    fn get_new_segments(&self) -> Vec<HeadSegment> {
        self.contents.iter().flat_map(|contents| contents.segments.clone()).collect()
    }

    fn get_deadline_extension(&self) -> Duration {
        self.copy_duration
    }
}

#[async_trait]
impl Mutation for BackupRestore {
    fn is_repeat_refusal(&self, refusal: &EngineError) -> bool {
        matches!(self.precondition, Precondition::Rule(DestinationRule::RequireEmpty))
            && matches!(refusal, EngineError::InvalidRequest(_))
    }

    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        // An import or another decision has changed which snapshot the request names.
        let is_diverged = |copy: &StoredHead| head.log.find_divergence(&copy.head.log).is_some();
        if self.own_copy.as_deref().is_some_and(|copy| is_diverged(copy) != self.is_diverged)
            || self.restored_loss.is_some_and(|lost| head.get_lost_copy() != Some(lost))
        {
            return Err(CommitError::Stale);
        }
        let has_lost_commits = self.lost_copy.is_some() || self.restored_loss.is_some();
        match self.precondition.check_head(&scope.namespace.name, head, has_lost_commits) {
            Err(EngineError::NotDamaged(_)) => return Err(CommitError::Stale),
            result => result?,
        }
        scope.check_change()?;
        check_generation(head, &self.get_new_segments())?;
        self.points.check_head(head)?;
        if head.log.incarnation != self.incarnation {
            return Err(CommitError::Stale);
        }
        if let Some(point) = self.restored_point.filter(|_| self.own_copy.is_some()) {
            head.release_lost_point(point, scope.now_ms);
        }
        let Some(mut contents) = self.contents.clone() else {
            self.supersede_copy(scope.committer, scope.namespace, head);
            if head.contents.is_some() {
                remove_contents(head, scope.now_ms);
            }
            return Ok(WriteOutcome::default());
        };
        // The head's key is the older one, unless it was rotated after the copy's.
        let get_time = |head: &Head| head.log.extension_v5.key_rotated_at_ms;
        let has_lost_key = contents.encryption.is_some()
            && self.lost_copy.as_ref().is_some_and(|copy| get_time(&copy.head) >= get_time(head));
        if !has_lost_key {
            head.contents.iter().try_for_each(|current| contents.inherit_key(current))?;
        }
        self.supersede_copy(scope.committer, scope.namespace, head);
        let read_only = contents.read_only;
        let outcome = replace_contents(head, contents, scope.now_ms);
        head.contents.iter_mut().for_each(|contents| contents.read_only = read_only);
        Ok(outcome)
    }
}
