//! `coldtier export`.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use coldtier_index::model::limits::RESULT_BYTES_MAX;
use reqwest::StatusCode;
use serde::de::IgnoredAny;
use serde_json::value::RawValue;
use serde_json::{Value, json};

use super::api::{ApiClient, ApiError, ConnectionArgs, parse_response};
use super::compression::Compression;
use super::format::{ENCRYPTION_SETTING, FileFormat, MISSING_VECTORS_SETTING, STANDARD_STREAM};
use super::output_file::{OutputFile, resolve_regular_file};
use super::parquet_writer::ParquetWriter;
use super::{create_progress_bar, parse_json, print_notice};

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
    let final_path =
        resolve_regular_file(&file).with_context(|| format!("cannot create {}", file.display()))?;
    let schema_path = schema_output.as_deref().and_then(|path| resolve_regular_file(path).ok()?);
    ensure!(
        final_path.is_none() || final_path != schema_path,
        "--schema-output names the file of the rows"
    );
    // A failed export must neither replace an earlier file nor leave one that looks complete.
    let write_snapshot = async || {
        let output = OutputFile::create(&file)?;
        let mut schema_file = schema_output.as_deref().map(OutputFile::create).transpose()?;
        let metadata = client.pin_snapshot(&namespace).await?;
        let schema =
            write_rows(&client, &namespace, &metadata, format, compression, &output.file).await?;
        if let Some(OutputFile { file, .. }) = &mut schema_file {
            file.write_all(format!("{schema:#}\n").as_bytes())
                .context("cannot write the schema")?;
        }
        let outputs = Vec::from_iter(schema_file.into_iter().chain([output]));
        outputs.iter().try_for_each(OutputFile::sync_contents).context("cannot sync the export")?;
        outputs.into_iter().try_for_each(OutputFile::publish_file)
    };
    let mut restart_count = 0;
    while let Err(error) = write_snapshot().await {
        let status = error.downcast_ref::<ApiError>().map(|error| error.status);
        if status != Some(StatusCode::GONE)
            || final_path.is_none()
            || restart_count == RESTART_COUNT_MAX
        {
            return Err(error);
        }
        print_notice(format_args!("warning: {error}; restarting the export"));
        restart_count += 1;
    }
    Ok(())
}

/// Returns the schema that restores the rows.
async fn write_rows(
    client: &ApiClient,
    namespace: &str,
    metadata: &Value,
    format: FileFormat,
    compression: Compression,
    output: &File,
) -> Result<Value> {
    let mut schema = metadata.get("restore_schema").unwrap_or(&metadata["schema"]).clone();
    if metadata["encryption"]["key_name"].is_string() && schema["id"].is_object() {
        schema["id"][ENCRYPTION_SETTING] = metadata["encryption"].clone();
    }
    let attributes = schema.as_object().into_iter().flatten();
    let vector_names = attributes.filter(|(_, options)| options["ann"].is_object());
    let vector_names = Vec::from_iter(vector_names.map(|(name, _)| name.clone()));
    let mut missing_names = BTreeSet::new();
    let mut find_missing_vectors = |rows: &[&RawValue]| {
        for row in rows.iter().filter(|_| !vector_names.is_empty()) {
            let row: HashMap<String, IgnoredAny> = serde_json::from_str(row.get())?;
            missing_names.extend(vector_names.iter().filter(|name| !row.contains_key(*name)));
        }
        Ok(())
    };
    let output = BufWriter::with_capacity(WRITE_BUFFER_BYTES, output);
    match format {
        FileFormat::Jsonl => {
            let mut encoder = compression.create_encoder(output)?;
            let write_page = |rows: &[&RawValue]| {
                rows.iter().try_for_each(|row| writeln!(encoder.get_writer(), "{row}"))?;
                find_missing_vectors(rows)
            };
            scan_pages(client, namespace, metadata, "float", write_page).await?;
            encoder.finish_file()?;
        }
        FileFormat::Parquet => {
            let mut writer = ParquetWriter::new(output, &schema)?;
            let write_page = |rows: &[&RawValue]| {
                writer.write_row_group(rows)?;
                find_missing_vectors(rows)
            };
            scan_pages(client, namespace, metadata, "base64", write_page).await?;
            mark_missing_vectors(&mut schema, &missing_names);
            writer.finish_file(&schema)?;
        }
    }
    mark_missing_vectors(&mut schema, &missing_names);
    Ok(schema)
}

fn mark_missing_vectors(schema: &mut Value, names: &BTreeSet<&String>) {
    names.iter().for_each(|name| schema[*name][MISSING_VECTORS_SETTING] = true.into());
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

/// Undoes the halving of [`fetch_page`] after the large rows, while twice the page is far from the limit.
fn compute_next_page_size(row_count: usize, byte_count: usize) -> usize {
    let factor = if byte_count <= RESULT_BYTES_MAX / 8 { 2 } else { 1 };
    (row_count * factor).min(PAGE_ROW_COUNT)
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
        query["top_k"] = json!(compute_next_page_size(rows.len(), body.len()));
    }
    let row_count = progress_bar.position();
    progress_bar.finish_and_clear();
    print_notice(format_args!(
        "Exported {row_count} rows of {namespace} at snapshot_version {snapshot_version}."
    ));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn page_size_recovers_after_large_rows() {
        assert_eq!(compute_next_page_size(7, RESULT_BYTES_MAX / 2), 7);
        let row_count =
            (0..11).fold(1, |row_count, _| compute_next_page_size(row_count, row_count * 1000));
        assert_eq!(row_count, PAGE_ROW_COUNT);
    }
}
