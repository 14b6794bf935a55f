//! The operations of a bound write, and the threads that they need.

use std::collections::BTreeSet;

use coldtier_index::model::{
    AttributeId, BoundWrite, Document, Filter, Id, Patch, Predicate, Schema, WriteConditions,
    WriteRequest,
};
use coldtier_runtime::BlockingClass;

use super::targets::{PATCH_BY_FILTER_ROW_COUNT_MAX, Targets};
use super::unchanged_rows::MATCH_BYTES_MAX;
use crate::query::cost::is_filter_expensive;

/// Looking up this many ids takes about as long as a short query.
const INLINE_ID_COUNT_MAX: usize = 64;

/// So does recording the effect of this many operations.
const INLINE_OPERATION_COUNT_MAX: usize = 4096;

/// The operations of a write.
pub(in crate::write) struct RowOperations {
    /// These have only their ids, and the attributes that their condition reads with `$ref_new`.
    pub(super) upserts: Vec<Document>,
    /// Everything but the upserts.
    pub(super) bound: BoundWrite,
    pub(super) allow_partial_delete: bool,
    pub(super) allow_partial_patch: bool,
    pub(super) return_affected_ids: bool,
    pub(in crate::write) allow_missing_vectors: bool,
    pub(in crate::write) disable_backpressure: bool,
}

impl RowOperations {
    pub(in crate::write) fn new(
        bound: BoundWrite,
        upserts: &[Document],
        request: &WriteRequest,
        schema: &Schema,
    ) -> Self {
        let mut compared_ids = BTreeSet::new();
        if let Some(condition) = &bound.conditions.upsert {
            visit_predicates(condition, &mut |_, predicate| {
                if let Predicate::CompareWithNew(_, name) = predicate {
                    compared_ids.extend(schema.attributes.get(name).map(|attribute| attribute.id));
                }
            });
        }
        let copy_upsert = |document: &Document| {
            let attributes = document.attributes.iter().filter(|(id, _)| compared_ids.contains(id));
            let mut attributes = Vec::from_iter(attributes.cloned());
            attributes.shrink_to_fit();
            Document { id: document.id.clone(), attributes }
        };
        Self {
            upserts: upserts.iter().map(copy_upsert).collect(),
            bound,
            allow_partial_delete: request.delete_by_filter_allow_partial,
            allow_partial_patch: request.patch_by_filter_allow_partial,
            return_affected_ids: request.return_affected_ids,
            allow_missing_vectors: request.allow_missing_vectors,
            disable_backpressure: request.disable_backpressure,
        }
    }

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
        let work_count = targets.addresses.len() as u64 + targets.document_bytes;
        if targets.reported_id_bytes > 0
            || conditions.any(|filter| is_filter_expensive(filter, work_count))
        {
            return Some(BlockingClass::WriteScan);
        }
        let has_many_ids = targets.addresses.len() > INLINE_OPERATION_COUNT_MAX;
        (has_condition || has_many_ids || targets.document_bytes > 0)
            .then_some(BlockingClass::Foreground)
    }

    pub(in crate::write) fn has_many_ids(&self) -> bool {
        self.list_ids().nth(INLINE_ID_COUNT_MAX).is_some()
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
        !self.bound.patches.is_empty() || self.bound.patch_by_filter.is_some()
    }

    pub(in crate::write) fn has_partial_patch(&self) -> bool {
        self.allow_partial_patch && self.bound.patch_by_filter.is_some()
    }

    /// Returns the ids whose value of `attribute` the write replaces or deletes without reading it.
    pub(in crate::write) fn collect_replaced_ids(&self, attribute: AttributeId) -> BTreeSet<&Id> {
        let BoundWrite { patches, deletes, conditions, delete_by_filter, .. } = &self.bound;
        if delete_by_filter.is_some() || self.get_patch_filter().is_some() {
            return BTreeSet::new();
        }
        let patches =
            patches.iter().filter(|(_, patch)| patch.iter().any(|(id, _)| *id == attribute));
        (self.upserts.iter().map(|row| &row.id).filter(|_| conditions.upsert.is_none()))
            .chain(patches.map(|(id, _)| id).filter(|_| conditions.patch.is_none()))
            .chain(deletes.iter().filter(|_| conditions.delete.is_none()))
            .collect()
    }

    pub(super) fn get_patch_filter(&self) -> Option<&Filter> {
        self.bound.patch_by_filter.as_ref().map(|(filter, _)| filter)
    }

    pub(super) fn list_conditions(&self) -> [Option<&Filter>; 3] {
        let WriteConditions { upsert, patch, delete } = &self.bound.conditions;
        [upsert, patch, delete].map(Option::as_ref)
    }

    /// Lists the ids of the upserts, patches and deletes, in this order, each with whether its
    /// operation needs the current document.
    pub(super) fn list_ids(&self) -> impl Iterator<Item = (&Id, bool)> {
        let BoundWrite { patches, deletes, conditions, .. } = &self.bound;
        let upserts = self.upserts.iter().map(|row| (&row.id, conditions.upsert.is_some()));
        let patches = patches.iter().map(|(id, _)| (id, true));
        upserts.chain(patches).chain(deletes.iter().map(|id| (id, conditions.delete.is_some())))
    }

    /// Returns the operation on id `index` of [`Self::list_ids`].
    pub(super) fn get_operation(&self, index: usize) -> Operation<'_> {
        let Some(index) = index.checked_sub(self.upserts.len()) else {
            return Operation::Upsert(&self.upserts[index]);
        };
        match self.bound.patches.get(index) {
            Some((id, patch)) => Operation::Patch(id, patch),
            None => Operation::Delete(&self.bound.deletes[index - self.bound.patches.len()]),
        }
    }
}

pub(super) enum Operation<'a> {
    Upsert(&'a Document),
    Patch(&'a Id, &'a Patch),
    Delete(&'a Id),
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
