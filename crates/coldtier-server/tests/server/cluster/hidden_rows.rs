//! The response to a token is that of a cluster that has only the token's rows.

use std::net::Ipv4Addr;
use std::time::Duration;

use coldtier_runtime::{Runtime, VirtualPlatform};
use coldtier_server::NodeConfig;
use coldtier_server::api::ApiKeyArgs;
use http::{Request, StatusCode};
use rand::prelude::*;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use tempfile::NamedTempFile;
use tokio::time::Instant;

use crate::cluster::harness::TestCluster;
use crate::cluster::scatter::{configure_units, create_row, generate_query};

const API_KEY: &str = "root";

/// Each selects the rows whose `team` is `red`.
fn list_token_filters() -> [Value; 3] {
    [
        json!(["team", "Eq", "red"]),
        json!(["text", "Regex", "(?m)^red$"]),
        json!(["And", [["text", "Glob", "*red*"], ["team", "NotEq", "blue"]]]),
    ]
}

struct KeyedCluster {
    cluster: TestCluster,
    _key_file: NamedTempFile,
}

impl KeyedCluster {
    async fn start(node_count: usize, configure_node: fn(&mut NodeConfig)) -> Self {
        let key = json!({"name": API_KEY, "sha256": hex::encode(Sha256::digest(API_KEY)),
            "namespace_prefixes": [""], "permissions": ["read", "write"]});
        let file = NamedTempFile::new().unwrap();
        std::fs::write(&file, json!({"keys": [key]}).to_string()).unwrap();
        let args = ApiKeyArgs { api_keys_file: Some(file.path().to_owned()) };
        let runtime = Runtime::new(VirtualPlatform::new(0));
        let keys = args.load_keys(Ipv4Addr::LOCALHOST.into(), &runtime).unwrap();
        let cluster = TestCluster::start_configured(node_count, move |config| {
            config.api_keys = keys.clone();
            configure_node(config);
        });
        Self { cluster: cluster.await, _key_file: file }
    }

    async fn post_json(&self, key: &str, path: &str, body: &Value) -> (StatusCode, Value) {
        let request = Request::post(path).header("authorization", format!("Bearer {key}"));
        let request = request.body(body.to_string().into()).unwrap();
        self.cluster.create_client(0, "").send_request(request).await
    }

    async fn write_rows(&self, name: &str, rows: &[Value]) {
        let schema = json!({
            "id": "uint", "vector": {"type": "[4]f32", "ann": true}, "team": "string",
            "text": {"type": "string", "full_text_search": true, "regex": true, "glob": true},
            "path": "string", "size": "int", "serial": "int", "ratio": "float", "is_deleted": "bool",
        });
        let body = json!({"upsert_rows": rows, "schema": schema, "create_namespace": true,
            "distance_metric": "euclidean_squared", "allow_missing_vectors": true});
        let (status, response) =
            self.post_json(API_KEY, &format!("/v2/namespaces/{name}"), &body).await;
        assert_eq!(status, StatusCode::OK, "{response}");
    }

    async fn create_token(&self, filter: &Value) -> String {
        let body = json!({"namespaces": ["*"], "filters": filter, "expires_in_seconds": 86_400});
        let response = self.post_json(API_KEY, "/v1/tokens", &body).await.1;
        response["token"].as_str().unwrap().to_owned()
    }

    /// Returns the status, and the text of the body without its versions, timings and request id.
    async fn send_query(&self, key: &str, path: &str, query: &Value) -> (StatusCode, String) {
        let (status, mut body) = self.post_json(key, path, query).await;
        body.as_object_mut().unwrap().retain(|name, _| {
            !["snapshot_version", "snapshot_versions", "request_id"].contains(&name.as_str())
        });
        if let Some(performance) = body.get_mut("performance") {
            let fields = performance.as_object_mut().unwrap();
            fields.retain(|name, _| name != "times" && !name.ends_with("_ms"));
        }
        (status, body.to_string())
    }
}

/// Only hidden rows have the word `secret`, a size of 0, and integers that a float rounds.
fn generate_row(random: &mut StdRng, id: u64) -> Value {
    let (mut row, is_visible) = (create_row(id, 0), random.random_bool(0.4));
    let (team, suffix) = if is_visible { ("red", "") } else { ("blue", " secret") };
    row["text"] = format!("{team}\n{}{suffix}", row["text"].as_str().unwrap()).into();
    row["team"] = team.into();
    row["size"] = random.random_range(i64::from(is_visible)..20).into();
    row["serial"] =
        (random.random_range(0..1000) + if is_visible { 0 } else { 1_i64 << 60 }).into();
    row["ratio"] = random.random_range(0.0..1.0).into();
    row["is_deleted"] = random.random_bool(0.1).into();
    row
}

fn generate_score(random: &mut StdRng, depth: usize) -> Value {
    let (size, weight) = (random.random_range(0..20), random.random_range(1..100) as f64 / 100.0);
    match random.random_range(0..if depth == 0 { 5 } else { 9 }) {
        0 => json!(["Product", weight, ["size", "Gte", size]]),
        1 => json!(["Product", weight, ["Or", [["size", "Lt", size], ["team", "Eq", "blue"]]]]),
        2 => json!(["Product", weight, ["text", "Regex", format!("secret|w{size}")]]),
        3 => {
            json!(["Product", weight, ["Attribute", *["serial", "ratio"].choose(random).unwrap()]])
        }
        4 if depth > 0 => json!(["text", "BM25", format!("secret w{size}")]),
        4 => json!(["Product", weight, ["id", "NotEq", null]]),
        5 => json!(["Max", [generate_score(random, depth - 1), generate_score(random, depth - 1)]]),
        _ => json!(["Sum", Vec::from_iter((0..4).map(|_| generate_score(random, depth - 1)))]),
    }
}

