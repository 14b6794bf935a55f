//! The OpenAPI document. Its paths, permissions and body limits come from the table of routes.

mod recovery;
mod requests;
mod responses;
mod schema;

use serde_json::{Map, Value, json};

use super::route::{NAMESPACE_ENDPOINTS, NODE_ENDPOINTS};
use super::{NamespaceOperation, Route};
use schema::{describe_integer, describe_type, refer_to};

/// Returns the body of `GET /openapi.json`.
pub fn build_openapi_document() -> Value {
    let mut paths = json!({});
    for (method, segments, route) in &NODE_ENDPOINTS {
        paths[format!("/{}", segments.join("/"))][method.to_lowercase()] = describe_route(route);
    }
    let name = coldtier_engine::NamespaceName::parse("namespace").expect("the name is valid");
    for (method, version, suffix, operation) in NAMESPACE_ENDPOINTS {
        let path = [&["", version, "namespaces", "{namespace}"], suffix].concat().join("/");
        let mut description = describe_route(&Route::Namespace(name.clone(), operation));
        // Two versions of a route need distinct ids.
        if (version, operation) == ("v1", NamespaceOperation::GetMetadata) {
            description["operationId"] = "get_metadata_v1".into();
        }
        paths[path][method.to_lowercase()] = description;
    }
    paths["/v2/namespaces/{namespace}/operations/{token}"]["get"] =
        describe_route(&Route::Namespace(name.clone(), NamespaceOperation::PollWrite));
    paths["/v1/namespaces/{namespace}/operations/{token}"]["get"] =
        describe_route(&Route::Namespace(name, NamespaceOperation::PollCopy));
    let schemas: Map<_, _> = (requests::list_schemas().into_iter())
        .chain(responses::list_schemas())
        .chain(recovery::list_schemas())
        .map(|(name, schema)| (name.to_owned(), schema))
        .collect();
    json!({
        "openapi": "3.1.0",
        "info": {"title": "coldtier", "version": env!("CARGO_PKG_VERSION")},
        "paths": paths,
        "components": {
            "schemas": schemas,
            "securitySchemes": {"api_key": {"type": "http", "scheme": "bearer"}},
        },
    })
}

fn describe_route(route: &Route) -> Value {
    let describe_content = |name| json!({"application/json": {"schema": refer_to(name)}});
    let (summary, request_name, response_name) = get_signature(route);
    let content =
        response_name.map_or(json!({"application/openmetrics-text": {}}), describe_content);
    let mut operation = json!({
        "operationId": route.get_label(),
        "summary": summary,
        "parameters": list_parameters(route),
        "responses": {
            "200": {"description": "Success", "content": content},
            "default": {"description": "Failure", "content": describe_content("Error")},
        },
    });
    if response_name == Some("Schema") {
        let header = json!({"schema": {"type": "integer"}});
        operation["responses"]["200"]["headers"] = json!({"X-Snapshot-Version": header});
    }
    if let Route::Namespace(_, NamespaceOperation::StartCopy) = route {
        let [success, failure] = ["200", "default"].map(|key| operation["responses"][key].take());
        operation["responses"] = json!({"202": success, "default": failure});
    }
    if route.is_confirmed_write() && operation["responses"].get("202").is_none() {
        operation["responses"]["202"] = json!({
            "description": "After `Prefer: respond-async`: the write applies only if `Location` is fetched",
            "headers": {"Location": {"schema": describe_type("string")}},
        });
    }
    if let Some(name) = request_name {
        operation["requestBody"] = json!({
            "description": format!("At most {} bytes", route.get_body_limit()),
            "required": name != "RecallRequest",
            "content": describe_content(name),
        });
    }
    if let Some(permission) = route.get_required_permission() {
        operation["security"] = json!([{"api_key": [permission]}]);
    }
    operation
}

