//! The HTTP transport of the S3 client, which labels reads and classifies failures.
//!
//! `object_store` reports 409 and 412 alike, hides the status of a 503, and reports a missing
//! bucket as a missing key. So failures are classified below it, in its HTTP transport, and
//! recovered from the source chain of its error.

use std::error::Error;

use async_trait::async_trait;
use http::{HeaderValue, StatusCode};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};

use super::BackendError;
use crate::Priority;

/// Lets a store's request log tell query reads from prefetch. S3 ignores it.
const PRIORITY_HEADER: &str = "x-coldtier-priority";
/// The number of characters of an error response that a message quotes.
const QUOTED_BODY_LENGTH: usize = 300;

#[derive(Debug)]
pub(super) struct ClassifyingConnector;

impl HttpConnector for ClassifyingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(ClassifyingService(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct ClassifyingService(HttpClient);

#[async_trait]
impl HttpService for ClassifyingService {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let Some(&priority) = request.extensions().get::<Priority>() {
            request
                .headers_mut()
                .insert(PRIORITY_HEADER, HeaderValue::from_static(priority.get_name()));
        }
        let error = match self.0.execute(request).await {
            Ok(response) if response.status().as_u16() < 400 => return Ok(response),
            Ok(response) => {
                let status = response.status();
                let body = response.into_body().bytes().await?;
                classify_status(status, &String::from_utf8_lossy(&body))
            }
            Err(error) if error.kind() == HttpErrorKind::Connect => {
                BackendError::NotSent(describe_root_cause(&error))
            }
            Err(error) => return Err(error),
        };
        Err(HttpError::new(HttpErrorKind::Unknown, error))
    }
}

fn classify_status(status: StatusCode, body: &str) -> BackendError {
    let describe = || format!("status {status}: {body:.QUOTED_BODY_LENGTH$}");
    match status.as_u16() {
        // A missing bucket or a proxy's 404 must not look like an empty namespace.
        404 if body.contains("NoSuchKey") || body.contains("NoSuchUpload") => {
            BackendError::NotFound
        }
        409 => BackendError::Conflict,
        412 => BackendError::PreconditionFailed,
        416 => BackendError::RangeNotSatisfiable,
        429 => BackendError::Throttled,
        503 if body.contains("SlowDown") => BackendError::Throttled,
        400 if body.contains("RequestTimeout") => BackendError::Unknown(describe()),
        400..=407 | 410..=431 | 501 => BackendError::Refused(describe()),
        _ => BackendError::Unknown(describe()),
    }
}

/// Returns the transport's classification of `error`, or else [`BackendError::Unknown`].
pub(super) fn convert_error(error: object_store::Error) -> BackendError {
    let classified = list_causes(&error).find_map(|cause| cause.downcast_ref::<BackendError>());
    classified.cloned().unwrap_or_else(|| BackendError::Unknown(describe_root_cause(&error)))
}

fn describe_root_cause(error: &(dyn Error + 'static)) -> String {
    list_causes(error).last().unwrap_or(error).to_string()
}

fn list_causes<'a>(
    error: &'a (dyn Error + 'static),
) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    std::iter::successors(Some(error), |&error| error.source())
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
        assert!(matches!(classify(503, "ServiceUnavailable"), BackendError::Unknown(_)));
        assert!(matches!(classify(500, "InternalError"), BackendError::Unknown(_)));
    }
}
