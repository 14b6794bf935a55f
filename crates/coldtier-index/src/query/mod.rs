//! Query evaluation, as read plans over a [`Snapshot`].
//!
//! All subqueries, segments, terms and filter operands are joined, so they share rounds:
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

mod aggregate;
mod context;
mod filter;
mod fusion;
mod grouping;
mod highlight;
mod hits;
mod memory;
mod neighbors;
mod packed_values;
mod projection;
mod query_tokens;
mod ranking;
mod response;
mod row_set;
mod score;
mod sort;
mod stored_values;
mod value_column;
mod values;
mod vector_presence;
mod vector_search;

use roaring::RoaringBitmap;

use self::context::Context;
use self::filter::CompiledFilter;
use self::memory::RequestMemory;
pub use self::packed_values::{PackedArray, PackedValues};
use self::projection::Projector;
pub use self::response::{QueryResponse, QueryResult, ResultRow};
use self::row_set::RowSet;
pub use self::vector_presence::find_rows_with_vectors;
pub use self::vector_search::{Neighbor, VectorSearch, search_vectors};
use crate::model::bind::bind_query;
use crate::model::{Document, Filter, Query, QueryRequest, Ranking, Result, RowQuery, Schema};
use crate::plan::Reader;
use crate::segment::Snapshot;

/// Binds `request` to the snapshot's schema and evaluates its subqueries in shared rounds.
pub async fn execute_query(
    snapshot: &Snapshot,
    reader: &Reader,
    request: &QueryRequest,
) -> Result<QueryResponse> {
    let mut sizes = Vec::new();
    let request = bind_query(&snapshot.schema, request, |size| {
        sizes.push(size);
        reader.check_cancellation()
    })?;
    let memory = RequestMemory::default();
    let context = Context::new(snapshot, reader, &memory);
    if let Some(fusion) = &request.fusion {
        let queries = request.queries.iter().filter_map(|query| match query {
            Query::Rows(query) => Some(query),
            Query::Aggregate(_) => None,
        });
        let queries: Vec<_> = queries.collect();
        let rows = fusion::execute_fusion(context, &queries, &sizes, fusion).await?;
        let scanned_code_count = reader.get_scanned_code_count();
        return Ok(QueryResponse { results: vec![QueryResult::Rows(rows)], scanned_code_count });
    }
    let queries = &request.queries;
    let results = context.join_subqueries(&sizes, |index| async move {
        match &queries[index] {
            Query::Rows(query) => execute_row_query(context, query).await.map(QueryResult::Rows),
            Query::Aggregate(query) => aggregate::execute_aggregate(context, query).await,
        }
    });
    Ok(QueryResponse {
        results: results.await?,
        scanned_code_count: reader.get_scanned_code_count(),
    })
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
    pub fn compile(schema: &'a Schema, filter: &'a Filter) -> Result<Self> {
        CompiledFilter::compile_bounded(schema, filter).map(Self)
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

async fn execute_row_query(context: Context<'_>, query: &RowQuery) -> Result<Vec<ResultRow>> {
    let id_source = projection::select_id_source(context, query);
    let (hits, projector) = futures::try_join!(
        ranking::rank_rows(context, query, id_source, query.limit),
        Projector::read(context, query),
    )?;
    let has_scores = !matches!(query.ranking, Ranking::Attributes(_));
    projection::read_result_rows(context, &hits, id_source, has_scores, &[projector]).await
}
