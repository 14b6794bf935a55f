//! Finds the changes that no commit of this node has queued.
//!
//! A slot that this node has received may have changes of its earlier owners: the heads that are newer
//! than its watermark. A slot that the sweep has visited is compared with the backup key by key, which
//! finds what either store has lost, and the deletions that a failed node has not repeated.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use coldtier_storage::keys;
use futures::FutureExt;
use futures::stream::{self, StreamExt};

use super::Backup;
use super::records::BackupState;
use super::store::{
    NamespaceListing, SLOT_GROUP_COUNT, SlotLister, SlotListing, create_store_context,
    list_group_slots,
};
use crate::backup_queue::{CLOCK_MARGIN_MS, Task};
use crate::context::create_sweep_context;
use crate::retention::references::parse_references;
use crate::{NamespaceName, Result};

/// Leaves half of a node's bulk requests to merges and cache loads.
const LISTING_CONCURRENCY: usize = 16;
/// Listings pause at this backlog, so that the tasks of new commits wait for few others.
const DUE_TASK_COUNT_MAX: usize = 256;
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Backup {
    pub(super) async fn run_listings(self: Arc<Self>) {
        // A sweep may take long, and must not delay the watermarks.
        futures::join!(self.list_received_slots(), self.compare_swept_slots());
    }

    /// Returns the state, once this node may write to the backup.
    async fn wait_for_state(&self) -> Arc<BackupState> {
        loop {
            self.runtime.sleep(self.get_round_interval() / 4).await;
            if self.create_write_context().is_ok()
                && let Some(state) = self.view.lock().state.clone()
            {
                return state;
            }
        }
    }

    async fn list_received_slots(&self) {
        loop {
            let state = &self.wait_for_state().await;
            let list_group = |group| async move {
                if let Err(error) = self.list_group(group, state).await {
                    tracing::warn!(%error, "cannot list a slot for the backup");
                }
            };
            // A pass checks 16,384 leases on a request thread.
            let groups = stream::iter(0..SLOT_GROUP_COUNT)
                .then(|group| self.runtime.yield_to_ready_tasks().map(move |()| group));
            groups.for_each_concurrent(LISTING_CONCURRENCY, list_group).await;
        }
    }

    async fn list_group(&self, group: u16, state: &BackupState) -> Result<()> {
        let leased_slots = Vec::from_iter(self.list_leased_slots(list_group_slots(group)));
        let slots = {
            // A round that finds another backup invalidates the slots under this lock.
            let view = self.view.lock();
            if view.state.as_ref().is_none_or(|current| current.id != state.id) {
                return Ok(());
            }
            self.queue.start_listings(leased_slots.into_iter())
        };
        let mut lister = SlotLister::new(&self.primary);
        for slot in slots {
            let listing = lister.list_slot(slot, || create_sweep_context(&self.runtime)).await?;
            let watermark_ms = state.progress.watermarks.get_slot_time(slot);
            let is_new = |ms: i64| ms >= watermark_ms.saturating_sub(CLOCK_MARGIN_MS);
            for (name, listed) in &listing.namespaces {
                if listed.head.as_ref().is_some_and(|head| head.modified_at_ms.is_none_or(is_new)) {
                    let task = create_task(name, listed, &listing);
                    self.add_listed_task(name, Task { since_ms: Some(watermark_ms), ..task }).await;
                }
            }
            self.queue.finish_listing(slot);
        }
        Ok(())
    }

    async fn add_listed_task(&self, name: &NamespaceName, task: Task) {
        while self.queue.count_due_tasks(DUE_TASK_COUNT_MAX) == DUE_TASK_COUNT_MAX {
            self.runtime.sleep(BACKLOG_POLL_INTERVAL).await;
        }
        self.queue.add_task(name, task);
    }

    async fn compare_swept_slots(&self) {
        loop {
            // While a node without the backup ran, checkpoints did not wait for the watermark.
            let watermark_ms = self.wait_for_state().await.progress.watermarks.get_complete_time();
            if watermark_ms < Some(self.view.lock().attached_at_ms) {
                continue;
            }
            let compare_slot = |slot| async move {
                if let Err(error) = self.compare_slot(slot).await {
                    tracing::warn!(slot, %error, "cannot compare the slot with the backup");
                    self.queue.request_sweep(slot);
                }
            };
            let slots = stream::iter(self.queue.take_swept_slots());
            slots.for_each_concurrent(LISTING_CONCURRENCY / 2, compare_slot).await;
        }
    }

    async fn compare_slot(&self, slot: u16) -> Result<()> {
        let [mut lister, mut copy_lister] = [&self.primary, &self.storage].map(SlotLister::new);
        let copies =
            copy_lister.list_whole_slot(slot, || create_store_context(&self.runtime)).await?;
        let listing = lister.list_whole_slot(slot, || create_sweep_context(&self.runtime)).await?;
        let names = BTreeSet::from_iter(listing.namespaces.keys().chain(copies.namespaces.keys()));
        let absent = NamespaceListing::default();
        for name in names {
            let [listed, copy] =
                [&listing, &copies].map(|slot| slot.namespaces.get(name).unwrap_or(&absent));
            // The clocks of two stores only select what is compared. No watermark depends on them.
            let [time_ms, copy_ms] =
                [listed, copy].map(|listed| listed.head.as_ref().and_then(|h| h.modified_at_ms));
            if listed.keys == copy.keys && time_ms.is_some() && time_ms < copy_ms {
                continue;
            }
            let extra_keys = copy.keys.iter().filter(|key| !listed.keys.contains(key));
            let task = Task {
                needs_check: listed.keys != copy.keys,
                extra_keys: extra_keys.cloned().collect(),
                ..create_task(name, listed, &listing)
            };
            self.add_listed_task(name, task).await;
        }
        Ok(())
    }
}

fn create_task(name: &NamespaceName, listed: &NamespaceListing, slot: &SlotListing) -> Task {
    let references = parse_references(&listed.keys);
    let index_key = keys::get_branch_index_key(name.as_str());
    let first_index = slot.other_keys.partition_point(|key| *key < index_key);
    let has_index = slot.other_keys.get(first_index).is_some_and(|key| key.starts_with(&index_key));
    Task {
        needs_read: true,
        head_bytes: listed.head.as_ref().map_or(0, |head| head.length),
        references: (has_index || !references.is_empty()).then_some(references),
        ..Task::default()
    }
}
