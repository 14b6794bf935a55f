//! Admits a node's copies, so that each meets its deadline. See `journal/copy-verification.md`.
//!
//! A copy waits for a transfer slot if it needs one, a slot, and the memory of its heads. API keys
//! take turns, and the copies of one key go by their first arrival: one that starts over, or that
//! its client repeats after a timeout, keeps its position.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use coldtier_runtime::{Budget, FairQueue, Holder, Instant, MemoryBudgets, Permit, Ticket};
use coldtier_storage::keys;
use parking_lot::Mutex;

use super::Lifecycle;
use crate::commit::estimate_commit_memory;
use crate::head::StoredHead;
use crate::namespace::Namespace;
use crate::{NamespaceName, OwnershipError, Result, WriteGuard, WriteOptions};

/// The largest source of each size class, so that no copy waits for a much longer one.
const SIZE_CLASS_BYTES_MAX: [u64; 3] = [16 << 20, 1 << 30, u64::MAX];
/// The running copies of each class.
const SLOT_COUNTS: [u64; 3] = [32, 32, 4];
/// Those of them whose pages this node receives. They share its bandwidth.
const TRANSFER_SLOT_COUNTS: [u64; 3] = [32, 8, 4];

/// The time after a failed copy in which the next one to its destination gets its position.
const POSITION_LIFETIME: Duration = Duration::from_secs(120);
/// Bounds the memory of those positions at about 1 MB.
const KEPT_POSITION_COUNT_MAX: usize = 16_384;

const GUARD_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// The queues of a node's copies.
pub(crate) struct CopyQueue {
    transfer_slots: [Arc<FairQueue>; 3],
    slots: [Arc<FairQueue>; 3],
    head_memory: Arc<FairQueue>,
    positions: Mutex<Positions>,
}

#[derive(Default)]
struct Positions {
    next_position: u64,
    /// The position of each failed copy and its expiry, by the tenant of its destination.
    kept: BTreeMap<u64, (u64, Instant)>,
    next_pruning_at: Instant,
}

/// What the queue knows of one copy. Unless it has succeeded, its drop keeps its position.
pub(super) struct QueuedCopy<'a> {
    lifecycle: &'a Lifecycle,
    destination: &'a Namespace,
    holder: Holder,
    position: Option<u64>,
    /// The key and the logical length of each object of the source.
    objects: Vec<(String, u64)>,
    head_bytes: u64,
}

/// Returns the API key of the current request, which a spawned task no longer has.
pub(super) fn get_current_api_key() -> u64 {
    Ticket::get_current().map_or(0, |ticket| ticket.get_holder().api_key)
}

impl CopyQueue {
    pub(super) fn new(memory: &MemoryBudgets) -> Self {
        let create_queue = |slot_count| FairQueue::new("a copy", slot_count, slot_count);
        Self {
            transfer_slots: TRANSFER_SLOT_COUNTS.map(create_queue),
            slots: SLOT_COUNTS.map(create_queue),
            head_memory: memory[Budget::CopiedHeads].clone(),
            positions: Mutex::default(),
        }
    }
}

impl Positions {
    fn take_position(&mut self, tenant: u64, now: Instant) -> u64 {
        self.next_position += 1;
        let kept = self.kept.remove(&tenant).filter(|&(_, expiry)| now < expiry);
        kept.map_or(self.next_position, |(position, _)| position)
    }

    fn keep_position(&mut self, tenant: u64, position: u64, now: Instant) {
        if now >= self.next_pruning_at {
            self.next_pruning_at = now + POSITION_LIFETIME / 8;
            self.kept.retain(|_, (_, expiry)| now < *expiry);
        }
        if self.kept.len() < KEPT_POSITION_COUNT_MAX {
            self.kept.entry(tenant).or_insert((position, now + POSITION_LIFETIME));
        }
    }
}

