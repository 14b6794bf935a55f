//! Asynchronous copies, and their owners' failures.

use std::time::Duration;

use bytes::Bytes;
use http::{Request, StatusCode};
use serde_json::{Value, json};

use crate::cluster::environment::{ProcessState, StorageFault};
use crate::cluster::harness::{Client, TestCluster};

/// A copy into a namespace of node 0, whose objects take 5 s each. The client uses node 1.
struct RunningCopy {
    cluster: TestCluster,
    client: Client,
    poll_path: String,
}

impl RunningCopy {
    async fn start() -> Self {
        let cluster = TestCluster::start_configured(3, |config| config.engine.tail_bytes = 1).await;
        Self::start_in_cluster(cluster).await
    }

    async fn start_in_cluster(cluster: TestCluster) -> Self {
        let (source, destination) = (cluster.find_namespace(2), cluster.find_namespace(0));
        cluster.create_client(1, &source).write_value(7).await.unwrap();
        cluster.set_storage_fault(0..3, Some(StorageFault::DelayCopy(Duration::from_secs(5))));
        let client = cluster.create_client(1, &destination);
        let request = Request::post(format!("/v2/namespaces/{destination}/async"));
        let body = json!({"copy_from_namespace": {"source_namespace": source}}).to_string();
        let (status, body) = client.send_request(request.body(body.into()).unwrap()).await;
        assert_eq!(status, StatusCode::ACCEPTED, "{body}");
        let token = body["token"].as_str().unwrap();
        Self {
            cluster,
            client,
            poll_path: format!("/v1/namespaces/{destination}/operations/{token}"),
        }
    }

    async fn poll_operation(&self) -> (StatusCode, Value) {
        self.client.send_request(Request::get(&self.poll_path).body(Bytes::new()).unwrap()).await
    }

    async fn wait_for_result(&self) -> Value {
        for _ in 0..30 {
            let (_, mut body) = self.poll_operation().await;
            if body["status"] == "finished" {
                return body["result"].take();
            }
            self.cluster.run_for(Duration::from_secs(1)).await;
        }
        panic!("the copy has not finished after 30 polls");
    }
}

#[tokio::test(start_paused = true)]
async fn copy_finishes_without_polls_and_its_result_survives_a_restart() {
    let mut copy = RunningCopy::start().await;
    copy.cluster.run_for(Duration::from_secs(2)).await;
    let (_, state) = copy.poll_operation().await;
    assert_eq!((&state["status"], &state["progress_percent"]), (&json!("running"), &json!(0.0)));
    copy.cluster.run_for(Duration::from_secs(10)).await;
    assert_eq!(copy.client.read_value().await, Ok(7));
    let result = copy.wait_for_result().await;
    assert_eq!(result["success"]["rows_affected"], 1);
    copy.client.write_value(8).await.unwrap();
    copy.cluster.restart_all_nodes().await;
    assert_eq!(copy.wait_for_result().await, result);
    assert_eq!(copy.client.read_value().await, Ok(8));
}

#[tokio::test(start_paused = true)]
async fn poll_resumes_the_copy_of_a_killed_owner() {
    let mut copy = RunningCopy::start().await;
    copy.cluster.run_for(Duration::from_secs(1)).await;
    copy.cluster.kill_node(0);
    assert_eq!(copy.wait_for_result().await["success"]["rows_affected"], 1);
    assert_eq!(copy.client.read_value().await, Ok(7));
}

#[tokio::test(start_paused = true)]
async fn neither_a_paused_owner_nor_a_poll_recreates_a_deleted_copy() {
    let copy = RunningCopy::start().await;
    copy.cluster.run_for(Duration::from_secs(1)).await;
    copy.cluster.set_state(0, ProcessState::Paused);
    let version = copy.wait_for_result().await["success"]["snapshot_version"].as_u64().unwrap();
    copy.client.delete_namespace().await.unwrap();
    copy.cluster.set_state(0, ProcessState::Running);
    for _ in 0..2 {
        copy.cluster.run_for(Duration::from_secs(15)).await;
        assert_eq!(copy.wait_for_result().await["success"]["snapshot_version"], version);
    }
    assert_eq!(copy.client.read_value().await.unwrap_err(), "not_found");
}

