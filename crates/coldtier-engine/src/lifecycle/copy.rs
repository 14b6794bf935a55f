//! Creates a namespace with its own copies of its source's segment objects.

use std::sync::Arc;
use std::time::Duration;

use coldtier_index::plan::{DataLocation, SegmentName};
use coldtier_index::segment::Segment;
use coldtier_runtime::Permit;
use coldtier_storage::{RequestClass, RequestContext};
use futures::future::{FutureExt, join, join_all, try_join};
use parking_lot::Mutex;

use super::Lifecycle;
use super::async_copy::CopyTask;
use super::clone::{DestinationRule, PreparedClone, replace_segments};
use super::copy_queue::QueuedCopy;
use crate::context::create_context;
use crate::error::{CommitError, CommitResult};
use crate::head::{Contents, Head, HeadSegment, StoredHead};
use crate::namespace::Namespace;
use crate::ordering::WriteSet;
use crate::snapshot::visibility::VisibleHead;
use crate::{NamespaceName, Result, WriteGuard, WriteOptions, WriteOutcome, WritePosition};

const SHORT_COPY_DURATION_MAX: Duration = Duration::from_secs(1);

/// The time in which the store may still complete a cancelled copy of an object.
const LATE_COPY_DELAY: Duration = Duration::from_secs(120);

impl Lifecycle {
    pub(super) async fn copy_namespace(
        &self,
        source_name: &NamespaceName,
        destination: &Arc<Namespace>,
        rule: DestinationRule,
        mut options: WriteOptions,
        (head_memory, api_key): (Option<Permit>, u64),
        task: Option<&Arc<CopyTask>>,
    ) -> Result<WriteOutcome> {
        let name = &destination.name;
        let _sweep_guard = self.suspend_orphan_sweep(name);
        let context = &create_context(name, RequestClass::Foreground, options.deadline);
        let mut source = self.registry.open_namespace(source_name);
        let (mut source_head, _) = try_join(
            self.head_cache.read_head(&source, context),
            self.head_cache.load_current_head(destination, context),
        )
        .await?;
        let mut queued = QueuedCopy::new(self, source_name, &source_head, destination, api_key);
        let permit = &Mutex::new(None);
        if queued.has_objects() {
            // A write that overtakes a queued copy fails it, which matters unless it is refused anyway.
            let may_apply =
                rule.check_head(name, &destination.get_cached_head().stored.head).is_ok();
            (options.position.iter().filter(|position| may_apply || position.has_earlier_write()))
                .for_each(|position| position.set_write_set(WriteSet::create_global()));
            // A waiting copy pins no source, and the queue bounds the heads of the running ones.
            drop((source, source_head, head_memory));
            let acquired = queued.acquire_permits(&mut options).await?;
            *permit.lock() = Some(acquired);
            source = self.registry.open_namespace(source_name);
            let context = &create_context(name, RequestClass::Foreground, options.deadline);
            source_head = self.head_cache.read_head(&source, context).await?;
        }
        let source = &source;
        options.deadline = options.deadline + source_head.head.compute_rewrite_timeout();
        options.position.iter().for_each(|p| p.set_write_set(WriteSet::create_global()));
        loop {
            let context = &create_context(name, RequestClass::Foreground, options.deadline);
            let (position, guard) = (options.position.as_ref(), &*options.guard);
            let prepare = |stored: Arc<StoredHead>| async move {
                let head = &stored.head;
                let copy = |visible| async move {
                    rule.check_head(name, head).map_err(|_| CommitError::Stale)?;
                    self.copy_contents(source, visible, destination, head, (guard, task), context)
                        .await
                };
                let contents = self.head_cache.get_newest_head(source).read_rows(copy).await;
                // The commit waits for earlier writes, which may be copies that wait for this permit.
                if position.is_some_and(WritePosition::has_earlier_write) {
                    *permit.lock() = None;
                }
                let mut prepared = PreparedClone::new(contents, &stored.head, None, rule)?;
                prepared.task = task.cloned();
                Ok(prepared)
            };
            let attempt = self.committer.attempt_mutation(destination, &options, context, prepare);
            if let Some(outcome) = attempt.await? {
                queued.record_success();
                return Ok(outcome);
            }
            if queued.has_objects() && permit.lock().is_none() {
                let acquired = queued.acquire_permits(&mut options).await?;
                *permit.lock() = Some(acquired);
            }
        }
    }

