use std::borrow::Cow;

use half::f16;
use half::slice::HalfFloatSliceExt;
use serde::{Deserialize, Serialize};

use super::{AttributeId, ScalarType, Schema};

/// A document id. All ids of a namespace have one variant.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Id {
    /// An unsigned integer.
    Uint(u64),
    /// A string, ordered by its bytes.
    String(String),
    /// A UUID.
    Uuid(u128),
}

/// A dense vector in its stored element type.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Vector {
    /// Single precision.
    F32(Vec<f32>),
    /// Half precision.
    F16(Vec<f16>),
    /// Signed bytes.
    I8(Vec<i8>),
}

impl Vector {
    /// Returns the elements in single precision, which holds each of them exactly.
    pub fn to_f32(&self) -> Cow<'_, [f32]> {
        match self {
            Self::F32(elements) => Cow::Borrowed(elements),
            Self::F16(elements) => Cow::Owned(elements.to_f32_vec()),
            Self::I8(elements) => elements.iter().copied().map(f32::from).collect(),
        }
    }
}

/// An attribute value or operand. Before binding, only the variants that JSON can express occur.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Value {
    /// No value. A [`Document`] never stores it.
    Null,
    /// A boolean.
    Bool(bool),
    /// A signed integer.
    Int(i64),
    /// An unsigned integer.
    Uint(u64),
    /// A finite number.
    Float(f64),
    /// Text.
    String(String),
    /// A UUID.
    Uuid(u128),
    /// UTC milliseconds since the Unix epoch.
    Datetime(i64),
    /// Opaque bytes.
    Bytes(Vec<u8>),
    /// An array; after binding, of non-null scalars of one type.
    Array(Vec<Value>),
    /// A dense vector.
    Vector(Vector),
}

impl Value {
    /// Returns the elements of an array, or any other value as one element.
    pub(crate) fn get_elements(&self) -> &[Self] {
        match self {
            Self::Array(elements) => elements,
            other => std::slice::from_ref(other),
        }
    }

    /// Yields a string, or each string of an array.
    pub fn iter_strings(&self) -> impl Iterator<Item = &str> {
        self.get_elements().iter().filter_map(|element| match element {
            Self::String(text) => Some(text.as_str()),
            _ => None,
        })
    }

    /// Converts integers that were stored before their attribute was widened to `scalar_type`. The
    /// conversion keeps their order, and is exact for live rows.
    pub fn widen_integers(&mut self, scalar_type: ScalarType) {
        match (&mut *self, scalar_type) {
            (Self::Int(value), ScalarType::Uint) => *self = Self::Uint((*value).max(0) as u64),
            (Self::Int(value), ScalarType::Float) => *self = Self::Float(*value as f64),
            (Self::Uint(value), ScalarType::Float) => *self = Self::Float(*value as f64),
            (Self::Array(elements), ScalarType::Uint | ScalarType::Float) => {
                elements.iter_mut().for_each(|element| element.widen_integers(scalar_type));
            }
            _ => {}
        }
    }

    /// Returns the bytes that the value takes in a result beyond its logical size. Its `name` is copied
    /// once for the row and once for the JSON.
    pub fn get_overhead_size(&self, name: &str) -> usize {
        size_of::<String>()
            + 2 * name.len()
            + size_of::<Self>()
            + match self {
                Self::Array(elements) => size_of_val(elements.as_slice()),
                _ => 0,
            }
    }

    /// Returns the size in bytes without encoding overhead.
    pub fn get_logical_size(&self) -> usize {
        match self {
            Self::Null => 0,
            Self::Bool(_) => 1,
            Self::Int(_) | Self::Uint(_) | Self::Float(_) | Self::Datetime(_) => 8,
            Self::Uuid(_) => 16,
            Self::String(text) => text.len(),
            Self::Bytes(bytes) => bytes.len(),
            Self::Array(elements) => elements.iter().map(Self::get_logical_size).sum(),
            Self::Vector(Vector::F32(elements)) => size_of_val(elements.as_slice()),
            Self::Vector(Vector::F16(elements)) => size_of_val(elements.as_slice()),
            Self::Vector(Vector::I8(elements)) => elements.len(),
        }
    }
}

impl From<Id> for Value {
    fn from(id: Id) -> Self {
        match id {
            Id::Uint(value) => Self::Uint(value),
            Id::String(value) => Self::String(value),
            Id::Uuid(value) => Self::Uuid(value),
        }
    }
}

/// A row whose values have the types of the schema.
#[derive(Clone, Debug, PartialEq)]
pub struct Document {
    /// The id.
    pub id: Id,
    /// Non-null values, in ascending order of attribute id.
    pub attributes: Vec<(AttributeId, Value)>,
}

impl Document {
    /// Returns the value of `attribute_id`, if the document has one.
    pub fn get_value(&self, attribute_id: AttributeId) -> Option<&Value> {
        self.find_attribute(attribute_id).ok().map(|index| &self.attributes[index].1)
    }

    /// Sets the value of `attribute_id`. [`Value::Null`] removes it.
    pub fn set_value(&mut self, attribute_id: AttributeId, value: Value) {
        match (self.find_attribute(attribute_id), value) {
            (Ok(index), Value::Null) => drop(self.attributes.remove(index)),
            (Ok(index), value) => self.attributes[index].1 = value,
            (Err(_), Value::Null) => {}
            (Err(index), value) => self.attributes.insert(index, (attribute_id, value)),
        }
    }

    /// Applies [`Value::widen_integers`] to each value, with its type in `schema`.
    pub fn widen_integers(&mut self, schema: &Schema) {
        for attribute in schema.attributes.values() {
            if let Some(scalar_type) = attribute.value_type.get_scalar_type()
                && let Ok(index) = self.find_attribute(attribute.id)
            {
                self.attributes[index].1.widen_integers(scalar_type);
            }
        }
    }

    fn find_attribute(&self, attribute_id: AttributeId) -> Result<usize, usize> {
        self.attributes.binary_search_by_key(&attribute_id, |(id, _)| *id)
    }
}
