//! A node on in-memory storage, and a client that calls its router without sockets.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use axum::body::{Body, HttpBody, to_bytes};
use bytes::Bytes;
use coldtier_cluster::{PeerTransport, TransportError};
use coldtier_runtime::{Runtime, VirtualPlatform};
use coldtier_server::api::ApiKeys;
use coldtier_server::{Node, NodeConfig};
use coldtier_storage::{Backend, BackendError, MemoryBackend, backend};
use http::{HeaderMap, Request, Response};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tower::ServiceExt;

use super::openapi::assert_exchange_fits;

pub(super) const NAMESPACE_PATH: &str = "/v2/namespaces/documents";
pub(super) const QUERY_PATH: &str = "/v2/namespaces/documents/query";

struct NoPeers;

#[async_trait]
impl PeerTransport for NoPeers {
    async fn send(&self, _: &str, _: Request<Bytes>) -> Result<Response<Bytes>, TransportError> {
        Err(TransportError::NotSent("the node has no peers".into()))
    }
}

struct SwitchableBackend {
    objects: Arc<MemoryBackend>,
    is_unreachable: AtomicBool,
    is_slow: AtomicBool,
    panicking_key: Mutex<Option<&'static str>>,
}

#[async_trait]
impl Backend for SwitchableBackend {
    async fn execute(&self, request: backend::Request) -> Result<backend::Response, BackendError> {
        let panicking_key = *self.panicking_key.lock();
        assert!(panicking_key.is_none_or(|part| !request.key.contains(part)), "injected panic");
        if self.is_unreachable.load(Ordering::Relaxed) {
            return Err(BackendError::NotSent("injected outage".into()));
        }
        if self.is_slow.load(Ordering::Relaxed) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        self.objects.apply_request(request)
    }
}

#[derive(Debug)]
pub(super) struct Reply {
    pub(super) status: u16,
    pub(super) headers: HeaderMap,
    pub(super) body: Bytes,
}

impl Reply {
    /// Returns the JSON of a 200 response.
    #[track_caller]
    pub(super) fn expect_json(&self) -> Value {
        assert_eq!(self.status, 200, "{self:?}");
        serde_json::from_slice(&self.body).unwrap()
    }

    #[track_caller]
    pub(super) fn assert_error(&self, status: u16, fragment: &str) {
        let body: Value = serde_json::from_slice(&self.body).unwrap();
        let has_fragment = body["error"].as_str().is_some_and(|error| error.contains(fragment));
        let is_expected = self.status == status && has_fragment && body["status"] == "error";
        assert!(is_expected, "got {} {body}, expected {status} with {fragment:?}", self.status);
    }
}

pub(super) struct TestNode {
    node: Node,
    backend: Arc<SwitchableBackend>,
}

impl TestNode {
    pub(super) async fn start() -> Self {
        Self::start_with_keys(|_| ApiKeys::allow_all()).await
    }

    pub(super) async fn start_with_keys(load_keys: impl FnOnce(&Runtime) -> ApiKeys) -> Self {
        let configure_node = |config: &mut NodeConfig, runtime: &Runtime| {
            config.api_keys = load_keys(runtime);
        };
        Self::start_on_store(Arc::default(), configure_node).await
    }

