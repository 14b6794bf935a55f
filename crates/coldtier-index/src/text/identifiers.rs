//! The identifiers of a text, with their parts and symbols, for the filters of the `code` tokenizer.

use super::TokenizerKind;
use super::code::{self, Symbols};
use super::{TokenRole, Tokenizer, locate_slice};

/// Stands for a trailing symbol among parts, so that it differs from the leading `#` of the next identifier.
pub(crate) const TRAILING_SYMBOL_PART: &str = "+";

impl Tokenizer {
    /// Calls `emit` with each whole identifier, which is a slice of the normalized `text`, and its
    /// symbols.
    pub(crate) fn for_each_identifier(&self, text: &str, mut emit: impl FnMut(&str, Symbols)) {
        if !self.kind.is_code() {
            return;
        }
        let (text, mut previous_end) = (&*self.normalize_text(text), 0);
        self.split_text(text, |raw, role| {
            let range = locate_slice(text, raw);
            if role != TokenRole::Refinement && !raw.is_empty() && range.start >= previous_end {
                previous_end = range.end;
                let has_symbols = self.kind != TokenizerKind::CodeV1
                    && !raw.starts_with(code::is_unspaced_letter);
                emit(raw, if has_symbols { code::find_symbols(text, raw) } else { [""; 2] });
            }
        });
    }

    /// Calls `emit` with each part in `text`, even a stop word, and with each of `symbols` that
    /// is beside an identifier. The trailing one is [`TRAILING_SYMBOL_PART`].
    pub(crate) fn for_each_part(&self, text: &str, symbols: Symbols, mut emit: impl FnMut(&str)) {
        self.for_each_identifier(text, |identifier, [leading, trailing]| {
            if !leading.is_empty() && leading == symbols[0] {
                emit(leading);
            }
            self.for_each_part_word(identifier, |word| {
                let part = self.stem_and_fold(word);
                if self.has_valid_length(&part) {
                    emit(&part);
                }
            });
            if !trailing.is_empty() && trailing == symbols[1] {
                emit(TRAILING_SYMBOL_PART);
            }
        });
    }

    /// Calls `emit` with each part in `text` that is a stop word: once without a symbol, and once
    /// with each symbol of its identifier.
    pub(crate) fn for_each_stop_part(&self, text: &str, mut emit: impl FnMut(&str, Symbols)) {
        let Some(stopwords) = self.stopwords else { return };
        self.for_each_identifier(text, |identifier, [leading, trailing]| {
            self.for_each_part_word(identifier, |word| {
                if stopwords.contains(word) {
                    let part = self.stem_and_fold(word);
                    emit(&part, [""; 2]);
                    let sides = [[leading, ""], ["", trailing]].into_iter();
                    sides.filter(|side| *side != [""; 2]).for_each(|side| emit(&part, side));
                }
            });
        });
    }

    /// Calls `emit` with each part of `identifier`, after only the conversion of its case.
    fn for_each_part_word(&self, identifier: &str, mut emit: impl FnMut(&str)) {
        self.split_text(identifier, |raw, role| {
            if role == TokenRole::Word {
                emit(&self.convert_case(raw));
            }
        });
    }

    /// Reports whether a token of `role` from `source` is a whole identifier, with or without a symbol.
    pub(crate) fn is_whole_identifier(&self, source: &str, role: TokenRole) -> bool {
        let has_character_pairs = self.kind != TokenizerKind::CodeV1;
        role != TokenRole::Word
            && !(has_character_pairs && source.starts_with(code::is_unspaced_letter))
    }
}
