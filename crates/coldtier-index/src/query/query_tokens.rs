//! The tokens of a full-text operand.

use crate::model::TextQuery;
use crate::text::{Prefix, Tokenizer};

/// A tokenized [`TextQuery`].
pub(super) struct QueryTokens {
    /// The tokens that must match exactly, in order and with repetitions.
    pub(super) exact: Vec<String>,
    /// With `last_as_prefix`, the last word, unless the tokenizer drops it.
    pub(super) prefix: Option<Prefix>,
}

impl QueryTokens {
    /// Tokens that the client has split also pass through `tokenizer`, which normalizes them.
    pub(super) fn new(tokenizer: &Tokenizer, query: &TextQuery) -> Self {
        let (last_word, prefix) = find_prefix(tokenizer, query).unzip();
        let mut exact = Vec::new();
        for text in query.input.get_texts() {
            tokenizer.for_each_token_with_source(text, |token, source| {
                if !last_word.is_some_and(|word| std::ptr::eq(word, source)) {
                    exact.push(token.to_owned());
                }
            });
        }
        Self { exact, prefix }
    }
}

/// Returns the slice of `query` that is its prefix, and that prefix.
pub(super) fn find_prefix<'a>(
    tokenizer: &Tokenizer,
    query: &'a TextQuery,
) -> Option<(&'a str, Prefix)> {
    let word = find_prefix_word(tokenizer, query)?;
    Some((word, Prefix::new(tokenizer, word)?))
}

/// Returns the slice of `query` that is its prefix, even if `tokenizer` drops it.
pub(super) fn find_prefix_word<'a>(tokenizer: &Tokenizer, query: &'a TextQuery) -> Option<&'a str> {
    let texts = query.last_as_prefix.then(|| query.input.get_texts())?;
    texts.iter().rev().find_map(|text| tokenizer.find_last_word(text))
}