fn generate_revealing_query(random: &mut StdRng) -> Value {
    let lines = json!({"lines": ["Highlight", "text", {"fragment_by": "line"}]});
    match random.random_range(0..12) {
        0..3 => json!({"rank_by": generate_score(random, 2), "top_k": 30}),
        3 | 4 => json!({"rank_by": ["id", "asc"], "top_k": 30,
            "compute_attributes": {"score": generate_score(random, 1)}}),
        5 => json!({"filters": ["text", "Regex", "w1"], "top_k": 9, "compute_attributes": lines}),
        6 => json!({"rank_by": ["text", "BM25", "w2"], "top_k": 9, "compute_attributes": lines}),
        // Without a pattern of its own, this highlight is an error.
        7 => json!({"rank_by": ["id", "asc"], "top_k": 9, "compute_attributes": lines}),
        8 => json!({"group_by": ["team"], "aggregate_by": {
            "quotient": ["Sum", ["Div", 900, "size"]], "product": ["Max", ["Mul", 99, "serial"]],
            "mean": ["Avg", "ratio"], "median": ["ApproxPercentile", "serial", 0.5],
            "paths": ["CountDistinct", "path"], "sizes": ["Distinct", "size"]}}),
        _ => generate_query(random),
    }
}

#[tokio::test(start_paused = true)]
async fn random_queries_of_a_token_have_the_responses_of_its_rows_alone() {
    let actual = KeyedCluster::start(3, configure_units).await;
    let (reference, random) = (KeyedCluster::start(1, |_| ()).await, &mut StdRng::seed_from_u64(0));
    // `large` is scattered.
    for (name, ids) in [("large", 0..900), ("small", 900..1000), ("edits", 1000..1020)] {
        let rows = Vec::from_iter(ids.map(|id| generate_row(random, id)));
        for rows in rows.chunks(200) {
            actual.write_rows(name, rows).await;
        }
        let visible_rows = Vec::from_iter(rows.into_iter().filter(|row| row["team"] == "red"));
        reference.write_rows(name, &visible_rows).await;
    }
    let overlay =
        json!({"namespace": "edits", "shadow_by": "path", "tombstone_attribute": "is_deleted"});
    let targets = [
        ("/v2/namespaces/large/query", "overlay", Value::Null),
        ("/v2/namespaces/small/query", "overlay", Value::Null),
        ("/v2/namespaces/large/query", "overlay", overlay.clone()),
        ("/v2/query", "namespaces", json!(["large", {"namespace": "small", "overlay": overlay}])),
    ];
    // This token hides nothing, and adds no pattern.
    let reference_token = reference.create_token(&json!(["id", "NotEq", null])).await;
    let mut success_count = 0;
    for filter in list_token_filters() {
        let token = actual.create_token(&filter).await;
        for (path, field, value) in targets.iter().cycle().take(200) {
            let mut query = generate_revealing_query(random);
            query[field] = value.clone();
            let expected = reference.send_query(&reference_token, path, &query).await;
            assert_eq!(actual.send_query(&token, path, &query).await, expected, "{filter} {query}");
            success_count += usize::from(expected.0.is_success());
        }
    }
    assert!(success_count > 500, "{success_count}");
}

#[tokio::test(start_paused = true)]
async fn memory_limit_and_its_error_do_not_depend_on_hidden_rows() {
    let node = KeyedCluster::start(1, |_| ()).await;
    let create_row =
        |id| json!({"id": id, "team": if id == 0 { "red" } else { "blue" }, "text": "a"});
    let token = node.create_token(&list_token_filters()[0]).await;
    let highlight = json!(["Highlight", "text", {"fragment_by": "line"}]);
    let highlights =
        Value::from_iter((0..32).map(|index| (format!("h{index}"), highlight.clone())));
    let query =
        json!({"filters": ["text", "Regex", "a"], "limit": 1, "compute_attributes": highlights});
    let mut responses = Vec::new();
    for row_count in [1, 100, 50_000] {
        node.write_rows("a", &Vec::from_iter((0..row_count).map(create_row))).await;
        responses.push(node.send_query(&token, "/v2/namespaces/a/query", &query).await);
    }
    assert_eq!(responses[0].0, StatusCode::BAD_REQUEST);
    assert!(responses.iter().all(|response| *response == responses[0]), "{responses:?}");
}

#[tokio::test(start_paused = true)]
async fn pattern_of_a_new_token_is_parsed_on_the_pool_within_the_budget() {
    const POOL_DELAY: Duration = Duration::from_millis(100);
    let node = KeyedCluster::start(1, |_| ()).await;
    node.cluster.set_query_delay(0, POOL_DELAY, 0.0);
    for (operator, pattern, expected) in [
        ("Regex", "a+b".to_owned(), StatusCode::OK),
        ("IGlob", "*[a-z]?".to_owned(), StatusCode::OK),
        ("Regex", format!("(?i)x{}", r"[\s\S]".repeat(150)), StatusCode::BAD_REQUEST),
        ("Regex", r"\w{2000}".to_owned(), StatusCode::BAD_REQUEST),
        ("Regex", "(".to_owned(), StatusCode::BAD_REQUEST),
    ] {
        let body = json!({"namespaces": ["*"], "filters": ["text", operator, pattern]});
        let started_at = Instant::now();
        assert_eq!(node.post_json(API_KEY, "/v1/tokens", &body).await.0, expected, "{pattern}");
        assert!(started_at.elapsed() >= POOL_DELAY, "{pattern}");
    }
}
