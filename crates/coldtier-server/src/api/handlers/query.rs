//! The routes that run queries.

use std::collections::BTreeMap;

use coldtier_engine::{Consistency, NamespaceName, QueryOutcome, RecallSample};
use coldtier_index::model::limits::{RESULT_BYTES_MAX, RESULT_ROW_COUNT_MAX};
use coldtier_index::model::{DistanceMetric, Id, Projection, Query, QueryRequest, Schema};
use coldtier_index::query::ResultRow;
use serde::ser::SerializeSeq;
use serde::{Deserialize, Serialize, Serializer};
use serde_json::json;

use super::slow_query::QueryShape;
use super::union::{execute_union, select_targets};
use super::{RequestScope, encode_json, report_internal_error};
use crate::api::body::run_sized_work;
use crate::api::error::{ApiError, Result};
use crate::api::wire::{
    AsOf, ParsedQuery, SnapshotVersions, VectorEncoding, WireRow, encode_query_response,
    estimate_json_length, get_result_size, parse_query, parse_recall,
};
use crate::rpc::Usage;

/// The assumed memory of a row with attributes: 768 dimensions, decoded and as JSON.
const RESULT_ROW_BYTES: u64 = 12 << 10;
/// A smaller result is encoded within a poll or two, so the threads bound its memory.
const LARGE_RESULT_ROW_COUNT: usize = 1000;
/// The same for a result and its JSON together.
const UNRESERVED_RESPONSE_BYTES_MAX: usize = 4 << 20;
const UNRESERVED_BODY_BYTES_MAX: usize = 512 << 10;
/// A list element of 7 bytes takes 32 in each of its three forms.
const OPERAND_BYTES_PER_BODY_BYTE: u64 = 14;
/// A true neighbor with the longest id takes this much, and as much again as JSON.
const NEIGHBOR_BYTES: usize = 112;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SnapshotParameters {
    snapshot_version: u64,
}

#[derive(Deserialize)]
struct QueryParameters {
    as_of: Option<AsOf>,
}

pub(super) async fn query_snapshot(
    scope: &RequestScope<'_>,
    name: &NamespaceName,
) -> Result<Vec<u8>> {
    let SnapshotParameters { snapshot_version } = scope.parse_parameters()?;
    execute_query(scope, Some(name), Some(snapshot_version)).await
}

