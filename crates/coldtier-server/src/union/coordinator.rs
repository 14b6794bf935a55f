//! Opens the sessions of a query, and merges their units.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use coldtier_cluster::{Incarnation, Member, encode_message};
use coldtier_engine::{EngineError, NamespaceName, QueryOutcome, ReadStatistics};
use coldtier_index::format::FormatVersion;
use coldtier_index::model::Schema;
use coldtier_index::query::{
    BoundRequest, MergedAttributes, QueryResponse, QueryUnit, coordinate_query,
};
use coldtier_runtime::{Instant, TaskGroup, TaskLevel, Ticket};
use futures::future::{BoxFuture, try_join_all};
use http::HeaderMap;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::dispatch::{Dispatcher, Failure, Participant};
use super::overlay::SHADOW_VALUE_WINDOW_BYTES;
use super::sessions::{REQUEST_COPY_BYTES_MAX, Sessions};
use crate::api::{ApiError, ErrorKind, UnionOutcome, UnionQuery, UnionTarget};
use crate::rpc::{OpenedSession, PeerMessage, SessionMessage, SessionRequest, add_invisible_rows};

/// Each further attempt follows the failure of a node, or the collection of a segment.
const ATTEMPT_COUNT_MAX: usize = 4;

/// A query of more namespaces loads none of them whole at its first use.
const SPECULATIVE_NAMESPACE_COUNT_MAX: usize = 4;

/// The open of a session outlives its attempt by at most this long. One that completes meanwhile is
/// closed, while one that is cancelled during its reply stays until it expires.
const OPEN_CANCELLATION_DELAY: Duration = Duration::from_millis(500);

const CLOSE_TIMEOUT: Duration = Duration::from_secs(5);

/// Sends a [`SessionRequest`] to the server of a namespace.
pub(crate) trait SessionRouter: Sync {
    /// `headers` are those of the client's request. The read is sent to none of `failed_servers`.
    fn route_session(
        &self,
        name: &NamespaceName,
        body: Bytes,
        headers: &HeaderMap,
        ticket: Arc<Ticket>,
        failed_servers: &[Incarnation],
    ) -> BoxFuture<'static, Result<OpenedSession, ApiError>>;
}

/// Answers one query.
pub(crate) struct Coordinator<'a> {
    pub(crate) sessions: &'a Arc<Sessions>,
    pub(crate) router: &'a dyn SessionRouter,
    pub(crate) query: &'a UnionQuery<'a>,
}

/// One attempt at a query. Its sessions are closed when the last of its tasks has ended.
pub(super) struct Attempt<'a> {
    pub(super) coordinator: &'a Coordinator<'a>,
    pub(super) request: &'a SessionRequest,
    pub(super) open_sessions: Arc<OpenSessions>,
    group: &'a Arc<TaskGroup>,
    /// The memory of the request and its copies.
    request_bytes: u64,
    failed_servers: &'a [Incarnation],
    /// A permit is a byte of the values of many overlays.
    pub(super) shadow_value_window: Semaphore,
}

pub(super) struct OpenSessions {
    sessions: Arc<Sessions>,
    by_server: Mutex<BTreeMap<Incarnation, (Member, Vec<u128>)>>,
}

impl Coordinator<'_> {
    pub(crate) async fn execute_query(&self) -> Result<UnionOutcome, ApiError> {
        let UnionQuery { ticket, consistency, .. } = self.query;
        let namespace_count = self.query.list_names().count();
        let group = ticket.join_task_group(self.sessions.peers.runtime.generate_u64());
        let request = SessionRequest {
            request: encode_message(&self.query.request),
            max_staleness: consistency.max_staleness,
            tenant: ticket.get_holder().tenant,
            expects_reuse: namespace_count <= SPECULATIVE_NAMESPACE_COUNT_MAX,
            shadow_attribute: None,
            hidden_rows: add_invisible_rows(None, self.query.visible_rows),
            visible_rows: self.query.visible_rows.cloned(),
            group_id: Some(group.get_id()),
        };
        let copy_bytes = (request.request.len() * namespace_count) as u64;
        if copy_bytes > REQUEST_COPY_BYTES_MAX {
            return Err(ApiError::new(
                ErrorKind::InvalidRequest,
                format!(
                    "the query has {} bytes for each of {namespace_count} namespaces, expected at \
                     most {REQUEST_COPY_BYTES_MAX} bytes in all",
                    request.request.len()
                ),
            ));
        }
        let request_bytes = ticket.get_held_bytes() + 2 * copy_bytes;
        if !request.expects_reuse {
            ticket.reserve_miss_memory(request_bytes).await?;
        }
        let attempts = async {
            let (mut attempt_count, mut failed_servers) = (0, Vec::new());
            loop {
                attempt_count += 1;
                let (sessions, by_server) = (self.sessions.clone(), Mutex::default());
                let attempt = Attempt {
                    coordinator: self,
                    request: &request,
                    request_bytes,
                    group: &group,
                    open_sessions: Arc::new(OpenSessions { sessions, by_server }),
                    failed_servers: &failed_servers,
                    shadow_value_window: Semaphore::new(SHADOW_VALUE_WINDOW_BYTES as usize),
                };
                match attempt.run().await {
                    Err(failure) if failure.is_retryable && attempt_count < ATTEMPT_COUNT_MAX => {
                        failed_servers.extend(failure.failed_server);
                    }
                    result => return result.map_err(|failure| failure.error),
                }
            }
        };
        let result = self.sessions.peers.runtime.run_until(ticket.get_deadline(), attempts).await;
        result.map_err(|_| EngineError::QueryTimedOut)?
    }
}

