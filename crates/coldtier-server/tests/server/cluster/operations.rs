//! Writes that their clients confirm by a poll.

mod equal_bodies;
mod lifecycle;
mod long_attempts;
mod per_call_keys;
mod queued_polls;
mod redirects;
mod results;
mod unpolled;

use std::time::Duration;

use bytes::Bytes;
use http::request::Builder;
use http::{Request, Response, StatusCode, header};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::environment::{ProcessState, StorageFault};
use crate::cluster::harness::{Client, TestCluster, format_address};

/// The SDKs' default.
const RETRY_COUNT_MAX: usize = 4;

/// A cluster whose node 0 owns a namespace with value 0 in row 1.
struct Fixture {
    cluster: TestCluster,
    namespace: String,
}

impl Fixture {
    async fn start() -> Self {
        let cluster = TestCluster::start(3).await;
        let fixture = Self { namespace: cluster.find_namespace(0), cluster };
        fixture.create_client(0).write_value(0).await.unwrap();
        fixture
    }

    fn create_client(&self, index: usize) -> Client {
        self.cluster.create_client(index, &self.namespace)
    }

    async fn send_request(&self, index: usize, request: Request<Bytes>) -> Option<Response<Bytes>> {
        self.cluster.environment.send_request(&format_address(index), request).await.ok()
    }

    /// Sends a request with `Prefer: respond-async` to node `index`, and returns the path of its poll.
    async fn start_operation(&self, index: usize, method: &str, path: &str, body: Value) -> String {
        let path = path.replace("{}", &self.namespace);
        let request =
            Request::builder().method(method).uri(&path).header("prefer", "respond-async");
        let response = self.send_request(index, request.body(body.to_string().into()).unwrap());
        resolve_location(&path, &response.await.unwrap())
    }

    async fn start_write(&self, index: usize, body: Value) -> String {
        self.start_operation(index, "POST", "/v2/namespaces/{}", body).await
    }

    async fn send_poll(&self, index: usize, path: &str) -> Option<Response<Bytes>> {
        self.send_request(index, Request::get(path).body(Bytes::new()).unwrap()).await
    }

    /// Polls through node `index` as the SDKs do. An error is the `code` of the last response.
    async fn poll_result(&self, index: usize, path: &str) -> Result<Value, String> {
        let mut retry_count = 0;
        let response = loop {
            let response = self.send_poll(index, path).await.unwrap();
            let is_transient = response.status().is_server_error() || response.status() == 429;
            let is_forbidden = response.headers().contains_key("x-should-retry");
            if !is_transient || is_forbidden || retry_count == RETRY_COUNT_MAX {
                break response;
            }
            retry_count += 1;
            sleep(Duration::from_secs(1)).await;
        };
        let mut body: Value = serde_json::from_slice(response.body()).unwrap();
        match response.status() {
            StatusCode::OK => {}
            StatusCode::ACCEPTED => {
                body =
                    Box::pin(self.poll_result(index, &resolve_location(path, &response))).await?;
            }
            _ => return Err(body["code"].as_str().unwrap().to_owned()),
        }
        assert_eq!(body["status"], "finished");
        Ok(body["result"]["success"].take())
    }
}

fn resolve_location(path: &str, response: &Response<Bytes>) -> String {
    assert_eq!(response.status(), StatusCode::ACCEPTED, "{response:?}");
    assert_eq!(response.headers()["preference-applied"], "respond-async");
    let location = response.headers()[header::LOCATION].to_str().unwrap();
    format!("{}/{}", path.rsplit_once('/').unwrap().0, location.strip_prefix("./").unwrap())
}

fn add_python_headers(request: Builder, retry_count: usize) -> Builder {
    request
        .header("x-stainless-lang", "python")
        .header("x-stainless-package-version", "3.5.1")
        .header("x-stainless-retry-count", retry_count)
}

fn build_upsert(value: u64) -> Value {
    json!({"upsert_rows": [{"id": 1, "value": value}]})
}

/// A second application would patch no row.
fn build_increment() -> Value {
    json!({"patch_by_filter": {"filters": ["value", "Eq", 0], "patch": {"value": 1}}})
}

