//! `Idempotency-Key` and `min_snapshot_version` across nodes and failovers.

use std::time::Duration;

use futures::future::join_all;
use http::Request;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::cluster::environment::{ProcessState, StorageFault};
use crate::cluster::harness::TestCluster;

fn build_upsert(value: u64) -> Value {
    json!({"upsert_rows": [{"id": 1, "value": value}]})
}

#[tokio::test(start_paused = true)]
async fn retry_after_an_unknown_outcome_applies_at_most_once() {
    let mut applied_counts = [0, 0];
    // The owner dies before its swap is sent, while it is in flight, or before its reply.
    for delay_ms in (2..80).step_by(6) {
        let mut cluster = TestCluster::start(3).await;
        let namespace = cluster.find_namespace(0);
        let [first, second] = [1, 2].map(|index| cluster.create_client(index, &namespace));
        first.write_value(0).await.unwrap();
        let kill_owner = async {
            sleep(Duration::from_millis(delay_ms)).await;
            cluster.kill_node(0);
        };
        let _ = tokio::join!(first.send_keyed_write("key", build_upsert(1)), kill_owner);
        let was_applied = second.read_value().await == Ok(1);
        applied_counts[usize::from(was_applied)] += 1;

        second.write_value(2).await.unwrap();
        let retry = second.send_keyed_write("key", build_upsert(1)).await.unwrap();
        let (expected_version, expected_value) = if was_applied { (2, 2) } else { (3, 1) };
        assert_eq!(retry["snapshot_version"], expected_version, "killed after {delay_ms} ms");
        assert_eq!(first.read_value().await, Ok(expected_value), "killed after {delay_ms} ms");
    }
    assert!(!applied_counts.contains(&0), "one outcome never occurred: {applied_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn concurrent_repeats_through_all_nodes_share_one_version() {
    let cluster = TestCluster::start(3).await;
    let clients = [0, 1, 2].map(|index| cluster.create_client(index, "repeated"));
    let repeats = (0..30).zip(clients.iter().cycle()).map(async |(index, client)| {
        sleep(index * Duration::from_millis(20)).await;
        client.send_keyed_write("key", build_upsert(1)).await.unwrap()["snapshot_version"].take()
    });
    assert_eq!(join_all(repeats).await, vec![json!(1); 30]);
    let reused = clients[0].send_keyed_write("key", build_upsert(2)).await;
    assert_eq!(reused, Err("invalid_request".into()));
}

#[tokio::test(start_paused = true)]
async fn repeat_does_not_recreate_a_deleted_namespace() {
    let mut cluster = TestCluster::start(3).await;
    let client = cluster.create_client(0, "recreated");
    client.send_keyed_write("key", build_upsert(1)).await.unwrap();
    client.delete_namespace().await.unwrap();
    cluster.restart_all_nodes().await;
    // The documented window is 10 minutes.
    sleep(Duration::from_secs(9 * 60)).await;
    client.send_keyed_write("key", build_upsert(1)).await.unwrap();
    assert_eq!(client.read_value().await, Err("not_found".into()));
}

#[tokio::test(start_paused = true)]
async fn repeat_of_a_metadata_update_returns_its_first_version() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.create_client(0, "updated");
    let update_metadata = async |key, read_only| {
        let request =
            Request::patch("/v1/namespaces/updated/metadata").header("Idempotency-Key", key);
        let request = request.body(json!({"read_only": read_only}).to_string().into()).unwrap();
        let (_, body) = client.send_request(request).await;
        (body["snapshot_version"].as_u64(), body["read_only"] == true)
    };
    client.write_value(1).await.unwrap();
    assert_eq!(update_metadata("first", true).await, (Some(2), true));
    assert_eq!(update_metadata("second", false).await, (Some(3), false));
    assert_eq!(update_metadata("first", true).await, (Some(2), true));
    client.delete_namespace().await.unwrap();
    assert_eq!(update_metadata("first", true).await, (Some(2), true));
}

#[tokio::test(start_paused = true)]
async fn min_snapshot_version_overrides_the_stale_head_of_a_former_owner() {
    let cluster = TestCluster::start(3).await;
    let namespace = cluster.find_namespace(0);
    let [former_owner, other] = [0, 1].map(|index| cluster.create_client(index, &namespace));
    former_owner.write_value(1).await.unwrap();
    cluster.set_state(0, ProcessState::Paused);
    cluster.partition_nodes(0..1, 1..3);
    let version = other.send_write(build_upsert(2)).await.unwrap()["snapshot_version"].take();
    cluster.set_storage_fault(0..1, Some(StorageFault::Refuse));
    cluster.set_state(0, ProcessState::Running);

    let consistency = json!({"level": "eventual", "min_snapshot_version": version});
    assert_eq!(former_owner.read_value_at_level("eventual").await, Ok(1));
    assert_eq!(former_owner.read_value_with(consistency.clone()).await, Err("unavailable".into()));
    cluster.set_storage_fault(0..1, None);
    assert_eq!(former_owner.read_value_with(consistency).await, Ok(2));
    let uncommitted = json!({"min_snapshot_version": 1000});
    assert_eq!(other.read_value_with(uncommitted).await, Err("invalid_request".into()));
}

#[tokio::test(start_paused = true)]
async fn unkeyed_retry_of_a_conditional_write_returns_its_true_result_or_an_error() {
    let cluster = TestCluster::start(2).await;
    let (rows, condition) = (json!([{"id": 1, "value": 1}]), json!(["value", "Eq", 0]));
    let writes = [
        json!({"upsert_rows": rows, "upsert_condition": condition}),
        json!({"patch_rows": rows, "patch_condition": condition}),
        json!({"deletes": [1], "delete_condition": condition}),
        json!({"patch_by_filter": {"filters": condition, "patch": {"value": 1}}}),
    ];
    for client in [0, 1].map(|index| cluster.create_client(0, &cluster.find_namespace(index))) {
        for write in &writes {
            client.write_value(0).await.unwrap();
            assert_eq!(client.send_unkeyed_retry(write.clone()).await.unwrap()["rows_affected"], 1);
            let retry = client.send_unkeyed_retry(write.clone()).await;
            assert_eq!(retry, Err("unknown_outcome".into()), "{write}");
            assert_eq!(client.send_write(write.clone()).await.unwrap()["rows_affected"], 0);
        }
        let file_save = json!({"delete_by_filter": condition, "upsert_rows": rows});
        assert_eq!(client.send_unkeyed_retry(file_save).await.unwrap()["rows_affected"], 1);
    }
}

#[tokio::test(start_paused = true)]
async fn refused_retry_does_not_deny_the_earlier_attempt() {
    let cluster = TestCluster::start(2).await;
    let clients = [0, 1].map(|index| cluster.create_client(index, "retried"));
    clients[0].send_keyed_write("key", build_upsert(1)).await.unwrap();
    cluster.set_storage_fault(0..2, Some(StorageFault::Refuse));
    // The owner fails the first retries, and the node that receives them refuses the later ones.
    for _ in 0..2 {
        let retries = clients.iter().map(async |client| {
            let keyed = client.send_keyed_write("key", build_upsert(1));
            tokio::join!(keyed, client.send_unkeyed_retry(build_upsert(1)))
        });
        let expected = Err("unknown_outcome".into());
        assert_eq!(join_all(retries).await, vec![(expected.clone(), expected); 2]);
        sleep(Duration::from_secs(3)).await;
    }
    assert_eq!(clients[0].write_value(2).await, Err("unavailable".into()));
}
