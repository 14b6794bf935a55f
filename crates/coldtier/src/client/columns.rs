//! Maps the columns of a file to the id, the vectors and the other attributes of a row.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use coldtier_server::DOCUMENT_BYTES_MAX;
use serde_json::Value;
use serde_json::value::RawValue;

use super::format::{Cell, SourceRow};
use super::json_lines::parse_cells;
use super::parse_json;

const ID_ATTRIBUTE: &str = "id";
/// The attribute that is a vector in every schema.
const VECTOR_ATTRIBUTE: &str = "vector";
/// A list of floats of this length is taken as a vector, whatever its name.
const DETECTED_DIMENSION_COUNT_MIN: usize = 64;

#[derive(clap::Args)]
pub(super) struct ColumnMapping {
    /// Column that holds the id.
    #[arg(long, value_name = "NAME", default_value = ID_ATTRIBUTE)]
    id_column: String,
    /// Column to leave out, or a field of one such as metadata.raw. May be repeated.
    #[arg(long = "skip-column", value_name = "NAME")]
    pub(super) skipped_columns: Vec<String>,
    /// Column of vectors, if it is neither declared nor detected. May be repeated.
    #[arg(long = "vector-column", value_name = "NAME")]
    vector_columns: Vec<String>,
}

/// An element has at least 2 bytes, so the short lists of a row, or the lists of a patch, are within
/// the values of one write.
const SHORT_LIST_BYTES_MAX: usize = 1 << 10;
const PATCH_BYTES_MAX: usize = 4 << 20;

/// The base64 of any vector is shorter, so it stays in the upsert.
const SHORT_STRING_BYTES_MAX: usize = 64 << 10;

/// No UUID or datetime has a longer text.
const PARSED_TEXT_BYTES_MAX: usize = 64;

/// A row as the API takes it.
#[derive(Default)]
pub(super) struct MappedRow {
    pub(super) number: u64,
    pub(super) progress: u64,
    pub(super) id: Value,
    /// A JSON object.
    pub(super) json: String,
    /// The columns whose value is a list of objects.
    pub(super) object_list_names: Vec<String>,
    /// The columns whose value is `[]` or a list of nulls, with its range in `json`.
    empty_lists: Vec<(String, Range<usize>)>,
    /// The columns whose list of nulls was left out of `json`, with its text.
    pub(super) deferred_null_lists: Vec<(String, String)>,
}

impl MappedRow {
    /// Returns the columns whose value is still a list of nulls.
    pub(super) fn list_null_lists(&self) -> impl Iterator<Item = &String> {
        let lists = self.empty_lists.iter().filter(|(_, range)| range.len() > "[]".len());
        lists.map(|(name, _)| name)
    }

    /// Replaces the lists of nulls of `columns` with `null`. It must precede [`Self::quote_empty_lists`].
    pub(super) fn defer_null_lists(&mut self, columns: &BTreeSet<String>) {
        let deferred = (self.empty_lists)
            .extract_if(.., |(name, range)| range.len() > "[]".len() && columns.contains(name));
        for (name, range) in deferred {
            self.deferred_null_lists.push((name, self.json[range.clone()].to_owned()));
            // The padding keeps the other ranges valid.
            self.json.replace_range(
                range.clone(),
                &("null".to_owned() + &" ".repeat(range.len() - "null".len())),
            );
        }
    }

    /// Turns the empty lists of `text_columns` into JSON text, like their lists of objects.
    pub(super) fn quote_empty_lists(&mut self, text_columns: &BTreeSet<String>) {
        let quoted = self.empty_lists.extract_if(.., |(name, _)| text_columns.contains(name));
        for (_, range) in Vec::from_iter(quoted).into_iter().rev() {
            let text = Value::from(&self.json[range.clone()]).to_string();
            self.json.replace_range(range, &text);
        }
    }

    /// Returns the JSON objects of an upsert without the long values, and of the patches that add them.
    pub(super) fn split_long_values(&self) -> Result<Vec<String>> {
        let values: BTreeMap<String, &RawValue> = serde_json::from_str(&self.json)?;
        let id = (ID_ATTRIBUTE.to_owned(), values[ID_ATTRIBUTE]);
        let (mut parts, mut patch_bytes) = (vec![BTreeMap::new()], PATCH_BYTES_MAX);
        for (name, value) in values {
            let size = value.get().len();
            let is_list = value.get().starts_with('[');
            if size <= if is_list { SHORT_LIST_BYTES_MAX } else { SHORT_STRING_BYTES_MAX } {
                parts[0].insert(name, value);
                continue;
            }
            patch_bytes += size;
            if patch_bytes > PATCH_BYTES_MAX {
                parts.push(BTreeMap::from([id.clone()]));
                patch_bytes = size;
            }
            parts.last_mut().expect("it starts with the upsert").insert(name, value);
        }
        parts.iter().map(|part| Ok(serde_json::to_string(part)?)).collect()
    }

