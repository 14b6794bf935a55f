//! The owner's side of replication: it adds replicas, answers their checks and stages new objects.

use std::sync::Arc;
use std::time::Duration;

use coldtier_engine::{NamespaceName, SegmentObject};
use coldtier_index::plan::SegmentName;
use coldtier_runtime::{Runtime, catch_panic};
use futures::future::join_all;

use super::follower::{HeadCheckReply, MISSING_BYTES_MAX};
use super::set::{PinningStatus, REPLICA_COUNT_MAX, ReplicaSet};
use super::{Replicas, Replicator};
use crate::rpc::{HeadCheck, PeerMessage};

/// The interval between decisions, each of which adds at most one replica.
const DECISION_INTERVAL: Duration = Duration::from_millis(250);

/// The nodes that are asked to become replicas, in the order of the placement.
const CANDIDATE_COUNT: usize = 2 * REPLICA_COUNT_MAX;

/// The candidates whose loads one decision compares, and the longest wait for their replies.
const COMPARED_COUNT: usize = 4;
const LOAD_REQUEST_TIMEOUT: Duration = Duration::from_millis(250);

/// A commit waits this long for the replicas to load an object, plus its transfer at this rate.
const STAGING_TIMEOUT_MIN: Duration = Duration::from_millis(500);
const STAGING_BYTES_PER_SECOND_MIN: f64 = 10e6;

impl Replicas {
    fn update_set<T>(
        &self,
        name: &NamespaceName,
        update: impl FnOnce(&mut ReplicaSet) -> T,
    ) -> Option<T> {
        self.sets.lock().get_mut(name).map(update)
    }

    fn sum_staged_bytes(&self) -> u64 {
        let sets = self.sets.lock();
        sets.values().flat_map(|set| &set.staged_objects).map(|object| object.length).sum()
    }

    /// Waits until the replicas of namespace `name` have loaded `object`, or should have.
    pub(crate) async fn stage_object(
        &self,
        runtime: &Runtime,
        name: &NamespaceName,
        object: SegmentObject,
    ) {
        // A replica cannot serve without a large object, whose load shares the link with the others.
        let other_bytes =
            if object.length > MISSING_BYTES_MAX { self.sum_staged_bytes() } else { 0 };
        let transfer_time = (object.length + other_bytes) as f64 / STAGING_BYTES_PER_SECOND_MIN;
        let deadline = runtime.now() + STAGING_TIMEOUT_MIN + Duration::from_secs_f64(transfer_time);
        let staging = Staging { replicas: self, name, object_name: object.name };
        self.update_set(name, |set| set.staged_objects.push(object));
        let _ = runtime.run_until(deadline, staging.wait_until_loaded()).await;
    }
}

/// An entry of [`ReplicaSet::staged_objects`].
struct Staging<'a> {
    replicas: &'a Replicas,
    name: &'a NamespaceName,
    object_name: SegmentName,
}

impl Staging<'_> {
    async fn wait_until_loaded(&self) {
        loop {
            let next_report = self.replicas.report_signal.notified();
            match self.replicas.update_set(self.name, |set| set.is_object_loaded(self.object_name))
            {
                Some(false) => next_report.await,
                _ => return,
            }
        }
    }
}

impl Drop for Staging<'_> {
    fn drop(&mut self) {
        self.replicas.update_set(self.name, |set| {
            set.staged_objects.retain(|object| object.name != self.object_name);
        });
    }
}

impl Replicator {
    /// Starts managing the replicas of namespace `name`, if this node owns it.
    pub(crate) fn start_leader(self: &Arc<Self>, name: &NamespaceName) {
        let mut sets = self.replicas.sets.lock();
        if sets.contains_key(name) || !self.is_owner(name) {
            return;
        }
        let now = self.runtime.now();
        let mut set = ReplicaSet::new(self.admission.get_config(), now);
        let (list, map) = (self.replicas.directory.get_list(name, now), self.cluster.get_map());
        for server in list.iter().flat_map(|list| list.iter_members(&map)) {
            set.inherit_server(server.incarnation, self.cluster.get_incarnation(), now);
        }
        sets.insert(name.clone(), set);
        let (replicator, name) = (self.clone(), name.clone());
        self.runtime.spawn(async move {
            catch_panic(replicator.run_leader(&name)).await.ok();
            // The next owner may be cold, so a previous one keeps using the replicas.
            if replicator.is_owner(&name) {
                replicator.replicas.directory.set_list(&name, None, replicator.runtime.now());
            }
            replicator.replicas.sets.lock().remove(&name);
        });
    }

    /// Starts the replicas of the pinned namespace `name`. Returns `None` unless this node owns it.
    pub(crate) fn maintain_pinning(
        self: &Arc<Self>,
        name: &NamespaceName,
    ) -> Option<PinningStatus> {
        self.start_leader(name);
        self.replicas.update_set(name, |set| set.get_pinning_status())
    }

    /// Returns the busy cores, plus a reserve for each hot namespace of this node.
    pub(crate) fn estimate_node_load(&self) -> f64 {
        let owned_count = self.replicas.sets.lock().len();
        let hot_count = owned_count + self.replicas.followers.lock().len();
        self.get_process_load() + hot_count as f64 * self.admission.get_config().target_load
    }

