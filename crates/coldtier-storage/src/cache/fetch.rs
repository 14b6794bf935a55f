//! The miss path: memory, then disk, then reads in flight, then one round of GETs.

use std::ops::Range;
use std::slice;

use bytes::Bytes;
use coldtier_runtime::{BlockingClass, TaskClass};
use futures::future::{FutureExt, RemoteHandle, Shared, WeakShared, try_join_all};

use super::CachedObject;
use super::extent_map::{ExtentMap, normalize_ranges};
use super::memory::{QueueKind, concatenate_blocks};
use super::object::FillToken;
use super::pages::{Block, PageCodec, align_range, compute_encoded_length};
use super::planner::{CostModel, WHOLE_OBJECT_LENGTH};
use crate::{BackendError, Priority, RequestContext, StorageError};

/// A body can be corrupted in transit, so an invalid page is read this often before it is an error.
const MAX_VERIFY_ATTEMPTS: u32 = 3;

type ReadHandle = RemoteHandle<Result<Vec<Block>, StorageError>>;
/// A GET in a task of its own, which is cancelled when its last waiter is.
type SharedRead = Shared<ReadHandle>;

/// A foreground GET that other misses may wait for. Background GETs are long and may be queued, so
/// they are never shared.
pub(super) struct InFlightRead {
    range: Range<u64>,
    read: WeakShared<ReadHandle>,
}

impl CachedObject {
    /// Returns `ranges`, in any order and possibly overlapping, in at most one storage round.
    pub async fn fetch_ranges(
        &self,
        ranges: &[Range<u64>],
        context: &RequestContext,
    ) -> Result<Vec<Bytes>, StorageError> {
        ranges.iter().try_for_each(|range| self.check_range(range))?;
        let non_empty = ranges.iter().filter(|range| !range.is_empty());
        let pages = non_empty.map(|range| align_range(range, self.object.length)).collect();
        let load = self.load_blocks(normalize_ranges(pages), context);
        let blocks = self.tiers.storage.get_runtime().run_until(context.deadline, load).await;
        self.prune_in_flight_reads();
        let blocks = index_blocks(blocks.map_err(|_| self.build_timeout_error())??);
        Ok(ranges.iter().map(|range| assemble_range(&blocks, range)).collect())
    }

    /// Reads and verifies the page-aligned `range` with one GET, bypassing the cache.
    pub(super) async fn read_from_store(
        &self,
        range: Range<u64>,
        context: &RequestContext,
    ) -> Result<Vec<Block>, StorageError> {
        let (storage, key) = (&self.tiers.storage, &self.object.key);
        let codec = PageCodec::for_store(self.object.length);
        let stored_range = compute_encoded_length(range.start)..compute_encoded_length(range.end);
        let mut attempt_count = 0;
        loop {
            let encoded = match storage.get_range(key, stored_range.clone(), context).await {
                // The object is truncated, which the decoder reports.
                Err(StorageError::Unavailable {
                    source: BackendError::RangeNotSatisfiable,
                    ..
                }) => Bytes::new(),
                result => result?,
            };
            let range = range.clone();
            let decode = move || codec.decode(range, &encoded);
            // A background read takes milliseconds to verify, which would stall an executor thread.
            let decoded = if context.priority.is_background() {
                storage.get_runtime().run_blocking(BlockingClass::Disk, decode).await
            } else {
                decode()
            };
            attempt_count += 1;
            if decoded.is_ok() || attempt_count == MAX_VERIFY_ATTEMPTS {
                return decoded
                    .map_err(|offset| StorageError::Corrupt { key: key.clone(), offset });
            }
        }
    }

    /// Returns the parts of `ranges` that no tier holds and no foreground GET is reading.
    pub(super) fn find_missing(&self, ranges: &[Range<u64>]) -> Vec<Range<u64>> {
        let in_flight = index_reads(&self.object.in_flight_reads.lock());
        let missing = in_flight.subtract_from(ranges, |_, _| {});
        let missing = self.object.extents.read().subtract_from(&missing, |_, _| {});
        match &self.tiers.disk {
            Some(disk) => disk.find_missing(self.object.id, missing),
            None => missing,
        }
    }

    /// Returns blocks that cover `ranges`, which are sorted, disjoint and page-aligned.
    async fn load_blocks(
        &self,
        ranges: Vec<Range<u64>>,
        context: &RequestContext,
    ) -> Result<Vec<Block>, StorageError> {
        let token = FillToken::new(&self.object);
        let mut blocks = Vec::new();
        let missing = self.tiers.memory.collect_blocks(&self.object, &ranges, &mut blocks);
        let missing = self.load_from_disk(missing, &token, context, &mut blocks).await;
        if missing.is_empty() {
            return Ok(blocks);
        }
        self.object.prefetch.lock().record_miss();
        let (own_reads, joined_reads) = if context.priority.is_background() {
            let reads = CostModel::BACKGROUND.plan_reads(&missing).into_iter();
            (reads.map(|range| self.spawn_read(range, &token, context)).collect(), Vec::new())
        } else {
            self.start_foreground_reads(missing, &token, context, &mut blocks)
        };
        context.counters.record_shared_reads(joined_reads.len() as u64);
        let joined_reads = joined_reads.into_iter().map(async |(range, read)| match read.await {
            // The GET may have failed only because its initiator had an earlier deadline.
            Err(StorageError::Unavailable { .. } | StorageError::Overloaded { .. }) => {
                self.spawn_read(range, &token, context).await
            }
            result => result,
        });
        let (own, joined) =
            futures::try_join!(try_join_all(own_reads), try_join_all(joined_reads))?;
        blocks.extend(own.into_iter().chain(joined).flatten());
        Ok(blocks)
    }

