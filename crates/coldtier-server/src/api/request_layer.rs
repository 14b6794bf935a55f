//! The layer that every API request passes first, whether it comes from a client or a peer.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use coldtier_engine::{EngineError, NamespaceName};
use coldtier_runtime::{BodyStage, FairQueue, Holder, RequestKind, Ticket, catch_panic};
use http::request::Parts;
use http::{HeaderMap, HeaderValue, StatusCode, header};
use twox_hash::XxHash3_64;

use super::auth::Grant;
use super::body::{BufferedBody, is_large_body};
use super::error::{ApiError, ErrorKind, Result, forbid_retry};
use super::token::check_token_route;
use super::usage::RequestSample;
use super::{
    Api, ApiState, BodyReservation, NamespaceOperation, REQUEST_ID_HEADER, Route,
    SDK_LANGUAGE_HEADER,
};

const REQUEST_ID_BYTES_MAX: usize = 64;

/// In the metrics, the status of a request whose client has disconnected, as in nginx.
const DISCONNECTED_STATUS: u16 = 499;

/// A read ends with an error before the SDKs' timeout of 60 s.
pub(super) const READ_TIMEOUT: Duration = Duration::from_secs(55);

/// The request extension that marks a request from an authenticated peer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Forwarded {
    /// The time that the sender had left until the deadline of a read.
    pub(crate) read_timeout: Option<Duration>,
}

/// The request extension with the budget that holds the body of a write.
#[derive(Clone)]
pub(crate) struct BodyBudget(pub(crate) Arc<FairQueue>);

/// The response extension with the status of an error that the body of a 200 describes.
#[derive(Clone, Copy)]
pub(crate) struct WrappedStatus(pub(crate) StatusCode);

