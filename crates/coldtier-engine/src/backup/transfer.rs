//! Brings the backup's copy of one namespace up to date.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldtier_index::format::FormatVersion;
use coldtier_runtime::{Instant, catch_panic};
use coldtier_storage::{
    ETag, GetOutcome, RequestClass, StorageError, SwapOutcome, confirm_corruption, keys,
};
use futures::future::{try_join, try_join_all};
use futures::stream::{self, StreamExt, TryStreamExt};
use tokio::sync::Semaphore;

use super::Backup;
use super::rounds::create_error;
use super::store::{create_store_context, read_head};
use crate::backup_queue::Task;
use crate::catalog::markers::CONFIRMED_BODY;
use crate::context::{MAINTENANCE_TIMEOUT, create_context, create_sweep_context};
use crate::error::{CommitError, CommitResult, is_damaged_head};
use crate::head::{
    CheckpointPage, Contents, Head, IndexRecord, LostPageRule, MisplacedHead, ObjectName,
    RestorePointPage, StoredHead, has_valid_checksum,
};
use crate::{BackupStatus, EngineError, NamespaceName, Result, RowCounts, WriteOutcome};

/// The sum of the heads of the running tasks. Each task holds about three times its head.
const RUNNING_BYTES_MAX: u64 = 12 << 20;
/// Limits the running tasks to 192.
const TASK_BYTES_MIN: u64 = 64 << 10;
const OBJECT_CONCURRENCY: usize = 4;
/// Exceeds any copy. Each of its requests fails by itself if it makes no progress.
const COPY_TIMEOUT: Duration = Duration::from_hours(24);
const LEASE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Unlike a corrupt object of a restore point, this is no reason to copy a head without the object.
fn create_transit_error(key: &str) -> EngineError {
    create_error(format!("a response for {key} was damaged in transit"))
}

/// Describes an object that the primary store has lost or corrupted. No retry helps with that.
fn create_damage_error(cause: impl Display) -> EngineError {
    create_error(format!("{cause}{}", BackupStatus::DAMAGE_SUFFIX))
}

impl Head {
    /// Reports whether `bytes` are `object` of this head: a restore point's record or a page.
    /// A checksum does not tell it from another one.
    pub(super) fn is_intact_object(
        &self,
        name: &NamespaceName,
        object: &ObjectName,
        bytes: &[u8],
    ) -> bool {
        let table = self.log.get_restore_points();
        if let Some(page) = table.get_pages().iter().find(|p| p.summary.get_record() == *object) {
            return page.decode(bytes).is_some();
        }
        let mut points = table.get_points().iter();
        match points.find(|point| point.get_record() == *object) {
            Some(point) => Self::decode(name, bytes, &[]).is_ok_and(|record| {
                record.log.snapshot_version == point.snapshot_version && record.contents.is_some()
            }),
            None => CheckpointPage::decode(bytes)
                .is_some_and(|(page, _)| ObjectName::CheckpointPage(page) == *object),
        }
    }
}

impl Backup {
    pub(super) async fn run_tasks(self: Arc<Self>) {
        let memory = Arc::new(Semaphore::new(RUNNING_BYTES_MAX as usize));
        loop {
            if self.create_write_context().is_err() {
                self.runtime.sleep(self.get_round_interval() / 4).await;
                continue;
            }
            let schedule_changed = self.queue.schedule_changed.notified();
            let (name, task) = match self.queue.start_task() {
                Ok(started) => started,
                Err(due_at) => {
                    let deadline = due_at.unwrap_or(self.runtime.now() + COPY_TIMEOUT);
                    let _ = self.runtime.run_until(deadline, schedule_changed).await;
                    continue;
                }
            };
            let byte_count = task.head_bytes.clamp(TASK_BYTES_MIN, RUNNING_BYTES_MAX) as u32;
            let permit = memory.clone().acquire_many_owned(byte_count).await;
            let backup = self.clone();
            self.runtime.spawn(async move {
                let result = catch_panic(backup.run_task(&name, &task)).await;
                let result = result.unwrap_or_else(|error| Err(error.into()));
                if let Err(error) = &result {
                    tracing::debug!(namespace = %name, %error, "cannot back up the namespace");
                }
                backup
                    .queue
                    .finish_task(&name, result.err().map(|error| (task, error.to_string())));
                drop(permit);
            });
        }
    }