fn list_parameters(route: &Route) -> Vec<Value> {
    let describe = |location: &str, name: &str, schema: Value| json!({"in": location, "name": name, "required": location == "path", "schema": schema});
    let mut parameters = Vec::new();
    if route.get_namespace().is_some() {
        parameters.push(describe("path", "namespace", describe_type("string")));
    }
    if let Route::Namespace(_, NamespaceOperation::PollWrite | NamespaceOperation::PollCopy) = route
    {
        parameters.push(describe("path", "token", describe_type("string")));
    } else if route.is_write() {
        let headers = ["Idempotency-Key", "Prefer"];
        parameters.extend(headers.map(|name| describe("header", name, describe_type("string"))));
    }
    if let Route::Namespace(_, NamespaceOperation::QuerySnapshot) = route {
        let mut version = describe("query", "snapshot_version", describe_integer());
        version["required"] = true.into();
        parameters.push(version);
    }
    if let Route::Namespace(_, NamespaceOperation::Query) = route {
        parameters.push(describe("query", "as_of", refer_to("AsOf")));
    }
    if *route == Route::ListStoredNamespaces {
        parameters.push(describe("query", "prefix", describe_type("string")));
        parameters.push(describe("query", "partition", describe_integer()));
        parameters.push(describe("query", "from_backup", describe_type("boolean")));
    }
    if *route == Route::RequestBackup {
        parameters.push(describe("query", "adopt", describe_type("boolean")));
    }
    if *route == Route::GetUsage {
        parameters.push(describe("query", "prefix", describe_type("string")));
    }
    if *route == Route::ListNamespaces {
        let texts = ["prefix", "cursor"];
        parameters.extend(texts.map(|name| describe("query", name, describe_type("string"))));
        parameters.push(describe("query", "page_size", describe_integer()));
    }
    parameters
}

/// Returns the summary, and the schema names of the JSON request and response.
fn get_signature(route: &Route) -> (&'static str, Option<&'static str>, Option<&'static str>) {
    use NamespaceOperation::*;
    let (summary, request_name, response_name) = match route {
        Route::GetMetrics => return ("Read the node's metrics", None, None),
        Route::GetHealth => ("Check that the process runs", None, "Status"),
        Route::GetReadiness => ("Check that the node takes reads and writes", None, "Status"),
        Route::GetReadReadiness => ("Check that the node should get reads", None, "Status"),
        Route::GetOpenApi => ("Read this document", None, "Report"),
        Route::GetStatus => ("Describe the node's members, leases and caches", None, "Report"),
        Route::DropCaches => ("Empty the node's caches", None, "Status"),
        Route::GetBackup => ("Describe the backup", None, "BackupStatus"),
        Route::RequestBackup => ("Copy all changes to the backup now", None, "BackupRequest"),
        Route::ListStoredNamespaces => (
            "List one partition of all namespaces, including deleted ones",
            None,
            "StoredNamespaces",
        ),
        Route::CreateToken => ("Issue a short-lived token", Some("TokenRequest"), "Token"),
        Route::GetUsage => ("Sum the usage under a prefix", None, "Usage"),
        Route::ListNamespaces => ("List namespaces", None, "NamespacePage"),
        Route::QueryNamespaces => {
            ("Query several namespaces as one", Some("QueryRequest"), "UnionQueryResponse")
        }
        Route::Namespace(_, operation) => match operation {
            OpenSession => unreachable!("only peers have this route"),
            Write => ("Write, copy or branch", Some("WriteRequest"), "WriteResponse"),
            Delete => ("Delete the namespace", None, "Status"),
            Query => ("Run one or several queries", Some("QueryRequest"), "QueryResponse"),
            ExplainQuery => ("Describe a query's reads", Some("QueryRequest"), "QueryPlan"),
            Purge => ("Erase deleted data now", None, "PurgeResponse"),
            Restore => ("Restore an earlier snapshot", Some("RestoreRequest"), "RestoreResponse"),
            RestoreFromBackup => (
                "Restore a snapshot from the backup; also needs the admin permission",
                Some("BackupRestoreRequest"),
                "RestoreResponse",
            ),
            OverwriteBackup => (
                "Discard the lost commits that the backup keeps, or with keep_lost_commits only repair \
                 its copy; also needs the admin permission",
                None,
                "RestoreResponse",
            ),
            ListRestorePoints => ("List the restore points", None, "RestorePoints"),
            PollWrite => ("Confirm a write and wait for its result", None, "Report"),
            StartCopy => ("Start a copy", Some("WriteRequest"), "CopyToken"),
            PollCopy => ("Read the state of a copy, and resume it", None, "CopyOperation"),
            PinSnapshot => ("Keep the current snapshot readable", None, "Metadata"),
            QuerySnapshot => ("Query a pinned snapshot", Some("QueryRequest"), "QueryResponse"),
            MeasureRecall => ("Measure ANN recall", Some("RecallRequest"), "RecallResponse"),
            GetMetadata => ("Read the metadata", None, "Metadata"),
            UpdateMetadata => ("Change the metadata", Some("MetadataUpdate"), "UpdatedMetadata"),
            GetSchema => ("Read the schema", None, "Schema"),
            UpdateSchema => ("Change the schema", Some("Schema"), "Schema"),
            WarmCache => ("Start loading the namespace into the cache", None, "Status"),
            Inspect => ("Describe the head, the segments and the cold cost", None, "Report"),
        },
    };
    (summary, request_name, Some(response_name))
}
