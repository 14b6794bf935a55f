use proptest::prelude::*;
use proptest::strategy::ValueTree;
use proptest::test_runner::TestRunner;
use serde_json::{Value, json};

use super::client::{NAMESPACE_PATH, QUERY_PATH, TestNode, encode_vector};

/// Sends each case `[body, status, message fragment]`, with its body's fields added to `defaults`.
async fn assert_rejections(node: &TestNode, path: &str, defaults: Value, cases: Value) {
    for case in cases.as_array().unwrap() {
        let mut body = defaults.clone();
        body.as_object_mut().unwrap().extend(case[0].as_object().unwrap().clone());
        let status = case[1].as_u64().unwrap() as u16;
        node.post(path, body).await.assert_error(status, case[2].as_str().unwrap());
    }
}

#[tokio::test(start_paused = true)]
async fn rejects_invalid_rows_and_applies_nothing() {
    let node = TestNode::start_with_documents().await;
    let rows_before = node.export_rows().await;
    let defaults = json!({"id": 9, "vector": [1, 1]});
    for (field, value, status, fragment) in [
        ("vector", json!([1, 2, 3]), 400, "id 9: attribute \"vector\": vector has 3 dimensions"),
        ("vector", json!(encode_vector(&[1.0, f32::NAN])), 400, "element 1 is NaN"),
        ("vector", json!([1e39, 0]), 400, "element 0 is 1e39"),
        ("vector", json!([0, 3e38]), 400, "element 1 is 3e38"),
        ("vector", json!([0, "1"]), 400, "element 1 is \"1\""),
        ("vector", json!("not base64"), 400, "not valid base64"),
        ("vector", json!("AAAA"), 400, "has 3 bytes"),
        ("vector", json!(null), 400, "\"vector\" is missing"),
        ("id", json!(8), 400, "duplicate id 8"),
        ("id", json!(-1), 400, "id is -1, expected type uint"),
        ("id", json!("9"), 400, "id is \"9\", expected type uint"),
        ("id", json!(null), 400, "id is null"),
        ("size", json!("ten"), 400, "\"size\": value is \"ten\", expected type int"),
        ("size", json!(1.5), 400, "value is 1.5"),
        ("size", json!(u64::MAX), 400, "value is 18446744073709551615"),
        ("tags", json!(["a", null]), 400, "element 1: value is null"),
        ("tags", json!("a"), 400, "expected type []string"),
        ("edited_at", json!("2024-13-01"), 400, "expected type datetime"),
        ("path", json!("x".repeat((8 << 20) + 1)), 400, "size in bytes is 8388609"),
        ("text", json!("x".repeat((8 << 20) + 1)), 400, "expected at most 8388608"),
        ("$name", json!(1), 400, "invalid name \"$name\""),
        ("nested", json!([[1]]), 400, "expected a scalar"),
        ("object", json!({"a": 1}), 422, "upsert_rows[1]: attribute \"object\""),
    ] {
        let mut row = defaults.clone();
        row[field] = value;
        let body = json!({"upsert_rows": [{"id": 8, "vector": [1, 1], "new": 1}, row]});
        node.post(NAMESPACE_PATH, body).await.assert_error(status, fragment);
    }
    assert_eq!(node.export_rows().await, rows_before);
    let schema = node.get("/v1/namespaces/documents/schema").await.expect_json();
    assert!(schema.get("new").is_none());
}

