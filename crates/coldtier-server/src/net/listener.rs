//! Serves clients and peers on one port.
//!
//! The control thread accepts every connection and looks at its first bytes. It keeps those that
//! start with an authenticated membership message, so that request load cannot delay a heartbeat,
//! and passes the others to the request threads. With TLS it reads only the client's hello, so the
//! handshakes of clients run on the request threads too.
//!
//! The connections are bounded. Above three quarters of the limit, a new client connection serves
//! one request, so idle ones cannot fill it. From thirteen sixteenths on, it also displaces the
//! oldest unauthenticated one. The last eighth is reserved for membership messages.

mod classification;
mod early_refusal;
#[cfg(test)]
mod early_refusal_tests;
#[cfg(test)]
mod tests;
mod unauthenticated;
#[cfg(test)]
mod unauthenticated_tests;

use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::net::TcpStream as StdTcpStream;
use std::sync::{Arc, Weak};
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::response::Response;
use bytes::Bytes;
use coldtier_cluster::{CONTROL_PATH, ControlToken, SIGNATURE_HEADER};
use coldtier_runtime::{Runtime, TaskClass};
use futures::future::{Either, FutureExt, RemoteHandle};
use http::request::Parts;
use http::{HeaderValue, Request, header};
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::graceful::{GracefulShutdown, Watcher};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::{sleep, timeout};
use tokio_rustls::rustls::ServerConfig;
use tower::{Service, ServiceExt};

use crate::net::channel::{DeferredResponses, ListenerPhase, serve_channel};
use crate::net::connector::POOL_IDLE_TIMEOUT;
use crate::net::socket::{ClientConnection, ConnectionCounter, ProbedStream, Socket};
use classification::{ConnectionKind, PendingHandshake, classify_plain_connection};
pub(crate) use early_refusal::LoadShedder;
use early_refusal::{RefusingStream, ResponseCounter};
use unauthenticated::{Authentication, UnauthenticatedConnections};

/// Closes an authenticated connection without a request. It exceeds the idle timeouts of common
/// clients and load balancers, so that they close first.
const IDLE_TIMEOUT: Duration = Duration::from_secs(660);

/// The longest wait for the first bytes of a connection, and then for an authenticated request.
pub(crate) const AUTHENTICATION_TIMEOUT: Duration =
    POOL_IDLE_TIMEOUT.saturating_add(Duration::from_secs(2));

/// The newest unauthenticated connections are not displaced: a sixteenth of the limit, or this many.
const UNAUTHENTICATED_COUNT_MIN: usize = 16;

/// The longest wait for the first bytes of a connection while connections are scarce.
const FIRST_BYTES_TIMEOUT: Duration = Duration::from_secs(1);

/// The delay after a failed accept, or at the limit on connections.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// The time for the last accepted connections to deliver their first request.
const FIRST_REQUEST_GRACE_PERIOD: Duration = Duration::from_millis(250);

/// The longest wait at shutdown for clients to read the last responses. A request has its own
/// deadline before that.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(20);

/// A connection keeps its read buffer while it is idle, and the default limit is 408 KiB.
pub(crate) const CONNECTION_BUFFER_BYTES_MAX: usize = 64 << 10;

/// Answers the requests of clients and peers.
pub(crate) trait RequestService:
    Service<Request<Body>, Response = Response, Error = Infallible, Future: Send>
    + LoadShedder
    + Clone
    + Send
    + Sync
    + 'static
{
    /// Returns whether the sender of `request` knows the cluster's secret.
    fn is_peer_request(&self, request: &Parts) -> bool;

    /// Returns whether a TLS client that presents `token` may be a peer.
    fn accepts_control_token(&self, token: ControlToken) -> bool;

    /// Returns whether `request` has a valid API key, or the node requires none.
    fn has_api_key(&self, request: &Parts) -> bool;
}

/// What a new connection gets if it is a client's. It depends on the number of open ones.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ServiceLevel {
    KeepAlive,
    SingleRequest,
    Refusal,
}

/// A connection on its way from the control thread to the request threads.
struct ClientStream {
    socket: StdTcpStream,
    kind: ConnectionKind,
    handshake: Option<PendingHandshake>,
    counter: ConnectionCounter,
    level: ServiceLevel,
    authentication: Arc<Authentication>,
}

