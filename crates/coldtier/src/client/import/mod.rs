//! `coldtier import`.
//!
//! It reads its file twice. The first pass writes nothing: it checks each value and chooses the types
//! from all rows, so that neither depends on the order of the rows or on the batch size. The second
//! pass upserts each row with one write, or else through a staging namespace.

mod batch;
mod json_lines;
mod json_objects;
mod mapping;
mod numbers;
mod parallel;
mod parquet_columns;
mod parquet_reader;
mod parquet_records;
mod parquet_scalars;
mod parquet_values;
mod read_options;
mod row;
mod row_check;
mod scan;
mod schema;
mod source;
mod staging;
mod value_check;
mod value_kinds;
mod vector_detection;
mod vectors;
mod writer;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use reqwest::StatusCode;
use serde_json::{Value, json};

use self::batch::group_rows;
use self::mapping::ID_ATTRIBUTE;
use self::parallel::convert_rows;
use self::read_options::ReadOptions;
use self::row_check::Declarations;
use self::scan::{ImportPlan, scan_rows};
use self::schema::{
    add_attributes, find_metric, list_fixed_types, list_text_types, list_types, merge_schemas,
    read_schema, replace_metric, take_encryption, take_missing_vector_marks,
};
use self::source::Source;
use self::staging::{create_staging_name, publish_through_staging};
use self::vectors::VectorType;
use self::writer::BatchWriter;
use super::api::{ApiClient, ConnectionArgs, get_api_error};
use super::format::FileFormat;
use super::{create_progress_bar, parse_json, print_notice};

#[derive(clap::Args)]
pub(crate) struct ImportArgs {
    /// Namespace to write; it is created if absent.
    namespace: String,
    /// File of rows, each with an `id`, or - for standard input. *.gz and *.zst are decompressed.
    file: PathBuf,
    /// File format [default: parquet for *.parquet, otherwise jsonl].
    #[arg(long, value_enum)]
    format: Option<FileFormat>,
    /// Schema as JSON, such as '{"text": {"type": "string", "full_text_search": true}}'.
    #[arg(long, value_parser = parse_json)]
    schema: Option<Value>,
    /// File that holds the schema as JSON.
    #[arg(long, conflicts_with = "schema")]
    schema_file: Option<PathBuf>,
    /// Metric of the vectors [default: the namespace's or the schema's, else cosine_distance].
    #[arg(long, value_parser = ["cosine_distance", "euclidean_squared"])]
    distance_metric: Option<String>,
    /// JSON per write request. Each request commits atomically, in file order.
    #[arg(long, default_value = "32MiB")]
    batch_size: ByteSize,
    /// Accepts rows that have no vector, as after a vector column was added or dropped.
    #[arg(long)]
    allow_missing_vectors: bool,
    /// Column that holds the id.
    #[arg(long, value_name = "NAME", default_value = ID_ATTRIBUTE)]
    id_column: String,
    /// Column to leave out, or a field of one such as metadata.raw. May be repeated.
    #[arg(long = "skip-column", value_name = "NAME")]
    skipped_columns: Vec<String>,
    /// Column of vectors, if it is neither declared nor detected. May be repeated.
    #[arg(long = "vector-column", value_name = "NAME")]
    vector_columns: Vec<String>,
    #[command(flatten)]
    connection: ConnectionArgs,
}

