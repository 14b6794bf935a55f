//! Sends one signed request, and verifies its response.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use coldtier_runtime::Runtime;
use http::{Request, Response, header};
use parking_lot::RwLock;

use super::authentication::{
    REJECTION_HEADER, compute_control_token, is_valid_response, sign_request,
};
use super::message::{CONTROL_PATH, select_control_options};
use super::signature::SIGNATURE_HEADER;
use super::transport::{PeerTransport, TransportError};
use crate::map::{Incarnation, Member, RoutingMap};
use crate::timing::SUSPICION_TIMEOUT;

pub(crate) struct SigningClient {
    runtime: Runtime,
    pub(crate) transport: Arc<dyn PeerTransport>,
    /// This process's latest incarnation that has been a member, or has stored a proof.
    pub(crate) proven_incarnation: RwLock<Option<Incarnation>>,
    request_count: AtomicU64,
}

impl SigningClient {
    pub(crate) fn new(runtime: Runtime, transport: Arc<dyn PeerTransport>) -> Self {
        Self {
            runtime,
            transport,
            proven_incarnation: RwLock::default(),
            request_count: AtomicU64::new(0),
        }
    }

    /// Sends `request` to `relay`, or else to `target`. Calls `report_failure` with that recipient if
    /// the request may need a new connection, and the transport fails or is late, and
    /// `report_cancellation` with the time waited if it is dropped before that.
    pub(crate) async fn send_request(
        &self,
        map: &RoutingMap,
        relay: Option<&Member>,
        target: &Member,
        request: Request<Bytes>,
        report_failure: impl Fn(Incarnation),
        report_cancellation: impl Fn(Incarnation, Duration),
    ) -> Result<Response<Bytes>, TransportError> {
        map.check_member_versions().map_err(|error| TransportError::NotSent(error.to_string()))?;
        let Some(sender) = *self.proven_incarnation.read() else {
            return Err(TransportError::NotSent("this node has not stored its proof yet".into()));
        };
        let (recipient, relay_target) = (relay.unwrap_or(target), relay.map(|_| target.clone()));
        let request_id = (sender, self.request_count.fetch_add(1, Ordering::Relaxed));
        let (mut parts, body) = request.into_parts();
        let tag =
            sign_request(map, request_id, recipient.incarnation, relay_target, &mut parts, &body)
                .await;
        let signature = parts.headers[SIGNATURE_HEADER].clone();
        if parts.uri == CONTROL_PATH {
            parts.extensions.insert(compute_control_token(map));
        }

        let options =
            (parts.uri == CONTROL_PATH).then(|| select_control_options(&body, relay.is_some()));
        if let Some(options) = options {
            parts.extensions.insert(options);
        }

        let address = &recipient.address;
        let exchange = self.transport.send(address, Request::from_parts(parts, body));
        let mut response = match options.is_none_or(|options| options.requires_new_connection) {
            true => {
                let peer = recipient.incarnation;
                let report_cancellation = |duration| report_cancellation(peer, duration);
                self.observe_exchange(exchange, || report_failure(peer), report_cancellation)
                    .await?
            }
            false => exchange.await?,
        };
        if response.headers().get(REJECTION_HEADER) == Some(&signature) {
            let reason = String::from_utf8_lossy(response.body());
            tracing::debug!(address, %reason, "a peer rejected a request");
            return Err(TransportError::NotSent(format!("{address} rejected it: {reason}")));
        }
        if !is_valid_response(map.secret, &tag, &response).await {
            return Err(TransportError::OutcomeUnknown(format!(
                "the response from {address} is damaged, or not from a node of this cluster"
            )));
        }
        self.runtime.get_attempt_budget().record_success();
        for hop_by_hop_header in [header::CONNECTION, header::TRANSFER_ENCODING, SIGNATURE_HEADER] {
            response.headers_mut().remove(hop_by_hop_header);
        }
        Ok(response)
    }

    /// Runs `exchange`. Calls `report_failure` if it fails or is late.
    async fn observe_exchange<T, E>(
        &self,
        exchange: impl Future<Output = Result<T, E>>,
        report_failure: impl Fn(),
        report_cancellation: impl Fn(Duration),
    ) -> Result<T, E> {
        let mut exchange = std::pin::pin!(exchange);
        let sent_at = self.runtime.now();
        let guard = scopeguard::guard((), |()| report_cancellation(self.runtime.now() - sent_at));
        let result = self.runtime.run_until(sent_at + SUSPICION_TIMEOUT, &mut exchange).await;
        scopeguard::ScopeGuard::into_inner(guard);
        let result = match result {
            Ok(result) => result,
            Err(_) => {
                report_failure();
                exchange.await
            }
        };
        if result.is_err() {
            report_failure();
        }
        result
    }
}
