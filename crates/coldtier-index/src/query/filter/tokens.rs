//! Conditions on the tokens of a full-text attribute.

use std::cell::LazyCell;
use std::sync::Arc;

use rustc_hash::FxHashSet;

use super::bounds::{Bounds, Check, IndexResult};
use super::try_any;
use super::values::{read_key_rows, read_missing_rows, scan_key_rows};
use crate::model::{FullTextOptions, Result, TextQuery, TokenizerKind, Value};
use crate::plan::{Reader, try_join_all};
use crate::query::context::AttributeRef;
use crate::query::query_tokens::QueryTokens;
use crate::query::row_set::RowSet;
use crate::segment::{CommonTokens, Field, KeyRange, Segment, Term};
use crate::text::{TokenRole, Tokenizer};

#[derive(Clone, Copy, PartialEq)]
pub(super) enum TokenMode {
    All,
    Any,
    Sequence,
}

/// A missing value never matches. Without query tokens, `Any` matches no row, and the other modes
/// match every row that has the attribute.
pub(in crate::query) struct TokenCondition {
    tokenizer: Tokenizer,
    /// The tokens that may occur anywhere.
    query: QueryTokens,
    sequences: Vec<Sequence>,
    mode: TokenMode,
    /// Each array element is one token, so a sequence spans elements.
    is_pre_tokenized: bool,
}

/// Two or more words that must be adjacent: a phrase, or the parts of an identifier.
struct Sequence {
    words: Vec<String>,
    /// An identifier and its parts. A value that has all of them matches, in any order.
    sufficient_tokens: Option<Vec<String>>,
}

impl Sequence {
    /// Returns the keys of the common pairs and of the other words, and whether they decide
    /// that the words are adjacent.
    fn list_keys(&self, common_tokens: Option<&CommonTokens>) -> (Vec<Vec<u8>>, bool) {
        let (mut keys, mut is_paired) = (Vec::new(), vec![false; self.words.len()]);
        for (index, [first, second]) in self.words.array_windows().enumerate() {
            if let Some(key) = common_tokens.and_then(|common| common.find_pair_key(first, second))
            {
                keys.push(key.to_vec());
                is_paired[index..index + 2].fill(true);
            }
        }
        let is_exact = is_paired == [true; 2];
        let unpaired = self.words.iter().zip(is_paired).filter(|(_, is_paired)| !is_paired);
        keys.extend(unpaired.map(|(word, _)| word.as_bytes().to_vec()));
        (keys, is_exact)
    }
}

impl TokenCondition {
    pub(super) fn new(options: &FullTextOptions, query: &TextQuery, mode: TokenMode) -> Self {
        let tokenizer = Tokenizer::new(options);
        let is_pre_tokenized = options.tokenizer == TokenizerKind::PreTokenizedArray;
        let mut tokens = QueryTokens::new(&tokenizer, query);
        let sequences = extract_sequences(&tokenizer, query, mode, &mut tokens.exact);
        Self { query: tokens, sequences, tokenizer, mode, is_pre_tokenized }
    }

    pub(super) fn matches_value(&self, reader: &Reader, value: &Value) -> Result<bool> {
        let tokens = LazyCell::new(|| {
            let mut tokens = FxHashSet::default();
            self.tokenizer.for_each_value_token(value, |token| _ = tokens.insert(token.to_owned()));
            tokens
        });
        let has_tokens = |expected: &[String]| expected.iter().all(|token| tokens.contains(token));
        let lacks_sequence = |Sequence { words, sufficient_tokens }: &Sequence| {
            reader.check_cancellation()?;
            Ok(!self.matches_sequence(value, words)
                && !sufficient_tokens.as_deref().is_some_and(has_tokens))
        };
        let mut positions = 0..self.query.count_tokens();
        let is_present = |position: usize| match self.query.exact.get(position) {
            Some(token) => tokens.contains(token),
            None => tokens.iter().any(|token| self.query.matches_token(position, token)),
        };
        Ok(match self.mode {
            TokenMode::Any => positions.any(is_present),
            TokenMode::All | TokenMode::Sequence => {
                *value != Value::Null
                    && !try_any(&self.sequences, lacks_sequence)?
                    && positions.all(is_present)
            }
        })
    }

    /// Like [`Self::matches_value`], for a row between the bounds of [`Self::read_index`].
    pub(super) fn matches_candidate(&self, reader: &Reader, value: &Value) -> Result<bool> {
        match &self.sequences[..] {
            [sequence] => Ok(self.matches_sequence(value, &sequence.words)),
            _ => self.matches_value(reader, value),
        }
    }

    pub(super) fn count_sequences(&self) -> usize {
        self.sequences.len()
    }