pub(super) async fn import_rows(args: ImportArgs) -> Result<()> {
    let ImportArgs { namespace, file, batch_size, id_column, vector_columns, .. } = args;
    let format = args.format.unwrap_or(FileFormat::infer_from_path(&file));
    let declared_schema = args.schema_file.as_deref().map(read_schema).transpose()?.or(args.schema);
    let explicit_types = list_types(&declared_schema);
    let mut source = Source::open_path(&file, format, &args.skipped_columns)
        .with_context(|| format!("cannot read {}", file.display()))?;
    if let (Some(schema), Some(metric)) = (&mut source.schema, &args.distance_metric) {
        replace_metric(schema, metric);
    }
    let mut schema = merge_schemas(source.schema.take(), declared_schema);
    ensure!(schema.as_ref().is_none_or(Value::is_object), "the schema is not a JSON object");
    let has_missing_vectors = take_missing_vector_marks(&mut schema);
    let encryption = take_encryption(&mut schema);
    let has_id_type = schema.as_ref().is_some_and(|schema| !schema[ID_ATTRIBUTE].is_null());

    let client = ApiClient::new(args.connection)?;
    let metadata = fetch_metadata(&client, &namespace).await?;
    let schemas = || schema.iter().chain([&metadata["schema"]]);
    let metric = args.distance_metric.as_deref().or(find_metric(schemas()));
    let mut options = json!({"distance_metric": metric.unwrap_or("cosine_distance")});
    let row_noun = format.get_row_noun();
    let declarations = Declarations {
        id_column,
        vector_columns,
        types: list_types(schemas()),
        explicit_types,
        fixed_types: list_fixed_types(&schema),
        allows_missing_vectors: args.allow_missing_vectors || has_missing_vectors,
        row_noun,
    };
    let describe_progress =
        |row_count| format!("import of {} stopped after {row_count} rows", file.display());
    let read_options =
        create_read_options(args.skipped_columns, &declarations, list_text_types(schemas()));
    let ImportPlan { mapping, attributes, row_count, oversized_row_number, widenings } =
        scan_source(&source, &declarations, &read_options).with_context(|| describe_progress(0))?;
    let widening_check = check_widenings(&client, &namespace, &metadata, widenings);
    widening_check.await.with_context(|| describe_progress(0))?;
    if let Some(encryption) = select_encryption(encryption, &namespace, &metadata) {
        options["encryption"] = encryption;
    }
    if declarations.allows_missing_vectors {
        options["allow_missing_vectors"] = true.into();
    }
    if let Some(schema) = add_attributes(schema, attributes) {
        options["schema"] = schema;
    }
    if let Some(number) = oversized_row_number {
        ensure!(
            metadata["approx_row_count"].as_u64().unwrap_or(0) == 0,
            "{}: {row_noun} {number} exceeds the limits of one write, so it cannot replace or join \
             stored rows atomically; import the file into an empty namespace",
            describe_progress(0)
        );
    }

    let rows = convert_rows(source.read_rows(read_options)?, move |row| {
        let number = row.number;
        mapping.map_row(row).with_context(|| format!("{row_noun} {number}"))
    });
    let has_uuids = declarations.types.get(ID_ATTRIBUTE).is_some_and(|name| name == "uuid");
    let staging_name = oversized_row_number.map(|_| create_staging_name(&namespace));
    let progress_bar = create_progress_bar(Some(row_count))?;
    let mut writer = BatchWriter {
        client: &client,
        namespace: staging_name.as_ref().unwrap_or(&namespace),
        options: &options,
        is_staging: staging_name.is_some(),
        row_noun,
        progress_bar: &progress_bar,
        written_id_hashes: Vec::new(),
    };
    let write_rows = writer.write_batches(group_rows(rows, batch_size.as_u64(), has_uuids));
    match &staging_name {
        Some(staging_name) => {
            let destination = (namespace.as_str(), !metadata.is_null());
            let result = publish_through_staging(&client, staging_name, destination, write_rows);
            result.await.with_context(|| format!("import of {} failed", file.display()))?
        }
        None => write_rows.await.with_context(|| describe_progress(writer.count_stored_rows()))?,
    }
    if row_count == 0 && has_id_type {
        writer.send_operation(r#""create_namespace":true"#).await?;
    }
    let stored_count = writer.count_stored_rows();
    let replaced_count = progress_bar.position() - stored_count;
    progress_bar.finish_and_clear();
    if replaced_count > 0 {
        print_notice(format_args!(
            "{replaced_count} rows of the file were replaced by a later row with the same id."
        ));
    }
    print_notice(format_args!("Imported {stored_count} rows into {namespace}."));
    Ok(())
}

fn create_read_options(
    skipped_columns: Vec<String>,
    declarations: &Declarations,
    text_types: BTreeMap<String, String>,
) -> Arc<ReadOptions> {
    let Declarations { id_column, types, explicit_types, vector_columns, .. } = declarations;
    let mut options = ReadOptions::new(skipped_columns);
    for (name, type_name) in text_types.into_iter().chain(explicit_types.clone()) {
        let column_name = if name == ID_ATTRIBUTE { id_column.clone() } else { name };
        options.declared_types.insert(column_name, type_name);
    }
    let vectors = types.iter().filter(|(_, type_name)| VectorType::parse_name(type_name).is_some());
    options.vector_columns = vectors.map(|(name, _)| name).chain(vector_columns).cloned().collect();
    Arc::new(options)
}

fn scan_source(
    source: &Source,
    declarations: &Declarations,
    options: &Arc<ReadOptions>,
) -> Result<ImportPlan> {
    let column_types = source.read_column_types(options)?;
    let progress_bar = create_progress_bar(None)?.with_message("checking the rows");
    let rows = progress_bar.wrap_iter(source.read_rows(options.clone())?);
    let plan = scan_rows(Box::new(rows), declarations, &column_types)?;
    for name in options.list_unmatched_names() {
        print_notice(format_args!("warning: --skip-column {name:?} matches nothing in the file"));
    }
    Ok(plan)
}

/// Fails if an attribute of `widenings` has a declared type in the namespace, which only a pin shows.
async fn check_widenings(
    client: &ApiClient,
    namespace: &str,
    metadata: &Value,
    mut widenings: BTreeMap<String, anyhow::Error>,
) -> Result<()> {
    widenings.retain(|name, _| !metadata["schema"][name].is_null());
    if widenings.is_empty() {
        return Ok(());
    }
    let pin = client.pin_snapshot(namespace).await?;
    let is_declared = |name| pin["restore_schema"].get(name).is_some_and(|x| x["inferred"] != true);
    widenings.retain(|name, _| is_declared(name.clone()));
    widenings.into_values().next().map_or(Ok(()), Err)
}

/// A new namespace takes the key of an export. An existing one keeps its own, or its lack of one.
fn select_encryption(exported: Option<Value>, namespace: &str, metadata: &Value) -> Option<Value> {
    let key_name = exported.as_ref()?.get("key_name")?;
    if metadata.is_null() {
        print_notice(format_args!(
            "Namespace {namespace} takes the encryption key {key_name} of the exported namespace; \
             create it first to choose another key or none."
        ));
        return exported;
    }
    if metadata["encryption"]["key_name"].is_null() {
        print_notice(format_args!(
            "warning: the exported namespace has the encryption key {key_name}, but {namespace} has none"
        ));
    }
    None
}

/// Returns null if the namespace does not exist.
async fn fetch_metadata(client: &ApiClient, namespace: &str) -> Result<Value> {
    match client.get_metadata(namespace).await {
        Err(error) if get_api_error(&error).is_some_and(|e| e.status == StatusCode::NOT_FOUND) => {
            Ok(Value::Null)
        }
        result => result,
    }
}
