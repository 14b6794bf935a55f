//! Builds segments.
//!
//! Added documents are staged uncompressed. [`SegmentBuilder::finish`] clusters the vectors, makes
//! one pass over the rows in cluster order that writes them and inverts them into sorted runs, and
//! merges the runs of each field. Staged rows and runs spill to files, so memory grows only by a
//! few integers per row.

mod dictionary;
mod fields;
mod invert;
mod output;
mod rows;
mod scratch_file;
mod spill;
mod staging;
mod term_table;
mod vectors;

use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;

use self::fields::write_field;
use self::invert::FieldSource;
use self::output::DataWriter;
use self::rows::RowWriter;
pub use self::scratch_file::ScratchFile;
use self::spill::SpillBuffer;
use self::staging::StagedRows;
use self::vectors::VectorColumn;
use super::compression::SymbolTable;
use super::field::EMPTY_FIELD;
use super::postings::END_ORDINAL;
use super::reader::collect_attribute_ids;
use super::root::{Root, needs_value_field};
use super::row::{Row, RowEncoder};
use crate::model::{
    Attribute, AttributeId, Document, Id, IndexError, Result, ScalarType, Schema, ValueType,
};

/// The result of [`SegmentBuilder::finish`].
#[derive(Clone, Debug)]
pub struct BuiltSegment {
    /// The encoded root.
    pub root: Bytes,
    /// The number of bytes written.
    pub data_length: u64,
    /// The ordinal of each document, in the order in which they were added.
    pub ordinals: Vec<u32>,
}

/// Builds a segment from documents with distinct ids. The output depends only on the schema and
/// the sequence of documents.
pub struct SegmentBuilder {
    schema: Arc<Schema>,
    scratch_directory: Option<PathBuf>,
    /// For each attribute of the schema, whether some document has it.
    has_values: BTreeMap<AttributeId, bool>,
    id_type: Option<ScalarType>,
    rows: StagedRows,
    encoder: RowEncoder<'static>,
    /// In ascending order of attribute id. The first that is not empty orders the rows.
    vector_columns: Vec<VectorColumn>,
}

impl SegmentBuilder {
    /// Creates a builder. Without a `scratch_directory`, it keeps all documents in memory.
    pub fn new(schema: Arc<Schema>, scratch_directory: Option<PathBuf>) -> Self {
        let create_column = |attribute: &Attribute| match attribute.value_type {
            ValueType::Vector(vector_type) => Some(VectorColumn::new(attribute.id, vector_type)),
            _ => None,
        };
        let mut vector_columns: Vec<_> =
            schema.attributes.values().filter_map(create_column).collect();
        vector_columns.sort_unstable_by_key(|column| column.attribute_id);
        Self {
            has_values: collect_attribute_ids(&schema).into_iter().map(|id| (id, false)).collect(),
            id_type: schema.id_type,
            rows: StagedRows::new(scratch_directory.clone()),
            encoder: RowEncoder::default(),
            vector_columns,
            schema,
            scratch_directory,
        }
    }

    /// Adds a document, without the attributes that the schema lacks.
    pub fn add(&mut self, document: &Document) -> Result<()> {
        self.check_id(&document.id)?;
        self.vector_columns.iter().try_for_each(|column| column.check_type(document))?;
        let attributes =
            document.attributes.iter().filter(|(id, _)| self.has_values.contains_key(id));
        let mut row = Vec::with_capacity(self.rows.get_mean_size() * 5 / 4);
        self.encoder.write_row(&mut row, &document.id, attributes);
        let (row_index, row_offset) = (self.rows.get_row_count(), self.rows.append(&row)?);
        let row = Row { bytes: row.into(), symbols: &SymbolTable::default() };
        for column in &mut self.vector_columns {
            column.add(&row, row_index, row_offset)?;
        }
        for (id, _) in &document.attributes {
            self.has_values.entry(*id).and_modify(|has_values| *has_values = true);
        }
        Ok(())
    }

    /// Returns a length that the data of the added documents seldom exceeds.
    pub fn estimate_data_length(&self) -> usize {
        self.rows.get_size(0..self.rows.get_row_count()) as usize * 5 / 4
    }

