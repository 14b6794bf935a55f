//! The head extension of version 2: a branch that shares a segment, with a deletion and an
//! inferred type.

use coldtier_engine::{HeadSummary, NamespaceName};
use coldtier_storage::keys::get_head_key;
use serde_json::json;

use crate::api::client::TestNode;

const PATH: &str = "/v2/namespaces/branch";

pub(super) async fn write_contents(node: &TestNode) {
    node.post(PATH, json!({"branch_from_namespace": "vectors"})).await.expect_json();
    let patch = json!({"id": 1, "size": 1, "owner": null});
    node.post(PATH, json!({"patch_rows": [patch], "deletes": [0]})).await.expect_json();
}

pub(super) async fn check_contents(node: &TestNode) {
    let head = node.get_objects().get_object(&get_head_key("branch")).unwrap();
    let summary = HeadSummary::decode(&NamespaceName::parse("branch").unwrap(), &head).unwrap();
    // Since release 0.5.0, the first change of a row has a restore point.
    let mut keys = node.get_objects().list_keys();
    keys.retain(|key| summary.restore_points.iter().all(|(_, record_key)| record_key != key));
    assert_eq!(keys.iter().filter(|key| key.contains("/branch/")).count(), 1, "{keys:?}");
    node.post(PATH, json!({"patch_rows": [{"id": 2, "size": 1.5}]})).await.expect_json();
    let query =
        json!({"filters": ["owner", "Eq", null], "top_k": 3, "include_attributes": ["size"]});
    let response = node.post(&format!("{PATH}/query"), query).await.expect_json();
    assert_eq!(
        response["rows"],
        json!([{"id": 1, "size": 1.0}, {"id": 2, "size": 1.5}, {"id": 3}])
    );
}
