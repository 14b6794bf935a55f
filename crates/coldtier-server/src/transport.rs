//! Requests to peers over pooled HTTP/1.1 connections.

use std::error::Error;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use coldtier_cluster::{CONTROL_PATH, PeerTransport, TransportError};
use http::uri::{PathAndQuery, Scheme};
use http::{Request, Response, Uri};
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// Shorter than the listener's idle timeout, so that a request never races with a close.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Bounds the descriptors that a burst leaves behind.
const POOL_IDLE_CONNECTIONS_PER_PEER: usize = 256;

/// The production [`PeerTransport`].
pub(crate) struct HttpTransport {
    /// A connection is driven by the executor that opened it. Only the control thread uses this
    /// pool, so request load cannot delay heartbeats.
    control_client: Client<HttpConnector, Full<Bytes>>,
    forwarding_client: Client<HttpConnector, Full<Bytes>>,
}

impl HttpTransport {
    pub(crate) fn new() -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        // The client retries only requests of which it has written no byte.
        let mut builder = Client::builder(TokioExecutor::new());
        builder
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(POOL_IDLE_TIMEOUT)
            .pool_max_idle_per_host(POOL_IDLE_CONNECTIONS_PER_PEER);
        Self {
            control_client: builder.build(connector.clone()),
            forwarding_client: builder.build(connector),
        }
    }
}

#[async_trait]
impl PeerTransport for HttpTransport {
    async fn send(
        &self,
        address: &str,
        mut request: Request<Bytes>,
    ) -> Result<Response<Bytes>, TransportError> {
        let path =
            request.uri().path_and_query().cloned().unwrap_or(PathAndQuery::from_static("/"));
        let client =
            if path == CONTROL_PATH { &self.control_client } else { &self.forwarding_client };
        *request.uri_mut() = (Uri::builder().scheme(Scheme::HTTP).authority(address))
            .path_and_query(path)
            .build()
            .map_err(|error| TransportError::NotSent(describe_error(&error)))?;
        let response = client.request(request.map(Full::new)).await.map_err(|error| {
            if error.is_connect() {
                TransportError::NotSent(describe_error(&error))
            } else {
                TransportError::OutcomeUnknown(describe_error(&error))
            }
        })?;
        let (parts, body) = response.into_parts();
        match body.collect().await {
            Ok(body) => Ok(Response::from_parts(parts, body.to_bytes())),
            Err(error) => Err(TransportError::OutcomeUnknown(describe_error(&error))),
        }
    }
}

/// Returns the innermost cause, which the messages of the HTTP client omit.
fn describe_error(mut error: &dyn Error) -> String {
    while let Some(source) = error.source() {
        error = source;
    }
    error.to_string()
}
