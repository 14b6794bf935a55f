//! Opens connections to the store.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use coldtier_runtime::{AttemptBudget, hedge_connect};
use futures::FutureExt;
use http::Uri;
use http::uri::Scheme;
use hyper_rustls::{HttpsConnector, MaybeHttpsStream};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::dns::Name;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::proxy::matcher::Matcher;
use hyper_util::rt::TokioIo;
use rand::seq::SliceRandom;
use rustls_platform_verifier::BuilderVerifierExt;
use tokio::net::{TcpStream, lookup_host};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::{self, ClientConfig};
use tower::timeout::Timeout;
use tower::util::BoxCloneSyncService;
use tower::{BoxError, ServiceExt, service_fn};

/// Shorter than a swap's attempt timeout, so that an unreachable store is a definite failure.
pub(super) const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Also covers the wait for a permit. A connect that got one at its last moment would waste a SYN.
const QUEUED_CONNECT_TIMEOUT: Duration = Duration::from_secs(30);
/// Below the time after which a NAT gateway (350 s on AWS) or a tunnel (30 s) forgets a silent peer.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(20);
/// Bounds the hedged TCP handshakes, and so the SYNs, to a bucket that does not answer them.
const PENDING_CONNECT_COUNT_MAX: usize = 3;
/// A connect that took longer had three slow SYNs. That is congestion, which hedges would multiply.
const CONGESTED_DURATION: Duration = Duration::from_millis(100);
/// The kernel would otherwise buffer megabytes of an upload, and hide its progress on a slow link.
#[cfg(target_os = "linux")]
const UNSENT_BYTES_MAX: u32 = 128 << 10;

/// The repeated connects of the node, to all buckets.
static CONNECT_BUDGET: AttemptBudget = AttemptBudget::new(64.0, 0.1);

pub(super) type Connection = MaybeHttpsStream<TokioIo<TcpStream>>;
pub(super) type Connector<C = Connection> = BoxCloneSyncService<Uri, C, BoxError>;

/// Creates a connector for `endpoint`. With TLS, it obeys `HTTPS_PROXY` and `NO_PROXY`.
pub(super) fn create_connector(
    endpoint: &Uri,
    is_hedged: bool,
) -> Result<Connector, rustls::Error> {
    let mut tcp = HttpConnector::new_with_resolver(service_fn(resolve_host));
    tcp.enforce_http(false);
    tcp.set_nodelay(true);
    tcp.set_keepalive(Some(KEEPALIVE_INTERVAL));
    #[cfg(target_os = "linux")]
    let tcp = tcp.map_response(|stream: TokioIo<TcpStream>| {
        socket2::SockRef::from(stream.inner()).set_tcp_notsent_lowat(UNSENT_BYTES_MAX).ok();
        stream
    });
    let mut tcp = Connector::new(tcp.map_err(BoxError::from));
    if is_hedged {
        tcp = add_hedging(tcp);
    }
    let total_timeout = if is_hedged { QUEUED_CONNECT_TIMEOUT } else { CONNECT_TIMEOUT };
    if endpoint.scheme() == Some(&Scheme::HTTP) {
        let plaintext = tcp.map_response(MaybeHttpsStream::Http);
        return Ok(Connector::new(Timeout::new(plaintext, total_timeout)));
    }
    if let Some(proxy) = Matcher::from_env().intercept(endpoint) {
        let tunnel = Tunnel::new(proxy.uri().clone(), tcp);
        let tunnel = proxy.basic_auth().cloned().into_iter().fold(tunnel, Tunnel::with_auth);
        tcp = Connector::new(tunnel.map_err(BoxError::from));
    }
    let tls = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_platform_verifier()?
        .with_no_client_auth();
    Ok(Connector::new(Timeout::new(HttpsConnector::from((tcp, tls)), total_timeout)))
}

fn add_hedging<C: Send + 'static>(connector: Connector<C>) -> Connector<C> {
    let permits = Arc::new(Semaphore::new(PENDING_CONNECT_COUNT_MAX));
    let is_congested = Arc::new(AtomicBool::new(false));
    Connector::new(service_fn(move |uri: Uri| {
        let (connector, permits, is_congested) =
            (connector.clone(), permits.clone(), is_congested.clone());
        let connect = move || connector.clone().oneshot(uri.clone()).boxed();
        async move {
            let (_permit, started_at) = (permits.acquire().await, Instant::now());
            let attempts = match is_congested.load(Ordering::Relaxed) {
                true => connect(),
                false => hedge_connect(&CONNECT_BUDGET, connect).boxed(),
            };
            let result = timeout(CONNECT_TIMEOUT, attempts).await;
            is_congested.store(started_at.elapsed() > CONGESTED_DURATION, Ordering::Relaxed);
            result?
        }
    }))
}

/// Returns the addresses in random order, which spreads connections over the store's servers.
async fn resolve_host(name: Name) -> io::Result<std::vec::IntoIter<SocketAddr>> {
    let mut addresses: Vec<_> = lookup_host((name.as_str(), 0)).await?.collect();
    addresses.shuffle(&mut rand::rng());
    Ok(addresses.into_iter())
}

#[cfg(test)]
mod tests {
    use futures::future::{join_all, pending};
    use parking_lot::Mutex;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn unanswered_connects_are_bounded() {
        let attempt_count = Arc::new(Mutex::new(0));
        let counter = attempt_count.clone();
        let connector = add_hedging(Connector::<()>::new(service_fn(move |_| {
            *counter.lock() += 1;
            pending()
        })));
        let connects = join_all((0..30).map(|_| connector.clone().oneshot(Uri::default())));
        let mut connects = Box::pin(connects);
        assert!((&mut connects).now_or_never().is_none());
        assert_eq!(*attempt_count.lock(), PENDING_CONNECT_COUNT_MAX);

        // After the first have timed out, none is hedged.
        assert!(timeout(CONNECT_TIMEOUT * 3 / 2, &mut connects).await.is_err());
        *attempt_count.lock() = 0;
        assert!(timeout(5 * CONNECT_TIMEOUT, connects).await.is_err());
        assert_eq!(*attempt_count.lock(), 5 * PENDING_CONNECT_COUNT_MAX);
    }
}
