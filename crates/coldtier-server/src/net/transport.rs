//! Requests to peers over channels and pooled HTTP/1.1 connections.

#[cfg(test)]
mod channel_tests;
mod control_pool;
#[cfg(test)]
mod control_pool_tests;
mod forwarding_pool;

use std::error::Error;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use bytes::Bytes;
use coldtier_cluster::{CONTROL_PATH, ControlToken, PeerTransport, SmallPackets, TransportError};
use coldtier_runtime::{ConnectionBudget, RequestKind, Runtime};
use http::uri::{PathAndQuery, Scheme};
use http::{HeaderValue, Request, Response, Uri, header};
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use hyper_rustls::HttpsConnector;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use crate::api::{BODY_BYTES_MAX, get_current_request_kind, reserve_peer_response};
use crate::net::channel::{ChannelPool, ChannelReply};
use crate::net::connector::create_connector;
use crate::net::socket::{ConnectionCounter, Socket};
use crate::net::tls::{CONTROL_PROTOCOL, create_client_config, encode_token_protocol};
use control_pool::ControlPool;
use forwarding_pool::ForwardingPool;

/// The prefix of the routes that only peers use.
const INTERNAL_PATH_PREFIX: &str = "/internal/";

/// The production [`PeerTransport`].
pub(crate) struct HttpTransport {
    /// A connection is driven by the executor that opened it. Only the control thread uses this
    /// pool, so request load cannot delay heartbeats.
    control_pool: ControlPool<Socket>,
    /// Replaces `control_pool` for tests with [`SmallPackets`], and keeps no connection.
    small_packet_pool: ControlPool<Socket>,
    /// `None` for plain HTTP.
    control_tls: Option<TlsConnector>,
    /// Replaces `control_tls` for requests with a [`ControlToken`], which never changes.
    token_tls: OnceLock<TlsConnector>,
    forwarding_pool: Arc<ForwardingPool>,
    channel_pool: Arc<ChannelPool>,
    /// Bounds the requests in flight, other than membership messages.
    budget: ConnectionBudget,
    /// The connections of `forwarding_pool`. From `pool_size` on, they close after one request.
    counter: Arc<ConnectionCounter>,
    pool_size: usize,
    /// Applies to new connections.
    has_small_packets: Arc<AtomicBool>,
}

impl HttpTransport {
    /// Sends plain HTTP if `tls` is `None`. Half of `connection_count` may be idle.
    pub(crate) fn new(
        runtime: &Runtime,
        tls: Option<&ClientConfig>,
        connection_count: usize,
    ) -> Self {
        let has_small_packets = Arc::<AtomicBool>::default();
        let small_packet_connector =
            create_connector(runtime.clone(), Arc::default(), Arc::new(true.into()));
        let create_connector =
            |counter| create_connector(runtime.clone(), counter, has_small_packets.clone());
        let forwarding_tls =
            tls.cloned().unwrap_or_else(|| create_client_config(RootCertStore::empty()));
        let counter = Arc::<ConnectionCounter>::default();
        let connector = HttpsConnector::from((create_connector(counter.clone()), forwarding_tls));
        let forwarding_pool = Arc::new(ForwardingPool::new(connector));
        let channel_pool = ChannelPool::new(create_connector(Arc::default()), tls);
        let pools = (forwarding_pool.clone(), channel_pool.clone());
        let handle_loss = Arc::new(move |address: &str| {
            pools.0.close_idle_connections(address);
            pools.1.retire_channel(address);
        });
        Self {
            control_pool: ControlPool::new(create_connector(Arc::default()), handle_loss),
            small_packet_pool: ControlPool::new(small_packet_connector, Arc::new(|_| ())),
            control_tls: tls.map(|tls| create_control_tls(tls, None)),
            token_tls: OnceLock::new(),
            forwarding_pool,
            channel_pool,
            budget: ConnectionBudget::new(connection_count / 2),
            counter,
            pool_size: connection_count / 2,
            has_small_packets,
        }
    }

