//! Detects a peer to which no connection can be opened, while the established ones continue.
//!
//! Heartbeats stay on established connections, but forwarded requests need new ones. So a failed
//! or late request starts a *check* of its peer. If that confirms the fault, this node closes its
//! connections to the peer, and the rules for a broken link apply. A failure of new connections that all
//! nodes share, as of name resolution, closes none: it would evict every node but one.
//!
//! The test messages are large, so the check also covers links that lose only large packets. A node
//! then sends small ones. If that does not help, no connection carries a forwarded request, so the fault
//! counts even if all links share it.

use std::sync::Arc;

use coldtier_runtime::{Instant, Runtime, TaskClass};
use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;

use super::links::Links;
use super::peer_table::PeerTable;
use crate::map::{Incarnation, Member, RoutingMap};
use crate::peer::{CONTROL_PATH, Message};
use crate::timing::CONNECTION_TEST_INTERVAL;
use crate::view::View;
use crate::wire::{create_peer_request, pad_message};

/// A check compares the peer with other ones this many times.
const COMPARISON_COUNT: usize = 2;

/// The messages of one comparison.
const COMPARISON_MESSAGE_COUNT: usize = 16;

const RUNNING_CHECK_COUNT_MAX: usize = 8;

pub(crate) struct ConnectionChecker {
    pub(crate) runtime: Runtime,
    pub(crate) view: Arc<View>,
    pub(crate) peer_table: Arc<PeerTable>,
    pub(crate) links: Arc<Links>,
    /// When a peer last opened a connection to this node as a test.
    pub(crate) connection_tested_at: Mutex<Instant>,
}

impl ConnectionChecker {
    /// Runs the checks that the peer table requests.
    pub(crate) async fn check_connections(self: Arc<Self>) {
        let mut checks = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(_) = checks.next() => {}
                () = self.peer_table.connection_check_requested.notified() => {}
            }
            let count_max = RUNNING_CHECK_COUNT_MAX - checks.len();
            for peer in self.peer_table.start_connection_checks(count_max, self.runtime.now()) {
                checks.push(self.check_connection(peer));
            }
        }
    }

    /// While most successors fail, tests whether this node reaches the peers that reach it.
    pub(crate) fn record_peer_request(&self, sender: Incarnation) {
        if self.peer_table.get_successors_healthy_since().is_some() {
            return;
        }
        let (map, now) = (self.view.get_map(), self.runtime.now());
        let Some(member) = map.find_member(sender) else { return };
        self.links.start_check(&map, member);
        self.peer_table.update_peer(sender, |health| health.record_inbound_request(now));
        if !self.peer_table.list_refusing_peers().is_empty() {
            self.peer_table.request_connection_check(sender);
        }
    }

    /// Returns `None` unless the fault is confirmed.
    async fn check_connection(&self, peer: Incarnation) -> Option<()> {
        let map = &self.view.get_map();
        let member = map.find_member(peer).filter(|_| self.links.admit_check(2))?;
        // The failure detector covers a peer that does not answer at all.
        self.test_exchange(map, member, &Message::Heartbeat).await.then_some(())?;
        let can_connect = || self.test_exchange(map, member, &Message::TestConnection);
        if self.links.can_reduce_packet_size() {
            (!can_connect().await).then_some(())?;
            if self.loses_large_messages(map, member).await {
                self.links.reduce_packet_size(map, member);
            }
        }
        // Failures before and after each comparison exclude a short fault that all nodes share.
        for _ in 0..COMPARISON_COUNT {
            if can_connect().await
                || !self.links.admit_check(COMPARISON_MESSAGE_COUNT)
                || !self.is_link_fault(map, member).await
            {
                return None;
            }
        }
        let is_confirmed = !can_connect().await;
        // A draining node closes its port, and finishes its requests on the established connections.
        self.view
            .get_map()
            .find_member(peer)
            .filter(|member| is_confirmed && !member.is_draining)?;
        tracing::warn!(
            member.name,
            member.address,
            "new connections or large messages to a member fail"
        );
        self.links.close_connections(map, member);
        Some(())
    }

    /// Returns whether the failure of a test concerns the link to `peer`, and is no shared failure of new
    /// connections, which would spare a large message on an established one.
    async fn is_link_fault(&self, map: &RoutingMap, peer: &Member) -> bool {
        self.test_other_connections(map, peer).await || self.loses_large_messages(map, peer).await
    }

    async fn loses_large_messages(&self, map: &RoutingMap, peer: &Member) -> bool {
        let request =
            create_peer_request(CONTROL_PATH, &Message::Heartbeat).map(|body| pad_message(&body));
        !self.links.test_direct_link(map, peer, request).await
            // Under congestion, a message of any size can be late.
            && self.test_exchange(map, peer, &Message::Heartbeat).await
            && !self.links.is_congested()
    }

    /// Returns whether this node can open a connection to a successor other than `peer`, or any
    /// of them can open one to this node.
    async fn test_other_connections(&self, map: &RoutingMap, peer: &Member) -> bool {
        let (incarnation, started_at) = (self.view.get_incarnation(), self.runtime.now());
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
        results.contains(&true) || *self.connection_tested_at.lock() > started_at
    }

    async fn test_exchange(&self, map: &RoutingMap, member: &Member, message: &Message) -> bool {
        self.links.test_direct_link(map, member, create_peer_request(CONTROL_PATH, message)).await
    }

    /// Handles [`Message::TestConnection`].
    pub(crate) fn record_connection_test(&self) {
        *self.connection_tested_at.lock() = self.runtime.now();
    }

    /// Handles [`Message::RequestConnection`].
    pub(crate) fn start_connection_test(self: &Arc<Self>, peer: Incarnation) {
        let (checker, map) = (self.clone(), self.view.get_map());
        let test = async move {
            Some(
                checker.test_exchange(&map, map.find_member(peer)?, &Message::TestConnection).await,
            )
        };
        self.runtime.spawn_scoped(TaskClass::Control, test).forget();
    }
}
