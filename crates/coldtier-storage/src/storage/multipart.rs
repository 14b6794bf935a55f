//! The requests of one multipart upload.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coldtier_runtime::TaskClass;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::RwLock;

use crate::backend::{Operation, Response};
use crate::{BackendError, ETag, RequestClass, RequestContext, Storage, StorageError};

/// The least time for aborting an upload, which may have failed because its deadline passed.
const ABORT_TIMEOUT_MIN: Duration = Duration::from_secs(1);
/// The least time between the starts of two attempts to abort a dropped upload.
const BACKGROUND_ABORT_INTERVAL: Duration = Duration::from_secs(10);
/// That time grows by the duration of the failures divided by this.
const ABORT_BACKOFF_DIVISOR: u32 = 64;

pub(crate) struct MultipartUpload<'a> {
    storage: &'a Storage,
    key: String,
    upload_id: String,
    etags_by_index: Mutex<BTreeMap<usize, ETag>>,
    context: &'a RequestContext,
}

/// The uploads of a [`Storage`] that the store has neither completed nor aborted.
#[derive(Default)]
pub(super) struct OpenUploads {
    /// The key and the id of each.
    ids: BTreeSet<(String, String)>,
    is_stopped: bool,
    /// Shared while a request that creates an upload is in flight.
    creation_lock: Arc<RwLock<()>>,
}

impl Storage {
    /// Aborts every multipart upload, and refuses further ones. A process calls it before it exits,
    /// since nothing else deletes their parts.
    pub async fn stop_uploads(&self) {
        let creation_lock = {
            let mut uploads = self.open_uploads.lock();
            uploads.is_stopped = true;
            uploads.creation_lock.clone()
        };
        // The store may have opened an upload whose id has not arrived yet.
        let runtime = self.get_runtime();
        drop(runtime.run_until(runtime.now() + ABORT_TIMEOUT_MIN, creation_lock.write()).await);
        let ids = self.open_uploads.lock().ids.clone();
        let deadline = runtime.now() + BACKGROUND_ABORT_INTERVAL;
        let context = &RequestContext::new(RequestClass::Foreground, 0, deadline);
        join_all(ids.iter().map(|(key, upload_id)| send_abort(self, key, upload_id, context)))
            .await;
    }

    fn close_upload(&self, key: &str, upload_id: &str) {
        self.open_uploads.lock().ids.remove(&(key.to_owned(), upload_id.to_owned()));
    }
}

/// Executes `operation`, in a bulk task if its body is large.
pub(crate) async fn execute_write(
    storage: &Storage,
    key: &str,
    operation: Operation,
    context: &RequestContext,
) -> Result<Response, StorageError> {
    if !operation.is_bulk_upload() {
        return storage.execute_operation(key, operation, context).await;
    }
    let (client, key, context) = (storage.clone(), key.to_owned(), context.clone());
    let request = async move { client.execute_operation(&key, operation, &context).await };
    storage.get_runtime().spawn_scoped(TaskClass::Bulk, request).await
}

impl<'a> MultipartUpload<'a> {
    pub(crate) async fn create(
        storage: &'a Storage,
        key: String,
        context: &'a RequestContext,
    ) -> Result<Self, StorageError> {
        let creation_lock = storage.open_uploads.lock().creation_lock.clone();
        let _creation = creation_lock.read().await;
        match storage.execute_operation(&key, Operation::CreateUpload, context).await? {
            Response::UploadCreated(upload_id) => {
                let mut uploads = storage.open_uploads.lock();
                uploads.ids.insert((key.clone(), upload_id.clone()));
                let is_stopped = uploads.is_stopped;
                drop(uploads);
                let upload =
                    Self { storage, key, upload_id, etags_by_index: Mutex::default(), context };
                if is_stopped {
                    let error = BackendError::NotSent("the node is stopping".into());
                    return Err(StorageError::from_backend(&upload.key, error));
                }
                Ok(upload)
            }
            _ => Err(StorageError::from_unexpected_response(&key)),
        }
    }

    pub(crate) async fn write_part(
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
    pub(crate) async fn complete_upload(&self) -> Result<(), StorageError> {
        let Self { storage, key, upload_id, context, .. } = self;
        let parts = Vec::from_iter(self.etags_by_index.lock().values().cloned());
        if parts.is_empty() {
            self.abort_upload().await;
            return Ok(());
        }
        let operation = Operation::CompleteUpload { upload_id: upload_id.clone(), parts };
        match storage.execute_operation(key, operation, context).await {
            // An earlier attempt whose response was lost may have completed the upload. If a sweep
            // has deleted that object since, no data is missing, and the caller can start again.
            Err(StorageError::NotFound { .. }) => {
                let error = BackendError::Unknown("the upload no longer exists".into());
                let exists = storage.contains_object(key, context).await?;
                exists.then_some(()).ok_or(StorageError::from_backend(key, error))
            }
            result => result.map(|_| storage.close_upload(key, upload_id)),
        }
    }

    /// Discards the parts. After a failure, the drop of this upload repeats that.
    pub(crate) async fn abort_upload(&self) {
        let (now, mut context) = (self.storage.get_runtime().now(), self.context.clone());
        context.deadline = context.deadline.max(now + ABORT_TIMEOUT_MIN);
        send_abort(self.storage, &self.key, &self.upload_id, &context).await;
    }
}

/// No listing shows the parts of a cancelled upload, so neither a purge nor the sweep deletes them.
impl Drop for MultipartUpload<'_> {
    fn drop(&mut self) {
        let id = (self.key.clone(), self.upload_id.clone());
        if !self.storage.open_uploads.lock().ids.contains(&id) {
            return;
        }
        let (storage, mut context, (key, upload_id)) =
            (self.storage.clone(), self.context.clone(), id);
        self.storage.get_runtime().spawn(async move {
            let dropped_at = storage.get_runtime().now();
            loop {
                context.deadline = storage.get_runtime().now() + BACKGROUND_ABORT_INTERVAL;
                if send_abort(&storage, &key, &upload_id, &context).await {
                    return;
                }
                let backoff = (context.deadline - dropped_at) / ABORT_BACKOFF_DIVISOR;
                storage.get_runtime().sleep_until(context.deadline + backoff).await;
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
    match storage.execute_operation(key, operation, context).await {
        Ok(_) | Err(StorageError::NotFound { .. }) => {
            storage.close_upload(key, upload_id);
            true
        }
        Err(error) => {
            tracing::warn!(%error, "cannot abort a multipart upload");
            false
        }
    }
}
