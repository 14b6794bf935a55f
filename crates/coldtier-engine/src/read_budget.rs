//! The requests and bytes that a cold query aims for, from which follows how its ranges are merged.
//!
//! No fixed price of a request suits every query: one that must read all vector codes and many
//! posting lists is short of bytes, and one that reads scattered rows is short of requests. The
//! budget is not a limit; a query always reads what it needs. See `journal/read-planner.md`.

use coldtier_index::model::{Query, QueryRequest};
use coldtier_storage::RequestCounters;

use crate::head::{Contents, HeadSegment};

/// The budget of one subquery for 10 results, in a namespace of up to `BASE_ROW_COUNT` rows.
const BASE_ROW_COUNT: f64 = 50_000.0;
const BASE_RESULT_COUNT: f64 = 10.0;
const BASE_REQUEST_COUNT: f64 = 16.0;
const BASE_BYTE_COUNT: f64 = 10e6;

/// With these powers of the row count, 1M rows have 36 requests and 32 MB.
const REQUEST_EXPONENT: f64 = 0.27;
const BYTE_EXPONENT: f64 = 0.39;

const REQUESTS_PER_FURTHER_SUBQUERY: f64 = 8.0;
/// Its indexes and rows take requests of their own, and bytes that the others must save.
const REQUESTS_PER_FURTHER_OBJECT: f64 = 6.0;

/// The least request cost, as a share of the budget's bytes per request.
const REQUEST_COST_RATIO_MIN: f64 = 0.33;
/// The greatest request cost, as a share of the byte budget.
const REQUEST_COST_SHARE_MAX: f64 = 0.14;

/// The request cost, as a multiple of the spare bytes per remaining request. Few gaps are short
/// enough to be merged, and those average half of the cost.
const REQUEST_COST_FACTOR: f64 = 3.5;

/// The share of the bytes that the round after the head leaves for rows.
const ROW_BYTE_SHARE: f64 = 0.13;

/// The budget of one query, its head included.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReadBudget {
    request_count: f64,
    byte_count: f64,
    /// The share of the rows outside the largest segment.
    fragmentation: f64,
}

impl ReadBudget {
    pub(crate) fn new(request: &QueryRequest, contents: &Contents) -> Self {
        let (row_count, object_count) = (contents.count_rows(), contents.count_objects());
        let largest_row_count = contents.segments.iter().map(HeadSegment::count_live_rows).max();
        let limits = request.queries.iter().map(|query| match query {
            Query::Rows(query) => query.limit,
            Query::Aggregate(_) => 0,
        });
        let result_factor = (limits.max().unwrap_or(0) as f64 / BASE_RESULT_COUNT).max(1.0).sqrt();
        let size_factor = (row_count as f64 / BASE_ROW_COUNT).max(1.0);
        let request_count = BASE_REQUEST_COUNT * size_factor.powf(REQUEST_EXPONENT)
            + REQUESTS_PER_FURTHER_SUBQUERY * request.queries.len().saturating_sub(1) as f64
            + REQUESTS_PER_FURTHER_OBJECT * object_count.saturating_sub(1) as f64;
        Self {
            request_count: request_count * result_factor,
            byte_count: BASE_BYTE_COUNT * size_factor.powf(BYTE_EXPONENT) * result_factor,
            fragmentation: 1.0 - largest_row_count.unwrap_or(0) as f64 / row_count.max(1) as f64,
        }
    }

    /// Returns the unneeded bytes that are worth one request in a round that needs `needed_bytes`.
    pub(crate) fn compute_request_cost(self, spent: &RequestCounters, needed_bytes: u64) -> u64 {
        let reserved_share = if spent.get_request_count() <= 1 { ROW_BYTE_SHARE } else { 0.0 };
        let spare_bytes = (1.0 - reserved_share) * self.byte_count
            - (spent.get_storage_bytes() + needed_bytes) as f64;
        let remaining_count = (self.request_count - spent.get_request_count() as f64).max(1.0);
        let share = REQUEST_COST_FACTOR * spare_bytes / remaining_count / self.byte_count;
        // During a bulk load no cost meets the byte budget, so the request budget takes precedence.
        let share_min = (REQUEST_COST_RATIO_MIN / self.request_count)
            .max(REQUEST_COST_SHARE_MAX * self.fragmentation.powi(2));
        (share.clamp(share_min, REQUEST_COST_SHARE_MAX) * self.byte_count) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_cost_falls_with_the_spare_bytes_within_its_range() {
        let budget = ReadBudget { request_count: 16.0, byte_count: 10e6, fragmentation: 0.0 };
        let compute_cost =
            |needed| budget.compute_request_cost(&RequestCounters::default(), needed);
        let costs = [0, 4_000_000, 7_000_000, 9_000_000, 900_000_000].map(compute_cost);
        assert_eq!(costs.map(|cost| cost / 1000), [1400, 1028, 371, 206, 206]);
    }
}