    async fn copy_contents(
        &self,
        source: &Namespace,
        source_head: VisibleHead,
        destination: &Arc<Namespace>,
        destination_head: &Head,
        (guard, task): (&dyn WriteGuard, Option<&Arc<CopyTask>>),
        context: &RequestContext,
    ) -> CommitResult<Contents> {
        let contents = source_head.head.get_contents(&source.name)?;
        let rename =
            |segment| rename_segment(segment, self.segment_writer.create_segment_name(destination));
        let segments = contents.segments.iter().map(rename).collect::<Result<Vec<_>>>()?;
        let bulk_context = &create_context(&destination.name, RequestClass::Bulk, context.deadline);
        let total_bytes = contents.list_objects().iter().map(|&(_, length)| length).sum();
        task.iter().for_each(|task| task.start_attempt(total_bytes));
        let (mut copies, mut striped_copies) = (Vec::new(), Vec::new());
        for (original, copy) in contents.segments.iter().zip(&segments) {
            let Some((from, to)) = original.get_object().zip(copy.get_object()) else { continue };
            let (from, to) = (from.get_key(&source.name), to.get_key(&destination.name));
            let length = original.live.segment.get_data_length();
            let copy = async move {
                let result = self.copier.copy_object(&from, &to, length, bulk_context).await;
                result.inspect(|_| task.iter().for_each(|task| task.record_copied_bytes(length)))
            };
            match is_striped(original) {
                true => striped_copies.push((length, copy)),
                false => copies.push(copy),
            }
        }
        // These run one at a time, and the source's merges replace the smallest first.
        striped_copies.sort_by_key(|&(length, _)| length);
        let copy_striped_objects = async {
            for (_, copy) in striped_copies {
                copy.await?;
            }
            Ok(())
        };
        // After a failure, the other requests end before the cleanup.
        let copy_objects = async {
            tokio::select! {
                biased;
                (results, striped_result) = join(join_all(copies), copy_striped_objects) => {
                    results.into_iter().chain([striped_result]).find_map(Result::err).map(Into::into)
                }
                error = self.wait_for_copy_cancellation(destination, guard) => Some(error.into()),
                never = self.retention.retain_source(&source.name, &source_head.head) => match never {},
            }
        };
        let copy_objects = copy_objects.shared();
        let marker = async {
            // The sweep fences a marker without a head, which would restart a long copy.
            let deadline = self.runtime.now() + SHORT_COPY_DURATION_MAX;
            if self.runtime.run_until(deadline, copy_objects.clone()).await.is_err() {
                self.store_first_tombstone(destination, destination_head, context).await;
            }
            self.catalog.store_marker(&destination.name, destination_head, context).await
        };
        let (copy_error, marker_result) = join(copy_objects.clone(), marker).await;
        let Some(error) = copy_error.or(marker_result.err()) else {
            return Ok(replace_segments(contents, segments));
        };
        self.discard_copies(&destination.name, &segments);
        let was_collected =
            self.head_cache.reload_if_collected(source, &source_head, &error, context).await?;
        Err(if was_collected { CommitError::Stale } else { error.into() })
    }

    /// Deletes the objects of `segments` now, and again after [`LATE_COPY_DELAY`].
    fn discard_copies(&self, name: &NamespaceName, segments: &[HeadSegment]) {
        self.segment_writer.discard_segments(name, segments);
        let objects = segments.iter().filter_map(HeadSegment::get_object);
        let keys = Vec::from_iter(objects.map(|object| object.get_key(name)));
        let (segment_writer, runtime, name) =
            (Arc::downgrade(&self.segment_writer), self.runtime.clone(), name.clone());
        // A purge would wait for the delay of a cleanup.
        self.runtime.spawn(async move {
            runtime.sleep(LATE_COPY_DELAY).await;
            if let Some(segment_writer) = segment_writer.upgrade() {
                segment_writer.cleaner.start_cleanup(&name, keys, Duration::ZERO, Arc::new(()));
            }
        });
    }
}

fn is_striped(segment: &HeadSegment) -> bool {
    segment.get_name().is_some_and(|name| name.get_stripe_length().is_some())
}

pub(super) fn rename_segment(original: &HeadSegment, name: SegmentName) -> Result<HeadSegment> {
    let Some(original_name) = original.get_name() else {
        return Ok(HeadSegment { id: name.nonce, ..original.clone() });
    };
    let name = name.with_page_seed(original_name.get_page_seed());
    let name = name.with_encryption(original_name.is_encrypted());
    let name = name.with_stripe_length(original_name.get_stripe_length());
    let root = original.live.segment.encode_root();
    let mut copy = HeadSegment::new(name.nonce, Segment::open(root, DataLocation::Object(name))?);
    copy.delete_rows(&original.live.deleted);
    Ok(copy)
}
