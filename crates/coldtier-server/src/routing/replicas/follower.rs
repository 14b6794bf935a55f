//! Keeps a replica's head current by asking the owner.
//!
//! A query is answered from a head that the owner confirmed in a check **sent after the query
//! arrived**. One check is in flight at a time, and the queries that arrive meanwhile share the next.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldtier_cluster::Incarnation;
use coldtier_engine::{HeadUpdate, HeadVersion, NamespaceName};
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use crate::routing::Routing;
use crate::routing::peer::PeerMessage;

/// The interval between checks without queries. They report the load and learn the server count.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// After this long without a reply, the waiting queries read the head from storage.
const CHECK_TIMEOUT: Duration = Duration::from_millis(750);

/// Receives the confirmed sequence of a check. It is dropped if the check fails.
type Waiter = oneshot::Sender<u64>;

pub(super) enum Follower {
    Loading,
    Serving(mpsc::UnboundedSender<Waiter>),
}

/// A replica's request for the current head.
#[derive(Debug, Serialize, Deserialize)]
pub(in crate::routing) struct HeadCheck {
    name: NamespaceName,
    known: HeadVersion,
    replica: Incarnation,
    /// The cores that the namespace's reads keep busy on `replica`.
    load: f64,
}

#[derive(Serialize, Deserialize)]
pub(in crate::routing) struct HeadCheckReply {
    update: HeadUpdate,
    server_count: usize,
}

impl Routing {
    /// If this node is a loaded replica of `name`, joins the next check. Its result is absent if
    /// the owner did not answer.
    pub(in crate::routing) fn join_head_check(
        &self,
        name: &NamespaceName,
    ) -> Option<oneshot::Receiver<u64>> {
        let followers = self.replicas.followers.lock();
        let Follower::Serving(waiters) = followers.get(name)? else { return None };
        let (sender, receiver) = oneshot::channel();
        waiters.send(sender).ok().map(|()| receiver)
    }

    pub(in crate::routing) async fn answer_head_check(
        &self,
        HeadCheck { name, known, replica, load }: HeadCheck,
    ) -> coldtier_engine::Result<HeadCheckReply> {
        let server_count = self.report_load(&name, Some((replica, load)));
        let update = self.engine.export_current_head(&name, &known).await?;
        Ok(HeadCheckReply { update, server_count })
    }

    /// Follows namespace `name` until this node is no longer its replica or a check fails.
    pub(super) fn start_follower(self: &Arc<Self>, name: &NamespaceName) {
        let mut followers = self.replicas.followers.lock();
        if followers.contains_key(name) {
            return;
        }
        followers.insert(name.clone(), Follower::Loading);
        let (routing, name) = (self.clone(), name.clone());
        self.runtime.spawn(async move {
            match routing.engine.preload_namespace(&name).await {
                Ok(()) => routing.run_checks(&name).await,
                Err(error) => tracing::debug!(%name, %error, "cannot load a replica"),
            }
            routing.replicas.followers.lock().remove(&name);
        });
    }

    async fn run_checks(&self, name: &NamespaceName) {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        self.replicas.followers.lock().insert(name.clone(), Follower::Serving(sender));
        let mut waiters: Vec<Waiter> = Vec::new();
        while let Some(sequence) = self.check_head(name).await {
            self.metrics.replica_read_count.fetch_add(waiters.len() as u64, Ordering::Relaxed);
            for waiter in waiters.drain(..) {
                // The client may have stopped waiting.
                let _ = waiter.send(sequence);
            }
            if !self.is_replica(name) {
                // The queries that have joined get a last check.
                receiver.close();
            }
            let next_waiters = receiver.recv_many(&mut waiters, usize::MAX);
            let deadline = self.runtime.now() + IDLE_CHECK_INTERVAL;
            if self.runtime.run_until(deadline, next_waiters).await == Ok(0) {
                return;
            }
        }
    }

    /// Returns the sequence of a head that includes every write acknowledged before this call.
    async fn check_head(&self, name: &NamespaceName) -> Option<u64> {
        let (map, replica) = (self.cluster.get_map(), self.cluster.get_incarnation());
        let owner = map.find_owner(name.compute_slot())?;
        let request = self.engine.create_head_request(name);
        let (known, load) = (request.get_known_version(), self.fairness.get_read_load(name));
        let message =
            PeerMessage::CheckHead(HeadCheck { name: name.clone(), known, replica, load });
        let deadline = self.runtime.now() + CHECK_TIMEOUT;
        let HeadCheckReply { update, server_count } =
            self.send_message(owner, &message, deadline).await?;
        self.replicas.counts.lock().set_count(name, server_count, self.runtime.now());
        request.apply_update(update).ok()
    }
}
