//! Checks the OpenAPI document. The test client also checks every exchange against it.

use std::collections::BTreeSet;
use std::sync::LazyLock;

use coldtier_server::api::build_openapi_document;
use serde_json::{Value, json};

use super::client::{NAMESPACE_PATH, QUERY_PATH, Reply, TestNode};
use super::restore_points::start_with_backup;

static DOCUMENT: LazyLock<Value> = LazyLock::new(build_openapi_document);
const SCHEMA_POINTER: &str = "/content/application~1json/schema";

/// Asserts that a successful request is documented, and that its JSON bodies fit their schemas.
pub(super) fn assert_exchange_fits(method: &str, path: &str, request: &[u8], reply: &Reply) {
    let assert_body_fits = |schema: Option<&Value>, body: &[u8]| {
        if let (Some(schema), Ok(body)) = (schema, serde_json::from_slice(body)) {
            assert!(fits_schema(&body, schema), "{method} {path}: {body} does not fit {schema}");
        }
    };
    if reply.status == 202 {
        let response = &find_operation(method, path).unwrap()["responses"]["202"];
        assert!(response.is_object());
        return assert_body_fits(response.pointer(SCHEMA_POINTER), &reply.body);
    }
    if reply.status != 200 {
        return assert_body_fits(Some(&DOCUMENT["components"]["schemas"]["Error"]), &reply.body);
    }
    let operation = find_operation(method, path).expect("the route is documented");
    assert_body_fits(operation["requestBody"].pointer(SCHEMA_POINTER), request);
    assert_body_fits(operation["responses"]["200"].pointer(SCHEMA_POINTER), &reply.body);
}

/// Matches the end of `path`, which may start with a region.
fn find_operation(method: &str, path: &str) -> Option<&'static Value> {
    let path = path.split('?').next()?;
    let matches_path = |template: &str| {
        let mut segments = template[1..].rsplit('/').zip(path.rsplit('/'));
        segments.all(|(expected, actual)| [actual, "{namespace}", "{token}"].contains(&expected))
    };
    let mut paths = DOCUMENT["paths"].as_object()?.iter();
    paths.find(|(template, _)| matches_path(template))?.1.get(method.to_lowercase())
}

/// Implements the JSON Schema keywords that the document uses.
fn fits_schema(value: &Value, schema: &Value) -> bool {
    let Value::Object(keywords) = schema else { return *schema != false };
    let members = || value.as_object().into_iter().flatten();
    keywords.iter().all(|(keyword, operand)| match (keyword.as_str(), operand) {
        ("$ref", Value::String(path)) => fits_schema(value, DOCUMENT.pointer(&path[1..]).unwrap()),
        ("type", Value::String(name)) => has_type(value, name),
        ("enum", Value::Array(variants)) => variants.contains(value),
        ("anyOf", Value::Array(schemas)) => schemas.iter().any(|s| fits_schema(value, s)),
        ("minimum", minimum) => value.as_f64() >= minimum.as_f64(),
        ("items", items) => value.as_array().into_iter().flatten().all(|v| fits_schema(v, items)),
        ("required", Value::Array(names)) => {
            names.iter().all(|name| value.get(name.as_str().unwrap()).is_some())
        }
        ("properties", known) => members().all(|(name, v)| fits_schema(v, &known[name])),
        ("additionalProperties", others) => members()
            .all(|(name, v)| schema["properties"].get(name).is_some() || fits_schema(v, others)),
        ("description" | "format", _) => true,
        _ => panic!("unknown keyword {keyword}"),
    })
}

fn has_type(value: &Value, type_name: &str) -> bool {
    match value {
        Value::Null => type_name == "null",
        Value::Bool(_) => type_name == "boolean",
        Value::Number(number) => {
            type_name == "number" || type_name == "integer" && !number.is_f64()
        }
        Value::String(_) => type_name == "string",
        Value::Array(_) => type_name == "array",
        Value::Object(_) => type_name == "object",
    }
}

