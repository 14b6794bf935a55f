use std::time::Duration;

use serde_json::json;

use super::client::{NAMESPACE_PATH, QUERY_PATH, TestNode, collect_ids};

const SCHEMA_PATH: &str = "/v1/namespaces/documents/schema";

#[tokio::test(start_paused = true)]
async fn schema_and_diagnostic_responses_state_their_snapshot_version() {
    let node = TestNode::start_with_documents().await;
    let schema_path = "/v1/namespaces/documents/schema";
    let update = node.post(schema_path, json!({"title": "string"})).await;
    let query = json!({"rank_by": ["id", "asc"], "top_k": 1});
    let version = node.query(query.clone()).await["snapshot_version"].take();
    for reply in [update, node.get(schema_path).await] {
        assert_eq!(reply.headers["x-snapshot-version"], version.to_string());
    }
    for reply in [
        node.post("/v2/namespaces/documents/explain_query", query).await,
        node.post("/v1/namespaces/documents/_debug/recall", json!({"num": 1})).await,
        node.get("/v1/namespaces/documents/hint_cache_warm").await,
    ] {
        assert_eq!(reply.expect_json()["snapshot_version"], version);
    }
}

#[tokio::test(start_paused = true)]
async fn pin_has_the_restore_schema_under_format_version_3() {
    let node = TestNode::start_on_store(Default::default(), |config, _| {
        config.cluster.format_version_max = 3;
    });
    let node = node.await;
    node.write(json!({"upsert_rows": [{"id": 1, "boost": 1}]})).await;
    let pin = node.post("/v2/namespaces/documents/pin_snapshot", json!({})).await.expect_json();
    assert_eq!(pin["restore_schema"]["boost"]["inferred"], true);
}

#[tokio::test(start_paused = true)]
async fn describes_the_schema_and_metadata() {
    let node = TestNode::start_with_documents().await;
    let schema = node.get(SCHEMA_PATH).await.expect_json();
    assert_eq!(schema["id"], json!({"type": "uint", "filterable": null, "full_text_search": null}));
    assert_eq!(
        schema["size"],
        json!({"type": "int", "filterable": true, "full_text_search": null})
    );
    let vector =
        json!({"type": "[2]f32", "ann": true, "filterable": null, "full_text_search": null});
    assert_eq!(schema["vector"], vector);
    assert_eq!(schema["text"]["filterable"], false);
    assert_eq!(schema["text"]["full_text_search"].as_object().unwrap().len(), 10);
    assert_eq!(node.post(SCHEMA_PATH, schema.clone()).await.expect_json(), schema);

    let metadata = node.get("/v2/namespaces/documents/metadata").await.expect_json();
    assert_eq!(metadata["approx_row_count"], 4);
    let vector = json!({"type": "[2]f32", "ann": {"distance_metric": "euclidean_squared"}});
    assert_eq!(metadata["schema"]["vector"], vector);
    let inspection = node.get("/admin/namespaces/documents/inspect").await.expect_json();
    assert_eq!(inspection["segments"][0]["row_count"], 4);
}

#[tokio::test(start_paused = true)]
async fn changes_and_drops_attributes() {
    let node = TestNode::start_with_documents().await;
    let changes =
        json!({"tags": {"type": "[]string", "full_text_search": true}, "size": {"drop": true}});
    assert!(node.post(SCHEMA_PATH, changes).await.expect_json().get("size").is_none());
    tokio::time::sleep(Duration::from_secs(10)).await;
    let query = json!({"rank_by": ["tags", "BM25", "x"], "top_k": 10});
    assert_eq!(collect_ids(&node.query(query).await["rows"]), json!([1]));

    // The name of a dropped attribute can be reused with another type, without its old values.
    node.write(json!({"patch_rows": [{"id": 2, "size": "large"}]})).await;
    let query = json!({"rank_by": ["id", "asc"], "top_k": 2, "include_attributes": ["size"]});
    assert_eq!(node.query(query).await["rows"], json!([{"id": 1}, {"id": 2, "size": "large"}]));
}

#[tokio::test(start_paused = true)]
async fn an_omitted_full_text_option_keeps_its_value() {
    let node = TestNode::start_with_documents().await;
    for (change, expected) in [
        (json!({"k1": 2}), json!(["code", 2.0, 128])),
        (json!(true), json!(["code", 2.0, 128])),
        (json!({"tokenizer": "word_v2"}), json!(["word_v2", 2.0, 128])),
        (json!({"max_token_length": 20}), json!(["word_v2", 2.0, 20])),
        (json!({"tokenizer": "code"}), json!(["code", 2.0, 20])),
        (json!(false), json!([null, null, null])),
        (json!(true), json!(["word_v4", 1.2, 39])),
    ] {
        let reply = node.post(SCHEMA_PATH, json!({"text": {"full_text_search": change}})).await;
        let options = &reply.expect_json()["text"]["full_text_search"];
        let actual = ["tokenizer", "k1", "max_token_length"].map(|name| &options[name]);
        assert_eq!(json!(actual), expected, "{change}");
    }
    for (change, fragment) in [
        (json!({"tokenizer": "nori"}), "tokenizer \"nori\" is not supported"),
        (json!({"max_token_length": 255}), "max_token_length is 255"),
    ] {
        let reply = node.post(SCHEMA_PATH, json!({"text": {"full_text_search": change}})).await;
        reply.assert_error(400, fragment);
    }
}

