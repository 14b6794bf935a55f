//! Rewrites the live rows of several segments as one, and substitutes it for them in a head.

use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use coldtier_index::model::{IndexError, Schema};
use coldtier_index::plan::try_join_all;
use coldtier_index::segment::{Segment, SegmentBuilder};
use coldtier_runtime::{BlockingClass, TaskClass};
use coldtier_storage::{RequestContext, StorageError};
use futures::stream::{self, StreamExt};
use roaring::RoaringBitmap;

use crate::commit::{CommitError, CommitResult, CommitScope, Mutation, check_generation};
use crate::executor::Executor;
use crate::head::{Head, HeadSegment};
use crate::namespace::Namespace;
use crate::segment_writer::{NewSegment, SegmentOutput};
use crate::{Engine, EngineError, Result, WriteOutcome};

/// Together these bound the rows that a merge holds outside its builder.
const BATCH_BYTES: u64 = 3 << 20;
const READ_AHEAD_BATCH_COUNT_MIN: usize = 4;
const READ_AHEAD_BATCH_COUNT_MAX: usize = 24;

/// Read-ahead may take this fraction of the input, which clustering needs afterwards anyway.
const READ_AHEAD_DIVISOR: usize = 6;

/// A larger output is written to a scratch file.
const MEMORY_OUTPUT_BYTES_MAX: u64 = 8 << 20;

/// If the scratch disk fails, a merge up to this size is repeated in memory, where it needs over
/// twice as much. A larger one waits for the disk.
const MEMORY_FALLBACK_BYTES_MAX: u64 = 512 << 20;

/// The inputs of a merge, as they were when it began, and its output.
pub(super) struct Merge {
    inputs: Vec<HeadSegment>,
    pub(super) output: NewSegment,
}

impl Engine {
    /// Builds and stores a segment of the live rows of `inputs`, of which there must be some.
    pub(super) async fn merge_segments(
        &self,
        namespace: &Namespace,
        schema: Arc<Schema>,
        inputs: Vec<HeadSegment>,
        pool: BlockingClass,
        context: &RequestContext,
    ) -> Result<Merge> {
        let live_bytes: u64 = inputs.iter().map(HeadSegment::estimate_live_bytes).sum();
        let merge = |scratch_directory| {
            self.build_merged_segment(namespace, &schema, &inputs, scratch_directory, pool, context)
        };
        let scratch_directory =
            self.config.scratch_directory.clone().filter(|_| live_bytes > MEMORY_OUTPUT_BYTES_MAX);
        let may_fall_back = scratch_directory.is_some() && live_bytes <= MEMORY_FALLBACK_BYTES_MAX;
        let output = match merge(scratch_directory).await {
            Err(error) if may_fall_back && is_scratch_failure(&error) => {
                tracing::warn!(namespace = %namespace.name, %error, "scratch file failed, merging in memory");
                merge(None).await?
            }
            result => result?,
        };
        Ok(Merge { inputs, output })
    }

    async fn build_merged_segment(
        &self,
        namespace: &Namespace,
        schema: &Arc<Schema>,
        inputs: &[HeadSegment],
        scratch_directory: Option<PathBuf>,
        pool: BlockingClass,
        context: &RequestContext,
    ) -> Result<NewSegment> {
        let started_at = self.runtime.now();
        let mut builder = SegmentBuilder::new(schema.clone(), scratch_directory.clone());
        builder.skip_compression_up_to(self.get_uncompressed_bytes_max(namespace));

        let executor = self.create_executor(&namespace.name, inputs, context, Some(pool));
        let batches = split_batches(inputs);
        let start_read = |batch| {
            let read = read_batch(executor.clone(), schema.clone(), batch);
            self.runtime.spawn_scoped(TaskClass::Normal, read)
        };
        let read_ahead_count = (batches.len() / READ_AHEAD_DIVISOR)
            .clamp(READ_AHEAD_BATCH_COUNT_MIN, READ_AHEAD_BATCH_COUNT_MAX);
        let mut reads = stream::iter(batches).map(start_read).buffered(read_ahead_count);
        while let Some(batch) = reads.next().await {
            let batch = batch?;
            let add_batch = move || builder.add_batch(&batch).map(|()| builder);
            builder = self.runtime.run_blocking(pool, add_batch).await?;
        }

        let read_at = self.runtime.now();
        let finish = move || SegmentOutput::finish(builder, scratch_directory.as_deref());
        let output = self.runtime.run_blocking(pool, finish).await?;
        let built_at = self.runtime.now();
        let output = self.store_segment(namespace, output, context).await?;
        tracing::debug!(
            namespace = %namespace.name,
            input_count = inputs.len(),
            row_count = output.segment.count_rows(),
            read_time = ?(read_at - started_at),
            build_time = ?(built_at - read_at),
            upload_time = ?(self.runtime.now() - built_at),
            "merged segments",
        );
        Ok(output)
    }
}

