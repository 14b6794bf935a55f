//! Finds the fragments of a text attribute that match a query.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;

use unicode_segmentation::UnicodeSegmentation;

use crate::model::{
    Fragment, FragmentBoundary, FullTextOptions, Highlight, OffsetUnit, Result, TextQuery, Value,
};
use crate::plan::Reader;
use crate::query::query_tokens::QueryTokens;
use crate::text::{Prefix, Revision, Tokenizer, locate_slice, revise_operand};

/// The characters after which the sentence splitter looks ahead.
const FULL_STOPS: [char; 4] = ['.', '\u{2024}', '\u{FE52}', '\u{FF0E}'];

/// A sentence ends if this many bytes without a word follow a full stop.
const SENTENCE_GAP_BYTES_MAX: usize = 64;

/// A [`Highlight`] with tokenized queries.
pub(super) struct Highlighter<'a> {
    highlight: &'a Highlight,
    /// Keeps the tokens above `max_token_length`, whose revised ones may be shorter, and the stop
    /// words of an index that has a `revised` matcher.
    text_tokenizer: Tokenizer,
    stored: TokenMatcher,
    /// The words that a query of a `turkish_v1` index finds in addition.
    revised: Option<TokenMatcher>,
}

/// The tokens of the queries, by one tokenizer.
struct TokenMatcher {
    tokenizer: Tokenizer,
    tokens: BTreeSet<String>,
    prefixes: Vec<Prefix>,
}

/// A fragment that has a match. Its ranges are byte offsets in `text`.
struct Candidate<'a> {
    text: &'a str,
    array_index: Option<usize>,
    range: Range<usize>,
    match_ranges: Vec<Range<usize>>,
    matched_tokens: BTreeSet<&'a str>,
}

impl<'a> Highlighter<'a> {
    pub(super) fn new(
        highlight: &'a Highlight,
        queries: &[&TextQuery],
        options: &FullTextOptions,
    ) -> Self {
        let queries = &Vec::from_iter(queries.iter().map(|q| revise_operand(options, q, true)));
        let revision = Revision::find(options);
        // The next revision of `code` only adds tokens.
        let tokenizer = revision.as_ref().map_or(options.tokenizer, |r| r.options.tokenizer);
        let create_tokenizer = |tokenizer, language| {
            Tokenizer::new(&FullTextOptions { tokenizer, language, ..options.clone() })
        };
        let create_matcher = |language| {
            let mut matcher = TokenMatcher::new(create_tokenizer(tokenizer, language), queries);
            // The prefix of `$i#` is `$i` in `code_v2`, but `i#` in the next revision.
            if tokenizer != options.tokenizer {
                let indexed =
                    TokenMatcher::new(create_tokenizer(options.tokenizer, language), queries);
                matcher.prefixes.extend(indexed.prefixes);
            }
            matcher
        };
        let revision = revision.filter(Revision::changes_case);
        let remove_stopwords = options.remove_stopwords && revision.is_none();
        let text_options = FullTextOptions { tokenizer, remove_stopwords, ..options.clone() };
        Self {
            highlight,
            text_tokenizer: Tokenizer::new(&text_options).without_length_limit(),
            stored: create_matcher(options.language),
            revised: revision.map(|revision| create_matcher(revision.options.language)),
        }
    }

    /// Returns the approximate bytes of the tokens and their tree.
    pub(super) fn estimate_memory(&self) -> usize {
        let tokens = self.revised.iter().chain([&self.stored]).flat_map(|matcher| &matcher.tokens);
        tokens.map(|token| 2 * size_of::<String>() + token.len()).sum()
    }

    /// Returns the best fragments of a string or an array of strings: those with the most distinct
    /// matching tokens, then the most matches, then the earliest.
    pub(super) fn find_fragments(&self, reader: &Reader, value: &Value) -> Result<Vec<Fragment>> {
        let (elements, is_array) = match value {
            Value::Array(elements) => (elements.as_slice(), true),
            scalar => (std::slice::from_ref(scalar), false),
        };
        let get_rank = |c: &Candidate| Reverse((c.matched_tokens.len(), c.match_ranges.len()));
        let mut best: Vec<Candidate> = Vec::new();
        for (index, element) in elements.iter().enumerate() {
            let Value::String(text) = element else { continue };
            self.for_each_candidate(reader, text, is_array.then_some(index), |candidate| {
                let position = best.partition_point(|c| get_rank(c) <= get_rank(&candidate));
                best.insert(position, candidate);
                best.truncate(self.highlight.fragment_limit);
            })?;
        }
        let convert = |c: Candidate| {
            create_fragment(self.highlight, c.text, c.array_index, c.range, &c.match_ranges)
        };
        best.into_iter().map(|c| reader.check_cancellation().map(|()| convert(c))).collect()
    }

