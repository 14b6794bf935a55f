//! Segments: immutable rows with their indexes.
//!
//! A segment is an immutable set of rows with their indexes. It has a small **root**, kept in the
//! namespace's head, and **data**, which is one object or, for the newest writes, inline in the
//! head. A row's position is its **ordinal**. Rows are in the cluster order of the first vector
//! column; rows without that vector follow. The same schema, format version and sequence of
//! documents always give the same bytes.
//!
//! Each version is its predecessor plus optional sections and encodings, and a namespace may have
//! segments of all. The sweep upgrades those of versions 1 and 2.
//!
//! Fixed-width integers are little-endian, except in keys. A *varint* is LEB128. A *slice* is a
//! varint length and that many bytes. A *packed array* holds integers of one bit width (0 to 56),
//! least significant bit first. Offsets are logical: the storage layer adds and verifies the data's
//! checksums.
//!
//! | Section of the data, in order | Holds |
//! |---|---|
//! | row blocks | ids, vectors and attributes |
//! | row index | the offsets of the row blocks; only above 2,000,000 rows, or 250,000 in version 1 |
//! | pattern indexes | from version 2, one for each `glob` or `regex` attribute with long strings |
//! | optional value fields | from version 2, for some small attributes without an index setting |
//! | id field | ids to ordinals, and ordinals to id ranks |
//! | text fields | one for each full-text attribute; before the id field in version 1 |
//! | value fields | one for each attribute that is `filterable`, `glob` or `regex` |
//! | vector indexes | one for each vector column |
//!
//! With the root in memory, any term's postings, any id, any column value and any row is one read
//! away. In a segment with a row index, a row takes a second read unless that index was requested
//! in an earlier round.
//!
//! [`Segment`] reads rows as [`Row`]s, and the indexes of ids, attribute values and tokens as
//! [`Field`]s.

pub(crate) mod column;
pub(crate) mod compression;
mod deleted_postings;
mod derived;
mod dictionary;
pub(crate) mod encoding;
mod encryption;
pub(crate) mod field;
pub(crate) mod interpolated_array;
pub(crate) mod key;
mod opened_root;
pub(crate) mod patterns;
pub(crate) mod postings;
mod prefetch;
mod reader;
pub(crate) mod root;
pub(crate) mod root_stub;
pub(crate) mod row;
pub(crate) mod row_block;
mod snapshot;
pub(crate) mod term_block;
mod term_hash;
#[cfg(test)]
mod tests;
pub(crate) mod token_pairs;
mod unpack;
mod word_keys;

pub use column::Column;
pub(crate) use column::ColumnValues;
pub(crate) use compression::SymbolTable;
pub use derived::INLINE_DERIVED_DIVISOR;
pub(crate) use dictionary::{Dictionary, PostingLists};
pub use encryption::attach_data_key;
pub use field::Field;
pub(crate) use field::FieldTotals;
pub(crate) use field::TERM_BATCH_SIZE;
pub(crate) use key::{
    KeyConversion, decode_key, encode_key, encode_word_key, get_lossless_key_type,
};
pub(crate) use patterns::{encode_trigram, normalize_character};
pub use postings::Postings;
pub(crate) use postings::{
    BLOCK_LENGTH, BlockValues, DensePostings, Posting, SATURATED_FREQUENCY, SuspendedCursor,
};
pub(crate) use prefetch::{is_probably_cached, request_uncached_range};
pub use reader::Segment;
pub use root_stub::RootLocation;
pub use row::Row;
pub(crate) use row::StoredString;
pub(crate) use row_block::{RowSection, SCAN_BATCH_SIZE};
pub use snapshot::{LiveSegment, SegmentId, Snapshot};
pub use term_block::Term;
pub(crate) use token_pairs::CommonTokens;
pub(crate) use word_keys::{
    encode_omitted_word_key, encode_stop_part_key, encode_unstemmed_word_key,
};
