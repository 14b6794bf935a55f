//! A simulated S3 server: durable objects behind the latency, bandwidth and request limits of
//! object storage, with request accounting and fault injection. See `docs/simulated-store.md`.

pub mod admin;
mod server;

pub use admin::{
    AdminClient, AdminError, Counters, Fault, FaultKind, LogEntry, LogPage, LogQuery, Operation,
    Profile, Settings, Usage, count_round_trips,
};
pub use server::{SimstoreArgs, SimulatedStore, StartError, run};
