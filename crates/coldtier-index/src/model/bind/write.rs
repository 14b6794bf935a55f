//! Binds the operations of a write.

use std::borrow::Borrow;
use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashSet};

use super::expression::{ExpressionBinder, FilterUsage};
use super::schema::evolve_schema;
use super::vacuous_filter::check_not_vacuous;
use super::value::{coerce_attribute_value, coerce_id};
use super::{add_context, check_limit};
use crate::format::FormatVersion;
use crate::model::limits::DOCUMENT_BYTES_MAX;
use crate::model::{
    AttributeId, BoundWrite, Document, Filter, ID_ATTRIBUTE, Id, NamedValues, Patch, PatternPermit,
    Result, RowKind, ScalarType, Schema, UntypedRow, Value, WriteConditions, WriteRequest,
    quote_text,
};

/// Returns the schema after `request`, and the request's operations bound to it. `current` is
/// `None` when the namespace does not exist. Binding again to the returned schema gives the same
/// result. The schema uses only what format `version` can store.
pub fn bind_write(
    current: Option<&Schema>,
    request: &WriteRequest,
    version: FormatVersion,
    permit: &PatternPermit,
) -> Result<(Schema, BoundWrite)> {
    let schema = evolve_schema(current, request, version)?;
    let Some(binder) = RowBinder::new(&schema, request.allow_missing_vectors) else {
        return Ok((schema, BoundWrite::default()));
    };
    let bind_rows = |kind| -> Result<Vec<_>> {
        request.iter_rows(kind).map(|row| binder.bind_row(kind, &*row?)).collect()
    };
    let (upserts, patches) = (bind_rows(RowKind::Upsert)?, bind_rows(RowKind::Patch)?);
    let deletes = bind_rows(RowKind::Delete)?;
    let filters = bind_write_filters(&schema, request, permit)?;
    check_unique_ids(|| upserts.iter().chain(&patches).chain(&deletes).map(|row| &row.id))?;
    let patches = patches.into_iter().map(|row| (row.id, row.attributes)).collect();
    let deletes = deletes.into_iter().map(|row| row.id).collect();
    Ok((schema, BoundWrite { upserts, patches, deletes, ..filters }))
}

/// Binds everything in `request` but its operations by id. `schema` is the one after `request`.
pub fn bind_write_filters(
    schema: &Schema,
    request: &WriteRequest,
    permit: &PatternPermit,
) -> Result<BoundWrite> {
    match RowBinder::new(schema, request.allow_missing_vectors) {
        Some(rows) => FilterBinder { rows, permit }.bind_filters(request),
        None => Ok(BoundWrite::default()),
    }
}

/// Checks the `logical_size` of the result of a patch of `id`, which may be larger than the patch and
/// the earlier document.
pub fn check_patched_size(id: &Id, logical_size: usize) -> Result<()> {
    check_document_size(logical_size).map_err(|error| crate::model::IndexError::RefusedByRows {
        message: format!("patch of id {id}: {error}"),
        summary: format!("the size of a patched document exceeds {DOCUMENT_BYTES_MAX} bytes"),
    })
}

fn check_document_size(logical_size: usize) -> Result<()> {
    check_limit("the document's size in bytes", logical_size, DOCUMENT_BYTES_MAX)
}

/// Fails if an id of a write occurs twice. It holds only their hashes, and may list the ids again.
pub fn check_unique_ids<I: Iterator<Item: Borrow<Id>>>(list_ids: impl Fn() -> I) -> Result<()> {
    let hash_id = |id: &I::Item| FxBuildHasher.hash_one(id.borrow());
    let mut hashes = Vec::from_iter(list_ids().map(|id| hash_id(&id)));
    hashes.sort_unstable();
    let repeated_hashes =
        Vec::from_iter(hashes.array_windows().filter(|[a, b]| a == b).map(|[hash, _]| *hash));
    if repeated_hashes.is_empty() {
        return Ok(());
    }
    drop(hashes);
    let mut unique_ids = FxHashSet::default();
    let mut candidates =
        list_ids().filter(|id| repeated_hashes.binary_search(&hash_id(id)).is_ok());
    match candidates.find(|id| !unique_ids.insert(id.borrow().clone())) {
        Some(id) => reject!("duplicate id {}: an id may occur only once in a write", id.borrow()),
        None => Ok(()),
    }
}

impl WriteRequest {
    /// Returns the upserted, patched and deleted ids of the applied request, if they follow from their
    /// `counts`: of each kind, no operation or every one by id has applied.
    pub fn infer_affected_ids(&self, counts: [u64; 3], schema: &Schema) -> Option<[Vec<Id>; 3]> {
        let infer = |kind, count, has_filter: bool| match count {
            0 => Some(Vec::new()),
            _ if has_filter || count != self.count_rows(kind) as u64 => None,
            _ => (self.iter_rows(kind))
                .map(|row| coerce_id(&row.ok()?.id, schema.id_type?).ok())
                .collect(),
        };
        Some([
            infer(RowKind::Upsert, counts[0], false)?,
            infer(RowKind::Patch, counts[1], self.patch_by_filter.is_some())?,
            infer(RowKind::Delete, counts[2], self.delete_by_filter.is_some())?,
        ])
    }
}

/// Binds operations by id, one at a time.
pub struct RowBinder<'a> {
    schema: &'a Schema,
    id_type: ScalarType,
    vector_columns: Vec<(&'a str, AttributeId)>,
    allow_missing_vectors: bool,
}

