//! The admission point of a node. See `journal/admission.md`.
//!
//! A request gets a [`Ticket`] before it costs anything, and acquires threads and memory through
//! it. Each resource has a [`FairQueue`], which refuses a new request that waits too long.
//!
//! A share shrinks as other namespaces take theirs, so busy ones always leave room for a new one.
//! All queues follow the same rules:
//!
//! - The API key that holds the least goes first. A reserve of an eighth beyond the capacity admits
//!   keys that hold little at once.
//! - Within a key, requests that have started go first, and are never refused. New ones take turns
//!   by namespace.
//! - A new request is refused if it would wait over 750 ms in the queues. The queue is then
//!   *standing* until it is empty: it serves the newest request first, and refuses at once what it
//!   cannot serve within 25 ms. Every 4 s it tries the longer wait again.
//! - While the request threads' timers are late, a node counts as busy, whatever CPU time it uses.
//! - On a busy node, only the namespaces with the lowest loads are *light*, up to two thirds of the load
//!   together. The others yield the request threads to them, and compute at a low priority.
//! - A namespace is *slow* for a minute once a function of it has used 100 ms of CPU time. Slow
//!   namespaces have their own query threads. If those are taken, and another namespace waits for
//!   the thread of a query that has just become slow, that query is refused. Namespaces with an
//!   answer in the last minute pass those that have yet to show whether they are slow.
//! - A query that misses the cache waits up to 3 s for memory while none has been refused, so that
//!   a cache loss fails no query. It keeps none for what other queries have cached meanwhile.
//! - For 15 s after a read has left a failed owner, every read waits as long for a thread. After
//!   150 ms it counts as started, so the oldest goes first. While such reads wait over 20 ms, builds
//!   of low priority are suspended, for up to 2 s.
//! - A write waits as long for the memory of its head, and then up to 7 s for that of its rows.
//!   Once a patch of over 8 MiB of rows has that, it waits for more until its deadline.
//! - A body above 512 KiB waits up to 45 s, which paces a bulk load by its decompressed size. Its
//!   work yields to queries. If it would wait longer, it gets a 429 at once, with `Retry-After:
//!   30`.

mod executor_delay;
mod functions;
mod load_ranking;
mod loads;
mod read_limit;
mod retry_budget;
mod shedding;
mod task_group;
#[cfg(test)]
mod tests;
mod ticket;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;

use self::executor_delay::ExecutorDelay;
use self::loads::LoadTable;
pub use self::loads::{LoadConfig, RequestKind};
use self::retry_budget::RetryBudgets;
pub use self::shedding::ClientRead;
use self::shedding::SheddingState;
use self::task_group::TaskGroups;
pub use self::task_group::{TaskGroup, TaskLevel};
pub use self::ticket::{Overloaded, Ticket};
use crate::instant::Instant;
use crate::memory::{Budget, MemoryBudgets};
use crate::platform::{READ_FUNCTIONS_PER_CORE, WRITE_FUNCTIONS_PER_CORE};
use crate::queue::{FairQueue, Holder};
use crate::runtime::Runtime;

/// The runnable polls of one tenant. With one, a thread would idle while its next poll is woken.
const POLLS_PER_CORE: u64 = 4;

/// Distinguishes the slow tenants of an API key from its other ones in every queue.
const SLOW_TENANT_KEY_MASK: u64 = 1 << 63;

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
    /// The same for slow tenants, so that no function holds a permit of `read_functions` for long.
    slow_read_functions: Arc<FairQueue>,
    /// The half of the foreground threads that reads may take.
    foreground_read_threads: Arc<Semaphore>,
    write_functions: Arc<FairQueue>,
    write_scans: Arc<FairQueue>,
    memory: MemoryBudgets,
    /// A query that needs more also takes the one permit of `oversized_queries`, since
    /// [`Budget::Queries`] grants it only a tenant's share.
    oversized_query_bytes: u64,
    oversized_queries: Arc<FairQueue>,
    /// The same for [`Budget::Sessions`] and [`Budget::Units`].
    oversized_sessions: Arc<FairQueue>,
    oversized_units: Arc<FairQueue>,
    loads: Mutex<LoadTable>,
    executor_delay: ExecutorDelay,
    shedding: Mutex<SheddingState>,
    retry_budgets: RetryBudgets,
    ticket_count: AtomicU64,
    task_groups: TaskGroups,
}

impl Admission {
    /// Creates the admission point of a node.
    pub fn new(runtime: Runtime, config: LoadConfig, memory: MemoryBudgets) -> Arc<Self> {
        let core_count = config.core_count as u64;
        let create_queue =
            |name, factor: usize| FairQueue::new(name, core_count, factor as u64 * core_count);
        let poll_count = POLLS_PER_CORE * core_count;
        Arc::new(Self {
            runtime,
            config,
            read_polls: FairQueue::new("a request thread", poll_count, 2 * poll_count),
            read_forwards: FairQueue::new("forwarding", poll_count, 2 * poll_count),
            read_functions: create_queue("a query thread", READ_FUNCTIONS_PER_CORE),
            slow_read_functions: create_queue("a query thread", READ_FUNCTIONS_PER_CORE),
            foreground_read_threads: Semaphore::new(config.core_count.div_ceil(2)).into(),
            write_functions: create_queue("a write thread", WRITE_FUNCTIONS_PER_CORE),
            write_scans: create_queue("a scan thread", WRITE_FUNCTIONS_PER_CORE),
            oversized_query_bytes: memory[Budget::Queries].get_capacity() / 4 * 3,
            oversized_queries: FairQueue::new("query memory", 1, 1),
            oversized_sessions: FairQueue::new("query memory", 1, 1),
            oversized_units: FairQueue::new("query memory", 1, 1),
            memory,
            loads: LoadTable::new(config).into(),
            executor_delay: ExecutorDelay::default(),
            shedding: Mutex::new(SheddingState::new(config.core_count)),
            retry_budgets: RetryBudgets::new(config.core_count),
            ticket_count: AtomicU64::new(0),
            task_groups: TaskGroups::default(),
        })
    }

