//! The wire format of forwarded requests and of their refusal.

use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::body::Body;
use axum::response::{IntoResponse, Response};
use coldtier_cluster::{Incarnation, Member, TransportError};
use http::{HeaderMap, HeaderName, HeaderValue, Request, StatusCode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{NamespaceRequest, Routing};
use crate::api::{ApiError, ErrorKind, FORWARDED_REQUEST_HEADERS};

/// Holds a [`ForwardHeader`] as JSON.
pub(super) const FORWARD_HEADER: HeaderName = HeaderName::from_static("x-coldtier-forward");

/// Marks a response as a definite refusal. The value is the epoch of the refusing node's map.
const REFUSAL_HEADER: HeaderName = HeaderName::from_static("x-coldtier-refusal");

/// Holds a [`CheckedOrder`] as JSON, in the refusal of a write.
const CHECKED_ORDER_HEADER: HeaderName = HeaderName::from_static("x-coldtier-checked-order");

/// What a forwarder tells the owner.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct ForwardHeader {
    /// The slot's ownership term in the forwarder's map.
    #[serde(rename = "tenure_epoch")]
    pub(super) term_epoch: u64,
    /// The request is a read that was forwarded before, so the receiver answers it.
    pub(super) is_relayed: bool,
    /// The request is a read for which the owner under `term_epoch` has failed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_fallback: bool,
    /// The time that was left until a read's deadline.
    pub(super) read_timeout: Option<Duration>,
    /// A head that was current after a read arrived, if the forwarder holds the lease.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) confirmed_head: Option<coldtier_engine::HeadId>,
    pub(super) write: Option<ForwardedWrite>,
    /// The request is a write that the receiver does not get as its owner.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) operation: Option<OperationRole>,
}

/// What the receiver of a write becomes for its operation.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum OperationRole {
    EntryNode(ResponseFormat),
    /// It holds the body of the operation with this id.
    BackupNode(u128),
}

/// How the last poll of an operation returns a success.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum ResponseFormat {
    /// As the SDKs expect it.
    Envelope,
    /// As a synchronous write does.
    Plain,
    /// In one envelope, for the SDKs that follow only one 202. Each further challenge is a redirect.
    SingleEnvelope,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ForwardedWrite {
    pub(super) commit_id: u128,
    pub(super) forwarder: Incarnation,
    /// A version of the map in which `forwarder` is a member.
    pub(super) map_epoch: u64,
    /// The time that was left until the write's deadline. Clocks of different nodes do not compare.
    pub(super) timeout: Duration,
    pub(super) age: WriteAge,
    /// See [`coldtier_engine::WriteArrival`]. Release 0.3.0 states none, and relies on the probe.
    #[serde(default = "get_highest_version")]
    pub(super) checked_version: u64,
    pub(super) pipeline: Option<PipelineState>,
    /// The write is an attempt of an operation.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_polled: bool,
    /// Makes an owner of release 0.3.0 probe the client.
    #[serde(default)]
    pub(super) requires_confirmation: bool,
}

fn get_highest_version() -> u64 {
    u64::MAX
}

/// A client's connection, and whether a write arrived on it before the previous response.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct PipelineState {
    pub(super) connection_number: u64,
    pub(super) is_pipelined: bool,
}

/// The age of a write when it was forwarded. Only release 0.3.0 reads the private fields.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct WriteAge {
    pub(super) since_arrival: Duration,
    since_routing: Duration,
    sent_at_ms: i64,
}

impl WriteAge {
    pub(super) fn new(since_arrival: Duration) -> Self {
        Self { since_arrival, since_routing: since_arrival, sent_at_ms: i64::MAX }
    }
}

/// The refusing node has found no newer write up to `snapshot_version` that a write of `age` could undo.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct CheckedOrder {
    pub(super) snapshot_version: u64,
    pub(super) age: Duration,
}

impl CheckedOrder {
    pub(super) fn encode(self) -> (HeaderName, HeaderValue) {
        (CHECKED_ORDER_HEADER, encode_header(&self))
    }
}

fn encode_header(value: &impl Serialize) -> HeaderValue {
    let json = serde_json::to_vec(value).expect("a struct of integers serializes");
    HeaderValue::try_from(json).expect("compact JSON is a valid header value")
}

fn decode_header<T: DeserializeOwned>(headers: &HeaderMap, name: HeaderName) -> Option<T> {
    serde_json::from_slice(headers.get(name)?.as_bytes()).ok()
}

impl ForwardHeader {
    pub(super) fn decode(headers: &HeaderMap) -> Option<Self> {
        decode_header(headers, FORWARD_HEADER)
    }
}

/// The result of forwarding a request once.
pub(super) enum ForwardOutcome {
    Answered(Response),
    /// The owner did not execute the request and never will. Its map had `map_epoch`, if known.
    Refused {
        map_epoch: u64,
        checked_order: Option<CheckedOrder>,
    },
    /// The owner may have executed the request, or may execute it later.
    Unknown(String),
}

/// Returns a response which tells a forwarder that it may send the request elsewhere.
pub(super) fn create_refusal(map_epoch: u64, error: ApiError) -> Response {
    let mut response = error.into_response();
    response.headers_mut().insert(REFUSAL_HEADER, map_epoch.into());
    response
}

impl Routing {
    pub(super) async fn forward_request(
        &self,
        request: &NamespaceRequest,
        owner: &Member,
        header: ForwardHeader,
    ) -> ForwardOutcome {
        let mut forwarded = Request::new(request.body.clone());
        *forwarded.method_mut() = request.parts.method.clone();
        *forwarded.uri_mut() = request.parts.uri.clone();
        let headers = forwarded.headers_mut();
        for name in FORWARDED_REQUEST_HEADERS {
            for value in request.parts.headers.get_all(&name) {
                headers.append(&name, value.clone());
            }
        }
        headers.insert(FORWARD_HEADER, encode_header(&header));
        self.metrics.forward_count.fetch_add(1, Ordering::Relaxed);

        let mut response = match self.cluster.send_request(owner, forwarded).await {
            Ok(response) => response,
            Err(error @ (TransportError::ConnectionLimit | TransportError::ResponseMemory(_))) => {
                let error = ApiError::new(ErrorKind::Overloaded, error.to_string());
                return ForwardOutcome::Answered(error.into_response());
            }
            Err(TransportError::NotSent(_)) => {
                return ForwardOutcome::Refused { map_epoch: 0, checked_order: None };
            }
            Err(error) => return ForwardOutcome::Unknown(error.to_string()),
        };
        // A starved owner offers a read to its cold successor. If this node lacks CPU time too, so
        // does probably every node.
        if header.read_timeout.is_some()
            && response.status() == StatusCode::TOO_MANY_REQUESTS
            && self.replicator.admission.has_executor_backlog()
        {
            response.headers_mut().remove(REFUSAL_HEADER);
        }
        if response.headers().contains_key(REFUSAL_HEADER) {
            return ForwardOutcome::Refused {
                map_epoch: decode_header(response.headers(), REFUSAL_HEADER).unwrap_or(0),
                checked_order: decode_header(response.headers(), CHECKED_ORDER_HEADER),
            };
        }
        ForwardOutcome::Answered(response.map(Body::from))
    }
}
