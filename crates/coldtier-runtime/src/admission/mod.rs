//! The admission point of a node. See `journal/admission.md`.
//!
//! A request gets a [`Ticket`] before it costs anything, and acquires threads and memory through
//! it. Each resource has a [`FairQueue`], which refuses a new request that waits too long.

mod queue;
mod read_limit;
mod shedding;
#[cfg(test)]
mod tests;
mod ticket;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;

use crate::system::THROTTLED_THREADS_PER_CORE;
use crate::{Instant, MovingRate, Runtime};
pub use queue::{FairQueue, Permit};
pub use shedding::ClientRead;
use shedding::SheddingState;
pub use ticket::{Overloaded, Ticket};

/// The memory of queries is at least half of the 512 MiB that a node may use beside its caches. A
/// node with a large cache allows a quarter of its size, since the cache holds the same buffers.
const QUERY_MEMORY_BYTES_MIN: u64 = 256 << 20;

/// The memory of the heads that writes have loaded: about 128 with a full tail.
const HEAD_MEMORY_BYTES: u64 = 192 << 20;

/// The working memory of the writes that need little, which never wait for those that need much.
const SMALL_WRITE_MEMORY_BYTES: u64 = 96 << 20;
const MEDIUM_WRITE_MEMORY_BYTES: u64 = 96 << 20;

/// The runnable polls of one tenant. With one, a thread would idle while its next poll is woken.
const POLLS_PER_CORE: u64 = 4;

/// Idle loads are removed once in the time constant of their average.
const PRUNING_INTERVAL: Duration = Duration::from_secs(1);

/// How a node divides its cores between tenants. A *load* is a number of busy cores.
#[derive(Clone, Copy, Debug)]
pub struct LoadConfig {
    /// The number of cores that one tenant may occupy at once.
    pub core_count: usize,
    /// The load of one tenant's reads on one node, above which it gets more replicas.
    pub target_load: f64,
}

impl LoadConfig {
    /// Returns the settings for a node with `core_count` cores.
    pub fn new(core_count: usize) -> Self {
        Self { core_count, target_load: core_count as f64 / 3.0 }
    }

    /// Returns the load above which a tenant yields to the others.
    pub fn get_heavy_load(&self) -> f64 {
        self.target_load / 2.0
    }

    /// Returns the total load above which a node has no cores to spare for another tenant.
    pub fn get_busy_load(&self) -> f64 {
        self.core_count as f64 / 2.0
    }
}

/// Reads and writes have separate queues and loads, so that neither starves the other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RequestKind {
    /// A request that commits nothing.
    Read,
    /// A request that commits.
    Write,
}

/// Whose shares a request uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Holder {
    /// Identifies the namespace.
    pub tenant: u64,
    /// Identifies the API key.
    pub api_key: u64,
}

/// A tenant's work that has no API key.
impl From<u64> for Holder {
    fn from(tenant: u64) -> Self {
        Self { tenant, api_key: 0 }
    }
}

/// The threads and memory of a node's requests.
pub struct Admission {
    runtime: Runtime,
    config: LoadConfig,
    /// A permit is one runnable poll on the request threads.
    read_polls: Arc<FairQueue>,
    /// A permit is one read that is about to be forwarded.
    read_forwards: Arc<FairQueue>,
    /// A permit is one function on a thread pool.
    read_functions: Arc<FairQueue>,
    write_functions: Arc<FairQueue>,
    write_scans: Arc<FairQueue>,
    /// A permit is one byte.
    query_memory: Arc<FairQueue>,
    /// A query that needs more also takes the one permit of `oversized_queries`, since
    /// `query_memory` grants it only a tenant's share.
    oversized_query_bytes: u64,
    oversized_queries: Arc<FairQueue>,
    head_memory: Arc<FairQueue>,
    small_write_memory: Arc<FairQueue>,
    medium_write_memory: Arc<FairQueue>,
    large_write_memory: Arc<FairQueue>,
    loads: Mutex<LoadTable>,
    shedding: Mutex<SheddingState>,
    ticket_count: AtomicU64,
}

#[derive(Default)]
struct LoadTable {
    loads: BTreeMap<(RequestKind, u64), MovingRate<1>>,
    /// The reads of all tenants that are not heavy, and all forwarding.
    light_read_load: MovingRate<1>,
    heavy_read_load: MovingRate<1>,
    next_pruning_at: Instant,
}

