//! Adds the blocks of an upload to the cache.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::StreamExt;

use super::object::FillToken;
use super::{BlockCache, CachedObject, Tiers};
use crate::keys::parse_stripe_length;
use crate::object::PipeReader;
use crate::object::pages::{Block, PageCodec};
use crate::object::upload::{
    EncodedPart, PartResult, Upload, select_encoding_pool, store_striped_flag,
};
use crate::{RequestContext, StorageError};

/// The logical contents of an upload.
pub enum UploadSource {
    /// Contents in memory.
    Bytes(Bytes),
    /// Contents that another thread writes meanwhile.
    Pipe(PipeReader),
}

/// Encodes the parts of one upload.
struct PartEncoder<'a> {
    tiers: &'a Tiers,
    token: FillToken,
    /// Whether the blocks are slices of one buffer, which they would keep alive in the cache.
    has_shared_buffer: bool,
    /// The highest end offset of the parts so far.
    length: AtomicU64,
}

impl BlockCache {
    /// Stores `source` under the new key `key` and adds it to the cache.
    pub async fn upload_object(
        &self,
        key: &str,
        source: UploadSource,
        context: &RequestContext,
    ) -> Result<(), StorageError> {
        let storage = &self.tiers.storage;
        store_striped_flag(storage, key, context).await?;
        let upload = Upload { storage, key, stripe_length: parse_stripe_length(key), context };
        let encoder = &PartEncoder {
            tiers: &self.tiers,
            token: FillToken::new(&self.open_object(key, 0).object),
            has_shared_buffer: matches!(source, UploadSource::Bytes(_)),
            length: 0.into(),
        };
        let result = match source {
            UploadSource::Bytes(bytes) => {
                let whole = Block { start: 0, bytes };
                let encode_range = |range: Range<u64>| {
                    let block = Block { start: range.start, bytes: whole.slice(&range) };
                    encoder.encode_part(Ok(vec![block]))
                };
                upload.write_ranges(whole.get_range().end, encode_range).await
            }
            UploadSource::Pipe(reader) => {
                let parts = reader.receive_parts(key).map(|blocks| encoder.encode_part(blocks));
                upload.write_parts(parts.boxed()).await
            }
        };
        match result {
            Ok(()) => encoder.token.object.set_length(encoder.length.load(Ordering::Relaxed)),
            Err(_) => self.evict_object(key),
        }
        result
    }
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

impl PartEncoder<'_> {
    /// Returns the pages of the consecutive `blocks`, and adds those to the cache.
    async fn encode_part(&self, blocks: Result<Vec<Block>, StorageError>) -> PartResult {
        let (tiers, blocks) = (self.tiers, blocks?);
        let end = blocks.last().map_or(0, |block| block.get_range().end);
        self.length.fetch_max(end, Ordering::Relaxed);
        let (limits, pool) = (tiers.get_fill_limits(), select_encoding_pool(end));
        let codec = PageCodec::for_store(&self.token.object.key);
        let codec = codec.with_data_key(self.token.object.get_data_key()?);
        let has_shared_buffer = self.has_shared_buffer;
        let encode = move || {
            let pages = codec.encode(&blocks);
            match (end <= limits.total_bytes, has_shared_buffer) {
                (false, _) => (pages, Vec::new()),
                (true, true) => (pages, blocks.iter().flat_map(Block::split_for_cache).collect()),
                (true, false) => (pages, blocks),
            }
        };
        let (pages, blocks) = tiers.storage.get_runtime().run_blocking(pool, encode).await;
        if end <= limits.memory_bytes {
            tiers.memory.insert_blocks(&self.token, &blocks);
        }
        if let Some(disk) = &tiers.disk {
            disk.queue_write(self.token.clone(), blocks, pool, &tiers.memory);
        }
        Ok(EncodedPart { pages: pages.into(), _memory: None })
    }
}
