//! An export keeps the earlier backup until it is complete, and an import restores it or fails.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Stdio;

use coldtier_simstore::{Fault, FaultKind};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::client_commands::{Shell, assert_contains};
use crate::namespace::Namespace;
use crate::support::{create_client, create_http_client, reserve_core};

async fn send_request(shell: &Shell, path: &str, body: &Value) -> Value {
    let url = format!("{}/v2/namespaces/{path}", shell.0.get_node_urls()[0]);
    let response = create_http_client().post(url).json(body).send().await.unwrap();
    let (status, body) = (response.status(), response.json().await.unwrap());
    assert_eq!(status, 200, "{path}: {body}");
    body
}

/// Restores `source` from both file formats, and returns the names of the new namespaces.
fn restore_source(shell: &Shell) -> [&'static str; 2] {
    shell.get_output("export source rows.parquet");
    shell.get_output("import parquet rows.parquet");
    shell.get_output("export source rows.jsonl.zst --schema-output schema.json");
    shell.get_output("import jsonl rows.jsonl.zst --schema-file schema.json");
    ["parquet", "jsonl"]
}

#[tokio::test]
async fn failed_export_keeps_a_linked_backup_and_its_schema() {
    let _reservation = reserve_core().await;
    let shell = Shell::start_node().await;
    let (client, directory) = (create_client(&shell.0), shell.0.get_data_directory());
    Namespace::load_synthetic(&client, "damaged", 600).await;
    symlink("volume.jsonl", directory.join("latest.jsonl")).unwrap();
    let command_line = "export damaged latest.jsonl --schema-output schema.json";
    shell.get_output(command_line);
    assert_eq!(fs::read_to_string(directory.join("volume.jsonl")).unwrap().lines().count(), 600);

    let fault = Fault::new(FaultKind::Error { status: 404 });
    let faults = [Fault { key_contains: Some("/damaged/0-".into()), ..fault }];
    shell.0.create_store_client().unwrap().set_faults(&faults).await.unwrap();
    client.drop_caches().await.unwrap();
    let names = ["volume.jsonl", "schema.json"];
    names.iter().for_each(|name| shell.write_file(name, "earlier"));
    assert_contains(&shell.get_error(command_line), "status 500");
    assert_eq!(names.map(|name| fs::read_to_string(directory.join(name)).unwrap()), ["earlier"; 2]);
}

#[tokio::test]
async fn export_waits_for_another_export_to_its_file() {
    let _reservation = reserve_core().await;
    let shell = Shell::start_node().await;
    send_request(&shell, "source", &json!({"upsert_rows": [{"id": 1}]})).await;
    let path = shell.0.get_data_directory().join("rows.jsonl.partial");
    let first_output = File::create(&path).unwrap();
    first_output.lock().unwrap();
    let mut command = shell.build_command("export source rows.jsonl");
    let mut export = command.stderr(Stdio::piped()).spawn().unwrap();
    let mut messages = BufReader::new(export.stderr.take().unwrap()).lines();
    assert_contains(&messages.next().unwrap().unwrap(), "Waiting for another export");
    fs::rename(&path, path.with_extension("")).unwrap();
    first_output.unlock().unwrap();
    assert!(export.wait().unwrap().success());
    assert_eq!(first_output.metadata().unwrap().len(), 0);
    assert_eq!(fs::read_to_string(path.with_extension("")).unwrap(), "{\"id\":1}\n");
}

#[tokio::test]
async fn export_keeps_the_permissions_of_its_file() {
    let _reservation = reserve_core().await;
    let shell = Shell::start_node().await;
    shell.import_revision(1, "text");
    let path = shell.0.get_data_directory().join("rows.jsonl");
    fs::set_permissions(&path, PermissionsExt::from_mode(0o600)).unwrap();
    shell.get_output("export busy rows.jsonl");
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
}

#[tokio::test]
async fn export_to_a_closed_pipe_fails() {
    let _reservation = reserve_core().await;
    let shell = Shell::start_node().await;
    shell.import_revision(5000, "text");
    for path in ["-", "/dev/stdout"] {
        let (_, writer) = std::io::pipe().unwrap();
        let output = shell.build_command(&format!("export busy {path}")).stdout(writer).output();
        assert_eq!(output.unwrap().status.code(), Some(1), "{path}");
    }
}

#[tokio::test]
async fn import_refuses_an_interval_column() {
    let _reservation = reserve_core().await;
    let shell = Shell::start_node().await;
    // DuckDB wrote this file. Its column `duration` is null in the first 150 rows.
    let path = shell.0.get_data_directory().join("jobs.parquet");
    fs::write(path, include_bytes!("interval.parquet")).unwrap();
    assert_contains(&shell.get_error("import jobs jobs.parquet"), "\"duration\" has the type");
    shell.get_output("import jobs jobs.parquet --skip-column duration");
    assert_eq!(shell.export_rows("jobs").len(), 200);
}

