//! Short-lived tokens: their routes, their namespaces, and what they reveal of hidden rows.

use std::time::Duration;

use base64::Engine as _;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use coldtier_server::api::build_openapi_document;
use serde_json::{Value, json};

use super::authentication::{send_with_key, start_node};
use super::client::TestNode;

async fn create_token(node: &TestNode, key: &str, request: Value) -> String {
    let response = send_with_key(node, key, "POST /v1/tokens", request).await.expect_json();
    response["token"].as_str().unwrap().to_owned()
}

async fn query_namespace(node: &TestNode, key: &str, name: &str) -> u16 {
    let query = json!({"rank_by": ["id", "asc"], "top_k": 1});
    send_with_key(node, key, &format!("POST /v2/namespaces/{name}/query"), query).await.status
}

#[tokio::test(start_paused = true)]
async fn every_other_route_refuses_a_token() {
    let (node, _file) = start_node().await;
    let token = create_token(&node, "root", json!({"namespaces": ["*"]})).await;
    let document = build_openapi_document();
    let mut permitted = Vec::new();
    for (path, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let path = path.replace("{namespace}", "acme-1").replace("{token}", "copy.a");
            let reply = send_with_key(
                &node,
                &token,
                &format!("{} {path}", method.to_uppercase()),
                json!({}),
            )
            .await;
            if operation.get("security").is_some() && reply.status != 403 {
                permitted.push(operation["operationId"].as_str().unwrap());
            }
        }
    }
    permitted.sort_unstable();
    assert_eq!(permitted, ["get_schema", "query", "query_namespaces", "warm_cache"]);
    for parameters in ["as_of=1", "stainless_overload=a&as_of=1", "%61s_of=1"] {
        let route = format!("POST /v2/namespaces/acme-1/query?{parameters}");
        send_with_key(&node, &token, &route, json!({})).await.assert_error(403, "current snapshot");
    }
}

#[tokio::test(start_paused = true)]
async fn token_has_only_the_namespaces_of_both_its_claims_and_its_key() {
    let (node, _file) = start_node().await;
    for (namespaces, expected) in [
        (json!(["acme-1"]), [200, 403, 403, 403]),
        (json!(["acme-*"]), [200, 404, 200, 403]),
        (json!(["*"]), [200, 404, 200, 403]),
    ] {
        let token = create_token(&node, "acme-reader", json!({"namespaces": namespaces})).await;
        for (name, status) in ["acme-1", "acme-10", "acme-2", "other-1"].into_iter().zip(expected) {
            assert_eq!(query_namespace(&node, &token, name).await, status, "{namespaces} {name}");
        }
    }
    let token = create_token(&node, "acme-reader", json!({"namespaces": ["acme-1"]})).await;
    let overlay = json!({"namespace": "acme-2", "shadow_by": "id"});
    for (route, field, value) in [
        ("POST /v2/query", "namespaces", json!(["acme-1", "acme-2"])),
        ("POST /v2/namespaces/acme-1/query", "overlay", overlay),
    ] {
        let query = json!({"rank_by": ["id", "asc"], "top_k": 1, field: value});
        send_with_key(&node, &token, route, query).await.assert_error(403, "acme-2");
    }
    for (request, status, message) in [
        (json!({"namespaces": ["other-1"]}), 403, "other-1"),
        (json!({"namespaces": []}), 400, "namespaces is empty"),
        (json!({"namespaces": ["*"], "filters": null}), 422, "filters"),
        (json!({"namespaces": ["*"], "filters": ["a", "Like", 1]}), 422, "Like"),
        (json!({"namespaces": ["*"], "filters": ["And", []]}), 400, "matches every row"),
        (json!({"namespaces": ["*"], "filters": ["a", "NotIn", []]}), 400, "matches every row"),
        (
            json!({"namespaces": ["*"], "filters": ["Not", ["a", "ContainsAnyToken", "b"]]}),
            400,
            "full-text",
        ),
        (json!({"namespaces": ["*"], "filter": ["a", "Eq", 1]}), 400, "filter"),
        (json!({"namespaces": ["*"], "filters": ["a", "Eq", "a".repeat(6000)]}), 400, "8000"),
        (json!({"namespaces": ["*"], "expires_in_seconds": 86_401}), 400, "86400"),
    ] {
        send_with_key(&node, "acme-reader", "POST /v1/tokens", request)
            .await
            .assert_error(status, message);
    }
}

#[tokio::test(start_paused = true)]
async fn changed_expired_and_revoked_tokens_are_refused() {
    let (node, file) = start_node().await;
    let request =
        json!({"namespaces": ["acme-1"], "filters": ["id", "Eq", 7], "expires_in_seconds": 60});
    let token = create_token(&node, "acme", request).await;
    let payload = token.split('.').nth(1).unwrap();
    let claims = String::from_utf8(URL_SAFE_NO_PAD.decode(payload).unwrap()).unwrap();
    let changed = token.replace(payload, &URL_SAFE_NO_PAD.encode(claims.replace(",7]", ",1]")));
    for invalid in [&changed, &format!("ctt.{payload}."), "ctt.", &token[..token.len() - 3]] {
        assert_eq!(query_namespace(&node, invalid, "acme-1").await, 401, "{invalid}");
    }
    tokio::time::sleep(Duration::from_secs(59)).await;
    assert_eq!(query_namespace(&node, &token, "acme-1").await, 200);
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_eq!(query_namespace(&node, &token, "acme-1").await, 401);

    let token = create_token(&node, "acme", json!({"namespaces": ["acme-1"]})).await;
    std::fs::write(&file, r#"{"keys": []}"#).unwrap();
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!(query_namespace(&node, &token, "acme-1").await, 401);
}
