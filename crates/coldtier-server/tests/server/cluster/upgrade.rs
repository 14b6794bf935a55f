//! Nodes of different versions in one cluster.

use std::time::Duration;

use coldtier_cluster::{CONTROL_PATH, RoutingMap, create_peer_request};
use coldtier_storage::keys::{MAP_KEY, get_head_key};
use http::{Request, StatusCode};

use crate::cluster::harness::TestCluster;

/// The maps that releases 0.1 and 0.2 have left behind, with one member each.
const OUTDATED_MAPS: [&[u8]; 2] = [
    include_bytes!("../../fixtures/0.1.0/map/current"),
    include_bytes!("../../fixtures/0.2.0/map/current"),
];

fn list_member_versions(cluster: &TestCluster) -> Vec<Option<u8>> {
    let map = cluster.read_map();
    let mut versions = Vec::from_iter(map.get_members().iter().map(|m| m.format_version));
    versions.sort();
    versions
}

#[tokio::test(start_paused = true)]
async fn format_version_rises_when_the_last_node_is_upgraded() {
    let mut cluster =
        TestCluster::start_configured(3, |config| config.cluster.format_version_max = 3).await;
    cluster.configure_node = Box::new(|_| ());
    let mut expected_versions = [Some(3); 3];
    for index in (0..3).rev() {
        let name = cluster.find_namespace(index);
        let client = cluster.create_client(index, &name);
        client.write_value(1).await.unwrap();
        cluster.kill_node(index);
        cluster.start_nodes(index..index + 1);
        cluster.wait_until_converged().await;
        expected_versions[index] = Some(5);
        assert_eq!(list_member_versions(&cluster), expected_versions);
        assert_eq!(client.read_value().await, Ok(1));
        client.write_value(2).await.unwrap();
        let expected_version = if index == 0 { 5 } else { 3 };
        assert_eq!(cluster.read_map().get_format_version(), expected_version);
        let head = cluster.environment.store.get_object(&get_head_key(&name)).unwrap();
        assert_eq!(head[4], expected_version);
    }
}

#[tokio::test(start_paused = true)]
async fn older_node_does_not_join_an_upgraded_cluster_and_reports_why() {
    let mut cluster = TestCluster::start(2).await;
    cluster.configure_node = Box::new(|config| config.cluster.format_version_max = 3);
    cluster.start_nodes(2..3);
    cluster.assert_stable(Duration::from_secs(25)).await;
    let reason = cluster.get_cluster(2).check_readiness().unwrap_err().to_string();
    assert!(reason.contains("format version 5"), "{reason}");
}

#[tokio::test(start_paused = true)]
async fn node_joins_a_cluster_below_format_version_3_only_after_its_members_have_stopped() {
    for (bytes, has_member_name) in OUTDATED_MAPS.into_iter().flat_map(|m| [(m, false), (m, true)])
    {
        let (mut cluster, mut map) = (TestCluster::new(0), RoutingMap::decode(bytes).unwrap());
        let (store, members) = (cluster.environment.clone(), map.get_members().to_vec());
        store.store.put_object(MAP_KEY, bytes.into());
        cluster.slot_count = map.get_slots().len() as u16;
        cluster.start_named_node(0, if has_member_name { &members[0].name } else { "new" });
        cluster.start_nodes(1..2);
        // A running member clears each request for a takeover.
        for _ in 0..60 {
            cluster.run_for(Duration::from_secs(1)).await;
            let stored = cluster.read_map();
            assert_eq!(
                (stored.get_format_version(), stored.get_members()),
                (bytes[0], &members[..])
            );
            map.skip_to_epoch(stored.get_epoch() + 1);
            store.store.put_object(MAP_KEY, map.encode());
        }
        let reason = cluster.get_cluster(0).check_readiness().unwrap_err().to_string();
        assert!(reason.contains("upgrade every member to release 0.3.0"), "{reason}");
        let client = cluster.create_client(0, "repository");
        assert_eq!(client.write_value(1).await, Err("unavailable".into()));
        assert_eq!(client.read_value().await, Err("unavailable".into()));
        let listing = Request::get("/v1/namespaces").body(Default::default()).unwrap();
        assert_eq!(client.send_request(listing).await.1["error"], reason);
        assert_eq!(cluster.list_data_keys(), [""; 0]);

        cluster.wait_until_converged().await;
        assert_eq!(cluster.read_map().get_format_version(), 5);
        client.write_value(1).await.unwrap();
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
        assert_eq!(body["error"], "unknown message of protocol version 5; this node has version 5");
    }
}
