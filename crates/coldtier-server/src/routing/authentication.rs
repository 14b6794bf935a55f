//! Verifies the requests of peers, and signs their responses.

use std::sync::Arc;

use axum::Extension;
use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use coldtier_cluster::{
    Cluster, PeerRejection, PeerRequest, REJECTION_HEADER, SIGNATURE_HEADER, TransportError,
};
use http::request::Parts;
use http::{HeaderMap, HeaderValue, header};

use super::forward::{FORWARD_HEADER, create_refusal};
use crate::api::{ApiError, ErrorKind};

/// The largest message is the root of a segment that an earlier release has built without a bound.
const MESSAGE_BYTES_MAX: usize = 64 << 20;

/// Marks the response to a relayed request that the target did not answer. It stays unsigned, which
/// tells the sender that the outcome is unknown.
#[derive(Clone)]
struct RelayFailure;

static PEER_HEADERS: [http::HeaderName; 2] = [SIGNATURE_HEADER, FORWARD_HEADER];

pub(super) fn has_peer_header(headers: &HeaderMap) -> bool {
    PEER_HEADERS.iter().any(|name| headers.contains_key(name))
}

pub(super) fn is_peer_header(name: &str) -> bool {
    PEER_HEADERS.iter().any(|other| name.eq_ignore_ascii_case(other.as_str()))
}

/// Returns the response to a request that was not executed.
pub(super) fn create_rejection(rejection: PeerRejection) -> Response {
    let mut response =
        create_refusal(0, ApiError::new(ErrorKind::Forbidden, rejection.to_string()));
    if rejection == PeerRejection::Unauthenticated {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    response.extensions_mut().insert(rejection);
    response
}

/// Authenticates the headers of `request`, and signs the response of `handle_request`.
pub(super) async fn serve_peer_request<F: Future<Output = Response>>(
    cluster: Cluster,
    request: Request,
    handle_request: impl FnOnce(Request, Arc<PeerRequest>) -> F,
) -> Response {
    let (parts, body) = request.into_parts();
    let signature = parts.headers.get(SIGNATURE_HEADER).cloned();
    let mut rejection = match cluster.authenticate_request(&parts).map(Arc::new) {
        Ok(peer) => {
            let response = handle_request(Request::from_parts(parts, body), peer.clone()).await;
            if response.extensions().get::<RelayFailure>().is_some() {
                return response;
            }
            if response.extensions().get::<PeerRejection>().is_none() {
                let (parts, body) = response.into_parts();
                let body = to_bytes(body, usize::MAX).await.expect("a response is in memory");
                return peer.sign_response(Response::from_parts(parts, body)).await.map(Body::from);
            }
            response
        }
        Err(rejection) => create_rejection(rejection),
    };
    rejection.headers_mut().extend(signature.map(|signature| (REJECTION_HEADER, signature)));
    rejection
}

/// Returns `None` if the request is intact and is for this node.
pub(super) async fn reject_or_relay_request(
    cluster: &Cluster,
    peer: &PeerRequest,
    parts: &Parts,
    body: &Bytes,
) -> Option<Response> {
    if let Err(rejection) = peer.verify_body(body).await {
        return Some(create_rejection(rejection));
    }
    Some(match cluster.relay_request(peer, parts, body).await? {
        Ok(response) => response.map(Body::from),
        Err(TransportError::OutcomeUnknown(cause)) => {
            (Extension(RelayFailure), ApiError::new(ErrorKind::UnknownOutcome, cause))
                .into_response()
        }
        Err(error) => create_rejection(PeerRejection::NotRelayed(error)),
    })
}

/// Reads and verifies the body of a peer's message, and passes it to `handle_message`.
pub(super) async fn receive_message<F: Future<Output: IntoResponse>>(
    cluster: &Cluster,
    peer: &PeerRequest,
    request: Request,
    handle_message: impl FnOnce(Request<Bytes>) -> F,
) -> Response {
    let (parts, body) = request.into_parts();
    let body = match to_bytes(body, MESSAGE_BYTES_MAX).await {
        Ok(body) => body,
        Err(error) => {
            return ApiError::new(ErrorKind::BodyTooLarge, error.to_string()).into_response();
        }
    };
    if let Some(response) = reject_or_relay_request(cluster, peer, &parts, &body).await {
        return response;
    }
    handle_message(Request::from_parts(parts, body)).await.into_response()
}
