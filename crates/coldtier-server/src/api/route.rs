//! The table of routes.

use coldtier_engine::NamespaceName;
use http::Method;

use super::auth::Permission;
use super::body::{BODY_BYTES_MAX, QUERY_BODY_BYTES_MAX};
use super::error::{ApiError, ErrorKind, Result};

/// Distinguishes the token of a copy from that of a write, which has no full stop.
pub(super) const COPY_TOKEN_PREFIX: &str = "copy.";

/// The operation that a request's method and path name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Route {
    /// `GET /healthz`.
    GetHealth,
    /// `GET /readyz`.
    GetReadiness,
    /// `GET /readyz/reads`.
    GetReadReadiness,
    /// `GET /openapi.json`.
    GetOpenApi,
    /// `GET /metrics`.
    GetMetrics,
    /// `GET /admin/status`.
    GetStatus,
    /// `POST /admin/drop-caches`.
    DropCaches,
    /// `GET /admin/backup`.
    GetBackup,
    /// `POST /admin/backup`.
    RequestBackup,
    /// `GET /admin/stored-namespaces`.
    ListStoredNamespaces,
    /// `GET /v1/namespaces`.
    ListNamespaces,
    /// `POST /v1/tokens`.
    CreateToken,
    /// `GET /v1/usage`.
    GetUsage,
    /// `POST /v2/query`.
    QueryNamespaces,
    /// An operation on one namespace.
    Namespace(NamespaceName, NamespaceOperation),
}

/// An operation on one namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NamespaceOperation {
    Write,
    Delete,
    Purge,
    Restore,
    RestoreFromBackup,
    OverwriteBackup,
    PollWrite,
    StartCopy,
    PollCopy,
    ListRestorePoints,
    Query,
    ExplainQuery,
    PinSnapshot,
    QuerySnapshot,
    MeasureRecall,
    GetMetadata,
    UpdateMetadata,
    GetSchema,
    UpdateSchema,
    WarmCache,
    Inspect,
    /// Only the coordinator of a query of several namespaces sends this.
    OpenSession,
}

/// Follows the namespace in the path of [`NamespaceOperation::OpenSession`].
pub(crate) const SESSION_PATH_SEGMENT: &str = "_session";

/// The method and path segments of each route that names no namespace.
pub(super) const NODE_ENDPOINTS: [(&str, &[&str], Route); 14] = [
    ("GET", &["healthz"], Route::GetHealth),
    ("GET", &["readyz"], Route::GetReadiness),
    ("GET", &["readyz", "reads"], Route::GetReadReadiness),
    ("GET", &["openapi.json"], Route::GetOpenApi),
    ("GET", &["metrics"], Route::GetMetrics),
    ("GET", &["admin", "status"], Route::GetStatus),
    ("POST", &["admin", "drop-caches"], Route::DropCaches),
    ("GET", &["admin", "backup"], Route::GetBackup),
    ("POST", &["admin", "backup"], Route::RequestBackup),
    ("GET", &["admin", "stored-namespaces"], Route::ListStoredNamespaces),
    ("GET", &["v1", "namespaces"], Route::ListNamespaces),
    ("POST", &["v1", "tokens"], Route::CreateToken),
    ("GET", &["v1", "usage"], Route::GetUsage),
    ("POST", &["v2", "query"], Route::QueryNamespaces),
];

