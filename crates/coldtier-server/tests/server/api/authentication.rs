use std::net::Ipv4Addr;
use std::time::Duration;

use coldtier_runtime::{Runtime, VirtualPlatform};
use coldtier_server::api::{ApiKeyArgs, ApiKeyError};
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use tempfile::NamedTempFile;

use super::client::{Reply, TestNode, collect_ids};

/// Each key is its own name.
fn write_key_file(file: &NamedTempFile, keys: &[(&str, &[&str], &[&str])]) {
    let keys = keys.iter().map(|(key, prefixes, permissions)| {
        let sha256 = hex::encode(Sha256::digest(key));
        json!({"name": key, "sha256": sha256, "namespace_prefixes": prefixes, "permissions": permissions})
    });
    std::fs::write(file, json!({"keys": keys.collect::<Vec<_>>()}).to_string()).unwrap();
}

/// Starts a node with the namespaces `acme-1`, `acme-2`, `other-1` and `shared-1`.
pub(super) async fn start_node() -> (TestNode, NamedTempFile) {
    let file = NamedTempFile::new().unwrap();
    write_key_file(
        &file,
        &[
            ("root", &[""], &["read", "write", "admin"]),
            ("acme", &["shared-", "acme-", "acme-1"], &["read", "write"]),
            ("acme-reader", &["acme-"], &["read"]),
            ("two-prefixes", &["acme-", "unused-"], &["read"]),
            ("acme-writer", &["acme-"], &["write"]),
            ("acme-purger", &["acme-"], &["write", "purge"]),
        ],
    );
    let args = ApiKeyArgs { api_keys_file: Some(file.path().to_owned()) };
    let load_keys =
        |runtime: &Runtime| args.load_keys(Ipv4Addr::LOCALHOST.into(), runtime).unwrap();
    let node = TestNode::start_with_keys(load_keys).await;
    for name in ["acme-1", "acme-2", "other-1", "shared-1"] {
        let (route, body) =
            (format!("POST /v2/namespaces/{name}"), json!({"upsert_rows": [{"id": 1}]}));
        send_with_key(&node, "root", &route, body).await.expect_json();
    }
    (node, file)
}

pub(super) async fn send_with_key(node: &TestNode, key: &str, route: &str, body: Value) -> Reply {
    let (method, path) = route.split_once(' ').unwrap();
    let authorization = format!("Bearer {key}");
    node.send_request(method, path, &[("authorization", &authorization)], body.to_string()).await
}

#[tokio::test(start_paused = true)]
async fn checks_the_permission_and_scope_of_every_route() {
    let (node, _file) = start_node().await;
    for (route, permitted_key) in [
        ("POST /v2/namespaces/NAME/query", "acme-reader"),
        ("POST /region/v2/namespaces/NAME/query", "acme-reader"),
        ("POST /v2/namespaces/NAME/explain_query", "acme-reader"),
        ("POST /v1/namespaces/NAME/_debug/recall", "acme-reader"),
        ("GET /v2/namespaces/NAME/metadata", "acme-reader"),
        ("GET /v1/namespaces/NAME/schema", "acme-reader"),
        ("GET /v1/namespaces/NAME/hint_cache_warm", "acme-reader"),
        ("GET /v2/namespaces/NAME/restore_points", "acme-reader"),
        ("GET /v1/namespaces", "acme-reader"),
        ("GET /admin/namespaces/NAME/inspect", "root"),
        ("GET /admin/status", "root"),
        ("POST /admin/drop-caches", "root"),
        ("GET /metrics", "root"),
        ("POST /v2/namespaces/NAME", "acme-writer"),
        ("POST /v1/namespaces/NAME/schema", "acme-writer"),
        ("PATCH /v1/namespaces/NAME/metadata", "acme-writer"),
        ("DELETE /v2/namespaces/NAME", "acme-writer"),
    ] {
        let get_status = async |key, name| {
            send_with_key(&node, key, &route.replace("NAME", name), json!({})).await.status
        };
        assert_eq!(get_status("", "acme-1").await, 401, "{route}");
        assert_eq!(get_status("unknown", "acme-1").await, 401, "{route}");
        assert!([200, 400].contains(&get_status(permitted_key, "acme-1").await), "{route}");
        for key in ["acme-reader", "acme-writer"].into_iter().filter(|key| *key != permitted_key) {
            assert_eq!(get_status(key, "acme-1").await, 403, "{route} with {key}");
        }
        if route.contains("NAME") {
            assert_eq!(get_status("acme", "other-1").await, 403, "{route}");
            assert_eq!(get_status("acme", "other-absent").await, 403, "{route}");
        }
    }
    assert_eq!(node.get("/healthz").await.status, 200);
}

