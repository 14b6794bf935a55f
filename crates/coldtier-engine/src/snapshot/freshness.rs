//! Decides whether a cached head may answer a read.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldtier_runtime::{Instant, Ticket};
use coldtier_storage::{RequestClass, RequestContext};
use futures::future::{OptionFuture, join};

use super::HeadCache;
use super::visibility::{LoadedHead, VisibleHead};
use crate::context::create_context;
use crate::head::StoredHead;
use crate::namespace::observer::MaintenanceEvent;
use crate::namespace::{CachedHead, Namespace};
use crate::{Consistency, EngineError, HeadId, NamespaceName, Result, STALENESS_MAX};

/// This node's clock may run 10% slower than the one on which a client measures staleness.
pub(crate) const CLOCK_RATE_MIN: f64 = 0.9;

/// With `validate_reads`, eventual queries rely on the lease only until a read has confirmed the head.
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);

/// A head that satisfies a [`Consistency`].
struct HeadLoad {
    stored: Arc<StoredHead>,
    /// The sequential storage requests that loading it waited for.
    round_trip_count: u64,
}

impl HeadCache {
    /// Returns a head that includes every write acknowledged before this call. It serves as the base
    /// of a swap, but may lack an unacknowledged write that a strong read has shown.
    pub(crate) async fn load_current_head(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        context: &RequestContext,
    ) -> Result<Arc<StoredHead>> {
        let get_activation = || self.get_leased_activation(namespace);
        let load =
            self.load_leased_head(namespace, get_activation, Consistency::default(), context);
        let is_absence_likely = self.registry.was_last_head_absent.load(Ordering::Relaxed)
            && namespace.get_cached_head().stored.etag.is_none();
        let prefetch_record =
            is_absence_likely.then(|| Box::pin(self.catalog.is_name_used(namespace, context)));
        let mut stored = join(load, OptionFuture::from(prefetch_record)).await.0?.stored;
        while stored.etag.is_none()
            && Box::pin(self.catalog.is_name_used(namespace, context)).await?
        {
            Box::pin(self.catalog.replace_absent_head(&namespace.name, context)).await?;
            stored = self.read_head(namespace, context).await?;
        }
        Ok(stored)
    }

    /// Under a lease, only this node acknowledges writes, and it installs their head first. So a head
    /// that was confirmed after the returned time is current, if it is read after this call.
    fn get_leased_activation(&self, namespace: &Namespace) -> Option<Instant> {
        let activated_at = self.ownership.get_activation_time(namespace.slot);
        activated_at.filter(|_| !self.config.validate_reads && !namespace.is_head_in_doubt())
    }

    /// Like [`Self::get_leased_activation`], if the cached head also has every unacknowledged write
    /// that a strong read has shown.
    fn get_fenced_activation(&self, namespace: &Namespace) -> Option<Instant> {
        self.get_leased_activation(namespace).filter(|&activated_at| {
            !self.has_overdue_swap(namespace)
                && self.is_fenced(&namespace.get_cached_head().stored, activated_at)
        })
    }

    /// Implements [`crate::Engine::confirm_leased_head`].
    pub(crate) fn confirm_leased_head(&self, name: &NamespaceName) -> Option<HeadId> {
        let namespace = self.registry.open_namespace(name);
        let activated_at = self.get_fenced_activation(&namespace)?;
        let CachedHead { stored, confirmed_at } = namespace.get_cached_head();
        (confirmed_at? > activated_at).then(|| stored.head.log.get_head_id())
    }

    /// Reports whether a read with this `confirmed_sequence` needs no head from storage.
    pub(crate) fn has_cached_head(&self, name: &NamespaceName, confirmed_sequence: u64) -> bool {
        let cached = self.registry.open_namespace(name).get_cached_head();
        cached.confirmed_at.is_some() && cached.stored.head.log.sequence >= confirmed_sequence
    }

    /// Returns a head that satisfies `consistency` for a request that arrived before this call, and
    /// the number of sequential storage requests for it.
    pub(crate) async fn load_head(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        consistency: Consistency,
        context: &RequestContext,
    ) -> Result<(LoadedHead<'_>, u64)> {
        let get_activation = || {
            self.get_fenced_activation(namespace).or_else(|| {
                self.start_fence(namespace);
                consistency.max_staleness.and(self.get_leased_activation(namespace))
            })
        };
        let loaded = self.load_leased_head(namespace, get_activation, consistency, context).await?;
        if loaded.round_trip_count > 0 {
            self.maintenance
                .send_event(MaintenanceEvent::HeadLoaded(namespace, &loaded.stored.head));
        } else if self.config.validate_reads {
            self.start_head_refresh(namespace);
        }
        Ok((LoadedHead::new(self, namespace, loaded.stored, consistency), loaded.round_trip_count))
    }

