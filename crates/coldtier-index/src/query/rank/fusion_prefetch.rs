//! The rows that a fusion reads before it knows its result.
//!
//! A vector subquery ends only after it has read its rows. So that the result needs no further
//! round, that round also reads those rows of the other pages that may be in the result.

use super::is_vector_ranking;
use crate::model::{Query, QueryRequest, RankFusion, RowQuery};
use crate::query::context::Context;
use crate::query::hits::{Hit, SegmentBatches, split_hits};

pub(in crate::query) struct RowPrefetch<'a> {
    context: Context<'a>,
    queries: Vec<&'a RowQuery>,
    fusion: &'a RankFusion,
    /// The offset plus the limit of the result.
    count: usize,
}

impl<'a> RowPrefetch<'a> {
    /// Returns `None` unless `request` is a fusion.
    pub(in crate::query) fn new(context: Context<'a>, request: &'a QueryRequest) -> Option<Self> {
        let fusion = request.fusion.as_ref()?;
        let queries = Vec::from_iter(request.queries.iter().filter_map(Query::as_rows));
        Some(Self { context, count: fusion.get_page_end(&queries), queries, fusion })
    }

    /// Returns how many hits of `query` may be in the result although no vector page has them. A
    /// row that just one page has must be among the first `count` of that page.
    pub(in crate::query) fn count_eligible_hits(&self, query: &RowQuery) -> usize {
        if self.has_one_non_vector_query() { self.count } else { query.limit }
    }

    fn has_one_non_vector_query(&self) -> bool {
        self.queries.iter().filter(|query| !is_vector_ranking(&query.ranking)).count() == 1
    }

    /// If the next round reads rows, adds those of the finished `page` of subquery `query_index`.
    pub(in crate::query) fn request_rows(&self, query_index: usize, page: &[Hit]) {
        let (context, query) = (self.context, self.queries[query_index]);
        if is_vector_ranking(&query.ranking)
            || !context.iter_segments().any(|segment| segment.has_pending_rows(context.reader))
        {
            return;
        }
        let eligible_hits = &page[..page.len().min(self.count_eligible_hits(query))];
        let batches = SegmentBatches::new(split_hits(context, eligible_hits)[0]);
        let unread_ranges = batches.batches.iter().map(|(segment_index, ordinals)| {
            context.get_segment(*segment_index).locate_unread_rows(context.reader, ordinals)
        });
        // An unread row is not a vector candidate, so it has only this page's score. It follows the
        // earlier hits, and also the better vector hits and the earlier unread rows together.
        let (vector_limit, vector_weight) = self.find_covering_page(query).unwrap_or_default();
        let vector_scores = Vec::from_iter(
            (0..vector_limit.min(page.len())).map(|i| self.fusion.compute_score(vector_weight, i)),
        );
        let mut unread_count = 0;
        for (index, range) in batches.restore_order(unread_ranges.collect()).into_iter().enumerate()
        {
            let Some(range) = range else { continue };
            let score = self.fusion.compute_score(self.fusion.weights[query_index], index);
            let better_count = vector_scores.partition_point(|&other| other > score);
            if better_count + unread_count >= self.count && self.has_one_non_vector_query() {
                break;
            }
            let segment = context.get_segment(page[index].segment_index);
            segment.open_data(context.reader).request_range(range);
            unread_count += 1;
        }
    }

    /// Returns the limit and the weight of a vector subquery that ranks every match of `query`.
    fn find_covering_page(&self, query: &RowQuery) -> Option<(usize, f64)> {
        self.queries.iter().zip(&self.fusion.weights).find_map(|(other, &weight)| {
            let is_covering = is_vector_ranking(&other.ranking)
                && other.offset == 0
                && other.limit_per_key.is_none()
                && (other.filter.is_none() || other.filter == query.filter);
            is_covering.then_some((other.limit, weight))
        })
    }
}
