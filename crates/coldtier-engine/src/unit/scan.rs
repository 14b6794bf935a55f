//! Divides the scan of a regular expression, a glob or a phrase into ranges of a segment's rows.
//!
//! A scan is linear in the text, so it needs more cores and links than the one node that has the
//! segment. The division derives from the head and the request, as units do.

use std::collections::BTreeMap;

use coldtier_index::model::{Filter, PatternPermit, Predicate, Query, QueryRequest, Ranking};
use coldtier_index::query::estimate_scan_size;
use coldtier_index::segment::Snapshot;
use serde::{Deserialize, Serialize};

use super::{Unit, UnitRule};
use crate::head::Contents;

/// Each part repeats the lookups of the filter's indexes, and costs a message in each phase.
const PART_COUNT_MAX: u64 = 128;

/// One of `count` equal ranges of a segment's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ScanPart {
    /// From 0 to `count - 1`.
    pub index: u32,
    /// The number of parts.
    pub count: u32,
}

/// Reports whether `request` may be divided. Each part repeats the planning of an approximate search,
/// which only the scan of a regular expression is worth.
pub(crate) fn is_divisible(request: &QueryRequest) -> bool {
    let mut has_scan = false;
    for query in &request.queries {
        let filter = match query {
            Query::Rows(query) if matches!(query.ranking, Ranking::ApproximateNearest(_)) => {
                if !query.filter.as_ref().is_some_and(has_regex) {
                    return false;
                }
                &query.filter
            }
            Query::Rows(query) => &query.filter,
            Query::Aggregate(query) => &query.filter,
        };
        has_scan |= filter.as_ref().is_some_and(may_scan);
    }
    has_scan
}

fn may_scan(filter: &Filter) -> bool {
    use Predicate::{ContainsTokenSequence, Glob, Regex};
    has_predicate(filter, |p| matches!(p, Regex(_) | Glob { .. } | ContainsTokenSequence(_)))
}

fn has_regex(filter: &Filter) -> bool {
    has_predicate(filter, |predicate| matches!(predicate, Predicate::Regex(_)))
}

fn has_predicate(filter: &Filter, is_match: fn(&Predicate) -> bool) -> bool {
    match filter {
        Filter::And(filters) | Filter::Or(filters) => {
            filters.iter().any(|filter| has_predicate(filter, is_match))
        }
        Filter::Not(filter) => has_predicate(filter, is_match),
        Filter::Attribute(_, predicate) => is_match(predicate),
    }
}

/// Returns the number of parts of each segment that has several, by its id. It compiles patterns.
pub(crate) fn count_scan_parts(
    contents: &Contents,
    rule: UnitRule,
    request: &QueryRequest,
    part_bytes: u64,
    permit: &PatternPermit,
) -> BTreeMap<u128, u32> {
    let segments = contents.segments.iter().filter(|segment| rule.is_unit(segment));
    let sizes = Vec::from_iter(segments.map(|segment| {
        (segment.id, estimate_scan_size(&contents.schema, &segment.live.segment, request, permit))
    }));
    let part_bytes = part_bytes.max(sizes.iter().map(|size| size.1).sum::<u64>() / PART_COUNT_MAX);
    let counts = sizes.into_iter().map(|(id, size)| (id, (size / part_bytes.max(1)) as u32));
    counts.filter(|&(_, count)| count > 1).collect()
}

impl Unit {
    /// Returns the snapshot with only the rows of `part`.
    pub(crate) fn create_part_snapshot(&self, ScanPart { index, count }: ScanPart) -> Snapshot {
        let segments = self.snapshot.segments.iter().map(|live| {
            let row_count = u64::from(live.segment.get_row_count());
            let get_start = |index: u32| (row_count * u64::from(index) / u64::from(count)) as u32;
            live.restrict_rows(get_start(index)..get_start(index + 1))
        });
        Snapshot { schema: self.snapshot.schema.clone(), segments: segments.collect() }
    }
}
