//! What the owner of a write asks of the node that holds its client's connection.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coldtier_engine::{OwnershipError, WriteOrigin};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use super::SharedDeadline;
use super::request_polling::QueuedRequests;
use crate::net::socket::ClientProbe;
use crate::routing::forward::ForwardedWrite;
use crate::routing::{NamespaceRequest, Routing};
use crate::rpc::{OwnerRequest, PeerMessage};

/// The longest wait for a client's acknowledgement, and for a forwarder's reply.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
pub(super) const REPLY_TIMEOUT: Duration = Duration::from_secs(3);

type RequestSender = mpsc::UnboundedSender<(OwnerRequest, oneshot::Sender<bool>)>;

/// The unanswered writes of this node's clients, by commit id, and its requests about those of
/// draining nodes.
#[derive(Default)]
pub(crate) struct RoutedWrites(Mutex<BTreeMap<u128, RequestSender>>, pub(super) QueuedRequests);

impl RoutedWrites {
    pub(crate) async fn answer_request(&self, commit_id: u128, request: OwnerRequest) -> bool {
        let (reply, receiver) = oneshot::channel();
        let sender = self.0.lock().get(&commit_id).cloned();
        sender.is_some_and(|sender| sender.send((request, reply)).is_ok())
            && receiver.await == Ok(true)
    }
}

impl Routing {
    /// Answers the requests about the write `commit_id` from its first poll on. A probe writes to the
    /// connection, so the handler of `request` drops this future before it responds.
    pub(super) async fn serve_owner_requests(
        &self,
        request: &NamespaceRequest,
        commit_id: u128,
        deadline: &SharedDeadline,
    ) -> Infallible {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        self.routed_writes.0.lock().insert(commit_id, sender);
        scopeguard::defer!(drop(self.routed_writes.0.lock().remove(&commit_id)));
        while let Some((owner_request, reply)) = receiver.recv().await {
            let has_succeeded = match (owner_request, request.parts.extensions.get::<ClientProbe>())
            {
                (OwnerRequest::ProbeClient, Some(probe)) => {
                    let deadline = self.runtime.now() + PROBE_TIMEOUT;
                    matches!(self.runtime.run_until(deadline, probe.send_probe()).await, Ok(Ok(())))
                }
                (OwnerRequest::ProbeClient, None) => true,
                (OwnerRequest::ExtendDeadline(extension), _) => {
                    let mut deadline = deadline.lock();
                    *deadline = *deadline + extension;
                    true
                }
            };
            let _ = reply.send(has_succeeded);
        }
        std::future::pending().await
    }
}

/// The node that received a write from its client: the forwarder, or else this one.
pub(super) struct EntryNode {
    pub(super) routing: Arc<Routing>,
    pub(super) commit_id: u128,
    pub(super) forwarded: Option<ForwardedWrite>,
}

impl EntryNode {
    /// Returns `None` if the forwarder runs a release before 0.3, and so cannot be asked. Another one
    /// that does not answer may send the write again.
    async fn send_request(&self, request: OwnerRequest) -> Result<Option<bool>, OwnershipError> {
        let &Self { ref routing, commit_id, forwarded } = self;
        let Some(write) = forwarded else {
            return Ok(Some(routing.routed_writes.answer_request(commit_id, request).await));
        };
        if write.age.is_none() {
            return Ok(None);
        }
        let map = routing.cluster.get_map();
        let forwarder = map.find_member(write.forwarder).ok_or(OwnershipError::NotOwner)?;
        let message = PeerMessage::AskEntryNode { commit_id, request };
        let deadline = routing.runtime.now() + REPLY_TIMEOUT;
        let reply = match routing.peers.send_message(forwarder, &message, deadline).await {
            None if forwarder.is_draining => routing.queue_owner_request(commit_id, request).await,
            reply => reply,
        };
        reply.map(Some).ok_or(OwnershipError::NotOwner)
    }
}

#[async_trait]
impl WriteOrigin for EntryNode {
    async fn confirm_client(&self) -> Result<bool, OwnershipError> {
        Ok(self.send_request(OwnerRequest::ProbeClient).await? != Some(false))
    }

    async fn extend_deadline(&self, extension: Duration) -> bool {
        self.send_request(OwnerRequest::ExtendDeadline(extension)).await == Ok(Some(true))
    }
}
