//! Keeps the response to a retried write from misreporting an earlier attempt.
//!
//! The SDKs retry a write after a 5xx, a timeout or a lost connection, without an
//! `Idempotency-Key`. They only count their retries, so a node knows that there was an earlier
//! attempt, but not its outcome. See `journal/write-retries.md`.

use std::time::Duration;

use axum::response::{IntoResponse, Response};
use coldtier_engine::Fingerprints;
use coldtier_runtime::Instant;
use http::{HeaderMap, HeaderValue};

use super::error::{ApiError, ErrorKind};
use super::{
    ASYNC_PREFERENCE, FINGERPRINTS_HEADER, IDEMPOTENCY_KEY_HEADER, OPERATION_AGE_HEADER,
    RETRY_COUNT_HEADER, SDK_LANGUAGE_HEADER,
};

/// Exceeds the deadline of a write, and so the time that an operation's age spends in transit.
const TRANSIT_TIME_MAX: Duration = Duration::from_secs(60);

/// What a write's headers say about its earlier attempts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WriteAttempt {
    /// There is no sign of an earlier attempt.
    First,
    /// There may be one, and its receipt in the head identifies it.
    Keyed,
    /// There is one, and nothing identifies it.
    UnkeyedRetry,
}

impl WriteAttempt {
    pub(crate) fn from_headers(headers: &HeaderMap) -> Self {
        if headers.contains_key(IDEMPOTENCY_KEY_HEADER) {
            Self::Keyed
        } else if parse_retry_count(headers) > Some(0) {
            Self::UnkeyedRetry
        } else {
            Self::First
        }
    }

    /// Replaces the code `unavailable`, which promises that the write was not applied, if an
    /// earlier attempt may have been.
    pub(crate) fn qualify_refusal(self, response: Response) -> Response {
        match response.extensions().get::<ApiError>() {
            Some(error) if self != Self::First && error.get_kind() == ErrorKind::Unavailable => {
                describe_unknown_outcome(error).into_response()
            }
            _ => response,
        }
    }
}

fn describe_unknown_outcome(cause: &ApiError) -> ApiError {
    let summary = "the outcome of the write is unknown, since an earlier attempt may have applied";
    ApiError::new(ErrorKind::UnknownOutcome, format!("{summary}; this attempt: {cause}"))
}

/// Returns the number of earlier attempts, if the client states it. A malformed header stands for
/// any number.
pub(crate) fn parse_retry_count(headers: &HeaderMap) -> Option<u32> {
    let parse_count = |count: &HeaderValue| count.to_str().ok()?.parse().ok();
    headers.get(RETRY_COUNT_HEADER).map(|count| parse_count(count).unwrap_or(u32::MAX))
}

/// Reports whether the `Prefer` header lists `expected`.
pub(crate) fn has_preference(headers: &HeaderMap, expected: &str) -> bool {
    let values = headers.get_all("prefer").into_iter().filter_map(|value| value.to_str().ok());
    values.flat_map(|value| value.split(',')).any(|p| p.trim().eq_ignore_ascii_case(expected))
}

/// Reports whether the client of a write, which may be forwarded, would confirm it by a poll.
pub(super) fn may_await_poll(headers: &HeaderMap) -> bool {
    headers.contains_key(OPERATION_AGE_HEADER) || has_preference(headers, ASYNC_PREFERENCE)
}

/// Returns the [`FINGERPRINTS_HEADER`] for the operation of a client's write.
pub(crate) fn select_fingerprints(headers: &HeaderMap) -> Option<HeaderValue> {
    // Only an SDK never sends a write again after its 202.
    let value = match headers.contains_key(SDK_LANGUAGE_HEADER) {
        true => "id",
        false if parse_retry_count(headers) > Some(0) => return None,
        false => "id,body",
    };
    Some(HeaderValue::from_static(value))
}

/// Parses the result of [`select_fingerprints`].
pub(super) fn parse_fingerprints(headers: &HeaderMap) -> Fingerprints {
    match headers.get(FINGERPRINTS_HEADER).map(HeaderValue::as_bytes) {
        Some(b"id") => Fingerprints::CommitId,
        Some(b"id,body") => Fingerprints::CommitIdAndBody,
        _ => Fingerprints::Body,
    }
}

/// Returns a time before every attempt of the operation of a request that arrived at `received_at`,
/// or `None` if its client does not confirm it by a poll.
pub(crate) fn estimate_operation_start(
    headers: &HeaderMap,
    received_at: Instant,
) -> Option<Instant> {
    let age_ms = headers.get(OPERATION_AGE_HEADER)?.to_str().ok()?.parse().ok()?;
    Some(received_at - Duration::from_millis(age_ms) - TRANSIT_TIME_MAX)
}
