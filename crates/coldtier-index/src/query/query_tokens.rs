//! The tokens of a full-text operand.

use crate::model::{TextInput, TextQuery};
use crate::text::Tokenizer;

/// A tokenized [`TextQuery`].
pub(super) struct QueryTokens {
    /// The tokens that must match exactly, in order and with repetitions.
    pub(super) exact: Vec<String>,
    /// The last token, with `last_as_prefix`.
    pub(super) prefix: Option<String>,
}

impl QueryTokens {
    /// Tokens that the client has split also pass through `tokenizer`, which normalizes them.
    pub(super) fn new(tokenizer: &Tokenizer, query: &TextQuery) -> Self {
        let texts = match &query.input {
            TextInput::Text(text) => std::slice::from_ref(text),
            TextInput::Tokens(tokens) => tokens,
        };
        let mut exact = Vec::new();
        for text in texts {
            tokenizer.for_each_token(text, |token| exact.push(token.to_owned()));
        }
        Self { prefix: exact.pop_if(|_| query.last_as_prefix), exact }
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