/// `name` is the namespace in the path, which `POST /v2/query` lacks.
pub(super) async fn execute_query(
    scope: &RequestScope<'_>,
    name: Option<&NamespaceName>,
    pinned_version: Option<u64>,
) -> Result<Vec<u8>> {
    let selector = match scope.parts.uri.query() {
        Some(_) if pinned_version.is_none() => scope.parse_parameters::<QueryParameters>()?.as_of,
        _ => None,
    };
    let api = scope.api;
    let ParsedQuery {
        request,
        consistency,
        vector_encoding,
        is_multi_query,
        expected_metrics,
        targets,
        overlay,
    } = parse_reserved_body(scope, parse_query).await?;
    let targets = select_targets(name, targets, overlay)?;
    let row_filter = scope.get_grant()?.get_row_filter();
    let query_count = request.queries.len() as u64;
    let confirmed_sequence = scope.confirmed_sequence;
    let consistency = Consistency { confirmed_sequence, pinned_version, ..consistency };
    if let Some(byte_count) = estimate_large_result(&request) {
        scope.ticket.reserve_result_memory(byte_count).await?;
    }
    let (shape, parsed_at) = (QueryShape::new(&request), api.runtime.now());
    let (mut snapshot_versions, mut live_bytes) = (BTreeMap::new(), Vec::new());
    let mut outcome = match (targets, name, selector) {
        (None, Some(name), None) => {
            api.engine.query_visible_rows(name, request, row_filter, consistency).await?
        }
        (None, Some(name), Some(AsOf(selector))) if row_filter.is_none() => {
            let outcome = Box::pin(api.engine.query_restore_point(name, request, selector)).await?;
            let (requested, selected) =
                (consistency.min_snapshot_version, outcome.snapshot_version);
            if selected < requested {
                return Err(ApiError::reject_value(format_args!(
                    "min_snapshot_version {requested} is above snapshot_version {selected} of as_of"
                )));
            }
            outcome
        }
        (Some(targets), _, None) if pinned_version.is_none() => {
            let union = Box::pin(execute_union(scope, targets, request, consistency)).await?;
            (live_bytes, snapshot_versions) = (union.live_bytes, union.snapshot_versions);
            union.outcome
        }
        _ => {
            return Err(ApiError::reject_unsupported(
                "an earlier snapshot with namespaces or overlay",
            ));
        }
    };
    let snapshot_version = name.map(|_| outcome.snapshot_version);
    let versions = SnapshotVersions { snapshot_version, snapshot_versions };
    check_distance_metrics(&outcome.schema, &expected_metrics)?;
    if let Some(name) = name.filter(|_| outcome.pinned_replica_count > 0) {
        api.node.maintain_pinning(name);
    }

    let finished_at = api.runtime.now();
    let (execution_time, total_time) = (finished_at - parsed_at, finished_at - scope.started_at);
    api.metrics.record_query(&outcome.statistics, total_time);
    if let Some(name) = name.or_else(|| versions.snapshot_versions.keys().next()) {
        api.slow_query_log.record_query(scope, name, shape, &outcome.statistics, finished_at);
    }
    let result_size = get_result_size(&outcome);
    let own_bytes = name.filter(|_| live_bytes.is_empty()).map(|name| (name, outcome.live_bytes));
    let sizes = own_bytes.into_iter().chain(live_bytes.iter().map(|(name, size)| (name, *size)));
    for (index, (name, size)) in sizes.enumerate() {
        let usage = Usage {
            query_count: 1.0,
            queried_bytes: (size * query_count) as f64,
            returned_bytes: if index == 0 { result_size as f64 } else { 0.0 },
            ..Usage::default()
        };
        api.metering.record_request(name, usage);
    }
    outcome.live_bytes *= query_count;
    if row_filter.is_some() {
        clear_statistics(&mut outcome);
    }
    let byte_count = result_size + estimate_json_length(&outcome, result_size, vector_encoding);
    if byte_count > UNRESERVED_RESPONSE_BYTES_MAX {
        scope.ticket.reserve_result_memory(byte_count as u64).await?;
    }
    let encode = move || {
        encode_query_response(
            &outcome,
            &versions,
            is_multi_query,
            vector_encoding,
            execution_time,
            total_time,
        )
    };
    run_sized_work(&api.runtime, result_size, encode).await.map_err(report_internal_error)
}

/// Clears what depends on the rows that a token hides. The bytes read would show which terms they have.
fn clear_statistics(outcome: &mut QueryOutcome) {
    (outcome.row_count, outcome.live_bytes, outcome.updated_at_ms) = (0, 0, 0);
    (outcome.statistics, outcome.response.scanned_code_count) = Default::default();
}

/// Parses the body. A large one first reserves the memory of its operands.
async fn parse_reserved_body<T: Send + 'static>(
    scope: &RequestScope<'_>,
    parse: fn(&[u8]) -> Result<T>,
) -> Result<T> {
    if scope.body.len() > UNRESERVED_BODY_BYTES_MAX {
        let byte_count = scope.body.len() as u64 * OPERAND_BYTES_PER_BODY_BYTE;
        scope.ticket.reserve_miss_memory(byte_count).await?;
    }
    scope.parse_body(parse).await
}

/// Returns the memory that the result of `request` may take, if it needs a reservation.
fn estimate_large_result(request: &QueryRequest) -> Option<u64> {
    let row_counts = request.queries.iter().map(|query| match query {
        Query::Rows(query) if query.projection != Projection::Include(Vec::new()) => query.limit,
        _ => 0,
    });
    let row_count = row_counts.fold(0, usize::saturating_add);
    let byte_count = (row_count as u64).saturating_mul(RESULT_ROW_BYTES);
    (row_count > LARGE_RESULT_ROW_COUNT).then_some(byte_count.min(RESULT_BYTES_MAX as u64))
}

