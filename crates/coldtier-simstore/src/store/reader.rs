//! Reading an object's content in chunks.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;

use super::blobs::BlobReader;
use super::record::Content;
use super::{Record, Store, StoreError};

/// The bytes of a response. Later changes of the object do not affect them.
#[derive(Default)]
pub(crate) struct ContentReader {
    pub(crate) length: u64,
    first_chunk: Bytes,
    remainder: BlobReader,
}

impl From<Bytes> for ContentReader {
    fn from(bytes: Bytes) -> Self {
        Self { length: bytes.len() as u64, first_chunk: bytes, remainder: BlobReader::default() }
    }
}

impl ContentReader {
    /// Returns the next chunk, which is empty only at the end.
    pub(crate) async fn read_chunk(&mut self) -> io::Result<Bytes> {
        if !self.first_chunk.is_empty() || self.remainder.is_exhausted() {
            return Ok(std::mem::take(&mut self.first_chunk));
        }
        let mut remainder = std::mem::take(&mut self.remainder);
        let (chunk, remainder) =
            tokio::task::spawn_blocking(move || (remainder.read_chunk(), remainder)).await?;
        self.remainder = remainder;
        chunk
    }
}

impl Store {
    /// Opens the range of an object that `select_range` chooses from its record.
    pub(crate) async fn read_object(
        self: &Arc<Self>,
        path: String,
        select_range: impl Fn(&Record) -> Result<Range<u64>, StoreError> + Send + 'static,
    ) -> Result<(Record, ContentReader), StoreError> {
        self.run_blocking(move |store| {
            store.access_record(&path, |record| {
                let reader = store.open_content(&record.content, select_range(&record)?)?;
                Ok((record, reader))
            })
        })
        .await
    }

    fn open_content(&self, content: &Content, range: Range<u64>) -> io::Result<ContentReader> {
        match content {
            Content::Inline(bytes) => {
                Ok(bytes.slice(range.start as usize..range.end as usize).into())
            }
            Content::Blobs(blobs) => {
                let mut remainder = self.blobs.open_range(blobs, &range)?;
                let first_chunk = remainder.read_chunk()?;
                Ok(ContentReader { length: range.end - range.start, first_chunk, remainder })
            }
        }
    }
}
