//! Everything that this node knows about the health of one peer. Callers supply the time.

use std::mem::replace;
use std::time::Duration;

use coldtier_runtime::Instant;
use futures::FutureExt;
use futures::future::{RemoteHandle, Shared};

use crate::map::Incarnation;
use crate::peer::Status;
use crate::timing::{
    AVAILABILITY_TIMEOUT, CONNECTION_CHECK_INTERVAL, LEASE_DURATION, LINK_CHECK_INTERVAL,
    LINK_RETENTION, PROBE_REUSE_DURATION, SEARCH_DELAY, SUSPICION_TIMEOUT,
};

/// A request on a new TLS connection takes this many round trips.
pub(super) const REQUEST_ROUND_TRIP_COUNT: u32 = 3;

/// The default is a direct link whose round trip is negligible.
#[derive(Clone, Copy, Default, Debug, PartialEq)]
pub(super) struct Route {
    pub(super) relay: Option<Incarnation>,
    pub(super) round_trip: Duration,
}

/// The result of the latest link check. Any state can follow any other.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum LinkState {
    /// The direct link answers quickly, or has had no check.
    #[default]
    Healthy,
    /// The direct link is slow, or only a relay reaches the peer.
    Degraded(Route),
    /// No route has answered the consecutive checks that started from `since` to `checked_at`.
    Unreachable { since: Instant, checked_at: Instant },
}

#[derive(Clone, Copy)]
struct LinkCheck {
    started_at: Instant,
    is_running: bool,
}

pub(super) type ProbeResult = Shared<RemoteHandle<Option<Status>>>;

/// A request for the peer's status, which concurrent callers share.
#[derive(Clone)]
pub(super) struct Probe {
    started_at: Instant,
    /// The start of the first of the consecutive probes without a reply.
    pub(super) unanswered_since: Instant,
    timeout: Duration,
    pub(super) result: ProbeResult,
}

impl Probe {
    fn is_reusable(&self, now: Instant) -> bool {
        let is_pending = self.result.peek().is_none();
        now - self.started_at < if is_pending { self.timeout } else { PROBE_REUSE_DURATION }
    }
}

/// The default is a healthy peer, which needs no entry in the table.
#[derive(Default)]
pub(super) struct PeerHealth {
    link: LinkState,
    link_check: Option<LinkCheck>,
    /// Since when new connections fail, until the direct link answers again.
    refusing_since: Option<Instant>,
    /// The first and the latest of the peer's requests without a gap of [`SUSPICION_TIMEOUT`].
    inbound_period: Option<(Instant, Instant)>,
    /// The total duration of the canceled requests that have requested no check, and the end of the last.
    canceled_requests: Option<(Duration, Instant)>,
    is_connection_check_requested: bool,
    connection_checked_at: Option<Instant>,
    /// While this node observes the peer: its last healthy reply, or the start of the observation.
    healthy_at: Option<Instant>,
    /// When the peer, which cannot reach this node, last connected to its own address.
    loopback_connected_at: Option<Instant>,
    probe: Option<Probe>,
}

impl PeerHealth {
    pub(super) fn get_route(&self) -> Route {
        match self.link {
            LinkState::Degraded(route) => route,
            LinkState::Healthy | LinkState::Unreachable { .. } => Route::default(),
        }
    }

    /// Returns false while a link check is running or recent.
    pub(super) fn may_start_link_check(&self, now: Instant) -> bool {
        self.link_check
            .is_none_or(|check| !check.is_running && now - check.started_at >= LINK_CHECK_INTERVAL)
    }

    /// Returns whether the link needs a relay, or its probes have long been unanswered.
    pub(super) fn is_link_suspect(&self, now: Instant) -> bool {
        let is_silent = |probe: &Probe| now - probe.unanswered_since >= LEASE_DURATION;
        self.get_route().relay.is_some()
            || self.has_unanswered_probe() && self.probe.as_ref().is_some_and(is_silent)
    }

    pub(super) fn is_search_due(&self, now: Instant) -> bool {
        matches!(self.link, LinkState::Unreachable { since, .. } if now - since >= SEARCH_DELAY)
    }

    pub(super) fn start_link_check(&mut self, now: Instant) {
        self.link_check = Some(LinkCheck { started_at: now, is_running: true });
    }

