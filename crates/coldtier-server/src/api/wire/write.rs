//! The bodies of the routes that write rows, the schema or the metadata.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::Bytes;
use coldtier_engine::{
    AffectedIds, CloneMode, MetadataChange, NamespaceName, RowCounts, WriteOutcome,
};
use coldtier_index::model::{
    DeferredRows, DistanceMetric, Filter, NamedValues, RowKind, UntypedRow, WriteConditions,
    WriteRequest,
};
use serde::Deserialize;
use serde_json::value::RawValue;

use super::as_of::AsOf;
use super::deferred_rows::{BodyRows, RawColumns};
use super::encryption::{Encryption, parse_encryption};
use super::filter::{parse_filter, parse_filter_field};
use super::json::{Json, List, Members, Shorthand, deserialize_present, parse_json};
use super::rows::{Columns, Row, parse_rows, parse_values};
use super::schema::{SchemaBody, parse_schema};
use super::surrogates::replace_lone_surrogates;
use crate::api::error::{ApiError, Result};
use crate::replication::REPLICA_COUNT_MAX;

/// The rows of a write with a larger decoded size stay in its body.
pub(in crate::api) const DECODED_BYTES_MAX: usize = 96 << 20;

/// The operation of a write body.
pub(in crate::api) enum ParsedWrite {
    Rows(Box<WriteRequest>, WriteSummary),
    CloneFrom { source: NamespaceName, mode: CloneMode, replaces_rows: bool },
}

/// What the response to a write needs from its request.
#[derive(Clone, Copy, Default, PartialEq)]
pub(in crate::api) struct WriteSummary {
    pub(super) has_upserts: bool,
    pub(super) has_patches: bool,
    pub(super) has_deletes: bool,
    pub(super) allows_partial: bool,
    pub(in crate::api) returns_ids: bool,
    /// Whether it has a filter or a condition, so that its counts depend on stored values.
    pub(in crate::api) has_filters: bool,
    has_upsert_condition: bool,
    pub(super) omits_counts: bool,
    /// The upserted and patched rows as sent, or the source of a copy.
    pub(in crate::api) logical_bytes: u64,
    patched_id_count: u64,
    /// The values of `patch_by_filter`.
    patch_bytes: u64,
}

impl WriteSummary {
    /// Reports whether the write can add data.
    pub(in crate::api) fn has_values(&self) -> bool {
        self.logical_bytes + self.patch_bytes > 0
    }

    /// Returns `billable_logical_bytes_written`. A deleted row counts as an id of 8 bytes.
    pub(in crate::api) fn compute_written_bytes(&self, counts: RowCounts) -> u64 {
        let filtered_count = counts.patched.saturating_sub(self.patched_id_count);
        self.logical_bytes + filtered_count * (self.patch_bytes + 8) + counts.deleted * 8
    }

    /// Reports whether the request asks for ids that `outcome` lacks, as that of a repeat does.
    pub(in crate::api) fn omits_ids(&self, outcome: &WriteOutcome) -> bool {
        let RowCounts { upserted, patched, deleted, .. } = outcome.row_counts;
        self.returns_ids
            && upserted + patched + deleted > 0
            && outcome.affected_ids == AffectedIds::default()
    }

    /// Removes from the response those `counts` that a filter or a condition can affect.
    pub(in crate::api) fn omit_filtered_counts(&mut self, counts: &mut RowCounts) {
        if self.has_filters {
            self.has_upserts &= !self.has_upsert_condition;
            (self.has_patches, self.has_deletes, self.omits_counts) = (false, false, true);
            let upserted = if self.has_upserts { counts.upserted } else { 0 };
            *counts = RowCounts { upserted, patched: 0, deleted: 0, ..*counts };
        }
    }

    pub(in crate::api) fn from_upserts(logical_bytes: u64, returns_ids: bool) -> Self {
        Self { has_upserts: true, logical_bytes, returns_ids, ..Self::default() }
    }

    pub(in crate::api) fn has_only_upserts(&self) -> bool {
        *self == Self::from_upserts(self.logical_bytes, self.returns_ids)
    }
}

