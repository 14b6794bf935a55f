//! The messages between nodes, and probes of their reachability.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::{Instant, Runtime, TaskClass};
use futures::StreamExt;
use futures::future::{FutureExt, RemoteHandle, Shared};
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::authentication::SigningClient;
use crate::lease::Tenure;
use crate::links::Links;
use crate::map::{Change, Incarnation, Member, RoutingMap};
use crate::timing::{
    AVAILABILITY_TIMEOUT, FAN_OUT_INTERVAL, LEASE_DURATION, PROBE_ATTEMPT_COUNT,
    PROBE_REPEAT_INTERVAL, PROBE_REUSE_DURATION, PROBE_TIMEOUT, VETO_TIMEOUT,
};
use crate::transport::{ControlOptions, PeerTransport};
use crate::wire::{create_peer_request, extract_reply};

/// The route of membership messages, whose handler is
/// [`Cluster::handle_message`](crate::Cluster::handle_message).
pub const CONTROL_PATH: &str = "/internal/cluster";

/// A message to many members is sent in batches of this size. Each may need a new connection, whose
/// handshake occupies the thread that renews the lease.
pub(crate) const FAN_OUT_BATCH_SIZE: usize = 64;

/// Returns the delay of the request at `index` in a message to many members.
fn compute_fan_out_delay(index: usize) -> Duration {
    FAN_OUT_INTERVAL * (index / FAN_OUT_BATCH_SIZE) as u32
}

/// A request to a peer. Every reply is the peer's [`Status`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    Heartbeat,
    /// The map has a version `epoch` that concerns the receiver.
    Refresh {
        epoch: u64,
    },
    /// The sender has ended `tenures`, which version `epoch` of the map assigns to the receiver.
    Release {
        epoch: u64,
        tenures: Vec<Tenure>,
    },
    /// Asks the receiver to include a change in its next edit.
    Submit(Change),
    /// `observer` has had no healthy reply from `suspects`.
    Report {
        observer: Incarnation,
        suspects: Vec<Incarnation>,
    },
    /// Gets a reply only if the receiver forwarded this write and its client still waits for it.
    ConfirmWrite {
        commit_id: u128,
    },
    /// The sender is draining, and the client of this forwarded write still waits for it. The reply
    /// is delayed until the receiver needs a confirmation.
    AnnounceWrite {
        commit_id: u128,
        number: u64,
    },
    /// A heartbeat that reaches the receiver on a new connection.
    TestConnection,
    /// Asks the receiver to send [`Self::TestConnection`] to `member`. The reply does not wait for that.
    RequestConnection {
        member: Incarnation,
    },
    /// Gets a reply only if the receiver can write to this bucket.
    TestBucket {
        bucket_index: usize,
    },
}