    /// Implements [`crate::Engine::repair_backup`].
    pub(crate) async fn repair_copy(
        &self,
        name: &NamespaceName,
        deadline: Instant,
    ) -> Result<WriteOutcome> {
        self.ownership.acquire_commit_permit(name.compute_slot(), deadline).await?;
        self.create_write_context()?;
        let task = Task { needs_read: true, needs_check: true, ..Task::default() };
        if self.runtime.run_until(deadline, self.wait_for_task(name, task)).await.is_err() {
            let cause = self.queue.get_error(name).unwrap_or_else(|| "its copy continues".into());
            return Err(create_error(format!("the backup of {name} is not repaired yet: {cause}")));
        }
        // A node that has lost the namespace skips its tasks.
        self.ownership.acquire_commit_permit(name.compute_slot(), deadline).await?;
        let copy =
            read_head(&self.storage, name, &[], &create_store_context(&self.runtime)).await?;
        copy.etag.as_ref().ok_or_else(|| EngineError::NamespaceNotFound(name.clone()))?;
        let upserted = copy.head.contents.as_ref().map_or(0, Contents::count_rows);
        let row_counts = RowCounts { upserted, ..RowCounts::default() };
        let snapshot_version = copy.head.log.snapshot_version;
        Ok(WriteOutcome { snapshot_version, row_counts, ..WriteOutcome::default() })
    }

    fn is_owner(&self, name: &NamespaceName) -> bool {
        self.ownership.get_confirmed_period(name.compute_slot()).is_some()
    }

    async fn run_task(&self, name: &NamespaceName, task: &Task) -> CommitResult<()> {
        // After a move, a copy could store an object again that the next owner has purged.
        let wait_for_interruption = async {
            while self.is_owner(name) {
                self.create_write_context()?;
                self.runtime.sleep(LEASE_CHECK_INTERVAL).await;
            }
            Ok(None)
        };
        let copy = tokio::select! {
            biased;
            result = wait_for_interruption => result,
            result = Box::pin(self.copy_namespace(name, task)) => result.map(Some),
        };
        let stored = match copy? {
            // The sweep finds the deletions again.
            Some(None) => return Ok(()),
            Some(Some(stored)) => {
                self.release_extra_keys(name, &stored.head, &task.extra_keys).await?;
                stored
            }
            None => {
                self.queue.invalidate_slots(Some(name.compute_slot()));
                if task.deletions.is_empty() {
                    return Ok(());
                }
                let [copy, stored] = self.read_both_heads(name).await?;
                if stored.head.log.find_divergence(&copy.head.log).is_some() {
                    return Ok(());
                }
                copy
            }
        };
        if task.deletions.is_empty() {
            return Ok(());
        }
        // The sequence of a copy that has been superseded, but not yet replaced, proves nothing.
        let required = stored.head.list_required_objects().into_keys();
        let required = BTreeSet::from_iter(required.map(|object| object.get_key(name)));
        let due = task.deletions.iter().filter(|(head, key)| {
            head.is_confirmed_by(&stored.head.log) && !required.contains(key)
        });
        let context = &self.create_write_context()?;
        try_join_all(due.map(|(_, key)| self.storage.delete_object(key, context))).await?;
        Ok(())
    }

    /// Lets collection decide about `keys` of the backup, as if the primary store had them.
    pub(super) async fn release_extra_keys(
        &self,
        name: &NamespaceName,
        head: &Head,
        keys: &[String],
    ) -> CommitResult<()> {
        if keys.is_empty() {
            return Ok(());
        }
        let grace_period = self.config.garbage_grace_period;
        match self.collector.delete_orphaned_segments(name, head, keys, false, grace_period).await {
            // A lost page of restore points may name them. The next sweep finds them again.
            Err(CommitError::Failed(EngineError::Storage(
                StorageError::NotFound { .. } | StorageError::Corrupt { .. },
            ))) => Ok(()),
            result => result.map(drop),
        }
    }

