//! Keeps a replica's head current by asking the owner.
//!
//! A query is answered from a head that the owner confirmed in a check **sent after the query
//! arrived**. One check is in flight at a time, and the queries that arrive meanwhile share the next.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldtier_cluster::WriteRefusal;
use coldtier_engine::{HeadUpdate, NamespaceName, SegmentObject, WorkingSet};
use coldtier_index::plan::SegmentName;
use coldtier_runtime::catch_panic;
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use super::Replicator;
use super::directory::ServerList;
use crate::rpc::{HeadCheck, PeerMessage, ReplicaReport};

/// The intervals between checks without queries, and while objects are loading.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const STAGING_CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// A query that has waited this long for the owner also reads the head from storage.
const STORAGE_HEDGE_DELAY: Duration = Duration::from_millis(150);

/// After this long without a reply, a check has failed.
const CHECK_TIMEOUT: Duration = Duration::from_millis(750);

/// A check is sent a second time after this delay, since one lost packet would otherwise stall all
/// of the replica's queries for a retransmission timeout of 200 ms. The duration of the previous
/// check is added twice, so that a busy owner does not get every check twice.
const CHECK_HEDGE_DELAY: Duration = Duration::from_millis(30);

/// A replica outlasts this long without an owner, which covers a failover.
const DETACHED_DURATION_MAX: Duration = Duration::from_secs(15);

/// A loaded replica keeps its queries while it lacks up to this many bytes. They arrive within a few
/// storage round trips, and the other replicas usually lack them too, so the owner would get the
/// whole load. See `journal/failover.md`.
pub(super) const MISSING_BYTES_MAX: u64 = 32 << 20;

/// What a check means for the queries that waited for it.
#[derive(Clone, Copy)]
pub(crate) enum CheckOutcome {
    /// The head of this sequence is current.
    Confirmed(u64),
    /// Much of the current head is not cached yet, so another node is faster.
    Behind,
    /// The owner did not answer, so a strong query reads the head from storage.
    Failed,
}

/// Receives the outcome of a check. It is dropped if the check fails.
type Waiter = oneshot::Sender<CheckOutcome>;

pub(super) enum Follower {
    Loading,
    Serving(mpsc::UnboundedSender<Waiter>),
    /// The last check failed, so queries read the head from storage without waiting for the next.
    Detached,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct HeadCheckReply {
    pub(super) update: HeadUpdate,
    pub(super) servers: Option<ServerList>,
    pub(super) staged_objects: Vec<SegmentObject>,
    /// The owner no longer needs this replica.
    pub(super) is_removed: bool,
}

/// What a follower keeps between checks.
struct FollowerState<'a> {
    working_set: WorkingSet<'a>,
    staged_objects: Vec<SegmentObject>,
    check_duration: Duration,
    is_loaded: bool,
    /// The replica takes queries although it is loading, since the other servers are too.
    is_reloading: bool,
    is_removed: bool,
}

impl Replicator {
    /// Waits for the next check of namespace `name`, if this node is a loaded replica of it.
    pub(crate) async fn wait_for_head_check(&self, name: &NamespaceName) -> CheckOutcome {
        let receiver = match self.replicas.followers.lock().get(name) {
            None | Some(Follower::Loading) => return CheckOutcome::Behind,
            Some(Follower::Detached) => return CheckOutcome::Failed,
            Some(Follower::Serving(waiters)) => {
                let (sender, receiver) = oneshot::channel();
                if waiters.send(sender).is_err() {
                    return CheckOutcome::Behind;
                }
                receiver
            }
        };
        let read_head = |()| self.engine.confirm_head(name).boxed();
        tokio::select! {
            biased;
            outcome = receiver => outcome.unwrap_or(CheckOutcome::Failed),
            Ok(sequence) = self.runtime.sleep(STORAGE_HEDGE_DELAY).then(read_head) => {
                CheckOutcome::Confirmed(sequence)
            }
        }
    }

    /// Follows namespace `name` until the owner removes this node or stays silent. Returns `false`
    /// if this node has no cores to spare.
    pub(crate) fn start_follower(self: &Arc<Self>, name: NamespaceName) -> bool {
        let config = self.admission.get_config();
        if self.admission.sum_read_loads() > config.get_busy_load()
            || self.get_process_load() + config.target_load > config.core_count as f64
        {
            return false;
        }
        let mut followers = self.replicas.followers.lock();
        if !followers.contains_key(&name) {
            followers.insert(name.clone(), Follower::Loading);
            let replicator = self.clone();
            self.runtime.spawn(async move {
                tracing::info!(namespace = %name, "started a replica");
                catch_panic(replicator.run_checks(&name)).await.ok();
                tracing::info!(namespace = %name, "stopped a replica");
                replicator.replicas.directory.set_list(&name, None, replicator.runtime.now());
                replicator.replicas.followers.lock().remove(&name);
            });
        }
        true
    }

    pub(crate) fn is_follower(&self, name: &NamespaceName) -> bool {
        self.replicas.followers.lock().contains_key(name)
    }

