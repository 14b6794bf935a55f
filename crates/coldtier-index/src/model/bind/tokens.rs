//! Refuses the operands of token filters that lose their meaning in the tokenizer.

use super::vacuous_filter::ALL_ROWS_HINT;
use crate::model::{FullTextOptions, Result, TextQuery, quote_text};
use crate::text::{TokenRole, Tokenizer};

/// Fails if `max_token_length` drops a token of `query`. An identifier needs only its parts.
pub(super) fn check_token_lengths(
    options: &FullTextOptions,
    query: &TextQuery,
    is_sequence: bool,
) -> Result<()> {
    let (tokenizer, length_max) =
        (Tokenizer::new(options).without_length_limit(), options.max_token_length);
    let has_word = |source: &str| {
        let mut has_word = false;
        tokenizer.for_each_word(source, |_| has_word = true);
        has_word
    };
    let mut overlong_token = None;
    for text in query.input.get_texts() {
        tokenizer.for_each_token_with_role(text, |token, source, role| {
            if token.len() > length_max.into()
                && !(is_sequence && role == TokenRole::Compound)
                && !(tokenizer.is_whole_identifier(source, role) && has_word(source))
            {
                overlong_token.get_or_insert_with(|| quote_text(token));
            }
        });
    }
    match overlong_token {
        Some(token) => reject!(
            "token {token} exceeds the max_token_length of {length_max} bytes, so it is not \
             indexed; raise max_token_length, or use Glob or Regex"
        ),
        None => Ok(()),
    }
}

/// Fails if `query` has no token, or if the tokenizer drops its prefix.
pub(super) fn check_token_presence(options: &FullTextOptions, query: &TextQuery) -> Result<()> {
    let (tokenizer, texts) = (Tokenizer::new(options), query.input.get_texts());
    let has_token = |text: &str| {
        let mut has_token = false;
        tokenizer.for_each_token(text, |_| has_token = true);
        has_token
    };
    if !texts.iter().any(|text| has_token(text)) {
        reject!(
            "the operand {} has no token, expected a word that is not a stop word; {ALL_ROWS_HINT}",
            quote_text(&texts.join(" "))
        );
    }
    match texts.iter().rev().find_map(|text| tokenizer.find_last_word(text)) {
        Some(word) if query.last_as_prefix && !has_token(word) => {
            reject!("the prefix {} is a stop word; remove it, or use Glob", quote_text(word))
        }
        _ => Ok(()),
    }
}
