//! The messages between the coordinator of a query of several namespaces and their servers. Since
//! format version 4.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coldtier_cluster::{Member, encode_message};
use coldtier_engine::{NamespaceName, ReadStatistics, SnapshotSummary};
use coldtier_index::model::{Filter, Value};
use coldtier_index::query::{Task, TaskOutput};
use serde::{Deserialize, Serialize};

/// The body of the read that opens a session. It is routed like a query of its namespace.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SessionRequest {
    /// An encoded `QueryRequest`.
    pub(crate) request: Bytes,
    pub(crate) max_staleness: Option<Duration>,
    /// The tenant that all sessions of the query share.
    pub(crate) tenant: u64,
    /// The query has so few namespaces that each may be loaded whole at its first use.
    pub(crate) expects_reuse: bool,
    /// If the namespace is an overlay, the attribute by which it shadows its base.
    pub(crate) shadow_attribute: Option<String>,
    pub(crate) hidden_rows: Option<Filter>,
    /// A token's filter. Other rows are hidden too, and do not shadow.
    pub(crate) visible_rows: Option<Filter>,
    /// Identifies the query on every node. The request of version 0.4.0 ends before this field.
    #[serde(deserialize_with = "super::message::deserialize_trailing_option")]
    pub(crate) group_id: Option<u64>,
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
    /// It follows the other fields, where version 0.4.0 neither sends nor reads it.
    #[serde(skip)]
    pub(crate) ages: Option<SnapshotAges>,
}

/// How long before the response a snapshot was the current one.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct SnapshotAges {
    /// Each of its writes had begun by then.
    pub(crate) installation: Duration,
    /// No other write had been acknowledged by then.
    pub(crate) confirmation: Duration,
}

impl OpenedSession {
    pub(crate) fn encode_body(&self) -> Bytes {
        encode_message(&(self, self.ages))
    }

    pub(crate) fn decode_body(body: &[u8]) -> postcard::Result<Self> {
        let (session, remainder) = postcard::take_from_bytes(body)?;
        let ages = if remainder.is_empty() { None } else { postcard::from_bytes(remainder)? };
        Ok(Self { ages, ..session })
    }
}

/// Returns the filter of the rows that fail `visible_rows` or match `hidden_rows`.
///
/// It is idempotent, since both sides apply it: a server of version 0.4.0 reads `visible_rows` only
/// for BM25, and a coordinator of that version leaves it to the server.
pub(crate) fn add_invisible_rows(
    hidden_rows: Option<Filter>,
    visible_rows: Option<&Filter>,
) -> Option<Filter> {
    let Some(visible_rows) = visible_rows else { return hidden_rows };
    let invisible_rows = Filter::Not(Box::new(visible_rows.clone()));
    Some(match hidden_rows {
        Some(Filter::Or(operands)) if operands.contains(&invisible_rows) => Filter::Or(operands),
        Some(filter) if filter != invisible_rows => Filter::Or(vec![invisible_rows, filter]),
        _ => invisible_rows,
    })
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
    /// The reply is a [`ShadowValueReply`]. Since format version 5.
    ReadShadowValues { id: u128, attribute: String },
    /// Asks the owner of an overlay to delay its commits. The reply is the `u64` of a snapshot version
    /// that it has committed. Since format version 5.
    PauseCommits { name: NamespaceName, duration: Duration },
    /// Like `HideRows`, but the session need not keep `filter`. The reply is a [`RemovalReply`]. Since
    /// format version 5.
    RemoveRows { id: u128, filter: Filter },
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

pub(crate) type ShadowValueReply = Result<(Arc<[Value]>, ReadStatistics), SessionFailure>;

/// The id of the new session.
pub(crate) type RemovalReply = Result<(u128, ReadStatistics), SessionFailure>;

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
