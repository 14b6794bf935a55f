//! Nodes change to small packets while all links lose large ones, and only then.

use std::time::Duration;

use tokio::time::timeout;

use super::assert_convergence;
use super::partial_faults::create_large_write;
use crate::cluster::harness::{TestCluster, format_address};

fn lose_large_packets(cluster: &TestCluster, node_count: usize) {
    *cluster.environment.supports_small_packets.lock() = true;
    for (source, target) in (0..node_count).flat_map(|a| (0..node_count).map(move |b| (a, b))) {
        let link = (format_address(source), format_address(target));
        cluster.environment.narrow_links.lock().extend((source != target).then_some(link));
    }
}

fn has_small_packets(cluster: &TestCluster, index: usize) -> bool {
    *cluster.get_process(index).has_small_packets.lock()
}

/// No large request has made a member change, so the joiner's coordinator must change too.
#[tokio::test(start_paused = true)]
async fn restarted_and_new_nodes_join_while_large_packets_are_lost() {
    let mut cluster = TestCluster::start(3).await;
    lose_large_packets(&cluster, 4);
    cluster.kill_node(0);
    cluster.start_nodes(0..1);
    assert_convergence(&cluster, 15).await;
    cluster.start_nodes(3..4);
    assert_convergence(&cluster, 15).await;
}

#[tokio::test(start_paused = true)]
async fn cluster_forms_although_handshakes_need_small_packets() {
    let mut cluster = TestCluster::new(0);
    lose_large_packets(&cluster, 3);
    *cluster.environment.has_large_handshakes.lock() = true;
    cluster.start_nodes(0..3);
    assert_convergence(&cluster, 30).await;
    for index in 0..3 {
        cluster.kill_node(index);
        cluster.start_nodes(index..index + 1);
        assert_convergence(&cluster, 30).await;
    }
}

#[tokio::test(start_paused = true)]
async fn join_that_fails_for_another_cause_keeps_large_packets() {
    let mut cluster = TestCluster::start(3).await;
    *cluster.environment.supports_small_packets.lock() = true;
    for (sources, targets) in [(3..4, 0..3), (0..3, 3..4)] {
        cluster.break_links(sources, targets);
        cluster.start_nodes(3..4);
        cluster.run_for(Duration::from_secs(11)).await;
        cluster.repair_links();
        assert_convergence(&cluster, 10).await;
        assert!(!(0..4).any(|index| has_small_packets(&cluster, index)));
        cluster.kill_node(3);
        cluster.wait_for_members(vec![0, 1, 2]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn requests_with_short_timeouts_reveal_the_loss_of_large_packets() {
    for timeout_ms in [100, 900] {
        let cluster = TestCluster::start(3).await;
        lose_large_packets(&cluster, 3);
        let client = cluster.create_client(1, &cluster.find_namespace(0));
        let send_write =
            || timeout(Duration::from_millis(timeout_ms), client.send_write(create_large_write()));
        let send_writes = async {
            while !has_small_packets(&cluster, 1) {
                let _ = send_write().await;
            }
        };
        let result = timeout(Duration::from_secs(8), send_writes).await;
        assert!(result.is_ok(), "the packets stay large with timeout_ms={timeout_ms}");
        client.send_write(create_large_write()).await.unwrap();
    }
}
