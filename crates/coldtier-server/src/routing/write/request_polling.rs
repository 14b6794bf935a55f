//! A draining forwarder closes its port before its last responses, so it polls for the
//! [`OwnerRequest`]s about its writes.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use coldtier_cluster::Member;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};

use super::owner_requests::REPLY_TIMEOUT;
use crate::routing::Routing;
use crate::rpc::{EntryReply, OwnerRequest, PeerMessage, PolledReply};

/// The interval at which a forwarder checks whether it drains, and repeats a failed poll.
const POLL_DELAY: Duration = Duration::from_millis(200);

/// The longest time for which the owner holds a poll.
const POLL_TIMEOUT: Duration = Duration::from_secs(1);

struct QueuedRequest {
    number: u64,
    request: OwnerRequest,
    reply: oneshot::Sender<EntryReply>,
}

/// The owner's requests that wait for a poll or for their reply, by commit id.
#[derive(Default)]
pub(super) struct QueuedRequests {
    requests: Mutex<BTreeMap<u128, QueuedRequest>>,
    next_number: AtomicU64,
    request_added: Notify,
}

impl QueuedRequests {
    fn remove_request(&self, commit_id: u128, number: u64) -> Option<QueuedRequest> {
        let mut requests = self.requests.lock();
        requests.get(&commit_id).filter(|queued| queued.number == number)?;
        requests.remove(&commit_id)
    }

    async fn wait_for_request(&self, commit_id: u128) -> (u64, OwnerRequest) {
        loop {
            let request_added = self.request_added.notified();
            if let Some(queued) = self.requests.lock().get(&commit_id) {
                return (queued.number, queued.request);
            }
            request_added.await;
        }
    }
}

impl Routing {
    /// Returns the reply of the forwarder of the write `commit_id`, or `None` after a timeout.
    pub(super) async fn queue_owner_request(
        &self,
        commit_id: u128,
        request: OwnerRequest,
    ) -> Option<EntryReply> {
        let (queue, (reply, receiver)) = (&self.routed_writes.1, oneshot::channel());
        let number = queue.next_number.fetch_add(1, Ordering::Relaxed);
        queue.requests.lock().insert(commit_id, QueuedRequest { number, request, reply });
        scopeguard::defer!(drop(queue.remove_request(commit_id, number)));
        queue.request_added.notify_waiters();
        self.runtime.run_until(self.runtime.now() + REPLY_TIMEOUT, receiver).await.ok()?.ok()
    }

    /// Delivers `reply`, and returns the next request about the write `commit_id` with its number.
    pub(in crate::routing) async fn answer_poll(
        &self,
        commit_id: u128,
        reply: Option<PolledReply>,
    ) -> Option<(u64, OwnerRequest)> {
        let queue = &self.routed_writes.1;
        if let Some(PolledReply { number, reply }) = reply
            && let Some(queued) = queue.remove_request(commit_id, number)
        {
            let _ = queued.reply.send(reply);
        }
        let deadline = self.runtime.now() + POLL_TIMEOUT;
        self.runtime.run_until(deadline, queue.wait_for_request(commit_id)).await.ok()
    }

    /// Polls `owner` for its requests about the write `commit_id`, once this node drains.
    pub(super) async fn poll_owner_requests(&self, owner: &Member, commit_id: u128) -> Infallible {
        let (incarnation, mut reply) = (self.cluster.get_incarnation(), None);
        loop {
            let map = self.cluster.get_map();
            if !map.find_member(incarnation).is_some_and(|member| member.is_draining) {
                reply = None;
                self.runtime.sleep(POLL_DELAY).await;
                continue;
            }
            let message = PeerMessage::PollOwner { commit_id, reply: reply.take() };
            let deadline = self.runtime.now() + REPLY_TIMEOUT;
            let request = self.peers.send_message(owner, &message, deadline).await;
            match request {
                Some(Some((number, request))) => {
                    let answer = self.routed_writes.answer_request(commit_id, request).await;
                    reply = Some(PolledReply { number, reply: answer });
                }
                Some(None) => {}
                None => self.runtime.sleep(POLL_DELAY).await,
            }
        }
    }
}