#[tokio::test(start_paused = true)]
async fn rejects_invalid_writes() {
    let node = TestNode::start_with_documents().await;
    let cases = json!([
        [{"upsert_rows": {"id": 1}}, 422, "invalid type: map, expected a sequence"],
        [{"upsert_rows": [{"size": 1}]}, 422, "missing field `id`"],
        [{"upsert_columns": {"id": [1, 2], "size": [1]}}, 400, "\"size\" has 1 values, expected 2"],
        [{"upsert_columns": {"id": [1, 2], "vector": [1, 2, 3]}}, 400, "vector has 3 elements"],
        [{"upsert_columns": {"id": [], "vector": [1]}}, 400, "vector has 1 elements"],
        [{"patch_rows": [{"id": 1}], "deletes": [1]}, 400, "duplicate id 1"],
        [{"patch_rows": [{"id": 1, "vector": null}]}, 400, "cannot be patched to null"],
        [{"patch_rows": [{"id": 1, "vector": [1]}]}, 400, "has 1 dimensions"],
        [{"patch_by_filter": {"filters": ["id", "NotEq", null], "patch": {"id": 1}}}, 400, "id cannot be set"],
        [{"delete_by_filter": ["pth", "NotEq", "x"]}, 400, "\"pth\" is not in the schema"],
        [{"delete_by_filter": ["path", "Regex", "("]}, 400, "invalid pattern"],
        [{"delete_by_filter": ["size", "Lt", {"$ref_new": "size"}]}, 400, "only in a write condition"],
        [{"delete_condition": ["size", "Lt", {"$ref_new": "path"}]}, 400, "has type string"],
        [{"distance_metric": "cosine_distance"}, 400, "uses euclidean_squared"],
        [{"distance_metric": "dot"}, 422, "distance_metric: unknown variant `dot`"],
        [{"schema": {"size": "string"}}, 400, "cannot change from int to string"],
        [{"schema": {"id": "string"}}, 400, "cannot change from uint to string"],
        [{"schema": {"size": {"full_text_search": true}}}, 400, "requires type string"],
        [{"schema": {"text": {"full_text_search": {"b": 2}}}}, 400, "b is 2.0"],
        [{"schema": {"second": "[2]f32"}}, 400, "requires distance_metric"],
        [{"copy_from_namespace": "other", "deletes": [1]}, 400, "cannot be combined"],
        [{"copy_from_namespace": "a/b"}, 400, "namespace name \"a/b\""],
    ]);
    assert_rejections(&node, NAMESPACE_PATH, json!({}), cases).await;

    let cases = json!([
        [{"upsert_rows": [{"id": 1, "vector": [1]}]}, 400, "requires distance_metric"],
        [{"upsert_rows": [{"id": "x".repeat(65)}]}, 400, "has 65 bytes"],
        [{"create_namespace": true}, 400, "requires the type of id"],
        [{"schema": {"vector": "[1]f16"}, "distance_metric": "cosine_distance",
          "upsert_rows": [{"id": 1, "vector": [70000]}]}, 400, "element 0 is 70000.0"],
        [{"schema": {"vector": "[1]i8"}, "distance_metric": "cosine_distance",
          "upsert_rows": [{"id": 1, "vector": [128]}]}, 400, "element 0 is 128.0"],
    ]);
    assert_rejections(&node, "/v2/namespaces/new", json!({}), cases).await;
    assert_eq!(node.get("/v1/namespaces/new/schema").await.status, 404);
}

