//! The limits that a request reaches by its own size.

use http::Method;
use serde_json::{Value, json};

use super::fixture::Request;

/// A body at `limit`, and one past it.
pub(super) struct Case {
    pub(super) name: &'static str,
    pub(super) limit: usize,
    pub(super) accepted: Value,
    pub(super) refused: Value,
}

impl Case {
    fn new(name: &'static str, limit: usize, create_body: impl Fn(usize) -> Value) -> Self {
        Self { name, limit, accepted: create_body(limit), refused: create_body(limit + 1) }
    }

    pub(super) fn map_bodies(self, convert: impl Fn(Value) -> Value) -> Self {
        Self { accepted: convert(self.accepted), refused: convert(self.refused), ..self }
    }
}

fn list_names(count: usize) -> Vec<String> {
    (0..count).map(|index| format!("n{index}")).collect()
}

fn label_values(values: impl IntoIterator<Item = Value>) -> Value {
    values.into_iter().enumerate().map(|(index, value)| (format!("label{index}"), value)).collect()
}

fn create_text(length: usize) -> String {
    (0..).flat_map(|index| format!("w{index} ").into_bytes()).take(length).map(char::from).collect()
}

/// Each filter matches few rows, and at least one.
pub(super) fn list_filter_cases() -> Vec<Case> {
    let match_id = |id: usize| json!(["id", "Eq", id]);
    let add_match = move |filter: Value| json!(["Or", [filter, match_id(1)]]);
    vec![
        Case::new("operators", 10_000, |count| {
            json!(["Or", Vec::from_iter((1..count).map(|index| match_id(index % 50)))])
        }),
        Case::new("levels", 32, |depth| {
            (1..depth).fold(match_id(1), |filter, _| json!(["And", [filter]]))
        }),
        Case::new("a list of integers", 100_000, |count| {
            json!(["id", "In", Vec::from_iter((0..count).map(|index| index * 1000 + 1))])
        }),
        Case::new("a list of strings", 100_000, |count| {
            json!([
                "path",
                "In",
                Vec::from_iter((0..count).map(|n| format!("src/{:05}.rs", n * 1000)))
            ])
        }),
        Case::new("a token filter", 8192, |length| {
            add_match(json!(["text", "ContainsAllTokens", create_text(length)]))
        }),
        Case::new("a phrase", 8192, |length| {
            add_match(json!(["text", "ContainsTokenSequence", create_text(length)]))
        }),
        Case::new("Regex", 32_768, |length| {
            add_match(json!(["path", "Regex", "a".repeat(length)]))
        }),
        Case::new("Glob", 32_768, |length| add_match(json!(["path", "Glob", "a".repeat(length)]))),
        Case::new("Fuzzy", 256, |length| {
            let options = json!({"max_edit_distance": [{"min_query_chars": 9, "distance": 2}]});
            add_match(json!(["path", "Fuzzy", create_text(length), options]))
        }),
    ]
}

