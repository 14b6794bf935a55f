//! Compaction. A commit keeps the tail small and bounds the number of segment objects; background
//! tasks flush the tail and merge objects by size tier.

pub(crate) mod activity;
mod compactor;
mod merge;
pub(crate) mod policy;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldtier_index::model::Schema;
use coldtier_runtime::BlockingClass;
use coldtier_storage::Priority;

pub(crate) use self::compactor::Compactor;
use crate::Engine;
use crate::commit::{CommitError, CommitResult, CommitScope};
use crate::engine::create_context;
use crate::head::{Head, HeadSegment};
use crate::namespace::Namespace;

/// A merge may take this long, and another second for each MiB.
const MERGE_TIMEOUT_MIN: Duration = Duration::from_secs(60);

/// A background compaction. It reserves its inputs until it is dropped.
struct Compaction {
    engine: Arc<Engine>,
    namespace: Arc<Namespace>,
    schema: Arc<Schema>,
    inputs: Vec<HeadSegment>,
}

impl Engine {
    /// Fails if adding `new_segments` would exceed the limit on segment objects.
    pub(crate) fn check_capacity(
        &self,
        namespace: &Namespace,
        head: &Head,
        new_segments: &[HeadSegment],
    ) -> CommitResult<()> {
        let Some(contents) = &head.contents else { return Ok(()) };
        let needs_object = |segment: &HeadSegment| {
            let tail_bytes = contents.count_tail_bytes() + segment.get_stored_bytes();
            !segment.is_inline() || tail_bytes > 2 * self.config.tail_bytes
        };
        if contents.count_objects()
            >= policy::compute_object_limit(
                contents,
                namespace.write_activity.lock().latest_kind,
                &self.config,
            )
            && new_segments.iter().any(needs_object)
        {
            return Err(CommitError::Backpressure);
        }
        Ok(())
    }

    /// Drops the empty segments of `head` and merges its tail, as part of a commit.
    pub(crate) async fn compact_tail(
        &self,
        scope: &CommitScope<'_>,
        head: &mut Head,
    ) -> CommitResult<()> {
        let compacting_ids = scope.namespace.compacting_ids.lock().clone();
        head.remove_segments(scope.now_ms, |segment| {
            segment.count_live_rows() == 0 && !compacting_ids.contains(&segment.id)
        });
        let Some(contents) = &head.contents else { return Ok(()) };
        let inputs = policy::select_tail_inputs(contents, &compacting_ids, &self.config);
        if !inputs.is_empty() {
            let (schema, inputs) = (contents.schema.clone(), inputs.into_iter().cloned().collect());
            let merge = self
                .merge_segments(
                    scope.namespace,
                    schema,
                    inputs,
                    BlockingClass::Foreground,
                    scope.context,
                )
                .await?;
            // The output is of the base head's generation, so no earlier sweep deletes it. A sweep
            // that shares this swap sees it referenced.
            merge.replace_inputs(scope, head)?;
        }
        Ok(())
    }

    /// Starts a background compaction of `inputs`. The caller holds the namespace's commit lock.
    pub(crate) fn start_compaction(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        schema: &Arc<Schema>,
        inputs: Vec<&HeadSegment>,
    ) {
        namespace.compacting_ids.lock().extend(inputs.iter().map(|input| input.id));
        self.compactor.backlog.fetch_add(1, Ordering::Relaxed);
        let compaction = Compaction {
            engine: self.clone(),
            namespace: namespace.clone(),
            schema: schema.clone(),
            inputs: inputs.into_iter().cloned().collect(),
        };
        self.runtime.spawn(async move {
            let result = compaction.run().await;
            let (engine, name) = (compaction.engine.clone(), compaction.namespace.name.clone());
            drop(compaction);
            engine.finish_maintenance(&name, "compaction", result);
        });
    }
}

impl Compaction {
    async fn run(&self) -> CommitResult<()> {
        let Self { engine, namespace, schema, inputs } = self;
        let compactor = &engine.compactor;
        let live_bytes: u64 = inputs.iter().map(HeadSegment::estimate_live_bytes).sum();
        let merge = {
            let (_permit, pool) = compactor.admit_merge(live_bytes).await;
            let deadline =
                engine.runtime.now() + MERGE_TIMEOUT_MIN + Duration::from_secs(live_bytes >> 20);
            engine.ownership.acquire_commit_permit(namespace.slot, deadline).await?;
            let context = create_context(&namespace.name, Priority::Compaction, deadline);
            let (schema, inputs) = (schema.clone(), inputs.clone());
            Arc::new(engine.merge_segments(namespace, schema, inputs, pool, &context).await?)
        };
        let output = merge.output.segment.clone();
        compactor.compacted_bytes.fetch_add(output.get_stored_bytes(), Ordering::Relaxed);
        engine.stage_segments(&namespace.name, std::slice::from_ref(&output)).await;
        let result = engine.commit(namespace, merge, None).await;
        if result.as_ref().is_err_and(CommitError::is_definite) {
            engine.discard_segments(&namespace.name, &[output]);
        }
        result.map(drop)
    }
}

impl Drop for Compaction {
    fn drop(&mut self) {
        let is_input = |id: &u128| self.inputs.iter().any(|input| input.id == *id);
        self.namespace.compacting_ids.lock().retain(|id| !is_input(id));
        self.engine.compactor.backlog.fetch_sub(1, Ordering::Relaxed);
    }
}