/// What the connections on the request threads share.
struct ConnectionServices<S> {
    router: S,
    /// Each request holds a receiver until it has a response.
    requests: watch::Sender<()>,
    phase: watch::Sender<ListenerPhase>,
    deferred_responses: Arc<DeferredResponses>,
}

/// A listening socket and its connections.
pub(crate) struct Listener<S> {
    accept_task: RemoteHandle<io::Result<()>>,
    client_streams: mpsc::UnboundedReceiver<ClientStream>,
    services: Arc<ConnectionServices<S>>,
    connections: GracefulShutdown,
}

impl<S: RequestService> Listener<S> {
    /// Starts to accept up to `connection_limit` connections on the nonblocking `socket`.
    pub(crate) fn start(
        socket: std::net::TcpListener,
        runtime: &Runtime,
        router: S,
        control_router: Router,
        tls: Option<Arc<ServerConfig>>,
        connection_limit: usize,
    ) -> Self {
        let (sender, client_streams) = mpsc::unbounded_channel();
        let accept = accept_connections(
            socket,
            (runtime.clone(), router.clone(), control_router),
            tls,
            sender,
            connection_limit,
        );
        Self {
            accept_task: runtime.spawn_scoped(TaskClass::Control, accept),
            client_streams,
            services: Arc::new(ConnectionServices {
                router,
                requests: watch::Sender::new(()),
                phase: watch::Sender::new(ListenerPhase::Open),
                deferred_responses: DeferredResponses::new(runtime.clone()).into(),
            }),
            connections: GracefulShutdown::new(),
        }
    }

    /// Serves client connections until `stop` completes.
    pub(crate) async fn serve_until(&mut self, stop: impl Future<Output = ()>) -> io::Result<()> {
        tokio::pin!(stop);
        loop {
            tokio::select! {
                biased;
                () = &mut stop => return Ok(()),
                result = &mut self.accept_task => return result,
                Some(stream) = self.client_streams.recv() => {
                    let watcher = self.connections.watcher();
                    tokio::spawn(serve_client(stream, self.services.clone(), watcher));
                }
            }
        }
    }

    /// Makes every later response close its connection. A busy client then never sends a request
    /// on a connection that is being closed.
    pub(crate) fn disable_keep_alive(&self) {
        self.services.phase.send_replace(ListenerPhase::Draining);
    }

    /// Closes the socket and waits for the requests in flight. Open control connections stay.
    pub(crate) async fn shut_down(self) {
        let Self { accept_task, mut client_streams, services, connections } = self;
        drop(accept_task);
        let serve_accepted = async {
            while let Some(stream) = client_streams.recv().await {
                tokio::spawn(serve_client(stream, services.clone(), connections.watcher()));
            }
        };
        let _ = timeout(FIRST_REQUEST_GRACE_PERIOD, serve_accepted).await;
        sleep(FIRST_REQUEST_GRACE_PERIOD).await;
        services.phase.send_replace(ListenerPhase::Closed);
        tokio::select! {
            biased;
            () = connections.shutdown() => {}
            () = services.requests.closed().then(|()| sleep(SHUTDOWN_TIMEOUT)) => {
                tracing::warn!("responses were still unread after {SHUTDOWN_TIMEOUT:?}");
            }
        }
    }
}

