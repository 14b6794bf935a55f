//! Membership converges and then stays unchanged. All durations are virtual.

mod known_issues;
mod link_graphs;
mod partial_faults;
mod shared_outage;
mod small_packets;

use std::time::Duration;

use coldtier_runtime::{Platform, VirtualPlatform};
use coldtier_storage::keys::MAP_KEY;

use crate::cluster::environment::{ProcessState, StorageFault};
use crate::cluster::harness::{TestCluster, format_address};

/// Longer than a cycle of takeover requests.
const OBSERVATION_PERIOD: Duration = Duration::from_secs(25);

async fn assert_convergence(cluster: &TestCluster, limit_seconds: u64) {
    let elapsed = cluster.wait_until_converged().await;
    assert!(elapsed <= Duration::from_secs(limit_seconds), "converged after {elapsed:?}");
    cluster.assert_stable(Duration::from_secs(5)).await;
}

#[tokio::test(start_paused = true)]
async fn simultaneous_start_joins_in_batches() {
    let mut cluster = TestCluster::new(0);
    cluster.start_nodes(0..100);
    assert_convergence(&cluster, 3).await;
    assert!(cluster.read_map().get_epoch() <= 10, "{}", cluster.read_map().get_epoch());
}

#[tokio::test(start_paused = true)]
async fn full_restart_at_the_same_addresses_needs_no_takeover() {
    let mut cluster = TestCluster::start(30).await;
    let namespace = cluster.find_namespace(7);
    (0..30).for_each(|index| cluster.kill_node(index));
    cluster.start_nodes(0..30);
    assert_convergence(&cluster, 5).await;
    assert_eq!(cluster.find_namespace(7), namespace);
}

#[tokio::test(start_paused = true)]
async fn full_restart_with_the_same_names_at_new_addresses() {
    let mut cluster = TestCluster::start(30).await;
    cluster.break_links(30..60, 0..30);
    (0..30).for_each(|index| cluster.kill_node(index));
    (0..30).for_each(|index| cluster.start_named_node(30 + index, &format_address(index)));
    assert_convergence(&cluster, 6).await;
}

#[tokio::test(start_paused = true)]
async fn full_restart_with_new_names_takes_over() {
    let mut cluster = TestCluster::start(30).await;
    cluster.break_links(30..60, 0..30);
    (0..30).for_each(|index| cluster.kill_node(index));
    cluster.start_nodes(30..60);
    assert_convergence(&cluster, 15).await;
}

#[tokio::test(start_paused = true)]
async fn survivors_recover_from_the_loss_of_any_number_of_nodes() {
    for (node_count, lost_count) in [(2, 1), (3, 2), (30, 14), (30, 15), (30, 29)] {
        let cluster = TestCluster::start(node_count).await;
        (0..lost_count).for_each(|index| cluster.set_state(index, ProcessState::Paused));
        assert_convergence(&cluster, 15).await;
        (0..lost_count).for_each(|index| cluster.set_state(index, ProcessState::Running));
        assert_convergence(&cluster, 5).await;
    }
}

#[tokio::test(start_paused = true)]
async fn majority_side_of_a_partition_keeps_the_cluster() {
    for (node_count, minority_count) in [(3, 1), (5, 2), (21, 10)] {
        let cluster = TestCluster::start(node_count).await;
        cluster.partition_nodes(0..minority_count, minority_count..node_count);
        cluster.wait_for_members((minority_count..node_count).collect()).await;
        cluster.assert_stable(OBSERVATION_PERIOD).await;
        cluster.repair_links();
        assert_convergence(&cluster, 5).await;
    }
}

