//! Placement by zone and by load. All durations are virtual.

use std::time::Duration;

use coldtier_cluster::MemberProfile;
use coldtier_storage::keys::compute_slot;

use crate::cluster::environment::ProcessState;
use crate::cluster::harness::{TestCluster, format_address};
use crate::cluster::traffic::{TAIL_BYTES, Traffic, compute_query_p99};

const SECOND: Duration = Duration::from_secs(1);
const ZONE_COUNT: usize = 3;

/// Returns a cluster whose nodes take turns in the zones.
async fn start_cluster(
    seed: u64,
    node_count: usize,
    get_millicores: fn(usize) -> u32,
) -> TestCluster {
    let mut cluster = TestCluster::new(seed);
    cluster.slot_count = 32 * node_count as u16;
    cluster.configure_node = Box::new(move |config| {
        let index =
            (0..node_count).find(|&index| format_address(index) == config.cluster.name).unwrap();
        let zone = format!("zone-{}", index % ZONE_COUNT);
        config.cluster.profile = MemberProfile { zone, millicores: get_millicores(index) };
        config.engine.tail_bytes = TAIL_BYTES;
    });
    cluster.start_nodes(0..node_count);
    cluster.wait_until_converged().await;
    cluster
}

fn fail_zone(cluster: &mut TestCluster, node_count: usize, zone: usize, state: ProcessState) {
    for index in (zone..node_count).step_by(ZONE_COUNT) {
        match state {
            ProcessState::Killed => cluster.kill_node(index),
            _ => cluster.set_state(index, state),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn busy_namespaces_are_warm_at_once_after_the_loss_of_a_zone() {
    const NODE_COUNT: usize = 12;
    for state in [ProcessState::Killed, ProcessState::Paused] {
        let mut cluster = start_cluster(0, NODE_COUNT, |_| 1000).await;
        let mut traffic = Traffic::start(&cluster, 36, 0.5).await;
        traffic.run(&cluster, 45 * SECOND, true).await;
        assert!(cluster.get_counter(1, "cross_zone_bytes").await > 0);
        fail_zone(&mut cluster, NODE_COUNT, 0, state);
        traffic.entry_nodes.retain(|index| index % ZONE_COUNT != 0);
        cluster.take_requested_keys();
        let samples = traffic.run(&cluster, 10 * SECOND, true).await;
        for sample in &samples {
            assert!(sample.result.as_ref().is_ok_and(|&count| count <= 1), "{state:?}: {sample:?}");
            let limit = if sample.is_write { 5 * SECOND } else { SECOND * 3 / 4 };
            assert!(sample.get_latency() < limit, "{state:?}: {sample:?}");
        }
        assert!(compute_query_p99(&samples, 5 * SECOND) < Duration::from_millis(25), "{state:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn every_slot_is_active_five_seconds_after_a_zone_of_a_large_cluster_has_paused() {
    const NODE_COUNT: usize = 102;
    for seed in 0..3 {
        let mut cluster = start_cluster(seed, NODE_COUNT, |_| 1000).await;
        // The zone has the member that coordinates edits.
        let zone =
            cluster.read_map().get_members()[0].profile.zone["zone-".len()..].parse().unwrap();
        fail_zone(&mut cluster, NODE_COUNT, zone, ProcessState::Paused);
        let duration = cluster.wait_until_converged().await;
        assert!(duration < Duration::from_millis(4700), "seed {seed}: {duration:?}");
        (0..NODE_COUNT).for_each(|index| cluster.kill_node(index));
    }
}

/// Returns the highest utilization as a multiple of the mean, by the stored map.
fn compute_imbalance(cluster: &TestCluster, traffic: &Traffic) -> f64 {
    let map = cluster.read_map();
    let total_capacity: u32 =
        map.get_members().iter().map(|member| member.profile.millicores).sum();
    let compute_ratio = |member: &coldtier_cluster::Member| {
        let is_owned =
            |&index: &usize| map.find_owner(compute_slot(&traffic.names[index])) == Some(member);
        let share: f64 =
            (0..traffic.names.len()).filter(is_owned).map(|index| traffic.get_share(index)).sum();
        share * f64::from(total_capacity) / f64::from(member.profile.millicores)
    };
    map.get_members().iter().map(compute_ratio).fold(0.0, f64::max)
}

#[tokio::test(start_paused = true)]
async fn exchanges_bound_the_load_of_unequal_nodes_and_then_stop() {
    // A query costs 50 µs, so the traffic takes a third of the capacity.
    let cluster = start_cluster(0, 12, |index| if index % 2 == 0 { 2 } else { 4 }).await;
    let mut traffic = Traffic::start(&cluster, 150, 0.65).await;
    traffic.requests_per_second = 240;
    assert!(compute_imbalance(&cluster, &traffic) > 1.6);
    traffic.run(&cluster, 5 * SECOND, false).await;
    let samples = traffic.run(&cluster, 70 * SECOND, false).await;
    assert!(compute_query_p99(&samples, Duration::ZERO) < Duration::from_millis(25));
    let imbalance = compute_imbalance(&cluster, &traffic);
    assert!(imbalance < 1.3, "{imbalance}");
    assert!(cluster.read_map().is_balanced());
    futures::join!(traffic.run(&cluster, 20 * SECOND, false), cluster.assert_stable(20 * SECOND));
}
