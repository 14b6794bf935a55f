//! Compares indexed with exhaustive vector search on one snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use coldtier_index::model::bind::bind_query;
use coldtier_index::model::{
    Filter, IndexError, PatternPermit, Projection, Query, QueryRequest, Ranking, RowQuery, Value,
    VectorQuery,
};
use coldtier_index::plan::{Reader, try_join_all};
use coldtier_index::query::{self, QueryResponse, QueryResult, find_rows_with_vectors};
use coldtier_index::segment::Snapshot;
use coldtier_runtime::BlockingClass;
use roaring::RoaringBitmap;

use super::QueryService;
use super::audit::apply_depth_level;
use crate::head::StoredHead;
use crate::snapshot::rows::{split_rows, visit_documents};
use crate::{NamespaceName, ReadMode, ReadStatistics, RecallRequest, RecallSample, Result};

/// The memory of the concurrent comparisons of one request.
const COMPARISON_BYTES_MAX: usize = 128 << 20;

/// The memory of one comparison: for a round's ranges, and for each row, neighbor and filter operator.
const ROUND_BYTES: usize = 1 << 20;
const BYTES_PER_ROW: usize = 4;
const BYTES_PER_NEIGHBOR: usize = 2 << 10;
const BYTES_PER_OPERATOR: usize = 2 << 10;

impl QueryService {
    /// Implements [`crate::Engine::measure_recall`].
    pub(crate) async fn measure_recall(
        &self,
        name: &NamespaceName,
        request: RecallRequest,
    ) -> Result<(Vec<RecallSample>, u64)> {
        self.run_on_current_head(name, |stored| self.compare_on_head(name, stored, &request)).await
    }

    async fn compare_on_head(
        &self,
        name: &NamespaceName,
        stored: Arc<StoredHead>,
        request: &RecallRequest,
    ) -> Result<Vec<RecallSample>> {
        let contents = stored.head.get_contents(name)?;
        let context = self.head_cache.create_query_context(name);
        let mut executor = self.segment_reader.create_executor(
            name,
            &contents.segments,
            &context,
            Some(BlockingClass::Foreground),
        );
        let (snapshot, request) = (contents.create_snapshot(), request.clone());
        let (filter, depth_level) = (request.filter.clone(), contents.search_depth_level);
        let (top_k, has_workers) =
            (request.top_k, self.segment_reader.select_workers(&contents.segments).is_some());
        let seeds = Vec::from_iter((0..request.sample_count).map(|_| self.runtime.generate_u64()));
        let comparison_bytes = ROUND_BYTES
            + BYTES_PER_ROW * contents.count_rows() as usize
            + BYTES_PER_NEIGHBOR * request.top_k;
        let plan = |reader| async move {
            let queries = match &request.query {
                Some(query) => vec![query.clone()],
                None => sample_queries(&snapshot, &reader, &seeds).await?,
            };
            if has_workers {
                return Ok((queries, Vec::new()));
            }
            let estimate = |permit: &_| {
                queries
                    .first()
                    .map(|query| estimate_filter_bytes(&snapshot, &request, query, permit))
            };
            let filter_bytes = Reader::run_parser(&reader, estimate).await;
            let comparison_bytes = comparison_bytes + filter_bytes.transpose()?.unwrap_or(0);
            let mut samples = Vec::new();
            // The samples of a batch share the rounds of one exhaustive read.
            for batch in queries.chunks(COMPARISON_BYTES_MAX.div_ceil(comparison_bytes)) {
                let (snapshot, reader) = (&snapshot, &reader);
                let search = |request| async move {
                    let request = Arc::new(request);
                    let request = apply_depth_level(&request, depth_level);
                    query::execute_query(snapshot, reader, &request).await
                };
                let compare = |query| compare_searches(search, &request.filter, top_k, query);
                samples.extend(
                    try_join_all(Vec::from_iter(batch.iter().cloned().map(compare))).await?,
                );
            }
            Ok((Vec::new(), samples))
        };
        let (scattered_queries, mut samples) = executor.run_plan(plan).await?;
        for query in scattered_queries {
            let (stored, context) = (&stored, &context);
            let search = |request| async move {
                let (request, statistics) = (&Arc::new(request), &mut ReadStatistics::default());
                self.run_query(name, stored, request, ReadMode::Foreground, context, statistics)
                    .await
            };
            samples.push(compare_searches(search, &filter, top_k, query).await?);
        }
        if samples.iter().all(|sample| sample.exact_rows.is_empty()) {
            let rows = if filter.is_some() { "row that matches the filters" } else { "row" };
            let message = format!("cannot measure recall: no {rows} has a vector");
            return Err(IndexError::InvalidRequest(message).into());
        }
        Ok(samples)
    }
}

