//! Decides what a response proves. S3 may send status 200 before it knows the result, and
//! `object_store` takes any XML document for an empty listing, and an empty body for a copy.

use http::{Method, StatusCode};
use object_store::client::HttpRequest;
use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::BackendError;

/// The number of characters of a response that the log quotes.
const LOGGED_TEXT_LENGTH: usize = 300;

/// The error codes of throttling, with any status: those of the AWS SDKs, and then those of MinIO,
/// R2, Azure, Google Cloud Storage and OSS. S3 prefixes the codes that it relays with [`KMS_PREFIX`].
const THROTTLING_CODES: [&str; 24] = [
    "BandwidthLimitExceeded",
    "EC2ThrottledException",
    "LimitExceededException",
    "PriorRequestNotComplete",
    "ProvisionedThroughputExceededException",
    "RequestLimitExceeded",
    "RequestThrottled",
    "RequestThrottledException",
    "ServiceUnavailable",
    "SlowDown",
    "ThrottledException",
    "Throttling",
    "ThrottlingException",
    "TooManyRequestsException",
    "TransactionInProgressException",
    "SlowDownRead",
    "SlowDownWrite",
    "TooManyRequests",
    "ServerBusy",
    "RateLimitExceeded",
    "QpsLimitExceeded",
    "TotalQpsLimitExceeded",
    "DownloadTrafficRateLimitExceeded",
    "UploadTrafficRateLimitExceeded",
];

/// The error codes of other failures that a retry can avoid, with any status: timeouts, failures of
/// the store or its key service, and bodies that were damaged in transit.
const TRANSIENT_CODES: [&str; 11] = [
    "RequestError",
    "RequestTimeout",
    "RequestTimeoutException",
    "InternalError",
    "IDPCommunicationError",
    "DependencyTimeoutException",
    "KeyUnavailableException",
    "KMSInternalException",
    "BadDigest",
    "IncompleteBody",
    "XAmzContentSHA256Mismatch",
];

const KMS_PREFIX: &str = "KMS.";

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

/// Classifies a response that lacks the result of its request, by its error code or else its status.
pub(super) fn classify_status(status: StatusCode, body: &str) -> BackendError {
    let (code, text) = match quick_xml::de::from_str(body) {
        Ok(Document::Error { code, message }) => (code, message.unwrap_or_default()),
        _ => (None, body.to_owned()),
    };
    let describe = || log_failure(status, code.as_deref(), &text);
    match (status.as_u16(), code.as_deref().unwrap_or_default().trim_start_matches(KMS_PREFIX)) {
        (_, code) if THROTTLING_CODES.contains(&code) => BackendError::Throttled,
        (_, code) if TRANSIENT_CODES.contains(&code) => BackendError::Unknown(describe()),
        // A missing bucket or a proxy's 404 must not look like an empty namespace.
        (404, "NoSuchKey" | "NoSuchUpload") => BackendError::NotFound,
        (409, _) => BackendError::Conflict,
        (412, _) => BackendError::PreconditionFailed,
        (416, _) => BackendError::RangeNotSatisfiable,
        (429 | 509, _) => BackendError::Throttled,
        // A timeout, a request that reached another server, and one in TLS early data.
        (408 | 421 | 425, _) => BackendError::Unknown(describe()),
        (300..=431 | 501, _) => BackendError::Refused(describe()),
        _ => BackendError::Unknown(describe()),
    }
}

/// Logs the store's message, and returns a description for clients: the status and the error code.
/// The message may name the account, role or bucket, and other elements may contain a token.
fn log_failure(status: StatusCode, code: Option<&str>, text: &str) -> String {
    let code = code.filter(|code| code.bytes().all(|b| b.is_ascii_alphanumeric() || b == b'.'));
    let cause = format!("status {status}: {}", code.unwrap_or("unexpected body"));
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

    fn classify(status: u16, code: &str) -> BackendError {
        let body = format!("<Error><Code>{code}</Code><Key>0000/NoSuchKey/SlowDown</Key></Error>");
        classify_status(StatusCode::from_u16(status).unwrap(), &body)
    }

    #[test]
    fn throttling_and_transient_codes_are_retried_with_any_status() {
        for status in [200, 400, 403, 500, 503] {
            for code in ["ThrottlingException", "KMS.ThrottlingException", "SlowDownWrite"] {
                assert_eq!(classify(status, code), BackendError::Throttled, "{status} {code}");
            }
            for code in ["RequestTimeout", "KMS.KeyUnavailableException", "BadDigest"] {
                let error = classify(status, code);
                assert!(matches!(&error, BackendError::Unknown(cause) if cause.ends_with(code)));
            }
        }
        for code in ["AccessDenied", "KMS.DisabledException", "InvalidRequest"] {
            assert!(matches!(classify(400, code), BackendError::Refused(_)), "{code}");
        }
    }

    #[test]
    fn classifies_only_explicit_codes_as_definite() {
        assert_eq!(classify(404, "NoSuchKey"), BackendError::NotFound);
        assert_eq!(classify(503, "SlowDown"), BackendError::Throttled);
        assert_eq!(classify(409, "ConditionalRequestConflict"), BackendError::Conflict);
        assert!(matches!(classify(404, "NoSuchBucket"), BackendError::Refused(_)));
        assert!(matches!(classify(301, "PermanentRedirect"), BackendError::Refused(_)));
        assert!(matches!(classify(503, ""), BackendError::Unknown(_)));
        assert!(matches!(classify(500, "InternalError"), BackendError::Unknown(_)));
    }
}
