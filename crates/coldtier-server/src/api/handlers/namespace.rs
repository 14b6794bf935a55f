//! The routes that list and describe namespaces.

use coldtier_engine::{NamespaceMetadata, NamespaceName};
use coldtier_index::model::format_datetime;
use serde::Deserialize;
use serde_json::json;

use super::{RequestScope, encode_json};
use crate::api::Api;
use crate::api::error::{ApiError, Result};
use crate::api::wire::{describe_metadata, describe_restore_schema, describe_schema};

const DEFAULT_PAGE_SIZE: usize = 100;
const PAGE_SIZE_MAX: usize = 1000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ListParameters {
    #[serde(default)]
    prefix: String,
    cursor: Option<String>,
    page_size: Option<usize>,
}

/// Lists only under the key's prefixes, so that neither a name nor a cursor reveals another
/// tenant's namespace.
pub(super) async fn list_namespaces(scope: &RequestScope<'_>) -> Result<Vec<u8>> {
    let ListParameters { prefix, cursor, page_size } = scope.parse_parameters()?;
    let page_size = page_size.unwrap_or(DEFAULT_PAGE_SIZE);
    if !(1..=PAGE_SIZE_MAX).contains(&page_size) {
        let message = format_args!("page_size is {page_size}, expected 1 to {PAGE_SIZE_MAX}");
        return Err(ApiError::reject_value(message));
    }
    if let Some(cursor) = cursor.as_deref().filter(|cursor| !cursor.is_empty()) {
        NamespaceName::parse(cursor)
            .map_err(|error| ApiError::from(error).add_context("cursor"))?;
    }
    let mut names = Vec::new();
    // One name beyond the page shows that another page follows.
    for prefix in scope.get_grant()?.intersect_prefix(&prefix) {
        if names.len() > page_size {
            break;
        }
        let (engine, name_count) = (&scope.api.engine, page_size + 1 - names.len());
        names.extend(engine.list_namespaces(prefix, cursor.as_deref(), name_count).await?.names);
    }
    let next_cursor = (names.len() > page_size).then(|| names[page_size - 1].clone());
    names.truncate(page_size);
    let namespaces: Vec<_> = names.iter().map(|name| json!({"id": name})).collect();
    let mut body = json!({"namespaces": namespaces});
    if let Some(next_cursor) = next_cursor {
        body["next_cursor"] = next_cursor.into();
    }
    encode_json(&body)
}

pub(super) async fn get_schema(scope: &RequestScope<'_>, name: &NamespaceName) -> Result<Vec<u8>> {
    let metadata = scope.api.engine.get_metadata(name).await?;
    scope.encode_schema(&metadata.schema, metadata.snapshot_version)
}

pub(super) async fn get_metadata(api: &Api, name: &NamespaceName) -> Result<Vec<u8>> {
    encode_metadata(api, name, &api.engine.get_verified_metadata(name).await?)
}

pub(super) fn encode_metadata(
    api: &Api,
    name: &NamespaceName,
    metadata: &NamespaceMetadata,
) -> Result<Vec<u8>> {
    let (mut body, pinned_count) =
        (describe_metadata(metadata), metadata.pinned_replica_count.into());
    if let Some(status) = (pinned_count > 0).then(|| api.node.maintain_pinning(name)).flatten() {
        body["pinning"]["status"] = json!({
            "replicas": status.server_count.min(pinned_count),
            "ready_replicas": status.loaded_count.min(pinned_count),
            "utilization": status.utilization,
            "updated_at": format_datetime(api.runtime.get_unix_time_ms()),
        });
    }
    encode_json(&body)
}

pub(super) async fn pin_snapshot(api: &Api, name: &NamespaceName) -> Result<Vec<u8>> {
    let metadata = api.engine.pin_snapshot(name).await?;
    let mut body = describe_metadata(&metadata);
    body["restore_schema"] = describe_restore_schema(&metadata.schema, body["schema"].clone());
    encode_json(&body)
}

pub(super) async fn inspect_namespace(api: &Api, name: &NamespaceName) -> Result<Vec<u8>> {
    let metadata = api.engine.get_verified_metadata(name).await?;
    let mut body = json!(metadata);
    body["schema"] = json!(describe_schema(&metadata.schema));
    for (name, _, vector_type) in metadata.schema.iter_vector_columns() {
        body["schema"][name]["distance_metric"] = json!(vector_type.metric);
    }
    body["slot"] = name.compute_slot().into();
    body["cold_cost"] = describe_cold_cost(&metadata);
    encode_json(&body)
}

/// A first query reads the head, and then plans one round for the indexes and one for the rows of
/// the segment objects. Prefetch reads the rest of them.
fn describe_cold_cost(metadata: &NamespaceMetadata) -> serde_json::Value {
    let objects = || metadata.segments.iter().filter(|segment| segment.name.is_some());
    let object_bytes: u64 = objects().map(|segment| segment.data_bytes).sum();
    json!({
        "planned_round_trips": if object_bytes == 0 { 1 } else { 3 },
        "first_round_bytes": metadata.head_bytes,
        "object_count": 1 + objects().count(),
        "bytes_until_warm": metadata.head_bytes + object_bytes,
    })
}

pub(super) async fn warm_cache(api: &Api, name: &NamespaceName) -> Result<Vec<u8>> {
    let snapshot_version = api.engine.warm_cache(name).await?;
    encode_json(&json!({
        "status": "ACCEPTED",
        "message": "cache warming has started",
        "snapshot_version": snapshot_version,
    }))
}
