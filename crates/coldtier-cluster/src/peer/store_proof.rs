//! Tells the nodes of this store from those of a copy, which has the same secret and members.
//!
//! An incarnation is random and is chosen by a running process, so it appears only in that process's
//! store and in later copies. A member's appears in the map. Any other node stores a *proof*: an
//! object that is named after its incarnation, and that it deletes once it has joined.

use std::sync::Arc;

use coldtier_runtime::{Instant, Runtime, TaskClass};
use coldtier_storage::{GetOutcome, RequestClass, RequestContext, Storage, StorageError};
use futures::{FutureExt, StreamExt, stream};

use super::client::SigningClient;
use crate::map::{Incarnation, Member};
use crate::timing::{LEASE_DURATION, POLL_INTERVAL, PROOF_RENEWAL_INTERVAL};
use crate::view::{View, ViewState};
use crate::wire::{encode_message, pad_message};

/// The first component places the proofs in the map's bucket.
const PROOF_PREFIX: &str = "map/proof-";

const PROOF_READ_CONCURRENCY: usize = 32;

fn format_proof_key(incarnation: Incarnation) -> String {
    format!("{PROOF_PREFIX}{incarnation}")
}

/// Returns the context of a request for a proof, a test object or a takeover record.
pub(crate) fn create_record_context(runtime: &Runtime) -> RequestContext {
    create_request_context(runtime.now() + LEASE_DURATION)
}

pub(crate) fn create_request_context(deadline: Instant) -> RequestContext {
    RequestContext::new(RequestClass::Lease, 0, deadline)
}

pub(crate) async fn list_keys(
    runtime: &Runtime,
    storage: &Storage,
    prefix: &str,
) -> Result<Vec<String>, StorageError> {
    let entries =
        storage.list_objects(prefix, None, usize::MAX, &create_record_context(runtime)).await?;
    Ok(entries.into_iter().map(|entry| entry.key).collect())
}

/// Stores this node's proof, and reads those of its peers.
pub(crate) struct StoreProofs {
    pub(crate) runtime: Runtime,
    pub(crate) storage: Storage,
    pub(crate) view: Arc<View>,
    pub(crate) client: Arc<SigningClient>,
}

impl StoreProofs {
    pub(crate) fn is_proof_missing(&self, state: &ViewState) -> bool {
        state.requires_proof()
            && *self.client.proven_incarnation.read() != Some(state.identity.incarnation)
    }

    /// Waits until this process can sign requests: it has been a member, or has stored a proof.
    pub(crate) async fn wait_for_proof(&self) {
        self.view.wait_until(|_, _| self.client.proven_incarnation.read().is_some()).await;
    }

    /// Returns whether `sender`, which has seen `map_epoch`, appears in this node's store.
    pub(crate) async fn verify_store_access(
        self: &Arc<Self>,
        sender: Incarnation,
        map_epoch: u64,
    ) -> bool {
        let is_proven = || self.view.read_state().is_proven_peer(sender);
        is_proven() || self.look_up_peer(sender, map_epoch).map(|()| is_proven()).boxed().await
    }

    /// Reads the proof of `sender`, and the map up to `map_epoch`. Both reads outlast a canceled call.
    async fn look_up_peer(self: &Arc<Self>, sender: Incarnation, map_epoch: u64) {
        self.view.request_epoch(map_epoch);
        if self.view.write_state().proven_peers.pending_lookups.insert(sender) {
            self.runtime.spawn_scoped(TaskClass::Control, self.clone().read_proof(sender)).forget();
        }
        let decision = self.view.wait_until(|state, _| {
            let is_pending = state.proven_peers.pending_lookups.contains(&sender);
            state.is_proven_peer(sender) || !is_pending && state.map.epoch >= map_epoch
        });
        let _ = self.runtime.run_until(self.runtime.now() + LEASE_DURATION, decision).await;
    }

    async fn read_proof(self: Arc<Self>, sender: Incarnation) {
        let (key, request_context) =
            (format_proof_key(sender), create_record_context(&self.runtime));
        let result = self.storage.contains_object(&key, &request_context).await;
        self.view.update_state(|state, _| {
            state.proven_peers.pending_lookups.remove(&sender);
            if matches!(result, Ok(true)) {
                state.proven_peers.add_incarnation(sender);
            }
        });
    }

    pub(crate) async fn store_proof(&self, identity: &Member) -> Result<(), StorageError> {
        let key = format_proof_key(identity.incarnation);
        self.storage
            .put_object(
                &key,
                pad_message(&encode_message(identity)),
                &create_record_context(&self.runtime),
            )
            .await
    }

    /// The sweep covers a failure.
    pub(crate) async fn delete_proof(&self, incarnation: Incarnation) {
        let key = format_proof_key(incarnation);
        let _ = self.storage.delete_object(&key, &create_record_context(&self.runtime)).await;
    }

    /// Returns the nodes whose proofs are readable.
    pub(crate) async fn list_proof_owners(&self) -> Vec<Member> {
        let read_owner = |key: String| async move {
            match self.storage.get_object(&key, None, &create_record_context(&self.runtime)).await {
                Ok(GetOutcome::Found { bytes, .. }) => postcard::from_bytes(&bytes).ok(),
                _ => None,
            }
        };
        let keys = stream::iter(self.list_proof_keys().await.unwrap_or_default());
        let owners = keys.map(read_owner).buffered(PROOF_READ_CONCURRENCY);
        owners.filter_map(std::future::ready).collect().await
    }

    /// Keeps this node's proof in the store for as long as it requires one.
    pub(crate) async fn maintain_proof(self: Arc<Self>) {
        let runtime = &self.runtime;
        loop {
            let identity = self
                .view
                .wait_for(|state, _| state.requires_proof().then(|| state.identity.clone()))
                .await;
            let incarnation = identity.incarnation;
            loop {
                let result = self.store_proof(&identity).await;
                let interval = if result.is_ok() { PROOF_RENEWAL_INTERVAL } else { POLL_INTERVAL };
                self.view.update_state(|state, _| {
                    // The node may have joined under a newer incarnation during the request.
                    if result.is_ok() && state.identity.incarnation == incarnation {
                        *self.client.proven_incarnation.write() = Some(incarnation);
                    }
                    state.proof_error = result.err().map(|error| error.to_string());
                });
                let is_obsolete = self.view.wait_until(|state, _| {
                    !state.requires_proof() || state.identity.incarnation != incarnation
                });
                if runtime.run_until(runtime.now() + interval, is_obsolete).await.is_ok() {
                    break;
                }
            }
            self.delete_proof(incarnation).await;
        }
    }

    pub(crate) async fn list_proof_keys(&self) -> Result<Vec<String>, StorageError> {
        list_keys(&self.runtime, &self.storage, PROOF_PREFIX).await
    }
}
