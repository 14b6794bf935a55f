//! The indexes of filters that are read in the round of a segment's root.
//!
//! An approximate search of a large segment chooses its codes by the filter's matches. Only the root
//! locates their term blocks, so they would take a round of their own. The link is idle during that of
//! the root, and carries a small field whole. See `journal/cold-bursts.md`.

use std::ops::Range;

use crate::model::{Comparison, Filter, Predicate, Query, QueryRequest, Ranking, Schema};
use crate::segment::Segment;

/// A link of 200 MB/s carries this in a quarter of a round. A selective filter often needs no round of
/// its own, so a longer field would delay more queries than it speeds up.
const EARLY_BYTES_MAX: u64 = 4_000_000;

/// Returns ranges that probably hold all that the filters of the approximate searches of `request` read
/// of `segment`, whose root is not loaded. It returns none if those are long.
pub fn list_early_ranges(
    schema: &Schema,
    segment: &Segment,
    request: &QueryRequest,
) -> Vec<Range<u64>> {
    let searches = request.queries.iter().filter_map(Query::as_rows);
    let searches = searches.filter(|query| matches!(query.ranking, Ranking::ApproximateNearest(_)));
    let mut ranges = Vec::new();
    let mut filters = searches.filter_map(|query| query.filter.as_ref());
    let is_complete = filters.all(|filter| add_ranges(schema, segment, filter, &mut ranges));
    let byte_count: u64 = ranges.iter().map(|range| range.end - range.start).sum();
    if is_complete && byte_count <= EARLY_BYTES_MAX { ranges } else { Vec::new() }
}

/// Returns false if `filter` needs more than value fields.
fn add_ranges(
    schema: &Schema,
    segment: &Segment,
    filter: &Filter,
    ranges: &mut Vec<Range<u64>>,
) -> bool {
    let (name, predicate) = match filter {
        Filter::And(filters) | Filter::Or(filters) => {
            return filters.iter().all(|filter| add_ranges(schema, segment, filter, ranges));
        }
        Filter::Not(filter) => return add_ranges(schema, segment, filter, ranges),
        Filter::Attribute(name, predicate) => (name, predicate),
    };
    let range_count = match predicate {
        Predicate::Compare(Comparison::Eq, _) | Predicate::In(_) | Predicate::AnyCompare(..) => 1,
        Predicate::Compare(..) | Predicate::Glob { .. } => 2,
        _ => return false,
    };
    let attribute = schema.attributes.get(name);
    let Some(field_ranges) = attribute.and_then(|a| segment.estimate_value_ranges(a.id)) else {
        return false;
    };
    for range in field_ranges.into_iter().take(range_count) {
        if range.end > segment.get_data_length() {
            return false;
        }
        if !ranges.contains(&range) {
            ranges.push(range);
        }
    }
    true
}
