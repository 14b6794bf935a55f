//! Creates a namespace that shares its source's segment objects, in three storage round trips:
//! the reference and the destination's head, the source's head and the marker, and the swap.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use coldtier_index::plan::SegmentName;
use coldtier_storage::{RequestClass, RequestContext};
use futures::future::{join, join3, try_join};

use super::Lifecycle;
use super::clone::{PreparedClone, replace_segments};
use crate::context::create_context;
use crate::error::CommitResult;
use crate::head::{Contents, Head, HeadSegment, ObjectName, StoredHead};
use crate::namespace::Namespace;
use crate::retention::branch_references::BranchReference;
use crate::{EngineError, Result, WriteOptions, WriteOutcome};

/// Bounds the head. A segment with a longer path keeps every reference that it may have passed.
const PATH_LENGTH_MAX: usize = 256;

impl Lifecycle {
    pub(super) async fn branch_namespace(
        &self,
        source: &Namespace,
        destination: &Arc<Namespace>,
        options: WriteOptions,
    ) -> Result<WriteOutcome> {
        loop {
            // An earlier deletion makes an attempt stale, and attempts contend for the branch index.
            self.committer.wait_for_backlog(&destination.name, &options).await?;
            let reference = self.create_reference(source, destination);
            let result = self.attempt_branch(source, destination, &reference, &options).await;
            let context = self.create_cleanup_context(&destination.name);
            if !result.as_ref().map_or_else(EngineError::is_unknown_outcome, Option::is_some)
                && let Err(error) = self.delete_reference(&reference, &context).await
            {
                tracing::debug!(namespace = %source.name, %error, "cannot delete a branch reference");
            }
            if let Some(outcome) = result? {
                return Ok(outcome);
            }
        }
    }

    async fn delete_reference(
        &self,
        reference: &BranchReference,
        context: &RequestContext,
    ) -> Result<()> {
        self.storage.delete(&reference.get_key(), context).await?;
        let (source, deleted) = (&reference.source, BTreeSet::from([reference.clone()]));
        let objects = self.retention.read_index_objects(source, context).await?;
        self.retention
            .update_branch_index(source, objects, &deleted, &BTreeSet::new(), context)
            .await
    }

    fn create_reference(&self, source: &Namespace, destination: &Namespace) -> BranchReference {
        // The time is a guess at an upper bound of a generation that is not cached. A low guess
        // costs another attempt.
        let unix_seconds = self.runtime.get_unix_time_ms().max(0) as u64 / 1000;
        let SegmentName { generation, nonce } =
            self.segment_writer.create_segment_name(destination);
        let id = SegmentName { generation: generation.max(unix_seconds), nonce };
        BranchReference { source: source.name.clone(), branch: destination.name.clone(), id }
    }

    /// Returns `None` if the branch was not created and needs another reference.
    async fn attempt_branch(
        &self,
        source: &Namespace,
        destination: &Arc<Namespace>,
        reference: &BranchReference,
        options: &WriteOptions,
    ) -> Result<Option<WriteOutcome>> {
        let context =
            &create_context(&destination.name, RequestClass::Foreground, options.deadline);
        let key = reference.get_key();
        let put = self.storage.put(&key, Bytes::new(), context);
        let read_head = try_join(
            self.head_cache.read_head_and_markers(destination, true, context),
            self.catalog.is_name_used(destination, context),
        );
        let (put_result, head_result, index) =
            join3(put, read_head, self.retention.prefetch_branch_index(source, context)).await;
        put_result?;
        let index = head_result.and(index)?;
        let prepare = |stored: Arc<StoredHead>| async move {
            let contents =
                self.share_contents(source, destination, reference, &stored.head, context);
            let (contents, index_result) = join(
                contents,
                self.retention.add_to_branch_index(source, reference, index, context),
            )
            .await;
            if let Some(object) = index_result? {
                self.retention.start_index_recording(source, &object);
            }
            PreparedClone::new(contents, &stored.head, Some(reference.clone()))
        };
        self.committer.attempt_mutation(destination, options, context, prepare).await
    }

    async fn share_contents(
        &self,
        source: &Namespace,
        destination: &Arc<Namespace>,
        reference: &BranchReference,
        destination_head: &Head,
        context: &RequestContext,
    ) -> CommitResult<Contents> {
        // The reference protects only the segments that are live after it is stored. That must not
        // depend on a lease, so even the owner reads the head.
        let marker = self.catalog.store_marker(&destination.name, destination_head, context);
        // With a tombstone, the swap and the confirmation of the marker share a round trip.
        let store_tombstone = self.store_first_tombstone(destination, destination_head, context);
        let (stored, marker_result, ()) =
            join3(self.head_cache.read_head(source, context), marker, store_tombstone).await;
        let stored = marker_result.and(stored)?;
        let contents = stored.head.get_contents(&source.name)?;
        let share_segment = |segment: &HeadSegment| {
            let origin = segment.origin.as_ref().unwrap_or(&source.name);
            let origin = (!segment.is_inline()).then(|| origin.clone());
            HeadSegment { id: self.runtime.generate_u128(), live: segment.live.clone(), origin }
        };
        let segments = Vec::from_iter(contents.segments.iter().map(share_segment));
        let extend_path = |(old, new): (&HeadSegment, &HeadSegment)| {
            let mut path = match old.get_object()? {
                ObjectName::Shared(..) => contents.branch_paths.get(&old.id)?.clone(),
                _ => Vec::new(),
            };
            path.push(reference.get_path_entry());
            (path.len() <= PATH_LENGTH_MAX).then_some((new.id, path))
        };
        let branch_paths =
            contents.segments.iter().zip(&segments).filter_map(extend_path).collect();
        Ok(Contents { branch_paths, ..replace_segments(contents, segments) })
    }
}
