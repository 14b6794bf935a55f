//! The miss path: memory, then disk, then reads in flight, then one round of GETs.

use std::ops::Range;
use std::slice;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coldtier_runtime::Instant;
use futures::future::{FutureExt, join_all, try_join_all};
use parking_lot::Mutex;

use super::CachedObject;
use super::demand::{ChunkGrid, LoadCost};
use super::extent_map::{ExtentMap, get_length, normalize_ranges, overlaps_any};
use super::memory::concatenate_blocks;
use super::object::FillToken;
use super::pages::{Block, align_range};
use super::planner::{CostModel, plan_foreground_reads};
use super::shared_read::{Fill, PendingRead, PendingReads, ReadKind, SharedRead};
use crate::scheduler::{Pressure, ReadStage};
use crate::{BackendError, RequestClass, RequestContext, StorageError};

/// A foreground miss on an object up to this size reads all of it, in one GET.
const WHOLE_OBJECT_LENGTH: u64 = 1_350_000;
/// An object up to this size is never read in chunks.
const SMALL_OBJECT_LENGTH: u64 = 5 << 20;
/// Queries that wait for one range of this length share the cache's contiguous copy of it.
const SHARED_COPY_LENGTH_MIN: u64 = 256 << 10;
/// Beyond this many pending reads of one object, ranges arrive no sooner than chunks.
const PENDING_READS_MAX: usize = 256;
/// Without congestion, a round waits this long for its chunks. It then reads its own ranges too,
/// if one of them has received nothing meanwhile.
const CHUNK_WAIT: Duration = Duration::from_millis(300);
/// After this time the store is faster than a stalled disk.
const DISK_READ_TIMEOUT: Duration = Duration::from_millis(250);

/// The GETs that one round waits for.
struct RoundReads {
    kind: ReadKind,
    own: Vec<PendingRead>,
    joined: Vec<PendingRead>,
}

