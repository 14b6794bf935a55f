//! Binds a request to the schema, in memory proportional to its encoded operations.

use std::sync::Arc;

use coldtier_index::format::FormatVersion;
use coldtier_index::model::bind::{check_unique_ids, evolve_schema};
use coldtier_index::model::{Document, PatternPermit, Result, RowKind, Schema, WriteRequest};

use super::resolve::operations::{OperationPacker, RowOperations};
use crate::ordering::{WriteSet, bind_rows};

/// A valid write.
pub(super) struct BoundRequest {
    /// The schema after the write.
    pub(super) schema: Arc<Schema>,
    pub(super) operations: RowOperations,
    pub(super) write_set: WriteSet,
}

/// Passes each upsert to `add_upsert`, with the new schema. Frees the rows of `request` meanwhile,
/// unless it is shared.
pub(super) fn bind_request(
    mut request: Arc<WriteRequest>,
    base_schema: Option<&Schema>,
    version: FormatVersion,
    permit: &PatternPermit,
    mut add_upsert: impl FnMut(&Arc<Schema>, Document),
) -> Result<BoundRequest> {
    let schema = Arc::new(evolve_schema(base_schema, &request, version)?);
    let mut packer = OperationPacker::new(&request, &schema);
    let add_operation = |kind, document| {
        packer.add_operation(kind, &document)?;
        if kind == RowKind::Upsert {
            add_upsert(&schema, document);
        }
        Ok(())
    };
    let (filters, write_set) =
        bind_rows(&mut request, base_schema, &schema, permit, add_operation)?;
    let operations = packer.finish_operations(filters, &request)?;
    check_unique_ids(|| operations.list_ids(0..operations.count_ids()))?;
    Ok(BoundRequest { schema, operations, write_set })
}
