//! Deletes the objects that no head references.

pub(crate) mod erasure;
pub(crate) mod garbage;
pub(crate) mod marker_sweep;
pub(crate) mod purge_records;
pub(crate) mod sweep;
pub(crate) mod sweep_schedule;

use std::sync::Arc;

use coldtier_runtime::Runtime;
use coldtier_storage::{BlockCache, Storage};
use parking_lot::Mutex;

use self::sweep::RunningSweeps;
use crate::backup_queue::BackupQueue;
use crate::build::SegmentWriter;
use crate::catalog::Catalog;
use crate::commit::Committer;
use crate::compaction::Compactor;
use crate::environment::Environment;
use crate::namespace::observer::MaintenanceNotifier;
use crate::namespace::registry::Registry;
use crate::retention::Retention;
use crate::snapshot::HeadCache;
use crate::{EngineConfig, NamespaceName, Ownership};

/// Collects garbage, sweeps for orphans and purges deleted data.
pub(crate) struct Collector {
    config: Arc<EngineConfig>,
    runtime: Runtime,
    storage: Storage,
    block_cache: BlockCache,
    ownership: Arc<dyn Ownership>,
    registry: Arc<Registry>,
    backup_queue: Arc<BackupQueue>,
    maintenance: MaintenanceNotifier,
    catalog: Arc<Catalog>,
    head_cache: Arc<HeadCache>,
    segment_writer: Arc<SegmentWriter>,
    committer: Arc<Committer>,
    retention: Arc<Retention>,
    compactor: Arc<Compactor>,
    running_sweeps: RunningSweeps,
    /// The destination of each running copy, whose objects the sweep must not fence.
    pub(crate) copy_destinations: Mutex<Vec<NamespaceName>>,
}

impl Collector {
    pub(crate) fn new(
        environment: &Environment,
        catalog: &Arc<Catalog>,
        head_cache: &Arc<HeadCache>,
        segment_writer: &Arc<SegmentWriter>,
        committer: &Arc<Committer>,
        retention: &Arc<Retention>,
        compactor: &Arc<Compactor>,
    ) -> Arc<Self> {
        Arc::new(Self {
            config: environment.config.clone(),
            runtime: environment.runtime.clone(),
            storage: environment.storage.clone(),
            block_cache: environment.block_cache.clone(),
            ownership: environment.ownership.clone(),
            registry: environment.registry.clone(),
            backup_queue: environment.backup_queue.clone(),
            maintenance: environment.maintenance.clone(),
            catalog: catalog.clone(),
            head_cache: head_cache.clone(),
            segment_writer: segment_writer.clone(),
            committer: committer.clone(),
            retention: retention.clone(),
            compactor: compactor.clone(),
            running_sweeps: RunningSweeps::default(),
            copy_destinations: Mutex::default(),
        })
    }
}
