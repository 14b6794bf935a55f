//! Forwarding in a healthy cluster, and the protection of the peer routes.

pub(super) mod peer_authentication;

use axum::Router;
use bytes::Bytes;
use coldtier_cluster::{CONTROL_PATH, SIGNATURE_HEADER};
use http::{Request, StatusCode};

use crate::cluster::harness::{TestCluster, format_address};

#[tokio::test(start_paused = true)]
async fn every_node_serves_a_warm_strong_read_without_storage() {
    let cluster = TestCluster::start(3).await;
    let namespace = cluster.find_namespace(0);
    let clients = [0, 1, 2].map(|index| cluster.create_client(index, &namespace));
    let count_requests = || cluster.environment.requested_keys.lock().len();
    for (value, writer) in (0..).zip(&clients) {
        writer.write_value(value).await.unwrap();
        let request_count = count_requests();
        for reader in &clients {
            assert_eq!(reader.read_value().await, Ok(value));
        }
        assert_eq!(count_requests(), request_count);
    }
}

#[tokio::test(start_paused = true)]
async fn other_server_at_the_address_of_a_dead_owner_is_not_relayed() {
    let mut cluster = TestCluster::start(3).await;
    let client = cluster.create_client(1, &cluster.find_namespace(0));
    client.write_value(1).await.unwrap();
    cluster.kill_node(0);
    let listener = (Router::new().fallback(async || "{}"), Default::default());
    cluster.environment.listeners.lock().insert(format_address(0), listener);
    assert_eq!(client.read_value().await, Ok(1));
    client.write_value(2).await.unwrap();
    assert_eq!(client.read_value().await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn write_before_the_join_waits_for_it() {
    let mut cluster = TestCluster::new(0);
    cluster.start_nodes(0..3);
    let client = cluster.create_client(2, "repository");
    let check_readiness =
        async || client.send_request(Request::get("/readyz").body(Bytes::new()).unwrap()).await.0;
    assert_eq!(check_readiness().await, StatusCode::SERVICE_UNAVAILABLE);
    client.write_value(1).await.unwrap();
    cluster.wait_until_converged().await;
    assert_eq!(check_readiness().await, StatusCode::OK);
}

#[tokio::test(start_paused = true)]
async fn client_cannot_use_peer_routes_or_headers() {
    let cluster = TestCluster::start(1).await;
    let client = cluster.create_client(0, "repository");
    let write = || Request::post("/v2/namespaces/repository");
    let forward = || write().header("x-coldtier-forward", r#"{"tenure_epoch":1,"write":null}"#);
    for builder in [
        Request::post(CONTROL_PATH),
        Request::post(CONTROL_PATH).header(SIGNATURE_HEADER, "0"),
        write().header(SIGNATURE_HEADER, "0"),
        forward(),
        forward().header(SIGNATURE_HEADER, "0"),
    ] {
        let request = builder.body(Bytes::from_static(br#"{"upsert_rows":[{"id":1}]}"#)).unwrap();
        assert_eq!(client.send_request(request).await.0, StatusCode::FORBIDDEN);
    }
    assert_eq!(client.read_value().await, Err("not_found".into()));
}
