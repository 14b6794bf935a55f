//! The operations of a bound write, and the threads that they need.

use std::collections::BTreeSet;
use std::ops::Range;

use coldtier_index::build::{CompactDocument, PackedRows, RowPacker};
use coldtier_index::model::{
    AttributeId, BoundWrite, Document, Filter, Id, Predicate, Result, RowKind, Schema,
    WriteConditions, WriteRequest,
};
use coldtier_runtime::BlockingClass;

use super::targets::{PATCH_BY_FILTER_ROW_COUNT_MAX, Targets};
use super::unchanged_rows::MATCH_BYTES_MAX;
use crate::query::cost::is_filter_expensive;

/// Looking up this many ids takes about as long as a short query.
const INLINE_ID_COUNT_MAX: usize = 64;

/// So does recording the effect of this many operations.
const INLINE_OPERATION_COUNT_MAX: usize = 4096;

/// Collects the operations by id of a write, in the order of [`RowKind::ALL`].
pub(in crate::write) struct OperationPacker {
    rows: RowPacker,
    upsert_count: usize,
    patch_count: usize,
    /// The attributes that the condition of the upserts reads with `$ref_new`.
    compared_ids: BTreeSet<AttributeId>,
    condition_ids: BTreeSet<AttributeId>,
}

impl OperationPacker {
    pub(in crate::write) fn new(request: &WriteRequest, schema: &Schema) -> Self {
        let find_id = |name: &str| schema.attributes.get(name).map(|attribute| attribute.id);
        let (mut compared_ids, mut condition_ids) = (BTreeSet::new(), BTreeSet::new());
        let WriteConditions { upsert, patch, delete } = &request.conditions;
        for (kind, condition) in RowKind::ALL.into_iter().zip([upsert, patch, delete]) {
            let Some(condition) = condition else { continue };
            visit_predicates(condition, &mut |name, predicate| {
                condition_ids.extend(find_id(name));
                if let Predicate::CompareWithNew(_, name) = predicate {
                    condition_ids.extend(find_id(name));
                    compared_ids.extend(find_id(name).filter(|_| kind == RowKind::Upsert));
                }
            });
        }
        let rows = RowPacker::new(request.deferred_rows.as_ref(), schema);
        Self { rows, upsert_count: 0, patch_count: 0, compared_ids, condition_ids }
    }

    pub(in crate::write) fn add_operation(
        &mut self,
        kind: RowKind,
        document: &Document,
    ) -> Result<()> {
        self.upsert_count += usize::from(kind == RowKind::Upsert);
        self.patch_count += usize::from(kind == RowKind::Patch);
        let is_selected = |id| kind == RowKind::Patch || self.compared_ids.contains(&id);
        self.rows.add_document(document, is_selected)
    }

    /// `bound` has the filters and conditions of `request`.
    pub(in crate::write) fn finish_operations(
        self,
        bound: BoundWrite,
        request: &WriteRequest,
    ) -> Result<RowOperations> {
        let filter_patch = bound.patch_by_filter.as_ref().map(|(_, patch)| patch);
        Ok(RowOperations {
            rows: self.rows.finish_rows(),
            upsert_count: self.upsert_count,
            patch_count: self.patch_count,
            condition_ids: self.condition_ids,
            filter_patch: filter_patch.map(CompactDocument::from_patch).transpose()?,
            bound,
            allow_partial_delete: request.delete_by_filter_allow_partial,
            allow_partial_patch: request.patch_by_filter_allow_partial,
            return_affected_ids: request.return_affected_ids,
            allow_missing_vectors: request.allow_missing_vectors,
            disable_backpressure: request.disable_backpressure,
        })
    }
}

/// The operations of a write.
pub(in crate::write) struct RowOperations {
    /// The upserts, patches and deletes. An upsert has only the attributes that its condition reads.
    pub(super) rows: PackedRows,
    pub(super) upsert_count: usize,
    patch_count: usize,
    /// The attributes that any condition reads.
    pub(super) condition_ids: BTreeSet<AttributeId>,
    /// The values of `patch_by_filter`.
    pub(super) filter_patch: Option<CompactDocument>,
    /// The filters and conditions.
    pub(super) bound: BoundWrite,
    pub(super) allow_partial_delete: bool,
    pub(super) allow_partial_patch: bool,
    pub(super) return_affected_ids: bool,
    pub(in crate::write) allow_missing_vectors: bool,
    pub(in crate::write) disable_backpressure: bool,
}

impl RowOperations {
    /// Returns the pool of `find_targets` in a namespace of `row_count` rows and `stored_bytes`, if
    /// it needs one. On a busy node, each handoff to a pool delays the group by several queries.
    pub(in crate::write) fn select_lookup_pool(
        &self,
        row_count: u64,
        stored_bytes: u64,
    ) -> Option<BlockingClass> {
        let filters = [self.bound.delete_by_filter.as_ref(), self.get_patch_filter()];
        let is_large = row_count > PATCH_BY_FILTER_ROW_COUNT_MAX || stored_bytes > MATCH_BYTES_MAX;
        if filters.into_iter().flatten().any(|filter| is_filter_expensive(filter, row_count))
            || (self.has_partial_patch() && is_large)
        {
            return Some(BlockingClass::WriteScan);
        }
        (self.has_many_ids() || self.get_patch_filter().is_some())
            .then_some(BlockingClass::Foreground)
    }

