//! The cluster under test: given by URLs, or started on this machine.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use coldtier_simstore::Profile;
use futures::future::try_join_all;
use serde::Serialize;

use crate::affinity::NodeCores;
use crate::client::Client;
use crate::local_cluster::{Disk, LocalCluster, LocalClusterConfig};
use crate::stores::{StoreUsage, Stores};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const BALANCE_TIMEOUT: Duration = Duration::from_secs(120);
/// Among hundreds of machines one is often slow, so a remote cluster is then measured as it is.
const REMOTE_BALANCE_TIMEOUT: Duration = Duration::from_secs(10);
const OPERATOR_TIMEOUT: Duration = Duration::from_secs(600);

/// Selects the cluster under test.
#[derive(Clone, Debug, Serialize, clap::Args)]
#[command(next_help_heading = "Cluster")]
pub(crate) struct TargetArgs {
    /// Base URLs of the nodes, comma-separated. Without them, a local cluster is started.
    #[arg(long, value_delimiter = ',')]
    pub url: Vec<String>,
    /// Endpoints of the simulated store's shards, for request counts and --profile.
    #[arg(long, value_delimiter = ',', requires = "url")]
    pub store_url: Vec<String>,
    /// API key with write and admin access.
    #[arg(long, hide_env_values = true)]
    #[serde(skip)]
    pub api_key: Option<String>,
    /// Store profile to set before measuring. A local store starts with `brief`.
    #[arg(long, value_enum)]
    pub profile: Option<Profile>,
    /// Nodes of the local cluster.
    #[arg(long, default_value_t = 3, conflicts_with = "url")]
    #[arg(value_parser = value_parser!(u16).range(1..))]
    pub nodes: u16,
    /// Zones of the local cluster. The nodes take turns in them.
    #[arg(long, default_value_t = 1, conflicts_with = "url")]
    #[arg(value_parser = value_parser!(u16).range(1..))]
    pub zones: u16,
    /// See [`LocalClusterConfig::has_peer_proxy`].
    #[arg(skip)]
    pub has_peer_proxy: bool,
    /// Argument for each local node, such as --node-arg=--threads=2; may repeat.
    #[arg(long, allow_hyphen_values = true, conflicts_with = "url")]
    pub node_arg: Vec<String>,
    /// Argument for the local store, such as --store-arg=--bucket-bandwidth=300; may repeat.
    #[arg(long, allow_hyphen_values = true, conflicts_with = "url")]
    pub store_arg: Vec<String>,
    /// Buckets of the local cluster, comma-separated.
    #[arg(long, value_delimiter = ',', conflicts_with = "url")]
    #[arg(default_value = "coldtier")]
    pub buckets: Vec<String>,
    /// Confines each local node to this many cores of its own; needs `taskset`.
    #[arg(long, conflicts_with = "url")]
    #[arg(value_parser = value_parser!(u16).range(1..))]
    pub cores_per_node: Option<u16>,
    /// Confines all local nodes together to this many cores; needs `taskset`.
    #[arg(long, env = "COLDTIER_SHARED_CORES", conflicts_with_all = ["url", "cores_per_node"])]
    #[arg(value_parser = value_parser!(u16).range(1..))]
    pub shared_cores: Option<u16>,
    /// Keeps the local cluster's store, caches and logs here instead of a temporary directory.
    #[arg(long, conflicts_with = "url")]
    pub data_dir: Option<PathBuf>,
    /// Runs the local cluster from this `coldtier` binary instead of the current one.
    #[arg(long, conflicts_with = "url")]
    pub executable: Option<PathBuf>,
    /// Starts the local nodes from this older `coldtier` binary, so that each restart upgrades one.
    #[arg(long, conflicts_with = "url")]
    pub upgrade_from: Option<PathBuf>,
}

impl TargetArgs {
    /// Returns the number of nodes in the cluster.
    pub(crate) fn count_nodes(&self) -> usize {
        if self.url.is_empty() { self.nodes.into() } else { self.url.len() }
    }
}

/// What the cluster has used.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Resources {
    /// User and system time, summed over the nodes.
    pub node_cpu_seconds: f64,
    /// Absent if the store's endpoints are not known.
    pub store_usage: Option<StoreUsage>,
}

/// Clients of the cluster under test, and its processes if they are local.
pub(crate) struct Target {
    /// The nodes.
    pub client: Client,
    /// The store's shards; empty if their endpoints are not known.
    pub stores: Stores,
    /// The processes, unless `--url` was given.
    pub local_cluster: Option<LocalCluster>,
    arguments: TargetArgs,
}