/// Returns how a request with `body` is sent to its first recipient.
pub(crate) fn select_control_options(body: &[u8], is_relayed: bool) -> ControlOptions {
    use Message::*;
    let message = postcard::from_bytes(body);
    ControlOptions {
        is_repeatable: matches!(
            message,
            Ok(Heartbeat | Refresh { .. } | Submit(_) | Report { .. })
                | Ok(TestConnection | RequestConnection { .. })
        ),
        is_relayed,
        requires_new_connection: !is_relayed && matches!(message, Ok(TestConnection)),
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Status {
    pub(crate) incarnation: Incarnation,
    /// The time since the node sent its last successful map read.
    pub(crate) lease_age: Duration,
    /// All the node's tenures that began at or before this epoch are active.
    pub(crate) active_epoch: u64,
    /// The newest format version that the node reads.
    pub(crate) format_version: u8,
    /// The slot that a rebalancing leaves with the node.
    pub(crate) pinned_slot_index: Option<usize>,
    /// The node receives requests, but reaches neither their sender nor most of its successors.
    pub(crate) is_cut_off: bool,
    /// For how long the node's test writes to the store have failed.
    pub(crate) write_failure_duration: Duration,
    /// The node could join, but no member answers it.
    pub(crate) is_isolated: bool,
    pub(crate) process_start: Option<ProcessStart>,
    /// The node's wall clock. Only release 0.3.0 reads it, and pads its further fields with zeros.
    pub(crate) unix_time_ms: Option<i64>,
}

/// Orders the processes that share a name.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
pub(crate) struct ProcessStart {
    /// The epoch of the first map that the process saw.
    pub(crate) epoch: u64,
    /// The wall-clock time at which it saw that map.
    pub(crate) unix_time_ms: i64,
}

impl Status {
    pub(crate) fn decode(reply: &[u8]) -> Option<Self> {
        postcard::from_bytes(reply).ok()
    }

    /// Returns whether the node reaches its peers, and reads and writes the store.
    pub(crate) fn is_operational(&self) -> bool {
        self.is_healthy() && !self.is_cut_off && self.write_failure_duration.is_zero()
    }

    pub(crate) fn is_healthy(&self) -> bool {
        self.lease_age < LEASE_DURATION
    }
}

type ProbeResult = Shared<RemoteHandle<Option<Status>>>;

#[derive(Clone)]
struct Probe {
    started_at: Instant,
    /// The start of the first of the consecutive probes without a reply.
    unanswered_since: Instant,
    timeout: Duration,
    result: ProbeResult,
}

impl Probe {
    fn is_reusable(&self, now: Instant) -> bool {
        let is_pending = self.result.peek().is_none();
        now - self.started_at < if is_pending { self.timeout } else { PROBE_REUSE_DURATION }
    }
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
pub(crate) struct Peers {
    runtime: Runtime,
    pub(crate) client: Arc<SigningClient>,
    pub(crate) links: Arc<Links>,
    probes: Mutex<BTreeMap<Incarnation, Probe>>,
}

impl Peers {
    pub(crate) fn new(runtime: Runtime, transport: Arc<dyn PeerTransport>) -> Self {
        let client = Arc::new(SigningClient::new(runtime.clone(), transport));
        let links = Arc::new(Links::new(runtime.clone(), client.clone()));
        Self { runtime, client, links, probes: Mutex::default() }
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
            let mut result = runtime.run_until(sent_at + VETO_TIMEOUT, &mut exchange).await;
            if !matches!(result, Ok(Ok(_))) {
                links.start_check(&map, &member);
            }
            if result.is_err() {
                result = runtime.run_until(sent_at + timeout, exchange).await;
            }
            Status::decode(&extract_reply(&member.address, result.ok()?.ok()?)?)
                .filter(|status| status.incarnation == member.incarnation)
        }
    }

    /// Fetches the status of `member` on the control thread. Concurrent callers share one request.
    pub(crate) fn probe(&self, map: &Arc<RoutingMap>, member: &Member) -> ProbeResult {
        self.start_probe(map, member).result
    }

    /// Like [`Self::probe`], but ends once `member` has been silent for [`AVAILABILITY_TIMEOUT`].
    pub(crate) async fn probe_briefly(
        &self,
        map: &Arc<RoutingMap>,
        member: &Member,
    ) -> Option<Status> {
        let Probe { unanswered_since, result, .. } = self.start_probe(map, member);
        let timeout = AVAILABILITY_TIMEOUT + self.links.get_round_trip(member);
        self.runtime.run_until(unanswered_since + timeout, result).await.ok()?
    }

    fn start_probe(&self, map: &Arc<RoutingMap>, member: &Member) -> Probe {
        let (mut probes, now) = (self.probes.lock(), self.runtime.now());
        let unanswered_since = match probes.get(&member.incarnation) {
            Some(probe) if probe.is_reusable(now) => return probe.clone(),
            Some(probe) if !matches!(probe.result.clone().now_or_never(), Some(Some(_))) => {
                probe.unanswered_since
            }
            _ => now,
        };
        let attempts = [(); PROBE_ATTEMPT_COUNT]
            .map(|()| self.send(map, member, &Message::Heartbeat, PROBE_TIMEOUT));
        let (runtime, timeout) =
            (self.runtime.clone(), PROBE_TIMEOUT + self.links.get_extra_timeout(member));
        let interval = PROBE_REPEAT_INTERVAL + self.links.get_round_trip(member);
        let request = async move {
            runtime
                .run_until(runtime.now() + timeout, race_attempts(&runtime, attempts, interval))
                .await
                .ok()?
        };
        let result = self.runtime.spawn_scoped(TaskClass::Control, request).shared();
        let probe = Probe { started_at: now, unanswered_since, timeout, result };
        probes.insert(member.incarnation, probe.clone());
        probe
    }

    pub(crate) fn remove_expired_probes(&self, now: Instant) {
        self.links.remove_unused_links(now);
        self.probes
            .lock()
            .retain(|_, probe| now - probe.started_at < probe.timeout + AVAILABILITY_TIMEOUT);
    }

    /// Probes `members` and returns the statuses of those that answer, stopping at `enough_count`
    /// answers or `timeout` after the last request.
    pub(crate) async fn collect_statuses(
        &self,
        map: &Arc<RoutingMap>,
        members: Vec<&Member>,
        enough_count: usize,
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
            while statuses.len() < enough_count
                && let Some(result) = probes.next().await
            {
                statuses.extend(result.map(|status| (status.incarnation, status)));
            }
        };
        let _ = self.runtime.run_until(deadline, collect).await;
        statuses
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
        mut candidates: &[&'a Member],
    ) -> Option<&'a Member> {
        let mut group_size = 1;
        while !candidates.is_empty() {
            let group;
            (group, candidates) = candidates.split_at(candidates.len().min(group_size));
            let probes: Vec<_> = group.iter().map(|member| self.probe(map, member)).collect();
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
