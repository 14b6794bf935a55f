//! Decides what a response proves. S3 may send status 200 before it knows the result, and
//! `object_store` takes any XML document for an empty listing, and an empty body for a copy.

use http::{Method, StatusCode};
use object_store::client::HttpRequest;
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::BackendError;

/// The number of characters of a response that the log quotes.
const LOGGED_TEXT_LENGTH: usize = 300;

/// The body of a successful response.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ExpectedBody {
    Object,
    Listing,
    CopyResult,
    /// None, or one in which the library requires a field.
    Other,
}

/// A response body, by its root element.
#[derive(Deserialize)]
#[serde(rename_all_fields = "PascalCase")]
enum Document {
    ListBucketResult(Listing),
    CopyObjectResult { e_tag: String },
    Error { code: Option<String>, message: Option<String> },
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Listing {
    contents: Vec<IgnoredAny>,
    key_count: usize,
    is_truncated: bool,
    next_continuation_token: String,
    error: Option<IgnoredAny>,
}

impl ExpectedBody {
    pub(super) fn from_request(request: &HttpRequest) -> Self {
        let mut parameters = request.uri().query().unwrap_or_default().split('&');
        match *request.method() {
            Method::GET if parameters.any(|parameter| parameter == "list-type=2") => Self::Listing,
            Method::GET => Self::Object,
            _ if request.headers().contains_key("x-amz-copy-source") => Self::CopyResult,
            _ => Self::Other,
        }
    }

    /// Reports whether `body` is the complete result of the request.
    pub(super) fn matches_body(self, body: &str) -> bool {
        match (self, quick_xml::de::from_str(body)) {
            (Self::Listing, Ok(Document::ListBucketResult(listing))) => {
                listing.error.is_none()
                    && listing.key_count <= listing.contents.len()
                    && !(listing.is_truncated && listing.next_continuation_token.is_empty())
            }
            (Self::CopyResult, Ok(Document::CopyObjectResult { e_tag })) => !e_tag.is_empty(),
            (Self::Listing | Self::CopyResult, _) | (_, Ok(Document::Error { .. })) => false,
            _ => true,
        }
    }
}

/// Classifies a response that lacks the result of its request.
pub(super) fn classify_status(status: StatusCode, body: &str) -> BackendError {
    match status.as_u16() {
        // A missing bucket or a proxy's 404 must not look like an empty namespace.
        404 if body.contains("NoSuchKey") || body.contains("NoSuchUpload") => {
            BackendError::NotFound
        }
        409 => BackendError::Conflict,
        412 => BackendError::PreconditionFailed,
        416 => BackendError::RangeNotSatisfiable,
        429 => BackendError::Throttled,
        503 if body.contains("SlowDown") || body.contains("<Code>ServiceUnavailable<") => {
            BackendError::Throttled
        }
        400 if body.contains("RequestTimeout") => BackendError::Unknown(log_failure(status, body)),
        300..=407 | 410..=431 | 501 => BackendError::Refused(log_failure(status, body)),
        _ => BackendError::Unknown(log_failure(status, body)),
    }
}

/// Logs the store's message, and returns a description for clients: the status and the error code.
/// The message may name the account, role or bucket, and other elements may contain a token.
fn log_failure(status: StatusCode, body: &str) -> String {
    let (code, text) = match quick_xml::de::from_str(body) {
        Ok(Document::Error { code, message }) => (code, message.unwrap_or_default()),
        _ => (None, body.to_owned()),
    };
    let code = code.filter(|code| code.bytes().all(|byte| byte.is_ascii_alphanumeric()));
    let cause = format!("status {status}: {}", code.as_deref().unwrap_or("unexpected body"));
    let text = format!("{text:.LOGGED_TEXT_LENGTH$}");
    if status.is_server_error() {
        tracing::debug!(cause, text, "a storage request failed");
    } else {
        tracing::warn!(cause, text, "a storage request failed");
    }
    cause
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn classifies_only_explicit_codes_as_definite() {
        let classify = |status, code: &str| {
            let body = format!("<Error><Code>{code}</Code></Error>");
            classify_status(StatusCode::from_u16(status).unwrap(), &body)
        };
        assert_eq!(classify(404, "NoSuchKey"), BackendError::NotFound);
        assert_eq!(classify(503, "SlowDown"), BackendError::Throttled);
        assert_eq!(classify(409, "ConditionalRequestConflict"), BackendError::Conflict);
        assert!(matches!(classify(404, "NoSuchBucket"), BackendError::Refused(_)));
        assert!(matches!(classify(301, "PermanentRedirect"), BackendError::Refused(_)));
        assert!(matches!(classify(503, ""), BackendError::Unknown(_)));
        assert!(matches!(classify(500, "InternalError"), BackendError::Unknown(_)));
    }
}
