//! The HTTP request and response of each [`Operation`].

use std::ops::Range;

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use reqwest::Method;
use serde::Deserialize;
use serde_json::{Value, json};

use super::Response;
use super::model::{ATTRIBUTE_COUNT, Operation, Reply, Row};
use crate::client::RequestError;
use crate::random::Random;

/// With this padding, an upsert of `ROW_COUNT` rows exceeds the tail and becomes a segment object.
const PADDING_BYTES: usize = 20 * 1024;
pub(super) const ROW_COUNT: u64 = 32;
const ATTRIBUTE_NAMES: [&str; ATTRIBUTE_COUNT] = ["first", "second"];

/// Returns the method, route and body. A namespace's name is `name_prefix` and its index.
pub(super) fn encode_request(
    name_prefix: &str,
    namespace_index: usize,
    operation: &Operation,
) -> (Method, String, Bytes) {
    let path = format!("namespaces/{name_prefix}{namespace_index}");
    let (suffix, body) = match *operation {
        Operation::Upsert { ref ids, value, attribute_index } => {
            ("", encode_upsert(ids.clone(), value, attribute_index))
        }
        Operation::CompareAndSet { expected, value } => {
            let mut body = encode_upsert(0..1, value, None);
            body["upsert_condition"] = json!(["value", "Eq", expected]);
            ("", body)
        }
        Operation::DeleteRows => ("", json!({"delete_by_filter": ["id", "Gte", 0]})),
        Operation::ChangeSchema { attribute_index, is_drop } => {
            let change = if is_drop { json!({"drop": true}) } else { json!("int") };
            ("", json!({"schema": {ATTRIBUTE_NAMES[attribute_index]: change}}))
        }
        Operation::Clone { source_index, is_branch } => {
            let field = if is_branch { "branch_from_namespace" } else { "copy_from_namespace" };
            ("", json!({field: format!("{name_prefix}{source_index}")}))
        }
        Operation::Purge => ("/purge", json!({})),
        Operation::ReadRows => ("/query", encode_scan()),
        Operation::ReadPinnedRows => ("/pin_snapshot", json!({})),
        Operation::ReadListing => {
            let route = format!("/v1/namespaces?prefix={name_prefix}{namespace_index}");
            return (Method::GET, route, Bytes::new());
        }
        Operation::DeleteNamespace => return (Method::DELETE, format!("/v2/{path}"), Bytes::new()),
        Operation::ReadSchema => return (Method::GET, format!("/v1/{path}/schema"), Bytes::new()),
    };
    (Method::POST, format!("/v2/{path}{suffix}"), body.to_string().into())
}

/// Returns the route and body of the query that follows the pin of `snapshot_version` at `pin_route`.
pub(super) fn encode_pinned_scan(pin_route: &str, snapshot_version: u64) -> (String, Bytes) {
    let suffix = format!("/query_snapshot?snapshot_version={snapshot_version}");
    (pin_route.replace("/pin_snapshot", &suffix), encode_scan().to_string().into())
}

pub(super) fn decode_version(body: &Bytes) -> serde_json::Result<u64> {
    u64::deserialize(&serde_json::from_slice::<Value>(body)?["snapshot_version"])
}

fn encode_scan() -> Value {
    json!({"rank_by": ["id", "asc"], "top_k": 2 * ROW_COUNT, "exclude_attributes": ["padding"]})
}

fn encode_upsert(ids: Range<u64>, value: u64, attribute_index: Option<usize>) -> Value {
    let encode_row = |id| {
        let mut random = Random::new(value, id);
        let padding: Vec<u8> =
            (0..PADDING_BYTES / 8).flat_map(|_| random.sample_u64().to_le_bytes()).collect();
        let mut row = json!({"id": id, "value": value, "padding": BASE64_STANDARD.encode(padding)});
        attribute_index.into_iter().for_each(|index| row[ATTRIBUTE_NAMES[index]] = value.into());
        row
    };
    json!({"schema": {"padding": "bytes"}, "upsert_rows": ids.map(encode_row).collect::<Vec<_>>()})
}

/// Converts a success, or a refusal that depends on a namespace's state. Other errors remain.
pub(super) fn decode_response(
    operation: &Operation,
    result: Result<Bytes, RequestError>,
) -> Result<Response, RequestError> {
    let create_refusal = |reply| Ok(Response { reply, snapshot_version: None });
    let body: Value = match result {
        Err(RequestError::Status { status: 404, .. }) => return create_refusal(Reply::NotFound),
        Err(RequestError::Status { status: 400, message, .. })
            if message.contains("already exists") =>
        {
            return create_refusal(Reply::NotEmpty);
        }
        result => serde_json::from_slice(&result?)?,
    };
    let reply = match operation {
        Operation::ReadListing => {
            Reply::Listed(!Vec::<Value>::deserialize(&body["namespaces"])?.is_empty())
        }
        Operation::ReadRows | Operation::ReadPinnedRows => {
            let rows = Vec::<Value>::deserialize(&body["rows"])?;
            Reply::Rows(rows.iter().map(decode_row).collect::<Result<_, _>>()?)
        }
        Operation::ReadSchema => Reply::Schema(ATTRIBUTE_NAMES.map(|name| !body[name].is_null())),
        _ => Reply::Written(Option::deserialize(&body["rows_affected"])?.unwrap_or(0)),
    };
    Ok(Response { reply, snapshot_version: body["snapshot_version"].as_u64() })
}

fn decode_row(row: &Value) -> serde_json::Result<Row> {
    let attributes = ATTRIBUTE_NAMES.map(|name| row[name].as_u64());
    Ok(Row {
        id: u64::deserialize(&row["id"])?,
        value: u64::deserialize(&row["value"])?,
        attributes,
    })
}
