//! The structures of version 5: a page of restore points, the record of a purge, and a holder list.

use coldtier_storage::keys::get_holder_list_key;
use serde_json::json;

use crate::api::client::TestNode;

const PATH: &str = "/v2/namespaces/paged";
/// A head moves restore points to a page from 144 on.
const WRITE_COUNT: u64 = 150;

/// Leaves only the row `version`, which gives the previous snapshot a restore point.
async fn replace_row(node: &TestNode, version: u64) {
    let write = json!({"upsert_rows": [{"id": version}], "deletes": [version - 1]});
    assert_eq!(node.post(PATH, write).await.expect_json()["snapshot_version"], version);
}

pub(super) async fn write_contents(node: &TestNode) {
    replace_row(node, 1).await;
    node.post(&format!("{PATH}/purge"), json!({})).await.expect_json();
    for version in 2..=WRITE_COUNT {
        replace_row(node, version).await;
    }
}

/// Call it before a check deletes the namespace `large`.
pub(super) async fn check_contents(node: &TestNode) {
    let objects = node.get_objects();
    let is_page = |key: &String| objects.get_object(key).unwrap().starts_with(b"CTRP");
    assert!(objects.list_keys().iter().any(is_page));
    assert!(objects.get_object(&get_holder_list_key("large")).is_some());
    replace_row(node, WRITE_COUNT + 1).await;
    for version in 1..=WRITE_COUNT + 1 {
        let query = json!({"rank_by": ["id", "asc"], "top_k": 2});
        let response = node.post(&format!("{PATH}/query?as_of={version}"), query).await;
        assert_eq!(response.expect_json()["rows"], json!([{"id": version}]));
    }
}
