//! Applies the logical type of a Parquet column to its physical values.

use anyhow::{Context, Result, bail};
use chrono::{DateTime, NaiveDateTime, NaiveTime, TimeDelta};
use parquet::basic::{ConvertedType, LogicalType, TimeUnit, Type};
use parquet::data_type::{ByteArray, Int96};
use parquet::record::Field;
use parquet::schema::types::ColumnDescPtr;

use super::numbers::{FloatWidth, normalize_decimal};
use super::parquet_values::ParquetValue;

const NANOSECONDS_PER_SECOND: i128 = 1_000_000_000;
const NANOSECONDS_PER_DAY: i128 = 86_400 * NANOSECONDS_PER_SECOND;
const JULIAN_DAY_OF_UNIX_EPOCH: i128 = 2_440_588;

pub(super) fn decode_int32(column: &ColumnDescPtr, value: i32) -> Result<ParquetValue> {
    Ok(match column.converted_type() {
        ConvertedType::DATE => {
            quote_text(create_datetime(i128::from(value) * NANOSECONDS_PER_DAY)?.date())
        }
        ConvertedType::TIME_MILLIS => format_time_of_day(TimeDelta::milliseconds(value.into())),
        ConvertedType::DECIMAL => format_decimal(&Field::convert_int32(column, value)),
        _ => ParquetValue::Json(Field::convert_int32(column, value).to_string()),
    })
}

pub(super) fn decode_int64(column: &ColumnDescPtr, value: i64) -> Result<ParquetValue> {
    Ok(match (column.logical_type_ref(), column.converted_type()) {
        (Some(LogicalType::Timestamp(timestamp)), _) => {
            let digit_count = match timestamp.unit {
                TimeUnit::MILLIS => 3,
                TimeUnit::MICROS => 6,
                TimeUnit::NANOS => 9,
            };
            format_timestamp(value.into(), digit_count, timestamp.is_adjusted_to_u_t_c)?
        }
        (_, ConvertedType::TIMESTAMP_MILLIS) => format_timestamp(value.into(), 3, true)?,
        (_, ConvertedType::TIMESTAMP_MICROS) => format_timestamp(value.into(), 6, true)?,
        (_, ConvertedType::TIME_MICROS) => format_time_of_day(TimeDelta::microseconds(value)),
        (Some(LogicalType::Time(_)), _) => format_time_of_day(TimeDelta::nanoseconds(value)),
        (_, ConvertedType::DECIMAL) => format_decimal(&Field::convert_int64(column, value)),
        _ => ParquetValue::Json(Field::convert_int64(column, value).to_string()),
    })
}

/// An INT96 is the timestamp of Spark and Hive: the nanoseconds of a day in UTC, and the Julian day.
pub(super) fn decode_int96(value: Int96) -> Result<ParquetValue> {
    let words = value.data();
    let time_of_day = i64::from(words[1]) << 32 | i64::from(words[0]);
    let day = i128::from(words[2].cast_signed()) - JULIAN_DAY_OF_UNIX_EPOCH;
    format_timestamp(day * NANOSECONDS_PER_DAY + i128::from(time_of_day), 9, true)
}

pub(super) fn decode_bytes(column: &ColumnDescPtr, value: ByteArray) -> Result<ParquetValue> {
    let bytes = value.data();
    Ok(match (column.logical_type_ref(), column.converted_type()) {
        (_, ConvertedType::UTF8 | ConvertedType::ENUM | ConvertedType::JSON) => {
            let text = str::from_utf8(bytes).context("the string is not UTF-8")?;
            ParquetValue::Json(serde_json::to_string(text)?)
        }
        (_, ConvertedType::DECIMAL) => format_decimal(&Field::convert_byte_array(column, value)?),
        (_, ConvertedType::INTERVAL) => bail!("it has the type INTERVAL"),
        (Some(LogicalType::Uuid), _) => quote_text(uuid::Uuid::from_slice(bytes)?),
        (Some(LogicalType::Float16), _) => {
            let value = half::f16::from_le_bytes(bytes.try_into()?);
            ParquetValue::Float(value.to_f64(), FloatWidth::Half)
        }
        _ => ParquetValue::Binary(bytes.to_vec()),
    })
}

/// Reports whether [`decode_bytes`] leaves the values of `column` as they are.
pub(super) fn is_binary(column: &ColumnDescPtr) -> bool {
    matches!(column.physical_type(), Type::BYTE_ARRAY | Type::FIXED_LEN_BYTE_ARRAY)
        && matches!(column.converted_type(), ConvertedType::NONE | ConvertedType::BSON)
        && !matches!(column.logical_type_ref(), Some(LogicalType::Uuid | LogicalType::Float16))
}

/// Returns the attribute type of the values that this module decodes from `column`.
pub(super) fn get_attribute_type(column: &ColumnDescPtr) -> &'static str {
    use ConvertedType::{DATE, DECIMAL, TIME_MICROS, TIME_MILLIS};
    use Type::{BOOLEAN, DOUBLE, FLOAT, INT32, INT64};
    match (column.physical_type(), column.logical_type_ref(), column.converted_type()) {
        (BOOLEAN, ..) => "bool",
        (FLOAT | DOUBLE, ..) | (_, Some(LogicalType::Float16), _) => "float",
        (.., DECIMAL) if column.type_scale() > 0 => "float",
        (_, Some(LogicalType::Timestamp(_) | LogicalType::Time(_)), _)
        | (.., DATE | TIME_MILLIS | TIME_MICROS)
        | (.., ConvertedType::TIMESTAMP_MILLIS | ConvertedType::TIMESTAMP_MICROS) => "string",
        (INT32 | INT64, ..) | (.., DECIMAL) => "int",
        _ => "string",
    }
}

/// `text` has no character that JSON escapes.
fn quote_text(text: impl std::fmt::Display) -> ParquetValue {
    ParquetValue::Json(format!("\"{text}\""))
}

fn format_decimal(field: &Field) -> ParquetValue {
    ParquetValue::Decimal(normalize_decimal(&field.to_string()))
}

/// Some writers store a duration as a time, so it may be negative or exceed a day.
fn format_time_of_day(since_midnight: TimeDelta) -> ParquetValue {
    let sign = if since_midnight < TimeDelta::zero() { "-" } else { "" };
    let time = (NaiveTime::MIN + since_midnight.abs()).to_string();
    quote_text(format_args!("{sign}{:02}{}", since_midnight.abs().num_hours(), &time[2..]))
}

/// `value` counts units of 10^-`digit_count` seconds. The fraction always has that many digits, so
/// the strings of a column sort by time.
fn format_timestamp(value: i128, digit_count: u32, is_utc: bool) -> Result<ParquetValue> {
    let units_per_second = 10_i128.pow(digit_count);
    let datetime = create_datetime(value * (NANOSECONDS_PER_SECOND / units_per_second))?;
    let (date, time, zone) = (datetime.date(), datetime.time(), if is_utc { "Z" } else { "" });
    let (fraction, width) = (value.rem_euclid(units_per_second), digit_count as usize);
    Ok(quote_text(format_args!("{date}T{time}.{fraction:0width$}{zone}")))
}

/// Returns the start of the second that contains `unix_time_ns`.
fn create_datetime(unix_time_ns: i128) -> Result<NaiveDateTime> {
    let seconds = unix_time_ns.div_euclid(NANOSECONDS_PER_SECOND);
    let datetime = seconds.try_into().ok().and_then(|seconds| DateTime::from_timestamp(seconds, 0));
    Ok(datetime.with_context(|| format!("Unix time {seconds} s is out of range"))?.naive_utc())
}