    /// Writes the data to `output`.
    pub fn finish(self, output: &mut dyn Write) -> Result<BuiltSegment> {
        let mut output = DataWriter::new(output);
        let mut vector_columns = self.vector_columns.iter().filter(|column| !column.is_empty());
        let first_column = vector_columns.next();
        let clustered = first_column.map(|column| column.cluster(&self.rows)).transpose()?;
        let order = match &clustered {
            Some(clustered) => clustered.compute_row_order(self.rows.get_row_count()),
            None => (0..self.rows.get_row_count()).collect(),
        };
        let ordinals = invert_permutation(&order);
        let mut root = self.write_rows_and_fields(&mut output, &order)?;
        if let Some((column, clustered)) = first_column.zip(clustered) {
            let section = clustered.write(&mut output, None)?;
            root.attributes.entry(column.attribute_id).or_default().vector = Some(section);
        }
        for column in vector_columns {
            let section = column.cluster(&self.rows)?.write(&mut output, Some(&ordinals))?;
            root.attributes.entry(column.attribute_id).or_default().vector = Some(section);
        }
        self.rows.spill.verify_checksum()?;
        output.flush()?;
        root.data_length = output.get_offset();
        Ok(BuiltSegment { root: root.encode()?, data_length: root.data_length, ordinals })
    }

    fn check_id(&mut self, id: &Id) -> Result<()> {
        let id_type = match id {
            Id::Uint(_) => ScalarType::Uint,
            Id::String(_) => ScalarType::String,
            Id::Uuid(_) => ScalarType::Uuid,
        };
        let expected_type = *self.id_type.get_or_insert(id_type);
        if id_type != expected_type {
            return Err(IndexError::InvalidRequest(format!(
                "id {id:?} has type {id_type:?}, expected {expected_type:?}"
            )));
        }
        if self.rows.get_row_count() == END_ORDINAL - 1 {
            return Err(IndexError::InvalidRequest(format!(
                "id {id:?} exceeds the limit of {} rows in a segment",
                self.rows.get_row_count()
            )));
        }
        Ok(())
    }

    /// Returns the fields in stored order. The value fields are last, so that a filter shares a
    /// request with the vector codes that follow them.
    fn list_fields(&self) -> Vec<FieldSource<'_>> {
        let attributes = self.schema.attributes.values().filter(|a| self.has_values[&a.id]);
        let values =
            attributes.clone().filter(|a| needs_value_field(a)).map(|a| match a.value_type {
                ValueType::Array(_) => FieldSource::Array(a.id),
                _ => FieldSource::Scalar(a.id),
            });
        let texts = attributes.filter_map(|a| Some(FieldSource::Text(a.id, a.full_text.as_ref()?)));
        texts.chain([FieldSource::Id]).chain(values).collect()
    }

    fn write_rows_and_fields(&self, output: &mut DataWriter, order: &[u32]) -> Result<Root> {
        let fields = self.list_fields();
        let mut spill = SpillBuffer::new(self.scratch_directory.clone());
        let (rows, runs_by_field) =
            RowWriter::new(&self.rows, order, &fields)?.write(output, &mut spill)?;
        let stored_ids = self.has_values.iter().filter(|(_, has_values)| **has_values);
        let mut root = Root {
            data_length: 0,
            rows,
            id_type: self.id_type.unwrap_or(ScalarType::Uint),
            ids: EMPTY_FIELD.clone(),
            attributes: stored_ids.map(|(&id, _)| (id, Box::default())).collect(),
        };
        for (source, runs) in fields.into_iter().zip(runs_by_field) {
            let field = write_field(output, source, &spill, &runs, self.rows.get_row_count())?;
            match source {
                FieldSource::Id => root.ids = field,
                FieldSource::Scalar(id) | FieldSource::Array(id) => {
                    root.attributes.entry(id).or_default().values = Some(field);
                }
                FieldSource::Text(id, options) => {
                    root.attributes.entry(id).or_default().text = Some((options.clone(), field));
                }
            }
        }
        spill.verify_checksum()?;
        Ok(root)
    }
}

fn invert_permutation(permutation: &[u32]) -> Vec<u32> {
    let mut inverse = vec![0; permutation.len()];
    (0..).zip(permutation).for_each(|(index, &value)| inverse[value as usize] = index);
    inverse
}