impl Admission {
    /// Creates the admission point of a node whose memory cache has `cache_bytes`.
    pub fn new(runtime: Runtime, config: LoadConfig, cache_bytes: u64) -> Arc<Self> {
        let core_count = config.core_count as u64;
        let create_queue = |name, factor| FairQueue::new(name, core_count, factor * core_count);
        let create_budget = |name, capacity| FairQueue::new(name, capacity / 2, capacity);
        let poll_count = POLLS_PER_CORE * core_count;
        let memory_bytes = (cache_bytes / 4).max(QUERY_MEMORY_BYTES_MIN);
        Arc::new(Self {
            runtime,
            config,
            read_polls: FairQueue::new("a request thread", poll_count, 2 * poll_count),
            read_forwards: FairQueue::new("forwarding", poll_count, 2 * poll_count),
            read_functions: create_queue("a query thread", THROTTLED_THREADS_PER_CORE as u64),
            write_functions: create_queue("a write thread", 2),
            write_scans: create_queue("a scan thread", 2),
            query_memory: create_budget("query memory", memory_bytes),
            oversized_query_bytes: memory_bytes / 4 * 3,
            oversized_queries: FairQueue::new("query memory", 1, 1),
            head_memory: create_budget("the memory of commits", HEAD_MEMORY_BYTES),
            small_write_memory: create_budget("write memory", SMALL_WRITE_MEMORY_BYTES),
            medium_write_memory: create_budget("write memory", MEDIUM_WRITE_MEMORY_BYTES),
            large_write_memory: create_budget("the memory of large writes", memory_bytes),
            loads: Mutex::default(),
            shedding: Mutex::new(SheddingState::new(config.core_count)),
            ticket_count: AtomicU64::new(0),
        })
    }

    /// Returns the ticket of a request that has just arrived, and must end within `timeout`.
    pub fn issue_ticket(
        self: &Arc<Self>,
        holder: impl Into<Holder>,
        kind: RequestKind,
        timeout: Duration,
    ) -> Arc<Ticket> {
        let number = self.ticket_count.fetch_add(1, Ordering::Relaxed);
        Arc::new(Ticket::new(
            self.clone(),
            number,
            holder.into(),
            kind,
            self.runtime.now() + timeout,
        ))
    }

    /// Returns the settings.
    pub fn get_config(&self) -> LoadConfig {
        self.config
    }

    /// Returns the cores that the reads of `tenant` have kept busy in about the last second.
    pub fn get_read_load(&self, tenant: u64) -> f64 {
        self.get_load(RequestKind::Read, tenant)
    }

    /// Returns the load of the reads of all tenants.
    pub fn sum_read_loads(&self) -> f64 {
        let (table, now) = (self.loads.lock(), self.runtime.now());
        let loads = table.loads.range(..(RequestKind::Write, 0));
        loads.map(|(_, load)| load.get_rate(now)).sum()
    }

    /// Returns for how long the reads of `tenant` are waiting for a thread.
    pub fn get_read_delay(&self, tenant: u64) -> Duration {
        let now = self.runtime.now();
        self.read_polls.get_delay(tenant, now).max(self.read_functions.get_delay(tenant, now))
    }

    /// Returns the memory that queries have reserved.
    pub fn get_reserved_bytes(&self) -> u64 {
        self.query_memory.get_held_amount()
    }

    /// Returns whether the light tenants together could overload the node. The threshold follows the
    /// heavy ones' load, since other work or other processes may take most of the cores.
    fn is_light_load_high(&self) -> bool {
        let (table, now) = (self.loads.lock(), self.runtime.now());
        let target_load = self.config.target_load;
        table.light_read_load.get_rate(now)
            > table.heavy_read_load.get_rate(now).clamp(target_load / 8.0, target_load)
    }

    fn get_load(&self, kind: RequestKind, tenant: u64) -> f64 {
        let table = self.loads.lock();
        table.loads.get(&(kind, tenant)).map_or(0.0, |load| load.get_rate(self.runtime.now()))
    }

    fn charge_time(&self, kind: RequestKind, tenant: u64, duration: Duration) {
        let (mut table, now) = (self.loads.lock(), self.runtime.now());
        if now >= table.next_pruning_at {
            table.next_pruning_at = now + PRUNING_INTERVAL;
            table.loads.retain(|_, load| load.get_rate(now) > self.config.get_heavy_load() / 10.0);
        }
        let load = table.loads.entry((kind, tenant)).or_default();
        load.add_amount(duration.as_secs_f64(), now);
        if kind == RequestKind::Read {
            let total_load = match load.get_rate(now) > self.config.get_heavy_load() {
                true => &mut table.heavy_read_load,
                false => &mut table.light_read_load,
            };
            total_load.add_amount(duration.as_secs_f64(), now);
        }
    }
}
