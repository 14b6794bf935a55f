//! Namespaces: head, commit, compaction, garbage collection and query executor.
//!
//! A namespace is one mutable object, its head, and the immutable segments that the head names.
//! Every change is a compare-and-swap of the head (`commit`), so no clock or routing decision can
//! lose a write. Leases only decide when a cached head may answer a query (`snapshot`).
//!
//! [`Engine`] constructs the components and exposes their public methods. A module imports only
//! those above it. Lower components reach `maintenance` through `namespace::observer`.
//!
//! | Module | Component | Responsibility |
//! |---|---|---|
//! | `name`, `config`, `context`, `error`, `types`, `recovery_types` | | Parameters and results |
//! | `key_ring` | `KeyRing` | The keys of encrypted namespaces |
//! | `head` | | The stored state of a namespace |
//! | `unit` | | The division of a large namespace for its queries |
//! | `cluster` | | What the engine needs from the cluster |
//! | `backup_queue` | `BackupQueue` | The changes that the backup lacks |
//! | `namespace`, `environment` | `Registry` | The in-memory state of namespaces and the node |
//! | `catalog` | `Catalog` | Heads, markers and listings in storage |
//! | `snapshot` | `HeadCache`, `SegmentReader` | Current heads and their segment data |
//! | `ordering` | `WriteOrder` | The order of overlapping writes |
//! | `build` | `SegmentWriter` | Building, merging and uploading segments |
//! | `commit` | `Committer` | Group commit |
//! | `retention` | `Retention` | The objects that pins, copies and branches use |
//! | `compaction` | `Compactor` | Background merges |
//! | `query` | `QueryService` | Queries and metadata |
//! | `write` | `Writer` | Writes of rows |
//! | `gc` | `Collector` | Garbage collection, the sweep and purges |
//! | `backup` | `Backup` | The copy in a second store, its promotion, and verification |
//! | `maintenance` | `MaintenanceScheduler` | The timers of compaction and collection |
//! | `lifecycle` | `Lifecycle` | Deletions, copies, branches and restores |
//! | `replication` | `Replicator` | Heads and cache contents on other nodes |

mod backup;
mod backup_queue;
mod build;
mod catalog;
mod cluster;
mod commit;
mod compaction;
mod config;
mod context;
mod engine;
mod environment;
mod error;
mod gc;
mod head;
mod key_ring;
mod lifecycle;
mod maintenance;
mod name;
mod namespace;
mod ordering;
mod query;
mod recovery_types;
mod replication;
mod retention;
mod snapshot;
mod types;
mod unit;
mod write;

pub use backup::promotion::{promote_backup, read_backup_status, read_version_floor};
pub use backup::source::ForeignCause;
pub use backup::store::SLOT_GROUP_COUNT;
pub use backup::verification::{VerificationOptions, Verifier};
pub use build::local::documents::SPLIT_UPSERTS_HINT;
pub use cluster::builders::{
    BuildClient, Builder, JobTarget, MergeJob, MergeOutput, UpsertJob, UpsertOutput,
};
pub use cluster::ownership::{CommitPermit, Ownership, WriteGuard};
pub use cluster::peers::{CheckpointReply, CheckpointRequest, ReplicaClient, RetentionClient};
pub use cluster::units::{Delegation, UnitClient};
pub use cluster::{ClusterFormat, ClusterServices};
pub use config::{BackupStore, EngineConfig};
pub use engine::Engine;
pub use error::{EngineError, OwnershipError, Result};
pub use head::{CheckpointSummary, HeadSummary, SegmentObject};
pub use lifecycle::{CopyOperation, CopyState};
pub use name::{InvalidNamespaceName, NamespaceName};
pub use namespace::sizes::NamespaceSize;
pub use ordering::{
    ClientProof, OrderRegistration, REORDERING_TOLERANCE, WriteArrival, WriteFraming, WriteOptions,
    WriteOrigin, WritePosition,
};
pub use query::cost::is_binding_expensive;
pub use query::held_snapshot::{HeldSnapshot, SnapshotSummary};
pub use query::worker::{UnitTask, UnitWorker, WorkerRole};
pub use recovery_types::*;
pub use replication::preload::ActiveNamespace;
pub use replication::working_set::WorkingSet;
pub use replication::{HeadRequest, HeadUpdate, HeadVersion};
pub use retention::audit::skip_audit_of_new_store;
pub use retention::pin_copies::{PinCopy, PinKey, PinState};
pub use types::*;
pub use unit::cold_search::ColdSearch;
pub use unit::scan::ScanPart;
pub use unit::{ScatteredHead, Unit, UnitObject, UnitReference, UnitSet, UnknownUnit};
pub use write::delegation::DelegatedWrite;
