//! Mutations of a whole namespace: deletion, copy and the read-only flag.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use coldtier_index::plan::DataLocation;
use coldtier_index::segment::Segment;
use coldtier_storage::{RequestClass, RequestContext, StorageError};
use futures::future::{ready, try_join, try_join_all};

use crate::commit::{
    CommitError, CommitResult, CommitScope, Mutation, PreparedMutation, check_generation,
};
use crate::engine::create_context;
use crate::head::{Contents, Head, HeadSegment, ObjectName, StoredHead};
use crate::namespace::Namespace;
use crate::{Engine, EngineError, NamespaceName, Result, RowCounts, WriteOptions, WriteOutcome};

impl Engine {
    /// Replaces the namespace by a tombstone. Its objects are deleted after the grace period.
    pub async fn delete_namespace(
        self: &Arc<Self>,
        name: &NamespaceName,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        let namespace = self.registry.open_namespace(name);
        let context = create_context(name, RequestClass::Foreground, options.deadline);
        let result =
            self.commit_write(&namespace, &options, &context, |_| ready(Ok(Deletion))).await;
        if matches!(result, Ok(_) | Err(EngineError::NamespaceNotFound(_)))
            && let Err(error) = self.unlist_namespace(&namespace, &context).await
        {
            // Garbage collection and the sweep repeat this.
            tracing::warn!(namespace = %name, %error, "cannot delete the listing markers");
        }
        result
    }

    /// Deletes the markers of a deleted namespace, with those of failed and delayed writes.
    async fn unlist_namespace(
        self: &Arc<Self>,
        namespace: &Namespace,
        context: &RequestContext,
    ) -> CommitResult<()> {
        let markers = self.list_markers(&namespace.name, context).await?;
        let stored = namespace.get_cached_head().stored;
        self.delete_orphans(&namespace.name, &stored.head, markers, context).await
    }

    /// Makes the namespace refuse or accept writes.
    pub async fn set_read_only(
        self: &Arc<Self>,
        name: &NamespaceName,
        read_only: bool,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        let namespace = self.registry.open_namespace(name);
        let context = create_context(name, RequestClass::Foreground, options.deadline);
        let prepare = |_| ready(Ok(ReadOnlyChange { read_only }));
        self.commit_write(&namespace, &options, &context, prepare).await
    }

    /// Copies the current snapshot of `source` to the empty `destination`, inside the store.
    pub async fn copy_namespace(
        self: &Arc<Self>,
        source: &NamespaceName,
        destination: &NamespaceName,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        let source = self.registry.open_namespace(source);
        let namespace = self.registry.open_namespace(destination);
        let context = create_context(destination, RequestClass::Foreground, options.deadline);
        let prepare = |stored| self.prepare_copy(&source, &namespace, stored, &context);
        self.commit_write(&namespace, &options, &context, prepare).await
    }

    async fn prepare_copy(
        self: &Arc<Self>,
        source: &Arc<Namespace>,
        destination: &Namespace,
        destination_head: Arc<StoredHead>,
        context: &RequestContext,
    ) -> Result<PreparedCopy> {
        let head = &destination_head.head;
        let contents = match check_empty(&destination.name, head) {
            Ok(()) => self.copy_contents(source, destination, head, context).await,
            Err(_) => Err(CommitError::Stale),
        };
        match contents {
            Err(CommitError::Failed(error)) if !error.is_refusal() => Err(error),
            contents => Ok(PreparedCopy { contents, incarnation: head.log.incarnation }),
        }
    }

    async fn copy_contents(
        self: &Arc<Self>,
        source: &Arc<Namespace>,
        destination: &Namespace,
        head: &Head,
        context: &RequestContext,
    ) -> CommitResult<Contents> {
        loop {
            let stored = self.read_head(source, context).await?;
            let source_contents = stored.head.get_contents(&source.name)?;
            self.check_copy_size(&source.name, source_contents)?;
            let copies = (source_contents.segments.iter())
                .map(|segment| self.copy_segment(&source.name, destination, segment, context));
            let marker = self.store_marker(&destination.name, head, context);
            match try_join(try_join_all(copies), marker).await {
                Ok((segments, ())) => {
                    let now_ms = self.runtime.get_unix_time_ms();
                    let contents = Contents {
                        segments,
                        ..Contents::new(source_contents.schema.clone(), now_ms)
                    };
                    return Ok(contents);
                }
                Err(EngineError::Storage(
                    cause @ (StorageError::Unavailable { .. } | StorageError::Overloaded { .. }),
                )) if self.runtime.now() >= context.deadline => {
                    let sizes = source_contents.segments.iter().map(HeadSegment::get_stored_bytes);
                    let (namespace, byte_count) = (source.name.clone(), sizes.sum());
                    return Err(EngineError::CopyTimeout { namespace, byte_count, cause }.into());
                }
                Err(error)
                    if self.reload_if_collected(source, &stored, &error, context).await? => {}
                Err(error) => return Err(error.into()),
            }
        }
    }

