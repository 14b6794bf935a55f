//! Pooled connections, which are discarded when one of them appears dead.
//!
//! A firewall that loses its state resets no connection. Each retry would take the next dead one.
//! On a full link requests time out too, and new connections would add to its load. So the pool keeps
//! those that have been alive since the opening of one that still responds.

use std::collections::VecDeque;
use std::fmt;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use http::{HeaderValue, Uri, header};
use hyper::body::{Body, Frame, Incoming};
use object_store::client::HttpRequest;
use parking_lot::Mutex;
use scopeguard::ScopeGuard;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};
use tower::{BoxError, ServiceExt};

use super::connector::{CONNECT_TIMEOUT, Connector};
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
/// A response shows a connection to be alive only if it came well after the unanswered request.
const RESPONSE_AGE_MAX: Duration = Duration::from_millis(800);
/// Bounds the handshakes with a store that is merely slow.
const DISCARD_INTERVAL_MIN: Duration = Duration::from_secs(5);
/// The connects of a pool, with their TLS handshakes. The connector has a lower limit for TCP.
const CONNECT_COUNT_MAX: usize = 32;
/// Once a request has waited this long, the newest gets the next connection. The oldest would time
/// out before its response, which closes the connection. See `journal/store-congestion.md`.
const BACKLOG_DURATION_MIN: Duration = Duration::from_millis(250);

/// A connection, and whether it has been used before.
type Acquisition = Result<(HttpConnection, bool), BoxError>;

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
    /// The requests without a connection, with the time of their arrival.
    waiters: VecDeque<(oneshot::Sender<Acquisition>, Instant)>,
    connect_count: usize,
    checked_at: Option<Instant>,
    discarded_at: Option<Instant>,
    /// For the oldest connections: when each was opened, and when it last had a response. Both ascend,
    /// since a later response on an older connection replaces an entry.
    responses: VecDeque<(Instant, Instant)>,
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
                    self.state.lock().record_response(connection.opened_at, Instant::now());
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

    async fn acquire_connection(self: &Arc<Self>, endpoint: &Uri) -> Acquisition {
        let receiver = loop {
            let mut state = self.state.lock();
            let Some((mut connection, _)) = state.idle.pop_back() else {
                let (sender, receiver) = oneshot::channel();
                state.waiters.push_back((sender, Instant::now()));
                self.start_connect(&mut state, endpoint);
                break receiver;
            };
            drop(state);
            if connection.check_idle() {
                return Ok((connection, true));
            }
        };
        timeout(CONNECT_TIMEOUT, receiver).await??
    }

    /// Starts a connect if a waiter has none. It outlives the waiter, and serves whichever is next.
    fn start_connect(self: &Arc<Self>, state: &mut State, endpoint: &Uri) {
        state.waiters.retain(|(waiter, _)| !waiter.is_closed());
        if state.connect_count >= state.waiters.len().min(CONNECT_COUNT_MAX) {
            return;
        }
        state.connect_count += 1;
        let (pool, endpoint) = (self.clone(), endpoint.clone());
        tokio::spawn(async move {
            let connect = async {
                let stream = pool.connector.clone().oneshot(endpoint.clone()).await?;
                Ok((HttpConnection::open(stream).await?, false))
            };
            let result = connect.await;
            let mut state = pool.state.lock();
            state.connect_count -= 1;
            pool.deliver_result(&mut state, result);
            pool.start_connect(&mut state, &endpoint);
        });
    }

    /// Keeps `connection`, unless the pool was discarded after `acquired_at`.
    fn release_connection(&self, mut connection: HttpConnection, acquired_at: Instant) {
        if !connection.check_idle() {
            return;
        }
        let mut state = self.state.lock();
        if state.discarded_at.is_none_or(|time| time <= acquired_at) {
            self.deliver_result(&mut state, Ok((connection, true)));
        }
    }

    /// Gives `result` to a waiter, or keeps its connection.
    fn deliver_result(&self, state: &mut State, mut result: Acquisition) {
        while let Some((_, queued_at)) = state.waiters.front() {
            let waiter = match result.is_ok() && queued_at.elapsed() > BACKLOG_DURATION_MIN {
                true => state.waiters.pop_back(),
                false => state.waiters.pop_front(),
            };
            let Some((waiter, _)) = waiter else { break };
            let Err(returned) = waiter.send(result) else { return };
            result = returned;
        }
        if let Ok((connection, _)) = result
            && state.idle.len() < self.max_idle_connections
        {
            state.idle.push_back((connection, Instant::now()));
        }
    }

    /// Requests in flight keep their connections.
    fn discard_connections(&self) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        if state.checked_at.is_some_and(|time| now - time < DISCARD_INTERVAL_MIN) {
            return;
        }
        let survivor = state.responses.iter().find(|&&(_, time)| now - time < RESPONSE_AGE_MAX);
        let alive_since = survivor.map(|&(opened_at, _)| opened_at);
        self.spares.discard_connections(alive_since.unwrap_or(now));
        state.idle.retain(|&(_, released_at)| alive_since.is_some_and(|time| released_at >= time));
        state.checked_at = Some(now);
        if alive_since.is_none() {
            state.discarded_at = Some(now);
        }
    }
}

impl State {
    fn record_response(&mut self, opened_at: Instant, now: Instant) {
        let responses = &mut self.responses;
        while responses.pop_back_if(|&mut (other, _)| other >= opened_at).is_some() {}
        while responses.pop_front_if(|&mut (_, time)| now - time >= RESPONSE_AGE_MAX).is_some() {}
        responses.push_back((opened_at, now));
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

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use futures::future::join_all;
    use tokio::net::{TcpListener, TcpStream};
    use tokio::time::sleep;
    use tower::service_fn;

    use super::super::connector::Connection;
    use super::*;

    #[tokio::test]
    async fn slow_connects_outlive_their_requests_and_serve_the_newest_ones() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut streams = Vec::new();
        for _ in 0..4 * CONNECT_COUNT_MAX {
            let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            streams.push((stream, listener.accept().await.unwrap()));
        }
        let (streams, _accepted): (Vec<_>, Vec<_>) = streams.into_iter().unzip();
        let (streams, connect_count) =
            (Arc::new(Mutex::new(streams)), Arc::<AtomicUsize>::default());
        let counter = connect_count.clone();
        let connector = Connector::new(service_fn(move |_| {
            counter.fetch_add(1, Ordering::Relaxed);
            let stream = streams.lock().pop().unwrap();
            async move {
                sleep(Duration::from_millis(1500)).await;
                Ok(Connection::Http(hyper_util::rt::TokioIo::new(stream)))
            }
        }));
        tokio::time::pause();
        let pool = ConnectionPool::start(connector, SpareSlots::default(), 0);
        // For 4 s, 200 requests a second wait up to 1 s each.
        let acquire = async |index| {
            sleep(Duration::from_millis(5) * index).await;
            let (started_at, endpoint) = (Instant::now(), Uri::default());
            let result = timeout(Duration::from_secs(1), pool.acquire_connection(&endpoint)).await;
            result.is_ok() && started_at.elapsed() < BACKLOG_DURATION_MIN
        };
        let prompt_count = join_all((0..800).map(acquire)).await.iter().filter(|&&x| x).count();
        assert_eq!(prompt_count, 2 * CONNECT_COUNT_MAX);
        assert_eq!(connect_count.load(Ordering::Relaxed), 4 * CONNECT_COUNT_MAX);
    }
}
