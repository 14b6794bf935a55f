//! The task of one operation on one node. It holds the request, and runs an attempt for each poll
//! that finds none running.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::body::to_bytes;
use axum::response::{IntoResponse, Response};
use coldtier_cluster::Incarnation;
use coldtier_engine::{EngineError, REORDERING_TOLERANCE};
use coldtier_index::format::FormatVersion;
use coldtier_runtime::{Instant, catch_panic};
use futures::FutureExt;
use http::{StatusCode, header};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use super::key_limit::KeyPermit;
use super::table::{
    OperationEvent, OperationKey, OperationResult, Waiter, create_limit_error, is_final,
    parse_header_version,
};
use super::token::{OperationToken, create_running_status, encode_result};
use crate::ClientConnection;
use crate::api::NamespaceOperation::{Purge, RestoreFromBackup};
use crate::api::{
    ApiError, BodyBudget, BodyReservation, CONTENDED_TIMEOUT, ErrorKind, FORWARDED_REQUEST_HEADERS,
    OPERATION_AGE_HEADER, RETRY_COUNT_HEADER, Route, UnpolledBody, WriteAttempt,
    estimate_operation_start, forbid_retry, wait_for_contention,
};
use crate::routing::forward::ResponseFormat;
use crate::routing::write::owner_requests::{Challenge, ChallengeSender};
use crate::routing::{NamespaceRequest, Routing};
use crate::rpc::{PeerMessage, ReportedProof};

/// The time for which a node holds a body whose poll it has not seen. A paused node can delay the
/// retry of that poll by the SDKs' timeout of 60 s.
const POLL_TIMEOUT: Duration = Duration::from_secs(75);

/// The same after a failed or closed poll, plus its `Retry-After`. The SDKs wait for up to 8 s.
const RETRY_TIMEOUT: Duration = Duration::from_secs(12);

/// A poll of an SDK is answered after this time, before that timeout. An older attempt also outlasts a
/// closed poll, since no restart of it might end within the next one.
const LONG_ATTEMPT_DURATION: Duration = Duration::from_secs(45);

/// Each 202 renews an SDK's retries, so an error after this many is final. They make five attempts.
const RETRIED_DEPTH_MAX: u8 = 5;

/// A client that repeats its poll after this many further 202s follows only the first one.
const IGNORED_CHALLENGE_COUNT_MAX: u8 = 2;

/// The longest delay of such a client's write by the read of its initial version.
const VERSION_READ_TIMEOUT: Duration = Duration::from_millis(200);

const FINISH_TIMEOUT: Duration = Duration::from_secs(5);

/// A larger result is not sent to the other holders.
const SHARED_RESULT_BYTES_MAX: usize = 1 << 20;

/// What a node knows of an operation's earlier attempts.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum OperationHistory {
    /// No client has a token.
    New,
    /// None has applied, or will.
    Refused,
    MayHaveApplied,
    /// Another node runs them.
    Backup,
}

enum AttemptEnd {
    Finished(OperationResult),
    /// The client may poll again.
    Interrupted(IdleDeadlines),
}

/// When a body without a request of its client is dropped.
#[derive(Clone, Copy)]
struct IdleDeadlines {
    contended: Instant,
    uncontended: Instant,
}

impl IdleDeadlines {
    fn new(idle_since: Instant, timeout: Duration) -> Self {
        Self { contended: idle_since + CONTENDED_TIMEOUT, uncontended: idle_since + timeout }
    }

    async fn wait_for_expiry(self, routing: &Routing, request: &NamespaceRequest) {
        let (runtime, budget) = (&routing.runtime, request.parts.extensions.get::<BodyBudget>());
        runtime.sleep_until(self.contended).await;
        let is_expired = || {
            runtime.now() >= self.uncontended
                || routing.operations.is_closing.load(Ordering::Relaxed)
        };
        wait_for_contention(runtime, budget.map(|budget| budget.0.clone()).as_slice(), is_expired)
            .await;
    }
}

