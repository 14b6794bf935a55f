//! The key ranges of a filter, from which a vector search selects its codes.

use super::{CompiledFilter, Pattern};
use crate::model::AttributeId;
use crate::vector::KeyFilter;

impl CompiledFilter<'_> {
    /// Returns the conditions on the attributes `attribute_ids`.
    pub(in crate::query) fn create_key_filter(&self, attribute_ids: &[AttributeId]) -> KeyFilter {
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
