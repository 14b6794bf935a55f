//! The HTTP API of one node.
//!
//! A request passes through `process_request` (request id, API key, ticket, body, metrics),
//! then through the routing layer, and reaches `handle_request` on the node that
//! answers it.

mod audit;
mod auth;
mod body;
mod delegated_body;
mod early_refusal;
mod error;
mod handlers;
mod metrics;
mod openapi;
mod poll_grant;
mod request_layer;
mod retry;
mod route;
mod token;
mod union;
mod usage;
mod wire;

use std::sync::{Arc, OnceLock, Weak};

use coldtier_cluster::ReadinessError;
use coldtier_engine::{Engine, NamespaceName};
use coldtier_index::format::FormatVersion;
use coldtier_runtime::{Admission, Instant, Runtime};
use coldtier_storage::{BlockCache, Storage};
use futures::future::BoxFuture;
use http::request::Parts;
use http::{HeaderName, header};

use crate::metering::Metering;
use crate::replication::PinningStatus;
pub(crate) use audit::AuditEntry;
pub use auth::{ApiKeyArgs, ApiKeyError, ApiKeys};
pub use body::BODY_BYTES_MAX;
pub(crate) use body::{
    CONTENDED_TIMEOUT, SMALL_BODY_BYTES, UnpolledBody, get_current_request_kind,
    get_decompressed_size, is_clone_request, reserve_peer_response, wait_for_contention,
};
pub(crate) use delegated_body::{AcceptedBody, BodyReservation};
pub(crate) use error::{ApiError, ErrorKind, forbid_retry, is_retry_forbidden};
pub(crate) use handlers::handle_request;
pub(crate) use metrics::Metric;
pub use openapi::build_openapi_document;
pub(crate) use request_layer::{BodyBudget, Forwarded, WrappedStatus, process_request};
pub(crate) use retry::{
    WriteAttempt, estimate_operation_start, has_preference, parse_retry_count, select_fingerprints,
};
pub(crate) use route::{NamespaceOperation, Route, SESSION_PATH_SEGMENT};
pub(crate) use union::{
    NAMESPACE_FIELD, Overlay, UnionOutcome, UnionQuery, UnionService, UnionTarget,
};
pub use wire::replace_lone_surrogates;

pub(crate) const REQUEST_ID_HEADER: HeaderName = HeaderName::from_static("x-request-id");
const IDEMPOTENCY_KEY_HEADER: HeaderName = HeaderName::from_static("idempotency-key");
/// The SDKs' count of a request's earlier attempts.
pub(crate) const RETRY_COUNT_HEADER: HeaderName =
    HeaderName::from_static("x-stainless-retry-count");
/// The milliseconds for which the nodes have held a write that its client confirms by a poll.
pub(crate) const OPERATION_AGE_HEADER: HeaderName =
    HeaderName::from_static("coldtier-operation-age-ms");
/// What recognizes the attempts of such a write, unless that is its body.
pub(crate) const FINGERPRINTS_HEADER: HeaderName = HeaderName::from_static("coldtier-fingerprints");
pub(crate) const SDK_LANGUAGE_HEADER: HeaderName = HeaderName::from_static("x-stainless-lang");
/// The snapshot version of a response whose body has no field for it.
pub(crate) const SNAPSHOT_VERSION_HEADER: HeaderName =
    HeaderName::from_static("x-snapshot-version");
pub(crate) const ASYNC_PREFERENCE: &str = "respond-async";

/// The client's headers that a forwarded request must keep.
pub(crate) const FORWARDED_REQUEST_HEADERS: [HeaderName; 8] = [
    header::AUTHORIZATION,
    header::ACCEPT_ENCODING,
    header::CONTENT_ENCODING,
    IDEMPOTENCY_KEY_HEADER,
    RETRY_COUNT_HEADER,
    OPERATION_AGE_HEADER,
    FINGERPRINTS_HEADER,
    REQUEST_ID_HEADER,
];

