//! JSON bodies of the HTTP API.

use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use half::slice::HalfFloatSliceExt;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::RequestError;
use crate::model::{Document, Filter, Query, Ranking, ResultRow, Write};

/// The storage work of one query, as the node counted it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Performance {
    /// Sequential rounds of requests.
    pub storage_round_trips: u64,
    /// Requests in all rounds.
    pub storage_requests: u64,
    /// Bytes in all rounds.
    pub storage_bytes: u64,
    /// The time on the answering node, rounded down.
    #[serde(default)]
    pub server_total_ms: u64,
    /// Its parts. Releases before 0.4.0 state none.
    #[serde(default)]
    pub times: QueryTimes,
}

/// The microseconds that the answering node spent on each activity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the field names describe the activities")]
pub struct QueryTimes {
    pub head_wait_us: u64,
    pub storage_wait_us: u64,
    pub disk_wait_us: u64,
    pub queue_wait_us: u64,
    pub compute_us: u64,
}

/// A query's response. Its rows stay encoded, so that a timed phase does not pay for them.
#[derive(Clone, Debug, Deserialize)]
pub struct QueryResponse {
    /// The snapshot that the query read.
    pub snapshot_version: u64,
    /// The node's own counts.
    pub performance: Performance,
    /// The whole JSON body; see [`decode_rows`].
    #[serde(skip)]
    pub body: Bytes,
}

/// Returns the rows in the body of a query's response, or of a fused multi-query's.
pub fn decode_rows(body: &[u8]) -> Result<Vec<ResultRow>, RequestError> {
    #[derive(Deserialize)]
    struct Rows {
        rows: Option<Vec<ResultRow>>,
        results: Option<Box<[Rows; 1]>>,
    }
    let Rows { rows, results } = serde_json::from_slice(body)?;
    let rows = rows.or_else(|| results?[0].rows.take());
    rows.ok_or_else(|| RequestError::Json(serde::de::Error::missing_field("rows")))
}

#[derive(Serialize)]
struct WriteBody<'a> {
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    disable_backpressure: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    delete_by_filter: Option<Value>,
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    deletes: &'a [u64],
    #[serde(flatten)]
    upserts: Option<Upserts<'a>>,
}

#[derive(Serialize)]
struct Upserts<'a> {
    distance_metric: &'static str,
    schema: Value,
    upsert_rows: Vec<UpsertRow<'a>>,
}

#[derive(Serialize)]
struct UpsertRow<'a> {
    #[serde(flatten)]
    document: &'a Document,
    vector: String,
}

/// Encodes a write as the SDKs do, with vectors as base64 of `f32`.
pub fn encode_write(write: &Write) -> Result<Bytes, RequestError> {
    encode_bulk_write(write, false)
}

pub(crate) fn encode_bulk_write(
    write: &Write,
    disable_backpressure: bool,
) -> Result<Bytes, RequestError> {
    let encode_row = |document| UpsertRow { document, vector: encode_vector(document) };
    let upserts = write.upserts.first().map(|first| Upserts {
        distance_metric: "cosine_distance",
        schema: json!({
            "vector": {"type": format!("[{}]f16", first.vector.len()), "ann": true},
            "text": {"type": "string", "full_text_search": {"tokenizer": "code"}},
        }),
        upsert_rows: write.upserts.iter().map(encode_row).collect(),
    });
    let delete_by_filter = write.delete_filter.as_ref().map(encode_filter);
    let body =
        WriteBody { delete_by_filter, deletes: &write.deleted_ids, upserts, disable_backpressure };
    Ok(serde_json::to_vec(&body)?.into())
}

fn encode_vector(document: &Document) -> String {
    let elements: Vec<_> = document.vector.to_f32_vec().into_iter().map(f32::to_le_bytes).collect();
    BASE64_STANDARD.encode(elements.as_flattened())
}

#[derive(Serialize)]
#[serde(untagged)]
enum RankBy<'a> {
    Attribute(&'static str, &'static str),
    Vector(&'static str, &'static str, &'a [f32]),
    Keyword(&'static str, &'static str, &'a str),
}

#[derive(Serialize)]
#[serde(untagged)]
enum QueryBody<'a> {
    Single {
        rank_by: RankBy<'a>,
        top_k: usize,
        #[serde(skip_serializing_if = "Option::is_none")]
        filters: Option<Value>,
        #[serde(skip_serializing_if = "Option::is_none")]
        include_attributes: Option<[&'static str; 2]>,
    },
    Fused {
        queries: Vec<QueryBody<'a>>,
        rerank_by: [&'static str; 1],
        limit: usize,
    },
}

/// Encodes a strong query.
pub fn encode_query(query: &Query) -> Result<Bytes, RequestError> {
    let build_single = |rank_by| QueryBody::Single {
        rank_by,
        top_k: query.top_k,
        filters: query.filter.as_ref().map(encode_filter),
        include_attributes: (!query.ids_only).then_some(["path", "text"]),
    };
    let build_vector = |vector| build_single(RankBy::Vector("vector", "ANN", vector));
    let build_keyword = |text| build_single(RankBy::Keyword("text", "BM25", text));
    let body = match &query.ranking {
        Ranking::Id => build_single(RankBy::Attribute("id", "asc")),
        Ranking::Vector(vector) => build_vector(vector),
        Ranking::Keyword(text) => build_keyword(text),
        Ranking::Hybrid { vector, text } => QueryBody::Fused {
            queries: vec![build_vector(vector), build_keyword(text)],
            rerank_by: ["RRF"],
            limit: query.top_k,
        },
    };
    Ok(serde_json::to_vec(&body)?.into())
}

fn encode_filter(filter: &Filter) -> Value {
    let encode_all = |operands: &[Filter]| Value::from_iter(operands.iter().map(encode_filter));
    match filter {
        Filter::PathIn(paths) => json!(["path", "In", paths]),
        Filter::InDirectory(directory) => json!(["path", "Glob", escape_glob(directory) + "/**"]),
        Filter::PathEndsWith(suffix) => {
            json!(["path", "Glob", format!("**/*{}", escape_glob(suffix))])
        }
        Filter::StartLineAtLeast(line) => json!(["start_line", "Gte", line]),
        Filter::LanguageEquals(language) => json!(["language", "Eq", language]),
        Filter::IdAtLeast(id) => json!(["id", "Gte", id]),
        Filter::Not(operand) => json!(["Not", encode_filter(operand)]),
        Filter::And(operands) => json!(["And", encode_all(operands)]),
        Filter::Or(operands) => json!(["Or", encode_all(operands)]),
    }
}

fn escape_glob(literal: &str) -> String {
    let mut pattern = String::new();
    for character in literal.chars() {
        if "?*[]{}\\".contains(character) {
            pattern.extend(['[', character, ']']);
        } else {
            pattern.push(character);
        }
    }
    pattern
}
