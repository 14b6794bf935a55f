//! Confirms a write's client through any proxy, if the client sends `Prefer: respond-async`.
//!
//! The owner's challenge becomes a 202 with a nonce in its `Location`, and the client's poll of that
//! URL is the answer. So a request that a proxy delivers late, or twice, never applies.
//!
//! The SDKs repeat a failed poll, but not the write. So before a 202, two nodes hold the body: the
//! entry node, and the owner or else its successor. Any node relays a poll to the first of them that
//! answers. A poll that finds no attempt running starts one under the same commit id, whose receipt
//! prevents a second application. Each further challenge is another 202, or a redirect.
//!
//! Nothing obliges a client to poll, so operations have a limit with a share for each API key. So do the
//! attempts that await a poll: beyond it, an attempt ends with its 202, and the poll starts another.

mod key_limit;
mod table;
mod task;
mod token;

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::response::{IntoResponse, Response};
use coldtier_cluster::{Incarnation, Member};
use coldtier_engine::NamespaceName;
use coldtier_index::format::FormatVersion;
use futures::FutureExt;
use http::StatusCode;
use tokio::sync::oneshot;

pub(crate) use self::table::OperationTable;
use self::table::{
    OperationEvent, OperationKey, Waiter, create_limit_error, create_result, is_final,
};
use self::task::{OperationHistory, OperationTask, buffer_response};
use self::token::{
    OperationToken, encode_result, format_location_prefix, needs_error_envelope, parse_preferences,
    wrap_last_error,
};
use super::compute_staging_time;
use crate::api::{
    ApiError, ErrorKind, FINGERPRINTS_HEADER, NamespaceOperation, WriteAttempt, parse_retry_count,
    select_fingerprints,
};
use crate::routing::forward::{
    ForwardHeader, ForwardOutcome, OperationRole, ResponseFormat, create_refusal,
};
use crate::routing::{FIRST_MAP_TIMEOUT, NamespaceRequest, Routing};

/// The longest wait for a second holder of a body, plus a tenth of its staging time.
const BACKUP_TIMEOUT: Duration = Duration::from_millis(500);

/// The answer of a backup node that has too many operations of the API key.
const LIMIT_STATUS: StatusCode = StatusCode::INSUFFICIENT_STORAGE;

/// The wait of a poll for the map of its token.
const MAP_REFRESH_TIMEOUT: Duration = Duration::from_secs(1);

/// Paces a client whose poll returns to a node that is closing its port.
const REPEATED_POLL_DELAY: Duration = Duration::from_secs(1);

impl Routing {
    /// Serves a request that has the permission to write.
    pub(in crate::routing) async fn serve_write(
        self: &Arc<Self>,
        request: NamespaceRequest,
        header: Option<ForwardHeader>,
    ) -> Response {
        if request.is_operation(NamespaceOperation::PollWrite) {
            let response =
                self.route_poll(&request, header.is_some()).boxed().await.into_response();
            let headers = &request.parts.headers;
            return match needs_error_envelope(headers) {
                true => wrap_last_error(buffer_response(response).await, headers),
                false => response,
            };
        }
        let Some(header) = header else {
            let attempt = WriteAttempt::from_headers(&request.parts.headers);
            return attempt.qualify_refusal(self.serve_client_write(request).await);
        };
        match header.operation {
            Some(OperationRole::EntryNode(format)) => self.start_operation(request, format).await,
            Some(OperationRole::BackupNode(id)) if self.may_hold_operation(id, &request) => {
                self.hold_operation(id, &request);
                StatusCode::OK.into_response()
            }
            Some(OperationRole::BackupNode(_)) => LIMIT_STATUS.into_response(),
            None => match header.write.filter(|write| write.is_polled) {
                Some(write) if !self.may_hold_operation(write.commit_id, &request) => {
                    create_limit_error()
                }
                _ => self.serve_forwarded_write(request, header).boxed().await,
            },
        }
    }

    async fn serve_client_write(self: &Arc<Self>, mut request: NamespaceRequest) -> Response {
        request.parts.headers.remove(FINGERPRINTS_HEADER);
        let mut format = parse_preferences(&request).filter(|_| request.is_confirmed_write());
        if format.is_some() {
            if !self.cluster.refresh_map(1, self.runtime.now() + FIRST_MAP_TIMEOUT).boxed().await {
                return create_refusal_error("this node has not read the routing map yet");
            }
            // A member that reads only earlier versions lacks the route of the polls, or that format.
            // It would also close its port while it relays the poll of a purge.
            let required_version = match format {
                _ if request.is_operation(NamespaceOperation::Purge) => FormatVersion::V5,
                Some(ResponseFormat::SingleEnvelope) => FormatVersion::V5,
                _ => FormatVersion::V4,
            };
            let version = self.cluster.get_map().get_format_version();
            format = format.filter(|_| version >= required_version.get_number());
            // An owner that reads only earlier versions records the body of every operation, and no id.
            if format.is_some() && version >= FormatVersion::V5.get_number() {
                let headers = &mut request.parts.headers;
                headers.extend(select_fingerprints(headers).map(|v| (FINGERPRINTS_HEADER, v)));
            }
        }
        match format {
            None => self
                .route_write(request, self.runtime.generate_u128())
                .boxed()
                .await
                .into_response(),
            Some(format) if self.operations.is_closing.load(Ordering::Relaxed) => {
                self.delegate_operation(&request, format).boxed().await
            }
            Some(format) => self.start_operation(request, format).await,
        }
    }

