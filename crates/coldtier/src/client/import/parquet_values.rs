//! Converts Parquet values to cells.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use chrono::{NaiveTime, TimeDelta};
use parquet::basic::{LogicalType, TimeUnit};
use parquet::record::Field;
use parquet::schema::types::Type;
use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};

use super::numbers::{FloatWidth, normalize_decimal};
use super::row::Cell;

pub(super) fn convert_cell(field: &Field, field_type: &Type) -> Result<Cell> {
    let elements = match field {
        Field::ListInternal(list) => list.elements(),
        Field::Bytes(bytes) if get_logical_type(field_type) != Some(&LogicalType::Uuid) => {
            return Ok(Cell::Binary(bytes.data().to_vec()));
        }
        _ => std::slice::from_ref(field),
    };
    if let (Field::ListInternal(_), Some((_, width))) =
        (field, elements.first().and_then(read_float))
        && let Some(floats) = elements.iter().map(|field| Some(read_float(field)?.0)).collect()
    {
        return Ok(Cell::Floats(floats, width));
    }
    let json = Box::<str>::from(convert_field(field, field_type)?).into_string();
    let is_decimal = elements.iter().any(|element| matches!(element, Field::Decimal(_)));
    Ok(if is_decimal { Cell::Decimals(json) } else { Cell::Json(json) })
}

/// Returns `None` unless `field` is a finite float.
fn read_float(field: &Field) -> Option<(f64, FloatWidth)> {
    let (value, width) = match *field {
        Field::Float16(value) => (value.to_f64(), FloatWidth::Half),
        Field::Float(value) => (value.into(), FloatWidth::Single),
        Field::Double(value) => (value, FloatWidth::Double),
        _ => return None,
    };
    value.is_finite().then_some((value, width))
}

/// Descends through the groups of one field, such as those around the elements of a list.
fn unwrap_type(field_type: &Type) -> &Type {
    match field_type {
        Type::GroupType { fields, .. } if fields.len() == 1 => unwrap_type(&fields[0]),
        _ => field_type,
    }
}

fn get_logical_type(field_type: &Type) -> Option<&LogicalType> {
    unwrap_type(field_type).get_basic_info().logical_type_ref()
}

/// A [`Field`] lacks its logical type, and presents nanoseconds as integers and UUIDs as bytes.
fn convert_field(field: &Field, field_type: &Type) -> Result<Box<RawValue>> {
    let (field_type, logical_type) = (unwrap_type(field_type), get_logical_type(field_type));
    let value: Value = match field {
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
        Field::Float16(value) => convert_float(value.to_f64(), FloatWidth::Half)?,
        Field::Float(value) => convert_float((*value).into(), FloatWidth::Single)?,
        Field::Double(value) => convert_float(*value, FloatWidth::Double)?,
        Field::Str(value) => return Ok(to_raw_value(value)?),
        Field::Bytes(value) if logical_type == Some(&LogicalType::Uuid) => {
            uuid::Uuid::from_slice(value.data())?.to_string().into()
        }
        Field::Bytes(value) => BASE64_STANDARD.encode(value.data()).into(),
        Field::Date(days) => convert_timestamp(i64::from(*days) * 86_400_000)?,
        Field::TimestampMillis(value) => convert_timestamp(*value)?,
        Field::TimestampMicros(value) => convert_timestamp(value.div_euclid(1000))?,
        Field::TimeMillis(value) => convert_time_of_day(TimeDelta::milliseconds((*value).into())),
        Field::TimeMicros(value) => convert_time_of_day(TimeDelta::microseconds(*value)),
        Field::Decimal(_) => {
            return Ok(RawValue::from_string(normalize_decimal(&field.to_string()))?);
        }
        Field::ListInternal(list) => {
            let elements = list.elements().iter().map(|element| convert_field(element, field_type));
            return Ok(to_raw_value(&elements.collect::<Result<Vec<_>>>()?)?);
        }
        Field::Group(row) => {
            let members = row.get_column_iter().enumerate().map(|(index, (name, member))| {
                let member_type =
                    if row.len() == 1 { field_type } else { &field_type.get_fields()[index] };
                Ok((name, convert_field(member, member_type)?))
            });
            return Ok(to_raw_value(&members.collect::<Result<BTreeMap<_, _>>>()?)?);
        }
        // The keys of a map are unbounded, so they do not become attributes.
        Field::MapInternal(map) => {
            let types = field_type.get_fields();
            let entries = map.entries().iter().map(|(key, value)| {
                let key = convert_field(key, &types[0])?;
                let key = serde_json::from_str(key.get()).unwrap_or_else(|_| key.to_string());
                Ok((key, convert_field(value, &types[1])?))
            });
            serde_json::to_string(&entries.collect::<Result<BTreeMap<String, _>>>()?)?.into()
        }
    };
    Ok(to_raw_value(&value)?)
}

/// JSON has no NaN or infinity, and writing null instead would drop the value silently.
fn convert_float(value: f64, width: FloatWidth) -> Result<Value> {
    ensure!(
        value.is_finite(),
        "value {value} is not finite; replace it with null, or add --skip-column"
    );
    Ok(width.widen_float(value).into())
}

/// Some writers store a duration as a time, so it may be negative or exceed a day.
fn convert_time_of_day(since_midnight: TimeDelta) -> Value {
    let sign = if since_midnight < TimeDelta::zero() { "-" } else { "" };
    let time = (NaiveTime::MIN + since_midnight.abs()).to_string();
    format!("{sign}{:02}{}", since_midnight.abs().num_hours(), &time[2..]).into()
}

fn convert_timestamp(milliseconds: i64) -> Result<Value> {
    let time = chrono::DateTime::from_timestamp_millis(milliseconds);
    let time = time.with_context(|| format!("timestamp {milliseconds} ms is out of range"))?;
    Ok(time.to_rfc3339_opts(chrono::SecondsFormat::Millis, true).into())
}
