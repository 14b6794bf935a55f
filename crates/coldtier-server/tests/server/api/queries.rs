use std::time::Duration;

use serde_json::{Value, json};

use super::client::{NAMESPACE_PATH, QUERY_PATH, TestNode, collect_ids, encode_vector};

#[tokio::test(start_paused = true)]
async fn returns_distances_attributes_and_performance() {
    let node = TestNode::start_with_documents().await;
    let query = json!({
        "rank_by": ["vector", "ANN", [3.0, 2.5]],
        "top_k": 2,
        "include_attributes": ["id", "size", "vector"],
        "compute_attributes": {"origin": ["vector", "VectorDist", [0, 0]]},
        "vector_encoding": "base64",
        "distance_metric": "euclidean_squared",
    });
    let response = node.query(query).await;
    let expected = json!([
        {"id": 4, "$dist": 0.25, "vector": encode_vector(&[3.0, 3.0]), "origin": 18.0},
        {"id": 3, "$dist": 9.25, "vector": encode_vector(&[0.0, 2.0]), "origin": 4.0, "size": 20},
    ]);
    assert_eq!(response["rows"], expected);
    assert_eq!(response["snapshot_version"], 1);
    let performance = &response["performance"];
    assert_eq!(performance["approx_namespace_size"], 4);
    assert_eq!(performance["cache_temperature"], "hot");
    assert_eq!(performance["storage_requests"], 0);
}

#[tokio::test(start_paused = true)]
async fn evaluates_every_filter_operator() {
    let node = TestNode::start_with_documents().await;
    let cases = json!([
        [["size", "Eq", 20], [2, 3]],
        [["size", "Eq", null], [4]],
        [["size", "NotEq", 20], [1, 4]],
        [["size", "Lt", 20], [1, 4]],
        [["size", "Lte", 10.0], [1, 4]],
        [["size", "Gt", 10], [2, 3]],
        [["edited_at", "Gte", "2024-01-02T00:00:00.000Z"], [2, 3]],
        [["id", "In", [1, 3, 9]], [1, 3]],
        [["id", "NotIn", [1, 3]], [2, 4]],
        [["tags", "In", "x"], [1]],
        [["tags", "Contains", "y"], [1, 2]],
        [["tags", "NotContains", "x"], [2, 3, 4]],
        [["tags", "ContainsAny", ["x", "ANN", "z"]], [1]],
        [["tags", "NotContainsAny", ["y"]], [3, 4]],
        [["tags", "AnyLt", "y"], [1]],
        [["tags", "AnyGte", "y"], [1, 2]],
        [["path", "Glob", "src/**"], [1, 2]],
        [["path", "NotGlob", "**.rs"], [3, 4]],
        [["path", "IGlob", "DOCS/c.*"], [3]],
        [["path", "NotIGlob", "DOCS/*"], [1, 2]],
        [["path", "Regex", "/[ad]\\."], [1, 4]],
        [["text", "ContainsAllTokens", "user name"], [1]],
        [["text", "ContainsAllTokens", "inst", {"last_as_prefix": true}], [3]],
        [["text", "ContainsAnyToken", ["agent", "server"]], [2, 3]],
        [["text", "ContainsTokenSequence", "the server"], [3]],
        [["And", [["size", "Eq", 20], ["Not", ["id", "Eq", 2]]]], [3]],
        [["Or", [["id", "Eq", 1], ["id", "Eq", 4]]], [1, 4]],
        [["And", []], [1, 2, 3, 4]],
        [["Or", []], []],
    ]);
    for case in cases.as_array().unwrap() {
        let query = json!({"rank_by": ["id", "asc"], "limit": 10, "filters": case[0]});
        assert_eq!(collect_ids(&node.query(query).await["rows"]), case[1], "{}", case[0]);
    }
}

