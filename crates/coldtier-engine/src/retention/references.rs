//! The *branch references* of format version 3, whose heads have no checkpoints.
//!
//! A branch operation stores an empty reference under its source, and then reads the source's head. A
//! collector reads a head, and then lists its references and reads their [index](super::reference_index).
//! Each reference counts as a checkpoint of any segment, until the source's table has imported it.

use std::collections::BTreeSet;

use bytes::Bytes;
use coldtier_index::format::FormatVersion;
use coldtier_index::plan::SegmentName;
use coldtier_storage::{GetOutcome, RequestContext, keys};
use futures::future::try_join;
use futures::stream::{self, StreamExt, TryStreamExt};

use super::Retention;
use super::graph::CheckpointSet;
use crate::catalog::objects::create_listing_error;
use crate::context::create_sweep_context;
use crate::head::{BranchAttempt, Checkpoint, Contents, Holder, Log};
use crate::namespace::Namespace;
use crate::{EngineError, NamespaceName, Result};

/// Starts the object name of a reference.
const REFERENCE_PREFIX: &str = "branch!";
const REFERENCE_READ_CONCURRENCY: usize = 16;

fn format_key(source: &NamespaceName, id: u128, attempt: &BranchAttempt) -> String {
    let id = SegmentName { generation: attempt.upload_generation_max, nonce: id };
    keys::get_object_key(source.as_str(), &format!("{REFERENCE_PREFIX}{}!{id}", attempt.name))
}

fn parse_reference(key: &str) -> Option<Checkpoint> {
    let object_name = keys::parse_object_key(key)?.1;
    let (name, id) = object_name.strip_prefix(REFERENCE_PREFIX)?.split_once('!')?;
    let SegmentName { generation, nonce } = SegmentName::parse(id)?;
    let attempt = BranchAttempt {
        name: NamespaceName::parse(name).ok()?,
        upload_generation_max: generation,
        snapshot_version_max: u64::MAX,
    };
    Some(Checkpoint { id: nonce, holder: Holder::Branch(attempt), segments: None })
}

/// Returns the checkpoints that the references among `keys` stand for.
pub(crate) fn parse_references<'a>(
    keys: impl IntoIterator<Item = &'a String>,
) -> BTreeSet<Checkpoint> {
    keys.into_iter().filter_map(|key| parse_reference(key)).collect()
}

impl Retention {
    /// Like [`Self::create_checkpoint`], by a reference. Returns `None` if the head of `source` has
    /// format version 4, whose import may have missed the reference.
    pub(super) async fn create_reference(
        &self,
        source: &Namespace,
        attempt: &BranchAttempt,
        context: &RequestContext,
    ) -> Result<Option<Contents>> {
        let read_source = || async {
            self.head_cache.read_head(source, context).await?;
            let stored = self.head_cache.get_newest_head(source).wait_until_visible().await;
            let contents = stored.head.get_contents(&source.name)?.clone();
            Ok::<_, EngineError>((contents, stored.head.log.format_version))
        };
        // An absent source gets no reference.
        if source.get_cached_head().stored.head.contents.is_none() {
            read_source().await?;
        }
        let checkpoint_id = self.runtime.generate_u128();
        let key = format_key(&source.name, checkpoint_id, attempt);
        let store_reference = async {
            self.storage.put_object(&key, Bytes::new(), context).await?;
            read_source().await
        };
        let add_entry = self.add_index_entry(&source.name, &key, context);
        let ((contents, version), ()) = try_join(store_reference, add_entry).await?;
        let is_protected = version.max(self.format.get_write_version()) < FormatVersion::V4;
        Ok(is_protected.then_some(contents))
    }

