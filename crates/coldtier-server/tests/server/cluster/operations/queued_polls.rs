//! SDK calls that share a FIFO pool of connections, so that polls queue behind later writes.

use std::io::Write;

use flate2::Compression;
use flate2::write::GzEncoder;
use futures::future::join_all;
use tokio::sync::Semaphore;

use super::*;

#[derive(Clone, Copy, Debug)]
struct Load {
    write_count: usize,
    body_bytes: usize,
    connection_count: usize,
    namespace_count: usize,
    entry_node_count: usize,
    is_compressed: bool,
    /// The time for which each write occupies its connection before it arrives.
    upload_time: Duration,
}

const BULK_LOAD: Load = Load {
    write_count: 80,
    body_bytes: 4 << 20,
    connection_count: 8,
    namespace_count: 10,
    entry_node_count: 1,
    is_compressed: false,
    upload_time: Duration::from_millis(10),
};

struct PooledClient<'a> {
    fixture: &'a Fixture,
    load: Load,
    connections: Semaphore,
}

impl PooledClient<'_> {
    /// Sends the request of call `id` with the retries of an SDK. An empty `body` makes it a poll.
    async fn send_request(&self, id: usize, path: &str, body: Bytes) -> Response<Bytes> {
        let mut retry_count = 0;
        loop {
            let connection = self.connections.acquire().await.unwrap();
            let mut request = Request::get(path);
            if !body.is_empty() {
                sleep(self.load.upload_time).await;
                let encoding = if self.load.is_compressed { "gzip" } else { "identity" };
                request = Request::post(path).header("content-encoding", encoding);
                request = request.header("prefer", "respond-async");
            }
            let request = add_python_headers(request, retry_count).body(body.clone()).unwrap();
            let index = id % self.load.entry_node_count;
            let response = self.fixture.send_request(index, request).await.unwrap();
            drop(connection);
            let headers = response.headers();
            let delay = headers.get(header::RETRY_AFTER).map(|delay| delay.to_str().unwrap());
            match delay.filter(|_| !headers.contains_key("x-should-retry")) {
                Some(delay) if retry_count < RETRY_COUNT_MAX => {
                    sleep(Duration::from_secs(delay.parse().unwrap())).await;
                    retry_count += 1;
                }
                _ => return response,
            }
        }
    }

    async fn send_write(&self, id: usize, body: Bytes) -> Response<Bytes> {
        let mut path = format!("/v2/namespaces/n{}", id % self.load.namespace_count);
        let mut response = self.send_request(id, &path, body).await;
        while response.status() == StatusCode::ACCEPTED {
            path = resolve_location(&path, &response);
            response = self.send_request(id, &path, Bytes::new()).await;
        }
        response
    }
}

fn build_body(id: usize, load: Load) -> Bytes {
    let body = json!({"upsert_rows": [{"id": id}]}).to_string() + &" ".repeat(load.body_bytes);
    if !load.is_compressed {
        return body.into();
    }
    let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
    encoder.write_all(body.as_bytes()).unwrap();
    encoder.finish().unwrap().into()
}

async fn assert_every_call_succeeds(load: Load) {
    let fixture = &Fixture::start().await;
    let connections = Semaphore::new(load.connection_count);
    let client = &PooledClient { fixture, load, connections };
    let writes = (0..load.write_count).map(|id| client.send_write(id, build_body(id, load)));
    let writes = timeout(Duration::from_secs(400), join_all(writes));
    let mut failures = writes.await.expect("the calls never finish");
    failures.retain(|response| response.status() != StatusCode::OK);
    assert_eq!(failures.len(), 0, "{load:?}: {:?}", failures.first());
    let mut row_count = 0;
    for index in 0..load.namespace_count {
        let client = fixture.cluster.create_client(0, &format!("n{index}"));
        let count = client.send_query(json!({"aggregate_by": {"n": ["Count"]}})).await.unwrap();
        row_count += count["aggregations"]["n"].as_u64().unwrap() as usize;
    }
    assert_eq!(row_count, load.write_count);
}

#[tokio::test(start_paused = true)]
async fn writes_do_not_wait_for_the_memory_of_their_entry_node() {
    assert_every_call_succeeds(BULK_LOAD).await;
}

#[tokio::test(start_paused = true)]
async fn writes_do_not_wait_for_the_memory_of_their_owner() {
    assert_every_call_succeeds(Load { namespace_count: 1, entry_node_count: 3, ..BULK_LOAD }).await;
}

