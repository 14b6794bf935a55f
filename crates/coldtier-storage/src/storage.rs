//! The scheduled object-store client.
#![allow(unused_variables, dead_code)]
use crate::backend::{Operation, PutCondition, Request, Response};
use crate::{
    Backend, BackendError, ETag, ObjectEntry, RequestContext, StorageError, StorageMetrics,
};
use bytes::Bytes;
use coldtier_runtime::Runtime;
use std::sync::Arc;

/// The limits of a [`Storage`]. Use `StorageConfig::default()`.
#[derive(Clone, Debug, Default)]
pub struct StorageConfig {}

/// The result of [`Storage::get`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum GetOutcome {
    /// The object's contents.
    Found {
        /// The body.
        bytes: Bytes,
        /// The version.
        etag: ETag,
    },
    /// The object still has the version in `if_none_match`.
    NotModified,
    /// The key does not exist.
    NotFound,
}

/// The result of [`Storage::swap`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum SwapOutcome {
    /// The write is durable and has this version.
    Committed(ETag),
    /// The precondition failed, so the write did not apply.
    Rejected,
    /// The write did not apply and never will.
    NotApplied(StorageError),
    /// The write may have applied, or may apply later.
    Unknown(StorageError),
}

/// An object-store client with scheduling, retries, hedging and metrics. Clones share all state.
#[derive(Clone)]
pub struct Storage {
    backend: Arc<dyn Backend>,
    runtime: Runtime,
}

impl Storage {
    /// Creates a client. It starts no task.
    pub fn new(backend: Arc<dyn Backend>, runtime: Runtime, config: StorageConfig) -> Self {
        Self { backend, runtime }
    }

    async fn execute(
        &self,
        key: &str,
        operation: Operation,
        context: &RequestContext,
    ) -> Result<Response, BackendError> {
        let request = Request { key: key.to_owned(), operation, priority: context.priority };
        context.counters.record_request();
        self.runtime
            .run_until(context.deadline, self.backend.execute(request))
            .await
            .unwrap_or_else(|_| Err(BackendError::Unknown("timeout".into())))
    }

    /// Reads a whole object. Every attempt is sent after the call begins.
    pub async fn get(
        &self,
        key: &str,
        if_none_match: Option<&ETag>,
        context: &RequestContext,
    ) -> Result<GetOutcome, StorageError> {
        match self
            .execute(
                key,
                Operation::Get { range: None, if_none_match: if_none_match.cloned() },
                context,
            )
            .await
        {
            Ok(Response::Object { bytes, etag }) => Ok(GetOutcome::Found { bytes, etag }),
            Ok(_) => Ok(GetOutcome::NotModified),
            Err(BackendError::NotFound) => Ok(GetOutcome::NotFound),
            Err(error) => Err(StorageError::from_backend(key, error)),
        }
    }

    /// Writes `body` if the object's version is `expected`, or if `expected` is `None` and the
    /// object is absent. At most one attempt can apply.
    pub async fn swap(
        &self,
        key: &str,
        body: Bytes,
        expected: Option<&ETag>,
        context: &RequestContext,
    ) -> SwapOutcome {
        let condition = expected.cloned().map_or(PutCondition::IfAbsent, PutCondition::IfMatch);
        match self.execute(key, Operation::Put { body, condition }, context).await {
            Ok(Response::Stored(etag)) => SwapOutcome::Committed(etag),
            Ok(_) => todo!(),
            Err(BackendError::NotFound | BackendError::PreconditionFailed) => SwapOutcome::Rejected,
            Err(error @ BackendError::Unknown(_)) => {
                SwapOutcome::Unknown(StorageError::from_backend(key, error))
            }
            Err(error) => SwapOutcome::NotApplied(StorageError::from_backend(key, error)),
        }
    }

    /// Writes an object unconditionally. An attempt that timed out may apply after the call.
    pub async fn put(
        &self,
        key: &str,
        body: Bytes,
        context: &RequestContext,
    ) -> Result<(), StorageError> {
        self.execute(key, Operation::Put { body, condition: PutCondition::Always }, context)
            .await
            .map(drop)
            .map_err(|e| StorageError::from_backend(key, e))
    }

    /// Deletes an object, if it exists.
    pub async fn delete(&self, key: &str, context: &RequestContext) -> Result<(), StorageError> {
        self.execute(key, Operation::Delete, context)
            .await
            .map(drop)
            .map_err(|e| StorageError::from_backend(key, e))
    }

    /// Copies an object inside the store.
    pub async fn copy(
        &self,
        source_key: &str,
        destination_key: &str,
        context: &RequestContext,
    ) -> Result<(), StorageError> {
        todo!()
    }

    /// Lists the keys that start with `prefix` and sort after the whole key `start_after`. Fewer
    /// than `limit` entries mean that the listing is complete. `prefix` includes the first slash.
    pub async fn list(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        limit: usize,
        context: &RequestContext,
    ) -> Result<Vec<ObjectEntry>, StorageError> {
        todo!()
    }

    /// Returns a snapshot of the counters.
    pub fn get_metrics(&self) -> StorageMetrics {
        StorageMetrics::default()
    }
}
