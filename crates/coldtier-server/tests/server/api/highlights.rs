use serde_json::{Value, json};

use super::client::{QUERY_PATH, TestNode};

async fn start_node() -> TestNode {
    let node = TestNode::start().await;
    node.write(json!({
        "schema": {
            "text": {"type": "string", "full_text_search": {"stemming": true}},
            "lines": {"type": "[]string", "full_text_search": {"tokenizer": "code"}},
        },
        "upsert_rows": [
            {"id": 1, "text": "🦀 Caches fill. No match.\n\nA cold cache.", "lines": ["x", "getUser()"]},
            {"id": 2, "path": "a"},
        ],
    }))
    .await;
    node
}

fn build_query(rank_by: Value, attribute: &str, options: Value) -> Value {
    let highlight = json!(["Highlight", attribute, options]);
    json!({"rank_by": rank_by, "top_k": 2, "compute_attributes": {"marks": highlight}})
}

#[tokio::test(start_paused = true)]
async fn returns_the_best_fragments_with_offsets_in_each_unit() {
    let node = start_node().await;
    let build_word = |start: usize| {
        let range = [start, start + 4];
        json!([{"text": "cold", "fragment_range": range, "match_ranges": [range]}])
    };
    let paragraphs = json!([{"text": "🦀 Caches fill. No match."}, {"text": "A cold cache."}]);
    let sentence = json!([{"text": "A cold cache.", "fragment_range": [29, 42], "match_ranges": [[31, 35], [36, 41]]}]);
    for (text, options, expected) in [
        ("cold cache", json!({}), json!([{"text": "A cold cache."}, {"text": "🦀 Caches fill."}])),
        ("cold cache", json!({"fragment_limit": 1, "include_offsets": "utf-8"}), sentence),
        ("cache", json!({"fragment_by": "paragraph"}), paragraphs),
        ("cold", json!({"fragment_by": "word", "include_offsets": "utf-8"}), build_word(31)),
        ("cold", json!({"fragment_by": "word", "include_offsets": "utf-16"}), build_word(29)),
        ("cold", json!({"fragment_by": "word", "include_offsets": "codepoints"}), build_word(28)),
    ] {
        let response =
            node.query(build_query(json!(["text", "BM25", text]), "text", options)).await;
        assert_eq!(response["rows"][0]["marks"], expected, "{text}");
    }
}

#[tokio::test(start_paused = true)]
async fn highlights_array_elements_by_a_ranking_of_their_own() {
    let node = start_node().await;
    let score = json!(["$fragment", "BM25", "us", {"last_as_prefix": true}]);
    let options =
        json!({"rank_fragments_by": score, "include_offsets": "utf-8", "fragment_by": "none"});
    let response = node.query(build_query(json!(["id", "asc"]), "lines", options)).await;
    let fragment = json!({"text": "getUser()", "fragment_range": [0, 9], "match_ranges": [[3, 7]], "array_index": 1});
    assert_eq!(response["rows"], json!([{"id": 1, "marks": [fragment]}, {"id": 2, "marks": []}]));
}

#[tokio::test(start_paused = true)]
async fn rejects_invalid_highlights() {
    let node = start_node().await;
    let score = json!(["$fragment", "BM25", "a"]);
    for (attribute, options, status, message) in [
        ("lines", json!({}), 400, "requires BM25"),
        ("path", json!({"rank_fragments_by": score}), 400, "full_text_search"),
        ("text", json!({"fragment_limit": 1025}), 400, "fragment_limit is 1025"),
        ("text", json!({"fragment_by": "page"}), 422, "unknown variant `page`"),
    ] {
        let query = build_query(json!(["text", "BM25", "a"]), attribute, options);
        node.post(QUERY_PATH, query).await.assert_error(status, message);
    }
}

#[tokio::test(start_paused = true)]
async fn fragments_have_the_tokens_of_the_whole_text() {
    let long_text = format!("{}last", "filler words.\n".repeat(3000));
    for (tokenizer, boundary, text, operand, expected) in [
        ("whitespace", "sentence", "Go. Get /a?b=2 now. End.", "/a?b=2", &["Get /a?b=2 now."][..]),
        ("whitespace", "word", "x = vec![] + vec![]", "vec![]", &["vec![]", "vec![]"]),
        ("whitespace", "word", "x = vec![]", "vec", &[]),
        ("code", "word", "in C++ or", "c++", &["C++"]),
        ("word_v1", "word", "a 日本語 b", "日本語", &["日本語"]),
        ("word_v4", "sentence", &long_text, "last", &["last"]),
        ("pre_tokenized_array", "paragraph", "\u{A0}a\n\nb ", "\u{A0}a\n\nb ", &["\u{A0}a\n\nb "]),
    ] {
        let node = TestNode::start().await;
        node.write(json!({
            "schema": {"text": {"type": "[]string", "full_text_search": {"tokenizer": tokenizer}}},
            "upsert_rows": [{"id": 1, "text": [text]}],
        }))
        .await;
        let options =
            json!({"fragment_by": boundary, "rank_fragments_by": ["$fragment", "BM25", [operand]]});
        let response = node.query(build_query(json!(["id", "asc"]), "text", options)).await;
        let expected = expected.iter().map(|text| json!({"text": text, "array_index": 0}));
        assert_eq!(response["rows"][0]["marks"], Value::from_iter(expected), "{operand}");
    }
}
