//! A simulated S3 server: durable objects behind the latency, bandwidth and request limits of
//! object storage, with request accounting and fault injection. See `docs/simulated-store.md`.
//!
//! `store` keeps the objects, `s3` maps the protocol onto it, `simulation` decides each request's
//! timing and fate, and `service` runs a request through all three.

pub mod admin;
mod s3;
mod server;
mod service;
mod simulation;
mod store;

pub use admin::{
    AdminClient, AdminError, Counters, Fault, FaultKind, LogEntry, LogPage, LogQuery, Operation,
    Profile, Settings, Usage, count_round_trips,
};
pub use server::{SimstoreArgs, SimulatedStore, StartError, run};
pub use simulation::SharedLink;
