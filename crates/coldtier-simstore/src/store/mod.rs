//! Durable objects: contents in immutable files, and a transactional index that names them.
//!
//! A write syncs its file, then commits the index, then removes the file that it replaced. A crash
//! between these steps leaves only unreferenced files, which the next start removes in the
//! background. The futures of writes must not be cancelled, or they leave such files too.

mod blobs;
mod error;
mod index;
mod listing;
mod multipart;
mod reader;
mod record;

use std::io::ErrorKind;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use rustc_hash::FxHashSet;
use tokio::sync::{Semaphore, mpsc, oneshot};

use blobs::BlobDirectory;
pub(crate) use error::StoreError;
pub(crate) use index::Precondition;
use index::{Index, Mutation, QueuedMutation};
pub(crate) use listing::{ListItem, ListRequest};
pub(crate) use reader::ContentReader;
use record::{Content, compute_digest};
pub(crate) use record::{Record, StoredHeaders};

/// Objects up to this length are stored in the index, which saves a file and two syncs.
const INLINE_LENGTH_MAX: usize = 1024;
/// Leaves most of Tokio's 512 blocking threads to reads while writes wait for the disk.
const CONCURRENT_SYNC_COUNT_MAX: usize = 128;

/// Objects are addressed by a path, `bucket/key`.
pub(crate) struct Store {
    index: Arc<Index>,
    blobs: BlobDirectory,
    commit_queue: mpsc::UnboundedSender<QueuedMutation>,
    sync_permits: Semaphore,
}

impl Store {
    /// Opens or creates a store. `close_signal` is dropped when the directory is released.
    pub(crate) fn open(
        directory: &Path,
        close_signal: oneshot::Sender<()>,
    ) -> Result<Arc<Self>, StoreError> {
        std::fs::create_dir_all(directory)?;
        blobs::sync_path(&directory.join(".."))?;
        let (index, start_count) = Index::open(&directory.join("index.redb"), close_signal)?;
        let index = Arc::new(index);
        let (commit_queue, queued_mutations) = mpsc::unbounded_channel();
        let store = Arc::new(Self {
            index: index.clone(),
            blobs: BlobDirectory::open(directory, start_count)?,
            commit_queue,
            sync_permits: Semaphore::new(CONCURRENT_SYNC_COUNT_MAX),
        });
        std::thread::spawn(move || index.run_commit_loop(queued_mutations));
        let swept_store = store.clone();
        std::thread::spawn(move || {
            if let Err(error) = swept_store.remove_orphans() {
                tracing::warn!(%error, "cannot remove unreferenced blobs");
            }
        });
        Ok(store)
    }

    /// Returns the number of objects and their total length.
    pub(crate) fn get_totals(&self) -> Result<(u64, u64), StoreError> {
        self.index.get_totals()
    }

    pub(crate) async fn put_object(
        self: &Arc<Self>,
        path: String,
        content: Bytes,
        headers: StoredHeaders,
        precondition: Precondition,
    ) -> Result<Record, StoreError> {
        let record = if content.len() <= INLINE_LENGTH_MAX {
            build_record(&content, Content::Inline(content.clone()), headers)
        } else {
            self.write_blob_record(content, headers).await?
        };
        self.commit_record(path, record, precondition).await
    }

    /// Copies an object, with the source's headers unless `headers` replaces them.
    pub(crate) async fn copy_object(
        self: &Arc<Self>,
        source_path: String,
        check_source: impl Fn(&Record) -> Result<(), StoreError> + Send + 'static,
        path: String,
        headers: Option<StoredHeaders>,
        precondition: Precondition,
    ) -> Result<Record, StoreError> {
        let link_source = move |store: &Self| {
            store.access_record(&source_path, |source| {
                check_source(&source)?;
                let content = match &source.content {
                    Content::Inline(bytes) => Content::Inline(bytes.clone()),
                    Content::Blobs(blobs) => Content::Blobs(store.blobs.link_blobs(blobs)?),
                };
                let headers = headers.clone().unwrap_or(source.headers);
                Ok(Record { content, headers, modified: SystemTime::now(), ..source })
            })
        };
        let record = self.run_syncing(link_source).await?;
        self.commit_record(path, record, precondition).await
    }

