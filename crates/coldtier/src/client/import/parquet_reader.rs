//! Reading Parquet rows.

use std::fs::File;
use std::panic::{AssertUnwindSafe, catch_unwind};

use anyhow::{Context, Result, anyhow, ensure};
use parquet::basic::ConvertedType;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::{Field, Row};
use parquet::schema::types::Type;
use serde_json::Value;

use super::parquet_values::convert_cell;
use super::row::{Cell, Rows, SourceRow};
use crate::client::format::SCHEMA_METADATA_KEY;
use crate::client::parquet_checksum::{
    CHECKSUM_METADATA_KEY, WRITER_NAME, verify_checksum, verify_checksum_is_absent,
};

/// Verifies the checksum of an export, and returns its schema.
pub(super) fn read_schema(file: &File, skipped_columns: &[String]) -> Result<Option<Value>> {
    let reader = SerializedFileReader::new(file.try_clone()?)?;
    let metadata = reader.metadata().file_metadata();
    let find_value = |key| {
        let mut entries = metadata.key_value_metadata().into_iter().flatten();
        entries.find(|entry| entry.key == key)?.value.as_deref()
    };
    // Another program may have copied the metadata of an export to a file of its own.
    let is_export = metadata.created_by().is_some_and(|name| name.starts_with(WRITER_NAME));
    let verification = match find_value(CHECKSUM_METADATA_KEY) {
        Some(checksum) if is_export => verify_checksum(file.try_clone()?, checksum),
        Some(_) => Ok(()),
        None => verify_checksum_is_absent(file),
    };
    verification.context("the file is damaged")?;
    let mut schema: Option<Value> = (find_value(SCHEMA_METADATA_KEY).map(serde_json::from_str))
        .transpose()
        .with_context(|| format!("metadata {SCHEMA_METADATA_KEY} is not JSON"))?;
    if let Some(Value::Object(attributes)) = &mut schema {
        attributes.retain(|name, _| !skipped_columns.contains(name));
    }
    Ok(schema)
}

pub(super) fn read_file(file: File, skipped_columns: Vec<String>) -> Result<Rows> {
    let reader = SerializedFileReader::new(file)?;
    let metadata = reader.metadata().file_metadata();
    let row_count = u64::try_from(metadata.num_rows()).context("its row count is negative")?;
    for column in metadata.schema_descr().columns() {
        let name = &column.path().parts()[0];
        ensure!(
            column.converted_type() != ConvertedType::INTERVAL || skipped_columns.contains(name),
            "column {name:?} has the type INTERVAL; cast it to text, or add --skip-column"
        );
    }
    let mut fields = metadata.schema().get_fields().to_vec();
    fields.retain(|field| skipped_columns.iter().all(|name| name != field.name()));
    let row_type =
        Type::group_type_builder(metadata.schema().name()).with_fields(fields).build()?;
    let mut reader = reader.into_iter().project(Some(row_type.clone()))?;
    let mut read_row = move |number| {
        let Some(row) = reader.next().transpose()? else {
            ensure!(number > row_count, "the file ends, but declares {row_count} rows");
            return Ok(None);
        };
        let mut cells = Vec::new();
        append_cells(&mut cells, "", &row, &row_type, &skipped_columns)?;
        Ok(Some(SourceRow { number, cells }))
    };
    Ok(Box::new((1..).map_while(move |number| {
        let row = catch_unwind(AssertUnwindSafe(|| read_row(number)))
            .unwrap_or_else(|_| Err(anyhow!("the file is damaged, or has an unsupported type")));
        row.with_context(|| format!("row {number}")).transpose()
    })))
}

/// Appends the fields of `row` and of its structs, with `prefix` before their names.
fn append_cells(
    cells: &mut Vec<(String, Cell)>,
    prefix: &str,
    row: &Row,
    row_type: &Type,
    skipped_columns: &[String],
) -> Result<()> {
    for ((name, field), field_type) in row.get_column_iter().zip(row_type.get_fields()) {
        let name = format!("{prefix}{name}");
        match field {
            _ if skipped_columns.contains(&name) => {}
            Field::Group(row) => {
                append_cells(cells, &format!("{name}."), row, field_type, skipped_columns)?
            }
            _ => {
                let cell =
                    convert_cell(field, field_type).with_context(|| format!("column {name:?}"))?;
                cells.push((name, cell));
            }
        }
    }
    Ok(())
}
