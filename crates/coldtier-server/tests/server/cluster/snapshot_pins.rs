//! Pins stay on the owner while other nodes cannot reach it, and follow their namespace when it moves.

mod revoked_keys;

use std::time::Duration;

use http::{Request, StatusCode};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::cluster::environment::ProcessState;
use crate::cluster::harness::TestCluster;

/// Sends a scan to the route `operation` of `namespace` through node `index`.
async fn send_operation(
    cluster: &TestCluster,
    index: usize,
    namespace: &str,
    operation: &str,
) -> (StatusCode, Value) {
    let body = json!({"rank_by": ["id", "asc"], "top_k": 1, "include_attributes": ["value"]});
    let request = Request::post(format!("/v2/namespaces/{namespace}/{operation}"));
    let request = request.body(body.to_string().into()).unwrap();
    cluster.create_client(index, namespace).send_request(request).await
}

#[tokio::test(start_paused = true)]
async fn pin_outlasts_a_short_pause_of_its_owner() {
    for entry_index in 1..3 {
        let cluster = TestCluster::start(3).await;
        let namespace = cluster.find_namespace(0);
        let send_during_pause = async |operation| {
            cluster.set_state(0, ProcessState::Paused);
            let resume_owner = async {
                cluster.run_for(Duration::from_millis(600)).await;
                cluster.set_state(0, ProcessState::Running);
                cluster.run_for(Duration::from_secs(5)).await;
            };
            tokio::join!(send_operation(&cluster, entry_index, &namespace, operation), resume_owner)
                .0
        };
        let client = cluster.create_client(entry_index, &namespace);
        client.write_value(1).await.unwrap();
        assert_eq!(send_during_pause("pin_snapshot").await.1["snapshot_version"], 1);
        client.write_value(2).await.unwrap();
        let query = "query_snapshot?snapshot_version=1";
        let (_, body) = send_operation(&cluster, entry_index, &namespace, query).await;
        assert_eq!(body["rows"][0]["value"], 1, "{body}");
        let (_, body) = send_during_pause(query).await;
        assert_eq!(body["rows"][0]["value"], 1, "{body}");
    }
}

#[tokio::test(start_paused = true)]
async fn pin_outlasts_a_broken_link_and_the_crash_of_its_owner() {
    let mut cluster = TestCluster::start(3).await;
    let namespace = cluster.find_namespace(0);
    let (client, query) =
        (cluster.create_client(0, &namespace), "query_snapshot?snapshot_version=1");
    client.write_value(1).await.unwrap();
    assert_eq!(send_operation(&cluster, 1, &namespace, "pin_snapshot").await.0, StatusCode::OK);
    client.write_value(2).await.unwrap();

    cluster.break_links(1..2, 0..1);
    let (status, body) = send_operation(&cluster, 1, &namespace, query).await;
    assert!(body["rows"][0]["value"] == 1 || status == StatusCode::SERVICE_UNAVAILABLE, "{body}");
    cluster.repair_links();
    cluster.kill_node(0);
    let (_, body) = send_operation(&cluster, 1, &namespace, query).await;
    assert_eq!(body["rows"][0]["value"], 1, "{body}");
}

/// Returns a cluster whose namespace on node 0 has the value 1 in the pinned version, and 2 since.
async fn start_with_pin() -> (TestCluster, String, String) {
    let cluster = TestCluster::start_configured(3, |config| {
        config.engine.tail_bytes = 1;
        config.engine.garbage_grace_period = Duration::from_secs(4);
        config.engine.restore_point_retention = Duration::ZERO;
    })
    .await;
    let namespace = cluster.find_namespace(0);
    let client = cluster.create_client(0, &namespace);
    client.write_value(1).await.unwrap();
    let version =
        send_operation(&cluster, 1, &namespace, "pin_snapshot").await.1["snapshot_version"].take();
    client.write_value(2).await.unwrap();
    (cluster, namespace, format!("query_snapshot?snapshot_version={version}"))
}

async fn stop_node(cluster: &mut TestCluster, index: usize) {
    cluster.get_node(index).drain().await;
    cluster.get_node(index).leave().await;
    cluster.kill_node(index);
}

