//! Error responses, and the mapping of internal errors to HTTP statuses.

use std::fmt::Display;

use axum::Json;
use axum::response::{IntoResponse, Response};
use coldtier_cluster::UnknownMessage;
use coldtier_crypto::KeyError;
use coldtier_engine::{EngineError, InvalidNamespaceName, NamespaceName, OwnershipError};
use coldtier_index::model::IndexError;
use coldtier_runtime::Overloaded;
use coldtier_storage::StorageError;
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header};
use serde::Serialize;

pub(super) type Result<T, E = ApiError> = std::result::Result<T, E>;

const SHOULD_RETRY_HEADER: HeaderName = HeaderName::from_static("x-should-retry");
const RETRY_AFTER_SECONDS: u16 = 1;
/// With the usual delay, the SDKs would use up their four retries long before the backlog ends.
const BULK_RETRY_AFTER_SECONDS: u16 = 30;

/// The class of an error, which tells the client what to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ErrorKind {
    /// A value is invalid or a feature is unsupported.
    InvalidRequest,
    /// The API key is missing or unknown.
    Unauthenticated,
    /// The API key or the namespace does not permit the operation.
    Forbidden,
    /// The write would exceed the API key's storage quota.
    QuotaExceeded,
    /// The namespace or route does not exist.
    NotFound,
    /// The request's body did not arrive in time.
    BodyTimeout,
    /// An index that the query needs is still being built.
    IndexNotReady,
    /// The query's snapshot is no longer pinned.
    SnapshotExpired,
    /// A repair has found its namespace intact.
    NotDamaged,
    /// The request's body exceeds a size limit.
    BodyTooLarge,
    /// The body is JSON of the wrong shape.
    WrongShape,
    /// The node or the namespace has too much work. A write was not applied.
    Overloaded,
    /// The node has too many large bodies waiting. A write was not applied.
    BulkBacklog,
    /// The API key exceeds its rate limit. A write was not applied.
    RateLimited,
    /// Stored data is corrupt, or an invariant is broken.
    Internal,
    /// Storage or the owner is unreachable. A write was not applied.
    Unavailable,
    /// The write was not applied, and may be sent to the namespace's owner.
    NotOwner,
    /// The write may have been applied.
    UnknownOutcome,
    /// An earlier attempt of the write may have been applied, and no further retry can tell.
    AmbiguousRetry,
    /// A peer of another release has sent a message that this node does not know.
    UnknownMessage,
}

impl ErrorKind {
    /// Returns the HTTP status, and the `code` field of the response.
    fn get_status_and_code(self) -> (StatusCode, &'static str) {
        match self {
            Self::InvalidRequest => (StatusCode::BAD_REQUEST, "invalid_request"),
            Self::Unauthenticated => (StatusCode::UNAUTHORIZED, "unauthenticated"),
            Self::Forbidden => (StatusCode::FORBIDDEN, "forbidden"),
            Self::QuotaExceeded => (StatusCode::FORBIDDEN, "quota_exceeded"),
            Self::NotFound => (StatusCode::NOT_FOUND, "not_found"),
            Self::BodyTimeout => (StatusCode::REQUEST_TIMEOUT, "body_timeout"),
            Self::IndexNotReady => (StatusCode::CONFLICT, "index_not_ready"),
            Self::SnapshotExpired => (StatusCode::GONE, "snapshot_expired"),
            Self::NotDamaged => (StatusCode::PRECONDITION_FAILED, "not_damaged"),
            Self::BodyTooLarge => (StatusCode::PAYLOAD_TOO_LARGE, "body_too_large"),
            Self::WrongShape => (StatusCode::UNPROCESSABLE_ENTITY, "wrong_shape"),
            Self::Overloaded | Self::BulkBacklog | Self::RateLimited => {
                (StatusCode::TOO_MANY_REQUESTS, "overloaded")
            }
            Self::Internal => (StatusCode::INTERNAL_SERVER_ERROR, "internal"),
            Self::Unavailable | Self::NotOwner => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
            Self::UnknownOutcome | Self::AmbiguousRetry => {
                (StatusCode::SERVICE_UNAVAILABLE, "unknown_outcome")
            }
            Self::UnknownMessage => (StatusCode::NOT_IMPLEMENTED, "unknown_message"),
        }
    }
}

