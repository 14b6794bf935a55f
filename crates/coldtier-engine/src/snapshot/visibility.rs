//! Withholds the rows of a head until no strong read can miss them.
//!
//! A swap applies before its owner receives the response, and the owner answers from the earlier
//! head meanwhile. A node without the lease may read the new head in that time. Every query, copy
//! and branch therefore takes its rows from a [`VisibleHead`], which only this module creates.

use std::ops::Deref;
use std::sync::Arc;

use coldtier_runtime::Instant;

use super::HeadCache;
use super::fencing::PENDING_SWAP_TIMEOUT;
use super::freshness::CLOCK_RATE_MIN;
use crate::Consistency;
use crate::head::StoredHead;
use crate::namespace::Namespace;

/// A head whose rows are not accessible yet.
pub(crate) struct LoadedHead<'a> {
    head_cache: &'a HeadCache,
    slot: u16,
    stored: Arc<StoredHead>,
    /// When every node's strong reads include the head. `None` if that is no concern.
    visible_at: Option<Instant>,
}

/// A head whose rows may reach a client or another namespace.
pub(crate) struct VisibleHead(Arc<StoredHead>);

impl Deref for VisibleHead {
    type Target = Arc<StoredHead>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl HeadCache {
    /// Returns the newest head of `namespace` that this node has read, for a strong read.
    pub(crate) fn get_newest_head(&self, namespace: &Namespace) -> LoadedHead<'_> {
        LoadedHead::new(self, namespace, namespace.get_cached_head().stored, Consistency::default())
    }
}

impl<'a> LoadedHead<'a> {
    pub(super) fn new(
        head_cache: &'a HeadCache,
        namespace: &Namespace,
        stored: Arc<StoredHead>,
        consistency: Consistency,
    ) -> Self {
        let fetched_at = stored.fetched_at.filter(|_| consistency.max_staleness.is_none());
        let visible_at = fetched_at.map(|time| time + PENDING_SWAP_TIMEOUT.div_f64(CLOCK_RATE_MIN));
        Self { head_cache, slot: namespace.slot, stored, visible_at }
    }

    /// Completes when no node answers a new strong read from an earlier head.
    pub(crate) async fn wait_until_visible(self) -> VisibleHead {
        let HeadCache { runtime, ownership, .. } = self.head_cache;
        while let Some(visible_at) = self.visible_at
            && runtime.now() < visible_at
            && ownership.get_activation_time(self.slot).is_none()
        {
            runtime.sleep_until(visible_at).await;
        }
        VisibleHead(self.stored)
    }

    /// Returns the head at once, with the end of that wait. The caller must publish nothing that it
    /// has read before then.
    pub(crate) fn delegate_wait(self) -> (VisibleHead, Option<Instant>) {
        let has_lease = self.head_cache.ownership.get_activation_time(self.slot).is_some();
        (VisibleHead(self.stored), self.visible_at.filter(|_| !has_lease))
    }

    /// Runs `read` during that wait, and returns its result afterwards. `read` must publish rows
    /// only through its result.
    pub(crate) async fn read_rows<F: Future>(
        self,
        read: impl FnOnce(VisibleHead) -> F,
    ) -> F::Output {
        let output = read(VisibleHead(self.stored.clone())).await;
        self.wait_until_visible().await;
        output
    }
}
