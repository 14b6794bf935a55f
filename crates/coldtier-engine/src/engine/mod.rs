use std::sync::Arc;

use coldtier_runtime::{Instant, Runtime, Ticket};
use coldtier_storage::{BlockCache, RequestClass, RequestContext, Storage};

use crate::compaction::Compactor;
use crate::gc::{sweep, sweep_schedule};
use crate::lifecycle::copy_queue::CopyQueue;
use crate::maintenance::MaintenanceTimers;
use crate::namespace::registry::Registry;
use crate::ordering::WriteOrder;
use crate::retention::snapshot_pins::SnapshotPins;
use crate::snapshot::fencing::SwapIdGenerator;
use crate::write::UnchangedRowCache;
use crate::{EngineConfig, EngineMetrics, NamespaceName, Ownership};

/// The namespaces of one node.
pub struct Engine {
    pub(crate) config: EngineConfig,
    pub(crate) runtime: Runtime,
    pub(crate) storage: Storage,
    pub(crate) block_cache: BlockCache,
    pub(crate) ownership: Arc<dyn Ownership>,
    pub(crate) registry: Registry,
    pub(crate) compactor: Compactor,
    pub(crate) copy_queue: CopyQueue,
    pub(crate) maintenance_timers: MaintenanceTimers,
    pub(crate) running_sweeps: sweep::RunningSweeps,
    pub(crate) unchanged_rows: UnchangedRowCache,
    pub(crate) snapshot_pins: SnapshotPins,
    pub(crate) swap_ids: SwapIdGenerator,
    pub(crate) write_order: WriteOrder,
}

impl Engine {
    /// Creates an engine and starts its sweep, which ends after the engine is dropped.
    pub fn start(
        config: EngineConfig,
        runtime: Runtime,
        storage: Storage,
        block_cache: BlockCache,
        ownership: Arc<dyn Ownership>,
    ) -> Arc<Self> {
        let config = config.fit_erasure_deadline();
        block_cache.limit_disk_retention(config.get_disk_retention());
        let engine = Arc::new(Self {
            registry: Registry::new(config.head_cache_bytes),
            compactor: Compactor::new(config.compaction_concurrency),
            copy_queue: CopyQueue::default(),
            maintenance_timers: MaintenanceTimers::default(),
            running_sweeps: sweep::RunningSweeps::default(),
            unchanged_rows: UnchangedRowCache::default(),
            snapshot_pins: SnapshotPins::default(),
            swap_ids: SwapIdGenerator::new(&runtime),
            write_order: WriteOrder::default(),
            config,
            runtime,
            storage,
            block_cache,
            ownership,
        });
        sweep_schedule::start_sweep(&engine);
        engine
    }

    /// Drops every cached head and block.
    pub async fn drop_caches(&self) {
        // A working set starts over when its head is dropped, and must then find no blocks.
        self.block_cache.clear().await;
        self.registry.clear();
    }

    /// Returns the memory of cached heads and blocks.
    pub fn get_cached_bytes(&self) -> u64 {
        self.registry.get_usage().1 + self.block_cache.get_metrics().memory_bytes
    }

    /// Limits the memory of cached heads and blocks together. Heads keep up to half of
    /// `limit_bytes`, since they have no copy on disk, and blocks get what heads do not use now.
    pub fn resize_caches(&self, limit_bytes: u64) {
        self.registry.set_capacity(self.config.head_cache_bytes.min(limit_bytes / 2));
        self.block_cache.set_memory_limit(limit_bytes.saturating_sub(self.registry.get_usage().1));
    }

    /// Returns the current gauges and counters.
    pub fn get_metrics(&self) -> EngineMetrics {
        let (cached_head_count, cached_head_bytes) = self.registry.get_usage();
        let (compaction_backlog, compacted_bytes) = self.compactor.get_counters();
        EngineMetrics { cached_head_count, cached_head_bytes, compaction_backlog, compacted_bytes }
    }

    /// Creates the context of storage requests that a reader of `name` waits for.
    pub(crate) fn create_query_context(&self, name: &NamespaceName) -> RequestContext {
        let deadline = self.runtime.now() + self.config.query_timeout;
        let deadline =
            Ticket::get_current().map_or(deadline, |ticket| ticket.get_deadline().min(deadline));
        let context = create_context(name, RequestClass::Foreground, deadline);
        // As a tenant of their own, a namespace's queries cannot starve its commits.
        RequestContext { tenant: !context.tenant, ..context }
    }
}

/// Creates the context of storage requests on behalf of namespace `name`.
pub(crate) fn create_context(
    name: &NamespaceName,
    class: RequestClass,
    deadline: Instant,
) -> RequestContext {
    RequestContext::new(class, name.compute_tenant(), deadline)
}
