//! The tasks of a query are part of that query: they are admitted, and end, with it. All durations
//! are virtual.

use std::fs;
use std::path::Path;
use std::time::Duration;

use axum::body::Body;
use futures::future::join_all;
use http::Request;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};
use tower::ServiceExt;

use crate::cluster::harness::TestCluster;
use crate::cluster::scatter::{configure_units, create_row};

const NAMESPACE_COUNT: usize = 96;

fn create_schema() -> Value {
    json!({"text": {"type": "string", "regex": true}})
}

async fn create_namespaces(cluster: &TestCluster) -> Vec<String> {
    let names = Vec::from_iter((0..NAMESPACE_COUNT).map(|index| format!("repository-{index}")));
    let write = async |name: &String| {
        let body = json!({"upsert_rows": [{"id": 1, "text": "w1 w2"}], "schema": create_schema()});
        cluster.create_client(0, name).send_write(body).await.unwrap();
    };
    join_all(names.iter().map(write)).await;
    names
}

/// Its binding and its tasks run on the pool.
fn create_count_query() -> Value {
    json!({"aggregate_by": {"count": ["Count"]}, "filters": ["text", "Regex", "w1 w[0-9]"]})
}

#[tokio::test(start_paused = true)]
async fn query_of_many_namespaces_is_not_refused_behind_its_own_tasks() {
    for node_count in [1, 3] {
        let cluster = TestCluster::start(node_count).await;
        let mut query = create_count_query();
        query["namespaces"] = create_namespaces(&cluster).await.into();
        (0..node_count).for_each(|i| cluster.set_query_delay(i, Duration::from_millis(150), 0.0));
        let response = cluster.create_client(0, "").send_union_query(query).await;
        assert_eq!(response.unwrap()["aggregations"]["count"], NAMESPACE_COUNT);
    }
}

#[tokio::test(start_paused = true)]
async fn scattered_query_is_not_refused_behind_its_own_tasks() {
    for node_count in [1, 3] {
        let cluster = TestCluster::start_configured(node_count, configure_units).await;
        let client = cluster.create_client(0, "large");
        for start in (0..1200).step_by(200) {
            let rows = Vec::from_iter((start..start + 200).map(|id| create_row(id, 0)));
            let mut body = json!({"upsert_rows": rows, "schema": create_schema()});
            body["distance_metric"] = "euclidean_squared".into();
            client.send_write(body).await.unwrap();
        }
        let query = json!({"queries": vec![create_count_query(); 4]});
        let expected = client.send_query(query.clone()).await.unwrap();
        (0..node_count).for_each(|i| cluster.set_query_delay(i, Duration::from_millis(100), 0.0));
        assert_eq!(client.send_query(query).await.unwrap()["results"], expected["results"]);
    }
}

/// The coordinator and each session need most of a tenant's share for the operands.
#[tokio::test(start_paused = true)]
async fn session_does_not_wait_for_the_memory_of_its_coordinator() {
    let cluster = TestCluster::start(1).await;
    let paths = Vec::from_iter((0..100_000).map(|index| format!("{index:064}")));
    for (name, id) in [("base", 0), ("edits", 1)] {
        let body = json!({"upsert_rows": [{"id": id, "path": paths[id]}]});
        cluster.create_client(0, name).send_write(body).await.unwrap();
    }
    let overlay = json!({"namespace": "edits", "shadow_by": "path"});
    let query = json!({"filters": ["path", "In", paths], "limit": 10, "overlay": overlay});
    assert_eq!(cluster.create_client(0, "base").query_ids(query).await, [0, 1]);
}

#[tokio::test(start_paused = true)]
async fn sessions_stop_opening_within_a_second_of_a_disconnection() {
    let cluster = TestCluster::start(1).await;
    let mut query = create_count_query();
    query["namespaces"] = create_namespaces(&cluster).await.into();
    cluster.set_query_delay(0, Duration::from_millis(730), 0.0);
    // The test's transport would not drop the handler.
    let request = Request::post("/v2/query").body(Body::from(query.to_string())).unwrap();
    let response = cluster.get_node(0).get_router().oneshot(request);
    assert!(timeout(Duration::from_secs(1), response).await.is_err());
    assert!(cluster.get_node(0).count_sessions() > 0);
    for _ in 0..5 {
        sleep(Duration::from_secs(1)).await;
        assert_eq!(cluster.get_node(0).count_sessions(), 0);
    }
}

/// A task that bypasses its group would outlive its client. Two that belong to no query remain: the
/// message that closes sessions, and the reports that all queries of a namespace share.
#[test]
fn modules_that_run_queries_spawn_tasks_only_through_their_group() {
    let source_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let mut files = Vec::new();
    for directory in ["api/handlers", "scatter", "union"] {
        for entry in fs::read_dir(source_directory.join(directory)).unwrap() {
            let path = entry.unwrap().path();
            let text = fs::read_to_string(&path).unwrap_or_default();
            let count = ["spawn(", "spawn_scoped("].map(|call| text.matches(call).count());
            let name = format!("{directory}/{}", path.file_name().unwrap().display());
            files.extend(vec![name; count[0] + count[1]]);
        }
    }
    assert_eq!(files, ["scatter/placement.rs", "union/coordinator.rs"]);
}