#[tokio::test]
async fn damaged_export_stores_no_wrong_row() {
    let _reservation = reserve_core().await;
    let shell = Shell::start_node().await;
    let mut generator = StdRng::seed_from_u64(0);
    let create_row = |id| json!({"id": id, "text": format!("{:x}", generator.random::<u128>())});
    let rows = Vec::from_iter((0..200).map(create_row));
    send_request(&shell, "source", &json!({"upsert_rows": rows})).await;
    for name in ["rows.parquet", "rows.jsonl.gz", "rows.jsonl.zst"] {
        shell.get_output(&format!("export source {name}"));
        let path = shell.0.get_data_directory().join(name);
        let bytes = fs::read(&path).unwrap();
        for offset in (0..bytes.len()).step_by(bytes.len() / 20) {
            let mut damaged = bytes.clone();
            damaged[offset] ^= 1;
            fs::write(&path, damaged).unwrap();
            shell.run_command(&format!("import source {name}"));
            assert!(shell.export_rows("source") == rows, "{name} at offset {offset}");
        }
    }
}

#[tokio::test]
async fn damaged_field_header_does_not_hide_the_schema_of_a_parquet_export() {
    let _reservation = reserve_core().await;
    let shell = Shell::start_node().await;
    let rows = json!([{"id": 1, "vector": [1, 2]}]);
    let write = json!({"distance_metric": "euclidean_squared", "upsert_rows": rows});
    send_request(&shell, "source", &write).await;
    shell.get_output("export source rows.parquet");
    let path = shell.0.get_data_directory().join("rows.parquet");
    let bytes = fs::read(&path).unwrap();
    let key_offset = memchr::memmem::find(&bytes, b"coldtier.schema").unwrap();
    for (offset, bit) in
        (key_offset - 12..key_offset).flat_map(|offset| [(offset, 4), (offset, 5), (offset, 6)])
    {
        let mut damaged = bytes.clone();
        damaged[offset] ^= 1 << bit;
        fs::write(&path, damaged).unwrap();
        assert_contains(&shell.get_error("import restored rows.parquet"), "cannot read");
    }
}

#[tokio::test]
async fn restored_namespace_has_the_inference_state_and_tokens_of_its_source() {
    let _reservation = reserve_core().await;
    let shell = Shell::start_node().await;
    let options = json!({"tokenizer": "code_v1", "unicode_normalization": false});
    let write = json!({
        "schema": {"text": {"type": "string", "full_text_search": options}},
        "upsert_rows": [
            {"id": 1, "text": "parseURLs in C++", "boost": 1, "deleted_at": null},
            {"id": 2, "text": "c and $user", "sizes": [1]},
            {"id": 3, "text": "listURLs"},
            {"id": 5, "text": "ｕｒｌｓ"},
        ],
    });
    send_request(&shell, "source", &write).await;
    let names = restore_source(&shell);
    let run_requests = async |name: &str| {
        let write = json!({"upsert_rows": [{"id": 4, "text": "c", "boost": 1.5, "sizes": [0.5]}]});
        send_request(&shell, name, &write).await;
        let query = json!({
            "rank_by": ["text", "BM25", "urls c++"], "filters": ["deleted_at", "Eq", null],
            "top_k": 10, "include_attributes": true,
        });
        send_request(&shell, &format!("{name}/query"), &query).await["rows"].take()
    };
    let expected = run_requests("source").await;
    for name in names {
        assert_eq!(run_requests(name).await, expected);
    }
    // The types are wider now than those of the file.
    shell.get_output("import parquet rows.parquet");
}

