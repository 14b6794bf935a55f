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
mod executor;
mod explain;
mod freshness;
mod garbage;
mod head;
mod lifecycle;
mod listing;
mod maintenance;
mod marker_sweep;
mod metadata;
mod name;
mod namespace;
mod ownership;
mod preload;
mod query;
mod query_cost;
mod query_memory;
mod read_budget;
mod recall;
mod registry;
mod replication;
mod segment_writer;
mod snapshot_pins;
mod sweep;
mod trim;
mod types;
mod working_set;
mod write;

pub use config::EngineConfig;
pub use engine::Engine;
pub use error::{EngineError, Result};
pub use head::HeadSummary;
pub use name::NamespaceName;
pub use ownership::{CommitPermit, Ownership, OwnershipError, WriteGuard};
pub use preload::ActiveNamespace;
pub use replication::{HeadRequest, HeadUpdate, HeadVersion};
pub use types::*;
pub use working_set::{SegmentObject, WorkingSet};
