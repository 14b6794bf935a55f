//! Holds snapshots for the coordinators of other nodes and of this one, and runs their tasks.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coldtier_cluster::{LEASE_DURATION, encode_message};
use coldtier_engine::{
    Consistency, Engine, EngineError, HeldSnapshot, NamespaceName, ReadStatistics, Result,
    WorkerRole,
};
use coldtier_index::model::{Filter, QueryRequest};
use coldtier_runtime::{
    Admission, ExpiringMap, FairQueue, Holder, Permit, RequestKind, TaskGroup, TaskLevel, Ticket,
    catch_panic,
};
use futures::FutureExt;
use futures::future::join_all;

use crate::api::ApiError;
use crate::rpc::{
    OpenedSession, PeerClient, RemovalReply, SessionFailure, SessionMessage, SessionReply,
    SessionRequest, SessionTasks, ShadowValueReply, SnapshotAges, add_invisible_rows,
};
use crate::scatter::{Scatter, UnitGroup, decode_session_request, estimate_output_memory};

/// Exceeds the time of a query. Only the sessions of a lost coordinator expire.
const SESSION_LIFETIME: Duration = Duration::from_secs(60);

/// The copies of the request in the sessions of one query have at most this many bytes.
pub(super) const REQUEST_COPY_BYTES_MAX: u64 = 16 << 20;

/// The memory of all sessions, and of those of one tenant. A coordinator reserves that of their heads.
const CAPACITY_BYTES: u64 = 48 << 20;
const TENANT_SHARE_BYTES: u64 = 32 << 20;
const SESSION_OVERHEAD_BYTES: u64 = 8 << 10;

/// A session reserves the memory of larger outputs.
const UNRESERVED_OUTPUT_BYTES_MAX: u64 = 8 << 20;

struct Session {
    snapshot: Arc<HeldSnapshot>,
    units: UnitGroup,
    /// The filter of the client's token.
    visible_rows: Option<Filter>,
    group: Arc<TaskGroup>,
    /// The tenant that all sessions of the query share.
    tenant: u64,
    _memory: Permit,
}

impl Session {
    fn issue_ticket(&self) -> Arc<Ticket> {
        self.group.issue_ticket(self.tenant, TaskLevel::Session)
    }
}

/// The open sessions of this node.
pub(crate) struct Sessions {
    pub(super) peers: PeerClient,
    admission: Arc<Admission>,
    pub(super) engine: Arc<Engine>,
    scatter: Arc<Scatter>,
    memory: Arc<FairQueue>,
    sessions: ExpiringMap<u128, Arc<Session>>,
}

impl Sessions {
    pub(crate) fn new(
        peers: &PeerClient,
        admission: &Arc<Admission>,
        engine: &Arc<Engine>,
        scatter: &Arc<Scatter>,
    ) -> Arc<Self> {
        Arc::new(Self {
            peers: peers.clone(),
            admission: admission.clone(),
            engine: engine.clone(),
            scatter: scatter.clone(),
            memory: FairQueue::new("sessions", TENANT_SHARE_BYTES, CAPACITY_BYTES),
            sessions: ExpiringMap::new(&peers.runtime, SESSION_LIFETIME, u64::MAX),
        })
    }

    /// Opens a session of namespace `name` until the deadline of `ticket`.
    pub(crate) async fn open_session(
        &self,
        name: &NamespaceName,
        request: SessionRequest,
        consistency: Consistency,
        ticket: &Ticket,
    ) -> Result<OpenedSession> {
        let group_id = request.group_id.unwrap_or_else(|| self.peers.runtime.generate_u64());
        let group = ticket.join_task_group(group_id);
        let ticket = group.issue_ticket(request.tenant, TaskLevel::Session);
        ticket.scope_work(self.open_in_group(name, request, consistency, &group).boxed()).await
    }

