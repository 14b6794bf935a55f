//! Rewrites the live rows of several segments as one, and substitutes it for them in a head.

use std::collections::BTreeMap;
use std::sync::Arc;

use coldtier_index::model::{IndexError, Schema};
use coldtier_runtime::BlockingClass;
use coldtier_storage::RequestContext;
use roaring::RoaringBitmap;

use super::SegmentWriter;
use super::job::{BuildInputs, BuildOccasion, BuildOptions};
use super::local::output::MEMORY_OUTPUT_BYTES_MAX;
use super::policy::{count_live_bytes, has_many_deleted_rows};
use super::segment_writer::NewSegment;
use crate::error::{CommitError, CommitResult};
use crate::head::{Head, HeadSegment};
use crate::namespace::Namespace;
use crate::{EngineError, Result};

/// Rows are at most eight times their stored size, which this many halvings of all parts make up for.
/// A part that is still too large has rows above the mean size, and is divided alone.
const HALVING_COUNT_MAX: u32 = 3;

/// The inputs of a merge, as they were when it began, and its outputs.
pub(crate) struct Merge {
    pub(crate) inputs: Vec<HeadSegment>,
    /// Each has the next live rows of `inputs`.
    pub(crate) outputs: Vec<NewSegment>,
    /// The only input omits live rows of its segment, which stays in the head with those.
    pub(crate) is_partial: bool,
}

impl SegmentWriter {
    /// Builds and stores a segment of the live rows of `inputs`, of which there must be some. If the
    /// scratch disk fails, it builds as many as are needed for each to fit in memory, or merges only
    /// the inputs that fit.
    pub(crate) async fn merge_segments(
        &self,
        namespace: &Namespace,
        schema: Arc<Schema>,
        inputs: Vec<HeadSegment>,
        occasion: BuildOccasion,
        pool: BlockingClass,
        context: &RequestContext,
    ) -> Result<Merge> {
        let has_scratch_directory = self.config.scratch_directory.is_some();
        let mut may_spill =
            has_scratch_directory && count_live_bytes(&inputs) > MEMORY_OUTPUT_BYTES_MAX;
        let run_merge = |inputs: &[HeadSegment], may_spill| {
            let descriptors = inputs.iter().map(|input| input.create_descriptor(&namespace.name));
            let (inputs, options) = (
                BuildInputs::Segments(descriptors.collect()),
                BuildOptions { occasion, ..self.create_build_options(namespace, may_spill) },
            );
            self.build_segment(namespace, inputs, schema.clone(), options, pool, context)
        };
        let mut result = run_merge(&inputs, may_spill).await;
        // The live rows can be far larger than the mean row, from which their size is estimated.
        if has_scratch_directory && !may_spill && result.as_ref().is_err_and(exceeds_memory) {
            may_spill = true;
            result = run_merge(&inputs, may_spill).await;
        }
        let error = match result {
            Err(error) if may_spill && is_scratch_failure(&error) => error,
            result => {
                let outputs = vec![result?];
                namespace.write_activity.lock().merge_bytes_max.take_if(|_| may_spill);
                return Ok(Merge { inputs, outputs, is_partial: false });
            }
        };
        tracing::warn!(namespace = %namespace.name, %error, "scratch file failed, merging in memory");
        let known_bytes_max = namespace.write_activity.lock().merge_bytes_max;
        let mut bytes_max = known_bytes_max.unwrap_or(self.config.memory_merge_bytes_max);
        loop {
            namespace.write_activity.lock().merge_bytes_max = Some(bytes_max);
            // The writes that wait for room may have it now.
            namespace.head_changed.notify_waiters();
            let inputs = select_memory_inputs(inputs.clone(), &schema, bytes_max);
            let live_bytes = count_live_bytes(&inputs);
            if live_bytes == 0 {
                return Err(error);
            }
            let mut outputs = scopeguard::guard(Vec::new(), |outputs| {
                self.discard_new_segments(&namespace.name, outputs);
            });
            let may_halve = bytes_max > self.config.memory_merge_bytes_max >> HALVING_COUNT_MAX;
            let build_parts = async {
                let mut parts = partition_rows(&inputs, live_bytes.div_ceil(bytes_max));
                parts.reverse();
                while let Some(part) = parts.pop() {
                    let _guard = self.memory_build_lock.lock().await;
                    match run_merge(&part, false).await {
                        Err(error) if exceeds_memory(&error) && !may_halve => {
                            parts.extend(bisect_rows(part).ok_or(error)?.into_iter().rev());
                        }
                        result => outputs.push(result?),
                    }
                }
                Ok(())
            };
            match build_parts.await {
                Err(error) if exceeds_memory(&error) && may_halve => {
                    bytes_max /= 2;
                }
                result => {
                    result?;
                    let outputs = scopeguard::ScopeGuard::into_inner(outputs);
                    return Ok(Merge { inputs, outputs, is_partial: false });
                }
            }
        }
    }
}

