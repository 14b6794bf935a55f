//! The cost of membership in large clusters. All durations are virtual.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::cluster::environment::ProcessState;
use crate::cluster::harness::{TestCluster, format_address};

/// What one event has cost, including the heartbeats during it.
#[derive(Debug)]
struct Cost {
    event: &'static str,
    duration: Duration,
    edit_count: u64,
    map_bytes: usize,
    message_count: u64,
    /// The most peers that one node has sent to. Each is a connection of its control thread.
    peer_count_max: usize,
}

async fn measure_cost(
    cluster: &mut TestCluster,
    event: &'static str,
    run_event: impl AsyncFnOnce(&mut TestCluster),
) -> Cost {
    let has_map = !cluster.environment.store.list_keys().is_empty();
    let old_epoch = if has_map { cluster.read_map().get_epoch() } else { 0 };
    *cluster.environment.control_traffic.lock() = Default::default();
    let started_at = Instant::now();
    run_event(cluster).await;
    cluster.wait_until_converged().await;
    let traffic = cluster.environment.control_traffic.lock();
    let counts_by_source = traffic.message_counts.values();
    Cost {
        event,
        duration: started_at.elapsed(),
        edit_count: cluster.read_map().get_epoch() - old_epoch,
        map_bytes: traffic.map_bytes,
        message_count: counts_by_source.clone().flat_map(|counts| counts.values()).sum(),
        peer_count_max: counts_by_source.map(|counts| counts.len()).max().unwrap(),
    }
}

/// Returns the costs of a start, a kill, a broken link, a deploy, an isolation and a loss of 10%.
async fn measure_events(node_count: usize, slot_count: u16) -> [Cost; 6] {
    let cluster = &mut TestCluster::new(0);
    cluster.slot_count = slot_count;
    let find_node_index = |cluster: &TestCluster, member_index: usize| {
        let address = cluster.read_map().get_members()[member_index].address.clone();
        (0..node_count).find(|&index| format_address(index) == address).unwrap()
    };
    let break_link = async |cluster: &mut TestCluster| {
        let [observer, observed] = [10, 11].map(|index| find_node_index(cluster, index));
        cluster.partition_nodes(observer..observer + 1, observed..observed + 1);
        cluster.assert_stable(Duration::from_secs(5)).await;
        cluster.repair_links();
        cluster.assert_stable(Duration::from_secs(2)).await;
    };
    let deploy = async |cluster: &mut TestCluster| {
        for index in 1..4 {
            cluster.get_node(index).drain().await;
            cluster.get_node(index).leave().await;
            cluster.kill_node(index);
            cluster.start_nodes(index..index + 1);
            cluster.wait_until_converged().await;
        }
    };
    let isolate_member = async |cluster: &mut TestCluster| {
        let index = find_node_index(cluster, node_count - 2);
        cluster.partition_nodes(index..index + 1, 0..node_count);
        cluster.run_for(Duration::from_secs(7)).await;
        cluster.repair_links();
    };
    let pause_tenth = async |cluster: &mut TestCluster| {
        (1..=node_count / 10).for_each(|index| cluster.set_state(index, ProcessState::Paused));
    };
    let costs = [
        measure_cost(cluster, "start", async |cluster| cluster.start_nodes(0..node_count)).await,
        measure_cost(cluster, "kill", async |cluster| cluster.kill_node(0)).await,
        measure_cost(cluster, "broken link", break_link).await,
        measure_cost(cluster, "deploy of 3 nodes", deploy).await,
        measure_cost(cluster, "isolation", isolate_member).await,
        measure_cost(cluster, "loss of 10%", pause_tenth).await,
    ];
    (1..node_count).for_each(|index| cluster.kill_node(index));
    costs
}

#[tokio::test(start_paused = true)]
async fn change_of_one_node_costs_each_node_a_bounded_amount() {
    const NODE_COUNT: usize = 120;
    // As with 1,000 nodes and the default slot count, each node has 16 slots.
    let [_, costs @ .., _] = measure_events(NODE_COUNT, 16 * NODE_COUNT as u16).await;
    for cost in costs {
        assert!(cost.peer_count_max < 105, "{cost:?}");
        // A hedge or a refresh can repeat a read.
        assert!(cost.map_bytes <= cost.edit_count as usize * NODE_COUNT * 5000, "{cost:?}");
    }
}

/// Returns the costs of a start, a restart and a loss of 10%, if the store sends the map at
/// `map_bandwidth` bytes per second. The processes start within 3 s.
async fn measure_large_edits(node_count: usize, map_bandwidth: f64) -> [Cost; 3] {
    let cluster = &mut TestCluster::new(0);
    cluster.slot_count = 16384;
    *cluster.environment.map_bandwidth.lock() = Some(map_bandwidth);
    let start_nodes = async |cluster: &mut TestCluster| {
        for index in 0..node_count {
            cluster.start_nodes(index..index + 1);
            sleep(Duration::from_secs(3) / node_count as u32).await;
        }
    };
    let restart_nodes = async |cluster: &mut TestCluster| {
        (0..node_count).for_each(|index| cluster.kill_node(index));
        start_nodes(cluster).await;
    };
    let kill_tenth = async |cluster: &mut TestCluster| {
        (0..node_count / 10).for_each(|index| cluster.kill_node(index));
    };
    let costs = [
        measure_cost(cluster, "congested start", start_nodes).await,
        measure_cost(cluster, "congested restart", restart_nodes).await,
        measure_cost(cluster, "congested loss of 10%", kill_tenth).await,
    ];
    (node_count / 10..node_count).for_each(|index| cluster.kill_node(index));
    costs
}

#[tokio::test(start_paused = true)]
async fn cluster_converges_although_its_map_downloads_outlast_a_lease() {
    const NODE_COUNT: usize = 100;
    const DOWNLOAD_BYTES: usize = NODE_COUNT * 60_000;
    // A lease has 1.5 s left when a poll starts.
    let map_bandwidth = DOWNLOAD_BYTES as f64 / 1.5;
    let [start, restart, loss] = measure_large_edits(NODE_COUNT, map_bandwidth).await;
    assert!(start.map_bytes < 12 * DOWNLOAD_BYTES, "{start:?}");
    assert!(restart.map_bytes < 5 * DOWNLOAD_BYTES, "{restart:?}");
    assert!(loss.map_bytes < DOWNLOAD_BYTES / 2, "{loss:?}");
}

#[tokio::test(start_paused = true)]
#[ignore = "prints the table of journal/thousand-nodes.md"]
async fn report_membership_costs() {
    for node_count in [300, 1000] {
        let costs = measure_events(node_count, 16384).await;
        for cost in costs.into_iter().chain(measure_large_edits(node_count, 60e6).await) {
            let Cost { event, duration, edit_count, map_bytes, message_count, peer_count_max } =
                cost;
            println!(
                "{node_count} nodes, {event}: {duration:?}, {edit_count} edits, {:.1} MB of maps, \
                 {message_count} messages, up to {peer_count_max} peers",
                map_bytes as f64 / 1e6
            );
        }
    }
}
