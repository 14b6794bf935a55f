//! Each limit of a query admits its stated value and refuses the next one.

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
        (4096, &|length| build_filtered_query(json!(["path", "Regex", "a".repeat(length)]))),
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
async fn query_vectors_accept_only_json_numbers() {
    let node = TestNode::start_with_documents().await;
    for number in ["+1", "01", ".5", "1.", "1.e1", "-", "inf", "NaN", "1e"] {
        let body = format!(r#"{{"rank_by": ["vector", "ANN", [{number}, 0]], "top_k": 1}}"#);
        node.send_request("POST", QUERY_PATH, &[], body).await.assert_error(400, "invalid JSON");
    }
}