    /// Returns the columns whose value is still `[]`.
    pub(super) fn list_empty_lists(&self) -> impl Iterator<Item = &str> {
        let lists = self.empty_lists.iter().filter(|(_, range)| range.len() == "[]".len());
        lists.map(|(name, _)| name.as_str())
    }
}

impl ColumnMapping {
    /// Adds the vector columns among `declared_types` and those that `sample` suggests. Returns the
    /// dimension count of each one that needs a declaration.
    pub(super) fn detect_vector_columns<'a>(
        &mut self,
        sample: impl Iterator<Item = &'a SourceRow>,
        declared_types: &BTreeMap<&str, &str>,
    ) -> Result<BTreeMap<String, usize>> {
        let mut lists_by_name = BTreeMap::<&String, Vec<_>>::new();
        for (name, cell) in sample.flat_map(|row| &row.cells) {
            if !declared_types.contains_key(name.as_str()) && !self.skipped_columns.contains(name) {
                lists_by_name.entry(name).or_default().extend(cell.parse_vector());
            }
        }
        let mut detected = BTreeMap::new();
        for (name, lists) in lists_by_name {
            let Some(length) = lists.first().map(Vec::len) else { continue };
            let has_vector_name =
                ["embedding", "vector"].iter().any(|word| name.to_lowercase().contains(word));
            let has_vector_values = length >= DETECTED_DIMENSION_COUNT_MIN
                && lists.iter().flatten().any(|element| element.fract() != 0.0);
            let is_detected = (has_vector_name || has_vector_values)
                && lists.iter().all(|list| list.len() == length);
            if name != VECTOR_ATTRIBUTE && (is_detected || self.vector_columns.contains(name)) {
                detected.insert(name.clone(), length);
            }
        }
        let declared = declared_types
            .iter()
            .filter(|(_, name)| name.starts_with('[') && !name.starts_with("[]"));
        let declared = declared.map(|(name, _)| *name).chain([VECTOR_ATTRIBUTE]).map(str::to_owned);
        let names = Vec::from_iter(declared.chain(detected.keys().cloned()));
        for name in &self.vector_columns {
            ensure!(
                names.contains(name),
                "--vector-column {name:?} has another declared type, or no list of numbers in the first rows"
            );
        }
        self.vector_columns = names;
        Ok(detected)
    }

    pub(super) fn map_row(&self, row: SourceRow) -> Result<MappedRow> {
        let SourceRow { number, progress, cells } = row;
        let mut row = MappedRow { number, progress, ..MappedRow::default() };
        for (name, cell) in cells {
            self.append_cell(&mut row, &name, cell).with_context(|| format!("column {name:?}"))?;
        }
        ensure!(
            !row.id.is_null(),
            "column {:?} is absent or null; --id-column names the column of ids",
            self.id_column
        );
        row.json.push('}');
        Ok(row)
    }

    /// The fields of an object become attributes, and a list of objects becomes its JSON text.
    fn append_cell(&self, row: &mut MappedRow, name: &str, cell: Cell) -> Result<()> {
        let is_listed = |names: &[String]| names.iter().any(|listed| listed == name);
        if is_listed(&self.skipped_columns) {
            return Ok(());
        }
        // An invalid vector is left to the node, which names the cause.
        let vector = is_listed(&self.vector_columns).then(|| cell.parse_vector()).flatten();
        let json = match (vector, cell) {
            (Some(vector), _) => encode_vector(&vector),
            (None, Cell::Floats(elements)) => serde_json::to_string(&elements)?,
            (None, Cell::Json(json)) if json.starts_with('{') => {
                // Unlike `parse_cells`, this bounds the depth, and so the recursion.
                parse_json(&json)?;
                let append_field =
                    |(field, cell)| self.append_cell(row, &format!("{name}.{field}"), cell);
                return parse_cells(json.as_bytes())?.into_iter().try_for_each(append_field);
            }
            (None, Cell::Json(json)) if is_object_list(&json) => {
                row.object_list_names.push(name.to_owned());
                serde_json::to_string(&json)?
            }
            (None, Cell::Json(json)) if json.strip_prefix('[').map(str::trim) == Some("]") => {
                "[]".into()
            }
            (None, Cell::Json(json)) => json,
        };
        let is_id = name == self.id_column;
        ensure!(
            is_id || name != ID_ATTRIBUTE,
            "it conflicts with --id-column; add --skip-column id"
        );
        if is_id {
            row.id = parse_json(&json)?;
        }
        let key = serde_json::to_string(if is_id { ID_ATTRIBUTE } else { name })?;
        row.json.extend([if row.json.is_empty() { "{" } else { "," }, &key, ":"]);
        if json == "[]" || is_null_list(&json) {
            row.empty_lists.push((name.to_owned(), row.json.len()..row.json.len() + json.len()));
        }
        row.json.push_str(&json);
        Ok(())
    }
}