/// Assigns the request id, checks the API key, issues the ticket, buffers the body and records
/// metrics. `next` gets the body, and the [`Route`] and the ticket as extensions.
pub(crate) async fn process_request<F: Future<Output = Response>>(
    ApiState(api): &ApiState,
    mut request: Request,
    next: impl FnOnce(Parts, Bytes) -> F,
) -> Response {
    let started_at = api.runtime.now();
    let request_id = assign_request_id(api, request.headers_mut());
    let is_forwarded = request.extensions().get::<Forwarded>().is_some();
    let route = Route::parse(request.method(), request.uri().path());
    let label = route.as_ref().map_or("unknown", Route::get_label);
    let is_read = route.as_ref().is_ok_and(|route| !route.is_write());
    let tenant = route.as_ref().ok().and_then(Route::get_namespace);
    let tenant = match route {
        // Such a query has the share of one namespace, however many it reads.
        Ok(Route::QueryNamespaces) => Some(XxHash3_64::oneshot(
            request.headers().get(header::AUTHORIZATION).map_or(b"", HeaderValue::as_bytes),
        )),
        _ => tenant.map(NamespaceName::compute_tenant),
    };
    let is_client_read = is_read && !is_forwarded && tenant.is_some();
    let tenant = tenant.unwrap_or(0);
    let is_sdk_write = !is_read && request.headers().contains_key(SDK_LANGUAGE_HEADER);
    let polled_name =
        route.as_ref().ok().filter(|_| is_sdk_write).and_then(Route::get_namespace).cloned();
    let disconnection_guard = scopeguard::guard((), |()| {
        let status = StatusCode::from_u16(DISCONNECTED_STATUS).expect("it has three digits");
        api.metrics.record_request(label, is_forwarded, status, api.runtime.now() - started_at);
    });

    let (mut parts, mut body) = request.into_parts();
    let is_bulk = is_large_body(&body);
    let result = async { admit_request(api, route?, tenant, &mut parts, &mut body).await }.await;
    api.bodies.discard_body(body);
    let holder = get_holder(tenant, &parts);
    let client_grant = parts.extensions.get::<Arc<Grant>>().filter(|_| !is_forwarded).cloned();
    let body_bytes = result.as_ref().map_or(0, |body| body.bytes.len());
    // A key above its limit uses neither the node's retry budget nor its error budget.
    let is_rate_limited =
        result.as_ref().is_err_and(|error| error.get_kind() == ErrorKind::RateLimited);
    let result = result.and_then(|body| {
        Ok((body, is_client_read.then(|| api.admission.admit_client_read(holder)).transpose()?))
    });
    let mut response = match result {
        Ok((mut body, client_read)) => {
            let ticket = parts.extensions.get::<Arc<Ticket>>();
            let _decompression_permit =
                (ticket.filter(|_| !is_read && !is_forwarded)).and_then(|ticket| {
                    let permit = api.bodies.budgets.charge_decompressed_size(&body.bytes, ticket);
                    body._reservation.iter_mut().for_each(|held| held.shrink_to(body_bytes as u64));
                    permit
                });
            // An operation holds its body, and with it the reservation, beyond this request.
            if let Some(permit) = body._reservation.as_ref().filter(|_| !is_read) {
                parts.extensions.insert(BodyBudget(permit.get_queue().clone()));
            }
            let bytes = if is_read {
                Bytes::from_owner(body)
            } else {
                let (reservation, bytes) = BodyReservation::from_body(body);
                parts.extensions.insert(reservation);
                bytes
            };
            let _reservation = bytes.clone();
            let ticket = parts.extensions.get::<Arc<Ticket>>().filter(|_| is_read).cloned();
            client_read.iter().zip(&ticket).for_each(|(read, ticket)| read.attach_ticket(ticket));
            // Boxing keeps a request small while its body arrives, and if it is refused.
            let route = catch_panic(Box::pin(next(parts, bytes)));
            let result = match ticket.clone() {
                Some(ticket) => api.bodies.responses.scope_read(ticket, route).await,
                None => route.await,
            };
            let response = result
                .unwrap_or_else(|error| ApiError::from(EngineError::from(error)).into_response());
            if let Some(read) = client_read
                && response.status() == StatusCode::TOO_MANY_REQUESTS
            {
                read.record_refusal();
            }
            // A peer reads or refuses its response at once.
            match ticket.filter(|_| is_client_read) {
                Some(ticket) => {
                    api.bodies.responses.reserve_response(response, ticket).await.into_response()
                }
                None => response,
            }
        }
        Err(error) => error.into_response(),
    };
    if let Some((name, grant)) = polled_name.zip(client_grant.as_ref())
        && let Some(location) = response.headers_mut().get_mut(header::LOCATION)
        && let Some(signed_location) = api.sign_poll_location(location, grant, &name)
    {
        *location = signed_location;
    }
    let status = response.extensions().get().map_or(response.status(), |&WrappedStatus(s)| s);
    if status == StatusCode::TOO_MANY_REQUESTS && is_read && !is_rate_limited {
        api.admission.record_refused_read(tenant);
    }
    // A bulk load relies on its retries.
    let is_retry_limited = || match is_read {
        true => !is_forwarded,
        false => !(is_forwarded || is_bulk) || api.admission.is_overload_source(tenant),
    };
    if status == StatusCode::TOO_MANY_REQUESTS
        && is_retry_limited()
        && !is_rate_limited
        && !api.admission.allow_retry(holder.api_key)
    {
        forbid_retry(response.headers_mut());
    }
    if status.is_success() && !is_forwarded {
        api.admission.record_answer(holder.api_key);
    }
    scopeguard::ScopeGuard::into_inner(disconnection_guard);
    let duration = api.runtime.now() - started_at;
    if !is_rate_limited {
        api.metrics.record_request(label, is_forwarded, status, duration);
    }
    if let Some(grant) = client_grant {
        api.usage
            .record_key_request(&grant, &RequestSample { is_read, status, body_bytes, duration });
    }
    if let Some(error) = response.extensions().get::<ApiError>() {
        let (route, status) = (label, status.as_u16());
        let probes = [Route::GetReadiness, Route::GetReadReadiness];
        if status >= 500 && probes.iter().all(|probe| probe.get_label() != route) {
            tracing::warn!(?request_id, route, status, %error, "request failed");
        } else {
            // The message of a rejection may quote a tenant's data.
            tracing::debug!(?request_id, route, status, "request rejected");
        }
    }
    response.headers_mut().insert(REQUEST_ID_HEADER, request_id);
    response
}

