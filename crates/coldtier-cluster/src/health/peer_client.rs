//! Sends membership messages and probes, with the routes and timeouts that each peer's health implies.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::{Runtime, TaskClass};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::links::Links;
use super::packet_size::PacketSizeChecker;
use super::peer_state::Probe;
use super::peer_table::PeerTable;
use crate::map::{Incarnation, Member, RoutingMap};
use crate::peer::{CONTROL_PATH, Message, Status};
use crate::timing::{
    AVAILABILITY_TIMEOUT, CONGESTED_SILENCE_TIMEOUT, FAN_OUT_INTERVAL, PROBE_ATTEMPT_COUNT,
    PROBE_REPEAT_INTERVAL, PROBE_TIMEOUT, VETO_TIMEOUT,
};
use crate::wire::{create_peer_request, extract_reply};

/// A message to many members is sent in batches of this size. Each may need a new connection, whose
/// handshake occupies the thread that renews the lease.
pub(crate) const FAN_OUT_BATCH_SIZE: usize = 64;

/// Returns the delay of the request at `index` in a message to many members.
fn compute_fan_out_delay(index: usize) -> Duration {
    FAN_OUT_INTERVAL * (index / FAN_OUT_BATCH_SIZE) as u32
}

/// Returns the first reply. Each of `attempts` starts when the previous one fails or is overdue.
async fn race_attempts<F: Future<Output = Option<Status>>>(
    runtime: &Runtime,
    attempts: [F; PROBE_ATTEMPT_COUNT],
    interval: Duration,
) -> Option<Status> {
    let mut pending = FuturesUnordered::new();
    for attempt in attempts {
        pending.push(attempt);
        let reply = runtime.run_until(runtime.now() + interval, pending.next());
        if let Ok(Some(Some(status))) = reply.await {
            return Some(status);
        }
    }
    pending.filter_map(std::future::ready).next().await
}

/// The client for [`CONTROL_PATH`].
pub(crate) struct PeerClient {
    pub(crate) runtime: Runtime,
    pub(crate) peer_table: Arc<PeerTable>,
    pub(crate) links: Arc<Links>,
    pub(crate) packet_size: Arc<PacketSizeChecker>,
}

/// A probe's task keeps the table alive, so dropping the table would not cancel it.
impl Drop for PeerClient {
    fn drop(&mut self) {
        self.peer_table.remove_all_peers();
    }
}

impl PeerClient {
    pub(crate) fn new(runtime: Runtime, peer_table: Arc<PeerTable>, links: Arc<Links>) -> Self {
        let packet_size = Arc::new(PacketSizeChecker::new(runtime.clone(), links.clone()));
        Self { runtime, peer_table, links, packet_size }
    }

    /// Sends `message`. Yields `None` unless the incarnation of `member` answers within `timeout`,
    /// which a slow link extends.
    pub(crate) fn send(
        &self,
        map: &Arc<RoutingMap>,
        member: &Member,
        message: &Message,
        timeout: Duration,
    ) -> impl Future<Output = Option<Status>> + use<> {
        let request = create_peer_request(CONTROL_PATH, message);
        let (runtime, links) = (self.runtime.clone(), self.links.clone());
        let (map, member) = (map.clone(), member.clone());
        async move {
            let (sent_at, timeout) = (runtime.now(), timeout + links.get_extra_timeout(&member));
            let mut exchange = std::pin::pin!(links.send_request(&map, &member, request));
            let mut result = tokio::select! {
                biased;
                result = &mut exchange => Some(result),
                () = links.sleep_with_local_timeout(VETO_TIMEOUT) => None,
            };
            if !matches!(result, Some(Ok(_))) {
                links.start_check(&map, &member);
            }
            if result.is_none() {
                result = runtime.run_until(sent_at + timeout, exchange).await.ok();
            }
            Status::decode(&extract_reply(&member.address, result?.ok()?)?, &map)
                .filter(|status| status.incarnation == member.incarnation)
        }
    }

    /// Fetches the status of `member` on the control thread. Concurrent callers share one request.
    pub(crate) fn probe(
        &self,
        map: &Arc<RoutingMap>,
        member: &Member,
    ) -> impl Future<Output = Option<Status>> + use<> {
        self.start_probe(map, member).result
    }

