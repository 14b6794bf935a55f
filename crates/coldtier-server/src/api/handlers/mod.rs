//! The handlers of the public routes.

mod async_copy;
mod early_parse;
mod namespace;
mod node;
mod query;
mod recovery;
mod slow_query;
mod tenant;
mod union;
mod write;

use std::sync::{Arc, OnceLock};

use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use coldtier_engine::NamespaceName;
use coldtier_index::model::Schema;
use coldtier_runtime::{Instant, Ticket};
use futures::future::{BoxFuture, FutureExt};
use http::request::Parts;
use http::{HeaderValue, StatusCode, header};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::auth::{Grant, Permission};
use super::body::gzip::{COMPRESSED_BYTES_MIN, accepts_gzip, compress_gzip};
use super::body::{run_body_work, run_sized_work};
use super::error::{ApiError, ErrorKind, Result};
use super::wire::describe_schema;
use super::{
    Api, ApiState, NamespaceOperation, Route, SNAPSHOT_VERSION_HEADER, WrappedStatus,
    replace_lone_surrogates,
};

pub(super) use slow_query::SlowQueryLog;

/// Compressing a byte takes about this many times as long as parsing one.
const COMPRESSION_COST: usize = 4;

/// A request with its decompressed body.
struct RequestScope<'a> {
    api: &'a Api,
    parts: &'a Parts,
    route: &'a Route,
    ticket: &'a Ticket,
    body: Bytes,
    started_at: Instant,
    /// See [`coldtier_engine::Consistency::confirmed_sequence`].
    confirmed_sequence: Option<u64>,
    /// The snapshot version of a response whose body has no field for it.
    header_version: OnceLock<u64>,
    /// The URL of the operation that the request has started, which makes the response a 202.
    operation_location: OnceLock<String>,
    /// The status of the failed operation that a successful poll describes.
    operation_status: OnceLock<WrappedStatus>,
}

/// Answers a request on this node. It needs the extensions of [`super::process_request`] and, for a
/// write, [`coldtier_engine::WriteOptions`].
pub(crate) async fn handle_request(
    ApiState(api): &ApiState,
    parts: &Parts,
    body: Bytes,
    confirmed_sequence: Option<u64>,
) -> Result<Response> {
    let Route::Namespace(name, NamespaceOperation::Write) = get_extension(parts)? else {
        return execute_request(api, parts, body, confirmed_sequence).await;
    };
    let parse_early = early_parse::parse_on_demand(api, name, parts, body.clone()).boxed();
    tokio::select! {
        biased;
        result = execute_request(api, parts, body, confirmed_sequence).boxed() => result,
        never = parse_early => match never {},
    }
}

async fn execute_request(
    api: &Api,
    parts: &Parts,
    body: Bytes,
    confirmed_sequence: Option<u64>,
) -> Result<Response> {
    let started_at = api.runtime.now();
    let route: &Route = get_extension(parts)?;
    let ticket: &Arc<Ticket> = get_extension(parts)?;
    check_parameter_names(route, parts.uri.query().unwrap_or_default())?;
    let decode = api.bodies.decode_body(&parts.headers, body, route, ticket);
    let body = match (route, parts.extensions.get()) {
        (Route::Namespace(name, NamespaceOperation::Write), Some(options)) => {
            api.engine.run_until_moved(name, options, decode).boxed().await??
        }
        _ => decode.await?,
    };
    let scope = RequestScope {
        api,
        parts,
        route,
        ticket,
        body: body.bytes,
        started_at,
        confirmed_sequence,
        header_version: OnceLock::new(),
        operation_location: OnceLock::new(),
        operation_status: OnceLock::new(),
    };
    let json = match route {
        Route::GetMetrics => return node::get_metrics(api),
        Route::GetHealth => node::get_health(),
        Route::GetReadiness => node::encode_readiness(api.node.check_readiness()),
        Route::GetReadReadiness => node::encode_readiness(api.node.check_read_readiness()),
        Route::GetOpenApi => encode_json(&super::build_openapi_document()),
        Route::GetStatus => node::get_status(api),
        Route::DropCaches => node::drop_caches(api).boxed().await,
        Route::GetBackup => recovery::get_backup(&scope).boxed().await,
        Route::RequestBackup => recovery::request_backup(&scope).boxed().await,
        Route::ListStoredNamespaces => recovery::list_stored_namespaces(&scope).boxed().await,
        Route::CreateToken => tenant::create_token(&scope).boxed().await,
        Route::GetUsage => tenant::get_usage(&scope).boxed().await,
        Route::ListNamespaces => namespace::list_namespaces(&scope).boxed().await,
        Route::QueryNamespaces => {
            ticket.run_handler(query::execute_query(&scope, None, None).boxed()).await?
        }
        Route::Namespace(name, operation) => {
            let result = dispatch_operation(&scope, name, *operation).await;
            let check_read =
                |grant: &Arc<Grant>| grant.check_permission(Permission::Read, Some(name));
            result.map_err(|error| match scope.get_grant().and_then(check_read) {
                Ok(()) => error,
                Err(_) => error.omit_stored_rows(),
            })
        }
    };
    let mut response = scope.build_response(json?).await?;
    if let Some(&version) = scope.header_version.get() {
        response.headers_mut().insert(SNAPSHOT_VERSION_HEADER, version.into());
    }
    if let Some(&status) = scope.operation_status.get() {
        response.extensions_mut().insert(status);
    }
    if let Some(location) = scope.operation_location.get() {
        *response.status_mut() = StatusCode::ACCEPTED;
        let location = location.try_into().map_err(report_internal_error)?;
        response.headers_mut().insert(header::LOCATION, location);
    }
    Ok(response)
}

