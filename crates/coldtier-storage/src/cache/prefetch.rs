//! Fills the cache in the background, in large reads.

use std::ops::Range;
use std::slice;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use coldtier_runtime::TaskClass;
use futures::future::RemoteHandle;
use futures::stream::{self, StreamExt, TryStreamExt};
use tokio::sync::Semaphore;

use super::CachedObject;
use super::extent_map::get_length;
use super::memory::QueueKind;
use super::object::FillToken;
use super::pages::align_range;
use super::planner::CostModel;
use crate::{Priority, RequestContext, StorageError};

/// Further prefetches are dropped. The next miss on their objects requests them again.
const MAX_ACTIVE_OBJECTS: usize = 1024;
/// Few, so that objects become warm one after another; more than one, so that a large object does
/// not block the queue.
const MAX_RUNNING_OBJECTS: usize = 4;
/// Bounds the reads that are in flight or wait for the disk, and so their memory.
const MAX_CONCURRENT_READS: usize = 8;
const READ_TIMEOUT: Duration = Duration::from_secs(30);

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
            active_objects: Arc::new(Semaphore::new(MAX_ACTIVE_OBJECTS)),
            running_objects: Semaphore::new(MAX_RUNNING_OBJECTS),
            reads: Semaphore::new(MAX_CONCURRENT_READS),
            loaded_bytes: AtomicU64::new(0),
        }
    }

    pub(super) fn count_active(&self) -> u64 {
        (MAX_ACTIVE_OBJECTS - self.active_objects.available_permits()) as u64
    }

    pub(super) fn get_loaded_bytes(&self) -> u64 {
        self.loaded_bytes.load(Ordering::Relaxed)
    }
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
        let mut state = self.object.prefetch.lock();
        if state.task.is_some() || state.completed_ranges == ranges {
            return;
        }
        let Ok(active) = self.tiers.prefetcher.active_objects.clone().try_acquire_owned() else {
            return;
        };
        let (handle, token, ranges) = (self.clone(), FillToken::new(&self.object), ranges.to_vec());
        let task = async move {
            let result = handle.load_ranges(&ranges, &token).await;
            let result = result.inspect_err(|error| tracing::debug!(%error, "prefetch failed"));
            let mut state = handle.object.prefetch.lock();
            if token.is_valid() {
                let completed_ranges = result.map(|()| ranges).unwrap_or_default();
                *state = PrefetchState { task: None, completed_ranges };
            }
            drop(active);
        };
        state.task = Some(self.tiers.storage.get_runtime().spawn_scoped(TaskClass::Normal, task));
    }

    /// Returns whether a prefetch of this object is queued or running.
    pub fn is_prefetching(&self) -> bool {
        self.object.prefetch.lock().task.is_some()
    }

    async fn load_ranges(
        &self,
        ranges: &[Range<u64>],
        token: &FillToken,
    ) -> Result<(), StorageError> {
        ranges.iter().try_for_each(|range| self.check_range(range))?;
        if self.plan_prefetch(ranges).is_empty() {
            return Ok(());
        }
        let _running = self.tiers.prefetcher.running_objects.acquire().await;
        stream::iter(self.plan_prefetch(ranges))
            .map(|(range, is_for_memory)| self.load_range(range, is_for_memory, token))
            .buffer_unordered(MAX_CONCURRENT_READS)
            .try_collect()
            .await
    }

    /// Returns the GETs for the missing parts of `ranges`, and whether each belongs in memory.
    fn plan_prefetch(&self, ranges: &[Range<u64>]) -> Vec<(Range<u64>, bool)> {
        let limits = self.tiers.get_fill_limits();
        let mut preceding_bytes = 0;
        let mut reads = Vec::new();
        for range in ranges {
            let length = get_length(range).min(limits.total_bytes - preceding_bytes);
            if length == 0 {
                continue;
            }
            let pages = align_range(&(range.start..range.start + length), self.object.length);
            for read in
                CostModel::BACKGROUND.plan_reads(&self.find_missing(slice::from_ref(&pages)))
            {
                let is_for_memory =
                    preceding_bytes + (read.start - pages.start) < limits.memory_bytes;
                reads.push((read, is_for_memory || self.tiers.disk.is_none()));
            }
            preceding_bytes += length;
        }
        reads
    }

    async fn load_range(
        &self,
        range: Range<u64>,
        is_for_memory: bool,
        token: &FillToken,
    ) -> Result<(), StorageError> {
        let prefetcher = &self.tiers.prefetcher;
        let _read = prefetcher.reads.acquire().await;
        let deadline = self.tiers.storage.get_runtime().now() + READ_TIMEOUT;
        let context = RequestContext::new(Priority::Prefetch, self.object.id as u64, deadline);
        let blocks = self.read_from_store(range.clone(), &context).await?;
        prefetcher.loaded_bytes.fetch_add(get_length(&range), Ordering::Relaxed);
        if is_for_memory {
            self.tiers.memory.insert_blocks(token, &blocks, QueueKind::Probation);
        }
        if let Some(disk) = &self.tiers.disk {
            disk.clone().write_blocks(token.clone(), blocks).await;
        }
        Ok(())
    }
}
