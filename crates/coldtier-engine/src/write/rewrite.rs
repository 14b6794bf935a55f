//! Resolves a write and stores its patched rows, in bounded memory and time.

use std::path::PathBuf;
use std::sync::Arc;

use coldtier_index::model::IndexError;
use coldtier_index::plan::Reader;
use coldtier_index::segment::Snapshot;
use coldtier_runtime::{BlockingClass, Instant};
use futures::FutureExt;

use super::resolve::operations::RowOperations;
use super::resolve::targets::{Targets, find_targets};
use super::resolve::unchanged_rows::ChangeSearch;
use super::resolve::{Resolution, resolve_write};
use super::staging::PatchStaging;
use super::{PreparedWrite, create_snapshot};
use crate::build::local::memory::{FOREGROUND_BUILD_BYTES_MAX, reserve_memory};
use crate::commit::CommitScope;
use crate::error::CommitResult;
use crate::head::HeadSegment;
use crate::namespace::activity::WriteKind;
use crate::snapshot::rows::{count_rows, read_ids};
use crate::{EngineConfig, EngineError, Result};

/// A partial patch stops at this cost, which is that of 50,000 rows with 768 dimensions and 1 KB of
/// indexed text. Its build takes about 3 s on two cores.
const PARTIAL_COST_MAX: u64 = 512 << 20;

/// The time of a build of lower cost is mostly that of its upload, so fewer rows would not help.
const REDUCIBLE_COST_MIN: u64 = 8 << 20;

/// A partial patch whose build is too slow starts again with its cost divided by this.
const COST_REDUCTION_DIVISOR: u64 = 8;

/// The shares of its remaining time after which a partial patch stops reading, and stops building.
const READ_TIME_SHARE: f64 = 0.3;
const BUILD_TIME_SHARE: f64 = 0.6;

/// Above this many matches, a filter waits for every earlier write that reads rows.
const COMPARED_MATCH_COUNT_MAX: u64 = 4096;

/// Up to this many, their ids are kept also without an earlier write, if they are cached.
const CACHED_MATCH_COUNT_MAX: u64 = 256;

/// The effect of a write, and the segment of its patched rows.
type Rewrite = (Resolution, Option<HeadSegment>);

impl CommitScope<'_> {
    fn compute_intermediate_deadline(&self, share: f64) -> Instant {
        let now = self.committer.runtime.now();
        now + (self.context.deadline - now).mul_f64(share)
    }
}

/// Runs `rewrite` with the scratch directory, and again without it if that fails.
pub(super) async fn run_with_scratch_fallback<'a, T, F: Future<Output = Result<T>>>(
    config: &'a EngineConfig,
    scope: &CommitScope<'_>,
    rewrite: impl Fn(Option<&'a PathBuf>) -> F,
) -> Result<T> {
    let scratch_directory = config.scratch_directory.as_ref();
    match rewrite(scratch_directory).await {
        Err(EngineError::Index(error @ (IndexError::Io(_) | IndexError::Corrupt(_))))
            if scratch_directory.is_some() =>
        {
            tracing::warn!(namespace = %scope.namespace.name, %error, "patch failed, repeating it in memory");
            rewrite(None).await
        }
        result => result,
    }
}

impl PreparedWrite {
    /// Finds the rows that the write addresses. Fails if it must wait, or build them outside the commit.
    pub(super) async fn locate_targets(
        &self,
        scope: &CommitScope<'_>,
        segments: &[HeadSegment],
    ) -> CommitResult<Arc<Targets>> {
        let pool = self.select_lookup_pool(segments);
        let lookups = self.lookups.get().cloned().unwrap_or_default();
        let prebuilt = self.view_prebuilt_rows(segments);
        let has_filter = scope.position.is_some_and(|position| position.has_filter());
        let needs_matches = scope.position.is_some_and(|position| position.needs_matches());
        let search = ChangeSearch {
            runtime: self.writer.runtime.clone(),
            cache: self.writer.unchanged_rows.clone(),
            name: scope.namespace.name.clone(),
            segment_ids: segments.iter().map(|segment| segment.id).collect(),
            deadline: scope.compute_intermediate_deadline(READ_TIME_SHARE),
        };
        let find = |snapshot, reader, operations: Arc<_>| async move {
            let targets =
                find_targets(&snapshot, &reader, &operations, &lookups, prebuilt, &search).await?;
            let matches = has_filter.then(|| targets.collect_matches());
            let ids = match matches.map(|rows| (count_rows(&rows), rows)) {
                Some((..=COMPARED_MATCH_COUNT_MAX, rows)) if needs_matches => {
                    Some(read_ids(&snapshot, &reader, &rows).await?)
                }
                // An earlier write may still be in its entry node. That is not worth a storage round.
                Some((..=CACHED_MATCH_COUNT_MAX, rows)) => {
                    read_ids(&snapshot, &reader, &rows).now_or_never().and_then(Result::ok)
                }
                _ => None,
            };
            Ok((Arc::new(targets), ids))
        };
        let is_first_plan = self.lookups.get().is_none();
        let (targets, ids) = self.run_plan(scope, segments, pool, is_first_plan, find).await?;
        scope.position.map_or(Ok(()), |position| position.check_matches(ids.as_deref()))?;
        self.check_patch_size(scope, segments, &targets)?;
        Ok(targets)
    }

