//! Deletes the marker of a name whose first write failed before its swap, and
//! [confirms](crate::catalog::markers) the markers of live namespaces.
//!
//! Such a name has no object in its slot, so only a scan of the markers finds it. The scanning node
//! need not own the name: it replaces an absent head by a tombstone, which no query can tell apart,
//! and a concurrent first write loses its swap and stores the marker of the next incarnation.

use coldtier_storage::{ObjectEntry, StorageError, keys};
use futures::future::{join_all, ready};
use futures::stream::{self, StreamExt};

use super::Collector;
use super::sweep::fence_orphans;
use crate::catalog::markers::MarkerState;
use crate::catalog::objects::LIST_PAGE_SIZE;
use crate::context::create_sweep_context;
use crate::error::is_damaged_head;
use crate::{EngineError, NamespaceName, Result};

const HEAD_CHECK_CONCURRENCY: usize = 32;
/// This many failed names in one page indicate an outage, and end the pass.
const PAGE_ERROR_COUNT_MAX: usize = 32;

impl Collector {
    /// Implements [`crate::Engine::sweep_marker_shard`].
    pub(crate) async fn sweep_marker_shard(&self, shard: u16) -> Result<()> {
        let prefixes = keys::get_marker_prefixes(self.storage.count_buckets());
        let prefixes = prefixes.iter().skip(shard.into()).step_by(keys::MARKER_SHARD_COUNT.into());
        let sweeps = prefixes.map(|prefix| self.sweep_marker_prefix(shard, prefix));
        join_all(sweeps).await.into_iter().collect()
    }

    async fn sweep_marker_prefix(&self, shard: u16, prefix: &str) -> Result<()> {
        let mut start_after = None;
        while self.ownership.get_activation_time(shard).is_some() {
            let context = create_sweep_context(&self.runtime);
            let mut entries =
                self.storage.list(prefix, start_after.as_deref(), LIST_PAGE_SIZE, &context).await?;
            let markers: Vec<_> = entries.iter().filter_map(parse_unconfirmed_marker).collect();
            let checks =
                stream::iter(markers).map(|(name, number)| self.sweep_marker(name, number));
            let errors = checks
                .buffer_unordered(HEAD_CHECK_CONCURRENCY)
                .filter_map(|result| ready(result.err().filter(|error| !is_damaged_head(error))));
            let errors: Vec<_> = errors.take(PAGE_ERROR_COUNT_MAX).collect().await;
            if let Some(error) = errors.get(PAGE_ERROR_COUNT_MAX - 1) {
                return Err(error.clone());
            }
            errors.iter().for_each(|error| tracing::warn!(%error, "cannot sweep a listing marker"));
            if entries.len() < LIST_PAGE_SIZE {
                break;
            }
            start_after = entries.pop().map(|entry| entry.key);
        }
        Ok(())
    }

    async fn sweep_marker(&self, name: NamespaceName, incarnation: u64) -> Result<()> {
        let (name, context) = (&name, &create_sweep_context(&self.runtime));
        let result = self.catalog.read_uncached_head(name, context).await;
        if let Err(EngineError::Storage(StorageError::NotFound { .. })) = result {
            self.catalog.store_headless_marker(name, context).await?;
        }
        let stored = result?;
        if stored.head.is_live(incarnation) {
            let is_live = || async move {
                Ok(self.catalog.read_uncached_head(name, context).await?.head.is_live(incarnation))
            };
            return self.catalog.confirm_marker(name, incarnation, None, is_live, context).await;
        }
        // After any other outcome of the swap, the next pass finds either the same marker or a head.
        if incarnation < stored.head.log.incarnation
            || (stored.etag.is_none()
                && incarnation == 0
                && self.catalog.swap_foreign_head(name, &stored, fence_orphans, context).await)
        {
            self.catalog.delete_markers(name, &[incarnation], context).await?;
        }
        Ok(())
    }
}

fn parse_unconfirmed_marker(entry: &ObjectEntry) -> Option<(NamespaceName, u64)> {
    let (name, incarnation) = keys::parse_marker_key(&entry.key)?;
    let marker = (NamespaceName::parse(name).ok()?, incarnation.parse().ok()?);
    (MarkerState::from_length(entry.length) != MarkerState::Confirmed).then_some(marker)
}
