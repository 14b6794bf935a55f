//! A hot namespace is served by several nodes, exactly. All durations are virtual.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::ops::Range;
use std::time::Duration;

use axum::extract::Request;
use axum::middleware::Next;
use coldtier_server::NodeConfig;
use coldtier_storage::keys::compute_slot;
use futures::future::join_all;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::environment::{NETWORK_DELAY, ProcessState, StorageFault};
use crate::cluster::harness::{Client, TestCluster, format_address};
use crate::cluster::routing::peer_authentication::add_proxy;

const NODE_COUNT: usize = 4;

/// Returns a cluster whose node 0 owns a namespace, and a client of it for each node.
async fn start_cluster() -> (TestCluster, Vec<Client>) {
    let cluster = TestCluster::start(NODE_COUNT).await;
    let namespace = cluster.find_namespace(0);
    let clients: Vec<_> =
        (0..NODE_COUNT).map(|index| cluster.create_client(index, &namespace)).collect();
    clients[0].write_value(0).await.unwrap();
    (cluster, clients)
}

/// In virtual time a read costs 50 us, so this keeps about 1.1 cores busy.
async fn make_hot(clients: &[Client]) {
    for _ in 0..40 {
        let reads = clients.iter().cycle().take(1600).map(Client::read_value);
        assert!(join_all(reads).await.iter().all(Result::is_ok));
        sleep(Duration::from_millis(70)).await;
    }
}

/// Returns how many nodes other than the owner answer a read without forwarding it.
async fn count_replicas(cluster: &TestCluster, clients: &[Client]) -> usize {
    let mut count = 0;
    for (index, client) in clients.iter().enumerate().skip(1) {
        let earlier_count = cluster.get_counter(index, "forwarded_requests").await;
        client.read_value().await.unwrap();
        count +=
            usize::from(cluster.get_counter(index, "forwarded_requests").await == earlier_count);
    }
    count
}

#[tokio::test(start_paused = true)]
async fn replicas_appear_under_load_and_disappear_after_it() {
    let (cluster, clients) = start_cluster().await;
    assert_eq!(count_replicas(&cluster, &clients).await, 0);
    make_hot(&clients).await;
    assert_eq!(count_replicas(&cluster, &clients).await, NODE_COUNT - 1);
    cluster.run_for(Duration::from_secs(20)).await;
    cluster.run_for(Duration::from_secs(20)).await;
    assert_eq!(count_replicas(&cluster, &clients).await, 0);
}

#[tokio::test(start_paused = true)]
async fn replicas_see_every_acknowledged_write_without_storage() {
    let (cluster, clients) = start_cluster().await;
    make_hot(&clients).await;
    for value in 1..10 {
        clients[0].write_value(value).await.unwrap();
        cluster.take_requested_keys();
        for client in &clients {
            assert_eq!(client.read_value().await, Ok(value));
        }
        assert_eq!(cluster.take_requested_keys(), [""; 0]);
    }
    assert!(cluster.get_counter(1, "replica_reads").await > 9);
}

#[tokio::test(start_paused = true)]
async fn read_that_the_owner_forwards_needs_a_check_only_after_a_write() {
    let (_cluster, clients) = start_cluster().await;
    make_hot(&clients).await;
    // The load decays to half a core. The replicas then suffice, so the owner forwards every read.
    sleep(Duration::from_millis(750)).await;
    let count_round_trips = async |expected_value| {
        let started_at = Instant::now();
        assert_eq!(clients[0].read_value().await, Ok(expected_value));
        started_at.elapsed().as_micros() / (2 * NETWORK_DELAY).as_micros()
    };
    assert_eq!(count_round_trips(0).await, 2);
    clients[0].write_value(1).await.unwrap();
    assert_eq!(count_round_trips(1).await, 3);
}

/// Writes one object of over 6 MB, which is too large to accompany a head.
async fn write_large_object(client: &Client) {
    write_large_rows(client, 2..400).await;
}

/// Writes rows that take about 16 KB each in storage.
pub(super) async fn write_large_rows(client: &Client, ids: Range<u64>) {
    let create_text = |id: u64| {
        let hashes = (0..2000).map(|index| compute_hash((id, index)));
        hashes.map(|hash| format!("{hash:x}")).collect::<String>()
    };
    let rows: Vec<_> = ids.map(|id| json!({"id": id, "text": create_text(id)})).collect();
    let schema = json!({"text": {"type": "string", "filterable": false}});
    client.send_write(json!({"upsert_rows": rows, "schema": schema})).await.unwrap();
}

