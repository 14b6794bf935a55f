//! `coldtier export`.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use reqwest::StatusCode;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::api::{ApiClient, ApiError, ConnectionArgs, parse_response};
use super::compression::Compression;
use super::format::{FileFormat, STANDARD_STREAM};
use super::parquet_writer::ParquetWriter;
use super::{create_progress_bar, parse_json};

const PAGE_ROW_COUNT: usize = 2000;
const WRITE_BUFFER_BYTES: usize = 256 << 10;

/// A rolling deploy can move a namespace several times, and each move can end its pin.
const RESTART_COUNT_MAX: usize = 5;

/// Part of the error for a response above its size limit.
const RESULT_SIZE_MESSAGE: &str = "the returned attributes exceed";

#[derive(clap::Args)]
pub(crate) struct ExportArgs {
    /// Namespace to read.
    namespace: String,
    /// File to write, or - for standard output. *.gz and *.zst are compressed.
    #[arg(default_value = STANDARD_STREAM)]
    file: PathBuf,
    /// File format [default: parquet for *.parquet, otherwise jsonl].
    #[arg(long, value_enum)]
    format: Option<FileFormat>,
    /// Also write the schema to this file, for `import --schema-file`. Parquet files contain it.
    #[arg(long)]
    schema_output: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[derive(serde::Deserialize)]
struct Page<'a> {
    #[serde(borrow)]
    rows: Vec<&'a RawValue>,
}

pub(super) async fn export_rows(args: ExportArgs) -> Result<()> {
    let ExportArgs { namespace, file, format, schema_output, connection } = args;
    let client = ApiClient::new(connection)?;
    let format = format.unwrap_or(FileFormat::infer_from_path(&file));
    let compression = Compression::infer_from_path(&file);
    ensure!(
        format == FileFormat::Jsonl || compression == Compression::None,
        "Parquet is compressed internally; name the file *.parquet"
    );
    let write_snapshot = async |path: &Path| {
        let metadata = client.pin_snapshot(&namespace).await?;
        if let Some(path) = &schema_output {
            fs::write(path, format!("{:#}\n", metadata["schema"]))
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        write_rows(&client, &namespace, &metadata, format, compression, open_output(path)?).await
    };
    if file == *STANDARD_STREAM || file.symlink_metadata().is_ok_and(|entry| !entry.is_file()) {
        return write_snapshot(&file).await;
    }
    // A failed export must neither replace an earlier file nor leave one that looks complete.
    let partial_path = file.with_added_extension("partial");
    let mut restart_count = 0;
    while let Err(error) = write_snapshot(&partial_path).await {
        let status = error.downcast_ref::<ApiError>().map(|error| error.status);
        if status != Some(StatusCode::GONE) || restart_count == RESTART_COUNT_MAX {
            return Err(error);
        }
        eprintln!("warning: {error}; restarting the export");
        restart_count += 1;
    }
    fs::rename(&partial_path, &file)
        .with_context(|| format!("cannot rename {}", partial_path.display()))
}

fn open_output(path: &Path) -> Result<Box<dyn Write + Send>> {
    if path == STANDARD_STREAM {
        return Ok(Box::new(io::stdout()));
    }
    Ok(Box::new(File::create(path).with_context(|| format!("cannot create {}", path.display()))?))
}

async fn write_rows(
    client: &ApiClient,
    namespace: &str,
    metadata: &Value,
    format: FileFormat,
    compression: Compression,
    output: Box<dyn Write + Send>,
) -> Result<()> {
    let output = BufWriter::with_capacity(WRITE_BUFFER_BYTES, output);
    match format {
        FileFormat::Jsonl => {
            let mut encoder = compression.create_encoder(output)?;
            let write_page = |rows: &[&RawValue]| {
                Ok(rows.iter().try_for_each(|row| writeln!(encoder.get_writer(), "{row}"))?)
            };
            scan_pages(client, namespace, metadata, "float", write_page).await?;
            Ok(encoder.finish_file()?)
        }
        FileFormat::Parquet => {
            let mut writer = ParquetWriter::new(output, &metadata["schema"])?;
            let write_page = |rows: &[&RawValue]| writer.write_row_group(rows);
            scan_pages(client, namespace, metadata, "base64", write_page).await?;
            writer.finish_file()
        }
    }
}

/// Sends `query`, and halves its `top_k` while the page exceeds the size limit of a response.
async fn fetch_page(
    client: &ApiClient,
    namespace: &str,
    snapshot_version: &Value,
    query: &mut Value,
) -> Result<Bytes> {
    loop {
        let row_count = query["top_k"].as_u64().unwrap_or_default();
        match client.query_snapshot(namespace, snapshot_version, query).await {
            Err(error) if row_count > 1 && format!("{error:#}").contains(RESULT_SIZE_MESSAGE) => {
                query["top_k"] = json!(row_count / 2);
            }
            result => return result,
        }
    }
}

/// Visits the rows of the pinned snapshot that `metadata` describes, in order of id.
async fn scan_pages(
    client: &ApiClient,
    namespace: &str,
    metadata: &Value,
    vector_encoding: &str,
    mut write_page: impl FnMut(&[&RawValue]) -> Result<()>,
) -> Result<()> {
    let progress_bar = create_progress_bar(metadata["approx_row_count"].as_u64())?;
    let mut query = json!({
        "rank_by": ["id", "asc"],
        "top_k": PAGE_ROW_COUNT,
        "include_attributes": true,
        "vector_encoding": vector_encoding,
    });
    let snapshot_version = &metadata["snapshot_version"];
    loop {
        let body = fetch_page(client, namespace, snapshot_version, &mut query).await?;
        let Page { rows } = parse_response(&body)?;
        write_page(&rows)?;
        progress_bar.inc(rows.len() as u64);
        progress_bar.set_message(format!("{} rows", progress_bar.position()));
        let Some(last_row) = rows.last().filter(|_| query["top_k"] == rows.len()) else { break };
        query["filters"] = json!(["id", "Gt", parse_json(last_row.get())?["id"]]);
    }
    let row_count = progress_bar.position();
    progress_bar.finish_and_clear();
    eprintln!("Exported {row_count} rows of {namespace} at snapshot_version {snapshot_version}.");
    Ok(())
}