    async fn open_in_group(
        &self,
        name: &NamespaceName,
        request: SessionRequest,
        consistency: Consistency,
        group: &Arc<TaskGroup>,
    ) -> Result<OpenedSession> {
        let consistency = Consistency { max_staleness: request.max_staleness, ..consistency };
        let (snapshot, statistics, shadow_values) = loop {
            let (snapshot, mut statistics) =
                self.engine.hold_snapshot(name, consistency, request.expects_reuse).await?;
            let Some(attribute) = &request.shadow_attribute else {
                break (snapshot, statistics, Arc::default());
            };
            match self
                .engine
                .read_shadow_values(
                    &snapshot,
                    attribute,
                    request.visible_rows.as_ref(),
                    &mut statistics,
                )
                .await
            {
                Ok(values) => break (snapshot, statistics, values),
                Err(error) if self.engine.recover_held_query(&snapshot, &error).await? => {}
                Err(error) => return Err(error),
            }
        };
        let query: QueryRequest = decode_session_request(&request.request).await?;
        let (head, mut bound) = self.engine.bind_held_query(&snapshot, query).await?;
        if let Some(filter) = add_invisible_rows(request.hidden_rows, request.visible_rows.as_ref())
        {
            bound.hidden_rows = Some(self.engine.bind_hidden_rows(&snapshot, filter).await?);
        }
        let owner = (group, request.tenant);
        let role = if request.expects_reuse { WorkerRole::Helper } else { WorkerRole::UnionPart };
        let units = UnitGroup::new(&self.scatter, &head, &bound, owner, role).await;
        let (unit_count, summary) = (units.count_units(), snapshot.create_summary());
        let validity = snapshot.get_validity(LEASE_DURATION);
        let id = self.insert_session(snapshot.into(), (units, request.visible_rows), owner).await?;
        let (server, now) = (self.peers.cluster.get_identity(), self.peers.runtime.now());
        let ages = Some(SnapshotAges {
            installation: now - validity.start,
            confirmation: now - validity.end,
        });
        Ok(OpenedSession { server, id, unit_count, summary, shadow_values, statistics, ages })
    }

    /// The wait for memory is outside `group`, and so is bounded. Otherwise queries that each hold
    /// some could deadlock.
    async fn insert_session(
        &self,
        snapshot: Arc<HeldSnapshot>,
        (units, visible_rows): (UnitGroup, Option<Filter>),
        (group, tenant): (&Arc<TaskGroup>, u64),
    ) -> Result<u128> {
        let size = SESSION_OVERHEAD_BYTES + units.count_request_bytes();
        let holder = Holder { tenant, api_key: group.get_api_key() };
        let timeout = group.get_deadline() - self.peers.runtime.now();
        let ticket = self.admission.issue_ticket(holder, RequestKind::Read, timeout);
        let _memory = ticket.acquire_permit(&self.memory, size).await?;
        let id = self.peers.runtime.generate_u128();
        let session =
            Session { snapshot, units, visible_rows, group: group.clone(), tenant, _memory };
        self.sessions.insert_value(id, Arc::new(session), 0);
        Ok(id)
    }

    /// Returns the encoded reply to `message`.
    pub(crate) async fn answer_message(&self, message: SessionMessage) -> Bytes {
        match message {
            SessionMessage::HideRows { id, filter } => {
                encode_message(&self.hide_rows(id, filter).await)
            }
            SessionMessage::RunTasks(tasks) => encode_message(&self.run_tasks(tasks).await),
            SessionMessage::Close(ids) => encode_message(&self.close_sessions(&ids)),
            SessionMessage::ReadShadowValues { id, attribute } => {
                encode_message(&Box::pin(self.read_shadow_values(id, &attribute)).await)
            }
            SessionMessage::RemoveRows { id, filter } => {
                encode_message(&Box::pin(self.remove_rows(id, filter)).await)
            }
            SessionMessage::PauseCommits { name, duration } => {
                encode_message(&Box::pin(self.engine.pause_commits(&name, duration)).await)
            }
        }
    }

    /// Implements [`SessionMessage::ReadShadowValues`].
    pub(super) async fn read_shadow_values(&self, id: u128, attribute: &str) -> ShadowValueReply {
        let session = self.find_session(id)?;
        let Session { snapshot, visible_rows, .. } = &*session;
        let (ticket, mut statistics) = (session.issue_ticket(), ReadStatistics::default());
        let read = self.engine.read_shadow_values(
            snapshot,
            attribute,
            visible_rows.as_ref(),
            &mut statistics,
        );
        match ticket.run_delegated_work(read.boxed()).await {
            Ok(values) => Ok((values, statistics)),
            Err(error) => Err(self.convert_error(snapshot, error).await),
        }
    }