pub(super) struct OperationTask {
    routing: Arc<Routing>,
    key: OperationKey,
    request: NamespaceRequest,
    events: mpsc::UnboundedReceiver<OperationEvent>,
    api_key: u64,
    history: OperationHistory,
    /// No attempt on any node precedes this time.
    started_at: Instant,
    /// The other nodes that hold the body.
    backup_nodes: BTreeSet<Incarnation>,
    /// The nonce of the latest poll that got a challenge, and the challenges that it has got.
    outdated_poll: (u64, u8),
    /// A snapshot version from before the first 202, or 0. No write up to it is newer than this one.
    initial_version: u64,
    /// Set while this node has asked the client for a poll.
    unpolled_body: Option<UnpolledBody>,
    /// Whether a closed poll has ended the last attempt.
    was_poll_closed: bool,
    /// Whether the operation has started on another node.
    is_backup: bool,
}

/// The clients of a running attempt. At least one of the options is set.
struct AttemptClients {
    waiter: Option<Waiter>,
    /// The challenge that waits for a poll with the nonce of this token.
    challenge: Option<(OperationToken, oneshot::Sender<ReportedProof>)>,
    /// That of `waiter`, which the commit checks.
    connection: Arc<Mutex<Option<ClientConnection>>>,
}

pub(super) async fn buffer_response(response: Response) -> OperationResult {
    let (parts, body) = response.into_parts();
    let body = to_bytes(body, usize::MAX).await.expect("a response is in memory");
    http::Response::from_parts(parts, body)
}

impl AttemptClients {
    fn replace_waiter(&mut self, waiter: Option<Waiter>) -> Option<Waiter> {
        *self.connection.lock() = waiter.as_ref().and_then(|w| w.extensions.get().cloned());
        std::mem::replace(&mut self.waiter, waiter)
    }

    async fn wait_for_close(&mut self) {
        match &mut self.waiter {
            Some(waiter) => waiter.reply.closed().await,
            None => std::future::pending().await,
        }
    }

    fn send_result(&mut self, result: &OperationResult) {
        if let Some(Waiter { format, depth, reply, .. }) = self.replace_waiter(None) {
            drop(reply.send(encode_result(result, format, depth)));
        }
    }
}

impl OperationTask {
    /// Starts the task, unless this node knows the operation already.
    pub(super) fn start(
        routing: &Arc<Routing>,
        id: u128,
        request: &NamespaceRequest,
        history: OperationHistory,
        permit: KeyPermit,
    ) {
        let api_key = request.get_ticket().get_holder().api_key;
        let key = (id, request.name.clone());
        let Some(events) = routing.operations.add_operation(&key) else { return };
        let (routing, request) = (routing.clone(), copy_request(request));
        let (runtime, backup_nodes) = (routing.runtime.clone(), BTreeSet::new());
        let now = runtime.now();
        let started_at = estimate_operation_start(&request.parts.headers, now).unwrap_or(now);
        let outdated_poll = (0, 0);
        let task = Self {
            routing,
            key,
            request,
            events,
            api_key,
            history,
            started_at,
            backup_nodes,
            outdated_poll,
            initial_version: 0,
            unpolled_body: None,
            was_poll_closed: false,
            is_backup: history == OperationHistory::Backup,
        };
        runtime.spawn(task.run().map(move |()| drop(permit)));
    }

    async fn run(mut self) {
        let result = self.serve_polls().await;
        self.unpolled_body = None;
        let Self { routing, key, request, events, history, backup_nodes, .. } = self;
        let result = result.filter(|_| history != OperationHistory::New);
        routing.operations.remove_operation(&key, result.as_ref());
        drop((request, events));
        // The other holders answer the polls that a closing node no longer awaits.
        if result.is_none()
            && history != OperationHistory::New
            && routing.operations.is_closing.load(Ordering::Relaxed)
        {
            return;
        }
        let result = result.filter(|result| result.body().len() <= SHARED_RESULT_BYTES_MAX);
        let (map, deadline) = (routing.cluster.get_map(), routing.runtime.now() + FINISH_TIMEOUT);
        let version = result.as_ref().and_then(parse_header_version);
        let version =
            version.filter(|_| map.get_format_version() >= FormatVersion::V5.get_number());
        let result = result.map(|result| (result.status().as_u16(), result.body().to_vec()));
        let (id, name) = key;
        let message = match (result, version) {
            (Some((_, body)), Some(snapshot_version)) => {
                PeerMessage::FinishSchemaUpdate { id, name, body, snapshot_version }
            }
            (result, _) => PeerMessage::FinishOperation { id, name, result },
        };
        for member in backup_nodes.into_iter().filter_map(|node| map.find_member(node)) {
            routing.peers.send_message::<()>(member, &message, deadline).boxed().await;
        }
    }