    async fn send_on_connection(
        &self,
        address: &str,
        mut request: Request<Bytes>,
    ) -> Result<Response<Bytes>, TransportError> {
        if self.counter.count_connections() >= self.pool_size {
            request.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        let scheme = if self.control_tls.is_some() { Scheme::HTTPS } else { Scheme::HTTP };
        let path = request.uri().path_and_query().cloned();
        *request.uri_mut() = (Uri::builder().scheme(scheme).authority(address))
            .path_and_query(path.unwrap_or(PathAndQuery::from_static("/")))
            .build()
            .map_err(|error| TransportError::NotSent(describe_error(&error)))?;
        self.forwarding_pool.send_request(address, request).await
    }

    fn select_control_tls(&self, token: Option<ControlToken>) -> Option<&TlsConnector> {
        let tls = self.control_tls.as_ref()?;
        Some(match token {
            Some(_) => self.token_tls.get_or_init(|| create_control_tls(tls.config(), token)),
            None => tls,
        })
    }
}

fn create_control_tls(config: &ClientConfig, token: Option<ControlToken>) -> TlsConnector {
    let mut config = config.clone();
    config.alpn_protocols = vec![CONTROL_PROTOCOL.to_vec()];
    config.alpn_protocols.extend(token.map(encode_token_protocol));
    Arc::new(config).into()
}

#[async_trait]
impl PeerTransport for HttpTransport {
    async fn send(
        &self,
        address: &str,
        request: Request<Bytes>,
    ) -> Result<Response<Bytes>, TransportError> {
        if request.uri().path() == CONTROL_PATH {
            let tls = self.select_control_tls(request.extensions().get().copied());
            let pool = match request.extensions().get() {
                Some(SmallPackets) => &self.small_packet_pool,
                None => &self.control_pool,
            };
            return Box::pin(pool.send_request(address, tls, request)).await;
        }
        let kind = get_current_request_kind();
        let _permit =
            self.budget.reserve_connection(address, kind).ok_or(TransportError::ConnectionLimit)?;
        // A forwarded write needs its own connection, whose close its receiver observes.
        let Some(mut sent_request) = (kind == RequestKind::Read
            || request.uri().path().starts_with(INTERNAL_PATH_PREFIX))
        .then(|| self.channel_pool.try_send_request(address, &request))
        .flatten() else {
            return Box::pin(self.send_on_connection(address, request)).await;
        };
        drop(request);
        match sent_request.receive_reply().await? {
            ChannelReply::Response(response) => Ok(response),
            ChannelReply::Deferral(fetch_request) => {
                match Box::pin(self.send_on_connection(address, fetch_request)).await {
                    Err(TransportError::NotSent(cause)) => {
                        Err(TransportError::OutcomeUnknown(cause))
                    }
                    result => result,
                }
            }
        }
    }

    fn close_control_connections(&self, address: &str) {
        self.control_pool.close_connections(address);
    }

    fn can_reduce_packet_size(&self) -> bool {
        !self.has_small_packets.load(Ordering::Relaxed)
    }

    fn reduce_packet_size(&self, addresses: &[&str]) {
        self.has_small_packets.store(true, Ordering::Relaxed);
        for address in addresses {
            self.control_pool.close_connections(address);
            self.forwarding_pool.close_idle_connections(address);
            self.channel_pool.retire_channel(address);
        }
    }
}

async fn read_response(
    mut response: Response<Incoming>,
) -> Result<Response<Bytes>, TransportError> {
    reserve_peer_response(&mut response)?;
    let (parts, body) = response.into_parts();
    match read_body(body).await {
        Ok(body) => Ok(Response::from_parts(parts, body)),
        Err(error) => Err(TransportError::OutcomeUnknown(describe_error(&error))),
    }
}

/// Copies each frame as it arrives. Joining a large body at its end would block the thread.
async fn read_body(mut body: Incoming) -> Result<Bytes, hyper::Error> {
    let declared_size = (body.size_hint().lower() as usize).min(BODY_BYTES_MAX);
    let mut buffer = Vec::new();
    while let Some(frame) = body.frame().await {
        let Ok(bytes) = frame?.into_data() else { continue };
        if buffer.is_empty() && body.is_end_stream() {
            return Ok(bytes);
        }
        buffer.reserve(declared_size.saturating_sub(buffer.len()));
        buffer.extend_from_slice(&bytes);
    }
    Ok(buffer.into())
}

/// Returns the innermost cause, which the messages of the HTTP client omit.
fn describe_error(mut error: &dyn Error) -> String {
    while let Some(source) = error.source() {
        error = source;
    }
    error.to_string()
}

#[cfg(test)]
mod tests {
    use coldtier_runtime::VirtualPlatform;
    use std::convert::Infallible;
    use std::sync::atomic::{AtomicBool, Ordering};
    use std::time::Duration;

