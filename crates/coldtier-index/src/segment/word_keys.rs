//! Further terms of a text field since version 3, for the words that its tokens omit. They add
//! nothing to the length of a text. No UTF-8 string has a marker, so no token or prefix matches them.

use roaring::RoaringBitmap;

use crate::text::Symbols;

const OMITTED_WORD_MARKER: u8 = 0xfc;
const STOP_PART_MARKER: u8 = 0xfd;
const UNSTEMMED_WORD_MARKER: u8 = 0xfe;

/// Returns the key of the rows in which a stop word gives `part`, beside the `symbols` that are not empty.
pub(crate) fn encode_stop_part_key(part: &str, [leading, trailing]: Symbols) -> Vec<u8> {
    [&[STOP_PART_MARKER], leading.as_bytes(), part.as_bytes(), trailing.as_bytes()].concat()
}

/// Returns the key of the rows in which the normalized `word` differs from its token.
pub(crate) fn encode_unstemmed_word_key(word: &str) -> Vec<u8> {
    [&[UNSTEMMED_WORD_MARKER], word.as_bytes()].concat()
}

/// Returns the key of the rows in which `turkish_v1` drops a word whose revised form is `word`.
pub(crate) fn encode_omitted_word_key(word: &str) -> Vec<u8> {
    [&[OMITTED_WORD_MARKER], word.as_bytes()].concat()
}

/// What queries have found of the omitted words of a text field that has no word keys.
#[derive(Default)]
pub(crate) struct OmittedWordScan {
    /// The rows below this ordinal were scanned.
    pub(crate) end: u32,
    pub(crate) rows: RoaringBitmap,
}
