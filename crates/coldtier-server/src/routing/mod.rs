//! Sends each request to the owner of its namespace, or a query to one of its replicas.
//!
//! A request passes [`receive_request`] before its body is read, then the API's request layer,
//! then [`route_request`], and reaches the API's handlers on this node or on the owner.

mod authentication;
mod bucket_outage;
mod forward;
mod guard;
mod ownership;
mod peer;
mod purge;
mod read;
mod union;
mod write;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::task::{Context, Poll};

use axum::Router;
use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use coldtier_cluster::{CONTROL_PATH, Cluster, ControlToken, PeerRejection, PeerRequest};
use coldtier_engine::{Engine, NamespaceName};
use coldtier_runtime::{FairQueue, Runtime, Ticket};
use coldtier_storage::Storage;
use futures::FutureExt;
use futures::future::BoxFuture;
use http::request::Parts;
use http::{Method, header};
use tower::Service;

use crate::api::{self, ApiError, ApiState, ErrorKind, Forwarded, Route};
use crate::builders::{Builders, UPSERTS_PATH};
use crate::handover::Handover;
use crate::metering::Metering;
use crate::net::listener::{LoadShedder, RequestService};
use crate::replication::{PendingReads, Replicator};
use crate::rpc::{PEER_PATH, PeerClient};
use crate::scatter::Scatter;
use crate::union::Sessions;
use authentication::{
    create_rejection, has_peer_header, is_peer_header, receive_message, reject_or_relay_request,
    serve_peer_request,
};
use forward::ForwardHeader;
use guard::ArrivalState;
pub(crate) use ownership::ClusterOwnership;
use peer::{handle_peer_message, handle_upsert_body};
pub(crate) use read::create_resumed_read_queue;
use write::{OperationTable, Pipelines, RoutedWrites};

/// The wait of a starting node for its first map, which has the format version and the secret.
pub(crate) const FIRST_MAP_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(5);

/// The counters of the routing layer.
#[derive(Default)]
pub(crate) struct RoutingMetrics {
    pub(crate) forward_count: AtomicU64,
    pub(crate) read_fallback_count: AtomicU64,
    pub(crate) replica_read_count: Arc<AtomicU64>,
    pub(crate) inherited_read_count: Arc<AtomicU64>,
    pub(crate) unknown_outcome_count: AtomicU64,
}

/// The components of the routing layer.
pub(crate) struct Routing {
    pub(crate) runtime: Runtime,
    pub(crate) cluster: Cluster,
    pub(crate) engine: Arc<Engine>,
    pub(crate) storage: Storage,
    pub(crate) peers: PeerClient,
    pub(crate) replicator: Arc<Replicator>,
    pub(crate) scatter: Arc<Scatter>,
    pub(crate) sessions: Arc<Sessions>,
    pub(crate) builders: Arc<Builders>,
    pub(crate) metering: Arc<Metering>,
    pub(crate) handover: Arc<Handover>,
    pub(crate) resumed_reads: Arc<FairQueue>,
    pub(crate) pending_reads: PendingReads,
    pub(crate) routed_writes: RoutedWrites,
    pub(crate) operations: OperationTable,
    pub(crate) pipelines: Arc<Pipelines>,
    pub(crate) metrics: Arc<RoutingMetrics>,
    pub(crate) api_state: ApiState,
}

/// Serves every route of a node. An axum router would add a dozen allocations to each request.
#[derive(Clone)]
pub struct NodeService(pub(crate) Arc<Routing>);

impl Service<Request> for NodeService {
    type Response = Response;
    type Error = Infallible;
    type Future = BoxFuture<'static, Result<Response, Infallible>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: Request) -> Self::Future {
        let routing = self.0.clone();
        let is_internal = [CONTROL_PATH, PEER_PATH, UPSERTS_PATH].contains(&request.uri().path());
        if !is_internal && !has_peer_header(request.headers()) {
            return box_handler(receive_request(routing, request, None));
        }
        box_handler(serve_peer_request(routing.cluster.clone(), request, |request, peer| {
            match request.uri().path() {
                CONTROL_PATH => handle_message(routing.cluster.clone(), request, peer).boxed(),
                PEER_PATH => handle_peer_message(routing, request, peer).boxed(),
                UPSERTS_PATH => handle_upsert_body(routing, request, peer).boxed(),
                _ => receive_request(routing, request, Some(peer)).boxed(),
            }
        }))
    }
}

impl LoadShedder for NodeService {
    fn is_shedding(&self) -> bool {
        self.0.api_state.is_shedding()
    }

    fn refuse_request(&self, head: &httparse::Request, body_bytes: usize) -> Option<Vec<u8>> {
        if head.headers.iter().any(|header| is_peer_header(header.name)) {
            return None;
        }
        self.0.api_state.refuse_query(head, body_bytes)
    }
}

impl RequestService for NodeService {
    fn is_peer_request(&self, request: &Parts) -> bool {
        self.0.cluster.authenticate_request(request).is_ok()
    }