#[tokio::test(start_paused = true)]
async fn evaluates_every_ranking() {
    let node = TestNode::start_with_documents().await;
    let age = json!(["Dist", ["Attribute", "edited_at"], "2024-01-02T06:00:00"]);
    let cases = json!([
        [["vector", "ANN", encode_vector(&[1.0, 0.0])], [2, 1, 3, 4]],
        [["vector", "kNN", [0, 3]], [3, 1, 4, 2]],
        [["size", "desc"], [2, 3, 1, 4]],
        [[["size", "asc"], ["id", "desc"]], [4, 1, 3, 2]],
        [["text", "BM25", "user"], [2, 1]],
        [["text", "BM25", "serv", {"last_as_prefix": true}], [3]],
        [["Sum", [["text", "BM25", "user"], ["Product", 9, ["id", "Eq", 4]]]], [4, 2, 1]],
        [["Max", [["Product", ["id", "Eq", 1], 99], ["Attribute", "size"]]], [1, 2, 3]],
        [["Saturate", ["Attribute", "size"], {"midpoint": 10, "exponent": 2}], [2, 3, 1]],
        [["Decay", age, {"midpoint": "6h"}], [2, 3, 1]],
    ]);
    for case in cases.as_array().unwrap() {
        let query = json!({"rank_by": case[0], "top_k": 10, "filters": ["id", "Gt", 0]});
        assert_eq!(collect_ids(&node.query(query).await["rows"]), case[1], "{}", case[0]);
    }
}

#[tokio::test(start_paused = true)]
async fn pages_and_limits_rows_per_key() {
    let node = TestNode::start_with_documents().await;
    let limit = json!({"total": 2, "per": {"attributes": ["size"], "limit": 1}});
    let excluded = ["vector", "text", "tags", "edited_at", "size", "unknown"];
    let query = json!({"order_by": ["id", "asc"], "limit": limit, "offset": 1, "exclude_attributes": excluded});
    let expected = json!([{"id": 2, "path": "src/b.rs"}, {"id": 4, "path": "docs/d.md"}]);
    assert_eq!(node.query(query).await["rows"], expected);
}

#[tokio::test(start_paused = true)]
async fn answers_multi_queries_with_aggregates() {
    let node = TestNode::start_with_documents().await;
    let queries = json!([
        {"aggregate_by": {"count": ["Count"], "total": ["Sum", "size"]}},
        {"aggregate_by": {"count": ["Count", "id"]}, "filters": ["id", "Lt", 3],
         "group_by": [{"tag": ["ForEachUnique", "tags"]}]},
        {"rank_by": ["id", "desc"], "top_k": 1},
    ]);
    let expected = json!([
        {"aggregations": {"count": 4, "total": 50}},
        {"aggregation_groups": [{"tag": "x", "count": 1}, {"tag": "y", "count": 2}]},
        {"rows": [{"id": 4}]},
    ]);
    assert_eq!(node.query(json!({"queries": queries})).await["results"], expected);
}

#[tokio::test(start_paused = true)]
async fn fuses_subqueries_into_one_result() {
    let node = TestNode::start_with_documents().await;
    let response = node.query(json!({
        "queries": [
            {"rank_by": ["vector", "ANN", [0, 0]], "top_k": 3},
            {"rank_by": ["text", "BM25", "user"], "top_k": 3},
        ],
        "rerank_by": ["RRF", {"rank_constant": 0, "weights": [1, 2]}],
        "limit": {"total": 2},
    }));
    let expected = json!([{"rows": [{"id": 2, "$dist": 2.5}, {"id": 1, "$dist": 2.0}]}]);
    assert_eq!(response.await["results"], expected);
}

#[tokio::test(start_paused = true)]
async fn explains_a_query_and_measures_recall() {
    let node = TestNode::start_with_documents().await;
    let query = json!({"rank_by": ["vector", "ANN", [0, 0]], "top_k": 2});
    let plan = node.post("/v2/namespaces/documents/explain_query", query).await.expect_json();
    assert!(plan["plan_text"].is_string());

    let request = json!({"num": 3, "top_k": 2, "include_ground_truth": true});
    let recall = node.post("/v1/namespaces/documents/_debug/recall", request).await.expect_json();
    assert_eq!((&recall["avg_recall"], &recall["avg_ann_count"]), (&json!(1.0), &json!(2.0)));
    assert_eq!(recall["ground_truth"][2]["nearest_neighbors"][0]["$dist"], 0.0);
}

#[tokio::test(start_paused = true)]
async fn only_eventual_queries_succeed_while_storage_is_unreachable() {
    let node = TestNode::start_with_documents().await;
    node.disconnect_storage();
    tokio::time::sleep(Duration::from_secs(3)).await;
    let mut query =
        json!({"rank_by": ["id", "asc"], "top_k": 1, "consistency": {"level": "eventual"}});
    assert_eq!(node.query(query.clone()).await["rows"], json!([{"id": 1}]));

    query["consistency"]["level"] = json!("strong");
    let read = node.post(QUERY_PATH, query).await;
    for reply in [read, node.post(NAMESPACE_PATH, json!({"deletes": [1]})).await] {
        assert_eq!((reply.status, reply.headers["retry-after"].as_bytes()), (503, &b"1"[..]));
    }
    assert_eq!(node.get("/readyz").await.status, 503);
    assert_eq!(node.get("/healthz").await.status, 200);
}

