//! Seeded mutation fuzzing of everything that a node decodes: no panic, no large allocation.
//!
//! `COLDTIER_FUZZ_CASES=START..END` selects other cases than the default ones.

mod merge_memory;
pub(super) mod monitor;
mod query_memory;
mod requests;
mod stored;
mod write_memory;

use std::ops::Range;

use rand::Rng;
use rand::rngs::StdRng;
use serde_json::{Value, json};

fn select_cases(default_count: u64) -> Range<u64> {
    let Ok(text) = std::env::var("COLDTIER_FUZZ_CASES") else { return 0..default_count };
    let (start, end) = text.split_once("..").expect("COLDTIER_FUZZ_CASES is START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

/// Overwrites up to three places. A run of 0xff is the largest fixed or variable-length integer.
fn mutate_bytes(rng: &mut StdRng, bytes: &mut [u8]) {
    for _ in 0..rng.random_range(1..=3) {
        let index = rng.random_range(0..bytes.len());
        let end = bytes.len().min(index + rng.random_range(1..10));
        match rng.random_range(0..5) {
            0 => bytes[index] ^= 1 << rng.random_range(0..8),
            1 => bytes[index] = rng.random(),
            2 => bytes[index..end].fill(0),
            3 => bytes[index..end].fill(0xff),
            _ => {
                let source = rng.random_range(0..=bytes.len() - (end - index));
                bytes.copy_within(source..source + end - index, index);
            }
        }
    }
}

/// Returns queries that use every kind of index of the test documents.
fn list_queries() -> Vec<Value> {
    let vector =
        json!({"rank_by": ["vector", "ANN", [0.5, 1]], "top_k": 3, "include_attributes": true});
    let keyword =
        json!({"rank_by": ["text", "BM25", "user na", {"last_as_prefix": true}], "top_k": 3});
    let filter = json!([
        "Or",
        [
            ["path", "Regex", "a.r"],
            ["path", "Glob", "*c/*.rs"],
            ["tags", "ContainsAny", ["x"]],
            ["text", "ContainsTokenSequence", "user agent"],
            ["Not", ["size", "Lt", 15]],
            ["id", "In", [1]],
        ]
    ]);
    let age =
        json!(["Decay", ["Dist", ["Attribute", "edited_at"], "2024-01-02"], {"midpoint": "6h"}]);
    vec![
        json!({"queries": [vector, keyword], "rerank_by": ["RRF", {"rank_constant": 9, "weights": [1, 2]}]}),
        json!({"rank_by": ["vector", "ANN", [0, 1]], "filters": ["size", "Gt", 10], "top_k": 2}),
        json!({"rank_by": ["vector", "kNN", [0, 1]], "filters": filter, "top_k": 2, "offset": 1}),
        json!({"rank_by": ["size", "desc"], "limit": {"total": 3, "per": {"attributes": ["path"], "limit": 1}}}),
        json!({"aggregate_by": {"sum": ["Sum", "size"]}, "group_by": [{"tag": ["ForEachUnique", "tags"]}], "top_k": 5}),
        json!({
            "rank_by": ["Sum", [["text", "BM25", "user"], ["Product", 2, age]]],
            "top_k": 3,
            "compute_attributes": {
                "marks": ["Highlight", "text", {"include_offsets": "utf-16", "fragment_limit": 2}],
                "distance": ["vector", "VectorDist", [1, 1]],
            },
            "consistency": {"level": "eventual", "max_staleness_seconds": 1},
        }),
    ]
}

fn list_writes() -> Vec<Value> {
    let text = json!({"type": "string", "full_text_search": {"k1": 1.0, "max_token_length": 9}});
    vec![
        json!({"patch_by_filter": {"filters": ["size", "Gte", 20], "patch": {"size": 21}}}),
        json!({"upsert_columns": {"id": [5, 6], "vector": [[1, 2], [3, 4]], "text": ["é user", null]}}),
        json!({
            "upsert_rows": [{"id": 1, "vector": "AACAPwAAgD8=", "size": 30, "edited_at": "2025-01-01"}],
            "upsert_condition": ["size", "Lt", {"$ref_new": "size"}],
            "deletes": [6],
            "schema": {"note": text, "key": "uuid", "data": "bytes"},
        }),
    ]
}
