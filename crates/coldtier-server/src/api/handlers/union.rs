//! The part of a query that reads several namespaces.

use std::sync::Arc;

use coldtier_engine::{Consistency, NamespaceName};
use coldtier_index::format::FormatVersion;
use coldtier_index::model::QueryRequest;

use super::RequestScope;
use crate::api::auth::Permission;
use crate::api::error::{ApiError, ErrorKind, Result};
use crate::api::union::{Overlay, UnionOutcome, UnionQuery, UnionService, UnionTarget};
use crate::api::wire::check_targets;

/// Returns the targets of a query with `name` in its path, or `None` if it reads only that namespace.
pub(super) fn select_targets(
    name: Option<&NamespaceName>,
    targets: Option<Vec<UnionTarget>>,
    overlay: Option<Overlay>,
) -> Result<Option<Vec<UnionTarget>>> {
    let message = match (name, targets, overlay) {
        (Some(_), None, None) => return Ok(None),
        (Some(name), None, overlay) => {
            return Ok(Some(vec![UnionTarget { name: name.clone(), overlay }]));
        }
        (None, Some(targets), None) => return Ok(Some(targets)),
        (Some(_), Some(_), _) => "namespaces requires the route POST /v2/query",
        (None, None, _) => "POST /v2/query requires namespaces",
        (None, Some(_), Some(_)) => {
            "in POST /v2/query, overlay belongs in an element of namespaces"
        }
    };
    Err(ApiError::reject_value(message))
}

/// Authorizes each namespace, and runs `request` on all of them.
pub(super) async fn execute_union(
    scope: &RequestScope<'_>,
    targets: Vec<UnionTarget>,
    request: QueryRequest,
    consistency: Consistency,
) -> Result<UnionOutcome> {
    check_targets(&targets)?;
    let query = UnionQuery {
        targets,
        request: Arc::new(request),
        visible_rows: scope.get_grant()?.get_row_filter(),
        served_name: scope.route.get_namespace(),
        consistency,
        headers: &scope.parts.headers,
        ticket: scope.ticket,
    };
    if query.served_name.is_none() && consistency.min_snapshot_version > 0 {
        return Err(ApiError::reject_unsupported("min_snapshot_version with namespaces"));
    }
    let grant = scope.get_grant()?;
    query.list_names().try_for_each(|name| grant.check_permission(Permission::Read, Some(name)))?;
    scope.api.require_version(FormatVersion::V4, "namespaces and overlay").await?;
    get_service(scope)?.execute_union(&query).await
}

pub(super) async fn open_session(
    scope: &RequestScope<'_>,
    name: &NamespaceName,
) -> Result<Vec<u8>> {
    let consistency =
        Consistency { confirmed_sequence: scope.confirmed_sequence, ..Consistency::default() };
    Ok(get_service(scope)?.open_session(name, &scope.body, consistency, scope.ticket).await?.into())
}

fn get_service(scope: &RequestScope<'_>) -> Result<Arc<dyn UnionService>> {
    let service = scope.api.unions.get().and_then(|service| service.upgrade());
    service.ok_or_else(|| ApiError::new(ErrorKind::Unavailable, "the node has stopped"))
}
