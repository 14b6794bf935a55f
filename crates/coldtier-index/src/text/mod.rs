//! Tokenizers of full-text attributes.
//!
//! Text is [normalized](normalization) and split. Each token is then lowercased, checked against the
//! stop words, stemmed, folded to ASCII and checked against `max_token_length`, in that order.
//!
//! The *source* of a token is a slice of the normalized text. Binding normalizes each operand, so the
//! sources of its tokens are slices of the operand itself.

mod code;
mod identifiers;
mod language;
mod normalization;
mod operands;
mod options;
mod prefix;
mod query;
mod revisions;
mod search;
mod split;
mod stemming;
#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::ops::Range;

use rust_stemmers::Stemmer;

pub(crate) use self::code::Symbols;
pub(crate) use self::identifiers::TRAILING_SYMBOL_PART;
use self::normalization::{Normalizer, OffsetCursor};
pub(crate) use self::operands::revise_operand;
pub use self::options::{FullTextOptions, Language, TokenizerKind};
pub(crate) use self::prefix::Prefix;
pub use self::query::{TextInput, TextQuery};
pub(crate) use self::revisions::{Revision, WordVariants};
pub use self::stemming::is_stemming;

/// [`Tokenizer::split_chunks`] ends a chunk at the first whitespace after this many bytes.
const CHUNK_BYTES_MIN: usize = 16 << 10;

/// How a token relates to the others of its text. Only the `code` tokenizer has overlapping tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TokenRole {
    /// A word, or a part of an identifier. These do not overlap, and sequences consist of them.
    Word,
    /// A whole identifier, whose parts follow.
    Compound,
    /// A more specific form of the next words: `c++`, or two characters of a script without spaces.
    Refinement,
}

/// Converts text to the tokens that are indexed and searched. Construction does not allocate.
pub struct Tokenizer {
    kind: TokenizerKind,
    normalizer: Option<Normalizer>,
    case_sensitive: bool,
    stopwords: Option<&'static language::Stopwords>,
    stemmer: Option<Stemmer>,
    language: Language,
    ascii_folding: bool,
    max_token_length: usize,
}

impl Tokenizer {
    /// Creates the tokenizer that `options` describes.
    pub fn new(options: &FullTextOptions) -> Self {
        Self {
            kind: options.tokenizer,
            normalizer: options.unicode_normalization.then_some(Normalizer(options.tokenizer)),
            case_sensitive: options.case_sensitive,
            stopwords: options.remove_stopwords.then(|| language::get_stopwords(options.language)),
            stemmer: options.stemming.then(|| language::create_stemmer(options.language)),
            language: options.language,
            ascii_folding: options.ascii_folding,
            max_token_length: options.max_token_length.into(),
        }
    }

    /// Keeps the tokens that exceed `max_token_length`, which are not indexed.
    pub(crate) fn without_length_limit(self) -> Self {
        Self { max_token_length: u32::MAX as usize, ..self }
    }

    /// Calls `emit` with each token of `text`, in order. A token has 1 to `max_token_length` bytes.
    ///
    /// Without stemming, ASCII tokens share one buffer and are not allocated individually.
    pub fn for_each_token(&self, text: &str, mut emit: impl FnMut(&str)) {
        self.for_each_token_with_source(text, |token, _| emit(token));
    }

    /// Like [`Self::for_each_token`], and also passes the token's source.
    pub fn for_each_token_with_source(&self, text: &str, mut emit: impl FnMut(&str, &str)) {
        self.for_each_token_with_role(text, |token, source, _| emit(token, source));
    }

    /// Like [`Self::for_each_token_with_source`], and also passes the token's role.
    pub fn for_each_token_with_role(&self, text: &str, emit: impl FnMut(&str, &str, TokenRole)) {
        self.for_each_normalized_token(&self.normalize_text(text), emit);
    }

