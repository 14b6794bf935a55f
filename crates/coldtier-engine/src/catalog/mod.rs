//! Which names exist: listing markers, head records and the listing.

pub(crate) mod head_store;
mod listing;
pub(crate) mod lost_head;
pub(crate) mod markers;
pub(crate) mod objects;
pub(crate) mod slot_lister;

use std::sync::Arc;

use coldtier_runtime::Runtime;
use coldtier_storage::{BlockCache, Storage};

use crate::environment::Environment;
use crate::key_ring::KeyRing;
use crate::namespace::registry::Registry;
use crate::{ClusterFormat, EngineConfig};

/// Accesses the heads, markers and object listings in storage.
#[derive(Clone)]
pub(crate) struct Catalog {
    config: Arc<EngineConfig>,
    runtime: Runtime,
    storage: Storage,
    block_cache: BlockCache,
    format: Arc<dyn ClusterFormat>,
    registry: Arc<Registry>,
    key_ring: Arc<KeyRing>,
}

impl Catalog {
    pub(crate) fn new(environment: &Environment) -> Arc<Self> {
        Arc::new(Self {
            config: environment.config.clone(),
            runtime: environment.runtime.clone(),
            storage: environment.storage.clone(),
            block_cache: environment.block_cache.clone(),
            format: environment.format.clone(),
            registry: environment.registry.clone(),
            key_ring: environment.key_ring.clone(),
        })
    }

    /// Returns the catalog of another store.
    pub(crate) fn with_storage(&self, storage: Storage) -> Self {
        Self { storage, ..self.clone() }
    }
}
