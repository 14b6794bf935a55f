//! Writes take effect once and in order while wall clocks are wrong or step.

use std::time::Duration;

use serde_json::json;
use tokio::time::sleep;

use super::harness::TestCluster;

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

/// A known issue: no other node can measure the step.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the older write was applied")]
async fn backward_clock_step_of_an_isolated_owner_does_not_hide_a_newer_write() {
    let mut cluster = TestCluster::start(3).await;
    cluster.set_wall_clock_offset(0, Duration::from_secs(5));
    let namespace = cluster.find_namespace(0);
    let [owner, entry] = [0, 1].map(|index| cluster.create_client(index, &namespace));
    owner.write_value(0).await.unwrap();
    sleep(Duration::from_secs(130)).await;
    cluster.break_links(1..3, 0..1);
    let older = tokio::spawn(async move { entry.write_value(1).await });
    sleep(Duration::from_millis(700)).await;
    cluster.set_wall_clock_offset(0, Duration::ZERO);
    owner.write_value(2).await.unwrap();
    cluster.kill_node(0);
    older.await.unwrap().expect_err("the older write was applied");
}