#[tokio::test(start_paused = true)]
async fn rejects_invalid_queries() {
    let node = TestNode::start_with_documents().await;
    let deep_filter = (0..32).fold(json!(["id", "Eq", 1]), |filter, _| json!(["Not", filter]));
    let subquery = json!({"rank_by": ["id", "asc"], "top_k": 1});
    let cases = json!([
        [{"rank_by": ["vector", "ANN", [1]]}, 400, "has 1 dimensions, expected 2"],
        [{"rank_by": ["vector", "ANN", [1, 1e39]]}, 400, "element 1 is 1e39"],
        [{"rank_by": ["vector", "kNN", [1, 1]]}, 400, "requires filters"],
        [{"rank_by": ["vector", "ANN", [1, 1]], "distance_metric": "cosine_distance"}, 400, "uses"],
        [{"rank_by": ["path", "BM25", "a"]}, 400, "full_text_search"],
        [{"rank_by": ["text", "BM25", "a".repeat(8193)]}, 400, "length is 8193"],
        [{"rank_by": ["Product", -1, ["text", "BM25", "a"]]}, 400, "weight of Product is -1.0"],
        [{"rank_by": ["tags", "asc"]}, 400, "expected a scalar type"],
        [{"rank_by": ["id", "up"]}, 422, "\"asc\" or \"desc\""],
        [{"rank_by": null}, 400, "requires rank_by, aggregate_by or filters"],
        [{"top_k": null}, 400, "requires top_k or limit"],
        [{"top_k": 10001}, 400, "is 10001"],
        [{"top_k": "1"}, 422, "top_k: invalid type"],
        [{"offset": u64::MAX}, 400, "limit plus offset"],
        [{"limit": 1}, 400, "cannot be combined"],
        [{"filters": {"size": 1}}, 422, "invalid type: map, expected a sequence"],
        [{"filters": ["size", "Like", 1]}, 422, "unknown operator \"Like\""],
        [{"filters": ["size", "Eq", "1"]}, 400, "filter on \"size\": value is \"1\""],
        [{"filters": ["tags", "In", ["ANN", [1]]]}, 400, "value is an array"],
        [{"filters": ["text", "Eq", "a"]}, 400, "not filterable"],
        [{"filters": ["path", "Glob", "["]}, 400, "invalid pattern"],
        [{"filters": deep_filter}, 400, "depth is 33"],
        [{"include_attributes": ["unknown"]}, 400, "\"unknown\" is not in the schema"],
        [{"include_attributes": true, "exclude_attributes": []}, 400, "cannot be combined"],
        [{"aggregate_by": {"count": ["Count"]}}, 400, "rank_by in a query with aggregate_by"],
        [{"queries": [subquery]}, 400, "rank_by in the root of a multi-query"],
        [{"consistency": "eventual"}, 422, "string \"eventual\", expected struct Consistency"],
        [{"consistency": {"level": "weak"}}, 422, "`weak`, expected `strong` or `eventual`"],
        [{"consistency": {"min_snapshot_version": 99}}, 400, "min_snapshot_version 99"],
    ]);
    assert_rejections(&node, QUERY_PATH, subquery.clone(), cases).await;

    let cases = json!([
        [{"queries": vec![&subquery; 17]}, 400, "subquery count is 17"],
        [{"queries": [subquery], "rerank_by": ["RRF"]}, 400, "two or more subqueries"],
        [{"queries": [subquery, subquery], "rerank_by": ["RRF", {"weights": [1]}]}, 400, "weights"],
        [{"queries": [{"rank_by": ["id", "asc"], "top_k": 1, "consistency": {}}]}, 400, "queries[0]"],
    ]);
    assert_rejections(&node, QUERY_PATH, json!({}), cases).await;
}

#[tokio::test(start_paused = true)]
async fn names_unsupported_features() {
    let node = TestNode::start_with_documents().await;
    let cases = json!([
        [{"sharding": {"num_shards": 2}}, 400, "sharding"],
        [{"encryption": {}}, 422, "mode"],
        [{"encryption": {"mode": "customer-managed", "key_name": "arn:a"}}, 400, "encryption"],
        [{"copy_from_namespace": {"source_namespace": "a", "source_region": "b"}}, 400, "source_region"],
        [{"schema": {"a": "{}f16"}}, 400, "{}f16"],
        [{"schema": {"a": {"type": "string", "embed": "model"}}}, 400, "embed"],
        [{"schema": {"a": {"type": "int", "fuzzy": true}}}, 400, "fuzzy"],
        [{"schema": {"text": {"full_text_search": {"tokenizer": "nori"}}}}, 400, "nori"],
        [{"schema": {"vector": {"ann": {"late_interaction": true}}}}, 400, "late_interaction"],
    ]);
    assert_rejections(&node, NAMESPACE_PATH, json!({}), cases).await;
    let cases = json!([
        [{"rank_by": ["vector", "ANN", ["Embed", "text"]]}, 400, "Embed"],
        [{"rank_by": ["vector", "ANN", [[1, 1]]]}, 400, "multi-vector"],
        [{"rank_by": ["vector", "SparseKNN", {"1": 1}]}, 400, "SparseKNN"],
        [{"rank_by": ["text", "BM25", "a", {"boost": 2}]}, 400, "boost"],
        [{"filters": ["path", "Fuzzy", "a", {}]}, 400, "Fuzzy"],
        [{"rank_by": ["Highlight", "text"]}, 400, "Highlight"],
        [{"rerank_by": {"model": "m"}}, 400, "rerank_by"],
        [{"rank_by": null, "aggregate_by": {"a": ["Median", "size"]}}, 400, "Median"],
        [{"topk": 1}, 400, "topk"],
    ]);
    assert_rejections(&node, QUERY_PATH, json!({"rank_by": ["id", "asc"], "top_k": 1}), cases)
        .await;
    node.post("/v2/namespaces/documents/async", json!({})).await.assert_error(400, "async");
}

