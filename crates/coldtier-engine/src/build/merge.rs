//! Rewrites the live rows of several segments as one, and substitutes it for them in a head.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use coldtier_index::model::{IndexError, Schema};
use coldtier_index::plan::try_join_all;
use coldtier_index::segment::{Segment, SegmentBuilder};
use coldtier_runtime::{BlockingClass, TaskClass, Ticket};
use coldtier_storage::RequestContext;
use futures::future;
use roaring::RoaringBitmap;

use super::SegmentWriter;
use super::policy::count_live_bytes;
use super::segment_writer::{MEMORY_OUTPUT_BYTES_MAX, NewSegment};
use crate::error::{CommitError, CommitResult};
use crate::head::{Head, HeadSegment};
use crate::namespace::Namespace;
use crate::snapshot::executor::Executor;
use crate::{EngineError, Result};

/// Together these bound the rows that a merge holds outside its builder: a batch for each task.
const BATCH_BYTES: u64 = 3 << 20;
const READ_TASK_COUNT_MIN: usize = 6;
const READ_TASK_COUNT_MAX: usize = 24;

/// The read tasks may hold this fraction of the input, which clustering needs afterwards anyway.
const READ_AHEAD_DIVISOR: usize = 6;

/// The most outputs of a merge without a scratch disk, unless it has more inputs. Further objects
/// would leave writes no room for theirs.
const OUTPUT_COUNT_MAX: u64 = 8;

/// The inputs of a merge, as they were when it began, and its outputs.
pub(crate) struct Merge {
    inputs: Vec<HeadSegment>,
    /// Each has the next live rows of `inputs`.
    pub(crate) outputs: Vec<NewSegment>,
}

impl SegmentWriter {
    /// Builds and stores a segment of the live rows of `inputs`, of which there must be some. If the
    /// scratch disk fails, it builds as many as are needed for each to fit in memory, or merges only
    /// the inputs that fit.
    pub(crate) async fn merge_segments(
        &self,
        namespace: &Namespace,
        schema: Arc<Schema>,
        mut inputs: Vec<HeadSegment>,
        pool: BlockingClass,
        context: &RequestContext,
    ) -> Result<Merge> {
        let live_bytes = count_live_bytes(&inputs);
        let scratch_directory =
            self.config.scratch_directory.clone().filter(|_| live_bytes > MEMORY_OUTPUT_BYTES_MAX);
        let mut output_count = live_bytes.div_ceil(self.config.memory_merge_bytes_max);
        // Several outputs do not reduce the object count, so they must serve another purpose.
        let needs_rewrite = inputs.iter().any(|input| !input.live.segment.is_built_for(&schema))
            || inputs.iter().all(|input| !input.live.deleted.is_empty());
        let object_count = inputs.iter().filter(|input| !input.is_inline()).count() as u64;
        let output_count_max = if needs_rewrite { OUTPUT_COUNT_MAX.max(object_count) } else { 1 };
        let has_scratch_directory = scratch_directory.is_some();
        let merge = self.build_merged_segment(
            namespace,
            &schema,
            &inputs,
            scratch_directory,
            pool,
            context,
        );
        let mut outputs = Vec::new();
        match merge.await {
            Err(error) if has_scratch_directory && is_scratch_failure(&error) => {
                if output_count > output_count_max {
                    inputs = select_smallest_inputs(inputs, self.config.memory_merge_bytes_max);
                    output_count = 1;
                    if inputs.len() < 2 || count_live_bytes(&inputs) == 0 {
                        return Err(error);
                    }
                }
                tracing::warn!(namespace = %namespace.name, %error, "scratch file failed, merging in memory");
                for part in partition_rows(&inputs, output_count) {
                    let merge =
                        self.build_merged_segment(namespace, &schema, &part, None, pool, context);
                    outputs.push(merge.await?);
                }
            }
            result => outputs.push(result?),
        }
        Ok(Merge { inputs, outputs })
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
        let version = self.ownership.get_write_version();
        let create_builder =
            || SegmentBuilder::new(schema.clone(), version, scratch_directory.clone());
        let mut builder = create_builder();
        builder.skip_compression_up_to(self.get_uncompressed_bytes_max(namespace));

        let executor =
            self.segment_reader.create_executor(&namespace.name, inputs, context, Some(pool));
        let batches = split_batches(inputs);
        let task_count =
            (batches.len() / READ_AHEAD_DIVISOR).clamp(READ_TASK_COUNT_MIN, READ_TASK_COUNT_MAX);
        // The tasks take turns, so that they share any range that is not cached.
        let list_batch_indexes = |task_index| (task_index..batches.len()).step_by(task_count);
        let start_task = |task_index| {
            let batches = list_batch_indexes(task_index).map(|index| batches[index].clone());
            let stage = stage_batches(
                executor.clone(),
                schema.clone(),
                create_builder(),
                batches.collect(),
            );
            let ticket = Ticket::get_current();
            self.runtime.spawn_scoped(TaskClass::Normal, async move {
                let Some(ticket) = ticket else { return stage.await };
                ticket.run_delegated_work(stage).await
            })
        };
        let tasks = Vec::from_iter((0..task_count.min(batches.len())).map(start_task));
        let staging_order = Vec::from_iter((0..task_count).flat_map(list_batch_indexes));
        let row_counts = Vec::from_iter(batches.into_iter().map(|batch| batch.count_rows()));
        for staged in future::try_join_all(tasks).await? {
            builder.add_batch(staged)?;
        }

        let read_at = self.runtime.now();
        let is_streamed =
            scratch_directory.is_some() || self.should_stream(builder.estimate_column_length());
        let output = if is_streamed {
            self.stream_segment(namespace, builder, pool, false, context).await?
        } else {
            self.build_segment_in_memory(namespace, builder, pool, context).await?
        };
        tracing::debug!(
            namespace = %namespace.name,
            input_count = inputs.len(),
            row_count = output.segment.count_rows(),
            read_time = ?(read_at - started_at),
            build_time = ?(self.runtime.now() - read_at),
            "merged segments",
        );
        let ordinals = restore_input_order(&output.ordinals, &staging_order, &row_counts);
        Ok(NewSegment { ordinals, ..output })
    }
}

