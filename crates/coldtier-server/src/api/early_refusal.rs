//! The part of the request layer that a query passes if it is refused before the HTTP library sees it.

use std::io::Write;
use std::sync::LazyLock;
use std::time::Duration;

use axum::response::IntoResponse;
use coldtier_runtime::{Holder, Overloaded};
use futures::FutureExt;
use http::{HeaderMap, HeaderValue, Method, StatusCode, header};
use http_body_util::BodyExt;

use super::error::{ApiError, forbid_retry};
use super::request_layer::{assign_request_id, compute_key_id};
use super::token::check_token_route;
use super::usage::RequestSample;
use super::{ApiState, NamespaceOperation, REQUEST_ID_HEADER, Route};

const STATUS: StatusCode = StatusCode::TOO_MANY_REQUESTS;

/// Suffices for a refusal with the longest request id.
const RESPONSE_BYTES_MAX: usize = 384;

/// What all refusals have in common: the first lines of the head, and the body.
static REFUSAL_PARTS: LazyLock<(Vec<u8>, Vec<u8>)> = LazyLock::new(|| {
    let (mut parts, body) = ApiError::from(Overloaded::ROUTING).into_response().into_parts();
    let body = body.collect().now_or_never().and_then(Result::ok);
    let body = body.expect("the body of an error is in memory").to_bytes();
    parts.headers.insert(header::CONTENT_LENGTH, body.len().into());
    let mut head = Vec::new();
    write!(head, "HTTP/1.1 {STATUS}\r\n").expect("a vector accepts every write");
    encode_headers(&parts.headers, &mut head);
    (head, body.into())
});

impl ApiState {
    /// Returns whether the node limits its clients' reads.
    pub(crate) fn is_shedding(&self) -> bool {
        self.0.admission.is_limiting_client_reads()
    }

    /// Returns the encoded 429 if `head` is a client's query that exceeds that limit. Any other
    /// request, and so any other error, is left to the request layer.
    pub(crate) fn refuse_query(
        &self,
        head: &httparse::Request,
        body_bytes: usize,
    ) -> Option<Vec<u8>> {
        let (api, method) = (&self.0, Method::from_bytes(head.method?.as_bytes()).ok()?);
        let mut target = head.path?.splitn(2, '?');
        let route = Route::parse(&method, target.next()?).ok()?;
        let Route::Namespace(name, NamespaceOperation::Query) = &route else { return None };
        let mut headers = HeaderMap::new();
        for name in [header::AUTHORIZATION, REQUEST_ID_HEADER] {
            let mut fields = head.headers.iter();
            if let Some(field) = fields.find(|field| field.name.eq_ignore_ascii_case(name.as_str()))
            {
                headers.insert(name, HeaderValue::from_bytes(field.value).ok()?);
            }
        }
        let grant = api.authenticate_request(&headers).ok()?;
        if grant.token.is_some() {
            check_token_route(&route, target.next()).ok()?;
        }
        grant.check_permission(route.get_required_permission()?, Some(name)).ok()?;
        let holder = Holder { tenant: name.compute_tenant(), api_key: compute_key_id(&grant) };
        api.admission.check_client_read(holder).err()?;
        let now = api.runtime.now();
        api.usage.check_rate_limit(&grant, now).ok()?;

        api.admission.record_refused_read(holder.tenant);
        api.metrics.record_request(route.get_label(), false, STATUS, Duration::ZERO);
        api.usage.record_namespace_request(name, now);
        let sample =
            RequestSample { is_read: true, status: STATUS, body_bytes, duration: Duration::ZERO };
        api.usage.record_key_request(&grant, &sample);

        // The request's headers become those of the response.
        headers.remove(header::AUTHORIZATION);
        assign_request_id(api, &mut headers);
        if !api.admission.allow_retry(holder.api_key) {
            forbid_retry(&mut headers);
        }
        let ((common_head, body), mut response) =
            (&*REFUSAL_PARTS, Vec::with_capacity(RESPONSE_BYTES_MAX));
        response.extend_from_slice(common_head);
        encode_headers(&headers, &mut response);
        response.extend_from_slice(b"\r\n");
        response.extend_from_slice(body);
        Some(response)
    }
}

fn encode_headers(headers: &HeaderMap, output: &mut Vec<u8>) {
    for (name, value) in headers {
        for part in [name.as_ref(), b": ".as_slice(), value.as_bytes(), b"\r\n"] {
            output.extend_from_slice(part);
        }
    }
}
