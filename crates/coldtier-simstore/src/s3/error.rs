//! S3 error responses.

use http::StatusCode;

use super::{S3Response, xml};
use crate::store::StoreError;

#[derive(Debug)]
pub(crate) struct S3Error {
    status: StatusCode,
    code: &'static str,
    message: String,
}

impl S3Error {
    /// The error that S3 most often sends with `status`.
    pub(crate) fn from_status(status: StatusCode, message: impl Into<String>) -> Self {
        let code = match status.as_u16() {
            403 => "AccessDenied",
            404 => "NoSuchKey",
            409 => "ConditionalRequestConflict",
            412 => "PreconditionFailed",
            416 => "InvalidRange",
            400..=499 => "InvalidRequest",
            501 => "NotImplemented",
            503 => "SlowDown",
            _ => "InternalError",
        };
        Self { status, code, message: message.into() }
    }

    pub(super) fn from_invalid_request(message: impl Into<String>) -> Self {
        Self::from_status(StatusCode::BAD_REQUEST, message)
    }

    pub(super) fn from_unsupported_feature(feature: &str) -> Self {
        Self::from_status(StatusCode::NOT_IMPLEMENTED, format!("{feature} is not supported"))
    }
}

impl From<StoreError> for S3Error {
    fn from(error: StoreError) -> Self {
        let (status, code) = match error {
            StoreError::NoSuchKey => (StatusCode::NOT_FOUND, None),
            StoreError::PreconditionFailed => (StatusCode::PRECONDITION_FAILED, None),
            StoreError::Conflict => (StatusCode::CONFLICT, None),
            StoreError::InvalidRange { .. } => (StatusCode::RANGE_NOT_SATISFIABLE, None),
            StoreError::NoSuchUpload => (StatusCode::NOT_FOUND, Some("NoSuchUpload")),
            StoreError::InvalidPart { .. } => (StatusCode::BAD_REQUEST, Some("InvalidPart")),
            StoreError::PartTooSmall { .. } => (StatusCode::BAD_REQUEST, Some("EntityTooSmall")),
            StoreError::CommitFailed
            | StoreError::Io(_)
            | StoreError::CorruptRecord(_)
            | StoreError::Index(_) => {
                tracing::error!(%error, "request failed");
                (StatusCode::INTERNAL_SERVER_ERROR, None)
            }
        };
        let generic = Self::from_status(status, error.to_string());
        Self { code: code.unwrap_or(generic.code), ..generic }
    }
}

impl From<S3Error> for S3Response {
    fn from(S3Error { status, code, message }: S3Error) -> Self {
        Self { status, ..Self::from_xml(&xml::Error { code, message }) }
    }
}