impl Attempt<'_> {
    async fn run(&self) -> Result<UnionOutcome, Failure> {
        let query = self.coordinator.query;
        let open_target = async |(index, target): (usize, &UnionTarget)| match &target.overlay {
            Some(overlay) => Box::pin(self.open_overlay(index, &target.name, overlay)).await,
            None => {
                let participant = self.open_session(index, &target.name, self.request).await?;
                Ok((participant.session.statistics, vec![participant]))
            }
        };
        let opens = Vec::from_iter(query.targets.iter().enumerate().map(open_target));
        let (mut statistics, mut participants) = (ReadStatistics::default(), Vec::new());
        for (target_statistics, target_participants) in try_join_all(opens).await? {
            statistics.add_concurrent_statistics(target_statistics);
            participants.extend(target_participants);
        }
        if !self.request.expects_reuse {
            // No cache bounds the heads that sessions hold. Every node coordinates, so this does on average.
            let ticket = query.ticket;
            ticket.reserve_miss_memory(self.request_bytes + statistics.storage_bytes).await?;
        }
        let (request, schema) = self.bind_request(&participants).await?;
        let (response, phase_statistics) = self.run_phases(&request, &participants).await;
        statistics.add_statistics(phase_statistics);
        let (response, runtime) = (response?, &self.coordinator.sessions.peers.runtime);
        let visible_at = participants.iter().map(|participant| participant.visible_at).max();
        if let Some(visible_at) = visible_at.filter(|&time| time > runtime.now()) {
            runtime.sleep_until(visible_at).await;
        }

        let summaries = || participants.iter().map(|participant| &participant.session.summary);
        let outcome = QueryOutcome {
            response,
            snapshot_version: participants[0].session.summary.snapshot_version,
            schema,
            row_count: summaries().map(|summary| summary.row_count).sum(),
            updated_at_ms: summaries().map(|summary| summary.updated_at_ms).max().unwrap_or(0),
            pinned_replica_count: 0,
            live_bytes: summaries().map(|summary| summary.live_bytes).sum(),
            statistics,
        };
        let versions =
            participants.iter().map(|p| (p.name.clone(), p.session.summary.snapshot_version));
        let live_bytes =
            participants.iter().map(|p| (p.name.clone(), p.session.summary.live_bytes));
        Ok(UnionOutcome {
            outcome,
            snapshot_versions: versions.collect(),
            live_bytes: live_bytes.collect(),
        })
    }

    /// Reports whether every node knows the messages of format version 5.
    pub(super) fn has_version_5(&self) -> bool {
        let map = self.coordinator.sessions.peers.cluster.get_map();
        map.get_format_version() >= FormatVersion::V5.get_number()
    }

    pub(super) async fn open_session(
        &self,
        namespace_index: usize,
        name: &NamespaceName,
        request: &SessionRequest,
    ) -> Result<Participant, Failure> {
        let is_served = self.coordinator.query.served_name == Some(name);
        self.request_session((namespace_index, name), request, is_served).await
    }

    /// Unless `is_served` lets it use the routing of the client's request, a strong session has every
    /// write that was acknowledged before this call.
    pub(super) async fn request_session(
        &self,
        (namespace_index, name): (usize, &NamespaceName),
        request: &SessionRequest,
        is_served: bool,
    ) -> Result<Participant, Failure> {
        let Coordinator { sessions, router, query } = self.coordinator;
        let (ticket, sent_at) = (query.ticket, sessions.peers.runtime.now());
        let open_sessions = self.open_sessions.clone();
        let result = if is_served {
            let open = sessions.open_session(name, request.clone(), query.consistency, ticket);
            Box::pin(open).await.map_err(ApiError::from).inspect(|s| open_sessions.add_session(s))
        } else {
            let create_task = |group: Arc<TaskGroup>| {
                let ticket = group.issue_ticket(request.tenant, TaskLevel::Session);
                let (body, failed_servers) = (encode_message(request), self.failed_servers);
                let open = router.route_session(name, body, query.headers, ticket, failed_servers);
                async move { open.await.inspect(|s| open_sessions.add_session(s)) }
            };
            let receiver = self
                .group
                .spawn_task_with_delayed_cancellation(OPEN_CANCELLATION_DELAY, create_task);
            receiver.await.unwrap_or_else(|_| Err(EngineError::QueryTimedOut.into()))
        };
        let session = result.map_err(|error| error.add_namespace(name))?;
        let is_overlay = request.shadow_attribute.is_some();
        // The server has measured the ages between these two times.
        let (received_at, ages) = (sessions.peers.runtime.now(), session.ages);
        let installed_at = received_at - ages.map_or(Duration::ZERO, |ages| ages.installation);
        let confirmed_at = match !is_served && request.max_staleness.is_none_or(|age| age.is_zero())
        {
            true => sent_at,
            false => ages.map_or(Instant::default(), |ages| sent_at - ages.confirmation),
        };
        let (name, visible_at) = (name.clone(), received_at + session.summary.visibility_delay);
        Ok(Participant {
            name,
            namespace_index,
            is_overlay,
            session,
            visible_at,
            installed_at,
            confirmed_at,
        })
    }

    /// Binds the request to the schema of the first of `participants`, with which all must agree.
    pub(super) async fn bind_request(
        &self,
        participants: &[Participant],
    ) -> Result<(BoundRequest, Arc<Schema>), Failure> {
        let Coordinator { sessions, query, .. } = self.coordinator;
        let (first, request) = (&participants[0], &query.request);
        let schema = first.session.summary.get_schema();
        let bound = sessions.engine.bind_request(schema.clone(), request.clone()).await?;
        let mut attributes = MergedAttributes::default();
        attributes.add_request(request);
        attributes.add_request(bound.get_request());
        for Participant { name, session, .. } in &participants[1..] {
            attributes.check_schema(&session.summary.get_schema(), &schema).map_err(|error| {
                let message = format!("namespace '{name}' differs from '{}': {error}", first.name);
                ApiError::new(ErrorKind::InvalidRequest, message)
            })?;
        }
        Ok((bound, schema))
    }

    pub(super) fn create_dispatcher<'a>(
        &'a self,
        participants: &'a [Participant],
    ) -> Dispatcher<'a> {
        Dispatcher::new(self.coordinator.sessions, participants, self.group)
    }

    pub(super) async fn run_phases(
        &self,
        request: &BoundRequest,
        participants: &[Participant],
    ) -> (Result<QueryResponse, Failure>, ReadStatistics) {
        let dispatcher = self.create_dispatcher(participants);
        let units = dispatcher.list_units();
        let units = Vec::from_iter(units.iter().map(|unit| unit as &dyn QueryUnit));
        let result = coordinate_query(request, &units).await;
        (result.map_err(|error| dispatcher.take_failure(error)), dispatcher.get_statistics())
    }
}