impl<'a> RowBinder<'a> {
    /// Takes the `schema` after the write. Returns `None` if no document has ever existed, so that
    /// patches and deletes match nothing.
    pub fn new(schema: &'a Schema, allow_missing_vectors: bool) -> Option<Self> {
        let vector_columns = schema.iter_vector_columns().map(|(name, id, _)| (name, id)).collect();
        Some(Self { schema, id_type: schema.id_type?, vector_columns, allow_missing_vectors })
    }

    /// Returns the id and the values of `row`. Those of a patch include its nulls.
    pub fn bind_row(&self, kind: RowKind, row: &UntypedRow) -> Result<Document> {
        let operation = match kind {
            RowKind::Upsert => "upsert",
            RowKind::Patch => "patch",
            RowKind::Delete => "deletes",
        };
        let id = coerce_id(&row.id, self.id_type).map_err(|error| add_context(error, operation))?;
        let attributes = self.bind_values(&row.attributes).and_then(|values| match kind {
            RowKind::Upsert => self.check_upsert(values),
            RowKind::Patch | RowKind::Delete => self.check_patch(values),
        });
        match attributes {
            Ok(attributes) => Ok(Document { id, attributes }),
            Err(error) => Err(add_context(error, format_args!("{operation} of id {}", row.id))),
        }
    }

    fn check_upsert(&self, mut values: Patch) -> Result<Patch> {
        values.retain(|(_, value)| *value != Value::Null);
        // One is enough, so that writers of either model work while a column is replaced.
        let has_vector = (self.vector_columns.iter())
            .any(|(_, column_id)| values.binary_search_by_key(column_id, |(id, _)| *id).is_ok());
        match self.vector_columns.first().filter(|_| !has_vector && !self.allow_missing_vectors) {
            Some((name, _)) => reject!(
                "vector attribute {name:?} is missing, and allow_missing_vectors is not set"
            ),
            None => Ok(values),
        }
    }

    /// Returns the coerced values, nulls included, in ascending order of attribute id.
    fn bind_values(&self, values: &[(impl AsRef<str>, Value)]) -> Result<Patch> {
        let mut bound = Patch::with_capacity(values.len());
        for (name, value) in values {
            let name = name.as_ref();
            if name == ID_ATTRIBUTE {
                reject!("id cannot be set as an attribute");
            }
            let Some(attribute) = self.schema.attributes.get(name) else {
                match value {
                    // These values imply no type, so the attribute stays out of the schema.
                    Value::Null => continue,
                    Value::Array(elements) if elements.is_empty() => continue,
                    _ => reject!("attribute {name:?} is dropped by the same write"),
                }
            };
            let Err(index) = bound.binary_search_by_key(&attribute.id, |(id, _)| *id) else {
                reject!("attribute {name:?} occurs twice");
            };
            let value = coerce_attribute_value(value, attribute).map_err(|error| {
                add_context(error, format_args!("attribute {}", quote_text(name)))
            })?;
            bound.insert(index, (attribute.id, value));
        }
        check_document_size(bound.iter().map(|(_, value)| value.get_logical_size()).sum())?;
        Ok(bound)
    }

    fn check_patch(&self, patch: Patch) -> Result<Patch> {
        for &(name, column_id) in &self.vector_columns {
            if patch.iter().any(|(id, value)| *id == column_id && *value == Value::Null) {
                reject!("vector attribute {name:?} cannot be patched to null");
            }
        }
        Ok(patch)
    }
}

struct FilterBinder<'a> {
    rows: RowBinder<'a>,
    permit: &'a PatternPermit,
}

impl FilterBinder<'_> {
    fn bind_filters(&self, request: &WriteRequest) -> Result<BoundWrite> {
        Ok(BoundWrite {
            delete_by_filter: (request.delete_by_filter.as_ref())
                .map(|filter| self.bind_filter(filter))
                .transpose()
                .map_err(|error| add_context(error, "delete_by_filter"))?,
            patch_by_filter: (request.patch_by_filter.as_ref())
                .map(|(filter, values)| self.bind_patch_by_filter(filter, values))
                .transpose()
                .map_err(|error| add_context(error, "patch_by_filter"))?,
            conditions: WriteConditions {
                upsert: self.bind_condition("upsert_condition", &request.conditions.upsert)?,
                patch: self.bind_condition("patch_condition", &request.conditions.patch)?,
                delete: self.bind_condition("delete_condition", &request.conditions.delete)?,
            },
            ..BoundWrite::default()
        })
    }

    fn bind_patch_by_filter(
        &self,
        filter: &Filter,
        values: &NamedValues,
    ) -> Result<(Filter, Patch)> {
        Ok((self.bind_filter(filter)?, self.rows.check_patch(self.rows.bind_values(values)?)?))
    }

    fn bind_filter(&self, filter: &Filter) -> Result<Filter> {
        let mut binder =
            ExpressionBinder::with_usage(self.rows.schema, FilterUsage::WriteFilter, self.permit);
        let bound = binder.bind_filter(filter)?;
        check_not_vacuous(filter, self.permit).map(|()| bound)
    }

    fn bind_condition(&self, field: &str, condition: &Option<Filter>) -> Result<Option<Filter>> {
        let Some(condition) = condition else { return Ok(None) };
        let bound = ExpressionBinder::with_usage(
            self.rows.schema,
            FilterUsage::WriteCondition,
            self.permit,
        )
        .bind_filter(condition);
        bound.map(Some).map_err(|error| add_context(error, field))
    }
}
