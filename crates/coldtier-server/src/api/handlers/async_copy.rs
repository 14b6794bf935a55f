//! The routes that start and poll an asynchronous copy.

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use coldtier_engine::{CloneMode, CopyOperation, CopyState, NamespaceName};
use coldtier_index::model::format_datetime;
use serde_json::json;

use super::{RequestScope, encode_json, report_internal_error};
use crate::api::auth::Permission;
use crate::api::error::{ApiError, ErrorKind, Result};
use crate::api::route::COPY_TOKEN_PREFIX;
use crate::api::wire::{ParsedWrite, WriteSummary, encode_write_response, parse_write};

pub(super) async fn start_copy(scope: &RequestScope<'_>, name: &NamespaceName) -> Result<Vec<u8>> {
    let ParsedWrite::CloneFrom { source, mode: CloneMode::Copy, replaces_rows: false } =
        scope.parse_body(parse_write).await?
    else {
        return Err(ApiError::reject_value(
            "the async route takes only copy_from_namespace, without replace",
        ));
    };
    scope.get_grant()?.check_permission(Permission::Read, Some(&source))?;
    let operation = scope.api.engine.start_copy(source, name).await?;
    let bytes = postcard::to_stdvec(&(name, operation)).map_err(report_internal_error)?;
    let token = format!("{COPY_TOKEN_PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes));
    scope.operation_location.get_or_init(|| format!("./operations/{token}"));
    encode_json(&json!({"token": token}))
}

/// The token needs no signature: a poll has the permissions to start the same copy.
pub(super) async fn poll_copy(scope: &RequestScope<'_>, name: &NamespaceName) -> Result<Vec<u8>> {
    let reject_token = || {
        let message = format!("namespace '{name}' has no such operation, or it has expired");
        ApiError::new(ErrorKind::NotFound, message)
    };
    let operation = decode_token(scope.parts.uri.path(), name).ok_or_else(reject_token)?;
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
                    let response =
                        encode_write_response(&outcome, WriteSummary::default(), duration)
                            .and_then(|json| serde_json::from_slice::<serde_json::Value>(&json));
                    json!({"success": response.map_err(report_internal_error)?})
                }
                Err(error) => json!({"error": ApiError::from(error).describe_operation_error()}),
            };
            let finish_time = format_datetime(finished_at_ms);
            json!({"status": "finished", "finish_time": finish_time, "result": result})
        }
    };
    body["start_time"] = format_datetime(operation.started_at_ms).into();
    encode_json(&body)
}

fn decode_token(path: &str, name: &NamespaceName) -> Option<CopyOperation> {
    let text = path.rsplit('/').next()?.strip_prefix(COPY_TOKEN_PREFIX)?;
    let (destination, operation): (NamespaceName, CopyOperation) =
        postcard::from_bytes(&URL_SAFE_NO_PAD.decode(text).ok()?).ok()?;
    let has_valid_time = (0..1 << 46).contains(&operation.started_at_ms);
    (destination == *name && has_valid_time).then_some(operation)
}
