//! Resolves a write against a snapshot: which stored rows it deletes, and which rows it rewrites.
//!
//! Writes pay for these lookups so that a query never has to ask whether an id was overwritten.

pub(super) mod lookups;
pub(super) mod operations;
pub(super) mod targets;
pub(super) mod unchanged_rows;

use coldtier_index::build::CompactDocument;
use coldtier_index::model::{Id, Result, RowKind, Value};
use coldtier_index::plan::Reader;
use coldtier_index::query::Condition;
use coldtier_index::segment::Snapshot;
use roaring::RoaringBitmap;

use self::operations::RowOperations;
use self::targets::Targets;
use super::staging::PatchStaging;
use crate::WriteOutcome;
use crate::snapshot::rows::{
    RowAddress, RowSet, count_rows, list_addresses, read_ids, visit_documents,
};

/// A prebuilt segment takes no further batch from this many rows on.
const STAGED_ROW_COUNT_MAX: usize = 1 << 20;

/// What a write without a partial patch does to a row whose document it needs. It depends on no
/// other row.
#[derive(Clone)]
pub(super) struct RowEffect {
    /// The id, if the response lists it as a match of `patch_by_filter`.
    reported_id: Option<Box<Id>>,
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
    pub(super) skipped_upserts: RoaringBitmap,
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
        if effects.len() >= STAGED_ROW_COUNT_MAX
            || builder.is_some_and(|builder| builder.get_staged_size() >= staged_bytes_max)
        {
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
    skipped_indexes: RoaringBitmap,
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
            skipped_indexes: RoaringBitmap::new(),
            is_truncated: false,
            resolution: Resolution::default(),
        })
    }

    fn resolve_row(&mut self, address: RowAddress, document: CompactDocument) -> Result<()> {
        let effect = self.stage_row(address, document)?;
        self.record_effect(address, &effect);
        Ok(())
    }

    /// Applies `patch_by_filter` and then the operation by id, and stages the result of a patch.
    fn stage_row(
        &mut self,
        address: RowAddress,
        mut document: CompactDocument,
    ) -> Result<RowEffect> {
        let (mut is_rewritten, mut is_skipped) = (self.matches_patch_filter(address), false);
        let mut has_changed_value = is_rewritten && self.apply_filter_patch(&mut document);
        let reported_id = (is_rewritten && self.operations.return_affected_ids)
            .then(|| Box::new(document.get_id().clone()));
        if let Some(index) = self.targets.find_operation(address) {
            let (kind, incoming) =
                (self.operations.get_kind(index), self.operations.rows.get_document(index));
            if !self.check_condition(kind, &incoming, &document)? {
                is_skipped = true;
            } else if kind == RowKind::Patch {
                has_changed_value |= document.apply_patch(&incoming);
                is_rewritten = true;
            } else {
                is_rewritten = false;
            }
        }
        if is_rewritten {
            self.staging.add_document(&document)?;
        }
        Ok(RowEffect { reported_id, is_skipped, is_rewritten, has_changed_value })
    }

    fn record_effect(&mut self, address: RowAddress, effect: &RowEffect) {
        self.resolution.has_changed_value |= effect.has_changed_value;
        if self.matches_patch_filter(address) {
            self.count_patched_row(effect.reported_id.as_deref().cloned());
        }
        if effect.is_skipped {
            self.skipped_indexes
                .extend(self.targets.find_operation(address).map(|index| index as u32));
        }
        if effect.is_rewritten {
            self.delete_row(address);
        }
    }

    /// Resolves a row that only a partial `patch_by_filter` addresses.
    fn resolve_optional_row(
        &mut self,
        address: RowAddress,
        mut document: CompactDocument,
    ) -> Result<()> {
        // The unchanged rows stay, or each repeat could spend its limit on the same ones.
        if self.apply_filter_patch(&mut document) {
            self.resolution.has_changed_value = true;
            if !self.staging.add_optional_document(&document)? {
                self.is_truncated = true;
                return Ok(());
            }
            self.delete_row(address);
        }
        self.count_patched_row(
            self.operations.return_affected_ids.then(|| document.get_id().clone()),
        );
        Ok(())
    }

    fn matches_patch_filter(&self, (index, ordinal): RowAddress) -> bool {
        self.targets.patched_rows[index].contains(ordinal)
    }

    /// Returns whether `document` has changed.
    fn apply_filter_patch(&self, document: &mut CompactDocument) -> bool {
        self.operations.filter_patch.as_ref().is_some_and(|patch| document.apply_patch(patch))
    }

    /// Reports whether the operation of `kind` with the values `incoming` applies to `document`.
    fn check_condition(
        &self,
        kind: RowKind,
        incoming: &CompactDocument,
        document: &CompactDocument,
    ) -> Result<bool> {
        let Some(condition) = &self.conditions[kind as usize] else { return Ok(true) };
        let is_read = |id| self.operations.condition_ids.contains(&id);
        let mut incoming = incoming.decode_arrays(is_read);
        if incoming.attributes.iter().any(|(_, value)| *value == Value::Null) {
            incoming.to_mut().attributes.retain(|(_, value)| *value != Value::Null);
        }
        let incoming = (kind != RowKind::Delete).then_some(&*incoming);
        condition.matches_document(self.reader, &document.decode_arrays(is_read), incoming)
    }

    fn delete_row(&mut self, address: RowAddress) {
        self.resolution.deleted_rows[address.0].insert(address.1);
    }

    fn count_patched_row(&mut self, reported_id: Option<Id>) {
        let WriteOutcome { row_counts, affected_ids, .. } = &mut self.resolution.outcome;
        row_counts.patched += 1;
        affected_ids.patched.extend(reported_id);
    }

    /// Records the effect of the operations by id, in the order of the request.
    fn finish(mut self) -> Resolution {
        let Self { operations, targets, .. } = self;
        let report_id =
            |index| operations.return_affected_ids.then(|| operations.rows.get_id(index));
        for (index, address) in targets.addresses.iter().enumerate() {
            if self.skipped_indexes.contains(index as u32) {
                continue;
            }
            let address = address.map(|(index, ordinal)| (index as usize, ordinal));
            address.into_iter().for_each(|address| self.delete_row(address));
            let WriteOutcome { row_counts, affected_ids, .. } = &mut self.resolution.outcome;
            match (operations.get_kind(index), address) {
                (RowKind::Upsert, _) => {
                    row_counts.upserted += 1;
                    affected_ids.upserted.extend(report_id(index));
                }
                (RowKind::Delete, Some(_)) => {
                    row_counts.deleted += 1;
                    affected_ids.deleted.extend(report_id(index));
                }
                (RowKind::Patch, Some(address)) if !self.matches_patch_filter(address) => {
                    self.count_patched_row(report_id(index));
                }
                _ => {}
            }
        }
        self.skipped_indexes.remove_range(operations.upsert_count as u32..);
        self.resolution.skipped_upserts = self.skipped_indexes;
        self.resolution.outcome.row_counts.has_remaining =
            targets.has_remaining || self.is_truncated;
        self.resolution
    }
}
