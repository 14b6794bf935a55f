//! Segments: immutable rows with their indexes. `docs/format.md` specifies the bytes.
//!
//! A segment is a small *root*, which is kept in the namespace's head, and its *data*:
//!
//! ```text
//! row blocks | row index (large segments) | id field | text fields | value fields | vector codes
//! ```
//!
//! The root locates every term block, column value and row block, so each is one read away.
//! [`SegmentBuilder`](crate::build::SegmentBuilder) writes a segment and [`Segment`] reads it: rows as [`Row`]s, and the indexes
//! of ids, attribute values and tokens as [`Field`]s.

pub(crate) mod column;
pub(crate) mod compression;
mod deleted_postings;
mod dictionary;
pub(crate) mod encoding;
pub(crate) mod field;
pub(crate) mod interpolated_array;
pub(crate) mod key;
pub(crate) mod patterns;
pub(crate) mod postings;
mod prefetch;
mod reader;
pub(crate) mod root;
pub(crate) mod row;
pub(crate) mod row_block;
mod snapshot;
pub(crate) mod term_block;
#[cfg(test)]
mod tests;
pub(crate) mod token_pairs;
mod unpack;
mod word_keys;

pub use column::Column;
pub(crate) use column::ColumnValues;
pub(crate) use compression::SymbolTable;
pub(crate) use dictionary::{Dictionary, PostingLists};
pub use field::Field;
pub(crate) use field::FieldTotals;
pub(crate) use field::TERM_BATCH_SIZE;
pub(crate) use key::{KeyConversion, decode_key, encode_key, get_lossless_key_type};
pub(crate) use patterns::{encode_trigram, normalize_character};
pub use postings::Postings;
pub(crate) use postings::{BLOCK_LENGTH, SuspendedCursor};
pub(crate) use prefetch::{is_probably_cached, request_uncached_range};
pub use reader::Segment;
pub use row::Row;
pub(crate) use row::StoredString;
pub(crate) use row_block::RowSection;
pub use snapshot::{LiveSegment, SegmentId, Snapshot};
pub use term_block::Term;
pub(crate) use token_pairs::CommonTokens;
pub(crate) use word_keys::{
    encode_omitted_word_key, encode_stop_part_key, encode_unstemmed_word_key,
};
