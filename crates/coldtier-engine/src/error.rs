use coldtier_crypto::KeyError;
use coldtier_index::model::IndexError;
use coldtier_storage::{StorageError, keys};

use crate::{NamespaceName, SnapshotSelector};

/// The result of an engine operation.
pub type Result<T, E = EngineError> = std::result::Result<T, E>;

/// An error of the engine. A write that fails with any variant except
/// [`EngineError::UnknownOutcome`] and [`EngineError::Panicked`] was not applied and never will be.
#[derive(Clone, Debug, thiserror::Error)]
pub enum EngineError {
    /// The request is invalid. The message names the field and value.
    #[error("{0}")]
    InvalidRequest(String),
    /// The namespace does not exist.
    #[error("namespace '{0}' was not found")]
    NamespaceNotFound(NamespaceName),
    /// The namespace is marked read-only.
    #[error("namespace '{0}' is read-only")]
    ReadOnly(NamespaceName),
    /// The write would exceed a storage quota. The message has the sizes.
    #[error("{0}")]
    QuotaExceeded(String),
    /// A query asked for a snapshot that has not been committed.
    #[error("min_snapshot_version {requested} is above the current snapshot_version {current}")]
    VersionNotReached {
        /// The query's `min_snapshot_version`.
        requested: u64,
        /// The version in storage.
        current: u64,
    },
    /// A query asked for a snapshot that is neither current nor pinned on this node.
    #[error("snapshot_version {0} is not pinned: its pin has expired, or the namespace has moved")]
    SnapshotExpired(u64),
    /// A query of a pinned snapshot needs an index that only later snapshots get.
    #[error("snapshot_version {0} predates the index of attribute {1:?}; pin a new snapshot")]
    SnapshotLacksIndex(u64, String),
    /// The namespace has no such restore point.
    #[error("the namespace has no restore point {0}; its route restore_points lists them")]
    NoRestorePoint(SnapshotSelector),
    /// A repair has found its namespace intact.
    #[error("namespace '{0}' does not have the reported damage")]
    NotDamaged(NamespaceName),
    /// Compaction did not make room for the write before its deadline.
    #[error("namespace '{0}' has too many writes awaiting compaction")]
    CompactionBehind(NamespaceName),
    /// The write waited too long behind other writes to its namespace.
    #[error("namespace '{0}' receives writes faster than it commits them; send larger batches")]
    CommitQueueFull(NamespaceName),
    /// The node runs its greatest number of asynchronous copies.
    #[error("the node already runs {0} asynchronous copies")]
    TooManyCopies(usize),
    /// A write that arrived later was committed first, and this one could undo it.
    #[error("the write was delayed behind a newer one to namespace '{0}' that it could overwrite")]
    WriteSuperseded(NamespaceName),
    /// The request waited too long for a thread or for memory.
    #[error(transparent)]
    Overloaded(#[from] coldtier_runtime::Overloaded),
    /// The write's deadline passed before it could be committed.
    #[error(
        "the write was not committed before its deadline; if it reads or changes many rows, split \
         it or set patch_by_filter_allow_partial"
    )]
    DeadlineExceeded,
    /// This node may not commit the write.
    #[error(transparent)]
    Ownership(#[from] OwnershipError),
    /// The write may have been committed, or may be committed later.
    #[error("the outcome of the write is unknown: {0}")]
    UnknownOutcome(String),
    /// A retry was not applied, but an earlier attempt of its call may have been.
    #[error(
        "the outcome of the write is unknown, since an earlier attempt may have applied; this \
         attempt changed nothing: read the rows, or send an Idempotency-Key with each call"
    )]
    AmbiguousRetry,
    /// The workers of a query have not answered in time.
    #[error("the query did not finish before its deadline")]
    QueryTimedOut,
    /// A read in [`ReadMode::CachedBackground`](crate::ReadMode) needs data from storage.
    #[error("the data of a background read is not cached")]
    NotCached,
    /// A head object cannot be decoded.
    #[error("object {key:?} is corrupt: {reason}")]
    CorruptHead {
        /// The object's key.
        key: String,
        /// What is wrong with it.
        reason: String,
    },
    /// A request or a background task has panicked.
    #[error(transparent)]
    Panicked(#[from] coldtier_runtime::Panicked),
    /// Binding, building or reading a segment failed.
    #[error(transparent)]
    Index(#[from] IndexError),
    /// The key of an encrypted namespace cannot be used.
    #[error(transparent)]
    Key(#[from] KeyError),
    /// A storage request failed.
    #[error(transparent)]
    Storage(#[from] StorageError),
}

impl From<coldtier_runtime::DeadlineExceeded> for EngineError {
    fn from(_: coldtier_runtime::DeadlineExceeded) -> Self {
        Self::DeadlineExceeded
    }
}

impl EngineError {
    /// Reports whether the request is invalid for the state of its namespace.
    pub(crate) fn is_refusal(&self) -> bool {
        matches!(
            self,
            Self::InvalidRequest(_)
                | Self::NamespaceNotFound(_)
                | Self::NoRestorePoint(_)
                | Self::NotDamaged(_)
                | Self::ReadOnly(_)
                | Self::QuotaExceeded(_)
                | Self::Key(KeyError::Refused(_))
                | Self::Index(IndexError::RefusedByRows { .. })
                | Self::Index(IndexError::InvalidRequest(_) | IndexError::IndexNotReady { .. })
        )
    }

    /// Reports whether the same operation may succeed later on this node.
    pub(crate) fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::DeadlineExceeded
                | Self::Ownership(OwnershipError::Unavailable(_))
                | Self::UnknownOutcome(_)
                | Self::Storage(StorageError::Overloaded { .. } | StorageError::Unavailable { .. })
        )
    }

    /// Reports whether the head may reference the objects of a write that has failed with this error.
    pub(crate) fn is_unknown_outcome(&self) -> bool {
        matches!(self, Self::UnknownOutcome(_))
    }
}

/// The reason why this node may not commit a write.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OwnershipError {
    /// Another node owns the slot, and the write may be sent there.
    #[error("this node does not own the namespace")]
    NotOwner,
    /// The node has no lease, or the write must not be replayed. The text gives the cause.
    #[error("{0}")]
    Unavailable(String),
}

/// Reports whether `error` says that a head is corrupt or missing.
pub(crate) fn is_damaged_head(error: &EngineError) -> bool {
    match error {
        EngineError::Storage(StorageError::NotFound { key }) => key.ends_with(keys::HEAD_NAME),
        _ => matches!(error, EngineError::CorruptHead { .. }),
    }
}

pub(crate) type CommitResult<T> = Result<T, CommitError>;

/// The reason why a mutation is not acknowledged.
#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum CommitError {
    /// The mutation must be prepared again.
    #[error("the schema, incarnation or upload generation changed during the preparation")]
    Stale,
    /// The mutation may be submitted again after a compaction.
    #[error("the namespace has too many segments")]
    Backpressure,
    /// The mutation must be submitted again after an earlier write.
    #[error("an earlier write to the same rows is pending")]
    Blocked,
    /// The mutation must be submitted again after the rest of its preparation.
    #[error("the write patches too many rows to build them inside the commit")]
    Unprepared,
    #[error(transparent)]
    Failed(EngineError),
}

impl<E: Into<EngineError>> From<E> for CommitError {
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}

impl CommitError {
    /// Reports whether the mutation is certain never to be committed.
    pub(crate) fn is_definite(&self) -> bool {
        !matches!(self, Self::Failed(error) if error.is_unknown_outcome())
    }
}
