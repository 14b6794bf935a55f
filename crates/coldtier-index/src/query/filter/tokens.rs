//! Conditions on the tokens of a full-text attribute.

use std::borrow::Cow;
use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashSet;

use super::bounds::{Bounds, Check, IndexResult};
use super::prefix::compile_prefix;
use super::revised::compile_with_revision;
use super::values::{read_key_rows, read_missing_rows};
use super::{CompiledFilter, try_any};
use crate::model::{FullTextOptions, Result, TextQuery, TokenizerKind, Value};
use crate::plan::Reader;
use crate::query::context::AttributeRef;
use crate::query::query_tokens::{find_prefix, find_prefix_word};
use crate::query::row_set::RowSet;
use crate::segment::{CommonTokens, Field, Segment, Term, encode_stop_part_key};
use crate::text::{Symbols, TRAILING_SYMBOL_PART, Tokenizer};

/// A string's header, its share of a list's unused capacity, and the allocator's rounding.
pub(super) const STRING_OVERHEAD_BYTES: usize = 48;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum TokenMode {
    All,
    Any,
    Sequence,
}

/// `last_as_prefix` only adds matches.
pub(super) fn compile_token_filter<'a>(
    attribute: AttributeRef<'a>,
    query: &TextQuery,
    mode: TokenMode,
) -> Result<CompiledFilter<'a>> {
    let prefix = find_prefix_word(&Tokenizer::new(attribute.get_text_options()?), query);
    compile_with_revision(attribute, query.input.get_texts(), prefix, mode, |options| {
        compile_with_options(attribute, options, query, mode)
    })
}

fn compile_with_options<'a>(
    attribute: AttributeRef<'a>,
    options: &FullTextOptions,
    query: &TextQuery,
    mode: TokenMode,
) -> CompiledFilter<'a> {
    use CompiledFilter::{And, Or, Tokens};
    let texts = query.input.get_texts();
    let create_condition =
        |last_word| Arc::new(TokenCondition::new(options, texts, last_word, mode));
    let compile_complete = || Tokens(attribute, create_condition(None));
    let Some((last_word, prefix)) = find_prefix(&Tokenizer::new(options), query) else {
        return compile_complete();
    };
    let mut filter = compile_prefix(attribute, options, prefix);
    if mode == TokenMode::Any {
        return Or(vec![filter, compile_complete()]);
    }
    let preceding = create_condition(Some(last_word));
    // An identifier also matches by its parts. The prefix covers any other complete word.
    let mut has_parts = false;
    preceding.tokenizer.for_each_token_with_role(last_word, |_, source, role| {
        has_parts |= preceding.tokenizer.is_whole_identifier(source, role);
    });
    if !preceding.is_empty() {
        filter = And(vec![filter, Tokens(attribute, preceding)]);
    }
    if has_parts { Or(vec![filter, compile_complete()]) } else { filter }
}

/// A missing value never matches. Without query tokens, `Any` matches no row, and the other modes
/// match every row that has the attribute.
pub(in crate::query) struct TokenCondition {
    tokenizer: Tokenizer,
    /// Keeps the tokens above `max_token_length`, so that they interrupt a sequence.
    sequence_tokenizer: Tokenizer,
    /// The tokens that may occur anywhere.
    tokens: Vec<String>,
    sequences: Vec<Sequence>,
    mode: TokenMode,
    /// Each array element is one token, so a sequence spans elements.
    is_pre_tokenized: bool,
}

/// Words that must be adjacent: a phrase, or the parts of an identifier.
struct Sequence {
    words: Vec<String>,
    /// An identifier and its parts. A value that has all of them matches, in any order.
    sufficient_tokens: Option<Vec<String>>,
    /// If more than `words` must be adjacent, the output and the symbols of [`Tokenizer::for_each_part`].
    parts: Option<(Vec<String>, Symbols)>,
}

impl Sequence {
    /// Returns `None` if `identifier` is equivalent to one word, or has no token.
    fn from_identifier(tokenizer: &Tokenizer, identifier: &str, symbols: Symbols) -> Option<Self> {
        let ([leading, trailing], mut parts) = (symbols, Vec::new());
        let text = [leading, identifier, trailing].concat();
        tokenizer.for_each_part(&text, symbols, |part| parts.push(part.to_owned()));
        let (words, has_symbol) = (list_words(tokenizer, identifier), symbols != [""; 2]);
        let forms = match symbols {
            ["", _] | [_, ""] => vec![text],
            _ => vec![[leading, identifier].concat(), [identifier, trailing].concat()],
        };
        match (words.len(), parts.len()) {
            (1, 1) => return None,
            (0, _) if tokenizer.convert_token(&forms[0]).is_none() => return None,
            // No part equals this token, so only the whole identifier matches.
            (_, 0) => parts.extend(tokenizer.convert_token(identifier)),
            _ => {}
        }
        let tokens = forms.iter().map(|form| tokenizer.convert_token(form));
        let sufficient_tokens = tokens.chain(words.iter().cloned().map(Some)).collect();
        let parts = (has_symbol || words.len() < 2).then_some((parts, symbols));
        Some(Self { words, sufficient_tokens, parts })
    }