#[tokio::test(start_paused = true)]
async fn copy_does_not_undo_a_later_write_and_deletion() {
    let copy = RunningCopy::start().await;
    copy.client.write_value(1).await.unwrap();
    copy.client.delete_namespace().await.unwrap();
    copy.cluster.run_for(Duration::from_secs(20)).await;
    assert_eq!(copy.wait_for_result().await["error"]["status_code"], 400);
    let labels = r#"route="poll_copy",source="peer",status="400""#;
    let series = format!("http_request_duration_seconds_count{{{labels}}}");
    assert_eq!(copy.cluster.get_sample(0, &series).await, 1);
    assert_eq!(copy.client.read_value().await.unwrap_err(), "not_found");
}

#[tokio::test(start_paused = true)]
async fn reported_failure_outlasts_a_restart() {
    let mut copy = RunningCopy::start().await;
    let source = copy.cluster.create_client(1, &copy.cluster.find_namespace(2));
    copy.cluster.kill_node(0);
    copy.cluster.wait_until_converged().await;
    source.delete_namespace().await.unwrap();
    assert_eq!(copy.wait_for_result().await["error"]["status_code"], 404);
    source.write_value(8).await.unwrap();
    copy.cluster.restart_all_nodes().await;
    assert!(copy.wait_for_result().await["error"].is_object());
    assert_eq!(copy.client.read_value().await.unwrap_err(), "not_found");
}

#[tokio::test(start_paused = true)]
async fn merge_of_the_empty_destination_does_not_fail_the_copy() {
    let cluster = TestCluster::start_configured(3, |config| config.engine.tail_bytes = 1).await;
    let client = cluster.create_client(1, &cluster.find_namespace(0));
    for id in 0..3 {
        let rows = json!([{"id": id, "vector": [1, 2]}]);
        let write = json!({"upsert_rows": rows, "distance_metric": "cosine_distance"});
        client.send_write(write).await.unwrap();
    }
    // Delays the upload of the idle merge until the copy runs.
    cluster.take_requested_keys();
    let segment_prefix = format!("/{}/0-", cluster.find_namespace(0));
    let started_at = tokio::time::Instant::now();
    while !cluster.take_requested_keys().iter().any(|key| key.contains(&segment_prefix)) {
        assert!(started_at.elapsed() < Duration::from_secs(200), "no merge has started");
        let uploaded_at = tokio::time::Instant::now() + Duration::from_secs(3);
        cluster.set_storage_fault(0..1, Some(StorageFault::DelayUploadsUntil(uploaded_at)));
        cluster.run_for(Duration::from_secs(1)).await;
    }
    cluster.set_storage_fault(0..1, None);
    client.send_write(json!({"deletes": [0, 1, 2]})).await.unwrap();
    let copy = RunningCopy::start_in_cluster(cluster).await;
    assert_eq!(copy.wait_for_result().await["success"]["rows_affected"], 1);
}

#[tokio::test(start_paused = true)]
async fn restore_of_an_earlier_copy_keeps_the_result_of_a_later_one() {
    let first = RunningCopy::start().await;
    let version = first.wait_for_result().await["success"]["snapshot_version"].take();
    first.client.delete_namespace().await.unwrap();
    let second = RunningCopy::start_in_cluster(first.cluster).await;
    let result = second.wait_for_result().await;
    let request =
        Request::post(format!("/v2/namespaces/{}/restore", second.cluster.find_namespace(0)));
    let request = request.body(json!({"as_of": version}).to_string().into()).unwrap();
    assert_eq!(second.client.send_request(request).await.0, StatusCode::OK);
    second.cluster.run_for(Duration::from_secs(20)).await;
    assert_eq!(
        second.wait_for_result().await["success"]["snapshot_version"],
        result["success"]["snapshot_version"]
    );
}
