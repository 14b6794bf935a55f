//! Keeps the response to a retried write from misreporting an earlier attempt.
//!
//! The SDKs retry a write after a 5xx, a timeout or a lost connection, without an
//! `Idempotency-Key`. They only count their retries, so a node knows that there was an earlier
//! attempt, but not its outcome. See `journal/write-retries.md`.

use axum::response::{IntoResponse, Response};
use coldtier_engine::RowCounts;
use coldtier_index::model::{Filter, WriteRequest};
use http::HeaderMap;

use super::error::{ApiError, ErrorKind, Result};
use super::{IDEMPOTENCY_KEY_HEADER, RETRY_COUNT_HEADER};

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
        } else if headers.get(RETRY_COUNT_HEADER).is_some_and(|count| count != "0") {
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
                describe_unknown_outcome(ErrorKind::UnknownOutcome, error).into_response()
            }
            _ => response,
        }
    }

    /// Fails if a condition was false, and an earlier attempt may be the cause.
    pub(super) fn check_conditions(self, expected: RowCounts, actual: RowCounts) -> Result<()> {
        let has_skipped_rows = actual.upserted < expected.upserted
            || actual.patched < expected.patched
            || actual.deleted < expected.deleted;
        if self == Self::UnkeyedRetry && has_skipped_rows {
            let cause = "it is committed, but a condition was false; read the rows, or send an \
                         Idempotency-Key to get the first attempt's result";
            return Err(describe_unknown_outcome(ErrorKind::AmbiguousRetry, cause));
        }
        Ok(())
    }
}

fn describe_unknown_outcome(kind: ErrorKind, cause: impl std::fmt::Display) -> ApiError {
    let summary = "the outcome of the write is unknown, since an earlier attempt may have applied";
    ApiError::new(kind, format!("{summary}; this attempt: {cause}"))
}

/// Returns the fewest rows that `request` changes if all its conditions hold. A `patch_by_filter`
/// that sets an attribute of its own filter is a compare-and-set too.
pub(super) fn count_conditional_rows(request: &WriteRequest) -> RowCounts {
    let count_rows = |condition: &Option<Filter>, row_count: usize| {
        condition.as_ref().map_or(0, |_| row_count as u64)
    };
    let is_patch_conditional = request.patch_by_filter.as_ref().is_some_and(|(filter, patch)| {
        patch.iter().any(|(attribute, _)| reads_attribute(filter, attribute))
    });
    RowCounts {
        upserted: count_rows(&request.conditions.upsert, request.upserts.len()),
        patched: count_rows(&request.conditions.patch, request.patches.len())
            + u64::from(is_patch_conditional),
        deleted: count_rows(&request.conditions.delete, request.deletes.len()),
        has_remaining: false,
    }
}

fn reads_attribute(filter: &Filter, attribute: &str) -> bool {
    match filter {
        Filter::And(filters) | Filter::Or(filters) => {
            filters.iter().any(|filter| reads_attribute(filter, attribute))
        }
        Filter::Not(filter) => reads_attribute(filter, attribute),
        Filter::Attribute(name, _) => name == attribute,
    }
}
