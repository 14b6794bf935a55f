//! The admin API under `/_admin/`: its JSON types and a client.

mod client;
mod routes;
mod types;

pub use client::{AdminClient, AdminError};
pub(crate) use types::REFERENCE_NODE_COUNT;
pub use types::{
    Counters, Fault, FaultKind, LogEntry, LogPage, LogQuery, Operation, Profile, Settings, Usage,
    count_round_trips,
};
