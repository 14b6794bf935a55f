//! Runs the tasks of a query on segments that this plan reads.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::Poll;

use futures::FutureExt;
use futures::future::{BoxFuture, Either};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::context::Context;
use super::fetch::{self, FetchedRows, Projector};
use super::hits::{self, Hit, IdSource};
use super::memory::RequestMemory;
use super::rank::{self, PartialRanking, RankedRow, RankingInputs, RowPrefetch};
use super::score::ScoreInputs;
use super::statistics::Statistics;
use super::task::{QueryUnit, RowAddress, ScoreScope, Task, TaskOutput, create_mismatch_error};
use super::values::read_key_tuples;
use super::vector_search::{Peers, SearchBounds};
use crate::model::bind::{ExpressionSize, bind_query};
use crate::model::{
    Filter, Id, PatternPermit, Query, QueryRequest, Ranking, Result, RowQuery, Schema,
};
use crate::plan::{Reader, try_join_all};
use crate::segment::Snapshot;

/// A request that has been checked against a schema.
#[derive(Serialize, Deserialize)]
pub struct BoundRequest {
    pub(super) request: QueryRequest,
    sizes: Vec<ExpressionSize>,
    /// The rows that whoever runs a task must first remove from its snapshot, with
    /// [`LiveSegment::hide_rows`](crate::segment::LiveSegment::hide_rows).
    pub hidden_rows: Option<HiddenRows>,
}

/// Rows that a query treats as deleted. Unlike a filter, that also removes them from its statistics.
#[derive(Clone, Serialize, Deserialize)]
pub struct HiddenRows {
    /// The bound filter that matches them.
    pub filter: Filter,
    /// Identifies `filter` and the schema to which it is bound.
    pub digest: u128,
}

impl BoundRequest {
    /// Binds `request`. `check_cancellation` follows each subquery, and may stop the rest.
    pub fn bind(
        schema: &Schema,
        request: &QueryRequest,
        permit: &PatternPermit,
        check_cancellation: impl Fn() -> Result<()>,
    ) -> Result<Self> {
        let mut sizes = Vec::new();
        let request = bind_query(schema, request, permit, |size| {
            sizes.push(size);
            check_cancellation()
        })?;
        Ok(Self { request, sizes, hidden_rows: None })
    }

    /// Reports whether a subquery needs the directory of a vector index.
    pub fn has_approximate_search(&self) -> bool {
        let mut queries = self.request.queries.iter().filter_map(Query::as_rows);
        queries.any(|query| matches!(query.ranking, Ranking::ApproximateNearest(_)))
    }

    /// Returns the request with its operands in their attributes' types.
    pub fn get_request(&self) -> &QueryRequest {
        &self.request
    }
}

/// The memory that the tasks of a [`LocalUnit`] count.
#[derive(Default)]
pub(super) struct UnitMemory {
    pub(super) request: RequestMemory,
    /// The computed attributes of a fusion outlive its rankings, so they are counted separately.
    fused_result: RequestMemory,
}

/// A unit that keeps the inputs of one task for the next. A task reads those that it does not find.
pub(super) struct LocalUnit<'a> {
    pub(super) context: Context<'a>,
    result_context: Context<'a>,
    bound: &'a BoundRequest,
    request: &'a QueryRequest,
    /// Whether other units may have rows of the result.
    is_partial: bool,
    subqueries: Vec<Subquery<'a>>,
}

#[derive(Default)]
struct Subquery<'a> {
    size: ExpressionSize,
    has_reserved_memory: AtomicBool,
    id_source: OnceLock<IdSource>,
    ranking_inputs: Mutex<Option<RankingInputs<'a>>>,
    computed_inputs: Mutex<Option<ScoreInputs<'a>>>,
    /// In a fusion, the hits that may be on the subquery's page.
    page: OnceLock<Vec<Hit>>,
    /// By the index of their stage.
    searches: Mutex<BTreeMap<usize, SuspendedSearch<'a>>>,
}

/// An approximate search that waits for the bounds of all units.
struct SuspendedSearch<'a> {
    peers: Arc<Peers>,
    hits: BoxFuture<'a, Result<Vec<Hit>>>,
}

