//! Resolves a write against a snapshot: which stored rows it deletes, and which rows it rewrites.
//!
//! Writes pay for these lookups so that a query never has to ask whether an id was overwritten.

use std::collections::{BTreeMap, BTreeSet};

use coldtier_index::model::{
    AttributeId, BoundWrite, Document, Filter, Id, Patch, Result, Value, WriteConditions,
    WriteRequest,
};
use coldtier_index::plan::Reader;
use coldtier_index::query::Condition;
use coldtier_index::segment::Snapshot;
use coldtier_runtime::BlockingClass;
use futures::future::{try_join, try_join3};
use roaring::RoaringBitmap;

use super::rows::{
    RowAddress, RowSet, count_rows, find_rows, limit_rows, locate_ids, read_ids, split_rows,
    visit_documents,
};
use super::staging::PatchStaging;
use crate::WriteOutcome;
use crate::query::cost::is_filter_expensive;

const DELETE_BY_FILTER_ROW_COUNT_MAX: u64 = 5_000_000;
pub(super) const PATCH_BY_FILTER_ROW_COUNT_MAX: u64 = 50_000;
/// Each row gets a copy of the patch. Together they are no larger than the largest write body.
const PATCH_BY_FILTER_BYTES_MAX: usize = 256 << 20;
/// Looking up this many ids takes about as long as a short query.
const INLINE_ID_COUNT_MAX: usize = 64;
/// So does recording the effect of this many operations.
const INLINE_OPERATION_COUNT_MAX: usize = 4096;
/// The memory of an id that `return_affected_ids` reports.
const REPORTED_ID_BYTES: u64 = 128;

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

    /// Returns the pool of [`find_targets`] in a namespace of `row_count` rows, if it needs one. On
    /// a busy node, each handoff to a pool delays the group by several queries.
    pub(super) fn select_lookup_pool(&self, row_count: u64) -> Option<BlockingClass> {
        let filters = [self.bound.delete_by_filter.as_ref(), self.get_patch_filter()];
        if filters.into_iter().flatten().any(|filter| is_filter_expensive(filter, row_count)) {
            return Some(BlockingClass::Throttled);
        }
        (self.list_ids().nth(INLINE_ID_COUNT_MAX).is_some() || self.get_patch_filter().is_some())
            .then_some(BlockingClass::Foreground)
    }

    /// Likewise for [`resolve_write`], if the documents of `targets` are small.
    pub(super) fn select_resolution_pool(&self, targets: &Targets) -> Option<BlockingClass> {
        let mut conditions = self.list_conditions().into_iter().flatten();
        let has_condition = conditions.clone().next().is_some();
        // A condition has no index, so each operator may read every byte of the documents.
        let work_count = targets.addresses.len() as u64 + targets.document_bytes;
        if targets.reported_id_bytes > 0
            || conditions.any(|filter| is_filter_expensive(filter, work_count))
        {
            return Some(BlockingClass::Throttled);
        }
        let has_many_ids = targets.addresses.len() > INLINE_OPERATION_COUNT_MAX;
        (has_condition || has_many_ids || targets.document_bytes > 0)
            .then_some(BlockingClass::Foreground)
    }

    pub(super) fn has_patches(&self) -> bool {
        !self.bound.patches.is_empty() || self.bound.patch_by_filter.is_some()
    }

    /// Returns the ids whose value of `attribute` the write replaces or deletes without reading it.
    pub(super) fn collect_replaced_ids(&self, attribute: AttributeId) -> BTreeSet<&Id> {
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

    fn get_patch_filter(&self) -> Option<&Filter> {
        self.bound.patch_by_filter.as_ref().map(|(filter, _)| filter)
    }

    fn list_conditions(&self) -> [Option<&Filter>; 3] {
        let WriteConditions { upsert, patch, delete } = &self.bound.conditions;
        [upsert, patch, delete].map(Option::as_ref)
    }

    /// Lists the ids of the upserts, patches and deletes, in this order, each with whether its
    /// operation needs the current document.
    fn list_ids(&self) -> impl Iterator<Item = (&Id, bool)> {
        let BoundWrite { patches, deletes, conditions, .. } = &self.bound;
        let upserts = self.upserts.iter().map(|row| (&row.id, conditions.upsert.is_some()));
        let patches = patches.iter().map(|(id, _)| (id, true));
        upserts.chain(patches).chain(deletes.iter().map(|id| (id, conditions.delete.is_some())))
    }

    /// Returns the operation on id `index` of [`Self::list_ids`].
    fn get_operation(&self, index: usize) -> Operation<'_> {
        let Some(index) = index.checked_sub(self.upserts.len()) else {
            return Operation::Upsert(&self.upserts[index]);
        };
        match self.bound.patches.get(index) {
            Some((id, patch)) => Operation::Patch(id, patch),
            None => Operation::Delete(&self.bound.deletes[index - self.bound.patches.len()]),
        }
    }
}

