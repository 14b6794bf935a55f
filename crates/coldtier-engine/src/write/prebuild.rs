//! Builds the rows of a large patch outside the commit, so that other writes go on meanwhile.
//!
//! A stored row never changes, so the next commit reuses the result for each row that is still live,
//! and resolves only the others.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::{BlockingClass, Instant, Ticket};
use coldtier_storage::{RequestClass, StorageError};
use roaring::RoaringBitmap;

use super::PreparedWrite;
use super::resolve::lookups::PackedAddress;
use super::resolve::operations::RowOperations;
use super::resolve::targets::Targets;
use super::resolve::{RowEffect, stage_batches};
use super::rewrite::run_with_scratch_fallback;
use super::staging::PatchStaging;
use crate::build::local::memory::reserve_memory;
use crate::commit::CommitScope;
use crate::context::create_context;
use crate::error::{CommitError, CommitResult};
use crate::head::HeadSegment;
use crate::namespace::Namespace;
use crate::snapshot::rows::{RowAddress, list_addresses};
use crate::{EngineError, Result, WriteOptions};

/// The most stored bytes that a commit patches itself. Compression may hide eight times as many. The
/// batch count covers a selection of rows that are far larger than the mean.
const COMMITTED_BYTES_MAX: u64 = 8 << 20;
const COMMITTED_BATCH_COUNT_MAX: usize = 8;

/// The deadline grows by [`BASE_EXTENSION`], plus a second for this many bytes or else
/// [`BATCH_TIMEOUT`] for each batch.
const BYTES_PER_SECOND: f64 = 1e6;
const BASE_EXTENSION: Duration = Duration::from_secs(60);
const BATCH_TIMEOUT: Duration = Duration::from_secs(8);

/// A prebuilt segment takes no further batch from this size on: with a scratch disk, and without.
const STREAMED_SEGMENT_BYTES: u64 = 256 << 20;
const MEMORY_SEGMENT_BYTES: u64 = 64 << 20;

#[derive(Default)]
pub(super) struct PrebuildState {
    pub(super) rows: Arc<PrebuiltRows>,
    /// What the last commit has left to build.
    backlog: Option<Backlog>,
    is_deadline_extended: bool,
    /// Makes a purge wait for the end of the write.
    purge_token: Option<Arc<()>>,
}

struct Backlog {
    segments: Vec<HeadSegment>,
    targets: Arc<Targets>,
    is_ambiguous_retry: bool,
}

#[derive(Clone, Default)]
pub(super) struct PrebuiltRows {
    pub(super) segments: Vec<HeadSegment>,
    /// By the id of their stored segment, in ascending order of ordinal.
    effects: BTreeMap<u128, Vec<PrebuiltRow>>,
}

#[derive(Clone)]
struct PrebuiltRow {
    ordinal: u32,
    effect: RowEffect,
    /// The address of its new version.
    new_address: Option<PackedAddress>,
}

/// Finds prebuilt rows by their addresses in one snapshot.
pub(super) struct PrebuiltView {
    rows: Arc<PrebuiltRows>,
    segment_ids: Vec<u128>,
}

impl PrebuiltView {
    fn get_row(&self, (index, ordinal): RowAddress) -> Option<&PrebuiltRow> {
        let rows = self.rows.effects.get(&self.segment_ids[index])?;
        rows.get(rows.binary_search_by_key(&ordinal, |row| row.ordinal).ok()?)
    }

    pub(super) fn get_effect(&self, address: RowAddress) -> Option<&RowEffect> {
        self.get_row(address).map(|row| &row.effect)
    }

    /// Returns the prebuilt segments, in which only the new versions of `reused_rows` are live.
    pub(super) fn select_segments(&self, reused_rows: &[RoaringBitmap]) -> Vec<HeadSegment> {
        let mut segments = self.rows.segments.clone();
        let mut unused_rows = Vec::from_iter(segments.iter().map(HeadSegment::list_live_ordinals));
        for (index, ordinal) in
            list_addresses(reused_rows).filter_map(|row| self.get_row(row)?.new_address)
        {
            unused_rows[index as usize].remove(ordinal);
        }
        segments.iter_mut().zip(&unused_rows).for_each(|(segment, rows)| segment.delete_rows(rows));
        segments
    }
}