/// Returns those `inputs` whose merge in parts of at most `bytes_max` bytes makes progress. Several
/// parts do not reduce the object count, so they must build an index or remove deleted rows.
fn select_memory_inputs(
    mut inputs: Vec<HeadSegment>,
    schema: &Schema,
    bytes_max: u64,
) -> Vec<HeadSegment> {
    let is_outdated = |input: &HeadSegment| {
        !input.live.segment.is_built_for(schema) || input.live.segment.is_provisional()
    };
    if count_live_bytes(&inputs) <= bytes_max
        || inputs.len() == 1
        || inputs.iter().all(|input| is_outdated(input) || !input.live.deleted.is_empty())
    {
        return inputs;
    }
    inputs.sort_by_key(HeadSegment::estimate_live_bytes);
    let fits = |&count: &usize| count_live_bytes(&inputs[..count]) <= bytes_max;
    match (2..inputs.len()).rfind(fits) {
        Some(count) if !inputs.iter().any(is_outdated) => inputs.truncate(count),
        _ => inputs.retain(|input| is_outdated(input) || has_many_deleted_rows(input)),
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

/// Divides `part` into two consecutive ones, unless it has only one row.
fn bisect_rows(mut part: Vec<HeadSegment>) -> Option<[Vec<HeadSegment>; 2]> {
    let [input] = &part[..] else {
        let second = part.split_off(part.len() / 2);
        return Some([part, second]);
    };
    let (mut first, mut second, mut ordinals) =
        (input.clone(), input.clone(), input.list_live_ordinals());
    ordinals.remove_smallest(ordinals.len() / 2);
    first.delete_rows(&ordinals);
    second.delete_rows(&first.list_live_ordinals());
    (first.count_live_rows() > 0).then(|| [vec![first], vec![second]])
}

/// Reports whether a merge that may not spill has failed for the size of its rows.
fn exceeds_memory(error: &EngineError) -> bool {
    matches!(error, EngineError::Index(IndexError::Io(_)))
}

fn is_scratch_failure(error: &EngineError) -> bool {
    matches!(error, EngineError::Index(IndexError::Io(_) | IndexError::Corrupt(_)))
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

    /// Substitutes the outputs for the inputs, and deletes from them the rows deleted meanwhile.
    pub(crate) fn replace_inputs(&self, head: &mut Head, now_ms: i64) -> CommitResult<()> {
        let mut deleted_ranks = Vec::new();
        if head.is_sealed() {
            head.check_key()?;
        }
        let mut input_offset = 0;
        for input in &self.inputs {
            // Segment ids are never reused, so this also detects a new incarnation.
            let current = head.get_segments().iter().find(|current| current.id == input.id);
            let old_deleted = &*input.live.deleted;
            for ordinal in &*current.ok_or(CommitError::Stale)?.live.deleted - old_deleted {
                let live_rank = u64::from(ordinal) - old_deleted.rank(ordinal);
                deleted_ranks.push((input_offset + live_rank) as usize);
            }
            input_offset += input.count_live_rows();
        }
        if self.is_partial {
            let segments = head.contents.iter_mut().flat_map(|contents| &mut contents.segments);
            for segment in segments.filter(|segment| segment.id == self.inputs[0].id) {
                segment.delete_rows(&self.inputs[0].list_live_ordinals());
            }
        } else {
            head.remove_segments(now_ms, |old| self.inputs.iter().any(|input| input.id == old.id));
        }
        let mut output_offset = 0;
        for NewSegment { mut segment, ordinals } in self.outputs.iter().cloned() {
            let find_ordinal = |rank: &usize| ordinals.get(rank.checked_sub(output_offset)?);
            segment.delete_rows(&deleted_ranks.iter().filter_map(find_ordinal).collect());
            output_offset += ordinals.len();
            head.contents.as_mut().ok_or(CommitError::Stale)?.segments.push(segment);
        }
        Ok(())
    }
}
