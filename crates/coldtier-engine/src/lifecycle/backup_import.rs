//! Copies snapshots from the backup into the store.
//!
//! The objects get new names, so no collection of the earlier ones can delete them. A head that
//! supersedes a diverged copy lets the backup drop it. So the same swap adds every snapshot of that copy
//! as a restore point. See `journal/bugs/loss-30-restore-discards-only-copy.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use coldtier_crypto::KeyError;
use coldtier_index::format::FormatVersion;
use coldtier_index::plan::SegmentName;
use coldtier_storage::{RequestClass, RequestContext, Storage, StorageError, confirm_corruption};
use futures::future::try_join;
use futures::stream::{self, StreamExt, TryStreamExt};
use parking_lot::Mutex;

use super::Lifecycle;
use super::clone::replace_segments;
use super::copy::rename_segment;
use crate::context::create_context;
use crate::error::{CommitError, CommitResult};
use crate::head::{
    Contents, Head, HeadSegment, LostPageRule, ObjectName, RestorePoint, SUPERSESSION_STEP,
    StoredHead,
};
use crate::retention::restore_points::read_record;
use crate::{EngineError, NamespaceName, OwnershipError, RestorePointReason, Result};

const OBJECT_CONCURRENCY: usize = 4;

/// Exceeds any import, whose link may be slow or shared. Each of its requests fails by itself if it
/// makes no progress.
const IMPORT_TIMEOUT: Duration = Duration::from_hours(24);

impl Lifecycle {
    pub(super) fn create_import_context(&self, name: &NamespaceName) -> RequestContext {
        create_context(name, RequestClass::Foreground, self.runtime.now() + IMPORT_TIMEOUT)
    }

    /// Until the result is dropped, the sweep does not fence the uploads to namespace `name`, which look
    /// like orphans. That would restart their copy.
    pub(super) fn suspend_orphan_sweep<'a>(&'a self, name: &'a NamespaceName) -> impl Drop + 'a {
        let destinations = &self.collector.copy_destinations;
        destinations.lock().push(name.clone());
        scopeguard::guard((), move |()| {
            destinations.lock().extract_if(.., |other| other == name).next();
        })
    }
}

/// The copies of snapshots of one namespace. They share the objects that their originals share.
pub(super) struct BackupImport<'a> {
    lifecycle: &'a Lifecycle,
    backup: &'a Storage,
    source: &'a NamespaceName,
    destination: &'a NamespaceName,
    /// The upload generation of the head that the import is for.
    generation: u64,
    context: RequestContext,
    /// The new name of each object that was copied.
    names: Mutex<BTreeMap<ObjectName, SegmentName>>,
    /// The keys of all uploads, which may be incomplete.
    uploaded_keys: &'a Mutex<Vec<String>>,
}

/// Restore points whose objects and records are stored, and which no head has yet.
#[derive(Default)]
pub(super) struct ImportedPoints {
    /// Each with the objects of its rows.
    points: Vec<(RestorePoint, Vec<(ObjectName, u64)>)>,
    /// The version of the new one with [`RestorePointReason::LostCommits`].
    lost_version: Option<u64>,
    /// The summaries of the head's pages that are known to have none of their versions.
    checked_pages: Vec<RestorePoint>,
}