/// Returns the segment index and ordinal of the one of `rows` that the random `seed` selects.
fn sample_row(rows: &[RoaringBitmap], seed: u64) -> Option<(usize, u32)> {
    let mut rank = seed.checked_rem(rows.iter().map(RoaringBitmap::len).sum())?;
    rows.iter().enumerate().find_map(|(index, ordinals)| {
        let ordinal = ordinals.select(rank.try_into().ok()?);
        rank = rank.saturating_sub(ordinals.len());
        Some((index, ordinal?))
    })
}

/// Reads a stored vector for each of `seeds`, from the first column by name that has any.
async fn sample_queries(
    snapshot: &Snapshot,
    reader: &Reader,
    seeds: &[u64],
) -> Result<Vec<VectorQuery>, IndexError> {
    for (name, attribute_id, _) in Vec::from_iter(snapshot.schema.iter_vector_columns()) {
        let rows = find_rows_with_vectors(snapshot, reader, attribute_id).await?;
        if rows.iter().all(RoaringBitmap::is_empty) {
            continue;
        }
        let rows = Vec::from_iter(seeds.iter().filter_map(|&seed| sample_row(&rows, seed)));
        let mut sampled_rows = vec![RoaringBitmap::new(); snapshot.segments.len()];
        for &(index, ordinal) in &rows {
            sampled_rows[index].insert(ordinal);
        }
        let mut vectors = BTreeMap::new();
        for batch in split_rows(snapshot, reader, &sampled_rows).await? {
            visit_documents(snapshot, reader, &batch, |address, document| {
                let document = document.decode_arrays(|_| false);
                if let Some(Value::Vector(vector)) = document.get_value(attribute_id) {
                    vectors.insert(address, vector.to_f32().into_owned());
                }
                Ok(())
            })
            .await?;
        }
        let vectors = rows.iter().filter_map(|address| vectors.get(address).cloned());
        return Ok(vectors.map(|vector| VectorQuery::new(name.into(), vector)).collect());
    }
    Ok(Vec::new())
}

fn build_search(ranking: Ranking, filter: Option<Filter>, limit: usize) -> QueryRequest {
    let query = Query::Rows(RowQuery {
        ranking,
        filter,
        limit,
        offset: 0,
        limit_per_key: None,
        projection: Projection::Include(Vec::new()),
        computed_attributes: Vec::new(),
    });
    QueryRequest { queries: vec![query], fusion: None }
}

/// Returns the memory that one search takes for the filter of `request`.
fn estimate_filter_bytes(
    snapshot: &Snapshot,
    request: &RecallRequest,
    query: &VectorQuery,
    permit: &PatternPermit,
) -> Result<usize, IndexError> {
    let search =
        build_search(Ranking::ApproximateNearest(query.clone()), request.filter.clone(), 1);
    let mut byte_count = request.operand_bytes;
    bind_query(&snapshot.schema, &search, permit, |size| {
        byte_count += 2 * size.pattern_bytes + BYTES_PER_OPERATOR * size.operator_count;
        Ok(())
    })?;
    Ok(byte_count)
}

async fn compare_searches<E, F: Future<Output = Result<QueryResponse, E>>>(
    run_query: impl Fn(QueryRequest) -> F,
    filter: &Option<Filter>,
    top_k: usize,
    query: VectorQuery,
) -> Result<RecallSample, E> {
    let extract_rows = |mut response: QueryResponse| match response.results.pop() {
        Some(QueryResult::Rows(rows)) => rows,
        _ => unreachable!("a row query returns rows"),
    };
    let search = build_search(Ranking::ApproximateNearest(query.clone()), filter.clone(), top_k);
    let approximate_rows = extract_rows(run_query(search).await?);
    let exact_filter = filter.clone().unwrap_or(Filter::And(Vec::new()));
    let search = build_search(Ranking::ExactNearest(query.clone()), Some(exact_filter), top_k);
    let exact_rows = extract_rows(run_query(search).await?);
    let found_ids = BTreeSet::from_iter(approximate_rows.iter().map(|row| &row.id));
    Ok(RecallSample {
        approximate_count: approximate_rows.len(),
        miss_count: exact_rows.iter().filter(|row| !found_ids.contains(&row.id)).count(),
        exact_rows: exact_rows.iter().map(|row| (row.id.clone(), row.score)).collect(),
        query_vector: query.vector,
    })
}