/// Returns the most `inputs` whose live rows have at most `bytes_max` bytes.
fn select_smallest_inputs(mut inputs: Vec<HeadSegment>, bytes_max: u64) -> Vec<HeadSegment> {
    inputs.sort_by_key(HeadSegment::estimate_live_bytes);
    while count_live_bytes(&inputs) > bytes_max {
        inputs.pop();
    }
    inputs
}

/// Splits the live rows of `inputs` into at most `part_count` consecutive parts of similar size.
fn partition_rows(inputs: &[HeadSegment], part_count: u64) -> Vec<Vec<HeadSegment>> {
    let part_bytes = count_live_bytes(inputs).div_ceil(part_count);
    let (mut parts, mut offset) = (BTreeMap::<u64, Vec<_>>::new(), 0);
    for input in inputs {
        let live_ordinals = input.list_live_ordinals();
        let mut ordinals_by_part = BTreeMap::<u64, RoaringBitmap>::new();
        for ordinal in &live_ordinals {
            ordinals_by_part.entry(offset / part_bytes).or_default().insert(ordinal);
            offset += input.get_stored_bytes() / input.count_rows();
        }
        for (part_index, ordinals) in ordinals_by_part {
            let mut subset = input.clone();
            subset.delete_rows(&(&live_ordinals - ordinals));
            parts.entry(part_index).or_default().push(subset);
        }
    }
    parts.into_values().collect()
}

fn is_scratch_failure(error: &EngineError) -> bool {
    matches!(error, EngineError::Index(IndexError::Io(_) | IndexError::Corrupt(_)))
}

/// Consecutive live rows that are read in one plan.
#[derive(Clone, Default)]
struct Batch {
    rows: Vec<(Arc<Segment>, Vec<u32>)>,
    stored_bytes: u64,
}

impl Batch {
    fn count_rows(&self) -> usize {
        self.rows.iter().map(|(_, ordinals)| ordinals.len()).sum()
    }
}

/// Reorders `ordinals` by batch index. They are in `staging_order`, which lists those indexes.
fn restore_input_order(
    mut ordinals: &[u32],
    staging_order: &[usize],
    row_counts: &[usize],
) -> Arc<[u32]> {
    let mut ordinals_by_batch = vec![&ordinals[..0]; row_counts.len()];
    for &index in staging_order {
        (ordinals_by_batch[index], ordinals) = ordinals.split_at(row_counts[index]);
    }
    ordinals_by_batch.concat().into()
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

/// Adds the rows of `batches` to `builder`, one batch at a time.
async fn stage_batches(
    mut executor: Executor,
    schema: Arc<Schema>,
    mut builder: SegmentBuilder,
    batches: Vec<Batch>,
) -> Result<SegmentBuilder> {
    for batch in batches {
        let schema = schema.clone();
        let stage_rows = |reader| async move {
            let reads =
                batch.rows.iter().map(|(segment, ordinals)| segment.read_rows(&reader, ordinals));
            for row in try_join_all(reads.collect::<Vec<_>>()).await?.into_iter().flatten() {
                let mut document = row.decode_document(|_| true)?;
                document.widen_integers(&schema);
                builder.add(&document)?;
            }
            Ok(builder)
        };
        builder = executor.run_plan(stage_rows).await?;
    }
    Ok(builder)
}

impl Merge {
    /// Reports whether an output lacks an index of `schema` that all inputs have, as it does if the
    /// index was disabled when the merge began.
    pub(crate) fn removes_index(&self, schema: &Schema) -> bool {
        let list_missing =
            |segment: &HeadSegment| segment.live.segment.list_missing_indexes(schema);
        let missing_before = Vec::from_iter(self.inputs.iter().flat_map(list_missing));
        (self.outputs.iter().flat_map(|output| list_missing(&output.segment)))
            .any(|index| !missing_before.contains(&index))
    }

    /// Substitutes the outputs for the inputs, and deletes from them the rows that died meanwhile.
    pub(crate) fn replace_inputs(&self, head: &mut Head, now_ms: i64) -> CommitResult<()> {
        let mut dead_ranks = Vec::new();
        let mut input_offset = 0;
        for input in &self.inputs {
            // Segment ids are never reused, so this also detects a new incarnation.
            let current = head.get_segments().iter().find(|current| current.id == input.id);
            let old_deleted = &*input.live.deleted;
            for ordinal in &*current.ok_or(CommitError::Stale)?.live.deleted - old_deleted {
                let live_rank = u64::from(ordinal) - old_deleted.rank(ordinal);
                dead_ranks.push((input_offset + live_rank) as usize);
            }
            input_offset += input.count_live_rows();
        }
        head.remove_segments(now_ms, |old| self.inputs.iter().any(|input| input.id == old.id));
        let mut output_offset = 0;
        for NewSegment { mut segment, ordinals } in self.outputs.iter().cloned() {
            let find_ordinal = |rank: &usize| ordinals.get(rank.checked_sub(output_offset)?);
            segment.delete_rows(&dead_ranks.iter().filter_map(find_ordinal).collect());
            output_offset += ordinals.len();
            head.contents.as_mut().ok_or(CommitError::Stale)?.segments.push(segment);
        }
        Ok(())
    }
}
