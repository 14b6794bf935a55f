//! Writes immutable objects as checksummed pages.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use coldtier_runtime::BlockingClass;
use futures::future::{Ready, join_all, ready};
use futures::stream::{self, BoxStream, Stream, StreamExt, TryStreamExt};
use tokio::sync::SemaphorePermit;

use super::extent_map::sum_lengths;
use super::multipart::{MultipartUpload, execute_write};
use super::object::FillToken;
use super::pages::{BLOCK_SIZE, Block, PageCodec, split_at_multiples};
use super::pipe::{Part, PipeReader};
use super::planner::plan_round;
use super::shared_read::Fill;
use super::stripes::StripeSplitter;
use super::{BlockCache, CachedObject, UploadSource};
use crate::backend::{BULK_BODY_LENGTH_MIN, Operation, PutCondition};
use crate::keys::{get_striped_flag_key, list_stored_keys, parse_stripe_length};
use crate::{BackendError, RequestContext, StorageError};

/// Up to this length, one PUT is faster than the three round trips of a multipart upload.
const SINGLE_PUT_LENGTH_MAX: u64 = 16 << 20;
const PART_LENGTH_MIN: u64 = 8_000_000;
const PART_COUNT_MAX: u64 = 10_000;
/// A part in flight gives 48 MB/s.
const CONCURRENT_PARTS_MAX: usize = 14;
/// The parts of a striped object that are read and encoded at once, before they are split.
const PREPARED_PARTS_MAX: usize = 4;

enum Source {
    Local(UploadSource),
    Stored(CachedObject),
}

/// How the blocks of a source enter the cache.
#[derive(Clone, Copy)]
enum CacheFill {
    Skip,
    /// The blocks are slices of one buffer, which they would keep alive.
    Copy,
    Move,
}

struct Upload<'a> {
    destination: CachedObject,
    token: FillToken,
    cache_fill: CacheFill,
    /// The length of the source of a copy, whose parts count against the node's budget.
    copied_length: Option<u64>,
    /// The highest end offset of the parts so far.
    length: AtomicU64,
    context: &'a RequestContext,
}

type PartResult = Result<Vec<Block>, StorageError>;

/// Returns the length of each part but the last, in an object of at most `length_max` bytes.
pub(super) fn compute_part_length(length_max: u64) -> u64 {
    length_max.div_ceil(PART_COUNT_MAX).max(PART_LENGTH_MIN).next_multiple_of(BLOCK_SIZE)
}

impl BlockCache {
    /// Stores `source` under the new key `key` and adds it to the cache.
    pub async fn upload(
        &self,
        key: &str,
        source: UploadSource,
        context: &RequestContext,
    ) -> Result<(), StorageError> {
        self.store_striped_flag(key, context).await?;
        self.write_object(key, Source::Local(source), context).await
    }

    /// Copies an uploaded object of `logical_length` bytes to a new key, and verifies every page.
    /// This node uploads the bytes only if the store's copy is invalid, or if the store refuses to
    /// copy them: between buckets, or above its size limit.
    pub async fn copy(
        &self,
        source_key: &str,
        destination_key: &str,
        logical_length: u64,
        context: &RequestContext,
    ) -> Result<(), StorageError> {
        self.store_striped_flag(destination_key, context).await?;
        if parse_stripe_length(source_key) == parse_stripe_length(destination_key) {
            let [sources, destinations] =
                [source_key, destination_key].map(|key| list_stored_keys(key, logical_length));
            let copies = (sources.iter().zip(&destinations))
                .map(|(source, destination)| self.tiers.storage.copy(source, destination, context));
            let mut result: Result<(), _> = join_all(copies).await.into_iter().collect();
            if result.is_ok() {
                result = self.open(destination_key, logical_length).verify_pages(context).await;
            }
            match result {
                Err(
                    StorageError::Unavailable { source: BackendError::Refused(_), .. }
                    | StorageError::Corrupt { .. }
                    | StorageError::NotFound { .. },
                ) => {}
                result => return result,
            }
        }
        let source = Source::Stored(self.open(source_key, logical_length));
        self.write_object(destination_key, source, context).await
    }

    /// Makes the sweep list the members of the slot of `key`, if that is a striped object.
    async fn store_striped_flag(
        &self,
        key: &str,
        context: &RequestContext,
    ) -> Result<(), StorageError> {
        if parse_stripe_length(key).is_none() {
            return Ok(());
        }
        self.tiers.storage.put(&get_striped_flag_key(key), Bytes::new(), context).await
    }

