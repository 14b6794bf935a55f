//! Namespaces: head, commit, compaction, garbage collection and query executor.

mod config;
mod engine;
mod error;
mod name;
mod ownership;
mod types;

pub use config::EngineConfig;
pub use engine::Engine;
pub use error::{EngineError, Result};
pub use name::NamespaceName;
pub use ownership::{CommitPermit, Ownership, OwnershipError, WriteGuard};
pub use types::*;