impl<'a> QueuedCopy<'a> {
    pub(super) fn new(
        lifecycle: &'a Lifecycle,
        source_name: &NamespaceName,
        source_head: &StoredHead,
        destination: &'a Namespace,
        api_key: u64,
    ) -> Self {
        let objects = source_head.head.get_segments().iter().filter_map(|segment| {
            Some((
                segment.get_object()?.get_key(source_name),
                segment.live.segment.get_data_length(),
            ))
        });
        let tenant = destination.name.compute_tenant();
        Self {
            lifecycle,
            destination,
            holder: Holder { tenant, api_key },
            position: None,
            objects: objects.collect(),
            head_bytes: source_head.encoded_length,
        }
    }

    /// Reports whether the source has an object. Otherwise the copy is a single commit.
    pub(super) fn has_objects(&self) -> bool {
        !self.objects.is_empty()
    }

    /// Waits until the copy may start, and adds that time to its deadline.
    pub(super) async fn acquire_permits(
        &mut self,
        options: &mut WriteOptions,
    ) -> Result<Vec<Permit>> {
        let Self { lifecycle, destination, holder, .. } = *self;
        let Lifecycle { runtime, copy_queue: queue, .. } = lifecycle;
        let queued_at = runtime.now();
        let take_position = || queue.positions.lock().take_position(holder.tenant, queued_at);
        let position = *self.position.get_or_insert_with(take_position);
        let byte_count: u64 = self.objects.iter().map(|(_, length)| length).sum();
        let class = SIZE_CLASS_BYTES_MAX.partition_point(|&bytes_max| bytes_max < byte_count);
        let acquire = |queue, amount| {
            FairQueue::acquire_at_position(queue, runtime, holder, amount, position)
        };
        let acquire_all = async {
            let mut permits = Vec::new();
            if self.requires_transfer() {
                let permit = acquire(&queue.transfer_slots[class], 1).await;
                // An earlier copy may have verified the source meanwhile.
                permits.extend(self.requires_transfer().then_some(permit));
            }
            permits.push(acquire(&queue.slots[class], 1).await);
            permits
                .push(acquire(&queue.head_memory, estimate_commit_memory(self.head_bytes)).await);
            permits
        };
        let permits = tokio::select! {
            biased;
            permits = acquire_all => permits,
            error = lifecycle.wait_for_copy_cancellation(destination, &*options.guard) => {
                return Err(error.into());
            }
        };
        options.deadline = options.deadline + (runtime.now() - queued_at);
        Ok(permits)
    }

    /// Lets the next copy to the destination start at the end of the queue.
    pub(super) fn record_success(mut self) {
        self.position = None;
    }

    fn requires_transfer(&self) -> bool {
        let Lifecycle { storage, copier, .. } = self.lifecycle;
        let bucket_index = storage.select_bucket(&keys::get_slot_prefix(self.destination.slot));
        self.objects
            .iter()
            .any(|(key, length)| copier.requires_transfer(key, *length, bucket_index))
    }
}

impl Drop for QueuedCopy<'_> {
    fn drop(&mut self) {
        if let Some(position) = self.position {
            let Lifecycle { runtime, copy_queue, .. } = self.lifecycle;
            copy_queue.positions.lock().keep_position(self.holder.tenant, position, runtime.now());
        }
    }
}

impl Lifecycle {
    /// Completes when a copy can no longer commit: `guard` refuses it, or `destination` has moved.
    pub(super) async fn wait_for_copy_cancellation(
        &self,
        destination: &Namespace,
        guard: &dyn WriteGuard,
    ) -> OwnershipError {
        let wait_until_refused = async {
            loop {
                self.runtime.sleep(GUARD_CHECK_INTERVAL).await;
                if let Err(error) = guard.check_write() {
                    return error;
                }
            }
        };
        tokio::select! {
            biased;
            error = wait_until_refused => error,
            () = self.committer.wait_until_moved(destination) => OwnershipError::NotOwner,
        }
    }
}
