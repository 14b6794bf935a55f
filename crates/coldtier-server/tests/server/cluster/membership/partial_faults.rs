//! Writes resume, dead nodes leave and new ones join while a partial fault lasts.

use std::ops::Range;
use std::time::Duration;

use axum::extract::Request;
use axum::middleware::Next;
use coldtier_runtime::{Platform, VirtualPlatform};
use futures::future::join_all;
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::OBSERVATION_PERIOD;
use crate::cluster::environment::{PACKET_BYTES, ProcessState, StorageFault};
use crate::cluster::harness::{TestCluster, format_address};
use crate::cluster::routing::peer_authentication::add_proxy;

/// Returns the node indexes in the order of the map, whose first member coordinates.
fn list_indexes_in_map_order<const N: usize>(cluster: &TestCluster) -> [usize; N] {
    let mut indexes = std::array::from_fn(|index| index);
    indexes.sort_by_key(|&index| cluster.get_cluster(index).get_incarnation());
    indexes
}

fn break_link(cluster: &TestCluster, source: usize, target: usize) {
    cluster.break_links(source..source + 1, target..target + 1);
}

/// Writes through each of `indexes` to a namespace of each.
async fn assert_all_writes_succeed(cluster: &TestCluster, indexes: &[usize]) {
    // A demoted node owns no namespace later on.
    let names = Vec::from_iter(indexes.iter().map(|&owner| cluster.find_namespace(owner)));
    for (owner, name) in indexes.iter().zip(&names) {
        for &entry in indexes {
            let client = cluster.create_client(entry, name);
            assert_eq!(client.write_value(entry as u64).await, Ok(()), "{entry} to {owner}");
            assert_eq!(client.read_value().await, Ok(entry as u64));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn writes_pass_around_a_broken_link() {
    for (node_count, is_two_way) in [(3, true), (3, false), (12, true), (12, false)] {
        let cluster = TestCluster::start(node_count).await;
        let map = cluster.read_map();
        break_link(&cluster, 0, 1);
        if is_two_way {
            break_link(&cluster, 1, 0);
        }
        for _ in 0..2 {
            assert_all_writes_succeed(&cluster, &[0, 1, 2]).await;
            cluster.run_for(OBSERVATION_PERIOD).await;
        }
        assert_eq!(cluster.read_map().get_members(), map.get_members());
    }
}

#[tokio::test(start_paused = true)]
async fn dead_node_is_evicted_despite_a_broken_link_of_the_coordinator() {
    let mut cluster = TestCluster::start(4).await;
    let [first, second, third, killed] = list_indexes_in_map_order(&cluster);
    cluster.partition_nodes(first..first + 1, second..second + 1);
    cluster.run_for(Duration::from_secs(3)).await;
    cluster.kill_node(killed);
    assert!(cluster.wait_until_converged().await < Duration::from_secs(5));
    assert_all_writes_succeed(&cluster, &[first, second, third]).await;
}

#[tokio::test(start_paused = true)]
async fn node_joins_although_one_member_cannot_reach_it() {
    for source in 0..3 {
        let mut cluster = TestCluster::start(3).await;
        break_link(&cluster, source, 3);
        cluster.start_nodes(3..4);
        assert!(cluster.wait_until_converged().await < Duration::from_secs(8));
        cluster.assert_stable(OBSERVATION_PERIOD).await;
    }
}

#[tokio::test(start_paused = true)]
async fn slow_links_fail_no_write_and_evict_nobody() {
    let cases = [(1, 300), (1, 600), (3, 600), (3, 700)];
    let cases = cases.into_iter().flat_map(|case| [(case, false), (case, true)]);
    for ((slow_count, round_trip_ms), may_demote) in cases {
        let mut cluster = match may_demote {
            true => TestCluster::start(3).await,
            false => TestCluster::start_with_large_first_node(3).await,
        };
        let map = cluster.read_map();
        for index in 0..slow_count {
            add_proxy(&cluster, index, move |request: Request, next: Next| async move {
                sleep(Duration::from_millis(round_trip_ms / 2)).await;
                let response = next.run(request).await;
                sleep(Duration::from_millis(round_trip_ms / 2)).await;
                response
            });
        }
        assert_all_writes_succeed(&cluster, &[0, 1, 2]).await;
        let mut members = cluster.read_map().get_members().to_vec();
        members.iter_mut().for_each(|member| member.is_slow &= !may_demote);
        assert_eq!(members, map.get_members());
        cluster.start_nodes(3..4);
        if may_demote {
            // A demoted node is not ready while its link is slow.
            cluster.wait_until(|| cluster.get_cluster(3).is_ready()).await;
        } else {
            cluster.wait_until_converged().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_cannot_connect_to_its_peers_is_evicted_until_it_can() {
    for (node_count, index) in [(2, 0), (2, 1), (3, 0), (3, 1), (3, 2), (12, 0)] {
        let cluster = TestCluster::start(node_count).await;
        cluster.break_links(index..index + 1, 0..node_count);
        let others = Vec::from_iter((0..node_count).filter(|&other| other != index));
        let elapsed = cluster.wait_for_members(others.clone()).await;
        assert!(elapsed < Duration::from_secs(9), "{elapsed:?}");
        cluster.assert_stable(OBSERVATION_PERIOD).await;
        assert!(!cluster.get_cluster(index).is_ready());
        assert_all_writes_succeed(&cluster, &others).await;
        cluster.repair_links();
        cluster.wait_until_converged().await;
        cluster.assert_stable(Duration::from_secs(5)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn newer_process_regains_its_name_after_an_eviction() {
    let mut cluster = TestCluster::start(3).await;
    cluster.start_named_node(3, &format_address(0));
    cluster.wait_for_members(vec![1, 2, 3]).await;
    cluster.set_state(3, ProcessState::Paused);
    cluster.wait_for_members(vec![0, 1, 2]).await;
    cluster.set_state(3, ProcessState::Running);
    cluster.wait_for_members(vec![1, 2, 3]).await;
    cluster.assert_stable(OBSERVATION_PERIOD).await;
}

#[tokio::test(start_paused = true)]
async fn connected_majority_reverses_the_takeover_of_an_isolated_node() {
    for (node_count, minority_count) in [(3, 1), (5, 1), (5, 2)] {
        let cluster = TestCluster::start(node_count).await;
        let (minority, majority) = (0..minority_count, minority_count..node_count);
        cluster.partition_nodes(minority.clone(), majority.clone());
        cluster.wait_for_members(majority.clone().collect()).await;
        cluster.set_storage_fault(majority.clone(), Some(StorageFault::Refuse));
        cluster.wait_for_members(minority.collect()).await;
        cluster.set_storage_fault(majority.clone(), None);
        cluster.wait_for_members(majority.collect()).await;
        cluster.assert_stable(OBSERVATION_PERIOD).await;
    }
}

#[tokio::test(start_paused = true)]
async fn intermittent_outage_of_all_nodes_evicts_nobody() {
    let mut cluster = TestCluster::new(0);
    // The last node polls the map later than the others.
    cluster.start_nodes(0..4);
    sleep(Duration::from_millis(250)).await;
    cluster.start_nodes(4..5);
    cluster.wait_until_converged().await;
    let map = cluster.read_map();
    let outage = Some(StorageFault::Hang);
    // Each round meets another phase of the polls.
    for _ in 0..25 {
        for (fault, duration_ms) in [(outage, 1400), (None, 150), (outage, 1400), (None, 12_070)] {
            cluster.set_storage_fault(0..5, fault);
            sleep(Duration::from_millis(duration_ms)).await;
        }
        assert_eq!(cluster.read_map().get_members(), map.get_members());
    }
}

#[tokio::test(start_paused = true)]
async fn coordinator_that_cannot_write_is_evicted_and_blocks_no_eviction() {
    let mut cluster = TestCluster::start(5).await;
    let [first, killed, others @ ..] = list_indexes_in_map_order::<5>(&cluster);
    cluster.set_storage_fault(first..first + 1, Some(StorageFault::RefuseWrites));
    let incarnation = cluster.get_cluster(killed).get_incarnation();
    cluster.kill_node(killed);
    let elapsed = cluster.wait_until(|| !cluster.read_map().has_member(incarnation)).await;
    assert!(elapsed < Duration::from_secs(4), "{elapsed:?}");
    cluster.wait_for_members(others.to_vec()).await;
    cluster.assert_stable(OBSERVATION_PERIOD).await;
    let reason = cluster.get_cluster(first).check_readiness().unwrap_err().to_string();
    assert!(reason.contains("cannot write to the store"), "{reason}");
    assert_all_writes_succeed(&cluster, &others).await;
    cluster.set_storage_fault(0..5, None);
    cluster.wait_until_converged().await;
}

#[tokio::test(start_paused = true)]
async fn write_fault_of_a_majority_evicts_nobody_and_keeps_reads_ready() {
    for affected_count in [3, 5] {
        let cluster = TestCluster::start(5).await;
        let map = cluster.read_map();
        let indexes = list_indexes_in_map_order::<5>(&cluster);
        let (affected, owner) = (&indexes[5 - affected_count..], indexes[4]);
        for &index in affected {
            cluster.set_storage_fault(index..index + 1, Some(StorageFault::RefuseWrites));
        }
        let client = cluster.create_client(owner, &cluster.find_namespace(owner));
        client.write_value(1).await.unwrap_err();
        cluster.run_for(OBSERVATION_PERIOD).await;
        assert!(!cluster.get_cluster(owner).is_ready());
        assert_eq!(cluster.get_cluster(owner).check_read_readiness(), Ok(()));
        for &index in affected {
            cluster.set_storage_fault(index..index + 1, None);
            cluster.run_for(Duration::from_millis(100)).await;
        }
        cluster.run_for(Duration::from_secs(10)).await;
        assert!(cluster.get_cluster(owner).is_ready());
        assert_eq!(cluster.read_map().get_members(), map.get_members());
    }
}

#[tokio::test(start_paused = true)]
async fn throttled_writes_of_all_nodes_evict_nobody() {
    let cluster = TestCluster::start(7).await;
    let map = cluster.read_map();
    cluster.set_storage_fault(0..7, Some(StorageFault::ThrottleWrites { percent: 95 }));
    let send_writes = async |index: usize| {
        let client = cluster.create_client(index % 7, &format!("repository-{index}"));
        loop {
            let _ = client.write_value(1).await;
            sleep(Duration::from_millis(500)).await;
        }
    };
    let _ = timeout(Duration::from_secs(200), join_all((0..42).map(send_writes))).await;
    assert_eq!(cluster.read_map().get_members(), map.get_members());
}

/// Makes new connections from `sources` to `targets` fail, while the established ones continue.
pub(super) fn refuse_connections(
    cluster: &TestCluster,
    sources: Range<usize>,
    targets: Range<usize>,
) {
    let mut links = cluster.environment.refusing_links.lock();
    for source in sources {
        let create_link = |target| ((format_address(source), format_address(target)), true);
        links.extend(targets.clone().map(create_link));
    }
}

/// Writes through node `entry` to a namespace of `owner` until `task` completes.
async fn write_during<F: Future>(
    cluster: &TestCluster,
    entry: usize,
    owner: usize,
    task: F,
) -> F::Output {
    let client = cluster.create_client(entry, &cluster.find_namespace(owner));
    let send_writes = async {
        loop {
            let _ = client.write_value(1).await;
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        biased;
        output = task => output,
        never = send_writes => never,
    }
}

#[tokio::test(start_paused = true)]
async fn node_whose_new_connections_fail_is_evicted_until_they_succeed() {
    // The directions that fail are inbound and outbound; a write enters at `entry`.
    let cases = [((true, false), 1), ((false, true), 0), ((true, true), 1), ((true, true), 0)];
    for (node_count, ((is_inbound, is_outbound), entry)) in
        [3, 5, 20].into_iter().flat_map(|count| cases.map(|case| (count, case)))
    {
        let cluster = TestCluster::start(node_count).await;
        if is_inbound {
            refuse_connections(&cluster, 0..node_count, 0..1);
        }
        if is_outbound {
            refuse_connections(&cluster, 0..1, 0..node_count);
        }
        let eviction = cluster.wait_for_members((1..node_count).collect());
        let elapsed = write_during(&cluster, entry, 1 - entry, eviction).await;
        assert!(elapsed < Duration::from_secs(15), "{elapsed:?}");
        cluster.assert_stable(OBSERVATION_PERIOD).await;
        assert!(!cluster.get_cluster(0).is_ready());
        assert_all_writes_succeed(&cluster, &[1, 2]).await;
        cluster.environment.refusing_links.lock().clear();
        cluster.wait_until_converged().await;
        cluster.assert_stable(OBSERVATION_PERIOD).await;
    }
}

#[tokio::test(start_paused = true)]
async fn node_whose_new_connections_get_no_response_is_evicted() {
    let cluster = TestCluster::start(3).await;
    *cluster.environment.is_refusal_silent.lock() = true;
    refuse_connections(&cluster, 0..3, 0..1);
    let elapsed = write_during(&cluster, 1, 0, cluster.wait_for_members(vec![1, 2])).await;
    assert!(elapsed < Duration::from_secs(25), "{elapsed:?}");
    cluster.assert_stable(OBSERVATION_PERIOD).await;
}

#[tokio::test(start_paused = true)]
async fn writes_pass_around_a_link_that_refuses_new_connections() {
    for node_count in [3, 12] {
        let cluster = TestCluster::start(node_count).await;
        refuse_connections(&cluster, 1..2, 0..1);
        assert_all_writes_succeed(&cluster, &[0, 1, 2]).await;
        write_during(&cluster, 1, 0, cluster.assert_stable(OBSERVATION_PERIOD)).await;
        assert_all_writes_succeed(&cluster, &[0, 1, 2]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn failure_of_all_new_connections_evicts_nobody() {
    for (node_count, is_silent) in [(2, false), (5, false), (5, true)] {
        let cluster = TestCluster::start(node_count).await;
        *cluster.environment.is_refusal_silent.lock() = is_silent;
        // Each fault ends at another phase of the checks.
        for duration_ms in (0..12).map(|index| 20_000 + index * 450) {
            refuse_connections(&cluster, 0..node_count, 0..node_count);
            let duration = Duration::from_millis(duration_ms);
            write_during(&cluster, 1, 0, cluster.assert_stable(duration)).await;
            let links = std::mem::take(&mut *cluster.environment.refusing_links.lock());
            assert!(links.values().all(|&is_established| is_established));
            cluster.assert_stable(Duration::from_secs(10)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn one_of_two_nodes_that_accepts_no_connection_is_the_one_that_leaves() {
    for index in 0..2 {
        let cluster = TestCluster::start(2).await;
        cluster.break_links(0..2, index..index + 1);
        let elapsed = cluster.wait_for_members(vec![1 - index]).await;
        assert!(elapsed < Duration::from_secs(9), "{elapsed:?}");
        cluster.assert_stable(OBSERVATION_PERIOD).await;
        assert_all_writes_succeed(&cluster, &[1 - index]).await;
        cluster.repair_links();
        cluster.wait_until_converged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn restarted_majority_reverses_the_takeover_of_a_minority() {
    for (node_count, minority_count) in [(3, 1), (5, 1), (5, 2)] {
        let mut cluster = TestCluster::start(node_count).await;
        let (minority, majority) = (0..minority_count, minority_count..node_count);
        cluster.partition_nodes(minority.clone(), majority.clone());
        majority.clone().for_each(|index| cluster.kill_node(index));
        cluster.wait_for_members(minority.collect()).await;
        cluster.get_cluster(0).sweep_proofs().await.unwrap();
        cluster.start_nodes(majority.clone());
        cluster.wait_for_members(majority.collect()).await;
        cluster.assert_stable(OBSERVATION_PERIOD).await;
    }
}

#[tokio::test(start_paused = true)]
async fn unreachable_new_nodes_do_not_replace_a_cluster_that_has_shrunk_permanently() {
    let mut cluster = TestCluster::start(3).await;
    (1..3).for_each(|index| cluster.kill_node(index));
    cluster.wait_until_converged().await;
    let store = &cluster.environment.clone().store;
    assert!(store.get_object("map/takeover-3").is_some());
    *cluster.environment.listed_object_age.lock() = Some(Duration::from_secs(25 * 3600));
    cluster.partition_nodes(0..1, 3..5);
    cluster.start_nodes(3..5);
    cluster.assert_stable(OBSERVATION_PERIOD).await;
    cluster.get_cluster(0).sweep_proofs().await.unwrap();
    assert!(store.get_object("map/takeover-3").is_none());
}

#[tokio::test(start_paused = true)]
async fn unreachable_new_nodes_do_not_replace_a_cluster_that_has_recovered() {
    let mut cluster = TestCluster::start(2).await;
    cluster.kill_node(1);
    cluster.wait_until_converged().await;
    cluster.start_nodes(1..2);
    cluster.wait_until_converged().await;
    cluster.partition_nodes(0..2, 2..5);
    cluster.start_nodes(2..5);
    cluster.assert_stable(OBSERVATION_PERIOD).await;
}

/// Starts nodes with two buckets, and injects `fault` for the first `affected_count`.
async fn start_with_bucket_fault(
    node_count: usize,
    affected_count: usize,
    fault: StorageFault,
) -> TestCluster {
    let mut cluster = TestCluster::new(0);
    *cluster.environment.has_other_bucket.lock() = true;
    cluster.start_nodes(0..node_count);
    cluster.wait_until_converged().await;
    cluster.set_storage_fault(0..affected_count, Some(fault));
    cluster
}

/// Returns whether a write to each of 64 namespaces succeeds through node `entry`.
async fn write_all_namespaces(cluster: &TestCluster, entry: usize) -> bool {
    let clients = (0..64).map(|index| cluster.create_client(entry, &format!("repository-{index}")));
    let results = join_all(clients.map(async |client| client.write_value(1).await)).await;
    results.iter().all(Result::is_ok)
}

#[tokio::test(start_paused = true)]
async fn node_that_alone_cannot_write_to_another_bucket_is_evicted_until_it_can() {
    use StorageFault::{HangOtherBucket, RefuseOtherBucket};
    for (node_count, fault, limit_seconds) in
        [(3, RefuseOtherBucket, 12), (8, RefuseOtherBucket, 12), (3, HangOtherBucket, 22)]
    {
        let cluster = start_with_bucket_fault(node_count, 1, fault).await;
        let eviction = cluster.wait_for_members((1..node_count).collect());
        let (has_succeeded, elapsed) = tokio::join!(write_all_namespaces(&cluster, 1), eviction);
        assert!(!has_succeeded && elapsed < Duration::from_secs(limit_seconds), "{elapsed:?}");
        cluster.assert_stable(OBSERVATION_PERIOD).await;
        let reason = cluster.get_cluster(0).check_readiness().unwrap_err().to_string();
        assert!(reason.contains("cannot write to the store"), "{reason}");
        assert!(write_all_namespaces(&cluster, 1).await);
        cluster.set_storage_fault(0..1, None);
        cluster.wait_until_converged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn one_of_two_nodes_that_cannot_write_is_evicted_until_it_can() {
    use StorageFault::{HangOtherBucket, RefuseOtherBucket, RefuseWrites};
    for (fault, limit_seconds) in
        [(RefuseWrites, 12), (RefuseOtherBucket, 12), (HangOtherBucket, 22)]
    {
        for index in 0..2 {
            let cluster = start_with_bucket_fault(2, 0, fault).await;
            cluster.set_storage_fault(index..index + 1, Some(fault));
            let eviction = cluster.wait_for_members(vec![1 - index]);
            let (_, elapsed) = tokio::join!(write_all_namespaces(&cluster, 1 - index), eviction);
            assert!(elapsed < Duration::from_secs(limit_seconds), "{fault:?}: {elapsed:?}");
            cluster.assert_stable(OBSERVATION_PERIOD).await;
            assert!(write_all_namespaces(&cluster, 1 - index).await);
            cluster.set_storage_fault(0..2, None);
            cluster.wait_until_converged().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_cannot_store_the_map_does_not_displace_one_with_another_faulty_bucket() {
    for is_simultaneous in [true, false] {
        let cluster = start_with_bucket_fault(2, 1, StorageFault::RefuseOtherBucket).await;
        if !is_simultaneous {
            tokio::join!(write_all_namespaces(&cluster, 1), cluster.wait_for_members(vec![1]));
        }
        cluster.set_storage_fault(1..2, Some(StorageFault::RefuseMapBucket));
        tokio::join!(write_all_namespaces(&cluster, 1), cluster.run_for(OBSERVATION_PERIOD));
        cluster.assert_stable(OBSERVATION_PERIOD).await;
        assert_eq!(cluster.get_cluster(0).check_readiness(), Ok(()));
        cluster.set_storage_fault(0..2, None);
        cluster.wait_until_converged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn node_that_cannot_write_is_evicted_during_a_shared_fault_of_another_bucket() {
    let cluster = start_with_bucket_fault(3, 3, StorageFault::RefuseOtherBucket).await;
    cluster.set_storage_fault(0..1, Some(StorageFault::RefuseWrites));
    tokio::join!(write_all_namespaces(&cluster, 1), cluster.run_for(OBSERVATION_PERIOD));
    assert_eq!(cluster.list_members(), [1, 2], "the node that cannot write is still a member");
}

#[tokio::test(start_paused = true)]
async fn writes_resume_if_two_nodes_cannot_write_to_different_buckets() {
    use StorageFault::{HangOtherBucket, RefuseMapBucket, RefuseOtherBucket};
    for (node_count, other_fault) in
        [(3, RefuseOtherBucket), (3, HangOtherBucket), (4, RefuseOtherBucket)]
    {
        for (map_index, other_index) in [(0, 1), (1, 0)] {
            let cluster = start_with_bucket_fault(node_count, 0, other_fault).await;
            cluster.set_storage_fault(map_index..map_index + 1, Some(RefuseMapBucket));
            cluster.set_storage_fault(other_index..other_index + 1, Some(other_fault));
            let write = async {
                while !write_all_namespaces(&cluster, 2).await {
                    sleep(Duration::from_millis(500)).await;
                }
            };
            let case = format!("{node_count} nodes, {other_fault:?} on node {other_index}");
            timeout(Duration::from_secs(45), write).await.expect(&case);
            assert_eq!(cluster.list_members(), Vec::from_iter(2..node_count), "{case}");
            cluster.set_storage_fault(0..2, None);
            cluster.wait_until_converged().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn long_round_trips_do_not_delay_the_eviction_of_nodes_that_cannot_write() {
    for round_trip in [120, 400].map(Duration::from_millis) {
        let cluster = TestCluster::start(5).await;
        let links =
            (0..5).flat_map(|a| (0..5).map(move |b| (format_address(a), format_address(b))));
        cluster.environment.link_delays.lock().extend(links.map(|link| (link, round_trip)));
        cluster.assert_stable(Duration::from_secs(10)).await;
        cluster.set_storage_fault(3..5, Some(StorageFault::RefuseWrites));
        let eviction = cluster.wait_until(|| cluster.list_members() == [0, 1, 2]);
        let (_, elapsed) = tokio::join!(write_all_namespaces(&cluster, 0), eviction);
        assert!(elapsed < Duration::from_secs(13), "{round_trip:?}: {elapsed:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn write_passes_around_a_broken_link_while_cheap_attempts_empty_the_budget() {
    let cluster = TestCluster::start(5).await;
    let client = cluster.create_client(0, &cluster.find_namespace(4));
    let keep_budget_empty = async {
        for step in 0_u64.. {
            let delay = Duration::from_millis(step / 30 % 2 * 150);
            let links =
                (0..5).flat_map(|a| (0..5).map(move |b| (format_address(a), format_address(b))));
            cluster.environment.link_delays.lock().extend(links.map(|link| (link, delay)));
            let node = cluster.get_cluster(0);
            while node.is_congested() && node.admit_attempts(1) {}
            sleep(Duration::from_millis(10)).await;
        }
    };
    let write = async {
        sleep(Duration::from_secs(10)).await;
        assert!(cluster.get_cluster(0).is_congested());
        break_link(&cluster, 0, 4);
        sleep(Duration::from_secs(1)).await;
        client.write_value(1).await
    };
    tokio::select! {
        () = keep_budget_empty => {}
        result = write => result.unwrap(),
    }
}

#[tokio::test(start_paused = true)]
async fn shared_loss_of_some_writes_evicts_nobody() {
    for node_count in [2, 3] {
        let fault = StorageFault::LoseWrites { percent: 25 };
        let cluster = start_with_bucket_fault(node_count, node_count, fault).await;
        let map = cluster.read_map();
        for index in 0..500 {
            let client = cluster.create_client(0, &format!("repository-{}", index % 16));
            let _ = client.write_value(index).await;
        }
        assert_eq!(cluster.read_map().get_members(), map.get_members(), "{node_count} nodes");
    }
}

#[tokio::test(start_paused = true)]
async fn shared_write_fault_of_two_nodes_evicts_neither() {
    use StorageFault::{RefuseOtherBucket, RefuseWrites, ThrottleWrites};
    for fault in [RefuseWrites, RefuseOtherBucket, ThrottleWrites { percent: 95 }] {
        let cluster = start_with_bucket_fault(2, 0, fault).await;
        let map = cluster.read_map();
        // Each fault ends at another phase of the tests.
        for duration_ms in (0..12).map(|index| 20_000 + index * 450) {
            cluster.set_storage_fault(0..2, Some(fault));
            let duration = Duration::from_millis(duration_ms);
            tokio::join!(write_all_namespaces(&cluster, 0), sleep(duration));
            for index in 0..2 {
                cluster.set_storage_fault(index..index + 1, None);
                cluster.run_for(Duration::from_millis(200)).await;
            }
            cluster.run_for(Duration::from_secs(10)).await;
        }
        assert_eq!(cluster.read_map().get_members(), map.get_members(), "{fault:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn shared_fault_of_another_bucket_leaves_all_nodes_ready() {
    for (node_count, affected_count) in [(2, 2), (4, 2), (5, 3), (5, 5), (20, 11)] {
        for fault in [StorageFault::RefuseOtherBucket, StorageFault::HangOtherBucket] {
            let cluster = start_with_bucket_fault(node_count, affected_count, fault).await;
            let map = cluster.read_map();
            assert!(!write_all_namespaces(&cluster, 0).await);
            for step in 0..150 {
                // Nodes never recover at the same instant.
                cluster.set_storage_fault(0..step.max(100) - 100, None);
                cluster.run_for(Duration::from_millis(200)).await;
                assert!((0..node_count).all(|index| cluster.get_cluster(index).is_ready()));
            }
            assert_eq!(cluster.read_map().get_members(), map.get_members());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn loss_of_large_packets_is_treated_as_the_loss_of_all() {
    // Node 1 writes to node 0. Without a link, the packets from node 0 to the store are lost.
    let cases: [(&[_], &[_]); 4] = [
        (&[], &[1, 2]),
        (&[(1, 0)], &[0, 1, 2]),
        (&[(1, 0), (2, 0)], &[1, 2]),
        (&[(1, 0), (1, 2)], &[0, 2]),
    ];
    for (links, members) in cases {
        let cluster = TestCluster::start(3).await;
        cluster.set_storage_fault(0..1, links.is_empty().then_some(StorageFault::LoseLargeWrites));
        let links =
            links.iter().map(|&(source, target)| (format_address(source), format_address(target)));
        cluster.environment.narrow_links.lock().extend(links);
        let body = create_large_write();
        let namespace = cluster.find_namespace(0);
        let send_write =
            async |entry| cluster.create_client(entry, &namespace).send_write(body.clone()).await;
        let _ =
            timeout(Duration::from_secs(20), async { while send_write(1).await.is_err() {} }).await;
        cluster.wait_for_members(members.to_vec()).await;
        cluster.assert_stable(OBSERVATION_PERIOD).await;
        for &entry in members {
            send_write(entry).await.unwrap();
        }
    }
}

/// Returns a write that does not fit into one packet.
pub(super) fn create_large_write() -> serde_json::Value {
    // Random digits do not compress.
    let generator = VirtualPlatform::new(0);
    let text =
        String::from_iter((0..PACKET_BYTES / 4).map(|_| generator.generate_random().to_string()));
    json!({"upsert_rows": [{"id": 1, "text": text}], "schema": {"text": {"type": "string", "filterable": false}}})
}

/// Makes every link lose large packets, and asserts that large writes to node 0 resume.
async fn assert_writes_resume_without_large_packets(node_count: usize) {
    let cluster = TestCluster::start(node_count).await;
    for (source, target) in (0..node_count).flat_map(|a| (0..node_count).map(move |b| (a, b))) {
        let link = (format_address(source), format_address(target));
        cluster.environment.narrow_links.lock().extend((source != target).then_some(link));
    }
    let namespace = cluster.find_namespace(0);
    let send_write = async |entry| {
        cluster.create_client(entry, &namespace).send_write(create_large_write()).await
    };
    let _ = timeout(Duration::from_secs(40), async {
        while send_write(1).await.is_err() {
            sleep(Duration::from_millis(100)).await;
        }
    })
    .await;
    cluster.assert_stable(OBSERVATION_PERIOD).await;
    for entry in cluster.list_members() {
        assert!(send_write(entry).await.is_ok(), "a large write through a member fails");
    }
    cluster.environment.narrow_links.lock().clear();
    cluster.wait_until_converged().await;
}

#[tokio::test(start_paused = true)]
async fn writes_resume_if_the_link_of_two_nodes_loses_large_packets() {
    assert_writes_resume_without_large_packets(2).await;
}

#[tokio::test(start_paused = true)]
async fn writes_resume_if_all_links_of_three_nodes_lose_large_packets() {
    assert_writes_resume_without_large_packets(3).await;
}

#[tokio::test(start_paused = true)]
async fn writes_resume_if_all_links_of_many_nodes_lose_large_packets() {
    for node_count in [4, 5] {
        assert_writes_resume_without_large_packets(node_count).await;
    }
}

/// The members that a takeover keeps are found to be cut off in further rounds.
#[tokio::test(start_paused = true)]
async fn one_of_twelve_nodes_remains_if_all_links_lose_large_packets() {
    let cluster = TestCluster::start(12).await;
    for (source, target) in (0..12).flat_map(|a| (0..12).map(move |b| (a, b))) {
        let link = (format_address(source), format_address(target));
        cluster.environment.narrow_links.lock().extend((source != target).then_some(link));
    }
    let namespace = cluster.find_namespace(0);
    let send_writes = async {
        loop {
            let entry = *cluster.list_members().last().unwrap();
            let _ = cluster.create_client(entry, &namespace).send_write(create_large_write()).await;
            sleep(Duration::from_millis(100)).await;
        }
    };
    let _ = timeout(Duration::from_secs(60), send_writes).await;
    let [member] = cluster.list_members()[..] else { panic!("{:?}", cluster.list_members()) };
    cluster.create_client(member, &namespace).send_write(create_large_write()).await.unwrap();
    cluster.environment.narrow_links.lock().clear();
    cluster.wait_until_converged().await;
}

/// Leaves only the links between consecutive nodes of `order`, and waits for the routes to follow.
async fn form_chain(cluster: &TestCluster, order: &[usize]) {
    cluster.repair_links();
    for (position, &first) in order.iter().enumerate() {
        for &second in order.iter().skip(position + 2) {
            cluster.partition_nodes(first..first + 1, second..second + 1);
        }
    }
    cluster.run_for(OBSERVATION_PERIOD).await;
}

#[tokio::test(start_paused = true)]
async fn writes_pass_between_nodes_without_a_common_neighbor() {
    for (seed, node_count) in (0..8).flat_map(|seed| [(seed, 4), (seed, 5)]) {
        let mut cluster = TestCluster::new(seed);
        cluster.start_nodes(0..node_count);
        cluster.wait_until_converged().await;
        // The second chain invalidates the routes of the first.
        for order in [[0, 1, 2, 3, 4], [1, 0, 3, 2, 4]] {
            form_chain(&cluster, &order[..node_count]).await;
            let members = cluster.list_members();
            assert!(members.len() * 2 > node_count, "seed {seed}: {members:?}");
            assert_all_writes_succeed(&cluster, &members).await;
        }
        cluster.repair_links();
        cluster.wait_until_converged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn writes_pass_between_two_groups_with_one_link() {
    let cluster = TestCluster::start(12).await;
    cluster.partition_nodes(0..5, 6..12);
    cluster.partition_nodes(5..6, 7..12);
    cluster.run_for(OBSERVATION_PERIOD).await;
    for entry in cluster.list_members() {
        for owner in cluster.list_members() {
            let client = cluster.create_client(entry, &cluster.find_namespace(owner));
            let write = async {
                while client.write_value(1).await.is_err() {
                    sleep(Duration::from_millis(200)).await;
                }
            };
            assert!(
                timeout(OBSERVATION_PERIOD, write).await.is_ok(),
                "two ready nodes do not reach each other"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn sweep_deletes_many_test_objects_concurrently() {
    let cluster = TestCluster::start(3).await;
    let store = &cluster.environment.store;
    (0..1000).for_each(|index| store.put_object(&format!("write-test-0/{index}"), "".into()));
    // The grace period is 25 s, and the deletions take about 80 s in sequence.
    let sweep = timeout(Duration::from_secs(45), cluster.get_cluster(0).sweep_proofs()).await;
    sweep.expect("the sweep exceeds its timeout").unwrap();
    assert!(!store.list_keys().iter().any(|key| key.starts_with("write-test-")));
}
