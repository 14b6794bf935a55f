//! Routes reads. Every node answers a read correctly, so the choice affects only its speed. Only the
//! owner holds pins, so another node answers a request that needs one with a 503.
//!
//! A read tries a list of [`Target`]s in order. It leaves a node that has failed, and a slow one only
//! if that refuses it. See `journal/failover.md`.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::response::{IntoResponse, Response};
use coldtier_cluster::{Incarnation, LEASE_DURATION, Member, RoutingMap, WriteRefusal};
use coldtier_engine::EngineError;
use coldtier_engine::OwnershipError::NotOwner;
use coldtier_runtime::{FairQueue, Instant};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use http::StatusCode;

use super::bucket_outage::FAILED_BUCKET_HEADER;
use super::forward::{ForwardHeader, ForwardOutcome, create_refusal};
use super::guard::ArrivalState;
use super::{NamespaceRequest, Routing};
use crate::api::{ApiError, ErrorKind, NamespaceOperation, Route};
use crate::net::socket::ClientConnection;
use crate::replication::{CheckOutcome, SERVERS_HEADER, ServerList};
use crate::rpc::{PeerMessage, STALL_CHECK_INTERVAL};

/// After this long without the owner's answer to a probe, its successor reads the head. It may show
/// that head only 223 ms later, and the rest of the probe's timeout covers most of that.
const HEAD_PREFETCH_DELAY: Duration = Duration::from_millis(50);

/// The reads in flight of those that clients sent while this node was paused. Forwarded at once, they
/// would overload the other nodes.
const RESUMED_READ_COUNT_MAX: u64 = 64;

/// Such a read first counts this many times. Few warm ones then queue on a server, where a busy
/// namespace gets one turn in each round, while cold ones still overlap.
const NEW_READ_WEIGHT: u64 = 8;
const NEW_READ_DURATION: Duration = Duration::from_millis(30);

/// A pooled connection may have been closed, so a live peer gets a read on a second one.
const CONNECTION_ATTEMPT_COUNT: usize = 2;

/// A server with fewer unanswered reads from this node is assumed to have no queue.
const SHORT_QUEUE_LENGTH: usize = 4;

/// A later 429 is final, since the next node may take 750 ms and a refusal is due within 1 s.
const OVERLOAD_RETRY_PERIOD: Duration = Duration::from_millis(250);

/// The longest wait for a newer map: three storage round trips.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(250);

/// A request that needs the owner's pins is repeated for this long, which covers a failover.
const PIN_RETRY_PERIOD: Duration = Duration::from_secs(5);

/// A node that may answer a read. If none of them does, this node answers.
#[derive(Clone, Copy)]
enum Target {
    /// The untried server of a hot namespace with the fewest unanswered reads.
    ListedServer,
    /// This node, if it is a loaded replica.
    LocalReplica,
    Owner,
    /// The slot's next owner, which all nodes choose alike. It has no cache.
    Successor,
}

/// The extension of a read that skips these nodes, which have just failed its sender.
#[derive(Clone)]
pub(super) struct FailedNodes(pub(super) Vec<Incarnation>);

/// One read on its way through its targets.
struct Read<'a> {
    routing: &'a Arc<Routing>,
    request: &'a NamespaceRequest,
    /// The header of a peer's read.
    received: Option<ForwardHeader>,
    map: Arc<RoutingMap>,
    started_at: Instant,
    /// This node and the peers that were tried.
    excluded_nodes: Vec<Incarnation>,
    /// The latest 429. It is the answer unless a node with a warm cache gives another.
    overload_response: Option<Response>,
}

/// The result of trying one target.
enum Attempt<'a> {
    Answered(Response),
    Failed,
    /// The peer answered 503, and another node may succeed.
    Unavailable(Response),
    /// The peer does not answer probes. It may still answer the read.
    Stalled(BoxFuture<'a, Option<Response>>),
}

pub(crate) fn create_resumed_read_queue() -> Arc<FairQueue> {
    let capacity = RESUMED_READ_COUNT_MAX - 1 + NEW_READ_WEIGHT;
    FairQueue::new("forwarding", capacity, capacity)
}

