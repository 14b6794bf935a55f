//! A file of rows that can be read more than once.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Seek};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use super::read_options::ReadOptions;
use super::row::{ColumnType, Rows};
use super::{json_lines, parquet_reader};
use crate::client::compression::Compression;
use crate::client::format::{FileFormat, STANDARD_STREAM};

pub(super) struct Source {
    file: File,
    format: FileFormat,
    compression: Compression,
    /// The schema that the file carries.
    pub(super) schema: Option<Value>,
}

impl Source {
    pub(super) fn open_path(
        path: &Path,
        format: FileFormat,
        skipped_columns: &[String],
    ) -> Result<Self> {
        let file = open_seekable_file(path)?;
        let schema = match format {
            FileFormat::Jsonl => None,
            FileFormat::Parquet => parquet_reader::read_schema(&file, skipped_columns)?,
        };
        let compression = Compression::infer_from_path(path);
        Ok(Self { file, format, compression, schema })
    }

    /// Returns nothing for a format without a schema.
    pub(super) fn read_column_types(
        &self,
        options: &ReadOptions,
    ) -> Result<BTreeMap<String, ColumnType>> {
        match self.format {
            FileFormat::Jsonl => Ok(BTreeMap::new()),
            FileFormat::Parquet => parquet_reader::read_column_types(&self.file, options),
        }
    }

    /// Starts at the first row. The rows of an earlier call must have been dropped.
    pub(super) fn read_rows(&self, options: Arc<ReadOptions>) -> Result<Rows> {
        let mut file = self.file.try_clone()?;
        file.rewind()?;
        match self.format {
            FileFormat::Jsonl => json_lines::read_file(file, self.compression, options),
            FileFormat::Parquet => parquet_reader::read_file(file, options),
        }
    }
}

fn open_seekable_file(path: &Path) -> Result<File> {
    if path == STANDARD_STREAM {
        return copy_to_temporary_file(io::stdin());
    }
    ensure!(!path.is_dir(), "it is a directory; import each of its files");
    let file = File::open(path)?;
    if file.metadata()?.is_file() { Ok(file) } else { copy_to_temporary_file(file) }
}

fn copy_to_temporary_file(mut input: impl Read) -> Result<File> {
    let mut copy_input = || {
        let mut file = tempfile::tempfile()?;
        io::copy(&mut input, &mut file).map(|_| file)
    };
    copy_input().with_context(|| {
        let directory = std::env::temp_dir();
        format!("cannot copy the stream to {}; TMPDIR selects that directory", directory.display())
    })
}