    async fn start_operation(
        self: &Arc<Self>,
        request: NamespaceRequest,
        format: ResponseFormat,
    ) -> Response {
        let key = (self.runtime.generate_u128(), request.name.clone());
        let api_key = request.get_ticket().get_holder().api_key;
        let Some(permit) = self.operations.operation_limit.acquire_permit(api_key) else {
            return create_limit_error();
        };
        OperationTask::start(self, key.0, &request, OperationHistory::New, permit);
        let response = self.wait_for_operation(&key, &request, format, 0, 0).await;
        response.unwrap_or_else(|| create_refusal_error("its task has stopped"))
    }

    /// Makes the owner the entry node of a write, since this one closes its port before the poll.
    async fn delegate_operation(
        &self,
        request: &NamespaceRequest,
        format: ResponseFormat,
    ) -> Response {
        let map = self.cluster.get_map();
        let owner = map.get_slot(request.key_slot).owner.and_then(|owner| map.find_member(owner));
        if let Some(owner) = owner.filter(|owner| !owner.is_draining)
            && let Some(response) =
                self.ask_peer(request, owner, Some(OperationRole::EntryNode(format))).await
        {
            return response;
        }
        create_refusal_error("this node is shutting down")
    }

    /// Returns `None` if `peer` refuses `request`, or fails before it answers.
    async fn ask_peer(
        &self,
        request: &NamespaceRequest,
        peer: &Member,
        operation: Option<OperationRole>,
    ) -> Option<Response> {
        let header = ForwardHeader { operation, ..ForwardHeader::default() };
        tokio::select! {
            biased;
            outcome = self.forward_request(request, peer, header) => match outcome {
                ForwardOutcome::Answered(response) => Some(response),
                _ => None,
            },
            () = self.peers.wait_until_unavailable(peer) => None,
        }
    }

    /// Returns `None` if this node does not know the operation, or another poll has replaced this one.
    async fn wait_for_operation(
        &self,
        key: &OperationKey,
        request: &NamespaceRequest,
        format: ResponseFormat,
        nonce: u64,
        depth: u8,
    ) -> Option<Response> {
        let (reply, receiver) = oneshot::channel();
        let (extensions, location_prefix) =
            (request.parts.extensions.clone(), format_location_prefix(request));
        let waiter = Waiter { extensions, location_prefix, format, nonce, depth, reply };
        self.operations.send_event(key, OperationEvent::Poll(waiter));
        let get_result = || Some(encode_result(&self.operations.get_result(key)?, format, depth));
        receiver.await.ok().or_else(get_result)
    }

    async fn route_poll(
        &self,
        request: &NamespaceRequest,
        is_relayed: bool,
    ) -> Result<Response, ApiError> {
        let token = OperationToken::decode(&request.parts.uri)?;
        let key = &(token.id, request.name.clone());
        let poll_locally = async || {
            let OperationToken { format, nonce, depth, .. } = token;
            // A redirected client repeats its first poll, and so hides the tokens of other nodes.
            let may_hide_token = format == ResponseFormat::SingleEnvelope
                && parse_retry_count(&request.parts.headers) > Some(0);
            if token.entry_node != self.cluster.get_incarnation() || may_hide_token {
                self.operations.send_event(key, OperationEvent::ForeignAttempt);
            }
            let response = self.wait_for_operation(key, request, format, nonce, depth).await;
            let message = "another poll of this write has replaced this one";
            let is_replaced = response.is_none() && self.operations.has_task(key);
            response.or(is_replaced
                .then(|| ApiError::new(ErrorKind::UnknownOutcome, message).into_response()))
        };
        if !is_relayed {
            let deadline = self.runtime.now() + FIRST_MAP_TIMEOUT;
            let _ = self.runtime.run_until(deadline, self.cluster.wait_for_proof().boxed()).await;
            self.cluster
                .refresh_map(token.map_epoch, self.runtime.now() + MAP_REFRESH_TIMEOUT)
                .await;
            let map = self.cluster.get_map();
            for holder in [token.entry_node].into_iter().chain(token.backup_node) {
                let response = match map.find_member(holder) {
                    _ if holder == self.cluster.get_incarnation() => poll_locally().await,
                    Some(member) if token.is_purge => {
                        self.relay_purge_poll(request, member, token).await
                    }
                    Some(member) => self.ask_peer(request, member, None).await,
                    None => None,
                };
                if let Some(response) = response {
                    return Ok(response);
                }
            }
        }
        // A node keeps its operations when it rejoins with another incarnation.
        let message = "the outcome of the write is unknown: no reachable node holds its operation";
        let error = ApiError::new(ErrorKind::UnknownOutcome, message);
        match poll_locally().await {
            Some(response) => Ok(response),
            None if is_relayed => Ok(create_refusal(0, error)),
            None => Err(error),
        }
    }