/// An error that a client receives. Its response also carries it as an extension.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub(crate) struct ApiError {
    kind: ErrorKind,
    message: String,
    /// The key of the storage request that failed with [`StorageError::Unavailable`].
    unavailable_key: Option<Box<str>>,
    /// The message without what it says about stored rows.
    summary: Option<Box<str>>,
    /// Replaces the usual `Retry-After`.
    retry_delay_seconds: Option<u16>,
}

impl ApiError {
    /// Creates an error. `message` must not name another tenant's namespace.
    pub(crate) fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        Self {
            kind,
            message: message.into(),
            unavailable_key: None,
            summary: None,
            retry_delay_seconds: None,
        }
    }

    /// Returns the error for a client that may not read the namespace.
    pub(super) fn omit_stored_rows(mut self) -> Self {
        self.message = self.summary.take().map_or(self.message, String::from);
        self
    }

    /// Asks for a retry after `seconds`.
    pub(crate) fn with_retry_delay(self, seconds: u16) -> Self {
        Self { retry_delay_seconds: Some(seconds), ..self }
    }

    /// Restores the error of a read that another node has answered with `status`.
    pub(crate) fn from_status(status: u16, message: String) -> Self {
        use ErrorKind::*;
        let kinds = [
            InvalidRequest,
            Unauthenticated,
            Forbidden,
            NotFound,
            IndexNotReady,
            Overloaded,
            Unavailable,
        ];
        let kind = kinds.into_iter().find(|kind| kind.get_status_and_code().0 == status);
        Self::new(kind.unwrap_or(Internal), message)
    }

    /// Like [`Self::from_status`], with the message of an error response's `body`.
    pub(crate) fn from_response(status: StatusCode, body: &[u8]) -> Self {
        let body: serde_json::Value = serde_json::from_slice(body).unwrap_or_default();
        let message = body["error"].as_str().map_or_else(|| status.to_string(), str::to_owned);
        Self::from_status(status.as_u16(), message)
    }

    /// Names the namespace that has failed a query of several, unless the message does.
    pub(crate) fn add_namespace(self, name: &NamespaceName) -> Self {
        let subject = format!("namespace '{name}'");
        if self.message.contains(&subject) { self } else { self.add_context(subject) }
    }

    pub(crate) fn get_status(&self) -> StatusCode {
        self.kind.get_status_and_code().0
    }

    pub(crate) fn get_kind(&self) -> ErrorKind {
        self.kind
    }

    pub(crate) fn get_unavailable_key(&self) -> Option<&str> {
        self.unavailable_key.as_deref()
    }

    pub(super) fn reject_value(message: impl Display) -> Self {
        Self::new(ErrorKind::InvalidRequest, message.to_string())
    }

    pub(super) fn reject_shape(message: impl Display) -> Self {
        Self::new(ErrorKind::WrongShape, message.to_string())
    }

    pub(super) fn reject_unsupported(feature: impl Display) -> Self {
        Self::reject_value(format_args!("{feature} is not supported"))
    }

    /// Returns the `error` in the result of an asynchronous operation.
    pub(super) fn describe_operation_error(&self) -> serde_json::Value {
        let (status, code) = self.kind.get_status_and_code();
        let detail = ErrorBody { code, error: &self.message, status: "error" };
        serde_json::json!({"status_code": status.as_u16(), "detail": detail})
    }

    /// Prefixes the message with the field that caused the error.
    pub(super) fn add_context(self, field: impl Display) -> Self {
        let summary = self.summary.map(|summary| format!("{field}: {summary}").into());
        Self { summary, ..Self::new(self.kind, format!("{field}: {}", self.message)) }
    }
}

impl From<UnknownMessage> for ApiError {
    fn from(error: UnknownMessage) -> Self {
        Self::new(ErrorKind::UnknownMessage, error.to_string())
    }
}

impl From<InvalidNamespaceName> for ApiError {
    fn from(error: InvalidNamespaceName) -> Self {
        EngineError::InvalidRequest(error.to_string()).into()
    }
}

