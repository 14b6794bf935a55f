//! Pins stay on the owner while other nodes cannot reach it.

use std::time::Duration;

use http::{Request, StatusCode};
use serde_json::{Value, json};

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
async fn pin_expires_only_once_its_namespace_has_moved() {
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
    assert_eq!(send_operation(&cluster, 1, &namespace, query).await.0, StatusCode::GONE);
}
