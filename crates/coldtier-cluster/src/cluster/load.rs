//! The measurements and the changes by which slots follow slowness and load.

use std::collections::BTreeSet;
use std::time::Duration;

use coldtier_runtime::TaskClass;

use super::{Cluster, Components};
use crate::map::{Change, SlotMove, SlotTransfer};
use crate::slowness::SlowResource;
use crate::timing::MOVE_TIMEOUT;

impl Cluster {
    /// Records the `share` of the recent time in which a request thread has waited for a core.
    pub fn record_core_wait(&self, share: f32) {
        let Components { runtime, view, .. } = &*self.components;
        view.write_state().delays.add_sample(SlowResource::Cores, share, runtime.now());
    }

    /// Records the mean duration of the disk cache's latest reads, and its total of read bytes.
    pub fn record_disk_reads(&self, mean_duration: Duration, total_bytes: u64) {
        let (mut state, now) = (self.components.view.write_state(), self.components.runtime.now());
        state.delays.add_sample(SlowResource::Disk, mean_duration.as_secs_f32(), now);
        state.delays.disk_bytes = total_bytes;
    }

    /// Waits until this node is much slower than its peers. Returns the slots that it gives up if that
    /// lasts for another 0.7 s.
    pub async fn predict_demotion(&self) -> Vec<SlotTransfer> {
        let view = &self.components.view;
        view.wait_until(|state, now| state.may_demote(now) || state.demotion.is_demoted()).await;
        self.predict_drain()
    }

    /// Returns `None` once this node is neither slow nor demoted. Otherwise waits until it has
    /// recovered, and returns the slots that [`Self::promote_node`] would bring.
    pub async fn predict_promotion(&self) -> Option<Vec<SlotTransfer>> {
        let has_recovered = self.components.view.wait_for(|state, now| {
            let is_normal = !state.demotion.is_demoted() && state.demotion.get_cause().is_none();
            (is_normal || state.demotion.has_recovered(now)).then_some(!is_normal)
        });
        has_recovered.await.then(|| self.get_map().predict_promotion(self.get_incarnation()))
    }

    /// Takes slots again, unless this node has been slow since [`Self::predict_promotion`].
    pub fn promote_node(&self) {
        self.components.view.update_state(|state, now| {
            if state.demotion.has_recovered(now) {
                tracing::info!("this node is no longer slow, and takes slots again");
                state.demotion.promote_node(now);
            }
        });
    }

    /// Asks for exactly `slot_indexes` to be the busy ones among this node's slots.
    pub async fn set_busy_slots(&self, slot_indexes: &BTreeSet<usize>) {
        let (map, owner) = (self.get_map(), self.get_incarnation());
        let is_owned = |index: &usize| map.slots[*index].owner == Some(owner);
        let added = Vec::from_iter(slot_indexes.difference(&map.busy_slots).copied());
        let removed =
            Vec::from_iter(map.busy_slots.difference(slot_indexes).copied().filter(is_owned));
        if !(added.is_empty() && removed.is_empty()) {
            self.submit_change(Change::SetBusySlots { owner, added, removed }).await;
        }
    }

    /// Asks for all of `moves` or none. Returns whether they have happened soon after.
    pub async fn move_slots(&self, moves: Vec<SlotMove>) -> bool {
        let Components { runtime, view, .. } = &*self.components;
        let Some(&SlotMove { slot_index, target, .. }) = moves.first() else { return true };
        self.submit_change(Change::MoveSlots(moves)).await;
        let has_moved =
            view.wait_until(|state, _| state.map.slots[slot_index].owner == Some(target));
        runtime.run_until(runtime.now() + MOVE_TIMEOUT, has_moved).await.is_ok()
    }

    /// Membership messages use the connections of the control thread.
    async fn submit_change(&self, change: Change) {
        let inbox = self.components.inbox.clone();
        let submission = async move { inbox.submit_change(change).await };
        self.components.runtime.spawn_scoped(TaskClass::Control, submission).await
    }
}
