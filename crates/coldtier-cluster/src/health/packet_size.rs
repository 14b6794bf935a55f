//! Tests whether a join has failed because large packets are lost.
//!
//! A joiner has no established connection to compare with, and a TLS handshake has large packets too. So
//! both sides of a failed join compare a new connection of each packet size.

use std::sync::Arc;

use coldtier_runtime::{Instant, Runtime, TaskClass};
use futures::future::join_all;
use parking_lot::Mutex;

use super::links::Links;
use crate::map::{Member, RoutingMap};
use crate::peer::{CONTROL_PATH, Message, SmallPackets};
use crate::timing::CONNECTION_CHECK_INTERVAL;
use crate::wire::create_peer_request;

/// A second comparison excludes a fault that has ended during the first.
const COMPARISON_COUNT: usize = 2;

pub(crate) struct PacketSizeChecker {
    runtime: Runtime,
    links: Arc<Links>,
    next_check_at: Mutex<Instant>,
}

impl PacketSizeChecker {
    pub(super) fn new(runtime: Runtime, links: Arc<Links>) -> Self {
        Self { next_check_at: Mutex::new(runtime.now()), runtime, links }
    }

    /// Changes to small packets if only those reach one of `peers`. Runs in the background, unless a check
    /// is recent.
    pub(crate) fn start_check(self: &Arc<Self>, map: &Arc<RoutingMap>, peers: &[&Member]) {
        let (mut next_check_at, now) = (self.next_check_at.lock(), self.runtime.now());
        if now < *next_check_at
            || !self.links.can_reduce_packet_size()
            || !self.links.admit_check(2 * peers.len())
        {
            return;
        }
        *next_check_at = now + CONNECTION_CHECK_INTERVAL;
        let (checker, map) = (self.clone(), map.clone());
        let peers = Vec::from_iter(peers.iter().copied().cloned());
        let check =
            async move { join_all(peers.iter().map(|peer| checker.check_peer(&map, peer))).await };
        self.runtime.spawn_scoped(TaskClass::Control, check).forget();
    }

    async fn check_peer(&self, map: &RoutingMap, peer: &Member) {
        let create_test = || create_peer_request(CONTROL_PATH, &Message::TestConnection);
        for _ in 0..COMPARISON_COUNT {
            let mut small_test = create_test();
            small_test.extensions_mut().insert(SmallPackets);
            if self.links.test_direct_link(map, peer, create_test()).await
                || !self.links.test_direct_link(map, peer, small_test).await
            {
                return;
            }
        }
        // Under congestion, a message of any size can be late.
        if !self.links.is_congested() {
            self.links.reduce_packet_size(map, peer);
        }
    }
}
