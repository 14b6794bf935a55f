//! Finds a route to each peer whose link is broken or slow.
//!
//! A late reply starts a *check* of the link: a heartbeat that is sent directly and, a little later,
//! through a few other members. Requests then take the route that answered first, with timeouts that
//! allow for its round trip. A relay uses its own route in turn. A healthy link has no checks.
//!
//! If the checks keep failing for a peer that stays a member, they become a *search*: they also try
//! random members, and each relay without a route starts a search of its own.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coldtier_runtime::{Instant, Runtime, TaskClass};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use http::{HeaderName, HeaderValue, Request, Response, StatusCode};
use parking_lot::Mutex;

use super::peer_state::{PeerHealth, REQUEST_ROUND_TRIP_COUNT, Route};
use super::peer_table::PeerTable;
use crate::map::{Change, Incarnation, Member, RoutingMap};
use crate::peer::{CONTROL_PATH, Message, SigningClient, TransportError};
use crate::timing::{LINK_CHECK_TIMEOUT, RELAY_DELAY, RELAY_DELAY_MAX, VETO_TIMEOUT};
use crate::wire::{create_peer_request, decode_message, pad_message};

/// Has a value for each node that a request has left before its current sender.
const RELAY_PATH_HEADER: HeaderName = HeaderName::from_static("x-coldtier-peer-relay-path");

/// Marks the heartbeats of a search, and holds its depth. A relay searches with one less, so that the
/// searches end after the last failed request.
const SEARCH_DEPTH_HEADER: HeaderName = HeaderName::from_static("x-coldtier-peer-search-depth");
const SEARCH_DEPTH_MAX: u8 = 8;

/// The relays of other routes that a check tries, and the random members that a search adds.
const KNOWN_RELAY_COUNT_MAX: usize = 4;
const RANDOM_RELAY_COUNT: usize = 16;

/// The searches that a node starts within [`LINK_CHECK_TIMEOUT`], however many peers are unreachable.
const SEARCH_COUNT_MAX: usize = 8;

/// The messages of a check through the successors, and of a search.
const CHECK_MESSAGE_COUNT: usize = 5;
const SEARCH_MESSAGE_COUNT: usize = CHECK_MESSAGE_COUNT + RANDOM_RELAY_COUNT;

/// At this interval a node may start one check of a suspect link that it cannot pay for. Frequent
/// attempts of a lower cost would otherwise keep it from ever finding a relay.
const UNPAID_CHECK_INTERVAL: Duration = Duration::from_secs(4);

/// The parameters of one check.
struct CheckPlan {
    started_at: Instant,
    relays: Vec<Incarnation>,
    /// The value of [`SEARCH_DEPTH_HEADER`].
    search_depth: Option<u8>,
}

/// Sends requests on the route that the peer table has for their target, and checks those routes.
pub(crate) struct Links {
    runtime: Runtime,
    client: Arc<SigningClient>,
    peer_table: Arc<PeerTable>,
    /// The start times of the recent searches.
    search_times: Mutex<Vec<Instant>>,
    unpaid_check_at: Mutex<Instant>,
}

impl Links {
    pub(crate) fn new(
        runtime: Runtime,
        client: Arc<SigningClient>,
        peer_table: Arc<PeerTable>,
    ) -> Self {
        Self {
            runtime,
            client,
            peer_table,
            search_times: Mutex::default(),
            unpaid_check_at: Mutex::default(),
        }
    }

    fn get_route(&self, member: &Member) -> Route {
        self.peer_table.read_peer(member.incarnation, PeerHealth::get_route)
    }

    /// Returns whether new connections to `member` have failed, or it may have been evicted for that.
    fn requires_connection_test(&self, map: &RoutingMap, member: &Member) -> bool {
        !map.has_member(member.incarnation)
            || self.peer_table.read_peer(member.incarnation, PeerHealth::is_refusing)
    }

    /// Sends `request` through `relay`, or else directly. A failure requests a connection check.
    fn send_on_route(
        &self,
        map: &RoutingMap,
        relay: Option<&Member>,
        target: &Member,
        request: Request<Bytes>,
    ) -> impl Future<Output = Result<Response<Bytes>, TransportError>> {
        let report_failure = |recipient| self.peer_table.request_connection_check(recipient);
        let report_cancellation = |recipient, duration| {
            self.peer_table.record_canceled_request(recipient, duration, self.runtime.now())
        };
        self.client.send_request(map, relay, target, request, report_failure, report_cancellation)
    }

    /// Returns the time to add to the wait for one reply on an established connection to `member`.
    pub(crate) fn get_reply_delay(&self, member: &Member) -> Duration {
        self.get_route(member).round_trip.max(self.get_local_timeout())
    }

