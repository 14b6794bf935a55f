//! Admits the tasks of any coordinator, this node included, and reports the use of their objects.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use coldtier_engine::{
    EngineError, ReadStatistics, Result, Unit, UnitObject, UnitReference, UnitTask, UnitWorker,
    WorkerRole,
};
use coldtier_index::model::IndexError;
use coldtier_index::query::TaskOutput;
use coldtier_runtime::{
    Admission, BlockingClass, ExpiringMap, MovingRate, Runtime, TaskGroup, TaskLevel, Ticket,
    catch_panic,
};
use coldtier_storage::{LoadPolicy, StorageError};
use serde::de::DeserializeOwned;

use super::assignment::is_warm;
use super::long_tasks::LongTasks;
use super::{EngineWorker, ScatterMetrics};
use crate::rpc::{
    ObjectDemand, ObjectReport, ObjectRequest, TaskFailure, TaskLimits, TaskMessage, TaskReply,
};

/// Turns the tenant of a namespace into that of its tasks.
const WORKER_TENANT_MASK: u64 = 0x5555_5555_5555_5555;
/// Long tasks are a further tenant, with threads and memory of its own. Otherwise one hard query would
/// hold its namespace's threads, and make the whole namespace a slow tenant.
const LONG_TASK_TENANT_MASK: u64 = 0x3333_3333_3333_3333;

/// A list element of 2 bytes takes 32 when it is decoded.
const REQUEST_BYTES_PER_ENCODED_BYTE: u64 = 16;
const UNRESERVED_REQUEST_BYTES_MAX: u64 = 1 << 20;
const UNRESERVED_SESSION_REQUEST_BYTES_MAX: u64 = 256 << 10;

const USAGE_LIFETIME: Duration = Duration::from_secs(300);
const USAGE_COUNT_MAX: u64 = 4096;

struct ObjectUsage {
    object: UnitObject,
    query_rate: MovingRate<3>,
    load: MovingRate<3>,
}

pub(crate) struct Worker {
    runtime: Runtime,
    pub(super) admission: Arc<Admission>,
    engine_worker: EngineWorker,
    /// By the key of an object.
    usages: ExpiringMap<String, ObjectUsage>,
    long_tasks: LongTasks,
    metrics: Arc<ScatterMetrics>,
}

pub(super) fn get_worker_tenant(unit: &Unit) -> u64 {
    unit.get_name().compute_tenant() ^ WORKER_TENANT_MASK
}

/// Decodes the request of a session. A node may do that for each namespace of a query at the same
/// time, so a large one first reserves its memory.
pub(crate) async fn decode_session_request<T: DeserializeOwned>(request: &[u8]) -> Result<T> {
    let byte_count = estimate_request_bytes(request.len());
    if byte_count > UNRESERVED_SESSION_REQUEST_BYTES_MAX
        && let Some(ticket) = Ticket::get_current()
    {
        ticket.reserve_miss_memory(byte_count).await?;
    }
    Ok(decode_request(request)?)
}

pub(super) fn decode_request<T: DeserializeOwned>(request: &[u8]) -> Result<T, IndexError> {
    postcard::from_bytes(request).map_err(|error| {
        IndexError::Corrupt(format!("cannot decode the request of a task: {error}"))
    })
}

/// Returns the memory of a request that has `encoded_length` bytes in a message.
pub(super) fn estimate_request_bytes(encoded_length: usize) -> u64 {
    encoded_length as u64 * REQUEST_BYTES_PER_ENCODED_BYTE
}

impl Worker {
    pub(super) fn new(
        runtime: &Runtime,
        admission: &Arc<Admission>,
        metrics: &Arc<ScatterMetrics>,
    ) -> Self {
        Self {
            runtime: runtime.clone(),
            admission: admission.clone(),
            engine_worker: EngineWorker::new(),
            usages: ExpiringMap::new(runtime, USAGE_LIFETIME, USAGE_COUNT_MAX),
            long_tasks: LongTasks::new(runtime, admission.get_config().core_count),
            metrics: metrics.clone(),
        }
    }

    pub(crate) fn connect_engine(&self, engine_worker: &Arc<UnitWorker>) {
        self.engine_worker.get_or_init(|| Arc::downgrade(engine_worker));
    }

    /// Fails if the node has stopped.
    fn get_engine_worker(&self) -> Result<Arc<UnitWorker>> {
        let worker = self.engine_worker.get().and_then(|worker| worker.upgrade());
        worker.ok_or(IndexError::Cancelled.into())
    }

