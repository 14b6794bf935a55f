//! Reading JSON Lines.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use serde_json::Value;
use serde_json::value::RawValue;

use super::format::{RowSource, STANDARD_STREAM, SourceRow, encode_vector};

/// Twice the largest document, so that a file without line breaks is not read into memory.
const LINE_LENGTH_MAX: u64 = 128 << 20;
const READ_BUFFER_BYTES: usize = 256 << 10;

/// Parsing into this checks the whole line's syntax without building its values.
#[derive(serde::Deserialize)]
struct RowFields<'a> {
    id: Value,
    #[serde(borrow)]
    vector: Option<&'a RawValue>,
}

pub(super) fn open_source(path: &Path) -> Result<RowSource> {
    let (input, progress_length): (Box<dyn Read + Send>, _) = if path == STANDARD_STREAM {
        (Box::new(io::stdin()), None)
    } else {
        let file = File::open(path)?;
        let length = file.metadata()?.len();
        (Box::new(file), (length > 0).then_some(length))
    };
    Ok(RowSource {
        rows: Box::new(read_rows(BufReader::with_capacity(READ_BUFFER_BYTES, input))),
        progress_length,
        schema: None,
    })
}

fn read_rows(mut input: impl BufRead) -> impl Iterator<Item = Result<SourceRow>> {
    let (mut number, mut progress) = (0, 0);
    let mut read_row = move || loop {
        number += 1;
        let mut line = String::new();
        let read_result = input.by_ref().take(LINE_LENGTH_MAX).read_line(&mut line);
        let length = read_result.with_context(|| match number {
            1 => "line 1: expected uncompressed JSON Lines in UTF-8, or --format parquet".into(),
            _ => format!("line {number}"),
        })? as u64;
        ensure!(length < LINE_LENGTH_MAX, "line {number} is longer than {LINE_LENGTH_MAX} bytes");
        if length == 0 {
            return Ok(None);
        }
        progress += length;
        let json = line.trim_start_matches('\u{feff}').trim_end();
        if !json.is_empty() {
            let (id, json) = parse_line(json, number)?;
            return Ok(Some(SourceRow { number, progress, id, json }));
        }
    };
    std::iter::from_fn(move || read_row().transpose())
}

/// Returns the id, and the row with its vector in base64. An invalid vector is left to the node.
fn parse_line(json: &str, line_number: u64) -> Result<(Value, String)> {
    ensure!(
        line_number > 1 || !json.starts_with('['),
        "line 1: expected one JSON object per line; convert an array with `jq -c '.[]'`"
    );
    ensure!(json.trim_start().starts_with('{'), "line {line_number}: expected a JSON object");
    let RowFields { id, vector } = serde_json::from_str(json).map_err(|error| {
        let message = error.to_string();
        let cause = message.rsplit_once(" at line ").map_or(&*message, |(cause, _)| cause);
        anyhow!("line {line_number}, column {}: {cause}", error.column())
    })?;
    let compact_json = vector.and_then(|vector| replace_vector(json, vector.get()));
    Ok((id, compact_json.unwrap_or_else(|| json.to_owned())))
}

/// `vector` is a slice of `json`.
fn replace_vector(json: &str, vector: &str) -> Option<String> {
    let elements = vector.strip_prefix('[')?.strip_suffix(']')?.split(',');
    let encoded = encode_vector(elements.map(|element| element.trim_ascii().parse().ok()))?;
    let start = vector.as_ptr().addr() - json.as_ptr().addr();
    Some([&json[..start], "\"", &encoded, "\"", &json[start + vector.len()..]].concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_bytes(input: &[u8]) -> Result<Vec<(u64, String)>> {
        read_rows(input).map(|row| row.map(|row| (row.number, row.json))).collect()
    }

    #[test]
    fn accepts_byte_order_mark_crlf_blank_lines_and_no_final_newline() {
        let rows = parse_bytes("\u{feff}{\"id\":1}\r\n\r\n \n{\"id\":2}".as_bytes()).unwrap();
        assert_eq!(rows, [(1, r#"{"id":1}"#.into()), (4, r#"{"id":2}"#.into())]);
    }

    #[test]
    fn only_a_valid_vector_is_encoded() {
        let (_, json) = parse_line(r#"{"a":[1, -2e0],"vector": [1, -2e0] ,"id":1}"#, 1).unwrap();
        assert_eq!(json, r#"{"a":[1, -2e0],"vector": "AACAPwAAAMA=" ,"id":1}"#);
        for vector in ["[]", "[[1,2]]", r#"["1"]"#, "[1,null]", "[1e39]", "null", r#""[1]""#] {
            let json = format!(r#"{{"id":1,"vector":{vector}}}"#);
            assert_eq!(parse_line(&json, 1).unwrap().1, json);
        }
    }

    #[test]
    fn errors_name_the_line() {
        for (input, expected) in [
            (&b"\n{\"id\":1,}"[..], "line 2, column 9: trailing comma"),
            (b"\n{\"text\":1}", "line 2, column 10: missing field `id`"),
            (b"\n[1]", "line 2: expected a JSON object"),
            (b"\n\xff", "line 2: stream did not contain valid UTF-8"),
        ] {
            assert_eq!(format!("{:#}", parse_bytes(input).unwrap_err()), expected);
        }
    }
}
