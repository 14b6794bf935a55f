//! Joining, readiness, draining and leaving.

use coldtier_storage::StorageError;

use super::{Cluster, Components};
use crate::health::ReadinessError;
use crate::map::SlotTransfer;
use crate::timing::{DRAIN_TIMEOUT, POLL_INTERVAL};
use crate::view::Phase;

impl Cluster {
    /// Waits until this node awaits [`Self::join`], knows the map and has stored the proof that its
    /// peers require, at its start or after an eviction. Returns the slots that joining would bring.
    pub async fn predict_join(&self) -> Vec<SlotTransfer> {
        let read_map = self.components.view.wait_for(|state, now| {
            let has_map = state.phase == Phase::Starting && state.leases.is_valid(now);
            (has_map && !self.components.proofs.is_proof_missing(state))
                .then(|| (state.map.clone(), state.identity.clone()))
        });
        let (map, identity) = read_map.await;
        map.predict_join(&identity)
    }

    /// Starts to join, or create, the cluster, unless the node is shutting down. Joining completes
    /// only once [`CONTROL_PATH`](crate::CONTROL_PATH) is served at the configured address.
    pub fn join(&self) {
        self.components.view.update_state(|state, _| {
            if state.phase == Phase::Starting {
                state.phase = Phase::Serving;
            }
        });
    }

    /// Succeeds if this node is a member that reaches storage, has activated its initial terms and is
    /// not draining.
    pub fn check_readiness(&self) -> Result<(), ReadinessError> {
        self.components.health.check_readiness()
    }

    /// Returns whether [`Self::check_readiness`] succeeds.
    pub fn is_ready(&self) -> bool {
        self.check_readiness().is_ok()
    }

    /// Like [`Self::check_readiness`], but also succeeds in a storage outage that the peers share.
    /// The node then answers eventual reads, and no other node could do more.
    pub fn check_read_readiness(&self) -> Result<(), ReadinessError> {
        self.components.health.check_read_readiness()
    }

    /// Returns the slots that [`Self::drain`] would move.
    pub fn predict_drain(&self) -> Vec<SlotTransfer> {
        self.get_map().predict_drain(self.get_incarnation())
    }

    /// Hands this node's slots to the other members, and waits until those no longer forward to it.
    /// The node stays a member, so it can still forward its clients' requests.
    pub async fn drain(&self) {
        let Components { runtime, view, .. } = &*self.components;
        view.update_state(|state, _| state.phase = Phase::Draining);
        let released = view.wait_until(|state, _| {
            let has_successor = state.map.members.iter().any(|member| !member.is_draining);
            state.get_required_change().is_none() && (state.leases.is_empty() || !has_successor)
        });
        let deadline = runtime.now() + DRAIN_TIMEOUT;
        if runtime.run_until(deadline, released).await.is_err() {
            tracing::warn!("the slots were not handed over within {DRAIN_TIMEOUT:?}");
        }
        if self.get_map().members.iter().any(|member| !member.is_draining) {
            runtime.sleep(POLL_INTERVAL * 2).await;
        }
    }

    /// Removes this node from the map. Call it after the last request has been answered.
    pub async fn leave(&self) {
        let Components { runtime, view, .. } = &*self.components;
        view.update_state(|state, _| state.phase = Phase::Leaving);
        let removed =
            view.wait_until(|state, now| !state.is_member() || !state.leases.is_valid(now));
        let _ = runtime.run_until(runtime.now() + DRAIN_TIMEOUT, removed).await;
    }

    /// Deletes the proofs and other records that failed nodes have left. The first member does so
    /// periodically.
    pub async fn sweep_proofs(&self) -> Result<(), StorageError> {
        self.components.sweeper.sweep_proofs().await
    }
}
