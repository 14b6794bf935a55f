//! The reasons why a node cannot use its store.

use crate::StorageError;

/// The store cannot be used. A `position` counts the `--store` options from 1.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SetupError {
    /// A `--store` value or its endpoint is invalid.
    #[error("invalid --store {store}: {reason}")]
    InvalidStore {
        /// The option's value.
        store: String,
        /// The defect.
        reason: String,
    },
    /// A backup would be lost together with its primary store.
    #[error("{store} is also a --store, expected another store for the backup")]
    BackupInPrimaryStore {
        /// The value of `--backup-store`.
        store: String,
    },
    /// Static keys are absent.
    #[error("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or pass --instance-credentials")]
    MissingCredentials,
    /// The store gave no usable answer. A later attempt may succeed.
    #[error("--store number {position} is unreachable, so it could not be verified: {error}")]
    Unreachable {
        /// The bucket's position.
        position: usize,
        /// The last failure.
        error: StorageError,
    },
    /// The store refuses this node's requests.
    #[error("--store number {position} refuses requests; check the bucket and keys: {reason}")]
    Refused {
        /// The bucket's position.
        position: usize,
        /// The store's response.
        reason: String,
    },
    /// The store would lose acknowledged writes.
    #[error("--store number {position} does not enforce conditional writes: {violation}")]
    ConditionsIgnored {
        /// The bucket's position.
        position: usize,
        /// The observed behavior.
        violation: &'static str,
    },
    /// The `--store` list differs from the one that initialized the buckets.
    #[error("--store number {position} does not match the list that created the store: {reason}")]
    BucketMismatch {
        /// The bucket's position.
        position: usize,
        /// The difference.
        reason: String,
    },
}
