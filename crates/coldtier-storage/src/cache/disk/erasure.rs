//! Removes bytes from the cache's files, and not only from its index. See `journal/erasure.md`.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::BlockingClass;

use super::index::{SLOT_SIZE, get_encoded_length};
use super::{CacheFiles, DiskCache, delete_blocks};
use crate::cache::object::get_directory_hash;

/// Each step expires an equal share of the directories.
const EXPIRY_STEP_COUNT: u32 = 256;

/// Each failed attempt to open the files counts as an error, so that the alert stays on.
const REOPEN_INTERVAL: Duration = Duration::from_secs(30);

impl DiskCache {
    /// Starts the task that erases each directory once in every `period` of wall-clock time.
    pub(in crate::cache) fn start_expiry(self: &Arc<Self>, period: Duration) {
        let (weak_disk, runtime) = (Arc::downgrade(self), self.runtime.clone());
        self.runtime.spawn(self.runtime.exit_on_panic(async move {
            while let Some(disk) = weak_disk.upgrade() {
                // The next step repeats a failed one.
                let expire = move |disk: &Self, files: &_| disk.expire_objects(files, period);
                let _ = disk.clone().run_erasure(expire).await;
                let delay_max = disk.files.get().map_or(REOPEN_INTERVAL, |_| Duration::MAX);
                drop(disk);
                runtime.sleep(delay_max.min(period / EXPIRY_STEP_COUNT)).await;
            }
        }));
    }

    /// Erases the objects whose id `is_erased` selects, and all that were removed earlier.
    pub(in crate::cache) async fn erase_objects(
        self: Arc<Self>,
        is_erased: impl Fn(u128) -> bool + Send + 'static,
    ) -> io::Result<()> {
        self.run_erasure(move |disk, files| disk.erase_records(files, is_erased)).await
    }

    /// Runs `erase` while no write has unpublished space. Files that cannot be opened are deleted.
    async fn run_erasure(
        self: Arc<Self>,
        erase: impl FnOnce(&Self, &CacheFiles) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let disk = self.clone();
        let erase = move || match disk.open_files() {
            Ok(files) => erase(&disk, files),
            Err(error) => {
                disk.report_write_error("opening", &error);
                delete_blocks(&disk.directory)
            }
        };
        let result = self.run_job(&self.writer, BlockingClass::Disk, erase).await;
        result.inspect_err(|error| self.report_error("erasure", error))
    }

    /// Erases the directories whose turn has come since the last call, in this process or another.
    fn expire_objects(&self, files: &CacheFiles, period: Duration) -> io::Result<()> {
        let (now_ms, period_ms) = (self.runtime.get_unix_time_ms(), period.as_millis() as i128);
        let mut last_ms = [0; size_of::<i64>()];
        let elapsed_ms = match files.expiry.read_exact_at(&mut last_ms, 0) {
            Ok(()) => i128::from(now_ms) - i128::from(i64::from_le_bytes(last_ms)),
            Err(_) => period_ms,
        };
        self.erase_records(files, |id| {
            let age_ms = i128::from(now_ms) - i128::from(get_directory_hash(id));
            age_ms.rem_euclid(period_ms) < elapsed_ms
        })?;
        files.expiry.write_all_at(&now_ms.to_le_bytes(), 0)
    }

    /// Empties the cache if it cannot erase single records, since a truncation needs no free space.
    fn erase_records(
        &self,
        files: &CacheFiles,
        is_erased: impl Fn(u128) -> bool,
    ) -> io::Result<()> {
        self.erase_single_records(files, is_erased).or_else(|error| {
            self.report_error("erasure of records", &error);
            self.clear();
            files.data.set_len(0)
        })
    }

    fn erase_single_records(
        &self,
        files: &CacheFiles,
        is_erased: impl Fn(u128) -> bool,
    ) -> io::Result<()> {
        let records = self.index.lock().retain_objects(|id| !is_erased(id));
        let file_length = files.data.metadata()?.len();
        let mut extents = vec![(file_length, 0)];
        let data_size = self.geometry.data_size;
        extents.extend(records.iter().map(|r| (r.position % data_size, get_encoded_length(r))));
        extents.sort_unstable();
        let mut unused_start = 0;
        for (offset, length) in extents {
            if unused_start < offset {
                punch_hole(&files.data, unused_start..offset)?;
            }
            unused_start = offset + length;
        }

        // A crash may revive any of these slots, so their pages are erased first.
        let mut slots = vec![0; files.index.metadata()?.len() as usize];
        files.index.read_exact_at(&mut slots, 0)?;
        for slot in slots.as_chunks_mut::<SLOT_SIZE>().0 {
            if let Some((_, record)) = self.geometry.decode_slot(slot)
                && records.binary_search_by_key(&record.position, |live| live.position).is_err()
            {
                slot.fill(0);
            }
        }
        files.index.write_all_at(&slots, 0)
    }
}

#[cfg(target_os = "linux")]
fn punch_hole(file: &File, range: Range<u64>) -> io::Result<()> {
    use rustix::fs::{FallocateFlags, fallocate};
    let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    Ok(fallocate(file, flags, range.start, range.end - range.start)?)
}

#[cfg(not(target_os = "linux"))]
fn punch_hole(_: &File, _: Range<u64>) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}
