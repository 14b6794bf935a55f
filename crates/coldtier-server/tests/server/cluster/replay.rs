//! A write that is delayed in a paused node never overwrites a newer one.

use std::time::Duration;

use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::cluster::environment::{ProcessState, StorageFault};
use crate::cluster::harness::{TestCluster, format_address};

/// Pauses node `paused_index` just before value 1 reaches it through node `entry_index`, writes
/// value 2 through node 2, resumes the node, and expects value 2 to last.
async fn assert_no_replay(entry_index: usize, paused_index: usize, owner_index: usize) {
    // The pause falls before the request's arrival, or while the node holds it.
    for delay_ms in 0..8 {
        let cluster = TestCluster::start(3).await;
        let namespace = cluster.find_namespace(owner_index);
        let [entry, other] = [entry_index, 2].map(|index| cluster.create_client(index, &namespace));
        other.write_value(0).await.unwrap();

        // This client gives up without closing its connection.
        let delayed_write = tokio::spawn(async move { entry.write_value(1).await });
        sleep(Duration::from_millis(delay_ms)).await;
        cluster.set_state(paused_index, ProcessState::Paused);
        cluster.wait_until_converged().await;
        if !delayed_write.is_finished() && entry_index != paused_index {
            // The forwarder still holds the write and may rightly send it to the new owner.
            cluster.wait_until(|| delayed_write.is_finished()).await;
        }
        other.write_value(2).await.unwrap();

        cluster.set_state(paused_index, ProcessState::Running);
        cluster.wait_until_converged().await;
        cluster.run_for(Duration::from_secs(12)).await;
        assert_eq!(other.read_value().await, Ok(2), "paused after {delay_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn write_sent_to_a_paused_owner() {
    assert_no_replay(0, 0, 0).await;
}

#[tokio::test(start_paused = true)]
async fn write_sent_to_a_paused_forwarder() {
    assert_no_replay(0, 0, 1).await;
}

#[tokio::test(start_paused = true)]
async fn write_forwarded_to_a_paused_owner() {
    assert_no_replay(1, 0, 0).await;
}

#[tokio::test(start_paused = true)]
async fn write_whose_client_disconnects_during_a_short_pause() {
    let cluster = TestCluster::start(3).await;
    let namespace = cluster.find_namespace(1);
    let [entry, other] = [0, 2].map(|index| cluster.create_client(index, &namespace));
    cluster.set_state(0, ProcessState::Paused);
    assert!(timeout(Duration::from_millis(100), entry.write_value(1)).await.is_err());
    other.write_value(2).await.unwrap();
    cluster.set_state(0, ProcessState::Running);
    cluster.assert_stable(Duration::from_secs(3)).await;
    assert_eq!(other.read_value().await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn write_that_reaches_the_owner_after_its_client_has_left_the_forwarder() {
    let cluster = TestCluster::start(3).await;
    let namespace = cluster.find_namespace(1);
    let [entry, owner] = [0, 1].map(|index| cluster.create_client(index, &namespace));
    *cluster.environment.forwarding_delay.lock() = Duration::from_secs(2);
    assert!(timeout(Duration::from_millis(100), entry.write_value(1)).await.is_err());
    owner.write_value(2).await.unwrap();
    cluster.assert_stable(Duration::from_secs(5)).await;
    assert_eq!(owner.read_value().await, Ok(2));

    entry.write_value(3).await.unwrap();
    assert_eq!(owner.read_value().await, Ok(3));
}

#[tokio::test(start_paused = true)]
async fn write_that_reaches_the_owner_after_its_client_has_left_a_draining_forwarder() {
    let cluster = TestCluster::start(3).await;
    cluster.get_node(0).drain().await;
    let namespace = cluster.find_namespace(1);
    let [entry, owner] = [0, 1].map(|index| cluster.create_client(index, &namespace));
    *cluster.environment.forwarding_delay.lock() = Duration::from_secs(2);
    assert!(timeout(Duration::from_millis(100), entry.write_value(1)).await.is_err());
    owner.write_value(2).await.unwrap();
    cluster.run_for(Duration::from_secs(5)).await;
    assert_eq!(owner.read_value().await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn awaited_write_commits_after_its_draining_forwarder_has_closed_its_port() {
    let cluster = TestCluster::start(3).await;
    cluster.get_node(0).drain().await;
    let namespace = cluster.find_namespace(1);
    let [entry, owner] = [0, 1].map(|index| cluster.create_client(index, &namespace));
    *cluster.environment.forwarding_delay.lock() = Duration::from_millis(400);
    let write = tokio::spawn(async move { entry.write_value(1).await });
    sleep(Duration::from_millis(20)).await;
    cluster.environment.listeners.lock().remove(&format_address(0));
    write.await.unwrap().unwrap();
    assert_eq!(owner.read_value().await, Ok(1));
}

#[tokio::test(start_paused = true)]
async fn write_held_by_a_node_that_is_evicted() {
    let cluster = TestCluster::start(3).await;
    let namespace = cluster.find_namespace(1);
    let [entry, other] = [0, 2].map(|index| cluster.create_client(index, &namespace));
    cluster.partition_nodes(0..1, 1..3);
    let delayed_write = tokio::spawn(async move { entry.write_value(1).await });
    cluster.wait_for_members(vec![1, 2]).await;
    other.write_value(2).await.unwrap();
    cluster.repair_links();
    assert_eq!(delayed_write.await.unwrap(), Err("unavailable".into()));
    assert_eq!(other.read_value().await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn write_whose_forwarder_is_evicted_while_the_owner_holds_it() {
    let mut cluster = TestCluster::start(3).await;
    let namespace = cluster.find_namespace(1);
    let [entry, other] = [0, 2].map(|index| cluster.create_client(index, &namespace));
    // The restarted owner holds the write until its ownership term activates.
    cluster.kill_node(1);
    cluster.start_nodes(1..2);
    let incarnation = cluster.get_cluster(1).get_incarnation();
    cluster.wait_until(|| cluster.get_cluster(0).get_map().has_member(incarnation)).await;
    tokio::spawn(async move { entry.write_value(1).await });
    sleep(Duration::from_millis(50)).await;
    cluster.set_state(0, ProcessState::Paused);
    cluster.wait_until_converged().await;
    assert_eq!(other.read_value().await, Err("not_found".into()));
}

#[tokio::test(start_paused = true)]
async fn write_buffered_during_a_pause_that_ends_neither_lease_nor_membership() {
    let cluster = TestCluster::start(2).await;
    let namespace = cluster.find_namespace(1);
    let [entry, other] = [0, 1].map(|index| cluster.create_client(index, &namespace));
    cluster.set_state(0, ProcessState::Paused);
    let delayed_write = tokio::spawn(async move { entry.write_value(1).await });
    sleep(Duration::from_secs(1)).await;
    other.write_value(2).await.unwrap();
    cluster.set_state(0, ProcessState::Running);
    assert_eq!(delayed_write.await.unwrap(), Err("unavailable".into()));
    assert_eq!(other.read_value().await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn write_that_reaches_the_owner_after_its_deadline() {
    for delay_seconds in [11, 18] {
        let cluster = TestCluster::start(3).await;
        let namespace = cluster.find_namespace(1);
        let [entry, owner] = [0, 1].map(|index| cluster.create_client(index, &namespace));
        entry.write_value(1).await.unwrap();
        *cluster.environment.forwarding_delay.lock() = Duration::from_secs(delay_seconds);
        let result = timeout(Duration::from_millis(10_100), entry.write_value(2)).await;
        assert_eq!(result, Ok(Err("unknown_outcome".into())));
        cluster.run_for(Duration::from_secs(10)).await;
        assert_eq!(owner.read_value().await, Ok(1));
    }
}

/// The owner has challenged the client before the pause, so only the check of the forwarder refuses it.
#[tokio::test(start_paused = true)]
async fn queued_write_whose_forwarder_is_evicted_before_its_swap() {
    for (is_paused, expected_ids) in [(false, vec![1, 2, 3]), (true, vec![1, 2])] {
        let cluster = TestCluster::start(3).await;
        let namespace = cluster.find_namespace(1);
        let [entry, owner] = [0, 1].map(|index| cluster.create_client(index, &namespace));
        owner.write_value(1).await.unwrap();
        cluster.set_storage_fault(1..2, Some(StorageFault::LoseLargeWrites));
        let text = String::from_iter((0..2000_u32).map(|number| number.pow(2).to_string()));
        let large_write = owner.send_write(json!({"upsert_rows": [{"id": 2, "text": text}]}));
        let queue_write = async {
            sleep(Duration::from_millis(200)).await;
            tokio::spawn(
                async move { entry.send_write(json!({"upsert_rows": [{"id": 3}]})).await },
            );
            sleep(Duration::from_millis(200)).await;
            cluster.set_storage_fault(1..2, None);
            if is_paused {
                cluster.set_state(0, ProcessState::Paused);
            }
        };
        tokio::join!(large_write, queue_write).0.unwrap();
        cluster.run_for(Duration::from_secs(12)).await;
        assert_eq!(owner.list_ids().await, expected_ids);
    }
}
