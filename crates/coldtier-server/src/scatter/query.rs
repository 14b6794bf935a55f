//! Sends the tasks of one query to the workers of its units.
//!
//! | A worker that | Is followed by |
//! |---|---|
//! | is late, and answers no other task | another warm one. The first output counts |
//! | answers no probe, or fails | the next candidate, and at last this node, whose error is the query's |
//! | is overloaded | another warm one, or else a 429: a cold node would add to the load. A helper leaves its task to the holder |
//! | refuses the request, or lacks an object | nothing, since every node would |

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use bytes::Bytes;
use coldtier_cluster::{Member, encode_message};
use coldtier_engine::{EngineError, ReadMode, ReadStatistics, Result, UnitTask, WorkerRole};
use coldtier_index::model::IndexError;
use coldtier_index::query::{
    BoundRequest, MergeHost, QueryResponse, QueryUnit, Task, TaskOutput, coordinate_query,
};
use coldtier_runtime::{Instant, Overloaded, TaskGroup, Ticket};
use coldtier_storage::StorageError;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;

use super::Scatter;
use super::accounting::TaskReads;
use super::assignment::Candidate;
use super::health::AssignedUnit;
use super::hedging::{HEDGE_DELAY_MIN, Phase, PhaseTimes, SILENCE_DURATION_MAX};
use super::outputs::{OutputMemory, OutputReservation, get_unreserved_bytes};
use super::placement::UnitRoute;
use super::worker::{create_reply, estimate_request_bytes, get_worker_tenant, measure_output};
use crate::rpc::{
    PeerMessage, QueryHeader, STALL_CHECK_INTERVAL, TaskFailure, TaskLimits, TaskMessage, TaskReply,
};

/// The copies of a request in the messages of one phase have at most this many bytes. Beyond it, its
/// units run on this node, where they share it.
const MESSAGE_BYTES_MAX: usize = 48 << 20;

/// The copies of a request in the messages of one phase need a reservation beyond this size.
const UNRESERVED_MESSAGE_BYTES_MAX: usize = 1 << 20;

/// The outputs of one phase in all units need no reservation up to this size, unless they are rows.
const UNRESERVED_PHASE_BYTES_MAX: u64 = 32 << 20;

/// A worker that keeps evicting a unit has failed.
const DESCRIPTION_COUNT_MAX: usize = 3;

pub(super) struct ScatteredQuery<'a> {
    scatter: &'a Scatter,
    group: Arc<TaskGroup>,
    header: QueryHeader,
    request: Arc<BoundRequest>,
    encoded_request: Bytes,
    state: Mutex<QueryState>,
    output_memory: OutputMemory,
    /// In a session, the encoded outputs for which its coordinator has memory.
    session_bytes_max: Option<u64>,
    /// The tenant of the tasks that run on this node, unless that is their namespace's.
    local_tenant: Option<u64>,
}

#[derive(Default)]
struct QueryState {
    /// The first error of a unit. The coordinator passes on only those of the index.
    error: Option<EngineError>,
    phase_times: PhaseTimes,
    reads: TaskReads,
    /// In a session, the encoded size of the outputs.
    output_bytes: u64,
}

pub(super) struct RoutedUnit<'a> {
    query: &'a ScatteredQuery<'a>,
    route: &'a UnitRoute,
    /// Other nodes may run the unit's tasks.
    is_sent: bool,
    /// Its share of [`UNRESERVED_PHASE_BYTES_MAX`] for each subquery.
    unreserved_bytes_max: u64,
    _assignment: AssignedUnit<'a>,
    /// The candidate that has answered last, and so has the session and the bytes of the rows.
    worker_index: AtomicUsize,
    has_answered: AtomicBool,
    has_missed_cache: AtomicBool,
}

type SharedReservation<'a> = tokio::sync::Mutex<Option<OutputReservation<'a>>>;

/// The end of one attempt at a task.
enum Attempt {
    Finished(Result<TaskOutput>, u64),
    /// Another worker may take the task if it is warm.
    Declined,
    /// With the error, if the worker is this node.
    Failed(Option<EngineError>),
}