impl<'a> BackupImport<'a> {
    pub(super) fn new(
        lifecycle: &'a Lifecycle,
        (backup, source): (&'a Storage, &'a NamespaceName),
        (destination, head): (&'a NamespaceName, &Head),
        context: &RequestContext,
        uploaded_keys: &'a Mutex<Vec<String>>,
    ) -> Self {
        Self {
            lifecycle,
            backup,
            source,
            destination,
            generation: head.log.upload_generation,
            context: create_context(destination, RequestClass::Bulk, context.deadline),
            names: Mutex::default(),
            uploaded_keys,
        }
    }

    fn create_name(&self) -> SegmentName {
        SegmentName { generation: self.generation, nonce: self.lifecycle.runtime.generate_u128() }
    }

    /// Returns `source` with its objects in the store.
    pub(super) async fn copy_contents(&self, source: &Contents) -> Result<Contents> {
        self.copy_segments(source, false).await
    }

    /// With `keeps_damaged_segments`, a segment that the backup cannot give is taken from the store, or
    /// else keeps its object. The backup then retains what it has of that, for a later repair.
    async fn copy_segments(
        &self,
        source: &Contents,
        keeps_damaged_segments: bool,
    ) -> Result<Contents> {
        self.lifecycle.committer.require_version(source.get_required_version(), "the snapshot")?;
        let copy_segment = async |segment: &HeadSegment| {
            for storage in [self.backup, &self.lifecycle.storage] {
                match self.copy_segment(storage, segment).await {
                    Err(error) if keeps_damaged_segments && is_unreadable(&error) => {}
                    result => return result,
                }
            }
            Ok(segment.clone())
        };
        let copies = source.segments.iter().map(copy_segment);
        let copies = stream::iter(Vec::from_iter(copies)).buffered(OBJECT_CONCURRENCY);
        Ok(Contents {
            created_at_ms: source.created_at_ms,
            updated_at_ms: source.updated_at_ms,
            search_depth_level: source.search_depth_level,
            ..replace_segments(source, copies.try_collect().await?)
        })
    }

    /// Returns the contents of `head`, whose key is revoked. The names of their objects are in the
    /// ciphertext, so the store gets the missing ones back under those. The backup retains its own.
    async fn copy_sealed_contents(&self, head: &Head) -> Result<Contents> {
        let contents = head.get_possibly_sealed_contents(self.source)?;
        let (copier, context) = (&self.lifecycle.copier, &self.context);
        for (object, length) in contents.list_objects() {
            let key = &object.get_key(self.source);
            if copier.verify_length(key, length, context).await.is_err() {
                match copier.transfer_object(self.backup, key, key, length, context).await {
                    Err(StorageError::NotFound { .. } | StorageError::Corrupt { .. }) => {}
                    result => result?,
                }
            }
        }
        Ok(contents.clone())
    }

    async fn copy_segment(&self, storage: &Storage, segment: &HeadSegment) -> Result<HeadSegment> {
        let known_name = segment.get_object().and_then(|o| self.names.lock().get(&o).copied());
        let name = known_name.unwrap_or_else(|| self.create_name());
        let copy = rename_segment(segment, name)?;
        if let (None, Some((from, to))) = (known_name, segment.get_object().zip(copy.get_object()))
        {
            let (from_key, to_key) = (from.get_key(self.source), to.get_key(self.destination));
            let (copier, length) = (&self.lifecycle.copier, segment.live.segment.get_data_length());
            self.uploaded_keys.lock().push(to_key.clone());
            let context = &self.context;
            match copier.transfer_object(storage, &from_key, &to_key, length, context).await {
                // A snapshot counts as unreadable only if the backup has the damage.
                Err(StorageError::Corrupt { offset, .. })
                    if !confirm_corruption(storage, &from_key, length, offset, context).await? =>
                {
                    let message = format!("a response for {from_key} was damaged in transit");
                    return Err(OwnershipError::Unavailable(message).into());
                }
                result => result?,
            }
            self.names.lock().insert(from, name);
        }
        Ok(copy)
    }

    /// Copies the newest snapshot of the diverged `copy`, and its restore points that `head` lacks. A
    /// snapshot keeps its version, unless `head` may give that to another one. The newest gets `reason`.
    /// Those with lost commits are copied also if the namespace gets no other restore points.
    pub(super) async fn copy_restore_points(
        &self,
        copy: &Arc<StoredHead>,
        head: &Head,
        reason: RestorePointReason,
    ) -> Result<ImportedPoints> {
        let Lifecycle { committer, runtime, .. } = self.lifecycle;
        let mut imported = ImportedPoints::default();
        let is_required = reason == RestorePointReason::LostCommits;
        let has_other_points = is_required || committer.creates_restore_points(&head.log);
        if !has_other_points && copy.head.list_lost_points().next().is_none() {
            return Ok(imported);
        }
        let pages = head.log.get_restore_points().get_pages();
        imported.checked_pages.extend(pages.iter().map(|page| page.summary));
        let (rule, context) = (LostPageRule::Skip, &self.context);
        let (copy_head, head) = &try_join(
            copy.head.read_all_restore_points((self.backup, self.source), rule, context),
            head.read_all_restore_points(
                (&self.lifecycle.storage, self.destination),
                rule,
                context,
            ),
        )
        .await?;
        let (log, now_ms) = (&copy_head.log, runtime.get_unix_time_ms());
        let newest = copy.head.contents.as_ref().map(|contents| RestorePoint {
            snapshot_version: log.snapshot_version,
            record: self.create_name(),
            reason,
            row_count: contents.count_rows(),
            written_at_ms: contents.updated_at_ms,
            replaced_at_ms: now_ms,
            first_deletion_ms: contents.deletion_times_ms.values().min().copied(),
        });
        let (own_points, used_versions) =
            (head.log.get_restore_points().get_points(), list_versions(head));
        // Above the versions of both heads, and below that of the superseding one.
        let mut free_version =
            log.snapshot_version.max(head.log.snapshot_version) + SUPERSESSION_STEP / 2;
        // The last version of the latest incarnation that has a successor.
        let deletions = (log.get_restore_points().get_points().iter())
            .filter(|point| point.reason == RestorePointReason::NamespaceDeletion);
        let recreated_version = BTreeSet::from_iter(deletions.map(|point| point.snapshot_version))
            .into_iter()
            .nth_back(usize::from(copy.head.contents.is_none()));
        for mut point in log.get_restore_points().get_points().iter().copied().chain(newest) {
            let is_lost = point.reason == RestorePointReason::LostCommits;
            if own_points.contains(&point)
                || committer.get_restore_point_expiry(&point) <= now_ms
                || !(has_other_points || is_lost)
            {
                continue;
            }
            let is_newest = Some(point) == newest;
            // A tenant gives up the snapshots of a key that it has replaced, but not those of its last one.
            let has_last_key = point.reason == RestorePointReason::NamespaceDeletion;
            let is_recreated = Some(point.snapshot_version) <= recreated_version;
            let contents = async {
                let stored = match is_newest {
                    true => copy.clone(),
                    false => read_record(self.backup, self.source, &point, &self.context).await?,
                };
                match stored.clone().unseal(&self.lifecycle.key_ring).await {
                    // The revocation may end, and later writes need the backup or a repair meanwhile.
                    Err(KeyError::Refused(_)) if is_required || is_lost || is_recreated => {
                        self.copy_sealed_contents(&stored.head).await
                    }
                    result => {
                        let stored = result?;
                        let source = stored.head.get_contents(self.source)?;
                        let mut contents = self.copy_segments(source, is_lost).await?;
                        // A repair restores the namespace's settings too.
                        if is_lost {
                            (contents.read_only, contents.extension) =
                                (source.read_only, source.extension.clone());
                        }
                        Ok(contents)
                    }
                }
            };
            let contents = match contents.await {
                Err(error @ EngineError::Key(_)) if has_last_key => return Err(error),
                Err(error) if is_unreadable(&error) && !(is_lost && is_newest) => {
                    let (namespace, version) = (self.source, point.snapshot_version);
                    tracing::warn!(%namespace, version, %error, "the backup cannot give a snapshot");
                    continue;
                }
                result => result?,
            };
            if used_versions.contains(&point.snapshot_version) {
                free_version += 1;
                point.snapshot_version = free_version;
            }
            point.record = self.create_name();
            self.store_record(&point, &contents).await?;
            imported.lost_version = (is_lost && is_newest).then_some(point.snapshot_version);
            imported.points.push((point, contents.list_objects()));
        }
        // A namespace that takes writes gives them the versions of the lost ones.
        let namespace = self.lifecycle.registry.open_namespace(self.destination);
        let first_version = head.log.snapshot_version;
        if namespace.get_cached_head().stored.head.log.snapshot_version > first_version {
            self.renumber_points(&mut imported, first_version..=log.snapshot_version, free_version)
                .await?;
        }
        Ok(imported)
    }

    /// Gives those of `imported` that have one of `versions` new ones above `free_version`.
    async fn renumber_points(
        &self,
        imported: &mut ImportedPoints,
        versions: RangeInclusive<u64>,
        mut free_version: u64,
    ) -> Result<()> {
        let mut changes = Vec::new();
        for (point, _) in &mut imported.points {
            if versions.contains(&point.snapshot_version) {
                free_version += 1;
                let old = *point;
                (point.snapshot_version, point.record) = (free_version, self.create_name());
                if imported.lost_version == Some(old.snapshot_version) {
                    imported.lost_version = Some(free_version);
                }
                changes.push((old, *point));
            }
        }
        let (storage, name) = (&self.lifecycle.storage, self.destination);
        let move_record = |(old, new): (RestorePoint, RestorePoint)| async move {
            let record = read_record(storage, name, &old, &self.context).await?;
            self.store_record(&new, record.head.get_possibly_sealed_contents(name)?).await?;
            Ok(storage.delete_object(&old.get_record().get_key(name), &self.context).await?)
        };
        stream::iter(changes).map(Ok).try_for_each_concurrent(OBJECT_CONCURRENCY, move_record).await
    }

    async fn store_record(&self, point: &RestorePoint, contents: &Contents) -> Result<()> {
        let mut record = Head { contents: Some(contents.clone()), ..Head::default() };
        record.log.snapshot_version = point.snapshot_version;
        let key = point.get_record().get_key(self.destination);
        self.uploaded_keys.lock().push(key.clone());
        let body = record.encode(self.destination, FormatVersion::V4);
        Ok(self.lifecycle.storage.put_object(&key, body, &self.context).await?)
    }
}

/// Reports whether `error` shows that nobody can restore a snapshot of the backup.
fn is_unreadable(error: &EngineError) -> bool {
    matches!(
        error,
        EngineError::CorruptHead { .. }
            | EngineError::Key(KeyError::Refused(_))
            | EngineError::Storage(StorageError::NotFound { .. } | StorageError::Corrupt { .. })
    )
}

/// Returns the versions of the restore points of `head`, and of the one that replacing it adds.
fn list_versions(head: &Head) -> BTreeSet<u64> {
    let points = head.log.get_restore_points().get_points().iter();
    let current = head.contents.as_ref().map(|_| head.log.snapshot_version);
    points.map(|point| point.snapshot_version).chain(current).collect()
}

impl ImportedPoints {
    /// Fails if a sweep may have deleted the objects, or a snapshot of `head` may have one of the versions.
    pub(super) fn check_head(&self, head: &Head) -> CommitResult<()> {
        let (versions, pages) = (list_versions(head), head.log.get_restore_points().get_pages());
        let may_be_paged = |version| {
            let mut new_pages = pages.iter().filter(|p| !self.checked_pages.contains(&p.summary));
            new_pages.any(|p| (p.first_version..=p.summary.snapshot_version).contains(&version))
        };
        let is_stale = self.points.iter().any(|(point, _)| {
            point.record.generation < head.log.upload_generation
                || versions.contains(&point.snapshot_version)
                || may_be_paged(point.snapshot_version)
        });
        if is_stale { Err(CommitError::Stale) } else { Ok(()) }
    }

    pub(super) fn get_lost_version(&self) -> Option<u64> {
        self.lost_version
    }

    pub(super) fn get_last_write_time(&self) -> Option<i64> {
        self.points.iter().map(|(point, _)| point.written_at_ms).max()
    }

    pub(super) fn add_to_head(&self, head: &mut Head) {
        let table = &mut head.log.extension.checkpoints.restore_points;
        self.points
            .iter()
            .for_each(|(point, objects)| table.add_foreign_point(*point, objects.clone()));
    }
}