/// Returns the JSON body of a successful response. Boxing keeps a request's future as small as
/// that of its own handler.
fn dispatch_operation<'a>(
    scope: &'a RequestScope<'_>,
    name: &'a NamespaceName,
    operation: NamespaceOperation,
) -> BoxFuture<'a, Result<Vec<u8>>> {
    use NamespaceOperation::*;
    match operation {
        Query => query::execute_query(scope, Some(name), None).boxed(),
        OpenSession => union::open_session(scope, name).boxed(),
        PinSnapshot => namespace::pin_snapshot(scope.api, name).boxed(),
        QuerySnapshot => query::query_snapshot(scope, name).boxed(),
        ExplainQuery => query::explain_query(scope, name).boxed(),
        MeasureRecall => query::measure_recall(scope, name).boxed(),
        Write => write::write_namespace(scope, name).boxed(),
        Delete => write::delete_namespace(scope, name).boxed(),
        Purge => write::purge_namespace(scope, name).boxed(),
        Restore => recovery::restore_namespace(scope, name).boxed(),
        RestoreFromBackup => recovery::restore_from_backup(scope, name).boxed(),
        OverwriteBackup => recovery::overwrite_backup(scope, name).boxed(),
        ListRestorePoints => recovery::list_restore_points(scope.api, name).boxed(),
        PollWrite => unreachable!("the routing layer answers polls"),
        StartCopy => async_copy::start_copy(scope, name).boxed(),
        PollCopy => async_copy::poll_copy(scope, name).boxed(),
        UpdateSchema => write::update_schema(scope, name).boxed(),
        UpdateMetadata => write::update_metadata(scope, name).boxed(),
        GetSchema => namespace::get_schema(scope, name).boxed(),
        GetMetadata => namespace::get_metadata(scope.api, name).boxed(),
        WarmCache => namespace::warm_cache(scope.api, name).boxed(),
        Inspect => namespace::inspect_namespace(scope.api, name).boxed(),
    }
}

/// Refuses a parameter in `query` that changes the meaning of another route, and that `route` would
/// ignore. The SDKs add others, such as `stainless_overload`.
fn check_parameter_names(route: &Route, query: &str) -> Result<()> {
    use NamespaceOperation::{Query, QuerySnapshot};
    use Route::*;
    let parameters: Vec<(String, String)> = serde_urlencoded::from_str(query).unwrap_or_default();
    for (name, _) in parameters {
        let (is_used, expected_route) = match &*name {
            "as_of" => (
                matches!(route, Namespace(_, Query) | QueryNamespaces),
                "query, or a field of a branch or a restore",
            ),
            "snapshot_version" => (matches!(route, Namespace(_, QuerySnapshot)), "query_snapshot"),
            "from_backup" | "partition" => {
                (matches!(route, ListStoredNamespaces), "stored-namespaces")
            }
            "cursor" | "page_size" => (matches!(route, ListNamespaces), "namespaces"),
            "prefix" => (
                matches!(route, ListNamespaces | ListStoredNamespaces | GetUsage),
                "namespaces or usage",
            ),
            _ => continue,
        };
        if !is_used {
            let message = format_args!("the parameter {name} requires the route {expected_route}");
            return Err(ApiError::reject_value(message));
        }
    }
    Ok(())
}

/// Returns an extension that an earlier layer must have inserted.
fn get_extension<T: Send + Sync + 'static>(parts: &Parts) -> Result<&T> {
    parts.extensions.get().ok_or_else(|| {
        report_internal_error(format_args!("the request has no {}", std::any::type_name::<T>()))
    })
}

impl RequestScope<'_> {
    fn get_grant(&self) -> Result<&Arc<Grant>> {
        get_extension(self.parts)
    }

    fn parse_parameters<T: DeserializeOwned>(&self) -> Result<T> {
        serde_urlencoded::from_str(self.parts.uri.query().unwrap_or_default())
            .map_err(|error| ApiError::reject_value(format_args!("query parameters: {error}")))
    }

    /// Runs `parse` on the body, off the async threads when the body is large.
    async fn parse_body<T: Send + 'static>(&self, parse: fn(&[u8]) -> Result<T>) -> Result<T> {
        let body = self.body.clone();
        run_body_work(&self.api.runtime, self.route, body.len(), move || {
            parse(&replace_lone_surrogates(&body))
        })
        .await
    }

    /// The SDKs take each field of this body for an attribute, so a header states the version.
    fn encode_schema(&self, schema: &Schema, snapshot_version: u64) -> Result<Vec<u8>> {
        self.header_version.get_or_init(|| snapshot_version);
        encode_json(&describe_schema(schema))
    }

    async fn build_response(&self, json: Vec<u8>) -> Result<Response> {
        let content_type = (header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
        if json.len() < COMPRESSED_BYTES_MIN || !accepts_gzip(&self.parts.headers) {
            return Ok(([content_type], json).into_response());
        }
        let work_bytes = json.len() * COMPRESSION_COST;
        let compressed =
            run_sized_work(&self.api.runtime, work_bytes, move || compress_gzip(&json));
        let encoding = (header::CONTENT_ENCODING, HeaderValue::from_static("gzip"));
        Ok(([content_type, encoding], compressed.await.map_err(report_internal_error)?)
            .into_response())
    }
}

fn encode_json(body: &impl Serialize) -> Result<Vec<u8>> {
    serde_json::to_vec(body).map_err(report_internal_error)
}

fn report_internal_error(error: impl std::fmt::Display) -> ApiError {
    ApiError::new(ErrorKind::Internal, error.to_string())
}
