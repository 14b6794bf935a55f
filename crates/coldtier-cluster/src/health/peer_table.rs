//! The [`PeerHealth`] of every peer, and the conclusions that concern several peers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use coldtier_runtime::Instant;
use parking_lot::RwLock;
use tokio::sync::Notify;

use super::local_delay::LocalDelay;
use super::peer_state::{PeerHealth, REQUEST_ROUND_TRIP_COUNT};
use crate::map::Incarnation;
use crate::timing::SUSPICION_TIMEOUT;

#[derive(Default)]
pub(crate) struct PeerTable {
    peers: RwLock<BTreeMap<Incarnation, PeerHealth>>,
    /// Since when at least half of this node's successors have been healthy.
    successors_healthy_since: RwLock<Option<Instant>>,
    local_delay: RwLock<LocalDelay>,
    pub(super) connection_check_requested: Notify,
}

impl PeerTable {
    /// Returns the default value if `peer` has no entry.
    pub(super) fn read_peer<T: Default>(
        &self,
        peer: Incarnation,
        read: impl FnOnce(&PeerHealth) -> T,
    ) -> T {
        self.peers.read().get(&peer).map(read).unwrap_or_default()
    }

    /// `update` must not use this table or the view.
    pub(super) fn update_peer<T>(
        &self,
        peer: Incarnation,
        update: impl FnOnce(&mut PeerHealth) -> T,
    ) -> T {
        update(self.peers.write().entry(peer).or_default())
    }

    pub(crate) fn record_round_trip(&self, peer: Incarnation, duration: Duration, now: Instant) {
        self.local_delay.write().record_round_trip(peer, duration, now);
    }

    /// Records the `duration` of a successful poll of the map.
    pub(crate) fn record_poll(&self, duration: Duration, now: Instant) {
        self.local_delay.write().record_poll(duration, now);
    }

    /// Returns the delay that all exchanges of this node have. It is zero on a healthy node.
    pub(crate) fn get_local_delay(&self, now: Instant) -> Duration {
        self.local_delay.read().get_delay(now)
    }

    /// Returns whether the local delay has recently reached `CONGESTION_DELAY`.
    pub(crate) fn is_congested(&self, now: Instant) -> bool {
        self.local_delay.read().is_congested(now)
    }

    /// Returns whether this node has recently had any local delay, or late replies from several peers.
    pub(crate) fn has_recent_delay(&self, now: Instant) -> bool {
        self.local_delay.read().has_recent_delay(now)
    }

    /// Records how late a timer of the request threads was.
    pub(super) fn record_request_delay(&self, delay: Duration, now: Instant) {
        self.local_delay.write().record_request_delay(delay, now);
    }

    /// Returns whether the request threads' own backlog may be all that delays a request to `peer`.
    pub(crate) fn is_delay_explained(&self, peer: Incarnation, now: Instant) -> bool {
        let has_backlog = self.local_delay.read().has_request_backlog(now);
        has_backlog && !self.read_peer(peer, PeerHealth::has_unanswered_probe)
    }

    /// Returns the part of the local delay that a lack of CPU time causes.
    pub(crate) fn get_tick_delay(&self, now: Instant) -> Duration {
        self.local_delay.read().get_tick_delay(now)
    }

    /// Returns the time to add to the timeout of any request for the local delay.
    pub(crate) fn get_extra_timeout(&self, now: Instant) -> Duration {
        self.get_local_delay(now) * REQUEST_ROUND_TRIP_COUNT
    }

    /// Records a tick of the failure detector, and removes the results that have expired.
    pub(crate) fn record_tick(&self, now: Instant) {
        self.local_delay.write().record_tick(now);
        self.peers.write().retain(|_, health| health.expire_results(now));
    }

    /// Removes every entry, which cancels the probes that no caller awaits.
    pub(super) fn remove_all_peers(&self) {
        self.peers.write().clear();
    }

    /// Returns the relays of the current routes.
    pub(super) fn list_relays(&self) -> BTreeSet<Incarnation> {
        self.peers.read().values().filter_map(|health| health.get_route().relay).collect()
    }

