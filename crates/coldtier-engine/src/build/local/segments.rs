//! Builds a segment from the live rows of other segments.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use coldtier_index::build::{CompactDocument, SegmentBuilder};
use coldtier_index::model::{IndexError, Schema};
use coldtier_index::plan::try_join_all;
use coldtier_index::segment::Segment;
use coldtier_runtime::{BlockingClass, TaskClass, Ticket};
use coldtier_storage::RequestContext;
use futures::future;

use super::LocalBuildRunner;
use super::output::MEMORY_OUTPUT_BYTES_MAX;
use crate::Result;
use crate::build::job::{BuildOccasion, BuildOptions, BuildOutput, OutputName};
use crate::head::{HeadSegment, SegmentDescriptor};
use crate::snapshot::executor::Executor;
use crate::snapshot::rows::ROW_BYTES_MIN;

/// Together these bound the rows that a merge holds outside its builder: a batch for each task.
const BATCH_BYTES: u64 = 3 << 20;
const READ_TASK_COUNT_MIN: usize = 6;
const READ_TASK_COUNT_MAX: usize = 24;

/// The read tasks may hold this fraction of the input, which clustering needs afterwards anyway.
const READ_AHEAD_DIVISOR: usize = 6;

/// Without scratch files, the decompressed rows may have this multiple of `memory_merge_bytes_max`,
/// and at least the size of the most compressible merge that never spills.
const STAGED_SIZE_FACTOR: u64 = 2;
const STAGED_BYTES_MIN: u64 = 10 * MEMORY_OUTPUT_BYTES_MAX;

impl LocalBuildRunner {
    pub(super) async fn build_merged_segment(
        &self,
        name: OutputName,
        schema: &Arc<Schema>,
        inputs: Vec<SegmentDescriptor>,
        options: BuildOptions,
        pool: BlockingClass,
        context: &RequestContext,
    ) -> Result<BuildOutput> {
        let (started_at, namespace) = (self.runtime.now(), name.namespace.clone());
        let inputs = inputs.into_iter().map(|input| input.open_segment(&namespace));
        let inputs = &inputs.collect::<Result<Vec<_>, _>>()?;
        let (version, scratch_directory) =
            (options.format_version, self.get_scratch_directory(options));
        let create_builder =
            || SegmentBuilder::new(schema.clone(), version, scratch_directory.clone());
        let mut builder = create_builder();
        builder.skip_compression_up_to(options.uncompressed_bytes_max);
        builder.limit_root_size(options.root_bytes_max);
        builder.allow_provisional_output(options.occasion == BuildOccasion::UnthrottledLoad);

        let executor = self.segment_reader.create_executor(&namespace, inputs, context, Some(pool));
        let batches = split_batches(inputs);
        let is_limited = scratch_directory.is_none()
            && self.config.scratch_directory.is_some()
            && inputs.iter().map(HeadSegment::count_live_rows).sum::<u64>() > 1;
        let staged_bytes_max =
            (STAGED_SIZE_FACTOR * self.config.memory_merge_bytes_max).max(STAGED_BYTES_MIN);
        let remaining_bytes = is_limited.then(|| Arc::new(AtomicU64::new(staged_bytes_max)));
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
                remaining_bytes.clone(),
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
            self.stream_segment(name, builder, pool, false, context).await?
        } else {
            self.build_segment_in_memory(name, builder, options.occasion, pool, context).await?
        };
        tracing::debug!(
            %namespace,
            input_count = inputs.len(),
            row_count = output.ordinals.len(),
            read_time = ?(read_at - started_at),
            build_time = ?(self.runtime.now() - read_at),
            "merged segments",
        );
        let ordinals = restore_input_order(&output.ordinals, &staging_order, &row_counts);
        Ok(BuildOutput { ordinals, ..output })
    }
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
) -> Vec<u32> {
    let mut ordinals_by_batch = vec![&ordinals[..0]; row_counts.len()];
    for &index in staging_order {
        (ordinals_by_batch[index], ordinals) = ordinals.split_at(row_counts[index]);
    }
    ordinals_by_batch.concat()
}

/// Splits the live rows of `inputs` into batches. Small inputs share one.
fn split_batches(inputs: &[HeadSegment]) -> Vec<Batch> {
    let (mut batches, mut batch) = (Vec::new(), Batch::default());
    for input in inputs {
        let row_bytes = (input.get_stored_bytes() / input.count_rows()).max(ROW_BYTES_MIN);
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

/// Adds the rows of `batches` to `builder`, one batch at a time. Fails above `remaining_bytes`.
async fn stage_batches(
    mut executor: Executor,
    schema: Arc<Schema>,
    mut builder: SegmentBuilder,
    batches: Vec<Batch>,
    remaining_bytes: Option<Arc<AtomicU64>>,
) -> Result<SegmentBuilder> {
    for batch in batches {
        let (schema, remaining_bytes) = (schema.clone(), remaining_bytes.clone());
        let stage_rows = |reader| async move {
            let attribute_ids = BTreeSet::from_iter(schema.attributes.values().map(|a| a.id));
            let reads =
                batch.rows.iter().map(|(segment, ordinals)| segment.read_rows(&reader, ordinals));
            for row in try_join_all(reads.collect::<Vec<_>>()).await?.into_iter().flatten() {
                let is_selected = |id| attribute_ids.contains(&id);
                let document = CompactDocument::from_row(&row, &schema, is_selected)?;
                let earlier_size = builder.get_staged_size();
                builder.add_compact_document(&document)?;
                let size = builder.get_staged_size() - earlier_size;
                if (remaining_bytes.as_ref())
                    .is_some_and(|remaining| remaining.fetch_sub(size, Ordering::Relaxed) < size)
                {
                    let message = "the rows of a merge exceed its memory without scratch files";
                    return Err(IndexError::Io(message.into()));
                }
            }
            Ok(builder)
        };
        builder = executor.run_plan(stage_rows).await?;
    }
    Ok(builder)
}
