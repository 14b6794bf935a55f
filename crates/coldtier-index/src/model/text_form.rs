//! The text forms of types and values, as used in requests, responses and error messages.

use std::fmt::{self, Display, Formatter};

use chrono::{DateTime, FixedOffset, NaiveDate, NaiveDateTime, NaiveTime, SecondsFormat};
use uuid::Uuid;

use super::{DeclaredType, DistanceMetric, ElementType, Id, ScalarType, Value, ValueType};

const SCALAR_TYPES: [ScalarType; 7] = [
    ScalarType::Bool,
    ScalarType::Int,
    ScalarType::Uint,
    ScalarType::Float,
    ScalarType::String,
    ScalarType::Uuid,
    ScalarType::Datetime,
];
const ELEMENT_TYPES: [ElementType; 3] = [ElementType::F32, ElementType::F16, ElementType::I8];

/// The most characters of a string that an error message repeats.
const QUOTED_LENGTH_MAX: usize = 80;

/// Parses an ISO 8601 date with optional time and zone to UTC milliseconds.
pub fn parse_datetime(text: &str) -> Option<i64> {
    // The library also accepts a shorter year, and would read `01-02-24` as a date of the year 1.
    if text.trim_start_matches(['+', '-']).bytes().take_while(u8::is_ascii_digit).count() < 4 {
        return None;
    }
    if let Ok(datetime) = text.parse::<DateTime<FixedOffset>>() {
        return Some(datetime.timestamp_millis());
    }
    let text = text.replacen(' ', "T", 1);
    let with_zone = ["%Y-%m-%dT%H:%M:%S%.f%#z", "%Y-%m-%dT%H:%M%#z"]
        .iter()
        .filter_map(|format| Some(DateTime::parse_from_str(&text, format).ok()?.naive_utc()));
    let without_zone = ["%Y-%m-%dT%H:%M:%S%.f", "%Y-%m-%dT%H:%M"]
        .iter()
        .filter_map(|format| NaiveDateTime::parse_from_str(&text, format).ok());
    let datetime = with_zone.chain(without_zone).next().or_else(|| {
        Some(NaiveDate::parse_from_str(&text, "%Y-%m-%d").ok()?.and_time(NaiveTime::MIN))
    })?;
    Some(datetime.and_utc().timestamp_millis())
}

/// Formats UTC milliseconds like `2024-03-02T00:00:00.000000000Z`.
pub fn format_datetime(unix_time_ms: i64) -> String {
    match DateTime::from_timestamp_millis(unix_time_ms) {
        Some(datetime) => datetime.to_rfc3339_opts(SecondsFormat::Nanos, true),
        None => unix_time_ms.to_string(),
    }
}

/// Parses a UUID, with or without hyphens.
pub fn parse_uuid(text: &str) -> Option<u128> {
    Uuid::try_parse(text).ok().map(|uuid| uuid.as_u128())
}

/// Formats a UUID in lower case with hyphens.
pub fn format_uuid(uuid: u128) -> String {
    Uuid::from_u128(uuid).to_string()
}

/// Quotes `text` for an error message, and truncates it when it is long.
pub fn quote_text(text: &str) -> String {
    match text.char_indices().nth(QUOTED_LENGTH_MAX) {
        Some((end, _)) => format!("{:?}... ({} bytes)", &text[..end], text.len()),
        None => format!("{text:?}"),
    }
}

impl DeclaredType {
    /// Parses a type name such as `string`, `[]int` or `[768]f16`.
    pub fn parse_name(name: &str) -> Option<Self> {
        let parse_scalar = |name| SCALAR_TYPES.into_iter().find(|item| item.get_name() == name);
        if name == "bytes" {
            return Some(Self::Bytes);
        }
        let Some((length, element)) = name.strip_prefix('[').and_then(|rest| rest.split_once(']'))
        else {
            return parse_scalar(name).map(Self::Scalar);
        };
        if length.is_empty() {
            return parse_scalar(element).map(Self::Array);
        }
        let element_type = ELEMENT_TYPES.into_iter().find(|item| item.get_name() == element)?;
        Some(Self::Vector(length.parse().ok()?, element_type))
    }
}