/// Its lists of rows have type `R`, its columns type `C`, and its list of ids type `D`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a write object")]
struct WriteBody<R, C, D> {
    upsert_rows: Option<R>,
    upsert_columns: Option<C>,
    patch_rows: Option<R>,
    patch_columns: Option<C>,
    deletes: Option<D>,
    delete_by_filter: Option<List<Json>>,
    delete_by_filter_allow_partial: Option<bool>,
    patch_by_filter: Option<PatchByFilter>,
    patch_by_filter_allow_partial: Option<bool>,
    upsert_condition: Option<List<Json>>,
    patch_condition: Option<List<Json>>,
    delete_condition: Option<List<Json>>,
    schema: Option<SchemaBody>,
    distance_metric: Option<DistanceMetric>,
    create_namespace: Option<bool>,
    return_affected_ids: Option<bool>,
    allow_missing_vectors: Option<bool>,
    disable_backpressure: Option<bool>,
    branch_from_namespace: Option<Shorthand<String, CopySource>>,
    copy_from_namespace: Option<Shorthand<String, CopySource>>,
    encryption: Option<Encryption>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct MetadataUpdate {
    read_only: Option<bool>,
    encryption: Option<Encryption>,
    /// Null removes the pinning.
    #[serde(default, deserialize_with = "deserialize_present")]
    pinning: Option<Option<Shorthand<bool, Pinning>>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Pinning {
    replicas: Option<usize>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct PatchByFilter {
    filters: List<Json>,
    patch: Members<Json>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CopySource {
    source_namespace: String,
    as_of: Option<AsOf>,
    replace: Option<bool>,
    dest_encryption: Option<Encryption>,
}

/// Parses the write `body`, for which [`super::estimate_decoded_size`] has returned `decoded_size`.
pub(in crate::api) fn parse_sized_write(body: &Bytes, decoded_size: usize) -> Result<ParsedWrite> {
    if decoded_size <= DECODED_BYTES_MAX {
        return parse_write(&replace_lone_surrogates(body));
    }
    // A deferred row replaces its own surrogates, so only those of other fields need a copy of the body.
    parse_deferred_write(body).or_else(|error| match replace_lone_surrogates(body) {
        Cow::Borrowed(_) => Err(error),
        Cow::Owned(json) => parse_deferred_write(&json.into()),
    })
}

pub(in crate::api) fn parse_write(body: &[u8]) -> Result<ParsedWrite> {
    let body: WriteBody<List<Row>, Columns, List<Json>> = parse_json(body)?;
    convert_body(body, |body| {
        let deletes = body.deletes.take().into_iter().flat_map(|ids| ids.0).map(Json::into_value);
        let request = WriteRequest {
            upserts: parse_rows("upsert", body.upsert_rows.take(), body.upsert_columns.take())?,
            patches: parse_rows("patch", body.patch_rows.take(), body.patch_columns.take())?,
            deletes: (deletes.collect::<Result<_>>())
                .map_err(|error| error.add_context("deletes"))?,
            ..WriteRequest::default()
        };
        let logical_bytes = request.upserts.iter().chain(&request.patches).map(get_row_size).sum();
        Ok((request, logical_bytes))
    })
}

fn parse_deferred_write(json: &Bytes) -> Result<ParsedWrite> {
    let body: WriteBody<&RawValue, RawColumns, &RawValue> = parse_json(json)?;
    convert_body(body, |body| {
        let lists = [
            (body.upsert_rows, body.upsert_columns.take()),
            (body.patch_rows, body.patch_columns.take()),
            (body.deletes, None),
        ];
        let (mut logical_bytes, mut has_rows) = (0, false);
        let rows = BodyRows::parse_lists(json, lists, |kind, row| {
            has_rows = true;
            logical_bytes += if kind == RowKind::Delete { 0 } else { get_row_size(row) };
        })?;
        let deferred_rows = has_rows.then(|| DeferredRows(Arc::new(rows)));
        Ok((WriteRequest { deferred_rows, ..WriteRequest::default() }, logical_bytes))
    })
}

/// `take_rows` returns a request with only the operations by id, and their logical size.
fn convert_body<R, C, D>(
    mut body: WriteBody<R, C, D>,
    take_rows: impl FnOnce(&mut WriteBody<R, C, D>) -> Result<(WriteRequest, usize)>,
) -> Result<ParsedWrite> {
    let copy = body.copy_from_namespace.take().map(|source| (source, CloneMode::Copy));
    let branch = body.branch_from_namespace.take().map(|source| (source, CloneMode::Branch));
    let has_both = copy.is_some() && branch.is_some();
    let (request, summary) = build_request(body, take_rows)?;
    let Some((source, mode)) = copy.or(branch) else {
        return Ok(ParsedWrite::Rows(Box::new(request), summary));
    };
    let CopySource { source_namespace, as_of, replace, dest_encryption } = match source {
        Shorthand::Scalar(name) => {
            CopySource { source_namespace: name, as_of: None, replace: None, dest_encryption: None }
        }
        Shorthand::Full(source) => source,
    };
    let mode = match as_of {
        None => mode,
        Some(_) if mode == CloneMode::Copy => {
            return Err(ApiError::reject_value("as_of requires branch_from_namespace"));
        }
        Some(AsOf(selector)) => CloneMode::BranchAsOf(selector),
    };
    if request.encryption.is_some()
        || parse_encryption("dest_encryption", dest_encryption)?.is_some()
    {
        return Err(ApiError::reject_value(
            "encryption and dest_encryption cannot name a key for a copy or a branch, which has that of \
             its source; an update of its metadata changes it",
        ));
    }
    if has_both || request != WriteRequest::default() {
        return Err(ApiError::reject_value(
            "copy_from_namespace and branch_from_namespace cannot be combined with other fields",
        ));
    }
    let source = NamespaceName::parse(&source_namespace)?;
    Ok(ParsedWrite::CloneFrom { source, mode, replaces_rows: replace == Some(true) })
}

pub(in crate::api) fn parse_metadata_update(body: &[u8]) -> Result<MetadataChange> {
    let MetadataUpdate { read_only, encryption, pinning } = parse_json(body)?;
    if matches!(encryption, Some(Encryption::Default {})) {
        return Err(ApiError::reject_value(
            "encryption can only change to another customer-managed key",
        ));
    }
    let encryption = parse_encryption("encryption", encryption)?;
    let pinned_replica_count = pinning.map(|pinning| match pinning {
        None => Ok(0),
        Some(Shorthand::Scalar(is_pinned)) => Ok(u8::from(is_pinned)),
        Some(Shorthand::Full(Pinning { replicas })) => match replicas.unwrap_or(1) {
            count @ 1..=REPLICA_COUNT_MAX => Ok(count as u8),
            count => Err(ApiError::reject_value(format_args!(
                "pinning.replicas is {count}, expected 1 to {REPLICA_COUNT_MAX}"
            ))),
        },
    });
    Ok(MetadataChange {
        read_only,
        encryption,
        pinned_replica_count: pinned_replica_count.transpose()?,
    })
}

pub(in crate::api) fn parse_schema_update(body: &[u8]) -> Result<WriteRequest> {
    let schema = parse_schema(parse_json(body)?)?;
    Ok(WriteRequest { schema, create_namespace: Some(false), ..WriteRequest::default() })
}

fn build_request<R, C, D>(
    mut body: WriteBody<R, C, D>,
    take_rows: impl FnOnce(&mut WriteBody<R, C, D>) -> Result<(WriteRequest, usize)>,
) -> Result<(WriteRequest, WriteSummary)> {
    let has_upserts = body.upsert_rows.is_some() || body.upsert_columns.is_some();
    let has_patch_rows = body.patch_rows.is_some() || body.patch_columns.is_some();
    let has_id_fields = [has_upserts, has_patch_rows, body.deletes.is_some()];
    let has_patches = has_patch_rows || body.patch_by_filter.is_some();
    let has_deletes = body.deletes.is_some() || body.delete_by_filter.is_some();
    let schema = body.schema.take().map(parse_schema).transpose()?.unwrap_or_default();
    let (rows, logical_bytes) = take_rows(&mut body)?;
    let patch_by_filter = body.patch_by_filter.map(parse_patch_by_filter).transpose();
    let request = WriteRequest {
        schema,
        distance_metric: body.distance_metric,
        delete_by_filter: parse_filter_field("delete_by_filter", body.delete_by_filter)?,
        delete_by_filter_allow_partial: body.delete_by_filter_allow_partial == Some(true),
        patch_by_filter: patch_by_filter.map_err(|error| error.add_context("patch_by_filter"))?,
        patch_by_filter_allow_partial: body.patch_by_filter_allow_partial == Some(true),
        conditions: WriteConditions {
            upsert: parse_filter_field("upsert_condition", body.upsert_condition)?,
            patch: parse_filter_field("patch_condition", body.patch_condition)?,
            delete: parse_filter_field("delete_condition", body.delete_condition)?,
        },
        create_namespace: body.create_namespace,
        allow_missing_vectors: body.allow_missing_vectors == Some(true),
        return_affected_ids: body.return_affected_ids == Some(true),
        disable_backpressure: body.disable_backpressure == Some(true),
        encryption: parse_encryption("encryption", body.encryption)?,
        ..rows
    };
    check_condition_targets(&request, has_id_fields)?;
    let reads_rows = has_patches
        || request.delete_by_filter.is_some()
        || request.conditions != WriteConditions::default();
    if request.disable_backpressure && reads_rows {
        return Err(ApiError::reject_value(
            "disable_backpressure cannot be combined with patches, conditions or delete_by_filter",
        ));
    }
    let summary = WriteSummary {
        has_upserts,
        has_patches,
        has_deletes,
        allows_partial: request.delete_by_filter_allow_partial
            || request.patch_by_filter_allow_partial,
        returns_ids: request.return_affected_ids,
        has_filters: request.delete_by_filter.is_some()
            || request.patch_by_filter.is_some()
            || request.conditions != WriteConditions::default(),
        has_upsert_condition: request.conditions.upsert.is_some(),
        omits_counts: false,
        logical_bytes: logical_bytes as u64,
        patched_id_count: request.count_rows(RowKind::Patch) as u64,
        patch_bytes: (request.patch_by_filter.iter().flat_map(|(_, values)| values))
            .map(|(_, value)| value.get_logical_size() as u64)
            .sum(),
    };
    Ok((request, summary))
}

/// Refuses a condition that applies to no id, beside an operation that it could be meant for.
/// `has_id_fields` tells whether the body has upserts, patches and deletes by id, even empty ones.
fn check_condition_targets(request: &WriteRequest, has_id_fields: [bool; 3]) -> Result<()> {
    let [upsert_count, patch_count, delete_count] =
        RowKind::ALL.map(|kind| request.count_rows(kind));
    let conditions = &request.conditions;
    let kinds = [
        ("upsert", &conditions.upsert, upsert_count, false),
        ("patch", &conditions.patch, patch_count, request.patch_by_filter.is_some()),
        ("delete", &conditions.delete, delete_count, request.delete_by_filter.is_some()),
    ];
    let has_unconditional_operation =
        (kinds.iter()).any(|&(_, condition, id_count, has_filter)| {
            has_filter || id_count > 0 && condition.is_none()
        });
    for ((kind, condition, id_count, has_filter), has_field) in kinds.into_iter().zip(has_id_fields)
    {
        let has_other_target = has_filter || !has_field && has_unconditional_operation;
        if condition.is_some() && id_count == 0 && has_other_target {
            return Err(ApiError::reject_value(format_args!(
                "{kind}_condition applies only to {kind} operations by id, and the write has none; \
                 remove it, or move it to the filter or the condition of the intended operation"
            )));
        }
    }
    Ok(())
}

fn parse_patch_by_filter(body: PatchByFilter) -> Result<(Filter, NamedValues)> {
    Ok((parse_filter(&body.filters.0)?, parse_values(body.patch.0)?))
}

fn get_row_size(row: &UntypedRow) -> usize {
    let values = row.attributes.iter().map(|(_, value)| value).chain([&row.id]);
    values.map(|value| value.get_logical_size()).sum()
}

#[cfg(test)]
mod deferred_tests;
