//! Fills the cache in the background, in large reads.

use std::collections::VecDeque;
use std::ops::Range;
use std::slice;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use coldtier_runtime::{BlockingClass, TaskClass};
use futures::future::{FutureExt, RemoteHandle};
use futures::stream::{self, StreamExt, TryStreamExt};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::CachedObject;
use super::demand::ChunkGrid;
use super::extent_map::get_length;
use super::object::FillToken;
use super::pages::{align_range, split_at_multiples};
use super::shared_read::{Fill, PendingRead, ReadKind};
use crate::{RequestClass, RequestContext, StorageError};

/// Further prefetches are dropped. The next miss on their objects requests them again.
const ACTIVE_OBJECTS_MAX: usize = 1024;
/// Few, so that objects become warm one after another; more than one, so that a large object does
/// not block the queue.
const RUNNING_OBJECTS_MAX: usize = 4;
/// Bounds the reads that are in flight or wait for the disk, and so their memory.
const CONCURRENT_READS_MAX: usize = 16;
/// A longer read counts as several.
const BYTES_PER_READ_PERMIT: u64 = 8_500_000;
const CONGESTION_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Includes the wait for a congested bucket.
const READ_TIMEOUT: Duration = Duration::from_secs(60);

/// The limits that all prefetches share.
pub(super) struct Prefetcher {
    active_objects: Arc<Semaphore>,
    running_objects: Semaphore,
    reads: Semaphore,
    loaded_bytes: AtomicU64,
}

impl Prefetcher {
    pub(super) fn new() -> Self {
        Self {
            active_objects: Arc::new(Semaphore::new(ACTIVE_OBJECTS_MAX)),
            running_objects: Semaphore::new(RUNNING_OBJECTS_MAX),
            reads: Semaphore::new(CONCURRENT_READS_MAX),
            loaded_bytes: AtomicU64::new(0),
        }
    }

    pub(super) fn count_active(&self) -> u64 {
        (ACTIVE_OBJECTS_MAX - self.active_objects.available_permits()) as u64
    }

