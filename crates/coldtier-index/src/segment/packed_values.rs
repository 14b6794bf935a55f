//! The attributes of a result row in the [row encoding](super::row). A decoded value takes 32 bytes,
//! however small it is.

use std::sync::Arc;

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::Row;
use super::build::write_row;
use crate::model::{AttributeId, Id, NamedValues, Value, measure_named_values};

/// The header of a packed value, and its punctuation in JSON.
const VALUE_OVERHEAD_BYTES: usize = 8;

/// Values with their names, which [`Self::unpack_values`] restores.
#[derive(Clone, Debug, PartialEq)]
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

    /// Decodes the values.
    pub fn unpack_values(&self) -> NamedValues {
        let document = Row::from_uncompressed(self.row.clone()).decode_document(|_| true);
        let attributes = document.expect("this process has encoded the row").attributes;
        attributes
            .into_iter()
            .map(|(id, value)| (self.names[id.0 as usize].clone(), value))
            .collect()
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
