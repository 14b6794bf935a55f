//! Protects the objects that branches, pins and copies still use. See `journal/checkpoints.md`.
//!
//! A branch names its source's segments in its own head. The source's owner first commits a
//! [`Checkpoint`](crate::head::Checkpoint) for it, so the head that replaces a segment also has
//! every checkpoint of that segment. Collection keeps a segment that a checkpoint names until the
//! holder no longer needs it. For a branch, it follows heads:
//!
//! 1. It fences the attempt that the checkpoint was created for. Afterwards the branch's head shows
//!    all that this attempt will ever add.
//! 2. That head either references the segment, or has a checkpoint for each branch that it has
//!    passed the segment to. A checkpoint is removed only once no segment has come through it.
//! 3. A namespace that is restored from its branch treats its own old segments as shared. So the
//!    checkpoints on that cycle stay, and a paused collector still finds the segments in use.
//!
//! A damaged head, and a table that has lost checkpoints, may use any segment. A retained segment is
//! an ordinary orphan, which each sweep examines again.
//!
//! A restore point is a checkpoint that a namespace holds itself, so its objects count as used.
//!
//! Pins and copies are short, and need no swap before they read. They restart the grace period of
//! their objects once those are replaced.

mod creation;
mod graph;
mod pages;
mod recovery;
mod reference_index;
pub(crate) mod references;
pub(crate) mod restore_points;
pub(crate) mod shared_segments;
pub(crate) mod snapshot_pins;
pub(crate) mod source_retention;
mod table;
mod traversal;

use std::sync::Arc;

use coldtier_runtime::Runtime;
use coldtier_storage::Storage;

pub(crate) use self::creation::RetainedSnapshot;
use self::recovery::RecoveryQueue;
use self::snapshot_pins::SnapshotPins;
use crate::backup_queue::BackupQueue;
use crate::catalog::Catalog;
use crate::commit::Committer;
use crate::environment::Environment;
use crate::key_ring::KeyRing;
use crate::namespace::registry::Registry;
use crate::snapshot::HeadCache;
use crate::{ClusterFormat, EngineConfig, Ownership, RetentionClient};

/// Tracks the pins, copies and branches that use replaced segments.
pub(crate) struct Retention {
    config: Arc<EngineConfig>,
    runtime: Runtime,
    storage: Storage,
    ownership: Arc<dyn Ownership>,
    format: Arc<dyn ClusterFormat>,
    retention_client: Arc<dyn RetentionClient>,
    registry: Arc<Registry>,
    key_ring: Arc<KeyRing>,
    backup_queue: Arc<BackupQueue>,
    catalog: Arc<Catalog>,
    head_cache: Arc<HeadCache>,
    committer: Arc<Committer>,
    pub(crate) snapshot_pins: SnapshotPins,
    recoveries: RecoveryQueue,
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
            format: environment.format.clone(),
            retention_client: environment.retention_client.clone(),
            registry: environment.registry.clone(),
            key_ring: environment.key_ring.clone(),
            backup_queue: environment.backup_queue.clone(),
            catalog: catalog.clone(),
            head_cache: head_cache.clone(),
            committer: committer.clone(),
            snapshot_pins: SnapshotPins::default(),
            recoveries: RecoveryQueue::default(),
        })
    }
}
