//! A client of a cluster's HTTP API.

mod confirmation;
mod retry;
mod wire;

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use coldtier_runtime::{ConnectionBudget, ConnectionPermit, RequestKind, get_descriptor_limit};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use reqwest::Method;
use reqwest::header::CONTENT_TYPE;
use serde::Deserialize;

use self::retry::RETRY_COUNT_HEADER;
pub use self::retry::RetryHeaders;
pub(crate) use self::wire::encode_bulk_write;
pub use self::wire::{
    Performance, QueryResponse, QueryTimes, decode_rows, encode_query, encode_write,
};
use crate::model::Query;
use crate::random::Random;

/// The SDKs' default.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// A copy of 10M rows, behind others, takes minutes.
const COPY_TIMEOUT: Duration = Duration::from_secs(1800);
const RETRY_TIMEOUT: Duration = Duration::from_secs(300);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const HEALTH_CHECK_TIMEOUT: Duration = Duration::from_secs(2);
const CPU_METRIC: &str = "coldtier_process_cpu_seconds_total";
const FORWARD_METRIC: &str = "coldtier_forwarded_requests_total";
const MEMORY_METRIC: &str = "coldtier_process_resident_bytes";

/// The resources that a node's process uses.
#[derive(Clone, Copy, Debug, Default)]
pub struct ProcessUsage {
    /// User and system time since it started.
    pub cpu_seconds: f64,
    /// Its current resident memory.
    pub resident_bytes: f64,
}