    fn normalize_text<'a>(&self, text: &'a str) -> Cow<'a, str> {
        match self.normalizer {
            Some(normalizer) if !text.is_ascii() => normalizer.normalize_text(text),
            _ => Cow::Borrowed(text),
        }
    }

    fn for_each_normalized_token(&self, text: &str, mut emit: impl FnMut(&str, &str, TokenRole)) {
        // One vectorized pass over the text costs less than a branch for each token.
        let lowercase = (!self.case_sensitive && self.language != Language::TurkishV2)
            .then(|| text.to_ascii_lowercase());
        let is_ascii = text.is_ascii();
        let has_filters = self.stopwords.is_some() || self.stemmer.is_some() || self.ascii_folding;
        self.split_text(text, |raw, role| {
            let token = match &lowercase {
                Some(lowercase) if is_ascii || raw.is_ascii() => {
                    &lowercase[locate_slice(text, raw)]
                }
                _ => &self.convert_case(raw),
            };
            let token = if has_filters { &self.apply_filters(token) } else { token };
            if self.has_valid_length(token) {
                emit(token, raw, role);
            }
        });
    }

    /// Calls `emit` with the result of `select` for a token and its source, unless that is `None`, and
    /// with the range of `text` that gave the token.
    pub(crate) fn locate_tokens<T>(
        &self,
        text: &str,
        select: impl Fn(&str, &str) -> Option<T>,
        mut emit: impl FnMut(T, Range<usize>),
    ) {
        let normalized = self.normalize_text(text);
        let normalizer = self.normalizer.filter(|_| matches!(normalized, Cow::Owned(_)));
        let mut cursor = normalizer.map(|n| OffsetCursor::new(n, text, &normalized));
        self.for_each_normalized_token(&normalized, |token, source, _| {
            let Some(selected) = select(token, source) else { return };
            let range = locate_slice(&normalized, source);
            match &mut cursor {
                Some(cursor) => emit(selected, cursor.find_original_range(range)),
                None => emit(selected, range),
            }
        });
    }

    /// Calls `emit` with each token of `text` that is a [`TokenRole::Word`].
    pub fn for_each_word(&self, text: &str, mut emit: impl FnMut(&str)) {
        self.for_each_token_with_role(text, |token, _, role| {
            if role == TokenRole::Word {
                emit(token);
            }
        });
    }

    /// Returns the slice of the normalized `text` that is its last word, whole identifier or character pair.
    pub(crate) fn find_last_word<'a>(&self, text: &'a str) -> Option<&'a str> {
        let mut last_range = 0..0;
        self.split_text(text, |raw, _| {
            let range = locate_slice(text, raw);
            if !raw.is_empty() && range.end > last_range.end {
                last_range = range;
            }
        });
        Some(&text[last_range]).filter(|word| !word.is_empty())
    }

    /// Splits `text` into slices that together have its tokens, so that a caller can stop between them.
    pub(crate) fn split_chunks<'a>(&self, mut text: &'a str) -> impl Iterator<Item = &'a str> {
        let is_divisible = self.kind != TokenizerKind::PreTokenizedArray;
        std::iter::from_fn(move || {
            let is_end = |&end: &usize| is_divisible && text.as_bytes()[end].is_ascii_whitespace();
            let chunk;
            (chunk, text) =
                text.split_at((CHUNK_BYTES_MIN..text.len()).find(is_end).unwrap_or(text.len()));
            (!chunk.is_empty()).then_some(chunk)
        })
    }

    /// `text` must be normalized.
    fn split_text(&self, text: &str, mut emit_with_role: impl FnMut(&str, TokenRole)) {
        let mut emit = |raw: &str| emit_with_role(raw, TokenRole::Word);
        match self.kind {
            TokenizerKind::CodeV1 | TokenizerKind::Code | TokenizerKind::CodeV3 => {
                code::split_code(text, self.kind, emit_with_role)
            }
            TokenizerKind::WordV3 | TokenizerKind::WordV4
                if self.normalizer.is_some() && text.contains('\'') =>
            {
                let is_english = self.language == Language::English;
                split::split_unicode_words(text, |word| {
                    split::split_elisions(word, is_english, &mut emit)
                })
            }
            TokenizerKind::WordV3 | TokenizerKind::WordV4 => split::split_unicode_words(text, emit),
            TokenizerKind::WordV2 => {
                let is_standalone = |c| split::is_emoji(c) || split::is_ideograph(c);
                split::split_alphanumeric_runs(text, is_standalone, emit)
            }
            TokenizerKind::WordV1 => split::split_alphanumeric_runs(text, split::is_emoji, emit),
            TokenizerKind::WordV0 => split::split_alphanumeric_runs(text, |_| false, emit),
            TokenizerKind::Whitespace => text.split_whitespace().for_each(emit),
            TokenizerKind::PreTokenizedArray => emit(text),
        }
    }

    /// Calls `emit` with each token of `texts`, the strings of one value.
    pub fn for_each_value_token<'a>(
        &self,
        texts: impl Iterator<Item = &'a str>,
        mut emit: impl FnMut(&str),
    ) {
        texts.for_each(|text| self.for_each_token(text, &mut emit));
    }

    /// Returns the stemmed and folded `token`, or an empty string for a stop word.
    fn apply_filters<'a>(&self, token: &'a str) -> Cow<'a, str> {
        if self.stopwords.is_some_and(|stopwords| stopwords.contains(token)) {
            return Cow::Borrowed("");
        }
        self.stem_and_fold(token)
    }

    pub(crate) fn is_stop_word(&self, raw: &str) -> bool {
        self.stopwords.is_some_and(|stopwords| stopwords.contains(&*self.convert_case(raw)))
    }

    fn stem_and_fold<'a>(&self, token: &'a str) -> Cow<'a, str> {
        let stem = self.stemmer.as_ref().map(|stemmer| stemming::stem_word(stemmer, token));
        self.fold_token(stem.unwrap_or(Cow::Borrowed(token)))
    }

    fn fold_token<'a>(&self, token: Cow<'a, str>) -> Cow<'a, str> {
        if self.ascii_folding && !token.is_ascii() {
            return Cow::Owned(language::fold_to_ascii(&token));
        }
        token
    }

    fn convert_case<'a>(&self, raw: &'a str) -> Cow<'a, str> {
        let is_unchanged = |byte: u8| byte.is_ascii() && !byte.is_ascii_uppercase();
        if self.case_sensitive || raw.bytes().all(is_unchanged) {
            return Cow::Borrowed(raw);
        }
        let lowercase = language::convert_to_lowercase(self.language, raw);
        match self.normalizer.is_some() && lowercase != raw {
            true => Cow::Owned(normalization::compose_word(lowercase)),
            false => Cow::Owned(lowercase),
        }
    }

    /// Applies only `case_sensitive` and `ascii_folding`.
    fn normalize_word<'a>(&self, raw: &'a str) -> Cow<'a, str> {
        self.fold_token(self.convert_case(raw))
    }

    /// Returns the normalized `source` of `token`, if stemming has changed it.
    pub(crate) fn find_unstemmed_word<'a>(
        &self,
        token: &str,
        source: &'a str,
    ) -> Option<Cow<'a, str>> {
        self.stemmer.as_ref()?;
        Some(self.normalize_word(source)).filter(|word| word != token)
    }

    /// Returns the token of `raw`, which is not split, unless it is dropped.
    pub(crate) fn convert_token(&self, raw: &str) -> Option<String> {
        let token = self.apply_filters(&self.convert_case(raw)).into_owned();
        self.has_valid_length(&token).then_some(token)
    }

    pub(crate) fn has_valid_length(&self, token: &str) -> bool {
        (1..=self.max_token_length).contains(&token.len())
    }
}

/// Returns the position of `slice`, which must borrow from `text`.
pub(crate) fn locate_slice(text: &str, slice: &str) -> Range<usize> {
    let start = slice.as_ptr().addr() - text.as_ptr().addr();
    start..start + slice.len()
}
