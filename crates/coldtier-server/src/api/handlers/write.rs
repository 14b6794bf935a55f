//! The routes that commit.

use bytes::Bytes;
use coldtier_crypto::TenantKey;
use std::time::Duration;

use coldtier_engine::{
    AffectedIds, CloneMode, DelegatedWrite, EngineError, Idempotency, MetadataChange,
    NamespaceMetadata, NamespaceName, Preparation, RequestAttempt, WriteOptions, WriteOutcome,
};
use coldtier_index::model::{RowKind, Schema, WriteRequest};
use serde_json::json;

use super::tenant::{find_quota_error, find_snapshot_quota_error};
use super::{RequestScope, encode_json, get_extension, namespace, report_internal_error};
use crate::api::auth::Permission;
use crate::api::body::{SMALL_BODY_BYTES, measure_write, run_body_work};
use crate::api::error::{ApiError, ErrorKind, Result};
use crate::api::retry::{estimate_operation_start, parse_fingerprints, parse_retry_count};
use crate::api::wire::{
    DECODED_BYTES_MAX, ParsedWrite, WriteSummary, encode_write_response, parse_metadata_update,
    parse_schema_update, parse_sized_write,
};
use crate::api::{AuditEntry, BodyReservation, IDEMPOTENCY_KEY_HEADER, replace_lone_surrogates};
use crate::rpc::Usage;

const IDEMPOTENCY_KEY_BYTES_MAX: usize = 255;

/// Exceeds the time for which a node holds the body of a confirmed write.
const POLL_WINDOW: Duration = Duration::from_secs(120);

/// A number of one digit and its comma have 8 logical bytes.
const LOGICAL_BYTES_PER_BODY_BYTE_MAX: u64 = 4;

pub(super) async fn write_namespace(
    scope: &RequestScope<'_>,
    name: &NamespaceName,
) -> Result<Vec<u8>> {
    let options = identify_write(scope, name).await?;
    let decoded_size = measure_write(&scope.api.runtime, &scope.body).await;
    let delegation = Box::pin(delegate_write(scope, name, &options, decoded_size));
    let (mut outcome, mut summary) = match delegation.await? {
        DelegatedWrite::Committed(outcome, logical_bytes, returns_ids) => {
            (outcome, WriteSummary::from_upserts(logical_bytes, returns_ids))
        }
        DelegatedWrite::NotApplied(preparation) => {
            commit_body(scope, name, options, preparation, decoded_size, parse_sized_write).await?
        }
    };
    if summary.omits_ids(&outcome) {
        outcome.affected_ids =
            Box::pin(infer_affected_ids(scope, &outcome, decoded_size)).await.unwrap_or_default();
    }
    // The SDKs would take a missing list for an empty one. Only a client with a key expects that.
    if summary.omits_ids(&outcome) && !scope.parts.headers.contains_key(IDEMPOTENCY_KEY_HEADER) {
        let message = format!(
            "the write is committed at snapshot_version {}, but its affected ids were lost with \
             its first response; read the rows",
            outcome.snapshot_version
        );
        return Err(ApiError::new(ErrorKind::AmbiguousRetry, message));
    }
    let written_bytes = summary.compute_written_bytes(outcome.row_counts) as f64;
    scope
        .api
        .metering
        .record_request(name, Usage { write_count: 1.0, written_bytes, ..Usage::default() });
    if !may_read(scope, name)? {
        summary.omit_filtered_counts(&mut outcome.row_counts);
    }
    let total_time = scope.api.runtime.now() - scope.started_at;
    encode_write_response(&outcome, summary, total_time).map_err(report_internal_error)
}

