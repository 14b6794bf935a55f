//! The disk tier: a ring file of pages and a ring file of index slots.
//!
//! The index is only a hint. Each page's checksum covers its object and offset, so a crash, a torn
//! write, a concurrent overwrite or a corrupt disk causes a miss.
//!
//! Erasure needs more: a record must cover no page of another object. The order of the writes ensures
//! that after a crash of the process. Nothing is synced before [`DiskCache::close`], so a machine that
//! restarts without that call starts with an empty cache. See `journal/cache-after-power-loss.md`.

mod erasure;
mod extraction;
mod files;
mod index;

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use coldtier_runtime::{BlockingClass, Instant, Runtime};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use self::files::CacheFiles;
pub(super) use self::files::delete_blocks;
use self::index::{Allocation, DiskIndex, Geometry, Record, SLOT_SIZE};
use super::loader::ResidentSet;
use super::memory::MemoryCache;
use super::object::{FillToken, Object};
use super::{CacheMetrics, DiskCacheConfig};
use crate::object::pages::{Block, PageCodec, compute_encoded_length};
use crate::object::ranges::get_length;

const BYTES_PER_SLOT: u64 = 32 << 10;
/// Bounds the index at 15 MB on disk and about 100 MB in memory. With the 8 MiB records of
/// the loader, it addresses 2 TiB.
const SLOT_COUNT_MAX: u64 = 1 << 18;
/// Background writes are dropped beyond as many queued bytes as the memory tier may hold now, within
/// these bounds. That tier has the same buffers, and shrinks when the node lacks memory.
const WRITE_BACKLOG_MIN: usize = 32 << 20;
const WRITE_BACKLOG_MAX: usize = 192 << 20;
const READS_PER_JOB: usize = 64;
/// Up to 512 reads reach the device at once. More threads would only keep more allocator pages.
const CONCURRENT_READ_JOBS_MAX: usize = 8;
/// For this long after a failed write, nothing is loaded for the disk's sake.
const WRITE_FAILURE_PERIOD: Duration = Duration::from_secs(60);

pub(super) struct DiskCache {
    runtime: Runtime,
    geometry: Geometry,
    directory: PathBuf,
    /// Empty while `directory` is unusable.
    files: OnceLock<CacheFiles>,
    write_failed_at: Mutex<Option<Instant>>,
    index: Mutex<DiskIndex>,
    write_backlog: Arc<Semaphore>,
    /// The background writes that wait for the writer, each with its part of `write_backlog`.
    queued_writes: Mutex<VecDeque<(FillToken, Vec<Block>, OwnedSemaphorePermit)>>,
    /// Held during a write. The kernel serializes the writes to a file, so concurrent ones would
    /// only take threads, and cores from the query that fetched their blocks.
    writer: Arc<Semaphore>,
    readers: Arc<Semaphore>,
    /// A query never waits for the permit of a thread of low priority.
    bulk_readers: Arc<Semaphore>,
    /// The ring passes over the records of these objects.
    pub(super) residents: Arc<ResidentSet>,
    read_bytes: AtomicU64,
    error_count: AtomicU64,
}

/// A part of a record.
#[derive(Clone)]
struct DiskRead {
    range: Range<u64>,
    record: Record,
    codec: PageCodec,
}

impl DiskCache {
    /// Recovers the index. If the directory is unusable, each write and expiry tries again.
    pub(super) fn open(config: DiskCacheConfig, runtime: Runtime) -> Self {
        let slot_count = (config.capacity / BYTES_PER_SLOT).clamp(1, SLOT_COUNT_MAX);
        let data_size = config.capacity.saturating_sub(slot_count * SLOT_SIZE as u64);
        let geometry = Geometry { data_size, slot_count };
        let disk = Self {
            runtime,
            geometry,
            directory: config.directory,
            files: OnceLock::new(),
            write_failed_at: Mutex::default(),
            index: Mutex::new(DiskIndex::recover(geometry, &[])),
            write_backlog: Arc::new(Semaphore::new(WRITE_BACKLOG_MAX)),
            queued_writes: Mutex::default(),
            writer: Arc::new(Semaphore::new(1)),
            readers: Arc::new(Semaphore::new(CONCURRENT_READ_JOBS_MAX)),
            bulk_readers: Arc::new(Semaphore::new(CONCURRENT_READ_JOBS_MAX)),
            residents: Arc::default(),
            read_bytes: AtomicU64::new(0),
            error_count: AtomicU64::new(0),
        };
        if let Err(error) = disk.open_files() {
            disk.report_write_error("opening", &error);
        }
        disk
    }

