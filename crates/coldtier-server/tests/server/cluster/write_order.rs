//! Overlapping writes commit in their order of arrival, although their connections stay open.

use std::io::Write;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::extract::Request;
use flate2::Compression;
use flate2::write::GzEncoder;
use futures::future::join_all;
use futures::stream;
use rand::distr::{Alphanumeric, SampleString};
use rand::{SeedableRng, rngs::StdRng};
use serde_json::{Value, json};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use crate::cluster::environment::StorageFault;
use crate::cluster::harness::{Client, TestCluster, format_address};

type PendingWrite = JoinHandle<Result<Value, String>>;

/// Returns the clients of the owner and of two forwarders.
async fn start_cluster() -> (TestCluster, [Client; 3]) {
    let cluster = TestCluster::start_configured(3, |config| config.engine.tail_bytes = 16 << 10);
    let cluster = cluster.await;
    let namespace = cluster.find_namespace(0);
    let clients = [0, 1, 2].map(|index| cluster.create_client(index, &namespace));
    let schema = json!({"path": "string", "text": {"type": "string", "filterable": false}});
    let write = json!({"upsert_rows": [{"id": 1, "value": 0}], "schema": schema});
    clients[0].send_write(write).await.unwrap();
    (cluster, clients)
}

fn start_write(client: &Client, body: Value) -> PendingWrite {
    let client = client.clone();
    tokio::spawn(async move { client.send_write(body).await })
}

fn build_file_save(id: u64, path: &str) -> Value {
    let rows = json!([{"id": id, "path": path, "value": 1}]);
    json!({"delete_by_filter": ["path", "Eq", path], "upsert_rows": rows})
}

/// Starts a save of id 1 whose upload takes `upload_seconds`, and returns during that upload.
async fn start_slow_write(
    cluster: &TestCluster,
    client: &Client,
    upload_seconds: u64,
) -> PendingWrite {
    let mut body = build_file_save(1, "a");
    let text = Alphanumeric.sample_string(&mut StdRng::seed_from_u64(0), 40_000);
    body["upsert_rows"][0]["text"] = text.into();
    let fault =
        StorageFault::DelayUploadsUntil(Instant::now() + Duration::from_secs(upload_seconds));
    cluster.set_storage_fault(0..1, Some(fault));
    let write = start_write(client, body);
    sleep(Duration::from_millis(100)).await;
    write
}

