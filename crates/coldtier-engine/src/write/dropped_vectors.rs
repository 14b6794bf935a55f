//! Checks that a write which drops vector columns leaves each of their rows another vector. A write
//! that leaves the namespace no vector column ends its vector search, and needs no check.

use coldtier_index::model::{AttributeId, IndexError, Result, Schema};
use coldtier_index::plan::{Reader, try_join_all};
use coldtier_index::query::find_rows_with_vectors;
use coldtier_index::segment::Snapshot;
use roaring::RoaringBitmap;

use super::resolve::operations::RowOperations;
use crate::snapshot::rows::{RowSet, count_rows, locate_ids, read_ids, truncate_rows};

/// The vector columns of a write that drops some and keeps or adds others.
pub(super) struct VectorDrop {
    dropped: Vec<(String, AttributeId)>,
    remaining: Vec<(String, AttributeId)>,
}

impl VectorDrop {
    /// Returns `None` unless the change from `base` to `schema` is such a write.
    pub(super) fn detect_change(base: &Schema, schema: &Schema) -> Option<Self> {
        let is_dropped = |id| schema.iter_vector_columns().all(|(_, other, _)| other != id);
        let copy_column = |(name, id, _): (&str, _, _)| (name.to_owned(), id);
        let dropped = base.iter_vector_columns().filter(|(_, id, _)| is_dropped(*id));
        let dropped = Vec::from_iter(dropped.map(copy_column));
        if dropped.is_empty() {
            return None;
        }
        let remaining = Vec::from_iter(schema.iter_vector_columns().map(copy_column));
        (!remaining.is_empty()).then_some(Self { dropped, remaining })
    }

    /// Fails if a row of `snapshot` has only dropped vectors, and `operations` neither replace it,
    /// delete it nor give it a vector by id.
    pub(super) async fn check_rows(
        &self,
        snapshot: &Snapshot,
        reader: &Reader,
        operations: &RowOperations,
    ) -> Result<()> {
        let replaced_ids =
            self.remaining.iter().flat_map(|(_, id)| operations.list_replaced_ids(*id));
        let replaced_ids = Vec::from_iter(replaced_ids);
        let (mut rows, remaining_rows, replaced_addresses) = futures::try_join!(
            find_rows_with_any_vector(snapshot, reader, &self.dropped),
            find_rows_with_any_vector(snapshot, reader, &self.remaining),
            locate_ids(snapshot, reader, &replaced_ids),
        )?;
        rows.iter_mut().zip(remaining_rows).for_each(|(rows, remaining)| *rows -= remaining);
        for (index, ordinal) in replaced_addresses.into_iter().flatten() {
            rows[index].remove(ordinal);
        }
        let row_count = count_rows(&rows);
        truncate_rows(&mut rows, 1);
        let Some(id) = read_ids(snapshot, reader, &rows).await?.pop() else { return Ok(()) };
        let dropped_names = Vec::from_iter(self.dropped.iter().map(|(name, _)| name));
        let format_message = |rows: &str| {
            format!(
                "dropping {dropped_names:?} would remove the last vector of {rows}; patch or delete \
                 them first, using the filter [{:?}, \"Eq\", null], or send the schema in a write \
                 with allow_missing_vectors",
                self.remaining[0].0
            )
        };
        let rows = format!("{row_count} rows, such as id {id}");
        Err(IndexError::reject_for_rows(format_message, &rows, "some rows"))
    }
}

async fn find_rows_with_any_vector(
    snapshot: &Snapshot,
    reader: &Reader,
    columns: &[(String, AttributeId)],
) -> Result<RowSet> {
    let reads = columns.iter().map(|(_, id)| find_rows_with_vectors(snapshot, reader, *id));
    let mut union = vec![RoaringBitmap::new(); snapshot.segments.len()];
    for rows in try_join_all(Vec::from_iter(reads)).await? {
        union.iter_mut().zip(rows).for_each(|(union, rows)| *union |= rows);
    }
    Ok(union)
}