impl QueryUnit for LocalUnit<'_> {
    fn run_task(&self, task: Task) -> BoxFuture<'_, Result<TaskOutput>> {
        match task {
            Task::ReadStatistics { query_index, scope } => async move {
                self.read_statistics(query_index, scope).await.map(TaskOutput::Statistics)
            }
            .boxed(),
            Task::Rank { query_index, statistics } => async move {
                self.rank_rows(query_index, statistics).await.map(TaskOutput::Ranking)
            }
            .boxed(),
            Task::Search { query_index, stage_index, bounds } => {
                self.continue_search(query_index, stage_index, *bounds).boxed()
            }
            Task::Aggregate { query_index } => async move {
                let Some(Query::Aggregate(query)) = self.request.queries.get(query_index) else {
                    return Err(create_mismatch_error("the subqueries"));
                };
                self.reserve_subquery_memory(query_index).await?;
                rank::find_groups(self.context, query).await.map(TaskOutput::Groups)
            }
            .boxed(),
            Task::ReadIds { query_index, rows, prefetched_rows } => async move {
                self.read_ids(query_index, &rows, &prefetched_rows).await.map(TaskOutput::Ids)
            }
            .boxed(),
            Task::ReadKeys { attributes, form, rows } => async move {
                let (context, hits) = (self.context, self.locate_rows(&rows)?);
                let attributes = context.find_attributes(&attributes)?;
                read_key_tuples(context, &attributes, &hits, form).await.map(TaskOutput::Keys)
            }
            .boxed(),
            Task::Fetch { subqueries, rows } => {
                async move { self.fetch_rows(subqueries, &rows).await.map(TaskOutput::Rows) }
                    .boxed()
            }
            Task::Query => {
                let Context { snapshot, reader, .. } = self.context;
                let response = super::execute_bound_query(snapshot, reader, self.bound);
                response.map(|response| response.map(TaskOutput::Response)).boxed()
            }
        }
    }
}

impl<'a> LocalUnit<'a> {
    pub(super) fn new(
        snapshot: &'a Snapshot,
        reader: &'a Reader,
        bound @ BoundRequest { request, sizes, .. }: &'a BoundRequest,
        memory: &'a UnitMemory,
        is_partial: bool,
    ) -> Self {
        let context = Context::new(snapshot, reader, &memory.request);
        let result_context = match request.fusion {
            Some(_) => Context { memory: &memory.fused_result, ..context },
            None => context,
        };
        let subqueries =
            sizes.iter().map(|&size| Subquery { size, ..Subquery::default() }).collect();
        Self { context, result_context, bound, request, is_partial, subqueries }
    }

    async fn read_statistics(&self, query_index: usize, scope: ScoreScope) -> Result<Statistics> {
        let (query, subquery) = (self.get_row_query(query_index)?, &self.subqueries[query_index]);
        if scope == ScoreScope::ComputedAttributes {
            let inputs = self.take_computed_inputs(query_index).await?;
            return Ok(subquery.computed_inputs.lock().insert(inputs).get_statistics());
        }
        let mut inputs = self.take_ranking_inputs(query_index, query).await?;
        if self.is_partial {
            inputs.sample_rows(self.context)?;
        }
        Ok(subquery.ranking_inputs.lock().insert(inputs).get_statistics())
    }