    fn iter_strings(&self) -> impl Iterator<Item = &String> {
        let parts = self.parts.iter().flat_map(|(parts, _)| parts);
        self.words.iter().chain(self.sufficient_tokens.iter().flatten()).chain(parts)
    }

    fn create_matcher(&self) -> SequenceMatcher<'_> {
        SequenceMatcher::new(self.parts.as_ref().map_or(&self.words, |(parts, _)| parts))
    }

    fn scan_text(&self, tokenizer: &Tokenizer, text: &str, matcher: &mut SequenceMatcher<'_>) {
        let add_token = |token: &str| matcher.add_token(token);
        match self.parts {
            Some((_, symbols)) => tokenizer.for_each_part(text, symbols, add_token),
            None => tokenizer.for_each_word(text, add_token),
        }
    }

    /// Returns the keys of the common pairs and of the other words, and whether they decide
    /// that the words are adjacent.
    fn list_keys(&self, common_tokens: Option<&CommonTokens>) -> (Vec<Cow<'_, [u8]>>, bool) {
        let (mut keys, mut is_paired) = (Vec::new(), vec![false; self.words.len()]);
        for (index, [first, second]) in self.words.array_windows().enumerate() {
            if let Some(key) = common_tokens.and_then(|common| common.find_pair_key(first, second))
            {
                keys.push(key.to_vec().into());
                is_paired[index..index + 2].fill(true);
            }
        }
        let is_exact = is_paired == [true; 2]
            && self.parts.is_none()
            && common_tokens.is_some_and(CommonTokens::has_exact_pairs);
        let unpaired = self.words.iter().zip(is_paired).filter(|(_, is_paired)| !is_paired);
        keys.extend(unpaired.map(|(word, _)| word.as_bytes().into()));
        (keys, is_exact)
    }

    /// Returns two keys for each part that only a stop word gives. A matching row has one of the two,
    /// since the part may also be the token of another word.
    fn list_stop_part_keys(&self) -> Vec<[Vec<u8>; 2]> {
        let Some((parts, [leading, trailing])) = &self.parts else { return Vec::new() };
        let mut keys = Vec::new();
        for (index, part) in parts.iter().enumerate() {
            if part == leading || part == TRAILING_SYMBOL_PART || self.words.contains(part) {
                continue;
            }
            let symbols = match index {
                _ if !trailing.is_empty() && index + 2 == parts.len() => ["", trailing],
                1 => [leading, ""],
                _ => [""; 2],
            };
            keys.push([encode_stop_part_key(part, symbols), part.as_bytes().to_vec()]);
        }
        keys
    }
}

impl TokenCondition {
    /// Leaves out the tokens that end with or lie in `last_word`, a slice of `texts` that may be incomplete.
    fn new(
        options: &FullTextOptions,
        texts: &[String],
        last_word: Option<&str>,
        mode: TokenMode,
    ) -> Self {
        let tokenizer = Tokenizer::new(options);
        let last_range = last_word.map(|word| word.as_bytes().as_ptr_range());
        let is_complete = |source: &str| {
            let source = source.as_bytes().as_ptr_range();
            let is_within = |last: &Range<_>| last.start <= source.start && source.end <= last.end;
            !last_range.as_ref().is_some_and(|last| source.end == last.end || is_within(last))
        };
        let sequences = extract_sequences(&tokenizer, texts, mode, is_complete);
        let words = sequences.iter().flat_map(|sequence| &sequence.words);
        let (words, mut tokens) = (FxHashSet::from_iter(words.map(String::as_str)), Vec::new());
        for text in texts {
            tokenizer.for_each_token_with_role(text, |token, source, role| {
                let is_replaced =
                    mode != TokenMode::Any && tokenizer.is_whole_identifier(source, role);
                if is_complete(source) && !is_replaced && !words.contains(token) {
                    tokens.push(token.to_owned());
                }
            });
        }
        tokens.sort_unstable();
        tokens.dedup();
        tokens.shrink_to_fit();
        let is_pre_tokenized = options.tokenizer == TokenizerKind::PreTokenizedArray;
        let sequence_tokenizer = Tokenizer::new(options).without_length_limit();
        Self { tokens, sequences, tokenizer, sequence_tokenizer, mode, is_pre_tokenized }
    }

