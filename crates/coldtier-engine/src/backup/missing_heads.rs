//! Finds the namespaces of a received slot whose head is missing, which may have had uncopied commits.
//!
//! Their markers name them, but are not ordered by slot. So only a bucket with few markers is listed
//! whole. The backup's listing of the slot names those that have a copy.

use std::collections::{BTreeMap, BTreeSet};

use coldtier_runtime::{Instant, Runtime};
use coldtier_storage::{Storage, keys};
use futures::future::try_join_all;
use tokio::sync::OnceCell;

use super::store::SlotListing;
use crate::catalog::markers::MarkerState;
use crate::catalog::objects::LIST_PAGE_SIZE;
use crate::context::create_sweep_context;
use crate::{NamespaceName, Result};

/// The most markers of one prefix that a pass lists. A store has at least 16 prefixes.
const MARKER_COUNT_MAX: usize = 4 * LIST_PAGE_SIZE;

/// By slot, the names whose marker proves a head. `None` if there are too many markers.
type MarkedNames = Option<BTreeMap<u16, Vec<NamespaceName>>>;

/// The markers of each bucket, which one pass over the received slots lists once at most.
pub(super) struct MarkerListings {
    storage: Storage,
    buckets: Vec<OnceCell<MarkedNames>>,
    /// The listings have the markers of the slots that were activated by this time.
    pub(super) started_at: Instant,
}

impl MarkerListings {
    pub(super) fn new(storage: &Storage) -> Self {
        let buckets = vec![OnceCell::new(); storage.count_buckets()];
        Self { storage: storage.clone(), buckets, started_at: Instant::default() }
    }

    /// Discards the listings. A bucket with too many markers is not listed again.
    pub(super) fn start_pass(&mut self, now: Instant) {
        self.started_at = now;
        for names in self.buckets.iter_mut().filter(|names| names.get() != Some(&None)) {
            names.take();
        }
    }

    /// Returns the names in `slot` that have had a head, unless its bucket has too many markers.
    pub(super) async fn list_names(
        &self,
        slot: u16,
        runtime: &Runtime,
    ) -> Result<Option<&[NamespaceName]>> {
        let bucket_index = self.storage.select_bucket(&keys::get_slot_prefix(slot));
        let names =
            self.buckets[bucket_index].get_or_try_init(|| self.list_bucket(bucket_index, runtime));
        Ok(names.await?.as_ref().map(|names| names.get(&slot).map_or(&[][..], Vec::as_slice)))
    }

    async fn list_bucket(&self, bucket_index: usize, runtime: &Runtime) -> Result<MarkedNames> {
        let mut prefixes = keys::get_marker_prefixes(self.storage.count_buckets());
        prefixes.retain(|prefix| self.storage.select_bucket(prefix) == bucket_index);
        let context = &create_sweep_context(runtime);
        let listings = prefixes
            .iter()
            .map(|prefix| self.storage.list_objects(prefix, None, MARKER_COUNT_MAX, context));
        let listings = try_join_all(listings).await?;
        if listings.iter().any(|entries| entries.len() >= MARKER_COUNT_MAX) {
            return Ok(None);
        }
        let mut names = BTreeMap::<_, Vec<_>>::new();
        for entries in listings {
            for entry in entries {
                // A failed first write of release 0.2.0 leaves a provisional marker.
                let is_confirmed = MarkerState::from_length(entry.length) == MarkerState::Confirmed;
                if let Some((name, incarnation)) = keys::parse_marker_key(&entry.key)
                    && (is_confirmed || incarnation != "0")
                    && let Ok(name) = NamespaceName::parse(name)
                {
                    names.entry(name.compute_slot()).or_default().push(name);
                }
            }
            runtime.yield_to_ready_tasks().await;
        }
        Ok(Some(names))
    }
}

/// Reports whether `listing` has a head record without its head, which is a missing tombstone.
pub(super) fn may_lack_heads(listing: &SlotListing) -> bool {
    let mut record_keys =
        listing.other_keys.iter().filter(|key| key.contains("/!head-")).peekable();
    if record_keys.peek().is_none() {
        return false;
    }
    let names = listing.namespaces.iter().filter(|(_, listed)| listed.head.is_some());
    let known_keys =
        BTreeSet::from_iter(names.map(|(name, _)| keys::get_head_record_key(name.as_str())));
    record_keys.any(|key| !known_keys.contains(key))
}
