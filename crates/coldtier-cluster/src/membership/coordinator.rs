//! Edits the map in batches on behalf of other nodes. Every member runs this task.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use coldtier_runtime::{Instant, Runtime};

use super::eviction::EvictionPolicy;
use super::inbox::{Inbox, list_joiners};
use crate::health::{FAN_OUT_BATCH_SIZE, NodeHealth};
use crate::map::{Change, Incarnation, RoutingMap, Slot};
use crate::map_sync::MapSync;
use crate::peer::Status;
use crate::timing::{
    BUSY_SLOT_EDIT_INTERVAL, EDIT_DELAY_MAX, EDIT_DELAY_PER_MEMBER, PROBE_TIMEOUT, VETO_TIMEOUT,
};
use crate::view::View;

/// The rounds of probes before a rebalancing. Each replaces the owners that the last ruled out.
const OWNER_PROBE_ROUND_COUNT: usize = 3;

pub(crate) struct Coordinator {
    pub(crate) runtime: Runtime,
    pub(crate) view: Arc<View>,
    pub(crate) health: Arc<NodeHealth>,
    pub(crate) map_sync: Arc<MapSync>,
    pub(crate) inbox: Arc<Inbox>,
    pub(crate) eviction_policy: EvictionPolicy,
    /// The latest epoch that is known to need no rebalancing.
    pub(crate) balanced_epoch: u64,
}

impl Coordinator {
    pub(crate) async fn coordinate_edits(mut self) {
        loop {
            let started_at = self.runtime.now();
            self.run_round().await;
            let next_edit_at = self.compute_next_edit_time();
            tokio::select! {
                biased;
                () = self.runtime.sleep_until(next_edit_at), if started_at < next_edit_at => {}
                () = self.inbox.request_added.notified() => {}
                () = self.view.wait_for_change() => {}
            }
        }
    }

    async fn run_round(&mut self) {
        let (map, now) = (self.view.get_map(), self.runtime.now());
        let report_counts = self.inbox.count_reports(&map, now);
        let member_index = map.find_member_index(self.view.get_incarnation());
        let has_lease = self.view.read_state().leases.is_valid(now);
        let Some(member_index) = member_index.filter(|_| has_lease) else {
            self.inbox.take_changes();
            return;
        };
        let mut changes = self.eviction_policy.decide_evictions(&map, &report_counts).await;
        let is_evicting = !changes.is_empty();
        changes.extend(self.eviction_policy.check_takeover(&map, member_index).await);
        // Only evictions and the veto of a takeover are urgent. The rest forms a larger batch.
        if changes.is_empty() && now < self.compute_next_edit_time() {
            return;
        }
        let installed_at = self.view.read_state().installed_at;
        if self.inbox.has_urgent_change() || now - installed_at >= BUSY_SLOT_EDIT_INTERVAL {
            changes.extend(self.take_changes(&map));
        }

        // An eviction does not wait for the probes that rebalancing needs.
        let statuses = if !is_evicting && self.needs_rebalancing(&map, member_index, &changes) {
            self.probe_owners(&map, &changes).await
        } else if changes.is_empty() {
            return;
        } else {
            BTreeMap::new()
        };
        changes.extend(self.take_changes(&map));
        self.remove_excess_demotions(&mut changes);
        self.commit_changes(&changes, &statuses).await;
    }

    /// Every member applies each edit, which costs more than all else that an idle node does.
    fn compute_next_edit_time(&self) -> Instant {
        let is_delayed = self.health.peer_table.has_recent_delay(self.runtime.now());
        let state = self.view.read_state();
        let delay = (EDIT_DELAY_PER_MEMBER * state.map.members.len() as u32).min(EDIT_DELAY_MAX);
        state.propagated_at.max(state.installed_at + delay * u32::from(is_delayed))
    }

    fn take_changes(&mut self, map: &RoutingMap) -> Vec<Change> {
        let mut changes = self.inbox.take_changes();
        self.eviction_policy.remove_excess_changes(map, &mut changes);
        changes
    }

    /// Several members may ask at once. Those that stay slow ask again.
    fn remove_excess_demotions(&self, changes: &mut Vec<Change>) {
        let count_max = self.view.read_state().count_permitted_demotions(self.runtime.now());
        let mut count = 0;
        changes.retain(|change| {
            let is_demotion = matches!(change, Change::SetSlow(_, true));
            count += usize::from(is_demotion);
            !is_demotion || count <= count_max
        });
    }

    /// A join or a promotion rebalances at once. The first member finishes what was not movable then, and does so
    /// alone while many members wait for slots.
    fn needs_rebalancing(
        &mut self,
        map: &RoutingMap,
        member_index: usize,
        changes: &[Change],
    ) -> bool {
        let has_joiner = list_joiners(changes).any(|joiner| !map.has_member(joiner))
            || changes.iter().any(|change| matches!(change, Change::SetSlow(_, false)));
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
        let (mut probed, mut statuses) = (BTreeSet::new(), BTreeMap::new());
        for _ in 0..OWNER_PROBE_ROUND_COUNT {
            let may_move = |index, slot: &Slot| {
                !probed.contains(&slot.owner) || is_movable(index, slot, &statuses)
            };
            let Some(next) = map.apply_changes(self.view.get_incarnation(), changes, may_move)
            else {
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
            statuses.extend(self.health.collect_statuses(map, owners, usize::MAX, timeout).await);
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

    /// Applies `changes`, and rebalances with the terms that `statuses` show to be movable.
    async fn commit_changes(&self, changes: &[Change], statuses: &BTreeMap<Incarnation, Status>) {
        let editor = self.view.get_incarnation();
        let may_move = |index, slot: &Slot| is_movable(index, slot, statuses);
        let edit = |map: &RoutingMap| {
            map.has_member(editor).then(|| map.apply_changes(editor, changes, may_move)).flatten()
        };
        self.map_sync.edit_map(edit).await;
    }
}

/// Returns whether the slot's term is active and not pinned.
fn is_movable(index: usize, slot: &Slot, statuses: &BTreeMap<Incarnation, Status>) -> bool {
    let status = slot.owner.and_then(|owner| statuses.get(&owner));
    status.is_some_and(|status| {
        slot.epoch <= status.active_epoch && status.pinned_slot_index != Some(index)
    })
}