/// Returns the ids of the `outcome` of a repeat, if they follow from its counts and the body.
async fn infer_affected_ids(
    scope: &RequestScope<'_>,
    outcome: &WriteOutcome,
    decoded_size: usize,
) -> Option<AffectedIds> {
    let RequestScope { api, body, route, ticket, .. } = scope;
    let (body, body_size) = (body.clone(), body.len());
    let reserve = api.bodies.budgets.reserve_parsed_write(body_size, decoded_size, route, ticket);
    let _reservation = reserve.await.ok()?;
    let (counts, schema) = (outcome.row_counts, outcome.schema.clone());
    let infer = move || {
        let ParsedWrite::Rows(request, _) = parse_sized_write(&body, decoded_size).ok()? else {
            return None;
        };
        let counts = [counts.upserted, counts.patched, counts.deleted];
        let [upserted, patched, deleted] = request.infer_affected_ids(counts, &schema)?;
        Some(AffectedIds { upserted, patched, deleted })
    };
    run_body_work(&api.runtime, route, body_size, infer).await
}

async fn identify_write(scope: &RequestScope<'_>, name: &NamespaceName) -> Result<WriteOptions> {
    let options = get_extension(scope.parts)?;
    scope.api.engine.run_until_moved(name, options, build_write_options(scope)).await?
}

/// Lets another node build a bulk write, unless its rows stay in its body, or could exceed the key's quota.
async fn delegate_write(
    scope: &RequestScope<'_>,
    name: &NamespaceName,
    options: &WriteOptions,
    decoded_size: usize,
) -> Result<DelegatedWrite> {
    let RequestScope { api, body, ticket, .. } = scope;
    let logical_bytes_max = LOGICAL_BYTES_PER_BODY_BYTE_MAX * body.len() as u64;
    if decoded_size > DECODED_BYTES_MAX
        || scope.get_grant()?.max_stored_bytes.is_some()
            && (body.len() <= SMALL_BODY_BYTES
                || find_quota_error(scope, logical_bytes_max, None).await?.is_some())
    {
        return Ok(DelegatedWrite::NotApplied(Preparation::Concurrent));
    }
    let move_reservation = || {
        if let Some(reservation) = scope.parts.extensions.get::<BodyReservation>() {
            reservation.move_to_delegated_bodies(api, ticket, body.len());
        }
    };
    Ok(api.engine.attempt_delegated_write(name, body, options, move_reservation).await?)
}

async fn commit_body(
    scope: &RequestScope<'_>,
    name: &NamespaceName,
    mut options: WriteOptions,
    mut preparation: Preparation,
    decoded_size: usize,
    parse_write: fn(&Bytes, usize) -> Result<ParsedWrite>,
) -> Result<(WriteOutcome, WriteSummary)> {
    let engine = &scope.api.engine;
    // Parsing again is rare, and cheaper than keeping every parsed request until its commit.
    let (outcome, summary) = loop {
        options.refresh_deadline();
        let (bodies, body_size) = (&scope.api.bodies.budgets, scope.body.len());
        let reserve =
            bodies.reserve_parsed_write(body_size, decoded_size, scope.route, scope.ticket);
        let body = scope.body.clone();
        let parse = move || parse_write(&body, decoded_size);
        let parse = run_body_work(&scope.api.runtime, scope.route, body_size, parse);
        let parse = async { Ok::<_, ApiError>((reserve.await?, parse.await?)) };
        let parse = scope.api.runtime.run_until(options.deadline, parse);
        let parse = engine.run_until_moved(name, &options, parse).await?;
        let (reservation, write) = parse.map_err(EngineError::from)??;
        match write {
            ParsedWrite::Rows(request, summary) => {
                check_encryption_key(scope, request.encryption.as_deref())?;
                if summary.has_filters && summary.returns_ids {
                    let field = "return_affected_ids with a filter or a condition reads rows";
                    let check = scope.get_grant()?.check_permission(Permission::Read, Some(name));
                    check.map_err(|error| error.add_context(field))?;
                }
                if summary.has_values()
                    && let Some(error) =
                        find_quota_error(scope, summary.logical_bytes, None).await?
                {
                    drop((request, reservation));
                    break (Box::pin(engine.refuse_write(name, error, options)).await?, summary);
                }
                let audit_entry = may_destroy_data(&request).then(|| AuditEntry::new(scope.parts));
                let attempt =
                    engine.attempt_write(name, *request, &options, preparation, reservation);
                let result = attempt.await.map_err(ApiError::from);
                if let Some(audit_entry) = audit_entry {
                    audit_entry.log_write(result.as_ref().map(Option::as_ref));
                }
                match result? {
                    Some(outcome) => break (outcome, summary),
                    None => preparation = Preparation::Serial,
                }
            }
            ParsedWrite::CloneFrom { source, mode, replaces_rows } => {
                drop(reservation);
                scope.get_grant()?.check_permission(Permission::Read, Some(&source))?;
                let selector = match mode {
                    CloneMode::BranchAsOf(selector) => Some(selector),
                    _ => None,
                };
                let refusal = find_snapshot_quota_error(scope, &source, selector, false, name);
                let outcome = if let Some(error) = refusal.await? {
                    Box::pin(engine.refuse_write(name, error, options)).await?
                } else if replaces_rows {
                    let audit_entry = AuditEntry::new(scope.parts);
                    let result = engine.replace_namespace(&source, name, mode, options).await;
                    let result = result.map_err(ApiError::from);
                    audit_entry.log_write(result.as_ref().map(Some));
                    result?
                } else {
                    engine.clone_namespace(&source, name, mode, options).await?
                };
                let mut summary = WriteSummary::default();
                if mode == CloneMode::Copy {
                    summary.logical_bytes = engine.get_cached_live_bytes(name);
                }
                break (outcome, summary);
            }
        }
    };
    Ok((outcome, summary))
}