impl Cell {
    /// Returns `None` unless this is a list of one or more finite numbers.
    fn parse_vector(&self) -> Option<Vec<f32>> {
        let vector: Vec<f32> = match self {
            Self::Floats(elements) => elements.iter().map(|&element| element as f32).collect(),
            Self::Json(json) => {
                let elements = json.strip_prefix('[')?.strip_suffix(']')?.split(',');
                elements.map(|element| element.trim_ascii().parse().ok()).collect::<Option<_>>()?
            }
        };
        (!vector.is_empty() && vector.iter().all(|element| element.is_finite())).then_some(vector)
    }
}

/// Fails if the `parts` from [`MappedRow::split_long_values`] cannot fit one document.
pub(super) fn check_document_size(parts: &[String]) -> Result<()> {
    // Invalid JSON is left to the node.
    let parts = parts.iter().filter_map(|part| parse_json(part).ok());
    let size: usize = parts.map(|part| compute_minimum_size(&part)).sum();
    ensure!(
        size <= DOCUMENT_BYTES_MAX,
        "the document has at least {size} bytes, expected at most {DOCUMENT_BYTES_MAX}"
    );
    Ok(())
}

/// Returns a lower bound of the size of `value` in a document, for any type of its attribute.
fn compute_minimum_size(value: &Value) -> usize {
    match value {
        Value::Null => 0,
        Value::Bool(_) => 1,
        Value::Number(_) => 8,
        Value::String(text) => {
            let decoded_size = text.trim_end_matches('=').len() * 3 / 4;
            if text.len() <= PARSED_TEXT_BYTES_MAX { decoded_size.min(8) } else { decoded_size }
        }
        Value::Array(elements) => elements.iter().map(compute_minimum_size).sum(),
        Value::Object(row) => (row.iter())
            .filter(|(name, _)| *name != ID_ATTRIBUTE)
            .map(|(_, value)| compute_minimum_size(value))
            .sum(),
    }
}

fn is_object_list(json: &str) -> bool {
    json.strip_prefix('[').is_some_and(|elements| {
        let first = elements.split(',').map(str::trim).find(|element| *element != "null");
        first.is_some_and(|element| element.starts_with('{'))
    })
}

pub(super) fn is_null_list(json: &str) -> bool {
    let elements = json.strip_prefix('[').and_then(|json| json.strip_suffix(']'));
    elements.is_some_and(|elements| elements.split(',').all(|element| element.trim() == "null"))
}

/// Returns a JSON string in base64, which is a quarter as long as the decimal form.
fn encode_vector(vector: &[f32]) -> String {
    let bytes = Vec::from_iter(vector.iter().map(|element| element.to_le_bytes()));
    format!("\"{}\"", BASE64_STANDARD.encode(bytes.as_flattened()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn map_line(line: &str) -> Result<String> {
        Ok(parse_row(line)?.json)
    }

    fn parse_row(line: &str) -> Result<MappedRow> {
        let mapping = ColumnMapping {
            id_column: ID_ATTRIBUTE.into(),
            skipped_columns: Vec::new(),
            vector_columns: vec![VECTOR_ATTRIBUTE.into()],
        };
        let row = SourceRow { number: 1, progress: 0, cells: parse_cells(line.as_bytes())? };
        mapping.map_row(row)
    }

    #[test]
    fn a_list_of_nulls_is_text_in_a_column_of_object_lists() {
        let mut row = parse_row(r#"{"id":1,"a":[null, null],"b":[],"c":[null],"d":[]}"#).unwrap();
        row.quote_empty_lists(&["a".into(), "b".into()].into());
        assert_eq!(row.json, r#"{"id":1,"a":"[null, null]","b":"[]","c":[null],"d":[]}"#);
        assert_eq!(Vec::from_iter(row.list_empty_lists()), ["d"]);
    }

    #[test]
    fn only_a_valid_vector_is_encoded() {
        let json = map_line(r#"{"a":[1, -2e0],"vector": [1, -2e0] ,"id":1}"#).unwrap();
        assert_eq!(json, r#"{"a":[1, -2e0],"vector":"AACAPwAAAMA=","id":1}"#);
        for vector in ["[]", "[[1,2]]", r#"["1"]"#, "[1,null]", "[1e39]", "null", r#""[1]""#] {
            let json = format!(r#"{{"id":1,"vector":{vector}}}"#);
            assert_eq!(map_line(&json).unwrap(), json);
        }
    }

    #[test]
    fn a_row_needs_an_id() {
        let error = map_line(r#"{"text":1}"#).unwrap_err();
        assert!(error.to_string().starts_with(r#"column "id" is absent"#), "{error}");
    }
}
