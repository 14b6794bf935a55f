//! Deletes the marker of a name whose first write failed before its swap, and
//! [confirms](crate::catalog::markers) the markers of live namespaces. It also moves the markers of
//! format versions 1 and 2 to the bucket of their head.
//!
//! Such a name has no object in its slot, so only a scan of the markers finds it. The scanning node
//! need not own the name: it replaces an absent head by a tombstone, which no query can tell apart,
//! and a concurrent first write loses its swap and stores the marker of the next incarnation.
//! It also fences a marker above its head's incarnation, which an interrupted restore leaves.

use std::slice::from_ref;

use coldtier_storage::{ObjectEntry, keys};
use futures::future::join_all;
use futures::stream::{self, StreamExt};

use super::Collector;
use super::sweep::{OrphanFence, is_fenced};
use crate::catalog::markers::MarkerState;
use crate::catalog::objects::LIST_PAGE_SIZE;
use crate::context::create_sweep_context;
use crate::error::is_damaged_head;
use crate::head::{Head, ObjectName};
use crate::{NamespaceName, Result};

const HEAD_CHECK_CONCURRENCY: usize = 32;
/// This many failed names in one page indicate an outage, and end the pass.
const PAGE_ERROR_COUNT_MAX: usize = 32;

/// A listed marker that is unconfirmed, or in another bucket than its head.
struct MarkerCandidate {
    name: NamespaceName,
    incarnation: u64,
    foreign_key: Option<String>,
}

impl Collector {
    /// Implements [`crate::Engine::sweep_marker_shard`]. Returns whether it has swept every marker.
    pub(crate) async fn sweep_marker_shard(&self, shard: u16) -> Result<bool> {
        let prefixes = keys::get_marker_prefixes(self.storage.count_buckets());
        let prefixes = prefixes.iter().skip(shard.into()).step_by(keys::MARKER_SHARD_COUNT.into());
        let sweeps = prefixes.map(|prefix| self.sweep_marker_prefix(shard, prefix));
        join_all(sweeps)
            .await
            .into_iter()
            .try_fold(true, |is_complete, result| Ok(result? && is_complete))
    }

    async fn sweep_marker_prefix(&self, shard: u16, prefix: &str) -> Result<bool> {
        let (mut start_after, mut is_complete) = (None, true);
        while self.ownership.get_activation_time(shard).is_some() {
            let context = create_sweep_context(&self.runtime);
            let mut entries = self
                .storage
                .list_objects(prefix, start_after.as_deref(), LIST_PAGE_SIZE, &context)
                .await?;
            let markers = entries.iter().filter_map(|entry| self.parse_marker_candidate(entry));
            is_complete &= self.sweep_markers(markers.collect()).await?;
            if entries.len() < LIST_PAGE_SIZE {
                return Ok(is_complete);
            }
            start_after = entries.pop().map(|entry| entry.key);
        }
        Ok(false)
    }

    fn parse_marker_candidate(&self, entry: &ObjectEntry) -> Option<MarkerCandidate> {
        let (name, incarnation) = keys::parse_marker_key(&entry.key)?;
        let (name, incarnation) = (NamespaceName::parse(name).ok()?, incarnation.parse().ok()?);
        let is_foreign = (self.catalog.get_marker_prefixes(&name).foreign)
            .is_some_and(|prefix| entry.key.starts_with(&prefix));
        let foreign_key = is_foreign.then(|| entry.key.clone());
        (is_foreign || MarkerState::from_length(entry.length) != MarkerState::Confirmed)
            .then_some(MarkerCandidate { name, incarnation, foreign_key })
    }

    /// Returns whether it has swept each of `markers` whose head is intact.
    async fn sweep_markers(&self, markers: Vec<MarkerCandidate>) -> Result<bool> {
        let sweeps = stream::iter(markers).map(|marker| self.sweep_marker(marker));
        let mut results = sweeps.buffer_unordered(HEAD_CHECK_CONCURRENCY);
        let (mut replaced_keys, mut error_count) = (Vec::new(), 0);
        while let Some(result) = results.next().await {
            match result {
                Ok(replaced_key) => replaced_keys.extend(replaced_key),
                Err(error) if is_damaged_head(&error) => {}
                Err(error) if error_count + 1 == PAGE_ERROR_COUNT_MAX => return Err(error),
                Err(error) => {
                    error_count += 1;
                    tracing::warn!(%error, "cannot sweep a listing marker");
                }
            }
        }
        if !replaced_keys.is_empty() {
            self.start_marker_deletion(replaced_keys);
        }
        Ok(error_count == 0)
    }

    /// Deletes `replaced_keys` after the running listings, which may have passed the keys that replace
    /// them. The next sweep repeats a deletion that has failed.
    fn start_marker_deletion(&self, replaced_keys: Vec<String>) {
        let (catalog, runtime) = (self.catalog.clone(), self.runtime.clone());
        let delay = 2 * self.config.query_timeout;
        self.runtime.spawn(async move {
            runtime.sleep(delay).await;
            let deletion = catalog.delete_objects(replaced_keys, || create_sweep_context(&runtime));
            if let Err(error) = deletion.await {
                tracing::warn!(%error, "cannot delete the replaced listing markers");
            }
        });
    }

    /// Returns the foreign key of `marker`, if a marker in the bucket of its head has replaced it.
    async fn sweep_marker(&self, marker: MarkerCandidate) -> Result<Option<String>> {
        let MarkerCandidate { name, incarnation, foreign_key } = marker;
        let (name, context) = (&name, &create_sweep_context(&self.runtime));
        let stored = self.catalog.read_uncached_head(name, context).await?;
        if stored.head.is_live(incarnation) {
            match foreign_key {
                Some(_) => self.catalog.store_live_marker(name, incarnation, context).await?,
                None => self.catalog.confirm_live_marker(name, incarnation, context).await?,
            }
            return Ok(foreign_key);
        }
        let marker = ObjectName::Marker(incarnation);
        let fence = |head: &mut Head| OrphanFence::new(from_ref(&marker)).raise_counters(head);
        // The marker of a tombstone's own incarnation is left to the owner, which may be creating it.
        let needs_fence = match stored.etag {
            None => incarnation == 0,
            Some(_) => incarnation > stored.head.log.incarnation,
        };
        let is_fence_effective = || {
            let mut head = stored.head.clone();
            fence(&mut head);
            is_fenced(&head, &marker)
        };
        // After any other outcome of the swap, the next pass finds either the same marker or a head.
        if is_fenced(&stored.head, &marker)
            || (needs_fence
                && is_fence_effective()
                && self.catalog.swap_foreign_head(name, &stored, fence, context).await)
        {
            self.catalog.delete_markers(name, &[incarnation], context).await?;
        }
        Ok(None)
    }
}
