//! The routes that describe or act on this node.

use axum::response::{IntoResponse, Response};
use coldtier_cluster::ReadinessError;
use http::header;
use serde_json::json;

use super::{encode_json, report_internal_error};
use crate::api::Api;
use crate::api::error::{ApiError, ErrorKind, Result};
use crate::api::metrics::encode_metrics;

const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(super) fn get_health() -> Result<Vec<u8>> {
    encode_json(&json!({"status": "OK"}))
}

pub(super) fn encode_readiness(readiness: Result<(), ReadinessError>) -> Result<Vec<u8>> {
    readiness.map_err(|reason| {
        ApiError::new(ErrorKind::Unavailable, format!("the node is not ready: {reason}"))
    })?;
    get_health()
}

pub(super) fn get_metrics(api: &Api) -> Result<Response> {
    let text = encode_metrics(api).map_err(report_internal_error)?;
    Ok(([(header::CONTENT_TYPE, METRICS_CONTENT_TYPE)], text).into_response())
}

pub(super) fn get_status(api: &Api) -> Result<Vec<u8>> {
    encode_json(&json!({
        "node": api.node.get_status(),
        "engine": api.engine.get_metrics(),
        "api_keys": api.usage.list_busiest_keys(),
        "busiest_namespaces": api.usage.list_busiest_namespaces(api.runtime.now()),
        "cache": api.block_cache.get_metrics(),
        "storage": api.storage.get_metrics(),
    }))
}

pub(super) async fn drop_caches(api: &Api) -> Result<Vec<u8>> {
    api.engine.drop_caches().await;
    encode_json(&json!({"status": "OK"}))
}
