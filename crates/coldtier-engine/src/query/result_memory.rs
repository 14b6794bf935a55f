//! Reserves the memory of a result before its rows are read, so that a waiting query holds none.

use coldtier_index::model::limits::RESULT_BYTES_MAX;
use coldtier_index::model::{Projection, Query, QueryRequest};
use coldtier_runtime::Ticket;

use crate::Result;
use crate::head::Contents;

/// Rows up to this size are returned within a poll or two, so the threads bound their memory.
const UNRESERVED_ROW_BYTES_MAX: u64 = 256 << 10;

/// A returned row exists decoded and as JSON, and its text has up to eight times its stored size.
const MEMORY_PER_STORED_BYTE: u64 = 16;

/// Waits for the memory of the rows that `request` returns from `contents`, by their mean size.
pub(super) async fn reserve_result_memory(
    request: &QueryRequest,
    contents: &Contents,
) -> Result<()> {
    let estimate_row_bytes = |query: &Query| match query {
        Query::Rows(query)
            if query.projection != Projection::Include(Vec::new())
                || !query.computed_attributes.is_empty() =>
        {
            let sizes = contents.segments.iter().map(|head_segment| {
                let segment = &head_segment.live.segment;
                segment.get_mean_row_size()
                    * u64::from(segment.get_row_count()).min(query.limit as u64)
            });
            sizes.max().unwrap_or(0)
        }
        _ => 0,
    };
    let row_bytes: u64 = request.queries.iter().map(estimate_row_bytes).sum();
    if row_bytes > UNRESERVED_ROW_BYTES_MAX
        && let Some(ticket) = Ticket::get_current()
    {
        ticket
            .reserve_miss_memory((MEMORY_PER_STORED_BYTE * row_bytes).min(RESULT_BYTES_MAX as u64))
            .await?;
    }
    Ok(())
}
