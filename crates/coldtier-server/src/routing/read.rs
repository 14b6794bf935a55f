//! Routes reads. Every node answers a read correctly, so the owner is only the fastest choice.

use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::response::Response;
use coldtier_cluster::{LEASE_DURATION, Member};
use http::StatusCode;

use super::forward::{ForwardHeader, ForwardOutcome};
use super::{NamespaceRequest, Routing};

/// The interval at which the owner of an unanswered read is probed. With the probe's timeout of
/// 500 ms, a read leaves a paused owner after 750 ms, which leaves as much for a cold query.
const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// The limit for an owner that answers probes but not the read, as when one connection is broken.
const FORWARD_TIMEOUT: Duration = Duration::from_secs(10);

/// The longest wait for the map that shows a forwarded read's tenure.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(250);

impl Routing {
    pub(super) async fn route_read(&self, request: NamespaceRequest) -> Response {
        let map = self.cluster.get_map();
        let slot = map.get_slot(request.key_slot);
        let remote_owner = slot.owner.filter(|&owner| owner != self.cluster.get_incarnation());
        if let Some(owner) = remote_owner.and_then(|owner| map.find_member(owner)) {
            let forwarded = self.forward_read(&request, owner, slot.epoch);
            let deadline = self.runtime.now() + FORWARD_TIMEOUT;
            if let Ok(Some(response)) = self.runtime.run_until(deadline, forwarded).await {
                return response;
            }
            self.metrics.read_fallback_count.fetch_add(1, Ordering::Relaxed);
        }
        self.serve_locally(request.parts, request.body).await
    }

    /// Returns `None` if this node should answer instead of `owner`.
    async fn forward_read(
        &self,
        request: &NamespaceRequest,
        owner: &Member,
        tenure_epoch: u64,
    ) -> Option<Response> {
        let header = ForwardHeader { tenure_epoch, write: None };
        let outcome = tokio::select! {
            biased;
            outcome = self.forward_request(request, owner, header) => outcome,
            () = self.wait_until_unavailable(owner) => return None,
        };
        let ForwardOutcome::Answered(response) = outcome else { return None };
        // If storage is unreachable from here too, a second attempt would only delay the error. A
        // node that reaches storage renews its lease long before half of it has passed.
        let is_retryable = response.status() == StatusCode::SERVICE_UNAVAILABLE
            && self.cluster.get_lease_age() < LEASE_DURATION / 2;
        (!is_retryable).then_some(response)
    }

    pub(super) async fn wait_until_unavailable(&self, peer: &Member) {
        loop {
            self.runtime.sleep(STALL_CHECK_INTERVAL).await;
            if !self.cluster.is_available(peer).await {
                return;
            }
        }
    }

    pub(super) async fn serve_forwarded_read(
        &self,
        request: NamespaceRequest,
        header: ForwardHeader,
    ) -> Response {
        self.cluster.refresh_map(header.tenure_epoch, self.runtime.now() + REFRESH_TIMEOUT).await;
        // The forwarder may not see a handover until its next read of the map. Epochs rise with
        // each hop, so there is no cycle.
        if self.cluster.get_map().get_slot(request.key_slot).epoch > header.tenure_epoch {
            return self.route_read(request).await;
        }
        self.serve_locally(request.parts, request.body).await
    }
}
