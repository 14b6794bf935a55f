//! Creates a namespace with its own copies of its source's segment objects.

use std::sync::Arc;
use std::time::Duration;

use coldtier_index::plan::{DataLocation, SegmentName};
use coldtier_index::segment::Segment;
use coldtier_runtime::Permit;
use coldtier_storage::{RequestClass, RequestContext};
use futures::future::{FutureExt, join, join_all, try_join};
use parking_lot::Mutex;

use super::clone::{PreparedClone, check_empty, replace_segments};
use crate::commit::{CommitError, CommitResult, Footprint};
use crate::engine::create_context;
use crate::head::{Contents, Head, HeadSegment, StoredHead};
use crate::namespace::Namespace;
use crate::{
    Engine, NamespaceName, OwnershipError, Result, WriteOptions, WriteOutcome, WritePosition,
};

const SHORT_COPY_DURATION_MAX: Duration = Duration::from_secs(1);

impl Engine {
    pub(super) async fn copy_namespace(
        self: &Arc<Self>,
        source_name: &NamespaceName,
        destination: &Arc<Namespace>,
        mut options: WriteOptions,
        head_memory: Option<Permit>,
    ) -> Result<WriteOutcome> {
        let name = &destination.name;
        let destinations = &self.maintenance_timers.copy_destinations;
        destinations.lock().push(name.clone());
        scopeguard::defer!(drop(destinations.lock().extract_if(.., |other| other == name).next()));
        let context = &create_context(name, RequestClass::Foreground, options.deadline);
        let mut source = self.registry.open_namespace(source_name);
        let (mut source_head, _) = try_join(
            self.read_head(&source, context),
            self.load_current_head(destination, context),
        )
        .await?;
        let objects = source_head.head.get_segments().iter().filter(|segment| !segment.is_inline());
        let byte_count: u64 = objects.map(HeadSegment::get_stored_bytes).sum();
        let permit = &Mutex::new(None);
        if byte_count > 0 {
            // A waiting copy pins no source, and the queue bounds the heads of the running ones.
            drop((source, source_head, head_memory));
            let acquired = self.admit_copy(byte_count, destination, &mut options).await?;
            *permit.lock() = Some(acquired);
            source = self.registry.open_namespace(source_name);
            let context = &create_context(name, RequestClass::Foreground, options.deadline);
            source_head = self.read_head(&source, context).await?;
        }
        let source = &source;
        options.deadline = options.deadline + source_head.head.compute_rewrite_timeout();
        options.position.iter().for_each(|p| p.set_footprint(Footprint::create_global()));
        loop {
            let context = &create_context(name, RequestClass::Foreground, options.deadline);
            let position = options.position.as_ref();
            let prepare = |stored: Arc<StoredHead>| async move {
                let source_head = source.get_cached_head().stored;
                let copy =
                    self.copy_contents(source, &source_head, destination, &stored.head, context);
                let contents = copy.await;
                // The commit waits for earlier writes, which may be copies that wait for this permit.
                if position.is_some_and(WritePosition::has_earlier_write) {
                    *permit.lock() = None;
                }
                PreparedClone::new(contents, &stored.head, None)
            };
            let attempt = self.attempt_mutation(destination, &options, context, prepare);
            if let Some(outcome) = attempt.await? {
                return Ok(outcome);
            }
            if byte_count > 0 && permit.lock().is_none() {
                let acquired = self.admit_copy(byte_count, destination, &mut options).await?;
                *permit.lock() = Some(acquired);
            }
        }
    }

    async fn copy_contents(
        self: &Arc<Self>,
        source: &Namespace,
        source_head: &StoredHead,
        destination: &Arc<Namespace>,
        destination_head: &Head,
        context: &RequestContext,
    ) -> CommitResult<Contents> {
        check_empty(&destination.name, destination_head).map_err(|_| CommitError::Stale)?;
        let contents = source_head.head.get_contents(&source.name)?;
        let rename = |segment| rename_segment(segment, self.create_segment_name(destination));
        let segments = contents.segments.iter().map(rename).collect::<Result<Vec<_>>>()?;
        let bulk_context = &create_context(&destination.name, RequestClass::Bulk, context.deadline);
        let mut copies = Vec::new();
        for (original, copy) in contents.segments.iter().zip(&segments) {
            let Some((from, to)) = original.get_object().zip(copy.get_object()) else { continue };
            let (from, to) = (from.get_key(&source.name), to.get_key(&destination.name));
            let length = original.live.segment.get_data_length();
            copies
                .push(async move { self.block_cache.copy(&from, &to, length, bulk_context).await });
        }
        // Every request ends before the cleanup, which a cancelled one could otherwise outlast. Only
        // a move, after which the next owner starts again, leaves such objects to the sweep.
        let copy_objects = async {
            tokio::select! {
                biased;
                results = join_all(copies) => results.into_iter().find_map(Result::err).map(Into::into),
                () = self.wait_until_moved(destination) => Some(OwnershipError::NotOwner.into()),
            }
        };
        let copy_objects = copy_objects.shared();
        let marker = async {
            // The sweep fences a marker without a head, which would restart a long copy.
            let deadline = self.runtime.now() + SHORT_COPY_DURATION_MAX;
            if self.runtime.run_until(deadline, copy_objects.clone()).await.is_err() {
                self.store_first_tombstone(destination, destination_head, context).await;
            }
            self.store_marker(&destination.name, destination_head, context).await
        };
        let (copy_error, marker_result) = join(copy_objects.clone(), marker).await;
        let Some(error) = copy_error.or(marker_result.err()) else {
            return Ok(replace_segments(contents, segments));
        };
        self.discard_segments(&destination.name, &segments);
        let was_collected = self.reload_if_collected(source, source_head, &error, context).await?;
        Err(if was_collected { CommitError::Stale } else { error.into() })
    }
}

fn rename_segment(original: &HeadSegment, name: SegmentName) -> Result<HeadSegment> {
    let Some(original_name) = original.get_name() else {
        return Ok(HeadSegment { id: name.nonce, ..original.clone() });
    };
    let name = name.with_page_seed(original_name.get_page_seed());
    let name = name.with_stripe_length(original_name.get_stripe_length());
    let root = original.live.segment.encode_root();
    let mut copy = HeadSegment::new(name.nonce, Segment::open(root, DataLocation::Object(name))?);
    copy.delete_rows(&original.live.deleted);
    Ok(copy)
}
