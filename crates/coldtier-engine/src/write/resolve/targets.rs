//! Finds the stored rows that a write addresses.

use coldtier_index::model::{BoundWrite, Result, Value};
use coldtier_index::plan::Reader;
use coldtier_index::segment::Snapshot;
use futures::future::try_join;
use roaring::RoaringBitmap;

use super::lookups::{LiveMatches, Lookups, PackedAddress};
use super::operations::RowOperations;
use super::unchanged_rows::ChangeSearch;
use crate::snapshot::rows::{RowAddress, RowSet, count_rows, limit_rows, split_rows};
use crate::write::prebuild::PrebuiltView;

const DELETE_BY_FILTER_ROW_COUNT_MAX: u64 = 5_000_000;

pub(in crate::write) const PATCH_BY_FILTER_ROW_COUNT_MAX: u64 = 50_000;

/// Each row gets a copy of the patch. Together they are no larger than the largest write body.
const PATCH_BY_FILTER_BYTES_MAX: usize = 256 << 20;

/// The memory of an id that `return_affected_ids` reports.
const REPORTED_ID_BYTES: u64 = 128;

/// The stored rows that a write addresses.
pub(in crate::write) struct Targets {
    /// The matches of `delete_by_filter` and of `patch_by_filter`, within their row limits.
    pub(super) deleted_rows: RowSet,
    pub(super) patched_rows: RowSet,
    pub(super) has_remaining: bool,
    /// The matches that a partial patch skips because they have its values.
    pub(super) unchanged_rows: RowSet,
    /// The current row of each operation by id.
    pub(super) addresses: Vec<Option<PackedAddress>>,
    /// The indexes in `addresses` of the rows whose documents are needed, in the order of those rows,
    /// and the rows in batches.
    operation_indexes: Vec<u32>,
    pub(super) id_batches: Vec<RowSet>,
    /// The other rows of `patched_rows`.
    pub(super) filter_batches: Vec<RowSet>,
    /// The rows that are in no batch, since `prebuilt` has their effects.
    pub(in crate::write) reused_rows: RowSet,
    pub(in crate::write) prebuilt: PrebuiltView,
    /// The estimated size of the documents of all batches, after `patch_by_filter`.
    pub(in crate::write) document_bytes: u64,
    /// The memory of the reported ids of `deleted_rows`.
    pub(in crate::write) reported_id_bytes: u64,
}

impl Targets {
    /// Returns the index of the operation by id that needs the document at `address`.
    pub(super) fn find_operation(&self, (index, ordinal): RowAddress) -> Option<usize> {
        let get_address = |&index: &u32| self.addresses[index as usize];
        let address = Some((index as u32, ordinal));
        let position = self.operation_indexes.binary_search_by_key(&address, get_address).ok()?;
        Some(self.operation_indexes[position] as usize)
    }

    /// Returns the rows that the operations by filter change, or find unchanged.
    pub(in crate::write) fn collect_matches(&self) -> RowSet {
        let rows = self.deleted_rows.iter().zip(&self.patched_rows).zip(&self.unchanged_rows);
        rows.map(|((deleted, patched), unchanged)| deleted | patched | unchanged).collect()
    }

    pub(in crate::write) fn count_batches(&self) -> usize {
        self.id_batches.len() + self.filter_batches.len()
    }
}

/// Evaluates the filters of `operations` and looks up their ids.
pub(in crate::write) async fn find_targets(
    snapshot: &Snapshot,
    reader: &Reader,
    operations: &RowOperations,
    lookups: &Lookups,
    prebuilt: PrebuiltView,
    search: &ChangeSearch,
) -> Result<Targets> {
    let bound = &operations.bound;
    let LiveMatches { mut deleted_rows, mut patched_rows, mut addresses } =
        lookups.find_live_matches(snapshot, reader, operations).await?;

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
    let patch = bound.patch_by_filter.as_ref().map(|(_, patch)| patch);
    let is_search_complete = match patch.filter(|_| allow_partial) {
        Some(patch) => {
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
        address.take_if(|&mut (index, ordinal)| deleted_rows[index as usize].contains(ordinal));
    }

    let mut id_rows = vec![RoaringBitmap::new(); patched_rows.len()];
    let mut operation_indexes = Vec::new();
    for (operation_index, address) in addresses.iter().enumerate() {
        if let Some((index, ordinal)) = *address
            && (operations.needs_document(operation_index)
                || patched_rows[index as usize].contains(ordinal))
        {
            id_rows[index as usize].insert(ordinal);
            operation_indexes.push(operation_index as u32);
        }
    }
    operation_indexes.sort_unstable_by_key(|&index| addresses[index as usize]);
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
