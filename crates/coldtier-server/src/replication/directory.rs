//! The nodes that serve each hot namespace, as this node last heard. Callers supply the time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coldtier_cluster::{Incarnation, Member, RoutingMap};
use coldtier_engine::NamespaceName;
use coldtier_runtime::Instant;
use http::{HeaderMap, HeaderName, HeaderValue};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// Holds a [`ServerList`] as JSON, in the responses of a hot namespace to peers.
pub(crate) const SERVERS_HEADER: HeaderName = HeaderName::from_static("x-coldtier-servers");

/// In a large cluster, a node forwards a query of a hot namespace only every few seconds.
const ENTRY_LIFETIME: Duration = Duration::from_secs(30);

/// The nodes that take the forwarded queries of one namespace.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ServerList {
    pub(super) servers: Vec<Incarnation>,
    /// A server whose load of the namespace exceeds this many cores forwards its clients' queries.
    pub(super) load_max: f64,
}

impl ServerList {
    /// Returns whether `node`, whose load of the namespace is `load`, should answer its clients.
    pub(crate) fn has_capacity(&self, node: Incarnation, load: f64) -> bool {
        self.has_server(node) && load <= self.load_max
    }

    /// Returns whether all servers are in a long load, and answer from storage. An entry node has too
    /// few queries in flight to see which of them is behind, so each server relays its queries.
    pub(crate) fn is_cold(&self) -> bool {
        self.load_max == 0.0
    }

    pub(crate) fn has_server(&self, node: Incarnation) -> bool {
        self.servers.contains(&node)
    }

    /// Returns the servers that are members of `map` and are neither draining nor slow.
    pub(crate) fn iter_members<'a>(&self, map: &'a RoutingMap) -> impl Iterator<Item = &'a Member> {
        let members = self.servers.iter().filter_map(|&server| map.find_member(server));
        members.filter(|member| !member.is_draining && !member.is_slow)
    }
}

/// The latest list of each hot namespace, and when it expires.
#[derive(Default)]
pub(crate) struct Directory(Mutex<BTreeMap<NamespaceName, (Arc<ServerList>, Instant)>>);

impl Directory {
    pub(crate) fn get_list(&self, name: &NamespaceName, now: Instant) -> Option<Arc<ServerList>> {
        let entries = self.0.lock();
        let (list, expires_at) = entries.get(name)?;
        (now < *expires_at).then(|| list.clone())
    }

    pub(super) fn set_list(&self, name: &NamespaceName, list: Option<ServerList>, now: Instant) {
        let mut entries = self.0.lock();
        let Some(list) = list else { return drop(entries.remove(name)) };
        if entries.insert(name.clone(), (Arc::new(list), now + ENTRY_LIFETIME)).is_none() {
            entries.retain(|_, (_, expires_at)| now < *expires_at);
        }
    }

    /// Adds the list of namespace `name` to the `headers` of a response to a peer.
    pub(crate) fn write_header(&self, name: &NamespaceName, headers: &mut HeaderMap, now: Instant) {
        let json = self.get_list(name, now).and_then(|list| serde_json::to_vec(&*list).ok());
        if let Some(value) = json.and_then(|json| HeaderValue::try_from(json).ok()) {
            headers.insert(SERVERS_HEADER, value);
        }
    }

    /// Adopts the list in the `headers` of a peer's response, or its absence.
    pub(crate) fn read_header(&self, name: &NamespaceName, headers: &HeaderMap, now: Instant) {
        let value = headers.get(SERVERS_HEADER);
        let list = value.and_then(|value| serde_json::from_slice(value.as_bytes()).ok());
        self.set_list(name, list, now);
    }
}
