//! Coercion of ids and attribute values.

use std::ops::RangeInclusive;

use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;

use super::number::convert_to_float;
use super::vector::coerce_vector;
use super::{add_context, check_limit};
use crate::model::limits::{ID_BYTES_MAX, VALUE_BYTES_MAX};
use crate::model::{
    Attribute, Id, Result, ScalarType, Value, ValueType, parse_datetime, parse_uuid,
};

/// Every integer of smaller magnitude has an exact `f64`, so a whole `f64` below it was not rounded.
const EXACT_FLOAT_BOUND: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;

/// The integers that are taken as milliseconds since the Unix epoch, in the years 1 to 9999. A
/// smaller magnitude could be in seconds, and a larger one in microseconds.
const EPOCH_MILLISECONDS: [RangeInclusive<i64>; 2] =
    [-62_135_596_800_000..=-100_000_000_000, 100_000_000_000..=253_402_300_799_999];

/// Converts `value` to an id of `id_type`.
pub fn coerce_id(value: &Value, id_type: ScalarType) -> Result<Id> {
    match convert_scalar(value, id_type) {
        Some(Value::Uint(id)) => Ok(Id::Uint(id)),
        Some(Value::Uuid(id)) => Ok(Id::Uuid(id)),
        Some(Value::String(id)) if id.len() <= ID_BYTES_MAX => Ok(Id::String(id)),
        Some(Value::String(id)) => {
            reject!("id {value} has {} bytes, expected at most {ID_BYTES_MAX}", id.len())
        }
        _ => reject!("id is {value}, expected type {id_type}"),
    }
}

/// Converts a value that is not null to `scalar_type`.
pub fn coerce_scalar(value: &Value, scalar_type: ScalarType) -> Result<Value> {
    match convert_scalar(value, scalar_type) {
        Some(value) => Ok(value),
        None if scalar_type == ScalarType::Datetime => {
            reject!(
                "value is {value}, expected type datetime, such as \"2024-12-31T23:59:00Z\" or \
                 epoch milliseconds of at least 12 digits"
            )
        }
        None if scalar_type == ScalarType::Float && read_integer(value).is_some() => reject!(
            "integer {value} would be rounded in type float; send a float, or use an int or uint \
             attribute"
        ),
        None => reject!("value is {value}, expected type {scalar_type}"),
    }
}

fn convert_scalar(value: &Value, scalar_type: ScalarType) -> Option<Value> {
    match (scalar_type, value) {
        (ScalarType::Bool, Value::Bool(_))
        | (ScalarType::String, Value::String(_))
        | (ScalarType::Uuid, Value::Uuid(_))
        | (ScalarType::Datetime, Value::Datetime(_)) => Some(value.clone()),
        (ScalarType::Int, _) => read_integer(value)?.try_into().ok().map(Value::Int),
        (ScalarType::Uint, _) => read_integer(value)?.try_into().ok().map(Value::Uint),
        (ScalarType::Float, Value::Int(_) | Value::Uint(_)) => {
            convert_to_float(read_integer(value)?).map(Value::Float)
        }
        // Adding zero turns -0 into +0, so that equal numbers have equal index terms.
        (ScalarType::Float, Value::Float(number)) => {
            number.is_finite().then_some(Value::Float(number + 0.0))
        }
        (ScalarType::Datetime, Value::Int(_) | Value::Float(_)) => {
            let milliseconds = read_integer(value)?.try_into().ok()?;
            let is_unambiguous =
                EPOCH_MILLISECONDS.iter().any(|range| range.contains(&milliseconds));
            (is_unambiguous || milliseconds == 0).then_some(Value::Datetime(milliseconds))
        }
        (ScalarType::Uuid, Value::String(text)) => parse_uuid(text).map(Value::Uuid),
        (ScalarType::Datetime, Value::String(text)) => parse_datetime(text).map(Value::Datetime),
        _ => None,
    }
}

fn read_integer(value: &Value) -> Option<i128> {
    match *value {
        Value::Int(number) => Some(number.into()),
        Value::Uint(number) => Some(number.into()),
        Value::Float(number) if number.fract() == 0.0 && number.abs() < EXACT_FLOAT_BOUND => {
            Some(number as i128)
        }
        _ => None,
    }
}

/// Converts `value` to the type of `attribute` and checks its size. Null stays null.
pub(super) fn coerce_attribute_value(value: &Value, attribute: &Attribute) -> Result<Value> {
    let coerced = match (attribute.value_type, value) {
        (_, Value::Null) => Value::Null,
        (ValueType::Scalar(scalar_type), _) => coerce_scalar(value, scalar_type)?,
        (ValueType::Array(scalar_type), Value::Array(elements)) => {
            let elements = elements.iter().enumerate().map(|(index, element)| {
                coerce_scalar(element, scalar_type)
                    .map_err(|error| add_context(error, format_args!("element {index}")))
            });
            Value::Array(elements.collect::<Result<_>>()?)
        }
        (ValueType::Bytes, Value::Bytes(_)) => value.clone(),
        (ValueType::Bytes, Value::String(text)) => match BASE64_STANDARD.decode(text) {
            Ok(bytes) => Value::Bytes(bytes),
            Err(_) => reject!("value is {value}, expected base64 for type bytes"),
        },
        (ValueType::Vector(vector_type), _) => Value::Vector(coerce_vector(value, vector_type)?),
        (value_type, _) => reject!("value is {value}, expected type {value_type}"),
    };
    check_limit("the value's size in bytes", coerced.get_logical_size(), VALUE_BYTES_MAX)?;
    Ok(coerced)
}
