//! Slots move to nodes that have cached their namespaces. All durations are virtual.

use std::collections::BTreeSet;
use std::time::Duration;

use coldtier_cluster::LEASE_DURATION;
use coldtier_storage::keys::{compute_slot, get_head_key};
use futures::future::join_all;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::cluster::environment::{ProcessState, StorageFault};
use crate::cluster::harness::{TestCluster, format_address};

const NAMESPACE_COUNT: u64 = 24;

async fn write_namespaces(cluster: &TestCluster, offset: u64) {
    for index in 0..NAMESPACE_COUNT {
        let client = cluster.create_client(0, &format!("repository-{index}"));
        client.write_value(index + offset).await.unwrap();
    }
}

/// Reads every namespace through node 0, and returns the storage requests that this took.
async fn read_namespaces(cluster: &TestCluster, offset: u64) -> usize {
    cluster.take_requested_keys();
    for index in 0..NAMESPACE_COUNT {
        let client = cluster.create_client(0, &format!("repository-{index}"));
        assert_eq!(client.read_value().await, Ok(index + offset));
    }
    cluster.take_requested_keys().len()
}

async fn create_active_namespaces(cluster: &TestCluster) {
    write_namespaces(cluster, 0).await;
    read_namespaces(cluster, 0).await;
}

#[tokio::test(start_paused = true)]
async fn only_queried_namespaces_are_preloaded() {
    let cluster = TestCluster::start(2).await;
    write_namespaces(&cluster, 0).await;
    let (map, owner) = (cluster.read_map(), Some(cluster.get_cluster(1).get_incarnation()));
    let names = (0..NAMESPACE_COUNT).map(|index| format!("repository-{index}"));
    let names: Vec<_> =
        names.filter(|name| map.get_slot(compute_slot(name)).owner == owner).collect();
    for name in &names[..3] {
        cluster.create_client(0, name).read_value().await.unwrap();
    }
    cluster.take_requested_keys();
    cluster.get_node(1).preload_successors().await;
    let expected_keys = names[..3].iter().map(|name| get_head_key(name)).collect();
    assert_eq!(BTreeSet::from_iter(cluster.take_requested_keys()), expected_keys);
}

#[tokio::test(start_paused = true)]
async fn namespaces_stay_cached_through_two_unpredicted_moves() {
    let cluster = TestCluster::start(3).await;
    create_active_namespaces(&cluster).await;
    cluster.get_node(2).drain().await;
    cluster.get_node(1).drain().await;
    assert_eq!(read_namespaces(&cluster, 0).await, 0);
}

#[tokio::test(start_paused = true)]
async fn successors_answer_without_storage_and_see_writes_that_followed_the_preload() {
    let cluster = TestCluster::start(3).await;
    create_active_namespaces(&cluster).await;
    cluster.get_node(2).preload_successors().await;
    write_namespaces(&cluster, 100).await;
    cluster.get_node(2).drain().await;
    assert_eq!(read_namespaces(&cluster, 100).await, 0);
}

/// Returns the storage requests of queries that start `delay` after a join. `phase` shifts that join
/// relative to the nodes' reads of the map.
async fn count_requests_after_join(phase: Duration, delay: Duration) -> usize {
    let mut cluster = TestCluster::start(2).await;
    create_active_namespaces(&cluster).await;
    cluster.run_for(phase).await;
    cluster.start_nodes(2..3);
    cluster.wait_until_converged().await;
    cluster.run_for(delay).await;
    read_namespaces(&cluster, 0).await
}

#[tokio::test(start_paused = true)]
async fn joining_node_answers_without_storage() {
    assert_eq!(count_requests_after_join(Duration::ZERO, Duration::from_millis(320)).await, 0);
}

/// A known issue: the new owner first fences each head.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a warm query sent storage requests")]
async fn joining_node_answers_without_storage_after_200_ms() {
    for phase in (0..500).step_by(50).map(Duration::from_millis) {
        let request_count = count_requests_after_join(phase, Duration::from_millis(200)).await;
        assert_eq!(request_count, 0, "a warm query sent storage requests");
    }
}

