//! Converts Parquet values to cells.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde_json::to_string;
use serde_json::value::RawValue;

use super::numbers::FloatWidth;
use super::read_options::ReadOptions;
use super::row::Cell;

pub(super) enum ParquetValue {
    Null,
    /// A scalar as JSON text.
    Json(String),
    Decimal(String),
    Float(f64, FloatWidth),
    Binary(Vec<u8>),
    /// It is an error unless its field is skipped.
    Invalid(anyhow::Error),
    List(Vec<Self>),
    Struct(Vec<(String, Self)>),
    /// Each element is a struct of a key and a value.
    Map(Vec<Self>),
}

/// Appends the cell of the column `name`, or those of its fields if it is a struct.
pub(super) fn append_cells(
    cells: &mut Vec<(String, Cell)>,
    name: String,
    value: ParquetValue,
    options: &ReadOptions,
) -> Result<()> {
    match value {
        _ if options.is_skipped(&name) => {}
        ParquetValue::Struct(members) if options.get_declared_type(&name).is_none() => {
            for (key, member) in members {
                append_cells(cells, format!("{name}.{key}"), member, options)?;
            }
        }
        _ => {
            let encoder = CellEncoder { options, decodes_text: options.decodes_text(&name) };
            let cell =
                encoder.create_cell(&name, value).with_context(|| format!("column {name:?}"))?;
            cells.push((name, cell));
        }
    }
    Ok(())
}

struct CellEncoder<'a> {
    options: &'a ReadOptions,
    /// Whether binary values are UTF-8 text.
    decodes_text: bool,
}

impl CellEncoder<'_> {
    fn create_cell(&self, name: &str, value: ParquetValue) -> Result<Cell> {
        let is_decimal = |value: &ParquetValue| matches!(value, ParquetValue::Decimal(_));
        Ok(match value {
            ParquetValue::Binary(bytes) if !self.decodes_text => Cell::Binary(bytes),
            ParquetValue::Decimal(json) => Cell::Decimals(json),
            ParquetValue::List(ref elements) if let Some(cell) = collect_floats(elements) => cell,
            ParquetValue::List(ref elements) if elements.iter().any(is_decimal) => {
                Cell::Decimals(self.encode_json(name, value)?)
            }
            // The keys of a map are unbounded, so they do not become attributes.
            ParquetValue::Struct(_) | ParquetValue::Map(_) => {
                Cell::Json(to_string(&self.encode_json(name, value)?)?)
            }
            _ => Cell::Json(self.encode_json(name, value)?),
        })
    }

    /// `path` names `value` as `--skip-column` does.
    fn encode_json(&self, path: &str, value: ParquetValue) -> Result<String> {
        Ok(match value {
            ParquetValue::Null => "null".into(),
            ParquetValue::Json(json) | ParquetValue::Decimal(json) => json,
            ParquetValue::Float(value, width) => {
                // JSON has no NaN or infinity, and null would drop the value silently.
                ensure!(
                    value.is_finite(),
                    "value {value} is not finite; replace it with null, or add --skip-column"
                );
                to_string(&width.widen_float(value))?
            }
            ParquetValue::Binary(bytes) if self.decodes_text => {
                to_string(str::from_utf8(&bytes).context(
                    "the binary value is not UTF-8; declare bytes, or no type for base64",
                )?)?
            }
            ParquetValue::Binary(bytes) => format!("\"{}\"", BASE64_STANDARD.encode(bytes)),
            ParquetValue::Invalid(error) => bail!("{error:#}; correct it, or add --skip-column"),
            ParquetValue::List(elements) => {
                let elements = elements.into_iter().map(|element| self.encode_json(path, element));
                format!("[{}]", elements.collect::<Result<Vec<_>>>()?.join(","))
            }
            ParquetValue::Struct(members) => self.encode_object(path, members)?,
            ParquetValue::Map(entries) => {
                let members = entries.into_iter().map(|entry| self.split_entry(path, entry));
                self.encode_object(path, members.collect::<Result<_>>()?)?
            }
        })
    }

    /// The last value of a repeated key wins, as the specification requires for a map.
    fn encode_object(&self, path: &str, members: Vec<(String, ParquetValue)>) -> Result<String> {
        let mut object = BTreeMap::new();
        for (key, value) in members {
            let path = format!("{path}.{key}");
            if !self.options.is_skipped(&path) {
                object.insert(key, RawValue::from_string(self.encode_json(&path, value)?)?);
            }
        }
        Ok(to_string(&object)?)
    }

    /// A key that is no string becomes its JSON text.
    fn split_entry(&self, path: &str, entry: ParquetValue) -> Result<(String, ParquetValue)> {
        let ParquetValue::Struct(mut members) = entry else { bail!("a map's entry is damaged") };
        let (_, value) = members.remove(1);
        let key = self.encode_json(path, members.remove(0).1)?;
        Ok((serde_json::from_str(&key).unwrap_or(key), value))
    }
}

/// Returns `None` unless `elements` are one or more finite floats.
fn collect_floats(elements: &[ParquetValue]) -> Option<Cell> {
    let &ParquetValue::Float(_, width) = elements.first()? else { return None };
    let floats = elements.iter().map(|element| match element {
        ParquetValue::Float(value, _) if value.is_finite() => Some(*value),
        _ => None,
    });
    Some(Cell::Floats(floats.collect::<Option<_>>()?, width))
}
