//! The wire format of forwarded requests and of their refusal.

use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::body::Body;
use axum::response::{IntoResponse, Response};
use coldtier_cluster::{Incarnation, Member, ReportedClockOffset, ReportedTenures, TransportError};
use http::{HeaderMap, HeaderName, HeaderValue, Request};
use serde::{Deserialize, Serialize};

use super::{NamespaceRequest, Routing};
use crate::api::{ApiError, ErrorKind, FORWARDED_REQUEST_HEADERS};

/// Holds a [`ForwardHeader`] as JSON.
pub(super) const FORWARD_HEADER: HeaderName = HeaderName::from_static("x-coldtier-forward");

/// Marks a response as a definite refusal. The value is the epoch of the refusing node's map.
const REFUSAL_HEADER: HeaderName = HeaderName::from_static("x-coldtier-refusal");

/// In the refusal of a write, the microseconds from its arrival to the time up to which the refusing
/// node has found no newer write that it could undo. Releases before 0.3 omit it.
pub(super) const CHECKED_TIME_HEADER: HeaderName = HeaderName::from_static("x-coldtier-checked-us");

/// What a forwarder tells the owner.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct ForwardHeader {
    /// The slot's tenure in the forwarder's map.
    pub(super) tenure_epoch: u64,
    /// The request is a read that was forwarded before, so the receiver answers it.
    pub(super) is_relayed: bool,
    /// The request is a read for which the owner under `tenure_epoch` has failed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_fallback: bool,
    /// The time that was left until a read's deadline.
    pub(super) read_timeout: Option<Duration>,
    /// The sequence of a head that was current after a read arrived, if the forwarder holds the lease.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) confirmed_sequence: Option<u64>,
    pub(super) write: Option<ForwardedWrite>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct ForwardedWrite {
    pub(super) commit_id: u128,
    pub(super) forwarder: Incarnation,
    /// A version of the map in which `forwarder` is a member.
    pub(super) map_epoch: u64,
    /// The time that was left until the write's deadline. Clocks of different nodes do not compare.
    pub(super) timeout: Duration,
    /// `None` from releases before 0.3.
    pub(super) age: Option<WriteAge>,
    pub(super) pipeline: Option<PipelineState>,
    /// The client has not acknowledged its probe yet, so the owner must ask for one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) requires_confirmation: bool,
    /// Lets the owner date the last commit of its predecessor.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) former_owner_clock: Option<ReportedClockOffset>,
    /// Lets the owner date a commit from before its start.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) former_tenures: Option<ReportedTenures>,
}

/// A client's connection, and whether a write arrived on it before the previous response.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct PipelineState {
    pub(super) connection_number: u64,
    pub(super) is_pipelined: bool,
}

/// A [`coldtier_engine::WriteArrival`], relative to the time at which the write was forwarded.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct WriteAge {
    pub(super) since_arrival: Duration,
    pub(super) since_routing: Duration,
    /// That time on the owner's wall clock without its steps, as far as the forwarder knows it.
    pub(super) sent_at_ms: i64,
    /// The largest error of `sent_at_ms` if the offset of the clocks is constant.
    #[serde(default)]
    pub(super) uncertainty: Duration,
    /// Its largest error otherwise.
    #[serde(default)]
    pub(super) error_max: Duration,
}

impl ForwardHeader {
    pub(super) fn decode(headers: &HeaderMap) -> Option<Self> {
        serde_json::from_slice(headers.get(FORWARD_HEADER)?.as_bytes()).ok()
    }

    fn encode(&self) -> HeaderValue {
        let json = serde_json::to_vec(self).expect("a struct of integers serializes");
        HeaderValue::try_from(json).expect("compact JSON is a valid header value")
    }
}

/// The result of forwarding a request once.
pub(super) enum ForwardOutcome {
    Answered(Response),
    /// The owner did not execute the request and never will. Its map had `map_epoch`, if known.
    Refused {
        map_epoch: u64,
        /// See [`CHECKED_TIME_HEADER`].
        checked_time: Option<Duration>,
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
        headers.insert(FORWARD_HEADER, header.encode());
        self.metrics.forward_count.fetch_add(1, Ordering::Relaxed);

        let response = match self.cluster.send_request(owner, forwarded).await {
            Ok(response) => response,
            Err(error @ (TransportError::ConnectionLimit | TransportError::ResponseMemory(_))) => {
                let error = ApiError::new(ErrorKind::Overloaded, error.to_string());
                return ForwardOutcome::Answered(error.into_response());
            }
            Err(TransportError::NotSent(_)) => {
                return ForwardOutcome::Refused { map_epoch: 0, checked_time: None };
            }
            Err(error) => return ForwardOutcome::Unknown(error.to_string()),
        };
        if response.headers().contains_key(REFUSAL_HEADER) {
            let parse = |name| response.headers().get(name)?.to_str().ok()?.parse().ok();
            return ForwardOutcome::Refused {
                map_epoch: parse(REFUSAL_HEADER).unwrap_or(0),
                checked_time: parse(CHECKED_TIME_HEADER).map(Duration::from_micros),
            };
        }
        ForwardOutcome::Answered(response.map(Body::from))
    }
}