#[tokio::test(start_paused = true)]
async fn node_loads_its_namespaces_before_it_joins() {
    let mut cluster = TestCluster::start(2).await;
    create_active_namespaces(&cluster).await;
    cluster.start_nodes(2..3);
    cluster.wait_until(|| cluster.read_map().get_members().len() == 3).await;
    let requested_keys = BTreeSet::from_iter(cluster.take_requested_keys());
    cluster.wait_until_converged().await;
    let (map, joiner) = (cluster.read_map(), Some(cluster.get_cluster(2).get_incarnation()));
    let expected_keys: BTreeSet<_> = (0..NAMESPACE_COUNT)
        .map(|index| format!("repository-{index}"))
        .filter(|name| map.get_slot(compute_slot(name)).owner == joiner)
        .map(|name| get_head_key(&name))
        .collect();
    assert!(!expected_keys.is_empty());
    assert_eq!(requested_keys, expected_keys);
}

#[tokio::test(start_paused = true)]
async fn paused_successor_does_not_delay_a_drain_until_the_timeout() {
    let cluster = TestCluster::start(3).await;
    create_active_namespaces(&cluster).await;
    cluster.set_state(1, ProcessState::Paused);
    let started_at = Instant::now();
    cluster.get_node(2).preload_successors().await;
    assert!(started_at.elapsed() < Duration::from_secs(1), "{:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn successor_inherits_a_write_that_followed_the_preload() {
    let cluster = TestCluster::start(3).await;
    let namespace = cluster.find_namespace(2);
    let clients = [0, 1].map(|index| cluster.create_client(index, &namespace));
    clients[0].write_value(1).await.unwrap();
    clients[0].read_value().await.unwrap();
    cluster.get_node(2).preload_successors().await;
    clients[0].write_value(2).await.unwrap();
    let read_continuously = async {
        loop {
            for client in &clients {
                assert_eq!(client.read_value().await, Ok(2));
            }
        }
    };
    tokio::select! {
        () = cluster.get_node(2).drain() => {}
        () = read_continuously => {}
    }
    let inherited_count = cluster.get_counter(0, "inherited_reads").await
        + cluster.get_counter(1, "inherited_reads").await;
    assert!(inherited_count > 0);
}

#[tokio::test(start_paused = true)]
async fn successor_without_a_lease_does_not_inherit() {
    let cluster = TestCluster::start(2).await;
    let slot = compute_slot(&cluster.find_namespace(1));
    // The permit withholds the release, so the successor stays inactive for longer than a lease.
    let _permit = cluster.get_cluster(1).acquire_permit(slot, Default::default()).await.unwrap();
    let has_predecessor = || cluster.get_cluster(0).find_predecessor(slot).is_some();
    let lose_storage = async {
        cluster.wait_until(has_predecessor).await;
        cluster.set_storage_fault(0..1, Some(StorageFault::Refuse));
        cluster.run_for(LEASE_DURATION).await;
        assert!(!has_predecessor());
    };
    tokio::join!(cluster.get_node(1).drain(), lose_storage);
}

/// Returns the milliseconds for which a slot of the draining coordinator is not leased.
async fn measure_lease_gap(seed: u64) -> usize {
    let mut cluster = TestCluster::new(seed);
    cluster.start_nodes(0..3);
    cluster.wait_until_converged().await;
    let address = cluster.read_map().get_members()[0].address.clone();
    let index = (0..3).find(|&index| format_address(index) == address).unwrap();
    let slot = compute_slot(&cluster.find_namespace(index));
    let count_unleased_milliseconds = async {
        let mut count = 0;
        for _ in 0..1000 {
            sleep(Duration::from_millis(1)).await;
            let is_leased = |index| cluster.get_cluster(index).get_activation_time(slot).is_some();
            count += usize::from(!(0..3).any(is_leased));
        }
        count
    };
    let count = tokio::join!(cluster.get_node(index).drain(), count_unleased_milliseconds).1;
    assert_eq!(cluster.get_cluster(index).get_activation_time(slot), None);
    count
}

#[tokio::test(start_paused = true)]
async fn coordinator_keeps_its_slots_while_the_successors_read_the_map() {
    let gaps = futures::future::join_all((0..64).map(measure_lease_gap)).await;
    assert!(
        gaps.iter().all(|&gap| gap < 40),
        "{gaps:?} ms are not below half of a storage round trip"
    );
    let mean_gap = gaps.iter().sum::<usize>() / gaps.len();
    assert!(mean_gap < 26, "the mean of {gaps:?} ms is not below a third of a storage round trip");
}

#[tokio::test(start_paused = true)]
async fn joiner_preloads_although_its_proof_is_slow_to_read() {
    let mut cluster = TestCluster::start(2).await;
    create_active_namespaces(&cluster).await;
    cluster.start_nodes(2..3);
    cluster.set_storage_fault(0..3, Some(StorageFault::DelayData(Duration::from_millis(600))));
    cluster.take_requested_keys();
    cluster.wait_until(|| cluster.list_members().len() == 3).await;
    assert!(cluster.take_requested_keys().iter().any(|key| key.ends_with("/head")));
}

/// Proofs share the throttle partition of the map, so their reads must not grow with the members.
#[tokio::test(start_paused = true)]
async fn joins_take_few_requests_for_proofs() {
    let mut cluster = TestCluster::start(24).await;
    for index in 0..24 {
        let client = cluster.create_client(index, &cluster.find_namespace(index));
        client.write_value(1).await.unwrap();
        client.read_value().await.unwrap();
    }
    cluster.take_proof_request_count();
    cluster.start_nodes(24..32);
    cluster.wait_until_converged().await;
    let request_count = cluster.take_proof_request_count();
    assert!((8..=8 * 10).contains(&request_count), "request_count is {request_count}");
}

#[tokio::test(start_paused = true)]
async fn successor_settles_a_namespace_that_nobody_queries() {
    let cluster = TestCluster::start_configured(2, |config| config.engine.tail_bytes = 1).await;
    let client = cluster.create_client(0, &cluster.find_namespace(1));
    for id in 0..3 {
        client.send_write(serde_json::json!({"upsert_rows": [{"id": id}]})).await.unwrap();
    }
    cluster.get_node(1).drain().await;
    sleep(Duration::from_secs(200)).await;
    let keys = cluster.list_data_keys();
    assert_eq!(keys.len(), 3, "expected a head, a segment and a marker: {keys:?}");
}

/// A former owner holds its term for 400 ms after it has returned a slow write. The writes that wait
/// meanwhile must not count as older than its last commits.
#[tokio::test(start_paused = true)]
async fn unconfirmed_writes_to_distinct_rows_succeed_throughout_a_deploy() {
    let mut failures = Vec::new();
    for storage_delay in [0, 100, 250].map(Duration::from_millis) {
        let mut cluster = TestCluster::start(3).await;
        write_namespaces(&cluster, 0).await;
        for index in [1, 2, 1, 2] {
            cluster
                .set_storage_fault(index..index + 1, Some(StorageFault::DelayData(storage_delay)));
            let send_write = async |number: u32| {
                let client = cluster.create_client(0, &format!("repository-{}", number % 8));
                sleep(Duration::from_millis(5) * number).await;
                client.send_write(json!({"upsert_rows": [{"id": number + 2}]})).await.err()
            };
            let drain = async {
                sleep(Duration::from_millis(500)).await;
                cluster.get_node(index).preload_successors().await;
                cluster.get_node(index).drain().await;
            };
            let (errors, ()) = futures::join!(join_all((0..400).map(send_write)), drain);
            failures.extend(errors.into_iter().flatten().map(|code| (storage_delay, code)));
            cluster.get_node(index).leave().await;
            cluster.kill_node(index);
            cluster.start_nodes(index..index + 1);
            cluster.wait_until_converged().await;
        }
    }
    assert_eq!(failures, []);
}