impl RoundReads {
    /// Returns the blocks that overlap `ranges`, and the error of a joined GET that failed.
    async fn collect_blocks(
        self,
        ranges: &[Range<u64>],
        context: &RequestContext,
    ) -> Result<(Vec<Block>, Option<StorageError>), StorageError> {
        context.counters.record_shared_reads(self.joined.len() as u64);
        let [own, joined] = [self.own, self.joined].map(|reads| {
            reads
                .into_iter()
                .map(|pending| wait_for_blocks(pending.read, ranges))
                .collect::<Vec<_>>()
        });
        let (own, joined) =
            futures::try_join!(try_join_all(own), async { Ok(join_all(joined).await) })?;
        let joined_error = joined.iter().find_map(|result| result.as_ref().err().cloned());
        Ok((own.into_iter().chain(joined.into_iter().flatten()).flatten().collect(), joined_error))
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

    /// Returns the parts of `ranges` that no tier holds and none of `pending` is reading.
    pub(super) fn find_missing(
        &self,
        ranges: &[Range<u64>],
        pending: &PendingReads,
    ) -> Vec<Range<u64>> {
        let missing = pending.index_reads(ReadKind::Chunk, ranges).subtract_from(ranges, |_, _| {});
        let missing = self.object.extents.read().subtract_from(&missing, |_, _| {});
        match &self.tiers.disk {
            Some(disk) => disk.find_missing(self.object.id, missing),
            None => missing,
        }
    }

    /// Charges a chunk read to the fill budget.
    pub(super) fn record_fill(&self, range: &Range<u64>) {
        let now = self.tiers.storage.get_runtime().now();
        self.tiers.fill_budget.spend_bytes(get_length(range), now);
    }

    /// Returns whether reading all of the object is cheaper than serving its misses one by one.
    pub(super) fn is_hot(&self, pressure: Pressure, pending: &PendingReads) -> bool {
        let (storage, length) = (&self.tiers.storage, self.object.get_length());
        let now = storage.get_runtime().now();
        let pending_bytes = pending.sum_promoted_bytes();
        let cost = LoadCost {
            pending_bytes,
            byte_count: length,
            // Pending chunks have been charged to the budget.
            evicts_active_data: pending_bytes == 0
                && !self.tiers.fill_budget.can_afford(length, now),
        };
        length <= self.tiers.get_fill_limits().total_bytes
            && (self.object.demand.lock().is_hot(cost, pressure, now)
                || pending.count_later_reads() > PENDING_READS_MAX)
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
        self.object.prefetch.lock().record_miss();
        if context.class == RequestClass::Bulk {
            let reads = CostModel::BULK.plan_reads(&missing).into_iter();
            let reads =
                reads.map(|range| self.spawn_read(range, Fill::Nothing, &token, context).read);
            blocks.extend(try_join_all(reads).await?.into_iter().flatten());
            return Ok(blocks);
        }
        if let Err(error) = self.load_from_store(&missing, &token, context, &mut blocks).await {
            // A disk that exceeded `DISK_READ_TIMEOUT` is now the only source.
            let load = self.load_from_disk(missing, context.deadline, &token, context, &mut blocks);
            if !load.await.is_empty() {
                return Err(error);
            }
        }
        Ok(blocks)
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
        // A joined GET may have failed only because of its initiator's deadline or admission.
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
        let round = self.start_round(ranges, ReadKind::Chunk, token, context, blocks);
        let storage = &self.tiers.storage;
        let waiting = (round.kind == ReadKind::Chunk)
            .then(|| storage.register_waiting_query(&self.object.key));
        let reads = round.own.iter().chain(&round.joined);
        let stages: Vec<_> = reads.map(|pending| pending.status.stage.clone()).collect();
        let read_own_ranges = async {
            self.wait_for_fallback(&stages).await;
            let round = self.start_round(ranges, ReadKind::Later, token, context, blocks);
            round.collect_blocks(ranges, context).await
        };
        let (round_blocks, joined_error) = tokio::select! {
            biased;
            result = round.collect_blocks(ranges, context) => result?,
            Ok(result) = read_own_ranges, if waiting.is_some() => result,
        };
        blocks.extend(round_blocks);
        Ok(joined_error)
    }

    /// Completes when a round that waits for chunks would get its own ranges sooner.
    async fn wait_for_fallback(&self, chunk_stages: &[Arc<Mutex<ReadStage>>]) {
        let (storage, key) = (&self.tiers.storage, &self.object.key);
        let is_congested = || storage.get_pressure(key).bandwidth.is_congested;
        let mut is_due = is_congested();
        let has_capacity = || {
            let Pressure { is_bucket_throttled, bandwidth, .. } = storage.get_pressure(key);
            let max_count = (PENDING_READS_MAX as f64 * bandwidth.rate_ratio.powi(2)) as usize;
            !is_bucket_throttled && self.object.pending_reads.lock().count_later_reads() < max_count
        };
        while !is_due || !has_capacity() {
            let start = storage.get_runtime().now();
            storage.get_runtime().sleep(CHUNK_WAIT).await;
            is_due = is_congested()
                || chunk_stages.iter().any(|stage| stage.lock().is_idle_since(start));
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
        let found = disk.read_blocks(self.object.id, &ranges, deadline, pool).await;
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
        max_kind: ReadKind,
        token: &FillToken,
        context: &RequestContext,
        blocks: &mut Vec<Block>,
    ) -> RoundReads {
        let pressure = self.tiers.storage.get_pressure(&self.object.key);
        let mut pending = self.object.pending_reads.lock();
        let mut ranges = ranges.to_vec();
        if self.object.get_length() <= WHOLE_OBJECT_LENGTH {
            ranges.extend(
                self.find_missing(slice::from_ref(&(0..self.object.get_length())), &pending),
            );
            ranges = normalize_ranges(ranges);
        }
        let now = self.tiers.storage.get_runtime().now();
        let has_demand = context.class == RequestClass::Foreground
            && self.object.get_length() > SMALL_OBJECT_LENGTH;
        let is_later =
            has_demand && !self.object.demand.lock().register_query(context, pressure, now);
        let mut kind = if is_later { ReadKind::Later } else { ReadKind::Urgent };
        let context = &RequestContext { is_deferred: is_later, ..context.clone() };
        let (missing, mut joined) = join_reads(&pending, kind, &ranges);
        // A GET may have completed since the first look at memory.
        let missing = self.tiers.memory.collect_blocks(&self.object, &missing, blocks);
        let mut reads = plan_foreground_reads(&missing, pressure.is_throttled);
        if has_demand {
            self.object.demand.lock().record_requests(reads.len(), now);
        }
        if is_later && max_kind == ReadKind::Chunk && self.is_hot(pressure, &pending) {
            kind = ReadKind::Chunk;
            let (mut missing, joined_chunks) = join_reads(&pending, kind, &missing);
            joined_chunks.iter().for_each(PendingRead::promote_read);
            joined.extend(joined_chunks);
            let grid = ChunkGrid::new(self.object.get_length(), pressure);
            missing.extend(self.find_missing(&grid.align_ranges(&missing), &pending));
            reads = grid.plan_reads(&normalize_ranges(missing));
            // One chunk holds the index, which every query needs before it can ask for rows.
            if reads.len() == 1 && !pressure.is_bucket_throttled {
                reads = CostModel::BULK.plan_reads(&reads);
            }
        }
        let start_read = |range| {
            let read = self.spawn_read(range, Fill::MemoryAndDisk, token, context);
            if kind == ReadKind::Chunk {
                read.promote_read();
                // The object keeps loading if its queries stop waiting.
                self.tiers.storage.get_runtime().spawn(read.read.clone().map(drop));
                self.record_fill(&read.range);
            }
            pending.register_read(&read, kind);
            read
        };
        RoundReads { kind, own: reads.into_iter().map(start_read).collect(), joined }
    }

    fn build_timeout_error(&self) -> StorageError {
        let error = BackendError::Unknown("no response before the deadline".into());
        StorageError::from_backend(&self.object.key, error)
    }
}

/// Returns the parts of `ranges` that no pending read covers, and the reads that cover the others.
fn join_reads(
    pending: &PendingReads,
    kind: ReadKind,
    ranges: &[Range<u64>],
) -> (Vec<Range<u64>>, Vec<PendingRead>) {
    let reads = pending.index_reads(kind, ranges);
    let mut joined = Vec::new();
    let missing = reads.subtract_from(ranges, |_, extent| joined.push(&extent.value));
    joined.dedup_by_key(|pending| pending.range.start);
    (missing, joined.into_iter().cloned().collect())
}

/// Returns the blocks of `read` that overlap `ranges`, which are sorted and disjoint. Holding whole
/// chunks until a round ends would pin memory outside the cache's bound.
async fn wait_for_blocks(
    read: SharedRead,
    ranges: &[Range<u64>],
) -> Result<Vec<Block>, StorageError> {
    let mut blocks = read.await?;
    blocks.retain(|block| overlaps_any(ranges, &block.get_range()));
    Ok(blocks)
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
