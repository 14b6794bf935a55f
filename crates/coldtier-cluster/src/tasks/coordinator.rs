//! Edits the map in batches on behalf of other nodes.
//!
//! Every member runs this task. Nodes address the first healthy member of the map, so that edits
//! rarely conflict, but nothing depends on there being only one coordinator.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::Instant;
use futures::future::join_all;

use super::takeover::advance_takeover;
use crate::context::Context;
use crate::map::{Change, Incarnation, Member, RoutingMap, Slot, Takeover};
use crate::peer::{Message, Status};
use crate::timing::{PROBE_TIMEOUT, SUSPICION_TIMEOUT, TAKEOVER_CHECK_STAGGER, VETO_TIMEOUT};

/// The number of observers whose reports an eviction requires, if the cluster has that many.
const REQUIRED_REPORT_COUNT: usize = 2;

/// The requests that wait for this node's next edit.
#[derive(Default)]
pub(crate) struct Inbox {
    changes: Vec<Change>,
    /// The time of the latest report, by suspect and observer.
    reports: BTreeMap<(Incarnation, Incarnation), Instant>,
}

impl Inbox {
    /// Returns the number of unexpired reports by members about each member.
    fn count_reports(&mut self, map: &RoutingMap, now: Instant) -> BTreeMap<Incarnation, usize> {
        self.reports.retain(|&(suspect, observer), &mut reported_at| {
            now - reported_at < SUSPICION_TIMEOUT
                && map.has_member(suspect)
                && map.has_member(observer)
        });
        let mut report_counts = BTreeMap::new();
        for &(suspect, _) in self.reports.keys() {
            *report_counts.entry(suspect).or_default() += 1;
        }
        report_counts
    }
}

/// Queues `change` for the next edit.
pub(crate) async fn receive_change(context: &Context, change: Change) {
    // A node that its peers cannot reach would join and be evicted in an endless cycle.
    if let Change::Join(member) = &change
        && context.peers.probe(&context.get_map(), member).await.is_none()
    {
        tracing::warn!(member.name, member.address, "refused a join: the node is unreachable");
        return;
    }
    context.inbox.lock().changes.push(change);
    context.inbox_changed.notify_one();
}

pub(crate) fn receive_report(context: &Context, observer: Incarnation, suspects: &[Incarnation]) {
    let now = context.runtime.now();
    context.inbox.lock().reports.extend(suspects.iter().map(|&suspect| ((suspect, observer), now)));
    context.inbox_changed.notify_one();
}

/// Sends `message` to the first healthy member outside `suspects`, which may be this node.
pub(super) async fn send_to_coordinator(
    context: &Context,
    suspects: &[Incarnation],
    message: Message,
) {
    let (map, incarnation) = (context.get_map(), context.get_incarnation());
    let candidates: Vec<_> = (map.members.iter())
        .take_while(|member| member.incarnation != incarnation)
        .filter(|member| !suspects.contains(&member.incarnation))
        .collect();
    match context.peers.find_healthy(&map, &candidates).await {
        Some(member) => drop(context.peers.send(&map, member, &message, PROBE_TIMEOUT).await),
        None => context.process_message(message).await,
    }
}

struct Coordinator {
    context: Arc<Context>,
    majority_confirmed_at: Option<Instant>,
    checked_takeover: Option<Takeover>,
    /// The latest epoch that is known to need no rebalancing.
    balanced_epoch: u64,
}

pub(super) async fn coordinate(context: Arc<Context>) {
    let mut coordinator = Coordinator {
        context: context.clone(),
        majority_confirmed_at: None,
        checked_takeover: None,
        balanced_epoch: 0,
    };
    loop {
        coordinator.run_round().await;
        tokio::select! {
            biased;
            () = context.inbox_changed.notified() => {}
            () = context.state_changed.notified() => {}
        }
    }
}

impl Coordinator {
    async fn run_round(&mut self) {
        let (map, now) = (self.context.get_map(), self.context.runtime.now());
        let report_counts = self.context.inbox.lock().count_reports(&map, now);
        let member_index = map.find_member_index(self.context.get_incarnation());
        let has_lease = self.context.state.read().leases.is_valid(now);
        let Some(member_index) = member_index.filter(|_| has_lease) else {
            self.context.inbox.lock().changes.clear();
            return;
        };
        let mut changes = self.decide_evictions(&map, &report_counts).await;
        let is_evicting = !changes.is_empty();
        changes.extend(self.check_takeover(&map, member_index).await);
        changes.append(&mut self.context.inbox.lock().changes);

        // An eviction does not wait for the probes that rebalancing needs.
        let statuses = if !is_evicting && self.needs_rebalancing(&map, member_index, &changes) {
            self.collect_statuses(&map, usize::MAX, VETO_TIMEOUT).await
        } else if changes.is_empty() {
            return;
        } else {
            BTreeMap::new()
        };
        changes.append(&mut self.context.inbox.lock().changes);
        self.commit_changes(&changes, &statuses).await;
    }

