use serde_json::json;

use super::client::{NAMESPACE_PATH, TestNode, collect_ids, encode_vector};

#[tokio::test(start_paused = true)]
async fn round_trips_every_type() {
    let node = TestNode::start().await;
    let uuid = "a1b2c3d4-0000-4000-8000-00000000000f";
    let mut row = json!({
        "id": uuid, "vector": [0.7, -1.5], "half": [0.5, 2.0], "small": [-128, 127],
        "string": "é\n\"", "int": i64::MIN, "uint": u64::MAX, "float": 0.1, "bool": true,
        "uuid": uuid, "datetime": "2024-03-02T01:00:00+01:00", "bytes": "AAH/",
        "strings": ["b", "a", "b"], "floats": [1.0, 2.5], "empty": [], "absent": null,
    });
    node.write(json!({
        "distance_metric": "cosine_distance",
        "schema": {
            "id": "uuid", "uint": "uint", "uuid": "uuid", "datetime": "datetime", "bytes": "bytes",
            "empty": "[]int", "half": {"type": "[2]f16", "ann": true},
            "small": {"type": "[2]i8", "ann": {"distance_metric": "euclidean_squared"}},
        },
        "upsert_rows": [row],
    }))
    .await;
    row["datetime"] = json!("2024-03-02T00:00:00.000000000Z");
    row.as_object_mut().unwrap().remove("absent");
    assert_eq!(node.export_rows().await, json!([row]));
}

#[tokio::test(start_paused = true)]
async fn accepts_every_form_of_a_vector_column() {
    let node = TestNode::start().await;
    let expected =
        json!([{"id": 1, "vector": [1.0, 2.0], "n": 5}, {"id": 2, "vector": [3.0, 4.0]}]);
    for vectors in [
        json!([[1, 2], encode_vector(&[3.0, 4.0])]),
        json!([1, 2, 3, 4]),
        json!(encode_vector(&[1.0, 2.0, 3.0, 4.0])),
    ] {
        let columns = json!({"id": [1, 2], "vector": vectors, "n": [5, null]});
        node.write(json!({"upsert_columns": columns, "distance_metric": "cosine_distance"})).await;
        assert_eq!(node.export_rows().await, expected);
        node.write(json!({"deletes": [1, 2]})).await;
        assert_eq!(node.export_rows().await, json!([]));
    }
}

#[tokio::test(start_paused = true)]
async fn infers_float_when_any_value_has_a_fraction() {
    let node = TestNode::start().await;
    node.write(json!({"upsert_columns": {"id": ["a", "b"], "x": [1, 2.5], "y": [[], [3]]}})).await;
    let expected = json!([{"id": "a", "x": 1.0, "y": []}, {"id": "b", "x": 2.5, "y": [3]}]);
    assert_eq!(node.export_rows().await, expected);
}

#[tokio::test(start_paused = true)]
async fn the_inferred_number_type_does_not_depend_on_the_row_order() {
    let (node, large) = (TestNode::start().await, 1_u64 << 63);
    let columns = json!({"id": [1, 2], "a": [5, large], "b": [large, 5], "c": [large, 0.5], "d": [0.5, large]});
    node.write(json!({"upsert_columns": columns})).await;
    let schema = node.get("/v1/namespaces/documents/schema").await.expect_json();
    let types = ["a", "b", "c", "d"].map(|name| &schema[name]["type"]);
    assert_eq!(types, ["uint", "uint", "float", "float"]);
}