    /// Deletes objects; a missing one is not an error.
    pub(crate) async fn delete_objects(
        self: &Arc<Self>,
        paths: impl IntoIterator<Item = String>,
    ) -> Result<(), StoreError> {
        let deletions = paths.into_iter().map(|path| {
            self.commit_mutation(Mutation { path, record: None, precondition: Precondition::None })
        });
        futures::future::join_all(deletions).await.into_iter().collect()
    }

    async fn write_blob_record(
        self: &Arc<Self>,
        content: Bytes,
        headers: StoredHeaders,
    ) -> Result<Record, StoreError> {
        self.run_syncing(move |store| {
            let blob = store.blobs.write_blob(&content)?;
            Ok(build_record(&content, Content::Blobs(vec![blob]), headers))
        })
        .await
    }

    async fn commit_record(
        self: &Arc<Self>,
        path: String,
        record: Record,
        precondition: Precondition,
    ) -> Result<Record, StoreError> {
        let mutation = Mutation { path, record: Some(record.clone()), precondition };
        self.commit_mutation(mutation).await?;
        Ok(record)
    }

    async fn commit_mutation(self: &Arc<Self>, mutation: Mutation) -> Result<(), StoreError> {
        let new_blobs = mutation.record.as_ref().map(|record| record.get_blobs().to_vec());
        let (sender, receiver) = oneshot::channel();
        self.commit_queue.send((mutation, sender)).map_err(|_| StoreError::CommitFailed)?;
        let (result, unreferenced) = match receiver.await.map_err(|_| StoreError::CommitFailed)? {
            Ok(replaced) => (Ok(()), replaced.map(|record| record.get_blobs().to_vec())),
            Err(refusal) => (Err(refusal), new_blobs),
        };
        if let Some(blobs) = unreferenced.filter(|blobs| !blobs.is_empty()) {
            let store = self.clone();
            tokio::task::spawn_blocking(move || store.blobs.remove_blobs(&blobs));
        }
        result
    }

    /// Calls `access` with the object's record, and again if the object was replaced before
    /// `access` could open its blobs.
    fn access_record<T>(
        &self,
        path: &str,
        access: impl Fn(Record) -> Result<T, StoreError>,
    ) -> Result<T, StoreError> {
        let mut missing_blob = None;
        loop {
            let record = self.index.get_record(path)?.ok_or(StoreError::NoSuchKey)?;
            let first_blob = record.get_blobs().first().copied();
            match access(record) {
                Err(StoreError::Io(error))
                    if error.kind() == ErrorKind::NotFound && first_blob != missing_blob =>
                {
                    missing_blob = first_blob;
                }
                result => return result,
            }
        }
    }

    fn remove_orphans(&self) -> Result<(), StoreError> {
        let mut referenced_ids = FxHashSet::default();
        self.index.scan_records(&[], |_, record| {
            referenced_ids.extend(record.get_blobs().iter().map(|blob| blob.id));
            ControlFlow::Continue(())
        })?;
        Ok(self.blobs.remove_orphans(&referenced_ids)?)
    }

    /// Runs blocking work that waits for syncs, with bounded concurrency.
    async fn run_syncing<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, StoreError> {
        let _permit = self.sync_permits.acquire().await;
        self.run_blocking(work).await
    }

    async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> Result<T, StoreError> + Send + 'static,
    ) -> Result<T, StoreError> {
        let store = self.clone();
        tokio::task::spawn_blocking(move || work(&store)).await.map_err(std::io::Error::from)?
    }
}

fn build_record(bytes: &[u8], content: Content, headers: StoredHeaders) -> Record {
    let etag = format!("\"{}\"", compute_digest(bytes));
    Record { etag, length: bytes.len() as u64, modified: SystemTime::now(), headers, content }
}
