//! The public API, and the construction of the components behind it.

mod builder;
mod catalog;
mod gc;
mod ordering;
mod plaintext;
mod query;
mod recovery;
mod replication;
mod retention;
mod write;

use std::sync::Arc;
use std::sync::atomic::Ordering;

use coldtier_index::format::FormatVersion;
use coldtier_runtime::{MemoryBudgets, Runtime};
use coldtier_storage::{BlockCache, Storage};
use futures::future::RemoteHandle;

use crate::backup::Backup;
use crate::backup_queue::BackupQueue;
use crate::build::SegmentWriter;
use crate::catalog::Catalog;
use crate::cluster::units::Workers;
use crate::commit::Committer;
use crate::compaction::Compactor;
use crate::environment::Environment;
use crate::gc::Collector;
use crate::gc::sweep_schedule::start_sweep;
use crate::key_ring::KeyRing;
use crate::lifecycle::Lifecycle;
use crate::maintenance::MaintenanceScheduler;
use crate::namespace::observer::MaintenanceNotifier;
use crate::namespace::registry::Registry;
use crate::ordering::WriteOrder;
use crate::query::QueryService;
use crate::replication::Replicator;
use crate::retention::Retention;
use crate::snapshot::HeadCache;
use crate::snapshot::segment_reader::SegmentReader;
use crate::write::Writer;
use crate::{BackupStore, ClusterServices, EngineConfig, EngineMetrics, UnitWorker};

/// The namespaces of one node.
pub struct Engine {
    environment: Environment,
    catalog: Arc<Catalog>,
    head_cache: Arc<HeadCache>,
    write_order: Arc<WriteOrder>,
    committer: Arc<Committer>,
    retention: Arc<Retention>,
    compactor: Arc<Compactor>,
    query_service: Arc<QueryService>,
    unit_worker: Arc<UnitWorker>,
    writer: Arc<Writer>,
    collector: Arc<Collector>,
    lifecycle: Arc<Lifecycle>,
    replicator: Arc<Replicator>,
    backup: Option<Arc<Backup>>,
    _backup_tasks: Vec<RemoteHandle<()>>,
    /// Only this reference keeps the timers of maintenance alive.
    _scheduler: Arc<MaintenanceScheduler>,
}

impl Engine {
    /// Creates an engine and starts its sweep, which ends after the engine is dropped.
    pub fn start(
        config: EngineConfig,
        runtime: Runtime,
        memory: MemoryBudgets,
        storage: Storage,
        block_cache: BlockCache,
        cluster: ClusterServices,
    ) -> Arc<Self> {
        let config = config.fit_erasure_deadline();
        block_cache.limit_disk_retention(config.get_disk_retention());
        let backup_delay = config.backup_store.as_ref().map(|_| config.backup_interval);
        let environment = Environment {
            backup_queue: BackupQueue::new(&runtime, backup_delay),
            registry: Arc::new(Registry::new(config.head_cache_bytes, &runtime)),
            key_ring: KeyRing::new(&config, &runtime),
            config: Arc::new(config),
            runtime,
            memory,
            storage,
            block_cache,
            ownership: cluster.ownership,
            format: cluster.format,
            retention_client: cluster.retention_client,
            replica_client: cluster.replica_client,
            build_client: cluster.build_client,
            maintenance: MaintenanceNotifier::default(),
        };
        let catalog = Catalog::new(&environment);
        let head_cache = HeadCache::new(&environment, &catalog);
        let workers = cluster.unit_client.map(|client| Workers {
            config: environment.config.clone(),
            format: environment.format.clone(),
            client,
        });
        let segment_reader =
            SegmentReader::new(&environment.runtime, &environment.block_cache, workers);
        let unit_worker = UnitWorker::new(&environment, &head_cache, &segment_reader);
        let write_order = WriteOrder::new(&environment);
        let segment_writer = SegmentWriter::new(&environment, &segment_reader);
        let committer =
            Committer::new(&environment, &catalog, &head_cache, &write_order, &segment_writer);
        let retention = Retention::new(&environment, &catalog, &head_cache, &committer);
        let compactor = Compactor::new(&environment, &head_cache, &segment_writer, &committer);
        let query_service = QueryService::new(
            &environment,
            &head_cache,
            &segment_reader,
            &retention,
            &compactor,
            &committer,
            &unit_worker,
        );
        let writer = Writer::new(
            &environment,
            &catalog,
            &write_order,
            &segment_writer,
            &committer,
            &segment_reader,
            &compactor,
        );
        let collector = Collector::new(
            &environment,
            &catalog,
            &head_cache,
            &segment_writer,
            &committer,
            &retention,
            &compactor,
        );
        let scheduler = MaintenanceScheduler::new(
            &environment,
            &head_cache,
            &retention,
            &compactor,
            &collector,
        );
        let lifecycle = Lifecycle::new(
            &environment,
            &catalog,
            &head_cache,
            &segment_writer,
            &committer,
            &retention,
            &collector,
        );
        let replicator = Replicator::new(&environment, &head_cache, &segment_reader);
        environment.maintenance.set_observer(Arc::downgrade(&scheduler));
        start_sweep(&collector);
        let start_backup = |store: BackupStore| {
            Backup::start(
                &environment,
                store.0,
                &catalog,
                &committer,
                &retention,
                &collector,
                lifecycle.clone(),
            )
        };
        let (backup, backup_tasks) =
            environment.config.backup_store.clone().map(start_backup).unzip();
        let engine = Arc::new(Self {
            environment,
            catalog,
            head_cache,
            write_order,
            committer,
            retention,
            compactor,
            query_service,
            unit_worker,
            writer,
            collector,
            lifecycle,
            replicator,
            backup,
            _backup_tasks: backup_tasks.unwrap_or_default(),
            _scheduler: scheduler,
        });
        engine.start_plaintext_eviction();
        engine
    }

