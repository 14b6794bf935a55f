//! The routes for tokens and usage, and the check of a storage quota.

use coldtier_engine::{EngineError, NamespaceName, SnapshotSelector};
use coldtier_index::format::FormatVersion;
use coldtier_index::model::format_datetime;
use serde::Deserialize;
use serde_json::json;

use super::{RequestScope, encode_json};
use crate::api::error::{ApiError, ErrorKind, Result};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct UsageParameters {
    #[serde(default)]
    prefix: String,
}

pub(super) async fn create_token(scope: &RequestScope<'_>) -> Result<Vec<u8>> {
    scope.api.require_version(FormatVersion::V4, "tokens").await?;
    let (token, expires_at_ms) = scope.api.issue_token(scope.get_grant()?, &scope.body).await?;
    encode_json(&json!({"token": token, "expires_at": format_datetime(expires_at_ms)}))
}

/// Sums only under the key's prefixes.
pub(super) async fn get_usage(scope: &RequestScope<'_>) -> Result<Vec<u8>> {
    let (UsageParameters { prefix }, metering) = (scope.parse_parameters()?, &scope.api.metering);
    if !metering.has_ledger() {
        return Err(ApiError::reject_value("usage requires nodes with --usage-namespace"));
    }
    if !prefix.is_empty() {
        NamespaceName::parse(&prefix)
            .map_err(|error| ApiError::from(error).add_context("prefix"))?;
    }
    let prefixes = scope.get_grant()?.intersect_prefix(&prefix).into_iter().map(String::from);
    let usage = metering.read_usage(&Vec::from_iter(prefixes)).await;
    let mut usage = usage.map_err(|cause| ApiError::new(ErrorKind::Unavailable, cause))?;
    let fields = usage.list_fields().map(|(name, &mut value)| match value < u64::MAX as f64 {
        true => (name, json!(value as u64)),
        false => (name, json!(value)),
    });
    encode_json(&serde_json::Value::from_iter(fields))
}

/// Like [`find_quota_error`], for a write that replaces the rows of `destination` by a snapshot of `source`.
pub(super) async fn find_snapshot_quota_error(
    scope: &RequestScope<'_>,
    source: &NamespaceName,
    selector: Option<SnapshotSelector>,
    is_from_backup: bool,
    destination: &NamespaceName,
) -> Result<Option<EngineError>> {
    if scope.get_grant()?.max_stored_bytes.is_none() {
        return Ok(None);
    }
    let engine = &scope.api.engine;
    match Box::pin(engine.estimate_added_bytes(source, selector, is_from_backup, destination))
        .await?
    {
        0 => Ok(None),
        added_bytes => find_quota_error(scope, added_bytes, None).await,
    }
}

/// Returns the refusal of a write that adds `added_bytes`, or the rows of `source`, beyond the key's
/// quota. The engine must give it, since an earlier attempt of the write may have been applied.
pub(super) async fn find_quota_error(
    scope: &RequestScope<'_>,
    mut added_bytes: u64,
    source: Option<&NamespaceName>,
) -> Result<Option<EngineError>> {
    let (grant, metering) = (scope.get_grant()?, &scope.api.metering);
    let Some(limit) = grant.max_stored_bytes else { return Ok(None) };
    if !metering.has_ledger() {
        let message =
            "the API key has max_stored_bytes, which requires nodes with --usage-namespace";
        return Ok(Some(EngineError::QuotaExceeded(message.into())));
    }
    if let Some(source) = source {
        let metadata = scope.api.engine.get_metadata(source).await;
        added_bytes += metadata.map_or(0, |metadata| metadata.live_bytes);
    }
    let stored_bytes = metering.read_stored_bytes(grant.get_prefixes()).await;
    Ok((stored_bytes.saturating_add(added_bytes) > limit).then(|| {
        EngineError::QuotaExceeded(format!(
            "the API key's namespaces store {stored_bytes} bytes and the write adds {added_bytes}, \
             expected at most max_stored_bytes {limit}; delete rows or namespaces"
        ))
    }))
}