impl<'a> ScatteredQuery<'a> {
    pub(super) fn new(
        scatter: &'a Scatter,
        request: Arc<BoundRequest>,
        mode: ReadMode,
        deadline: Instant,
    ) -> Self {
        scatter.metrics.query_count.fetch_add(1, Ordering::Relaxed);
        let api_key = Ticket::get_current().map_or(0, |ticket| ticket.get_holder().api_key);
        let group_id = scatter.runtime.generate_u64();
        let group = scatter.worker.admission.join_task_group(group_id, api_key, deadline);
        let header = QueryHeader::new(&scatter.runtime, &group, mode);
        let encoded_request = encode_message(&request);
        Self::resume(scatter, group, header, (request, encoded_request), None)
    }

    /// Continues the query with `header`, of which earlier tasks may have run.
    pub(super) fn resume(
        scatter: &'a Scatter,
        group: Arc<TaskGroup>,
        header: QueryHeader,
        (request, encoded_request): (Arc<BoundRequest>, Bytes),
        local_tenant: Option<u64>,
    ) -> Self {
        let (state, output_memory) = (Mutex::default(), OutputMemory::new(&scatter.runtime));
        Self {
            scatter,
            group,
            header,
            request,
            encoded_request,
            state,
            output_memory,
            session_bytes_max: None,
            local_tenant,
        }
    }

    /// Makes the tasks return empty outputs once all of them together exceed `size`.
    pub(super) fn with_output_limit(self, size: u64) -> Self {
        Self { session_bytes_max: Some(size), ..self }
    }

    /// Returns the size of the outputs under [`Self::with_output_limit`], including discarded ones.
    pub(super) fn get_output_bytes(&self) -> u64 {
        self.state.lock().output_bytes
    }

    /// Counts an output of `size` toward `size_max`. It is `None` if its worker has discarded it.
    fn limit_output(&self, output: Option<TaskOutput>, size: u64, size_max: u64) -> TaskOutput {
        let mut state = self.state.lock();
        state.output_bytes = state.output_bytes.saturating_add(size);
        output.filter(|_| state.output_bytes <= size_max).unwrap_or(TaskOutput::Ids(Vec::new()))
    }

    pub(super) async fn execute_query(&self, routes: &[UnitRoute]) -> Result<QueryResponse> {
        let units = self.create_units(routes).await?;
        let units = Vec::from_iter(units.iter().map(|unit| unit as &dyn QueryUnit));
        self.run_coordinator(coordinate_query(&self.request, &units)).await
    }

    /// Runs `coordinator` until the deadline. If it fails, that is with the first error of a unit.
    pub(super) async fn run_coordinator<T>(
        &self,
        coordinator: impl Future<Output = Result<T, IndexError>>,
    ) -> Result<T> {
        let result = self.scatter.runtime.run_until(self.group.get_deadline(), coordinator).await;
        let result = result.map_err(|_| EngineError::QueryTimedOut)?;
        let unit_error = self.state.lock().error.take();
        result
            .map_err(|error| unit_error.unwrap_or_else(|| self.output_memory.convert_error(error)))
    }

    pub(super) async fn create_units<'b>(
        &'b self,
        routes: &'b [UnitRoute],
    ) -> Result<Vec<RoutedUnit<'b>>> {
        let Scatter { runtime, health, .. } = self.scatter;
        let subquery_count = self.request.get_request().queries.len();
        let message_bytes = self.encoded_request.len() * routes.len() * subquery_count;
        let is_sent = message_bytes <= MESSAGE_BYTES_MAX;
        if message_bytes > UNRESERVED_MESSAGE_BYTES_MAX
            && is_sent
            && let Some(ticket) = Ticket::get_current()
        {
            ticket.reserve_miss_memory(ticket.get_held_bytes() + message_bytes as u64).await?;
        }
        let now = runtime.now();
        Ok(Vec::from_iter(routes.iter().map(|route| {
            let workers = route.candidates.iter().map(|c| (c.member.incarnation, c.is_serving));
            let assignment = health.assign_unit(workers, now);
            RoutedUnit {
                query: self,
                route,
                is_sent: is_sent && route.unit.get_object().is_some(),
                unreserved_bytes_max: UNRESERVED_PHASE_BYTES_MAX
                    / (routes.len() * subquery_count.max(1)) as u64,
                worker_index: assignment.index.into(),
                _assignment: assignment,
                has_answered: false.into(),
                has_missed_cache: false.into(),
            }
        })))
    }

    pub(super) fn get_statistics(&self) -> ReadStatistics {
        self.state.lock().reads.statistics
    }
}