    /// Reads the head in the background if its confirmation is older than [`REFRESH_INTERVAL`].
    fn start_head_refresh(self: &Arc<Self>, namespace: &Arc<Namespace>) {
        let confirmed_at = namespace.get_cached_head().confirmed_at.unwrap_or_default();
        if self.runtime.now() - confirmed_at > REFRESH_INTERVAL
            && let Ok(refresh_guard) = namespace.refresh_lock.clone().try_lock_owned()
        {
            let (head_cache, namespace) = (self.clone(), namespace.clone());
            self.runtime.spawn(async move {
                let context = head_cache.create_query_context(&namespace.name);
                if head_cache.read_head(&namespace, &context).await.is_err() {
                    head_cache.runtime.sleep(REFRESH_INTERVAL).await;
                }
                drop(refresh_guard);
            });
        }
    }

    /// Like [`Self::load_head`], where a head that was confirmed after `get_activation()` is current.
    async fn load_leased_head(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        get_activation: impl FnOnce() -> Option<Instant>,
        consistency: Consistency,
        context: &RequestContext,
    ) -> Result<HeadLoad> {
        let arrived_at = self.runtime.now();
        let activated_at = get_activation();
        let is_current = |confirmed_at: Instant| confirmed_at > activated_at.unwrap_or(arrived_at);
        let is_recent = |confirmed_at: Instant| {
            consistency.max_staleness.is_some_and(|staleness| {
                arrived_at - confirmed_at < staleness.min(STALENESS_MAX).mul_f64(CLOCK_RATE_MIN)
            })
        };

        // Without a lease, an idle head is as recent as the last confirmation of its ownership term. Every
        // write that was acknowledged until then is installed, so read the period first.
        let confirmed_period = activated_at
            .is_none()
            .then(|| self.ownership.get_confirmed_period(namespace.slot))
            .flatten();
        let extend_confirmation = |time: Instant| match &confirmed_period {
            Some(period) if time > period.start => time.max(period.end),
            _ => time,
        };

        let CachedHead { stored, confirmed_at } = namespace.get_cached_head();
        let is_confirmed_by_peer = consistency
            .confirmed_sequence
            .is_some_and(|minimum| stored.head.log.sequence >= minimum);
        let mut loaded = match confirmed_at {
            // Renewing the confirmation lets eventual reads outlast the lease.
            Some(time) if activated_at.is_some() && is_current(time) => {
                HeadLoad { stored: namespace.install_head(stored, arrived_at), round_trip_count: 0 }
            }
            Some(time) if is_confirmed_by_peer || is_recent(extend_confirmation(time)) => {
                HeadLoad { stored, round_trip_count: 0 }
            }
            _ => {
                let is_shareable = |sent_at| is_current(sent_at) || is_recent(sent_at);
                let stored = match self.share_head_read(namespace, is_shareable, context).await {
                    // An earlier read may have spent its deadline in an outage that is now over.
                    (Err(_), sent_at) if sent_at < arrived_at => {
                        let is_shareable = |sent_at| sent_at > arrived_at;
                        self.share_head_read(namespace, is_shareable, context).await.0?
                    }
                    (result, _) => result?,
                };
                HeadLoad { stored, round_trip_count: 1 }
            }
        };

        let requested = consistency.min_snapshot_version;
        if loaded.stored.head.log.snapshot_version < requested {
            loaded.stored = self.read_head(namespace, context).await?;
            loaded.round_trip_count += 1;
        }
        loaded.stored = self.confirm_key(namespace, loaded.stored).await;
        match loaded.stored.head.log.snapshot_version {
            current if current < requested => {
                Err(EngineError::VersionNotReached { requested, current })
            }
            _ => Ok(loaded),
        }
    }

    /// Returns the current head of namespace `name`, on behalf of a reader.
    pub(crate) async fn get_current_head(
        self: &Arc<Self>,
        name: &NamespaceName,
    ) -> Result<VisibleHead> {
        let namespace = self.registry.open_namespace(name);
        let context = self.create_query_context(name);
        let (loaded, _) = self.load_head(&namespace, Consistency::default(), &context).await?;
        Ok(loaded.wait_until_visible().await)
    }

    /// Implements [`crate::Engine::read_snapshot_version`]. No client sees the result, so it need not
    /// be visible.
    pub(crate) async fn read_snapshot_version(
        self: &Arc<Self>,
        name: &NamespaceName,
    ) -> Result<u64> {
        let (namespace, context) =
            (self.registry.open_namespace(name), self.create_query_context(name));
        self.load_head(&namespace, Consistency::default(), &context).await?;
        Ok(namespace.get_cached_head().stored.head.log.snapshot_version)
    }

    /// Creates the context of storage requests that a reader of `name` waits for.
    pub(crate) fn create_query_context(&self, name: &NamespaceName) -> RequestContext {
        let deadline = self.runtime.now() + self.config.query_timeout;
        let deadline =
            Ticket::get_current().map_or(deadline, |ticket| ticket.get_deadline().min(deadline));
        let context = create_context(name, RequestClass::Foreground, deadline);
        // As a tenant of their own, a namespace's queries cannot starve its commits.
        RequestContext { tenant: !context.tenant, is_sheddable: true, ..context }
    }
}
