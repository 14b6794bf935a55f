//! A panic fails its request, and nothing else.

use serde_json::json;

use super::client::TestNode;

#[tokio::test(start_paused = true)]
async fn panic_in_a_request_is_an_internal_error() {
    let node = TestNode::start().await;
    let write = json!({"upsert_rows": [{"id": 1}]});
    let query = json!({"rank_by": ["id", "asc"], "top_k": 1});
    let requests = [("/v2/namespaces/faulty", write), ("/v2/namespaces/faulty/query", query)];
    node.set_panicking_key(Some("/faulty/"));
    for (path, body) in requests.clone() {
        node.post(path, body).await.assert_error(500, "panicked");
    }
    node.set_panicking_key(None);
    for (path, body) in requests {
        node.post(path, body).await.expect_json();
    }
}