    pub(super) fn is_link_busy(&self) -> bool {
        self.get_engine_worker().is_ok_and(|worker| worker.is_link_busy())
    }

    /// Implements [`PeerMessage::DescribeUnit`](crate::rpc::PeerMessage).
    pub(crate) async fn open_unit(&self, unit: UnitReference) -> Result<()> {
        let engine_worker = self.get_engine_worker()?;
        let open_unit = move || engine_worker.open_unit(unit).map(drop);
        self.runtime.run_blocking(BlockingClass::Foreground, open_unit).await
    }

    /// Implements [`PeerMessage::RunTask`](crate::rpc::PeerMessage).
    pub(crate) async fn answer_task(self: &Arc<Self>, message: TaskMessage) -> TaskReply {
        let reply = catch_panic(self.run_message(message)).await.unwrap_or_else(|e| Err(e.into()));
        reply.unwrap_or_else(|error| create_failure(describe_failure(error)))
    }

    async fn run_message(self: &Arc<Self>, message: TaskMessage) -> Result<TaskReply> {
        let TaskMessage { header, unit, part, role, request, task, limits } = message;
        let unit = match self.get_engine_worker()?.open_unit(unit)? {
            Ok(unit) => unit,
            Err(unknown) => return Ok(create_failure(TaskFailure::UnknownUnit(unknown))),
        };
        let deadline = self.runtime.now() + limits.timeout;
        let group = self.admission.join_task_group(header.get_group_id(), header.api_key, deadline);
        let tenant = get_worker_tenant(&unit);
        let request_bytes = estimate_request_bytes(request.len());
        let create_task = || {
            let request = decode_request(&request)?;
            let (query_id, mode) = (header.query_id, header.mode);
            Ok(UnitTask { unit, part, query_id, request, request_bytes, task, mode, role })
        };
        let (result, statistics) =
            self.run_task(&group, tenant, limits, request_bytes, create_task).await;
        Ok(create_reply(result, statistics, limits))
    }

    /// Runs the result of `create_task`, which needs `reserved_bytes`. An optional helper that declines
    /// it runs it afterwards, which caches its ranges.
    pub(super) async fn run_task(
        self: &Arc<Self>,
        group: &Arc<TaskGroup>,
        tenant: u64,
        limits: TaskLimits,
        reserved_bytes: u64,
        create_task: impl FnOnce() -> Result<UnitTask>,
    ) -> (Result<TaskOutput>, ReadStatistics) {
        let mut optional_task = None;
        let create_task = || {
            let task = create_task()?;
            optional_task = (task.role == WorkerRole::OptionalHelper).then(|| task.clone());
            Ok(task)
        };
        let reply = self.run_with_ticket(group, tenant, limits, reserved_bytes, create_task).await;
        if let (Some(task), (Err(EngineError::NotCached), _)) = (optional_task, &reply) {
            let (worker, task) = (self.clone(), UnitTask { role: WorkerRole::Helper, ..task });
            let limits = TaskLimits { is_continued: false, ..limits };
            // It serves later queries, so it has neither the admission nor the window of this one.
            let (id, api_key) = (self.runtime.generate_u64(), group.get_api_key());
            let group = self.admission.join_task_group(id, api_key, group.get_deadline());
            let run = |group| async move {
                let run =
                    worker.run_with_ticket(&group, tenant, limits, reserved_bytes, || Ok(task));
                drop(catch_panic(run).await);
            };
            drop(group.spawn_task_with_delayed_cancellation(limits.timeout, run));
        }
        reply
    }