impl PreparedWrite {
    pub(super) fn view_prebuilt_rows(&self, segments: &[HeadSegment]) -> PrebuiltView {
        let segment_ids = segments.iter().map(|segment| segment.id).collect();
        PrebuiltView { rows: self.prebuild.lock().rows.clone(), segment_ids }
    }

    /// Fails, and leaves `targets` to [`Self::prebuild_rows`], if they are too large for a commit.
    pub(super) fn check_patch_size(
        &self,
        scope: &CommitScope<'_>,
        segments: &[HeadSegment],
        targets: &Arc<Targets>,
    ) -> CommitResult<()> {
        let is_large = targets.document_bytes > COMMITTED_BYTES_MAX
            || targets.count_batches() > COMMITTED_BATCH_COUNT_MAX;
        if !is_large || !self.operations.has_patches() || self.operations.has_partial_patch() {
            return Ok(());
        }
        Err(self.defer_targets(scope, segments, targets))
    }

    /// Reports whether `error` is a lack of memory that would waste prebuilt rows.
    pub(super) fn should_wait_for_memory(&self, error: &EngineError) -> bool {
        matches!(error, EngineError::Overloaded(_)) && self.has_prebuilt_rows()
    }

    fn has_prebuilt_rows(&self) -> bool {
        !self.prebuild.lock().rows.effects.is_empty()
    }

    /// Leaves `targets` to [`Self::prebuild_rows`].
    pub(super) fn defer_targets(
        &self,
        scope: &CommitScope<'_>,
        segments: &[HeadSegment],
        targets: &Arc<Targets>,
    ) -> CommitError {
        let state = &mut *self.prebuild.lock();
        let token = state.purge_token.get_or_insert_default();
        self.writer.segment_writer.prebuilds.register_token(&scope.namespace.name, token);
        state.backlog = Some(Backlog {
            segments: segments.to_vec(),
            targets: targets.clone(),
            is_ambiguous_retry: scope.is_ambiguous_retry,
        });
        CommitError::Unprepared
    }

    pub(super) async fn prebuild_rows(
        &self,
        namespace: &Arc<Namespace>,
        options: &mut WriteOptions,
    ) -> Result<()> {
        let Some(backlog) = self.prebuild.lock().backlog.take() else { return Ok(()) };
        options.position.iter().for_each(|position| position.mark_protected());
        self.extend_deadline(&backlog.targets, options).await;
        let now_ms = self.writer.runtime.get_unix_time_ms();
        let scope = &CommitScope {
            committer: &self.writer.committer,
            namespace,
            context: &create_context(&namespace.name, RequestClass::Foreground, options.deadline),
            now_ms,
            is_ambiguous_retry: backlog.is_ambiguous_retry,
            position: None,
        };
        scopeguard::defer!(if let Some(ticket) = Ticket::get_current() {
            ticket.release_memory();
            // A wait inside the commit blocks the other writes of the namespace.
            ticket.extend_memory_wait(Instant::default());
        });
        if let Some(ticket) = Ticket::get_current().filter(|_| self.has_prebuilt_rows()) {
            ticket.extend_memory_wait(options.deadline);
        }
        let mut batch_index = 0;
        while batch_index < backlog.targets.count_batches() {
            let build = run_with_scratch_fallback(&self.writer.config, scope, |directory| {
                self.prebuild_segment(scope, &backlog, batch_index, directory)
            });
            let result = tokio::select! {
                biased;
                // The next commit fails the write, or prepares it again.
                () = self.wait_for_deletion(namespace) => break,
                result = self.writer.runtime.run_until(options.deadline, build) => result?,
            };
            batch_index = match result {
                // A merge has replaced the segment, and the next commit finds its rows again.
                Err(EngineError::Storage(StorageError::NotFound { .. }))
                    if backlog.has_replaced_segment(namespace) =>
                {
                    break;
                }
                result => result?,
            };
        }
        Ok(())
    }