fn uses_pin(request: &NamespaceRequest) -> bool {
    use NamespaceOperation::{PinSnapshot, QuerySnapshot};
    matches!(request.parts.extensions.get(), Some(Route::Namespace(_, PinSnapshot | QuerySnapshot)))
}

impl Routing {
    /// Answers a client's read, or a peer's if it was `received` with a header.
    pub(super) async fn route_read(
        self: &Arc<Self>,
        request: NamespaceRequest,
        received: Option<ForwardHeader>,
    ) -> Response {
        let deadline = request.get_ticket().get_deadline();
        let retry_deadline = self.runtime.now() + PIN_RETRY_PERIOD;
        let read = async {
            loop {
                let response = self.start_read(&request, received).await;
                let should_retry = response.status() == StatusCode::SERVICE_UNAVAILABLE
                    && received.is_none()
                    && uses_pin(&request)
                    && self.is_storage_reachable()
                    && self.runtime.now() < retry_deadline;
                if !should_retry {
                    return response;
                }
                self.runtime.sleep(STALL_CHECK_INTERVAL).await;
            }
        };
        let result = self.runtime.run_until(deadline, read).await;
        let message = "the query did not finish before its deadline";
        let mut response =
            result.map_err(|_| ApiError::new(ErrorKind::Unavailable, message)).into_response();
        if received.is_none() {
            response.headers_mut().remove(SERVERS_HEADER);
            response.headers_mut().remove(FAILED_BUCKET_HEADER);
        }
        response
    }

    /// A node that reaches storage renews its lease long before half of it has passed.
    fn is_storage_reachable(&self) -> bool {
        self.cluster.get_lease_age() < LEASE_DURATION / 2
    }

    async fn start_read(
        self: &Arc<Self>,
        request: &NamespaceRequest,
        received: Option<ForwardHeader>,
    ) -> Response {
        let was_paused = matches!(
            request.parts.extensions.get(),
            Some(ArrivalState(Err(WriteRefusal::RecentlyPaused)))
        );
        let mut permit = match received {
            None if was_paused => Some(
                request.get_ticket().acquire_in_order(&self.resumed_reads, NEW_READ_WEIGHT).await,
            ),
            _ => None,
        };
        if was_paused || !self.cluster.is_ready() {
            self.cluster.wait_for_map_after_pause().await;
            let connection = request.parts.extensions.get::<ClientConnection>();
            if connection.is_some_and(|connection| !connection.is_open()) {
                let message = "the client has closed its connection";
                return ApiError::new(ErrorKind::Overloaded, message).into_response();
            }
        }
        if let Some(header) = received {
            self.cluster.request_epoch(header.term_epoch);
            if header.is_fallback {
                self.replicator.admission.record_failover();
            }
        }
        let mut read = Read {
            routing: self,
            request,
            received,
            map: self.cluster.get_map(),
            started_at: self.runtime.now(),
            excluded_nodes: vec![self.cluster.get_incarnation()],
            overload_response: None,
        };
        if let Some(FailedNodes(nodes)) = request.parts.extensions.get() {
            read.excluded_nodes.extend(nodes);
        }
        let map_epoch = read.map.get_epoch();
        let Some(targets) = read.select_targets() else {
            return create_refusal(map_epoch, EngineError::from(NotOwner).into());
        };
        let has_next_target = read.is_query() && received.is_some_and(|header| !header.is_fallback);
        let reduce_weight = async {
            if let Some(permit) = &mut permit {
                self.runtime.sleep(NEW_READ_DURATION).await;
                permit.shrink_to(1);
            }
            std::future::pending().await
        };
        let response = tokio::select! {
            biased;
            response = read.try_targets(targets) => response,
            never = reduce_weight => never,
        };
        // A cold successor would only spread an overload, but it is faster than a starved node.
        if response.status() == StatusCode::TOO_MANY_REQUESTS
            && has_next_target
            && self.replicator.is_starved()
        {
            let message = "the node is overloaded: it gets too little CPU time";
            return create_refusal(map_epoch, ApiError::new(ErrorKind::Overloaded, message));
        }
        response
    }