enum Operation<'a> {
    Upsert(&'a Document),
    Patch(&'a Id, &'a Patch),
    Delete(&'a Id),
}

/// The stored rows that a write addresses.
pub(super) struct Targets {
    /// The matches of `delete_by_filter` and of `patch_by_filter`, within their row limits.
    deleted_rows: RowSet,
    patched_rows: RowSet,
    has_remaining: bool,
    /// The current row of each id of [`RowOperations::list_ids`].
    addresses: Vec<Option<RowAddress>>,
    /// The index in `addresses` of each row whose document is needed, and those rows in batches.
    operation_indexes: BTreeMap<RowAddress, usize>,
    id_batches: Vec<RowSet>,
    /// The other rows of `patched_rows`.
    filter_batches: Vec<RowSet>,
    /// The estimated size of the documents of all batches, after `patch_by_filter`.
    pub(super) document_bytes: u64,
    /// The memory of the reported ids of `deleted_rows`.
    pub(super) reported_id_bytes: u64,
}

/// The effect of a write on a snapshot.
#[derive(Default)]
pub(super) struct Resolution {
    /// The rows that are deleted, replaced or patched.
    pub(super) deleted_rows: RowSet,
    /// The indexes of the upserts that fail their condition.
    pub(super) skipped_upserts: Vec<usize>,
    /// Whether a patch sets a value that its row does not have.
    pub(super) has_changed_value: bool,
    pub(super) outcome: WriteOutcome,
}

/// Evaluates the filters of `operations` and looks up their ids.
pub(super) async fn find_targets(
    snapshot: &Snapshot,
    reader: &Reader,
    operations: &RowOperations,
) -> Result<Targets> {
    let bound = &operations.bound;
    let ids: Vec<Id> = operations.list_ids().map(|(id, _)| id.clone()).collect();
    let (mut deleted_rows, mut patched_rows, mut addresses) = try_join3(
        find_rows(snapshot, reader, bound.delete_by_filter.as_ref()),
        find_rows(snapshot, reader, operations.get_patch_filter()),
        locate_ids(snapshot, reader, &ids),
    )
    .await?;

    // Each step sees the effect of the earlier ones: delete by filter, patch by filter, then ids.
    let (row_count_max, allow_partial) =
        (DELETE_BY_FILTER_ROW_COUNT_MAX, operations.allow_partial_delete);
    let mut has_remaining =
        limit_rows(&mut deleted_rows, "delete_by_filter", row_count_max, allow_partial)?;
    patched_rows.iter_mut().zip(&deleted_rows).for_each(|(patched, deleted)| *patched -= deleted);
    let patch_bytes = compute_filter_patch_size(bound);
    let row_count_max = (PATCH_BY_FILTER_BYTES_MAX.div_ceil(patch_bytes.max(1)) as u64)
        .min(PATCH_BY_FILTER_ROW_COUNT_MAX);
    let allow_partial = operations.allow_partial_patch;
    has_remaining |=
        limit_rows(&mut patched_rows, "patch_by_filter", row_count_max, allow_partial)?;
    for address in &mut addresses {
        address.take_if(|&mut (index, ordinal)| deleted_rows[index].contains(ordinal));
    }

    let mut id_rows = vec![RoaringBitmap::new(); patched_rows.len()];
    let mut operation_indexes = BTreeMap::new();
    for (operation_index, (_, needs_document)) in operations.list_ids().enumerate() {
        if let Some((index, ordinal)) = addresses[operation_index]
            && (needs_document || patched_rows[index].contains(ordinal))
        {
            id_rows[index].insert(ordinal);
            operation_indexes.insert((index, ordinal), operation_index);
        }
    }
    let filter_rows =
        Vec::from_iter(patched_rows.iter().zip(&id_rows).map(|(all, some)| all - some));
    let (id_batches, filter_batches) = try_join(
        split_rows(snapshot, reader, &id_rows),
        split_rows(snapshot, reader, &filter_rows),
    )
    .await?;
    let stored_bytes = snapshot.segments.iter().enumerate().map(|(index, live)| {
        (id_rows[index].len() + filter_rows[index].len()) * live.segment.get_mean_row_size()
    });
    let reported_count = u64::from(operations.return_affected_ids) * count_rows(&deleted_rows);
    Ok(Targets {
        document_bytes: stored_bytes.sum::<u64>() + count_rows(&patched_rows) * patch_bytes as u64,
        reported_id_bytes: reported_count * REPORTED_ID_BYTES,
        deleted_rows,
        patched_rows,
        has_remaining,
        addresses,
        operation_indexes,
        id_batches,
        filter_batches,
    })
}

fn compute_filter_patch_size(write: &BoundWrite) -> usize {
    let values = write.patch_by_filter.iter().flat_map(|(_, patch)| patch);
    let sizes = values.map(|(_, value)| match value {
        Value::Array(elements) => value.get_logical_size() + size_of_val(&elements[..]),
        _ => value.get_logical_size() + size_of_val(value),
    });
    sizes.sum()
}

/// Applies `operations` to `targets`, in one round for each batch, and adds the patched rows to
/// `staging`. A partial patch that has changed a row starts no further batch once `is_late`.
pub(super) async fn resolve_write(
    snapshot: &Snapshot,
    reader: &Reader,
    operations: &RowOperations,
    targets: &Targets,
    staging: &mut PatchStaging,
    is_late: impl Fn() -> bool,
) -> Result<Resolution> {
    let compile = |filter| Condition::compile(&snapshot.schema, filter);
    let [upsert, patch, delete] =
        operations.list_conditions().map(|filter| filter.map(compile).transpose());
    let mut outcome = WriteOutcome::default();
    outcome.row_counts.deleted = count_rows(&targets.deleted_rows);
    if operations.return_affected_ids {
        outcome.affected_ids.deleted = read_ids(snapshot, reader, &targets.deleted_rows).await?;
    }
    let deleted_rows = targets.deleted_rows.clone();
    let mut resolver = Resolver {
        reader,
        operations,
        targets,
        staging,
        conditions: [upsert?, patch?, delete?],
        skipped_indexes: BTreeSet::new(),
        is_truncated: false,
        resolution: Resolution { deleted_rows, outcome, ..Resolution::default() },
    };
    for batch in &targets.id_batches {
        let visit = |address, document| resolver.resolve_id_row(address, document);
        visit_documents(snapshot, reader, batch, visit).await?;
    }
    for batch in &targets.filter_batches {
        resolver.is_truncated |= resolver.staging.optional_row_count > 0 && is_late();
        if !resolver.is_truncated {
            let visit = |address, document| resolver.resolve_filter_row(address, document);
            visit_documents(snapshot, reader, batch, visit).await?;
        }
    }
    Ok(resolver.finish())
}

/// Applies operations to their documents, one at a time.
struct Resolver<'a> {
    reader: &'a Reader,
    operations: &'a RowOperations,
    targets: &'a Targets,
    staging: &'a mut PatchStaging,
    /// In the order of [`RowOperations::list_conditions`].
    conditions: [Option<Condition<'a>>; 3],
    /// The operations by id that fail their condition.
    skipped_indexes: BTreeSet<usize>,
    /// Whether a partial patch leaves some of its targets.
    is_truncated: bool,
    resolution: Resolution,
}

impl Resolver<'_> {
    /// Resolves a row that has an operation by id.
    fn resolve_id_row(&mut self, address: RowAddress, mut document: Document) -> Result<()> {
        let mut is_patched = self.matches_patch_filter(address);
        if is_patched {
            self.apply_filter_patch(&mut document);
            self.count_patched_row(&document.id);
        }
        let index = self.targets.operation_indexes[&address];
        let operation = self.operations.get_operation(index);
        if !self.check_condition(&operation, &document)? {
            self.skipped_indexes.insert(index);
        } else if let Operation::Patch(_, patch) = operation {
            self.resolution.has_changed_value |= apply_patch(&mut document, patch);
            is_patched = true;
        } else {
            is_patched = false;
        }
        if is_patched {
            self.staging.add_document(&document)?;
            self.delete_row(address);
        }
        Ok(())
    }

    /// Resolves a row that only `patch_by_filter` addresses.
    fn resolve_filter_row(&mut self, address: RowAddress, mut document: Document) -> Result<()> {
        let has_changed = self.apply_filter_patch(&mut document);
        if !self.operations.allow_partial_patch {
            self.staging.add_document(&document)?;
            self.delete_row(address);
        } else if has_changed {
            // The unchanged rows stay, or each repeat could spend its limit on the same ones.
            if !self.staging.add_optional_document(&document)? {
                self.is_truncated = true;
                return Ok(());
            }
            self.delete_row(address);
        }
        self.count_patched_row(&document.id);
        Ok(())
    }

    fn matches_patch_filter(&self, (index, ordinal): RowAddress) -> bool {
        self.targets.patched_rows[index].contains(ordinal)
    }

    /// Returns whether `document` has changed.
    fn apply_filter_patch(&mut self, document: &mut Document) -> bool {
        let patch_by_filter = self.operations.bound.patch_by_filter.as_ref();
        let has_changed = patch_by_filter.is_some_and(|(_, patch)| apply_patch(document, patch));
        self.resolution.has_changed_value |= has_changed;
        has_changed
    }

    fn check_condition(&self, operation: &Operation, document: &Document) -> Result<bool> {
        match (operation, &self.conditions) {
            (Operation::Upsert(incoming), [Some(condition), _, _]) => {
                condition.matches_document(self.reader, document, Some(incoming))
            }
            (&Operation::Patch(id, patch), [_, Some(condition), _]) => {
                let mut incoming = Document { id: id.clone(), attributes: Vec::new() };
                apply_patch(&mut incoming, patch);
                condition.matches_document(self.reader, document, Some(&incoming))
            }
            (Operation::Delete(_), [_, _, Some(condition)]) => {
                condition.matches_document(self.reader, document, None)
            }
            _ => Ok(true),
        }
    }

    fn delete_row(&mut self, address: RowAddress) {
        self.resolution.deleted_rows[address.0].insert(address.1);
    }

    fn count_patched_row(&mut self, id: &Id) {
        let WriteOutcome { row_counts, affected_ids, .. } = &mut self.resolution.outcome;
        row_counts.patched += 1;
        affected_ids.patched.extend(self.operations.return_affected_ids.then(|| id.clone()));
    }

    /// Records the effect of the operations by id, in the order of the request.
    fn finish(mut self) -> Resolution {
        let Self { operations, targets, .. } = self;
        let report_id = |id: &Id| operations.return_affected_ids.then(|| id.clone());
        for (index, &address) in targets.addresses.iter().enumerate() {
            if self.skipped_indexes.contains(&index) {
                continue;
            }
            address.into_iter().for_each(|address| self.delete_row(address));
            let WriteOutcome { row_counts, affected_ids, .. } = &mut self.resolution.outcome;
            match (operations.get_operation(index), address) {
                (Operation::Upsert(document), _) => {
                    row_counts.upserted += 1;
                    affected_ids.upserted.extend(report_id(&document.id));
                }
                (Operation::Delete(id), Some(_)) => {
                    row_counts.deleted += 1;
                    affected_ids.deleted.extend(report_id(id));
                }
                (Operation::Patch(id, _), Some(address)) if !self.matches_patch_filter(address) => {
                    self.count_patched_row(id);
                }
                _ => {}
            }
        }
        let skipped_upserts = self.skipped_indexes.range(..operations.upserts.len());
        self.resolution.skipped_upserts = skipped_upserts.copied().collect();
        self.resolution.outcome.row_counts.has_remaining =
            targets.has_remaining || self.is_truncated;
        self.resolution
    }
}

/// Returns whether `patch` sets a value that `document` does not have.
fn apply_patch(document: &mut Document, patch: &Patch) -> bool {
    let has_changed =
        patch.iter().any(|(id, value)| document.get_value(*id).unwrap_or(&Value::Null) != value);
    patch.iter().for_each(|(id, value)| document.set_value(*id, value.clone()));
    has_changed
}
