//! The requests and bytes that a cold query aims for, from which follows how its ranges are merged.
//!
//! No fixed price of a request suits every query: one that must read all vector codes and many
//! posting lists is short of bytes, and one that reads scattered rows is short of requests. The
//! budget is not a limit; a query always reads what it needs. See `journal/read-planner.md`.

use std::ops::Range;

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

/// The least request cost in a fragmented namespace is the geometric mean of this and the bytes
/// outside the largest segment. Its weight rises from 0 to 1 over these object counts.
const FRAGMENTED_BASE_BYTES: f64 = 10e3;
const FRAGMENTED_OBJECT_COUNTS: Range<f64> = 3.0..9.0;
const FRAGMENTED_LENGTH_FACTOR: f64 = 1.5;

/// The budget of one query, its head included.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReadBudget {
    request_count: f64,
    byte_count: f64,
    /// The least request cost that the number and size of the objects call for.
    fragmented_cost: f64,
}

impl ReadBudget {
    pub(crate) fn new(request: &QueryRequest, contents: &Contents) -> Self {
        let (row_count, object_count) = (contents.count_rows(), contents.count_objects());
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
            fragmented_cost: compute_fragmented_cost(contents),
        }
    }

    /// Returns the unneeded bytes that are worth one request in a round that needs `needed_bytes`.
    pub(crate) fn compute_request_cost(self, spent: &RequestCounters, needed_bytes: u64) -> u64 {
        let reserved_share = if spent.get_request_count() <= 1 { ROW_BYTE_SHARE } else { 0.0 };
        let spare_bytes = (1.0 - reserved_share) * self.byte_count
            - (spent.get_storage_bytes() + needed_bytes) as f64;
        let remaining_count = (self.request_count - spent.get_request_count() as f64).max(1.0);
        let share = REQUEST_COST_FACTOR * spare_bytes / remaining_count / self.byte_count;
        let share =
            share.clamp(REQUEST_COST_RATIO_MIN / self.request_count, REQUEST_COST_SHARE_MAX);
        (share * self.byte_count).max(self.fragmented_cost) as u64
    }

    /// Returns a length that GETs must be allowed to reach for the request cost to have an effect.
    pub(crate) fn get_read_length_min(self) -> u64 {
        (self.fragmented_cost * FRAGMENTED_LENGTH_FACTOR) as u64
    }
}

/// During a bulk load no request cost meets the byte budget, so this one aims for twice the request
/// budget of the settled namespace. See `journal/bulk-ingest.md`.
fn compute_fragmented_cost(contents: &Contents) -> f64 {
    let sizes = contents.segments.iter().map(HeadSegment::estimate_live_bytes);
    let unmerged_bytes = sizes.clone().sum::<u64>() - sizes.max().unwrap_or(0);
    let Range { start, end } = FRAGMENTED_OBJECT_COUNTS;
    let weight = ((contents.count_objects() as f64 - start) / (end - start)).clamp(0.0, 1.0);
    weight * (unmerged_bytes as f64 * FRAGMENTED_BASE_BYTES).sqrt()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn request_cost_falls_with_the_spare_bytes_within_its_range() {
        let budget = ReadBudget { request_count: 16.0, byte_count: 10e6, fragmented_cost: 0.0 };
        let compute_cost =
            |needed| budget.compute_request_cost(&RequestCounters::default(), needed);
        let costs = [0, 4_000_000, 7_000_000, 9_000_000, 900_000_000].map(compute_cost);
        assert_eq!(costs.map(|cost| cost / 1000), [1400, 1028, 371, 206, 206]);
    }
}
