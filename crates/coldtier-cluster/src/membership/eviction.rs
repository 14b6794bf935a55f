//! Decides which reported members a coordinator evicts, and whether it clears a takeover request.

use std::collections::BTreeMap;
use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::{Instant, Runtime, TaskClass};
use futures::future::{RemoteHandle, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use super::displacement::DisplacementLimit;
use super::inbox::PREFERRED_COORDINATOR_COUNT;
use super::takeover::TakeoverProtocol;
use crate::health::{BucketMonitor, Links, NodeHealth, PeerTable};
use crate::map::{Change, Incarnation, Member, RoutingMap, Takeover};
use crate::peer::{Message, Status};
use crate::timing::{
    HEARTBEAT_INTERVAL, LEASE_DURATION, LINK_CHECK_TIMEOUT, POLL_INTERVAL, REFUSAL_TIMEOUT,
    SHARED_FAULT_TIMEOUT, SUSPICION_TIMEOUT, TAKEOVER_CHECK_STAGGER, VETO_TIMEOUT,
    VETO_TIMEOUT_MAX, WRITE_FAULT_TIMEOUT,
};
use crate::view::View;

/// The number of observers whose reports an eviction requires, if the cluster has that many.
const REQUIRED_REPORT_COUNT: usize = 2;

/// A suspect has this many times as long to answer as the majority has just needed.
const VETO_TIMEOUT_FACTOR: u32 = 4;

/// A storage fault is shared if it affects several voters, and more than one in this many.
const SHARED_FAULT_DIVISOR: usize = 10;

pub(crate) struct EvictionPolicy {
    pub(crate) runtime: Runtime,
    pub(crate) view: Arc<View>,
    pub(crate) peer_table: Arc<PeerTable>,
    pub(crate) links: Arc<Links>,
    pub(crate) buckets: Arc<BucketMonitor>,
    pub(crate) health: Arc<NodeHealth>,
    pub(crate) takeover: Arc<TakeoverProtocol>,
    pub(crate) history: EvictionHistory,
    pub(crate) limit: DisplacementLimit,
}

/// The results of the policy's earlier checks.
#[derive(Default)]
pub(crate) struct EvictionHistory {
    majority_confirmed_at: Option<Instant>,
    majority_missed_at: Option<Instant>,
    /// When a shared fault last left no majority of the voters with a lease.
    outage_seen_at: Option<Instant>,
    /// A [`check_return_trips`], and the request that it decides on.
    return_trips: Option<(Option<Takeover>, RemoteHandle<bool>)>,
}

impl EvictionPolicy {
    /// Returns the evictions that the reports justify. Without a majority there are none, and this
    /// node works toward a takeover instead.
    pub(super) async fn decide_evictions(
        &mut self,
        map: &Arc<RoutingMap>,
        report_counts: &BTreeMap<Incarnation, usize>,
    ) -> Vec<Change> {
        let incarnation = self.view.get_incarnation();
        let required_count = REQUIRED_REPORT_COUNT.min(map.members.len() - 1);
        let suspects: Vec<&Member> = (report_counts.iter())
            .filter(|&(&suspect, &count)| count >= required_count && suspect != incarnation)
            .filter_map(|(&suspect, _)| map.find_member(suspect))
            .collect();
        // A broken link or a shared fault causes reports indefinitely, but must not cause as many
        // probes.
        let shared_fault_seen_at = self.view.read_state().shared_fault_seen_at;
        let check_interval = SUSPICION_TIMEOUT + self.links.get_local_timeout();
        if report_counts.is_empty()
            || suspects.is_empty()
                && self.is_recent(self.history.majority_confirmed_at, check_interval)
            || self.is_recent(shared_fault_seen_at, POLL_INTERVAL)
        {
            return Vec::new();
        }
        let started_at = self.runtime.now();
        if !self.check_majority(map).await {
            self.takeover.advance_takeover().await;
            return Vec::new();
        }
        // These probes follow the majority's replies, which show that this node's links work.
        let timeout = ((self.runtime.now() - started_at) * VETO_TIMEOUT_FACTOR)
            .clamp(VETO_TIMEOUT, VETO_TIMEOUT_MAX);
        let (statuses, refusing_suspects) = futures::join!(
            self.health.collect_statuses(map, suspects.clone(), usize::MAX, timeout),
            self.find_refusing_members(map, &suspects),
        );
        // A suspect may answer only because its connection is older than the fault.
        for (&suspect, _) in statuses.iter().filter(|(_, status)| status.is_operational()) {
            self.peer_table.request_connection_check(suspect);
        }
        // If the only other member can open connections, then this node may accept none from clients.
        if let ([suspect], 2) = (suspects.as_slice(), map.members.len())
            && statuses.values().any(|status| status.is_partitioned && status.is_healthy())
            && self.peer_table.has_loopback_connection(suspect.incarnation, self.runtime.now())
        {
            tracing::warn!(suspect.name, "the other member cannot reach this node; leaving");
            return vec![Change::Remove(incarnation)];
        }
        let lease_age_max = match statuses.values().all(Status::is_healthy) {
            true => LEASE_DURATION,
            false => self.select_lease_age_max(map).await,
        };
        let is_write_fault_local =
            statuses.values().any(|reply| !reply.write_failure_duration.is_zero())
                && self.check_majority_writes(map).await;
        let has_failed = |suspect: &&Member| {
            statuses.get(&suspect.incarnation).is_none_or(|reply| {
                let has_write_fault =
                    reply.is_healthy() && reply.write_failure_duration >= WRITE_FAULT_TIMEOUT;
                reply.lease_age >= lease_age_max
                    || reply.is_partitioned
                    || has_write_fault && is_write_fault_local
            })
        };
        for suspect in &suspects {
            let is_silent = !statuses.contains_key(&suspect.incarnation);
            self.limit.record_probe(
                suspect.incarnation,
                has_failed(suspect),
                is_silent,
                self.runtime.now(),
            );
        }
        refusing_suspects.into_iter().for_each(|suspect| self.limit.record_refusal(suspect));
        let failed = Vec::from_iter(suspects.into_iter().filter(has_failed));
        let mut changes =
            failed.iter().map(|suspect| Change::Remove(suspect.incarnation)).collect();
        self.remove_excess_changes(map, &mut changes);
        for suspect in failed {
            if changes.contains(&Change::Remove(suspect.incarnation)) {
                tracing::warn!(suspect.name, "evicting an unresponsive member");
            }
        }
        changes
    }

    /// Returns those of `members` whose heartbeat fails before any timeout, if this node is congested.
    async fn find_refusing_members(
        &self,
        map: &RoutingMap,
        members: &[&Member],
    ) -> Vec<Incarnation> {
        let deadline = self.runtime.now() + REFUSAL_TIMEOUT;
        let check_member = |&member| async move {
            let exchange = self.links.exchange_message(map, None, member, &Message::Heartbeat);
            let result = self.runtime.run_until(deadline, exchange).await;
            (result == Ok(false) && self.runtime.now() < deadline).then_some(member.incarnation)
        };
        let members = if self.links.is_congested() { members } else { &[] };
        join_all(members.iter().map(check_member)).await.into_iter().flatten().collect()
    }

    /// Removes the `changes` that would take too many slots from running owners.
    pub(super) fn remove_excess_changes(&mut self, map: &RoutingMap, changes: &mut Vec<Change>) {
        let (now, is_congested) = (self.runtime.now(), self.links.is_congested());
        let removed_count = self.view.read_state().count_recent_removals(now);
        self.limit.remove_excess_changes(map, changes, removed_count, is_congested, now);
    }

    /// Returns whether this node's writes to the store succeed steadily, and those of a majority or of
    /// all voters but one succeed.
    async fn check_majority_writes(&self, map: &Arc<RoutingMap>) -> bool {
        let (voters, now) = (map.get_voters(), self.runtime.now());
        self.buckets.request_tests(now);
        if self.buckets.get_success_duration(now) < WRITE_FAULT_TIMEOUT {
            return false;
        }
        let statuses = self
            .health
            .collect_statuses(map, voters.iter().collect(), usize::MAX, VETO_TIMEOUT)
            .await;
        let writer_count = statuses.values().filter(|status| status.is_operational()).count();
        writer_count > voters.len() / 2 || writer_count + 1 == voters.len()
    }

    /// Returns the lease age at which a member that answers is evicted. If many lack a lease, the
    /// likely cause is the store, and their load would overwhelm the others.
    async fn select_lease_age_max(&mut self, map: &Arc<RoutingMap>) -> Duration {
        let voters = map.get_voters();
        let statuses = self
            .health
            .collect_statuses(map, voters.iter().collect(), usize::MAX, VETO_TIMEOUT)
            .await;
        let healthy_count = statuses.values().filter(|status| status.is_healthy()).count();
        // The leases of nodes that lose the store together expire up to one poll apart.
        let is_expiring = |status: &&Status| status.lease_age + POLL_INTERVAL >= LEASE_DURATION;
        let expired_count = statuses.values().filter(is_expiring).count();
        if expired_count > (voters.len() / SHARED_FAULT_DIVISOR).max(1) {
            tracing::warn!(
                expired_count,
                healthy_count,
                "many leases expired; deferring evictions"
            );
            self.view.write_state().shared_fault_seen_at = Some(self.runtime.now());
            if healthy_count <= voters.len() / 2 {
                self.history.outage_seen_at = Some(self.runtime.now());
            }
        }
        // Members recover from an outage in turn, and the last ones have old leases.
        let state = self.view.read_state();
        if self.is_recent(self.history.outage_seen_at, LEASE_DURATION)
            || self.runtime.now() < state.suspicion_resumes_at
        {
            return Duration::MAX;
        }
        // An intermittent outage ends only some leases, but makes every node miss polls.
        match self
            .is_recent(state.shared_fault_seen_at.max(state.poll_missed_at), SHARED_FAULT_TIMEOUT)
        {
            true => SHARED_FAULT_TIMEOUT,
            false => LEASE_DURATION,
        }
    }

    /// Clears a takeover request if this node hears from a majority. Members start in turn, so that
    /// the first usually saves the others the probes, and repeat the check while the request stays.
    pub(super) async fn check_takeover(
        &mut self,
        map: &Arc<RoutingMap>,
        member_index: usize,
    ) -> Option<Change> {
        let age = self.runtime.now() - self.view.read_state().takeover_seen_at;
        let is_due = map.takeover.is_some()
            && age >= TAKEOVER_CHECK_STAGGER * member_index as u32
            && !self.is_recent(self.history.majority_missed_at, HEARTBEAT_INTERVAL)
            && (member_index < PREFERRED_COORDINATOR_COUNT
                || self.links.admit_attempts(map.get_voters().len()));
        (is_due && self.check_majority(map).await).then_some(())?;
        // A member without a majority stays in the map if the nodes that reach it cannot evict it.
        let is_member_request = map.has_member(map.takeover?.requester);
        (!is_member_request || self.poll_return_trips(map)).then_some(Change::ClearTakeover)
    }

    /// Returns whether the latest [`check_return_trips`] for the map's takeover request has succeeded,
    /// and starts the next one. It runs in the background, so that it delays no eviction.
    fn poll_return_trips(&mut self, map: &Arc<RoutingMap>) -> bool {
        self.history.return_trips.take_if(|(takeover, _)| *takeover != map.takeover);
        match self.history.return_trips.as_mut().map(|(_, check)| check.now_or_never()) {
            Some(None) => return false,
            Some(Some(true)) => return self.history.return_trips.take().is_some(),
            Some(Some(false)) | None => {}
        }
        let check = check_return_trips(
            self.runtime.clone(),
            self.view.clone(),
            self.links.clone(),
            map.clone(),
        );
        let check = self.runtime.spawn_scoped(TaskClass::Control, check);
        self.history.return_trips = Some((map.takeover, check));
        false
    }

    async fn check_majority(&mut self, map: &Arc<RoutingMap>) -> bool {
        let (voters, incarnation) = (map.get_voters(), self.view.get_incarnation());
        let others = voters.iter().filter(|voter| voter.incarnation != incarnation).collect();
        let minority_count = (voters.len() - 1) / 2;
        let silent = self.health.peers.find_silent_members(map, others, minority_count).await;
        let (has_majority, now) = (silent.len() <= minority_count, self.runtime.now());
        self.history.majority_confirmed_at = has_majority.then_some(now);
        self.history.majority_missed_at = (!has_majority).then_some(now);
        self.takeover.isolation_period.lock().take_if(|_| has_majority);
        has_majority
    }

    fn is_recent(&self, instant: Option<Instant>, age_max: Duration) -> bool {
        instant.is_some_and(|instant| self.runtime.now() - instant < age_max)
    }
}

/// Returns whether a majority of the voters also reaches this node, as forwarded writes require.
async fn check_return_trips(
    runtime: Runtime,
    view: Arc<View>,
    links: Arc<Links>,
    map: Arc<RoutingMap>,
) -> bool {
    let Some(own_entry) = map.find_member(view.get_incarnation()) else { return false };
    let return_trips = FuturesUnordered::new();
    for voter in map.get_voters() {
        let exchange = links.exchange_message(&map, Some(voter), own_entry, &Message::Heartbeat);
        return_trips.push(async move { voter == own_entry || exchange.await });
    }
    let majority_count = map.get_voters().len() / 2 + 1;
    let count = return_trips.filter(|&is_success| ready(is_success)).take(majority_count).count();
    let count = runtime.run_until(runtime.now() + LINK_CHECK_TIMEOUT, count).await;
    count == Ok(majority_count)
}
