//! The routes of restore points and backups.

use coldtier_engine::{
    BackupRestoreRequest, NamespaceName, RestoreCondition, RestorePointMetadata, SLOT_GROUP_COUNT,
    WriteOutcome,
};
use coldtier_index::model::format_datetime;
use coldtier_storage::keys::SLOT_COUNT;
use serde::Deserialize;
use serde_json::json;

use super::tenant::find_snapshot_quota_error;
use super::write::build_write_options;
use super::{RequestScope, encode_json};
use crate::api::auth::Permission;
use crate::api::error::{ApiError, ErrorKind, Result};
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
    if let Some(error) = find_snapshot_quota_error(scope, name, Some(selector), false, name).await?
    {
        return run_restore(scope, scope.api.engine.refuse_write(name, error, options)).await;
    }
    run_restore(scope, scope.api.engine.restore_namespace(name, selector, options)).await
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BackupRestoreBody {
    source_namespace: Option<String>,
    as_of: Option<AsOf>,
    #[serde(default)]
    replace: bool,
    damaged_keys: Option<Vec<String>>,
}

/// The backup may be that of another cluster, whose names belong to other tenants.
pub(super) async fn restore_from_backup(
    scope: &RequestScope<'_>,
    name: &NamespaceName,
) -> Result<Vec<u8>> {
    let body: BackupRestoreBody = scope.parse_body(|body| parse_json(body)).await?;
    let source = NamespaceName::parse(body.source_namespace.as_deref().unwrap_or(name.as_str()))?;
    scope.get_grant()?.check_permission(Permission::Admin, Some(&source))?;
    let condition = match body.damaged_keys {
        Some(keys) => RestoreCondition::Damaged(keys),
        None if body.replace || source == *name => RestoreCondition::Always,
        None => RestoreCondition::Empty,
    };
    let request =
        BackupRestoreRequest { source, selector: body.as_of.map(|as_of| as_of.0), condition };
    let options = build_write_options(scope).await?;
    // A repair replaces only what the owner finds damaged.
    if !matches!(request.condition, RestoreCondition::Damaged(_))
        && let Some(error) =
            find_snapshot_quota_error(scope, &request.source, request.selector, true, name).await?
    {
        return run_restore(scope, scope.api.engine.refuse_write(name, error, options)).await;
    }
    run_restore(scope, scope.api.engine.restore_from_backup(&request, name, options)).await
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct OverwriteBody {
    keep_lost_commits: bool,
}

pub(super) async fn overwrite_backup(
    scope: &RequestScope<'_>,
    name: &NamespaceName,
) -> Result<Vec<u8>> {
    scope.get_grant()?.check_permission(Permission::Admin, Some(name))?;
    let options = build_write_options(scope).await?;
    let parse = |body: &[u8]| if body.is_empty() { Ok(None) } else { parse_json(body) };
    if let Some(OverwriteBody { keep_lost_commits: true }) = scope.parse_body(parse).await? {
        return run_restore(scope, scope.api.engine.repair_backup(name, options)).await;
    }
    run_restore(scope, scope.api.engine.overwrite_backup(name, options)).await
}

async fn run_restore(
    scope: &RequestScope<'_>,
    restore: impl Future<Output = coldtier_engine::Result<WriteOutcome>>,
) -> Result<Vec<u8>> {
    let audit_entry = AuditEntry::new(scope.parts);
    let result = restore.await.map_err(ApiError::from);
    audit_entry.log_outcome(result.as_ref().err().map(ApiError::get_kind));
    let outcome = result?;
    encode_json(&json!({
        "status": "OK",
        "snapshot_version": outcome.snapshot_version,
        "row_count": outcome.row_counts.upserted,
    }))
}

pub(super) async fn get_backup(scope: &RequestScope<'_>) -> Result<Vec<u8>> {
    let status = scope.api.engine.diagnose_backup().await?;
    let grant = scope.get_grant()?;
    let failures = (status.failures.iter())
        .filter(|(name, _)| grant.check_permission(Permission::Admin, Some(name)).is_ok())
        .map(|(name, error)| json!({"namespace": name, "error": error}));
    encode_json(&json!({
        "backup_id": status.backup_id.map(|id| format!("{id:016x}")),
        "complete_until": status.complete_until_ms.map(format_datetime),
        "lag_ms": status.lag.as_millis() as u64,
        "copied_slot_count": status.copied_slot_count,
        "slot_count": SLOT_COUNT,
        "pending_namespace_count": status.pending_namespace_count,
        "failing_namespace_count": status.failing_namespace_count,
        "failures": Vec::from_iter(failures),
        "copied_bytes": status.copied_bytes,
        "copied_head_count": status.copied_head_count,
        "error": status.error,
    }))
}

#[derive(Deserialize)]
struct BackupParameters {
    #[serde(default)]
    adopt: bool,
}

pub(super) async fn request_backup(scope: &RequestScope<'_>) -> Result<Vec<u8>> {
    let (engine, BackupParameters { adopt }) = (&scope.api.engine, scope.parse_parameters()?);
    if adopt {
        if scope.get_grant()?.get_prefixes() != [""] {
            let message = "adopt needs an API key for all namespaces";
            return Err(ApiError::new(ErrorKind::Forbidden, message));
        }
        engine.adopt_backup().await?;
    }
    encode_json(&json!({"requested_until": format_datetime(engine.request_backup().await?)}))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StoredNamespaceParameters {
    #[serde(default)]
    prefix: String,
    #[serde(default)]
    partition: u16,
    #[serde(default)]
    from_backup: bool,
}

pub(super) async fn list_stored_namespaces(scope: &RequestScope<'_>) -> Result<Vec<u8>> {
    let StoredNamespaceParameters { prefix, partition, from_backup } = scope.parse_parameters()?;
    if partition >= SLOT_GROUP_COUNT {
        let message = format_args!("partition is {partition}, expected below {SLOT_GROUP_COUNT}");
        return Err(ApiError::reject_value(message));
    }
    let mut names =
        scope.api.engine.list_stored_namespaces(&prefix, partition, from_backup).await?;
    let grant = scope.get_grant()?;
    names.retain(|name| grant.check_permission(Permission::Admin, Some(name)).is_ok());
    encode_json(&json!({"namespaces": names, "partition_count": SLOT_GROUP_COUNT}))
}
