//! Bounds the large results that a node builds at once.

use std::time::Duration;

use coldtier_engine::NamespaceName;
use coldtier_index::model::{Projection, Query, QueryRequest};
use coldtier_runtime::Runtime;

use super::budget::{Budget, Reservation};
use super::error::{ApiError, ErrorKind, Result};

/// The assumed memory of a row with attributes: 768 dimensions, decoded and as JSON. The real size
/// is known only when the memory is in use.
const ROW_BYTES: usize = 16 << 10;
/// Results up to this size need no reservation.
const SMALL_RESULT_BYTES: usize = 1000 * ROW_BYTES;
/// One namespace may hold the largest result of one subquery, or a quarter of the memory cache.
const SHARE_BYTES_MIN: u64 = 10_000 * ROW_BYTES as u64;
const SHARE_BYTES_MAX: u64 = 2 << 30;
/// The longest wait, after which the query gets a 429.
const BUDGET_TIMEOUT: Duration = Duration::from_secs(10);

/// The memory of large results, until they are encoded.
pub(super) struct ResultBudget(Budget);

impl ResultBudget {
    pub(super) fn new(cache_bytes: u64) -> Self {
        let share_bytes = (cache_bytes / 4).clamp(SHARE_BYTES_MIN, SHARE_BYTES_MAX) as usize;
        Self(Budget::new(share_bytes, 2 * share_bytes))
    }

    /// Waits until the result of `request` fits, if it may be large.
    pub(super) async fn reserve_result(
        &self,
        runtime: &Runtime,
        name: &NamespaceName,
        request: &QueryRequest,
    ) -> Result<Option<Reservation>> {
        let row_count =
            request.queries.iter().map(count_projected_rows).fold(0, usize::saturating_add);
        let size = row_count.saturating_mul(ROW_BYTES);
        if size <= SMALL_RESULT_BYTES {
            return Ok(None);
        }
        let acquisition = self.0.reserve_bytes(Some(name), size);
        runtime.run_until(runtime.now() + BUDGET_TIMEOUT, acquisition).await.map(Some).map_err(
            |_| {
                let message = format!("the node has no memory for a result of {row_count} rows");
                ApiError::new(ErrorKind::Overloaded, message)
            },
        )
    }
}

/// Returns the most rows with stored attributes that `query` returns.
fn count_projected_rows(query: &Query) -> usize {
    match query {
        Query::Rows(query) if query.projection != Projection::Include(Vec::new()) => query.limit,
        _ => 0,
    }
}
