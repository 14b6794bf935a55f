//! The operations of a write in the row encoding, which takes about 10 bytes for an integer id.
//!
//! Any other id that its request can decode again is replaced by the integer offset in that request.

use bytes::Bytes;

use super::CompactDocument;
use super::row_encoding::write_row;
use crate::model::bind::coerce_id;
use crate::model::{AttributeId, DeferredRows, Document, Id, Result, ScalarType, Schema};
use crate::segment::encoding::encode_offset;
use crate::segment::row::Row;

const ENCODING_INVARIANT: &str = "the row was encoded in memory";

/// A request whose ids are no integers.
struct IdSource {
    rows: DeferredRows,
    id_type: ScalarType,
}

impl IdSource {
    fn read_id(&self, offset: u64) -> Option<Id> {
        coerce_id(&self.rows.0.read_id(offset)?, self.id_type).ok()
    }
}

/// Collects [`PackedRows`].
pub struct RowPacker {
    bytes: Vec<u8>,
    ends: Vec<u32>,
    /// With the offsets of the next ids.
    source: Option<(IdSource, Box<dyn Iterator<Item = u64> + Send>)>,
}

impl RowPacker {
    /// Creates a packer for all operations of a request with `deferred_rows`, if it has them.
    pub fn new(deferred_rows: Option<&DeferredRows>, schema: &Schema) -> Self {
        let id_type = schema.id_type.filter(|&id_type| id_type != ScalarType::Uint);
        let source = deferred_rows.zip(id_type).map(|(rows, id_type)| {
            (IdSource { rows: rows.clone(), id_type }, rows.0.iter_id_offsets())
        });
        Self { bytes: Vec::new(), ends: Vec::new(), source }
    }

    /// Appends the id of `document`, and its values for which `is_selected` is true.
    pub fn add_document(
        &mut self,
        document: &Document,
        is_selected: impl Fn(AttributeId) -> bool,
    ) -> Result<()> {
        let attributes = document.attributes.iter().filter(|(id, _)| is_selected(*id));
        let offset = self.source.as_mut().and_then(|(source, offsets)| {
            offsets.next().filter(|&offset| source.read_id(offset).as_ref() == Some(&document.id))
        });
        let reference = offset.map(Id::Uint);
        write_row(&mut self.bytes, reference.as_ref().unwrap_or(&document.id), attributes);
        self.ends.push(u32::from_le_bytes(encode_offset(self.bytes.len())?));
        Ok(())
    }

    /// Returns the added rows.
    pub fn finish_rows(mut self) -> PackedRows {
        self.bytes.shrink_to_fit();
        self.ends.shrink_to_fit();
        let source = self.source.map(|(source, _)| source);
        PackedRows { bytes: self.bytes.into(), ends: self.ends, source }
    }
}

/// Documents that are decoded on demand.
pub struct PackedRows {
    bytes: Bytes,
    ends: Vec<u32>,
    source: Option<IdSource>,
}

impl PackedRows {
    /// Returns the number of rows.
    pub fn count_rows(&self) -> usize {
        self.ends.len()
    }

    /// Decodes the id of row `index`.
    pub fn get_id(&self, index: usize) -> Id {
        let mut id = self.get_row(index).get_id().expect(ENCODING_INVARIANT);
        self.resolve_id(&mut id);
        id
    }

    /// Decodes row `index`, with its nulls.
    pub fn get_document(&self, index: usize) -> CompactDocument {
        let mut compact =
            CompactDocument::from_row(&self.get_row(index), &Schema::default(), |_| true)
                .expect(ENCODING_INVARIANT);
        self.resolve_id(&mut compact.document.id);
        compact
    }

    fn resolve_id(&self, id: &mut Id) {
        if let (Id::Uint(offset), Some(source)) = (&*id, &self.source) {
            *id = source.read_id(*offset).expect("the packer has read this id");
        }
    }

    fn get_row(&self, index: usize) -> Row<'static> {
        let start = index.checked_sub(1).map_or(0, |previous| self.ends[previous]);
        Row::from_uncompressed(self.bytes.slice(start as usize..self.ends[index] as usize))
    }
}
