//! The condition that a word of a full-text attribute starts with a prefix.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::bounds::{Bounds, Check, IndexResult};
use super::revised::compile_with_revision;
use super::tokens::TokenMode;
use super::values::{read_key_rows, scan_key_rows};
use super::{Candidates, CompiledFilter};
use crate::format::KeyRange;
use crate::model::{FullTextOptions, Result, Value};
use crate::plan::{Reader, try_join_all};
use crate::query::context::{AttributeRef, Context};
use crate::query::row_set::RowSet;
use crate::segment::{Field, Segment, encode_unstemmed_word_key};
use crate::text::{Prefix, Tokenizer};

pub(in crate::query) struct PrefixCondition {
    tokenizer: Tokenizer,
    prefix: Prefix,
}

pub(super) fn compile_prefix<'a>(
    attribute: AttributeRef<'a>,
    options: &FullTextOptions,
    prefix: Prefix,
) -> CompiledFilter<'a> {
    let tokenizer = Tokenizer::new(options);
    CompiledFilter::Prefix(attribute, Arc::new(PrefixCondition { tokenizer, prefix }))
}

/// Returns, for each segment, the live rows that match `prefix`. It takes one round, and with
/// stemming in a segment without word keys perhaps further ones.
pub(in crate::query) async fn read_prefix_rows(
    context: Context<'_>,
    attribute: AttributeRef<'_>,
    prefix: &str,
) -> Result<Vec<RowSet>> {
    let filter = compile_with_revision(attribute, &[], Some(prefix), TokenMode::Any, |options| {
        match Prefix::new(&Tokenizer::new(options), prefix) {
            Some(prefix) => compile_prefix(attribute, options, prefix),
            None => CompiledFilter::Or(Vec::new()),
        }
    })?;
    let candidates = Candidates::read_compiled(context, filter).await?;
    candidates.without_whole_rows().into_matches().await
}

impl PrefixCondition {
    pub(super) fn matches_value(&self, value: &Value) -> bool {
        let mut is_match = false;
        for text in value.iter_strings() {
            self.tokenizer.for_each_token_with_source(text, |token, source| {
                is_match = is_match || self.prefix.matches_token(&self.tokenizer, token, source);
            });
        }
        is_match
    }

    /// Like [`Self::matches_value`], for a row between the bounds of [`Self::read_index`].
    pub(super) fn matches_candidate(&self, value: &Value) -> bool {
        value.iter_strings().any(|text| self.prefix.matches_unstemmed_text(&self.tokenizer, text))
    }

    /// Takes at most one round. Without word keys, a stem that lacks the end of the prefix only makes
    /// its rows candidates.
    pub(super) async fn read_index(
        self: &Arc<Self>,
        attribute: AttributeRef<'_>,
        reader: &Reader,
        segment: &Segment,
    ) -> Result<IndexResult> {
        let (field, row_count) =
            (attribute.open_text_field(segment, reader)?, segment.get_row_count());
        let tokens = std::slice::from_ref(&self.prefix.token);
        let mut prefixes = list_keys(&self.prefix.spellings);
        if segment.has_word_keys() && attribute.get_text_options()?.stemming {
            prefixes.extend(self.prefix.spellings.iter().map(|s| encode_unstemmed_word_key(s)));
            return read_rows(field, tokens, prefixes, row_count).await.map(IndexResult::Exact);
        }
        let matches = read_rows(field, tokens, prefixes, row_count);
        let Some(stems) = self.prefix.list_stem_candidates(&self.tokenizer) else {
            return matches.await.map(IndexResult::Exact);
        };
        let tokens = Vec::from_iter(stems.tokens);
        let (subset, candidates) = futures::try_join!(
            matches,
            read_rows(field, &tokens, list_keys(&stems.prefixes), row_count)
        )?;
        let check = Check::Prefix(attribute.get_definition()?.id, self.clone());
        Ok(IndexResult::Bounded(Bounds { superset: candidates.into_union(&subset), subset, check }))
    }
}

fn list_keys(tokens: &BTreeSet<String>) -> Vec<Vec<u8>> {
    tokens.iter().map(|token| token.as_bytes().to_vec()).collect()
}

/// Returns the rows that have one of `tokens`, or a key that starts with one of `prefixes`.
/// The empty prefix gives every row.
async fn read_rows(
    field: Field<'_>,
    tokens: &[String],
    prefixes: Vec<Vec<u8>>,
    row_count: u32,
) -> Result<RowSet> {
    if prefixes.iter().any(Vec::is_empty) {
        return Ok(RowSet::create_full(row_count));
    }
    let ranges = Vec::from_iter(prefixes.iter().map(|p| KeyRange::from_prefix(p)));
    let scans = Vec::from_iter(ranges.iter().map(|r| scan_key_rows(field, r, None, row_count)));
    let (rows, scanned_rows) =
        futures::try_join!(read_key_rows(field, tokens, row_count), try_join_all(scans))?;
    Ok(scanned_rows.iter().fold(rows, RowSet::into_union))
}