/// The method, and the path segments before and after `namespaces/{namespace}`, of each operation.
pub(super) const NAMESPACE_ENDPOINTS: [(&str, &str, &[&str], NamespaceOperation); 20] = [
    ("POST", "v2", &["query"], NamespaceOperation::Query),
    ("POST", "v2", &[], NamespaceOperation::Write),
    ("POST", "v2", &["async"], NamespaceOperation::StartCopy),
    ("DELETE", "v2", &[], NamespaceOperation::Delete),
    ("POST", "v2", &["purge"], NamespaceOperation::Purge),
    ("POST", "v2", &["restore"], NamespaceOperation::Restore),
    ("POST", "v2", &["restore_from_backup"], NamespaceOperation::RestoreFromBackup),
    ("POST", "v2", &["overwrite_backup"], NamespaceOperation::OverwriteBackup),
    ("GET", "v2", &["restore_points"], NamespaceOperation::ListRestorePoints),
    ("POST", "v2", &["explain_query"], NamespaceOperation::ExplainQuery),
    ("POST", "v2", &["pin_snapshot"], NamespaceOperation::PinSnapshot),
    ("POST", "v2", &["query_snapshot"], NamespaceOperation::QuerySnapshot),
    ("POST", "v1", &["_debug", "recall"], NamespaceOperation::MeasureRecall),
    ("GET", "v1", &["metadata"], NamespaceOperation::GetMetadata),
    ("GET", "v2", &["metadata"], NamespaceOperation::GetMetadata),
    ("PATCH", "v1", &["metadata"], NamespaceOperation::UpdateMetadata),
    ("GET", "v1", &["schema"], NamespaceOperation::GetSchema),
    ("POST", "v1", &["schema"], NamespaceOperation::UpdateSchema),
    ("GET", "v1", &["hint_cache_warm"], NamespaceOperation::WarmCache),
    ("GET", "admin", &["inspect"], NamespaceOperation::Inspect),
];

impl Route {
    /// Finds the route. One segment before `/v1` or `/v2`, an SDK's region, is ignored.
    pub(crate) fn parse(method: &Method, path: &str) -> Result<Self> {
        let segments: Vec<&str> = path.split('/').skip(1).take(8).collect();
        let segments = match segments.as_slice() {
            [_, "v1" | "v2", "namespaces", ..]
            | [_, "v2", "query"]
            | [_, "v1", "tokens" | "usage"] => &segments[1..],
            segments => segments,
        };
        let not_found = || ApiError::new(ErrorKind::NotFound, format!("no route {method} {path}"));
        match (if method == Method::HEAD { "GET" } else { method.as_str() }, segments) {
            ("GET", ["v1" | "v2", "namespaces", name, "operations", token])
                if token.starts_with(COPY_TOKEN_PREFIX) =>
            {
                Ok(Self::Namespace(NamespaceName::parse(name)?, NamespaceOperation::PollCopy))
            }
            ("GET", ["v1" | "v2", "namespaces", name, "operations", _]) => {
                Ok(Self::Namespace(NamespaceName::parse(name)?, NamespaceOperation::PollWrite))
            }
            ("GET", ["v1" | "v2", "namespaces", _, "operations"]) => {
                Err(ApiError::reject_unsupported("listing operations"))
            }
            ("POST", ["v2", "namespaces", name, SESSION_PATH_SEGMENT]) => {
                Ok(Self::Namespace(NamespaceName::parse(name)?, NamespaceOperation::OpenSession))
            }
            (method, [version, "namespaces", name, suffix @ ..]) => {
                let operation = find_operation(method, version, suffix).ok_or_else(not_found)?;
                Ok(Self::Namespace(NamespaceName::parse(name)?, operation))
            }
            (method, segments) => find_node_route(method, segments).ok_or_else(not_found),
        }
    }

    /// Returns the namespace whose owner should answer.
    pub(crate) fn get_namespace(&self) -> Option<&NamespaceName> {
        match self {
            Self::Namespace(name, _) => Some(name),
            _ => None,
        }
    }

    /// Reports whether the operation commits, which only the namespace's owner may do.
    pub(crate) fn is_write(&self) -> bool {
        self.get_required_permission() == Some(Permission::Write)
    }

    /// Reports whether the request commits only after its client has confirmed that it still waits.
    pub(crate) fn is_confirmed_write(&self) -> bool {
        self.is_write() && !matches!(self, Self::Namespace(_, NamespaceOperation::PollCopy))
    }

    /// Returns the size of the largest body, before and after decompression.
    pub(super) fn get_body_limit(&self) -> usize {
        match self {
            Self::Namespace(_, NamespaceOperation::Write) => BODY_BYTES_MAX,
            _ => QUERY_BODY_BYTES_MAX,
        }
    }

