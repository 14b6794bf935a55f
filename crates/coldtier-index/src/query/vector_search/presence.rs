//! The rows that have a vector in a column.

use roaring::RoaringBitmap;

use crate::model::{AttributeId, Result};
use crate::plan::{Reader, try_join_all};
use crate::segment::{LiveSegment, Snapshot};

/// Returns the live rows of each segment that have a vector in the column `attribute_id`.
pub async fn find_rows_with_vectors(
    snapshot: &Snapshot,
    reader: &Reader,
    attribute_id: AttributeId,
) -> Result<Vec<RoaringBitmap>> {
    let reads = snapshot.segments.iter().map(|live| read_ordinals(live, reader, attribute_id));
    try_join_all(Vec::from_iter(reads)).await
}

async fn read_ordinals(
    live: &LiveSegment,
    reader: &Reader,
    attribute_id: AttributeId,
) -> Result<RoaringBitmap> {
    let mut ordinals = RoaringBitmap::new();
    let Some(index) = live.segment.get_vector_index(attribute_id) else { return Ok(ordinals) };
    if index.header.has_ordinals {
        let bytes = live.segment.open_data(reader).read_range(index.get_ordinals_range()).await?;
        ordinals.extend(bytes.as_chunks().0.iter().copied().map(u32::from_le_bytes));
    } else {
        ordinals.insert_range(..index.get_vector_count());
    }
    Ok(ordinals - &*live.deleted)
}
