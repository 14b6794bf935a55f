//! The miss path: memory, then disk, then reads in flight, then one round of GETs.

use std::ops::Range;
use std::slice;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use coldtier_runtime::{BlockingClass, Instant};
use futures::future::{join_all, try_join_all};

use super::CachedObject;
use super::extent_map::ExtentMap;
use super::memory::concatenate_blocks;
use super::object::FillToken;
use super::planner::{BusyRound, CostModel, READ_LENGTH_MAX, UnitGrid, plan_round};
use super::shared_read::ReadKind::{Load, Round, ThrottledRound, Unit};
use super::shared_read::{Fill, SharedRead};
use crate::object::pages::{Block, align_range};
use crate::object::ranges::{
    get_length, normalize_ranges, overlaps_any, split_at_multiples, sum_lengths,
};
use crate::object::stripes::Extent;
use crate::{BackendError, RequestClass, RequestContext, StorageError};

/// Queries that wait for one range of this length share the cache's contiguous copy of it.
const SHARED_COPY_LENGTH_MIN: u64 = 256 << 10;
/// The blocks of fewer ranges have at most 32 MB of gaps, which is not worth a copy.
const SCATTERED_RANGE_COUNT_MIN: usize = 128;
/// After this time the store is faster than a stalled disk.
const DISK_READ_TIMEOUT: Duration = Duration::from_millis(250);
/// The typical bytes of a round of long reads.
const LONG_ROUND_BYTES: u64 = 64 << 20;
/// Exceeds a round trip, so that a round without a 503 is never planned again.
const REPLANNING_INTERVAL: Duration = Duration::from_millis(110);

/// The GETs that one round waits for.
struct RoundReads {
    own: Vec<SharedRead>,
    joined: Vec<SharedRead>,
}