    /// Returns `None` if the operation ends without a result.
    async fn serve_polls(&mut self) -> Option<OperationResult> {
        let mut deadlines = IdleDeadlines::new(self.routing.runtime.now(), POLL_TIMEOUT);
        loop {
            let event = tokio::select! {
                biased;
                event = self.events.recv() => event?,
                () = deadlines.wait_for_expiry(&self.routing, &self.request) => return None,
            };
            match event {
                OperationEvent::Poll(waiter) if self.is_restart_futile(&waiter) => {
                    let message = "the outcome of the write is unknown: its polls have timed out \
                        before its attempts ended; raise the client's timeout";
                    let error = ApiError::new(ErrorKind::AmbiguousRetry, message);
                    drop(waiter.reply.send(error.into_response()));
                }
                OperationEvent::Poll(waiter) => match self.run_attempt(waiter).boxed().await {
                    AttemptEnd::Finished(result) => return Some(result),
                    AttemptEnd::Interrupted(_) if self.history == OperationHistory::New => {
                        return None;
                    }
                    AttemptEnd::Interrupted(next_deadlines) => deadlines = next_deadlines,
                },
                OperationEvent::Finish(result) => return Some(result),
                OperationEvent::Release if self.history == OperationHistory::Backup => return None,
                OperationEvent::Release | OperationEvent::BackupRefusal => {}
                OperationEvent::ForeignAttempt if self.history == OperationHistory::Backup => {}
                OperationEvent::ForeignAttempt => self.history = OperationHistory::MayHaveApplied,
            }
        }
    }

