//! What clients observe while storage is unreachable, throttled or slow. All durations are virtual.

use std::time::Duration;

use bytes::Bytes;
use coldtier_cluster::LEASE_DURATION;
use futures::future::join_all;
use http::Request;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::cluster::environment::{ProcessState, StorageFault};
use crate::cluster::harness::{Client, TestCluster};

const NODE_COUNT: usize = 3;
const OUTAGES: [StorageFault; 2] = [StorageFault::Refuse, StorageFault::Hang];
const ERROR_LATENCY_MAX: Duration = Duration::from_secs(2);

/// Returns a cluster that stores the value 1 in a segment object of each of `namespaces`.
async fn start_cluster(namespaces: &[&str]) -> TestCluster {
    let cluster =
        TestCluster::start_configured(NODE_COUNT, |config| config.engine.tail_bytes = 1).await;
    for namespace in namespaces {
        cluster.create_client(0, namespace).write_value(1).await.unwrap();
    }
    cluster
}

fn create_clients(cluster: &TestCluster, namespace: &str) -> Vec<Client> {
    (0..NODE_COUNT).map(|index| cluster.create_client(index, namespace)).collect()
}

/// Starts a strong read after `delay`, and returns its result and latency.
async fn time_read(client: &Client, delay: Duration) -> (Result<u64, String>, Duration) {
    sleep(delay).await;
    let started_at = Instant::now();
    (client.read_value().await, started_at.elapsed())
}

#[tokio::test(start_paused = true)]
async fn strong_queries_fail_within_two_seconds() {
    for fault in OUTAGES {
        // Each offset is another phase of the map reads.
        for offset_ms in [0, 125, 250, 375] {
            let mut cluster = start_cluster(&["warm", "cold", "head-only"]).await;
            cluster.restart_all_nodes().await;
            cluster.create_client(0, "warm").read_value().await.unwrap();
            let count = json!({"aggregate_by": {"row_count": ["Count"]}});
            cluster.create_client(0, "head-only").send_query(count).await.unwrap();
            sleep(Duration::from_millis(offset_ms)).await;

            cluster.set_storage_fault(0..NODE_COUNT, Some(fault));
            let check_reads = async |namespace: &str, client: Client| {
                let delays = (0..50).map(|index| index * Duration::from_millis(100));
                let reads = delays.map(async |delay| (delay, time_read(&client, delay).await));
                let mut latency_max = Duration::ZERO;
                for (delay, (result, latency)) in join_all(reads).await {
                    // Under its lease, the owner's cached answer is still provably current.
                    let is_leased = namespace != "cold" && delay < LEASE_DURATION;
                    let is_expected =
                        result == Err("unavailable".into()) || is_leased && result == Ok(1);
                    assert!(is_expected, "{fault:?}, {namespace}, after {delay:?}: {result:?}");
                    latency_max = latency_max.max(latency);
                }
                latency_max
            };
            let checks = ["warm", "cold", "head-only"].into_iter().flat_map(|namespace| {
                let clients = create_clients(&cluster, namespace).into_iter();
                clients.map(|client| check_reads(namespace, client)).collect::<Vec<_>>()
            });
            let latency_max = join_all(checks).await.into_iter().max().unwrap();
            println!("{fault:?}: the slowest query took {latency_max:?}");
            assert!(latency_max < ERROR_LATENCY_MAX, "{fault:?}: {latency_max:?}");
        }
    }
}

/// Returns a cluster with two buckets and empty caches, and 16 namespaces with the value 1.
async fn start_with_two_buckets() -> (TestCluster, Vec<String>) {
    let mut cluster = TestCluster::new(0);
    *cluster.environment.has_other_bucket.lock() = true;
    cluster.configure_node = Box::new(|config| config.engine.tail_bytes = 1);
    cluster.start_nodes(0..NODE_COUNT);
    cluster.wait_until_converged().await;
    let namespaces = Vec::from_iter((0..16).map(|index| format!("repository-{index}")));
    for namespace in &namespaces {
        cluster.create_client(0, namespace).write_value(1).await.unwrap();
    }
    cluster.restart_all_nodes().await;
    (cluster, namespaces)
}

