//! Binds the operations of a write.

use std::borrow::Borrow;
use std::collections::BTreeSet;

use rustc_hash::FxHashSet;

use super::expression::{ExpressionBinder, FilterUsage};
use super::schema::evolve_schema;
use super::vacuous_filter::check_not_vacuous;
use super::value::{coerce_attribute_value, coerce_id};
use super::{add_context, check_limit};
use crate::format::FormatVersion;
use crate::model::limits::DOCUMENT_BYTES_MAX;
use crate::model::{
    BoundWrite, Document, Filter, ID_ATTRIBUTE, Id, NamedValues, Patch, PatternPermit, Result,
    ScalarType, Schema, UntypedRow, Value, WriteConditions, WriteRequest, quote_text,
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
    bind_to_schema(schema, request, [request.upserts.iter(), request.patches.iter()], permit)
}

/// Like [`bind_write`], but removes the upserts from `request`, and frees each once it is bound.
/// Likewise, it replaces the patches by one that has only the names of their attributes.
pub fn bind_write_and_free_upserts(
    current: Option<&Schema>,
    request: &mut WriteRequest,
    version: FormatVersion,
    permit: &PatternPermit,
) -> Result<(Schema, BoundWrite)> {
    let schema = evolve_schema(current, request, version)?;
    let upserts = std::mem::take(&mut request.upserts);
    let names = request.patches.iter().flat_map(|row| &row.attributes).map(|(name, _)| name);
    let mut distinct_names = BTreeSet::new();
    distinct_names.extend(names);
    let attributes = distinct_names.into_iter().map(|name| (name.clone(), Value::Null)).collect();
    let summary = UntypedRow { id: Value::Null, attributes };
    let patches = std::mem::replace(&mut request.patches, vec![summary]);
    bind_to_schema(schema, request, [upserts, patches].map(Vec::into_iter), permit)
}

fn bind_to_schema(
    schema: Schema,
    request: &WriteRequest,
    rows: [impl Iterator<Item: Borrow<UntypedRow>>; 2],
    permit: &PatternPermit,
) -> Result<(Schema, BoundWrite)> {
    let write = match schema.id_type {
        Some(id_type) => {
            WriteBinder { schema: &schema, id_type, permit }.bind_operations(request, rows)?
        }
        // No document has ever existed, so patches and deletes match nothing.
        None => BoundWrite::default(),
    };
    check_unique_ids(&write)?;
    Ok((schema, write))
}

/// Checks the result of a patch, which may be larger than the patch and the earlier document.
pub fn check_patched_document(document: &Document) -> Result<()> {
    check_document_size(&document.attributes)
        .map_err(|error| add_context(error, format_args!("patch of id {}", document.id)))
}

fn check_document_size(values: &Patch) -> Result<()> {
    let size = values.iter().map(|(_, value)| value.get_logical_size()).sum();
    check_limit("the document's size in bytes", size, DOCUMENT_BYTES_MAX)
}

fn check_unique_ids(write: &BoundWrite) -> Result<()> {
    let upsert_ids = write.upserts.iter().map(|document| &document.id);
    let mut ids = upsert_ids.chain(write.patches.iter().map(|(id, _)| id)).chain(&write.deletes);
    let mut unique_ids = FxHashSet::default();
    match ids.find(|id| !unique_ids.insert(*id)) {
        Some(id) => reject!("duplicate id {id}: an id may occur only once in a write"),
        None => Ok(()),
    }
}

impl WriteRequest {
    /// Returns the upserted, patched and deleted ids of the applied request, if they follow from their
    /// `counts`: of each kind, no operation or every one by id has applied.
    pub fn infer_affected_ids(&self, counts: [u64; 3], schema: &Schema) -> Option<[Vec<Id>; 3]> {
        let infer = |ids: Vec<&Value>, count, has_filter: bool| match count {
            0 => Some(Vec::new()),
            _ if has_filter || count != ids.len() as u64 => None,
            _ => ids.into_iter().map(|id| coerce_id(id, schema.id_type?).ok()).collect(),
        };
        let [upserts, patches] =
            [&self.upserts, &self.patches].map(|rows| rows.iter().map(|row| &row.id).collect());
        Some([
            infer(upserts, counts[0], false)?,
            infer(patches, counts[1], self.patch_by_filter.is_some())?,
            infer(self.deletes.iter().collect(), counts[2], self.delete_by_filter.is_some())?,
        ])
    }
}