    /// Returns the latest size of each namespace that this node has committed, loaded or swept since
    /// the previous call. The first call starts the collection.
    pub fn take_observed_sizes(
        &self,
    ) -> std::collections::BTreeMap<crate::NamespaceName, crate::NamespaceSize> {
        self.environment.maintenance.sizes.take_sizes()
    }

    /// Returns the approximate stored size of the live rows in the cached head of `name`.
    pub fn get_cached_live_bytes(&self, name: &crate::NamespaceName) -> u64 {
        let stored = self.environment.registry.open_namespace(name).get_cached_head().stored;
        stored.head.contents.as_ref().map_or(0, |contents| contents.estimate_live_bytes())
    }

    /// Drops every cached head and block.
    pub async fn drop_caches(&self) {
        // A working set starts over when its head is dropped, and must then find no blocks.
        self.environment.block_cache.evict_all_objects().await;
        self.environment.registry.clear();
        self.unit_worker.remove_units(None);
        self.query_service.remove_shadow_values(None);
    }

    /// Returns the memory of cached heads and blocks.
    pub fn get_cached_bytes(&self) -> u64 {
        self.environment.registry.get_usage().1
            + self.environment.block_cache.get_metrics().memory_bytes
    }

    /// Limits the memory of cached heads and blocks together. Heads keep up to half of
    /// `limit_bytes`, since they have no copy on disk, and blocks get what heads do not use now.
    pub fn resize_caches(&self, limit_bytes: u64) {
        self.environment
            .registry
            .set_capacity(self.environment.config.head_cache_bytes.min(limit_bytes / 2));
        self.environment
            .block_cache
            .set_memory_limit(limit_bytes.saturating_sub(self.environment.registry.get_usage().1));
    }

    /// Returns the current gauges and counters.
    pub fn get_metrics(&self) -> EngineMetrics {
        let (cached_head_count, cached_head_bytes) = self.environment.registry.get_usage();
        let (compaction_backlog, compacted_bytes) = self.compactor.get_counters();
        let upgrades = self.compactor.get_upgrade_progress();
        EngineMetrics {
            cached_head_count,
            cached_head_bytes,
            compaction_backlog,
            compacted_bytes,
            audited_recalls: self.query_service.get_recall_histogram(),
            restore_point_count: self.committer.restore_point_count.load(Ordering::Relaxed),
            unchecked_slot_count: upgrades.unchecked_slot_count,
            outdated_namespace_count: upgrades.namespace_count,
            outdated_bytes: upgrades.live_bytes,
        }
    }

    /// Returns the newest format version that every node of the cluster reads.
    pub fn get_write_version(&self) -> FormatVersion {
        self.environment.format.get_write_version()
    }
}
