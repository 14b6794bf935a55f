//! Adds to a token filter the rows that an index of an earlier revision misses.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::bounds::{Check, IndexResult};
use super::prefix::PrefixCondition;
use super::tokens::{STRING_OVERHEAD_BYTES, TokenCondition};
use super::values::read_key_rows;
use super::{CompiledFilter, try_any};
use crate::model::{FullTextOptions, Result, Value};
use crate::plan::{Reader, try_join_all};
use crate::query::context::AttributeRef;
use crate::query::row_set::RowSet;
use crate::segment::{Field, KeyRange, Segment};
use crate::text::{Revision, WordVariants};

/// A token filter with the revised tokenizer, for the rows that have a variant of one of its words.
pub(in crate::query) struct RevisedCondition {
    revision: Revision,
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
/// `texts` and `prefix` are the operand.
pub(super) fn compile_with_revision<'a>(
    attribute: AttributeRef<'a>,
    texts: &[String],
    prefix: Option<&str>,
    compile: impl Fn(&FullTextOptions) -> CompiledFilter<'a>,
) -> Result<CompiledFilter<'a>> {
    let options = attribute.get_text_options()?;
    let stored = compile(options);
    let Some(revision) = Revision::find(options) else {
        return Ok(stored);
    };
    let mut words = BTreeSet::from_iter(prefix.map(|word| (word.to_owned(), true)));
    for text in texts {
        revision
            .revised
            .for_each_token_with_source(text, |_, word| _ = words.insert((word.to_owned(), false)));
    }
    words.retain(|(word, _)| !revision.is_found_by_identifier(word));
    let variants =
        words.iter().filter_map(|(word, is_prefix)| revision.list_variants(word, *is_prefix));
    let variants = Vec::from_iter(variants);
    if variants.is_empty() {
        return Ok(stored);
    }
    let revised = compile(&revision.options);
    let strings = variants.iter().flat_map(|word| word.keys.iter().chain(&word.prefixes));
    let memory_size = revised.estimate_token_memory()
        + strings
            .map(|text| size_of::<WordVariants>() + STRING_OVERHEAD_BYTES + text.len())
            .sum::<usize>();
    let condition =
        RevisedCondition { revision, variants, filter: ValueFilter::new(revised), memory_size };
    Ok(CompiledFilter::Or(vec![stored, CompiledFilter::Revised(attribute, Arc::new(condition))]))
}

impl RevisedCondition {
    pub(super) fn matches_value(&self, reader: &Reader, value: &Value) -> Result<bool> {
        let mut has_variant = self.variants.iter().any(|word| word.may_lack_key);
        self.revision.stored.for_each_value_token(value, |key| {
            has_variant =
                has_variant || self.variants.iter().any(|word| self.revision.is_variant(word, key));
        });
        Ok(has_variant && self.matches_candidate(reader, value)?)
    }

    /// Like [`Self::matches_value`], for a candidate of [`Self::read_index`].
    pub(super) fn matches_candidate(&self, reader: &Reader, value: &Value) -> Result<bool> {
        self.filter.matches_value(reader, value)
    }

    /// Takes at most one round.
    pub(super) async fn read_index(
        self: &Arc<Self>,
        attribute: AttributeRef<'_>,
        reader: &Reader,
        segment: &Segment,
    ) -> Result<IndexResult> {
        let field = attribute.open_text_field(segment, reader)?;
        let rows = read_variant_rows(field, &self.revision, &self.variants, segment).await?;
        if rows.count_rows() == 0 {
            return Ok(IndexResult::Exact(rows));
        }
        Ok(IndexResult::from_candidates(
            rows,
            Check::Revised(attribute.get_definition()?.id, self.clone()),
        ))
    }
}

/// Returns the rows that may have one of `variants`, in at most one round.
pub(in crate::query) async fn read_variant_rows(
    field: Field<'_>,
    revision: &Revision,
    variants: &[WordVariants],
    segment: &Segment,
) -> Result<RowSet> {
    segment.request_row_index(field.get_reader());
    if variants.iter().any(|word| word.may_lack_key) {
        return Ok(RowSet::create_full(segment.get_row_count()));
    }
    let scanned_rows = &parking_lot::Mutex::new(RowSet::create_empty(segment.get_row_count()));
    let (mut keys, mut scans) = (Vec::new(), Vec::new());
    for word in variants {
        keys.extend(&word.keys);
        for prefix in &word.prefixes {
            scans.push(async move {
                let range = KeyRange::from_prefix(prefix.as_bytes());
                let scan = field.scan_terms(&range, |key, term| {
                    match str::from_utf8(key).is_ok_and(|key| revision.is_variant(word, key)) {
                        true => scanned_rows.lock().insert_postings(&term.postings),
                        false => Ok(()),
                    }
                });
                scan.await
            });
        }
    }
    let (rows, _) = futures::try_join!(
        read_key_rows(field, &keys, segment.get_row_count()),
        try_join_all(scans)
    )?;
    Ok(rows.into_union(&scanned_rows.lock()))
}