impl QueryUnit for RoutedUnit<'_> {
    fn run_task(&self, task: Task) -> BoxFuture<'_, Result<TaskOutput, IndexError>> {
        let Self { query, route, .. } = self;
        let (phase, started_at) = (Phase::new(&task), query.scatter.runtime.now());
        let is_compared = route.unit.get_object().is_some();
        let position = {
            let mut state = query.state.lock();
            if is_compared {
                state.phase_times.record_start(phase);
            }
            state.reads.start_task(&task)
        };
        async move {
            let result = self.run_attempts(&task, phase, started_at).await;
            let mut state = query.state.lock();
            let (output, round_count) = result.map_err(|error| {
                state.error.get_or_insert(error);
                IndexError::Cancelled
            })?;
            if is_compared {
                state.phase_times.record_end(phase, query.scatter.runtime.now() - started_at);
            }
            self.has_missed_cache.fetch_or(round_count > 0, Ordering::Relaxed);
            state.reads.finish_task(position, round_count);
            Ok(output)
        }
        .boxed()
    }

    fn has_missed_cache(&self) -> bool {
        self.has_missed_cache.load(Ordering::Relaxed)
    }

    fn get_host(&self) -> Option<&dyn MergeHost> {
        Some(&self.query.output_memory)
    }
}

impl<'a> RoutedUnit<'a> {
    /// Returns the index of the candidate that has answered last, if one has.
    pub(super) fn get_worker_index(&self) -> Option<usize> {
        self.has_answered.load(Ordering::Relaxed).then(|| self.worker_index.load(Ordering::Relaxed))
    }

    /// Records that the candidate at `index` has answered a task.
    pub(super) fn set_worker_index(&self, index: usize) {
        self.worker_index.store(index, Ordering::Relaxed);
        self.has_answered.store(true, Ordering::Relaxed);
    }

    /// Returns the first output of a worker, and its storage rounds.
    async fn run_attempts(
        &self,
        task: &Task,
        phase: Phase,
        started_at: Instant,
    ) -> Result<(TaskOutput, u64)> {
        let Scatter { runtime, health, hedge_budget, metrics, .. } = self.query.scatter;
        let candidates = &*self.route.candidates;
        let reservation = &SharedReservation::default();
        let (mut tried_indexes, mut attempts) = (Vec::new(), FuturesUnordered::new());
        let (mut next_index, mut error) = (Some(self.worker_index.load(Ordering::Relaxed)), None);
        let mut has_hedged = false;
        hedge_budget.record_task();
        loop {
            if let Some(index) = next_index.take() {
                tried_indexes.push(index);
                let attempt = self.run_attempt(&candidates[index], task, reservation);
                attempts.push(attempt.map(move |attempt| (index, attempt)));
            }
            let find_untried = |is_allowed: &dyn Fn(&Candidate) -> bool| {
                (0..candidates.len()).find(|index| {
                    !tried_indexes.contains(index)
                        && is_allowed(&candidates[*index])
                        && !health.has_failed(candidates[*index].member.incarnation, runtime.now())
                })
            };
            let latest = &candidates[tried_indexes[tried_indexes.len() - 1]].member;
            let may_hedge = !has_hedged && candidates.get(1).is_some_and(Candidate::is_warm);
            let wait_for_hedge = async {
                self.wait_until_late(phase, started_at).await;
                self.wait_until_silent(latest, started_at).await;
                find_untried(&Candidate::is_warm).filter(|_| hedge_budget.take_hedge())
            };
            let (index, attempt) = tokio::select! {
                biased;
                finished = attempts.next() => match finished {
                    Some(finished) => finished,
                    None => return Err(error.unwrap_or(Overloaded::WORKER.into())),
                },
                Some(index) = wait_for_hedge, if may_hedge => {
                    metrics.hedge_count.fetch_add(1, Ordering::Relaxed);
                    (next_index, has_hedged) = (Some(index), true);
                    continue;
                }
                Some(index) = self.wait_for_stall(latest).map(|()| find_untried(&|_| true)) => {
                    metrics.retry_count.fetch_add(1, Ordering::Relaxed);
                    next_index = Some(index);
                    continue;
                }
            };
            match attempt {
                Attempt::Finished(result, round_count) => {
                    if has_hedged && index != tried_indexes[0] {
                        let late_worker = candidates[tried_indexes[0]].member.incarnation;
                        health.record_lateness(late_worker, runtime.now());
                    }
                    self.set_worker_index(index);
                    return Ok((result?, round_count));
                }
                Attempt::Declined if index == 0 && candidates[0].role == WorkerRole::Helper => {
                    next_index = find_untried(&|_| true);
                }
                Attempt::Declined => next_index = find_untried(&Candidate::is_warm),
                Attempt::Failed(local_error) => {
                    error = local_error.or(error);
                    next_index = find_untried(&|_| true);
                }
            }
            metrics.retry_count.fetch_add(next_index.is_some().into(), Ordering::Relaxed);
        }
    }

