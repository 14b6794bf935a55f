//! Requests between a transport and a listener, on channels and around them.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use axum::Router;
use axum::extract::{Request as ServerRequest, State};
use coldtier_cluster::SIGNATURE_HEADER;
use coldtier_runtime::{Runtime, SystemPlatform, VirtualPlatform};
use futures::future::try_join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::*;
use crate::net::listener::Listener;
use crate::net::socket::ClientConnection;
use crate::net::tls::{TlsConfig, create_test_config};

const TEST_TIMEOUT: Duration = Duration::from_secs(30);
const CARRIER_HEADER: &str = "x-carrier";

#[derive(Default)]
struct HandlerEvents {
    started: Notify,
    dropped: Notify,
    released: Notify,
}

/// Repeats the body as often as the query string says, and states what has carried the request.
async fn handle_request(
    State(events): State<Arc<HandlerEvents>>,
    request: ServerRequest,
) -> impl axum::response::IntoResponse {
    let (parts, body) = request.into_parts();
    assert_ne!(parts.uri.path(), "/internal/panic", "injected panic");
    if parts.uri.path() == "/internal/wait" {
        scopeguard::defer! { events.dropped.notify_one() }
        events.started.notify_one();
        events.released.notified().await;
    }
    let carrier = parts.extensions.get::<ClientConnection>().map_or("channel", |_| "connection");
    let repeat_count = parts.uri.query().map_or(1, |query| query.parse().unwrap());
    let body = axum::body::to_bytes(body, usize::MAX).await.unwrap();
    ([(CARRIER_HEADER, carrier)], body.repeat(repeat_count))
}

struct Sender {
    transport: HttpTransport,
    address: SocketAddr,
    events: Arc<HandlerEvents>,
}

fn start_peers(tls: Option<&TlsConfig>) -> (Sender, Listener<Router>) {
    let runtime = Runtime::new(SystemPlatform::start(1).unwrap());
    let socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    socket.set_nonblocking(true).unwrap();
    let (address, events) = (socket.local_addr().unwrap(), Arc::<HandlerEvents>::default());
    let router = Router::new().fallback(handle_request).with_state(events.clone());
    let server_tls = tls.map(|tls| tls.server.clone());
    let listener = Listener::start(socket, &runtime, router, Router::new(), server_tls, 4096);
    let transport = HttpTransport::new(
        &Runtime::new(VirtualPlatform::new(0)),
        tls.map(|tls| &tls.client),
        4096,
    );
    (Sender { transport, address, events }, listener)
}

async fn run_with_peers(tls: Option<&TlsConfig>, check: impl AsyncFnOnce(Sender)) {
    let (sender, mut listener) = start_peers(tls);
    timeout(TEST_TIMEOUT, listener.serve_until(check(sender))).await.unwrap().unwrap();
}

impl Sender {
    async fn send_request(
        &self,
        path: &str,
        body: impl Into<Bytes>,
    ) -> Result<Response<Bytes>, TransportError> {
        let request = Request::post(path).header(SIGNATURE_HEADER, "0").body(body.into());
        self.transport.send(&self.address.to_string(), request.unwrap()).await
    }

    async fn find_carrier(&self, path: &str, body: impl Into<Bytes>) -> HeaderValue {
        self.send_request(path, body).await.unwrap().headers()[CARRIER_HEADER].clone()
    }

    /// Without an await after this, the next request takes the channel.
    async fn wait_for_carrier(&self, expected: &str) {
        while self.find_carrier("/internal/echo", "").await != expected {}
    }
}

async fn check_concurrent_requests(sender: Sender) {
    sender.wait_for_carrier("channel").await;
    let bodies = Vec::from_iter((0..100).map(|index| index.to_string().repeat(index)));
    let requests = bodies.iter().map(|body| sender.send_request("/internal/echo?2", body.clone()));
    let responses = try_join_all(requests).await.unwrap();
    for (response, body) in responses.iter().zip(bodies) {
        assert_eq!(response.body(), &body.repeat(2));
    }
    // This thread may be descheduled for the timeout of silence, which the later requests then see.
    assert!(responses.iter().any(|response| response.headers()[CARRIER_HEADER] == "channel"));
}

#[tokio::test]
async fn concurrent_requests_share_a_channel_and_get_their_own_responses() {
    run_with_peers(None, check_concurrent_requests).await;
    run_with_peers(Some(&create_test_config().0), check_concurrent_requests).await;
}

#[tokio::test]
async fn writes_and_large_requests_have_their_own_connections() {
    run_with_peers(None, async |sender| {
        for (path, length) in [("/v2/namespaces/repository", 1), ("/internal/echo", 64 << 10)] {
            sender.wait_for_carrier("channel").await;
            assert_eq!(sender.find_carrier(path, vec![0; length]).await, "connection");
        }
    })
    .await;
}

#[tokio::test]
async fn large_response_is_fetched_on_another_connection() {
    run_with_peers(None, async |sender| {
        sender.wait_for_carrier("channel").await;
        sender.transport.forwarding_pool.close_idle_connections(&sender.address.to_string());
        let response = sender.send_request("/internal/echo?1000000", "abc").await.unwrap();
        assert_eq!(response.headers()[CARRIER_HEADER], "channel");
        assert!(response.body() == &"abc".repeat(1_000_000));
        assert!(response.headers().contains_key(header::CONTENT_LENGTH));
    })
    .await;
}

