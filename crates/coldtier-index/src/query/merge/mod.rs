//! The coordinator, which sends tasks to the units of a query and merges their outputs.
//!
//! It reads no segment, so it can run outside a plan. Each subquery passes through its phases by
//! itself: a vector search does not wait for the statistics of a keyword search.
//!
//! Statistics, rankings and groups are merged as they arrive, so their memory does not grow with the number of
//! units. See `journal/incremental-merges.md`.

mod fusion;
mod groups;
mod neighbors;
mod rankings;
mod resources;

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use futures::future::BoxFuture;
use futures::lock::Mutex;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};

use self::resources::MergeResources;
use super::fetch::FetchedRows;
use super::memory::{check_result_bytes, check_result_overhead};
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
    resources: MergeResources<'a>,
    /// Held by the subquery that merges more rows than its share.
    large_ranking_turn: Mutex<()>,
    /// The same for the reports of approximate searches, and for groups.
    large_search_turn: Mutex<()>,
    large_aggregate_turn: Mutex<()>,
    result_bytes: AtomicUsize,
    result_overhead_bytes: AtomicUsize,
    scanned_code_count: AtomicU64,
}

impl<'a> Coordinator<'a> {
    pub(super) fn new(
        request: &'a QueryRequest,
        units: &'a [&'a dyn QueryUnit],
        schedule: Schedule<'a>,
    ) -> Self {
        Self {
            request,
            units,
            schedule,
            resources: MergeResources::new(units.first().and_then(|unit| unit.get_host())),
            large_ranking_turn: Mutex::default(),
            large_search_turn: Mutex::default(),
            large_aggregate_turn: Mutex::default(),
            result_bytes: AtomicUsize::new(0),
            result_overhead_bytes: AtomicUsize::new(0),
            scanned_code_count: AtomicU64::new(0),
        }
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
        let mut outputs = self.broadcast_task(Task::ReadStatistics { query_index, scope });
        while let Some((_, output)) = outputs.receive_output().await? {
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
            TaskOutput::Rows(fetched) => Ok(fetched.rows),
            _ => reject_output(),
        };
        let mut rows = self.gather_by_unit(page, create_task, extract_rows).await?;
        for (result, UnitRow { row, .. }) in rows.iter_mut().zip(page) {
            result.score = has_scores.then_some(row.score);
        }
        Ok(rows)
    }

    fn start_tasks(&self, task: Task) -> Vec<BoxFuture<'a, Result<TaskOutput>>> {
        let tasks = self.units.iter().zip(std::iter::repeat_n(task, self.units.len()));
        tasks.map(|(unit, task)| unit.run_task(task)).collect()
    }

    fn broadcast_task(&self, task: Task) -> PendingOutputs<'a> {
        PendingOutputs::new(Vec::from_iter(self.start_tasks(task).into_iter().enumerate()))
    }

    /// Runs the task, if any, that `create_task` returns for each unit's index and its part of `rows`.
    /// Returns an element of the outputs for each of `rows`.
    async fn gather_by_unit<T>(
        &self,
        rows: &[UnitRow],
        create_task: impl Fn(usize, Vec<RowAddress>) -> Option<Task>,
        extract_elements: impl Fn(TaskOutput) -> Result<Vec<T>>,
    ) -> Result<Vec<T>> {
        let mut tasks = Vec::new();
        for (unit_index, addresses) in self.split_by_unit(rows).into_iter().enumerate() {
            let task = create_task(unit_index, addresses);
            tasks.extend(task.map(|task| (unit_index, self.units[unit_index].run_task(task))));
        }
        let (mut outputs, mut memory) = (PendingOutputs::new(tasks), self.resources.hold_memory());
        let mut elements = Vec::from_iter(self.units.iter().map(|_| Vec::new().into_iter()));
        while let Some((unit_index, output)) = outputs.receive_output().await? {
            match &output {
                TaskOutput::Rows(fetched) => self.count_fetched_rows(fetched).await?,
                TaskOutput::Keys(tuples) if self.resources.host.is_some() => {
                    let keys = tuples.iter().flatten().flatten();
                    memory.add_bytes(keys.map(|key| key.len()).sum()).await?;
                }
                _ => {}
            }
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

    async fn count_fetched_rows(&self, fetched: &FetchedRows) -> Result<()> {
        self.count_result_bytes(fetched.value_bytes)?;
        if self.resources.host.is_none() {
            return Ok(());
        }
        let size = fetched.rows.iter().map(ResultRow::estimate_overhead).sum();
        check_result_overhead(
            self.result_overhead_bytes.fetch_add(size, Ordering::Relaxed) + size,
        )?;
        self.resources.add_memory(fetched.value_bytes + size).await
    }

    /// Each unit limits only its own part of the result.
    fn count_result_bytes(&self, size: usize) -> Result<()> {
        check_result_bytes(self.result_bytes.fetch_add(size, Ordering::Relaxed) + size)
    }
}

type IndexedTask<'a> = (usize, BoxFuture<'a, Result<TaskOutput>>);

/// Running tasks, each with an index. An output stays with its unit until it is received.
enum PendingOutputs<'a> {
    Single(Option<IndexedTask<'a>>),
    /// A task is polled only when it is woken.
    Several(FuturesUnordered<BoxFuture<'a, (usize, Result<TaskOutput>)>>),
}

impl<'a> PendingOutputs<'a> {
    fn new(mut tasks: Vec<IndexedTask<'a>>) -> Self {
        let add_index = |(index, task): IndexedTask<'a>| task.map(move |r| (index, r)).boxed();
        match tasks.len() {
            0 | 1 => Self::Single(tasks.pop()),
            _ => Self::Several(tasks.into_iter().map(add_index).collect()),
        }
    }

    fn is_empty(&self) -> bool {
        match self {
            Self::Single(task) => task.is_none(),
            Self::Several(tasks) => tasks.is_empty(),
        }
    }

    /// Returns the next output in the order of completion, with the index of its task.
    async fn receive_output(&mut self) -> Result<Option<(usize, TaskOutput)>> {
        let next = match self {
            Self::Single(task) => match task.take() {
                Some((index, task)) => Some((index, task.await)),
                None => None,
            },
            Self::Several(tasks) => tasks.next().await,
        };
        next.map(|(index, result)| Ok((index, result?))).transpose()
    }
}

fn reject_output<T>() -> Result<T> {
    Err(create_mismatch_error("the output of a task"))
}
