//! Resolves a write against a snapshot: which stored rows it deletes, and which rows it rewrites.
//!
//! Writes pay for these lookups so that a query never has to ask whether an id was overwritten.

pub(super) mod unchanged_rows;

use std::collections::{BTreeMap, BTreeSet};

use coldtier_index::model::{
    AttributeId, BoundWrite, Document, Filter, Id, Patch, Predicate, Result, Schema, Value,
    WriteConditions, WriteRequest,
};
use coldtier_index::plan::Reader;
use coldtier_index::query::Condition;
use coldtier_index::segment::Snapshot;
use coldtier_runtime::BlockingClass;
use futures::future::{try_join, try_join3};
use roaring::RoaringBitmap;

use self::unchanged_rows::{ChangeSearch, MATCH_BYTES_MAX};
use super::prebuild::PrebuiltView;
use super::staging::PatchStaging;
use crate::WriteOutcome;
use crate::query::cost::is_filter_expensive;
use crate::snapshot::rows::{
    RowAddress, RowSet, count_rows, find_rows, limit_rows, list_addresses, locate_ids, read_ids,
    split_rows, visit_documents,
};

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
    /// These have only their ids, and the attributes that their condition reads with `$ref_new`.
    upserts: Vec<Document>,
    /// Everything but the upserts.
    bound: BoundWrite,
    allow_partial_delete: bool,
    allow_partial_patch: bool,
    return_affected_ids: bool,
    pub(super) allow_missing_vectors: bool,
    pub(super) disable_backpressure: bool,
}

