//! Completes the postings of an index of an earlier revision from the text of its rows.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use crate::model::{Result, TextQuery};
use crate::query::context::{AttributeRef, Context};
use crate::query::filter::read_variant_rows;
use crate::segment::{LiveSegment, Row};
use crate::text::{Revision, WordVariants};

/// The nanoseconds to decompress and tokenize one stored byte.
const TOKENIZED_BYTE_COST: usize = 8;

/// The memory of one entry of [`Frequencies`], and of the variants of one word.
const FREQUENCY_BYTES: usize = 16;
const VARIANTS_BYTES: usize = 1 << 10;

/// The frequency of a token in each of some rows.
pub(super) type Frequencies = BTreeMap<u32, u32>;

/// The words of a query that its index may have under other tokens.
pub(super) struct MissedWords {
    revision: Revision,
    variants: Vec<WordVariants>,
    /// For each revised token, the indexes of the query's tokens that it completes.
    token_indexes: FxHashMap<String, BTreeSet<usize>>,
}

impl MissedWords {
    /// Returns `None` if the index has every occurrence of the sorted `tokens` of `query`.
    pub(super) fn find(revision: Revision, query: &TextQuery, tokens: &[&str]) -> Option<Self> {
        let (mut variants, mut token_indexes) =
            (Vec::new(), FxHashMap::<_, BTreeSet<_>>::default());
        for text in query.input.get_texts() {
            revision.stored.for_each_token_with_source(text, |token, source| {
                if let Ok(index) = tokens.binary_search(&token)
                    && let Some(word) = revision.list_variants(source, false)
                    && token_indexes.entry(word.token.clone()).or_default().insert(index)
                {
                    variants.push(word);
                }
            });
        }
        (!variants.is_empty()).then_some(Self { revision, variants, token_indexes })
    }

    /// Returns, by the index of the token, its revised frequency in the live rows that have a variant.
    pub(super) async fn read_frequencies(
        &self,
        context: Context<'_>,
        live: &LiveSegment,
        attribute: AttributeRef<'_>,
    ) -> Result<BTreeMap<usize, Frequencies>> {
        let (segment, reader, attribute_id) =
            (&*live.segment, context.reader, attribute.get_definition()?.id);
        context.reserve_layout_memory(self.variants.len() * VARIANTS_BYTES).await?;
        let candidates =
            read_variant_rows(attribute, reader, &self.revision, &self.variants, segment).await?;
        let candidates = candidates.without_deleted_rows(live).list_rows();
        let section = segment.open_strings(attribute_id).unwrap_or(segment.open_rows());
        let mut frequencies = BTreeMap::<_, Frequencies>::new();
        for ordinals in section.split_scan(&candidates) {
            let rows = section.read_rows(reader, ordinals).await?;
            let byte_count: usize = rows.iter().map(Row::get_stored_size).sum();
            reader.charge_work(byte_count * TOKENIZED_BYTE_COST).await;
            for (row, &ordinal) in rows.iter().zip(ordinals) {
                let Some(value) = row.get_value(attribute_id)? else { continue };
                let mut entry_count = 0;
                self.revision.revised.for_each_value_token(value.iter_strings(), |token| {
                    for &index in self.token_indexes.get(token).into_iter().flatten() {
                        let frequency =
                            frequencies.entry(index).or_default().entry(ordinal).or_default();
                        entry_count += usize::from(*frequency == 0);
                        *frequency += 1;
                    }
                });
                context.reserve_memory(entry_count * FREQUENCY_BYTES).await?;
            }
        }
        Ok(frequencies)
    }
}