    /// Returns `None` for a route that needs no API key.
    pub(super) fn get_required_permission(&self) -> Option<Permission> {
        use NamespaceOperation::*;
        match self {
            Self::GetHealth | Self::GetReadiness | Self::GetReadReadiness | Self::GetOpenApi => {
                None
            }
            Self::GetMetrics
            | Self::GetBackup
            | Self::RequestBackup
            | Self::ListStoredNamespaces
            | Self::GetStatus
            | Self::DropCaches
            | Self::Namespace(_, Inspect) => Some(Permission::Admin),
            Self::Namespace(
                _,
                Write | Delete | Purge | Restore | RestoreFromBackup | OverwriteBackup | PollWrite
                | UpdateMetadata | UpdateSchema | StartCopy | PollCopy,
            ) => Some(Permission::Write),
            Self::ListNamespaces
            | Self::QueryNamespaces
            | Self::CreateToken
            | Self::GetUsage
            | Self::Namespace(
                _,
                Query | ExplainQuery | PinSnapshot | QuerySnapshot | MeasureRecall | GetMetadata
                | GetSchema | WarmCache | ListRestorePoints | OpenSession,
            ) => Some(Permission::Read),
        }
    }

    /// Returns the route's label in metrics and logs.
    pub(super) fn get_label(&self) -> &'static str {
        use NamespaceOperation::*;
        match self {
            Self::GetHealth => "get_health",
            Self::GetReadiness => "get_readiness",
            Self::GetReadReadiness => "get_read_readiness",
            Self::GetOpenApi => "get_openapi",
            Self::GetMetrics => "get_metrics",
            Self::GetStatus => "get_status",
            Self::DropCaches => "drop_caches",
            Self::GetBackup => "get_backup",
            Self::RequestBackup => "request_backup",
            Self::ListStoredNamespaces => "list_stored_namespaces",
            Self::ListNamespaces => "list_namespaces",
            Self::CreateToken => "create_token",
            Self::GetUsage => "get_usage",
            Self::QueryNamespaces => "query_namespaces",
            Self::Namespace(_, OpenSession) => "open_session",
            Self::Namespace(_, Write) => "write",
            Self::Namespace(_, Delete) => "delete_namespace",
            Self::Namespace(_, Purge) => "purge_namespace",
            Self::Namespace(_, Restore) => "restore_namespace",
            Self::Namespace(_, RestoreFromBackup) => "restore_from_backup",
            Self::Namespace(_, OverwriteBackup) => "overwrite_backup",
            Self::Namespace(_, ListRestorePoints) => "list_restore_points",
            Self::Namespace(_, PollWrite) => "poll_write",
            Self::Namespace(_, StartCopy) => "start_copy",
            Self::Namespace(_, PollCopy) => "poll_copy",
            Self::Namespace(_, Query) => "query",
            Self::Namespace(_, ExplainQuery) => "explain_query",
            Self::Namespace(_, PinSnapshot) => "pin_snapshot",
            Self::Namespace(_, QuerySnapshot) => "query_snapshot",
            Self::Namespace(_, MeasureRecall) => "measure_recall",
            Self::Namespace(_, GetMetadata) => "get_metadata",
            Self::Namespace(_, UpdateMetadata) => "update_metadata",
            Self::Namespace(_, GetSchema) => "get_schema",
            Self::Namespace(_, UpdateSchema) => "update_schema",
            Self::Namespace(_, WarmCache) => "warm_cache",
            Self::Namespace(_, Inspect) => "inspect_namespace",
        }
    }
}

fn find_operation(method: &str, version: &str, suffix: &[&str]) -> Option<NamespaceOperation> {
    let mut endpoints = NAMESPACE_ENDPOINTS.into_iter();
    let endpoint = endpoints.find(|&(m, v, s, _)| (m, v, s) == (method, version, suffix));
    endpoint.map(|(.., operation)| operation)
}

fn find_node_route(method: &str, segments: &[&str]) -> Option<Route> {
    let endpoint = NODE_ENDPOINTS.into_iter().find(|&(m, s, _)| (m, s) == (method, segments));
    endpoint.map(|(.., route)| route)
}
