//! Writes the encoded pages of an immutable object, with one PUT or in parts.

use std::ops::Range;

use bytes::Bytes;
use coldtier_runtime::{BlockingClass, Permit};
use futures::future::join_all;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};

use super::pages::BLOCK_SIZE;
use super::ranges::split_at_multiples;
use super::stripes::StripeSplitter;
use crate::backend::{BULK_BODY_LENGTH_MIN, Operation, PutCondition};
use crate::keys::{get_striped_flag_key, list_stored_keys, parse_stripe_length};
use crate::storage::{MultipartUpload, execute_write};
use crate::{RequestContext, Storage, StorageError};

/// Up to this length, one PUT is faster than the three round trips of a multipart upload.
const SINGLE_PUT_LENGTH_MAX: u64 = 16 << 20;
const PART_LENGTH_MIN: u64 = 8_000_000;
const PART_COUNT_MAX: u64 = 10_000;
/// A part in flight gives 48 MB/s.
pub(super) const CONCURRENT_PARTS_MAX: usize = 14;
/// The parts of a striped object that are read and encoded at once, before they are split.
const PREPARED_PARTS_MAX: usize = 4;

/// The pages of one part.
pub(crate) struct EncodedPart {
    pub(crate) pages: Bytes,
    /// Held until the store has the pages.
    pub(crate) _memory: Option<Permit>,
}

pub(crate) type PartResult = Result<EncodedPart, StorageError>;

/// The destination of an upload.
pub(crate) struct Upload<'a> {
    pub(crate) storage: &'a Storage,
    pub(crate) key: &'a str,
    /// `None` if the store has the pages under `key` itself, as for one member of a striped object.
    pub(crate) stripe_length: Option<u64>,
    pub(crate) context: &'a RequestContext,
}

/// Returns the length of each part but the last, in an object of at most `length_max` bytes.
pub(super) fn compute_part_length(length_max: u64) -> u64 {
    length_max.div_ceil(PART_COUNT_MAX).max(PART_LENGTH_MIN).next_multiple_of(BLOCK_SIZE)
}

/// Returns the pool that encodes and caches a part that ends at the offset `end`.
pub(crate) fn select_encoding_pool(end: u64) -> BlockingClass {
    if end >= BULK_BODY_LENGTH_MIN as u64 { BlockingClass::BulkDisk } else { BlockingClass::Disk }
}

/// Makes the sweep list the members of the slot of `key`, if that is a striped object.
pub(crate) async fn store_striped_flag(
    storage: &Storage,
    key: &str,
    context: &RequestContext,
) -> Result<(), StorageError> {
    if parse_stripe_length(key).is_none() {
        return Ok(());
    }
    storage.put_object(&get_striped_flag_key(key), Bytes::new(), context).await
}

impl Upload<'_> {
    /// Uploads `length` logical bytes, of which `encode_part` returns any range.
    pub(crate) async fn write_ranges<F: Future<Output = PartResult> + Send>(
        &self,
        length: u64,
        encode_part: impl Fn(Range<u64>) -> F + Send,
    ) -> Result<(), StorageError> {
        if length > SINGLE_PUT_LENGTH_MAX || self.stripe_length.is_some() {
            let ranges = split_at_multiples(0..length, compute_part_length(length));
            return self.write_parts(stream::iter(ranges).map(encode_part).boxed()).await;
        }
        let EncodedPart { pages, _memory } = encode_part(0..length).await?;
        let operation = Operation::Put { body: pages, condition: PutCondition::Always };
        execute_write(self.storage, self.key, operation, self.context).await.map(drop)
    }

    /// Uploads the consecutive `parts`.
    pub(crate) async fn write_parts(
        &self,
        parts: BoxStream<'_, impl Future<Output = PartResult> + Send>,
    ) -> Result<(), StorageError> {
        let keys = match self.stripe_length {
            Some(_) => list_stored_keys(self.key, u64::MAX),
            None => vec![self.key.to_owned()],
        };
        let create = |key| MultipartUpload::create(self.storage, key, self.context);
        let (mut uploads, mut result) = (Vec::new(), Ok(()));
        for upload in join_all(keys.into_iter().map(create)).await {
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
        match self.stripe_length {
            Some(stripe_length) => {
                let bodies = parts.buffered(PREPARED_PARTS_MAX).map_ok(|part| part.pages).boxed();
                write_stripes(uploads, stripe_length, bodies).await?;
            }
            None => {
                let writes = parts.enumerate().map(|(index, part)| async move {
                    let EncodedPart { pages, _memory } = part.await?;
                    uploads[0].write_part(index, pages).await
                });
                // A slow part does not hold up later ones.
                writes.buffer_unordered(CONCURRENT_PARTS_MAX).boxed().try_collect::<()>().await?;
            }
        }
        join_all(uploads.iter().map(MultipartUpload::complete_upload)).await.into_iter().collect()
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