    /// Returns the head of namespace `name` that the backup has afterwards, unless that has lost commits.
    async fn copy_namespace(
        &self,
        name: &NamespaceName,
        task: &Task,
    ) -> CommitResult<Option<Arc<StoredHead>>> {
        let backup_id = self.get_backup_id();
        let sequence =
            task.deletions.iter().map(|(head, _)| head.sequence).fold(task.sequence, u64::max);
        let mut cached = (self.registry.find_namespace(name))
            .map(|namespace| namespace.get_cached_head().stored)
            .filter(|stored| !task.needs_read && stored.head.log.sequence >= sequence.max(1));
        loop {
            let (is_cached, context) = (cached.is_some(), create_store_context(&self.runtime));
            // The primary's head is read last, so that it is at least as new as its copy.
            let known_segments =
                cached.as_ref().map_or(&[][..], |stored| stored.head.get_segments());
            let copy = match read_head(&self.storage, name, known_segments, &context).await {
                Err(EngineError::CorruptHead { key, .. }) => {
                    self.read_damaged_head(name, &key).await?
                }
                result => result?,
            };
            let stored = match cached.take() {
                Some(stored) => stored,
                None => self.read_primary_head(name).await?,
            };
            let (log, copied_log) = (&stored.head.log, &copy.head.log);
            if copied_log.sequence > 0 && !copied_log.extension.is_backup_copy {
                return Err(create_error("a cluster has written to the backup").into());
            }
            if is_cached && log.find_divergence(copied_log).is_some() {
                continue;
            }
            let notice = stored.head.describe_lost_commits(name, &copy.head);
            let record_copy = |stored: &StoredHead, copy_etag: Option<ETag>| {
                // The next owner must report lost commits too.
                if let (Some(etag), Some(copy_etag), None) = (&stored.etag, copy_etag, &notice) {
                    self.record_copy(backup_id, name, etag, &copy_etag);
                }
                self.queue.set_notice(name, notice.clone());
            };
            if log.find_divergence(copied_log).is_some() {
                if !task.needs_import && !self.needs_import(&stored.head, &copy.head) {
                    record_copy(&stored, None);
                    return Ok(None);
                }
                match self.import_copy(name, &copy, &stored.head).await {
                    Ok(()) => continue,
                    Err(CommitError::Stale) => log.check_descent(name, copied_log)?,
                    Err(error) => return Err(error),
                }
            }
            // The backup has no records of format version 3.
            if !log.extension.checkpoints.has_imported_references
                && (task.references.is_some() || log.index_record != IndexRecord::default())
            {
                let listed = task.references.clone().unwrap_or_default();
                self.retention.import_references(name, log, listed).await?;
                continue;
            }
            if stored.etag.is_none() || !(log.is_newer_than(copied_log) || task.needs_check) {
                record_copy(&stored, copy.etag.clone());
                return Ok(Some(stored));
            }
            let transfer = tokio::select! {
                biased;
                result = self.copy_head(name, &stored.head, &copy, task.needs_check) => result,
                never = self.retention.retain_source(name, &stored.head) => match never {},
            };
            match transfer {
                Ok(copy_etag) => {
                    record_copy(&stored, copy_etag);
                    return Ok(Some(stored));
                }
                Err(CommitError::Stale) => {}
                Err(CommitError::Failed(EngineError::Storage(
                    ref error @ (StorageError::NotFound { ref key }
                    | StorageError::Corrupt { ref key, .. }),
                ))) => {
                    // Collection deletes the objects that a newer head has replaced.
                    if self.read_primary_head(name).await?.etag == stored.etag
                        && !self.collector.rewrite_damaged_segment(name, &stored.head, key).await
                    {
                        return Err(create_damage_error(error).into());
                    }
                }
                Err(error) => return Err(error),
            }
        }
    }

    async fn read_primary_head(&self, name: &NamespaceName) -> Result<Arc<StoredHead>> {
        match self.catalog.read_uncached_head(name, &create_sweep_context(&self.runtime)).await {
            Err(error) if is_damaged_head(&error) => Err(create_damage_error(error)),
            result => result,
        }
    }

    /// Returns an empty head with the ETag of the damaged head `key` of the backup.
    async fn read_damaged_head(&self, name: &NamespaceName, key: &str) -> Result<Arc<StoredHead>> {
        let context = &create_store_context(&self.runtime);
        match self.storage.get_object(key, None, context).await? {
            GetOutcome::Found { bytes, etag }
                if Head::decode(name, &bytes, &[])
                    .is_err_and(|error| error.is::<MisplacedHead>())
                    || self
                        .backup_catalog
                        .is_stored_corrupt(key, &bytes, &etag, context)
                        .await? =>
            {
                Ok(StoredHead::new(Head::default(), etag, 0))
            }
            _ => Err(create_error(format!("the backup's object {key:?} is no head of its name"))),
        }
    }

