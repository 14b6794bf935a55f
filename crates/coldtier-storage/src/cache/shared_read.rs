//! GETs of an object that several callers may wait for.

use std::collections::BTreeMap;
use std::ops::{Range, RangeBounds};
use std::sync::Arc;

use coldtier_runtime::TaskClass;
use futures::future::{FutureExt, RemoteHandle, Shared, WeakShared, try_join_all};
use parking_lot::Mutex;

use super::CachedObject;
use super::extent_map::{ExtentMap, get_length, overlaps_any};
use super::object::FillToken;
use super::pages::{Block, PageCodec, PageDecoder, compute_encoded_length};
use super::planner::ReadRanges;
use super::stripes::Extent;
use crate::backend::BodySink;
use crate::{BackendError, RequestContext, StorageError};

/// A body can be corrupted in transit, so an invalid page is read this often before it is an error.
const VERIFY_ATTEMPTS_MAX: u32 = 3;

type ReadHandle = RemoteHandle<Result<Vec<Block>, StorageError>>;
/// A GET in a task of its own, which is cancelled when its last waiter is.
pub(super) type SharedRead = Shared<ReadHandle>;

/// The tiers that a GET fills.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fill {
    Nothing,
    Memory,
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
pub(super) struct PendingReads(Vec<PendingRead>);

impl PendingReads {
    pub(super) fn register_read(&mut self, ranges: ReadRanges, kind: ReadKind, read: &SharedRead) {
        self.0.extend(read.downgrade().map(|read| PendingRead { ranges, kind, read }));
    }

    /// Returns the parts of the sorted and disjoint `ranges` that no read of one of `kinds`
    /// covers, and the reads that cover the others.
    pub(super) fn join_reads(
        &self,
        ranges: &[Range<u64>],
        kinds: impl RangeBounds<ReadKind>,
    ) -> (Vec<Range<u64>>, Vec<SharedRead>) {
        let mut reads = ExtentMap::default();
        for (index, pending) in self.0.iter().enumerate() {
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
        self.0.iter().filter(|pending| kinds.contains(&pending.kind)).count()
    }

    pub(super) fn remove_finished(&mut self) {
        self.0.retain(|pending| pending.read.upgrade().is_some());
        if self.0.is_empty() {
            self.0.shrink_to_fit();
        }
    }
}

/// Verifies a response as it arrives, and copies each byte once: into its block.
struct BlockSink(Mutex<SinkState>);

struct SinkState {
    /// One for each range of the GET.
    decoders: Vec<PageDecoder>,
    object_length: u64,
}

impl BodySink for BlockSink {
    fn start_body(&self, _body_length: u64, object_length: u64) {
        self.0.lock().object_length = object_length;
    }

    fn write_part(&self, part: &[u8]) {
        self.0.lock().decoders.iter_mut().fold(part, |rest, decoder| decoder.decode_part(rest));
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
            if fill != Fill::Nothing {
                handle.tiers.memory.insert_blocks(&token, &blocks);
            }
            if let (Fill::MemoryAndDisk, Some(disk)) = (fill, &handle.tiers.disk) {
                disk.queue_write(token, blocks.clone(), context.class.select_disk_pool());
            }
            Ok(blocks)
        };
        self.tiers.storage.get_runtime().spawn_scoped(TaskClass::Normal, read).shared()
    }

    /// Reads and verifies the page-aligned `ranges`, bypassing the cache. It sends one GET for each
    /// sequence of bytes that are stored consecutively.
    pub(super) async fn read_from_store(
        &self,
        ranges: ReadRanges,
        context: &RequestContext,
    ) -> Result<Vec<Block>, StorageError> {
        let extents = Vec::from_iter(ranges.into_iter().flat_map(|r| self.object.locate_range(r)));
        let groups = Vec::from_iter(extents.chunk_by(Extent::is_followed_by));
        let reads = groups.into_iter().map(|extents| self.read_extents(extents, context));
        Ok(try_join_all(reads).await?.into_iter().flatten().collect())
    }

    async fn read_extents(
        &self,
        extents: &[Extent],
        context: &RequestContext,
    ) -> Result<Vec<Block>, StorageError> {
        for _ in 1..VERIFY_ATTEMPTS_MAX {
            match self.read_pages(extents, context).await {
                Err(StorageError::Corrupt { .. }) => {}
                result => return result,
            }
        }
        self.read_pages(extents, context).await
    }

    async fn read_pages(
        &self,
        extents: &[Extent],
        context: &RequestContext,
    ) -> Result<Vec<Block>, StorageError> {
        let Extent { range: first_range, stored_key: key, stored_offset, stored_length } =
            &extents[0];
        let length: u64 = extents.iter().map(|extent| get_length(&extent.range)).sum();
        let stored_range =
            compute_encoded_length(*stored_offset)..compute_encoded_length(stored_offset + length);
        let codec = PageCodec::for_store(&self.object.key);
        let decoders = extents.iter().map(|e| codec.create_decoder(e.range.clone())).collect();
        let sink = Arc::new(BlockSink(SinkState { decoders, object_length: 0 }.into()));
        match self.tiers.storage.stream_range(key, stored_range, context, sink.clone()).await {
            // The object is truncated, which the decoder reports.
            Err(StorageError::Unavailable {
                source: BackendError::RangeNotSatisfiable, ..
            }) => {}
            result => result?,
        }
        let (mut state, build_error) =
            (sink.0.lock(), |offset| StorageError::Corrupt { key: key.clone(), offset });
        let mut blocks = Vec::new();
        for decoder in &mut state.decoders {
            blocks.extend(decoder.take_blocks().map_err(build_error)?);
        }
        // Valid pages in an object of another length belong to another object.
        match state.object_length == compute_encoded_length(*stored_length) {
            true => Ok(blocks),
            false => Err(build_error(first_range.start)),
        }
    }
}
