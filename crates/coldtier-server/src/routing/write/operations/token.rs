//! The wire format of operations: the `Prefer` header, the token, and the responses.

use axum::response::{IntoResponse, Response};
use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bytes::Bytes;
use coldtier_cluster::{Incarnation, encode_message};
use http::{HeaderMap, StatusCode, Uri, header};
use serde::{Deserialize, Serialize};

use super::table::{OperationResult, is_final};
use crate::api::{
    ASYNC_PREFERENCE, ApiError, ErrorKind, NamespaceOperation, SDK_LANGUAGE_HEADER, WrappedStatus,
    has_preference, parse_retry_count,
};
use crate::routing::NamespaceRequest;
use crate::routing::forward::ResponseFormat;

const PLAIN_PREFERENCE: &str = "return=representation";

/// The SDKs that follow each 202.
const RECURSIVE_SDK_LANGUAGES: [&str; 3] = ["python", "js", "ruby"];

/// These poll only the first `Location`, with an HTTP client that follows redirects.
const REDIRECTED_SDK_LANGUAGES: [&str; 2] = ["go", "java"];

/// The SDKs' default number of retries.
const RETRY_COUNT_MAX: u32 = 4;

/// The first major and minor version that resolves a `Location` against the URL of its request.
const CONFIRMING_SDK_VERSION_MIN: (u32, u32) = (2, 3);

/// The last segment of the `Location` of a 202. The request layer signs that of an SDK.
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
    /// A byte after the other fields, which the tokens of release 0.4.0 lack.
    #[serde(skip)]
    pub(super) is_purge: bool,
}

/// Returns `None` unless the client will poll after a 202.
pub(super) fn parse_preferences(request: &NamespaceRequest) -> Option<ResponseFormat> {
    let headers = &request.parts.headers;
    let format = match has_preference(headers, PLAIN_PREFERENCE) {
        true => ResponseFormat::Plain,
        false => ResponseFormat::Envelope,
    };
    if !has_preference(headers, ASYNC_PREFERENCE) {
        None
    } else if let Some(language) = headers.get(SDK_LANGUAGE_HEADER) {
        // Every SDK sends the preference by itself, so it proves nothing about one.
        let language = language.to_str().ok().filter(|_| can_resolve_location(headers))?;
        (RECURSIVE_SDK_LANGUAGES.contains(&language).then_some(format)).or(REDIRECTED_SDK_LANGUAGES
            .contains(&language)
            .then_some(ResponseFormat::SingleEnvelope))
    } else {
        // Such a client takes the first 202 of that route for the start of its copy.
        let expects_token = format == ResponseFormat::Envelope
            && request.is_operation(NamespaceOperation::StartCopy);
        (!expects_token).then_some(format)
    }
}

fn can_resolve_location(headers: &HeaderMap) -> bool {
    let version = headers.get("x-stainless-package-version").and_then(|version| {
        let mut numbers = version.to_str().ok()?.split('.').map(|number| number.parse().ok());
        numbers.next()?.zip(numbers.next()?)
    });
    version >= Some(CONFIRMING_SDK_VERSION_MIN)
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
        let decode = |bytes: Vec<u8>| {
            let (token, rest) = postcard::take_from_bytes(&bytes).ok()?;
            Some(Self { is_purge: rest.first() == Some(&1), ..token })
        };
        bytes.and_then(decode).ok_or_else(|| {
            let message = "the operation token is malformed; poll the Location of a 202 response";
            ApiError::new(ErrorKind::InvalidRequest, message)
        })
    }

    /// Returns the challenge for a client with `format` and `depth`, whose next request must have this token.
    pub(super) fn create_challenge(
        self,
        format: ResponseFormat,
        depth: u8,
        location_prefix: &str,
    ) -> Response {
        let is_redirect = format == ResponseFormat::SingleEnvelope && depth > 0;
        let token = Self { format, depth: depth.saturating_add((!is_redirect).into()), ..self };
        let token = URL_SAFE_NO_PAD.encode(encode_message(&(token, token.is_purge)));
        let location = format!("{location_prefix}{token}");
        if is_redirect {
            // With the body `running`, a client that follows no redirect would poll forever.
            let message = "the write applies only if this redirect is followed";
            let error = ApiError::new(ErrorKind::UnknownOutcome, message);
            let (_, body) = error.into_response().into_parts();
            let headers = [("location", &*location), ("cache-control", "no-store")];
            return (StatusCode::TEMPORARY_REDIRECT, headers, body).into_response();
        }
        let headers = [("preference-applied", ASYNC_PREFERENCE), ("location", &location)];
        let body = axum::Json(serde_json::json!({"status": "running", "token": token}));
        (StatusCode::ACCEPTED, headers, body).into_response()
    }
}

/// Returns the response after which an SDK repeats its poll, without using up a retry.
pub(super) fn create_running_status() -> Response {
    let body = axum::Json(serde_json::json!({"status": "running"}));
    ([(header::CACHE_CONTROL, "no-store")], body).into_response()
}

/// Reports whether the poll with `headers` is from the Java SDK, which reads an error only from an
/// envelope.
pub(super) fn needs_error_envelope(headers: &HeaderMap) -> bool {
    headers.get(SDK_LANGUAGE_HEADER).is_some_and(|language| language == "java")
}

/// Wraps `result` if it is an error after which the poll with `headers` would not be repeated.
pub(super) fn wrap_last_error(result: OperationResult, headers: &HeaderMap) -> Response {
    let status = result.status();
    let is_last = is_final(&result) || parse_retry_count(headers) >= Some(RETRY_COUNT_MAX);
    if status.as_u16() < 400 || !is_last {
        return result.map(Into::into);
    }
    let detail = serde_json::from_slice::<serde_json::Value>(result.body()).unwrap_or_default();
    let error = serde_json::json!({"status_code": status.as_u16(), "detail": detail});
    let body = serde_json::json!({"status": "finished", "result": {"error": error}});
    let status = axum::Extension(WrappedStatus(status));
    ([(header::CACHE_CONTROL, "no-store")], status, axum::Json(body)).into_response()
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
    // A 202 to a poll is a challenge, so the token of a started copy comes with a 200.
    if parts.status == StatusCode::ACCEPTED && depth > 0 {
        parts.status = StatusCode::OK;
        parts.headers.remove(header::LOCATION);
    }
    if parts.status.is_success() && format != ResponseFormat::Plain {
        let prefix = br#"{"status":"finished","result":{"success":"#.repeat(depth.into());
        body = [&prefix[..], &body, &b"}}".repeat(depth.into())].concat().into();
        parts.headers.remove(header::CONTENT_LENGTH);
    }
    parts.headers.insert(header::CACHE_CONTROL, header::HeaderValue::from_static("no-store"));
    Response::from_parts(parts, body.into())
}
