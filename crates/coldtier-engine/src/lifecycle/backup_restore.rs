//! Restores a namespace from the backup, also over a head that is damaged or has lost commits.
//!
//! The objects get new names, so no collection of the earlier ones can delete them. They are copied
//! before the one swap that shows the restore. So a damaged head is never replaced by a tombstone,
//! which the backup would copy.

use std::sync::Arc;

use async_trait::async_trait;
use coldtier_index::plan::SegmentName;
use coldtier_storage::{RequestClass, RequestContext, Storage, StorageError};
use futures::future::ready;
use futures::stream::{self, StreamExt, TryStreamExt};

use super::Lifecycle;
use super::clone::replace_segments;
use super::copy::rename_segment;
use super::restore::replace_contents;
use crate::backup::Backup;
use crate::backup::divergence::CopyOverwrite;
use crate::backup::store::{create_store_context, read_head};
use crate::commit::{CommitScope, Mutation, PreparedMutation, check_generation};
use crate::context::create_context;
use crate::error::{CommitError, CommitResult, is_damaged_head};
use crate::head::{Contents, Head, HeadSegment, ObjectName, StoredHead};
use crate::namespace::Namespace;
use crate::ordering::WriteSet;
use crate::retention::restore_points::read_record;
use crate::snapshot::swap::SwapResult;
use crate::{EngineError, NamespaceName, Result, SnapshotSelector, WriteOptions, WriteOutcome};

const OBJECT_CONCURRENCY: usize = 4;

/// A snapshot in the backup.
struct BackupSnapshot<'a> {
    storage: &'a Storage,
    name: &'a NamespaceName,
    contents: &'a Contents,
    /// The backup's head of the destination, if that is the source. The restore supersedes it.
    own_copy: Option<Arc<StoredHead>>,
}

