//! Writes immutable objects as checksummed pages.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use coldtier_runtime::BlockingClass;
use futures::TryFutureExt;
use futures::stream::{self, StreamExt, TryStreamExt};
use tokio::sync::Semaphore;

use super::extent_map::get_length;
use super::object::FillToken;
use super::pages::{BLOCK_SIZE, Block, PageCodec, compute_encoded_length, split_at_multiples};
use super::{BlockCache, CachedObject, UploadSource};
use crate::backend::{Operation, Response};
use crate::scheduler::Promotion;
use crate::{BackendError, ETag, RequestContext, StorageError};

/// Up to this length, one PUT is faster than the three round trips of a multipart upload.
const SINGLE_PUT_LENGTH_MAX: u64 = 16 << 20;
const PART_LENGTH_MIN: u64 = 8_000_000;
const PART_COUNT_MAX: u64 = 10_000;
/// A part in flight gives 48 MB/s. An upload of many parts takes the larger count.
const CONCURRENT_PARTS_MIN: usize = 10;
const CONCURRENT_PARTS_MAX: usize = 16;
/// Bounds the threads and source buffers of an upload.
const CONCURRENT_PREPARATIONS_MAX: usize = 2;

enum Source {
    Local(UploadSource),
    Stored(CachedObject),
}

struct Upload<'a> {
    destination: CachedObject,
    token: FillToken,
    source: Source,
    context: &'a RequestContext,
    preparation_permits: Semaphore,
}

impl BlockCache {
    /// Stores `source` under the new key `key` and adds it to the cache.
    pub async fn upload(
        &self,
        key: &str,
        source: UploadSource,
        context: &RequestContext,
    ) -> Result<(), StorageError> {
        let length = match &source {
            UploadSource::Bytes(bytes) => bytes.len() as u64,
            UploadSource::File(path) => {
                path.metadata().map_err(|error| convert_file_error(key, path, &error))?.len()
            }
        };
        self.write_object(key, length, Source::Local(source), context).await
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
                self.write_object(destination_key, logical_length, source, context).await
            }
            result => result,
        }
    }

    async fn write_object(
        &self,
        key: &str,
        length: u64,
        source: Source,
        context: &RequestContext,
    ) -> Result<(), StorageError> {
        let destination = self.open(key, length);
        let token = FillToken::new(&destination.object);
        let preparation_permits = Semaphore::new(CONCURRENT_PREPARATIONS_MAX);
        let upload = Upload { destination, token, source, context, preparation_permits };
        let result = if length <= SINGLE_PUT_LENGTH_MAX {
            upload.write_whole().await
        } else {
            upload.write_in_parts().await
        };
        result.inspect_err(|_| self.remove(key))
    }
}

