//! GETs of an object that several callers may wait for.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use coldtier_runtime::TaskClass;
use futures::future::{FutureExt, RemoteHandle, Shared, WeakShared};

use super::CachedObject;
use super::extent_map::{ExtentMap, get_length, overlaps_any};
use super::object::FillToken;
use super::pages::{Block, PageCodec, compute_encoded_length};
use crate::scheduler::ReadStatus;
use crate::{BackendError, RequestContext, StorageError};

/// A body can be corrupted in transit, so an invalid page is read this often before it is an error.
const VERIFY_ATTEMPTS_MAX: u32 = 3;
/// Verifying more takes over a millisecond, which would stall an executor thread.
const INLINE_VERIFY_LENGTH_MAX: u64 = 2 << 20;

type ReadHandle = RemoteHandle<Result<Vec<Block>, StorageError>>;
/// A GET in a task of its own, which is cancelled when its last waiter is.
pub(super) type SharedRead = Shared<ReadHandle>;

/// The purpose of a GET. A round waits only for GETs of its own kind or an earlier one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ReadKind {
    /// The ranges of an object's first query or of a commit, which congestion never delays.
    Urgent,
    /// The ranges of a query that arrives while the object is still being loaded.
    Later,
    /// The missing part of a chunk. Only the queries of a hot object wait for it.
    Chunk,
}

/// The tiers that a GET fills.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fill {
    Nothing,
    Memory,
    MemoryAndDisk,
}

/// A GET that is queued or in flight.
#[derive(Clone)]
pub(super) struct PendingRead {
    pub(super) range: Range<u64>,
    pub(super) read: SharedRead,
    pub(super) status: Arc<ReadStatus>,
}

impl PendingRead {
    /// Tells the scheduler that a query waits for this chunk.
    pub(super) fn promote_read(&self) {
        // An error means that another waiter has done so.
        let _ = self.status.promotion.set(());
    }
}

struct Entry {
    range: Range<u64>,
    read: WeakShared<ReadHandle>,
    status: Arc<ReadStatus>,
    kind: ReadKind,
}

/// The GETs of one object that have a waiter.
#[derive(Default)]
pub(super) struct PendingReads(Vec<Entry>);

impl PendingReads {
    pub(super) fn register_read(&mut self, pending: &PendingRead, kind: ReadKind) {
        let (range, status) = (pending.range.clone(), pending.status.clone());
        let read = pending.read.downgrade();
        self.0.extend(read.map(|read| Entry { range, read, status, kind }));
    }

    /// Returns the reads that overlap the sorted and disjoint `ranges`, that have not failed, and
    /// that a read of `kind` may wait for.
    pub(super) fn index_reads(
        &self,
        kind: ReadKind,
        ranges: &[Range<u64>],
    ) -> ExtentMap<PendingRead> {
        let mut reads = ExtentMap::default();
        for entry in &self.0 {
            if entry.kind <= kind
                && overlaps_any(ranges, &entry.range)
                && let Some(read) = entry.read.upgrade()
                && read.peek().is_none_or(Result::is_ok)
            {
                let (range, status) = (entry.range.clone(), entry.status.clone());
                reads.insert(range.clone(), PendingRead { range, read, status });
            }
        }
        reads
    }

    pub(super) fn count_later_reads(&self) -> usize {
        self.0.iter().filter(|entry| entry.kind == ReadKind::Later).count()
    }

    pub(super) fn sum_promoted_bytes(&self) -> u64 {
        let is_promoted =
            |entry: &&Entry| entry.kind == ReadKind::Chunk && entry.status.promotion.initialized();
        self.0.iter().filter(is_promoted).map(|entry| get_length(&entry.range)).sum()
    }

    pub(super) fn remove_finished(&mut self) {
        // A running task and each `PendingRead` hold the status.
        self.0.retain(|entry| Arc::strong_count(&entry.status) > 1);
        if self.0.is_empty() {
            self.0.shrink_to_fit();
        }
    }
}

impl CachedObject {
    /// Starts a GET of the page-aligned `range`.
    pub(super) fn spawn_read(
        &self,
        range: Range<u64>,
        fill: Fill,
        token: &FillToken,
        context: &RequestContext,
    ) -> PendingRead {
        let status = Arc::new(ReadStatus::default());
        let (handle, token, context) = (self.clone(), token.clone(), context.clone());
        let (read_range, read_status) = (range.clone(), status.clone());
        let read = async move {
            let blocks = handle.read_from_store(read_range, &context, &read_status).await?;
            if fill != Fill::Nothing {
                handle.tiers.memory.insert_blocks(&token, &blocks);
            }
            if let (Fill::MemoryAndDisk, Some(disk)) = (fill, &handle.tiers.disk) {
                disk.queue_write(token, blocks.clone(), context.class.select_disk_pool());
            }
            Ok(blocks)
        };
        let read = self.tiers.storage.get_runtime().spawn_scoped(TaskClass::Normal, read).shared();
        PendingRead { range, read, status }
    }

    /// Reads and verifies the page-aligned `range` with one GET, bypassing the cache.
    pub(super) async fn read_from_store(
        &self,
        range: Range<u64>,
        context: &RequestContext,
        status: &ReadStatus,
    ) -> Result<Vec<Block>, StorageError> {
        let (storage, key) = (&self.tiers.storage, &self.object.key);
        let stored_length = compute_encoded_length(self.object.get_length());
        let stored_range = compute_encoded_length(range.start)..compute_encoded_length(range.end);
        let is_inline = get_length(&range) <= INLINE_VERIFY_LENGTH_MAX;
        let mut attempt_count = 0;
        loop {
            let (encoded, object_length) =
                match storage.get_range(key, stored_range.clone(), context, status).await {
                    // The object is truncated, which the decoder reports.
                    Err(StorageError::Unavailable {
                        source: BackendError::RangeNotSatisfiable,
                        ..
                    }) => (Bytes::new(), 0),
                    result => result?,
                };
            let Range { start, end } = range;
            let decode = move || {
                let blocks = PageCodec::for_store().decode(start..end, &encoded)?;
                // Valid pages in an object of another length belong to another object.
                if object_length == stored_length { Ok(blocks) } else { Err(start) }
            };
            let decoded = if is_inline {
                decode()
            } else {
                storage.get_runtime().run_blocking(context.class.select_disk_pool(), decode).await
            };
            attempt_count += 1;
            if decoded.is_ok() || attempt_count == VERIFY_ATTEMPTS_MAX {
                return decoded
                    .map_err(|offset| StorageError::Corrupt { key: key.clone(), offset });
            }
        }
    }
}
