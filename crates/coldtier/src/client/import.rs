//! `coldtier import`.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Once;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use coldtier_server::SPLIT_UPSERTS_HINT;
use reqwest::StatusCode;
use serde_json::{Value, json};
use tokio::sync::mpsc;

use super::api::{ApiClient, ApiError, ConnectionArgs};
use super::columns::{ColumnMapping, MappedRow, check_document_size};
use super::empty_lists::UntypedEmptyLists;
use super::format::{FileFormat, SourceRow};
use super::import_schema::{
    merge_schemas, remove_refused_settings, replace_metric, take_missing_vector_marks,
};
use super::null_lists::{DeferredNullLists, defer_null_lists};
use super::{create_progress_bar, json_lines, parquet_reader, parse_json, print_notice};

/// The number of rows from which vector columns are detected.
const SAMPLE_ROW_COUNT: usize = 100;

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
    #[command(flatten)]
    columns: ColumnMapping,
    #[command(flatten)]
    connection: ConnectionArgs,
}

/// The rows of one write request.
#[derive(Default)]
struct Batch {
    /// The last row of each id, since a request may not name an id twice.
    rows: Vec<MappedRow>,
    indexes_by_id: HashMap<Value, usize>,
    /// Includes the replaced rows, as does `byte_count`.
    row_count: usize,
    byte_count: usize,
    progress: u64,
}

