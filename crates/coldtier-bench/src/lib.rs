//! Corpus generator, load generator and oracle. See `docs/benchmarks.md`.
//!
//! This crate is a client of the HTTP API and of the simulated store's admin API. It shares no
//! code with the index, so that its oracle is an independent check.
//!
//! A workload loads a [`corpus`] into the `target` cluster and sends [`queries`] or mixed
//! [`traffic`] through a `driver`, which records a [`history`]. After the timed phase, the
//! [`checker`] compares that history with the [`oracle`].

mod affinity;
mod arguments;
pub mod checker;
mod cli;
pub mod client;
pub mod consistency;
pub mod corpus;
mod delay_proxy;
mod driver;
pub mod history;
mod loader;
mod local_cluster;
pub mod model;
pub mod oracle;
mod progress;
pub mod queries;
pub mod random;
mod read_back;
pub mod statistics;
mod stores;
pub mod summary;
mod table;
mod target;
pub mod traffic;
mod workloads;

pub use affinity::NodeCores;
pub use cli::{BenchArgs, run};
pub use local_cluster::{Disk, LocalCluster, LocalClusterConfig};

/// Runs `work` on a blocking thread, and propagates its panic.
async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(|error| error.try_into_panic()) {
        Ok(value) => value,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down, and will drop this future.
        Err(Err(_)) => std::future::pending().await,
    }
}
