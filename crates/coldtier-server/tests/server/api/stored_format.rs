//! Every released format stays readable. A fixture is a store, with one file for each key.

use std::fs;
use std::num::NonZeroU16;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use coldtier_runtime::{Runtime, VirtualPlatform};
use coldtier_storage::{Backend, MemoryBackend, verify_store};
use serde_json::{Value, json};

use super::client::{TestNode, collect_ids};

/// Enough rows for vector codes, full posting blocks and a string symbol table.
const SEGMENT_ROW_COUNT: u64 = 200;
const ROW_COUNT: u64 = 215;
/// One row of the segment object, and one of the tail.
const DELETED_IDS: [u64; 2] = [7, 203];

const SCALAR_TYPES: [&str; 7] = ["bool", "int", "uint", "float", "string", "uuid", "datetime"];
const ELEMENT_TYPES: [&str; 3] = ["f32", "f16", "i8"];

fn get_fixtures_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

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

/// Also writes or checks the store's identity.
async fn start_node(objects: Arc<MemoryBackend>) -> TestNode {
    let bucket: Arc<dyn Backend> = objects.clone();
    verify_store(&[bucket], &Runtime::new(VirtualPlatform::new(0))).await.unwrap();
    TestNode::start_on_store(objects, |config, _| {
        config.cluster.slot_count = NonZeroU16::new(16).unwrap();
        config.engine.tail_bytes = 16 << 10;
    })
    .await
}

fn load_objects(directory: &Path, key_prefix: &str, objects: &MemoryBackend) {
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let (path, key) = (entry.path(), format!("{key_prefix}{}", entry.file_name().display()));
        if path.is_dir() {
            load_objects(&path, &format!("{key}/"), objects);
        } else {
            objects.put_object(&key, fs::read(path).unwrap().into());
        }
    }
}

async fn assert_contents(node: &TestNode) {
    let live_ids = (0..ROW_COUNT).filter(|id| !DELETED_IDS.contains(id));
    assert_eq!(node.export_rows().await, Value::from_iter(live_ids.map(create_row)));
    let listing = node.get("/v1/namespaces").await.expect_json();
    assert_eq!(collect_ids(&listing["namespaces"]), json!(["documents"]));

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

#[tokio::test(start_paused = true)]
async fn every_fixture_can_be_queried_and_written() {
    let entries = Vec::from_iter(fs::read_dir(get_fixtures_directory()).unwrap());
    assert!(!entries.is_empty());
    for entry in entries {
        let (directory, objects) = (entry.unwrap().path(), Arc::<MemoryBackend>::default());
        println!("checking {}", directory.display());
        load_objects(&directory, "", &objects);
        let node = start_node(objects).await;
        assert_contents(&node).await;
        node.write(json!({"upsert_rows": [create_row(9), create_row(202)]})).await;
        assert_contents(&node).await;
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "replaces the fixture of the current version"]
async fn write_fixture() {
    let objects = Arc::<MemoryBackend>::default();
    let node = start_node(objects.clone()).await;
    node.write(json!({
        "distance_metric": "euclidean_squared",
        "schema": create_schema(),
        "upsert_rows": Value::from_iter((0..SEGMENT_ROW_COUNT).map(create_row)),
    }))
    .await;
    let tail_rows = Value::from_iter((SEGMENT_ROW_COUNT..ROW_COUNT).map(create_row));
    node.write(json!({"upsert_rows": tail_rows})).await;
    node.write(json!({"deletes": DELETED_IDS})).await;
    assert_contents(&node).await;

    let directory = get_fixtures_directory().join(env!("CARGO_PKG_VERSION"));
    fs::remove_dir_all(&directory).ok();
    for key in objects.list_keys() {
        let path = directory.join(&key);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, objects.get_object(&key).unwrap()).unwrap();
    }
}
