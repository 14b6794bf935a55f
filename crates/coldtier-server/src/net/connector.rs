//! Opens the TCP connections to peers, and detects their loss.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use coldtier_runtime::{Runtime, hedge_connect};
use http::Uri;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::time::timeout;
use tower::util::BoxCloneSyncService;
use tower::{BoxError, ServiceExt, service_fn};

use crate::net::socket::{ConnectionCounter, Socket, count_retransmissions};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

/// TCP probes a silent connection at this interval, which distinguishes a broken one from a slow
/// request.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
const KEEPALIVE_PROBE_COUNT: u32 = 3;
#[cfg(target_os = "linux")]
const USER_TIMEOUT: Duration = KEEPALIVE_INTERVAL.saturating_mul(KEEPALIVE_PROBE_COUNT + 1);

/// The segment size on a network that loses large packets. Linux falls back to the same when it probes
/// the MTU, which it does not by default.
const SMALL_SEGMENT_BYTES: u32 = 1024;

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
pub(super) fn create_connector(
    runtime: Runtime,
    counter: Arc<ConnectionCounter>,
    has_small_packets: Arc<AtomicBool>,
) -> Connector {
    let mut connector = HttpConnector::new();
    connector.enforce_http(false);
    connector.set_nodelay(true);
    connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
    connector.set_keepalive(Some(KEEPALIVE_INTERVAL));
    connector.set_keepalive_interval(Some(KEEPALIVE_INTERVAL));
    connector.set_keepalive_retries(Some(KEEPALIVE_PROBE_COUNT));
    #[cfg(target_os = "linux")]
    connector.set_tcp_user_timeout(Some(USER_TIMEOUT));
    let connector = service_fn(move |uri: Uri| {
        let (connector, runtime) = (connector.clone(), runtime.clone());
        let has_small_packets = has_small_packets.load(Ordering::Relaxed);
        let connect = move || {
            let (connector, uri) = (connector.clone(), uri.clone());
            async move {
                match has_small_packets {
                    true => timeout(CONNECT_TIMEOUT, connect_with_small_packets(uri)).await?,
                    false => Ok::<_, BoxError>(connector.oneshot(uri).await?),
                }
            }
        };
        async move { hedge_connect(runtime.get_attempt_budget(), connect).await }
    });
    Connector::new(connector.map_response(move |stream: TokioIo<TcpStream>| {
        stream.inner().set_zero_linger().ok();
        TokioIo::new(Socket::new(stream.into_inner(), ConnectionCounter::clone(&counter)))
    }))
}

/// The handshake fixes the segment size of both directions, and `HttpConnector` cannot set it before that.
async fn connect_with_small_packets(uri: Uri) -> Result<TokioIo<TcpStream>, BoxError> {
    let mut result = Err("the host has no address".into());
    for address in lookup_host(uri.authority().ok_or("the URI has no host")?.as_str()).await? {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL);
        let keepalive =
            keepalive.with_interval(KEEPALIVE_INTERVAL).with_retries(KEEPALIVE_PROBE_COUNT);
        SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
        #[cfg(target_os = "linux")]
        SockRef::from(&socket).set_tcp_user_timeout(Some(USER_TIMEOUT))?;
        SockRef::from(&socket).set_tcp_mss(SMALL_SEGMENT_BYTES)?;
        socket.set_nodelay(true)?;
        result = socket.connect(address).await.map(TokioIo::new).map_err(BoxError::from);
        if result.is_ok() {
            break;
        }
    }
    result
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use coldtier_runtime::VirtualPlatform;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn small_packets_apply_to_the_replies_too() {
        for is_small in [false, true] {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let uri: Uri = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
            let runtime = Runtime::new(VirtualPlatform::new(0));
            let connector = create_connector(runtime, Arc::default(), Arc::new(is_small.into()));
            let _connection = connector.oneshot(uri).await.unwrap();
            let (stream, _) = listener.accept().await.unwrap();
            let segment_bytes = SockRef::from(&stream).tcp_mss().unwrap();
            assert_eq!(segment_bytes <= SMALL_SEGMENT_BYTES, is_small, "{segment_bytes} bytes");
        }
    }
}
