//! Pooled connections, which are all discarded when one of them appears dead.
//!
//! A firewall that loses its state resets no connection. Each retry would take the next dead one.

use std::fmt;
use std::time::Duration;

use hyper::body::Incoming;
use hyper_util::client::legacy::{Builder, Client, Error};
use hyper_util::rt::{TokioExecutor, TokioTimer};
use object_store::client::HttpRequest;
use parking_lot::Mutex;
use scopeguard::ScopeGuard;
use tokio::time::Instant;

use super::connector::Connector;
use super::request_body::ProgressBody;
use super::spares::SpareSlots;

/// An idle connection keeps its read buffer, which the library would let grow to 408 KiB.
const CONNECTION_BUFFER_LENGTH: usize = 64 << 10;
/// Frees the connections of a past burst on stores that never close one.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(300);
/// A request that is abandoned after this time without a response discards the pool. It is just
/// below the shortest timeout.
const UNANSWERED_DURATION_MIN: Duration = Duration::from_millis(900);
/// Bounds the handshakes with a store that is merely slow.
const DISCARD_INTERVAL_MIN: Duration = Duration::from_secs(5);

pub(super) struct ConnectionPool {
    builder: Builder,
    connector: Connector,
    spares: SpareSlots,
    /// The client that holds the idle connections, and the earliest time of its replacement.
    current: Mutex<(Client<Connector, ProgressBody>, Instant)>,
}

impl fmt::Debug for ConnectionPool {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ConnectionPool")
    }
}

impl ConnectionPool {
    pub(super) fn new(
        connector: Connector,
        spares: SpareSlots,
        max_idle_connections: usize,
    ) -> Self {
        let mut builder = Client::builder(TokioExecutor::new());
        builder
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
            .pool_max_idle_per_host(max_idle_connections)
            .http1_max_buf_size(CONNECTION_BUFFER_LENGTH);
        let current = Mutex::new((builder.build(connector.clone()), Instant::now()));
        Self { builder, connector, spares, current }
    }

    /// Sends `request`. It is resent only if no byte of it has been written.
    pub(super) async fn send_request(
        &self,
        request: HttpRequest,
    ) -> Result<http::Response<Incoming>, Error> {
        let response = self.current.lock().0.request(request.map(ProgressBody::new));
        let guard = scopeguard::guard(Instant::now(), |sent_at| {
            if sent_at.elapsed() >= UNANSWERED_DURATION_MIN {
                self.discard_connections();
            }
        });
        let response = response.await?;
        ScopeGuard::into_inner(guard);
        Ok(response)
    }

    /// Requests in flight keep their connections.
    fn discard_connections(&self) {
        let (mut current, now) = (self.current.lock(), Instant::now());
        if now >= current.1 {
            self.spares.discard_connections();
            *current = (self.builder.build(self.connector.clone()), now + DISCARD_INTERVAL_MIN);
        }
    }
}