impl Target {
    /// Starts a local cluster if there are no URLs, and waits until the nodes are balanced.
    pub(crate) async fn open(arguments: &TargetArgs) -> Result<Self> {
        let (mut node_urls, mut store_urls) = (arguments.url.clone(), arguments.store_url.clone());
        let mut local_cluster = None;
        if node_urls.is_empty() {
            let executable = arguments.executable.clone().map_or_else(std::env::current_exe, Ok)?;
            let config = LocalClusterConfig {
                initial_executable: arguments.upgrade_from.clone(),
                data_directory: arguments.data_dir.clone(),
                store_arguments: arguments.store_arg.clone(),
                stores: arguments.buckets.iter().map(|name| format!("s3://{name}")).collect(),
                zone_count: arguments.zones.into(),
                has_peer_proxy: arguments.has_peer_proxy,
                node_arguments: arguments.node_arg.clone(),
                node_cores: (arguments.cores_per_node.map(usize::from).map(NodeCores::PerNode))
                    .or(arguments.shared_cores.map(usize::from).map(NodeCores::Shared)),
                ..LocalClusterConfig::new(executable, arguments.nodes.into())
            };
            let cluster = local_cluster.insert(LocalCluster::start(config).await?);
            (node_urls, store_urls) = (cluster.get_node_urls(), vec![cluster.get_store_url()]);
        }
        ensure!(
            arguments.profile.is_none() || !store_urls.is_empty(),
            "--profile needs --store-url"
        );
        let client = Client::new(&node_urls, arguments.api_key.as_deref())?;
        if local_cluster.is_some() {
            ensure!(
                wait_until_balanced(&client, BALANCE_TIMEOUT).await?,
                "the nodes did not form a balanced cluster within {BALANCE_TIMEOUT:?}"
            );
        } else if !wait_until_balanced(&client, REMOTE_BALANCE_TIMEOUT).await? {
            eprintln!("warning: a node is slow or not ready, or the slots are not balanced");
        }
        let stores = Stores::new(&store_urls)?;
        Ok(Self { client, stores, local_cluster, arguments: arguments.clone() })
    }

    /// Reports whether the cluster's data is deleted when this process ends.
    pub(crate) fn is_temporary(&self) -> bool {
        self.local_cluster.is_some() && self.arguments.data_dir.is_none()
    }

    /// Returns the length of the nodes' `--store` list. A remote shard has one bucket.
    pub(crate) fn count_buckets(&self) -> Result<usize> {
        let TargetArgs { url, store_url, buckets, .. } = &self.arguments;
        let bucket_count = if url.is_empty() { buckets.len() } else { store_url.len() };
        ensure!(bucket_count > 0, "the fleet corpus needs one --store-url for each bucket");
        Ok(bucket_count)
    }

    /// Sets `--profile` on the store.
    pub(crate) async fn apply_profile(&self) -> Result<()> {
        let Some(profile) = self.arguments.profile else { return Ok(()) };
        self.set_profile(profile).await
    }

    /// Sets `profile` on the store, scaled to the cluster's node count.
    pub(crate) async fn set_profile(&self, profile: Profile) -> Result<()> {
        let node_count = NonZeroU32::try_from(u32::try_from(self.client.get_node_count())?)?;
        self.stores.set_profile(profile, node_count).await
    }

    /// Returns the CPU time and storage requests since the processes started.
    pub(crate) async fn measure_resources(&self) -> Result<Resources> {
        Ok(Resources {
            node_cpu_seconds: self
                .client
                .get_node_cpu_seconds()
                .await
                .context("reading metrics")?,
            store_usage: self.stores.get_usage().await?,
        })
    }

    /// Returns the CPU time and storage requests since an `earlier` reading.
    pub(crate) async fn measure_resources_since(&self, earlier: Resources) -> Result<Resources> {
        let Resources { node_cpu_seconds, store_usage } = self.measure_resources().await?;
        Ok(Resources {
            node_cpu_seconds: node_cpu_seconds - earlier.node_cpu_seconds,
            store_usage: store_usage.zip(earlier.store_usage).map(|(a, b)| a.subtract_usage(b)),
        })
    }

    /// Kills all nodes and restarts them with empty disks. For remote nodes, waits until the
    /// operator has done so.
    pub(crate) async fn restart_with_empty_disks(&mut self) -> Result<()> {
        if let Some(cluster) = &mut self.local_cluster {
            return cluster.restart_all_nodes(Disk::Empty).await;
        }
        eprintln!("Kill all nodes now, and restart them with empty cache directories.");
        let restarts = (0..self.client.get_node_count()).map(|index| self.wait_for_restart(index));
        try_join_all(restarts).await.map(drop)
    }

    async fn wait_for_restart(&self, node_index: usize) -> Result<()> {
        let deadline = Instant::now() + OPERATOR_TIMEOUT;
        for expected_readiness in [false, true] {
            while self.client.is_ready(node_index).await != expected_readiness {
                deadline.checked_duration_since(Instant::now()).with_context(|| {
                    format!("node {node_index} was not restarted within {OPERATOR_TIMEOUT:?}")
                })?;
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(())
    }
}

/// Returns false after `timeout`, or the error if the last reading of the nodes' status failed.
async fn wait_until_balanced(client: &Client, timeout: Duration) -> Result<bool> {
    let deadline = Instant::now() + timeout;
    loop {
        let result = client.is_balanced().await.context("reading the nodes' status");
        if matches!(result, Ok(true)) || Instant::now() >= deadline {
            return result;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
