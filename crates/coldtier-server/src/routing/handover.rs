//! Fills the caches of a slot's next owner before the slot moves. See `journal/handover.md`.
//!
//! Nothing here affects an answer: if a message is lost, the first queries are cold.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use coldtier_cluster::SlotTransfer;
use coldtier_engine::NamespaceName;
use coldtier_runtime::Instant;
use futures::future::join_all;
use futures::{FutureExt, StreamExt, stream};

use super::Routing;
use super::peer::PeerMessage;

/// A namespace is handed over if it was used within this duration.
const RECENT_USE_DURATION: Duration = Duration::from_secs(15 * 60);

/// Bounds a message to about 4 MiB. The least recently used namespaces are left out.
const NAMESPACE_COUNT_MAX: usize = 32_768;

/// A join waits this long for the lists of the current owners.
const LIST_TIMEOUT: Duration = Duration::from_millis(500);

/// The time from the end of a preload within which its slots are expected to move.
const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(15);

/// A read that is sent at the very instant of an activation does not count as following it.
const CLOCK_RESOLUTION: Duration = Duration::from_micros(1);

/// At 80 ms a read, this loads 1,600 heads a second.
const NAMESPACE_CONCURRENCY: usize = 128;

impl Routing {
    /// Joins the cluster, and again after each eviction. It first caches the namespaces that this
    /// node is going to own.
    pub(crate) async fn preload_and_join(self: Arc<Self>) {
        loop {
            let transfers = self.cluster.predict_join().await;
            let deadline = self.runtime.now() + self.handover_timeout;
            self.preload_namespaces(self.collect_namespaces(transfers).await, deadline).await;
            self.cluster.join();
        }
    }

    async fn collect_namespaces(&self, transfers: Vec<SlotTransfer>) -> Vec<NamespaceName> {
        let deadline = self.runtime.now() + LIST_TIMEOUT;
        let request_list = async |SlotTransfer { peer, slot_indexes }| {
            let message = PeerMessage::ListNamespaces { slot_indexes };
            self.send_message(&peer, &message, deadline).await.unwrap_or_default()
        };
        interleave_lists(join_all(transfers.into_iter().map(request_list)).await)
    }

    /// Waits until the successors of this node have cached its namespaces.
    pub(crate) async fn preload_successors(&self) {
        let (recent_names, timeout) = (self.list_recent_namespaces(), self.handover_timeout);
        let deadline = self.runtime.now() + timeout;
        let preload = async |SlotTransfer { peer, slot_indexes }| {
            let names = self.select_namespaces(&recent_names, &slot_indexes);
            if !names.is_empty() {
                let message = PeerMessage::Preload { names, timeout };
                self.send_message::<()>(&peer, &message, deadline).await;
            }
        };
        join_all(self.cluster.predict_drain().into_iter().map(preload)).await;
    }

    pub(super) fn list_recent_namespaces(&self) -> Vec<NamespaceName> {
        self.engine.list_recent_namespaces(RECENT_USE_DURATION)
    }

    /// Returns the first `names` that belong to `slot_indexes`.
    pub(super) fn select_namespaces(
        &self,
        names: &[NamespaceName],
        slot_indexes: &BTreeSet<usize>,
    ) -> Vec<NamespaceName> {
        let map = self.cluster.get_map();
        (names.iter())
            .filter(|name| slot_indexes.contains(&map.get_slot_index(name.compute_slot())))
            .take(NAMESPACE_COUNT_MAX)
            .cloned()
            .collect()
    }

    /// Caches `names` in order until `deadline`, and revalidates them when their slots arrive.
    pub(super) async fn preload_namespaces(
        self: &Arc<Self>,
        names: Vec<NamespaceName>,
        deadline: Instant,
    ) {
        if names.is_empty() {
            return;
        }
        let (routing, expected_names) = (self.clone(), names.clone());
        self.runtime.spawn(async move {
            let revalidate = routing.revalidate_on_activation(expected_names);
            let _ = routing.runtime.run_until(deadline + ACTIVATION_TIMEOUT, revalidate).await;
        });

        let (namespace_count, started_at) = (names.len(), self.runtime.now());
        let preload =
            stream::iter(names).for_each_concurrent(NAMESPACE_CONCURRENCY, |name| async move {
                if let Err(error) = self.engine.preload_namespace(&name).await {
                    tracing::debug!(%name, %error, "cannot preload a namespace");
                }
            });
        let is_complete = self.runtime.run_until(deadline, preload.boxed()).await.is_ok();
        let duration = self.runtime.now() - started_at;
        tracing::info!(namespace_count, is_complete, ?duration, "preloaded namespaces");
    }

    /// A lease covers only heads that were read after its activation. Reading them at once saves
    /// each namespace's next query that round trip, and finds segments written since the preload.
    async fn revalidate_on_activation(&self, mut names: Vec<NamespaceName>) {
        while !names.is_empty() {
            let key_slots: Vec<_> = names.iter().map(NamespaceName::compute_slot).collect();
            self.cluster.wait_for_any_lease(&key_slots).await;
            let is_leased = |name: &mut NamespaceName| {
                self.cluster.get_activation_time(name.compute_slot()).is_some()
            };
            let leased_names: Vec<_> = names.extract_if(.., is_leased).collect();
            self.runtime.sleep(CLOCK_RESOLUTION).await;
            let revalidate = |name| async move { drop(self.engine.warm_cache(&name).await) };
            stream::iter(leased_names).for_each_concurrent(NAMESPACE_CONCURRENCY, revalidate).await;
        }
    }
}

/// Returns the first element of every list, then the second of every list, and so on.
fn interleave_lists(lists: Vec<Vec<NamespaceName>>) -> Vec<NamespaceName> {
    let mut ranked: Vec<_> =
        lists.into_iter().flat_map(|list| list.into_iter().enumerate()).collect();
    ranked.sort_by_key(|&(rank, _)| rank);
    ranked.into_iter().map(|(_, name)| name).collect()
}
