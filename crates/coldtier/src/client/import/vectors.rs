//! Decodes the vectors of files: lists of numbers or of quoted numbers, such a list as text, and
//! little-endian bytes, which may be in base64.

use std::borrow::Cow;
use std::fmt;

use anyhow::{Context, Result, bail, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use coldtier_server::VECTOR_ELEMENT_MAGNITUDE_MAX;
use half::f16;

use super::row::{Cell, truncate_text};

/// The attribute that is a vector in every schema.
pub(super) const VECTOR_ATTRIBUTE: &str = "vector";
/// Text without brackets and with fewer elements may be a number, such as `1,234.5`.
const UNBRACKETED_ELEMENT_COUNT_MIN: usize = 3;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum ElementType {
    F32,
    F16,
    I8,
}

#[derive(Clone, Copy)]
pub(super) struct VectorType {
    pub(super) dimension_count: usize,
    pub(super) element_type: ElementType,
}

impl fmt::Display for VectorType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let element_name = match self.element_type {
            ElementType::F32 => "f32",
            ElementType::F16 => "f16",
            ElementType::I8 => "i8",
        };
        write!(formatter, "[{}]{element_name}", self.dimension_count)
    }
}

impl VectorType {
    /// Returns `None` unless `type_name` is such as `[768]f16`.
    pub(super) fn parse_name(type_name: &str) -> Option<Self> {
        let (dimension_count, element_name) = type_name.strip_prefix('[')?.split_once(']')?;
        let element_type = match element_name {
            "f32" => ElementType::F32,
            "f16" => ElementType::F16,
            "i8" => ElementType::I8,
            _ => return None,
        };
        Some(Self { dimension_count: dimension_count.parse().ok()?, element_type })
    }

    /// Returns the elements of `cell`, which is not null, if this type can store them.
    pub(super) fn read_vector(self, cell: &Cell) -> Result<Vec<f32>> {
        let elements = match parse_elements(cell) {
            Some(elements) => elements?,
            None => self.decode_elements(&read_bytes(cell).with_context(|| {
                let value = truncate_text(cell.get_json().unwrap_or_default());
                format!("value is {value}, expected a vector of type {self}, or null for none")
            })?)?,
        };
        let dimension_count = elements.len();
        ensure!(
            dimension_count == self.dimension_count,
            "the vector has {dimension_count} dimensions, expected type {self}"
        );
        self.element_type.check_elements(&elements)?;
        Ok(elements)
    }

    /// The length of `bytes` selects their encoding. Two bytes may also be a `bfloat16` and one a
    /// `u8`, so those lengths require the element type.
    fn decode_elements(self, bytes: &[u8]) -> Result<Vec<f32>> {
        let has_width = |width: usize| self.dimension_count.checked_mul(width) == Some(bytes.len());
        Ok(match self.element_type {
            _ if has_width(4) => decode_chunks(bytes, f32::from_le_bytes),
            _ if has_width(8) => decode_chunks(bytes, |chunk| f64::from_le_bytes(chunk) as f32),
            ElementType::F16 if has_width(2) => {
                decode_chunks(bytes, |chunk| f16::from_le_bytes(chunk).to_f32())
            }
            ElementType::I8 if has_width(1) => {
                decode_chunks(bytes, |chunk| i8::from_le_bytes(chunk).into())
            }
            _ => bail!(
                "the vector has {} bytes, which type {self} does not describe; declare its \
                 dimensions and element type with --schema",
                bytes.len()
            ),
        })
    }
}

impl ElementType {
    pub(super) fn check_elements(self, elements: &[f32]) -> Result<()> {
        let (minimum, maximum) = match self {
            Self::F32 => (-VECTOR_ELEMENT_MAGNITUDE_MAX, VECTOR_ELEMENT_MAGNITUDE_MAX),
            Self::F16 => (f16::MIN.to_f32(), f16::MAX.to_f32()),
            Self::I8 => (i8::MIN.into(), i8::MAX.into()),
        };
        let is_valid = |element: &f32| {
            (minimum..=maximum).contains(element) && (self != Self::I8 || element.fract() == 0.0)
        };
        let Some(index) = elements.iter().position(|element| !is_valid(element)) else {
            return Ok(());
        };
        let noun = if self == Self::I8 { "an integer" } else { "a number" };
        bail!(
            "vector element {index} is {:?}, expected {noun} from {minimum:?} to {maximum:?}",
            elements[index]
        )
    }
}

fn decode_chunks<const N: usize>(bytes: &[u8], decode: impl Fn([u8; N]) -> f32) -> Vec<f32> {
    bytes.as_chunks().0.iter().map(|chunk| decode(*chunk)).collect()
}

/// Returns the bytes of a binary value or of a string in base64.
pub(super) fn read_bytes(cell: &Cell) -> Option<Cow<'_, [u8]>> {
    match cell {
        Cell::Binary(bytes) => Some(bytes.into()),
        _ => BASE64_STANDARD.decode(&*read_text(cell.get_json()?)?).ok().map(Cow::Owned),
    }
}

