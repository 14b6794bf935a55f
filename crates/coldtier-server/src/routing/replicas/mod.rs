//! Spreads the queries of a hot namespace over several nodes. See `journal/replicas.md`.
//!
//! The owner derives a count of serving nodes from the load and states it in its responses. Every
//! node computes the same replicas from that count. The count is only a hint: an answer's freshness
//! depends on [`follower`] alone.

mod counts;
mod follower;

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::response::Response;
use coldtier_cluster::{Incarnation, Member, RoutingMap};
use coldtier_engine::NamespaceName;
use http::HeaderName;
use parking_lot::Mutex;

use super::Routing;
use counts::ServerCounts;
use follower::Follower;
pub(super) use follower::HeadCheck;

/// Holds the number of nodes that serve the namespace, including the owner, if that exceeds one.
pub(super) const SERVER_COUNT_HEADER: HeaderName = HeaderName::from_static("x-coldtier-servers");

/// The hot namespaces that this node knows of.
#[derive(Default)]
pub(crate) struct Replicas {
    counts: Mutex<ServerCounts>,
    followers: Mutex<BTreeMap<NamespaceName, Follower>>,
}

impl Routing {
    /// Returns a random replica for a query, or `None` for the owner. A replica never chooses
    /// another one: it answers itself, or leaves the query to the owner while it loads.
    pub(super) fn choose_replica<'a>(
        &self,
        map: &'a RoutingMap,
        name: &NamespaceName,
    ) -> Option<&'a Member> {
        let replicas = self.list_replicas(map, name);
        if replicas.is_empty() || self.is_among(&replicas) {
            return None;
        }
        replicas.get(self.runtime.generate_u64() as usize % (replicas.len() + 1)).copied()
    }

    /// Adds the count of serving nodes to a `response` that this node has computed.
    pub(super) fn announce_server_count(&self, name: &NamespaceName, response: &mut Response) {
        let count = self.report_load(name, None);
        if count > 1 {
            response.headers_mut().insert(SERVER_COUNT_HEADER, count.into());
        }
    }

    /// Learns the count from a peer's `response`, and becomes a replica if it selects this node.
    pub(super) fn learn_server_count(self: &Arc<Self>, name: &NamespaceName, response: &Response) {
        let header = response.headers().get(SERVER_COUNT_HEADER);
        let Some(count) = header.and_then(|value| value.to_str().ok()?.parse().ok()) else {
            return;
        };
        self.replicas.counts.lock().set_count(name, count, self.runtime.now());
        if self.is_replica(name) {
            self.start_follower(name);
        }
    }

    /// Returns the count of serving nodes. On the owner, it first updates the count from its own
    /// load and that of a `replica`.
    fn report_load(&self, name: &NamespaceName, replica: Option<(Incarnation, f64)>) -> usize {
        let (own_load, heavy_load) =
            (self.fairness.get_read_load(name), self.fairness.get_heavy_load());
        let now = self.runtime.now();
        let count = self.replicas.counts.lock().get_count(name, now);
        if count == 1 && own_load <= heavy_load {
            return 1;
        }
        let incarnation = self.cluster.get_incarnation();
        if self.cluster.get_map().get_slot(name.compute_slot()).owner != Some(incarnation) {
            return count;
        }
        let loads = replica.into_iter().chain([(incarnation, own_load)]);
        let shares = loads.map(|(node, load)| (node, load / heavy_load));
        self.replicas.counts.lock().update_count(name, shares, now)
    }

    fn list_replicas<'a>(&self, map: &'a RoutingMap, name: &NamespaceName) -> Vec<&'a Member> {
        let count = self.replicas.counts.lock().get_count(name, self.runtime.now());
        map.select_replicas(name.compute_slot(), count - 1)
    }

    fn is_replica(&self, name: &NamespaceName) -> bool {
        self.is_among(&self.list_replicas(&self.cluster.get_map(), name))
    }

    fn is_among(&self, members: &[&Member]) -> bool {
        let incarnation = self.cluster.get_incarnation();
        members.iter().any(|member| member.incarnation == incarnation)
    }
}