#[tokio::test(start_paused = true)]
async fn write_applies_once_when_any_node_gets_its_poll() {
    for (entry_index, poll_index) in [(0, 0), (0, 1), (0, 2), (1, 0), (1, 1), (1, 2)] {
        let fixture = Fixture::start().await;
        let path = fixture.start_write(entry_index, build_increment()).await;
        sleep(Duration::from_secs(1)).await;
        assert_eq!(fixture.create_client(2).read_value().await, Ok(0));
        for index in [poll_index, 0, 1, 2] {
            let result = fixture.poll_result(index, &path).await.unwrap();
            assert_eq!([&result["snapshot_version"], &result["rows_patched"]], [2, 1]);
        }
        assert_eq!(fixture.create_client(2).read_value().await, Ok(1));
    }
}

#[tokio::test(start_paused = true)]
async fn every_ordered_route_waits_for_its_poll() {
    let routes = [
        ("POST", "/v2/namespaces/{}", build_upsert(1)),
        ("POST", "/region/v1/namespaces/{}/schema", json!({"value": {"filterable": false}})),
        ("PATCH", "/v1/namespaces/{}/metadata", json!({"read_only": false})),
        ("DELETE", "/v2/namespaces/{}", json!({})),
        ("POST", "/v2/namespaces/{}", json!({"branch_from_namespace": "source"})),
    ];
    let fixture = Fixture::start().await;
    fixture.cluster.create_client(0, "source").write_value(7).await.unwrap();
    let read_state = async || {
        let query = json!({"rank_by": ["id", "asc"], "top_k": 1});
        let response = fixture.create_client(2).send_query(query).await;
        response.map(|body| body["snapshot_version"].as_u64().unwrap())
    };
    for (method, path, body) in routes {
        let state = read_state().await;
        let poll_path = fixture.start_operation(1, method, path, body).await;
        sleep(Duration::from_secs(1)).await;
        assert_eq!(read_state().await, state, "{method} {path}");
        fixture.poll_result(2, &poll_path).await.unwrap();
        assert_ne!(read_state().await, state, "{method} {path}");
    }
}

#[tokio::test(start_paused = true)]
async fn late_poll_does_not_undo_a_newer_write() {
    for (entry_index, delay_ms) in [(0, 0), (1, 0), (1, 500), (1, 3000), (1, 20_000)] {
        let fixture = Fixture::start().await;
        let path = fixture.start_write(entry_index, build_upsert(1)).await;
        let deliver_poll = async {
            sleep(Duration::from_millis(delay_ms)).await;
            for index in 0..3 {
                fixture.send_poll(index, &path).await;
            }
        };
        let client = fixture.create_client(2);
        tokio::join!(deliver_poll, client.write_value(2)).1.unwrap();
        fixture.cluster.run_for(Duration::from_secs(12)).await;
        assert_eq!(client.read_value().await, Ok(2), "{entry_index} {delay_ms}");
    }
}

#[tokio::test(start_paused = true)]
async fn unpolled_write_delays_only_overlapping_ones_and_follows_them_if_its_client_waits() {
    let fixture = Fixture::start().await;
    let (path, client) = (fixture.start_write(1, build_upsert(1)).await, fixture.create_client(2));
    for (id, limit_ms) in [(2, 500), (1, 2500)] {
        let write = client.send_write(json!({"upsert_rows": [{"id": id, "value": 2}]}));
        timeout(Duration::from_millis(limit_ms), write).await.unwrap().unwrap();
    }
    fixture.poll_result(2, &path).await.unwrap();
    assert_eq!(client.read_value().await, Ok(1));
}

