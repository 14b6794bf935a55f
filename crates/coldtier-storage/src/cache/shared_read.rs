//! GETs of an object that several callers may wait for.

use std::collections::BTreeMap;
use std::ops::{Range, RangeBounds};
use std::time::Duration;

use coldtier_runtime::{Instant, TaskClass};
use futures::future::{FutureExt, RemoteHandle, Shared, WeakShared, try_join_all};

use super::CachedObject;
use super::extent_map::ExtentMap;
use super::object::FillToken;
use super::planner::ReadRanges;
use crate::object::pages::{Block, PageCodec};
use crate::object::ranges::overlaps_any;
use crate::object::read::read_extents;
use crate::object::stripes::Extent;
use crate::{RequestContext, StorageError};

/// This many rounds within the interval are 120 queries a second, or 200 MB/s at 50,000 rows.
const FREQUENT_ROUND_COUNT_MIN: u32 = 24;
const ROUND_INTERVAL: Duration = Duration::from_millis(100);

type ReadHandle = RemoteHandle<Result<Vec<Block>, StorageError>>;
/// A GET in a task of its own, which is cancelled when its last waiter is.
pub(super) type SharedRead = Shared<ReadHandle>;

/// The tiers that a GET fills.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fill {
    Nothing,
    Memory,
    ProtectedMemory,
    MemoryAndDisk,
}

/// The purpose of a GET, from the fewest bytes per request to the most.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ReadKind {
    /// A foreground read at the usual request cost.
    Round,
    /// A foreground read of a whole unit of a popular object.
    Unit,
    /// A foreground read that was planned under throttling.
    ThrottledRound,
    Load,
}

struct PendingRead {
    ranges: ReadRanges,
    kind: ReadKind,
    read: WeakShared<ReadHandle>,
}

/// The GETs of one object that have a waiter.
#[derive(Default)]
pub(super) struct PendingReads {
    reads: Vec<PendingRead>,
    /// The rounds that have missed the cache in the interval that ends at `interval_end`.
    round_count: u32,
    interval_end: Instant,
}

impl PendingReads {
    pub(super) fn record_round(&mut self, now: Instant) {
        if now >= self.interval_end {
            (self.round_count, self.interval_end) = (0, now + ROUND_INTERVAL);
        }
        self.round_count += 1;
    }

    /// Returns whether the ranges of the object's queries would fill a link.
    pub(super) fn has_frequent_rounds(&self) -> bool {
        self.round_count >= FREQUENT_ROUND_COUNT_MIN
    }

    pub(super) fn register_read(&mut self, ranges: ReadRanges, kind: ReadKind, read: &SharedRead) {
        self.reads.extend(read.downgrade().map(|read| PendingRead { ranges, kind, read }));
    }

    /// Returns the parts of the sorted and disjoint `ranges` that no read of one of `kinds`
    /// covers, and the reads that cover the others.
    pub(super) fn join_reads(
        &self,
        ranges: &[Range<u64>],
        kinds: impl RangeBounds<ReadKind>,
    ) -> (Vec<Range<u64>>, Vec<SharedRead>) {
        let mut reads = ExtentMap::default();
        for (index, pending) in self.reads.iter().enumerate() {
            if kinds.contains(&pending.kind)
                && pending.ranges.iter().any(|range| overlaps_any(ranges, range))
                && let Some(read) = pending.read.upgrade()
                && read.peek().is_none_or(Result::is_ok)
            {
                for range in &pending.ranges {
                    reads.insert(range.clone(), (index, read.clone()));
                }
            }
        }
        let mut joined = BTreeMap::new();
        let missing =
            reads.subtract_from(ranges, |_, extent| joined.extend([extent.value.clone()]));
        (missing, joined.into_values().collect())
    }

    pub(super) fn count_reads(&mut self, kinds: impl RangeBounds<ReadKind>) -> usize {
        self.remove_finished();
        self.reads.iter().filter(|pending| kinds.contains(&pending.kind)).count()
    }

    pub(super) fn remove_finished(&mut self) {
        self.reads.retain(|pending| pending.read.upgrade().is_some());
        if self.reads.is_empty() {
            self.reads.shrink_to_fit();
        }
    }
}

impl CachedObject {
    /// Starts a GET of the page-aligned `ranges`.
    pub(super) fn spawn_read(
        &self,
        ranges: ReadRanges,
        fill: Fill,
        token: &FillToken,
        context: &RequestContext,
    ) -> SharedRead {
        let (handle, token, context) = (self.clone(), token.clone(), context.clone());
        let read = async move {
            let blocks = handle.read_from_store(ranges, &context).await?;
            let memory = &handle.tiers.memory;
            match fill {
                Fill::Nothing => {}
                Fill::Memory | Fill::MemoryAndDisk => memory.insert_blocks(&token, &blocks),
                Fill::ProtectedMemory => memory.insert_protected_blocks(&token, &blocks),
            }
            if let (Fill::MemoryAndDisk, Some(disk)) = (fill, &handle.tiers.disk) {
                disk.queue_write(token, blocks.clone(), context.class.select_disk_pool(), memory);
            }
            Ok(blocks)
        };
        self.tiers.storage.get_runtime().spawn_scoped(TaskClass::Normal, read).shared()
    }

    /// Reads and verifies the page-aligned `ranges`, bypassing the cache.
    pub(super) async fn read_from_store(
        &self,
        ranges: ReadRanges,
        context: &RequestContext,
    ) -> Result<Vec<Block>, StorageError> {
        let extents = Vec::from_iter(ranges.into_iter().flat_map(|r| self.object.locate_range(r)));
        let groups = Vec::from_iter(extents.chunk_by(Extent::is_followed_by));
        let (storage, codec) = (&self.tiers.storage, PageCodec::for_store(&self.object.key));
        let codec = codec.with_data_key(self.object.get_data_key()?);
        let reads = groups.into_iter().map(|group| read_extents(storage, codec, group, context));
        Ok(try_join_all(reads).await?.into_iter().flat_map(|(blocks, _)| blocks).collect())
    }
}
