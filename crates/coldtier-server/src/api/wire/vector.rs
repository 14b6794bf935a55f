//! Vectors, which are most of the bytes of queries and writes.
//!
//! The JSON parser only delimits a vector, and the code here decodes its text straight to `f32`.
//! See `journal/wire-parsing.md`.

use coldtier_index::model::bind::decode_base64_vector;
use coldtier_index::model::{Value, Vector};
use serde::de::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::json::{Json, parse_nested_json};

/// A value that should be a vector. Any other value stays generic, for binding to reject.
pub(super) struct VectorField(pub(super) Json);

impl<'de> Deserialize<'de> for VectorField {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = <&RawValue>::deserialize(deserializer)?.get();
        match decode_vector_text(text) {
            Some(elements) => Ok(Self(Json::Scalar(Value::Vector(Vector::F32(elements))))),
            None => parse_nested_json(text).map(Self),
        }
    }
}

/// Decodes valid JSON that is a base64 string without escapes or an array of finite numbers.
pub(super) fn decode_vector_text(text: &str) -> Option<Vec<f32>> {
    match text.strip_prefix('"') {
        Some(string) => decode_base64_vector(string.strip_suffix('"')?).ok(),
        None => parse_number_array(text.as_bytes()),
    }
}

fn parse_number_array(text: &[u8]) -> Option<Vec<f32>> {
    let mut remaining = text.strip_prefix(b"[")?;
    // A printed element has at least about ten characters.
    let mut elements = Vec::with_capacity(text.len() / 10);
    loop {
        remaining = remaining.trim_ascii_start();
        let (element, length) = fast_float2::parse_partial::<f32, _>(remaining).ok()?;
        elements.push(Some(element).filter(|element| element.is_finite())?);
        match remaining[length..].trim_ascii_start().split_first()? {
            (b',', rest) => remaining = rest,
            _ => return Some(elements),
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn decodes_single_and_double_precision_text(
            elements in prop::collection::vec(prop::num::f32::NORMAL | prop::num::f32::ZERO, 1..20)
        ) {
            let widened: Vec<f64> = elements.iter().copied().map(f64::from).collect();
            for text in [serde_json::to_string(&elements)?, serde_json::to_string_pretty(&widened)?] {
                prop_assert_eq!(decode_vector_text(&text), Some(elements.clone()));
            }
        }
    }

    #[test]
    fn leaves_other_values_to_the_generic_parser() {
        for text in ["[]", "null", "[1,null]", "[[1]]", "[1e39]", "[\"1\"]", "\"AAA\\/\"", "7"] {
            assert_eq!(decode_vector_text(text), None, "{text}");
        }
    }
}
