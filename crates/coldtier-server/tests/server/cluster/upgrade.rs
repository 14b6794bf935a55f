//! Nodes of different versions in one cluster.

use std::time::Duration;

use axum::extract::Request;
use axum::middleware::Next;
use coldtier_cluster::{CONTROL_PATH, create_peer_request};
use coldtier_storage::keys::MAP_KEY;
use http::StatusCode;
use xxhash_rust::xxh3::xxh3_64;

use crate::cluster::harness::TestCluster;
use crate::cluster::routing::peer_authentication::add_proxy;

fn list_member_versions(cluster: &TestCluster) -> Vec<Option<u8>> {
    let map = cluster.read_map();
    let mut versions = Vec::from_iter(map.get_members().iter().map(|m| m.format_version));
    versions.sort();
    versions
}

/// Removes the members' versions from the stored map, as an edit by release 0.1 does.
fn erase_member_versions(cluster: &TestCluster) {
    let mut map = cluster.read_map();
    map.skip_to_epoch(map.get_epoch() + 1);
    let mut bytes = map.encode().to_vec();
    bytes.truncate(bytes.len() - size_of::<u64>() - (1 + 2 * map.get_members().len()));
    bytes.extend(xxh3_64(&bytes).to_le_bytes());
    cluster.environment.store.put_object(MAP_KEY, bytes.into());
}

#[tokio::test(start_paused = true)]
async fn format_version_rises_when_the_last_node_is_upgraded() {
    let mut cluster =
        TestCluster::start_configured(3, |config| config.cluster.format_version_max = 1).await;
    cluster.configure_node = Box::new(|_| ());
    let mut expected_versions = [Some(1); 3];
    for index in (0..3).rev() {
        erase_member_versions(&cluster);
        assert_eq!(list_member_versions(&cluster), [None; 3]);
        cluster.wait_until(|| list_member_versions(&cluster) == expected_versions).await;
        assert_eq!(cluster.read_map().get_format_version(), 1);

        let client = cluster.create_client(index, &cluster.find_namespace(index));
        client.write_value(1).await.unwrap();
        cluster.kill_node(index);
        cluster.start_nodes(index..index + 1);
        cluster.wait_until_converged().await;
        expected_versions[index] = Some(4);
        assert_eq!(list_member_versions(&cluster), expected_versions);
        assert_eq!(client.read_value().await, Ok(1));
    }
    assert_eq!(cluster.read_map().get_format_version(), 4);
}

#[tokio::test(start_paused = true)]
async fn format_version_2_lasts_until_the_last_node_is_upgraded() {
    let mut cluster =
        TestCluster::start_configured(3, |config| config.cluster.format_version_max = 2).await;
    cluster.configure_node = Box::new(|_| ());
    for index in 0..3 {
        assert_eq!(cluster.read_map().get_format_version(), 2);
        let client = cluster.create_client(index, &cluster.find_namespace(index));
        client.write_value(1).await.unwrap();
        cluster.kill_node(index);
        cluster.start_nodes(index..index + 1);
        cluster.wait_until_converged().await;
        assert_eq!(client.read_value().await, Ok(1));
        client.write_value(2).await.unwrap();
    }
    assert_eq!(cluster.read_map().get_format_version(), 4);
}

#[tokio::test(start_paused = true)]
async fn older_node_does_not_join_an_upgraded_cluster_and_reports_why() {
    for version in [1, 2] {
        let mut cluster = TestCluster::start(2).await;
        cluster.configure_node =
            Box::new(move |config| config.cluster.format_version_max = version);
        cluster.start_nodes(2..3);
        cluster.assert_stable(Duration::from_secs(25)).await;
        let reason = cluster.get_cluster(2).check_readiness().unwrap_err().to_string();
        assert!(reason.contains("format version 4"), "{reason}");
    }
}

#[tokio::test(start_paused = true)]
async fn unknown_message_gets_an_explicit_reply() {
    let cluster = TestCluster::start(1).await;
    for path in [CONTROL_PATH, "/internal/namespaces"] {
        let variant_index = 100u8;
        let (node, map) = (cluster.get_cluster(0), cluster.read_map());
        let request = create_peer_request(path, &variant_index);
        let response = node.send_request(&map.get_members()[0], request).await.unwrap();
        let body: serde_json::Value = serde_json::from_slice(response.body()).unwrap();
        assert_eq!(response.status(), StatusCode::NOT_IMPLEMENTED);
        assert_eq!(body["error"], "unknown message of protocol version 3; this node has version 3");
    }
}

#[tokio::test(start_paused = true)]
async fn purge_on_an_owner_without_that_route_can_be_repeated() {
    let cluster = TestCluster::start(2).await;
    let (namespace, owner) = (cluster.find_namespace(0), cluster.get_cluster(0).clone());
    let purge = async || {
        let request = http::Request::post(format!("/v2/namespaces/{namespace}/purge"));
        let client = cluster.create_client(1, &namespace);
        client.send_request(request.body(Default::default()).unwrap()).await.0
    };
    assert_eq!(purge().await, StatusCode::NOT_FOUND);
    // The answer of release 0.1.
    add_proxy(&cluster, 0, move |request: Request, next: Next| {
        let owner = owner.clone();
        async move {
            if !request.uri().path().ends_with("/purge") {
                return next.run(request).await;
            }
            let response = http::Response::builder()
                .status(404)
                .header("x-request-id", &request.headers()["x-request-id"])
                .body(r#"{"code":"not_found","error":"no route POST /purge"}"#.into());
            let peer = owner.authenticate_request(&request.into_parts().0).unwrap();
            peer.sign_response(response.unwrap()).await.map(Into::into)
        }
    });
    assert_eq!(purge().await, StatusCode::SERVICE_UNAVAILABLE);
}