    fn check_copy_size(&self, source: &NamespaceName, contents: &Contents) -> Result<()> {
        let bytes_max = self.config.copied_segment_bytes_max;
        match contents.segments.iter().map(HeadSegment::get_stored_bytes).max() {
            Some(byte_count) if byte_count > bytes_max => {
                Err(EngineError::InvalidRequest(format!(
                    "source namespace '{source}' has a segment of {byte_count} bytes, and a copy allows \
                 at most {bytes_max}; use `coldtier export` and `coldtier import`"
                )))
            }
            _ => Ok(()),
        }
    }

    async fn copy_segment(
        &self,
        source: &NamespaceName,
        destination: &Namespace,
        original: &HeadSegment,
        context: &RequestContext,
    ) -> Result<HeadSegment> {
        let name = self.create_segment_name(destination);
        let Some(source_name) = original.get_name() else {
            return Ok(HeadSegment { id: name.nonce, live: original.live.clone() });
        };
        let source_key = ObjectName::Segment(source_name).get_key(source);
        let key = ObjectName::Segment(name).get_key(&destination.name);
        let segment = &original.live.segment;
        self.block_cache.copy(&source_key, &key, segment.get_data_length(), context).await?;
        let segment = Segment::open(segment.get_root().clone(), DataLocation::Object(name))?;
        let mut copy = HeadSegment::new(name.nonce, segment);
        copy.delete_rows(&original.live.deleted);
        Ok(copy)
    }

    /// Stores the listing marker that a mutation needs before it may create the namespace.
    pub(crate) async fn store_marker(
        &self,
        name: &NamespaceName,
        head: &Head,
        context: &RequestContext,
    ) -> Result<()> {
        if head.contents.is_none() {
            let key = ObjectName::Marker(head.log.incarnation).get_key(name);
            self.storage.put(&key, Bytes::new(), context).await?;
        }
        Ok(())
    }
}

pub(crate) fn check_writable(name: &NamespaceName, head: &Head) -> Result<()> {
    match &head.contents {
        Some(contents) if contents.read_only => Err(EngineError::ReadOnly(name.clone())),
        _ => Ok(()),
    }
}

fn check_empty(name: &NamespaceName, head: &Head) -> Result<()> {
    match head.contents.as_ref().map_or(0, Contents::count_rows) {
        0 => check_writable(name, head),
        row_count => Err(EngineError::InvalidRequest(format!(
            "destination namespace '{name}' already exists with {row_count} rows"
        ))),
    }
}

struct Deletion;

impl PreparedMutation for Deletion {}

#[async_trait]
impl Mutation for Deletion {
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        head.get_contents(&scope.namespace.name)?;
        check_writable(&scope.namespace.name, head)?;
        head.remove_segments(scope.now_ms, |_| true);
        head.contents = None;
        head.log.add_garbage(ObjectName::Marker(head.log.incarnation), scope.now_ms);
        head.log.incarnation += 1;
        Ok(WriteOutcome::default())
    }
}

struct ReadOnlyChange {
    read_only: bool,
}

impl PreparedMutation for ReadOnlyChange {}

#[async_trait]
impl Mutation for ReadOnlyChange {
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        let contents = head.get_contents(&scope.namespace.name)?.clone();
        head.contents = Some(Contents { read_only: self.read_only, ..contents });
        Ok(WriteOutcome::default())
    }
}

struct PreparedCopy {
    /// An error is returned by the commit, unless it finds a receipt or a destination with rows.
    contents: CommitResult<Contents>,
    /// The incarnation whose listing marker is stored.
    incarnation: u64,
}

impl PreparedMutation for PreparedCopy {
    fn get_new_segments(&self) -> Vec<HeadSegment> {
        self.contents.iter().flat_map(|contents| contents.segments.clone()).collect()
    }
}

#[async_trait]
impl Mutation for PreparedCopy {
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        check_empty(&scope.namespace.name, head)?;
        let contents = self.contents.clone()?;
        check_generation(head, &contents.segments)?;
        if head.log.incarnation != self.incarnation {
            return Err(CommitError::Stale);
        }
        head.remove_segments(scope.now_ms, |_| true);
        let row_counts = RowCounts { upserted: contents.count_rows(), ..RowCounts::default() };
        head.contents = Some(contents);
        Ok(WriteOutcome { row_counts, ..WriteOutcome::default() })
    }
}
