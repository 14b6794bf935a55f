//! Convergence of the membership of many real processes.

use std::time::{Duration, Instant};

use coldtier_bench::client::Client;
use coldtier_bench::{Disk, LocalCluster};

use crate::support::{create_config, read_map, reserve_cluster_cores, wait_until};

const NODE_COUNT: usize = 100;
const OBSERVATION_DURATION: Duration = Duration::from_secs(10);

/// Waits until the members are exactly the nodes at `node_urls`, and are ready and balanced. Then
/// checks that the map stays unchanged, and that no running node was ever evicted.
async fn verify_convergence(
    cluster: &LocalCluster,
    node_urls: &[String],
    event: &str,
    started_at: Instant,
) {
    let client = Client::new(node_urls, None).unwrap();
    wait_until("the membership has converged", async || {
        let map = read_map(cluster).await;
        map.get_members().len() == node_urls.len()
            && map.is_balanced()
            && client.is_balanced().await.unwrap()
    })
    .await;
    let (duration, map) = (started_at.elapsed(), read_map(cluster).await);
    tokio::time::sleep(OBSERVATION_DURATION).await;

    let count_evictions = |index| {
        let path = cluster.get_data_directory().join(format!("node-{index}.log"));
        std::fs::read_to_string(path).unwrap().matches("this node was evicted").count()
    };
    let eviction_count: usize = (0..NODE_COUNT).map(count_evictions).sum();
    println!(
        "{event}: converged after {duration:.1?} at epoch {}, {eviction_count} evictions",
        map.get_epoch()
    );
    assert_eq!(eviction_count, 0);
    let later_map = read_map(cluster).await;
    assert!(
        later_map.get_members() == map.get_members() && later_map.get_slots() == map.get_slots()
    );
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "starts 100 processes; prints the times of journal/membership.md"]
async fn hundred_processes_converge_without_flapping() {
    let _reservation = reserve_cluster_cores().await;
    let mut config = create_config(NODE_COUNT, &[]);
    config.store_arguments = vec!["--profile=brief".to_owned()];
    let started_at = Instant::now();
    let mut cluster = LocalCluster::start(config).await.unwrap();
    let node_urls = cluster.get_node_urls();
    verify_convergence(&cluster, &node_urls, "simultaneous start", started_at).await;

    let started_at = Instant::now();
    cluster.restart_all_nodes(Disk::Kept).await.unwrap();
    verify_convergence(&cluster, &node_urls, "full restart", started_at).await;

    let started_at = Instant::now();
    (0..NODE_COUNT / 2).for_each(|index| cluster.kill_node(index));
    verify_convergence(&cluster, &node_urls[NODE_COUNT / 2..], "loss of half", started_at).await;
}
