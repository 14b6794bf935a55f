//! Holds the responses that are too large for a channel, until their requesters fetch them.

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use coldtier_runtime::Runtime;
use http::{Request, Response};
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// A response's path is this prefix and its token, which only its requester knows.
const PATH_PREFIX: &str = "/internal/responses/";

/// Covers a new connection with a lost packet. Only a requester that has stalled takes longer.
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

/// A response, and the sender whose drop ends its [`DeferredResponses::hold_response`].
type Entry = (Response<Bytes>, oneshot::Sender<()>);

pub(in crate::net) struct DeferredResponses {
    runtime: Runtime,
    entries: Mutex<HashMap<u128, Entry>>,
}

pub(super) fn create_fetch_request(token: u128) -> Request<Bytes> {
    let request = Request::get(format!("{PATH_PREFIX}{token:x}"));
    request.body(Bytes::new()).expect("hex digits are a valid path")
}

impl DeferredResponses {
    pub(in crate::net) fn new(runtime: Runtime) -> Self {
        Self { runtime, entries: Mutex::default() }
    }

    /// Removes the response with `path`.
    pub(in crate::net) fn take_response(&self, path: &str) -> Option<Response<Bytes>> {
        let token = u128::from_str_radix(path.strip_prefix(PATH_PREFIX)?, 16).ok()?;
        Some(self.entries.lock().remove(&token)?.0)
    }

    /// Passes the token of `response` to `send_token`, and waits until the response is taken.
    pub(super) async fn hold_response(
        &self,
        response: Response<Bytes>,
        send_token: impl FnOnce(u128),
    ) {
        let (token, (sender, receiver)) = (self.runtime.generate_u128(), oneshot::channel());
        self.entries.lock().insert(token, (response, sender));
        scopeguard::defer! { self.entries.lock().remove(&token); }
        send_token(token);
        let _ = tokio::time::timeout(FETCH_TIMEOUT, receiver).await;
    }
}
