//! The block cache: verified ranges of immutable objects, from memory, disk or the store.
//!
//! Keys are never reused, so cached bytes are never stale. The design is in `journal/cache.md`.

mod disk;
mod extent_map;
mod fetch;
mod loader;
mod memory;
mod object;
mod planner;
mod shared_read;
mod write_through;

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coldtier_runtime::BlockingClass;
use parking_lot::Mutex;

use self::disk::{DiskCache, delete_blocks};
pub use self::loader::LoadPolicy;
use self::loader::Loader;
use self::memory::MemoryCache;
use self::object::{Object, ObjectRegistry, compute_object_id, get_directory_hash};
pub use self::write_through::UploadSource;
use crate::{Storage, StorageError};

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
    /// The bound on the size of the cache's files. With 0, existing ones are deleted.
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
    /// The reads of the disk cache that clients have waited for.
    pub disk_read_count: u64,
    /// Their total duration.
    pub disk_read_micros: u64,
    /// Failed or corrupt disk reads, failed disk writes and failures to open the files.
    pub disk_error_count: u64,
    /// Bytes read from the store by prefetch.
    pub prefetch_bytes: u64,
    /// Objects whose prefetch is queued or running now.
    pub active_prefetch_count: u64,
}

/// Caches immutable objects in memory and on disk. Clones share all state.
#[derive(Clone)]
pub struct BlockCache {
    tiers: Arc<Tiers>,
}

/// A handle to one immutable object. Offsets are logical: they exclude checksums.
#[derive(Clone)]
pub struct CachedObject {
    tiers: Arc<Tiers>,
    object: Arc<Object>,
}

struct Tiers {
    storage: Storage,
    memory: MemoryCache,
    disk: Option<Arc<DiskCache>>,
    /// The directory of a disk cache that is turned off, if its blocks could not be deleted.
    stale_directory: Option<PathBuf>,
    objects: ObjectRegistry,
    loader: Loader,
    /// The count and the total duration of the foreground reads of the disk.
    disk_reads: Mutex<(u64, Duration)>,
}

/// How many bytes of one object an upload may add, or a load to the memory in front of a disk. Half
/// of each tier, so that an object never evicts its own first bytes.
#[derive(Clone, Copy)]
struct FillLimits {
    memory_bytes: u64,
    total_bytes: u64,
}

impl Tiers {
    /// Returns the disk cache, unless blocks that are loaded for it would be lost.
    fn get_writable_disk(&self) -> Option<&Arc<DiskCache>> {
        self.disk.as_ref().filter(|disk| disk.is_writable())
    }

    /// Returns the bytes of the objects that the loader may keep cached.
    fn get_resident_capacity(&self) -> u64 {
        // The rest of the tier takes uploads and the ranges of other objects.
        let disk_bytes = self.get_writable_disk().map_or(0, |disk| disk.get_capacity() / 8 * 7);
        disk_bytes.max(self.memory.get_protected_capacity())
    }

    /// Returns whether the resident objects are those in memory, because it is the larger tier.
    fn has_residents_in_memory(&self) -> bool {
        self.get_resident_capacity() == self.memory.get_protected_capacity()
    }

    fn get_fill_limits(&self) -> FillLimits {
        let memory_bytes = self.memory.get_capacity() / 2;
        let disk_bytes = self.get_writable_disk().map_or(0, |disk| disk.get_capacity() / 2);
        FillLimits { memory_bytes, total_bytes: memory_bytes.max(disk_bytes) }
    }
}

impl BlockCache {
    /// Creates a cache and recovers the disk cache's index, which blocks.
    pub fn new(storage: Storage, mut config: CacheConfig) -> Self {
        let disabled_disk = config.disk.take_if(|disk| disk.capacity == 0);
        let stale_directory = disabled_disk.map(|disk| disk.directory).filter(|directory| {
            let Err(error) = delete_blocks(directory) else { return false };
            tracing::warn!(directory = %directory.display(), %error, "cannot delete cached blocks");
            true
        });
        let disk = config.disk.map(|disk| DiskCache::open(disk, storage.get_runtime().clone()));
        let residents = disk.as_ref().map(|disk| disk.residents.clone()).unwrap_or_default();
        let tiers = Tiers {
            storage,
            memory: MemoryCache::new(config.memory_capacity),
            disk: disk.map(Arc::new),
            stale_directory,
            objects: ObjectRegistry::default(),
            loader: Loader::new(residents),
            disk_reads: Mutex::default(),
        };
        Self { tiers: Arc::new(tiers) }
    }

