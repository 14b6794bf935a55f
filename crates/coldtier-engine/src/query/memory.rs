//! Bounds the bytes that queries hold while they wait for the disk or the store.
//!
//! A query waits for memory before its first round. In a later round it holds some already, so it
//! must not queue behind new queries. It takes memory that is set aside for later rounds, or else
//! waits to become one of the few queries that may exceed their reservation. A fully cached query
//! reserves nothing. See `journal/memory.md`.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::Engine;
use crate::namespace::Namespace;

/// The permits of one namespace, which stand for an eighth of the memory cache. The caches shrink
/// by what queries hold.
const SHARE_PERMIT_COUNT: usize = 1024;
const SHARE_BYTES_MIN: u64 = 48 << 20;
const FIRST_ROUND_SHARE_COUNT: usize = 3;
const LATER_ROUND_SHARE_COUNT: usize = 2;

/// The first round also reserves this much for the rows, which usually follow.
const ROW_ROUND_BYTES: u64 = 1 << 20;

/// The queries of a pool that may exceed their reservation, each up to the 64 MiB that a plan
/// retains plus one round.
const OVERCOMMITTED_QUERY_COUNT_MAX: usize = 2;

/// The memory of a node's queries.
pub(crate) struct QueryMemory {
    permit_bytes: u64,
    /// For a query whose namespace holds no memory, so that it never waits for a hot namespace.
    first_query_pool: Arc<Pool>,
    further_query_pool: Arc<Pool>,
}

struct Pool {
    first_rounds: Arc<Semaphore>,
    later_rounds: Arc<Semaphore>,
    overcommitted_queries: Arc<Semaphore>,
}

impl Default for Pool {
    fn default() -> Self {
        let create_semaphore = |permit_count| Arc::new(Semaphore::new(permit_count));
        Self {
            first_rounds: create_semaphore(FIRST_ROUND_SHARE_COUNT * SHARE_PERMIT_COUNT),
            later_rounds: create_semaphore(LATER_ROUND_SHARE_COUNT * SHARE_PERMIT_COUNT),
            overcommitted_queries: create_semaphore(OVERCOMMITTED_QUERY_COUNT_MAX),
        }
    }
}

/// The memory that one namespace may hold for first rounds.
#[derive(Clone)]
pub(crate) struct MemoryShare(Arc<Semaphore>);

impl Default for MemoryShare {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(SHARE_PERMIT_COUNT)))
    }
}

impl QueryMemory {
    pub(crate) fn new(cache_bytes: u64) -> Self {
        Self {
            permit_bytes: (cache_bytes / 8).max(SHARE_BYTES_MIN) / SHARE_PERMIT_COUNT as u64,
            first_query_pool: Arc::default(),
            further_query_pool: Arc::default(),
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
    pool: Option<Arc<Pool>>,
    unused_bytes: u64,
    first_round_permits: Vec<OwnedSemaphorePermit>,
    later_round_permits: Vec<OwnedSemaphorePermit>,
}

impl Reservation {
    pub(crate) fn new(MemoryAccount { memory, share }: MemoryAccount) -> Self {
        let (first_round_permits, later_round_permits) = Default::default();
        Self {
            memory,
            share,
            pool: None,
            unused_bytes: 0,
            first_round_permits,
            later_round_permits,
        }
    }

    /// Waits until the query may fetch a round of `byte_count` bytes.
    pub(crate) async fn reserve_round(&mut self, byte_count: u64) {
        let pool = match self.pool.take() {
            Some(pool) => pool,
            None => self.admit_query(byte_count + ROW_ROUND_BYTES).await,
        };
        if byte_count > self.unused_bytes {
            self.extend_reservation(&pool, byte_count - self.unused_bytes).await;
        }
        (self.pool, self.unused_bytes) = (Some(pool), self.unused_bytes - byte_count);
    }

    /// Waits for `byte_count` bytes, or for the whole share if that is less. Returns their pool.
    async fn admit_query(&mut self, byte_count: u64) -> Arc<Pool> {
        let QueryMemory { permit_bytes, first_query_pool, further_query_pool } = &*self.memory;
        let is_first = self.share.available_permits() == SHARE_PERMIT_COUNT;
        let pool = if is_first { first_query_pool } else { further_query_pool };
        let permit_count = byte_count.div_ceil(*permit_bytes).min(SHARE_PERMIT_COUNT as u64);
        for semaphore in [&self.share, &pool.first_rounds] {
            let permit = semaphore.clone().acquire_many_owned(permit_count as u32).await;
            self.first_round_permits.extend(permit);
        }
        self.unused_bytes = permit_count * permit_bytes;
        pool.clone()
    }

    async fn extend_reservation(&mut self, pool: &Pool, byte_count: u64) {
        let permit_count = byte_count.div_ceil(self.memory.permit_bytes).min(u32::MAX.into());
        if let Ok(permit) = pool.later_rounds.clone().try_acquire_many_owned(permit_count as u32) {
            self.later_round_permits.push(permit);
            self.unused_bytes += permit_count * self.memory.permit_bytes;
        } else {
            let permit = pool.overcommitted_queries.clone().acquire_owned().await;
            (self.later_round_permits, self.unused_bytes) = (Vec::from_iter(permit), u64::MAX);
        }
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
    fn scans_are_limited_and_do_not_delay_the_later_rounds_of_a_first_query() {
        let account = create_account(&Arc::new(QueryMemory::new(512 * MIB)));
        let mut first_query = try_reserve(&account, &[1]).unwrap();
        let scans = reserve_until_full(&account, &[1, 100, 100]);
        assert_eq!(scans.len(), OVERCOMMITTED_QUERY_COUNT_MAX);
        let further_queries = reserve_until_full(&account, &[3, 9]);
        assert_eq!(further_queries.len(), 14);
        for round_mib in [20, 200] {
            assert!(first_query.reserve_round(round_mib * MIB).now_or_never().is_some());
        }
    }
}
