//! The coordinator, which sends tasks to the units of a query and merges their outputs.
//!
//! It reads no segment, so it can run outside a plan. Each subquery passes through its phases by
//! itself: a vector search does not wait for the statistics of a keyword search.

mod fusion;
mod groups;
mod neighbors;
mod rankings;

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{TryFutureExt, TryStreamExt};

use super::memory::check_result_bytes;
use super::rank::RankedRow;
use super::response::{QueryResponse, QueryResult, ResultRow};
use super::statistics::Statistics;
use super::task::{QueryUnit, RowAddress, ScoreScope, Task, TaskOutput, create_mismatch_error};
use crate::model::{Query, QueryRequest, Ranking, Result, RowQuery};
use crate::plan::try_join_all;

/// How the subqueries of a request share the memory of its units.
#[derive(Clone, Copy)]
pub(super) enum Schedule<'a> {
    /// All run at once, and share their rounds.
    Concurrent,
    /// One runs at a time, after a call that releases the working memory of the previous one.
    Sequential(&'a (dyn Fn() + Sync)),
}

/// A row of one of the coordinator's units.
#[derive(Clone, Copy)]
struct UnitRow {
    unit_index: usize,
    row: RankedRow,
}

pub(super) struct Coordinator<'a> {
    request: &'a QueryRequest,
    units: &'a [&'a dyn QueryUnit],
    schedule: Schedule<'a>,
    result_bytes: AtomicUsize,
    scanned_code_count: AtomicU64,
}

