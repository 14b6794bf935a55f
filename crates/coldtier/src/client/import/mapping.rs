//! Converts the rows of a file to the rows of a write.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use serde_json::Value;
use serde_json::value::RawValue;

use super::row::{Cell, ListShape, SourceRow, classify_list};
use super::vectors::{VectorType, encode_api_vector};
use crate::client::parse_json;

pub(super) const ID_ATTRIBUTE: &str = "id";

pub(super) enum Conversion {
    Vector(VectorType),
    Attribute {
        /// `[]` and lists of nulls become JSON text, as lists of objects always do.
        is_text: bool,
        /// Numbers become strings of their digits.
        quotes_numbers: bool,
    },
}

pub(super) struct RowMapping {
    pub(super) id_column: String,
    /// By attribute name. A column without an entry has only nulls.
    pub(super) conversions: BTreeMap<String, Conversion>,
}

/// A row as the API takes it.
#[derive(Default)]
pub(super) struct MappedRow {
    pub(super) number: u64,
    pub(super) id: Value,
    /// A JSON object.
    pub(super) json: String,
}

impl RowMapping {
    pub(super) fn map_row(&self, source_row: SourceRow) -> Result<MappedRow> {
        let mut row = MappedRow { number: source_row.number, ..MappedRow::default() };
        for (name, cell) in source_row.cells {
            let attribute = if name == self.id_column { ID_ATTRIBUTE } else { &name };
            let json =
                self.convert_cell(attribute, cell).with_context(|| format!("column {name:?}"))?;
            if attribute == ID_ATTRIBUTE {
                row.id = parse_json(&json)?;
            }
            let key = serde_json::to_string(attribute)?;
            row.json.extend([if row.json.is_empty() { "{" } else { "," }, &key, ":", &json]);
        }
        row.json.push('}');
        Ok(row)
    }

    fn convert_cell(&self, attribute: &str, cell: Cell) -> Result<String> {
        let (is_text, quotes_numbers) = match self.conversions.get(attribute) {
            _ if cell.is_null() => return cell.into_json(),
            Some(Conversion::Vector(vector_type)) => {
                return Ok(encode_api_vector(&vector_type.read_vector(&cell)?));
            }
            Some(&Conversion::Attribute { is_text, quotes_numbers }) => (is_text, quotes_numbers),
            None => anyhow::bail!("the file has changed during the import"),
        };
        let json = cell.into_json()?;
        Ok(match classify_list(&json) {
            Some(ListShape::Empty) if is_text => r#""[]""#.into(),
            Some(ListShape::Objects | ListShape::Nulls) if is_text => serde_json::to_string(&json)?,
            Some(ListShape::Other) if quotes_numbers => {
                let elements: Vec<&RawValue> = serde_json::from_str(&json)?;
                let elements = elements.iter().map(|element| quote_number(element.to_string()));
                format!("[{}]", Vec::from_iter(elements).join(","))
            }
            None if quotes_numbers => quote_number(json),
            _ => json,
        })
    }
}

/// Returns the JSON value `json`, as a string if it is a number.
fn quote_number(json: String) -> String {
    let is_number = json.starts_with(|start: char| start == '-' || start.is_ascii_digit());
    if is_number { format!("\"{json}\"") } else { json }
}
