use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::Deserialize;

use super::{
    AttributeId, DistanceMetric, Document, ElementType, Filter, Id, Language, NamedValues, Result,
    ScalarType, Value,
};

/// An atomic write, before binding.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct WriteRequest {
    /// Schema declarations and changes, by attribute name (or `id`).
    pub schema: BTreeMap<String, AttributeChange>,
    /// The metric of vector columns that name none.
    pub distance_metric: Option<DistanceMetric>,
    /// Documents to insert or replace.
    pub upserts: Vec<UntypedRow>,
    /// Attributes to set on existing documents.
    pub patches: Vec<UntypedRow>,
    /// Ids to delete.
    pub deletes: Vec<Value>,
    /// Replaces `upserts`, `patches` and `deletes` if those are too large to hold.
    pub deferred_rows: Option<DeferredRows>,
    /// Deletes matching rows, before every other operation.
    pub delete_by_filter: Option<Filter>,
    /// Deletes up to the row limit instead of failing above it.
    pub delete_by_filter_allow_partial: bool,
    /// Patches matching rows, before the operations by id.
    pub patch_by_filter: Option<(Filter, NamedValues)>,
    /// Patches up to the row limit instead of failing above it.
    pub patch_by_filter_allow_partial: bool,
    /// Conditions on the current document of each id.
    pub conditions: WriteConditions,
    /// `Some(true)` creates the namespace even when empty; `Some(false)` requires that it exists.
    pub create_namespace: Option<bool>,
    /// Lists the affected ids in the result.
    pub return_affected_ids: bool,
    /// Accepts upserts that have none of the vector columns.
    pub allow_missing_vectors: bool,
    /// Whether the write may commit while compaction is behind, at a cost to cold queries.
    pub disable_backpressure: bool,
    /// The key of a new namespace. An existing one must have it already.
    pub encryption: Option<Arc<coldtier_crypto::TenantKey>>,
}

impl WriteRequest {
    /// Returns the number of operations of `kind`.
    pub fn count_rows(&self, kind: RowKind) -> usize {
        match (&self.deferred_rows, kind) {
            (Some(rows), _) => rows.0.count_rows(kind),
            (None, RowKind::Upsert) => self.upserts.len(),
            (None, RowKind::Patch) => self.patches.len(),
            (None, RowKind::Delete) => self.deletes.len(),
        }
    }

    /// Iterates over the operations of `kind`. A deletion has no attributes.
    pub fn iter_rows(&self, kind: RowKind) -> RowIterator<'_> {
        match (&self.deferred_rows, kind) {
            (Some(rows), _) => rows.0.iter_rows(kind),
            (None, RowKind::Upsert) => Box::new(self.upserts.iter().map(Cow::Borrowed).map(Ok)),
            (None, RowKind::Patch) => Box::new(self.patches.iter().map(Cow::Borrowed).map(Ok)),
            (None, RowKind::Delete) => {
                Box::new(self.deletes.iter().map(|id| {
                    Ok(Cow::Owned(UntypedRow { id: id.clone(), attributes: Vec::new() }))
                }))
            }
        }
    }

    /// Like [`Self::iter_rows`], but removes the upserts or patches from an unshared `request`, and
    /// frees each after its turn.
    pub fn drain_rows(request: &mut Arc<Self>, kind: RowKind) -> RowIterator<'_> {
        let rows = match (Arc::get_mut(request), kind) {
            (Some(request), RowKind::Upsert) => std::mem::take(&mut request.upserts),
            (Some(request), RowKind::Patch) => std::mem::take(&mut request.patches),
            _ => Vec::new(),
        };
        Box::new(rows.into_iter().map(Cow::Owned).map(Ok).chain(request.iter_rows(kind)))
    }
}

/// The kind of an operation by id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowKind {
    /// Inserts or replaces a document.
    Upsert,
    /// Sets attributes of a document.
    Patch,
    /// Deletes a document.
    Delete,
}

impl RowKind {
    /// All kinds, in the order in which a write lists its operations.
    pub const ALL: [Self; 3] = [Self::Upsert, Self::Patch, Self::Delete];
}

/// The operations of one [`RowKind`].
pub type RowIterator<'a> = Box<dyn Iterator<Item = Result<Cow<'a, UntypedRow>>> + Send + 'a>;

/// Decodes the operations by id of a request on each pass over them.
pub trait RowSource: Send + Sync {
    /// Returns the number of operations of `kind`.
    fn count_rows(&self, kind: RowKind) -> usize;