    fn matches_sequence(&self, value: &Value, sequence: &[String]) -> bool {
        let mut matcher = SequenceMatcher::new(sequence);
        match value {
            Value::Array(elements) if !self.is_pre_tokenized => {
                return elements.iter().any(|element| self.matches_sequence(element, sequence));
            }
            Value::String(text) if self.tokenizer.is_searchable(text) => {
                self.search_text(text, &mut matcher);
            }
            Value::String(text) => {
                self.tokenizer.for_each_word(text, |word| matcher.add_token(word))
            }
            _ => self.tokenizer.for_each_value_token(value, |token| matcher.add_token(token)),
        }
        matcher.is_match
    }

    /// Tokenizes only those pieces of `text`, between whitespace, that may start or continue a match.
    fn search_text(&self, text: &str, matcher: &mut SequenceMatcher<'_>) {
        let (bytes, first_token) = (text.as_bytes(), matcher.sequence[0].as_bytes());
        let mut start = 0;
        while start < bytes.len() && !matcher.is_match {
            if matcher.matched_length == 0 {
                let Some(offset) = self.tokenizer.find_token_candidate(bytes, first_token, start)
                else {
                    return;
                };
                let preceding = bytes[start..offset].iter().rposition(u8::is_ascii_whitespace);
                start += preceding.map_or(0, |index| index + 1);
            }
            let length = bytes[start..].iter().position(u8::is_ascii_whitespace);
            let end = length.map_or(bytes.len(), |length| start + length);
            self.tokenizer.for_each_word(&text[start..end], |word| matcher.add_token(word));
            start = end + 1;
        }
    }

    /// Takes at most one round. The index has no positions, so it only bounds a sequence, unless
    /// that is one pair of common tokens.
    pub(super) async fn read_index(
        self: &Arc<Self>,
        attribute: AttributeRef<'_>,
        reader: &Reader,
        segment: &Segment,
    ) -> Result<IndexResult> {
        let (field, attribute_id) =
            (attribute.open_text_field(segment, reader)?, attribute.get_definition()?.id);
        let (row_count, common_tokens) =
            (segment.get_row_count(), segment.get_common_tokens(attribute_id));
        let lookups = self.sequences.iter().map(|sequence| async move {
            let (keys, is_exact) = sequence.list_keys(common_tokens);
            if !is_exact {
                segment.request_row_index(reader);
            }
            let sufficient_tokens = sequence.sufficient_tokens.as_deref().unwrap_or_default();
            let (terms, sufficient_terms) =
                futures::try_join!(field.find_terms(&keys), field.find_terms(sufficient_tokens))?;
            Result::<_>::Ok((terms, sufficient_terms, is_exact))
        });
        let lookups = try_join_all(Vec::from_iter(lookups));
        let (mut superset, lookups) =
            futures::try_join!(self.read_rows(field, row_count), lookups)?;
        let mut subset = None;
        for (terms, sufficient_terms, is_exact) in lookups {
            let matches = match sufficient_terms.is_empty() {
                true => RowSet::create_empty(row_count),
                false => intersect_terms(sufficient_terms, row_count)?,
            };
            superset = superset
                .into_intersection(&intersect_terms(terms, row_count)?.into_union(&matches));
            if !is_exact {
                subset = Some(subset.iter().fold(matches, RowSet::into_intersection));
            }
        }
        let Some(subset) = subset else { return Ok(IndexResult::Exact(superset)) };
        let subset = subset.into_intersection(&superset);
        let check = Check::Sequence(attribute_id, self.clone());
        Ok(IndexResult::Bounded(Bounds { subset, superset, check }))
    }

    /// Evaluates the tokens that may occur anywhere, in at most one round.
    async fn read_rows(&self, field: Field<'_>, row_count: u32) -> Result<RowSet> {
        let keys = &Vec::from_iter(self.query.exact.iter().map(|token| token.as_bytes().to_vec()));
        let exact_rows = async {
            match self.mode {
                TokenMode::Any => read_key_rows(field, keys, row_count).await,
                _ if self.query.count_tokens() == 0 && self.sequences.is_empty() => {
                    Ok(read_missing_rows(field, row_count).await?.into_complement())
                }
                _ => intersect_terms(field.find_terms(keys).await?, row_count),
            }
        };
        let Some(prefix) = &self.query.prefix else { return exact_rows.await };
        let (exact_rows, prefix_rows) =
            futures::try_join!(exact_rows, read_prefix_rows(field, prefix, row_count))?;
        Ok(match self.mode {
            TokenMode::Any => exact_rows.into_union(&prefix_rows),
            TokenMode::All | TokenMode::Sequence => exact_rows.into_intersection(&prefix_rows),
        })
    }
}