    /// Returns the evictions that the reports justify. Without a majority there are none, and this
    /// node works toward a takeover instead.
    async fn decide_evictions(
        &mut self,
        map: &RoutingMap,
        report_counts: &BTreeMap<Incarnation, usize>,
    ) -> Vec<Change> {
        if report_counts.is_empty() {
            return Vec::new();
        }
        let (incarnation, now) = (self.context.get_incarnation(), self.context.runtime.now());
        let required_count = REQUIRED_REPORT_COUNT.min(map.members.len() - 1);
        let suspects: Vec<&Member> = (report_counts.iter())
            .filter(|&(&suspect, &count)| count >= required_count && suspect != incarnation)
            .filter_map(|(&suspect, _)| map.find_member(suspect))
            .collect();
        // One broken link causes reports indefinitely, and must not cause as many probes.
        let is_majority_recent =
            self.majority_confirmed_at.is_some_and(|instant| now - instant < SUSPICION_TIMEOUT);
        if suspects.is_empty() && is_majority_recent {
            return Vec::new();
        }
        let peers = &self.context.peers;
        let (has_majority, statuses) = futures::join!(
            self.has_majority(map),
            peers.collect_statuses(map, suspects.clone(), usize::MAX, VETO_TIMEOUT)
        );
        if !has_majority {
            advance_takeover(&self.context).await;
            return Vec::new();
        }
        self.majority_confirmed_at = Some(now);
        (suspects.into_iter())
            .filter(|suspect| !statuses.get(&suspect.incarnation).is_some_and(Status::is_healthy))
            .inspect(|suspect| tracing::warn!(suspect.name, "evicting an unresponsive member"))
            .map(|suspect| Change::Remove(suspect.incarnation))
            .collect()
    }

    /// Clears a takeover request if this node hears from a majority. Members check each request
    /// once and in turn, so that the first one usually saves the others the probes.
    async fn check_takeover(&mut self, map: &RoutingMap, member_index: usize) -> Option<Change> {
        let age = self.context.runtime.now() - self.context.state.read().takeover_seen_at;
        if map.takeover.is_none()
            || map.takeover == self.checked_takeover
            || age < TAKEOVER_CHECK_STAGGER * member_index as u32
        {
            return None;
        }
        self.checked_takeover = map.takeover;
        self.has_majority(map).await.then_some(Change::ClearTakeover)
    }

    /// A join rebalances at once. The first member finishes what was not movable then.
    fn needs_rebalancing(
        &mut self,
        map: &RoutingMap,
        member_index: usize,
        changes: &[Change],
    ) -> bool {
        if changes.iter().any(|change| matches!(change, Change::Join(_))) {
            return true;
        }
        if member_index != 0 || self.balanced_epoch == map.epoch {
            return false;
        }
        if map.is_balanced() {
            self.balanced_epoch = map.epoch;
        }
        self.balanced_epoch != map.epoch
    }

    async fn has_majority(&self, map: &RoutingMap) -> bool {
        let majority_count = map.members.len() / 2 + 1;
        self.collect_statuses(map, majority_count, PROBE_TIMEOUT).await.len() >= majority_count
    }

    /// Returns up to `enough_count` statuses of members, including this node's.
    async fn collect_statuses(
        &self,
        map: &RoutingMap,
        enough_count: usize,
        timeout: Duration,
    ) -> BTreeMap<Incarnation, Status> {
        let own_status = self.context.get_status();
        let others = map.members.iter().filter(|other| other.incarnation != own_status.incarnation);
        let peers = &self.context.peers;
        let mut statuses =
            peers.collect_statuses(map, others.collect(), enough_count - 1, timeout).await;
        statuses.insert(own_status.incarnation, own_status);
        statuses
    }

    /// Applies `changes`, and rebalances with the tenures that `statuses` show to be active.
    async fn commit_changes(&self, changes: &[Change], statuses: &BTreeMap<Incarnation, Status>) {
        let editor = self.context.get_incarnation();
        let is_active = |slot: &Slot| {
            let status = slot.owner.and_then(|owner| statuses.get(&owner));
            status.is_some_and(|status| slot.epoch <= status.active_epoch)
        };
        let edit = |map: &RoutingMap| {
            map.has_member(editor).then(|| map.apply_changes(editor, changes, is_active)).flatten()
        };
        if let Some(replaced_map) = self.context.edit_map(edit).await {
            notify_affected_members(&self.context, &replaced_map).await;
        }
    }
}

/// Saves the members whose slots or membership changed since `old_map` the wait for a poll.
pub(super) async fn notify_affected_members(context: &Context, old_map: &RoutingMap) {
    let map = context.get_map();
    let mut affected: BTreeSet<_> = (old_map.slots.iter().zip(&map.slots))
        .filter(|(old_slot, slot)| old_slot != slot)
        .flat_map(|(old_slot, slot)| [old_slot.owner, slot.owner])
        .flatten()
        .collect();
    let joined = map.members.iter().map(|member| member.incarnation);
    affected.extend(joined.filter(|&incarnation| !old_map.has_member(incarnation)));
    affected.remove(&context.get_incarnation());
    let message = Message::Refresh { epoch: map.epoch };
    let members = affected.into_iter().filter_map(|incarnation| map.find_member(incarnation));
    let requests: Vec<_> =
        members.map(|member| context.peers.send(&map, member, &message, VETO_TIMEOUT)).collect();
    join_all(requests).await;
}
