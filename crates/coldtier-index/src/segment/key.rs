//! Order-preserving keys: values of one type compare like the bytes of their keys.

use super::encoding::{Decoder, create_corruption_error};
use crate::format::KeyRange;
use crate::model::{Id, Result, ScalarType, Value, ValueType};

const SIGN_BIT: u64 = 1 << 63;

/// Returns the dictionary key of a scalar, or `None` for any other value. The key of a string or
/// a token is its bytes. Negative zero has the key of zero.
pub(crate) fn encode_key(value: &Value) -> Option<Vec<u8>> {
    match value {
        Value::Bool(value) => Some(vec![u8::from(*value)]),
        Value::String(value) => Some(value.as_bytes().to_vec()),
        Value::Uuid(value) => Some(value.to_be_bytes().to_vec()),
        _ => encode_word_key(value).map(|word| word.to_be_bytes().to_vec()),
    }
}

/// Returns the key of a number or a datetime as a big-endian word, or `None` for any other value.
#[inline]
pub(crate) fn encode_word_key(value: &Value) -> Option<u64> {
    match value {
        Value::Uint(value) => Some(*value),
        Value::Int(value) | Value::Datetime(value) => Some(value.cast_unsigned() ^ SIGN_BIT),
        Value::Float(value) if *value < 0.0 => Some(!value.to_bits()),
        Value::Float(value) => Some(value.to_bits() | SIGN_BIT),
        _ => None,
    }
}

/// Returns the dictionary key of `id`, which is that of the equal [`Value`].
pub(crate) fn encode_id_key(id: &Id) -> Vec<u8> {
    match id {
        Id::Uint(value) => value.to_be_bytes().to_vec(),
        Id::String(value) => value.as_bytes().to_vec(),
        Id::Uuid(value) => value.to_be_bytes().to_vec(),
    }
}

/// Returns the type with which [`decode_key`] restores every value of `value_type`, if there is one.
pub(crate) fn get_lossless_key_type(value_type: ValueType) -> Option<ScalarType> {
    match value_type {
        ValueType::Scalar(scalar_type) if scalar_type != ScalarType::Float => Some(scalar_type),
        _ => None,
    }
}

/// Inverts [`encode_key`].
#[inline(always)]
pub(crate) fn decode_key(scalar_type: ScalarType, key: &[u8]) -> Result<Value> {
    let read_word = || Decoder::new(key).read_array().map(u64::from_be_bytes);
    Ok(match scalar_type {
        ScalarType::Bool => Value::Bool(key != [0]),
        ScalarType::String => Value::String(decode_string(key.to_vec())?),
        ScalarType::Uuid => Value::Uuid(u128::from_be_bytes(Decoder::new(key).read_array()?)),
        ScalarType::Uint => Value::Uint(read_word()?),
        ScalarType::Int => Value::Int((read_word()? ^ SIGN_BIT).cast_signed()),
        ScalarType::Datetime => Value::Datetime((read_word()? ^ SIGN_BIT).cast_signed()),
        ScalarType::Float => {
            let word = read_word()?;
            Value::Float(f64::from_bits(if word >= SIGN_BIT { word ^ SIGN_BIT } else { !word }))
        }
    })
}

/// Converts between the integer keys of a field and those of its attribute, whose type was widened
/// after the field was built. See `journal/inferred-types.md`.
#[derive(Clone, Copy)]
pub(crate) struct KeyConversion {
    pub(crate) stored_type: ScalarType,
    pub(crate) widened_type: ScalarType,
}

impl KeyConversion {
    pub(crate) fn widen_key(self, stored_key: &[u8]) -> Result<Vec<u8>> {
        let mut value = decode_key(self.stored_type, stored_key)?;
        value.widen_integers(self.widened_type);
        Ok(encode_key(&value).unwrap_or_default())
    }

    /// Returns the stored key of the integer that equals `key`, if there is one.
    pub(crate) fn narrow_key(self, key: &[u8]) -> Option<Vec<u8>> {
        let integer = match (decode_key(self.widened_type, key).ok()?, self.stored_type) {
            (Value::Float(value), ScalarType::Uint) => Value::Uint(value as u64),
            (Value::Float(value), _) => Value::Int(value as i64),
            (Value::Uint(value), _) => Value::Int(value.try_into().ok()?),
            _ => return None,
        };
        encode_key(&integer).filter(|stored_key| self.widen_key(stored_key).is_ok_and(|k| k == key))
    }

    /// Returns the stored keys whose widened keys are in `range`.
    pub(crate) fn narrow_range(self, range: &KeyRange) -> Result<KeyRange> {
        let end = range.end.as_deref().map(|end| self.find_lower_bound(end)).transpose()?;
        Ok(KeyRange { start: self.find_lower_bound(&range.start)?, end })
    }

    /// Returns the smallest key that follows all stored keys whose widened keys are below `bound`.
    fn find_lower_bound(self, bound: &[u8]) -> Result<Vec<u8>> {
        let (mut low, mut high) = (0_u128, 1 << u64::BITS);
        while low < high {
            let middle = low.midpoint(high);
            match *self.widen_key(&(middle as u64).to_be_bytes())? < *bound {
                true => low = middle + 1,
                false => high = middle,
            }
        }
        Ok(u64::try_from(low).map_or(vec![u8::MAX; 9], |word| word.to_be_bytes().to_vec()))
    }
}

pub(crate) fn decode_string(bytes: Vec<u8>) -> Result<String> {
    String::from_utf8(bytes)
        .map_err(|error| create_corruption_error(format!("stored string: {error}")))
}

pub(crate) fn convert_to_id(value: Value) -> Result<Id> {
    match value {
        Value::Uint(value) => Ok(Id::Uint(value)),
        Value::String(value) => Ok(Id::String(value)),
        Value::Uuid(value) => Ok(Id::Uuid(value)),
        value => Err(create_corruption_error(format!("stored id {value:?} has no id type"))),
    }
}
