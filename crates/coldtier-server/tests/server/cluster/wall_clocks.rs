//! Writes take effect once and in order while wall clocks are wrong or step.

use std::time::Duration;

use futures::future::join_all;
use http::Request;
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::harness::{Client, TestCluster};

const STEP: Duration = Duration::from_secs(660);

#[tokio::test(start_paused = true)]
async fn retry_is_recognized_while_one_of_two_remaining_clocks_is_wrong() {
    // Without writes, the median must still be computed while all three nodes are members.
    for is_idle in [false, true] {
        let mut cluster = TestCluster::new(0);
        cluster.start_nodes(0..2);
        cluster.wait_until_converged().await;
        cluster.start_nodes(2..3);
        cluster.set_wall_clock_offset(2, STEP);
        cluster.wait_until_converged().await;
        let (map, owner) = (cluster.read_map(), cluster.get_cluster(2).get_incarnation());
        let names = (0..30).map(|index| format!("n{index}")).filter(|name| {
            (map.get_slot(coldtier_storage::keys::compute_slot(name)).owner != Some(owner))
                == is_idle
        });
        let clients = Vec::from_iter(names.map(|name| cluster.create_client(0, &name)));
        let body = json!({"upsert_rows": [{"id": 1}]});
        for client in &clients {
            client.send_write(body.clone()).await.unwrap();
            client.send_write(json!({"deletes": [1]})).await.unwrap();
        }
        sleep(Duration::from_secs(1)).await;
        cluster.get_node(1).drain().await;
        cluster.kill_node(1);
        sleep(Duration::from_secs(130)).await;
        for client in &clients {
            let retry = client.send_unkeyed_retry(body.clone()).await;
            assert_eq!(retry, Err("unknown_outcome".into()), "is_idle: {is_idle}");
        }
    }
}

