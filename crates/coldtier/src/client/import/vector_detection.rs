//! Decides whether a column without a declared type holds vectors.
//!
//! The evidence is its name, fractions among its elements, and a length of 64 or more. A column that
//! the evidence marks as vectors, but whose values are not all vectors of one length, is refused:
//! storing it as strings or arrays would silently leave its rows out of vector search.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow, bail};

use super::row::{Cell, truncate_text};
use super::vectors::{
    ElementType, VECTOR_ATTRIBUTE, VectorType, decode_api_vector, parse_elements, read_bytes,
};

pub(super) const LONG_DIMENSION_COUNT_MIN: usize = 64;
/// Shorter bytes may be a digest or an initialization vector.
const LONG_BYTE_COUNT_MIN: usize = 128;
/// Shorter bytes may be a word that is valid base64.
const BYTE_COUNT_MIN: usize = 8;
/// An `f32` rounds larger integers, so a list of them is no vector.
const EXACT_INTEGER_MAX: f32 = (1 << f32::MANTISSA_DIGITS) as f32;

/// The elements of a value, or `None` if it does not look like a vector.
pub(super) type ParsedVector = Option<Result<Vec<f32>>>;

/// Parses `cell` of the column `name`, which has no declared type.
pub(super) fn parse_undeclared_vector(name: &str, cell: &Cell) -> ParsedVector {
    let decode_vector =
        || (name == VECTOR_ATTRIBUTE).then(|| decode_api_vector(cell).map(Ok)).flatten();
    parse_elements(cell).or_else(decode_vector).map(|elements| {
        elements.and_then(|list| ElementType::F32.check_elements(&list).map(|()| list))
    })
}

/// Reports whether the column `name` is any evidence of vectors.
pub(super) fn has_vector_name(name: &str) -> bool {
    let lowercase = name.to_lowercase();
    lowercase.contains("vector") || lowercase.contains("embedding")
}

/// Reports whether one value makes its column either a vector or refused, whatever the others are.
pub(super) fn proves_vector_column(name: &str, is_requested: bool, value: &ParsedVector) -> bool {
    let Some(Ok(elements)) = value else { return false };
    let evidence = VectorEvidence::new(name, is_requested);
    // A field may belong to a sparse vector.
    evidence.is_certain()
        || evidence.name == NameEvidence::Strong
            && evidence.is_plain
            && elements.iter().any(|element| element.fract() != 0.0)
}

/// What the name of a column says about its values.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum NameEvidence {
    None,
    /// As in `embedding_ids` or `attack_vector`.
    Weak,
    /// As in `title_embedding` or `vector.dense`.
    Strong,
    /// The name is `vector`, or `--vector-column` has it.
    Certain,
}

/// What a value is, as a vector.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Shape {
    /// It has this many elements.
    Elements(usize),
    /// It has this many bytes, of an unknown element type.
    Bytes(usize),
    /// It starts like a list of numbers.
    Malformed,
    Other,
}

struct ShapeCount {
    value_count: u64,
    first_number: u64,
    /// Describes the first value.
    description: String,
}

pub(super) struct VectorEvidence {
    name: NameEvidence,
    is_api_column: bool,
    /// The column is at the top level, and has only lists of numbers.
    is_plain: bool,
    has_fraction: bool,
    has_large_element: bool,
    shapes: BTreeMap<Shape, ShapeCount>,
}

impl VectorEvidence {
    /// `is_requested` tells whether `--vector-column` has `name`.
    pub(super) fn new(name: &str, is_requested: bool) -> Self {
        let is_api_column = name == VECTOR_ATTRIBUTE;
        let lowercase = name.to_lowercase();
        let parts = Vec::from_iter(lowercase.split('.').map(|part| part.trim_end_matches('s')));
        let (first, last) = (parts[0], parts[parts.len() - 1]);
        let name = if is_api_column || is_requested {
            NameEvidence::Certain
        } else if first == "vector" || last == "vector" || last.ends_with("embedding") {
            NameEvidence::Strong
        } else if has_vector_name(name) {
            NameEvidence::Weak
        } else {
            NameEvidence::None
        };
        Self {
            name,
            is_api_column,
            is_plain: parts.len() == 1,
            has_fraction: false,
            has_large_element: false,
            shapes: BTreeMap::new(),
        }
    }