pub(super) fn list_query_cases() -> Vec<Case> {
    let (vector, bm25) = (json!([0.5, 0.5, 0.5, 0.5]), json!(["text", "BM25", "common w1"]));
    let ann = json!(["vector", "ANN", vector]);
    let rankings = [
        ("a page of ANN", ann.clone()),
        ("a page of kNN", json!(["vector", "kNN", vector])),
        ("a page of BM25", bm25.clone()),
        ("a page of an order", json!(["path", "desc"])),
        ("a page of a score", json!(["Attribute", "n16"])),
    ];
    let create_page = |rank_by: &Value, count: usize| json!({"rank_by": rank_by, "filters": ["n0", "Gte", 0], "top_k": count, "include_attributes": ["path"]});
    let list_subqueries = |count: usize, length: usize| {
        Vec::from_iter(rankings.iter().cycle().take(count).map(|(_, r)| create_page(r, length)))
    };
    let count_rows = || json!({"count": ["Count"]});
    let mut cases = vec![
        Case::new(
            "an offset",
            10_000,
            |end| json!({"rank_by": ann, "limit": 1000, "offset": end - 1000}),
        ),
        Case::new(
            "groups",
            10_000,
            |count| json!({"aggregate_by": count_rows(), "group_by": ["path"], "top_k": count}),
        ),
        Case::new("subqueries", 16, |count| json!({"queries": list_subqueries(count, 10_000)})),
        Case::new(
            "fused subqueries",
            16,
            |count| json!({"queries": list_subqueries(count, 1000), "rerank_by": ["RRF"], "limit": 10_000}),
        ),
        Case::new("aggregates", 8, |count| {
            let functions = ["Sum", "Avg", "Min", "Max", "Distinct", "CountDistinct"];
            let aggregates = functions.map(|name| json!([name, "n16"])).into_iter();
            let percentiles = std::iter::repeat(json!(["ApproxPercentile", "n15", 0.5]));
            let aggregates = label_values(aggregates.chain(percentiles).take(count));
            json!({"aggregate_by": aggregates, "group_by": ["path"]})
        }),
        Case::new("aggregated attributes", 16, |count| {
            let names = list_names(count);
            let sums = names[8..].chunks(2).map(|n| json!(["Sum", ["Add", n[0], n.last()]]));
            json!({"aggregate_by": label_values(sums), "group_by": names[..8]})
        }),
        Case::new(
            "a group key",
            8,
            |count| json!({"aggregate_by": count_rows(), "group_by": list_names(count)}),
        ),
        Case::new("an expression", 32, |size| {
            // Each level adds two elements.
            let leaf = if size % 2 == 0 { json!(["Cast", "int", "n1"]) } else { json!("n1") };
            let sum = (0..(size - 1) / 2).fold(leaf, |sum, _| json!(["Add", sum, "n2"]));
            json!({"aggregate_by": {"sum": ["Sum", sum]}})
        }),
        Case::new("a sort key", 8, |count| {
            let keys =
                Vec::from_iter(list_names(count).into_iter().map(|name| json!([name, "asc"])));
            json!({"rank_by": keys, "top_k": 10_000})
        }),
        Case::new("limit.per", 8, |count| {
            let per = json!({"attributes": list_names(count), "limit": 1});
            json!({"rank_by": bm25, "limit": {"total": 10_000, "per": per}})
        }),
        Case::new("computed attributes", 32, |count| {
            let kinds = [
                bm25.clone(),
                json!(["vector", "VectorDist", vector]),
                json!(["Highlight", "text"]),
            ];
            let computed = label_values(kinds.into_iter().cycle().take(count));
            json!({"rank_by": bm25, "top_k": 1000, "compute_attributes": computed})
        }),
        Case::new("operands of a highlight", 64, |count| {
            let options = json!({"rank_fragments_by": ["Sum", vec![&bm25; count]]});
            json!({"rank_by": bm25, "top_k": 100, "compute_attributes": {"h": ["Highlight", "text", options]}})
        }),
        Case::new(
            "a BM25 operand",
            8192,
            |length| json!({"rank_by": ["text", "BM25", create_text(length)], "top_k": 10}),
        ),
        Case::new("score operators", 10_000, |count| {
            let operands =
                (1..count).map(|index| json!(["text", "BM25", format!("w{}", index % 2000)]));
            json!({"rank_by": ["Sum", Vec::from_iter(operands)], "top_k": 10})
        }),
    ];
    cases.extend(rankings.iter().map(|(name, r)| Case::new(name, 10_000, |n| create_page(r, n))));
    cases
}

type RouteCase = (&'static str, usize, fn(usize) -> Request);

/// Returns the name of each case, its limit, and its request for a size.
pub(super) fn list_route_cases() -> [RouteCase; 9] {
    fn create_write(name: &str, body: Value) -> Request {
        Request::post(&format!("/v2/namespaces/{name}"), body)
    }
    fn create_upsert(name: &str, row: Value) -> Request {
        create_write(name, json!({"upsert_rows": [row], "distance_metric": "cosine_distance"}))
    }
    [
        ("a name", 128, |length| create_upsert(&"a".repeat(length), json!({"id": 1}))),
        ("an id", 64, |length| create_upsert("ids", json!({"id": "a".repeat(length)}))),
        ("attributes", 1024, |count| {
            let mut row = Value::from_iter(list_names(count).into_iter().map(|name| (name, 1)));
            row["id"] = 1.into();
            create_upsert("attributes", row)
        }),
        ("an attribute's name", 128, |length| {
            create_upsert("names", json!({"id": 1, "a".repeat(length): 1}))
        }),
        ("a value", 8 << 20, |length| {
            create_upsert("values", json!({"id": 1, "a": "a".repeat(length)}))
        }),
        ("dimensions", 10_752, |count| {
            create_upsert(&format!("vectors-{count}"), json!({"id": 1, "vector": vec![1; count]}))
        }),
        ("Idempotency-Key", 255, |length| Request {
            headers: vec![("idempotency-key", "a".repeat(length))],
            ..create_upsert("keys", json!({"id": 1}))
        }),
        ("a page of namespaces", 1000, |count| Request {
            method: Method::GET,
            ..Request::post(&format!("/v1/namespaces?page_size={count}"), json!({}))
        }),
        ("recall samples", 200, |count| {
            Request::post("/v1/namespaces/main/_debug/recall", json!({"num": count}))
        }),
    ]
}