impl From<EngineError> for ApiError {
    fn from(error: EngineError) -> Self {
        let kind = match &error {
            EngineError::InvalidRequest(_)
            | EngineError::VersionNotReached { .. }
            | EngineError::Index(
                IndexError::InvalidRequest(_) | IndexError::RefusedByRows { .. },
            ) => ErrorKind::InvalidRequest,
            EngineError::SnapshotExpired(_)
            | EngineError::NoRestorePoint(_)
            | EngineError::SnapshotLacksIndex(..) => ErrorKind::SnapshotExpired,
            EngineError::QuotaExceeded(_) => ErrorKind::QuotaExceeded,
            EngineError::NotDamaged(_) => ErrorKind::NotDamaged,
            EngineError::ReadOnly(_) | EngineError::Key(KeyError::Refused(_)) => {
                ErrorKind::Forbidden
            }
            EngineError::NamespaceNotFound(_) => ErrorKind::NotFound,
            EngineError::Index(IndexError::IndexNotReady { .. }) => ErrorKind::IndexNotReady,
            EngineError::CompactionBehind(_)
            | EngineError::CommitQueueFull(_)
            | EngineError::TooManyCopies(_)
            | EngineError::WriteSuperseded(_)
            | EngineError::Overloaded(_)
            | EngineError::Storage(StorageError::Overloaded { .. }) => ErrorKind::Overloaded,
            EngineError::Ownership(OwnershipError::NotOwner) => ErrorKind::NotOwner,
            EngineError::UnknownOutcome(_) => ErrorKind::UnknownOutcome,
            EngineError::AmbiguousRetry => ErrorKind::AmbiguousRetry,
            EngineError::DeadlineExceeded
            | EngineError::NotCached
            | EngineError::Key(KeyError::Unavailable(_))
            | EngineError::QueryTimedOut
            | EngineError::Ownership(OwnershipError::Unavailable(_))
            | EngineError::Storage(StorageError::Unavailable { .. }) => ErrorKind::Unavailable,
            EngineError::CorruptHead { .. }
            | EngineError::Panicked(_)
            | EngineError::Index(
                IndexError::Corrupt(_) | IndexError::Io(_) | IndexError::Cancelled,
            )
            | EngineError::Storage(_) => ErrorKind::Internal,
        };
        let unavailable_key = match &error {
            EngineError::Storage(StorageError::Unavailable { key, .. }) => {
                Some(key.as_str().into())
            }
            _ => None,
        };
        let summary = match &error {
            EngineError::Index(IndexError::RefusedByRows { summary, .. }) => {
                Some(summary.as_str().into())
            }
            _ => None,
        };
        Self { unavailable_key, summary, ..Self::new(kind, error.to_string()) }
    }
}

impl From<Overloaded> for ApiError {
    fn from(error: Overloaded) -> Self {
        EngineError::from(error).into()
    }
}

#[derive(Serialize)]
struct ErrorBody<'a> {
    code: &'static str,
    error: &'a str,
    status: &'static str,
}

/// Tells the SDKs not to retry the request whose response has `headers`.
pub(crate) fn forbid_retry(headers: &mut HeaderMap) {
    headers.insert(SHOULD_RETRY_HEADER, HeaderValue::from_static("false"));
}

/// Reports whether [`forbid_retry`] has changed `headers`.
pub(crate) fn is_retry_forbidden(headers: &HeaderMap) -> bool {
    headers.contains_key(SHOULD_RETRY_HEADER)
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let (status, code) = self.kind.get_status_and_code();
        let body = ErrorBody { code, error: &self.message, status: "error" };
        let mut response = (status, Json(body)).into_response();
        let headers = response.headers_mut();
        match status {
            _ if self.kind == ErrorKind::BulkBacklog => {
                headers.insert(header::RETRY_AFTER, BULK_RETRY_AFTER_SECONDS.into());
            }
            StatusCode::CONFLICT
            | StatusCode::TOO_MANY_REQUESTS
            | StatusCode::SERVICE_UNAVAILABLE => {
                let seconds = self.retry_delay_seconds.unwrap_or(RETRY_AFTER_SECONDS);
                headers.insert(header::RETRY_AFTER, seconds.into());
            }
            StatusCode::UNAUTHORIZED => {
                headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
            }
            _ => {}
        }
        if self.kind == ErrorKind::AmbiguousRetry {
            forbid_retry(headers);
        }
        response.extensions_mut().insert(self);
        response
    }
}
