//! Resolves a write against a snapshot: which stored rows it deletes, and which rows it rewrites.
//!
//! Writes pay for these lookups so that a query never has to ask whether an id was overwritten.

use std::collections::{BTreeMap, BTreeSet};

use coldtier_index::model::bind::check_patched_document;
use coldtier_index::model::{BoundWrite, Document, Id, Patch, Result, Value, WriteRequest};
use coldtier_index::plan::Reader;
use coldtier_index::query::Condition;
use coldtier_index::segment::Snapshot;
use futures::future::{try_join, try_join3};

use super::rows::{
    RowAddress, RowSet, count_rows, find_rows, limit_rows, list_addresses, locate_ids,
    read_documents, read_ids,
};
use crate::WriteOutcome;
use crate::query::cost::is_filter_expensive;

const DELETE_BY_FILTER_ROW_COUNT_MAX: u64 = 5_000_000;
pub(super) const PATCH_BY_FILTER_ROW_COUNT_MAX: u64 = 50_000;
/// Each row gets a copy of the patch. Together they are no larger than the largest write body.
const PATCH_BY_FILTER_BYTES_MAX: usize = 256 << 20;
/// Looking up this many ids takes about as long as a short query.
const INLINE_ID_COUNT_MAX: usize = 64;

/// The operations of a write.
pub(super) struct RowOperations {
    /// Without a condition, these have only their ids.
    upserts: Vec<Document>,
    /// Everything but the upserts.
    bound: BoundWrite,
    allow_partial_delete: bool,
    allow_partial_patch: bool,
    return_affected_ids: bool,
    pub(super) disable_backpressure: bool,
}

impl RowOperations {
    pub(super) fn new(bound: BoundWrite, upserts: &[Document], request: &WriteRequest) -> Self {
        let copy_upsert = |document: &Document| match bound.conditions.upsert {
            Some(_) => document.clone(),
            None => Document { id: document.id.clone(), attributes: Vec::new() },
        };
        Self {
            upserts: upserts.iter().map(copy_upsert).collect(),
            bound,
            allow_partial_delete: request.delete_by_filter_allow_partial,
            allow_partial_patch: request.patch_by_filter_allow_partial,
            return_affected_ids: request.return_affected_ids,
            disable_backpressure: request.disable_backpressure,
        }
    }

    /// Reports whether the resolution should run on a pool, in a namespace of `row_count` rows.
    pub(super) fn is_expensive(&self, row_count: u64) -> bool {
        let is_expensive =
            |filter| self.return_affected_ids || is_filter_expensive(filter, row_count);
        self.list_ids().nth(INLINE_ID_COUNT_MAX).is_some()
            || self.list_ids().any(|(_, needs_document)| needs_document)
            || self.bound.patch_by_filter.is_some()
            || self.bound.delete_by_filter.as_ref().is_some_and(is_expensive)
    }

    /// Lists the ids of the upserts, patches and deletes, in this order, each with whether its
    /// operation needs the current document.
    fn list_ids(&self) -> impl Iterator<Item = (&Id, bool)> {
        let BoundWrite { patches, deletes, conditions, .. } = &self.bound;
        let upserts = self.upserts.iter().map(|row| (&row.id, conditions.upsert.is_some()));
        let patches = patches.iter().map(|(id, _)| (id, true));
        upserts.chain(patches).chain(deletes.iter().map(|id| (id, conditions.delete.is_some())))
    }
}

/// The effect of a write on a snapshot.
#[derive(Default)]
pub(super) struct Resolution {
    /// The rows that are deleted, replaced or patched.
    pub(super) deleted_rows: RowSet,
    /// The indexes of the upserts that fail their condition.
    pub(super) skipped_upserts: Vec<usize>,
    /// The new versions of patched rows.
    pub(super) patched_documents: Vec<Document>,
    /// Whether a patch sets a value that its row does not have.
    pub(super) has_changed_value: bool,
    pub(super) outcome: WriteOutcome,
}

/// Resolves `operations` in one round, and one more if they need current documents.
pub(super) async fn resolve_write(
    snapshot: &Snapshot,
    reader: &Reader,
    operations: &RowOperations,
) -> Result<Resolution> {
    let bound = &operations.bound;
    let ids: Vec<Id> = operations.list_ids().map(|(id, _)| id.clone()).collect();
    let (mut deleted_rows, mut patched_rows, mut addresses) = try_join3(
        find_rows(snapshot, reader, bound.delete_by_filter.as_ref()),
        find_rows(snapshot, reader, bound.patch_by_filter.as_ref().map(|(filter, _)| filter)),
        locate_ids(snapshot, reader, &ids),
    )
    .await?;

    // Each step sees the effect of the earlier ones: delete by filter, patch by filter, then ids.
    let mut outcome = WriteOutcome::default();
    let (row_count_max, allow_partial) =
        (DELETE_BY_FILTER_ROW_COUNT_MAX, operations.allow_partial_delete);
    outcome.row_counts.has_remaining |=
        limit_rows(&mut deleted_rows, "delete_by_filter", row_count_max, allow_partial)?;
    outcome.row_counts.deleted = count_rows(&deleted_rows);
    patched_rows.iter_mut().zip(&deleted_rows).for_each(|(patched, deleted)| *patched -= deleted);
    let (row_count_max, allow_partial) =
        (compute_patch_row_limit(bound), operations.allow_partial_patch);
    outcome.row_counts.has_remaining |=
        limit_rows(&mut patched_rows, "patch_by_filter", row_count_max, allow_partial)?;
    for address in &mut addresses {
        address.take_if(|&mut (index, ordinal)| deleted_rows[index].contains(ordinal));
    }

    let mut needed_rows = patched_rows.clone();
    for (address, (_, needs_document)) in addresses.iter().zip(operations.list_ids()) {
        if let Some((index, ordinal)) = address.filter(|_| needs_document) {
            needed_rows[index].insert(ordinal);
        }
    }
    let reported_rows = if operations.return_affected_ids { &deleted_rows[..] } else { &[] };
    let (documents, deleted_ids) = try_join(
        read_documents(snapshot, reader, &needed_rows),
        read_ids(snapshot, reader, reported_rows),
    )
    .await?;
    outcome.affected_ids.deleted = deleted_ids;

    let resolution = Resolution { deleted_rows, outcome, ..Resolution::default() };
    let mut resolver =
        Resolver { snapshot, reader, operations, documents, patched: BTreeSet::new(), resolution };
    if let Some((_, patch)) = &bound.patch_by_filter {
        list_addresses(&patched_rows).for_each(|address| resolver.patch_row(address, patch));
    }
    resolver.apply_operations_by_id(addresses)?;
    let resolution = resolver.finish();
    resolution.patched_documents.iter().try_for_each(check_patched_document)?;
    Ok(resolution)
}

