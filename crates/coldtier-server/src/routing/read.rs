//! Routes reads. Every node answers a read correctly, so the choice affects only its speed.
//!
//! A read goes to the listed servers of a hot namespace, then to the owner, and then to the slot's
//! successor. It leaves a node that has failed, but never one that is only slow. See
//! `journal/failover.md`.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::response::{IntoResponse, Response};
use coldtier_cluster::{AdmissionError, Incarnation, LEASE_DURATION, Member, RoutingMap};
use coldtier_engine::EngineError;
use coldtier_engine::OwnershipError::NotOwner;
use coldtier_runtime::FairQueue;
use futures::FutureExt;
use http::StatusCode;

use super::forward::{ForwardHeader, ForwardOutcome, create_refusal};
use super::guard::ArrivalState;
use super::{ClientConnection, NamespaceRequest, Routing};
use crate::api::{ApiError, ConfirmedSequence, ErrorKind, NamespaceOperation, Route};
use crate::replication::{CheckOutcome, SERVERS_HEADER};

/// The interval at which the owner of an unanswered read is probed. With the probe's timeout of
/// 500 ms, a read leaves a paused owner after 750 ms, which leaves as much for a cold query.
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// The reads in flight of those that clients sent while this node was paused. Forwarded at once, they
/// would overload the other nodes; this many delay another read by about 30 ms of one core.
const RESUMED_READ_COUNT_MAX: u64 = 64;

/// The connections on which a read is sent to a live peer before that counts as failed.
const CONNECTION_ATTEMPT_COUNT: usize = 2;

/// The listed servers that a read tries before the owner.
const SERVER_ATTEMPT_COUNT: usize = 2;

/// A server with fewer unanswered reads from this node is assumed to have no queue.
const SHORT_QUEUE_LENGTH: usize = 4;

/// The longest wait for the map that shows a forwarded read's tenure.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(250);

/// The progress of one read through its candidates.
struct Attempts {
    header: ForwardHeader,
    /// This node and the peers that were tried. A second wait for a paused node would leave no time
    /// for a cold query.
    excluded_nodes: Vec<Incarnation>,
    /// The latest 429. It is the answer unless a node with a warm cache gives another.
    overload_response: Option<Response>,
}

pub(crate) fn create_resumed_read_queue() -> Arc<FairQueue> {
    FairQueue::new("forwarding", RESUMED_READ_COUNT_MAX, RESUMED_READ_COUNT_MAX)
}

impl Routing {
    /// Answers a client's read, or a peer's if there is a `header`. A peer's read is forwarded once
    /// more if it reaches an earlier owner, or a node that has not loaded a hot namespace.
    pub(super) async fn route_read(
        self: &Arc<Self>,
        request: NamespaceRequest,
        header: Option<ForwardHeader>,
    ) -> Response {
        let deadline = request.get_ticket().get_deadline();
        let result = self.runtime.run_until(deadline, self.start_read(request, header)).await;
        let message = "the query did not finish before its deadline";
        result.map_err(|_| ApiError::new(ErrorKind::Unavailable, message)).into_response()
    }

