//! Vectors, which are most of the bytes of queries and writes.
//!
//! The code here decodes their text straight to `f32`. See `journal/wire-parsing.md`.

use base64::Engine as _;
use base64::prelude::BASE64_STANDARD;
use coldtier_index::model::bind::decode_base64_vector;
use coldtier_index::model::{Value, Vector};
use serde::de::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::json::{Json, parse_nested_json};
use super::number::parse_number;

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

/// Decodes valid JSON that is a base64 string or an array of finite numbers.
pub(super) fn decode_vector_text(text: &str) -> Option<Vec<f32>> {
    match text.strip_prefix('"') {
        Some(string) if string.contains('\\') => {
            decode_base64_vector(&serde_json::from_str::<String>(text).ok()?).ok()
        }
        Some(string) => decode_base64_vector(string.strip_suffix('"')?).ok(),
        None => parse_number_array(text.as_bytes()).map(|(elements, _)| elements),
    }
}

/// Returns the array of finite numbers at the start of `text`, and the text after it.
fn parse_number_array(text: &[u8]) -> Option<(Vec<f32>, &[u8])> {
    let mut remaining = text.strip_prefix(b"[")?;
    let mut elements = Vec::new();
    loop {
        remaining = remaining.trim_ascii_start();
        let (element, length) = parse_number(remaining)?;
        elements.push(Some(element).filter(|element| element.is_finite())?);
        match remaining[length..].trim_ascii_start().split_first()? {
            (b',', rest) => remaining = rest,
            (b']', rest) => return Some((elements, rest)),
            _ => return None,
        }
    }
}

pub(super) fn encode_base64_vector(elements: &[f32]) -> String {
    let bytes: Vec<[u8; 4]> = elements.iter().map(|element| element.to_le_bytes()).collect();
    BASE64_STANDARD.encode(bytes.as_flattened())
}

/// Returns the query `body` with each number array after `"ANN",` replaced by a placeholder, its
/// first element in base64, and the arrays. The JSON parser would take several times as long.
/// Returns `None` unless every `"ANN"` is followed by such an array.
///
/// The last quote of `"ANN"` is unescaped and follows a letter, so in valid JSON it ends a string,
/// and no text inside a string is replaced.
pub(super) fn rewrite_query_vectors(body: &[u8]) -> Option<(Vec<u8>, Vec<Vec<f32>>)> {
    const OPERATOR: &[u8] = b"\"ANN\"";
    let mut rewritten = Vec::new();
    let mut vectors = Vec::new();
    let mut remaining = body;
    while let Some(start) = memchr::memmem::find(remaining, OPERATOR) {
        let (before, after) = remaining.split_at(start + OPERATOR.len());
        let operand = after.trim_ascii_start().strip_prefix(b",")?.trim_ascii_start();
        let (elements, rest) = parse_number_array(operand)?;
        for part in [before, b",\"", encode_base64_vector(&elements[..1]).as_bytes(), b"\""] {
            rewritten.extend_from_slice(part);
        }
        vectors.push(elements);
        remaining = rest;
    }
    if vectors.is_empty() {
        return None;
    }
    rewritten.extend_from_slice(remaining);
    Some((rewritten, vectors))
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
    fn rewrites_only_number_arrays_after_the_operator() {
        let rewritten = rewrite_query_vectors(br#"[["a", "ANN" , [ 1 ]], ["b","ANN",[0]], [2]]"#);
        assert_eq!(
            rewritten.unwrap().0,
            br#"[["a", "ANN","AACAPw=="], ["b","ANN","AAAAAA=="], [2]]"#
        );
        for body in [r#"["\"ANN\",[1]"]"#, r#"["ANN","In",[1]]"#, r#"["a","ANN",[1}]"#, "[1]"] {
            assert_eq!(rewrite_query_vectors(body.as_bytes()), None, "{body}");
        }
    }

    #[test]
    fn leaves_other_values_to_the_generic_parser() {
        for text in ["[]", "null", "[1,null]", "[[1]]", "[1e39]", "[\"1\"]", "\"AAA\\/\"", "7"] {
            assert_eq!(decode_vector_text(text), None, "{text}");
        }
    }
}
