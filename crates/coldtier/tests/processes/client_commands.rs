//! `import`, `export`, `query`, `inspect` and `status` against a running node.

use std::io::{BufRead, BufReader};
use std::process::{Command, Output, Stdio};

use coldtier_bench::LocalCluster;
use coldtier_simstore::{Fault, FaultKind};
use serde_json::{Value, json};

use crate::namespace::Namespace;
use crate::support::{EXECUTABLE, create_client, reserve_core, start_cluster};

/// Runs commands in the cluster's temporary directory.
pub(crate) struct Shell(pub(crate) LocalCluster);

impl Shell {
    pub(crate) async fn start_node() -> Self {
        Self(start_cluster(1, "instant").await)
    }

    pub(crate) fn write_file(&self, name: &str, content: impl ToString) {
        std::fs::write(self.0.get_data_directory().join(name), content.to_string()).unwrap();
    }

    pub(crate) fn build_command(&self, command_line: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.args(command_line.split(' ')).current_dir(self.0.get_data_directory());
        command.env("COLDTIER_URL", &self.0.get_node_urls()[0]).env("NO_PROXY", "*");
        command
    }

    pub(crate) fn run_command(&self, command_line: &str) -> Output {
        self.build_command(command_line).output().unwrap()
    }

    pub(crate) fn get_output(&self, command_line: &str) -> String {
        let output = self.run_command(command_line);
        assert!(
            output.status.success(),
            "{command_line}: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        String::from_utf8(output.stdout).unwrap()
    }

    pub(crate) fn get_error(&self, command_line: &str) -> String {
        let output = self.run_command(command_line);
        assert_eq!(output.status.code(), Some(1), "{command_line}");
        String::from_utf8(output.stderr).unwrap()
    }

    pub(crate) fn import_revision(&self, row_count: u64, attribute: &str) {
        let lines = (0..row_count).map(|id| format!("{}\n", create_row(id, attribute)));
        self.write_file("rows.jsonl", String::from_iter(lines));
        self.get_output("import busy rows.jsonl");
    }

    pub(crate) fn export_rows(&self, namespace: &str) -> Vec<Value> {
        let text = self.get_output(&format!("export {namespace}"));
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}

fn create_row(id: u64, attribute: &str) -> Value {
    json!({"id": id, attribute: "x".repeat(200)})
}

#[track_caller]
pub(crate) fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "{expected:?} is not in:\n{text}");
}

#[tokio::test]
async fn rows_of_every_type_survive_both_file_formats() {
    let _reservation = reserve_core().await;
    let shell = Shell::start_node().await;
    let mut rows =
        Vec::from_iter((0..4500).map(|id| json!({"id": id, "vector": [0.7, 1.5], "tags": []})));
    rows.push(json!({
        "id": u64::MAX, "vector": [-0.1, 2.5], "tags": ["a", "b"], "text": "größe\n\"quoted\"",
        "count": i64::MIN, "ratio": 0.1, "flags": [true, false], "blob": "AAEC",
        "time": "1960-01-02T03:04:05.678000000Z", "uuid": "00000000-0000-4000-8000-000000000001",
    }));
    shell.write_file("rows.jsonl", String::from_iter(rows.iter().map(|row| format!("{row}\r\n"))));
    let schema = json!({
        "tags": "[]string", "ratio": "float", "time": "datetime", "uuid": "uuid", "blob": "bytes",
        "text": {"type": "string", "full_text_search": {"tokenizer": "code"}},
    });
    shell.write_file("schema.json", schema);
    shell.get_output("import first rows.jsonl --schema-file schema.json --batch-size 100KB --distance-metric euclidean_squared");
    assert_eq!(shell.export_rows("first"), rows);

    shell.get_output("export first copy.parquet");
    shell.get_output("import second copy.parquet");
    shell.get_output("export second copy.jsonl --schema-output copy.json");
    shell.get_output("import third copy.jsonl --schema-file copy.json");
    assert_eq!(shell.export_rows("third"), rows);
    assert_contains(&shell.get_output("query third --text größe"), &u64::MAX.to_string());
    let query = "query third --vector [0.7,3.5] --top-k 1 --attributes count";
    assert_contains(&shell.get_output(query), &format!("1.6400  {}", i64::MIN));
    assert_contains(&shell.get_output("inspect third"), "segments:");
}