    /// Returns `None` if `peer` refuses the read or cannot be reached.
    async fn send_read(
        &self,
        request: &NamespaceRequest,
        peer: Member,
        header: ForwardHeader,
    ) -> Option<Response> {
        if let Err(error) = request.get_ticket().wait_for_forwarding_turn().await {
            return Some(ApiError::from(error).into_response());
        }
        let Some(pending_read) =
            self.pending_reads.add_read(&request.name, &peer, self.runtime.now())
        else {
            let message = "the node is overloaded: the namespace's server has just refused a query";
            return Some(ApiError::new(ErrorKind::Overloaded, message).into_response());
        };
        for _ in 0..CONNECTION_ATTEMPT_COUNT {
            match self.forward_request(request, &peer, header).await {
                ForwardOutcome::Answered(response) => {
                    if response.status() == StatusCode::TOO_MANY_REQUESTS {
                        pending_read.record_overload(self.runtime.now());
                    }
                    return Some(response);
                }
                ForwardOutcome::Refused { map_epoch: map_epoch @ 1.., .. } => {
                    self.cluster.refresh_map(map_epoch, self.runtime.now() + REFRESH_TIMEOUT).await;
                    break;
                }
                _ if self.cluster.is_available(&peer).await => {}
                _ => break,
            }
        }
        None
    }
}