    /// Returns the ticket of a request that has just arrived, and must end within `timeout`.
    ///
    /// The tenants that have recently run a slow function count as a separate API key. However many
    /// they are, the key's other tenants then pass them in every queue, and may use its reserve.
    pub fn issue_ticket(
        self: &Arc<Self>,
        holder: impl Into<Holder>,
        kind: RequestKind,
        timeout: Duration,
    ) -> Arc<Ticket> {
        Arc::new(self.create_ticket(holder.into(), kind, self.runtime.now() + timeout))
    }

    fn create_ticket(
        self: &Arc<Self>,
        mut holder: Holder,
        kind: RequestKind,
        deadline: Instant,
    ) -> Ticket {
        let (number, now) = (self.ticket_count.fetch_add(1, Ordering::Relaxed), self.runtime.now());
        let api_key = holder.api_key;
        if self.is_slow_tenant(kind, holder.tenant) {
            holder.api_key ^= SLOW_TENANT_KEY_MASK;
        }
        let ticket = Ticket::new(self.clone(), number, (holder, api_key), kind, deadline);
        if kind == RequestKind::Read && self.is_in_failover(now) {
            ticket.allow_burst();
        }
        ticket
    }

    /// Returns the node's memory budgets.
    pub fn get_memory_budgets(&self) -> &MemoryBudgets {
        &self.memory
    }

    /// Returns the settings.
    pub fn get_config(&self) -> LoadConfig {
        self.config
    }

    /// Returns the cores that the reads of `tenant` have kept busy in about the last second.
    pub fn get_read_load(&self, tenant: u64) -> f64 {
        self.get_load(RequestKind::Read, tenant)
    }

    /// Returns the CPU seconds since the previous call, by the tenants' remainder modulo 16,384.
    pub fn take_group_times(&self) -> Vec<f32> {
        std::mem::take(&mut self.loads.lock().group_seconds)
    }

    /// Returns the load of the reads of all tenants.
    pub fn sum_read_loads(&self) -> f64 {
        self.loads.lock().sum_read_loads(self.runtime.now())
    }

    /// Returns for how long the reads of `tenant` are waiting for a thread.
    pub fn get_read_delay(&self, tenant: u64) -> Duration {
        let now = self.runtime.now();
        let queues = [&self.read_polls, &self.read_functions, &self.slow_read_functions];
        queues.iter().map(|queue| queue.get_delay(tenant, now)).max().unwrap_or_default()
    }

    /// Returns whether tasks have recently waited long for a request thread.
    pub fn has_executor_backlog(&self) -> bool {
        self.executor_delay.check_backlog(&self.runtime)
    }

    /// Returns the memory that queries have reserved.
    pub fn get_reserved_bytes(&self) -> u64 {
        let budgets = [Budget::Queries, Budget::Sessions, Budget::Units];
        budgets.into_iter().map(|budget| self.memory[budget].get_held_amount()).sum()
    }

    /// Returns whether the waiters of `queue` are reads that lack only a core.
    fn is_read_thread_queue(&self, queue: &Arc<FairQueue>) -> bool {
        let queues = [&self.read_polls, &self.read_forwards, &self.read_functions];
        queues.into_iter().any(|other| Arc::ptr_eq(other, queue))
    }

    fn is_slow_tenant(&self, kind: RequestKind, tenant: u64) -> bool {
        self.loads.lock().is_slow_tenant(kind, tenant, self.runtime.now())
    }

    fn has_recent_answer(&self, tenant: u64) -> bool {
        self.loads.lock().has_recent_answer(tenant, self.runtime.now())
    }

    fn record_function(&self, kind: RequestKind, tenant: u64, cpu_time: Duration) {
        self.loads.lock().record_function(kind, tenant, cpu_time, self.runtime.now());
    }

    fn is_light_load_high(&self) -> bool {
        self.has_executor_backlog() || self.loads.lock().is_light_load_high(self.runtime.now())
    }

    fn should_yield(&self, holder: Holder) -> bool {
        let has_backlog = self.has_executor_backlog();
        self.loads.lock().should_yield(holder, has_backlog, self.runtime.now())
    }

    fn get_load(&self, kind: RequestKind, tenant: u64) -> f64 {
        self.loads.lock().get_load(kind, tenant, self.runtime.now())
    }

    fn charge_time(&self, kind: RequestKind, holder: impl Into<Holder>, duration: Duration) {
        self.loads.lock().charge_time(kind, holder.into(), duration, self.runtime.now());
    }
}
