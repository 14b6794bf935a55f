//! Proves that a request and its response belong to this store, to the intended process and to each
//! other, and that their bytes are intact.
//!
//! A node signs every request and its response, and accepts no unsigned one.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use coldtier_runtime::Runtime;
use http::request::Parts;
use http::{HeaderName, Request, Response, StatusCode, header};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use crate::Cluster;
use crate::connection_check::FailedRequests;
use crate::map::{Incarnation, Member, RoutingMap};
use crate::peer::{CONTROL_PATH, select_control_options};
use crate::signature::{
    Record, SIGNATURE_HEADER, Tag, compute_checksum, compute_tag, sign_message, verify_headers,
};
use crate::timing::LINK_CHECK_TIMEOUT;
use crate::transport::{PeerTransport, TransportError};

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

impl RoutingMap {
    /// Signs `request` with this map's secret. Each request of `sender` needs another `request_number`.
    pub async fn sign_request(
        &self,
        (sender, request_number): (Incarnation, u64),
        recipient: Incarnation,
        relay_target: Option<Member>,
        request: &mut Parts,
        body: &[u8],
    ) -> [u8; 32] {
        let claims = RequestClaims {
            sender,
            map_epoch: self.epoch,
            recipient,
            request_number,
            relay_target,
        };
        let subject = encode_request_subject(request);
        sign_message(self.secret, &subject, claims, &mut request.headers, body).await
    }

    fn compute_control_token(&self) -> ControlToken {
        let tag = compute_tag(self.secret, b"control token");
        ControlToken(u128::from_le_bytes(*tag.first_chunk().expect("a tag has 32 bytes")))
    }
}

/// Signs requests and verifies their responses.
pub(crate) struct SigningClient {
    pub(crate) transport: Arc<dyn PeerTransport>,
    pub(crate) failed_requests: FailedRequests,
    /// This process's latest incarnation that has been a member, or has stored a proof.
    pub(crate) proven_incarnation: RwLock<Option<Incarnation>>,
    request_count: AtomicU64,
}

impl SigningClient {
    pub(crate) fn new(runtime: Runtime, transport: Arc<dyn PeerTransport>) -> Self {
        Self {
            transport,
            failed_requests: FailedRequests::new(runtime),
            proven_incarnation: RwLock::default(),
            request_count: AtomicU64::new(0),
        }
    }

    pub(crate) async fn send_request(
        &self,
        map: &RoutingMap,
        relay: Option<&Member>,
        target: &Member,
        request: Request<Bytes>,
    ) -> Result<Response<Bytes>, TransportError> {
        map.check_member_versions().map_err(|error| TransportError::NotSent(error.to_string()))?;
        let Some(sender) = *self.proven_incarnation.read() else {
            return Err(TransportError::NotSent("this node has not stored its proof yet".into()));
        };
        let (recipient, relay_target) = (relay.unwrap_or(target), relay.map(|_| target.clone()));
        let request_id = (sender, self.request_count.fetch_add(1, Ordering::Relaxed));
        let (mut parts, body) = request.into_parts();
        let tag = map
            .sign_request(request_id, recipient.incarnation, relay_target, &mut parts, &body)
            .await;
        let signature = parts.headers[SIGNATURE_HEADER].clone();
        if parts.uri == CONTROL_PATH {
            parts.extensions.insert(map.compute_control_token());
        }

        let options =
            (parts.uri == CONTROL_PATH).then(|| select_control_options(&body, relay.is_some()));
        if let Some(options) = options {
            parts.extensions.insert(options);
        }

        let address = &recipient.address;
        let exchange = self.transport.send(address, Request::from_parts(parts, body));
        let mut response = match options.is_none_or(|options| options.requires_new_connection) {
            true => self.failed_requests.observe_request(recipient.incarnation, exchange).await?,
            false => exchange.await?,
        };
        if response.headers().get(REJECTION_HEADER) == Some(&signature) {
            let reason = String::from_utf8_lossy(response.body());
            tracing::debug!(address, %reason, "a peer rejected a request");
            return Err(TransportError::NotSent(format!("{address} rejected it: {reason}")));
        }
        if !is_valid_response(map.secret, &tag, &response).await {
            return Err(TransportError::OutcomeUnknown(format!(
                "the response from {address} is damaged, or not from a node of this cluster"
            )));
        }
        for hop_by_hop_header in [header::CONNECTION, header::TRANSFER_ENCODING, SIGNATURE_HEADER] {
            response.headers_mut().remove(hop_by_hop_header);
        }
        Ok(response)
    }
}

