//! Reading Parquet rows as JSON.

use std::fs::File;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use chrono::{NaiveTime, TimeDelta};
use parquet::basic::{ConvertedType, LogicalType, TimeUnit};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::{Field, Row};
use parquet::schema::types::Type;
use serde_json::Value;

use super::format::{Cell, RowSource, SCHEMA_METADATA_KEY, STANDARD_STREAM, SourceRow};
use super::parquet_checksum::{
    CHECKSUM_METADATA_KEY, WRITER_NAME, verify_checksum, verify_checksum_is_absent,
};

pub(super) fn open_source(path: &Path, skipped_columns: &[String]) -> Result<RowSource> {
    ensure!(path != STANDARD_STREAM, "Parquet cannot be read from standard input");
    ensure!(!path.is_dir(), "it is a directory; import each of its files");
    let reader = SerializedFileReader::new(File::open(path)?)?;
    let metadata = reader.metadata().file_metadata();
    let row_count = u64::try_from(metadata.num_rows()).context("its row count is negative")?;
    let find_value = |key| {
        let mut entries = metadata.key_value_metadata().into_iter().flatten();
        entries.find(|entry| entry.key == key)?.value.as_deref()
    };
    // Another program may have copied the metadata of an export to a file of its own.
    let is_export = metadata.created_by().is_some_and(|name| name.starts_with(WRITER_NAME));
    let verification = match find_value(CHECKSUM_METADATA_KEY) {
        Some(checksum) if is_export => verify_checksum(File::open(path)?, checksum),
        Some(_) => Ok(()),
        None => verify_checksum_is_absent(&File::open(path)?),
    };
    verification.context("the file is damaged")?;
    let mut schema: Option<Value> = (find_value(SCHEMA_METADATA_KEY).map(serde_json::from_str))
        .transpose()
        .with_context(|| format!("metadata {SCHEMA_METADATA_KEY} is not JSON"))?;
    if let Some(Value::Object(attributes)) = &mut schema {
        attributes.retain(|name, _| !skipped_columns.contains(name));
    }
    for column in metadata.schema_descr().columns() {
        let name = &column.path().parts()[0];
        ensure!(
            column.converted_type() != ConvertedType::INTERVAL || skipped_columns.contains(name),
            "column {name:?} has the type INTERVAL; cast it to text, or add --skip-column"
        );
    }
    let mut fields = metadata.schema().get_fields().to_vec();
    fields.retain(|field| skipped_columns.iter().all(|name| name != field.name()));
    let row_type =
        Type::group_type_builder(metadata.schema().name()).with_fields(fields).build()?;
    let mut reader = reader.into_iter().project(Some(row_type.clone()))?;
    let skipped_columns = skipped_columns.to_vec();
    let mut read_row = move |number| {
        let row = reader.next().transpose()?;
        ensure!(
            row.is_some() || number > row_count,
            "the file ends, but declares {row_count} rows"
        );
        row.map(|row| {
            convert_row(number, &clear_skipped_fields(row, "", &skipped_columns), &row_type)
        })
        .transpose()
    };
    let rows = (1..).map_while(move |number| {
        let row = catch_unwind(AssertUnwindSafe(|| read_row(number)))
            .unwrap_or_else(|_| Err(anyhow!("the file is damaged, or has an unsupported type")));
        row.with_context(|| format!("row {number}")).transpose()
    });
    Ok(RowSource { rows: Box::new(rows), progress_length: Some(row_count), schema })
}

/// Replaces the skipped fields of structs with null, since their values may not convert.
fn clear_skipped_fields(row: Row, prefix: &str, skipped_columns: &[String]) -> Row {
    if !skipped_columns.iter().any(|name| name.starts_with(prefix)) {
        return row;
    }
    let fields = row.into_columns().into_iter().map(|(name, field)| {
        let path = format!("{prefix}{name}");
        let field = match field {
            _ if skipped_columns.contains(&path) => Field::Null,
            Field::Group(row) => {
                Field::Group(clear_skipped_fields(row, &format!("{path}."), skipped_columns))
            }
            field => field,
        };
        (name, field)
    });
    Row::new(fields.collect())
}