    async fn run_with_ticket(
        &self,
        group: &Arc<TaskGroup>,
        tenant: u64,
        TaskLimits { is_continued, is_long, .. }: TaskLimits,
        reserved_bytes: u64,
        create_task: impl FnOnce() -> Result<UnitTask>,
    ) -> (Result<TaskOutput>, ReadStatistics) {
        self.metrics.task_count.fetch_add(1, Ordering::Relaxed);
        if is_continued {
            group.admit_to_all_queues();
        }
        let tenant = if is_long { tenant ^ LONG_TASK_TENANT_MASK } else { tenant };
        let ticket = group.issue_ticket(tenant, TaskLevel::Unit);
        let (mut statistics, mut usage) = (ReadStatistics::default(), None);
        let handler = async {
            if reserved_bytes > UNRESERVED_REQUEST_BYTES_MAX {
                ticket.reserve_miss_memory(reserved_bytes).await?;
            }
            let _turn = match is_long {
                true => Some(self.long_tasks.wait_for_turn(group, ticket.get_holder()).await?),
                false => None,
            };
            let task = create_task()?;
            let is_query =
                task.task.starts_search() && task.part.is_none_or(|part| part.index == 0);
            usage = (task.role == WorkerRole::Holder).then(|| (task.unit.clone(), is_query));
            let result;
            (result, statistics) = self.get_engine_worker()?.run_task(task).await;
            result
        };
        let result = ticket.run_handler(handler).await.unwrap_or_else(|error| Err(error.into()));
        if let Some((unit, is_query)) = usage
            && let Some(object) = unit.get_object()
        {
            let (now, cpu_time) = (self.runtime.now(), ticket.get_cpu_time());
            let create_usage = || {
                let (query_rate, load) = Default::default();
                ObjectUsage { object: object.clone(), query_rate, load }
            };
            self.usages.visit_or_insert(&object.key, 1, create_usage, |usage| {
                usage.query_rate.add_amount(u8::from(is_query).into(), now);
                usage.load.add_amount(cpu_time.as_secs_f64(), now);
            });
        }
        (result, statistics)
    }

    /// Implements [`PeerMessage::ReportObjects`](crate::rpc::PeerMessage).
    pub(crate) fn report_objects(&self, requests: &[ObjectRequest]) -> Vec<ObjectReport> {
        requests.iter().map(|request| self.report_object(&request.object, request.demand)).collect()
    }

    pub(super) fn report_object(&self, object: &UnitObject, demand: ObjectDemand) -> ObjectReport {
        let Ok(engine_worker) = self.get_engine_worker() else { return ObjectReport::default() };
        let policy = match demand {
            ObjectDemand::None => None,
            ObjectDemand::Used => Some(LoadPolicy::Speculative),
            ObjectDemand::Required => Some(LoadPolicy::Unconditional),
            ObjectDemand::Released => {
                engine_worker.release_object(object);
                self.usages.remove_value(&object.key);
                return ObjectReport::default();
            }
        };
        let ((missing_bytes, is_loading), now) =
            (engine_worker.load_object(object, policy), self.runtime.now());
        let rates = self.usages.visit_value(&object.key, |usage| {
            (usage.query_rate.get_rate(now) as f32, usage.load.get_rate(now) as f32)
        });
        let (query_rate, load) = rates.unwrap_or_default();
        ObjectReport {
            cached_share: compute_share(object, missing_bytes),
            is_loading,
            query_rate,
            load,
        }
    }

    /// Returns the cached objects that tasks have used recently.
    pub(super) fn list_warm_objects(&self) -> Vec<UnitObject> {
        let mut objects = self.usages.collect_values(|usage| Some(usage.object.clone()));
        objects.retain(|object| is_warm(&self.report_object(object, ObjectDemand::None)));
        objects
    }
}

fn compute_share(object: &UnitObject, missing_bytes: u64) -> f32 {
    (1.0 - missing_bytes as f64 / object.object.length.max(1) as f64) as f32
}

fn create_failure(failure: TaskFailure) -> TaskReply {
    TaskReply { result: Err(failure), statistics: ReadStatistics::default() }
}

/// Returns the length of `output` in a message.
pub(super) fn measure_output(output: &impl serde::Serialize) -> u64 {
    let size = postcard::serialize_with_flavor(output, postcard::ser_flavors::Size::default());
    size.map_or(u64::MAX, |size: usize| size as u64)
}

/// Discards an output that exceeds `limits`.
pub(super) fn create_reply(
    result: Result<TaskOutput>,
    statistics: ReadStatistics,
    limits: TaskLimits,
) -> TaskReply {
    let result =
        result.map_err(describe_failure).and_then(|output| match measure_output(&output) {
            size if size > limits.output_bytes_max => Err(TaskFailure::LargeOutput(size)),
            _ => Ok(output),
        });
    TaskReply { result, statistics }
}

fn describe_failure(error: EngineError) -> TaskFailure {
    match error {
        EngineError::Index(
            error @ (IndexError::InvalidRequest(_) | IndexError::IndexNotReady { .. }),
        ) => TaskFailure::Refused(error),
        EngineError::Storage(StorageError::NotFound { key }) => TaskFailure::MissingObject(key),
        EngineError::NotCached => TaskFailure::NotCached,
        EngineError::Overloaded(_) | EngineError::Storage(StorageError::Overloaded { .. }) => {
            TaskFailure::Overloaded
        }
        error => TaskFailure::Failed(error.to_string()),
    }
}
