//! Connections to the store that are dead or slow.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use coldtier_storage::backend::{Operation, PutCondition, Request, Response};
use coldtier_storage::{Backend, BackendError, GetOutcome, MemoryBackend, RequestClass};
use futures::future::join_all;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::{Barrier, mpsc, watch};

use crate::support::{Client, KEY, MIB, create_s3_backend, generate_bytes};

#[tokio::test]
async fn request_succeeds_after_all_pooled_connections_have_died() {
    const CONNECTION_COUNT: usize = 30;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let (fault, has_fault) = watch::channel(false);
    let barrier = Arc::new(Barrier::new(CONNECTION_COUNT));
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let (is_new, has_fault, barrier) =
                (*has_fault.borrow(), has_fault.clone(), barrier.clone());
            tokio::spawn(async move {
                while stream.read(&mut [0; 4096]).await.is_ok_and(|length| length > 0) {
                    if !is_new && *has_fault.borrow() {
                        continue;
                    }
                    if !is_new {
                        barrier.wait().await;
                    }
                    let response = b"HTTP/1.1 404 Not Found\r\ncontent-length: 37\r\n\r\n\
                        <Error><Code>NoSuchKey</Code></Error>";
                    stream.write_all(response).await.ok();
                }
            });
        }
    });
    let backend = create_s3_backend(&endpoint, "bucket", "secret");
    let send_request = |_| {
        let operation = Operation::Get { range: None, if_none_match: None };
        backend.execute(Request {
            key: KEY.into(),
            operation,
            class: RequestClass::Bulk,
            sink: None,
        })
    };
    join_all((0..CONNECTION_COUNT).map(send_request)).await;
    fault.send_replace(true);
    let client = Client::new(backend);
    let context = client.create_context(RequestClass::Bulk);
    assert_eq!(client.storage.get_object(KEY, None, &context).await, Ok(GetOutcome::NotFound));
}

#[tokio::test]
async fn unanswered_request_closes_no_connection_while_old_ones_respond() {
    const CONNECTION_COUNT: usize = 8;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let (closed_sender, closed_count) = watch::channel(0);
    let (barrier, closed_sender) =
        (Arc::new(Barrier::new(CONNECTION_COUNT)), Arc::new(closed_sender));
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let (barrier, closed_sender) = (barrier.clone(), closed_sender.clone());
            tokio::spawn(async move {
                let (mut buffer, mut is_used) = ([0; 4096], false);
                while let Ok(length @ 1..) = stream.read(&mut buffer).await {
                    let request = String::from_utf8_lossy(&buffer[..length]).into_owned();
                    is_used = true;
                    if request.contains("/parallel") {
                        barrier.wait().await;
                    }
                    if !request.contains("/unanswered") {
                        stream.write_all(b"HTTP/1.1 304 Not Modified\r\n\r\n").await.ok();
                    }
                }
                closed_sender.send_modify(|count| *count += u32::from(is_used));
            });
        }
    });
    let backend = create_s3_backend(&endpoint, "bucket", "secret");
    let send_request = |name: &str| {
        let operation = Operation::Get { range: None, if_none_match: None };
        let key = format!("0000/{name}");
        backend.execute(Request { key, operation, class: RequestClass::Bulk, sink: None })
    };
    join_all(["parallel"; CONNECTION_COUNT].map(send_request)).await;
    let mut unanswered = send_request("unanswered");
    assert!(tokio::time::timeout(Duration::from_secs(1), &mut unanswered).await.is_err());
    send_request("answered").await.ok();
    drop(unanswered);
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert!(*closed_count.borrow() <= 1, "{} connections were closed", *closed_count.borrow());
}

#[tokio::test]
async fn abandoned_upload_stops_sending() {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(64 << 10).unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let listener = socket.listen(16).unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let (sender, mut used_streams) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let sender = sender.clone();
            tokio::spawn(async move { stream.read_u8().await.map(|_| sender.send(stream)) });
        }
    });
    let backend = create_s3_backend(&endpoint, "bucket", "secret");
    let body = generate_bytes(0, 16 * MIB);
    let operation = Operation::Put { body, condition: PutCondition::Always };
    let request = Request { key: KEY.into(), operation, class: RequestClass::Bulk, sink: None };
    let mut stream = tokio::select! {
        result = backend.execute(request) => panic!("{result:?}"),
        stream = used_streams.recv() => stream.unwrap(),
    };
    let byte_count = tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.unwrap();
    assert!(byte_count < 8 * MIB, "{byte_count}");
}

/// Takes a part of each request body every second, for 8 s.
struct SlowLink(MemoryBackend);

#[async_trait]
impl Backend for SlowLink {
    async fn execute(&self, request: Request) -> Result<Response, BackendError> {
        for _ in 0..8 {
            tokio::time::sleep(Duration::from_secs(1)).await;
            request.sink.as_ref().unwrap().record_sent_part();
        }
        self.0.apply_request(request)
    }
}

#[tokio::test(start_paused = true)]
async fn upload_that_makes_progress_does_not_time_out() {
    let client = Client::new(Arc::new(SlowLink(MemoryBackend::new())));
    let context = client.create_context(RequestClass::Bulk);
    client.storage.put_object(KEY, generate_bytes(0, MIB), &context).await.unwrap();
    assert_eq!(context.counters.get_request_count(), 1);
}