#[tokio::test(start_paused = true)]
async fn rejects_malformed_json_and_names() {
    let node = TestNode::start().await;
    let nesting = "[".repeat(100_000) + &"]".repeat(100_000);
    for (body, fragment) in [
        (String::new(), "invalid JSON"),
        ("{} {}".into(), "trailing characters"),
        (r#"{"upsert_rows": [{"id": 1, "vector": [NaN]}]}"#.into(), "upsert_rows[0].vector"),
        (r#"{"upsert_rows": [{"id": 1, "vector": [1e999]}]}"#.into(), "upsert_rows[0].vector"),
        (r#"{"upsert_rows": [{"id": 1, "size": 1e999}]}"#.into(), "upsert_rows[0].size"),
        (r#"{"upsert_rows": [{"id": 1, "a": 1, "a": 2}]}"#.into(), "\"a\" occurs twice"),
        (format!(r#"{{"delete_by_filter": {nesting}}}"#), "recursion limit"),
        (format!(r#"{{"upsert_rows": [{{"id": 1, "vector": {nesting}}}]}}"#), "recursion limit"),
    ] {
        node.send_request("POST", NAMESPACE_PATH, &[], body).await.assert_error(400, fragment);
    }
    for name in ["a%2Fb", "a:b", "", &"a".repeat(129)] {
        node.get(&format!("/v1/namespaces/{name}/schema"))
            .await
            .assert_error(400, "namespace name");
    }
    node.get("/v3/namespaces").await.assert_error(404, "no route");
}

/// Generates JSON that is close to the grammars of filters and rankings.
fn generate_expression() -> impl Strategy<Value = Value> {
    let attribute = || prop::sample::select(&["id", "vector", "text", "size", "tags", "edited_at"]);
    let operator = prop::sample::select(&[
        "Eq",
        "Lt",
        "In",
        "AnyGt",
        "Glob",
        "BM25",
        "ANN",
        "ContainsAllTokens",
        "ContainsTokenSequence",
    ]);
    let operands =
        json!([null, 0, -1, 1e300, u64::MAX, "", "y", "2024-01-01", [], [0, 1], [null], {}]);
    let operand = || prop::sample::select(operands.as_array().unwrap().clone());
    let leaf = prop_oneof![
        4 => (attribute(), operator, operand()).prop_map(|parts| json!(parts)),
        1 => attribute().prop_map(|name| json!(["Attribute", name])),
    ];
    let operand = operand();
    leaf.prop_recursive(3, 8, 2, move |inner| {
        let list_operator = prop::sample::select(&["And", "Or", "Sum", "Max"]);
        let binary_operator = prop::sample::select(&["Product", "Dist"]);
        prop_oneof![
            (list_operator, prop::collection::vec(inner.clone(), 0..3)).prop_map(|x| json!(x)),
            (binary_operator, inner.clone(), operand.clone()).prop_map(|x| json!(x)),
            (inner.clone(), operand.clone())
                .prop_map(|(x, m)| json!(["Decay", x, {"midpoint": m}])),
            inner.prop_map(|x| json!(["Not", x])),
        ]
    })
}

#[tokio::test(start_paused = true)]
async fn random_expressions_cause_no_server_error() {
    let node = TestNode::start_with_documents().await;
    let (strategy, mut runner) = (generate_expression(), TestRunner::deterministic());
    let mut success_count = 0;
    for _ in 0..3000 {
        let expression = strategy.new_tree(&mut runner).unwrap().current();
        for query in [
            json!({"rank_by": expression, "top_k": 3}),
            json!({"rank_by": ["vector", "ANN", [0, 1]], "filters": expression, "top_k": 3}),
        ] {
            let reply = node.post(QUERY_PATH, query.clone()).await;
            assert!([200, 400, 422].contains(&reply.status), "{query}: {reply:?}");
            success_count += usize::from(reply.status == 200);
        }
    }
    assert!(success_count > 300, "only {success_count} queries were valid");
}

#[tokio::test(start_paused = true)]
async fn a_shape_error_names_every_accepted_form() {
    let node = TestNode::start_with_documents().await;
    node.post(NAMESPACE_PATH, json!([{"id": 1}])).await.assert_error(422, "expected a JSON object");
    let cases = json!([
        [{"include_attributes": "path"}, 422, "expected a boolean or a sequence"],
        [{"limit": -1}, 422, "expected usize or struct Limit"],
    ]);
    assert_rejections(&node, QUERY_PATH, json!({"rank_by": ["id", "asc"]}), cases).await;
}
