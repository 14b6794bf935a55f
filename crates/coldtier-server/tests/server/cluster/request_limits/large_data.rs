//! The limits that a query reaches through the stored data.

use futures::future::join_all;
use rand::prelude::*;
use serde_json::{Value, json};

use super::fixture::{Fixture, Request};
use super::{NAMESPACE_COUNT_MAX, create_overlay};

/// Returns the names of `count` branches of a namespace that `body` has created.
async fn create_branches(
    fixture: &Fixture,
    source: &str,
    body: Value,
    count: usize,
) -> Vec<String> {
    fixture.write_rows(source, body).await;
    let names = Vec::from_iter((0..count).map(|index| format!("{source}-{index:03}")));
    for names in names.chunks(16) {
        let create_branch =
            |name| fixture.write_rows(name, json!({"branch_from_namespace": source}));
        join_all(names.iter().map(String::as_str).map(create_branch)).await;
    }
    names
}

fn create_paths(ids: &[usize]) -> Value {
    let paths = Vec::from_iter(ids.iter().map(|id| format!("{id:0104}")));
    json!({"upsert_columns": {"id": ids, "path": paths}})
}

/// Returns a query that counts the rows of `count` bases with `base_ids`, whose overlays are at the limit.
async fn create_largest_overlays(fixture: &Fixture, base_ids: &[usize], count: usize) -> Request {
    let bases = create_branches(fixture, "base", create_paths(base_ids), count).await;
    let edits = create_paths(&Vec::from_iter(0..10_000));
    let overlays = create_branches(fixture, "edits", edits, count).await;
    let targets = bases.iter().zip(&overlays);
    let targets =
        targets.map(|(base, name)| json!({"namespace": base, "overlay": create_overlay(name)}));
    let query =
        json!({"namespaces": Vec::from_iter(targets), "aggregate_by": {"count": ["Count"]}});
    Request::post("/v2/query", query)
}

/// A known issue: the session of a scattered base keeps the values for its workers.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the queue for sessions is too long")]
async fn each_of_40_scattered_bases_on_one_node_has_the_largest_overlay() {
    let fixture = Fixture::start(1, |config| config.engine.scattered_row_count_min = 20_000).await;
    let request = create_largest_overlays(&fixture, &Vec::from_iter(0..20_000), 40).await;
    fixture.expect_json(&request).await;
}

#[tokio::test(start_paused = true)]
async fn each_of_128_overlays_has_the_most_values() {
    let (fixture, count) = (Fixture::start(1, |_| ()).await, NAMESPACE_COUNT_MAX / 2);
    let request = create_largest_overlays(&fixture, &[9_999, 10_000], count).await;
    fixture.check_accepted("shadowed values", &request).await;
    fixture.assert_no_failure();
    assert_eq!(fixture.expect_json(&request).await["aggregations"]["count"], count * 10_001);
    fixture.write_rows("edits-000", create_paths(&[10_000])).await;
    fixture.check_refused("shadowed values", &request, 10_000).await;
    fixture.assert_no_failure();
}

#[tokio::test(start_paused = true)]
async fn each_of_64_namespaces_fills_the_pages_of_16_vector_searches() {
    let (fixture, mut random) = (Fixture::start(1, |_| ()).await, StdRng::seed_from_u64(0));
    let vectors = Vec::from_iter((0..21_000).map(|_| [(); 4].map(|()| random.random::<f32>())));
    let columns = json!({"id": Vec::from_iter(0..vectors.len()), "vector": vectors});
    let body = json!({"upsert_columns": columns, "distance_metric": "euclidean_squared"});
    let names = create_branches(&fixture, "vectors", body, 64).await;
    let create_search = |vector| json!({"rank_by": ["vector", "ANN", vector], "top_k": 10_000});
    let searches = Vec::from_iter(vectors[..16].iter().map(create_search));
    let request = Request::post("/v2/query", json!({"namespaces": names, "queries": searches}));
    fixture.check_accepted("reports of searches", &request).await;
    fixture.assert_no_failure();
}

#[tokio::test(start_paused = true)]
async fn each_of_256_namespaces_fills_a_page_with_long_keys_of_one_prefix() {
    let fixture = Fixture::start(1, |_| ()).await;
    let keys = Vec::from_iter((0..200).map(|id| format!("{id:08000}")));
    let body = json!({"upsert_columns": {"id": Vec::from_iter(0..keys.len()), "key": keys}});
    let names = create_branches(&fixture, "keys", body, NAMESPACE_COUNT_MAX).await;
    let query = json!({"namespaces": names, "rank_by": ["key", "desc"], "top_k": 300});
    let request = Request::post("/v2/query", query);
    fixture.check_accepted("tied keys", &request).await;
    fixture.assert_no_failure();
    let rows = [199, 198]
        .into_iter()
        .flat_map(|id| names.iter().map(move |n| json!({"id": id, "$namespace": n})));
    assert_eq!(fixture.expect_json(&request).await["rows"], Value::from_iter(rows.take(300)));
}

#[tokio::test(start_paused = true)]
async fn result_of_256_namespaces_has_the_most_bytes() {
    let fixture = Fixture::start(1, |_| ()).await;
    let schema = json!({"text": {"type": "string", "filterable": false}});
    let columns = json!({"id": [0, 1, 2, 3], "text": vec!["a".repeat(1 << 17); 4]});
    let body = json!({"upsert_columns": columns, "schema": schema});
    let names = create_branches(&fixture, "texts", body, NAMESPACE_COUNT_MAX).await;
    let create_request = |count: usize| {
        let query = json!({"namespaces": names, "rank_by": ["id", "asc"], "top_k": count, "include_attributes": true});
        Request::post("/v2/query", query)
    };
    fixture.check_accepted("returned bytes", &create_request(512)).await;
    fixture.check_refused("returned bytes", &create_request(513), 64 << 20).await;
    fixture.assert_no_failure();
}
