use std::sync::Arc;

use coldtier_runtime::{MemoryBudgets, Runtime};
use coldtier_storage::{BlockCache, Storage};

use crate::backup_queue::BackupQueue;
use crate::key_ring::KeyRing;
use crate::namespace::observer::MaintenanceNotifier;
use crate::namespace::registry::Registry;
use crate::{BuildClient, ClusterFormat, EngineConfig, Ownership, ReplicaClient, RetentionClient};

/// The services of a node, from which each component takes those that it uses.
pub(crate) struct Environment {
    pub(crate) config: Arc<EngineConfig>,
    pub(crate) runtime: Runtime,
    pub(crate) memory: MemoryBudgets,
    pub(crate) storage: Storage,
    pub(crate) block_cache: BlockCache,
    pub(crate) ownership: Arc<dyn Ownership>,
    pub(crate) format: Arc<dyn ClusterFormat>,
    pub(crate) retention_client: Arc<dyn RetentionClient>,
    pub(crate) replica_client: Arc<dyn ReplicaClient>,
    pub(crate) build_client: Option<Arc<dyn BuildClient>>,
    pub(crate) key_ring: Arc<KeyRing>,
    pub(crate) registry: Arc<Registry>,
    pub(crate) maintenance: MaintenanceNotifier,
    pub(crate) backup_queue: Arc<BackupQueue>,
}