fn get_holder(tenant: u64, parts: &Parts) -> Holder {
    let grant = parts.extensions.get::<Arc<Grant>>();
    Holder { tenant, api_key: grant.map_or(0, |grant| compute_key_id(grant)) }
}

pub(super) fn compute_key_id(grant: &Grant) -> u64 {
    XxHash3_64::oneshot(grant.key_name.as_bytes())
}

/// Keeps the request's id if it is safe to log, and otherwise generates one.
pub(super) fn assign_request_id(api: &Api, headers: &mut HeaderMap) -> HeaderValue {
    let is_valid = |id: &&HeaderValue| {
        (1..=REQUEST_ID_BYTES_MAX).contains(&id.len())
            && id
                .as_bytes()
                .iter()
                .all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(byte))
    };
    if let Some(id) = headers.get(REQUEST_ID_HEADER).filter(is_valid) {
        return id.clone();
    }
    let id = HeaderValue::from(api.runtime.generate_u64());
    headers.insert(REQUEST_ID_HEADER, id.clone());
    id
}

async fn admit_request(
    api: &Api,
    route: Route,
    tenant: u64,
    parts: &mut Parts,
    body: &mut Body,
) -> Result<BufferedBody> {
    if matches!(route, Route::Namespace(_, NamespaceOperation::OpenSession))
        && parts.extensions.get::<Forwarded>().is_none()
    {
        let message = format!("no route {} {}", parts.method, parts.uri.path());
        return Err(ApiError::new(ErrorKind::NotFound, message));
    }
    // The write of a poll has passed the limits already.
    let is_poll = matches!(route, Route::Namespace(_, NamespaceOperation::PollWrite));
    let body = match route.get_required_permission() {
        // A request without a key must not take memory from the budgets.
        None => &mut Body::empty(),
        Some(permission) => {
            let authenticate_request = || match api.find_poll_grant(&route, parts)? {
                Some(grant) => Ok(grant),
                None => api.authenticate_request(&parts.headers),
            };
            let grant: Arc<Grant> = match authenticate_request() {
                // A token needs the secret in the routing map.
                Err(error) if error.get_kind() == ErrorKind::Unavailable => {
                    api.node.read_format_version().await?;
                    authenticate_request()?
                }
                result => result?,
            };
            if grant.token.is_some() {
                check_token_route(&route, parts.uri.query())?;
            }
            grant.check_permission(permission, route.get_namespace())?;
            parts.extensions.insert(grant.clone());
            if parts.extensions.get::<Forwarded>().is_none() && !is_poll {
                let now = api.runtime.now();
                if let Some(name) = route.get_namespace() {
                    api.usage.record_namespace_request(name, now);
                }
                api.usage.check_rate_limit(&grant, now)?;
                if let Some(rate) = grant.requests_per_second
                    && !Box::pin(api.metering.admit_request(&grant.key_name, rate)).await
                {
                    let message =
                        format!("the API key exceeds its limit of {rate} requests per second");
                    return Err(ApiError::new(ErrorKind::RateLimited, message));
                }
            }
            body
        }
    };
    let forwarded = parts.extensions.get::<Forwarded>();
    let stage = forwarded.map_or(BodyStage::FromClient, |_| BodyStage::FromPeer);
    let ticket = api.admission.issue_ticket(
        get_holder(tenant, parts),
        if route.is_write() { RequestKind::Write } else { RequestKind::Read },
        forwarded.and_then(|forwarded| forwarded.read_timeout).unwrap_or(READ_TIMEOUT),
    );
    let buffered = match is_poll {
        true => BufferedBody { bytes: Bytes::new(), _reservation: None },
        false => api.bodies.receive_body(&parts.headers, body, stage, &route, &ticket).await?,
    };
    parts.extensions.insert(ticket);
    parts.extensions.insert(route);
    Ok(buffered)
}