    async fn start_read(
        self: &Arc<Self>,
        request: NamespaceRequest,
        header: Option<ForwardHeader>,
    ) -> Response {
        let was_paused = matches!(
            request.parts.extensions.get(),
            Some(ArrivalState(Err(AdmissionError::RecentlyPaused)))
        );
        let _permit = match header {
            None if was_paused => {
                Some(request.get_ticket().acquire_in_order(&self.resumed_reads, 1).await)
            }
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
        if let Some(header) = header {
            self.cluster.request_epoch(header.tenure_epoch);
        }
        let mut response = self.dispatch_read(request, header).await;
        if header.is_none() {
            response.headers_mut().remove(SERVERS_HEADER);
        }
        response
    }

    async fn dispatch_read(
        self: &Arc<Self>,
        request: NamespaceRequest,
        header: Option<ForwardHeader>,
    ) -> Response {
        let (map, is_query) = (self.cluster.get_map(), request.is_query());
        let (tenure_epoch, incarnation) =
            (map.get_slot(request.key_slot).epoch, self.cluster.get_incarnation());
        let mut attempts = Attempts {
            header: ForwardHeader {
                tenure_epoch,
                is_relayed: header.is_some(),
                ..Default::default()
            },
            excluded_nodes: vec![incarnation],
            overload_response: None,
        };
        // The receiver of a relayed read must answer it, even if it is a replica that is behind.
        let may_choose = is_query && header.is_none();
        while may_choose
            && let Some(server) = self.find_less_loaded_server(&map, &request, &attempts)
        {
            if let Some(response) = self.forward_read(&request, server, &mut attempts).await {
                return response;
            }
        }

        let owner = map.find_owner(request.key_slot);
        if let Some(header) = header.filter(|header| is_query && !header.is_relayed)
            && self.is_cold_successor(&request, header)
        {
            attempts.excluded_nodes.extend(
                owner
                    .map(|owner| owner.incarnation)
                    .filter(|_| header.tenure_epoch >= tenure_epoch),
            );
            if let Some(server) = self.choose_server(&map, &request, &attempts)
                && let Some(response) = self.forward_read(&request, server, &mut attempts).await
            {
                return response;
            }
        }
        let Some(owner) = owner.filter(|owner| owner.incarnation != incarnation) else {
            return self.serve_final_read(request, header).await;
        };
        if let Some(check) = is_query.then(|| self.join_head_check(&request.name)).flatten() {
            match check.await {
                Ok(CheckOutcome::Confirmed(sequence)) => {
                    return self.serve_read(request, header, Some(sequence)).await;
                }
                Ok(CheckOutcome::Behind) => {}
                Err(_) => return self.serve_read(request, header, None).await,
            }
        }
        if let Some(ForwardHeader { is_relayed, is_fallback, tenure_epoch: sender_epoch, .. }) =
            header
        {
            let is_sender_behind = sender_epoch < tenure_epoch;
            if is_sender_behind && is_relayed {
                // The sender is probably the new owner, and is about to learn that.
                return create_refusal(map.get_epoch(), EngineError::from(NotOwner).into());
            }
            if !is_sender_behind && (is_relayed || is_fallback) {
                return self.serve_final_read(request, header).await;
            }
        }

        while may_choose && let Some(server) = self.choose_server(&map, &request, &attempts) {
            if let Some(response) = self.forward_read(&request, server, &mut attempts).await {
                return response;
            }
        }
        let response = self.forward_read(&request, owner, &mut attempts).await;
        if let Some(response) = response.or(attempts.overload_response.take()) {
            return response;
        }
        match self.forward_to_successor(&map, &request, attempts).boxed().await {
            Some(response) => response,
            None => self.serve_final_read(request, header).await,
        }
    }

    /// Returns whether a peer's query has reached a hot namespace's new owner or successor, which
    /// is colder than the replicas.
    fn is_cold_successor(&self, request: &NamespaceRequest, header: ForwardHeader) -> bool {
        let name = &request.name;
        self.replicas.directory.get_list(name, self.runtime.now()).is_some_and(|list| {
            !list.has_server(self.cluster.get_incarnation())
                && (header.is_fallback || self.is_owner(name))
                && !self.is_loaded_owner(name)
        })
    }

    /// Sends a read whose owner in `map` has failed to the one node that all others choose too.
    /// Returns `None` if this node should answer.
    async fn forward_to_successor(
        &self,
        map: &RoutingMap,
        request: &NamespaceRequest,
        mut attempts: Attempts,
    ) -> Option<Response> {
        self.metrics.read_fallback_count.fetch_add(1, Ordering::Relaxed);
        let successor = self.cluster.find_successor(map, request.key_slot).await?;
        attempts.header.is_fallback = true;
        self.forward_read(request, &successor, &mut attempts).await.or(attempts.overload_response)
    }

    /// Returns another server if this node could answer `request`, but has more than its share of a
    /// hot namespace, or has a queue that the other lacks.
    fn find_less_loaded_server<'a>(
        &self,
        map: &'a RoutingMap,
        request: &NamespaceRequest,
        attempts: &Attempts,
    ) -> Option<&'a Member> {
        let NamespaceRequest { name, key_slot, .. } = request;
        let list = self.replicas.directory.get_list(name, self.runtime.now())?;
        let has_capacity =
            list.has_capacity(self.cluster.get_incarnation(), self.get_read_load(name));
        if has_capacity && !self.has_read_backlog(name)
            || !(self.is_owner(name) || self.is_follower(name))
        {
            return None;
        }
        self.choose_server(map, request, attempts).filter(|server| {
            !has_capacity || self.pending_reads.count_reads(*key_slot, server) < SHORT_QUEUE_LENGTH
        })
    }

    /// Returns the untried server with the fewest unanswered reads, if the namespace is hot.
    fn choose_server<'a>(
        &self,
        map: &'a RoutingMap,
        request: &NamespaceRequest,
        attempts: &Attempts,
    ) -> Option<&'a Member> {
        if attempts.excluded_nodes.len() > SERVER_ATTEMPT_COUNT {
            return None;
        }
        let list = self.replicas.directory.get_list(&request.name, self.runtime.now())?;
        list.iter_members(map)
            .filter(|member| !attempts.excluded_nodes.contains(&member.incarnation))
            .min_by_key(|member| {
                let pending_count = self.pending_reads.count_reads(request.key_slot, member);
                (pending_count, self.runtime.generate_u64())
            })
    }

    /// Answers on this node, once it has seen the tenure that `header` names.
    async fn serve_final_read(
        self: &Arc<Self>,
        request: NamespaceRequest,
        header: Option<ForwardHeader>,
    ) -> Response {
        if let Some(header) = header {
            let deadline = self.runtime.now() + REFRESH_TIMEOUT;
            self.cluster.refresh_map(header.tenure_epoch, deadline).await;
        }
        let confirmed_sequence = self.inherit_head(&request.name, request.key_slot).await;
        self.serve_read(request, header, confirmed_sequence).await
    }

    /// Answers on this node. Without a lease or a `confirmed_sequence`, a strong read uses storage.
    async fn serve_read(
        self: &Arc<Self>,
        request: NamespaceRequest,
        header: Option<ForwardHeader>,
        confirmed_sequence: Option<u64>,
    ) -> Response {
        let ticket = request.get_ticket().clone();
        let NamespaceRequest { mut parts, body, name, .. } = request;
        if let Some(sequence) = confirmed_sequence {
            parts.extensions.insert(ConfirmedSequence(sequence));
        }
        let handler = self.serve_locally(parts, body);
        let mut response =
            ticket.run_handler(handler).await.map_err(ApiError::from).into_response();
        if self.is_namespace_hot(&name) {
            self.start_leader(&name);
        }
        if header.is_some() {
            self.replicas.directory.write_header(&name, response.headers_mut(), self.runtime.now());
        }
        response
    }

    /// Returns the answer of `peer`, or `None` if another node should be tried.
    async fn forward_read(
        &self,
        request: &NamespaceRequest,
        peer: &Member,
        attempts: &mut Attempts,
    ) -> Option<Response> {
        if attempts.excluded_nodes.contains(&peer.incarnation) {
            return None;
        }
        attempts.excluded_nodes.push(peer.incarnation);
        attempts.header.read_timeout =
            Some(request.get_ticket().get_deadline() - self.runtime.now());
        let response = tokio::select! {
            biased;
            response = self.send_read(request, peer, attempts.header) => response?,
            () = self.wait_until_unavailable(peer) => return None,
        };
        match response.status() {
            StatusCode::TOO_MANY_REQUESTS => attempts.overload_response = Some(response),
            // If storage is unreachable from here too, another attempt would only delay the error.
            // A node that reaches storage renews its lease long before half of it has passed.
            StatusCode::SERVICE_UNAVAILABLE
                if self.cluster.get_lease_age() < LEASE_DURATION / 2
                    && !attempts.header.is_fallback => {}
            _ => {
                let directory = &self.replicas.directory;
                directory.read_header(&request.name, response.headers(), self.runtime.now());
                return Some(response);
            }
        }
        None
    }

    /// Returns `None` if `peer` refuses the read or cannot be reached.
    async fn send_read(
        &self,
        request: &NamespaceRequest,
        peer: &Member,
        header: ForwardHeader,
    ) -> Option<Response> {
        let _pending_read = self.pending_reads.add_read(request.key_slot, peer);
        for _ in 0..CONNECTION_ATTEMPT_COUNT {
            match self.forward_request(request, peer, header).await {
                ForwardOutcome::Answered(response) => return Some(response),
                ForwardOutcome::Refused { map_epoch: map_epoch @ 1.. } => {
                    self.cluster.refresh_map(map_epoch, self.runtime.now() + REFRESH_TIMEOUT).await;
                    break;
                }
                ForwardOutcome::Refused { .. } | ForwardOutcome::Unknown(_) => {}
            }
            if !self.cluster.is_available(peer).await {
                break;
            }
        }
        None
    }

    pub(crate) async fn wait_until_unavailable(&self, peer: &Member) {
        loop {
            self.runtime.sleep(STALL_CHECK_INTERVAL).await;
            if !self.cluster.is_available(peer).await {
                return;
            }
        }
    }
}

impl NamespaceRequest {
    fn is_query(&self) -> bool {
        matches!(self.parts.extensions.get(), Some(Route::Namespace(_, NamespaceOperation::Query)))
    }
}
