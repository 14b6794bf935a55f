//! Decides whether a node should get requests, and reports why not.

use std::sync::Arc;

use coldtier_runtime::Instant;

use crate::Cluster;
use crate::context::Context;
use crate::map::OutdatedCluster;
use crate::state::{Phase, State, WriteRefusal};
use crate::timing::{LEASE_DURATION, UNREADY_LOG_INTERVAL, WRITE_FAULT_TIMEOUT};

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
    /// The node's initial tenures are not active yet.
    #[error("it waits for the leases of its slots' previous owners to expire")]
    Activating,
}

impl State {
    fn check_readiness(&self, now: Instant) -> Result<(), ReadinessError> {
        use ReadinessError::*;
        self.map.check_member_versions()?;
        Err(match self.phase {
            Phase::Draining | Phase::Leaving => ShuttingDown,
            _ if self.admit_write(now) == Err(WriteRefusal::RecentlyPaused) => RecentlyPaused,
            _ if !self.leases.is_valid(now) => {
                MapUnreadable(self.read_error.as_deref().unwrap_or("no response yet").to_owned())
            }
            _ if self.requires_proof() && self.proof_error.is_some()
                || self.write_check.get_failure_duration(now) >= WRITE_FAULT_TIMEOUT =>
            {
                let bucket_error =
                    self.write_check.bucket_faults.values().next().map(|fault| &fault.error);
                StoreUnwritable(
                    self.proof_error.as_ref().or(bucket_error).cloned().unwrap_or_default(),
                )
            }
            Phase::Starting => Preloading,
            Phase::Serving if self.is_established(now) => return Ok(()),
            Phase::Serving if self.is_member() => Activating,
            Phase::Serving if self.is_superseded() => Superseded,
            Phase::Serving if self.is_isolated => Isolated,
            Phase::Serving => NotAdmitted(self.identity.address.clone()),
        })
    }

    /// Returns whether the peers have kept their leases for a lease duration since this node's
    /// expired. The delay covers the start and the end of an outage, which nodes see in turn.
    fn is_storage_fault_local(&self, now: Instant) -> bool {
        let expired_at = self.confirmed_at + LEASE_DURATION;
        self.peers_healthy_since.is_some_and(|since| now >= since.max(expired_at) + LEASE_DURATION)
    }
}

impl Cluster {
    /// Succeeds if this node is a member that reaches storage, has activated its initial tenures
    /// and is not draining.
    pub fn check_readiness(&self) -> Result<(), ReadinessError> {
        self.context.state.read().check_readiness(self.context.runtime.now())
    }

    /// Returns whether [`Self::check_readiness`] succeeds.
    pub fn is_ready(&self) -> bool {
        self.check_readiness().is_ok()
    }

    /// Like [`Self::check_readiness`], but also succeeds in a storage outage that the peers share.
    /// The node then answers eventual reads, and no other node could do more.
    pub fn check_read_readiness(&self) -> Result<(), ReadinessError> {
        let (state, now) = (self.context.state.read(), self.context.runtime.now());
        match state.check_readiness(now) {
            Err(ReadinessError::MapUnreadable(_))
                if state.is_established(now) && !state.is_storage_fault_local(now) =>
            {
                Ok(())
            }
            Err(ReadinessError::StoreUnwritable(_)) if state.is_established(now) => Ok(()),
            result => result,
        }
    }
}

/// Logs the reason at a fixed interval while the node is not ready.
pub(crate) async fn log_unreadiness(context: Arc<Context>) {
    loop {
        context.runtime.sleep(UNREADY_LOG_INTERVAL).await;
        let readiness = context.state.read().check_readiness(context.runtime.now());
        if let Err(reason) = readiness
            && reason != ReadinessError::ShuttingDown
        {
            tracing::warn!(%reason, epoch = context.get_map().epoch, "this node is not ready");
        }
    }
}
