//! The routes of restore points and backups.

use coldtier_engine::{NamespaceName, RestorePointMetadata};
use coldtier_index::model::format_datetime;
use serde::Deserialize;
use serde_json::json;

use super::write::build_write_options;
use super::{RequestScope, encode_json};
use crate::api::error::{ApiError, Result};
use crate::api::wire::{AsOf, parse_json};
use crate::api::{Api, AuditEntry};

pub(super) async fn list_restore_points(api: &Api, name: &NamespaceName) -> Result<Vec<u8>> {
    let list = api.engine.list_restore_points(name).await?;
    let describe_point = |point: &RestorePointMetadata| {
        json!({
            "snapshot_version": point.snapshot_version,
            "reason": point.reason.get_label(),
            "row_count": point.row_count,
            "last_write_at": format_datetime(point.written_at_ms),
            "replaced_at": format_datetime(point.replaced_at_ms),
            "expires_at": format_datetime(point.expires_at_ms),
        })
    };
    encode_json(&json!({
        "restore_points": Vec::from_iter(list.restore_points.iter().map(describe_point)),
        "retained_bytes": list.retained_bytes,
        "snapshot_version": list.snapshot_version,
        "is_enabled": list.is_enabled,
    }))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct RestoreBody {
    as_of: AsOf,
}

pub(super) async fn restore_namespace(
    scope: &RequestScope<'_>,
    name: &NamespaceName,
) -> Result<Vec<u8>> {
    let RestoreBody { as_of: AsOf(selector) } = scope.parse_body(|body| parse_json(body)).await?;
    let options = build_write_options(scope).await?;
    let audit_entry = AuditEntry::new(scope.parts);
    let result = scope.api.engine.restore_namespace(name, selector, options).await;
    let result = result.map_err(ApiError::from);
    audit_entry.log_outcome(result.as_ref().err().map(ApiError::get_kind));
    let outcome = result?;
    encode_json(&json!({
        "status": "OK",
        "snapshot_version": outcome.snapshot_version,
        "row_count": outcome.row_counts.upserted,
    }))
}
