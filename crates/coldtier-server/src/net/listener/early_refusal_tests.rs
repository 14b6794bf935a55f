use axum::routing::post;
use coldtier_runtime::SystemPlatform;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};

use super::tests::start_listener;
use super::*;

const EXCESS_REQUEST: &str = "POST /excess HTTP/1.1\r\ncontent-length: 2\r\n\r\nab";
/// Lets the server read one segment before the next is sent.
const SEGMENT_INTERVAL: Duration = Duration::from_millis(20);

struct Connection(BufReader<TcpStream>);

impl Connection {
    /// Sends each of `segments` by itself, and returns the bodies of `response_count` responses.
    async fn exchange_messages(&mut self, segments: &[&str], response_count: usize) -> Vec<String> {
        for segment in segments {
            self.0.write_all(segment.as_bytes()).await.unwrap();
            sleep(SEGMENT_INTERVAL).await;
        }
        let mut bodies = Vec::new();
        for _ in 0..response_count {
            let (mut line, mut body) = (String::new(), Vec::new());
            while line != "\r\n" {
                line.clear();
                assert_ne!(self.0.read_line(&mut line).await.unwrap(), 0);
                if let Some(length) = line.strip_prefix("content-length:") {
                    body.resize(length.trim().parse().unwrap(), 0);
                }
            }
            self.0.read_exact(&mut body).await.unwrap();
            bodies.push(String::from_utf8(body).unwrap());
        }
        bodies
    }
}

/// Runs `client` on a connection whose first request was answered. The router echoes each body.
async fn run_client(client: impl AsyncFnOnce(Connection)) {
    let runtime = Runtime::new(SystemPlatform::start(1).unwrap());
    let router = Router::new()
        .route("/slow", post(async || sleep(10 * SEGMENT_INTERVAL).map(|()| "slow").await))
        .route("/large", post(async || "a".repeat(16 << 20)))
        .fallback(async |body: String| body);
    let (mut listener, address) = start_listener(&runtime, router);
    let run = async {
        let stream = TcpStream::connect(address).await.unwrap();
        stream.set_nodelay(true).unwrap();
        let mut connection = Connection(BufReader::new(stream));
        // The first request authenticates the connection.
        assert_eq!(connection.exchange_messages(&[EXCESS_REQUEST], 1).await, ["ab"]);
        client(connection).await;
    };
    let run = async { timeout(Duration::from_secs(60), run).await.unwrap() };
    listener.serve_until(run).await.unwrap();
}

#[tokio::test]
async fn refusals_and_answers_alternate_on_one_connection() {
    run_client(async |mut connection| {
        for length in [0, 10, 20_000, 100_000] {
            let body = String::from_iter(('a'..='z').cycle().take(length));
            let request = format!("POST /echo HTTP/1.1\r\nContent-Length: {length}\r\n\r\n{body}");
            assert_eq!(connection.exchange_messages(&[&request], 1).await, [body]);
            for _ in 0..2 {
                assert_eq!(connection.exchange_messages(&[EXCESS_REQUEST], 1).await, ["refused"]);
            }
        }
    })
    .await;
}

#[tokio::test]
async fn refusal_never_precedes_an_earlier_response() {
    let large_body = "a".repeat(16 << 20);
    for (path, expected_body) in [("/slow", "slow"), ("/large", &large_body)] {
        let request = format!("POST {path} HTTP/1.1\r\n\r\n");
        for segments in [&[&request, EXCESS_REQUEST][..], &[&(request.clone() + EXCESS_REQUEST)]] {
            run_client(async |mut connection| {
                assert!(connection.exchange_messages(segments, 2).await[0] == expected_body);
            })
            .await;
        }
    }
}

#[tokio::test]
async fn body_that_looks_like_a_request_is_not_refused() {
    let length = EXCESS_REQUEST.len();
    let sized_head = format!("POST /echo HTTP/1.1\r\ncontent-length: {length}\r\n\r\n");
    let chunked_head =
        format!("POST /echo HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n{length:x}\r\n");
    for segments in [
        &[&sized_head, EXCESS_REQUEST][..],
        &[&sized_head[..10], &sized_head[10..], EXCESS_REQUEST],
        &[&chunked_head, EXCESS_REQUEST, "\r\n0\r\n\r\n"],
    ] {
        run_client(async |mut connection| {
            assert_eq!(connection.exchange_messages(segments, 1).await, [EXCESS_REQUEST]);
        })
        .await;
    }
}

#[tokio::test]
async fn request_that_closes_its_connection_reaches_the_router() {
    run_client(async |mut connection| {
        let request = EXCESS_REQUEST.replace("1.1\r\n", "1.1\r\nConnection: close\r\n");
        assert_eq!(connection.exchange_messages(&[&request], 1).await, ["ab"]);
        assert_eq!(connection.0.read(&mut [0]).await.unwrap(), 0);
    })
    .await;
}