#[tokio::test(start_paused = true)]
async fn creates_deletes_and_recreates_a_namespace() {
    let node = TestNode::start().await;
    let rows = json!([{"id": 1}]);
    for reply in [
        node.get(SCHEMA_PATH).await,
        node.post(SCHEMA_PATH, json!({"a": "int"})).await,
        node.post(QUERY_PATH, json!({"rank_by": ["id", "asc"], "top_k": 1})).await,
        node.post(NAMESPACE_PATH, json!({"upsert_rows": rows, "create_namespace": false})).await,
        node.send_request("DELETE", NAMESPACE_PATH, &[], ()).await,
    ] {
        reply.assert_error(404, "documents");
    }
    let created = node.write(json!({"create_namespace": true, "schema": {"id": "string"}})).await;
    assert_eq!(node.export_rows().await, json!([]));
    let deleted = node.send_request("DELETE", NAMESPACE_PATH, &[], ()).await.expect_json();
    let recreated = node.write(json!({"upsert_rows": rows})).await;
    let versions = [created, deleted, recreated].map(|body| body["snapshot_version"].as_u64());
    assert!(versions.is_sorted_by(|earlier, later| earlier < later), "{versions:?}");
    assert_eq!(node.export_rows().await, rows);
}

#[tokio::test(start_paused = true)]
async fn copies_branches_and_lists_namespaces() {
    let node = TestNode::start_with_documents().await;
    let copy = json!({"copy_from_namespace": "documents"});
    node.post("/v2/namespaces/copy-1", copy.clone()).await.expect_json();
    node.post("/v2/namespaces/copy-1", copy).await.assert_error(400, "already exists");
    let branch = json!({"branch_from_namespace": {"source_namespace": "copy-1"}});
    node.post("/v2/namespaces/copy-2?stainless_overload=branchFrom", branch).await.expect_json();
    let count = json!({"aggregate_by": {"count": ["Count"]}});
    let response = node.post("/v2/namespaces/copy-2/query", count).await.expect_json();
    assert_eq!(response["aggregations"]["count"], 4);

    let first = node.get("/v1/namespaces?prefix=copy&page_size=1").await.expect_json();
    assert_eq!(collect_ids(&first["namespaces"]), json!(["copy-1"]));
    let path =
        format!("/v1/namespaces?prefix=copy&cursor={}", first["next_cursor"].as_str().unwrap());
    assert_eq!(node.get(&path).await.expect_json(), json!({"namespaces": [{"id": "copy-2"}]}));
    node.get("/v1/namespaces?page_size=1001").await.assert_error(400, "page_size is 1001");
    node.get("/v1/namespaces?cursor=a/b").await.assert_error(400, "cursor: namespace name");
    for prefix in ["copy-1!", "a/../"] {
        let page = node.get(&format!("/v1/namespaces?prefix={prefix}")).await.expect_json();
        assert_eq!(page, json!({"namespaces": []}), "{prefix}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_only_namespace_rejects_writes() {
    let node = TestNode::start_with_documents().await;
    let set_read_only = async |read_only: bool| {
        let body = json!({"read_only": read_only}).to_string();
        node.send_request("PATCH", "/v1/namespaces/documents/metadata", &[], body)
            .await
            .expect_json()
    };
    assert_eq!(set_read_only(true).await["read_only"], true);
    node.post(NAMESPACE_PATH, json!({"deletes": [1]})).await.assert_error(403, "read-only");
    assert!(set_read_only(false).await.get("read_only").is_none());
    assert_eq!(node.write(json!({"deletes": [1]})).await["rows_deleted"], 1);
}

#[tokio::test(start_paused = true)]
async fn reports_a_cold_query_after_the_caches_are_dropped() {
    let node = TestNode::start_with_documents().await;
    let query = json!({"rank_by": ["id", "asc"], "top_k": 1});
    node.post("/admin/drop-caches", json!({})).await.expect_json();
    let cold = node.query(query.clone()).await["performance"].take();
    assert_eq!(
        (&cold["cache_temperature"], &cold["storage_round_trips"]),
        (&json!("cold"), &json!(1))
    );

    node.post("/admin/drop-caches", json!({})).await.expect_json();
    let hint = node.get("/v1/namespaces/documents/hint_cache_warm").await.expect_json();
    assert_eq!(hint["status"], "ACCEPTED");
    assert_eq!(node.query(query).await["performance"]["cache_temperature"], "hot");

    let metrics = String::from_utf8(node.get("/metrics").await.body.to_vec()).unwrap();
    for line in [
        "coldtier_query_duration_seconds_count{cache_temperature=\"cold\"} 1\n",
        "coldtier_http_request_duration_seconds_count{route=\"query\",source=\"client\",status=\"200\"} 2\n",
        "coldtier_storage_requests_total{operation=\"put\"} ",
        "coldtier_storage_dollars_total ",
        "coldtier_lease_age_seconds ",
        "coldtier_compaction_backlog ",
    ] {
        assert!(metrics.contains(line), "{line:?} is not in {metrics}");
    }
    assert_eq!(metrics.matches("documents").count(), 1, "only its request rate names a namespace");
    assert_eq!(node.get("/admin/status").await.expect_json()["engine"]["cached_head_count"], 1);
}

#[tokio::test(start_paused = true)]
async fn reports_the_scanned_codes_of_a_query() {
    let node = TestNode::start_with_documents().await;
    let rows = Vec::from_iter((1..=500).map(|id| json!({"id": id, "vector": [id, 1]})));
    node.write(json!({"upsert_rows": rows})).await;
    // A search that fails its verification scans the codes again.
    for (ranking, expected) in
        [(json!(["vector", "ANN", [3, 1]]), 500..2000), (json!(["id", "asc"]), 0..1)]
    {
        let response = node.query(json!({"rank_by": ranking, "top_k": 1})).await;
        let code_count = response["performance"]["scanned_code_count"].as_u64().unwrap();
        assert!(expected.contains(&code_count), "{ranking}: {code_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn inspection_shows_the_distance_metric_and_the_cold_cost() {
    let node = TestNode::start_with_documents().await;
    let report = node.get("/admin/namespaces/documents/inspect").await.expect_json();
    assert_eq!(report["schema"]["vector"]["distance_metric"], "euclidean_squared");
    node.post("/admin/drop-caches", json!({})).await.expect_json();
    let cold = node.query(json!({"rank_by": ["id", "asc"], "top_k": 1})).await;
    let (cost, measured) = (&report["cold_cost"], &cold["performance"]);
    assert_eq!(cost["planned_round_trips"], measured["storage_round_trips"]);
    assert_eq!(cost["bytes_until_warm"], measured["storage_bytes"]);
}

#[tokio::test(start_paused = true)]
async fn a_query_gets_409_until_its_new_index_is_built() {
    let node = TestNode::start_with_documents().await;
    // The tail is rebuilt by the schema change itself, so the namespace needs a segment object.
    let create_row = |id: u64| json!({"id": id, "vector": [id, 0], "path": format!("src/{id}")});
    node.write(json!({"upsert_rows": Vec::from_iter((5..40_000).map(create_row))})).await;
    node.delay_storage();
    let schema = json!({"path": {"full_text_search": {"tokenizer": "code"}}});
    let write = json!({"schema": schema, "delete_by_filter": ["path", "ContainsAnyToken", "docs"]});
    node.post(NAMESPACE_PATH, write).await.assert_error(400, "send the schema change first");
    node.write(json!({"schema": schema})).await;
    let query = json!({"rank_by": ["path", "BM25", "docs"], "top_k": 10});
    let reply = node.post("/v2/namespaces/documents/query", query.clone()).await;
    reply.assert_error(409, "path");
    assert!(reply.headers.contains_key("retry-after"));
    assert_eq!(node.export_rows().await.as_array().unwrap().len(), 1000);
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    assert_eq!(collect_ids(&node.query(query).await["rows"]), json!([3, 4]));
}

#[tokio::test(start_paused = true)]
async fn deletion_and_query_refuse_a_restriction_that_they_would_ignore() {
    let node = TestNode::start_with_documents().await;
    for (parameters, body) in [("", r#"{"deletes": [2]}"#), ("?id=2", "")] {
        let path = format!("{NAMESPACE_PATH}{parameters}");
        let reply = node.send_unchecked_request("DELETE", &path, &[], body).await;
        reply.assert_error(400, "deletes the whole namespace");
    }
    let query = json!({"rank_by": ["id", "asc"], "top_k": 1});
    let reply = node.post(&format!("{NAMESPACE_PATH}/query?snapshot_version=1"), query).await;
    reply.assert_error(400, "requires the route query_snapshot");
    node.send_unchecked_request("DELETE", NAMESPACE_PATH, &[], "{}").await.expect_json();
}