    /// Returns whether this node manages the replicas of `name` and has loaded it.
    pub(crate) fn is_loaded_owner(&self, name: &NamespaceName) -> bool {
        self.replicas.update_set(name, |set| set.is_owner_loaded) == Some(true)
    }

    pub(crate) fn is_owner(&self, name: &NamespaceName) -> bool {
        let slot = self.cluster.get_map().get_slot(name.compute_slot());
        slot.owner == Some(self.cluster.get_incarnation())
    }

    async fn run_leader(&self, name: &NamespaceName) {
        let mut working_set = self.engine.create_working_set(name);
        let (mut refusal_count, mut was_cache_lost) = (0, false);
        while self.is_owner(name) {
            if working_set.is_invalidated() {
                (working_set, was_cache_lost) = (self.engine.create_working_set(name), true);
                self.replicas.update_set(name, |set| set.is_owner_loaded = false);
            }
            let (has_head, parallel_load_count) =
                (working_set.has_head(), working_set.count_parallel_loads());
            let missing_bytes = working_set.load_head_objects(&[]);
            let (load, now) = (self.get_read_load(name), self.runtime.now());
            let process_load = self.get_process_load();
            let pinned_count = working_set.get_pinned_replica_count().into();
            let has_backlog = self.has_read_backlog(name);
            let decision = self.replicas.update_set(name, |set| {
                if has_head {
                    set.is_owner_loaded |= missing_bytes == 0;
                    set.parallel_load_count = parallel_load_count;
                    let is_load_long = !working_set.is_load_short(missing_bytes);
                    set.update_owner_cache(is_load_long, std::mem::take(&mut was_cache_lost));
                }
                set.has_owner_backlog = has_backlog;
                set.pinned_count = pinned_count;
                let is_needed = set.update_load(load, process_load, now);
                let list = set.list_servers(self.cluster.get_incarnation(), now);
                if set.count_loading() > 0 {
                    self.replicas.bursts.record_loading(name, now);
                }
                if list.is_some() {
                    self.cluster.pin_slot(name.compute_slot(), set.sum_loads());
                }
                is_needed.then(|| (list, set.should_grow(now), set.is_cold()))
            });
            let Some((list, should_grow, is_cold)) = decision.flatten() else { return };
            self.replicas.directory.set_list(name, list, now);
            // A staged object may have waited only for a replica that has now expired.
            self.replicas.report_signal.notify_waiters();
            let has_grown = should_grow && self.add_replica(name, refusal_count).await.is_some();
            refusal_count += usize::from(should_grow && !has_grown);
            if !(has_grown && is_cold) {
                self.runtime.sleep_until(now + DECISION_INTERVAL).await;
            }
        }
    }

    /// Asks the least loaded of the candidates after `skipped_count` others. Returns `None` if it
    /// does not accept.
    async fn add_replica(&self, name: &NamespaceName, skipped_count: usize) -> Option<()> {
        // The candidates' loads must include the replica that another namespace is adding.
        let _placement = self.replicas.placement_lock.lock().await;
        let map = self.cluster.get_map();
        let mut candidates = map.select_replicas(name.compute_slot(), CANDIDATE_COUNT);
        self.replicas.update_set(name, |set| {
            candidates.retain(|member| !set.has_replica(member.incarnation));
        });
        let first_index = skipped_count.checked_rem(candidates.len())?;
        candidates.rotate_left(first_index);
        let deadline = self.runtime.now() + LOAD_REQUEST_TIMEOUT;
        let requests = candidates.into_iter().take(COMPARED_COUNT).map(|member| async move {
            Some((
                member,
                self.peers.send_message::<f64>(member, &PeerMessage::GetLoad, deadline).await?,
            ))
        });
        // Among similar loads, the order of the placement prefers the likeliest next owner.
        let (candidate, _) = (join_all(requests).await.into_iter().flatten())
            .min_by_key(|(_, load)| (load / self.admission.get_config().get_heavy_load()) as u64)?;
        let message = PeerMessage::Replicate { name: name.clone() };
        let deadline = self.runtime.now() + DECISION_INTERVAL;
        self.peers.send_message::<bool>(candidate, &message, deadline).await?.then_some(())?;
        let now = self.runtime.now();
        self.replicas.update_set(name, |set| set.add_replica(candidate.incarnation, now))
    }

    pub(crate) async fn answer_head_check(
        self: &Arc<Self>,
        HeadCheck { name, known, replica, report }: HeadCheck,
    ) -> coldtier_engine::Result<HeadCheckReply> {
        self.start_leader(&name);
        let membership = self.replicas.update_set(&name, |set| {
            let is_needed = set.accept_report(replica, report, self.runtime.now());
            let list = set.list_servers(self.cluster.get_incarnation(), self.runtime.now());
            (!is_needed, list, set.staged_objects.clone())
        });
        self.replicas.report_signal.notify_waiters();
        // A previous owner has no set. The replica is about to learn of the new one.
        let (is_removed, servers, staged_objects) = membership.unwrap_or_default();
        let update = self.engine.export_current_head(&name, &known).await?;
        Ok(HeadCheckReply { update, servers, staged_objects, is_removed })
    }
}
