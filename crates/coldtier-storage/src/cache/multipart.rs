//! The requests of one multipart upload.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use coldtier_runtime::TaskClass;
use parking_lot::Mutex;

use crate::backend::{Operation, Response};
use crate::{BackendError, ETag, RequestContext, Storage, StorageError};

/// The least time for aborting an upload, which may have failed because its deadline passed.
const ABORT_TIMEOUT_MIN: Duration = Duration::from_secs(1);
/// The attempts to abort a dropped upload, and the time between their starts.
const BACKGROUND_ABORT_COUNT: u32 = 30;
const BACKGROUND_ABORT_INTERVAL: Duration = Duration::from_secs(10);

pub(super) struct MultipartUpload<'a> {
    storage: &'a Storage,
    key: String,
    upload_id: String,
    etags_by_index: Mutex<BTreeMap<usize, ETag>>,
    context: &'a RequestContext,
    /// Whether the store has completed or aborted the upload.
    is_closed: AtomicBool,
}

/// Executes `operation`, in a bulk task if its body is large.
pub(super) async fn execute_write(
    storage: &Storage,
    key: &str,
    operation: Operation,
    context: &RequestContext,
) -> Result<Response, StorageError> {
    if !operation.is_bulk_upload() {
        return storage.execute(key, operation, context).await;
    }
    let (client, key, context) = (storage.clone(), key.to_owned(), context.clone());
    let request = async move { client.execute(&key, operation, &context).await };
    storage.get_runtime().spawn_scoped(TaskClass::Bulk, request).await
}

impl<'a> MultipartUpload<'a> {
    pub(super) async fn create(
        storage: &'a Storage,
        key: String,
        context: &'a RequestContext,
    ) -> Result<Self, StorageError> {
        match storage.execute(&key, Operation::CreateUpload, context).await? {
            Response::UploadCreated(upload_id) => {
                let (etags_by_index, is_closed) = Default::default();
                Ok(Self { storage, key, upload_id, etags_by_index, context, is_closed })
            }
            _ => Err(StorageError::from_unexpected_response(&key)),
        }
    }

    pub(super) async fn write_part(
        &self,
        part_index: usize,
        body: Bytes,
    ) -> Result<(), StorageError> {
        let operation =
            Operation::UploadPart { upload_id: self.upload_id.clone(), part_index, body };
        let response = execute_write(self.storage, &self.key, operation, self.context).await?;
        let Response::Stored(etag) = response else {
            return Err(StorageError::from_unexpected_response(&self.key));
        };
        self.etags_by_index.lock().insert(part_index, etag);
        Ok(())
    }

    /// Publishes the object, unless it has no part.
    pub(super) async fn complete_upload(&self) -> Result<(), StorageError> {
        let Self { storage, key, upload_id, context, .. } = self;
        let parts = Vec::from_iter(self.etags_by_index.lock().values().cloned());
        if parts.is_empty() {
            self.abort_upload().await;
            return Ok(());
        }
        let operation = Operation::CompleteUpload { upload_id: upload_id.clone(), parts };
        match storage.execute(key, operation, context).await {
            // An earlier attempt whose response was lost may have completed the upload. If a sweep
            // has deleted that object since, no data is missing, and the caller can start again.
            Err(StorageError::NotFound { .. }) => {
                let error = BackendError::Unknown("the upload no longer exists".into());
                let exists = storage.contains_object(key, context).await?;
                exists.then_some(()).ok_or(StorageError::from_backend(key, error))
            }
            result => result.map(|_| self.is_closed.store(true, Ordering::Relaxed)),
        }
    }

    /// Discards the parts. After a failure, the drop of this upload repeats that.
    pub(super) async fn abort_upload(&self) {
        let (now, mut context) = (self.storage.get_runtime().now(), self.context.clone());
        context.deadline = context.deadline.max(now + ABORT_TIMEOUT_MIN);
        let is_aborted = send_abort(self.storage, &self.key, &self.upload_id, &context).await;
        self.is_closed.fetch_or(is_aborted, Ordering::Relaxed);
    }
}

/// No listing shows the parts of a cancelled upload, so neither a purge nor the sweep deletes them.
impl Drop for MultipartUpload<'_> {
    fn drop(&mut self) {
        if *self.is_closed.get_mut() {
            return;
        }
        let (storage, mut context) = (self.storage.clone(), self.context.clone());
        let (key, upload_id) = (self.key.clone(), self.upload_id.clone());
        self.storage.get_runtime().spawn(async move {
            for _ in 0..BACKGROUND_ABORT_COUNT {
                context.deadline = storage.get_runtime().now() + BACKGROUND_ABORT_INTERVAL;
                if send_abort(&storage, &key, &upload_id, &context).await {
                    return;
                }
                storage.get_runtime().sleep_until(context.deadline).await;
            }
        });
    }
}

/// Returns whether the upload no longer exists.
async fn send_abort(
    storage: &Storage,
    key: &str,
    upload_id: &str,
    context: &RequestContext,
) -> bool {
    let operation = Operation::AbortUpload { upload_id: upload_id.to_owned() };
    match storage.execute(key, operation, context).await {
        Ok(_) | Err(StorageError::NotFound { .. }) => true,
        Err(error) => {
            tracing::warn!(%error, "cannot abort a multipart upload");
            false
        }
    }
}
