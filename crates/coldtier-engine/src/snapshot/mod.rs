//! Loads the heads and segment data that reads may use.

pub(crate) mod executor;
pub(crate) mod fencing;
pub(crate) mod freshness;
mod head_reads;
pub(crate) mod rows;
pub(crate) mod segment_reader;
pub(crate) mod swap;
pub(crate) mod visibility;

use std::sync::Arc;

use coldtier_runtime::Runtime;
use coldtier_storage::Storage;

use self::fencing::SwapIdGenerator;
use crate::catalog::Catalog;
use crate::environment::Environment;
use crate::key_ring::KeyRing;
use crate::namespace::observer::MaintenanceNotifier;
use crate::namespace::registry::Registry;
use crate::{ClusterFormat, EngineConfig, Ownership};

/// Serves heads from memory while a lease proves them current, and otherwise from storage.
pub(crate) struct HeadCache {
    config: Arc<EngineConfig>,
    runtime: Runtime,
    storage: Storage,
    ownership: Arc<dyn Ownership>,
    format: Arc<dyn ClusterFormat>,
    registry: Arc<Registry>,
    key_ring: Arc<KeyRing>,
    maintenance: MaintenanceNotifier,
    catalog: Arc<Catalog>,
    swap_ids: SwapIdGenerator,
}

impl HeadCache {
    pub(crate) fn new(environment: &Environment, catalog: &Arc<Catalog>) -> Arc<Self> {
        Arc::new(Self {
            config: environment.config.clone(),
            runtime: environment.runtime.clone(),
            storage: environment.storage.clone(),
            ownership: environment.ownership.clone(),
            format: environment.format.clone(),
            registry: environment.registry.clone(),
            key_ring: environment.key_ring.clone(),
            maintenance: environment.maintenance.clone(),
            catalog: catalog.clone(),
            swap_ids: SwapIdGenerator::new(&environment.runtime),
        })
    }
}