    async fn run_checks(&self, name: &NamespaceName) {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let mut state = FollowerState {
            working_set: self
                .engine
                .create_working_set(name)
                .pace_loading(self.admission.get_config().core_count),
            staged_objects: Vec::new(),
            check_duration: Duration::ZERO,
            is_loaded: false,
            is_reloading: false,
            is_removed: false,
        };
        let set_follower = |follower| self.replicas.followers.lock().insert(name.clone(), follower);
        let (mut waiters, mut answered_at) = (Vec::<Waiter>::new(), self.runtime.now());
        loop {
            let Some(outcome) = self.check_head(name, &mut state).await else {
                if state.has_ended() || self.runtime.now() > answered_at + DETACHED_DURATION_MAX {
                    return;
                }
                set_follower(if state.is_loaded { Follower::Detached } else { Follower::Loading });
                waiters.clear();
                while receiver.try_recv().is_ok() {}
                self.runtime.sleep(IDLE_CHECK_INTERVAL).await;
                continue;
            };
            answered_at = self.runtime.now();
            if state.is_loaded {
                set_follower(Follower::Serving(sender.clone()));
                self.read_count.fetch_add(waiters.len() as u64, Ordering::Relaxed);
            } else {
                set_follower(Follower::Loading);
            }
            for waiter in waiters.drain(..) {
                // The client may have stopped waiting.
                let _ = waiter.send(outcome);
            }
            if state.is_removed {
                // The queries that have joined get a last check.
                receiver.close();
            }
            let is_idle = state.is_loaded && state.staged_objects.is_empty();
            let interval = if is_idle { IDLE_CHECK_INTERVAL } else { STAGING_CHECK_INTERVAL };
            let next_waiters = receiver.recv_many(&mut waiters, usize::MAX);
            if self.runtime.run_until(self.runtime.now() + interval, next_waiters).await == Ok(0) {
                return;
            }
        }
    }

    /// Caches a head that includes every write acknowledged before this call.
    async fn check_head<'a>(
        &'a self,
        name: &NamespaceName,
        state: &mut FollowerState<'a>,
    ) -> Option<CheckOutcome> {
        let (map, replica) = (self.cluster.get_map(), self.cluster.get_incarnation());
        let owner = map.find_owner(name.compute_slot())?;
        let request = self.engine.create_head_request(name);
        let (load, loaded_names) = (self.get_read_load(name), state.load_staged_objects());
        let has_backlog = self.has_read_backlog(name);
        let report = ReplicaReport { load, is_loaded: state.is_loaded, has_backlog, loaded_names };
        let known = request.get_known_version().add_objects(state.working_set.list_staged_names());
        let message =
            PeerMessage::CheckHead(HeadCheck { name: name.clone(), known, replica, report });
        let sent_at = self.runtime.now();
        let deadline = sent_at + CHECK_TIMEOUT;
        let hedge_delay = CHECK_HEDGE_DELAY + 2 * state.check_duration;
        let send_check = || self.peers.send_message::<HeadCheckReply>(owner, &message, deadline);
        let reply = tokio::select! {
            biased;
            reply = send_check() => reply,
            Some(reply) = self.runtime.sleep(hedge_delay).then(|()| send_check()) => Some(reply),
        };
        state.check_duration = self.runtime.now() - sent_at;
        let Some(reply) = reply else {
            // If this node was paused, the owner has not failed but has gone on committing.
            let was_paused = self.cluster.admit_write() == Err(WriteRefusal::RecentlyPaused);
            state.is_loaded &= !was_paused;
            return was_paused.then_some(CheckOutcome::Behind);
        };

        let received_names = reply.update.list_object_names();
        let sequence = request.apply_update(reply.update).await.ok()?;
        let should_reload = |list: &ServerList| {
            (state.working_set.is_invalidated() || list.is_cold() && !state.is_loaded)
                && (list.servers.iter().take(state.working_set.count_parallel_loads()))
                    .any(|&server| server == replica)
        };
        if reply.servers.as_ref().is_some_and(should_reload) {
            state.working_set = self.engine.create_working_set(name);
            state.is_reloading = true;
        }
        // For the other replicas, the owner decides when they load the namespace again.
        let is_valid = !state.working_set.is_invalidated();
        let servers = reply.servers.filter(|_| is_valid);
        self.replicas.directory.set_list(name, servers, self.runtime.now());
        let is_leaving =
            map.find_member(replica).is_none_or(|member| member.is_draining || member.is_slow);
        state.is_removed |=
            reply.is_removed || !is_valid || is_leaving || owner.incarnation == replica;
        state.is_loaded = is_valid && state.load_head_objects(&received_names);
        if state.is_reloading {
            self.replicas.bursts.record_loading(name, self.runtime.now());
        }
        state.staged_objects = reply.staged_objects;
        state.load_staged_objects();
        Some(if state.is_loaded { CheckOutcome::Confirmed(sequence) } else { CheckOutcome::Behind })
    }
}

impl FollowerState<'_> {
    fn has_ended(&self) -> bool {
        self.is_removed || self.working_set.is_invalidated()
    }

    /// Starts loading the head's objects, and returns whether enough of them are cached for queries.
    fn load_head_objects(&mut self, received_names: &[SegmentName]) -> bool {
        let missing_bytes = self.working_set.load_head_objects(received_names);
        if missing_bytes > MISSING_BYTES_MAX {
            return self.is_reloading;
        }
        self.is_reloading = false;
        // Commits do not wait for a new replica, so under steady writes it rarely has every object.
        self.is_loaded || self.working_set.has_loaded_first_head()
    }

    /// Starts loading the staged objects, and returns the names of those whose commit need not wait.
    /// During a reload the queries miss the cache anyway, so small objects do not delay writes.
    fn load_staged_objects(&mut self) -> Vec<SegmentName> {
        let is_ready = |object: &&SegmentObject| {
            self.working_set.load_staged_object(object)
                || self.is_reloading && object.length <= MISSING_BYTES_MAX
        };
        self.staged_objects.iter().filter(is_ready).map(|object| object.name).collect()
    }
}