#[tokio::test(start_paused = true)]
async fn forwarded_queries_fail_within_two_seconds_if_one_bucket_hangs() {
    let (cluster, namespaces) = start_with_two_buckets().await;
    cluster.set_storage_fault(0..NODE_COUNT, Some(StorageFault::HangOtherBucket));
    let mut results = Vec::new();
    for namespace in &namespaces {
        let clients = create_clients(&cluster, namespace);
        // A later query finds the owner at another stage of detecting the outage.
        for delay_ms in [0, 300, 600, 900, 1200, 1500] {
            for (index, client) in clients.iter().enumerate() {
                let first = time_read(&clients[(index + 1) % NODE_COUNT], Duration::ZERO);
                let second = time_read(client, Duration::from_millis(delay_ms));
                for (result, latency) in join_all([first, second]).await {
                    assert!(latency < ERROR_LATENCY_MAX, "{delay_ms} ms later: {latency:?}");
                    results.push(result);
                }
                sleep(Duration::from_secs(5)).await;
            }
        }
    }
    results.sort();
    results.dedup();
    assert_eq!(results, [Ok(1), Err("unavailable".into())]);
    cluster.set_storage_fault(0..NODE_COUNT, None);
    for namespace in &namespaces {
        assert_eq!(cluster.create_client(0, namespace).read_value().await, Ok(1));
    }
}

#[tokio::test(start_paused = true)]
async fn forwarded_queries_succeed_if_a_bucket_hangs_for_the_owner_alone() {
    let (cluster, namespaces) = start_with_two_buckets().await;
    cluster.set_storage_fault(0..1, Some(StorageFault::HangOtherBucket));
    let clients = namespaces.iter().map(|namespace| cluster.create_client(1, namespace));
    for result in join_all(clients.map(async |client| client.read_value().await)).await {
        assert_eq!(result, Ok(1));
    }
    assert!(cluster.get_counter(1, "read_fallbacks").await > 0);
}

