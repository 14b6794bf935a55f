//! A file of rows that can be read more than once.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use super::row::Rows;
use super::{json_lines, parquet_reader};
use crate::client::compression::Compression;
use crate::client::format::{FileFormat, STANDARD_STREAM};

pub(super) struct Source {
    file: File,
    format: FileFormat,
    compression: Compression,
    skipped_columns: Vec<String>,
    /// The schema that the file carries.
    pub(super) schema: Option<Value>,
}

impl Source {
    pub(super) fn open_path(
        path: &Path,
        format: FileFormat,
        skipped_columns: Vec<String>,
    ) -> Result<Self> {
        let file = open_seekable_file(path)?;
        let schema = match format {
            FileFormat::Jsonl => None,
            FileFormat::Parquet => parquet_reader::read_schema(&file, &skipped_columns)?,
        };
        let compression = Compression::infer_from_path(path);
        Ok(Self { file, format, compression, skipped_columns, schema })
    }

    /// Starts at the first row. The rows of an earlier call must have been dropped.
    pub(super) fn read_rows(&self) -> Result<Rows> {
        let (mut file, skipped_columns) = (self.file.try_clone()?, self.skipped_columns.clone());
        file.rewind()?;
        match self.format {
            FileFormat::Jsonl => json_lines::read_file(file, self.compression, skipped_columns),
            FileFormat::Parquet => parquet_reader::read_file(file, skipped_columns),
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
