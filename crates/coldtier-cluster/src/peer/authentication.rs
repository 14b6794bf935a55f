//! Proves that a request and its response belong to this store, to the intended process and to each
//! other, and that their bytes are intact.
//!
//! A node signs every request and its response, and accepts no unsigned one.

use bytes::Bytes;
use http::request::Parts;
use http::{HeaderName, Request, Response, StatusCode};
use serde::{Deserialize, Serialize};

use super::signature::{Record, Tag, compute_checksum, compute_tag, sign_message, verify_headers};
use super::transport::TransportError;
use crate::map::{Incarnation, Member, RoutingMap};

/// Marks the response to a request that was not executed, and repeats its [`SIGNATURE_HEADER`]. The
/// response is unsigned, since a starting node does not know the secret yet.
pub const REJECTION_HEADER: HeaderName = HeaderName::from_static("x-coldtier-peer-rejection");

/// The reason why a node does not execute a peer's request.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PeerRejection {
    /// The signature is absent or wrong.
    #[error("this route or header is reserved for the cluster's nodes")]
    Unauthenticated,
    /// The request is meant for an earlier incarnation at this address.
    #[error("the request is for incarnation {0}, which is not this node's")]
    WrongRecipient(Incarnation),
    /// The sender has no trace in this node's store.
    #[error("incarnation {0} is unknown in this node's store; it may run on a copy of the bucket")]
    UnprovenSender(Incarnation),
    /// The body was damaged in transit.
    #[error("the request's body has a wrong checksum")]
    DamagedBody,
    /// This node was asked to relay the request, and has not sent it.
    #[error("cannot relay the request: {0}")]
    NotRelayed(TransportError),
}

/// An extension of a membership message. A TLS connection that presents it in the client's hello
/// is served by the receiver's control thread. It authenticates no request.
#[derive(Clone, Copy)]
pub struct ControlToken(pub u128);

#[derive(Clone, Serialize, Deserialize)]
struct RequestClaims {
    sender: Incarnation,
    /// The epoch of the sender's map.
    map_epoch: u64,
    recipient: Incarnation,
    /// Distinguishes the sender's requests, so that a response matches only one.
    request_number: u64,
    /// The node to which `recipient` passes the request, instead of executing it.
    relay_target: Option<Member>,
}

fn encode_request_subject(request: &Parts) -> Vec<u8> {
    let path = request.uri.path_and_query().map_or("/", |path| path.as_str());
    [request.method.as_str(), " ", path].concat().into_bytes()
}

fn encode_response_subject(request_tag: &Tag, status: StatusCode) -> Vec<u8> {
    [status.as_str().as_bytes(), request_tag].concat()
}

/// Signs `request` with the secret of `map`. Each request of `sender` needs another `request_number`.
pub async fn sign_request(
    map: &RoutingMap,
    (sender, request_number): (Incarnation, u64),
    recipient: Incarnation,
    relay_target: Option<Member>,
    request: &mut Parts,
    body: &[u8],
) -> [u8; 32] {
    let claims =
        RequestClaims { sender, map_epoch: map.epoch, recipient, request_number, relay_target };
    let subject = encode_request_subject(request);
    sign_message(map.secret, &subject, claims, &mut request.headers, body).await
}

/// Returns the token that the members of `map` present in a TLS hello.
pub fn compute_control_token(map: &RoutingMap) -> ControlToken {
    let tag = compute_tag(map.secret, b"control token");
    ControlToken(u128::from_le_bytes(*tag.first_chunk().expect("a tag has 32 bytes")))
}

pub(super) async fn is_valid_response(
    secret: u128,
    request_tag: &Tag,
    response: &Response<Bytes>,
) -> bool {
    let subject = encode_response_subject(request_tag, response.status());
    match verify_headers::<()>(secret, &subject, response.headers()) {
        Some((_, record)) => record.body_checksum == compute_checksum(response.body()).await,
        None => false,
    }
}

/// A received request whose sender knows the cluster's secret.
pub struct PeerRequest {
    secret: u128,
    tag: Tag,
    record: Record<RequestClaims>,
}

impl PeerRequest {
    /// Verifies the method, the path and the headers of `request`, and that it is for `recipient`.
    pub(crate) fn authenticate_request(
        secret: u128,
        recipient: Incarnation,
        request: &Parts,
    ) -> Result<Self, PeerRejection> {
        let (tag, record) = verify_headers::<RequestClaims>(
            secret,
            &encode_request_subject(request),
            &request.headers,
        )
        .ok_or(PeerRejection::Unauthenticated)?;
        if record.claims.recipient != recipient {
            return Err(PeerRejection::WrongRecipient(record.claims.recipient));
        }
        Ok(Self { secret, tag, record })
    }

    pub(crate) fn get_sender(&self) -> Incarnation {
        self.record.claims.sender
    }

    /// Returns the epoch of the sender's map.
    pub(crate) fn get_map_epoch(&self) -> u64 {
        self.record.claims.map_epoch
    }

    pub(crate) fn get_relay_target(&self) -> Option<&Member> {
        self.record.claims.relay_target.as_ref()
    }

    /// Returns the request of `parts` and `body` without the headers that the sender did not sign.
    pub(crate) fn copy_signed_request(&self, parts: &Parts, body: &Bytes) -> Request<Bytes> {
        let mut request = Request::new(body.clone());
        (*request.method_mut(), *request.uri_mut()) = (parts.method.clone(), parts.uri.clone());
        for (name, value) in &parts.headers {
            if self.record.header_names.iter().any(|signed| signed == name.as_str()) {
                request.headers_mut().append(name, value.clone());
            }
        }
        request
    }

    /// Fails if `body` differs from the one that was sent.
    pub async fn verify_body(&self, body: &[u8]) -> Result<(), PeerRejection> {
        if self.record.body_checksum != compute_checksum(body).await {
            tracing::warn!(sender = %self.record.claims.sender, "a peer's request was damaged in transit");
            return Err(PeerRejection::DamagedBody);
        }
        Ok(())
    }

    /// Binds `response` to this request.
    pub async fn sign_response(&self, response: Response<Bytes>) -> Response<Bytes> {
        let (mut parts, body) = response.into_parts();
        let subject = encode_response_subject(&self.tag, parts.status);
        sign_message(self.secret, &subject, (), &mut parts.headers, &body).await;
        Response::from_parts(parts, body)
    }
}