impl<'a> Coordinator<'a> {
    pub(super) fn new(
        request: &'a QueryRequest,
        units: &'a [&'a dyn QueryUnit],
        schedule: Schedule<'a>,
    ) -> Self {
        let (result_bytes, scanned_code_count) = Default::default();
        Self { request, units, schedule, result_bytes, scanned_code_count }
    }

    pub(super) async fn execute_request(self) -> Result<QueryResponse> {
        let results = match &self.request.fusion {
            Some(fusion) => vec![QueryResult::Rows(self.execute_fusion(fusion).await?)],
            None => self.join_subqueries(|index| self.execute_subquery(index)).await?,
        };
        Ok(QueryResponse { results, scanned_code_count: self.scanned_code_count.into_inner() })
    }

    async fn join_subqueries<T, F: Future<Output = Result<T>>>(
        &self,
        evaluate: impl Fn(usize) -> F,
    ) -> Result<Vec<T>> {
        let indexes = 0..self.request.queries.len();
        let Schedule::Sequential(release_memory) = self.schedule else {
            return try_join_all(indexes.map(&evaluate)).await;
        };
        let mut results = Vec::new();
        for index in indexes {
            release_memory();
            results.push(Box::pin(evaluate(index)).await?);
        }
        Ok(results)
    }

    async fn execute_subquery(&self, query_index: usize) -> Result<QueryResult> {
        let query = match &self.request.queries[query_index] {
            Query::Rows(query) => query,
            Query::Aggregate(query) => return self.execute_aggregate(query_index, query).await,
        };
        let (page, statistics) = futures::try_join!(
            self.rank_page(query_index, query),
            self.read_statistics(query_index, query, ScoreScope::ComputedAttributes),
        )?;
        let has_scores = !matches!(query.ranking, Ranking::Attributes(_));
        let rows = self.fetch_rows(vec![(query_index, statistics)], &page, has_scores).await?;
        Ok(QueryResult::Rows(rows))
    }

    /// Returns the sums over all units. It needs no task if `scope` has no score.
    async fn read_statistics(
        &self,
        query_index: usize,
        query: &RowQuery,
        scope: ScoreScope,
    ) -> Result<Statistics> {
        let has_score = match scope {
            ScoreScope::Ranking => matches!(query.ranking, Ranking::Score(_)),
            ScoreScope::ComputedAttributes => query.iter_computed_scores().next().is_some(),
        };
        if !has_score {
            return Ok(Statistics::default());
        }
        let mut total: Option<Statistics> = None;
        for output in self.broadcast_task(Task::ReadStatistics { query_index, scope }).await? {
            let TaskOutput::Statistics(statistics) = output else { return reject_output() };
            total = Some(match total {
                Some(total) => total.merge_counts(statistics)?,
                None => statistics,
            });
        }
        Ok(total.unwrap_or_default())
    }

    async fn fetch_rows(
        &self,
        subqueries: Vec<(usize, Statistics)>,
        page: &[UnitRow],
        has_scores: bool,
    ) -> Result<Vec<ResultRow>> {
        let create_task = |_, rows: Vec<_>| {
            (!rows.is_empty()).then(|| Task::Fetch { subqueries: subqueries.clone(), rows })
        };
        let extract_rows = |output| match output {
            TaskOutput::Rows(fetched) => {
                self.count_result_bytes(fetched.value_bytes).map(|()| fetched.rows)
            }
            _ => reject_output(),
        };
        let mut rows = self.gather_by_unit(page, create_task, extract_rows).await?;
        for (result, UnitRow { row, .. }) in rows.iter_mut().zip(page) {
            result.score = has_scores.then_some(row.score);
        }
        Ok(rows)
    }

    /// Returns the output of each unit.
    async fn broadcast_task(&self, task: Task) -> Result<Vec<TaskOutput>> {
        let tasks = self.units.iter().zip(std::iter::repeat_n(task, self.units.len()));
        join_tasks(Vec::from_iter(tasks.map(|(unit, task)| unit.run_task(task)))).await
    }

    /// Runs the task, if any, that `create_task` returns for each unit's index and its part of `rows`.
    /// Returns an element of the outputs for each of `rows`.
    async fn gather_by_unit<T>(
        &self,
        rows: &[UnitRow],
        create_task: impl Fn(usize, Vec<RowAddress>) -> Option<Task>,
        extract_elements: impl Fn(TaskOutput) -> Result<Vec<T>>,
    ) -> Result<Vec<T>> {
        let (mut unit_indexes, mut outputs) = (Vec::new(), Vec::new());
        for (unit_index, addresses) in self.split_by_unit(rows).into_iter().enumerate() {
            if let Some(task) = create_task(unit_index, addresses) {
                unit_indexes.push(unit_index);
                outputs.push(self.units[unit_index].run_task(task));
            }
        }
        let outputs = join_tasks(outputs).await?;
        let mut elements = Vec::from_iter(self.units.iter().map(|_| Vec::new().into_iter()));
        for (unit_index, output) in unit_indexes.into_iter().zip(outputs) {
            elements[unit_index] = extract_elements(output)?.into_iter();
        }
        let mut gathered = Vec::with_capacity(rows.len());
        for row in rows {
            let Some(element) = elements[row.unit_index].next() else { return reject_output() };
            gathered.push(element);
        }
        Ok(gathered)
    }

    fn split_by_unit(&self, rows: &[UnitRow]) -> Vec<Vec<RowAddress>> {
        let create_list = |_| Vec::with_capacity(rows.len() / self.units.len());
        let mut addresses = Vec::from_iter(self.units.iter().map(create_list));
        rows.iter().for_each(|row| addresses[row.unit_index].push(row.row.address));
        addresses
    }

    /// Each unit limits only its own part of the result.
    fn count_result_bytes(&self, size: usize) -> Result<()> {
        check_result_bytes(self.result_bytes.fetch_add(size, Ordering::Relaxed) + size)
    }
}

/// Polls a task only when it is woken, and fails with the first error. `try_join_all` would poll every
/// task for each reply.
async fn join_tasks(tasks: Vec<BoxFuture<'_, Result<TaskOutput>>>) -> Result<Vec<TaskOutput>> {
    if tasks.len() <= 2 {
        return try_join_all(tasks).await;
    }
    let tasks = (0..).zip(tasks).map(|(index, task)| task.map_ok(move |output| (index, output)));
    let tasks = FuturesUnordered::from_iter(tasks);
    let mut outputs: Vec<(usize, _)> = tasks.try_collect().await?;
    outputs.sort_unstable_by_key(|&(index, _)| index);
    Ok(outputs.into_iter().map(|(_, output)| output).collect())
}

fn reject_output<T>() -> Result<T> {
    Err(create_mismatch_error("the output of a task"))
}