#[tokio::test(start_paused = true)]
async fn writes_do_not_wait_for_the_memory_of_decompressed_bodies() {
    assert_every_call_succeeds(Load { namespace_count: 1, is_compressed: true, ..BULK_LOAD }).await;
}

#[tokio::test(start_paused = true)]
async fn small_writes_keep_their_retries() {
    assert_every_call_succeeds(Load { write_count: 700, body_bytes: 400_000, ..BULK_LOAD }).await;
}

#[tokio::test(start_paused = true)]
async fn bodies_outlast_the_uploads_that_precede_their_polls() {
    assert_every_call_succeeds(Load { upload_time: Duration::from_secs(3), ..BULK_LOAD }).await;
}

#[tokio::test(start_paused = true)]
async fn abandoned_bodies_fail_no_call_of_their_key() {
    let (fixture, load) = (&Fixture::start().await, Load { body_bytes: 100 << 20, ..BULK_LOAD });
    let client = PooledClient { fixture, load, connections: Semaphore::new(1) };
    let response = client.send_request(0, "/v2/namespaces/n0", build_body(1, load)).await;
    assert_eq!(response.status(), StatusCode::ACCEPTED);
    let write = timeout(Duration::from_secs(35), client.send_write(0, build_body(2, load)));
    assert_eq!(write.await.unwrap().status(), StatusCode::OK);
}

#[tokio::test(start_paused = true)]
async fn unpolled_attempt_yields_the_memory_of_its_owner_and_still_applies() {
    // Nodes 1 and 2 forward their writes, so they hold no contended memory.
    for (entry_index, is_compressed) in [(0, true), (1, true), (1, false)] {
        let load = Load { body_bytes: 90 << 20, is_compressed, ..BULK_LOAD };
        let fixture = &Fixture::start().await;
        let path = format!("/v2/namespaces/{}", fixture.namespace);
        let create_request = |id| {
            let encoding = if is_compressed { "gzip" } else { "identity" };
            Request::post(&path).header("content-encoding", encoding).body(build_body(id, load))
        };
        let mut request = create_request(2).unwrap();
        request.headers_mut().insert("prefer", "respond-async".parse().unwrap());
        let response = fixture.send_request(entry_index, request).await.unwrap();
        sleep(Duration::from_secs(5)).await;
        let other = fixture.send_request(2, create_request(3).unwrap()).await.unwrap();
        assert_eq!(other.status(), StatusCode::OK, "{entry_index}, {load:?}: {other:?}");
        fixture.poll_result(2, &resolve_location(&path, &response)).await.unwrap();
        assert_eq!(fixture.create_client(2).list_ids().await, [1, 2, 3]);
    }
}

#[tokio::test(start_paused = true)]
async fn continuous_writes_displace_abandoned_bodies() {
    let (fixture, load) = (&Fixture::start().await, Load { body_bytes: 8 << 20, ..BULK_LOAD });
    let client = &PooledClient { fixture, load, connections: Semaphore::new(100) };
    let start_write = async |id| {
        let path = format!("/v2/namespaces/n{}", id % load.namespace_count);
        let request = Request::post(path).header("prefer", "respond-async");
        fixture.send_request(0, request.body(build_body(id, load)).unwrap()).await
    };
    drop(timeout(Duration::from_secs(3), join_all((0..16).map(start_write))).await);
    let writes = (0..36).map(async |id| {
        sleep(Duration::from_secs(2 * id as u64)).await;
        let write = timeout(Duration::from_secs(20), client.send_write(id, build_body(id, load)));
        write.await.map(|response| response.status()).ok()
    });
    assert_eq!(join_all(writes).await, [Some(StatusCode::OK); 36]);
}

#[tokio::test(start_paused = true)]
async fn writes_of_a_distant_client_wait_for_memory() {
    let (fixture, load) = (&Fixture::start().await, BULK_LOAD);
    let client = &PooledClient { fixture, load, connections: Semaphore::new(load.write_count) };
    let writes = (0..load.write_count).map(async |id| {
        let path = format!("/v2/namespaces/n{id}");
        let request = Request::post(&path).header("prefer", "respond-async");
        let response = fixture.send_request(0, request.body(build_body(id, load)).unwrap()).await;
        let path = resolve_location(&path, &response.unwrap());
        sleep(Duration::from_millis(1500)).await;
        client.send_request(id, &path, Bytes::new()).await.status()
    });
    assert_eq!(join_all(writes).await, [StatusCode::OK; BULK_LOAD.write_count]);
}
