//! Decoding and validation of vectors.

use std::borrow::Cow;

use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use half::f16;
use half::vec::HalfFloatVecExt;

use crate::model::limits::VECTOR_ELEMENT_MAGNITUDE_MAX;
use crate::model::{ElementType, Result, Value, Vector, VectorType, quote_text};

/// Decodes base64 of little-endian single-precision elements, which need not be finite.
pub fn decode_base64_vector(text: &str) -> Result<Vec<f32>> {
    let Ok(bytes) = BASE64_STANDARD.decode(text) else {
        reject!("vector {} is not valid base64", quote_text(text));
    };
    let (elements, []) = bytes.as_chunks::<4>() else {
        reject!("base64 vector has {} bytes, expected a multiple of 4", bytes.len());
    };
    Ok(elements.iter().map(|element| f32::from_le_bytes(*element)).collect())
}

/// Reads the elements of a vector in any of its forms.
pub fn read_vector_elements(value: &Value) -> Result<Cow<'_, [f32]>> {
    Ok(match value {
        Value::Vector(vector) => vector.to_f32(),
        Value::String(text) => Cow::Owned(decode_base64_vector(text)?),
        Value::Array(values) => {
            values.iter().enumerate().map(read_element).collect::<Result<_>>()?
        }
        _ => reject!("value is {value}, expected a vector"),
    })
}

fn read_element((index, value): (usize, &Value)) -> Result<f32> {
    match *value {
        Value::Int(element) => Ok(element as f32),
        Value::Uint(element) => Ok(element as f32),
        Value::Float(element) if (element as f32).is_finite() => Ok(element as f32),
        _ => reject!("vector element {index} is {value}, expected a finite f32"),
    }
}

/// Checks the dimension count, and that distances to `elements` are finite.
pub(super) fn check_elements(elements: &[f32], vector_type: VectorType) -> Result<()> {
    let expected = vector_type.dimension_count;
    if elements.len() != expected as usize {
        reject!("vector has {} dimensions, expected {expected}", elements.len());
    }
    check_magnitudes(elements, VECTOR_ELEMENT_MAGNITUDE_MAX)
}

fn check_magnitudes(elements: &[f32], maximum: f32) -> Result<()> {
    match find_invalid_element(elements, |element| element.abs() <= maximum) {
        Some((index, element)) => {
            reject!("vector element {index} is {element:?}, expected -{maximum:e} to {maximum:e}")
        }
        None => Ok(()),
    }
}

fn find_invalid_element(elements: &[f32], is_valid: impl Fn(f32) -> bool) -> Option<(usize, f32)> {
    // Without an early exit, the compiler vectorizes the pass that valid input takes.
    if elements.iter().fold(true, |valid, element| valid & is_valid(*element)) {
        return None;
    }
    elements.iter().copied().enumerate().find(|(_, element)| !is_valid(*element))
}

/// Converts `value` to the stored element type of `vector_type`.
pub(super) fn coerce_vector(value: &Value, vector_type: VectorType) -> Result<Vector> {
    let elements = read_vector_elements(value)?;
    check_elements(&elements, vector_type)?;
    match vector_type.element_type {
        ElementType::F32 => Ok(Vector::F32(elements.into_owned())),
        ElementType::F16 => {
            check_magnitudes(&elements, f16::MAX.to_f32())?;
            Ok(Vector::F16(Vec::from_f32_slice(&elements)))
        }
        ElementType::I8 => {
            let is_i8 = |element| f32::from(element as i8) == element;
            if let Some((index, element)) = find_invalid_element(&elements, is_i8) {
                reject!("vector element {index} is {element:?}, expected an integer in -128..=127");
            }
            Ok(Vector::I8(elements.iter().map(|element| *element as i8).collect()))
        }
    }
}