fn check_encryption_key(scope: &RequestScope<'_>, key: Option<&TenantKey>) -> Result<()> {
    let Some(key) = key else { return Ok(()) };
    scope.api.api_keys.check_encryption_key(scope.get_grant()?, &key.name)
}

/// The response to a write describes the namespace only to a key that could also read it.
fn may_read(scope: &RequestScope<'_>, name: &NamespaceName) -> Result<bool> {
    Ok(scope.get_grant()?.check_permission(Permission::Read, Some(name)).is_ok())
}

fn may_destroy_data(request: &WriteRequest) -> bool {
    let WriteRequest { delete_by_filter, patch_by_filter, schema, .. } = request;
    request.count_rows(RowKind::Delete) + request.count_rows(RowKind::Patch) > 0
        || delete_by_filter.is_some()
        || patch_by_filter.is_some()
        || schema.values().any(|change| change.drop)
}

pub(super) async fn delete_namespace(
    scope: &RequestScope<'_>,
    name: &NamespaceName,
) -> Result<Vec<u8>> {
    if !matches!(scope.body.trim_ascii(), b"" | b"{}" | b"null")
        || !scope.parts.uri.query().unwrap_or_default().is_empty()
    {
        return Err(ApiError::reject_value(
            "DELETE deletes the whole namespace, and takes no body or parameters; \
             to delete rows, POST deletes or delete_by_filter",
        ));
    }
    let options = build_write_options(scope).await?;
    let audit_entry = AuditEntry::new(scope.parts);
    let result = scope.api.engine.delete_namespace(name, options).await.map_err(ApiError::from);
    audit_entry.log_outcome(result.as_ref().err().map(ApiError::get_kind));
    let outcome = result?;
    encode_json(&json!({"status": "OK", "snapshot_version": outcome.snapshot_version}))
}

/// The routing layer then erases the caches, and logs the outcome.
pub(super) async fn purge_namespace(
    scope: &RequestScope<'_>,
    name: &NamespaceName,
) -> Result<Vec<u8>> {
    let grant = scope.get_grant()?;
    if scope.api.engine.keeps_deleted_data()
        && grant.check_permission(Permission::Admin, Some(name)).is_err()
    {
        let field = "a purge removes restore points and backed-up data";
        let check = grant.check_permission(Permission::Purge, Some(name));
        check.map_err(|error| error.add_context(field))?;
    }
    let WriteOptions { position, idempotency, .. } = build_write_options(scope).await?;
    let mut outcome =
        scope.api.engine.purge_for_client(name, position.as_ref(), idempotency).await?;
    (outcome.retaining_branches)
        .retain(|branch| grant.check_permission(Permission::Write, Some(branch)).is_ok());
    encode_json(&outcome)
}

