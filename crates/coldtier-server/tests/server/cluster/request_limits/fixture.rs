//! A cluster with two API keys, and the checks of one request.

use std::cell::RefCell;
use std::net::Ipv4Addr;
use std::ops::Range;
use std::pin::pin;
use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use coldtier_runtime::{Runtime, VirtualPlatform};
use coldtier_server::NodeConfig;
use coldtier_server::api::ApiKeyArgs;
use futures::FutureExt;
use http::Method;
use rand::prelude::*;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use tempfile::NamedTempFile;
use tokio::time::{Instant, sleep, timeout};
use tower::ServiceExt;

use crate::api::measure_peak_memory;
use crate::cluster::harness::{TestCluster, format_address};

/// The bound beyond the cache, without the part that is left to the process.
const PEAK_MIB_MAX: isize = 448;

/// The time of each function on the pool, and that of a request whose client leaves.
const FUNCTION_TIME: Duration = Duration::from_millis(1);
const SLOW_FUNCTION_TIME: Duration = Duration::from_millis(90);

const OTHER_QUERY_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct Request {
    pub(super) method: Method,
    pub(super) path: String,
    pub(super) key: String,
    pub(super) headers: Vec<(&'static str, String)>,
    pub(super) body: Bytes,
}

impl Request {
    pub(super) fn post(path: &str, body: Value) -> Self {
        let (path, key, body) = (path.into(), "first".into(), body.to_string().into());
        Self { method: Method::POST, path, key, headers: Vec::new(), body }
    }

    fn build_http_request(&self) -> http::Request<Bytes> {
        let mut builder = (http::Request::builder().method(&self.method).uri(&self.path))
            .header("authorization", format!("Bearer {}", self.key))
            .header("content-length", self.body.len());
        for (name, value) in &self.headers {
            builder = builder.header(*name, value);
        }
        builder.body(self.body.clone()).unwrap()
    }
}

/// Each row has the integers `n0` to `n16`.
pub(super) fn create_rows(ids: Range<u64>) -> Value {
    let create_row = |id: u64| {
        let mut random = StdRng::seed_from_u64(id);
        let mut row =
            Value::from_iter((0..17).map(|index| (format!("n{index}"), id % (index + 3))));
        (row["id"], row["path"]) = (id.into(), format!("src/{id:05}.rs").into());
        row["text"] = format!("common w{} w{}.", id % 7, id % 1000).into();
        row["vector"] = json!([(); 4].map(|()| random.random::<f32>()));
        row
    };
    let schema = json!({
        "text": {"type": "string", "full_text_search": true},
        "path": {"type": "string", "filterable": true, "regex": true, "fuzzy": true},
    });
    let rows = Vec::from_iter(ids.map(create_row));
    json!({"upsert_rows": rows, "schema": schema, "distance_metric": "euclidean_squared"})
}

pub(super) struct Fixture {
    cluster: TestCluster,
    node_count: usize,
    /// A query of the second key, which needs the pool, and its time on an idle cluster.
    other_query: Request,
    other_duration: Duration,
    failures: RefCell<Vec<String>>,
    _key_file: NamedTempFile,
}

impl Fixture {
    pub(super) async fn start(node_count: usize, configure_node: fn(&mut NodeConfig)) -> Self {
        let keys = ["first", "second"].map(|name| {
            json!({"name": name, "sha256": hex::encode(Sha256::digest(name)),
                "namespace_prefixes": [""], "permissions": ["read", "write", "admin"]})
        });
        let key_file = NamedTempFile::new().unwrap();
        std::fs::write(&key_file, json!({"keys": keys}).to_string()).unwrap();
        let keys = ApiKeyArgs { api_keys_file: Some(key_file.path().to_owned()) }
            .load_keys(Ipv4Addr::LOCALHOST.into(), &Runtime::new(VirtualPlatform::new(0)))
            .unwrap();
        let cluster = TestCluster::start_configured(node_count, move |config| {
            config.api_keys = keys.clone();
            configure_node(config);
        });
        let query = json!({"filters": ["path", "Regex", r"0\d\.rs"], "top_k": 10});
        let mut fixture = Self {
            cluster: cluster.await,
            node_count,
            other_query: Request {
                key: "second".into(),
                ..Request::post("/v2/namespaces/other/query", query)
            },
            other_duration: Duration::ZERO,
            failures: RefCell::default(),
            _key_file: key_file,
        };
        fixture.write_rows("other", create_rows(0..10)).await;
        fixture.set_function_time(FUNCTION_TIME);
        for _ in 0..2 {
            sleep(Duration::from_secs(10)).await;
            let started_at = Instant::now();
            fixture.expect_json(&fixture.other_query).await;
            fixture.other_duration = started_at.elapsed();
        }
        fixture
    }

    fn set_function_time(&self, duration: Duration) {
        (0..self.node_count).for_each(|index| self.cluster.set_query_delay(index, duration, 0.0));
    }

    async fn fetch_response(&self, index: usize, request: &Request) -> (u16, Bytes) {
        let (environment, address) = (&self.cluster.environment, format_address(index));
        let response =
            environment.send_request(&address, request.build_http_request()).await.unwrap();
        (response.status().as_u16(), response.into_body())
    }

    /// Returns the status, and the body of an error.
    pub(super) async fn send_request(&self, request: &Request) -> (u16, String) {
        let (status, body) = self.fetch_response(0, request).await;
        (status, String::from_utf8_lossy(if status == 200 { &[] } else { &body }).into())
    }

    pub(super) async fn expect_json(&self, request: &Request) -> Value {
        let (status, body) = self.fetch_response(0, request).await;
        assert_eq!(status, 200, "{}: {body:?}", request.path);
        serde_json::from_slice(&body).unwrap()
    }

    pub(super) async fn write_rows(&self, name: &str, body: Value) {
        self.expect_json(&Request::post(&format!("/v2/namespaces/{name}"), body)).await;
    }

    /// Returns the sum of the metric `coldtier_<name>` on all nodes.
    pub(super) async fn sum_samples(&self, name: &str) -> u64 {
        let (mut sum, prefix) = (0, format!("coldtier_{name} "));
        for index in 0..self.node_count {
            let request = Request { method: Method::GET, ..Request::post("/metrics", json!({})) };
            let body = self.fetch_response(index, &request).await.1;
            let mut lines = str::from_utf8(&body).unwrap().lines();
            let sample = lines.find_map(|line| line.strip_prefix(&prefix)).expect(name);
            sum += sample.parse::<f64>().unwrap() as u64;
        }
        sum
    }

    fn expect_condition(&self, name: &str, request: &Request, condition: bool, message: String) {
        if !condition {
            self.failures.borrow_mut().push(format!("{name} in {}: {message:.400}", request.path));
        }
    }

    pub(super) fn assert_no_failure(&self) {
        assert!(self.failures.borrow().is_empty(), "{:#?}", self.failures.borrow());
    }

    /// Checks the request at a limit, and also its disconnection.
    pub(super) async fn check_accepted(&self, name: &str, request: &Request) {
        let (mut response, mut durations) = (pin!(self.send_request(request).fuse()), Vec::new());
        let send_other_queries = async {
            loop {
                let started_at = Instant::now();
                let (status, message) = self.send_request(&self.other_query).await;
                self.expect_condition(
                    name,
                    request,
                    status == 200,
                    format!("the other key got {message}"),
                );
                durations.push(started_at.elapsed());
                sleep(OTHER_QUERY_INTERVAL).await;
            }
        };
        let send_both = async {
            tokio::select! {
                biased;
                response = &mut response => response,
                never = send_other_queries => never,
            }
        };
        let ((status, message), peak_mib) = measure_peak_memory(send_both).await;
        self.expect_condition(name, request, status == 200, message);
        self.expect_condition(name, request, peak_mib <= PEAK_MIB_MAX, format!("{peak_mib} MiB"));
        durations.sort_unstable();
        let p99 = durations.get(durations.len() * 99 / 100).copied().unwrap_or_default();
        let message =
            format!("the other key's p99 is {p99:?}, and alone {:?}", self.other_duration);
        self.expect_condition(name, request, p99 <= 2 * self.other_duration, message);
        // The test's transport cancels no request of a peer, and a started write must complete.
        if self.node_count == 1
            && ["query", "recall"].iter().any(|part| request.path.contains(part))
        {
            self.check_disconnection(name, request).await;
        }
    }

    async fn check_disconnection(&self, name: &str, request: &Request) {
        let (node, process) = (self.cluster.get_node(0), self.cluster.get_process(0));
        self.set_function_time(SLOW_FUNCTION_TIME);
        let response = node.get_router().oneshot(request.build_http_request().map(Body::from));
        drop(timeout(SLOW_FUNCTION_TIME * 3 / 2, response).await);
        sleep(Duration::from_secs(1)).await;
        let (function_count, session_count) =
            (*process.query_function_count.lock(), node.count_sessions());
        let reserved_bytes = self.sum_samples("query_memory_bytes").await;
        sleep(Duration::from_secs(1)).await;
        let further_count = *process.query_function_count.lock() - function_count;
        let message = format!(
            "1 s after a disconnection, it has {session_count} sessions and {reserved_bytes} bytes, and \
             starts {further_count} functions"
        );
        self.expect_condition(
            name,
            request,
            (session_count, reserved_bytes, further_count) == (0, 0, 0),
            message,
        );
        self.set_function_time(FUNCTION_TIME);
    }

    /// Checks a request past `limit`.
    pub(super) async fn check_refused(&self, name: &str, request: &Request, limit: usize) {
        let started_at = Instant::now();
        let ((status, message), peak_mib) = measure_peak_memory(self.send_request(request)).await;
        let mut numbers = message.split(|character: char| !character.is_ascii_digit());
        let is_named = status == 400 && numbers.any(|number| number == limit.to_string());
        self.expect_condition(name, request, is_named, format!("past {limit}: {status} {message}"));
        let duration = started_at.elapsed();
        let is_bounded = peak_mib <= PEAK_MIB_MAX && duration <= Duration::from_secs(1);
        self.expect_condition(
            name,
            request,
            is_bounded,
            format!("past {limit}: {peak_mib} MiB in {duration:?}"),
        );
    }
}