    /// Adds the disk's parts of `ranges` to `blocks` and to memory, and returns the other parts.
    async fn load_from_disk(
        &self,
        ranges: Vec<Range<u64>>,
        token: &FillToken,
        context: &RequestContext,
        blocks: &mut Vec<Block>,
    ) -> Vec<Range<u64>> {
        let Some(disk) = &self.tiers.disk else { return ranges };
        let found = disk.read_blocks(self.object.id, &ranges, context.deadline).await;
        context
            .counters
            .record_disk_bytes(found.iter().map(|block| block.bytes.len() as u64).sum());
        if context.priority != Priority::Compaction {
            // A disk hit is a second use, so it skips probation.
            self.tiers.memory.insert_blocks(token, &found, QueueKind::Protected);
        }
        blocks.extend_from_slice(&found);
        index_blocks(found).subtract_from(&ranges, |_, _| {})
    }

    /// Returns new GETs, and GETs already in flight with their ranges, that cover `ranges`.
    fn start_foreground_reads(
        &self,
        ranges: Vec<Range<u64>>,
        token: &FillToken,
        context: &RequestContext,
        blocks: &mut Vec<Block>,
    ) -> (Vec<SharedRead>, Vec<(Range<u64>, SharedRead)>) {
        let mut ranges = ranges;
        if self.object.length <= WHOLE_OBJECT_LENGTH {
            ranges.extend(self.find_missing(slice::from_ref(&(0..self.object.length))));
            ranges = normalize_ranges(ranges);
        }
        let is_request_limited = self.tiers.storage.is_request_limited(&self.object.key);
        let mut in_flight = self.object.in_flight_reads.lock();
        let mut joined_reads: Vec<(Range<u64>, SharedRead)> = Vec::new();
        let missing = index_reads(&in_flight).subtract_from(&ranges, |_, extent| {
            if joined_reads.last().is_none_or(|(range, _)| *range != extent.range) {
                joined_reads.push((extent.range.clone(), extent.value.clone()));
            }
        });
        // A GET may have completed since the first look at memory.
        let missing = self.tiers.memory.collect_blocks(&self.object, &missing, blocks);
        let model = CostModel::for_foreground(&missing, self.object.length, is_request_limited);
        let start_read = |range: Range<u64>| {
            let read = self.spawn_read(range.clone(), token, context);
            in_flight.extend(read.downgrade().map(|read| InFlightRead { range, read }));
            read
        };
        (model.plan_reads(&missing).into_iter().map(start_read).collect(), joined_reads)
    }

    fn spawn_read(
        &self,
        range: Range<u64>,
        token: &FillToken,
        context: &RequestContext,
    ) -> SharedRead {
        let (handle, token, context) = (self.clone(), token.clone(), context.clone());
        let read = async move {
            let blocks = handle.read_from_store(range, &context).await?;
            if context.priority != Priority::Compaction {
                handle.tiers.memory.insert_blocks(&token, &blocks, QueueKind::Probation);
                if let Some(disk) = &handle.tiers.disk {
                    disk.queue_write(token, blocks.clone());
                }
            }
            Ok(blocks)
        };
        self.tiers.storage.get_runtime().spawn_scoped(TaskClass::Normal, read).shared()
    }

    fn prune_in_flight_reads(&self) {
        let mut in_flight = self.object.in_flight_reads.lock();
        in_flight.retain(|entry| entry.read.upgrade().is_some());
        in_flight.shrink_to_fit();
    }

    fn build_timeout_error(&self) -> StorageError {
        let error = BackendError::Unknown("no response before the deadline".into());
        StorageError::from_backend(&self.object.key, error)
    }
}

fn index_reads(in_flight: &[InFlightRead]) -> ExtentMap<SharedRead> {
    let mut reads = ExtentMap::default();
    for InFlightRead { range, read } in in_flight {
        if let Some(read) = read.upgrade() {
            reads.insert(range.clone(), read);
        }
    }
    reads
}

fn index_blocks(blocks: Vec<Block>) -> ExtentMap<Block> {
    let mut extents = ExtentMap::default();
    for block in blocks {
        extents.insert(block.get_range(), block);
    }
    extents
}

fn assemble_range(blocks: &ExtentMap<Block>, range: &Range<u64>) -> Bytes {
    let mut parts = Vec::new();
    let uncovered =
        blocks.subtract_from(slice::from_ref(range), |_, extent| parts.push(extent.value.clone()));
    assert!(uncovered.is_empty(), "loaded blocks lack {uncovered:?}");
    concatenate_blocks(&parts, range)
}