    /// Returns the peers that refused new connections, and have not answered directly since.
    pub(crate) fn list_refusing_peers(&self) -> Vec<Incarnation> {
        let peers = self.peers.read();
        peers.iter().filter(|(_, health)| health.is_refusing()).map(|(&peer, _)| peer).collect()
    }

    pub(crate) fn request_connection_check(&self, peer: Incarnation) {
        if self.update_peer(peer, PeerHealth::request_connection_check) {
            self.connection_check_requested.notify_one();
        }
    }

    /// Records a request that its caller has canceled after `duration` without a reply.
    pub(super) fn record_canceled_request(
        &self,
        peer: Incarnation,
        duration: Duration,
        now: Instant,
    ) {
        if self.update_peer(peer, |health| health.record_canceled_request(duration, now)) {
            self.request_connection_check(peer);
        }
    }

    /// Consumes all requests for connection checks. Returns up to `count_max` peers whose check starts.
    pub(super) fn start_connection_checks(
        &self,
        count_max: usize,
        now: Instant,
    ) -> Vec<Incarnation> {
        let mut started = Vec::new();
        for (&peer, health) in self.peers.write().iter_mut() {
            if health.try_start_connection_check(started.len() < count_max, now) {
                started.push(peer);
            }
        }
        started
    }

    pub(crate) fn record_healthy_reply(&self, peer: Incarnation, now: Instant) {
        self.update_peer(peer, |health| health.record_healthy_reply(now));
    }

    /// Returns whether `peer` has sent a healthy reply since `sent_at`. If so, it counts as healthy now.
    pub(crate) fn try_skip_heartbeat(
        &self,
        peer: Incarnation,
        sent_at: Instant,
        now: Instant,
    ) -> bool {
        self.update_peer(peer, |health| health.try_skip_heartbeat(sent_at, now))
    }

    /// Records that `peer`, which cannot reach this node, has connected to its own address.
    pub(crate) fn record_loopback_connection(&self, peer: Incarnation, now: Instant) {
        self.update_peer(peer, |health| health.record_loopback_connection(now));
    }

    pub(crate) fn has_loopback_connection(&self, peer: Incarnation, now: Instant) -> bool {
        self.read_peer(peer, |health| health.has_loopback_connection(now))
    }

    /// Observes exactly the peers in `observed`, and returns those without a recent healthy reply. The
    /// first `successor_count` are a random sample of the members.
    pub(crate) fn find_suspects(
        &self,
        observed: &[Incarnation],
        successor_count: usize,
        now: Instant,
    ) -> Vec<Incarnation> {
        let timeout = SUSPICION_TIMEOUT + self.get_extra_timeout(now);
        let mut peers = self.peers.write();
        let unobserved = peers.iter_mut().filter(|(peer, _)| !observed.contains(peer));
        unobserved.for_each(|(_, health)| health.end_observation());
        let suspects: Vec<_> = (observed.iter().copied())
            .filter(|&peer| peers.entry(peer).or_default().continue_observation(now) >= timeout)
            .collect();
        drop(peers);
        let failed_count =
            observed[..successor_count].iter().filter(|peer| suspects.contains(peer)).count();
        let are_successors_healthy = successor_count > 0 && failed_count * 2 <= successor_count;
        let mut healthy_since = self.successors_healthy_since.write();
        *healthy_since = are_successors_healthy.then(|| healthy_since.unwrap_or(now));
        suspects
    }

    /// Returns whether one of `observed` is more than half way to becoming a suspect.
    pub(crate) fn has_silent_peer(&self, observed: &[Incarnation], now: Instant) -> bool {
        let get_silence = |&peer| self.update_peer(peer, |health| health.continue_observation(now));
        let silence_max = SUSPICION_TIMEOUT / 2 + self.get_extra_timeout(now);
        observed.iter().map(get_silence).any(|silence| silence > silence_max)
    }

    pub(super) fn get_successors_healthy_since(&self) -> Option<Instant> {
        *self.successors_healthy_since.read()
    }

    /// Returns whether this node reaches neither most of its successors nor a peer that reaches it.
    pub(super) fn is_partitioned(&self, now: Instant) -> bool {
        self.get_successors_healthy_since().is_none()
            && self.peers.read().values().any(|health| health.has_one_way_link(now))
    }
}
