//! Reads many ranges from the disk, and keeps only a small part of each.
//!
//! A hard query reads hundreds of megabytes for a tenth of their rows. In fresh memory, most of its time
//! would be page faults, and those bytes would evict the blocks of other queries.

use std::ops::Range;
use std::slice;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::sync::Semaphore;

use super::{CONCURRENT_READ_JOBS_MAX, DiskCache, DiskRead, READS_PER_JOB};
use crate::cache::memory::concatenate_blocks;
use crate::object::pages::align_range;
use crate::object::ranges::{get_length, sum_lengths};
use crate::{CachedObject, RequestClass, RequestContext};

/// After this time the caller reads the remaining ranges in the usual way, which may be from the store.
const EXTRACTION_TIMEOUT: Duration = Duration::from_millis(250);

/// A read of the pages of the range with this index.
type IndexedRead = (usize, Range<u64>, DiskRead);

impl CachedObject {
    /// Calls `extract` with the index and the bytes of each of `ranges` that the disk has, and returns
    /// its results. It reads nothing if memory could keep the ranges or the whole object instead.
    pub async fn extract_from_disk(
        &self,
        ranges: &[Range<u64>],
        extract: impl Fn(usize, &[u8]) -> Option<Bytes> + Send + Sync + 'static,
        context: &RequestContext,
    ) -> Vec<(usize, Bytes)> {
        let (memory, length) = (&self.tiers.memory, self.object.get_length());
        let fits_memory = sum_lengths(ranges) <= memory.get_free_bytes()
            || length <= memory.get_capacity() - memory.get_protected_capacity();
        let is_foreground = context.class == RequestClass::Foreground;
        let Some(disk) = self.tiers.disk.as_ref().filter(|_| is_foreground && !fits_memory) else {
            return Vec::new();
        };
        let plan_read = |(index, range): (usize, &Range<u64>)| {
            self.check_range(range).ok()?;
            let pages = align_range(range, length);
            let read = disk.plan_reads(&self.object, slice::from_ref(&pages)).pop()?;
            (read.range == pages).then(|| (index, range.clone(), read))
        };
        let reads = Vec::from_iter(ranges.iter().enumerate().filter_map(plan_read));
        context.counters.record_disk_bytes(reads.iter().map(|r| get_length(&r.2.range)).sum());
        let (deadline, pool) =
            (disk.runtime.now() + EXTRACTION_TIMEOUT, context.class.select_disk_pool());
        let (window, extract) = (&Semaphore::new(CONCURRENT_READ_JOBS_MAX), Arc::new(extract));
        let jobs = reads.chunks(READS_PER_JOB).map(|reads| {
            let (job_disk, reads, extract) = (disk.clone(), reads.to_vec(), extract.clone());
            let job = move || job_disk.extract_batch(&reads, &*extract);
            disk.runtime.run_until(deadline, async move {
                let _permit = window.acquire().await;
                disk.run_job(&disk.readers, pool, job).await
            })
        });
        join_all(Vec::from_iter(jobs))
            .await
            .into_iter()
            .flat_map(Result::unwrap_or_default)
            .collect()
    }
}

impl DiskCache {
    fn extract_batch(
        &self,
        reads: &[IndexedRead],
        extract: impl Fn(usize, &[u8]) -> Option<Bytes>,
    ) -> Vec<(usize, Bytes)> {
        let Some(files) = self.files.get() else { return Vec::new() };
        self.announce_reads(files, reads.iter().map(|(_, _, read)| read));
        let mut buffer = Vec::new();
        let extract_range = |(index, range, read): &IndexedRead| {
            let mut blocks = self.read_pages(files, read, &mut buffer);
            blocks.retain(|block| block.start < range.end && range.start < block.get_range().end);
            let bytes = (!blocks.is_empty()).then(|| concatenate_blocks(&blocks, range))?;
            Some((*index, extract(*index, &bytes)?))
        };
        reads.iter().filter_map(extract_range).collect()
    }
}