fn convert_row(number: u64, row: &Row, row_type: &Type) -> Result<SourceRow> {
    let mut cells = Vec::new();
    for ((name, field), field_type) in row.get_column_iter().zip(row_type.get_fields()) {
        let cell = match convert_floats(field) {
            Some(elements) => Cell::Floats(elements),
            None => {
                let value =
                    convert_field(field, field_type).with_context(|| format!("column {name:?}"))?;
                Cell::Json(value.to_string())
            }
        };
        cells.push((name.clone(), cell));
    }
    Ok(SourceRow { number, progress: number, cells })
}

/// Returns `None` unless `field` is a list of finite floats.
fn convert_floats(field: &Field) -> Option<Vec<f64>> {
    let Field::ListInternal(list) = field else { return None };
    let elements = list.elements().iter().map(|element| match *element {
        Field::Float16(value) => Some(value.to_f64()),
        Field::Float(value) => Some(value.into()),
        Field::Double(value) => Some(value),
        _ => None,
    });
    elements.map(|element| element.filter(|element| element.is_finite())).collect()
}

/// Descends through the groups of one field, such as those around the elements of a list.
fn unwrap_type(field_type: &Type) -> &Type {
    match field_type {
        Type::GroupType { fields, .. } if fields.len() == 1 => unwrap_type(&fields[0]),
        _ => field_type,
    }
}

/// A [`Field`] lacks its logical type, and presents nanoseconds as integers and UUIDs as bytes.
fn convert_field(field: &Field, field_type: &Type) -> Result<Value> {
    let field_type = unwrap_type(field_type);
    let logical_type = field_type.get_basic_info().logical_type_ref();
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
            Some(LogicalType::Time(_)) => convert_time_of_day(TimeDelta::nanoseconds(*value)),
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
            .map(|element| convert_field(element, field_type))
            .collect::<Result<_>>()?,
        Field::TimeMillis(value) => convert_time_of_day(TimeDelta::milliseconds((*value).into())),
        Field::TimeMicros(value) => convert_time_of_day(TimeDelta::microseconds(*value)),
        Field::Decimal(_) => convert_decimal(&field.to_string())?,
        Field::Group(row) => {
            let members = row.get_column_iter().enumerate().map(|(index, (name, member))| {
                let member_type =
                    if row.len() == 1 { field_type } else { &field_type.get_fields()[index] };
                Ok((name, convert_field(member, member_type)?))
            });
            members.collect::<Result<_>>()?
        }
        // The keys of a map are unbounded, so they do not become attributes.
        Field::MapInternal(map) => {
            let types = field_type.get_fields();
            let entries = map.entries().iter().map(|(key, value)| {
                let key = convert_field(key, &types[0])?;
                let key = key.as_str().map_or_else(|| key.to_string(), str::to_owned);
                Ok((key, convert_field(value, &types[1])?))
            });
            entries.collect::<Result<Value>>()?.to_string().into()
        }
    })
}

/// A decimal with a scale is a float, unless that would round an integer.
fn convert_decimal(text: &str) -> Result<Value> {
    let integer = text.trim_end_matches('0').strip_suffix('.').and_then(|text| text.parse().ok());
    let rounded_integer = integer.filter(|&integer: &i128| integer as f64 as i128 != integer);
    Ok(match rounded_integer.and_then(serde_json::Number::from_i128) {
        Some(integer) => integer.into(),
        None => serde_json::from_str(text.trim_end_matches('.'))?,
    })
}

/// Some writers store a duration as a time, so it may be negative or exceed a day.
fn convert_time_of_day(since_midnight: TimeDelta) -> Value {
    let sign = if since_midnight < TimeDelta::zero() { "-" } else { "" };
    let time = (NaiveTime::MIN + since_midnight.abs()).to_string();
    format!("{sign}{:02}{}", since_midnight.abs().num_hours(), &time[2..]).into()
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