#[tokio::test(start_paused = true)]
async fn a_copy_requires_read_permission_for_its_source() {
    let (node, _file) = start_node().await;
    for (key, source, status) in [
        ("acme", "other-1", 403),
        ("acme", "other-absent", 403),
        ("acme-writer", "acme-1", 403),
        ("acme", "shared-1", 200),
    ] {
        let body = json!({"branch_from_namespace": source});
        let reply = send_with_key(&node, key, "POST /v2/namespaces/acme-3", body).await;
        assert_eq!(reply.status, status, "{source} with {key}");
    }
}

#[tokio::test(start_paused = true)]
async fn lists_only_permitted_namespaces() {
    let (node, _file) = start_node().await;
    for (parameters, expected_names, expected_cursor) in [
        ("", json!(["acme-1", "acme-2", "shared-1"]), json!(null)),
        ("page_size=1", json!(["acme-1"]), json!("acme-1")),
        ("page_size=2", json!(["acme-1", "acme-2"]), json!("acme-2")),
        ("page_size=2&cursor=acme-2", json!(["shared-1"]), json!(null)),
        ("prefix=s", json!(["shared-1"]), json!(null)),
        ("prefix=acme-2", json!(["acme-2"]), json!(null)),
        ("prefix=other", json!([]), json!(null)),
    ] {
        let route = format!("GET /v1/namespaces?{parameters}");
        let page = send_with_key(&node, "acme", &route, json!({})).await.expect_json();
        assert_eq!(collect_ids(&page["namespaces"]), expected_names, "{parameters}");
        assert_eq!(page["next_cursor"], expected_cursor, "{parameters}");
    }
}

#[tokio::test(start_paused = true)]
async fn full_last_page_has_no_cursor() {
    let (node, _file) = start_node().await;
    let reply = send_with_key(&node, "two-prefixes", "GET /v1/namespaces?page_size=2", json!({}));
    assert_eq!(
        reply.await.expect_json(),
        json!({"namespaces": [{"id": "acme-1"}, {"id": "acme-2"}]})
    );
}

#[tokio::test(start_paused = true)]
async fn reloads_a_valid_key_file_and_ignores_an_invalid_one() {
    let (node, file) = start_node().await;
    let get_statuses_after_reload = async || {
        tokio::time::sleep(Duration::from_secs(3)).await;
        let old = send_with_key(&node, "acme", "GET /v1/namespaces", json!({})).await;
        let new = send_with_key(&node, "rotated", "GET /v1/namespaces", json!({})).await;
        (old.status, new.status)
    };
    std::fs::write(&file, "{\"keys\": [").unwrap();
    assert_eq!(get_statuses_after_reload().await, (200, 401));
    write_key_file(&file, &[("rotated", &["acme-"], &["read"])]);
    assert_eq!(get_statuses_after_reload().await, (401, 200));
}