    /// Records `cell` of row `number`, which is not null.
    pub(super) fn add_value(&mut self, number: u64, cell: &Cell, elements: ParsedVector) {
        let shape = match &elements {
            Some(Ok(elements)) => {
                self.has_fraction = self.has_fraction || elements.iter().any(|x| x.fract() != 0.0);
                self.has_large_element |= elements.iter().any(|x| x.abs() >= EXACT_INTEGER_MAX);
                self.is_plain &= !cell.get_json().is_some_and(|json| json.contains('"'));
                Shape::Elements(elements.len())
            }
            Some(Err(_)) => Shape::Malformed,
            None if self.name == NameEvidence::None => Shape::Other,
            None => read_bytes(cell).map_or(Shape::Other, |bytes| Shape::Bytes(bytes.len())),
        };
        let describe_value = || match (shape, elements) {
            (_, Some(Err(error))) => error.to_string(),
            (Shape::Elements(count), _) => format!("the vector has {count} dimensions"),
            (Shape::Bytes(count), _) if cell.get_json().is_none() => {
                format!("value has {count} bytes")
            }
            _ => format!("value is {}", truncate_text(cell.get_json().unwrap_or("binary"))),
        };
        let create_count =
            || ShapeCount { value_count: 0, first_number: number, description: describe_value() };
        self.shapes.entry(shape).or_insert_with(create_count).value_count += 1;
    }

    /// Reports whether the column is either a vector or refused.
    pub(super) fn is_certain(&self) -> bool {
        self.name == NameEvidence::Certain
    }

    /// Reports whether the values are JSON lists in a column named `vector`, which need no notice.
    pub(super) fn is_conventional(&self) -> bool {
        self.is_api_column && self.is_plain
    }

    /// Returns the type of the column `name` if it holds vectors. An error has the number of its row.
    pub(super) fn detect_type(&self, name: &str, row_noun: &str) -> Result<Option<VectorType>> {
        let total_count: u64 = self.shapes.values().map(|count| count.value_count).sum();
        let candidates = self.shapes.iter().filter(|(shape, count)| {
            let is_majority = 2 * count.value_count > total_count;
            self.suggests_vector(**shape, is_majority)
        });
        let rank_shape = |(shape, count): &(&Shape, &ShapeCount)| {
            (matches!(shape, Shape::Elements(_)), count.value_count, u64::MAX - count.first_number)
        };
        let Some((&shape, count)) = candidates.max_by_key(rank_shape) else { return Ok(None) };
        let locate = |count: &ShapeCount| {
            format!("{row_noun} {}: column {name:?}: {}", count.first_number, count.description)
        };
        let alternative = match self.name {
            NameEvidence::Certain => "add --skip-column",
            _ if matches!(shape, Shape::Bytes(_)) => "declare bytes, or add --skip-column",
            _ => "declare a type such as []float or string with --schema, or add --skip-column",
        };
        match shape {
            Shape::Elements(dimension_count) => {
                let others = self.shapes.iter().filter(|(other, _)| **other != shape);
                match others.map(|(_, count)| count).min_by_key(|count| count.first_number) {
                    Some(other) => bail!(
                        "{}, but {row_noun} {} has a vector of {dimension_count} dimensions; \
                         correct it, write null for a missing vector, or {alternative}",
                        locate(other),
                        count.first_number
                    ),
                    None => {
                        Ok(Some(VectorType { dimension_count, element_type: ElementType::F32 }))
                    }
                }
            }
            Shape::Bytes(byte_count) => {
                let widths = [("f32", 4), ("f16", 2), ("i8", 1)].into_iter();
                let types = widths.filter(|(_, width)| byte_count.is_multiple_of(*width));
                let types =
                    types.map(|(element, width)| format!("[{}]{element}", byte_count / width));
                bail!(
                    "{}, which may be a vector of {}; declare that type with --schema, or {alternative}",
                    locate(count),
                    Vec::from_iter(types).join(" or ")
                )
            }
            Shape::Malformed | Shape::Other => Err(anyhow!(
                "{}, so it is not a vector; correct it, or {alternative}",
                locate(count)
            )),
        }
    }

    /// `is_majority` tells whether most values have `shape`.
    fn suggests_vector(&self, shape: Shape, is_majority: bool) -> bool {
        match (shape, self.name) {
            (_, NameEvidence::Certain) => true,
            (Shape::Elements(_), _) if self.has_large_element && !self.has_fraction => false,
            (Shape::Elements(_) | Shape::Malformed, NameEvidence::Strong) => true,
            _ if !is_majority => false,
            (Shape::Elements(count), NameEvidence::Weak) => {
                self.is_plain || self.has_fraction || count >= LONG_DIMENSION_COUNT_MIN
            }
            (Shape::Elements(count), _) => self.has_fraction && count >= LONG_DIMENSION_COUNT_MIN,
            (Shape::Bytes(count), NameEvidence::Strong) => count >= BYTE_COUNT_MIN,
            (Shape::Bytes(count), _) => count >= LONG_BYTE_COUNT_MIN,
            (Shape::Malformed | Shape::Other, _) => false,
        }
    }
}
