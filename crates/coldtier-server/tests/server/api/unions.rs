//! The requests, errors and permissions of queries of several namespaces.

use serde_json::{Value, json};

use super::authentication::{send_with_key, start_node};
use super::client::{TestNode, collect_ids};

/// Starts a node with a namespace for each of `bodies`, which are writes.
async fn start_with_namespaces(bodies: Value) -> TestNode {
    let node = TestNode::start().await;
    for (name, body) in bodies.as_object().unwrap() {
        node.post(&format!("/v2/namespaces/{name}"), body.clone()).await.expect_json();
    }
    node
}

fn create_listing(fields: Value) -> Value {
    let mut query = json!({"rank_by": ["id", "asc"], "top_k": 10});
    query.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    query
}

#[tokio::test(start_paused = true)]
async fn ties_are_ordered_by_name_and_id() {
    let write = json!({"upsert_rows": [{"id": 2, "size": 1}, {"id": 1, "size": 1}]});
    let node = start_with_namespaces(json!({"a": write, "b": write})).await;
    node.post("/v2/namespaces/b", write).await.expect_json();
    let query = json!({"namespaces": ["b", "a"], "rank_by": ["size", "asc"], "top_k": 3});
    let response = node.post("/region/v2/query", query).await.expect_json();
    let rows =
        [("a", 1), ("a", 2), ("b", 1)].map(|(name, id)| json!({"id": id, "$namespace": name}));
    assert_eq!(response["rows"], json!(rows));
    assert_eq!(response["snapshot_versions"], json!({"a": 1, "b": 2}));
    assert_eq!(response.get("snapshot_version"), None);
}

#[tokio::test(start_paused = true)]
async fn overlay_shadows_by_id_and_states_both_versions() {
    let node = start_with_namespaces(json!({
        "main": {"upsert_rows": [{"id": 1, "size": 1}, {"id": 2, "size": 2}, {"id": 3, "size": 3}]},
        "edits": {"upsert_rows": [{"id": 1, "size": 9}, {"id": 2, "gone": true}]},
    }))
    .await;
    let overlay = json!({"namespace": "edits", "shadow_by": "id", "tombstone_attribute": "gone"});
    let query = create_listing(json!({"overlay": overlay, "include_attributes": ["size"]}));
    let response = node.post("/v2/namespaces/main/query", query).await.expect_json();
    let expected = json!([
        {"id": 1, "$namespace": "edits", "size": 9},
        {"id": 3, "$namespace": "main", "size": 3},
    ]);
    assert_eq!(response["rows"], expected);
    assert_eq!(response["snapshot_version"], 1);
    assert_eq!(response["snapshot_versions"], json!({"edits": 1, "main": 1}));
}

#[tokio::test(start_paused = true)]
async fn overlay_has_at_most_ten_thousand_values() {
    let rows = Vec::from_iter((0..10_000).map(|id| json!({"id": id})));
    let main = json!({"upsert_rows": [{"id": 9_999}, {"id": 10_000}]});
    let node = start_with_namespaces(json!({"main": main, "edits": {"upsert_rows": rows}})).await;
    let overlay = json!({"namespace": "edits", "shadow_by": "id"});
    let query = json!({"overlay": overlay, "aggregate_by": {"count": ["Count"]}});
    let response = node.post("/v2/namespaces/main/query", query.clone()).await.expect_json();
    assert_eq!(response["aggregations"]["count"], 10_001);
    node.post("/v2/namespaces/edits", main).await.expect_json();
    node.post("/v2/namespaces/main/query", query).await.assert_error(400, "over 10000 distinct");
}

