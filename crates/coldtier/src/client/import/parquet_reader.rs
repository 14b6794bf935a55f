//! Reading Parquet rows.

use std::collections::BTreeMap;
use std::fs::File;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use parquet::basic::{ConvertedType, LogicalType};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::schema::types::ColumnDescPtr;
use serde_json::Value;

use super::parquet_columns::{ColumnCursor, open_cursor};
use super::parquet_records::{Node, Shape, build_nodes};
use super::parquet_scalars::{get_attribute_type, is_binary};
use super::parquet_values::append_cells;
use super::read_options::ReadOptions;
use super::row::{ColumnType, Rows, SourceRow};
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

/// Returns what the schema of `file` says about each column.
pub(super) fn read_column_types(
    file: &File,
    options: &ReadOptions,
) -> Result<BTreeMap<String, ColumnType>> {
    let reader = SerializedFileReader::new(file.try_clone()?)?;
    let schema = reader.metadata().file_metadata().schema_descr();
    let (mut fields, mut types) = (build_nodes(schema.root_schema())?, BTreeMap::new());
    while let Some((name, node)) = fields.pop() {
        match node.shape {
            _ if options.is_skipped(&name) => {}
            Shape::Struct(members) if options.get_declared_type(&name).is_none() => {
                fields
                    .extend(members.into_iter().map(|(key, node)| (format!("{name}.{key}"), node)));
            }
            _ => {
                let mut leaves = Vec::new();
                append_leaves(&mut leaves, &name, &node, options);
                let leaves = || leaves.iter().map(|index| &schema.columns()[*index]);
                ensure!(
                    leaves().all(|column| column.converted_type() != ConvertedType::INTERVAL),
                    "column {name:?} has the type INTERVAL; cast it to text, or add --skip-column"
                );
                let has_base64 = leaves().any(is_binary) && !options.decodes_text(&name);
                let list_type = get_list_type(&node, schema.columns());
                types.insert(name, ColumnType { list_type, has_base64 });
            }
        }
    }
    Ok(types)
}

/// Appends the indexes of the leaf columns of `node` that are not skipped.
fn append_leaves(leaves: &mut Vec<usize>, path: &str, node: &Node, options: &ReadOptions) {
    match &node.shape {
        Shape::Scalar => leaves.push(node.columns.start),
        Shape::List { is_map: true, .. } => leaves.extend(node.columns.clone()),
        Shape::List { element, .. } => append_leaves(leaves, path, element, options),
        Shape::Struct(members) => {
            for (key, member) in members {
                let path = format!("{path}.{key}");
                if !options.is_skipped(&path) {
                    append_leaves(leaves, &path, member, options);
                }
            }
        }
    }
}

fn get_list_type(node: &Node, columns: &[ColumnDescPtr]) -> Option<String> {
    let Shape::List { element, is_map: false, .. } = &node.shape else { return None };
    match element.shape {
        Shape::Scalar => {
            let column = &columns[element.columns.start];
            let has_type = column.logical_type_ref() != Some(&LogicalType::Unknown);
            has_type.then(|| format!("[]{}", get_attribute_type(column)))
        }
        Shape::Struct(_) | Shape::List { is_map: true, .. } => Some("string".into()),
        Shape::List { .. } => None,
    }
}

pub(super) fn read_file(file: File, options: Arc<ReadOptions>) -> Result<Rows> {
    let file = SerializedFileReader::new(file)?;
    let metadata = file.metadata().file_metadata();
    let row_count = u64::try_from(metadata.num_rows()).context("its row count is negative")?;
    let nodes = build_nodes(metadata.schema())?.into_iter();
    let nodes = nodes.filter(|(name, _)| !options.is_skipped(name));
    let fields =
        nodes.map(|(name, node)| FieldReader { name, node, cursors: Vec::new() }).collect();
    let mut reader = RowReader { file, options, fields, next_group_index: 0, unread_row_count: 0 };
    let mut read_row = move |number| {
        let row = reader.read_row(number)?;
        ensure!(
            row.is_some() || number > row_count,
            "the file ends, but declares {row_count} rows"
        );
        Ok(row)
    };
    Ok(Box::new((1..).map_while(move |number| {
        let row = catch_unwind(AssertUnwindSafe(|| read_row(number)))
            .unwrap_or_else(|_| Err(anyhow!("the file is damaged, or has an unsupported type")));
        row.with_context(|| format!("row {number}")).transpose()
    })))
}

/// A top-level field, with the cursors of its columns in the current row group.
struct FieldReader {
    name: String,
    node: Node,
    cursors: Vec<Box<dyn ColumnCursor>>,
}

struct RowReader {
    file: SerializedFileReader<File>,
    options: Arc<ReadOptions>,
    fields: Vec<FieldReader>,
    next_group_index: usize,
    /// In the current row group.
    unread_row_count: u64,
}

impl RowReader {
    fn read_row(&mut self, number: u64) -> Result<Option<SourceRow>> {
        while self.unread_row_count == 0 {
            for cursor in self.fields.iter_mut().flat_map(|field| &mut field.cursors) {
                ensure!(
                    cursor.peek_levels()?.is_none(),
                    "the file is damaged: a column has more rows than its row group declares"
                );
            }
            if self.next_group_index == self.file.num_row_groups() {
                return Ok(None);
            }
            self.open_row_group()?;
        }
        self.unread_row_count -= 1;
        let mut cells = Vec::new();
        for FieldReader { name, node, cursors } in &mut self.fields {
            append_cells(&mut cells, name.clone(), node.read_value(cursors)?, &self.options)?;
        }
        Ok(Some(SourceRow { number, cells }))
    }

    fn open_row_group(&mut self) -> Result<()> {
        let row_group = self.file.get_row_group(self.next_group_index)?;
        self.next_group_index += 1;
        self.unread_row_count = u64::try_from(row_group.metadata().num_rows())
            .context("the row count of its row group is negative")?;
        for FieldReader { node, cursors, .. } in &mut self.fields {
            // The column chunks of an empty row group may have no valid offsets.
            let columns = node.columns.clone().filter(|_| self.unread_row_count > 0);
            *cursors =
                columns.map(|index| open_cursor(&*row_group, index)).collect::<Result<_>>()?;
        }
        Ok(())
    }
}
