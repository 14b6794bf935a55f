//! Reading Parquet rows as JSON.

use std::collections::HashMap;
use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use parquet::basic::{LogicalType, TimeUnit};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::{Field, Row};
use serde_json::{Map, Value};

use super::format::{
    RowSource, SCHEMA_METADATA_KEY, STANDARD_STREAM, SourceRow, VECTOR_ATTRIBUTE, encode_vector,
};

/// The logical type of each column's values. A [`Field`] does not carry it, and presents nanosecond
/// timestamps as integers and UUIDs as bytes.
type LogicalTypes = HashMap<String, LogicalType>;

pub(super) fn open_source(path: &Path) -> Result<RowSource> {
    ensure!(path != STANDARD_STREAM, "Parquet cannot be read from standard input");
    ensure!(!path.is_dir(), "it is a directory; import each of its files");
    let reader = SerializedFileReader::new(File::open(path)?)?;
    let metadata = reader.metadata().file_metadata();
    let progress_length = metadata.num_rows().try_into().ok();
    let schema = (metadata.key_value_metadata().into_iter().flatten())
        .find(|entry| entry.key == SCHEMA_METADATA_KEY)
        .and_then(|entry| entry.value.as_deref().map(serde_json::from_str))
        .transpose()
        .with_context(|| format!("metadata {SCHEMA_METADATA_KEY} is not JSON"))?;
    let logical_types: LogicalTypes = (metadata.schema_descr().columns().iter())
        .filter_map(|column| {
            Some((column.path().parts().first()?.clone(), column.logical_type_ref()?.clone()))
        })
        .collect();
    let rows = (1..).zip(reader).map(move |(number, row)| {
        let row = row.map_err(anyhow::Error::from);
        row.and_then(|row| convert_row(number, &row, &logical_types))
            .with_context(|| format!("row {number}"))
    });
    Ok(RowSource { rows: Box::new(rows), progress_length, schema })
}

fn convert_row(number: u64, row: &Row, logical_types: &LogicalTypes) -> Result<SourceRow> {
    let mut object = Map::new();
    for (name, field) in row.get_column_iter().filter(|(_, field)| **field != Field::Null) {
        let vector = (name == VECTOR_ATTRIBUTE).then(|| convert_vector(field)).flatten();
        let value = vector.map_or_else(|| convert_field(field, logical_types.get(name)), Ok);
        object.insert(name.clone(), value.with_context(|| format!("column {name:?}"))?);
    }
    let id = object.get("id").context("column \"id\" is absent or null")?.clone();
    Ok(SourceRow { number, progress: number, id, json: Value::Object(object).to_string() })
}

/// Returns `None` unless `field` is a list of finite floats.
fn convert_vector(field: &Field) -> Option<Value> {
    let Field::ListInternal(list) = field else { return None };
    let elements = list.elements().iter().map(|element| match *element {
        Field::Float16(value) => Some(value.to_f32()),
        Field::Float(value) => Some(value),
        Field::Double(value) => Some(value as f32),
        _ => None,
    });
    encode_vector(elements).map(Value::String)
}

fn convert_field(field: &Field, logical_type: Option<&LogicalType>) -> Result<Value> {
    Ok(match field {
        Field::Null => Value::Null,
        Field::Bool(value) => (*value).into(),
        Field::Byte(value) => (*value).into(),
        Field::Short(value) => (*value).into(),
        Field::Int(value) => (*value).into(),
        Field::Long(value) => match logical_type {
            Some(LogicalType::Timestamp(timestamp)) if timestamp.unit == TimeUnit::NANOS => {
                convert_timestamp(value.div_euclid(1_000_000))?
            }
            Some(LogicalType::Time(_)) => bail!("value {value} is a time of day, without a date"),
            _ => (*value).into(),
        },
        Field::UByte(value) => (*value).into(),
        Field::UShort(value) => (*value).into(),
        Field::UInt(value) => (*value).into(),
        Field::ULong(value) => (*value).into(),
        Field::Float16(value) => convert_float(value.to_f64())?,
        Field::Float(value) => convert_float((*value).into())?,
        Field::Double(value) => convert_float(*value)?,
        Field::Str(value) => value.as_str().into(),
        Field::Bytes(value) if logical_type == Some(&LogicalType::Uuid) => {
            uuid::Uuid::from_slice(value.data())?.to_string().into()
        }
        Field::Bytes(value) => BASE64_STANDARD.encode(value.data()).into(),
        Field::Date(days) => convert_timestamp(i64::from(*days) * 86_400_000)?,
        Field::TimestampMillis(value) => convert_timestamp(*value)?,
        Field::TimestampMicros(value) => convert_timestamp(value.div_euclid(1000))?,
        Field::ListInternal(list) => list
            .elements()
            .iter()
            .map(|element| convert_field(element, logical_type))
            .collect::<Result<_>>()?,
        Field::Decimal(_) => bail!("value {field} is a decimal; cast it to a float or a string"),
        _ => bail!("value {field} is not a number, string, timestamp or list of those"),
    })
}

/// JSON has no NaN or infinity, and writing null instead would drop the value silently.
fn convert_float(value: f64) -> Result<Value> {
    ensure!(value.is_finite(), "value {value} is not finite");
    Ok(value.into())
}

fn convert_timestamp(milliseconds: i64) -> Result<Value> {
    let time = chrono::DateTime::from_timestamp_millis(milliseconds);
    let time = time.with_context(|| format!("timestamp {milliseconds} ms is out of range"))?;
    Ok(time.to_rfc3339_opts(chrono::SecondsFormat::Millis, true).into())
}
