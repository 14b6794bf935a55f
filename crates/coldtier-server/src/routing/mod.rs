//! Sends each request to the owner of its namespace, or a query to one of its replicas.
//!
//! A request passes [`receive_request`] before its body is read, then the API's request layer,
//! then [`route_request`], and reaches the API's handlers on this node or on the owner.

mod forward;
mod guard;
mod ownership;
mod peer;
mod purge;
mod read;
mod write;

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::Router;
use axum::body::{HttpBody, to_bytes};
use axum::extract::{Request, State};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use coldtier_cluster::{CONTROL_PATH, Cluster, PeerTransport, SECRET_HEADER};
use coldtier_engine::{Engine, NamespaceName};
use coldtier_runtime::{Admission, FairQueue, Runtime, Ticket};
use futures::FutureExt;
use futures::future::BoxFuture;
use http::request::Parts;
use http::{Method, header};
use tower::Service;

use crate::api::{self, ApiError, ApiState, ErrorKind, Forwarded, Route, WriteAttempt};
use crate::replication::{PendingReads, Replicas};
use forward::{FORWARD_HEADER, ForwardHeader, create_refusal};
use guard::ArrivalState;
pub use guard::ClientConnection;
pub(crate) use ownership::ClusterOwnership;
pub(crate) use peer::PeerMessage;
use peer::{PEER_PATH, handle_peer_message};
pub(crate) use read::create_resumed_read_queue;

/// The largest message is a list of namespaces to hand over.
const MESSAGE_BYTES_MAX: usize = 8 << 20;

/// The counters of the routing layer.
#[derive(Default)]
pub(crate) struct RoutingMetrics {
    pub(crate) forward_count: AtomicU64,
    pub(crate) read_fallback_count: AtomicU64,
    pub(crate) replica_read_count: AtomicU64,
    pub(crate) inherited_read_count: AtomicU64,
    pub(crate) unknown_outcome_count: AtomicU64,
}

/// The components of the routing layer.
pub(crate) struct Routing {
    pub(crate) runtime: Runtime,
    pub(crate) cluster: Cluster,
    pub(crate) engine: Arc<Engine>,
    pub(crate) admission: Arc<Admission>,
    pub(crate) replicas: Arc<Replicas>,
    pub(crate) resumed_reads: Arc<FairQueue>,
    pub(crate) pending_reads: PendingReads,
    pub(crate) handover_timeout: Duration,
    pub(crate) transport: Arc<dyn PeerTransport>,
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
        match (request.method(), request.uri().path()) {
            (&Method::POST, CONTROL_PATH) => {
                box_handler(handle_message(State(routing.cluster.clone()), request))
            }
            (&Method::POST, PEER_PATH) => box_handler(handle_peer_message(routing, request)),
            (&Method::HEAD, _) => box_handler(receive_request(routing, request).map(remove_body)),
            _ => box_handler(receive_request(routing, request)),
        }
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
        if request.uri() == CONTROL_PATH && cluster.is_peer_request(request.headers()) {
            return handle_message(State(cluster), request).await.into_response();
        }
        let message = "this connection carries only membership messages; retry on another";
        ([(header::CONNECTION, "close")], ApiError::new(ErrorKind::Unavailable, message))
            .into_response()
    };
    Router::new().fallback(handle_request).with_state(cluster)
}

async fn handle_message(
    State(cluster): State<Cluster>,
    request: Request,
) -> Result<Bytes, ApiError> {
    let reply = cluster.handle_message(receive_peer_request(&cluster, request).await?).await?;
    reply.ok_or_else(|| ApiError::new(ErrorKind::InvalidRequest, "refused message"))
}

/// Authenticates a peer's message and reads its body.
async fn receive_peer_request(
    cluster: &Cluster,
    request: Request,
) -> Result<Request<Bytes>, ApiError> {
    if !cluster.is_peer_request(request.headers()) {
        return Err(create_peer_error());
    }
    let (parts, body) = request.into_parts();
    let request =
        to_bytes(body, MESSAGE_BYTES_MAX).await.map(|body| Request::from_parts(parts, body));
    request.map_err(|error| ApiError::new(ErrorKind::BodyTooLarge, error.to_string()))
}

fn create_peer_error() -> ApiError {
    ApiError::new(ErrorKind::Forbidden, "this route or header is reserved for the cluster's nodes")
}

/// Authenticates a peer, and records the node's state at the time when the request arrived.
async fn receive_request(routing: Arc<Routing>, mut request: Request) -> Response {
    let cluster = &routing.cluster;
    let headers = request.headers();
    if headers.contains_key(FORWARD_HEADER) || headers.contains_key(SECRET_HEADER) {
        let header = cluster.is_peer_request(headers).then(|| ForwardHeader::decode(headers));
        // The sender may also be a peer that reached a process which has not read the map yet.
        let Some(header) = header.flatten() else { return create_refusal(0, create_peer_error()) };
        request.extensions_mut().insert(header);
        request.extensions_mut().insert(Forwarded { read_timeout: header.read_timeout });
    }
    request.extensions_mut().insert(ArrivalState(cluster.admit_write(), routing.runtime.now()));
    let route = |parts, body| route_request(&routing, parts, body);
    api::process_request(&routing.api_state, request, route).await
}

/// A request on one namespace. It is buffered, so it can be attempted more than once.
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
    let target = (parts.extensions.get::<Route>())
        .and_then(|route| Some((route.get_namespace()?.clone(), route.is_write())));
    let Some((name, is_write)) = target else {
        return routing.serve_locally(&parts, &body, None).await;
    };
    let header = parts.extensions.get::<ForwardHeader>().copied();
    let request = NamespaceRequest { parts, body, key_slot: name.compute_slot(), name };
    match (is_write, header) {
        (false, _) => routing.route_read(request, header).await,
        (true, None) => {
            let attempt = WriteAttempt::from_headers(&request.parts.headers);
            attempt.qualify_refusal(routing.route_write(request).boxed().await.into_response())
        }
        (true, Some(header)) => routing.serve_forwarded_write(request, header).boxed().await,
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
