//! Lets an owner learn from a forwarder whether the client of a write still waits for it.
//!
//! The forwarder also closes its connection when the client leaves, but a partition or packet loss
//! can deliver that notice long after the request. See `journal/promise-check.md`.
//!
//! Usually the owner asks. A draining forwarder closes its port before its last responses, so it
//! sends numbered announcements instead. It sends number n + 1 only if n was answered and the client
//! still waits after that, so two consecutive numbers prove as much as the reply to a request.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Weak};

use coldtier_runtime::{Runtime, TaskClass};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, mpsc};

use crate::health::{Links, PeerClient};
use crate::map::{Incarnation, Member};
use crate::peer::Message;
use crate::timing::{ANNOUNCEMENT_HOLD_DURATION, ANNOUNCEMENT_RETRY_DELAY, PROBE_TIMEOUT};
use crate::view::{Phase, View};

/// The confirmation requests in flight to one forwarder. Each needs a connection of the thread that renews the
/// lease.
const CONFIRMATION_REQUEST_COUNT_MAX: usize = 32;

type IsAwaited = Arc<dyn Fn() -> bool + Send + Sync>;

/// The forwarded writes that have no response yet, by commit id.
pub(crate) struct ForwardedWrites {
    runtime: Runtime,
    view: Arc<View>,
    links: Arc<Links>,
    peers: Arc<PeerClient>,
    /// Those that this node has forwarded.
    sent: Mutex<BTreeMap<u128, IsAwaited>>,
    /// Those for which this node, as the owner, waits for announcements.
    subscriptions: Mutex<BTreeMap<u128, mpsc::UnboundedSender<u64>>>,
    subscription_added: Notify,
    request_permits: Mutex<BTreeMap<Incarnation, Weak<Semaphore>>>,
}

impl ForwardedWrites {
    pub(crate) fn new(
        runtime: Runtime,
        view: Arc<View>,
        links: Arc<Links>,
        peers: Arc<PeerClient>,
    ) -> Self {
        let (sent, subscriptions, subscription_added, request_permits) = Default::default();
        Self {
            runtime,
            view,
            links,
            peers,
            sent,
            subscriptions,
            subscription_added,
            request_permits,
        }
    }

    pub(crate) fn register_write(
        self: &Arc<Self>,
        commit_id: u128,
        is_awaited: impl Fn() -> bool + Send + Sync + 'static,
    ) -> WriteRegistration {
        self.sent.lock().insert(commit_id, Arc::new(is_awaited));
        WriteRegistration { writes: self.clone(), commit_id }
    }

    /// Returns whether `forwarder` shows in time that the write was still awaited
    /// after this call began.
    pub(crate) async fn confirm_write(&self, forwarder: Incarnation, commit_id: u128) -> bool {
        let map = self.view.get_map();
        let Some(member) = map.find_member(forwarder) else { return false };
        let timeout = PROBE_TIMEOUT + self.links.get_extra_timeout(member);
        let deadline = self.runtime.now() + timeout;
        if !member.is_draining {
            let permits = self.get_request_permits(forwarder);
            let permit = self.runtime.run_until(deadline, permits.acquire()).await;
            return permit.is_ok()
                && self.exchange_message(member, &Message::ConfirmWrite { commit_id }).await;
        }
        let announcements = self.wait_for_announcements(commit_id);
        self.runtime.run_until(deadline, announcements).await.is_ok()
    }

    pub(crate) fn is_awaited(&self, commit_id: u128) -> bool {
        let is_awaited = self.sent.lock().get(&commit_id).cloned();
        is_awaited.is_some_and(|is_awaited| is_awaited())
    }

    fn get_request_permits(&self, forwarder: Incarnation) -> Arc<Semaphore> {
        let mut table = self.request_permits.lock();
        table.retain(|_, permits| permits.strong_count() > 0);
        table.get(&forwarder).and_then(Weak::upgrade).unwrap_or_else(|| {
            let permits = Arc::new(Semaphore::new(CONFIRMATION_REQUEST_COUNT_MAX));
            table.insert(forwarder, Arc::downgrade(&permits));
            permits
        })
    }

    /// Completes when the announcement `number` has been passed to a subscriber, or after
    /// [`ANNOUNCEMENT_HOLD_DURATION`].
    pub(crate) async fn deliver_announcement(&self, commit_id: u128, number: u64) {
        let delivery = async {
            loop {
                let added = self.subscription_added.notified();
                let subscriber = self.subscriptions.lock().get(&commit_id).cloned();
                if subscriber.is_some_and(|subscriber| subscriber.send(number).is_ok()) {
                    return;
                }
                added.await;
            }
        };
        let _ =
            self.runtime.run_until(self.runtime.now() + ANNOUNCEMENT_HOLD_DURATION, delivery).await;
    }

    /// Completes when two announcements with consecutive numbers have been delivered.
    async fn wait_for_announcements(&self, commit_id: u128) {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        self.subscriptions.lock().retain(|_, subscriber| !subscriber.is_closed());
        self.subscriptions.lock().insert(commit_id, sender.clone());
        self.subscription_added.notify_waiters();
        let mut expected = None;
        while let Some(number) = receiver.recv().await.filter(|&number| Some(number) != expected) {
            expected = Some(number.wrapping_add(1));
        }
    }

    /// Sends `message` from the control thread, and returns whether `member` answered it.
    async fn exchange_message(&self, member: &Member, message: &Message) -> bool {
        let request = self.peers.send(&self.view.get_map(), member, message, PROBE_TIMEOUT);
        self.runtime.spawn_scoped(TaskClass::Control, request).await.is_some()
    }
}

/// Makes this node confirm one forwarded write, until it is dropped.
pub struct WriteRegistration {
    writes: Arc<ForwardedWrites>,
    commit_id: u128,
}

impl WriteRegistration {
    /// Announces the write to `owner` while this node drains and the client waits.
    pub async fn announce_write(&self, owner: &Member) -> Infallible {
        let (writes, commit_id) = (&self.writes, self.commit_id);
        let runtime = &writes.runtime;
        writes
            .view
            .wait_until(|state, _| matches!(state.phase, Phase::Draining | Phase::Leaving))
            .await;
        let mut number = runtime.generate_u64();
        while writes.is_awaited(commit_id) {
            if writes.exchange_message(owner, &Message::AnnounceWrite { commit_id, number }).await {
                number = number.wrapping_add(1);
            } else {
                runtime.sleep(ANNOUNCEMENT_RETRY_DELAY).await;
                number = runtime.generate_u64();
            }
        }
        std::future::pending().await
    }
}

impl Drop for WriteRegistration {
    fn drop(&mut self) {
        self.writes.sent.lock().remove(&self.commit_id);
    }
}
