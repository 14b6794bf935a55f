//! Reads and verifies the pages of a stored object.

use std::sync::Arc;

use parking_lot::Mutex;

use super::pages::{Block, PageCodec, PageDecoder, compute_encoded_length};
use super::ranges::get_length;
use super::stripes::Extent;
use crate::backend::BodySink;
use crate::{BackendError, ETag, RequestContext, Storage, StorageError};

/// A body can be corrupted in transit, so an invalid page is read this often before it is an error.
const VERIFY_ATTEMPTS_MAX: u32 = 3;

/// Verifies a response as it arrives, and copies each byte once: into its block.
struct BlockSink(Mutex<SinkState>);

struct SinkState {
    /// One for each range of the GET.
    decoders: Vec<PageDecoder>,
    object_length: u64,
}

impl BodySink for BlockSink {
    fn start_body(&self, _body_length: u64, object_length: u64) {
        self.0.lock().object_length = object_length;
    }

    fn write_part(&self, part: &[u8]) {
        self.0.lock().decoders.iter_mut().fold(part, |rest, decoder| decoder.decode_part(rest));
    }
}

/// Reads the page-aligned `extents`, which are stored consecutively, with one GET. Returns their
/// blocks and the version of the stored object.
pub(crate) async fn read_extents(
    storage: &Storage,
    codec: PageCodec,
    extents: &[Extent],
    context: &RequestContext,
) -> Result<(Vec<Block>, ETag), StorageError> {
    for _ in 1..VERIFY_ATTEMPTS_MAX {
        match read_pages(storage, codec, extents, context).await {
            Err(StorageError::Corrupt { .. }) => {}
            result => return result,
        }
    }
    read_pages(storage, codec, extents, context).await
}

async fn read_pages(
    storage: &Storage,
    codec: PageCodec,
    extents: &[Extent],
    context: &RequestContext,
) -> Result<(Vec<Block>, ETag), StorageError> {
    let Extent { range: first_range, stored_key: key, stored_offset, stored_length } = &extents[0];
    let build_error = |offset| StorageError::Corrupt { key: key.clone(), offset };
    let length: u64 = extents.iter().map(|extent| get_length(&extent.range)).sum();
    let stored_range =
        compute_encoded_length(*stored_offset)..compute_encoded_length(stored_offset + length);
    let decoders = extents.iter().map(|e| codec.create_decoder(e.range.clone())).collect();
    let sink = Arc::new(BlockSink(SinkState { decoders, object_length: 0 }.into()));
    let etag = match storage.stream_range(key, stored_range, context, sink.clone()).await {
        // The object is truncated, which the decoder reports.
        Err(StorageError::Unavailable { source: BackendError::RangeNotSatisfiable, .. }) => None,
        result => Some(result?),
    };
    let (mut state, mut blocks) = (sink.0.lock(), Vec::new());
    for decoder in &mut state.decoders {
        blocks.extend(decoder.take_blocks().map_err(build_error)?);
    }
    // Valid pages in an object of another length belong to another object.
    let etag = etag.filter(|_| state.object_length == compute_encoded_length(*stored_length));
    Ok((blocks, etag.ok_or_else(|| build_error(first_range.start))?))
}