    fn accepts_control_token(&self, token: ControlToken) -> bool {
        self.0.cluster.accepts_control_token(token)
    }

    fn has_api_key(&self, request: &Parts) -> bool {
        self.0.api_state.has_api_key(request)
    }
}

/// The response to a forwarded `HEAD` has its length already, and no body.
fn remove_body(mut response: Response) -> Response {
    if let Some(length) = std::mem::take(response.body_mut()).size_hint().exact() {
        response.headers_mut().entry(header::CONTENT_LENGTH).or_insert(length.into());
    }
    response
}

fn box_handler(
    handler: impl Future<Output: IntoResponse> + Send + 'static,
) -> BoxFuture<'static, Result<Response, Infallible>> {
    handler.map(|output| Ok(output.into_response())).boxed()
}

/// Returns the router of the membership messages alone. Any other request closes its connection,
/// which a proxy may share between peers and clients.
pub(crate) fn build_control_router(cluster: Cluster) -> Router {
    let handle_request = async |State(cluster): State<Cluster>, request: Request| {
        if request.uri() == CONTROL_PATH {
            let handle = |request, peer| handle_message(cluster.clone(), request, peer);
            return serve_peer_request(cluster.clone(), request, handle).await;
        }
        let message = "this connection carries only membership messages; retry on another";
        ([(header::CONNECTION, "close")], ApiError::new(ErrorKind::Unavailable, message))
            .into_response()
    };
    Router::new().fallback(handle_request).with_state(cluster)
}

async fn handle_message(cluster: Cluster, request: Request, peer: Arc<PeerRequest>) -> Response {
    if let Err(rejection) = cluster.verify_sender(&peer).await {
        return create_rejection(rejection);
    }
    let handle = |request| async {
        let reply = cluster.handle_message(request).await?;
        reply.ok_or_else(|| ApiError::new(ErrorKind::InvalidRequest, "refused message"))
    };
    receive_message(&cluster, &peer, request, handle).await
}

/// Records the node's state at the time when the request arrived, and verifies that of a `peer`.
async fn receive_request(
    routing: Arc<Routing>,
    mut request: Request,
    peer: Option<Arc<PeerRequest>>,
) -> Response {
    let (routing, cluster, is_head) =
        (&routing, &routing.cluster, request.method() == Method::HEAD);
    request.extensions_mut().insert(ArrivalState(cluster.admit_write()));
    if let Some(peer) = &peer {
        let Some(header) = ForwardHeader::decode(request.headers()) else {
            return create_rejection(PeerRejection::Unauthenticated);
        };
        if let Err(rejection) = cluster.verify_sender(peer).await {
            return create_rejection(rejection);
        }
        routing.register_forwarded_write(&mut request, header);
        request.extensions_mut().insert(header);
        request.extensions_mut().insert(Forwarded { read_timeout: header.read_timeout });
    }
    let route = |parts, body: Bytes| async move {
        if let Some(peer) = peer
            && let Some(response) = reject_or_relay_request(cluster, &peer, &parts, &body).await
        {
            return response;
        }
        route_request(routing, parts, body).await
    };
    let response = api::process_request(&routing.api_state, request, route).await;
    if is_head { remove_body(response) } else { response }
}

/// A request on one namespace. It is buffered, so it can be attempted more than once.
#[derive(Clone)]
struct NamespaceRequest {
    parts: Parts,
    body: Bytes,
    name: NamespaceName,
    key_slot: u16,
}

impl NamespaceRequest {
    fn get_ticket(&self) -> &Arc<Ticket> {
        self.parts.extensions.get().expect("the request layer issues a ticket")
    }
}

async fn route_request(routing: &Arc<Routing>, parts: Parts, body: Bytes) -> Response {
    let route = parts.extensions.get::<Route>();
    // Even a read may store a tombstone, which the members could not decode.
    if matches!(route, Some(Route::Namespace(..) | Route::ListNamespaces | Route::QueryNamespaces))
        && let Err(error) = routing.cluster.get_map().check_member_versions()
    {
        return ApiError::new(ErrorKind::Unavailable, error.to_string()).into_response();
    }
    let target = route.and_then(|route| Some((route.get_namespace()?.clone(), route.is_write())));
    let Some((name, is_write)) = target else {
        return routing.serve_locally(&parts, &body, None).await;
    };
    let header = parts.extensions.get::<ForwardHeader>().copied();
    let request = NamespaceRequest { parts, body, key_slot: name.compute_slot(), name };
    match is_write {
        true => routing.serve_write(request, header).boxed().await,
        false => routing.route_read(request, header).await,
    }
}

impl Routing {
    /// The handler is boxed when it starts, so that a request which waits or is refused stays small.
    async fn serve_locally(
        &self,
        parts: &Parts,
        body: &Bytes,
        confirmed_sequence: Option<u64>,
    ) -> Response {
        api::handle_request(&self.api_state, parts, body.clone(), confirmed_sequence)
            .boxed()
            .await
            .into_response()
    }
}
