//! The block cache.
#![allow(unused_variables, dead_code)]
use crate::{RequestContext, Storage, StorageError};
use bytes::Bytes;
use std::ops::Range;
use std::path::PathBuf;

/// The capacities of a [`BlockCache`].
#[derive(Clone, Debug)]
pub struct CacheConfig {
    /// The bound on cached bytes in memory, including bookkeeping.
    pub memory_capacity: u64,
    /// The disk cache, if any.
    pub disk: Option<DiskCacheConfig>,
}

/// The location and capacity of the disk cache.
#[derive(Clone, Debug)]
pub struct DiskCacheConfig {
    /// The cache's directory. It is created if absent.
    pub directory: PathBuf,
    /// The bound on the size of the cache's files.
    pub capacity: u64,
}

/// A snapshot of the counters of a [`BlockCache`].
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct CacheMetrics {
    /// Bytes in the memory cache now, including bookkeeping.
    pub memory_bytes: u64,
    /// Bytes in the disk cache now.
    pub disk_bytes: u64,
    /// Bytes read from the disk cache.
    pub disk_read_bytes: u64,
    /// Failed or corrupt disk reads and failed disk writes.
    pub disk_error_count: u64,
    /// Bytes read from the store by prefetch.
    pub prefetch_bytes: u64,
    /// Objects whose prefetch is queued or running now.
    pub active_prefetch_count: u64,
}

/// The logical contents of an upload.
#[derive(Clone, Debug)]
pub enum UploadSource {
    /// Contents in memory.
    Bytes(Bytes),
    /// A file that stays unchanged until the upload returns.
    File(PathBuf),
}

/// Caches immutable objects in memory and on disk. Clones share all state.
#[derive(Clone)]
pub struct BlockCache {}

/// A handle to one immutable object. Offsets are logical: they exclude checksums.
#[derive(Clone)]
pub struct CachedObject {}

impl BlockCache {
    /// Creates a cache and recovers the disk cache's index, which blocks. An unusable disk cache is
    /// logged and left out.
    pub fn new(storage: Storage, config: CacheConfig) -> Self {
        Self {}
    }
    /// Returns a handle to an object of `logical_length` bytes, without I/O. Keep it for as long as
    /// the object is in use.
    pub fn open(&self, key: &str, logical_length: u64) -> CachedObject {
        CachedObject {}
    }
    /// Stores `source` under the new key `key` and adds it to the cache.
    pub async fn upload(
        &self,
        key: &str,
        source: UploadSource,
        context: &RequestContext,
    ) -> Result<(), StorageError> {
        todo!()
    }
    /// Copies an uploaded object of `logical_length` bytes to a new key.
    pub async fn copy(
        &self,
        source_key: &str,
        destination_key: &str,
        logical_length: u64,
        context: &RequestContext,
    ) -> Result<(), StorageError> {
        todo!()
    }
    /// Drops the cached bytes of `key`. The stored object stays.
    pub fn remove(&self, key: &str) {
        todo!()
    }
    /// Drops all cached bytes, in memory and on disk, and stops all prefetches.
    pub async fn clear(&self) {
        todo!()
    }
    /// Returns a snapshot of the counters.
    pub fn get_metrics(&self) -> CacheMetrics {
        CacheMetrics::default()
    }
}

impl CachedObject {
    /// Returns `range` if it is in memory.
    pub fn get_range(&self, range: Range<u64>) -> Option<Bytes> {
        todo!()
    }
    /// Returns each of `ranges` that is in memory.
    pub fn get_ranges(&self, ranges: &[Range<u64>]) -> Vec<Option<Bytes>> {
        todo!()
    }
    /// Returns `ranges`, in any order and possibly overlapping, in at most one storage round.
    pub async fn fetch_ranges(
        &self,
        ranges: &[Range<u64>],
        context: &RequestContext,
    ) -> Result<Vec<Bytes>, StorageError> {
        todo!()
    }
    /// Loads `ranges`, in order, in the background. It is nearly free when they are cached or a
    /// prefetch of this object is running.
    pub fn prefetch(&self, ranges: &[Range<u64>]) {
        todo!()
    }
    /// Returns whether a prefetch of this object is queued or running.
    pub fn is_prefetching(&self) -> bool {
        todo!()
    }
}
