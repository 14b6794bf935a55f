//! Gives the engine access to the cluster's leases.

use std::ops::Range;

use async_trait::async_trait;
use coldtier_cluster::{AdmissionError, Cluster, PermitError};
use coldtier_engine::{CommitPermit, Ownership, OwnershipError};
use coldtier_runtime::Instant;

pub(crate) struct ClusterOwnership(pub(crate) Cluster);

#[async_trait]
impl Ownership for ClusterOwnership {
    fn get_activation_time(&self, slot: u16) -> Option<Instant> {
        self.0.get_activation_time(slot)
    }

    fn get_confirmed_period(&self, slot: u16) -> Option<Range<Instant>> {
        self.0.get_confirmed_period(slot)
    }

    async fn acquire_commit_permit(
        &self,
        slot: u16,
        deadline: Instant,
    ) -> Result<Box<dyn CommitPermit>, OwnershipError> {
        if let Err(error @ AdmissionError::StorageUnreachable(_)) = self.0.admit_write() {
            return Err(OwnershipError::Unavailable(error.to_string()));
        }
        match self.0.acquire_permit(slot, deadline).await {
            Ok(permit) => Ok(Box::new(ClusterPermit(permit))),
            Err(PermitError::NotOwner) => Err(OwnershipError::NotOwner),
            Err(error) => Err(OwnershipError::Unavailable(error.to_string())),
        }
    }
}

struct ClusterPermit(coldtier_cluster::CommitPermit);

#[async_trait]
impl CommitPermit for ClusterPermit {
    async fn wait_for_lease(&self, deadline: Instant) -> Result<(), OwnershipError> {
        if self.0.confirm_lease(deadline).await {
            return Ok(());
        }
        Err(OwnershipError::Unavailable("this node has lost its lease on the namespace".into()))
    }
}
