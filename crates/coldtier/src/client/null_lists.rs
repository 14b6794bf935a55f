//! A list of nulls is valid only among lists of objects, which a later batch may bring. Until then
//! `import` writes it as a missing value, so that the rows do not depend on the batch size.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Result, bail};
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::columns::{MappedRow, is_null_list};
use super::empty_lists::PATCH_ROW_COUNT_MAX;

/// Defers the lists of nulls of each of `untyped_columns` to which no value of `rows` gives a type.
pub(super) fn defer_null_lists(
    rows: &mut [MappedRow],
    mut untyped_columns: BTreeSet<String>,
) -> Result<()> {
    let has_no_type = |json: &str| matches!(json, "null" | "[]") || is_null_list(json);
    for row in &*rows {
        let values: HashMap<String, &RawValue> = serde_json::from_str(&row.json)?;
        untyped_columns.retain(|name| values.get(name).is_none_or(|json| has_no_type(json.get())));
    }
    rows.iter_mut().for_each(|row| row.defer_null_lists(&untyped_columns));
    Ok(())
}

/// The row number and the JSON text of each deferred list, by column and id.
#[derive(Default)]
pub(super) struct DeferredNullLists(BTreeMap<String, HashMap<Value, (u64, String)>>);

impl DeferredNullLists {
    /// Records the written `row`, which replaces any earlier one with `id`.
    pub(super) fn record_row(&mut self, id: &Value, row: &mut MappedRow) {
        for lists in self.0.values_mut() {
            lists.remove(id);
        }
        for (column, text) in row.deferred_null_lists.drain(..) {
            self.0.entry(column).or_default().insert(id.clone(), (row.number, text));
        }
    }

    /// Removes the lists of `text_columns`, and returns the writes that store them.
    pub(super) fn take_patches(&mut self, text_columns: &BTreeSet<String>) -> Vec<Value> {
        let mut patches = Vec::new();
        for (column, lists) in self.0.extract_if(.., |column, _| text_columns.contains(column)) {
            for chunk in Vec::from_iter(lists).chunks(PATCH_ROW_COUNT_MAX) {
                let (ids, texts): (Vec<_>, Vec<_>) =
                    chunk.iter().map(|(id, (_, text))| (id, text)).unzip();
                patches.push(json!({"patch_columns": {"id": ids, &column: texts}}));
            }
        }
        patches
    }

    /// Fails with the first row whose list is still deferred.
    pub(super) fn check_empty(&self, row_noun: &str) -> Result<()> {
        let locations = (self.0.iter())
            .flat_map(|(column, lists)| lists.values().map(move |(number, _)| (number, column)));
        let Some((number, column)) = locations.min() else { return Ok(()) };
        bail!(
            "{row_noun} {number}: column {column:?} has a list of nulls but no list of objects; such rows are stored without that value"
        )
    }
}
