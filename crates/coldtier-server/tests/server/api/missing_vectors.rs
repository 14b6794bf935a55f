//! Rows that lack the vector of a column.

use serde_json::{Value, json};

use super::client::{NAMESPACE_PATH, QUERY_PATH, TestNode, collect_ids};

/// Of `row_count` rows, the ids 1 and 2 have only `vector`, and the id 3 has only `embedding`.
async fn start_node(row_count: u32) -> TestNode {
    let node = TestNode::start().await;
    let rows = json!([{"id": 1, "vector": [1, 0]}]);
    node.write(json!({"distance_metric": "euclidean_squared", "upsert_rows": rows})).await;
    let create_row = |id: u32| match id {
        2 => json!({"id": id, "vector": [0, 1]}),
        3 => json!({"id": id, "embedding": [0, 1, 0]}),
        _ => json!({"id": id, "vector": [id, 1], "embedding": [id % 97, id % 89, 0]}),
    };
    let embedding = json!({"type": "[3]f32", "ann": {"distance_metric": "euclidean_squared"}});
    let rows = Value::from_iter((2..=row_count).map(create_row));
    node.write(json!({"schema": {"embedding": embedding}, "upsert_rows": rows})).await;
    node
}

#[tokio::test(start_paused = true)]
async fn filter_finds_the_rows_without_a_vector() {
    for row_count in [4, 20_000] {
        let node = start_node(row_count).await;
        let is_missing = json!(["embedding", "Eq", null]);
        node.assert_matches(json!([
            [is_missing, [1, 2]],
            [["vector", "Eq", null], [3]],
            [["And", [["embedding", "NotEq", null], ["id", "Lte", 4]]], [3, 4]],
        ]))
        .await;
        let query =
            json!({"rank_by": ["vector", "ANN", [0, 1]], "filters": is_missing, "top_k": 9});
        assert_eq!(collect_ids(&node.query(query).await["rows"]), json!([2, 1]));
        let query = json!({"filters": ["embedding", "Gt", null], "top_k": 1});
        node.post(QUERY_PATH, query).await.assert_error(400, "not filterable");

        let patches = Value::from_iter([2, 4].map(|id| json!({"id": id, "embedding": [1, 1, 1]})));
        let write = json!({"patch_rows": patches, "patch_condition": is_missing});
        assert_eq!(node.write(write).await["rows_patched"], 1);
        assert_eq!(node.write(json!({"delete_by_filter": is_missing})).await["rows_deleted"], 1);
        node.assert_matches(json!([[is_missing, []]])).await;
    }
}

#[tokio::test(start_paused = true)]
async fn drop_that_removes_the_last_vector_of_a_row_is_refused() {
    for row_count in [4, 20_000] {
        let node = start_node(row_count).await;
        let (expected_rows, schema) = (node.export_rows().await, json!({"vector": {"drop": true}}));
        let reply = node.post("/v1/namespaces/documents/schema", schema.clone()).await;
        reply.assert_error(400, "would remove the last vector of 2 rows, such as id");
        reply.assert_error(400, r#"["embedding", "Eq", null]"#);
        let patches = json!([{"id": 1, "embedding": [1, 1, 1]}, {"id": 2, "size": 1}]);
        let reply =
            node.post(NAMESPACE_PATH, json!({"schema": schema, "patch_rows": patches})).await;
        reply.assert_error(400, "of 1 rows, such as id 2");
        let replacement = json!({
            "distance_metric": "euclidean_squared",
            "schema": {"vector": {"drop": true}, "embedding": {"drop": true}, "new": "[2]f32"},
        });
        node.post(NAMESPACE_PATH, replacement)
            .await
            .assert_error(400, &format!("of {row_count} rows"));
        assert_eq!(node.export_rows().await, expected_rows);

        node.write(json!({"schema": schema, "patch_rows": [patches[0]], "deletes": [2]})).await;
        node.assert_matches(json!([[["embedding", "Eq", null], []]])).await;
    }
}

#[tokio::test(start_paused = true)]
async fn explicit_removal_of_last_vectors_is_accepted() {
    let node = start_node(4).await;
    node.write(json!({"schema": {"vector": {"drop": true}}, "allow_missing_vectors": true})).await;
    node.assert_matches(json!([[["embedding", "Eq", null], [1, 2]]])).await;
    // A row that has no vector before a drop does not prevent it.
    let schema =
        json!({"other": {"type": "[2]f32", "ann": {"distance_metric": "euclidean_squared"}}});
    node.write(json!({"schema": schema})).await;
    node.write(json!({"schema": {"other": {"drop": true}}})).await;
    node.write(json!({"schema": {"embedding": {"drop": true}}})).await;
    assert_eq!(node.export_rows().await, Value::from_iter((1..=4).map(|id| json!({"id": id}))));
}
