//! The metadata of a namespace whose bucket lacks a segment.

use std::time::Duration;

use bytes::Bytes;
use coldtier_storage::RequestClass;
use coldtier_storage::backend::{Operation, Request};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use super::client::{NAMESPACE_PATH, QUERY_PATH, TestNode};

const ROW_COUNT: u64 = 5000;

/// Returns a node whose namespace has one segment object, and the name of that segment.
async fn start_node() -> (TestNode, String) {
    let (node, mut generator) = (TestNode::start().await, StdRng::seed_from_u64(0));
    let create_row = |id| json!({"id": id, "vector": generator.random::<[f32; 32]>()});
    let rows = Value::from_iter((0..ROW_COUNT).map(create_row));
    node.write(json!({"distance_metric": "cosine_distance", "upsert_rows": rows})).await;
    tokio::time::sleep(Duration::from_secs(300)).await;
    let description = node.get("/admin/namespaces/documents/inspect").await.expect_json();
    let name = description["segments"][0]["name"].as_str().unwrap().to_owned();
    (node, name)
}

/// Deletes one object of the segment `name`, and returns its key and bytes.
fn delete_object(node: &TestNode, name: &str) -> (String, Bytes) {
    let objects = node.get_objects();
    let key = objects.list_keys().into_iter().rfind(|key| key.contains(name)).unwrap();
    let (bytes, class) = (objects.get_object(&key).unwrap(), RequestClass::Foreground);
    let request = Request { key: key.clone(), operation: Operation::Delete, class, sink: None };
    objects.apply_request(request).unwrap();
    (key, bytes)
}

async fn get_index(node: &TestNode, namespace: &str) -> Value {
    node.get(&format!("/v2/namespaces/{namespace}/metadata")).await.expect_json()["index"].take()
}

#[tokio::test(start_paused = true)]
async fn metadata_names_a_missing_segment_until_it_is_restored() {
    let (node, name) = start_node().await;
    node.post("/v2/namespaces/branch", json!({"branch_from_namespace": "documents"}))
        .await
        .expect_json();
    let (key, bytes) = delete_object(&node, &name);
    tokio::time::sleep(Duration::from_secs(60)).await;
    let expected =
        json!({"status": "damaged", "missing_segments": [name], "missing_rows": ROW_COUNT});
    assert_eq!(get_index(&node, "documents").await, expected);
    assert_eq!(get_index(&node, "branch").await, expected);
    let reply = node.post(&format!("{NAMESPACE_PATH}/pin_snapshot"), json!({})).await;
    assert_eq!(reply.expect_json()["index"], expected);
    let description = node.get("/admin/namespaces/documents/inspect").await.expect_json();
    assert_eq!(description["segments"][0]["is_missing"], true);

    node.get_objects().put_object(&key, bytes);
    assert_eq!(get_index(&node, "documents").await, json!({"status": "up-to-date"}));
}

#[tokio::test(start_paused = true)]
async fn metadata_repeats_its_check_at_once_only_after_a_failed_query() {
    let (node, name) = start_node().await;
    delete_object(&node, &name);
    assert_eq!(get_index(&node, "documents").await["status"], "up-to-date");

    node.post("/admin/drop-caches", json!({})).await.expect_json();
    let query = json!({"rank_by": ["id", "asc"], "top_k": ROW_COUNT, "include_attributes": true});
    assert_eq!(node.post(QUERY_PATH, query).await.status, 500);
    assert_eq!(get_index(&node, "documents").await["status"], "damaged");
}
