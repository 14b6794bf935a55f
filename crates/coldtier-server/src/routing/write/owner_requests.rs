//! What the owner of a write asks of the node that holds its client's connection.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use async_trait::async_trait;
use coldtier_cluster::Incarnation;
use coldtier_engine::{ClientProof, OwnershipError, WriteArrival, WriteOrigin};
use coldtier_runtime::FairQueue;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use super::arrival::RoutedWrite;
use super::request_polling::QueuedRequests;
use crate::api::{CONTENDED_TIMEOUT, wait_for_contention};
use crate::net::socket::ClientProbe;
use crate::routing::forward::ForwardedWrite;
use crate::routing::{NamespaceRequest, Routing};
use crate::rpc::{EntryReply, OwnerRequest, PeerMessage, ReportedProof};

/// The longest wait for a forwarder's reply that does not depend on its client.
pub(super) const REPLY_TIMEOUT: Duration = Duration::from_secs(3);

/// The deadline of the write usually ends the wait for its client earlier.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(60);

type RequestSender = mpsc::UnboundedSender<(OwnerRequest, oneshot::Sender<EntryReply>)>;

/// Asks an operation for a poll that proves that its client still waits.
pub(super) struct Challenge {
    /// The owner, unless it is this node.
    pub(super) remote_owner: Option<Incarnation>,
    /// Another node that holds the body.
    pub(super) backup_node: Option<Incarnation>,
    pub(super) answered: oneshot::Sender<ReportedProof>,
}

/// The request extension of an operation's attempt.
#[derive(Clone)]
pub(super) struct ChallengeSender(pub(super) mpsc::UnboundedSender<Challenge>);

/// The unanswered writes of this node's clients, by commit id, and its requests about those of
/// draining nodes.
#[derive(Default)]
pub(crate) struct RoutedWrites(Mutex<BTreeMap<u128, RequestSender>>, pub(super) QueuedRequests);

impl RoutedWrites {
    pub(crate) async fn answer_request(
        &self,
        commit_id: u128,
        request: OwnerRequest,
    ) -> EntryReply {
        let (reply, receiver) = oneshot::channel();
        let sender = self.0.lock().get(&commit_id).cloned();
        drop(sender.map(move |sender| sender.send((request, reply))));
        receiver.await.unwrap_or_default()
    }
}

impl Routing {
    /// Answers the requests about `write` from its first poll on. A probe writes to the connection, so
    /// the handler of `request` drops this future before it responds.
    pub(super) async fn serve_owner_requests(
        &self,
        request: &NamespaceRequest,
        write: &RoutedWrite,
    ) -> Infallible {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        self.routed_writes.0.lock().insert(write.commit_id, sender);
        scopeguard::defer!(drop(self.routed_writes.0.lock().remove(&write.commit_id)));
        while let Some((owner_request, mut reply)) = receiver.recv().await {
            let result = match owner_request {
                OwnerRequest::ConfirmClient => tokio::select! {
                    biased;
                    () = reply.closed() => continue,
                    proof = self.confirm_client(request, write).boxed() => {
                        EntryReply { has_succeeded: proof.is_some(), proof }
                    }
                },
                OwnerRequest::ExtendDeadline(extension) => {
                    write.extend_deadline(extension);
                    EntryReply { has_succeeded: true, proof: None }
                }
            };
            let _ = reply.send(result);
        }
        std::future::pending().await
    }

    /// Returns `None` unless the client has waited for `write` at some time after this call.
    async fn confirm_client(
        &self,
        request: &NamespaceRequest,
        write: &RoutedWrite,
    ) -> Option<ReportedProof> {
        write.is_challenged.store(true, Ordering::Relaxed);
        let age = self.runtime.now() - write.arrived_at;
        if let Some(ChallengeSender(challenges)) = request.parts.extensions.get() {
            let remote_owner = *write.remote_owner.lock();
            let backup_node = match remote_owner {
                Some(owner) => Some(owner),
                None => self.store_backup(write.commit_id, request).await,
            };
            let (answered, receiver) = oneshot::channel();
            challenges.send(Challenge { remote_owner, backup_node, answered }).ok()?;
            return receiver.await.ok();
        }
        if let Some(probe) = request.parts.extensions.get::<ClientProbe>() {
            probe.send_probe().await.ok()?;
        }
        let checked_version = write.get_arrival().checked_version;
        Some(ReportedProof::Acknowledgement { age, checked_version })
    }
}

