//! Regression tests from public bug reports against other search engines and storage engines. Each
//! test cites the report.

mod consistency;
mod resources;
mod search;

use std::time::Duration;

use coldtier_server::NodeConfig;
use tokio::time::sleep;

use crate::cluster::harness::{Client, TestCluster};

const NODE_COUNT: usize = 3;
const NAMESPACE: &str = "reported";
/// Longer than the delay after which an idle namespace is compacted.
const SETTLE_DURATION: Duration = Duration::from_secs(10);

/// Where the rows are when a test queries them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Layout {
    /// Only in the head, which is the commit log.
    Log,
    /// In compacted segment objects.
    Indexed,
    /// In compacted segment objects, and no node has cached them.
    Cold,
}

impl Layout {
    const ALL: [Self; 3] = [Self::Log, Self::Indexed, Self::Cold];

    fn configure_node(self, config: &mut NodeConfig) {
        config.engine.tail_bytes = if self == Self::Log { 64 << 20 } else { 1 };
    }

    /// Returns a cluster, and a client of [`NAMESPACE`].
    async fn start_cluster(self) -> (TestCluster, Client) {
        println!("layout {self:?}");
        let configure_node = move |config: &mut NodeConfig| self.configure_node(config);
        let cluster = TestCluster::start_configured(NODE_COUNT, configure_node).await;
        let client = cluster.create_client(0, NAMESPACE);
        (cluster, client)
    }

    /// Brings the written rows into this layout.
    async fn prepare_queries(self, cluster: &mut TestCluster) {
        if self != Self::Log {
            sleep(SETTLE_DURATION).await;
        }
        if self == Self::Cold {
            cluster.restart_all_nodes().await;
        }
        let is_segment = |key: &String| {
            !key.ends_with("/head")
                && !key.starts_with('x')
                && !key.contains("/checkpoints-")
                && !coldtier_storage::keys::is_permanent_key(key)
        };
        assert_eq!(cluster.list_data_keys().iter().any(is_segment), self != Self::Log);
    }
}

/// Returns a write that upserts `ids` without attributes.
fn build_upsert(ids: impl IntoIterator<Item = u64>) -> serde_json::Value {
    serde_json::json!({"upsert_columns": {"id": Vec::from_iter(ids)}})
}
