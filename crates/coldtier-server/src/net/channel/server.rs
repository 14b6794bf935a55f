//! Answers the requests of a channel, each in its own task.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::body::to_bytes;
use axum::response::Response;
use bytes::{BufMut, Bytes};
use http::Request;
use parking_lot::Mutex;
use scopeguard::ScopeGuard;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, watch};
use tokio::task::AbortHandle;

use super::connection::{FrameReader, Outbox, read_expected_bytes};
use super::deferred::DeferredResponses;
use super::frame::{
    FrameKind, Message, REQUEST_BYTES_MAX, RESPONSE_BYTES_MAX, create_protocol_error,
    decode_request,
};
use super::{UPGRADE_REQUEST, UPGRADE_RESPONSE};

/// A live peer closes an idle channel much earlier.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// The stage of a listener's shutdown.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::net) enum ListenerPhase {
    Open,
    /// Senders are asked to leave their connections.
    Draining,
    /// A connection closes when it has no request.
    Closed,
}

struct Channel {
    outbox: Outbox,
    deferred_responses: Arc<DeferredResponses>,
    /// By request number.
    tasks: Mutex<BTreeMap<u64, AbortHandle>>,
    last_task_ended: Notify,
    has_new_frame: AtomicBool,
}

/// Serves `stream` from its upgrade on. An error of `handle_request` closes it.
pub(in crate::net) async fn serve_channel<F: Future<Output = Response> + Send + 'static>(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    mut phase: watch::Receiver<ListenerPhase>,
    deferred_responses: Arc<DeferredResponses>,
    handle_request: impl Fn(Request<Bytes>) -> io::Result<F>,
) -> io::Result<()> {
    read_expected_bytes(&mut stream, UPGRADE_REQUEST).await?;
    stream.write_all(UPGRADE_RESPONSE).await?;
    stream.flush().await?;
    let channel = Arc::new(Channel {
        outbox: Outbox::default(),
        deferred_responses,
        tasks: Mutex::default(),
        last_task_ended: Notify::new(),
        has_new_frame: AtomicBool::new(false),
    });
    scopeguard::defer! {
        let tasks = std::mem::take(&mut *channel.tasks.lock());
        tasks.values().for_each(AbortHandle::abort);
    }
    let shut_down = async {
        let _ = phase.wait_for(|&phase| phase >= ListenerPhase::Draining).await;
        channel.outbox.push_empty_frame(FrameKind::Closure, 0);
        let _ = phase.wait_for(|&phase| phase == ListenerPhase::Closed).await;
        while !channel.tasks.lock().is_empty() {
            channel.last_task_ended.notified().await;
        }
        channel.outbox.wait_until_empty().await;
    };
    let (reader, writer) = tokio::io::split(stream);
    tokio::select! {
        biased;
        Err(error) = channel.read_requests(reader, handle_request) => Err(error),
        Err(error) = channel.outbox.write_frames(writer) => Err(error),
        () = shut_down => Ok(()),
        () = channel.wait_until_idle() => Ok(()),
    }
}

impl Channel {
    async fn read_requests<F: Future<Output = Response> + Send + 'static>(
        self: &Arc<Self>,
        stream: impl AsyncRead + Unpin,
        handle_request: impl Fn(Request<Bytes>) -> io::Result<F>,
    ) -> io::Result<Infallible> {
        let mut reader = FrameReader::new(stream, REQUEST_BYTES_MAX);
        loop {
            if self.outbox.has_backlog() {
                self.outbox.wait_until_empty().await;
            }
            let frame = reader.read_frame().await?;
            let number = frame.request_number;
            self.has_new_frame.store(true, Ordering::Relaxed);
            match frame.kind {
                FrameKind::Request => {
                    let response = handle_request(decode_request(frame.payload)?)?;
                    // The lock keeps the task from removing its entry before that exists.
                    let mut tasks = self.tasks.lock();
                    let task = tokio::spawn(self.clone().send_response(number, response));
                    tasks.insert(number, task.abort_handle());
                }
                FrameKind::Cancellation => drop(self.remove_task(number).map(|task| task.abort())),
                FrameKind::Ping => self.outbox.push_empty_frame(FrameKind::Pong, 0),
                kind => return Err(create_protocol_error(format_args!("unexpected {kind:?}"))),
            }
        }
    }

    async fn send_response(self: Arc<Self>, number: u64, response: impl Future<Output = Response>) {
        let panic_guard = scopeguard::guard((), |()| {
            if self.remove_task(number).is_some() {
                self.outbox.push_empty_frame(FrameKind::Failure, number);
            }
        });
        let (parts, body) = response.await.into_parts();
        let body = to_bytes(body, usize::MAX).await.expect("a response is in memory");
        let message = Message::from_response(&parts, &body);
        if message.compute_length() <= RESPONSE_BYTES_MAX {
            self.outbox
                .push_frame(FrameKind::Response, number, |buffer| message.encode_fields(buffer));
        } else {
            let send_token = |token| {
                self.outbox
                    .push_frame(FrameKind::Deferral, number, |buffer| buffer.put_u128_le(token));
            };
            let response = http::Response::from_parts(parts, body);
            Box::pin(self.deferred_responses.hold_response(response, send_token)).await;
        }
        ScopeGuard::into_inner(panic_guard);
        self.remove_task(number);
    }

    fn remove_task(&self, number: u64) -> Option<AbortHandle> {
        let mut tasks = self.tasks.lock();
        let task = tasks.remove(&number);
        if tasks.is_empty() {
            self.last_task_ended.notify_one();
        }
        task
    }

    async fn wait_until_idle(&self) {
        loop {
            tokio::time::sleep(IDLE_TIMEOUT).await;
            if !self.has_new_frame.swap(false, Ordering::Relaxed) && self.tasks.lock().is_empty() {
                return;
            }
        }
    }
}