    /// Returns the files, which it opens if needed. The caller excludes other writers.
    fn open_files(&self) -> io::Result<&CacheFiles> {
        if let Some(files) = self.files.get() {
            return Ok(files);
        }
        let (files, slots) = CacheFiles::open(&self.directory, self.geometry)?;
        let (index, files) =
            (DiskIndex::recover(self.geometry, &slots), self.files.get_or_init(|| files));
        *self.index.lock() = index;
        *self.write_failed_at.lock() = None;
        Ok(files)
    }

    /// Syncs the files after the current write. Later writes and erasures never start.
    pub(super) async fn close(self: Arc<Self>) {
        self.writer.acquire().await.expect("the semaphore is never closed").forget();
        let disk = self.clone();
        let sync = move || disk.files.get().map_or(Ok(()), CacheFiles::sync_files);
        if let Err(error) = self.runtime.run_blocking(BlockingClass::Disk, sync).await {
            self.report_error("sync", &error);
        }
    }

    /// Reports whether no write has failed recently.
    pub(super) fn is_writable(&self) -> bool {
        let failed_at = *self.write_failed_at.lock();
        failed_at.is_none_or(|time| self.runtime.now() - time >= WRITE_FAILURE_PERIOD)
    }

    pub(super) fn list_object_ids(&self) -> Vec<u128> {
        self.index.lock().list_object_ids()
    }

    pub(super) fn get_capacity(&self) -> u64 {
        self.geometry.data_size
    }

    /// Returns metrics in which only the disk's fields are set.
    pub(super) fn get_metrics(&self) -> CacheMetrics {
        CacheMetrics {
            disk_bytes: self.index.lock().get_used_bytes(),
            disk_read_bytes: self.read_bytes.load(Ordering::Relaxed),
            disk_error_count: self.error_count.load(Ordering::Relaxed),
            ..Default::default()
        }
    }

    /// Returns the parts of `ranges` that are not on disk.
    pub(super) fn find_missing(&self, object_id: u128, ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
        match self.index.lock().get_extents(object_id) {
            Some(extents) => extents.subtract_from(&ranges, |_, _| {}),
            None => ranges,
        }
    }

    /// Returns those parts of the page-aligned `ranges` that the disk delivers intact and in time.
    pub(super) async fn read_blocks(
        self: &Arc<Self>,
        object: &Object,
        ranges: &[Range<u64>],
        deadline: Instant,
        pool: BlockingClass,
    ) -> Vec<Block> {
        let reads = self.plan_reads(object, ranges);
        let readers = if pool == BlockingClass::Disk { &self.readers } else { &self.bulk_readers };
        // Other callers then wait for one job of each reader, and not for all jobs of a scan.
        let window = &Semaphore::new(CONCURRENT_READ_JOBS_MAX);
        let jobs = reads.chunks(READS_PER_JOB).map(|reads| {
            let (disk, reads) = (self.clone(), reads.to_vec());
            self.runtime.run_until(deadline, async move {
                let _permit = window.acquire().await;
                self.run_job(readers, pool, move || disk.read_batch(&reads)).await
            })
        });
        join_all(jobs).await.into_iter().flat_map(Result::unwrap_or_default).collect()
    }

    /// Stores each sequence of consecutive `blocks` as one record, or as several around retained ones.
    pub(super) async fn write_blocks(
        self: Arc<Self>,
        token: FillToken,
        blocks: Vec<Block>,
        pool: BlockingClass,
    ) {
        let disk = self.clone();
        self.run_job(&self.writer, pool, move || disk.write_sequences(&token, &blocks)).await;
    }

    fn write_sequences(&self, token: &FillToken, blocks: &[Block]) {
        let mut sequences = blocks.chunk_by(|left, right| left.get_range().end == right.start);
        if let Err(error) = sequences.try_for_each(|blocks| self.write_records(token, blocks)) {
            self.report_write_error("write", &error);
        }
    }