#[tokio::test(start_paused = true)]
async fn newer_write_waits_for_an_overlapping_upload() {
    let newer_writes = [
        Some(json!({"upsert_rows": [{"id": 1, "value": 2}]})),
        Some(json!({"deletes": [1]})),
        Some(json!({"upsert_rows": [{"id": 2, "path": "a"}]})),
        Some(json!({"delete_by_filter": ["path", "In", ["a", "b"]]})),
        Some(json!({"delete_by_filter": ["value", "Gt", 0]})),
        Some(json!({"patch_by_filter": {"filters": ["id", "Eq", 1], "patch": {"value": 2}}})),
        Some(json!({"schema": {"value": {"filterable": false}}})),
        None,
    ];
    for body in newer_writes {
        let (cluster, clients) = start_cluster().await;
        let older = start_slow_write(&cluster, &clients[1], 2).await;
        let newer = match body.clone() {
            Some(body) => clients[2].send_write(body).await,
            None => clients[2].delete_namespace().await,
        };
        let versions =
            [older.await.unwrap(), newer].map(|r| r.unwrap()["snapshot_version"].as_u64());
        assert!(versions.is_sorted(), "{body:?}: {versions:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn save_of_another_file_does_not_wait_for_an_upload() {
    let (cluster, clients) = start_cluster().await;
    let older = start_slow_write(&cluster, &clients[1], 2).await;
    clients[2].send_write(build_file_save(2, "b")).await.unwrap();
    assert!(!older.is_finished());
    older.await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn steady_writer_does_not_starve_a_bulk_write() {
    // The longer upload outlasts the small write's wait. It is superseded once, but not again.
    for (upload_seconds, expected) in [(2, [true, true]), (9, [false, true])] {
        let (cluster, clients) = start_cluster().await;
        for is_acknowledged in expected {
            let bulk_write = start_slow_write(&cluster, &clients[1], upload_seconds).await;
            while !bulk_write.is_finished() {
                while let Err(code) = clients[2].write_value(2).await {
                    assert_eq!((&*code, upload_seconds, is_acknowledged), ("overloaded", 9, true));
                }
            }
            assert_eq!(bulk_write.await.unwrap().is_ok(), is_acknowledged, "{upload_seconds} s");
            assert_eq!(clients[0].read_value().await, Ok(2));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn write_that_is_delayed_on_its_way_to_the_owner_is_refused_if_it_overlaps() {
    let (cluster, clients) = start_cluster().await;
    *cluster.environment.forwarding_delay.lock() = Duration::from_secs(2);
    let overlapping = start_write(&clients[1], build_file_save(1, "a"));
    let disjoint = start_write(&clients[1], build_file_save(2, "b"));
    sleep(Duration::from_secs(1)).await;
    *cluster.environment.forwarding_delay.lock() = Duration::ZERO;
    clients[0].write_value(2).await.unwrap();
    assert_eq!(overlapping.await.unwrap(), Err("overloaded".into()));
    disjoint.await.unwrap().unwrap();
    assert_eq!(clients[0].read_value().await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn write_that_waits_in_a_forwarder_does_not_follow_a_newer_one_of_the_previous_owner() {
    let (mut cluster, clients) = start_cluster().await;
    cluster.break_links(1..2, 0..1);
    sleep(Duration::from_secs(2)).await;
    let older = start_write(&clients[1], build_file_save(1, "a"));
    sleep(Duration::from_secs(1)).await;
    clients[0].write_value(2).await.unwrap();
    cluster.kill_node(0);
    let _ = older.await.unwrap();
    assert_eq!(clients[2].read_value().await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn former_owner_does_not_pass_on_a_superseded_write() {
    let (cluster, clients) = start_cluster().await;
    *cluster.environment.forwarding_delay.lock() = Duration::from_secs(6);
    let older = start_write(&clients[1], build_file_save(1, "a"));
    sleep(Duration::from_secs(1)).await;
    *cluster.environment.forwarding_delay.lock() = Duration::ZERO;
    clients[0].write_value(2).await.unwrap();
    sleep(Duration::from_millis(3500)).await;
    cluster.get_node(0).drain().await;
    assert_eq!(older.await.unwrap().expect_err("the superseded write was passed on"), "overloaded");
    assert_eq!(clients[2].read_value().await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn concurrent_writes_to_one_id_all_succeed_during_a_handover() {
    let (cluster, clients) = start_cluster().await;
    let writers = (0..200).zip(clients[1..].iter().cycle()).map(async |(value, client)| {
        sleep(Duration::from_millis(value)).await;
        for _ in 0..20 {
            client.write_value(value).await.unwrap();
        }
    });
    tokio::join!(join_all(writers), cluster.get_node(0).drain());
}

/// Makes each large body arrive at node 0 `delay` after its headers.
fn delay_large_bodies(cluster: &TestCluster, delay: Duration) {
    let delay_body = move |request: Request| {
        request.map(|body| match axum::body::HttpBody::size_hint(&body).lower() {
            ..1_000_000 => body,
            _ => Body::from_stream(stream::once(async move {
                sleep(delay).await;
                to_bytes(body, usize::MAX).await
            })),
        })
    };
    let mut listeners = cluster.environment.listeners.lock();
    let (router, _) = listeners.get_mut(&format_address(0)).unwrap();
    *router = router.clone().layer(tower::util::MapRequestLayer::new(delay_body));
}

#[tokio::test(start_paused = true)]
async fn write_whose_large_body_is_being_forwarded_does_not_follow_a_newer_one() {
    let mut body = build_file_save(1, "a");
    body["upsert_rows"][0]["text"] = "x".repeat(3_000_000).into();
    for (delay_ms, expected) in [(150, Ok(())), (2000, Err("overloaded".to_owned()))] {
        let (cluster, clients) = start_cluster().await;
        delay_large_bodies(&cluster, Duration::from_millis(delay_ms));
        let older = start_write(&clients[1], body.clone());
        sleep(Duration::from_millis(50)).await;
        clients[2].write_value(2).await.unwrap();
        assert_eq!(older.await.unwrap().map(drop), expected);
        assert_eq!(clients[0].read_value().await, Ok(2));

        // An overlapping write waits for the retry of a superseded one.
        let retry = start_write(&clients[1], body.clone());
        sleep(Duration::from_millis(50)).await;
        clients[2].write_value(3).await.unwrap();
        retry.await.unwrap().unwrap();
        assert_eq!(clients[0].read_value().await, Ok(3));
    }
}

#[tokio::test(start_paused = true)]
async fn delayed_write_does_not_follow_a_newer_one_after_two_moves() {
    let cluster = TestCluster::start(4).await;
    cluster.get_node(3).drain().await;
    let namespace = cluster.find_namespace(0);
    let [entry, other] = [3, 0].map(|index| cluster.create_client(index, &namespace));
    other.write_value(0).await.unwrap();
    *cluster.environment.forwarding_delay.lock() = Duration::from_secs(8);
    let older = start_write(&entry, build_file_save(1, "a"));
    sleep(Duration::from_millis(100)).await;
    *cluster.environment.forwarding_delay.lock() = Duration::ZERO;
    cluster.get_node(0).drain().await;
    other.write_value(2).await.unwrap();
    let slot = coldtier_storage::keys::compute_slot(&namespace);
    let is_owner = |&index: &usize| cluster.get_cluster(index).get_activation_time(slot).is_some();
    cluster.get_node((1..3).find(is_owner).unwrap()).drain().await;
    assert_eq!(older.await.unwrap(), Err("overloaded".into()));
    assert_eq!(other.read_value().await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn move_fails_a_delayed_write_only_if_a_newer_one_overlaps_it() {
    for (newer_id, newer_path, expected) in
        [(2, "b", Ok(())), (1, "b", Err("overloaded".into())), (2, "a", Err("overloaded".into()))]
    {
        let (cluster, clients) = start_cluster().await;
        *cluster.environment.forwarding_delay.lock() = Duration::from_millis(1400);
        let older = start_write(&clients[1], build_file_save(1, "a"));
        sleep(Duration::from_millis(600)).await;
        *cluster.environment.forwarding_delay.lock() = Duration::ZERO;
        clients[0].send_write(build_file_save(newer_id, newer_path)).await.unwrap();
        cluster.get_node(0).drain().await;
        assert_eq!(older.await.unwrap().map(drop), expected, "id {newer_id}, path {newer_path}");
    }
}

#[tokio::test(start_paused = true)]
async fn delayed_save_is_refused_only_after_a_save_that_has_matched_its_row() {
    for (stored_path, expected) in [("a", Ok(())), ("b", Err("overloaded".into()))] {
        let (cluster, clients) = start_cluster().await;
        let rows = json!([{"id": 1, "path": stored_path}, {"id": 3, "path": "b"}]);
        clients[0].send_write(json!({"upsert_rows": rows})).await.unwrap();
        *cluster.environment.forwarding_delay.lock() = Duration::from_millis(1400);
        let older = start_write(&clients[1], build_file_save(1, "a"));
        sleep(Duration::from_millis(600)).await;
        *cluster.environment.forwarding_delay.lock() = Duration::ZERO;
        clients[0].send_write(build_file_save(2, "b")).await.unwrap();
        assert_eq!(older.await.unwrap().map(drop), expected, "row 1 had the path {stored_path}");
    }
}

/// Returns the result of a write that waits in node 3 while its namespace moves from node 0 through
/// nodes 1 and 2 to node 4, which starts only then. The second owner may commit a newer write.
async fn delay_write_until_new_node(
    cluster: &mut TestCluster,
    has_newer_write: bool,
) -> Result<(), String> {
    cluster.get_node(3).drain().await;
    let namespace = cluster.find_namespace(0);
    let [entry, other] = [3, 0].map(|index| cluster.create_client(index, &namespace));
    other.send_write(build_file_save(1, "a")).await.unwrap();
    *cluster.environment.forwarding_delay.lock() = Duration::from_secs(8);
    let older = start_write(&entry, build_file_save(1, "a"));
    sleep(Duration::from_millis(700)).await;
    *cluster.environment.forwarding_delay.lock() = Duration::ZERO;
    cluster.get_node(0).drain().await;
    let slot = coldtier_storage::keys::compute_slot(&namespace);
    let is_owner = |&i: &usize| cluster.get_cluster(i).get_activation_time(slot).is_some();
    cluster.wait_until(|| (1..3).any(|index| is_owner(&index))).await;
    let owner_index = (1..3).find(is_owner).unwrap();
    if has_newer_write {
        other.write_value(2).await.unwrap();
    }
    cluster.get_node(owner_index).drain().await;
    cluster.kill_node(owner_index);
    cluster.start_nodes(4..5);
    cluster.wait_until(|| cluster.list_members().contains(&4)).await;
    cluster.get_node(3 - owner_index).drain().await;
    cluster.kill_node(3 - owner_index);
    // Node 4 reads the head for this write, before it learns of the older one.
    let direct = cluster.create_client(4, &namespace);
    direct.send_write(json!({"upsert_rows": [{"id": 2, "path": "b"}]})).await.unwrap();
    assert!(!older.is_finished());
    older.await.unwrap().map(drop)
}

#[tokio::test(start_paused = true)]
async fn new_node_allows_for_the_trailing_clock_of_an_owner_from_before_its_start() {
    for (late_index, lag_seconds, has_newer_write) in
        [(1, 0, false), (1, 0, true), (1, 5, true), (2, 5, true)]
    {
        let mut cluster = TestCluster::new(0);
        cluster.start_clocks(0..5);
        sleep(Duration::from_secs(lag_seconds)).await;
        cluster.start_clocks(late_index..late_index + 1);
        cluster.start_nodes(0..4);
        cluster.wait_until_converged().await;
        sleep(Duration::from_secs(60)).await;
        let result = delay_write_until_new_node(&mut cluster, has_newer_write).await;
        let expected = if has_newer_write { Err("overloaded".into()) } else { Ok(()) };
        assert_eq!(result, expected, "node {late_index} trails by {lag_seconds} s");
    }
}

#[tokio::test(start_paused = true)]
async fn trailing_clock_does_not_fail_a_write_that_waits_through_two_moves() {
    let mut cluster = TestCluster::new(0);
    cluster.start_clocks(0..5);
    sleep(Duration::from_secs(5)).await;
    cluster.start_clocks(1..2);
    cluster.start_nodes(0..4);
    cluster.wait_until_converged().await;
    let result = delay_write_until_new_node(&mut cluster, false).await;
    assert_eq!(result, Ok(()));
}

/// The write also arrives before the origin of the new node's monotonic clock.
#[tokio::test(start_paused = true)]
async fn new_node_does_not_judge_an_earlier_commit_by_its_predecessors_clock() {
    for late_index in [1, 2] {
        let (mut cluster, _) = start_cluster_with_offset(late_index, Duration::from_secs(5)).await;
        cluster.start_nodes(3..4);
        cluster.wait_until_converged().await;
        cluster.get_node(3).drain().await;
        let namespace = cluster.find_namespace(0);
        let [entry, other] = [3, 0].map(|index| cluster.create_client(index, &namespace));
        other.write_value(0).await.unwrap();
        *cluster.environment.forwarding_delay.lock() = Duration::from_secs(8);
        let older = start_write(&entry, build_file_save(1, "a"));
        sleep(Duration::from_millis(700)).await;
        *cluster.environment.forwarding_delay.lock() = Duration::ZERO;
        cluster.get_node(0).drain().await;
        other.write_value(2).await.unwrap();
        let slot = coldtier_storage::keys::compute_slot(&namespace);
        let is_owner = |&i: &usize| cluster.get_cluster(i).get_activation_time(slot).is_some();
        let owner_index = (1..3).find(is_owner).unwrap();
        cluster.get_node(owner_index).drain().await;
        cluster.start_nodes(4..5);
        cluster.wait_until(|| cluster.list_members().contains(&4)).await;
        // The write reaches node 4 while that waits for the lease of its predecessor.
        sleep(Duration::from_secs(2)).await;
        cluster.kill_node(3 - owner_index);
        assert_eq!(older.await.unwrap(), Err("overloaded".into()), "node {late_index} trails");
        assert_eq!(other.read_value().await, Ok(2));
    }
}

/// A node's wall clock counts from its start, so that of `late_index` trails the others by `lag`.
async fn start_cluster_with_offset(late_index: usize, lag: Duration) -> (TestCluster, [Client; 3]) {
    let mut cluster = TestCluster::new(0);
    cluster.configure_node = Box::new(|config| config.engine.tail_bytes = 16 << 10);
    (0..3).filter(|&index| index != late_index).for_each(|i| cluster.start_nodes(i..i + 1));
    sleep(lag).await;
    cluster.start_nodes(late_index..late_index + 1);
    cluster.wait_until_converged().await;
    let namespace = cluster.find_namespace(0);
    let clients = [0, 1, 2].map(|index| cluster.create_client(index, &namespace));
    clients[0].send_write(build_file_save(1, "a")).await.unwrap();
    sleep(Duration::from_secs(60)).await;
    (cluster, clients)
}

#[tokio::test(start_paused = true)]
async fn clock_offset_does_not_hide_a_delay_on_the_way_to_the_owner() {
    let (cluster, clients) = start_cluster_with_offset(0, Duration::from_secs(2)).await;
    *cluster.environment.forwarding_delay.lock() = Duration::from_secs(2);
    let older = start_write(&clients[1], build_file_save(1, "a"));
    sleep(Duration::from_secs(1)).await;
    *cluster.environment.forwarding_delay.lock() = Duration::ZERO;
    clients[0].write_value(2).await.unwrap();
    assert_eq!(older.await.unwrap(), Err("overloaded".into()));
    assert_eq!(clients[0].read_value().await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn clock_offset_does_not_hide_a_newer_write_of_a_failed_owner() {
    let (mut cluster, clients) = start_cluster_with_offset(0, Duration::from_secs(20)).await;
    cluster.break_links(1..3, 0..1);
    let older = start_write(&clients[1], build_file_save(1, "a"));
    sleep(Duration::from_millis(700)).await;
    clients[0].write_value(2).await.unwrap();
    cluster.kill_node(0);
    assert_eq!(older.await.unwrap(), Err("overloaded".into()));
    assert_eq!(clients[2].read_value().await, Ok(2));
}

const LARGE_NODE_COUNT: usize = 20;

/// Returns namespaces of node 0. Only a few nodes exchange heartbeats with it.
async fn start_cluster_with_unmeasured_lag(lag: Duration) -> (TestCluster, Vec<String>) {
    let mut cluster = TestCluster::new(0);
    cluster.start_nodes(1..LARGE_NODE_COUNT);
    sleep(lag).await;
    cluster.start_nodes(0..1);
    cluster.wait_until_converged().await;
    sleep(Duration::from_secs(130)).await;
    let (map, owner) = (cluster.read_map(), cluster.get_cluster(0).get_incarnation());
    let is_owned = |name: &String| {
        map.get_slot(coldtier_storage::keys::compute_slot(name)).owner == Some(owner)
    };
    let names = Vec::from_iter((0..200).map(|index| format!("tenant-{index}")).filter(is_owned));
    (cluster, names)
}

#[tokio::test(start_paused = true)]
async fn forwarder_that_has_measured_a_failed_owner_gets_a_refusal_only_after_a_newer_write() {
    for (lag_seconds, has_newer_write) in [(0, false), (20, true)] {
        let (mut cluster, names) =
            start_cluster_with_unmeasured_lag(Duration::from_secs(lag_seconds)).await;
        let [direct, forwarding] =
            [0, 1].map(|i| Vec::from_iter(names.iter().map(|n| cluster.create_client(i, n))));
        join_all(forwarding.iter().map(async |client| client.write_value(0).await.unwrap())).await;
        sleep(Duration::from_millis(200)).await;
        cluster.break_links(1..LARGE_NODE_COUNT, 0..1);
        let upsert = json!({"upsert_rows": [{"id": 1, "value": 1}]});
        let writes = Vec::from_iter(forwarding.iter().map(|c| start_write(c, upsert.clone())));
        sleep(Duration::from_millis(700)).await;
        if has_newer_write {
            join_all(direct.iter().map(async |client| client.write_value(2).await.unwrap())).await;
        }
        cluster.kill_node(0);
        assert!(!writes.is_empty());
        for write in writes {
            let expected = if has_newer_write { Err("overloaded".into()) } else { Ok(()) };
            assert_eq!(write.await.unwrap().map(drop), expected);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn unmeasured_clock_does_not_fail_a_write_that_waits_for_a_failover() {
    let (mut cluster, names) = start_cluster_with_unmeasured_lag(Duration::ZERO).await;
    for name in &names {
        cluster.create_client(0, name).write_value(0).await.unwrap();
    }
    cluster.kill_node(0);
    sleep(Duration::from_millis(500)).await;
    let clients = (1..LARGE_NODE_COUNT)
        .zip(names.iter().cycle())
        .map(|(index, name)| cluster.create_client(index, name));
    let results = join_all(clients.map(async |client| client.write_value(1).await)).await;
    assert!(
        !results.contains(&Err("overloaded".into())),
        "a write without a newer one was refused"
    );
}

async fn assert_unmeasured_lag_hides_no_write(lag: Duration) {
    let (cluster, names) = start_cluster_with_unmeasured_lag(lag).await;
    assert_failover_hides_no_write(cluster, &names).await;
}

async fn assert_failover_hides_no_write(mut cluster: TestCluster, names: &[String]) {
    let [direct, forwarding] =
        [0, 1].map(|index| Vec::from_iter(names.iter().map(|n| cluster.create_client(index, n))));
    cluster.break_links(1..LARGE_NODE_COUNT, 0..1);
    let older = Vec::from_iter(forwarding.iter().map(|c| start_write(c, build_file_save(1, "a"))));
    sleep(Duration::from_millis(700)).await;
    join_all(direct.iter().map(async |client| client.write_value(2).await.unwrap())).await;
    cluster.kill_node(0);
    assert!(!older.is_empty());
    for (write, client) in older.into_iter().zip(&forwarding) {
        let result = write.await.unwrap();
        assert_eq!(client.read_value().await, Ok(2), "the older write was applied last");
        assert_eq!(result, Err("overloaded".into()));
    }
}

#[tokio::test(start_paused = true)]
async fn unmeasured_clock_lag_does_not_hide_a_newer_write_of_a_failed_owner() {
    assert_unmeasured_lag_hides_no_write(Duration::from_secs(8)).await;
}

#[tokio::test(start_paused = true)]
async fn unmeasured_clock_lag_above_10_seconds_does_not_hide_a_newer_write() {
    assert_unmeasured_lag_hides_no_write(Duration::from_secs(20)).await;
}

#[tokio::test(start_paused = true)]
async fn leading_clock_of_the_successor_does_not_add_to_an_unmeasured_lag() {
    for first_index in [2, 3, 4] {
        let (cluster, names) = start_cluster_with_unmeasured_lag(Duration::from_secs(8)).await;
        for index in (first_index..LARGE_NODE_COUNT).step_by(6) {
            cluster.set_wall_clock_offset(index, Duration::from_secs(8));
        }
        sleep(Duration::from_secs(1)).await;
        assert_failover_hides_no_write(cluster, &names).await;
    }
}

#[tokio::test(start_paused = true)]
async fn unmeasured_lag_of_three_neighboring_clocks_does_not_hide_a_newer_write() {
    let (cluster, names) = start_cluster_with_unmeasured_lag(Duration::ZERO).await;
    let mut ring = Vec::from_iter(0..LARGE_NODE_COUNT);
    ring.sort_by_key(|&index| cluster.get_cluster(index).get_incarnation());
    let successors = ring.into_iter().cycle().skip_while(|&index| index != 0);
    for index in successors.take(LARGE_NODE_COUNT).skip(3) {
        cluster.set_wall_clock_offset(index, Duration::from_secs(20));
    }
    sleep(Duration::from_secs(130)).await;
    assert_failover_hides_no_write(cluster, &names).await;
}

#[tokio::test(start_paused = true)]
async fn clock_offset_does_not_fail_a_write_that_waits_for_a_handover() {
    for late_index in 0..3 {
        let (cluster, clients) =
            start_cluster_with_offset(late_index, Duration::from_secs(3)).await;
        clients[0].write_value(0).await.unwrap();
        let write = start_slow_write(&cluster, &clients[1], 6).await;
        sleep(Duration::from_secs(1)).await;
        cluster.get_node(0).drain().await;
        assert_eq!(write.await.unwrap().map(drop), Ok(()), "node {late_index} trails");
    }
}

#[tokio::test(start_paused = true)]
async fn measured_backward_clock_step_refuses_a_waiting_write_only_after_a_newer_one() {
    for newer_write in [None, Some("upsert"), Some("deletion")] {
        let (mut cluster, clients) = start_cluster().await;
        for (offset_seconds, delay_seconds) in [(60, 700), (0, 4)] {
            (0..3).for_each(|i| {
                cluster.set_wall_clock_offset(i, Duration::from_secs(offset_seconds))
            });
            sleep(Duration::from_secs(delay_seconds)).await;
        }
        clients[0].write_value(0).await.unwrap();
        let Some(newer_write) = newer_write else {
            let write = start_slow_write(&cluster, &clients[1], 6).await;
            sleep(Duration::from_secs(1)).await;
            cluster.get_node(0).drain().await;
            write.await.unwrap().unwrap();
            continue;
        };
        cluster.break_links(1..3, 0..1);
        let older = start_write(&clients[1], build_file_save(1, "a"));
        sleep(Duration::from_millis(700)).await;
        match newer_write {
            "upsert" => clients[0].write_value(2).await.unwrap(),
            _ => drop(clients[0].delete_namespace().await.unwrap()),
        }
        cluster.kill_node(0);
        assert_eq!(older.await.unwrap(), Err("overloaded".into()), "{newer_write}");
    }
}

/// The nodes see the same as if the older write's client were waiting, and then it must commit.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the older write was applied last")]
async fn briefly_delayed_write_on_an_open_connection_does_not_follow_a_newer_one() {
    let (cluster, clients) = start_cluster().await;
    *cluster.environment.forwarding_delay.lock() = Duration::from_millis(600);
    let older = start_write(&clients[1], build_file_save(1, "a"));
    sleep(Duration::from_millis(300)).await;
    *cluster.environment.forwarding_delay.lock() = Duration::ZERO;
    clients[0].write_value(2).await.unwrap();
    let _ = older.await.unwrap();
    assert_eq!(clients[0].read_value().await, Ok(2), "the older write was applied last");
}

#[tokio::test(start_paused = true)]
async fn deploy_does_not_fail_a_write_that_needs_most_of_its_time() {
    for entry_index in [0, 1] {
        let (cluster, clients) = start_cluster().await;
        let started_at = Instant::now();
        let fault = StorageFault::DelayUploadsUntil(started_at + Duration::from_secs(12));
        cluster.set_storage_fault(1..3, Some(fault));
        let write = start_slow_write(&cluster, &clients[entry_index], 6).await;
        sleep(Duration::from_secs(4)).await;
        cluster.get_node(0).drain().await;
        write.await.unwrap().unwrap();
        assert_eq!(clients[2].read_value().await, Ok(1));
    }
}

#[tokio::test(start_paused = true)]
async fn drain_and_join_wait_for_a_slow_write() {
    for is_join in [false, true] {
        let (mut cluster, _) = start_cluster().await;
        let mut names = (0..).map(|index| format!("repository-{index}"));
        let name = names.find(|name| is_owner(&cluster, 2, name)).unwrap();
        let (owner_index, next_index) = match is_join {
            false => (2, 0..2),
            true => {
                cluster.get_node(2).drain().await;
                cluster.get_node(2).leave().await;
                cluster.kill_node(2);
                ((0..2).find(|&index| is_owner(&cluster, index, &name)).unwrap(), 2..3)
            }
        };
        let started_at = Instant::now();
        let delay_uploads = |seconds| {
            Some(StorageFault::DelayUploadsUntil(started_at + Duration::from_secs(seconds)))
        };
        cluster.set_storage_fault(owner_index..owner_index + 1, delay_uploads(6));
        let text = Alphanumeric.sample_string(&mut StdRng::seed_from_u64(0), 40_000);
        let schema = json!({"text": {"type": "string", "filterable": false}});
        let body = json!({"upsert_rows": [{"id": 1, "text": text}], "schema": schema});
        let write = start_write(&cluster.create_client(0, &name), body);
        sleep(Duration::from_secs(3)).await;
        if is_join {
            cluster.start_nodes(2..3);
        }
        cluster.set_storage_fault(next_index, delay_uploads(12));
        if !is_join {
            cluster.get_node(2).preload_successors().await;
            cluster.get_node(2).drain().await;
        }
        write.await.unwrap().unwrap();
        assert!(started_at.elapsed() < Duration::from_secs(10), "is_join: {is_join}");
        cluster.wait_until(|| is_owner(&cluster, 2, &name) == is_join).await;
    }
}

fn is_owner(cluster: &TestCluster, index: usize, name: &str) -> bool {
    let slot = cluster.read_map().get_slot(coldtier_storage::keys::compute_slot(name));
    slot.owner == Some(cluster.get_cluster(index).get_incarnation())
}

/// A known issue: if a move cannot wait for a write, the next owner restarts it with its full time.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the write outlasted its deadline")]
async fn write_is_answered_by_its_deadline_despite_a_deploy() {
    let (cluster, clients) = start_cluster().await;
    let started_at = Instant::now();
    let fault = StorageFault::DelayUploadsUntil(started_at + Duration::from_secs(12));
    cluster.set_storage_fault(1..3, Some(fault));
    let write = start_slow_write(&cluster, &clients[1], 6).await;
    sleep(Duration::from_secs(4)).await;
    cluster.get_node(0).drain().await;
    let _ = write.await.unwrap();
    assert!(started_at.elapsed() < Duration::from_secs(11), "the write outlasted its deadline");
}

#[tokio::test(start_paused = true)]
async fn forwarder_waits_for_a_large_patch() {
    let (cluster, clients) = start_cluster().await;
    assert_large_patch_commits(&cluster, &clients, || {}).await;
}

#[tokio::test(start_paused = true)]
async fn draining_forwarder_with_a_closed_port_waits_for_a_large_patch() {
    let (cluster, clients) = start_cluster().await;
    cluster.get_node(1).drain().await;
    assert_large_patch_commits(&cluster, &clients, || close_port(&cluster, 1)).await;
}

/// The open connections for membership messages stay, as in a shutdown.
fn close_port(cluster: &TestCluster, index: usize) {
    let links = (0..3).map(|source| ((format_address(source), format_address(index)), true));
    cluster.environment.refusing_links.lock().extend(links);
}

#[tokio::test(start_paused = true)]
async fn reordered_write_of_a_draining_forwarder_commits_only_after_a_probe() {
    for (is_poll_refused, expected) in [(false, 1), (true, 2)] {
        let (cluster, clients) = start_cluster().await;
        cluster.get_node(1).drain().await;
        let refuse_poll = move |mut request: Request| {
            if is_poll_refused && request.uri().path() == "/internal/namespaces" {
                *request.body_mut() = Body::empty();
            }
            request
        };
        if let Some((router, _)) = cluster.environment.listeners.lock().get_mut(&format_address(0))
        {
            *router = router.clone().layer(tower::util::MapRequestLayer::new(refuse_poll));
        }
        *cluster.environment.forwarding_delay.lock() = Duration::from_millis(600);
        let older = start_write(&clients[1], build_file_save(1, "a"));
        sleep(Duration::from_millis(100)).await;
        *cluster.environment.forwarding_delay.lock() = Duration::ZERO;
        close_port(&cluster, 1);
        clients[0].write_value(2).await.unwrap();
        assert_eq!(older.await.unwrap().is_err(), is_poll_refused);
        assert_eq!(clients[0].read_value().await, Ok(expected));
    }
}

#[tokio::test(start_paused = true)]
async fn large_patch_commits_on_the_next_owner_after_a_handover() {
    let (cluster, clients) = start_cluster().await;
    let drain = async {
        sleep(Duration::from_secs(25)).await;
        let fault = StorageFault::DelayUploadsUntil(Instant::now() + Duration::from_secs(20));
        cluster.set_storage_fault(1..3, Some(fault));
        cluster.get_node(0).drain().await;
    };
    tokio::join!(assert_large_patch_commits(&cluster, &clients, || {}), drain);
}

/// Sends a patch of 20 s through node 1, and calls `on_arrival` once that node has it.
async fn assert_large_patch_commits(
    cluster: &TestCluster,
    clients: &[Client; 3],
    on_arrival: impl FnOnce(),
) {
    let generator = &mut StdRng::seed_from_u64(0);
    // The rows compress, so the patch uploads its segment in one request, which the fault delays.
    let mut create_row =
        |id| json!({"id": id, "text": Alphanumeric.sample_string(generator, 100).repeat(800)});
    for first_id in (1..1000).step_by(250) {
        let rows = Vec::from_iter((first_id..first_id + 250).map(&mut create_row));
        clients[0].send_write(json!({"upsert_rows": rows})).await.unwrap();
    }
    sleep(Duration::from_secs(10)).await;
    let fault = StorageFault::DelayUploadsUntil(Instant::now() + Duration::from_secs(20));
    cluster.set_storage_fault(0..1, Some(fault));
    let patch = json!({"patch_by_filter": {"filters": ["id", "Gte", 0], "patch": {"value": 7}}});
    let (patch, started_at) = (start_write(&clients[1], patch), Instant::now());
    sleep(Duration::from_millis(2)).await;
    on_arrival();
    assert_eq!(patch.await.unwrap().unwrap()["rows_patched"], 1000);
    assert!(started_at.elapsed() >= Duration::from_secs(20), "{:?}", started_at.elapsed());
    assert_eq!(clients[2].read_value().await, Ok(7));
}

#[tokio::test(start_paused = true)]
async fn deploy_does_not_fail_the_writes_that_wait_behind_a_slow_one() {
    let (cluster, clients) = start_cluster().await;
    let slow_write = start_slow_write(&cluster, &clients[1], 6).await;
    let writes = (0..100).map(async |index| {
        sleep(Duration::from_millis(50 * index)).await;
        clients[2].write_value(index).await.unwrap();
    });
    let drain = async {
        sleep(Duration::from_secs(2)).await;
        cluster.get_node(0).drain().await;
    };
    tokio::join!(join_all(writes), drain);
    slow_write.await.unwrap().unwrap();
    assert_eq!(clients[2].read_value().await, Ok(99));
}

#[tokio::test(start_paused = true)]
async fn slow_write_that_is_returned_during_a_swap_commits_on_the_next_owner() {
    for is_first_swap in [true, false] {
        let (mut cluster, clients) = start_cluster().await;
        let namespace = cluster.find_namespace(0);
        if is_first_swap {
            cluster.restart_all_nodes().await;
            assert_eq!(cluster.find_namespace(0), namespace);
        }
        let slow_write = start_slow_write(&cluster, &clients[1], 6).await;
        sleep(Duration::from_secs(2)).await;
        cluster.set_storage_fault(0..1, Some(StorageFault::DelayData(Duration::from_secs(1))));
        let disjoint_write = start_write(&clients[0], build_file_save(2, "b"));
        cluster.get_node(0).drain().await;
        let versions = [disjoint_write.await, slow_write.await]
            .map(|result| result.unwrap().map(|body| body["snapshot_version"].as_u64()));
        assert_eq!(versions, [Ok(Some(2)), Ok(Some(3))], "is_first_swap: {is_first_swap}");
    }
}

/// Starts a compressed upsert whose `padding_bytes` spaces occupy memory until its commit.
fn start_padded_write(client: &Client, namespace: &str, id: u64, padding_bytes: usize) {
    let text = Alphanumeric.sample_string(&mut StdRng::seed_from_u64(0), 40_000);
    let body = json!({"upsert_rows": [{"id": id, "text": text}]}).to_string();
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all((body + &" ".repeat(padding_bytes)).as_bytes()).unwrap();
    let request = Request::post(format!("/v2/namespaces/{namespace}"));
    let request = request.header("content-encoding", "gzip").body(encoder.finish().unwrap().into());
    let client = client.clone();
    tokio::spawn(async move { client.send_request(request.unwrap()).await });
}

async fn assert_disjoint_write_passes_a_queued_body(body_bytes: usize) {
    let (cluster, clients) = start_cluster().await;
    let fault = StorageFault::DelayUploadsUntil(Instant::now() + Duration::from_secs(5));
    cluster.set_storage_fault(0..1, Some(fault));
    for (id, padding_bytes) in [(2, 96 << 20), (3, body_bytes)] {
        start_padded_write(&clients[0], &cluster.find_namespace(0), id, padding_bytes);
        sleep(Duration::from_millis(100)).await;
    }
    let started_at = Instant::now();
    clients[0].write_value(1).await.unwrap();
    assert!(started_at.elapsed() < Duration::from_secs(1), "the disjoint write waited");
}

#[tokio::test(start_paused = true)]
async fn disjoint_write_does_not_wait_for_a_queued_compressed_body() {
    assert_disjoint_write_passes_a_queued_body(1 << 20).await;
}

/// Parsing such a body ahead of its turn would exceed the memory bound.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the disjoint write waited")]
async fn disjoint_write_does_not_wait_for_a_queued_body_above_32_mib() {
    assert_disjoint_write_passes_a_queued_body(33 << 20).await;
}

#[tokio::test(start_paused = true)]
async fn write_that_waits_in_a_forwarder_does_not_recreate_a_namespace_after_a_failover() {
    for version in [3, 4] {
        let configure = move |config: &mut coldtier_server::NodeConfig| {
            config.cluster.format_version_max = version;
        };
        let mut cluster = TestCluster::start_configured(3, configure).await;
        let namespace = cluster.find_namespace(0);
        let clients = [0, 1, 2].map(|index| cluster.create_client(index, &namespace));
        clients[0].write_value(0).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        cluster.break_links(1..3, 0..1);
        let older = start_write(&clients[1], build_file_save(1, "a"));
        sleep(Duration::from_millis(700)).await;
        clients[0].delete_namespace().await.unwrap();
        cluster.kill_node(0);
        assert_eq!(older.await.unwrap(), Err("overloaded".into()), "version {version}");
        assert_eq!(clients[2].read_value().await, Err("not_found".into()));
    }
}
