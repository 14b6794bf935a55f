//! A line highlight has the lines of `grep -n`, and joins only those that a match needs.

use std::collections::BTreeSet;

use rand::prelude::*;
use serde_json::{Value, json};

use super::client::TestNode;

async fn start_node(texts: &[String]) -> TestNode {
    let node = TestNode::start().await;
    let rows = texts.iter().enumerate().map(|(id, text)| json!({"id": id, "text": text}));
    let schema = json!({"text": {"type": "string", "regex": true, "glob": true}});
    node.write(json!({"upsert_rows": Vec::from_iter(rows), "schema": schema})).await;
    node
}

/// Returns the numbers and texts of the fragments of each row.
async fn list_fragments(node: &TestNode, operator: &str, pattern: &str) -> Vec<Value> {
    let options = json!({"fragment_by": "line", "rank_fragments_by": ["text", operator, pattern]});
    let query = json!({"rank_by": ["id", "asc"], "top_k": 1000,
        "compute_attributes": {"lines": ["Highlight", "text", options]}});
    let describe_row = |row: &Value| {
        let lines = row["lines"].as_array().unwrap().iter();
        Value::from_iter(lines.map(|line| json!([line["line_number"], line["text"]])))
    };
    node.query(query).await["rows"].as_array().unwrap().iter().map(describe_row).collect()
}

#[tokio::test(start_paused = true)]
async fn lines_equal_those_of_grep() {
    let random = &mut StdRng::seed_from_u64(0);
    let pieces = ["\n", "\n", "\n", " ", "\t", "def ", "foo", "é", ";"];
    let mut generate_text = || String::from_iter((0..20).map(|_| *pieces.choose(random).unwrap()));
    let texts = Vec::from_iter((0..200).map(|_| generate_text()));
    let node = start_node(&texts).await;
    // A filter of rows with one line each takes the place of `grep`.
    let lines = BTreeSet::from_iter(texts.iter().flat_map(|text| text.lines()).map(String::from));
    let line_node = start_node(&Vec::from_iter(lines)).await;
    for pattern in [
        r"(?m)^\s*def ",
        r"(?m)^\s*$",
        r"(?m)\s+$",
        r"(?m)^$",
        r"\s*foo\s*",
        r"\Wfoo",
        r"foo\W",
        r"[^;]*foo[^;]*",
        r"(?s)foo.*",
        r"(?m)^\W*é",
        r"\s",
        r"x*",
    ] {
        let query = json!({"filters": ["text", "Regex", pattern], "top_k": 10_000, "include_attributes": true});
        let response = line_node.query(query).await;
        let is_match =
            |line| response["rows"].as_array().unwrap().iter().any(|row| row["text"] == line);
        for (text, actual) in texts.iter().zip(list_fragments(&node, "Regex", pattern).await) {
            let lines = (1..).zip(text.lines()).filter(|(_, line)| is_match(*line));
            let expected = Vec::from_iter(lines.map(|line| json!(line)));
            if !expected.is_empty() {
                assert_eq!(actual, json!(expected), "{pattern} in {text:?}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_match_that_needs_several_lines_joins_them() {
    let node = start_node(&["x\nfoo bar\nfoo\n bar\ny/a\nb\nz".into()]).await;
    for (operator, pattern, expected) in [
        ("Regex", r"foo\s+bar", json!([[2, "foo bar"], [3, "foo\n bar"]])),
        ("Regex", r"foo\n|z", json!([[3, "foo"], [7, "z"]])),
        ("Regex", r"x\s", json!([[1, "x"]])),
        ("Glob", "{*y*,*z*}", json!([[5, "y/a"], [7, "z"]])),
        ("Glob", "{x*,*y*}", json!([[1, "x"], [5, "y/a"]])),
        ("Glob", "*{y*,z}", json!([[5, "y/a"], [7, "z"]])),
        ("Glob", "**/*y*", json!([[5, "y/a"]])),
        ("Glob", "**/a*", json!([[5, "y/a"]])),
        ("IGlob", "{q/,}**/*Y*{,q}", json!([[5, "y/a"]])),
        ("Glob", "*y*b*", json!([[5, "y/a\nb"]])),
    ] {
        assert_eq!(list_fragments(&node, operator, pattern).await, [expected], "{pattern}");
    }
}
