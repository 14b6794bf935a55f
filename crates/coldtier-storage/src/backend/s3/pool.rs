//! Pooled connections, which are all discarded when one of them appears dead.
//!
//! A firewall that loses its state resets no connection. Each retry would take the next dead one.

use std::collections::VecDeque;
use std::fmt;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{Either, select};
use http::{HeaderValue, Uri, header};
use hyper::body::{Body, Frame, Incoming};
use object_store::client::HttpRequest;
use parking_lot::Mutex;
use scopeguard::ScopeGuard;
use tokio::sync::oneshot;
use tokio::time::Instant;
use tower::{BoxError, ServiceExt};

use super::connector::Connector;
use super::http_connection::HttpConnection;
use super::request_body::ProgressBody;
use super::spares::SpareSlots;

/// Frees the connections of a past burst on stores that never close one.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(300);
/// The interval at which those, and the ones that the store has closed, are removed.
const CLEANUP_INTERVAL: Duration = Duration::from_secs(10);
/// A request that is abandoned after this time without a response discards the pool. It is just
/// below the shortest timeout.
const UNANSWERED_DURATION_MIN: Duration = Duration::from_millis(900);
/// Bounds the handshakes with a store that is merely slow.
const DISCARD_INTERVAL_MIN: Duration = Duration::from_secs(5);

pub(super) enum SendError {
    /// No byte of the request was written.
    Connect(BoxError),
    Http(hyper::Error),
}

pub(super) struct ConnectionPool {
    connector: Connector,
    spares: SpareSlots,
    max_idle_connections: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// With the time of their release, the most recent last.
    idle: VecDeque<(HttpConnection, Instant)>,
    /// The requests that are connecting, and would take a released connection instead.
    waiters: VecDeque<oneshot::Sender<HttpConnection>>,
    discarded_at: Option<Instant>,
}

/// The body of a response. Its connection returns to the pool at its end, and closes otherwise.
pub(super) struct PooledBody {
    body: Incoming,
    connection: Option<HttpConnection>,
    pool: Arc<ConnectionPool>,
    sent_at: Instant,
}

impl fmt::Debug for ConnectionPool {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ConnectionPool")
    }
}

impl ConnectionPool {
    pub(super) fn start(
        connector: Connector,
        spares: SpareSlots,
        max_idle_connections: usize,
    ) -> Arc<Self> {
        let pool =
            Arc::new(Self { connector, spares, max_idle_connections, state: Mutex::default() });
        tokio::spawn(remove_unused_connections(Arc::downgrade(&pool)));
        pool
    }

    /// Sends `request`. It is resent only if no byte of it has been written.
    pub(super) async fn send_request(
        self: &Arc<Self>,
        request: HttpRequest,
    ) -> Result<http::Response<PooledBody>, SendError> {
        let mut request = request.map(ProgressBody::new);
        let target = request.uri().path_and_query().cloned().map(Uri::from).unwrap_or_default();
        let endpoint = std::mem::replace(request.uri_mut(), target);
        if let header::Entry::Vacant(entry) = request.headers_mut().entry(header::HOST) {
            let host = HeaderValue::from_str(endpoint.authority().map_or("", |host| host.as_str()));
            entry.insert(host.map_err(|error| SendError::Connect(error.into()))?);
        }
        let sent_at = Instant::now();
        let guard = scopeguard::guard((), |()| {
            if sent_at.elapsed() >= UNANSWERED_DURATION_MIN {
                self.discard_connections();
            }
        });
        loop {
            let (mut connection, is_reused) =
                self.acquire_connection(&endpoint).await.map_err(SendError::Connect)?;
            let mut response = pin!(connection.sender.try_send_request(request));
            let result = poll_fn(|context| {
                connection.drive_poll(context, |context| response.as_mut().poll(context))
            });
            let mut error = match result.await {
                Ok(response) => {
                    ScopeGuard::into_inner(guard);
                    return Ok(
                        response.map(|body| PooledBody::new(body, connection, self, sent_at))
                    );
                }
                Err(error) => error,
            };
            let unsent = error.take_message().filter(|_| is_reused);
            request = unsent.ok_or_else(|| SendError::Http(error.into_error()))?;
        }
    }

    /// Returns a connection, and whether it comes from the pool.
    async fn acquire_connection(
        self: &Arc<Self>,
        endpoint: &Uri,
    ) -> Result<(HttpConnection, bool), BoxError> {
        let released = loop {
            let mut state = self.state.lock();
            let Some((mut connection, _)) = state.idle.pop_back() else {
                let (sender, receiver) = oneshot::channel();
                while state.waiters.pop_front_if(|waiter| waiter.is_closed()).is_some() {}
                state.waiters.push_back(sender);
                break receiver;
            };
            drop(state);
            if connection.check_idle() {
                return Ok((connection, true));
            }
        };
        let (stream, started_at) =
            (self.connector.clone().oneshot(endpoint.clone()), Instant::now());
        let connect = async move { Ok::<_, BoxError>(HttpConnection::open(stream.await?).await?) };
        match select(connect.boxed(), released).await {
            Either::Left((connection, _)) => Ok((connection?, false)),
            Either::Right((Err(_), connect)) => Ok((connect.await?, false)),
            Either::Right((Ok(connection), connect)) => {
                let pool = self.clone();
                tokio::spawn(async move {
                    connect.await.map(|connection| pool.release_connection(connection, started_at))
                });
                Ok((connection, true))
            }
        }
    }

    /// Keeps `connection`, unless the pool was discarded after `acquired_at`.
    fn release_connection(&self, mut connection: HttpConnection, acquired_at: Instant) {
        if !connection.check_idle() {
            return;
        }
        let mut state = self.state.lock();
        if state.discarded_at.is_some_and(|time| time > acquired_at) {
            return;
        }
        while let Some(waiter) = state.waiters.pop_front() {
            let Err(returned) = waiter.send(connection) else { return };
            connection = returned;
        }
        if state.idle.len() < self.max_idle_connections {
            state.idle.push_back((connection, Instant::now()));
        }
    }

    /// Requests in flight keep their connections.
    fn discard_connections(&self) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if state.discarded_at.is_none_or(|time| now - time >= DISCARD_INTERVAL_MIN) {
            self.spares.discard_connections();
            (state.idle, state.discarded_at) = (VecDeque::new(), Some(now));
        }
    }
}

async fn remove_unused_connections(pool: Weak<ConnectionPool>) {
    loop {
        tokio::time::sleep(CLEANUP_INTERVAL).await;
        let Some(pool) = pool.upgrade() else { return };
        pool.state.lock().idle.retain_mut(|(connection, released_at)| {
            released_at.elapsed() < IDLE_CONNECTION_TIMEOUT && connection.check_idle()
        });
    }
}

impl PooledBody {
    fn new(
        body: Incoming,
        connection: HttpConnection,
        pool: &Arc<ConnectionPool>,
        sent_at: Instant,
    ) -> Self {
        let mut pooled = Self { body, connection: Some(connection), pool: pool.clone(), sent_at };
        // An empty body may never be polled.
        if pooled.body.is_end_stream() {
            pooled.release_connection();
        }
        pooled
    }

    fn release_connection(&mut self) {
        if let Some(connection) = self.connection.take() {
            self.pool.release_connection(connection, self.sent_at);
        }
    }
}

impl Body for PooledBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let Self { body, connection: Some(connection), .. } = &mut *self else {
            return Poll::Ready(None);
        };
        let frame =
            connection.drive_poll(context, |context| Pin::new(&mut *body).poll_frame(context));
        if matches!(frame, Poll::Ready(None)) {
            self.release_connection();
        }
        frame
    }
}