#[tokio::test(start_paused = true)]
async fn last_as_prefix_applies_to_the_last_word() {
    let node = TestNode::start().await;
    let text = "fn getUserName(parseHTTPResponse, MAX_SIZE_2)";
    let options = json!({"tokenizer": "code"});
    node.write(json!({
        "schema": {
            "code": {"type": "string", "full_text_search": options},
            "prose": {"type": "string", "full_text_search": {"remove_stopwords": true}},
        },
        "upsert_rows": [
            {"id": 1, "code": text, "prose": "string of bytes"},
            {"id": 2, "code": "get user", "prose": "stringent"},
        ],
    }))
    .await;
    let prefixes = (1..=text.len()).map(|length| ("code", &text[..length]));
    for (attribute, prefix) in prefixes.chain([("prose", "string of")]) {
        let filter = json!([attribute, "ContainsAllTokens", prefix, {"last_as_prefix": true}]);
        let response = node.query(json!({"filters": filter, "top_k": 2})).await;
        assert_eq!(collect_ids(&response["rows"]), json!([1]), "{prefix:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_fusion_refuses_one_name_for_two_values() {
    let node = TestNode::start_with_documents().await;
    let fuse = async |first: &Value, second: &Value| {
        let body = json!({"queries": [first, second], "rerank_by": ["RRF"]});
        node.post(QUERY_PATH, body).await
    };
    let compute_size = |text: &str, expression: Value| json!({"rank_by": ["text", "BM25", text], "top_k": 1, "compute_attributes": {"size": expression}});
    let queries = [
        json!({"rank_by": ["id", "asc"], "top_k": 1, "include_attributes": true}),
        compute_size("user", json!(["vector", "VectorDist", [0, 0]])),
        compute_size("user", json!(["Highlight", "text"])),
        compute_size("server", json!(["Highlight", "text"])),
    ];
    for (first, second) in queries.iter().flat_map(|a| queries.iter().map(move |b| (a, b))) {
        let reply = fuse(first, second).await;
        if first == second {
            reply.expect_json();
        } else {
            reply.assert_error(400, "label \"size\" names different values");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_fusion_accepts_one_highlight_in_its_default_and_explicit_forms() {
    let node = TestNode::start_with_documents().await;
    let score = json!(["text", "BM25", "user"]);
    let explicit = json!(["Highlight", "text", {"rank_fragments_by": score}]);
    let queries = json!([
        {"rank_by": score, "top_k": 1, "compute_attributes": {"h": ["Highlight", "text"]}},
        {"rank_by": ["vector", "ANN", [1, 0]], "top_k": 1, "compute_attributes": {"h": explicit}},
    ]);
    let response = node.query(json!({"queries": queries, "rerank_by": ["RRF"]})).await;
    assert_eq!(
        response["results"][0]["rows"][0]["h"],
        json!([{"text": "fn parse_user_agent user"}])
    );
}

#[tokio::test(start_paused = true)]
async fn orders_by_an_attribute_with_the_name_of_an_operator() {
    let node = TestNode::start().await;
    let columns = json!({"id": [1, 2], "Attribute": [1, 2], "Highlight": [1, 2], "asc": [1, 2]});
    node.write(json!({"upsert_columns": columns})).await;
    for name in ["Attribute", "Highlight"] {
        let response = node.query(json!({"rank_by": [name, "desc"], "top_k": 1})).await;
        assert_eq!(response["rows"], json!([{"id": 2}]));
    }
    let query = json!({"rank_by": ["Attribute", "asc"], "top_k": 1});
    node.post(QUERY_PATH, query).await.assert_error(400, "ambiguous");
}

#[tokio::test(start_paused = true)]
async fn full_scan_is_an_option_of_ann_only() {
    let node = TestNode::start_with_documents().await;
    let query = json!({"rank_by": ["vector", "ANN", [3.0, 2.5]], "top_k": 2, "full_scan": true});
    assert_eq!(collect_ids(&node.query(query).await["rows"]), json!([4, 3]));
    let query = json!({"rank_by": ["id", "asc"], "top_k": 2, "full_scan": true});
    let response = node.post(QUERY_PATH, query).await;
    response.assert_error(400, "full_scan requires rank_by with ANN");
}