    /// Returns the time to add to every timeout while all exchanges of this node are slow.
    pub(crate) fn get_local_timeout(&self) -> Duration {
        self.peer_table.get_extra_timeout(self.runtime.now())
    }

    pub(crate) fn is_congested(&self) -> bool {
        self.peer_table.is_congested(self.runtime.now())
    }

    /// Returns whether `attempt_count` requests may start that only a late reply has called for. They
    /// are free unless this node is congested, so that the loss of a zone cannot exhaust them.
    pub(crate) fn admit_attempts(&self, attempt_count: usize) -> bool {
        !self.is_congested() || self.runtime.get_attempt_budget().try_spend_attempts(attempt_count)
    }

    /// Likewise for the messages of a check, which no read waits for. They are free only without any delay.
    pub(super) fn admit_check(&self, message_count: usize) -> bool {
        !self.peer_table.has_recent_delay(self.runtime.now())
            || self.runtime.get_attempt_budget().try_spend_attempts(message_count)
    }

    /// Returns the time to add to the timeout of a request to `member`.
    pub(crate) fn get_extra_timeout(&self, member: &Member) -> Duration {
        (self.get_route(member).round_trip * REQUEST_ROUND_TRIP_COUNT).max(self.get_local_timeout())
    }

    /// Sleeps for `duration` and the local timeout, which may have grown by the end of the sleep.
    pub(super) async fn sleep_with_local_timeout(&self, duration: Duration) {
        let started_at = self.runtime.now();
        self.runtime.sleep(duration).await;
        let extra_timeout = self.get_local_timeout();
        if !extra_timeout.is_zero() {
            self.runtime.sleep_until(started_at + duration + extra_timeout).await;
        }
    }

    /// Sends `request` at most once, on the current route to `member`.
    pub(crate) async fn send_request(
        self: &Arc<Self>,
        map: &Arc<RoutingMap>,
        member: &Member,
        request: Request<Bytes>,
    ) -> Result<Response<Bytes>, TransportError> {
        let relay = self.select_relay(map, member);
        let request = self.pad_request(map, member, request);
        self.send_on_route(map, relay, member, request).await
    }

    /// Passes on a request of `sender`, on the current route to `target`. It never goes back to a node
    /// that it has left, so outdated routes form no loop.
    pub(crate) async fn relay_request(
        self: &Arc<Self>,
        map: &Arc<RoutingMap>,
        sender: Incarnation,
        target: &Member,
        mut request: Request<Bytes>,
    ) -> Result<Response<Bytes>, TransportError> {
        let encode_node = |node: Incarnation| {
            HeaderValue::try_from(node.to_string()).expect("an incarnation is a valid header value")
        };
        let search_depth = request.headers().get(SEARCH_DEPTH_HEADER);
        if let Some(depth @ 1..) = search_depth.and_then(|value| value.to_str().ok()?.parse().ok())
            && self.get_route(target) == Route::default()
        {
            self.start_check_or_search(map, target, Some(depth - 1));
        }
        request.headers_mut().append(RELAY_PATH_HEADER, encode_node(sender));
        let path = request.headers().get_all(RELAY_PATH_HEADER);
        let relay = (self.select_relay(map, target))
            .filter(|relay| !path.iter().any(|node| node == encode_node(relay.incarnation)));
        self.send_on_route(map, relay, target, request).await
    }

