//! Finds the branch references of a namespace without trusting a listing.
//!
//! A listing has no checksum, and MinIO omits the keys that it cannot open. So each source also has
//! an index of its references, under compare-and-swap, and an entry leaves that only after a GET has
//! shown that its reference is deleted. The listing adds the references of release 0.2.
//! The index is never deleted, since a DELETE has no condition and may apply late.

use std::collections::BTreeSet;
use std::time::Duration;

use coldtier_storage::{
    BackendError, ETag, GetOutcome, RequestContext, StorageError, SwapOutcome, keys,
};
use futures::stream::{self, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use super::branch_references::{BranchReference, REFERENCE_PREFIX, create_listing_error};
use crate::namespace::Namespace;
use crate::{Engine, EngineError, NamespaceName, Result};

const RETRY_DELAY: Duration = Duration::from_millis(20);
/// From its second lost swap on, a node also adds the listed references of other nodes.
const LOST_SWAPS_PER_LISTING: u32 = 8;
/// An update that loses this many swaps is left to the next collection or sweep.
const UPDATE_ATTEMPTS_MAX: u32 = 8;
const REFERENCE_READ_CONCURRENCY: usize = 16;
/// The least time for each request that follows the listing, however many precede it.
const REQUEST_TIMEOUT_MIN: Duration = Duration::from_secs(30);

/// Lets the concurrent branch operations of one source on this node share a swap of its index.
#[derive(Default)]
pub(crate) struct BranchIndexQueue {
    /// The stored references of running operations that the index may lack.
    pending_references: Mutex<BTreeSet<BranchReference>>,
    swap_lock: tokio::sync::Mutex<()>,
}

/// The stored keys of a source's references.
#[derive(Default)]
pub(crate) struct BranchIndex {
    pub(super) references: BTreeSet<BranchReference>,
    /// `None` if there is no index object.
    etag: Option<ETag>,
}

fn decode_references(bytes: &[u8]) -> Option<BTreeSet<BranchReference>> {
    let (lines, checksum) = bytes.split_last_chunk()?;
    let text = str::from_utf8(lines).ok().filter(|_| xxh3_64(lines).to_le_bytes() == *checksum)?;
    text.lines().map(BranchReference::parse_key).collect()
}

impl Engine {
    /// Reads the index of `source`. One that is corrupt in two reads counts as empty, and is rebuilt.
    pub(crate) async fn read_branch_index(
        &self,
        source: &NamespaceName,
        context: &RequestContext,
    ) -> Result<BranchIndex> {
        let (key, mut corrupt_bytes) = (keys::get_branch_index_key(source.as_str()), None);
        while let GetOutcome::Found { bytes, etag } = self.storage.get(&key, None, context).await? {
            let references = decode_references(&bytes);
            if references.is_some() || corrupt_bytes.replace(bytes.clone()) == Some(bytes) {
                return Ok(BranchIndex {
                    references: references.unwrap_or_default(),
                    etag: Some(etag),
                });
            }
        }
        Ok(BranchIndex::default())
    }

    async fn swap_branch_index(
        &self,
        source: &NamespaceName,
        index: &BranchIndex,
        context: &RequestContext,
    ) -> SwapOutcome {
        let mut bytes =
            String::from_iter(index.references.iter().map(|r| r.get_key() + "\n")).into_bytes();
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        let key = keys::get_branch_index_key(source.as_str());
        self.storage.swap(&key, bytes.into(), index.etag.as_ref(), context).await
    }

    /// Reads the index of `source`, unless a running operation of this node will replace it.
    pub(crate) async fn prefetch_branch_index(
        &self,
        source: &Namespace,
        context: &RequestContext,
    ) -> Result<Option<BranchIndex>> {
        if !source.branch_index_queue.pending_references.lock().is_empty() {
            return Ok(None);
        }
        self.read_branch_index(&source.name, context).await.map(Some)
    }

    /// Adds the stored `reference` to the index of `source`, which may still equal `prefetched_index`.
    pub(crate) async fn add_to_branch_index(
        &self,
        source: &Namespace,
        reference: &BranchReference,
        mut prefetched_index: Option<BranchIndex>,
        context: &RequestContext,
    ) -> Result<()> {
        let BranchIndexQueue { pending_references, swap_lock } = &source.branch_index_queue;
        prefetched_index.take_if(|_| !pending_references.lock().is_empty());
        pending_references.lock().insert(reference.clone());
        scopeguard::defer!({
            pending_references.lock().remove(reference);
        });
        let guard = self.runtime.run_until(context.deadline, swap_lock.lock()).await;
        let _guard = guard.map_err(|_| EngineError::DeadlineExceeded)?;
        let (mut lost_swap_count, mut listed_references) = (0, Vec::new());
        while pending_references.lock().contains(reference) {
            let mut index = match prefetched_index.take() {
                Some(index) => index,
                None => self.read_branch_index(&source.name, context).await?,
            };
            let was_indexed = index.references.contains(reference);
            if !was_indexed {
                index.references.extend(pending_references.lock().iter().cloned());
                index.references.extend(listed_references.iter().cloned());
            }
            if was_indexed || self.try_swap_branch_index(&source.name, &index, context).await? {
                pending_references.lock().retain(|pending| !index.references.contains(pending));
                break;
            }
            lost_swap_count += 1;
            self.runtime.sleep(self.runtime.add_jitter(RETRY_DELAY)).await;
            // The listing precedes the read, since the ETag would not outlast its pages.
            if lost_swap_count % LOST_SWAPS_PER_LISTING == 2 {
                let prefix = keys::get_object_key(source.name.as_str(), REFERENCE_PREFIX);
                let entries = self.storage.list(&prefix, None, usize::MAX, context).await?;
                listed_references = entries
                    .iter()
                    .filter_map(|entry| BranchReference::parse_key(&entry.key))
                    .collect();
            }
        }
        Ok(())
    }

    /// Returns false if another attempt may succeed.
    async fn try_swap_branch_index(
        &self,
        source: &NamespaceName,
        index: &BranchIndex,
        context: &RequestContext,
    ) -> Result<bool> {
        match self.swap_branch_index(source, index, context).await {
            SwapOutcome::Committed(_) => Ok(true),
            SwapOutcome::NotApplied(StorageError::Unavailable {
                source: BackendError::Conflict,
                ..
            })
            | SwapOutcome::Rejected
            | SwapOutcome::Unknown(_) => Ok(false),
            SwapOutcome::NotApplied(error) => Err(error.into()),
        }
    }

    fn renew_deadline(&self, context: &RequestContext) -> RequestContext {
        let deadline = context.deadline.max(self.runtime.now() + REQUEST_TIMEOUT_MIN);
        RequestContext { deadline, ..context.clone() }
    }

    /// Makes the index of `source` name the references that exist.
    pub(crate) async fn update_branch_index(
        &self,
        source: &NamespaceName,
        context: &RequestContext,
    ) -> Result<()> {
        let (references, mut index) = self.find_references(source, context).await?;
        let context = &self.renew_deadline(context);
        if references == index.references {
            return Ok(());
        }
        let deleted = &index.references - &references;
        for _ in 0..UPDATE_ATTEMPTS_MAX {
            index.references = &(&index.references - &deleted) | &references;
            if self.try_swap_branch_index(source, &index, context).await? {
                break;
            }
            index = self.read_branch_index(source, context).await?;
            if index.references.is_disjoint(&deleted) && index.references.is_superset(&references) {
                break;
            }
        }
        Ok(())
    }

    /// Returns every reference of `source` that existed throughout this call, and the index.
    pub(super) async fn find_references(
        &self,
        source: &NamespaceName,
        context: &RequestContext,
    ) -> Result<(BTreeSet<BranchReference>, BranchIndex)> {
        let prefix = keys::get_object_key(source.as_str(), REFERENCE_PREFIX);
        let (listed_keys, index) = futures::try_join!(
            self.list_keys_with_head(source, Some(&prefix), context),
            self.read_branch_index(source, context),
        )?;
        let head_key = keys::get_head_key(source.as_str());
        let mut references = BTreeSet::new();
        for key in listed_keys.into_iter().filter(|key| *key != head_key) {
            if let Some(reference) = BranchReference::parse_key(&key) {
                references.insert(reference);
            } else if key.starts_with(&prefix)
                || !self.storage.contains_object(&key, context).await?
            {
                return Err(create_listing_error(key, "the listed key is no branch reference"));
            }
        }
        let read_reference = |reference: BranchReference| async move {
            let outcome =
                self.storage.get(&reference.get_key(), None, &self.renew_deadline(context)).await;
            outcome.map(|outcome| (outcome != GetOutcome::NotFound).then_some(reference))
        };
        let reads = stream::iter(&index.references - &references).map(read_reference);
        let unlisted: Vec<_> = reads.buffered(REFERENCE_READ_CONCURRENCY).try_collect().await?;
        references.extend(unlisted.into_iter().flatten());
        Ok((references, index))
    }

    /// Lists the keys of namespace `name` after `start_after`, which precedes the head. Fails if the
    /// listing omits a head that exists.
    pub(super) async fn list_keys_with_head(
        &self,
        name: &NamespaceName,
        start_after: Option<&str>,
        context: &RequestContext,
    ) -> Result<Vec<String>> {
        let (prefix, head_key) =
            (keys::get_object_key(name.as_str(), ""), keys::get_head_key(name.as_str()));
        // The head may have been created after the first listing.
        for _ in 0..2 {
            let entries = self.storage.list(&prefix, start_after, usize::MAX, context).await?;
            let keys = Vec::from_iter(entries.into_iter().map(|entry| entry.key));
            if keys.contains(&head_key) || !self.storage.contains_object(&head_key, context).await?
            {
                return Ok(keys);
            }
        }
        Err(create_listing_error(prefix, "the listing omits the head"))
    }
}