#[tokio::test(start_paused = true)]
async fn one_side_of_an_even_partition_keeps_the_cluster() {
    for side_count in [1, 5] {
        let cluster = TestCluster::start(side_count * 2).await;
        cluster.partition_nodes(0..side_count, side_count..side_count * 2);
        cluster.wait_until(|| cluster.list_members().len() == side_count).await;
        cluster.wait_for_members(cluster.list_members()).await;
        cluster.assert_stable(OBSERVATION_PERIOD).await;
        cluster.repair_links();
        assert_convergence(&cluster, 5).await;
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_cannot_be_reached_stays_evicted() {
    let cluster = TestCluster::start(5).await;
    cluster.break_links(1..5, 0..1);
    cluster.wait_for_members((1..5).collect()).await;
    cluster.assert_stable(OBSERVATION_PERIOD).await;
}

#[tokio::test(start_paused = true)]
async fn one_broken_link_evicts_nobody() {
    let cluster = TestCluster::start(3).await;
    cluster.partition_nodes(0..1, 1..2);
    cluster.assert_stable(OBSERVATION_PERIOD).await;
}

#[tokio::test(start_paused = true)]
async fn coordinator_that_reaches_both_sides_of_a_partition_evicts_nobody() {
    let cluster = TestCluster::start(7).await;
    let mut indexes = Vec::from_iter(0..7);
    indexes.sort_by_key(|&index| cluster.get_cluster(index).get_incarnation());
    for &left in &indexes[1..4] {
        for &right in &indexes[4..] {
            cluster.partition_nodes(left..left + 1, right..right + 1);
        }
    }
    cluster.assert_stable(OBSERVATION_PERIOD).await;
}

#[tokio::test(start_paused = true)]
async fn node_that_loses_storage_is_evicted_and_rejoins() {
    let cluster = TestCluster::start(3).await;
    cluster.set_storage_fault(0..1, Some(StorageFault::Refuse));
    cluster.wait_for_members(vec![1, 2]).await;
    assert!(!cluster.get_cluster(0).is_ready());
    cluster.set_storage_fault(0..1, None);
    assert_convergence(&cluster, 3).await;
}

#[tokio::test(start_paused = true)]
async fn storage_outage_or_pause_of_all_nodes_evicts_nobody() {
    let cluster = TestCluster::start(5).await;
    let epoch = cluster.read_map().get_epoch();
    cluster.set_storage_fault(0..5, Some(StorageFault::Refuse));
    cluster.run_for(Duration::from_secs(10)).await;
    // Nodes never recover at the same instant.
    cluster.set_storage_fault(0..4, None);
    cluster.run_for(Duration::from_secs(1)).await;
    cluster.set_storage_fault(0..5, None);
    assert_convergence(&cluster, 1).await;
    (0..5).for_each(|index| cluster.set_state(index, ProcessState::Paused));
    cluster.run_for(Duration::from_secs(10)).await;
    (0..5).for_each(|index| cluster.set_state(index, ProcessState::Running));
    assert_convergence(&cluster, 1).await;
    assert_eq!(cluster.read_map().get_epoch(), epoch);
}

#[tokio::test(start_paused = true)]
async fn storage_fault_of_most_nodes_evicts_nobody() {
    for (node_count, affected_count) in [(4, 2), (5, 3), (30, 20)] {
        let cluster = TestCluster::start(node_count).await;
        cluster.set_storage_fault(0..affected_count, Some(StorageFault::Hang));
        cluster.assert_stable(OBSERVATION_PERIOD).await;
        cluster.set_storage_fault(1..affected_count, None);
        cluster.assert_stable(Duration::from_millis(500)).await;
        cluster.set_storage_fault(0..1, None);
        cluster.assert_stable(Duration::from_secs(5)).await;
        assert_convergence(&cluster, 0).await;
    }
}

#[tokio::test(start_paused = true)]
async fn intermittent_map_reads_of_all_nodes_evict_at_most_a_tenth() {
    for (node_count, percent) in [(3, 90), (5, 80), (5, 95), (30, 80), (30, 90), (30, 95)] {
        let cluster = TestCluster::start(node_count).await;
        cluster.set_storage_fault(0..node_count, Some(StorageFault::Throttle { percent }));
        for _ in 0..200 {
            cluster.run_for(Duration::from_millis(250)).await;
            let evicted_count = node_count - cluster.list_members().len();
            assert!(evicted_count <= node_count / 10, "{evicted_count} of {node_count} nodes");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn storage_fault_of_a_large_minority_evicts_it_only_if_it_lasts() {
    let cluster = TestCluster::start(9).await;
    cluster.set_storage_fault(0..3, Some(StorageFault::Hang));
    cluster.assert_stable(Duration::from_secs(9)).await;
    assert!(cluster.wait_for_members((3..9).collect()).await < Duration::from_secs(7));
}

#[tokio::test(start_paused = true)]
async fn map_stays_editable_when_the_store_changes_its_etag() {
    let mut cluster = TestCluster::start(2).await;
    cluster.environment.store.put_object(MAP_KEY, cluster.read_map().encode());
    cluster.start_nodes(2..3);
    assert_convergence(&cluster, 3).await;
}

#[tokio::test(start_paused = true)]
async fn newer_process_keeps_a_duplicated_name() {
    let mut cluster = TestCluster::start(3).await;
    cluster.start_named_node(3, &format_address(0));
    cluster.wait_for_members(vec![1, 2, 3]).await;
    cluster.assert_stable(OBSERVATION_PERIOD).await;
}

#[tokio::test(start_paused = true)]
async fn simultaneous_shutdown_leaves_an_empty_map() {
    let mut cluster = TestCluster::start(10).await;
    let shut_down = async |index| {
        cluster.get_node(index).drain().await;
        cluster.get_node(index).leave().await;
    };
    futures::future::join_all((0..10).map(shut_down)).await;
    assert_eq!(cluster.read_map().get_members(), []);
    (0..10).for_each(|index| cluster.kill_node(index));
    cluster.start_nodes(10..13);
    assert_convergence(&cluster, 5).await;
}

#[tokio::test(start_paused = true)]
async fn random_faults_never_give_a_slot_two_leases() {
    for seed in 0..40 {
        let generator = VirtualPlatform::new(seed);
        let draw = |bound: usize| generator.generate_random() as usize % bound;
        let (mut cluster, node_count) = (TestCluster::new(seed), 2 + draw(6));
        cluster.start_nodes(0..node_count);
        for _ in 0..20 {
            let index = draw(node_count);
            match draw(7) {
                0 => {
                    cluster.kill_node(index);
                    cluster.start_nodes(index..index + 1);
                }
                1 => cluster.set_state(index, ProcessState::Paused),
                2 => cluster.set_storage_fault(index..index + 1, Some(StorageFault::Refuse)),
                3 => cluster.break_links(0..index, index..node_count),
                4 => cluster.partition_nodes(0..index, index..node_count),
                _ => repair_all(&cluster, node_count),
            }
            cluster.run_for(Duration::from_millis(draw(4000) as u64)).await;
        }
        repair_all(&cluster, node_count);
        // An eviction that was decided before the repair may still commit.
        cluster.run_for(Duration::from_secs(2)).await;
        assert_convergence(&cluster, 15).await;
        (0..node_count).for_each(|index| cluster.kill_node(index));
    }
}

fn repair_all(cluster: &TestCluster, node_count: usize) {
    cluster.repair_links();
    cluster.set_storage_fault(0..node_count, None);
    (0..node_count).for_each(|index| cluster.set_state(index, ProcessState::Running));
}

#[tokio::test(start_paused = true)]
#[ignore = "prints the table of journal/membership.md"]
async fn report_convergence_times() {
    for node_count in [3, 10, 100, 300, 1000] {
        for seed in 0..3 {
            let mut cluster = TestCluster::new(seed);
            cluster.slot_count = 16384;
            cluster.start_nodes(0..node_count);
            let mut times = vec![cluster.wait_until_converged().await];
            let epoch = cluster.read_map().get_epoch();
            (0..node_count).for_each(|index| cluster.kill_node(index));
            cluster.start_nodes(0..node_count);
            times.push(cluster.wait_until_converged().await);
            for lost_count in [1, node_count.div_ceil(10), node_count.div_ceil(2)] {
                (0..lost_count).for_each(|index| cluster.set_state(index, ProcessState::Paused));
                times.push(cluster.wait_until_converged().await);
                (0..lost_count).for_each(|index| cluster.set_state(index, ProcessState::Running));
                cluster.wait_until_converged().await;
                cluster.run_for(Duration::from_secs(2)).await;
            }
            println!(
                "{node_count} nodes, {epoch} edits: start, restart, lose 1, 10%, 50%: {times:?}"
            );
            (0..node_count).for_each(|index| cluster.kill_node(index));
        }
    }
}
