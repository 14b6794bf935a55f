//! The operations of a write in the row encoding, which takes about 10 bytes for an integer id.

use bytes::Bytes;

use super::CompactDocument;
use super::row_encoding::write_row;
use crate::model::{AttributeId, Document, Id, Result, Schema};
use crate::segment::encoding::encode_offset;
use crate::segment::row::Row;

const ENCODING_INVARIANT: &str = "the row was encoded in memory";

/// Collects [`PackedRows`].
#[derive(Default)]
pub struct RowPacker {
    bytes: Vec<u8>,
    ends: Vec<u32>,
}

impl RowPacker {
    /// Appends the id of `document`, and its values for which `is_selected` is true.
    pub fn add_document(
        &mut self,
        document: &Document,
        is_selected: impl Fn(AttributeId) -> bool,
    ) -> Result<()> {
        let attributes = document.attributes.iter().filter(|(id, _)| is_selected(*id));
        write_row(&mut self.bytes, &document.id, attributes);
        self.ends.push(u32::from_le_bytes(encode_offset(self.bytes.len())?));
        Ok(())
    }

    /// Returns the added rows.
    pub fn finish_rows(mut self) -> PackedRows {
        self.bytes.shrink_to_fit();
        self.ends.shrink_to_fit();
        PackedRows { bytes: self.bytes.into(), ends: self.ends }
    }
}

/// Documents that are decoded on demand.
pub struct PackedRows {
    bytes: Bytes,
    ends: Vec<u32>,
}

impl PackedRows {
    /// Returns the number of rows.
    pub fn count_rows(&self) -> usize {
        self.ends.len()
    }

    /// Decodes the id of row `index`.
    pub fn get_id(&self, index: usize) -> Id {
        self.get_row(index).get_id().expect(ENCODING_INVARIANT)
    }

    /// Decodes row `index`, with its nulls.
    pub fn get_document(&self, index: usize) -> CompactDocument {
        CompactDocument::from_row(&self.get_row(index), &Schema::default(), |_| true)
            .expect(ENCODING_INVARIANT)
    }

    fn get_row(&self, index: usize) -> Row<'static> {
        let start = index.checked_sub(1).map_or(0, |previous| self.ends[previous]);
        Row::from_uncompressed(self.bytes.slice(start as usize..self.ends[index] as usize))
    }
}