    async fn run_attempt(&mut self, waiter: Waiter) -> AttemptEnd {
        let routing = self.routing.clone();
        let attempt_count = &routing.operations.running_attempt_count;
        attempt_count.send_modify(|count| *count += 1);
        scopeguard::defer!(attempt_count.send_modify(|count| *count -= 1));
        if self.history == OperationHistory::Backup {
            self.history = OperationHistory::MayHaveApplied;
        }
        if self.history == OperationHistory::New && self.may_ignore_challenges(&waiter) {
            let read = routing.read_snapshot_version(&self.request).boxed();
            let read =
                routing.runtime.run_until(routing.runtime.now() + VERSION_READ_TIMEOUT, read);
            self.initial_version = read.await.ok().flatten().unwrap_or(0);
        }
        let mut clients =
            AttemptClients { waiter: None, challenge: None, connection: Arc::default() };
        let (sender, mut challenges) = mpsc::unbounded_channel();
        let is_started_by_poll = waiter.depth > 0;
        let request = self.create_attempt_request(&waiter, &clients, ChallengeSender(sender));
        clients.replace_waiter(Some(waiter));
        self.unpolled_body = None;
        let mut attempt = pin!(catch_panic(routing.route_write(request, self.key.0)));
        // The owner that has issued the latest challenge sees a final result itself.
        let mut remote_owner = None;
        // They apply while the attempt has no waiter, which is from a 202 until its poll.
        let mut deadlines = IdleDeadlines::new(routing.runtime.now(), POLL_TIMEOUT);
        let (mut poll_permit, mut has_answered_challenge) = (None, false);
        let long_at = routing.runtime.now() + LONG_ATTEMPT_DURATION;
        let mut status_due_at = long_at;
        self.was_poll_closed = false;
        let response = loop {
            let is_idle = clients.waiter.is_none();
            let accepts_status = clients.waiter.as_ref().is_some_and(|w| self.accepts_status(w));
            tokio::select! {
                biased;
                result = &mut attempt => {
                    let result = result.unwrap_or_else(|panic| Err(EngineError::from(panic).into()));
                    let result = buffer_response(result.into_response()).await;
                    break self.qualify_refusal(result, clients.waiter.as_ref());
                }
                Some(event) = self.events.recv() => match event {
                    OperationEvent::Poll(waiter) => {
                        clients.replace_waiter(Some(waiter));
                        self.unpolled_body = None;
                        status_due_at = routing.runtime.now() + LONG_ATTEMPT_DURATION;
                    }
                    OperationEvent::Finish(result) if result.status().is_success() => {
                        clients.send_result(&result);
                        return AttemptEnd::Finished(result);
                    }
                    OperationEvent::BackupRefusal => {
                        let result = buffer_response(create_limit_error()).await;
                        break self.qualify_refusal(result, clients.waiter.as_ref());
                    }
                    // The refusal of another node's attempt does not show that this one cannot apply.
                    OperationEvent::Finish(_) | OperationEvent::Release => {}
                    OperationEvent::ForeignAttempt => self.history = OperationHistory::MayHaveApplied,
                },
                Some(challenge) = challenges.recv() => {
                    remote_owner = challenge.remote_owner;
                    clients.challenge = Some(self.create_token(challenge));
                }
                () = clients.wait_for_close() => {
                    let now = routing.runtime.now();
                    deadlines = IdleDeadlines::new(now, RETRY_TIMEOUT);
                    if self.history != OperationHistory::New {
                        self.history = OperationHistory::MayHaveApplied;
                    }
                    if !has_answered_challenge || now < long_at {
                        self.was_poll_closed = true;
                        return AttemptEnd::Interrupted(deadlines);
                    }
                    clients.replace_waiter(None);
                }
                () = async { routing.runtime.sleep_until(status_due_at).await }, if accepts_status => {
                    drop(clients.replace_waiter(None).map(|w| w.reply.send(create_running_status())));
                    deadlines = IdleDeadlines::new(routing.runtime.now(), POLL_TIMEOUT);
                }
                () = deadlines.wait_for_expiry(&routing, &self.request), if is_idle => {
                    self.history = OperationHistory::MayHaveApplied;
                    let now = routing.runtime.now();
                    return AttemptEnd::Interrupted(IdleDeadlines { contended: now, uncontended: now });
                }
            }
            if clients.waiter.is_some() {
                deadlines = IdleDeadlines::new(routing.runtime.now(), POLL_TIMEOUT);
            }
            let had_challenge = clients.challenge.is_some();
            self.relay_challenge(&mut clients);
            has_answered_challenge |= had_challenge && clients.challenge.is_none();
            if clients.waiter.is_some() {
                poll_permit = None;
            } else if poll_permit.is_none() && !has_answered_challenge {
                poll_permit = match is_started_by_poll {
                    true => routing.operations.later_attempt_limit.acquire_permit(self.api_key),
                    false => routing.operations.first_attempt_limit.acquire_permit(self.api_key),
                };
                // Without an answer to its challenge, the attempt cannot apply.
                if poll_permit.is_none() {
                    return AttemptEnd::Interrupted(deadlines);
                }
            }
        };
        self.end_attempt(buffer_response(response).await, clients, remote_owner, deadlines)
    }

    fn expect_poll(&mut self, expected_at: Instant) {
        let (api, body) = (&self.routing.api_state, &self.request.body);
        self.unpolled_body = Some(api.add_unpolled_body(self.api_key, body, expected_at));
    }

    /// Reports whether the client may poll only its first `Location`. An SDK, which counts its
    /// retries, follows every challenge, so its outdated polls are late deliveries.
    fn may_ignore_challenges(&self, waiter: &Waiter) -> bool {
        waiter.format == ResponseFormat::Envelope
            && !self.request.parts.headers.contains_key(RETRY_COUNT_HEADER)
    }

    /// Reports whether `waiter` is an SDK that repeats its poll until the timeout of its call. After a
    /// second 202, it has only that of one poll. A redirected one could return to the entry node.
    fn accepts_status(&self, waiter: &Waiter) -> bool {
        waiter.depth == 1
            && match waiter.format {
                ResponseFormat::Envelope => !self.may_ignore_challenges(waiter),
                ResponseFormat::SingleEnvelope => !self.is_backup,
                ResponseFormat::Plain => false,
            }
    }

