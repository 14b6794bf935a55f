//! The ways in which a run fails.

/// The result of checking one event.
pub(crate) type Check<T = ()> = Result<T, Violation>;

/// A broken guarantee.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{kind:?}: {message}")]
pub struct Violation {
    /// The guarantee.
    pub kind: ViolationKind,
    /// The event and the values that broke it.
    pub message: String,
}

/// The guarantee that a [`Violation`] breaks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ViolationKind {
    /// An acknowledged write is not in the store at its `snapshot_version`.
    LostWrite,
    /// A write applied although its response said that it had not.
    RefusedWriteApplied,
    /// One request, or one `Idempotency-Key`, applied twice.
    DuplicateWrite,
    /// An abandoned write applied after a write that was sent later.
    ReplayedWrite,
    /// A head does not follow from its predecessor and its writes.
    InvalidHead,
    /// The current head references an object that does not exist.
    MissingObject,
    /// A response missed a write that its consistency level includes.
    StaleRead,
    /// A strong query missed a write that an earlier strong query had shown.
    NonMonotonicRead,
    /// A response differs from the contents at its `snapshot_version`.
    WrongResult,
    /// A query succeeded too long after storage became unreachable.
    AnswerDuringOutage,
    /// A request failed in a way that no injected fault explains.
    UnexpectedError,
    /// The store has a format version that a member does not permit, or that version fell.
    IncompatibleFormat,
    /// An object of an encrypted namespace contains plaintext.
    StoredPlaintext,
    /// A fault evicted a member of the majority.
    UnjustifiedEviction,
    /// The cluster did not recover after the faults stopped.
    NoRecovery,
    /// A task panicked.
    Panic,
}

impl ViolationKind {
    pub(crate) fn fail<T>(self, message: String) -> Check<T> {
        Err(Violation { kind: self, message })
    }
}
