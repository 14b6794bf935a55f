//! The routes of restore points and backups.

use std::sync::Arc;
use std::time::Duration;

use coldtier_engine::BackupStore;
use coldtier_storage::MemoryBackend;
use serde_json::json;

use super::authentication::{send_with_key, start_node};
use super::client::{NAMESPACE_PATH, QUERY_PATH, TestNode, collect_ids};

const POINTS_PATH: &str = "/v2/namespaces/documents/restore_points";
const RESTORE_PATH: &str = "/v2/namespaces/documents/restore";

#[tokio::test(start_paused = true)]
async fn deleted_namespace_is_queried_branched_and_restored_by_version_and_time() {
    let node = TestNode::start_with_documents().await;
    let rows = node.export_rows().await;
    node.send_request("DELETE", NAMESPACE_PATH, &[], ()).await.expect_json();
    let list = node.get(POINTS_PATH).await.expect_json();
    let point = &list["restore_points"][0];
    assert_eq!((&point["reason"], &point["row_count"]), (&json!("namespace_deletion"), &json!(4)));

    let query = json!({"rank_by": ["id", "asc"], "top_k": 10});
    for (index, as_of) in [&point["snapshot_version"], &point["last_write_at"]].iter().enumerate() {
        let path = format!("{QUERY_PATH}?as_of={}", as_of.to_string().trim_matches('"'));
        let response = node.post(&path, query.clone()).await.expect_json();
        assert_eq!(collect_ids(&response["rows"]), collect_ids(&rows));
        assert_eq!(response["snapshot_version"], point["snapshot_version"]);
        let source = json!({"source_namespace": "documents", "as_of": as_of});
        let path = format!("/v2/namespaces/branch-{index}");
        let branch = node.post(&path, json!({"branch_from_namespace": source})).await.expect_json();
        assert_eq!(branch["rows_affected"], 4);
    }
    let body = json!({"as_of": point["last_write_at"]});
    let restored = node.post(RESTORE_PATH, body).await.expect_json();
    assert_eq!((&restored["snapshot_version"], &restored["row_count"]), (&json!(3), &json!(4)));
    assert_eq!(node.export_rows().await, rows);
}

#[tokio::test(start_paused = true)]
async fn route_refuses_a_parameter_that_it_would_ignore() {
    let node = TestNode::start_with_documents().await;
    node.post(NAMESPACE_PATH, json!({"deletes": [1, 2, 3]})).await.expect_json();
    let query = json!({"rank_by": ["id", "asc"], "top_k": 10});
    for (path, body) in [
        ("branch?as_of=1", json!({"branch_from_namespace": "documents"})),
        ("documents/pin_snapshot?as%5Fof=1", json!({})),
        ("documents/explain_query?as_of=1", query.clone()),
        ("documents/query_snapshot?snapshot_version=2&as_of=1", query.clone()),
        ("documents/pin_snapshot?snapshot_version=1", json!({})),
        ("documents/restore?from_backup=true", json!({"as_of": 1})),
    ] {
        node.post(&format!("/v2/namespaces/{path}"), body).await.assert_error(400, "the parameter");
    }
    node.get("/v2/namespaces/documents/metadata?as_of=1").await.assert_error(400, "as_of");
    let mut query = query;
    query["consistency"] = json!({"min_snapshot_version": 2});
    let response = node.post(&format!("{QUERY_PATH}?as_of=1"), query).await;
    response.assert_error(400, "min_snapshot_version 2");
}

#[tokio::test(start_paused = true)]
async fn invalid_selection_changes_nothing() {
    let node = TestNode::start_with_documents().await;
    let query = json!({"rank_by": ["id", "asc"], "top_k": 10});
    node.post(RESTORE_PATH, json!({"as_of": 7})).await.assert_error(410, "snapshot_version 7");
    node.post(RESTORE_PATH, json!({"as_of": "1960-01-01"})).await.assert_error(410, "1960-01-01");
    node.post(RESTORE_PATH, json!({"as_of": "today"})).await.assert_error(422, "as_of");
    node.post(&format!("{QUERY_PATH}?as_of=today"), query).await.assert_error(400, "as_of");
    node.get("/v2/namespaces/absent/restore_points").await.assert_error(404, "absent");
    let copy = json!({"copy_from_namespace": {"source_namespace": "documents", "as_of": 1}});
    node.post("/v2/namespaces/copy", copy).await.assert_error(400, "branch_from_namespace");
    assert_eq!(node.get(POINTS_PATH).await.expect_json()["snapshot_version"], 1);
}

#[tokio::test(start_paused = true)]
async fn key_that_can_only_write_cannot_remove_restore_points() {
    let (node, _file) = start_node().await;
    let send = async |key, route: &str, body| send_with_key(&node, key, route, body).await;
    send("acme-writer", "DELETE /v2/namespaces/acme-1", json!({})).await.expect_json();
    let purge = "POST /v2/namespaces/acme-1/purge";
    send("acme-writer", purge, json!({})).await.assert_error(403, "purge permission");
    let restore = "POST /v2/namespaces/acme-1/restore";
    send("acme-reader", restore, json!({"as_of": 1})).await.assert_error(403, "write permission");
    send("acme-writer", restore, json!({"as_of": 1})).await.expect_json();
    send("acme-purger", purge, json!({})).await.expect_json();
    let list = send("acme-reader", "GET /v2/namespaces/acme-1/restore_points", json!({})).await;
    assert_eq!(list.expect_json()["restore_points"], json!([]));
}

/// Starts a node whose backup has the namespace `documents`.
pub(super) async fn start_with_backup() -> TestNode {
    let store = BackupStore(vec![Arc::new(MemoryBackend::new())]);
    let node = TestNode::start_on_store(Arc::default(), |config, _| {
        config.engine.backup_store = Some(store)
    })
    .await;
    node.write(json!({"upsert_rows": [{"id": 1}]})).await;
    tokio::time::sleep(Duration::from_secs(20)).await;
    node
}

#[tokio::test(start_paused = true)]
async fn restore_point_of_a_deleted_namespace_is_restored_from_the_backup() {
    let node = start_with_backup().await;
    node.send_request("DELETE", NAMESPACE_PATH, &[], ()).await.expect_json();
    let requested = node.post("/admin/backup", json!({})).await.expect_json();
    tokio::time::sleep(Duration::from_secs(15)).await;
    let status = node.get("/admin/backup").await.expect_json();
    assert!(status["complete_until"].as_str() >= requested["requested_until"].as_str(), "{status}");
    let path = "/v2/namespaces/new/restore_from_backup";
    node.post(path, json!({"source_namespace": "documents"})).await.assert_error(404, "documents");
    let restored = node.post(path, json!({"source_namespace": "documents", "as_of": 1})).await;
    assert_eq!(restored.expect_json()["row_count"], 1);
}

#[tokio::test(start_paused = true)]
async fn backup_routes_need_the_admin_permission_and_a_backup() {
    let (node, _file) = start_node().await;
    for route in [
        "GET /admin/backup",
        "POST /admin/backup",
        "POST /v2/namespaces/acme-1/restore_from_backup",
        "POST /v2/namespaces/acme-1/overwrite_backup",
    ] {
        send_with_key(&node, "acme", route, json!({})).await.assert_error(403, "admin");
        send_with_key(&node, "root", route, json!({})).await.assert_error(400, "--backup-store");
    }
}
