//! Numbers at the limits of their types, and scores of missing values.

use serde_json::json;

use super::client::{NAMESPACE_PATH, QUERY_PATH, TestNode, collect_ids};

const LARGE: i64 = 1 << 60;

#[tokio::test(start_paused = true)]
async fn an_integer_attribute_is_compared_with_large_floats() {
    let node = TestNode::start().await;
    let columns = json!({"id": [1, 2], "n": [LARGE, LARGE + 1], "list": [[LARGE], [LARGE + 1]]});
    node.write(json!({"upsert_columns": columns})).await;
    let operand = LARGE as f64;
    node.assert_matches(json!([
        [["n", "Eq", operand], [1]],
        [["n", "Gt", operand], [2]],
        [["n", "Lt", operand], []],
        [["n", "NotIn", [operand]], [2]],
        [["list", "AnyLte", operand], [1]],
        [["list", "Contains", operand], [1]],
        [["id", "Lt", 1e19], [1, 2]],
    ]))
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_float_attribute_rounds_no_integer() {
    let node = TestNode::start().await;
    let columns = json!({"id": [1, 2, 3], "n": [0.5, LARGE, LARGE + 256]});
    node.write(json!({"upsert_columns": columns})).await;
    for operand in [LARGE + 7, LARGE + 250] {
        node.assert_matches(json!([
            [["n", "Eq", operand], []],
            [["n", "In", [operand, 0.5]], [1]],
            [["n", "Lt", operand], [1, 2]],
            [["n", "Lte", operand], [1, 2]],
            [["n", "Gt", operand], [3]],
            [["n", "Gte", operand], [3]],
        ]))
        .await;
        for row in [json!({"id": 4, "n": operand}), json!({"id": 4, "list": [0.5, -operand]})] {
            let reply = node.post(NAMESPACE_PATH, json!({"upsert_rows": [row]})).await;
            reply.assert_error(400, "would be rounded");
        }
    }
    // JavaScript writes the float 2^60 like this.
    let shortest_form = 1_152_921_504_606_847_000_i64;
    node.write(json!({"upsert_rows": [{"id": 4, "n": shortest_form}]})).await;
    node.assert_matches(json!([[["n", "Eq", shortest_form], [2, 4]]])).await;
    node.query(json!({"rank_by": ["Dist", ["Attribute", "n"], LARGE + 7], "top_k": 1})).await;
}

#[tokio::test(start_paused = true)]
async fn a_float_sum_survives_an_intermediate_overflow() {
    let node = TestNode::start().await;
    for (values, expected) in [
        ([1e308, 1e308, -1e308, -1e308, 5.0], json!(5.0)),
        ([5e-324, f64::MAX, f64::MAX, f64::MIN, f64::MIN], json!(5e-324)),
        ([1e308, 1e308, 1e308, -1e308, -1e308], json!(1e308)),
    ] {
        node.write(json!({"upsert_columns": {"id": [1, 2, 3, 4, 5], "n": values}})).await;
        let response = node.query(json!({"aggregate_by": {"sum": ["Sum", "n"]}})).await;
        assert_eq!(response["aggregations"]["sum"], expected, "{values:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_sum_outside_the_range_of_its_type_is_refused() {
    let node = TestNode::start().await;
    let (signed, unsigned, float) = ([-2 * LARGE - 1; 5], [u64::MAX; 5], [1e308; 5]);
    let columns = json!({"id": [1, 2, 3, 4, 5], "int": signed, "uint": unsigned, "float": float});
    node.write(json!({"upsert_columns": columns, "schema": {"uint": "uint"}})).await;
    for name in ["int", "uint", "float"] {
        let reply = node.post(QUERY_PATH, json!({"aggregate_by": {"sum": ["Sum", name]}})).await;
        reply.assert_error(400, &format!("outside the range of {name}"));
    }
    let query = json!({"aggregate_by": {"sum": ["Sum", ["Cast", "float", "uint"]]}});
    assert_eq!(node.query(query).await["aggregations"]["sum"], 5.0 * u64::MAX as f64);
}

#[tokio::test(start_paused = true)]
async fn a_score_of_only_missing_attributes_is_zero() {
    let node = TestNode::start_with_documents().await;
    let (size, text) = (json!(["Attribute", "size"]), json!(["text", "BM25", "user"]));
    for (operand, expected_count) in [
        (json!(["Sum", [size]]), 3),
        (json!(["Max", [size, text]]), 3),
        (json!(["Product", 2, ["Sum", [text, ["text", "BM25", "absent"]]]]), 3),
        (json!(["Sum", [size, ["Attribute", "id"]]]), 4),
        (json!(["Sum", [text, ["id", "Eq", 1]]]), 4),
        (json!(["Sum", []]), 4),
    ] {
        for score in [json!(["Decay", operand, {"midpoint": 1}]), json!(["Dist", operand, -1])] {
            let response = node.query(json!({"rank_by": score, "top_k": 9})).await;
            let ids = collect_ids(&response["rows"]);
            assert_eq!(ids.as_array().unwrap().len(), expected_count, "{score}: {ids}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_duration_that_overflows_is_refused() {
    let node = TestNode::start_with_documents().await;
    for fraction in ["1000000000ns", "500ms 500ms", "1s"] {
        let curve = json!({"midpoint": format!("{}s {fraction}", u64::MAX)});
        let query = json!({"rank_by": ["Decay", ["Attribute", "size"], curve], "top_k": 1});
        node.post(QUERY_PATH, query).await.assert_error(422, "a duration");
    }
}

#[tokio::test(start_paused = true)]
async fn a_condition_compares_attributes_of_different_numeric_types() {
    let node = TestNode::start().await;
    for (integer, float, operator, expected) in
        [(2, 2.0, "Eq", [1, 1]), (2, 2.5, "Lt", [1, 0]), (LARGE + 1, LARGE as f64, "Gte", [1, 0])]
    {
        let rows = json!([{"id": 1, "integer": integer, "float": float}]);
        node.write(json!({"upsert_rows": rows})).await;
        for ([name, new_name], expected) in
            [["integer", "float"], ["float", "integer"]].iter().zip(expected)
        {
            let condition = json!([name, operator, {"$ref_new": new_name}]);
            let response = node.write(json!({"upsert_rows": rows, "upsert_condition": condition}));
            assert_eq!(response.await["rows_upserted"], expected, "{condition} on {rows}");
        }
    }
}

/// Each of these times is also the shortest form of a float, to which it must not be rounded.
#[tokio::test(start_paused = true)]
async fn widening_rounds_no_time_in_nanoseconds() {
    let node = TestNode::start().await;
    let times = [1_700_000_000_123_457_000_i64, 1_700_000_000_123_458_000];
    node.write(json!({"upsert_columns": {"id": [1, 2], "n": times}})).await;
    let reply = node.post(NAMESPACE_PATH, json!({"upsert_rows": [{"id": 3, "n": 1.5}]})).await;
    reply.assert_error(400, "would be rounded");
}

/// A known issue: the stored integer is how JavaScript writes the float 2^60, but widening would change it.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "would be rounded")]
async fn the_shortest_form_of_a_float_does_not_block_widening() {
    let node = TestNode::start().await;
    node.write(json!({"upsert_rows": [{"id": 1, "n": 1_152_921_504_606_847_000_i64}]})).await;
    node.write(json!({"upsert_rows": [{"id": 2, "n": 0.5}]})).await;
}
