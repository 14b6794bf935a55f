//! A node stores `[]` as a missing value until its attribute has a type. `import` writes such values
//! again once a later batch has given it one, so that the rows do not depend on the batch size.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use serde_json::{Value, json};

pub(super) const PATCH_ROW_COUNT_MAX: usize = 1000;

#[derive(Default)]
pub(super) struct UntypedEmptyLists {
    ids_by_column: BTreeMap<String, HashSet<Value>>,
}

impl UntypedEmptyLists {
    pub(super) fn is_empty(&self) -> bool {
        self.ids_by_column.is_empty()
    }

    pub(super) fn add_value(&mut self, column: &str, id: Value) {
        self.ids_by_column.entry(column.to_owned()).or_default().insert(id);
    }

    /// Forgets a row that a later one has replaced.
    pub(super) fn remove_row(&mut self, id: &Value) {
        for ids in self.ids_by_column.values_mut() {
            ids.remove(id);
        }
    }

    /// Removes the columns that have a type in `schema`, and returns the writes for their rows.
    /// The node refuses those of a column of scalars, as it does within one batch.
    pub(super) fn take_patches(
        &mut self,
        schema: &Value,
        text_columns: &BTreeSet<String>,
    ) -> impl Iterator<Item = Value> + use<> {
        let mut patches = Vec::new();
        self.ids_by_column.retain(|column, ids| {
            if schema[column]["type"].is_null() {
                return true;
            }
            // A list of objects is stored as JSON text.
            let value = if text_columns.contains(column) { json!("[]") } else { json!([]) };
            patches.push((column.clone(), value, Vec::from_iter(ids.drain())));
            false
        });
        patches.into_iter().flat_map(|(column, value, ids)| {
            (0..ids.len()).step_by(PATCH_ROW_COUNT_MAX).map(move |start| {
                let ids = &ids[start..ids.len().min(start + PATCH_ROW_COUNT_MAX)];
                json!({"patch_columns": {"id": ids, &column: vec![&value; ids.len()]}})
            })
        })
    }
}