    /// Calls `emit` with each fragment that has a match. A boundary inside a match is ignored.
    fn for_each_candidate<'t>(
        &'t self,
        reader: &Reader,
        text: &'t str,
        array_index: Option<usize>,
        mut emit: impl FnMut(Candidate<'t>),
    ) -> Result<()> {
        let fragments = split_fragments(text, self.highlight.boundary);
        let mut fragments = fragments.map(|fragment| locate_slice(text, fragment)).peekable();
        // Returns the fragment that has the byte at `offset`, or else that byte. The offsets ascend.
        let mut find_fragment = |offset: usize| {
            while fragments.next_if(|fragment| fragment.end <= offset).is_some()
                && reader.check_cancellation().is_ok()
            {}
            let fragment = fragments.peek().filter(|fragment| fragment.contains(&offset));
            fragment.cloned().unwrap_or(offset..offset + 1)
        };
        let mut current: Option<Candidate> = None;
        for chunk in self.text_tokenizer.split_chunks(text) {
            let find_match = |token: &str, source: &str| self.find_query_token(token, source);
            self.text_tokenizer.locate_tokens(chunk, find_match, |matched_token, range| {
                let range = locate_slice(text, &chunk[range]);
                current.take_if(|c| c.range.end <= range.start).into_iter().for_each(&mut emit);
                let candidate = current.get_or_insert_with(|| Candidate {
                    text,
                    array_index,
                    range: find_fragment(range.start),
                    match_ranges: Vec::new(),
                    matched_tokens: BTreeSet::new(),
                });
                if candidate.range.end < range.end {
                    candidate.range.end = find_fragment(range.end - 1).end;
                }
                candidate.matched_tokens.insert(matched_token);
                // The code tokenizer emits an identifier before its parts.
                if candidate.match_ranges.last().is_none_or(|last| last.end <= range.start) {
                    candidate.match_ranges.push(range);
                }
            });
            reader.check_cancellation()?;
        }
        current.into_iter().for_each(emit);
        Ok(())
    }

    /// Like [`TokenMatcher::find_query_token`]. The revised token is the same for every case of a word.
    fn find_query_token(&self, token: &str, source: &str) -> Option<&str> {
        let revised = self.revised.as_ref().and_then(|matcher| {
            matcher.find_query_token(&matcher.tokenizer.convert_token(source)?, source)
        });
        let tokenizer = &self.stored.tokenizer;
        let is_indexed = || tokenizer.has_valid_length(token) && !tokenizer.is_stop_word(source);
        revised.or_else(|| self.stored.find_query_token(token, source).filter(|_| is_indexed()))
    }
}

impl TokenMatcher {
    fn new(tokenizer: Tokenizer, queries: &[TextQuery]) -> Self {
        let (mut tokens, mut prefixes) = (BTreeSet::new(), Vec::new());
        let tokenize = |query: &TextQuery| QueryTokens::new(&tokenizer, query);
        for QueryTokens { exact, prefix } in queries.iter().map(tokenize) {
            tokens.extend(exact);
            prefixes.extend(prefix);
        }
        Self { tokenizer, tokens, prefixes }
    }

    /// Returns the query token that `token`, which the text `source` gave, matches.
    fn find_query_token(&self, token: &str, source: &str) -> Option<&str> {
        let is_match = |prefix: &&Prefix| prefix.matches_token(&self.tokenizer, token, source);
        let find_prefix = || self.prefixes.iter().find(is_match).map(|prefix| &prefix.token);
        self.tokens.get(token).or_else(find_prefix).map(String::as_str)
    }
}

/// Returns the fragment at the bytes `range` of `text`, which contains the ascending `match_ranges`.
pub(super) fn create_fragment(
    highlight: &Highlight,
    text: &str,
    array_index: Option<usize>,
    range: Range<usize>,
    match_ranges: &[Range<usize>],
) -> Fragment {
    let offsets = highlight.offset_unit.map(|unit| {
        // The offsets ascend, so each conversion continues from the previous one.
        let (mut byte_offset, mut unit_offset) = (0, 0);
        let mut convert = |offset: usize| {
            unit_offset += count_units(&text[byte_offset..offset], unit);
            byte_offset = offset;
            unit_offset
        };
        let start = convert(range.start);
        let matches = match_ranges.iter().map(|m| [convert(m.start), convert(m.end)]).collect();
        ([start, convert(range.end)], matches)
    });
    let (fragment_range, match_ranges) = offsets.unzip();
    let line_number = (highlight.boundary == FragmentBoundary::Line)
        .then(|| 1 + memchr::memchr_iter(b'\n', &text.as_bytes()[..range.start]).count());
    Fragment {
        text: text[range].to_owned(),
        fragment_range,
        match_ranges,
        array_index,
        line_number,
    }
}

fn count_units(text: &str, unit: OffsetUnit) -> usize {
    match unit {
        OffsetUnit::Utf8 => text.len(),
        OffsetUnit::Utf16 => text.encode_utf16().count(),
        OffsetUnit::Codepoints => text.chars().count(),
    }
}

fn split_fragments(text: &str, boundary: FragmentBoundary) -> Box<dyn Iterator<Item = &str> + '_> {
    match boundary {
        FragmentBoundary::None => Box::new(std::iter::once(text)),
        FragmentBoundary::Line => Box::new(text.lines()),
        FragmentBoundary::Word => Box::new(text.split_word_bounds()),
        FragmentBoundary::Sentence => {
            Box::new(split_at_long_gaps(text).flat_map(str::split_sentence_bounds).map(str::trim))
        }
        FragmentBoundary::Paragraph => {
            Box::new(text.split("\n\n").flat_map(|part| part.split("\r\n\r\n")).map(str::trim))
        }
    }
}

/// Splits `text` inside each long gap after a full stop, on which the sentence splitter is quadratic.
fn split_at_long_gaps(text: &str) -> impl Iterator<Item = &str> {
    let ends_gap = |c: char| c.is_alphanumeric() || c == '\n' || FULL_STOPS.contains(&c);
    let ends = text.match_indices(FULL_STOPS).filter_map(move |(start, _)| {
        let end = text.floor_char_boundary(start + SENTENCE_GAP_BYTES_MAX);
        // Word boundaries attach combining marks, some of which are alphabetic, to their base.
        let mut segments = text[start..end].split_word_bounds().skip(1);
        (!segments.any(|segment| segment.starts_with(ends_gap))).then_some(end)
    });
    let mut start = 0;
    ends.chain([text.len()]).map(move |end| &text[std::mem::replace(&mut start, end)..end])
}
