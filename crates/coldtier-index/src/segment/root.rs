//! The root: everything that is needed to locate bytes in the data.
//!
//! | Bytes | Content |
//! |---|---|
//! | 1 | format version, 1 to 4 |
//! | 8 | XXH3-64 of the remainder |
//! | any | `Root`, in postcard encoding |
//! | any | from version 2, the `AttributeExtensions` of each attribute that `Root` lists |
//! | any | from version 2, the id and type of each attribute whose value field has integer keys. The schema's type may since have widened |
//! | 0 or 1 | from version 4, a zero if the segment is provisional |
//!
//! It holds the row block offsets, the string symbol table, the root part of each vector index, and
//! for each field its block index, column location, row count and token count. It lists only the
//! attributes that some row has, with the tokenizer settings of their text fields. A query that
//! needs an index which a listed attribute lacks fails with 409 until compaction rebuilds the
//! segment.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::encoding::{Decoder, create_corruption_error};
use super::field::FieldLayout;
use super::key::KeyConversion;
use super::patterns::PatternLayout;
use super::row_block::RowLayout;
use super::token_pairs::CommonTokens;
use crate::format::FormatVersion;
use crate::model::{Attribute, AttributeId, FullTextOptions, Result, ScalarType, Schema};

/// The root is stored as the format version, a checksum and this structure in postcard encoding.
/// From version 2 on, the [`AttributeExtensions`] of each attribute follow, and then the id and
/// `integer_type` of each attribute that has one.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Root {
    #[serde(skip)]
    pub(crate) version: FormatVersion,
    #[serde(skip)]
    pub(crate) is_provisional: bool,
    pub(crate) data_length: u64,
    pub(crate) rows: RowLayout,
    pub(crate) id_type: ScalarType,
    pub(crate) ids: FieldLayout,
    /// The attributes that some row has. A tree node has room for 11 values, used or not.
    pub(crate) attributes: BTreeMap<AttributeId, Box<AttributeLayout>>,
}

/// The indexes of one attribute.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct AttributeLayout {
    pub(crate) values: Option<FieldLayout>,
    pub(crate) text: Option<(FullTextOptions, FieldLayout)>,
    pub(crate) vector: Option<VectorSection>,
    #[serde(skip)]
    pub(crate) extensions: AttributeExtensions,
    /// The type of the keys of `values`, if they are integers. The schema's type may be wider.
    #[serde(skip)]
    pub(crate) integer_type: Option<ScalarType>,
}

/// The optional indexes that version 2 adds to an attribute. Version 1 implies the defaults.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct AttributeExtensions {
    pub(crate) patterns: Option<Box<PatternLayout>>,
    pub(crate) common_tokens: CommonTokens,
}

/// The index of a vector column.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct VectorSection {
    pub(crate) root: Bytes,
    /// The offset of the section in the data.
    pub(crate) start: u64,
}

/// Reports whether `attribute` has a dictionary of its values, unless a pattern index replaces it.
pub(crate) fn needs_value_field(attribute: &Attribute) -> bool {
    use crate::model::ValueType::{Array, Scalar};
    matches!(attribute.value_type, Scalar(_) | Array(_))
        && (attribute.filterable || attribute.has_pattern_setting())
}

impl AttributeLayout {
    /// Returns the full-text field, if it has the tokens that `options` produce.
    pub(crate) fn get_text_field(&self, options: &FullTextOptions) -> Option<&FieldLayout> {
        let (built_options, field) = self.text.as_ref()?;
        built_options.has_same_tokens(options).then_some(field)
    }

    /// Returns `None` if the keys of `values` have the type of `attribute`.
    pub(crate) fn get_key_conversion(&self, attribute: &Attribute) -> Option<KeyConversion> {
        let (stored_type, widened_type) =
            (self.integer_type?, attribute.value_type.get_scalar_type()?);
        (stored_type != widened_type).then_some(KeyConversion { stored_type, widened_type })
    }

    pub(crate) fn is_built_for(&self, attribute: &Attribute) -> bool {
        self.has_value_index(attribute)
            && self.get_key_conversion(attribute).is_none()
            && self.has_text_index(attribute)
    }