#[tokio::test]
async fn declared_schema_changes_only_its_own_settings() {
    let _reservation = reserve_core().await;
    let shell = Shell::start_node().await;
    let write = json!({
        "distance_metric": "euclidean_squared",
        "schema": {"time": "datetime"},
        "upsert_rows": [{"id": 1, "vector": [1, 3], "time": 0}],
    });
    send_request(&shell, "source", &write).await;
    shell.get_output("export source rows.parquet");
    shell.get_output(r#"import restored rows.parquet --schema {"vector":"[2]f16"}"#);
    let description = shell.get_output("inspect restored");
    for expected in ["[2]f16", "euclidean_squared", "datetime"] {
        assert_contains(&description, expected);
    }
}

#[tokio::test]
async fn default_options_restore_rows_at_the_limits() {
    let _reservation = reserve_core().await;
    let shell = Shell::start_node().await;
    let mut generator = StdRng::seed_from_u64(0);
    let schema = json!({
        "digits": {"type": "[]uint", "filterable": false},
        "vector": {"type": "[2]f32", "ann": {"distance_metric": "euclidean_squared"}},
    });
    // Together these rows exceed the values of one request, and the last one a line of 128 MiB.
    let mut rows = Vec::from_iter((0..1000).map(|id| {
        let digits = Vec::from_iter((0..9000).map(|_| generator.random_range(0..10)));
        json!({"id": id, "digits": digits, "vector": generator.random::<[f32; 2]>()})
    }));
    let text = "\0".repeat(8 << 20);
    rows.push(json!({"id": u64::MAX, "a": text, "b": text, "c": text}));
    for rows in rows.chunks(250) {
        let write = json!({"schema": schema, "allow_missing_vectors": true, "upsert_rows": rows});
        send_request(&shell, "source", &write).await;
    }
    let expected = shell.get_output("export source");
    for name in restore_source(&shell) {
        assert!(shell.get_output(&format!("export {name}")) == expected, "{name}");
    }
}

#[tokio::test]
async fn row_with_more_elements_than_one_write_is_restored() {
    let _reservation = reserve_core().await;
    let shell = Shell::start_node().await;
    let rows = json!([{"id": 1, "vector": [1, 2], "tags": ["a"]}, {"id": 2, "vector": [3, 4]}]);
    let write = json!({"upsert_rows": rows, "distance_metric": "euclidean_squared"});
    send_request(&shell, "source", &write).await;
    for name in ["a", "b"] {
        let schema = json!({name: {"type": "[]bool", "filterable": false}});
        let patch = json!({"id": 1, name: vec![true; 4_400_000]});
        send_request(&shell, "source", &json!({"schema": schema, "patch_rows": [patch]})).await;
    }
    let expected = shell.get_output("export source");
    assert_eq!(expected.matches("true").count(), 8_800_000);
    for name in restore_source(&shell) {
        assert!(shell.get_output(&format!("export {name}")) == expected, "{name}");
    }
}

#[tokio::test]
async fn row_beyond_one_write_is_stored_whole_or_changes_nothing() {
    let _reservation = reserve_core().await;
    let shell = Shell::start_node().await;
    let schema = json!({"type": "[]bool", "filterable": false});
    let write =
        json!({"upsert_rows": [{"id": 1, "a": [false]}], "schema": {"a": schema, "b": schema}});
    send_request(&shell, "rows", &write).await;
    let stored = shell.get_output("export rows");
    let write_lists = |names: &str, element: &str| {
        let list = vec![element; 8_800_000 / names.len()].join(",");
        let lists = String::from_iter(names.chars().map(|name| format!(r#","{name}":[{list}]"#)));
        shell.write_file("row.jsonl", format!("{{\"id\":2}}\n{{\"id\":1{lists}}}"));
    };
    write_lists("ab", "true");
    let error = shell.get_error("import rows row.jsonl");
    assert_contains(&error, "after 0 rows: line 2 exceeds the limits of one write");
    assert!(shell.get_output("export rows") == stored, "the stored row has changed: {error}");

    send_request(&shell, "rows", &json!({"deletes": [1]})).await;
    for (names, message) in [("ab", "expected type bool"), ("cdefghijk", "the document's size")] {
        write_lists(names, "1");
        assert_contains(&shell.get_error("import rows row.jsonl"), message);
        assert!(shell.get_output("export rows").is_empty());
    }
    write_lists("ab", "true");
    shell.get_output("import rows row.jsonl");
    assert_eq!(shell.get_output("export rows").matches("true").count(), 8_800_000);
    let url = format!("{}/v1/namespaces", shell.0.get_node_urls()[0]);
    let listing: Value = create_http_client().get(url).send().await.unwrap().json().await.unwrap();
    assert_eq!(listing["namespaces"], json!([{"id": "rows"}]));
}

#[tokio::test]
async fn imported_empty_lists_do_not_depend_on_the_batch_size() {
    let _reservation = reserve_core().await;
    let shell = Shell::start_node().await;
    let rows = [
        json!({"id": 1, "symbols": [], "tags": [], "unused": []}),
        json!({"id": 2, "symbols": [], "tags": []}),
        json!({"id": 2, "size": 1}),
        json!({"id": 3, "symbols": [{"line": 3}]}),
        json!({"id": 4, "symbols": [], "tags": ["a"]}),
    ];
    shell.write_file("rows.jsonl", String::from_iter(rows.map(|row| format!("{row}\n"))));
    let expected = [
        json!({"id": 1, "symbols": "[]", "tags": []}),
        json!({"id": 2, "size": 1}),
        json!({"id": 3, "symbols": r#"[{"line":3}]"#}),
        json!({"id": 4, "symbols": "[]", "tags": ["a"]}),
    ];
    for batch_size in ["1MiB", "1"] {
        shell.get_output(&format!("import rows{batch_size} rows.jsonl --batch-size {batch_size}"));
        assert_eq!(shell.export_rows(&format!("rows{batch_size}")), expected, "{batch_size}");
    }
}

#[tokio::test]
async fn imported_lists_of_nulls_do_not_depend_on_the_batch_size() {
    let _reservation = reserve_core().await;
    let shell = Shell::start_node().await;
    let write_rows = |last_value: Value| {
        let rows = [
            json!({"id": 1, "links": [{}], "symbols": [null, null]}),
            json!({"id": 2, "symbols": [null]}),
            json!({"id": 2}),
            json!({"id": 3, "symbols": [null], "links": []}),
            json!({"id": 4, "symbols": last_value}),
        ];
        shell.write_file("rows.jsonl", String::from_iter(rows.map(|row| format!("{row}\n"))));
    };
    let expected = [
        json!({"id": 1, "links": "[{}]", "symbols": "[null,null]"}),
        json!({"id": 2}),
        json!({"id": 3, "symbols": "[null]", "links": "[]"}),
        json!({"id": 4, "symbols": r#"[{"line":3}]"#}),
    ];
    for batch_size in ["1MiB", "1"] {
        let build_command =
            |name| format!("import {name}{batch_size} rows.jsonl --batch-size {batch_size}");
        write_rows(json!([{"line": 3}]));
        shell.get_output(&build_command("objects"));
        assert_eq!(shell.export_rows(&format!("objects{batch_size}")), expected, "{batch_size}");
        for (name, last_value) in [("numbers", json!([1])), ("untyped", Value::Null)] {
            write_rows(last_value);
            let error = shell.get_error(&build_command(name));
            assert!(error.contains("line 1:") && error.contains("symbols"), "{error}");
        }
    }
}

#[tokio::test]
async fn import_refuses_an_empty_list_among_scalars_at_any_batch_size() {
    let _reservation = reserve_core().await;
    let shell = Shell::start_node().await;
    for (name, scalar) in [("text", json!("a")), ("number", json!(1))] {
        let rows = [json!({"id": 1, "mixed": []}), json!({"id": 2, "mixed": scalar})];
        shell.write_file("rows.jsonl", String::from_iter(rows.map(|row| format!("{row}\n"))));
        for batch_size in ["1MiB", "1"] {
            let command = format!("import {name}{batch_size} rows.jsonl --batch-size {batch_size}");
            let error = shell.get_error(&command);
            assert_contains(&error, r#"after 0 rows: line 2: column "mixed""#);
        }
    }
}

#[tokio::test]
async fn import_does_not_round_a_decimal_whose_fraction_is_zero() {
    let _reservation = reserve_core().await;
    let shell = Shell::start_node().await;
    // PyArrow wrote this file. Both columns are decimals with a scale of 2.
    let path = shell.0.get_data_directory().join("rows.parquet");
    std::fs::write(path, include_bytes!("decimals.parquet")).unwrap();
    shell.get_output("import rows rows.parquet");
    let expected = [
        json!({"id": 1, "count": 9007199254740993_i64, "price": 10.0}),
        json!({"id": 2, "count": -9007199254740995_i64, "price": 20.0}),
    ];
    assert_eq!(shell.export_rows("rows"), expected);
}

#[tokio::test]
async fn import_accepts_empty_object_lists_and_each_spelling_of_an_id() {
    let _reservation = reserve_core().await;
    let shell = Shell::start_node().await;
    let [first, second] = [0xa, 0xb].map(|id| uuid::Uuid::from_u128(id).to_string());
    let rows = [
        json!({"id": first, "symbols": [], "tags": []}),
        json!({"id": second, "symbols": []}),
        json!({"id": second.to_uppercase(), "symbols": [null, {"line": 3}], "tags": ["a"]}),
    ];
    shell.write_file("rows.jsonl", String::from_iter(rows.map(|row| format!("{row}\n"))));
    shell.get_output(r#"import rows rows.jsonl --schema {"id":"uuid"}"#);
    let expected = [
        json!({"id": first, "symbols": "[]", "tags": []}),
        json!({"id": second, "symbols": r#"[null,{"line":3}]"#, "tags": ["a"]}),
    ];
    assert_eq!(shell.export_rows("rows"), expected);
}
