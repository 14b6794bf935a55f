//! The log of a head: a tombstone with garbage or a restore point, and a read-only namespace with a receipt and UUID ids.

use coldtier_engine::{HeadSummary, NamespaceName};
use coldtier_storage::keys::get_head_key;
use serde_json::{Value, json};

use crate::api::client::TestNode;

const READ_ONLY_PATH: &str = "/v2/namespaces/read-only";
const DELETED_PATH: &str = "/v2/namespaces/deleted";
const ID: &str = "01234567-89ab-4def-8000-000000000001";

async fn send_idempotent_write(node: &TestNode) -> Value {
    let body = json!({"schema": {"id": "uuid"}, "upsert_rows": [{"id": ID}]}).to_string();
    let headers = [("idempotency-key", "first")];
    node.send_request("POST", READ_ONLY_PATH, &headers, body).await.expect_json()
}

pub(super) async fn write_contents(node: &TestNode) {
    send_idempotent_write(node).await;
    let body = json!({"read_only": true}).to_string();
    node.send_request("PATCH", "/v1/namespaces/read-only/metadata", &[], body).await.expect_json();

    let write = json!({"upsert_columns": {"id": Vec::from_iter(0..1500)}});
    node.post(DELETED_PATH, write).await.expect_json();
    node.send_request("DELETE", DELETED_PATH, &[], ()).await.expect_json();
}

pub(super) async fn check_contents(node: &TestNode, has_restore_point: bool) {
    node.post(READ_ONLY_PATH, json!({"deletes": [ID]})).await.assert_error(403, "read-only");
    let repeat = send_idempotent_write(node).await;
    assert_eq!([&repeat["snapshot_version"], &repeat["rows_upserted"]], [1, 1]);
    let query = json!({"filters": ["id", "Eq", ID], "top_k": 1});
    let response = node.post(&format!("{READ_ONLY_PATH}/query"), query).await.expect_json();
    assert_eq!(response["rows"], json!([{"id": ID}]));

    let objects = node.get_objects();
    let head = objects.get_object(&get_head_key("deleted")).unwrap();
    let summary = HeadSummary::decode(&NamespaceName::parse("deleted").unwrap(), &head).unwrap();
    let keys = [&summary.restore_point_keys[..], &summary.garbage_keys].concat();
    let [segment_key, marker_key] = &keys[..] else { panic!("{summary:?}") };
    if has_restore_point {
        let query = json!({"rank_by": ["id", "desc"], "top_k": 1});
        let response = node.post(&format!("{DELETED_PATH}/query?as_of=1"), query).await;
        assert_eq!(response.expect_json()["rows"], json!([{"id": 1499}]));
    }
    assert!(objects.get_object(segment_key).is_some(), "{segment_key}");
    assert!(marker_key.ends_with("deleted!0"), "{marker_key}");
    let recreated = node.post(DELETED_PATH, json!({"upsert_rows": [{"id": "a"}]})).await;
    assert_eq!(recreated.expect_json()["snapshot_version"], 3);
}
