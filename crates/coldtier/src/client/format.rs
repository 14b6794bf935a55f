//! What `import` and `export` share about files of rows.

use std::path::Path;

/// The path that stands for standard input or output.
pub(super) const STANDARD_STREAM: &str = "-";
/// The Parquet metadata key under which `export` stores the namespace's schema.
pub(super) const SCHEMA_METADATA_KEY: &str = "coldtier.schema";
/// In an exported schema, marks a vector column that some rows lack.
pub(super) const MISSING_VECTORS_SETTING: &str = "allow_missing_vectors";
/// In an exported schema, the setting of `id` that holds the `encryption` of the namespace.
pub(super) const ENCRYPTION_SETTING: &str = "encryption";

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub(super) enum FileFormat {
    Jsonl,
    Parquet,
}

impl FileFormat {
    pub(super) fn infer_from_path(path: &Path) -> Self {
        let is_parquet = path.extension().is_some_and(|name| name.eq_ignore_ascii_case("parquet"));
        if is_parquet { Self::Parquet } else { Self::Jsonl }
    }

    /// Returns what the row numbers of messages count.
    pub(super) fn get_row_noun(self) -> &'static str {
        match self {
            Self::Jsonl => "line",
            Self::Parquet => "row",
        }
    }
}