    pub(super) async fn rewrite_rows(
        &self,
        scope: &CommitScope<'_>,
        segments: &[HeadSegment],
        targets: &Arc<Targets>,
    ) -> Result<Rewrite> {
        run_with_scratch_fallback(&self.writer.config, scope, |directory| {
            self.rewrite_targets(scope, segments, targets, directory)
        })
        .await
    }

    async fn rewrite_targets(
        &self,
        scope: &CommitScope<'_>,
        segments: &[HeadSegment],
        targets: &Arc<Targets>,
        scratch_directory: Option<&PathBuf>,
    ) -> Result<Rewrite> {
        let CommitScope { namespace, context, .. } = *scope;
        let pool = match targets.document_bytes {
            ..=FOREGROUND_BUILD_BYTES_MAX => self.operations.select_resolution_pool(targets),
            _ => Some(BlockingClass::WriteScan),
        };
        let pool = pool.and_then(|pool| self.adjust_pool(Some(pool)));
        let config = &self.writer.config;
        let mut cost_max = match (&config.scratch_directory, scratch_directory) {
            (Some(_), None) => PARTIAL_COST_MAX.min(config.memory_merge_bytes_max),
            _ => PARTIAL_COST_MAX,
        };
        let patched_bytes = if self.operations.has_patches() { targets.document_bytes } else { 0 };
        loop {
            let build_bytes =
                self.writer.segment_writer.local_runner.estimate_build_memory(patched_bytes);
            reserve_memory(build_bytes + targets.reported_id_bytes).await?;
            let version = self.writer.format.get_write_version();
            let (runtime, read_deadline) =
                (self.writer.runtime.clone(), scope.compute_intermediate_deadline(READ_TIME_SHARE));
            let mut staging = PatchStaging::new(
                self.schema.clone(),
                version,
                scratch_directory.cloned(),
                context.deadline - runtime.now(),
                cost_max,
            );
            let targets = targets.clone();
            let resolve = |snapshot, reader, operations: Arc<_>| async move {
                let is_late = || runtime.now() >= read_deadline;
                resolve_write(&snapshot, &reader, &operations, &targets, &mut staging, is_late)
                    .await
                    .map(|resolution| (resolution, staging))
            };
            let (resolution, staging) =
                self.run_plan(scope, segments, pool, false, resolve).await?;
            if resolution.has_changed_value {
                scope.check_change()?;
            }

            let optional_cost = staging.optional_cost;
            let Some(mut builder) = staging.builder else { return Ok((resolution, None)) };
            builder.skip_compression_up_to(
                self.writer.segment_writer.get_uncompressed_bytes_max(namespace),
            );
            let is_reducible =
                optional_cost >= REDUCIBLE_COST_MIN && staging.optional_row_count > 1;
            let share = if is_reducible { BUILD_TIME_SHARE } else { 1.0 };
            let build = self.writer.segment_writer.store_patched_rows(namespace, builder, context);
            match self
                .writer
                .runtime
                .run_until(scope.compute_intermediate_deadline(share), build)
                .await
            {
                Ok(patched) => return Ok((resolution, Some(patched?.segment))),
                Err(_) if is_reducible => cost_max = optional_cost / COST_REDUCTION_DIVISOR,
                Err(_) => return Err(EngineError::DeadlineExceeded),
            }
        }
    }

    /// Keeps the short steps of a bulk write off the threads of queries.
    pub(super) fn adjust_pool(&self, pool: Option<BlockingClass>) -> Option<BlockingClass> {
        match (self.get_kind(), pool) {
            (WriteKind::Edit, _) | (_, Some(BlockingClass::WriteScan)) => pool,
            _ => Some(BlockingClass::BulkDisk),
        }
    }

    pub(super) async fn run_plan<T, F>(
        &self,
        scope: &CommitScope<'_>,
        segments: &[HeadSegment],
        pool: Option<BlockingClass>,
        is_first_plan: bool,
        create_future: impl FnOnce(Snapshot, Reader, Arc<RowOperations>) -> F,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, IndexError>> + Send + 'static,
    {
        let CommitScope { namespace, context, .. } = *scope;
        let (snapshot, operations) =
            (create_snapshot(&self.schema, segments), self.operations.clone());
        let mut executor =
            self.writer.segment_reader.create_executor(&namespace.name, segments, context, pool);
        if is_first_plan {
            // Only the owner applies writes.
            self.writer.segment_reader.record_segment_use(segments, &executor, true);
        }
        let result = executor.run_plan(|reader| create_future(snapshot, reader, operations)).await;
        result.map_err(|error| self.convert_index_error(error))
    }
}