impl OpenSessions {
    pub(super) fn add_session(&self, OpenedSession { server, id, .. }: &OpenedSession) {
        let mut by_server = self.by_server.lock();
        by_server
            .entry(server.incarnation)
            .or_insert_with(|| (server.clone(), Vec::new()))
            .1
            .push(*id);
    }

    pub(super) fn close_session(&self, session: &OpenedSession) {
        if let Some((_, ids)) = self.by_server.lock().get_mut(&session.server.incarnation) {
            ids.retain(|&id| id != session.id);
        }
        let closed = Self { sessions: self.sessions.clone(), by_server: Mutex::default() };
        closed.add_session(session);
        drop(closed);
    }
}

impl Drop for OpenSessions {
    fn drop(&mut self) {
        let peers = &self.sessions.peers;
        for (server, ids) in std::mem::take(self.by_server.get_mut()).into_values() {
            if server.incarnation == peers.cluster.get_incarnation() {
                self.sessions.close_sessions(&ids);
                continue;
            }
            let (sender, deadline) = (peers.clone(), peers.runtime.now() + CLOSE_TIMEOUT);
            peers.runtime.spawn(async move {
                let message = PeerMessage::Session(SessionMessage::Close(ids));
                sender.send_message::<()>(&server, &message, deadline).await;
            });
        }
    }
}
