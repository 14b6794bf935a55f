//! Keeps a write that was delayed in a paused node from overwriting newer ones.

use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use coldtier_cluster::{Cluster, Incarnation, WriteRefusal};
use coldtier_engine::{OwnershipError, WriteGuard};
use http::request::Parts;

use super::forward::ForwardedWrite;
use crate::net::socket::ClientConnection;

/// A request extension with the result of [`Cluster::admit_write`] when the headers arrived.
#[derive(Clone, Copy)]
pub(super) struct ArrivalState(pub(super) Result<Incarnation, WriteRefusal>);

pub(super) fn check_admission(
    admission: Result<Incarnation, WriteRefusal>,
) -> Result<Incarnation, OwnershipError> {
    admission.map_err(create_error)
}

pub(super) struct ReplayGuard {
    cluster: Cluster,
    /// This node's incarnation when the write arrived.
    incarnation: Incarnation,
    forwarded: Option<ForwardedWrite>,
    /// Whether the forwarder has failed to confirm that its client still waits.
    is_unconfirmed: AtomicBool,
    connection: Option<ClientConnection>,
}

impl ReplayGuard {
    /// Fails if the node did not accept writes when the request arrived.
    pub(super) fn new(
        cluster: &Cluster,
        request: &Parts,
        forwarded: Option<ForwardedWrite>,
    ) -> Result<Self, OwnershipError> {
        let ArrivalState(admission) =
            *request.extensions.get().expect("`receive_request` wraps every route");
        Ok(Self {
            cluster: cluster.clone(),
            incarnation: check_admission(admission)?,
            forwarded,
            is_unconfirmed: AtomicBool::new(false),
            connection: request.extensions.get().cloned(),
        })
    }
}

#[async_trait]
impl WriteGuard for ReplayGuard {
    async fn refresh_state(&self) {
        if let Some(ForwardedWrite { forwarder, commit_id, .. }) = self.forwarded
            && !self.cluster.confirm_write(forwarder, commit_id).await
        {
            self.is_unconfirmed.store(true, Ordering::Relaxed);
        }
    }

    fn check_write(&self) -> Result<(), OwnershipError> {
        if self.cluster.get_incarnation() != self.incarnation {
            return Err(create_error("this node was evicted while it held the request"));
        }
        if self.forwarded.is_some_and(|write| !self.cluster.get_map().has_member(write.forwarder)) {
            return Err(create_error("the node that forwarded it is no longer a member"));
        }
        if self.connection.as_ref().is_some_and(|connection| !connection.is_open()) {
            return Err(create_error("the client has closed its connection"));
        }
        if self.is_unconfirmed.load(Ordering::Relaxed) {
            // This refusal lets a forwarder that was only slow send the write again.
            return Err(OwnershipError::NotOwner);
        }
        Ok(())
    }
}

fn create_error(cause: impl std::fmt::Display) -> OwnershipError {
    OwnershipError::Unavailable(format!("the write was refused: {cause}"))
}
