//! Whichever links are broken, the nodes that stay members can write to each other.

use std::time::Duration;

use coldtier_runtime::{Platform, VirtualPlatform};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::OBSERVATION_PERIOD;
use crate::cluster::harness::TestCluster;

/// Returns all pairs of a source and another target.
fn list_links(node_count: usize) -> impl Iterator<Item = (usize, usize)> {
    let pairs =
        (0..node_count).flat_map(move |source| (0..node_count).map(move |target| (source, target)));
    pairs.filter(|(source, target)| source != target)
}

/// Returns a cluster in which the one-way `links` have just been broken.
async fn start_with_broken_links(
    seed: u64,
    node_count: usize,
    links: impl Iterator<Item = (usize, usize)>,
) -> TestCluster {
    let mut cluster = TestCluster::new(seed);
    cluster.start_nodes(0..node_count);
    cluster.wait_until_converged().await;
    links.for_each(|(source, target)| cluster.break_links(source..source + 1, target..target + 1));
    cluster
}

/// Asserts that a write through each member to each member succeeds, unless one of them is evicted
/// first, and that all nodes rejoin after the repair.
async fn assert_recovery(cluster: TestCluster, case: &str) {
    cluster.run_for(OBSERVATION_PERIOD).await;
    let members = cluster.list_members();
    assert!(!members.is_empty(), "{case}");
    let write_until_success = async |entry: usize, owner: usize| {
        let slot_owner = Some(cluster.get_cluster(owner).get_incarnation());
        if !cluster.read_map().get_slots().iter().any(|slot| slot.owner == slot_owner) {
            return;
        }
        let client = cluster.create_client(entry, &cluster.find_namespace(owner));
        while client.write_value(1).await.is_err() && cluster.list_members().contains(&entry) {
            sleep(Duration::from_millis(200)).await;
        }
    };
    let write_to_all = async |entry: usize| {
        for &owner in &members {
            let result = timeout(OBSERVATION_PERIOD * 2, write_until_success(entry, owner)).await;
            assert!(
                result.is_ok(),
                "{case}: {entry} does not reach {owner} of {:?}",
                cluster.list_members()
            );
        }
    };
    join_all(members.iter().map(|&entry| write_to_all(entry))).await;
    cluster.repair_links();
    cluster.wait_until_converged().await;
}

#[tokio::test(start_paused = true)]
async fn writes_pass_through_a_chain_of_groups_with_single_links() {
    let layouts = [(2, 3), (2, 4), (3, 3), (2, 7), (4, 3), (8, 1)];
    for (seed, (group_count, group_size)) in (0..).zip(layouts) {
        let node_count = group_count * group_size;
        let links = list_links(node_count).filter(|&(source, target): &(usize, usize)| {
            source / group_size != target / group_size && source.abs_diff(target) > 1
        });
        let cluster = start_with_broken_links(seed, node_count, links).await;
        assert_recovery(cluster, &format!("{group_count} groups of {group_size}")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn writes_resume_if_half_of_the_nodes_accept_no_connections() {
    for node_count in [3, 4, 5, 6, 9] {
        let links = list_links(node_count).filter(|&(_, target)| target >= node_count / 2);
        let cluster = start_with_broken_links(0, node_count, links).await;
        let elapsed = cluster.wait_for_members((0..node_count / 2).collect()).await;
        assert!(elapsed < OBSERVATION_PERIOD, "{node_count} nodes: {elapsed:?}");
        assert_recovery(cluster, &format!("{node_count} nodes")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn nodes_that_cannot_connect_to_any_peer_do_not_take_over() {
    for seed in 0..4 {
        let links = list_links(4).filter(|&(source, _)| source < 2);
        let cluster = start_with_broken_links(seed, 4, links).await;
        cluster.wait_for_members(vec![2, 3]).await;
        cluster.assert_stable(OBSERVATION_PERIOD).await;
    }
}

#[tokio::test(start_paused = true)]
async fn writes_resume_with_any_broken_links_between_three_nodes() {
    for mask in 0..64 {
        let links = list_links(3).enumerate().filter(|(index, _)| mask >> index & 1 == 1);
        let cluster = start_with_broken_links(0, 3, links.map(|(_, link)| link)).await;
        assert_recovery(cluster, &format!("links {mask:06b}")).await;
    }
}

#[tokio::test(start_paused = true)]
async fn writes_resume_with_random_broken_links() {
    for seed in 0..20 {
        let generator = VirtualPlatform::new(seed);
        let (node_count, broken_percent) = (4 + seed as usize % 5, 40 + seed % 4 * 15);
        let links =
            list_links(node_count).filter(|_| generator.generate_random() % 100 < broken_percent);
        let cluster = start_with_broken_links(seed, node_count, links).await;
        assert_recovery(cluster, &format!("seed {seed}")).await;
    }
}
