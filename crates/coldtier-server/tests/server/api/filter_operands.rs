//! An operand or a condition is evaluated as written, or it is refused and changes no row.

use serde_json::{Value, json};

use super::client::{NAMESPACE_PATH, QUERY_PATH, TestNode, collect_ids};

const SCHEMA_PATH: &str = "/v1/namespaces/documents/schema";

async fn start_node() -> TestNode {
    let node = TestNode::start().await;
    node.write(json!({
        "schema": {
            "text": {"type": "string", "full_text_search": {"remove_stopwords": true}},
            "code": {"type": "string", "full_text_search": {"tokenizer": "code", "max_token_length": 8}},
        },
        "upsert_rows": [
            {"id": 1, "text": format!("commit {}", "a".repeat(40)), "code": "get_user_name",
             "path": "src/a.rs", "tags": ["x"], "untyped": null},
            {"id": 2, "text": "commit second", "code": "name user get", "path": "src/"},
            {"id": 3, "path": "a/x"},
        ],
    }))
    .await;
    node
}

/// Sends `filter` in each field of a write that takes one.
async fn assert_writes_fail(node: &TestNode, filter: &Value, status: u16, fragment: &str) {
    let expected_rows = node.export_rows().await;
    let rows = json!([{"id": 2, "path": "changed"}]);
    for body in [
        json!({"delete_by_filter": filter}),
        json!({"patch_by_filter": {"filters": filter, "patch": {"path": "changed"}}}),
        json!({"upsert_rows": rows, "upsert_condition": filter}),
        json!({"patch_rows": rows, "patch_condition": filter}),
        json!({"deletes": [2], "delete_condition": filter}),
    ] {
        node.post(NAMESPACE_PATH, body).await.assert_error(status, fragment);
    }
    assert_eq!(node.export_rows().await, expected_rows);
}

async fn assert_all_uses_fail(node: &TestNode, filter: &Value, status: u16, fragment: &str) {
    assert_writes_fail(node, filter, status, fragment).await;
    for body in [
        json!({"filters": filter, "top_k": 1}),
        json!({"rank_by": filter, "top_k": 1}),
        json!({"filters": filter, "aggregate_by": {"count": ["Count"]}}),
    ] {
        node.post(QUERY_PATH, body).await.assert_error(status, fragment);
    }
}

#[tokio::test(start_paused = true)]
async fn an_overlong_token_never_widens_a_match() {
    let (node, hash) = (start_node().await, "a".repeat(40));
    let any_token = json!(["text", "ContainsAnyToken", format!("second {hash}")]);
    for filter in [
        json!(["text", "ContainsAllTokens", hash]),
        json!(["text", "ContainsAllTokens", ["commit", hash]]),
        json!(["text", "ContainsAllTokens", format!("commit {hash}"), {"last_as_prefix": true}]),
        json!(["text", "ContainsTokenSequence", format!("commit {hash}")]),
        json!(["code", "ContainsAllTokens", "get_usernames"]),
        json!(["Not", ["Or", [any_token]]]),
    ] {
        assert_all_uses_fail(&node, &filter, 400, "max_token_length").await;
    }
    assert_writes_fail(&node, &any_token, 400, "max_token_length").await;
    node.assert_matches(json!([
        [any_token, [2]],
        [["And", [["Not", ["id", "Eq", 1]], ["Not", ["Not", any_token]]]], [2]],
        [["code", "ContainsTokenSequence", "get_user_name"], [1]],
    ]))
    .await;
    let query = json!({"rank_by": ["text", "BM25", any_token[2]], "top_k": 9});
    assert_eq!(collect_ids(&node.query(query).await["rows"]), json!([2]));
}

#[tokio::test(start_paused = true)]
async fn an_overlong_identifier_matches_by_its_parts() {
    let node = start_node().await;
    let filter = json!(["code", "ContainsAllTokens", "get_user_name"]);
    node.assert_matches(json!([
        [filter, [1]],
        [["Not", filter], [2, 3]],
        [["code", "ContainsAllTokens", "getUserName", {"last_as_prefix": true}], [1]],
        [["code", "ContainsAllTokens", "$get_user_name"], []],
        [["code", "ContainsTokenSequence", "get_user_name++"], []],
    ]))
    .await;
    let deletion = json!({"deletes": [2], "delete_condition": filter});
    assert_eq!(node.write(deletion).await["rows_deleted"], 0);
    assert_eq!(node.write(json!({"delete_by_filter": filter})).await["rows_deleted"], 1);
}