    /// Replaces `copy` by `head`, and returns the ETag of the result. With `needs_check`, the backup may
    /// lack what `copy` references.
    async fn copy_head(
        &self,
        name: &NamespaceName,
        head: &Head,
        copy: &StoredHead,
        needs_check: bool,
    ) -> CommitResult<Option<ETag>> {
        if copy.etag.is_none() && head.contents.is_some() && head.log.incarnation > 0 {
            // Without a head, even a pending marker of a later incarnation means that the head is lost.
            let mut tombstone = Head::default();
            tombstone.log.incarnation = head.log.incarnation;
            tombstone.log.record_swap(self.runtime.generate_u64(), 1);
            self.swap_copy(name, &tombstone, None).await?;
            return Err(CommitError::Stale);
        }
        let copied = copy.head.list_required_objects();
        let is_new = |page: &RestorePointPage| {
            needs_check || !copied.contains_key(&page.summary.get_record())
        };
        let (location, context) = ((&self.primary, name), &create_sweep_context(&self.runtime));
        let expanded =
            &*head.read_restore_points(location, is_new, LostPageRule::Skip, context).await?;
        let mut objects = expanded.list_required_objects();
        // The backup may lack an object that only restore points of `copy` use.
        let [live, copied_live] =
            [head, &copy.head].map(|h| BTreeSet::from_iter(h.list_live_objects()));
        objects.retain(|object, _| {
            needs_check
                || !copied.contains_key(object)
                || (live.contains(object) && !copied_live.contains(object))
        });
        let copy_object = |(object, length): (ObjectName, _)| async move {
            match self.copy_object(name, expanded, object.clone(), length).await {
                Err(EngineError::Storage(
                    StorageError::NotFound { key } | StorageError::Corrupt { key, .. },
                )) if self.is_lost_restore_point_object(name, head, &object).await? => {
                    tracing::warn!(key, "a restore point is backed up without a damaged object");
                    Ok(())
                }
                result => result,
            }
        };
        let copies =
            stream::iter(objects).map(Ok).try_for_each_concurrent(OBJECT_CONCURRENCY, copy_object);
        copies.await?;

        // Until the swap has applied, the head decides whether either marker lists the name.
        let get_incarnation = |head: &Head| head.contents.as_ref().map(|_| head.log.incarnation);
        let (old, new) = (get_incarnation(&copy.head), get_incarnation(head));
        let (old, new) = if old == new { (None, new.filter(|_| needs_check)) } else { (old, new) };
        let (new_etag, ..) =
            try_join(self.store_pending_marker(name, new), self.store_pending_marker(name, old))
                .await?;
        let mut copy_etag = copy.etag.clone();
        if head.log.is_newer_than(&copy.head.log) {
            self.store_link(name, head, &copy.head).await?;
            self.record_dropped_origins(name, head, &copy.head).await?;
            copy_etag = Some(self.swap_copy(name, head, copy.etag.as_ref()).await?);
        }
        let context = &self.create_write_context()?;
        let confirm = async {
            if let Some((incarnation, etag)) = new.zip(new_etag) {
                let key = self.backup_catalog.get_marker_key(name, incarnation);
                let _ = self.storage.swap_object(&key, CONFIRMED_BODY, Some(&etag), context).await;
            }
            Ok(())
        };
        let old = Vec::from_iter(old);
        try_join(confirm, self.backup_catalog.delete_markers(name, &old, context)).await?;
        Ok(copy_etag)
    }

    /// Reports whether the absent or corrupt `object` is lost, and `head` needs it only for restore points. A restore
    /// of a damaged snapshot leaves such a point, which must not stop the backup until it expires.
    async fn is_lost_restore_point_object(
        &self,
        name: &NamespaceName,
        head: &Head,
        object: &ObjectName,
    ) -> Result<bool> {
        if head.list_live_objects().any(|live| live == *object) {
            return Ok(false);
        }
        let context = create_sweep_context(&self.runtime);
        let current = self.catalog.read_uncached_head(name, &context).await?;
        let current = current
            .head
            .read_all_restore_points((&self.primary, name), LostPageRule::Skip, &context)
            .await?;
        Ok(current.log.get_restore_points().list_objects().any(|retained| retained == *object))
    }

