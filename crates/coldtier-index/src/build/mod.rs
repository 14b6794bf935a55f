//! Builds segments.
//!
//! Added documents are staged uncompressed. [`SegmentBuilder::write_segment`] clusters the vectors, makes
//! one pass over the rows in cluster order that writes them and inverts them into sorted runs, and
//! merges the runs of each field. Staged rows and runs spill to files, so memory grows only by a
//! few integers per row.

mod buckets;
mod compact_document;
mod dictionary;
mod fields;
mod invert;
mod long_keys;
mod optional_indexes;
mod output;
mod packed_rows;
mod patterns;
mod row_encoding;
mod rows;
mod run;
mod scratch_file;
mod scratch_throughput;
mod scratch_timeout;
mod spill;
mod staging;
mod term_table;
mod threads;
mod vectors;

use std::borrow::Borrow;
use std::collections::BTreeMap;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;

pub use self::compact_document::CompactDocument;
use self::compact_document::{EncodedArray, write_compact_row};
use self::fields::write_field;
use self::invert::FieldSource;
use self::optional_indexes::OPTIONAL_FIELD_SIZE_DIVISOR;
use self::output::DataWriter;
pub use self::packed_rows::{PackedRows, RowPacker};
use self::patterns::DistinctValues;
pub(crate) use self::row_encoding::{write_row, write_value};
use self::rows::RowWriter;
use self::scratch_file::ScratchFile;
use self::spill::SpillBuffer;
use self::staging::StagedRows;
use self::threads::run_on_private_pool;
use self::vectors::{ClusteredColumn, VectorColumn};
use crate::format::FormatVersion;
use crate::model::{
    Attribute, AttributeId, Document, Id, IndexError, Result, ScalarType, Schema, Value, ValueType,
};
use crate::segment::field::EMPTY_FIELD;
use crate::segment::postings::END_ORDINAL;
use crate::segment::root::{Root, VectorSection, needs_value_field};
use crate::segment::root_stub::create_stub;
use crate::segment::row::Row;
use crate::segment::token_pairs::CommonTokens;
use crate::vector::invert_permutation;

/// A smaller build stays on the calling thread.
const PARALLEL_ROW_COUNT_MIN: u32 = 2048;
const ROWS_PER_THREAD_MIN: u32 = 1024;

/// The result of [`SegmentBuilder::write_segment`].
#[derive(Clone, Debug)]
pub struct BuiltSegment {
    /// The encoded root, or its stub.
    pub root: Bytes,
    /// The number of bytes written.
    pub data_length: u64,
    /// The ordinal of each document, in the order in which they were added.
    pub ordinals: Vec<u32>,
}

/// Builds a segment from documents with distinct ids. The output depends only on the schema, the
/// format version and the sequence of documents.
pub struct SegmentBuilder {
    schema: Arc<Schema>,
    version: FormatVersion,
    scratch_directory: Option<spill::ScratchDirectory>,
    root_bytes_max: u64,
    may_be_provisional: bool,
    /// For each attribute of the schema.
    value_totals: BTreeMap<AttributeId, ValueTotals>,
    /// For each `glob` or `regex` attribute.
    distinct_values: BTreeMap<AttributeId, DistinctValues>,
    id_type: Option<ScalarType>,
    rows: StagedRows,
    /// In ascending order of attribute id. The first that is not empty orders the rows.
    vector_columns: Vec<VectorColumn>,
}

/// The documents that have an attribute, and the logical size of their values.
#[derive(Clone, Copy, Default)]
struct ValueTotals {
    row_count: u64,
    byte_count: u64,
}

impl SegmentBuilder {
    /// Creates a builder. Without a `scratch_directory`, it keeps all documents in memory.
    pub fn new(
        schema: Arc<Schema>,
        version: FormatVersion,
        scratch_directory: Option<PathBuf>,
    ) -> Self {
        let is_encrypted = schema.encryption.is_some();
        let scratch_directory = scratch_directory.map(|path| spill::ScratchDirectory {
            path,
            is_encrypted,
            wait_budget: Arc::default(),
        });
        let create_column = |attribute: &Attribute| match attribute.value_type {
            ValueType::Vector(vector_type) => Some(VectorColumn::new(attribute.id, vector_type)),
            _ => None,
        };
        let mut vector_columns: Vec<_> =
            schema.attributes.values().filter_map(create_column).collect();
        vector_columns.sort_unstable_by_key(|column| column.attribute_id);
        Self {
            value_totals: schema.attributes.values().map(|a| (a.id, Default::default())).collect(),
            distinct_values: (schema.attributes.values().filter(|a| a.has_pattern_setting()))
                .map(|a| (a.id, Default::default()))
                .collect(),
            id_type: schema.id_type,
            rows: StagedRows::new(scratch_directory.clone()),
            vector_columns,
            schema,
            version: version.get_segment_version(),
            scratch_directory,
            root_bytes_max: u64::MAX,
            may_be_provisional: false,
        }
    }