async fn accept_connections(
    socket: std::net::TcpListener,
    services: (Runtime, impl RequestService, Router),
    tls: Option<Arc<ServerConfig>>,
    client_streams: mpsc::UnboundedSender<ClientStream>,
    connection_limit: usize,
) -> io::Result<()> {
    let (socket, counter) = (TcpListener::from_std(socket)?, ConnectionCounter::default());
    let mut unauthenticated = UnauthenticatedConnections::default();
    let retained_count = (connection_limit / 16).max(UNAUTHENTICATED_COUNT_MIN);
    loop {
        while counter.count_connections() >= connection_limit {
            sleep(ACCEPT_RETRY_DELAY).await;
        }
        match socket.accept().await {
            Ok((stream, _)) => {
                if counter.count_connections() * 16 >= connection_limit * 13 {
                    unauthenticated.close_oldest_connection(retained_count);
                    // The count falls only when the task of that connection has run.
                    tokio::task::yield_now().await;
                }
                let level = match counter.count_connections() * 8 / connection_limit {
                    ..6 => ServiceLevel::KeepAlive,
                    6 => ServiceLevel::SingleRequest,
                    _ => ServiceLevel::Refusal,
                };
                tokio::spawn(dispatch_connection(
                    stream,
                    counter.clone(),
                    level,
                    unauthenticated.add_connection(),
                    services.clone(),
                    tls.clone(),
                    client_streams.clone(),
                ));
            }
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

/// Serves `stream` on this thread if it carries a peer's membership messages. `router` serves those
/// too, so a request whose headers arrive in pieces is only slower.
async fn dispatch_connection(
    mut stream: TcpStream,
    counter: ConnectionCounter,
    level: ServiceLevel,
    authentication: Arc<Authentication>,
    (runtime, router, control_router): (Runtime, impl RequestService, Router),
    tls: Option<Arc<ServerConfig>>,
    client_streams: mpsc::UnboundedSender<ClientStream>,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let classify = async {
        io::Result::Ok(match tls {
            Some(config) => {
                let handshake = PendingHandshake::read_hello(&mut stream, config).await?;
                (handshake.classify_connection(&router), Some(handshake))
            }
            None => (classify_plain_connection(&stream, &router).await?, None),
        })
    };
    let duration =
        if level == ServiceLevel::KeepAlive { AUTHENTICATION_TIMEOUT } else { FIRST_BYTES_TIMEOUT };
    let (kind, handshake) = authentication.run_task(duration, classify).await?;
    if kind != ConnectionKind::Control {
        if level == ServiceLevel::Refusal {
            return Err(ErrorKind::ConnectionRefused.into());
        }
        let socket = stream.into_std()?;
        let stream = ClientStream { socket, kind, handshake, counter, level, authentication };
        return client_streams.send(stream).map_err(|_| ErrorKind::ConnectionAborted.into());
    }
    drop(client_streams);
    let stream = Socket::new(stream, counter);
    let (server, service) = (create_server(), TowerToHyperService::new(control_router.clone()));
    let result = match handshake {
        Some(handshake) => {
            let task = handshake.authenticate_peer(stream, router, control_router);
            let task = runtime.spawn_scoped(TaskClass::Control, task);
            let Some(stream) = authentication.run_task(AUTHENTICATION_TIMEOUT, task).await? else {
                return Ok(());
            };
            drop(authentication);
            server.serve_connection(TokioIo::new(stream), service).await
        }
        None => {
            drop((authentication, router));
            server.serve_connection(TokioIo::new(stream), service).await
        }
    };
    result.map_err(io::Error::other)
}

async fn serve_client(
    ClientStream { socket, kind, handshake, counter, level, authentication }: ClientStream,
    services: Arc<ConnectionServices<impl RequestService>>,
    watcher: Watcher,
) -> io::Result<()> {
    let stream = Socket::new(TcpStream::from_std(socket)?, counter);
    let connection = AcceptedConnection {
        kind,
        level,
        socket: stream.get_weak_stream(),
        observer: stream.observe_connection(handshake.is_some()),
        authentication: authentication.clone(),
        services,
        watcher,
    };
    // Boxing keeps the task of a plain connection small.
    let serve = match handshake {
        Some(handshake) => {
            let serve = async {
                let stream = handshake.finish_handshake(stream).await?;
                connection.serve_stream(stream).await
            };
            serve.boxed()
        }
        None => connection.serve_stream(stream).boxed(),
    };
    authentication.run_task(AUTHENTICATION_TIMEOUT, serve).await
}

/// A connection on the request threads, without its stream.
struct AcceptedConnection<S> {
    kind: ConnectionKind,
    level: ServiceLevel,
    socket: Weak<Mutex<TcpStream>>,
    observer: ClientConnection,
    authentication: Arc<Authentication>,
    services: Arc<ConnectionServices<S>>,
    watcher: Watcher,
}

impl<S: RequestService> AcceptedConnection<S> {
    async fn serve_stream(
        self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    ) -> io::Result<()> {
        match self.kind {
            ConnectionKind::Channel => Box::pin(self.serve_frames(stream)).await,
            _ => self.serve_requests(stream).await,
        }
    }

    /// The router verifies each signature. A request without one would pass for a client's.
    async fn serve_frames(self, stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
        let Self { authentication, services, watcher: _watcher, .. } = self;
        let handle_request = |request: Request<Bytes>| {
            let (parts, body) = request.into_parts();
            if !parts.headers.contains_key(SIGNATURE_HEADER) {
                return Err(ErrorKind::PermissionDenied.into());
            }
            if !authentication.is_complete() {
                if !services.router.is_peer_request(&parts) {
                    return Err(ErrorKind::PermissionDenied.into());
                }
                authentication.mark_complete();
            }
            Ok(services.call_router(Request::from_parts(parts, Body::from(body))))
        };
        let (phase, responses) = (services.phase.subscribe(), services.deferred_responses.clone());
        serve_channel(stream, phase, responses, handle_request).await
    }

    /// A connection stays open only after an authenticated request. It also closes after a membership
    /// message, so that the peer's next one reaches the control thread.
    async fn serve_requests(
        self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    ) -> io::Result<()> {
        let Self { level, socket, observer, authentication, services, watcher, .. } = self;
        let stream = ProbedStream::new(stream, socket);
        let (probe, responses) = (stream.create_probe(), ResponseCounter::default());
        let stream = RefusingStream::new(stream, services.clone(), responses.clone());
        let service = service_fn(move |request: Request<Incoming>| {
            let (mut parts, body) = request.into_parts();
            parts.extensions.insert(observer.clone());
            parts.extensions.insert(probe.clone());
            let deferred_response = services.deferred_responses.take_response(parts.uri.path());
            let router = &services.router;
            if !authentication.is_complete()
                && (deferred_response.is_some()
                    || router.has_api_key(&parts)
                    || router.is_peer_request(&parts))
            {
                authentication.mark_complete();
            }
            let is_last = level != ServiceLevel::KeepAlive
                || !authentication.is_complete()
                || parts.uri.path() == CONTROL_PATH;
            let response = match deferred_response {
                Some(response) => Either::Left(std::future::ready(response.map(Body::from))),
                None => {
                    Either::Right(services.call_router(Request::from_parts(parts, Body::new(body))))
                }
            };
            let (services, responses) = (services.clone(), responses.clone());
            response.map(move |mut response| {
                let is_last = is_last || !services.is_open();
                if is_last {
                    let close = HeaderValue::from_static("close");
                    response.headers_mut().insert(header::CONNECTION, close);
                }
                let guard = (!is_last).then(|| responses.create_guard());
                // This adapter keeps the size of the body, and drops the closure with it.
                let hold_guard = move |error| {
                    let _guard = &guard;
                    error
                };
                Ok::<_, Infallible>(response.map(|body| body.map_err(hold_guard)))
            })
        });
        let connection = create_server().serve_connection(TokioIo::new(stream), service);
        watcher.watch(connection).await.map_err(io::Error::other)
    }
}

/// A draining node leaves each request to the router, whose response closes the connection.
impl<S: RequestService> LoadShedder for Arc<ConnectionServices<S>> {
    fn is_shedding(&self) -> bool {
        self.router.is_shedding() && self.is_open()
    }

    fn refuse_request(&self, head: &httparse::Request, body_bytes: usize) -> Option<Vec<u8>> {
        self.router.refuse_request(head, body_bytes)
    }
}

impl<S: RequestService> ConnectionServices<S> {
    fn is_open(&self) -> bool {
        *self.phase.borrow() == ListenerPhase::Open
    }

    fn call_router(&self, request: Request<Body>) -> impl Future<Output = Response> + use<S> {
        let registration = self.requests.subscribe();
        self.router.clone().oneshot(request).map(move |Ok(response)| {
            drop(registration);
            response
        })
    }
}

fn create_server() -> http1::Builder {
    let mut builder = http1::Builder::new();
    builder.max_buf_size(CONNECTION_BUFFER_BYTES_MAX);
    builder.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
    builder
}
