//! Reading JSON Lines.

use std::fmt;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use coldtier_server::api::{BODY_BYTES_MAX, replace_lone_surrogates};
use serde::Deserializer;
use serde::de::{MapAccess, Visitor};
use serde_json::value::RawValue;

use super::compression::Compression;
use super::format::{Cell, RowSource, STANDARD_STREAM, SourceRow};

/// Exceeds a document of 64 MiB whose every byte is escaped. A file without line breaks is not read
/// into memory.
const LINE_LENGTH_MAX: u64 = 2 * BODY_BYTES_MAX as u64;
const READ_BUFFER_BYTES: usize = 256 << 10;

pub(super) fn open_source(path: &Path) -> Result<RowSource> {
    let (input, progress_length): (Box<dyn Read + Send>, _) = if path == STANDARD_STREAM {
        (Box::new(io::stdin()), None)
    } else {
        let mut file = File::open(path)?;
        let length = file.metadata()?.len();
        let compression = Compression::infer_from_path(path);
        // The checksum is at the end, so rows that are imported before it may be wrong.
        if length > 0 && compression != Compression::None {
            io::copy(&mut compression.create_decoder(file.try_clone()?)?, &mut io::sink())
                .context("the file is damaged, or not compressed as its name says")?;
            file.rewind()?;
        }
        let has_length = length > 0 && compression == Compression::None;
        (compression.create_decoder(file)?, has_length.then_some(length))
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
            1 => "line 1: expected JSON Lines in UTF-8, *.gz, *.zst or --format parquet".into(),
            _ => format!("line {number}"),
        })? as u64;
        ensure!(length < LINE_LENGTH_MAX, "line {number} is longer than {LINE_LENGTH_MAX} bytes");
        if length == 0 {
            return Ok(None);
        }
        progress += length;
        let json = line.trim_start_matches('\u{feff}').trim_end();
        if !json.is_empty() {
            let cells = parse_line(json, number)?;
            return Ok(Some(SourceRow { number, progress, cells }));
        }
    };
    std::iter::from_fn(move || read_row().transpose())
}

fn parse_line(json: &str, line_number: u64) -> Result<Vec<(String, Cell)>> {
    ensure!(
        line_number > 1 || !json.starts_with('['),
        "line 1: expected one JSON object per line; convert an array with `jq -c '.[]'`"
    );
    ensure!(json.trim_start().starts_with('{'), "line {line_number}: expected a JSON object");
    parse_cells(&replace_lone_surrogates(json.as_bytes())).map_err(|error| {
        let message = error.to_string();
        let cause = message.rsplit_once(" at line ").map_or(&*message, |(cause, _)| cause);
        anyhow!("line {line_number}, column {}: {cause}", error.column())
    })
}

/// Splits a JSON object into its members. It checks their syntax without building their values.
pub(super) fn parse_cells(json: &[u8]) -> serde_json::Result<Vec<(String, Cell)>> {
    let mut deserializer = serde_json::Deserializer::from_slice(json);
    let cells = deserializer.deserialize_map(CellVisitor)?;
    deserializer.end().map(|()| cells)
}

/// Keeps a repeated name, which the node then refuses.
struct CellVisitor;

impl<'de> Visitor<'de> for CellVisitor {
    type Value = Vec<(String, Cell)>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut cells = Vec::new();
        while let Some((name, value)) = map.next_entry::<String, &RawValue>()? {
            cells.push((name, Cell::Json(value.get().to_owned())));
        }
        Ok(cells)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_bytes(input: &[u8]) -> Result<Vec<SourceRow>> {
        read_rows(input).collect()
    }

    #[test]
    fn accepts_byte_order_mark_crlf_blank_lines_and_no_final_newline() {
        let rows = parse_bytes("\u{feff}{\"id\":1}\r\n\r\n \n{\"id\":2}".as_bytes()).unwrap();
        let create_cells = |id: &str| vec![("id".to_owned(), Cell::Json(id.into()))];
        let rows = Vec::from_iter(rows.into_iter().map(|row| (row.number, row.cells)));
        assert_eq!(rows, [(1, create_cells("1")), (4, create_cells("2"))]);
    }

    #[test]
    fn errors_name_the_line() {
        for (input, expected) in [
            (&b"\n{\"id\":1,}"[..], "line 2, column 9: trailing comma"),
            (b"\n[1]", "line 2: expected a JSON object"),
            (b"\n\xff", "line 2: stream did not contain valid UTF-8"),
        ] {
            assert_eq!(format!("{:#}", parse_bytes(input).unwrap_err()), expected);
        }
    }
}
