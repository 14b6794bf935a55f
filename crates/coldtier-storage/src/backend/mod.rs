//! One attempt of one object-store request.
//!
//! Requests are values, so routing, scheduling and fault injection each wrap a single method.

mod memory;
mod router;
mod s3;

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;

pub use memory::MemoryBackend;
pub use router::BucketRouter;
pub(crate) use s3::create_provider;
pub use s3::{S3Backend, S3Config, S3Credentials};

use crate::RequestClass;

/// An object store. Implementations never retry, and leave timeouts to the caller.
#[async_trait]
pub trait Backend: Send + Sync + 'static {
    /// Sends `request` once. A write whose future is dropped may still apply.
    async fn execute(&self, request: Request) -> Result<Response, BackendError>;

    /// Returns the number of buckets.
    fn count_buckets(&self) -> usize {
        1
    }

    /// Returns the index of the bucket that holds `key`. Buckets fail independently.
    fn select_bucket(&self, _key: &str) -> usize {
        0
    }

    /// Returns false while the bucket refuses all requests, because it was unreachable for the start-up check.
    fn is_bucket_verified(&self, _bucket_index: usize) -> bool {
        true
    }

    /// Returns a lower and an upper bound of the store's Unix time in milliseconds, if it has told it.
    fn get_time_bounds(&self) -> Option<(i64, i64)> {
        None
    }
}

/// The store's opaque version of an object. Equal contents may have equal tags.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ETag(Arc<str>);

impl ETag {
    /// Wraps the value of an `ETag` header.
    pub fn new(value: impl Into<Arc<str>>) -> Self {
        Self(value.into())
    }
}

impl fmt::Display for ETag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// Consumes the body of a response while it arrives.
pub trait BodySink: Send + Sync {
    /// Records that the headers announce `body_length` bytes of an object of `object_length` bytes.
    fn start_body(&self, body_length: u64, object_length: u64);
    /// Consumes the next bytes of the body.
    fn write_part(&self, part: &[u8]);
    /// Records that the connection has taken more of the body of the request.
    fn record_sent_part(&self) {}
}

impl fmt::Debug for dyn BodySink {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("BodySink")
    }
}

/// A request to a [`Backend`].
#[derive(Clone, Debug)]
pub struct Request {
    /// The object's key, or the prefix of a listing.
    pub key: String,
    /// The action on `key`.
    pub operation: Operation,
    /// Selects the connection pool.
    pub class: RequestClass,
    /// A backend may stream the body of a GET into it, and then returns an empty one.
    pub sink: Option<Arc<dyn BodySink>>,
}

/// The action of a [`Request`].
#[derive(Clone, Debug)]
pub enum Operation {
    /// Reads an object. Returns [`Response::Object`] or [`Response::NotModified`].
    Get {
        /// The bytes to read, or `None` for all. The end is clamped to the object's length.
        range: Option<Range<u64>>,
        /// The version that the caller already has.
        if_none_match: Option<ETag>,
    },
    /// Writes an object atomically. Returns [`Response::Stored`].
    Put {
        /// The contents.
        body: Bytes,
        /// The precondition.
        condition: PutCondition,
    },
    /// Deletes an object, if it exists. Returns [`Response::Empty`].
    Delete,
    /// Copies an object to the request's key. Returns [`Response::Empty`].
    Copy {
        /// The key to copy from.
        source_key: String,
    },
    /// Lists keys in ascending order. Returns [`Response::Listing`].
    List {
        /// The exclusive lower bound, as a whole key.
        start_after: Option<String>,
        /// The previous page's `next_page_token`.
        page_token: Option<String>,
        /// The maximum number of entries.
        limit: usize,
    },
    /// Starts a multipart upload. Returns [`Response::UploadCreated`].
    CreateUpload,
    /// Writes one part. Returns [`Response::Stored`].
    UploadPart {
        /// The upload's id.
        upload_id: String,
        /// The zero-based position of the part.
        part_index: usize,
        /// The contents, at least 5 MiB except in the last part.
        body: Bytes,
    },
    /// Publishes a multipart upload. Returns [`Response::Empty`].
    CompleteUpload {
        /// The upload's id.
        upload_id: String,
        /// The tag of each part, in order.
        parts: Vec<ETag>,
    },
    /// Discards a multipart upload. Returns [`Response::Empty`].
    AbortUpload {
        /// The upload's id.
        upload_id: String,
    },
}

/// Signing and sending a body of this length takes over a millisecond.
pub(crate) const BULK_BODY_LENGTH_MIN: usize = 2 << 20;

impl Operation {
    /// Returns whether this uploads a large part of an immutable object.
    pub(crate) fn is_bulk_upload(&self) -> bool {
        match self {
            Self::Put { body, condition: PutCondition::Always } | Self::UploadPart { body, .. } => {
                body.len() >= BULK_BODY_LENGTH_MIN
            }
            _ => false,
        }
    }
}

/// The precondition of [`Operation::Put`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PutCondition {
    /// Overwrites any version.
    Always,
    /// `If-None-Match: *`.
    IfAbsent,
    /// `If-Match`.
    IfMatch(ETag),
}

/// The successful result of a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Response {
    /// The requested bytes.
    Object {
        /// The length of the whole object.
        object_length: u64,
        /// The body.
        bytes: Bytes,
        /// The object's version.
        etag: ETag,
    },
    /// The object still has the version in `if_none_match`.
    NotModified,
    /// The version of the written object or part.
    Stored(ETag),
    /// One page of a listing.
    Listing {
        /// The objects, in ascending key order.
        entries: Vec<ObjectEntry>,
        /// Present if more keys may follow. A page may have fewer entries than the limit, or none.
        next_page_token: Option<String>,
    },
    /// The id of a new multipart upload.
    UploadCreated(String),
    /// Success without a result.
    Empty,
}

/// One object of a listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ObjectEntry {
    /// The whole key.
    pub key: String,
    /// The stored length in bytes.
    pub length: u64,
    /// The Unix time of the last write, on the store's clock if it has one.
    pub modified_at_ms: Option<i64>,
    /// Its version, if the store lists it. Some stores omit the quotes that a header has.
    pub etag: Option<ETag>,
}

/// The failure of one attempt. A write may have applied after [`Self::Unknown`] or [`Self::Throttled`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BackendError {
    /// Status 404.
    #[error("the key does not exist")]
    NotFound,
    /// Status 412.
    #[error("the precondition failed")]
    PreconditionFailed,
    /// Status 409: the write raced with another conditional write.
    #[error("a concurrent conditional write conflicted")]
    Conflict,
    /// Status 416: the object ends before the requested range starts.
    #[error("the object ends before the requested range")]
    RangeNotSatisfiable,
    /// Status 429, or an error code of throttling such as `SlowDown`.
    #[error("the store throttled the request")]
    Throttled,
    /// A client error that a retry would repeat, such as invalid credentials.
    #[error("the store refused the request: {0}")]
    Refused(String),
    /// The request never left this node.
    #[error("the request was not sent: {0}")]
    NotSent(String),
    /// A timeout, a broken connection or a server error. A write may have applied, or apply later.
    #[error("the outcome is unknown: {0}")]
    Unknown(String),
}
