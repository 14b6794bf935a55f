//! Sends heartbeats to a fixed number of members and reports those that fail.
//!
//! The cost per node does not depend on the size of the cluster. Two of a member's observers send it a
//! heartbeat at each tick, and the others at every second one while it answers.

use std::mem::replace;
use std::sync::Arc;

use coldtier_runtime::{Instant, Runtime};
use futures::FutureExt;
use futures::future::{OptionFuture, join, join_all};

use super::inbox::Inbox;
use crate::health::{BucketMonitor, Links, PeerClient, PeerTable};
use crate::map::{Member, RoutingMap};
use crate::peer::Message;
use crate::periodic::run_periodically;
use crate::timing::{HEARTBEAT_INTERVAL, HEARTBEAT_INTERVAL_MAX, SUSPICION_TIMEOUT};
use crate::view::View;

pub(crate) struct FailureDetector {
    pub(crate) runtime: Runtime,
    pub(crate) view: Arc<View>,
    pub(crate) peer_table: Arc<PeerTable>,
    pub(crate) links: Arc<Links>,
    pub(crate) peers: Arc<PeerClient>,
    pub(crate) buckets: Arc<BucketMonitor>,
    pub(crate) inbox: Arc<Inbox>,
}

impl FailureDetector {
    pub(crate) async fn detect_failures(self) {
        let (mut observed_at, mut is_full_round) = (Instant::default(), false);
        let start_tick = || {
            let now = self.runtime.now();
            self.peer_table.record_tick(now);
            let has_local_delay = self.peer_table.has_recent_delay(now);
            self.view.write_state().record_tick(has_local_delay, now);
            // A node that lacks CPU time sends fewer heartbeats, which leaves it more for its lease.
            let tick_delay = self.peer_table.get_tick_delay(now);
            let is_due = tick_delay.is_zero()
                || now - observed_at
                    >= (HEARTBEAT_INTERVAL + tick_delay * 3).min(HEARTBEAT_INTERVAL_MAX);
            let round = is_due.then(|| {
                is_full_round = !is_full_round || !tick_delay.is_zero();
                let previous_round = replace(&mut observed_at, now);
                self.observe_members((!is_full_round).then_some(previous_round), now)
            });
            OptionFuture::from(round).map(drop)
        };
        run_periodically(&self.runtime, HEARTBEAT_INTERVAL, start_tick).await;
    }

    /// Only primary observers repeat a heartbeat that has been answered since `previous_round`.
    async fn observe_members(&self, previous_round: Option<Instant>, now: Instant) {
        let (map, observer) = (self.view.get_map(), self.view.get_incarnation());
        let mut observed = map.list_observed_members(observer);
        let successor_count = map.get_ring_successors(observer).count().min(observed.len());
        // Their other observers may not need a new connection.
        for peer in self.peer_table.list_refusing_peers() {
            let member = map.find_member(peer).filter(|_| map.has_member(observer));
            let is_new = observed.iter().all(|(other, _)| other.incarnation != peer);
            observed.extend(member.filter(|_| is_new).map(|member| (member, true)));
        }
        let incarnations = Vec::from_iter(observed.iter().map(|(member, _)| member.incarnation));
        if let Some(sent_at) = previous_round {
            // Under a local delay, the reply may still be on its way.
            let is_prompt = self.peer_table.get_local_delay(now).is_zero();
            observed.retain(|&(member, is_primary)| {
                is_primary
                    || !self.peer_table.try_skip_heartbeat(member.incarnation, sent_at, now)
                        && is_prompt
            });
        }
        let suspects = self.peer_table.find_suspects(&incarnations, successor_count, now);
        let may_report = now >= self.view.read_state().suspicion_resumes_at;
        let heartbeats =
            join_all(observed.iter().map(|(member, _)| self.send_heartbeat(&map, member)));
        let report = async {
            if may_report && !suspects.is_empty() {
                self.inbox.submit_report(observer, &suspects).await;
            } else if may_report
                && !self.links.is_congested()
                && self.peer_table.has_silent_peer(&incarnations, now)
            {
                // The first voters may have failed together with that peer.
                self.inbox.find_coordinator(&map, &[]).await;
            }
        };
        join(heartbeats, report).await;
    }

    async fn send_heartbeat(&self, map: &Arc<RoutingMap>, member: &Member) {
        let (observer, sent_at) = (self.view.get_incarnation(), self.runtime.now());
        let message = match self.view.read_state().delays.get_round_trip(member.incarnation) {
            Some(round_trip) if map.has_profiles() => Message::Observe { observer, round_trip },
            _ => Message::Heartbeat,
        };
        let reply = self.peers.send(map, member, &message, SUSPICION_TIMEOUT);
        let Some(status) = reply.await else { return };
        let now = self.runtime.now();
        let (peer, round_trip) = (member.incarnation, now - sent_at);
        self.peer_table.record_round_trip(peer, round_trip, now);
        self.view.write_state().delays.record_heartbeat(peer, round_trip, status.delays, now);
        if status.is_operational() {
            self.peer_table.record_healthy_reply(member.incarnation, now);
        } else if !status.write_failure_duration.is_zero() {
            self.buckets.request_tests(now);
        } else if status.is_partitioned && map.members.len() == 2 {
            let test =
                self.links.exchange_message(map, Some(member), member, &Message::TestConnection);
            if self.runtime.run_until(now + SUSPICION_TIMEOUT, test).await == Ok(true) {
                self.peer_table.record_loopback_connection(member.incarnation, self.runtime.now());
            }
        }
    }
}
