//! What the roots tell about a filter, from which a vector search selects its codes.

use super::{CompiledFilter, Pattern};
use crate::model::AttributeId;
use crate::plan::Reader;
use crate::query::context::Context;
use crate::segment::Segment;
use crate::vector::{FilterSummary, KeyFilter, VectorIndex};

impl CompiledFilter<'_> {
    /// Summarizes the filter for a search in the vector column `column_id`.
    pub(in crate::query) fn create_summary(
        &self,
        context: Context<'_>,
        column_id: AttributeId,
    ) -> FilterSummary {
        let indexes =
            context.iter_segments().filter_map(|segment| segment.get_vector_index(column_id));
        let mut attribute_ids: Vec<_> =
            indexes.flat_map(VectorIndex::iterate_ordered_attributes).collect();
        // The buckets of a widened attribute are bounded by keys of its earlier type.
        for attribute in context.snapshot.schema.attributes.values() {
            if attribute_ids.contains(&attribute.id)
                && context.iter_segments().any(|s| s.get_key_conversion(attribute).is_some())
            {
                attribute_ids.retain(|&id| id != attribute.id);
            }
        }
        let largest = context.iter_segments().max_by_key(|segment| segment.get_row_count());
        FilterSummary {
            keys: self.create_key_filter(&attribute_ids),
            match_count: largest
                .and_then(|segment| self.estimate_match_count(segment, context.reader)),
        }
    }

    fn estimate_match_count(&self, segment: &Segment, reader: &Reader) -> Option<f32> {
        let estimate_count = |filter: &Self| filter.estimate_match_count(segment, reader);
        match self {
            Self::And(filters) => filters.iter().filter_map(estimate_count).reduce(f32::min),
            Self::Or(filters) => filters.iter().map(estimate_count).sum(),
            Self::Value(attribute, condition) => {
                condition.estimate_match_count(attribute.open_value_field(segment, reader).ok()?)
            }
            _ => None,
        }
    }

    /// Returns the conditions on the attributes `attribute_ids`.
    fn create_key_filter(&self, attribute_ids: &[AttributeId]) -> KeyFilter {
        let convert = |filter: &Self| filter.create_key_filter(attribute_ids);
        match self {
            Self::And(filters) => KeyFilter::And(filters.iter().map(convert).collect()),
            Self::Or(filters) => KeyFilter::Or(filters.iter().map(convert).collect()),
            Self::Not(filter) => KeyFilter::Not(Box::new(convert(filter))),
            Self::Value(attribute, condition)
            | Self::Pattern(attribute, Pattern { condition, .. }) => (attribute_ids.iter())
                .find(|&&id| attribute.get_id() == Some(id))
                .map_or(KeyFilter::Unknown, |&id| KeyFilter::Keys(id, condition.list_key_ranges())),
            _ => KeyFilter::Unknown,
        }
    }
}
