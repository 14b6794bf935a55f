use std::io::{Read, Write};
use std::net::SocketAddr;

use axum::Extension;
use axum::routing::post;
use coldtier_runtime::SystemPlatform;

use super::*;

const CONNECTION_LIMIT: usize = 8;

/// Refuses the requests to `/excess`.
impl LoadShedder for Router {
    fn is_shedding(&self) -> bool {
        true
    }

    fn refuse_request(&self, head: &httparse::Request, _: usize) -> Option<Vec<u8>> {
        let response = b"HTTP/1.1 429 Too Many Requests\r\ncontent-length: 7\r\n\r\nrefused";
        (head.path == Some("/excess")).then(|| response.into())
    }
}

impl RequestService for Router {
    fn is_peer_request(&self, _: &Parts) -> bool {
        true
    }

    fn accepts_control_token(&self, _: ControlToken) -> bool {
        true
    }

    fn has_api_key(&self, _: &Parts) -> bool {
        true
    }
}

pub(super) fn start_listener(runtime: &Runtime, router: Router) -> (Listener<Router>, SocketAddr) {
    let socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    socket.set_nonblocking(true).unwrap();
    let address = socket.local_addr().unwrap();
    let control_router = Router::new().route(CONTROL_PATH, post(async || "healthy"));
    (Listener::start(socket, runtime, router, control_router, None, CONNECTION_LIMIT), address)
}

fn send_request(address: SocketAddr, path: &str) -> StdTcpStream {
    let mut stream = StdTcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
    let request = format!("POST {path} HTTP/1.1\r\nconnection: close\r\n\r\n");
    stream.write_all(request.as_bytes()).unwrap();
    stream
}

#[tokio::test]
async fn control_request_is_answered_while_the_request_thread_blocks() {
    let runtime = Runtime::new(SystemPlatform::start(1).unwrap());
    let (_listener, address) = start_listener(&runtime, Router::new());
    let mut response = String::new();
    send_request(address, CONTROL_PATH).read_to_string(&mut response).unwrap();
    assert!(response.ends_with("healthy"), "{response}");
}

#[tokio::test]
async fn clients_cannot_take_the_connections_of_membership_messages() {
    let runtime = Runtime::new(SystemPlatform::start(1).unwrap());
    let router = Router::new()
        .route("/pending", post(std::future::pending::<()>))
        .fallback(async || "answered");
    let (mut listener, address) = start_listener(&runtime, router);
    let read_response = |mut stream: StdTcpStream| {
        let mut response = String::new();
        stream.read_to_string(&mut response).map_or(String::new(), |_| response)
    };
    let clients = tokio::task::spawn_blocking(move || {
        let mut streams =
            Vec::from_iter((1..CONNECTION_LIMIT).map(|_| send_request(address, "/pending")));
        assert_eq!(read_response(send_request(address, "/query")), "");
        assert!(read_response(send_request(address, CONTROL_PATH)).ends_with("healthy"));

        // The last connection for clients is not kept alive.
        streams.pop();
        let response = (0..3000).find_map(|_| {
            std::thread::sleep(Duration::from_millis(10));
            let mut stream = StdTcpStream::connect(address).unwrap();
            stream.write_all(b"POST /query HTTP/1.1\r\n\r\n").unwrap();
            Some(read_response(stream)).filter(|response| response.ends_with("answered"))
        });
        assert!(response.unwrap().contains("connection: close"));
    });
    listener.serve_until(async { clients.await.unwrap() }).await.unwrap();
}

#[tokio::test]
async fn shutdown_waits_for_a_long_request() {
    let runtime = Runtime::new(SystemPlatform::start(1).unwrap());
    let (sender, mut events) = mpsc::unbounded_channel();
    let handler = move || async move {
        sender.send("started").unwrap();
        sleep(10 * SHUTDOWN_TIMEOUT).await;
        sender.send("finished").unwrap();
    };
    let (mut listener, address) = start_listener(&runtime, Router::new().fallback(handler));
    let _stream = send_request(address, "/v2/namespaces/copy");
    listener.serve_until(async { assert!(events.recv().await.is_some()) }).await.unwrap();
    tokio::time::pause();
    listener.shut_down().await;
    assert_eq!(events.try_recv(), Ok("finished"));
}

#[tokio::test]
async fn closed_connection_is_visible_before_the_server_reads_it() {
    let runtime = Runtime::new(SystemPlatform::start(1).unwrap());
    let (sender, mut connections) = mpsc::unbounded_channel();
    let handler = move |Extension(connection): Extension<ClientConnection>| {
        sender.send(connection).unwrap();
        std::future::pending::<()>()
    };
    let (mut listener, address) = start_listener(&runtime, Router::new().fallback(handler));
    let stream = send_request(address, "/v2/namespaces/repository");
    let mut connection = None;
    listener.serve_until(async { connection = connections.recv().await }).await.unwrap();
    let connection = connection.unwrap();
    assert!(connection.is_open());

    // This thread never yields again, so the server cannot read the end of the stream.
    drop(stream);
    let is_closed = (0..3000).any(|_| {
        std::thread::sleep(Duration::from_millis(10));
        !connection.is_open()
    });
    assert!(is_closed);
}
