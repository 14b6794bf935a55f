//! Values whose JSON form does not determine their type.

use serde_json::{Value, json};

use super::client::{NAMESPACE_PATH, TestNode};

#[tokio::test(start_paused = true)]
async fn a_fraction_widens_an_inferred_integer_type() {
    let node = TestNode::start().await;
    let columns = json!({"id": [1, 2, 3, 4], "n": [1, 2, 3, null], "list": [[1], [], null, [7]]});
    node.write(json!({"upsert_columns": columns})).await;
    node.write(json!({
        "upsert_rows": [{"id": 5, "n": 1.5}],
        "patch_rows": [{"id": 2, "list": [0.5]}],
        "delete_by_filter": ["n", "Gt", 2.5],
    }))
    .await;
    let expected = json!([
        {"id": 1, "n": 1.0, "list": [1.0]}, {"id": 2, "n": 2.0, "list": [0.5]},
        {"id": 4, "list": [7.0]}, {"id": 5, "n": 1.5},
    ]);
    assert_eq!(node.export_rows().await, expected);
    node.assert_matches(json!([[["n", "Gt", 1], [2, 5]], [["list", "Contains", 7], [4]]])).await;
}

#[tokio::test(start_paused = true)]
async fn widening_changes_neither_a_declared_type_nor_a_value() {
    let node = TestNode::start().await;
    let rows = json!([{"id": 1, "declared": 1, "large": (1_i64 << 53) + 1}]);
    node.write(json!({"schema": {"declared": "int"}, "upsert_rows": rows})).await;
    for (name, expected) in [("declared", "expected type int"), ("large", "would be rounded")] {
        let body = json!({"upsert_rows": [{"id": 2, name: 1.5}]});
        node.post(NAMESPACE_PATH, body).await.assert_error(400, expected);
    }
    assert_eq!(node.export_rows().await, rows);
}

#[tokio::test(start_paused = true)]
async fn widening_ignores_a_value_that_the_same_write_replaces() {
    let rows = json!([{"id": 1, "n": (1_i64 << 53) + 1}]);
    let (first, second) = (json!([{"id": 1, "n": 2.5}]), json!([{"id": 2, "n": 2.5}]));
    for (body, expected) in [
        (json!({"upsert_rows": first}), Some(&first)),
        (json!({"patch_rows": first}), Some(&first)),
        (json!({"upsert_rows": second, "deletes": [1]}), Some(&second)),
        (json!({"upsert_rows": second, "patch_rows": [{"id": 1, "other": 1}]}), None),
        (json!({"upsert_rows": first, "upsert_condition": ["id", "Eq", 2]}), None),
        (json!({"patch_rows": first, "delete_by_filter": ["n", "Eq", 1_i64 << 53]}), None),
    ] {
        let node = TestNode::start().await;
        node.write(json!({"upsert_rows": rows})).await;
        match expected {
            Some(_) => drop(node.write(body).await),
            None => node.post(NAMESPACE_PATH, body).await.assert_error(400, "would be rounded"),
        }
        assert_eq!(&node.export_rows().await, expected.unwrap_or(&rows));
    }
}

#[tokio::test(start_paused = true)]
async fn a_declaration_widens_only_an_inferred_integer_type() {
    let node = TestNode::start().await;
    let rows = json!([{"id": 1, "declared": 1, "inferred": 1}]);
    node.write(json!({"schema": {"declared": "int"}, "upsert_rows": rows})).await;
    for (name, new_type) in [("declared", "float"), ("inferred", "[]float"), ("inferred", "bool")] {
        let body = json!({"schema": {name: new_type}});
        node.post(NAMESPACE_PATH, body).await.assert_error(400, "cannot change");
    }
    node.write(json!({"schema": {"inferred": "float"}})).await;
    assert_eq!(node.export_rows().await, json!([{"id": 1, "declared": 1, "inferred": 1.0}]));
}

