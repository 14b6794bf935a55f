//! The messages between the coordinator of a scattered query and its workers. Since format version 4.

use std::time::Duration;

use bytes::Bytes;
use coldtier_engine::{
    ReadMode, ReadStatistics, ScanPart, UnitObject, UnitReference, UnknownUnit, WorkerRole,
};
use coldtier_index::model::IndexError;
use coldtier_index::query::{Task, TaskOutput};
use coldtier_runtime::{Runtime, TaskGroup};
use serde::{Deserialize, Serialize};

/// What all tasks of one query have in common.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct QueryHeader {
    /// Random bits. The upper half identifies the client's query, which may read several namespaces.
    pub(crate) query_id: u128,
    /// Identifies the client's API key, for fairness.
    pub(crate) api_key: u64,
    pub(crate) mode: ReadMode,
}

impl QueryHeader {
    /// Returns a header with a new `query_id` in `group`.
    pub(crate) fn new(runtime: &Runtime, group: &TaskGroup, mode: ReadMode) -> Self {
        let query_id = u128::from(group.get_id()) << 64 | u128::from(runtime.generate_u64());
        Self { query_id, api_key: group.get_api_key(), mode }
    }

    pub(crate) fn get_group_id(&self) -> u64 {
        (self.query_id >> 64) as u64
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct TaskMessage {
    pub(crate) header: QueryHeader,
    pub(crate) unit: UnitReference,
    pub(crate) part: Option<ScanPart>,
    pub(crate) role: WorkerRole,
    /// An encoded `BoundRequest`.
    pub(crate) request: Bytes,
    pub(crate) task: Task,
    pub(crate) limits: TaskLimits,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct TaskLimits {
    /// The unit has answered an earlier task of this query, so no task of the query is refused.
    pub(crate) is_continued: bool,
    /// The result of [`Task::is_long`].
    pub(crate) is_long: bool,
    pub(crate) timeout: Duration,
    /// The encoded output for which the coordinator has memory.
    pub(crate) output_bytes_max: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TaskReply {
    pub(crate) result: Result<TaskOutput, TaskFailure>,
    pub(crate) statistics: ReadStatistics,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum TaskFailure {
    /// The task must be sent again after a description of its unit.
    UnknownUnit(UnknownUnit),
    /// The task must be sent again with this `output_bytes_max`.
    LargeOutput(u64),
    /// Every node would refuse the request.
    Refused(IndexError),
    /// The object with this key does not exist.
    MissingObject(String),
    NotCached,
    Overloaded,
    /// Another node may succeed.
    Failed(String),
}

/// How much a coordinator needs a worker to have an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ObjectDemand {
    /// It only asks for a report.
    None,
    /// Queries would use it, so this counts as one use.
    Used,
    Required,
    /// A commit has replaced it.
    Released,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ObjectRequest {
    pub(crate) object: UnitObject,
    pub(crate) demand: ObjectDemand,
}

/// The state of one object on one worker.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ObjectReport {
    /// From 0 to 1.
    pub(crate) cached_share: f32,
    pub(crate) is_loading: bool,
    /// The subqueries a second of all coordinators.
    pub(crate) query_rate: f32,
    /// The cores that they keep busy.
    pub(crate) load: f32,
}
