//! Finds and reads rows across all segments of a snapshot.

use std::collections::BTreeSet;

use coldtier_index::build::CompactDocument;
use coldtier_index::model::{Filter, Id, IndexError, Result};
use coldtier_index::plan::{Reader, try_join_all};
use coldtier_index::query::find_matches;
use coldtier_index::segment::{Segment, Snapshot};
use roaring::RoaringBitmap;

/// The stored bytes of one batch of rows. The first batch is small, so that it arrives in time
/// from a slow store.
const FIRST_BATCH_BYTES: u64 = 8 << 20;
const BATCH_BYTES: u64 = 32 << 20;

/// A row counts as at least this many bytes of its batch, for the memory of its handle.
pub(crate) const ROW_BYTES_MIN: u64 = 64;

/// A set of stored rows: the ordinals of each segment.
pub(crate) type RowSet = Vec<RoaringBitmap>;

/// A stored row: its segment index and ordinal.
pub(crate) type RowAddress = (usize, u32);

pub(crate) fn count_rows(rows: &[RoaringBitmap]) -> u64 {
    rows.iter().map(RoaringBitmap::len).sum()
}

pub(crate) fn list_addresses(rows: &[RoaringBitmap]) -> impl Iterator<Item = RowAddress> {
    rows.iter().enumerate().flat_map(|(index, ordinals)| ordinals.iter().map(move |o| (index, o)))
}

/// Cuts the matches of request field `field` to `row_count_max`, and reports whether any remain.
pub(crate) fn limit_rows(
    rows: &mut [RoaringBitmap],
    field: &str,
    row_count_max: u64,
    allow_partial: bool,
) -> Result<bool> {
    let row_count = count_rows(rows);
    if row_count > row_count_max && !allow_partial {
        let format_message = |matches: &str| {
            format!(
                "{field} matches {matches} rows, above the limit of {row_count_max}; \
                 set {field}_allow_partial and repeat the write while rows_remaining is true"
            )
        };
        return Err(IndexError::reject_for_rows(
            format_message,
            &row_count.to_string(),
            "too many",
        ));
    }
    truncate_rows(rows, row_count_max);
    Ok(row_count > row_count_max)
}

/// Keeps the first `row_count_max` of `rows`, in the order in which their batches are read.
pub(crate) fn truncate_rows(rows: &mut [RoaringBitmap], row_count_max: u64) {
    let mut excess_count = count_rows(rows).saturating_sub(row_count_max);
    for ordinals in rows.iter_mut().rev() {
        let removed_count = excess_count.min(ordinals.len());
        ordinals.remove_biggest(removed_count);
        excess_count -= removed_count;
    }
}

/// Returns the live rows that match `filter`; none without a filter.
pub(crate) async fn find_rows(
    snapshot: &Snapshot,
    reader: &Reader,
    filter: Option<&Filter>,
) -> Result<RowSet> {
    match filter {
        Some(filter) => find_matches(snapshot, reader, filter).await,
        None => Ok(vec![RoaringBitmap::new(); snapshot.segments.len()]),
    }
}

/// Returns the live row of each id.
pub(crate) async fn locate_ids(
    snapshot: &Snapshot,
    reader: &Reader,
    ids: &[Id],
) -> Result<Vec<Option<RowAddress>>> {
    let mut addresses = vec![None; ids.len()];
    for (index, rows) in snapshot.find_id_rows(reader, ids).await?.into_iter().enumerate() {
        let deleted = &snapshot.segments[index].deleted;
        for (id_index, ordinal) in rows.into_iter().filter(|row| !deleted.contains(row.1)) {
            addresses[id_index] = Some((index, ordinal));
        }
    }
    Ok(addresses)
}

/// Splits `rows` into batches that [`visit_documents`] reads in bounded memory.
pub(crate) async fn split_rows(
    snapshot: &Snapshot,
    reader: &Reader,
    rows: &[RoaringBitmap],
) -> Result<Vec<RowSet>> {
    let nonempty = rows.iter().enumerate().filter(|(_, ordinals)| !ordinals.is_empty());
    let ordinals = Vec::from_iter(nonempty.map(|(index, set)| (index, Vec::from_iter(set))));
    let reads = (ordinals.iter()).map(|(index, ordinals)| {
        snapshot.segments[*index].segment.measure_row_blocks(reader, ordinals)
    });
    let (mut batches, mut free_bytes) = (Vec::<RowSet>::new(), 0);
    for ((index, _), blocks) in ordinals.iter().zip(try_join_all(Vec::from_iter(reads)).await?) {
        for (ordinals, block_bytes) in blocks {
            let block_bytes = block_bytes.max(ordinals.len() as u64 * ROW_BYTES_MIN);
            if block_bytes > free_bytes {
                free_bytes = if batches.is_empty() { FIRST_BATCH_BYTES } else { BATCH_BYTES };
                batches.push(vec![RoaringBitmap::new(); rows.len()]);
            }
            free_bytes = free_bytes.saturating_sub(block_bytes);
            batches.last_mut().expect("no block is empty")[*index].extend(ordinals);
        }
    }
    Ok(batches)
}

/// Reads `batch` in one round, and decodes one document at a time for `visit`.
pub(crate) async fn visit_documents(
    snapshot: &Snapshot,
    reader: &Reader,
    batch: &[RoaringBitmap],
    mut visit: impl FnMut(RowAddress, CompactDocument) -> Result<()>,
) -> Result<()> {
    let reads = list_ordinals(snapshot, batch)
        .map(|(segment, ordinals)| async move { segment.read_rows(reader, &ordinals).await });
    let rows = try_join_all(reads.collect::<Vec<_>>()).await?;
    let schema = &snapshot.schema;
    let attribute_ids = BTreeSet::from_iter(schema.attributes.values().map(|a| a.id));
    for (address, row) in list_addresses(batch).zip(rows.into_iter().flatten()) {
        reader.check_cancellation()?;
        visit(address, CompactDocument::from_row(&row, schema, |id| attribute_ids.contains(&id))?)?;
    }
    Ok(())
}

pub(crate) async fn read_ids(
    snapshot: &Snapshot,
    reader: &Reader,
    rows: &[RoaringBitmap],
) -> Result<Vec<Id>> {
    let reads = list_ordinals(snapshot, rows)
        .map(|(segment, ordinals)| async move { segment.read_ids(reader, &ordinals).await });
    Ok(try_join_all(reads.collect::<Vec<_>>()).await?.into_iter().flatten().collect())
}

/// Pairs each segment that has some of `rows` with their ordinals.
fn list_ordinals<'a>(
    snapshot: &'a Snapshot,
    rows: &'a [RoaringBitmap],
) -> impl Iterator<Item = (&'a Segment, Vec<u32>)> {
    (snapshot.segments.iter().zip(rows))
        .filter(|(_, ordinals)| !ordinals.is_empty())
        .map(|(live, ordinals)| (&*live.segment, ordinals.iter().collect()))
}
