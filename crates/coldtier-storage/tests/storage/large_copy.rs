//! Copies of an object that S3 refuses to copy, as it does above 5 GiB.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::DefaultBodyLimit;
use bytes::Bytes;
use coldtier_storage::{RequestClass, UploadSource};
use http::request::Parts;
use http::{Method, Response};
use parking_lot::Mutex;
use tokio::net::TcpListener;

use crate::support::{Client, create_s3_backend};

const REFUSAL: &str = "<Error><Code>InvalidRequest</Code><Message>The specified copy source is \
    larger than the maximum allowable size for a copy source: 5368709120</Message></Error>";

/// Stores the parts of the source, and only compares those of the copy with them.
#[derive(Default)]
struct MockStore {
    source_parts: BTreeMap<usize, Bytes>,
    copied_part_numbers: BTreeSet<usize>,
}

impl MockStore {
    fn handle_request(&mut self, request: &Parts, body: Bytes) -> http::Result<Response<Vec<u8>>> {
        let response = Response::builder().header("ETag", "\"0\"");
        if request.headers.contains_key("x-amz-copy-source") {
            return response.status(400).body(REFUSAL.into());
        }
        if request.method == Method::POST {
            return response.body("<Result><UploadId>1</UploadId><ETag>0</ETag></Result>".into());
        }
        if request.method == Method::PUT {
            let mut parameters = request.uri.query().unwrap().split('&');
            let number =
                parameters.find_map(|p| p.strip_prefix("partNumber=")?.parse().ok()).unwrap();
            if request.uri.path().ends_with("source") {
                self.source_parts.insert(number, body);
            } else if self.source_parts[&number] == body {
                self.copied_part_numbers.insert(number);
            }
            return response.body(Vec::new());
        }
        let range = request.headers["Range"].to_str().unwrap().strip_prefix("bytes=").unwrap();
        let [first, last] =
            <[_; 2]>::from(range.split_once('-').unwrap()).map(|n| n.parse().unwrap());
        let (mut body, mut length) = (Vec::new(), 0);
        for part in self.source_parts.values() {
            let [start, end] =
                [first, last + 1].map(|n: usize| n.saturating_sub(length).min(part.len()));
            body.extend_from_slice(&part[start..end]);
            length += part.len();
        }
        response.status(206).header("Content-Range", format!("bytes {range}/{length}")).body(body)
    }
}

async fn check_copy(length: usize) {
    let store = Arc::new(Mutex::new(MockStore::default()));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (endpoint, state) = (format!("http://{}", listener.local_addr().unwrap()), store.clone());
    let router = Router::new().fallback(async move |request: Parts, body: Bytes| {
        state.lock().handle_request(&request, body).unwrap().map(axum::body::Body::from)
    });
    tokio::spawn(axum::serve(listener, router.layer(DefaultBodyLimit::disable())).into_future());

    let client = Client::new(create_s3_backend(&endpoint, "bucket", "secret"));
    let (cache, mut context) =
        (client.create_cache(0, None), client.create_context(RequestClass::Bulk));
    context.deadline = context.deadline + Duration::from_secs(600);
    let mut contents = vec![0; length];
    (0..length).step_by(1_000_003).for_each(|offset| contents[offset] = offset as u8);
    cache
        .upload_object("0000/source", UploadSource::Bytes(contents.into()), &context)
        .await
        .unwrap();
    client
        .create_copier()
        .copy_object("0000/source", "0000/copy", length as u64, &context)
        .await
        .unwrap();
    let store = store.lock();
    assert!(store.source_parts.values().map(Bytes::len).sum::<usize>() > length);
    assert!(store.source_parts.keys().eq(&store.copied_part_numbers));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn refused_copy_passes_through_the_node() {
    check_copy(20_000_000).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "needs 6 GB of memory"]
async fn object_above_5_gib_is_copied() {
    check_copy(5_400_000_000).await;
}
