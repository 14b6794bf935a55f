//! The rows that have a vector in a column.

use roaring::RoaringBitmap;

use super::row_set::RowSet;
use crate::model::{AttributeId, IndexError, Result};
use crate::plan::{Reader, try_join_all};
use crate::segment::{Segment, Snapshot};

/// Returns the live rows of each segment that have a vector in the column `attribute_id`.
pub async fn find_rows_with_vectors(
    snapshot: &Snapshot,
    reader: &Reader,
    attribute_id: AttributeId,
) -> Result<Vec<RoaringBitmap>> {
    let reads = snapshot.segments.iter().map(|live| async move {
        let rows = read_rows_with_vectors(&live.segment, reader, attribute_id).await?;
        Ok(rows.without_deleted_rows(live).to_bitmap())
    });
    try_join_all(Vec::from_iter(reads)).await
}

/// Takes at most one round. The result includes deleted rows.
pub(super) async fn read_rows_with_vectors(
    segment: &Segment,
    reader: &Reader,
    attribute_id: AttributeId,
) -> Result<RowSet> {
    let mut rows = RowSet::create_empty(segment.get_row_count());
    let Some(index) = segment.get_vector_index(attribute_id) else { return Ok(rows) };
    let ordinals = if index.header.has_ordinals {
        let bytes = segment.open_data(reader).read_range(index.get_ordinals_range()).await?;
        Vec::from_iter(bytes.as_chunks().0.iter().copied().map(u32::from_le_bytes))
    } else {
        Vec::from_iter(0..index.get_vector_count())
    };
    if let Some(ordinal) = ordinals.iter().find(|&&ordinal| ordinal >= segment.get_row_count()) {
        return Err(IndexError::Corrupt(format!("a vector index has the absent row {ordinal}")));
    }
    rows.insert_rows(&ordinals);
    Ok(rows)
}
