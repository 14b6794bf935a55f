//! Finds the branch references of a namespace without trusting a listing.
//!
//! A listing has no checksum, and MinIO omits the keys that it cannot open. So each source also has
//! an index of its references, under compare-and-swap, and an entry leaves that only after a GET has
//! shown that its reference is deleted. The listing adds the references of release 0.2.

use std::collections::BTreeSet;
use std::time::Duration;

use coldtier_storage::{
    BackendError, ETag, GetOutcome, RequestContext, StorageError, SwapOutcome, keys,
};
use xxhash_rust::xxh3::xxh3_64;

use super::branch_references::{BranchReference, REFERENCE_PREFIX, create_listing_error};
use crate::{Engine, NamespaceName, Result};

const INDEX_NAME: &str = "branches";
const RETRY_DELAY: Duration = Duration::from_millis(20);

/// The stored keys of a source's references.
#[derive(Default)]
pub(crate) struct BranchIndex {
    references: BTreeSet<BranchReference>,
    /// `None` if there is no index object.
    pub(super) etag: Option<ETag>,
}

pub(super) fn get_index_key(source: &NamespaceName) -> String {
    keys::get_object_key(source.as_str(), INDEX_NAME)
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
        let (key, mut corrupt_bytes) = (get_index_key(source), None);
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
        self.storage.swap(&get_index_key(source), bytes.into(), index.etag.as_ref(), context).await
    }

    /// Adds the stored `reference` to `index`, or to a successor.
    pub(crate) async fn add_to_branch_index(
        &self,
        reference: &BranchReference,
        mut index: BranchIndex,
        context: &RequestContext,
    ) -> Result<()> {
        while index.references.insert(reference.clone()) {
            match self.swap_branch_index(&reference.source, &index, context).await {
                SwapOutcome::Committed(_) => break,
                SwapOutcome::NotApplied(StorageError::Unavailable {
                    source: BackendError::Conflict,
                    ..
                })
                | SwapOutcome::Rejected
                | SwapOutcome::Unknown(_) => {}
                SwapOutcome::NotApplied(error) => return Err(error.into()),
            }
            self.runtime.sleep(self.runtime.add_jitter(RETRY_DELAY)).await;
            // The next swap serves all concurrent branch operations.
            let references;
            (references, index) = self.find_references(&reference.source, context).await?;
            index.references.extend(references.into_iter().filter(|other| other != reference));
        }
        Ok(())
    }

    /// Makes the index of `source` name the references that exist, or deletes it if none does.
    pub(crate) async fn update_branch_index(
        &self,
        source: &NamespaceName,
        context: &RequestContext,
    ) -> Result<()> {
        let (mut references, mut index) = self.find_references(source, context).await?;
        if references.is_empty() && index.etag.is_some() {
            self.storage.delete(&get_index_key(source), context).await?;
            // A deletion has no condition, so it may have removed a new entry.
            (references, index) = self.find_references(source, context).await?;
        }
        if references == index.references {
            return Ok(());
        }
        match self.swap_branch_index(source, &BranchIndex { references, ..index }, context).await {
            SwapOutcome::Committed(_) | SwapOutcome::Rejected => Ok(()),
            SwapOutcome::NotApplied(error) | SwapOutcome::Unknown(error) => Err(error.into()),
        }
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
        let known_keys = [get_index_key(source), keys::get_head_key(source.as_str())];
        let mut references = BTreeSet::new();
        for key in listed_keys.into_iter().filter(|key| !known_keys.contains(key)) {
            if let Some(reference) = BranchReference::parse_key(&key) {
                references.insert(reference);
            } else if key.starts_with(&prefix)
                || !self.storage.contains_object(&key, context).await?
            {
                return Err(create_listing_error(key, "the listed key is no branch reference"));
            }
        }
        for reference in &index.references - &references {
            if self.storage.get(&reference.get_key(), None, context).await? != GetOutcome::NotFound
            {
                references.insert(reference);
            }
        }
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
