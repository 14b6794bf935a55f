//! The messages about namespaces that nodes exchange on their request threads.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::Request;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use coldtier_cluster::{
    Member, PeerRequest, create_peer_request, decode_message, encode_message, extract_reply,
};
use coldtier_engine::{ActiveNamespace, HeadVersion, NamespaceName};
use coldtier_runtime::Instant;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Routing;
use super::authentication::{create_rejection, receive_message};
use super::write::{OwnerRequest, PolledReply};
use crate::api::ApiError;
use crate::replication::HeadCheck;

/// The route of [`PeerMessage`].
pub(super) const PEER_PATH: &str = "/internal/namespaces";

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum PeerMessage {
    /// Asks for the active namespaces of slots that may move. The reply is a `Vec<ActiveNamespace>`.
    ListNamespaces { slot_indexes: BTreeSet<usize> },
    /// Announces that `namespaces` move to the receiver within `timeout`. The reply is `()`, and is sent
    /// when they are cached.
    Preload { namespaces: Vec<ActiveNamespace>, timeout: Duration },
    /// Asks for the head as of the receiver's tenure `epoch`. The reply is an `Option<HeadUpdate>`.
    InheritHead { name: NamespaceName, known: HeadVersion, epoch: u64 },
    /// Asks for the cores that the receiver expects to keep busy. The reply is an `f64`.
    GetLoad,
    /// Asks the receiver to become a replica. The reply is `true` if it does.
    Replicate { name: NamespaceName },
    /// Asks for the current head. The reply is a `HeadCheckReply`.
    CheckHead(HeadCheck),
    /// Asks the receiver to erase the namespace's cached objects, except for `stored_keys`. The
    /// reply is `true` if it has.
    EraseCache { name: NamespaceName, stored_keys: Vec<String> },
    /// Concerns a write that the receiver has forwarded. The reply is a `bool`.
    AskEntryNode { commit_id: u128, request: OwnerRequest },
    /// Announces a read that may fall back to the receiver. The reply is `()`.
    PrefetchHead { name: NamespaceName },
    /// Asks the owner which objects it has pinned. The reply is an `Option<Vec<String>>` of keys.
    ListPinnedKeys { name: NamespaceName, incarnation: u64 },
    /// Asks for the next request about a write that the draining sender has forwarded. The reply is
    /// an `Option<(u64, OwnerRequest)>`.
    PollOwner { commit_id: u128, reply: Option<PolledReply> },
    /// Asks the owner to record branch index objects in its head. The reply is `true` if it has.
    RecordIndexIds { name: NamespaceName, ids: BTreeSet<u64> },
    /// Asks the owner to restart the grace period of objects that a copy reads. The reply is `()`.
    RetainObjects { name: NamespaceName, incarnation: u64, keys: Vec<String> },
}

pub(super) async fn handle_peer_message(
    routing: Arc<Routing>,
    request: Request,
    peer: Arc<PeerRequest>,
) -> Response {
    receive_message(&routing.cluster, &peer, request, |request| {
        answer_message(&routing, &peer, request)
    })
    .await
}

async fn answer_message(
    routing: &Arc<Routing>,
    peer: &PeerRequest,
    request: Request<Bytes>,
) -> Result<Response, ApiError> {
    let message = decode_message(&request)?;
    // When a large cluster starts, each joiner asks many members, and each would read its proof.
    if matches!(message, PeerMessage::ListNamespaces { .. })
        && routing.engine.list_active_namespaces().is_empty()
    {
        return Ok(encode_message(&Vec::<ActiveNamespace>::new()).into_response());
    }
    if let Err(rejection) = routing.cluster.verify_sender(peer).await {
        return Ok(create_rejection(rejection));
    }
    let reply = match message {
        PeerMessage::ListNamespaces { mut slot_indexes } => {
            if let Some(index) = routing.cluster.get_pinned_slot_index() {
                slot_indexes.remove(&index);
            }
            let namespaces = routing.engine.list_active_namespaces();
            encode_message(&routing.select_namespaces(&namespaces, &slot_indexes))
        }
        PeerMessage::Preload { namespaces, timeout } => {
            routing.preload_namespaces(namespaces, routing.runtime.now() + timeout).await;
            encode_message(&())
        }
        PeerMessage::InheritHead { name, known, epoch } => {
            encode_message(&routing.export_tenure_head(&name, &known, epoch))
        }
        PeerMessage::AskEntryNode { commit_id, request } => {
            encode_message(&routing.routed_writes.answer_request(commit_id, request).await)
        }
        PeerMessage::PollOwner { commit_id, reply } => {
            encode_message(&routing.answer_poll(commit_id, reply).await)
        }
        PeerMessage::PrefetchHead { name } => {
            routing.engine.confirm_head(&name).await?;
            encode_message(&())
        }
        PeerMessage::ListPinnedKeys { name, incarnation } => {
            encode_message(&routing.engine.list_pinned_keys(&name, incarnation))
        }
        PeerMessage::RecordIndexIds { name, ids } => {
            encode_message(&routing.engine.record_index_ids(&name, ids).await)
        }
        PeerMessage::RetainObjects { name, incarnation, keys } => {
            routing.engine.retain_copied_objects(&name, incarnation, keys);
            encode_message(&())
        }
        PeerMessage::GetLoad => encode_message(&routing.estimate_node_load()),
        PeerMessage::Replicate { name } => encode_message(&routing.start_follower(name)),
        PeerMessage::CheckHead(check) => encode_message(&routing.answer_head_check(check).await?),
        PeerMessage::EraseCache { name, stored_keys } => {
            encode_message(&routing.engine.erase_cached_objects(&name, &stored_keys).await.is_ok())
        }
    };
    Ok(reply.into_response())
}

impl Routing {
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
}
