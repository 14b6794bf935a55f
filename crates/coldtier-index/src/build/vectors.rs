//! The vector columns of the staged rows.

use super::buckets::bucket_attributes;
use super::spill::SpillBuffer;
use super::staging::StagedRows;
use crate::format::FormatVersion;
use crate::model::{
    AttributeId, Document, ElementType, IndexError, Result, Schema, Value, Vector, VectorType,
};
use crate::segment::root::VectorSection;
use crate::segment::row::Row;
use crate::vector::{
    IndexOutput, OrderingAttributes, VectorClass, VectorLayout, VectorSource, classify_vector,
    compute_digest, get_stored_length,
};

/// The locations of a column's vectors in the staged rows.
pub(super) struct VectorColumn {
    pub(super) attribute_id: AttributeId,
    vector_type: VectorType,
    /// The staged index of each row that has a vector.
    row_indexes: Vec<u32>,
    /// The offset of each vector in the staged rows.
    offsets: Vec<u64>,
    classes: Vec<VectorClass>,
    digests: Vec<u32>,
}

impl VectorColumn {
    pub(super) fn new(attribute_id: AttributeId, vector_type: VectorType) -> Self {
        let (row_indexes, offsets, classes, digests) = Default::default();
        Self { attribute_id, vector_type, row_indexes, offsets, classes, digests }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.offsets.is_empty()
    }

    /// Checks that the vector of `document`, if any, has the column's type.
    pub(super) fn check_type(&self, document: &Document) -> Result<()> {
        let actual = match document.get_value(self.attribute_id) {
            None => return Ok(()),
            Some(Value::Vector(Vector::F32(vector))) => Some((vector.len(), ElementType::F32)),
            Some(Value::Vector(Vector::F16(vector))) => Some((vector.len(), ElementType::F16)),
            Some(Value::Vector(Vector::I8(vector))) => Some((vector.len(), ElementType::I8)),
            Some(_) => None,
        };
        let expected = (self.vector_type.dimension_count as usize, self.vector_type.element_type);
        if actual != Some(expected) {
            return Err(IndexError::InvalidRequest(format!(
                "attribute {} of id {} has vector type {actual:?}, expected {expected:?}",
                self.attribute_id.0, document.id
            )));
        }
        Ok(())
    }

    /// Records the vector, if any, of the row that was staged as `row_index` at `row_offset`.
    pub(super) fn add_row(&mut self, row: &Row, row_index: u32, row_offset: u64) -> Result<()> {
        if let Some(vector) = row.find_vector_bytes(self.attribute_id)? {
            self.row_indexes.push(row_index);
            self.classes.push(classify_vector(self.vector_type, vector));
            self.digests.push(compute_digest(vector));
            self.offsets
                .push(row_offset + (vector.as_ptr().addr() - row.bytes.as_ptr().addr()) as u64);
        }
        Ok(())
    }

    /// Records the vectors of `other`, whose first row was staged as `row_index` at `row_offset`.
    pub(super) fn append_column(&mut self, other: &Self, row_index: u32, row_offset: u64) {
        self.row_indexes.extend(other.row_indexes.iter().map(|index| row_index + index));
        self.offsets.extend(other.offsets.iter().map(|offset| row_offset + offset));
        self.classes.extend(&other.classes);
        self.digests.extend(&other.digests);
    }

    pub(super) fn cluster_vectors<'a>(
        &'a self,
        rows: &'a StagedRows,
        version: FormatVersion,
        may_be_provisional: bool,
    ) -> Result<ClusteredColumn<'a>> {
        let source = StagedVectors { column: self, rows };
        Ok(ClusteredColumn {
            layout: VectorLayout::compute(self.vector_type, &source, version, may_be_provisional)?,
            source,
        })
    }
}

struct StagedVectors<'a> {
    column: &'a VectorColumn,
    rows: &'a StagedRows,
}

impl VectorSource for StagedVectors<'_> {
    fn get_classes(&self) -> &[VectorClass] {
        &self.column.classes
    }

    fn get_digests(&self) -> &[u32] {
        &self.column.digests
    }

    fn visit_vectors(&self, indexes: &[u32], visit: &mut dyn FnMut(&[u8])) -> Result<()> {
        let length = get_stored_length(self.column.vector_type) as u64;
        let starts = indexes.iter().map(|&index| self.column.offsets[index as usize]);
        self.rows.visit_ranges(starts.map(|start| start..start + length), |vector| {
            visit(vector);
            Ok(())
        })
    }
}

impl IndexOutput for SpillBuffer {
    fn get_offset(&self) -> u64 {
        self.get_length()
    }

    fn read_written(&self, offset: u64, output: &mut [u8]) -> std::io::Result<()> {
        self.read_at(offset, output)
    }
}

/// A column whose cluster order is known.
pub(super) struct ClusteredColumn<'a> {
    source: StagedVectors<'a>,
    layout: VectorLayout,
}

impl ClusteredColumn<'_> {
    pub(super) fn is_provisional(&self) -> bool {
        self.layout.is_provisional()
    }

    /// Returns all staged row indexes: those with a vector in cluster order, then the others.
    pub(super) fn compute_row_order(&self, row_count: u32) -> Vec<u32> {
        let row_indexes = &self.source.column.row_indexes;
        let mut order: Vec<_> =
            self.layout.get_order().iter().map(|&index| row_indexes[index as usize]).collect();
        if order.len() < row_count as usize {
            order.extend((0..row_count).filter(|index| row_indexes.binary_search(index).is_err()));
        }
        order
    }

    /// Writes the index. `ordinals` is by staged row index, or `None` if the rows are in the order
    /// of [`Self::compute_row_order`]. The attributes of `schema` may order copies of the codes.
    pub(super) fn write(
        &self,
        output: &mut SpillBuffer,
        ordinals: Option<&[u32]>,
        schema: &Schema,
    ) -> Result<VectorSection> {
        let row_indexes = &self.source.column.row_indexes;
        let ordinals: Option<Vec<_>> = ordinals
            .map(|ordinals| row_indexes.iter().map(|&index| ordinals[index as usize]).collect());
        let attributes = match self.layout.needs_ordered_copies() {
            true => bucket_attributes(schema, self.source.rows, row_indexes)?,
            false => OrderingAttributes::default(),
        };
        let start = output.get_length();
        let root = self.layout.write(&self.source, ordinals.as_deref(), &attributes, output)?;
        Ok(VectorSection { root: root.into(), start })
    }
}