    /// Records the `route` that answered the check from `started_at`, if any did.
    pub(super) fn finish_link_check(&mut self, route: Option<Route>, started_at: Instant) {
        let is_direct = route.is_some_and(|route| route.relay.is_none());
        self.refusing_since.take_if(|&mut since| is_direct && since < started_at);
        self.link = match (route, self.link) {
            (Some(route), _) if route == Route::default() => LinkState::Healthy,
            (Some(route), _) => LinkState::Degraded(route),
            (None, LinkState::Unreachable { since, .. }) => {
                LinkState::Unreachable { since, checked_at: started_at }
            }
            (None, _) => LinkState::Unreachable { since: started_at, checked_at: started_at },
        };
        if let Some(check) = &mut self.link_check {
            check.is_running = false;
        }
    }

    pub(super) fn record_inbound_request(&mut self, now: Instant) {
        let continued = self.inbound_period.filter(|&(_, end)| now - end < SUSPICION_TIMEOUT);
        self.inbound_period = Some((continued.map_or(now, |(start, _)| start), now));
    }

    /// Returns whether the peer's requests have arrived throughout a failed check, and ever since.
    pub(super) fn has_one_way_link(&self, now: Instant) -> bool {
        let LinkState::Unreachable { checked_at, .. } = self.link else { return false };
        self.inbound_period
            .is_some_and(|(start, end)| start <= checked_at && now - end < SUSPICION_TIMEOUT)
    }

    /// Returns whether the canceled requests have together waited as long as a late one. Clients with a
    /// short timeout would otherwise hide every fault.
    pub(super) fn record_canceled_request(&mut self, duration: Duration, now: Instant) -> bool {
        let total = duration + self.canceled_requests.map_or(Duration::ZERO, |(total, _)| total);
        self.canceled_requests = (total < SUSPICION_TIMEOUT).then_some((total, now));
        self.canceled_requests.is_none()
    }

    /// Returns false if a request is already pending.
    pub(super) fn request_connection_check(&mut self) -> bool {
        !replace(&mut self.is_connection_check_requested, true)
    }

    /// Consumes the request for a connection check. Returns whether the check starts, which requires
    /// `has_capacity` and that the previous one is not recent.
    pub(super) fn try_start_connection_check(&mut self, has_capacity: bool, now: Instant) -> bool {
        let is_started = replace(&mut self.is_connection_check_requested, false)
            && has_capacity
            && self.connection_checked_at.is_none_or(|at| now - at >= CONNECTION_CHECK_INTERVAL);
        if is_started {
            self.connection_checked_at = Some(now);
        }
        is_started
    }

    pub(super) fn record_connection_refusal(&mut self, now: Instant) {
        self.refusing_since = Some(now);
    }

    pub(super) fn is_refusing(&self) -> bool {
        self.refusing_since.is_some()
    }

    pub(super) fn record_loopback_connection(&mut self, now: Instant) {
        self.loopback_connected_at = Some(now);
    }

    pub(super) fn has_loopback_connection(&self, now: Instant) -> bool {
        self.loopback_connected_at.is_some_and(|at| now - at < LEASE_DURATION)
    }

    pub(super) fn record_healthy_reply(&mut self, now: Instant) {
        self.healthy_at = Some(now);
    }

    pub(super) fn try_skip_heartbeat(&mut self, sent_at: Instant, now: Instant) -> bool {
        let healthy_at = self.healthy_at.as_mut().filter(|healthy_at| **healthy_at > sent_at);
        healthy_at.map(|healthy_at| *healthy_at = now).is_some()
    }

    /// Starts or continues the observation. Returns the time since the last healthy reply in it.
    pub(super) fn continue_observation(&mut self, now: Instant) -> Duration {
        now - *self.healthy_at.get_or_insert(now)
    }

    pub(super) fn end_observation(&mut self) {
        self.healthy_at = None;
    }

    pub(super) fn has_unanswered_probe(&self) -> bool {
        self.probe.as_ref().is_some_and(|probe| !matches!(probe.result.peek(), Some(Some(_))))
    }