fn compute_patch_row_limit(write: &BoundWrite) -> u64 {
    let values = write.patch_by_filter.iter().flat_map(|(_, patch)| patch);
    let sizes = values.map(|(_, value)| match value {
        Value::Array(elements) => value.get_logical_size() + size_of_val(&elements[..]),
        _ => value.get_logical_size() + size_of_val(value),
    });
    let row_count = PATCH_BY_FILTER_BYTES_MAX.div_ceil(sizes.sum::<usize>().max(1));
    PATCH_BY_FILTER_ROW_COUNT_MAX.min(row_count as u64)
}

/// Applies operations to the documents that were read for them.
struct Resolver<'a> {
    snapshot: &'a Snapshot,
    reader: &'a Reader,
    operations: &'a RowOperations,
    documents: BTreeMap<RowAddress, Document>,
    /// The entries of `documents` that have changed.
    patched: BTreeSet<RowAddress>,
    resolution: Resolution,
}

impl Resolver<'_> {
    /// `addresses` has the current row of each id of [`RowOperations::list_ids`].
    fn apply_operations_by_id(&mut self, addresses: Vec<Option<RowAddress>>) -> Result<()> {
        let RowOperations { upserts, bound, .. } = self.operations;
        let schema = &self.snapshot.schema;
        let compile = |filter| Condition::compile(schema, filter);
        let upsert_condition = bound.conditions.upsert.as_ref().map(compile).transpose()?;
        let patch_condition = bound.conditions.patch.as_ref().map(compile).transpose()?;
        let delete_condition = bound.conditions.delete.as_ref().map(compile).transpose()?;
        let mut addresses = addresses.into_iter();
        for ((index, document), address) in upserts.iter().enumerate().zip(&mut addresses) {
            if let Some(address) = address {
                if !self.check_condition(&upsert_condition, address, Some(document))? {
                    self.resolution.skipped_upserts.push(index);
                    continue;
                }
                self.delete_row(address);
            }
            self.resolution.outcome.row_counts.upserted += 1;
            self.resolution.outcome.affected_ids.upserted.push(document.id.clone());
        }
        for ((id, patch), address) in bound.patches.iter().zip(&mut addresses) {
            let mut incoming = Document { id: id.clone(), attributes: Vec::new() };
            apply_patch(&mut incoming, patch);
            if let Some(address) = address
                && self.check_condition(&patch_condition, address, Some(&incoming))?
            {
                self.patch_row(address, patch);
            }
        }
        for (id, address) in bound.deletes.iter().zip(addresses) {
            if let Some(address) = address
                && self.check_condition(&delete_condition, address, None)?
            {
                self.delete_row(address);
                self.resolution.outcome.row_counts.deleted += 1;
                self.resolution.outcome.affected_ids.deleted.push(id.clone());
            }
        }
        Ok(())
    }

    fn check_condition(
        &self,
        condition: &Option<Condition>,
        address: RowAddress,
        incoming: Option<&Document>,
    ) -> Result<bool> {
        let Some(condition) = condition else { return Ok(true) };
        condition.matches_document(self.reader, &self.documents[&address], incoming)
    }

    fn delete_row(&mut self, address: RowAddress) {
        self.resolution.deleted_rows[address.0].insert(address.1);
        self.patched.remove(&address);
    }

    fn patch_row(&mut self, address: RowAddress, patch: &Patch) {
        let document = self.documents.get_mut(&address).expect("every patched row was read");
        self.resolution.has_changed_value |= patch
            .iter()
            .any(|(id, value)| document.get_value(*id).unwrap_or(&Value::Null) != value);
        apply_patch(document, patch);
        self.resolution.deleted_rows[address.0].insert(address.1);
        if self.patched.insert(address) {
            self.resolution.outcome.row_counts.patched += 1;
            self.resolution.outcome.affected_ids.patched.push(document.id.clone());
        }
    }

    fn finish(mut self) -> Resolution {
        let patched = self.patched.iter().filter_map(|address| self.documents.remove(address));
        self.resolution.patched_documents = patched.collect();
        if !self.operations.return_affected_ids {
            self.resolution.outcome.affected_ids = Default::default();
        }
        self.resolution
    }
}

fn apply_patch(document: &mut Document, patch: &Patch) {
    patch.iter().for_each(|(id, value)| document.set_value(*id, value.clone()));
}
