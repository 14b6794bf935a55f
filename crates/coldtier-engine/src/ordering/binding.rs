//! Binds the operations of a write one at a time, and computes its write set from them.

use std::sync::Arc;

use coldtier_index::model::bind::{RowBinder, bind_write_filters};
use coldtier_index::model::{
    BoundWrite, Document, PatternPermit, Result, RowKind, Schema, WriteRequest,
};

use super::write_set::{RowHashes, WriteSet};

/// Passes each operation by id of `request` to `visit`, and returns the others and the write set.
/// `request` turns `base_schema` into `schema`. Unless it is shared, it loses its upserts and patches.
pub(crate) fn bind_rows(
    request: &mut Arc<WriteRequest>,
    base_schema: Option<&Schema>,
    schema: &Schema,
    permit: &PatternPermit,
    mut visit: impl FnMut(RowKind, Document) -> Result<()>,
) -> Result<(BoundWrite, WriteSet)> {
    let binder = RowBinder::new(schema, request.allow_missing_vectors);
    let mut hashes = RowHashes::new(request, schema);
    for kind in RowKind::ALL {
        for row in WriteRequest::drain_rows(request, kind) {
            let row = row?;
            if kind == RowKind::Patch {
                hashes.add_patched_names(&row);
            }
            let Some(binder) = &binder else { continue };
            let document = binder.bind_row(kind, &row)?;
            drop(row);
            hashes.add_operation(kind, &document);
            visit(kind, document)?;
        }
    }
    let filters = bind_write_filters(schema, request, permit)?;
    let write_set = WriteSet::new(request, hashes, &filters, base_schema, schema);
    Ok((filters, write_set))
}