fn is_scratch_failure(error: &EngineError) -> bool {
    matches!(
        error,
        EngineError::Index(IndexError::Io(_) | IndexError::Corrupt(_))
            | EngineError::Storage(StorageError::SourceFile { .. })
    )
}

/// Consecutive live rows that one task reads and stages.
#[derive(Default)]
struct Batch {
    rows: Vec<(Arc<Segment>, Vec<u32>)>,
    stored_bytes: u64,
}

/// Splits the live rows of `inputs` into batches. Small inputs share one.
fn split_batches(inputs: &[HeadSegment]) -> Vec<Batch> {
    let (mut batches, mut batch) = (Vec::new(), Batch::default());
    for input in inputs {
        let row_bytes = input.get_stored_bytes() / input.count_rows();
        let ordinals: Vec<u32> = input.list_live_ordinals().iter().collect();
        for ordinals in ordinals.chunks(BATCH_BYTES.div_ceil(row_bytes) as usize) {
            let stored_bytes = row_bytes * ordinals.len() as u64;
            if !batch.rows.is_empty() && batch.stored_bytes + stored_bytes > BATCH_BYTES {
                batches.push(std::mem::take(&mut batch));
            }
            batch.rows.push((input.live.segment.clone(), ordinals.to_vec()));
            batch.stored_bytes += stored_bytes;
        }
    }
    batches.push(batch);
    batches
}

async fn read_batch(
    mut executor: Executor,
    schema: Arc<Schema>,
    batch: Batch,
) -> Result<SegmentBuilder> {
    let stage_rows = |reader| async move {
        let reads =
            batch.rows.iter().map(|(segment, ordinals)| segment.read_rows(&reader, ordinals));
        let rows = try_join_all(reads.collect::<Vec<_>>()).await?;
        // Decompression enlarges the rows.
        let mut staged = SegmentBuilder::with_capacity(schema, batch.stored_bytes as usize * 5 / 4);
        rows.into_iter()
            .flatten()
            .try_for_each(|row| staged.add(&row.decode_document(|_| true)?))?;
        Ok(staged)
    };
    executor.run_plan(stage_rows).await
}

#[async_trait]
impl Mutation for Merge {
    async fn apply(&self, scope: &CommitScope<'_>, head: &mut Head) -> CommitResult<WriteOutcome> {
        check_generation(head, [&self.output.segment])?;
        self.replace_inputs(scope, head).map(|()| WriteOutcome::default())
    }
}

impl Merge {
    /// Substitutes the output for the inputs, and deletes from it the rows that died meanwhile.
    pub(super) fn replace_inputs(
        &self,
        scope: &CommitScope<'_>,
        head: &mut Head,
    ) -> CommitResult<()> {
        let NewSegment { mut segment, ordinals } = self.output.clone();
        let mut dead_rows = RoaringBitmap::new();
        let mut input_offset = 0;
        for input in &self.inputs {
            // Segment ids are never reused, so this also detects a new incarnation.
            let current = head.get_segments().iter().find(|current| current.id == input.id);
            let old_deleted = &*input.live.deleted;
            for ordinal in &*current.ok_or(CommitError::Stale)?.live.deleted - old_deleted {
                let live_rank = u64::from(ordinal) - old_deleted.rank(ordinal);
                dead_rows.insert(ordinals[(input_offset + live_rank) as usize]);
            }
            input_offset += input.count_live_rows();
        }
        segment.delete_rows(&dead_rows);
        head.remove_segments(scope.now_ms, |old| {
            self.inputs.iter().any(|input| input.id == old.id)
        });
        head.contents.as_mut().ok_or(CommitError::Stale)?.segments.push(segment);
        Ok(())
    }
}