    /// Reports whether the output must be encrypted before it is stored.
    pub fn requires_encryption(&self) -> bool {
        self.schema.encryption.is_some()
    }

    /// Creates a builder in memory, with room for documents of about `byte_count` bytes.
    pub fn with_capacity(schema: Arc<Schema>, version: FormatVersion, byte_count: usize) -> Self {
        let mut builder = Self::new(schema, version, None);
        builder.rows.reserve_bytes(byte_count);
        builder
    }

    /// Leaves the strings uncompressed if the rows have at most `byte_count` bytes. Training a
    /// compressor takes as long as building 40 rows.
    pub fn skip_compression_up_to(&mut self, byte_count: u64) {
        self.rows.uncompressed_size_max = byte_count;
    }

    /// Stores a root above `byte_count` bytes in the data, and returns its stub instead. That takes
    /// format version 4, and costs a cold read one more round.
    pub fn limit_root_size(&mut self, byte_count: u64) {
        self.root_bytes_max = byte_count;
    }

    /// Lets a large vector column omit the slowest half of its build, at the cost of searches that scan
    /// all codes. That takes format version 4. See [`crate::segment::Segment::is_provisional`].
    pub fn allow_provisional_output(&mut self, is_allowed: bool) {
        self.may_be_provisional = is_allowed && self.version >= FormatVersion::V4;
    }

    /// Adds a document, without the attributes that the schema lacks.
    pub fn add_document(&mut self, document: &Document) -> Result<()> {
        self.add_values(document, &BTreeMap::new())
    }

    /// Like [`Self::add_document`]. The schema must have the long arrays of `document`.
    pub fn add_compact_document(&mut self, document: &CompactDocument) -> Result<()> {
        self.add_values(&document.document, &document.long_arrays)
    }

    fn add_values(
        &mut self,
        document: &Document,
        long_arrays: &BTreeMap<AttributeId, EncodedArray>,
    ) -> Result<()> {
        let id_type = match document.id {
            Id::Uint(_) => ScalarType::Uint,
            Id::String(_) => ScalarType::String,
            Id::Uuid(_) => ScalarType::Uuid,
        };
        self.check_ids(id_type, 1)?;
        self.vector_columns.iter().try_for_each(|column| column.check_type(document))?;
        let attributes =
            document.attributes.iter().filter(|(id, _)| self.value_totals.contains_key(id));
        let mut row = Vec::with_capacity(self.rows.get_mean_size() * 5 / 4);
        write_compact_row(&mut row, &document.id, attributes, long_arrays);
        let (row_index, row_offset) = (self.rows.get_row_count(), self.rows.append_row(&row)?);
        let row = Row::from_uncompressed(row.into());
        for column in &mut self.vector_columns {
            column.add_row(&row, row_index, row_offset)?;
        }
        for (id, value) in &document.attributes {
            self.record_value(*id, value.get_logical_size(), value.get_elements().iter());
        }
        for (id, array) in long_arrays {
            self.record_value(*id, array.logical_size, array.iter_elements());
        }
        Ok(())
    }

    fn record_value(
        &mut self,
        id: AttributeId,
        logical_size: usize,
        elements: impl Iterator<Item: Borrow<Value>>,
    ) {
        if let Some(totals) = self.value_totals.get_mut(&id) {
            totals.row_count += 1;
            totals.byte_count += logical_size as u64;
        }
        self.distinct_values.entry(id).and_modify(|distinct| distinct.add_value(elements));
    }

    /// Adds the documents of `batch`, a builder with the same schema, without copying them. A large
    /// build stages its batches on several threads this way.
    pub fn add_batch(&mut self, batch: Self) -> Result<()> {
        let Some(id_type) = batch.id_type else { return Ok(()) };
        self.check_ids(id_type, batch.rows.get_row_count())?;
        let (row_index, row_offset) =
            (self.rows.get_row_count(), self.rows.append_rows(batch.rows));
        for (column, other) in self.vector_columns.iter_mut().zip(&batch.vector_columns) {
            column.append_column(other, row_index, row_offset);
        }
        for (totals, other) in self.value_totals.values_mut().zip(batch.value_totals.values()) {
            totals.row_count += other.row_count;
            totals.byte_count += other.byte_count;
        }
        for (distinct, other) in
            self.distinct_values.values_mut().zip(batch.distinct_values.into_values())
        {
            distinct.sampled_hashes.extend(other.sampled_hashes);
        }
        Ok(())
    }

