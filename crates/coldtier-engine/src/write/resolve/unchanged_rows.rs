//! Keeps a partial patch from spending its row limit on rows that already have its values. Its filter
//! may still match those, so every repeat would select them again.

use coldtier_index::model::{
    Comparison, Filter, IndexError, Patch, Predicate, Result, Schema, Value, ValueType,
};
use coldtier_index::plan::Reader;
use coldtier_index::query::find_matches;
use coldtier_index::segment::Snapshot;
use roaring::RoaringBitmap;

use super::apply_patch;
use crate::write::rows::{count_rows, split_rows, truncate_rows, visit_documents};

/// Removes rows that `patch` does not change from `rows`. Afterwards at most `row_count_max` remain,
/// or [`truncate_rows`] keeps one that it changes.
pub(super) async fn remove_unchanged_rows(
    snapshot: &Snapshot,
    reader: &Reader,
    patch: &Patch,
    rows: &mut [RoaringBitmap],
    row_count_max: u64,
) -> Result<()> {
    if let Some(filter) = build_unchanged_filter(&snapshot.schema, patch) {
        match find_matches(snapshot, reader, &filter).await {
            Err(IndexError::IndexNotReady { .. }) => {}
            result => {
                rows.iter_mut().zip(result?).for_each(|(rows, unchanged)| *rows -= unchanged);
                return Ok(());
            }
        }
    }
    while count_rows(rows) > row_count_max {
        let mut selected_rows = rows.to_vec();
        truncate_rows(&mut selected_rows, row_count_max);
        for batch in split_rows(snapshot, reader, &selected_rows).await? {
            let mut has_changed_row = false;
            visit_documents(snapshot, reader, &batch, |(index, ordinal), mut document| {
                if apply_patch(&mut document, patch) {
                    has_changed_row = true;
                } else {
                    rows[index].remove(ordinal);
                }
                Ok(())
            })
            .await?;
            if has_changed_row {
                return Ok(());
            }
        }
    }
    Ok(())
}

/// Returns the filter of the rows that have every value of `patch`, if indexes can compare them.
fn build_unchanged_filter(schema: &Schema, patch: &Patch) -> Option<Filter> {
    let comparisons = patch.iter().map(|(id, value)| {
        let (name, attribute) = schema.attributes.iter().find(|(_, other)| other.id == *id)?;
        let is_scalar = matches!(attribute.value_type, ValueType::Scalar(_));
        (attribute.filterable && (is_scalar || *value == Value::Null)).then(|| {
            Filter::Attribute(name.clone(), Predicate::Compare(Comparison::Eq, value.clone()))
        })
    });
    comparisons.collect::<Option<_>>().map(Filter::And)
}
