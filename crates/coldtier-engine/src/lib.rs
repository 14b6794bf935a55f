//! Namespaces: head, commit, compaction, garbage collection and query executor.
//!
//! A namespace is one mutable object, its head, and the immutable segments that the head names.
//! Every change is a compare-and-swap of the head (`commit`), so no clock or routing decision can
//! lose a write. Leases only decide when a cached head may answer a query (`freshness`).

mod build;
mod catalog;
mod commit;
mod compaction;
mod config;
mod engine;
mod error;
mod gc;
mod head;
mod lifecycle;
mod maintenance;
mod name;
mod namespace;
mod ordering;
mod ownership;
mod query;
mod replication;
mod retention;
mod snapshot;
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
