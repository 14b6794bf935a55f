//! The wire format of operations: the `Prefer` header, the token, and the responses.

use axum::response::{IntoResponse, Response};
use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bytes::Bytes;
use coldtier_cluster::{Incarnation, encode_message};
use http::{HeaderMap, StatusCode, Uri, header};
use serde::{Deserialize, Serialize};

use crate::api::{ApiError, ErrorKind, NamespaceOperation};
use crate::routing::NamespaceRequest;
use crate::routing::forward::ResponseFormat;

const ASYNC_PREFERENCE: &str = "respond-async";
const PLAIN_PREFERENCE: &str = "return=representation";

/// The SDKs that follow each 202 and retry a failed poll. Those for Go and Java poll only the first
/// `Location`, so they would never answer a second challenge.
const CONFIRMING_SDK_LANGUAGES: [&str; 3] = ["python", "js", "ruby"];

/// The first major and minor version that resolves a `Location` against the URL of its request.
const CONFIRMING_SDK_VERSION_MIN: (u32, u32) = (2, 3);

/// The last segment of the `Location` of a 202. It grants nothing without the API key.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct OperationToken {
    /// The commit id of every attempt.
    pub(super) id: u128,
    /// Generated after the owner's challenge, so a poll with it answers that challenge.
    pub(super) nonce: u64,
    /// The node that runs the attempts, and another one that holds the body.
    pub(super) entry_node: Incarnation,
    pub(super) backup_node: Option<Incarnation>,
    /// A version of the map that has both.
    pub(super) map_epoch: u64,
    pub(super) format: ResponseFormat,
    /// The 202 responses that the client has followed, including the one with this token.
    pub(super) depth: u8,
}

/// Returns `None` unless the client will poll after a 202.
pub(super) fn parse_preferences(headers: &HeaderMap) -> Option<ResponseFormat> {
    let has_preference = |expected: &str| {
        let values = headers.get_all("prefer").into_iter().filter_map(|value| value.to_str().ok());
        values.flat_map(|value| value.split(',')).any(|p| p.trim().eq_ignore_ascii_case(expected))
    };
    let format = match has_preference(PLAIN_PREFERENCE) {
        true => ResponseFormat::Plain,
        false => ResponseFormat::Envelope,
    };
    (has_preference(ASYNC_PREFERENCE) && can_follow_challenges(headers)).then_some(format)
}

/// Every SDK sends the preference by itself, so it proves nothing about one.
fn can_follow_challenges(headers: &HeaderMap) -> bool {
    let get_header = |name| headers.get(name)?.to_str().ok();
    let Some(language) = get_header("x-stainless-lang") else { return true };
    let version = get_header("x-stainless-package-version").and_then(|version| {
        let mut numbers = version.split('.').map(|number| number.parse().ok());
        numbers.next()?.zip(numbers.next()?)
    });
    CONFIRMING_SDK_LANGUAGES.contains(&language) && version >= Some(CONFIRMING_SDK_VERSION_MIN)
}

/// Returns the URL of the operations, relative to that of `request`. A proxy may have removed a
/// prefix from the path.
pub(super) fn format_location_prefix(request: &NamespaceRequest) -> String {
    use NamespaceOperation::*;
    if request.is_operation(Write) || request.is_operation(Delete) {
        format!("./{}/operations/", get_last_segment(&request.parts.uri))
    } else if request.is_operation(PollWrite) {
        "./".into()
    } else {
        "./operations/".into()
    }
}

fn get_last_segment(uri: &Uri) -> &str {
    uri.path().rsplit('/').next().unwrap_or_default()
}

impl OperationToken {
    pub(super) fn decode(uri: &Uri) -> Result<Self, ApiError> {
        let bytes = URL_SAFE_NO_PAD.decode(get_last_segment(uri)).ok();
        bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()).ok_or_else(|| {
            let message = "the operation token is malformed; poll the Location of a 202 response";
            ApiError::new(ErrorKind::InvalidRequest, message)
        })
    }

    pub(super) fn create_challenge(self, location_prefix: &str) -> Response {
        let location =
            format!("{location_prefix}{}", URL_SAFE_NO_PAD.encode(encode_message(&self)));
        let headers = [("preference-applied", ASYNC_PREFERENCE), ("location", &location)];
        let body = axum::Json(serde_json::json!({"status": "running"}));
        (StatusCode::ACCEPTED, headers, body).into_response()
    }
}

/// Returns `result` to a client that has followed `depth` 202 responses. The SDKs follow them
/// recursively, and remove one envelope for each. They repeat a poll only after an HTTP error, so an
/// error has none.
pub(super) fn encode_result(
    result: &http::Response<Bytes>,
    format: ResponseFormat,
    depth: u8,
) -> Response {
    let (mut parts, mut body) = result.clone().into_parts();
    if parts.status.is_success() && format == ResponseFormat::Envelope {
        let prefix = br#"{"status":"finished","result":{"success":"#.repeat(depth.into());
        body = [&prefix[..], &body, &b"}}".repeat(depth.into())].concat().into();
        parts.headers.remove(header::CONTENT_LENGTH);
    }
    parts.headers.insert(header::CACHE_CONTROL, header::HeaderValue::from_static("no-store"));
    Response::from_parts(parts, body.into())
}