    /// Like [`Self::probe`], but ends once `member` has been silent for [`AVAILABILITY_TIMEOUT`].
    pub(crate) fn probe_availability(
        &self,
        map: &Arc<RoutingMap>,
        member: &Member,
    ) -> impl Future<Output = Option<Status>> + use<'_> {
        let Probe { unanswered_since, result, .. } = self.start_probe(map, member);
        let timeout = AVAILABILITY_TIMEOUT + self.links.get_reply_delay(member);
        self.runtime.run_until(unanswered_since + timeout, result).map(|result| result.ok()?)
    }

    fn start_probe(&self, map: &Arc<RoutingMap>, member: &Member) -> Probe {
        let timeout = PROBE_TIMEOUT + self.links.get_extra_timeout(member);
        let interval = PROBE_REPEAT_INTERVAL + self.links.get_reply_delay(member);
        let spawn_probe = || {
            let attempts = [(); PROBE_ATTEMPT_COUNT]
                .map(|()| self.send(map, member, &Message::Heartbeat, PROBE_TIMEOUT));
            let runtime = self.runtime.clone();
            let request = async move {
                let reply = race_attempts(&runtime, attempts, interval);
                runtime.run_until(runtime.now() + timeout, reply).await.ok()?
            };
            (timeout, self.runtime.spawn_scoped(TaskClass::Control, request).shared())
        };
        self.peer_table.update_peer(member.incarnation, |health| {
            health.get_or_start_probe(self.runtime.now(), spawn_probe)
        })
    }

    /// Probes `members` and returns the statuses of those that answer, stopping at `count_max`
    /// answers or `timeout` after the last request.
    pub(crate) async fn collect_statuses(
        &self,
        map: &Arc<RoutingMap>,
        members: Vec<&Member>,
        count_max: usize,
        timeout: Duration,
    ) -> BTreeMap<Incarnation, Status> {
        let extra_timeout = members.iter().map(|member| self.links.get_extra_timeout(member)).max();
        let timeout = timeout + extra_timeout.unwrap_or_default();
        let deadline = self.runtime.now() + compute_fan_out_delay(members.len()) + timeout;
        let mut probes = FuturesUnordered::new();
        for (index, member) in members.into_iter().enumerate() {
            probes.push(async move {
                self.wait_for_batch(index).await;
                self.probe(map, member).await
            });
        }
        let mut statuses = BTreeMap::new();
        let collect = async {
            while statuses.len() < count_max
                && let Some(result) = probes.next().await
            {
                statuses.extend(result.map(|status| (status.incarnation, status)));
            }
        };
        let _ = self.runtime.run_until(deadline, collect).await;
        statuses
    }

    /// Returns those of `members` that do not answer, or stops when only `tolerated_count` are left. A
    /// congested node keeps probing them, since its own probes delay each other.
    pub(crate) async fn find_silent_members<'a>(
        &self,
        map: &Arc<RoutingMap>,
        mut members: Vec<&'a Member>,
        tolerated_count: usize,
    ) -> Vec<&'a Member> {
        let deadline = self.runtime.now() + CONGESTED_SILENCE_TIMEOUT;
        loop {
            let (retry_at, count_max) =
                (self.runtime.now() + PROBE_TIMEOUT, members.len().saturating_sub(tolerated_count));
            let statuses =
                self.collect_statuses(map, members.clone(), count_max, PROBE_TIMEOUT).await;
            members.retain(|member| !statuses.contains_key(&member.incarnation));
            if statuses.len() == count_max
                || !self.links.is_congested()
                || self.runtime.now() >= deadline
            {
                return members;
            }
            self.runtime.sleep_until(retry_at).await;
        }
    }

    /// Sends `message` to `members`, and waits up to `timeout` for each reply.
    pub(crate) async fn send_to_all(
        &self,
        map: &Arc<RoutingMap>,
        members: Vec<&Member>,
        message: &Message,
        timeout: Duration,
    ) {
        let requests = FuturesUnordered::new();
        for (index, member) in members.into_iter().enumerate() {
            requests.push(async move {
                self.wait_for_batch(index).await;
                self.send(map, member, message, timeout).await;
            });
        }
        requests.collect().await
    }

    async fn wait_for_batch(&self, index: usize) {
        if index >= FAN_OUT_BATCH_SIZE {
            self.runtime.sleep(compute_fan_out_delay(index)).await;
        }
    }

    /// Returns the first of `candidates` that is healthy. They are probed in groups of doubling
    /// size, so the usual case costs one message and n failures cost log n timeouts.
    pub(crate) async fn find_healthy<'a>(
        &self,
        map: &Arc<RoutingMap>,
        candidates: &[&'a Member],
    ) -> Option<&'a Member> {
        self.find_first_healthy(candidates, |member| self.probe(map, member)).await
    }

    /// Like [`Self::find_healthy`], but passes at once over members that have been silent for long.
    pub(crate) async fn find_available<'a>(
        &self,
        map: &Arc<RoutingMap>,
        candidates: &[&'a Member],
    ) -> Option<&'a Member> {
        self.find_first_healthy(candidates, |member| self.probe_availability(map, member)).await
    }

    async fn find_first_healthy<'a, F: Future<Output = Option<Status>>>(
        &self,
        mut candidates: &[&'a Member],
        start_probe: impl Fn(&Member) -> F,
    ) -> Option<&'a Member> {
        let mut group_size = 1;
        while !candidates.is_empty() {
            let group;
            (group, candidates) = candidates.split_at(candidates.len().min(group_size));
            let probes: Vec<_> = group.iter().map(|member| start_probe(member)).collect();
            for (member, probe) in group.iter().zip(probes) {
                if probe.await.is_some_and(|status| status.is_operational()) {
                    return Some(member);
                }
            }
            group_size *= 2;
        }
        None
    }
}
