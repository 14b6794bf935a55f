//! Reads heads from storage into the cache. Concurrent requests share a read.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldtier_runtime::Instant;
use coldtier_storage::{RequestClass, RequestContext, StorageError};
use futures::future::{FutureExt, pending};

use super::HeadCache;
use crate::head::StoredHead;
use crate::namespace::{Namespace, SharedRead};
use crate::{EngineError, Result};

/// Overlapping reads of one head start at least this far apart. Without a lease, each query of a
/// burst would otherwise transfer the whole head. See `journal/failover.md`.
const HEAD_READ_INTERVAL: Duration = Duration::from_millis(25);

impl HeadCache {
    /// Reads the head with a request that is sent after this call begins.
    pub(crate) async fn read_head(
        &self,
        namespace: &Namespace,
        context: &RequestContext,
    ) -> Result<Arc<StoredHead>> {
        let is_absence_likely = context.class == RequestClass::Foreground
            && self.registry.was_last_head_absent.load(Ordering::Relaxed);
        self.read_head_and_markers(namespace, is_absence_likely, context).await
    }

    /// Like [`Self::read_head`]. An absent head needs its markers, which
    /// `is_absence_likely` moves into the same round trip.
    pub(crate) async fn read_head_and_markers(
        &self,
        namespace: &Namespace,
        is_absence_likely: bool,
        context: &RequestContext,
    ) -> Result<Arc<StoredHead>> {
        let (name, known) = (&namespace.name, namespace.get_cached_head());
        let (sent_at, is_first_read) = (self.runtime.now(), known.stored.etag.is_none());
        let evidence = Box::pin(self.catalog.read_head_evidence(name, context)).shared();
        let stored = tokio::select! {
            biased;
            result = self.catalog.fetch_verified_head(name, &known, evidence.clone(), context) => result?,
            never = evidence.clone().then(|_| pending()), if is_absence_likely && is_first_read => never,
        };
        if is_first_read {
            self.registry.was_last_head_absent.store(stored.etag.is_none(), Ordering::Relaxed);
        }
        namespace.adopt_etag(&known.stored, &stored);
        Ok(self.confirm_key(namespace, namespace.install_head(stored, sent_at)).await)
    }

    /// Like [`Self::read_head`], but accepts a store that has lost commits of the cached head.
    pub(crate) async fn reload_head(
        &self,
        namespace: &Namespace,
        context: &RequestContext,
    ) -> Result<Arc<StoredHead>> {
        let (known, sent_at) = (namespace.get_cached_head().stored, self.runtime.now());
        let stored = self.catalog.read_uncached_head(&namespace.name, context).await?;
        namespace.replace_lost_head(&known, &stored);
        Ok(self.confirm_key(namespace, namespace.install_head(stored, sent_at)).await)
    }

    /// Makes [`crate::head::Head::check_key`] of the result fail unless the key of `stored` is confirmed.
    pub(super) async fn confirm_key(
        &self,
        namespace: &Namespace,
        stored: Arc<StoredHead>,
    ) -> Arc<StoredHead> {
        if stored.head.has_confirmed_key(&self.key_ring) {
            return stored;
        }
        let Ok(unsealed) = Box::pin(stored.clone().unseal(&self.key_ring)).await else {
            return stored;
        };
        namespace.install_unsealed_head(&stored, &unsealed);
        unsealed
    }

    /// Reports whether `error` came from a segment that was collected after `stored` was replaced.
    /// If so, the newer head is cached and the caller starts again.
    pub(crate) async fn reload_if_collected(
        &self,
        namespace: &Namespace,
        stored: &StoredHead,
        error: &EngineError,
        context: &RequestContext,
    ) -> Result<bool> {
        if !matches!(error, EngineError::Storage(StorageError::NotFound { .. })) {
            return Ok(false);
        }
        *namespace.complete_segments.lock() = None;
        Ok(self.read_head(namespace, context).await?.head.log.sequence > stored.head.log.sequence)
    }

    /// Joins the read in flight if `is_shareable` accepts its send time, or else starts one. Returns
    /// the result and that send time.
    pub(super) async fn share_head_read(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        is_shareable: impl Fn(Instant) -> bool,
        context: &RequestContext,
    ) -> (Result<Arc<StoredHead>>, Instant) {
        let (future, sent_at) = {
            let mut shared_read = namespace.shared_read.lock();
            let in_flight =
                shared_read.as_ref().and_then(|read| Some((read.future.upgrade()?, read.sent_at)));
            match in_flight {
                Some((future, sent_at)) if is_shareable(sent_at) => (future, sent_at),
                previous => {
                    let earliest = previous.map(|(_, sent_at)| sent_at + HEAD_READ_INTERVAL);
                    let sent_at = self.runtime.now().max(earliest.unwrap_or_default());
                    let (head_cache, namespace, context) =
                        (self.clone(), namespace.clone(), context.clone());
                    let future = async move {
                        while head_cache.runtime.now() < sent_at {
                            head_cache.runtime.sleep_until(sent_at).await;
                        }
                        head_cache.read_head(&namespace, &context).await
                    };
                    let future = future.boxed().shared();
                    *shared_read = future.downgrade().map(|future| SharedRead { sent_at, future });
                    (future, sent_at)
                }
            }
        };
        // A commit may have followed the shared read and preceded this request.
        (future.await.map(|_| namespace.get_cached_head().stored), sent_at)
    }
}
