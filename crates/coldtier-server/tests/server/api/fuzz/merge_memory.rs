//! The memory of a coordinator does not grow with its units, and limits apply only to its result.

use serde_json::{Value, json};

use super::monitor::measure_peak_memory;
use crate::api::client::{NAMESPACE_PATH, TestNode};

/// Returns the response to `query` of `count` branches with `rows`, and its peak memory in MiB.
async fn query_branches(rows: Vec<Value>, count: usize, mut query: Value) -> (Value, isize) {
    let node = TestNode::start().await;
    node.write(json!({"upsert_rows": rows})).await;
    let body = json!({"branch_from_namespace": NAMESPACE_PATH.rsplit('/').next()}).to_string();
    let names = Vec::from_iter((0..count).map(|index| format!("branch-{index:02}")));
    for path in names.iter().map(|name| format!("/v2/namespaces/{name}")) {
        assert_eq!(node.send_unchecked_request("POST", &path, &[], body.clone()).await.status, 200);
    }
    query["namespaces"] = names.into();
    let request = node.send_unchecked_request("POST", "/v2/query", &[], query.to_string());
    let (reply, peak_mib) = measure_peak_memory(request).await;
    (reply.expect_json(), peak_mib)
}

#[tokio::test(start_paused = true)]
async fn last_page_of_many_namespaces_is_merged_in_bounded_memory() {
    let rows = (0..10_000).map(|id| json!({"id": id, "path": format!("{:0100}", id / 10)}));
    let query = json!({"rank_by": ["path", "asc"], "offset": 9990, "top_k": 10});
    let (response, peak_mib) = query_branches(rows.collect(), 96, query).await;
    // Each path has 960 rows, which are ordered by namespace.
    let expected = (100..110).map(|id| json!({"id": id, "$namespace": "branch-39"}));
    assert_eq!(response["rows"], Value::from_iter(expected));
    assert!(peak_mib < 160, "the query took {peak_mib} MiB");
}

#[tokio::test(start_paused = true)]
async fn distinct_values_of_many_namespaces_are_held_once() {
    const VALUE_COUNT: u64 = 100_000;
    let rows = (0..VALUE_COUNT).map(|id| json!({"id": id, "user": id}));
    let queries = ["CountDistinct", "Distinct"]
        .map(|operator| json!({"aggregate_by": {"users": [operator, "user"]}}));
    let query = json!({"queries": queries});
    let (response, peak_mib) = query_branches(rows.collect(), 128, query).await;
    assert_eq!(response["results"][0]["aggregations"]["users"], VALUE_COUNT);
    assert_eq!(response["results"][1]["aggregations"]["users"], Value::from_iter(0..VALUE_COUNT));
    assert!(peak_mib < 160, "the query took {peak_mib} MiB");
}

/// Only one of them keeps its merged values, and the other starts over.
#[tokio::test(start_paused = true)]
async fn large_aggregates_of_one_query_take_turns() {
    const VALUE_COUNT: u64 = 200_000;
    let rows = (0..VALUE_COUNT).map(|id| json!({"id": id, "user": id}));
    let query =
        json!({"queries": vec![json!({"aggregate_by": {"users": ["Distinct", "user"]}}); 3]});
    let (response, _) = query_branches(rows.collect(), 4, query).await;
    let expected = json!({"users": Value::from_iter(0..VALUE_COUNT)});
    assert!((0..3).all(|index| response["results"][index]["aggregations"] == expected));
}

#[tokio::test(start_paused = true)]
async fn units_share_the_limit_on_decoded_arrays() {
    let rows = (0..200).map(|id| json!({"id": id, "mask": vec![true; 3000]}));
    let query = json!({"rank_by": ["id", "asc"], "top_k": 3200, "include_attributes": ["mask"]});
    let (response, peak_mib) = query_branches(rows.collect(), 16, query).await;
    assert_eq!(response["rows"][3199]["mask"], json!(vec![true; 3000]));
    assert!(peak_mib < 200, "the query took {peak_mib} MiB");
}