/// A failed request.
#[derive(Debug, thiserror::Error)]
pub enum RequestError {
    /// No complete response arrived.
    #[error("no response")]
    Transport(#[from] reqwest::Error),
    /// The request was not sent, because the node has too many unanswered ones.
    #[error("not sent: the node holds its whole share of the client's file descriptors")]
    ConnectionLimit,
    /// The node answered 202, and no response to the confirmation arrived.
    #[error("the confirmation failed")]
    Confirmation(#[source] Box<RequestError>),
    /// The response had an error status.
    #[error("status {status}: {message}")]
    Status {
        /// The HTTP status.
        status: u16,
        /// The response body.
        message: String,
        /// The server's advice to the SDKs.
        retry_headers: RetryHeaders,
    },
    /// A body did not have the expected JSON shape.
    #[error("malformed JSON body")]
    Json(#[from] serde_json::Error),
}

impl RequestError {
    /// Returns the HTTP status, if the failure is an error response.
    pub fn get_status(&self) -> Option<u16> {
        if let Self::Status { status, .. } = self { Some(*status) } else { None }
    }

    /// Reports whether a write that failed this way may have been applied.
    pub fn is_outcome_unknown(&self) -> bool {
        match self {
            Self::Transport(error) => !error.is_connect(),
            Self::Status { status, .. } => *status >= 500,
            Self::ConnectionLimit => false,
            Self::Confirmation(_) | Self::Json(_) => true,
        }
    }

    fn is_retryable(&self) -> bool {
        matches!(
            self,
            Self::Transport(_)
                | Self::ConnectionLimit
                | Self::Confirmation(_)
                | Self::Status { status: 408 | 409 | 429 | 500.., .. }
        )
    }
}

/// Sends requests to the nodes of one cluster over pooled connections. Cheap to clone.
#[derive(Clone)]
pub struct Client {
    http: reqwest::Client,
    connections: Arc<ConnectionBudget>,
    node_urls: Arc<[String]>,
    /// By node: whether it failed its last health check.
    is_excluded: Arc<[AtomicBool]>,
    /// The nodes that failed a health check since [`Self::take_unready_nodes`].
    unready_nodes: Arc<Mutex<BTreeSet<usize>>>,
    api_key: Option<Arc<str>>,
    choice_count: Arc<AtomicU64>,
    retry_count: Option<u32>,
}

impl Client {
    /// Creates a client of the nodes at `node_urls`, of which there must be at least one.
    pub fn new(node_urls: &[String], api_key: Option<&str>) -> Result<Self, RequestError> {
        // Requests in flight get half of the descriptors, and idle connections a quarter.
        let descriptor_limit = get_descriptor_limit();
        let builder = reqwest::Client::builder().no_proxy().timeout(REQUEST_TIMEOUT);
        let idle_count_per_node = (descriptor_limit / 4).div_ceil(node_urls.len());
        Ok(Self {
            http: builder.pool_max_idle_per_host(idle_count_per_node).build()?,
            connections: Arc::new(ConnectionBudget::new(descriptor_limit / 2)),
            node_urls: node_urls.iter().map(|url| url.trim_end_matches('/').to_owned()).collect(),
            is_excluded: node_urls.iter().map(|_| AtomicBool::new(false)).collect(),
            unready_nodes: Arc::default(),
            api_key: api_key.map(Arc::from),
            choice_count: Arc::default(),
            retry_count: None,
        })
    }

    /// Returns a client whose requests state their earlier attempts, as those of the SDKs do.
    pub(crate) fn with_retry_count(&self, retry_count: Option<u32>) -> Self {
        Self { retry_count, ..self.clone() }
    }

    /// Returns the number of nodes.
    pub fn get_node_count(&self) -> usize {
        self.node_urls.len()
    }

    /// Returns a random node index. It avoids the nodes that [`Self::monitor_readiness`] excludes.
    pub fn choose_node(&self) -> usize {
        let choice_index = self.choice_count.fetch_add(1, Ordering::Relaxed);
        let mut random = Random::new(0, choice_index);
        let is_included = |index: &usize| !self.is_excluded[*index].load(Ordering::Relaxed);
        loop {
            let index = random.sample_index(self.node_urls.len());
            if is_included(&index) || !(0..self.node_urls.len()).any(|other| is_included(&other)) {
                return index;
            }
        }
    }

    /// Acts as a load balancer's health check: excludes each node while it is not ready.
    pub async fn monitor_readiness(&self, interval: Duration) -> Infallible {
        let monitor_node = async |index: usize| {
            // The checks are spread over the interval, so that they delay no timed request.
            tokio::time::sleep(interval * index as u32 / self.node_urls.len() as u32).await;
            loop {
                let check = tokio::time::timeout(HEALTH_CHECK_TIMEOUT, self.is_ready(index));
                let is_ready = check.await.unwrap_or(false);
                self.is_excluded[index].store(!is_ready, Ordering::Relaxed);
                if !is_ready {
                    self.unready_nodes.lock().insert(index);
                }
                tokio::time::sleep(interval).await;
            }
        };
        let results: Vec<Infallible> = join_all((0..self.node_urls.len()).map(&monitor_node)).await;
        results[0]
    }

    /// Returns the indexes of the nodes that failed a health check since the last call.
    pub fn take_unready_nodes(&self) -> BTreeSet<usize> {
        std::mem::take(&mut self.unready_nodes.lock())
    }

    /// Sends a query once.
    pub async fn send_query(
        &self,
        node_index: usize,
        namespace: &str,
        query: &Query,
    ) -> Result<QueryResponse, RequestError> {
        let route = format!("/v2/namespaces/{namespace}/query");
        let body = wire::encode_query(query)?;
        let body = self.send_request(node_index, Method::POST, &route, body).await?;
        Ok(QueryResponse { body: body.clone(), ..serde_json::from_slice(&body)? })
    }

    /// Sends a query to random nodes until one answers it, and returns the response's body.
    pub async fn query_with_retries(
        &self,
        namespace: &str,
        query: &Query,
    ) -> Result<Bytes, RequestError> {
        let route = format!("/v2/namespaces/{namespace}/query");
        self.send_with_retries(Method::POST, &route, wire::encode_query(query)?).await
    }

    /// Sends a body from [`encode_write`] once, and returns the write's `snapshot_version`.
    pub async fn send_write(
        &self,
        node_index: usize,
        namespace: &str,
        body: Bytes,
    ) -> Result<u64, RequestError> {
        #[derive(Deserialize)]
        struct WriteResponse {
            snapshot_version: u64,
        }
        let route = format!("/v2/namespaces/{namespace}");
        let request = self.build_request(node_index, Method::POST, &route, body);
        let body = self.send_and_confirm(node_index, request, REQUEST_TIMEOUT).await?;
        Ok(serde_json::from_slice::<WriteResponse>(&body)?.snapshot_version)
    }

    /// Sends a request once, and closes its connection after `timeout`. With a retry count, it
    /// confirms a write as the SDKs do.
    pub async fn send_once(
        &self,
        node_index: usize,
        method: Method,
        route: &str,
        body: Bytes,
        idempotency_key: Option<&str>,
        timeout: Duration,
    ) -> Result<Bytes, RequestError> {
        let mut request = self.build_request(node_index, method, route, body);
        if let Some(key) = idempotency_key {
            request = request.header("Idempotency-Key", key);
        }
        if self.retry_count.is_some() {
            return self.send_and_confirm(node_index, request, timeout).await;
        }
        let _permit = self.reserve_connection(node_index)?;
        read_response(request.timeout(timeout).send().await?).await
    }

    /// Sends a POST to a random node and discards the response as it arrives. Buffering a large one
    /// would delay this client's other requests.
    pub async fn send_and_discard(
        &self,
        route: &str,
        body: Bytes,
        timeout: Duration,
    ) -> Result<(), RequestError> {
        let node_index = self.choose_node();
        let _permit = self.reserve_connection(node_index)?;
        let request = self.build_request(node_index, Method::POST, route, body);
        let mut response = request.timeout(timeout).send().await?;
        while response.status().is_success() && response.chunk().await?.is_some() {}
        read_response(response).await.map(drop)
    }

    /// Sends an idempotent write to random nodes until one acknowledges it.
    pub async fn write_with_retries(
        &self,
        namespace: &str,
        body: Bytes,
    ) -> Result<(), RequestError> {
        let route = format!("/v2/namespaces/{namespace}");
        self.send_with_retries(Method::POST, &route, body).await.map(drop)
    }

    /// Deletes a namespace if it exists.
    pub async fn delete_namespace(&self, namespace: &str) -> Result<(), RequestError> {
        let route = format!("/v2/namespaces/{namespace}");
        match self.send_with_retries(Method::DELETE, &route, Bytes::new()).await {
            Ok(_) | Err(RequestError::Status { status: 404, .. }) => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// Deletes `namespace`, and sends one request to copy `source` to it.
    pub async fn replace_with_copy(
        &self,
        namespace: &str,
        source: &str,
    ) -> Result<(), RequestError> {
        let body = serde_json::json!({"copy_from_namespace": source}).to_string();
        let route = format!("/v2/namespaces/{namespace}");
        let send_copy = || {
            let node_index = self.choose_node();
            let request = self.build_request(node_index, Method::POST, &route, body.clone().into());
            self.send_and_confirm(node_index, request, COPY_TIMEOUT)
        };
        if send_copy().await.is_ok() {
            return Ok(());
        }
        self.delete_namespace(namespace).await?;
        send_copy().await.map(drop)
    }

    /// Reports whether a namespace has no compaction pending.
    pub async fn is_settled(&self, namespace: &str) -> Result<bool, RequestError> {
        let route = format!("/v2/namespaces/{namespace}/metadata");
        let body = self.send_with_retries(Method::GET, &route, Bytes::new()).await?;
        Ok(serde_json::from_slice::<serde_json::Value>(&body)?["index"]["status"] == "up-to-date")
    }

    /// Asks the namespace's owner to prefetch it.
    pub async fn request_prefetch(&self, namespace: &str) -> Result<(), RequestError> {
        let route = format!("/v1/namespaces/{namespace}/hint_cache_warm");
        self.send_with_retries(Method::GET, &route, Bytes::new()).await.map(drop)
    }

    /// Drops every cached head and block, on all nodes at once.
    pub async fn drop_caches(&self) -> Result<(), RequestError> {
        self.send_to_all_nodes(Method::POST, "/admin/drop-caches").await.map(drop)
    }

    /// Reports whether a node takes reads and writes.
    pub async fn is_ready(&self, node_index: usize) -> bool {
        self.send_request(node_index, Method::GET, "/readyz", Bytes::new()).await.is_ok()
    }

    /// Reports whether every node is ready and sees the slots spread evenly over all of them.
    pub async fn is_balanced(&self) -> Result<bool, RequestError> {
        for body in self.send_to_all_nodes(Method::GET, "/admin/status").await? {
            let node = &serde_json::from_slice::<serde_json::Value>(&body)?["node"];
            let member_count = (node["members"].as_array().into_iter().flatten())
                .filter(|member| member["is_slow"] != true)
                .count();
            let is_complete = member_count >= self.get_node_count();
            if !(is_complete && node["is_ready"] == true && node["is_balanced"] == true) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns the CPU time of all node processes.
    pub async fn get_node_cpu_seconds(&self) -> Result<f64, RequestError> {
        let readings = (0..self.get_node_count()).map(|index| self.get_process_usage(index));
        Ok(try_join_all(readings).await?.iter().map(|usage| usage.cpu_seconds).sum())
    }

    /// Reads a node's process metrics.
    pub async fn get_process_usage(&self, node_index: usize) -> Result<ProcessUsage, RequestError> {
        let [cpu_seconds, resident_bytes] =
            self.get_metrics(node_index, [CPU_METRIC, MEMORY_METRIC]).await?;
        Ok(ProcessUsage { cpu_seconds, resident_bytes })
    }

    /// Returns the node that answers for `namespace` without forwarding. The cluster must be idle.
    pub async fn find_owner(&self, namespace: &str) -> Result<Option<usize>, RequestError> {
        let route = format!("/v2/namespaces/{namespace}/metadata");
        for node_index in 0..self.get_node_count() {
            let forward_count = self.get_metrics(node_index, [FORWARD_METRIC]).await?;
            self.send_request(node_index, Method::GET, &route, Bytes::new()).await?;
            if self.get_metrics(node_index, [FORWARD_METRIC]).await? == forward_count {
                return Ok(Some(node_index));
            }
        }
        Ok(None)
    }

    /// A metric that the node does not export is NaN.
    pub(crate) async fn get_metrics<const N: usize>(
        &self,
        node_index: usize,
        names: [&str; N],
    ) -> Result<[f64; N], RequestError> {
        let body = self.send_request(node_index, Method::GET, "/metrics", Bytes::new()).await?;
        let text = String::from_utf8_lossy(&body);
        Ok(names.map(|name| {
            let value = text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok());
            value.unwrap_or(f64::NAN)
        }))
    }

    /// One node's failure does not cancel the requests to the others.
    async fn send_to_all_nodes(
        &self,
        method: Method,
        route: &str,
    ) -> Result<Vec<Bytes>, RequestError> {
        let send = |node_index| self.send_request(node_index, method.clone(), route, Bytes::new());
        join_all((0..self.node_urls.len()).map(send)).await.into_iter().collect()
    }

    async fn send_with_retries(
        &self,
        method: Method,
        route: &str,
        body: Bytes,
    ) -> Result<Bytes, RequestError> {
        let send_attempt = || {
            let node_index = self.choose_node();
            let request = self.build_request(node_index, method.clone(), route, body.clone());
            self.send_and_confirm(node_index, request, REQUEST_TIMEOUT)
        };
        retry_request(send_attempt).await
    }

    async fn send_request(
        &self,
        node_index: usize,
        method: Method,
        route: &str,
        body: Bytes,
    ) -> Result<Bytes, RequestError> {
        let _permit = self.reserve_connection(node_index)?;
        read_response(self.build_request(node_index, method, route, body).send().await?).await
    }

    fn reserve_connection(&self, node_index: usize) -> Result<ConnectionPermit<'_>, RequestError> {
        let permit =
            self.connections.reserve_connection(&self.node_urls[node_index], RequestKind::Read);
        permit.ok_or(RequestError::ConnectionLimit)
    }

    fn build_request(
        &self,
        node_index: usize,
        method: Method,
        route: &str,
        body: Bytes,
    ) -> reqwest::RequestBuilder {
        let mut request =
            self.http.request(method, format!("{}{route}", self.node_urls[node_index]));
        if let Some(api_key) = &self.api_key {
            request = request.bearer_auth(api_key);
        }
        if let Some(retry_count) = self.retry_count {
            request = request.header(RETRY_COUNT_HEADER, retry_count);
        }
        request.header(CONTENT_TYPE, "application/json").body(body)
    }
}

/// Repeats an idempotent request while it fails with a retryable error.
pub(crate) async fn retry_request<T, F: Future<Output = Result<T, RequestError>>>(
    send_request: impl Fn() -> F,
) -> Result<T, RequestError> {
    let deadline = Instant::now() + RETRY_TIMEOUT;
    loop {
        match send_request().await {
            Err(error) if error.is_retryable() && Instant::now() < deadline => {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            result => return result,
        }
    }
}

async fn read_response(response: reqwest::Response) -> Result<Bytes, RequestError> {
    let (status, retry_headers) =
        (response.status(), RetryHeaders::parse_headers(response.headers()));
    let body = response.bytes().await?;
    if status.is_success() {
        return Ok(body);
    }
    let message = String::from_utf8_lossy(&body).into_owned();
    Err(RequestError::Status { status: status.as_u16(), message, retry_headers })
}
