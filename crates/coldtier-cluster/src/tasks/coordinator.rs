//! Edits the map in batches on behalf of other nodes.
//!
//! Every member runs this task. Nodes address the first healthy member of the map, so that edits
//! rarely conflict, but nothing depends on there being only one coordinator.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use coldtier_runtime::Instant;

use super::eviction::EvictionPolicy;
use crate::context::Context;
use crate::map::{Change, Incarnation, RoutingMap, Slot};
use crate::peer::{FAN_OUT_BATCH_SIZE, Message, Status};
use crate::timing::{PROBE_TIMEOUT, SUSPICION_TIMEOUT, VETO_TIMEOUT};

/// The rounds of probes before a rebalancing. Each replaces the owners that the last ruled out.
const OWNER_PROBE_ROUND_COUNT: usize = 3;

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

fn list_joiners(changes: &[Change]) -> impl Iterator<Item = Incarnation> {
    changes.iter().filter_map(|change| match change {
        Change::Join(member) => Some(member.incarnation),
        _ => None,
    })
}

/// Queues `change` for the next edit.
pub(crate) async fn receive_change(context: &Context, mut change: Change) {
    // A node that its peers cannot reach would join and be evicted in an endless cycle.
    if let Change::Join(member) = &mut change {
        let is_queued =
            list_joiners(&context.inbox.lock().changes).any(|joiner| joiner == member.incarnation);
        if is_queued || context.get_map().has_member(member.incarnation) {
            return;
        }
        let Some(status) = context.peers.probe(&context.get_map(), member).await else {
            tracing::warn!(member.name, member.address, "refused a join: the node is unreachable");
            return;
        };
        member.format_version = Some(status.format_version);
    }
    context.inbox.lock().changes.push(change);
    context.inbox_changed.notify_one();
}

pub(crate) fn receive_report(context: &Context, observer: Incarnation, suspects: &[Incarnation]) {
    let now = context.runtime.now();
    context.inbox.lock().reports.extend(suspects.iter().map(|&suspect| ((suspect, observer), now)));
    context.inbox_changed.notify_one();
}

/// Sends `message` to the first healthy voter outside `suspects`, or else to this node. This node
/// comes last while its writes fail.
pub(super) async fn send_to_coordinator(
    context: &Context,
    suspects: &[Incarnation],
    message: Message,
) {
    let (map, incarnation) = (context.get_map(), context.get_incarnation());
    let can_write = context.get_status().write_failure_duration.is_zero();
    let candidates: Vec<_> = (map.get_voters().iter())
        .take_while(|member| member.incarnation != incarnation || !can_write)
        .filter(|member| {
            member.incarnation != incarnation && !suspects.contains(&member.incarnation)
        })
        .collect();
    match context.peers.find_healthy(&map, &candidates).await {
        Some(member) => drop(context.peers.send(&map, member, &message, PROBE_TIMEOUT).await),
        None => context.process_message(message).await,
    }
}

struct Coordinator {
    context: Arc<Context>,
    eviction_policy: EvictionPolicy,
    /// The latest epoch that is known to need no rebalancing.
    balanced_epoch: u64,
}

pub(super) async fn coordinate(context: Arc<Context>) {
    let mut coordinator = Coordinator {
        context: context.clone(),
        eviction_policy: EvictionPolicy::new(context.clone()),
        balanced_epoch: 0,
    };
    loop {
        let started_at = context.runtime.now();
        coordinator.run_round().await;
        let propagated_at = context.state.read().propagated_at;
        tokio::select! {
            biased;
            () = context.runtime.sleep_until(propagated_at), if started_at < propagated_at => {}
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
        let mut changes = self.eviction_policy.decide_evictions(&map, &report_counts).await;
        let is_evicting = !changes.is_empty();
        changes.extend(self.eviction_policy.check_takeover(&map, member_index).await);
        // Only evictions and the veto of a takeover are urgent. The rest forms a larger batch.
        if changes.is_empty() && now < self.context.state.read().propagated_at {
            return;
        }
        changes.append(&mut self.context.inbox.lock().changes);

        // An eviction does not wait for the probes that rebalancing needs.
        let statuses = if !is_evicting && self.needs_rebalancing(&map, member_index, &changes) {
            self.probe_owners(&map, &changes).await
        } else if changes.is_empty() {
            return;
        } else {
            BTreeMap::new()
        };
        changes.append(&mut self.context.inbox.lock().changes);
        self.commit_changes(&changes, &statuses).await;
    }

    /// A join rebalances at once. The first member finishes what was not movable then, and does so
    /// alone while many members wait for slots.
    fn needs_rebalancing(
        &mut self,
        map: &RoutingMap,
        member_index: usize,
        changes: &[Change],
    ) -> bool {
        let has_joiner = list_joiners(changes).any(|joiner| !map.has_member(joiner));
        if has_joiner && (member_index == 0 || !map.has_many_pending_members()) {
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

    /// Returns the statuses of the members that a rebalancing after `changes` takes slots from.
    async fn probe_owners(
        &self,
        map: &Arc<RoutingMap>,
        changes: &[Change],
    ) -> BTreeMap<Incarnation, Status> {
        let context = &self.context;
        let (mut probed, mut statuses) = (BTreeSet::new(), BTreeMap::new());
        for _ in 0..OWNER_PROBE_ROUND_COUNT {
            let may_move = |index, slot: &Slot| {
                !probed.contains(&slot.owner) || is_movable(index, slot, &statuses)
            };
            let Some(next) = map.apply_changes(context.get_incarnation(), changes, may_move) else {
                break;
            };
            let moved: Vec<_> = (map.slots.iter().enumerate())
                .filter(|&(index, slot)| *slot != next.slots[index])
                .collect();
            let owners: Vec<_> = (moved.iter().filter(|(_, slot)| probed.insert(slot.owner)))
                .filter_map(|(_, slot)| next.find_member(slot.owner?))
                .collect();
            // Many probes delay each other, and each late owner would need a further edit.
            let timeout =
                if owners.len() > FAN_OUT_BATCH_SIZE { PROBE_TIMEOUT } else { VETO_TIMEOUT };
            statuses.extend(context.collect_statuses(map, owners, usize::MAX, timeout).await);
            let is_owned = |slot: &Slot| slot.owner.is_some_and(|owner| next.has_member(owner));
            if moved
                .into_iter()
                .all(|(index, slot)| !is_owned(slot) || is_movable(index, slot, &statuses))
            {
                break;
            }
        }
        statuses
    }

    /// Applies `changes`, and rebalances with the tenures that `statuses` show to be movable.
    async fn commit_changes(&self, changes: &[Change], statuses: &BTreeMap<Incarnation, Status>) {
        let editor = self.context.get_incarnation();
        let may_move = |index, slot: &Slot| is_movable(index, slot, statuses);
        let edit = |map: &RoutingMap| {
            map.has_member(editor).then(|| map.apply_changes(editor, changes, may_move)).flatten()
        };
        self.context.edit_map(edit).await;
    }
}

/// Returns whether the slot's tenure is active and not pinned.
fn is_movable(index: usize, slot: &Slot, statuses: &BTreeMap<Incarnation, Status>) -> bool {
    let status = slot.owner.and_then(|owner| statuses.get(&owner));
    status.is_some_and(|status| {
        slot.epoch <= status.active_epoch && status.pinned_slot_index != Some(index)
    })
}
