//! Protects the objects that branches, pins and copies still use. See `journal/checkpoints.md`.
//!
//! A head *uses* a segment that is live, in a restore point, pinned, or within its grace period. A
//! namespace starts to use another one's segment only by a branch operation. For that, the owner of a
//! source that uses the segment first commits a [`Checkpoint`](crate::head::Checkpoint), which names
//! the segment and the branch. So each use has a *chain* of branch operations from the segment's
//! *origin*. Without its loops, a chain visits no namespace twice.
//!
//! A *search* starts from some checkpoints. It fences the attempt of each checkpoint that it finds, and
//! then reads the holder's head, which shows all that this attempt will ever add.
//!
//! **Rule.** A checkpoint of X stays while a search from it finds a use of a segment that it names,
//! without following the checkpoints of X or of that segment's origin. A newer checkpoint with the same
//! holder can stand in for it. A segment is deleted if a search from the origin's checkpoints finds no
//! use, and the origin's head then shows neither a use nor a further checkpoint of it.
//!
//! **Proof.** By induction over time, each step of a chain without loops has its checkpoint.
//!
//! 1. A search from a step finds a use. Each head that it reads either is the end of the chain at that
//!    time, or has the checkpoint of a later step. A stand-in fences the attempt that it replaces.
//! 2. The steps after one from X leave neither X nor the origin, so the search that decides about
//!    that step may follow them all, and the rule keeps its checkpoint.
//! 3. So a search from the origin misses a use only if the segment has returned to the origin meanwhile.
//!    The origin then uses it, or has passed it on under a further checkpoint.
//!
//! The proof assumes that the store keeps each checkpoint. The [`holder_list`] and the [`recovery`] replace
//! those that it loses, and the [`audit`] those that it has never had.
//!
//! A damaged head, and a table that has lost checkpoints, may use any segment. A retained segment is
//! an ordinary orphan, which each sweep examines again.
//!
//! A restore point is a checkpoint that a namespace holds itself, so its objects count as used.
//!
//! Pins and copies are short, and need no swap before they read. They restart the grace period of
//! their objects once those are replaced.

pub(crate) mod audit;
mod creation;
mod graph;
pub(crate) mod holder_list;
mod pages;
pub(crate) mod pin_copies;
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
use parking_lot::Mutex;

use self::holder_list::HolderQueue;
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
    holder_queue: HolderQueue,
    /// The number of the latest format version under which an audit is known to have ended.
    audited_version: Mutex<u8>,
}

impl Retention {
    pub(crate) fn new(
        environment: &Environment,
        catalog: &Arc<Catalog>,
        head_cache: &Arc<HeadCache>,
        committer: &Arc<Committer>,
    ) -> Arc<Self> {
        let retention = Arc::new(Self {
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
            holder_queue: HolderQueue::default(),
            audited_version: Mutex::default(),
        });
        retention.start_audits();
        retention
    }
}