/// A write waits in node 1 while node 0 commits a newer one. Then the clocks of `stepped_indexes` step
/// forward: after node 0 has failed, or before that if `is_measured`.
async fn assert_order_survives_step(stepped_indexes: &[usize], is_measured: bool) {
    let mut cluster = TestCluster::start(3).await;
    let namespace = cluster.find_namespace(0);
    let [owner, entry, other] = [0, 1, 2].map(|index| cluster.create_client(index, &namespace));
    owner.write_value(0).await.unwrap();
    sleep(Duration::from_secs(60)).await;
    let step_clocks = |cluster: &TestCluster| {
        stepped_indexes.iter().for_each(|&index| cluster.set_wall_clock_offset(index, STEP));
    };
    *cluster.environment.forwarding_delay.lock() = Duration::from_secs(2);
    let older = tokio::spawn(async move { entry.write_value(1).await });
    sleep(Duration::from_millis(700)).await;
    *cluster.environment.forwarding_delay.lock() = Duration::ZERO;
    owner.write_value(2).await.unwrap();
    if is_measured {
        step_clocks(&cluster);
    }
    sleep(Duration::from_millis(600)).await;
    step_clocks(&cluster);
    cluster.kill_node(0);
    assert_eq!(older.await.unwrap(), Err("overloaded".into()), "{stepped_indexes:?}");
    assert_eq!(other.read_value().await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn clock_step_of_the_successor_does_not_hide_a_newer_write() {
    assert_order_survives_step(&[1, 2], false).await;
}

#[tokio::test(start_paused = true)]
async fn clock_step_of_the_owner_after_its_commit_does_not_hide_that_write() {
    assert_order_survives_step(&[0], true).await;
    assert_order_survives_step(&[0, 1, 2], true).await;
}

#[tokio::test(start_paused = true)]
async fn backward_clock_step_of_an_isolated_owner_does_not_hide_a_newer_write() {
    for (step_seconds, is_deletion) in [(5, false), (5, true), (660, false), (660, true)] {
        let mut cluster = TestCluster::start(3).await;
        cluster.set_wall_clock_offset(0, Duration::from_secs(step_seconds));
        let namespace = cluster.find_namespace(0);
        let [owner, entry] = [0, 1].map(|index| cluster.create_client(index, &namespace));
        owner.write_value(0).await.unwrap();
        sleep(Duration::from_secs(130)).await;
        cluster.break_links(1..3, 0..1);
        let older = tokio::spawn(async move { entry.write_value(1).await });
        sleep(Duration::from_millis(700)).await;
        cluster.set_wall_clock_offset(0, Duration::ZERO);
        match is_deletion {
            true => drop(owner.delete_namespace().await.unwrap()),
            false => owner.write_value(2).await.unwrap(),
        }
        cluster.kill_node(0);
        assert_eq!(older.await.unwrap(), Err("overloaded".into()), "{step_seconds} {is_deletion}");
    }
}

#[tokio::test(start_paused = true)]
async fn backward_clock_step_of_the_owner_does_not_hide_the_transit_time_of_a_write() {
    let cluster = TestCluster::start(3).await;
    cluster.set_wall_clock_offset(0, STEP);
    let namespace = cluster.find_namespace(0);
    let [owner, entry] = [0, 1].map(|index| cluster.create_client(index, &namespace));
    owner.write_value(0).await.unwrap();
    sleep(Duration::from_secs(5)).await;
    *cluster.environment.forwarding_delay.lock() = Duration::from_secs(2);
    let older = tokio::spawn(async move { entry.write_value(1).await });
    sleep(Duration::from_millis(700)).await;
    *cluster.environment.forwarding_delay.lock() = Duration::ZERO;
    cluster.set_wall_clock_offset(0, Duration::ZERO);
    owner.write_value(2).await.unwrap();
    assert_eq!(older.await.unwrap(), Err("overloaded".into()));
}

#[tokio::test(start_paused = true)]
async fn forward_clock_step_of_the_forwarder_does_not_hide_the_transit_time_of_a_write() {
    let cluster = TestCluster::start(3).await;
    let namespace = cluster.find_namespace(0);
    let [owner, entry] = [0, 1].map(|index| cluster.create_client(index, &namespace));
    owner.write_value(0).await.unwrap();
    *cluster.environment.forwarding_delay.lock() = Duration::from_secs(2);
    // The second write reuses the probe of the first.
    let older = async {
        sleep(Duration::from_millis(20)).await;
        cluster.set_wall_clock_offset(1, STEP);
        entry.write_value(1).await
    };
    let newer = async {
        sleep(Duration::from_millis(700)).await;
        *cluster.environment.forwarding_delay.lock() = Duration::ZERO;
        owner.write_value(2).await.unwrap();
    };
    let (_, result, ()) = tokio::join!(entry.write_value(0), older, newer);
    assert_eq!(result, Err("overloaded".into()));
}

#[tokio::test(start_paused = true)]
async fn clock_steps_refuse_no_sequential_write() {
    let cluster = TestCluster::start(3).await;
    let entry = cluster.create_client(1, &cluster.find_namespace(0));
    for (index, offset) in [(0, STEP), (1, STEP), (0, Duration::ZERO), (1, Duration::ZERO)] {
        entry.write_value(0).await.unwrap();
        cluster.set_wall_clock_offset(index, offset);
        for value in 0..20 {
            entry.write_value(value).await.unwrap();
            sleep(Duration::from_millis(10)).await;
        }
    }
}

/// Upserts row 1 with a key and without one, and deletes it.
async fn write_and_delete_row(client: &Client) {
    let body = json!({"upsert_rows": [{"id": 1, "value": 1}]});
    client.send_keyed_write("key", body.clone()).await.unwrap();
    client.send_write(body).await.unwrap();
    client.send_write(json!({"deletes": [1]})).await.unwrap();
}

/// Retries the upserts of [`write_and_delete_row`], and reports whether one was applied.
async fn is_repeat_applied(client: &Client) -> bool {
    let body = json!({"upsert_rows": [{"id": 1, "value": 1}]});
    let results =
        [client.send_keyed_retry("key", body.clone()).await, client.send_unkeyed_retry(body).await];
    assert!(results.iter().filter_map(|r| r.as_ref().err()).all(|code| code == "unknown_outcome"));
    !client.list_ids().await.is_empty()
}

#[tokio::test(start_paused = true)]
async fn forward_step_of_all_clocks_does_not_change_the_window_of_a_retry() {
    for node_count in 1..4 {
        let cluster = TestCluster::start(node_count).await;
        let [earlier, later] = ["earlier", "later"].map(|name| cluster.create_client(0, name));
        write_and_delete_row(&earlier).await;
        sleep(Duration::from_secs(100)).await;
        (0..node_count).for_each(|index| cluster.set_wall_clock_offset(index, STEP));
        assert!(!is_repeat_applied(&earlier).await, "{node_count} nodes");
        sleep(Duration::from_secs(100)).await;
        write_and_delete_row(&later).await;
        for (client, delay_seconds) in [(earlier, 390), (later, 180)] {
            sleep(Duration::from_secs(delay_seconds)).await;
            let body = json!({"upsert_rows": [{"id": 1, "value": 1}]});
            client.send_keyed_write("key", body).await.unwrap();
            assert!(!is_repeat_applied(&client).await, "{node_count} nodes");
            sleep(Duration::from_secs(20)).await;
            assert!(is_repeat_applied(&client).await, "{node_count} nodes");
        }
    }
}

/// Returns a cluster of node 0, and clients of namespaces that later nodes take in part.
async fn start_only_node(offset: Duration) -> (TestCluster, Vec<Client>) {
    let mut cluster = TestCluster::new(0);
    cluster.start_clocks(0..3);
    add_node(&mut cluster, 0, offset).await;
    let clients = create_clients(&cluster, 0);
    join_all(clients.iter().map(write_and_delete_row)).await;
    (cluster, clients)
}

fn create_clients(cluster: &TestCluster, node_index: usize) -> Vec<Client> {
    (0..20).map(|index| cluster.create_client(node_index, &format!("n{index}"))).collect()
}

async fn add_node(cluster: &mut TestCluster, index: usize, offset: Duration) {
    cluster.start_nodes(index..index + 1);
    cluster.set_wall_clock_offset(index, offset);
    cluster.wait_until_converged().await;
}

#[tokio::test(start_paused = true)]
async fn wrong_clock_of_one_of_two_nodes_does_not_change_the_window_of_a_retry() {
    for offsets in [[Duration::ZERO, STEP], [STEP, Duration::ZERO]] {
        let (mut cluster, clients) = start_only_node(offsets[0]).await;
        add_node(&mut cluster, 1, offsets[1]).await;
        for (delay_seconds, expected) in [(0, false), (570, false), (40, true)] {
            sleep(Duration::from_secs(delay_seconds)).await;
            let results = join_all(clients.iter().map(is_repeat_applied)).await;
            assert_eq!(results, [expected; 20], "{offsets:?}");
        }
    }
}

/// Returns whether a repeat with a key, but without a retry count, applied after a join.
async fn is_uncounted_repeat_applied(offsets: [Duration; 2]) -> bool {
    let started_at = Instant::now();
    let (mut cluster, clients) = start_only_node(offsets[0]).await;
    // Only the store's clock can tell that a new owner's clock leads.
    if offsets[1] > offsets[0] {
        cluster.environment.store_clock_origin.get_or_init(|| started_at);
    }
    add_node(&mut cluster, 1, offsets[1]).await;
    let repeat_write = async |client: &Client| {
        let body = json!({"upsert_rows": [{"id": 1, "value": 1}]});
        client.send_keyed_write("key", body).await.unwrap();
        !client.list_ids().await.is_empty()
    };
    join_all(clients.iter().map(repeat_write)).await.contains(&true)
}

#[tokio::test(start_paused = true)]
async fn key_outlasts_a_move_to_a_node_whose_clock_trails() {
    assert!(!is_uncounted_repeat_applied([STEP, Duration::ZERO]).await);
}

#[tokio::test(start_paused = true)]
async fn key_outlasts_a_move_to_a_node_whose_clock_leads() {
    assert!(!is_uncounted_repeat_applied([Duration::ZERO, STEP]).await, "a call applied twice");
}

#[tokio::test(start_paused = true)]
async fn wrong_clock_does_not_remove_a_new_restore_point() {
    const ERROR: Duration = Duration::from_hours(25);
    // The second node leads the store, or the first one lags it.
    for store_offset in [Duration::ZERO, ERROR] {
        let mut cluster = TestCluster::new(0);
        tokio::time::advance(store_offset).await;
        cluster.environment.store_clock_origin.get_or_init(|| Instant::now() - store_offset);
        add_node(&mut cluster, 0, Duration::ZERO).await;
        let client = cluster.create_client(0, "a");
        client.write_value(1).await.unwrap();
        client.delete_namespace().await.unwrap();
        cluster.get_node(0).drain().await;
        cluster.kill_node(0);
        add_node(&mut cluster, 1, ERROR).await;
        let client = cluster.create_client(1, "a");
        client.write_value(2).await.unwrap();
        let body = json!({"as_of": 1}).to_string();
        client
            .send_request(Request::post("/v2/namespaces/a/restore").body(body.into()).unwrap())
            .await;
        assert_eq!(client.read_value().await, Ok(1), "{store_offset:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn retry_is_recognized_after_a_restart_beside_a_node_with_a_wrong_clock() {
    let (mut cluster, _) = start_only_node(Duration::ZERO).await;
    add_node(&mut cluster, 1, STEP).await;
    cluster.get_node(0).drain().await;
    cluster.kill_node(0);
    sleep(Duration::from_secs(20)).await;
    add_node(&mut cluster, 2, Duration::ZERO).await;
    let results = join_all(create_clients(&cluster, 2).iter().map(is_repeat_applied)).await;
    assert_eq!(results, [false; 20]);
}

#[tokio::test(start_paused = true)]
async fn retry_is_recognized_while_three_neighboring_clocks_trail() {
    let mut cluster = TestCluster::start(9).await;
    let mut ring = Vec::from_iter(0..9);
    ring.sort_by_key(|&index| cluster.get_cluster(index).get_incarnation());
    ring[3..].iter().for_each(|&index| cluster.set_wall_clock_offset(index, STEP));
    sleep(STEP).await;
    let clients =
        Vec::from_iter((0..100).map(|index| cluster.create_client(ring[8], &format!("n{index}"))));
    join_all(clients.iter().map(write_and_delete_row)).await;
    cluster.get_node(ring[0]).drain().await;
    cluster.kill_node(ring[0]);
    let results = join_all(clients.iter().map(is_repeat_applied)).await;
    assert!(!results.contains(&true), "a call applied twice");
}
