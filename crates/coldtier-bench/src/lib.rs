//! Corpus generator, load generator, oracle and history checker.

mod local_cluster;
pub mod model;
pub mod oracle;
pub mod random;

pub use local_cluster::{Disk, LocalCluster, LocalClusterConfig};

/// Arguments of `coldtier bench`.
#[derive(Debug, clap::Args)]
pub struct BenchArgs {}

/// Runs `coldtier bench`.
pub async fn run(_arguments: BenchArgs) -> anyhow::Result<()> {
    anyhow::bail!("no workload is implemented yet")
}