    /// Returns the current probe. If there is none, `start` returns the timeout and the result of one.
    pub(super) fn get_or_start_probe(
        &mut self,
        now: Instant,
        start: impl FnOnce() -> (Duration, ProbeResult),
    ) -> Probe {
        let unanswered_since = match &self.probe {
            Some(probe) if probe.is_reusable(now) => return probe.clone(),
            Some(probe) if !matches!(probe.result.clone().now_or_never(), Some(Some(_))) => {
                probe.unanswered_since
            }
            _ => now,
        };
        let (timeout, result) = start();
        self.probe.insert(Probe { started_at: now, unanswered_since, timeout, result }).clone()
    }

    /// Discards the results that have expired. Returns whether any state remains.
    pub(super) fn expire_results(&mut self, now: Instant) -> bool {
        if self.link_check.is_none_or(|check| now - check.started_at >= LINK_RETENTION) {
            (self.link, self.link_check) = (LinkState::Healthy, None);
            (self.refusing_since, self.inbound_period) = (None, None);
        }
        self.probe.take_if(|probe| now - probe.started_at >= probe.timeout + AVAILABILITY_TIMEOUT);
        self.connection_checked_at.take_if(|&mut at| now - at >= CONNECTION_CHECK_INTERVAL);
        self.canceled_requests.take_if(|&mut (_, at)| now - at >= LINK_RETENTION);
        self.link_check.is_some()
            || self.canceled_requests.is_some()
            || self.probe.is_some()
            || self.is_connection_check_requested
            || self.connection_checked_at.is_some()
            || self.healthy_at.is_some()
            || self.has_loopback_connection(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_instant(milliseconds: u64) -> Instant {
        Instant::from_origin(Duration::from_millis(milliseconds))
    }

    fn run_link_check(peer: &mut PeerHealth, route: Option<Route>, started_at_ms: u64) {
        peer.start_link_check(create_instant(started_at_ms));
        peer.finish_link_check(route, create_instant(started_at_ms));
    }

    fn create_relayed_route() -> Route {
        Route { relay: Some(Incarnation::from_bits(1)), round_trip: Duration::from_millis(5) }
    }

    #[test]
    fn consecutive_failed_checks_lead_to_a_search() {
        let mut peer = PeerHealth::default();
        run_link_check(&mut peer, None, 0);
        run_link_check(&mut peer, None, 2000);
        assert!(!peer.is_search_due(create_instant(3999)));
        assert!(peer.is_search_due(create_instant(4000)));
        run_link_check(&mut peer, Some(create_relayed_route()), 4000);
        assert_eq!(peer.get_route(), create_relayed_route());
        run_link_check(&mut peer, None, 5000);
        assert_eq!(peer.get_route(), Route::default());
        assert!(!peer.is_search_due(create_instant(8999)));
    }

    #[test]
    fn only_a_later_check_of_the_direct_link_ends_a_refusal() {
        let mut peer = PeerHealth::default();
        peer.record_connection_refusal(create_instant(500));
        run_link_check(&mut peer, Some(Route::default()), 0);
        run_link_check(&mut peer, Some(create_relayed_route()), 1000);
        assert!(peer.is_refusing());
        run_link_check(&mut peer, Some(Route::default()), 2000);
        assert!(!peer.is_refusing());
    }

    #[test]
    fn one_way_link_requires_requests_throughout_a_failed_check() {
        let mut peer = PeerHealth::default();
        peer.record_inbound_request(create_instant(100));
        run_link_check(&mut peer, None, 0);
        assert!(!peer.has_one_way_link(create_instant(200)));
        peer.record_inbound_request(create_instant(1000));
        run_link_check(&mut peer, None, 1000);
        assert!(peer.has_one_way_link(create_instant(1999)));
        assert!(!peer.has_one_way_link(create_instant(2000)));
    }

    #[test]
    fn results_expire_independently() {
        let mut peer = PeerHealth::default();
        run_link_check(&mut peer, Some(create_relayed_route()), 0);
        assert!(peer.request_connection_check());
        assert!(peer.try_start_connection_check(true, create_instant(9000)));
        assert!(peer.expire_results(create_instant(10_000)));
        assert_eq!(peer.get_route(), Route::default());
        assert!(peer.request_connection_check());
        assert!(!peer.try_start_connection_check(true, create_instant(13_999)));
        assert!(!peer.expire_results(create_instant(14_000)));
    }
}