    /// Returns a handle to an object of `logical_length` bytes, without I/O. Keep it for as long as
    /// the object is in use.
    pub fn open_object(&self, key: &str, logical_length: u64) -> CachedObject {
        CachedObject {
            tiers: self.tiers.clone(),
            object: self.tiers.objects.open(key, logical_length),
        }
    }

    /// Drops the cached bytes of `key` and stops its prefetch. The stored object stays.
    pub fn evict_object(&self, key: &str) {
        self.remove_object(compute_object_id(key));
    }

    /// Drops the objects in `directory`, which ends with a slash, except for `retained_keys`.
    /// Afterwards no file has their bytes.
    pub async fn erase_directory(
        &self,
        directory: &str,
        retained_keys: &[String],
    ) -> io::Result<()> {
        self.erase_directories([Self::hash_directory(directory)].into(), retained_keys).await
    }

    /// Identifies `directory`, which ends with a slash, among the cached ones.
    pub fn hash_directory(directory: &str) -> u64 {
        get_directory_hash(compute_object_id(directory))
    }

    /// Reports whether a disk cache is configured.
    pub fn has_disk(&self) -> bool {
        self.tiers.disk.is_some()
    }

    /// Returns the hashes of the directories that have cached or open objects.
    pub fn list_directory_hashes(&self) -> BTreeSet<u64> {
        let open_ids = self.tiers.objects.list().into_iter().map(|object| object.id);
        let disk_ids = self.tiers.disk.iter().flat_map(|disk| disk.list_object_ids());
        open_ids.chain(disk_ids).map(get_directory_hash).collect()
    }

    /// Like [`Self::erase_directory`], for several results of [`Self::hash_directory`].
    pub async fn erase_directories(
        &self,
        directory_hashes: BTreeSet<u64>,
        retained_keys: &[String],
    ) -> io::Result<()> {
        let retained = BTreeSet::from_iter(retained_keys.iter().map(|key| compute_object_id(key)));
        let is_erased =
            move |id| directory_hashes.contains(&get_directory_hash(id)) && !retained.contains(&id);
        let open_ids = self.tiers.objects.list().into_iter().map(|object| object.id);
        open_ids.filter(|&id| is_erased(id)).for_each(|id| self.remove_object(id));
        if let Some(directory) = self.tiers.stale_directory.clone() {
            let runtime = self.tiers.storage.get_runtime();
            return runtime
                .run_blocking(BlockingClass::Disk, move || delete_blocks(&directory))
                .await;
        }
        let Some(disk) = self.tiers.disk.clone() else { return Ok(()) };
        disk.erase_objects(is_erased).await
    }

    /// Makes each block leave the disk within about `retention`, also across restarts.
    pub fn limit_disk_retention(&self, retention: Duration) {
        self.tiers.disk.iter().for_each(|disk| disk.start_expiry(retention));
    }

    fn remove_object(&self, id: u128) {
        self.tiers.loader.remove_object(id);
        if let Some(object) = self.tiers.objects.find(id) {
            object.invalidate();
            self.tiers.memory.remove_object(&object);
        }
        if let Some(disk) = &self.tiers.disk {
            disk.remove_object(id);
        }
    }

    /// Stops loading and retaining `key`, and drops its bytes from memory unless that is the only tier.
    pub fn evict_from_memory(&self, key: &str) {
        self.tiers.loader.remove_object(compute_object_id(key));
        if self.tiers.get_writable_disk().is_some()
            && let Some(object) = self.tiers.objects.find(compute_object_id(key))
        {
            self.tiers.memory.remove_object(&object);
        }
    }

    /// Drops from memory the plaintext of the encrypted objects that have had no use for `idle_time`.
    /// Their time counts from an earlier call at the earliest.
    pub fn evict_idle_plaintext(&self, idle_time: Duration) {
        let now = self.tiers.storage.get_runtime().now();
        for object in self.tiers.objects.list().iter().filter(|object| object.data_key.is_some()) {
            if object.demand.lock().measure_idle_time(now) >= idle_time {
                self.tiers.memory.remove_object(object);
            }
        }
    }