    /// Reports whether a further 202 would only renew the retries of an SDK whose polls time out.
    fn is_restart_futile(&self, waiter: &Waiter) -> bool {
        self.was_poll_closed
            && waiter.format == ResponseFormat::Envelope
            && waiter.depth > RETRIED_DEPTH_MAX
    }

    /// Sends the pending challenge to the waiter, unless that answers it.
    fn relay_challenge(&mut self, clients: &mut AttemptClients) {
        let Some((&(token, _), waiter)) = clients.challenge.as_ref().zip(clients.waiter.as_ref())
        else {
            return;
        };
        let (nonce, challenge_count) = self.outdated_poll;
        let ignored_count = if nonce == waiter.nonce { challenge_count } else { 0 };
        let ignores_challenges =
            self.may_ignore_challenges(waiter) && ignored_count >= IGNORED_CHALLENGE_COUNT_MAX;
        // These use a proof outside a commit, which alone checks its age.
        let needs_nonce = [Purge, RestoreFromBackup].map(|route| self.request.is_operation(route));
        let proof = if waiter.depth > 0 && waiter.nonce == token.nonce {
            ReportedProof::Nonce
        } else if ignores_challenges && needs_nonce == [false; 2] {
            // The poll proves only that the client waited at the start. With this age, the owner refuses
            // the write after any overlapping one that has arrived since, even if its clock is fast.
            let age =
                (self.routing.runtime.now() - self.started_at + REORDERING_TOLERANCE).mul_f64(1.25);
            ReportedProof::Acknowledgement { age, checked_version: self.initial_version }
        } else {
            self.outdated_poll = (waiter.nonce, ignored_count.saturating_add(1));
            let message =
                "this route applies only if each poll uses the Location of the latest 202";
            let response = match ignores_challenges {
                true => ApiError::new(ErrorKind::AmbiguousRetry, message).into_response(),
                false => {
                    token.create_challenge(waiter.format, waiter.depth, &waiter.location_prefix)
                }
            };
            drop(clients.replace_waiter(None).map(|waiter| waiter.reply.send(response)));
            self.expect_poll(self.routing.runtime.now());
            return;
        };
        // After a refusal, a client that has only lost those responses gets a challenge again.
        self.outdated_poll = (0, 0);
        let _ = clients.challenge.take().map(|(_, answered)| answered.send(proof));
    }

    /// The client may not know of an earlier attempt, so no error may claim that none has applied.
    fn qualify_refusal(&self, result: OperationResult, waiter: Option<&Waiter>) -> Response {
        let status = result.status();
        // The response of another node has no `ApiError`.
        let body = if status.is_success() { &[][..] } else { result.body() };
        let body: serde_json::Value = serde_json::from_slice(body).unwrap_or_default();
        let may_have_applied = self.history == OperationHistory::MayHaveApplied;
        let is_ambiguous = match status {
            // A repeat of the first `Location` does not reveal that a backup node has taken over.
            StatusCode::TOO_MANY_REQUESTS => {
                may_have_applied
                    || (!self.backup_nodes.is_empty()
                        && waiter.is_some_and(|waiter| self.may_ignore_challenges(waiter)))
            }
            // A backup node takes over unnoticed. The client repeats its poll after either code.
            StatusCode::SERVICE_UNAVAILABLE if body["code"] == "unavailable" => {
                may_have_applied || !self.backup_nodes.is_empty()
            }
            _ => false,
        };
        if is_ambiguous {
            let message = format!(
                "the outcome of the write is unknown, since an earlier attempt may have applied; \
                 this attempt got status {status}: {}",
                body["error"].as_str().unwrap_or_default()
            );
            let error = ApiError::new(ErrorKind::UnknownOutcome, message);
            return error.with_retry_delay(parse_retry_delay(&result).max(1)).into_response();
        }
        WriteAttempt::from_headers(&self.request.parts.headers)
            .qualify_refusal(result.map(Into::into))
    }