fn check_distance_metrics(schema: &Schema, expected: &[(String, DistanceMetric)]) -> Result<()> {
    for (attribute, metric) in expected {
        let mut columns = schema.iter_vector_columns();
        let mismatch =
            columns.find(|(name, _, column)| name == attribute && column.metric != *metric);
        if let Some((_, _, column)) = mismatch {
            return Err(ApiError::reject_value(format_args!(
                "distance_metric is {metric}, but attribute {attribute:?} uses {}",
                column.metric
            )));
        }
    }
    Ok(())
}

pub(super) async fn explain_query(
    scope: &RequestScope<'_>,
    name: &NamespaceName,
) -> Result<Vec<u8>> {
    let ParsedQuery { request, targets, overlay, .. } =
        parse_reserved_body(scope, parse_query).await?;
    if targets.is_some() || overlay.is_some() {
        return Err(ApiError::reject_unsupported("explain_query with namespaces or overlay"));
    }
    let (plan_text, snapshot_version) = scope.api.engine.explain_query(name, request).await?;
    encode_json(&json!({"plan_text": plan_text, "snapshot_version": snapshot_version}))
}

#[derive(Serialize)]
struct RecallBody<'a> {
    avg_recall: f64,
    avg_ann_count: f64,
    avg_exhaustive_count: f64,
    snapshot_version: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    ground_truth: Option<Vec<GroundTruth<'a>>>,
}

#[derive(Serialize)]
struct GroundTruth<'a> {
    query_vector: &'a [f32],
    #[serde(serialize_with = "serialize_neighbors")]
    nearest_neighbors: &'a [(Id, Option<f64>)],
}

fn serialize_neighbors<S: Serializer>(
    neighbors: &[(Id, Option<f64>)],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    let mut sequence = serializer.serialize_seq(Some(neighbors.len()))?;
    for (id, score) in neighbors.iter().cloned() {
        let row = ResultRow {
            id,
            score,
            attributes: Vec::new(),
            packed_attributes: None,
            packed_arrays: Vec::new(),
            highlights: Vec::new(),
        };
        sequence.serialize_element(&WireRow(&row, VectorEncoding::Float))?;
    }
    sequence.end()
}

impl<'a> GroundTruth<'a> {
    fn new(sample: &'a RecallSample) -> Self {
        Self { query_vector: &sample.query_vector, nearest_neighbors: &sample.exact_rows }
    }
}

pub(super) async fn measure_recall(
    scope: &RequestScope<'_>,
    name: &NamespaceName,
) -> Result<Vec<u8>> {
    let (mut request, includes_ground_truth) = parse_reserved_body(scope, parse_recall).await?;
    request.operand_bytes = scope.body.len() * OPERAND_BYTES_PER_BODY_BYTE as usize;
    let neighbor_count =
        request.sample_count.saturating_mul(request.top_k.min(RESULT_ROW_COUNT_MAX));
    let byte_count = neighbor_count * NEIGHBOR_BYTES * (1 + usize::from(includes_ground_truth));
    if byte_count > UNRESERVED_RESPONSE_BYTES_MAX {
        scope.ticket.reserve_result_memory(byte_count as u64).await?;
    }
    let (samples, snapshot_version) = scope.api.engine.measure_recall(name, request).await?;
    let compute_mean = |measure: fn(&RecallSample) -> f64| {
        samples.iter().map(measure).sum::<f64>() / samples.len().max(1) as f64
    };
    encode_json(&RecallBody {
        avg_recall: 1.0 - compute_mean(compute_miss_ratio),
        avg_ann_count: compute_mean(|sample| sample.approximate_count as f64),
        avg_exhaustive_count: compute_mean(|sample| sample.exact_rows.len() as f64),
        snapshot_version,
        ground_truth: includes_ground_truth.then(|| samples.iter().map(GroundTruth::new).collect()),
    })
}

/// Returns the fraction of the true neighbors that the index did not find.
fn compute_miss_ratio(sample: &RecallSample) -> f64 {
    sample.miss_count as f64 / sample.exact_rows.len().max(1) as f64
}