    /// Returns the number of added documents.
    pub fn get_row_count(&self) -> u32 {
        self.rows.get_row_count()
    }

    /// Returns the size of the added documents as uncompressed rows.
    pub fn get_staged_size(&self) -> u64 {
        self.rows.get_total_size()
    }

    /// Returns a length that the data of the added documents seldom exceeds.
    pub fn estimate_data_length(&self) -> usize {
        self.rows.get_total_size() as usize * 5 / 4
    }

    /// Returns about the length of the attributes' columns. Each has an element for every row, so
    /// those of sparse attributes can far exceed [`Self::estimate_data_length`].
    pub fn estimate_column_length(&self) -> u64 {
        let estimate_bit_width = |attribute: &Attribute| {
            let ValueTotals { row_count, byte_count } = self.value_totals[&attribute.id];
            let rank_width = u32::from(needs_value_field(attribute)) * (row_count.ilog2() + 1);
            let length_width = (byte_count / row_count + 1).ilog2() + 1;
            u64::from(rank_width + u32::from(attribute.full_text.is_some()) * length_width)
        };
        let row_width: u64 = self.iter_stored_attributes().map(estimate_bit_width).sum();
        row_width * u64::from(self.rows.get_row_count()) / 8
    }

    /// Writes the data to `output`.
    pub fn write_segment(self, output: &mut (dyn Write + Send)) -> Result<BuiltSegment> {
        let row_count = self.rows.get_row_count();
        let mut build = move || self.write_data(DataWriter::new(output));
        if row_count < PARALLEL_ROW_COUNT_MIN || rayon::current_num_threads() == 1 {
            return build();
        }
        let thread_count = (row_count / ROWS_PER_THREAD_MIN) as usize;
        run_on_private_pool(thread_count.min(rayon::current_num_threads()), build)
    }

    fn write_data(&self, mut output: DataWriter) -> Result<BuiltSegment> {
        let first_column = self.vector_columns.iter().find(|column| !column.is_empty());
        let clustered = first_column
            .map(|column| column.cluster_vectors(&self.rows, self.version, self.may_be_provisional))
            .transpose()?;
        let is_provisional = clustered.as_ref().is_some_and(ClusteredColumn::is_provisional);
        let order = match &clustered {
            Some(clustered) => clustered.compute_row_order(self.rows.get_row_count()),
            None => (0..self.rows.get_row_count()).collect(),
        };
        // Without vectors, the order is its own inverse.
        let ordinals = clustered.is_some().then(|| invert_permutation(&order));
        let mut indexes = SpillBuffer::new(self.scratch_directory.clone());
        let mut write_rows = || self.write_rows_and_fields(&mut output, &order);
        let write_indexes = || {
            self.write_vector_indexes(&mut indexes, clustered, ordinals.as_ref().unwrap_or(&order))
        };
        // Each fills the cores while the other is serial or waits for an upload.
        let (root, sections) = match self.rows.get_row_count() {
            ..PARALLEL_ROW_COUNT_MIN => (write_rows(), write_indexes()),
            _ => rayon::join(write_rows, write_indexes),
        };
        let mut root = root?;
        root.is_provisional = is_provisional;
        root.record_integer_types(&self.schema);
        for (attribute_id, mut section) in sections? {
            section.start += output.get_offset();
            root.attributes.entry(attribute_id).or_default().vector = Some(section);
        }
        indexes.copy_to(&mut output)?;
        root.data_length = output.get_offset();
        let mut encoded_root = root.encode_root();
        if self.version >= FormatVersion::V4 && encoded_root.len() as u64 > self.root_bytes_max {
            output.write_all(&encoded_root)?;
            encoded_root = create_stub(root, encoded_root.len() as u64)?;
        }
        output.flush()?;
        let ordinals = ordinals.unwrap_or(order);
        Ok(BuiltSegment { root: encoded_root, data_length: output.get_offset(), ordinals })
    }

    /// `first_clustered` is the first column that is not empty.
    fn write_vector_indexes(
        &self,
        output: &mut SpillBuffer,
        mut first_clustered: Option<ClusteredColumn>,
        ordinals: &[u32],
    ) -> Result<Vec<(AttributeId, VectorSection)>> {
        let is_provisional = first_clustered.as_ref().is_some_and(ClusteredColumn::is_provisional);
        let write_index = |column: &VectorColumn| {
            let section =
                match first_clustered.take() {
                    Some(clustered) => clustered.write(output, None, &self.schema)?,
                    None => column
                        .cluster_vectors(&self.rows, self.version, is_provisional)?
                        .write(output, Some(ordinals), &self.schema)?,
                };
            Ok((column.attribute_id, section))
        };
        self.vector_columns.iter().filter(|column| !column.is_empty()).map(write_index).collect()
    }

