//! Measures when a node's kernel acknowledges the close of an abandoned request's connection.
//! Before that, the node cannot know that its client has left. See `journal/promise-check.md`.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::{
    CaptureConnection, HttpConnector, HttpInfo, capture_connection,
};
use hyper_util::rt::TokioExecutor;
use tokio::sync::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep_until};

use super::{RequestError, read_response};

/// Exceeds a delayed acknowledgement, 40 ms. Twice as much is the least retransmission timeout.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Yields a time at which the close had been acknowledged, if packet loss delayed that.
pub type PendingClose = JoinHandle<Option<Instant>>;

/// The local and the remote port of a connection.
type Ports = [u16; 2];

/// The sockets with an unacknowledged FIN, and whether each runs its retransmission timer.
type ClosingSockets = HashMap<Ports, bool>;

/// Sends requests over pooled connections without TLS, whose sockets it can identify.
#[derive(Clone)]
pub(super) struct CloseTracker {
    http: Client<HttpConnector, reqwest::Body>,
    /// The latest reading and its time, which concurrent waits share.
    closing_sockets: Arc<Mutex<(Instant, ClosingSockets)>>,
}

impl CloseTracker {
    pub(super) fn new() -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        Self {
            http: Client::builder(TokioExecutor::new()).build(connector),
            closing_sockets: Arc::new(Mutex::new((Instant::now(), ClosingSockets::new()))),
        }
    }

    /// Closes the connection after `timeout`, and then also returns that close.
    pub(super) async fn send_request(
        &self,
        mut request: http::Request<reqwest::Body>,
        timeout: Duration,
    ) -> (Result<Bytes, RequestError>, Option<PendingClose>) {
        let connection = capture_connection(&mut request);
        let exchange = async {
            let (parts, body) = self.http.request(request).await?.into_parts();
            let body = reqwest::Body::wrap(body).collect().await?.to_bytes();
            read_response(http::Response::from_parts(parts, body).into()).await
        };
        let Ok(result) = tokio::time::timeout(timeout, exchange).await else {
            let wait = get_ports(&connection).map(|ports| self.clone().wait_for_close(ports));
            return (Err(RequestError::Timeout), wait.map(tokio::spawn));
        };
        (result, None)
    }

    /// A FIN behind a full receive window, as that of a paused node, is not retransmitted. It counts
    /// as delivered at once.
    async fn wait_for_close(self, ports: Ports) -> Option<Instant> {
        self.poll_socket(ports).await.filter(|&is_retransmitting| is_retransmitting)?;
        while self.poll_socket(ports).await.is_some() {}
        Some(Instant::now())
    }

    /// Returns the entry of `ports` in a reading from the second half of the next poll interval.
    async fn poll_socket(&self, ports: Ports) -> Option<bool> {
        let start = Instant::now();
        sleep_until(start + POLL_INTERVAL).await;
        let mut reading = self.closing_sockets.lock().await;
        if reading.0 < start + POLL_INTERVAL / 2 {
            *reading = (Instant::now(), read_closing_sockets().await);
        }
        reading.1.get(&ports).copied()
    }
}

fn get_ports(connection: &CaptureConnection) -> Option<Ports> {
    let mut extensions = http::Extensions::new();
    connection.connection_metadata().as_ref()?.get_extras(&mut extensions);
    let info = extensions.get::<HttpInfo>()?;
    Some([info.local_addr().port(), info.remote_addr().port()])
}

/// Without Linux's socket tables, every close counts as delivered at once.
async fn read_closing_sockets() -> ClosingSockets {
    let mut sockets = ClosingSockets::new();
    for path in ["/proc/net/tcp", "/proc/net/tcp6"] {
        let table = tokio::fs::read_to_string(path).await.unwrap_or_default();
        sockets.extend(table.lines().filter_map(parse_closing_socket));
    }
    sockets
}

fn parse_closing_socket(line: &str) -> Option<(Ports, bool)> {
    const FIN_WAIT_1: &str = "04";
    const RETRANSMISSION_TIMER: &str = "01:";
    let parse_port = |address: &str| u16::from_str_radix(address.rsplit_once(':')?.1, 16).ok();
    let fields = Vec::from_iter(line.split_whitespace().take(6));
    let [_, local, remote, FIN_WAIT_1, _, timer] = fields[..] else { return None };
    Some(([parse_port(local)?, parse_port(remote)?], timer.starts_with(RETRANSMISSION_TIMER)))
}
