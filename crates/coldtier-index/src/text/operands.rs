//! Normalizes operands, and rewrites those that the tokenizer of an earlier revision misreads.

use std::collections::BTreeSet;

use super::{FullTextOptions, TextInput, TextQuery, TokenizerKind};
use super::{Revision, TokenRole, Tokenizer, locate_slice};

/// Returns the normalized `query`, in a spelling of which `options` and their revision drop the same words.
/// `is_disjunction` states that any one token matches, so that a further one only adds rows.
pub(crate) fn revise_operand(
    options: &FullTextOptions,
    query: &TextQuery,
    is_disjunction: bool,
) -> TextQuery {
    let (tokenizer, revision) = (Tokenizer::new(options), Revision::find(options));
    let revise_text = |text: &String| {
        let text = tokenizer.normalize_text(text);
        let Some(revision) = &revision else { return text.into_owned() };
        let text = revision.convert_dropped_words(&text, is_disjunction);
        if is_disjunction {
            revision.add_dropped_parts(revision.add_trailing_symbols(text))
        } else {
            text
        }
    };
    let input = match &query.input {
        TextInput::Text(text) => TextInput::Text(revise_text(text)),
        TextInput::Tokens(tokens) => TextInput::Tokens(tokens.iter().map(revise_text).collect()),
    };
    TextQuery { input, ..*query }
}

impl Revision {
    /// Reports whether the slice `word` of `text` is a part of an identifier, or has a symbol. Its case
    /// then decides how `text` is split.
    fn is_joined(&self, text: &str, word: &str) -> bool {
        let is_member = |c: char| c.is_alphanumeric() || "_$@#+".contains(c);
        let range = locate_slice(text, word);
        self.stored.kind.is_code()
            && (text[..range.start].ends_with(is_member)
                || text[range.end..].starts_with(is_member))
    }

    /// Returns the joined words of `text` that are stop words in only one of the two revisions, such as
    /// those of `SİZ_İLİŞKİ` and `#SIZ`. No spelling of the operand makes the revisions agree on them.
    pub(crate) fn list_misread_parts<'a>(&self, text: &'a str) -> Vec<&'a str> {
        let mut parts = Vec::new();
        if self.changes_case() && self.options.remove_stopwords {
            self.stored.split_text(text, |word, _| {
                if self.stored.is_stop_word(word) != self.revised.is_stop_word(word)
                    && self.is_joined(text, word)
                {
                    parts.push(&text[locate_slice(text, word)]);
                }
            });
        }
        parts
    }

    /// Prepends `sız` for `#SIZ`, whose word the stored tokenizer takes for the stop word `siz`.
    fn add_dropped_parts(&self, text: String) -> String {
        let parts = self
            .list_misread_parts(&text)
            .into_iter()
            .filter(|part| self.stored.is_stop_word(part));
        let words =
            BTreeSet::from_iter(parts.map(|part| self.revised.convert_case(part).into_owned()));
        Vec::from_iter(words.into_iter().chain([text])).join(" ")
    }

    /// Converts a word to lowercase if its capitals change whether it is overlong or a stop word.
    fn convert_dropped_words(&self, text: &str, is_disjunction: bool) -> String {
        let Self { stored, revised, .. } = self;
        let (mut converted, mut end) = (String::new(), 0);
        stored.split_text(text, |word, role| {
            let range = locate_slice(text, word);
            if !self.changes_case() || role != TokenRole::Word || self.is_joined(text, word) {
                return;
            }
            let needs_conversion = match (stored.convert_token(word), revised.convert_token(word)) {
                (None, Some(_)) => is_disjunction || !stored.is_stop_word(word),
                // The stored token of a word with `I` is another word, whose matches remain.
                (Some(_), None) => {
                    revised.is_stop_word(word) && !(is_disjunction && word.contains('I'))
                }
                _ => false,
            };
            if needs_conversion {
                converted.extend([&text[end..range.start], &*revised.convert_case(word)]);
                end = range.end;
            }
        });
        converted + &text[end..]
    }

    /// Prepends `if#` for `@if#`, since no token of a stop word finds the rows with its trailing symbol.
    fn add_trailing_symbols(&self, text: String) -> String {
        if self.stored.kind != TokenizerKind::Code || !self.options.remove_stopwords {
            return text;
        }
        let mut words = BTreeSet::new();
        self.stored.for_each_identifier(&text, |identifier, [leading, trailing]| {
            if !leading.is_empty() && !trailing.is_empty() && self.stored.is_stop_word(identifier) {
                words.insert([identifier, trailing].concat());
            }
        });
        self.stored.for_each_token_with_source(&text, |_, source| _ = words.remove(source));
        Vec::from_iter(words.into_iter().chain([text])).join(" ")
    }
}
