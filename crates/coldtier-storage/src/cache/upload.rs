//! Writes immutable objects as checksummed pages.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use coldtier_runtime::{BlockingClass, TaskClass};
use futures::future::{Ready, ready};
use futures::stream::{self, BoxStream, Stream, StreamExt, TryStreamExt};

use super::object::FillToken;
use super::pages::{BLOCK_SIZE, Block, PageCodec, split_at_multiples};
use super::pipe::{Part, PipeReader};
use super::{BlockCache, CachedObject, UploadSource};
use crate::backend::{BULK_BODY_LENGTH_MIN, Operation, PutCondition, Response};
use crate::{BackendError, ETag, RequestContext, StorageError};

/// Up to this length, one PUT is faster than the three round trips of a multipart upload.
const SINGLE_PUT_LENGTH_MAX: u64 = 16 << 20;
const PART_LENGTH_MIN: u64 = 8_000_000;
const PART_COUNT_MAX: u64 = 10_000;
/// A part in flight gives 48 MB/s.
const CONCURRENT_PARTS_MAX: usize = 14;
/// The least time for aborting an upload, which may have failed because its deadline passed.
const ABORT_TIMEOUT_MIN: Duration = Duration::from_secs(1);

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
        self.write_object(key, Source::Local(source), context).await
    }

    /// Copies an uploaded object of `logical_length` bytes to a new key. The bytes pass through this
    /// node only if the store refuses to copy them: between buckets, or above its size limit.
    pub async fn copy(
        &self,
        source_key: &str,
        destination_key: &str,
        logical_length: u64,
        context: &RequestContext,
    ) -> Result<(), StorageError> {
        match self.tiers.storage.copy(source_key, destination_key, context).await {
            Err(StorageError::Unavailable { source: BackendError::Refused(_), .. }) => {
                let source = Source::Stored(self.open(source_key, logical_length));
                self.write_object(destination_key, source, context).await
            }
            result => result,
        }
    }

    async fn write_object(
        &self,
        key: &str,
        source: Source,
        context: &RequestContext,
    ) -> Result<(), StorageError> {
        let destination = self.open(key, 0);
        let token = FillToken::new(&destination.object);
        let create_upload = |cache_fill| Upload { destination, token, cache_fill, context };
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
                    source.read_from_store(range, context).await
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

    async fn execute(&self, operation: Operation) -> Result<Response, StorageError> {
        let (CachedObject { tiers, object }, context) =
            (self.destination.clone(), self.context.clone());
        let is_bulk = operation.is_bulk_upload();
        let request = async move { tiers.storage.execute(&object.key, operation, &context).await };
        if is_bulk {
            let runtime = self.destination.tiers.storage.get_runtime();
            return runtime.spawn_scoped(TaskClass::Bulk, request).await;
        }
        request.await
    }

    /// Uploads `length` bytes, of which `read_part` returns any range.
    async fn write_ranges<F: Future<Output = PartResult> + Send>(
        &self,
        length: u64,
        read_part: impl Fn(Range<u64>) -> F + Send,
    ) -> Result<(), StorageError> {
        if length > SINGLE_PUT_LENGTH_MAX {
            let ranges = split_at_multiples(0..length, compute_part_length(length));
            return self.write_in_parts(stream::iter(ranges).map(read_part).boxed()).await;
        }
        let blocks = read_part(0..length);
        let body = self.prepare_part(blocks.await?).await;
        self.execute(Operation::Put { body, condition: PutCondition::Always }).await?;
        self.destination.object.set_length(length);
        Ok(())
    }

    async fn write_in_parts(
        &self,
        parts: BoxStream<'_, impl Future<Output = PartResult>>,
    ) -> Result<(), StorageError> {
        let Response::UploadCreated(upload_id) = self.execute(Operation::CreateUpload).await?
        else {
            return Err(StorageError::from_unexpected_response(self.get_key()));
        };
        let result = self.complete_upload(&upload_id, parts).await;
        if result.is_err()
            && let Err(error) = self.abort_upload(upload_id).await
        {
            tracing::warn!(%error, "cannot abort a multipart upload");
        }
        result
    }

    async fn abort_upload(&self, upload_id: String) -> Result<Response, StorageError> {
        let (storage, mut context) = (&self.destination.tiers.storage, self.context.clone());
        context.deadline = context.deadline.max(storage.get_runtime().now() + ABORT_TIMEOUT_MIN);
        storage.execute(self.get_key(), Operation::AbortUpload { upload_id }, &context).await
    }

    async fn complete_upload(
        &self,
        upload_id: &str,
        parts: BoxStream<'_, impl Future<Output = PartResult>>,
    ) -> Result<(), StorageError> {
        let writes = parts.enumerate().map(|(index, part)| self.write_part(upload_id, index, part));
        // A slow part does not hold up later ones.
        let etags_by_end: BTreeMap<u64, ETag> =
            writes.buffer_unordered(CONCURRENT_PARTS_MAX).try_collect().await?;
        let length = etags_by_end.last_key_value().map_or(0, |(&end, _)| end);
        self.destination.object.set_length(length);
        let parts = etags_by_end.into_values().collect();
        match self
            .execute(Operation::CompleteUpload { upload_id: upload_id.to_owned(), parts })
            .await
        {
            // An earlier attempt whose response was lost may have completed the upload.
            Err(error @ StorageError::NotFound { .. }) => {
                let storage = &self.destination.tiers.storage;
                storage
                    .contains_object(self.get_key(), self.context)
                    .await?
                    .then_some(())
                    .ok_or(error)
            }
            result => result.map(drop),
        }
    }

    /// Returns the logical end offset and the ETag of the part.
    async fn write_part(
        &self,
        upload_id: &str,
        part_index: usize,
        part: impl Future<Output = PartResult>,
    ) -> Result<(u64, ETag), StorageError> {
        let blocks = part.await?;
        let (end, body) = (get_end(&blocks), self.prepare_part(blocks).await);
        match self
            .execute(Operation::UploadPart { upload_id: upload_id.to_owned(), part_index, body })
            .await?
        {
            Response::Stored(etag) => Ok((end, etag)),
            _ => Err(StorageError::from_unexpected_response(self.get_key())),
        }
    }

    /// Returns the pages of the consecutive `blocks`, and adds those to the cache.
    async fn prepare_part(&self, blocks: Vec<Block>) -> Bytes {
        let (tiers, end) = (&self.destination.tiers, get_end(&blocks));
        let limits = tiers.get_fill_limits();
        let cache_fill = if end <= limits.total_bytes { self.cache_fill } else { CacheFill::Skip };
        let is_bulk = end >= BULK_BODY_LENGTH_MIN as u64;
        let pool = if is_bulk { BlockingClass::BulkDisk } else { BlockingClass::Disk };
        let encode = move || {
            let pages = PageCodec::for_store().encode(&blocks);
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

fn get_end(blocks: &[Block]) -> u64 {
    blocks.last().map_or(0, |block| block.get_range().end)
}
