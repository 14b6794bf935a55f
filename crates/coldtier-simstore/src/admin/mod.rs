//! The admin API under `/_admin/`: its JSON types and a client.

mod client;
mod timing;
mod types;

pub use client::{AdminClient, AdminError};
pub use types::{
    Counters, Fault, FaultKind, LogEntry, LogPage, LogQuery, Operation, Profile, Settings, Usage,
    count_round_trips,
};
pub(crate) use types::{ListAppend, REFERENCE_NODE_COUNT};
