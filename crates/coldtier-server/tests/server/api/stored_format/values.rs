//! Every attribute type, in a segment object and in the tail, with deletions in both.

use serde_json::{Value, json};

use crate::api::client::{TestNode, collect_ids};

/// Enough rows for vector codes, full posting blocks and a string symbol table.
const SEGMENT_ROW_COUNT: u64 = 200;
const ROW_COUNT: u64 = 215;
/// One row of the segment object, and one of the tail.
const DELETED_IDS: [u64; 2] = [7, 203];

const SCALAR_TYPES: [&str; 7] = ["bool", "int", "uint", "float", "string", "uuid", "datetime"];
const ELEMENT_TYPES: [&str; 3] = ["f32", "f16", "i8"];

fn create_row(id: u64) -> Value {
    let uuid = format!("00000000-0000-4000-8000-{id:012x}");
    let time = format!("2024-01-01T{:02}:{:02}:00.001000000Z", id / 60, id % 60);
    let (int, float, string) = (id as i64 - 100, id as f64 + 0.5, format!("src/{id}.rs"));
    let vector = [id % 7, id / 7, 1].map(|element| element as f64);
    json!({
        "id": id,
        "bool": id == 9, "int": int, "uint": u64::MAX - id, "float": float,
        "string": string, "uuid": uuid, "datetime": time, "bytes": "AAEC/w==",
        "bools": [id == 9], "ints": [int], "uints": [id], "floats": [float],
        "strings": [string, "common"], "uuids": [uuid], "datetimes": [time],
        "text": format!("fn parse_header_{id}(input: &str) -> Result<RequestHeader>"),
        "f32": vector, "f16": vector, "i8": [id % 7, id / 7, 1],
    })
}

fn create_schema() -> Value {
    let mut schema = json!({
        "bytes": "bytes",
        "text": {"type": "string", "full_text_search": {"tokenizer": "code"}},
    });
    for name in SCALAR_TYPES {
        schema[name] = json!(name);
        schema[format!("{name}s")] = json!(format!("[]{name}"));
    }
    for name in ELEMENT_TYPES {
        schema[name] = json!({"type": format!("[3]{name}"), "ann": true});
    }
    schema
}

pub(super) async fn write_contents(node: &TestNode) {
    node.write(json!({
        "distance_metric": "euclidean_squared",
        "schema": create_schema(),
        "upsert_rows": Value::from_iter((0..SEGMENT_ROW_COUNT).map(create_row)),
    }))
    .await;
    let tail_rows = Value::from_iter((SEGMENT_ROW_COUNT..ROW_COUNT).map(create_row));
    node.write(json!({"upsert_rows": tail_rows})).await;
    node.write(json!({"deletes": DELETED_IDS})).await;
}

pub(super) async fn check_contents(node: &TestNode) {
    assert_rows(node).await;
    node.write(json!({"upsert_rows": [create_row(9), create_row(202)]})).await;
    assert_rows(node).await;
}

async fn assert_rows(node: &TestNode) {
    let live_ids = (0..ROW_COUNT).filter(|id| !DELETED_IDS.contains(id));
    assert_eq!(node.export_rows().await, Value::from_iter(live_ids.map(create_row)));

    let query_ids = async |rank_by: Value, filters: Value, top_k: u64| {
        let query = json!({"rank_by": rank_by, "filters": filters, "top_k": top_k});
        collect_ids(&node.query(query).await["rows"])
    };
    for id in [9, 202] {
        let (row, expected, all_rows) = (create_row(id), json!([id]), json!(["id", "Gte", 0]));
        for name in SCALAR_TYPES.into_iter().filter(|&name| name != "bool" || id == 9) {
            let array_filter = json!([format!("{name}s"), "Contains", row[format!("{name}s")][0]]);
            for filter in [json!([name, "Eq", row[name]]), array_filter] {
                assert_eq!(query_ids(json!(["id", "asc"]), filter, 5).await, expected, "{name}");
            }
        }
        for name in ELEMENT_TYPES {
            let rank_by = json!([name, "ANN", row[name]]);
            assert_eq!(query_ids(rank_by, all_rows.clone(), 1).await, expected, "{name}");
        }
        let rank_by = json!(["text", "BM25", format!("header {id}")]);
        assert_eq!(query_ids(rank_by, all_rows, 1).await, expected);
    }
}