    pub(super) fn get_loaded_bytes(&self) -> u64 {
        self.loaded_bytes.load(Ordering::Relaxed)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Trigger {
    Request,
    Miss,
}

/// The prefetch of one object.
#[derive(Default)]
pub(super) struct PrefetchState {
    /// Dropping the handle cancels the task.
    task: Option<RemoteHandle<()>>,
    /// The ranges of the last successful prefetch, until a miss shows that some were evicted.
    completed_ranges: Vec<Range<u64>>,
}

impl PrefetchState {
    pub(super) fn record_miss(&mut self) {
        self.completed_ranges.clear();
    }
}

impl CachedObject {
    /// Loads `ranges`, in order, in the background, up to half of the cache's capacity. It is nearly
    /// free when they were loaded before, or while a prefetch of this object is active.
    pub fn prefetch(&self, ranges: &[Range<u64>]) {
        self.start_prefetch(ranges, Trigger::Request);
    }

    /// Like [`Self::prefetch`], but loads only a hot object while the active objects exceed the cache.
    pub fn prefetch_after_miss(&self, ranges: &[Range<u64>]) {
        self.start_prefetch(ranges, Trigger::Miss);
    }

    /// Returns whether a prefetch of this object is queued or running.
    pub fn is_prefetching(&self) -> bool {
        self.object.prefetch.lock().task.is_some()
    }

    fn start_prefetch(&self, ranges: &[Range<u64>], trigger: Trigger) {
        let mut state = self.object.prefetch.lock();
        if state.task.is_some() || state.completed_ranges == ranges {
            return;
        }
        let Ok(active) = self.tiers.prefetcher.active_objects.clone().try_acquire_owned() else {
            return;
        };
        let (handle, token, ranges) = (self.clone(), FillToken::new(&self.object), ranges.to_vec());
        let task = async move {
            let result = handle.load_ranges(&ranges, trigger, &token).await;
            let result = result.inspect_err(|error| tracing::debug!(%error, "prefetch failed"));
            let mut state = handle.object.prefetch.lock();
            if token.is_valid() {
                let completed_ranges = if result == Ok(true) { ranges } else { Vec::new() };
                *state = PrefetchState { task: None, completed_ranges };
            }
            drop(active);
        };
        state.task = Some(self.tiers.storage.get_runtime().spawn_scoped(TaskClass::Normal, task));
    }

    /// Returns whether `ranges` were loaded, as opposed to not admitted.
    async fn load_ranges(
        &self,
        ranges: &[Range<u64>],
        trigger: Trigger,
        token: &FillToken,
    ) -> Result<bool, StorageError> {
        ranges.iter().try_for_each(|range| self.check_range(range))?;
        let mut chunks = self.list_chunks(ranges);
        chunks.retain(|(chunk, _)| {
            !self.find_missing(slice::from_ref(chunk), &self.object.pending_reads.lock()).is_empty()
        });
        if chunks.is_empty() {
            return Ok(true);
        }
        let _running = self.tiers.prefetcher.running_objects.acquire().await;
        let length = chunks.iter().map(|(chunk, _)| get_length(chunk)).sum();
        let storage = &self.tiers.storage;
        if trigger == Trigger::Miss
            && !self.tiers.fill_budget.can_afford(length, storage.get_runtime().now())
            && !self
                .is_hot(storage.get_pressure(&self.object.key), &self.object.pending_reads.lock())
        {
            return Ok(false);
        }
        let dispatch_next = |mut chunks| async move {
            Some((self.dispatch_chunk(&mut chunks, token).await?, chunks))
        };
        stream::unfold(VecDeque::from(chunks), dispatch_next)
            .map(|(pending, permit)| self.store_chunk(pending, permit, token))
            .buffer_unordered(CONCURRENT_READS_MAX)
            .try_collect::<()>()
            .boxed()
            .await?;
        Ok(true)
    }

    fn select_chunk_length(&self) -> u64 {
        let pressure = self.tiers.storage.get_pressure(&self.object.key);
        ChunkGrid::new(self.object.get_length(), pressure).get_chunk_length()
    }

    /// Splits the part of `ranges` that fits the cache into chunks.
    fn list_chunks(&self, ranges: &[Range<u64>]) -> Vec<(Range<u64>, Fill)> {
        let limits = self.tiers.get_fill_limits();
        let chunk_length = self.select_chunk_length();
        let mut preceding_bytes = 0;
        let mut chunks = Vec::new();
        for range in ranges {
            let length = get_length(range).min(limits.total_bytes - preceding_bytes);
            if length == 0 {
                continue;
            }
            let pages = align_range(&(range.start..range.start + length), self.object.get_length());
            for chunk in split_at_multiples(pages.clone(), chunk_length) {
                let is_for_memory = self.tiers.disk.is_none()
                    || preceding_bytes + (chunk.start - pages.start) < limits.memory_bytes;
                chunks.push((chunk, if is_for_memory { Fill::Memory } else { Fill::Nothing }));
            }
            preceding_bytes += length;
        }
        chunks
    }

    /// Removes the next missing range from `chunks`, and waits until its read is sent. No other
    /// read is queued meanwhile, so that each has the length that suits the current bandwidth.
    async fn dispatch_chunk(
        &self,
        chunks: &mut VecDeque<(Range<u64>, Fill)>,
        token: &FillToken,
    ) -> Option<(PendingRead, SemaphorePermit<'_>)> {
        loop {
            let (chunk, fill) = chunks.pop_front()?;
            let part = split_at_multiples(chunk.clone(), self.select_chunk_length()).next()?;
            if part.end < chunk.end {
                chunks.push_front((part.end..chunk.end, fill));
            }
            let permit_count = get_length(&part).div_ceil(BYTES_PER_READ_PERMIT) as u32;
            let permit = self.tiers.prefetcher.reads.acquire_many(permit_count).await.ok()?;
            let Some(pending) = self.start_chunk_read(part.clone(), fill, token) else { continue };
            let wait_until_too_long = async {
                while get_length(&part) <= self.select_chunk_length() {
                    self.tiers.storage.get_runtime().sleep(CONGESTION_POLL_INTERVAL).await;
                }
            };
            tokio::select! {
                biased;
                _ = pending.status.dispatch.wait() => return Some((pending, permit)),
                () = wait_until_too_long => chunks.push_front((part, fill)),
            }
        }
    }

    /// Waits for `pending`, and writes it to disk.
    async fn store_chunk(
        &self,
        pending: PendingRead,
        _permit: SemaphorePermit<'_>,
        token: &FillToken,
    ) -> Result<(), StorageError> {
        let prefetcher = &self.tiers.prefetcher;
        // While `pending` exists, queries can take the blocks from it.
        let blocks = pending.read.clone().await?;
        prefetcher.loaded_bytes.fetch_add(get_length(&pending.range), Ordering::Relaxed);
        if let Some(disk) = &self.tiers.disk {
            disk.clone().write_blocks(token.clone(), blocks, BlockingClass::Disk).await;
        }
        drop(pending);
        self.object.pending_reads.lock().remove_finished();
        Ok(())
    }

    fn start_chunk_read(
        &self,
        chunk: Range<u64>,
        fill: Fill,
        token: &FillToken,
    ) -> Option<PendingRead> {
        let mut pending = self.object.pending_reads.lock();
        let missing = self.find_missing(slice::from_ref(&chunk), &pending);
        let range = missing.first()?.start..missing.last()?.end;
        let deadline = self.tiers.storage.get_runtime().now() + READ_TIMEOUT;
        let context = RequestContext::new(RequestClass::Bulk, self.object.id as u64, deadline);
        let context = RequestContext { is_deferred: true, ..context };
        self.record_fill(&range);
        let read = self.spawn_read(range, fill, token, &context);
        pending.register_read(&read, ReadKind::Chunk);
        Some(read)
    }
}
