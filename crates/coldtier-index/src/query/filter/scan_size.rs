//! How much a request may have to scan, which decides whether several units share a segment.

use super::pattern::Pattern;
use crate::model::pattern::{PatternBudget, PatternPermit};
use crate::model::{Filter, FuzzyQuery, Predicate, Query, QueryRequest, Ranking, Schema};
use crate::segment::Segment;

/// The words of a phrase leave at most about one candidate in this many rows, since two common
/// words have a term of their own.
const ROWS_PER_PHRASE_CANDIDATE: u64 = 8;

/// Returns about the most bytes that the filters of `request` verify in `segment`. It is 0 if the
/// indexes decide them, or if a ranking probably verifies only its first candidates. Units divide
/// these bytes with [`LiveSegment::restrict_rows`](crate::segment::LiveSegment::restrict_rows).
pub fn estimate_scan_size(
    schema: &Schema,
    segment: &Segment,
    request: &QueryRequest,
    permit: &PatternPermit,
) -> u64 {
    let estimate_query = |query: &Query| {
        let (filter, stops_early) = match query {
            Query::Rows(query) => {
                (&query.filter, !matches!(query.ranking, Ranking::ExactNearest(_)))
            }
            Query::Aggregate(query) => (&query.filter, false),
        };
        let budget = &PatternBudget::new(permit);
        filter
            .as_ref()
            .map_or(0, |filter| estimate_filter(schema, segment, filter, stops_early, budget))
    };
    request.queries.iter().map(estimate_query).sum()
}

fn estimate_filter(
    schema: &Schema,
    segment: &Segment,
    filter: &Filter,
    stops_early: bool,
    budget: &PatternBudget<'_>,
) -> u64 {
    let (name, predicate) = match filter {
        Filter::And(filters) | Filter::Or(filters) => {
            let sizes =
                filters.iter().map(|f| estimate_filter(schema, segment, f, stops_early, budget));
            return sizes.max().unwrap_or(0);
        }
        Filter::Not(filter) => {
            return estimate_filter(schema, segment, filter, stops_early, budget);
        }
        Filter::Attribute(name, predicate) => (name, predicate),
    };
    let copy = schema.attributes.get(name).and_then(|a| segment.open_strings(a.id));
    let pattern = match (predicate, copy) {
        (Predicate::ContainsTokenSequence(_), _) if !stops_early => {
            let size = segment.open_rows().get_size() / ROWS_PER_PHRASE_CANDIDATE;
            return copy.map_or(size, |copy| size.min(copy.get_size()));
        }
        (Predicate::Regex(pattern), Some(_)) => Pattern::from_regex(pattern, budget),
        (Predicate::Glob { pattern, case_insensitive }, Some(_)) => {
            Pattern::from_glob(pattern, *case_insensitive, budget)
        }
        (Predicate::Fuzzy(query @ FuzzyQuery { distance: Some(distance), .. }), Some(_)) => {
            Ok(Pattern::from_fuzzy(query, *distance))
        }
        _ => return 0,
    };
    let needs_scan = pattern.is_ok_and(|pattern| !stops_early || !pattern.has_trigrams());
    copy.filter(|_| needs_scan).map_or(0, |copy| copy.get_size())
}
