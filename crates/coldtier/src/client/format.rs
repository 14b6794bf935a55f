//! What `import` and `export` share about files of rows.

use std::path::Path;

use anyhow::Result;
use serde_json::Value;

/// The path that stands for standard input or output.
pub(super) const STANDARD_STREAM: &str = "-";
/// The Parquet metadata key under which `export` stores the namespace's schema.
pub(super) const SCHEMA_METADATA_KEY: &str = "coldtier.schema";
/// In an exported schema, marks a vector column that some rows lack.
pub(super) const MISSING_VECTORS_SETTING: &str = "allow_missing_vectors";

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

    /// Returns what a [`SourceRow::number`] counts.
    pub(super) fn get_row_noun(self) -> &'static str {
        match self {
            Self::Jsonl => "line",
            Self::Parquet => "row",
        }
    }
}

/// A file of rows that is being read.
pub(super) struct RowSource {
    pub(super) rows: Box<dyn Iterator<Item = Result<SourceRow>> + Send>,
    /// The final [`SourceRow::progress`], if known.
    pub(super) progress_length: Option<u64>,
    /// The schema that the file carries.
    pub(super) schema: Option<Value>,
}

#[derive(Debug)]
pub(super) struct SourceRow {
    /// The line or row number, from 1.
    pub(super) number: u64,
    /// Bytes or rows read so far.
    pub(super) progress: u64,
    pub(super) cells: Vec<(String, Cell)>,
}

/// The value of one column in a row.
#[derive(Debug, PartialEq)]
pub(super) enum Cell {
    /// Any value, as JSON text.
    Json(String),
    /// A list of finite floats, which is not formatted as text if it is a vector.
    Floats(Vec<f64>),
}
