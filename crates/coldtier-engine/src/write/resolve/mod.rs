//! Resolves a write against a snapshot: which stored rows it deletes, and which rows it rewrites.
//!
//! Writes pay for these lookups so that a query never has to ask whether an id was overwritten.

pub(super) mod lookups;
pub(super) mod operations;
pub(super) mod targets;
pub(super) mod unchanged_rows;

use std::collections::BTreeSet;

use coldtier_index::model::{Document, Id, Patch, Result, Value};
use coldtier_index::plan::Reader;
use coldtier_index::query::Condition;
use coldtier_index::segment::Snapshot;

use self::operations::{Operation, RowOperations};
use self::targets::Targets;
use super::staging::PatchStaging;
use crate::WriteOutcome;
use crate::snapshot::rows::{
    RowAddress, RowSet, count_rows, list_addresses, read_ids, visit_documents,
};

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
    let mut resolver = Resolver::new(snapshot, reader, operations, targets, staging).await?;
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
    let mut resolver = Resolver::new(snapshot, reader, operations, targets, staging).await?;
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
    async fn new(
        snapshot: &'a Snapshot,
        reader: &'a Reader,
        operations: &'a RowOperations,
        targets: &'a Targets,
        staging: &'a mut PatchStaging,
    ) -> Result<Self> {
        let compile_conditions = |permit: &_| {
            let compile = |filter| Condition::compile(&snapshot.schema, filter, permit);
            operations.list_conditions().map(|filter| filter.map(compile).transpose())
        };
        let [upsert, patch, delete] = reader.run_parser(compile_conditions).await;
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
