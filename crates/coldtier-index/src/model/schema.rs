//! The schema is stored in the head with a positional encoding: fields and variants keep their
//! order, and use no serde attribute that needs a self-describing format.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use coldtier_crypto::TenantKey;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::text::FullTextOptions;

/// The name under which filters and sort keys refer to the document id.
pub const ID_ATTRIBUTE: &str = "id";

/// The name of the attribute that is a vector column without a declaration.
pub const VECTOR_ATTRIBUTE: &str = "vector";

/// Among the untyped names, this stands for all that exceed their limit.
pub(super) const ANY_UNTYPED_NAME: &str = "*";

/// Starts the entry that records an untyped name beyond that limit. No name of an attribute does.
const NAME_DIGEST_PREFIX: char = '$';

/// Identifies an attribute in stored data. A dropped attribute's id is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttributeId(pub u32);

/// The attributes of a namespace.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Schema {
    /// `Uint`, `String` or `Uuid`; `None` until declared or inferred.
    pub id_type: Option<ScalarType>,
    /// Every attribute except the id, by name.
    pub attributes: BTreeMap<String, Attribute>,
    /// The id of the next new attribute.
    pub next_attribute_id: u32,
    /// Stored in the head's extension, so it is empty before format version 2.
    #[serde(skip)]
    pub inference: InferenceState,
    /// If present, every build encrypts its object and scratch files. Stored in the head's extension.
    #[serde(skip)]
    pub encryption: Option<Arc<TenantKey>>,
}

/// The attributes whose type a later write may still determine.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct InferenceState {
    /// The attributes with an undeclared integer type, which a later number can widen.
    pub integer_ids: BTreeSet<AttributeId>,
    /// The names that were written only with null or an empty array. They are not attributes yet.
    /// Beyond their limit, it has `*` and the digests of further names.
    pub untyped_names: BTreeSet<String>,
}

impl InferenceState {
    /// Yields the entries of `untyped_names` that are not digests.
    pub fn iter_untyped_names(&self) -> impl Iterator<Item = &String> {
        self.untyped_names.iter().filter(|name| !name.starts_with(NAME_DIGEST_PREFIX))
    }

    /// Reports whether `name` is known to have had only null or `[]`.
    pub(super) fn has_untyped_name(&self, name: &str) -> bool {
        let names = &self.untyped_names;
        name != ANY_UNTYPED_NAME && names.contains(name)
            || names.contains(ANY_UNTYPED_NAME) && names.contains(&compute_name_digest(name))
    }
}

/// Returns 48 bits of a hash of `name`, as an entry of [`InferenceState::untyped_names`].
pub(super) fn compute_name_digest(name: &str) -> String {
    format!("{NAME_DIGEST_PREFIX}{:012x}", XxHash3_64::oneshot(name.as_bytes()) >> 16)
}

impl Schema {
    /// Reports whether `name` may have had only null or `[]`. It is then missing in every row.
    pub(crate) fn is_untyped(&self, name: &str) -> bool {
        let names = &self.inference.untyped_names;
        names.contains(name)
            || names.contains(ANY_UNTYPED_NAME)
                && name != ID_ATTRIBUTE
                && !self.attributes.contains_key(name)
    }

    /// Yields the name, id and type of each vector column.
    pub fn iter_vector_columns(&self) -> impl Iterator<Item = (&str, AttributeId, VectorType)> {
        self.attributes.iter().filter_map(|(name, attribute)| match attribute.value_type {
            ValueType::Vector(vector_type) => Some((name.as_str(), attribute.id, vector_type)),
            _ => None,
        })
    }
}

/// The type and index settings of an attribute.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "AttributeRecord", into = "AttributeRecord")]
pub struct Attribute {
    /// The id in stored data.
    pub id: AttributeId,
    /// The type. It changes only when an inferred integer type is widened.
    pub value_type: ValueType,
    /// Enables comparison filters, ordering and grouping.
    pub filterable: bool,
    /// Enables BM25 and token filters.
    pub full_text: Option<FullTextOptions>,
    /// Enables glob filters on an attribute that is not filterable.
    pub glob: bool,
    /// Enables regex filters.
    pub regex: bool,
    /// Enables `Fuzzy`. It requires format version 4.
    pub fuzzy: bool,
}

impl Attribute {
    /// Reports whether a setting requires an index of the strings for substring matching.
    pub fn has_pattern_setting(&self) -> bool {
        self.glob || self.regex || self.fuzzy
    }
}

/// The stored form of an [`Attribute`]. The last byte has `regex` in bit 0, and `fuzzy` in bit 1.
#[derive(Serialize, Deserialize)]
struct AttributeRecord(AttributeId, ValueType, bool, Option<FullTextOptions>, bool, u8);

impl From<Attribute> for AttributeRecord {
    fn from(
        Attribute { id, value_type, filterable, full_text, glob, regex, fuzzy }: Attribute,
    ) -> Self {
        Self(id, value_type, filterable, full_text, glob, u8::from(regex) | u8::from(fuzzy) << 1)
    }
}

impl From<AttributeRecord> for Attribute {
    fn from(
        AttributeRecord(id, value_type, filterable, full_text, glob, flags): AttributeRecord,
    ) -> Self {
        Self {
            id,
            value_type,
            filterable,
            full_text,
            glob,
            regex: flags & 1 != 0,
            fuzzy: flags & 2 != 0,
        }
    }
}

/// The type of a single value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants are those of `Value`")]
pub enum ScalarType {
    Bool,
    Int,
    Uint,
    Float,
    String,
    Uuid,
    Datetime,
}

/// The type of an attribute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ValueType {
    /// One value.
    Scalar(ScalarType),
    /// Any number of values.
    Array(ScalarType),
    /// Opaque bytes, never indexed.
    Bytes,
    /// A dense vector.
    Vector(VectorType),
}

impl ValueType {
    /// Returns the type of a scalar, or of an array's elements.
    pub fn get_scalar_type(self) -> Option<ScalarType> {
        match self {
            Self::Scalar(scalar_type) | Self::Array(scalar_type) => Some(scalar_type),
            Self::Bytes | Self::Vector(_) => None,
        }
    }
}

/// The type of a vector column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VectorType {
    /// The number of elements.
    pub dimension_count: u32,
    /// The stored element type.
    pub element_type: ElementType,
    /// The distance that the index serves.
    pub metric: DistanceMetric,
}

/// The element type of a vector.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants are those of `Vector`")]
pub enum ElementType {
    F32,
    F16,
    I8,
}

/// A distance between vectors; lower is nearer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DistanceMetric {
    /// `1 - cos(x, y)`.
    CosineDistance,
    /// `sum((x - y)^2)`.
    EuclideanSquared,
}
