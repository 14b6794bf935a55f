//! Selects the indexes that no schema asks for, but that save reading many rows.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::SegmentBuilder;
use crate::model::{Attribute, AttributeId, FullTextOptions, Result};
use crate::segment::get_lossless_key_type;
use crate::segment::root::needs_value_field;
use crate::segment::token_pairs::{CommonTokens, EXACT_PAIRS_MARKER};
use crate::text::Tokenizer;

/// All rows of a smaller segment are cheap to read.
const ROW_COUNT_MIN: u32 = 2048;

/// A token is common if it is among the most frequent ones, and in at least 3% of a sample.
const COMMON_TOKEN_COUNT_MAX: usize = 128;
const SAMPLE_ROW_COUNT: u32 = 512;
const SAMPLED_OCCURRENCE_COUNT_MIN: u32 = 16;

/// Bounds the memory for a sample of very long texts.
const SAMPLE_TOKEN_COUNT_MAX: usize = 100_000;

/// Longer values are unlikely to repeat, so they are not even inverted.
const OPTIONAL_VALUE_SIZE_MAX: u64 = 128;

/// The optional value fields have at most the size of the rows divided by this.
pub(super) const OPTIONAL_FIELD_SIZE_DIVISOR: u64 = 50;

impl SegmentBuilder {
    /// Reports whether `attribute` gets a value field if that is small, for listings.
    pub(super) fn has_optional_field(&self, attribute: &Attribute) -> bool {
        let totals = self.value_totals[&attribute.id];
        self.has_optional_indexes()
            && !needs_value_field(attribute)
            && get_lossless_key_type(attribute.value_type).is_some()
            && totals.byte_count <= totals.row_count * OPTIONAL_VALUE_SIZE_MAX
    }

    /// Returns the common tokens of each full-text attribute.
    pub(super) fn select_common_tokens(&self) -> Result<BTreeMap<AttributeId, CommonTokens>> {
        let select_tokens = |attribute: &Attribute| {
            let tokens = self.sample_common_tokens(attribute.id, attribute.full_text.as_ref()?);
            Some(tokens.map(|tokens| (attribute.id, tokens)))
        };
        self.iter_stored_attributes().filter_map(select_tokens).collect()
    }

    fn sample_common_tokens(
        &self,
        id: AttributeId,
        options: &FullTextOptions,
    ) -> Result<CommonTokens> {
        if !self.has_optional_indexes() {
            return Ok(CommonTokens::default());
        }
        let (tokenizer, stride) =
            (Tokenizer::new(options), self.rows.get_row_count() / SAMPLE_ROW_COUNT);
        let mut rows_by_token = FxHashMap::<String, Vec<u32>>::default();
        for index in (0..SAMPLE_ROW_COUNT).map(|step| step * stride) {
            if rows_by_token.len() > SAMPLE_TOKEN_COUNT_MAX {
                break;
            }
            let Some(value) = self.rows.read_rows(&[index])?[0].get_value(id)? else { continue };
            tokenizer.for_each_value_token(value.iter_strings(), |token| {
                match rows_by_token.get_mut(token) {
                    Some(rows) => rows.extend((rows.last() != Some(&index)).then_some(index)),
                    None => drop(rows_by_token.insert(token.into(), vec![index])),
                }
            });
        }
        let counts =
            rows_by_token.into_iter().map(|(token, rows)| (Reverse(rows.len() as u32), token));
        let mut counts =
            Vec::from_iter(counts.filter(|(count, _)| count.0 >= SAMPLED_OCCURRENCE_COUNT_MIN));
        counts.sort_unstable();
        let mut tokens =
            Vec::from_iter(counts.into_iter().take(COMMON_TOKEN_COUNT_MAX).map(|entry| entry.1));
        tokens.push(EXACT_PAIRS_MARKER.to_owned());
        tokens.sort_unstable();
        Ok(CommonTokens(tokens))
    }

    fn has_optional_indexes(&self) -> bool {
        self.rows.get_row_count() >= ROW_COUNT_MIN
    }
}
