//! The root: everything that is needed to locate bytes in the data.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::encoding::{Decoder, create_corruption_error};
use super::field::FieldLayout;
use super::row_block::RowLayout;
use crate::model::{Attribute, AttributeId, FullTextOptions, IndexError, Result, ScalarType};

const FORMAT_VERSION: u8 = 1;

/// The root is stored as the format version, a checksum and this structure in postcard encoding.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Root {
    pub(super) data_length: u64,
    pub(super) rows: RowLayout,
    pub(super) id_type: ScalarType,
    pub(super) ids: FieldLayout,
    /// The attributes that some row has. A tree node has room for 11 values, used or not.
    pub(super) attributes: BTreeMap<AttributeId, Box<AttributeLayout>>,
}

/// The indexes of one attribute.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct AttributeLayout {
    pub(super) values: Option<FieldLayout>,
    pub(super) text: Option<(FullTextOptions, FieldLayout)>,
    pub(super) vector: Option<VectorSection>,
}

/// The index of a vector column.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct VectorSection {
    pub(super) root: Bytes,
    /// The offset of the section in the data.
    pub(super) start: u64,
}

/// Reports whether `attribute` has a dictionary of its values.
pub(super) fn needs_value_field(attribute: &Attribute) -> bool {
    use crate::model::ValueType::{Array, Scalar};
    matches!(attribute.value_type, Scalar(_) | Array(_))
        && (attribute.filterable || attribute.glob || attribute.regex)
}

impl AttributeLayout {
    /// Returns the full-text field, if it has the tokens that `options` produce.
    pub(super) fn get_text_field(&self, options: &FullTextOptions) -> Option<&FieldLayout> {
        let (built_options, field) = self.text.as_ref()?;
        built_options.has_same_tokens(options).then_some(field)
    }

    pub(super) fn is_built_for(&self, attribute: &Attribute) -> bool {
        (self.values.is_some() || !needs_value_field(attribute))
            && attribute.full_text.iter().all(|options| self.get_text_field(options).is_some())
    }
}

impl Root {
    pub(super) fn encode(&self) -> Result<Bytes> {
        let body = postcard::to_stdvec(self).map_err(|error| IndexError::Io(error.to_string()))?;
        Ok([&[FORMAT_VERSION][..], &xxh3_64(&body).to_le_bytes(), &body].concat().into())
    }

    pub(super) fn decode(bytes: &[u8]) -> Result<Self> {
        let mut decoder = Decoder::new(bytes);
        let [version] = decoder.read_array()?;
        if version != FORMAT_VERSION {
            return Err(create_corruption_error(format!(
                "format version is {version}, expected {FORMAT_VERSION}"
            )));
        }
        if u64::from_le_bytes(decoder.read_array()?) != xxh3_64(decoder.remaining) {
            return Err(create_corruption_error("the root does not match its checksum"));
        }
        let root: Self = postcard::from_bytes(decoder.remaining)
            .map_err(|error| create_corruption_error(format!("cannot decode the root: {error}")))?;
        root.validate()?;
        Ok(root)
    }

    fn validate(&self) -> Result<()> {
        let validate_field =
            |field: &FieldLayout| field.validate(self.rows.row_count, self.data_length);
        self.rows.validate(self.data_length)?;
        validate_field(&self.ids)?;
        for attribute in self.attributes.values() {
            attribute.values.iter().try_for_each(validate_field)?;
            attribute.text.iter().try_for_each(|(_, field)| validate_field(field))?;
            if let Some(VectorSection { start, .. }) = attribute.vector
                && start > self.data_length
            {
                return Err(create_corruption_error(format!(
                    "vector section at offset {start} exceeds {} bytes",
                    self.data_length
                )));
            }
        }
        Ok(())
    }
}
