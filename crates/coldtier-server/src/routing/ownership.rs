//! Gives the engine access to the cluster's leases and replicas.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coldtier_cluster::{
    Cluster, Member, PermitError, WriteRefusal, create_peer_request, extract_reply,
};
use coldtier_engine::{
    CheckpointReply, CheckpointRequest, ClusterFormat, ClusterServices, CommitPermit,
    NamespaceName, Ownership, OwnershipError, ReplicaClient, RetentionClient, SegmentObject,
};
use coldtier_index::format::FormatVersion;
use coldtier_runtime::{Instant, Runtime};
use serde::de::DeserializeOwned;

use crate::builders::Builders;
use crate::replication::Replicas;
use crate::rpc::{PEER_PATH, PeerClient, PeerMessage};
use crate::scatter::Scatter;

const OWNER_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// The caller holds its commit lock, which the next owner needs if the slot returns meanwhile.
const RECOMMIT_TIMEOUT: Duration = Duration::from_secs(10);
const RECOMMIT_RETRY_DELAY: Duration = Duration::from_millis(500);

pub(crate) struct ClusterOwnership {
    pub(crate) runtime: Runtime,
    pub(crate) cluster: Cluster,
    pub(crate) replicas: Arc<Replicas>,
    pub(crate) scatter: Arc<Scatter>,
    pub(crate) builders: Arc<Builders>,
}

impl ClusterOwnership {
    pub(crate) fn into_services(self) -> ClusterServices {
        let adapter = Arc::new(self);
        ClusterServices {
            ownership: adapter.clone(),
            format: adapter.clone(),
            retention_client: adapter.clone(),
            unit_client: Some(adapter.scatter.clone()),
            build_client: Some(adapter.builders.clone()),
            replica_client: adapter,
        }
    }

    fn find_owner(&self, name: &NamespaceName) -> Option<Member> {
        let map = self.cluster.get_map();
        map.find_member(map.get_slot(name.compute_slot()).owner?).cloned()
    }

    /// Returns the reply of the owner of `name` to `message`, if it arrives in time.
    async fn send_to_owner<T: DeserializeOwned>(
        &self,
        name: &NamespaceName,
        message: &PeerMessage,
    ) -> Option<T> {
        let owner = &self.find_owner(name)?;
        let exchange = self.cluster.send_request(owner, create_peer_request(PEER_PATH, message));
        let deadline = self.runtime.now() + OWNER_REQUEST_TIMEOUT;
        let response = self.runtime.run_until(deadline, exchange).await.ok()?.ok()?;
        postcard::from_bytes(&extract_reply(&owner.address, response)?).ok()
    }
}

#[async_trait]
impl Ownership for ClusterOwnership {
    fn get_activation_time(&self, slot: u16) -> Option<Instant> {
        self.cluster.get_activation_time(slot)
    }

    fn list_leased_slots(&self) -> Vec<u16> {
        self.cluster.list_leased_slots()
    }

    fn get_succession_time(&self, slot: u16) -> Option<Instant> {
        self.cluster.get_succession_time(slot)
    }

    fn get_confirmed_period(&self, slot: u16) -> Option<Range<Instant>> {
        self.cluster.get_confirmed_period(slot)
    }

    async fn acquire_commit_permit(
        &self,
        slot: u16,
        deadline: Instant,
    ) -> Result<Box<dyn CommitPermit>, OwnershipError> {
        // After a pause, the lease is about to be renewed.
        if self.cluster.admit_write() != Err(WriteRefusal::RecentlyPaused)
            && let Err(error) = self.cluster.check_slot_storage(slot)
        {
            return Err(OwnershipError::Unavailable(error.to_string()));
        }
        match self.cluster.acquire_permit(slot, deadline).await {
            Ok(permit) => Ok(Box::new(ClusterPermit(permit))),
            Err(PermitError::NotOwner) => Err(OwnershipError::NotOwner),
            Err(error) => Err(OwnershipError::Unavailable(error.to_string())),
        }
    }

    async fn request_order_history(
        &self,
        name: &NamespaceName,
        age: Duration,
        deadline: Instant,
    ) -> Option<Bytes> {
        let former_owner = self.cluster.find_former_owner(name.compute_slot())?;
        let peers = PeerClient { runtime: self.runtime.clone(), cluster: self.cluster.clone() };
        let message = PeerMessage::GetOrderHistory { name: name.clone(), age };
        self.runtime
            .run_until(deadline, peers.fetch_reply(&former_owner, &message))
            .await
            .ok()??
    }

    async fn request_recommit(&self, name: &NamespaceName, deadline: Instant) -> bool {
        let peers = PeerClient { runtime: self.runtime.clone(), cluster: self.cluster.clone() };
        let deadline = deadline.min(self.runtime.now() + RECOMMIT_TIMEOUT);
        while self.runtime.now() < deadline {
            let map_epoch = self.cluster.get_map().get_epoch();
            // A commit on this node would wait for the caller's.
            let owner = self.find_owner(name);
            let Some(owner) =
                owner.filter(|owner| owner.incarnation != self.cluster.get_incarnation())
            else {
                break;
            };
            let message = PeerMessage::RecommitHead { name: name.clone(), map_epoch };
            if peers.send_message(&owner, &message, deadline).await == Some(true) {
                return true;
            }
            // The namespace may have moved again.
            let retry_at = deadline.min(self.runtime.now() + RECOMMIT_RETRY_DELAY);
            if !self.cluster.refresh_map(map_epoch + 1, retry_at).await {
                break;
            }
        }
        false
    }
}

impl ClusterFormat for ClusterOwnership {
    fn get_write_version(&self) -> FormatVersion {
        FormatVersion::from_number(self.cluster.get_map().get_format_version())
            .expect("a node accepts no map beyond its `format_version_max`")
            .max(FormatVersion::V3)
    }
}

#[async_trait]
impl RetentionClient for ClusterOwnership {
    async fn request_pinned_keys(
        &self,
        name: &NamespaceName,
        incarnation: u64,
    ) -> Option<Vec<String>> {
        let message = PeerMessage::ListPinnedKeys { name: name.clone(), incarnation };
        self.send_to_owner(name, &message).await?
    }

    async fn request_checkpoint(
        &self,
        name: &NamespaceName,
        request: CheckpointRequest,
        deadline: Instant,
    ) -> CheckpointReply {
        let owner = self.find_owner(name).ok_or("it has no owner")?;
        let peers = PeerClient { runtime: self.runtime.clone(), cluster: self.cluster.clone() };
        let message = PeerMessage::Checkpoint { name: name.clone(), request };
        let reply = peers.send_message(&owner, &message, deadline).await;
        reply.unwrap_or_else(|| Err(format!("its owner {} does not answer", owner.address)))
    }

    async fn request_object_retention(
        &self,
        name: &NamespaceName,
        incarnation: u64,
        keys: &[String],
    ) {
        let message =
            PeerMessage::RetainObjects { name: name.clone(), incarnation, keys: keys.to_vec() };
        self.send_to_owner::<()>(name, &message).await;
    }
}

#[async_trait]
impl ReplicaClient for ClusterOwnership {
    async fn stage_object(&self, name: &NamespaceName, object: SegmentObject) {
        self.replicas.stage_object(&self.runtime, name, object).await;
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