fn compute_hash(value: (u64, u64)) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

#[tokio::test(start_paused = true)]
async fn replicas_load_a_large_object_before_its_commit() {
    let (cluster, clients) = start_cluster().await;
    make_hot(&clients).await;
    write_large_object(&clients[0]).await;
    cluster.take_requested_keys();
    assert_eq!(count_replicas(&cluster, &clients).await, NODE_COUNT - 1);
    for client in &clients {
        let query = json!({"rank_by": ["id", "desc"], "top_k": 1, "include_attributes": ["text"]});
        assert_eq!(client.query_ids(query).await, [399]);
    }
    assert_eq!(cluster.take_requested_keys(), [""; 0]);
}

/// Returns the duration of [`write_large_object`] while no replica can read storage.
async fn time_write_without_replica_loads(cluster: &TestCluster, owner: &Client) -> Duration {
    cluster.set_storage_fault(1..NODE_COUNT, Some(StorageFault::Congest(Duration::from_secs(60))));
    let started_at = Instant::now();
    write_large_object(owner).await;
    started_at.elapsed()
}

#[tokio::test(start_paused = true)]
async fn commit_waits_for_replicas_that_load_10_megabytes_per_second() {
    let (cluster, clients) = start_cluster().await;
    make_hot(&clients).await;
    let duration = time_write_without_replica_loads(&cluster, &clients[0]).await;
    // The upload and the swap, a staging timeout of 500 ms, and the transfer of 6 MB.
    assert!(duration > Duration::from_millis(100 + 500 + 600), "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn small_commit_does_not_wait_for_replicas_that_reload_after_a_cache_loss() {
    let (cluster, clients) = start_cluster().await;
    for ids in [1000..2200, 2200..3400] {
        write_large_rows(&clients[0], ids).await;
    }
    sleep(Duration::from_secs(200)).await;
    make_hot(&clients).await;
    cluster.run_for(Duration::from_secs(3)).await;
    assert_eq!(count_replicas(&cluster, &clients).await, NODE_COUNT - 1);
    cluster.set_storage_fault(1..NODE_COUNT, Some(StorageFault::Congest(Duration::from_secs(60))));
    for index in 1..NODE_COUNT {
        cluster.get_node(index).get_engine().drop_caches().await;
    }
    cluster.run_for(Duration::from_secs(1)).await;
    let duration = time_write_without_replica_loads(&cluster, &clients[0]).await;
    // The staging timeout alone is longer.
    assert!(duration < Duration::from_millis(1100), "{duration:?}");
}

#[tokio::test(start_paused = true)]
async fn all_replicas_reload_after_a_cache_loss() {
    let (cluster, clients) = start_cluster().await;
    make_hot(&clients).await;
    cluster.run_for(Duration::from_secs(3)).await;
    for index in 0..NODE_COUNT {
        cluster.get_node(index).get_engine().drop_caches().await;
    }
    cluster.run_for(Duration::from_secs(3)).await;
    assert_eq!(count_replicas(&cluster, &clients).await, NODE_COUNT - 1);
}

#[tokio::test(start_paused = true)]
async fn only_two_replicas_reload_a_large_namespace_from_one_partition() {
    let configure_node = |config: &mut NodeConfig| config.engine.awaited_load_bytes_max = 1 << 20;
    let cluster = TestCluster::start_configured(NODE_COUNT, configure_node).await;
    let namespace = cluster.find_namespace(0);
    let clients = Vec::from_iter((0..NODE_COUNT).map(|i| cluster.create_client(i, &namespace)));
    clients[0].write_value(0).await.unwrap();
    write_large_object(&clients[0]).await;
    make_hot(&clients).await;
    cluster.run_for(Duration::from_secs(3)).await;
    for index in 0..NODE_COUNT {
        cluster.get_node(index).get_engine().drop_caches().await;
    }
    cluster.run_for(Duration::from_secs(3)).await;
    assert_eq!(count_replicas(&cluster, &clients).await, 2);
    make_hot(&clients).await;
    assert_eq!(count_replicas(&cluster, &clients).await, NODE_COUNT - 1);
}

#[tokio::test(start_paused = true)]
async fn further_replicas_take_queries_during_a_long_load_after_a_cache_loss() {
    const LARGE_NODE_COUNT: usize = 16;
    let configure_node = |config: &mut NodeConfig| {
        config.engine.awaited_load_bytes_max = 1 << 20;
        config.engine.stripe_bytes = Some(64 << 10);
        config.engine.striped_segment_bytes_min = 1 << 20;
    };
    let cluster = TestCluster::start_configured(LARGE_NODE_COUNT, configure_node).await;
    let namespace = cluster.find_namespace(0);
    let create_client = |index| cluster.create_client(index, &namespace);
    let clients = Vec::from_iter((0..LARGE_NODE_COUNT).map(create_client));
    clients[0].write_value(0).await.unwrap();
    write_large_object(&clients[0]).await;
    let list_read_counts =
        || join_all((1..LARGE_NODE_COUNT).map(|index| cluster.get_counter(index, "replica_reads")));
    let count_servers =
        async || list_read_counts().await.iter().filter(|&&count| count > 0).count();
    make_hot(&clients).await;
    let warm_count = count_servers().await;

    for index in 0..LARGE_NODE_COUNT {
        cluster.get_node(index).get_engine().drop_caches().await;
    }
    clients[0].send_query(json!({"aggregate_by": {"count": ["Count"]}})).await.unwrap();
    let fault = StorageFault::DelayData(Duration::from_secs(5));
    cluster.set_storage_fault(0..LARGE_NODE_COUNT, Some(fault));
    sleep(Duration::from_millis(400)).await;
    // No load can end meanwhile. The entry node has the list from before the loss.
    let reads = join_all((0..200).map(|_| clients[LARGE_NODE_COUNT - 1].read_value()));
    let (values, cold_count) = tokio::join!(reads, async {
        sleep(Duration::from_secs(1)).await;
        count_servers().await
    });
    assert!(values.iter().all(|value| *value == Ok(0)), "{values:?}");
    assert!(cold_count >= warm_count + 2, "{cold_count} replicas after {warm_count}");
}

#[tokio::test(start_paused = true)]
async fn queries_that_all_reach_the_owner_are_spread_over_the_replicas() {
    let (cluster, clients) = start_cluster().await;
    make_hot(&clients[..1]).await;
    for index in 1..NODE_COUNT {
        assert!(cluster.get_counter(index, "replica_reads").await > 1000);
    }
}

#[tokio::test(start_paused = true)]
async fn replicas_outlast_a_failover() {
    let (mut cluster, clients) = start_cluster().await;
    make_hot(&clients).await;
    cluster.kill_node(0);
    assert_eq!(count_replicas(&cluster, &clients).await, NODE_COUNT - 1);
    cluster.wait_until_converged().await;
    clients[1].write_value(1).await.unwrap();
    cluster.run_for(Duration::from_secs(1)).await;
    let count_replica_reads = async || {
        let counts = (1..NODE_COUNT).map(|index| cluster.get_counter(index, "replica_reads"));
        join_all(counts).await.into_iter().sum::<u64>()
    };
    let earlier_count = count_replica_reads().await;
    assert_eq!(clients[2].read_value().await, Ok(1));
    assert_eq!(count_replica_reads().await, earlier_count + 1);
}

#[tokio::test(start_paused = true)]
async fn replica_that_loses_its_owner_reads_storage() {
    let (cluster, clients) = start_cluster().await;
    make_hot(&clients).await;
    cluster.partition_nodes(0..1, 1..2);
    clients[2].write_value(1).await.unwrap();
    assert_eq!(clients[1].read_value().await, Ok(1));

    cluster.set_state(0, ProcessState::Paused);
    let started_at = Instant::now();
    assert_eq!(clients[2].read_value().await, Ok(1));
    assert!(started_at.elapsed() < Duration::from_secs(1), "{:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn loading_replicas_wait_only_once_for_a_paused_owner() {
    let (cluster, clients) = start_cluster().await;
    write_large_object(&clients[0]).await;
    cluster.set_storage_fault(1..NODE_COUNT, Some(StorageFault::DelayData(Duration::from_secs(9))));
    make_hot(&clients[..1]).await;
    cluster.set_storage_fault(1..NODE_COUNT, None);

    cluster.set_state(0, ProcessState::Paused);
    let started_at = Instant::now();
    let values = join_all(clients[1..].iter().map(Client::read_value)).await;
    assert_eq!(values, vec![Ok(0); NODE_COUNT - 1]);
    assert!(started_at.elapsed() < Duration::from_millis(1200), "{:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn resumed_server_forwards_its_backlog_instead_of_reading_storage() {
    // Node 0 is the owner, and node 1 a replica.
    for paused_index in [0, 1] {
        let (cluster, clients) = start_cluster().await;
        make_hot(&clients).await;
        cluster.set_state(paused_index, ProcessState::Paused);
        cluster.wait_until_converged().await;
        write_large_object(&clients[2]).await;
        let query = json!({"rank_by": ["id", "desc"], "top_k": 1, "include_attributes": ["text"]});
        let resume = async {
            sleep(Duration::from_secs(1)).await;
            cluster.set_state(paused_index, ProcessState::Running);
        };
        let response = tokio::join!(clients[paused_index].send_query(query), resume).0.unwrap();
        assert_eq!(response["rows"][0]["id"], 399);
        assert_eq!(response["performance"]["storage_round_trips"], 0, "node {paused_index}");
    }
}

/// Makes node `index` answer every forwarded query with a 429.
fn refuse_queries(cluster: &TestCluster, index: usize) {
    let node = cluster.get_cluster(index).clone();
    add_proxy(cluster, index, move |request: Request, next: Next| {
        let node = node.clone();
        async move {
            if !request.uri().path().ends_with("/query") {
                return next.run(request).await;
            }
            let response = http::Response::builder()
                .status(429)
                .header("x-request-id", &request.headers()["x-request-id"])
                .body(r#"{"code":"overloaded"}"#.into());
            let peer = node.authenticate_request(&request.into_parts().0).unwrap();
            peer.sign_response(response.unwrap()).await.map(Into::into)
        }
    });
}

#[tokio::test(start_paused = true)]
async fn client_gets_a_429_only_if_the_other_servers_are_overloaded_too() {
    let (mut cluster, clients) = start_cluster().await;
    let namespace = cluster.find_namespace(0);
    make_hot(&clients).await;
    // This node cannot join, so it is neither the owner nor a replica.
    cluster.break_links(0..NODE_COUNT, NODE_COUNT..NODE_COUNT + 1);
    cluster.start_nodes(NODE_COUNT..NODE_COUNT + 1);
    let client = cluster.create_client(NODE_COUNT, &namespace);
    client.read_value().await.unwrap();
    for (overloaded_count, expected) in [(1, Ok(0)), (NODE_COUNT, Err("overloaded".to_owned()))] {
        (1..=overloaded_count).for_each(|count| refuse_queries(&cluster, NODE_COUNT - count));
        for _ in 0..50 {
            assert_eq!(client.read_value().await, expected);
        }
    }
    assert_eq!(cluster.get_counter(NODE_COUNT, "read_fallbacks").await, 0);
}

#[tokio::test(start_paused = true)]
async fn cold_successor_relays_queries_to_the_replicas() {
    let (mut cluster, clients) = start_cluster().await;
    let namespace = cluster.find_namespace(0);
    let map = cluster.read_map();
    let successor = cluster.get_cluster(1).find_successor(&map, compute_slot(&namespace)).await;
    let address = successor.unwrap().address;
    let index = (1..NODE_COUNT).find(|&index| format_address(index) == address).unwrap();
    write_large_object(&clients[0]).await;
    cluster.set_storage_fault(
        index..index + 1,
        Some(StorageFault::DelayData(Duration::from_secs(60))),
    );
    make_hot(&clients[..1]).await;
    // This node cannot join, and has no list of the replicas.
    cluster.break_links(0..NODE_COUNT, NODE_COUNT..NODE_COUNT + 1);
    cluster.configure_node = Box::new(|config| config.handover_timeout = Duration::ZERO);
    cluster.start_nodes(NODE_COUNT..NODE_COUNT + 1);
    cluster.kill_node(0);
    assert_eq!(cluster.create_client(NODE_COUNT, &namespace).read_value().await, Ok(0));
    assert!(cluster.get_node(index).get_engine().list_active_namespaces().is_empty());
}

#[tokio::test(start_paused = true)]
async fn queries_that_waited_for_a_paused_owner_share_reads_of_the_head() {
    let (cluster, clients) = start_cluster().await;
    make_hot(&clients).await;
    cluster.set_state(0, ProcessState::Paused);
    cluster.take_requested_keys();
    assert_eq!(join_all((0..200).map(|_| clients[1].read_value())).await, vec![Ok(0); 200]);
    assert_eq!(cluster.take_requested_keys().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn replicas_keep_their_queries_while_they_lack_a_small_object() {
    let (cluster, clients) = start_cluster().await;
    make_hot(&clients).await;
    // The commit stops waiting for the replicas long before they have loaded its object.
    cluster.set_storage_fault(1..NODE_COUNT, Some(StorageFault::Congest(Duration::from_secs(9))));
    write_large_object(&clients[0]).await;
    clients[0].write_value(1).await.unwrap();
    let earlier_count = cluster.get_counter(1, "forwarded_requests").await;
    assert_eq!(clients[1].read_value().await, Ok(1));
    assert_eq!(cluster.get_counter(1, "forwarded_requests").await, earlier_count);
}

#[tokio::test(start_paused = true)]
async fn replica_reads_storage_before_a_slow_check_ends() {
    read_during_slow_checks(Duration::from_millis(525)).await;
}

/// The replica must wait 223 ms after it has read a new head.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "Elapsed")]
async fn replica_reads_storage_while_its_owner_answers_checks_slowly() {
    read_during_slow_checks(Duration::from_millis(300)).await;
}

async fn read_during_slow_checks(read_timeout: Duration) {
    let (cluster, clients) = start_cluster().await;
    make_hot(&clients).await;
    *cluster.environment.forwarding_delay.lock() = Duration::from_millis(700);
    for value in 1..10 {
        clients[0].write_value(value).await.unwrap();
        let read = timeout(read_timeout, clients[1].read_value());
        assert_eq!(read.await, Ok(Ok(value)));
    }
}

#[tokio::test(start_paused = true)]
async fn namespaces_that_become_hot_together_get_different_replicas() {
    let cluster = TestCluster::start(7).await;
    let slot = compute_slot(&cluster.find_namespace(0));
    let names = (0..).map(|index| format!("hot-{index}")).filter(|name| compute_slot(name) == slot);
    let clients = Vec::from_iter(names.take(2).map(|name| cluster.create_client(0, &name)));
    for client in &clients {
        client.write_value(0).await.unwrap();
    }
    // Busy candidates report their loads this late.
    *cluster.environment.forwarding_delay.lock() = Duration::from_millis(110);
    make_hot(&clients).await;
    // Each needs two replicas for its load, and a spare.
    for index in 1..7 {
        assert_eq!(cluster.get_node(index).get_engine().get_metrics().cached_head_count, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn hot_slot_stays_with_its_new_owner_when_the_previous_one_returns() {
    let (cluster, clients) = start_cluster().await;
    let slot = compute_slot(&cluster.find_namespace(0));
    make_hot(&clients).await;
    cluster.set_state(0, ProcessState::Paused);
    cluster.wait_until_converged().await;
    let expected_term = cluster.read_map().get_slot(slot);
    cluster.set_state(0, ProcessState::Running);
    cluster.wait_for_members(Vec::from_iter(0..NODE_COUNT)).await;
    assert!(cluster.read_map().is_balanced());
    assert_eq!(cluster.read_map().get_slot(slot), expected_term);
}

#[tokio::test(start_paused = true)]
async fn node_pins_only_its_busiest_slot_and_only_while_it_is_busy() {
    let cluster = TestCluster::start(1).await;
    let (node, map) = (cluster.get_cluster(0), cluster.read_map());
    for (slot, load, expected_slot) in [(0, 2.0, 0), (9999, 1.0, 0), (0, 0.5, 0), (9999, 1.0, 9999)]
    {
        node.pin_slot(slot, load);
        assert_eq!(node.get_pinned_slot_index(), Some(map.get_slot_index(expected_slot)));
    }
    sleep(Duration::from_secs(2)).await;
    assert_eq!(node.get_pinned_slot_index(), None);
}

#[tokio::test(start_paused = true)]
async fn pinned_replicas_need_no_load_and_outlast_their_owner() {
    let (mut cluster, clients) = start_cluster().await;
    let path = format!("/v1/namespaces/{}/metadata", cluster.find_namespace(0));
    let update_metadata = async |body: serde_json::Value| {
        let request = http::Request::patch(&path).body(body.to_string().into()).unwrap();
        clients[1].send_request(request).await.1["pinning"].take()
    };
    assert_eq!(update_metadata(json!({"pinning": {"replicas": 2}})).await["replicas"], 2);
    for _ in 0..3 {
        cluster.run_for(Duration::from_secs(20)).await;
    }
    assert_eq!(count_replicas(&cluster, &clients).await, 2);
    cluster.kill_node(0);
    for _ in 0..3 {
        cluster.run_for(Duration::from_secs(20)).await;
    }
    assert_eq!(update_metadata(json!({})).await["status"]["ready_replicas"], 2);
    assert_eq!(count_replicas(&cluster, &clients).await, 3, "two replicas and the new owner");
    assert!(update_metadata(json!({"pinning": null})).await.is_null());
    for _ in 0..2 {
        cluster.run_for(Duration::from_secs(20)).await;
    }
    assert_eq!(count_replicas(&cluster, &clients).await, 1, "only the owner");
}