/// What the API reports about the node's membership in the cluster.
pub(crate) trait NodeMonitor: Send + Sync {
    /// Succeeds if the node can take reads and writes.
    fn check_readiness(&self) -> Result<(), ReadinessError>;
    /// Also succeeds in a storage outage of the whole cluster.
    fn check_read_readiness(&self) -> Result<(), ReadinessError>;
    /// Starts the replicas of the pinned namespace `name`. Returns `None` unless this node owns it.
    fn maintain_pinning(&self, name: &NamespaceName) -> Option<PinningStatus>;
    /// Returns the tag of a token's `claims`, which is the same on every node.
    fn sign_token(&self, claims: &[u8]) -> Result<[u8; 32], ApiError>;
    /// Returns the format version that the cluster writes. A starting node first waits for its map.
    fn read_format_version(&self) -> BoxFuture<'_, Result<u8, ApiError>>;
    /// Returns the `node` field of `GET /admin/status`.
    fn get_status(&self) -> serde_json::Value;
    /// Returns further samples for `GET /metrics`.
    fn list_metrics(&self) -> Vec<Metric>;
}

/// The components that the API serves.
pub(crate) struct ApiConfig {
    /// The clock, randomness and thread pools.
    pub runtime: Runtime,
    /// The namespaces.
    pub engine: Arc<Engine>,
    /// The source of storage metrics.
    pub storage: Storage,
    /// The source of cache metrics.
    pub block_cache: BlockCache,
    /// The source of tickets.
    pub admission: Arc<Admission>,
    /// The accepted API keys.
    pub api_keys: ApiKeys,
    /// The usage, and the limits of the whole cluster.
    pub metering: Arc<Metering>,
    /// The source of readiness and cluster status.
    pub node: Arc<dyn NodeMonitor>,
}

/// The state of the request layer and the handlers. Clones share it.
#[derive(Clone)]
pub(crate) struct ApiState(Arc<Api>);

impl ApiState {
    /// Creates the state of one node.
    pub(crate) fn new(config: ApiConfig) -> Self {
        let ApiConfig {
            runtime,
            engine,
            storage,
            block_cache,
            admission,
            api_keys,
            metering,
            node,
        } = config;
        Self(Arc::new(Api {
            bodies: body::BodyReader::new(runtime.clone(), admission.get_memory_budgets()),
            metrics: metrics::RequestMetrics::new(),
            usage: usage::UsageTracker::new(runtime.now()),
            slow_query_log: handlers::SlowQueryLog::default(),
            unions: OnceLock::new(),
            runtime,
            engine,
            storage,
            block_cache,
            admission,
            api_keys,
            metering,
            node,
        }))
    }

    /// Completes the state. The routing layer holds it, and so is created later.
    pub(crate) fn connect_unions(&self, unions: Weak<dyn UnionService>) {
        self.0.unions.get_or_init(|| unions);
    }

    /// Returns whether `request` has a valid API key or poll token, or the node requires none.
    pub(crate) fn has_api_key(&self, request: &Parts) -> bool {
        let find_poll_grant = |route| self.0.find_poll_grant(&route, request);
        self.0.authenticate_request(&request.headers).is_ok()
            || (Route::parse(&request.method, request.uri.path()).and_then(find_poll_grant))
                .is_ok_and(|grant| grant.is_some())
    }

    /// Records that a write of `api_key` holds `body` until a poll, which may come from `expected_at` on.
    pub(crate) fn add_unpolled_body(
        &self,
        api_key: u64,
        body: &[u8],
        expected_at: Instant,
    ) -> UnpolledBody {
        self.0.bodies.unpolled.add_body(api_key, body, expected_at)
    }

    /// Returns the budget of the decompressed form of `body`, if that is compressed.
    pub(crate) fn find_decompressed_budget(
        &self,
        body: &[u8],
        route: &Route,
    ) -> Option<Arc<coldtier_runtime::FairQueue>> {
        self.0.bodies.budgets.find_decompressed_budget(body, route).cloned()
    }
}

struct Api {
    runtime: Runtime,
    engine: Arc<Engine>,
    storage: Storage,
    block_cache: BlockCache,
    admission: Arc<Admission>,
    api_keys: ApiKeys,
    metering: Arc<Metering>,
    node: Arc<dyn NodeMonitor>,
    unions: OnceLock<Weak<dyn UnionService>>,
    bodies: body::BodyReader,
    metrics: metrics::RequestMetrics,
    usage: usage::UsageTracker,
    slow_query_log: handlers::SlowQueryLog,
}

impl Api {
    /// Refuses `feature` while a member of the cluster may lack it.
    async fn require_version(
        &self,
        required: FormatVersion,
        feature: &str,
    ) -> Result<(), ApiError> {
        match self.node.read_format_version().await? {
            version if version < required.get_number() => {
                Err(ApiError::reject_value(format_args!(
                    "{feature} require format version {required}, and the cluster writes version \
                 {version}; finish its upgrade"
                )))
            }
            _ => Ok(()),
        }
    }
}
