//! A vector index with clusters, noise-shaped codes and a zero vector, under the cosine distance.

use serde_json::{Value, json};
use twox_hash::XxHash3_128;

use crate::api::client::{TestNode, collect_ids};

/// Just above the size from which codes are noise-shaped.
const ROW_COUNT: u64 = 8200;

fn create_vector(id: u64) -> [i8; 16] {
    let bits = if id == 0 { 0 } else { XxHash3_128::oneshot(&id.to_le_bytes()) };
    bits.to_le_bytes().map(u8::cast_signed)
}

pub(super) async fn write_contents(node: &TestNode) {
    let rows = (0..ROW_COUNT).map(|id| json!({"id": id, "vector": create_vector(id)}));
    let write = json!({
        "distance_metric": "cosine_distance",
        "schema": {"vector": "[16]i8"},
        "upsert_rows": Value::from_iter(rows),
    });
    node.post("/v2/namespaces/vectors", write).await.expect_json();
}

/// With another rotation or code layout, a search would rerank arbitrary rows.
pub(super) async fn check_contents(node: &TestNode) {
    let query_ids = async |vector: [i8; 16], filters: Value| {
        let query = json!({"rank_by": ["vector", "ANN", vector], "filters": filters, "top_k": 1});
        collect_ids(&node.post("/v2/namespaces/vectors/query", query).await.expect_json()["rows"])
    };
    for id in (1..ROW_COUNT).step_by(400) {
        assert_eq!(query_ids(create_vector(id), Value::Null).await, json!([id]));
    }
    let opposite = create_vector(1).map(i8::saturating_neg);
    assert_eq!(query_ids(opposite, json!(["id", "Lte", 1])).await, json!([0]));
}
