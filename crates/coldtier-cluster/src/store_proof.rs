//! Tells the nodes of this store from those of a copy, which has the same secret and members.
//!
//! An incarnation is random and is chosen by a running process, so it appears only in that process's
//! store and in later copies. A member's appears in the map. Any other node stores a *proof*: an
//! object that is named after its incarnation, and that it deletes once it has joined.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use coldtier_runtime::TaskClass;
use coldtier_storage::{GetOutcome, RequestContext, StorageError};
use futures::{FutureExt, StreamExt, stream};

use crate::Cluster;
use crate::context::Context;
use crate::map::{Incarnation, Member};
use crate::map_access::create_request_context;
use crate::state::{Phase, State};
use crate::timing::{
    LEASE_DURATION, POLL_INTERVAL, PROOF_GRACE_PERIOD, PROOF_RENEWAL_INTERVAL, PROOF_SWEEP_INTERVAL,
};
use crate::wire::{encode_message, pad_message};

/// The first component places the proofs in the map's bucket.
const PROOF_PREFIX: &str = "map/proof-";

const PROOF_READ_CONCURRENCY: usize = 32;

const PROVEN_PEER_COUNT_MAX: usize = 4096;

fn format_proof_key(incarnation: Incarnation) -> String {
    format!("{PROOF_PREFIX}{incarnation}")
}

/// The incarnations outside the map that are known to use this store.
#[derive(Default)]
pub(crate) struct ProvenPeers {
    /// Former members, and nodes whose proof this node has read. The newest is first.
    incarnations: VecDeque<Incarnation>,
    /// The nodes whose proof this node is reading.
    pending_lookups: BTreeSet<Incarnation>,
}

impl ProvenPeers {
    pub(crate) fn add_incarnation(&mut self, incarnation: Incarnation) {
        self.incarnations.push_front(incarnation);
        self.incarnations.truncate(PROVEN_PEER_COUNT_MAX);
    }
}

impl State {
    fn is_proven_peer(&self, peer: Incarnation) -> bool {
        self.map.has_member(peer) || self.proven_peers.incarnations.contains(&peer)
    }

    /// Returns whether this node is outside a cluster that it is going to join.
    pub(crate) fn requires_proof(&self) -> bool {
        matches!(self.phase, Phase::Starting | Phase::Serving)
            && !self.is_member()
            && !self.map.members.is_empty()
    }
}

impl Context {
    pub(crate) fn is_proof_missing(&self, state: &State) -> bool {
        state.requires_proof()
            && *self.peers.client.proven_incarnation.read() != Some(state.identity.incarnation)
    }

    /// Returns whether `sender`, which has seen `map_epoch`, appears in this node's store.
    pub(crate) async fn verify_store_access(
        self: &Arc<Self>,
        sender: Incarnation,
        map_epoch: u64,
    ) -> bool {
        let is_proven = || self.state.read().is_proven_peer(sender);
        is_proven() || self.look_up_peer(sender, map_epoch).map(|()| is_proven()).boxed().await
    }

    /// Reads the proof of `sender`, and the map up to `map_epoch`. Both reads outlast a canceled call.
    async fn look_up_peer(self: &Arc<Self>, sender: Incarnation, map_epoch: u64) {
        self.request_epoch(map_epoch);
        if self.state.write().proven_peers.pending_lookups.insert(sender) {
            self.runtime.spawn_scoped(TaskClass::Control, self.clone().read_proof(sender)).forget();
        }
        let decision = self.wait_until(|state, _| {
            let is_pending = state.proven_peers.pending_lookups.contains(&sender);
            state.is_proven_peer(sender) || !is_pending && state.map.epoch >= map_epoch
        });
        let _ = self.runtime.run_until(self.runtime.now() + LEASE_DURATION, decision).await;
    }

    async fn read_proof(self: Arc<Self>, sender: Incarnation) {
        let (key, request_context) = (format_proof_key(sender), self.create_proof_context());
        let result = self.storage.contains_object(&key, &request_context).await;
        self.update_state(|state, _| {
            state.proven_peers.pending_lookups.remove(&sender);
            if matches!(result, Ok(true)) {
                state.proven_peers.add_incarnation(sender);
            }
        });
    }