    /// Requires the words of `texts` anywhere, except those of `last_word`. Returns `None` if none is left.
    pub(super) fn from_words(
        options: &FullTextOptions,
        texts: &[String],
        last_word: Option<&str>,
    ) -> Option<Self> {
        let condition = Self::new(options, &[], None, TokenMode::All);
        let mut words = BTreeSet::from_iter(
            texts.iter().flat_map(|text| list_words(&condition.tokenizer, text)),
        );
        condition
            .tokenizer
            .for_each_word(last_word.unwrap_or_default(), |word| _ = words.remove(word));
        (!words.is_empty()).then(|| Self { tokens: Vec::from_iter(words), ..condition })
    }

    fn iter_strings(&self) -> impl Iterator<Item = &String> {
        self.tokens.iter().chain(self.sequences.iter().flat_map(Sequence::iter_strings))
    }

    /// Returns about the number of keys that [`Self::read_index`] looks up.
    pub(super) fn count_keys(&self) -> usize {
        self.iter_strings().count()
    }

    /// Returns about the bytes that the condition has allocated.
    pub(super) fn estimate_memory(&self) -> usize {
        let sizes = self.iter_strings().map(|text| STRING_OVERHEAD_BYTES + text.len());
        self.sequences.capacity() * size_of::<Sequence>() + sizes.sum::<usize>()
    }

    fn is_empty(&self) -> bool {
        self.tokens.is_empty() && self.sequences.is_empty()
    }

    pub(super) fn matches_value(&self, reader: &Reader, value: &Value) -> Result<bool> {
        let tokens = LazyCell::new(|| {
            let mut tokens = FxHashSet::default();
            self.tokenizer.for_each_value_token(value.iter_strings(), |token| {
                _ = tokens.insert(token.to_owned())
            });
            tokens
        });
        let has_tokens = |expected: &[String]| expected.iter().all(|token| tokens.contains(token));
        let lacks_sequence = |sequence: &Sequence| {
            reader.check_cancellation()?;
            // A stop word is a part with the stem of a word, but the index has no token for it.
            let is_match = self.matches_sequence(value, sequence)
                && (sequence.parts.is_none() || has_tokens(&sequence.words));
            Ok(!is_match && !sequence.sufficient_tokens.as_deref().is_some_and(has_tokens))
        };
        Ok(match self.mode {
            TokenMode::Any => self.tokens.iter().any(|token| tokens.contains(token)),
            TokenMode::All | TokenMode::Sequence => {
                *value != Value::Null
                    && !try_any(&self.sequences, lacks_sequence)?
                    && has_tokens(&self.tokens)
            }
        })
    }

    /// Like [`Self::matches_value`], for a row between the bounds of [`Self::read_index`].
    pub(super) fn matches_candidate(&self, reader: &Reader, value: &Value) -> Result<bool> {
        match &self.sequences[..] {
            [sequence] => Ok(self.matches_sequence(value, sequence)),
            _ => self.matches_value(reader, value),
        }
    }

    pub(super) fn count_sequences(&self) -> usize {
        self.sequences.len()
    }

    fn matches_sequence(&self, value: &Value, sequence: &Sequence) -> bool {
        let mut matcher = sequence.create_matcher();
        match value {
            Value::Array(elements) if !self.is_pre_tokenized => {
                return elements.iter().any(|element| self.matches_sequence(element, sequence));
            }
            Value::String(text) if self.tokenizer.is_searchable(text) => {
                self.search_text(text, sequence, &mut matcher);
            }
            Value::String(text) => sequence.scan_text(&self.sequence_tokenizer, text, &mut matcher),
            _ => self
                .sequence_tokenizer
                .for_each_value_token(value.iter_strings(), |token| matcher.add_token(token)),
        }
        matcher.is_match
    }

