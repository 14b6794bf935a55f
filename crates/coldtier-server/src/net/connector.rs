//! Opens the TCP connections to peers, and detects their loss.

use std::sync::{Arc, Weak};
use std::time::Duration;

use coldtier_runtime::{Runtime, hedge_connect};
use http::Uri;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tower::util::BoxCloneSyncService;
use tower::{BoxError, ServiceExt, service_fn};

use crate::net::socket::{ConnectionCounter, Socket, count_retransmissions};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// TCP probes a silent connection at this interval, which distinguishes a broken one from a slow
/// request.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
const KEEPALIVE_PROBE_COUNT: u32 = 3;

/// Shorter than the listener's timeout for a first request, since a pool also keeps connections
/// that it opened and did not need.
pub(super) const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(8);

/// A connection is lost if this many retransmissions in a row are unacknowledged. The last of them
/// is sent after at least 3 s, which exceeds the time to evict a silent node. The kernel of a slow
/// or paused peer still acknowledges.
const LOST_RETRANSMISSION_COUNT: u8 = 4;
pub(super) const LOSS_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Bounds the memory for the addresses of former members.
pub(super) const ADDRESS_COUNT_MAX: usize = 8192;

pub(super) type Connector = BoxCloneSyncService<Uri, TokioIo<Socket>, BoxError>;

pub(super) fn is_connection_lost(stream: &Weak<Mutex<TcpStream>>) -> bool {
    let stream = stream.upgrade();
    stream.is_some_and(|stream| count_retransmissions(&stream.lock()) >= LOST_RETRANSMISSION_COUNT)
}

/// A connection that closes normally keeps its local port for 60 s. From 14,000 such ports to one
/// peer on, each `connect` call searches for milliseconds. So the pool keeps every connection until
/// its idle timeout, and a close is a reset. See `journal/load-shedding.md`.
pub(super) fn create_connector(runtime: Runtime, counter: Arc<ConnectionCounter>) -> Connector {
    let mut connector = HttpConnector::new();
    connector.enforce_http(false);
    connector.set_nodelay(true);
    connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
    connector.set_keepalive(Some(KEEPALIVE_INTERVAL));
    connector.set_keepalive_interval(Some(KEEPALIVE_INTERVAL));
    connector.set_keepalive_retries(Some(KEEPALIVE_PROBE_COUNT));
    #[cfg(target_os = "linux")]
    connector.set_tcp_user_timeout(Some(KEEPALIVE_INTERVAL * (KEEPALIVE_PROBE_COUNT + 1)));
    let connector = service_fn(move |uri: Uri| {
        let (connector, runtime) = (connector.clone(), runtime.clone());
        let connect = move || connector.clone().oneshot(uri.clone());
        async move { hedge_connect(runtime.get_attempt_budget(), connect).await }
    });
    Connector::new(connector.map_err(BoxError::from).map_response(
        move |stream: TokioIo<TcpStream>| {
            stream.inner().set_zero_linger().ok();
            TokioIo::new(Socket::new(stream.into_inner(), ConnectionCounter::clone(&counter)))
        },
    ))
}
