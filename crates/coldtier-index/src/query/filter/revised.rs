//! Adds to a token filter the rows that an index of an earlier revision misses.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::bounds::{Check, IndexResult};
use super::omitted_words::scan_omitted_words;
use super::prefix::PrefixCondition;
use super::tokens::{STRING_OVERHEAD_BYTES, TokenCondition, TokenMode};
use super::values::read_key_rows;
use super::{CompiledFilter, try_any};
use crate::format::KeyRange;
use crate::model::{FullTextOptions, Result, Value};
use crate::plan::{Reader, try_join_all};
use crate::query::context::AttributeRef;
use crate::query::row_set::RowSet;
use crate::segment::{Segment, encode_omitted_word_key};
use crate::text::{Revision, WordVariants};

/// A token filter with the revised tokenizer, for the rows that have a variant of one of its words.
pub(in crate::query) struct RevisedCondition {
    revision: Arc<Revision>,
    variants: Vec<WordVariants>,
    filter: ValueFilter,
    pub(super) memory_size: usize,
}

/// A [`CompiledFilter`] on the tokens of one value.
enum ValueFilter {
    And(Vec<Self>),
    Or(Vec<Self>),
    Prefix(Arc<PrefixCondition>),
    Tokens(Arc<TokenCondition>),
}

impl ValueFilter {
    fn new(filter: CompiledFilter<'_>) -> Self {
        match filter {
            CompiledFilter::And(filters) => Self::And(filters.into_iter().map(Self::new).collect()),
            CompiledFilter::Or(filters) => Self::Or(filters.into_iter().map(Self::new).collect()),
            CompiledFilter::Prefix(_, condition) => Self::Prefix(condition),
            CompiledFilter::Tokens(_, condition) => Self::Tokens(condition),
            _ => unreachable!("a token filter has no other operator"),
        }
    }

    fn matches_value(&self, reader: &Reader, value: &Value) -> Result<bool> {
        let is_match = |filter: &Self| filter.matches_value(reader, value);
        match self {
            Self::And(filters) => Ok(!try_any(filters, |filter| Ok(!is_match(filter)?))?),
            Self::Or(filters) => try_any(filters, is_match),
            Self::Prefix(condition) => Ok(condition.matches_value(value)),
            Self::Tokens(condition) => condition.matches_value(reader, value),
        }
    }
}

/// Returns the result of `compile` for the options of `attribute`, or for their revision.
/// `texts` and `prefix` are the operand, of which the tokenizer may drop `prefix`.
pub(super) fn compile_with_revision<'a>(
    attribute: AttributeRef<'a>,
    texts: &[String],
    prefix: Option<&str>,
    mode: TokenMode,
    compile: impl Fn(&FullTextOptions) -> CompiledFilter<'a>,
) -> Result<CompiledFilter<'a>> {
    let options = attribute.get_text_options()?;
    let stored = compile(options);
    let Some(revision) = Revision::find(options).map(Arc::new) else {
        return Ok(stored);
    };
    // Without one of its words, the revised filter would match too many rows.
    let Some(revised_options) =
        revision.fit_token_length(if mode == TokenMode::Any { &[] } else { texts })
    else {
        return Ok(stored);
    };
    let mut words = BTreeSet::from_iter(prefix.map(|word| (word.to_owned(), true)));
    let mut has_two_symbols = false;
    for text in texts {
        revision
            .revised
            .for_each_token_with_source(text, |_, word| _ = words.insert((word.to_owned(), false)));
        revision
            .revised
            .for_each_identifier(text, |_, symbols| has_two_symbols |= !symbols.contains(&""));
    }
    // The tokens of both symbols suffice even if they come from two identifiers.
    if mode == TokenMode::Any || !has_two_symbols {
        words.retain(|(word, _)| !revision.is_found_by_identifier(word));
    }
    let variants =
        words.iter().filter_map(|(word, is_prefix)| revision.list_variants(word, *is_prefix));
    let variants = Vec::from_iter(variants);
    let compile_revised = |variants: Vec<WordVariants>, requires_words: bool| {
        let revised = compile(&revised_options);
        let strings = variants
            .iter()
            .flat_map(|w| w.keys.iter().chain(&w.prefixes).chain(&w.omitted_prefixes));
        let memory_size = revised.estimate_token_memory()
            + strings
                .map(|text| size_of::<WordVariants>() + STRING_OVERHEAD_BYTES + text.len())
                .sum::<usize>();
        let (revision, filter) = (revision.clone(), ValueFilter::new(revised));
        let condition = RevisedCondition { revision, variants, filter, memory_size };
        let filter = CompiledFilter::Revised(attribute, Arc::new(condition));
        match requires_words.then(|| TokenCondition::from_words(options, texts, prefix)).flatten() {
            Some(words) => {
                CompiledFilter::And(vec![filter, CompiledFilter::Tokens(attribute, words.into())])
            }
            None => filter,
        }
    };
    let mut filters = vec![stored];
    if !variants.is_empty() {
        // The revisions of `code` have the same words.
        filters.push(compile_revised(variants, mode != TokenMode::Any && !revision.changes_case()));
    }
    if texts.iter().any(|text| !revision.list_misread_parts(text).is_empty()) {
        filters.push(compile_revised(vec![WordVariants::match_any_row()], false));
    }
    // A stop word with a capital separates its neighbors only in the index.
    if (mode == TokenMode::Sequence || mode == TokenMode::All && options.tokenizer.is_code())
        && let Some(stop_words) = revision.list_stop_word_variants()
    {
        filters.push(compile_revised(vec![stop_words], true));
    }
    Ok(if filters.len() == 1 { filters.remove(0) } else { CompiledFilter::Or(filters) })
}

