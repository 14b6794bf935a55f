//! What the command line and the schemas change about the cells that a reader produces.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use super::vectors::VectorType;

#[derive(Default)]
pub(super) struct ReadOptions {
    /// Each name of `--skip-column`, and whether the file has had it.
    skipped_columns: BTreeMap<String, AtomicBool>,
    /// By column name, the types that the user has declared. No earlier import can have inferred
    /// them, so a rerun reads the same cells.
    pub(super) declared_types: BTreeMap<String, String>,
    /// The columns of `--vector-column`, and those with a vector type.
    pub(super) vector_columns: Vec<String>,
}

impl ReadOptions {
    pub(super) fn new(skipped_columns: Vec<String>) -> Self {
        let skipped_columns = skipped_columns.into_iter().map(|name| (name, false.into()));
        Self { skipped_columns: skipped_columns.collect(), ..Self::default() }
    }

    /// Reports whether the file's column or field `path` is skipped, and records the match.
    pub(super) fn is_skipped(&self, path: &str) -> bool {
        let is_matched = self.skipped_columns.get(path);
        is_matched.inspect(|is_matched| is_matched.store(true, Ordering::Relaxed)).is_some()
    }

    pub(super) fn has_skipped_field(&self, path: &str) -> bool {
        let is_field = |name: &String| name.strip_prefix(path).is_some_and(|x| x.starts_with('.'));
        self.skipped_columns.keys().any(is_field)
    }

    pub(super) fn list_unmatched_names(&self) -> impl Iterator<Item = &String> {
        let names = self.skipped_columns.iter();
        names.filter(|(_, is_matched)| !is_matched.load(Ordering::Relaxed)).map(|(name, _)| name)
    }

    /// An object in a column with a declared type is one value, not an attribute for each field.
    pub(super) fn get_declared_type(&self, name: &str) -> Option<&str> {
        self.declared_types.get(name).map(String::as_str)
    }

    /// Reports whether the binary values of column `name` are text that lacks its annotation.
    pub(super) fn decodes_text(&self, name: &str) -> bool {
        let is_text =
            |type_name| type_name != "bytes" && VectorType::parse_name(type_name).is_none();
        self.get_declared_type(name).is_some_and(is_text)
    }
}
