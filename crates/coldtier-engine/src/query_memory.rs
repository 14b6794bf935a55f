//! Bounds the bytes that queries hold while they wait for the disk or the store.
//!
//! A query waits for memory before its first round. In a later round it holds some already, so it
//! must not wait for more: if none is free, it waits to become one of the few queries that may
//! exceed their reservation. A fully cached query reserves nothing. See `journal/memory.md`.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Engine;
use crate::namespace::Namespace;

/// The permits of one namespace, which stand for an eighth of the memory cache. The caches shrink
/// by what queries hold.
const SHARE_PERMIT_COUNT: usize = 1024;
const SHARE_BYTES_MIN: u64 = 48 << 20;
const SHARES_PER_POOL: usize = 3;

/// The first round also reserves this much for the rows, which usually follow.
const ROW_ROUND_BYTES: u64 = 1 << 20;

/// The queries that may exceed their reservation, each up to the 64 MiB that a plan retains plus
/// one round.
const OVERCOMMITTED_QUERY_COUNT_MAX: usize = 2;

/// The memory of a node's queries.
pub(crate) struct QueryMemory {
    permit_bytes: u64,
    /// For a query whose namespace holds no memory, so that it never waits for a hot namespace.
    first_query_pool: Arc<Semaphore>,
    further_query_pool: Arc<Semaphore>,
    overcommit_permits: Arc<Semaphore>,
}

/// The part of the [`QueryMemory`] that one namespace may hold.
#[derive(Clone)]
pub(crate) struct MemoryShare(Arc<Semaphore>);

impl Default for MemoryShare {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(SHARE_PERMIT_COUNT)))
    }
}

impl QueryMemory {
    pub(crate) fn new(cache_bytes: u64) -> Self {
        let create_pool = || Arc::new(Semaphore::new(SHARES_PER_POOL * SHARE_PERMIT_COUNT));
        Self {
            permit_bytes: (cache_bytes / 8).max(SHARE_BYTES_MIN) / SHARE_PERMIT_COUNT as u64,
            first_query_pool: create_pool(),
            further_query_pool: create_pool(),
            overcommit_permits: Arc::new(Semaphore::new(OVERCOMMITTED_QUERY_COUNT_MAX)),
        }
    }
}

/// The limits that apply to the queries of one namespace.
#[derive(Clone)]
pub(crate) struct MemoryAccount {
    memory: Arc<QueryMemory>,
    share: Arc<Semaphore>,
}

impl Engine {
    pub(crate) fn open_memory_account(&self, namespace: &Namespace) -> MemoryAccount {
        MemoryAccount { memory: self.query_memory.clone(), share: namespace.memory_share.0.clone() }
    }
}

/// The memory of one query, until it is dropped.
pub(crate) struct Reservation {
    memory: Arc<QueryMemory>,
    share: Arc<Semaphore>,
    /// `None` before the first round.
    pool: Option<Arc<Semaphore>>,
    unused_bytes: u64,
    permits: Vec<OwnedSemaphorePermit>,
}

impl Reservation {
    pub(crate) fn new(MemoryAccount { memory, share }: MemoryAccount) -> Self {
        Self { memory, share, pool: None, unused_bytes: 0, permits: Vec::new() }
    }

    /// Waits until the query may fetch a round of `byte_count` bytes.
    pub(crate) async fn reserve_round(&mut self, byte_count: u64) {
        if self.pool.is_none() {
            self.admit_query(byte_count + ROW_ROUND_BYTES).await;
        }
        if byte_count > self.unused_bytes && self.try_extend(byte_count).is_none() {
            self.permits.extend(self.memory.overcommit_permits.clone().acquire_owned().await);
            self.unused_bytes = u64::MAX;
        }
        self.unused_bytes -= byte_count;
    }

    /// Waits for `byte_count` bytes, or for the whole share if that is less.
    async fn admit_query(&mut self, byte_count: u64) {
        let QueryMemory { permit_bytes, first_query_pool, further_query_pool, .. } = &*self.memory;
        let is_first = self.share.available_permits() == SHARE_PERMIT_COUNT;
        let pool = if is_first { first_query_pool } else { further_query_pool };
        let permit_count = byte_count.div_ceil(*permit_bytes).min(SHARE_PERMIT_COUNT as u64);
        for semaphore in [&self.share, pool] {
            self.permits.extend(semaphore.clone().acquire_many_owned(permit_count as u32).await);
        }
        (self.pool, self.unused_bytes) = (Some(pool.clone()), permit_count * permit_bytes);
    }

    /// Raises `unused_bytes` to `byte_count`, if that needs no wait.
    fn try_extend(&mut self, byte_count: u64) -> Option<()> {
        let permit_count = (byte_count - self.unused_bytes).div_ceil(self.memory.permit_bytes);
        let try_acquire = |semaphore: &Arc<Semaphore>| {
            semaphore.clone().try_acquire_many_owned(permit_count.try_into().ok()?).ok()
        };
        self.permits.extend([try_acquire(&self.share)?, try_acquire(self.pool.as_ref()?)?]);
        self.unused_bytes += permit_count * self.memory.permit_bytes;
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    const MIB: u64 = 1 << 20;

    fn create_account(memory: &Arc<QueryMemory>) -> MemoryAccount {
        MemoryAccount { memory: memory.clone(), share: MemoryShare::default().0 }
    }

    /// Returns `None` if one of the rounds would wait.
    fn try_reserve(account: &MemoryAccount, round_mib: &[u64]) -> Option<Reservation> {
        let mut reservation = Reservation::new(account.clone());
        round_mib.iter().try_for_each(|mib| reservation.reserve_round(mib * MIB).now_or_never())?;
        Some(reservation)
    }

    fn reserve_until_full(account: &MemoryAccount, round_mib: &[u64]) -> Vec<Reservation> {
        std::iter::from_fn(|| try_reserve(account, round_mib)).collect()
    }

    #[test]
    fn hot_namespaces_do_not_delay_a_first_query() {
        let memory = Arc::new(QueryMemory::new(512 * MIB));
        let fill_share = |_| reserve_until_full(&create_account(&memory), &[7, 1]);
        let reservations: Vec<_> = (0..6).map(fill_share).collect();
        assert_eq!(reservations.iter().map(Vec::len).collect::<Vec<_>>(), [8, 8, 8, 4, 1, 1]);
    }

    #[test]
    fn scans_beyond_the_share_run_two_at_a_time() {
        let account = create_account(&Arc::new(QueryMemory::new(512 * MIB)));
        let scan_mib = [1, 100, 100];
        let mut reservations = reserve_until_full(&account, &scan_mib);
        assert_eq!(reservations.len(), OVERCOMMITTED_QUERY_COUNT_MAX);
        assert!(try_reserve(&account, &[1, 20]).is_some());
        reservations.pop();
        assert!(try_reserve(&account, &scan_mib).is_some());
    }
}
