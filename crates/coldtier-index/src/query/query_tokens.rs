//! The tokens of a full-text operand.

use crate::model::TextQuery;
use crate::text::Tokenizer;

/// A tokenized [`TextQuery`].
pub(super) struct QueryTokens {
    /// The tokens that must match exactly, in order and with repetitions.
    pub(super) exact: Vec<String>,
    /// With `last_as_prefix`, the token of the last word, unless the tokenizer drops that word.
    pub(super) prefix: Option<String>,
}

impl QueryTokens {
    /// Tokens that the client has split also pass through `tokenizer`, which normalizes them.
    pub(super) fn new(tokenizer: &Tokenizer, query: &TextQuery) -> Self {
        let texts = query.input.get_texts();
        let last_word = match query.last_as_prefix {
            true => texts.iter().rev().find_map(|text| tokenizer.find_last_word(text)),
            false => None,
        };
        let get_end = |slice: &str| slice.as_bytes().as_ptr_range().end;
        let (mut exact, mut prefix) = (Vec::new(), None);
        for text in texts {
            tokenizer.for_each_token_with_source(text, |token, source| match last_word {
                Some(word) if std::ptr::eq(word, source) => prefix = Some(token.to_owned()),
                // The last part of an incomplete identifier, `Us` of `getUs`, is no indexed token.
                Some(word) if get_end(word) == get_end(source) => {}
                _ => exact.push(token.to_owned()),
            });
        }
        Self { exact, prefix }
    }

    pub(super) fn count_tokens(&self) -> usize {
        self.exact.len() + usize::from(self.prefix.is_some())
    }

    /// Reports whether `token` matches the query token at `position`.
    pub(super) fn matches_token(&self, position: usize, token: &str) -> bool {
        match self.exact.get(position) {
            Some(expected) => token == expected,
            None => self.prefix.as_ref().is_some_and(|prefix| token.starts_with(prefix)),
        }
    }
}
