//! The attributes of a result row in the [row encoding](crate::segment::row). A decoded value takes 32 bytes,
//! however small it is.

use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::build::{write_row, write_value};
use crate::model::{AttributeId, Id, NamedValues, Result, Value, measure_named_values};
use crate::segment::row::{Row, iter_slices};

/// The header of a packed value, and its punctuation in JSON.
const VALUE_OVERHEAD_BYTES: usize = 8;

/// Values with their names, which [`Self::unpack_values`] restores.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PackedValues {
    /// By attribute id.
    names: Arc<[String]>,
    row: Bytes,
    size: usize,
}

impl PackedValues {
    /// Like [`Value::get_overhead_size`], for a packed `value`.
    pub(crate) fn get_overhead_size(name: &str, value: &Value) -> usize {
        name.len() + VALUE_OVERHEAD_BYTES * value.get_elements().len().max(1)
    }

    /// Returns the result of [`measure_named_values`] for the values.
    pub fn get_size(&self) -> usize {
        self.size
    }

    /// Returns about the bytes of the encoding that are not values.
    pub(crate) fn count_header_bytes(&self) -> usize {
        self.row.len().saturating_sub(self.size)
    }

    /// Decodes the values.
    pub fn unpack_values(&self) -> NamedValues {
        let document = Row::from_uncompressed(self.row.clone()).decode_document(|_| true);
        let attributes = document.expect("a query unit has encoded the row").attributes;
        attributes
            .into_iter()
            .map(|(id, value)| (self.names[id.0 as usize].clone(), value))
            .collect()
    }
}

/// A long array of a result row. Only one of its elements is decoded at a time.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PackedArray {
    /// The name of the attribute.
    pub name: String,
    elements: Box<[u8]>,
    element_count: usize,
    pub(crate) logical_size: usize,
}

impl PackedArray {
    /// Returns `None` unless the attribute of `row` is an array with over `length_min` elements.
    pub(crate) fn pack_attribute(
        row: &Row<'_>,
        (name, attribute_id): (&str, AttributeId),
        length_min: usize,
        convert_element: impl Fn(Value) -> Value,
    ) -> Result<Option<Self>> {
        let Some(payload) = row.find_long_array(attribute_id, length_min)? else { return Ok(None) };
        let mut elements = Vec::with_capacity(payload.len());
        let (mut element_count, mut logical_size) = (0, 0);
        for bytes in iter_slices(payload) {
            let element = convert_element(row.decode_element(bytes?)?);
            element_count += 1;
            logical_size += element.get_logical_size();
            write_value(&mut elements, &element);
        }
        Ok(Some(Self { name: name.into(), elements: elements.into(), element_count, logical_size }))
    }

    /// Like [`PackedValues::get_overhead_size`].
    pub(crate) fn get_overhead_size(&self) -> usize {
        self.name.len() + VALUE_OVERHEAD_BYTES * self.element_count
    }

    /// Returns the result of [`measure_named_values`] for the array.
    pub fn get_size(&self) -> usize {
        self.name.len() + self.logical_size + self.element_count
    }

    /// Like [`PackedValues::count_header_bytes`].
    pub(crate) fn count_header_bytes(&self) -> usize {
        self.elements.len().saturating_sub(self.logical_size)
    }

    /// Decodes the elements.
    pub fn iter_elements(&self) -> impl Iterator<Item = Value> {
        let row = Row::from_uncompressed(Bytes::new());
        iter_slices(&self.elements).map(move |bytes| {
            let element = bytes.and_then(|bytes| row.decode_element(bytes));
            element.expect("a query unit has encoded the array")
        })
    }
}

/// Packs rows that share their names.
pub(crate) struct ValuePacker {
    names: Arc<[String]>,
    ids: FxHashMap<String, AttributeId>,
}

impl ValuePacker {
    pub(crate) fn new(names: Vec<String>) -> Self {
        Self {
            ids: names.iter().cloned().zip((0..).map(AttributeId)).collect(),
            names: names.into(),
        }
    }

    /// The packer must have each name of `values`.
    pub(crate) fn pack_values(&self, values: NamedValues) -> PackedValues {
        let (size, mut row) = (measure_named_values(&values), Vec::new());
        let values =
            Vec::from_iter(values.into_iter().map(|(name, value)| (self.ids[&name], value)));
        write_row(&mut row, &Id::Uint(0), values.iter());
        PackedValues { names: self.names.clone(), row: row.into_boxed_slice().into(), size }
    }
}
