//! Admits a node's background merges within its memory. See `journal/memory.md`.

use std::sync::atomic::{AtomicU64, Ordering};

use coldtier_runtime::{BlockingClass, Budget, MemoryBudgets, Permit, Runtime};
use futures::FutureExt;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::environment::Environment;

const MIB: u64 = 1 << 20;

/// The limits of the size classes. Each has its own queue, so that no merge waits for a much
/// longer one.
const SMALL_MERGE_BYTES_MAX: u64 = 4 * MIB;
const MEDIUM_MERGE_BYTES_MAX: u64 = 256 * MIB;

/// A merge that spills holds its buffers, and a third of its input for clustering up to a limit.
const BUFFER_BYTES: u64 = 24 * MIB;
const CLUSTERING_BYTES_MAX: u64 = 64 * MIB;

/// One of the concurrent merges of a class, and its memory.
pub(crate) type MergePermit<'a> = (SemaphorePermit<'a>, Permit);

/// The permits and counters of a node's background compactions.
pub(crate) struct MergeAdmission {
    runtime: Runtime,
    memory: MemoryBudgets,
    small_permits: Semaphore,
    medium_permits: Semaphore,
    large_permits: Semaphore,
    /// Lets a small or medium merge that a write waits for pass the queue of its class.
    reserved_permits: Semaphore,
    waiter_count: AtomicU64,
    pub(crate) backlog: AtomicU64,
    pub(crate) compacted_bytes: AtomicU64,
}

impl MergeAdmission {
    pub(crate) fn new(environment: &Environment) -> Self {
        let concurrency = environment.config.compaction_concurrency;
        Self {
            runtime: environment.runtime.clone(),
            memory: environment.memory.clone(),
            // A small merge spends most of its time waiting for its upload.
            small_permits: Semaphore::new(concurrency * 2),
            medium_permits: Semaphore::new(concurrency * 5 / 2),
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
    ) -> (MergePermit<'_>, BlockingClass) {
        let (permits, budget, pool) = self.select_class(live_bytes);
        self.waiter_count.fetch_add(1, Ordering::Relaxed);
        scopeguard::defer! { self.waiter_count.fetch_sub(1, Ordering::Relaxed); }
        let acquire_reserved = write_blocked.then(|()| {
            self.acquire_permit(&self.reserved_permits, Budget::UrgentMerges, live_bytes)
        });
        tokio::select! {
            biased;
            permit = self.acquire_permit(permits, budget, live_bytes) => (permit, pool),
            // The running merges of the class may occupy every thread of `pool`.
            permit = acquire_reserved, if live_bytes <= MEDIUM_MERGE_BYTES_MAX => {
                let has_large_merge = self.large_permits.available_permits() == 0;
                (permit, if has_large_merge { pool } else { BlockingClass::LongRunning })
            }
        }
    }

    pub(crate) fn has_free_permit(&self, live_bytes: u64) -> bool {
        !self.has_waiters() && self.select_class(live_bytes).0.available_permits() > 0
    }

    fn select_class(&self, live_bytes: u64) -> (&Semaphore, Budget, BlockingClass) {
        if live_bytes <= SMALL_MERGE_BYTES_MAX {
            (&self.small_permits, Budget::SmallMerges, BlockingClass::Flush)
        } else if live_bytes <= MEDIUM_MERGE_BYTES_MAX {
            (&self.medium_permits, Budget::MediumMerges, BlockingClass::Background)
        } else {
            (&self.large_permits, Budget::LargeMerges, BlockingClass::LongRunning)
        }
    }

    async fn acquire_permit<'a>(
        &self,
        permits: &'a Semaphore,
        budget: Budget,
        live_bytes: u64,
    ) -> MergePermit<'a> {
        let byte_count = match live_bytes {
            // The input and the output.
            ..=SMALL_MERGE_BYTES_MAX => 2 * live_bytes,
            _ => BUFFER_BYTES + (live_bytes / 3).min(CLUSTERING_BYTES_MAX),
        };
        let permit = permits.acquire().await.expect("the semaphore is never closed");
        // As a single tenant, merges start in the order of their arrival.
        (permit, self.memory[budget].acquire_permit(&self.runtime, 0, byte_count).await)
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