#[tokio::test(start_paused = true)]
async fn requires_a_valid_key_file_off_loopback() {
    let runtime = Runtime::new(VirtualPlatform::new(1));
    let args = ApiKeyArgs { api_keys_file: None };
    assert!(args.load_keys(Ipv4Addr::LOCALHOST.into(), &runtime).is_ok());
    let error = args.load_keys(Ipv4Addr::UNSPECIFIED.into(), &runtime).err();
    assert!(matches!(error, Some(ApiKeyError::FileRequired(_))));

    let file = NamedTempFile::new().unwrap();
    std::fs::write(&file, r#"{"keys": ["plain-secret"]}"#).unwrap();
    let args = ApiKeyArgs { api_keys_file: Some(file.path().to_owned()) };
    let message = args.load_keys(Ipv4Addr::LOCALHOST.into(), &runtime).err().unwrap().to_string();
    assert!(message.contains("line 1") && !message.contains("plain-secret"), "{message}");
}

#[tokio::test(start_paused = true)]
async fn limits_and_reports_the_requests_of_each_key() {
    let (node, file) = start_node().await;
    let mut keys: Value = serde_json::from_slice(&std::fs::read(&file).unwrap()).unwrap();
    keys["keys"][2]["requests_per_second_per_node"] = json!(5);
    keys["keys"][2]["name"] = json!("a \"reader\"");
    std::fs::write(&file, keys.to_string()).unwrap();
    tokio::time::sleep(Duration::from_secs(3)).await;

    let route = "GET /v1/namespaces/acme-2/schema";
    for _ in 0..2 {
        for _ in 0..5 {
            send_with_key(&node, "acme-reader", route, json!({})).await.expect_json();
        }
        let refusal = send_with_key(&node, "acme-reader", route, json!({})).await;
        refusal.assert_error(429, "limit of 5 requests");
        assert_eq!(refusal.headers["retry-after"], "1");
        send_with_key(&node, "acme", route, json!({})).await.expect_json();
        tokio::time::sleep(Duration::from_secs(1)).await;
    }

    let status = send_with_key(&node, "root", "GET /admin/status", json!({})).await.expect_json();
    assert_eq!(status["busiest_namespaces"][0]["name"], "acme-2");
    assert_eq!(status["api_keys"][0]["read_count"], 12);
    assert_eq!(status["api_keys"][1]["write_count"], 4);
    let metrics = send_with_key(&node, "root", "GET /metrics", json!({})).await.body;
    let metrics = String::from_utf8_lossy(&metrics);
    for expected in [
        r#"coldtier_api_key_refusals_total{key_name="a \"reader\""} 2"#,
        r#"coldtier_namespace_requests_per_second{namespace_name="acme-2"}"#,
    ] {
        assert!(metrics.contains(expected), "{expected} is not in {metrics}");
    }
}

#[tokio::test(start_paused = true)]
async fn key_file_with_a_byte_order_mark_revokes_a_key() {
    let (node, file) = start_node().await;
    std::fs::write(&file, "\u{feff}{\"keys\": []}").unwrap();
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(send_with_key(&node, "acme", "GET /v1/namespaces", json!({})).await.status, 401);
}

#[tokio::test(start_paused = true)]
async fn errors_quote_stored_rows_only_to_a_key_with_read() {
    const ROUTE: &str = "POST /v2/namespaces/acme-3";
    let ((node, _file), value) = (start_node().await, "x".repeat(8 << 20));
    let names = Vec::from_iter((0..8).map(|index| format!("a{index}")));
    let config = json!({"type": "string", "filterable": false});
    let mut schema = Value::from_iter(names.iter().map(|name| (name, config.clone())));
    schema["second"] = json!({"type": "[1]f32", "ann": true});
    let mut rows = Vec::from_iter((7701..7778).map(|id| json!({"id": id, "vector": [1]})));
    rows[0]["account"] = 9_007_199_254_753_337u64.into();
    names[1..].iter().for_each(|name| rows[0][name] = value.as_str().into());
    let write =
        json!({"schema": schema, "upsert_rows": rows, "distance_metric": "cosine_distance"});
    send_with_key(&node, "acme", ROUTE, write).await.expect_json();
    let build_patch =
        |filter| json!({"patch_by_filter": {"filters": filter, "patch": {"a0": value}}});
    for (write, cause, stored_data) in [
        (build_patch(json!(["id", "NotEq", null])), "above the limit of 32", "77"),
        (build_patch(json!(["account", "Gt", 0])), "size", "7701"),
        (json!({"patch_rows": [{"id": 7702, "account": 0.5}]}), "cannot widen", "753337"),
        (json!({"schema": {"vector": {"drop": true}}}), "last vector", "77"),
    ] {
        send_with_key(&node, "acme", ROUTE, write.clone()).await.assert_error(400, stored_data);
        let reply = send_with_key(&node, "acme-writer", ROUTE, write).await;
        reply.assert_error(400, cause);
        let text = String::from_utf8_lossy(&reply.body);
        assert!(!text.contains("77") && !text.contains(stored_data), "{text}");
    }
}