    /// Drops all cached bytes, in memory and on disk, and stops all prefetches. Reads that began
    /// earlier complete, but do not fill the cache.
    pub async fn evict_all_objects(&self) {
        for object in self.tiers.objects.list() {
            object.invalidate();
            self.tiers.loader.remove_object(object.id);
        }
        self.tiers.memory.clear();
        if let Some(disk) = self.tiers.disk.clone() {
            let runtime = self.tiers.storage.get_runtime();
            runtime.run_blocking(BlockingClass::Disk, move || disk.clear()).await;
        }
    }

    /// Stops writing to the disk cache and syncs it, so that it survives a reboot.
    pub async fn close_disk(&self) {
        if let Some(disk) = self.tiers.disk.clone() {
            disk.close().await;
        }
    }

    /// Returns [`CacheConfig::memory_capacity`].
    pub fn get_memory_capacity(&self) -> u64 {
        self.tiers.memory.get_capacity()
    }

    /// Returns the bytes of the objects that the loader may keep cached.
    pub fn get_resident_capacity(&self) -> u64 {
        self.tiers.get_resident_capacity()
    }

    /// Keeps the memory tier within `limit_bytes` as well as its capacity, until the next call.
    pub fn set_memory_limit(&self, limit_bytes: u64) {
        self.tiers.memory.set_limit(limit_bytes);
        self.tiers.disk.iter().for_each(|disk| disk.trim_write_backlog(&self.tiers.memory));
    }

    /// Returns a snapshot of the counters.
    pub fn get_metrics(&self) -> CacheMetrics {
        let disk = self.tiers.disk.as_ref();
        let mut metrics = disk.map(|disk| disk.get_metrics()).unwrap_or_default();
        metrics.memory_bytes = self.tiers.memory.get_used_bytes();
        let (read_count, duration) = *self.tiers.disk_reads.lock();
        (metrics.disk_read_count, metrics.disk_read_micros) =
            (read_count, duration.as_micros() as u64);
        self.tiers.loader.add_metrics(&mut metrics);
        metrics
    }
}

impl CachedObject {
    /// Supplies the key of an encrypted object, without which it can be neither read nor uploaded.
    ///
    /// # Panics
    /// If there is a `data_key`, but the object's name is not that of an encrypted one.
    pub fn with_data_key(self, data_key: Option<coldtier_crypto::DataKey>) -> Self {
        if let Some(key) = data_key {
            self.object.data_key.as_ref().expect("the object is encrypted").get_or_init(|| key);
        }
        self
    }

    /// Returns `range` if it is in memory.
    pub fn get_range(&self, range: Range<u64>) -> Option<Bytes> {
        self.get_ranges(&[range]).pop()?
    }

    /// Returns each of `ranges` that is in memory.
    pub fn get_ranges(&self, ranges: &[Range<u64>]) -> Vec<Option<Bytes>> {
        self.tiers.memory.get_ranges(&self.object, ranges)
    }

    /// Returns the block that was inserted with each of `keys`, unless it has been evicted.
    pub fn get_derived_blocks(&self, keys: &[u64]) -> Vec<Option<Bytes>> {
        self.tiers.memory.get_derived_blocks(&self.object, keys)
    }

    /// Keeps `bytes`, which the caller has derived from this object, in memory like one of its blocks.
    /// `key` is less than the object's length.
    pub fn insert_derived_block(&self, key: u64, bytes: Bytes) {
        self.tiers.memory.insert_derived_block(&self.object, key, bytes);
    }

    /// Returns whether all of `range` is in the disk cache.
    pub fn is_on_disk(&self, range: Range<u64>) -> bool {
        let disk = self.tiers.disk.as_ref();
        disk.is_some_and(|disk| disk.find_missing(self.object.id, vec![range]).is_empty())
    }

    fn check_range(&self, range: &Range<u64>) -> Result<(), StorageError> {
        let object_length = self.object.get_length();
        if range.start <= range.end && range.end <= object_length {
            return Ok(());
        }
        Err(StorageError::InvalidRange {
            key: self.object.key.clone(),
            range: range.clone(),
            object_length,
        })
    }
}