    async fn write_object(
        &self,
        key: &str,
        source: Source,
        context: &RequestContext,
    ) -> Result<(), StorageError> {
        let destination = self.open(key, 0);
        let token = FillToken::new(&destination.object);
        let copied_length = match &source {
            Source::Stored(source) => Some(source.object.get_length()),
            Source::Local(_) => None,
        };
        let create_upload = |cache_fill| Upload {
            destination,
            token,
            cache_fill,
            copied_length,
            length: 0.into(),
            context,
        };
        let result = match source {
            Source::Local(UploadSource::Bytes(bytes)) => {
                let whole = Block { start: 0, bytes };
                let read_part = |range: Range<u64>| {
                    ready(Ok(vec![Block { start: range.start, bytes: whole.slice(&range) }]))
                };
                create_upload(CacheFill::Copy).write_ranges(whole.get_range().end, read_part).await
            }
            Source::Local(UploadSource::Pipe(reader)) => {
                create_upload(CacheFill::Move)
                    .write_in_parts(receive_parts(key, reader).boxed())
                    .await
            }
            Source::Stored(source) => {
                let (source, length) = (&source, source.object.get_length());
                let read_part = |range: Range<u64>| async move {
                    if range.is_empty() {
                        return Ok(Vec::new());
                    }
                    // A task of its own receives the body while the upload is behind.
                    let token = FillToken::new(&source.object);
                    source.spawn_read(vec![range], Fill::Nothing, &token, context).await
                };
                create_upload(CacheFill::Skip).write_ranges(length, read_part).await
            }
        };
        result.inspect_err(|_| self.remove(key))
    }
}

fn receive_parts(key: &str, reader: PipeReader) -> impl Stream<Item = Ready<PartResult>> {
    stream::unfold(Some(reader), move |reader| async move {
        let mut reader = reader?;
        Some(match reader.0.recv().await {
            Some(Part { blocks, is_last }) => (ready(Ok(blocks)), (!is_last).then_some(reader)),
            None => (ready(Err(StorageError::IncompleteSource { key: key.to_owned() })), None),
        })
    })
}

impl CachedObject {
    /// Reads the whole stored object within the bulk windows, and fails at an invalid page.
    async fn verify_pages(&self, context: &RequestContext) -> Result<(), StorageError> {
        let ranges = Vec::from_iter(split_at_multiples(0..self.object.get_length(), u64::MAX));
        let verify_ranges = |ranges: Vec<Range<u64>>| async move {
            let scheduler = self.tiers.storage.get_scheduler();
            let key = self.object.locate_range(ranges[0].clone()).swap_remove(0).stored_key;
            let _permits = scheduler.reserve_bulk_read(&key, sum_lengths(&ranges), context).await;
            self.read_from_store(ranges, context).await.map(drop)
        };
        let reads = stream::iter(plan_round(&self.object, &ranges, true)).map(verify_ranges);
        reads.buffer_unordered(CONCURRENT_PARTS_MAX).boxed().try_collect().await
    }

    /// Adds the object's whole `contents`, which another node has cached, to the memory cache.
    /// Contents of the wrong length are ignored.
    pub fn insert_contents(&self, contents: Bytes) {
        if contents.len() as u64 == self.object.get_length() {
            let blocks = Block { start: 0, bytes: contents }.split_for_cache();
            let token = FillToken::new(&self.object);
            self.tiers.memory.insert_blocks(&token, &blocks);
        }
    }
}

