//! The `code` tokenizer in filters and rankings.

use serde_json::{Value, json};

use super::client::{NAMESPACE_PATH, TestNode, collect_ids};

const TEXTS: [&str; 12] = [
    "get_user_name()",
    "getUserName()",
    "user.get(name)",
    "get_user()",
    "parseURLs",
    "C",
    "in C++ or Go",
    "in C# or Go",
    "echo $user . $other",
    "ユーザーアカウントを作成",
    "ザ・ユーロのレートを作成",
    "ชื่อผู้ใช้งาน 사용자는",
];

fn create_schema(tokenizer: &str) -> Value {
    json!({"text": {"type": "string", "full_text_search": {"tokenizer": tokenizer}}})
}

async fn start_node(tokenizer: &str) -> TestNode {
    let node = TestNode::start().await;
    let columns = json!({"id": Vec::from_iter(0..TEXTS.len()), "text": TEXTS});
    node.write(json!({"schema": create_schema(tokenizer), "upsert_columns": columns})).await;
    node
}

#[tokio::test(start_paused = true)]
async fn filters_match_adjacent_parts_symbols_and_unspaced_scripts() {
    let node = start_node("code").await;
    node.assert_matches(json!([
        [["text", "ContainsAllTokens", "get_user"], [0, 1, 3]],
        [["text", "ContainsAllTokens", "UserName"], [0, 1]],
        [["text", "ContainsAllTokens", "getUs", {"last_as_prefix": true}], [1]],
        [["text", "ContainsTokenSequence", "user_name"], [0, 1]],
        [["text", "ContainsAllTokens", "urls"], [4]],
        [["text", "ContainsAllTokens", "C"], [5, 6, 7]],
        [["text", "ContainsAllTokens", "c++"], [6]],
        [["text", "ContainsTokenSequence", "in C# or"], [7]],
        [["text", "ContainsAllTokens", "ユーザー"], [9]],
        [["text", "ContainsTokenSequence", "アカウントを"], [9]],
        [["text", "ContainsAllTokens", "ผู้ใช้ 사용자"], [11]],
    ]))
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_word_with_its_symbol_ranks_first() {
    let node = start_node("code").await;
    for (text, expected_id) in [("C++", 6), ("C#", 7), ("$user", 8), ("ユーザー", 9)] {
        let query = json!({"rank_by": ["text", "BM25", text], "top_k": 1});
        let response = node.post(&format!("{NAMESPACE_PATH}/query"), query).await.expect_json();
        assert_eq!(collect_ids(&response["rows"]), json!([expected_id]), "{text}");
    }
}

#[tokio::test(start_paused = true)]
async fn repeating_the_schema_keeps_the_stored_revision() {
    let node = start_node("code_v1").await;
    let rows = json!([{"id": 20, "text": "parseURLs"}]);
    node.write(json!({"schema": create_schema("code"), "upsert_rows": rows})).await;
    node.assert_matches(json!([
        [["text", "ContainsAllTokens", "ls"], [4, 20]],
        [["text", "ContainsAllTokens", "get_user"], [0, 1, 3]],
    ]))
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_new_index_has_a_token_for_each_symbol() {
    for (tokenizer, revision) in [("code", "code_v3"), ("code_v2", "code_v2")] {
        let node = TestNode::start().await;
        let columns = json!({"id": [1, 2], "text": ["$i", "$i++"]});
        node.write(json!({"schema": create_schema(tokenizer), "upsert_columns": columns})).await;
        let response = node.query(json!({"rank_by": ["text", "BM25", "i++"], "top_k": 2})).await;
        assert_eq!(collect_ids(&response["rows"]), json!([2, 1]), "{tokenizer}");
        node.assert_matches(json!([[["text", "ContainsAllTokens", "i++"], [2]]])).await;
        let pin =
            node.post(&format!("{NAMESPACE_PATH}/pin_snapshot"), json!({})).await.expect_json();
        assert_eq!(pin["restore_schema"]["text"]["full_text_search"]["tokenizer"], revision);
    }
}

#[tokio::test(start_paused = true)]
async fn turkish_capital_letters_follow_the_revision_of_the_index() {
    for (language, expected_ids) in [("turkish", json!([])), ("turkish_v1", json!([0, 1]))] {
        let node = TestNode::start().await;
        for (id, language) in [language, "turkish"].into_iter().enumerate() {
            let options = json!({"tokenizer": "code", "language": language});
            node.write(json!({
                "schema": {"text": {"type": "[]string", "full_text_search": options}},
                "upsert_rows": [{"id": id, "text": ["İstek I\u{307}zin", "ISI KAYBI"]}],
            }))
            .await;
        }
        node.assert_matches(json!([
            [["text", "ContainsAllTokens", "istek izin"], [0, 1]],
            [["text", "ContainsTokenSequence", "ısı kaybı"], [0, 1]],
            [["text", "ContainsAllTokens", "isi"], expected_ids],
            [["text", "ContainsAllTokens", "İstek ISI"], [0, 1]],
        ]))
        .await;
    }
}
