//! Searches for text that has invisible or equivalent characters.

use serde_json::{Value, json};

use super::client::{NAMESPACE_PATH, TestNode, collect_ids};

const TOKENIZERS: [&str; 7] =
    ["word_v0", "word_v1", "word_v2", "word_v3", "word_v4", "whitespace", "code"];

/// Pairs of spellings that look the same.
const SPELLINGS: [[&str; 2]; 14] = [
    ["Daten\u{AD}bank", "datenbank"],
    ["zero\u{200B}width", "zerowidth"],
    ["word\u{2060}joiner", "wordjoiner"],
    ["\u{FEFF}using", "using"],
    ["left\u{200E}\u{202C}mark", "leftmark"],
    ["می\u{200C}خواهم", "میخواهم"],
    ["葛\u{E0100}城", "葛城"],
    ["Cafe\u{301}", "café"],
    ["カ\u{3099}イト\u{3099}", "ガイド"],
    ["\u{1112}\u{1161}\u{11AB}\u{1100}\u{1173}\u{11AF}", "한글"],
    ["oﬃce", "office"],
    ["Ｓｅｒｖｅｒ", "server"],
    ["ﾃﾞｰﾀ", "データ"],
    ["won’t", "wonʼt"],
];

async fn start_node(options: Value, texts: &[impl AsRef<str>]) -> TestNode {
    let (node, texts) = (TestNode::start().await, Vec::from_iter(texts.iter().map(AsRef::as_ref)));
    node.write(json!({
        "schema": {"text": {"type": "string", "full_text_search": options, "regex": true}},
        "upsert_columns": {"id": Vec::from_iter(0..texts.len()), "text": texts},
    }))
    .await;
    node
}

/// Returns the id of the best row for `operand`, and the range of its highlighted characters.
async fn find_best_match(node: &TestNode, operand: &str) -> (Value, [usize; 2]) {
    let options = json!({"fragment_by": "none", "include_offsets": "codepoints"});
    let mut response = node
        .query(json!({
            "rank_by": ["text", "BM25", operand],
            "top_k": 1,
            "compute_attributes": {"marks": ["Highlight", "text", options]},
        }))
        .await;
    let ranges = response["rows"][0]["marks"][0]["match_ranges"].take();
    let ranges: Vec<[usize; 2]> = serde_json::from_value(ranges).expect(operand);
    (collect_ids(&response["rows"]), [ranges[0][0], ranges[ranges.len() - 1][1]])
}

#[tokio::test(start_paused = true)]
async fn each_spelling_finds_the_other_with_every_tokenizer() {
    for (tokenizer, stored_index) in TOKENIZERS.into_iter().flat_map(|t| [(t, 0), (t, 1)]) {
        let texts = SPELLINGS.map(|pair| format!("ﬁrst {} last", pair[stored_index]));
        let node = start_node(json!({"tokenizer": tokenizer}), &texts).await;
        for (id, pair) in SPELLINGS.into_iter().enumerate() {
            let (stored, operand) = (pair[stored_index], pair[1 - stored_index]);
            node.assert_matches(json!([
                [["text", "ContainsAllTokens", operand], [id]],
                [["text", "ContainsAllTokens", operand, {"last_as_prefix": true}], [id]],
                [["text", "ContainsTokenSequence", format!("first {operand} last")], [id]],
            ]))
            .await;
            let start = "first".len() + usize::from(stored.starts_with('\u{FEFF}'));
            let expected = (json!([id]), [start, "first".len() + stored.chars().count()]);
            assert_eq!(find_best_match(&node, operand).await, expected, "{tokenizer}: {stored}");
        }
        node.assert_matches(json!([
            [["text", "ContainsAllTokens", "datenb", {"last_as_prefix": true}], [0]],
            [["text", "ContainsAllTokens", "ｏﬀ", {"last_as_prefix": true}], [10]],
        ]))
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_word_after_an_elided_article_is_found() {
    let texts = ["Avvio dell'applicazione", "l’Été d'Hélène", "quest'anno l'SSD", "don't"];
    for language in ["italian", "french", "english"] {
        let node = start_node(json!({"language": language, "stemming": true}), &texts).await;
        let is_english = language == "english";
        node.assert_matches(json!([
            [["text", "ContainsAllTokens", "applicazione"], [0]],
            [["text", "ContainsAllTokens", "appl", {"last_as_prefix": true}], [0]],
            [["text", "ContainsAllTokens", "dell’app", {"last_as_prefix": true}], [0]],
            [["text", "ContainsTokenSequence", "avvio dell’applicazione"], [0]],
            [["text", "ContainsAllTokens", "été hélène"], [1]],
            [["text", "ContainsAllTokens", "anno"], [2]],
            [["text", "ContainsAnyToken", "ssd don"], if is_english { vec![] } else { vec![2, 3] }],
        ]))
        .await;
        assert_eq!(find_best_match(&node, "été").await, (json!([1]), [2, 5]));
    }
}

#[tokio::test(start_paused = true)]
async fn an_index_keeps_its_tokens_until_its_setting_changes() {
    let node = start_node(json!({"unicode_normalization": false}), &SPELLINGS[0]).await;
    for (options, is_normalized) in [
        (json!(true), false),
        (json!({"tokenizer": "word_v3"}), false),
        (json!({"unicode_normalization": true}), true),
        (json!(true), true),
    ] {
        let schema = json!({"text": {"type": "string", "full_text_search": options}});
        node.write(json!({"schema": schema})).await;
        let expected_ids = if is_normalized { vec![0, 1] } else { vec![1] };
        node.assert_matches(json!([[["text", "ContainsAllTokens", "datenbank"], expected_ids]]))
            .await;
        let pin =
            node.post(&format!("{NAMESPACE_PATH}/pin_snapshot"), json!({})).await.expect_json();
        let exported = &pin["restore_schema"]["text"]["full_text_search"];
        assert_eq!(exported["unicode_normalization"], is_normalized);
    }
}

#[tokio::test(start_paused = true)]
async fn an_invisible_operand_deletes_no_row() {
    let node = start_node(json!({"tokenizer": "whitespace"}), &["text"]).await;
    let write = json!({"delete_by_filter": ["text", "ContainsAllTokens", "\u{AD}\u{200B}"]});
    node.post(NAMESPACE_PATH, write).await.assert_error(400, "has no token");
}

#[tokio::test(start_paused = true)]
async fn line_anchors_match_at_every_line_end() {
    // A long string is matched in its row, and a short one in the dictionary.
    for padding in [String::new(), "padding ".repeat(500)] {
        let texts = ["\n", "\r\n", "\r", " "].map(|end| format!("using A;{end}class B{padding}"));
        let node = start_node(json!(true), &texts).await;
        node.assert_matches(json!([
            [["text", "Regex", r"(?m)^using \w+;$"], [0, 1, 2]],
            [["text", "Regex", r"(?m)(^class|x$)+"], [0, 1, 2]],
            [["text", "Regex", r"(?m);\r$"], [1]],
            [["text", "Regex", r"(?m)^using.*$\nclass"], [0, 1]],
            [["text", "Regex", r"(?m)^$"], []],
            [["text", "Regex", r";$"], []],
        ]))
        .await;
    }
}
