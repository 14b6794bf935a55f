//! Admits a node's background merges within its memory. See `journal/memory.md`.

use std::sync::atomic::{AtomicU64, Ordering};

use coldtier_runtime::BlockingClass;
use futures::FutureExt;
use tokio::sync::{Semaphore, SemaphorePermit};

const MIB: u64 = 1 << 20;

/// The limits of the size classes. Each has its own queue, so that no merge waits for a much
/// longer one.
const SMALL_MERGE_BYTES_MAX: u64 = 4 * MIB;
const MEDIUM_MERGE_BYTES_MAX: u64 = 256 * MIB;

/// A merge that spills holds its buffers, and a third of its input for clustering up to a limit.
const BUFFER_MIB: u64 = 24;
const CLUSTERING_MIB_MAX: u64 = 64;

/// The memory of medium merges for each unit of concurrency.
const MEDIUM_BUDGET_MIB: usize = 64;

/// The permits and counters of a node's background compactions.
pub(crate) struct MergeAdmission {
    small_permits: Semaphore,
    /// A permit is one MiB.
    medium_permits: Semaphore,
    medium_budget_mib: u64,
    large_permits: Semaphore,
    /// Lets a small or medium merge that a write waits for pass the queue of its class.
    reserved_permits: Semaphore,
    waiter_count: AtomicU64,
    pub(crate) backlog: AtomicU64,
    pub(crate) compacted_bytes: AtomicU64,
}

impl MergeAdmission {
    pub(crate) fn new(concurrency: usize) -> Self {
        Self {
            // A small merge spends most of its time waiting for its upload.
            small_permits: Semaphore::new(concurrency * 2),
            medium_permits: Semaphore::new(concurrency * MEDIUM_BUDGET_MIB),
            medium_budget_mib: (concurrency.max(1) * MEDIUM_BUDGET_MIB) as u64,
            large_permits: Semaphore::new(concurrency.div_ceil(2)),
            reserved_permits: Semaphore::new(concurrency.min(1)),
            waiter_count: AtomicU64::new(0),
            backlog: AtomicU64::new(0),
            compacted_bytes: AtomicU64::new(0),
        }
    }

    /// Waits until a merge of `live_bytes` may start, and returns its permit and its pool.
    /// `write_blocked` completes when a write waits for the merge.
    pub(crate) async fn admit_merge(
        &self,
        live_bytes: u64,
        write_blocked: impl Future<Output = ()>,
    ) -> (SemaphorePermit<'_>, BlockingClass) {
        let (permits, permit_count, pool) = if live_bytes <= SMALL_MERGE_BYTES_MAX {
            (&self.small_permits, 1, BlockingClass::Flush)
        } else if live_bytes <= MEDIUM_MERGE_BYTES_MAX {
            let memory_mib = BUFFER_MIB + (live_bytes / MIB / 3).min(CLUSTERING_MIB_MAX);
            (
                &self.medium_permits,
                memory_mib.min(self.medium_budget_mib),
                BlockingClass::Background,
            )
        } else {
            (&self.large_permits, 1, BlockingClass::LongRunning)
        };
        self.waiter_count.fetch_add(1, Ordering::Relaxed);
        scopeguard::defer! { self.waiter_count.fetch_sub(1, Ordering::Relaxed); }
        let acquire_reserved = write_blocked.then(|()| self.reserved_permits.acquire());
        let (permit, pool) = tokio::select! {
            biased;
            permit = permits.acquire_many(permit_count as u32) => (permit, pool),
            // The running merges of the class may occupy every thread of `pool`.
            permit = acquire_reserved, if live_bytes <= MEDIUM_MERGE_BYTES_MAX => {
                let has_large_merge = self.large_permits.available_permits() == 0;
                (permit, if has_large_merge { pool } else { BlockingClass::LongRunning })
            }
        };
        (permit.expect("the semaphore is never closed"), pool)
    }

    /// Reports whether a merge waits for a permit.
    pub(crate) fn has_waiters(&self) -> bool {
        self.waiter_count.load(Ordering::Relaxed) > 0
    }

    /// Returns the number of unfinished compactions, and the bytes that finished ones wrote.
    pub(crate) fn get_counters(&self) -> (u64, u64) {
        (self.backlog.load(Ordering::Relaxed), self.compacted_bytes.load(Ordering::Relaxed))
    }
}

/// Returns whether the permit of a merge of `admitted_bytes` also serves one of `live_bytes`.
pub(crate) fn fits_permit(admitted_bytes: u64, live_bytes: u64) -> bool {
    let is_small = admitted_bytes <= SMALL_MERGE_BYTES_MAX;
    let class_bytes_max = if is_small { SMALL_MERGE_BYTES_MAX } else { MEDIUM_MERGE_BYTES_MAX };
    (admitted_bytes.max(1)..=class_bytes_max.min(2 * admitted_bytes)).contains(&live_bytes)
}