impl CachedObject {
    /// Adds the object's whole `contents`, which another node has cached, to the memory cache.
    /// Contents of the wrong length are ignored.
    pub fn insert_contents(&self, contents: Bytes) {
        if contents.len() as u64 == self.object.length {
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
        self.destination.tiers.storage.execute(self.get_key(), operation, self.context).await
    }

    async fn write_whole(&self) -> Result<(), StorageError> {
        let body = self.prepare_part(0..self.destination.object.length).await?;
        self.destination.tiers.storage.put(self.get_key(), body, self.context).await
    }

    async fn write_in_parts(&self) -> Result<(), StorageError> {
        let Response::UploadCreated(upload_id) = self.execute(Operation::CreateUpload).await?
        else {
            return Err(StorageError::from_unexpected_response(self.get_key()));
        };
        let result = self.complete_upload(&upload_id).await;
        if result.is_err()
            && let Err(error) = self.execute(Operation::AbortUpload { upload_id }).await
        {
            tracing::warn!(%error, "cannot abort a multipart upload");
        }
        result
    }

    async fn complete_upload(&self, upload_id: &str) -> Result<(), StorageError> {
        let length = self.destination.object.length;
        let part_length = length.div_ceil(PART_COUNT_MAX).max(PART_LENGTH_MIN);
        let ranges = split_at_multiples(0..length, part_length.next_multiple_of(BLOCK_SIZE));
        let write_part = |(index, range)| {
            self.write_part(upload_id, index, range).map_ok(move |etag| (index, etag))
        };
        let concurrency =
            ((length / part_length / 4) as usize).clamp(CONCURRENT_PARTS_MIN, CONCURRENT_PARTS_MAX);
        // A slow part does not hold up later ones.
        let parts = stream::iter(ranges.enumerate()).map(write_part).buffer_unordered(concurrency);
        let parts = parts.try_collect::<BTreeMap<_, _>>().await?.into_values().collect();
        match self
            .execute(Operation::CompleteUpload { upload_id: upload_id.to_owned(), parts })
            .await
        {
            // An earlier attempt whose response was lost may have completed the upload.
            Err(StorageError::NotFound { .. }) => {
                let (storage, end) =
                    (&self.destination.tiers.storage, compute_encoded_length(length));
                storage
                    .get_range(self.get_key(), end - 1..end, self.context, &Promotion::new())
                    .await
                    .map(drop)
            }
            result => result.map(drop),
        }
    }

    async fn write_part(
        &self,
        upload_id: &str,
        part_index: usize,
        range: Range<u64>,
    ) -> Result<ETag, StorageError> {
        let body = self.prepare_part(range).await?;
        match self
            .execute(Operation::UploadPart { upload_id: upload_id.to_owned(), part_index, body })
            .await?
        {
            Response::Stored(etag) => Ok(etag),
            _ => Err(StorageError::from_unexpected_response(self.get_key())),
        }
    }

    /// Returns the pages of `range`, and adds its bytes to the cache.
    async fn prepare_part(&self, range: Range<u64>) -> Result<Bytes, StorageError> {
        let is_local = matches!(self.source, Source::Local(_));
        let _permit = if is_local { Some(self.preparation_permits.acquire().await) } else { None };
        let (end, blocks) = (range.end, self.read_source(range).await?);
        let (tiers, token) = (self.destination.tiers.clone(), self.token.clone());
        let limits = tiers.get_fill_limits();
        let is_cached = is_local && end <= limits.total_bytes;
        let is_shared = matches!(self.source, Source::Local(UploadSource::Bytes(_)));
        let encode = move || {
            let pages = PageCodec::for_store(token.object.length).encode(&blocks);
            match (is_cached, is_shared) {
                (false, _) => (pages, Vec::new()),
                (true, false) => (pages, blocks),
                (true, true) => (pages, blocks.iter().flat_map(Block::split_for_cache).collect()),
            }
        };
        let (pages, blocks) =
            tiers.storage.get_runtime().run_blocking(BlockingClass::Disk, encode).await;
        if end <= limits.memory_bytes {
            tiers.memory.insert_blocks(&self.token, &blocks);
        }
        if let Some(disk) = &tiers.disk {
            disk.queue_write(self.token.clone(), blocks);
        }
        Ok(pages.into())
    }

    async fn read_source(&self, range: Range<u64>) -> Result<Vec<Block>, StorageError> {
        match &self.source {
            Source::Local(UploadSource::Bytes(bytes)) => {
                let bytes = bytes.slice(range.start as usize..range.end as usize);
                Ok(vec![Block { start: range.start, bytes }])
            }
            Source::Local(UploadSource::File(path)) => {
                let runtime = self.destination.tiers.storage.get_runtime();
                let owned_path = path.clone();
                let read = runtime
                    .run_blocking(BlockingClass::Disk, move || read_file(&owned_path, range));
                read.await.map_err(|error| convert_file_error(self.get_key(), path, &error))
            }
            Source::Stored(_) if range.is_empty() => Ok(Vec::new()),
            Source::Stored(source) => {
                source.read_from_store(range, self.context, &Promotion::new()).await
            }
        }
    }
}

/// Reads `range` as blocks that the cache can keep.
fn read_file(path: &Path, range: Range<u64>) -> io::Result<Vec<Block>> {
    let file = File::open(path)?;
    let read_block = |range: Range<u64>| {
        let mut bytes = vec![0; get_length(&range) as usize];
        file.read_exact_at(&mut bytes, range.start)
            .map(|()| Block { start: range.start, bytes: bytes.into() })
    };
    split_at_multiples(range, BLOCK_SIZE).map(read_block).collect()
}

fn convert_file_error(key: &str, path: &Path, error: &io::Error) -> StorageError {
    StorageError::SourceFile {
        key: key.to_owned(),
        message: format!("{}: {error}", path.display()),
    }
}
