//! Inverts a batch of rows into one [run](super::run) per field.

use std::hint::select_unpredictable;

use super::run::RunWriter;
use super::term_table::TermTable;
use crate::model::{AttributeId, Document, FullTextOptions, Result, TokenizerKind, Value};
use crate::segment::key::{encode_id_key, encode_key};
use crate::segment::patterns::for_each_trigram;
use crate::segment::postings::Posting;
use crate::segment::row::{Row, iter_slices};
use crate::segment::token_pairs::{CommonTokens, encode_pair_key};
use crate::segment::{encode_omitted_word_key, encode_stop_part_key, encode_unstemmed_word_key};
use crate::text::{Revision, TokenRole, Tokenizer};

/// The table of a text field starts with room for the typical number of distinct terms.
const TERMS_PER_ROW: usize = 12;
const RESERVED_TERM_COUNT_MAX: usize = 14_000;

/// The memory of a term besides its key, and of a posting, until their run is encoded.
const TERM_BYTES: usize = 80;
const POSTING_BYTES: usize = 20;

/// The origin of a field's terms.
#[derive(Clone, Copy)]
pub(super) enum FieldSource<'a> {
    Id,
    Scalar(AttributeId),
    /// A scalar whose field is written only if it is small.
    Optional(AttributeId),
    Array(AttributeId),
    Text(AttributeId, &'a FullTextOptions, &'a CommonTokens),
    Trigrams(AttributeId),
}

impl FieldSource<'_> {
    pub(super) fn get_attribute_id(self) -> Option<AttributeId> {
        match self {
            Self::Id => None,
            Self::Scalar(id)
            | Self::Optional(id)
            | Self::Array(id)
            | Self::Text(id, ..)
            | Self::Trigrams(id) => Some(id),
        }
    }
}

/// The state of a term in an [`Inverter`].
#[derive(Clone, Copy, Default)]
struct TermState {
    posting_count: u32,
    /// One more than the index of the term's last posting.
    postings_end: u32,
}

/// Accumulates the postings of one field, without an allocation per term.
pub(super) struct Inverter<'a> {
    source: FieldSource<'a>,
    lengths: Vec<Posting>,
    table: TermTable,
    /// By term number.
    terms: Vec<TermState>,
    /// Each posting with its term number, in ascending order of ordinal.
    postings: Vec<(u32, Posting)>,
    /// The index of the current row's first posting.
    row_start: u32,
    /// The common tokens of each pair in the current row.
    pairs: Vec<[u8; 2]>,
}

impl<'a> Inverter<'a> {
    pub(super) fn new(source: FieldSource<'a>, row_count: usize) -> Self {
        let term_count =
            if let FieldSource::Text(..) = source { TERMS_PER_ROW * row_count } else { 0 };
        let table = TermTable::with_capacity(term_count.min(RESERVED_TERM_COUNT_MAX));
        let (lengths, terms, postings, pairs) = Default::default();
        let mut inverter = Self { source, lengths, table, terms, postings, row_start: 0, pairs };
        if let FieldSource::Text(.., CommonTokens(tokens)) = source {
            // The term number of a common token is then its index.
            for token in tokens {
                inverter.table.insert_key(token.as_bytes());
                inverter.terms.push(TermState::default());
            }
        }
        inverter
    }

    pub(super) fn estimate_memory(&self) -> usize {
        self.terms.len() * TERM_BYTES
            + 2 * self.table.count_key_bytes()
            + self.postings.len() * POSTING_BYTES
    }

    /// Adds `row`, which is decoded as `document` apart from its `long_arrays`.
    pub(super) fn add_stored_row(
        &mut self,
        ordinal: u32,
        row: &Row,
        document: &Document,
        long_arrays: &[(AttributeId, &[u8])],
    ) -> Result<()> {
        let attribute_id = self.source.get_attribute_id();
        match (long_arrays.iter().find(|(id, _)| Some(*id) == attribute_id), self.source) {
            (None, _) => self.add_row(ordinal, document),
            (Some((_, payload)), FieldSource::Array(_)) => {
                self.row_start = self.postings.len() as u32;
                for element in iter_slices(payload) {
                    let key = encode_key(&row.decode_element(element?)?);
                    key.iter().for_each(|key| self.add_key(ordinal, key, 1));
                }
                self.lengths.push(Posting { ordinal, frequency: 0 });
            }
            (Some(_), _) => {
                self.add_row(ordinal, &row.decode_document(|id| Some(id) == attribute_id)?);
            }
        }
        Ok(())
    }

    /// Encodes the added rows, if there are any, and starts a new run.
    pub(super) fn flush_run(&mut self) -> Result<Option<RunWriter>> {
        if self.lengths.is_empty() {
            return Ok(None);
        }
        std::mem::replace(self, Self::new(self.source, 0)).encode_run().map(Some)
    }

