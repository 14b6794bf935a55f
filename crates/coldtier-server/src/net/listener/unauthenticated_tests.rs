//! What a client without a key gets from the listener of a real node.

use std::net::SocketAddr;

use coldtier_cluster::{SIGNATURE_HEADER, compute_control_token, sign_request};
use coldtier_runtime::SystemPlatform;
use coldtier_storage::MemoryBackend;
use sha2::{Digest, Sha256};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::TlsConnector;

use super::*;
use crate::api::ApiKeyArgs;
use crate::net::tls::{CONTROL_PROTOCOL, create_test_config, encode_token_protocol};
use crate::net::transport::HttpTransport;
use crate::routing::build_control_router;
use crate::{Node, NodeConfig};

const CONNECTION_LIMIT: usize = 64;
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
const KEYED_REQUEST: &str = "GET /healthz HTTP/1.1\r\nauthorization: Bearer key\r\n\r\n";
const LAST_REQUEST: &str = "GET /healthz HTTP/1.1\r\nconnection: close\r\n\r\n";

async fn run_with_node(check: impl AsyncFnOnce(SocketAddr)) {
    run_with_tls_node(None, async |address, _| check(address).await).await;
}

async fn run_with_tls_node(
    tls: Option<Arc<ServerConfig>>,
    check: impl AsyncFnOnce(SocketAddr, &Node),
) {
    let runtime = Runtime::new(SystemPlatform::start(1).unwrap());
    let socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    socket.set_nonblocking(true).unwrap();
    let address = socket.local_addr().unwrap();
    let key_file = tempfile::NamedTempFile::new().unwrap();
    let keys = serde_json::json!({"keys": [{
        "name": "tenant",
        "sha256": hex::encode(Sha256::digest("key")),
        "namespace_prefixes": [""],
        "permissions": ["read"],
    }]});
    std::fs::write(&key_file, keys.to_string()).unwrap();
    let args = ApiKeyArgs { api_keys_file: Some(key_file.path().into()) };
    let mut config = NodeConfig::new(&address.to_string());
    config.api_keys = args.load_keys(address.ip(), &runtime).unwrap();
    let transport = Arc::new(HttpTransport::new(&runtime, None, CONNECTION_LIMIT));
    let node = Node::start(config, runtime.clone(), Arc::new(MemoryBackend::default()), transport);
    let (router, control_router) =
        (node.get_router(), build_control_router(node.get_cluster().clone()));
    let mut listener =
        Listener::start(socket, &runtime, router, control_router, tls, CONNECTION_LIMIT);
    listener.serve_until(check(address, &node)).await.unwrap();
}

async fn send_text(address: SocketAddr, text: &str) -> TcpStream {
    let mut stream = TcpStream::connect(address).await.unwrap();
    stream.write_all(text.as_bytes()).await.ok();
    stream
}

/// Returns what arrives before a close or a reset.
async fn read_until_closed(mut stream: impl AsyncRead + Unpin) -> String {
    let mut bytes = Vec::new();
    let result = timeout(RESPONSE_TIMEOUT, stream.read_to_end(&mut bytes)).await;
    assert!(result.is_ok(), "the connection is open after {RESPONSE_TIMEOUT:?}");
    String::from_utf8_lossy(&bytes).into_owned()
}

#[tokio::test]
async fn request_without_a_key_is_the_last_of_its_connection() {
    run_with_node(async |address| {
        for path in [CONTROL_PATH, "/internal/clusters", "/internal/namespaces", "/v2/namespaces/a"]
        {
            let requests = format!("POST {path} HTTP/1.1\r\n\r\n{LAST_REQUEST}");
            let responses = read_until_closed(send_text(address, &requests).await).await;
            assert_eq!(responses.matches("HTTP/1.1 ").count(), 1, "{responses}");
            assert!(responses.contains("connection: close"), "{responses}");
        }
    })
    .await;
}

