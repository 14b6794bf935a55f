//! The routes that start and poll an asynchronous copy.

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use coldtier_engine::{CloneMode, CopyOperation, CopyState, NamespaceName};
use coldtier_index::model::format_datetime;
use serde_json::json;
use subtle::ConstantTimeEq;

use super::tenant::find_quota_error;
use super::write::build_write_options;
use super::{RequestScope, encode_json, report_internal_error};
use crate::api::WrappedStatus;
use crate::api::auth::Permission;
use crate::api::error::{ApiError, ErrorKind, Result};
use crate::api::route::COPY_TOKEN_PREFIX;
use crate::api::wire::{ParsedWrite, WriteSummary, encode_write_response, parse_write};
use crate::rpc::Usage;

pub(super) async fn start_copy(scope: &RequestScope<'_>, name: &NamespaceName) -> Result<Vec<u8>> {
    let ParsedWrite::CloneFrom { source, mode: CloneMode::Copy, replaces_rows: false } =
        scope.parse_body(parse_write).await?
    else {
        return Err(ApiError::reject_value(
            "the async route takes only copy_from_namespace, without replace",
        ));
    };
    scope.get_grant()?.check_permission(Permission::Read, Some(&source))?;
    let options = build_write_options(scope).await?;
    let refusal = find_quota_error(scope, 0, Some(&source)).await?;
    let operation = scope.api.engine.start_copy(source, name, refusal, options).await?;
    let written_bytes = scope.api.engine.get_cached_live_bytes(&operation.source);
    let usage = Usage { write_count: 1.0, written_bytes: written_bytes as f64, ..Usage::default() };
    scope.api.metering.record_request(name, usage);
    let claims = (&operation, written_bytes);
    let mut bytes = postcard::to_stdvec(&claims).map_err(report_internal_error)?;
    bytes.extend(compute_tag(scope, name, &bytes)?);
    let token = format!("{COPY_TOKEN_PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes));
    scope.operation_location.get_or_init(|| format!("./operations/{token}"));
    encode_json(&json!({"token": token}))
}

pub(super) async fn poll_copy(scope: &RequestScope<'_>, name: &NamespaceName) -> Result<Vec<u8>> {
    let reject_token = || {
        let message = format!("namespace '{name}' has no such operation, or it has expired");
        ApiError::new(ErrorKind::NotFound, message)
    };
    let (operation, written_bytes) = decode_token(scope, name)?.ok_or_else(reject_token)?;
    let mut summary = WriteSummary::default();
    summary.logical_bytes = written_bytes;
    scope.get_grant()?.check_permission(Permission::Read, Some(&operation.source))?;
    let mut body = match scope.api.engine.poll_copy(name, &operation).await? {
        CopyState::Expired => return Err(reject_token()),
        CopyState::Running { copied_bytes, total_bytes } => json!({
            "status": "running",
            "progress": format!("copied {copied_bytes} of {total_bytes} bytes"),
            "progress_percent": 100.0 * copied_bytes as f64 / total_bytes.max(1) as f64,
        }),
        CopyState::Finished(result, finished_at_ms) => {
            let duration_ms = (finished_at_ms - operation.started_at_ms).max(0) as u64;
            let result = match result {
                Ok(outcome) => {
                    let duration = std::time::Duration::from_millis(duration_ms);
                    let response = encode_write_response(&outcome, summary, duration)
                        .and_then(|json| serde_json::from_slice::<serde_json::Value>(&json));
                    json!({"success": response.map_err(report_internal_error)?})
                }
                Err(error) => {
                    let error = ApiError::from(error);
                    scope.operation_status.get_or_init(|| WrappedStatus(error.get_status()));
                    json!({"error": error.describe_operation_error()})
                }
            };
            let finish_time = format_datetime(finished_at_ms);
            json!({"status": "finished", "finish_time": finish_time, "result": result})
        }
    };
    body["token"] = scope.parts.uri.path().rsplit('/').next().into();
    body["type"] = "copy_from_namespace".into();
    body["start_time"] = format_datetime(operation.started_at_ms).into();
    encode_json(&body)
}

/// A poll can start the copy, so a token must prove that it has passed the quota and was billed.
fn compute_tag(scope: &RequestScope<'_>, name: &NamespaceName, claims: &[u8]) -> Result<[u8; 32]> {
    // The input of a client's token starts with a digest instead.
    scope.api.node.sign_token(&[&[u8::MAX; 32], name.as_str().as_bytes(), b"/", claims].concat())
}

/// Returns the operation and its billed bytes.
fn decode_token(
    scope: &RequestScope<'_>,
    name: &NamespaceName,
) -> Result<Option<(CopyOperation, u64)>> {
    let text = scope.parts.uri.path().rsplit_once(COPY_TOKEN_PREFIX).unwrap_or_default().1;
    let bytes = URL_SAFE_NO_PAD.decode(text).unwrap_or_default();
    let Some((claims, tag)) = bytes.split_last_chunk::<32>() else { return Ok(None) };
    let is_valid = bool::from(compute_tag(scope, name, claims)?.ct_eq(tag));
    Ok(postcard::from_bytes(claims).ok().filter(|_| is_valid))
}
