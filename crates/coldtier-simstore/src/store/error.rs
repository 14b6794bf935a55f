//! Failures of object operations.

/// A refusal that S3 also has, or a failure of the local disk.
#[derive(Debug, thiserror::Error)]
pub(crate) enum StoreError {
    #[error("the key does not exist")]
    NoSuchKey,
    #[error("the precondition does not hold")]
    PreconditionFailed,
    #[error("a concurrent request changed the object")]
    Conflict,
    #[error("the range is not satisfiable for an object of {length} bytes")]
    InvalidRange { length: u64 },
    #[error("the multipart upload does not exist")]
    NoSuchUpload,
    #[error("part {part_number} is missing or has another ETag")]
    InvalidPart { part_number: u16 },
    #[error("part {part_number} has {length} bytes; every part but the last needs 5 MiB")]
    PartTooSmall { part_number: u16, length: u64 },
    #[error("the index commit failed; its outcome is unknown")]
    CommitFailed,
    #[error("disk access failed: {0}")]
    Io(#[from] std::io::Error),
    #[error("an index record is corrupt: {0}")]
    CorruptRecord(#[from] postcard::Error),
    #[error("index access failed: {0}")]
    Index(Box<redb::Error>),
}

macro_rules! convert_index_errors {
    ($($source:ty),*) => {$(
        impl From<$source> for StoreError {
            fn from(error: $source) -> Self {
                Self::Index(Box::new(error.into()))
            }
        }
    )*};
}

convert_index_errors!(
    redb::CommitError,
    redb::DatabaseError,
    redb::StorageError,
    redb::TableError,
    redb::TransactionError
);
