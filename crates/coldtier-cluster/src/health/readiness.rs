//! Decides whether a node should get requests, and reports why not.

use std::sync::Arc;

use coldtier_runtime::Instant;

use super::node::NodeHealth;
use crate::map::OutdatedCluster;
use crate::slowness::SlowResource;
use crate::timing::{LEASE_DURATION, UNREADY_LOG_INTERVAL, WRITE_FAULT_TIMEOUT};
use crate::view::{Phase, ViewState, WriteRefusal};

/// The reason why a node is not ready.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadinessError {
    /// The node drains or leaves.
    #[error("it is shutting down")]
    ShuttingDown,
    /// The node has no lease. The text is the failure of its latest read.
    #[error("it cannot read the routing map: {0}")]
    MapUnreadable(String),
    /// The node's writes to the store fail. The text is the latest failure.
    #[error("it cannot write to the store: {0}")]
    StoreUnwritable(String),
    /// The node refuses writes for a moment.
    #[error("it has just resumed from a pause")]
    RecentlyPaused,
    /// The node cannot run beside the members.
    #[error(transparent)]
    OutdatedCluster(#[from] OutdatedCluster),
    /// The node has not asked to join yet.
    #[error("it is loading the namespaces that it is going to own")]
    Preloading,
    /// The node was replaced.
    #[error("a newer process has its name")]
    Superseded,
    /// The node finds no member to join through.
    #[error("no member answers it; it takes over the cluster unless a member objects")]
    Isolated,
    /// The node has asked to join.
    #[error("it has not been admitted yet; the members must reach it at {0}")]
    NotAdmitted(String),
    /// The node's initial terms are not active yet.
    #[error("it waits for the leases of its slots' previous owners to expire")]
    Activating,
    /// The node has given up its slots, and would also delay the requests that it forwards.
    #[error("it is much slower than its peers: {0}")]
    Slow(SlowResource),
}

impl NodeHealth {
    pub(crate) fn check_readiness(&self) -> Result<(), ReadinessError> {
        self.check_state(&self.view.read_state(), self.runtime.now())
    }

    /// Like [`Self::check_readiness`], but also succeeds in a storage outage that the peers share.
    pub(crate) fn check_read_readiness(&self) -> Result<(), ReadinessError> {
        let (state, now) = (self.view.read_state(), self.runtime.now());
        match self.check_state(&state, now) {
            Err(ReadinessError::MapUnreadable(_))
                if state.is_established(now) && !self.is_storage_fault_local(&state, now) =>
            {
                Ok(())
            }
            Err(ReadinessError::StoreUnwritable(_)) if state.is_established(now) => Ok(()),
            result => result,
        }
    }

    /// Logs the reason at a fixed interval while the node is not ready.
    pub(crate) async fn log_unreadiness(self: Arc<Self>) {
        loop {
            self.runtime.sleep(UNREADY_LOG_INTERVAL).await;
            let readiness = self.check_readiness();
            if let Err(reason) = readiness
                && reason != ReadinessError::ShuttingDown
            {
                tracing::warn!(%reason, epoch = self.view.get_map().epoch, "this node is not ready");
            }
        }
    }

    fn check_state(&self, state: &ViewState, now: Instant) -> Result<(), ReadinessError> {
        use ReadinessError::*;
        state.map.check_member_versions()?;
        let has_mirror_lease = state.is_established(now) && state.admit_write(now).is_ok();
        Err(match state.phase {
            Phase::Draining | Phase::Leaving => ShuttingDown,
            _ if state.admit_write(now) == Err(WriteRefusal::RecentlyPaused) => RecentlyPaused,
            _ if !state.leases.is_valid(now) && !has_mirror_lease => {
                MapUnreadable(state.read_error.as_deref().unwrap_or("no response yet").to_owned())
            }
            _ if state.requires_proof() && state.proof_error.is_some()
                || self.buckets.get_fault_duration(now) >= WRITE_FAULT_TIMEOUT
                    && !self.buckets.has_only_map_bucket_fault() =>
            {
                let error = state.proof_error.clone().or_else(|| self.buckets.get_fault_error());
                StoreUnwritable(error.unwrap_or_default())
            }
            Phase::Starting => Preloading,
            Phase::Serving if state.is_established(now) => {
                let member = state.map.find_member(state.identity.incarnation);
                let cause = state.demotion.get_forwarding_delay_cause(now);
                let cause = cause.filter(|_| member.is_some_and(|member| member.is_slow));
                return cause.map_or(Ok(()), |cause| Err(Slow(cause)));
            }
            Phase::Serving if state.is_member() => Activating,
            Phase::Serving if state.is_superseded() => Superseded,
            Phase::Serving if state.is_isolated => Isolated,
            Phase::Serving => NotAdmitted(state.identity.address.clone()),
        })
    }

    /// Returns whether the peers have kept their leases for a lease duration since this node's
    /// expired. The delay covers the start and the end of an outage, which nodes see in turn.
    fn is_storage_fault_local(&self, state: &ViewState, now: Instant) -> bool {
        let expired_at = state.confirmed_at + LEASE_DURATION;
        self.peer_table
            .get_successors_healthy_since()
            .is_some_and(|since| now >= since.max(expired_at) + LEASE_DURATION)
    }
}
