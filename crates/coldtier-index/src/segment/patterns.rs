//! The index of an attribute with long strings, for globs and regular expressions: trigrams that
//! select candidate rows, and a copy of the strings that is smaller to scan than the rows.
//!
//! From version 2, a `glob` or `regex` attribute has a pattern index if its distinct values in the
//! segment have an estimated 256 KiB or more, and 128 bytes for each row. Unless it is
//! `filterable`, it then has no value field. A `fuzzy` attribute needs only 8 bytes for each row.
//!
//! | Part | Content |
//! |---|---|
//! | string copy | Row blocks with only this attribute and the id 0. Their offsets are relative to the copy's start |
//! | trigram field | A field whose terms are all runs of three bytes in a string, with frequency 1. U+017F and U+212A are first replaced by `s` and `k` |
//!
//! A trigram's key is its three bytes in ASCII lowercase, then a byte whose bits 2, 1 and 0 tell
//! which were uppercase.

use serde::{Deserialize, Serialize};

use super::field::FieldLayout;
use super::row_block::RowLayout;
use crate::model::Result;

/// The root's description of a pattern index.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PatternLayout {
    /// The offset of `rows` in the data.
    pub(crate) rows_start: u64,
    /// Rows that have only this attribute, and the id 0.
    pub(crate) rows: RowLayout,
    pub(crate) trigrams: FieldLayout,
}

impl PatternLayout {
    pub(crate) fn validate_layout(&self, row_count: u32, data_length: u64) -> Result<()> {
        self.rows.validate_layout(data_length.saturating_sub(self.rows_start))?;
        self.trigrams.validate_layout(row_count, data_length)
    }
}

/// Maps the two other characters whose case folds to an ASCII letter to that letter, so that a
/// case-insensitive ASCII literal has one byte at each position.
pub(crate) fn normalize_character(character: char) -> char {
    match character {
        '\u{17f}' => 's',
        '\u{212a}' => 'k',
        other => other,
    }
}

/// Returns the dictionary key of a trigram: its bytes in lowercase, then a bit for each that was
/// uppercase. All spellings of a trigram are therefore adjacent, and share a read.
#[inline]
pub(crate) fn encode_trigram(trigram: [u8; 3]) -> [u8; 4] {
    let [first, second, third] = trigram.map(|byte| byte.to_ascii_lowercase());
    let cases =
        trigram.iter().fold(0, |bits, byte| bits << 1 | u8::from(byte.is_ascii_uppercase()));
    [first, second, third, cases]
}

/// Calls `visit` with the key of each trigram of `text`, with repetitions.
pub(crate) fn for_each_trigram(text: &str, mut visit: impl FnMut(&[u8])) {
    let normalized =
        (!text.is_ascii()).then(|| String::from_iter(text.chars().map(normalize_character)));
    let trigrams = normalized.as_deref().unwrap_or(text).as_bytes().array_windows();
    trigrams.for_each(|&trigram| visit(&encode_trigram(trigram)));
}