    /// Decodes the operations of `kind`, one at a time.
    fn iter_rows<'a>(&self, kind: RowKind) -> RowIterator<'a>;

    /// Returns the rows of a [`super::bind::TypeSample`] of the operations of `kind`, if there is one.
    fn get_type_sample(&self, kind: RowKind) -> Option<&[UntypedRow]>;

    /// Returns the offset of each operation's id for [`Self::read_id`], in the order of [`RowKind::ALL`].
    /// There are none unless a copy of the ids would take much memory.
    fn iter_id_offsets(&self) -> Box<dyn Iterator<Item = u64> + Send> {
        Box::new(std::iter::empty())
    }

    /// Decodes the string id at `offset`.
    fn read_id(&self, _offset: u64) -> Option<Value> {
        None
    }
}

/// A shared [`RowSource`], which equals only its clones.
#[derive(Clone)]
pub struct DeferredRows(pub Arc<dyn RowSource>);

impl PartialEq for DeferredRows {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl fmt::Debug for DeferredRows {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} rows", RowKind::ALL.map(|kind| self.0.count_rows(kind)))
    }
}

/// Conditions that an existing document must satisfy for an operation by id to apply.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct WriteConditions {
    /// For upserts. An absent id is inserted regardless.
    pub upsert: Option<Filter>,
    /// For patches.
    pub patch: Option<Filter>,
    /// For deletes.
    pub delete: Option<Filter>,
}

/// A row as the client sent it.
#[derive(Clone, Debug, PartialEq)]
pub struct UntypedRow {
    /// The id.
    pub id: Value,
    /// The other attributes. The rows of a write by columns share their names.
    pub attributes: Vec<(Arc<str>, Value)>,
}

/// A declared type, before a vector's metric is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DeclaredType {
    /// One value.
    Scalar(ScalarType),
    /// Any number of values.
    Array(ScalarType),
    /// Opaque bytes.
    Bytes,
    /// A vector with this many elements.
    Vector(u32, ElementType),
}

/// A declaration or change of an attribute. `None` keeps the current or default setting.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct AttributeChange {
    /// The type.
    pub declared_type: Option<DeclaredType>,
    /// Whether the attribute is filterable.
    pub filterable: Option<bool>,
    /// The full-text settings; `Some(None)` removes the index.
    pub full_text: Option<Option<FullTextChange>>,
    /// Whether glob filters are enabled.
    pub glob: Option<bool>,
    /// Whether regex filters are enabled.
    pub regex: Option<bool>,
    /// Enables or disables `Fuzzy`.
    pub fuzzy: Option<bool>,
    /// Whether a vector column is indexed.
    pub ann: Option<bool>,
    /// The metric of a vector column.
    pub distance_metric: Option<DistanceMetric>,
    /// Removes the attribute.
    pub drop: bool,
    /// Treats the type as inferred, or without a type, the attribute as one that has had only null.
    pub is_inferred: bool,
}

/// A change of [`super::FullTextOptions`]. `None` keeps the current or default setting.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
#[expect(missing_docs, reason = "the fields are those of `FullTextOptions`")]
pub struct FullTextChange {
    pub k1: Option<f64>,
    pub b: Option<f64>,
    pub k3: Option<f64>,
    pub tokenizer: Option<String>,
    pub case_sensitive: Option<bool>,
    pub stemming: Option<bool>,
    pub remove_stopwords: Option<bool>,
    pub ascii_folding: Option<bool>,
    pub language: Option<Language>,
    pub max_token_length: Option<u64>,
    pub unicode_normalization: Option<bool>,
}

/// Values to set on a document. [`Value::Null`] removes an attribute.
pub type Patch = Vec<(AttributeId, Value)>;

/// The operations of a [`WriteRequest`] after binding. No id occurs twice.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct BoundWrite {
    /// Documents to insert or replace.
    pub upserts: Vec<Document>,
    /// Attributes to set on existing documents.
    pub patches: Vec<(Id, Patch)>,
    /// Ids to delete.
    pub deletes: Vec<Id>,
    /// Deletes matching rows.
    pub delete_by_filter: Option<Filter>,
    /// Patches matching rows.
    pub patch_by_filter: Option<(Filter, Patch)>,
    /// Conditions on the current document of each id.
    pub conditions: WriteConditions,
}
