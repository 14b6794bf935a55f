//! A write selects all rows only if its filter says so.

use serde_json::{Value, json};

use super::client::{NAMESPACE_PATH, TestNode};

async fn start_node(ids: [Value; 2]) -> TestNode {
    let node = TestNode::start().await;
    let [first, second] = ids;
    node.write(json!({
        "schema": {"text": {"type": "string", "full_text_search": true, "regex": true}},
        "upsert_rows": [
            {"id": first, "repository": "a", "size": 1, "tags": ["x"], "text": "one", "untyped": null},
            {"id": second, "repository": "b", "size": 2, "tags": ["y"], "text": "two"},
        ],
    }))
    .await;
    node
}

fn build_writes(filter: &Value) -> [Value; 2] {
    [
        json!({"patch_by_filter": {"filters": filter, "patch": {"size": 3}}}),
        json!({"delete_by_filter": filter}),
    ]
}

#[tokio::test(start_paused = true)]
async fn vacuous_filter_is_refused_in_a_write_and_keeps_its_meaning_in_a_query() {
    let node = start_node([1.into(), 2.into()]).await;
    let expected_rows = node.export_rows().await;
    let filters = json!([
        ["And", []],
        ["Not", ["Or", []]],
        ["id", "NotIn", []],
        ["untyped", "NotIn", []],
        ["Not", ["size", "In", []]],
        ["tags", "NotContainsAny", []],
        ["size", "Gte", null],
        ["Not", ["size", "Lt", null]],
        ["text", "Regex", ""],
        ["text", "Regex", "(one|)"],
        ["text", "Regex", "^"],
        ["text", "Regex", "(?m)^()"],
        ["text", "Regex", "$"],
        ["text", "Regex", "^.*$"],
        ["repository", "Glob", "*"],
        ["repository", "IGlob", "**"],
        ["text", "ContainsAllTokens", []],
        ["text", "ContainsTokenSequence", ""],
        ["Not", ["text", "ContainsAnyToken", []]],
        ["And", [["And", []], ["size", "NotIn", []]]],
        ["Or", [["size", "Eq", 1], ["And", []]]],
        ["Not", ["And", [["size", "Eq", 1], ["id", "In", []]]]],
    ]);
    for filter in filters.as_array().unwrap() {
        for body in build_writes(filter) {
            node.post(NAMESPACE_PATH, body).await.assert_error(400, r#"["id", "NotEq", null]"#);
        }
        node.assert_matches(json!([[filter, [1, 2]]])).await;
    }
    assert_eq!(node.export_rows().await, expected_rows);
}

#[tokio::test(start_paused = true)]
async fn filter_that_depends_on_rows_may_have_an_empty_operand() {
    let cases = json!([
        [["Or", []], 0],
        [["id", "In", []], 0],
        [["And", [["repository", "Eq", "a"], ["id", "NotIn", []]]], 1],
        [["Or", [["repository", "Eq", "a"], ["Or", []]]], 1],
        [["text", "Regex", "^$"], 0],
        [["text", "Regex", "^o.*$"], 1],
        [["text", "Regex", r"^\.*$"], 0],
        [["repository", "Glob", ""], 0],
        [["repository", "Glob", "a*"], 1],
        [["And", [["id", "Eq", 1], ["repository", "Glob", "*"]]], 1],
        [["untyped", "Eq", null], 2],
        [["And", [["id", "NotEq", null], ["id", "NotIn", []]]], 2],
    ]);
    for case in cases.as_array().unwrap() {
        let node = start_node([1.into(), 2.into()]).await;
        for body in build_writes(&case[0]) {
            assert_eq!(node.write(body).await["rows_affected"], case[1], "{case}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn explicit_filter_selects_all_rows() {
    for ids in [[0.into(), u64::MAX.into()], ["".into(), "a".into()]] {
        let node = start_node(ids).await;
        for body in build_writes(&json!(["id", "NotEq", null])) {
            assert_eq!(node.write(body).await["rows_affected"], 2);
        }
        assert_eq!(node.export_rows().await, json!([]));
    }
}