    /// Reports whether the values are indexed, if `attribute` needs that.
    pub(crate) fn has_value_index(&self, attribute: &Attribute) -> bool {
        let replaces_values = self.extensions.patterns.is_some() && !attribute.filterable;
        self.values.is_some() || replaces_values || !needs_value_field(attribute)
    }

    /// Reports whether the tokens are indexed, if `attribute` needs that.
    pub(crate) fn has_text_index(&self, attribute: &Attribute) -> bool {
        attribute.full_text.iter().all(|options| self.get_text_field(options).is_some())
    }
}

impl Root {
    pub(crate) fn record_integer_types(&mut self, schema: &Schema) {
        for attribute in schema.attributes.values() {
            if let integer_type @ Some(ScalarType::Int | ScalarType::Uint) =
                attribute.value_type.get_scalar_type()
                && let Some(layout) = self.attributes.get_mut(&attribute.id)
                && layout.values.is_some()
            {
                layout.integer_type = integer_type;
            }
        }
    }

    pub(crate) fn encode_root(&self) -> Bytes {
        let body = self.encode_body().expect("a Vec accepts any root");
        let checksum = XxHash3_64::oneshot(&body).to_le_bytes();
        [&[self.version.get_number()][..], &checksum, &body].concat().into()
    }

    /// A head stores the root of an earlier version again with each commit.
    fn encode_body(&self) -> postcard::Result<Vec<u8>> {
        let mut body = postcard::to_stdvec(self)?;
        if self.version >= FormatVersion::V2 {
            for attribute in self.attributes.values() {
                body = postcard::to_extend(&attribute.extensions, body)?;
            }
            for entry in self.attributes.iter().filter_map(|(id, a)| Some((id, a.integer_type?))) {
                body = postcard::to_extend(&entry, body)?;
            }
        }
        body.extend(self.is_provisional.then_some(0));
        Ok(body)
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self> {
        let root = Self::decode_unvalidated(bytes)?;
        root.validate_layout()?;
        Ok(root)
    }

    /// No data may be read by the result.
    pub(crate) fn decode_unvalidated(bytes: &[u8]) -> Result<Self> {
        let mut decoder = Decoder::new(bytes);
        let [number] = decoder.read_array()?;
        let latest = FormatVersion::LATEST;
        let version = FormatVersion::from_number(number).filter(|&version| version <= latest);
        let version = version.ok_or_else(|| {
            create_corruption_error(format!("format version is {number}, expected 1 to {latest}"))
        })?;
        if u64::from_le_bytes(decoder.read_array()?) != XxHash3_64::oneshot(decoder.remaining) {
            return Err(create_corruption_error("the root does not match its checksum"));
        }
        Self::decode_body(version, decoder.remaining)
            .map_err(|error| create_corruption_error(format!("cannot decode the root: {error}")))
    }

    fn decode_body(version: FormatVersion, body: &[u8]) -> postcard::Result<Self> {
        let (mut root, mut remaining): (Self, _) = postcard::take_from_bytes(body)?;
        root.version = version;
        if version >= FormatVersion::V2 {
            for attribute in root.attributes.values_mut() {
                (attribute.extensions, remaining) = postcard::take_from_bytes(remaining)?;
            }
            while !remaining.is_empty() {
                if version >= FormatVersion::V4 && remaining == [0] {
                    root.is_provisional = true;
                    break;
                }
                let (id, integer_type);
                ((id, integer_type), remaining) = postcard::take_from_bytes(remaining)?;
                root.attributes.entry(id).or_default().integer_type = Some(integer_type);
            }
        }
        Ok(root)
    }

    fn validate_layout(&self) -> Result<()> {
        let validate_field =
            |field: &FieldLayout| field.validate_layout(self.rows.row_count, self.data_length);
        self.rows.validate_layout(self.data_length)?;
        validate_field(&self.ids)?;
        for attribute in self.attributes.values() {
            attribute.values.iter().try_for_each(validate_field)?;
            attribute.text.iter().try_for_each(|(_, field)| validate_field(field))?;
            if let Some(patterns) = &attribute.extensions.patterns {
                patterns.validate_layout(self.rows.row_count, self.data_length)?;
            }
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