#[tokio::test(start_paused = true)]
async fn failure_of_one_node_after_the_challenge_fails_no_call() {
    for (entry_index, failed_index) in [(0, 0), (1, 0), (1, 1)] {
        for (is_killed, delay_ms) in [true, false].into_iter().flat_map(|is_killed| {
            [0, 1, 2, 3, 5, 10, 30, 100, 200].map(|delay_ms| (is_killed, delay_ms))
        }) {
            let mut fixture = Fixture::start().await;
            let fault = StorageFault::DelayData(Duration::from_millis(20));
            fixture.cluster.set_storage_fault(0..3, Some(fault));
            let path = fixture.start_write(entry_index, build_increment()).await;
            // The response to this poll is lost.
            let _ = timeout(Duration::from_millis(delay_ms), fixture.send_poll(2, &path)).await;
            match is_killed {
                true => fixture.cluster.kill_node(failed_index),
                false => fixture.cluster.set_state(failed_index, ProcessState::Paused),
            }
            let case = format!("{entry_index} {failed_index} {is_killed} {delay_ms}");
            let result = fixture.poll_result(2, &path).await.expect(&case);
            assert_eq!(result["rows_patched"], 1, "{case}");
            assert_eq!(fixture.create_client(2).read_value().await, Ok(1), "{case}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn draining_node_waits_for_its_polls_and_delegates_new_writes() {
    for entry_index in [0, 1] {
        let fixture = Fixture::start().await;
        let path = fixture.start_write(entry_index, build_increment()).await;
        let node = fixture.cluster.get_node(entry_index);
        let shut_down = async {
            node.drain().await;
            node.close_operations().await;
            Instant::now()
        };
        let poll = async {
            sleep(Duration::from_secs(2)).await;
            let polled_at = Instant::now();
            assert_eq!(fixture.poll_result(entry_index, &path).await.unwrap()["rows_patched"], 1);
            polled_at
        };
        let (closed_at, polled_at) = tokio::join!(shut_down, poll);
        assert!(polled_at <= closed_at);

        let path = fixture.start_write(entry_index, build_upsert(2)).await;
        timeout(Duration::from_millis(1), node.close_operations()).await.unwrap();
        fixture.poll_result(2, &path).await.unwrap();
        assert_eq!(fixture.create_client(2).read_value().await, Ok(2));
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_writes_of_one_row_need_one_poll_each() {
    let fixture = &Fixture::start().await;
    let writes = (0..200).map(async |index| {
        sleep(Duration::from_millis(index / 4)).await;
        let path = fixture.start_write(index as usize % 3, build_upsert(index)).await;
        sleep(Duration::from_millis(index * 37 % 50)).await;
        fixture.send_poll(index as usize % 2, &path).await.unwrap().status()
    });
    assert_eq!(futures::future::join_all(writes).await, [StatusCode::OK; 200]);
}

#[tokio::test(start_paused = true)]
async fn plain_preference_gets_the_response_of_the_write() {
    let fixture = Fixture::start().await;
    let path = format!("/v2/namespaces/{}", fixture.namespace);
    let request = Request::post(&path).header("prefer", "respond-async, return=representation");
    let request = request.body(build_upsert(1).to_string().into()).unwrap();
    let path = resolve_location(&path, &fixture.send_request(1, request).await.unwrap());
    let response = fixture.send_poll(2, &path).await.unwrap();
    assert_eq!(serde_json::from_slice::<Value>(response.body()).unwrap()["rows_upserted"], 1);
}

#[tokio::test(start_paused = true)]
async fn poll_reports_refusals_and_unknown_tokens() {
    let fixture = Fixture::start().await;
    let path = fixture.start_write(1, build_increment()).await;
    let foreign_path = path.replace(&fixture.namespace, "other");
    assert_eq!(fixture.poll_result(2, &foreign_path).await, Err("unknown_outcome".into()));
    assert_eq!(fixture.poll_result(2, &format!("{path}*")).await, Err("invalid_request".into()));
    fixture.create_client(2).delete_namespace().await.unwrap();
    assert_eq!(fixture.poll_result(2, &path).await, Err("not_found".into()));

    let path = fixture.start_write(1, build_upsert(1)).await;
    sleep(Duration::from_secs(90)).await;
    assert_eq!(fixture.poll_result(2, &path).await, Err("unknown_outcome".into()));
    assert_eq!(fixture.create_client(2).read_value().await, Err("not_found".into()));
}

#[tokio::test(start_paused = true)]
async fn cluster_of_format_version_3_answers_synchronously() {
    let cluster = TestCluster::start_configured(2, |config| config.cluster.format_version_max = 3);
    let request = Request::post("/v2/namespaces/a").header("prefer", "respond-async");
    let request = request.body(build_upsert(1).to_string().into()).unwrap();
    let cluster = cluster.await;
    assert_eq!(cluster.create_client(0, "a").send_request(request).await.0, StatusCode::OK);
}

#[tokio::test(start_paused = true)]
async fn starting_node_reads_the_format_version_before_it_answers() {
    let mut fixture = Fixture::start().await;
    fixture.cluster.set_storage_fault(3..4, Some(StorageFault::Delay(Duration::from_millis(300))));
    fixture.cluster.start_nodes(3..4);
    fixture.start_write(3, build_upsert(1)).await;
    assert_eq!(fixture.create_client(2).read_value().await, Ok(0));
}

#[tokio::test(start_paused = true)]
async fn starting_node_relays_a_poll() {
    let mut fixture = Fixture::start().await;
    let path = fixture.start_write(1, build_upsert(1)).await;
    fixture.cluster.set_storage_fault(3..4, Some(StorageFault::Delay(Duration::from_millis(300))));
    fixture.cluster.start_nodes(3..4);
    assert_eq!(fixture.send_poll(3, &path).await.unwrap().status(), StatusCode::OK);
    assert_eq!(fixture.create_client(2).read_value().await, Ok(1));
}

#[tokio::test(start_paused = true)]
async fn unpolled_body_yields_its_memory_only_to_waiting_writes() {
    // Each body takes the budget of its namespace on the entry node, and all of it on the other one.
    let build_write = |id| json!({"deletes": [id]}).to_string() + &" ".repeat(100 << 20);
    for (entry_index, is_contended) in [(0, true), (1, true), (1, false)] {
        let fixture = Fixture::start().await;
        let path = format!("/v2/namespaces/{}", fixture.namespace);
        let request = Request::post(&path).header("prefer", "respond-async");
        let response =
            fixture.send_request(entry_index, request.body(build_write(1).into()).unwrap());
        let poll_path = resolve_location(&path, &response.await.unwrap());
        sleep(Duration::from_secs(if is_contended { 11 } else { 60 })).await;
        if is_contended {
            let request = Request::post(&path).body(build_write(2).into()).unwrap();
            let response =
                timeout(Duration::from_secs(2), fixture.send_request(entry_index, request));
            assert_eq!(response.await.unwrap().unwrap().status(), StatusCode::OK);
        }
        assert_eq!(fixture.poll_result(2, &poll_path).await.is_ok(), !is_contended);
    }
}

#[tokio::test(start_paused = true)]
async fn sdk_that_cannot_follow_every_challenge_gets_a_synchronous_answer() {
    let fixture = Fixture::start().await;
    for (language, version, expected_status) in [
        ("python", "2.3.0", StatusCode::ACCEPTED),
        ("js", "2.17.1", StatusCode::ACCEPTED),
        ("ruby", "3.0.0-alpha.1", StatusCode::ACCEPTED),
        ("python", "2.2.0", StatusCode::OK),
        ("js", "unknown", StatusCode::OK),
        ("go", "2.13.0", StatusCode::ACCEPTED),
        ("java", "2.13.0", StatusCode::ACCEPTED),
        ("go", "2.2.0", StatusCode::OK),
        ("java", "2.1.0", StatusCode::OK),
        ("csharp", "2.13.0", StatusCode::OK),
    ] {
        let request = Request::post(format!("/v2/namespaces/{}", fixture.namespace))
            .header("prefer", "respond-async")
            .header("x-stainless-lang", language)
            .header("x-stainless-package-version", version)
            .body(build_upsert(1).to_string().into());
        let response = fixture.send_request(1, request.unwrap()).await.unwrap();
        assert_eq!(response.status(), expected_status, "{language} {version}");
    }
}

#[tokio::test(start_paused = true)]
async fn write_during_a_short_read_only_period_is_applied_or_forbidden() {
    let fixture = &Fixture::start().await;
    let send_json = async |method, path: &str, body: Value| {
        let request = Request::builder().method(method).uri(path.replace("{}", &fixture.namespace));
        let request = request.body(body.to_string().into()).unwrap();
        fixture.send_request(0, request).await.unwrap().status()
    };
    for delay_ms in (0..200).step_by(5) {
        let toggle_read_only = async {
            for is_read_only in [true, false] {
                let body = json!({"read_only": is_read_only});
                assert_eq!(send_json("PATCH", "/v1/namespaces/{}/metadata", body).await, 200);
            }
        };
        let write = async {
            sleep(Duration::from_millis(delay_ms)).await;
            send_json("POST", "/v2/namespaces/{}", build_upsert(delay_ms)).await
        };
        let ((), status) = tokio::join!(toggle_read_only, write);
        assert!([200, 403].contains(&status.as_u16()), "status {status} after {delay_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn unpolled_write_with_a_long_deadline_delays_a_shutdown_by_ten_seconds() {
    let fixture = Fixture::start().await;
    // Each megabyte extends the deadline by a second.
    let request = Request::post(format!("/v2/namespaces/{}", fixture.namespace))
        .header("prefer", "respond-async")
        .body(format!("{}{}", build_upsert(1), " ".repeat(20_000_000)).into());
    assert_eq!(fixture.send_request(1, request.unwrap()).await.unwrap().status(), 202);
    let (node, started_at) = (fixture.cluster.get_node(1), Instant::now());
    node.drain().await;
    node.close_operations().await;
    assert!(started_at.elapsed() < Duration::from_secs(11), "{:?}", started_at.elapsed());
}