    pub(crate) fn create_proof_context(&self) -> RequestContext {
        create_request_context(self.runtime.now() + LEASE_DURATION)
    }

    pub(crate) async fn store_proof(&self, identity: &Member) -> Result<(), StorageError> {
        let key = format_proof_key(identity.incarnation);
        self.storage
            .put_object(&key, pad_message(&encode_message(identity)), &self.create_proof_context())
            .await
    }

    /// The sweep covers a failure.
    pub(crate) async fn delete_proof(&self, incarnation: Incarnation) {
        let key = format_proof_key(incarnation);
        let _ = self.storage.delete_object(&key, &self.create_proof_context()).await;
    }

    /// Returns the nodes whose proofs are readable.
    pub(crate) async fn list_proof_owners(&self) -> Vec<Member> {
        let read_owner = |key: String| async move {
            match self.storage.get_object(&key, None, &self.create_proof_context()).await {
                Ok(GetOutcome::Found { bytes, .. }) => postcard::from_bytes(&bytes).ok(),
                _ => None,
            }
        };
        let keys = stream::iter(self.list_keys(PROOF_PREFIX).await.unwrap_or_default());
        let owners = keys.map(read_owner).buffered(PROOF_READ_CONCURRENCY);
        owners.filter_map(std::future::ready).collect().await
    }

    pub(crate) async fn list_keys(&self, prefix: &str) -> Result<Vec<String>, StorageError> {
        let request_context = self.create_proof_context();
        let entries = self.storage.list_objects(prefix, None, usize::MAX, &request_context).await?;
        Ok(entries.into_iter().map(|entry| entry.key).collect())
    }

    async fn sweep_proofs(&self) -> Result<(), StorageError> {
        let mut keys = self.list_keys(PROOF_PREFIX).await?;
        keys.extend(self.list_obsolete_takeover_records().await?);
        for bucket_index in 0..self.storage.count_buckets() {
            // The outage of one bucket must not stop the sweep of the others.
            let prefix = self.find_test_prefix(bucket_index);
            keys.extend(self.list_keys(&prefix).await.unwrap_or_default());
        }
        if !keys.is_empty() {
            self.runtime.sleep(PROOF_GRACE_PERIOD).await;
        }
        for key in keys {
            self.storage.delete_object(&key, &self.create_proof_context()).await?;
        }
        Ok(())
    }
}

impl Cluster {
    /// Deletes the proofs and other records that failed nodes have left. The first member does so periodically.
    pub async fn sweep_proofs(&self) -> Result<(), StorageError> {
        self.context.sweep_proofs().await
    }
}

/// Keeps this node's proof in the store for as long as it requires one.
pub(crate) async fn maintain_proof(context: Arc<Context>) {
    let runtime = &context.runtime;
    loop {
        let identity = context
            .wait_for(|state, _| state.requires_proof().then(|| state.identity.clone()))
            .await;
        let incarnation = identity.incarnation;
        loop {
            let started_at = runtime.now();
            let result = context.store_proof(&identity).await;
            let interval = if result.is_ok() { PROOF_RENEWAL_INTERVAL } else { POLL_INTERVAL };
            context.update_state(|state, now| {
                if result.is_ok() {
                    state.proof_latency = now - started_at;
                    *context.peers.client.proven_incarnation.write() = Some(incarnation);
                }
                state.proof_error = result.err().map(|error| error.to_string());
            });
            let is_obsolete = context.wait_until(|state, _| {
                !state.requires_proof() || state.identity.incarnation != incarnation
            });
            if runtime.run_until(runtime.now() + interval, is_obsolete).await.is_ok() {
                break;
            }
        }
        context.delete_proof(incarnation).await;
    }
}

pub(crate) async fn sweep_proofs_periodically(context: Arc<Context>) {
    loop {
        context.runtime.sleep(PROOF_SWEEP_INTERVAL).await;
        if context.get_map().find_member_index(context.get_incarnation()) == Some(0)
            && let Err(error) = context.sweep_proofs().await
        {
            tracing::warn!(%error, "cannot delete the proofs of failed nodes");
        }
    }
}
