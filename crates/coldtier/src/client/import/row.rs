//! A row as a file has it.

use std::borrow::Cow;

use anyhow::Result;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;

use super::numbers::FloatWidth;

pub(super) type Rows = Box<dyn Iterator<Item = Result<SourceRow>> + Send>;

#[derive(Debug)]
pub(super) struct SourceRow {
    /// The line or row number, from 1.
    pub(super) number: u64,
    /// A field of an object or struct is a column such as `metadata.path`. Skipped columns are absent.
    pub(super) cells: Vec<(String, Cell)>,
}

impl SourceRow {
    /// Returns an upper bound on the length of the values as JSON.
    pub(super) fn estimate_json_bytes(&self) -> usize {
        let measure_cell = |cell: &Cell| match cell {
            Cell::Json(json) | Cell::Decimals(json) => json.len(),
            Cell::Floats(elements, _) => elements.len() * "-1.2345678901234567e-100,".len(),
            Cell::Binary(bytes) => bytes.len().div_ceil(3) * 4,
        };
        self.cells.iter().map(|(_, cell)| measure_cell(cell)).sum()
    }
}

/// The value of one column in a row.
#[derive(Debug, PartialEq)]
pub(super) enum Cell {
    /// Any value but an object, as JSON text.
    Json(String),
    /// A decimal or a list of decimals as JSON text, whose every digit is significant.
    Decimals(String),
    /// One or more finite floats, which are not formatted as text if they are a vector.
    Floats(Vec<f64>, FloatWidth),
    Binary(Vec<u8>),
}

impl Cell {
    pub(super) fn get_json(&self) -> Option<&str> {
        match self {
            Self::Json(json) | Self::Decimals(json) => Some(json),
            Self::Floats(..) | Self::Binary(_) => None,
        }
    }

    pub(super) fn is_null(&self) -> bool {
        self.get_json() == Some("null")
    }

    /// Returns the JSON text of the value as an attribute that is not a vector.
    pub(super) fn to_json(&self) -> Result<Cow<'_, str>> {
        Ok(match self {
            Self::Json(json) | Self::Decimals(json) => json.into(),
            Self::Floats(elements, width) => {
                let elements = elements.iter().map(|element| width.widen_float(*element));
                serde_json::to_string(&Vec::from_iter(elements))?.into()
            }
            Self::Binary(bytes) => format!("\"{}\"", BASE64_STANDARD.encode(bytes)).into(),
        })
    }
}

/// What the schema of a file says about a column.
pub(super) struct ColumnType {
    /// The attribute type of its lists, which `[]` does not show.
    pub(super) list_type: Option<String>,
    /// Whether it has binary values that become base64.
    pub(super) has_base64: bool,
}

/// The lists that are not stored as arrays, or not in every column.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum ListShape {
    Empty,
    Nulls,
    /// Its first element that is not null is an object.
    Objects,
    Other,
}

/// Returns `None` unless `json` is a list.
pub(super) fn classify_list(json: &str) -> Option<ListShape> {
    let elements = json.strip_prefix('[')?.strip_suffix(']')?;
    let first = elements.split(',').map(str::trim).find(|element| *element != "null");
    Some(match first {
        None => ListShape::Nulls,
        Some("") => ListShape::Empty,
        Some(element) if element.starts_with('{') => ListShape::Objects,
        Some(_) => ListShape::Other,
    })
}

/// Returns the start of `text`, for a message.
pub(super) fn truncate_text(text: &str) -> String {
    const LENGTH_MAX: usize = 48;
    match text.char_indices().nth(LENGTH_MAX) {
        Some((offset, _)) => format!("{}…", &text[..offset]),
        None => text.to_owned(),
    }
}
