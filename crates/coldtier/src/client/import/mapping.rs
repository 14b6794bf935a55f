//! Converts the rows of a file to the rows of a write.

use std::borrow::Cow;
use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use serde_json::Value;
use serde_json::value::RawValue;

use super::numbers::NumberForm;
use super::row::{Cell, ListShape, SourceRow, classify_list};
use super::vectors::{VectorType, encode_api_vector};
use crate::client::parse_json;

pub(super) const ID_ATTRIBUTE: &str = "id";

pub(super) enum Conversion {
    Vector(VectorType),
    Attribute {
        /// `[]` and lists of nulls become JSON text, as lists of objects always do.
        is_text: bool,
        number_form: Option<NumberForm>,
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
    /// Equal for all spellings of `id`, once the row is in a batch.
    pub(super) id_hash: u64,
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
        Ok(match self.conversions.get(attribute) {
            _ if cell.is_null() => "null".into(),
            Some(Conversion::Vector(vector_type)) => {
                encode_api_vector(&vector_type.read_vector(&cell)?)
            }
            Some(&Conversion::Attribute { is_text, number_form }) => {
                convert_attribute(&cell.to_json()?, is_text, number_form)?.into_owned()
            }
            None => bail!("the file has changed during the import"),
        })
    }
}

/// Applies the fields of [`Conversion::Attribute`] to `json`.
pub(super) fn convert_attribute(
    json: &str,
    is_text: bool,
    number_form: Option<NumberForm>,
) -> Result<Cow<'_, str>> {
    Ok(match (classify_list(json), number_form) {
        (Some(ListShape::Empty), _) if is_text => r#""[]""#.into(),
        (Some(ListShape::Objects | ListShape::Nulls), _) if is_text => {
            serde_json::to_string(json)?.into()
        }
        (Some(ListShape::Other), Some(form)) => {
            let elements: Vec<&RawValue> = serde_json::from_str(json)?;
            let elements = elements.iter().map(|element| form.convert_scalar(element.get()));
            format!("[{}]", Vec::from_iter(elements).join(",")).into()
        }
        (None, Some(form)) => form.convert_scalar(json),
        _ => json.into(),
    })
}
