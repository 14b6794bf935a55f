//! The index entry of one object.

use std::time::SystemTime;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::blobs::Blob;

/// Request headers that are stored with an object and returned with it.
pub(crate) type StoredHeaders = Vec<(String, String)>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Record {
    /// In quotes. It depends only on the content, so it repeats when the content does, as on S3.
    pub(crate) etag: String,
    pub(crate) length: u64,
    pub(crate) modified: SystemTime,
    pub(crate) headers: StoredHeaders,
    pub(super) content: Content,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) enum Content {
    Inline(Bytes),
    /// The concatenation of the blobs, one for each part of a multipart upload.
    Blobs(Vec<Blob>),
}

impl Record {
    /// Compares the ETag with one from a request, whose quotes are optional.
    pub(crate) fn has_etag(&self, etag: &str) -> bool {
        self.etag.trim_matches('"') == etag.trim_matches('"')
    }

    pub(super) fn get_blobs(&self) -> &[Blob] {
        match &self.content {
            Content::Inline(_) => &[],
            Content::Blobs(blobs) => blobs,
        }
    }
}

/// Returns 32 hexadecimal digits, like the MD5 that S3 uses, at a small fraction of its cost.
pub(super) fn compute_digest(content: &[u8]) -> String {
    format!("{:032x}", twox_hash::XxHash3_128::oneshot(content))
}