    fn create_attempt_request(
        &self,
        waiter: &Waiter,
        clients: &AttemptClients,
        challenges: ChallengeSender,
    ) -> NamespaceRequest {
        let mut request = self.request.clone();
        let parts = &mut request.parts;
        let (route, connection) = (parts.extensions.remove::<Route>(), clients.connection.clone());
        parts.extensions = waiter.extensions.clone();
        route.map(|route| parts.extensions.insert(route));
        parts.extensions.insert(challenges);
        parts.extensions.insert(ClientConnection::new(move || {
            connection.lock().as_ref().is_none_or(ClientConnection::is_open)
        }));
        let age = self.routing.runtime.now() - self.started_at;
        parts.headers.insert(OPERATION_AGE_HEADER, (age.as_millis() as u64).into());
        // If the receipt of an earlier attempt has expired, its fingerprint still protects this one.
        if self.history == OperationHistory::MayHaveApplied {
            parts.headers.insert(RETRY_COUNT_HEADER, u16::from(RETRIED_DEPTH_MAX).into());
        }
        request
    }

    fn create_token(
        &mut self,
        challenge: Challenge,
    ) -> (OperationToken, oneshot::Sender<ReportedProof>) {
        let Routing { runtime, cluster, .. } = &*self.routing;
        self.backup_nodes.extend(challenge.backup_node);
        if self.history == OperationHistory::New {
            self.history = OperationHistory::Refused;
        }
        let token = OperationToken {
            id: self.key.0,
            nonce: runtime.generate_u64(),
            entry_node: cluster.get_incarnation(),
            backup_node: challenge.backup_node,
            map_epoch: cluster.get_map().get_epoch(),
            format: ResponseFormat::Plain,
            depth: 0,
            is_purge: self.request.is_operation(Purge),
        };
        (token, challenge.answered)
    }

    fn end_attempt(
        &mut self,
        mut result: OperationResult,
        mut clients: AttemptClients,
        remote_owner: Option<Incarnation>,
        unpolled_deadlines: IdleDeadlines,
    ) -> AttemptEnd {
        let waiter = clients.waiter.as_ref();
        if is_final(&result) {
            self.backup_nodes.retain(|&node| Some(node) != remote_owner);
        } else if waiter
            .is_some_and(|w| w.format == ResponseFormat::Envelope && w.depth >= RETRIED_DEPTH_MAX)
        {
            forbid_retry(result.headers_mut());
        }
        let has_waiter = waiter.is_some();
        clients.send_result(&result);
        if is_final(&result) {
            return AttemptEnd::Finished(result);
        }
        if self.history == OperationHistory::Refused && result.status().is_server_error() {
            self.history = OperationHistory::MayHaveApplied;
        }
        let retry_at =
            self.routing.runtime.now() + Duration::from_secs(parse_retry_delay(&result).into());
        if has_waiter {
            self.expect_poll(retry_at);
        }
        AttemptEnd::Interrupted(match has_waiter {
            true => IdleDeadlines::new(retry_at, RETRY_TIMEOUT),
            false => unpolled_deadlines,
        })
    }
}

/// Returns the seconds of `Retry-After`, or 0.
fn parse_retry_delay(result: &OperationResult) -> u16 {
    let value = result.headers().get(header::RETRY_AFTER);
    value.and_then(|value| value.to_str().ok()?.parse().ok()).unwrap_or(0)
}

/// Keeps only what an attempt needs, and so not the ticket. The
/// result is wrapped in an envelope, so it must not be compressed.
fn copy_request(request: &NamespaceRequest) -> NamespaceRequest {
    let (mut parts, ()) = http::Request::new(()).into_parts();
    (parts.method, parts.uri) = (request.parts.method.clone(), request.parts.uri.clone());
    for name in FORWARDED_REQUEST_HEADERS.iter().filter(|&name| name != header::ACCEPT_ENCODING) {
        for value in request.parts.headers.get_all(name) {
            parts.headers.append(name, value.clone());
        }
    }
    request.parts.extensions.get::<Route>().map(|route| parts.extensions.insert(route.clone()));
    request
        .parts
        .extensions
        .get::<BodyBudget>()
        .map(|budget| parts.extensions.insert(budget.clone()));
    if let Some(reservation) = request.parts.extensions.get::<BodyReservation>() {
        parts.extensions.insert(reservation.clone());
    }
    NamespaceRequest { parts, body: request.body.clone(), name: request.name.clone(), ..*request }
}
