//! Query evaluation, as read plans over a [`Snapshot`].
//!
//! A *unit* is a subset of a snapshot's segments. The coordinator in [`merge`] sends each unit the
//! [`Task`]s of three phases, and merges the outputs:
//!
//! | Phase | A unit returns | The coordinator |
//! |---|---|---|
//! | [`statistics`] | the live rows and tokens of each BM25 operand | sums them |
//! | [`rank`] | its first rows or groups; on request, their ids or keys | orders, caps, pages and fuses the rows, or sums the groups |
//! | [`fetch`] | the attributes of its rows on the page | restores their order |
//!
//! The units of an approximate search rank in several tasks, which [share their bounds](vector_search).
//! The phases add no storage round. All subqueries, segments, terms and filter operands are joined,
//! so they share rounds:
//!
//! | Round | Reads |
//! |---|---|
//! | 1 | term blocks, columns and vector codes; the ids, if the query returns nothing else |
//! | 2 | the rows of the results and of the vector candidates |
//!
//! A token sequence, or a pattern on long strings, verifies candidate rows in round 2, and adds
//! rounds if the first of them have too few matches. A vector ranking with `limit.per` adds up to
//! two each time that it needs more candidates. A request that would exceed its [`memory`] otherwise
//! evaluates its operands or its subqueries in batches.

mod compatibility;
mod context;
mod fetch;
mod filter;
mod hits;
mod memory;
mod merge;
mod packed_values;
mod query_tokens;
mod rank;
mod response;
mod row_set;
mod score;
mod session;
mod statistics;
mod task;
mod unit;
mod value_column;
mod values;
mod vector_presence;
mod vector_search;

use roaring::RoaringBitmap;

pub use self::compatibility::MergedAttributes;
use self::context::Context;
pub use self::fetch::FetchedRows;
use self::filter::CompiledFilter;
pub use self::filter::{estimate_scan_size, list_early_ranges};
use self::memory::RequestMemory;
use self::merge::{Coordinator, Schedule};
pub use self::packed_values::{PackedArray, PackedValues};
pub use self::rank::{PartialGroups, PartialRanking, RankedRow};
pub use self::response::{QueryResponse, QueryResult, ResultRow};
use self::row_set::RowSet;
pub use self::session::UnitSession;
pub use self::statistics::Statistics;
pub use self::task::{MergeHost, QueryUnit, RowAddress, ScoreScope, Task, TaskOutput};
pub use self::unit::{BoundRequest, HiddenRows};
use self::unit::{LocalUnit, UnitMemory};
pub use self::values::{KeyTuple, LongKeyForm};
pub use self::vector_presence::find_rows_with_vectors;
pub use self::vector_search::{
    Neighbor, SearchBounds, SearchReport, SearchStep, VectorSearch, search_vectors,
};
use crate::model::{Document, Filter, PatternPermit, QueryRequest, Result, Schema};
use crate::plan::Reader;
use crate::segment::Snapshot;

/// Binds `request` to the snapshot's schema, and runs its phases with all segments as one unit.
pub async fn execute_query(
    snapshot: &Snapshot,
    reader: &Reader,
    request: &QueryRequest,
) -> Result<QueryResponse> {
    let check_cancellation = || reader.check_cancellation();
    let bind =
        |permit: &_| BoundRequest::bind(&snapshot.schema, request, permit, check_cancellation);
    execute_bound_query(snapshot, reader, &reader.run_parser(bind).await?).await
}

async fn execute_bound_query(
    snapshot: &Snapshot,
    reader: &Reader,
    bound: &BoundRequest,
) -> Result<QueryResponse> {
    let request = &bound.request;
    {
        let memory = UnitMemory::default();
        memory.request.set_joined_query_count(request.queries.len());
        let unit = LocalUnit::new(snapshot, reader, bound, &memory, false);
        let result = coordinate_query(bound, &[&unit]).await;
        if request.queries.len() == 1 || unit.context.check_working_memory().is_ok() {
            return result;
        }
    }
    // The subqueries do not fit the working memory together.
    let memory = UnitMemory::default();
    let unit = LocalUnit::new(snapshot, reader, bound, &memory, false);
    let release_memory = || memory.request.release_working_memory();
    Coordinator::new(request, &[&unit], Schedule::Sequential(&release_memory))
        .execute_request()
        .await
}

/// Answers `request` from `units`, of which there is at least one. Each segment must be in exactly
/// one of them. Units of several namespaces must have the same types and tokenizers for the
/// attributes that rank or group rows. An error of any unit fails the query.
///
/// Only an approximate vector search depends on which segments share a unit.
pub async fn coordinate_query(
    request: &BoundRequest,
    units: &[&dyn QueryUnit],
) -> Result<QueryResponse> {
    Coordinator::new(&request.request, units, Schedule::Concurrent).execute_request().await
}

/// Runs one `task` of `request`, which is bound to the schema of `unit`. It keeps no state: a task
/// finds the reads of the previous one in the node's cache, or else repeats them.
pub async fn execute_task(
    unit: &Snapshot,
    reader: &Reader,
    request: &BoundRequest,
    task: Task,
) -> Result<TaskOutput> {
    let memory = UnitMemory::default();
    LocalUnit::new(unit, reader, request, &memory, true).run_task(task).await
}

/// Returns, for each segment, the live ordinals that match the bound `filter`.
pub async fn find_matches(
    snapshot: &Snapshot,
    reader: &Reader,
    filter: &Filter,
) -> Result<Vec<RoaringBitmap>> {
    let memory = RequestMemory::default();
    let context = Context::new(snapshot, reader, &memory);
    let matches = filter::read_matches(context, Some(filter)).await?;
    Ok(matches.iter().map(RowSet::to_bitmap).collect())
}

/// A write condition that is compiled for many rows.
pub struct Condition<'a>(CompiledFilter<'a>);

impl<'a> Condition<'a> {
    /// Compiles the bound `filter`.
    pub fn compile(schema: &'a Schema, filter: &'a Filter, permit: &PatternPermit) -> Result<Self> {
        CompiledFilter::compile_bounded(schema, filter, permit).map(Self)
    }

    /// Reports whether `current` satisfies the condition. `new` supplies the values of `$ref_new`,
    /// which are null without it.
    pub fn matches_document(
        &self,
        reader: &Reader,
        current: &Document,
        new: Option<&Document>,
    ) -> Result<bool> {
        self.0.matches_document(reader, current, new)
    }
}
