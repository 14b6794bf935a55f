//! The HTTP transport of the S3 client, which labels reads and classifies failures.
//!
//! `object_store` reports 409 and 412 alike, hides the status of a 503, and reports a missing
//! bucket as a missing key. So failures are classified below it, in its HTTP transport, and
//! recovered from the source chain of its error.

use std::error::Error;
use std::time::Duration;

use async_trait::async_trait;
use http::{HeaderValue, StatusCode};
use http_body_util::BodyExt;
use hyper_util::client::legacy::Client;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody,
    HttpResponse, HttpResponseBody, HttpService,
};

use super::connector::Connector;
use crate::{BackendError, RequestClass};

/// Lets a store's request log tell query reads from prefetch. S3 ignores it.
const PRIORITY_HEADER: &str = "x-coldtier-priority";
/// The number of characters of an error response that a message quotes.
const QUOTED_BODY_LENGTH: usize = 300;
/// An idle connection keeps its read buffer, which the library would let grow to 408 KiB.
const CONNECTION_BUFFER_LENGTH: usize = 64 << 10;
/// Frees the connections of a past burst on stores that never close one.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(300);

/// A pool of connections. It resends only requests of which it has written no byte.
#[derive(Clone, Debug)]
pub(super) struct Transport(Client<Connector, HttpRequestBody>);

impl Transport {
    pub(super) fn new(connector: Connector, max_idle_connections: usize) -> Self {
        let client = Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
            .pool_max_idle_per_host(max_idle_connections)
            .http1_max_buf_size(CONNECTION_BUFFER_LENGTH)
            .build(connector);
        Self(client)
    }
}

impl HttpConnector for Transport {
    fn connect(&self, _options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for Transport {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if let Some(&class) = request.extensions().get::<RequestClass>() {
            let priority = match class {
                RequestClass::Lease => "lease",
                RequestClass::Foreground => "query",
                RequestClass::Bulk => "prefetch",
            };
            request.headers_mut().insert(PRIORITY_HEADER, HeaderValue::from_static(priority));
        }
        let response = self.0.request(request).await.map_err(|error| match error.is_connect() {
            true => wrap_error(BackendError::NotSent(describe_root_cause(&error))),
            false => wrap_error(error),
        })?;
        let status = response.status();
        let response = response.map(|body| HttpResponseBody::new(body.map_err(wrap_error)));
        if status.is_success() || status == StatusCode::NOT_MODIFIED {
            return Ok(response);
        }
        let body = response.into_body().bytes().await?;
        Err(wrap_error(classify_status(status, &String::from_utf8_lossy(&body))))
    }
}

fn wrap_error(error: impl Error + Send + Sync + 'static) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, error)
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
        // A 503 without an S3 code may come from a proxy that has forwarded the request.
        503 if body.contains("SlowDown") || body.contains("<Code>ServiceUnavailable<") => {
            BackendError::Throttled
        }
        400 if body.contains("RequestTimeout") => BackendError::Unknown(describe()),
        300..=407 | 410..=431 | 501 => BackendError::Refused(describe()),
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
        assert!(matches!(classify(301, "PermanentRedirect"), BackendError::Refused(_)));
        assert!(matches!(classify(503, ""), BackendError::Unknown(_)));
        assert!(matches!(classify(500, "InternalError"), BackendError::Unknown(_)));
    }
}