    /// Returns the ETag of the marker, if there is an `incarnation`.
    async fn store_pending_marker(
        &self,
        name: &NamespaceName,
        incarnation: Option<u64>,
    ) -> Result<Option<ETag>> {
        let Some(incarnation) = incarnation else { return Ok(None) };
        let (key, context) =
            (self.backup_catalog.get_marker_key(name, incarnation), self.create_write_context()?);
        let mut etag = None;
        loop {
            let body = self.backup_catalog.create_pending_body();
            match self.storage.swap_object(&key, body, etag.as_ref(), &context).await {
                SwapOutcome::Committed(etag) => return Ok(Some(etag)),
                SwapOutcome::Rejected => {}
                SwapOutcome::NotApplied(error) | SwapOutcome::Unknown(error) => {
                    return Err(error.into());
                }
            }
            etag = match self.storage.get_object(&key, None, &context).await? {
                GetOutcome::Found { etag, .. } => Some(etag),
                _ => None,
            };
        }
    }

    async fn swap_copy(
        &self,
        name: &NamespaceName,
        head: &Head,
        etag: Option<&ETag>,
    ) -> CommitResult<ETag> {
        let mut head = head.clone();
        head.log.extension.is_backup_copy = true;
        head.log.forget_deletion_object();
        let (key, body) = (keys::get_head_key(name.as_str()), head.encode(name, FormatVersion::V4));
        let byte_count = body.len() as u64;
        let context = &self.create_write_context()?;
        let etag = match self.storage.swap_object(&key, body, etag, context).await {
            SwapOutcome::Committed(etag) => etag,
            SwapOutcome::Rejected => return Err(CommitError::Stale),
            SwapOutcome::NotApplied(error) | SwapOutcome::Unknown(error) => {
                return Err(error.into());
            }
        };
        self.copied_bytes.fetch_add(byte_count, Ordering::Relaxed);
        self.copied_head_count.fetch_add(1, Ordering::Relaxed);
        Ok(etag)
    }

    /// Copies `object` of `head`, unless the backup has it. `length` is that of a paged object.
    async fn copy_object(
        &self,
        name: &NamespaceName,
        head: &Head,
        object: ObjectName,
        length: Option<u64>,
    ) -> Result<()> {
        let (key, context) = (object.get_key(name), &create_store_context(&self.runtime));
        let stored_keys = keys::list_stored_keys(&key, length.unwrap_or(0));
        let checks = stored_keys.iter().map(|key| self.storage.contains_object(key, context));
        if !try_join_all(checks).await?.contains(&false) {
            return Ok(());
        }
        let context = &create_context(name, RequestClass::Bulk, self.runtime.now() + COPY_TIMEOUT);
        if let Some(length) = length {
            match self.copier.transfer_object(&self.primary, &key, &key, length, context).await {
                Err(StorageError::Corrupt { offset, .. })
                    if !confirm_corruption(&self.primary, &key, length, offset, context)
                        .await? =>
                {
                    return Err(create_transit_error(&key));
                }
                result => result?,
            }
            self.copied_bytes.fetch_add(length, Ordering::Relaxed);
            return Ok(());
        }
        let deadline = self.runtime.now() + MAINTENANCE_TIMEOUT;
        self.collector.wait_for_uploads(name, deadline).await?;
        let context = &create_sweep_context(&self.runtime);
        match self.primary.get_object(&key, None, context).await? {
            GetOutcome::Found { bytes, .. } if head.is_intact_object(name, &object, &bytes) => {
                self.copied_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
                Ok(self.storage.put_object(&key, bytes, &self.create_write_context()?).await?)
            }
            GetOutcome::Found { bytes, etag }
                if !has_valid_checksum(&bytes)
                    && !self.catalog.is_stored_corrupt(&key, &bytes, &etag, context).await? =>
            {
                Err(create_transit_error(&key))
            }
            GetOutcome::Found { .. } => Err(StorageError::Corrupt { key, offset: 0 }.into()),
            _ if head.log.get_restore_points().may_lack_record(&object) => Ok(()),
            _ => Err(StorageError::NotFound { key }.into()),
        }
    }
}
