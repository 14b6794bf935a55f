//! Detects a peer to which no connection can be opened, while the established ones continue.
//!
//! Heartbeats stay on established connections, but forwarded requests need new ones. So a failed
//! or late request starts a *check* of its peer. If that confirms the fault, this node closes its
//! connections to the peer, and the rules for a broken link apply. A fault that all nodes share, as of
//! name resolution, closes none: it would evict every node but one.
//!
//! The test messages are large, so the check also covers a link that loses only large packets.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use coldtier_runtime::{Runtime, TaskClass};
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::context::Context;
use crate::map::{Incarnation, Member, RoutingMap};
use crate::peer::Message;
use crate::timing::{
    CONNECTION_CHECK_INTERVAL, CONNECTION_TEST_INTERVAL, LINK_CHECK_TIMEOUT, SUSPICION_TIMEOUT,
};

/// A check compares the peer with other ones this many times.
const COMPARISON_COUNT: usize = 2;

const RUNNING_CHECK_COUNT_MAX: usize = 8;

/// The peers whose check is due.
pub(crate) struct FailedRequests {
    runtime: Runtime,
    peers: Mutex<BTreeSet<Incarnation>>,
    peer_added: Notify,
}

impl FailedRequests {
    pub(crate) fn new(runtime: Runtime) -> Self {
        Self { runtime, peers: Mutex::default(), peer_added: Notify::new() }
    }

    pub(crate) fn request_check(&self, peer: Incarnation) {
        if self.peers.lock().insert(peer) {
            self.peer_added.notify_one();
        }
    }

    /// Runs `exchange`. Requests a check of `peer` if it fails or is late.
    pub(crate) async fn observe_request<T, E>(
        &self,
        peer: Incarnation,
        exchange: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let mut exchange = std::pin::pin!(exchange);
        let overdue_at = self.runtime.now() + SUSPICION_TIMEOUT;
        let result = match self.runtime.run_until(overdue_at, &mut exchange).await {
            Ok(result) => result,
            Err(_) => {
                self.request_check(peer);
                exchange.await
            }
        };
        if result.is_err() {
            self.request_check(peer);
        }
        result
    }
}

pub(crate) async fn check_connections(context: Arc<Context>) {
    let requests = &context.peers.client.failed_requests;
    let (mut checks, mut start_times) = (FuturesUnordered::new(), BTreeMap::new());
    loop {
        tokio::select! {
            biased;
            Some(()) = checks.next() => {}
            () = requests.peer_added.notified() => {}
        }
        let now = context.runtime.now();
        start_times.retain(|_, &mut started_at| now - started_at < CONNECTION_CHECK_INTERVAL);
        for peer in std::mem::take(&mut *requests.peers.lock()) {
            if checks.len() < RUNNING_CHECK_COUNT_MAX && !start_times.contains_key(&peer) {
                start_times.insert(peer, now);
                checks.push(context.check_connection(peer).map(drop));
            }
        }
    }
}

impl Context {
    /// Returns `None` unless the fault is confirmed.
    async fn check_connection(&self, peer: Incarnation) -> Option<()> {
        let map = &self.get_map();
        let member = map.find_member(peer)?;
        // The failure detector covers a peer that does not answer at all.
        self.test_exchange(map, member, &Message::Heartbeat).await.then_some(())?;
        let can_connect = || self.test_exchange(map, member, &Message::TestConnection);
        // Failures before and after each comparison exclude a short fault that all nodes share.
        for _ in 0..COMPARISON_COUNT {
            if can_connect().await || !self.is_fault_confined(map, member).await {
                return None;
            }
        }
        let is_confirmed = !can_connect().await;
        // A draining node closes its port, and finishes its requests on the established connections.
        self.get_map().find_member(peer).filter(|member| is_confirmed && !member.is_draining)?;
        tracing::warn!(
            member.name,
            member.address,
            "new connections or large messages to a member fail"
        );
        self.peers.links.close_connections(map, member);
        Some(())
    }

    /// Returns whether the failure of a test concerns only the link to `peer`. Two nodes have no other
    /// link, but a shared failure of new connections would spare a large message on an established one.
    async fn is_fault_confined(&self, map: &RoutingMap, peer: &Member) -> bool {
        let exchange = self.peers.links.exchange_padded_heartbeat(map, peer);
        self.test_other_connections(map, peer).await
            || map.members.len() == 2
                && self.runtime.run_until(self.runtime.now() + LINK_CHECK_TIMEOUT, exchange).await
                    != Ok(true)
    }

    /// Returns whether this node can open a connection to a successor other than `peer`, or any
    /// of them can open one to this node.
    async fn test_other_connections(&self, map: &RoutingMap, peer: &Member) -> bool {
        let (incarnation, started_at) = (self.get_incarnation(), self.runtime.now());
        let test_member = |member| async move {
            let request = Message::RequestConnection { member: incarnation };
            self.test_exchange(map, member, &request).await
                && member != peer
                && self.test_exchange(map, member, &Message::TestConnection).await
        };
        let successors = map.get_ring_successors(incarnation).filter(|&member| member != peer);
        let outbound_tests = join_all(successors.chain([peer]).map(test_member));
        let (results, ()) =
            join(outbound_tests, self.runtime.sleep(CONNECTION_TEST_INTERVAL)).await;
        results.contains(&true) || self.state.read().connection_tested_at > started_at
    }

    /// Returns whether `member` answers `message` on the direct link.
    async fn test_exchange(&self, map: &RoutingMap, member: &Member, message: &Message) -> bool {
        let exchange = self.peers.links.exchange_message(map, None, member, message);
        self.runtime.run_until(self.runtime.now() + LINK_CHECK_TIMEOUT, exchange).await == Ok(true)
    }

    /// Handles [`Message::RequestConnection`].
    pub(crate) fn start_connection_test(&self, peer: Incarnation) {
        let (map, links, runtime) =
            (self.get_map(), self.peers.links.clone(), self.runtime.clone());
        let test = async move {
            let member = map.find_member(peer)?;
            let exchange = links.exchange_message(&map, None, member, &Message::TestConnection);
            runtime.run_until(runtime.now() + LINK_CHECK_TIMEOUT, exchange).await.ok()
        };
        self.runtime.spawn_scoped(TaskClass::Control, test).forget();
    }
}