/// The node that received a write from its client: the forwarder, or else this one.
pub(super) struct EntryNode {
    pub(super) routing: Arc<Routing>,
    pub(super) commit_id: u128,
    pub(super) forwarded: Option<ForwardedWrite>,
    /// The request of a forwarded operation, which this node holds from its first challenge on.
    pub(super) operation: Option<NamespaceRequest>,
    /// The budgets that the attempt of an operation holds, and that its entry node does not watch.
    pub(super) held_budgets: Vec<Arc<FairQueue>>,
}

impl EntryNode {
    /// Waits until the attempt must yield its memory to other requests. A later poll starts another.
    async fn wait_for_displacement(&self) -> OwnershipError {
        if self.held_budgets.is_empty() {
            return std::future::pending().await;
        }
        self.routing.runtime.sleep(CONTENDED_TIMEOUT).await;
        wait_for_contention(&self.routing.runtime, &self.held_budgets, || false).await;
        let message = "the write was refused: its poll is late, and other requests need its memory";
        OwnershipError::Unavailable(message.into())
    }

    /// Fails if the forwarder does not answer within `timeout`. It may then send the write again.
    async fn send_request(
        &self,
        request: OwnerRequest,
        timeout: Duration,
    ) -> Result<EntryReply, OwnershipError> {
        let &Self { ref routing, commit_id, forwarded, .. } = self;
        let Some(write) = forwarded else {
            return Ok(routing.routed_writes.answer_request(commit_id, request).await);
        };
        let map = routing.cluster.get_map();
        let forwarder = map.find_member(write.forwarder).ok_or(OwnershipError::NotOwner)?;
        let message = PeerMessage::AskEntryNode { commit_id, request };
        let deadline = routing.runtime.now() + timeout;
        let reply = match routing.peers.send_message(forwarder, &message, deadline).await {
            None if forwarder.is_draining => routing.queue_owner_request(commit_id, request).await,
            reply => reply,
        };
        reply.ok_or(OwnershipError::NotOwner)
    }
}

#[async_trait]
impl WriteOrigin for EntryNode {
    async fn confirm_client(&self) -> Result<Option<ClientProof>, OwnershipError> {
        let sent_at = self.routing.runtime.now();
        let _unpolled_body = self.operation.as_ref().map(|request| {
            self.routing.hold_operation(self.commit_id, request);
            let api_key = request.get_ticket().get_holder().api_key;
            self.routing.api_state.add_unpolled_body(api_key, &request.body, sent_at)
        });
        let reply = tokio::select! {
            biased;
            reply = self.send_request(OwnerRequest::ConfirmClient, CONFIRMATION_TIMEOUT) => reply?,
            error = self.wait_for_displacement() => return Err(error),
        };
        // The entry node measures `age` after `sent_at`, so no delay makes the write look younger.
        Ok(reply.has_succeeded.then_some(match reply.proof {
            Some(ReportedProof::Nonce) => ClientProof::Nonce,
            Some(ReportedProof::Acknowledgement { age, checked_version }) => {
                ClientProof::Acknowledgement(WriteArrival {
                    arrived_at: sent_at - age,
                    checked_version,
                })
            }
            None => ClientProof::Acknowledgement(WriteArrival::new(sent_at)),
        }))
    }

    async fn extend_deadline(&self, extension: Duration) -> bool {
        let reply = self.send_request(OwnerRequest::ExtendDeadline(extension), REPLY_TIMEOUT).await;
        reply.is_ok_and(|reply| reply.has_succeeded)
    }
}