#[tokio::test(start_paused = true)]
async fn widening_has_no_row_limit_and_ignores_deleted_rows() {
    let node = TestNode::start().await;
    let mut numbers = Vec::from_iter(0..60_000_i64);
    numbers.push(i64::MAX);
    node.write(json!({"upsert_columns": {"id": numbers, "n": numbers}})).await;
    node.write(json!({"deletes": [i64::MAX]})).await;
    node.write(json!({
        "upsert_rows": [{"id": 0, "n": 7.5}],
        "patch_rows": [{"id": 8, "is_patched": true}],
        "patch_condition": ["n", "Eq", 8],
    }))
    .await;
    // The second pass follows the compaction of the first segment.
    for _ in 0..2 {
        node.assert_matches(json!([
            [["And", [["n", "Gt", 6.5], ["n", "Lte", 8]]], [0, 7, 8]],
            [["n", "In", [59_999, 2.5]], [59_999]],
            [["is_patched", "Eq", true], [8]],
        ]))
        .await;
        tokio::time::sleep(std::time::Duration::from_secs(30)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn filters_compare_integers_with_any_number() {
    let node = TestNode::start().await;
    let columns = json!({"id": [0, 1, 2], "n": [-2, 1, null], "list": [[1], [2], []]});
    node.write(json!({"upsert_columns": columns})).await;
    node.assert_matches(json!([
        [["n", "Gte", -1.5], [1]],
        [["n", "Lt", 1.5], [0, 1, 2]],
        [["n", "Lte", 0.5], [0, 2]],
        [["n", "Eq", 1.5], []],
        [["n", "In", [1.5, -2]], [0]],
        [["n", "Gt", -1e300], [0, 1]],
        [["n", "Gte", u64::MAX], []],
        [["id", "Gt", -1], [0, 1, 2]],
        [["id", "Lte", -0.5], []],
        [["list", "AnyGte", 1.5], [1]],
    ]))
    .await;
}

#[tokio::test(start_paused = true)]
async fn an_attribute_without_a_type_is_missing_in_every_row() {
    let node = TestNode::start().await;
    node.write(json!({"upsert_rows": [{"id": 1, "tags": [], "owner": null}]})).await;
    node.assert_matches(json!([
        [["tags", "Contains", "a"], []],
        [["tags", "NotContains", "a"], [1]],
        [["owner", "Eq", null], [1]],
        [["owner", "Lt", 5], [1]],
        [["owner", "Glob", "*"], []],
    ]))
    .await;
    for name in ["id", "owner"] {
        let query = json!({"rank_by": [name, "asc"], "top_k": 1, "include_attributes": ["tags"]});
        let response = node.post(&format!("{NAMESPACE_PATH}/query"), query).await.expect_json();
        assert_eq!(response["rows"], json!([{"id": 1}]));
    }
    node.write(json!({"upsert_rows": [{"id": 2, "tags": ["a"]}]})).await;
    node.assert_matches(json!([[["tags", "Contains", "a"], [2]]])).await;
}

#[tokio::test(start_paused = true)]
async fn any_number_of_attributes_may_lack_a_type() {
    let node = TestNode::start().await;
    let mut row = Value::from_iter((0..1024).map(|index| (format!("name{index}"), Value::Null)));
    row["id"] = json!(1);
    node.write(json!({"upsert_rows": [row]})).await;
    let query = json!({"filters": ["last", "Eq", null], "top_k": 1});
    let reply = node.post(&format!("{NAMESPACE_PATH}/query"), query).await;
    reply.assert_error(400, "not in the schema");
    for row in [json!({"id": 2, "last": null}), json!({"id": 3, "name0": 5, "name1": 6})] {
        node.write(json!({"upsert_rows": [row]})).await;
    }
    node.assert_matches(json!([
        [["last", "Eq", null], [1, 2, 3]],
        [["name0", "Eq", 5], [3]],
        [["id", "Eq", 2], [2]],
    ]))
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_write_refuses_unknown_attributes_beyond_the_limit_of_untyped_names() {
    let node = TestNode::start().await;
    node.write(json!({"upsert_rows": [{"id": 1, "size": 1, "dropped": 1}]})).await;
    let mut row = Value::from_iter((0..1024).map(|index| (format!("name{index}"), Value::Null)));
    row["id"] = json!(2);
    for row in [row, json!({"id": 3, "last": null})] {
        node.write(json!({"upsert_rows": [row]})).await;
    }
    node.write(json!({"schema": {"dropped": {"drop": true}}})).await;
    for name in ["dropped", "misspelled"] {
        let (filter, rows) = (json!([name, "NotEq", 1]), json!([{"id": 1, "size": 2}]));
        for body in [
            json!({"delete_by_filter": filter}),
            json!({"patch_by_filter": {"filters": filter, "patch": {"size": 2}}}),
            json!({"deletes": [1], "delete_condition": filter}),
            json!({"upsert_rows": rows, "upsert_condition": ["size", "NotEq", {"$ref_new": name}]}),
        ] {
            node.post(NAMESPACE_PATH, body).await.assert_error(400, "not in the schema");
        }
    }
    node.write(json!({"deletes": [2], "delete_condition": ["name0", "NotEq", 1]})).await;
    node.assert_matches(json!([[["id", "Gt", 0], [1, 3]], [["size", "Eq", 1], [1]]])).await;
}

#[tokio::test(start_paused = true)]
async fn a_write_filter_accepts_an_untyped_attribute_beyond_the_first_1024() {
    let node = TestNode::start().await;
    let mut row = Value::from_iter((0..1024).map(|index| (format!("name{index}"), Value::Null)));
    row["id"] = json!(1);
    for row in [row, json!({"id": 2, "last": null})] {
        node.write(json!({"upsert_rows": [row]})).await;
    }
    node.write(json!({"delete_by_filter": ["last", "Eq", null]})).await;
    assert_eq!(node.export_rows().await, json!([]));

    // With a type, the name is an attribute like any other, also after it is dropped.
    node.write(json!({"upsert_rows": [{"id": 3, "last": 1, "later": null}, {"id": 4}]})).await;
    node.write(json!({"delete_by_filter": ["last", "Eq", null]})).await;
    assert_eq!(node.export_rows().await, json!([{"id": 3, "last": 1}]));
    node.write(json!({"schema": {"last": {"drop": true}}})).await;
    let reply = node.post(NAMESPACE_PATH, json!({"delete_by_filter": ["last", "Eq", null]})).await;
    reply.assert_error(400, "not in the schema");
    let pin = node.post(&format!("{NAMESPACE_PATH}/pin_snapshot"), json!({})).await.expect_json();
    let restoration = json!({"schema": pin["restore_schema"], "create_namespace": true});
    node.post("/v2/namespaces/restored", restoration).await.expect_json();
}

#[tokio::test(start_paused = true)]
async fn format_version_4_has_no_digests_of_untyped_names() {
    let node = TestNode::start_on_store(Default::default(), |config, _| {
        config.cluster.format_version_max = 4;
    });
    let node = node.await;
    let mut row = Value::from_iter((0..1024).map(|index| (format!("name{index}"), Value::Null)));
    row["id"] = json!(1);
    for row in [row, json!({"id": 2, "last": null})] {
        node.write(json!({"upsert_rows": [row]})).await;
    }
    let reply = node.post(NAMESPACE_PATH, json!({"delete_by_filter": ["last", "Eq", null]})).await;
    reply.assert_error(400, "not in the schema");
}

/// A known issue: the head cannot tell such a name from a misspelled one.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "not in the schema")]
async fn a_write_filter_accepts_an_untyped_attribute_beyond_the_first_17408() {
    let node = TestNode::start().await;
    for id in 0..18 {
        let mut row = Value::from_iter((0..1000).map(|n| (format!("name{id}_{n}"), Value::Null)));
        row["id"] = json!(id);
        node.write(json!({"upsert_rows": [row]})).await;
    }
    node.write(json!({"upsert_rows": [{"id": 18, "last": null}]})).await;
    node.write(json!({"delete_by_filter": ["last", "Eq", null]})).await;
}

#[tokio::test(start_paused = true)]
async fn a_datetime_accepts_epoch_milliseconds_but_no_other_unit() {
    let node = TestNode::start().await;
    let build_write = |time: i64| json!({"schema": {"time": "datetime"}, "upsert_rows": [{"id": 1, "time": time}]});
    node.write(build_write(1_700_000_000_123)).await;
    assert_eq!(node.export_rows().await[0]["time"], "2023-11-14T22:13:20.123000000Z");
    for time in [1_700_000_000, 1_700_000_000_123_000] {
        node.post(NAMESPACE_PATH, build_write(time)).await.assert_error(400, "epoch milliseconds");
    }
}