impl RoundReads {
    /// Adds the blocks that overlap `ranges` to `blocks`. Returns the error of a joined GET, if any.
    async fn collect_blocks(
        self,
        ranges: &[Range<u64>],
        blocks: &mut Vec<Block>,
    ) -> Result<Option<StorageError>, StorageError> {
        let wait = |read| wait_for_blocks(read, ranges);
        let own = try_join_all(self.own.into_iter().map(wait));
        let joined = join_all(self.joined.into_iter().map(wait));
        let (own, joined) = futures::try_join!(own, async { Ok(joined.await) })?;
        let joined_error = joined.iter().find_map(|result| result.as_ref().err().cloned());
        blocks.extend(own.into_iter().chain(joined.into_iter().flatten()).flatten());
        Ok(joined_error)
    }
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
        let pages = non_empty.map(|range| align_range(range, self.object.get_length())).collect();
        let load = self.load_blocks(normalize_ranges(pages), context);
        let blocks = self.tiers.storage.get_runtime().run_until(context.deadline, load).await;
        self.object.pending_reads.lock().remove_finished();
        let blocks = index_blocks(blocks.map_err(|_| self.build_timeout_error())??);
        let get_bytes = |range: &Range<u64>| {
            let is_shared = context.class == RequestClass::Foreground
                && get_length(range) >= SHARED_COPY_LENGTH_MIN;
            let shared = if is_shared { self.get_range(range.clone()) } else { None };
            shared.unwrap_or_else(|| assemble_range(&blocks, range))
        };
        Ok(ranges.iter().map(get_bytes).collect())
    }

    /// Copies the disk's parts of `ranges` to memory, in order, until that would evict other blocks.
    pub async fn promote_ranges(&self, ranges: &[Range<u64>]) {
        let (memory, token) = (&self.tiers.memory, FillToken::new(&self.object));
        let Some(disk) = &self.tiers.disk else { return };
        for range in ranges.iter().filter(|range| !range.is_empty()) {
            let pages = align_range(range, self.object.get_length());
            for chunk in split_at_multiples(pages, READ_LENGTH_MAX) {
                if memory.get_free_bytes() < 2 * get_length(&chunk) {
                    return;
                }
                let missing = memory.collect_blocks(&self.object, &[chunk], &mut Vec::new());
                let deadline = self.tiers.storage.get_runtime().now() + DISK_READ_TIMEOUT;
                let read = disk.read_blocks(&self.object, &missing, deadline, BlockingClass::Disk);
                memory.insert_blocks(&token, &read.await);
            }
        }
    }

    /// Returns whether reads should trade bytes for requests: a partition of this object is
    /// saturated, and the node has the bandwidth. See `journal/throttling.md`.
    pub(super) fn is_request_limited(&self) -> bool {
        let scheduler = self.tiers.storage.get_scheduler();
        let byte_count = self.object.get_length().min(LONG_ROUND_BYTES);
        scheduler.is_saturated(&self.object.stored_keys)
            && scheduler.is_transfer_faster(&self.object.stored_keys, byte_count)
    }

    /// Returns the bytes of `ranges` that are neither in memory nor on disk.
    pub fn count_missing_bytes(&self, ranges: &[Range<u64>]) -> u64 {
        sum_lengths(&self.find_missing(ranges))
    }

    /// Returns the parts of `ranges` that no tier holds.
    pub(super) fn find_missing(&self, ranges: &[Range<u64>]) -> Vec<Range<u64>> {
        // The disk has a loaded object in a few extents, and the memory parts of it in very many.
        let missing = match &self.tiers.disk {
            Some(disk) => disk.find_missing(self.object.id, ranges.to_vec()),
            None => ranges.to_vec(),
        };
        self.object.extents.read().subtract_from(&missing, |_, _| {})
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
        let deadline = self.tiers.storage.get_runtime().now() + DISK_READ_TIMEOUT;
        let missing = self.load_from_disk(missing, deadline, &token, context, &mut blocks).await;
        if missing.is_empty() {
            return Ok(blocks);
        }
        if context.class == RequestClass::Bulk {
            let reads = CostModel::BULK.plan_reads(&missing).into_iter();
            let extents = reads.flat_map(|range| self.object.locate_range(range));
            let reads = extents.map(|extent| self.read_in_bulk_window(extent, context));
            blocks.extend(try_join_all(reads).await?.into_iter().flatten());
            return Ok(blocks);
        }
        let result = self.load_from_store(&missing, &token, context, &mut blocks).await;
        self.record_miss(sum_lengths(&missing));
        if let Err(error) = result {
            // A disk that exceeded `DISK_READ_TIMEOUT` is now the only source.
            let load = self.load_from_disk(missing, context.deadline, &token, context, &mut blocks);
            if !load.await.is_empty() {
                return Err(error);
            }
        }
        Ok(blocks)
    }

    /// Reads `range` for a bulk caller, which does not fill the cache.
    async fn read_in_bulk_window(
        &self,
        Extent { range, stored_key, .. }: Extent,
        context: &RequestContext,
    ) -> Result<Vec<Block>, StorageError> {
        let scheduler = self.tiers.storage.get_scheduler();
        let _permits = scheduler.reserve_bulk_read(&stored_key, get_length(&range), context).await;
        self.read_from_store(vec![range], context).await
    }

    /// Adds `ranges` to `blocks`.
    async fn load_from_store(
        &self,
        ranges: &[Range<u64>],
        token: &FillToken,
        context: &RequestContext,
        blocks: &mut Vec<Block>,
    ) -> Result<(), StorageError> {
        if self.run_round(ranges, token, context, blocks).await?.is_none() {
            return Ok(());
        }
        // A joined GET may have failed only because of its initiator's deadline, or a refusal of it.
        let missing = index_blocks(blocks.clone()).subtract_from(ranges, |_, _| {});
        self.run_round(&missing, token, context, blocks).await?.map_or(Ok(()), Err)
    }

    /// Adds `ranges` to `blocks`, except for the parts of joined GETs that failed. Returns the
    /// error of one of those.
    async fn run_round(
        &self,
        ranges: &[Range<u64>],
        token: &FillToken,
        context: &RequestContext,
        blocks: &mut Vec<Block>,
    ) -> Result<Option<StorageError>, StorageError> {
        let (scheduler, key) = (self.tiers.storage.get_scheduler(), &self.object.key);
        let mut is_request_limited = self.is_request_limited();
        loop {
            let round = self.start_round(ranges, is_request_limited, token, context, blocks);
            tokio::select! {
                biased;
                result = round.collect_blocks(ranges, blocks) => return result,
                // A joined bulk read does not fail early by itself.
                error = scheduler.wait_for_outage(key) => {
                    return Err(StorageError::from_backend(key, error));
                }
                // The unfinished GETs are cancelled, and replaced by fewer and longer ones.
                () = self.wait_for_request_limit(), if !is_request_limited => is_request_limited = true,
            }
        }
    }

    async fn wait_for_request_limit(&self) {
        loop {
            self.tiers.storage.get_runtime().sleep(REPLANNING_INTERVAL).await;
            if self.is_request_limited() {
                return;
            }
        }
    }

    /// Adds the disk's parts of `ranges` to `blocks` and to memory, and returns the other parts.
    async fn load_from_disk(
        &self,
        ranges: Vec<Range<u64>>,
        deadline: Instant,
        token: &FillToken,
        context: &RequestContext,
        blocks: &mut Vec<Block>,
    ) -> Vec<Range<u64>> {
        let Some(disk) = &self.tiers.disk else { return ranges };
        let pool = context.class.select_disk_pool();
        let runtime = self.tiers.storage.get_runtime();
        let started_at = runtime.now();
        let found = disk.read_blocks(&self.object, &ranges, deadline, pool).await;
        let now = runtime.now();
        if pool == BlockingClass::Disk && (!found.is_empty() || now >= deadline) {
            let mut totals = self.tiers.disk_reads.lock();
            *totals = (totals.0 + 1, totals.1 + (now - started_at));
        }
        context
            .counters
            .record_disk_bytes(found.iter().map(|block| block.bytes.len() as u64).sum());
        if context.class != RequestClass::Bulk {
            self.tiers.memory.insert_blocks(token, &found);
        }
        blocks.extend_from_slice(&found);
        index_blocks(found).subtract_from(&ranges, |_, _| {})
    }

    /// Returns GETs that cover the parts of `ranges` that it does not add to `blocks`.
    fn start_round(
        &self,
        ranges: &[Range<u64>],
        is_request_limited: bool,
        token: &FillToken,
        context: &RequestContext,
        blocks: &mut Vec<Block>,
    ) -> RoundReads {
        let (scheduler, length) = (self.tiers.storage.get_scheduler(), self.object.get_length());
        let (is_resident, request_cost) =
            (self.is_resident(), scheduler.compute_request_cost(&self.object.stored_keys));
        let (is_busy, stored_key) = (scheduler.is_busy(), &self.object.stored_keys[0]);
        let is_retained = is_resident && (is_request_limited || self.are_ranges_retained(ranges));
        let is_congested = scheduler.is_congested(stored_key);
        let has_slow_bodies = scheduler.has_slow_bodies(stored_key);
        let busy_round = (is_busy && !is_congested).then(|| BusyRound {
            preceding_bytes: context.counters.get_storage_bytes() + scheduler.count_backlog_bytes(),
            is_object_reused: self.is_reused(),
        });
        let mut pending = self.object.pending_reads.lock();
        pending.record_round(self.tiers.storage.get_runtime().now());
        let grid = UnitGrid::select(
            &self.object,
            &mut pending,
            is_request_limited,
            is_retained,
            has_slow_bodies,
        );
        if is_congested && pending.count_reads(Load..) > 0 {
            // These GETs read parts of the running load, so they cost no further bytes.
            context.counters.is_preferred.store(true, Ordering::Relaxed);
        }
        if is_request_limited && is_resident && grid.is_some() {
            // These few GETs end the object's demand, which a refusal would only postpone.
            context.counters.exempt_from_refusal();
        }
        // Only a round that reads units waits for a load. A throttled round joins no short read,
        // which would keep that from being cancelled.
        let (kind, joined_kinds) = match (is_request_limited, grid.is_some()) {
            (false, false) if request_cost.is_some() => (Round, Round..=ThrottledRound),
            (false, false) => (Round, Round..=Round),
            (false, true) => (Unit, Round..=Load),
            (true, false) => (ThrottledRound, ThrottledRound..=ThrottledRound),
            (true, true) => (ThrottledRound, ThrottledRound..=Load),
        };
        let (missing, joined) = pending.join_reads(ranges, joined_kinds);
        context.counters.record_shared_reads(joined.len() as u64);
        // A GET may have completed since the first look at memory.
        let missing = self.tiers.memory.collect_blocks(&self.object, &missing, blocks);
        let reads = match grid {
            None => {
                plan_round(&self.object, &missing, is_request_limited, request_cost, busy_round)
            }
            Some(grid) => {
                let units =
                    self.find_missing(&pending.join_reads(&grid.align_ranges(&missing), kind..).0);
                grid.plan_reads(&normalize_ranges([missing, units].concat()))
            }
        };
        // On a busy node, scattered ranges would be overwritten on disk before their next use.
        let is_for_disk = length <= READ_LENGTH_MAX || grid.is_some() || is_resident || !is_busy;
        let fill = if is_for_disk { Fill::MemoryAndDisk } else { Fill::Memory };
        let spawn_read = |ranges: Vec<Range<u64>>| {
            let read = self.spawn_read(ranges.clone(), fill, token, context);
            pending.register_read(ranges, kind, &read);
            read
        };
        RoundReads { own: reads.into_iter().map(spawn_read).collect(), joined }
    }

    fn build_timeout_error(&self) -> StorageError {
        let error = BackendError::Unknown("no response before the deadline".into());
        StorageError::from_backend(&self.object.key, error)
    }
}