#[tokio::test]
async fn dropped_request_cancels_its_handler_and_a_panic_fails_only_its_request() {
    run_with_peers(None, async |sender| {
        sender.wait_for_carrier("channel").await;
        tokio::select! {
            result = sender.send_request("/internal/wait", "") => panic!("{result:?}"),
            () = sender.events.started.notified() => {}
        }
        sender.events.dropped.notified().await;

        sender.wait_for_carrier("channel").await;
        let result = sender.send_request("/internal/panic", "").await;
        assert!(matches!(result, Err(TransportError::OutcomeUnknown(_))), "{result:?}");
        assert_eq!(sender.find_carrier("/internal/echo", "").await, "channel");
    })
    .await;
}

#[tokio::test]
async fn slow_request_does_not_keep_others_off_its_channel() {
    run_with_peers(None, async |sender| {
        sender.wait_for_carrier("channel").await;
        let send_others = async {
            sleep(Duration::from_millis(50)).await;
            sender.wait_for_carrier("channel").await;
            sender.events.released.notify_one();
        };
        let (carrier, ()) =
            tokio::join!(biased; sender.find_carrier("/internal/wait", ""), send_others);
        assert_eq!(carrier, "channel");
    })
    .await;
}

/// Passes on the connections to `upstream`. Those of channels carry nothing while `is_blocked`.
async fn start_proxy(upstream: SocketAddr, is_blocked: Arc<AtomicBool>) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let relay_bytes = async move |mut client: TcpStream| {
        let (mut server, mut buffer) = (TcpStream::connect(upstream).await?, vec![0; 4096]);
        let ((mut client_reader, mut client_writer), (mut server_reader, mut server_writer)) =
            (client.split(), server.split());
        let send_requests = async {
            let mut is_channel = false;
            while let length @ 1.. = client_reader.read(&mut buffer).await? {
                is_channel |= buffer.starts_with(b"GET /internal/channel");
                if !(is_channel && is_blocked.load(Ordering::Relaxed)) {
                    server_writer.write_all(&buffer[..length]).await?;
                }
            }
            Ok(())
        };
        tokio::try_join!(send_requests, tokio::io::copy(&mut server_reader, &mut client_writer))
    };
    tokio::spawn(async move {
        loop {
            let (client, relay_bytes) = (listener.accept().await.unwrap().0, relay_bytes.clone());
            tokio::spawn(async move { relay_bytes(client).await });
        }
    });
    address
}

#[tokio::test]
async fn hedge_bypasses_a_channel_that_has_lost_its_request() {
    run_with_peers(None, async |mut sender| {
        let is_blocked = Arc::new(AtomicBool::new(false));
        sender.address = start_proxy(sender.address, is_blocked.clone()).await;
        sender.wait_for_carrier("channel").await;
        is_blocked.store(true, Ordering::Relaxed);
        let original = sender.send_request("/internal/echo", "");
        assert!(timeout(Duration::from_millis(30), original).await.is_err());
        assert_eq!(sender.find_carrier("/internal/echo", "").await, "connection");
    })
    .await;
}

#[tokio::test]
async fn peer_without_channels_is_asked_for_one_only_once() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, upgrade_count) = (listener.local_addr().unwrap(), Arc::new(AtomicUsize::new(0)));
    let count_upgrade = {
        let upgrade_count = upgrade_count.clone();
        move || async move {
            upgrade_count.fetch_add(1, Ordering::Relaxed);
            http::StatusCode::NOT_FOUND
        }
    };
    let router = (Router::new().route("/internal/channel", axum::routing::get(count_upgrade)))
        .fallback(async || "answered");
    tokio::spawn(axum::serve(listener, router).into_future());
    let sender = Sender {
        transport: HttpTransport::new(&Runtime::new(VirtualPlatform::new(0)), None, 64),
        address,
        events: Arc::default(),
    };
    for _ in 0..100 {
        assert_eq!(sender.send_request("/internal/echo", "").await.unwrap().body(), "answered");
    }
    assert_eq!(upgrade_count.load(Ordering::Relaxed), 1);
}

#[tokio::test]
async fn unsigned_request_closes_its_channel() {
    run_with_peers(None, async |sender| {
        sender.wait_for_carrier("channel").await;
        let request = Request::post("/internal/echo").body(Bytes::new()).unwrap();
        let result = sender.transport.send(&sender.address.to_string(), request).await;
        assert!(matches!(result, Err(TransportError::OutcomeUnknown(_))), "{result:?}");
    })
    .await;
}

#[tokio::test]
async fn draining_listener_answers_the_requests_on_a_channel_and_gets_no_further_ones() {
    let (sender, mut listener) = start_peers(None);
    listener.serve_until(sender.wait_for_carrier("channel")).await.unwrap();
    let drain = async {
        sender.events.started.notified().await;
        listener.disable_keep_alive();
        listener.serve_until(sender.wait_for_carrier("connection")).await.unwrap();
        let release_handler = async {
            sleep(Duration::from_millis(600)).await;
            sender.events.released.notify_one();
        };
        tokio::join!(listener.shut_down(), release_handler);
    };
    let both = async { tokio::join!(biased; sender.find_carrier("/internal/wait", ""), drain) };
    assert_eq!(timeout(TEST_TIMEOUT, both).await.unwrap().0, "channel");
}