    async fn wait_until_late(&self, phase: Phase, started_at: Instant) {
        let runtime = &self.query.scatter.runtime;
        let mut delay = HEDGE_DELAY_MIN;
        loop {
            runtime.sleep_until(started_at + delay).await;
            let elapsed = runtime.now() - started_at;
            delay = match self.query.state.lock().phase_times.get_hedge_delay(phase) {
                Some(hedge_delay) if elapsed >= hedge_delay => return,
                Some(hedge_delay) => hedge_delay,
                None => 2 * elapsed,
            };
        }
    }

    /// Completes at once unless `worker` has answered another task since `started_at`. The late one is
    /// then probably just long, and a hedge would double the work of the costliest tasks.
    async fn wait_until_silent(&self, worker: &Member, started_at: Instant) {
        let Scatter { runtime, health, .. } = self.query.scatter;
        loop {
            let replied_at = health.get_reply_time(worker.incarnation);
            if replied_at <= started_at || runtime.now() >= replied_at + SILENCE_DURATION_MAX {
                return;
            }
            runtime.sleep_until(replied_at + SILENCE_DURATION_MAX).await;
        }
    }

    /// Completes when `worker` has failed a probe. Its attempt may still succeed.
    async fn wait_for_stall(&self, worker: &Member) {
        let Scatter { runtime, peers, health, .. } = self.query.scatter;
        loop {
            runtime.sleep(STALL_CHECK_INTERVAL).await;
            if !self.is_local(worker) && !peers.cluster.is_available(worker).boxed().await {
                return health.record_failure(worker.incarnation, runtime.now());
            }
        }
    }

    fn is_local(&self, worker: &Member) -> bool {
        !self.is_sent || worker.incarnation == self.query.scatter.peers.cluster.get_incarnation()
    }