    /// Runs `job` with one of `permits`, which it keeps even if the caller stops waiting.
    async fn run_job<T: Send + 'static>(
        &self,
        permits: &Arc<Semaphore>,
        pool: BlockingClass,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let permit = permits.clone().acquire_owned().await;
        let run = move || {
            let _permit = permit;
            job()
        };
        self.runtime.run_blocking(pool, run).await
    }

    /// Stores `blocks` in the background, unless the disk is behind.
    pub(super) fn queue_write(
        self: &Arc<Self>,
        token: FillToken,
        blocks: Vec<Block>,
        pool: BlockingClass,
        memory: &MemoryCache,
    ) {
        let length = blocks.iter().map(|block| block.bytes.len() as u32).sum();
        if self.count_queued_bytes() < get_backlog_limit(memory)
            && let Ok(backlog) = self.write_backlog.clone().try_acquire_many_owned(length)
        {
            self.queued_writes.lock().push_back((token, blocks, backlog));
            let disk = self.clone();
            self.runtime.spawn(async move {
                let writer = disk.clone();
                let write_oldest = move || {
                    let write = writer.queued_writes.lock().pop_front();
                    write
                        .iter()
                        .for_each(|(token, blocks, _)| writer.write_sequences(token, blocks));
                };
                disk.run_job(&disk.writer, pool, write_oldest).await;
            });
        }
    }

    /// Drops the queued writes that `memory` would have refused at its current limit.
    pub(super) fn trim_write_backlog(&self, memory: &MemoryCache) {
        let mut writes = self.queued_writes.lock();
        while let Some((_, _, backlog)) = writes.back()
            && self.count_queued_bytes() - backlog.num_permits() >= get_backlog_limit(memory)
        {
            writes.pop_back();
        }
    }

    fn count_queued_bytes(&self) -> usize {
        WRITE_BACKLOG_MAX - self.write_backlog.available_permits()
    }

    /// Completes after the background writes that are queued now.
    pub(super) async fn wait_for_writes(&self) {
        // A queued write reaches the fair semaphore in its task's first poll.
        tokio::task::yield_now().await;
        drop(self.writer.acquire().await);
    }

    pub(super) fn remove_object(&self, object_id: u128) {
        self.index.lock().remove_object(object_id);
    }

    /// Forgets all records, also for the next start. Later writes reuse the data file's space.
    pub(super) fn clear(&self) {
        self.index.lock().clear();
        if let Some(Err(error)) = self.files.get().map(|files| files.index.set_len(0)) {
            self.report_error("truncation", &error);
        }
    }

    /// Returns the cached parts of `ranges`.
    fn plan_reads(&self, object: &Object, ranges: &[Range<u64>]) -> Vec<DiskRead> {
        let (object_id, Ok(data_key)) = (object.id, object.get_data_key()) else {
            return Vec::new();
        };
        let codec = PageCodec::for_disk(object_id).with_data_key(data_key);
        let (index, mut reads) = (self.index.lock(), Vec::new());
        if let Some(extents) = index.get_extents(object_id) {
            extents.subtract_from(ranges, |range, extent| {
                let record =
                    Record { object_id, range: extent.range.clone(), position: extent.value };
                reads.push(DiskRead { range, record, codec });
            });
        }
        reads
    }

    fn read_batch(&self, reads: &[DiskRead]) -> Vec<Block> {
        let Some(files) = self.files.get() else { return Vec::new() };
        if reads.len() > 1 {
            self.announce_reads(files, reads.iter());
        }
        let mut buffer = Vec::new();
        reads.iter().flat_map(|read| self.read_pages(files, read, &mut buffer)).collect()
    }

    /// Lets the device serve `reads` concurrently, although this thread waits for each in turn.
    fn announce_reads<'a>(&self, files: &CacheFiles, reads: impl Iterator<Item = &'a DiskRead>) {
        #[cfg(target_os = "linux")]
        for (offset, length) in reads.map(|read| self.locate_pages(read)) {
            let advice = rustix::fs::Advice::WillNeed;
            rustix::fs::fadvise(&files.data, offset, length.try_into().ok(), advice).ok();
        }
        #[cfg(not(target_os = "linux"))]
        let _ = (files, reads);
    }

    /// Returns the offset and the length of `read` in the data file.
    fn locate_pages(&self, DiskRead { range, record, .. }: &DiskRead) -> (u64, u64) {
        let position = record.position + compute_encoded_length(range.start - record.range.start);
        (position % self.geometry.data_size, compute_encoded_length(get_length(range)))
    }

    /// Returns the blocks of `read`. A failure removes the record and returns none.
    fn read_pages(&self, files: &CacheFiles, read: &DiskRead, buffer: &mut Vec<u8>) -> Vec<Block> {
        let (DiskRead { range, record, codec }, (offset, length)) = (read, self.locate_pages(read));
        buffer.resize(buffer.len().max(length as usize), 0);
        let encoded = &mut buffer[..length as usize];
        let result = files.data.read_exact_at(encoded, offset);
        let result = result.and_then(|()| {
            let blocks = codec.decode(range.clone(), encoded);
            blocks.map_err(|offset| io::Error::other(format!("invalid page at offset {offset}")))
        });
        self.read_bytes.fetch_add(get_length(range), Ordering::Relaxed);
        result.unwrap_or_else(|error| {
            let mut index = self.index.lock();
            // A record that was overwritten or erased since the read was planned is a plain miss.
            let is_disk_error = index.contains_record(record.position);
            index.remove_record(record.position);
            drop(index);
            if is_disk_error {
                self.report_error("read", &error);
            }
            Vec::new()
        })
    }

    /// An erasure revokes `token` before it waits for the writer permit, which the caller holds. So
    /// no write follows the erasure of its object.
    fn write_records(&self, token: &FillToken, mut blocks: &[Block]) -> io::Result<()> {
        let files = self.open_files()?;
        let (codec, now) = (PageCodec::for_disk(token.object.id), self.runtime.now());
        let Ok(data_key) = token.object.get_data_key() else { return Ok(()) };
        let codec = codec.with_data_key(data_key);
        let is_retained =
            |record: &Record| self.residents.is_retained(record.object_id, &record.range, now);
        while !blocks.is_empty() && token.is_valid() {
            let Some(allocation) = self.index.lock().allocate_space(blocks, is_retained) else {
                break;
            };
            let Allocation { position, block_count, renewed_records } = allocation;
            for (sequence, record) in renewed_records {
                self.write_slot(files, sequence, &record)?;
            }
            let written;
            (written, blocks) = blocks.split_at(block_count);
            let range = written[0].start..written[block_count - 1].get_range().end;
            let record = Record { object_id: token.object.id, range, position };
            let index = self.index.lock();
            if index.find_container(&record).is_some() {
                continue;
            }
            let sequence = index.get_next_sequence();
            drop(index);
            // Until all pages are written, no slot covers their space, so any erasure clears it.
            self.write_slot(files, sequence, &record.create_placeholder())?;
            let mut offset = position % self.geometry.data_size;
            // Encoding block by block keeps the buffer in the CPU's cache and out of fresh pages.
            for pages in written.chunks(1).map(|block| codec.encode(block)) {
                files.data.write_all_at(&pages, offset)?;
                offset += pages.len() as u64;
            }
            self.write_slot(files, sequence, &record)?;
            let mut index = self.index.lock();
            if token.is_valid() {
                index.publish_record(record);
            }
        }
        Ok(())
    }

    fn write_slot(&self, files: &CacheFiles, sequence: u64, record: &Record) -> io::Result<()> {
        let offset = sequence % self.geometry.slot_count * SLOT_SIZE as u64;
        files.index.write_all_at(&self.geometry.encode_slot(sequence, record), offset)
    }

    fn report_write_error(&self, operation: &str, error: &io::Error) {
        *self.write_failed_at.lock() = Some(self.runtime.now());
        self.report_error(operation, error);
    }

    /// Counts `error`, and logs it at exponentially growing intervals.
    fn report_error(&self, operation: &str, error: &io::Error) {
        let error_count = self.error_count.fetch_add(1, Ordering::Relaxed) + 1;
        if error_count.is_power_of_two() {
            let directory = self.directory.display();
            tracing::warn!(%directory, %error, error_count, "disk cache {operation} failed");
        }
    }
}