/// Decodes a string in the API's own encoding: `f32` in base64.
pub(super) fn decode_api_vector(cell: &Cell) -> Option<Vec<f32>> {
    let bytes = cell.get_json().and_then(|_| read_bytes(cell))?;
    (!bytes.is_empty() && bytes.len().is_multiple_of(size_of::<f32>()))
        .then(|| decode_chunks(&bytes, f32::from_le_bytes))
}

/// Returns a JSON string in the API's encoding, which is a quarter as long as the decimal form.
pub(super) fn encode_api_vector(vector: &[f32]) -> String {
    let bytes = Vec::from_iter(vector.iter().map(|element| element.to_le_bytes()));
    format!("\"{}\"", BASE64_STANDARD.encode(bytes.as_flattened()))
}

fn read_text(json: &str) -> Option<Cow<'_, str>> {
    let text = json.strip_prefix('"')?.strip_suffix('"')?;
    if text.contains('\\') {
        serde_json::from_str(json).ok().map(Cow::Owned)
    } else {
        Some(text.into())
    }
}

/// Returns `None` unless `cell` starts like a list of numbers, and an error if it does not continue so.
/// As text, the list may have the form of pgvector, of a PostgreSQL array, of NumPy or of a tuple.
pub(super) fn parse_elements(cell: &Cell) -> Option<Result<Vec<f32>>> {
    if let Cell::Floats(elements, _) = cell {
        return Some(Ok(elements.iter().map(|&element| element as f32).collect()));
    }
    let json = cell.get_json()?;
    let first_element = json.trim_start_matches(['"', '[', '{', '(', ' ']);
    let is_numeric = |start: char| start.is_ascii_digit() || "-+.".contains(start);
    if !first_element.trim_start().starts_with(is_numeric) {
        return None;
    }
    if json.starts_with('[') {
        return Some(parse_numbers(&json[1..json.len() - 1]));
    }
    let text = read_text(json)?;
    let text = text.trim();
    let Some(brackets) = ["[]", "{}", "()"].into_iter().find(|pair| text.starts_with(&pair[..1]))
    else {
        let elements = parse_numbers(text).ok();
        return elements.filter(|elements| elements.len() >= UNBRACKETED_ELEMENT_COUNT_MIN).map(Ok);
    };
    let elements = text[1..].strip_suffix(&brackets[1..]);
    let elements = elements
        .with_context(|| format!("value is {}, expected a list of numbers", truncate_text(json)));
    Some(elements.and_then(parse_numbers))
}

/// Parses numbers, which may be quoted, between commas or else between spaces.
fn parse_numbers(text: &str) -> Result<Vec<f32>> {
    let parse_element = |(index, element): (usize, &str)| {
        let element = element.trim_ascii();
        element.trim_matches('"').parse().ok().with_context(|| {
            format!("vector element {index} is {}, expected a number", truncate_text(element))
        })
    };
    match text.contains(',') {
        true => text.split(',').enumerate().map(parse_element).collect(),
        false => text.split_ascii_whitespace().enumerate().map(parse_element).collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_vector(type_name: &str, cell: &Cell) -> Result<Vec<f32>> {
        VectorType::parse_name(type_name).unwrap().read_vector(cell)
    }

    #[test]
    fn each_text_form_gives_the_same_elements() {
        for json in [
            "[ 1, -2e0 ,0.5]",
            r#"["1", "-2", "0.5"]"#,
            r#""[1,-2,0.5]""#,
            r#""{1,-2,.5}""#,
            r#""(1, -2, 0.5)""#,
            r#""[ 1.  -2.\n  0.5]""#,
            r#""1,-2,0.5""#,
            r#""AACAPwAAAMAAAAA/""#,
            r#""AACAPwAAAMAAAAA\/""#,
        ] {
            assert_eq!(read_vector("[3]f32", &Cell::Json(json.into())).unwrap(), [1.0, -2.0, 0.5]);
        }
    }

    #[test]
    fn invalid_vector_is_refused_with_its_cause() {
        for (type_name, json, expected) in [
            ("[2]f32", "[]", "value is [], expected a vector of type [2]f32, or null"),
            ("[2]f32", "[[1,2]]", "vector element 0 is [1, expected a number"),
            ("[2]f32", "[1,null]", "vector element 1 is null"),
            ("[2]f32", r#""[1,NaN]""#, "vector element 1 is NaN"),
            ("[2]f32", r#""[1 ... 2]""#, "vector element 1 is ..."),
            ("[2]f32", r#""{1:0.5}/2""#, "expected a list of numbers"),
            ("[2]f32", "[1,1e39]", "vector element 1 is inf"),
            ("[2]f32", "[1]", "has 1 dimensions"),
            ("[2]f32", r#""AAAAAA==""#, "has 4 bytes"),
            ("[2]f16", "[1,70000]", "from -65504.0 to 65504.0"),
            ("[2]i8", "[1,0.5]", "expected an integer"),
        ] {
            let error = read_vector(type_name, &Cell::Json(json.into())).unwrap_err().to_string();
            assert!(error.contains(expected), "{json}: {error}");
        }
    }
}