    /// Implements [`SessionMessage::HideRows`].
    pub(super) async fn hide_rows(&self, id: u128, filter: Filter) -> Result<u128, SessionFailure> {
        let session = self.find_session(id)?;
        let Session { snapshot, units, visible_rows, group, tenant, .. } = &*session;
        let filter =
            add_invisible_rows(Some(filter), visible_rows.as_ref()).expect("it has a filter");
        let bind = self.engine.bind_hidden_rows(snapshot, filter).boxed();
        let hidden = session.issue_ticket().run_delegated_work(bind).await?;
        let units = (units.hide_rows(&self.scatter, hidden)?, visible_rows.clone());
        Ok(self.insert_session(snapshot.clone(), units, (group, *tenant)).await?)
    }

    /// Implements [`SessionMessage::RemoveRows`].
    pub(super) async fn remove_rows(&self, id: u128, filter: Filter) -> RemovalReply {
        let session = self.find_session(id)?;
        let Session { snapshot, units, visible_rows, group, tenant, .. } = &*session;
        let filter =
            add_invisible_rows(Some(filter), visible_rows.as_ref()).expect("it has a filter");
        let remove = async {
            let hidden = self.engine.bind_hidden_rows(snapshot, filter).await?;
            units.remove_rows((&self.scatter, self.engine.get_unit_worker()), hidden).await
        };
        let (units, statistics) =
            match session.issue_ticket().run_delegated_work(remove.boxed()).await {
                Ok(output) => output,
                Err(error) => return Err(self.convert_error(snapshot, error).await),
            };
        let units = (units, visible_rows.clone());
        Ok((self.insert_session(snapshot.clone(), units, (group, *tenant)).await?, statistics))
    }

    /// Returns the failure of a session whose read of `snapshot` has ended with `error`.
    async fn convert_error(&self, snapshot: &HeldSnapshot, error: EngineError) -> SessionFailure {
        match Box::pin(self.engine.recover_held_query(snapshot, &error)).await {
            Ok(true) => SessionFailure::Lost,
            result => result.err().unwrap_or(error).into(),
        }
    }

    /// Implements [`SessionMessage::RunTasks`].
    pub(super) async fn run_tasks(&self, tasks: Vec<SessionTasks>) -> Vec<SessionReply> {
        let run = async |tasks| {
            let reply = catch_panic(self.run_session_tasks(tasks)).await;
            reply.map_err(EngineError::from)?
        };
        join_all(tasks.into_iter().map(run)).await
    }

    async fn run_session_tasks(&self, tasks: SessionTasks) -> SessionReply {
        let SessionTasks { id, tasks, output_bytes_max } = tasks;
        let session = self.find_session(id)?;
        let (Session { snapshot, units, .. }, ticket) = (&*session, session.issue_ticket());
        let sizes = tasks.iter().map(|(_, task)| estimate_output_memory(task, output_bytes_max));
        let byte_count = sizes.max().unwrap_or(0);
        let run = async {
            if byte_count > UNRESERVED_OUTPUT_BYTES_MAX {
                ticket.reserve_miss_memory(byte_count).await?;
            }
            units.run_tasks(&self.scatter, tasks, output_bytes_max).await
        };
        match ticket.run_delegated_work(Box::pin(run)).await {
            Ok((Ok(outputs), statistics)) => Ok((outputs, statistics)),
            Ok((Err(size), statistics)) => Err(SessionFailure::LargeOutput(size, statistics)),
            Err(error) => Err(self.convert_error(snapshot, error).await),
        }
    }

    /// Implements [`SessionMessage::Close`].
    pub(super) fn close_sessions(&self, ids: &[u128]) {
        ids.iter().for_each(|id| drop(self.sessions.remove_value(id)));
    }

    /// Returns the number of open sessions.
    pub(crate) fn count_sessions(&self) -> usize {
        self.sessions.collect_values(|_| Some(())).len()
    }

    fn find_session(&self, id: u128) -> Result<Arc<Session>, SessionFailure> {
        self.sessions.visit_value(&id, |session| session.clone()).ok_or(SessionFailure::Lost)
    }
}

impl From<EngineError> for SessionFailure {
    fn from(error: EngineError) -> Self {
        let error = ApiError::from(error);
        Self::Failed { status: error.get_status().as_u16(), message: error.to_string() }
    }
}