    /// Tokenizes only those pieces of `text`, between whitespace, that may start or continue a match.
    fn search_text(&self, text: &str, sequence: &Sequence, matcher: &mut SequenceMatcher<'_>) {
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
            sequence.scan_text(&self.sequence_tokenizer, &text[start..end], matcher);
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
        let (mut keys, mut lookups) = (Vec::new(), Vec::new());
        for sequence in &self.sequences {
            let (word_keys, is_exact) = sequence.list_keys(common_tokens);
            let sufficient_tokens = sequence.sufficient_tokens.as_deref().unwrap_or_default();
            let stop_keys =
                if segment.has_word_keys() { sequence.list_stop_part_keys() } else { Vec::new() };
            lookups
                .push(([word_keys.len(), sufficient_tokens.len(), 2 * stop_keys.len()], is_exact));
            keys.extend(word_keys);
            keys.extend(sufficient_tokens.iter().map(|token| token.as_bytes().into()));
            keys.extend(stop_keys.into_iter().flatten().map(Cow::Owned));
        }
        if lookups.iter().any(|(_, is_exact)| !is_exact) {
            segment.request_row_index(reader);
        }
        let (mut superset, all_terms) =
            futures::try_join!(self.read_rows(field, row_count), field.find_terms(&keys))?;
        let (mut all_terms, mut subset) = (all_terms.into_iter(), None);
        for (key_counts, is_exact) in lookups {
            reader.check_cancellation()?;
            let [terms, sufficient_terms, stop_terms] =
                key_counts.map(|count| Vec::from_iter(all_terms.by_ref().take(count)));
            let matches = match sufficient_terms.is_empty() {
                true => RowSet::create_empty(row_count),
                false => intersect_terms(sufficient_terms, row_count)?,
            };
            let mut candidates = intersect_terms(terms, row_count)?;
            for terms in stop_terms.chunks(2) {
                let mut rows = RowSet::create_empty(row_count);
                terms.iter().flatten().try_for_each(|term| rows.insert_postings(&term.postings))?;
                candidates = candidates.into_intersection(&rows);
            }
            superset = superset.into_intersection(&candidates.into_union(&matches));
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
        match self.mode {
            TokenMode::Any => read_key_rows(field, &self.tokens, row_count).await,
            _ if self.is_empty() => {
                Ok(read_missing_rows(field, row_count).await?.into_complement())
            }
            _ => intersect_terms(field.find_terms(&self.tokens).await?, row_count),
        }
    }
}

/// Returns the sequences that `texts` require. Only a complete identifier gives one.
fn extract_sequences(
    tokenizer: &Tokenizer,
    texts: &[String],
    mode: TokenMode,
    is_complete: impl Fn(&str) -> bool,
) -> Vec<Sequence> {
    let mut sequences = Vec::new();
    if mode == TokenMode::Any {
        return sequences;
    }
    let mut identifiers = FxHashSet::default();
    for text in texts {
        tokenizer.for_each_identifier(text, |identifier, symbols @ [_, trailing]| {
            if (is_complete(identifier) || !trailing.is_empty())
                && identifiers.insert((identifier.to_owned(), symbols))
            {
                sequences.extend(Sequence::from_identifier(tokenizer, identifier, symbols));
            }
        });
    }
    if mode == TokenMode::Sequence {
        sequences.retain(|sequence| sequence.parts.is_some());
        let words = Vec::from_iter(texts.iter().flat_map(|text| list_words(tokenizer, text)));
        if words.len() > 1 {
            sequences.insert(0, Sequence { words, sufficient_tokens: None, parts: None });
        }
    }
    sequences
}

fn list_words(tokenizer: &Tokenizer, text: &str) -> Vec<String> {
    let mut words = Vec::new();
    tokenizer.for_each_word(text, |word| words.push(word.to_owned()));
    words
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

    const KINDS: [TokenizerKind; 4] = [
        TokenizerKind::Code,
        TokenizerKind::WordV4,
        TokenizerKind::WordV2,
        TokenizerKind::Whitespace,
    ];

    #[test]
    fn pairs_without_the_exactness_marker_are_verified() {
        let words = vec!["a".to_owned(), "b".to_owned()];
        let sequence = Sequence { words, sufficient_tokens: None, parts: None };
        for (json, expected) in [(r#"["a", "b"]"#, false), (r#"["", "a", "b"]"#, true)] {
            let common_tokens: CommonTokens = serde_json::from_str(json).unwrap();
            let (keys, is_exact) = sequence.list_keys(Some(&common_tokens));
            assert_eq!((keys.len(), is_exact), (1, expected), "{json}");
        }
    }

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
            text in "([aAtT1]{1,3}(y|ying|ies|bility|ization|ed|ively)?([$#]|[+]{2})?[ _.'\n\x0b]{0,2}){0,60}",
            (kind, flags) in (select(&KINDS), any::<[bool; 3]>()),
            (start, length) in (any::<Index>(), 2..12usize),
        ) {
            let [case_sensitive, remove_stopwords, stemming] = flags;
            let options =
                FullTextOptions { case_sensitive, remove_stopwords, stemming, ..FullTextOptions::new(kind) };
            let phrase = text.chars().skip(start.index(text.len() + 1)).take(length).collect();
            let condition = TokenCondition::new(&options, &[phrase], None, TokenMode::Sequence);
            for sequence in &condition.sequences {
                let mut expected = sequence.create_matcher();
                sequence.scan_text(&condition.sequence_tokenizer, &text, &mut expected);
                prop_assert_eq!(condition.matches_sequence(&Value::String(text.clone()), sequence), expected.is_match);
            }
        }
    }
}