impl RowOperations {
    pub(super) fn new(
        bound: BoundWrite,
        upserts: &[Document],
        request: &WriteRequest,
        schema: &Schema,
    ) -> Self {
        let mut compared_ids = BTreeSet::new();
        if let Some(condition) = &bound.conditions.upsert {
            collect_compared_attributes(condition, schema, &mut compared_ids);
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

    /// Returns the pool of [`find_targets`] in a namespace of `row_count` rows and `stored_bytes`, if
    /// it needs one. On a busy node, each handoff to a pool delays the group by several queries.
    pub(super) fn select_lookup_pool(
        &self,
        row_count: u64,
        stored_bytes: u64,
    ) -> Option<BlockingClass> {
        let filters = [self.bound.delete_by_filter.as_ref(), self.get_patch_filter()];
        let is_large = row_count > PATCH_BY_FILTER_ROW_COUNT_MAX || stored_bytes > MATCH_BYTES_MAX;
        if filters.into_iter().flatten().any(|filter| is_filter_expensive(filter, row_count))
            || (self.has_partial_patch() && is_large)
        {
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

    pub(super) fn has_partial_patch(&self) -> bool {
        self.allow_partial_patch && self.bound.patch_by_filter.is_some()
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

/// Adds the attributes of the incoming row that `condition` reads to `ids`.
fn collect_compared_attributes(
    condition: &Filter,
    schema: &Schema,
    ids: &mut BTreeSet<AttributeId>,
) {
    match condition {
        Filter::And(filters) | Filter::Or(filters) => {
            filters.iter().for_each(|filter| collect_compared_attributes(filter, schema, ids));
        }
        Filter::Not(filter) => collect_compared_attributes(filter, schema, ids),
        Filter::Attribute(_, Predicate::CompareWithNew(_, name)) => {
            ids.extend(schema.attributes.get(name).map(|attribute| attribute.id));
        }
        Filter::Attribute(..) => {}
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
    /// The matches that a partial patch skips because they have its values.
    unchanged_rows: RowSet,
    /// The current row of each id of [`RowOperations::list_ids`].
    addresses: Vec<Option<RowAddress>>,
    /// The index in `addresses` of each row whose document is needed, and those rows in batches.
    operation_indexes: BTreeMap<RowAddress, usize>,
    id_batches: Vec<RowSet>,
    /// The other rows of `patched_rows`.
    filter_batches: Vec<RowSet>,
    /// The rows that are in no batch, since `prebuilt` has their effects.
    pub(super) reused_rows: RowSet,
    pub(super) prebuilt: PrebuiltView,
    /// The estimated size of the documents of all batches, after `patch_by_filter`.
    pub(super) document_bytes: u64,
    /// The memory of the reported ids of `deleted_rows`.
    pub(super) reported_id_bytes: u64,
}

impl Targets {
    /// Returns the rows that the operations by filter change, or find unchanged.
    pub(super) fn collect_matches(&self) -> RowSet {
        let rows = self.deleted_rows.iter().zip(&self.patched_rows).zip(&self.unchanged_rows);
        rows.map(|((deleted, patched), unchanged)| deleted | patched | unchanged).collect()
    }

    pub(super) fn count_batches(&self) -> usize {
        self.id_batches.len() + self.filter_batches.len()
    }
}

/// What a write without a partial patch does to a row whose document it needs. It depends on no
/// other row.
#[derive(Clone)]
pub(super) struct RowEffect {
    id: Id,
    /// Whether the operation by id fails its condition.
    is_skipped: bool,
    /// Whether a new version of the row was staged.
    pub(super) is_rewritten: bool,
    pub(super) has_changed_value: bool,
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
    prebuilt: PrebuiltView,
    search: &ChangeSearch,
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
    let (allow_partial, mut unchanged_rows) =
        (operations.allow_partial_patch, patched_rows.clone());
    let is_search_complete = match bound.patch_by_filter.as_ref().filter(|_| allow_partial) {
        Some((_, patch)) => {
            search
                .remove_unchanged_rows(snapshot, reader, patch, &mut patched_rows, row_count_max)
                .await?
        }
        None => true,
    };
    unchanged_rows.iter_mut().zip(&patched_rows).for_each(|(rows, patched)| *rows -= patched);
    let row_count_max = if is_search_complete { row_count_max } else { 0 };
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
    let mut filter_rows =
        Vec::from_iter(patched_rows.iter().zip(&id_rows).map(|(all, some)| all - some));
    let mut reused_rows = vec![RoaringBitmap::new(); patched_rows.len()];
    for (index, reused) in reused_rows.iter_mut().enumerate() {
        let ordinals = id_rows[index].iter().chain(&filter_rows[index]);
        reused.extend(ordinals.filter(|&ordinal| prebuilt.get_effect((index, ordinal)).is_some()));
        id_rows[index] -= &*reused;
        filter_rows[index] -= &*reused;
    }
    let unbuilt_count = count_rows(&patched_rows)
        - reused_rows.iter().zip(&patched_rows).map(|(a, b)| a.intersection_len(b)).sum::<u64>();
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
        document_bytes: stored_bytes.sum::<u64>() + unbuilt_count * patch_bytes as u64,
        reported_id_bytes: reported_count * REPORTED_ID_BYTES,
        deleted_rows,
        patched_rows,
        has_remaining,
        unchanged_rows,
        addresses,
        operation_indexes,
        id_batches,
        filter_batches,
        reused_rows,
        prebuilt,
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
    let mut resolver = Resolver::new(snapshot, reader, operations, targets, staging)?;
    let Resolution { deleted_rows, outcome, .. } = &mut resolver.resolution;
    deleted_rows.clone_from(&targets.deleted_rows);
    outcome.row_counts.deleted = count_rows(&targets.deleted_rows);
    if operations.return_affected_ids {
        outcome.affected_ids.deleted = read_ids(snapshot, reader, &targets.deleted_rows).await?;
    }
    for address in list_addresses(&targets.reused_rows) {
        let effect = targets.prebuilt.get_effect(address).expect("a reused row is prebuilt");
        resolver.record_effect(address, effect);
    }
    for batch in &targets.id_batches {
        let visit = |address, document| resolver.resolve_row(address, document);
        visit_documents(snapshot, reader, batch, visit).await?;
    }
    for batch in &targets.filter_batches {
        resolver.is_truncated |= resolver.staging.optional_row_count > 0 && is_late();
        if !resolver.is_truncated {
            let visit = |address, document| match operations.allow_partial_patch {
                true => resolver.resolve_optional_row(address, document),
                false => resolver.resolve_row(address, document),
            };
            visit_documents(snapshot, reader, batch, visit).await?;
        }
    }
    Ok(resolver.finish())
}

/// Adds the patched rows of the batches from `first_index` on to `staging`, until that has
/// `staged_bytes_max`. Returns the effects in the order of staging, and the index of the next batch.
pub(super) async fn stage_batches(
    snapshot: &Snapshot,
    reader: &Reader,
    (operations, targets): (&RowOperations, &Targets),
    staging: &mut PatchStaging,
    first_index: usize,
    staged_bytes_max: u64,
) -> Result<(Vec<(RowAddress, RowEffect)>, usize)> {
    let mut resolver = Resolver::new(snapshot, reader, operations, targets, staging)?;
    let (mut effects, mut next_index) = (Vec::new(), first_index);
    for batch in targets.id_batches.iter().chain(&targets.filter_batches).skip(first_index) {
        let visit = |address, document| {
            effects.push((address, resolver.stage_row(address, document)?));
            Ok(())
        };
        visit_documents(snapshot, reader, batch, visit).await?;
        next_index += 1;
        let builder = resolver.staging.builder.as_ref();
        if builder.is_some_and(|builder| builder.get_staged_size() >= staged_bytes_max) {
            break;
        }
    }
    Ok((effects, next_index))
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

impl<'a> Resolver<'a> {
    fn new(
        snapshot: &'a Snapshot,
        reader: &'a Reader,
        operations: &'a RowOperations,
        targets: &'a Targets,
        staging: &'a mut PatchStaging,
    ) -> Result<Self> {
        let compile = |filter| Condition::compile(&snapshot.schema, filter);
        let [upsert, patch, delete] =
            operations.list_conditions().map(|filter| filter.map(compile).transpose());
        Ok(Self {
            reader,
            operations,
            targets,
            staging,
            conditions: [upsert?, patch?, delete?],
            skipped_indexes: BTreeSet::new(),
            is_truncated: false,
            resolution: Resolution::default(),
        })
    }

    fn resolve_row(&mut self, address: RowAddress, document: Document) -> Result<()> {
        let effect = self.stage_row(address, document)?;
        self.record_effect(address, &effect);
        Ok(())
    }

    /// Applies `patch_by_filter` and then the operation by id, and stages the result of a patch.
    fn stage_row(&mut self, address: RowAddress, mut document: Document) -> Result<RowEffect> {
        let (mut is_rewritten, mut is_skipped) = (self.matches_patch_filter(address), false);
        let mut has_changed_value = is_rewritten && self.apply_filter_patch(&mut document);
        if let Some(&index) = self.targets.operation_indexes.get(&address) {
            let operation = self.operations.get_operation(index);
            if !self.check_condition(&operation, &document)? {
                is_skipped = true;
            } else if let Operation::Patch(_, patch) = operation {
                has_changed_value |= apply_patch(&mut document, patch);
                is_rewritten = true;
            } else {
                is_rewritten = false;
            }
        }
        if is_rewritten {
            self.staging.add_document(&document)?;
        }
        Ok(RowEffect { id: document.id, is_skipped, is_rewritten, has_changed_value })
    }

    fn record_effect(&mut self, address: RowAddress, effect: &RowEffect) {
        self.resolution.has_changed_value |= effect.has_changed_value;
        if self.matches_patch_filter(address) {
            self.count_patched_row(&effect.id);
        }
        if effect.is_skipped {
            self.skipped_indexes.insert(self.targets.operation_indexes[&address]);
        }
        if effect.is_rewritten {
            self.delete_row(address);
        }
    }

    /// Resolves a row that only a partial `patch_by_filter` addresses.
    fn resolve_optional_row(&mut self, address: RowAddress, mut document: Document) -> Result<()> {
        // The unchanged rows stay, or each repeat could spend its limit on the same ones.
        if self.apply_filter_patch(&mut document) {
            self.resolution.has_changed_value = true;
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
    fn apply_filter_patch(&self, document: &mut Document) -> bool {
        let patch_by_filter = self.operations.bound.patch_by_filter.as_ref();
        patch_by_filter.is_some_and(|(_, patch)| apply_patch(document, patch))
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