/// Returns blocks with the parts of `read` that are in `ranges`, which are sorted and disjoint. Holding the
/// gaps between them would pin memory outside the cache's bound and the caller's reservation.
async fn wait_for_blocks(
    read: SharedRead,
    ranges: &[Range<u64>],
) -> Result<Vec<Block>, StorageError> {
    let mut blocks = read.await?;
    blocks.retain(|block| overlaps_any(ranges, &block.get_range()));
    if ranges.len() < SCATTERED_RANGE_COUNT_MIN {
        return Ok(blocks);
    }
    Ok(blocks.into_iter().flat_map(|block| remove_gaps(block, ranges)).collect())
}

/// Returns copies of the parts of `block` in the sorted and disjoint `ranges`, unless those are most of it.
fn remove_gaps(block: Block, ranges: &[Range<u64>]) -> Vec<Block> {
    let Range { start, end } = block.get_range();
    let later = &ranges[ranges.partition_point(|range| range.end <= start)..];
    let overlapping = later.iter().take_while(|range| range.start < end);
    let parts = Vec::from_iter(overlapping.map(|r| r.start.max(start)..r.end.min(end)));
    if 2 * sum_lengths(&parts) >= end - start {
        return vec![block];
    }
    let copy = |part: &Range<u64>| Block {
        start: part.start,
        bytes: Bytes::copy_from_slice(&block.slice(part)),
    };
    parts.iter().map(copy).collect()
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