#[tokio::test(start_paused = true)]
async fn the_first_code_revision_matches_the_parts_of_any_script() {
    let node = TestNode::start().await;
    node.write(json!({
        "schema": {"code": {"type": "string", "full_text_search": {"tokenizer": "code_v1"}}},
        "upsert_rows": [{"id": 1, "code": "사용자_id_list"}, {"id": 2, "code": "id 사용자"}],
    }))
    .await;
    node.assert_matches(json!([
        [["code", "ContainsAllTokens", "사용자_id"], [1]],
        [["code", "ContainsTokenSequence", "사용자_id"], [1]],
    ]))
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_negated_operator_counts_once() {
    let node = start_node().await;
    let create_filter = |count| json!(["And", vec![json!(["id", "NotEq", 1]); count]]);
    node.assert_matches(json!([[create_filter(9999), [2, 3]]])).await;
    let query = json!({"filters": create_filter(10_000), "top_k": 1});
    node.post(QUERY_PATH, query).await.assert_error(400, "the operator count");
}

#[tokio::test(start_paused = true)]
async fn a_token_filter_in_a_write_requires_a_token() {
    let node = start_node().await;
    for operator in ["ContainsAllTokens", "ContainsAnyToken", "ContainsTokenSequence"] {
        for operand in [json!(""), json!([]), json!("->"), json!("the")] {
            assert_writes_fail(&node, &json!(["text", operator, operand]), 400, "no token").await;
        }
    }
    let filter = json!(["text", "ContainsAllTokens", "commit the", {"last_as_prefix": true}]);
    assert_writes_fail(&node, &filter, 400, "stop word").await;
    node.assert_matches(json!([[["text", "ContainsAllTokens", "the"], [1, 2]]])).await;
    let deletion = json!({"delete_by_filter": ["text", "ContainsAllTokens", "the commit"]});
    assert_eq!(node.write(deletion).await["rows_deleted"], 2);
}

#[tokio::test(start_paused = true)]
async fn an_operand_of_the_wrong_shape_is_refused() {
    let node = start_node().await;
    for (filter, status, fragment) in [
        (json!(["path", "NotContains", "src/"]), 400, "requires an array attribute"),
        (json!(["id", "Contains", 1]), 400, "requires an array attribute"),
        (json!(["tags", "Contains", null]), 400, "use Eq null"),
        (json!(["tags", "ContainsAny", ["y", null]]), 400, "use Eq null"),
        (json!(["tags", "ContainsAny", null]), 400, "expected a list"),
        (json!(["path", "NotIn", null]), 400, "expected a list"),
        (json!(["path", "NotIn", "a,b"]), 400, "expected a list"),
        (json!(["Not", ["Or", [["tags", "In", "a,b"]]]]), 400, "expected a list"),
        (json!(["untyped", "Contains", null]), 400, "use Eq null"),
        (json!(["untyped", "NotEq", ["a"]]), 400, "expected a scalar"),
        (json!(["untyped", "NotIn", [["a"]]]), 400, "expected a scalar"),
        (json!(["Not", ["untyped", "Regex", "("]]), 400, "invalid pattern"),
        (json!(["untyped", "NotGlob", "["]), 400, "invalid pattern"),
    ] {
        assert_all_uses_fail(&node, &filter, status, fragment).await;
    }
    let body = json!({"delete_by_filter": ["untyped", "Eq", {"$ref_new": "untyped"}]});
    node.post(NAMESPACE_PATH, body).await.assert_error(400, "only in a write condition");
    node.assert_matches(json!([
        [["tags", "In", ["x"]], [1]],
        [["tags", "In", [null]], [2, 3]],
        [["path", "ContainsAny", ["src/"]], [2]],
    ]))
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_repeated_json_key_is_refused() {
    let node = start_node().await;
    for body in [
        r#"{"schema": {"path": "string", "path": {"drop": true}}}"#,
        r#"{"delete_by_filter":
            ["text", "ContainsAllTokens", "co", {"last_as_prefix": false, "last_as_prefix": true}]}"#,
    ] {
        node.send_request("POST", NAMESPACE_PATH, &[], body).await.assert_error(400, "twice");
    }
}

#[tokio::test(start_paused = true)]
async fn a_directory_wildcard_matches_only_directories() {
    let node = start_node().await;
    node.assert_matches(json!([
        [["path", "Glob", "**/"], [2]],
        [["path", "IGlob", "**/**/"], [2]],
        [["path", "Glob", "**/**"], [1, 2, 3]],
        [["path", "NotGlob", "{**/**}"], []],
        [["path", "NotGlob", "{**/**,b}"], []],
        [["path", "Glob", r"{a\,**}"], []],
        [["path", "Glob", "**/src/**/*.rs"], [1]],
        [["path", "Glob", "{b,**/a}/x"], [3]],
        [["path", "Glob", "***/a/x"], []],
    ]))
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_tokenizer_change_keeps_every_omitted_option() {
    let node = start_node().await;
    let change_options = async |options: Value| {
        node.post(SCHEMA_PATH, json!({"tags": {"full_text_search": options}})).await
    };
    for (tokenizer, option, value, new_tokenizer) in [
        ("code", "max_token_length", json!(128), "word_v4"),
        ("word_v4", "max_token_length", json!(39), "code"),
        ("pre_tokenized_array", "case_sensitive", json!(true), "whitespace"),
    ] {
        change_options(json!({"tokenizer": tokenizer, option: value})).await.expect_json();
        let schema = change_options(json!({"tokenizer": new_tokenizer})).await.expect_json();
        assert_eq!(schema["tags"]["full_text_search"][option], value);
    }
    change_options(json!({"case_sensitive": false})).await.expect_json();
    let reply = change_options(json!({"tokenizer": "pre_tokenized_array"})).await;
    reply.assert_error(400, "requires case_sensitive");
}

#[tokio::test(start_paused = true)]
async fn a_condition_for_another_operation_is_refused() {
    let node = start_node().await;
    let expected_rows = node.export_rows().await;
    let (all, none, rows) =
        (json!(["And", []]), json!(["Or", []]), json!([{"id": 1, "path": "b"}]));
    let patch = json!({"filters": all, "patch": {"path": "b"}});
    for body in [
        json!({"delete_by_filter": all, "delete_condition": none}),
        json!({"delete_by_filter": all, "delete_condition": none, "deletes": []}),
        json!({"delete_by_filter": all, "upsert_condition": none}),
        json!({"patch_by_filter": patch, "patch_condition": none}),
        json!({"patch_by_filter": patch, "patch_condition": none, "deletes": [9]}),
        json!({"patch_rows": rows, "upsert_condition": none}),
        json!({"upsert_rows": rows, "patch_condition": none}),
        json!({"deletes": [1], "patch_condition": none}),
    ] {
        node.post(NAMESPACE_PATH, body).await.assert_error(400, "_condition applies only to");
    }
    for body in [
        json!({"deletes": [], "delete_condition": none}),
        json!({"deletes": [1], "delete_condition": none, "delete_by_filter": none}),
        json!({"upsert_rows": [], "upsert_condition": none, "delete_by_filter": none}),
        json!({"upsert_rows": rows, "upsert_condition": none, "delete_condition": none}),
    ] {
        node.write(body).await;
    }
    assert_eq!(node.export_rows().await, expected_rows);
}

#[tokio::test(start_paused = true)]
async fn a_condition_compares_an_untyped_attribute_as_null() {
    let node = start_node().await;
    for (name, operator, new_name, path, expected_count) in [
        ("path", "Eq", "untyped", json!("b"), 0),
        ("path", "Gt", "untyped", json!("b"), 1),
        ("untyped", "Eq", "path", json!("b"), 0),
        ("untyped", "Lt", "path", json!("b"), 1),
        ("untyped", "Eq", "path", json!(null), 1),
        ("path", "Eq", "untyped", json!("b"), 1),
    ] {
        let condition = json!([name, operator, {"$ref_new": new_name}]);
        let body = json!({"upsert_rows": [{"id": 1, "path": path}], "upsert_condition": condition});
        assert_eq!(node.write(body).await["rows_upserted"], expected_count, "{condition}");
    }
}