pub(super) async fn update_schema(
    scope: &RequestScope<'_>,
    name: &NamespaceName,
) -> Result<Vec<u8>> {
    let parse = |body: &Bytes, _| {
        let request = parse_schema_update(&replace_lone_surrogates(body))?;
        Ok(ParsedWrite::Rows(Box::new(request), WriteSummary::default()))
    };
    let options = identify_write(scope, name).await?;
    let (outcome, _) = commit_body(scope, name, options, Preparation::Concurrent, 0, parse).await?;
    if may_read(scope, name)? {
        return scope.encode_schema(&outcome.schema, outcome.snapshot_version);
    }
    let changes = scope.parse_body(parse_schema_update).await?.schema;
    let mut attributes = outcome.schema.attributes.clone();
    attributes.retain(|name, _| changes.contains_key(name));
    scope.encode_schema(&Schema { attributes, ..Schema::default() }, outcome.snapshot_version)
}

pub(super) async fn update_metadata(
    scope: &RequestScope<'_>,
    name: &NamespaceName,
) -> Result<Vec<u8>> {
    let change = scope.parse_body(parse_metadata_update).await?;
    if change == MetadataChange::default() {
        if may_read(scope, name)? {
            return namespace::get_metadata(scope.api, name).await;
        }
        let snapshot_version = scope.api.engine.get_metadata(name).await?.snapshot_version;
        return encode_json(&json!({"snapshot_version": snapshot_version}));
    }
    check_encryption_key(scope, change.encryption.as_deref())?;
    if change.pinned_replica_count.is_some() {
        let check = scope.get_grant()?.check_permission(Permission::Admin, Some(name));
        check.map_err(|error| error.add_context("pinning reserves the caches of several nodes"))?;
    }
    let (engine, options) = (&scope.api.engine, build_write_options(scope).await?);
    let snapshot_version =
        engine.update_metadata(name, change.clone(), options).await?.snapshot_version;
    let encode_version = || encode_json(&json!({"snapshot_version": snapshot_version}));
    if !may_read(scope, name)? {
        return encode_version();
    }
    let metadata = match engine.get_verified_metadata(name).await {
        // A repeat is acknowledged even if a deletion has followed the update.
        Err(EngineError::NamespaceNotFound(_)) => NamespaceMetadata::default(),
        // The update is committed, even if the namespace's encryption key is revoked.
        Err(_) => return encode_version(),
        Ok(metadata) => metadata,
    };
    let metadata = NamespaceMetadata {
        snapshot_version,
        read_only: change.read_only.unwrap_or(metadata.read_only),
        pinned_replica_count: change.pinned_replica_count.unwrap_or(metadata.pinned_replica_count),
        ..metadata
    };
    namespace::encode_metadata(scope.api, name, &metadata)
}

/// Adds the client's `Idempotency-Key` and retry count to the options from the routing layer.
pub(super) async fn build_write_options(scope: &RequestScope<'_>) -> Result<WriteOptions> {
    let options = get_extension::<WriteOptions>(scope.parts)?.clone();
    let key = scope.parts.headers.get(IDEMPOTENCY_KEY_HEADER).cloned();
    if let Some(key) = &key
        && !(1..=IDEMPOTENCY_KEY_BYTES_MAX).contains(&key.len())
    {
        return Err(ApiError::reject_value(format_args!(
            "Idempotency-Key has {} bytes, expected 1 to {IDEMPOTENCY_KEY_BYTES_MAX}",
            key.len()
        )));
    }
    let (body, retry_count) = (scope.body.clone(), parse_retry_count(&scope.parts.headers));
    let started_at = estimate_operation_start(&scope.parts.headers, scope.started_at);
    let fingerprints = parse_fingerprints(&scope.parts.headers);
    let route_name = scope.route.get_label();
    let identify = move || WriteOptions {
        idempotency: key.map(|key| Idempotency::new(key.as_bytes(), &body).with_route(route_name)),
        attempt: Some(
            RequestAttempt::new(&body, retry_count)
                .with_confirmation(started_at)
                .with_fingerprints(fingerprints)
                .with_poll_window(POLL_WINDOW),
        ),
        ..options
    };
    Ok(run_body_work(&scope.api.runtime, scope.route, scope.body.len(), identify).await)
}