impl Upload<'_> {
    fn get_key(&self) -> &str {
        &self.destination.object.key
    }

    /// Waits for the memory of a part of a copy, which has `length` bytes.
    async fn reserve_part(&self, length: u64) -> Result<Option<SemaphorePermit<'_>>, StorageError> {
        if self.copied_length.is_none() {
            return Ok(None);
        }
        self.destination.reserve_copied_part(length, self.context).await.map(Some)
    }

    /// Uploads `length` bytes, of which `read_part` returns any range.
    async fn write_ranges<F: Future<Output = PartResult> + Send>(
        &self,
        length: u64,
        read_part: impl Fn(Range<u64>) -> F + Send,
    ) -> Result<(), StorageError> {
        if length > SINGLE_PUT_LENGTH_MAX || parse_stripe_length(self.get_key()).is_some() {
            let ranges = split_at_multiples(0..length, compute_part_length(length));
            return self.write_in_parts(stream::iter(ranges).map(read_part).boxed()).await;
        }
        let blocks = read_part(0..length);
        let _permit = self.reserve_part(length).await?;
        let body = self.prepare_part(blocks.await?).await;
        let operation = Operation::Put { body, condition: PutCondition::Always };
        execute_write(&self.destination.tiers.storage, self.get_key(), operation, self.context)
            .await?;
        self.destination.object.set_length(length);
        Ok(())
    }

    async fn write_in_parts(
        &self,
        parts: BoxStream<'_, impl Future<Output = PartResult> + Send>,
    ) -> Result<(), StorageError> {
        let storage = &self.destination.tiers.storage;
        let keys = list_stored_keys(self.get_key(), u64::MAX).into_iter();
        let created = join_all(keys.map(|key| MultipartUpload::create(storage, key, self.context)));
        let (mut uploads, mut result) = (Vec::new(), Ok(()));
        for upload in created.await {
            result = result.and(upload.map(|upload| uploads.push(upload)));
        }
        if result.is_ok() {
            result = self.complete_uploads(&uploads, parts).await;
        }
        if result.is_err() {
            join_all(uploads.iter().map(MultipartUpload::abort_upload)).await;
        }
        result
    }

    /// Writes `parts` to `uploads`, which has one element for each member or else just one.
    async fn complete_uploads(
        &self,
        uploads: &[MultipartUpload<'_>],
        parts: BoxStream<'_, impl Future<Output = PartResult> + Send>,
    ) -> Result<(), StorageError> {
        let bodies =
            parts.map(|part| async { Ok::<_, StorageError>(self.prepare_part(part.await?).await) });
        match parse_stripe_length(self.get_key()) {
            Some(stripe_length) => {
                let _permit = match self.copied_length {
                    Some(_) => Some(self.destination.reserve_striped_copy(self.context).await?),
                    None => None,
                };
                let bodies = bodies.buffered(PREPARED_PARTS_MAX).boxed();
                write_stripes(uploads, stripe_length, bodies).await?;
            }
            None => {
                let part_length = compute_part_length(self.copied_length.unwrap_or(0));
                let writes = bodies.enumerate().map(|(index, body)| async move {
                    let _permit = self.reserve_part(part_length).await?;
                    uploads[0].write_part(index, body.await?).await
                });
                // A slow part does not hold up later ones.
                writes.buffer_unordered(CONCURRENT_PARTS_MAX).boxed().try_collect::<()>().await?;
            }
        }
        self.destination.object.set_length(self.length.load(Ordering::Relaxed));
        join_all(uploads.iter().map(MultipartUpload::complete_upload)).await.into_iter().collect()
    }

    /// Returns the pages of the consecutive `blocks`, and adds those to the cache.
    async fn prepare_part(&self, blocks: Vec<Block>) -> Bytes {
        let (tiers, end) = (&self.destination.tiers, get_end(&blocks));
        self.length.fetch_max(end, Ordering::Relaxed);
        let limits = tiers.get_fill_limits();
        let cache_fill = if end <= limits.total_bytes { self.cache_fill } else { CacheFill::Skip };
        let is_bulk = end >= BULK_BODY_LENGTH_MIN as u64;
        let pool = if is_bulk { BlockingClass::BulkDisk } else { BlockingClass::Disk };
        let codec = PageCodec::for_store(self.get_key());
        let encode = move || {
            let pages = codec.encode(&blocks);
            match cache_fill {
                CacheFill::Skip => (pages, Vec::new()),
                CacheFill::Copy => {
                    (pages, blocks.iter().flat_map(Block::split_for_cache).collect())
                }
                CacheFill::Move => (pages, blocks),
            }
        };
        let (pages, blocks) = tiers.storage.get_runtime().run_blocking(pool, encode).await;
        if end <= limits.memory_bytes {
            tiers.memory.insert_blocks(&self.token, &blocks);
        }
        if let Some(disk) = &tiers.disk {
            disk.queue_write(self.token.clone(), blocks, pool);
        }
        pages.into()
    }
}

/// Distributes `bodies`, the consecutive pages of an object, to the `uploads` of its members.
async fn write_stripes(
    uploads: &[MultipartUpload<'_>],
    stripe_length: u64,
    bodies: BoxStream<'_, Result<Bytes, StorageError>>,
) -> Result<(), StorageError> {
    let mut splitter = StripeSplitter::new(stripe_length);
    let batches = bodies.map_ok(Some).chain(stream::iter([Ok(None)])).map_ok(|body| match body {
        Some(pages) => splitter.add_pages(&pages),
        None => splitter.take_last_parts(),
    });
    let parts = batches.map_ok(|parts| stream::iter(parts).map(Ok)).try_flatten();
    let writes =
        parts.map_ok(|part| uploads[part.member_index].write_part(part.part_index, part.body));
    writes.try_buffer_unordered(CONCURRENT_PARTS_MAX).boxed().try_collect().await
}

fn get_end(blocks: &[Block]) -> u64 {
    blocks.last().map_or(0, |block| block.get_range().end)
}
