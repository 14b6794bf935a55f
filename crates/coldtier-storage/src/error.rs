//! Errors, classified by what the caller should do.

use std::ops::Range;

use crate::BackendError;

/// The failure of a call to [`Storage`](crate::Storage) or [`BlockCache`](crate::BlockCache).
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StorageError {
    /// An object that the caller requires does not exist.
    #[error("object {key} does not exist")]
    NotFound {
        /// The object's key.
        key: String,
    },
    /// Repeated reads returned bytes of the wrong length or checksum.
    #[error("object {key} is corrupt at offset {offset}")]
    Corrupt {
        /// The object's key.
        key: String,
        /// The logical offset of the first invalid page.
        offset: u64,
    },
    /// A requested range is not inside the object.
    #[error("range {range:?} is outside object {key} of {object_length} bytes")]
    InvalidRange {
        /// The object's key.
        key: String,
        /// The requested range.
        range: Range<u64>,
        /// The object's logical length.
        object_length: u64,
    },
    /// This node's queue is full, or the store throttles. The client should retry later.
    #[error("storage request for {key} was refused because of overload")]
    Overloaded {
        /// The request's key.
        key: String,
    },
    /// The store failed or did not answer before the deadline.
    #[error("storage request for {key} failed: {source}")]
    Unavailable {
        /// The request's key.
        key: String,
        /// The last attempt's error.
        source: BackendError,
    },
    /// An encrypted object was opened without its data key.
    #[error("object {key} is encrypted, and its data key is unknown")]
    MissingDataKey {
        /// The object's key.
        key: String,
    },
    /// The writer of an upload's pipe was dropped before it finished.
    #[error("the source of object {key} ended prematurely")]
    IncompleteSource {
        /// The object's key.
        key: String,
    },
}

impl StorageError {
    /// Reports whether the store has refused the request, and would refuse a retry too.
    pub fn is_refusal(&self) -> bool {
        matches!(self, Self::Unavailable { source: BackendError::Refused(_), .. })
    }

    pub(crate) fn from_backend(key: &str, error: BackendError) -> Self {
        let key = key.to_owned();
        match error {
            BackendError::NotFound => Self::NotFound { key },
            BackendError::Throttled => Self::Overloaded { key },
            source => Self::Unavailable { key, source },
        }
    }

    pub(crate) fn from_unexpected_response(key: &str) -> Self {
        Self::from_backend(key, BackendError::Unknown("the response has the wrong type".into()))
    }
}
