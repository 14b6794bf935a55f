//! Each limit admits its stated value and refuses a larger one.

use serde_json::{Value, json};

use super::client::{NAMESPACE_PATH, QUERY_PATH, TestNode};

fn build_filtered_query(filter: Value) -> Value {
    json!({"rank_by": ["id", "asc"], "top_k": 1, "filters": filter})
}

#[tokio::test(start_paused = true)]
async fn query_limits_are_exact() {
    let node = TestNode::start_with_documents().await;
    let leaf = || json!(["id", "Eq", 1]);
    let nest_filter = |depth| (1..depth).fold(leaf(), |filter, _| json!(["Not", filter]));
    let cases: [(usize, &dyn Fn(usize) -> Value); 6] = [
        (10_000, &|count| json!({"rank_by": ["id", "asc"], "top_k": count})),
        (16, &|count| json!({"queries": vec![build_filtered_query(leaf()); count]})),
        (32, &|depth| build_filtered_query(nest_filter(depth))),
        (10_000, &|count| build_filtered_query(json!(["Or", vec![leaf(); count - 1]]))),
        (100_000, &|count| build_filtered_query(json!(["id", "In", vec![1; count]]))),
        (32_768, &|length| build_filtered_query(json!(["path", "Regex", "a".repeat(length)]))),
    ];
    for (limit, build_query) in cases {
        node.query(build_query(limit)).await;
        let reply = node.post(QUERY_PATH, build_query(limit + 1)).await;
        reply.assert_error(400, &format!("is {}", limit + 1));
    }
}

#[tokio::test(start_paused = true)]
async fn bounds_the_total_compiled_size_of_patterns() {
    let node = TestNode::start_with_documents().await;
    let repeat_filter =
        |operator, pattern, count| json!(["Or", vec![json!(["path", operator, pattern]); count]]);
    node.query(build_filtered_query(repeat_filter("Regex", r"\w{40}", 1))).await;
    node.query(build_filtered_query(repeat_filter("Regex", r"^src/.*\.rs$", 300))).await;
    node.query(build_filtered_query(repeat_filter("Glob", "**/build/*.o", 500))).await;
    for filter in [
        repeat_filter("Regex", r"(\w{100}){100}", 1),
        repeat_filter("Regex", r"\w{40}", 9000),
        repeat_filter("Glob", "**/build/*.o", 9000),
    ] {
        let reply = node.post(QUERY_PATH, build_filtered_query(filter.clone())).await;
        reply.assert_error(400, "compiled patterns exceed");
        let reply = node.post(NAMESPACE_PATH, json!({"delete_by_filter": filter})).await;
        reply.assert_error(400, "compiled patterns exceed");
    }
}

#[tokio::test(start_paused = true)]
async fn bounds_the_parsing_time_of_patterns() {
    let node = TestNode::start_with_documents().await;
    let repeat_class = |flags: &str, class: &str, count| flags.to_owned() + &class.repeat(count);
    for pattern in [
        repeat_class("(?i)", r"a[\s\S]*", 10),
        repeat_class("(?i:a)", r"[\s\S]", 1000),
        repeat_class("(?i)", "[^/][a-z]", 1000),
        repeat_class("(?i)", r"[\w-]\p{L}", 100),
    ] {
        node.query(build_filtered_query(json!(["path", "Regex", pattern]))).await;
    }
    for (operator, pattern) in [
        ("Regex", repeat_class("(?i)", r"[\s\S]", 200)),
        ("Regex", repeat_class("(?i)a|", r"\P{Any}", 200)),
        ("Regex", repeat_class("(?i)", r"[[^a]b]{0}", 200)),
        ("Regex", format!("[{}]", r"\w".repeat(10_000))),
        ("IGlob", "[ -\u{10ffff}]".repeat(200)),
    ] {
        let reply = node.post(QUERY_PATH, build_filtered_query(json!(["path", operator, pattern])));
        reply.await.assert_error(400, "the size of character classes");
    }
}

#[tokio::test(start_paused = true)]
async fn query_vectors_accept_only_json_numbers() {
    let node = TestNode::start_with_documents().await;
    for number in ["+1", "01", ".5", "1.", "1.e1", "-", "inf", "NaN", "1e"] {
        let body = format!(r#"{{"rank_by": ["vector", "ANN", [{number}, 0]], "top_k": 1}}"#);
        node.send_request("POST", QUERY_PATH, &[], body).await.assert_error(400, "invalid JSON");
    }
}

#[tokio::test(start_paused = true)]
async fn patches_are_bounded_by_the_size_of_their_results() {
    let (node, value) = (TestNode::start().await, "x".repeat(8 << 20));
    let names = Vec::from_iter((0..9).map(|index| format!("a{index}")));
    let config = json!({"type": "string", "filterable": false});
    let schema = Value::from_iter(names.iter().map(|name| (name, config.clone())));
    node.write(json!({"schema": schema, "upsert_columns": {"id": Vec::from_iter(0..40)}})).await;
    let patch = json!({"filters": ["id", "NotEq", null], "patch": {"a0": value}});
    let reply = node.post(NAMESPACE_PATH, json!({"patch_by_filter": patch})).await;
    reply.assert_error(400, "matches 40 rows, above the limit of 32");

    let mut row = Value::from_iter(names[1..].iter().map(|name| (name, &*value)));
    row["id"] = json!(0);
    node.write(json!({"upsert_rows": [row]})).await;
    let reply = node.post(NAMESPACE_PATH, json!({"patch_rows": [{"id": 0, "a0": "x"}]})).await;
    reply.assert_error(400, "patch of id 0: the document's size in bytes is 67108865");
}

#[tokio::test(start_paused = true)]
async fn filterable_values_have_the_size_limit_of_other_values() {
    let node = TestNode::start().await;
    let values = [6000, 6001, 8 << 20].map(|length| "x".repeat(length));
    let tags = [[&values[1]], [&values[0]], [&values[0]]];
    node.write(json!({"upsert_columns": {"id": [0, 1, 2], "body": values, "tags": tags}})).await;
    for (filter, expected_id) in [
        (json!(["body", "Eq", values[1]]), 1),
        (json!(["body", "Gt", values[1]]), 2),
        (json!(["tags", "Contains", values[0]]), 1),
    ] {
        let response = node.query(build_filtered_query(filter)).await;
        assert_eq!(response["rows"], json!([{"id": expected_id}]));
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_equal_alternatives_count_against_the_size_of_patterns() {
    let node = TestNode::start_with_documents().await;
    let build_query = |repetitions| {
        let pattern = format!("(?:{}){repetitions}", ["abcdefgh"; 3000].join("|"));
        build_filtered_query(json!(["path", "Regex", pattern]))
    };
    node.query(build_query("{3}")).await;
    node.post(QUERY_PATH, build_query("{500}")).await.assert_error(400, "compiled patterns exceed");
}

#[tokio::test(start_paused = true)]
async fn bounds_the_entries_of_a_schema() {
    let node = TestNode::start_with_documents().await;
    let build_schema =
        |count| Value::from_iter((0..count).map(|index| (format!("a{index}"), "int")));
    let schema_path = NAMESPACE_PATH.replace("v2", "v1") + "/schema";
    node.post(&schema_path, build_schema(1000)).await.expect_json();
    node.post(&schema_path, build_schema(5001)).await.assert_error(400, "over 5000 entries");
    let write = json!({"schema": build_schema(9000)});
    node.post(NAMESPACE_PATH, write).await.assert_error(400, "over 5000 entries");
}