    /// Returns the listed and the indexed references of `source`, whose head has `log`, or `None` if
    /// there are more than `count_max`.
    pub(super) async fn read_references(
        &self,
        source: &NamespaceName,
        log: &Log,
        count_max: usize,
    ) -> Result<Option<CheckpointSet>> {
        let (listing, read_index) =
            (self.list_references(source, count_max), self.read_index(source));
        let (listed, index) = if count_max == usize::MAX {
            try_join(listing, read_index).await?
        } else {
            // Thousands of branches may collect at once, so none of them reads a large index.
            let listed = listing.await?;
            if listed.len() > count_max {
                return Ok(None);
            }
            (listed, read_index.await?)
        };
        let indexed =
            BTreeSet::from_iter(index.iter().flat_map(|object| object.keys.iter().cloned()));
        let mut keys = &listed | &indexed;
        if keys.len() > count_max {
            return Ok(None);
        }
        let absent = self.select_absent_keys(&listed - &indexed).await?;
        if !absent.is_empty() {
            // Either the reference was just deleted, or its key was damaged and hides another one.
            let listed = self.list_references(source, usize::MAX).await?;
            if let Some(key) = listed.intersection(&absent).next() {
                let cause = "the listed branch reference does not exist";
                return Err(create_listing_error(key.clone(), cause));
            }
            let later_absent = self.select_absent_keys(&listed - &keys).await?;
            keys = &(&keys - &absent) | &(&listed - &later_absent);
        }
        let stored_ids = Vec::from_iter(index.iter().filter_map(|object| object.id));
        let is_incomplete = !log.index_record.is_index_complete(&stored_ids);
        Ok(Some(CheckpointSet { checkpoints: parse_references(&keys), is_incomplete }))
    }

    /// Deletes the references of `source` that stand for `unused` checkpoints, and their index
    /// entries unless `log` has imported those.
    pub(super) async fn delete_references(
        &self,
        source: &NamespaceName,
        log: &Log,
        unused: &BTreeSet<Checkpoint>,
    ) -> Result<()> {
        let keys = BTreeSet::from_iter(unused.iter().filter_map(|checkpoint| match checkpoint {
            Checkpoint { id, holder: Holder::Branch(attempt), segments: None } => {
                Some(format_key(source, *id, attempt))
            }
            _ => None,
        }));
        // Each DELETE has its own deadline, since a repeat would start with the same references.
        let create_context = || create_sweep_context(&self.runtime);
        self.catalog.delete_objects(Vec::from_iter(keys.clone()), create_context).await?;
        if !log.extension.checkpoints.has_imported_references && !keys.is_empty() {
            self.remove_index_entries(source, &keys).await?;
        }
        Ok(())
    }

    async fn select_absent_keys(&self, keys: BTreeSet<String>) -> Result<BTreeSet<String>> {
        let read_reference = |key: String| async move {
            let outcome =
                self.storage.get_object(&key, None, &create_sweep_context(&self.runtime)).await;
            outcome.map(|outcome| (outcome == GetOutcome::NotFound).then_some(key))
        };
        let reads = stream::iter(keys).map(read_reference);
        let absent: Vec<_> = reads.buffered(REFERENCE_READ_CONCURRENCY).try_collect().await?;
        Ok(absent.into_iter().flatten().collect())
    }

    /// Returns the keys of the references. If there are more than `count_max`, some may be missing.
    async fn list_references(
        &self,
        source: &NamespaceName,
        count_max: usize,
    ) -> Result<BTreeSet<String>> {
        let context = &create_sweep_context(&self.runtime);
        let prefix = keys::get_object_key(source.as_str(), REFERENCE_PREFIX);
        // The head follows the references.
        let limit = count_max.saturating_add(2);
        let listed_keys =
            self.catalog.list_keys_with_head(source, Some(&prefix), limit, context).await?;
        let is_truncated = listed_keys.len() >= limit;
        let head_key = keys::get_head_key(source.as_str());
        let mut reference_keys = BTreeSet::new();
        for key in listed_keys.into_iter().filter(|key| *key != head_key) {
            if parse_reference(&key).is_some() {
                reference_keys.insert(key);
            } else if key.starts_with(&prefix)
                || !self.storage.contains_object(&key, context).await?
            {
                return Err(create_listing_error(key, "the listed key is no branch reference"));
            }
        }
        if is_truncated && reference_keys.len() <= count_max {
            return Box::pin(self.list_references(source, usize::MAX)).await;
        }
        Ok(reference_keys)
    }
}
