//! Injects one failure into a local cluster, and repairs it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use coldtier_simstore::admin::{Fault, FaultKind};
use coldtier_storage::keys::MAP_KEY;
use coldtier_storage::{Backend, BucketRouter, MemoryBackend};
use serde::Serialize;

use crate::local_cluster::{Disk, LocalCluster};
use crate::target::TargetArgs;

/// A starved node runs for the first duration after each pause of the second.
const RUN_DURATION: Duration = Duration::from_millis(10);
const PAUSE_DURATION: Duration = Duration::from_millis(90);

/// The busy processes on each core of a node with contention.
const COMPETITOR_COUNT: usize = 9;

const STORE_DELAY_MS: u64 = 700;
const PEER_DELAY: Duration = Duration::from_millis(30);

/// A failure of a node, of its zone, or of a bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub(crate) enum Failure {
    /// The node runs for 10 of each 100 ms.
    Starvation,
    /// Nine busy processes share each of the node's cores; needs --cores-per-node.
    Contention,
    /// The node's storage requests take 700 ms longer.
    StoreLink,
    /// The connections from peers to the node take 30 ms each way.
    PeerLink,
    /// The node is killed.
    KillNode,
    /// The node is paused.
    PauseNode,
    /// The node's zone is killed; needs --zones.
    KillZone,
    /// The node's zone is paused; needs --zones.
    PauseZone,
    /// The bucket of the routing map is unreachable; needs several --buckets.
    MapBucket,
    /// The next bucket is unreachable.
    DataBucket,
}

/// Returns the index of the bucket of `key`.
pub(super) fn select_bucket(arguments: &TargetArgs, key: &str) -> usize {
    let create_bucket = |_| Arc::new(MemoryBackend::default()) as Arc<dyn Backend>;
    BucketRouter::new(arguments.buckets.iter().map(create_bucket).collect()).select_bucket(key)
}

impl Failure {
    /// Returns whether `arguments` describe a cluster in which this failure can happen.
    pub(super) fn is_applicable(self, arguments: &TargetArgs) -> bool {
        match self {
            Self::Contention => arguments.cores_per_node.is_some(),
            Self::KillZone | Self::PauseZone => arguments.zones > 1,
            Self::MapBucket | Self::DataBucket => arguments.buckets.len() > 1,
            _ => true,
        }
    }

    pub(super) fn list_failed_nodes(self, arguments: &TargetArgs) -> Vec<usize> {
        match self {
            Self::MapBucket | Self::DataBucket => Vec::new(),
            Self::KillZone | Self::PauseZone => {
                (0..arguments.count_nodes()).step_by(arguments.zones.into()).collect()
            }
            // Each kind of slowness has its own node, since a relapse prolongs a demotion.
            Self::Starvation => vec![1],
            Self::Contention => vec![2],
            Self::StoreLink => vec![arguments.count_nodes() - 1],
            Self::PeerLink | Self::KillNode | Self::PauseNode => vec![0],
        }
    }

    pub(super) fn find_failed_bucket(self, arguments: &TargetArgs) -> Option<usize> {
        let offset = [Self::MapBucket, Self::DataBucket].iter().position(|&other| other == self)?;
        Some((select_bucket(arguments, MAP_KEY) + offset) % arguments.buckets.len())
    }

    /// Keeps the failure in place for `duration`.
    pub(super) async fn inject_failure(
        self,
        cluster: &mut LocalCluster,
        arguments: &TargetArgs,
        duration: Duration,
    ) -> Result<()> {
        let (nodes, end) = (self.list_failed_nodes(arguments), tokio::time::sleep(duration));
        match self {
            Self::Starvation => {
                while tokio::time::Instant::now() < end.deadline() {
                    cluster.pause_node(nodes[0])?;
                    tokio::time::sleep(PAUSE_DURATION).await;
                    cluster.resume_node(nodes[0])?;
                    tokio::time::sleep(RUN_DURATION).await;
                }
            }
            Self::Contention => {
                let core_count = arguments.cores_per_node.context("expected --cores-per-node")?;
                let count = COMPETITOR_COUNT * usize::from(core_count);
                let _competitors = cluster.start_competitors(nodes[0], count)?;
                end.await;
            }
            Self::PeerLink => {
                cluster.set_peer_delay(PEER_DELAY);
                end.await;
                cluster.set_peer_delay(Duration::ZERO);
            }
            Self::KillNode | Self::KillZone => {
                // A kill waits for the exit, and the nodes must stop together.
                nodes.iter().try_for_each(|&index| cluster.pause_node(index))?;
                tokio::task::block_in_place(|| {
                    nodes.iter().for_each(|&index| cluster.kill_node(index))
                });
                end.await;
            }
            Self::PauseNode | Self::PauseZone => {
                nodes.iter().try_for_each(|&index| cluster.pause_node(index))?;
                end.await;
                nodes.iter().try_for_each(|&index| cluster.resume_node(index))?;
            }
            Self::StoreLink | Self::MapBucket | Self::DataBucket => {
                let fault = match self.find_failed_bucket(arguments) {
                    Some(index) => Fault {
                        bucket: Some(arguments.buckets[index].clone()),
                        ..Fault::new(FaultKind::Outage)
                    },
                    None => Fault {
                        access_key_id: Some(format!("node-{}", nodes[0])),
                        ..Fault::new(FaultKind::Delay { delay_ms: STORE_DELAY_MS })
                    },
                };
                let store = cluster.create_store_client()?;
                store.set_faults(&[fault]).await?;
                end.await;
                store.set_faults(&[]).await?;
            }
        }
        cluster.restart_stopped_nodes(Disk::Kept).await
    }
}
