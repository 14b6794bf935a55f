//! Finds the changes that no commit of this node has queued.
//!
//! A slot that this node has received may have changes of its earlier owners: the heads that its index
//! lacks, and the missing ones. A slot that the sweep has visited is compared with the backup key by key, which finds what
//! either store has lost, and the deletions that a failed node has not repeated.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use coldtier_storage::keys;
use futures::FutureExt;
use futures::future::{OptionFuture, join_all, try_join3};
use futures::stream::{self, StreamExt, TryStreamExt};
use tokio::sync::OnceCell;

use super::Backup;
use super::missing_heads::{MarkerListings, may_lack_heads};
use super::records::BackupState;
use super::releases::list_shared_objects;
use super::store::{
    NamespaceListing, SLOT_GROUP_COUNT, SlotLister, SlotListing, create_store_context,
    list_group_slots,
};
use crate::backup_queue::{NO_WATERMARK_MS, Task};
use crate::catalog::objects::LIST_PAGE_SIZE;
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
        futures::join!(
            self.list_received_slots(),
            self.compare_swept_slots(),
            self.write_indexes()
        );
    }

    async fn list_received_slots(&self) {
        let mut markers = MarkerListings::new(&self.primary);
        loop {
            let state = &self.wait_for_state().await;
            markers.start_pass(self.runtime.now());
            let markers = &markers;
            let list_group = |group| async move {
                if let Err(error) = self.list_group(group, state, markers).await {
                    tracing::warn!(%error, "cannot list a slot for the backup");
                }
            };
            // A pass checks 16,384 leases on a request thread.
            let groups = stream::iter(0..SLOT_GROUP_COUNT)
                .then(|group| self.runtime.yield_to_ready_tasks().map(move |()| group));
            groups.for_each_concurrent(LISTING_CONCURRENCY, list_group).await;
        }
    }

    async fn list_group(
        &self,
        group: u16,
        state: &BackupState,
        markers: &MarkerListings,
    ) -> Result<()> {
        let mut leased_slots = Vec::from_iter(self.list_leased_slots(list_group_slots(group)));
        leased_slots.retain(|&(_, activated_at)| activated_at <= markers.started_at);
        let slots = {
            // A round that finds another backup invalidates the slots under this lock.
            let view = self.view.lock();
            if view
                .state
                .as_ref()
                .is_none_or(|current| current.get_backup_id() != state.get_backup_id())
            {
                return Ok(());
            }
            self.queue.start_listings(leased_slots.into_iter())
        };
        let (mut lister, mut slots) =
            (SlotLister::new(&self.primary), slots.into_iter().peekable());
        let mut copy_lister = SlotLister::new(&self.storage);
        while slots.peek().is_some() {
            // The indexes of small slots are read together.
            let (mut listings, mut namespace_count) = (Vec::new(), 0);
            while namespace_count < LIST_PAGE_SIZE
                && let Some(slot) = slots.next()
            {
                let marked_names = markers.list_names(slot, &self.runtime).await?;
                let mut listing =
                    lister.list_slot(slot, || create_sweep_context(&self.runtime)).await?;
                let mut names = marked_names.map_or(Vec::new(), <[_]>::to_vec);
                if marked_names.is_none() || may_lack_heads(&listing) {
                    let copies =
                        copy_lister.list_slot(slot, || create_store_context(&self.runtime));
                    names.extend(copies.await?.namespaces.into_keys());
                }
                let failures = state.progress.failures.iter().map(|(name, _)| name);
                names.extend(failures.filter(|name| name.compute_slot() == slot).cloned());
                for name in names {
                    listing.namespaces.entry(name).or_default();
                }
                namespace_count += listing.namespaces.len();
                listings.push((slot, listing));
            }
            let read_index = |index: usize| {
                let (slot, listing) = &listings[index];
                let is_needed = !listing.namespaces.is_empty()
                    && state.progress.watermarks.get_slot_time(*slot) != NO_WATERMARK_MS;
                OptionFuture::from(is_needed.then(|| self.read_index(*slot)))
            };
            let indexes = join_all((0..listings.len()).map(read_index)).await;
            for ((slot, listing), index) in listings.into_iter().zip(indexes) {
                let index = index.transpose()?.unwrap_or_default();
                for (name, listed) in &listing.namespaces {
                    if listed
                        .head
                        .as_ref()
                        .is_none_or(|head| !index.contains_head(name, head, None))
                    {
                        let task = create_task(name, listed, &listing);
                        let since_ms = Some(NO_WATERMARK_MS);
                        self.add_listed_task(name, Task { since_ms, ..task }).await;
                    }
                }
                self.queue.finish_listing(slot);
            }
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
            let state = self.wait_for_state().await;
            let attached_at_ms = self.view.lock().attached_at_ms;
            let times_ms = (0..).zip(state.progress.watermarks.iter_times());
            let lagging_slots = Vec::from_iter(
                times_ms.filter(|&(_, ms)| ms < attached_at_ms).map(|(slot, _)| slot),
            );
            // A slot without a failure catches up soon.
            if lagging_slots.len() as u64 > state.progress.failure_count {
                continue;
            }
            let retained_keys = OnceCell::new();
            let list_keys = || self.list_keys_of_outdated_copies(&state, &lagging_slots);
            let get_retained_keys = &|| retained_keys.get_or_try_init(list_keys);
            let compare_slot = |slot| async move {
                if let Err(error) = self.compare_slot(slot, get_retained_keys).await {
                    tracing::warn!(slot, %error, "cannot compare the slot with the backup");
                    self.queue.request_sweep(slot);
                }
            };
            let slots = stream::iter(self.queue.take_swept_slots());
            slots.for_each_concurrent(LISTING_CONCURRENCY / 2, compare_slot).await;
        }
    }

    /// Returns the keys of the shared objects of the copies that may be older than this node's first
    /// round. While a node without the backup ran, checkpoints did not wait for copies.
    async fn list_keys_of_outdated_copies(
        &self,
        state: &BackupState,
        lagging_slots: &[u16],
    ) -> Result<BTreeSet<String>> {
        let mut names =
            BTreeSet::from_iter(state.progress.failures.iter().map(|(name, _)| name.clone()));
        for &slot in lagging_slots {
            let [mut lister, mut copy_lister] = [&self.primary, &self.storage].map(SlotLister::new);
            let (listing, copies, index) = try_join3(
                lister.list_slot(slot, || create_sweep_context(&self.runtime)),
                copy_lister.list_slot(slot, || create_store_context(&self.runtime)),
                self.read_index(slot),
            )
            .await?;
            names.extend(copies.namespaces.into_keys().filter(|name| {
                let head = listing.namespaces.get(name).and_then(|listed| listed.head.as_ref());
                head.is_none_or(|head| !index.contains_head(name, head, None))
            }));
        }
        let read_keys = |name: NamespaceName| async move {
            let objects = list_shared_objects(&self.read_copy(&name).await?.head);
            Ok(Vec::from_iter(objects.iter().map(|object| object.get_key(&name))))
        };
        let reads = stream::iter(names).map(read_keys).buffered(LISTING_CONCURRENCY);
        reads.try_concat().await.map(BTreeSet::from_iter)
    }

    async fn compare_slot<'a, F: Future<Output = Result<&'a BTreeSet<String>>>>(
        &self,
        slot: u16,
        get_retained_keys: impl Fn() -> F,
    ) -> Result<()> {
        let [mut lister, mut copy_lister] = [&self.primary, &self.storage].map(SlotLister::new);
        let copies =
            copy_lister.list_whole_slot(slot, || create_store_context(&self.runtime)).await?;
        let listing = lister.list_whole_slot(slot, || create_sweep_context(&self.runtime)).await?;
        let names = BTreeSet::from_iter(listing.namespaces.keys().chain(copies.namespaces.keys()));
        if names.is_empty() {
            return Ok(());
        }
        let (index, absent) = (self.read_index(slot).await?, NamespaceListing::default());
        for name in names {
            let [listed, copy] =
                [&listing, &copies].map(|slot| slot.namespaces.get(name).unwrap_or(&absent));
            let heads = listed.head.as_ref().zip(copy.head.as_ref());
            if listed.keys == copy.keys
                && heads.is_some_and(|(head, copy)| index.contains_head(name, head, Some(copy)))
            {
                continue;
            }
            let mut extra_keys = copy.keys.clone();
            extra_keys.retain(|key| !listed.keys.contains(key));
            if !extra_keys.is_empty() {
                let retained_keys = get_retained_keys().await?;
                extra_keys.retain(|key| !retained_keys.contains(key));
            }
            let task = Task {
                needs_check: listed.keys != copy.keys,
                extra_keys,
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
