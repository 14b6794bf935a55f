//! The operations that a node holds, and the results of its finished ones.

use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::AtomicBool;

use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use coldtier_engine::NamespaceName;
use http::StatusCode;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};

use super::key_limit::KeyLimit;
use crate::api::{ApiError, ErrorKind, SNAPSHOT_VERSION_HEADER, is_retry_forbidden};
use crate::routing::forward::ResponseFormat;

/// The oldest results are dropped above this size. A poll for one of them has an unknown outcome.
const RESULT_BYTES_MAX: usize = 16 << 20;
const RESULT_OVERHEAD_BYTES: usize = 512;

/// An operation without an attempt takes about 14 KB beside its body.
const OPERATION_COUNT_MAX: usize = 16_384;

/// An attempt takes about 70 KB, and a connection if it is forwarded.
const UNPOLLED_ATTEMPT_COUNT_MAX: usize = 1024;

pub(super) type OperationKey = (u128, NamespaceName);

/// The final response of a write.
pub(super) type OperationResult = http::Response<Bytes>;

/// A request that waits for the next challenge or the result: the write itself, or a poll.
pub(super) struct Waiter {
    /// Its connection, ticket and permissions.
    pub(super) extensions: http::Extensions,
    pub(super) location_prefix: String,
    pub(super) format: ResponseFormat,
    /// See [`super::token::OperationToken`]. Both are 0 for the write itself.
    pub(super) nonce: u64,
    pub(super) depth: u8,
    pub(super) reply: oneshot::Sender<Response>,
}

pub(super) enum OperationEvent {
    Poll(Waiter),
    /// An attempt from another node has ended the operation.
    Finish(OperationResult),
    /// Another node has challenged the client, so its attempt may apply.
    ForeignAttempt,
    /// The backup node has refused the body, so the running attempt must not challenge its client.
    BackupRefusal,
    /// The entry node no longer needs this node's copy of the body.
    Release,
}

/// The operations of a node.
#[derive(Default)]
pub(crate) struct OperationTable {
    state: Mutex<TableState>,
    pub(super) operation_limit: KeyLimit<OPERATION_COUNT_MAX>,
    /// The attempts that await a poll, and that a write has started.
    pub(super) first_attempt_limit: KeyLimit<UNPOLLED_ATTEMPT_COUNT_MAX>,
    /// Those that a poll has started. A client that never polls cannot take them.
    pub(super) later_attempt_limit: KeyLimit<UNPOLLED_ATTEMPT_COUNT_MAX>,
    /// Includes the relayed polls of purges.
    pub(super) running_attempt_count: watch::Sender<usize>,
    /// The node is about to close its port, which the polls need.
    pub(super) is_closing: AtomicBool,
}

#[derive(Default)]
struct TableState {
    tasks: BTreeMap<OperationKey, mpsc::UnboundedSender<OperationEvent>>,
    results: BTreeMap<OperationKey, OperationResult>,
    /// The keys of `results`, oldest first.
    result_keys: VecDeque<OperationKey>,
    result_bytes: usize,
}

pub(super) fn create_limit_error() -> Response {
    let message = "the node is overloaded: too many writes of the API key await their poll";
    ApiError::new(ErrorKind::Overloaded, message).into_response()
}

/// Reports whether a client would not repeat the request that gets `result`.
pub(super) fn is_final(result: &OperationResult) -> bool {
    let status = result.status();
    let is_transient = status.is_server_error()
        || [StatusCode::REQUEST_TIMEOUT, StatusCode::CONFLICT, StatusCode::TOO_MANY_REQUESTS]
            .contains(&status);
    !is_transient || is_retry_forbidden(result.headers())
}

fn count_result_bytes(result: &OperationResult) -> usize {
    result.body().len() + RESULT_OVERHEAD_BYTES
}

impl OperationTable {
    /// Returns the events for the task of a new operation, or `None` if `key` is known.
    pub(super) fn add_operation(
        &self,
        key: &OperationKey,
    ) -> Option<mpsc::UnboundedReceiver<OperationEvent>> {
        let state = &mut *self.state.lock();
        (!state.tasks.contains_key(key) && !state.results.contains_key(key)).then(|| {
            let (sender, receiver) = mpsc::unbounded_channel();
            state.tasks.insert(key.clone(), sender);
            receiver
        })
    }

    /// Drops `event` unless the operation has a task.
    pub(super) fn send_event(&self, key: &OperationKey, event: OperationEvent) {
        let sender = self.state.lock().tasks.get(key).cloned();
        drop(sender.map(|sender| sender.send(event)));
    }

    pub(super) fn has_task(&self, key: &OperationKey) -> bool {
        self.state.lock().tasks.contains_key(key)
    }

    pub(super) fn get_result(&self, key: &OperationKey) -> Option<OperationResult> {
        self.state.lock().results.get(key).cloned()
    }

    pub(super) fn remove_operation(&self, key: &OperationKey, result: Option<&OperationResult>) {
        let state = &mut *self.state.lock();
        state.tasks.remove(key);
        let Some(result) = result else { return };
        // A forwarded response shares the read buffer of its connection.
        let body = Bytes::copy_from_slice(result.body());
        let copy = create_result(result.status(), body, parse_header_version(result));
        state.result_bytes += count_result_bytes(&copy);
        state.results.insert(key.clone(), copy);
        state.result_keys.push_back(key.clone());
        while state.result_bytes > RESULT_BYTES_MAX
            && let Some(oldest) = state.result_keys.pop_front()
        {
            state.result_bytes -=
                state.results.remove(&oldest).as_ref().map_or(0, count_result_bytes);
        }
    }
}

/// Returns the snapshot version of a `result` whose body has no field for it.
pub(super) fn parse_header_version(result: &OperationResult) -> Option<u64> {
    result.headers().get(SNAPSHOT_VERSION_HEADER)?.to_str().ok()?.parse().ok()
}

/// Returns the result with a JSON `body`. A repeated poll would get the same.
pub(super) fn create_result(
    status: StatusCode,
    body: Bytes,
    header_version: Option<u64>,
) -> OperationResult {
    let mut result = http::Response::new(body);
    result.headers_mut().extend(header_version.map(|v| (SNAPSHOT_VERSION_HEADER, v.into())));
    *result.status_mut() = status;
    let content_type = http::HeaderValue::from_static("application/json");
    result.headers_mut().insert(http::header::CONTENT_TYPE, content_type);
    crate::api::forbid_retry(result.headers_mut());
    result
}
