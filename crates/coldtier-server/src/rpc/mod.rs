//! The messages that nodes exchange on their request threads. `routing` dispatches them.

mod message;
mod metering;
mod sessions;
mod units;

use std::time::Duration;

use coldtier_cluster::{Cluster, Member, create_peer_request, extract_reply};
use coldtier_runtime::{Instant, Runtime};
use serde::de::DeserializeOwned;

pub(crate) use message::{
    EntryReply, HeadCheck, OwnerRequest, PeerMessage, PolledReply, ReplicaReport, ReportedProof,
};
pub(crate) use metering::{MeteringMessage, Usage, UsageBatch, UsageChange};
pub(crate) use sessions::{
    OpenedSession, RemovalReply, SessionFailure, SessionMessage, SessionReply, SessionRequest,
    SessionTasks, ShadowValueReply, SnapshotAges, add_invisible_rows,
};
pub(crate) use units::{
    ObjectDemand, ObjectReport, ObjectRequest, QueryHeader, TaskFailure, TaskLimits, TaskMessage,
    TaskReply,
};

/// The route of [`PeerMessage`].
pub(crate) const PEER_PATH: &str = "/internal/namespaces";

/// The interval at which the receiver of an unanswered read is probed. With the probe's 250 ms, a
/// read leaves a paused node after 350 ms, so that a cold query still ends within 750 ms.
pub(crate) const STALL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Sends a [`PeerMessage`] and decodes its reply.
#[derive(Clone)]
pub(crate) struct PeerClient {
    pub(crate) runtime: Runtime,
    pub(crate) cluster: Cluster,
}

impl PeerClient {
    /// Returns the reply of `peer` to `message`, or `None` if there is none by `deadline`.
    pub(crate) async fn send_message<T: DeserializeOwned>(
        &self,
        peer: &Member,
        message: &PeerMessage,
        deadline: Instant,
    ) -> Option<T> {
        let exchange = async {
            tokio::select! {
                biased;
                reply = self.fetch_reply(peer, message) => reply,
                () = self.wait_until_unavailable(peer) => None,
            }
        };
        self.runtime.run_until(deadline, exchange).await.ok()?
    }

    /// Like [`Self::send_message`], but also waits for a peer that answers no probe.
    pub(crate) async fn fetch_reply<T: DeserializeOwned>(
        &self,
        peer: &Member,
        message: &PeerMessage,
    ) -> Option<T> {
        let request = create_peer_request(PEER_PATH, message);
        let response = self.cluster.send_request(peer, request).await.ok()?;
        postcard::from_bytes(&extract_reply(&peer.address, response)?).ok()
    }

    pub(crate) async fn wait_until_unavailable(&self, peer: &Member) {
        let sent_at = self.runtime.now();
        loop {
            self.cluster.wait_for_probe_turn(peer, sent_at).await;
            if !self.cluster.is_available(peer).await {
                return;
            }
        }
    }
}
