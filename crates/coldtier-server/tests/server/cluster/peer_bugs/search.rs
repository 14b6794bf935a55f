//! Reports of wrong search results.

use base64::prelude::{BASE64_STANDARD, Engine};
use coldtier_runtime::{Runtime, VirtualPlatform};
use serde_json::{Value, json};

use super::Layout;

const DIMENSION_COUNT: usize = 32;

fn build_text_upsert(texts: &[&str]) -> Value {
    json!({
        "schema": {"text": {"type": "string", "full_text_search": {"tokenizer": "code"}}},
        "upsert_columns": {"id": Vec::from_iter(0..texts.len()), "text": texts},
    })
}

fn build_keyword_query(text: &str) -> Value {
    json!({"rank_by": ["text", "BM25", text], "top_k": 10})
}

fn encode_vector(elements: &[f32]) -> String {
    BASE64_STANDARD.encode(Vec::from_iter(elements.iter().flat_map(|value| value.to_le_bytes())))
}

/// Returns a point whose coordinates differ from those of `center` by at most `radius`.
fn sample_point(runtime: &Runtime, center: &[f32], radius: f32) -> Vec<f32> {
    let sample_offset = || radius * ((runtime.generate_u64() % 2001) as f32 / 1000.0 - 1.0);
    center.iter().map(|value| value + sample_offset()).collect()
}

/// Returns `ids` by ascending distance of their vectors from `query`.
fn sort_by_distance(mut ids: Vec<u64>, vectors: &[Vec<f32>], query: &[f32]) -> Vec<u64> {
    let compute_distance = |id: u64| -> f32 {
        vectors[id as usize].iter().zip(query).map(|(left, right)| (left - right).powi(2)).sum()
    };
    // Non-negative floats order as their bits do.
    ids.sort_by_cached_key(|&id| compute_distance(id).to_bits());
    ids
}

/// <https://github.com/lance-format/lance/issues/1596>,
/// <https://github.com/lancedb/lancedb/issues/2762>
#[tokio::test(start_paused = true)]
async fn selective_filter_finds_rows_far_from_the_query() {
    let runtime = Runtime::new(VirtualPlatform::new(1));
    let centers =
        Vec::from_iter((0..50).map(|_| sample_point(&runtime, &[0.0; DIMENSION_COUNT], 1.0)));
    let vectors: Vec<_> = centers
        .iter()
        .cycle()
        .take(20_000)
        .map(|center| sample_point(&runtime, center, 0.5))
        .collect();
    let ids = sort_by_distance((0..20_000).collect(), &vectors, &centers[0]);
    let far_ids = Vec::from_iter(ids[14_000..].iter().copied().step_by(20));
    let rare_ids = ids[19_997..].to_vec();
    let rows = (0..).zip(&vectors).map(|(id, vector)| {
        let (is_far, is_rare) = (far_ids.contains(&id), rare_ids.contains(&id));
        json!({"id": id, "vector": encode_vector(vector), "is_far": is_far, "is_rare": is_rare})
    });
    let write =
        json!({"distance_metric": "euclidean_squared", "upsert_rows": Vec::from_iter(rows)});
    let build_query = |vector: &[f32], tag: &str| json!({"rank_by": ["vector", "ANN", vector], "filters": [tag, "Eq", true], "top_k": 10});

    for layout in Layout::ALL {
        let (mut cluster, client) = layout.start_cluster().await;
        client.send_write(write.clone()).await.unwrap();
        layout.prepare_queries(&mut cluster).await;
        for query in (0..10).map(|_| sample_point(&runtime, &centers[0], 0.3)) {
            let found_ids = client.query_ids(build_query(&query, "is_far")).await;
            let expected_ids = &sort_by_distance(far_ids.clone(), &vectors, &query)[..10];
            let hit_count = found_ids.iter().filter(|id| expected_ids.contains(id)).count();
            assert!(found_ids.len() == 10 && hit_count >= 9, "{found_ids:?}, {expected_ids:?}");
            let expected_ids = sort_by_distance(rare_ids.clone(), &vectors, &query);
            assert_eq!(client.query_ids(build_query(&query, "is_rare")).await, expected_ids);
        }
    }
}