#[tokio::test(start_paused = true)]
async fn pin_and_its_objects_outlast_a_rolling_deploy() {
    for is_queried_meanwhile in [true, false] {
        let (mut cluster, namespace, query) = start_with_pin().await;
        for index in 0..3 {
            stop_node(&mut cluster, index).await;
            cluster.start_nodes(index..index + 1);
            let entry = (index + 1) % 3;
            let send_queries = async {
                for _ in 0..if is_queried_meanwhile { 500 } else { 0 } {
                    let (_, body) = send_operation(&cluster, entry, &namespace, &query).await;
                    assert_eq!(body["rows"][0]["value"], 1, "{body}");
                    sleep(Duration::from_millis(10)).await;
                }
            };
            tokio::join!(send_queries, cluster.wait_until_converged());
            cluster.create_client(entry, &namespace).write_value(3).await.unwrap();
            cluster.run_for(Duration::from_secs(30)).await;
        }
        // Every node that had cached the pinned segment has restarted.
        let (_, body) = send_operation(&cluster, 1, &namespace, &query).await;
        assert_eq!(body["rows"][0]["value"], 1, "{body}");
    }
}

#[tokio::test(start_paused = true)]
async fn copy_of_a_pin_ends_with_a_purge_a_deletion_or_its_timeout() {
    for ending in ["purge", "deletion", "timeout"] {
        for is_crash in [false, true] {
            let (mut cluster, namespace, query) = start_with_pin().await;
            let client = cluster.create_client(1, &namespace);
            match ending {
                "purge" => {
                    let request = Request::post(format!("/v2/namespaces/{namespace}/purge"));
                    let (status, _) = client.send_request(request.body("".into()).unwrap()).await;
                    assert_eq!(status, StatusCode::OK);
                }
                "deletion" => {
                    client.delete_namespace().await.unwrap();
                    client.write_value(3).await.unwrap();
                }
                _ => sleep(Duration::from_secs(611)).await,
            }
            match is_crash {
                true => cluster.kill_node(0),
                false => stop_node(&mut cluster, 0).await,
            }
            cluster.wait_until_converged().await;
            let (status, body) = send_operation(&cluster, 1, &namespace, &query).await;
            assert_eq!(status, StatusCode::GONE, "{ending}: {body}");
        }
    }
}

/// The rows of a tail are in the copy itself.
#[tokio::test(start_paused = true)]
async fn copy_of_a_pin_serves_no_purged_row_of_a_tail() {
    for level in ["strong", "eventual"] {
        let mut cluster = TestCluster::start(2).await;
        let namespace = cluster.find_namespace(0);
        let client = cluster.create_client(1, &namespace);
        client.write_value(1).await.unwrap();
        assert_eq!(send_operation(&cluster, 1, &namespace, "pin_snapshot").await.0, StatusCode::OK);
        client.write_value(2).await.unwrap();
        client.read_value().await.unwrap();
        cluster.get_node(0).preload_successors().await;
        let purge = Request::post(format!("/v2/namespaces/{namespace}/purge"));
        assert_eq!(client.send_request(purge.body("".into()).unwrap()).await.0, StatusCode::OK);
        cluster.kill_node(0);
        cluster.wait_until_converged().await;
        let query = json!({"rank_by": ["id", "asc"], "top_k": 1, "consistency": {"level": level}});
        let request =
            Request::post(format!("/v2/namespaces/{namespace}/query_snapshot?snapshot_version=1"));
        let (status, body) =
            client.send_request(request.body(query.to_string().into()).unwrap()).await;
        assert_eq!(status, StatusCode::GONE, "{level}: {body}");
    }
}

#[tokio::test(start_paused = true)]
async fn version_that_is_pinned_again_after_a_purge_outlasts_a_move() {
    let mut cluster = TestCluster::start(3).await;
    let namespace = cluster.find_namespace(0);
    let client = cluster.create_client(1, &namespace);
    client.write_value(1).await.unwrap();
    assert_eq!(send_operation(&cluster, 1, &namespace, "pin_snapshot").await.0, StatusCode::OK);
    let purge = Request::post(format!("/v2/namespaces/{namespace}/purge"));
    assert_eq!(client.send_request(purge.body("".into()).unwrap()).await.0, StatusCode::OK);
    assert_eq!(
        send_operation(&cluster, 1, &namespace, "pin_snapshot").await.1["snapshot_version"],
        1
    );
    client.write_value(2).await.unwrap();
    stop_node(&mut cluster, 0).await;
    let (_, body) =
        send_operation(&cluster, 1, &namespace, "query_snapshot?snapshot_version=1").await;
    assert_eq!(body["rows"][0]["value"], 1, "{body}");
}
