//! Reading JSON Lines.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use coldtier_server::api::{BODY_BYTES_MAX, replace_lone_surrogates};
use serde::Deserializer;

use super::json_objects::{MemberVisitor, OBJECT_DEPTH_MAX, convert_object, remove_skipped_fields};
use super::read_options::ReadOptions;
use super::row::{Cell, Rows, SourceRow};
use crate::client::compression::Compression;

/// Exceeds a document of 64 MiB whose every byte is escaped. A file without line breaks is not read
/// into memory.
const LINE_LENGTH_MAX: u64 = 2 * BODY_BYTES_MAX as u64;
const READ_BUFFER_BYTES: usize = 256 << 10;

pub(super) fn read_file(
    file: File,
    compression: Compression,
    options: Arc<ReadOptions>,
) -> Result<Rows> {
    let input = BufReader::with_capacity(READ_BUFFER_BYTES, compression.create_decoder(file)?);
    let read_failure = match compression {
        Compression::None => "cannot read the file",
        _ => "the file is damaged, or not compressed as its name says",
    };
    Ok(Box::new(read_rows(input, read_failure, options)))
}

fn read_rows(
    mut input: impl BufRead,
    read_failure: &'static str,
    options: Arc<ReadOptions>,
) -> impl Iterator<Item = Result<SourceRow>> {
    let mut number = 0;
    let mut read_row = move || loop {
        number += 1;
        let mut line = Vec::new();
        let read_result = input.by_ref().take(LINE_LENGTH_MAX).read_until(b'\n', &mut line);
        let length = read_result.context(read_failure)? as u64;
        ensure!(length < LINE_LENGTH_MAX, "line {number} is longer than {LINE_LENGTH_MAX} bytes");
        if length == 0 {
            return Ok(None);
        }
        let line = str::from_utf8(&line).with_context(|| match number {
            1 => "line 1: expected JSON Lines in UTF-8, *.gz, *.zst or --format parquet".into(),
            _ => format!("line {number}"),
        })?;
        let json = line.trim_start_matches('\u{feff}').trim_end();
        if !json.is_empty() {
            return Ok(Some(SourceRow { number, cells: parse_line(json, number, &options)? }));
        }
    };
    std::iter::from_fn(move || read_row().transpose())
}

fn parse_line(json: &str, number: u64, options: &ReadOptions) -> Result<Vec<(String, Cell)>> {
    ensure!(
        number > 1 || !json.starts_with('['),
        "line 1: expected one JSON object per line; convert an array with `jq -c '.[]'`"
    );
    ensure!(json.trim_start().starts_with('{'), "line {number}: expected a JSON object");
    let json = replace_lone_surrogates(json.as_bytes());
    let mut cells = Vec::new();
    append_cells(&mut cells, "", 0, &json, options)
        .map_err(|error| anyhow!("line {number}, {error}"))?;
    Ok(cells)
}

/// Appends the members of the object `json` and of its objects, with `prefix` before their names.
/// It checks their syntax without building their values, and keeps a repeated name.
fn append_cells(
    cells: &mut Vec<(String, Cell)>,
    prefix: &str,
    depth: usize,
    json: &[u8],
    options: &ReadOptions,
) -> Result<()> {
    ensure!(depth < OBJECT_DEPTH_MAX, "key {prefix:?}: objects exceed {OBJECT_DEPTH_MAX} levels");
    let (mut deserializer, mut open_key) = (serde_json::Deserializer::from_slice(json), None);
    let members = deserializer.deserialize_map(MemberVisitor { open_key: &mut open_key });
    let members = members.and_then(|members| deserializer.end().map(|()| members));
    for (key, value) in members.map_err(|error| explain_error(&error, json, open_key))? {
        let (name, value) = (if depth == 0 { key } else { format!("{prefix}{key}") }, value.get());
        if options.is_skipped(&name) {
            continue;
        }
        let json = match value.starts_with('{') {
            true => convert_object(&name, value, options)?,
            false => Some(remove_skipped_fields(&name, value, options, depth)?),
        };
        match json {
            Some(json) => cells.push((name, Cell::Json(json))),
            None => append_cells(cells, &format!("{name}."), depth + 1, value.as_bytes(), options)?,
        }
    }
    Ok(())
}

/// `key` is the member whose value has the syntax `error`.
fn explain_error(error: &serde_json::Error, json: &[u8], key: Option<String>) -> anyhow::Error {
    let (before, after) = json.split_at(error.column().saturating_sub(1).min(json.len()));
    let message = error.to_string();
    let cause = message.rsplit_once(" at line ").map_or(&*message, |(cause, _)| cause);
    // Python writes these values by default.
    let non_finite =
        ["NaN", "Infinity"].into_iter().find(|name| after.starts_with(name.as_bytes()));
    let cause = match non_finite {
        Some(name) => {
            let sign = if before.ends_with(b"-") { "-" } else { "" };
            format!("{sign}{name} is not a JSON value; replace it with null")
        }
        None if cause == "trailing characters" && before.ends_with(b"\r") => {
            "the line ends with CR, expected LF or CRLF; convert the file with `tr '\\r' '\\n'`"
                .into()
        }
        None if error.is_eof() || cause == "trailing characters" && after.starts_with(b"{") => {
            format!("{cause}, expected one whole JSON object per line, as `jq -c .` writes")
        }
        None => cause.to_owned(),
    };
    let key = key.map(|key| format!("key {key:?}: ")).unwrap_or_default();
    anyhow!("column {}: {key}{cause}", error.column())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_bytes(input: &[u8]) -> Result<Vec<SourceRow>> {
        read_rows(input, "", Arc::default()).collect()
    }

    #[test]
    fn accepts_byte_order_mark_crlf_blank_lines_and_no_final_newline() {
        let rows = parse_bytes("\u{feff}{\"id\":1}\r\n\r\n \n{\"id\":2}".as_bytes()).unwrap();
        let create_cells = |id: &str| vec![("id".to_owned(), Cell::Json(id.into()))];
        let rows = Vec::from_iter(rows.into_iter().map(|row| (row.number, row.cells)));
        assert_eq!(rows, [(1, create_cells("1")), (4, create_cells("2"))]);
    }

    #[test]
    fn errors_name_the_line_and_the_cause() {
        for (input, expected) in [
            (&b"\n{\"id\":1,}"[..], "line 2, column 9: trailing comma"),
            (b"\n[1]", "line 2: expected a JSON object"),
            (b"\n\xff", "line 2: invalid utf-8"),
            (br#"{"id":1,"a":NaN}"#, r#"line 1, column 13: key "a": NaN is not a JSON value"#),
            (br#"{"a":[1, -Infinity]}"#, r#"line 1, column 11: key "a": -Infinity is not"#),
            (br#"{"a":{"b":Infinity}}"#, r#"line 1, column 11: key "a": Infinity is not"#),
            (b"{}\r{}", "line 1, column 4: the line ends with CR"),
            (b"{\n}", "line 1, column 1: EOF while parsing an object, expected one whole JSON"),
        ] {
            let message = format!("{:#}", parse_bytes(input).unwrap_err());
            assert!(message.starts_with(expected), "{message}");
        }
    }
}