    /// A purge waits until a member without an open port has left, which waits for its last request. So
    /// this node keeps its port open for such a poll, or else makes the client send it again.
    async fn relay_purge_poll(
        &self,
        request: &NamespaceRequest,
        holder: &Member,
        token: OperationToken,
    ) -> Option<Response> {
        let attempt_count = &self.operations.running_attempt_count;
        attempt_count.send_modify(|count| *count += 1);
        let count_guard =
            scopeguard::guard((), |()| attempt_count.send_modify(|count| *count -= 1));
        if !self.operations.is_closing.load(Ordering::Relaxed) {
            return self.ask_peer(request, holder, None).await;
        }
        drop(count_guard);
        self.runtime.sleep(REPEATED_POLL_DELAY).await;
        Some(token.create_challenge(token.format, token.depth, &format_location_prefix(request)))
    }

    /// Reports whether this node knows operation `id`, or the key of its `request` may have another.
    fn may_hold_operation(&self, id: u128, request: &NamespaceRequest) -> bool {
        let (operations, key) = (&self.operations, &(id, request.name.clone()));
        let api_key = request.get_ticket().get_holder().api_key;
        operations.operation_limit.acquire_permit(api_key).is_some()
            || operations.has_task(key)
            || operations.get_result(key).is_some()
    }

    /// Keeps `request`, which has passed [`Self::may_hold_operation`], for the polls that its entry
    /// node does not answer.
    pub(super) fn hold_operation(self: &Arc<Self>, id: u128, request: &NamespaceRequest) {
        let api_key = request.get_ticket().get_holder().api_key;
        let permit = self.operations.operation_limit.force_permit(api_key);
        OperationTask::start(self, id, request, OperationHistory::Backup, permit);
    }

    /// Sends the body of an operation that this node owns to another one, and returns that, since it
    /// may hold the body even after a timeout. The write then goes on: only a failure of this node
    /// before the poll would fail its call. The limit of that node ends the attempt.
    pub(super) async fn store_backup(
        &self,
        id: u128,
        request: &NamespaceRequest,
    ) -> Option<Incarnation> {
        let peer = self.cluster.find_backup_member(request.key_slot).await?;
        let deadline =
            self.runtime.now() + BACKUP_TIMEOUT + compute_staging_time(&request.body) / 10;
        let store = self.ask_peer(request, &peer, Some(OperationRole::BackupNode(id)));
        let response = self.runtime.run_until(deadline, store).await.ok().flatten();
        if response.is_some_and(|response| response.status() == LIMIT_STATUS) {
            self.operations.send_event(&(id, request.name.clone()), OperationEvent::BackupRefusal);
            return std::future::pending().await;
        }
        Some(peer.incarnation)
    }

    /// Returns the result of an operation that has applied. Its receipt may have expired.
    pub(super) fn find_success(&self, id: u128, name: &NamespaceName) -> Option<Response> {
        let result = self.operations.get_result(&(id, name.clone()))?;
        result.status().is_success().then(|| result.map(Into::into))
    }

    /// Replaces the held body of a forwarded operation by `response`, if that is final.
    pub(super) async fn record_operation_response(
        &self,
        id: u128,
        name: &NamespaceName,
        response: Response,
    ) -> Response {
        let result = buffer_response(response).await;
        if is_final(&result) {
            self.operations.send_event(&(id, name.clone()), OperationEvent::Finish(result.clone()));
        }
        result.map(Into::into)
    }

    /// Replaces the held body of an operation by the status and body of its `result`, or drops it.
    pub(in crate::routing) fn finish_operation(
        &self,
        id: u128,
        name: NamespaceName,
        result: Option<(u16, Vec<u8>)>,
        header_version: Option<u64>,
    ) {
        let result = result.and_then(|(status, body)| {
            Some(create_result(StatusCode::from_u16(status).ok()?, body.into(), header_version))
        });
        let event = result.map_or(OperationEvent::Release, OperationEvent::Finish);
        self.operations.send_event(&(id, name), event);
    }

    /// Delegates new operations from now on, and waits for the running attempts.
    pub(crate) async fn close_operations(&self) {
        self.operations.is_closing.store(true, Ordering::Relaxed);
        let mut attempt_count = self.operations.running_attempt_count.subscribe();
        drop(attempt_count.wait_for(|&count| count == 0).await);
    }
}

fn create_refusal_error(cause: &str) -> Response {
    ApiError::new(ErrorKind::Unavailable, format!("the write was refused: {cause}")).into_response()
}