#[tokio::test(start_paused = true)]
async fn reports_counts_and_ids_of_the_operations_that_were_sent() {
    let node = TestNode::start_with_documents().await;
    let response = node
        .write(json!({
            "delete_by_filter": ["path", "Eq", "src/a.rs"],
            "patch_by_filter": {"filters": ["size", "Eq", null], "patch": {"size": 1}},
            "patch_rows": [{"id": 2, "tags": null}, {"id": 99, "size": 1}],
            "return_affected_ids": true,
        }))
        .await;
    assert_eq!(response["rows_affected"], 3);
    assert_eq!((&response["rows_deleted"], &response["deleted_ids"]), (&json!(1), &json!([1])));
    assert_eq!(response["patched_ids"].as_array().unwrap().len(), 2);
    assert!(response.get("rows_upserted").is_none() && response.get("upserted_ids").is_none());

    let rows = node.export_rows().await;
    assert_eq!(collect_ids(&rows), json!([2, 3, 4]));
    assert_eq!((rows[0].get("tags"), &rows[2]["size"]), (None, &json!(1)));
}

#[tokio::test(start_paused = true)]
async fn applies_conditions_to_each_row() {
    let node = TestNode::start().await;
    node.write(json!({"upsert_columns": {"id": [1, 2], "version": [5, 5]}})).await;
    let newer = node.write(json!({
        "upsert_columns": {"id": [1, 2, 3], "version": [4, 6, 1]},
        "upsert_condition": ["version", "Lt", {"$ref_new": "version"}],
    }));
    assert_eq!(newer.await["rows_upserted"], 2);
    let absent = node.write(json!({
        "upsert_columns": {"id": [3, 4], "version": [9, 9]},
        "upsert_condition": ["id", "Eq", null],
        "deletes": [1, 2],
        "delete_condition": ["version", "Eq", 5],
    }));
    assert_eq!(absent.await["rows_affected"], 2);
    let expected =
        json!([{"id": 2, "version": 6}, {"id": 3, "version": 1}, {"id": 4, "version": 9}]);
    assert_eq!(node.export_rows().await, expected);
}

#[tokio::test(start_paused = true)]
async fn applies_an_idempotency_key_once() {
    let node = TestNode::start().await;
    let send_write = |n: u64| {
        let body = json!({"upsert_rows": [{"id": 1, "n": n}]}).to_string();
        node.send_request("POST", NAMESPACE_PATH, &[("idempotency-key", "save-1")], body)
    };
    let first = send_write(1).await.expect_json();
    node.write(json!({"upsert_rows": [{"id": 1, "n": 2}]})).await;
    assert_eq!(send_write(1).await.expect_json()["snapshot_version"], first["snapshot_version"]);
    send_write(3).await.assert_error(400, "Idempotency-Key");
    assert_eq!(node.export_rows().await, json!([{"id": 1, "n": 2}]));
}

#[tokio::test(start_paused = true)]
async fn an_invalid_write_does_not_affect_concurrent_writes() {
    let node = TestNode::start_with_documents().await;
    let writes = (10..30).map(|id| {
        let vector = if id % 2 == 0 { json!([1, 1]) } else { json!([1]) };
        node.post(NAMESPACE_PATH, json!({"upsert_rows": [{"id": id, "vector": vector}]}))
    });
    let replies = futures::future::join_all(writes).await;
    assert_eq!(replies.iter().map(|reply| reply.status).collect::<Vec<_>>(), [200, 400].repeat(10));
    assert_eq!(node.export_rows().await.as_array().unwrap().len(), 14);
}

#[tokio::test(start_paused = true)]
async fn replaces_only_unpaired_surrogates() {
    let node = TestNode::start().await;
    let body = r#"{"upsert_rows": [{"id": 1, "texts":
        ["done \ud83d", "\uDE00\ud83d\ud83d\ude00", "\\ud83d\ude00", "\\\ud83d\n"]}]}"#;
    node.send_unchecked_request("POST", NAMESPACE_PATH, &[], axum::body::Body::from(body))
        .await
        .expect_json();
    let expected =
        json!(["done \u{fffd}", "\u{fffd}\u{fffd}😀", "\\ud83d\u{fffd}", "\\\u{fffd}\n"]);
    assert_eq!(node.export_rows().await[0]["texts"], expected);
}