    /// Likewise for `resolve_write`, if the documents of `targets` are small.
    pub(in crate::write) fn select_resolution_pool(
        &self,
        targets: &Targets,
    ) -> Option<BlockingClass> {
        let mut conditions = self.list_conditions().into_iter().flatten();
        let has_condition = conditions.clone().next().is_some();
        // A condition has no index, so each operator may read every byte of the documents.
        let work_count = self.count_ids() as u64 + targets.document_bytes;
        if targets.reported_id_bytes > 0
            || conditions.any(|filter| is_filter_expensive(filter, work_count))
        {
            return Some(BlockingClass::WriteScan);
        }
        let has_many_ids = self.count_ids() > INLINE_OPERATION_COUNT_MAX;
        (has_condition || has_many_ids || targets.document_bytes > 0)
            .then_some(BlockingClass::Foreground)
    }

    pub(in crate::write) fn has_many_ids(&self) -> bool {
        self.count_ids() > INLINE_ID_COUNT_MAX
    }

    /// Returns the attributes that `delete_by_filter` and `patch_by_filter` read.
    pub(in crate::write) fn list_filtered_attributes(
        &self,
        schema: &Schema,
    ) -> BTreeSet<AttributeId> {
        let mut ids = BTreeSet::new();
        for filter in self.bound.delete_by_filter.iter().chain(self.get_patch_filter()) {
            visit_predicates(filter, &mut |name, _| {
                ids.extend(schema.attributes.get(name).map(|attribute| attribute.id));
            });
        }
        ids
    }

    pub(in crate::write) fn has_patches(&self) -> bool {
        self.patch_count > 0 || self.bound.patch_by_filter.is_some()
    }

    pub(in crate::write) fn has_partial_patch(&self) -> bool {
        self.allow_partial_patch && self.bound.patch_by_filter.is_some()
    }

    /// Returns the ids whose value of `attribute` the write replaces or deletes without reading it.
    pub(in crate::write) fn list_replaced_ids(
        &self,
        attribute: AttributeId,
    ) -> impl Iterator<Item = Id> {
        let has_filter = self.bound.delete_by_filter.is_some() || self.get_patch_filter().is_some();
        let sets_attribute =
            move |index| self.rows.get_document(index).iter_sizes().any(|(id, ..)| id == attribute);
        let is_replaced = move |&index: &usize| {
            let kind = self.get_kind(index);
            self.list_conditions()[kind as usize].is_none()
                && (kind != RowKind::Patch || sets_attribute(index))
        };
        let indexes = 0..if has_filter { 0 } else { self.count_ids() };
        indexes.filter(is_replaced).map(|index| self.rows.get_id(index))
    }

    pub(super) fn get_patch_filter(&self) -> Option<&Filter> {
        self.bound.patch_by_filter.as_ref().map(|(filter, _)| filter)
    }

    pub(super) fn list_conditions(&self) -> [Option<&Filter>; 3] {
        let WriteConditions { upsert, patch, delete } = &self.bound.conditions;
        [upsert, patch, delete].map(Option::as_ref)
    }

    /// Returns the number of operations by id.
    pub(in crate::write) fn count_ids(&self) -> usize {
        self.rows.count_rows()
    }

    /// Lists the ids of the operations `indexes`.
    pub(in crate::write) fn list_ids(&self, indexes: Range<usize>) -> impl Iterator<Item = Id> {
        indexes.map(|index| self.rows.get_id(index))
    }

    pub(super) fn get_kind(&self, index: usize) -> RowKind {
        match index.checked_sub(self.upsert_count) {
            None => RowKind::Upsert,
            Some(offset) if offset < self.patch_count => RowKind::Patch,
            Some(_) => RowKind::Delete,
        }
    }

    /// Reports whether operation `index` needs the current document of its id.
    pub(super) fn needs_document(&self, index: usize) -> bool {
        let kind = self.get_kind(index);
        kind == RowKind::Patch || self.list_conditions()[kind as usize].is_some()
    }
}

/// Calls `visit` with the attribute name and the predicate of each leaf of `filter`.
fn visit_predicates(filter: &Filter, visit: &mut impl FnMut(&str, &Predicate)) {
    match filter {
        Filter::And(filters) | Filter::Or(filters) => {
            filters.iter().for_each(|filter| visit_predicates(filter, visit));
        }
        Filter::Not(filter) => visit_predicates(filter, visit),
        Filter::Attribute(name, predicate) => visit(name, predicate),
    }
}
