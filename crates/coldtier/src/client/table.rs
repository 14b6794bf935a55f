//! JSON documents as aligned text.

use std::collections::BTreeSet;

use bytesize::ByteSize;
use serde_json::Value;

const CELL_LENGTH_MAX: usize = 72;
/// Columns that come first, in this order; the others follow by name.
const LEADING_COLUMNS: [&str; 3] = ["id", "name", "$dist"];

/// Formats objects as rows under a header.
pub(super) fn format_table(objects: &[Value]) -> String {
    format_objects(objects, format_cell)
}

fn format_objects(objects: &[Value], format_cell: fn(&str, &Value) -> String) -> String {
    let names: BTreeSet<_> =
        objects.iter().filter_map(Value::as_object).flat_map(|object| object.keys()).collect();
    if names.is_empty() {
        return "(no rows)\n".to_owned();
    }
    let mut names = Vec::from_iter(names);
    names.sort_by_key(|name| {
        LEADING_COLUMNS.iter().position(|leading| leading == name).unwrap_or(usize::MAX)
    });
    let header = names.iter().map(|name| sanitize_text(name)).collect();
    let rows = objects
        .iter()
        .map(|object| names.iter().map(|name| format_cell(name, &object[name])).collect());
    align_columns(&Vec::from_iter(std::iter::once(header).chain(rows)))
}

/// Formats scalars as `path  value` lines, followed by a table for each array of objects.
pub(super) fn format_document(document: &Value) -> String {
    let (mut lines, mut tables) = (Vec::new(), String::new());
    collect_fields("", document, &mut lines, &mut tables);
    align_columns(&lines) + &tables
}

fn collect_fields(path: &str, value: &Value, lines: &mut Vec<Vec<String>>, tables: &mut String) {
    match value {
        Value::Object(fields) => {
            for (name, field) in fields {
                let separator = if path.is_empty() { "" } else { "." };
                collect_fields(
                    &format!("{path}{separator}{}", sanitize_text(name)),
                    field,
                    lines,
                    tables,
                );
            }
        }
        Value::Array(objects) if objects.iter().any(Value::is_object) => {
            tables.push_str(&format!("\n{path}:\n{}", format_objects(objects, format_quantity)));
        }
        Value::Null => {}
        _ => lines.push(vec![path.to_owned(), format_quantity(path, value)]),
    }
}

/// Formats a field of a report by the unit in its name. The name of an attribute implies no unit.
fn format_quantity(name: &str, value: &Value) -> String {
    let time = value.as_i64().and_then(chrono::DateTime::from_timestamp_millis);
    match (value.as_u64(), time) {
        (Some(count), _) if name.contains("byte") && !name.starts_with("schema.") => {
            ByteSize(count).to_string()
        }
        (_, Some(time)) if name.ends_with("_at_ms") => format!("{value} ({time})"),
        _ => format_cell(name, value),
    }
}

fn format_cell(name: &str, value: &Value) -> String {
    match (value, value.as_f64()) {
        (Value::Null, _) => String::new(),
        (Value::String(text), _) => sanitize_text(text),
        (_, Some(score)) if name == "$dist" => format!("{score:.4}"),
        _ => sanitize_text(&value.to_string()),
    }
}

/// Returns one short line, without the control characters that would command the terminal.
fn sanitize_text(text: &str) -> String {
    let words = text.split(|character: char| character.is_whitespace() || character.is_control());
    let line = Vec::from_iter(words.filter(|word| !word.is_empty())).join(" ");
    match line.char_indices().nth(CELL_LENGTH_MAX) {
        Some((offset, _)) => format!("{}…", &line[..offset]),
        None => line,
    }
}

fn align_columns(rows: &[Vec<String>]) -> String {
    let measure_column =
        |index: usize| rows.iter().map(|row| row[index].chars().count()).max().unwrap_or(0);
    let widths: Vec<_> = (0..rows.first().map_or(0, Vec::len)).map(measure_column).collect();
    let format_row = |row: &Vec<String>| {
        let line: String =
            std::iter::zip(row, &widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        format!("{}\n", line.trim_end())
    };
    rows.iter().map(format_row).collect()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn formats_scalars_and_tables_on_single_lines() {
        let document = json!({
            "cache": {"memory_bytes": 2048},
            "rows": [{"id": 10, "$dist": 0.123_456, "body": "a\n\u{1b}b"}, {"id": 2}],
        });
        let expected =
            "cache.memory_bytes  2.0 KiB\n\nrows:\nid  $dist   body\n10  0.1235  a b\n2\n";
        assert_eq!(format_document(&document), expected);
        assert_eq!(format_table(&[json!({"file_bytes": 2049})]), "file_bytes\n2049\n");
    }
}
