//! Presents the units of sessions to the query's phases, and sends their tasks.
//!
//! A phase creates the tasks of all units before it polls one. They form a batch, which the first
//! poll sends as one message to each server. A task with a large output is then repeated by itself,
//! once the coordinator has room for that.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use coldtier_cluster::{Incarnation, Member};
use coldtier_engine::{NamespaceName, ReadStatistics};
use coldtier_index::model::{IndexError, Value};
use coldtier_index::query::{MergeHost, QueryUnit, Task, TaskOutput};
use coldtier_runtime::{Instant, TaskGroup};
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::sessions::Sessions;
use crate::api::{ApiError, ErrorKind, NAMESPACE_FIELD};
use crate::rpc::{
    OpenedSession, PeerMessage, SessionFailure, SessionMessage, SessionReply, SessionTasks,
};
use crate::scatter::{ChainPosition, OutputMemory, TaskReads, get_unreserved_bytes};

/// The outputs of one phase in all sessions need no reservation up to this size, unless they are rows.
const UNRESERVED_PHASE_BYTES_MAX: u64 = 4 << 20;

/// The end of one attempt at a query.
pub(super) struct Failure {
    pub(super) error: ApiError,
    /// New sessions may succeed.
    pub(super) is_retryable: bool,
    /// A server that has not answered, and that further attempts avoid.
    pub(super) failed_server: Option<Incarnation>,
}

impl<E: Into<ApiError>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self { error: error.into(), is_retryable: false, failed_server: None }
    }
}

/// A namespace of the query, with its session.
#[derive(Clone)]
pub(super) struct Participant {
    pub(super) name: NamespaceName,
    /// Orders tied rows. An overlay has the index of its base.
    pub(super) namespace_index: usize,
    pub(super) is_overlay: bool,
    pub(super) session: OpenedSession,
    /// A client may see the snapshot from this time on.
    pub(super) visible_at: Instant,
    /// Each write of the snapshot had begun by this time.
    pub(super) installed_at: Instant,
    /// No other write of the namespace was acknowledged before this time.
    pub(super) confirmed_at: Instant,
}

impl Participant {
    pub(super) fn describe_failure(&self, failure: SessionFailure) -> Failure {
        let (error, is_retryable) = match failure {
            SessionFailure::Failed { status, message } => {
                (ApiError::from_status(status, message), false)
            }
            _ => {
                (ApiError::new(ErrorKind::Unavailable, "its server failed during the query"), true)
            }
        };
        Failure { error: error.add_namespace(&self.name), is_retryable, failed_server: None }
    }

    /// Describes a message to the server without a reply.
    pub(super) fn describe_missing_reply(&self) -> Failure {
        let failed_server = Some(self.session.server.incarnation);
        Failure { failed_server, ..self.describe_failure(SessionFailure::Lost) }
    }
}

/// Sends the tasks of one pass through the phases.
pub(super) struct Dispatcher<'a> {
    sessions: &'a Arc<Sessions>,
    participants: &'a [Participant],
    group: &'a Arc<TaskGroup>,
    output_memory: OutputMemory,
    state: Mutex<DispatchState>,
    has_missed_cache: AtomicBool,
}

#[derive(Default)]
struct DispatchState {
    /// The batch that has not been sent, and its tasks by the index of their participant.
    open_batch: Option<(Arc<Batch>, BTreeMap<usize, PendingTasks>)>,
    reads: TaskReads,
    /// The first failure. The phases pass on only the errors of the index.
    failure: Option<Failure>,
}

struct PendingTasks {
    tasks: Vec<(usize, Task)>,
    position: ChainPosition,
}

enum TaskResult {
    Output(TaskOutput),
    /// The task with the index of its unit, and the expected size of its output.
    LargeOutput((usize, Task), ChainPosition, u64),
}

/// The results by the index of their participant, in the order of its tasks.
type TaskResults = BTreeMap<usize, Vec<Option<TaskResult>>>;

/// Empty after a failure.
type Batch = OnceCell<Mutex<TaskResults>>;

/// One unit of a session.
pub(super) struct SessionUnit<'a> {
    dispatcher: &'a Dispatcher<'a>,
    participant_index: usize,
    unit_index: usize,
}