    /// Returns the relay of the current route to `member`, and keeps that route up to date.
    fn select_relay<'a>(
        self: &Arc<Self>,
        map: &'a Arc<RoutingMap>,
        member: &Member,
    ) -> Option<&'a Member> {
        let route = self.get_route(member);
        if route != Route::default() {
            self.start_check(map, member);
        }
        map.find_member(route.relay?).filter(|relay| !relay.is_draining)
    }

    /// Enlarges a membership message that decides whether a link, or a joiner, is fit for writes.
    fn pad_request(
        &self,
        map: &RoutingMap,
        member: &Member,
        request: Request<Bytes>,
    ) -> Request<Bytes> {
        let is_test = request.uri() == CONTROL_PATH
            && match decode_message(&request) {
                Ok(
                    Message::TestConnection | Message::Submit(Change::Join(_)) | Message::Join(..),
                ) => true,
                Ok(Message::Heartbeat | Message::Observe { .. }) => {
                    self.requires_connection_test(map, member)
                }
                _ => false,
            };
        if is_test { request.map(|body| pad_message(&body)) } else { request }
    }

    /// Checks the link to `member` in the background, unless a check is running or recent.
    pub(crate) fn start_check(self: &Arc<Self>, map: &Arc<RoutingMap>, member: &Member) {
        self.start_check_or_search(map, member, None);
    }

    /// `requested_depth` is that of a search on behalf of another node.
    fn start_check_or_search(
        self: &Arc<Self>,
        map: &Arc<RoutingMap>,
        member: &Member,
        requested_depth: Option<u8>,
    ) {
        let Some(sender) = *self.client.proven_incarnation.read() else { return };
        let (now, budget) = (self.runtime.now(), self.runtime.get_attempt_budget());
        let is_delayed = self.peer_table.has_recent_delay(now);
        let start_check = |health: &mut PeerHealth| {
            if !health.may_start_link_check(now) {
                return None;
            }
            // A node that joined on such a route would be evicted before its observers found one.
            let is_search_due = health.is_search_due(now);
            let search_depth = requested_depth
                .or(is_search_due.then_some(SEARCH_DEPTH_MAX))
                .filter(|_| map.has_member(sender) && map.has_member(member.incarnation));
            let is_search = search_depth.is_some() && self.try_admit_search(now);
            let message_count = if is_search { SEARCH_MESSAGE_COUNT } else { CHECK_MESSAGE_COUNT };
            if requested_depth.is_some() && !is_search
                || is_delayed
                    && !budget.try_spend_attempts(message_count)
                    && !(health.is_link_suspect(now) && self.try_admit_unpaid_check(now))
            {
                return None;
            }
            health.start_link_check(now);
            Some((health.get_route(), search_depth, is_search))
        };
        let Some((route, search_depth, is_search)) =
            self.peer_table.update_peer(member.incarnation, start_check)
        else {
            return;
        };

        // A member has connections to its successors already.
        let mut relays = Vec::from_iter(route.relay);
        relays.extend(map.get_ring_successors(sender).map(|relay| relay.incarnation));
        if map.has_member(sender) && map.has_member(member.incarnation) {
            let known_relays = self.peer_table.list_relays();
            relays.extend(self.sample_nodes(known_relays.into_iter(), KNOWN_RELAY_COUNT_MAX));
        }
        if is_search {
            let members = map.members.iter().map(|member| member.incarnation);
            relays.extend(self.sample_nodes(members, RANDOM_RELAY_COUNT));
        }
        let mut excluded = BTreeSet::from([sender, member.incarnation]);
        relays.retain(|&relay| excluded.insert(relay));
        let plan = CheckPlan { started_at: now, relays, search_depth };
        let (links, map, member) = (self.clone(), map.clone(), member.clone());
        let check = async move { links.check_link(&map, &member, &plan).await };
        self.runtime.spawn_scoped(TaskClass::Control, check).forget();
    }

    fn try_admit_unpaid_check(&self, now: Instant) -> bool {
        let mut started_at = self.unpaid_check_at.lock();
        let is_admitted = now - *started_at >= UNPAID_CHECK_INTERVAL;
        if is_admitted {
            *started_at = now;
        }
        is_admitted
    }

    fn try_admit_search(&self, now: Instant) -> bool {
        let mut times = self.search_times.lock();
        times.retain(|&started_at| now - started_at < LINK_CHECK_TIMEOUT);
        let is_admitted = times.len() < SEARCH_COUNT_MAX;
        times.extend(is_admitted.then_some(now));
        is_admitted
    }

    /// Returns up to `count` random ones of `nodes`.
    fn sample_nodes(
        &self,
        nodes: impl Iterator<Item = Incarnation>,
        count: usize,
    ) -> Vec<Incarnation> {
        let mut nodes = Vec::from_iter(nodes);
        if nodes.len() > count {
            nodes.sort_by_cached_key(|_| self.runtime.generate_u64());
            nodes.truncate(count);
        }
        nodes
    }

    async fn check_link(&self, map: &RoutingMap, member: &Member, plan: &CheckPlan) {
        let started_at = plan.started_at;
        let mut route = self.find_route(map, member, plan).await;
        // A single late reply may be due to a pause of either node.
        if let Some(first) = route.filter(|&route| route != Route::default()) {
            route = (self.find_route(map, member, plan).await)
                .map(|next| Route { round_trip: next.round_trip.min(first.round_trip), ..next });
        }
        let relay = route.and_then(|route| map.find_member(route.relay?));
        if let Some(relay) = relay {
            match self.get_route(member).relay {
                // The link is really broken, and its route must last although the budget is short.
                Some(_) => (0..CHECK_MESSAGE_COUNT)
                    .for_each(|_| self.runtime.get_attempt_budget().refund()),
                None => {
                    tracing::warn!(member.name, relay.name, "relaying around a broken or slow link")
                }
            }
        }
        self.peer_table
            .update_peer(member.incarnation, |health| health.finish_link_check(route, started_at));
    }

    async fn find_route(
        &self,
        map: &RoutingMap,
        member: &Member,
        plan: &CheckPlan,
    ) -> Option<Route> {
        let relays = (plan.relays.iter().filter_map(|&relay| map.find_member(relay)))
            .filter(|relay| !relay.is_draining);
        let attempts = FuturesUnordered::new();
        for relay in [None].into_iter().chain(relays.map(Some)) {
            attempts.push(self.measure_route(map, relay, member, plan.search_depth));
        }
        let mut routes = attempts.filter_map(std::future::ready);
        self.runtime.run_until(self.compute_check_deadline(), routes.next()).await.ok()?
    }

    fn compute_check_deadline(&self) -> Instant {
        self.runtime.now() + LINK_CHECK_TIMEOUT + self.get_local_timeout()
    }

    async fn measure_route(
        &self,
        map: &RoutingMap,
        relay: Option<&Member>,
        member: &Member,
        search_depth: Option<u8>,
    ) -> Option<Route> {
        if relay.is_some() {
            // On saturated cores a relay often overtakes the new connection of a working link.
            let is_doubtful = self.get_route(member).relay.is_none()
                && self.peer_table.has_recent_delay(self.runtime.now());
            self.sleep_with_local_timeout(if is_doubtful { RELAY_DELAY_MAX } else { RELAY_DELAY })
                .await;
        }
        let message = match relay.is_some() && self.requires_connection_test(map, member) {
            true => Message::TestConnection,
            false => Message::Heartbeat,
        };
        let (sent_at, mut request) =
            (self.runtime.now(), create_peer_request(CONTROL_PATH, &message));
        if let Some(depth) = search_depth {
            request.headers_mut().insert(SEARCH_DEPTH_HEADER, u16::from(depth).into());
        }
        if !self.exchange_request(map, relay, member, request).await {
            return None;
        }
        Some(match (relay, self.runtime.now() - sent_at) {
            (None, round_trip) if round_trip < VETO_TIMEOUT + self.get_local_timeout() => {
                Route::default()
            }
            (_, round_trip) => Route { relay: relay.map(|relay| relay.incarnation), round_trip },
        })
    }

    /// Returns whether `member` answers `message` when it passes through `relay`. There is no timeout.
    pub(crate) async fn exchange_message(
        &self,
        map: &RoutingMap,
        relay: Option<&Member>,
        member: &Member,
        message: &Message,
    ) -> bool {
        self.exchange_request(map, relay, member, create_peer_request(CONTROL_PATH, message)).await
    }

    /// Returns whether `member` answers `request` on the direct link within [`LINK_CHECK_TIMEOUT`].
    pub(super) async fn test_direct_link(
        &self,
        map: &RoutingMap,
        member: &Member,
        request: Request<Bytes>,
    ) -> bool {
        let exchange = self.exchange_request(map, None, member, request);
        self.runtime.run_until(self.compute_check_deadline(), exchange).await == Ok(true)
    }

    async fn exchange_request(
        &self,
        map: &RoutingMap,
        relay: Option<&Member>,
        member: &Member,
        request: Request<Bytes>,
    ) -> bool {
        let request = self.pad_request(map, member, request);
        let response = self.send_on_route(map, relay, member, request).await;
        // An older release does not know every message.
        response.is_ok_and(|response| {
            response.status().is_success() || response.status() == StatusCode::NOT_IMPLEMENTED
        })
    }

    /// Stops using the established connections to `member`, since no new one can be opened.
    pub(super) fn close_connections(self: &Arc<Self>, map: &Arc<RoutingMap>, member: &Member) {
        self.client.transport.close_control_connections(&member.address);
        let now = self.runtime.now();
        self.peer_table
            .update_peer(member.incarnation, |health| health.record_connection_refusal(now));
        self.start_check(map, member);
    }

    pub(super) fn can_reduce_packet_size(&self) -> bool {
        self.client.transport.can_reduce_packet_size()
    }

    /// Uses small packets to all peers, until this process ends. `peer` may be a joiner.
    pub(super) fn reduce_packet_size(&self, map: &RoutingMap, peer: &Member) {
        if self.can_reduce_packet_size() {
            tracing::warn!(peer.name, "large packets to a peer are lost; using small ones");
            let addresses = map.members.iter().chain([peer]).map(|node| node.address.as_str());
            self.client.transport.reduce_packet_size(&Vec::from_iter(addresses));
        }
    }

    /// Follows an eviction. If new connections have failed, this node must not rejoin on an old one.
    pub(crate) fn close_remaining_connections(&self, map: &RoutingMap) {
        if !self.peer_table.list_refusing_peers().is_empty() {
            let transport = &self.client.transport;
            map.members
                .iter()
                .for_each(|member| transport.close_control_connections(&member.address));
        }
    }
}