impl From<ValueType> for DeclaredType {
    fn from(value_type: ValueType) -> Self {
        match value_type {
            ValueType::Scalar(scalar_type) => Self::Scalar(scalar_type),
            ValueType::Array(scalar_type) => Self::Array(scalar_type),
            ValueType::Bytes => Self::Bytes,
            ValueType::Vector(vector) => Self::Vector(vector.dimension_count, vector.element_type),
        }
    }
}

impl ScalarType {
    fn get_name(self) -> &'static str {
        match self {
            Self::Bool => "bool",
            Self::Int => "int",
            Self::Uint => "uint",
            Self::Float => "float",
            Self::String => "string",
            Self::Uuid => "uuid",
            Self::Datetime => "datetime",
        }
    }
}

impl ElementType {
    fn get_name(self) -> &'static str {
        match self {
            Self::F32 => "f32",
            Self::F16 => "f16",
            Self::I8 => "i8",
        }
    }
}

impl Display for ScalarType {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.get_name())
    }
}

impl Display for DeclaredType {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Scalar(scalar_type) => scalar_type.fmt(formatter),
            Self::Array(scalar_type) => write!(formatter, "[]{scalar_type}"),
            Self::Bytes => formatter.write_str("bytes"),
            Self::Vector(length, element) => write!(formatter, "[{length}]{}", element.get_name()),
        }
    }
}

impl Display for ValueType {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        DeclaredType::from(*self).fmt(formatter)
    }
}

impl Display for DistanceMetric {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::CosineDistance => "cosine_distance",
            Self::EuclideanSquared => "euclidean_squared",
        })
    }
}

/// A description of bounded length, for error messages.
impl Display for Value {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Self::Null => formatter.write_str("null"),
            Self::Bool(value) => value.fmt(formatter),
            Self::Int(value) => value.fmt(formatter),
            Self::Uint(value) => value.fmt(formatter),
            Self::Float(value) => write!(formatter, "{value:?}"),
            Self::String(value) => formatter.write_str(&quote_text(value)),
            Self::Uuid(value) => formatter.write_str(&format_uuid(*value)),
            Self::Datetime(value) => formatter.write_str(&format_datetime(*value)),
            Self::Bytes(value) => write!(formatter, "{} bytes", value.len()),
            Self::Array(values) => write!(formatter, "an array of length {}", values.len()),
            Self::Vector(_) => formatter.write_str("a vector"),
        }
    }
}

impl Display for Id {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        Value::from(self.clone()).fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_datetimes_with_optional_time_and_zone() {
        for text in [
            "2024-03-02",
            "2024-03-02T00:00",
            "2024-03-02 00:00:00",
            "2024-03-02T00:00:00.000Z",
            "2024-03-02T00:00:00.000999999Z",
            "2024-03-02T01:30:00+01:30",
            "2024-03-01T23:00-0100",
            "2024-03-02t00:00:00z",
            "2024-03-02 00:00:00 UTC",
            "2024-03-02 01:00:00+01",
        ] {
            let formatted = parse_datetime(text).map(format_datetime);
            assert_eq!(formatted.as_deref(), Some("2024-03-02T00:00:00.000000000Z"), "{text}");
        }
        for text in ["2024-02-30", "01-02-24", "24-03-02T00:00:00Z"] {
            assert_eq!(parse_datetime(text), None, "{text}");
        }
    }

    #[test]
    fn parses_and_formats_type_names() {
        for name in ["uint", "[]datetime", "bytes", "[768]f16", "[2]i8"] {
            assert_eq!(DeclaredType::parse_name(name).unwrap().to_string(), name);
        }
        for name in ["{}f16", "[][4]f32", "[]bytes", "[4]int", "[-1]f32", ""] {
            assert_eq!(DeclaredType::parse_name(name), None, "{name}");
        }
    }
}
