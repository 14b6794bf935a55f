//! The messages between the coordinator of a query of several namespaces and their servers. Since
//! format version 4.

use std::sync::Arc;

use bytes::Bytes;
use coldtier_cluster::Member;
use coldtier_engine::{ReadStatistics, SnapshotSummary};
use coldtier_index::model::{Filter, Value};
use coldtier_index::query::{Task, TaskOutput};
use serde::{Deserialize, Serialize};

/// The body of the read that opens a session. It is routed like a query of its namespace.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SessionRequest {
    /// An encoded `QueryRequest`.
    pub(crate) request: Bytes,
    pub(crate) max_staleness: Option<std::time::Duration>,
    /// The tenant that all sessions of the query share.
    pub(crate) tenant: u64,
    /// The query has so few namespaces that each may be loaded whole at its first use.
    pub(crate) expects_reuse: bool,
    /// If the namespace is an overlay, the attribute by which it shadows its base.
    pub(crate) shadow_attribute: Option<String>,
    pub(crate) hidden_rows: Option<Filter>,
    /// A token's filter, which `request` already has. Other rows neither count nor shadow.
    pub(crate) visible_rows: Option<Filter>,
}

/// The response to a [`SessionRequest`].
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct OpenedSession {
    pub(crate) server: Member,
    pub(crate) id: u128,
    pub(crate) unit_count: usize,
    pub(crate) summary: SnapshotSummary,
    /// The distinct values of the shadow attribute.
    pub(crate) shadow_values: Arc<[Value]>,
    pub(crate) statistics: ReadStatistics,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum SessionMessage {
    /// Opens a session of the same snapshot without the rows that match `filter`. The reply is a
    /// `Result<u128, SessionFailure>` with its id.
    HideRows { id: u128, filter: Filter },
    /// The reply has a [`SessionReply`] for each element.
    RunTasks(Vec<SessionTasks>),
    /// The reply is `()`.
    Close(Vec<u128>),
}

/// The tasks of one phase in one session.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SessionTasks {
    pub(crate) id: u128,
    /// Each has the index of its unit.
    pub(crate) tasks: Vec<(usize, Task)>,
    /// The encoded outputs for which the coordinator has memory.
    pub(crate) output_bytes_max: u64,
}

pub(crate) type SessionReply = Result<(Vec<TaskOutput>, ReadStatistics), SessionFailure>;

#[derive(Serialize, Deserialize)]
pub(crate) enum SessionFailure {
    /// The session or its snapshot is gone, and a new one may succeed.
    Lost,
    /// The tasks must be sent again with this `output_bytes_max`. It also has their reads.
    LargeOutput(u64, ReadStatistics),
    /// The error of the query.
    Failed { status: u16, message: String },
}