#[tokio::test]
async fn partial_requests_do_not_exhaust_the_connections() {
    run_with_node(async |address| {
        let mut streams = Vec::new();
        for index in 0..2 * CONNECTION_LIMIT {
            let path = [CONTROL_PATH, "/healthz"][index % 2];
            streams.push(send_text(address, &format!("POST {path}")).await);
        }
        // The oldest one was accepted below the keep-alive limit.
        assert_eq!(read_until_closed(streams.remove(0)).await, "");
        let wait_for_response = async {
            while read_until_closed(send_text(address, LAST_REQUEST).await).await.is_empty() {
                sleep(ACCEPT_RETRY_DELAY).await;
            }
        };
        timeout(RESPONSE_TIMEOUT, wait_for_response).await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn only_an_authenticated_connection_outlasts_the_authentication_timeout() {
    run_with_node(async |address| {
        let partial_stream = send_text(address, "GET /healthz").await;
        let mut keyed_stream = send_text(address, KEYED_REQUEST).await;
        keyed_stream.peek(&mut [0]).await.unwrap();
        tokio::time::pause();
        tokio::time::advance(2 * AUTHENTICATION_TIMEOUT).await;
        tokio::time::resume();
        assert_eq!(read_until_closed(partial_stream).await, "");
        keyed_stream.write_all(LAST_REQUEST.as_bytes()).await.unwrap();
        assert_eq!(read_until_closed(keyed_stream).await.matches("HTTP/1.1 200").count(), 2);
    })
    .await;
}

#[tokio::test]
async fn silent_tls_connections_without_a_token_do_not_exhaust_the_connections() {
    let (tls, _directory) = create_test_config();
    run_with_tls_node(Some(tls.server.clone()), async |address, node| {
        node.get_cluster().wait_for_newer_map(0).await;
        let connect = async |token: Option<ControlToken>| {
            let mut config = tls.client.clone();
            config.alpn_protocols = vec![CONTROL_PROTOCOL.to_vec()];
            config.alpn_protocols.extend(token.map(encode_token_protocol));
            let connector = TlsConnector::from(Arc::new(config));
            let stream = TcpStream::connect(address).await.unwrap();
            let handshake = connector.connect(address.ip().into(), stream);
            timeout(RESPONSE_TIMEOUT, handshake).await.expect("the node accepts no connection")
        };
        let token = compute_control_token(&node.get_cluster().get_map());
        let mut peer_stream = connect(Some(token)).await.unwrap();
        let heartbeat = create_heartbeat(node, "keep-alive").await;
        peer_stream.write_all(&heartbeat).await.unwrap();
        assert_eq!(peer_stream.read_u8().await.unwrap(), b'H');

        let mut streams = Vec::new();
        for _ in 0..2 * CONNECTION_LIMIT {
            streams.extend(connect(None).await);
        }
        assert_eq!(read_until_closed(streams.remove(0)).await, "");
        peer_stream.write_all(&create_heartbeat(node, "close").await).await.unwrap();
        assert_eq!(read_until_closed(peer_stream).await.matches("TTP/1.1 200").count(), 2);
    })
    .await;
}

/// Returns the bytes of a heartbeat that `node` signs for itself, with this `connection` header.
async fn create_heartbeat(node: &Node, connection: &str) -> Vec<u8> {
    let (map, incarnation) = (node.get_cluster().get_map(), node.get_cluster().get_incarnation());
    let mut parts = Request::post(CONTROL_PATH).body(()).unwrap().into_parts().0;
    sign_request(&map, (incarnation, 0), incarnation, None, &mut parts, &[0]).await;
    let signature = parts.headers[SIGNATURE_HEADER].to_str().unwrap();
    let headers = format!("{SIGNATURE_HEADER}: {signature}\r\nconnection: {connection}");
    format!("POST {CONTROL_PATH} HTTP/1.1\r\n{headers}\r\ncontent-length: 1\r\n\r\n\0").into_bytes()
}