    async fn take_ranking_inputs(
        &self,
        query_index: usize,
        query: &'a RowQuery,
    ) -> Result<RankingInputs<'a>> {
        if let Some(inputs) = self.subqueries[query_index].ranking_inputs.lock().take() {
            return Ok(inputs);
        }
        self.reserve_subquery_memory(query_index).await?;
        RankingInputs::read(self.context, query, self.get_id_source(query_index, query)).await
    }

    async fn take_computed_inputs(&self, query_index: usize) -> Result<ScoreInputs<'a>> {
        let query = self.get_row_query(query_index)?;
        if let Some(inputs) = self.subqueries[query_index].computed_inputs.lock().take() {
            return Ok(inputs);
        }
        if self.request.fusion.is_none() {
            self.reserve_subquery_memory(query_index).await?;
        }
        ScoreInputs::read(self.result_context, query.iter_computed_scores().collect()).await
    }

    async fn rank_rows(
        &self,
        query_index: usize,
        statistics: Statistics,
    ) -> Result<PartialRanking> {
        let (context, query) = (self.context, self.get_row_query(query_index)?);
        let id_source = self.get_id_source(query_index, query);
        let prefetch =
            RowPrefetch::new(context, self.request).filter(|_| id_source == IdSource::Rows);
        // The rows of other units may fill the offset.
        let page_start = if self.is_partial { 0 } else { query.offset };
        let page_length = prefetch.as_ref().map_or(query.limit, |p| p.count_eligible_hits(query));
        let prefetch_range = page_start..query.offset + query.limit.min(page_length);

        let inputs = self.take_ranking_inputs(query_index, query).await?;
        let mut ranker = inputs.create_ranker(context, statistics)?;
        if self.is_partial {
            ranker.prepare_merge()?;
        }
        let request_finished_pages = || {
            for (index, subquery) in self.subqueries.iter().enumerate() {
                if let (Some(prefetch), Some(page)) = (&prefetch, subquery.page.get()) {
                    prefetch.request_rows(index, page);
                }
            }
        };
        let hits = {
            let mut ranking = pin!(ranker.rank_rows(id_source, prefetch_range));
            poll_fn(|task_context| {
                let progress = ranking.poll_unpin(task_context);
                if progress.is_pending() {
                    request_finished_pages();
                }
                progress
            })
            .await?
        };
        if prefetch.is_some() {
            let page = hits.get(page_start..).unwrap_or_default();
            self.subqueries[query_index].page.get_or_init(|| page.to_vec());
            request_finished_pages();
        }
        let ranking = self.create_ranking(&hits, ranker.compute_score_remainders(&hits)?);
        Ok(PartialRanking { has_unordered_ties: ranker.has_unordered_ties, ..ranking })
    }

    async fn continue_search(
        &self,
        query_index: usize,
        stage_index: usize,
        bounds: SearchBounds,
    ) -> Result<TaskOutput> {
        let query = self.get_row_query(query_index)?;
        let searches = &self.subqueries[query_index].searches;
        let suspended = searches.lock().remove(&stage_index);
        let mut search = match suspended {
            Some(search) => search,
            None => {
                self.reserve_subquery_memory(query_index).await?;
                rank::request_keys(self.context, query, self.get_id_source(query_index, query))?;
                self.start_search(query, stage_index)?
            }
        };
        search.peers.supply_bounds(bounds);
        let output = poll_fn(|context| match search.hits.poll_unpin(context) {
            Poll::Ready(hits) => Poll::Ready(hits.map(Either::Left)),
            Poll::Pending => search
                .peers
                .get_report()
                .map_or(Poll::Pending, |report| Poll::Ready(Ok(Either::Right(report)))),
        });
        Ok(match output.await? {
            Either::Left(hits) => TaskOutput::Ranking(self.create_ranking(&hits, Vec::new())),
            Either::Right(mut report) => {
                report.scanned_code_count = self.context.reader.take_scanned_code_count();
                searches.lock().insert(stage_index, search);
                TaskOutput::Search(report)
            }
        })
    }

    fn start_search(&self, query: &'a RowQuery, stage_index: usize) -> Result<SuspendedSearch<'a>> {
        let stage_ends = rank::list_stage_ends(query.limit, query.offset + query.limit);
        let (Ranking::ApproximateNearest(vector), Some(&top_k)) =
            (&query.ranking, stage_ends.get(stage_index))
        else {
            return Err(create_mismatch_error("the stages of a search"));
        };
        let (context, peers) = (self.context, Arc::new(Peers::new(self.context.snapshot)));
        let (filter, search_peers) = (query.filter.as_ref(), peers.clone());
        let hits = async move {
            rank::find_shared_neighbors(context, vector, filter, top_k, &search_peers).await
        };
        Ok(SuspendedSearch { peers, hits: hits.boxed() })
    }

    fn create_ranking(&self, hits: &[Hit], score_remainders: Vec<f64>) -> PartialRanking {
        let (context, mut remainders) = (self.context, score_remainders.into_iter());
        let rows = hits.iter().map(|hit| RankedRow {
            address: RowAddress {
                segment_id: context.snapshot.segments[hit.segment_index].id,
                ordinal: hit.ordinal,
            },
            score: hit.score,
            score_remainder: remainders.next().unwrap_or(0.0),
        });
        let scanned_code_count = context.reader.take_scanned_code_count();
        PartialRanking { rows: rows.collect(), has_unordered_ties: false, scanned_code_count }
    }

    async fn read_ids(
        &self,
        query_index: usize,
        rows: &[RowAddress],
        prefetched_rows: &[RowAddress],
    ) -> Result<Vec<Id>> {
        let id_source = self.get_id_source(query_index, self.get_row_query(query_index)?);
        let hits = self.locate_rows(rows)?;
        let mut ids = pin!(hits::read_ids(self.context, &hits, id_source));
        if id_source == IdSource::Index {
            return ids.await;
        }
        // Another unit may need a round although this one does not.
        if !self.is_partial
            && let Poll::Ready(ids) = futures::poll!(&mut ids)
        {
            return ids;
        }
        let prefetched_hits = self.locate_rows(prefetched_rows)?;
        Ok(futures::try_join!(ids, hits::prefetch_rows(self.context, &prefetched_hits))?.0)
    }

    async fn fetch_rows(
        &self,
        subqueries: Vec<(usize, Statistics)>,
        rows: &[RowAddress],
    ) -> Result<FetchedRows> {
        if self.is_partial {
            let queries = Vec::from_iter(self.request.queries.iter().filter_map(Query::as_rows));
            let total_count = match &self.request.fusion {
                Some(fusion) => fusion.get_page_end(&queries).saturating_sub(fusion.offset),
                None => queries.iter().map(|query| query.limit).sum(),
            };
            self.result_context.memory.set_result_share(rows.len(), total_count);
        }
        let (mut id_source, mut projectors) = (IdSource::Index, Vec::new());
        for (query_index, statistics) in subqueries {
            let query = self.get_row_query(query_index)?;
            id_source = self.get_id_source(query_index, query);
            projectors.push(async move {
                let inputs = self.take_computed_inputs(query_index).await?;
                let scorers = inputs.create_scorers(self.result_context, statistics)?;
                Projector::new(self.result_context, query, scorers).await
            });
        }
        let (hits, projectors) = (self.locate_rows(rows)?, try_join_all(projectors).await?);
        fetch::read_result_rows(self.result_context, &hits, id_source, &projectors).await
    }

    fn get_row_query(&self, query_index: usize) -> Result<&'a RowQuery> {
        let query = self.request.queries.get(query_index).and_then(Query::as_rows);
        query.ok_or_else(|| create_mismatch_error("the subqueries"))
    }

    /// The subqueries of a fusion all read rows if one of them does.
    fn get_id_source(&self, query_index: usize, query: &RowQuery) -> IdSource {
        let select_source = |query| fetch::select_id_source(self.context, query);
        if self.request.fusion.is_none() {
            return *self.subqueries[query_index].id_source.get_or_init(|| select_source(query));
        }
        *self.subqueries[0].id_source.get_or_init(|| {
            let mut queries = self.request.queries.iter().filter_map(Query::as_rows);
            let needs_rows = queries.any(|query| select_source(query) == IdSource::Rows);
            if needs_rows { IdSource::Rows } else { IdSource::Index }
        })
    }

    async fn reserve_subquery_memory(&self, query_index: usize) -> Result<()> {
        let Subquery { size, has_reserved_memory, .. } = &self.subqueries[query_index];
        match has_reserved_memory.swap(true, Ordering::Relaxed) {
            true => Ok(()),
            false => self.context.reserve_expression_memory(*size).await,
        }
    }

    fn locate_rows(&self, rows: &[RowAddress]) -> Result<Vec<Hit>> {
        let segments = &self.context.snapshot.segments;
        let locate_row = |&RowAddress { segment_id, ordinal }: &RowAddress| {
            let segment_index = (segments.iter().position(|live| live.id == segment_id))
                .filter(|&index| ordinal < segments[index].segment.get_row_count())
                .ok_or_else(|| {
                    create_mismatch_error(&format!("row {ordinal} of {segment_id:?}"))
                })?;
            Ok(Hit { segment_index, ordinal, score: 0.0 })
        };
        rows.iter().map(locate_row).collect()
    }
}
