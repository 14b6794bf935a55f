//! Namespaces: head, commit, compaction, garbage collection and query executor.
//!
//! A namespace is one mutable object, its head, and the immutable segments that the head names.
//! Every change is a compare-and-swap of the head (`commit`), so no clock or routing decision can
//! lose a write. Leases only decide when a cached head may answer a query (`freshness`).

mod commit;
mod compaction;
mod config;
mod engine;
mod error;
mod fencing;
mod freshness;
mod head;
mod lifecycle;
mod listing;
mod lost_head;
mod maintenance;
mod markers;
mod metadata;
mod name;
mod namespace;
mod ownership;
mod query;
mod registry;
mod replication;
mod segment_writer;
mod types;
mod write;

pub use config::EngineConfig;
pub use engine::Engine;
pub use error::{EngineError, Result};
pub use head::HeadSummary;
pub use name::NamespaceName;
pub use ownership::{CommitPermit, Ownership, OwnershipError, WriteGuard};
pub use replication::preload::ActiveNamespace;
pub use replication::working_set::{SegmentObject, WorkingSet};
pub use replication::{HeadRequest, HeadUpdate, HeadVersion};
pub use types::*;
pub use write::SPLIT_UPSERTS_HINT;