    async fn wait_for_deletion(&self, namespace: &Namespace) {
        loop {
            let head_changed = namespace.head_changed.notified();
            if namespace.get_cached_head().stored.head.log.incarnation > self.incarnation {
                return;
            }
            head_changed.await;
        }
    }

    async fn extend_deadline(&self, targets: &Targets, options: &mut WriteOptions) {
        let extension = Duration::from_secs_f64(targets.document_bytes as f64 / BYTES_PER_SECOND)
            .max(BATCH_TIMEOUT * targets.count_batches() as u32)
            + BASE_EXTENSION;
        if !std::mem::replace(&mut self.prebuild.lock().is_deadline_extended, true)
            && let Some(origin) = options.position.as_ref().and_then(|p| p.get_origin())
            && origin.extend_deadline(extension).await
        {
            options.deadline = options.deadline + extension;
            options.position.iter().for_each(|p| p.set_extended_deadline(options.deadline));
        }
    }

    /// Builds one segment from the batch `first_index` on, and returns the index of the next batch.
    async fn prebuild_segment(
        &self,
        scope: &CommitScope<'_>,
        Backlog { segments, targets, .. }: &Backlog,
        first_index: usize,
        scratch_directory: Option<&PathBuf>,
    ) -> Result<usize> {
        let CommitScope { namespace, context, .. } = *scope;
        let bytes_max = scratch_directory.map_or(MEMORY_SEGMENT_BYTES, |_| STREAMED_SEGMENT_BYTES);
        reserve_memory(
            self.writer
                .segment_writer
                .local_runner
                .estimate_build_memory(targets.document_bytes.min(bytes_max)),
        )
        .await?;
        Ticket::get_current().iter().for_each(|ticket| ticket.extend_memory_wait(context.deadline));
        let (version, targets) = (self.writer.format.get_write_version(), targets.clone());
        let (directory, remaining_time) =
            (scratch_directory.cloned(), context.deadline - self.writer.runtime.now());
        let mut staging =
            PatchStaging::new(self.schema.clone(), version, directory, remaining_time, 0);
        let stage = |snapshot, reader, operations: Arc<RowOperations>| async move {
            let write = (&*operations, &*targets);
            stage_batches(&snapshot, &reader, write, &mut staging, first_index, bytes_max)
                .await
                .map(|result| (result, staging.builder))
        };
        let pool = Some(BlockingClass::WriteScan);
        let ((effects, next_index), builder) =
            self.run_plan(scope, segments, pool, false, stage).await?;
        if effects.iter().any(|(_, effect)| effect.has_changed_value) {
            scope.check_change()?;
        }
        let built = match builder {
            Some(builder) => Some(
                self.writer.segment_writer.store_patched_rows(namespace, builder, context).await?,
            ),
            None => None,
        };

        let new_segments = Vec::from_iter(built.iter().map(|built| built.segment.clone()));
        {
            let state = &mut *self.prebuild.lock();
            let rows = Arc::make_mut(&mut state.rows);
            let mut ordinals = built.iter().flat_map(|built| built.ordinals.iter());
            for ((index, ordinal), effect) in effects {
                let new_ordinal = effect.is_rewritten.then(|| ordinals.next()).flatten();
                let new_address = new_ordinal.map(|&ordinal| (rows.segments.len() as u32, ordinal));
                let row = PrebuiltRow { ordinal, effect, new_address };
                rows.effects.entry(segments[index].id).or_default().push(row);
            }
            rows.effects.values_mut().for_each(|rows| rows.sort_by_key(|row| row.ordinal));
            rows.segments.extend(new_segments.clone());
        }
        self.writer.segment_writer.stage_segments(namespace, &new_segments).await;
        Ok(next_index)
    }
}

impl Backlog {
    fn has_replaced_segment(&self, namespace: &Namespace) -> bool {
        let stored = namespace.get_cached_head().stored;
        let is_current = |id| stored.head.get_segments().iter().any(|segment| segment.id == id);
        self.segments.iter().any(|segment| !is_current(segment.id))
    }
}