#[tokio::test(start_paused = true)]
async fn no_write_is_acknowledged_and_everything_resumes() {
    for fault in OUTAGES {
        let cluster = start_cluster(&["written"]).await;
        let clients = create_clients(&cluster, "written");
        let members = cluster.read_map().get_members().to_vec();
        cluster.set_storage_fault(0..NODE_COUNT, Some(fault));
        let write = async |(index, client): (u32, &Client)| {
            let delay = index * Duration::from_millis(200);
            sleep(delay).await;
            let started_at = Instant::now();
            let code = client.write_value(2).await.unwrap_err();
            assert!(["unavailable", "unknown_outcome"].contains(&code.as_str()), "{code}");
            let is_refused_at_once = code == "unavailable" && started_at.elapsed().as_millis() < 10;
            assert!(delay < LEASE_DURATION || is_refused_at_once, "{fault:?} after {delay:?}");
        };
        join_all((0..30).zip(clients.iter().cycle()).map(write)).await;
        sleep(Duration::from_secs(100)).await;

        cluster.set_storage_fault(0..NODE_COUNT, None);
        for client in &clients {
            assert_eq!(client.read_value().await, Ok(1), "{fault:?}");
        }
        assert!(cluster.wait_until_converged().await < LEASE_DURATION);
        assert_eq!(cluster.read_map().get_members(), members);
        for (value, client) in (3..).zip(&clients) {
            client.write_value(value).await.unwrap();
            assert_eq!(client.read_value().await, Ok(value));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn cached_eventual_queries_continue_for_their_staleness_bound() {
    for fault in OUTAGES {
        let cluster = start_cluster(&["idle"]).await;
        let clients = create_clients(&cluster, "idle");
        // The bound counts from the outage, and not from the namespace's last request.
        sleep(Duration::from_secs(90)).await;
        cluster.set_storage_fault(0..NODE_COUNT, Some(fault));
        let started_at = Instant::now();
        sleep(Duration::from_secs(5)).await;

        let bounded = json!({"level": "eventual", "max_staleness_seconds": 4});
        assert_eq!(clients[0].read_value_with(bounded).await, Err("unavailable".into()));
        while started_at.elapsed() < Duration::from_secs(53) {
            for client in &clients {
                assert_eq!(client.read_value_at_level("eventual").await, Ok(1), "{fault:?}");
            }
            sleep(Duration::from_millis(300)).await;
        }
        tokio::time::sleep_until(started_at + Duration::from_secs(60)).await;
        for client in &clients {
            let sent_at = Instant::now();
            assert_eq!(client.read_value_at_level("eventual").await, Err("unavailable".into()));
            assert!(sent_at.elapsed() < ERROR_LATENCY_MAX);
        }
    }
}

/// Returns the error message if node `index` fails the probe at `path`.
async fn probe_node(cluster: &TestCluster, index: usize, path: &str) -> Option<String> {
    let request = Request::get(path).body(Bytes::new()).unwrap();
    let (status, body) = cluster.create_client(index, "").send_request(request).await;
    (!status.is_success()).then(|| body["error"].to_string())
}

#[tokio::test(start_paused = true)]
async fn read_readiness_fails_only_on_a_node_that_alone_lacks_storage() {
    for fault in OUTAGES {
        let cluster = TestCluster::start(NODE_COUNT).await;
        for fault in [Some(fault), None] {
            cluster.set_storage_fault(0..NODE_COUNT, fault);
            for index in (0..NODE_COUNT).cycle().take(200) {
                assert_eq!(probe_node(&cluster, index, "/readyz/reads").await, None);
                sleep(Duration::from_millis(50)).await;
            }
            assert_eq!(probe_node(&cluster, 0, "/readyz").await.is_some(), fault.is_some());
        }
        cluster.set_storage_fault(0..1, Some(fault));
        sleep(LEASE_DURATION * 2).await;
        let message = probe_node(&cluster, 0, "/readyz/reads").await.unwrap();
        assert!(message.contains("cannot read the routing map"), "{message}");
        assert_eq!(probe_node(&cluster, 1, "/readyz/reads").await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn former_owner_counts_staleness_from_its_last_lease() {
    let cluster = TestCluster::start(NODE_COUNT).await;
    let clients = create_clients(&cluster, &cluster.find_namespace(0));
    clients[0].write_value(1).await.unwrap();
    cluster.set_storage_fault(0..1, Some(StorageFault::Hang));
    cluster.wait_for_members(vec![1, 2]).await;
    clients[1].write_value(2).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    let bounded = json!({"level": "eventual", "max_staleness_seconds": 1});
    assert_eq!(clients[0].read_value_with(bounded).await, Err("unavailable".into()));
}

#[tokio::test(start_paused = true)]
async fn queries_through_other_nodes_survive_an_outage_of_the_owner_alone() {
    for fault in OUTAGES {
        let mut cluster = TestCluster::start(NODE_COUNT).await;
        let client = cluster.create_client(1, &cluster.find_namespace(0));
        client.write_value(1).await.unwrap();
        cluster.restart_all_nodes().await;
        cluster.set_storage_fault(0..1, Some(fault));
        let reads = (0..60).map(|index| time_read(&client, index * Duration::from_millis(100)));
        for (result, latency) in join_all(reads).await {
            assert_eq!(result, Ok(1), "{fault:?}");
            assert!(latency < ERROR_LATENCY_MAX, "{fault:?}: {latency:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn slow_or_throttled_reads_succeed() {
    let slow = StorageFault::DelayData(Duration::from_secs(3));
    for fault in [slow, StorageFault::Throttle { percent: 50 }] {
        let mut cluster = start_cluster(&["cold"]).await;
        cluster.restart_all_nodes().await;
        cluster.set_storage_fault(0..NODE_COUNT, Some(fault));
        for client in create_clients(&cluster, "cold") {
            assert_eq!(client.read_value().await, Ok(1), "{fault:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn store_that_answers_after_the_read_timeout_is_not_an_outage() {
    let cluster = start_cluster(&["slow"]).await;
    cluster
        .set_storage_fault(0..NODE_COUNT, Some(StorageFault::Delay(Duration::from_millis(1200))));
    sleep(5 * LEASE_DURATION).await;
    for (client, value) in create_clients(&cluster, "slow").into_iter().zip(2..) {
        client.write_value(value).await.unwrap();
        assert_eq!(client.read_value().await, Ok(value));
    }
}

#[tokio::test(start_paused = true)]
async fn evicted_node_does_not_rejoin_while_its_lease_expires_between_polls() {
    let cluster = start_cluster(&[]).await;
    cluster.set_storage_fault(0..1, Some(StorageFault::Hang));
    cluster.wait_for_members(vec![1, 2]).await;
    cluster.set_storage_fault(0..1, Some(StorageFault::Delay(Duration::from_millis(1700))));
    let epoch = cluster.read_map().get_epoch();
    cluster.run_for(Duration::from_secs(30)).await;
    assert_eq!(cluster.read_map().get_epoch(), epoch);
    cluster.set_storage_fault(0..1, Some(StorageFault::Delay(Duration::from_millis(1200))));
    cluster.wait_until_converged().await;
}

/// Returns the members 30 s after all have stopped, if the lease of an evicted node expires between polls.
async fn list_successors_on_a_slow_store(is_drained: bool) -> Vec<usize> {
    let mut cluster = start_cluster(&[]).await;
    cluster.set_storage_fault(0..1, Some(StorageFault::Hang));
    cluster.wait_for_members(vec![1, 2]).await;
    cluster.set_storage_fault(0..1, Some(StorageFault::Delay(Duration::from_millis(1600))));
    for index in 1..NODE_COUNT {
        if is_drained {
            cluster.get_cluster(index).drain().await;
            cluster.get_cluster(index).leave().await;
        }
        cluster.kill_node(index);
    }
    cluster.run_for(Duration::from_secs(30)).await;
    cluster.list_members()
}

#[tokio::test(start_paused = true)]
async fn evicted_node_with_an_expiring_lease_joins_an_empty_map() {
    assert_eq!(list_successors_on_a_slow_store(true).await, [0]);
}

#[tokio::test(start_paused = true)]
async fn node_with_an_expiring_lease_replaces_dead_members() {
    assert_eq!(list_successors_on_a_slow_store(false).await, [0], "the takeover has not completed");
}

#[tokio::test(start_paused = true)]
async fn only_dead_members_are_replaced_while_all_leases_expire_between_polls() {
    for (delay_ms, live_count) in [(1600, 2), (1600, 1), (1800, 2), (1800, 1)] {
        let mut cluster = start_cluster(&[]).await;
        let fault = StorageFault::Delay(Duration::from_millis(delay_ms));
        cluster.set_storage_fault(0..NODE_COUNT, Some(fault));
        cluster.assert_stable(Duration::from_secs(30)).await;
        (live_count..NODE_COUNT).for_each(|index| cluster.kill_node(index));
        cluster.run_for(Duration::from_secs(30)).await;
        assert_eq!(cluster.list_members(), Vec::from_iter(0..live_count), "{delay_ms} ms");
        cluster.assert_stable(Duration::from_secs(30)).await;
    }
}

/// Returns the failure count of sequential cold reads, if the bucket without the map is slow.
async fn count_failed_reads_of_a_slow_bucket() -> usize {
    let (cluster, namespaces) = start_with_two_buckets().await;
    let fault = StorageFault::DelayOtherBucket(Duration::from_millis(1150));
    cluster.set_storage_fault(0..NODE_COUNT, Some(fault));
    let mut failure_count = 0;
    for (namespace, delay_ms) in namespaces.iter().zip((0..).step_by(300)) {
        let client = cluster.create_client(0, namespace);
        let (result, _) = time_read(&client, Duration::from_millis(delay_ms)).await;
        failure_count += usize::from(result != Ok(1));
    }
    failure_count
}

#[tokio::test(start_paused = true)]
async fn slow_idle_bucket_fails_no_read() {
    assert_eq!(count_failed_reads_of_a_slow_bucket().await, 0, "a slow bucket counts as an outage");
}

#[tokio::test(start_paused = true)]
async fn pause_of_the_node_is_not_an_outage() {
    let mut cluster = start_cluster(&["cold"]).await;
    cluster.restart_all_nodes().await;
    let client = cluster.create_client(0, "cold");
    let pause_nodes = async {
        sleep(Duration::from_millis(20)).await;
        (0..NODE_COUNT).for_each(|index| cluster.set_state(index, ProcessState::Paused));
        sleep(Duration::from_secs(5)).await;
        (0..NODE_COUNT).for_each(|index| cluster.set_state(index, ProcessState::Running));
    };
    assert_eq!(tokio::join!(client.read_value(), pause_nodes).0, Ok(1));
}

#[tokio::test(start_paused = true)]
async fn entry_node_does_not_repeat_a_query_that_waits_for_a_congested_bucket() {
    for transfer_seconds in [8, 15] {
        let mut cluster = TestCluster::start(NODE_COUNT).await;
        let namespace = cluster.find_namespace(0);
        let client = cluster.create_client(1, &namespace);
        client.write_value(1).await.unwrap();
        cluster.restart_all_nodes().await;
        assert_eq!(cluster.find_namespace(0), namespace);

        let fault = StorageFault::Congest(Duration::from_secs(transfer_seconds));
        cluster.set_storage_fault(0..NODE_COUNT, Some(fault));
        assert_eq!(client.read_value().await, Ok(1));
        assert_eq!(cluster.get_counter(1, "read_fallbacks").await, 0);
        cluster.set_storage_fault(0..NODE_COUNT, None);
        assert_eq!(client.read_value().await, Ok(1));
    }
}

#[tokio::test(start_paused = true)]
async fn eventual_queries_of_an_idle_namespace_outlast_an_outage_with_validated_reads() {
    for fault in OUTAGES {
        let cluster =
            TestCluster::start_configured(1, |config| config.engine.validate_reads = true);
        let cluster = cluster.await;
        let client = cluster.create_client(0, "idle");
        client.write_value(1).await.unwrap();
        sleep(Duration::from_secs(300)).await;
        cluster.set_storage_fault(0..1, Some(fault));
        for second in 0..=60 {
            let result = client.read_value_at_level("eventual").await;
            assert!(second > 50 || result == Ok(1), "{fault:?}, after {second} s: {result:?}");
            assert!(second < 60 || result.is_err(), "{fault:?}: the answer is too old");
            sleep(Duration::from_secs(1)).await;
        }
    }
}