impl RevisedCondition {
    pub(super) fn matches_value(&self, reader: &Reader, value: &Value) -> Result<bool> {
        let mut has_variant = self.variants.iter().any(|word| word.may_lack_key)
            || self.revision.has_omitted_word(value.iter_strings());
        self.revision.stored.for_each_value_token(value.iter_strings(), |key| {
            has_variant =
                has_variant || self.variants.iter().any(|word| self.revision.is_variant(word, key));
        });
        Ok(has_variant && self.matches_candidate(reader, value)?)
    }

    /// Like [`Self::matches_value`], for a candidate of [`Self::read_index`].
    pub(super) fn matches_candidate(&self, reader: &Reader, value: &Value) -> Result<bool> {
        self.filter.matches_value(reader, value)
    }

    /// Takes the rounds of [`read_variant_rows`]. If the query `hides_rows`, they do not decide the
    /// kind of the result, whose memory counts against a limit.
    pub(super) async fn read_index(
        self: &Arc<Self>,
        attribute: AttributeRef<'_>,
        reader: &Reader,
        segment: &Segment,
        hides_rows: bool,
    ) -> Result<IndexResult> {
        let rows =
            read_variant_rows(attribute, reader, &self.revision, &self.variants, segment).await?;
        if rows.count_rows() == 0 && !hides_rows {
            return Ok(IndexResult::Exact(rows));
        }
        Ok(IndexResult::from_candidates(
            rows,
            Check::Revised(attribute.get_definition()?.id, self.clone()),
        ))
    }
}

/// Returns the rows that may have one of `variants`, in at most one round. Only the first search for
/// omitted words in a segment without word keys takes further ones.
pub(in crate::query) async fn read_variant_rows(
    attribute: AttributeRef<'_>,
    reader: &Reader,
    revision: &Revision,
    variants: &[WordVariants],
    segment: &Segment,
) -> Result<RowSet> {
    let field = attribute.open_text_field(segment, reader)?;
    segment.request_row_index(reader);
    if variants.iter().any(|word| word.may_lack_key) {
        return Ok(RowSet::create_full(segment.get_row_count()));
    }
    let scanned_rows = &parking_lot::Mutex::new(RowSet::create_empty(segment.get_row_count()));
    let (mut keys, mut scans) = (Vec::new(), Vec::new());
    for word in variants {
        keys.extend(&word.keys);
        let starts = word.prefixes.iter().map(|prefix| (prefix.as_bytes().to_vec(), false));
        let omitted = word.omitted_prefixes.iter().filter(|_| segment.has_word_keys());
        for (start, is_omitted) in starts.chain(omitted.map(|p| (encode_omitted_word_key(p), true)))
        {
            scans.push(async move {
                let range = KeyRange::from_prefix(&start);
                let scan = field.scan_terms(&range, |key, term| {
                    match is_omitted
                        || str::from_utf8(key).is_ok_and(|key| revision.is_variant(word, key))
                    {
                        true => scanned_rows.lock().insert_postings(&term.postings),
                        false => Ok(()),
                    }
                });
                scan.await
            });
        }
    }
    let scan_text = async {
        if segment.has_word_keys() || variants.iter().all(|word| word.omitted_prefixes.is_empty()) {
            return Ok(Vec::new());
        }
        Box::pin(scan_omitted_words(reader, segment, attribute.get_definition()?.id, revision))
            .await
    };
    let (mut rows, _, omitted_rows) = futures::try_join!(
        read_key_rows(field, &keys, segment.get_row_count()),
        try_join_all(scans),
        scan_text
    )?;
    rows.insert_rows(&omitted_rows);
    Ok(rows.into_union(&scanned_rows.lock()))
}
