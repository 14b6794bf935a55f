use std::convert::Infallible;
use std::io::{Read, Write};
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use coldtier_server::api::BODY_BYTES_MAX;
use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use futures::{StreamExt, stream};
use rand::distr::{Alphanumeric, SampleString};
use rand::prelude::*;
use serde_json::{Value, json};

use super::client::{NAMESPACE_PATH, QUERY_PATH, TestNode};

const GZIP_HEADERS: [(&str, &str); 2] = [("content-encoding", "gzip"), ("accept-encoding", "gzip")];

fn compress_bytes(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

/// Returns a body without a declared length.
fn create_chunked_body(chunks: impl Iterator<Item = Bytes> + Send + 'static) -> Body {
    Body::from_stream(stream::iter(chunks).map(Ok::<_, Infallible>))
}

#[tokio::test(start_paused = true)]
async fn supports_gzip_in_both_directions() {
    let node = TestNode::start().await;
    let rows = json!([{"id": 1, "text": "word ".repeat(500)}]);
    let write = compress_bytes(json!({"upsert_rows": rows}).to_string().as_bytes());
    node.send_request("POST", NAMESPACE_PATH, &GZIP_HEADERS, write).await.expect_json();

    let query =
        json!({"rank_by": ["id", "asc"], "top_k": 1, "include_attributes": true}).to_string();
    let reply = node.send_request("POST", QUERY_PATH, &GZIP_HEADERS[1..], query.clone()).await;
    assert_eq!(reply.headers["content-encoding"], "gzip");
    let mut text = String::new();
    GzDecoder::new(&reply.body[..]).read_to_string(&mut text).unwrap();
    assert_eq!(serde_json::from_str::<Value>(&text).unwrap()["rows"], rows);

    let refusal = [("accept-encoding", "br, gzip;q=0")];
    assert_eq!(
        node.send_request("POST", QUERY_PATH, &refusal, query).await.expect_json()["rows"],
        rows
    );
}

#[tokio::test(start_paused = true)]
async fn bounds_the_decompressed_size() {
    let node = TestNode::start().await;
    let send_body = |body: Vec<u8>| node.send_request("POST", NAMESPACE_PATH, &GZIP_HEADERS, body);
    let declare_size = |size: usize| {
        let mut body = compress_bytes(&[b' '; 100_000]);
        *body.last_chunk_mut().unwrap() = (size as u32).to_le_bytes();
        body
    };
    send_body(declare_size(BODY_BYTES_MAX + 1)).await.assert_error(413, "expected at most");
    send_body(declare_size(10)).await.assert_error(400, "invalid gzip body");
    send_body(compress_bytes(b"{}").repeat(2)).await.assert_error(400, "one gzip member");
    send_body(b"{\"deletes\": []}".to_vec()).await.assert_error(400, "invalid gzip body");
    let reply =
        node.send_request("POST", NAMESPACE_PATH, &[("content-encoding", "br")], "{}").await;
    reply.assert_error(400, "Content-Encoding");
}

#[tokio::test(start_paused = true)]
async fn bounds_the_body_size_and_the_value_count() {
    let node = TestNode::start().await;
    let padding = Bytes::from(vec![b' '; 1 << 20]);
    let write = Bytes::from(json!({"upsert_rows": [{"id": 1}]}).to_string());
    let body = create_chunked_body([padding.clone(), write].into_iter());
    node.send_request("POST", NAMESPACE_PATH, &[], body).await.expect_json();

    let endless = create_chunked_body(std::iter::repeat(padding));
    node.send_request("POST", NAMESPACE_PATH, &[], endless).await.assert_error(413, "at most");
    let query = vec![b' '; 17 << 20];
    node.send_request("POST", QUERY_PATH, &[], query).await.assert_error(413, "at most 16777216");
    let subqueries = format!(r#"{{"queries": [{}{{}}]}}"#, "{},".repeat(2_000_000));
    node.send_request("POST", QUERY_PATH, &[], subqueries).await.assert_error(413, "too many");
}

#[tokio::test(start_paused = true)]
async fn stalled_uploads_do_not_delay_another_namespace() {
    let node = TestNode::start_with_documents().await;
    let stall_upload = |path, size| {
        let chunks = stream::iter([Ok::<_, Infallible>(Bytes::from(vec![b' '; size]))]);
        node.send_request("POST", path, &[], Body::from_stream(chunks.chain(stream::pending())))
    };
    let paths = ["/v2/namespaces/stalled", "/v2/namespaces/stalled/query"];
    let small_uploads = paths.into_iter().cycle().take(200).map(|path| stall_upload(path, 1));
    let stalled = [stall_upload(paths[0], 1 << 20)].into_iter().chain(small_uploads);
    let others = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let started_at = tokio::time::Instant::now();
        assert_eq!(node.export_rows().await.as_array().unwrap().len(), 4);
        for padding_size in [0, 1 << 20] {
            let write = format!(r#"{{"deletes": [1]{}}}"#, " ".repeat(padding_size));
            node.send_request("POST", NAMESPACE_PATH, &[], write).await.expect_json();
        }
        assert!(started_at.elapsed() < Duration::from_secs(1));
    };
    futures::join!(futures::future::join_all(stalled), others);
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_small_writes_is_told_not_to_retry() {
    let node = TestNode::start().await;
    let stall_upload = |_| {
        // It holds its reservation until the others have been refused.
        let chunks = stream::iter([0, 400, 400]).then(async |delay_ms| {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            Ok::<_, Infallible>(Bytes::from_static(&[b' '; 32 << 10]))
        });
        let body = Body::from_stream(chunks);
        node.send_unchecked_request("POST", NAMESPACE_PATH, &[], body)
    };
    let mut replies = futures::future::join_all((0..4040).map(stall_upload)).await;
    replies.retain(|reply| reply.status == 429);
    assert_eq!(replies.len(), 4000);
    replies.retain(|reply| !reply.headers.contains_key("x-should-retry"));
    assert_eq!(replies.len(), 500);
}

#[tokio::test(start_paused = true)]
async fn writes_without_body_bytes_time_out_and_none_is_refused() {
    let node = TestNode::start().await;
    let stall_upload = |_| {
        let body = Body::from_stream(stream::pending::<Result<Bytes, Infallible>>());
        node.send_unchecked_request("POST", NAMESPACE_PATH, &[], body)
    };
    let started_at = tokio::time::Instant::now();
    for reply in futures::future::join_all((0..4040).map(stall_upload)).await {
        reply.assert_error(408, "did not arrive");
    }
    assert_eq!(started_at.elapsed().as_secs(), 60);
}

#[tokio::test(start_paused = true)]
async fn a_large_body_that_would_time_out_is_refused_on_arrival() {
    let node = TestNode::start().await;
    // Each holds most of the budget for 1 s, and 8 arrive in that time.
    let send_upload = async |index| {
        tokio::time::sleep(Duration::from_millis(125) * index).await;
        let failure = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            Err(std::io::Error::other("the client has left"))
        };
        let chunks = stream::iter([Ok(vec![b' '; 1 << 20])]).chain(stream::once(failure));
        let sent_at = tokio::time::Instant::now();
        let path = format!("/v2/namespaces/upload-{index}");
        let reply = node.send_request("POST", &path, &[], Body::from_stream(chunks)).await;
        (reply, sent_at.elapsed())
    };
    let mut results = futures::future::join_all((0..80).map(send_upload)).await;
    results.retain(|(reply, _)| reply.status == 429);
    assert!((25..35).contains(&results.len()), "{}", results.len());
    for (reply, latency) in results {
        assert_eq!((&reply.headers["retry-after"], latency), (&30.into(), Duration::ZERO));
    }
}

#[tokio::test(start_paused = true)]
async fn compressed_bulk_writes_are_paced_by_their_decompressed_size() {
    let node = TestNode::start_with_documents().await;
    node.delay_storage();
    let mut generator = StdRng::seed_from_u64(0);
    let text = Alphanumeric.sample_string(&mut generator, 1 << 20);
    let mut json = json!({"patch_rows": [{"id": 9, "text": text}]}).to_string().into_bytes();
    json.resize(80 << 20, b' ');
    let body = Bytes::from(compress_bytes(&json));
    let send_write =
        || node.send_unchecked_request("POST", NAMESPACE_PATH, &GZIP_HEADERS, body.clone());
    // This body fails as soon as it is read, before a write's deadline would start.
    let measure_wait = async {
        tokio::time::sleep(Duration::from_millis(10)).await;
        let (sent_at, body) = (tokio::time::Instant::now(), vec![b' '; 50 << 20]);
        let reply = node.send_unchecked_request("POST", NAMESPACE_PATH, &GZIP_HEADERS, body).await;
        reply.assert_error(400, "no gzip header");
        sent_at.elapsed()
    };
    let (reply, wait) = futures::join!(send_write(), measure_wait);
    assert_eq!(reply.status, 200);
    assert!(wait >= Duration::from_millis(90), "the next body was read after {wait:?}");
}

#[tokio::test(start_paused = true)]
async fn a_stalled_upload_times_out_and_fails_no_query_or_large_body() {
    let node = TestNode::start_with_documents().await;
    let padding = Bytes::from(vec![b' '; 1 << 20]);
    let chunks = stream::iter([Ok::<_, Infallible>(padding.clone())]).chain(stream::pending());
    let stalled = node.send_request("POST", NAMESPACE_PATH, &[], Body::from_stream(chunks));
    let others = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(node.export_rows().await.as_array().unwrap().len(), 4);
        let write = [&padding[..], br#"{"deletes": [1]}"#].concat();
        node.send_request("POST", NAMESPACE_PATH, &[], write).await
    };
    let (stalled, large) = futures::join!(stalled, others);
    stalled.assert_error(408, "did not arrive");
    assert_eq!(large.expect_json()["rows_deleted"], 1);
}

#[tokio::test(start_paused = true)]
async fn a_slow_upload_delays_large_bodies_but_not_queries() {
    let node = TestNode::start_with_documents().await;
    let padding = Bytes::from(vec![b' '; 1 << 20]);
    let chunks = stream::repeat(padding.clone()).then(async |chunk| {
        tokio::time::sleep(Duration::from_millis(450)).await;
        Ok::<_, Infallible>(chunk)
    });
    let stalled = node.send_request("POST", NAMESPACE_PATH, &[], Body::from_stream(chunks));
    let others = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(node.export_rows().await.as_array().unwrap().len(), 4);
        node.send_request("POST", NAMESPACE_PATH, &[], padding).await
    };
    let (stalled, large) = futures::join!(stalled, others);
    stalled.assert_error(408, "did not arrive");
    large.assert_error(429, "no memory");
    assert!(large.headers.contains_key("retry-after"));
}

#[tokio::test(start_paused = true)]
async fn a_body_in_small_chunks_arrives_in_time_beside_queries() {
    let node = TestNode::start_with_documents().await;
    let padding = std::iter::repeat_n(Bytes::from_static(&[b' '; 64]), 100_000);
    let body = create_chunked_body(padding.chain([r#"{"deletes": [1]}"#.into()]));
    let send_queries = async {
        loop {
            node.export_rows().await;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        response = node.send_request("POST", NAMESPACE_PATH, &[], body) => {
            assert_eq!(response.expect_json()["rows_deleted"], 1);
        }
        () = send_queries => {}
    }
}

#[tokio::test(start_paused = true)]
async fn ignores_one_region_segment() {
    let node = TestNode::start_with_documents().await;
    node.get("/gcp-us-central1/v1/namespaces/documents/schema").await.expect_json();
    node.get("/v1/v1/namespaces").await.expect_json();
    assert_eq!(node.get("/a/b/v1/namespaces/documents/schema").await.status, 404);
}

#[tokio::test(start_paused = true)]
async fn returns_a_request_id() {
    let node = TestNode::start().await;
    let get_id = async |id| {
        let reply = node.send_request("GET", "/unknown", &[("x-request-id", id)], ()).await;
        reply.headers["x-request-id"].clone()
    };
    assert_eq!(get_id("trace-7").await, "trace-7");
    assert_ne!(get_id("not \"safe\"").await, get_id("not \"safe\"").await);
}

#[tokio::test(start_paused = true)]
async fn bounds_the_size_of_a_response() {
    let node = TestNode::start().await;
    let schema = json!({"text": {"type": "string", "filterable": false}});
    let write = json!({"upsert_rows": [{"id": 1, "text": "a".repeat(5 << 20)}], "schema": schema});
    node.send_request("POST", NAMESPACE_PATH, &[], write.to_string()).await.expect_json();
    let subquery = json!({"rank_by": ["id", "asc"], "top_k": 1, "include_attributes": true});
    let query = json!({"queries": vec![subquery; 13]}).to_string();
    let reply = node.send_request("POST", QUERY_PATH, &[], query).await;
    reply.assert_error(400, "the returned attributes exceed 67108864 bytes");
}

#[tokio::test(start_paused = true)]
async fn disables_backpressure_only_for_plain_upserts_and_deletes() {
    let node = TestNode::start().await;
    let mut write =
        json!({"upsert_rows": [{"id": 1}], "deletes": [2], "disable_backpressure": true});
    node.send_request("POST", NAMESPACE_PATH, &[], write.to_string()).await.expect_json();
    write["upsert_condition"] = json!(["id", "Eq", null]);
    let reply = node.send_request("POST", NAMESPACE_PATH, &[], write.to_string()).await;
    reply.assert_error(400, "disable_backpressure");
}

#[tokio::test(start_paused = true)]
async fn accepts_a_head_request_and_a_byte_order_mark() {
    let node = TestNode::start().await;
    let reply = node.send_unchecked_request("HEAD", "/readyz", &[], ()).await;
    assert_eq!((reply.status, reply.body.len()), (200, 0));
    let body = format!("\u{feff}{}", json!({"upsert_rows": [{"id": 1}]}));
    node.send_unchecked_request("POST", NAMESPACE_PATH, &[], body).await.expect_json();
    assert_eq!(node.export_rows().await, json!([{"id": 1}]));
}