impl Lifecycle {
    /// Implements [`crate::Engine::restore_from_backup`].
    pub(crate) async fn restore_from_backup(
        &self,
        backup: &Backup,
        source: &NamespaceName,
        selector: Option<SnapshotSelector>,
        name: &NamespaceName,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        let restore = self.run_backup_restore(backup, source, selector, name, options.clone());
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
        &self,
        backup: &Backup,
        source: &NamespaceName,
        selector: Option<SnapshotSelector>,
        name: &NamespaceName,
        mut options: WriteOptions,
    ) -> Result<WriteOutcome> {
        let (namespace, storage) = (&self.registry.open_namespace(name), &backup.storage);
        self.ownership.acquire_commit_permit(namespace.slot, options.deadline).await?;
        options.position.iter().for_each(|p| p.set_write_set(WriteSet::create_global()));
        let deadline = options.deadline;
        loop {
            let context = create_store_context(&self.runtime);
            let copy = read_head(storage, source, &[], &context).await?;
            let point = selector.map(|selector| copy.head.select_restore_point(source, selector));
            let stored = match point.transpose()?.flatten() {
                Some(point) => read_record(storage, source, &point, &context).await?,
                None => copy.clone(),
            };
            let stored = stored.unseal(&self.key_ring).await?;
            let contents = stored.head.get_contents(source)?;
            if source == name {
                self.retention.add_holders_of_copy(name, storage, &copy.head.log).await?;
            }
            let own_copy = (source == name && !backup.is_foreign()).then(|| copy.clone());
            let snapshot = &BackupSnapshot { storage, name: source, contents, own_copy };
            options.deadline =
                options.deadline.max(deadline + stored.head.compute_rewrite_timeout());
            let context = &create_context(name, RequestClass::Foreground, options.deadline);

            let is_intact = match self.head_cache.read_head(namespace, context).await {
                Ok(_) => true,
                Err(error) if is_damaged_head(&error) => false,
                Err(error) => return Err(error),
            };
            let options = &options;
            let result = if is_intact {
                let prepare = |current: Arc<StoredHead>| async move {
                    let copy = self.copy_from_backup(snapshot, namespace, &current.head, context);
                    let contents = self.committer.run_until_moved(name, options, copy).await??;
                    Ok(BackupRestore {
                        contents,
                        incarnation: current.head.log.incarnation,
                        own_copy: snapshot.own_copy.clone(),
                        recovery_id: self.runtime.generate_u128(),
                    })
                };
                self.committer.attempt_mutation(namespace, options, context, prepare).await
            } else {
                self.restore_damaged_head(snapshot, namespace, options, context).await
            };
            match result {
                Ok(Some(outcome)) => return Ok(outcome),
                Ok(None) => {}
                // The backup deletes the objects that a newer head has replaced.
                Err(EngineError::Storage(StorageError::NotFound { .. }))
                    if read_head(storage, source, &[], context).await?.etag != copy.etag => {}
                Err(error) => return Err(error),
            }
        }
    }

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
        let prepare = |current: Arc<StoredHead>| async move {
            let (copy, recovery_id) = (backup.read_copy(name).await?, self.runtime.generate_u128());
            if copy.etag.is_none() {
                current.head.get_possibly_sealed_contents(name)?;
            }
            self.retention.add_holders_of_copy(name, &backup.storage, &copy.head.log).await?;
            Ok(CopyOverwrite { copy, recovery_id, requires_tombstone: false })
        };
        self.committer.commit_write(&namespace, &options, context, prepare).await
    }

    /// Returns `None` if the head is not damaged, or another swap has replaced it.
    async fn restore_damaged_head(
        &self,
        snapshot: &BackupSnapshot<'_>,
        namespace: &Arc<Namespace>,
        options: &WriteOptions,
        context: &RequestContext,
    ) -> Result<Option<WriteOutcome>> {
        let name = &namespace.name;
        let sequence_min = snapshot.own_copy.as_ref().map_or(0, |copy| copy.head.log.sequence);
        // The swap names the head from before the copy, so it fails if a sweep has fenced the objects.
        let Some(damaged) = self.find_damaged_head(namespace, sequence_min, context).await? else {
            return Ok(None);
        };
        let mut head =
            self.catalog.create_replacement_head(name, damaged.known_sequence, context).await?;
        if let Some(copy) = &snapshot.own_copy {
            head.supersede_copy(&copy.head.log, self.runtime.generate_u128());
        }
        let copy = self.copy_from_backup(snapshot, namespace, &head, context);
        head.contents = Some(self.committer.run_until_moved(name, options, copy).await??);
        if self.replace_damaged_head(namespace, &damaged, Some(head), options, context).await?
            != SwapResult::Committed
        {
            return Ok(None);
        }
        // This commit finds the receipt of the replacement, and checks the lease.
        let prepare = |_| ready(Err::<BackupRestore, _>(EngineError::DeadlineExceeded));
        let result = self.committer.commit_write(namespace, options, context, prepare).await;
        result.map(Some).map_err(|error| EngineError::UnknownOutcome(error.to_string()))
    }

    /// Stores the objects and the marker that a successor of `head` needs for `snapshot`.
    async fn copy_from_backup(
        &self,
        snapshot: &BackupSnapshot<'_>,
        destination: &Arc<Namespace>,
        head: &Head,
        context: &RequestContext,
    ) -> Result<Contents> {
        let (name, source) = (&destination.name, snapshot.contents);
        head.check_writable(name)?;
        let rename = |segment| {
            let segment_name = self.segment_writer.create_segment_name(destination);
            rename_segment(
                segment,
                SegmentName { generation: head.log.upload_generation, ..segment_name },
            )
        };
        let segments = source.segments.iter().map(rename).collect::<Result<Vec<_>>>()?;
        let contents = Contents {
            created_at_ms: source.created_at_ms,
            updated_at_ms: source.updated_at_ms,
            ..replace_segments(source, segments)
        };
        let segments = scopeguard::guard(&contents.segments, |segments| {
            self.segment_writer.discard_segments(name, segments)
        });
        let bulk_context = &create_context(name, RequestClass::Bulk, context.deadline);
        let pairs = source.list_objects().into_iter().zip(contents.list_objects());
        let copy_object = |((from, length), (to, _)): ((ObjectName, u64), (ObjectName, u64))| async move {
            let (from, to) = (from.get_key(snapshot.name), to.get_key(name));
            self.copier.transfer_object(snapshot.storage, &from, &to, length, bulk_context).await
        };
        stream::iter(pairs)
            .map(Ok)
            .try_for_each_concurrent(OBJECT_CONCURRENCY, copy_object)
            .await?;
        self.catalog.store_marker(name, head, context).await?;
        scopeguard::ScopeGuard::into_inner(segments);
        Ok(contents)
    }
}

struct BackupRestore {
    contents: Contents,
    /// The incarnation whose listing marker is stored.
    incarnation: u64,
    own_copy: Option<Arc<StoredHead>>,
    recovery_id: u128,
}

impl PreparedMutation for BackupRestore {
    fn get_new_segments(&self) -> Vec<HeadSegment> {
        self.contents.segments.clone()
    }
}

#[async_trait]
impl Mutation for BackupRestore {
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        head.check_writable(&scope.namespace.name)?;
        scope.check_change()?;
        check_generation(head, &self.contents.segments)?;
        if head.log.incarnation != self.incarnation {
            return Err(CommitError::Stale);
        }
        let mut contents = self.contents.clone();
        head.contents.iter().try_for_each(|current| contents.inherit_key(current))?;
        if let Some(copy) = &self.own_copy {
            head.supersede_copy(&copy.head.log, self.recovery_id);
        }
        Ok(replace_contents(head, contents, scope.now_ms))
    }
}