    pub(super) async fn start_on_store(
        objects: Arc<MemoryBackend>,
        configure_node: impl FnOnce(&mut NodeConfig, &Runtime),
    ) -> Self {
        // A node that continues a store must not repeat the random names of its predecessor.
        let runtime = Runtime::new(VirtualPlatform::new(1 + objects.list_keys().len() as u64));
        let mut config = NodeConfig::new("node:1");
        configure_node(&mut config, &runtime);
        let backend = Arc::new(SwitchableBackend {
            objects,
            is_unreachable: false.into(),
            is_slow: false.into(),
            panicking_key: Mutex::default(),
        });
        let node = Node::start(config, runtime, backend.clone(), Arc::new(NoPeers));
        let node = Self { node, backend };
        for _ in 0..100 {
            if node.get("/readyz").await.status == 200 {
                return node;
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        panic!("the node was not ready after 10 s");
    }

    /// Starts a node whose namespace has four documents.
    pub(super) async fn start_with_documents() -> Self {
        let node = Self::start().await;
        node.write(json!({
            "distance_metric": "euclidean_squared",
            "schema": {
                "text": {"type": "string", "full_text_search": {"tokenizer": "code"}},
                "path": {"type": "string", "regex": true, "filterable": true},
                "edited_at": "datetime",
                "size": "int",
            },
            "upsert_rows": [
                {"id": 1, "vector": [0, 0], "path": "src/a.rs", "text": "fn getUserName",
                 "size": 10, "tags": ["x", "y"], "edited_at": "2024-01-01"},
                {"id": 2, "vector": [1, 0], "path": "src/b.rs", "text": "fn parse_user_agent user",
                 "size": 20, "tags": ["y"], "edited_at": "2024-01-02"},
                {"id": 3, "vector": [0, 2], "path": "docs/C.md", "text": "install the server",
                 "size": 20, "edited_at": "2024-01-03"},
                {"id": 4, "vector": [3, 3], "path": "docs/d.md"},
            ],
        }))
        .await;
        node
    }

    pub(super) fn disconnect_storage(&self) {
        self.backend.is_unreachable.store(true, Ordering::Relaxed);
    }

    /// Makes each later storage request take 100 ms.
    pub(super) fn delay_storage(&self) {
        self.backend.is_slow.store(true, Ordering::Relaxed);
    }

    /// Makes each storage request panic whose key contains `key_part`.
    pub(super) fn set_panicking_key(&self, key_part: Option<&'static str>) {
        *self.backend.panicking_key.lock() = key_part;
    }

    pub(super) fn get_objects(&self) -> &MemoryBackend {
        &self.backend.objects
    }

    /// Sends a request, and checks it and its response against the OpenAPI document.
    pub(super) async fn send_request(
        &self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: impl Into<Body>,
    ) -> Reply {
        let (mut body, mut request_bytes) = (body.into(), Bytes::new());
        if body.size_hint().exact().is_some() {
            request_bytes = to_bytes(body, usize::MAX).await.unwrap();
            body = request_bytes.clone().into();
        }
        let reply = self.send_unchecked_request(method, path, headers, body).await;
        assert_exchange_fits(method, path, &request_bytes, &reply);
        reply
    }

    pub(super) async fn send_unchecked_request(
        &self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: impl Into<Body>,
    ) -> Reply {
        let mut request = Request::builder().method(method).uri(path);
        for (name, value) in headers {
            request = request.header(*name, *value);
        }
        let response = self.node.get_router().oneshot(request.body(body.into()).unwrap()).await;
        let (parts, body) = response.unwrap().into_parts();
        let body = to_bytes(body, usize::MAX).await.unwrap();
        Reply { status: parts.status.as_u16(), headers: parts.headers, body }
    }

    /// Returns the response to a query, whose body is unread.
    pub(super) async fn start_query(&self, query: &Value) -> Response<Body> {
        self.start_query_at(QUERY_PATH, query).await
    }

    pub(super) async fn start_query_at(&self, path: &str, query: &Value) -> Response<Body> {
        let request = Request::post(path).body(query.to_string().into()).unwrap();
        self.node.get_router().oneshot(request).await.unwrap()
    }

    pub(super) async fn get(&self, path: &str) -> Reply {
        self.send_request("GET", path, &[], ()).await
    }

    pub(super) async fn post(&self, path: &str, body: Value) -> Reply {
        self.send_request("POST", path, &[], body.to_string()).await
    }

    pub(super) async fn write(&self, body: Value) -> Value {
        self.post(NAMESPACE_PATH, body).await.expect_json()
    }

    pub(super) async fn query(&self, body: Value) -> Value {
        self.post(QUERY_PATH, body).await.expect_json()
    }

    /// Returns every row with all its attributes, in id order.
    pub(super) async fn export_rows(&self) -> Value {
        let query = json!({"rank_by": ["id", "asc"], "top_k": 1000, "include_attributes": true});
        self.query(query).await["rows"].take()
    }
}

/// Returns the `id` field of each object in `rows`.
pub(super) fn collect_ids(rows: &Value) -> Value {
    rows.as_array().unwrap().iter().map(|row| row["id"].clone()).collect()
}

pub(super) fn encode_vector(elements: &[f32]) -> String {
    use base64::Engine as _;
    let bytes: Vec<u8> = elements.iter().flat_map(|element| element.to_le_bytes()).collect();
    base64::prelude::BASE64_STANDARD.encode(bytes)
}

impl TestNode {
    /// Checks each `[filter, expected ids]` of `cases`.
    pub(super) async fn assert_matches(&self, cases: Value) {
        for case in cases.as_array().unwrap() {
            let query = json!({"rank_by": ["id", "asc"], "top_k": 100, "filters": case[0]});
            let response = self.post(&format!("{NAMESPACE_PATH}/query"), query).await.expect_json();
            assert_eq!(collect_ids(&response["rows"]), case[1], "{}", case[0]);
        }
    }
}
