//! Tells a node which purges it has missed while it was no member. See `journal/erasure.md`.
//!
//! A record is the object `store/purges/<time>-<directory hash>`, which holds the namespace's name.

use std::collections::BTreeSet;

use coldtier_storage::{BlockCache, GetOutcome, keys};
use futures::stream::{self, StreamExt, TryStreamExt};

use super::Collector;
use crate::context::{MAINTENANCE_TIMEOUT, compute_remaining_time, create_sweep_context};
use crate::{NamespaceName, Result};

const RECORD_PREFIX: &str = "store/purges/";
const NAMESPACE_CONCURRENCY: usize = 8;

fn hash_directory(name: &NamespaceName) -> u64 {
    BlockCache::hash_directory(&keys::get_object_key(name.as_str(), ""))
}

/// Returns the time in milliseconds and the directory hash.
fn parse_record_key(key: &str) -> Option<(i64, u64)> {
    let (time_ms, hash) = key.strip_prefix(RECORD_PREFIX)?.split_once('-')?;
    Some((time_ms.parse().ok()?, u64::from_str_radix(hash, 16).ok()?))
}

impl Collector {
    /// Implements [`crate::Engine::record_purge`].
    pub(crate) async fn record_purge(&self, name: &NamespaceName) -> Result<()> {
        let now_ms = self.runtime.get_unix_time_ms().max(0);
        let key = format!("{RECORD_PREFIX}{now_ms}-{:x}", hash_directory(name));
        Ok(self
            .storage
            .put_object(&key, name.to_string().into(), &create_sweep_context(&self.runtime))
            .await?)
    }

    /// Implements [`crate::Engine::erase_purged_objects`].
    pub(crate) async fn erase_purged_objects(
        &self,
        handled_keys: &mut BTreeSet<String>,
    ) -> Result<bool> {
        if !self.block_cache.has_disk() {
            return Ok(true);
        }
        let record_keys = self.list_purge_records().await?;
        let new_keys = Vec::from_iter(record_keys.difference(handled_keys));
        if new_keys.is_empty() {
            return Ok(true);
        }
        let mut unread_hashes = self.block_cache.list_directory_hashes();
        let (mut erased_hashes, mut reads) = (BTreeSet::new(), Vec::new());
        for key in new_keys {
            let Some((_, hash)) = parse_record_key(key) else { continue };
            erased_hashes.insert(hash);
            if unread_hashes.remove(&hash) {
                reads.push(self.list_retained_keys(key, hash));
            }
        }
        let reads = stream::iter(reads).buffer_unordered(NAMESPACE_CONCURRENCY);
        let retained_keys: Vec<_> = reads.try_concat().await?;
        if self.block_cache.erase_directories(erased_hashes, &retained_keys).await.is_err() {
            return Ok(false);
        }
        *handled_keys = record_keys;
        Ok(true)
    }

    /// Returns the stored keys of the namespace that the record `key` names; none if it is damaged.
    async fn list_retained_keys(&self, key: &str, directory_hash: u64) -> Result<Vec<String>> {
        let outcome =
            self.storage.get_object(key, None, &create_sweep_context(&self.runtime)).await?;
        let GetOutcome::Found { bytes, .. } = outcome else { return Ok(Vec::new()) };
        match NamespaceName::parse(&String::from_utf8_lossy(&bytes)) {
            Ok(name) if hash_directory(&name) == directory_hash => {
                let deadline = self.runtime.now() + MAINTENANCE_TIMEOUT;
                self.segment_writer
                    .wait_for_cleanups(&self.registry.open_namespace(&name), deadline)
                    .await?;
                self.catalog.list_stored_keys(&name).await
            }
            _ => Ok(Vec::new()),
        }
    }

    async fn list_purge_records(&self) -> Result<BTreeSet<String>> {
        let context = create_sweep_context(&self.runtime);
        let entries = self.storage.list_objects(RECORD_PREFIX, None, usize::MAX, &context).await?;
        Ok(entries.into_iter().map(|entry| entry.key).collect())
    }

    /// Deletes the records of purges whose blocks have expired in every disk cache.
    pub(crate) async fn delete_expired_purge_records(&self) -> Result<()> {
        let retention = 2 * self.config.get_disk_retention();
        let mut keys = self.list_purge_records().await?;
        keys.retain(|key| {
            parse_record_key(key).is_some_and(|(time_ms, _)| {
                compute_remaining_time(&self.runtime, time_ms, retention).is_zero()
            })
        });
        self.catalog
            .delete_objects(Vec::from_iter(keys), || create_sweep_context(&self.runtime))
            .await
    }
}