impl<'a> Dispatcher<'a> {
    pub(super) fn new(
        sessions: &'a Arc<Sessions>,
        participants: &'a [Participant],
        group: &'a Arc<TaskGroup>,
    ) -> Self {
        let (state, has_missed_cache) = Default::default();
        let output_memory = OutputMemory::new(&sessions.peers.runtime);
        Self { sessions, participants, group, output_memory, state, has_missed_cache }
    }

    pub(super) fn list_units(&'a self) -> Vec<SessionUnit<'a>> {
        let participants = self.participants.iter().enumerate();
        let units = participants.flat_map(|(participant_index, participant)| {
            (0..participant.session.unit_count).map(move |unit_index| SessionUnit {
                dispatcher: self,
                participant_index,
                unit_index,
            })
        });
        units.collect()
    }

    pub(super) fn get_statistics(&self) -> ReadStatistics {
        self.state.lock().reads.statistics
    }

    /// Returns the cause of `error`, with which the phases have ended.
    pub(super) fn take_failure(&self, error: IndexError) -> Failure {
        let create_failure = || self.output_memory.convert_error(error).into();
        self.state.lock().failure.take().unwrap_or_else(create_failure)
    }

    async fn send_batch(&self, batch: &Arc<Batch>) -> TaskResults {
        let open_batch = self.state.lock().open_batch.take_if(|open| Arc::ptr_eq(&open.0, batch));
        let Some((_, pending)) = open_batch else { return BTreeMap::new() };
        let share_bytes = UNRESERVED_PHASE_BYTES_MAX / pending.len() as u64;
        let mut by_server = BTreeMap::<Incarnation, Vec<_>>::new();
        for (index, PendingTasks { tasks, position }) in pending {
            let OpenedSession { id, ref server, .. } = self.participants[index].session;
            let sizes = tasks.iter().map(|(_, task)| get_unreserved_bytes(task));
            let output_bytes_max = match tasks[0].1 {
                Task::Fetch { .. } => sizes.sum(),
                _ => share_bytes,
            };
            let tasks = SessionTasks { id, tasks, output_bytes_max };
            by_server.entry(server.incarnation).or_default().push(((index, position), tasks));
        }
        match try_join_all(by_server.into_values().map(|tasks| self.run_on_server(tasks))).await {
            Ok(outputs) => outputs.into_iter().flatten().collect(),
            Err(failure) => {
                self.state.lock().failure.get_or_insert(failure);
                BTreeMap::new()
            }
        }
    }

    /// Runs `pending`, whose participants have one server.
    async fn run_on_server(
        &self,
        pending: Vec<((usize, ChainPosition), SessionTasks)>,
    ) -> Result<TaskResults, Failure> {
        let server = &self.participants[pending[0].0.0].session.server;
        let tasks = Vec::from_iter(pending.iter().map(|(_, tasks)| tasks.clone()));
        self.process_replies(
            pending,
            send_tasks(self.sessions, server, tasks, self.group.get_deadline()).await,
        )
    }

    fn process_replies(
        &self,
        pending: Vec<((usize, ChainPosition), SessionTasks)>,
        replies: Option<Vec<SessionReply>>,
    ) -> Result<TaskResults, Failure> {
        let replies = replies.filter(|replies| replies.len() == pending.len());
        let replies =
            replies.ok_or_else(|| self.participants[pending[0].0.0].describe_missing_reply())?;
        let process_reply = |(((index, position), SessionTasks { tasks, .. }), reply): (
            ((usize, _), _),
            SessionReply,
        )| {
            let reads = &mut self.state.lock().reads;
            let results = match reply {
                Ok((outputs, statistics)) => {
                    let round_count = statistics.storage_round_trips;
                    reads.add_reads(statistics);
                    reads.finish_task(position, round_count);
                    self.has_missed_cache.fetch_or(round_count > 0, Ordering::Relaxed);
                    Vec::from_iter(outputs.into_iter().map(TaskResult::Output).map(Some))
                }
                Err(SessionFailure::LargeOutput(total_size, statistics)) => {
                    reads.add_reads(statistics);
                    // The margin spares most of several tasks a third run.
                    let size =
                        total_size.min((total_size / tasks.len() as u64).saturating_mul(3) / 2);
                    let create_result = |task| Some(TaskResult::LargeOutput(task, position, size));
                    tasks.into_iter().map(create_result).collect()
                }
                Err(failure) => return Err(self.participants[index].describe_failure(failure)),
            };
            Ok((index, results))
        };
        pending.into_iter().zip(replies).map(process_reply).collect()
    }

    /// Repeats the task of `result` in participant `index` until its output fits its reservation.
    async fn complete_result(
        &self,
        index: usize,
        mut result: TaskResult,
    ) -> Result<TaskOutput, Failure> {
        let participant = &self.participants[index];
        loop {
            let (task, position, size) = match result {
                TaskResult::Output(output) => return Ok(output),
                TaskResult::LargeOutput(task, position, size) => (task, position, size),
            };
            let _reservation = self.output_memory.reserve_output(&task.1, size).await?;
            let OpenedSession { id, ref server, .. } = participant.session;
            let tasks = SessionTasks { id, tasks: vec![task], output_bytes_max: size };
            let (sessions, server) = (self.sessions.clone(), server.clone());
            let message = vec![tasks.clone()];
            // It continues while a merge polls no task, so that it releases what the merge's tasks need.
            let send = |group: Arc<TaskGroup>| async move {
                send_tasks(&sessions, &server, message, group.get_deadline()).await
            };
            let replies = self.group.spawn_task(send).await;
            let results = self.process_replies(vec![((index, position), tasks)], replies)?;
            let next_result = results.into_values().flatten().flatten().next();
            result = next_result.ok_or_else(|| participant.describe_missing_reply())?;
        }
    }
}

async fn send_tasks(
    sessions: &Sessions,
    server: &Member,
    tasks: Vec<SessionTasks>,
    deadline: Instant,
) -> Option<Vec<SessionReply>> {
    if server.incarnation == sessions.peers.cluster.get_incarnation() {
        return Some(sessions.run_tasks(tasks).await);
    }
    let message = PeerMessage::Session(SessionMessage::RunTasks(tasks));
    sessions.peers.send_message(server, &message, deadline).await
}

impl QueryUnit for SessionUnit<'_> {
    fn run_task(&self, task: Task) -> BoxFuture<'_, Result<TaskOutput, IndexError>> {
        let &Self { dispatcher, participant_index, unit_index } = self;
        let (batch, task_index) = {
            let DispatchState { open_batch, reads, .. } = &mut *dispatcher.state.lock();
            let (batch, pending) = open_batch.get_or_insert_default();
            let create_tasks =
                || PendingTasks { tasks: Vec::new(), position: reads.start_task(&task) };
            let tasks = &mut pending.entry(participant_index).or_insert_with(create_tasks).tasks;
            tasks.push((unit_index, task));
            (batch.clone(), tasks.len() - 1)
        };
        async move {
            let send = || dispatcher.send_batch(&batch).map(Mutex::new).boxed();
            let result = (batch.get_or_init(send).await.lock().get_mut(&participant_index))
                .and_then(|results| results.get_mut(task_index)?.take());
            let mut output = match result.ok_or(IndexError::Cancelled)? {
                TaskResult::Output(output) => output,
                result => {
                    let result =
                        dispatcher.complete_result(participant_index, result).boxed().await;
                    result.map_err(|failure| {
                        dispatcher.state.lock().failure.get_or_insert(failure);
                        IndexError::Cancelled
                    })?
                }
            };
            if let TaskOutput::Rows(fetched) = &mut output {
                let name = dispatcher.participants[participant_index].name.as_str();
                for row in &mut fetched.rows {
                    row.attributes.insert(0, (NAMESPACE_FIELD.into(), Value::String(name.into())));
                }
            }
            Ok(output)
        }
        .boxed()
    }

    fn get_namespace_index(&self) -> usize {
        self.dispatcher.participants[self.participant_index].namespace_index
    }

    fn is_small(&self) -> bool {
        self.dispatcher.participants[self.participant_index].is_overlay
    }

    fn has_missed_cache(&self) -> bool {
        self.dispatcher.has_missed_cache.load(Ordering::Relaxed)
    }

    fn get_host(&self) -> Option<&dyn MergeHost> {
        Some(&self.dispatcher.output_memory)
    }
}