    /// Checks that the segment can take `id_count` more ids of `id_type`.
    fn check_ids(&mut self, id_type: ScalarType, id_count: u32) -> Result<()> {
        let expected_type = *self.id_type.get_or_insert(id_type);
        if id_type != expected_type {
            return Err(IndexError::InvalidRequest(format!(
                "an id has type {id_type:?}, expected {expected_type:?}"
            )));
        }
        if id_count >= END_ORDINAL - self.rows.get_row_count() {
            return Err(IndexError::InvalidRequest(format!(
                "a segment must have fewer than {END_ORDINAL} rows"
            )));
        }
        Ok(())
    }

    /// Returns the attributes that some document has.
    fn iter_stored_attributes(&self) -> impl Iterator<Item = &Attribute> + Clone {
        self.schema.attributes.values().filter(|a| self.value_totals[&a.id].row_count > 0)
    }

    /// Returns the fields in stored order. The value fields are last, so that a filter shares a
    /// request with the vector codes that follow them.
    fn list_fields<'a>(
        &'a self,
        common_tokens: &'a BTreeMap<AttributeId, CommonTokens>,
    ) -> Vec<FieldSource<'a>> {
        let attributes = self.iter_stored_attributes();
        let has_dictionary =
            |a: &&Attribute| needs_value_field(a) && (a.filterable || !self.needs_pattern_index(a));
        let values = attributes.clone().filter(has_dictionary).map(|a| match a.value_type {
            ValueType::Array(_) => FieldSource::Array(a.id),
            _ => FieldSource::Scalar(a.id),
        });
        let optional = attributes
            .clone()
            .filter(|a| self.has_optional_field(a))
            .map(|a| FieldSource::Optional(a.id));
        let texts = attributes.filter_map(|a| {
            Some(FieldSource::Text(a.id, a.full_text.as_ref()?, &common_tokens[&a.id]))
        });
        optional.chain([FieldSource::Id]).chain(texts).chain(values).collect()
    }

    fn write_rows_and_fields(&self, output: &mut DataWriter, order: &[u32]) -> Result<Root> {
        let common_tokens = self.select_common_tokens()?;
        let fields = self.list_fields(&common_tokens);
        let mut spill = SpillBuffer::new(self.scratch_directory.clone());
        let (rows, runs_by_field) =
            RowWriter::new(&self.rows, order, &fields)?.write(output, &mut spill)?;
        let mut root = Root {
            version: self.version,
            is_provisional: false,
            data_length: 0,
            rows,
            id_type: self.id_type.unwrap_or(ScalarType::Uint),
            ids: EMPTY_FIELD.clone(),
            attributes: BTreeMap::new(),
        };
        for attribute in self.iter_stored_attributes() {
            let layout = root.attributes.entry(attribute.id).or_default();
            if self.needs_pattern_index(attribute) {
                let patterns = self.write_pattern_index(output, attribute.id, order)?;
                layout.extensions.patterns = Some(Box::new(patterns));
            }
        }
        let write_source = |output: &mut DataWriter, index: usize| {
            let (runs, row_count) = (&runs_by_field[index], self.rows.get_row_count());
            write_field(output, fields[index], &spill, runs, row_count)
        };
        let mut optional_size = root.rows.size / OPTIONAL_FIELD_SIZE_DIVISOR;
        for (index, &source) in fields.iter().enumerate() {
            if let FieldSource::Optional(_) = source {
                let mut sink = std::io::sink();
                let mut counter = DataWriter::new(&mut sink);
                write_source(&mut counter, index)?;
                let Some(remainder) = optional_size.checked_sub(counter.get_offset()) else {
                    continue;
                };
                optional_size = remainder;
            }
            let field = write_source(output, index)?;
            match source {
                FieldSource::Id => root.ids = field,
                FieldSource::Scalar(id) | FieldSource::Optional(id) | FieldSource::Array(id) => {
                    root.attributes.entry(id).or_default().values = Some(field);
                }
                FieldSource::Text(id, options, common_tokens) => {
                    let layout = root.attributes.entry(id).or_default();
                    layout.text = Some((options.clone(), field));
                    layout.extensions.common_tokens = common_tokens.clone();
                }
                FieldSource::Trigrams(_) => unreachable!("a pattern index has its own pass"),
            }
        }
        Ok(root)
    }
}