impl<'a> Read<'a> {
    /// Returns `None` if the sender is probably the new owner, and is about to learn that.
    fn select_targets(&mut self) -> Option<&'static [Target]> {
        use Target::*;
        let Some(header) = self.received else {
            return Some(if self.should_offload() {
                &[ListedServer, ListedServer, LocalReplica, Owner, Successor]
            } else if self.is_owner() {
                &[]
            } else {
                &[LocalReplica, ListedServer, ListedServer, Owner, Successor]
            });
        };
        let slot = self.map.get_slot(self.request.key_slot);
        let is_sender_behind = header.term_epoch < slot.epoch;
        if !header.is_relayed && self.is_cold_successor(header) {
            self.excluded_nodes.extend(slot.owner.filter(|_| !is_sender_behind));
            return Some(&[ListedServer, LocalReplica, Owner]);
        }
        match (is_sender_behind, header.is_relayed) {
            (true, true) if !self.is_owner() => None,
            (_, false) if header.is_fallback && uses_pin(self.request) => Some(&[Owner]),
            (false, _) if header.is_relayed || header.is_fallback => Some(&[LocalReplica]),
            _ if self.get_server_list().is_some_and(|list| list.is_cold()) => {
                Some(&[ListedServer, LocalReplica, Owner, Successor])
            }
            _ => Some(&[LocalReplica, Owner, Successor]),
        }
    }

    /// Returns the first answer, which may still come from a peer that had stalled.
    async fn try_targets(mut self, targets: &[Target]) -> Response {
        let (mut targets, mut stalled_reads) = (targets.iter(), FuturesUnordered::new());
        let (routing, mut failure) = (self.routing, None);
        loop {
            let receive_late_answer = async {
                loop {
                    let response: Option<Response> = stalled_reads.next().await?;
                    if response.as_ref().is_some_and(|response| response.status().is_success()) {
                        return response;
                    }
                }
            };
            let attempt = tokio::select! {
                biased;
                attempt = self.try_target(targets.next().copied()) => attempt,
                Some(response) = receive_late_answer => return response,
                Some(response) = routing.confirm_bucket_outage(&mut failure) => return response,
            };
            match attempt {
                Attempt::Answered(response) => return response,
                Attempt::Stalled(read) => stalled_reads.push(read),
                Attempt::Unavailable(response) => failure = Some(response),
                Attempt::Failed => {}
            }
        }
    }

    async fn try_target(&mut self, target: Option<Target>) -> Attempt<'a> {
        let Self { routing, request, .. } = *self;
        let peer = match target {
            Some(Target::ListedServer) => self.choose_server().cloned(),
            Some(Target::LocalReplica) => return self.answer_as_replica().await,
            Some(Target::Owner) if !self.is_owner() => {
                self.map.find_owner(request.key_slot).cloned()
            }
            Some(Target::Successor) if self.map.find_owner(request.key_slot).is_some() => {
                if let Some(response) = self.overload_response.take() {
                    return Attempt::Answered(response);
                }
                routing.metrics.read_fallback_count.fetch_add(1, Ordering::Relaxed);
                routing.replicator.admission.record_failover();
                routing.cluster.find_successor(&self.map, request.key_slot).boxed().await
            }
            _ => return Attempt::Answered(self.answer_as_owner().await),
        };
        match peer.filter(|peer| !self.excluded_nodes.contains(&peer.incarnation)) {
            Some(peer) => self.forward_to(peer, matches!(target, Some(Target::Successor))).await,
            None => Attempt::Failed,
        }
    }

    async fn forward_to(&mut self, peer: Member, is_fallback: bool) -> Attempt<'a> {
        let Self { routing, request, .. } = *self;
        self.excluded_nodes.push(peer.incarnation);
        let header = ForwardHeader {
            operation: None,
            term_epoch: self.map.get_slot(request.key_slot).epoch,
            is_relayed: self.received.is_some(),
            is_fallback,
            read_timeout: Some(request.get_ticket().get_deadline() - routing.runtime.now()),
            confirmed_head: self
                .is_owner()
                .then(|| routing.engine.confirm_leased_head(&request.name))
                .flatten(),
            write: None,
        };
        let mut read = routing.send_read(request, peer.clone(), header).boxed();
        let response = tokio::select! {
            biased;
            response = &mut read => response,
            () = self.wait_for_stall(&peer) => return Attempt::Stalled(read),
            never = routing.probe_buckets(request.key_slot) => never,
        };
        let Some(response) = response else { return Attempt::Failed };
        let now = routing.runtime.now();
        match response.status() {
            StatusCode::TOO_MANY_REQUESTS => {
                if is_fallback || now > self.started_at + OVERLOAD_RETRY_PERIOD {
                    return Attempt::Answered(response);
                }
                self.overload_response = Some(response);
            }
            // If storage is unreachable from here too, another attempt would only delay the error.
            StatusCode::SERVICE_UNAVAILABLE
                if routing.is_storage_reachable()
                    && !is_fallback
                    && routing.cluster.admit_attempts(1) =>
            {
                return Attempt::Unavailable(response);
            }
            _ => {
                routing.replicator.replicas.directory.read_header(
                    &request.name,
                    response.headers(),
                    now,
                );
                return Attempt::Answered(response);
            }
        }
        Attempt::Failed
    }

    /// Completes when `peer` has failed a probe.
    async fn wait_for_stall(&mut self, peer: &Member) {
        let Routing { runtime, cluster, .. } = &**self.routing;
        let sent_at = runtime.now();
        loop {
            cluster.wait_for_probe_turn(peer, sent_at).await;
            let is_available = tokio::select! {
                biased;
                is_available = cluster.is_available(peer) => is_available,
                never = async {
                    runtime.sleep(HEAD_PREFETCH_DELAY).await;
                    self.start_head_prefetch(peer);
                    std::future::pending().await
                } => never,
            };
            if !is_available {
                return;
            }
        }
    }

    /// Makes the slot's successor read the head, if `peer` is its owner and no congestion explains its delay.
    fn start_head_prefetch(&mut self, peer: &Member) {
        let (key_slot, name) = (self.request.key_slot, self.request.name.clone());
        if self.map.get_slot(key_slot).owner != Some(peer.incarnation)
            || self.routing.cluster.is_congested()
        {
            return;
        }
        let (routing, map) = (self.routing.clone(), self.map.clone());
        self.routing.runtime.spawn(async move {
            match routing.cluster.find_successor(&map, key_slot).await {
                Some(member) if member.incarnation != routing.cluster.get_incarnation() => {
                    let deadline = routing.runtime.now() + LEASE_DURATION;
                    let message = PeerMessage::PrefetchHead { name };
                    routing.peers.send_message::<()>(&member, &message, deadline).await;
                }
                _ => drop(routing.engine.confirm_head(&name).await),
            }
        });
    }

    async fn answer_as_replica(&mut self) -> Attempt<'a> {
        if !self.is_query() || self.is_owner() {
            return Attempt::Failed;
        }
        if let Some(sequence) = self.get_forwarded_sequence() {
            self.routing.metrics.replica_read_count.fetch_add(1, Ordering::Relaxed);
            return Attempt::Answered(self.run_handler(Some(sequence)).await);
        }
        let confirmed_sequence =
            match self.routing.replicator.wait_for_head_check(&self.request.name).await {
                CheckOutcome::Confirmed(sequence) => Some(sequence),
                CheckOutcome::Behind => return Attempt::Failed,
                CheckOutcome::Failed => None,
            };
        Attempt::Answered(self.run_handler(confirmed_sequence).await)
    }

    /// Returns the sequence that the owner sent with this read, if that saves this replica a check.
    fn get_forwarded_sequence(&self) -> Option<u64> {
        let (Self { routing, request, .. }, id) = (self, self.received?.confirmed_head?);
        let is_listed = self.get_server_list()?.has_server(routing.cluster.get_incarnation());
        (is_listed && routing.engine.has_cached_head(&request.name, id)).then_some(id.sequence)
    }

    /// Answers as the owner or in its place, once this node has seen the sender's ownership term.
    async fn answer_as_owner(&mut self) -> Response {
        let Self { routing, request, received, .. } = *self;
        if let Some(header) = received {
            let deadline = routing.runtime.now() + REFRESH_TIMEOUT;
            routing.cluster.refresh_map(header.term_epoch, deadline).await;
        }
        self.run_handler(routing.handover.inherit_head(&request.name, request.key_slot).await).await
    }

    /// Without a lease or a `confirmed_sequence`, a strong read uses storage.
    async fn run_handler(&mut self, confirmed_sequence: Option<u64>) -> Response {
        let Self { routing, request, received, .. } = *self;
        let handler = routing.serve_locally(&request.parts, &request.body, confirmed_sequence);
        if routing.replicator.replicas.bursts.has_burst(&request.name, self.started_at) {
            request.get_ticket().allow_burst();
        }
        let result = request.get_ticket().run_handler(handler).await;
        let mut response = result.map_err(ApiError::from).into_response();
        if routing.replicator.is_namespace_hot(&request.name) {
            routing.replicator.start_leader(&request.name);
        }
        if received.is_some() {
            let (directory, now) = (&routing.replicator.replicas.directory, routing.runtime.now());
            directory.write_header(&request.name, response.headers_mut(), now);
            routing.add_failed_bucket_header(&mut response);
        }
        response
    }

    fn is_query(&self) -> bool {
        use NamespaceOperation::{OpenSession, Query};
        matches!(
            self.request.parts.extensions.get(),
            Some(Route::Namespace(_, Query | OpenSession))
        )
    }

    fn is_owner(&self) -> bool {
        let owner = self.map.get_slot(self.request.key_slot).owner;
        owner == Some(self.routing.cluster.get_incarnation())
    }

    /// Returns the servers of a query to a hot namespace.
    fn get_server_list(&self) -> Option<Arc<ServerList>> {
        let Self { routing, request, .. } = self;
        let list =
            routing.replicator.replicas.directory.get_list(&request.name, routing.runtime.now());
        list.filter(|_| self.is_query())
    }

    /// Returns whether this node is a hot namespace's new owner or successor, and so is colder than
    /// its replicas.
    fn is_cold_successor(&self, header: ForwardHeader) -> bool {
        self.get_server_list().is_some_and(|list| {
            !list.has_server(self.routing.cluster.get_incarnation())
                && (header.is_fallback || self.is_owner())
                && !self.routing.replicator.is_loaded_owner(&self.request.name)
        })
    }

    /// Returns whether this node could answer, but has more than its share of a hot namespace, or
    /// has a queue that another server lacks.
    fn should_offload(&self) -> bool {
        let Some(list) = self.get_server_list() else { return false };
        let (routing, name) = (self.routing, &self.request.name);
        let is_idle = |server| routing.pending_reads.count_reads(name, server) < SHORT_QUEUE_LENGTH;
        (self.is_owner() || routing.replicator.is_follower(name))
            && (!list.has_capacity(
                routing.cluster.get_incarnation(),
                routing.replicator.get_read_load(name),
            ) || routing.replicator.has_read_backlog(name)
                && self.choose_server().is_some_and(is_idle))
    }

    fn choose_server(&self) -> Option<&Member> {
        let Self { routing, request, .. } = self;
        (self.get_server_list()?.iter_members(&self.map))
            .filter(|member| !self.excluded_nodes.contains(&member.incarnation))
            .min_by_key(|member| {
                let pending_count = routing.pending_reads.count_reads(&request.name, member);
                (pending_count, routing.runtime.generate_u64())
            })
    }
}