pub(super) async fn import_rows(args: ImportArgs) -> Result<()> {
    let ImportArgs { namespace, file, batch_size, mut columns, .. } = args;
    let format = args.format.unwrap_or(FileFormat::infer_from_path(&file));
    let source = match format {
        FileFormat::Jsonl => json_lines::open_source(&file),
        FileFormat::Parquet => parquet_reader::open_source(&file, &columns.skipped_columns),
    };
    let mut source = source.with_context(|| format!("cannot read {}", file.display()))?;
    let declared_schema = args.schema_file.as_deref().map(read_schema).transpose()?.or(args.schema);
    if let (Some(schema), Some(metric)) = (&mut source.schema, &args.distance_metric) {
        replace_metric(schema, metric);
    }
    let mut schema = merge_schemas(source.schema, declared_schema);
    let has_missing_vectors = take_missing_vector_marks(&mut schema);
    let client = ApiClient::new(args.connection)?;
    let has_id_type = schema.as_ref().is_some_and(|schema| !schema["id"].is_null());
    let mut sample = Vec::new();
    while sample.len() < SAMPLE_ROW_COUNT
        && sample.last().is_none_or(Result::is_ok)
        && let Some(row) = source.rows.next()
    {
        sample.push(row);
    }
    let mut current_schema = fetch_schema(&client, &namespace).await?;
    let declared_types = list_declared_types(&schema, &current_schema);
    let has_uuids = declared_types.get("id") == Some(&"uuid");
    let text_columns = declared_types.iter().filter(|(_, type_name)| **type_name == "string");
    let mut text_columns = BTreeSet::from_iter(text_columns.map(|(name, _)| name.to_string()));
    let mut options =
        build_write_options(schema, &current_schema, args.distance_metric, &mut columns, &sample)?;
    if args.allow_missing_vectors || has_missing_vectors {
        options["allow_missing_vectors"] = true.into();
    }
    let rows = sample.into_iter().chain(source.rows).map(move |row| {
        let row = row?;
        let number = row.number;
        columns.map_row(row).with_context(|| format!("{} {number}", format.get_row_noun()))
    });

    // The next batch is parsed while the previous one is written.
    let (sender, mut batches) = mpsc::channel(1);
    let reader = std::thread::spawn(move || {
        group_rows(rows, batch_size.as_u64(), has_uuids)
            .try_for_each(|batch| sender.blocking_send(batch))
            .ok()
    });
    let progress_bar = create_progress_bar(source.progress_length)?;
    let mut row_count = 0;
    let mut empty_lists = UntypedEmptyLists::default();
    let mut null_lists = DeferredNullLists::default();
    let describe_progress =
        |row_count| format!("import of {} stopped after {row_count} rows", file.display());
    while let Some(batch) = batches.recv().await {
        let mut batch = batch.with_context(|| describe_progress(row_count))?;
        text_columns.extend(batch.rows.iter_mut().flat_map(|row| row.object_list_names.drain(..)));
        let null_list_columns = batch.rows.iter().flat_map(MappedRow::list_null_lists);
        let mut untyped_columns = &BTreeSet::from_iter(null_list_columns.cloned()) - &text_columns;
        if !untyped_columns.is_empty() {
            let stored_schema = fetch_schema(&client, &namespace)
                .await
                .with_context(|| describe_progress(row_count))?;
            let declared_schema = options.get("schema").cloned();
            let types = list_declared_types(&declared_schema, &stored_schema);
            untyped_columns.retain(|column| !types.contains_key(column.as_str()));
            defer_null_lists(&mut batch.rows, untyped_columns)?;
        }
        batch.rows.iter_mut().for_each(|row| row.quote_empty_lists(&text_columns));
        let mut parts = vec![batch];
        while let Some(mut batch) = parts.pop() {
            if let Err(error) = send_batch(&client, &namespace, &options, &batch).await {
                if is_too_large(&error) && batch.rows.len() > 1 {
                    parts.extend([batch.split_off_half(), batch]);
                    continue;
                }
                let location = batch.locate_error(&error, format.get_row_noun());
                return Err(error.context(location).context(describe_progress(row_count)));
            }
            row_count += batch.row_count;
            let restore = restore_empty_lists(
                &client,
                &namespace,
                &batch.rows,
                has_uuids,
                &text_columns,
                &mut current_schema,
                &mut empty_lists,
            );
            restore.await.with_context(|| describe_progress(row_count))?;
            for row in &mut batch.rows {
                null_lists.record_row(&normalize_id(&row.id, has_uuids), row);
            }
            progress_bar.set_position(batch.progress);
            progress_bar.set_message(format!("{row_count} rows"));
        }
        for patch in null_lists.take_patches(&text_columns) {
            let result = client.send_write(&namespace, patch.to_string().into()).await;
            result.with_context(|| describe_progress(row_count))?;
        }
    }
    ensure!(
        reader.join().is_ok(),
        "the reader of {} panicked after {row_count} rows",
        file.display()
    );
    null_lists.check_empty(format.get_row_noun()).with_context(|| describe_progress(row_count))?;
    if row_count == 0 && has_id_type {
        let build_body = |options: &str| format!(r#"{{{options}"create_namespace":true}}"#);
        send_write(&client, &namespace, &options, build_body).await?;
    }
    progress_bar.finish_and_clear();
    print_notice(format_args!("Imported {row_count} rows into {namespace}."));
    Ok(())
}

/// Upserts the rows of `batch`. A single row that patches have grown beyond one write is restored
/// with patches.
async fn send_batch(
    client: &ApiClient,
    namespace: &str,
    options: &Value,
    batch: &Batch,
) -> Result<()> {
    let result = send_write(client, namespace, options, |options| batch.build_body(options)).await;
    let ([row], true) = (&batch.rows[..], result.as_ref().is_err_and(is_too_large)) else {
        return result;
    };
    let parts = row.split_long_values()?;
    // The upsert erases the stored values, so an invalid patch must fail before it.
    for patch in &parts[1..] {
        validate_patch(client, namespace, options, patch).await?;
    }
    check_document_size(&parts)?;
    let build_body = |options: &str| format!(r#"{{{options}"upsert_rows":[{}]}}"#, parts[0]);
    send_write(client, namespace, options, build_body).await?;
    for patch in &parts[1..] {
        let result = client.send_write(namespace, format!(r#"{{"patch_rows":[{patch}]}}"#).into());
        result
            .await
            .context("the row exceeds one write, and is stored without some of its values")?;
    }
    Ok(())
}

/// Sends `patch` with a condition that no row satisfies. An absent namespace accepts it.
async fn validate_patch(
    client: &ApiClient,
    namespace: &str,
    options: &Value,
    patch: &str,
) -> Result<()> {
    let build_body = |options: &str| {
        format!(r#"{{{options}"patch_condition":["Or",[]],"patch_rows":[{patch}]}}"#)
    };
    match send_write(client, namespace, options, build_body).await {
        Err(error) if is_not_found(&error) => Ok(()),
        result => result,
    }
}

fn is_not_found(error: &anyhow::Error) -> bool {
    get_api_error(error).is_some_and(|error| error.status == StatusCode::NOT_FOUND)
}

/// A node limits the bytes, the number of values and the columns of a request.
fn is_too_large(error: &anyhow::Error) -> bool {
    get_api_error(error).is_some_and(|error| {
        error.status == StatusCode::PAYLOAD_TOO_LARGE || error.message.ends_with(SPLIT_UPSERTS_HINT)
    })
}

/// Sends the body that `build_body` makes of the fields of `options`, each followed by a comma.
async fn send_write(
    client: &ApiClient,
    namespace: &str,
    options: &Value,
    build_body: impl Fn(&str) -> String,
) -> Result<()> {
    let mut options = options.clone();
    loop {
        let fields = options.as_object().into_iter().flatten();
        let fields = String::from_iter(fields.map(|(name, value)| format!("{name:?}:{value},")));
        let Err(error) = client.send_write(namespace, build_body(&fields).into()).await else {
            return Ok(());
        };
        // During an upgrade, the owner can change its release between two requests.
        let message = get_api_error(&error).map_or("", |error| &error.message);
        if !remove_refused_settings(&mut options["schema"], message) {
            return Err(error);
        }
        static WARNING: Once = Once::new();
        WARNING.call_once(|| {
            print_notice(format_args!(
                "warning: the node has an earlier release or format version, so the tokens of `code` and Turkish may differ, and inferred types may become declared ones"
            ));
        });
    }
}

/// Updates `empty_lists` with the written `rows`, and patches the rows of the columns that they typed.
async fn restore_empty_lists(
    client: &ApiClient,
    namespace: &str,
    rows: &[MappedRow],
    has_uuids: bool,
    text_columns: &BTreeSet<String>,
    schema: &mut Value,
    empty_lists: &mut UntypedEmptyLists,
) -> Result<()> {
    let is_untyped = |schema: &Value, column: &str| schema[column]["type"].is_null();
    let mut columns = rows.iter().flat_map(MappedRow::list_empty_lists);
    if empty_lists.is_empty() && !columns.any(|column| is_untyped(schema, column)) {
        return Ok(());
    }
    *schema = fetch_schema(client, namespace).await?;
    for row in rows {
        let id = normalize_id(&row.id, has_uuids);
        empty_lists.remove_row(&id);
        let columns = row.list_empty_lists().filter(|column| is_untyped(schema, column));
        columns.for_each(|column| empty_lists.add_value(column, id.clone()));
    }
    for patch in empty_lists.take_patches(schema, text_columns) {
        client.send_write(namespace, patch.to_string().into()).await?;
    }
    Ok(())
}

fn read_schema(path: &Path) -> Result<Value> {
    let read_json =
        || anyhow::Ok(parse_json(std::fs::read_to_string(path)?.trim_start_matches('\u{feff}'))?);
    read_json().with_context(|| format!("cannot read a schema from {}", path.display()))
}

/// Returns null if the namespace does not exist.
async fn fetch_schema(client: &ApiClient, namespace: &str) -> Result<Value> {
    match client.get_metadata(namespace).await {
        Ok(mut metadata) => Ok(metadata["schema"].take()),
        Err(error) if is_not_found(&error) => Ok(Value::Null),
        Err(error) => Err(error),
    }
}

/// Returns the fields that precede the rows in each request. They declare
/// the vector columns of `sample`, which are also added to `columns`.
fn build_write_options(
    mut schema: Option<Value>,
    current_schema: &Value,
    distance_metric: Option<String>,
    columns: &mut ColumnMapping,
    sample: &[Result<SourceRow>],
) -> Result<Value> {
    let declared_types = list_declared_types(&schema, current_schema);
    let declared_metric = iter_attributes(&schema, current_schema)
        .find_map(|(_, attribute)| attribute["ann"]["distance_metric"].as_str());
    let metric = json!(distance_metric.as_deref().or(declared_metric).unwrap_or("cosine_distance"));
    for (name, dimension_count) in
        columns.detect_vector_columns(sample.iter().flatten(), &declared_types)?
    {
        let vector_type = format!("[{dimension_count}]f32");
        print_notice(format_args!(
            "Column {name:?} is imported as {vector_type}; --schema can declare another type."
        ));
        let attributes = schema.get_or_insert(json!({})).as_object_mut();
        let attributes = attributes.context("the schema is not a JSON object")?;
        attributes.insert(name, json!({"type": vector_type, "ann": true}));
    }
    let fields = [("schema", schema), ("distance_metric", Some(metric))];
    Ok(fields.into_iter().filter_map(|(name, value)| Some((name, value?))).collect())
}

fn iter_attributes<'a>(
    schema: &'a Option<Value>,
    current_schema: &'a Value,
) -> impl Iterator<Item = (&'a String, &'a Value)> {
    schema.iter().chain([current_schema]).filter_map(Value::as_object).flatten()
}

fn list_declared_types<'a>(
    schema: &'a Option<Value>,
    current_schema: &'a Value,
) -> BTreeMap<&'a str, &'a str> {
    let types = iter_attributes(schema, current_schema).filter_map(|(name, attribute)| {
        Some((name.as_str(), attribute.as_str().or(attribute["type"].as_str())?))
    });
    types.collect()
}

/// Returns one value for all spellings of `id`.
fn normalize_id(id: &Value, is_uuid: bool) -> Value {
    match id {
        Value::String(text) if is_uuid && let Ok(uuid) = uuid::Uuid::parse_str(text) => {
            uuid.to_string().into()
        }
        Value::Number(_)
            if id.is_f64()
                && let Some(number) = id.as_f64()
                && number as u64 as f64 == number =>
        {
            (number as u64).into()
        }
        _ => id.clone(),
    }
}

fn get_api_error(error: &anyhow::Error) -> Option<&ApiError> {
    error.downcast_ref()
}

/// The rows before an invalid one are returned before its error.
fn group_rows(
    rows: impl Iterator<Item = Result<MappedRow>>,
    batch_bytes: u64,
    has_uuids: bool,
) -> impl Iterator<Item = Result<Batch>> {
    let mut rows = rows.peekable();
    std::iter::from_fn(move || {
        Some(rows.next()?.map(|first_row| {
            let mut batch = Batch::default();
            batch.add_row(first_row, has_uuids);
            while let Some(Ok(row)) = rows
                .next_if(|row| row.as_ref().is_ok_and(|row| batch.can_add_row(row, batch_bytes)))
            {
                batch.add_row(row, has_uuids);
            }
            batch
        }))
    })
}

impl Batch {
    fn can_add_row(&self, row: &MappedRow, batch_bytes: u64) -> bool {
        ((self.byte_count + row.json.len()) as u64) < batch_bytes
    }

    fn add_row(&mut self, row: MappedRow, has_uuids: bool) {
        self.row_count += 1;
        self.byte_count += row.json.len() + 1;
        self.progress = row.progress;
        let index =
            *self.indexes_by_id.entry(normalize_id(&row.id, has_uuids)).or_insert(self.rows.len());
        match self.rows.get_mut(index) {
            Some(previous_row) => *previous_row = row,
            None => self.rows.push(row),
        }
    }

    fn split_off_half(&mut self) -> Self {
        let rows = self.rows.split_off(self.rows.len() / 2);
        let row_count = std::mem::replace(&mut self.row_count, self.rows.len()) - self.rows.len();
        Self { rows, row_count, progress: self.progress, ..Self::default() }
    }

    fn build_body(&self, options: &str) -> String {
        let rows = Vec::from_iter(self.rows.iter().map(|row| row.json.as_str()));
        format!(r#"{{{options}"upsert_rows":[{}]}}"#, rows.join(","))
    }

    /// Names the row that the API's message refers to, by index or by id, or else the whole batch.
    fn locate_error(&self, error: &anyhow::Error, row_noun: &str) -> String {
        let message = get_api_error(error).map_or("", |error| &error.message);
        let find_by_index = || {
            let (index, _) = message.strip_prefix("upsert_rows[")?.split_once(']')?;
            self.rows.get(index.parse::<usize>().ok()?)
        };
        let find_by_id = || {
            let names_id = |id: &Value| {
                let prefixes = [
                    format!("upsert of id {id}:"),
                    format!("upsert: id is {id},"),
                    format!("id is {id},"),
                ];
                prefixes.iter().any(|prefix| message.starts_with(prefix))
            };
            self.rows.iter().find(|row| names_id(&row.id))
        };
        let rows = find_by_index().or_else(find_by_id).map_or(&self.rows[..], std::slice::from_ref);
        let numbers = rows.iter().map(|row| row.number);
        match (numbers.clone().min().unwrap_or(0), numbers.max().unwrap_or(0)) {
            (first, last) if first == last => format!("{row_noun} {first}"),
            (first, last) => format!("{row_noun}s {first} to {last}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_is_split_after_a_400_only_if_its_columns_are_too_large() {
        let is_split =
            |message| is_too_large(&ApiError { status: StatusCode::BAD_REQUEST, message }.into());
        assert!(is_split(format!("the columns exceed 1073741824 bytes; {SPLIT_UPSERTS_HINT}")));
        assert!(!is_split("id is -1, expected an unsigned integer".into()));
    }
}