async fn is_valid_response(secret: u128, request_tag: &Tag, response: &Response<Bytes>) -> bool {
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

impl Cluster {
    /// Sends `request` at most once, and returns the response of the incarnation of `member`.
    pub async fn send_request(
        &self,
        member: &Member,
        request: Request<Bytes>,
    ) -> Result<Response<Bytes>, TransportError> {
        self.context.peers.links.send_request(&self.get_map(), member, request).await
    }

    /// Sends a verified request on to its target. Returns `None` if it is for this node.
    pub async fn relay_request(
        &self,
        peer: &PeerRequest,
        parts: &Parts,
        body: &Bytes,
    ) -> Option<Result<Response<Bytes>, TransportError>> {
        let record = &peer.record;
        let (target, map) = (record.claims.relay_target.as_ref()?, self.get_map());
        // The target verifies only this node.
        if let Err(rejection) = self.verify_sender(peer).await {
            return Some(Err(TransportError::NotSent(rejection.to_string())));
        }
        let mut request = Request::new(body.clone());
        (*request.method_mut(), *request.uri_mut()) = (parts.method.clone(), parts.uri.clone());
        for (name, value) in &parts.headers {
            if record.header_names.iter().any(|signed| signed == name.as_str()) {
                request.headers_mut().append(name, value.clone());
            }
        }
        let exchange = Box::pin(self.context.peers.links.relay_request(
            &map,
            record.claims.sender,
            target,
            request,
        ));
        if !(parts.uri == CONTROL_PATH && select_control_options(body, false).is_repeatable) {
            return Some(exchange.await);
        }
        // Without a response, the sender would replace its connection to this node.
        let runtime = &self.context.runtime;
        let result = runtime.run_until(runtime.now() + LINK_CHECK_TIMEOUT, exchange).await;
        Some(result.unwrap_or_else(|_| {
            Err(TransportError::OutcomeUnknown(format!("{} has not answered", target.address)))
        }))
    }

    /// Verifies the method, the path, the headers and the recipient of `request`. The caller then
    /// uses [`Self::verify_sender`] and [`PeerRequest::verify_body`].
    pub fn authenticate_request(&self, request: &Parts) -> Result<PeerRequest, PeerRejection> {
        let (secret, headers) = (self.get_map().secret, &request.headers);
        let (tag, record) =
            verify_headers::<RequestClaims>(secret, &encode_request_subject(request), headers)
                .ok_or(PeerRejection::Unauthenticated)?;
        if record.claims.recipient != self.get_incarnation() {
            return Err(PeerRejection::WrongRecipient(record.claims.recipient));
        }
        Ok(PeerRequest { secret, tag, record })
    }

    /// Fails unless the sender of `request` uses this node's store, as opposed to a copy of it.
    pub async fn verify_sender(&self, request: &PeerRequest) -> Result<(), PeerRejection> {
        let claims = &request.record.claims;
        if !self.context.verify_store_access(claims.sender, claims.map_epoch).await {
            return Err(PeerRejection::UnprovenSender(claims.sender));
        }
        self.context.record_peer_request(claims.sender);
        Ok(())
    }

    /// Returns whether a TLS connection that presents `token` may be a peer's.
    pub fn accepts_control_token(&self, ControlToken(token): ControlToken) -> bool {
        token == self.get_map().compute_control_token().0
    }
}