#[tokio::test(start_paused = true)]
async fn every_documented_route_succeeds() {
    let served = TestNode::start().await.get("/openapi.json").await.expect_json();
    assert_eq!(served, *DOCUMENT);
    let mut operation_ids = BTreeSet::new();
    for (path, operations) in served["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let operation_id = operation["operationId"].as_str().unwrap();
            assert!(operation_ids.insert(operation_id), "{operation_id} occurs twice");
            let body = match operation_id {
                "query" | "explain_query" | "query_snapshot" => {
                    json!({"rank_by": ["id", "asc"], "top_k": 1})
                }
                "query_namespaces" => {
                    json!({"namespaces": ["documents"], "rank_by": ["id", "asc"], "top_k": 1})
                }
                "create_token" => json!({"namespaces": ["documents"]}),
                "write" => json!({"deletes": [1]}),
                "restore_namespace" => json!({"as_of": 1}),
                "update_schema" => json!({"new": "int"}),
                _ => json!({}),
            };
            let (method, mut path) =
                (method.to_uppercase(), path.replace("{namespace}", "documents"));
            if operation_id == "query_snapshot" {
                path += "?snapshot_version=1";
            }
            let node = match operation_id.ends_with("backup") {
                true => start_with_backup().await,
                false if operation_id == "get_usage" => {
                    let name = "usage".to_owned().try_into().ok();
                    TestNode::start_on_store(Default::default(), |config, _| {
                        config.usage.usage_namespace = name
                    })
                    .await
                }
                false => TestNode::start_with_documents().await,
            };
            if operation_id == "poll_write" {
                let (headers, body) = ([("prefer", "respond-async")], r#"{"deletes": [1]}"#);
                let reply =
                    node.send_request("POST", "/v2/namespaces/documents", &headers, body).await;
                let location = reply.headers["location"].to_str().unwrap();
                path = path.replace("{token}", location.rsplit('/').next().unwrap());
            }
            if operation_id.ends_with("_copy") {
                let body = json!({"copy_from_namespace": "documents"});
                let reply = node.post("/v2/namespaces/copy/async", body).await;
                assert_eq!(reply.status, 202, "{reply:?}");
                let location = reply.headers["location"].to_str().unwrap();
                node.get(&format!("/v1/namespaces/copy/{}", &location[2..])).await.expect_json();
                continue;
            }
            let reply = node.send_request(&method, &path, &[], body.to_string()).await;
            assert_eq!(reply.status, 200, "{method} {path}: {reply:?}");
        }
    }
}

/// The error for an unknown field lists the fields that the parser accepts.
#[tokio::test(start_paused = true)]
async fn request_schemas_have_the_fields_of_the_parsers() {
    let node = TestNode::start_with_documents().await;
    let unknown = json!({"unknown": 1});
    let text_schema = json!({"schema": {"a": {"full_text_search": unknown}}});
    for (name, method, path, body) in [
        ("WriteRequest", "POST", NAMESPACE_PATH, &unknown),
        ("AttributeConfig", "POST", NAMESPACE_PATH, &json!({"schema": {"a": unknown}})),
        ("FullTextConfig", "POST", NAMESPACE_PATH, &text_schema),
        ("QueryRequest", "POST", QUERY_PATH, &unknown),
        ("RecallRequest", "POST", "/v1/namespaces/documents/_debug/recall", &unknown),
        ("MetadataUpdate", "PATCH", "/v1/namespaces/documents/metadata", &unknown),
    ] {
        let reply = node.send_request(method, path, &[], body.to_string()).await;
        let message = String::from_utf8(reply.body.to_vec()).unwrap();
        let parsed_fields: BTreeSet<_> = message.split('`').skip(3).step_by(2).collect();
        let schema = &DOCUMENT["components"]["schemas"][name];
        let fields = schema["properties"].as_object().unwrap().keys().map(String::as_str);
        assert_eq!(fields.collect::<BTreeSet<_>>(), parsed_fields, "{name}");
        assert!(!fits_schema(&unknown, schema), "{name}");
    }
}