    /// Adds a row. Ordinals must ascend.
    fn add_row(&mut self, ordinal: u32, document: &Document) {
        let mut token_count = 0;
        self.row_start = self.postings.len() as u32;
        match self.source {
            FieldSource::Id => self.add_key(ordinal, &encode_id_key(&document.id), 1),
            FieldSource::Scalar(attribute_id)
            | FieldSource::Optional(attribute_id)
            | FieldSource::Array(attribute_id) => {
                let Some(value) = document.get_value(attribute_id) else { return };
                let keys = value.get_elements().iter().filter_map(encode_key);
                keys.for_each(|key| self.add_key(ordinal, &key, 1));
            }
            FieldSource::Trigrams(attribute_id) => {
                let Some(value) = document.get_value(attribute_id) else { return };
                for element in value.get_elements() {
                    if let Value::String(text) = element {
                        for_each_trigram(text, |key| self.add_key(ordinal, key, 0));
                    }
                }
            }
            FieldSource::Text(attribute_id, options, CommonTokens(common_tokens)) => {
                let Some(value) = document.get_value(attribute_id) else { return };
                token_count = self.add_tokens(ordinal, value, options, common_tokens.len());
            }
        }
        self.lengths.push(Posting { ordinal, frequency: token_count });
    }

    /// Adds the tokens of `value`, the pairs of common ones and the word keys. Returns the number of tokens.
    fn add_tokens(
        &mut self,
        ordinal: u32,
        value: &Value,
        options: &FullTextOptions,
        common_count: usize,
    ) -> u32 {
        let tokenizer = Tokenizer::new(options).without_length_limit();
        let (mut token_count, mut previous) = (0, u32::MAX);
        for element in value.get_elements() {
            if options.tokenizer != TokenizerKind::PreTokenizedArray {
                previous = u32::MAX;
            }
            let Value::String(text) = element else { continue };
            tokenizer.for_each_token_with_role(text, |token, source, role| {
                if token.len() > usize::from(options.max_token_length) {
                    // The token is not indexed, but an overlong word separates its neighbors.
                    if role == TokenRole::Word {
                        previous = u32::MAX;
                    }
                    return;
                }
                let term_number = self.table.insert_key(token.as_bytes());
                self.add_posting(ordinal, term_number, 1);
                token_count += 1;
                if let Some(word) = tokenizer.find_unstemmed_word(token, source) {
                    self.add_key(ordinal, &encode_unstemmed_word_key(&word), 0);
                }
                if role != TokenRole::Word {
                    return;
                }
                // The truncation replaces an unpredictable branch.
                let is_pair = (previous.max(term_number) as usize) < common_count;
                self.pairs.push([previous as u8, term_number as u8]);
                self.pairs.truncate(self.pairs.len() - usize::from(!is_pair));
                previous = term_number;
            });
            tokenizer.for_each_stop_part(text, |part, symbols| {
                self.add_key(ordinal, &encode_stop_part_key(part, symbols), 0);
            });
        }
        if let Some(revision) = Revision::find(options) {
            revision.for_each_omitted_word(value.iter_strings(), |word| {
                self.add_key(ordinal, &encode_omitted_word_key(word), 0);
            });
        }
        while let Some([first, second]) = self.pairs.pop() {
            self.add_key(ordinal, &encode_pair_key(first, second), 0);
        }
        token_count
    }

    #[inline]
    fn add_key(&mut self, ordinal: u32, key: &[u8], increment: u32) {
        let term_number = self.table.insert_key(key);
        self.add_posting(ordinal, term_number, increment);
    }

    /// Each repetition of a term in a row raises its frequency by `increment`, 0 or 1.
    #[inline]
    fn add_posting(&mut self, ordinal: u32, term_number: u32, increment: u32) {
        if term_number as usize == self.terms.len() {
            self.terms.push(TermState::default());
        }
        let term = &mut self.terms[term_number as usize];
        // About half of all tokens are repetitions, so this does not branch on that.
        let (is_repeated, new_end) =
            (term.postings_end > self.row_start, self.postings.len() as u32 + 1);
        self.postings.push((term_number, Posting { ordinal, frequency: 1 - increment }));
        term.postings_end = select_unpredictable(is_repeated, term.postings_end, new_end);
        term.posting_count += u32::from(!is_repeated);
        self.postings[term.postings_end as usize - 1].1.frequency += increment;
        self.postings.truncate(self.postings.len() - usize::from(is_repeated));
    }

    pub(super) fn encode_run(mut self) -> Result<RunWriter> {
        // A counting sort groups the postings by term and keeps their order.
        let mut start = 0;
        for term in &mut self.terms {
            term.postings_end = start;
            start += term.posting_count;
        }
        let mut sorted = vec![Posting { ordinal: 0, frequency: 0 }; self.postings.len()];
        for (term_number, posting) in self.postings {
            let end = &mut self.terms[term_number as usize].postings_end;
            sorted[*end as usize] = posting;
            *end += 1;
        }

        let mut run = RunWriter::new(&self.lengths)?;
        for term_number in self.table.list_sorted_terms() {
            let TermState { posting_count, postings_end } = self.terms[term_number as usize];
            let range = (postings_end - posting_count) as usize..postings_end as usize;
            if !range.is_empty() {
                run.add_term(self.table.get_key(term_number), &sorted[range])?;
            }
        }
        Ok(run)
    }
}
