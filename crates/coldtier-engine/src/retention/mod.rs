//! Protects the objects that pins, copies and branches still use.

pub(crate) mod branch_index;
pub(crate) mod branch_references;
pub(crate) mod branch_scan;
pub(crate) mod index_loss;
pub(crate) mod shared_segments;
pub(crate) mod snapshot_pins;
pub(crate) mod source_retention;

use std::collections::BTreeSet;
use std::sync::Arc;

use coldtier_runtime::Runtime;
use coldtier_storage::Storage;
use parking_lot::Mutex;

use self::branch_scan::LatestBranchScan;
use self::snapshot_pins::SnapshotPins;
use crate::catalog::Catalog;
use crate::commit::Committer;
use crate::environment::Environment;
use crate::namespace::registry::Registry;
use crate::snapshot::HeadCache;
use crate::{EngineConfig, NamespaceName, Ownership};

/// Tracks the pins, copies and branches that use replaced segments.
pub(crate) struct Retention {
    config: Arc<EngineConfig>,
    runtime: Runtime,
    storage: Storage,
    ownership: Arc<dyn Ownership>,
    registry: Arc<Registry>,
    catalog: Arc<Catalog>,
    head_cache: Arc<HeadCache>,
    committer: Arc<Committer>,
    pub(crate) snapshot_pins: SnapshotPins,
    /// The namespaces whose branch index is being recovered.
    recovering_names: Mutex<BTreeSet<NamespaceName>>,
    latest_branch_scan: LatestBranchScan,
}

impl Retention {
    pub(crate) fn new(
        environment: &Environment,
        catalog: &Arc<Catalog>,
        head_cache: &Arc<HeadCache>,
        committer: &Arc<Committer>,
    ) -> Arc<Self> {
        Arc::new(Self {
            config: environment.config.clone(),
            runtime: environment.runtime.clone(),
            storage: environment.storage.clone(),
            ownership: environment.ownership.clone(),
            registry: environment.registry.clone(),
            catalog: catalog.clone(),
            head_cache: head_cache.clone(),
            committer: committer.clone(),
            snapshot_pins: SnapshotPins::default(),
            recovering_names: Mutex::default(),
            latest_branch_scan: LatestBranchScan::default(),
        })
    }
}
