//! Unlists the names whose first write failed between its listing marker and its swap, and
//! [confirms](crate::markers) the other empty markers.
//!
//! Such a name has no object in its slot, so only a scan of the markers finds it. The scanning node
//! need not own the name: it replaces an absent head by a tombstone, which no query can tell apart,
//! and a concurrent first write loses its swap and stores the marker of the next incarnation.

use coldtier_storage::keys;
use futures::future::ready;
use futures::stream::{self, StreamExt};

use crate::head::StoredHead;
use crate::maintenance::sweep::{LIST_PAGE_SIZE, fence_orphans};
use crate::markers::FIRST_MARKER;
use crate::{Engine, NamespaceName, Result};

const HEAD_CHECK_CONCURRENCY: usize = 32;
/// This many failed names in one page indicate an outage, and end the pass.
const PAGE_ERROR_COUNT_MAX: usize = 32;

impl Engine {
    /// Sweeps the markers of `shard`, if this node owns the slot with that number.
    pub async fn sweep_marker_shard(&self, shard: u16) -> Result<()> {
        let (prefix, mut start_after) = (keys::get_marker_prefix(shard), None);
        while self.ownership.get_activation_time(shard).is_some() {
            let context = self.create_sweep_context();
            let mut entries = self
                .storage
                .list(&prefix, start_after.as_deref(), LIST_PAGE_SIZE, &context)
                .await?;
            let unconfirmed = entries.iter().filter(|entry| entry.length == 0);
            let names: Vec<_> = unconfirmed.filter_map(|e| parse_first_marker(&e.key)).collect();
            let checks = stream::iter(names).map(|name| self.unlist_if_headless(name));
            let errors =
                checks.buffer_unordered(HEAD_CHECK_CONCURRENCY).filter_map(|r| ready(r.err()));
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

    async fn unlist_if_headless(&self, name: NamespaceName) -> Result<()> {
        let (key, context) = (keys::get_head_key(name.as_str()), self.create_sweep_context());
        if self.storage.contains_object(&key, &context).await? {
            return self.confirm_existing_marker(&name).await;
        }
        if self.is_head_expected(&name, &context).await? {
            return Ok(());
        }
        // After any other outcome, the next pass finds either the same marker or a head.
        if self.swap_foreign_head(&name, &StoredHead::default(), fence_orphans, &context).await {
            self.storage.delete(&FIRST_MARKER.get_key(&name), &context).await?;
        }
        Ok(())
    }
}

fn parse_first_marker(key: &str) -> Option<NamespaceName> {
    let name = NamespaceName::parse(keys::parse_marker_key(key)?.0).ok()?;
    (FIRST_MARKER.get_key(&name) == key).then_some(name)
}
