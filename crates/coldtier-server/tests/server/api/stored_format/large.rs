//! The structures of version 4: restore points, a page of checkpoints, a deletion object, a root
//! stub, a fuzzy index, pinned replicas, and the records of a confirmed call and of a copy.

use coldtier_engine::{EngineConfig, HeadSummary, NamespaceName};
use coldtier_storage::keys::{get_head_key, parse_member_key};
use serde_json::{Value, json};

use crate::api::client::{TestNode, collect_ids};

pub(super) const NAMES: [&str; 6] =
    ["large", "large-0", "large-1", "large-2", "large-3", "large-copy"];
const PATH: &str = "/v2/namespaces/large";
const METADATA_PATH: &str = "/v1/namespaces/large/metadata";
const ROW_COUNT: u64 = 9000;
/// Too few for a rewrite.
const DELETED_COUNT: u64 = 600;
/// The key of the fixture that holds the poll path of the copy. No node reads it.
const POLL_PATH_KEY: &str = "poll-path";

/// Lowers the sizes from which a writer uses each structure.
pub(super) fn lower_thresholds(config: &mut EngineConfig) {
    config.scattered_row_count_min = ROW_COUNT - DELETED_COUNT;
    config.inline_root_bytes_max = 0;
    config.inline_checkpoint_count_max = 2;
    config.inline_deletion_count_max = 20;
    config.stripe_bytes = Some(64 << 10);
    config.striped_segment_bytes_min = 400 << 10;
}

pub(super) async fn write_contents(node: &TestNode) {
    let rows = (0..ROW_COUNT).map(|id| json!({"id": id, "name": format!("symbol{}", id % 9)}));
    let schema = json!({"name": {"type": "string", "fuzzy": true}});
    let write = json!({"schema": schema, "upsert_rows": Value::from_iter(rows)});
    node.post(PATH, write).await.expect_json();
    for name in &NAMES[1..5] {
        let branch = json!({"branch_from_namespace": "large"});
        node.post(&format!("/v2/namespaces/{name}"), branch).await.expect_json();
    }
    let copy = json!({"copy_from_namespace": {"source_namespace": "read-only"}});
    let reply = node.post("/v2/namespaces/large-copy/async", copy).await;
    let reply: Value = serde_json::from_slice(&reply.body).unwrap();
    let copy_path =
        format!("/v1/namespaces/large-copy/operations/{}", reply["token"].as_str().unwrap());
    while node.get(&copy_path).await.expect_json()["status"] != "finished" {
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    }

    let headers = [("prefer", "respond-async, return=representation")];
    let deletion = json!({"deletes": Vec::from_iter(0..DELETED_COUNT)}).to_string();
    let reply = node.send_request("POST", PATH, &headers, deletion).await;
    let call_path = reply.headers["location"].to_str().unwrap().replace("./", "/v2/namespaces/");
    node.get(&call_path).await.expect_json();
    let pinning = json!({"pinning": {"replicas": 2}}).to_string();
    node.send_request("PATCH", METADATA_PATH, &[], pinning).await.expect_json();
    node.get_objects().put_object(POLL_PATH_KEY, copy_path.into());
}

fn check_objects(node: &TestNode) {
    let objects = node.get_objects();
    let head = objects.get_object(&get_head_key("large")).unwrap();
    let summary = HeadSummary::decode(&NamespaceName::parse("large").unwrap(), &head).unwrap();
    assert!(!summary.checkpoint_page_keys.is_empty(), "{summary:?}");
    let is_deletion_object =
        |key: &String| objects.get_object(key).is_some_and(|bytes| bytes.starts_with(b"CTDL"));
    assert!(summary.live_keys.iter().any(is_deletion_object), "{summary:?}");
    assert!(objects.list_keys().iter().any(|key| parse_member_key(key).is_some()));
}

async fn count_rows(node: &TestNode, query_path: &str) -> Value {
    let query = json!({"aggregate_by": {"count": ["Count"]}});
    node.post(query_path, query).await.expect_json()["aggregations"]["count"].take()
}

pub(super) async fn check_contents(node: &TestNode) {
    check_objects(node);
    let copy_path = node.get_objects().get_object(POLL_PATH_KEY).unwrap();
    let copy = node.get(str::from_utf8(&copy_path).unwrap()).await.expect_json();
    assert_eq!(copy["result"]["success"]["rows_affected"], 1, "{copy}");
    assert_eq!(node.get(METADATA_PATH).await.expect_json()["pinning"]["replicas"], 2);

    let query_path = &format!("{PATH}/query");
    assert_eq!(count_rows(node, query_path).await, ROW_COUNT - DELETED_COUNT);
    let options = json!({"max_edit_distance": [{"min_query_chars": 6, "distance": 1}]});
    let query = json!({"filters": ["name", "Fuzzy", "sinbol", options], "top_k": 2});
    assert_eq!(collect_ids(&node.post(query_path, query).await.expect_json()["rows"]), json!([]));
    let query = json!({"filters": ["name", "Fuzzy", "simbol7", options], "top_k": 2});
    let response = node.post(query_path, query).await.expect_json();
    assert_eq!(collect_ids(&response["rows"]), json!([601, 610]));

    // Only the stored checkpoints keep the source's segment for its branches.
    node.send_request("DELETE", PATH, &[], ()).await.expect_json();
    let purge = node.post(&format!("{PATH}/purge"), json!({})).await.expect_json();
    assert_eq!(purge["retaining_branches"], json!(NAMES[1..5]));
    assert_eq!(count_rows(node, "/v2/namespaces/large-0/query").await, ROW_COUNT);
}
