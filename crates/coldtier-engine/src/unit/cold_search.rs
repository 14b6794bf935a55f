//! Finds the vector searches whose uncached codes occupy a node's link for a part of a round.

use std::ops::Range;

use coldtier_index::model::{Query, QueryRequest, Ranking, RowQuery, Schema};

use super::{ScatteredHead, Unit, UnitRule};
use crate::head::HeadSegment;

/// The approximate searches of one request in one object, most of whose codes are not cached.
pub struct ColdSearch {
    /// The key of the object.
    pub key: String,
    /// The length of all its codes.
    pub code_bytes: u64,
    /// The number of subqueries that search them.
    pub subquery_count: u32,
}

impl UnitRule {
    /// Returns the range of the codes that the first approximate search of `request` probes in
    /// `segment`, and the number of such searches, unless the range is short.
    pub(crate) fn find_searched_codes(
        self,
        schema: &Schema,
        segment: &HeadSegment,
        request: &QueryRequest,
    ) -> Option<(Range<u64>, u32)> {
        let mut searches = request.queries.iter().filter_map(|query| match query {
            Query::Rows(RowQuery { ranking: Ranking::ApproximateNearest(search), .. }) => {
                Some(search)
            }
            _ => None,
        });
        let search = searches.next()?;
        let attribute_id = schema.attributes.get(&search.attribute)?.id;
        let range = segment.live.segment.estimate_code_range(attribute_id, search.vector.len())?;
        (range.end.saturating_sub(range.start) >= self.cold_code_bytes_min)
            .then(|| (range, 1 + searches.count() as u32))
    }
}

impl ScatteredHead {
    /// Returns the search of `request` in `unit`, if its worker with `cached_share` of the object has
    /// probably not loaded half of the codes.
    pub fn find_cold_search(
        &self,
        unit: &Unit,
        request: &QueryRequest,
        cached_share: f32,
    ) -> Option<ColdSearch> {
        let (object, segment) = (unit.get_object()?, &unit.segments[0]);
        let (codes, subquery_count) =
            self.rule.find_searched_codes(&unit.snapshot.schema, segment, request)?;
        let code_bytes = codes.end - codes.start;
        // A load starts with the indexes that precede the codes.
        let load_start = segment.live.segment.get_prefetch_ranges()[0].start;
        let cached_bytes = (f64::from(cached_share) * object.object.length as f64) as u64;
        (load_start + cached_bytes < codes.start + code_bytes / 2).then(|| ColdSearch {
            key: object.key.clone(),
            code_bytes,
            subquery_count,
        })
    }
}
