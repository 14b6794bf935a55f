//! Uploads that stall hold little memory, and do not fail or delay other tenants.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use hyper::body::{Frame, SizeHint};
use tokio::time::{Instant, sleep, timeout};

use super::authentication::start_node;
use super::client::{Reply, TestNode};

const WRITE: &str = r#"{"upsert_rows": [{"id": 1}]}"#;
const QUERY: &str = r#"{"rank_by": ["id", "asc"], "top_k": 1}"#;
const STALL_DURATION: Duration = Duration::from_secs(30);

/// Sends `padding_size` spaces without a declared length, and `json` after `pause`.
async fn send_upload(
    node: &TestNode,
    (key, path): (&str, &str),
    (padding_size, pause, json): (usize, Duration, &'static str),
) -> Reply {
    let rest = async move {
        sleep(pause).await;
        Bytes::from(json)
    };
    let chunks = stream::iter([vec![b' '; padding_size].into()]).chain(stream::once(rest));
    let body = Body::from_stream(chunks.map(Ok::<_, Infallible>));
    let (path, authorization) = (format!("/v2/namespaces/{path}"), format!("Bearer {key}"));
    node.send_unchecked_request("POST", &path, &[("authorization", &authorization)], body).await
}

/// Sends a query, a small write and a large one with `key`, after the uploads have started.
async fn assert_requests_succeed(node: &TestNode, key: &str, latency_max: Duration) {
    sleep(Duration::from_millis(100)).await;
    let started_at = Instant::now();
    let requests = [("acme-1/query", 0, QUERY), ("acme-1", 0, WRITE), ("acme-2", 1 << 20, WRITE)];
    let requests = requests
        .map(|(path, size, json)| send_upload(node, (key, path), (size, Duration::ZERO, json)));
    for reply in join_all(requests).await {
        reply.expect_json();
    }
    assert!(started_at.elapsed() < latency_max, "{:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn stalled_uploads_to_many_names_spare_other_requests() {
    // Bytes that have arrived count against their key. The others count against nobody.
    for (padding_size, key) in [(1, "acme"), (500 << 10, "root"), (600 << 10, "root")] {
        let (node, _file) = start_node().await;
        let stall_upload = async |index: usize| {
            let path = format!("acme-stalled-{index}{}", ["", "/query"][index % 2]);
            send_upload(&node, ("acme", &path), (padding_size, STALL_DURATION, "")).await
        };
        let others = assert_requests_succeed(&node, key, Duration::from_secs(2));
        futures::join!(join_all((0..400).map(stall_upload)), others);
    }
}

#[tokio::test(start_paused = true)]
async fn stalled_upload_releases_its_reservation_and_resumes() {
    let (node, _file) = start_node().await;
    let stalled = send_upload(&node, ("acme", "acme-3"), (1 << 20, STALL_DURATION, WRITE));
    let others = assert_requests_succeed(&node, "acme", Duration::from_secs(2));
    futures::join!(stalled, others).0.expect_json();
}

#[tokio::test(start_paused = true)]
async fn upload_that_stalls_with_many_bytes_fails_only_if_others_wait() {
    let (node, _file) = start_node().await;
    let stall_upload = || send_upload(&node, ("acme", "acme-3"), (40 << 20, STALL_DURATION, WRITE));
    stall_upload().await.expect_json();
    let others = assert_requests_succeed(&node, "acme", Duration::from_secs(5));
    futures::join!(stall_upload(), others).0.assert_error(408, "stalled");
}

/// Declares 1 MB, yields 200 kB and then stalls. It counts its first read.
struct PartialBody(Option<Arc<AtomicUsize>>);

impl HttpBody for PartialBody {
    type Data = Bytes;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        _: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Infallible>>> {
        let Some(read_count) = self.0.take() else { return Poll::Pending };
        read_count.fetch_add(1, Ordering::Relaxed);
        Poll::Ready(Some(Ok(Frame::data(Bytes::from_static(&[b' '; 200_000])))))
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(1_000_000)
    }
}

#[tokio::test(start_paused = true)]
async fn uploads_are_not_read_while_they_wait_for_memory_or_for_their_disposal() {
    for (key, read_count_max) in [("Bearer root", 200), ("Bearer unknown", 512)] {
        let ((node, _file), read_count) = (start_node().await, Arc::<AtomicUsize>::default());
        let start_upload = async |index| {
            let (path, body) =
                (format!("/v2/namespaces/n{index}"), PartialBody(Some(read_count.clone())));
            let headers = [("authorization", key)];
            node.send_unchecked_request("POST", &path, &headers, Body::new(body)).await;
            sleep(STALL_DURATION).await;
        };
        timeout(Duration::from_millis(400), join_all((0..2000).map(start_upload)))
            .await
            .unwrap_err();
        let read_count = read_count.load(Ordering::Relaxed);
        assert!((100..=read_count_max).contains(&read_count), "{read_count} bodies were read");
    }
}
