//! The HTTP transport of the S3 client, which labels reads and classifies failures.
//!
//! `object_store` reports 409 and 412 alike, hides the status of a 503, and reports a missing
//! bucket as a missing key. So failures are classified below it, in its HTTP transport, and
//! recovered from the source chain of its error.

use std::error::Error;
use std::sync::Arc;

use async_trait::async_trait;
use http::{HeaderValue, StatusCode};
use http_body_util::BodyExt;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse,
    HttpResponseBody, HttpService,
};
use tokio::time::Instant;

use super::clock::StoreClock;
use super::pool::{ConnectionPool, SendError};
use super::response::{ExpectedBody, classify_status};
use crate::{BackendError, RequestClass};

/// Lets a store's request log tell query reads from prefetch. S3 ignores it.
const PRIORITY_HEADER: &str = "x-coldtier-priority";

#[derive(Clone, Debug)]
pub(super) struct Transport(pub(super) Arc<ConnectionPool>, pub(super) Arc<StoreClock>);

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
        let expected_body = ExpectedBody::from_request(&request);
        let is_lease = request.extensions().get() == Some(&RequestClass::Lease);
        let sent_at = is_lease.then(Instant::now);
        let response = self.0.send_request(request).await.map_err(|error| match error {
            SendError::Connect(error) => {
                wrap_error(BackendError::NotSent(describe_root_cause(&*error)))
            }
            SendError::Http(error) => wrap_error(error),
        })?;
        sent_at.inspect(|&sent_at| self.1.record_response(sent_at, response.headers()));
        let status = response.status();
        let response = response.map(|body| HttpResponseBody::new(body.map_err(wrap_error)));
        if expected_body == ExpectedBody::Object
            && (status.is_success() || status == StatusCode::NOT_MODIFIED)
        {
            return Ok(response);
        }
        let (parts, body) = response.into_parts();
        let body = body.bytes().await?;
        let text = String::from_utf8_lossy(&body);
        if !status.is_success() || !expected_body.matches_body(&text) {
            return Err(wrap_error(classify_status(status, &text)));
        }
        Ok(HttpResponse::from_parts(parts, body.into()))
    }
}

fn wrap_error(error: impl Error + Send + Sync + 'static) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, error)
}

/// Returns the transport's classification of `error`, or else [`BackendError::Unknown`].
pub(super) fn convert_error(error: impl Error + 'static) -> BackendError {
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