#[tokio::test]
async fn import_keeps_the_last_row_of_an_id_and_names_the_invalid_line() {
    let _reservation = reserve_core().await;
    let shell = Shell::start_node().await;
    shell.write_file("repeated.jsonl", "{\"id\":\"a\",\"size\":1}\n{\"id\":\"a\",\"size\":2}\n");
    shell.get_output("import sizes repeated.jsonl");
    assert_eq!(shell.export_rows("sizes"), [json!({"id": "a", "size": 2})]);

    for (line, expected) in [
        (r#"{"id":"c","size":"large"}"#, "after 0 rows: line 3: "),
        (r#"{"id":"c","size":[[1]]}"#, "after 0 rows: line 3: "),
        (r#"{"id":"c","vector":["N/A"]}"#, "after 0 rows: line 3: "),
        (r#"{"id":1.5}"#, "after 0 rows: line 3: "),
        (r#"{"id":"c","size":"#, "after 0 rows: line 3, column "),
    ] {
        shell
            .write_file("invalid.jsonl", format!("{{\"id\":\"b\"}}\n\n{line}\n{{\"id\":\"d\"}}\n"));
        assert_contains(&shell.get_error("import sizes invalid.jsonl"), expected);
    }
    assert_contains(&shell.get_error("import sizes absent.jsonl"), "cannot read absent.jsonl");
    assert_contains(&shell.get_error("import sizes invalid.jsonl --format parquet"), "cannot read");
    assert_contains(&shell.get_error("export absent"), "status 404");
}

#[tokio::test]
async fn import_maps_columns_and_compressed_files_round_trip() {
    let _reservation = reserve_core().await;
    let shell = Shell::start_node().await;
    let line = r#"{"key":7,"embedding":[1,0.5],"raw":[[1]],"meta":{"title":"a\ud83d","raw":1},"links":[{"to":1}]}"#;
    shell.write_file("rows.jsonl", line);
    assert_contains(
        &shell.get_error("import first rows.jsonl"),
        r#"line 1: column "id" is absent"#,
    );
    shell.get_output(
        "import first rows.jsonl --id-column key --skip-column raw --skip-column meta.raw",
    );
    let expected = [
        json!({"id": 7, "embedding": [1.0, 0.5], "meta.title": "a\u{fffd}", "links": r#"[{"to":1}]"#}),
    ];
    for (name, magic) in [("rows.jsonl.gz", [0x1f, 0x8b]), ("rows.jsonl.zst", [0x28, 0xb5])] {
        shell.get_output(&format!("export first {name}"));
        let path = shell.0.get_data_directory().join(name);
        let bytes = std::fs::read(&path).unwrap();
        assert_eq!(bytes[..2], magic);
        shell.get_output(&format!("import {name} {name}"));
        assert_eq!(shell.export_rows(name), expected);
        assert_contains(&shell.get_output(&format!("inspect {name}")), "[2]f32");
        std::fs::write(&path, &bytes[..bytes.len() - 2]).unwrap();
        assert_contains(&shell.get_error(&format!("import truncated {name}")), "is damaged");
        assert_contains(&shell.get_error("export truncated"), "status 404");
    }
}

#[tokio::test]
async fn imports_nested_and_decimal_parquet_columns() {
    let _reservation = reserve_core().await;
    let shell = Shell::start_node().await;
    // PyArrow wrote this file, with Brotli compression. Its column `score` is NaN.
    let path = shell.0.get_data_directory().join("rows.parquet");
    std::fs::write(path, include_bytes!("nested.parquet")).unwrap();
    assert_contains(&shell.get_error("import rows rows.parquet"), r#"column "score""#);
    shell.get_output("import rows rows.parquet --skip-column score --vector-column point");
    let expected = json!({
        "id": 12, "point": [1.0, 0.5], "price": -0.05, "opens": "09:30:00", "labels": r#"{"a":1}"#,
        "meta.path": "a.rs", "meta.edit.time": "2023-11-14T22:13:20.000000000",
        "spans": r#"[{"end":2,"start":1}]"#,
    });
    assert_eq!(shell.export_rows("rows"), [expected]);
    assert_contains(&shell.get_output("inspect rows"), "[2]f32");
}

#[tokio::test]
async fn an_empty_namespace_survives_export_and_import() {
    let _reservation = reserve_core().await;
    let shell = Shell::start_node().await;
    shell.write_file("empty.jsonl", "");
    shell.get_output(r#"import first empty.jsonl --schema {"id":"uuid","vector":"[2]f16"}"#);
    shell.get_output("export first empty.parquet");
    shell.get_output("import second empty.parquet");
    assert_contains(&shell.get_output("inspect second"), "[2]f16");
}

#[tokio::test]
async fn an_export_has_one_snapshot_while_rows_and_schema_change() {
    let _reservation = reserve_core().await;
    let shell = Shell::start_node().await;
    shell.import_revision(5000, "first");

    // The first page exceeds the pipe's buffer, so the export blocks before its second query.
    let mut export = shell.build_command("export busy").stdout(Stdio::piped()).spawn().unwrap();
    let mut output = BufReader::new(export.stdout.take().unwrap());
    output.fill_buf().unwrap();
    shell.import_revision(6000, "second");

    let rows = output.lines().map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
    assert!(rows.eq((0..5000).map(|id| create_row(id, "first"))));
    assert!(export.wait().unwrap().success());
}

#[tokio::test]
async fn an_export_to_a_file_restarts_when_its_pin_ends() {
    let _reservation = reserve_core().await;
    let shell = Shell::start_node().await;
    shell.import_revision(5000, "first");
    // With a FIFO as its partial file, the export blocks after its first page.
    let path = shell.0.get_data_directory().join("busy.jsonl.partial");
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    let mut export = shell.build_command("export busy busy.jsonl").spawn().unwrap();
    let mut first_attempt = BufReader::new(std::fs::File::open(&path).unwrap());
    first_attempt.fill_buf().unwrap();
    std::fs::remove_file(&path).unwrap();
    create_client(&shell.0).delete_namespace("busy").await.unwrap();
    shell.import_revision(1, "second");

    assert_eq!(first_attempt.lines().count(), 2000);
    assert!(export.wait().unwrap().success());
    let content = std::fs::read(path.with_extension("")).unwrap();
    assert_eq!(serde_json::from_slice::<Value>(&content).unwrap(), create_row(0, "second"));
}

#[tokio::test]
async fn a_failed_export_keeps_the_earlier_file() {
    let _reservation = reserve_core().await;
    let shell = Shell::start_node().await;
    let client = create_client(&shell.0);
    Namespace::load_synthetic(&client, "damaged", 600).await;
    let fault = Fault::new(FaultKind::Error { status: 404 });
    let faults = [Fault { key_contains: Some("/damaged/0-".into()), ..fault }];
    shell.0.create_store_client().unwrap().set_faults(&faults).await.unwrap();
    client.drop_caches().await.unwrap();

    shell.write_file("backup.jsonl", "earlier");
    assert_contains(&shell.get_error("export damaged backup.jsonl"), "status 500");
    let content = std::fs::read_to_string(shell.0.get_data_directory().join("backup.jsonl"));
    assert_eq!(content.unwrap(), "earlier");
}

#[tokio::test]
async fn query_and_status_print_tables_or_json() {
    let _reservation = reserve_core().await;
    let shell = Shell::start_node().await;
    let rows = [
        json!({"id": 1, "vector": [1, 0], "text": "open file"}),
        json!({"id": 2, "vector": [0, 1], "text": "close socket"}),
    ];
    shell.write_file("rows.jsonl", format!("{}\n{}", rows[0], rows[1]));
    shell.get_output(
        r#"import demo rows.jsonl --schema {"text":{"type":"string","full_text_search":true}}"#,
    );

    let table = shell.get_output("query demo --vector [0,1]");
    assert_contains(&table, "id  $dist   text\n2   0.0000  close socket\n1   1.0000  open file\n");
    assert_contains(
        &shell.get_output(r#"query demo --filter ["id","Gt",1]"#),
        "text\n2   close socket\n\n",
    );
    assert_contains(
        &shell.get_output(r#"query demo --body {"aggregate_by":{"n":["Count"]}}"#),
        "n\n2\n",
    );
    let hybrid = shell.get_output("query demo --text file --vector [1,0] --top-k 1 --json");
    let hybrid: Value = serde_json::from_str(&hybrid).unwrap();
    assert_eq!(hybrid["results"][0]["rows"][0]["text"], "open file");
    assert_contains(&shell.get_output("status"), "node.members:");
}