fn get_backlog_limit(memory: &MemoryCache) -> usize {
    (memory.get_limit() as usize).max(WRITE_BACKLOG_MIN)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use coldtier_runtime::VirtualPlatform;

    use super::*;
    use crate::cache::object::{ObjectRegistry, compute_object_id};

    #[tokio::test(start_paused = true)]
    async fn record_that_is_overwritten_during_its_read_is_no_error() {
        let directory = tempfile::tempdir().unwrap();
        let config = DiskCacheConfig { directory: directory.path().into(), capacity: 100_000 };
        let disk = DiskCache::open(config, Runtime::new(VirtualPlatform::new(0)));
        let blocks = [Block { start: 0, bytes: Bytes::from(vec![1; 65_536]) }];
        let [first, second] = ["a/a/first", "a/a/second"]
            .map(|key| FillToken::new(&ObjectRegistry::default().open(key, 65_536)));
        disk.write_records(&first, &blocks).unwrap();
        let reads = disk.plan_reads(&first.object, &[blocks[0].get_range()]);
        assert!(!disk.read_batch(&reads).is_empty());
        disk.write_records(&second, &blocks).unwrap();
        assert!(disk.read_batch(&reads).is_empty());
        assert_eq!(disk.get_metrics().disk_error_count, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn queued_writes_hold_at_most_as_much_as_the_memory_tier() {
        const MIB: usize = 1 << 20;
        let block = Block { start: 0, bytes: Bytes::from(vec![1; MIB]) };
        for (memory_mib, expected_mib) in [(0, 32), (64, 64), (1024, 192)] {
            let fixture = Fixture(tempfile::tempdir().unwrap());
            let (disk, memory) = (fixture.open_cache(), MemoryCache::new(memory_mib * MIB as u64));
            let object = ObjectRegistry::default().open("a/a/first", MIB as u64);
            for _ in 0..256 {
                let (token, blocks) = (FillToken::new(&object), vec![block.clone()]);
                disk.queue_write(token, blocks, BlockingClass::Disk, &memory);
            }
            let queued_bytes = WRITE_BACKLOG_MAX - disk.write_backlog.available_permits();
            assert_eq!(queued_bytes, expected_mib * MIB);
            memory.set_limit(48 * MIB as u64);
            disk.trim_write_backlog(&memory);
            assert_eq!(disk.count_queued_bytes(), expected_mib.min(48) * MIB);
        }
    }

    /// A cache whose ring has room for two objects.
    struct Fixture(tempfile::TempDir);

    impl Fixture {
        fn open_cache(&self) -> Arc<DiskCache> {
            let config = DiskCacheConfig { directory: self.0.path().into(), capacity: 150_000 };
            Arc::new(DiskCache::open(config, Runtime::new(VirtualPlatform::new(0))))
        }

        fn read_data(&self) -> Vec<u8> {
            std::fs::read(self.0.path().join("blocks.data")).unwrap()
        }

        /// Makes the state file look as if an earlier boot of the machine had written it.
        fn simulate_reboot(&self) {
            let path = self.0.path().join("blocks.state");
            let state = std::fs::read_to_string(&path).unwrap();
            std::fs::write(path, state.replace('-', "0")).unwrap();
        }

        /// Restarts, erases the object of `byte`, and returns the remaining objects.
        async fn purge_after_restart(&self, byte: u8) -> Vec<u128> {
            let disk = self.open_cache();
            disk.clone().erase_objects(move |id| id == get_object_id(byte)).await.unwrap();
            let has_pages = self.read_data().windows(64).any(|bytes| bytes == [byte; 64]);
            assert!(!has_pages, "the purged pages remain");
            disk.list_object_ids()
        }
    }

    fn get_object_id(byte: u8) -> u128 {
        compute_object_id(&format!("a/a/{byte}"))
    }

    fn write_object(disk: &DiskCache, byte: u8) -> io::Result<()> {
        let token = FillToken::new(&ObjectRegistry::default().open(&format!("a/a/{byte}"), 65_536));
        disk.write_records(&token, &[Block { start: 0, bytes: Bytes::from(vec![byte; 65_536]) }])
    }

    #[tokio::test(start_paused = true)]
    async fn purge_erases_the_pages_under_an_unfinished_record() {
        for (purged_byte, written_length) in [(1, 0), (1, 4104), (3, 4104)] {
            let fixture = Fixture(tempfile::tempdir().unwrap());
            let mut disk = Arc::into_inner(fixture.open_cache()).unwrap();
            [1, 2].into_iter().try_for_each(|byte| write_object(&disk, byte)).unwrap();
            // The write of the third object stops after `written_length` bytes.
            let read_only = std::fs::File::open(fixture.0.path().join("blocks.data")).unwrap();
            let data = std::mem::replace(&mut disk.files.get_mut().unwrap().data, read_only);
            write_object(&disk, 3).unwrap_err();
            data.write_all_at(&vec![3; written_length], 0).unwrap();
            assert_eq!(fixture.purge_after_restart(purged_byte).await, [get_object_id(2)]);
        }
    }

    /// The slots of later records reach the disk, but their pages do not replace the purged ones.
    #[tokio::test(start_paused = true)]
    async fn purge_erases_the_pages_under_the_records_that_a_power_loss_has_kept() {
        let fixture = Fixture(tempfile::tempdir().unwrap());
        let disk = fixture.open_cache();
        write_object(&disk, 1).unwrap();
        disk.close().await;
        let (disk, purged_pages) = (fixture.open_cache(), fixture.read_data());
        [2, 3, 4].into_iter().try_for_each(|byte| write_object(&disk, byte)).unwrap();
        disk.open_files().unwrap().data.write_all_at(&purged_pages, 0).unwrap();
        fixture.simulate_reboot();
        assert_eq!(fixture.purge_after_restart(1).await, []);
    }

    #[tokio::test(start_paused = true)]
    async fn closed_cache_survives_a_reboot() {
        let fixture = Fixture(tempfile::tempdir().unwrap());
        let disk = fixture.open_cache();
        write_object(&disk, 1).unwrap();
        disk.close().await;
        fixture.simulate_reboot();
        assert_eq!(fixture.open_cache().list_object_ids(), [get_object_id(1)]);
    }
}
