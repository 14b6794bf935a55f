//! Sends heartbeats to a fixed number of members and reports those that fail.
//!
//! The cost per node does not depend on the size of the cluster.

use std::collections::BTreeMap;
use std::sync::Arc;

use coldtier_runtime::Instant;
use futures::future::{join, join_all};
use parking_lot::Mutex;

use super::coordinator::send_to_coordinator;
use super::run_periodically;
use crate::context::Context;
use crate::map::{Incarnation, Member, RoutingMap};
use crate::peer::Message;
use crate::timing::{HEARTBEAT_INTERVAL, SUSPICION_TIMEOUT};

struct Detector {
    context: Arc<Context>,
    /// For each observed member, its last healthy reply or else the start of the observation.
    healthy_at: Mutex<BTreeMap<Incarnation, Instant>>,
}

pub(super) async fn detect_failures(context: Arc<Context>) {
    let detector = Detector { context, healthy_at: Mutex::default() };
    run_periodically(&detector.context.runtime, HEARTBEAT_INTERVAL, || detector.run_tick()).await;
}

impl Detector {
    async fn run_tick(&self) {
        let now = self.context.runtime.now();
        self.context.state.write().record_tick(now);
        self.context.peers.remove_expired_probes(now);
        let (map, observer) = (self.context.get_map(), self.context.get_incarnation());
        let mut observed: Vec<_> = map.get_observed_members(observer).collect();
        let successor_count = observed.len();
        // Their other observers may not need a new connection.
        for peer in self.context.peers.links.list_refusing_peers() {
            let member = map.find_member(peer).filter(|_| map.has_member(observer));
            observed.extend(member.filter(|member| !observed.contains(member)));
        }
        let suspects = self.find_suspects(&observed, successor_count, now);
        let heartbeats = join_all(observed.iter().map(|member| self.send_heartbeat(&map, member)));
        let report = async {
            if !suspects.is_empty() {
                let message = Message::Report { observer, suspects: suspects.clone() };
                send_to_coordinator(&self.context, &suspects, message).await;
            }
        };
        join(heartbeats, report).await;
    }

    /// The first `successor_count` of `observed` are a random sample of the members.
    fn find_suspects(
        &self,
        observed: &[&Member],
        successor_count: usize,
        now: Instant,
    ) -> Vec<Incarnation> {
        let mut healthy_at = self.healthy_at.lock();
        healthy_at.retain(|&key, _| observed.iter().any(|member| member.incarnation == key));
        let suspects: Vec<_> = (observed.iter().map(|member| member.incarnation))
            .filter(|&member| now - *healthy_at.entry(member).or_insert(now) >= SUSPICION_TIMEOUT)
            .collect();
        let failed_count = (observed[..successor_count].iter())
            .filter(|member| suspects.contains(&member.incarnation))
            .count();
        let are_peers_healthy = successor_count > 0 && failed_count * 2 <= successor_count;
        let mut state = self.context.state.write();
        state.peers_healthy_since =
            are_peers_healthy.then(|| state.peers_healthy_since.unwrap_or(now));
        if now < state.suspicion_resumes_at { Vec::new() } else { suspects }
    }

    async fn send_heartbeat(&self, map: &Arc<RoutingMap>, member: &Member) {
        let reply = self.context.peers.send(map, member, &Message::Heartbeat, SUSPICION_TIMEOUT);
        let Some(status) = reply.await else { return };
        let now = self.context.runtime.now();
        if status.is_operational() {
            self.healthy_at.lock().insert(member.incarnation, now);
        } else if !status.write_failure_duration.is_zero() {
            self.context.state.write().write_check.request_tests(now);
        } else if status.is_cut_off && map.members.len() == 2 {
            let Context { peers, runtime, state, .. } = &*self.context;
            let test =
                peers.links.exchange_message(map, Some(member), member, &Message::TestConnection);
            if runtime.run_until(now + SUSPICION_TIMEOUT, test).await == Ok(true) {
                state.write().peer_connected_at = Some(runtime.now());
            }
        }
    }
}