#[tokio::test(start_paused = true)]
async fn errors_name_the_field_or_the_namespace() {
    let create_write = |id: Value, size: Value, tokenizer, metric| {
        json!({
            "upsert_rows": [{"id": id, "size": size, "text": "a", "vector": [1, 2], "tags": ["a"]}],
            "schema": {"text": {"type": "string", "full_text_search": {"tokenizer": tokenizer}}},
            "distance_metric": metric,
        })
    };
    let node = start_with_namespaces(json!({
        "a": create_write(json!(1), json!(1), "code", "cosine_distance"),
        "b": create_write(json!("1"), json!(1.5), "word_v4", "euclidean_squared"),
        "c": {"upsert_rows": [{"id": 1}]},
    }))
    .await;
    let rank_both = |rank_by| json!({"namespaces": ["a", "b"], "rank_by": rank_by});
    let shadow_by = |name| json!({"overlay": {"namespace": "b", "shadow_by": name}});
    let many_names = Vec::from_iter((0..257).map(|index| format!("n{index}")));
    let long_filter = json!(["text", "In", vec!["a".repeat(1000); 100]]);
    let (union, single) = ("/v2/query", "/v2/namespaces/a/query");
    for (path, fields, status, message) in [
        (union, json!({}), 400, "requires namespaces"),
        (union, json!({"namespaces": []}), 400, "expected 1 to 256"),
        (union, json!({"namespaces": many_names}), 400, "has 257 names"),
        (union, json!({"namespaces": many_names[1..], "filters": long_filter}), 400, "in all"),
        (union, json!({"namespaces": "a"}), 422, "namespaces"),
        (union, json!({"namespaces": ["a", "a"]}), 400, "'a' occurs twice"),
        (union, json!({"namespaces": ["a/b"]}), 400, "namespaces: namespace name"),
        (union, json!({"namespaces": ["a", "absent"]}), 404, "'absent'"),
        (union, json!({"namespaces": ["a", "c"], "filters": ["size", "Eq", 1]}), 400, "'c'"),
        (union, rank_both(json!(["id", "asc"])), 400, "has type string, expected type uint"),
        (union, rank_both(json!(["size", "asc"])), 400, "'b' differs from 'a': attribute \"size\""),
        (union, rank_both(json!(["text", "BM25", "a"])), 400, "other full_text_search options"),
        (union, rank_both(json!(["vector", "ANN", [1, 2]])), 400, "the metric euclidean_squared"),
        (union, rank_both(json!(["vector", "ANN", [1]])), 400, "expected 2"),
        (
            union,
            json!({"namespaces": ["a"], "consistency": {"min_snapshot_version": 1}}),
            400,
            "min_snapshot_version",
        ),
        (
            union,
            json!({"namespaces": ["a"], "overlay": shadow_by("id")["overlay"]}),
            400,
            "element",
        ),
        ("/v2/query?as_of=1", json!({"namespaces": ["a"]}), 400, "earlier snapshot"),
        (single, json!({"namespaces": ["a"]}), 400, "POST /v2/query"),
        (single, json!({"overlay": {"namespace": "a", "shadow_by": "id"}}), 400, "occurs twice"),
        (single, json!({"overlay": {"namespace": "absent", "shadow_by": "id"}}), 404, "'absent'"),
        (single, json!({"overlay": {"namespace": "b"}}), 422, "shadow_by"),
        (single, shadow_by("unknown"), 400, "namespace 'b': overlay.shadow_by"),
        (single, shadow_by("tags"), 400, "expected a scalar type"),
        (single, shadow_by("text"), 400, "not filterable"),
        ("/v2/namespaces/a/query?as_of=1", shadow_by("id"), 400, "earlier snapshot"),
        ("/v2/namespaces/a/query_snapshot?snapshot_version=1", shadow_by("id"), 400, "earlier"),
        ("/v2/namespaces/a/explain_query", shadow_by("id"), 400, "explain_query"),
        ("/v2/namespaces/a/_session", json!({}), 404, "no route"),
    ] {
        node.post(path, create_listing(fields)).await.assert_error(status, message);
    }
    let overlay = json!({"namespace": "c", "shadow_by": "id", "tombstone_attribute": "unknown"});
    let reply = node.post(single, create_listing(json!({"overlay": overlay}))).await;
    reply.assert_error(400, "namespace 'c': filter on \"unknown\"");
}

#[tokio::test(start_paused = true)]
async fn each_namespace_is_authorized() {
    let (node, _file) = start_node().await;
    let describe_overlay = |name| json!({"namespace": name, "shadow_by": "id"});
    for (key, base, other, status) in [
        ("acme-reader", "acme-1", "acme-2", 200),
        ("acme-reader", "acme-1", "other-1", 403),
        ("acme-reader", "other-1", "acme-1", 403),
        ("acme-reader", "acme-1", "other-absent", 403),
        ("acme-writer", "acme-1", "acme-2", 403),
        ("unknown", "acme-1", "acme-2", 401),
    ] {
        let target = json!({"namespace": base, "overlay": describe_overlay(other)});
        for (path, fields) in [
            ("/v2/query".to_owned(), json!({"namespaces": [base, other]})),
            ("/v2/query".to_owned(), json!({"namespaces": [target]})),
            (format!("/v2/namespaces/{base}/query"), json!({"overlay": describe_overlay(other)})),
        ] {
            let reply =
                send_with_key(&node, key, &format!("POST {path}"), create_listing(fields)).await;
            assert_eq!(reply.status, status, "{key}, {base}, {other}: {reply:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn schema_of_an_earlier_index_recreates_it_for_an_overlay() {
    for (option, value) in [
        ("unicode_normalization", json!(false)),
        ("tokenizer", json!("code_v1")),
        ("tokenizer", json!("code_v2")),
        ("language", json!("turkish_v1")),
    ] {
        let create_write = |schema: &Value, id| json!({"schema": schema, "upsert_rows": [{"id": id, "text": "getUser"}]});
        let options = json!({"tokenizer": "code", "language": "turkish"});
        let latest =
            json!({"text": {"type": "string", "filterable": true, "full_text_search": options}});
        let mut earlier = latest.clone();
        earlier["text"]["full_text_search"][option] = value.clone();
        let writes = json!({"main": create_write(&earlier, 1), "new": create_write(&latest, 2)});
        let node = start_with_namespaces(writes).await;
        let send_query = async |overlay: &str, rank_by: Value| {
            let overlay = json!({"namespace": overlay, "shadow_by": "id"});
            let query = create_listing(json!({"overlay": overlay, "rank_by": rank_by}));
            node.post("/v2/namespaces/main/query", query).await
        };
        let bm25 = json!(["text", "BM25", "user"]);
        for (name, schema) in [
            ("schema", node.get("/v1/namespaces/main/schema").await.expect_json()),
            (
                "metadata",
                node.get("/v2/namespaces/main/metadata").await.expect_json()["schema"].take(),
            ),
        ] {
            node.post(&format!("/v2/namespaces/{name}"), create_write(&schema, 2))
                .await
                .expect_json();
            let rows = send_query(name, bm25.clone()).await.expect_json()["rows"].take();
            assert_eq!((collect_ids(&rows), &rows[0]["$dist"]), (json!([1, 2]), &rows[1]["$dist"]));
        }
        let reply = send_query("new", bm25).await;
        reply.assert_error(400, &format!("options: {option} is"));
        reply.assert_error(400, &format!("expected {value}"));
        send_query("new", json!(["text", "asc"])).await.expect_json();
    }
}