    /// Repeats `task` while `candidate` only lacks its unit, or this node memory for its output. All
    /// attempts share `reservation`.
    async fn run_attempt(
        &self,
        candidate: &Candidate,
        task: &Task,
        reservation: &SharedReservation<'a>,
    ) -> Attempt {
        let (query, worker) = (self.query, &candidate.member);
        let stands_in = !self.is_sent && self.route.unit.get_object().is_some();
        let role = if stands_in { WorkerRole::Helper } else { candidate.role };
        let Scatter { runtime, health, .. } = query.scatter;
        let mut output_bytes_max = match (query.session_bytes_max, task) {
            (Some(size), _) => size,
            (None, Task::Rank { .. } | Task::Aggregate { .. }) => {
                get_unreserved_bytes(task).min(self.unreserved_bytes_max)
            }
            (None, _) => get_unreserved_bytes(task),
        };
        let mut is_repeated = false;
        let (mut description_count, mut round_count) = (0, 0);
        loop {
            let is_continued = is_repeated || self.has_answered.load(Ordering::Relaxed);
            let sent_at = runtime.now();
            let timeout = query.group.get_deadline() - sent_at;
            let limits =
                TaskLimits { is_continued, is_long: task.is_long(), timeout, output_bytes_max };
            let (reply, local_error) = match self.is_local(worker) {
                true => self.run_locally(task, role, limits).await,
                false => (self.send_task(worker, task, role, limits).await, None),
            };
            let Some(TaskReply { result, statistics }) = reply else {
                health.record_failure(worker.incarnation, runtime.now());
                return Attempt::Failed(None);
            };
            query.state.lock().reads.add_reads(statistics);
            health.record_reply(worker.incarnation, runtime.now());
            round_count += statistics.storage_round_trips;
            if let Some(size_max) = query.session_bytes_max {
                let size = match &result {
                    Ok(output) => Some(measure_output(output)),
                    Err(TaskFailure::LargeOutput(size)) => Some(*size),
                    Err(_) => None,
                };
                if let Some(size) = size {
                    let output = query.limit_output(result.ok(), size, size_max);
                    return Attempt::Finished(Ok(output), round_count);
                }
            }
            let error = match result {
                Ok(output) => return Attempt::Finished(Ok(output), round_count),
                Err(TaskFailure::UnknownUnit(unknown)) => {
                    description_count += 1;
                    if description_count > DESCRIPTION_COUNT_MAX
                        || !query
                            .scatter
                            .describe_unit(worker, &self.route.unit, unknown, sent_at)
                            .await
                    {
                        return Attempt::Failed(None);
                    }
                    continue;
                }
                Err(TaskFailure::LargeOutput(size)) => {
                    match self.reserve_output(task, size, reservation).boxed().await {
                        Ok(()) => {
                            (output_bytes_max, is_repeated) = (size, true);
                            continue;
                        }
                        Err(error) => error,
                    }
                }
                Err(TaskFailure::Refused(error)) => error.into(),
                Err(TaskFailure::MissingObject(key)) => StorageError::NotFound { key }.into(),
                Err(TaskFailure::NotCached) if role != WorkerRole::OptionalHelper => {
                    EngineError::NotCached
                }
                Err(TaskFailure::NotCached | TaskFailure::Overloaded) => return Attempt::Declined,
                Err(TaskFailure::Failed(cause)) => {
                    tracing::debug!(worker = worker.name, cause, "a worker has failed a task");
                    return Attempt::Failed(local_error);
                }
            };
            return Attempt::Finished(Err(error), round_count);
        }
    }

    async fn reserve_output(
        &self,
        task: &Task,
        size: u64,
        reservation: &SharedReservation<'a>,
    ) -> Result<()> {
        let mut reservation = reservation.lock().await;
        reservation.take_if(|reservation| reservation.size < size);
        if reservation.is_none() {
            *reservation = Some(self.query.output_memory.reserve_output(task, size).await?);
        }
        Ok(())
    }

    async fn send_task(
        &self,
        worker: &Member,
        task: &Task,
        role: WorkerRole,
        limits: TaskLimits,
    ) -> Option<TaskReply> {
        let message = PeerMessage::RunTask(TaskMessage {
            header: self.query.header,
            unit: self.route.unit.create_reference(None),
            part: self.route.part,
            role,
            request: self.query.encoded_request.clone(),
            task: task.clone(),
            limits,
        });
        self.query.scatter.peers.fetch_reply(worker, &message).await
    }

    /// Uses a task of the runtime, so that units run in parallel and each is charged once.
    async fn run_locally(
        &self,
        task: &Task,
        role: WorkerRole,
        limits: TaskLimits,
    ) -> (Option<TaskReply>, Option<EngineError>) {
        let ScatteredQuery { scatter, header, request, encoded_request, .. } = self.query;
        let task = UnitTask {
            unit: self.route.unit.clone(),
            part: self.route.part,
            query_id: header.query_id,
            request: request.clone(),
            request_bytes: estimate_request_bytes(encoded_request.len()),
            task: task.clone(),
            mode: header.mode,
            role,
        };
        let tenant = self.query.local_tenant.unwrap_or_else(|| get_worker_tenant(&task.unit));
        let worker = scatter.worker.clone();
        let run = |group| async move {
            let (result, statistics) =
                worker.run_task(&group, tenant, limits, 0, || Ok(task)).await;
            let error = result.as_ref().err().cloned();
            (Some(create_reply(result, statistics, limits)), error)
        };
        self.query.group.spawn_task(run).await
    }
}
