//! Routes reads. Every node answers a read correctly, so the owner is only the fastest choice.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::response::{IntoResponse, Response};
use coldtier_cluster::{LEASE_DURATION, Member, RoutingMap};
use coldtier_engine::OwnershipError::NotOwner;
use coldtier_engine::{EngineError, NamespaceName};
use http::StatusCode;

use super::forward::{ForwardHeader, ForwardOutcome, create_refusal};
use super::replicas::{CheckOutcome, SERVERS_HEADER};
use super::{NamespaceRequest, Routing};
use crate::api::{ApiError, ConfirmedSequence, ErrorKind, NamespaceOperation, Route};

/// The interval at which the owner of an unanswered read is probed. With the probe's timeout of
/// 500 ms, a read leaves a paused owner after 750 ms, which leaves as much for a cold query.
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// The limit for an owner that answers probes but not the read, as when one connection is broken.
const FORWARD_TIMEOUT: Duration = Duration::from_secs(10);

/// A peer's query gets a 429 after this time if its bucket is congested. At [`FORWARD_TIMEOUT`],
/// every entry node would repeat it as a first query, which no congestion window limits. See
/// `journal/congestion-control.md`.
const CONGESTED_READ_TIMEOUT: Duration = Duration::from_secs(9);

/// The longest wait for the map that shows a forwarded read's tenure.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(250);

impl Routing {
    /// Answers a client's read, or a peer's if there is a `header`. A peer's read is forwarded once
    /// more if it reaches an earlier owner, or a replica that is not loaded.
    pub(super) async fn route_read(
        self: &Arc<Self>,
        request: NamespaceRequest,
        header: Option<ForwardHeader>,
    ) -> Response {
        let Some(ForwardHeader { tenure_epoch, .. }) = header else {
            let mut response = self.dispatch_read(request, None).await;
            response.headers_mut().remove(SERVERS_HEADER);
            return response;
        };
        self.cluster.request_epoch(tenure_epoch);
        let (name, is_query) = (request.name.clone(), request.is_query());
        let is_refused = async {
            self.runtime.sleep(CONGESTED_READ_TIMEOUT).await;
            self.engine.is_storage_congested(&name)
        };
        tokio::select! {
            biased;
            response = self.dispatch_read(request, header) => response,
            true = is_refused, if is_query => {
                let message = format!(
                    "a query to namespace '{name}' took over {CONGESTED_READ_TIMEOUT:?} while \
                     storage was congested"
                );
                ApiError::new(ErrorKind::Overloaded, message).into_response()
            }
        }
    }

    async fn dispatch_read(
        self: &Arc<Self>,
        request: NamespaceRequest,
        header: Option<ForwardHeader>,
    ) -> Response {
        let (map, is_query) = (self.cluster.get_map(), request.is_query());
        let tenure_epoch = map.get_slot(request.key_slot).epoch;
        let next_header = ForwardHeader { tenure_epoch, is_relayed: header.is_some(), write: None };
        let mut failed_server = None;
        if is_query
            && header.is_none()
            && self.exceeds_load_share(&request.name)
            && let Some(server) = self.choose_server(&map, &request.name)
        {
            match self.forward_read(&request, &[server], next_header).await {
                Some(response) => return response,
                None => failed_server = Some(server.incarnation),
            }
        }

        let is_remote = |owner: &&Member| owner.incarnation != self.cluster.get_incarnation();
        let Some(owner) = map.find_owner(request.key_slot).filter(is_remote) else {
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
        if let Some(relayed) = header.filter(|header| header.is_relayed) {
            if relayed.tenure_epoch < tenure_epoch {
                // The sender is probably the new owner, and is about to learn that.
                return create_refusal(map.get_epoch(), EngineError::from(NotOwner).into());
            }
            return self.serve_final_read(request, header).await;
        }

        // The receiver of a relayed read must answer it, and only the owner is certain to be loaded.
        let may_choose = is_query && header.is_none();
        let server = may_choose.then(|| self.choose_server(&map, &request.name)).flatten();
        let mut peers = Vec::from_iter(server.into_iter().chain([owner]));
        peers.dedup_by_key(|peer| peer.incarnation);
        // A second wait for a paused node would leave no time for a cold query.
        peers.retain(|peer| Some(peer.incarnation) != failed_server);
        if let Some(response) = self.forward_read(&request, &peers, next_header).await {
            return response;
        }
        self.metrics.read_fallback_count.fetch_add(1, Ordering::Relaxed);
        self.serve_final_read(request, header).await
    }

    /// Returns whether this node could answer for hot namespace `name`, but others should.
    fn exceeds_load_share(&self, name: &NamespaceName) -> bool {
        self.replicas.directory.get_list(name, self.runtime.now()).is_some_and(|list| {
            !list.has_capacity(self.cluster.get_incarnation(), self.fairness.get_read_load(name))
                && (self.is_owner(name) || self.is_follower(name))
        })
    }

    /// Returns a random other server, if namespace `name` is hot.
    fn choose_server<'a>(&self, map: &'a RoutingMap, name: &NamespaceName) -> Option<&'a Member> {
        let list = self.replicas.directory.get_list(name, self.runtime.now())?;
        list.choose_server(map, self.cluster.get_incarnation(), self.runtime.generate_u64())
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
        let NamespaceRequest { mut parts, body, name, .. } = request;
        if let Some(sequence) = confirmed_sequence {
            parts.extensions.insert(ConfirmedSequence(sequence));
        }
        let handler = self.serve_locally(parts, body);
        let mut response = self.fairness.run_read(&name, handler).await.into_response();
        if self.fairness.get_read_load(&name) > self.fairness.config.get_heavy_load() {
            self.start_leader(&name);
        }
        if header.is_some() {
            self.replicas.directory.write_header(&name, response.headers_mut(), self.runtime.now());
        }
        response
    }

    /// Returns the answer of the first of `peers` that gives one.
    async fn forward_read(
        &self,
        request: &NamespaceRequest,
        peers: &[&Member],
        header: ForwardHeader,
    ) -> Option<Response> {
        let deadline = self.runtime.now() + FORWARD_TIMEOUT;
        for peer in peers {
            let attempt = self.attempt_read(request, peer, header);
            if let Ok(Some(response)) = self.runtime.run_until(deadline, attempt).await {
                let directory = &self.replicas.directory;
                directory.read_header(&request.name, response.headers(), self.runtime.now());
                return Some(response);
            }
        }
        None
    }

    /// Returns `None` if another node should answer instead of `peer`.
    async fn attempt_read(
        &self,
        request: &NamespaceRequest,
        peer: &Member,
        header: ForwardHeader,
    ) -> Option<Response> {
        let outcome = tokio::select! {
            biased;
            outcome = self.forward_request(request, peer, header) => outcome,
            () = self.wait_until_unavailable(peer) => return None,
        };
        let ForwardOutcome::Answered(response) = outcome else { return None };
        // If storage is unreachable from here too, a second attempt would only delay the error. A
        // node that reaches storage renews its lease long before half of it has passed.
        let is_retryable = response.status() == StatusCode::SERVICE_UNAVAILABLE
            && self.cluster.get_lease_age() < LEASE_DURATION / 2;
        (!is_retryable).then_some(response)
    }

    pub(super) async fn wait_until_unavailable(&self, peer: &Member) {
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