/// <https://github.com/qdrant/qdrant/issues/6735>, with the numbers of
/// <https://github.com/qdrant/qdrant-client/issues/1426>
#[tokio::test(start_paused = true)]
async fn deleted_rows_leave_the_document_frequency() {
    for layout in Layout::ALL {
        let (mut cluster, client) = layout.start_cluster().await;
        client.send_write(build_text_upsert(&["foo"; 3])).await.unwrap();
        client.send_write(json!({"deletes": [0, 1]})).await.unwrap();
        let assert_score = async || {
            let rows = client.send_query(build_keyword_query("foo")).await.unwrap()["rows"].take();
            assert_eq!(rows.as_array().unwrap().len(), 1);
            assert!((rows[0]["$dist"].as_f64().unwrap() - 0.287_682).abs() < 1e-6, "{rows}");
        };
        assert_score().await;
        layout.prepare_queries(&mut cluster).await;
        assert_score().await;
    }
}

/// <https://github.com/lance-format/lance/issues/7195>
#[tokio::test(start_paused = true)]
async fn identifiers_are_found_by_their_parts() {
    let hash = "9f86d081884c7d659a2feaa0c55ad015a3bf4f1b2b0b822cd15d6c15b0f00a08";
    let texts = ["getUserName", "get_user_name", "parseHTTPResponse", "for x in y", hash];
    for layout in Layout::ALL {
        let (mut cluster, client) = layout.start_cluster().await;
        client.send_write(build_text_upsert(&texts)).await.unwrap();
        layout.prepare_queries(&mut cluster).await;
        for (term, ids) in [("user", &[0, 1][..]), ("http", &[2]), ("for", &[3]), (hash, &[4])] {
            assert_eq!(client.query_ids(build_keyword_query(term)).await, ids, "{term}");
        }
    }
}

/// <https://github.com/qdrant/qdrant/issues/2530>,
/// <https://github.com/lance-format/lance/issues/8783>
#[tokio::test(start_paused = true)]
async fn vectors_without_finite_distances_are_refused() {
    let build_write = |id: u64, vector: Value| {
        let rows = json!([{"id": id, "vector": [id, 0]}, {"id": id + 1, "vector": vector}]);
        json!({"distance_metric": "euclidean_squared", "upsert_rows": rows})
    };
    for layout in Layout::ALL {
        let (mut cluster, client) = layout.start_cluster().await;
        client.send_write(build_write(1, json!([2, 0]))).await.unwrap();
        for vector in [json!(encode_vector(&[f32::NAN, 0.0])), json!([1e39, 0]), json!([3e38, 0])] {
            let result = client.send_write(build_write(10, vector)).await;
            assert_eq!(result, Err("invalid_request".into()));
        }
        // The largest accepted element.
        client.send_write(build_write(3, json!([1e15, -1e15]))).await.unwrap();
        layout.prepare_queries(&mut cluster).await;
        let query = json!({"rank_by": ["vector", "ANN", [0, 0]], "top_k": 10});
        assert_eq!(client.query_ids(query.clone()).await, [1, 2, 3, 4]);
        let rows = client.send_query(query).await.unwrap()["rows"].take();
        assert!(rows.as_array().unwrap().iter().all(|row| row["$dist"].is_number()), "{rows}");
    }
}

/// <https://github.com/chroma-core/chroma/issues/4316>
#[tokio::test(start_paused = true)]
async fn negated_filters_match_missing_values_as_documented() {
    let rows = json!([{"id": 1, "v": 1}, {"id": 2, "v": 2}, {"id": 3}, {"id": 4, "v": null}]);
    let filters =
        [json!(["v", "NotEq", 1]), json!(["Not", ["v", "Eq", 1]]), json!(["v", "NotIn", [1]])];
    for layout in Layout::ALL {
        let (mut cluster, client) = layout.start_cluster().await;
        client.send_write(json!({"upsert_rows": rows})).await.unwrap();
        layout.prepare_queries(&mut cluster).await;
        for filter in &filters {
            let query = json!({"rank_by": ["id", "asc"], "filters": filter, "top_k": 10});
            assert_eq!(client.query_ids(query).await, [2, 3, 4], "{filter}");
        }
    }
}