    use futures::future::try_join_all;
    use hyper::server::conn::http1;
    use hyper_util::rt::TokioIo;
    use tokio::io::AsyncReadExt;
    use tokio::net::TcpListener;
    use tokio::sync::Barrier;

    use super::*;

    #[tokio::test]
    async fn connections_of_a_burst_stay_open() {
        const REQUEST_COUNT: usize = 100;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let barrier = Arc::new(Barrier::new(REQUEST_COUNT));
        let service = hyper::service::service_fn(move |_| {
            let barrier = barrier.clone();
            async move {
                barrier.wait().await;
                Ok::<_, Infallible>(Response::new(String::new()))
            }
        });
        tokio::spawn(async move {
            loop {
                let stream = TokioIo::new(listener.accept().await.unwrap().0);
                tokio::spawn(http1::Builder::new().serve_connection(stream, service.clone()));
            }
        });
        let transport =
            HttpTransport::new(&Runtime::new(VirtualPlatform::new(0)), None, 8 * REQUEST_COUNT);
        let requests = (0..REQUEST_COUNT).map(|_| transport.send(&address, Request::default()));
        try_join_all(requests).await.unwrap();
        tokio::time::sleep(Duration::from_millis(100)).await;
        assert_eq!(transport.counter.count_connections(), REQUEST_COUNT);
    }

    #[tokio::test]
    async fn abandoned_membership_message_keeps_its_connection() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let transport = HttpTransport::new(&Runtime::new(VirtualPlatform::new(0)), None, 8);
        let request = Request::post(CONTROL_PATH).body(Bytes::new()).unwrap();
        let receive_request = async {
            let mut stream = listener.accept().await.unwrap().0;
            assert!(stream.read(&mut [0; 1024]).await.unwrap() > 0);
            stream
        };
        let mut stream = tokio::select! {
            stream = receive_request => stream,
            result = transport.send(&address, request) => panic!("{result:?}"),
        };
        let result = tokio::time::timeout(Duration::from_millis(200), stream.read_u8()).await;
        assert!(result.is_err(), "the connection ended with {result:?}");
    }

    #[tokio::test]
    async fn lost_connection_of_a_heartbeat_closes_the_idle_forwarding_connections() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(async move {
            for index in 0.. {
                let stream = TokioIo::new(listener.accept().await.unwrap().0);
                // The first two connections are lost after one request.
                let is_lost = Arc::new(AtomicBool::new(false));
                let service = hyper::service::service_fn(move |_| {
                    let is_lost = is_lost.swap(index < 2, Ordering::Relaxed);
                    async move {
                        if is_lost {
                            std::future::pending::<()>().await;
                        }
                        Ok::<_, Infallible>(Response::new(String::new()))
                    }
                });
                tokio::spawn(http1::Builder::new().serve_connection(stream, service));
            }
        });
        let transport = HttpTransport::new(&Runtime::new(VirtualPlatform::new(0)), None, 8);
        let send_request = async |path, timeout| {
            let request = Request::post(path).body(Bytes::new()).unwrap();
            matches!(
                tokio::time::timeout(timeout, transport.send(&address, request)).await,
                Ok(Ok(_))
            )
        };
        let timeout = Duration::from_secs(30);
        assert!(send_request("/", timeout).await && send_request(CONTROL_PATH, timeout).await);
        assert!(!send_request(CONTROL_PATH, Duration::from_millis(100)).await);
        assert!(send_request(CONTROL_PATH, timeout).await);
        assert!(send_request("/", timeout).await);
    }
}
