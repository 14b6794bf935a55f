//! Looks up the ids and the filters of a write in each segment.
//!
//! A segment never changes, and its deletions only accumulate. So a lookup stays valid for every later
//! head once the newer deletions are subtracted, and a commit searches only the segments that are new.

use std::collections::BTreeMap;

use coldtier_index::model::Result;
use coldtier_index::plan::Reader;
use coldtier_index::segment::{SegmentId, Snapshot};
use futures::future::try_join3;
use roaring::RoaringBitmap;

use super::operations::RowOperations;
use crate::snapshot::rows::{RowSet, find_rows};

/// The ids that are looked up at once. Each takes about 200 bytes meanwhile.
const BATCH_ID_COUNT: usize = 1 << 18;

/// A [`crate::snapshot::rows::RowAddress`] in half of the memory.
pub(in crate::write) type PackedAddress = (u32, u32);

/// The rows of one segment that a write addresses. They may have been deleted since the lookup.
struct SegmentLookup {
    /// The matches of `delete_by_filter` and of `patch_by_filter`.
    deleted_rows: RoaringBitmap,
    patched_rows: RoaringBitmap,
    /// The index of the operation and the ordinal of each id that the segment has.
    id_rows: Vec<(u32, u32)>,
}

/// The lookups of one write.
#[derive(Default)]
pub(in crate::write) struct Lookups(BTreeMap<SegmentId, SegmentLookup>);

/// The live rows of a snapshot that a write addresses.
pub(super) struct LiveMatches {
    pub(super) deleted_rows: RowSet,
    pub(super) patched_rows: RowSet,
    /// The row of each operation by id.
    pub(super) addresses: Vec<Option<PackedAddress>>,
}

impl Lookups {
    /// Looks up `operations` in every segment of `snapshot`.
    pub(in crate::write) async fn search_segments(
        snapshot: &Snapshot,
        reader: &Reader,
        operations: &RowOperations,
    ) -> Result<Self> {
        let (deleted_rows, patched_rows, id_rows) = try_join3(
            find_rows(snapshot, reader, operations.bound.delete_by_filter.as_ref()),
            find_rows(snapshot, reader, operations.get_patch_filter()),
            find_id_rows(snapshot, reader, operations),
        )
        .await?;
        let lookups = deleted_rows.into_iter().zip(patched_rows).zip(id_rows).map(
            |((deleted_rows, patched_rows), id_rows)| SegmentLookup {
                deleted_rows,
                patched_rows,
                id_rows,
            },
        );
        Ok(Self(snapshot.segments.iter().map(|live| live.id).zip(lookups).collect()))
    }

    pub(in crate::write) fn contains_segment(&self, id: SegmentId) -> bool {
        self.0.contains_key(&id)
    }

    /// Returns the matches in `snapshot`. It searches the segments that these lookups lack.
    pub(super) async fn find_live_matches(
        &self,
        snapshot: &Snapshot,
        reader: &Reader,
        operations: &RowOperations,
    ) -> Result<LiveMatches> {
        let segments = snapshot.segments.iter().filter(|live| !self.contains_segment(live.id));
        let remainder =
            Snapshot { schema: snapshot.schema.clone(), segments: segments.cloned().collect() };
        let new_lookups = Self::search_segments(&remainder, reader, operations).await?;
        let mut matches = LiveMatches {
            deleted_rows: Vec::new(),
            patched_rows: Vec::new(),
            addresses: vec![None; operations.count_ids()],
        };
        for (index, live) in snapshot.segments.iter().enumerate() {
            let lookup = self.0.get(&live.id).unwrap_or_else(|| &new_lookups.0[&live.id]);
            matches.deleted_rows.push(&lookup.deleted_rows - &*live.deleted);
            matches.patched_rows.push(&lookup.patched_rows - &*live.deleted);
            for &(id_index, ordinal) in &lookup.id_rows {
                if !live.deleted.contains(ordinal) {
                    matches.addresses[id_index as usize] = Some((index as u32, ordinal));
                }
            }
        }
        Ok(matches)
    }
}

/// Returns [`SegmentLookup::id_rows`] for each segment, in one round for each batch of ids.
async fn find_id_rows(
    snapshot: &Snapshot,
    reader: &Reader,
    operations: &RowOperations,
) -> Result<Vec<Vec<(u32, u32)>>> {
    let mut id_rows = vec![Vec::new(); snapshot.segments.len()];
    let id_count = if id_rows.is_empty() { 0 } else { operations.count_ids() };
    for start in (0..id_count).step_by(BATCH_ID_COUNT) {
        reader.check_cancellation()?;
        let ids = Vec::from_iter(operations.list_ids(start..id_count.min(start + BATCH_ID_COUNT)));
        for (rows, found) in id_rows.iter_mut().zip(snapshot.find_id_rows(reader, &ids).await?) {
            rows.extend(found.iter().map(|&(index, ordinal)| ((start + index) as u32, ordinal)));
        }
    }
    Ok(id_rows)
}
