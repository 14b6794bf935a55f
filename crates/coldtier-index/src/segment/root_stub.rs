//! A root that is stored at the end of its segment's data, and the stub that stands for it in a head.
//!
//! ```text
//! stub = 0x84, RootLocation in postcard encoding, the root without its block indexes, row offsets,
//!        symbols, common tokens and vector indexes
//! ```
//!
//! A stub has the counts, sizes and index settings, which is what commits and merge policies need.
//! Any read of the data first needs the root. Since version 4. See `journal/small-head.md`.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Segment;
use super::column::StoredArray;
use super::compression::SymbolTable;
use super::encoding::create_corruption_error;
use super::field::FieldLayout;
use super::root::Root;
use super::row_block::{BlockOffsets, RowLayout};
use super::term_block::BlockIndex;
use super::token_pairs::CommonTokens;
use crate::model::{AttributeId, Result};
use crate::vector::VectorIndex;

/// No root has this format version.
const STUB_TAG: u8 = 0x84;

/// The term blocks of a value field seldom exceed this multiple of its column, unless its keys are unique.
const BLOCKS_PER_COLUMN_BYTE: u64 = 2;

/// The ranges of a segment's data that every vector query reads first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RootLocation {
    /// The encoded root.
    pub root: Range<u64>,
    /// The vector directories that the root does not contain.
    pub directories: Vec<Range<u64>>,
}

impl RootLocation {
    /// Returns the location if `bytes` are a stub, and the encoding of its `Root`.
    pub(crate) fn split_stub(bytes: &[u8]) -> Result<(Option<Self>, &[u8])> {
        let [STUB_TAG, body @ ..] = bytes else { return Ok((None, bytes)) };
        let (location, root) = postcard::take_from_bytes(body).map_err(|error| {
            create_corruption_error(format!("cannot decode the root stub: {error}"))
        })?;
        Ok((Some(location), root))
    }

    pub(crate) fn validate_ranges(&self, data_length: u64) -> Result<()> {
        let mut ranges = self.directories.iter().chain([&self.root]);
        match ranges.find(|range| range.start > range.end || range.end > data_length) {
            Some(range) => Err(create_corruption_error(format!(
                "the root stub has the range {range:?} in {data_length} bytes"
            ))),
            None => Ok(()),
        }
    }

    pub(crate) fn encode_stub(&self, summary: &Root) -> Bytes {
        let mut bytes =
            postcard::to_extend(self, vec![STUB_TAG]).expect("a Vec accepts any location");
        bytes.extend(summary.encode_root());
        bytes.into()
    }
}

/// Returns the stub of `root`, whose encoding of `root_length` bytes follows its data.
pub(crate) fn create_stub(mut root: Root, root_length: u64) -> Result<Bytes> {
    let range = root.data_length..root.data_length + root_length;
    let mut location = RootLocation { root: range, directories: Vec::new() };
    root.data_length += root_length;
    root.ids.blocks = BlockIndex::EMPTY;
    clear_rows(&mut root.rows);
    for attribute in root.attributes.values_mut() {
        if let Some(section) = &mut attribute.vector {
            let index =
                VectorIndex::open(std::mem::take(&mut section.root), root.version, section.start)?;
            location.directories.extend(index.get_directory_range());
        }
        if let Some(patterns) = &mut attribute.extensions.patterns {
            clear_rows(&mut patterns.rows);
            patterns.trigrams.blocks = BlockIndex::EMPTY;
        }
        let text_field = attribute.text.as_mut().map(|(_, field)| field);
        attribute
            .values
            .iter_mut()
            .chain(text_field)
            .for_each(|field| field.blocks = BlockIndex::EMPTY);
        attribute.extensions.common_tokens = CommonTokens::default();
    }
    Ok(location.encode_stub(&root))
}

impl Segment {
    /// Returns about the ranges of the term blocks and of the column of a value field, from the stub.
    pub(crate) fn estimate_value_ranges(&self, id: AttributeId) -> Option<[Range<u64>; 2]> {
        let column = self.root.attributes.get(&id)?.values.as_ref()?.column.get_byte_range();
        let value_fields = self.root.attributes.values().filter_map(|a| a.values.as_ref());
        let text_fields = self.root.attributes.values().filter_map(|a| Some(&a.text.as_ref()?.1));
        let find_previous_end = |fields: &mut dyn Iterator<Item = &FieldLayout>| {
            let ends = fields.map(|field| field.column.get_byte_range().end);
            ends.filter(|&end| end <= column.start).max()
        };
        let previous_end = find_previous_end(&mut value_fields.chain([&self.root.ids]));
        // The blocks of a text field follow its column, and the stub lacks their end.
        let is_start_known = previous_end > find_previous_end(&mut { text_fields });
        let estimate =
            column.start.saturating_sub(BLOCKS_PER_COLUMN_BYTE * (column.end - column.start));
        Some([previous_end.filter(|_| is_start_known).unwrap_or(estimate)..column.start, column])
    }
}

fn clear_rows(rows: &mut RowLayout) {
    (rows.offsets, rows.symbols) = (BlockOffsets::Data(StoredArray::EMPTY), SymbolTable::EMPTY);
}