struct WriteBinder<'a> {
    schema: &'a Schema,
    id_type: ScalarType,
    permit: &'a PatternPermit,
}

impl WriteBinder<'_> {
    fn bind_operations(
        &self,
        request: &WriteRequest,
        [upserts, patches]: [impl Iterator<Item: Borrow<UntypedRow>>; 2],
    ) -> Result<BoundWrite> {
        let vector_columns: Vec<_> = self.schema.iter_vector_columns().collect();
        let bind_upsert = |row: &UntypedRow| {
            self.bind_row("upsert", row, |id, mut attributes| {
                attributes.retain(|(_, value)| *value != Value::Null);
                let document = Document { id, attributes };
                // One is enough, so that writers of either model work while a column is replaced.
                let has_vector =
                    vector_columns.iter().any(|(_, id, _)| document.get_value(*id).is_some());
                match vector_columns
                    .first()
                    .filter(|_| !has_vector && !request.allow_missing_vectors)
                {
                    Some((name, ..)) => reject!(
                        "vector attribute {name:?} is missing, and allow_missing_vectors is not set"
                    ),
                    None => Ok(document),
                }
            })
        };
        let bind_patch = |row: &UntypedRow| {
            self.bind_row("patch", row, |id, patch| Ok((id, self.check_patch(patch)?)))
        };
        let bind_delete =
            |id| coerce_id(id, self.id_type).map_err(|error| add_context(error, "deletes"));
        Ok(BoundWrite {
            upserts: upserts.map(|row| bind_upsert(row.borrow())).collect::<Result<_>>()?,
            patches: patches.map(|row| bind_patch(row.borrow())).collect::<Result<_>>()?,
            deletes: request.deletes.iter().map(bind_delete).collect::<Result<_>>()?,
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
        })
    }

    /// Binds the id and values of `row` and passes them to `build_operation`.
    fn bind_row<T>(
        &self,
        operation: &str,
        row: &UntypedRow,
        build_operation: impl FnOnce(Id, Patch) -> Result<T>,
    ) -> Result<T> {
        let id = coerce_id(&row.id, self.id_type).map_err(|error| add_context(error, operation))?;
        self.bind_values(&row.attributes)
            .and_then(|values| build_operation(id, values))
            .map_err(|error| add_context(error, format_args!("{operation} of id {}", row.id)))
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
        check_document_size(&bound)?;
        Ok(bound)
    }

    fn check_patch(&self, patch: Patch) -> Result<Patch> {
        for (name, column_id, _) in self.schema.iter_vector_columns() {
            if patch.iter().any(|(id, value)| *id == column_id && *value == Value::Null) {
                reject!("vector attribute {name:?} cannot be patched to null");
            }
        }
        Ok(patch)
    }

    fn bind_patch_by_filter(
        &self,
        filter: &Filter,
        values: &NamedValues,
    ) -> Result<(Filter, Patch)> {
        Ok((self.bind_filter(filter)?, self.check_patch(self.bind_values(values)?)?))
    }

    fn bind_filter(&self, filter: &Filter) -> Result<Filter> {
        let mut binder =
            ExpressionBinder::with_usage(self.schema, FilterUsage::WriteFilter, self.permit);
        let bound = binder.bind_filter(filter)?;
        check_not_vacuous(filter, self.permit).map(|()| bound)
    }

    fn bind_condition(&self, field: &str, condition: &Option<Filter>) -> Result<Option<Filter>> {
        let Some(condition) = condition else { return Ok(None) };
        let bound =
            ExpressionBinder::with_usage(self.schema, FilterUsage::WriteCondition, self.permit)
                .bind_filter(condition);
        bound.map(Some).map_err(|error| add_context(error, field))
    }
}