/// Returns the sequences that `query` requires, and removes from `tokens` those that they replace.
fn extract_sequences(
    tokenizer: &Tokenizer,
    query: &TextQuery,
    mode: TokenMode,
    tokens: &mut Vec<String>,
) -> Vec<Sequence> {
    let list_words = |text: &str| {
        let mut words = Vec::new();
        tokenizer.for_each_word(text, |word| words.push(word.to_owned()));
        words
    };
    let (texts, mut sequences) = (query.input.get_texts(), Vec::new());
    if mode == TokenMode::Any {
        return sequences;
    }
    for text in texts {
        tokenizer.for_each_token_with_role(text, |identifier, source, role| {
            if role == TokenRole::Compound
                && let Some(index) = tokens.iter().position(|token| token == identifier)
                && let parts @ [_, _, ..] = &list_words(source)[..]
            {
                let sufficient_tokens = Some([parts, &[tokens.swap_remove(index)]].concat());
                sequences.push(Sequence { words: parts.to_vec(), sufficient_tokens });
            }
        });
    }
    if mode == TokenMode::Sequence {
        let words = texts.iter().flat_map(|text| list_words(text)).collect();
        sequences = vec![Sequence { words, sufficient_tokens: None }];
        sequences.retain(|sequence| sequence.words.len() > 1);
    }
    let words = FxHashSet::from_iter(sequences.iter().flat_map(|sequence| &sequence.words));
    tokens.retain(|token| !words.contains(token));
    sequences
}

/// Finds a sequence in a stream of tokens, in linear time (Knuth, Morris and Pratt).
struct SequenceMatcher<'a> {
    sequence: &'a [String],
    /// The length of the sequence's longest prefix that ends at the last token.
    matched_length: usize,
    /// For each prefix that has matched, the length of its longest proper suffix that is a prefix.
    border_lengths: Vec<usize>,
    is_match: bool,
}

impl<'a> SequenceMatcher<'a> {
    fn new(sequence: &'a [String]) -> Self {
        Self { sequence, matched_length: 0, border_lengths: Vec::new(), is_match: false }
    }

    fn add_token(&mut self, token: &str) {
        if !self.is_match {
            self.matched_length = self.extend_prefix(self.matched_length, token);
            if self.matched_length > self.border_lengths.len() {
                let previous = self.border_lengths.last();
                let length = previous.map_or(0, |&length| self.extend_prefix(length, token));
                self.border_lengths.push(length);
            }
            self.is_match = self.matched_length == self.sequence.len();
        }
    }

    /// Returns the matched length if `token` follows the prefix of `length`.
    fn extend_prefix(&self, mut length: usize, token: &str) -> usize {
        while self.sequence[length] != token {
            let Some(index) = length.checked_sub(1) else { return 0 };
            length = self.border_lengths[index];
        }
        length + 1
    }
}

/// Returns the rows that have a token that starts with `prefix`.
pub(in crate::query) async fn read_prefix_rows(
    field: Field<'_>,
    prefix: &str,
    row_count: u32,
) -> Result<RowSet> {
    scan_key_rows(field, &KeyRange::from_prefix(prefix.as_bytes()), None, row_count).await
}

fn intersect_terms(terms: Vec<Option<Term>>, row_count: u32) -> Result<RowSet> {
    let terms: Option<Vec<_>> = terms.into_iter().collect();
    let Some(terms) = terms else { return Ok(RowSet::create_empty(row_count)) };
    terms.iter().try_fold(RowSet::create_full(row_count), |intersection, term| {
        let mut rows = RowSet::create_empty(row_count);
        rows.insert_postings(&term.postings)?;
        Ok(intersection.into_intersection(&rows))
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::{Index, select};

    use super::*;
    use crate::model::TextInput;

    const KINDS: [TokenizerKind; 4] = [
        TokenizerKind::Code,
        TokenizerKind::WordV4,
        TokenizerKind::WordV2,
        TokenizerKind::Whitespace,
    ];

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(4096))]
        #[test]
        fn sequence_matcher_equals_a_scan(text in "[ab]{0,30}", phrase in "[ab]{2,8}") {
            let sequence = Vec::from_iter(phrase.chars().map(String::from));
            let mut matcher = SequenceMatcher::new(&sequence);
            text.chars().for_each(|token| matcher.add_token(&token.to_string()));
            prop_assert_eq!(matcher.is_match, text.contains(&phrase));
        }

        #[test]
        fn searching_equals_tokenizing_the_whole_text(
            text in "([aAtT1]{1,3}(y|ying|ies|bility|ization|ed|ively)?[ _.'\n\x0b]{0,2}){0,60}",
            (kind, flags) in (select(&KINDS), any::<[bool; 3]>()),
            (start, length) in (any::<Index>(), 2..12usize),
        ) {
            let [case_sensitive, remove_stopwords, stemming] = flags;
            let options =
                FullTextOptions { case_sensitive, remove_stopwords, stemming, ..FullTextOptions::new(kind) };
            let phrase = text.chars().skip(start.index(text.len() + 1)).take(length).collect();
            let query = TextQuery { input: TextInput::Text(phrase), last_as_prefix: false };
            let condition = TokenCondition::new(&options, &query, TokenMode::Sequence);
            for Sequence { words: sequence, .. } in &condition.sequences {
                let mut expected = SequenceMatcher::new(sequence);
                condition.tokenizer.for_each_word(&text, |token| expected.add_token(token));
                prop_assert_eq!(condition.matches_sequence(&Value::String(text.clone()), sequence), expected.is_match);
            }
        }
    }
}
