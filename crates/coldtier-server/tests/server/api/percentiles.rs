//! `ApproxPercentile` is the value of the nearest rank.

use serde_json::{Value, json};

use super::client::TestNode;

async fn compute_percentile(node: &TestNode, name: &str, row_count: i64, quantile: f64) -> Value {
    let aggregates = json!({"count": ["Count"], "value": ["ApproxPercentile", name, quantile]});
    let query = json!({"aggregate_by": aggregates, "filters": ["id", "Lt", row_count]});
    let mut response = node.query(query).await;
    assert_eq!(response["aggregations"]["count"], row_count);
    response["aggregations"]["value"].take()
}

#[tokio::test(start_paused = true)]
async fn percentile_is_the_smallest_value_that_covers_its_share_of_the_rows() {
    let node = TestNode::start().await;
    // Adjacent values differ by far more than 1%, and the first three are negative or 0.
    let get_value = |id: i64| if id < 3 { (id - 2) as f64 } else { 1.5_f64.powi(id as i32) };
    let rows = (0..100).map(|id| json!({"id": id, "value": get_value(id)}));
    node.write(json!({"upsert_rows": Vec::from_iter(rows), "schema": {"value": "float"}})).await;
    for row_count in [1, 2, 3, 4, 5, 10, 25, 50, 99, 100] {
        for percent in [0, 1, 7, 14, 25, 28, 50, 55, 75, 90, 95, 99, 100] {
            let expected = get_value(((percent * row_count + 99) / 100 - 1).max(0));
            let actual =
                compute_percentile(&node, "value", row_count, percent as f64 / 100.0).await;
            let error = (actual.as_f64().unwrap() - expected).abs();
            assert!(error <= expected.abs() * 0.0101, "{percent}% of {row_count}: {actual}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn extremes_of_large_integers_are_exact() {
    let node = TestNode::start().await;
    for (id, signed, unsigned) in
        [(0, i64::MIN + 2, u64::MAX - 3), (1, i64::MIN + 1, u64::MAX - 1), (2, 5, (1 << 53) + 1)]
    {
        let row = json!({"id": id, "signed": signed, "unsigned": unsigned});
        node.write(json!({"upsert_rows": [row], "schema": {"unsigned": "uint"}})).await;
    }
    for (name, quantile, expected) in [
        ("signed", 0.0, json!(i64::MIN + 1)),
        ("signed", 1.0, json!(5.0)),
        ("unsigned", 0.0, json!((1_u64 << 53) + 1)),
        ("unsigned", 1.0, json!(u64::MAX - 1)),
    ] {
        assert_eq!(compute_percentile(&node, name, 3, quantile).await, expected, "{name}");
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the median of subnormal values is 0")]
async fn percentile_of_subnormal_values_is_within_one_percent() {
    let node = TestNode::start().await;
    let values = [-1.0, 1e-310, 1.0].into_iter().enumerate();
    let rows = values.map(|(id, value)| json!({"id": id, "value": value}));
    node.write(json!({"upsert_rows": Vec::from_iter(rows), "schema": {"value": "float"}})).await;
    let median = compute_percentile(&node, "value", 3, 0.5).await.as_f64().unwrap();
    assert!((median / 1e-310 - 1.0).abs() <= 0.0101, "the median of subnormal values is {median}");
}
